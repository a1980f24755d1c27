//! On-demand views and their cross-checks.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use vfq_client::{
    Basis, CrossCheckMode, ErrorKind, Progress, QueryOptions, Session, verify_saved_answer,
};
use vfq_core::entry::{Action, Limits};
use vfq_core::state::CrossCheckStatus;

use crate::network::*;

/// No standing view has exact days. Each owner has 14 such rows.
const COUNT_BY_DAYS: &str = "SELECT COUNT(*) FROM records \
    WHERE diagnosis_code LIKE 'E11%' AND service_date BETWEEN '2026-01-01' AND '2026-02-11'";
/// Needs another on-demand view than [`COUNT_BY_DAYS`].
const COUNT_BY_DRUG: &str =
    "SELECT COUNT(*) FROM records WHERE service_date > '2026-01-17' AND drug_code = 'A'";

#[tokio::test]
async fn declares_a_view_and_waits_for_every_online_owner() {
    let network = MockNetwork::start().with_session_file();
    network.lock().owners[6].is_offline = true;
    let events = Arc::new(Mutex::new(Vec::new()));
    let sink = events.clone();
    let mut options = require_coverage(0.3);
    options.on_progress = Some(Arc::new(move |progress| sink.lock().push(progress)));

    let first = network.connect().await.query(COUNT_BY_DAYS, &options).await.unwrap();
    assert_eq!(get_counts(&first), [19 * 14]);
    assert_eq!(list_exclusions(&first), ["6 missing_view"]);
    assert_eq!((first.basis(), first.stats.waited_for_view), (Basis::OnDemandBounded, true));
    assert!(events.lock().contains(&Progress::BuildingView { ready_count: 19, owner_count: 20 }));

    let second = network.connect().await.query(COUNT_BY_DAYS, &options).await.unwrap();
    assert_eq!(second.tables(), first.tables());
    assert_eq!((second.basis(), second.stats.waited_for_view), (Basis::OnDemand, false));
}

#[tokio::test]
async fn keeps_waiting_for_a_view_while_coordinators_refuse_its_probes() {
    let network = MockNetwork::start();
    let set_faults = |is_offline, behavior| {
        let mut backend = network.lock();
        backend.owners[0].is_offline = is_offline;
        backend.behaviors = [behavior; 2];
    };
    set_faults(true, Behavior::RefusesProofs);
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let mut options = require_coverage(1.0);
    options.on_progress = Some(Arc::new(move |progress| sender.send(progress).unwrap()));
    let session = network.connect().await;
    let end_overload = async {
        for _ in 0..8 {
            events.recv().await.expect("the query still waits");
            network.lock().registry.advance_clock(11_000);
        }
        set_faults(false, Behavior::Honest);
    };
    let query = async move { session.query(COUNT_BY_DAYS, &options).await };
    let (answer, ()) = tokio::join!(query, end_overload);
    assert_eq!(get_counts(&answer.unwrap()), [20 * 14]);
}

#[tokio::test]
async fn keeps_excluding_owners_whose_view_is_above_or_below_its_bounds() {
    let network = MockNetwork::start();
    network.lock().owners[1].on_demand_rows = Some(build_rows(60, ["E11.9"; 3]));
    network.lock().owners[2].on_demand_rows = Some(build_rows(60, ["I10"; 3]));
    let session = network.connect().await;
    let path = network.directory.path().join("answer");
    for _ in 0..2 {
        let live = session.query(COUNT_BY_DAYS, &require_coverage(0.9)).await.unwrap();
        live.save(&path).unwrap();
        for answer in [live, verify_saved_answer(&path, session.trust()).unwrap()] {
            assert_eq!(get_counts(&answer), [18 * 14]);
            assert_eq!(list_exclusions(&answer), ["1 cross_check_failed", "2 cross_check_failed"]);
        }
    }
    session.flush_background_writes().await;
    let state = session.sync().await.unwrap();
    assert_eq!(
        state.catalog().views().last().unwrap().cross_check_status,
        CrossCheckStatus::Failed
    );
}

#[tokio::test]
async fn excludes_an_owner_that_moves_a_row_between_groups_of_a_standing_view() {
    let network = MockNetwork::start();
    // Each code moves to the next day. Its total is unchanged, but one row leaves January.
    let rows = build_rows(get_row_count(5), ["J45.909", "E11.9", "I10"]);
    network.lock().owners[5].on_demand_rows = Some(rows);
    let sql =
        "SELECT service_date, COUNT(*) FROM records WHERE diagnosis_code LIKE 'E11%' GROUP BY 1";
    let answer = network.connect().await.query(sql, &require_coverage(0.9)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["5 cross_check_failed"]);
}

#[tokio::test]
async fn reported_cross_check_spares_other_sessions_until_one_fails() {
    let network = MockNetwork::start();
    let query_in_new_session = async |sql: &str, cross_check| {
        let session = network.connect().await;
        let options = QueryOptions { cross_check, ..require_coverage(0.9) };
        let answer = session.query(sql, &options).await.unwrap();
        session.flush_background_writes().await;
        answer.basis()
    };
    let few_owners = format!("{COUNT_BY_DAYS} AND owner_id < 3");
    for (sql, expected) in [
        (&*few_owners, Basis::OnDemandBounded),
        (COUNT_BY_DAYS, Basis::OnDemandBounded),
        (COUNT_BY_DAYS, Basis::OnDemand),
    ] {
        assert_eq!(query_in_new_session(sql, CrossCheckMode::FirstUse).await, expected, "{sql}");
    }
    let forced = query_in_new_session(COUNT_BY_DAYS, CrossCheckMode::Always).await;
    assert_eq!(forced, Basis::OnDemandBounded);

    let session = network.connect().await;
    let view = session.state().catalog().views().last().unwrap().view.id;
    session.submit_action(Action::ReportCrossCheck { view, has_passed: false }).await.unwrap();
    for _ in 0..2 {
        let answer = session.query(COUNT_BY_DAYS, &QueryOptions::default()).await.unwrap();
        assert_eq!(answer.basis(), Basis::OnDemandBounded);
    }
}

#[tokio::test]
async fn check_of_a_few_owners_does_not_spare_the_session_a_check_of_all() {
    let network = MockNetwork::start();
    network.lock().owners[9].on_demand_rows = Some(build_rows(get_row_count(9), ["E11.9"; 3]));
    let (session, options) = (network.connect().await, require_coverage(0.9));
    session.query(&format!("{COUNT_BY_DAYS} AND owner_id < 3"), &options).await.unwrap();
    let answer = session.query(COUNT_BY_DAYS, &options).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["9 cross_check_failed"]);
}

#[tokio::test]
async fn reports_a_failure_only_for_the_view_that_failed() {
    let network = MockNetwork::start();
    // These rows differ only in their diagnoses, which the second statement does not read.
    network.lock().owners[1].on_demand_rows = Some(build_rows(get_row_count(1), ["E11.9"; 3]));
    let session = network.connect().await;
    let statements = [COUNT_BY_DAYS, COUNT_BY_DRUG];
    let answer = session.query_group(&statements, &require_coverage(0.9)).await.unwrap();
    session.flush_background_writes().await;
    let state = session.sync().await.unwrap();
    let views = answer.summary().statements.iter().map(|other| other.statement.plan.views[0]);
    let statuses: Vec<_> =
        views.map(|id| state.catalog().get_view(id).unwrap().cross_check_status).collect();
    assert_eq!(statuses, [CrossCheckStatus::Failed, CrossCheckStatus::Passed]);
}

#[tokio::test]
async fn standing_only_neither_declares_nor_uses_an_on_demand_view() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let options = QueryOptions { standing_only: true, ..QueryOptions::default() };
    for _ in 0..2 {
        let view_count = session.sync().await.unwrap().catalog().view_count();
        let error = session.query(COUNT_BY_DAYS, &options).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Usage, "{error}");
        assert_eq!(session.sync().await.unwrap().catalog().view_count(), view_count);
        session.query(COUNT_BY_DAYS, &QueryOptions::default()).await.unwrap();
    }
}

#[tokio::test]
async fn renews_a_view_that_it_uses() {
    let network =
        MockNetwork::start_with(Limits { view_lifetime_ms: 120_000, ..Limits::default() });
    for round in 0..3 {
        let session = network.connect().await;
        let answer = session.query(COUNT_BY_DAYS, &QueryOptions::default()).await.unwrap();
        assert_eq!(answer.stats.waited_for_view, round == 0);
        session.flush_background_writes().await;
        network.lock().registry.advance_clock(80_000);
    }
}

#[tokio::test]
async fn refuses_a_view_whose_quota_does_not_recover_within_the_timeout() {
    let (_network, session) = exhaust_view_quota().await;
    let options = QueryOptions { timeout: Duration::from_secs(30), ..QueryOptions::default() };
    let error = session.query(COUNT_BY_DRUG, &options).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert!(error.to_string().contains("quota"), "{error}");
}

#[tokio::test]
async fn cross_checks_accuse_no_honest_owner() {
    let conditions = [
        "service_date > '2026-02-07' OR sex = 'F'",
        "NOT (diagnosis_code < 'I10.5' AND service_date <= '2026-03-09')",
        "diagnosis_code IN ('E11.9', 'J45') AND payer IS NULL AND service_date <> '2026-01-04'",
        "diagnosis_code NOT LIKE 'J45.9%' AND (drug_code = 'A' OR service_date < '2026-03-02')",
    ];
    let keys =
        ["sex", "LEFT(diagnosis_code, 2)", "DATE_TRUNC('quarter', service_date)", "owner_kind"];
    let network = MockNetwork::start_with(Limits { new_views_per_minute: 99, ..Limits::default() });
    let session = network.connect().await;
    let options = QueryOptions { cross_check: CrossCheckMode::Always, ..require_coverage(1.0) };
    for condition in conditions {
        let statements = keys.map(|key| {
            format!(
                "SELECT {key}, COUNT(*), SUM(days_supply) FROM records WHERE {condition} GROUP BY 1"
            )
        });
        let answer =
            session.query_group(&statements.each_ref().map(String::as_str), &options).await;
        for summary in &answer.unwrap().summary().statements {
            assert_eq!(summary.basis, Basis::OnDemandBounded, "{}", summary.statement.sql);
        }
    }
}

#[tokio::test]
async fn queues_a_view_until_the_quota_recovers() {
    let (network, session) = exhaust_view_quota().await;
    let catalog = network.lock().registry.state().catalog().clone();
    let elapsed_ms = catalog.clock_ms() - catalog.views().last().unwrap().declared_at_ms;
    network.lock().registry.advance_clock(58_000 - elapsed_ms);
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let mut options = require_coverage(1.0);
    options.on_progress = Some(Arc::new(move |progress| sender.send(progress).unwrap()));
    let recover_quota = async {
        let event = events.recv().await;
        assert!(matches!(event, Some(Progress::Queued { .. })), "{event:?}");
        network.lock().registry.advance_clock(2_000);
    };
    let (answer, ()) = tokio::join!(session.query(COUNT_BY_DRUG, &options), recover_quota);
    assert_eq!(get_counts(&answer.unwrap()), [0]);
}

async fn exhaust_view_quota() -> (MockNetwork, Session) {
    let network = MockNetwork::start_with(Limits { new_views_per_minute: 1, ..Limits::default() });
    let session = network.connect().await;
    session.query(COUNT_BY_DAYS, &QueryOptions::default()).await.unwrap();
    (network, session)
}
