//! Faults of certifiers. [`Fault`](super::Fault) describes each.

use anyhow::Result;

use super::Injector;
use super::owner::erase_disk;
use crate::chaos::history::Impact;
use crate::cluster::ProcessKind;

pub fn kill_two(injector: &mut Injector) -> Result<Impact> {
    let certifiers = injector.shuffle_processes(ProcessKind::is_certifier);
    injector
        .restart_processes(&certifiers[..2], |injector| injector.hold_until_checkpoints_expire())?;
    Ok(Impact::Tolerated)
}

pub fn pause_one(injector: &mut Injector) -> Result<Impact> {
    let certifier = injector.shuffle_processes(ProcessKind::is_certifier)[0];
    injector.pause_process(certifier)?;
    Ok(Impact::Tolerated)
}

pub fn erase_two_disks(injector: &mut Injector) -> Result<Impact> {
    let certifiers = &injector.shuffle_processes(ProcessKind::is_certifier)[..2];
    injector.restart_processes(certifiers, |injector| {
        certifiers.iter().try_for_each(|certifier| erase_disk(injector, certifier))
    })?;
    Ok(Impact::Tolerated)
}

pub fn restart_all(injector: &mut Injector) -> Result<Impact> {
    let certifiers = injector.shuffle_processes(ProcessKind::is_certifier);
    injector.restart_processes(&certifiers, Injector::hold_fault)?;
    Ok(Impact::Tolerated)
}
