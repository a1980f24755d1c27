//! Pins and studies with overdue owners, and with certifiers that leave.

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::json;

use super::{FALSE_SQL, SEX_SQL};
use crate::harness::{Output, TestCluster, wait_until};

const FLAGS: &str = "--owners 3 --registry-nodes 1 --certifiers 3 --no-audit";
const COUNT_SQL: &str = "SELECT COUNT(*) FROM records";

impl TestCluster {
    /// Adds the owner `clinic` with one row, and creates the pin `paper`.
    fn add_clinic_and_pin(&self) {
        self.run_cluster_command("add-owner clinic").assert_success();
        fs::write(self.get_path("rows.csv"), "age\n40\n").unwrap();
        self.run_command("owner ingest --config DIR/clinic.toml DIR/rows.csv").assert_success();
        self.run_command("pin create --config DIR/steward.toml paper").assert_success();
    }

    fn wait_for_overdue_owner(&self) {
        wait_until("an owner is overdue", || {
            self.run_command("owners --config DIR/analyst.toml").stdout.contains("overdue")
        });
    }

    /// Runs `during` while a study of `sql` at `paper` writes to the cluster's directory.
    fn run_study(&self, sql: &str, during: impl FnOnce()) -> Output {
        fs::write(self.get_path("study.sql"), sql).unwrap();
        let arguments =
            "study --config analyst.toml --pin paper --min-coverage 0.5 --output . study.sql";
        let mut study = Command::new(env!("CARGO_BIN_EXE_vfq"));
        study.args(arguments.split(' ')).current_dir(self.get_path(""));
        let study = study.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        during();
        study.wait_with_output().unwrap().into()
    }
}

#[test]
fn outage_that_makes_an_owner_overdue_changes_no_pin() {
    let cluster = TestCluster::start(&format!("{FLAGS} --period 2"));
    cluster.add_clinic_and_pin();
    let query_pin = |name: &str, timeout: &str| {
        cluster.run_query(&["--pin", name, "--min-coverage=0.5", "--timeout", timeout], COUNT_SQL)
    };
    let expected = query_pin("paper", "100").assert_success().parse_json();
    cluster.open_directory().kill_processes(&["clinic"]).unwrap();
    cluster.wait_for_overdue_owner();
    cluster.run_command("pin create --config DIR/steward.toml later").assert_success();
    for name in ["paper", "later"] {
        wait_until("the query names the clinic and the remedy", || {
            let output = query_pin(name, "3");
            let message = &output.assert_exit_code(5).stderr;
            message.contains(": 3 (") && message.contains("vfq steward revoke")
        });
    }

    let restart = || _ = cluster.run_cluster_command("start clinic").assert_success();
    cluster.run_study(COUNT_SQL, restart).assert_success();
    for output in [cluster.verify_file("study.vfq"), query_pin("later", "100")] {
        let report = output.assert_success().parse_json();
        assert_eq!((&report["rows"], &report["excluded"]), (&expected["rows"], &json!([])));
    }
}

#[test]
fn row_proof_replaces_the_attestations_of_an_overdue_owner_or_suspends_it() {
    let period = Duration::from_secs(10);
    let flags = format!("{FLAGS} --period {} --false-rows 1:1", period.as_secs());
    let cluster = TestCluster::start(&flags);
    cluster.run_command("pin create --config DIR/steward.toml paper").assert_success();
    let flags = ["--pin=paper", "--min-coverage=0.5"];
    // The true result shares a period with a false one, so the owner cannot certify it.
    wait_until("three queries take less than a period", || {
        let start = Instant::now();
        for (name, sql) in
            [("false.vfq", FALSE_SQL), ("true.vfq", SEX_SQL), ("false.vfq", FALSE_SQL)]
        {
            cluster.save_pending(name, &flags, sql).assert_success();
        }
        start.elapsed() < period
    });
    let pending = cluster.verify_file("true.vfq").assert_success().parse_json();
    fs::copy(cluster.get_path("false.vfq"), cluster.get_path("pending.vfq")).unwrap();
    cluster.wait_for_overdue_owner();

    let certified = cluster.finalize_file("true.vfq", 100).assert_success().parse_json();
    assert_eq!((&certified["rows"], &certified["excluded"]), (&pending["rows"], &json!([])));
    let included = certified["included"].as_array().unwrap();
    assert!(included.iter().map(|owner| &owner["proved"]).eq([false, true, false]), "{certified}");
    assert_eq!(cluster.list_reference_levels("true.vfq"), ["certified"]);

    // The study continues from the pending file with the false count.
    cluster.run_study(FALSE_SQL, || ()).assert_success();
    let report = cluster.verify_file("study.vfq").assert_success().parse_json();
    assert_eq!((&report["rows"], &report["assurance"]), (&json!([[0]]), &json!("certified")));
    assert_eq!(report["excluded"][0]["reason"], "suspended");
}

#[test]
fn study_has_the_row_proofs_of_a_committed_answer_if_its_certifiers_leave() {
    let cluster = TestCluster::start(&format!("{FLAGS} --false-rows 0:500"));
    cluster.run_cluster_command("add-owner pharmacy").assert_success();
    cluster.add_clinic_and_pin();
    cluster.open_directory().kill_processes(&["clinic"]).unwrap();
    let output = cluster.run_study(FALSE_SQL, || {
        wait_until("the study waits for the clinic", || {
            cluster.run_command("owner queries --config DIR/pharmacy.toml").stdout.contains("A00")
        });
        cluster
            .run_command("steward revoke --config DIR/steward.toml certifier-2")
            .assert_success();
        cluster.run_cluster_command("start clinic").assert_success();
    });
    output.assert_success();
    let report = cluster.verify_file("study.vfq").assert_success().parse_json();
    assert_eq!(
        (&report["rows"], &report["excluded"][0]["reason"]),
        (&json!([[0]]), &json!("suspended"))
    );
}
