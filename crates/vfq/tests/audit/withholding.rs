//! Coordinators stop waiting for an owner that withholds row proofs, and for no honest one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use vfq_client::{
    Clock, ErrorKind, MAX_CHECKPOINT_AGE, PROVE_ALL, PROVE_NONE, QueryError, QueryOptions,
    SessionOptions,
};
use vfq_core::ids::OwnerId;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;
use vfq_core::state::OwnerStatus;
use vfq_owner::{Availability, Interceptor};

use crate::commands::{parse_report, run_command};
use crate::network::{CODE_SQL, GROUPED_SQL, Network, wait_for};
use crate::owners::{EmptyResults, PausedFirstTask, TaskCounter};

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_withholds_row_proofs_is_excluded_until_it_gives_them_again() {
    let (mut network, counter) = (Network::start(1).await, TaskCounter::default());
    network.corrupt_owner(counter.clone()).await;
    network.enroll_analyst(2).await;
    network.get_claim(CODE_SQL).await;
    let take_task_count = || counter.0.swap(0, Ordering::SeqCst);
    for index in [1, 2] {
        let session = network.connect_analyst(index, Default::default()).await;
        let result = session.query(CODE_SQL, &QueryOptions::default()).await;
        assert!(matches!(result, Err(QueryError::Refused { .. })));
        assert!(take_task_count() > 0, "analyst {index}");
    }
    let query = format!("query --config analyst.toml --format json -- {CODE_SQL}");
    let report = parse_report(&run_command(&network, &query, 3).await);
    assert_eq!(report["excluded"][0]["reason"], "no_row_proof");
    assert!(take_task_count() > 0);
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Active);

    network.restart_owner(|_, _| ()).await;
    network.prove_claim(&network.get_claim(CODE_SQL).await).await;
    run_command(&network, &query, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn burst_of_six_analysts_excludes_no_honest_owner() {
    let (network, mut sessions) = (Network::start(1).await, Vec::new());
    network.get_claim(CODE_SQL).await;
    for index in 2..8 {
        network.enroll_analyst(index).await;
        sessions.push(network.connect_analyst(index, Default::default()).await);
    }
    let query_count = async |index: usize| {
        let sql = format!("SELECT COUNT(*) FROM records WHERE diagnosis_code <> 'A00.{index}'");
        let answer = sessions[index % 6].query(&sql, &QueryOptions::default()).await;
        assert!(answer.unwrap().is_proved());
    };
    join_all((0..300).map(query_count)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn flood_of_proof_requests_excludes_no_honest_owner() {
    let network = Network::start(1).await;
    let attacker = &network.connect_analyst(1, Default::default()).await;
    network.get_claim(CODE_SQL).await;
    let finished_count = &tokio::sync::Semaphore::new(0);
    let request_proofs = async |age: u32| {
        let max_unproved_share = [PROVE_ALL, 0.05][age as usize % 2];
        for supply in (0..300).cycle() {
            let sql = format!(
                "SELECT COUNT(*) FROM records WHERE age > {age} AND days_supply <> {supply}"
            );
            let options = QueryOptions { max_unproved_share, ..Default::default() };
            attacker.query(&sql, &options).await.ok();
            finished_count.add_permits(1);
        }
    };
    let query_during_flood = async {
        wait_for(finished_count.acquire_many(8)).await.unwrap().forget();
        network.session.query(GROUPED_SQL, &QueryOptions::default()).await
    };
    tokio::select! {
        _ = join_all((0..48).map(request_proofs)) => unreachable!("the flood has no end"),
        answer = query_during_flood => assert!(answer.unwrap().is_proved()),
    }
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Active);
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_reports_no_violation_of_an_owner_that_goes_offline_during_its_proof() {
    let (mut network, (reporter, report)) =
        (Network::start(1).await, tokio::sync::oneshot::channel());
    network.corrupt_owner(PausedFirstTask(Some(reporter).into())).await;
    network.get_claim(CODE_SQL).await;
    let disconnect_owner = async {
        let _pause = wait_for(report).await.unwrap();
        network.owners[0].set_availability(Availability::Offline);
    };
    let audit = run_command(&network, "audit --config analyst.toml --once", 5);
    let (output, ()) = tokio::join!(audit, disconnect_owner);
    assert!(output.contains("owner 0: unreachable"), "{output}");
}

/// Evaluates a repeated scan again, so that its result can change at the same root.
struct UncachedResults(EmptyResults);

impl Interceptor for UncachedResults {
    fn alter_cells(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        root: &OwnerRoot,
        cells: &mut Vec<u8>,
    ) {
        self.0.alter_cells(scan, schema, root, cells);
    }

    fn repeats_evaluations(&self) -> bool {
        true
    }
}

/// Expires every checkpoint at the moment at which its flag is set.
#[derive(Debug)]
struct StepClock(Arc<AtomicBool>);

impl Clock for StepClock {
    fn now(&self) -> Duration {
        2 * MAX_CHECKPOINT_AGE * u32::from(self.0.load(Ordering::SeqCst))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn result_that_contradicts_the_row_proof_of_an_earlier_attempt_is_reported() {
    let (mut network, results) = (Network::start(1).await, EmptyResults::default());
    network.corrupt_owner(UncachedResults(results.clone())).await;
    network.get_claim(CODE_SQL).await;
    let clock = Arc::new(StepClock(results.0.clone()));
    let session = network.connect_analyst(1, SessionOptions { clock, ..Default::default() }).await;
    let options = QueryOptions {
        on_progress: Some(Arc::new(move |_| results.0.store(true, Ordering::SeqCst))),
        ..Default::default()
    };
    session
        .query("SELECT payer, COUNT(*) FROM records GROUP BY payer", &options)
        .await
        .unwrap_err();
    network.wait_for_record(|record| record.get_status() == OwnerStatus::Suspended).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_limits_admit_the_row_proof_of_an_admitted_contribution() {
    const UNFILTERED_SQL: &str = "SELECT sex, COUNT(*) FROM records GROUP BY sex";
    for (sql, scans_per_minute, bytes_per_second) in [
        (GROUPED_SQL, Some(1), None),
        (UNFILTERED_SQL, Some(1), None),
        (GROUPED_SQL, None, Some(150)),
    ] {
        let mut network = Network::start(1).await;
        network
            .restart_owner(|config, _| {
                config.limits.analyst_scans_per_minute = scans_per_minute;
                config.limits.upload_bytes_per_second = bytes_per_second;
            })
            .await;
        network.get_claim(CODE_SQL).await;
        let session = network.connect_analyst(1, Default::default()).await;
        let answer = session.query(sql, &QueryOptions::default()).await.unwrap();
        assert!(answer.is_proved(), "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_above_the_node_limit_of_a_proof_is_a_usage_error() {
    let network = Network::start(1).await;
    network.get_claim(CODE_SQL).await;
    let terms = (0..800)
        .map(|value| format!("(dispense_amount = {value} AND days_supply <> {})", value % 300));
    let counts = (0..32).map(|age| format!("COUNT(*) FILTER (WHERE age = {age})"));
    let (counts, terms) = (Vec::from_iter(counts).join(", "), Vec::from_iter(terms).join(" OR "));
    let sql = format!("SELECT {counts} FROM records WHERE {terms}");
    let error = network.session.query(&sql, &QueryOptions::default()).await.err().unwrap();
    assert_eq!(error.kind(), ErrorKind::Usage, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn key_that_is_newer_than_an_answer_cannot_certify_it() {
    let network = Network::start(1).await;
    network.get_claim(CODE_SQL).await;
    let options = QueryOptions { max_unproved_share: PROVE_NONE, ..Default::default() };
    let answer = network.session.query(CODE_SQL, &options).await.unwrap();
    network.enroll_analyst(2).await;
    let session = network.connect_analyst(2, Default::default()).await;
    assert!(session.certify_answer(&answer, &options).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_proves_its_new_root_if_an_exclusion_moves_a_quantile() {
    let mut network = Network::start(2).await;
    let (reporter, report) = tokio::sync::oneshot::channel();
    network.corrupt_owner(PausedFirstTask(Some(reporter).into())).await;
    let sqls = [
        "SELECT COUNT(*) FROM records WHERE sex = 'F'",
        "SELECT QUANTILE_DISC(dispense_amount, 0.9) FROM records",
    ];
    let options = QueryOptions { min_coverage: 0.1, ..Default::default() };
    let append_row = async {
        let _pause = wait_for(report).await.unwrap();
        network.append_rows(OwnerId(1), 1).await;
    };
    let (answer, ()) = tokio::join!(network.session.query_group(&sqls, &options), append_row);
    let answer = answer.unwrap();
    assert!(answer.is_proved(), "{:?}", answer.stats);
}
