//! Finds the standing view with the smallest proofs for each part of a query.

use std::collections::BTreeSet;

use vfq_catalog::disclosure::check_view_cells;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::row_scan::{Partition, RowScan};
use vfq_core::state::{RegistryState, ViewKind, ViewRecord};
use vfq_core::view::{Dimension, MAX_MEASURES, View, ViewDefinition};
use vfq_plan::query::Query;
use vfq_plan::{Decomposition, Subquery};

use super::PlanOptions;
use super::cost::CostModel;

/// Each scan is one more exchange with every owner, which is worth this many bytes.
const SCAN_PENALTY_BYTES: u64 = 300;

/// The view for one subquery.
pub(super) struct Choice<'a> {
    pub view: &'a View,
    /// The bytes that the subquery adds to one owner's proofs.
    pub proof_bytes: u64,
}

/// Returns a view for each subquery, or the first subquery that has none.
pub(super) fn choose_views<'a>(
    query: &Query,
    decomposition: &'a Decomposition,
    state: &'a RegistryState,
    costs: &CostModel,
    options: &PlanOptions,
) -> Result<Vec<Choice<'a>>, &'a Subquery> {
    let (attributes, mut choices) = (query.list_attributes(), Vec::<Choice>::new());
    for subquery in &decomposition.subqueries {
        let shared = decomposition.subqueries.iter().zip(&choices).find(|(other, choice)| {
            is_sibling(other, subquery) && subquery.quantity.is_held_by(choice.view)
        });
        if let Some((_, &Choice { view, .. })) = shared {
            choices.push(Choice { view, proof_bytes: 0 });
            continue;
        }
        let measures = list_measures(subquery, decomposition);
        let targets = &decomposition.owner_classes[subquery.owner_class];
        let evaluate_view = |record: &'a ViewRecord| {
            let view = Some(&*record.view).filter(|view| reads_only(view, &attributes))?;
            let scan = subquery.build_scan(view)?;
            // The log admits some views that the disclosure limit makes every owner decline.
            let (limit, schema) =
                (state.catalog().limits().disclosure, state.catalog().attributes());
            (record.kind == ViewKind::Standing
                && (options.standing_only || is_built(record, targets, &attributes, state))
                && check_view_cells(limit, &view.definition, schema).is_ok())
            .then(|| Choice { view, proof_bytes: costs.estimate_proof_bytes(view, &scan) })
        };
        // A view with more of the measures saves other scans.
        let best = state.catalog().views().iter().filter_map(evaluate_view).min_by_key(|choice| {
            let held = measures.iter().filter(|id| choice.view.definition.measures.contains(id));
            (choice.proof_bytes + SCAN_PENALTY_BYTES) / held.count().max(1) as u64
        });
        choices.push(best.ok_or(subquery)?);
    }
    Ok(choices)
}

/// Returns a small view that would serve `subquery`, or `None` if no view can.
pub(super) fn build_minimal_view(
    subquery: &Subquery,
    decomposition: &Decomposition,
) -> Option<ViewDefinition> {
    let RowScan { filter, groups, measures: own_measures } = subquery.build_row_scan();
    let dimensions = groups.into_iter().map(|group| match group.partition {
        Partition::Level(level) => Some(Dimension::new(group.attribute, level)),
        Partition::Week | Partition::Classes(_) => None,
    });
    let measures = Vec::from_iter(list_measures(subquery, decomposition));
    let measures = if measures.len() <= MAX_MEASURES { measures } else { own_measures };
    Some(ViewDefinition { dimensions: dimensions.collect::<Option<_>>()?, measures, filter })
}

/// Returns the measures of `subquery` and of its siblings.
fn list_measures(subquery: &Subquery, decomposition: &Decomposition) -> BTreeSet<AttributeId> {
    let siblings = decomposition.subqueries.iter().filter(|other| is_sibling(other, subquery));
    siblings.flat_map(|other| other.build_row_scan().measures).collect()
}

/// Returns whether two subqueries total the same rows, so that one scan can serve both.
fn is_sibling(left: &Subquery, right: &Subquery) -> bool {
    (left.owner_class, &left.filter, &left.groups)
        == (right.owner_class, &right.filter, &right.groups)
}

/// Returns whether `view` has no announced attribute beyond `attributes`. Such an attribute would
/// exclude the owners without it.
fn reads_only(view: &View, attributes: &BTreeSet<AttributeId>) -> bool {
    let keys = view.definition.dimensions.iter().map(|dimension| &dimension.attribute);
    (keys.chain(&view.definition.measures))
        .all(|id| id.index() < BASE_ATTRIBUTE_COUNT || attributes.contains(id))
}

/// Returns whether each of `targets` that could answer in a round has the view of `record`.
fn is_built(
    record: &ViewRecord,
    targets: &[(OwnerId, u32)],
    attributes: &BTreeSet<AttributeId>,
    state: &RegistryState,
) -> bool {
    // Every root has the views of the genesis entry, so most queries skip the pass over owners.
    record.declared_at_ms == 0
        || (targets.iter().filter_map(|&(owner, _)| state.get_owner(owner)))
            .filter(|owner| {
                owner.active_root().is_some()
                    && attributes.iter().all(|&id| owner.has_attribute(id))
            })
            .all(|owner| owner.has_view(&record.view))
}
