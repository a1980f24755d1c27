//! Chooses the view for each part of a query.
//!
//! The choice is a function of the query, the options and the registry state alone, so neither an
//! owner nor a coordinator can steer two analysts to different views.

mod cost;
mod on_demand;
mod readiness;

use vfq_core::disclosure::DisclosureError;
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::plan::{Decomposition, Plan, PlanError, Quantity, Subquery};
use vfq_core::query::Query;
use vfq_core::scan::Scan;
use vfq_core::state::{RegistryState, ViewKind};
use vfq_core::tree_format::MAX_PROOF_BYTES;
use vfq_core::view::{MAX_MEASURES, ViewDefinition, ViewError};

use self::cost::CostModel;
pub use self::cost::estimate_proof_bytes;
use self::on_demand::Designer;
use self::readiness::{Readiness, assess_view};
use crate::describe_view;

/// The largest estimated answer that is fetched.
pub const MAX_ANSWER_BYTES: u64 = 256_000_000;
/// Above this estimate, waiting for a view with much smaller proofs is faster than downloading.
const MAX_IMMEDIATE_BYTES: u64 = 64_000_000;
/// A view is not worth building to shrink one owner's proof by less than this.
const MIN_SAVED_BYTES: u64 = 600;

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
    /// Views that are not in the catalog and would serve queries like this one much better.
    pub views_to_learn: Vec<ViewRequest>,
}

/// Whether a query can run now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// It can.
    Ready {
        /// The views to read.
        plan: Plan,
        /// The estimated size of all proofs.
        estimated_bytes: u64,
    },
    /// These views must be declared, unless they already are, and built. Then plan again.
    NeedsViews(Vec<ViewRequest>),
}

/// The content of an on-demand view declaration.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ViewRequest {
    /// The definition.
    pub definition: ViewDefinition,
    /// The expected number of cells at one owner.
    pub estimated_cell_count: u64,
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
        "the answer would take about {estimated_bytes} bytes; the limits are {MAX_ANSWER_BYTES} in all and \
         {MAX_PROOF_BYTES} for one owner: use fewer or coarser groups"
    )]
    TooLarge {
        /// The estimated size of all proofs.
        estimated_bytes: u64,
    },
}

/// A view in the catalog that serves a subquery.
struct Candidate {
    scan: Scan,
    proof_bytes: u64,
    readiness: Readiness,
}

struct Planner<'a> {
    state: &'a RegistryState,
    options: &'a PlanOptions,
    decomposition: &'a Decomposition,
    attributes: Vec<AttributeId>,
    costs: CostModel<'a>,
}

/// The choices made so far.
#[derive(Default)]
struct Choices {
    /// The owner class and the scan of each subquery that can run now.
    scans: Vec<(usize, Scan)>,
    estimated_bytes: u64,
    required_views: Vec<ViewRequest>,
    views_to_learn: Vec<ViewRequest>,
}

/// Chooses the views with the smallest estimated answer among those that owners have built.
pub fn plan_query(
    query: &Query,
    state: &RegistryState,
    options: &PlanOptions,
) -> Result<Planned, PlanningError> {
    let decomposition = &Decomposition::new(query, state)?;
    let attributes = query.list_attributes().into_iter().collect();
    let planner =
        Planner { state, options, decomposition, attributes, costs: CostModel::new(state) };
    let mut choices = Choices::default();
    for subquery in &decomposition.subqueries {
        let proof_bytes = planner.plan_subquery(subquery, &mut choices)?;
        choices.estimated_bytes += proof_bytes * planner.count_targets(subquery);
        if choices.estimated_bytes > MAX_ANSWER_BYTES || proof_bytes > MAX_PROOF_BYTES as u64 {
            return Err(PlanningError::TooLarge { estimated_bytes: choices.estimated_bytes });
        }
    }
    let Choices { scans, estimated_bytes, required_views, mut views_to_learn } = choices;
    views_to_learn.retain(|request| {
        !required_views.contains(request)
            && state.catalog().find_view(&request.definition).is_none()
    });
    let views: Vec<ViewId> = scans.into_iter().map(|(_, scan)| scan.view).collect();
    let outcome = match required_views.is_empty() {
        true => Outcome::Ready { plan: Plan { views }, estimated_bytes },
        false => Outcome::NeedsViews(required_views),
    };
    Ok(Planned { outcome, views_to_learn })
}

impl Planner<'_> {
    /// Adds the choice for `subquery`, and returns the bytes that it adds to one owner's proofs.
    fn plan_subquery(
        &self,
        subquery: &Subquery,
        choices: &mut Choices,
    ) -> Result<u64, PlanningError> {
        let catalog = self.state.catalog();
        let designer = Designer {
            subquery,
            measures: self.select_measures(subquery),
            catalog,
            costs: &self.costs,
        };
        let minimal_definition = designer.build_minimal_definition();
        catalog.limits().disclosure.check(&minimal_definition, catalog.attributes())?;

        let cannot_wait = self.options.standing_only || self.options.accept_incomplete_views;
        let candidate = self.find_candidate(subquery, choices);
        let mut candidate = candidate
            .filter(|candidate| cannot_wait || candidate.readiness != Readiness::Incomplete);
        let current_bytes = candidate.as_ref().map_or(u64::MAX, |candidate| candidate.proof_bytes);
        if !self.options.standing_only && current_bytes > MIN_SAVED_BYTES {
            let design = designer.design_view()?;
            if current_bytes >= (2 * design.proof_bytes).max(design.proof_bytes + MIN_SAVED_BYTES) {
                candidate.take_if(|_| !cannot_wait && !self.is_affordable(subquery, current_bytes));
                let reusable = design.is_reusable.then(|| design.request.clone());
                extend_distinct(
                    &mut choices.views_to_learn,
                    reusable.into_iter().chain(design.companions),
                );
                if candidate.is_none() {
                    let is_shared = choices.required_views.contains(&design.request);
                    extend_distinct(&mut choices.required_views, [design.request]);
                    return Ok(if is_shared { 0 } else { design.proof_bytes });
                }
            }
        }
        let describe_need = || {
            PlanningError::NoStandingView(describe_view(&minimal_definition, catalog.attributes()))
        };
        let Candidate { scan, proof_bytes, .. } = candidate.ok_or_else(describe_need)?;
        choices.scans.push((subquery.owner_class, scan));
        Ok(proof_bytes)
    }

    /// Returns the cheapest view among those with the best readiness. So a new view replaces an
    /// older one only once that costs no coverage.
    fn find_candidate(&self, subquery: &Subquery, choices: &Choices) -> Option<Candidate> {
        let records = self.state.catalog().views().iter();
        let records = records
            .filter(|record| !self.options.standing_only || record.kind == ViewKind::Standing);
        let mut serving: Vec<_> = records
            .filter_map(|record| {
                let scan = subquery.build_scan(&record.view)?;
                let is_chosen = choices
                    .scans
                    .iter()
                    .any(|(class, chosen)| *class == subquery.owner_class && *chosen == scan);
                let proof_bytes = if is_chosen {
                    0
                } else {
                    self.costs.estimate_proof_bytes(
                        &record.view,
                        record.estimated_cell_count,
                        &scan,
                    )
                };
                Some((proof_bytes, record, scan))
            })
            .collect();
        // A standing view was committed before the question was known, so it wins a close call.
        serving.sort_by_key(|&(proof_bytes, record, _)| match record.kind {
            ViewKind::Standing => proof_bytes,
            ViewKind::OnDemand => proof_bytes + proof_bytes.min(MIN_SAVED_BYTES / 2),
        });

        let targets = &self.decomposition.owner_classes[subquery.owner_class];
        let mut best: Option<Candidate> = None;
        for (proof_bytes, record, scan) in serving {
            let readiness = assess_view(
                record,
                targets,
                &self.attributes,
                self.state,
                self.options.min_coverage,
            );
            if best.as_ref().is_none_or(|best| {
                readiness < best.readiness && self.is_affordable(subquery, proof_bytes)
            }) {
                best = Some(Candidate { scan, proof_bytes, readiness });
            }
            if readiness == Readiness::Complete {
                break;
            }
        }
        best
    }

    /// Returns the measures of a new view for `subquery`, so that one view serves its siblings too.
    fn select_measures(&self, subquery: &Subquery) -> Vec<AttributeId> {
        let siblings = self.decomposition.subqueries.iter();
        let siblings = siblings.filter(|other| {
            other.owner_class == subquery.owner_class && other.filter == subquery.filter
        });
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

    /// Returns whether to download proofs of `proof_bytes` rather than wait for a better view.
    fn is_affordable(&self, subquery: &Subquery, proof_bytes: u64) -> bool {
        // The margin below the proof limit allows for owners that are larger than the estimate.
        proof_bytes <= MAX_PROOF_BYTES as u64 / 16
            && proof_bytes * self.count_targets(subquery) <= MAX_IMMEDIATE_BYTES
    }

    fn count_targets(&self, subquery: &Subquery) -> u64 {
        self.decomposition.owner_classes[subquery.owner_class].len() as u64
    }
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
