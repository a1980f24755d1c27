//! `vfq steward` on a running network. `docs/runbook.md`, which also runs, has the other cases.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;
use std::{fs, thread};

use vfq_client::{ClientConfig, QueryError, QueryOptions, Session};
use vfq_registry::RegistryConfig;
use vfq_replica::testing::derive_key;

use crate::harness::{TestCluster, wait_until};
use crate::servers::fetch_endpoint;

const SQL: &str = "SELECT COUNT(*) FROM records";

#[test]
fn enrolls_a_large_roster_once_and_nothing_of_an_invalid_one() {
    let cluster = TestCluster::start("--owners 2 --registry-nodes 3");
    let enroll = |roster: &str, flags: &str| {
        fs::write(cluster.get_path("roster.csv"), roster).unwrap();
        cluster.run_command(&format!(
            "steward enroll --config DIR/steward.toml {flags} DIR/roster.csv"
        ))
    };
    let list = || {
        let output = cluster.run_command("steward list --config DIR/steward.toml --format csv");
        output.assert_success().stdout.clone()
    };
    let mut roster = "role,name,public_key,kind,region\n".to_owned();
    for index in 0..1500 {
        let (role, key) = (["owner", "analyst"][index % 2], derive_key("new", index as u32));
        roster += &format!("{role},party {index},{},clinic,west\n", key.public_key());
    }
    let initial = list();
    enroll(&format!("{roster}analyst,bob,12\n"), "").assert_failure(2, "line 1502: public_key");
    let too_few_rows = initial.replace(",100000000,", ",5,");
    enroll(&format!("{roster}{too_few_rows}"), "").assert_failure(2, "owners/1: ");
    assert!(enroll(&roster, "--dry-run").assert_success().stdout.contains("Would make 1500"));
    assert_eq!(list(), initial);

    assert!(enroll(&roster, "").assert_success().stdout.contains("Made 1500 changes"));
    assert_eq!(list().lines().count(), initial.lines().count() + 1500);
    for roster in [roster, list()] {
        assert!(enroll(&roster, "").assert_success().stdout.contains("Made 0 changes"));
    }
    let as_analyst = cluster.run_command("steward revoke --config DIR/analyst.toml auditor");
    as_analyst.assert_failure(2, "not the steward's key");
}

/// Returns once the three coordinators have `count` connections for each of 24 owners.
fn set_coordinators_per_owner(cluster: &TestCluster, count: u64) {
    let command = format!("steward set-coordinators-per-owner --config DIR/steward.toml {count}");
    cluster.run_command(&command).assert_success();
    let count_owners = |index| {
        let (_, text) = fetch_endpoint(cluster, &format!("coordinator-{index}"), "/metrics");
        let value =
            text.lines().find_map(|line| line.strip_prefix("vfq_coordinator_serving_owners "));
        value.unwrap().parse::<u64>().unwrap()
    };
    wait_until("the owners follow", || (0..3).map(count_owners).sum::<u64>() == 24 * count);
}

#[test]
fn third_coordinator_of_a_running_network_replaces_the_two_others() {
    let cluster = TestCluster::start("--owners 24 --registry-nodes 1 --coordinators 3");
    let save_answer = |name| {
        let path = cluster.get_path(name);
        cluster.run_query(&["--min-coverage", "1", "--save", &path], SQL).assert_success();
    };
    set_coordinators_per_owner(&cluster, 2);
    save_answer("two.vfq");
    set_coordinators_per_owner(&cluster, 3);
    cluster.open_directory().kill_processes(&["coordinator-0", "coordinator-1"]).unwrap();
    save_answer("three.vfq");
    for name in ["two.vfq", "three.vfq"] {
        cluster.run_command(&format!("verify --trust DIR/trust.toml DIR/{name}")).assert_success();
    }
}

#[test]
fn owners_and_a_session_follow_the_removal_of_dead_coordinators_until_it_is_revoked() {
    let cluster = TestCluster::start("--owners 24 --registry-nodes 1 --coordinators 3");
    set_coordinators_per_owner(&cluster, 2);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = ClientConfig::read(cluster.get_path("analyst.toml").as_ref()).unwrap();
    let session = runtime.block_on(Session::connect(&config)).unwrap();

    // A third of the owners have only these two, so nobody notifies them.
    cluster.open_directory().kill_processes(&["coordinator-0", "coordinator-1"]).unwrap();
    let revoke =
        |names| cluster.run_command(&format!("steward revoke --config DIR/steward.toml {names}"));
    revoke("coordinator-0 coordinator-1").assert_success();
    let options = QueryOptions { min_coverage: 1.0, ..QueryOptions::default() };
    wait_until("every owner answers", || runtime.block_on(session.query(SQL, &options)).is_ok());

    revoke("analyst").assert_success();
    wait_until("the session is denied", || {
        matches!(runtime.block_on(session.sync()), Err(QueryError::Denied(_)))
    });
}

#[test]
fn owner_restarts_after_every_configured_coordinator_is_removed() {
    let cluster = TestCluster::start("--owners 1 --registry-nodes 1");
    cluster.run_cluster_command("add-owner clinic").assert_success();
    let directory = cluster.open_directory();
    let config_file = directory.get_config_file("clinic");
    let mut config = vfq_owner::OwnerConfig::read(&config_file).unwrap();
    config.coordinators.truncate(1);
    vfq_files::write_toml(&config_file, &config).unwrap();
    for stopped in [&["clinic"][..], &["clinic", "coordinator-0"]] {
        directory.kill_processes(stopped).unwrap();
        cluster.run_cluster_command("start clinic").assert_success();
        wait_until("the list is stored", || config.data_directory.join("coordinators").exists());
    }
    let run_query = || cluster.run_query(&["--min-coverage", "1"], SQL);
    wait_until("the owner answers", || run_query().exit_code == Some(0));
}

fn restart_node(cluster: &TestCluster, name: &str, edit_config: impl FnOnce(&mut RegistryConfig)) {
    let directory = cluster.open_directory();
    directory.kill_processes(&[name]).unwrap();
    let mut config = RegistryConfig::load(&directory.get_config_file(name)).unwrap();
    edit_config(&mut config);
    vfq_files::write_toml(&directory.get_config_file(name), &config).unwrap();
    cluster.run_cluster_command(&format!("start {name}")).assert_success();
}

/// Two nodes elect a leader, which serves its last checkpoint because it cannot sign another.
#[test]
fn plans_no_change_from_a_checkpoint_that_is_not_proved_current() {
    let cluster = TestCluster::start("--owners 1 --registry-nodes 3");
    for name in ["registry-0", "registry-1", "registry-2"] {
        restart_node(&cluster, name, |config| config.min_signature_count = Some(3));
    }
    let revoke_analyst = || cluster.run_command("steward revoke --config DIR/steward.toml analyst");
    wait_until("the analyst is revoked", || revoke_analyst().exit_code == Some(0));
    cluster.open_directory().kill_processes(&["registry-2"]).unwrap();
    revoke_analyst().assert_failure(5, "the registry is unavailable");
}

/// Copies at most 40 kB a second.
fn copy_slowly(mut source: TcpStream, mut target: TcpStream) {
    let mut buffer = [0; 2_000];
    while let Ok(length @ 1..) = source.read(&mut buffer)
        && target.write_all(&buffer[..length]).is_ok()
    {
        thread::sleep(Duration::from_millis(50));
    }
    let _ = target.shutdown(Shutdown::Both);
}

#[test]
fn revokes_although_the_download_of_the_state_exceeds_the_request_timeout() {
    let cluster = TestCluster::start("--owners 1 --registry-nodes 1");
    let mut roster = "role,name,public_key\n".to_owned();
    for index in 0..1500 {
        roster += &format!("analyst,party {index},{}\n", derive_key("new", index).public_key());
    }
    fs::write(cluster.get_path("roster.csv"), roster).unwrap();
    cluster.run_command("steward enroll --config DIR/steward.toml DIR/roster.csv").assert_success();
    let config = RegistryConfig::load(cluster.get_path("registry-0.toml").as_ref()).unwrap();
    let node_address = config.listen_address;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let listing = cluster.run_command("steward list --config DIR/steward.toml --format csv");
    let proxy_address = listener.local_addr().unwrap().to_string();
    let roster = listing.assert_success().stdout.replace(&node_address, &proxy_address);
    fs::write(cluster.get_path("roster.csv"), roster).unwrap();
    cluster.run_command("steward enroll --config DIR/steward.toml DIR/roster.csv").assert_success();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let node = TcpStream::connect(&node_address).unwrap();
            for ends in [[&client, &node], [&node, &client]] {
                let [source, target] = ends.map(|stream| stream.try_clone().unwrap());
                thread::spawn(|| copy_slowly(source, target));
            }
        }
    });
    cluster.run_command("steward revoke --config DIR/steward.toml analyst").assert_success();
}
