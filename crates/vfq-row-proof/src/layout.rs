//! Layouts: the division of a row log into segments, its commitment, and the merge policy.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{NetworkId, OwnerId};

use crate::error::{Result, VerifyError, require};
use crate::generators::CHUNK_ROW_COUNT;

/// The most rows in a segment.
pub const MAX_SEGMENT_ROW_COUNT: u64 = 1 << 22;
/// A segment with fewer rows has no bounds, because they would describe single rows.
pub const MIN_SORTED_ROW_COUNT: u64 = 1 << 14;
/// The most chunks that a merge replaces, multiplied by its column groups.
const MAX_MERGED_PAGE_COUNT: usize = 2_048;
/// This many unsorted segments are merged even if they are too small to sort.
const MAX_UNSORTED_SEGMENT_COUNT: usize = 48;
/// The number of segments of similar size that are merged.
const MERGE_FAN_IN: usize = 5;

/// One version of one owner's rows. A verifier takes it from an admitted root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RootContext {
    /// The network.
    pub network: NetworkId,
    /// The owner.
    pub owner: OwnerId,
    /// The root's version.
    pub version: u64,
    /// The root's number of rows.
    pub row_count: u64,
    /// The root's [`Layout::compute_commitment`].
    pub commitment: Hash,
}

/// The public description of a segment: an immutable commitment to a range of the row log.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentSummary {
    /// The number of rows, from 1 to [`MAX_SEGMENT_ROW_COUNT`].
    pub row_count: u64,
    /// The committed groups of attributes, strictly ascending from 0. All others are NULL.
    pub column_groups: Vec<u32>,
    /// The hash of the root of the segment's chunk tree.
    pub digest: Hash,
}

/// The segments of one version, which cover consecutive ranges of the row log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The segments, in row order.
    pub segments: Vec<SegmentSummary>,
}

impl Layout {
    /// Returns the number of rows.
    pub fn row_count(&self) -> u64 {
        count_rows(&self.segments)
    }

    /// Returns the row commitment. It is never [`Hash::ZERO`].
    pub fn compute_commitment(&self) -> Hash {
        extend_commitment(hash_value("vfq/row-proof/no-rows/v1", &()), &self.segments)
    }

    /// Returns the row range of each segment.
    pub fn list_ranges(&self) -> Vec<Range<u64>> {
        let mut end = 0;
        let get_range = |segment: &SegmentSummary| {
            end += segment.row_count;
            end - segment.row_count..end
        };
        self.segments.iter().map(get_range).collect()
    }

    /// Returns [`Self::list_ranges`], followed by the ranges of the segments to seal for an append
    /// up to `new_row_count` rows. They are as few as possible, and of equal size.
    pub fn plan_append(&self, new_row_count: u64) -> Vec<Range<u64>> {
        let (mut ranges, start) = (self.list_ranges(), self.row_count());
        let added_count = new_row_count.saturating_sub(start);
        let segment_count = added_count.div_ceil(MAX_SEGMENT_ROW_COUNT);
        let find_start = |index| start + added_count * index / segment_count;
        ranges.extend((0..segment_count).map(|index| find_start(index)..find_start(index + 1)));
        ranges
    }

    pub(crate) fn check_context(&self, context: &RootContext) -> Result<()> {
        let matches = self.compute_commitment() == context.commitment
            && self.row_count() == context.row_count;
        if matches { Ok(()) } else { Err(VerifyError::CommitmentMismatch) }
    }

    /// Returns the indexes of the segments to merge next, if any.
    ///
    /// Unsorted segments are merged once they are numerous, large enough to sort, or followed by a
    /// sorted one. Otherwise, five consecutive segments of similar size are.
    pub fn find_due_merge(&self) -> Option<Range<usize>> {
        let segments = &self.segments;
        let mut start = 0;
        for run in segments.chunk_by(|left, right| !left.is_sorted() && !right.is_sorted()) {
            let end = start + run.len();
            let candidates = start.max(end.saturating_sub(2 * MAX_UNSORTED_SEGMENT_COUNT))..end - 1;
            if let Some(first) =
                candidates.into_iter().find(|&first| can_merge(&segments[first..end]))
                && (end < segments.len()
                    || end - first >= MAX_UNSORTED_SEGMENT_COUNT
                    || (first > start && end - first >= MERGE_FAN_IN)
                    || count_rows(&segments[first..end]) >= MIN_SORTED_ROW_COUNT)
            {
                return Some(first..end);
            }
            start = end;
        }
        let start = segments.windows(MERGE_FAN_IN).position(|window| {
            let row_count = count_rows(window);
            window[MERGE_FAN_IN - 1].is_sorted()
                && window.iter().all(|segment| 5 * segment.row_count <= 2 * row_count)
                && can_merge(window)
        })?;
        Some(start..start + MERGE_FAN_IN)
    }
}

impl SegmentSummary {
    pub(crate) fn is_sorted(&self) -> bool {
        self.row_count >= MIN_SORTED_ROW_COUNT
    }
}

/// Checks the limits that [`SegmentSummary`] states.
pub(crate) fn validate_segment(row_count: u64, column_groups: &[u32]) -> Result<()> {
    require(
        (1..=MAX_SEGMENT_ROW_COUNT).contains(&row_count),
        "a segment's row_count is 0 or exceeds MAX_SEGMENT_ROW_COUNT",
    )?;
    require(
        column_groups.first() == Some(&0) && column_groups.is_sorted_by(|left, right| left < right),
        "a segment's column_groups are not strictly ascending from 0",
    )
}

/// Returns the commitment to the segments of `commitment`, followed by `segments`.
pub(crate) fn extend_commitment(commitment: Hash, segments: &[SegmentSummary]) -> Hash {
    let append = |previous, segment| hash_value("vfq/row-proof/layout/v1", &(previous, segment));
    segments.iter().fold(commitment, append)
}

pub(crate) fn count_rows(segments: &[SegmentSummary]) -> u64 {
    segments.iter().map(|segment| segment.row_count).sum()
}

pub(crate) fn count_chunks(row_count: u64) -> usize {
    (row_count as usize).div_ceil(CHUNK_ROW_COUNT)
}

/// Returns every column group of `segments`, ascending.
pub(crate) fn list_column_groups(segments: &[SegmentSummary]) -> Vec<u32> {
    let groups = segments.iter().flat_map(|segment| segment.column_groups.iter().copied());
    groups.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
}

/// Returns whether a merge of `segments` is within the size limit.
pub(crate) fn can_merge(segments: &[SegmentSummary]) -> bool {
    let chunk_count: usize = segments.iter().map(|segment| count_chunks(segment.row_count)).sum();
    is_merge_size_valid(chunk_count, list_column_groups(segments).len())
}

pub(crate) fn is_merge_size_valid(chunk_count: usize, group_count: usize) -> bool {
    chunk_count.saturating_mul(group_count) <= MAX_MERGED_PAGE_COUNT
}
