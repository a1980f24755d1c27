//! Which contributions need a row proof.

use super::*;

#[tokio::test]
async fn proves_a_count_exactly_if_it_exceeds_both_the_floor_and_the_share() {
    // The others have 1,900 such rows, of which 6% are 114, and owner 7 has 100.
    for (sql, code, count, expected) in [
        (COUNT_CHOLERA, "A00.0", 25, false),
        (COUNT_CHOLERA, "A00.0", 26, true),
        (COUNT_DIABETES, "E11.9", 13, false),
        (COUNT_DIABETES, "E11.9", 15, true),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, code.into(), count);
        assert_eq!(
            is_false_value_rejected(&network, sql).await,
            expected,
            "{count} rows of {code}"
        );
    }
}

#[tokio::test]
async fn applies_the_rule_to_returned_cells_and_to_the_total() {
    for (clauses, expected) in [
        ("GROUP BY diagnosis_code", true),
        ("GROUP BY diagnosis_code ORDER BY 1 DESC LIMIT 3", false),
        ("GROUP BY diagnosis_code HAVING COUNT(*) < 100", true),
        ("WHERE diagnosis_code = 'A00.0' GROUP BY sex", true),
    ] {
        // A rejected lie suspends the owner, so each case needs its own network.
        let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
        let sql = format!("SELECT COUNT(*) FROM records {clauses}");
        assert_eq!(is_false_value_rejected(&network, &sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn table_by_owner_bounds_totals_over_owners_and_with_a_limit_each_row() {
    let by_owner = "WHERE diagnosis_code = 'E11.9' GROUP BY owner_id";
    for (code, count, clauses, expected_proof_count) in [
        ("E11.9", 13, by_owner, 0),
        ("E11.9", 15, by_owner, 1),
        ("A00.0", 40, "GROUP BY owner_id, diagnosis_code", 2),
        // The total of the returned rows is that of the liar alone.
        ("E11.9", 10, &format!("{by_owner} HAVING COUNT(*) > 105"), 1),
        ("E11.9", 10, &format!("{by_owner} LIMIT 99"), OWNER_COUNT as usize),
        ("E11.9", 10, &format!("{by_owner} ORDER BY 1 OFFSET 1"), OWNER_COUNT as usize),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, code.into(), count);
        let sql = format!("SELECT COUNT(*) FROM records {clauses}");
        let answer = network.connect().await.query(&sql, &require_share(SHARE)).await.unwrap();
        let is_rejected = list_exclusions(&answer) == ["7 cross_check_failed"];
        assert_eq!(is_rejected, expected_proof_count > 0, "{sql}");
        assert_eq!(answer.stats.row_proof_count, expected_proof_count, "{sql}");
    }
}

#[tokio::test]
async fn marks_each_unproved_row_of_a_table_by_owner_and_prints_no_bound_for_it() {
    let network = MockNetwork::start();
    let get_row_count = |owner| if owner == 2 { 2 * ROW_COUNT } else { ROW_COUNT };
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, get_row_count(owner)));
    let session = network.connect().await;
    let build_report = async |sql| {
        build_reports(&session.query(sql, &require_share(SHARE)).await.unwrap(), None).remove(0)
    };
    let report = build_report("SELECT COUNT(*) FROM records GROUP BY owner_id").await;
    let table = report.table.as_ref().unwrap();
    let indexes = table.claimed_rows.iter().map(|&index| index as u32);
    assert!(indexes.eq((0..OWNER_COUNT).filter(|&owner| owner != 2)));
    let table = table.format_table();
    let marks = table.lines().skip(2).map(|line| line.contains("own claim"));
    assert!(marks.eq((0..OWNER_COUNT).map(|owner| owner != 2)), "{table}");
    let summary = report.format_summary();
    assert!(summary.contains("25 records to a total over owners\n"), "{summary}");
    assert!(summary.contains("own claim: 0-1, 3-19\n"), "{summary}");

    // No row is marked, but an owner may have removed its own by adding more than the share.
    let sql = "SELECT COUNT(*) FROM records GROUP BY owner_id HAVING COUNT(*) < 2";
    let summary = build_report(sql).await.format_summary();
    assert!(summary.ends_with("25 records to a total over owners\n"), "{summary}");

    let sql = "SELECT MEDIAN(n) FROM (SELECT COUNT(*) AS n FROM records GROUP BY owner_id)";
    let report = build_report(sql).await;
    assert_eq!(report.table.as_ref().unwrap().claimed_rows, [0]);
    assert!(report.format_summary().contains("no bound applies to the result"));

    let report = build_report("SELECT COUNT(*) FROM records GROUP BY sex").await;
    assert!(report.table.as_ref().unwrap().claimed_rows.is_empty());
    assert!(report.format_summary().ends_with("25 records to a value\n"));
}

#[tokio::test]
async fn proves_a_false_value_that_may_have_dropped_its_row() {
    let recode = || (DIAGNOSIS_CODE, Value::from("E11.9"), 100);
    let (lower_sum, raise_sum) =
        (|| (DAYS_SUPPLY, Value::from(-9_999), 1), || (DAYS_SUPPLY, Value::from(9_999), 1));
    for ((attribute, value, count), clauses, expected) in [
        (recode(), "HAVING COUNT(*) <= 2000", true),
        (recode(), "HAVING COUNT(*) BETWEEN 1000 AND 2000", true),
        (recode(), "HAVING COUNT(*) > 2100", false),
        (recode(), "HAVING COUNT(*) <= 2000 AND diagnosis_code <> 'E11.9'", false),
        (recode(), "HAVING 4000 - COUNT(*) >= 2000", true),
        (recode(), "ORDER BY COUNT(*) LIMIT 2", true),
        (recode(), "ORDER BY COUNT(*) DESC LIMIT 1 OFFSET 1", true),
        (recode(), "ORDER BY diagnosis_code DESC LIMIT 1", false),
        (lower_sum(), "ORDER BY ROUND(SUM(days_supply), -3) DESC, sex DESC LIMIT 1", true),
        (lower_sum(), "ORDER BY ROUND(SUM(days_supply), -3) DESC, sex LIMIT 1", false),
        (lower_sum(), "HAVING ROUND(SUM(days_supply), -1) > 1000", true),
        (lower_sum(), "HAVING ROUND(SUM(days_supply), -1) > 100000", false),
        (raise_sum(), "ORDER BY SUM(days_supply) LIMIT 1", true),
        (raise_sum(), "ORDER BY AVG(days_supply) LIMIT 1", true),
        (raise_sum(), "HAVING SUM(days_supply) + COUNT(*) < 0", false),
    ] {
        let network = start_with_false_value(attribute, value, count);
        let key = if attribute == DAYS_SUPPLY { "sex" } else { "diagnosis_code" };
        let sql = format!("SELECT COUNT(*) FROM records GROUP BY {key} {clauses}");
        assert_eq!(is_false_value_rejected(&network, &sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn proves_a_single_record_whose_extreme_drops_a_row() {
    for (clauses, expected) in [
        ("HAVING MAX(diagnosis_code) < 'Z00'", true),
        ("HAVING MAX(diagnosis_code) > 'Z99.1'", false),
        ("HAVING COUNT(*) < 10", false),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, "Z99.0".into(), 1);
        let sql = format!("SELECT MAX(diagnosis_code) FROM records {clauses}");
        assert_eq!(is_false_value_rejected(&network, &sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn proves_a_single_record_that_sets_an_extreme() {
    for (code, function, expected) in [
        ("A00.0", "MIN", true),
        ("Z99.0", "MAX", true),
        ("A00.0", "MAX", false),
        ("A00.0", "MEDIAN", false),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, code.into(), 1);
        let sql = format!("SELECT {function}(diagnosis_code) FROM records");
        assert_eq!(
            is_false_value_rejected(&network, &sql).await,
            expected,
            "{function} with {code}"
        );
    }
}

#[tokio::test]
async fn proves_a_sum_by_its_absolute_value() {
    for (value, expected) in [(9_999, true), (-9_999, true), (4, false)] {
        let network = start_with_false_value(DAYS_SUPPLY, value.into(), 1);
        let sql = "SELECT SUM(days_supply) FROM records";
        assert_eq!(is_false_value_rejected(&network, sql).await, expected, "value {value}");
    }
}

#[tokio::test]
async fn proves_every_owner_of_a_small_selection_even_if_it_claims_nothing() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 100);
    let sql = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'I10' AND owner_id < 10";
    let answer = network.connect().await.query(sql, &require_share(SHARE)).await.unwrap();
    assert_eq!((get_counts(&answer), answer.is_proved()), (vec![900], true));
    assert_eq!(list_exclusions(&answer), ["7 cross_check_failed"]);
}

#[tokio::test]
async fn applies_the_rule_again_after_an_exclusion() {
    let network = start_with_false_value(DAYS_SUPPLY, 9_999.into(), 100);
    network.lock().owners[3].false_rows = Some(alter_rows(ROW_COUNT, DAYS_SUPPLY, 9_999.into(), 1));
    network.lock().publish_root(3);
    let sql = "SELECT SUM(days_supply) FROM records";
    let answer = network.connect().await.query(sql, &require_share(SHARE)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["3 cross_check_failed", "7 cross_check_failed"]);
}
