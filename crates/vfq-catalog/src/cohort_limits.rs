//! The further limits on a scan that selects or groups patients by their other rows.
//!
//! Such a cohort can be one person, whose history a fine grouping would list. The limits do not
//! prevent differencing between statements.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::AGE;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, PatientAggregate, RowGrouping, RowScan, Window};
use vfq_core::schema::{Attribute, CodeSystem, Domain, ValueType};
use vfq_core::value_set::ValueSet;

use crate::narrowing::{SINGLE_AGE, SINGLE_DAY, find_partition, get_flag, list_ranges, narrows_to};

type Filter = Predicate<AttributeId>;

const MAX_GROUPING_COUNT: usize = 2;
const MIN_WINDOW_DAYS: i64 = 7;
/// The length of an ICD category, and of an ATC chemical subgroup.
const MAX_PREFIX_LENGTHS: [u8; 2] = [3, 5];
/// The most classes of codes. A statement can count as many with `FILTER`.
const MAX_CODE_CLASSES: usize = 32;
/// The most classes of dates beside a code prefix: before, during and after a period, and NULL.
const MAX_DATE_CLASSES: usize = 4;

/// A scan of a cohort exceeds a limit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum CohortError {
    #[error("has at most {MAX_GROUPING_COUNT} groupings, not {grouping_count}")]
    TooManyGroupings { grouping_count: usize },
    #[error(
        "groups {attribute} only by a prefix, such as LEFT(diagnosis_code, 3) or LEFT(drug_code, 5), \
         or by a CASE of at most {MAX_CODE_CLASSES} classes"
    )]
    ExactCodes { attribute: String },
    #[error("cannot filter or group by a single day: use weeks, months or a range")]
    SingleDay,
    #[error("cannot filter or group by a single year of age, or sum ages: use bands")]
    SingleAge,
    #[error("has windows of at least {MIN_WINDOW_DAYS} days, not {day_count}")]
    ShortWindow { day_count: i64 },
    #[error(
        "cannot group by both a code prefix and periods shorter than a year, which would list a \
         patient's history: group by year, or by a CASE of at most {MAX_CODE_CLASSES} classes"
    )]
    DatedCodes,
}

/// Returns whether `scan` selects or groups patients by their other rows.
pub fn has_cohort(scan: &RowScan) -> bool {
    scan.list_filters().count() > 1
}

/// Checks a valid `scan`. Only one that [`has_cohort`] can fail.
pub(crate) fn check_cohort(scan: &RowScan, schema: &[Attribute]) -> Result<(), CohortError> {
    let Some(patients) = scan.patients.as_ref().filter(|_| has_cohort(scan)) else { return Ok(()) };
    // One `CASE` on several subqueries groups by a flag for each.
    let is_flag = |grouping: &&RowGrouping| {
        count_classes(&grouping.partition).is_some_and(|count| count <= 2)
    };
    let flag_count = patients.groups.iter().filter(is_flag).count();
    let grouping_count = scan.count_groupings() - flag_count.saturating_sub(1);
    if grouping_count > MAX_GROUPING_COUNT {
        return Err(CohortError::TooManyGroupings { grouping_count });
    }
    if let Some(grouping) = scan.groups.iter().find(|grouping| lists_codes(grouping, schema)) {
        return Err(CohortError::ExactCodes {
            attribute: schema[grouping.attribute.index()].name.clone(),
        });
    }
    // The rows of the index date give its month, or the patient's age then.
    let reads_index_rows = scan
        .filter
        .columns()
        .into_iter()
        .chain(scan.groups.iter().map(|grouping| grouping.attribute))
        .all(|id| {
            !matches!(schema[id.index()].value_type, ValueType::Code { .. })
                || patients.index_filter.as_ref().is_some_and(|index_filter| {
                    index_filter.project(id) == scan.filter.project(id)
                        && index_filter.columns().contains(&id)
                })
        });
    let is_index_day = patients.window == Some(Window { first_day: 0, last_day: 0 });
    let outer_window = patients.window.filter(|_| !(reads_index_rows && is_index_day));
    let windows = (patients.subqueries.iter())
        .filter_map(|subquery| Some((&subquery.filter, subquery.window?)))
        .chain(outer_window.map(|window| (&scan.filter, window)));
    let day_counts = list_day_counts(&Vec::from_iter(windows)).into_iter();
    if let Some(day_count) = day_counts.min().filter(|&day_count| day_count < MIN_WINDOW_DAYS) {
        return Err(CohortError::ShortWindow { day_count });
    }
    let sums_ages =
        patients.subqueries.iter().any(|subquery| subquery.aggregate == PatientAggregate::Sum(AGE));
    match [SINGLE_DAY, SINGLE_AGE].map(|flag| isolates_value(scan, schema, flag)) {
        [true, _] => Err(CohortError::SingleDay),
        [_, is_single_age] if is_single_age || sums_ages => Err(CohortError::SingleAge),
        _ if !is_index_day && lists_history(scan, schema) => Err(CohortError::DatedCodes),
        _ => Ok(()),
    }
}

/// Returns the length of each window, and of the intersection and the difference of two windows on
/// the same rows. That is how a range of a second `MIN(service_date)` is spelled.
fn list_day_counts(windows: &[(&Filter, Window)]) -> Vec<i64> {
    let mut day_counts = Vec::new();
    for (filter, window) in windows {
        let day_count = window.last_day - window.first_day + 1;
        day_counts.push(day_count);
        for (_, other) in windows.iter().filter(|other| have_same_rows(filter, other.0)) {
            let common_count =
                window.last_day.min(other.last_day) - window.first_day.max(other.first_day) + 1;
            let parts = [common_count, day_count - common_count];
            day_counts.extend(parts.into_iter().filter(|&count| common_count > 0 && count > 0));
        }
    }
    day_counts
}

/// Returns whether two filters are equal, or overlap and one tests every attribute of the other.
fn have_same_rows(left: &Filter, right: &Filter) -> bool {
    let [left_columns, right_columns] = [left, right].map(Predicate::columns);
    let is_refinement = |part: &BTreeSet<_>, whole| !part.is_empty() && part.is_subset(whole);
    left == right
        || (is_refinement(&left_columns, &right_columns)
            || is_refinement(&right_columns, &left_columns))
            && !Predicate::and([left.clone(), right.clone()]).is_false()
}

fn count_classes(partition: &Partition) -> Option<usize> {
    let Partition::Classes(classes) = partition else { return None };
    Some(BTreeSet::from_iter(&classes.classes).len())
}

fn lists_codes(RowGrouping { attribute, partition }: &RowGrouping, schema: &[Attribute]) -> bool {
    let ValueType::Code { system, .. } = schema[attribute.index()].value_type else { return false };
    match (partition, system) {
        (&Partition::Level(Level::Prefix(length)), CodeSystem::Icd10) => {
            length > MAX_PREFIX_LENGTHS[0]
        }
        (&Partition::Level(Level::Prefix(length)), _) => length > MAX_PREFIX_LENGTHS[1],
        _ => count_classes(partition).is_none_or(|count| count > MAX_CODE_CLASSES),
    }
}

/// Returns whether `scan` groups by a code prefix, and by dates more finely than by year.
fn lists_history(scan: &RowScan, schema: &[Attribute]) -> bool {
    let (mut has_prefix, mut has_period) = (false, false);
    for RowGrouping { attribute, partition } in &scan.groups {
        let class_count = count_classes(partition);
        match schema[attribute.index()].value_type {
            ValueType::Code { .. } => has_prefix |= class_count.is_none(),
            ValueType::Date if *partition != Partition::Level(Level::Year) => {
                has_period |= class_count.is_none_or(|count| count > MAX_DATE_CLASSES)
            }
            _ => {}
        }
    }
    has_prefix && has_period
}

/// Returns whether one filter of `scan`, or the intersection or the difference of two, leaves a
/// single value of an attribute with `flag`. That is how `MIN(service_date) = day` is spelled. So does
/// a subquery that leaves a single value in one of the groups of its own rows.
fn isolates_value(scan: &RowScan, schema: &[Attribute], flag: u8) -> bool {
    // The last band stands for all the oldest people, although it has one age.
    let has_age_bands = scan.groups.iter().any(|grouping| {
        grouping.attribute == AGE
            && matches!(grouping.partition, Partition::Level(Level::Bucket(_)))
    });
    let restrict_ages = |filter: &Predicate<_>| match schema[AGE.index()].value_type.domain() {
        Domain::Integers { max, .. } if has_age_bands => Predicate::and([
            filter.clone(),
            Predicate::In(AGE, ValueSet::single(max.into()).complement()),
        ]),
        _ => filter.clone(),
    };
    let filters = Vec::from_iter(scan.list_filters().map(restrict_ages));
    let outer = RowScan::new(filters[0].clone(), scan.groups.clone(), Vec::new());
    let subqueries =
        filters[1..].iter().map(|filter| RowScan::new(filter.clone(), Vec::new(), Vec::new()));
    let splits_group = |id, filter: &Filter| {
        let [outer_rows, rows] = [&scan.filter, filter].map(|filter| {
            let keep_test = |other, set: &ValueSet| Predicate::In(other, set.clone());
            filter.substitute(&mut |other, set| {
                Some(if other == id { Predicate::TRUE } else { keep_test(other, set) })
            })
        });
        let set = filter.project(id);
        outer_rows.zip(rows).is_some_and(|(outer_rows, rows)| have_same_rows(&outer_rows, &rows))
            && [set.complement(), set].into_iter().any(|set| {
                let filter = Predicate::and([filters[0].clone(), Predicate::in_set(id, set)]);
                narrows_to(&RowScan::new(filter, scan.groups.clone(), Vec::new()), schema, flag)
            })
    };
    let mut attributes = scan.attributes().into_iter().filter(|&id| get_flag(id, schema) == flag);
    [outer].into_iter().chain(subqueries).any(|part| narrows_to(&part, schema, flag))
        || attributes.any(|id| {
            let sets = Vec::from_iter(filters.iter().map(|filter| filter.project(id)));
            let domain = schema[id.index()].value_type.domain();
            let is_single = |set: ValueSet| {
                matches!(&list_ranges(&set, &domain)[..], [range] if range.end - range.start == 1)
            };
            let mut pairs = sets.iter().flat_map(|left| sets.iter().map(move |right| (left, right)));
            pairs.any(|(left, right)| {
                is_single(left.intersection(right)) || is_single(left.intersection(&right.complement()))
            }) || find_partition(id, scan).is_some()
                && scan.list_filters().skip(1).any(|filter| splits_group(id, filter))
        })
}
