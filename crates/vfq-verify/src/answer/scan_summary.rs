//! The totals of one scan over some owners, with the size of the largest contributions.

use std::collections::BTreeMap;

use vfq_core::row_scan::{CellAccumulator, Cells, GroupSummary, MeasureMagnitude};
use vfq_core::scan::GroupKey;
use vfq_plan::parallel::{map_items, sort_items};

/// What some owners have contributed to one scan.
#[derive(Debug, Clone)]
pub(super) struct ScanSummary {
    pub groups: BTreeMap<GroupKey, GroupSummary>,
    /// The greatest total count of any one owner.
    pub max_owner_count: u64,
}

impl ScanSummary {
    /// Summarizes the cells in `accumulator`.
    pub fn new(accumulator: &CellAccumulator, max_owner_count: u64) -> Self {
        // Sorting indexes moves less memory, and the keys are then allocated in the order of use.
        let keys = accumulator.group_keys();
        let mut indexes = Vec::from_iter(0..keys.len());
        sort_items(&mut indexes, |&left, &right| keys[left].cmp(&keys[right]));
        let groups = map_items(&indexes, |&index| accumulator.get_group(index));
        Self { groups: groups.into_iter().collect(), max_owner_count }
    }

    /// Summarizes the valid `cells` of one owner in `partition`.
    pub fn from_cells(partition: u32, cells: &Cells) -> Self {
        let groups = cells.iter().map(|(values, total)| {
            let magnitudes = total.measures.iter().map(|measure| MeasureMagnitude {
                max_absolute_sum: measure.sum.unsigned_abs() as u64,
                total_absolute_sum: measure.sum.unsigned_abs(),
            });
            let (max_count, magnitudes) = (total.count, magnitudes.collect());
            let key = GroupKey { partition, values: values.clone() };
            (key, GroupSummary { total: total.clone(), max_count, magnitudes })
        });
        let max_owner_count = cells.values().map(|cell| cell.count).sum();
        Self { groups: groups.collect(), max_owner_count }
    }

    /// Returns the total count of all groups.
    pub fn count_records(&self) -> u64 {
        self.groups.values().map(|group| group.total.count).sum()
    }
}
