//! Scans whose time or results exceed the estimates by which they were admitted.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::Notify;
use vfq_client::{Answer, ErrorKind, QueryError, QueryOptions, Session};
use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::{DAYS_SUPPLY, DISPENSE_AMOUNT, build_base_schema};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{CellCodec, Partition, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_net::LinkShape;
use vfq_owner::{Interceptor, OwnerOptions};
use vfq_protocol::rounds::MAX_CELL_BYTES;
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::hooks::Hooks;

use crate::faults::build_slow_statement;
use crate::{SQL, list_exclusions, require_coverage, skip_row_proofs};

type AlterCells = dyn Fn(OwnerId, &mut Vec<u8>) + Send + Sync;

/// Applies a function to the cells of every grouped scan.
#[derive(Clone)]
struct GroupedScanHook(Arc<AlterCells>);

impl Interceptor for GroupedScanHook {
    fn alter_cells(&self, scan: &RowScan, _: &[Attribute], root: &OwnerRoot, cells: &mut Vec<u8>) {
        if !scan.groups.is_empty() {
            self.0(root.owner, cells);
        }
    }
}

impl Hooks for GroupedScanHook {
    fn configure_owner(&self, _: OwnerId, options: &mut OwnerOptions) {
        options.interceptor = Some(Arc::new(self.clone()));
    }
}

async fn start_network(
    settings: ClusterSettings,
    alter_cells: impl Fn(OwnerId, &mut Vec<u8>) + Send + Sync + 'static,
) -> (InProcessCluster, Session) {
    let hooks = Arc::new(GroupedScanHook(Arc::new(alter_cells)));
    let cluster =
        InProcessCluster::start_with(settings, LoadSettings::default(), hooks).await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    (cluster, session)
}

/// Repeats a query whose results a loaded machine has delayed, for a bounded number of attempts.
pub async fn query_until_timely(
    session: &Session,
    sql: &str,
    min_coverage: f64,
) -> Result<Answer, QueryError> {
    const MAX_ATTEMPTS: usize = 10;
    let options = skip_row_proofs(min_coverage);
    for _ in 1..MAX_ATTEMPTS {
        match session.query(sql, &options).await {
            Ok(answer) if list_exclusions(&answer).concat().contains("stalled") => {}
            Err(error) if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::Refused) => {}
            result => return result,
        }
    }
    session.query(sql, &options).await
}

fn build_amount_codec(measures: Vec<AttributeId>) -> CellCodec {
    let groups =
        vec![RowGrouping { attribute: DISPENSE_AMOUNT, partition: Partition::Level(Level::Exact) }];
    let scan = RowScan { filter: Predicate::TRUE, groups, measures, patients: None };
    CellCodec::new(&scan, &build_base_schema()).unwrap()
}

/// Returns a statement with one grouped scan for each of `ages`.
fn build_statement(ages: std::ops::Range<u32>) -> String {
    let counts = Vec::from_iter(ages.map(|age| format!("COUNT(*) FILTER (WHERE age > {age})")));
    format!("SELECT dispense_amount, {} FROM records GROUP BY 1 LIMIT 1", counts.join(", "))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_lane_is_cancelled_once_no_coordinator_waits_for_it() {
    const SCAN_COUNT: u32 = 32;
    let evaluation_count = Arc::new(AtomicUsize::new(0));
    let counter = evaluation_count.clone();
    let (cluster, session) = start_network(ClusterSettings::for_tests(1), move |_, _| {
        counter.fetch_add(1, Ordering::Relaxed);
        std::thread::sleep(Duration::from_millis(700));
    })
    .await;
    let statement = build_statement(0..SCAN_COUNT);
    let result = session.query(&statement, &skip_row_proofs(0.0)).await;
    let result = result.as_ref().map(list_exclusions).map_err(QueryError::kind);
    assert_eq!(result, Err(ErrorKind::Unavailable));
    let mut previous_count = 0;
    while let count = evaluation_count.load(Ordering::Relaxed)
        && count > previous_count
    {
        previous_count = count;
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    assert!((1..SCAN_COUNT as usize).contains(&previous_count), "{previous_count} evaluations");
    let other_session = cluster.connect_analyst(1).await.unwrap();
    for sql in [SQL, &build_slow_statement()] {
        query_until_timely(&other_session, sql, 1.0).await.unwrap();
    }
    query_until_timely(&session, SQL, 1.0).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn owner_that_is_evaluating_a_costly_lane_is_not_excluded() {
    let is_next_scan_costly = Arc::new(AtomicBool::new(false));
    let is_costly = is_next_scan_costly.clone();
    let (_cluster, session) = start_network(ClusterSettings::for_tests(1), move |_, _| {
        if is_costly.swap(false, Ordering::SeqCst) {
            // This exceeds the grace period, and a coordinator's timeout for a silent owner.
            std::thread::sleep(Duration::from_millis(4_500));
        }
    })
    .await;
    let sql = build_slow_statement() + " GROUP BY sex";
    let expected = query_until_timely(&session, &sql, 1.0).await.unwrap();
    // The owner has cached the result of `sql`. No row has the additional amount.
    let sql = sql.replacen("IN (", "IN (99999.99, ", 1);
    is_next_scan_costly.store(true, Ordering::SeqCst);
    let answer = session.query(&sql, &skip_row_proofs(0.0)).await.unwrap();
    assert!(!is_next_scan_costly.load(Ordering::SeqCst), "the owner has not evaluated the scan");
    assert_eq!(list_exclusions(&answer), [""; 0]);
    assert_eq!(answer.table(), expected.table());
}

/// Returns the exclusions of a statement whose 32 scans take owner 0 of three over 20 s. The result
/// of each scan is empty.
async fn query_with_one_slow_owner(row_count: u64) -> Result<Vec<String>, QueryError> {
    let settings = ClusterSettings { owner_count: 3, ..build_settings(row_count) };
    let empty_cells = build_amount_codec(Vec::new()).encode_cells(&Default::default());
    let (_cluster, session) = start_network(settings, move |owner, cells| {
        cells.clone_from(&empty_cells);
        if owner == OwnerId(0) {
            std::thread::sleep(Duration::from_millis(700));
        }
    })
    .await;
    let counts = Vec::from_iter((0..32).map(|age| format!("COUNT(*) FILTER (WHERE age > {age})")));
    let columns = format!("dispense_amount, diagnosis_code, {}", counts.join(", "));
    let sql = format!("SELECT {columns} FROM records GROUP BY 1, 2 LIMIT 1");
    session.query(&sql, &skip_row_proofs(0.0)).await.map(|answer| list_exclusions(&answer))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn query_fails_if_the_estimated_cost_explains_the_timeout_of_one_owner() {
    let result = query_with_one_slow_owner(150_000).await;
    assert!(matches!(result, Err(QueryError::Unavailable(_))), "{result:?}");
}

/// The delay is divided among scans, between which the owner checks its deadline. One long sleep in
/// the fast lane would block its links, and make it a silent owner.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn owner_far_slower_than_the_estimate_is_not_excluded() {
    const SCAN_COUNT: usize = 25;
    let evaluation_count = Arc::new(AtomicUsize::new(0));
    let counter = evaluation_count.clone();
    let settings = ClusterSettings { owner_count: 64, ..build_settings(100) };
    let (_cluster, session) = start_network(settings, move |owner, _| {
        if owner == OwnerId(0) {
            counter.fetch_add(1, Ordering::SeqCst);
            std::thread::sleep(Duration::from_millis(100));
        }
    })
    .await;
    query_until_timely(&session, SQL, 1.0).await.unwrap();
    let counts = (0..SCAN_COUNT).map(|age| format!("COUNT(*) FILTER (WHERE age > {age})"));
    let sql = format!("SELECT {} FROM records GROUP BY payer", Vec::from_iter(counts).join(", "));
    // This is a coordinator's timeout for a silent owner. With 64 owners, nothing extends it.
    let grace_period = Duration::from_millis(1_500);
    let options = QueryOptions { grace_period, ..skip_row_proofs(0.0) };
    let answer = session.query(&sql, &options).await.unwrap();
    assert!(!list_exclusions(&answer).contains(&"0 stalled".into()));
    let evaluation_count = evaluation_count.load(Ordering::SeqCst);
    assert!(evaluation_count > SCAN_COUNT, "no restart after {evaluation_count} evaluations");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_group_limit_drops_the_owner_with_the_most_cells_not_bytes() {
    let mut settings = ClusterSettings::for_tests(2);
    let row_count = vfq_verify::MAX_SCAN_GROUPS as u64;
    (settings.dataset.min_rows, settings.dataset.max_rows) = (row_count, row_count);
    let codec = build_amount_codec(Vec::new());
    let encode_cells = |cell_count: u64, max_step: u64| {
        let cells = (0..cell_count).map(|index| {
            let offset = index * index % 101 % max_step;
            let amount = (cell_count + index * max_step + offset) as i64;
            (vec![amount.into()], Aggregate { count: 1 + offset % 3, ..Aggregate::zero(0) })
        });
        codec.encode_cells(&cells.collect())
    };
    let results = [encode_cells(row_count, 1), encode_cells(row_count / 3, 16)];
    assert!(results[0].len().next_power_of_two() < results[1].len());
    let (_cluster, session) =
        start_network(settings, move |owner, cells| cells.clone_from(&results[owner.index()]))
            .await;
    let sql = "SELECT dispense_amount, COUNT(*) FROM records GROUP BY 1 LIMIT 1";
    let answer = query_until_timely(&session, sql, 0.0).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["0 too_many_groups"]);
    let error = query_until_timely(&session, sql, 0.5).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Usage, "{error}");
}

const AMOUNT_SQL: &str = "SELECT dispense_amount, COUNT(*) FROM records \
                          WHERE diagnosis_code = 'A00.0' GROUP BY 1 LIMIT 1";

fn build_settings(row_count: u64) -> ClusterSettings {
    let mut settings = ClusterSettings::for_tests(1);
    (settings.dataset.min_rows, settings.dataset.max_rows) = (row_count, row_count);
    settings
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_result_far_above_its_estimate_is_included() {
    const ROW_COUNT: u64 = 300_000;
    let cells = (0..ROW_COUNT as i64).map(|index| {
        let amount = index * 32 + index * index % 31;
        (vec![amount.into()], Aggregate { count: 1, ..Aggregate::zero(0) })
    });
    let encoded = build_amount_codec(Vec::new()).encode_cells(&cells.collect());
    assert!(encoded.len() > 256 << 10);
    let (_cluster, session) =
        start_network(build_settings(ROW_COUNT), move |_, cells| cells.clone_from(&encoded)).await;
    let answer = query_until_timely(&session, AMOUNT_SQL, 0.0).await.unwrap();
    assert_eq!(list_exclusions(&answer), [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn results_above_the_reply_limit_exclude_only_an_owner_with_too_few_rows_for_them() {
    for (row_count, expected) in
        [(200_000, Err(ErrorKind::Usage)), (1_000, Ok(vec!["0 proof_too_large".to_owned()]))]
    {
        let resize_cells = |_, cells: &mut Vec<u8>| cells.resize(MAX_CELL_BYTES + 1, 0);
        let (_cluster, session) = start_network(build_settings(row_count), resize_cells).await;
        let result = query_until_timely(&session, AMOUNT_SQL, 0.0).await;
        assert_eq!(crate::list_refused_exclusions(result), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn scans_above_the_request_limit_are_a_usage_error() {
    let (_cluster, session) = start_network(ClusterSettings::for_tests(1), |_, _| ()).await;
    let codes = (0..10_000).map(|index| format!("'E{:02}.{:02}'", index / 100, index % 100));
    let codes = Vec::from_iter(codes).join(", ");
    // The first request exceeds the limit of the registry, and the second that of a frame.
    for filter_count in [16, 32] {
        let counts = (0..filter_count).map(|age| format!("COUNT(*) FILTER (WHERE age > {age})"));
        let counts = Vec::from_iter(counts).join(", ");
        let sql = format!("SELECT {counts} FROM records WHERE diagnosis_code IN ({codes})");
        let error = session.query(&sql, &require_coverage(1.0)).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Usage, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_scan_adds_one_byte_for_each_owner_that_it_does_not_ask() {
    const OWNER_COUNT: u32 = 16;
    let (_cluster, session) =
        start_network(ClusterSettings::for_tests(OWNER_COUNT), |_, _| ()).await;
    let classes = (0..OWNER_COUNT).map(|owner| format!("(owner_id = {owner} AND age > {owner})"));
    let counts =
        (0..15).map(|amount| format!("COUNT(*) FILTER (WHERE dispense_amount >= {amount})"));
    let (counts, classes) =
        (Vec::from_iter(counts).join(", "), Vec::from_iter(classes).join(" OR "));
    let sql = format!("SELECT {counts} FROM records WHERE days_supply > 2 AND ({classes})");
    // A late owner's results arrive through both coordinators, so the least size counts.
    let mut mean_bytes = u64::MAX;
    for _ in 0..5 {
        let answer = session.query(&sql, &skip_row_proofs(1.0)).await.unwrap();
        mean_bytes = mean_bytes.min(answer.stats.answer_bytes / u64::from(OWNER_COUNT));
    }
    assert!(mean_bytes < 2_000, "{mean_bytes} bytes for 15 of 240 scans");
}

/// Gives owner 0 `cells` for the scans with a sum, and an uplink on which they take `upload_ms`.
#[derive(Clone)]
struct SlowUplink {
    cells: Arc<Vec<u8>>,
    upload_ms: u64,
    evaluation: Arc<Notify>,
}

impl Interceptor for SlowUplink {
    fn alter_cells(&self, scan: &RowScan, _: &[Attribute], _: &OwnerRoot, cells: &mut Vec<u8>) {
        if scan.measures == [DAYS_SUPPLY] {
            cells.clone_from(&self.cells);
            self.evaluation.notify_one();
        }
    }
}

impl Hooks for SlowUplink {
    fn configure_owner(&self, owner: OwnerId, options: &mut OwnerOptions) {
        if owner == OwnerId(0) {
            let bits_per_second = 8_000 * self.cells.len() as u64 / self.upload_ms;
            options.link_shape = Some(LinkShape::new(Duration::ZERO, Some(bits_per_second), None));
            options.interceptor = Some(Arc::new(self.clone()));
        }
    }
}

/// Two copies of the result would take longer than a round lasts.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn large_result_is_uploaded_once_and_excludes_its_owner_from_no_answer() {
    assert_eq!(query_beside_upload(7_000).await, (Ok(Vec::new()), Ok(Vec::new())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs a quiet machine: the upload ends 0.4 s before its deadline"]
async fn result_whose_upload_takes_over_8_s_arrives() {
    let (result, _) = query_beside_upload(8_600).await;
    assert_eq!(result, Ok(Vec::new()));
}

type Exclusions = Result<Vec<String>, String>;

/// Returns the outcomes of the query whose result takes `upload_ms`, and of another one meanwhile.
async fn query_beside_upload(upload_ms: u64) -> (Exclusions, Exclusions) {
    const ROW_COUNT: u64 = 250_000;
    let cells = (0..ROW_COUNT as i64).map(|index| {
        let mut aggregate = Aggregate { count: 1, ..Aggregate::zero(1) };
        aggregate.measures[0].non_null_count = 1;
        aggregate.measures[0].sum = (index * index % 9_973).into();
        (vec![(index * 256 + index * index % 251).into()], aggregate)
    });
    let cells = build_amount_codec(vec![DAYS_SUPPLY]).encode_cells(&cells.collect());
    assert!(cells.len() > 600_000, "{} bytes are below the minimum rate", cells.len());
    let hooks = SlowUplink { cells: cells.into(), upload_ms, evaluation: Arc::default() };
    let settings = ClusterSettings { owner_count: 2, ..build_settings(ROW_COUNT) };
    let cluster =
        InProcessCluster::start_with(settings, LoadSettings::default(), Arc::new(hooks.clone()));
    let cluster = cluster.await.unwrap();
    let run_query = async |analyst, sql: &str| {
        let session = cluster.connect_analyst(analyst).await.unwrap();
        let result = session.query(sql, &skip_row_proofs(0.0)).await;
        result.as_ref().map(list_exclusions).map_err(QueryError::to_string)
    };
    let large_sql = AMOUNT_SQL.replace("COUNT(*)", "SUM(days_supply)");
    tokio::join!(run_query(0, &large_sql), async {
        hooks.evaluation.notified().await;
        run_query(1, AMOUNT_SQL).await
    })
}
