//! A short seeded set of `vfq chaos` runs. `vfq chaos` without flags runs every fault.
//!
//! Runs check deadlines, so they have their own test binary and run one at a time.

use std::fs::File;
use std::path::Path;
use std::process::Command;

#[track_caller]
fn run_chaos(seed: u64, faults: &[&str]) {
    // A file lock also works with test runners that start one process for each test.
    let lock = File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join("chaos.lock")).unwrap();
    lock.lock().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_vfq"))
        .args("chaos --owners 12 --update-rate 20 --rate 10 --concurrency 3".split(' '))
        .args(["--seed", &seed.to_string(), "--faults", &faults.join(",")])
        .output()
        .unwrap();
    let report = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&report));
}

#[test]
fn keeps_the_promises_through_lost_disks_and_power() {
    run_chaos(
        1,
        &[
            "registry-old-backup",
            "registry-power-loss",
            "owner-old-backup",
            "owner-lost-acknowledgment",
        ],
    );
}

#[test]
fn keeps_answers_complete_while_a_coordinator_and_owners_are_dishonest() {
    run_chaos(2, &["coordinator-dishonest", "owner-dishonest", "client-kill"]);
}

#[test]
fn keeps_answers_fresh_through_a_partition_and_a_suspend() {
    run_chaos(3, &["registry-partition", "coordinator-kill", "client-suspend"]);
}

#[test]
fn counts_no_false_rows_while_leaders_fail_within_rounds() {
    run_chaos(4, &["owner-false-rows", "registry-kill-in-round"]);
}
