//! Applies the disclosure and size limits to the row scans of a query.

mod cost;

use vfq_catalog::disclosure::{DisclosureError, check_scan};
use vfq_core::state::RegistryState;
use vfq_plan::query::Query;
use vfq_plan::{BoundPlan, Decomposition, Plan, PlanError, bind_plan, check_negated_owners};

pub use self::cost::estimate_result_bytes;

/// The largest estimated answer that is fetched.
pub const MAX_ANSWER_BYTES: u64 = 256_000_000;
/// The largest estimated result of one owner and one scan.
const MAX_RESULT_BYTES: u64 = 4 << 20;

/// The result of planning.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PlannedQuery {
    /// The plan.
    pub plan: Plan,
    /// The estimated size of all contributions.
    pub estimated_bytes: u64,
    /// The estimated size of the largest contribution of one owner to one scan.
    max_contribution_bytes: u64,
}

/// The reason that a valid statement is not answered.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PlanningError {
    /// The query cannot be decomposed.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// The query is finer than owners disclose.
    #[error(transparent)]
    Disclosure(#[from] DisclosureError),
    /// The answer would be too large.
    #[error(
        "the answer would take about {estimated_bytes} bytes; the limits are {MAX_ANSWER_BYTES} \
         in all and {MAX_RESULT_BYTES} for one owner: use fewer or coarser groups"
    )]
    TooLarge {
        /// The estimated size of all contributions.
        estimated_bytes: u64,
    },
}

/// Checks that owners disclose the scans of `plan`, and that the answer fits the size limits.
pub fn check_plan(
    query: &Query,
    plan: Plan,
    state: &RegistryState,
) -> Result<PlannedQuery, PlanningError> {
    let catalog = state.catalog();
    // Disclosure is judged on the first plan, so that a search does not fail in a later step.
    let decomposition = Decomposition::new(query, state)?;
    check_negated_owners(query, state)?;
    for subquery in &decomposition.subqueries {
        check_scan(catalog.limits().disclosure, &subquery.build_row_scan(), catalog.attributes())?;
    }
    let bound = match plan {
        Plan::OnDemand => BoundPlan::from_decomposition(query, decomposition),
        _ => bind_plan(query, &plan, state)?,
    };
    // A finer histogram can isolate a single day, and the registry would reject its scan.
    for scan in bound.list_value_scans().filter(|_| plan.get_resolutions().is_some()) {
        check_scan(catalog.limits().disclosure, scan, catalog.attributes())?;
    }
    let scans = bound.row_scans.into_iter();
    let sizes = scans.map(|bound| (estimate_result_bytes(&bound.scan, state), bound.targets.len()));
    check_size(PlannedQuery::new(plan, sizes))
}

fn check_size(planned: PlannedQuery) -> Result<PlannedQuery, PlanningError> {
    let PlannedQuery { estimated_bytes, max_contribution_bytes, .. } = planned;
    if estimated_bytes > MAX_ANSWER_BYTES || max_contribution_bytes > MAX_RESULT_BYTES {
        return Err(PlanningError::TooLarge { estimated_bytes });
    }
    Ok(planned)
}

impl PlannedQuery {
    /// Each item of `sizes` is the size of one owner's contribution to a scan, and its owner count.
    fn new(plan: Plan, sizes: impl Iterator<Item = (u64, usize)>) -> Self {
        let mut planned = Self { plan, estimated_bytes: 0, max_contribution_bytes: 0 };
        for (size_bytes, owner_count) in sizes {
            planned.estimated_bytes += size_bytes * owner_count as u64;
            planned.max_contribution_bytes = planned.max_contribution_bytes.max(size_bytes);
        }
        planned
    }
}
