//! The authentic contributions to one statement, and their totals over any set of owners.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{CellAccumulator, CellCodec, Cells, RowScan};
use vfq_core::state::OwnerRecord;
use vfq_plan::parallel::map_tasks;
use vfq_plan::table::ResultTable;
use vfq_plan::{BoundPlan, Evaluation, EvaluationError};

use super::partial_proofs::PartialClaim;
use super::proof_rule::{PROVE_ALL, PROVE_NONE, ProofRule};
use super::scan_summary::ScanSummary;
use super::{AnswerError, MissingProofs, RoundContributions, Statement, list_overdue_owners};
use crate::VerifiedState;
use crate::fraud::LoggedCells;
use crate::row_proof::{AppendedRows, VerifiedRowProof};

const ACCEPTED: &str = "the same scan and contributions were accepted before";

/// After this many refinements, the contributions that cause another one need their row proofs.
/// Otherwise one false record could prolong the search without ever being proved.
const MAX_UNPROVED_REFINEMENTS: usize = 4;

/// A statement's result or error, and the owners whose row proofs it needs.
pub(super) type Outcome = (Result<ResultTable, AnswerError>, RequiredProofs);
/// The owners that need a row proof, each with the part of its claim that suffices, if any.
pub(super) type RequiredProofs = BTreeMap<OwnerId, Option<PartialClaim>>;

/// A statement with what owners have committed to it, and proved.
#[derive(Debug, Clone)]
pub struct AcceptedStatement {
    pub(super) statement: Statement,
    pub(super) plan: Arc<BoundPlan>,
    pub(super) state: VerifiedState,
    pub(super) round_scans: Vec<RoundContributions>,
    pub(super) row_proofs: BTreeMap<OwnerId, VerifiedRowProof>,
    /// For each owner with a row proof of an earlier root, what that proof does not cover.
    pub(super) appended_rows: BTreeMap<OwnerId, AppendedRows>,
    /// The parts of contributions that row proofs have confirmed.
    pub(super) proved_parts: BTreeMap<OwnerId, PartialClaim>,
    /// The owners from which no partial proof suffices, or `None` if none does from any owner.
    pub(super) whole_proof_owners: Option<BTreeSet<OwnerId>>,
    /// The summary of the included owners in each scan, until it is used or they change.
    pub(super) summaries: Option<Vec<ScanSummary>>,
    /// The number of coarser plans that the client has tried.
    pub(super) refinement_count: usize,
}

/// One owner's encoded cells of one scan, with the owner's partition and live rows.
struct Contribution<'a> {
    partition: u32,
    cells: &'a Bytes,
    row_count: u64,
}

impl AcceptedStatement {
    /// Returns the scans.
    pub fn plan(&self) -> &BoundPlan {
        &self.plan
    }

    /// Returns the results of each scan.
    pub fn round_scans(&self) -> &[RoundContributions] {
        &self.round_scans
    }

    /// Returns the row proofs. Those of included owners confirm their contributions.
    pub fn row_proofs(&self) -> &BTreeMap<OwnerId, VerifiedRowProof> {
        &self.row_proofs
    }

    /// Returns the indexes of the scans that `owner` answers. One row proof covers all of them.
    pub fn list_scan_indexes(&self, owner: OwnerId) -> Vec<usize> {
        list_scan_indexes(&self.plan, owner)
    }

    /// Groups `owners` by the scans that they answer.
    pub fn group_owners(
        &self,
        owners: impl IntoIterator<Item = OwnerId>,
    ) -> Vec<(Arc<[RowScan]>, Vec<OwnerId>)> {
        group_owners(&self.plan, owners)
    }

    /// Returns what the log commits to for each scan of `owner`. A saved answer has nothing.
    pub fn list_logged_cells(&self, owner: OwnerId) -> Vec<LoggedCells> {
        let find_cells = |index: usize| {
            let scan = &self.round_scans[index];
            let (cells, entry) =
                (self.find_contribution(index, owner)?.cells, scan.find_entry(owner)?);
            let (scan, cells, entry) = (scan.scan().clone(), cells.clone(), entry.clone());
            Some(LoggedCells { owner, scan, cells, entry })
        };
        self.list_scan_indexes(owner).into_iter().filter_map(find_cells).collect()
    }

    /// Returns the cells that `owner` has committed to each of its scans, unless one is missing.
    pub fn read_cells(&self, owner: OwnerId) -> Option<Vec<Cells>> {
        let read_scan = |index| {
            self.find_contribution(index, owner)?;
            let groups = self.summarize_scan(index, &[owner]).groups.into_iter();
            Some(groups.map(|(key, group)| (key.values, group.total)).collect())
        };
        self.list_scan_indexes(owner).into_iter().map(read_scan).collect()
    }

    /// Returns the result over the `included` owners, and those of them that need a row proof.
    /// An error needs row proofs too, because a false contribution can cause it.
    pub(super) fn evaluate(&mut self, included: &[OwnerId], max_unproved_share: f64) -> Outcome {
        let summaries = self.summaries.take().unwrap_or_else(|| {
            (0..self.plan.row_scans.len())
                .map(|index| self.summarize_scan(index, included))
                .collect()
        });
        let groups = Vec::from_iter(summaries.iter().map(|summary| &summary.groups));
        let Evaluation { table, cell_indexes, extreme_indexes } =
            self.plan.evaluate_summaries(&groups);
        let needs_refinement = table.as_ref().is_err_and(EvaluationError::needs_refinement);
        let has_overflow = table.is_err() && !needs_refinement;
        let table = table
            .map_err(|error| AnswerError::Evaluation { sql: self.statement.sql.clone(), error });
        if max_unproved_share == PROVE_NONE
            || needs_refinement && self.refinement_count < MAX_UNPROVED_REFINEMENTS
        {
            return (table, RequiredProofs::new());
        }

        let count_rows =
            |&owner: &OwnerId| self.state.get_owner(owner).map_or(0, OwnerRecord::row_count);
        let row_counts = Vec::from_iter(included.iter().map(count_rows));
        let max_row_count = max_unproved_share * row_counts.iter().sum::<u64>() as f64;
        let overdue_owners =
            self.state.get_pin().map(|_| list_overdue_owners(&self.state)).unwrap_or_default();
        let mut required: BTreeSet<_> = (included.iter().zip(row_counts))
            .filter(|&(owner, row_count)| {
                max_unproved_share == PROVE_ALL
                    || row_count as f64 > max_row_count
                    || overdue_owners.contains(owner)
            })
            .map(|(&owner, _)| owner)
            .collect();
        let mut whole_owners = required.clone();
        // An owner chooses both how long its proof takes and what it appends meanwhile, so an
        // earlier proof exempts it only if the rule does not name the appended rows.
        let mut exempt = Vec::from_iter(&self.appended_rows);
        exempt.retain(|(_, appended)| appended.row_count as f64 <= max_row_count);
        let mut rules_by_scan = Vec::new();
        for (index, (summary, cells)) in summaries.iter().zip(&cell_indexes).enumerate() {
            if whole_owners.len() == included.len() && exempt.is_empty() {
                break;
            }
            let rule = ProofRule::new(summary, cells, max_unproved_share)
                .with_patients(&self.plan.row_scans[index].scan, summary);
            let extreme_rule =
                ProofRule::for_extremes(summary, &extreme_indexes[index], max_unproved_share);
            // Like an extreme, an overflow or a failed check can rest on one false record.
            let overflow_rule = has_overflow
                .then(|| ProofRule::for_extremes(summary, cells, max_unproved_share))
                .flatten();
            let rules = Vec::from_iter([rule].into_iter().chain(extreme_rule).chain(overflow_rule));
            for rule in rules_by_scan.push_mut(rules).iter() {
                exempt.retain(|&(&owner, appended)| {
                    self.summarize_appended_rows(index, owner, appended)
                        .is_none_or(|summary| !rule.may_require_proof(&summary))
                });
                if rule.may_require_proof(summary) {
                    let others = included.iter().copied().filter(|owner| !required.contains(owner));
                    required.extend(self.find_large_contributions(index, rule, summary, others));
                }
            }
        }
        for (owner, _) in exempt {
            required.remove(owner);
        }
        for (index, summary) in summaries.iter().enumerate() {
            let incomplete_owners = self.list_incomplete_owners(index, summary, included);
            required.extend(&incomplete_owners);
            whole_owners.extend(incomplete_owners);
        }
        let find_part = |owner| {
            let is_allowed = self
                .whole_proof_owners
                .as_ref()
                .is_some_and(|owners| !owners.contains(&owner) && !whole_owners.contains(&owner));
            let contributions = self.list_scan_indexes(owner).into_iter().map(|index| {
                let scan = &self.plan.row_scans[index].scan;
                (scan, &rules_by_scan[index][..], self.summarize_scan(index, &[owner]))
            });
            is_allowed
                .then(|| PartialClaim::new(contributions, self.state.catalog().attributes()))?
        };
        let group_count = summaries.iter().map(|summary| summary.groups.len()).sum();
        let parts =
            map_tasks(Vec::from_iter(required), group_count, |owner| (owner, find_part(owner)));
        (table, parts.into_iter().collect())
    }

    /// Returns those of the `required` proofs that the statement lacks.
    pub(super) fn list_missing_proofs(&self, required: &RequiredProofs) -> Vec<MissingProofs> {
        let (mut missing, mut whole_owners) = (Vec::new(), Vec::new());
        for (&owner, part) in required.iter().filter(|(id, _)| !self.row_proofs.contains_key(id)) {
            match part {
                None => whole_owners.push(owner),
                Some(part) if self.proved_parts.get(&owner) == Some(part) => {}
                Some(part) => {
                    missing.push(MissingProofs { scans: part.scans.clone(), owners: vec![owner] })
                }
            }
        }
        let groups = self.group_owners(whole_owners).into_iter();
        missing.extend(groups.map(|(scans, owners)| MissingProofs { scans, owners }));
        missing
    }

    /// Returns the `included` owners whose contribution to a scan without a filter omits rows. A patient
    /// scan omits those without a patient.
    fn list_incomplete_owners(
        &self,
        scan_index: usize,
        summary: &ScanSummary,
        included: &[OwnerId],
    ) -> Vec<OwnerId> {
        let omits_rows = |summary: &ScanSummary, owners: &[OwnerId]| {
            let inputs =
                owners.iter().filter_map(|&owner| self.find_contribution(scan_index, owner));
            summary.count_records() < inputs.map(|input| input.row_count).sum()
        };
        // No contribution exceeds its owner's row count, so a complete total clears every owner.
        let scan = &self.plan.row_scans[scan_index].scan;
        if !scan.filter.is_true() || scan.patients.is_some() || !omits_rows(summary, included) {
            return Vec::new();
        }
        let owners = included.iter().copied();
        owners
            .filter(|&owner| omits_rows(&self.summarize_scan(scan_index, &[owner]), &[owner]))
            .collect()
    }

    /// Returns what the `appended` rows of `owner` add to one scan, if the owner answers that scan.
    fn summarize_appended_rows(
        &self,
        scan_index: usize,
        owner: OwnerId,
        appended: &AppendedRows,
    ) -> Option<ScanSummary> {
        let position = self.list_scan_indexes(owner).binary_search(&scan_index).ok()?;
        let &partition = find_entry(&self.plan.row_scans[scan_index].targets, owner)?;
        Some(ScanSummary::from_cells(partition, &appended.cells[position]))
    }

    /// Returns those of `owners` that `rule` names, in one pass over their results.
    fn find_large_contributions(
        &self,
        scan_index: usize,
        rule: &ProofRule,
        summary: &ScanSummary,
        owners: impl Iterator<Item = OwnerId>,
    ) -> Vec<OwnerId> {
        let mut accumulator = self.create_accumulator(scan_index);
        let mut has_large_cell = rule.create_owner_check(summary);
        let is_large = |&owner: &OwnerId| {
            let Some(input) = self.find_contribution(scan_index, owner) else { return false };
            let total_count = accumulator.add_cells(input.partition, input.cells, input.row_count);
            let patient_counts = accumulator.get_last_measures().iter().map(|&(count, _)| count);
            rule.is_large_total(total_count.expect(ACCEPTED), patient_counts)
                || has_large_cell(&accumulator)
        };
        owners.filter(is_large).collect()
    }

    /// Reads the contributions of `owners` to one scan again.
    fn summarize_scan(&self, scan_index: usize, owners: &[OwnerId]) -> ScanSummary {
        let inputs = owners.iter().filter_map(|&owner| self.find_contribution(scan_index, owner));
        let mut accumulator = self.create_accumulator(scan_index);
        let counts = inputs.map(|Contribution { row_count, partition, cells }| {
            accumulator.add_cells(partition, cells, row_count).expect(ACCEPTED)
        });
        let max_owner_count = counts.max().unwrap_or(0);
        ScanSummary::new(&accumulator, max_owner_count)
    }

    fn create_accumulator(&self, scan_index: usize) -> CellAccumulator {
        let (scan, schema) =
            (&self.plan.row_scans[scan_index].scan, self.state.catalog().attributes());
        CellAccumulator::new(CellCodec::new(scan, schema).expect(ACCEPTED))
    }

    fn find_contribution(&self, scan_index: usize, owner: OwnerId) -> Option<Contribution<'_>> {
        Some(Contribution {
            partition: *find_entry(&self.plan.row_scans[scan_index].targets, owner)?,
            cells: find_entry(&self.round_scans[scan_index].cells().proofs, owner)?,
            row_count: self.state.owner_summaries()[owner.index()].row_count,
        })
    }
}

fn list_scan_indexes(plan: &BoundPlan, owner: OwnerId) -> Vec<usize> {
    let indexes = 0..plan.row_scans.len();
    indexes.filter(|&index| find_entry(&plan.row_scans[index].targets, owner).is_some()).collect()
}

pub(super) fn group_owners(
    plan: &BoundPlan,
    owners: impl IntoIterator<Item = OwnerId>,
) -> Vec<(Arc<[RowScan]>, Vec<OwnerId>)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for owner in owners {
        groups.entry(list_scan_indexes(plan, owner)).or_default().push(owner);
    }
    let get_scan = |index: usize| plan.row_scans[index].scan.clone();
    (groups.into_iter())
        .map(|(indexes, owners)| (indexes.into_iter().map(get_scan).collect(), owners))
        .collect()
}

fn find_entry<T>(entries: &[(OwnerId, T)], owner: OwnerId) -> Option<&T> {
    let index = entries.binary_search_by_key(&owner, |&(owner, _)| owner).ok()?;
    Some(&entries[index].1)
}
