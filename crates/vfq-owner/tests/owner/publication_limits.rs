//! An owner signs no root that the registry cannot admit, and works over a slow link.

use std::time::Duration;

use vfq_core::entry::{Action, Write};
use vfq_core::schema::{Attribute, ValueType};
use vfq_net::LinkShape;
use vfq_owner::{OwnerOptions, Publication};
use vfq_replica::testing::derive_key;

use crate::coordinator::WriteHandling;
use crate::harness::*;

fn count_segments(publication: &Publication) -> usize {
    publication.root().row_commitment.as_ref().unwrap().segment_row_counts.len()
}

#[tokio::test]
async fn owner_replaces_a_journaled_root_with_too_many_segments_and_merges_to_make_room() {
    let (network, batches) = (Network::start(), generate_batches::<12>());
    let owner = network.start_loaded_owner(&batches[..4]).await;
    network.set_write_handling(WriteHandling::Drop);
    let version_count = owner.get_status().retained_version_count;
    load_batch_until(&owner, &batches[4], || {
        owner.get_status().retained_version_count > version_count
    })
    .await;
    owner.shutdown().await;

    network.set_write_handling(WriteHandling::Forward);
    let options = OwnerOptions { max_segment_count: 4, ..build_options() };
    let owner = network.start_owner_with(options).await;
    for batch in &batches[4..] {
        assert!(count_segments(&load_batch(&owner, batch).await.unwrap()) <= 4);
    }
    network.assert_proved_rows(&network.get_root(), &batches).await;
}

#[tokio::test]
async fn owner_without_an_admissible_merge_keeps_answering_and_recovers_by_a_reset() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let options = OwnerOptions { max_segment_count: 1, ..build_options() };
    let owner = network.start_owner_with(options).await;
    load_batch(&owner, &batches[0]).await.unwrap();
    load_batch_until(&owner, &batches[1], || owner.get_status().publication_error.is_some()).await;
    network.assert_committed_rows(&batches[..1]).await;

    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| network.get_record().row_count() == count_rows(&batches)).await;
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn owner_receives_a_state_that_takes_longer_than_the_request_timeout() {
    let network = Network::start();
    // These definitions take 7 s.
    for index in 0..30 {
        let values = (0..200).map(|value| format!("{index}_{value:057}").as_str().into()).collect();
        let attribute =
            Attribute::new(&format!("kind_{index}"), ValueType::Category { values: Some(values) });
        let (network_id, key) = (network.get_catalog().network(), derive_key("owner", OWNER.0));
        let write = Write::sign_announcement(OWNER, attribute, network_id, &key);
        network.coordinators.update_registry(|registry| registry.submit(&write)).unwrap();
    }
    let link_shape = Some(LinkShape::new(Duration::ZERO, None, Some(800_000)));
    let owner = network.start_owner_with(OwnerOptions { link_shape, ..build_options() }).await;
    wait_until(|| owner.get_state().is_some()).await;
}

async fn publish_delayed_merge(receipt_delay: Duration, write_handling: [WriteHandling; 2]) {
    let network = Network::start();
    let batches = [10_000, 10_001, 10].map(generate_batch);
    network.start_loaded_owner(&batches[..2]).await.shutdown().await;
    // The first version after a start waits for the merge.
    let owner = network.start_loaded_owner(&[]).await;
    *network.coordinators.receipt_delay.lock() = receipt_delay;
    *network.coordinators.write_handling.lock() = write_handling;
    assert_eq!(count_segments(&load_batch(&owner, &batches[2]).await.unwrap()), 2);
}

#[tokio::test]
async fn owner_publishes_a_merge_whose_upload_takes_longer_than_the_request_timeout() {
    publish_delayed_merge(Duration::from_millis(5_200), [WriteHandling::Forward; 2]).await;
}

#[tokio::test]
async fn timeout_of_a_merge_grows_although_the_other_coordinator_fails_first() {
    let write_handling = [WriteHandling::Forward, WriteHandling::Drop];
    publish_delayed_merge(Duration::from_secs(7), write_handling).await;
}

#[tokio::test]
async fn journal_keeps_only_recent_versions_and_older_ones_stay_provable() {
    let (network, batches) = (Network::start(), Vec::from_iter((1..=270).map(generate_batch)));
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let first_root = network.get_root();
    load_batch(&owner, &batches[1]).await.unwrap();
    load_batch(&owner, &batches[2]).await.unwrap();
    // A restart restores the versions of the last 10 s.
    tokio::time::sleep(Duration::from_secs(10)).await;
    for batch in &batches[3..] {
        load_batch(&owner, batch).await.unwrap();
    }
    owner.shutdown().await;
    let journal = std::fs::read(network.get_path("versions")).unwrap();
    assert!(!journal.windows(32).any(|bytes| bytes == first_root.previous_root.0));

    let logged_root = network.get_root();
    let _owner = network.start_loaded_owner(&[]).await;
    assert_eq!(network.get_root(), logged_root);
    network.assert_committed_rows(&batches).await;
    network.assert_proved_rows(&first_root, &batches[..1]).await;
}
