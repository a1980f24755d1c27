//! Seals a range of the row log: encodes its rows, orders them, and commits to them.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use vfq_core::encoding::encode;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::schema::{Attribute, Domain};
use vfq_rows::{Column, NULL_INTEGER, RowBatch, RowSource};

use super::commit::{Page, commit_pages};
use super::order::order_rows;
use super::segment::{SealedSegment, SegmentWriter};
use super::vector::LANE_COUNT;
use crate::column::{ColumnFormat, list_formats};
use crate::error::ProveError;
use crate::field::{Scalar, truncate_to_scalar};
use crate::generators::{CHUNK_ROW_COUNT, PAGE_SLOT_COUNT};
use crate::layout::MAX_SEGMENT_ROW_COUNT;

/// The words of one row in one column group.
pub type Row = [u64; PAGE_SLOT_COUNT];

/// The secret from which an owner's chunks get their blinding factors.
#[derive(Clone)]
pub struct BlindingKey([u8; 32]);

/// The keys of a segment's rows, in log order.
struct EncodedRows<'a> {
    schema: &'a [Attribute],
    /// Group 0, and each other column group that has a value.
    groups: BTreeMap<u32, Vec<Row>>,
    row_count: usize,
    capacity: usize,
}

impl BlindingKey {
    /// Derives the key of `owner`. An owner that is restored with `row_secret` gets the same one.
    pub fn derive(row_secret: &[u8; 32], network: NetworkId, owner: OwnerId) -> Self {
        Self(blake3::derive_key(
            "vfq/row-proof/blinding/v1",
            &encode(&(row_secret, network, owner)),
        ))
    }

    /// Binds the values too: after a restore, other rows can take the same `position`, and two
    /// commitments with one blinding factor would reveal their difference.
    fn derive_blinding(&self, position: [u64; 4], values: &[u64]) -> Scalar {
        let words: Vec<_> = values.iter().chain(&position).map(|word| word.to_le_bytes()).collect();
        truncate_to_scalar(blake3::keyed_hash(&self.0, words.as_flattened()).into())
    }
}

/// Commits to the rows with indexes in `range`, which must be valid for `schema`.
///
/// The result depends neither on the sizes of the source's batches nor on later attributes.
pub fn seal_segment(
    key: &BlindingKey,
    schema: &[Attribute],
    rows: &dyn RowSource,
    range: Range<u64>,
) -> Result<SealedSegment, ProveError> {
    let row_count = range.end.saturating_sub(range.start);
    if !(1..=MAX_SEGMENT_ROW_COUNT).contains(&row_count) {
        return Err(ProveError::InvalidInput("range is empty or exceeds MAX_SEGMENT_ROW_COUNT"));
    }
    let groups = EncodedRows::read_rows(schema, rows, range.clone())?;
    let (order, bounds) = order_rows(&groups[&0]);
    let mut writer = SegmentWriter::new(row_count, groups.keys().copied().collect());
    let chunks: Vec<_> = order.chunks(CHUNK_ROW_COUNT).enumerate().collect();
    let encode_chunks = |chunks: &[(usize, &[u32])]| -> Vec<_> {
        let commit_group = |(&group, rows): (&u32, &Vec<Row>)| {
            let mut pages = vec![Page::default(); chunks.len()];
            for (page, &(chunk, indexes)) in pages.iter_mut().zip(chunks) {
                // Copying all rows first overlaps their cache misses.
                let rows: Vec<Row> = indexes.iter().map(|&index| rows[index as usize]).collect();
                for slot in 0..PAGE_SLOT_COUNT {
                    page.get_slot_mut(slot)
                        .iter_mut()
                        .zip(&rows)
                        .for_each(|(value, row)| *value = row[slot]);
                }
                expose_to_tests!(SealedPage(page));
                let position = [range.start, range.end, chunk as u64, group.into()];
                page.blinding = key.derive_blinding(position, &page.values);
            }
            commit_pages(&mut pages);
            pages
        };
        let pages: Vec<_> = groups.iter().map(commit_group).collect();
        let encode_chunk = |(index, &(chunk, _)): (usize, &(usize, _))| {
            writer.encode_chunk(chunk, pages.iter().map(|pages| &pages[index]), bounds[chunk])
        };
        chunks.iter().enumerate().map(encode_chunk).collect()
    };
    let encoded: Vec<_> = chunks.par_chunks(LANE_COUNT).map(encode_chunks).collect();
    drop(groups);
    encoded.into_iter().flatten().for_each(|chunk| writer.add_chunk(chunk));
    Ok(writer.finish())
}

impl EncodedRows<'_> {
    fn read_rows(
        schema: &[Attribute],
        rows: &dyn RowSource,
        range: Range<u64>,
    ) -> Result<BTreeMap<u32, Vec<Row>>, ProveError> {
        let capacity = (range.end - range.start) as usize;
        let groups = BTreeMap::from([(0, vec![Row::default(); capacity])]);
        let (mut encoded, mut is_valid) =
            (EncodedRows { schema, groups, row_count: 0, capacity }, true);
        rows.scan_rows(range, None, &mut |batch| {
            is_valid = is_valid && encoded.add_batch(batch).is_some()
        })?;
        if !is_valid || encoded.row_count != capacity {
            return Err(ProveError::InvalidInput("the rows do not match the schema or the range"));
        }
        Ok(encoded.groups)
    }

    fn add_batch(&mut self, batch: &RowBatch) -> Option<()> {
        let schema = self
            .schema
            .get(..batch.columns.keys().next_back().map_or(0, |last| last.index() + 1))?;
        let formats = list_formats(schema, |attribute| batch.columns.contains_key(&attribute));
        let range = self.row_count..self.row_count + batch.row_count;
        for (index, column) in batch.columns.values().enumerate() {
            let format = formats.get(index)?;
            let words = encode_column(format, column)?;
            if words.iter().any(|&word| word != 0) {
                let rows = self
                    .groups
                    .entry(format.column_group)
                    .or_insert_with(|| vec![Row::default(); self.capacity]);
                for word in 0..format.word_count {
                    let values = words[word..].iter().step_by(format.word_count);
                    for (row, &value) in rows.get_mut(range.clone())?.iter_mut().zip(values) {
                        row[format.first_slot + word] = value;
                    }
                }
            }
        }
        self.row_count = range.end;
        Some(())
    }
}

/// Returns the words of each row's key, or `None` if a value does not fit `format`.
fn encode_column(format: &ColumnFormat, column: &Column) -> Option<Vec<u64>> {
    let mut words = Vec::with_capacity(column.row_count() * format.word_count);
    match (column, &format.domain) {
        (Column::Integers(integers), &Domain::Integers { min, .. }) => {
            let encode_integer = |&integer: &i64| match integer {
                NULL_INTEGER => 0,
                _ => (integer.wrapping_sub(min) as u64).saturating_add(1),
            };
            words.extend(integers.iter().map(encode_integer));
        }
        (Column::Integers(_), _) => return None,
        (Column::Texts { dictionary, indexes }, _) if dictionary.len() <= indexes.len() => {
            let keys = dictionary
                .iter()
                .map(|value| format.encode_value(value))
                .collect::<Option<Vec<_>>>()?;
            for &index in indexes {
                keys.get(index as usize)?.iter().for_each(|&word| words.push(word));
            }
        }
        (Column::Texts { dictionary, indexes }, _) => {
            for &index in indexes {
                words.extend(format.encode_value(dictionary.get(index as usize)?)?);
            }
        }
    }
    (words.iter().max() <= Some(&format.max_word())).then_some(words)
}
