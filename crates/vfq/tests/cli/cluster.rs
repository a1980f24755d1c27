//! The `vfq cluster` commands and `vfq demo`.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;

use serde_json::{Value, json};

use crate::harness::{TestCluster, run_vfq, wait_until};

const COUNT_SQL: &str = "SELECT COUNT(*) FROM records";

#[test]
fn demo_shows_answers_a_suspended_owner_a_rejected_forgery_and_a_refusal() {
    let output = run_vfq(["demo"]);
    let stdout = &output.assert_success().stdout;
    for expected in [
        "checkpoint",
        "offline",
        "cross_check_failed",
        "suspended",
        "invalid_proof",
        "refused",
        "uncertified (reported): 23",
        "values differ",
    ] {
        assert!(stdout.to_lowercase().contains(expected), "{stdout}");
    }
}

#[test]
fn auditor_suspends_an_owner_with_one_false_row() {
    let cluster = TestCluster::start("--owners 3 --false-rows 1:1 --no-audit");
    let sql = "SELECT owner_id, COUNT(*) FROM records WHERE diagnosis_code = 'A00.0' GROUP BY 1";
    let run_query = || cluster.run_query(&["--no-cross-check"], sql).parse_json();
    assert_eq!(run_query()["rows"], json!([[1, 1]]));
    cluster.run_cluster_command("up --false-rows 1:2").assert_failure(2, "other settings");
    cluster.run_cluster_command("up --no-audit false").assert_success();
    wait_until("the owner is suspended", || run_query()["excluded"][0]["reason"] == "suspended");
    assert_eq!(run_query()["excluded"][0]["owner_id"], 1);
}

#[test]
fn resumes_a_cluster_with_revoked_owners() {
    let cluster = TestCluster::start("--owners 3 --no-audit");
    cluster.run_cluster_command("add-owner standalone").assert_success();
    let revoke = "steward revoke --config DIR/steward.toml owners/1 standalone";
    cluster.run_command(revoke).assert_success();
    let expected = cluster.query_rows(COUNT_SQL);
    cluster.run_cluster_command("down").assert_success();
    cluster.run_cluster_command("up").assert_success();
    assert_eq!(cluster.query_rows(COUNT_SQL), expected);

    cluster.run_command("steward revoke --config DIR/steward.toml owners/2").assert_success();
    cluster.run_cluster_command("up --wan").assert_success();
    let answer = cluster.run_query(&[], "SELECT owner_id FROM records GROUP BY 1").parse_json();
    assert_eq!(answer["rows"], json!([[0]]));
}

#[test]
fn restarts_killed_processes() {
    let cluster = TestCluster::start("--owners 4 --registry-nodes 3");
    let expected = cluster.query_rows(COUNT_SQL);
    let find_leader = || cluster.get_status().processes.into_iter().find(|process| process.leader);
    let mut leader = None;
    wait_until("a node leads", || {
        leader = find_leader();
        leader.is_some()
    });
    let killed_names = [&*leader.unwrap().name, "coordinator-0", "owners-0"];
    cluster.open_directory().kill_processes(&killed_names).unwrap();
    let processes = cluster.get_status().processes;
    assert!(
        processes
            .iter()
            .filter(|process| !process.running)
            .map(|process| &process.name)
            .eq(killed_names)
    );
    wait_until("another node leads", || find_leader().is_some());

    for name in killed_names {
        cluster.run_cluster_command(&format!("start {name}")).assert_success();
    }
    let status = cluster.get_status();
    assert!(
        status.processes.iter().chain(&status.clients).all(|process| process.running),
        "{status:?}"
    );
    wait_until("the owners serve", || {
        cluster.run_query(&["--min-coverage", "1"], COUNT_SQL).exit_code == Some(0)
    });
    assert_eq!(cluster.query_rows(COUNT_SQL), expected);
    cluster.run_cluster_command("start registry-9").assert_failure(2, "registry-2");
}

#[test]
fn resumes_with_ingested_rows_and_without_the_original_code_list() {
    let cluster = TestCluster::new();
    let (codes, data) = (cluster.get_path("codes.csv"), cluster.get_path("claims.csv"));
    fs::write(&codes, "code,weight\nA00.1,1\nB99,3\n").unwrap();
    let flags = format!("--owners 2 --rows 100..200 --analysts 0 --diagnosis-codes {codes}");
    let cluster = cluster.start_processes(&flags);
    cluster.run_cluster_command("add-owner clinic --region west").assert_success();
    cluster.run_cluster_command("add-owner clinic").assert_failure(2, "already used");
    fs::write(&data, "Diagnosis Code|Service Date\r\nI4891|30-May-2015\r\nI48.91|01-Jun-2015\r\n")
        .unwrap();
    run_vfq(["owner", "ingest", "--config", &cluster.get_path("clinic.toml"), &data])
        .assert_success();
    let sql = "SELECT diagnosis_code, COUNT(*) FROM records WHERE diagnosis_code IS NOT NULL \
        GROUP BY 1 ORDER BY 1";
    let expected = cluster.query_rows(sql);
    assert_eq!(
        [&expected[0][0], &expected[1][0], &expected[2]],
        [&json!("A00.1"), &json!("B99"), &json!(["I48.91", 2])]
    );

    cluster.run_cluster_command("down").assert_success();
    assert!(cluster.get_status().processes.iter().all(|process| !process.running));
    fs::remove_file(codes).unwrap();
    cluster.run_cluster_command("up --owners 3").assert_failure(2, "other settings");
    cluster.run_cluster_command("up").assert_success();
    assert_eq!(cluster.query_rows(sql), expected);
}

#[test]
fn exports_the_rows_of_a_saved_answer_while_owners_append_and_are_offline() {
    let cluster = TestCluster::start(
        "--owners 14 --owners-per-process 5 --offline 0.2 --update-rate 20 --attribute-interval 1",
    );
    let (answer_file, csv_file) = (cluster.get_path("answer"), cluster.get_path("rows.csv"));
    let sql = "SELECT sex, COUNT(*) FROM records GROUP BY sex ORDER BY sex";
    let mut answer = Value::Null;
    // An owner whose outage has just ended needs a moment to reconnect.
    wait_until("exactly round(0.2 x 14) owners are excluded", || {
        answer = cluster
            .run_query(&["--min-coverage", "0.5", "--save", &answer_file], sql)
            .assert_success()
            .parse_json();
        let excluded_count = answer["excluded"].as_array().unwrap().len();
        assert!(excluded_count >= 3, "{answer}");
        excluded_count == 3
    });
    wait_until("an owner has appended rows of a new attribute", || {
        let listing = run_vfq(["attributes", "--config", &cluster.get_path("analyst.toml")]).stdout;
        let Some(name) = listing.split_whitespace().find(|word| word.starts_with("score_")) else {
            return false;
        };
        let output = cluster
            .run_query(&["--min-coverage", "0"], &format!("SELECT COUNT({name}) FROM records"));
        output.exit_code == Some(0) && output.parse_json()["rows"][0][0] != 0
    });

    cluster
        .run_cluster_command(&format!("export --answer {answer_file} --output {csv_file}"))
        .assert_success();
    assert_eq!(fs::metadata(&csv_file).unwrap().mode() & 0o777, 0o600);
    let csv = fs::read_to_string(&csv_file).unwrap();
    let mut records = csv.lines().map(|line| line.split(',').collect::<Vec<_>>());
    let header = records.next().unwrap();
    assert!(header.ends_with(&["owner_id", "owner_kind", "owner_region"]), "{header:?}");
    let sex_index = header.iter().position(|name| *name == "sex").unwrap();
    let mut counts = BTreeMap::<&str, u64>::new();
    records.for_each(|record| *counts.entry(record[sex_index]).or_default() += 1);
    assert_eq!(answer["rows"], json!(Vec::from_iter(counts)));
}

#[test]
fn rejects_invalid_settings_before_it_creates_anything() {
    let cluster = TestCluster::new();
    for (arguments, expected) in [
        ("up --offline 1.5", "between 0 and 1"),
        ("up --rows 9..1", "MIN 9 exceeds MAX 1"),
        ("up --registry-nodes 0", "between 1 and 15"),
        ("up --drug-codes missing.csv", "missing.csv"),
        ("status", "holds no cluster"),
    ] {
        cluster.run_cluster_command(arguments).assert_failure(2, expected);
    }
    assert_eq!(fs::read_dir(cluster.get_path("")).unwrap().count(), 0);
}
