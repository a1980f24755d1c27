//! Binds a statement to its scans, and computes its result from their contributions.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use vfq_core::aggregate::Aggregate;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::scan::{GroupKey, GroupTotals};
use vfq_plan::query::Query;
use vfq_plan::table::ResultTable;
use vfq_plan::{BoundPlan, Decomposition, Evaluation, Plan, bind_plan};
use vfq_verify::VerifiedState;
use vfq_verify::answer::{
    AnswerError, AnswerSummary, Basis, Participants, Statement, StatementSummary,
};

use super::proof_rule::{Amounts, ProofRule};
use super::scan::{CollectedScan, Source};
use crate::view_scan::{derive_view_scan, get_view, select_measures};

const MAX_SCAN_GROUPS: usize = 1 << 20;

pub(super) struct BoundStatement {
    statement: Statement,
    state: VerifiedState,
    pub plan: BoundPlan,
    /// One for each of `plan.row_scans`.
    pub scans: Vec<CollectedScan>,
    /// The owners whose contributions a row proof confirms.
    pub proved: BTreeSet<OwnerId>,
}

/// A statement's table, with what the rule for row proofs needs.
pub(super) struct StatementResult {
    evaluation: Evaluation,
    /// For each scan, what the included owners add to each group.
    amounts: Vec<BTreeMap<GroupKey, Amounts>>,
}

impl BoundStatement {
    /// Binds a statement that owners have answered in a round.
    pub fn for_round(sql: &str, query: &Query, plan: Plan, state: &VerifiedState) -> Result<Self> {
        let bound = bind_plan(&add_limit(query), &plan, state).map_err(AnswerError::Plan)?;
        let mut scans = Vec::new();
        for row_scan in &bound.row_scans {
            let codec = CellCodec::new(&row_scan.scan, state.catalog().attributes())?;
            let source = Source::Round(codec.with_max_cell_count(MAX_SCAN_GROUPS));
            scans.push(CollectedScan::new(source, row_scan.targets.iter().copied()));
        }
        Ok(Self::new(Statement::new(sql, plan), state, bound, scans))
    }

    /// Binds a statement that reads one of `views` for each subquery.
    pub fn for_views(
        sql: &str,
        query: &Query,
        views: &[ViewId],
        state: &VerifiedState,
    ) -> Result<Self> {
        const MISMATCH: &str = "the plan does not compute the statement";
        let query = &add_limit(query);
        let decomposition = Decomposition::new(query, state).map_err(AnswerError::Plan)?;
        let (actual, expected) = (views.len(), decomposition.subqueries.len());
        ensure!(actual == expected, "{MISMATCH}: it names {actual} views, expected {expected}");
        let (mut scans, mut scan_indexes, mut known_indexes) =
            (Vec::new(), Vec::new(), BTreeMap::new());
        for (subquery, &id) in decomposition.subqueries.iter().zip(views) {
            let view = get_view(state.catalog(), id).context(MISMATCH)?;
            let scan = derive_view_scan(&subquery.build_row_scan(), view)
                .with_context(|| format!("{MISMATCH}: view {id} does not serve the query"))?;
            scan.validate(view)?;
            let targets = &decomposition.owner_classes[subquery.owner_class];
            let index = *known_indexes.entry((scan.clone(), targets)).or_insert(scans.len());
            if index == scans.len() {
                let source = Source::View(view.clone(), scan);
                scans.push(CollectedScan::new(source, targets.iter().copied()));
            }
            scan_indexes.push(index);
        }
        let plan = BoundPlan::new(query, decomposition, &scan_indexes);
        // Views hold every histogram at the resolution of the first plan.
        Ok(Self::new(Statement::new(sql, Plan::OnDemand), state, plan, scans))
    }

    fn new(
        statement: Statement,
        state: &VerifiedState,
        plan: BoundPlan,
        scans: Vec<CollectedScan>,
    ) -> Self {
        Self { statement, state: state.clone(), plan, scans, proved: BTreeSet::new() }
    }

    /// Returns the scans that target `owner`, each with its index.
    pub fn list_scans(&self, owner: OwnerId) -> impl Iterator<Item = (usize, &RowScan)> {
        let scans = self.plan.row_scans.iter().map(|bound| &bound.scan).enumerate();
        scans.filter(move |&(index, _)| self.scans[index].targets.contains_key(&owner))
    }

    /// Returns the cells of `owner` in each of its scans, unless one is missing.
    pub fn list_cells(&self, owner: OwnerId) -> Option<Vec<Cells>> {
        self.list_scans(owner).map(|(index, _)| self.read_cells(index, owner)).collect()
    }

    /// Computes the result over the `included` owners.
    pub fn evaluate(&self, included: &[OwnerId]) -> Result<StatementResult> {
        let mut totals = vec![GroupTotals::new(); self.scans.len()];
        let mut amounts = vec![BTreeMap::<_, Amounts>::new(); self.scans.len()];
        for (index, (totals, amounts)) in totals.iter_mut().zip(&mut amounts).enumerate() {
            for (key, cell) in included.iter().flat_map(|&owner| self.read_groups(index, owner)) {
                amounts.entry(key.clone()).or_default().add(&Amounts::from(&cell));
                let total = totals.entry(key).or_insert(Aggregate::zero(cell.measures.len()));
                *total = total.checked_add(&cell).context("a group's total overflows")?;
                ensure!(
                    totals.len() <= MAX_SCAN_GROUPS,
                    "a scan has over {MAX_SCAN_GROUPS} groups"
                );
            }
        }
        let evaluation = self.plan.evaluate(&totals, &|index, key, measure_index| {
            amounts[index][key].measures[measure_index].absolute_sum
        });
        evaluation.table.as_ref().map_err(Clone::clone)?;
        Ok(StatementResult { evaluation, amounts })
    }

    /// Returns one of the `included` owners that lacks a row proof and needs one at `share`.
    pub fn find_missing_proof(
        &self,
        StatementResult { evaluation, amounts }: &StatementResult,
        included: &[OwnerId],
        share: f64,
    ) -> Option<OwnerId> {
        let count_rows = |owner| self.state.get_owner(owner).map_or(0, |owner| owner.row_count());
        let total_row_count: u64 = included.iter().copied().map(count_rows).sum();
        let rules = Vec::from_iter(
            (0..amounts.len())
                .map(|index| ProofRule::new(share, &amounts[index], evaluation, index)),
        );
        let needs_proof = |owner: OwnerId| {
            let needs_proof_for_scan = |(index, scan): (usize, &RowScan)| {
                let groups = self.read_groups(index, owner);
                let count: u64 = groups.iter().map(|(_, cell)| cell.count).sum();
                let omits_rows = scan.filter.is_true() && count < count_rows(owner);
                omits_rows || rules[index].requires_proof(&groups)
            };
            share == 0.0
                || count_rows(owner) as f64 > share * total_row_count as f64
                || self.list_scans(owner).any(needs_proof_for_scan)
        };
        let mut unproved = included.iter().copied().filter(|owner| !self.proved.contains(owner));
        unproved.find(|&owner| share < 1.0 && needs_proof(owner))
    }

    pub fn summarize(&self, participants: &Participants, basis: Basis) -> StatementSummary {
        let owners = participants.build_report(&self.plan.selected_owners);
        let rejected = owners.excluded.iter().filter(|other| other.reason.is_row_proof_failure());
        let claimed_counts = rejected.filter_map(|exclusion| {
            let scans = self.list_cells(exclusion.owner)?.into_iter();
            let counts = scans.map(|cells| cells.values().map(|cell| cell.count).sum::<u64>());
            Some((exclusion.owner, counts.max()?))
        });
        StatementSummary {
            partly_proved: Vec::new(),
            finality: None,
            has_changed: false,
            statement: self.statement.clone(),
            query: self.plan.query().clone(),
            attributes: self.plan.required_attributes.clone(),
            basis,
            proved: owners.included.iter().copied().filter(|id| self.proved.contains(id)).collect(),
            claimed_counts: claimed_counts.collect(),
            owners,
        }
    }

    fn read_cells(&self, scan_index: usize, owner: OwnerId) -> Option<Cells> {
        let cells = self.scans[scan_index].read_cells(owner, &self.state)?;
        Some(match self.scans[scan_index].view() {
            Some(view) => select_measures(cells, view, &self.plan.row_scans[scan_index].scan),
            None => cells,
        })
    }

    fn read_groups(&self, scan_index: usize, owner: OwnerId) -> Vec<(GroupKey, Aggregate)> {
        let Some(&partition) = self.scans[scan_index].targets.get(&owner) else {
            return Vec::new();
        };
        let cells = self.read_cells(scan_index, owner).into_iter().flatten();
        cells.map(|(values, cell)| (GroupKey { partition, values }, cell)).collect()
    }
}

impl StatementResult {
    pub fn into_table(self) -> ResultTable {
        let mut table = self.evaluation.table.expect("evaluate has returned any error");
        // This rule bounds each owner's own row, so no row is marked as one owner's claim.
        table.rows.iter_mut().for_each(|row| row.owner = None);
        table
    }
}

/// Fails if a statement is below the threshold. Unlike today, it may include no owner.
pub(super) fn check_coverage(summary: &AnswerSummary) -> Result<()> {
    let mut coverages = summary.statements.iter().map(|statement| statement.owners.coverage);
    let is_covered =
        coverages.all(|other| other.owners.min(other.rows) >= summary.policy.min_coverage);
    ensure!(is_covered, summary.describe_refusal());
    Ok(())
}

/// With a `LIMIT`, each row is its own deciding cell, even if the query groups by `owner_id`.
fn add_limit(query: &Query) -> Query {
    Query { limit: query.limit.or(Some(u64::MAX)), ..query.clone() }
}
