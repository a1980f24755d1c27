//! The `vfq cluster` commands.

use crate::harness::{TestCluster, wait_until};

#[test]
fn restarts_a_killed_leader() {
    let cluster = TestCluster::start("--owners 4 --registry-nodes 3");
    let find_leader = || cluster.get_status().processes.into_iter().find(|process| process.leader);
    let leader = find_leader().unwrap();
    cluster.open_directory().kill_processes(&[&leader.name]).unwrap();
    wait_until("another node leads", || find_leader().is_some_and(|new| new.name != leader.name));
    cluster.run_cluster_command(&format!("start {}", leader.name)).assert_success();
    assert!(cluster.get_status().processes.iter().all(|process| process.running));
    cluster.run_cluster_command("start registry-9").assert_failure(2, "registry-2");
}
