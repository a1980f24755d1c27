//! Restores from a copy of `rows` or from the data files, after announcements and resets.

use std::fs;
use std::ops::Range;
use std::time::Duration;

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::entry::{Action, Write};
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::state::{OwnerStatus, RETRACTION_BURST_COUNT};
use vfq_owner::{
    Availability, ControlClient, LoadId, OwnerError, OwnerHandle, OwnerOptions, RowLoss,
};
use vfq_replica::testing::derive_key;
use vfq_rows::{Column, RowBatch};
use vfq_store::{CommitRequest, Declaration, LoadMode, LoadOutcome, StoredLoad};

use crate::coordinator::WriteHandling;
use crate::harness::*;
use crate::loads::{commit_labeled, connect_client, expect_stored, send_batches};

const FIRST_ID: AttributeId = AttributeId(BASE_ATTRIBUTE_COUNT as u32);

pub fn define_integer(name: &str) -> Attribute {
    Attribute::new(name, ValueType::Integer { min: 0, max: 500 })
}

pub fn add_column(mut batch: RowBatch, id: AttributeId) -> RowBatch {
    batch.columns.insert(id, Column::Integers(vec![70; batch.row_count]));
    batch
}

pub async fn announce_integer(owner: &OwnerHandle, name: &str) -> AttributeId {
    await_with_timeout(owner.announce_attribute(define_integer(name))).await.unwrap().0
}

fn log_announcement(network: &Network, name: &str) {
    let (network_id, key) = (network.get_catalog().network(), derive_key("owner", OWNER.0));
    let write = Write::sign_announcement(OWNER, define_integer(name), network_id, &key);
    network.coordinators.update_registry(|registry| registry.submit(&write)).unwrap();
}

/// Replaces the data directory with one that holds only the file `rows`.
pub fn restore_rows(network: &Network, rows: &[u8]) {
    fs::remove_dir_all(&network.config.data_directory).ok();
    vfq_files::create_private_directory(&network.config.data_directory).unwrap();
    fs::write(network.get_path("rows"), rows).unwrap();
}

/// Begins a load and appends `batch`, without committing it.
async fn stage_batch(network: &Network, batch: RowBatch) -> ControlClient {
    let mut client = connect_client(network).await;
    send_batches(&mut client, &[batch]).await;
    client
}

#[tokio::test]
async fn announcement_interrupts_a_load_that_lacks_the_attribute() {
    let network = Network::start();
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let mut client = stage_batch(&network, generate_batch(50)).await;
    let id = announce_integer(&owner, "weight").await;
    assert_eq!(network.get_record().count_predating_rows(id), Some(100));
    assert_eq!(commit_labeled(&mut client, "staged").await, Err(OwnerError::LoadInterrupted));
}

#[tokio::test]
async fn unpublished_loads_predate_an_announcement() {
    for keeps_journal in [true, false] {
        let (network, batches) = (Network::start(), generate_batches::<2>());
        let owner = network.start_loaded_owner(&[]).await;
        network.set_write_handling(WriteHandling::Drop);
        for (batch, row_count) in batches.iter().zip([100, 300]) {
            load_batch_until(&owner, batch, || owner.get_status().stored_row_count == row_count)
                .await;
        }
        owner.shutdown().await;
        if !keeps_journal {
            fs::remove_file(network.get_path("versions")).unwrap();
        }
        log_announcement(&network, "weight");
        network.set_write_handling(WriteHandling::Forward);
        let owner = network.start_owner().await;
        let id = announce_integer(&owner, "weight").await;
        assert_eq!(network.get_record().count_predating_rows(id), Some(300));
        network.assert_committed_rows(&batches).await;
    }
}

#[tokio::test]
async fn reset_keeps_the_first_row_of_each_attribute() {
    let network = Network::start();
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let weight = announce_integer(&owner, "weight").await;
    load_batch(&owner, &generate_batch(20)).await.unwrap();
    let height = announce_integer(&owner, "height").await;
    load_batch(&owner, &add_column(generate_batch(30), height)).await.unwrap();
    let reset_owner = async |row_count| {
        network.submit_action(Action::ResetOwner(OWNER));
        wait_until(|| network.get_record().row_count() == row_count).await;
        [weight, height].map(|id| network.get_record().count_predating_rows(id))
    };
    assert_eq!(reset_owner(150).await, [Some(100), Some(120)]);

    owner.shutdown().await;
    flip_bit(&network.get_path("rows"), 20);
    let _owner = network.start_owner().await;
    assert_eq!(reset_owner(50).await, [Some(0), Some(20)]);
}

#[tokio::test]
async fn owner_that_loses_its_directory_during_a_reset_is_excluded_until_it_has_all_loads() {
    let network = Network::start();
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let id = announce_integer(&owner, "weight").await;
    let batches = [generate_batch(100), add_column(generate_batch(30), id), generate_batch(20)];
    for batch in &batches {
        load_batch(&owner, batch).await.unwrap();
    }
    // Without a receipt, the owner stays at its first root.
    network.set_write_handling(WriteHandling::DropReceipt);
    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| network.get_record().current_root().is_some()).await;
    owner.shutdown().await;
    restore_rows(&network, &[]);
    network.set_write_handling(WriteHandling::Forward);

    let owner = network.start_owner().await;
    for (batch, row_count) in batches.iter().zip([100, 130]) {
        let loss = RowLoss::Missing { missing_rows: row_count..150, logged_row_count: 150 };
        assert_eq!(load_batch(&owner, batch).await, Err(OwnerError::RowsLost(loss)));
        assert_eq!(network.get_record().get_status(), OwnerStatus::NoRoot);
    }
    load_batch(&owner, &batches[2]).await.unwrap();
    network.assert_committed_rows(&batches).await;
    assert_eq!(network.get_record().count_predating_rows(id), Some(100));
}

/// Stores the export of `day`, which has one row less than the last, and a column `weight`.
async fn store_export(client: &mut ControlClient, day: u64) -> StoredLoad {
    let (mode, as_of_us) = (Some(LoadMode::Replace), Some(day as i64));
    let schema = client.begin_load(Declaration { mode, as_of_us, ..Declaration::default() }).await;
    let mut batch = generate_batch(100).slice(day as usize..100);
    if schema.unwrap().attributes.iter().any(|(id, _)| *id == FIRST_ID) {
        batch = add_column(batch, FIRST_ID);
    }
    client.append_rows(batch.into()).await.unwrap();
    expect_stored(commit_labeled(client, &day.to_string()).await.unwrap())
}

#[tokio::test]
async fn load_that_was_queued_during_an_announcement_is_restored() {
    let (network, last_day) = (Network::start(), RETRACTION_BURST_COUNT + 1);
    let owner = network.start_loaded_owner(&[]).await;
    let mut client = connect_client(&network).await;
    for day in 0..last_day {
        let stored = store_export(&mut client, day).await;
        client.wait_until_published(stored).await.unwrap();
    }
    let backup = fs::read(network.get_path("rows")).unwrap();
    let stored = store_export(&mut client, last_day).await;
    announce_integer(&owner, "weight").await;
    assert_eq!(network.get_root().counters.retracted_count, last_day - 1);
    network.pass_time(&owner, Duration::from_secs(600)).await;
    client.wait_until_published(stored).await.unwrap();
    owner.shutdown().await;

    restore_rows(&network, &backup);
    let _owner = network.start_owner().await;
    let mut client = connect_client(&network).await;
    let stored = store_export(&mut client, last_day).await;
    client.wait_until_published(stored).await.unwrap();
    network.assert_committed_rows(&[generate_batch(100).slice(last_day as usize..100)]).await;
}

/// Returns a `rows` file with 100 rows without a weight, and then 30 with one.
async fn back_up_weights() -> Vec<u8> {
    let network = Network::start();
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let id = announce_integer(&owner, "weight").await;
    load_batch(&owner, &add_column(generate_batch(30), id)).await.unwrap();
    owner.shutdown().await;
    fs::read(network.get_path("rows")).unwrap()
}

#[tokio::test]
async fn restored_rows_announce_an_attribute_that_the_log_lacks() {
    let network = Network::start();
    restore_rows(&network, &back_up_weights().await);
    let owner = network.start_owner().await;
    wait_until(|| owner.get_status().is_ready).await;
    assert_eq!(network.get_record().count_predating_rows(FIRST_ID), Some(100));
    assert_eq!(network.get_catalog().attributes()[FIRST_ID.index()], define_integer("weight"));
    assert_eq!(network.get_root().row_count, 130);
}

#[tokio::test]
async fn restored_values_are_not_published_under_another_definition() {
    let network = Network::start();
    log_announcement(&network, "height");
    restore_rows(&network, &back_up_weights().await);
    let owner = network.start_owner().await;
    wait_until(|| owner.get_status().is_ready || owner.get_status().publication_error.is_some())
        .await;
    assert_eq!(network.get_record().row_count(), 0);
    assert!(owner.get_status().publication_error.unwrap().contains("attribute weight"));
}

#[tokio::test]
async fn backup_from_before_a_reset_does_not_publish_removed_rows() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    network.start_loaded_owner(&batches).await.shutdown().await;
    let backup = fs::read(network.get_path("rows")).unwrap();
    restore_rows(&network, &[]);
    network.submit_action(Action::ResetOwner(OWNER));
    network.start_loaded_owner(&batches[..1]).await.shutdown().await;

    restore_rows(&network, &backup);
    let owner = network.start_owner().await;
    let expected = OwnerError::RowsLost(RowLoss::Diverged { logged_row_count: 100 });
    assert_eq!(await_with_timeout(owner.wait_until_ready()).await.err(), Some(expected));
    network.submit_action(Action::ResetOwner(OWNER));
    assert_withheld_until_accepted(&network, &owner, &batches).await;
}

#[tokio::test]
async fn short_backup_from_before_a_reset_does_not_publish_removed_rows() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    network.start_loaded_owner(&batches[..2]).await.shutdown().await;
    let backup = fs::read(network.get_path("rows")).unwrap();
    restore_rows(&network, &[]);
    network.submit_action(Action::ResetOwner(OWNER));
    network.start_loaded_owner(&[batches[0].clone(), batches[2].clone()]).await.shutdown().await;

    restore_rows(&network, &backup);
    let owner = network.start_owner().await;
    let error = await_with_timeout(owner.wait_until_ready()).await.err();
    assert_eq!(error, Some(OwnerError::RowsLost(RowLoss::Outdated)));
    owner.shutdown().await;
    network.submit_action(Action::ResetOwner(OWNER));
    let owner = network.start_owner().await;
    assert_withheld_until_accepted(&network, &owner, &batches[..2]).await;
}

/// Asserts that the reset owner publishes nothing, and `expected` once the operator accepts that.
async fn assert_withheld_until_accepted(
    network: &Network,
    owner: &OwnerHandle,
    expected: &[RowBatch],
) {
    wait_until(|| owner.get_status().row_loss == Some(RowLoss::Outdated)).await;
    let error = load_batch(owner, &generate_batch(1)).await.err();
    assert_eq!(error, Some(OwnerError::RowsLost(RowLoss::Outdated)));
    assert_eq!(network.get_record().current_root(), None);
    connect_client(network).await.accept_backup().await.unwrap();
    wait_until(|| owner.get_status().is_ready).await;
    network.assert_committed_rows(expected).await;
}

async fn retract_rows(owner: &OwnerHandle, rows: Range<u64>) -> Result<(), OwnerError> {
    let id = LoadId::from_label(&format!("{rows:?}"));
    await_with_timeout(owner.apply_changes_once(id, RowBatch::default(), rows.collect()))
        .await
        .map(drop)
}

/// Commits 100 rows and retracts the first 10. Then restores a copy of `rows` from before that.
async fn restore_retracted_rows(network: &Network) {
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let backup = fs::read(network.get_path("rows")).unwrap();
    retract_rows(&owner, 0..10).await.unwrap();
    owner.shutdown().await;
    restore_rows(network, &backup);
}

#[tokio::test]
async fn backup_from_before_a_retraction_accepts_only_that_retraction() {
    let (network, [batch]) = (Network::start(), generate_batches());
    restore_retracted_rows(&network).await;
    let owner = network.start_owner().await;
    let loss = RowLoss::MissingRetractions { missing_retractions: 0..10 };
    assert_eq!(
        await_with_timeout(owner.wait_until_ready()).await.err(),
        Some(OwnerError::RowsLost(loss))
    );
    for rows in [10..20, 0..11] {
        assert_eq!(retract_rows(&owner, rows).await, Err(OwnerError::LoadDiscarded));
    }
    assert_eq!(
        load_batch(&owner, &generate_batch(10)).await.err(),
        Some(OwnerError::LoadDiscarded)
    );
    retract_rows(&owner, 0..10).await.unwrap();
    network.assert_committed_rows(&[batch.slice(10..100)]).await;
}

#[tokio::test]
async fn reset_does_not_publish_the_retracted_rows_of_a_backup() {
    for reset_count in [1, 2] {
        let network = Network::start();
        restore_retracted_rows(&network).await;
        (0..reset_count).for_each(|_| network.submit_action(Action::ResetOwner(OWNER)));
        let owner = network.start_owner().await;
        assert_withheld_until_accepted(&network, &owner, &generate_batches::<1>()).await;
    }
}

#[tokio::test]
async fn reset_keeps_the_retractions_of_a_load_whose_rows_are_damaged() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let offset = read_file_length(&network.get_path("rows"));
    let update =
        owner.apply_changes_once(LoadId::generate(), batches[1].clone(), (0..10).collect());
    await_with_timeout(update).await.unwrap();
    load_batch(&owner, &batches[2]).await.unwrap();
    retract_rows(&owner, 295..305).await.unwrap();
    owner.shutdown().await;
    flip_bit(&network.get_path("rows"), offset + 100);
    network.submit_action(Action::ResetOwner(OWNER));
    let _owner = network.start_loaded_owner(&[]).await;
    network.assert_committed_rows(&[batches[0].slice(10..100), batches[2].slice(5..300)]).await;
}

#[tokio::test]
async fn short_load_in_a_gap_is_discarded_once_the_right_one_does_not_fit() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    network.start_loaded_owner(&batches).await.shutdown().await;
    flip_bit(&network.get_path("rows"), 20);
    let owner = network.start_owner().await;
    assert!(matches!(load_batch(&owner, &generate_batch(10)).await, Err(OwnerError::RowsLost(_))));
    let result = load_batch(&owner, &batches[0]).await;
    assert!(matches!(result, Err(OwnerError::ReloadTooLong { .. })), "{result:?}");
    load_batch(&owner, &batches[0]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

/// Commits `batches`, and returns a copy of `rows` from before the confirmation of the second.
async fn back_up_unconfirmed_load(network: &Network, batches: &[RowBatch]) -> Vec<u8> {
    let owner = network.start_loaded_owner(&batches[..1]).await;
    owner.set_availability(Availability::Offline);
    let copy_rows = async {
        let row_count = (batches[0].row_count + batches[1].row_count) as u64;
        wait_until(|| owner.get_status().stored_row_count == row_count).await;
        let backup = fs::read(network.get_path("rows")).unwrap();
        owner.set_availability(Availability::Online);
        backup
    };
    let (result, backup) = tokio::join!(load_batch(&owner, &batches[1]), copy_rows);
    result.unwrap();
    owner.shutdown().await;
    network.start_loaded_owner(batches).await.shutdown().await;
    backup
}

#[tokio::test]
async fn reload_in_the_wrong_order_keeps_the_unconfirmed_load_of_a_backup() {
    let (network, batches) = (Network::start(), generate_batches::<4>());
    restore_rows(&network, &back_up_unconfirmed_load(&network, &batches).await);
    let owner = network.start_owner().await;
    assert!(matches!(load_batch(&owner, &batches[3]).await, Err(OwnerError::RowsLost(_))));
    // After the restart, only the file distinguishes the replacement from the load of the backup.
    owner.shutdown().await;
    let owner = network.start_owner().await;
    assert_eq!(load_batch(&owner, &batches[2]).await, Err(OwnerError::LoadDiscarded));

    let expected = RowLoss::Missing { missing_rows: 600..1000, logged_row_count: 1000 };
    assert_eq!(load_batch(&owner, &batches[2]).await, Err(OwnerError::RowsLost(expected)));
    load_batch(&owner, &batches[3]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

/// Commits `batches`, and restores `rows` with the first of them and an unconfirmed `wrong_batch`.
/// An earlier release stores a replacement like that.
async fn restore_wrong_load(network: &Network, batches: &[RowBatch], wrong_batch: RowBatch) {
    network.start_loaded_owner(batches).await.shutdown().await;
    let stored = [batches[0].clone(), wrong_batch];
    restore_rows(network, &back_up_unconfirmed_load(&Network::start(), &stored).await);
}

/// Commits an input with the content hash of the load at `first_row`, which marks that load.
async fn mark_replacement(network: &Network, first_row: u64) {
    let mut client = stage_batch(network, RowBatch::default()).await;
    let loads = client.list_loads().await.unwrap();
    let load = loads.iter().find(|load| load.stored.rows.start == first_row).unwrap();
    let outcome = client.commit_load(CommitRequest::new(load.stored.id)).await.unwrap();
    assert_eq!(outcome, LoadOutcome::Duplicate(load.clone()));
}

#[tokio::test]
async fn reload_replaces_a_wrong_load_that_is_not_marked_as_a_replacement() {
    let (network, batches) = (Network::start(), generate_batches::<4>());
    restore_wrong_load(&network, &batches, batches[2].clone()).await;
    let owner = network.start_owner().await;
    for batch in &batches[1..3] {
        assert!(matches!(load_batch(&owner, batch).await, Err(OwnerError::RowsLost(_))));
    }
    mark_replacement(&network, 100).await;
    owner.shutdown().await;
    let owner = network.start_owner().await;
    assert_eq!(load_batch(&owner, &batches[3]).await, Err(OwnerError::LoadDiscarded));
    for batch in &batches[1..3] {
        assert!(matches!(load_batch(&owner, batch).await, Err(OwnerError::RowsLost(_))));
    }
    load_batch(&owner, &batches[3]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn reload_succeeds_after_the_discard_of_a_load_that_was_never_published() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    restore_wrong_load(&network, &batches, generate_batch(30)).await;
    let owner = network.start_owner().await;
    assert_eq!(load_batch(&owner, &batches[1]).await, Err(OwnerError::LoadDiscarded));
    let client = ControlClient::connect(&network.config.data_directory, TIMEOUT).await;
    let discarded = client.unwrap().unwrap().discard_loads(100).await.unwrap();
    assert_eq!(discarded.loads[0].stored.rows, 100..130);
    load_batch(&owner, &batches[1]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn mismatch_of_the_last_load_of_a_backup_keeps_the_unconfirmed_load_before_it() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    network.start_loaded_owner(&batches).await.shutdown().await;
    let other_network = Network::start();
    let owner = other_network.start_loaded_owner(&batches[..1]).await;
    owner.set_availability(Availability::Offline);
    for batch in [batches[1].clone(), generate_batch(301)] {
        let row_count = owner.get_status().stored_row_count + batch.row_count as u64;
        load_batch_until(&owner, &batch, || owner.get_status().stored_row_count == row_count).await;
    }
    restore_rows(&network, &fs::read(other_network.get_path("rows")).unwrap());

    let owner = network.start_owner().await;
    let loss = RowLoss::Missing { missing_rows: 300..600, logged_row_count: 600 };
    let error = await_with_timeout(owner.wait_until_ready()).await.err();
    assert_eq!(error, Some(OwnerError::RowsLost(loss)));
    load_batch(&owner, &batches[2]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn reset_keeps_the_unconfirmed_load_of_a_backup_whose_file_was_reloaded() {
    let (network, batches) = (Network::start(), generate_batches::<4>());
    restore_rows(&network, &back_up_unconfirmed_load(&network, &batches).await);
    let owner = network.start_owner().await;
    for batch in [&batches[2], &batches[1]] {
        assert!(matches!(load_batch(&owner, batch).await, Err(OwnerError::RowsLost(_))));
    }
    mark_replacement(&network, 100).await;
    owner.shutdown().await;
    network.submit_action(Action::ResetOwner(OWNER));
    let _owner = network.start_loaded_owner(&[]).await;
    network.assert_committed_rows(&batches[..3]).await;
}

#[tokio::test]
async fn wrong_replacement_of_a_damaged_load_keeps_a_later_unconfirmed_load() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    restore_rows(&network, &back_up_unconfirmed_load(&network, &batches).await);
    flip_bit(&network.get_path("rows"), 20);
    let owner = network.start_owner().await;
    assert_eq!(
        load_batch(&owner, &batches[1].slice(50..150)).await,
        Err(OwnerError::LoadDiscarded)
    );
    load_batch(&owner, &batches[0]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn reset_keeps_a_replacement_only_if_it_has_the_rows_of_the_damaged_load() {
    let batches = generate_batches::<4>();
    // The first replacement repeats rows of the intact last load.
    for (replacement, is_kept) in [(batches[3].slice(0..100), false), (batches[0].clone(), true)] {
        let network = Network::start();
        let owner = network.start_loaded_owner(&batches[..1]).await;
        let second_offset = read_file_length(&network.get_path("rows"));
        owner.shutdown().await;
        network.start_loaded_owner(&batches).await.shutdown().await;
        for offset in [0, second_offset] {
            flip_bit(&network.get_path("rows"), offset + 100);
        }
        let owner = network.start_owner().await;
        assert!(matches!(load_batch(&owner, &replacement).await, Err(OwnerError::RowsLost(_))));
        owner.shutdown().await;
        network.submit_action(Action::ResetOwner(OWNER));
        let _owner = network.start_loaded_owner(&[]).await;
        let expected = is_kept.then_some(replacement).into_iter().chain(batches[2..].to_vec());
        network.assert_committed_rows(&Vec::from_iter(expected)).await;
    }
}

#[tokio::test]
async fn reset_discards_a_replacement_that_was_read_without_a_later_attribute() {
    for has_later_attribute in [true, false] {
        let (network, batches) = (Network::start(), generate_batches::<2>());
        let owner = network.start_loaded_owner(&batches[..1]).await;
        let backup = fs::read(network.get_path("rows")).unwrap();
        if !has_later_attribute {
            announce_integer(&owner, "weight").await;
        }
        load_batch(&owner, &batches[1]).await.unwrap();
        let weights = add_column(generate_batch(30), announce_integer(&owner, "weight").await);
        load_batch(&owner, &weights).await.unwrap();
        owner.shutdown().await;

        restore_rows(&network, &backup);
        let owner = network.start_owner().await;
        let replacement = if has_later_attribute { generate_batch(30) } else { weights.clone() };
        assert!(matches!(load_batch(&owner, &replacement).await, Err(OwnerError::RowsLost(_))));
        owner.shutdown().await;
        network.submit_action(Action::ResetOwner(OWNER));
        let owner = network.start_loaded_owner(&[]).await;
        assert_eq!(network.get_root().row_count, if has_later_attribute { 100 } else { 130 });
        announce_integer(&owner, "weight").await;
        load_batch(&owner, &weights).await.unwrap();
        network.assert_committed_rows(&[batches[0].clone(), weights]).await;
    }
}

#[tokio::test]
async fn repeated_commands_are_not_confirmed_from_an_outdated_state() {
    let (network, batches) = (Network::start(), generate_batches::<1>());
    let owner = network.start_loaded_owner(&batches).await;
    announce_integer(&owner, "weight").await;
    owner.set_availability(Availability::Offline);
    network.submit_action(Action::ResetOwner(OWNER));

    let client = ControlClient::connect(&network.config.data_directory, Duration::from_millis(250));
    let mut client = client.await.unwrap().unwrap();
    let stored = client.list_loads().await.unwrap().remove(0).stored;
    let errors = [
        client.announce_attribute(define_integer("weight")).await.err(),
        client.wait_until_published(stored).await.err(),
    ];
    let is_timeout = |error: &Option<_>| matches!(error, Some(OwnerError::Timeout { .. }));
    assert!(errors.iter().all(is_timeout), "{errors:?}");
    owner.set_availability(Availability::Online);
    assert_eq!(*load_batch(&owner, &batches[0]).await.unwrap().root(), network.get_root());
}

#[tokio::test]
async fn logged_version_stays_provable_although_the_history_lacked_it() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    network.start_loaded_owner(&batches[..1]).await.shutdown().await;
    let root = network.get_root();
    restore_rows(&network, &fs::read(network.get_path("rows")).unwrap());
    let _owner = network.start_loaded_owner(&batches).await;
    network.assert_proved_rows(&root, &batches[..1]).await;
}

#[tokio::test]
async fn audit_of_an_intact_restore_reports_no_difference() {
    let network = Network::start();
    network.start_loaded_owner(&generate_batches::<1>()).await.shutdown().await;
    restore_rows(&network, &fs::read(network.get_path("rows")).unwrap());
    assert_eq!(vfq_owner::audit_owner(network.config.clone(), None).await.unwrap().findings, []);
}

#[tokio::test]
async fn idle_owner_reports_damaged_rows() {
    let (network, batches) = (Network::start(), generate_batches::<1>());
    let options = OwnerOptions { scrub_interval: Duration::from_millis(20), ..build_options() };
    let owner = network.start_owner_with(options).await;
    load_batch(&owner, &batches[0]).await.unwrap();
    flip_bit(&network.get_path("rows"), 20);
    wait_until(|| owner.get_status().row_loss.is_some()).await;
    load_batch(&owner, &batches[0]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn random_operations_keep_the_rows_and_first_rows_of_a_model() {
    use rand::{Rng, SeedableRng};
    let run_case = async |seed| {
        let (network, mut random) =
            (Network::start(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let (mut batches, mut attributes) = (vec![generate_batch(50)], Vec::new());
        let (mut owner, mut backup) = (network.start_loaded_owner(&batches).await, Vec::new());
        for step in 1..=20 {
            match random.random_range(0..7) {
                0 => {
                    let id = announce_integer(&owner, &format!("result_{step}")).await;
                    attributes.push((id, count_rows(&batches)));
                }
                1 => network.submit_action(Action::ResetOwner(OWNER)),
                2 => backup = fs::read(network.get_path("rows")).unwrap(),
                3 | 4 => {
                    owner.shutdown().await;
                    if random.random() {
                        restore_rows(&network, &backup);
                    }
                    owner = network.start_owner().await;
                    for batch in &batches {
                        let result = load_batch(&owner, batch).await;
                        assert!(
                            matches!(result, Ok(_) | Err(OwnerError::RowsLost(_))),
                            "{result:?}"
                        );
                    }
                }
                _ => {
                    let ids = attributes.iter().map(|&(id, _)| id).filter(|_| random.random());
                    batches.push(ids.fold(generate_batch(step), add_column));
                }
            }
            load_batch(&owner, batches.last().unwrap()).await.unwrap();
            network.assert_committed_rows(&batches).await;
            for &(id, first_row) in &attributes {
                let actual = network.get_record().count_predating_rows(id);
                assert_eq!(actual, Some(first_row), "seed {seed}, step {step}");
            }
        }
    };
    futures::future::join_all((0..8).map(run_case)).await;
}
