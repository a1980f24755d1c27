//! Derives the scan of a view that totals the same rows as a row scan.

use std::sync::Arc;

use anyhow::{Context, Result};
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, Partition, RowScan};
use vfq_core::scan::{Grouping, Scan};
use vfq_core::state::Catalog;
use vfq_core::view::View;

pub fn get_view(catalog: &Catalog, id: ViewId) -> Result<&Arc<View>> {
    let record = catalog.get_view(id);
    Ok(&record.with_context(|| format!("view {id} is not in the catalog"))?.view)
}

/// Returns the scan of `view` that has exactly the groups and the totals of `scan`, if any has.
pub fn derive_view_scan(scan: &RowScan, view: &View) -> Option<Scan> {
    let definition = &view.definition;
    let groups = scan.groups.iter().map(|group| {
        let index = definition.find_dimension(group.attribute)?;
        let Partition::Level(level) = group.partition else { return None };
        let grouping = Grouping { dimension: index as u8, level };
        definition.dimensions[index].level.refines(level).then_some(grouping)
    });
    let groups = groups.collect::<Option<_>>()?;

    // The view must hold every matching row, and its keys must decide the other conditions.
    let (conditions, view_conditions) = (scan.filter.conjuncts(), definition.filter.conjuncts());
    let is_implied = |required| conditions.iter().any(|condition| implies(condition, required));
    let has_measures = scan.measures.iter().all(|id| definition.measures.contains(id));
    if !has_measures || !view_conditions.iter().all(is_implied) {
        return None;
    }
    let remaining = conditions.iter().filter(|condition| !view_conditions.contains(condition));
    let key_conditions = remaining.map(|condition| {
        condition.substitute(&mut |attribute, set| {
            let index = definition.find_dimension(attribute)?;
            let domain = view.dimension_types[index].domain();
            let keys = set.to_level(&domain, definition.dimensions[index].level)?;
            Some(Predicate::in_set(index as u8, keys))
        })
    });
    let filter = Predicate::and(key_conditions.collect::<Option<Vec<_>>>()?);
    Some(Scan { view: view.id, filter, groups })
}

/// Keeps only those measures in the `cells` of `view` that `scan` has.
pub fn select_measures(mut cells: Cells, view: &View, scan: &RowScan) -> Cells {
    for totals in cells.values_mut() {
        let mut ids = view.definition.measures.iter();
        totals.measures.retain(|_| ids.next().is_some_and(|id| scan.measures.contains(id)));
    }
    cells
}

/// Returns true only if every row that satisfies `condition` satisfies `required`.
fn implies(condition: &Predicate<AttributeId>, required: &Predicate<AttributeId>) -> bool {
    match (condition, required) {
        (Predicate::In(left, subset), Predicate::In(right, superset)) => {
            left == right && subset.is_subset(superset)
        }
        _ => condition == required,
    }
}
