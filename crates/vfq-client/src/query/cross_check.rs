//! Chooses the standing views against which an on-demand answer is checked.

use std::collections::BTreeSet;

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::entry::Action;
use vfq_core::ids::AttributeId;
use vfq_core::plan::{BoundPlan, Quantity, bind_plan};
use vfq_core::query::Query;
use vfq_core::state::{CrossCheckStatus, ViewKind, ViewRecord};
use vfq_core::view::{View, ViewDefinition};
use vfq_sql::estimate_proof_bytes;
use vfq_verify::VerifiedState;
use vfq_verify::answer::{AnswerSummary, BoundCrossCheck, CrossCheck, Statement};

use super::CrossCheckMode;
use crate::Session;

/// The estimated bytes that [`CrossCheckMode::FirstUse`] may add to an answer.
const FIRST_USE_BUDGET_BYTES: u64 = 8_000_000;
/// The estimated bytes that [`CrossCheckMode::Always`] may add to an answer.
const FULL_BUDGET_BYTES: u64 = 64_000_000;
/// The estimated bytes that one owner may be asked for, however few owners there are.
const MAX_OWNER_BYTES: u64 = 64_000;
/// A pass spares later queries the check only if it covered this share of the view's holders.
const MIN_CHECKED_PERCENT: usize = 90;
/// The most standing views for one scan.
const MAX_VIEWS_PER_SCAN: usize = 4;

/// A standing view that can bound the checked scan.
struct Candidate<'a> {
    check: CrossCheck,
    definition: &'a ViewDefinition,
    is_exact: bool,
    owner_bytes: u64,
}

/// Adds the cross-checks that `mode` asks for, and returns their estimated size.
pub(super) fn add_cross_checks(
    statements: &mut [(Statement, Query)],
    state: &VerifiedState,
    mode: CrossCheckMode,
    is_first_use: impl Fn(&ViewRecord) -> bool,
) -> u64 {
    let budget_bytes = match mode {
        CrossCheckMode::FirstUse => FIRST_USE_BUDGET_BYTES,
        CrossCheckMode::Always => FULL_BUDGET_BYTES,
        CrossCheckMode::Never => return 0,
    } / statements.len() as u64;
    let needs_check = |id| {
        state.catalog().get_view(id).is_some_and(|record| {
            record.kind == ViewKind::OnDemand
                && (mode == CrossCheckMode::Always || is_first_use(record))
        })
    };
    let mut estimated_bytes = 0;
    for (statement, query) in statements {
        if !statement.plan.views.iter().copied().any(needs_check) {
            continue;
        }
        // The verifier reports a plan that does not bind.
        let Ok(plan) = bind_plan(query, &statement.plan, state) else { continue };
        let scans = plan.scans.iter().enumerate().filter(|(_, scan)| needs_check(scan.view.id));
        let target_count: u64 = scans.clone().map(|(_, scan)| scan.targets.len() as u64).sum();
        let owner_budget_bytes = (budget_bytes / target_count.max(1)).min(MAX_OWNER_BYTES);
        for (scan_index, scan) in scans {
            for candidate in select_views(&plan, scan_index, state, owner_budget_bytes) {
                statement.cross_checks.push(candidate.check);
                estimated_bytes += candidate.owner_bytes * scan.targets.len() as u64;
            }
        }
    }
    estimated_bytes
}

/// Records whether the views that `summary` checked have passed: in the session, and in the log if
/// that tells other analysts something new.
pub(super) fn record_cross_checks(session: &Session, summary: &AnswerSummary) {
    let catalog = summary.state.catalog();
    let views: BTreeSet<_> = summary.cross_checks.iter().map(|result| result.view).collect();
    for record in views.into_iter().filter_map(|id| catalog.get_view(id)) {
        let view = &record.view;
        let mut results = summary.cross_checks.iter().filter(|result| result.view == view.id);
        let has_passed = results.clone().all(|result| result.failed_owners.is_empty());
        let min_count = (count_holders(view, &summary.state) * MIN_CHECKED_PERCENT).div_ceil(100);
        if has_passed && results.all(|result| result.checked_owner_count < min_count) {
            continue;
        }
        session.view_usage().record_cross_check(view, has_passed, catalog);
        let changes_status = match record.cross_check_status {
            CrossCheckStatus::Unchecked => true,
            CrossCheckStatus::Passed => !has_passed,
            CrossCheckStatus::Failed => false,
        };
        if changes_status {
            let report = Action::ReportCrossCheck { view: view.id, has_passed };
            session.submit_in_background(report, catalog);
        }
    }
}

/// Returns the number of active owners that hold the attributes of `view`.
fn count_holders(view: &View, state: &VerifiedState) -> usize {
    let attributes = view.definition.attributes();
    let active = state.owners().filter(|owner| owner.active_root().is_some());
    active.filter(|owner| attributes.iter().all(|&id| owner.has_attribute(id))).count()
}

/// Returns one view that determines the scan if the budget allows it, or else the tightest views.
fn select_views<'a>(
    plan: &BoundPlan,
    scan_index: usize,
    state: &'a VerifiedState,
    mut budget_bytes: u64,
) -> Vec<Candidate<'a>> {
    let (scan, role) = (&plan.scans[scan_index], &plan.scan_roles[scan_index]);
    let dimensions = &scan.view.definition.dimensions;
    let mut keys = role.row_filter.columns();
    keys.extend(
        scan.scan.groups.iter().map(|key| dimensions[usize::from(key.dimension)].attribute),
    );
    let measures = role.quantities.iter().filter_map(|quantity| match quantity {
        Quantity::Measure(attribute) => Some(*attribute),
        Quantity::Values(_) | Quantity::Rows => None,
    });
    let relevant = RelevantAttributes { keys, measures: measures.collect() };

    let mut candidates = list_candidates(plan, scan_index, state);
    candidates.sort_by_cached_key(|candidate| {
        (!candidate.is_exact, relevant.count_missing(candidate.definition), candidate.owner_bytes)
    });
    // The cheapest view is always affordable, so that a cross-check is never skipped.
    budget_bytes = budget_bytes.max(candidates.iter().map(|c| c.owner_bytes).min().unwrap_or(0));
    let mut selected: Vec<Candidate> = Vec::new();
    while selected.len() < MAX_VIEWS_PER_SCAN && !selected.iter().any(|view| view.is_exact) {
        candidates.retain(|candidate| {
            candidate.owner_bytes <= budget_bytes
                && !selected.iter().any(|other| relevant.is_as_tight(other, candidate))
        });
        let is_tightest = |candidate: &Candidate| {
            let mut rivals =
                candidates.iter().filter(|other| relevant.is_as_tight(other, candidate));
            candidate.is_exact || rivals.all(|other| relevant.is_as_tight(candidate, other))
        };
        let Some(index) = candidates.iter().position(is_tightest) else { break };
        budget_bytes -= candidates[index].owner_bytes;
        selected.push(candidates.remove(index));
    }
    selected
}

fn list_candidates<'a>(
    plan: &BoundPlan,
    scan_index: usize,
    state: &'a VerifiedState,
) -> Vec<Candidate<'a>> {
    let checked_view = &plan.scans[scan_index].view;
    let build_candidate = |record: &'a ViewRecord| {
        // An owner that has the checked view has every earlier view over attributes that it holds.
        let definition = &record.view.definition;
        let is_held = |id: &AttributeId| {
            id.index() < BASE_ATTRIBUTE_COUNT || plan.required_attributes.contains(id)
        };
        if record.view.id >= checked_view.id || !definition.attributes().iter().all(is_held) {
            return None;
        }
        let check = CrossCheck { scan_index, view: record.view.id };
        let bound = BoundCrossCheck::new(check, plan, state.catalog())?;
        let estimates = bound.scans.iter().map(|scan| estimate_proof_bytes(record, scan, state));
        Some(Candidate {
            check,
            definition,
            is_exact: bound.is_exact,
            owner_bytes: estimates.sum(),
        })
    };
    state.catalog().views().iter().filter_map(build_candidate).collect()
}

/// The attributes that a scan filters or groups by, and those that it sums.
struct RelevantAttributes {
    keys: BTreeSet<AttributeId>,
    measures: Vec<AttributeId>,
}

impl RelevantAttributes {
    fn count_missing(&self, definition: &ViewDefinition) -> usize {
        self.keys.iter().filter(|&&id| definition.find_dimension(id).is_none()).count()
            + self.measures.iter().filter(|id| !definition.measures.contains(id)).count()
    }

    /// Returns whether `first` distinguishes and sums all that is relevant in `second`.
    fn is_as_tight(&self, first: &Candidate, second: &Candidate) -> bool {
        let (first, second) = (first.definition, second.definition);
        let mut dimensions =
            second.dimensions.iter().filter(|key| self.keys.contains(&key.attribute));
        let mut measures = second.measures.iter().filter(|id| self.measures.contains(id));
        measures.all(|id| first.measures.contains(id))
            && dimensions.all(|coarse| {
                let index = first.find_dimension(coarse.attribute);
                index.is_some_and(|index| first.dimensions[index].level.refines(coarse.level))
            })
    }
}
