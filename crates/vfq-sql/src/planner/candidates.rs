//! Finds the views in the catalog that serve a subquery, and judges from the logged roots whether
//! enough owners have built them.

use std::collections::BTreeSet;

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::plan::Subquery;
use vfq_core::state::{RegistryState, ViewKind, ViewRecord};

use super::PlanOptions;
use super::cost::CostModel;

/// An owner that has not built a view this long after its declaration is presumed to be offline.
const BUILD_TIMEOUT_MS: u64 = 15_000;
/// A low coverage threshold is a floor, not a request to leave most owners out.
const MIN_TARGET_SHARE: f64 = 0.9;
/// A standing view was committed before the question was known, which is worth this many bytes.
const ON_DEMAND_PENALTY_BYTES: u64 = 200;
/// Each scan is one more exchange with every owner, which is worth this many bytes.
const SCAN_PENALTY_BYTES: u64 = 300;

/// A view that serves a subquery.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub record: &'a ViewRecord,
    /// The estimated size of one owner's proof.
    pub proof_bytes: u64,
}

/// The cheapest candidate at each stage of building.
#[derive(Default)]
pub(super) struct Candidates<'a> {
    /// Using this view excludes no owner that could otherwise answer.
    pub complete: Option<Candidate<'a>>,
    /// A cheaper view that enough owners have to meet the coverage threshold.
    pub sufficient: Option<Candidate<'a>>,
    /// A cheaper view that too few owners have.
    pub incomplete: Option<Candidate<'a>>,
}

pub(super) struct CandidateSearch<'a> {
    pub state: &'a RegistryState,
    pub options: &'a PlanOptions,
    pub costs: &'a CostModel<'a>,
    /// The attributes of the query.
    pub attributes: &'a BTreeSet<AttributeId>,
    /// The owners that answer the subquery.
    pub targets: &'a [(OwnerId, u32)],
}

impl<'a> CandidateSearch<'a> {
    /// Prefers views with more of `measures`, since each saves another scan.
    pub fn find_candidates(&self, subquery: &Subquery, measures: &[AttributeId]) -> Candidates<'a> {
        let records = self.state.catalog().views().iter();
        let mut serving: Vec<_> =
            records.filter_map(|record| self.evaluate_view(record, subquery)).collect();
        serving.sort_by_key(|Candidate { record, proof_bytes }| {
            let served = measures.iter().filter(|id| record.view.definition.measures.contains(id));
            let penalty_bytes =
                ON_DEMAND_PENALTY_BYTES * u64::from(record.kind == ViewKind::OnDemand);
            (proof_bytes + penalty_bytes + SCAN_PENALTY_BYTES) / served.count().max(1) as u64
        });

        let mut candidates = Candidates::default();
        // The margin above the threshold allows for owners that have the view and are offline.
        let target_share = self.options.min_coverage.max(MIN_TARGET_SHARE).midpoint(1.0);
        for candidate in serving {
            let share = self.compute_built_share(candidate.record);
            let age_ms =
                self.state.catalog().clock_ms().saturating_sub(candidate.record.declared_at_ms);
            let is_overdue = age_ms >= BUILD_TIMEOUT_MS;
            if share == 1.0 || (is_overdue && share >= target_share) {
                candidates.complete = Some(candidate);
                break;
            } else if share >= target_share || (is_overdue && share >= self.options.min_coverage) {
                candidates.sufficient.get_or_insert(candidate);
            } else {
                candidates.incomplete.get_or_insert(candidate);
            }
        }
        candidates
    }

    fn evaluate_view(&self, record: &'a ViewRecord, subquery: &Subquery) -> Option<Candidate<'a>> {
        if self.options.standing_only && record.kind != ViewKind::Standing {
            return None;
        }
        // An announced attribute that the query does not use would exclude the owners without it.
        let definition = &record.view.definition;
        let keys = definition.dimensions.iter().map(|dimension| &dimension.attribute);
        if keys
            .chain(&definition.measures)
            .any(|id| is_announced(id) && !self.attributes.contains(id))
        {
            return None;
        }
        let scan = subquery.build_scan(&record.view)?;
        Some(Candidate {
            record,
            proof_bytes: self.costs.estimate_proof_bytes(&record.view, &scan),
        })
    }

    /// Returns the share of the targets that have the view, by owners or by rows, whichever is
    /// less. Targets that could not contribute through any view are not counted.
    fn compute_built_share(&self, record: &ViewRecord) -> f64 {
        // Every root has the views of the genesis entry, so most queries skip the pass over owners.
        if record.declared_at_ms == 0 && !self.attributes.iter().any(is_announced) {
            return 1.0;
        }
        // Index 0 counts the owners without the view, and index 1 those with it.
        let (mut owner_counts, mut row_counts) = ([0u64; 2], [0u64; 2]);
        let mut targets = self.targets.iter().map(|(owner, _)| owner.index()).peekable();
        for (index, owner) in self.state.owners().enumerate() {
            if targets.next_if_eq(&index).is_some()
                && let Some(root) = owner.active_root()
                && self
                    .attributes
                    .iter()
                    .rev()
                    .take_while(|id| is_announced(id))
                    .all(|&id| owner.has_attribute(id))
            {
                // With the query's attributes, the owner holds those of the view.
                let has_view = usize::from(owner.has_processed_view(record.view.id));
                owner_counts[has_view] += 1;
                row_counts[has_view] += root.row_count;
            }
        }
        let compute_share =
            |[without, with]: [u64; 2]| 1.0 - without as f64 / (with + without).max(1) as f64;
        compute_share(owner_counts).min(compute_share(row_counts))
    }
}

fn is_announced(id: &AttributeId) -> bool {
    id.index() >= BASE_ATTRIBUTE_COUNT
}
