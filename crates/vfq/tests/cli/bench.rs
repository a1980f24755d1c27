//! `vfq bench`.

use serde_json::json;

use crate::harness::{Output, TestCluster, run_vfq};

const WORKLOAD: &str = r#"
{"at_ms": 0, "analyst": 0, "sql": "SELECT sex, AVG(age) FROM records GROUP BY sex", "min_coverage": 0.5, "class": "answered"}
{"at_ms": 5, "analyst": 1, "sql": "SELECT COUNT(*) FROM records", "min_coverage": 1, "class": "refused"}
{"at_ms": 9, "analyst": 1, "sql": "SELECT * FROM records", "class": "invalid"}
"#;

fn run_bench(cluster: &TestCluster, flags: &[&str]) -> Output {
    run_vfq([&["bench", "--format", "json", "--dir", &cluster.get_path("")], flags].concat())
}

#[test]
fn reports_each_outcome_and_voids_a_run_whose_answers_differ_from_the_rows() {
    let cluster = TestCluster::start("--owners 4 --owners-per-process 1");
    cluster.open_directory().kill_processes(&["owners-3"]).unwrap();
    let workload = cluster.get_path("workload.jsonl");
    std::fs::write(&workload, WORKLOAD).unwrap();
    let [first, second] = ["0", "1"].map(|shard| {
        let record = cluster.get_path(&format!("record-{shard}"));
        let flags =
            ["--workload", &workload, "--shards", "2", "--shard", shard, "--record", &record];
        run_bench(&cluster, &flags).assert_success();
        record
    });

    let report = run_bench(&cluster, &["--merge", &first, &second]).assert_success().parse_json();
    let counts = ["sent", "verified", "refused", "failed"].map(|key| &report["total"][key]);
    assert_eq!(json!(counts), json!([3, 1, 1, 1]));
    assert_eq!(report["classes"]["refused"]["refused"], 1);
    assert_eq!(report["checked_answers"], 1);

    // With another seed, the row scan regenerates other rows than the owners committed.
    let manifest = cluster.get_path("cluster.toml");
    let text = std::fs::read_to_string(&manifest).unwrap();
    std::fs::write(&manifest, text.replace("seed = 1", "seed = 2")).unwrap();
    run_bench(&cluster, &["--merge", &first, &second]).assert_failure(4, "the run is void");
}

#[test]
fn generated_standard_and_heavy_traffic_matches_a_row_scan() {
    let cluster = TestCluster::start("--owners 3");
    let flags = "--rate 30 --seconds 2 --classes standard,heavy --checks 100 \
                 --no-concurrency-limit";
    let output = run_bench(&cluster, &flags.split(' ').collect::<Vec<_>>());
    let report = output.assert_success().parse_json();
    assert!(report["total"]["sent"].as_u64() > Some(30), "{report}");
    assert_eq!(report["checked_answers"], report["total"]["sent"], "{report}");
}
