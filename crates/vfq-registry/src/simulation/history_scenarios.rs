//! Scenarios in which nodes lack blocks of the archive.

use std::sync::Arc;

use vfq_core::hash::{Hash, hash_value};
use vfq_core::keys::PublicKey;
use vfq_replica::testing::derive_key;

use super::checker::Violation;
use super::cluster::Cluster;
use super::host::{Effects, Host};
use crate::NodeStatus;
use crate::archive::block_id::{BLOCK_SIZE_BYTES, BlockId, Stream};
use crate::archive::blocks::BlockStore;
use crate::log_copy::{CopyRequest, CopyResponse};
use crate::node::message::PeerMessage;
use crate::node::{STALL_TIMEOUT_MS, TICK_INTERVAL};
use crate::storage::memory_disk::Files;
use crate::storage::wal::WAL_FILE_NAME;

const STREAM_PREFIXES: [&str; 3] = ["entries", "offsets", "tiles"];

fn get_status(cluster: &Cluster, index: usize) -> NodeStatus {
    cluster.hosts[index].node.as_ref().unwrap().get_status()
}

/// Adds at least one block to each of the streams of [`STREAM_PREFIXES`].
pub(super) fn extend_history(cluster: &mut Cluster) -> Result<(), Violation> {
    let expected_size = cluster.checker.get_latest_size() + 1_500;
    while cluster.checker.get_latest_size() < expected_size {
        cluster.wait_for_service()?;
    }
    Ok(())
}

fn edit_files(host: &Host, edit: impl FnOnce(&mut Files)) {
    let mut files = host.disk.copy_files();
    edit(&mut files);
    host.disk.restore_files(files);
}

#[test]
fn wiped_node_completes_a_majority_before_it_has_any_block() -> Result<(), Violation> {
    let mut cluster = Cluster::start(10, 3)?;
    extend_history(&mut cluster)?;
    cluster.network.drops_blocks = true;
    cluster.restore_disk(0, Files::new());
    cluster.wait_for_service()?;
    cluster.kill_node(1);
    cluster.wait_for_service()?;
    let missing_count = get_status(&cluster, 0).missing_block_count;
    assert!(missing_count > 100, "{missing_count}");

    cluster.cut_power(0);
    cluster.start_node(0);
    assert_eq!(get_status(&cluster, 0).missing_block_count, missing_count);
    cluster.check_after_faults()
}

#[test]
fn node_lacks_history_until_it_has_every_block_that_a_peer_may_hold() -> Result<(), Violation> {
    let mut cluster = Cluster::start(10, 3)?;
    extend_history(&mut cluster)?;
    // `restore_disk` would refuse to leave a majority without the history.
    let erase_disk = |cluster: &mut Cluster, index: usize| {
        cluster.kill_node(index);
        cluster.hosts[index].disk.restore_files(Files::new());
        cluster.start_node(index);
    };
    cluster.network.drops_blocks = true;
    for index in [0, 1] {
        erase_disk(&mut cluster, index);
        cluster.run_for(3_000)?;
        cluster.wait_for_service()?;
    }
    let workload = cluster.workload.take();
    cluster.kill_node(2);
    cluster.network.drops_blocks = false;
    cluster.run_for(30_000)?;
    assert!(get_status(&cluster, 0).lacks_history, "node 2 holds the blocks");
    erase_disk(&mut cluster, 2);
    cluster.run_for(30_000)?;
    let status = get_status(&cluster, 0);
    assert!(status.missing_block_count > 0 && !status.lacks_history, "{status:?}");
    cluster.workload = workload;
    cluster.wait_for_service()
}

#[test]
fn wiped_node_fetches_from_several_peers_at_once_and_survives_their_failures()
-> Result<(), Violation> {
    let mut cluster = Cluster::start(20, 5)?;
    cluster.network.min_delay_ms = 20;
    for client in 0..200 {
        // Each of these seals has 64 kB.
        let leader = cluster.find_leader().unwrap();
        cluster.step_node(leader, |node, _| {
            for index in 0..2_000 {
                let key = PublicKey([(index / 64) as u8; 32]);
                let _ = node.submit_nonce_root(key, hash_value("root", &(client, index)));
            }
        })?;
        cluster.run_for(120)?;
    }
    cluster.restore_disk(0, Files::new());
    let mut previous_count = 0;
    // One request supplies at most 256 blocks in a round trip.
    for elapsed_ms in (0..).step_by(40) {
        assert!(elapsed_ms < 10_000, "no two requests were outstanding");
        cluster.run_for(40)?;
        let missing_count = get_status(&cluster, 0).missing_block_count;
        if std::mem::replace(&mut previous_count, missing_count) > missing_count + 256 {
            break;
        }
    }
    assert!(previous_count > 0, "the faults must interrupt the transfer");
    cluster.cut_power(1);
    cluster.run_for(60)?;
    cluster.cut_power(0);
    cluster.check_after_faults()
}

/// The steward removes or moves no other node while this one reports that it is fetching.
#[test]
fn node_reports_that_it_is_fetching_again_after_a_partition() -> Result<(), Violation> {
    let mut cluster = Cluster::start(10, 3)?;
    extend_history(&mut cluster)?;
    let is_fetching = |cluster: &mut Cluster| {
        let report = cluster.send_copy_request(0, &derive_key("steward", 0), CopyRequest::PROBE);
        let Ok(Some(CopyResponse::Report(report))) = report else { panic!("node 0 runs") };
        report.is_fetching_blocks
    };
    // Further entries would make the node miss blocks that have never been unavailable.
    let workload = cluster.workload.take();
    cluster.run_for(1_000)?;
    cluster.isolate_nodes(&[0]);
    let archive = cluster.hosts[0].latest_log.as_ref().unwrap().archive.clone();
    let block_count = archive.head.get_block_count(Stream::Entries);
    let first = BlockId { stream: Stream::Entries, index: 0 };
    archive.store.write_blocks(first, &vec![[0; BLOCK_SIZE_BYTES]; block_count as usize]).unwrap();
    archive.store.mark_missing(Stream::Entries, 0..block_count);
    assert!(is_fetching(&mut cluster));
    cluster.run_for(8_000)?;
    assert!(!is_fetching(&mut cluster), "no peer has supplied a block");

    cluster.network.blocked_links.clear();
    for elapsed_ms in (0..).take_while(|_| archive.get_missing_blocks().contains(first)) {
        assert!(elapsed_ms < 20_000, "the transfer has not resumed");
        cluster.run_for(1)?;
    }
    assert!(archive.get_missing_blocks().contains(BlockId { index: block_count - 1, ..first }));
    assert!(is_fetching(&mut cluster), "the transfer has resumed");
    cluster.workload = workload;
    cluster.check_after_faults()?;
    assert!(!is_fetching(&mut cluster));
    Ok(())
}

/// A late response may still be on a slow link, where each repetition would queue behind it.
#[test]
fn node_repeats_an_unanswered_block_request_with_few_blocks() -> Result<(), Violation> {
    let mut cluster = Cluster::start(10, 3)?;
    extend_history(&mut cluster)?;
    cluster.restore_disk(0, Files::new());
    cluster.check_after_faults()?;
    let archive = cluster.hosts[0].latest_log.as_ref().unwrap().archive.clone();
    let block_count = archive.head.get_block_count(Stream::Entries);
    archive.store.mark_missing(Stream::Entries, 0..block_count);
    // A new search prefers the blocks that a read has failed on, so the scrubber must find no first one.
    for index in 0..block_count {
        assert!(archive.store.read_block(BlockId { stream: Stream::Entries, index }).is_err());
    }

    let (node, mut effects) = (cluster.hosts[0].node.as_mut().unwrap(), Effects::default());
    for _ in 0..2_500 / TICK_INTERVAL.as_millis() {
        node.tick(&mut effects);
        node.flush(&mut effects);
    }
    let block_counts = effects.messages.iter().filter_map(|(_, message)| match message {
        PeerMessage::BlockRequest { block_count, .. } => Some(*block_count),
        _ => None,
    });
    let block_counts = Vec::from_iter(block_counts);
    assert!(matches!(block_counts[..], [17..=256, 16, 16]), "{block_counts:?}");
    Ok(())
}

/// Only node 0 has the newest Raft entries. The others have the blocks of these entries, but no
/// longer know that.
#[test]
fn recovers_when_the_only_current_node_has_lost_block_files() -> Result<(), Violation> {
    for stream_mask in 1..1 << STREAM_PREFIXES.len() {
        let mut cluster = Cluster::start(11, 5)?;
        extend_history(&mut cluster)?;
        let backups: Vec<_> = cluster.hosts.iter().map(|host| host.disk.copy_files()).collect();
        extend_history(&mut cluster)?;
        let workload = cluster.workload.take();
        cluster.run_for(500)?;
        for (index, backup) in backups.iter().enumerate() {
            // A restart writes a snapshot, after which no replay recreates a block.
            cluster.kill_node(index);
            cluster.start_node(index);
            cluster.kill_node(index);
            let is_lost = |name: &str| {
                (0..)
                    .zip(STREAM_PREFIXES)
                    .any(|(bit, prefix)| stream_mask >> bit & 1 == 1 && name.starts_with(prefix))
            };
            edit_files(&cluster.hosts[index], |files| match index {
                0 => files.retain(|name, _| !is_lost(name)),
                _ => drop(files.insert(WAL_FILE_NAME.into(), backup[WAL_FILE_NAME].clone())),
            });
        }
        println!("stream_mask {stream_mask}");
        cluster.workload = workload;
        cluster.check_after_faults()?;
    }
    Ok(())
}

#[test]
fn single_node_rebuilds_its_tiles_and_offsets() -> Result<(), Violation> {
    let mut cluster = Cluster::start(12, 1)?;
    extend_history(&mut cluster)?;
    cluster.cut_power(0);
    edit_files(&cluster.hosts[0], |files| {
        files.retain(|name, _| name == WAL_FILE_NAME || name.starts_with("entries"))
    });
    cluster.check_after_faults()
}

#[test]
fn never_serves_blocks_of_another_history_that_a_snapshot_has_skipped() -> Result<(), Violation> {
    let mut cluster = Cluster::start(13, 3)?;
    extend_history(&mut cluster)?;
    let head = cluster.hosts[1].latest_log.as_ref().unwrap().archive.head.clone();
    cluster.cut_power(0);
    cluster.hosts[0].disk = Arc::default();
    let store = BlockStore::new(cluster.hosts[0].disk.to_directory());
    for stream in head.list_streams() {
        let blocks = vec![[7; BLOCK_SIZE_BYTES]; head.get_block_count(stream) as usize];
        store.write_blocks(BlockId { stream, index: 0 }, &blocks).unwrap();
    }
    store.sync().unwrap();
    cluster.network.drops_blocks = true;
    for _ in 0..2 {
        cluster.kill_node(0);
        cluster.start_node(0);
        cluster.wait_for_service()?;
        cluster.run_for(10_000)?;
        let archive = &cluster.hosts[0].latest_log.as_ref().unwrap().archive;
        assert!(
            archive.read_hashes(0, 256..512).is_err() && archive.read_bundle(256..512).is_err()
        );
    }
    cluster.check_after_faults()
}

#[test]
fn every_node_without_checkpoints_reports_a_problem() -> Result<(), Violation> {
    let mut cluster = Cluster::start(14, 5)?;
    extend_history(&mut cluster)?;
    cluster.cut_power(0);
    extend_history(&mut cluster)?;
    cluster.network.drops_logs = true;
    for index in 1..5 {
        cluster.kill_node(index);
        edit_files(&cluster.hosts[index], |files| files.retain(|name, _| name == WAL_FILE_NAME));
    }
    cluster.end_faults();
    cluster.run_for(2 * STALL_TIMEOUT_MS)?;
    assert!(get_status(&cluster, 0).problem.unwrap().contains("waits for the log of node"));
    assert_eq!(get_status(&cluster, 1).problem, None);

    cluster.isolate_nodes(&[1, 2]);
    cluster.run_for(2 * STALL_TIMEOUT_MS)?;
    assert!(get_status(&cluster, 1).problem.unwrap().contains("no leader is elected"));
    Ok(())
}

/// Overwrites block 1 of each stream whose file name starts with `prefix`, with a valid checksum.
fn write_foreign_blocks(cluster: &Cluster, prefix: &str) {
    let head = &cluster.hosts[1].latest_log.as_ref().unwrap().archive.head;
    let store = BlockStore::new(cluster.hosts[0].disk.to_directory());
    let ids = head.list_streams().map(|stream| BlockId { stream, index: 1 });
    for id in ids.filter(|id| id.get_file_name().starts_with(prefix)) {
        store.write_blocks(id, &[[7; BLOCK_SIZE_BYTES]]).unwrap();
    }
    store.sync().unwrap();
}

#[test]
fn confirms_no_block_after_the_list_of_missing_blocks_is_lost() -> Result<(), Violation> {
    let mut cluster = Cluster::start(15, 3)?;
    extend_history(&mut cluster)?;
    cluster.network.drops_blocks = true;
    cluster.restore_disk(0, Files::new());
    cluster.wait_for_service()?;
    let missing_count = get_status(&cluster, 0).missing_block_count;
    cluster.kill_node(0);
    edit_files(&cluster.hosts[0], |files| drop(files.remove("missing.ranges").unwrap()));
    cluster.start_node(0);
    assert!(get_status(&cluster, 0).missing_block_count >= missing_count);
    cluster.check_after_faults()
}

/// A deposed leader writes its uncommitted entries to the block files before it installs a snapshot.
#[test]
fn serves_no_uncommitted_entry_after_the_list_of_missing_blocks_is_lost() -> Result<(), Violation> {
    const MARKER: [u8; 30] = [0xab; 30];
    let holds_marker = |cluster: &Cluster, index: usize| {
        let bytes = cluster.hosts[index].disk.copy_files().remove("entries-000000.blocks").unwrap();
        bytes.windows(MARKER.len()).any(|window| window == MARKER)
    };
    let mut cluster = Cluster::start(23, 3)?;
    let leader = cluster.find_leader().unwrap();
    cluster.isolate_nodes(&[leader]);
    cluster.step_node(leader, |node, _| {
        for (client, root_index) in
            (0..16).flat_map(|client| (0..64).map(move |index| (client, index)))
        {
            let root = Hash([&[client, root_index][..], &MARKER].concat().try_into().unwrap());
            node.submit_nonce_root(PublicKey([client; 32]), root).unwrap();
        }
    })?;
    cluster.run_for(300)?;
    cluster.cut_power(leader);
    extend_history(&mut cluster)?;

    // It is killed between the snapshot and the first block.
    cluster.end_faults();
    cluster.network.drops_blocks = true;
    cluster.wait_until("the snapshot", |cluster| cluster.hosts[leader].latest_log.is_some())?;
    let missing_blocks =
        cluster.hosts[leader].latest_log.as_ref().unwrap().archive.get_missing_blocks();
    let (_, skipped) =
        missing_blocks.iter().find(|(stream, _)| *stream == Stream::Entries).unwrap();
    cluster.kill_node(leader);
    let entries = cluster.hosts[leader].disk.copy_files().remove("entries-000000.blocks").unwrap();
    let marker_offset = entries.windows(MARKER.len()).rposition(|window| window == MARKER);
    let marker_offset = marker_offset.expect("the scenario must reach the block files");
    assert!(marker_offset + MARKER.len() <= skipped.end as usize * BLOCK_SIZE_BYTES);
    edit_files(&cluster.hosts[leader], |files| drop(files.remove("missing.ranges").unwrap()));
    cluster.start_node(leader);
    let key = cluster.hosts[(leader + 1) % 3].key.public_key();
    let block_count =
        cluster.hosts[leader].disk.copy_files()["entries-000000.blocks"].len() / BLOCK_SIZE_BYTES;
    for first in (BlockId { stream: Stream::Entries, index: 0 }).iter_from().take(block_count) {
        let (request, mut effects) = (
            PeerMessage::BlockRequest { first, block_count: 1, generation: 0 },
            Effects::default(),
        );
        cluster.hosts[leader].node.as_mut().unwrap().handle_message(key, request, &mut effects);
        match &effects.messages[..] {
            [(_, PeerMessage::BlockUnavailable { .. })] => {}
            // The committed entries after the snapshot can complete a further block.
            [(_, PeerMessage::BlockResponse { blocks, .. })] if first.index >= skipped.end => {
                let peer_log = cluster.hosts[(leader + 1) % 3].latest_log.as_ref().unwrap();
                assert!(blocks[..] == peer_log.archive.store.read_block(first).unwrap());
            }
            _ => panic!("the node serves block {}, which is unconfirmed", first.index),
        }
    }

    // Each other node then copies the log, which the checker replays.
    cluster.check_after_faults()?;
    for index in [1, 2].map(|offset| (leader + offset) % 3) {
        cluster.restore_disk(index, Files::new());
        cluster.check_after_faults()?;
    }
    assert!(!(0..3).any(|index| holds_marker(&cluster, index)));
    Ok(())
}

#[test]
fn replaces_blocks_with_valid_checksums_that_contradict_the_tree() -> Result<(), Violation> {
    let mut cluster = Cluster::start(16, 3)?;
    extend_history(&mut cluster)?;
    extend_history(&mut cluster)?;
    for prefix in STREAM_PREFIXES.into_iter().chain([""]) {
        write_foreign_blocks(&cluster, prefix);
        cluster.run_for(15_000)?;
        let [actual, expected] = [0, 1].map(|index| {
            let archive = &cluster.hosts[index].latest_log.as_ref().unwrap().archive;
            let bundles = [0..2_000, 2_000..3_000].map(|range| archive.read_bundle(range).ok());
            (bundles, archive.read_hashes(0, 0..3_000).ok())
        });
        assert!(actual == expected, "prefix {prefix:?}");
    }
    cluster.check_after_faults()
}

#[test]
fn node_with_a_short_log_rejoins_although_no_node_has_the_tiles() {
    let mut cluster = Cluster::start(17, 3).unwrap();
    extend_history(&mut cluster).unwrap();
    cluster.cut_power(0);
    extend_history(&mut cluster).unwrap();
    for index in 1..3 {
        cluster.kill_node(index);
        edit_files(&cluster.hosts[index], |files| files.retain(|name, _| name == WAL_FILE_NAME));
    }
    cluster.end_faults();
    cluster.run_for(3 * STALL_TIMEOUT_MS).unwrap();
    assert!(cluster.hosts[0].latest_log.is_some());
}

#[test]
fn fetches_each_block_of_a_truncated_file_in_a_run() -> Result<(), Violation> {
    let mut cluster = Cluster::start(19, 3)?;
    extend_history(&mut cluster)?;
    cluster.workload = None;
    let mut size_bytes = 0;
    edit_files(&cluster.hosts[0], |files| {
        size_bytes = std::mem::take(files.get_mut("entries-000000.blocks").unwrap()).len()
    });
    cluster.event_counts.clear();
    cluster.wait_until("repair", |cluster| cluster.hosts[0].is_intact())?;
    let block_count = (size_bytes / BLOCK_SIZE_BYTES) as u64;
    assert!(cluster.event_counts["block transfer"] < block_count / 4, "{:?}", cluster.event_counts);
    Ok(())
}

#[test]
fn nodes_that_all_reboot_on_old_data_directories_sign_no_fork() {
    let mut cluster = Cluster::start(18, 3).unwrap();
    for index in 0..3 {
        cluster.kill_node(index);
        cluster.hosts[index].key_disk = Some(Default::default());
    }
    cluster.end_faults();
    let backups: Vec<_> = cluster.hosts.iter().map(|host| host.disk.copy_files()).collect();
    extend_history(&mut cluster).unwrap();
    for (index, backup) in backups.into_iter().enumerate() {
        cluster.cut_power(index);
        cluster.hosts[index].disk.restore_files(backup);
    }
    cluster.workload = None;
    cluster.end_faults();
    cluster.run_for(STALL_TIMEOUT_MS).unwrap();
    assert!(cluster.hosts.iter().all(|host| host.latest_log.is_none()));
}
