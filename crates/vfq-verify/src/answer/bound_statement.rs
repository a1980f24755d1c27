//! Derives the scans of one statement, and its result from their verified totals.

use std::ops::Range;

use vfq_core::plan::{BoundPlan, BoundScan, bind_plan};
use vfq_core::query::Query;
use vfq_core::scan::GroupTotals;
use vfq_core::state::ViewKind;
use vfq_core::table::ResultTable;

use super::comparison::compare_owners;
use super::{
    AnswerError, Basis, BoundCrossCheck, CodeRanking, CrossCheckResult, MAX_SCANS, PrefixBound,
    ScanProofs, Statement,
};
use crate::VerifiedState;

/// A statement whose ranges are indexes into the scans of the whole answer.
pub(super) struct BoundStatement {
    pub statement: Statement,
    pub plan: BoundPlan,
    scan_range: Range<usize>,
    /// One element for each of `statement.cross_checks`.
    cross_checks: Vec<(BoundCrossCheck, Range<usize>)>,
    /// For `statement.prefix_bound`, with the plan and the scans that count the unopened prefixes.
    ranking: Option<(CodeRanking, BoundPlan, Range<usize>)>,
}

impl BoundStatement {
    /// Appends the scans of the plan and of its cross-checks to `scans`.
    pub fn new(
        statement: Statement,
        query: &Query,
        state: &VerifiedState,
        scans: &mut Vec<BoundScan>,
    ) -> Result<Self, AnswerError> {
        let mut append_scans = |additions: Vec<BoundScan>| {
            let range = scans.len()..scans.len() + additions.len();
            scans.extend(additions);
            if range.end <= MAX_SCANS { Ok(range) } else { Err(AnswerError::TooManyScans) }
        };
        let bind_query =
            |query: &Query, plan| bind_plan(query, plan, state).map_err(AnswerError::Plan);
        let (plan, ranking) = match &statement.prefix_bound {
            None => (bind_query(query, &statement.plan)?, None),
            Some(PrefixBound { prefix_length, plan, opened_prefixes }) => {
                let ranking = CodeRanking::new(query).ok_or(AnswerError::InvalidPrefixBound)?;
                let codes =
                    bind_query(&ranking.build_code_query(opened_prefixes), &statement.plan)?;
                let prefixes =
                    bind_query(&ranking.build_prefix_query(*prefix_length, opened_prefixes), plan)?;
                if codes.selected_owners != prefixes.selected_owners
                    || !prefixes.scans.iter().all(|scan| is_standing(scan, state))
                {
                    return Err(AnswerError::InvalidPrefixBound);
                }
                let range = append_scans(prefixes.scans.clone())?;
                (codes, Some((ranking, prefixes, range)))
            }
        };
        let scan_range = append_scans(plan.scans.clone())?;
        let mut cross_checks = Vec::new();
        for &check in &statement.cross_checks {
            let bound = BoundCrossCheck::new(check, &plan, state.catalog())
                .ok_or(AnswerError::InvalidCrossCheck(check))?;
            let bind_scan = |scan| BoundScan {
                view: bound.standing_view.clone(),
                scan,
                targets: plan.scans[check.scan_index].targets.clone(),
            };
            let range = append_scans(bound.scans.iter().cloned().map(bind_scan).collect())?;
            cross_checks.push((bound, range));
        }
        Ok(Self { statement, plan, scan_range, cross_checks, ranking })
    }

    /// Takes the statement's share of `totals`, which has an element for each scan of the answer.
    pub fn build_table(&self, totals: &mut [GroupTotals]) -> Result<ResultTable, AnswerError> {
        let mut evaluate_plan = |plan: &BoundPlan, range: &Range<usize>| {
            plan.build_table(totals[range.clone()].iter_mut().map(std::mem::take).collect())
        };
        let table = evaluate_plan(&self.plan, &self.scan_range);
        match &self.ranking {
            Some((ranking, plan, range))
                if !ranking.is_complete(&table, &evaluate_plan(plan, range)) =>
            {
                Err(AnswerError::IncompleteRanking)
            }
            _ => Ok(table),
        }
    }

    /// Returns a result for each scan that has cross-checks.
    pub fn run_cross_checks(&self, scans: &[ScanProofs]) -> Vec<CrossCheckResult> {
        let check_scan = |(scan_index, checked)| {
            let checks = self.list_cross_checks(scan_index);
            let checks: Vec<_> =
                checks.map(|(bound, range)| (bound, &scans[range.clone()])).collect();
            (!checks.is_empty()).then(|| compare_owners(checked, &checks))
        };
        scans[self.scan_range.clone()].iter().enumerate().filter_map(check_scan).collect()
    }

    pub fn find_basis(&self, state: &VerifiedState) -> Basis {
        let find_scan_basis = |(scan_index, scan): (usize, &BoundScan)| match self
            .list_cross_checks(scan_index)
            .map(|(bound, _)| bound.is_exact)
            .max()
        {
            _ if is_standing(scan, state) => Basis::Standing,
            Some(true) => Basis::OnDemandExact,
            Some(false) => Basis::OnDemandBounded,
            None => Basis::OnDemand,
        };
        self.plan.scans.iter().enumerate().map(find_scan_basis).min().unwrap_or(Basis::Standing)
    }

    fn list_cross_checks(
        &self,
        scan_index: usize,
    ) -> impl Iterator<Item = &(BoundCrossCheck, Range<usize>)> {
        let checks = self.statement.cross_checks.iter().zip(&self.cross_checks);
        checks.filter(move |(check, _)| check.scan_index == scan_index).map(|(_, bound)| bound)
    }
}

fn is_standing(scan: &BoundScan, state: &VerifiedState) -> bool {
    state.catalog().get_view(scan.view.id).is_some_and(|record| record.kind == ViewKind::Standing)
}
