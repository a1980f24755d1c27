//! Chooses between standing views and on-demand results.
//!
//! The choice is a function of the query, the options and the registry state alone. A client
//! replaces it with a round if a view would exclude an owner.

mod cost;
mod selectivity;
mod view_choice;

use vfq_catalog::cardinality::{REFERENCE_ROW_COUNT, estimate_cell_count};
use vfq_catalog::disclosure::{DisclosureError, check_scan};
use vfq_core::schema::Attribute;
use vfq_core::state::RegistryState;
use vfq_core::tree_format::MAX_PROOF_BYTES;
use vfq_core::view::ViewDefinition;
use vfq_plan::query::Query;
use vfq_plan::{Decomposition, Plan, PlanError, bind_plan};

use self::cost::CostModel;
use self::selectivity::estimate_filter_share;
use self::view_choice::{build_minimal_view, choose_views};
use crate::describe_view;

pub use self::cost::{estimate_proof_bytes, estimate_result_bytes};

/// The largest estimated answer that is fetched.
pub const MAX_ANSWER_BYTES: u64 = 256_000_000;
/// A round takes about as long as this download, so tree proofs may be larger by this much in all,
const ROUND_DELAY_BYTES: u64 = 1_250_000;
/// and by this much for one owner, whose uplink is slower.
const ROUND_DELAY_OWNER_BYTES: u64 = 32_000;

/// The analyst's choices that affect planning.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PlanOptions {
    /// Read standing views or fail, even if some owners have not built them.
    pub standing_only: bool,
}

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
    /// Only the view with this description would serve the query.
    #[error("no standing view serves the query; it needs the view `{0}`")]
    NoStandingView(String),
    /// The query has a grouping that no view supports.
    #[error(
        "no view can serve the query, which needs a round: views have no weeks, recurring date \
         fields, CASE or conditions as groups"
    )]
    UnsupportedByViews,
    /// The answer would be too large.
    #[error(
        "the answer would take about {estimated_bytes} bytes; the limits are {MAX_ANSWER_BYTES} \
         in all and {MAX_PROOF_BYTES} for one owner: use fewer or coarser groups"
    )]
    TooLarge {
        /// The estimated size of all contributions.
        estimated_bytes: u64,
    },
}

/// Chooses standing views if they serve `query` and are expected to be faster than a round.
pub fn plan_query(
    query: &Query,
    state: &RegistryState,
    options: &PlanOptions,
) -> Result<PlannedQuery, PlanningError> {
    let (catalog, decomposition) = (state.catalog(), Decomposition::new(query, state)?);
    let (schema, costs) = (catalog.attributes(), CostModel::new(state));
    for subquery in &decomposition.subqueries {
        check_scan(catalog.limits().disclosure, &subquery.build_row_scan(), schema)?;
    }
    let standing = choose_views(query, &decomposition, state, &costs, options).map(|choices| {
        let sizes = decomposition.subqueries.iter().zip(&choices).map(|(subquery, choice)| {
            (choice.proof_bytes, decomposition.owner_classes[subquery.owner_class].len())
        });
        PlannedQuery::new(Plan::Views(choices.iter().map(|choice| choice.view.id).collect()), sizes)
    });
    let planned = if options.standing_only {
        standing.map_err(|subquery| match build_minimal_view(subquery, &decomposition) {
            Some(definition) => PlanningError::NoStandingView(describe_view(&definition, schema)),
            None => PlanningError::UnsupportedByViews,
        })?
    } else {
        let on_demand = estimate_on_demand_plan(query, Plan::OnDemand, state, &costs)?;
        standing.ok().filter(|standing| standing.is_faster_than(&on_demand)).unwrap_or(on_demand)
    };
    check_size(planned)
}

/// Estimates an on-demand `plan`, such as a refined one, and applies the size limits.
pub fn check_on_demand_plan(
    query: &Query,
    plan: Plan,
    state: &RegistryState,
) -> Result<PlannedQuery, PlanningError> {
    check_size(estimate_on_demand_plan(query, plan, state, &CostModel::new(state))?)
}

fn estimate_on_demand_plan(
    query: &Query,
    plan: Plan,
    state: &RegistryState,
    costs: &CostModel,
) -> Result<PlannedQuery, PlanError> {
    let scans = bind_plan(query, &plan, state)?.row_scans.into_iter();
    Ok(PlannedQuery::new(
        plan,
        scans.map(|bound| (costs.estimate_result_bytes(&bound.scan), bound.targets.len())),
    ))
}

fn check_size(planned: PlannedQuery) -> Result<PlannedQuery, PlanningError> {
    let PlannedQuery { estimated_bytes, max_contribution_bytes, .. } = planned;
    if estimated_bytes > MAX_ANSWER_BYTES || max_contribution_bytes > MAX_PROOF_BYTES as u64 {
        return Err(PlanningError::TooLarge { estimated_bytes });
    }
    Ok(planned)
}

/// Estimates the cells of a view at a typical owner. Every attribute must be in `schema`.
pub fn estimate_view_cells(definition: &ViewDefinition, schema: &[Attribute]) -> u64 {
    let row_count = REFERENCE_ROW_COUNT * estimate_filter_share(&definition.filter, schema);
    estimate_cell_count(&definition.dimensions, schema, row_count).ceil() as u64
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

    fn is_faster_than(&self, on_demand: &Self) -> bool {
        self.estimated_bytes <= on_demand.estimated_bytes + ROUND_DELAY_BYTES
            && self.max_contribution_bytes
                <= on_demand.max_contribution_bytes + ROUND_DELAY_OWNER_BYTES
    }
}
