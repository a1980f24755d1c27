//! Pending and Certified files, studies and summaries, on running clusters.

mod pins;

use std::fs;

use serde_json::{Value, json};
use vfq_client::{ClientConfig, LOGGED_ANSWER_FORMAT};
use vfq_core::ids::MemberId;
use vfq_core::keys::{Signable, Signed};
use vfq_files::{read_secret_key, read_toml};
use vfq_report::third_party::{SUMMARY_FORMAT, SignedSummary, SummaryCell};
use vfq_verify::Trust;
use vfq_verify::answer::logged::LoggedAnswer;

use crate::harness::{Output, TestCluster, wait_until};

const FLAGS: &str = "--owners 6 --registry-nodes 1 --period 2 --no-audit";
const FALSE_SQL: &str = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'A00.0'";
const SEX_SQL: &str =
    "SELECT sex, COUNT(*) FROM records WHERE sex IS NOT NULL GROUP BY 1 ORDER BY 1";

impl TestCluster {
    fn save_pending(&self, name: &str, flags: &[&str], sql: &str) -> Output {
        let path = self.get_path(name);
        self.run_query(&[&["--no-cross-check", "--save-pending", &path], flags].concat(), sql)
    }

    fn finalize_file(&self, name: &str, timeout_seconds: u32) -> Output {
        let flags = format!("--format json --timeout {timeout_seconds}");
        self.run_command(&format!("finalize --config DIR/analyst.toml {flags} DIR/{name}"))
    }

    fn verify_file(&self, name: &str) -> Output {
        self.run_command(&format!("verify --trust DIR/trust.toml --format json DIR/{name}"))
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    /// Waits until finalization fails with `expected_code` and `expected_text`. It must leave the file.
    fn wait_for_finalization_failure(&self, name: &str, expected_code: i32, expected_text: &str) {
        let pending = self.read_file(name);
        wait_until(expected_text, || {
            let output = self.finalize_file(name, 1);
            assert_eq!(self.read_file(name), pending, "{output:?}");
            output.exit_code == Some(expected_code) && output.stderr.contains(expected_text)
        });
    }

    /// Returns the level of each statement according to the reference verifier.
    fn list_reference_levels(&self, name: &str) -> Vec<&'static str> {
        let trust = read_toml(self.get_path("trust.toml").as_ref()).unwrap();
        let answer = vfq_reference::verify_answer(&self.read_file(name), &trust).unwrap();
        answer.statements.iter().map(|statement| statement.assurance).collect()
    }
}

#[test]
fn finalization_removes_a_lie_of_one_record_or_else_keeps_the_file() {
    let cluster = TestCluster::start(&format!("{FLAGS} --false-rows 1:1"));
    cluster.run_command("pin create --config DIR/steward.toml paper").assert_success();
    let others = "--min-coverage=0.7";
    cluster.save_pending("strict.vfq", &["--min-coverage=1"], FALSE_SQL).assert_success();
    let median_sql = "SELECT MEDIAN(dispense_amount) FROM records WHERE owner_id < 3";
    cluster
        .save_pending("median.vfq", &["--min-coverage=0.1", median_sql], FALSE_SQL)
        .assert_success();
    cluster.save_pending("pinned.vfq", &[others, "--pin=paper"], FALSE_SQL).assert_success();
    let live =
        cluster.save_pending("pending.vfq", &[others], FALSE_SQL).assert_success().parse_json();
    let pending = cluster.verify_file("pending.vfq").assert_success().parse_json();
    for report in [&live, &pending] {
        assert_eq!((&report["rows"], &report["assurance"]), (&json!([[1]]), &json!("committed")));
    }
    let summarize = "summarize --config DIR/analyst.toml --output DIR/summary.vfq DIR/pending.vfq";
    cluster.run_command(summarize).assert_failure(2, "still pending");
    let as_auditor = "finalize --config DIR/auditor.toml DIR/pending.vfq";
    cluster.run_command(as_auditor).assert_failure(2, "only the analyst who signed");

    let mut certified = Value::Null;
    wait_until("only the lying owner is uncertified", || {
        fs::copy(cluster.get_path("pending.vfq"), cluster.get_path("answer.vfq")).unwrap();
        let output = cluster.finalize_file("answer.vfq", 1);
        certified = serde_json::from_str(&output.stdout).unwrap_or_default();
        output.exit_code == Some(0) && certified["included"].as_array().unwrap().len() == 5
    });
    assert_eq!((&certified["rows"], &certified["assurance"]), (&json!([[0]]), &json!("certified")));
    let excluded = &certified["excluded"][0];
    assert_eq!((&excluded["owner_id"], &excluded["reason"]), (&json!(1), &json!("uncertified")));
    assert_eq!(certified["values_changed"], true);
    assert_eq!(certified["checkpoint"], live["checkpoint"]);
    assert_eq!(cluster.list_reference_levels("answer.vfq"), ["certified"]);
    let content = cluster.read_file("answer.vfq");
    for output in [cluster.verify_file("answer.vfq"), cluster.finalize_file("answer.vfq", 1)] {
        let mut report = output.assert_success().parse_json();
        report["stats"] = certified["stats"].clone();
        assert_eq!((&report, &cluster.read_file("answer.vfq")), (&certified, &content));
    }

    cluster.wait_for_finalization_failure("strict.vfq", 3, "5 of 6 owners");
    cluster.wait_for_finalization_failure("pinned.vfq", 5, "still pending: 1\n");
    cluster.wait_for_finalization_failure("median.vfq", 5, "repeat the query");
}

#[test]
fn mask_counts_patients_without_changing_the_owners_or_the_level() {
    let cluster = TestCluster::start(&format!("{FLAGS} --patients"));
    cluster.run_cluster_command("add-owner keyless").assert_success();
    fs::write(cluster.get_path("rows.csv"), format!("age\n{}", "50\n".repeat(50_000))).unwrap();
    cluster.run_command("owner ingest --config DIR/keyless.toml DIR/rows.csv").assert_success();
    let patients_sql =
        "SELECT COUNT(*), COUNT(DISTINCT patient_id) FROM records WHERE owner_id = 0";
    let counts =
        cluster.run_query(&[], patients_sql).assert_success().parse_json()["rows"][0].clone();
    let [record_count, patient_count] = [0, 1].map(|index| counts[index].as_u64().unwrap());
    assert!(patient_count + 1 < record_count);
    let sql = "SELECT owner_id, COUNT(*) FROM records GROUP BY 1 ORDER BY 1";
    let mask = format!("--min-cell-count={}", patient_count + 1);
    cluster.save_pending("plain.vfq", &[], sql).assert_success();
    let live = cluster.save_pending("certified.vfq", &[&mask], sql).assert_success().parse_json();
    cluster.finalize_file("certified.vfq", 120).assert_success();
    cluster.run_query(&[&mask, "--save", &cluster.get_path("saved.vfq")], sql).assert_success();
    let [certified, saved] =
        ["certified.vfq", "saved.vfq"].map(|name| cluster.verify_file(name).parse_json());
    for report in [&live, &certified, &saved] {
        assert_eq!((&report["rows"][0], &report["excluded"]), (&json!([0, null]), &json!([])));
        assert_eq!(report["rows"][6], json!([6, 50_000]));
        assert_eq!(report["masking"]["counts_patients"], true);
    }
    assert_eq!(cluster.list_reference_levels("certified.vfq"), ["certified"]);
    assert_eq!(cluster.list_reference_levels("saved.vfq"), ["proved"]);
    let later = cluster.run_command(&format!("verify --trust DIR/trust.toml {mask} DIR/plain.vfq"));
    assert!(later.stdout.contains("run it again with the mask"), "{later:?}");
    assert!(!later.stdout.contains("50000"), "{later:?}");

    // A study does not resume from a file whose statement ran without the mask.
    let sql = "SELECT SUM(days_supply) FROM records WHERE owner_id < 2";
    let mask = format!("--min-cell-count={record_count}");
    cluster.run_command("pin create --config DIR/steward.toml paper").assert_success();
    fs::create_dir(cluster.get_path("study")).unwrap();
    fs::write(cluster.get_path("study.sql"), sql).unwrap();
    cluster.save_pending("study/pending.vfq", &["--pin=paper"], sql).assert_success();
    let study = "study --config DIR/analyst.toml --pin paper --output DIR/study DIR/study.sql";
    cluster.run_command(&format!("{study} {mask}")).assert_success();
    assert!(cluster.read_file("study/table-0001.csv").ends_with(b"NA\n"));

    cluster.run_query(&["--save", &cluster.get_path("plain.vfq")], sql).assert_success();
    let summarize = |flags: &str, name: &str| {
        let command = "summarize --config DIR/analyst.toml --output DIR/summary.vfq";
        cluster.run_command(&format!("{command} {flags}DIR/{name}"))
    };
    summarize("--min-cell-count=1 ", "plain.vfq").assert_failure(2, "needs a threshold");
    summarize("", "plain.vfq").assert_failure(2, "patients were not counted");
    summarize(&format!("{mask} "), "plain.vfq").assert_failure(2, "patients were not counted");
    summarize("", "study/study.vfq").assert_success();
    let output = cluster.run_command("verify --trust DIR/trust.toml DIR/summary.vfq");
    assert!(output.stdout.contains(&format!("than {record_count} patients")), "{output:?}");
    assert_eq!(cluster.verify_file("summary.vfq").parse_json()["rows"], json!([]));

    fs::write(cluster.get_path("rows.csv"), "age,sex\n109,U\n109,U\n109,U\n").unwrap();
    cluster.run_command("owner ingest --config DIR/keyless.toml DIR/rows.csv").assert_success();
    let groups = "FROM records WHERE age = 50 OR age = 109 AND sex = 'U' GROUP BY 1";
    for (sql, expected_row_count) in [
        (format!("SELECT age, COUNT(*) {groups}"), 2),
        (format!("SELECT age, COUNT(*) FILTER (WHERE age = 50) {groups}"), 2),
        (format!("SELECT age {groups}"), 2),
        (format!("SELECT age, SUM(age) {groups}"), 2),
        (format!("SELECT age, COUNT(*) {groups} HAVING COUNT(*) >= 3"), 1),
    ] {
        let flags = ["--min-cell-count=11", "--save", &cluster.get_path("groups.vfq")];
        let report = cluster.run_query(&flags, &sql).assert_success().parse_json();
        assert_eq!(cluster.list_reference_levels("groups.vfq"), ["proved"]);
        assert_eq!(report["rows"].as_array().unwrap().len(), expected_row_count, "{report}");
        assert_eq!(report["warnings"].to_string().contains("HAVING"), expected_row_count == 1);
        summarize("", "groups.vfq").assert_success();
        let summary = cluster.verify_file("summary.vfq").parse_json();
        assert_eq!(summary["rows"], json!([report["rows"][0]]), "{sql}");
    }
}

#[test]
fn network_without_certifiers_says_so_at_once_and_files_keep_their_masking() {
    let cluster = TestCluster::start(&format!("{FLAGS} --certifiers 0"));
    let (expected, mask) = ("fewer than 3 certifiers", "--min-cell-count=1000");
    let output = cluster.save_pending("pending.vfq", &[mask], SEX_SQL);
    output.assert_failure(0, expected);
    cluster.finalize_file("pending.vfq", 1_000).assert_failure(2, expected);
    cluster.run_query(&[mask, "--save", &cluster.get_path("saved.vfq")], SEX_SQL).assert_success();
    for name in ["pending.vfq", "saved.vfq"] {
        let flags = "--trust DIR/trust.toml --format json --min-cell-count 0";
        let report = cluster.run_command(&format!("verify {flags} DIR/{name}")).parse_json();
        assert_eq!(report["rows"], output.parse_json()["rows"]);
        assert_eq!(report["rows"][2], json!(["U", null]));
    }
}

#[test]
fn study_resumes_repeats_its_tables_and_has_a_summary() {
    let cluster = TestCluster::start(FLAGS);
    cluster.run_command("pin create --config DIR/steward.toml paper").assert_success();
    let run_study = |directory: &str, statements: &[String]| {
        fs::write(cluster.get_path("study.sql"), statements.join(";\n")).unwrap();
        let flags = format!("--pin paper --min-cell-count 1000 --output DIR/{directory}");
        cluster.run_command(&format!("study --config DIR/analyst.toml {flags} DIR/study.sql"))
    };
    let mut statements = Vec::from_iter(
        (0..70).map(|age| format!("SELECT COUNT(*) FROM records WHERE age > {age}")),
    );
    let terms = Vec::from_iter((0..17).map(|age| format!("age = {age} AND days_supply = {age}")));
    let uncovered_sql = format!("SELECT COUNT(*) FROM records WHERE {}", terms.join(" OR "));
    statements.splice(3..3, [SEX_SQL.to_owned(), uncovered_sql]);
    let invalid = [&statements[..], &["SELECT colour FROM records".into()]].concat();
    run_study("first", &invalid).assert_failure(2, "colour");

    // The study has been interrupted after one statement.
    cluster
        .save_pending("first/pending.vfq", &["--pin=paper", "--min-cell-count=1000"], SEX_SQL)
        .assert_success();
    let read_groups = |name| {
        LOGGED_ANSWER_FORMAT
            .decode::<Signed<LoggedAnswer>>(&cluster.read_file(name))
            .unwrap()
            .body
            .groups
    };
    let earlier = read_groups("first/pending.vfq");
    let output = run_study("first", &statements);
    output.assert_failure(0, "table 5: it stays Committed");
    assert!(output.stdout.starts_with("71 of 72 tables are Certified"), "{output:?}");
    assert_eq!(read_groups("first/study.vfq")[1].rounds[0].0, earlier[0].rounds[0].0);
    assert!(!fs::exists(cluster.get_path("first/pending.vfq")).unwrap());
    let mut expected_levels = ["certified"; 72];
    expected_levels[4] = "committed";
    assert_eq!(cluster.list_reference_levels("first/study.vfq"), expected_levels);
    let reports = cluster.verify_file("first/study.vfq").assert_success().parse_json();
    assert_eq!(reports[5]["rows"], cluster.query_rows(&statements[5]));
    assert!(cluster.read_file("first/table-0004.csv").ends_with(b"U,NA\n"));

    cluster.run_cluster_command("down").assert_success();
    cluster.run_cluster_command("up --update-rate 20").assert_success();
    wait_until("owners have appended", || cluster.query_rows(&statements[5]) != reports[5]["rows"]);
    fs::create_dir(cluster.get_path("second")).unwrap();
    fs::write(cluster.get_path("second/pending.vfq"), "damaged").unwrap();
    run_study("second", &statements).assert_failure(0, "pending.vfq is invalid");
    for name in (1..=72).map(|number| format!("table-{number:04}.csv")).chain(["index.csv".into()])
    {
        let [first, second] =
            ["first", "second"].map(|it| cluster.read_file(&format!("{it}/{name}")));
        assert_eq!(first, second, "{name}");
    }
    check_summary(&cluster, &reports);
}

fn check_summary(cluster: &TestCluster, reports: &Value) {
    let summarize = |output: &str, input: &str| {
        cluster.run_command(&format!(
            "summarize --config DIR/analyst.toml --output DIR/{output} DIR/{input}"
        ))
    };
    summarize("first/study.vfq", "first/study.vfq").assert_failure(2, "is no summary");
    let summarize_statement = |sql: &str| {
        let flags =
            ["--holders-only", "--min-cell-count=2", "--save", &cluster.get_path("owners.vfq")];
        cluster.run_query(&flags, sql).assert_success();
        summarize("summary.vfq", "owners.vfq")
    };
    for sql in [
        "SELECT owner_id, COUNT(*) FROM records GROUP BY 1",
        "SELECT COUNT(*) FILTER (WHERE owner_id = 1) FROM records",
        "SELECT owner_id = 1, COUNT(*) FROM records GROUP BY 1",
        "SELECT SUM(owner_id), COUNT(*) FROM records WHERE owner_id < 2",
        "SELECT sex, COUNT(*) FROM records WHERE owner_id = 1 OR sex = 'F' GROUP BY 1",
    ] {
        summarize_statement(sql).assert_failure(2, "single owner");
    }
    summarize_statement("SELECT owner_id < 2, COUNT(*) FROM records GROUP BY 1").assert_success();
    fs::write(cluster.get_path("rows.csv"), "age\n40\n41\n").unwrap();
    for name in ["north", "south"] {
        cluster.run_cluster_command(&format!("add-owner {name}")).assert_success();
        for (command, argument) in [("ingest", "DIR/rows.csv"), ("announce", "patient_id")] {
            let arguments = format!("owner {command} --config DIR/{name}.toml {argument}");
            cluster.run_command(&arguments).assert_success();
        }
    }
    summarize_statement("SELECT COUNT(DISTINCT patient_id) FROM records").assert_success();
    let warnings = cluster.verify_file("summary.vfq").parse_json()["warnings"].to_string();
    for expected in ["rows predate patient_id", "matching rows have no patient_id"] {
        assert!(warnings.contains(expected), "{warnings}");
    }
    summarize("summary.vfq", "first/study.vfq").assert_success();
    let tables = cluster.verify_file("summary.vfq").assert_success().parse_json();
    for (table, report) in tables.as_array().unwrap().iter().zip(reports.as_array().unwrap()) {
        for name in ["sql", "assurance", "pin", "coverage", "columns"] {
            assert_eq!(table[name], report[name], "{name}");
        }
        let mut rows = report["rows"].as_array().unwrap().clone();
        rows.retain(|row| row.as_array().unwrap().last() != Some(&Value::Null));
        assert_eq!(table["rows"], json!(rows));
        assert_eq!(table["masking"], json!({"min_cell_count": 1000, "cells": []}));
    }

    let valid: SignedSummary = SUMMARY_FORMAT.decode(&cluster.read_file("summary.vfq")).unwrap();
    let trust: Trust = read_toml(cluster.get_path("trust.toml").as_ref()).unwrap();
    let config = ClientConfig::read(cluster.get_path("analyst.toml").as_ref()).unwrap();
    let digest = valid.summary.compute_digest(trust.network());
    let analyst_signature = read_secret_key(&config.key_file).unwrap().sign_bytes(&digest.0);
    let assert_rejected = |expected: &str, edit: &dyn Fn(&mut SignedSummary)| {
        let mut forged = valid.clone();
        edit(&mut forged);
        SUMMARY_FORMAT.write(cluster.get_path("forged.vfq").as_ref(), &forged).unwrap();
        cluster.verify_file("forged.vfq").assert_failure(4, expected);
    };
    assert_rejected("edited", &|it| it.summary.tables[0].rows[0][0] = SummaryCell::Integer(7));
    assert_rejected("edited", &|it| it.summary.tables.truncate(1));
    assert_rejected("2 certifiers have signed", &|it| _ = it.signatures.pop_first());
    assert_rejected("not an unrevoked certifier", &|it| {
        it.signatures.pop_first();
        it.signatures.insert(MemberId(0), analyst_signature);
    });
    assert_rejected("precedes the summary's checkpoint", &|it| {
        it.summary.checkpoint.size = it.state.checkpoint.size() + 1;
    });
    assert_rejected("signatures", &|it| it.state.checkpoint.signed.signatures.clear());

    // The leader's clock was a day fast when it sealed the answer's checkpoint.
    let mut early = valid.clone();
    early.summary.checkpoint.timestamp_ms += 86_400_000;
    let digest = early.summary.compute_digest(trust.network());
    let old_digest = valid.summary.compute_digest(trust.network());
    for index in 0..5 {
        let path = cluster.get_path(&format!("keys/certifier-{index}.key"));
        let key = read_secret_key(path.as_ref()).unwrap();
        let is_own = |it: &&mut _| key.public_key().verify_bytes(&old_digest.0, it).is_ok();
        if let Some(signature) = early.signatures.values_mut().find(is_own) {
            *signature = key.sign_bytes(&digest.0);
        }
    }
    SUMMARY_FORMAT.write(cluster.get_path("early.vfq").as_ref(), &early).unwrap();
    let tables = cluster.verify_file("early.vfq").assert_success().parse_json();
    let timestamp_ms = tables[0]["checkpoint"]["timestamp_ms"].as_u64().unwrap();
    assert!(
        (valid.summary.checkpoint.timestamp_ms..early.summary.checkpoint.timestamp_ms)
            .contains(&timestamp_ms)
    );
}
