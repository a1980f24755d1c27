//! Faults of owners. [`Fault`](super::Fault) describes each.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;
use tempfile::TempDir;
use vfq_core::entry::Action;
use vfq_core::ids::OwnerId;
use vfq_core::state::OwnerRecord;
use vfq_registry::WriteFault;

use super::{Injector, Testbed};
use crate::chaos::analyst::build_probe_request;
use crate::chaos::history::{Event, Expectation, Impact, ProcessName};
use crate::chaos::injection::InjectedFaults;
use crate::chaos::relay::RelayMode;
use crate::cluster::{ClusterDirectory, LoadSettings, ProcessKind};
use crate::dishonest_owner::OwnerBehavior;
use crate::owner_host::HostReport;
use crate::time::read_unix_time_ms;

/// Two for each disk operation of an append: rows, load record, version and confirmation, each
/// written and then synced.
const CRASH_POINT_COUNT: u32 = 16;
/// Gives every relayed connection time to notice that it is closed.
const CONNECTION_RESET_DURATION: Duration = Duration::from_millis(200);

pub fn crash_at_each_step(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    for crash_point in 0..CRASH_POINT_COUNT {
        wait_for_report(injector, host, "the owners to start", |report| {
            report.load_start_ms.is_some()
        })?;
        let faults =
            InjectedFaults { crash_point: Some((owners[0], crash_point)), ..Default::default() };
        injector.inject_faults(&[host], faults)?;
        injector.wait_until("the crash", || injector.directory.find_pid(host).is_none())?;
        injector.start_processes(&[host])?;
    }
    Ok(Impact::Owners(owners))
}

pub fn pause_host(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    injector.pause_process(host)?;
    Ok(Impact::Owners(owners))
}

pub fn fail_writes(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    for fault in [WriteFault::DiskFull, WriteFault::NotPersisted, WriteFault::Persisted] {
        injector.fail_writes(&[host], fault, Injector::hold_fault)?;
    }
    Ok(Impact::Owners(owners))
}

pub fn discard_acknowledgments(injector: &mut Injector) -> Result<Impact> {
    let coordinators = injector.shuffle_processes(ProcessKind::is_coordinator);
    let nodes = injector.shuffle_processes(ProcessKind::is_registry);
    injector.network.set_mode(&coordinators, &nodes, RelayMode::RepliesBlocked);
    injector.hold_fault()?;
    injector.network.set_mode(&coordinators, &nodes, RelayMode::Closed);
    injector.sleep(CONNECTION_RESET_DURATION)?;
    injector.network.set_mode(&coordinators, &nodes, RelayMode::Open);
    Ok(Impact::Outage)
}

pub fn restore_backup(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    let backup = injector.create_backup(host)?;
    // Once the update load resumes, it appends the same rows at the same indexes again.
    lose_rows(injector, host, &owners, || backup.restore(), || Ok(()))?;
    wait_for_report(injector, host, "the lost rows to be loaded", |report| {
        report.row_loss_count == 0
    })?;
    Ok(Impact::Owners(owners))
}

pub fn erase_disk_and_reset(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    let testbed = injector.testbed;
    let repair = || reset_owners(testbed, &owners);
    lose_rows(injector, host, &owners, || erase_disk(testbed, host), repair)?;
    Ok(Impact::Owners(owners))
}

pub fn start_duplicate(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    let original = injector.testbed.directory;
    let path = TempDir::with_prefix_in("duplicate-", original.path())?;
    for name in ["cluster.toml", "trust.toml", "keys", "history", "logs"] {
        symlink(original.path().join(name), path.path().join(name))?;
    }
    let duplicate = ClusterDirectory::open(path.path())?;
    injector.create_backup(host)?.restore_to(&duplicate.get_data_directory(host))?;
    duplicate.start_process(injector.executable, original.find_process(host)?)?;
    let outcome = injector.hold_fault();
    duplicate.kill_processes(&[host]).and(outcome)?;
    let (time_ms, process) = (read_unix_time_ms(), ProcessName::new(&duplicate, host));
    injector.recorder.append_event(&Event::OwnersKilled { time_ms, process })?;
    // The original has yet to load the rows that only the duplicate has committed.
    wait_for_appends(injector, &owners)?;
    Ok(Impact::Owners(owners))
}

pub fn cycle_dishonest_behaviors(injector: &mut Injector) -> Result<Impact> {
    use OwnerBehavior::*;
    let (host, mut owners) = choose_host(injector)?;
    let behaviors = [
        AlterReplies,
        TruncateReplies,
        OversizeReplies,
        AnswerFromOlderVersion,
        Equivocate(injector.probe.member),
        CountUnloggedRows,
        SignMalformedCells,
    ];
    owners.truncate(behaviors.len());
    for behaviors in behaviors.chunks(owners.len()) {
        let dishonest_owners = &owners[..behaviors.len()];
        let owner_behaviors =
            dishonest_owners.iter().copied().zip(behaviors.iter().copied()).collect();
        injector
            .inject_faults(&[host], InjectedFaults { owner_behaviors, ..Default::default() })?;
        wait_for_appends(injector, dishonest_owners)?;
        expect_exclusion(injector, dishonest_owners, Some(vec![build_probe_request().sql]))?;
    }
    injector.inject_faults(&[host], InjectedFaults::default())?;
    if injector.directory.settings().certifier_count > 0 {
        // They could never certify the false cells that they have signed.
        reset_owners(injector, &owners)?;
    }
    wait_for_appends(injector, &owners)?;
    Ok(Impact::Owners(owners))
}

pub(super) fn erase_disk(testbed: &Testbed, host: &str) -> Result<()> {
    Ok(fs::remove_dir_all(testbed.directory.get_data_directory(host))?)
}

/// Has the steward reset `owners`.
pub(super) fn reset_owners(testbed: &Testbed, owners: &[OwnerId]) -> Result<()> {
    let steward = testbed.connect_session(&testbed.directory.get_steward_config())?;
    owners.iter().try_for_each(|&owner| {
        let submit_reset =
            || testbed.runtime.block_on(steward.submit_action(Action::ResetOwner(owner)));
        testbed.wait_until("the reset", || submit_reset().is_ok())
    })
}

/// Returns a random owner host, and its owners in random order.
pub(super) fn choose_host<'a>(injector: &mut Injector<'a>) -> Result<(&'a str, Vec<OwnerId>)> {
    let host = injector.shuffle_processes(ProcessKind::is_owner_host)[0];
    let mut owners: Vec<_> = injector.directory.find_process(host)?.owners().map(OwnerId).collect();
    owners.shuffle(&mut injector.rng);
    Ok((host, owners))
}

/// Restarts `host` without update load after `damage_disk`. Its `owners` must then report lost rows
/// and be excluded, until `repair` has run and the load has resumed.
fn lose_rows(
    injector: &mut Injector,
    host: &str,
    owners: &[OwnerId],
    damage_disk: impl FnOnce() -> Result<()>,
    repair: impl FnOnce() -> Result<()>,
) -> Result<()> {
    wait_for_appends(injector, owners)?;
    let mut directory = injector.directory.clone();
    let (load, _) = directory.get_load();
    injector.restart_processes(&[host], |_| {
        damage_disk().and_then(|()| directory.set_load(LoadSettings::default()))
    })?;
    wait_for_report(injector, host, "reports of lost rows", |report| {
        report.row_loss_count == owners.len()
    })?;
    expect_exclusion(injector, owners, None)?;
    repair()?;
    directory.set_load(load)
}

fn expect_exclusion(
    injector: &mut Injector,
    owners: &[OwnerId],
    statements: Option<Vec<String>>,
) -> Result<()> {
    let expectation = Expectation::OwnersExcluded {
        session: injector.probe.name.clone(),
        owners: owners.to_vec(),
        statements,
    };
    injector.expect_during(expectation, |injector| injector.wait_for_probe_answer())
}

/// Waits until the probe session sees, for each of `owners`, an append that began after this call.
/// That takes two appends, since the first may have been in progress.
pub(super) fn wait_for_appends(injector: &Injector, owners: &[OwnerId]) -> Result<()> {
    let read_row_counts = || -> Option<Vec<u64>> {
        let state = injector.runtime.block_on(injector.probe.session.sync()).ok()?;
        owners
            .iter()
            .map(|&owner| state.get_owner(owner).map(OwnerRecord::count_appended_rows))
            .collect()
    };
    let mut row_counts = injector.wait_for("a checkpoint", read_row_counts)?;
    for _ in 0..2 {
        let have_all_grown =
            |new_counts: &Vec<u64>| new_counts.iter().zip(&row_counts).all(|(new, old)| new > old);
        row_counts = injector
            .wait_for("the owners to append", || read_row_counts().filter(have_all_grown))?;
    }
    Ok(())
}

fn wait_for_report(
    injector: &Injector,
    host: &str,
    description: &str,
    condition: impl Fn(HostReport) -> bool,
) -> Result<()> {
    injector.wait_until(description, || {
        HostReport::read(injector.directory, host).is_some_and(&condition)
    })
}
