//! "Marks": each opened row is live or cancelled, and each opened retraction matched or unmatched.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use curve25519_dalek::Scalar;
use vfq_sql::model::{AttributeId, RowScan, ValueType};

use super::affine::list_powers;
use super::argument::{Argument, Table, decode_point};
use super::columns::{Column, Columns, DATE, DIAGNOSIS, DRUG, MARK};
use super::commitment::Chunk;
use super::fractions::Series;
use super::{CHUNK_ROWS, GROUP_SLOTS};

pub struct MarkChallenges {
    pub unmatched_weight: Scalar,
    group: usize,
    z: Scalar,
    alpha: Scalar,
}

/// Returns the attributes that a proof with pending retractions reads besides those of `scans`.
pub fn list_validated_attributes(scans: &[&RowScan]) -> Vec<AttributeId> {
    let is_filtered = |id| scans.iter().any(|scan| scan.filter.columns().contains(&id));
    match (is_filtered(DIAGNOSIS), is_filtered(DRUG)) {
        (true, _) => vec![DATE, DRUG],
        (false, true) => vec![DATE],
        (false, false) => Vec::new(),
    }
}

/// If one of `chunks` holds retractions, adds `marks` as a last group with one column.
pub fn add_marks(
    marks: &[[u8; 32]],
    chunks: &mut [Chunk],
    columns: &mut Columns,
    groups: &mut BTreeSet<usize>,
    transcript: &mut Argument,
) -> Result<Option<MarkChallenges>> {
    if !chunks.iter().any(|chunk| chunk.is_retraction) {
        ensure!(marks.is_empty(), "the proof has marks, but opens no retraction");
        return Ok(None);
    }
    ensure!(marks.len() == chunks.len(), "expected the marks of {} chunks", chunks.len());
    let group = groups.last().map_or(0, |last| last + 1);
    groups.insert(group);
    for (chunk, &page) in chunks.iter_mut().zip(marks) {
        chunk.pages.insert(group, decode_point(page)?);
    }
    let column = Column {
        attribute: MARK,
        value_type: ValueType::Integer { min: 1, max: 3 },
        group,
        slot: 0,
        word_count: 1,
        max_word: 3,
        piece_starts: [vec![0]].into(),
    };
    columns.insert(MARK, column);
    let (unmatched_weight, z, alpha) = (transcript.draw()?, transcript.draw()?, transcript.draw()?);
    Ok(Some(MarkChallenges { unmatched_weight, group, z, alpha }))
}

impl MarkChallenges {
    /// Returns the fractions whose numerator is a row's mark, or a retraction's mark minus 3.
    pub fn build_series<'a>(&self, table: &'a Table, chunks: &[Chunk]) -> Series<'a> {
        let mut fractions = Vec::new();
        for chunk in chunks {
            for row in 0..CHUNK_ROWS {
                let offset = if chunk.is_retraction && row < chunk.row_count { 3u8 } else { 0 };
                fractions.push(((-Scalar::from(offset)).into(), self.z));
            }
        }
        let groups = &table.groups[..table.groups.partition_point(|it| it.0 < self.group)];
        let slots = groups.iter().flat_map(|(group, _)| (GROUP_SLOTS * group..).take(GROUP_SLOTS));
        let slot_weights = slots.zip(list_powers(self.alpha, GROUP_SLOTS * groups.len())).collect();
        Series { table, fractions, numerator_slot: Some(GROUP_SLOTS * self.group), slot_weights }
    }
}
