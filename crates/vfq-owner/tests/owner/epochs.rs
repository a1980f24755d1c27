//! An owner whose registry has lost its last writes, as after a disaster.

use std::fs;

use vfq_core::base_schema::{AGE, BASE_ATTRIBUTE_COUNT, DIAGNOSIS_CODE, SEX};
use vfq_core::entry::{Action, OwnerEnrollment, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::state::OwnerStatus;
use vfq_owner::{OwnerError, OwnerHandle, RowLoss};
use vfq_protocol::proofs::MissingReason;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_rows::RowBatch;

use crate::coordinator::WriteHandling;
use crate::harness::*;
use crate::restore::{add_column, announce_integer, define_integer, restore_rows};

/// Stops `owner`, and replaces the registry with its `earlier` state.
async fn lose_writes(network: &Network, owner: OwnerHandle, earlier: TestRegistry) {
    owner.shutdown().await;
    network.coordinators.update_registry(|registry| *registry = earlier);
}

#[tokio::test]
async fn owner_publishes_after_a_view_of_its_last_root_was_lost() {
    for declares_other_view in [false, true] {
        let (network, batches) = (Network::start(), generate_batches::<2>());
        let owner = network.start_loaded_owner(&batches[..1]).await;
        let earlier = network.coordinators.read_registry(Clone::clone);
        network.wait_for_view(&network.declare_view(define_view(&[AGE]))).await;
        lose_writes(&network, owner, earlier).await;
        if declares_other_view {
            network.declare_view(define_view(&[DIAGNOSIS_CODE, SEX]));
        }
        let _owner = network.start_loaded_owner(&batches).await;
        network.assert_committed_rows(&batches).await;
    }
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
    let result =
        network.request_cells(&network.get_view(SEX_VIEW), network.get_root().version).await;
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

/// Like [`lose_writes`], followed by what `vfq steward recover` logs, and by a restore of `rows`.
async fn lose_writes_and_rows(
    network: &Network,
    owner: OwnerHandle,
    earlier: TestRegistry,
    rows: &[u8],
) -> OwnerHandle {
    let (record, catalog) = (network.get_record(), network.get_catalog());
    lose_writes(network, owner, earlier).await;
    for id in record.attributes.iter().map(|announced| announced.attribute) {
        let definition = catalog.attributes()[id.index()].clone();
        network.submit_action(Action::RestoreAttribute(id, definition));
    }
    network.submit_action(Action::RestoreOwner((&record).into()));
    restore_rows(network, rows);
    network.start_owner().await
}

#[tokio::test]
async fn restored_owner_accepts_only_the_rows_of_a_lost_root() {
    for has_surviving_root in [true, false] {
        let network = Network::start();
        let mut earlier = network.coordinators.read_registry(Clone::clone);
        let mut batches = generate_batches::<2>().to_vec();
        let owner = network.start_loaded_owner(&batches[..1]).await;
        let backup = fs::read(network.get_path("rows")).unwrap();
        if has_surviving_root {
            earlier = network.coordinators.read_registry(Clone::clone);
        }
        load_batch(&owner, &batches[1]).await.unwrap();
        let mut first_rows = Vec::new();
        for (name, row_count) in [("weight", 20), ("height", 30)] {
            let id = announce_integer(&owner, name).await;
            first_rows.push((id, count_rows(&batches)));
            for batch in [generate_batch(row_count), add_column(generate_batch(row_count), id)] {
                load_batch(&owner, &batch).await.unwrap();
                batches.push(batch);
            }
        }

        let owner = lose_writes_and_rows(&network, owner, earlier, &backup).await;
        let loss = RowLoss::Missing { missing_rows: 100..400, logged_row_count: 400 };
        let error = await_with_timeout(owner.wait_until_ready()).await.err();
        assert_eq!(error, Some(OwnerError::RowsLost(loss)));
        assert_eq!(load_batch(&owner, &generate_batch(301)).await, Err(OwnerError::LoadDiscarded));
        let (last_batch, earlier_batches) = batches.split_last().unwrap();
        for batch in earlier_batches {
            let result = load_batch(&owner, batch).await;
            assert!(matches!(result, Err(OwnerError::RowsLost(_))), "{result:?}");
        }
        load_batch(&owner, last_batch).await.unwrap();
        assert_eq!(network.get_record().get_status(), OwnerStatus::Active);
        network.assert_committed_rows(&batches).await;
        for (id, first_row) in first_rows {
            assert_eq!(network.get_record().count_predating_rows(id), Some(first_row));
        }
    }
}

#[tokio::test]
async fn backup_from_before_a_lost_reset_does_not_publish_removed_rows() {
    for (batch_count, logged_row_count) in [(1, 100), (0, 0)] {
        let (network, batches) = (Network::start(), generate_batches::<2>());
        network.start_loaded_owner(&batches).await.shutdown().await;
        let backup = fs::read(network.get_path("rows")).unwrap();
        let earlier = network.coordinators.read_registry(Clone::clone);
        restore_rows(&network, &[]);
        network.submit_action(Action::ResetOwner(OWNER));
        let owner = network.start_loaded_owner(&batches[..batch_count]).await;

        let owner = lose_writes_and_rows(&network, owner, earlier, &backup).await;
        let expected = OwnerError::RowsLost(RowLoss::Diverged { logged_row_count });
        assert_eq!(load_batch(&owner, &generate_batch(1)).await.err(), Some(expected));
        network.submit_action(Action::ResetOwner(OWNER));
        wait_until(|| owner.get_status().is_ready).await;
        network.assert_committed_rows(&batches).await;
    }
}

#[tokio::test]
async fn load_before_a_restored_reset_does_not_stop_the_owner() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let earlier = network.coordinators.read_registry(Clone::clone);
    owner.shutdown().await;
    network.submit_action(Action::ResetOwner(OWNER));
    let owner = network.start_loaded_owner(&[]).await;
    let lost_record = network.get_record();
    lose_writes(&network, owner, earlier).await;
    let owner = network.start_loaded_owner(&[]).await;
    load_batch(&owner, &batches[1]).await.unwrap();
    owner.shutdown().await;

    network.submit_action(Action::RestoreOwner((&lost_record).into()));
    let owner = network.start_owner().await;
    load_batch(&owner, &batches[2]).await.unwrap();
    network.assert_committed_rows(&batches).await;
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

/// Loses the root of the second of `batches`, and loads the others before its restoration.
async fn load_before_restoration(
    network: &Network,
    batches: &[RowBatch],
    is_restored: bool,
) -> OwnerHandle {
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let backup = fs::read(network.get_path("rows")).unwrap();
    let earlier = network.coordinators.read_registry(Clone::clone);
    load_batch(&owner, &batches[1]).await.unwrap();
    let lost_record = network.get_record();
    lose_writes(network, owner, earlier).await;
    if is_restored {
        restore_rows(network, &backup);
    }
    let owner = network.start_loaded_owner(&[]).await;
    for batch in &batches[2..] {
        load_batch(&owner, batch).await.unwrap();
    }
    owner.shutdown().await;
    network.submit_action(Action::RestoreOwner((&lost_record).into()));
    network.start_owner().await
}

#[tokio::test]
async fn loads_before_the_restoration_do_not_hide_the_rows_of_a_lost_root() {
    let batches = [100, 200, 150, 50, 70].map(generate_batch);
    for batch_count in [4, 5] {
        let network = Network::start();
        let owner = load_before_restoration(&network, &batches[..batch_count], true).await;
        let expected =
            OwnerError::RowsLost(RowLoss::Diverged { logged_row_count: count_rows(&batches[..2]) });
        assert_eq!(load_batch(&owner, &generate_batch(1)).await.err(), Some(expected));
        assert_eq!(network.get_record().get_status(), OwnerStatus::NoRoot);
        network.submit_action(Action::ResetOwner(OWNER));
        wait_until(|| owner.get_status().is_ready).await;
        network.assert_committed_rows(&[&batches[..1], &batches[2..batch_count]].concat()).await;
    }
    let network = Network::start();
    let _owner = load_before_restoration(&network, &batches, false).await;
    wait_until(|| network.get_record().get_status() == OwnerStatus::Active).await;
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a load before the restoration stops a restored owner")]
async fn known_issue_load_before_the_restoration_does_not_stop_a_restored_owner() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let owner = load_before_restoration(&network, &batches, true).await;
    assert!(
        load_batch(&owner, &batches[1]).await.is_ok(),
        "known issue: a load before the restoration stops a restored owner"
    );
}
