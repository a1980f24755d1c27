//! Old backups, damaged files, resets, key rotation, and two processes with one key.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use futures::StreamExt;
use vfq_core::base_schema::SEX;
use vfq_core::entry::{Action, Write};
use vfq_core::keys::Signed;
use vfq_files::write_secret_key;
use vfq_owner::{
    Availability, LoadId, OwnerConfig, OwnerError, OwnerHandle, OwnerOptions, RowLoss, start_owner,
};
use vfq_protocol::proofs::MissingReason;
use vfq_replica::testing::derive_key;

use crate::harness::*;

/// An offset inside the first column of a load, relative to the load's start.
const COLUMN_OFFSET: u64 = 20;

async fn assert_missing_rows(network: &Network, owner: &OwnerHandle, missing_rows: Range<u64>) {
    let root = network.get_root();
    let expected = RowLoss::Missing { missing_rows, logged_row_count: root.row_count };
    wait_until(|| owner.get_status().row_loss.is_some()).await;
    assert_eq!(owner.wait_until_ready().await, Err(OwnerError::RowsLost(expected)));
    let result = network.coordinators.request_result(root.version, &[]).await;
    assert!(matches!(result, Err(MissingReason::Offline | MissingReason::DataLost)), "{result:?}");
}

/// Loads `batches`, and returns the offset in the `rows` file of the second one.
async fn load_with_offset(network: &Network, batches: &[vfq_rows::RowBatch]) -> (OwnerHandle, u64) {
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let offset = read_file_length(&network.get_path("rows"));
    for batch in batches {
        load_batch(&owner, batch).await.unwrap();
    }
    (owner, offset)
}

/// Commits three batches, then starts the owner on a backup that holds only the first.
async fn start_from_old_backup(network: &Network) -> OwnerHandle {
    let (batches, backup) = (generate_batches::<3>(), network.directory.path().join("backup"));
    network.start_loaded_owner(&batches[..1]).await.shutdown().await;
    copy_directory(&network.config.data_directory, &backup);
    network.start_loaded_owner(&batches).await.shutdown().await;
    copy_directory(&backup, &network.config.data_directory);
    let owner = network.start_owner().await;
    assert_missing_rows(network, &owner, 100..600).await;
    owner
}

#[tokio::test]
async fn old_backup_answers_nothing_until_its_rows_are_loaded_again() {
    let (network, batches) = (Network::start(), generate_batches::<4>());
    let owner = start_from_old_backup(&network).await;
    assert!(matches!(load_batch(&owner, &batches[1]).await, Err(OwnerError::RowsLost(_))));
    owner.shutdown().await;
    let owner = network.start_owner().await;
    assert_missing_rows(&network, &owner, 300..600).await;

    // The last file comes back in two parts.
    assert!(load_batch(&owner, &batches[2].slice(0..77)).await.is_err());
    load_batch(&owner, &batches[2].slice(77..300)).await.unwrap();
    load_batch(&owner, &batches[3]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn reload_of_other_rows_is_discarded() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let owner = start_from_old_backup(&network).await;
    assert!(load_batch(&owner, &batches[2]).await.is_err());
    assert_eq!(load_batch(&owner, &batches[1]).await, Err(OwnerError::LoadDiscarded));
    assert_eq!(load_batch(&owner, &generate_batch(900)).await, Err(OwnerError::LoadDiscarded));
    assert_missing_rows(&network, &owner, 100..600).await;

    assert!(load_batch(&owner, &batches[1]).await.is_err());
    load_batch(&owner, &batches[2]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn reset_publishes_the_rows_that_remain() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let (owner, offset) = load_with_offset(&network, &batches).await;
    owner.shutdown().await;
    let backup = network.directory.path().join("backup");
    copy_directory(&network.config.data_directory, &backup);
    flip_bit(&network.get_path("rows"), offset + COLUMN_OFFSET);
    let owner = network.start_owner().await;
    assert_missing_rows(&network, &owner, 100..300).await;

    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| owner.get_status().is_ready).await;
    owner.shutdown().await;
    let owner = network.start_owner().await;
    network.assert_committed_rows(&[batches[0].clone(), batches[2].clone()]).await;

    // Confirmed rows are never discarded, even if they conflict with the log.
    owner.shutdown().await;
    copy_directory(&backup, &network.config.data_directory);
    let owner = network.start_owner().await;
    let expected = OwnerError::RowsLost(RowLoss::Diverged { logged_row_count: 400 });
    assert_eq!(load_batch(&owner, &generate_batch(1)).await, Err(expected));
    assert_eq!(owner.get_status().stored_row_count, 600);
}

#[tokio::test]
async fn damage_found_while_running_is_repaired_by_reloading_one_file() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let (owner, offset) = load_with_offset(&network, &batches).await;
    flip_bit(&network.get_path("rows"), offset + COLUMN_OFFSET);
    // The merge that follows this load reads the damaged rows.
    let later_batch = generate_batch(20_000);
    load_batch(&owner, &later_batch).await.ok();
    assert_missing_rows(&network, &owner, 100..300).await;

    let expected = OwnerError::ReloadTooLong { missing_rows: 100..300 };
    assert_eq!(load_batch(&owner, &generate_batch(201)).await, Err(expected));
    load_batch(&owner, &batches[1]).await.unwrap();
    load_batch(&owner, &later_batch).await.unwrap();
    network.assert_committed_rows(&[&batches[..], &[later_batch]].concat()).await;
}

#[tokio::test]
async fn recovers_from_a_flipped_bit_or_truncation_anywhere_in_any_file() {
    let run_case = async |file_name: &str, percent: u64, truncates: bool| {
        println!("{file_name} at {percent}%, truncates: {truncates}");
        let (network, batches) = (Network::start(), generate_batches::<3>());
        network.start_loaded_owner(&batches).await.shutdown().await;
        let path = network.get_path(file_name);
        let offset = (read_file_length(&path) - 1) * percent / 100;
        if truncates {
            fs::File::options().write(true).open(&path).unwrap().set_len(offset).unwrap();
        } else {
            flip_bit(&path, offset);
        }

        let owner = network.start_owner().await;
        if await_with_timeout(owner.wait_until_ready()).await.is_err() {
            assert_eq!(file_name, "rows", "only the rows are irreplaceable");
            for batch in &batches {
                load_batch(&owner, batch).await.ok();
            }
        }
        await_with_timeout(owner.wait_until_ready()).await.unwrap();
        network.assert_committed_rows(&batches).await;
    };
    let cases = ["rows", "versions", "commitments"].into_iter().flat_map(|file_name| {
        (0..=100).step_by(10).flat_map(move |percent| {
            [false, true].map(|truncates| run_case(file_name, percent, truncates))
        })
    });
    futures::stream::iter(cases).buffer_unordered(16).count().await;
}

async fn start_two_processes(network: &Network) -> [OwnerHandle; 2] {
    let original = network.start_loaded_owner(&generate_batches::<1>()).await;
    let data_directory = network.directory.path().join("copy");
    copy_directory(&network.config.data_directory, &data_directory);
    let copy =
        start_owner(OwnerConfig { data_directory, ..network.config.clone() }, build_options())
            .await
            .unwrap();
    await_with_timeout(copy.wait_until_ready()).await.unwrap();
    copy.set_availability(Availability::Offline);
    [original, copy]
}

#[tokio::test]
async fn second_process_with_other_rows_neither_publishes_nor_answers() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let [original, copy] = start_two_processes(&network).await;
    let publish_first = async {
        wait_until(|| copy.get_status().retained_version_count == 3).await;
        load_batch(&original, &batches[1]).await.unwrap();
        copy.set_availability(Availability::Online);
    };
    let (result, ()) = tokio::join!(load_batch(&copy, &batches[2]), publish_first);
    assert_eq!(result, Err(OwnerError::LoadDiscarded));
    assert_eq!(
        copy.get_status().row_loss,
        Some(RowLoss::Missing { missing_rows: 100..300, logged_row_count: 300 })
    );

    // The coordinators learn that the copy has stopped serving, and use the original again.
    await_with_timeout(async {
        while network.request_result(0, &[]).await == Err(MissingReason::DataLost) {}
    })
    .await;
    let cells = network.request_cells(network.get_root().version).await.unwrap();
    network.assert_cells(&group_by(&[SEX]), &cells, &batches[..2]);
    copy.shutdown().await;
    network.assert_committed_rows(&batches[..2]).await;
}

#[tokio::test]
async fn second_process_with_the_same_rows_takes_over() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let [original, copy] = start_two_processes(&network).await;
    network.wait_for_attribute(network.log_announcement("weight")).await;
    original.shutdown().await;
    copy.set_availability(Availability::Online);
    load_batch(&copy, &batches[1]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

/// Returns the path of the replaced key.
pub fn rotate_owner_key(network: &mut Network) -> PathBuf {
    let mut enrollment = network.get_record().enrollment.body;
    let new_key = derive_key("rotated", enrollment.sequence);
    let new_key_file = network.directory.path().join(format!("key-{}", enrollment.sequence));
    (enrollment.public_key, enrollment.sequence) = (new_key.public_key(), enrollment.sequence + 1);
    let enrollment =
        Signed::sign(enrollment, network.get_catalog().network(), &derive_key("steward", 0));
    network
        .coordinators
        .update_registry(|registry| registry.submit(&Write::EnrollOwner(enrollment)))
        .unwrap();
    let original_key_file = std::mem::replace(&mut network.config.key_file, new_key_file);
    write_secret_key(&network.config.key_file, &new_key).unwrap();
    original_key_file
}

#[tokio::test]
async fn rotated_key_needs_the_original_row_secret() {
    let (mut network, batches) = (Network::start(), generate_batches::<2>());
    network.start_loaded_owner(&batches[..1]).await.shutdown().await;
    let original_key_file = rotate_owner_key(&mut network);

    let error = start_owner(network.config.clone(), build_options()).await.err();
    assert_eq!(error, Some(OwnerError::WrongSecret(network.get_path("rows"))));
    network.config.row_secret_file = Some(original_key_file);
    let _owner = network.start_loaded_owner(&batches).await;
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn history_in_an_empty_directory_is_published_after_each_reset() {
    let (network, history) = (Network::start(), generate_batch(100));
    for _ in 0..3 {
        let options = OwnerOptions { history: Some(Arc::new(history.clone())), ..build_options() };
        let owner = network.start_owner_with(options).await;
        await_with_timeout(owner.wait_until_ready()).await.unwrap();
        network.assert_committed_rows(std::slice::from_ref(&history)).await;
        let retraction = owner.apply_changes_once(LoadId::generate(), generate_batch(5), vec![0]);
        await_with_timeout(retraction).await.unwrap();
        owner.shutdown().await;
        fs::remove_dir_all(&network.config.data_directory).unwrap();
        network.submit_action(Action::ResetOwner(OWNER));
    }
}
