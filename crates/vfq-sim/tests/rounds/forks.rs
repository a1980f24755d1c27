//! A registry that forks between a round and the logging of its results.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use futures::{StreamExt, TryStreamExt, stream};
use vfq_client::{QueryError, Session, SessionOptions};
use vfq_coordinator::{CoordinatorOptions, FaultHook, Interception};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::SecretKey;
use vfq_core::merkle::{LogHasher, TreeHasher};
use vfq_core::round::Lane;
use vfq_files::read_secret_key;
use vfq_owner::OwnerOptions;
use vfq_protocol::rounds::{EntryInclusion, LaneEvent, LaneUpdate};
use vfq_protocol::{Request, Response};
use vfq_registry::RegistryConfig;
use vfq_sim::cluster::{ClusterSettings, InProcessCluster};
use vfq_sim::hooks::Hooks;

use crate::faults::build_slow_statement;
use crate::{Probe, SQL, require_coverage};

/// Delays the slow lane until the fast one is logged, so that their entries have different checkpoints.
#[derive(Default)]
struct ForkInjector {
    probe: Arc<Probe>,
    /// Once it has the registry's keys, it shows the fast lane's entries in a forked log.
    registry_keys: OnceLock<Vec<SecretKey>>,
    consistency_request_count: AtomicUsize,
    ignores_consistency_requests: AtomicBool,
}

struct ForkHooks(Arc<ForkInjector>);

impl FaultHook for ForkInjector {
    fn intercept_request(&self, request: &mut Request) -> Interception {
        let is_counted = matches!(request, Request::ProveConsistency { .. });
        self.consistency_request_count.fetch_add(is_counted.into(), Ordering::SeqCst);
        match is_counted && self.ignores_consistency_requests.load(Ordering::SeqCst) {
            true => Interception::Ignore,
            false => Interception::Forward,
        }
    }

    fn alter_response(&self, response: &mut Response) {
        if let Response::Lane(LaneUpdate { lane, event: LaneEvent::Logged(inclusion), .. }) =
            response
            && lane.lane == Lane::Fast
        {
            self.probe.set_pause(None);
            if let Some(keys) = self.registry_keys.get() {
                fork_log(inclusion, keys);
            }
        }
    }
}

impl Hooks for ForkHooks {
    fn configure_coordinator(&self, _: &str, options: &mut CoordinatorOptions) {
        options.fault_hook = Some(self.0.clone());
    }

    fn configure_owner(&self, _: OwnerId, options: &mut OwnerOptions) {
        options.interceptor = Some(self.0.probe.clone());
    }
}

/// Replaces every subtree after the entry of `inclusion`, and signs the resulting checkpoint.
fn fork_log(inclusion: &mut EntryInclusion, keys: &[SecretKey]) {
    let EntryInclusion { logged, index, checkpoint, inclusion_proof, links } = inclusion;
    let link = links.last_mut().unwrap();
    let mut replace_hash = |[old, new]: [Hash; 2]| {
        link.prefix.proof.iter_mut().filter(|hash| **hash == old).for_each(|hash| *hash = new);
    };
    let mut nodes =
        [LogHasher::hash_leaf(&Entry::ResultBlocks(logged.clone().into()).to_leaves()[0]); 2];
    let has_sibling = |level: &u32| ((*index >> level) ^ 1) << level < checkpoint.body.size;
    for (level, sibling) in (0..32).filter(has_sibling).zip(inclusion_proof) {
        if (*index >> level) % 2 == 1 {
            nodes = nodes.map(|node| LogHasher::hash_children(sibling, &node));
        } else {
            let siblings = [std::mem::replace(sibling, Hash::ZERO), Hash::ZERO];
            nodes = [0, 1].map(|side| LogHasher::hash_children(&nodes[side], &siblings[side]));
            replace_hash(siblings);
        }
        replace_hash(nodes);
    }
    (checkpoint.body.root, link.root) = (nodes[1], nodes[1]);
    for signature in &mut checkpoint.signatures {
        signature.signature = checkpoint.body.sign(&keys[usize::from(signature.key_index)]);
    }
}

async fn start_cluster(is_forked: bool) -> (InProcessCluster, Arc<ForkInjector>) {
    let settings = ClusterSettings { coordinator_count: 1, ..ClusterSettings::for_tests(1) };
    let injector = Arc::<ForkInjector>::default();
    injector.probe.set_pause(Some(|scan| count_encoded_bytes(scan) > 1_000));
    let hooks = Arc::new(ForkHooks(injector.clone()));
    let cluster = InProcessCluster::start_with(settings, Default::default(), hooks).await.unwrap();
    let keys = (0..cluster.registry_nodes.len()).map(|index| {
        let file = cluster.directory.get_config_file(&format!("registry-{index}"));
        read_secret_key(&RegistryConfig::load(&file).unwrap().secret_key_file).unwrap()
    });
    if is_forked {
        injector.registry_keys.get_or_init(|| keys.collect());
    }
    (cluster, injector)
}

/// Opens a session that never syncs by itself, like that of a short `vfq query`.
async fn connect_session(cluster: &InProcessCluster) -> Result<Session, QueryError> {
    let mut config = cluster.directory.get_analyst_config(0);
    config.session_file = Some(config.key_file.with_extension("session"));
    Session::connect_with(&config, SessionOptions { sync_interval: None, ..Default::default() })
        .await
}

async fn sync_until_error(session: &Session) -> QueryError {
    loop {
        if let Err(error) = session.sync().await {
            return error;
        }
    }
}

async fn query_both_lanes(session: &Session) -> Result<(), QueryError> {
    session.query_group(&[SQL, &build_slow_statement()], &require_coverage(1.0)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn checkpoints_of_results_are_compared_without_a_request() {
    let (cluster, injector) = start_cluster(false).await;
    query_both_lanes(&connect_session(&cluster).await.unwrap()).await.unwrap();
    assert_eq!(injector.consistency_request_count.load(Ordering::SeqCst), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn checkpoints_of_overlapping_operations_are_compared_without_a_round_trip() {
    let (cluster, injector) = start_cluster(false).await;
    let (session, options) = (connect_session(&cluster).await.unwrap(), require_coverage(1.0));
    injector.ignores_consistency_requests.store(true, Ordering::SeqCst);
    let sqls = Vec::from_iter(
        (0..10).map(|age| format!("SELECT COUNT(*) FROM records WHERE age > {age}")),
    );
    let queries = stream::iter(&sqls).map(|sql| session.query(sql, &options)).buffer_unordered(2);
    tokio::select! {
        answers = queries.try_collect::<Vec<_>>() => assert_eq!(answers.unwrap().len(), sqls.len()),
        error = sync_until_error(&session) => panic!("{error}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fork_that_holds_all_results_shows_in_overlapping_operations() {
    let (cluster, _) = start_cluster(true).await;
    let (session, options) = (connect_session(&cluster).await.unwrap(), require_coverage(1.0));
    let mut query = Box::pin(session.query(SQL, &options));
    let result = tokio::select! {
        result = &mut query => result,
        _ = sync_until_error(&session) => query.await,
    };
    let error = match result {
        // The coordinator can prove no fork against a shorter checkpoint of a concurrent sync.
        Err(error) if error.to_string().contains("invalid consistency proof") => return,
        Err(error) => error,
        Ok(_) => session.sync().await.expect_err("the session has both histories"),
    };
    assert!(matches!(error, QueryError::Fork { .. }), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_from_two_histories_yield_evidence_and_no_answer() {
    let (cluster, _) = start_cluster(true).await;
    let session = connect_session(&cluster).await.unwrap();
    let result = query_both_lanes(&session).await;
    let Err(QueryError::Fork { evidence, .. }) = result else { panic!("{result:?}") };
    assert!(!evidence.verify(session.trust()).unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fork_that_holds_all_results_shows_at_the_next_sync_of_any_process() {
    for is_same_process in [true, false] {
        let (cluster, _) = start_cluster(true).await;
        let session = connect_session(&cluster).await.unwrap();
        session.query(SQL, &require_coverage(1.0)).await.unwrap();
        let result = match is_same_process {
            true => session.sync().await.map(drop),
            false => connect_session(&cluster).await.map(drop),
        };
        assert!(matches!(result, Err(QueryError::Fork { .. })), "{result:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fork_that_holds_all_results_shows_in_a_concurrent_process() {
    let (cluster, _) = start_cluster(true).await;
    let concurrent = connect_session(&cluster).await.unwrap();
    connect_session(&cluster).await.unwrap().query(SQL, &require_coverage(1.0)).await.unwrap();
    let result = concurrent.sync().await.map(drop);
    assert!(matches!(result, Err(QueryError::Fork { .. })), "{result:?}");
}
