//! What a coordinator can put into the log, and what others can read there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use vfq_client::QueryOptions;
use vfq_coordinator::lanes::VerifiedReplies;
use vfq_coordinator::{CoordinatorConfig, CoordinatorOptions, FaultHook, Interception};
use vfq_core::encoding::encode;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_core::predicate::Predicate;
use vfq_core::round::RoundRequest;
use vfq_core::row_scan::RowScan;
use vfq_core::state::Principal;
use vfq_core::sync::Nonce;
use vfq_files::read_secret_key;
use vfq_net::{Link, LinkError, RegistryClient};
use vfq_protocol::lane::OwnerReply;
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::Rejection;
use vfq_sim::cluster::{ClusterSettings, InProcessCluster};
use vfq_sim::hooks::Hooks;

use crate::{Network, OWNER_COUNT, SQL, list_exclusions, skip_row_proofs};

/// Makes the first coordinator log each owner's first reply in place of its later ones.
#[derive(Clone, Default)]
struct ReplayHook {
    first_replies: Arc<Mutex<BTreeMap<(OwnerId, usize), Bytes>>>,
    replay_count: Arc<AtomicUsize>,
}

impl FaultHook for ReplayHook {
    fn intercept_request(&self, _: &mut Request) -> Interception {
        Interception::Forward
    }

    fn alter_response(&self, _: &mut Response) {}

    fn alter_replies(&self, replies: &mut VerifiedReplies) {
        for OwnerReply { owner, bytes, .. } in &mut replies.valid {
            // A reply of the same size has as many tags, so it stays well formed.
            let mut first_replies = self.first_replies.lock();
            let first = first_replies.entry((*owner, bytes.len())).or_insert(bytes.clone());
            self.replay_count.fetch_add((first != bytes).into(), Ordering::SeqCst);
            bytes.clone_from(first);
        }
    }
}

impl Hooks for ReplayHook {
    fn configure_coordinator(&self, name: &str, options: &mut CoordinatorOptions) {
        if name == "coordinator-0" {
            options.fault_hook = Some(Arc::new(self.clone()));
        }
    }
}

fn connect_as_coordinator(network: &Network) -> RegistryClient {
    let file = network.cluster.directory.get_config_file("coordinator-0");
    let config = CoordinatorConfig::load(&file).unwrap();
    RegistryClient::new(&config.registry_nodes, &read_secret_key(&config.secret_key_file).unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_cannot_occupy_an_owners_position_with_the_answer_to_another_request() {
    let (settings, hook) = (ClusterSettings::for_tests(4 * OWNER_COUNT), ReplayHook::default());
    let cluster =
        InProcessCluster::start_with(settings, Default::default(), Arc::new(hook.clone()));
    let cluster = cluster.await.unwrap();
    let sessions =
        [cluster.connect_analyst(0).await.unwrap(), cluster.connect_analyst(1).await.unwrap()];
    let (sql, options) = ("SELECT COUNT(*) FROM records", skip_row_proofs(0.0));
    for owner in (0..)
        .map(OwnerId)
        .take_while(|owner| owner.0 < 4 || hook.replay_count.load(Ordering::SeqCst) == 0)
    {
        cluster.owners.append_rows(owner).await.unwrap();
        let answers =
            tokio::try_join!(sessions[0].query(sql, &options), sessions[1].query(sql, &options));
        for answer in <[_; 2]>::from(answers.unwrap()) {
            let row_count: u64 = answer.included().map(|root| root.row_count).sum();
            assert_eq!(answer.table().rows[0].cells[0].to_string(), row_count.to_string());
            assert_eq!(list_exclusions(&answer), [""; 0]);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_cannot_ask_in_the_name_of_an_analyst() {
    let network = Network::start(ClusterSettings::for_tests(1)).await;
    let key = read_secret_key(&network.cluster.directory.get_analyst_config(0).key_file).unwrap();
    let state = network.session.state();
    let Some(Principal::Analyst(analyst)) = state.find_principal(&key.public_key()) else {
        panic!("the key belongs to no analyst")
    };
    let scan = RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    };
    let request = RoundRequest {
        pin: None,
        analyst,
        nonce: Nonce([0; 32]),
        issued_at_ms: state.catalog().clock_ms(),
        subscription: Default::default(),
        is_exclusive: false,
        scans: vec![(encode(&scan).into(), [OwnerId(0)].into_iter().collect())],
    };
    let mut request = Signed::sign(request, state.network(), &key);
    // A coordinator submits a copy of a request only for the analyst that has signed it.
    for (index, is_forbidden) in [(1, true), (0, false)] {
        let config = network.cluster.directory.get_analyst_config(index);
        let key = read_secret_key(&config.key_file).unwrap();
        let link = Link::new(config.coordinators[0].clone(), key, Default::default());
        match link.call(Request::QueueScans(request.clone())).await {
            Err(LinkError::Request(RequestError::Forbidden)) if is_forbidden => {}
            Ok(Response::Done) if !is_forbidden => {}
            result => panic!("analyst {index} got {result:?}"),
        }
    }
    request.body.scans[0].1 = OwnerSet::all();
    let result = connect_as_coordinator(&network).call(Request::QueueScans(request)).await;
    assert_eq!(result.unwrap_err(), RequestError::Rejected(Rejection::InvalidSignature));
}

/// The scans of all analysts can exceed the rate of the steward's link.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn feed_of_the_steward_has_no_scans() {
    let network = Network::start(ClusterSettings {
        registry_node_count: 1,
        ..ClusterSettings::for_tests(OWNER_COUNT)
    })
    .await;
    let directory = &network.cluster.directory;
    let config = CoordinatorConfig::load(&directory.get_config_file("coordinator-0")).unwrap();
    let key = read_secret_key(&directory.get_steward_config().key_file).unwrap();
    let registry = RegistryClient::new(&config.registry_nodes, &key);
    let mut feed = registry.links()[0].send_request(Request::Follow);
    assert!(matches!(feed.receive_response().await, Ok(Response::Snapshot { .. })));

    network.session.query(SQL, &QueryOptions::default()).await.unwrap();
    let size = network.session.sync().await.unwrap().tree_size();
    loop {
        match feed.receive_response().await.unwrap() {
            Response::Entries { checkpoint, .. } if checkpoint.body.size >= size => break,
            response => assert!(matches!(response, Response::Entries { .. }), "{response:?}"),
        }
    }
}
