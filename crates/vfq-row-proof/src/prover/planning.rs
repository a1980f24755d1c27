//! Decides which segments an owner encodes: those of appends, of merges and of compactions.

use std::ops::Range;

use vfq_core::encoding::encode;

use crate::layout::{
    Layout, ListKind, Lists, MAX_GROUP_COUNT, MAX_SEGMENT_ROW_COUNT, MIN_SORTED_ROW_COUNT,
    SegmentSummary, count_chunks, count_pages, count_rows, list_column_groups,
};

/// The most chunks that a merge replaces.
const MAX_MERGED_CHUNK_COUNT: usize = 2_048;
/// A merged segment has every column group of the replaced ones in every chunk. Above this many
/// pages, that may at most double them.
const MAX_SPARSE_PAGE_COUNT: u64 = 2_048;
/// This many unsorted segments are merged even if they are too small to sort.
const MAX_UNSORTED_SEGMENT_COUNT: usize = 48;
/// The number of segments of similar size that are merged.
const MERGE_FAN_IN: usize = 5;
/// The most bytes of the summaries that follow a merge, all of which its transition proof holds.
const MAX_SUFFIX_BYTES: usize = 256 << 10;
/// This many rows can be divided into sorted segments whose boundaries are far from any old ones.
const MIN_COMPACTED_ROW_COUNT: u64 = 4 * MIN_SORTED_ROW_COUNT;
/// A compaction is due once one row in this many has a pending retraction.
const COMPACTION_RATIO: u64 = 20;

/// A merge or a compaction whose new segments are not encoded yet.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RewritePlan {
    /// The list of the replaced and the new segments.
    pub list: ListKind,
    /// The indexes of the replaced segments.
    pub replaced: Range<usize>,
    /// The number of leading retraction segments that are purged.
    pub purged_segment_count: usize,
    /// The size of each new segment.
    pub row_counts: Vec<u64>,
}

impl Lists<Layout> {
    /// Returns the next merge of either list, if any is due.
    ///
    /// Unsorted segments are merged once they are numerous, large enough to sort, or followed by a
    /// sorted one. Otherwise, five consecutive segments of similar size are. Beyond half of
    /// `max_segment_count`, two segments suffice.
    pub fn plan_merge(&self, max_segment_count: usize) -> Option<RewritePlan> {
        let counts = self.map(|layout| layout.segments.len());
        let is_crowded = counts.rows + counts.retractions > max_segment_count / 2;
        let can_merge = |segments: &[SegmentSummary]| {
            let chunk_counts = segments.iter().map(|segment| count_chunks(segment.row_count));
            chunk_counts.sum::<usize>() <= MAX_MERGED_CHUNK_COUNT && {
                let group_count = list_column_groups(segments).len();
                let page_count = (count_chunks(count_rows(segments)) * group_count) as u64;
                let max_page_count = MAX_SPARSE_PAGE_COUNT.max(2 * count_pages(segments));
                group_count <= MAX_GROUP_COUNT && (is_crowded || page_count <= max_page_count)
            }
        };
        // The longer list goes first, so that neither starves.
        let mut lists = ListKind::ALL;
        lists.sort_by_key(|&list| std::cmp::Reverse(counts[list]));
        lists.into_iter().find_map(|list| {
            let replaced = self[list].find_merge(is_crowded, &can_merge)?;
            let row_counts = vec![count_rows(&self[list].segments[replaced.clone()])];
            Some(RewritePlan { list, replaced, purged_segment_count: 0, row_counts })
        })
    }

    /// Returns whether the pending retractions have reached 5% of the rows.
    pub fn is_compaction_due_by_size(&self) -> bool {
        let pending_count = self.retractions.row_count();
        pending_count > 0 && pending_count * COMPACTION_RATIO >= self.rows.row_count()
    }

    /// Returns the compaction that purges the first `purged_segment_count` retraction segments.
    /// `purged_row_counts` is the number of their rows in each row segment.
    ///
    /// A new segment with bounds differs from each old one by at least [`MIN_SORTED_ROW_COUNT`] live
    /// rows. Otherwise the shift of its bounds could reveal the code prefix of a purged row.
    pub fn plan_compaction(
        &self,
        purged_segment_count: usize,
        purged_row_counts: &[u64],
    ) -> RewritePlan {
        self.plan_purge(purged_segment_count, purged_row_counts, false)
    }

    /// Like [`Self::plan_compaction`], for a root that has purged no row. It also replaces every
    /// sorted segment, so that each gets decoy rows.
    pub fn plan_first_compaction(
        &self,
        purged_segment_count: usize,
        purged_row_counts: &[u64],
    ) -> RewritePlan {
        self.plan_purge(purged_segment_count, purged_row_counts, true)
    }

    fn plan_purge(
        &self,
        purged_segment_count: usize,
        purged_row_counts: &[u64],
        replaces_sorted: bool,
    ) -> RewritePlan {
        let segments = &self.rows.segments;
        let is_replaced = |&index: &usize| {
            purged_row_counts[index] > 0 || replaces_sorted && segments[index].is_sorted()
        };
        let mut start = (0..segments.len()).find(is_replaced).unwrap_or(0);
        let mut end = (0..segments.len()).rfind(is_replaced).map_or(0, |last| last + 1);
        let count_remaining =
            |index: usize| segments[index].row_count.saturating_sub(purged_row_counts[index]);
        // Too few rows would end up in unsorted segments, which a merge would give the old bounds.
        while segments[start..end].iter().any(SegmentSummary::is_sorted)
            && (start..end).map(count_remaining).sum::<u64>() < MIN_COMPACTED_ROW_COUNT
            && end - start < segments.len()
        {
            if end < segments.len() { end += 1 } else { start -= 1 }
        }
        let (mut sorted_ranges, mut row_count) = (Vec::new(), 0);
        for (index, segment) in segments.iter().enumerate().take(end).skip(start) {
            let first = row_count;
            row_count += count_remaining(index);
            sorted_ranges.extend(segment.is_sorted().then_some(first..row_count));
        }
        let hides_rows = |new: &Range<u64>| {
            let is_distant = |old: &Range<u64>| {
                old.start.abs_diff(new.start) + old.end.abs_diff(new.end) >= MIN_SORTED_ROW_COUNT
            };
            new.end - new.start < MIN_SORTED_ROW_COUNT || sorted_ranges.iter().all(is_distant)
        };
        let ranges = (row_count.div_ceil(MAX_SEGMENT_ROW_COUNT)..)
            .map(|segment_count| divide_range(0..row_count, segment_count))
            .find(|ranges| ranges.iter().all(hides_rows))
            .expect("small enough segments have no bounds");
        let row_counts = ranges.iter().map(|range| range.end - range.start).collect();
        RewritePlan { list: ListKind::Rows, replaced: start..end, purged_segment_count, row_counts }
    }
}

/// Divides `range` into `count` ranges of equal size.
fn divide_range(Range { start, end }: Range<u64>, count: u64) -> Vec<Range<u64>> {
    let find_start = |index| start + (end - start) * index / count;
    (0..count).map(|index| find_start(index)..find_start(index + 1)).collect()
}

impl Layout {
    /// Returns [`Self::list_ranges`], followed by the ranges of the row segments to encode for an
    /// append up to `new_row_count` rows. They are as few as possible, and of equal size.
    pub fn plan_append(&self, new_row_count: u64) -> Vec<Range<u64>> {
        self.extend_ranges(new_row_count, MAX_SEGMENT_ROW_COUNT)
    }

    /// [`Self::plan_append`] for the list of retractions, whose new segments must have no bounds.
    pub fn plan_retractions(&self, new_row_count: u64) -> Vec<Range<u64>> {
        self.extend_ranges(new_row_count, MIN_SORTED_ROW_COUNT - 1)
    }

    fn extend_ranges(&self, new_row_count: u64, max_row_count: u64) -> Vec<Range<u64>> {
        let (mut ranges, start) = (self.list_ranges(), self.row_count());
        let segment_count = new_row_count.saturating_sub(start).div_ceil(max_row_count);
        ranges.extend(divide_range(start..new_row_count, segment_count));
        ranges
    }

    fn find_merge(
        &self,
        is_crowded: bool,
        can_merge: &dyn Fn(&[SegmentSummary]) -> bool,
    ) -> Option<Range<usize>> {
        let (segments, mut suffix_bytes) = (&self.segments, 0);
        let suffix = segments.iter().rev().take_while(|segment| {
            suffix_bytes += encode(segment).len();
            suffix_bytes <= MAX_SUFFIX_BYTES
        });
        let min_end = segments.len() - suffix.count();
        let is_allowed = |indexes: &Range<usize>| {
            indexes.end >= min_end && can_merge(&segments[indexes.clone()])
        };
        let merge = self.find_balanced_merge(is_allowed);
        merge.or_else(|| is_crowded.then(|| self.find_last_merge(is_allowed))?)
    }

    /// Returns the longest merge among those that end last.
    fn find_last_merge(&self, is_allowed: impl Fn(&Range<usize>) -> bool) -> Option<Range<usize>> {
        // The change in a sorted segment's bounds would describe a few added rows.
        let hides_rows = |indexes: &Range<usize>| {
            let replaced = &self.segments[indexes.clone()];
            let max_count = replaced.iter().map(|segment| segment.row_count).fold(0, u64::max);
            max_count < MIN_SORTED_ROW_COUNT
                || count_rows(replaced) - max_count >= MIN_SORTED_ROW_COUNT
        };
        (2..=self.segments.len()).rev().find_map(|end| {
            // A merge that is not allowed has no longer one that is.
            let starts = Vec::from_iter(0..end - 1);
            let first = starts.partition_point(|&start| !is_allowed(&(start..end)));
            (first..end - 1).map(|start| start..end).find(hides_rows)
        })
    }

    /// Returns the first merge that rewrites each row only a logarithmic number of times.
    fn find_balanced_merge(
        &self,
        is_allowed: impl Fn(&Range<usize>) -> bool,
    ) -> Option<Range<usize>> {
        let segments = &self.segments;
        let mut start = 0;
        for run in segments.chunk_by(|left, right| !left.is_sorted() && !right.is_sorted()) {
            let end = start + run.len();
            let candidates = start.max(end.saturating_sub(2 * MAX_UNSORTED_SEGMENT_COUNT))..end - 1;
            if let Some(first) = candidates.into_iter().find(|&first| is_allowed(&(first..end)))
                && (end < segments.len()
                    || end - first >= MAX_UNSORTED_SEGMENT_COUNT
                    || (first > start && end - first >= MERGE_FAN_IN)
                    || count_rows(&segments[first..end]) >= MIN_SORTED_ROW_COUNT)
            {
                return Some(first..end);
            }
            start = end;
        }
        let start = segments.windows(MERGE_FAN_IN).enumerate().position(|(start, window)| {
            let row_count = count_rows(window);
            window[MERGE_FAN_IN - 1].is_sorted()
                && window.iter().all(|segment| 5 * segment.row_count <= 2 * row_count)
                && is_allowed(&(start..start + MERGE_FAN_IN))
        })?;
        Some(start..start + MERGE_FAN_IN)
    }
}
