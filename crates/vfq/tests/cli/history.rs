//! `vfq chaos record` and `vfq chaos check`, on a cluster that is spread over hosts.

use std::fs;
use std::process::Command;

use crate::harness::{TestCluster, run_vfq};

#[test]
fn records_and_checks_a_cluster_on_separate_hosts() {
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
