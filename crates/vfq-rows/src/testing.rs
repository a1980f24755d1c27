//! Seeded patient scans, with which other crates compare their results to those of this one.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{
    Classes, MAX_WINDOW_DAYS, Partition, PatientAggregate, PatientScan, PatientSubquery,
    RowGrouping, RowScan, Window,
};
use vfq_core::schema::{Attribute, ValueType, find_patient_key};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

/// Returns a patient scan with the filter and some groups of the first of `scans`. The others give
/// the filters of the index date and of up to four subqueries.
pub fn sample_patient_scan(
    rng: &mut impl Rng,
    schema: &[Attribute],
    [mut scan, index_scan, others @ ..]: [RowScan; 6],
) -> RowScan {
    let has_windows = rng.random_bool(0.4);
    let window = sample_window(rng, has_windows);
    let mut subqueries = Vec::new();
    for other in others.into_iter().take(rng.random_range(0..=4)) {
        let ids = (0..).map(AttributeId).zip(schema);
        let ids = ids.filter(|(_, attribute)| attribute.value_type != ValueType::PatientKey);
        let (id, _) = ids.choose(rng).expect("the schema has the base attributes");
        let aggregates = [
            PatientAggregate::Count,
            PatientAggregate::CountDistinct(id),
            PatientAggregate::Sum(id),
        ];
        let aggregate = aggregates.into_iter().filter(|it| it.is_valid_for(schema)).choose(rng);
        let (filter, window) = (other.filter, sample_window(rng, has_windows));
        subqueries.push(PatientSubquery {
            filter,
            window,
            aggregate: aggregate.expect("Count is"),
        });
    }
    let has_windows = window.is_some() || subqueries.iter().any(|query| query.window.is_some());
    let mut groups = Vec::new();
    for (attribute, subquery) in (0..).map(AttributeId).zip(&subqueries) {
        if !matches!(subquery.aggregate, PatientAggregate::Sum(_)) && rng.random_bool(0.3) {
            let classes = Classes { boundaries: vec![1.into(), 3.into()], classes: vec![1, 0, 1] };
            let [exact, buckets] = [Level::Exact, Level::Bucket(3)].map(Partition::Level);
            let partition = [exact, buckets, Partition::Classes(classes)].into_iter().choose(rng);
            groups.extend(partition.map(|partition| RowGrouping { attribute, partition }));
        }
    }
    let cohort = sample_cohort(rng, subqueries.len(), 2);
    let index_filter = has_windows.then_some(index_scan.filter);
    scan.groups.truncate(3);
    scan.measures = Vec::from_iter(find_patient_key(schema));
    scan.patients = Some(PatientScan { subqueries, cohort, groups, index_filter, window }.into());
    scan
}

fn sample_window(rng: &mut impl Rng, is_possible: bool) -> Option<Window> {
    let bounds = [-MAX_WINDOW_DAYS, -365, -1, 0, 0, 1, 90, 9_000, MAX_WINDOW_DAYS];
    let [first, last] = [(); 2].map(|()| *bounds.choose(rng).expect("there are bounds"));
    (is_possible && rng.random())
        .then_some(Window { first_day: first.min(last), last_day: first.max(last) })
}

fn sample_cohort(
    rng: &mut impl Rng,
    subquery_count: usize,
    depth: usize,
) -> Predicate<AttributeId> {
    if subquery_count == 0 {
        return Predicate::TRUE;
    }
    if depth == 0 || rng.random_bool(0.3) {
        let start = *[0, 1, 1, 2, 5].choose(rng).expect("there are starts");
        let end = rng.random_bool(0.3).then(|| Value::from(start + rng.random_range(1..4)));
        let set = ValueSet::range(start.into(), end);
        let set = if rng.random() { set } else { set.complement() };
        return Predicate::In(AttributeId(rng.random_range(0..subquery_count as u32)), set);
    }
    let operand_count = rng.random_range(1..4);
    let operands = (0..operand_count).map(|_| sample_cohort(rng, subquery_count, depth - 1));
    let operands = operands.collect();
    if rng.random_bool(0.3) { Predicate::And(operands) } else { Predicate::Or(operands) }
}
