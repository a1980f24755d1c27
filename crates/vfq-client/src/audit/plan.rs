//! Decides which cells a task downloads, and which views it compares.
//!
//! All pairs of core views are compared. Any other view is compared with a few *reference views*,
//! of which only the cells that its filter reaches are downloaded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::bounds::{Bound, bound_filter};
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::predicate::Predicate;
use vfq_core::state::{Catalog, OwnerRecord, ViewKind, ViewRecord};
use vfq_core::view::View;

#[derive(Debug, Default)]
pub(super) struct AuditPlan {
    /// The audited views, without their reference views.
    pub views: Vec<ViewId>,
    /// For each view, the cells to download.
    pub filters: BTreeMap<ViewId, Predicate<u8>>,
    /// The comparisons, each with the subset first.
    pub pairs: BTreeSet<[ViewId; 2]>,
}

/// Returns whether the view is a standing view of all rows on the base schema.
pub(super) fn is_core_view(record: &ViewRecord) -> bool {
    is_reference_view(record)
        && record.view.definition.attributes().iter().all(|id| id.index() < BASE_ATTRIBUTE_COUNT)
}

impl AuditPlan {
    /// Plans the audit of those of `views` that `owner` still holds.
    pub fn new(catalog: &Catalog, owner: &OwnerRecord, views: &[ViewId]) -> Self {
        let held = catalog.views().iter().filter(|record| owner.has_view(&record.view));
        let audited = held.clone().filter(|record| views.contains(&record.view.id));
        let mut plan = Self::default();
        for record in audited.clone() {
            let view = &*record.view;
            plan.views.push(view.id);
            plan.filters.insert(view.id, Predicate::TRUE);
            let is_other = |other: &&ViewRecord| other.view.id != view.id;
            let references = if is_core_view(record) {
                audited.clone().filter(|other| is_other(other) && is_core_view(other)).collect()
            } else {
                select_references(
                    view,
                    held.clone().filter(|other| is_other(other) && is_reference_view(other)),
                )
            };
            for ViewRecord { view: reference, .. } in references {
                let filter = plan.filters.entry(reference.id).or_insert(Predicate::FALSE);
                *filter = Predicate::or([
                    filter.clone(),
                    bound_filter(&view.definition.filter, reference, Bound::Upper),
                ]);
                plan.pairs.extend([[view.id, reference.id], [reference.id, view.id]]);
            }
        }
        plan
    }
}

fn is_reference_view(record: &ViewRecord) -> bool {
    record.kind == ViewKind::Standing && record.view.definition.filter.is_true()
}

/// Returns the candidates that bound `view` best: its total, each dimension and each measure.
fn select_references<'a>(
    view: &View,
    candidates: impl Iterator<Item = &'a ViewRecord>,
) -> Vec<&'a ViewRecord> {
    let definition = &view.definition;
    let projections: Vec<_> = definition
        .filter
        .columns()
        .into_iter()
        .map(|id| (id, definition.filter.project(id)))
        .collect();
    // A candidate is better if it decides the filter on more attributes, exactly or at least in part.
    let score_filter = |candidate: &View| -> usize {
        let scores = projections.iter().filter_map(|(attribute, set)| {
            let index = candidate.definition.find_dimension(*attribute)?;
            let (domain, level) = (
                candidate.dimension_types[index].domain(),
                candidate.definition.dimensions[index].level,
            );
            Some(2 + usize::from(set.to_level(&domain, level).is_some()))
        });
        scores.sum()
    };
    let mut candidates: Vec<_> = candidates.collect();
    candidates.sort_by_cached_key(|record| {
        (Reverse(score_filter(&record.view)), record.estimated_cell_count)
    });

    let find_best = |is_suitable: &dyn Fn(&View) -> bool| {
        candidates.iter().copied().find(|record| is_suitable(&record.view))
    };
    let get_level = |candidate: &View, attribute: AttributeId| {
        candidate
            .definition
            .find_dimension(attribute)
            .map(|index| candidate.definition.dimensions[index].level)
    };
    let mut references = Vec::from_iter(find_best(&|_| true));
    for dimension in &definition.dimensions {
        references
            .extend(find_best(&|candidate| get_level(candidate, dimension.attribute).is_some()));
        references.extend(find_best(&|candidate| {
            get_level(candidate, dimension.attribute)
                .is_some_and(|level| level.refines(dimension.level))
        }));
    }
    for measure in &definition.measures {
        references.extend(find_best(&|candidate| candidate.definition.measures.contains(measure)));
    }
    references
}
