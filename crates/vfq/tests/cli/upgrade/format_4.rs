//! The network of commit `42ba8e10`, with its pins, certifiers and owners of every load mode.

use std::fs;

use serde_json::{Value, json};
use vfq_files::fixtures::get_fixture_path;
use vfq_sim::cluster::PortAllocator;

use super::{assert_answers_keep_their_values, assert_one_history, start_released_registry};
use crate::harness::{run_vfq, wait_until};

pub const FIXTURE: &str = "network-v4";
const FIRST_PORT: u16 = 16_326;

fn read_report(name: &str) -> Value {
    let path = get_fixture_path(FIXTURE).join("cluster").join(name);
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[test]
fn files_of_format_4_keep_their_values() {
    assert_answers_keep_their_values(FIXTURE, 15);
    let [trust, summary] = ["trust.toml", "summary.vfq"]
        .map(|name| get_fixture_path(FIXTURE).join("cluster").join(name).display().to_string());
    let output = run_vfq(["verify", "--format", "json", "--trust", &trust, &summary]);
    assert_eq!(output.assert_success().parse_json(), read_report("summary.json"));
}

#[test]
fn wrong_tables_of_format_4_are_rejected_or_corrected() {
    let verify_file = |name: &str| {
        let [trust, path] = ["trust.toml", &format!("{name}.vfq")]
            .map(|name| get_fixture_path("answers-v4").join(name).display().to_string());
        run_vfq(["verify", "--format", "json", "--trust", &trust, &path])
    };
    // The release printed 0, NULL and 27.99 for the first three.
    for (name, expected, expected_warning) in [
        ("subtraction", json!(30), Some("twice")),
        ("lowercase-literal", json!(30), Some("normalize")),
        ("quantile", json!("28.00"), Some("QUANTILE_CONT")),
        ("stored-literal", json!(30), None),
        ("one-index-date", json!(30), None),
    ] {
        let report = verify_file(name).assert_success().parse_json();
        assert_eq!(report["rows"], json!([[expected]]), "{name}");
        match expected_warning {
            Some(text) => assert!(report["warnings"].to_string().contains(text), "{report}"),
            None => assert_eq!(report["warnings"], Value::Null, "{name}"),
        }
    }
    for (name, expected) in [
        ("alias", "row proof"),
        ("distinct-sum", "SUM"),
        ("second-index-date", "second index date"),
    ] {
        let output = verify_file(name);
        assert!(output.stdout.is_empty() && output.stderr.contains(expected), "{name}: {output:?}");
        assert!(output.stderr.contains("verification failed"), "{name}: {output:?}");
    }
}

#[test]
fn network_of_format_4_opens_whole_and_keeps_one_history() {
    let mut ports = PortAllocator::default();
    let cluster = start_released_registry(FIXTURE, FIRST_PORT, &mut ports);
    let output = cluster.run_command("steward upgrade --config DIR/steward.toml");
    assert!(output.assert_success().stdout.contains("from format version 4 to 5"), "{output:?}");
    // This waits for owner `damaged`, which is ready only once its second load is repeated.
    std::thread::scope(|scope| {
        scope.spawn(|| {
            cluster.run_cluster_command("up --attribute-interval 0").assert_success().exit_code
        });
        wait_until("the damaged owner runs", || {
            fs::exists(cluster.get_path("data/damaged/control.sock")).unwrap()
        });
        // By the rules of the missing load, a `delete` does not read its mapping's version column.
        let mapping = "mode = 'upsert'\nid_columns = ['id']\nversion_columns = ['updated']\n";
        fs::write(cluster.get_path("mapping.toml"), mapping).unwrap();
        fs::write(cluster.get_path("list.csv"), "id,updated\n1,no version\n").unwrap();
        let dry_run = cluster.run_command(
            "owner ingest --config DIR/damaged.toml --mapping DIR/mapping.toml --source visits \
             --mode delete --as-of 2026-05-01 --dry-run DIR/list.csv",
        );
        let load = "--source visits --id-column id DIR/second.csv";
        cluster
            .run_command(&format!("owner ingest --config DIR/damaged.toml {load}"))
            .assert_success();
        dry_run.assert_success();
    });

    let sql = "SELECT owner_id, diagnosis_code, COUNT(*), SUM(weight) FROM records \
        WHERE owner_id IN (4, 5) GROUP BY ALL ORDER BY 1, 2";
    wait_until("the owners serve", || cluster.run_query(&[], sql).exit_code == Some(0));
    let expected = json!([
        [4, "E03.9", 1, null],
        [4, "E11.9", 1, null],
        [4, "E78.5", 1, null],
        [4, "I10", 1, null],
        [4, "N18.3", 1, null],
        [4, null, 1, "62.5"],
        [5, "E11.9", 1, null],
        [5, "I10", 2, null],
        [5, "J45.9", 1, null],
        [5, "N18.3", 1, null],
    ]);
    assert_eq!(cluster.query_rows(sql), expected);

    // Loads, keys and versions are still known, so neither file changes a row.
    for load in [
        "--source visits --id-column id DIR/first.csv",
        "--source fills --mode upsert --id-column rx --version-column updated \
            --delete-if status=reversed --load-id again DIR/fills-1.csv",
    ] {
        cluster
            .run_command(&format!("owner ingest --config DIR/clinic.toml {load}"))
            .assert_success();
    }
    assert_eq!(cluster.query_rows(sql), expected);

    let query_pin = |name: &str| {
        let path = cluster.get_path("new.vfq");
        let flags = ["--min-coverage", "0.4", "--pin", name, "--save", &path];
        cluster.run_query(&flags, "SELECT COUNT(*) FROM records")
    };
    for name in ["before-changes", "dropped", "with-overdue"] {
        let (output, expected) =
            (query_pin(name), read_report(&format!("answers/pin-{name}.json")));
        assert_eq!(output.assert_success().parse_json()["rows"], expected["rows"], "{name}");
    }
    query_pin("removed").assert_failure(2, "removed");
    assert_one_history(&cluster, &["answers/round", "answers/certified", "answers/last", "new"]);
}
