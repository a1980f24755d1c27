//! Which false values an analyst accepts from one owner, by default and with `--save`.

use std::sync::atomic::Ordering;

use serde_json::Value as Json;
use vfq_client::{ExclusionReason, QueryError, QueryOptions};
use vfq_core::base_schema::{DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE};
use vfq_core::state::OwnerStatus;
use vfq_core::value::{Value, encode_date};

use crate::commands::{parse_report, run_command};
use crate::network::{
    CODE_SQL, GROUPED_SQL, Network, OWNER, ROW_COUNT, UNPROVED_OWNER_COUNT, query_unproved,
};
use crate::owners::{EmptyResults, Forger};

async fn run_query(network: &Network, flags: &str, sql: &str) -> Json {
    let arguments =
        format!("query --config analyst.toml --format json --grace-period-ms 5000{flags} -- {sql}");
    parse_report(&run_command(network, &arguments, 0).await)
}

/// Asserts that `--save`, or if `exceeds_rule` any query, excludes and suspends the owner.
async fn assert_rejected(forger: Forger, sql: &str, exceeds_rule: bool) {
    let mut network = Network::start(UNPROVED_OWNER_COUNT).await;
    let true_rows = run_query(&network, " --no-cross-check", sql).await["rows"].take();
    network.corrupt_owner(forger).await;
    let mut report = run_query(&network, "", sql).await;
    if !exceeds_rule {
        assert_eq!(
            (&report["assurance"], &report["included"][0]["owner_id"]),
            (&"committed".into(), &0.into())
        );
        assert_ne!(report["rows"], true_rows);
        report = run_query(&network, " --save answer", sql).await;
        run_command(&network, "verify --trust trust.toml --config analyst.toml answer", 0).await;
    }
    let excluded = &report["excluded"][0];
    assert_eq!(
        (&excluded["owner_id"], &excluded["reason"]),
        (&0.into(), &"cross_check_failed".into())
    );
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Suspended);
    assert_eq!(run_query(&network, " --no-cross-check", sql).await["rows"], report["rows"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_false_count_is_rejected_by_default() {
    for sql in [CODE_SQL, GROUPED_SQL] {
        assert_rejected(Forger::recode_rows(ROW_COUNT / 2), sql, true).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn large_false_sum_is_rejected_by_default() {
    let forger = Forger::new(ROW_COUNT, DISPENSE_AMOUNT, |amount| match amount {
        Value::Null => amount,
        _ => 10_000_000.into(),
    });
    let sql = "SELECT sex, SUM(dispense_amount) FROM records WHERE payer <> 'other' GROUP BY sex";
    assert_rejected(forger, sql, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dates_moved_into_a_window_are_rejected_by_default() {
    let forger = Forger::new(ROW_COUNT / 2, SERVICE_DATE, |_| {
        encode_date("2024-05-01".parse().unwrap()).into()
    });
    let sql =
        "SELECT COUNT(*) FROM records WHERE service_date BETWEEN '2024-03-15' AND '2024-06-14'";
    assert_rejected(forger, sql, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_false_row_is_rejected_by_save() {
    for sql in [CODE_SQL, GROUPED_SQL] {
        assert_rejected(Forger::recode_rows(1), sql, false).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn claim_of_no_rows_is_rejected_by_save() {
    for condition in ["", " AND payer <> 'other'"] {
        let sql =
            format!("SELECT COUNT(*) FROM records WHERE diagnosis_code IS NOT NULL{condition}");
        assert_rejected(Forger::new(ROW_COUNT, DIAGNOSIS_CODE, |_| Value::Null), &sql, false).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn saving_a_seen_answer_names_the_owner_although_it_has_reverted_its_lie() {
    let (mut network, options) =
        (Network::start(UNPROVED_OWNER_COUNT).await, QueryOptions::default());
    network.corrupt_owner(Forger::recode_rows(1)).await;
    let complete = QueryOptions { min_coverage: 1.0, ..options.clone() };
    let answer = network.session.query(CODE_SQL, &complete).await.unwrap();
    network.restart_owner(|_, _| ()).await;

    let error = network.session.certify_answer(&answer, &options).await.unwrap_err();
    let expected = [(OWNER, ExclusionReason::CrossCheckFailed)];
    assert!(matches!(&error, QueryError::Unproved(owners) if *owners == expected), "{error}");
    assert_eq!(answer.list_discredited_owners(&network.session.sync().await.unwrap())[0].0, OWNER);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an owner sets its own row")]
async fn known_issue_owner_cannot_choose_its_row_of_a_table_by_owner() {
    let sql = "SELECT owner_id, MAX(dispense_amount) FROM records GROUP BY 1 ORDER BY 1";
    let mut network = Network::start(UNPROVED_OWNER_COUNT).await;
    let expected = query_unproved(&network.session, sql).await;
    network.corrupt_owner(Forger::new(1, DISPENSE_AMOUNT, |_| 9_999_999.into())).await;
    query_unproved(&network.session, sql).await;
    let options = QueryOptions { min_coverage: 1.0, ..Default::default() };
    let result = network.session.query(sql, &options).await;
    assert!(
        !result.is_ok_and(|answer| answer.table() != expected.table()),
        "known issue: an owner sets its own row"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the answers differ")]
async fn known_issue_repeated_query_has_the_same_answer_at_the_same_roots() {
    let sql = "SELECT COUNT(*) FROM records WHERE sex = 'F'";
    let (mut network, is_empty) =
        (Network::start(UNPROVED_OWNER_COUNT).await, EmptyResults::default());
    network.corrupt_owner(is_empty.clone()).await;
    let first = query_unproved(&network.session, sql).await;
    is_empty.0.store(true, Ordering::SeqCst);
    let options = QueryOptions { min_coverage: 1.0, ..Default::default() };
    let result = network.session.query(sql, &options).await;
    assert!(
        !result.is_ok_and(|answer| answer.table() != first.table()),
        "known issue: the answers differ"
    );
}
