//! Faults of coordinators. [`Fault`](super::Fault) describes each.

use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;
use strum::VariantArray;

use super::Injector;
use crate::chaos::analyst::{build_filtered_probe_request, build_probe_request};
use crate::chaos::history::Impact;
use crate::chaos::injection::InjectedFaults;
use crate::chaos::relay::RelayMode;
use crate::cluster::ProcessKind;
use crate::dishonest_coordinator::CoordinatorBehavior;

const BEHAVIOR_DURATION: Duration = Duration::from_secs(1);

pub fn kill_one(injector: &mut Injector) -> Result<Impact> {
    let coordinators = injector.shuffle_processes(ProcessKind::is_coordinator);
    injector.restart_processes(&coordinators[..1], Injector::hold_fault)?;
    Ok(Impact::OneCoordinator)
}

pub fn pause_one(injector: &mut Injector) -> Result<Impact> {
    let coordinator = injector.shuffle_processes(ProcessKind::is_coordinator)[0];
    injector.pause_process(coordinator)?;
    Ok(Impact::OneCoordinator)
}

pub fn cycle_dishonest_behaviors(injector: &mut Injector) -> Result<Impact> {
    let coordinator = injector.shuffle_processes(ProcessKind::is_coordinator)[0];
    let mut behaviors = CoordinatorBehavior::VARIANTS.to_vec();
    behaviors.shuffle(&mut injector.rng);
    for behavior in behaviors {
        let faults = InjectedFaults { coordinator_behavior: Some(behavior), ..Default::default() };
        injector.inject_faults(&[coordinator], faults)?;
        injector.sleep(BEHAVIOR_DURATION)?;
        // At least one query must end without the help of a change of behavior.
        injector.record_query(build_probe_request())?;
        injector.record_query(build_filtered_probe_request())?;
    }
    injector.inject_faults(&[coordinator], InjectedFaults::default())?;
    Ok(Impact::OneCoordinator)
}

pub fn cut_off_one(injector: &mut Injector) -> Result<Impact> {
    cut_off_during(injector, |injector, _| injector.hold_until_checkpoints_expire())?;
    Ok(Impact::OneCoordinator)
}

pub fn force_stale_failover(injector: &mut Injector) -> Result<Impact> {
    cut_off_during(injector, |injector, others| {
        injector.hold_fault()?;
        injector.restart_processes(others, |injector| injector.hold_until_checkpoints_expire())
    })?;
    Ok(Impact::Outage)
}

pub fn restart_all(injector: &mut Injector) -> Result<Impact> {
    let coordinators = injector.shuffle_processes(ProcessKind::is_coordinator);
    injector.restart_processes(&coordinators, |_| Ok(()))?;
    Ok(Impact::Outage)
}

/// Cuts one coordinator off from the registry while `action` runs on the names of the others.
fn cut_off_during(
    injector: &mut Injector,
    action: impl FnOnce(&mut Injector, &[&str]) -> Result<()>,
) -> Result<()> {
    let coordinators = injector.shuffle_processes(ProcessKind::is_coordinator);
    let nodes = injector.shuffle_processes(ProcessKind::is_registry);
    injector.network.set_mode(&coordinators[..1], &nodes, RelayMode::Blocked);
    action(injector, &coordinators[1..])?;
    injector.network.set_mode(&coordinators[..1], &nodes, RelayMode::Open);
    Ok(())
}
