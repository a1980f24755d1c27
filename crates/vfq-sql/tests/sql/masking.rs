//! No value is credited with more patients than contribute to it, however a statement spells it.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::DAYS_SUPPLY;
use vfq_plan::table::ResultRow;

use crate::evaluation::Owner;

const GROUP_COUNT: i64 = 4;
/// The ages that filters distinguish are 10, 20, 30 and so on.
const AGE_COUNT: i64 = 4;
const SPELLING_COUNT: usize = 12;

#[derive(Clone, Copy)]
struct Record {
    patient: i64,
    age: i64,
    /// The value of `days_supply`.
    group: i64,
    cents: i64,
}

fn create_owner(records: &[Record], has_patient_key: bool) -> Owner {
    let owner = Owner::new(records.iter().map(|record| (record.age, record.cents)))
        .with_column(DAYS_SUPPLY, records.iter().map(|record| record.group));
    match has_patient_key {
        true => owner.with_patient_keys(records.iter().map(|record| record.patient)),
        false => owner,
    }
}

/// Each pair of an age and a group has no patient, a few or many, and some pairs share them.
fn generate_records(rng: &mut ChaCha8Rng, has_zeros: bool) -> Vec<Record> {
    let mut records = Vec::new();
    for age in (1..=AGE_COUNT).map(|index| 10 * index) {
        let patient_counts = *[&[0, 0, 1, 2][..], &[0, 1, 15, 30], &[20, 30]].choose(rng).unwrap();
        for group in 1..=GROUP_COUNT {
            let first_patient = *[1, 1, 20, 10 * age + 100 * group].choose(rng).unwrap();
            let repeat_count = *[1, 1, 2, 12].choose(rng).unwrap();
            let is_free = has_zeros && rng.random_bool(0.5);
            for patient in first_patient..first_patient + patient_counts.choose(rng).unwrap() {
                let record = Record {
                    patient,
                    age,
                    group,
                    cents: if is_free { 0 } else { rng.random_range(1..9) * 100 },
                };
                records.extend(vec![record; repeat_count]);
            }
        }
    }
    records.sort_by_key(|record| record.patient);
    records
}

/// A sum of aggregates, each with its sign and the ages that it selects.
struct Combination {
    aggregate: &'static str,
    addends: Vec<(i64, Vec<i64>)>,
    /// The group to which the value is restricted, if any.
    group: Option<i64>,
}

impl Combination {
    fn generate(rng: &mut ChaCha8Rng) -> Self {
        let addends = (0..rng.random_range(1..4)).map(|index| {
            let (sign, share) = match index {
                0 => (1, 0.85),
                _ => (if rng.random_bool(0.85) { -1 } else { 1 }, 0.55),
            };
            let ages = (1..=AGE_COUNT).filter(|_| rng.random_bool(share)).map(|index| 10 * index);
            (sign, ages.chain([99]).collect())
        });
        Self {
            addends: addends.collect(),
            aggregate: ["COUNT(*)", "SUM(dispense_amount)"].choose(rng).unwrap(),
            group: Some(rng.random_range(1..=GROUP_COUNT)).filter(|_| rng.random_bool(0.5)),
        }
    }

    fn get_weight(&self, record: &Record) -> i64 {
        let addends = self.addends.iter().filter(|addend| addend.1.contains(&record.age));
        let is_selected = self.group.is_none_or(|group| group == record.group);
        if is_selected { addends.map(|addend| addend.0).sum() } else { 0 }
    }

    /// Applies `format_addend` to the name of each aggregate, and combines the results.
    fn format_sum(&self, format_addend: impl Fn(String) -> String) -> String {
        let addends = self.addends.iter().enumerate().map(|(index, &(sign, _))| {
            format!(" {} {}", if sign > 0 { '+' } else { '-' }, format_addend(format!("a{index}")))
        });
        format!("(0{})", String::from_iter(addends))
    }

    fn format_aggregates(&self, aggregate: &str) -> String {
        let columns = self.addends.iter().enumerate().map(|(index, (_, ages))| {
            let ages = Vec::from_iter(ages.iter().map(i64::to_string)).join(", ");
            format!("COALESCE({aggregate} FILTER (WHERE age IN ({ages})), 0) AS a{index}")
        });
        Vec::from_iter(columns).join(", ")
    }

    /// Returns a statement whose last value is a multiple of the combination.
    fn format_statement(&self, spelling: usize, condition: &str) -> String {
        let columns = self.format_aggregates(self.aggregate);
        let test = self.group.map_or("days_supply > 0".into(), |it| format!("days_supply = {it}"));
        let source = format!("FROM records WHERE {condition}");
        let totals = format!("(SELECT COUNT(*) AS n, {columns} {source} AND {test}) t");
        let groups =
            format!("(SELECT days_supply, COUNT(*) AS n, {columns} {source} GROUP BY 1) t");
        let pivot = |value: String| format!("CASE WHEN {test} THEN {value} ELSE 0 END");
        let sum = self.format_sum(|name| name);
        let window = self.format_sum(|name| format!("SUM({}) OVER ()", pivot(name)));
        match spelling {
            0 => format!("SELECT {columns}, {sum} {source} AND {test}"),
            1 => format!("SELECT {sum} FROM {totals}"),
            2 => {
                let columns = (0..self.addends.len()).map(|it| format!("100 * a{it} / n AS a{it}"));
                let columns = Vec::from_iter(columns).join(", ");
                format!("SELECT {sum} FROM (SELECT {columns} FROM {totals}) u")
            }
            3 => format!("SELECT SUM({}) FROM {groups}", pivot(sum)),
            4 => format!("SELECT AVG({sum}) FILTER (WHERE {test}) FROM {groups}"),
            5 => {
                let sum = self.format_sum(|name| format!("SUM({})", pivot(name)));
                format!("SELECT {sum} FROM {groups}")
            }
            6 => format!("SELECT {window} FROM {groups}"),
            7 => format!("SELECT AVG(w) FROM (SELECT {window} AS w FROM {groups}) u"),
            8 => format!(
                "SELECT SUM(w) FROM (SELECT {} / SUM(n) OVER () AS w FROM {groups}) u",
                pivot(sum)
            ),
            9 => {
                let others = format!("CASE WHEN NOT {test} THEN {sum} ELSE 0 END");
                format!("SELECT SUM({sum}) - SUM({others}) FROM {groups}")
            }
            10 => format!("SELECT STDDEV_POP({}) FROM {groups}", pivot(sum)),
            _ => format!(
                "SELECT {} FROM (SELECT patient_id, {} {source} AND {test} \
                 AND patient_id IS NOT NULL GROUP BY 1) t",
                self.format_sum(|name| format!("SUM({name})")),
                self.format_aggregates("COUNT(*)").replace("COALESCE(", "").replace(", 0)", ""),
            ),
        }
    }
}

#[test]
fn no_value_is_credited_with_more_patients_than_contribute_to_it() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut small_counts, mut shown_counts) = ([0; SPELLING_COUNT], [0; SPELLING_COUNT]);
    for case in 0..400 {
        let (records, has_key) = (generate_records(&mut rng, case % 4 > 0), case % 4 > 0);
        let owner = create_owner(&records, has_key);
        let combination = Combination::generate(&mut rng);
        let count_contributors = |is_sum: bool| {
            let contributors = (records.iter()).filter(|record| {
                combination.get_weight(record) != 0 && (!is_sum || record.cents != 0)
            });
            match has_key {
                true => BTreeSet::from_iter(contributors.map(|record| record.patient)).len(),
                false => contributors.count(),
            }
        };
        let condition = if case % 4 == 3 { "patient_id IS NOT NULL" } else { "age > 0" };
        for spelling in 0..SPELLING_COUNT - usize::from(!has_key) {
            let sql = combination.format_statement(spelling, condition);
            let contributor_count = count_contributors(sql.contains("dispense_amount"));
            for row in owner.list_masked_rows(&sql) {
                let value = row.cells.last().unwrap().to_float().unwrap_or(0.0);
                if value.abs() < 1e-9 || value.is_nan() {
                    continue;
                }
                let count = *row.record_counts.last().unwrap() as usize;
                assert!(
                    (1..=contributor_count).contains(&count),
                    "case {case}: {count} for {contributor_count} contributors to {value}: {sql}"
                );
                small_counts[spelling] += usize::from(contributor_count < 11);
                shown_counts[spelling] += usize::from(count >= 11);
            }
        }
    }
    let counts = [small_counts, shown_counts];
    assert!(counts.as_flattened().iter().all(|&count| count >= 10), "{counts:?}");
}

/// Each of 3 groups has 40 patients of age 30 and 20 of age 70, with 2 records each. The first 10 of
/// each age are in every group. A fourth group has one patient with 15 records.
fn create_clinic() -> Owner {
    let mut records = vec![Record { patient: 9_000, age: 50, group: 4, cents: 900 }; 15];
    for (group, (age, patient_count)) in (1..=3).flat_map(|it| [(it, (30, 40)), (it, (70, 20))]) {
        for index in 0..patient_count {
            let patient = age * 100 + index + if index < 10 { 0 } else { 100 * group };
            records.extend([Record { patient, age, group, cents: 100 * group }; 2]);
        }
    }
    records.sort_by_key(|record| record.patient);
    create_owner(&records, true)
}

const BY_GROUP: &str = "(SELECT days_supply AS k, COUNT(*) AS n, COUNT(*) FILTER (WHERE age > 60) AS old, \
    COUNT(*) FILTER (WHERE age < 40) AS young, SUM(dispense_amount) AS paid FROM records GROUP BY 1) t";

#[test]
fn ordinary_tables_mask_only_the_small_group() {
    let owner = create_clinic();
    for output in [
        "n",
        "100.0 * old / n",
        "100 - 100.0 * old / n",
        "n - old",
        "paid / n",
        "100.0 * n / SUM(n) OVER ()",
        "1 - n / SUM(n) OVER ()",
        "n - AVG(n) OVER ()",
        "old / n - AVG(old / n) OVER ()",
        "paid / n / (SUM(paid) OVER () / SUM(n) OVER ())",
        "CASE WHEN k < 4 THEN n - old ELSE n END",
    ] {
        let counts =
            owner.list_masking_counts(&format!("SELECT {output} FROM {BY_GROUP} ORDER BY k"));
        let are_shown = Vec::from_iter(counts.iter().map(|&count| count >= 11));
        assert_eq!(are_shown, [true, true, true, false], "{output}: {counts:?}");
    }
    for output in [
        "SUM(n)",
        "AVG(n)",
        "STDDEV(n)",
        "MAX(n)",
        "SUM(n) - SUM(old)",
        "100 - 100 * SUM(old) / SUM(n)",
        "SUM(CASE WHEN k = 1 THEN n ELSE 0 END)",
        "SUM(paid) / SUM(n)",
        "AVG(old / n)",
        "AVG(ROUND(100.0 * young / n, 1))",
        "STDDEV(old / NULLIF(n, 0))",
        "PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY old / NULLIF(n, 0))",
        "SUM(COALESCE(paid, 0))",
    ] {
        let counts = owner.list_masking_counts(&format!("SELECT {output} FROM {BY_GROUP}"));
        assert!(counts[0] >= 11, "{output}: {counts:?}");
    }
}

#[test]
fn statistics_of_a_patient_count_rest_on_the_patients_who_have_any() {
    let counts = "(SELECT patient_id, COUNT(*) FILTER (WHERE age = 50) AS rare, \
        COUNT(*) FILTER (WHERE age > 60) AS old FROM records WHERE patient_id IS NOT NULL GROUP BY 1) t";
    let outputs = "SUM(rare), AVG(rare), MAX(rare), STDDEV(rare), MIN(rare), SUM(old), AVG(old)";
    let actual = create_clinic().list_masking_counts(&format!("SELECT {outputs} FROM {counts}"));
    assert_eq!(actual, [1, 1, 1, 1, 141, 40, 40]);
}

#[test]
fn sum_rests_on_the_patients_whose_value_is_not_zero() {
    let owner = Owner::new([(50, 0); 40].into_iter().chain([(50, 900); 15]))
        .with_patient_keys((1..=40).chain([40; 15]));
    let outputs = "SUM(dispense_amount), AVG(dispense_amount), COUNT(dispense_amount), SUM(age), \
        SUM(dispense_amount) FILTER (WHERE dispense_amount < 5)";
    for clauses in ["", "WHERE patient_id IS NOT NULL", "HAVING COUNT(DISTINCT patient_id) > 0"] {
        let actual = owner.list_masking_counts(&format!("SELECT {outputs} FROM records {clauses}"));
        assert_eq!(actual, [1, 1, 40, 40, 40], "{clauses}");
    }
}

#[test]
fn mask_hides_a_sum_of_one_unkeyed_record_among_zeros() {
    let owner = Owner::new([(50, 0); 40].into_iter().chain([(50, 900)]));
    let outputs = "SUM(dispense_amount), AVG(dispense_amount), COUNT(dispense_amount), SUM(age)";
    let actual = owner.list_masking_counts(&format!("SELECT {outputs} FROM records"));
    assert_eq!(actual, [1, 1, 41, 41]);
}

#[test]
fn later_mask_hides_one_amount_among_zeros() {
    let create_owner = || Owner::new([(60, 0); 40].into_iter().chain([(60, 900)]));
    let outputs = "SUM(dispense_amount), AVG(dispense_amount), COUNT(dispense_amount), \
        SUM(age) FILTER (WHERE age > 0), SUM(dispense_amount) FILTER (WHERE dispense_amount < 5)";
    for (owner, clause) in [
        (create_owner(), ""),
        (create_owner().with_patient_keys(1..=41), "HAVING COUNT(DISTINCT patient_id) > 0"),
    ] {
        let sql = format!("SELECT {outputs}, SUM(age) FROM records {clause}");
        let counts = owner.evaluate(&sql).table.unwrap().rows.remove(0).record_counts;
        assert_eq!(counts[..5], [1, 1, 41, 41, 40], "{clause}");
        // No fewer ages can have that sum.
        assert!((11..41).contains(&counts[5]), "{clause}: {counts:?}");
    }
}

#[test]
fn dispersion_rests_on_the_patients_whose_value_is_not_zero() {
    let rows = (0..400).map(|index| (index % 2, 0)).chain([(1, 900); 15]);
    let keys = (0..400).map(|index| 1 + index / 10).chain([40; 15]);
    let outputs =
        "STDDEV(dispense_amount), VAR_POP(age), STDDEV(dispense_amount) FILTER (WHERE age = 0)";
    for (owner, clause, expected) in [
        (Owner::new(rows.clone()), "", [15, 215, 200]),
        (Owner::new(rows.clone()).with_patient_keys(keys.clone()), "", [1, 40, 40]),
        (
            Owner::new(rows).with_patient_keys(keys),
            "HAVING COUNT(DISTINCT patient_id) > 0",
            [1, 40, 40],
        ),
    ] {
        let sql = format!("SELECT {outputs} FROM records {clause}");
        assert_eq!(owner.list_masking_counts(&sql), expected, "{sql}");
    }
}

#[test]
fn shifted_zeros_hide_no_small_group() {
    let groups = "SELECT age, COUNT(*) AS n, SUM(dispense_amount) AS s, \
        AVG(dispense_amount) AS mean FROM records GROUP BY age";
    for output in [
        "SUM(s + 1)",
        "STDDEV_POP(s + 1)",
        "SUM(1 - mean)",
        "AVG(100 * (1 - mean))",
        "SUM(n - s)",
        "SUM((n - s) / n)",
        "SUM(CASE WHEN age > 0 THEN s + 1 END)",
    ] {
        for (amount, expected) in [(0, 1), (5, 41)] {
            let owner = Owner::new([(60, amount); 40].into_iter().chain([(70, 137)]));
            let sql = format!("SELECT {output} FROM ({groups}) t");
            assert_eq!(owner.list_masking_counts(&sql), [expected], "{sql}, amount {amount}");
        }
    }
}

#[test]
fn mask_hides_which_count_a_small_group_has() {
    let ages = [(20, 30), (30, 40), (40, 3)].into_iter();
    let owner = Owner::new(ages.flat_map(|(age, count)| vec![(age, 100); count]));
    let groups =
        "SELECT age, COUNT(*) AS n, SUM(dispense_amount) AS paid FROM records GROUP BY age";
    let is_masked = |sql: &str| (1..11).contains(&owner.list_masking_counts(sql)[0]);
    for count in 2..=10 {
        for sql in [
            format!("SELECT COUNT(*) FROM ({groups}) t WHERE n = {count}"),
            format!("SELECT SUM(n) FROM ({groups}) t WHERE {count} = n"),
            format!("SELECT COUNT(*) FROM ({groups}) t WHERE age = 40 AND n >= {count}"),
            format!("SELECT COUNT(*) FROM ({groups}) t WHERE n < {count}"),
            format!("SELECT COUNT(*) FROM ({groups}) t WHERE paid > 100 * {count}"),
            format!("SELECT SUM(n) FROM ({groups}) t WHERE age = 20 OR n = {count}"),
            format!("SELECT COUNT(*) FILTER (WHERE n = {count}) FROM ({groups}) t"),
            format!("SELECT COUNT(*) FROM ({groups} HAVING COUNT(*) = {count}) t"),
            format!("SELECT COUNT(*) FROM (SELECT n FROM ({groups}) t WHERE n = {count}) u"),
            format!("SELECT COUNT(NULLIF(n, {count})) FROM ({groups}) t WHERE age = 40"),
            format!("SELECT COUNT(NULLIF(n, {count})) FROM ({groups}) t"),
            format!(
                "SELECT COUNT(*) FROM (SELECT SUM(n) FILTER (WHERE n = {count}) AS s \
                 FROM ({groups}) t) u WHERE s < 11"
            ),
            format!(
                "SELECT COUNT(*) FROM (SELECT SUM(n) AS s FROM ({groups}) t WHERE n <> {count}) u \
                 WHERE s < 71"
            ),
            format!("SELECT COUNT(*) FROM ({groups}) t WHERE n <> {count}"),
            format!("SELECT COUNT(*) FROM ({groups}) t WHERE n = {count} OR n = 40"),
            format!("SELECT SUM(n) FROM ({groups} HAVING COUNT(*) >= {count}) t"),
            format!("SELECT SUM(CASE WHEN n = {count} THEN 1 ELSE 0 END) FROM ({groups}) t"),
            format!("SELECT MAX(CASE WHEN n = {count} THEN 1 ELSE 0 END) FROM ({groups}) t"),
            format!("SELECT AVG(1 + CASE WHEN n >= {count} THEN 1 ELSE 2 END) FROM ({groups}) t"),
            format!(
                "SELECT SUM(CASE WHEN n = {count} THEN 1 ELSE 0 END) OVER () FROM ({groups}) t"
            ),
            format!(
                "SELECT SUM(hit) FROM (SELECT age, CASE WHEN COUNT(*) = {count} THEN 1 ELSE 0 END \
                 AS hit FROM records GROUP BY age) t"
            ),
        ] {
            assert!(is_masked(&sql), "{sql}");
        }
    }
    for condition in
        ["n = 11", "n > 10", "n >= 100", "n < 35", "age = 20 AND n = 4", "age = 99", "n = 0"]
    {
        let sql = format!("SELECT COUNT(*) FROM ({groups}) t WHERE {condition}");
        assert!(!is_masked(&sql), "{sql}");
    }
    let sql = format!("SELECT SUM(CASE WHEN n > 10 THEN n ELSE 0 END) FROM ({groups}) t");
    assert!(!is_masked(&sql), "{sql}");
}

#[test]
fn test_of_a_small_group_masks_no_other_outer_group() {
    let owner = Owner::new([(20, 100); 30].into_iter().chain([(40, 100); 3]));
    let groups = "SELECT age, COUNT(*) AS n FROM records GROUP BY age";
    for (sql, expected) in [
        (format!("SELECT SUM(n) FROM ({groups}) t WHERE n > 1 GROUP BY age"), &[30, 3][..]),
        (format!("SELECT SUM(n) FROM ({groups} HAVING n > 5) t GROUP BY age"), &[30]),
        (format!("SELECT SUM(n) OVER (PARTITION BY age) FROM ({groups}) t WHERE n > 5"), &[30]),
        (format!("SELECT SUM(n) FROM ({groups} HAVING n > 1) t WHERE age = 20"), &[30]),
        (format!("SELECT SUM(n) FROM ({groups}) t WHERE n > 5 GROUP BY age > 0"), &[6]),
    ] {
        assert_eq!(owner.list_masking_counts(&sql), expected, "{sql}");
    }
}

#[test]
fn mask_hides_a_count_that_an_outer_key_tests() {
    let owner = Owner::new([(20, 100); 30].into_iter().chain([(40, 100); 3]));
    let [wrong_guess, right_guess] = [2, 3].map(|count| {
        let rows = owner.list_masked_rows(&format!(
            "SELECT hit, COUNT(*) FROM (SELECT CASE WHEN COUNT(*) = {count} THEN 1 ELSE 0 END AS hit \
             FROM records GROUP BY age) t GROUP BY hit"
        ));
        rows.iter().filter(|row| !(1..11).contains(&row.selection_count)).count()
    });
    assert_eq!(wrong_guess, right_guess);
}

#[test]
fn mask_hides_a_count_that_arithmetic_tests() {
    let owner = Owner::new([(20, 100); 30].into_iter().chain([(40, 100); 3]));
    let [wrong_guess, right_guess] = [2, 3].map(|count| {
        let sql = format!(
            "SELECT SUM(ROUND(1 / (1 + 9 * (n - {count}) * (n - {count})))) \
             FROM (SELECT COUNT(*) AS n FROM records GROUP BY age) t"
        );
        owner.list_masking_counts(&sql)[0] < 11
    });
    assert_eq!(wrong_guess, right_guess);
}

#[test]
fn row_that_a_condition_selects_rests_on_the_tested_values() {
    let owner = create_clinic();
    let list_counts = |sql: &str, get_count: fn(&ResultRow) -> u64| {
        Vec::from_iter(owner.list_masked_rows(sql).iter().map(get_count))
    };
    for (condition, expected) in [
        ("n = 15", &[1][..]),
        ("n > 14", &[60, 60, 60, 1]),
        ("n > 0", &[0; 4]),
        ("n >= 1", &[0; 4]),
        ("n - 15 = 0", &[1]),
        ("CASE WHEN n = 15 THEN 1 ELSE 0 END > 0", &[1]),
        ("k = 4 OR n = 15", &[0]),
        ("k = 4 AND n = 15", &[1]),
    ] {
        let having = format!(
            "SELECT days_supply AS k, COUNT(*) AS n FROM records GROUP BY 1 HAVING {condition}"
        );
        for sql in [
            format!("SELECT k FROM ({having}) t GROUP BY k"),
            format!("SELECT k FROM {BY_GROUP} WHERE {condition}"),
            having,
        ] {
            assert_eq!(list_counts(&sql, |row| row.selection_count), expected, "{sql}");
        }
    }
    for output in [
        "COUNT(*) FILTER (WHERE n = 15)",
        "MIN(k) FILTER (WHERE n = 15)",
        "COUNT(CASE WHEN n = 15 THEN 1 END)",
    ] {
        assert_eq!(owner.list_masking_counts(&format!("SELECT {output} FROM {BY_GROUP}")), [1]);
    }
    let sql =
        format!("SELECT k FROM {BY_GROUP} GROUP BY k HAVING COUNT(*) FILTER (WHERE n = 15) > 0");
    assert_eq!(list_counts(&sql, |row| row.selection_count), [1]);
    for (output, expected) in [
        ("MIN(k)", &[60][..]),
        ("MAX(k)", &[1]),
        ("MAX(k) OVER ()", &[1; 4]),
        ("MAX(CASE WHEN n > 0 THEN k END)", &[1]),
        ("MAX(k - 4)", &[1]),
        ("SUM(CASE WHEN k = 4 THEN 1 ELSE 0 END)", &[0]),
    ] {
        assert_eq!(
            list_counts(&format!("SELECT {output} FROM {BY_GROUP}"), |row| row.group_count),
            expected
        );
    }
    for sql in [
        "SELECT days_supply FROM records GROUP BY 1".into(),
        "SELECT days_supply, COUNT(DISTINCT patient_id) FROM records GROUP BY 1".into(),
        format!("SELECT k, SUM(old) FROM {BY_GROUP} GROUP BY k"),
    ] {
        assert_eq!(list_counts(&sql, |row| row.group_count), [60, 60, 60, 1], "{sql}");
    }
}

#[test]
fn statement_that_has_not_counted_its_patients_can_rest_on_one() {
    let sql = "SELECT COUNT(*), COUNT(*) FILTER (WHERE age = 99) FROM records";
    assert_eq!(create_clinic().evaluate(sql).table.unwrap().rows[0].record_counts, [1, 0]);
}

#[test]
fn each_record_without_a_key_is_one_patient() {
    let keys = [vfq_rows::NULL_INTEGER; 30].into_iter().chain([1; 5]);
    let owner = Owner::new([(50, 100); 35]).with_patient_keys(keys);
    assert_eq!(owner.list_masking_counts("SELECT COUNT(*) FROM records"), [31]);
    let sql = "SELECT COUNT(*), COUNT(DISTINCT patient_id) FROM records";
    assert_eq!(owner.list_masking_counts(sql), [31, 1]);
    let cohort = "SELECT COUNT(*) FROM (SELECT patient_id FROM records GROUP BY 1) t";
    let message = owner.find_error(cohort).to_string();
    assert!(!message.contains(|character: char| character.is_ascii_digit()), "{message}");
}

#[test]
fn cohort_cannot_isolate_a_day_with_two_bounds_or_a_bound_and_a_group() {
    let owner = create_clinic();
    let dates = "(SELECT patient_id, MIN(service_date) FILTER (WHERE drug_code LIKE 'A10%') AS a, \
        MIN(service_date) FILTER (WHERE diagnosis_code LIKE 'N17%') AS b \
        FROM records WHERE patient_id IS NOT NULL GROUP BY patient_id) t";
    let by_month = "GROUP BY DATE_TRUNC('month', a)";
    for (clauses, expected) in [
        ("b BETWEEN a + 3 AND a + 3".into(), Some("not 1")),
        ("b > a + 10 AND b < a + 14".into(), Some("not 3")),
        ("b BETWEEN a + 3 AND a + 9".into(), None),
        (format!("a >= '2024-03-31' {by_month}"), Some("single day")),
        (format!("a <= '2024-03-01' {by_month}"), Some("single day")),
        (format!("a BETWEEN '2024-03-01' AND '2024-12-31' {by_month}"), None),
        (format!("a IS NOT NULL AND b >= '2024-03-31' {by_month}"), None),
    ] as [(String, _); _]
    {
        let result =
            owner.check_statement(&format!("SELECT COUNT(*) FROM {dates} WHERE {clauses}"));
        match (result, expected) {
            (Err(error), Some(expected)) => assert!(error.contains(expected), "{clauses}: {error}"),
            (result, expected) => assert_eq!((result, expected), (Ok(()), None), "{clauses}"),
        }
    }
}

#[test]
#[should_panic(expected = "Overflow")]
fn known_issue_overflow_of_a_masked_count_is_no_error() {
    for count in [2, 3] {
        let owner = Owner::new(vec![(40, 100); count]);
        let counts =
            owner.list_masking_counts("SELECT CAST(1e9 * COUNT(*) AS INTEGER) FROM records");
        assert_eq!(counts, [count as u64]);
    }
}
