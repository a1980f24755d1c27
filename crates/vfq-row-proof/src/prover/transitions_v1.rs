//! Creates transition proofs of version 1.

use std::ops::Range;

use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};

use super::chunks::{build_trees, list_opened_chunks, take_pages};
use super::scans::CommittedRows;
use super::segment::{SealedSegment, SegmentReader};
use crate::error::ProveError;
use crate::generators::ProofVersion;
use crate::layout::{Layout, SegmentSummary, extend_commitment, hash_empty_list};
use crate::transition_v1::{Merge, TransitionProof};

/// A merge with its proof, ready for [`encode_transition`].
#[derive(Debug, Clone)]
pub struct ProvedMerge {
    replaced: Range<usize>,
    merge: Merge,
}

/// Proves that `merged` has the rows of the segments of `rows` with indexes in `replaced`.
pub fn prove_merge(
    network: NetworkId,
    owner: OwnerId,
    rows: CommittedRows,
    replaced: Range<usize>,
    merged: &SealedSegment,
) -> Result<ProvedMerge, ProveError> {
    let mut readers = rows.list_readers()?[replaced.clone()].to_vec();
    readers.push(SegmentReader { summary: &merged.summary, source: merged });
    let mut selections = Vec::new();
    for reader in readers {
        selections.push((reader, reader.select_chunks(&|_, _| true)?));
    }
    let (groups, mut chunks) = (&merged.summary.column_groups, list_opened_chunks(&selections));
    let table = take_pages(&mut chunks, groups)?;
    let mut trees = build_trees(selections, groups, &chunks)?;
    let mut merge = Merge {
        prefix: Hash::ZERO,
        merged: trees.pop().expect("the merged segment is last"),
        replaced: trees,
        argument: Vec::new(),
        suffix: Vec::new(),
    };
    merge.argument =
        merge.open_chunks()?.run_argument(network, owner, None, Some(table))?.write_argument()?;
    Ok(ProvedMerge { replaced, merge })
}

/// Returns the proof of the transition from `old` that applies `merge` and then adds `appended`.
pub fn encode_transition(
    old: &Layout,
    merge: Option<&ProvedMerge>,
    appended: &[SegmentSummary],
) -> Vec<u8> {
    let merge = merge.map(|ProvedMerge { replaced, merge }| Merge {
        prefix: extend_commitment(hash_empty_list(), &old.segments[..replaced.start]),
        suffix: old.segments.get(replaced.end..).unwrap_or_default().to_vec(),
        ..merge.clone()
    });
    encode(&TransitionProof { version: ProofVersion::V1, merge, appended: appended.to_vec() })
}

impl Layout {
    /// Returns the indexes of the segments to merge next in a transition of version 1.
    pub fn find_limited_merge(
        &self,
        max_row_count: u64,
        max_segment_count: usize,
    ) -> Option<Range<usize>> {
        self.find_merge(self.segments.len() > max_segment_count / 2, &|segments| {
            let chunks = segments.iter().map(|segment| segment.row_count.div_ceil(256) as usize);
            crate::layout::count_rows(segments) <= max_row_count
                && chunks.sum::<usize>() * crate::layout::list_column_groups(segments).len()
                    <= 2_048
        })
    }

    /// [`Self::find_limited_merge`] with only the registry's limits.
    pub fn find_due_merge(&self) -> Option<Range<usize>> {
        self.find_limited_merge(u64::MAX, vfq_core::root::MAX_SEGMENT_COUNT)
    }
}
