//! Dishonest behavior in a cluster whose other faults come from outside.

use std::time::Duration;

use anyhow::{Context, Result};
use vfq_core::ids::OwnerId;

use super::history::{Event, FaultRecord, HistoryWriter, Impact};
use super::injection::InjectedFaults;
use crate::cluster::ClusterDirectory;
use crate::time::read_unix_time_ms;

/// Gives `target` the behavior called `behavior_name` for `duration`, and records that in the history.
///
/// `target` is the name of a coordinator or the identifier of a simulated owner, on this machine.
pub fn inject_behavior(
    directory: &ClusterDirectory,
    target: &str,
    behavior_name: &str,
    duration: Duration,
) -> Result<()> {
    let (process, faults, impact) = if let Ok(owner) = target.parse().map(OwnerId) {
        let host = directory.processes().iter().find(|host| host.owners().contains(&owner.0));
        let faults =
            InjectedFaults::for_owner(owner, serde_json::from_value(behavior_name.into())?);
        let host = host.with_context(|| format!("owner {owner} is not simulated"))?;
        (host, faults, Impact::Owners(vec![owner]))
    } else {
        let coordinator_behavior = Some(serde_json::from_value(behavior_name.into())?);
        let faults = InjectedFaults { coordinator_behavior, ..Default::default() };
        let process = directory.find_process(target)?;
        anyhow::ensure!(process.kind.is_coordinator(), "{target} is not a coordinator");
        (process, faults, Impact::OneCoordinator)
    };
    anyhow::ensure!(directory.settings().is_instrumented, "the cluster lacks --record-history");
    directory.check_running(&[process])?;
    let history = HistoryWriter::open(directory, &format!("{}-faults", process.name))?;
    let start_ms = read_unix_time_ms();
    faults.inject(directory, &[&process.name])?;
    std::thread::sleep(duration);
    InjectedFaults::default().inject(directory, &[&process.name])?;
    let period_ms = start_ms..read_unix_time_ms();
    for (owner, behavior) in faults.owner_behaviors {
        let period_ms = period_ms.clone();
        history.append_event(&Event::DishonestOwner { period_ms, owner, behavior })?;
    }
    let description = format!("{behavior_name} by {target}");
    history.append_event(&Event::Fault(FaultRecord { description, period_ms, impact }))?;
    history.sync_events()
}
