//! Estimates of the number of groups from the schema alone.
//!
//! Owners publish no statistics, so these describe typical health records. No result and no rule of
//! the log depends on them, so they can be tuned.

use vfq_core::base_schema::{DAYS_SUPPLY, DISPENSE_AMOUNT, SEX};
use vfq_core::level::Level;
use vfq_core::schema::{Attribute, CodeSystem, Domain, ValueType};
use vfq_core::view::Dimension;

const HISTORY_YEARS: f64 = 10.0;
/// Most amounts are below this many cents.
const USUAL_MAX_AMOUNT: i64 = 50_000;
const USUAL_MAX_DAYS_SUPPLY: i64 = 90;
/// Prescriptions come in a few customary lengths.
const DAYS_SUPPLY_VALUE_COUNT: f64 = 12.0;
/// Nearly every row has `F` or `M`.
const SEX_VALUE_COUNT: f64 = 2.0;

/// Returns the key of `dimension` above which rows are rare, if that is far below its domain's end.
fn estimate_max_key(Dimension { attribute, level }: Dimension) -> Option<i64> {
    match attribute {
        DISPENSE_AMOUNT => Some(level.apply_integer(USUAL_MAX_AMOUNT)),
        DAYS_SUPPLY => Some(level.apply_integer(USUAL_MAX_DAYS_SUPPLY)),
        _ => None,
    }
}

/// Estimates the number of distinct keys of `dimension` at one owner.
pub fn estimate_key_count(dimension: Dimension, schema: &[Attribute]) -> f64 {
    let value_type = &schema[dimension.attribute.index()].value_type;
    let get_code_count = |counts: [f64; 6]| match dimension.level {
        Level::Prefix(length @ 1..=5) => counts[usize::from(length) - 1],
        _ => counts[5],
    };
    // The keys from 0 on, and NULL.
    let usual_key_count = estimate_max_key(dimension).map(|max_key| max_key as f64 + 2.0);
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
        _ if dimension.attribute == SEX => SEX_VALUE_COUNT,
        _ if let Some(key_count) = usual_key_count => match dimension.attribute {
            DAYS_SUPPLY => key_count.min(DAYS_SUPPLY_VALUE_COUNT),
            _ => key_count,
        },
        _ => match dimension.level.apply_domain(value_type.domain()) {
            Domain::Integers { min, max } => ((max - min + 1) as f64).min(2_000.0),
            Domain::Enumerated(values) => values.len() as f64,
            Domain::Texts { .. } => 20.0,
        },
    }
}

/// Estimates the number of cells that `row_count` rows occupy when grouped by `dimensions`.
pub fn estimate_cell_count(dimensions: &[Dimension], schema: &[Attribute], row_count: f64) -> f64 {
    let key_count: f64 =
        dimensions.iter().map(|&dimension| estimate_key_count(dimension, schema)).product();
    // Skewed rows fill the key space slowly: the count approaches the smaller of the two limits.
    let inverse_root = key_count.sqrt().recip() + row_count.sqrt().recip();
    (inverse_root * inverse_root).recip()
}
