//! Queries at a pin, while owners change and fail, and coordinators and owners lie.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use vfq_client::{Answer, ClientConfig, PinError, Progress, QueryError, QueryOptions, Session};
use vfq_coordinator::{CoordinatorOptions, FaultHook, Interception};
use vfq_core::entry::Action;
use vfq_core::ids::OwnerId;
use vfq_core::state::StateDelta;
use vfq_owner::Availability;
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::dishonest_coordinator::{CoordinatorBehavior, DishonestCoordinator};
use vfq_sim::hooks::{Hooks, NoHooks};

use crate::{Network, SQL, list_exclusions, require_coverage, skip_row_proofs};

const OWNER_COUNT: u32 = 4;

struct FirstCoordinatorHook(Arc<dyn FaultHook>);

/// Answers each request for a pinned state with the last one that was passed to it.
#[derive(Default)]
struct StateSubstitution {
    state: Mutex<Option<StateDelta>>,
    count: AtomicUsize,
}

impl Hooks for FirstCoordinatorHook {
    fn configure_coordinator(&self, name: &str, options: &mut CoordinatorOptions) {
        options.fault_hook = (name == "coordinator-0").then(|| self.0.clone());
    }
}

impl FaultHook for StateSubstitution {
    fn intercept_request(&self, _: &mut Request) -> Interception {
        Interception::Forward
    }

    fn alter_response(&self, response: &mut Response) {
        if let (Response::PinnedState(delta), Some(state)) = (response, &*self.state.lock()) {
            self.count.fetch_add(1, Ordering::Relaxed);
            delta.as_mut().clone_from(state);
        }
    }
}

async fn start_cluster(hooks: impl Hooks + 'static, settings: ClusterSettings) -> InProcessCluster {
    InProcessCluster::start_with(settings, LoadSettings::default(), Arc::new(hooks)).await.unwrap()
}

async fn submit_action(cluster: &InProcessCluster, action: Action) {
    let config = ClientConfig::read(&cluster.directory.get_config_file("steward")).unwrap();
    Session::connect(&config).await.unwrap().submit_action(action).await.unwrap();
}

/// Creates the pin `name`, appends at every owner, and returns the answer from before that.
pub async fn create_pin(cluster: &InProcessCluster, name: &str) -> Answer {
    let session = cluster.connect_analyst(0).await.unwrap();
    let expected = session.query(SQL, &skip_row_proofs(1.0)).await.unwrap();
    submit_action(cluster, Action::CreatePin { name: name.into(), lifetime_ms: 1 << 30 }).await;
    let appends = (0..OWNER_COUNT).map(|owner| cluster.owners.append_rows(OwnerId(owner)));
    try_join_all(appends).await.unwrap();
    expected
}

/// No threshold protects the answer, so only the pin's rule keeps every owner in it.
fn select_pin(name: &str) -> QueryOptions {
    QueryOptions { pin: Some(name.into()), ..require_coverage(0.0) }
}

/// Returns options for the pin `name`, and the number of owners that the waiting query has.
fn watch_progress(name: &str) -> (QueryOptions, watch::Receiver<usize>) {
    let (sender, receiver) = watch::channel(0);
    let on_progress = move |progress: Progress| _ = sender.send_replace(progress.finished_count);
    (QueryOptions { on_progress: Some(Arc::new(on_progress)), ..select_pin(name) }, receiver)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_add_up_although_the_owners_are_never_online_together() {
    let cluster = start_cluster(NoHooks, ClusterSettings::for_tests(OWNER_COUNT)).await;
    let (expected, session) =
        (create_pin(&cluster, "a").await, cluster.connect_analyst(1).await.unwrap());
    cluster.owners.set_availability(OwnerId(3), Availability::Offline);

    let (options, mut progress) = watch_progress("a");
    let options = QueryOptions { max_unproved_share: 1.0, ..options };
    let swap_owners = async {
        progress.wait_for(|&count| count == 3).await.unwrap();
        cluster.owners.set_availability(OwnerId(0), Availability::Offline);
        cluster.owners.set_availability(OwnerId(3), Availability::Online);
    };
    let (answer, ()) = tokio::join!(session.query(SQL, &options), swap_owners);
    let answer = answer.unwrap();
    assert_eq!((answer.table(), list_exclusions(&answer)), (expected.table(), Vec::new()));
    assert!(answer.included().eq(expected.included()));
    assert!(session.state().tree_size() > answer.summary().state.tree_size());

    let sql = "SELECT COUNT(*) FROM records WHERE owner_id = 0";
    let options = QueryOptions { timeout: Duration::from_secs(3), ..select_pin("a") };
    let result = session.query(sql, &options).await;
    let Err(QueryError::Pin(PinError::Pending { owners, .. })) = result else {
        panic!("{result:?}")
    };
    assert_eq!(Vec::from_iter(owners.into_keys()), [OwnerId(0)]);

    // An event ends the wait, and the answer names it.
    let (options, mut progress) = watch_progress("a");
    let reset_owner = async {
        progress.wait_for(|&count| count == 3).await.unwrap();
        submit_action(&cluster, Action::ResetOwner(OwnerId(0))).await;
    };
    let (answer, ()) = tokio::join!(session.query(SQL, &options), reset_owner);
    assert_eq!(list_exclusions(&answer.unwrap()), ["0 reset"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn equal_scans_at_two_pins_and_at_the_current_state_share_no_result() {
    let cluster = start_cluster(NoHooks, ClusterSettings::for_tests(OWNER_COUNT)).await;
    let mut expected = vec![create_pin(&cluster, "a").await, create_pin(&cluster, "b").await];
    let session = cluster.connect_analyst(1).await.unwrap();
    expected.push(session.query(SQL, &skip_row_proofs(1.0)).await.unwrap());
    assert!(expected.windows(2).all(|pair| pair[0].table() != pair[1].table()));
    let run_query = async |index: usize| {
        let pin = ["a", "b"].get(index % 3).map(|&name| name.to_owned());
        let answer = session.query(SQL, &QueryOptions { pin, ..skip_row_proofs(1.0) }).await?;
        assert_eq!(answer.table(), expected[index % 3].table());
        anyhow::Ok(())
    };
    try_join_all((0..30).map(run_query)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pinned_scans_that_never_finish_delay_no_fast_statement() {
    let Network { cluster, session, probe } =
        Network::start(ClusterSettings::for_tests(OWNER_COUNT)).await;
    let expected = create_pin(&cluster, "a").await;
    probe.evaluations.send_modify(Vec::clear);
    probe.set_pause(Some(|scan| !scan.filter.is_true()));
    let current_query = async {
        probe.wait_for_evaluation().await;
        let answer = session.query("SELECT COUNT(*) FROM records", &skip_row_proofs(1.0)).await;
        probe.set_pause(None);
        answer
    };
    let options = select_pin("a");
    let (pinned, current) = tokio::join!(session.query(SQL, &options), current_query);
    assert_eq!(current.unwrap().included().count(), OWNER_COUNT as usize);
    assert_eq!(pinned.unwrap().table(), expected.table());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_coordinator_can_substitute_the_pinned_state() {
    let substitution = Arc::<StateSubstitution>::default();
    let hooks = FirstCoordinatorHook(substitution.clone());
    let cluster = start_cluster(hooks, ClusterSettings::for_tests(OWNER_COUNT)).await;
    let expected = create_pin(&cluster, "a").await;
    create_pin(&cluster, "b").await;
    let session = cluster.connect_analyst(0).await.unwrap();
    for state in [session.get_pinned_state("b").await.unwrap(), session.state()] {
        *substitution.state.lock() = Some(state.summary_delta_since(0));
        substitution.count.store(0, Ordering::Relaxed);
        // A session asks a random coordinator first.
        while substitution.count.load(Ordering::Relaxed) == 0 {
            let session = cluster.connect_analyst(1).await.unwrap();
            assert_eq!(
                session.query(SQL, &select_pin("a")).await.unwrap().table(),
                expected.table()
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_coordinator_can_drop_an_owner_or_ask_another_version() {
    use CoordinatorBehavior::*;
    let check_behavior = async |behavior| {
        let coordinator = Arc::<DishonestCoordinator>::default();
        // Being the only coordinator, it can delay the answer for as long as it lies.
        let settings = ClusterSettings {
            coordinator_count: 1,
            registry_node_count: 1,
            ..ClusterSettings::for_tests(OWNER_COUNT)
        };
        let cluster = start_cluster(FirstCoordinatorHook(coordinator.clone()), settings).await;
        let (expected, session) =
            (create_pin(&cluster, "a").await, cluster.connect_analyst(1).await?);
        coordinator.set_behavior(Some(behavior));
        let end_fault = async {
            while coordinator.count_faults() < 3 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            coordinator.set_behavior(None);
        };
        let options = select_pin("a");
        let (answer, ()) = tokio::join!(session.query(SQL, &options), end_fault);
        let answer = answer?;
        assert_eq!(
            (answer.table(), list_exclusions(&answer)),
            (expected.table(), Vec::new()),
            "{behavior:?}"
        );
        anyhow::Ok(())
    };
    let behaviors =
        [DropContributions, WithholdResults, ClaimOffline, AskOlderVersion, WithholdRowProofs];
    try_join_all(behaviors.map(check_behavior)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_that_lies_at_a_pin_is_excluded_only_by_its_logged_suspension() {
    let settings = ClusterSettings {
        false_rows: vec![(OwnerId(2), 500)],
        ..ClusterSettings::for_tests(OWNER_COUNT)
    };
    let cluster = start_cluster(NoHooks, settings).await;
    create_pin(&cluster, "a").await;
    let (session, sql) = (
        cluster.connect_analyst(1).await.unwrap(),
        "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'A00.0'",
    );
    let answer = session.query(sql, &select_pin("a")).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["2 suspended"]);
    let current = session.state();
    assert_eq!(current.get_owner(OwnerId(2)).unwrap().suspensions.len(), 1);
}
