//! Collects at most one on-demand result from each target of one row scan.

use std::sync::Arc;

use bytes::Bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{CellAccumulator, CellCodec, CellError, RowScan, RowScanError};
use vfq_plan::BoundRowScan;

use super::scan_summary::ScanSummary;
use super::slots::Slots;
use super::{AnswerError, ContributionError, ScanContributions};
use crate::MAX_SCAN_GROUPS;
use crate::VerifiedState;
use crate::results::{BlockResult, LoggedEntry, ResultStatus};

/// What the targets of one row scan contributed to an answer.
#[derive(Debug, Clone)]
pub struct RoundContributions {
    scan: RowScan,
    cells: ScanContributions,
    /// The entry of each owner with cells, by ascending owner id. A saved answer has none.
    entries: Vec<(OwnerId, Arc<LoggedEntry>)>,
}

impl RoundContributions {
    /// Returns the scan.
    pub fn scan(&self) -> &RowScan {
        &self.scan
    }

    /// Returns each owner's encoded cells, and the targets that have none.
    pub fn cells(&self) -> &ScanContributions {
        &self.cells
    }

    /// Returns the entry that commits to the cells of `owner`.
    pub fn find_entry(&self, owner: OwnerId) -> Option<&Arc<LoggedEntry>> {
        let index = self.entries.binary_search_by_key(&owner, |&(owner, _)| owner).ok()?;
        Some(&self.entries[index].1)
    }

    /// Iterates over the entry of each owner with cells.
    pub(super) fn list_entries(&self) -> impl Iterator<Item = (OwnerId, &LoggedEntry)> {
        self.entries.iter().map(|(owner, entry)| (*owner, &**entry))
    }
}

/// Limits the groups of all scans of a query, and so the memory of its verification. A few bytes of
/// cells can be a group in each of many statements.
#[derive(Debug, Clone, Copy)]
pub struct GroupBudget {
    max_count: usize,
    used_count: usize,
}

impl GroupBudget {
    /// The budget of a verifier that runs for its own user.
    pub const UNLIMITED: Self = Self::new(usize::MAX);

    /// Allows `max_count` groups.
    pub const fn new(max_count: usize) -> Self {
        Self { max_count, used_count: 0 }
    }

    pub(super) fn get_max_count(&self) -> usize {
        self.max_count
    }

    /// Adds `count`, and returns whether the total is within the budget.
    pub(super) fn charge_count(&mut self, count: usize) -> bool {
        self.used_count += count;
        self.used_count <= self.max_count
    }
}

/// The well-formed cells of one row scan, by owner.
pub struct ScanResults {
    bound: BoundRowScan,
    digest: Hash,
    state: VerifiedState,
    entries: Vec<(OwnerId, Arc<LoggedEntry>)>,
    codec: CellCodec,
    /// The sum of the cells in `slots` and in `unlogged_cells`.
    accumulator: CellAccumulator,
    pub(super) slots: Slots,
    /// Indexed by owner id: the cells that were added up before their log proof arrived. It is
    /// empty once that has been undone, so that owners cannot cause that cost repeatedly.
    unlogged_cells: Vec<Option<Bytes>>,
    /// A contribution with more cells is dropped, to keep the scan within [`MAX_SCAN_GROUPS`].
    max_cell_count: Option<usize>,
    /// The greatest total count of any one owner.
    max_owner_count: u64,
    /// The number of results in `accumulator`.
    pub(super) received_count: usize,
    /// The size of their cells.
    pub(super) received_bytes: usize,
}

impl ScanResults {
    /// Expects cells from each target of `bound`, all of which have a root in `state`.
    pub(super) fn new(state: &VerifiedState, bound: BoundRowScan) -> Result<Self, RowScanError> {
        let codec = CellCodec::new(&bound.scan, state.catalog().attributes())?
            .with_max_cell_count(MAX_SCAN_GROUPS);
        Ok(Self {
            accumulator: CellAccumulator::new(codec.clone()),
            slots: Slots::new(state.owners().len(), &bound.targets),
            unlogged_cells: vec![None; state.owners().len()],
            state: state.clone(),
            max_cell_count: None,
            max_owner_count: 0,
            received_count: 0,
            received_bytes: 0,
            digest: bound.scan.compute_digest(),
            entries: Vec::with_capacity(bound.targets.len()),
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

    /// Returns the digest of the scan.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Iterates over the entry of each owner whose cells were received in a round.
    pub(super) fn list_entries(&self) -> impl Iterator<Item = (OwnerId, &LoggedEntry)> {
        let entries = self.entries.iter().filter(|(owner, _)| self.slots.is_filled(*owner));
        entries.map(|(owner, entry)| (*owner, &**entry))
    }

    /// Adds the cells of `result`, if they are authentic and logged.
    pub(super) fn add_block_result(
        &mut self,
        result: BlockResult,
    ) -> Result<(), ContributionError> {
        if !result.is_for(&self.state, &self.digest) {
            return Err(ContributionError::OtherRound);
        }
        let entry = result.entry().ok_or(ContributionError::NotLogged)?;
        match result.status() {
            _ if result.is_repeated() => return Err(ContributionError::Repeated),
            ResultStatus::Cells => self.add_cells(result.owner(), result.to_cells())?,
            ResultStatus::Refused(refusal) => return Err(ContributionError::Refused(refusal)),
            ResultStatus::Withheld(reason) => return Err(ContributionError::Withheld(reason)),
            ResultStatus::InvalidTag => return Err(ContributionError::InvalidTag),
        }
        self.entries.push((result.owner(), entry.clone()));
        Ok(())
    }

    /// Does most of the work of [`Self::add_block_result`] in advance. The owner stays missing.
    pub(super) fn prepare_block_result(&mut self, result: BlockResult) {
        let owner = result.owner();
        if let Some(partition) = self.slots.find_missing_partition(owner)
            && result.status() == ResultStatus::Cells
            && self.unlogged_cells.get(owner.index()) == Some(&None)
            && self.accumulator.group_count() <= MAX_SCAN_GROUPS
            && let cells = result.to_cells()
            && self.accumulate_cells(owner, partition, &cells).is_ok()
        {
            self.unlogged_cells[owner.index()] = Some(cells);
        }
    }

    /// Adds the `cells` of `owner`, which the caller must authenticate.
    pub(super) fn add_cells(
        &mut self,
        owner: OwnerId,
        cells: Bytes,
    ) -> Result<(), ContributionError> {
        if matches!(self.unlogged_cells.get(owner.index()), Some(Some(other)) if *other != cells) {
            self.rebuild_totals();
        }
        let partition = self.slots.fill(owner, cells.clone())?;
        if self.max_cell_count.is_some_and(|limit| self.count_cells(owner, &cells) > limit) {
            self.slots.drop_contribution(owner);
        } else if self.unlogged_cells.get_mut(owner.index()).and_then(Option::take).is_none() {
            match self.accumulate_cells(owner, partition, &cells) {
                Ok(()) => {}
                Err(CellError::TooManyCells) => self.slots.drop_contribution(owner),
                Err(error) => {
                    self.slots.reject(owner);
                    return Err(error.into());
                }
            }
        }
        if self.accumulator.group_count() > MAX_SCAN_GROUPS {
            self.discard_unlogged_cells();
        }
        // Limits that are powers of two leave the same owners in any order of arrival.
        while self.accumulator.group_count() > MAX_SCAN_GROUPS {
            let filled = self.slots.list_filled();
            let counts =
                Vec::from_iter(filled.map(|(id, cells)| (self.count_cells(id, cells), id)));
            let limit = counts.iter().max().map_or(0, |max| max.0.next_power_of_two() / 2);
            self.max_cell_count = Some(limit);
            for (_, owner) in counts.into_iter().filter(|&(count, _)| count > limit) {
                self.slots.drop_contribution(owner);
            }
            self.rebuild_totals();
        }
        Ok(())
    }

    /// Expects cells only from the targets that satisfy `is_kept`. No cells may have been added.
    pub(super) fn retain_targets(&mut self, is_kept: impl Fn(OwnerId) -> bool) {
        self.bound.targets.retain(|&(owner, _)| is_kept(owner));
        self.slots = Slots::new(self.state.owners().len(), &self.bound.targets);
    }

    /// Takes the results and the failures of `other` for the owners that are still missing.
    pub(super) fn merge_results(&mut self, other: Self) {
        assert!(self.digest == other.digest && self.state.has_same_roots(&other.state));
        for (owner, entry) in other.entries {
            if let Some((_, cells)) = other.slots.get_contribution(owner)
                && self.add_cells(owner, cells.clone()).is_ok()
            {
                self.entries.push((owner, entry));
            }
        }
        other.slots.list_failures().for_each(|(id, reason)| self.slots.report_failure(id, reason));
    }

    /// Like [`Self::add_cells`], and charges the scan's new groups to `budget`.
    pub(super) fn add_saved_cells(
        &mut self,
        owner: OwnerId,
        cells: Bytes,
        budget: &mut GroupBudget,
    ) -> Result<(), AnswerError> {
        let earlier_count = self.count_groups();
        self.add_cells(owner, cells).map_err(|error| AnswerError::Contribution { owner, error })?;
        match budget.charge_count(self.count_groups().saturating_sub(earlier_count)) {
            true => Ok(()),
            false => Err(AnswerError::GroupBudget(budget.max_count)),
        }
    }

    /// Returns the number of groups in the results so far.
    pub fn count_groups(&self) -> usize {
        self.accumulator.group_count()
    }

    /// Returns whether cells of `owner` are expected, and have not arrived even without a log proof.
    pub(super) fn is_pending(&self, owner: OwnerId) -> bool {
        self.slots.is_missing(owner) && self.find_received_cells(owner).is_none()
    }

    /// Summarizes the cells so far, including those that lack a log proof.
    pub(super) fn summarize_received(&self) -> ScanSummary {
        ScanSummary::new(&self.accumulator, self.max_owner_count)
    }

    /// Returns the cells of [`Self::summarize_received`], which no answer may count.
    pub(super) fn copy_received(&self) -> RoundContributions {
        let proofs = (self.bound.targets.iter())
            .filter_map(|&(owner, _)| Some((owner, self.find_received_cells(owner)?.clone())));
        let cells = ScanContributions { proofs: proofs.collect(), failures: Vec::new() };
        RoundContributions { scan: self.bound.scan.clone(), cells, entries: Vec::new() }
    }

    fn find_received_cells(&self, owner: OwnerId) -> Option<&Bytes> {
        let logged = self.slots.get_contribution(owner).map(|(_, cells)| cells);
        logged.or_else(|| self.unlogged_cells.get(owner.index())?.as_ref())
    }

    pub(super) fn finish(mut self) -> (ScanSummary, RoundContributions) {
        self.discard_unlogged_cells();
        // The stable sort merges the ascending runs of the entries.
        self.entries.sort_by_key(|&(owner, _)| owner);
        self.entries.retain(|&(owner, _)| self.slots.is_filled(owner));
        let summary = self.summarize_received();
        let (scan, cells) = (self.bound.scan, self.slots.into_contributions());
        (summary, RoundContributions { scan, cells, entries: self.entries })
    }

    /// Returns the number of `cells` of `owner`, or 0 if they do not decode.
    fn count_cells(&self, owner: OwnerId, cells: &[u8]) -> usize {
        let row_count = self.state.owner_summaries()[owner.index()].row_count;
        let mut accumulator = CellAccumulator::new(self.codec.clone());
        accumulator.add_cells(0, cells, row_count).map_or(0, |_| accumulator.group_count())
    }

    fn accumulate_cells(
        &mut self,
        owner: OwnerId,
        partition: u32,
        cells: &[u8],
    ) -> Result<(), CellError> {
        let row_count = self.state.owner_summaries()[owner.index()].row_count;
        let count = self.accumulator.add_cells(partition, cells, row_count)?;
        self.max_owner_count = self.max_owner_count.max(count);
        self.received_count += 1;
        self.received_bytes += cells.len();
        Ok(())
    }

    fn discard_unlogged_cells(&mut self) {
        if self.unlogged_cells.iter().any(Option::is_some) {
            self.rebuild_totals();
        }
    }

    /// Adds up the cells in `slots` again, and no others.
    fn rebuild_totals(&mut self) {
        (self.accumulator, self.max_owner_count) = (CellAccumulator::new(self.codec.clone()), 0);
        (self.unlogged_cells, self.received_count, self.received_bytes) = (Vec::new(), 0, 0);
        let filled = self.slots.list_contributions();
        let filled = filled.map(|(owner, partition, cells)| (owner, partition, cells.clone()));
        for (owner, partition, cells) in Vec::from_iter(filled) {
            let result = self.accumulate_cells(owner, partition, &cells);
            result.expect("the same cells were accepted before");
        }
    }
}
