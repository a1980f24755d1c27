//! Procedures of the runbook, which must fail no query or load. [`Fault`](super::Fault) describes each.
//!
//! They run after all other faults, whose list of processes a replacement makes outdated.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use vfq_core::ids::OwnerId;

use super::Injector;
use super::registry::list_nodes;
use crate::chaos::history::{Event, FaultRecord, Impact};
use crate::chaos::node::READY_EXTENSION;
use crate::cluster::{ClusterDirectory, ProcessSpec};
use crate::time::read_unix_time_ms;

/// About the time that a command of the steward takes.
const MAX_KILL_DELAY_MS: u64 = 1_000;

pub fn rotate_steward_key(injector: &mut Injector) -> Result<Impact> {
    let config = injector.directory.get_config_file("steward").display().to_string();
    let leader = list_nodes(injector)?[0];
    run_during_kill(injector, leader, &["steward", "rotate-key", "--config", &config])?;
    Ok(Impact::Tolerated)
}

pub fn replace_leader(injector: &mut Injector) -> Result<Impact> {
    let path = injector.directory.path().display().to_string();
    let nodes = list_nodes(injector)?;
    run_during_kill(injector, nodes[0], &["cluster", "add-registry-node", "--dir", &path])?;
    let nodes = list_nodes(injector)?;
    run_during_kill(
        injector,
        nodes[1],
        &["cluster", "remove-registry-node", "--dir", &path, nodes[0]],
    )?;
    Ok(Impact::Tolerated)
}

pub fn restart_each_process(injector: &mut Injector) -> Result<Impact> {
    let directory = ClusterDirectory::open(injector.directory.path())?;
    for process @ ProcessSpec { name, kind, .. } in directory.processes() {
        let (start_ms, ready_file) =
            (read_unix_time_ms(), directory.get_run_path(name, READY_EXTENSION));
        directory.stop_processes(&[name])?;
        let _ = std::fs::remove_file(&ready_file);
        directory.start_process(injector.executable, process)?;
        directory.wait_until_ready(&[process], |_| {})?;
        injector
            .wait_until("a ready coordinator", || !kind.is_coordinator() || ready_file.exists())?;
        if kind.is_owner_host() {
            let impact = Impact::Owners(process.owners().map(OwnerId).collect());
            let (description, period_ms) =
                (format!("restart of {name}"), start_ms..read_unix_time_ms());
            injector.recorder.append_event(&Event::Fault(FaultRecord {
                description,
                period_ms,
                impact,
            }))?;
        }
    }
    Ok(Impact::Tolerated)
}

/// Runs `vfq` with `arguments`, and kills the node `victim` at a random time until the command ends.
fn run_during_kill(injector: &mut Injector, victim: &str, arguments: &[&str]) -> Result<()> {
    let delay = Duration::from_millis(injector.rng.random_range(0..MAX_KILL_DELAY_MS));
    let (mut command, directory) = (Command::new(injector.executable), injector.directory);
    let (output, kill_result) = std::thread::scope(|scope| {
        let output = scope.spawn(|| command.args(arguments).output());
        let kill_result = injector.sleep(delay).and_then(|()| directory.kill_processes(&[victim]));
        (output.join().expect("running a command does not panic"), kill_result)
    });
    let output = output?;
    ensure!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    kill_result.and_then(|()| injector.start_processes(&[victim]))?;
    directory.wait_until_ready(&[directory.find_process(victim)?], |_| {})
}
