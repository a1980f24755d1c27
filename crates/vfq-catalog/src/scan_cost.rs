//! Estimates of what a row scan costs an owner, from the scan and the schema alone.
//!
//! Owners publish no statistics, so these describe typical health records. They affect only how
//! scans are scheduled, never a result.
//! The `index_benchmark` example compares them with measured times.

use vfq_core::base_schema::{
    AGE, CARE_SETTING, DAYS_SUPPLY, DIAGNOSIS_CODE, DISPENSE_AMOUNT, DRUG_CODE, PAYER,
    SERVICE_DATE, SEX,
};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, PatientAggregate, PatientScan, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::Dimension;

use crate::cardinality::estimate_key_count;

const CODE_ATTRIBUTES: [AttributeId; 2] = [DIAGNOSIS_CODE, DRUG_CODE];
const POPULATION_ATTRIBUTES: [AttributeId; 5] = [SERVICE_DATE, AGE, SEX, CARE_SETTING, PAYER];
const HISTORY_DAYS: f64 = 3_650.0;
/// Analysts tend to ask for frequent codes. A code list has this share of the rows, besides the
/// mean share of each of its codes.
const FREQUENT_CODE_SHARE: f64 = 0.006;
/// The share of rows that have a rare code, and are read whatever the dates of the scan.
const RARE_CODE_SHARES: [f64; 2] = [0.2, 0.05];
/// The share of rows that have a drug, an amount and a supply.
const DISPENSING_SHARE: f64 = 0.6;
/// The cube leaves about one month of rows to read.
const UNCOUNTED_SHARE: f64 = 1.0 / 120.0;
/// The share of rows that pass a condition on an attribute other than the date and the codes.
const CONDITION_SHARE: f64 = 0.6;

// The times of the row index on one core of an AMD EPYC (Zen 4), with cold caches.
const SCAN_NS: f64 = 6_000.0;
const GROUPING_NS: f64 = 900.0;
const BOUNDARY_NS: f64 = 70.0;
const GROUPED_CODE_NS: f64 = 11.0;
const CELL_NS: f64 = 47.0;
const CONDITION_ROW_NS: f64 = 0.15;
const GROUPING_ROW_NS: f64 = 0.25;
const MEASURE_ROW_NS: f64 = 0.6;
const RARE_CODE_ROW_NS: f64 = 1.2;
const HASHED_ROW_NS: f64 = 90.0;
/// In a patient scan: for each selected row, and for each row of the owner in each subquery.
const PATIENT_ROW_NS: f64 = 4.0;
const SUBQUERY_ROW_NS: f64 = 0.003;
/// The number of distinct counts in a histogram over patients.
const HISTOGRAM_KEY_COUNT: f64 = 40.0;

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
    let mut result = scan.measures.is_empty();
    scan.visit_attributes(|id| result &= POPULATION_ATTRIBUTES.contains(&id));
    result
}

/// Estimates the cost at an owner with `row_count` rows. The scan must be valid for `schema`.
pub fn estimate_scan_cost(scan: &RowScan, schema: &[Attribute], row_count: u64) -> ScanCost {
    let mut cost = estimate_pass_cost(scan, schema, row_count);
    for pass in scan.patients.iter().flat_map(|patients| list_passes(scan, patients)) {
        cost.evaluation_us += estimate_pass_cost(&pass, schema, row_count).evaluation_us
            + (SUBQUERY_ROW_NS * row_count as f64 / 1e3) as u64;
    }
    cost
}

/// Returns a patient scan that costs as much as each of the subqueries and the index date of `scan`.
fn list_passes(scan: &RowScan, patients: &PatientScan) -> impl Iterator<Item = RowScan> {
    let aggregates = patients.subqueries.iter().map(|subquery| subquery.aggregate);
    let passes = patients.list_filters().zip(aggregates.chain([PatientAggregate::Count]));
    passes.map(|(filter, aggregate)| {
        let mut pass = RowScan::new(filter.clone(), Vec::new(), scan.measures.clone());
        match aggregate {
            PatientAggregate::Count => {}
            PatientAggregate::Sum(attribute) => pass.measures.push(attribute),
            PatientAggregate::CountDistinct(attribute) => pass
                .groups
                .push(RowGrouping { attribute, partition: Partition::Level(Level::Exact) }),
        }
        RowScan { patients: Some(Default::default()), ..pass }
    })
}

/// Estimates the cost of the filter and the groups of `scan`, without any subqueries.
fn estimate_pass_cost(scan: &RowScan, schema: &[Attribute], row_count: u64) -> ScanCost {
    let (mut key_count, mut code_count, mut boundary_count) = (1.0, 0.0, 0);
    scan.filter.visit_sets(&mut |_, set| boundary_count += set.boundaries().len());
    for grouping @ &RowGrouping { attribute, ref partition } in &scan.groups {
        let share = estimate_share(&scan.filter, &[attribute]);
        key_count *= (share * estimate_group_count(grouping, schema)).max(1.0);
        if CODE_ATTRIBUTES.contains(&attribute) {
            code_count +=
                share * estimate_key_count(Dimension::new(attribute, Level::Exact), schema);
        }
        if let Partition::Classes(classes) = partition {
            boundary_count += classes.boundaries.len();
        }
    }
    let histogram_count = scan.patients.as_ref().map(|patients| patients.groups.len() as i32);
    key_count *= HISTOGRAM_KEY_COUNT.powi(histogram_count.unwrap_or(0));
    let other_conditions = scan.filter.conjuncts().iter().filter(|conjunct| {
        !matches!(conjunct, Predicate::In(SERVICE_DATE | DIAGNOSIS_CODE | DRUG_CODE, _))
    });
    let selected_row_count = row_count as f64
        * estimate_share(&scan.filter, &[SERVICE_DATE])
        * estimate_share(&scan.filter, &CODE_ATTRIBUTES)
        * CONDITION_SHARE.powi(other_conditions.count().min(3) as i32);
    let cell_count = 0.75 / (key_count.recip() + 2.0 / selected_row_count);
    let evaluation_ns = SCAN_NS
        + GROUPING_NS * scan.groups.len() as f64
        + BOUNDARY_NS * boundary_count as f64
        + GROUPED_CODE_NS * code_count
        + estimate_row_ns(scan) * row_count as f64
        + HASHED_ROW_NS * selected_row_count * f64::from(key_count > MAX_DENSE_KEYS as f64)
        + PATIENT_ROW_NS
            * selected_row_count
            * histogram_count.map_or(0.0, |count| (1 + count).into())
        + CELL_NS * cell_count;
    // The keys of dense cells take almost no bits.
    let cell_bytes = 2.0 - 0.8 * cell_count / key_count;
    let result_bytes = 4.0 + cell_count * (cell_bytes + 3.5 * scan.measures.len() as f64);
    let [evaluation_us, result_bytes] = [evaluation_ns / 1e3, result_bytes].map(|cost| cost as u32);
    ScanCost { evaluation_us: evaluation_us.into(), result_bytes: result_bytes.into() }
}

/// Estimates the time for reading columns, divided by the owner's row count.
fn estimate_row_ns(scan: &RowScan) -> f64 {
    let (leading_attribute, read_share) = estimate_access(scan);
    let is_read = |id| id != leading_attribute && id != SERVICE_DATE;
    let mut row_ns = MEASURE_ROW_NS * scan.measures.len() as f64;
    scan.filter.visit_sets(&mut |id, _| row_ns += CONDITION_ROW_NS * f64::from(is_read(id)));
    let grouped_attributes = scan.groups.iter().map(|grouping| grouping.attribute);
    // Without another column to read, the order of the rows gives the groups.
    if row_ns > 0.0 || grouped_attributes.clone().any(is_read) {
        row_ns += GROUPING_ROW_NS * grouped_attributes.filter(|&id| id != DRUG_CODE).count() as f64;
    }
    let date_share = estimate_share(&scan.filter, &[SERVICE_DATE]);
    match CODE_ATTRIBUTES.iter().position(|&id| id == leading_attribute) {
        None if uses_cube(scan) => row_ns * date_share.min(UNCOUNTED_SHARE),
        Some(index) if scan.attributes().contains(&SERVICE_DATE) => {
            read_share * (row_ns * date_share + RARE_CODE_ROW_NS * RARE_CODE_SHARES[index])
        }
        _ => read_share * row_ns * date_share,
    }
}

/// Returns the attribute in whose order an owner reads the rows, and the share that it reads of
/// those within the scan's dates.
fn estimate_access(scan: &RowScan) -> (AttributeId, f64) {
    let attributes = scan.attributes();
    let is_grouped = |id| scan.groups.iter().any(|grouping| grouping.attribute == id);
    let reads_dispensings =
        [DRUG_CODE, DISPENSE_AMOUNT, DAYS_SUPPLY].iter().any(|id| attributes.contains(id));
    if !reads_dispensings && !attributes.contains(&DIAGNOSIS_CODE) {
        return (SERVICE_DATE, 1.0);
    }
    let [diagnosis_share, drug_share] =
        CODE_ATTRIBUTES.map(|id| estimate_share(&scan.filter, &[id]));
    let prefers_diagnoses = is_grouped(DIAGNOSIS_CODE) || !reads_dispensings;
    let (attribute, mut share) = match (diagnosis_share, !prefers_diagnoses) <= (drug_share, false)
    {
        true => (DIAGNOSIS_CODE, diagnosis_share),
        false => (DRUG_CODE, drug_share.min(DISPENSING_SHARE)),
    };
    if diagnosis_share.min(drug_share) == 1.0 {
        share = share.min(estimate_share(&scan.filter, &CODE_ATTRIBUTES));
    }
    let is_counted = |id: &AttributeId| *id == attribute || POPULATION_ATTRIBUTES.contains(id);
    if scan.measures.is_empty()
        && !is_grouped(attribute)
        && attributes.iter().all(is_counted)
        && is_divisible(&scan.filter)
    {
        // The owner subtracts the codes that a set excludes from the cube's counts.
        let mut listed_share = 0.0;
        scan.filter.visit_sets(&mut |id, set| {
            let estimate = |set| estimate_set_share(id, set);
            listed_share +=
                f64::from(id == attribute) * estimate(set).min(estimate(&set.complement()));
        });
        share = share.min(listed_share);
    }
    (attribute, share)
}

/// Returns whether an owner divides `filter` into conjunctions.
fn is_divisible(filter: &Predicate<AttributeId>) -> bool {
    let mut set_count = 0;
    for nested in filter.conjuncts().iter().filter(|operand| !matches!(operand, Predicate::In(..)))
    {
        nested.visit_sets(&mut |_, _| set_count += 1);
    }
    set_count <= MAX_SPLIT_CONDITIONS
}

/// Returns whether the cube counts nearly all rows.
fn uses_cube(scan: &RowScan) -> bool {
    let keeps_months = |RowGrouping { attribute, partition }: &RowGrouping| {
        *attribute != SERVICE_DATE
            || matches!(partition, Partition::Level(level) if Level::Month.refines(*level))
    };
    counts_population(scan)
        && is_divisible(&scan.filter)
        && scan.groups.iter().all(keeps_months)
        && scan.filter.project(SERVICE_DATE).ranges().len() <= 2
}

/// Estimates the share of rows that the conditions of `scan` on dates and codes leave. A row proof
/// opens about those.
pub fn estimate_sorted_share(scan: &RowScan) -> f64 {
    let estimate =
        |filter| estimate_share(filter, &[SERVICE_DATE]) * estimate_share(filter, &CODE_ATTRIBUTES);
    scan.list_filters().map(estimate).sum::<f64>().min(1.0)
}

/// Estimates the share of rows that the conditions on `attributes` leave.
fn estimate_share(filter: &Predicate<AttributeId>, attributes: &[AttributeId]) -> f64 {
    let estimate = |operand| estimate_share(operand, attributes);
    match filter {
        Predicate::In(id, set) if attributes.contains(id) => estimate_set_share(*id, set),
        Predicate::In(..) => 1.0,
        Predicate::And(operands) => operands.iter().map(estimate).fold(1.0, f64::min),
        Predicate::Or(operands) => operands.iter().map(estimate).sum(),
    }
    .min(1.0)
}

fn estimate_set_share(attribute: AttributeId, set: &ValueSet) -> f64 {
    // The number of distinct prefixes of each length.
    let prefix_counts: [f64; 6] = match attribute {
        DIAGNOSIS_CODE => [20.0, 150.0, 1_500.0, 1_500.0, 10_000.0, 30_000.0],
        _ => [14.0, 20.0, 90.0, 270.0, 700.0, 2_500.0],
    };
    let shares = set.ranges().map(|range| match (attribute, range) {
        (SERVICE_DATE, (&Value::Integer(start), Some(&Value::Integer(end))))
            if start > i64::MIN =>
        {
            end.abs_diff(start) as f64 / HISTORY_DAYS
        }
        (SERVICE_DATE, _) => 0.5,
        (DIAGNOSIS_CODE | DRUG_CODE, (Value::Text(start), Some(Value::Text(end)))) => {
            let pairs = start.bytes().zip(end.bytes()).zip(prefix_counts);
            let mut widths =
                pairs.map(|((first, last), count)| f64::from(last.abs_diff(first)) / count);
            let is_single =
                end.strip_suffix('\0') == Some(start) || start.len() >= prefix_counts.len();
            widths.find(|&width| width > 0.0).unwrap_or(match is_single {
                true => prefix_counts[prefix_counts.len() - 1].recip(),
                false => prefix_counts[..start.len()].last().map_or(1.0, |count| count.recip()),
            })
        }
        (DIAGNOSIS_CODE | DRUG_CODE, (Value::Null, Some(Value::Integer(_)))) => 0.2,
        _ => 1.0,
    });
    shares.sum::<f64>() + FREQUENT_CODE_SHARE * f64::from(CODE_ATTRIBUTES.contains(&attribute))
}

fn estimate_group_count(grouping: &RowGrouping, schema: &[Attribute]) -> f64 {
    let estimate = |level| estimate_key_count(Dimension::new(grouping.attribute, level), schema);
    match &grouping.partition {
        Partition::Level(level) => estimate(*level),
        Partition::Week | Partition::SundayWeek => estimate(Level::Exact) / 7.0,
        Partition::Classes(classes) => {
            classes.classes.iter().max().map_or(1.0, |&class| f64::from(class) + 1.0)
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
            let scan = RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None };
            estimate_scan_cost(&scan, &build_base_schema(), 3_000_000).evaluation_us
        };
        let equals = |attribute, value: Value| Predicate::In(attribute, ValueSet::single(value));
        let [diagnosis, drug] = [DIAGNOSIS_CODE, DRUG_CODE].map(|id| equals(id, "A10".into()));
        let women_of_age =
            |age: i64| Predicate::and([equals(AGE, age.into()), equals(SEX, "F".into())]);
        assert!(estimate_us(women_of_age(18)) < 30);
        assert!(estimate_us(Predicate::or([diagnosis.clone(), drug])) < 30);
        assert!(estimate_us(Predicate::or([diagnosis.clone(), women_of_age(18)])) < 30);
        assert!(estimate_us(diagnosis.complement()) < 30);
        assert!(estimate_us(Predicate::or([diagnosis, equals(DAYS_SUPPLY, 30.into())])) > 500);
        assert!(estimate_us(Predicate::or((0..3).map(women_of_age))) > 1_000);
    }
}
