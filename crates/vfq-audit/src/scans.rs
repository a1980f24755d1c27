//! Draws the scans of one audit.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use vfq_catalog::cardinality::estimate_cell_count;
use vfq_catalog::disclosure::to_row_scan;
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::state::{Catalog, OwnerRecord};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, View, ViewDefinition};
use vfq_row_proof::estimate_proving_cost_us;

/// The most estimated cells of a scan. They add to the cost of a row proof.
const MAX_CELL_COUNT: f64 = 1_000.0;
/// An audit has further scans than one of each kind only within this estimated cost.
const MAX_COST: Duration = Duration::from_millis(500);
const MAX_VIEW_SCANS: usize = 2;
const MAX_ROUND_SCANS: usize = 12;
/// The levels to which a dimension is coarsened, finest first for each type.
const COARSE_LEVELS: [Level; 8] = [
    Level::Prefix(3),
    Level::Prefix(2),
    Level::Prefix(1),
    Level::Month,
    Level::Year,
    Level::Bucket(10),
    Level::Bucket(1_000),
    Level::Logarithmic(1_000),
];

/// The scans of one audit, all of which one row proof covers.
pub(super) struct AuditScans<'a> {
    /// Each totals all rows of a random view.
    pub view_scans: Vec<(&'a View, RowScan)>,
    /// Each is the distribution of one attribute over all rows. The first is repeated for a random
    /// range of ages, because an owner can hide or add rows only under a filter.
    pub round_scans: Vec<RowScan>,
    row_count: u64,
}

impl<'a> AuditScans<'a> {
    pub fn draw(catalog: &'a Catalog, record: &OwnerRecord, rng: &mut impl Rng) -> Self {
        let (schema, row_count) = (catalog.attributes(), record.row_count());
        let views = catalog.views().iter().map(|record| &*record.view);
        let mut views =
            views.filter(|view| record.has_view(view)).choose_multiple(rng, MAX_VIEW_SCANS);
        views.shuffle(rng);
        let attributes = (0..).map(AttributeId).take(schema.len());
        let attributes = Vec::from_iter(attributes.filter(|&id| record.has_attribute(id)));
        let mut scans = Self { view_scans: Vec::new(), round_scans: Vec::new(), row_count };
        for (index, &id) in attributes.choose_multiple(rng, MAX_ROUND_SCANS).enumerate() {
            if let Some(&view) = views.get(index) {
                scans
                    .view_scans
                    .push((view, coarsen_view(view.definition.clone(), schema, row_count, rng)));
            }
            let is_numeric = schema[id.index()].value_type.numeric_scale().is_some();
            let definition = ViewDefinition {
                dimensions: vec![Dimension::new(id, Level::Exact)],
                measures: Vec::from_iter(is_numeric.then_some(id)),
                filter: Predicate::TRUE,
            };
            scans.round_scans.push(coarsen_view(definition, schema, row_count, rng));
            if index == 0 {
                let filter = draw_age_filter(rng);
                scans.round_scans.push(RowScan { filter, ..scans.round_scans[0].clone() });
            }
            if scans.estimate_cost() > MAX_COST {
                break;
            }
        }
        scans
    }

    /// Returns scans without groups. The first has no filter either, so every disclosure limit
    /// allows it.
    pub fn draw_ungrouped(record: &OwnerRecord, rng: &mut impl Rng) -> Self {
        let build_scan =
            |filter| RowScan { filter, groups: Vec::new(), measures: vec![DISPENSE_AMOUNT] };
        let round_scans = [Predicate::TRUE, draw_age_filter(rng)].map(build_scan).into();
        Self { view_scans: Vec::new(), round_scans, row_count: record.row_count() }
    }

    /// Estimates the owner's CPU time for the row proof.
    pub fn estimate_cost(&self) -> Duration {
        let scans = self.view_scans.iter().map(|(_, scan)| scan).chain(&self.round_scans);
        Duration::from_micros(estimate_proving_cost_us(
            &Vec::from_iter(scans.cloned()),
            self.row_count,
        ))
    }
}

/// The bounds are whole decades, which every owner's disclosure limits allow.
fn draw_age_filter(rng: &mut impl Rng) -> Predicate<AttributeId> {
    let start: i64 = rng.random_range(0..10);
    let end = rng.random_range(start + 1..=10);
    Predicate::In(AGE, ValueSet::range((10 * start).into(), Some((10 * end).into())))
}

/// Returns the scan of the cells of `view` within the group `key` of its coarser `scan`. So an
/// audit can find a count that was moved between any two cells.
pub(super) fn refine_group(view: &View, scan: &RowScan, key: &[Value]) -> RowScan {
    let conditions = scan.groups.iter().zip(key).map(|(group, key)| {
        let values = match (&group.partition, key) {
            (&Partition::Level(Level::Prefix(length)), Value::Text(text))
                if text.len() == usize::from(length) =>
            {
                ValueSet::with_prefix(text)
            }
            (Partition::Level(level), Value::Integer(number)) => {
                ValueSet::range(level.find_start(key), Some(level.find_start(&(number + 1).into())))
            }
            _ => ValueSet::single(key.clone()),
        };
        Predicate::In(group.attribute, values)
    });
    let filter = Predicate::and(conditions.chain([scan.filter.clone()]));
    let mut refined = RowScan { filter, ..to_row_scan(&view.definition) };
    refined.groups.sort();
    refined
}

/// Coarsens or drops random dimensions until `definition` has few enough cells.
fn coarsen_view(
    mut definition: ViewDefinition,
    schema: &[Attribute],
    row_count: u64,
    rng: &mut impl Rng,
) -> RowScan {
    let dimensions = &mut definition.dimensions;
    dimensions.sort();
    while estimate_cell_count(dimensions, schema, row_count as f64) > MAX_CELL_COUNT {
        let index = rng.random_range(0..dimensions.len());
        let Dimension { attribute, level } = dimensions[index];
        let value_type = &schema[attribute.index()].value_type;
        let is_coarser = |&other: &Level| {
            other != level && level.refines(other) && other.is_valid_for(value_type)
        };
        match COARSE_LEVELS.into_iter().find(is_coarser) {
            Some(coarser) => dimensions[index].level = coarser,
            None => _ = dimensions.remove(index),
        }
    }
    to_row_scan(&definition)
}
