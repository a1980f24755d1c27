//! State sync, relayed writes and failover between registry nodes.

use std::time::{Duration, Instant};

use futures::future::join_all;
use vfq_coordinator::limits::{MIN_OUTAGE_TIME, REDIAL_TIME};
use vfq_core::entry::Write;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::sync::{Nonce, SyncScope};
use vfq_net::{Link, LinkError, Refusal};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::{RequestError, SyncRequest};
use vfq_replica::Rejection;
use vfq_replica::testing::{ORIGIN, derive_key};
use vfq_verify::{Trust, VerifiedState, verify_receipt};

use crate::fixture::{
    Network, NodeFault, REGISTRY_SIZE, collect_outcomes, run_with_timeout, start_network,
    wait_until,
};

fn build_trust() -> Trust {
    Trust::new(ORIGIN, derive_key("steward", 0).public_key())
}

/// Advances `known` to a checkpoint that seals a nonce derived from `nonce_byte`.
async fn sync_with_nonce(
    link: &Link,
    known: Option<&VerifiedState>,
    nonce_byte: u8,
) -> Result<VerifiedState, LinkError> {
    let (nonce, known_size) = (Nonce([nonce_byte; 32]), known.map_or(0, |known| known.tree_size()));
    let request = SyncRequest { scope: SyncScope::Full, known_size, nonce: Some(nonce) };
    let (update, _) = link.sync(request).await?;
    let state = VerifiedState::advance(&build_trust(), known, &update).unwrap();
    state.verify_nonce(&nonce, update.nonce_proof.as_ref()).unwrap();
    Ok(state)
}

fn sign_next_root(network: &Network, row_count: u64) -> Write {
    let log = &network.registry.lock().log;
    let (root, proof) = log.build_root(OwnerId(0), row_count);
    log.sign_usable_root(root, proof, &derive_key("owner", 0))
}

#[tokio::test]
async fn seals_concurrent_nonces() {
    let (_network, host, _coordinator) = start_network(1).await;
    let link = host.connect("analyst", 0);
    let known = sync_with_nonce(&link, None, 0).await.unwrap();
    for state in join_all((1..50).map(|byte| sync_with_nonce(&link, Some(&known), byte))).await {
        assert!(state.unwrap().tree_size() > known.tree_size());
    }
}

#[tokio::test]
async fn relays_writes_to_the_leader_and_notifies_the_owner() {
    let (network, host, coordinator) = start_network(1).await;
    let link = host.connect_owners(&coordinator, 1).await.remove(0);
    let [write, conflicting_write] = [10, 20].map(|row_count| sign_next_root(&network, row_count));

    let receipt = link.submit(write.clone()).await.unwrap();
    verify_receipt(&build_trust(), &write, &receipt).unwrap();
    wait_until(|| *link.watch_state_changes().borrow() == receipt.index + 1).await;
    let error = link.submit(conflicting_write).await.unwrap_err();
    assert!(matches!(
        error,
        LinkError::Request(RequestError::Rejected(Rejection::RootConflict { .. }))
    ));
}

#[tokio::test]
async fn restarted_coordinator_proves_consistency_with_an_older_checkpoint() {
    let (network, host, coordinator) = start_network(1).await;
    let known = sync_with_nonce(&host.connect("analyst", 0), None, 0).await.unwrap();
    coordinator.shutdown().await;
    network.registry.lock().log.advance_clock(100_000);
    let coordinator = host.start_coordinator().await;
    run_with_timeout(coordinator.wait_until_serving()).await;
    let state = sync_with_nonce(&host.connect("analyst", 0), Some(&known), 1).await.unwrap();
    assert!(state.tree_size() > known.tree_size() + 50);
}

#[tokio::test]
async fn fails_over_from_a_silent_leader_and_from_a_lagging_node() {
    for fault in [NodeFault::Silent, NodeFault::Lagging] {
        let (network, host, _coordinator) = start_network(1).await;
        let followed_index = *network.registry.lock().followed_indexes.last().unwrap();
        network.registry.lock().leader_index = followed_index;
        let link = host.connect("analyst", 0);
        let known = sync_with_nonce(&link, None, 0).await.unwrap();

        network.registry.lock().faults[followed_index] = Some(fault);
        network.registry.lock().leader_index = (followed_index + 2) % REGISTRY_SIZE;
        // A lagging node then needs more than the sync timeout to deliver its backlog.
        let size = known.tree_size() + 20;
        wait_until(|| network.registry.lock().log.state().tree_size() >= size).await;
        assert!(sync_with_nonce(&link, Some(&known), 1).await.unwrap().tree_size() > size);
    }
}

#[tokio::test]
async fn refuses_syncs_and_queries_without_the_registry_and_then_recovers() {
    let (network, host, coordinator) = start_network(1).await;
    wait_until(|| coordinator.is_warmed_up()).await;
    let link = host.connect("analyst", 0);
    network.registry.lock().faults.fill(Some(NodeFault::Silent));
    let is_unavailable = |error| matches!(error, LinkError::Request(RequestError::Unavailable(_)));
    run_with_timeout(async {
        while !collect_outcomes(&link, network.open_round(b"scan")).await.is_err_and(is_unavailable)
        {
            assert!(sync_with_nonce(&link, None, 0).await.is_err_and(is_unavailable));
        }
    })
    .await;

    network.registry.lock().faults.fill(None);
    sync_with_nonce(&link, None, 1).await.unwrap();
    assert_eq!(collect_outcomes(&link, network.open_round(b"scan")).await.unwrap().len(), 1);
}

#[tokio::test]
async fn reports_no_owner_as_offline_before_it_could_redial_after_an_outage() {
    let (network, host, coordinator) = start_network(1).await;
    let owner_links = host.connect_owners(&coordinator, 1).await;
    network.registry.lock().faults.fill(Some(NodeFault::Silent));
    wait_until(|| coordinator.get_checkpoint_age() > MIN_OUTAGE_TIME).await;
    drop(owner_links);
    wait_until(|| coordinator.get_status().serving_owner_count == 0).await;

    let (link, recovery_time) = (host.connect("analyst", 0), Instant::now());
    network.registry.lock().faults.fill(None);
    let outcomes = run_with_timeout(async {
        loop {
            match collect_outcomes(&link, network.open_round(b"scan")).await {
                Ok(outcomes) if outcomes[&0] != Err(MissingReason::NotInRound) => break outcomes,
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    });
    assert_eq!(outcomes.await[&0], Err(MissingReason::Offline));
    assert!(recovery_time.elapsed() >= REDIAL_TIME, "{:?}", recovery_time.elapsed());
}

#[tokio::test]
async fn never_adopts_a_state_that_the_checkpoint_does_not_seal() {
    let network = Network::start(1);
    network.registry.lock().faults.fill(Some(NodeFault::ForgedState));
    let host = network.prepare_host(0);
    let coordinator = host.start_coordinator().await;
    wait_until(|| network.registry.lock().followed_indexes.len() > REGISTRY_SIZE).await;
    let result = sync_with_nonce(&host.connect("owner", 1), None, 0).await;
    assert_eq!(result.unwrap_err(), LinkError::Refused(Refusal::NotReady));

    network.registry.lock().faults[2] = None;
    run_with_timeout(coordinator.wait_until_serving()).await;
}

#[tokio::test]
async fn reaches_a_leader_that_was_replaced_under_a_new_key() {
    let (mut network, host, _coordinator) = start_network(1).await;
    let new_key = derive_key("registry", 9);
    {
        let registry = &mut *network.registry.lock();
        let state = registry.log.state();
        let mut key_set = state.catalog().key_set().body.clone();
        (key_set.sequence, key_set.first_index) = (1, state.tree_size());
        key_set.keys[2].public_key = new_key.public_key();
        let signed = Signed::sign(key_set, state.network(), &derive_key("steward", 0));
        registry.log.submit(&Write::InstallKeySet(signed)).unwrap();
        registry.leader_index = 2;
    }
    network.replace_node(2, new_key);
    sync_with_nonce(&host.connect("analyst", 0), None, 0).await.unwrap();
}
