//! With one dishonest or dead coordinator of two, answers stay complete and owners keep publishing.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use strum::VariantArray;
use vfq_client::{QueryOptions, Session};
use vfq_coordinator::CoordinatorOptions;
use vfq_core::ids::OwnerId;
use vfq_owner::Publication;
use vfq_report::build_reports;
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::dishonest_coordinator::{CoordinatorBehavior, DishonestCoordinator};
use vfq_sim::hooks::Hooks;
use vfq_sim::oracle::check_answer;

const OWNER_COUNT: u32 = 12;
/// Sessions pick coordinators at random, so one round need not reach the dishonest one.
const MAX_ROUND_COUNT: usize = 40;
/// Long enough that a loaded machine does not exclude a late owner.
const GRACE_PERIOD: Duration = Duration::from_secs(3);
const STATEMENTS: [&str; 2] = [
    "SELECT sex, COUNT(*) FROM records GROUP BY sex",
    "SELECT sex, COUNT(*) FROM records WHERE dispense_amount >= 12.34 GROUP BY sex",
];

struct FirstCoordinatorHook(Arc<DishonestCoordinator>);

impl Hooks for FirstCoordinatorHook {
    fn configure_coordinator(&self, name: &str, options: &mut CoordinatorOptions) {
        if name == "coordinator-0" {
            options.fault_hook = Some(self.0.clone());
        }
    }
}

/// Appends rows at every owner, and checks that an answer then covers exactly all rows.
async fn check_round(cluster: &InProcessCluster, session: &Session) -> anyhow::Result<()> {
    let appends = (0..OWNER_COUNT).map(|owner| cluster.owners.append_rows(OwnerId(owner)));
    let publications = try_join_all(appends).await?;
    session.sync().await?;
    try_join_all(STATEMENTS.map(|sql| check_query(cluster, session, sql, &publications))).await?;
    Ok(())
}

async fn check_query(
    cluster: &InProcessCluster,
    session: &Session,
    sql: &str,
    publications: &[Publication],
) -> anyhow::Result<()> {
    // With no threshold, only the retry through the other coordinator makes the answer complete.
    let answer = session
        .query(
            sql,
            &QueryOptions {
                min_coverage: 0.0,
                grace_period: GRACE_PERIOD,
                ..QueryOptions::default()
            },
        )
        .await?;
    let actual = Vec::from_iter(answer.included().map(|root| root.row_count));
    let expected = Vec::from_iter(
        publications.iter().map(|publication| publication.update.root.body.row_count),
    );
    anyhow::ensure!(
        actual == expected,
        "row counts {actual:?}, expected {expected:?}: {:?}",
        answer.excluded()
    );

    let state = &answer.summary().state;
    let owners = state.owners().map(|record| cluster.directory.read_owner_rows(record));
    let mut report = serde_json::to_value(&build_reports(&answer, None)[0])?;
    let rows: Vec<_> = serde_json::from_value(report["rows"].take())?;
    check_answer(sql, state.catalog().attributes(), &owners.collect::<Result<Vec<_>, _>>()?, &rows)
}

/// Uses a new network, because parties avoid a coordinator that has failed them before.
async fn check_behavior(behavior: CoordinatorBehavior) -> anyhow::Result<()> {
    let coordinator = Arc::<DishonestCoordinator>::default();
    let hooks = Arc::new(FirstCoordinatorHook(coordinator.clone()));
    let settings = ClusterSettings::for_tests(OWNER_COUNT);
    let cluster = InProcessCluster::start_with(settings, LoadSettings::default(), hooks).await?;
    let long_session = cluster.connect_analyst(0).await?;
    check_round(&cluster, &long_session).await?;

    coordinator.set_behavior(Some(behavior));
    for _ in 0..MAX_ROUND_COUNT {
        check_round(&cluster, &long_session).await?;
        check_round(&cluster, &cluster.connect_analyst(1).await?).await?;
        if coordinator.count_faults() > 0 {
            return Ok(cluster.shutdown().await?);
        }
    }
    anyhow::bail!("the coordinator altered nothing")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn network_works_with_each_dishonest_behavior() {
    let check = async |&behavior| {
        check_behavior(behavior).await.unwrap_or_else(|error| panic!("{behavior:?}: {error:#}"));
    };
    futures::stream::iter(CoordinatorBehavior::VARIANTS).for_each_concurrent(4, check).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn network_works_with_a_dead_coordinator() {
    let mut cluster =
        InProcessCluster::start(ClusterSettings::for_tests(OWNER_COUNT)).await.unwrap();
    let long_session = cluster.connect_analyst(0).await.unwrap();
    cluster.coordinators.remove(0).shutdown().await;
    for session in [long_session, cluster.connect_analyst(1).await.unwrap()] {
        check_round(&cluster, &session).await.unwrap();
    }
    cluster.shutdown().await.unwrap();
}
