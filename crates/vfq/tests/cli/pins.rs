//! `vfq pin`, `vfq query --pin` and `vfq owner drop-pin`.

use std::fs;

use serde_json::{Value, json};
use vfq_core::format_version::FormatVersion;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::{
    SQL, erase_nodes, get_copy_directory, list_values, wait_until_recovery_is_required,
};
use crate::harness::TestCluster;

const STATEMENT: &str = "SELECT sex, COUNT(*), SUM(dispense_amount) FROM records GROUP BY 1";

#[test]
fn pin_repeats_its_numbers_until_an_owner_drops_it() {
    let cluster =
        TestCluster::start("--owners 4 --registry-nodes 1 --retraction-share 0.2 --period 1");
    let run_steward =
        |command: &str| cluster.run_command(&format!("{command} --config DIR/steward.toml"));
    cluster.run_cluster_command("add-owner clinic").assert_success();
    fs::write(cluster.get_path("rows.csv"), "age,sex\n40,F\n41,M\n").unwrap();
    cluster.run_command("owner ingest --config DIR/clinic.toml DIR/rows.csv").assert_success();
    let expected = cluster.query_rows(STATEMENT);
    run_steward("pin create study-1").assert_success();
    run_steward("pin create study-1").assert_failure(2, "never reused");
    run_steward("pin create a/b").assert_failure(2, "letters, digits");
    cluster
        .run_command("pin create --config DIR/analyst.toml mine")
        .assert_failure(1, "not authorized");
    cluster.run_query(&["--pin", "typo"], SQL).assert_failure(2, "there is no pin");

    cluster.run_command("owner undo --config DIR/clinic.toml 1").assert_success();
    cluster.run_cluster_command("down").assert_success();
    cluster.run_cluster_command("up --update-rate 20").assert_success();
    cluster.run_cluster_command("add-owner later").assert_success();
    let query_pin =
        |flags: &[&str]| cluster.run_query(&[&["--pin", "study-1"], flags].concat(), STATEMENT);
    let (saved, json_file) = (cluster.get_path("saved.vfq"), cluster.get_path("first.json"));
    let output = query_pin(&["--save", &saved]);
    let first = output.assert_success().parse_json();
    fs::write(&json_file, &output.stdout).unwrap();
    assert_eq!((&first["rows"], &first["excluded"]), (&expected, &json!([])));
    assert_ne!(
        cluster.run_query(&["--min-coverage", "0"], STATEMENT).parse_json()["rows"],
        expected
    );
    let pins = cluster.run_command("pin list --config DIR/analyst.toml --format json").parse_json();
    assert_eq!(
        [&pins[0]["name"], &pins[0]["checkpoint_size"]],
        [&first["pin"]["name"], &first["pin"]["size"]]
    );
    assert!(first["checkpoint"]["size"].as_u64() > first["pin"]["size"].as_u64());
    assert_eq!(query_pin(&["--owners-of", &saved]).assert_success().parse_json()["rows"], expected);
    let status = cluster.run_command("owner status --config DIR/clinic.toml").stdout;
    assert!(status.contains("pin          study-1: version"), "{status}");

    cluster.run_command("owner drop-pin --config DIR/clinic.toml study-1").assert_success();
    let list_reasons = |report: Value| {
        let excluded = report["excluded"].as_array().unwrap().iter();
        Value::from_iter(
            excluded.map(|it| json!([it["owner_id"], it["reason"], it["reason_verified"]])),
        )
    };
    assert_eq!(
        list_reasons(query_pin(&[]).assert_exit_code(3).parse_json()),
        json!([[4, "data_lost", true]])
    );
    for file in [&saved, &json_file] {
        query_pin(&["--min-coverage", "0", "--owners-of", file]).assert_failure(3, "4 (data_lost)");
    }
    let subset = cluster.run_query(&["--pin", "study-1"], &format!("{SQL} WHERE owner_id < 3"));
    fs::write(&json_file, &subset.assert_success().stdout).unwrap();
    let output = query_pin(&["--min-coverage", "0", "--owners-of", &json_file]);
    let expected_reasons = json!([[3, "not_requested", false], [4, "data_lost", true]]);
    assert_eq!(list_reasons(output.assert_success().parse_json()), expected_reasons);

    run_steward("pin remove study-1").assert_success();
    query_pin(&[]).assert_failure(2, "removed");
    let output = cluster.run_command("verify --trust DIR/trust.toml DIR/saved.vfq");
    assert!(output.assert_success().stdout.contains("Historical  pin study-1 at checkpoint"));
}

#[test]
fn pin_survives_a_restart_and_the_loss_of_every_coordinator_or_node_disk() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.repeat_command(&format!("pin create {STEWARD} first"));
    deployment.ingest_text("clinic", "age\n2\n");
    deployment.repeat_command(&format!("pin create {STEWARD} second"));
    deployment.ingest_text("clinic", "age\n3\n");
    let servers = [&NODES[..], &COORDINATORS, &["clinic"]].concat();
    servers.iter().for_each(|name| deployment.kill_server(name));
    for name in COORDINATORS {
        fs::remove_dir_all(get_copy_directory(&deployment, name)).unwrap();
    }
    servers.iter().for_each(|name| deployment.start_server(name));
    assert_eq!(deployment.query_rows("--pin first --save first", SQL), json!([[1]]));

    erase_nodes(&mut deployment);
    wait_until_recovery_is_required(&deployment, "r0");
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "pin list", "name"), ["first", "second"]);
    let rows = ["--pin first", "--pin second", ""].map(|flags| deployment.query_rows(flags, SQL));
    assert_eq!(rows, [1, 2, 3].map(|count| json!([[count]])));
}
