//! A coordinator, alone or with an owner, tries to log a result root other than the honest one.

use std::net::TcpListener;

use vfq_client::{AuditedRound, QueryOptions};
use vfq_coordinator::CoordinatorConfig;
use vfq_core::base_schema::AGE;
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::merkle::PrunedTree;
use vfq_core::owner_set::OwnerSet;
use vfq_core::predicate::Predicate;
use vfq_core::round::{
    Assignment, Lane, LaneId, LogOrder, Opening, ResultRoot, RoundId, RoundRequest,
    hash_encoded_scan,
};
use vfq_core::row_scan::RowScan;
use vfq_core::state::Principal;
use vfq_core::sync::Nonce;
use vfq_core::value_set::ValueSet;
use vfq_files::read_secret_key;
use vfq_net::{Listener, RegistryClient};
use vfq_protocol::mac::MacTag;
use vfq_protocol::old_rounds::{AssignedScan, LaneRequest, LaneTask, SubmittedRoot, compress_scan};
use vfq_protocol::proofs::{Outcome, decode_items};
use vfq_protocol::{ClientMessage, OwnerMessage, Request, RequestError, Response, ServerMessage};
use vfq_replica::Rejection;
use vfq_sim::cluster::ClusterSettings;

use crate::{Network, OWNER_COUNT, SQL};

/// Replaces the primary coordinator of [`TARGET_OWNER`], so nobody else asks that owner first.
struct ByzantineCoordinator {
    network: Network,
    listener: Listener<()>,
    registry: RegistryClient,
}

const TARGET_OWNER: OwnerId = OwnerId(0);

fn build_scan(age: i64) -> RowScan {
    let filter = Predicate::In(AGE, ValueSet::range(age.into(), None));
    RowScan { filter, groups: Vec::new(), measures: Vec::new() }
}

impl ByzantineCoordinator {
    async fn start() -> Self {
        let mut network = Network::start(ClusterSettings::for_tests(OWNER_COUNT)).await;
        network.session = network.connect_auditor().await;
        network.cluster.owners.append_rows(TARGET_OWNER).await.unwrap();
        let state = network.session.sync().await.unwrap();
        let is_primary = |key: &PublicKey| {
            LogOrder::default().update(&state).list_assigned_owners(key, 0).contains(&TARGET_OWNER)
        };
        let index = state.catalog().coordinators().position(|other| is_primary(&other.public_key));
        let file =
            network.cluster.directory.get_config_file(&format!("coordinator-{}", index.unwrap()));
        network.cluster.coordinators.remove(index.unwrap()).shutdown().await;
        let config = CoordinatorConfig::load(&file).unwrap();
        let key = read_secret_key(&config.secret_key_file).unwrap();
        let socket = TcpListener::bind(&config.listen_address).unwrap();
        let target_owner_key = state.get_owner(TARGET_OWNER).unwrap().enrollment.body.public_key;
        let admit = move |peer: &PublicKey| {
            (*peer == target_owner_key).then_some(()).ok_or(vfq_net::Refusal::NotReady)
        };
        let listener = Listener::new(socket, &key, admit).unwrap();
        Self { network, listener, registry: RegistryClient::new(&config.registry_nodes, &key) }
    }

    /// Returns analyst 0's request for the scans of ages 10 and 20.
    fn sign_request(&self) -> Signed<RoundRequest> {
        let key = read_secret_key(&self.network.cluster.directory.get_analyst_config(0).key_file)
            .unwrap();
        let state = self.network.session.state();
        let Some(Principal::Analyst(analyst)) = state.find_principal(&key.public_key()) else {
            panic!("the key belongs to no analyst")
        };
        let scans = [10, 20].map(|age| (encode(&build_scan(age)).into(), OwnerSet::all())).into();
        let (nonce, issued_at_ms) = (Nonce([0; 32]), state.catalog().clock_ms());
        Signed::sign(
            RoundRequest {
                analyst,
                nonce,
                issued_at_ms,
                scans,
                subscription: Default::default(),
                is_exclusive: false,
            },
            state.network(),
            &key,
        )
    }

    async fn open_round(&self) -> AuditedRound {
        let first = RoundId(self.network.session.state().tree_size());
        self.registry.call(Request::QueueScans(self.sign_request())).await.unwrap();
        self.network.session.get_round(Some(first)).await.unwrap()
    }

    /// Returns whether the leader accepts `root`.
    async fn submit_root(&self, lane: LaneId, root: SubmittedRoot) -> bool {
        match self.registry.call(Request::SubmitResultRoots(lane, vec![root])).await {
            Ok(Response::InvalidOwners(owners)) => owners.is_empty(),
            other => panic!("{other:?}"),
        }
    }

    /// Returns the owners that have a logged result, through the honest coordinator.
    async fn list_logged_owners(&self, audited: &AuditedRound) -> Vec<u32> {
        let (owners, scan) = (Vec::from_iter((0..OWNER_COUNT).map(OwnerId)), build_scan(10));
        let results =
            self.network.session.fetch_round_results(&audited.round, &scan, &owners).await;
        results.unwrap().iter().map(|result| result.owner().0).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_cannot_occupy_an_owners_position_with_the_answer_to_another_request() {
    let mut coordinator = ByzantineCoordinator::start().await;
    let (mut reader, mut writer) = coordinator.listener.accept().await.0.into_split();
    let audited = coordinator.open_round().await;
    let (state, lane) =
        (audited.round.state(), LaneId { round: audited.round.id(), lane: Lane::Fast });
    let root = state.get_owner(TARGET_OWNER).unwrap().active_root().unwrap();
    let current = (root.version, state.get_root_digest(TARGET_OWNER).unwrap());
    let leader_key = coordinator.registry.get_leader_key();
    let mut ask_owner = async |(version, owner_root): (u64, Hash), ages: &[i64]| {
        let encoded = Vec::from_iter(ages.iter().map(|&age| encode(&build_scan(age))));
        let compressed = Vec::from_iter(encoded.iter().map(|scan| compress_scan(scan)));
        let scans = (0..).zip(&compressed).map(|(position, scan)| AssignedScan {
            position,
            scan,
            analysts: [MemberId(0)][..].into(),
        });
        let request = LaneRequest {
            version,
            task: LaneTask { lane, leader_key, scan_count: 2, scans: scans.collect() },
        };
        writer.queue_message(&ServerMessage::LaneRequests(Lane::Fast, encode(&request).into()));
        writer.flush().await.unwrap();
        let outcomes = loop {
            let message = reader.read_message(1 << 20).await.unwrap();
            if let ClientMessage::Owner(OwnerMessage::LaneOutcomes(_, outcomes)) = message {
                break outcomes;
            }
        };
        let Some(Ok(Outcome::Proof(reply))) = decode_items(&outcomes).next() else {
            panic!("the owner has refused the request")
        };
        let (tag, [0, opening @ ..]) = reply.split_first_chunk().unwrap() else {
            panic!("limited")
        };
        let Opening { signature, leaves, .. } = Opening::decode(opening, 2).unwrap();
        let hashes = leaves.iter().zip(encoded.iter().cycle());
        let hashes =
            hashes.map(|(leaf, scan)| leaf.compute_hash(&hash_encoded_scan(scan), &owner_root));
        let tree_root = PrunedTree::from_leaves(hashes.collect()).unwrap().root();
        SubmittedRoot { owner: TARGET_OWNER, tree_root, signature, tag: MacTag(*tag) }
    };
    let honest = ask_owner(current, &[10, 20]).await;
    let attempts = [
        SubmittedRoot { tree_root: Hash::ZERO, ..honest },
        ask_owner(current, &[10]).await,
        ask_owner(current, &[10, 21]).await,
        ask_owner(current, &[20, 10]).await,
        ask_owner((root.version - 1, root.previous_root), &[10, 20]).await,
    ];
    for (index, attempt) in attempts.into_iter().enumerate() {
        assert!(!coordinator.submit_root(lane, attempt).await, "attempt {index}");
    }
    // It logs the honest root and tells nobody its path. The tag or the signature suffices.
    assert!(
        coordinator
            .submit_root(lane, SubmittedRoot { signature: attempts[1].signature, ..honest })
            .await
    );
    assert!(coordinator.submit_root(lane, SubmittedRoot { tag: attempts[1].tag, ..honest }).await);
    assert_eq!(coordinator.list_logged_owners(&audited).await, Vec::from_iter(0..OWNER_COUNT));

    // The next round has the same scans and the same root of the owner.
    coordinator.network.session.sync().await.unwrap();
    let next_lane = LaneId { round: coordinator.open_round().await.round.id(), ..lane };
    assert!(next_lane != lane && !coordinator.submit_root(next_lane, honest).await, "replay");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_that_signs_two_roots_for_one_round_excludes_only_itself() {
    let coordinator = ByzantineCoordinator::start().await;
    let audited = coordinator.open_round().await;
    let (state, lane) =
        (audited.round.state(), LaneId { round: audited.round.id(), lane: Lane::Fast });
    let assignment =
        Assignment { scan_count: 2, scans: (0..).zip(audited.round.list_scans()).collect() };
    let (owner_root, tree_root) = (state.get_root_digest(TARGET_OWNER).unwrap(), Hash([1; 32]));
    let root = ResultRoot {
        owner: TARGET_OWNER,
        lane,
        owner_root,
        assignment: assignment.compute_digest(),
        tree_root,
    };
    let key_file =
        coordinator.network.cluster.directory.get_owner_config(TARGET_OWNER).unwrap().key_file;
    let signature =
        Signed::sign(root, state.network(), &read_secret_key(&key_file).unwrap()).signature;
    assert!(
        coordinator
            .submit_root(
                lane,
                SubmittedRoot { owner: TARGET_OWNER, tree_root, signature, tag: MacTag::default() }
            )
            .await
    );
    assert_eq!(coordinator.list_logged_owners(&audited).await, Vec::from_iter(1..OWNER_COUNT));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_cannot_ask_in_the_name_of_an_analyst() {
    let coordinator = ByzantineCoordinator::start().await;
    let mut request = coordinator.sign_request();
    request.body.scans.pop();
    let error = coordinator.registry.call(Request::QueueScans(request)).await.unwrap_err();
    assert_eq!(error, RequestError::Rejected(Rejection::InvalidSignature));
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
