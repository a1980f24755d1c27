//! Two data sets that differ only within a small group look alike through a mask, except in
//! statistics that large groups also decide.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::DAYS_SUPPLY;

use crate::evaluation::Owner;

const THRESHOLD: u64 = 11;
/// The group with `k = 4` is the small one.
const GROUPS: &str = "SELECT days_supply AS k, COUNT(*) AS n, SUM(dispense_amount) AS paid, \
    AVG(dispense_amount) AS mean, MAX(dispense_amount) AS top FROM records GROUP BY 1";
/// The record count and the first amount in cents of each version of the small group.
const SMALL_GROUPS: [(i64, i64); 3] = [(3, 13_700), (4, 900), (7, 41_100)];
const PLAIN_VALUES: [&str; 7] =
    ["n", "paid", "mean", "top", "paid / n", "n * mean", "ROUND(mean, 1)"];
/// Formulas that single out the small group or one of its values.
const PROBES: [&str; 10] = [
    "CASE WHEN n = 3 THEN 1 ELSE 0 END",
    "CASE WHEN paid > 1000 THEN n ELSE 2 * n END",
    "ROUND(1 / (1 + 9 * (n - 3) * (n - 3)))",
    "ROUND(n / 7) - ROUND((n - 1) / 7)",
    "CAST((n + 1) / 4 AS INTEGER)",
    "1 / n",
    "n * n",
    "mean / top",
    "CASE WHEN k = 4 THEN 1000000 * n ELSE n END",
    "mean * k",
];

/// The cells of each row that is not omitted. A masked cell is `None`.
type View = Vec<Vec<Option<String>>>;

/// `groups` has the record count and the first amount of each large group, and then of the small one.
fn create_owner(groups: &[(i64, i64)], has_patient_key: bool) -> Owner {
    let keys = (5 - groups.len() as i64)..;
    let records = keys
        .zip(groups)
        .flat_map(|(key, &(count, cents))| (0..count).map(move |index| (key, cents + 37 * index)));
    let records = Vec::from_iter(records);
    let owner = Owner::new(records.iter().map(|record| (50, record.1)))
        .with_column(DAYS_SUPPLY, records.iter().map(|record| record.0));
    if has_patient_key { owner.with_patient_keys(1..=records.len() as i64) } else { owner }
}

fn build_view(owner: &Owner, sql: &str) -> View {
    let is_shown = |count| !(1..THRESHOLD).contains(&count);
    let format_number =
        |number: f64| format!("{:.7e}", if number.abs() < 1e-7 { 0.0 } else { number });
    let rows = owner.list_masked_rows(sql).into_iter().filter(|row| is_shown(row.selection_count));
    let rows = rows.map(|row| {
        let cells = row.cells.iter().zip(row.record_counts).map(|(cell, count)| {
            is_shown(count).then(|| cell.to_float().map_or(cell.to_string(), format_number))
        });
        cells.collect()
    });
    rows.collect()
}

/// Calls `check_views` with each statement's view for each of [`SMALL_GROUPS`], and with its view for
/// the first of them and other large groups.
fn compare_views(statements: &[String], mut check_views: impl FnMut(&str, [View; 3], View)) {
    let large_groups =
        [[(31, 2_000), (43, 3_100), (59, 2_300)], [(37, 2_900), (47, 1_700), (53, 5_300)]];
    for (large_count, has_key) in [(1, false), (1, true), (3, false), (3, true)] {
        let create = |large_index: usize, small| {
            create_owner(&[&large_groups[large_index][..large_count], &[small]].concat(), has_key)
        };
        let (owners, other) = (SMALL_GROUPS.map(|it| create(0, it)), create(1, SMALL_GROUPS[0]));
        for sql in statements {
            check_views(
                sql,
                owners.each_ref().map(|it| build_view(it, sql)),
                build_view(&other, sql),
            );
        }
    }
}

#[test]
fn no_probe_of_a_small_group_changes_what_a_mask_shows() {
    let mut statements = Vec::new();
    for probe in PROBES {
        let rows = format!("(SELECT k, n, {probe} AS x FROM ({GROUPS}) t) u");
        for statistic in ["SUM", "AVG", "STDDEV_POP", "MAX", "MIN", "MEDIAN"] {
            statements.push(format!("SELECT {statistic}(x) FROM {rows}"));
        }
        statements.extend([
            format!("SELECT k, SUM(x) OVER () FROM {rows}"),
            format!("SELECT COUNT(DISTINCT x) FROM {rows}"),
            format!("SELECT SUM(s) FROM (SELECT SUM(x) AS s FROM {rows} GROUP BY k > 1) v"),
            format!("SELECT COUNT(*) FROM {rows} WHERE x > 0.5"),
            format!("SELECT x, COUNT(*) FROM {rows} GROUP BY x"),
        ]);
    }
    for test in
        ["n = 3", "n <> 3", "n < 4", "n = 3 OR k = 3", "n IN (3, 31)", "mean > 100", "top < 30"]
    {
        let flags =
            format!("(SELECT k, n, CASE WHEN {test} THEN 1 ELSE 0 END AS x FROM ({GROUPS}) t) u");
        let counts = format!("(SELECT x, COUNT(*) AS c FROM {flags} GROUP BY x) v");
        statements.extend([
            format!("SELECT x, COUNT(*), SUM(n) FROM {flags} GROUP BY x"),
            format!("SELECT k, x, SUM(n) FROM {flags} WHERE k < 4 GROUP BY k, x"),
            format!("SELECT k, COUNT(*) OVER (PARTITION BY x) FROM {flags}"),
            format!("SELECT k, SUM(n) OVER (PARTITION BY {test}) FROM ({GROUPS}) t"),
            format!("SELECT COUNT(*) FROM {counts}"),
            format!("SELECT COUNT(*) FROM {counts} WHERE x = 1"),
            format!("SELECT MAX(x) FROM {counts}"),
            format!("SELECT k > 2, COUNT(*) FROM ({GROUPS}) t WHERE {test} GROUP BY 1"),
            format!("SELECT k, SUM(n) FROM ({GROUPS} HAVING {test}) t GROUP BY k"),
            format!("SELECT k, COUNT(*) OVER (PARTITION BY k > 2) FROM ({GROUPS} HAVING {test}) t"),
            format!("SELECT COUNT(*) FROM (SELECT k FROM ({GROUPS} HAVING {test}) t GROUP BY k) u"),
            format!(
                "SELECT SUM(n) FROM ({GROUPS} HAVING {test} ORDER BY k DESC LIMIT 1) t WHERE k < 4"
            ),
            format!(
                "SELECT SUM(n) FROM (SELECT k, n FROM ({GROUPS}) t WHERE {test} \
                 ORDER BY k DESC LIMIT 1) u WHERE k < 4"
            ),
        ]);
    }
    let mut shown_count = 0;
    compare_views(&statements, |sql, views, _| {
        assert!(views.iter().all(|view| *view == views[0]), "{sql}: {views:?}");
        shown_count += views[0].iter().flatten().flatten().count();
    });
    assert!(shown_count > statements.len(), "{shown_count}");
}

/// Returns a sum or difference of windows and of values of the row.
fn generate_combination(rng: &mut ChaCha8Rng) -> String {
    let common_value = *PLAIN_VALUES.choose(rng).unwrap();
    let addends = (0..rng.random_range(1..4)).map(|index| {
        let value =
            if rng.random_bool(0.8) { common_value } else { PLAIN_VALUES.choose(rng).unwrap() };
        let addend = match rng.random_range(0..if index == 0 { 3 } else { 8 }) {
            0 | 1 => format!("SUM({value}) OVER ()"),
            2 => format!("COUNT(*) OVER () * AVG({value}) OVER ()"),
            3 => format!("SUM({value}) FILTER (WHERE k < 4) OVER ()"),
            4 => format!("SUM(CASE WHEN k < 4 THEN {value} ELSE 0 END) OVER ()"),
            5 => format!("MAX({value}) FILTER (WHERE k = 3) OVER ()"),
            6 => format!("2 * STDDEV_POP({value}) OVER ()"),
            _ => value.to_owned(),
        };
        format!(" {} {addend}", if index == 0 || rng.random_bool(0.2) { '+' } else { '-' })
    });
    format!("0{}", String::from_iter(addends))
}

#[test]
fn shown_value_that_a_small_group_changes_also_depends_on_large_groups() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let statements = (0..150).map(|_| {
        let rows = format!("SELECT k, {} AS x FROM ({GROUPS}) t", generate_combination(&mut rng));
        match rng.random_range(0..4) {
            0 => format!("SELECT AVG(x), MAX(x), SUM(x) FILTER (WHERE k = 3) FROM ({rows}) u"),
            _ => rows,
        }
    });
    let leave_one_out = "(SUM(mean) OVER () - mean) / (COUNT(*) OVER () - 1)";
    let statements =
        Vec::from_iter(statements.chain([format!("SELECT {leave_one_out} FROM ({GROUPS}) t")]));
    let mut changed_count = 0;
    compare_views(&statements, |sql, [first, others @ ..], with_other_large_groups| {
        for view in others {
            let cells = first.concat().into_iter().zip(view.concat());
            for ((cell, changed), control) in cells.zip(with_other_large_groups.concat()) {
                if cell.is_some() && changed.is_some() && cell != changed {
                    assert_ne!(cell, control, "{sql}");
                    changed_count += 1;
                }
            }
        }
    });
    assert!(changed_count > statements.len(), "{changed_count}");
}
