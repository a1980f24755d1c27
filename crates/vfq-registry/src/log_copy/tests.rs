//! A copy under power loss, disk errors and its size limit.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use vfq_core::hash::Hash;
use vfq_files::fixtures::get_fixture_path;
use vfq_replica::testing::{build_genesis, derive_key};
use vfq_verify::Trust;

use super::{CopyResponse, CopyStore, History, NodeLog, SignedSnapshot};
use crate::archive::block_id::{BLOCKS_PER_FILE, BlockId, Stream};
use crate::archive::blocks::BlockStore;
use crate::archive::{Archive, split_bundle};
use crate::state_machine::{Batch, StateMachine};
use crate::storage::directory::Directory;
use crate::storage::fault::FaultyDisk;
use crate::storage::memory_disk::MemoryDisk;
use crate::storage::raft_log::{HardState, LogId, LogImage, RaftEntry};
use crate::storage::wal::load_wal;
use crate::{FaultHook, WriteFault, read_genesis_file};

/// A signed log, with the leaves that precede each of its checkpoints.
struct Log {
    archive: Archive,
    updates: Vec<(Vec<Vec<u8>>, SignedSnapshot)>,
}

/// Fails every write after the given number.
struct Countdown(AtomicI64, WriteFault);

impl FaultHook for Countdown {
    fn get_write_fault(&self) -> Option<WriteFault> {
        (self.0.fetch_sub(1, Ordering::Relaxed) <= 0).then_some(self.1)
    }

    fn get_clock_offset_ms(&self) -> i64 {
        0
    }
}

/// Each checkpoint adds a seal of 32 kB, whose nonce roots have `root_byte`.
fn build_log(checkpoint_count: u64, root_byte: u8) -> Log {
    let genesis = build_genesis(1).sign(&derive_key("steward", 0));
    let blocks = Arc::new(BlockStore::new(Arc::new(MemoryDisk::default()).to_directory()));
    let mut machine = StateMachine::from_genesis(&genesis, blocks).unwrap();
    let updates = Vec::from_iter((1..=checkpoint_count).map(|index| {
        let batch = Batch { nonce_roots: vec![Hash([root_byte; 32]); 1_000], ..Batch::default() };
        let entry = RaftEntry { id: LogId { term: 1, index }, data: batch.encode().into() };
        let log = machine.apply_entry(&entry).unwrap().unwrap().sealed_log;
        let bundle = log.archive.read_bundle(log.get_size() - 1..log.get_size()).unwrap();
        let mut snapshot = SignedSnapshot::from(&log);
        let signed = &mut snapshot.sealed.checkpoint.signed;
        signed.signatures = Vec::from_iter((0..3).map(|key_index| {
            let signature = signed.body.sign(&derive_key("registry", key_index.into()));
            vfq_core::checkpoint::NodeSignature { key_index, signature }
        }));
        (split_bundle(&bundle).map(<[u8]>::to_vec).collect(), snapshot)
    }));
    Log { archive: machine.archive, updates }
}

fn open_copy(directory: Directory, max_file_count: u32) -> std::io::Result<CopyStore> {
    let genesis = build_genesis(1);
    let trust = Trust::new(&genesis.origin, genesis.steward_key);
    CopyStore::open(directory, trust, NonZeroU32::new(max_file_count).unwrap())
}

/// Stores `log` until an error, and returns the last size that was reported as durable.
fn store_log(copy: &mut CopyStore, log: &Log) -> u64 {
    let mut stored_size = 0;
    for (leaves, snapshot) in &log.updates {
        let result =
            copy.append_leaves(leaves, &snapshot.sealed).and_then(
                |is_appended| match is_appended {
                    true => copy.sync(),
                    false => copy.install_snapshot(snapshot.clone()),
                },
            );
        if result.is_err() {
            break;
        }
        stored_size = snapshot.get_checkpoint().body.size;
    }
    stored_size
}

/// Returns the index of the first block of entries, and checks all from there on against `log`.
fn check_blocks(copy: &CopyStore, log: &Log) -> u64 {
    let end_index = copy.get_snapshot().unwrap().head.get_block_count(Stream::Entries);
    let (mut first_index, mut index) = (None, 0);
    while let Some((first, bytes)) = copy.read_blocks(Stream::Entries, index..end_index) {
        assert!(first_index.is_none() || first.index == index, "block {index} is absent");
        first_index.get_or_insert(first.index);
        let block_count = bytes.len() / crate::archive::block_id::BLOCK_SIZE_BYTES;
        assert!(bytes == log.archive.read_local_blocks(first, block_count));
        index = first.index + block_count as u64;
    }
    first_index.inspect(|_| assert_eq!(index, end_index)).unwrap_or(end_index)
}

#[test]
fn keeps_what_it_has_synced_after_a_power_loss_at_each_write() {
    let log = build_log(8, 0);
    let [first, last] = [0, 7].map(|index| &log.updates[index].1);
    for fault in [WriteFault::DiskFull, WriteFault::NotPersisted, WriteFault::Persisted] {
        for write_count in 0.. {
            let (disk, hook) =
                (Arc::new(MemoryDisk::default()), Countdown(write_count.into(), fault));
            let faulty_disk = Arc::new(FaultyDisk { disk: disk.clone(), hook: Arc::new(hook) });
            let copy = open_copy(Directory { disk: faulty_disk, ..disk.to_directory() }, 8);
            let stored_size = copy.map_or(0, |mut copy| store_log(&mut copy, &log));
            disk.drop_unsynced_writes();
            let mut copy = open_copy(disk.to_directory(), 8).unwrap();
            let size = copy.get_snapshot().map_or(0, |held| held.get_checkpoint().body.size);
            assert!(size >= stored_size, "{fault:?} after {write_count} writes");
            assert_eq!(store_log(&mut copy, &log), last.get_checkpoint().body.size);
            assert_eq!(check_blocks(&copy, &log), first.head.get_block_count(Stream::Entries));
            if stored_size == last.get_checkpoint().body.size {
                break;
            }
        }
    }
}

#[test]
fn deletes_the_files_beyond_its_limit_and_fetches_only_later_blocks() {
    let (log, disk) = (build_log(140, 0), Arc::new(MemoryDisk::default()));
    let mut copy = open_copy(disk.to_directory(), 1).unwrap();
    store_log(&mut copy, &log);
    assert_eq!(check_blocks(&copy, &log), 3 * BLOCKS_PER_FILE);
    let names =
        Vec::from_iter(disk.copy_files().into_keys().filter(|name| name.starts_with("entries")));
    assert_eq!(names, ["entries-000003.blocks", "entries-000004.blocks"]);

    let mut copy = open_copy(Arc::new(MemoryDisk::default()).to_directory(), 1).unwrap();
    copy.install_snapshot(log.updates[139].1.clone()).unwrap();
    while let Some((stream, indexes)) = copy.find_missing_blocks(&Default::default()) {
        let first = BlockId { stream, index: indexes.start };
        assert!(first.index >= 3 * BLOCKS_PER_FILE);
        copy.write_missing_blocks(first, &log.archive.read_local_blocks(first, 64)).unwrap();
    }
    assert_eq!(check_blocks(&copy, &log), 3 * BLOCKS_PER_FILE);
}

#[test]
fn replaces_the_blocks_of_an_abandoned_history() {
    let (abandoned, log) = (build_log(8, 1), build_log(6, 2));
    let mut copy = open_copy(Arc::new(MemoryDisk::default()).to_directory(), 8).unwrap();
    store_log(&mut copy, &abandoned);
    copy.install_snapshot(log.updates[4].1.clone()).unwrap();
    while let Some((stream, indexes)) = copy.find_missing_blocks(&Default::default()) {
        let first = BlockId { stream, index: indexes.start };
        copy.write_missing_blocks(first, &log.archive.read_local_blocks(first, 64)).unwrap();
    }
    assert_eq!(check_blocks(&copy, &log), 0);
    let (leaves, snapshot) = &abandoned.updates[5];
    assert!(copy.append_leaves(leaves, &snapshot.sealed).is_err());
}

#[test]
fn rejects_a_snapshot_whose_partial_tiles_are_of_another_log() {
    let [own, other] = [0, 1].map(|root_byte| build_log(3, root_byte).updates.pop().unwrap().1);
    let trust = Trust::from_catalog(own.sealed.state.catalog());
    assert!(own.verify(&trust).is_ok());
    let mut forged = SignedSnapshot { head: other.head, ..own.clone() };
    forged.head.frontier = own.head.frontier;
    assert!(forged.verify(&trust).is_err());
}

#[test]
fn scrub_marks_a_damaged_block_as_missing_and_renews_a_damaged_file() {
    let (mut log, disk) = (build_log(9, 0), Arc::new(MemoryDisk::default()));
    let (leaves, last) = log.updates.pop().unwrap();
    let mut copy = open_copy(disk.to_directory(), 8).unwrap();
    store_log(&mut copy, &log);
    let damaged = BlockId { stream: Stream::Entries, index: 20 };
    let find_damaged_run = |copy: &CopyStore| {
        copy.find_missing_blocks(&Default::default()).filter(|(_, indexes)| indexes.contains(&20))
    };
    disk.flip_bit(&damaged.get_file_name(), 8 * damaged.get_file_offset() as usize);
    disk.flip_bit("copy.wal", 8 * 100);
    assert_eq!(find_damaged_run(&copy), None);

    let mut next = Some(BlockId { index: 0, ..damaged });
    while let Some(start) = next {
        next = copy.scrub_blocks(start);
    }
    assert_eq!(find_damaged_run(&copy), Some((Stream::Entries, 20..21)));
    copy.write_missing_blocks(damaged, &log.archive.read_local_blocks(damaged, 1)).unwrap();
    assert!(copy.append_leaves(&leaves, &last.sealed).unwrap());
    copy.sync().unwrap();
    let copy = open_copy(disk.to_directory(), 8).unwrap();
    assert_eq!(copy.get_end_checkpoint(), Some(last.get_checkpoint()));
    assert!(check_blocks(&copy, &log) < damaged.index);
}

#[test]
fn copy_is_incomplete_after_damage_to_its_last_record_but_not_after_a_torn_write() {
    let (mut log, disk) = (build_log(3, 0), Arc::new(MemoryDisk::default()));
    let (leaves, last) = log.updates.pop().unwrap();
    log.updates.remove(0);
    let mut copy = open_copy(disk.to_directory(), 8).unwrap();
    store_log(&mut copy, &log);
    // Returns the response of a copy whose last byte is lost.
    let truncate_copy = || {
        let truncated = Arc::new(MemoryDisk::default());
        for name in ["copy.wal", "copy.end"] {
            disk.to_directory().sync_file(name).unwrap();
        }
        let mut files = disk.copy_files();
        files.get_mut("copy.wal").unwrap().pop();
        truncated.restore_files(files);
        open_copy(truncated.to_directory(), 8).unwrap().build_response()
    };
    assert!(copy.append_leaves(&leaves, &last.sealed).unwrap());
    assert!(matches!(truncate_copy(), CopyResponse::Snapshot(Some(_))));
    copy.sync().unwrap();
    assert!(matches!(truncate_copy(), CopyResponse::PartialSnapshot(_)));
}

#[test]
fn unsigned_snapshot_of_a_release_is_authentic_only_if_a_majority_has_a_later_seal() {
    let genesis = read_genesis_file(&get_fixture_path("registry-genesis.bin")).unwrap();
    let contents = load_wal(&Directory::new(get_fixture_path("registry"))).unwrap();
    let build_history = |entry_count: usize| {
        let snapshot = contents.snapshot.clone().unwrap();
        let hard_state =
            HardState { commit_index: snapshot.last_id.index, ..contents.log.hard_state };
        let entries = contents.log.iter_after(snapshot.last_id.index).take(entry_count);
        let image = LogImage { hard_state, entries: entries.cloned().collect(), snapshot };
        History::from_node_log(&genesis, NodeLog { image, prefix_proof: None }).unwrap()
    };
    // Without a later seal, the second node shows nothing about the snapshot's state.
    for (entry_count, expected) in [(usize::MAX, true), (0, false)] {
        let logs = [usize::MAX, entry_count].map(build_history);
        assert!(logs[0].get_checkpoint().is_none());
        assert_eq!(logs.each_ref().map(|log| log.is_authentic(&logs, 2)), [expected; 2]);
    }
}
