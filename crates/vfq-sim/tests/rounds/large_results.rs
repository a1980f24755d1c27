//! A session whose results are large for its link.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Notify;
use tokio::time::sleep;
use vfq_client::{QueryError, QueryOptions, Session, SessionOptions};
use vfq_coordinator::{FaultHook, Interception};
use vfq_net::LinkShape;
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::ClusterSettings;

use crate::pins::create_pin;
use crate::{Network, OWNER_COUNT, SQL, skip_row_proofs};

const ROW_COUNT: u64 = 150_000;
/// Each result has over 1 MB. The second is estimated below 1 MiB, and so starts on the session's
/// standing connection.
const LARGE_STATEMENTS: [&str; 2] = [
    "SELECT service_date, drug_code, COUNT(*), SUM(days_supply) FROM records GROUP BY ALL",
    "SELECT diagnosis_code, age, sex, DATE_TRUNC('year', service_date), COUNT(*) FROM records GROUP BY ALL",
];

/// Notifies when the coordinator begins to send large blocks.
#[derive(Default)]
struct AnnouncementProbe(Notify);

impl FaultHook for AnnouncementProbe {
    fn intercept_request(&self, _: &mut Request) -> Interception {
        Interception::Forward
    }

    fn alter_response(&self, response: &mut Response) {
        if let Response::NextBlocks { .. } = response {
            self.0.notify_waiters();
        }
    }
}

async fn start_network(fault_hook: Option<Arc<dyn FaultHook>>) -> Network {
    let mut settings =
        ClusterSettings { coordinator_count: 1, ..ClusterSettings::for_tests(OWNER_COUNT) };
    (settings.dataset.min_rows, settings.dataset.max_rows) = (ROW_COUNT, ROW_COUNT);
    Network::start_with(settings, fault_hook).await
}

/// Returns a session on whose link the result of `sql` takes `seconds`.
async fn connect_slow_session(network: &Network, sql: &str, seconds: u64) -> Session {
    let answer = network.session.query(sql, &skip_row_proofs(1.0)).await.unwrap();
    let size_bytes = answer.stats.answer_bytes;
    assert!(size_bytes > 1_000_000, "{sql} has only {size_bytes} bytes");
    network.probe.evaluations.send_replace(Vec::new());
    connect_at_rate(network, size_bytes / seconds).await
}

async fn connect_at_rate(network: &Network, bytes_per_second: u64) -> Session {
    let link_shape = Some(LinkShape::new(Duration::ZERO, None, Some(8 * bytes_per_second)));
    let options = SessionOptions { link_shape, ..Default::default() };
    Session::connect_with(&network.cluster.directory.get_analyst_config(1), options).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_overtake_a_large_result_of_their_session() {
    let probe = Arc::<AnnouncementProbe>::default();
    let (network, options) = (start_network(Some(probe.clone())).await, skip_row_proofs(1.0));
    for sql in LARGE_STATEMENTS {
        let session = connect_slow_session(&network, sql, 5).await;
        let announcement = probe.0.notified();
        let run_counts = async {
            announcement.await;
            // The session detects the congestion within two samples of its link, which take 500 ms.
            let run_count = async |delay_ms| {
                sleep(Duration::from_millis(delay_ms)).await;
                session.query(SQL, &options).await.unwrap();
            };
            let counts = join_all([1_500, 1_600, 1_700, 1_800, 1_900].map(run_count));
            // Like a periodic sync, this one starts on the congested connection, and queries share it.
            let sync = async {
                sleep(Duration::from_millis(100)).await;
                session.sync().await.unwrap();
            };
            tokio::join!(counts, sync);
            // A count that has waited for the large result could still be verified before it.
            sleep(Duration::from_millis(500)).await;
        };
        let mut large_query = std::pin::pin!(session.query(sql, &options));
        tokio::select! {
            () = run_counts => {}
            _ = &mut large_query => panic!("the counts have waited for {sql}"),
        }
        assert_eq!(large_query.await.unwrap().stats.round_count, 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn result_that_cannot_arrive_in_time_is_refused_after_one_request() {
    let (network, options) = (start_network(None).await, skip_row_proofs(1.0));
    for sql in LARGE_STATEMENTS {
        let session = connect_slow_session(&network, sql, 16).await;
        let start = tokio::time::Instant::now();
        let error = session.query(sql, &options).await.map(drop).unwrap_err();
        assert!(matches!(error, QueryError::Overloaded(_)), "{error}");
        assert!(error.to_string().contains("of which this link receives"), "{error}");
        assert!(start.elapsed() < vfq_client::MAX_CHECKPOINT_AGE);
        assert_eq!(network.probe.evaluations.borrow().len(), OWNER_COUNT as usize);
        assert_eq!(session.query(SQL, &options).await.unwrap().stats.round_count, 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_batch_that_outlasts_its_rounds_waits_unsent_again() {
    let (network, options) = (start_network(None).await, skip_row_proofs(1.0));
    let build_sql = |index| {
        format!(
            "SELECT diagnosis_code, age, COUNT(*) FROM records WHERE days_supply IS NULL OR \
             days_supply <> {index} GROUP BY ALL"
        )
    };
    let expected = network.session.query(&build_sql(400), &options).await.unwrap();
    let session = connect_at_rate(&network, expected.stats.answer_bytes / 4).await;
    let run_query = async |index| session.query(&build_sql(index), &options).await.unwrap();
    let answers = join_all((401..409).map(run_query)).await;
    assert!(answers.iter().all(|answer| answer.table() == expected.table()));
    assert!(answers.iter().any(|answer| answer.stats.round_count > 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn result_that_is_too_large_for_one_round_arrives_at_a_pin() {
    let (network, sql) = (start_network(None).await, LARGE_STATEMENTS[0]);
    let expected = network.session.query(sql, &skip_row_proofs(1.0)).await.unwrap();
    create_pin(&network.cluster, "study").await;
    let session = connect_slow_session(&network, sql, 11).await;
    let options = QueryOptions { pin: Some("study".into()), ..skip_row_proofs(1.0) };
    let answer = session.query(sql, &options).await.unwrap();
    assert!(answer.table() == expected.table());
}
