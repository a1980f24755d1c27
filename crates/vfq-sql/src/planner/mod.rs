//! Chooses the view for each part of a query.
//!
//! The choice is a function of the query, the options and the registry state alone, so neither an
//! owner nor a coordinator can steer two analysts to different views.

mod candidates;
mod cost;
mod on_demand;
mod selectivity;

use std::collections::BTreeSet;
use std::sync::Arc;

use vfq_core::disclosure::DisclosureError;
use vfq_core::ids::AttributeId;
use vfq_core::plan::{Decomposition, Plan, PlanError, Quantity, Subquery};
use vfq_core::query::Query;
use vfq_core::state::{RegistryState, ViewKind};
use vfq_core::tree_format::MAX_PROOF_BYTES;
use vfq_core::view::{MAX_MEASURES, View, ViewError};

use self::candidates::{Candidate, CandidateSearch, Candidates};
use self::cost::CostModel;
pub use self::cost::estimate_proof_bytes;
pub use self::on_demand::ViewRequest;
use self::on_demand::{Design, Designer};
use crate::describe_view;

/// The largest estimated answer that is fetched.
pub const MAX_ANSWER_BYTES: u64 = 256_000_000;
/// Above this estimate, waiting for a view with much smaller proofs is faster than downloading.
pub const MAX_IMMEDIATE_BYTES: u64 = 80_000_000;
/// The same for one owner. The margin below the proof limit allows for owners larger than the mean.
const MAX_IMMEDIATE_PROOF_BYTES: u64 = MAX_PROOF_BYTES as u64 / 16;
/// A declaration makes every owner scan its rows, which is not worthwhile for a smaller proof.
const MIN_IMPROVABLE_PROOF_BYTES: u64 = 1_400;

/// The analyst's choices that affect planning.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct PlanOptions {
    /// The coverage threshold, which decides when enough owners have a new view.
    pub min_coverage: f64,
    /// Never use or request an on-demand view.
    pub standing_only: bool,
    /// Use any view in the catalog instead of waiting, even if too few owners have it.
    pub accept_incomplete_views: bool,
}

/// The result of planning.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Planned {
    /// What to do for this query.
    pub outcome: Outcome,
    /// The estimated size of all proofs, once any required views exist.
    pub estimated_bytes: u64,
    /// The views of the query's code set, if they are not in the catalog and would help much.
    pub views_to_learn: Vec<ViewRequest>,
    /// Other such views, which pay off only if queries of this shape recur.
    pub views_to_learn_if_recurring: Vec<ViewRequest>,
}

/// Whether a query can run now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// It can, with this plan.
    Ready(Plan),
    /// These views must be declared, unless they already are, and built. Then plan again.
    NeedsViews(Vec<ViewRequest>),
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
    /// No valid view serves the query.
    #[error(transparent)]
    View(#[from] ViewError),
    /// Only the view with this description would serve the query.
    #[error("no standing view serves the query; it needs the view `{0}`")]
    NoStandingView(String),
    /// The answer would be too large.
    #[error(
        "the answer would take about {estimated_bytes} bytes; the limits are {MAX_ANSWER_BYTES} \
         in all and {MAX_PROOF_BYTES} for one owner: use fewer or coarser groups"
    )]
    TooLarge {
        /// The estimated size of all proofs.
        estimated_bytes: u64,
    },
}

/// The view for one subquery.
struct Choice {
    view: Arc<View>,
    /// The bytes that the subquery adds to one owner's proofs.
    proof_bytes: u64,
    is_built: bool,
}

struct Planner<'a> {
    state: &'a RegistryState,
    options: &'a PlanOptions,
    decomposition: &'a Decomposition,
    attributes: &'a BTreeSet<AttributeId>,
    costs: &'a CostModel<'a>,
    /// One for each subquery planned so far.
    choices: Vec<Choice>,
    views_to_learn: Vec<ViewRequest>,
    views_to_learn_if_recurring: Vec<ViewRequest>,
}

/// Chooses the views with the smallest estimated answer among those that owners have built.
pub fn plan_query(
    query: &Query,
    state: &RegistryState,
    options: &PlanOptions,
) -> Result<Planned, PlanningError> {
    let (catalog, decomposition) = (state.catalog(), &Decomposition::new(query, state)?);
    let mut planner = Planner {
        state,
        options,
        decomposition,
        attributes: &query.list_attributes(),
        costs: &CostModel::new(state),
        choices: Vec::new(),
        views_to_learn: Vec::new(),
        views_to_learn_if_recurring: Vec::new(),
    };
    let (mut estimated_bytes, mut required_views) = (0, Vec::new());
    for subquery in &decomposition.subqueries {
        let choice = planner.choose_view(subquery)?;
        estimated_bytes += choice.proof_bytes * planner.count_targets(subquery);
        if estimated_bytes > MAX_ANSWER_BYTES || choice.proof_bytes > MAX_PROOF_BYTES as u64 {
            return Err(PlanningError::TooLarge { estimated_bytes });
        }
        if !choice.is_built {
            let request = ViewRequest::new(choice.view.definition.clone(), catalog.attributes());
            extend_distinct(&mut required_views, [request]);
        }
        planner.choices.push(choice);
    }

    let Planner { choices, mut views_to_learn, mut views_to_learn_if_recurring, .. } = planner;
    let is_new = |request: &ViewRequest| {
        !required_views.contains(request) && catalog.find_view(&request.definition).is_none()
    };
    views_to_learn.retain(is_new);
    views_to_learn_if_recurring.retain(is_new);
    let outcome = if required_views.is_empty() {
        Outcome::Ready(Plan::Views(choices.iter().map(|choice| choice.view.id).collect()))
    } else {
        Outcome::NeedsViews(required_views)
    };
    Ok(Planned { outcome, estimated_bytes, views_to_learn, views_to_learn_if_recurring })
}

impl Choice {
    fn new(Candidate { record, proof_bytes }: Candidate, is_built: bool) -> Self {
        Self { view: record.view.clone(), proof_bytes, is_built }
    }
}

impl Planner<'_> {
    fn choose_view(&mut self, subquery: &Subquery) -> Result<Choice, PlanningError> {
        if let Some(choice) = self.find_shared_scan(subquery) {
            return Ok(choice);
        }
        let Self { state, options, costs, attributes, decomposition, .. } = *self;
        let (catalog, measures) = (state.catalog(), &self.select_measures(subquery));
        let designer = Designer { subquery, measures, catalog, costs };
        let minimal_definition = designer.build_minimal_definition();
        catalog.limits().disclosure.check(&minimal_definition, catalog.attributes())?;

        let targets = &decomposition.owner_classes[subquery.owner_class];
        let search = CandidateSearch { state, options, costs, attributes, targets };
        let Candidates { complete, sufficient, incomplete } =
            search.find_candidates(subquery, measures);
        let can_wait = !options.standing_only && !options.accept_incomplete_views;
        // A newer view replaces an older one only once that costs no coverage, unless the older
        // one is too large to download.
        let max_total_bytes =
            if options.standing_only { MAX_ANSWER_BYTES } else { MAX_IMMEDIATE_BYTES };
        let max_proof_bytes = MAX_IMMEDIATE_PROOF_BYTES.min(max_total_bytes / targets.len() as u64);
        let usable = [complete, sufficient, incomplete.filter(|_| !can_wait)].into_iter().flatten();
        let current = usable.clone().find(|candidate| candidate.proof_bytes <= max_proof_bytes);
        let current = current.or_else(|| usable.min_by_key(|candidate| candidate.proof_bytes));

        if !options.standing_only
            && let Some(design) = self.propose_views(&designer, current)?
            && current.is_none_or(|current| can_wait && current.proof_bytes > max_proof_bytes)
        {
            return Ok(match incomplete {
                Some(pending) if !is_much_smaller(design.proof_bytes, pending.proof_bytes) => {
                    Choice::new(pending, false)
                }
                _ => Choice { view: design.view, proof_bytes: design.proof_bytes, is_built: false },
            });
        }
        current.map(|candidate| Choice::new(candidate, true)).ok_or_else(|| {
            PlanningError::NoStandingView(describe_view(&minimal_definition, catalog.attributes()))
        })
    }

    /// Returns an earlier choice whose scan also yields the quantity of `subquery`.
    fn find_shared_scan(&self, subquery: &Subquery) -> Option<Choice> {
        let mut earlier = self.decomposition.subqueries.iter().zip(&self.choices);
        let (_, choice) = earlier.find(|(other, choice)| {
            is_sibling(other, subquery) && subquery.quantity.is_held_by(&choice.view)
        })?;
        Some(Choice { view: choice.view.clone(), proof_bytes: 0, is_built: choice.is_built })
    }

    /// Returns a view with much smaller proofs than `current`, and records what to learn.
    fn propose_views(
        &mut self,
        designer: &Designer,
        current: Option<Candidate>,
    ) -> Result<Option<Design>, PlanningError> {
        let current_bytes = current.map_or(u64::MAX, |current| current.proof_bytes);
        // Even if this query on a code list is cheap, a trend or a cohort on it would not be.
        let is_new_code_list = current
            .is_some_and(|current| current.record.kind == ViewKind::Standing)
            && designer.has_code_list();
        if current_bytes < MIN_IMPROVABLE_PROOF_BYTES && !is_new_code_list {
            return Ok(None);
        }
        let is_worthwhile = |design: &Design| is_much_smaller(design.proof_bytes, current_bytes);
        if let Some((design, requests)) = designer.design_code_set_views() {
            if is_new_code_list || is_worthwhile(&design) {
                extend_distinct(&mut self.views_to_learn, requests);
            }
            return Ok(Some(design).filter(is_worthwhile));
        }
        let design = Some(designer.design_small_view()?).filter(is_worthwhile);
        Ok(design.inspect(|design| {
            let shape = designer.list_shape_designs().find(is_worthwhile);
            let request = shape.map_or_else(|| design.request.clone(), |shape| shape.request);
            extend_distinct(&mut self.views_to_learn_if_recurring, [request]);
        }))
    }

    /// Returns the measures of a new view for `subquery`, so that one view serves its siblings too.
    fn select_measures(&self, subquery: &Subquery) -> Vec<AttributeId> {
        let siblings = self.decomposition.subqueries.iter();
        let siblings = siblings.filter(|other| is_sibling(other, subquery));
        let measures: Vec<_> = siblings
            .filter_map(
                |other| if let Quantity::Measure(id) = other.quantity { Some(id) } else { None },
            )
            .collect();
        let mut chunks = measures.chunks(MAX_MEASURES);
        let chunk = match subquery.quantity {
            Quantity::Measure(id) => chunks.find(|chunk| chunk.contains(&id)),
            Quantity::Values(_) | Quantity::Rows => chunks.next(),
        };
        chunk.unwrap_or_default().to_vec()
    }

    fn count_targets(&self, subquery: &Subquery) -> u64 {
        self.decomposition.owner_classes[subquery.owner_class].len() as u64
    }
}

/// Returns whether two subqueries total the same rows, so that one scan can serve both.
fn is_sibling(left: &Subquery, right: &Subquery) -> bool {
    left.owner_class == right.owner_class && left.filter == right.filter
}

fn is_much_smaller(proof_bytes: u64, current_bytes: u64) -> bool {
    current_bytes >= MIN_IMPROVABLE_PROOF_BYTES.max(2 * proof_bytes)
}

fn extend_distinct(
    requests: &mut Vec<ViewRequest>,
    additions: impl IntoIterator<Item = ViewRequest>,
) {
    for request in additions {
        if !requests.contains(&request) {
            requests.push(request);
        }
    }
}
