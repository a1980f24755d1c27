//! Estimates of view sizes from the schema alone.
//!
//! Owners publish no statistics, so these describe typical health records. They affect only which
//! view a query uses, never its result.

use crate::base_schema::{DAYS_SUPPLY, DISPENSE_AMOUNT};
use crate::level::Level;
use crate::schema::{Attribute, CodeSystem, Domain, ValueType};
use crate::view::Dimension;

/// The owner size that declared cell counts refer to.
pub const REFERENCE_ROW_COUNT: f64 = 1e6;

const HISTORY_YEARS: f64 = 10.0;
/// Most amounts lie within this many cents.
const AMOUNT_SPREAD: f64 = 40_000.0;
/// Most values lie within two powers of ten, or are small or NULL.
const LOGARITHMIC_KEY_COUNT: f64 = 8.0;

/// Estimates the number of distinct keys of `dimension` at one owner.
pub fn estimate_key_count(dimension: Dimension, schema: &[Attribute]) -> f64 {
    let value_type = &schema[dimension.attribute.index()].value_type;
    let get_code_count = |counts: [f64; 6]| match dimension.level {
        Level::Prefix(length @ 1..=5) => counts[usize::from(length) - 1],
        _ => counts[5],
    };
    let width = if let Level::Bucket(width) = dimension.level { width as f64 } else { 1.0 };
    match (value_type, dimension.level) {
        (ValueType::Date, Level::Year) => HISTORY_YEARS,
        (ValueType::Date, Level::Quarter) => HISTORY_YEARS * 4.0,
        (ValueType::Date, Level::Month) => HISTORY_YEARS * 12.0,
        (ValueType::Date, _) => HISTORY_YEARS * 365.0,
        (ValueType::Code { system: CodeSystem::Atc, .. }, _) => {
            get_code_count([14.0, 20.0, 90.0, 270.0, 700.0, 2_500.0])
        }
        (ValueType::Code { .. }, _) => {
            get_code_count([25.0, 250.0, 1_700.0, 1_700.0, 5_000.0, 8_000.0])
        }
        (_, Level::Logarithmic(_)) => LOGARITHMIC_KEY_COUNT,
        _ if dimension.attribute == DISPENSE_AMOUNT => 2.0 + AMOUNT_SPREAD / width,
        _ if dimension.attribute == DAYS_SUPPLY => (2.0 + 90.0 / width).min(12.0),
        _ => match dimension.level.apply_domain(value_type.domain()) {
            Domain::Integers { min, max } => ((max - min + 1) as f64).min(2_000.0),
            Domain::Enumerated(values) => values.len() as f64,
            Domain::Texts { .. } => 20.0,
        },
    }
}

/// Estimates the number of cells that `row_count` rows occupy in a view with `dimensions`.
pub fn estimate_cell_count(dimensions: &[Dimension], schema: &[Attribute], row_count: f64) -> f64 {
    let key_count: f64 =
        dimensions.iter().map(|&dimension| estimate_key_count(dimension, schema)).product();
    // Skewed rows fill the key space slowly: the count approaches the smaller of the two limits.
    let inverse_root = key_count.sqrt().recip() + row_count.sqrt().recip();
    (inverse_root * inverse_root).recip()
}
