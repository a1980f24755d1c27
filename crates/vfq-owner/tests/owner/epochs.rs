//! An owner whose registry has lost its last writes, because no copy of the log had them.

use std::fs;

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::entry::{Action, OwnerEnrollment, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_owner::{OwnerError, OwnerHandle, RowLoss};
use vfq_protocol::proofs::MissingReason;
use vfq_replica::testing::{TestRegistry, derive_key};

use crate::coordinator::WriteHandling;
use crate::erasure::{DAY, publish_row};
use crate::harness::*;
use crate::restore::{add_column, announce_integer, define_integer, restore_rows};
use crate::retractions::Model;

/// Stops `owner`, and replaces the registry with its `earlier` state.
async fn lose_writes(network: &Network, owner: OwnerHandle, earlier: TestRegistry) {
    owner.shutdown().await;
    network.coordinators.update_registry(|registry| *registry = earlier);
}

#[tokio::test]
async fn owner_does_not_answer_at_a_root_that_lacks_confirmed_rows() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let earlier = network.coordinators.read_registry(Clone::clone);
    load_batch(&owner, &batches[1]).await.unwrap();
    lose_writes(&network, owner, earlier).await;
    network.set_write_handling(WriteHandling::Drop);

    let _owner = network.start_owner().await;
    let result = network.request_cells(network.get_root().version).await;
    assert_eq!(result.err(), Some(MissingReason::UnknownVersion));
    network.set_write_handling(WriteHandling::Forward);
    wait_until(|| network.get_root().row_count == count_rows(&batches)).await;
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn attribute_without_values_is_announced_again_once_its_identifier_is_the_next() {
    let network = Network::start();
    let define_other_attribute = || {
        let (other_owner, key) = (OwnerId(1), derive_key("owner", 1).public_key());
        let enrollment = OwnerEnrollment::new(other_owner, key, "clinic", "west", 1);
        let network_id = network.get_catalog().network();
        let enrollment = Signed::sign(enrollment, network_id, &derive_key("steward", 0));
        network.coordinators.update_registry(|registry| {
            registry.submit(&Write::EnrollOwner(enrollment)).unwrap();
            registry.announce_attribute(other_owner, define_integer("height")).unwrap();
        });
    };
    let owner = network.start_loaded_owner(&[]).await;
    let earlier = network.coordinators.read_registry(Clone::clone);
    define_other_attribute();
    let id = announce_integer(&owner, "weight").await;
    lose_writes(&network, owner, earlier).await;

    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    assert_eq!(network.get_catalog().attributes().len(), BASE_ATTRIBUTE_COUNT);
    define_other_attribute();
    wait_until(|| network.get_record().has_attribute(id)).await;
    assert_eq!(network.get_record().count_predating_rows(id), Some(100));
}

#[tokio::test]
async fn reset_that_an_epoch_has_abandoned_lets_no_backup_pass_the_next_one() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    network.start_loaded_owner(&batches).await.shutdown().await;
    let earlier = network.coordinators.read_registry(Clone::clone);
    network.submit_action(Action::ResetOwner(OWNER));
    lose_writes(&network, network.start_loaded_owner(&[]).await, earlier).await;
    let catalog = network.get_catalog();
    let mut key_set = catalog.key_set().body.clone();
    (key_set.sequence, key_set.epoch.number) = (1, 1);
    let write =
        Write::InstallKeySet(Signed::sign(key_set, catalog.network(), &derive_key("steward", 0)));
    network.coordinators.update_registry(|registry| drop(registry.submit(&write).unwrap()));
    network.start_loaded_owner(&[]).await.shutdown().await;
    let backup = fs::read(network.get_path("rows")).unwrap();

    restore_rows(&network, &[]);
    network.submit_action(Action::ResetOwner(OWNER));
    network.start_loaded_owner(&batches[..1]).await.shutdown().await;
    restore_rows(&network, &backup);
    let error = load_batch(&network.start_owner().await, &generate_batch(1)).await.err();
    assert_eq!(error, Some(OwnerError::RowsLost(RowLoss::Diverged { logged_row_count: 100 })));
}

/// The log continues from before a load, from before the retraction of one of its rows, or from
/// before the compaction. Only the first of those roots lacks the erased row.
#[tokio::test]
async fn owner_asks_for_a_reset_if_the_logged_root_holds_an_erased_row() {
    for state_index in 0..3 {
        let network = Network::start();
        let (owner, mut model) = (network.start_loaded_owner(&[]).await, Model::default());
        let mut states = Vec::new();
        for (row_count, retracted_row) in [(100, None), (2_000, None), (0, Some(500))] {
            model.load(&owner, generate_batch(row_count), retracted_row).await.unwrap();
            states.push(network.coordinators.read_registry(Clone::clone));
        }
        network.pass_time(&owner, 30 * DAY).await;
        network.wait_for_recorded_compaction().await;
        // Otherwise the journal could repeat the compaction, which follows the last state.
        publish_row(&owner, &mut model).await;
        network.pass_time(&owner, 3 * DAY).await;
        wait_until(|| network.count_erased() == 1).await;
        lose_writes(&network, owner, states.swap_remove(state_index)).await;

        let owner = network.start_owner().await;
        if state_index > 0 {
            let get_error = || owner.get_status().publication_error;
            wait_until(|| get_error().is_some() || owner.get_status().row_loss.is_some()).await;
            assert_eq!(get_error(), Some(OwnerError::ErasedRoot.to_string()), "{state_index}");
            assert_eq!(owner.get_status().retained_version_count, 0);
            network.submit_action(Action::ResetOwner(OWNER));
        }
        wait_until(|| owner.get_status().is_ready).await;
        network.assert_live_rows(&model).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the owner cannot publish")]
async fn known_issue_owner_publishes_an_attribute_whose_identifier_was_taken() {
    let network = Network::start();
    let owner = network.start_loaded_owner(&[]).await;
    let earlier = network.coordinators.read_registry(Clone::clone);
    let id = announce_integer(&owner, "weight").await;
    load_batch(&owner, &add_column(generate_batch(100), id)).await.unwrap();
    lose_writes(&network, owner, earlier).await;
    assert_eq!(network.log_announcement("height"), id);

    let owner = network.start_owner().await;
    let has_rows = || network.get_record().row_count() == 100;
    let get_error = || owner.get_status().publication_error.unwrap_or_default();
    wait_until(|| has_rows() || get_error().contains("has been taken")).await;
    assert!(has_rows(), "known issue: the owner cannot publish");
}
