//! Collects at most one on-demand result from each target of one row scan.

use bytes::Bytes;
use vfq_core::ids::OwnerId;
use vfq_core::plan::BoundRowScan;
use vfq_core::row_scan::{CellAccumulator, CellCodec, RowScanError};
use vfq_core::scan::GroupTotals;
use vfq_core::state::OwnerRecord;

use super::slots::Slots;
use super::{ContributionError, ScanContributions};
use crate::VerifiedState;
use crate::proof::MAX_SCAN_GROUPS;

/// The well-formed cells of one row scan, by owner.
pub struct ScanResults {
    bound: BoundRowScan,
    codec: CellCodec,
    accumulator: CellAccumulator,
    pub(super) slots: Slots,
    /// Indexed by owner id.
    row_counts: Vec<u64>,
    /// Longer cells are dropped, to keep the scan within [`MAX_SCAN_GROUPS`].
    max_cell_bytes: usize,
}

impl ScanResults {
    /// Expects cells from each target of `bound`, all of which have a root in `state`.
    pub(super) fn new(state: &VerifiedState, bound: BoundRowScan) -> Result<Self, RowScanError> {
        let codec = CellCodec::new(&bound.scan, state.catalog().attributes())?;
        Ok(Self {
            accumulator: CellAccumulator::new(codec.clone()),
            slots: Slots::new(state.owners().len(), &bound.targets),
            row_counts: state.owners().map(OwnerRecord::row_count).collect(),
            max_cell_bytes: usize::MAX,
            bound,
            codec,
        })
    }

    /// Returns the scan.
    pub fn bound(&self) -> &BoundRowScan {
        &self.bound
    }

    /// Returns which targets have contributed.
    pub fn slots(&self) -> &Slots {
        &self.slots
    }

    /// Adds the encoded `cells`. The caller must have checked that `owner` has committed them.
    #[expect(dead_code, reason = "nothing authenticates on-demand results yet")]
    pub(super) fn add_cells(
        &mut self,
        owner: OwnerId,
        cells: Bytes,
    ) -> Result<(), ContributionError> {
        let partition = self.slots.fill(owner, cells.clone())?;
        if cells.len() > self.max_cell_bytes {
            self.slots.drop_contribution(owner);
        } else if let Err(error) =
            self.accumulator.add_cells(partition, &cells, self.row_counts[owner.index()])
        {
            self.slots.reject(owner);
            return Err(error.into());
        }
        // Limits that are powers of two leave the same owners in any order of arrival.
        while self.accumulator.group_count() > MAX_SCAN_GROUPS {
            let sizes =
                Vec::from_iter(self.slots.list_filled().map(|(id, cells)| (cells.len(), id)));
            self.max_cell_bytes = sizes.iter().max().map_or(0, |max| max.0.next_power_of_two() / 2);
            for (_, owner) in sizes.into_iter().filter(|&(size, _)| size > self.max_cell_bytes) {
                self.slots.drop_contribution(owner);
            }
            self.accumulator = self.accumulate_cells(&[]);
        }
        Ok(())
    }

    /// Returns the totals of all owners but the ascending `excluded`, and the cells of all owners.
    pub(super) fn finish(self, excluded: &[OwnerId]) -> (GroupTotals, ScanContributions) {
        let is_counted = excluded.iter().any(|&owner| self.slots.is_filled(owner));
        let accumulator =
            if is_counted { self.accumulate_cells(excluded) } else { self.accumulator };
        (accumulator.finish(), self.slots.into_contributions())
    }

    fn accumulate_cells(&self, excluded: &[OwnerId]) -> CellAccumulator {
        let mut accumulator = CellAccumulator::new(self.codec.clone());
        for (owner, partition, cells) in self.slots.list_filled_except(excluded) {
            let result = accumulator.add_cells(partition, cells, self.row_counts[owner.index()]);
            result.expect("the same cells were accepted before");
        }
        accumulator
    }
}
