//! A healthy registry, as coordinators, auditors and operators see it.

use std::time::{Duration, Instant};

use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::entry::{Entry, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::merkle::{LogHasher, TreeHasher};
use vfq_net::{ConnectError, Endpoint, Refusal, connect};
use vfq_protocol::{Request, RequestError, Response};
use vfq_registry::{NodeRole, NodeStatus, Registry, RegistryConfig, RegistryOptions};
use vfq_replica::Rejection;
use vfq_replica::testing::derive_key;

use crate::harness::{Cluster, OWNER_COUNT, retry_while_unavailable, submit_write, wait_for};

#[tokio::test(flavor = "multi_thread")]
async fn signs_writes_with_one_three_and_five_nodes() {
    for node_count in [1, 3, 5] {
        let mut cluster = Cluster::start(node_count).await;
        let receipt = cluster.publish_roots(20).await;
        assert_eq!(receipt.checkpoint.signatures.len(), node_count / 2 + 1);
        cluster.assert_extends(&receipt).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waits_for_min_signature_count() {
    let mut cluster = Cluster::start(3).await;
    for node in &mut cluster.nodes {
        node.stop().await;
        node.config.min_signature_count = Some(3);
        node.start().await;
    }
    assert_eq!(cluster.publish_roots(1).await.checkpoint.signatures.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_the_receipt_of_a_retry_and_rejects_invalid_writes() {
    let mut cluster = Cluster::start(3).await;
    let client = cluster.connect_client("coordinator");
    let [first, mut forged, third] = [0; 3].map(|owner| cluster.build_root_update(owner));
    let Write::UpdateRoot(update) = &mut forged else { unreachable!() };
    update.root.body.row_log_root = Hash([1; 32]);

    let receipt = submit_write(&client, &first).await.unwrap();
    let (retry, forged, third) = tokio::join!(
        submit_write(&client, &first),
        submit_write(&client, &forged),
        submit_write(&client, &third)
    );
    assert_eq!(retry.unwrap().index, receipt.index);
    assert_eq!(forged, Err(RequestError::Rejected(Rejection::InvalidSignature)));
    assert!(matches!(
        third,
        Err(RequestError::Rejected(Rejection::RootConflict { current_version: 1, .. }))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_invalid_row_transitions_and_verifies_long_ones_only_for_owners() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect_client("coordinator");
    for (role, proof_bytes) in [("owner", 10), ("owner", 10_000), ("analyst", 10_000)] {
        let (root, proof) = cluster.model.build_uncommitted_root(OwnerId(0), 1);
        let mut write = cluster.model.sign_usable_root(root, proof, &derive_key(role, 0));
        let Write::UpdateRoot(update) = &mut write else { unreachable!() };
        update.row_transition.proof = vec![0; proof_bytes].into();
        match (role, submit_write(&client, &write).await) {
            ("owner", Err(RequestError::Rejected(Rejection::InvalidEvidence(_))))
            | ("analyst", Err(RequestError::Rejected(Rejection::Unauthorized(_)))) => {}
            (_, result) => panic!("unexpected result for {role}: {result:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_replays_to_each_checkpoint_and_includes_nonce_roots() {
    let mut cluster = Cluster::start(1).await;
    let client = cluster.connect_client("coordinator");
    submit_write(&client, &cluster.build_root_update(0)).await.unwrap();
    let mut feed = client.links()[0].send_request(Request::Follow);
    let Ok(Response::Snapshot { mut state, mut frontier, .. }) = feed.receive_response().await
    else {
        panic!("the feed starts with a snapshot");
    };
    cluster.publish_roots(OWNER_COUNT).await;
    let nonce_root = Hash([7; 32]);
    retry_while_unavailable(async || client.call(Request::SealNonces(nonce_root)).await)
        .await
        .unwrap();

    let mut last_entry = None;
    while !matches!(&last_entry, Some(Entry::Seal(seal)) if seal.nonce_roots.starts_with(&[nonce_root]) && seal.nonce_roots.len() == 2)
    {
        let Ok(Response::Entries { leaves, checkpoint }) = feed.receive_response().await else {
            panic!("the feed continues with entries");
        };
        for leaf in leaves {
            frontier.push(LogHasher::hash_leaf(&leaf));
            last_entry = state.replay_leaf(&leaf).unwrap();
        }
        assert_eq!(frontier.root(), checkpoint.body.root);
    }
    assert!(state.owners().all(|record| record.root.is_some()));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_resumes_a_feed_without_a_snapshot() {
    let mut cluster = Cluster::start(3).await;
    let client = cluster.connect_client("coordinator");
    cluster.publish_roots(1).await;
    let response = retry_while_unavailable(async || client.call(Request::Follow).await).await;
    let Ok(Response::Snapshot { frontier, .. }) = response else {
        panic!("the feed starts with a snapshot");
    };
    cluster.publish_roots(OWNER_COUNT).await;
    for link in client.links().iter() {
        link.wait_until_connected().await;
        let response = link.call(Request::FollowFrom(frontier.size())).await;
        let Ok(Response::Entries { leaves, checkpoint }) = response else { panic!("{response:?}") };
        let mut frontier = frontier.clone();
        leaves.iter().for_each(|leaf| frontier.push(LogHasher::hash_leaf(leaf)));
        assert_eq!(frontier.root(), checkpoint.body.root);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_the_enrollment_of_a_small_order_key() {
    let cluster = Cluster::start(1).await;
    let mut enrollment = cluster.genesis.members[0].body.clone();
    (enrollment.sequence, enrollment.public_key) = (1, PublicKey([0; 32]));
    let signed = Signed::sign(enrollment, cluster.genesis.network(), &derive_key("steward", 0));
    let result =
        submit_write(&cluster.connect_client("steward"), &Write::EnrollMember(signed)).await;
    assert!(result.unwrap_err().to_string().contains("not a point of prime order"));
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_no_checkpoint_while_the_epoch_is_closed() {
    let cluster = Cluster::start(1).await;
    let mut key_set = cluster.genesis.key_set.body.clone();
    (key_set.sequence, key_set.epoch.is_closed) = (1, true);
    let signed = Signed::sign(key_set, cluster.genesis.network(), &derive_key("steward", 0));
    let (steward, write) = (cluster.connect_client("steward"), Write::InstallKeySet(signed));
    cluster.nodes[0].wait_for_status(|status| status.checkpoint_size.is_some()).await;
    let (start, mut submission) = (Instant::now(), std::pin::pin!(submit_write(&steward, &write)));
    tokio::select! {
        result = &mut submission => drop(result.unwrap()),
        _ = cluster.nodes[0].wait_for_status(|status| status.checkpoint_size.is_none()) => {
            // Once the epoch is closed, a request that has timed out gets no receipt by being
            // repeated. So only a commit that is well within the first timeout requires one.
            if start.elapsed() < Duration::from_secs(1) {
                submission.await.unwrap();
            }
        }
    }
    cluster.nodes[0].wait_for_status(|status| status.checkpoint_size.is_none()).await;
    let endpoint = cluster.nodes[0].get_endpoint();
    assert!(connect(&endpoint, &derive_key("analyst", 0)).await.is_err());
    assert!(cluster.connect_client("coordinator").call(Request::Follow).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_the_log_under_no_name_that_a_web_page_can_control() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    node.wait_for_status(|status| status.checkpoint_size.is_some()).await;
    for (host, expected) in
        [("localhost:80", 200), ("127.0.0.1", 200), ("[::1]:80", 200), ("rebound.example", 403)]
    {
        assert_eq!(node.fetch_path_with_host("/checkpoint", host).await.0, expected, "{host}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_only_the_steward_and_unrevoked_coordinators() {
    let mut cluster = Cluster::start(1).await;
    let coordinator = cluster.connect_client("coordinator");
    submit_write(&coordinator, &cluster.build_root_update(0)).await.unwrap();
    let mut feed = coordinator.links()[0].send_request(Request::Follow);
    feed.receive_response().await.unwrap();

    let mut enrollment = cluster.genesis.members[2].body.clone();
    (enrollment.sequence, enrollment.is_revoked) = (1, true);
    let revocation = Write::EnrollMember(Signed::sign(
        enrollment,
        cluster.genesis.network(),
        &derive_key("steward", 0),
    ));
    submit_write(&cluster.connect_client("steward"), &revocation).await.unwrap();

    // At most the checkpoints up to the revocation precede the end of the feed.
    let mut response_count = 0;
    while feed.receive_response().await.is_ok() {
        response_count += 1;
        assert!(response_count < 60, "the feed of a revoked key continues");
    }
    for role in ["coordinator", "analyst", "owner", "unenrolled"] {
        let result = connect(&cluster.nodes[0].get_endpoint(), &derive_key(role, 0)).await;
        assert!(matches!(result, Err(ConnectError::Refused(Refusal::NotEnrolled))), "role {role}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_checkpoint_tiles_and_status_over_http() {
    let mut cluster = Cluster::start(1).await;
    let receipt = cluster.publish_roots(OWNER_COUNT).await;
    let node = &cluster.nodes[0];

    let note = String::from_utf8(node.fetch_path("/checkpoint").await.1).unwrap();
    let checkpoint = SignedCheckpoint::parse_note(&note, cluster.genesis.key_set.clone()).unwrap();
    assert!(
        checkpoint.body.size >= receipt.checkpoint.body.size && checkpoint.signatures.len() == 1
    );

    let first_leaf = &cluster.genesis.clone().sign(&derive_key("steward", 0)).to_leaves()[0];
    let bundle = [&(first_leaf.len() as u16).to_be_bytes()[..], first_leaf].concat();
    assert_eq!(node.fetch_path("/tile/entries/000.p/1").await, (200, bundle));
    let (_, tile) = node.fetch_path("/tile/0/000").await;
    assert_eq!((tile.len(), &tile[..32]), (8192, &LogHasher::hash_leaf(first_leaf).0[..]));
    for path in
        ["/tile/0/009", "/tile/1/000", "/tile/9/000.p/1", "/tile/entries/009.p/1", "/raft.wal"]
    {
        assert_eq!(node.fetch_path(path).await.0, 404, "path {path}");
    }

    let status: NodeStatus = serde_json::from_slice(&node.fetch_path("/status").await.1).unwrap();
    assert_eq!((status.role, status.leader_index), (NodeRole::Leader, Some(0)));
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_writes_without_a_majority() {
    let mut cluster = Cluster::start(3).await;
    let receipt = cluster.publish_roots(1).await;
    cluster.assert_extends(&receipt).await;
    let leader = cluster.find_leader().await;
    let followers = [1, 2].map(|offset| (leader + offset) % 3);
    let client = cluster.connect_client("coordinator");
    wait_for(async || client.prove_consistency(1, 1).await.ok()).await;
    for follower in followers {
        cluster.nodes[follower].stop().await;
    }
    let write = cluster.build_root_update(1);
    assert!(matches!(client.submit(write.clone()).await, Err(RequestError::Unavailable(_))));

    // The restart mark lets one follower restore the majority while the other is still down.
    cluster.nodes[followers[0]].start().await;
    submit_write(&client, &write).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_an_inconsistent_configuration() {
    let cluster = Cluster::start(3).await;
    let running = || cluster.nodes[0].config.clone();
    let data_directory = cluster.directory.path().join("other");
    let mark_directory = Some(data_directory.join("mark"));
    let cases = [
        (running(), "another process is using data_directory"),
        (RegistryConfig { node_index: 1, ..running() }, "at node_index 1"),
        (
            RegistryConfig { peer_addresses: Vec::new(), ..running() },
            "peer_addresses has 0 elements",
        ),
        (RegistryConfig { min_signature_count: Some(1), ..running() }, "must be between 2 and 3"),
        (RegistryConfig { data_directory, mark_directory, ..running() }, "outside data_directory"),
    ];
    for (config, expected) in cases {
        let error = Registry::start(config, RegistryOptions::default()).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_port_answers_only_the_handshake_of_a_registry_key() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let endpoint =
        Endpoint { address: node.config.peer_listen_address.clone(), ..node.get_endpoint() };
    for (role, variant_index, is_answered) in
        [("registry", 0u8, true), ("registry", 1, false), ("coordinator", 0, false)]
    {
        let (mut reader, mut writer) =
            connect(&endpoint, &derive_key(role, 0)).await.unwrap().into_split();
        writer.write_message(&(variant_index, &cluster.genesis.key_set)).await.unwrap();
        assert_eq!(reader.read_frame(1024).await.is_ok(), is_answered, "role {role}");
    }
}
