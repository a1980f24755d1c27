//! A short seeded set of `vfq chaos` runs. `vfq chaos` without flags runs every fault.
//!
//! Runs check deadlines, so they have their own test binary and run one at a time.

#[expect(dead_code, reason = "the `cli` tests use the rest")]
#[path = "cli/harness.rs"]
mod harness;

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use harness::{TestCluster, run_vfq};

/// A file lock also works with test runners that start one process for each test.
fn acquire_run_lock() -> File {
    let lock = File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join("chaos.lock")).unwrap();
    lock.lock().unwrap();
    lock
}

#[track_caller]
fn run_chaos(seed: u64, faults: &[&str]) {
    run_chaos_command(&mut Command::new(env!("CARGO_BIN_EXE_vfq")), seed, faults);
}

#[track_caller]
fn run_chaos_command(program: &mut Command, seed: u64, faults: &[&str]) {
    program.args("chaos --owners 12 --update-rate 20 --rate 10 --concurrency 3".split(' '));
    run_faults(program, seed, faults);
}

#[track_caller]
fn run_faults(program: &mut Command, seed: u64, faults: &[&str]) {
    let _lock = acquire_run_lock();
    let output = program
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
#[ignore = "takes six minutes"]
#[should_panic(expected = "the history violates")]
fn known_issue_load_of_twelve_owners_fits_five_cores() {
    run_chaos_command(
        Command::new("taskset").args(["--cpu-list", "0-4", env!("CARGO_BIN_EXE_vfq")]),
        2,
        &["coordinator-dishonest", "owner-dishonest", "client-kill"],
    );
}

#[test]
fn keeps_answers_fresh_through_a_partition_and_a_suspend() {
    run_chaos(3, &["registry-partition", "coordinator-kill", "client-suspend"]);
}

#[test]
fn counts_no_false_rows_while_leaders_fail_within_rounds() {
    run_chaos(4, &["owner-false-rows", "registry-kill-in-round"]);
}

#[test]
fn fails_no_query_or_load_while_keys_and_nodes_change_and_every_process_restarts() {
    let mut program = Command::new(env!("CARGO_BIN_EXE_vfq"));
    run_faults(
        program.args("chaos --owners 6 --update-rate 6 --rate 10".split(' ')),
        5,
        &["operator"],
    );
}

#[test]
fn records_and_checks_a_cluster_on_separate_hosts() {
    let _lock = acquire_run_lock();
    // Each host has its own loopback address and its own copy of the directory.
    let [_, _, high_byte, low_byte] = std::process::id().to_be_bytes();
    let [server_host, owner_host] =
        [2, 3].map(|index| format!("127.{high_byte}.{low_byte}.{index}"));
    let [analyst, servers, owners] = [(); 3].map(|()| TestCluster::new());
    let create = format!(
        "create --registry-hosts {server_host} --coordinator-hosts {server_host} --owner-hosts \
         {owner_host} --public-log --record-history --owners 6 --rows 1000..2000 --analysts 4 \
         --update-rate 20"
    );
    analyst.run_cluster_command(&create).assert_success();
    analyst.run_cluster_command("up").assert_failure(2, "--host");
    for (copy, host) in [(&servers, &server_host), (&owners, &owner_host)] {
        assert!(
            Command::new("cp")
                .args(["-R", &analyst.get_path("."), &copy.get_path("")])
                .status()
                .unwrap()
                .success()
        );
        copy.run_cluster_command(&format!("up --host {host}")).assert_success();
    }

    let directory = analyst.get_path("");
    run_vfq(["chaos", "record", "--dir", &directory, "--seconds", "3"]).assert_success();
    let histories = [analyst.get_path("history"), owners.get_path("history")];
    let check = || run_vfq(["chaos", "check", "--dir", &directory, &histories[0], &histories[1]]);
    check().assert_success();

    let events_file = analyst.get_path("history/analysts.jsonl");
    fs::write(
        &events_file,
        fs::read_to_string(&events_file).unwrap().replace("\"version\":", "\"version\":1"),
    )
    .unwrap();
    check().assert_failure(4, "P3");
}
