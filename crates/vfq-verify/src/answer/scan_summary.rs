//! The totals of one scan over some owners, with the size of the largest contributions.

use std::collections::BTreeMap;

use vfq_core::row_scan::{Cells, GroupSummary, MeasureMagnitude};
use vfq_core::scan::GroupKey;

/// What some owners have contributed to one scan.
#[derive(Debug, Clone)]
pub(super) struct ScanSummary {
    pub groups: BTreeMap<GroupKey, GroupSummary>,
    /// The greatest total count of any one owner.
    pub max_owner_count: u64,
}

impl ScanSummary {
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
