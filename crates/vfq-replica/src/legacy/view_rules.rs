//! The admission rules for views, with expiry and eviction.
//!
//! A function that returns a [`Rejection`] leaves the catalog unchanged.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use vfq_core::encoding::encode;
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::schema::Attribute;
use vfq_core::state::{Catalog, StandingView, ViewKind, ViewRecord};
use vfq_core::view::{View, ViewDefinition};
use vfq_legacy::{check_view, is_code_set_view};

use super::attribute_views::{ATTRIBUTE_VIEW_SLOT, build_attribute_views};
use crate::Rejection;
use crate::error::check_limit;

/// The slots of on-demand views. The steward chooses among the lower ones.
pub const ON_DEMAND_SLOTS: Range<u8> = ATTRIBUTE_VIEW_SLOT + 1..VIEW_SLOT_COUNT as u8;
/// The on-demand slots that hold only the views of code sets. Most other on-demand views are used
/// once. Among those, a code set would have a longer path, and a slot hash that never stays the same.
const CODE_SET_SLOTS: Range<u8> = ON_DEMAND_SLOTS.start + 1..ON_DEMAND_SLOTS.end;
/// From format version 2 on, an announcement adds no views once their slot has this many. Every
/// plan considers every view, and rounds answer the statements that have none.
const MAX_ATTRIBUTE_VIEWS: usize = 256;
/// The most views in the catalog.
pub const MAX_VIEWS: u64 = 32_768;
/// The longest encoded view definition. It holds 5,000 literals of the greatest length.
pub const MAX_DEFINITION_BYTES: u64 = 700_000;

/// Removes the views that the catalog's format version does not have.
pub(crate) fn remove_obsolete_views(catalog: &mut Catalog) {
    let version = catalog.format_version();
    let removed = (catalog.views().iter())
        .filter(|record| version >= FormatVersion::V4 || record.kind == ViewKind::OnDemand);
    let ids = Vec::from_iter(removed.map(|record| record.view.id));
    ids.into_iter().for_each(|id| catalog.remove_view(id));
}

/// Adds `attribute`, with the standing views that the catalog's format version gives it.
pub(crate) fn push_attribute_with_views(
    catalog: &mut Catalog,
    attribute: &Attribute,
) -> Result<AttributeId, Rejection> {
    if !has_room_for_attribute_views(catalog) {
        return Ok(catalog.push_attribute(attribute.clone()));
    }
    let mut extended = catalog.clone();
    let id = extended.push_attribute(attribute.clone());
    declare_attribute_views(&mut extended, id)?;
    *catalog = extended;
    Ok(id)
}

pub(crate) fn remove_reading_views(catalog: &mut Catalog, ids: &BTreeSet<AttributeId>) {
    let views = catalog.views().iter().map(|record| &record.view);
    let readers = views.filter(|view| !view.definition.attributes().is_disjoint(ids));
    for view_id in Vec::from_iter(readers.map(|view| view.id)) {
        catalog.remove_view(view_id);
    }
}

/// An error can leave `catalog` with some of the views.
pub(super) fn declare_attribute_views(
    catalog: &mut Catalog,
    id: AttributeId,
) -> Result<(), Rejection> {
    let views = build_attribute_views(id, &catalog.attributes()[id.index()].value_type);
    views.iter().try_for_each(|view| declare_standing_view(catalog, view))
}

pub(super) fn has_room_for_attribute_views(catalog: &Catalog) -> bool {
    match catalog.format_version() {
        FormatVersion::V1 => true,
        FormatVersion::V2 | FormatVersion::V3 => {
            count_attribute_views(catalog) < MAX_ATTRIBUTE_VIEWS
        }
        FormatVersion::V4 | FormatVersion::V5 => false,
    }
}

fn count_attribute_views(catalog: &Catalog) -> usize {
    catalog.views().iter().filter(|record| record.view.slot == ATTRIBUTE_VIEW_SLOT).count()
}

pub(crate) fn declare_standing_view(
    catalog: &mut Catalog,
    declaration: &StandingView,
) -> Result<(), Rejection> {
    if catalog.format_version() >= FormatVersion::V4 {
        return Err(Rejection::Malformed("format version 4 has no views".into()));
    }
    check_limit("slot", declaration.slot.into(), (ON_DEMAND_SLOTS.start - 1).into())?;
    // An existing view keeps its identifier and slot, because owners have committed to both.
    let view = match catalog.find_view(&declaration.definition) {
        Some(existing) => existing.view.clone(),
        None => resolve_new_view(catalog, &declaration.definition, declaration.slot)?,
    };
    catalog.set_view(view, ViewKind::Standing, declaration.estimated_cell_count);
    Ok(())
}

/// Adds a view with a `definition` that is not in the catalog.
pub(crate) fn declare_on_demand_view(
    catalog: &mut Catalog,
    definition: &ViewDefinition,
    estimated_cell_count: u64,
) -> Result<(), Rejection> {
    let slot = if is_code_set_view(definition, catalog.attributes()) {
        CODE_SET_SLOTS.start + (catalog.view_count() as usize % CODE_SET_SLOTS.len()) as u8
    } else {
        ON_DEMAND_SLOTS.start
    };
    let view = resolve_new_view(catalog, definition, slot)?;
    for id in select_evictions(catalog, estimated_cell_count)? {
        catalog.remove_view(id);
    }
    catalog.set_view(view, ViewKind::OnDemand, estimated_cell_count);
    Ok(())
}

pub(crate) fn require_view(catalog: &Catalog, id: ViewId) -> Result<&ViewRecord, Rejection> {
    catalog.get_view(id).ok_or(Rejection::UnknownView(id))
}

pub(crate) fn expire_views(catalog: &mut Catalog) {
    let expired_ids: Vec<_> = (list_on_demand_views(catalog))
        .filter(|record| catalog.get_idle_ms(record) >= catalog.limits().view_lifetime_ms)
        .map(|record| record.view.id)
        .collect();
    expired_ids.into_iter().for_each(|id| catalog.remove_view(id));
}

fn resolve_new_view(
    catalog: &Catalog,
    definition: &ViewDefinition,
    slot: u8,
) -> Result<Arc<View>, Rejection> {
    check_limit("view count", catalog.views().len() as u64 + 1, MAX_VIEWS)?;
    check_limit("view identifier", catalog.view_count().into(), (u32::MAX - 1).into())?;
    let view =
        View::new(ViewId(catalog.view_count()), slot, definition.clone(), catalog.attributes())
            .map_err(|error| Rejection::Malformed(error.to_string()))?;
    check_limit("definition size in bytes", encode(definition).len() as u64, MAX_DEFINITION_BYTES)?;
    check_view(catalog.limits().disclosure, definition, catalog.attributes())?;
    Ok(Arc::new(view))
}

/// Returns the least recently renewed views whose removal admits one of `new_cell_count` cells.
///
/// The views of code sets go last, or a stream of single-use views would displace them.
fn select_evictions(catalog: &Catalog, new_cell_count: u64) -> Result<Vec<ViewId>, Rejection> {
    let limits = catalog.limits();
    check_limit("on-demand view count", 1, limits.max_on_demand_views.into())?;
    check_limit("estimated_cell_count", new_cell_count, limits.max_on_demand_cells)?;
    let mut records: Vec<_> = list_on_demand_views(catalog).collect();
    records.sort_by_cached_key(|record| {
        let is_recent = catalog.get_idle_ms(record) < limits.min_view_lifetime_ms;
        (
            is_recent || is_code_set_view(&record.view.definition, catalog.attributes()),
            record.renewed_at_ms,
        )
    });
    let retained_count = (records.iter().rev().take(limits.max_on_demand_views as usize - 1))
        .scan(limits.max_on_demand_cells - new_cell_count, |free_cell_count, record| {
            *free_cell_count = free_cell_count.checked_sub(record.estimated_cell_count)?;
            Some(())
        })
        .count();
    let evicted = &records[..records.len() - retained_count];
    match evicted.last().map(|newest| catalog.get_idle_ms(newest)) {
        Some(idle_ms) if idle_ms < limits.min_view_lifetime_ms => {
            Err(Rejection::CatalogFull { retry_after_ms: limits.min_view_lifetime_ms - idle_ms })
        }
        _ => Ok(evicted.iter().map(|record| record.view.id).collect()),
    }
}

fn list_on_demand_views(catalog: &Catalog) -> impl Iterator<Item = &ViewRecord> {
    catalog.views().iter().filter(|record| record.kind == ViewKind::OnDemand)
}
