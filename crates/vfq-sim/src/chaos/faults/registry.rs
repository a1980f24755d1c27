//! Faults of registry nodes. [`Fault`](super::Fault) describes each.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use vfq_registry::WriteFault;
use walkdir::WalkDir;

use super::Injector;
use crate::chaos::check::RECOVERY_TIMEOUT_MS;
use crate::chaos::history::{Expectation, Impact};
use crate::chaos::injection::InjectedFaults;
use crate::chaos::relay::RelayMode;
use crate::cluster::{MARK_EXTENSION, ProcessKind};

const HOUR_MS: i64 = 3_600_000;
/// The times after a round's checkpoint: about when its roots are computed, submitted and logged.
const ROUND_KILL_DELAYS_MS: [u64; 3] = [0, 5, 20];

pub fn kill_minority(injector: &mut Injector) -> Result<Impact> {
    let nodes = list_nodes(injector)?;
    injector.restart_processes(split_minority(&nodes).0, Injector::hold_fault)?;
    Ok(Impact::Tolerated)
}

pub fn kill_leader_within_rounds(injector: &mut Injector) -> Result<Impact> {
    let session = injector.connect_session(&injector.directory.get_auditor_config())?;
    for delay in ROUND_KILL_DELAYS_MS.map(Duration::from_millis) {
        let leader = list_nodes(injector)?[0];
        let wait_for_round = async || {
            session.sync().await?;
            session.get_round(None).await
        };
        injector.wait_for("a round", || injector.runtime.block_on(wait_for_round()).ok())?;
        injector.sleep(delay)?;
        injector.restart_processes(&[leader], Injector::hold_fault)?;
    }
    Ok(Impact::Tolerated)
}

pub fn pause_leader(injector: &mut Injector) -> Result<Impact> {
    let leader = list_nodes(injector)?[0];
    injector.pause_process(leader)?;
    Ok(Impact::Tolerated)
}

pub fn partition_minority(injector: &mut Injector) -> Result<Impact> {
    let nodes = list_nodes(injector)?;
    injector.network.set_partition(split_minority(&nodes));
    injector.hold_until_checkpoints_expire()?;
    injector.network.set_mode(&nodes, &nodes, RelayMode::Open);
    Ok(Impact::Tolerated)
}

pub fn partition_one_way(injector: &mut Injector) -> Result<Impact> {
    for is_outbound in [true, false] {
        let nodes = list_nodes(injector)?;
        let (leader, followers) = nodes.split_at(1);
        let (sources, targets) =
            if is_outbound { (leader, followers) } else { (followers, leader) };
        injector.network.set_mode(sources, targets, RelayMode::Blocked);
        injector.hold_fault()?;
        injector.network.set_mode(sources, targets, RelayMode::Open);
    }
    Ok(Impact::Tolerated)
}

pub fn kill_majority(injector: &mut Injector) -> Result<Impact> {
    let nodes = list_nodes(injector)?;
    injector.restart_processes(split_minority(&nodes).1, hold_without_majority)?;
    Ok(Impact::Outage)
}

pub fn cut_power(injector: &mut Injector) -> Result<Impact> {
    let nodes = list_nodes(injector)?;
    injector.restart_processes(&nodes, |injector| {
        delete_marks(injector, &nodes)?;
        hold_without_majority(injector)
    })?;
    Ok(Impact::Outage)
}

pub fn cut_power_and_lose_node(injector: &mut Injector) -> Result<Impact> {
    let nodes = list_nodes(injector)?;
    injector.restart_processes(&nodes, |injector| {
        delete_marks(injector, &nodes)?;
        injector.expect_during(Expectation::OperatorRequested, |injector| {
            injector.start_processes(&nodes[1..])?;
            let timeout = Duration::from_millis(RECOVERY_TIMEOUT_MS);
            injector.expect_during(Expectation::WritesRefused, |injector| injector.sleep(timeout))
        })
    })?;
    Ok(Impact::Outage)
}

pub fn fill_disks(injector: &mut Injector) -> Result<Impact> {
    let nodes = list_nodes(injector)?;
    injector.fail_writes(&nodes, WriteFault::DiskFull, hold_without_majority)?;
    Ok(Impact::Outage)
}

pub fn fail_writes(injector: &mut Injector) -> Result<Impact> {
    for fault in [WriteFault::NotPersisted, WriteFault::Persisted] {
        let leader = list_nodes(injector)?[0];
        injector.fail_writes(&[leader], fault, Injector::hold_fault)?;
    }
    Ok(Impact::Tolerated)
}

pub fn flip_bits(injector: &mut Injector) -> Result<Impact> {
    let leader = list_nodes(injector)?[0];
    injector.restart_processes(&[leader], |injector| {
        for entry in WalkDir::new(injector.directory.get_data_directory(leader)).sort_by_file_name()
        {
            let path = entry?.into_path();
            if path.is_file() && path.metadata()?.len() > 0 {
                let mut bytes = fs::read(&path)?;
                let bit_index = injector.rng.random_range(0..bytes.len() * 8);
                bytes[bit_index / 8] ^= 1 << (bit_index % 8);
                fs::write(&path, bytes)?;
            }
        }
        Ok(())
    })?;
    Ok(Impact::Tolerated)
}

pub fn erase_disk(injector: &mut Injector) -> Result<Impact> {
    let leader = list_nodes(injector)?[0];
    injector.restart_processes(&[leader], |injector| {
        fs::remove_dir_all(injector.directory.get_data_directory(leader))?;
        delete_marks(injector, &[leader])
    })?;
    Ok(Impact::Tolerated)
}

/// The restored node joins the nodes that lack the newest entries. If it voted, they would be a
/// majority and would roll those entries back.
pub fn restore_backup(injector: &mut Injector) -> Result<Impact> {
    let nodes = list_nodes(injector)?;
    let restored_index = nodes.len() / 2;
    let backup = injector.create_backup(nodes[restored_index])?;
    injector.network.set_partition(nodes.split_at(restored_index + 1));
    injector.hold_fault()?;
    injector.restart_processes(&[nodes[restored_index]], |injector| {
        // Messages that the partition has held back would otherwise deliver the newest entries.
        injector.network.set_mode(&nodes, &nodes, RelayMode::Closed);
        backup.restore()?;
        hold_without_majority(injector)?;
        injector.network.set_partition(nodes.split_at(restored_index));
        Ok(())
    })?;
    hold_without_majority(injector)?;
    injector.network.set_mode(&nodes, &nodes, RelayMode::Open);
    Ok(Impact::Outage)
}

pub fn shift_clocks(injector: &mut Injector) -> Result<Impact> {
    let nodes = list_nodes(injector)?;
    let shift_clock = |clock_offset_ms| InjectedFaults { clock_offset_ms, ..Default::default() };
    for leader_offset_ms in [HOUR_MS, -HOUR_MS] {
        injector.inject_faults(&nodes[..1], shift_clock(leader_offset_ms))?;
        injector.inject_faults(&nodes[1..], shift_clock(-leader_offset_ms))?;
        injector.hold_fault()?;
    }
    injector.inject_faults(&nodes, InjectedFaults::default())?;
    Ok(Impact::Tolerated)
}

/// Returns the leader, followed by the other nodes in random order.
pub(super) fn list_nodes<'a>(injector: &mut Injector<'a>) -> Result<Vec<&'a str>> {
    let leader = injector.wait_for("a registry leader", || {
        let leaders =
            injector.directory.get_status().processes.into_iter().filter(|process| process.leader);
        leaders.max_by_key(|process| process.node.as_ref().map(|node| node.term))
    })?;
    let mut nodes = injector.shuffle_processes(ProcessKind::is_registry);
    nodes.sort_by_key(|name| *name != leader.name);
    Ok(nodes)
}

/// Splits `nodes` into the largest minority, which holds the first node, and the rest.
fn split_minority<'a, 'b>(nodes: &'a [&'b str]) -> (&'a [&'b str], &'a [&'b str]) {
    nodes.split_at((nodes.len() - 1) / 2)
}

fn hold_without_majority(injector: &mut Injector) -> Result<()> {
    injector.expect_during(Expectation::WritesRefused, Injector::hold_fault)
}

/// Deletes the restart marks, which in production are on tmpfs and do not survive a power loss.
fn delete_marks(injector: &Injector, nodes: &[&str]) -> Result<()> {
    let mut directories =
        nodes.iter().map(|name| injector.directory.get_run_path(name, MARK_EXTENSION));
    Ok(directories.try_for_each(fs::remove_dir_all)?)
}
