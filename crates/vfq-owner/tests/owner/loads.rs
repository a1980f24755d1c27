//! Loads and restarts without faults.

use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::{fs, io};

use futures::future::try_join_all;
use vfq_core::base_schema::AGE;
use vfq_core::ids::AttributeId;
use vfq_core::schema::MAX_ROW_COUNT;
use vfq_owner::{ControlClient, LoadId, OwnerError, OwnerOptions, StoredRows, start_owner};
use vfq_protocol::proofs::MissingReason;
use vfq_rows::{Column, RowBatch, RowSource};
use vfq_store::{CommitRequest, Declaration, LoadMode, LoadOutcome, StoredLoad};

use crate::harness::*;

struct History(RowBatch);

impl RowSource for History {
    fn row_count(&self) -> u64 {
        self.0.row_count as u64
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        _: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        visit(&self.0.slice(rows.start as usize..rows.end as usize));
        Ok(())
    }
}

/// Begins an append, and sends `batches` without committing them.
pub async fn send_batches(client: &mut ControlClient, batches: &[RowBatch]) {
    let declaration = Declaration { mode: Some(LoadMode::Append), ..Declaration::default() };
    client.begin_load(declaration).await.unwrap();
    for batch in batches {
        client.append_rows(batch.clone().into()).await.unwrap();
    }
}

pub async fn commit_labeled(
    client: &mut ControlClient,
    label: &str,
) -> Result<LoadOutcome, OwnerError> {
    client
        .commit_load(CommitRequest {
            is_labeled: true,
            ..CommitRequest::new(LoadId::from_label(label))
        })
        .await
}

pub fn expect_stored(outcome: LoadOutcome) -> StoredLoad {
    let LoadOutcome::Stored(load, _) = outcome else { panic!("not stored: {outcome:?}") };
    load.stored
}

pub async fn connect_client(network: &Network) -> ControlClient {
    ControlClient::connect_or_start(&network.config, TIMEOUT).await.unwrap()
}

#[tokio::test]
async fn answers_at_superseded_versions_before_and_after_a_restart() {
    let (network, batches) = (Network::start(), generate_batches::<4>());
    let start_time = std::time::Instant::now();
    let mut owner = network.start_owner().await;
    let mut publications = Vec::new();
    for batch in &batches {
        publications.push(load_batch(&owner, batch).await.unwrap());
    }
    // A version is retained for 60 s, and restored while a fresh checkpoint can name it.
    for retention_seconds in [60, 10] {
        for (index, publication) in publications.iter().enumerate() {
            let root = publication.root();
            match network.request_cells(root.version).await {
                Ok(cells) => drop(network.assert_cells(
                    &group_by(&[vfq_core::base_schema::SEX]),
                    &cells,
                    &batches[..=index],
                )),
                Err(reason) => {
                    assert_eq!(reason, MissingReason::UnknownVersion);
                    assert!(start_time.elapsed().as_secs() >= retention_seconds);
                }
            }
        }
        owner.shutdown().await;
        owner = network.start_owner().await;
        let publication = await_with_timeout(owner.wait_until_ready()).await.unwrap();
        assert_eq!(publication.root(), publications[3].root());
    }
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn concurrent_and_repeated_loads_count_once() {
    let (network, batches) = (Network::start(), generate_batches::<6>());
    let owner = network.start_owner().await;
    try_join_all(batches.iter().chain(&batches).map(|batch| load_batch(&owner, batch)))
        .await
        .unwrap();
    owner.shutdown().await;
    let _owner = network.start_loaded_owner(&batches).await;
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn load_of_several_blocks_and_empty_load_are_published() {
    let (network, batches) =
        (Network::start(), [generate_batch(7), generate_batch(140_000), generate_batch(0)]);
    let _owner = network.start_loaded_owner(&batches).await;
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn invalid_or_abandoned_load_changes_nothing() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let expected_bytes = fs::read(network.get_path("rows")).unwrap();
    let build_row = |attribute, value| RowBatch {
        row_count: 1,
        columns: [(attribute, Column::Integers(vec![value]))].into(),
    };
    let oversized_batch = RowBatch { row_count: MAX_ROW_COUNT as usize, ..RowBatch::default() };
    for invalid_batch in
        [None, Some(build_row(AGE, 111)), Some(build_row(AttributeId(9), 1)), Some(oversized_batch)]
    {
        let mut client = connect_client(&network).await;
        send_batches(&mut client, &batches[1..]).await;
        if let Some(batch) = invalid_batch {
            let error = match client.append_rows(batch.into()).await {
                Ok(()) => commit_labeled(&mut client, "file").await.unwrap_err(),
                Err(error) => error,
            };
            assert!(
                matches!(error, OwnerError::InvalidInput(_) | OwnerError::TooManyRows { .. }),
                "{error}"
            );
            assert_eq!(commit_labeled(&mut client, "file").await, Err(OwnerError::LoadInterrupted));
        }
        client.close().await;
        assert_eq!(fs::read(network.get_path("rows")).unwrap(), expected_bytes);
    }
    load_batch(&owner, &batches[1]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn command_runs_a_temporary_owner_if_none_is_running() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let mut client = connect_client(&network).await;
    send_batches(&mut client, &batches).await;
    let stored = expect_stored(commit_labeled(&mut client, "file").await.unwrap());
    assert_eq!(client.wait_until_published(stored).await.unwrap().root(), &network.get_root());
    client.close().await;

    let _owner = network.start_owner().await;
    let mut client = connect_client(&network).await;
    send_batches(&mut client, &batches).await;
    assert!(matches!(commit_labeled(&mut client, "file").await, Ok(LoadOutcome::Duplicate(_))));
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn unfinished_input_delays_no_other_load() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&[]).await;
    let mut client = connect_client(&network).await;
    send_batches(&mut client, &batches[1..]).await;
    load_batch(&owner, &batches[0]).await.unwrap();
    let stored = expect_stored(commit_labeled(&mut client, "slow pipe").await.unwrap());
    assert_eq!(stored.rows, 100..300);
    client.wait_until_published(stored).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn data_directory_is_private_exclusive_and_may_have_a_long_path() {
    let mut network = Network::start();
    network.config.data_directory.push("d".repeat(200));
    let directory = &network.config.data_directory;
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;

    let mut client = ControlClient::connect(directory, TIMEOUT).await.unwrap().unwrap();
    assert_eq!(client.get_status().await.unwrap().committed_row_count, 100);
    let error = start_owner(network.config.clone(), build_options()).await.err();
    assert_eq!(error, Some(OwnerError::DirectoryInUse(directory.clone())));
    for file_name in [".", "rows", "versions", "control.sock"] {
        assert_eq!(
            directory.join(file_name).metadata().unwrap().permissions().mode() & 0o077,
            0,
            "{file_name}"
        );
    }
}

#[tokio::test]
async fn history_is_committed_and_readable_without_being_stored() {
    let (network, batches) = (Network::start(), [generate_batch(50_000), generate_batch(10)]);
    let history: Arc<dyn RowSource> = Arc::new(History(batches[0].clone()));
    let owner = network
        .start_owner_with(OwnerOptions {
            stores_segments: false,
            history: Some(history.clone()),
            ..build_options()
        })
        .await;
    load_batch(&owner, &batches[1]).await.unwrap();
    network.assert_committed_rows(&batches).await;
    let entries = fs::read_dir(&network.config.data_directory).unwrap();
    assert!(entries.map(|entry| read_file_length(&entry.unwrap().path())).sum::<u64>() < 4096);

    let rows = StoredRows::open(&network.config.data_directory, Some(history)).unwrap();
    let mut ages = Vec::new();
    let mut collect_ages = |batch: &RowBatch| {
        ages.extend((0..batch.row_count).map(|index| batch.get_value(AGE, index)))
    };
    rows.scan_rows(49_999..50_002, Some(&[AGE].into()), &mut collect_ages).unwrap();
    assert_eq!(
        ages,
        [(0, 49_999), (1, 0), (1, 1)].map(|(batch, index)| batches[batch].get_value(AGE, index))
    );
    assert!(rows.scan_rows(50_009..50_011, None, &mut |_| {}).is_err());
}
