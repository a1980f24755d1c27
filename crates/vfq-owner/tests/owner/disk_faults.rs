//! Fails or crashes the owner at every disk operation of a scenario, and checks that it recovers
//! with every acknowledged row exactly once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::StreamExt;
use parking_lot::Mutex;
use vfq_owner::{Disk, LocalDisk, OwnerError, OwnerHandle, OwnerOptions, start_owner};
use vfq_protocol::proofs::MissingReason;
use vfq_rows::RowBatch;

use crate::coordinator::WriteHandling;
use crate::harness::*;
use crate::loads::{commit_labeled, connect_client, send_batches};
use crate::retractions::Model;

const CONCURRENT_CASES: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    /// One operation fails and has no effect.
    FailedWrite,
    /// One operation takes effect but reports a failure.
    PersistedFailedWrite,
    /// The process dies half way through an operation. The page cache survives.
    Kill,
    /// Like `Kill`, and everything that was not synced is lost.
    PowerLoss,
}

/// Passes operations to the real files, and tracks what a power loss would leave of them.
struct FaultyDisk {
    fault: Fault,
    fault_index: usize,
    state: Mutex<DiskState>,
}

#[derive(Default)]
struct DiskState {
    operation_count: usize,
    /// While it is set, every operation fails.
    is_full: bool,
    /// The synced content of each inode.
    contents: Vec<Vec<u8>>,
    inodes: BTreeMap<PathBuf, usize>,
    /// `inodes` at the last sync of the directory.
    synced_inodes: BTreeMap<PathBuf, usize>,
}

impl DiskState {
    fn get_inode(&mut self, path: &Path) -> usize {
        *self.inodes.entry(path.to_owned()).or_insert_with(|| {
            self.contents.push(Vec::new());
            self.contents.len() - 1
        })
    }
}

impl FaultyDisk {
    fn has_failed(&self) -> bool {
        self.state.lock().operation_count > self.fault_index
    }

    fn has_crashed(&self) -> bool {
        matches!(self.fault, Fault::Kill | Fault::PowerLoss) && self.has_failed()
    }

    fn discard_unsynced_data(&self) {
        let state = self.state.lock();
        state.inodes.keys().for_each(|path| fs::remove_file(path).unwrap());
        state
            .synced_inodes
            .iter()
            .for_each(|(path, &inode)| fs::write(path, &state.contents[inode]).unwrap());
    }

    /// `operation` receives whether it is interrupted.
    fn run_operation(
        &self,
        operation: impl FnOnce(&mut DiskState, bool) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        let index = state.operation_count;
        state.operation_count += 1;
        match self.fault {
            _ if state.is_full => {}
            Fault::Kill | Fault::PowerLoss if index > self.fault_index => {}
            _ if index != self.fault_index => return operation(&mut state, false),
            Fault::FailedWrite => {}
            Fault::PersistedFailedWrite => operation(&mut state, false)?,
            Fault::Kill | Fault::PowerLoss => operation(&mut state, true)?,
        }
        Err(io::ErrorKind::StorageFull.into())
    }
}

impl Disk for FaultyDisk {
    fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            state.get_inode(path);
            LocalDisk.write_at(
                path,
                offset,
                if is_interrupted { &bytes[..bytes.len() / 2] } else { bytes },
            )
        })
    }

    fn truncate(&self, path: &Path, length: u64) -> io::Result<()> {
        self.run_operation(|state, _| {
            state.get_inode(path);
            LocalDisk.truncate(path, length)
        })
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            if is_interrupted {
                return Ok(());
            }
            if path.is_dir() {
                state.synced_inodes = state.inodes.clone();
            } else {
                let (content, inode) = (fs::read(path)?, state.get_inode(path));
                state.contents[inode] = content;
            }
            Ok(())
        })
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.run_operation(|state, _| {
            let inode = state.inodes.remove(source).unwrap();
            state.inodes.insert(target.to_owned(), inode);
            LocalDisk.rename(source, target)
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.run_operation(|state, _| {
            state.inodes.remove(path);
            LocalDisk.remove(path)
        })
    }
}

/// Repeats `operation` after an I/O error, as an operator would.
async fn retry_operation<T>(
    operation: impl AsyncFn() -> Result<T, OwnerError>,
) -> Result<T, OwnerError> {
    match operation().await {
        Err(OwnerError::Io(_) | OwnerError::LoadInterrupted) => operation().await,
        result => result,
    }
}

/// The appended and the retracted rows of each load. The last one causes a compaction.
const LOADS: [(usize, Range<u64>); 3] = [(100, 0..0), (200, 0..3), (0, 90..130)];

/// Returns the rows after the first `load_count` of [`LOADS`].
fn build_model(load_count: usize) -> Model {
    let mut model = Model::default();
    for (row_count, retracted_rows) in LOADS.into_iter().take(load_count) {
        model.apply_load(generate_batch(row_count), retracted_rows);
    }
    model
}

/// Runs [`LOADS`] with an announcement between them, and counts the acknowledged ones.
async fn run_scenario(
    network: &Network,
    owner: &OwnerHandle,
    acknowledged_count: &mut usize,
) -> Result<(), OwnerError> {
    for (index, (row_count, retracted_rows)) in LOADS.into_iter().enumerate() {
        let batch = generate_batch(row_count);
        retry_operation(async || {
            build_model(index).load(owner, batch.clone(), retracted_rows.clone()).await
        })
        .await?;
        *acknowledged_count += 1;
        network.wait_for_attribute(network.log_announcement("weight")).await;
    }
    network.wait_for_compaction().await;
    Ok(())
}

/// Advances the clock until the owner has erased every retraction.
async fn run_erasure(network: &Network) {
    wait_until(|| network.get_path("compactions").exists()).await;
    network.jump_clock(Duration::from_hours(32 * 24));
    wait_until(|| network.count_erased() == 43).await;
}

/// Returns whether the scenario reached the operation with `fault_index`.
async fn run_case(fault: Fault, fault_index: usize) -> bool {
    println!("{fault:?} at operation {fault_index}");
    let (network, live_rows) = (Network::start(), build_model(LOADS.len()).list_live_rows());
    let disk = Arc::new(FaultyDisk { fault, fault_index, state: Mutex::default() });
    let options = OwnerOptions { disk: disk.clone(), ..build_options() };
    let mut acknowledged_count = 0;
    let owner = start_owner(network.config.clone(), options).await.unwrap();
    let scenario = async {
        run_scenario(&network, &owner, &mut acknowledged_count).await?;
        run_erasure(&network).await;
        Ok::<_, OwnerError>(())
    };
    tokio::select! {
        result = scenario => if !disk.has_crashed() {
            result.unwrap();
            network.assert_committed_rows(&live_rows).await;
        },
        () = wait_until(|| disk.has_crashed()) => {}
    }
    owner.shutdown().await;
    if fault == Fault::PowerLoss {
        disk.discard_unsynced_data();
    }

    // The logged version must be reproduced as it is, without the option of publishing another.
    network.set_write_handling(WriteHandling::Drop);
    let owner = network.start_owner().await;
    let logged_rows = network.get_record().row_count();
    let mut prefixes =
        (acknowledged_count..=LOADS.len()).map(|count| build_model(count).list_live_rows());
    let logged_batches = prefixes.find(|batches| count_rows(batches) == logged_rows).unwrap();
    if network.get_record().current_root().is_some() {
        network.assert_committed_rows(&logged_batches).await;
    }
    network.set_write_handling(WriteHandling::Forward);
    run_scenario(&network, &owner, &mut 0).await.unwrap();
    run_erasure(&network).await;
    network.assert_committed_rows(&live_rows).await;
    owner.shutdown().await;
    disk.has_failed()
}

async fn inject_at_every_operation(fault: Fault) {
    let cases =
        futures::stream::iter(0..).map(|index| run_case(fault, index)).buffered(CONCURRENT_CASES);
    let case_count = cases.take_while(|&was_reached| std::future::ready(was_reached)).count().await;
    assert!(case_count > 40, "the scenario has only {case_count} disk operations");
}

#[tokio::test]
async fn recovers_from_failure_of_every_operation() {
    inject_at_every_operation(Fault::FailedWrite).await;
}

#[tokio::test]
async fn recovers_from_every_operation_persisting_despite_its_error() {
    inject_at_every_operation(Fault::PersistedFailedWrite).await;
}

#[tokio::test]
async fn recovers_from_kill_at_every_operation() {
    inject_at_every_operation(Fault::Kill).await;
}

#[tokio::test]
async fn recovers_from_power_loss_at_every_operation() {
    inject_at_every_operation(Fault::PowerLoss).await;
}

#[tokio::test]
async fn reports_that_it_cannot_publish_until_its_disk_has_space() {
    let (network, batches) = (Network::start(), generate_batches::<1>());
    let (fault, state) = (Fault::FailedWrite, Mutex::default());
    let disk = Arc::new(FaultyDisk { fault, fault_index: usize::MAX, state });
    let owner =
        network.start_owner_with(OwnerOptions { disk: disk.clone(), ..build_options() }).await;
    load_batch(&owner, &batches[0]).await.unwrap();
    assert_eq!(owner.get_status().publication_error, None);

    disk.state.lock().is_full = true;
    let id = network.log_announcement("weight");
    wait_until(|| owner.get_status().publication_error.is_some()).await;
    let first_failure_count = disk.state.lock().operation_count;
    wait_until(|| {
        assert!(owner.get_status().publication_error.is_some(), "cleared between attempts");
        disk.state.lock().operation_count > first_failure_count + 1
    })
    .await;
    disk.state.lock().is_full = false;
    network.wait_for_attribute(id).await;
    wait_until(|| owner.get_status().publication_error.is_none()).await;
}

#[tokio::test]
async fn failed_commit_without_a_rollback_has_an_unknown_outcome_and_shows_in_the_status() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let (fault, state) = (Fault::FailedWrite, Mutex::default());
    let disk = Arc::new(FaultyDisk { fault, fault_index: usize::MAX, state });
    let owner =
        network.start_owner_with(OwnerOptions { disk: disk.clone(), ..build_options() }).await;
    load_batch(&owner, &batches[0]).await.unwrap();
    let mut client = connect_client(&network).await;
    // Rows of NULL have no column, so the first write is the record that completes the load.
    send_batches(&mut client, &[RowBatch { row_count: 200, ..RowBatch::default() }]).await;

    disk.state.lock().is_full = true;
    let error = commit_labeled(&mut client, "file").await.unwrap_err();
    assert!(error.to_string().contains("may or may not be stored"), "{error}");
    assert!(matches!(load_batch(&owner, &batches[1]).await, Err(OwnerError::Io(_))));
    assert!(owner.get_status().publication_error.is_some());
    disk.state.lock().is_full = false;
    load_batch(&owner, &batches[1]).await.unwrap();
    assert_eq!(owner.get_status().publication_error, None);
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn version_that_has_left_the_journal_stays_provable_after_a_power_loss() {
    let (network, batches) = (Network::start(), generate_batches::<1>());
    let (fault, state) = (Fault::PowerLoss, Mutex::default());
    let disk = Arc::new(FaultyDisk { fault, fault_index: usize::MAX, state });
    let scrub_interval = Duration::from_millis(20);
    let options = OwnerOptions { disk: disk.clone(), scrub_interval, ..build_options() };
    let owner = network.start_owner_with(options).await;
    let root = load_batch(&owner, &batches[0]).await.unwrap().root().clone();
    load_batch(&owner, &generate_batch(1)).await.unwrap();
    // The version after a repair replaces the journal.
    flip_bit(&network.get_path("rows"), 20);
    wait_until(|| owner.get_status().row_loss.is_some()).await;
    await_with_timeout(async {
        while network.coordinators.request_result(0, &[]).await != Err(MissingReason::Offline) {}
    })
    .await;
    load_batch(&owner, &batches[0]).await.unwrap();
    owner.shutdown().await;
    disk.discard_unsynced_data();

    let _owner = network.start_loaded_owner(&[]).await;
    network.assert_proved_rows(&root, &batches).await;
}

#[tokio::test]
async fn answered_query_survives_a_power_failure_after_the_periodic_sync() {
    let network = Network::start();
    let disk =
        FaultyDisk { fault: Fault::PowerLoss, fault_index: usize::MAX, state: Mutex::default() };
    let disk = Arc::new(disk);
    let query_log_sync_interval = OwnerOptions::default().query_log_sync_interval;
    let options = OwnerOptions { disk: disk.clone(), query_log_sync_interval, ..build_options() };
    let owner = start_owner(network.config.clone(), options).await.unwrap();
    load_batch(&owner, &generate_batches::<1>()[0]).await.unwrap();
    network.request_cells(network.get_root().version).await.unwrap();
    wait_until(|| disk.state.lock().synced_inodes.contains_key(&network.get_path("queries"))).await;
    owner.shutdown().await;
    disk.discard_unsynced_data();
    assert_eq!(crate::query_log::list_queries(&network).len(), 1);
}
