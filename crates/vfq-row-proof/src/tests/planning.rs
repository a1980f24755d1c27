//! The choice of merges and compactions, on summaries alone.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::hash::Hash;
use vfq_core::root::MAX_SEGMENT_COUNT;

use crate::layout::{count_chunks, list_column_groups};
use crate::*;

/// An owner whose every version appends one segment, after one part of any due merge.
#[derive(Default)]
struct SimulatedOwner {
    layouts: Lists<Layout>,
    /// The merge in progress, its result and the number of its remaining parts.
    merge: Option<(RewritePlan, SegmentSummary, u32)>,
    merged_chunk_count: usize,
}

impl SimulatedOwner {
    /// Returns the number of segments afterwards. A full root first waits for a merge.
    fn append(
        &mut self,
        list: ListKind,
        segment: SegmentSummary,
        max_segment_count: usize,
    ) -> usize {
        self.publish_part(max_segment_count);
        while self.count_segments() >= max_segment_count {
            assert!(self.merge.is_some(), "the root is full, and no merge is due");
            self.publish_part(max_segment_count);
        }
        self.layouts[list].segments.push(segment);
        self.count_segments()
    }

    fn publish_part(&mut self, max_segment_count: usize) {
        self.merge = self.merge.take().or_else(|| {
            let plan = self.layouts.plan_merge(max_segment_count)?;
            let groups =
                list_column_groups(&self.layouts[plan.list].segments[plan.replaced.clone()]);
            let merged = create_segment(plan.row_counts[0], groups);
            let part_count = Rewrite::new(&self.layouts, &plan, vec![merged.clone()]).count_parts();
            Some((plan, merged, part_count))
        });
        let count_part = |(_, _, part_count): &mut (_, _, u32)| {
            *part_count -= 1;
            *part_count == 0
        };
        if let Some((plan, merged, _)) = self.merge.take_if(count_part) {
            self.merged_chunk_count += count_chunks(merged.row_count);
            self.layouts[plan.list].segments.splice(plan.replaced, [merged]);
        }
    }

    fn count_segments(&self) -> usize {
        self.layouts.rows.segments.len() + self.layouts.retractions.segments.len()
    }
}

fn create_segment(row_count: u64, groups: impl IntoIterator<Item = u32>) -> SegmentSummary {
    SegmentSummary { row_count, column_groups: groups.into_iter().collect(), digest: Hash::ZERO }
}

fn create_layouts(row_counts: &[u64]) -> Lists<Layout> {
    let segments = row_counts.iter().map(|&row_count| create_segment(row_count, [0])).collect();
    Lists { rows: Layout { segments }, ..Lists::default() }
}

#[test]
fn merges_keep_room_for_any_number_of_wide_appends() {
    for (append_count, max_segment_count) in [(1_000, 64), (20_000, MAX_SEGMENT_COUNT)] {
        let mut owner = SimulatedOwner::default();
        for _ in 0..append_count {
            let count =
                owner.append(ListKind::Rows, create_segment(257, 0..205), max_segment_count);
            assert!(count <= max_segment_count.min(1_024), "{count} segments");
        }
    }
}

/// No append waits: each version has one part and one new segment.
#[test]
fn long_layout_merges_fewer_segments_than_a_short_one() {
    let mut owner = SimulatedOwner::default();
    for append_count in 0..256 {
        owner.publish_part(64);
        owner.layouts.rows.segments.push(create_segment(257, 0..205));
        assert!(owner.count_segments() <= 64, "after {append_count} appends");
    }
}

#[test]
fn merge_policy_keeps_layouts_short_and_rewrites_rows_rarely() {
    // The greatest append, the number of column groups, and the expected limits on the number of
    // segments and on the merged chunks for each append.
    for (max_added_count, group_count, max_segment_count, max_merged_count) in
        [(1, 1, 48, 2), (500, 1, 75, 6), (500, 20, 190, 6), (40_000, 1, 400, 250)]
    {
        let (mut rng, mut owner) = (ChaCha8Rng::seed_from_u64(0), SimulatedOwner::default());
        for _ in 0..5_000 {
            let segment = create_segment(rng.random_range(1..=max_added_count), 0..group_count);
            assert!(
                owner.append(ListKind::Rows, segment, MAX_SEGMENT_COUNT) <= max_segment_count,
                "appends up to {max_added_count}, {group_count} groups"
            );
        }
        let merged_count = owner.merged_chunk_count;
        assert!(merged_count <= 5_000 * max_merged_count, "{merged_count} merged chunks");
    }
}

#[test]
fn merges_keep_both_lists_short() {
    let mut owner = SimulatedOwner::default();
    for _ in 0..3_000 {
        for (list, row_count) in [(ListKind::Rows, 250), (ListKind::Retractions, 12)] {
            assert!(owner.append(list, create_segment(row_count, [0]), MAX_SEGMENT_COUNT) <= 130);
        }
    }
}

#[test]
fn merge_does_not_spread_rare_column_groups_over_many_rows() {
    let mut layouts = create_layouts(&[100_000; 5]);
    assert_eq!(layouts.plan_merge(MAX_SEGMENT_COUNT).unwrap().row_counts, [500_000]);
    layouts.rows.segments[0] = create_segment(20_000, 0..100);
    assert_eq!(layouts.plan_merge(MAX_SEGMENT_COUNT), None);
}

#[test]
fn appended_retractions_are_divided_into_segments_without_bounds() {
    let layout = create_layouts(&[5]).rows;
    assert_eq!(layout.plan_retractions(5), layout.list_ranges());
    assert_eq!(layout.plan_retractions(5 + 16_383), [0..5, 5..16_388]);
    assert_eq!(layout.plan_retractions(5 + 16_384), [0..5, 5..8_197, 8_197..16_389]);
}

#[test]
fn compaction_replaces_the_affected_segments_and_moves_their_boundaries() {
    let plan_compaction = |row_counts: &[u64], purged_counts: &[u64]| {
        let plan = create_layouts(row_counts).plan_compaction(1, purged_counts);
        (plan.replaced, plan.row_counts)
    };
    assert_eq!(plan_compaction(&[9, 9, 9, 9, 9], &[0, 1, 0, 2, 0]), (1..4, vec![24]));
    assert_eq!(plan_compaction(&[9, 9], &[0, 9]), (1..2, vec![]));
    assert_eq!(plan_compaction(&[100_001, 100_000], &[1, 2]), (0..2, vec![199_998]));
    // A single segment, alone or with a few more rows, would keep almost the same bounds.
    assert_eq!(plan_compaction(&[100_002], &[2]), (0..1, vec![50_000; 2]));
    assert_eq!(plan_compaction(&[100_001, 3], &[1, 1]), (0..2, vec![50_001; 2]));
    // A small sorted segment takes its neighbors along.
    assert_eq!(plan_compaction(&[9, 50_000, 20_001, 5], &[0, 0, 1, 0]), (1..4, vec![70_005]));
    assert_eq!(plan_compaction(&[3_000_001; 2], &[1, 1]), (0..2, vec![2_000_000; 3]));
}

#[test]
fn compaction_is_due_at_5_percent() {
    for (retraction_count, is_due) in [(49, false), (50, true)] {
        let retractions = create_layouts(&[retraction_count]).rows;
        assert_eq!(
            Lists { retractions, ..create_layouts(&[1_000]) }.is_compaction_due_by_size(),
            is_due
        );
    }
    assert!(!Lists::<Layout>::default().is_compaction_due_by_size());
}
