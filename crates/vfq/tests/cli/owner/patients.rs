//! An owner adds patient keys, allows cohorts and deletes patients.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};
use crate::owner::Clinic;

const PATIENTS_SQL: &str =
    "SELECT COUNT(DISTINCT patient_id), COUNT(*) FROM records WHERE owner_id = 1";
const COHORT_SQL: &str =
    "SELECT COUNT(DISTINCT patient_id) FROM records WHERE owner_id = 1 AND sex = 'F'
    AND patient_id IN (SELECT patient_id FROM records WHERE drug_code LIKE 'A10%')";
const VISITS: &str = "patient_id,sex,diagnosis_code,days_supply\n0070311,F,E11.9,30\n\
    0070311,F,I10,30\n0070311,F,I10,30\nQX-40417,F,I10,\nQX-51528,M,I10,\n,M,I10,\n";
/// A spreadsheet has dropped the leading zeros.
const DISPENSINGS: &str = "patient_id,drug_code\n70311,A10BA02\nQX-51528,A10BA02\n";

impl TestCluster {
    /// Restarts the standalone owner `name` with `allow_cohorts`.
    pub fn allow_cohorts(&self, name: &str) {
        self.open_directory().kill_processes(&[name]).unwrap();
        let path = self.get_path(&format!("{name}.toml"));
        let config = fs::read_to_string(&path).unwrap();
        fs::write(&path, config.replace("allow_cohorts = false", "allow_cohorts = true")).unwrap();
        self.run_cluster_command(&format!("start {name}")).assert_success();
        wait_until("all owners answer", || {
            self.run_query(&["--min-coverage", "1"], "SELECT COUNT(*) FROM records").exit_code
                == Some(0)
        });
    }
}

#[test]
fn owner_adds_keys_allows_cohorts_and_deletes_patients() {
    let clinic = Clinic::start();
    clinic.0.run_query(&[], PATIENTS_SQL).assert_failure(2, "patient_id");
    clinic.assert_load("", VISITS, "loaded 6 rows");
    clinic.run_command("announce patient_id").assert_success();
    clinic.run_command("clear").assert_failure(2, "--confirm 6");
    clinic.run_command("clear --confirm 6").assert_success();
    clinic.assert_load("", VISITS, "loaded 6 rows");
    clinic.assert_load("--source pharmacy", DISPENSINGS, "loaded 2 rows");
    assert_eq!(clinic.0.query_rows(PATIENTS_SQL), json!([[3, 8]]));

    check_answer_report(&clinic);
    check_masking_of_one_patient(&clinic);
    check_cohort_permission(&clinic);

    let (flags, list) = ("--mode delete --by-patient", "patient_id\n70311\nQX-1\n");
    clinic.assert_load(&format!("{flags} --dry-run"), list, "4");
    assert_eq!(clinic.0.query_rows(PATIENTS_SQL), json!([[3, 8]]));
    clinic.assert_load(flags, list, "4 retracted");
    assert_eq!(clinic.0.query_rows(PATIENTS_SQL), json!([[2, 4]]));
    let headless_list = clinic.ingest_text(flags, "QX-40417\nQX-51528\n");
    assert!(!headless_list.assert_exit_code(2).stderr.contains("40417"), "{headless_list:?}");
    clinic.run_command("audit").assert_success();

    fs::remove_file(clinic.0.get_path("rows.csv")).unwrap();
    for entry in walkdir::WalkDir::new(clinic.0.get_path("")).into_iter().flatten() {
        let content = fs::read(entry.path()).unwrap_or_default().to_ascii_lowercase();
        assert!(!content.windows(8).any(|bytes| bytes == b"qx-40417"), "{entry:?}");
    }
}

/// The simulated owner has no keys, and one row of the clinic has none.
fn check_answer_report(clinic: &Clinic) {
    let sql =
        "SELECT sex, COUNT(*), COUNT(DISTINCT patient_id) FROM records GROUP BY sex ORDER BY sex";
    let run_query = |flags: &[&str]| {
        let flags = [&["--min-coverage", "0"], flags].concat();
        clinic.0.run_query(&flags, sql).assert_success().parse_json()
    };
    let answer = run_query(&[]);
    assert_eq!(answer["rows"], json!([["F", 4, 2], ["M", 2, 1], [null, 2, 2]]));
    assert_eq!(answer["excluded"][0]["reason"], "missing_attribute", "{answer}");
    assert_eq!(answer["patients"]["unkeyed_rows"], 1);
    assert!(answer["patients"]["note"].as_str().unwrap().contains("counted at each site"));
    let masked = run_query(&["--min-cell-count", "3"]);
    assert!(masked["rows"][0][1].as_u64().is_none(), "4 records of 2 patients: {masked}");
    assert_eq!(masked["patients"]["unkeyed_rows"], Value::Null);
}

/// Of the two women, one has all three values of `days_supply`, and two diagnoses.
fn check_masking_of_one_patient(clinic: &Clinic) {
    let women = "FROM records WHERE owner_id = 1 AND sex = 'F'";
    let query_row = |sql: String| {
        let output = clinic.0.run_query(&["--min-cell-count", "2"], &sql);
        output.assert_success().parse_json()["rows"][0].clone()
    };
    let aggregates = "COUNT(days_supply), SUM(days_supply), MAX(days_supply)";
    assert_eq!(
        query_row(format!("SELECT COUNT(DISTINCT patient_id), {aggregates} {women}")),
        json!([2, null, null, null])
    );
    let pairs = format!("SELECT DISTINCT patient_id, diagnosis_code {women}");
    let count_pairs = |condition| query_row(format!("SELECT COUNT(*) FROM ({pairs}{condition}) t"));
    assert_eq!(count_pairs(""), json!([3]));
    assert_eq!(count_pairs(" AND days_supply = 30"), json!([null]));
}

fn check_cohort_permission(clinic: &Clinic) {
    let refusal = clinic.0.run_query(&[], COHORT_SQL);
    assert!(
        refusal.exit_code != Some(0) && format!("{refusal:?}").contains("refused"),
        "{refusal:?}"
    );
    clinic.0.allow_cohorts("clinic");
    assert_eq!(clinic.0.query_rows(COHORT_SQL), json!([[1]]));
    wait_until("the cohort's subquery is logged", || {
        clinic.run_command("queries").stdout.contains("A10")
    });
}

#[test]
#[should_panic(expected = "known issue: a cohort of one shows the months of a code")]
fn known_issue_cohort_hides_the_months_of_one_code() {
    let clinic = Clinic::start();
    clinic.run_command("announce patient_id").assert_success();
    let rows = "patient_id,diagnosis_code,service_date\nQX-1,Q87.4,2025-01-09\n\
        QX-1,F20.0,2025-03-12\nQX-2,F20.0,2025-07-30\n";
    clinic.assert_load("", rows, "loaded 3 rows");
    clinic.0.allow_cohorts("clinic");
    let sql = "SELECT DATE_TRUNC('month', service_date), COUNT(*) FROM records
        WHERE owner_id = 1 AND diagnosis_code LIKE 'F20%'
        AND patient_id IN (SELECT patient_id FROM records WHERE diagnosis_code LIKE 'Q87%')
        GROUP BY 1";
    assert!(
        !clinic.0.run_query(&[], sql).stdout.contains("2025-03"),
        "known issue: a cohort of one shows the months of a code"
    );
}

#[test]
fn opt_out_holds_in_any_spelling_until_it_is_lifted() {
    let clinic = Clinic::start();
    clinic.run_command("announce patient_id").assert_success();
    let format_rows =
        |identifiers: &[&str]| format!("patient_id,sex\n{},F\n", identifiers.join(",F\n"));
    let replace = |day| format!("--mode replace --as-of 2026-02-0{day}");
    let export = format_rows(&["9990000018", "a0B5aA", "Patient/qz30417"]);
    clinic.assert_load(&replace(1), &export, "loaded 3 rows");

    let opt_out = "--mode delete --by-patient";
    for (identifier, cause) in
        [("999 000 0018", "punctuation"), ("qz30417", "FHIR"), ("a0B5aa", "only in case")]
    {
        for flags in [opt_out, "--source labs"] {
            let output = clinic.ingest_text(flags, &format_rows(&["7", identifier]));
            output.assert_failure(2, cause);
            assert!(output.stderr.contains("line 3: ") && !output.stderr.contains(identifier));
        }
    }
    let list = format_rows(&["09990000018", "A0B5AA"]);
    let refusal = clinic.ingest_text(opt_out, &list);
    let code = refusal.stderr.split_whitespace().next_back().unwrap();
    clinic.assert_load(&format!("{opt_out} --confirm {code}"), &list, "2 patients opted out");
    clinic.assert_load(&replace(2), &export, "2 rows of opted-out patients omitted");
    assert_eq!(clinic.0.query_rows(PATIENTS_SQL), json!([[1, 1]]));

    clinic.assert_load("--lift-opt-outs", &format_rows(&["9990000018"]), "1 opt-outs lifted");
    clinic.assert_load(&replace(3), &export, "1 rows of opted-out patients omitted");
    assert_eq!(clinic.0.query_rows(PATIENTS_SQL), json!([[2, 2]]));

    for content in [
        "patient_id,sex,age\nQX,F,1\nQX-4417 Total,,1\nQY,F,2\n",
        "patient_id,sex,age\nQX,F,1\n,Total for 4417,1\nQY,F,2\n",
        "4417,F,1\n5820,F,2\n",
    ] {
        let output = clinic.ingest_text("--source labs", content);
        let (_, message) = output.assert_exit_code(2).stderr.split_once("rows.csv").unwrap();
        assert!(!message.contains("4417"), "{message}");
    }
}

#[test]
fn delete_uses_the_version_column_of_a_mapping_if_its_file_has_it() {
    let clinic = Clinic::start();
    let path = clinic.0.get_path("mapping.toml");
    fs::write(&path, "mode = 'upsert'\nid_columns = ['id']\nversion_columns = ['v']\n").unwrap();
    let content = "id,v,age\n1,5,40\n2,5,41\n3,5,42\n";
    clinic.assert_load(&format!("--mapping {path}"), content, "loaded 3 rows");
    let flags = format!("--mapping {path} --mode delete --as-of 2026-02-01");
    for (content, expected) in [
        ("id,v\n1,3\n", "1 superseded"),
        ("{\"id\": 1, \"v\": 4}\n", "1 superseded"),
        ("id,v\n1,5\n", "1 retracted"),
        ("id\n2\n", "1 retracted"),
        ("{\"id\": 3}\n", "1 retracted"),
    ] {
        clinic.assert_load(&flags, content, expected);
    }
}
