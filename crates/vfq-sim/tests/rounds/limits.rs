//! Scans whose time or results exceed the estimates by which they were admitted.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use vfq_client::Session;
use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::{DISPENSE_AMOUNT, build_base_schema};
use vfq_core::ids::OwnerId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{CellCodec, Partition, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_owner::{Interceptor, OwnerOptions};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::hooks::Hooks;

use crate::{SQL, list_exclusions, require_coverage};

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
    let (_cluster, session) = start_network(ClusterSettings::for_tests(1), move |_, _| {
        counter.fetch_add(1, Ordering::Relaxed);
        std::thread::sleep(Duration::from_millis(700));
    })
    .await;
    let (statement, options) = (build_statement(0..SCAN_COUNT), require_coverage(1.0));
    let answer = session.query(&statement, &require_coverage(0.0)).await;
    assert!(!answer.is_ok_and(|answer| answer.excluded().is_empty()));
    let mut previous_count = 0;
    while let count = evaluation_count.load(Ordering::Relaxed)
        && count > previous_count
    {
        previous_count = count;
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    assert!((1..SCAN_COUNT as usize).contains(&previous_count), "{previous_count} evaluations");
    session.query(SQL, &options).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_group_limit_drops_the_owner_with_the_most_cells_not_bytes() {
    let mut settings = ClusterSettings::for_tests(2);
    let row_count = vfq_verify::proof::MAX_SCAN_GROUPS as u64;
    (settings.dataset.min_rows, settings.dataset.max_rows) = (row_count, row_count);
    let groups =
        vec![RowGrouping { attribute: DISPENSE_AMOUNT, partition: Partition::Level(Level::Exact) }];
    let scan = RowScan { filter: Predicate::TRUE, groups, measures: Vec::new() };
    let codec = CellCodec::new(&scan, &build_base_schema()).unwrap();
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
    let answer = session.query(sql, &require_coverage(0.5)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["0 too_many_groups"]);
}
