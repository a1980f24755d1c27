//! Scenarios in which the nodes need a copy of the log, or the steward starts an epoch.

use vfq_core::keys::Signed;
use vfq_replica::testing::derive_key;

use super::checker::{Checker, Violation};
use super::cluster::Cluster;
use super::faults::WRITE_FAULTS;
use super::history_scenarios::extend_history;
use super::host::Host;
use super::scenarios::wait_for_problem;
use crate::archive::block_id::{BLOCK_SIZE_BYTES, BlockId, Stream};
use crate::log_copy::{CopyRequest, CopyResponse, SignedSnapshot};
use crate::node::STALL_TIMEOUT_MS;

/// Stops the writes, and returns the latest checkpoint as a copy would end.
fn take_copy(cluster: &mut Cluster) -> Result<SignedSnapshot, Violation> {
    cluster.workload = None;
    cluster.run_for(500)?;
    let logs = cluster.hosts.iter().filter_map(|host| host.latest_log.as_deref());
    Ok(logs.max_by_key(|log| log.get_size()).unwrap().into())
}

fn report_copy(cluster: &mut Cluster, copy: &SignedSnapshot) -> Result<(), Violation> {
    let checkpoint = Some(Box::new(copy.get_checkpoint().clone()));
    let report = CopyRequest::Report {
        copy_end: (0, 0),
        checkpoint,
        is_copy_stated: true,
        is_copy_complete: true,
        slow_node_indexes: vec![],
    };
    cluster.send_copy_request(0, &derive_key("coordinator", 0), report).map(drop)
}

/// Waits until every running node serves `epoch_number`. The epoch may lack the last seals.
fn wait_for_epoch(cluster: &mut Cluster, epoch_number: u32) -> Result<(), Violation> {
    cluster.checker = Checker::new(&cluster.genesis.body);
    cluster.wait_until("the epoch", |cluster| {
        let mut logs =
            cluster.hosts.iter().filter(|host| host.node.is_some()).map(|host| &host.latest_log);
        logs.all(|log| {
            log.as_ref().is_some_and(|log| log.get_checkpoint().epoch_number() == epoch_number)
        })
    })
}

fn assert_includes(cluster: &Cluster, index: usize, copy: &SignedSnapshot) {
    let state = &cluster.hosts[index].latest_log.as_ref().unwrap().sealed.state;
    assert!(state.tree_size() > copy.sealed.state.tree_size());
    assert!(state.owners().eq(copy.sealed.state.owners()));
}

/// Returns nodes that have just rebooted on old disks, and the copy that they lack.
fn reboot_on_old_disks() -> Result<(Cluster, SignedSnapshot, crate::archive::Archive), Violation> {
    let mut cluster = Cluster::start(18, 3)?;
    extend_history(&mut cluster)?;
    let backups: Vec<_> = cluster.hosts.iter().map(|host| host.disk.copy_files()).collect();
    extend_history(&mut cluster)?;
    let copy = take_copy(&mut cluster)?;
    let disk = std::mem::take(&mut cluster.hosts[0].disk);
    let store = crate::archive::blocks::BlockStore::new(disk.to_directory()).into();
    for (index, backup) in backups.into_iter().enumerate() {
        cluster.cut_power(index);
        cluster.hosts[index].disk.restore_files(backup);
    }
    cluster.end_faults();
    let head = copy.head.clone();
    Ok((cluster, copy, crate::archive::Archive { store, head }))
}

#[test]
fn nodes_that_all_reboot_on_old_disks_sign_no_fork() -> Result<(), Violation> {
    let (mut cluster, copy, _) = reboot_on_old_disks()?;
    // Only the other coordinator is reachable at first.
    cluster.coordinator_keys.remove(0);
    cluster.run_for(60_000)?;
    (0..3).try_for_each(|index| wait_for_problem(&mut cluster, index, "1 of the coordinators"))?;
    report_copy(&mut cluster, &copy)?;
    cluster.run_for(STALL_TIMEOUT_MS)?;
    (0..3).try_for_each(|index| wait_for_problem(&mut cluster, index, "has lost entries"))?;
    assert!(cluster.start_epoch(&[0, 1], Some(copy.clone()))?);
    wait_for_epoch(&mut cluster, 1)?;
    assert_includes(&cluster, 2, &copy);
    Ok(())
}

#[test]
fn coordinator_without_signatures_cannot_prevent_a_restart() -> Result<(), Violation> {
    let mut cluster = Cluster::start(18, 3)?;
    let workload = cluster.workload.take();
    let mut copy = take_copy(&mut cluster)?;
    copy.sealed.checkpoint.signed.body.size += 1_000;
    cluster.restart_after_power_loss(&[].into());
    report_copy(&mut cluster, &copy)?;
    let key = derive_key("coordinator", 0);
    assert!(cluster.send_copy_request(0, &key, CopyRequest::Stop(1))?.is_none());
    cluster.workload = workload;
    cluster.check_after_faults()
}

#[test]
fn nodes_keep_their_shared_blocks_and_accept_only_the_right_lost_ones() -> Result<(), Violation> {
    let (mut cluster, copy, archive) = reboot_on_old_disks()?;
    assert!(cluster.start_epoch(&[0, 1, 2], Some(copy.clone()))?);
    wait_for_epoch(&mut cluster, 1)?;
    let (key, size) = (derive_key("coordinator", 0), copy.head.frontier.size());
    let read_bundle = |cluster: &Cluster, index: usize, range| {
        cluster.hosts[index].latest_log.as_ref().unwrap().archive.read_verified_bundle(range).ok()
    };
    let first = BlockId { stream: Stream::Entries, index: 0 };
    let forgery = CopyRequest::WriteBlocks(first, vec![7; BLOCK_SIZE_BYTES].into());
    cluster.run_for(5_000)?;
    cluster.send_copy_request(0, &key, forgery)?;
    assert!(read_bundle(&cluster, 0, 0..256) == Some(archive.read_bundle(0..256).unwrap()));

    // The blocks of the first rounds come from a dishonest coordinator.
    for (round, index) in (0..30).flat_map(|round| (0..3).map(move |index| (round, index))) {
        cluster.run_for(400)?;
        let report = cluster.send_copy_request(index, &key, CopyRequest::PROBE)?;
        let Some(CopyResponse::Report(report)) = report else { panic!("node {index} runs") };
        for (stream, indexes) in report.lost_blocks.iter() {
            let first = BlockId { stream, index: indexes.start };
            let mut bytes = archive.read_local_blocks(first, indexes.count());
            bytes.iter_mut().filter(|_| round < 5).for_each(|byte| *byte ^= 1);
            cluster.send_copy_request(
                index,
                &key,
                CopyRequest::WriteBlocks(first, bytes.into()),
            )?;
        }
        assert!(round >= 5 || read_bundle(&cluster, index, 0..size).is_none());
    }
    let expected = Some(archive.read_bundle(0..size).unwrap());
    assert!((0..3).all(|index| read_bundle(&cluster, index, 0..size) == expected));
    Ok(())
}

#[test]
fn nodes_with_abandoned_entries_follow_the_epoch() -> Result<(), Violation> {
    let mut cluster = Cluster::start(2, 5)?;
    let missing_nodes = cluster.hide_newest_entries()?;
    cluster.workload = None;
    let indexes = Vec::from_iter((0..5).filter(|index| !missing_nodes.contains(index)));
    cluster.run_for(500)?;
    cluster.checker = Checker::new(&cluster.genesis.body);
    assert!(cluster.start_epoch(&indexes, None)?);
    cluster.end_faults();
    wait_for_epoch(&mut cluster, 1)?;
    cluster.wait_until("repair", |cluster| cluster.hosts.iter().all(Host::is_intact))?;
    let logs = Vec::from_iter(cluster.hosts.iter().filter_map(|host| host.latest_log.as_deref()));
    cluster.checker.check_final_logs(&cluster.genesis, &logs)
}

#[test]
fn stopped_majority_confirms_nothing_after_a_restart_until_the_epoch() -> Result<(), Violation> {
    let mut cluster = Cluster::start(3, 3)?;
    for index in 0..2 {
        cluster.send_copy_request(index, &derive_key("steward", 0), CopyRequest::Stop(1))?.unwrap();
        cluster.kill_node(index);
        cluster.start_node(index);
    }
    cluster.run_for(500)?;
    let size = cluster.checker.get_latest_size();
    cluster.run_for(STALL_TIMEOUT_MS)?;
    cluster.restart_after_power_loss(&[].into());
    cluster.run_for(STALL_TIMEOUT_MS)?;
    assert_eq!(cluster.checker.get_latest_size(), size);
    assert!(cluster.start_epoch(&[1, 2], None)?);
    cluster.check_after_faults()
}

#[test]
fn signs_nothing_with_a_closed_key_set() -> Result<(), Violation> {
    let mut cluster = Cluster::start(15, 3)?;
    cluster.kill_node(0);
    cluster.run_for(3_000)?;
    let copy = take_copy(&mut cluster)?;
    let mut key_set = cluster.genesis.body.key_set.body.clone();
    (key_set.sequence, key_set.epoch.is_closed) = (2, true);
    let keys = [1, 2].map(|index| (index, derive_key("replacement", index as u32)));
    keys.iter().for_each(|(index, key)| key_set.keys[*index].public_key = key.public_key());
    let key_set = Signed::sign(key_set, cluster.genesis.body.network(), &derive_key("steward", 0));
    for (index, key) in keys {
        cluster.hosts[index] = Host::new(key, key_set.clone());
    }
    cluster.end_faults();
    cluster.run_for(STALL_TIMEOUT_MS)?;
    (0..3).try_for_each(|index| wait_for_problem(&mut cluster, index, "has ended the epoch"))?;
    assert!(cluster.start_epoch(&[0, 1, 2], Some(copy.clone()))?);
    wait_for_epoch(&mut cluster, 1)?;
    assert_includes(&cluster, 0, &copy);
    Ok(())
}

#[test]
fn repeated_recovery_loses_no_write_after_a_disk_fault_at_each_step() -> Result<(), Violation> {
    for fault in WRITE_FAULTS {
        for write_count in 0.. {
            let mut cluster = Cluster::start(write_count.into(), 3)?;
            cluster.restart_after_power_loss(&[2].into());
            *cluster.hosts[0].write_fault.0.lock() = Some((write_count, fault));
            let is_started = cluster.start_epoch(&[0, 1], None)?;
            assert!(write_count > 0 || !is_started, "{fault:?} must interrupt the recovery");
            *cluster.hosts[0].write_fault.0.lock() = None;
            cluster.run_for(1_000)?;
            assert!(is_started || cluster.start_epoch(&[0, 1], None)?, "{fault:?} {write_count}");
            cluster.check_after_faults()?;
            if is_started {
                break;
            }
        }
    }
    Ok(())
}
