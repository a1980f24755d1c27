//! Faults of owners that row proofs and logged results guard against. [`Fault`](super::Fault)
//! describes each.

use std::time::Duration;

use anyhow::Result;
use vfq_core::ids::OwnerId;
use vfq_core::state::OwnerStatus;

use super::Injector;
use super::owner::{choose_host, erase_disk, reset_owners, wait_for_appends};
use crate::chaos::history::{Event, Expectation, FaultRecord, Impact, QueryRequest};
use crate::chaos::injection::InjectedFaults;
use crate::dishonest_owner::OwnerBehavior;
use crate::false_rows::{FALSE_CODE, FalseRows};
use crate::time::read_unix_time_ms;

/// Far above the default rule, and below every owner's number of rows.
const FALSE_ROW_COUNT: u64 = 900;
/// It selects under half of an owner's rows.
const NARROW_CONDITION: &str = "(dispense_amount = 12.34 OR age BETWEEN 31 AND 53)";
/// The time for which coordinators no longer ask an owner that has withheld row proofs, rounded up.
const REFUSAL_DURATION: Duration = Duration::from_secs(66);

pub fn double_results(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    // Without a row proof this owner could not be included, however many others there are.
    let sql = format!("SELECT COUNT(*) FROM records WHERE owner_id = {}", owners[0]);
    hold_behavior(injector, host, owners[0], OwnerBehavior::DoubleResults, |injector| {
        injector.hold_fault()?;
        expect_exclusion(injector, owners[0], &[format!("{sql} AND {NARROW_CONDITION}")])
    })?;
    lift_suspension(injector, owners[0])
}

pub fn sign_two_roots(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    hold_behavior(injector, host, owners[0], OwnerBehavior::SignTwoRoots, |injector| {
        injector.hold_until_checkpoints_expire()
    })?;
    lift_suspension(injector, owners[0])?;
    // Its delays block the thread that it shares with the host's other owners.
    Ok(Impact::Owners(owners))
}

pub fn withhold_row_proofs(injector: &mut Injector) -> Result<Impact> {
    let (host, owners) = choose_host(injector)?;
    let sql = format!("SELECT COUNT(*) FROM records WHERE owner_id = {} AND sex = 'F'", owners[0]);
    hold_behavior(injector, host, owners[0], OwnerBehavior::WithholdRowProofs, |injector| {
        expect_exclusion(injector, owners[0], &[format!("{sql} AND {NARROW_CONDITION}"), sql])
    })?;
    let start_ms = read_unix_time_ms();
    injector.restart_processes(&[host], |_| Ok(()))?;
    injector.recorder.append_event(&Event::Fault(FaultRecord {
        description: format!("restart of {host}"),
        period_ms: start_ms..read_unix_time_ms(),
        impact: Impact::Owners(owners.clone()),
    }))?;
    injector.sleep(REFUSAL_DURATION)?;
    Ok(Impact::Owners(vec![owners[0]]))
}

pub fn falsify_rows(injector: &mut Injector) -> Result<Impact> {
    hold_false_rows(injector, FALSE_ROW_COUNT, |injector, owner| {
        let sql = format!("SELECT COUNT(*) FROM records WHERE diagnosis_code = '{FALSE_CODE}'");
        expect_exclusion(injector, owner, &[format!("{sql} AND {NARROW_CONDITION}"), sql])
    })
}

pub fn falsify_one_row(injector: &mut Injector) -> Result<Impact> {
    hold_false_rows(injector, 1, |injector, owner| {
        let sql = format!("SELECT COUNT(*) FROM records WHERE diagnosis_code <> '{FALSE_CODE}'");
        injector.wait_for_answer(&QueryRequest { sql, min_coverage: 0.5 })?;
        // A row proof that the load needs can refute the lie first.
        injector.wait_until("the exclusion", || {
            let status = read_status(injector, owner);
            matches!(status, Some(OwnerStatus::CertificateOverdue | OwnerStatus::Suspended))
        })
    })
}

fn read_status(injector: &Injector, owner: OwnerId) -> Option<OwnerStatus> {
    let state = injector.runtime.block_on(injector.probe.session.sync()).ok()?;
    Some(state.get_owner(owner)?.get_status())
}

/// The owner builds its row index again after each reset: first from false rows, and then from true ones.
fn hold_false_rows(
    injector: &mut Injector,
    row_count: u64,
    detect_lie: impl FnOnce(&mut Injector, OwnerId) -> Result<()>,
) -> Result<Impact> {
    let ((host, owners), testbed) = (choose_host(injector)?, injector.testbed);
    let false_rows = FalseRows::new(&testbed.directory.dataset().owner(owners[0]), row_count);
    let (owner, behavior) = (owners[0], OwnerBehavior::FalsifyRows(false_rows?));
    let rebuild_owners = |injector: &mut Injector, faults: InjectedFaults| {
        injector.restart_processes(&[host], |_| {
            erase_disk(testbed, host)?;
            reset_owners(testbed, &owners)?;
            faults.write(testbed.directory, host)
        })
    };
    let start_ms = read_unix_time_ms();
    rebuild_owners(injector, InjectedFaults::for_owner(owner, behavior))?;
    injector.wait_until("a false root", || {
        let status = read_status(injector, owner);
        status.is_some_and(|status| status != OwnerStatus::NoRoot)
    })?;
    detect_lie(injector, owner)?;
    rebuild_owners(injector, InjectedFaults::default())?;
    wait_for_appends(injector, &owners)?;
    let period_ms = start_ms..read_unix_time_ms();
    testbed.recorder.append_event(&Event::DishonestOwner { period_ms, owner, behavior })?;
    Ok(Impact::Owners(owners))
}

/// Gives `owner` in `host` the `behavior` while `action` runs, and records that.
fn hold_behavior(
    injector: &mut Injector,
    host: &str,
    owner: OwnerId,
    behavior: OwnerBehavior,
    action: impl FnOnce(&mut Injector) -> Result<()>,
) -> Result<()> {
    let start_ms = read_unix_time_ms();
    injector.inject_faults(&[host], InjectedFaults::for_owner(owner, behavior))?;
    action(injector)?;
    injector.inject_faults(&[host], InjectedFaults::default())?;
    let period_ms = start_ms..read_unix_time_ms();
    injector.recorder.append_event(&Event::DishonestOwner { period_ms, owner, behavior })
}

/// Resets `owner` even if it is not suspended yet, because a fraud proof may be in flight.
fn lift_suspension(injector: &Injector, owner: OwnerId) -> Result<Impact> {
    reset_owners(injector, &[owner])?;
    wait_for_appends(injector, &[owner])?;
    Ok(Impact::Owners(vec![owner]))
}

fn expect_exclusion(injector: &mut Injector, owner: OwnerId, statements: &[String]) -> Result<()> {
    let expectation = Expectation::OwnersExcluded {
        session: injector.probe.name.clone(),
        owners: vec![owner],
        statements: Some(statements.to_vec()),
    };
    injector.expect_during(expectation, |injector| {
        statements
            .iter()
            .cloned()
            .try_for_each(|sql| injector.wait_for_answer(&QueryRequest { sql, min_coverage: 0.5 }))
    })
}
