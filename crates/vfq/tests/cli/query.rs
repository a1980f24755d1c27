//! The `vfq query`, `verify`, `attributes` and `owners` commands.

use serde_json::{Value, json};

use crate::harness::{Output, TestCluster, run_vfq};

const COUNT_ALL: &str = "SELECT COUNT(*) FROM records";

/// Runs a command that takes `--config` with the file `config_name` of `cluster`.
fn run_as(cluster: &TestCluster, config_name: &str, arguments: &[&str]) -> Output {
    run_vfq([arguments, &["--config", &cluster.get_path(config_name)]].concat())
}

fn run_verify(cluster: &TestCluster, answer_file: &str) -> Output {
    run_vfq(["verify", "--trust", &cluster.get_path("trust.toml"), "--format", "json", answer_file])
}

fn ingest_rows(cluster: &TestCluster, csv: &str) {
    let path = cluster.get_path("rows.csv");
    std::fs::write(&path, csv).unwrap();
    run_as(cluster, "clinic.toml", &["owner", "ingest", &path]).assert_success();
}

fn parse_without_stats(output: &Output) -> Value {
    let mut report = output.assert_success().parse_json();
    report.as_object_mut().unwrap().remove("stats").unwrap();
    report
}

fn sum_row_counts(owners: &Value) -> u64 {
    owners.as_array().unwrap().iter().map(|owner| owner["row_count"].as_u64().unwrap()).sum()
}

#[test]
fn answers_refuses_and_verifies_offline() {
    let cluster = TestCluster::start("--owners 8 --registry-nodes 1 --owners-per-process 1");
    cluster.open_directory().kill_processes(&["owners-3"]).unwrap();
    let refusal = cluster.run_query(&[], COUNT_ALL).assert_exit_code(3).parse_json();
    assert_eq!((refusal.get("columns"), refusal.get("rows")), (None, None));
    assert_eq!(refusal["coverage"]["owners"], 0.875);
    assert_eq!(refusal["excluded"][0]["reason_verified"], false);

    let path = cluster.get_path("answer");
    let flags = ["--min-coverage", "0.76", "--save", &path];
    let live = parse_without_stats(&cluster.run_query(&flags, COUNT_ALL));
    assert_eq!(live["rows"], json!([[sum_row_counts(&live["included"])]]));
    assert_eq!(live["max_excluded_count"], sum_row_counts(&live["excluded"]));

    cluster.run_query(&[], "SELECT SUM(agee) FROM records").assert_failure(2, "           ^^^^");
    cluster.run_query(&["--min-coverage", "95"], COUNT_ALL).assert_failure(2, "min_coverage 95");
    cluster.run_cluster_command("down").assert_success();
    cluster.run_query(&["--timeout", "1"], COUNT_ALL).assert_failure(5, "no fresh checkpoint");

    let mut saved = parse_without_stats(&run_verify(&cluster, &path));
    assert!(saved.as_object_mut().unwrap().remove("saved_by").unwrap().is_string());
    assert_eq!(saved, live);
    let table = cluster.run_command("verify --trust DIR/trust.toml DIR/answer").stdout;
    assert!(table.contains(&format!("\nStatement   {COUNT_ALL}\nCheckpoint")), "{table}");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[500] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    run_verify(&cluster, &path).assert_failure(4, "damaged");
    run_verify(&cluster, &cluster.get_path("absent")).assert_failure(2, "absent");
}

#[test]
fn concurrent_calls_keep_session_order_and_survive_a_coordinator() {
    let cluster = TestCluster::start("--owners 8 --registry-nodes 1 --update-rate 10");
    let run_query = || {
        let output = cluster.run_query(&["--min-coverage", "1"], COUNT_ALL);
        let report = output.assert_success().parse_json();
        assert_eq!(report["rows"][0][0], sum_row_counts(&report["included"]));
        report["checkpoint"]["size"].as_u64().unwrap()
    };
    let run_concurrently = || {
        std::thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(run_query)).map(|call| call.join().unwrap())
        })
    };
    let earlier_sizes = run_concurrently();
    cluster.open_directory().kill_processes(&["coordinator-0"]).unwrap();
    assert!(run_concurrently().iter().min() > earlier_sizes.iter().max());
}

#[test]
fn answers_a_statement_in_a_round_and_verifies_it_offline() {
    let cluster = TestCluster::start("--owners 4 --registry-nodes 1");
    let [before, after] = ["<", ">="].map(|operator| format!("{COUNT_ALL} WHERE sex = 'F' AND payer = 'medicare' AND service_date {operator} '2023-05-17'"));
    let path = cluster.get_path("answer");
    let reports = [
        (&["--no-cross-check"][..], "on_demand", "committed"),
        (&["--max-unproved-share", "0.99"], "on_demand_bounded", "committed"),
        // Each of four owners holds more than 5% of the rows.
        (&[], "on_demand_exact", "proved"),
        (&["--save", &path], "on_demand_exact", "proved"),
    ]
    .map(|(flags, basis, assurance)| {
        let report = cluster.run_query(flags, &before).assert_success().parse_json();
        assert_eq!([&report["basis"], &report["assurance"]], [basis, assurance], "{flags:?}");
        assert_eq!(report["included"][0]["proved"], assurance == "proved", "{flags:?}");
        report
    });
    let saved = run_verify(&cluster, &path).assert_success().parse_json();
    assert!(reports.iter().all(|report| report["rows"] == saved["rows"]));
    assert_eq!([&saved["basis"], &saved["assurance"]], ["on_demand_exact", "proved"]);

    let total = format!("{COUNT_ALL} WHERE sex = 'F' AND payer = 'medicare'");
    let group =
        cluster.run_query(&[&format!("{before}; {after};")], &total).assert_success().parse_json();
    let counts = [0, 1, 2].map(|index| group[index]["rows"][0][0].as_u64().unwrap());
    assert!(counts[1] > 0 && counts[0] == counts[1] + counts[2], "{counts:?}");
    assert_eq!(group[0]["checkpoint"], group[2]["checkpoint"]);
}

#[test]
fn reports_a_new_attribute_and_keeps_its_values_text() {
    let cluster = TestCluster::start("--owners 2 --registry-nodes 1");
    cluster.run_cluster_command("add-owner clinic").assert_success();
    ingest_rows(&cluster, "age\n40\n41\n");
    let announce = ["owner", "announce", "ward", "--type", "category"];
    run_as(&cluster, "clinic.toml", &announce).assert_success();
    ingest_rows(&cluster, "age,ward\n1,=1+1\n2,=1+1\n3,=1+1\n");

    let sql = "SELECT ward, COUNT(*) AS n FROM records GROUP BY ward";
    let refusal = cluster.run_query(&[], sql);
    refusal.assert_failure(3, "note: --holders-only");
    assert_eq!(refusal.parse_json()["excluded"][1]["reason"], "missing_attribute");
    let report = cluster.run_query(&["--holders-only"], sql).assert_success().parse_json();
    assert_eq!(report["rows"], json!([["=1+1", 3], [null, 2]]));
    assert_eq!(report["coverage_scope"], "holders");
    assert_eq!(report["predating_rows"], json!({"ward": 2}));

    let print_output = |arguments: &[&str]| {
        run_as(&cluster, "analyst.toml", arguments).assert_success().stdout.clone()
    };
    let print_masked = |format| {
        print_output(&["query", sql, "--holders-only", "--min-cell-count", "3", "--format", format])
    };
    assert_eq!(print_masked("csv"), "ward,n\n'=1+1,3\n,NA\n");
    let expected_rows = format!("=1+1  3  {}\nNULL  *\n", "█".repeat(30));
    assert!(print_masked("table").contains(&expected_rows));
    assert!(print_output(&["attributes", "--format", "csv"]).ends_with("\nward,1,,category\n"));
    let owners = run_as(&cluster, "analyst.toml", &["owners", "--format", "json"]).parse_json();
    assert_eq!((&owners[2]["status"], &owners[2]["row_count"]), (&json!("active"), &json!(5)));
}

#[test]
fn keeps_the_exit_code_if_standard_error_is_full() {
    let status = std::process::Command::new(env!("CARGO_BIN_EXE_vfq"))
        .args(["query", "--config", "absent.toml", COUNT_ALL])
        .stderr(std::fs::File::options().write(true).open("/dev/full").unwrap())
        .status();
    assert_eq!(status.unwrap().code(), Some(2));
}

#[test]
fn bash_completes_a_flag_of_a_subcommand() {
    let definitions = run_vfq(["completions", "bash"]).assert_success().stdout.clone();
    let completion = "COMP_WORDS=(vfq query --min-ce) COMP_CWORD=2; _vfq vfq --min-ce query";
    let script = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&script, format!("{definitions}\n{completion}; echo $COMPREPLY")).unwrap();
    let output = std::process::Command::new("bash").arg(script.path()).output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), "--min-cell-count\n");
}

#[test]
fn warns_of_omitted_subcodes_and_of_a_later_reset() {
    let cluster = TestCluster::start("--owners 2 --registry-nodes 1");
    let (path, trust) = (cluster.get_path("answer"), cluster.get_path("trust.toml"));
    let sql = "SELECT COUNT(*) FROM records WHERE diagnosis_code BETWEEN 'J09' AND 'J18'";
    let output = cluster.run_query(&["--save", &path], sql);
    let warning = output.assert_success().parse_json()["warnings"][0].as_str().unwrap().to_owned();
    assert!(warning.contains("subcodes of J18") && output.stderr.contains(&warning), "{warning}");

    let verify_online = || {
        let arguments = ["verify", "--trust", &trust, "--format", "json", &path];
        run_as(&cluster, "analyst.toml", &arguments).assert_success().parse_json()
    };
    assert_eq!(verify_online()["reset_since"], json!([]));
    run_as(&cluster, "steward.toml", &["owner", "reset", "1"]).assert_success();
    let report = verify_online();
    assert_eq!((&report["reset_since"], &report["warnings"][0]), (&json!([1]), &json!(warning)));
    assert!(report["warnings"][1].as_str().unwrap().contains("reset"), "{report}");
}

/// A save waits for the network and the disk, during which the answer's checkpoint would age.
#[test]
fn prints_an_answer_before_it_saves_it() {
    let cluster = TestCluster::start("--owners 2");
    let path = cluster.get_path("missing/answer.vfq");
    let output = cluster.run_query(&["--save", &path], "SELECT COUNT(*) FROM records");
    assert!(output.exit_code != Some(0) && output.stderr.contains(&path), "{}", output.stderr);
    assert!(output.stdout.contains("checkpoint"), "{}", output.stdout);
}
