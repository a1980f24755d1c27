//! Compares the disclosure rule with an enumeration of the rows that each cell can hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_catalog::disclosure::{SINGLE_AGE, SINGLE_DAY, narrows_to};
use vfq_core::base_schema::{AGE, SERVICE_DATE, SEX, build_base_schema};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Classes, Partition, RowGrouping, RowScan};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

type Filter = Predicate<AttributeId>;

/// The boundaries that filters use: days around 2024-04-01, and ages around 65.
const BOUNDARIES: [(AttributeId, Range<i64>); 2] = [(SERVICE_DATE, 19_810..19_819), (AGE, 61..70)];
const FLAGS: [u8; 3] = [SINGLE_DAY, SINGLE_AGE, SINGLE_DAY | SINGLE_AGE];

fn generate_filter(depth: usize, random: &mut impl Rng) -> Filter {
    if depth > 0 {
        let operands =
            Vec::from_iter((0..2).map(|_| generate_filter(random.random_range(0..depth), random)));
        return if random.random_bool(0.7) {
            Predicate::And(operands)
        } else {
            Predicate::Or(operands)
        };
    }
    if random.random_bool(0.15) {
        return Predicate::In(SEX, ValueSet::single("F".into()));
    }
    let (attribute, range) = BOUNDARIES.choose(random).unwrap();
    let start = random.random_range(range.clone());
    let end = random.random_bool(0.3).then(|| random.random_range(start + 1..=range.end).into());
    let set = ValueSet::range(start.into(), end);
    Predicate::In(*attribute, if random.random() { set } else { set.complement() })
}

fn generate_scan(random: &mut impl Rng) -> RowScan {
    let coarse_partitions = [
        [Partition::Week, Partition::Level(Level::Month)],
        [3, 5].map(|width| Partition::Level(Level::Bucket(width))),
    ];
    let groups =
        BOUNDARIES.into_iter().zip(coarse_partitions).filter_map(|((attribute, range), coarse)| {
            let start = random.random_range(range);
            let partition = match random.random_range(0..8) {
                0 => Partition::Level(Level::Exact),
                1 => Partition::Classes(Classes {
                    boundaries: vec![start.into(), (start + random.random_range(2..4)).into()],
                    classes: vec![0, 1, 2 * random.random_range(0..2)],
                }),
                2 | 3 => return None,
                index => coarse[index % 2].clone(),
            };
            Some(RowGrouping { attribute, partition })
        });
    RowScan {
        groups: groups.collect(),
        filter: generate_filter(4, random),
        measures: Vec::new(),
        patients: None,
    }
}

/// Returns the terms of the disjunctive normal form of `filter`.
fn list_terms(filter: &Filter) -> Vec<Filter> {
    match filter {
        Predicate::In(..) => vec![filter.clone()],
        Predicate::Or(operands) => operands.iter().flat_map(list_terms).collect(),
        Predicate::And(operands) => {
            let combine = |left: Filter| {
                list_terms(&operands[1])
                    .into_iter()
                    .map(move |right| Predicate::And(vec![left.clone(), right]))
            };
            list_terms(&operands[0]).into_iter().flat_map(combine).collect()
        }
    }
}

/// Returns the flags of each cell of `scan` under `filter`.
fn list_cell_flags(scan: &RowScan, filter: &Filter) -> BTreeSet<u8> {
    let mut cells = BTreeMap::<_, [BTreeSet<i64>; 2]>::new();
    // These ranges leave several values in each group that they cut.
    for (day, age) in
        (19_805..19_824).flat_map(|day| (57..75).chain(105..=110).map(move |age| (day, age)))
    {
        let get_value = |attribute| match attribute {
            SERVICE_DATE => Value::from(day),
            AGE => Value::from(age),
            _ => "F".into(),
        };
        if filter.evaluate(&|attribute, set| set.contains(&get_value(attribute))) {
            let key =
                scan.groups.iter().map(|group| group.partition.apply(&get_value(group.attribute)));
            let [days, ages] = cells.entry(Vec::from_iter(key)).or_default();
            days.insert(day);
            ages.insert(age);
        }
    }
    let max_age_count = if scan.measures.contains(&AGE) { 2 } else { 1 };
    let get_flags = |[days, ages]: [BTreeSet<i64>; 2]| {
        (SINGLE_DAY * u8::from(days.len() == 1))
            | (SINGLE_AGE * u8::from(ages.len() <= max_age_count))
    };
    cells.into_values().map(get_flags).collect()
}

#[test]
fn rule_agrees_with_an_enumeration_of_each_cell() {
    let (schema, mut outcome_counts) = (build_base_schema(), [[0; 2]; 3]);
    for seed in 0..4_500 {
        let measures = Vec::from_iter((seed >= 3_000).then_some(AGE));
        let scan = RowScan { measures, ..generate_scan(&mut ChaCha8Rng::seed_from_u64(seed)) };
        for (flags, counts) in FLAGS.into_iter().zip(&mut outcome_counts) {
            let terms = Vec::from_iter(
                list_terms(&scan.filter).iter().map(|term| list_cell_flags(&scan, term)),
            );
            let has_flags = |cells: &BTreeSet<u8>| cells.iter().any(|cell| cell & flags == flags);
            let actual = narrows_to(&scan, &schema, flags);
            let expected =
                has_flags(&list_cell_flags(&scan, &scan.filter)) || terms.iter().any(has_flags);
            // The rule may also refuse a scan for an alternative that no row satisfies.
            let may_differ = actual && terms.iter().any(BTreeSet::is_empty);
            assert!(actual == expected || may_differ, "seed {seed}, flags {flags}: {scan:?}");
            counts[usize::from(actual)] += 1;
        }
    }
    assert!(outcome_counts.as_flattened().iter().all(|&count| count > 100), "{outcome_counts:?}");
}

#[test]
fn exponentially_many_alternatives_are_refused_only_if_they_could_narrow() {
    let exclude_periods = |gap_days: i64| {
        let exclusions = (0..200).map(|index| {
            let start = 19_000 + (5 + gap_days) * index;
            let period = ValueSet::range(start.into(), Some((start + 5).into()));
            let female = Predicate::In(SEX, ValueSet::single("F".into()));
            Predicate::Or(vec![Predicate::In(SERVICE_DATE, period.complement()), female])
        });
        RowScan {
            filter: Predicate::And(exclusions.collect()),
            groups: Vec::new(),
            measures: Vec::new(),
            patients: None,
        }
    };
    assert!(narrows_to(&exclude_periods(1), &build_base_schema(), SINGLE_DAY));
    assert!(!narrows_to(&exclude_periods(2), &build_base_schema(), SINGLE_DAY));
}

#[test]
fn a_weekday_filter_with_further_conditions_is_not_narrow() {
    let days = (-25_000..47_000).filter(|day: &i64| matches!(day.rem_euclid(7), 0 | 2 | 4));
    let weekdays = Predicate::In(SERVICE_DATE, days.map(Value::from).collect());
    let female = Predicate::In(SEX, ValueSet::single("F".into()));
    let periods = (0..8).map(|index| {
        let start = 19_000 + 100 * index;
        let period = ValueSet::range(start.into(), Some((start + 50).into()));
        Predicate::And(vec![Predicate::In(SERVICE_DATE, period), female.clone()])
    });
    for conditions in [vec![female.clone(); 100], vec![Predicate::Or(periods.collect())]] {
        let filter = Predicate::And([vec![weekdays.clone()], conditions].concat());
        let scan = RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None };
        assert!(!narrows_to(&scan, &build_base_schema(), SINGLE_DAY));
    }
}

#[test]
fn last_age_band_counts_as_a_single_age_beside_a_single_day() {
    let select = |attribute, start: i64, end: i64| {
        Predicate::In(attribute, ValueSet::range(start.into(), Some(end.into())))
    };
    for (date_level, band_width, filter, expected) in [
        (Level::Exact, 2, Predicate::TRUE, true),
        (Level::Exact, 10, select(AGE, 60, 200), true),
        (Level::Month, 5, select(SERVICE_DATE, 19_810, 19_811), true),
        (Level::Exact, 10, select(AGE, 0, 110), false),
        (Level::Exact, 20, Predicate::TRUE, false),
        (Level::Month, 10, Predicate::TRUE, false),
    ] {
        let groups = [(SERVICE_DATE, date_level), (AGE, Level::Bucket(band_width))].map(
            |(attribute, level)| RowGrouping { attribute, partition: Partition::Level(level) },
        );
        let scan = RowScan { filter, groups: groups.into(), measures: Vec::new(), patients: None };
        let actual = narrows_to(&scan, &build_base_schema(), SINGLE_DAY | SINGLE_AGE);
        assert_eq!(actual, expected, "{scan:?}");
    }
}

#[test]
fn last_age_band_counts_as_a_single_age() {
    let below_110 = Predicate::In(AGE, ValueSet::range(0.into(), Some(110.into())));
    for (filter, expected) in [(Predicate::TRUE, true), (below_110, false)] {
        let groups =
            vec![RowGrouping { attribute: AGE, partition: Partition::Level(Level::Bucket(10)) }];
        let scan = RowScan { filter, groups, measures: Vec::new(), patients: None };
        assert_eq!(narrows_to(&scan, &build_base_schema(), SINGLE_AGE), expected);
    }
}
