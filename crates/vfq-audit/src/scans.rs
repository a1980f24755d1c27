//! Draws the scans of one audit.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use vfq_catalog::cardinality::estimate_cell_count;
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, find_patient_key};
use vfq_core::state::{Catalog, OwnerRecord};
use vfq_core::value_set::ValueSet;
use vfq_core::view::Dimension;
use vfq_row_proof::{RootSize, estimate_proving_cost_us};

/// The most estimated cells of a scan. They add to the cost of a row proof.
const MAX_CELL_COUNT: f64 = 1_000.0;
/// An audit reads a further attribute only within this estimated cost.
const MAX_COST: Duration = Duration::from_millis(500);
const MAX_ATTRIBUTE_COUNT: usize = 12;
/// The levels at which an attribute is grouped, finest first for each type.
const LEVELS: [Level; 9] = [
    Level::Exact,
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
pub(super) struct AuditScans {
    /// The first is the unfiltered total. Every disclosure limit allows it, and it selects every
    /// retraction, so its proof shows that `row_count` is the number of live rows.
    pub scans: Vec<RowScan>,
    root_size: RootSize,
}

impl AuditScans {
    /// Returns the total, and the distributions of random attributes over all rows. The first
    /// distribution is repeated for a random range of ages, because an owner can hide or add rows
    /// only under a filter. The patient key has no distribution.
    pub fn draw(catalog: &Catalog, record: &OwnerRecord, rng: &mut impl Rng) -> Self {
        let (schema, root_size) = (catalog.attributes(), get_root_size(record));
        let patient_key = find_patient_key(schema);
        let attributes =
            (0..).map(AttributeId).take(schema.len()).filter(|&id| Some(id) != patient_key);
        let attributes = Vec::from_iter(attributes.filter(|&id| record.has_attribute(id)));
        let mut audit = Self { scans: vec![build_total_scan(Predicate::TRUE)], root_size };
        let mut chosen = Vec::from_iter(attributes.choose_multiple(rng, MAX_ATTRIBUTE_COUNT));
        // A filter on the grouped attribute would only repeat some cells of the distribution.
        if *chosen[0] == AGE {
            chosen.swap(0, 1);
        }
        for (index, &id) in chosen.into_iter().enumerate() {
            let scan = build_distribution_scan(id, schema, root_size.row_count);
            let filtered =
                (index == 0).then(|| RowScan { filter: draw_age_filter(rng), ..scan.clone() });
            for scan in [scan].into_iter().chain(filtered) {
                if !audit.scans.contains(&scan) {
                    audit.scans.push(scan);
                }
            }
            if audit.estimate_cost() > MAX_COST {
                break;
            }
        }
        audit
    }

    /// Returns the total of all rows and that of a random range of ages.
    pub fn draw_ungrouped(record: &OwnerRecord, rng: &mut impl Rng) -> Self {
        let scans = [Predicate::TRUE, draw_age_filter(rng)].map(build_total_scan).into();
        Self { scans, root_size: get_root_size(record) }
    }

    /// Estimates the owner's CPU time for the row proof.
    pub fn estimate_cost(&self) -> Duration {
        Duration::from_micros(estimate_proving_cost_us(&self.scans, self.root_size))
    }
}

fn get_root_size(record: &OwnerRecord) -> RootSize {
    record.current_summary().map(RootSize::from).unwrap_or_default()
}

fn build_total_scan(filter: Predicate<AttributeId>) -> RowScan {
    RowScan { filter, groups: Vec::new(), measures: vec![DISPENSE_AMOUNT], patients: None }
}

/// Groups all rows by `attribute`, at the finest level that has few enough cells.
fn build_distribution_scan(
    attribute: AttributeId,
    schema: &[Attribute],
    row_count: u64,
) -> RowScan {
    let value_type = &schema[attribute.index()].value_type;
    let level = LEVELS.into_iter().find(|&level| {
        level.is_valid_for(value_type)
            && estimate_cell_count(&[Dimension::new(attribute, level)], schema, row_count as f64)
                <= MAX_CELL_COUNT
    });
    let group = level.map(|level| RowGrouping { attribute, partition: Partition::Level(level) });
    RowScan {
        filter: Predicate::TRUE,
        groups: Vec::from_iter(group),
        measures: Vec::from_iter(value_type.numeric_scale().map(|_| attribute)),
        patients: None,
    }
}

/// The bounds are whole decades, which every owner's disclosure limits allow.
fn draw_age_filter(rng: &mut impl Rng) -> Predicate<AttributeId> {
    let start: i64 = rng.random_range(0..10);
    let end = rng.random_range(start + 1..=10);
    Predicate::In(AGE, ValueSet::range((10 * start).into(), Some((10 * end).into())))
}
