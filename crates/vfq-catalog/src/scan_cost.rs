//! Estimates of what a row scan costs an owner, from the scan and the schema alone.
//!
//! Owners publish no statistics, so these describe typical health records. They affect only how
//! scans are scheduled, never a result. The arithmetic is in integers, so every machine agrees.

use vfq_core::base_schema::{
    AGE, CARE_SETTING, DIAGNOSIS_CODE, DRUG_CODE, PAYER, SERVICE_DATE, SEX,
};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::Dimension;

use crate::cardinality::estimate_key_count;

/// The share that stands for every row.
const WHOLE: u64 = 1 << 16;
const HISTORY_DAYS: u64 = 3_650;
/// One in this many rows has a rare code, and is read whatever the dates of the scan.
const ROWS_PER_RARE_CODE_ROW: u64 = 8;
/// The cube leaves about one month of rows to read.
const ROWS_PER_UNCOUNTED_ROW: u64 = 120;
/// With more conditions inside disjunctions, an owner does not divide a filter into conjunctions.
pub const MAX_SPLIT_CONDITIONS: usize = 4;
/// With more possible keys, an owner looks up each row in a hash table.
pub const MAX_DENSE_KEYS: usize = 1 << 22;

/// The expected cost of one scan at one owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ScanCost {
    /// The time to decode and evaluate the scan and to encode its cells, in microseconds.
    pub evaluation_us: u64,
    /// The size of the encoded cells.
    pub result_bytes: u64,
}

/// Returns whether the scan only counts by date, age, sex, care setting and payer. Owners keep
/// such counts in a cube.
pub fn counts_population(scan: &RowScan) -> bool {
    let is_population = |id| [SERVICE_DATE, AGE, SEX, CARE_SETTING, PAYER].contains(id);
    scan.measures.is_empty() && scan.attributes().iter().all(is_population)
}

/// Estimates the cost at an owner with `row_count` rows. The scan must be valid for `schema`.
pub fn estimate_scan_cost(scan: &RowScan, schema: &[Attribute], row_count: u64) -> ScanCost {
    let scale = |count: u64, share: u64| count.saturating_mul(share) / WHOLE;
    let date_share = estimate_share(&scan.filter, &[SERVICE_DATE]);
    let coded_row_count =
        scale(row_count, estimate_share(&scan.filter, &[DIAGNOSIS_CODE, DRUG_CODE]));
    let selected_row_count = scale(coded_row_count, date_share);
    let key_count = scan.groups.iter().fold(1, |product: u64, grouping| {
        let share = estimate_share(&scan.filter, &[grouping.attribute]);
        product.saturating_mul(scale(estimate_group_count(grouping, schema), share).max(1))
    });
    let cell_count = key_count.min(selected_row_count).div_ceil(2);
    let (mut set_count, mut boundary_count) = (0, 0);
    scan.filter.visit_sets(&mut |_, set| {
        set_count += 1;
        boundary_count += set.boundaries().len() as u64;
    });
    for grouping in &scan.groups {
        if let Partition::Classes(classes) = &grouping.partition {
            boundary_count += classes.boundaries.len() as u64;
        }
    }
    let read_row_count = match uses_cube(scan, set_count) {
        true => selected_row_count.min(row_count / ROWS_PER_UNCOUNTED_ROW),
        false => selected_row_count.max(coded_row_count / ROWS_PER_RARE_CODE_ROW),
    };
    let measure_count = scan.measures.len() as u64;
    let row_ps = 150 * set_count + 250 * scan.groups.len() as u64 + 700 * measure_count;
    let hashed_row_count = if key_count > MAX_DENSE_KEYS as u64 { selected_row_count } else { 0 };
    let evaluation_ns = read_row_count.saturating_mul(row_ps) / 1_000
        + hashed_row_count * 80
        + cell_count * 40
        + boundary_count * 80;
    ScanCost {
        evaluation_us: 3 + evaluation_ns / 1_000,
        result_bytes: 4 + cell_count * (2 + 4 * measure_count),
    }
}

/// Returns whether the cube counts nearly all rows. The filter has `set_count` sets.
fn uses_cube(scan: &RowScan, set_count: u64) -> bool {
    let conjuncts = scan.filter.conjuncts().iter();
    let plain_count = conjuncts.filter(|conjunct| matches!(conjunct, Predicate::In(..))).count();
    let keeps_months = |RowGrouping { attribute, partition }: &RowGrouping| {
        *attribute != SERVICE_DATE
            || matches!(partition, Partition::Level(level) if Level::Month.refines(*level))
    };
    counts_population(scan)
        && set_count <= (plain_count + MAX_SPLIT_CONDITIONS) as u64
        && scan.groups.iter().all(keeps_months)
        && scan.filter.project(SERVICE_DATE).ranges().len() <= 2
}

/// Estimates the share of rows that the conditions on `attributes` leave.
fn estimate_share(filter: &Predicate<AttributeId>, attributes: &[AttributeId]) -> u64 {
    let estimate = |operand| estimate_share(operand, attributes);
    match filter {
        Predicate::In(id, set) if attributes.contains(id) => estimate_set_share(*id, set),
        Predicate::In(..) => WHOLE,
        Predicate::And(operands) => operands.iter().map(estimate).min().unwrap_or(WHOLE),
        Predicate::Or(operands) => operands.iter().map(estimate).sum(),
    }
    .min(WHOLE)
}

fn estimate_set_share(attribute: AttributeId, set: &ValueSet) -> u64 {
    let shares = set.ranges().map(|range| match (attribute, range) {
        (SERVICE_DATE, (Value::Integer(start), Some(Value::Integer(end)))) => {
            end.abs_diff(*start).min(HISTORY_DAYS) * WHOLE / HISTORY_DAYS
        }
        (DIAGNOSIS_CODE | DRUG_CODE, (Value::Text(start), Some(Value::Text(end)))) => {
            let pairs = start.bytes().zip(end.bytes());
            match pairs.enumerate().find(|(_, (first, last))| first != last) {
                Some((index @ 0..3, (first, last))) => {
                    u64::from(last.abs_diff(first)) * WHOLE / [16, 64, 256][index]
                }
                _ => WHOLE / 2_048,
            }
        }
        _ => WHOLE,
    });
    shares.sum()
}

fn estimate_group_count(grouping: &RowGrouping, schema: &[Attribute]) -> u64 {
    let attribute = grouping.attribute;
    let estimate = |level| estimate_key_count(Dimension { attribute, level }, schema) as u64;
    match &grouping.partition {
        Partition::Level(level) => estimate(*level),
        Partition::Week => estimate(Level::Exact) / 7,
        Partition::Classes(classes) => {
            classes.classes.iter().max().map_or(1, |&class| u64::from(class) + 1)
        }
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::build_base_schema;

    use super::*;

    #[test]
    fn estimates_a_full_scan_for_filters_that_no_order_serves() {
        let estimate_us = |filter| {
            let scan = RowScan { filter, groups: Vec::new(), measures: Vec::new() };
            estimate_scan_cost(&scan, &build_base_schema(), 3_000_000).evaluation_us
        };
        let equals = |attribute, value: Value| Predicate::In(attribute, ValueSet::single(value));
        let [diagnosis, drug] = [DIAGNOSIS_CODE, DRUG_CODE].map(|id| equals(id, "A10".into()));
        let women_of_age =
            |age: i64| Predicate::and([equals(AGE, age.into()), equals(SEX, "F".into())]);
        assert!(estimate_us(women_of_age(18)) < 30);
        assert!(estimate_us(Predicate::or([diagnosis.clone(), drug])) < 30);
        assert!(estimate_us(Predicate::or([diagnosis, women_of_age(18)])) > 1_000);
        assert!(estimate_us(Predicate::or((0..3).map(women_of_age))) > 1_000);
    }
}
