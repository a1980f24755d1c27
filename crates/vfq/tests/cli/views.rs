//! The commands and flags of standing views, and the steward's key in analysts' commands.

use crate::harness::{Output, TestCluster, run_vfq};

const FLAGS: &str = "--owners 3 --registry-nodes 1";

fn run_as(cluster: &TestCluster, member: &str, arguments: &[&str]) -> Output {
    run_vfq([arguments, &["--config", &cluster.get_path(&format!("{member}.toml"))]].concat())
}

#[test]
fn steward_must_query_and_audit_as_an_analyst() {
    let cluster = TestCluster::start(FLAGS);
    for arguments in [["query", "SELECT COUNT(*) FROM records"], ["audit", "--once"]] {
        run_as(&cluster, "steward", &arguments).assert_failure(1, "an analyst's configuration");
    }
}

#[test]
fn removed_commands_and_flags_name_the_upgrade_step() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("absent").display().to_string();
    for (arguments, expected_text) in [
        (&["view", "list", "--config", &path][..], "delete this step"),
        (&["view", "--help"], "delete this step"),
        (&["query", "--config", &path, "--standing-only", "SELECT 1"], "omit it"),
        (&["bench", "--dir", &path, "--standing-only"], "omit it"),
        (&["cluster", "up", "--dir", &path, "--catalog", "full"], "omit it"),
    ] {
        run_vfq(arguments).assert_failure(2, expected_text);
    }
}
