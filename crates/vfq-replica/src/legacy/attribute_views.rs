//! The standing views that the announcement of a new attribute declares.
//!
//! They enter the sealed state with their size estimates, so every result here is frozen: a change
//! breaks the replay of existing logs. The estimate is therefore independent of
//! [`vfq_catalog::cardinality`], and uses only operations that IEEE 754 rounds exactly.

use vfq_core::base_schema::{DISPENSE_AMOUNT, SERVICE_DATE};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{CodeSystem, Domain, ValueType};
use vfq_core::state::StandingView;
use vfq_core::view::{Dimension, ViewDefinition};

/// The slot of the views that an announcement creates.
pub const ATTRIBUTE_VIEW_SLOT: u8 = 16;

/// The most keys in the view of a numeric attribute.
const MAX_NUMERIC_KEY_COUNT: i64 = 20_000;
const REFERENCE_ROW_COUNT: f64 = 1e6;
const YEAR_COUNT: i64 = 10;

/// Returns the views of the attribute `id`, which has `value_type`.
pub(crate) fn build_attribute_views(id: AttributeId, value_type: &ValueType) -> Vec<StandingView> {
    let level = match *value_type {
        ValueType::Integer { min, max } | ValueType::Decimal { min, max, .. }
            if let excess @ 1.. = (max - min) / MAX_NUMERIC_KEY_COUNT =>
        {
            Level::Bucket(10i64.pow(excess.ilog10() + 1))
        }
        _ => Level::Exact,
    };
    let key_count = match (value_type, level.apply_domain(value_type.domain())) {
        (ValueType::Date, _) => YEAR_COUNT * 365,
        (ValueType::Code { system: CodeSystem::Atc, .. }, _) => 2_500,
        (ValueType::Code { .. }, _) => 8_000,
        (_, Domain::Integers { min, max }) => (max - min + 1).min(2_000),
        (_, Domain::Enumerated(values)) => values.len() as i64,
        (_, Domain::Texts { .. }) => 20,
    };
    let value = Dimension::new(id, level);
    let [month, year] =
        [Level::Month, Level::Year].map(|level| Dimension::new(SERVICE_DATE, level));
    match value_type {
        ValueType::Integer { .. } | ValueType::Decimal { .. } => vec![
            build_view(&[value], &[id], key_count),
            build_view(&[month], &[id], YEAR_COUNT * 12),
        ],
        ValueType::Date => vec![build_view(&[value], &[DISPENSE_AMOUNT], key_count)],
        _ => vec![
            build_view(&[value], &[], key_count),
            build_view(&[value, year], &[DISPENSE_AMOUNT], key_count * YEAR_COUNT),
        ],
    }
}

fn build_view(dimensions: &[Dimension], measures: &[AttributeId], key_count: i64) -> StandingView {
    let inverse_root = (key_count as f64).sqrt().recip() + REFERENCE_ROW_COUNT.sqrt().recip();
    let (dimensions, measures) = (dimensions.into(), measures.into());
    StandingView {
        definition: ViewDefinition { dimensions, measures, filter: Predicate::TRUE },
        slot: ATTRIBUTE_VIEW_SLOT,
        estimated_cell_count: (inverse_root * inverse_root).recip().ceil() as u64,
    }
}
