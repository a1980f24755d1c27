//! What an outer `SELECT` refuses, masks and asks of owners. The CLI's tests compare it with DuckDB.

use vfq_plan::query::Term;
use vfq_plan::{Plan, Resolution, bind_plan};
use vfq_sql::parse_query;

use crate::evaluation::{Owner, format_rows};
use crate::network::Network;

const BY_AGE: &str =
    "(SELECT age, COUNT(*) AS n, SUM(dispense_amount) AS total FROM records GROUP BY age)";

/// 3 records of age 20, 40 of age 30 and 100 of age 40.
fn create_owner() -> Owner {
    Owner::new(
        [(20, 3), (30, 40), (40, 100)].into_iter().flat_map(|(age, count)| vec![(age, 50); count]),
    )
}

fn list_record_counts(sql: &str) -> Vec<Vec<u64>> {
    let rows = create_owner().list_masked_rows(sql);
    rows.into_iter().map(|row| row.record_counts).collect()
}

#[test]
fn names_each_unsupported_construct() {
    let network = Network::new(1);
    for (sql, expected) in [
        ("SELECT age, SUM(n) FROM $", "age must be in the outer GROUP BY"),
        ("SELECT SUM(n) OVER () FROM $ GROUP BY age", "n must be in the outer GROUP BY"),
        ("SELECT SUM(n) AS n FROM $ HAVING n > 1", "n must be in the outer GROUP BY"),
        ("SELECT n FROM $ WHERE SUM(n) > 1", "an aggregate cannot be in WHERE"),
        ("SELECT SUM(n) FROM $ GROUP BY 1", "an aggregate cannot be in WHERE"),
        ("SELECT MAX(SUM(n)) FROM $", "an aggregate cannot be in WHERE"),
        ("SELECT n FROM $ WHERE n > AVG(n) OVER ()", "window"),
        ("SELECT SUM(SUM(n) OVER ()) OVER () FROM $", "window"),
        ("SELECT SUM(n) OVER (ORDER BY age) FROM $", "without ORDER BY"),
        ("SELECT RANK() OVER () FROM $", "RANK"),
        ("SELECT SUM(DISTINCT n) FROM $", "DISTINCT"),
        ("SELECT PERCENTILE_CONT(0.1) WITHIN GROUP (ORDER BY n DESC) FROM $", "ascending"),
        ("SELECT days_supply FROM $", "no column days_supply"),
        ("SELECT * EXCLUDE (n) FROM $", "modifier"),
        ("SELECT * FROM $ AS t (a, b, c)", "column names"),
        ("SELECT * FROM $ a JOIN $ b USING (age)", "JOIN"),
        ("SELECT * FROM (SELECT COUNT(*) AS n, SUM(age) AS N FROM records)", "two columns"),
        ("SELECT COUNT(*) FROM (SELECT * FROM records)", "row selection"),
        ("WITH a AS $, b AS $ SELECT * FROM b", "WITH defines a"),
        ("WITH a AS $, b AS $ SELECT * FROM a", "the last table that WITH defines"),
        ("WITH RECURSIVE a AS $ SELECT * FROM a", "RECURSIVE"),
        ("SELECT SUM(COUNT(*)) OVER () AS t FROM records GROUP BY sex HAVING t > 1", "window"),
        ("SELECT SUM(SUM(COUNT(*)) OVER ()) FROM records GROUP BY sex", "window"),
        ("SELECT SUM(age) OVER () FROM records GROUP BY sex", "must be in GROUP BY"),
        (
            "SELECT * FROM (SELECT payer, COUNT(*) FROM records GROUP BY 1) WHERE payer = 'private'",
            "private",
        ),
        (
            &format!("{}${}", "SELECT * FROM (".repeat(8), ")".repeat(8)).replace("($)", "$"),
            "more than 8",
        ),
    ] {
        let error = parse_query(&sql.replace('$', BY_AGE), network.schema()).unwrap_err();
        assert!(error.message.contains(expected), "{sql}: {error}");
    }
}

#[test]
fn literal_is_normalized_like_the_column_that_it_is_compared_with() {
    let network = Network::new(1);
    let parse_filter = |code| {
        let subquery = "SELECT diagnosis_code AS code FROM records GROUP BY 1";
        let sql =
            format!("SELECT * FROM (SELECT MAX(code) AS c FROM ({subquery})) WHERE c = '{code}'");
        network.parse_query(&sql).outer_selects.remove(1).filter
    };
    assert_eq!(parse_filter("e119"), parse_filter("E11.9"));
    let sql =
        "SELECT * FROM (SELECT owner_region FROM records GROUP BY 1) WHERE owner_region = 'wst'";
    assert!(network.plan_query(sql).unwrap_err().to_string().contains("wst"));
}

#[test]
fn changes_no_scan_and_every_inner_row_decides() {
    let (network, owner) = (Network::new(1), create_owner());
    let outer_sql = format!("SELECT n FROM {BY_AGE} WHERE n > 50 LIMIT 1");
    let [outer, inner] = [&outer_sql, &BY_AGE[1..BY_AGE.len() - 1]].map(|sql| {
        let plan = bind_plan(&network.parse_query(sql), &Plan::OnDemand, network.registry.state());
        (plan.unwrap().row_scans, owner.evaluate(sql).cell_indexes)
    });
    assert_eq!(outer, inner);
    assert_eq!(format_rows(&owner.evaluate(&outer_sql)), ["100"]);
}

#[test]
fn value_rests_on_the_records_of_the_cells_that_it_shows() {
    assert_eq!(
        list_record_counts(&format!(
            "SELECT MIN(n), MEDIAN(n), SUM(total), COUNT(*) FROM {BY_AGE}"
        )),
        [[3, 40, 143, 0]]
    );
    let sql = "SELECT age, COUNT(*) / SUM(COUNT(*)) OVER () FROM records GROUP BY age";
    assert_eq!(list_record_counts(sql), [[0, 3], [0, 40], [0, 100]]);
    let counts = "(SELECT COUNT(*) AS a, COUNT(*) FILTER (WHERE age > 20) AS b FROM records)";
    let sql = format!("SELECT a - b, -b + a, 1 - b / a, a + b, b / a FROM {counts}");
    assert_eq!(list_record_counts(&sql), [[3, 3, 3, 140, 140]]);
    let table = create_owner().evaluate(&format!("SELECT age, n, n + 1 FROM {BY_AGE}")).table;
    let terms = Vec::from_iter(table.unwrap().columns.into_iter().map(|column| column.term));
    assert!(matches!(terms[..], [Term::Key(0), Term::CountRows, Term::Column { .. }]));
}

#[test]
fn no_resolution_changes_a_dispersion() {
    let owner = Owner::new([(0, 100), (0, 300), (0, 300), (0, 500)]);
    let plan = Plan::Refined(vec![Resolution::Ranges([0, 1_000].into())]);
    let sql = "SELECT VAR_POP(dispense_amount), STDDEV(age) FILTER (WHERE age > 0) FROM records";
    assert_eq!(format_rows(&owner.evaluate(sql)), ["2 NULL"]);
    let (evaluation, _) = owner.search_result("SELECT VAR_POP(dispense_amount) FROM records", plan);
    assert_eq!(format_rows(&evaluation), ["2"]);
}

#[test]
fn normalizes_a_literal_that_is_compared_with_a_formula_on_a_code() {
    let parse_condition = |condition: &str| {
        let inner = "SELECT diagnosis_code AS code, sex FROM records GROUP BY 1, 2";
        let sql = format!("SELECT COUNT(*) FROM ({inner}) t WHERE {condition}");
        parse_query(&sql, Network::new(1).schema())
    };
    for (formula, literal, stored) in [
        ("LEFT(code, 3)", "e11", "E11"),
        ("LEFT(LEFT(code, 7), 5)", "E119", "E11.9"),
        ("COALESCE(code, 'none')", "e119", "E11.9"),
        ("NULLIF(code, 'I10')", "e119", "E11.9"),
        ("COALESCE(sex, 'none')", "f", "F"),
    ] {
        let [actual, expected] = [literal, stored]
            .map(|text| parse_condition(&format!("{formula} = '{text}'")).unwrap());
        assert_eq!(actual.outer_selects, expected.outer_selects, "{formula}");
        assert!(actual.has_normalized_formula_test && !expected.has_normalized_formula_test);
    }
    parse_condition("LEFT(code, 3) = 'E11.9'").unwrap_err();
    assert!(
        !parse_condition("COALESCE(code, 'none') = 'none'").unwrap().has_normalized_formula_test
    );
}

#[test]
fn interpolates_decimals_exactly() {
    let owner = Owner::new([(1, 1_000), (2, 1_000), (3, 3_000)]);
    let inner = "SELECT SUM(dispense_amount) AS amount FROM records GROUP BY age";
    for sql in [
        "SELECT QUANTILE_CONT(dispense_amount, 0.95) FROM records".to_owned(),
        format!("SELECT QUANTILE_CONT(amount, 0.95) FROM ({inner}) t"),
    ] {
        assert_eq!(format_rows(&owner.evaluate(&sql)), ["28.00"], "{sql}");
    }
}
