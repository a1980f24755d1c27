//! A standalone owner: ingest, announcements, status, audit, the query log and recovery.

mod inputs;
mod modes;
mod patients;
mod watch;

use std::fs;

use serde_json::json;
use vfq_owner::OwnerConfig;

use crate::harness::{Output, TestCluster, run_vfq, wait_until};

pub const TOTALS_SQL: &str =
    "SELECT COUNT(*), SUM(dispense_amount) FROM records WHERE owner_id = 1";
const FIRST_FILE: &str = "patient_name,sex,dispense_amount\nAda,F,10.50\nBob,M,-0.25\n";
const SECOND_FILE: &str = "sex,dispense_amount\nF,100\n";

/// A cluster whose owner 1 is the standalone process `clinic`.
pub struct Clinic(pub TestCluster);

impl Clinic {
    pub fn start() -> Self {
        let cluster = TestCluster::start("--owners 1 --registry-nodes 1 --no-audit");
        cluster.run_cluster_command("add-owner clinic").assert_success();
        Self(cluster)
    }

    /// Runs `vfq owner` with the space-separated `arguments` and `--config`.
    pub fn run_command(&self, arguments: &str) -> Output {
        let config = self.0.get_path("clinic.toml");
        run_vfq(
            ["owner"].into_iter().chain(arguments.split_whitespace()).chain(["--config", &config]),
        )
    }

    pub fn ingest_text(&self, flags: &str, content: &str) -> Output {
        let path = self.0.get_path("rows.csv");
        fs::write(&path, content).unwrap();
        self.run_command(&format!("ingest {flags} {path}"))
    }

    pub fn kill_process(&self) {
        self.0.open_directory().kill_processes(&["clinic"]).unwrap();
    }

    pub fn start_process(&self) {
        self.0.run_cluster_command("start clinic").assert_success();
        wait_until("the owner answers", || self.0.run_query(&[], TOTALS_SQL).exit_code == Some(0));
    }

    pub fn delete_data(&self) {
        let config = OwnerConfig::read(self.0.get_path("clinic.toml").as_ref()).unwrap();
        fs::remove_dir_all(config.data_directory).unwrap();
    }
}

#[test]
fn loads_each_file_once_whether_or_not_the_owner_runs() {
    let clinic = Clinic::start();
    assert!(clinic.ingest_text("", FIRST_FILE).assert_success().stdout.contains("loaded 2 rows"));
    assert_eq!(clinic.0.query_rows(TOTALS_SQL), json!([[2, "10.25"]]));
    let bad_file = format!("sex,age\n{}F,old\n", "M,40\n".repeat(70_000));
    clinic.ingest_text("", &bad_file).assert_failure(2, "line 70002");
    assert_eq!(clinic.run_command("status --format json").parse_json()["stored_row_count"], 2);

    clinic.kill_process();
    clinic.run_command("status").assert_failure(5, "no owner is running");
    assert!(clinic.ingest_text("", FIRST_FILE).assert_success().stdout.contains("already loaded"));
    clinic.ingest_text("", SECOND_FILE).assert_success();
    clinic.ingest_text("--load-id again", SECOND_FILE).assert_success();
    clinic.ingest_text("--load-id again", "sex\nU\n").assert_failure(2, "had other rows");
    clinic.ingest_text("--source south", SECOND_FILE).assert_failure(2, "in the source \"\"");
    let reused = clinic.ingest_text("--load-id again", SECOND_FILE);
    assert!(reused.assert_success().stdout.starts_with("--load-id \"again\" was already loaded"));
    clinic.run_command("audit").assert_success();
    clinic.start_process();
    assert_eq!(clinic.0.query_rows(TOTALS_SQL), json!([[4, "210.25"]]));
    wait_until("the query is logged", || {
        let log = clinic.run_command("queries --analyst analyst --since 2020-01-01").stdout;
        log.contains(",analyst,") && log.contains("SUM(dispense_amount)")
    });
}

#[test]
fn announced_attribute_can_be_loaded_and_queried() {
    let clinic = Clinic::start();
    let (flags, content) = ("--map base_excess=BE", "BE|sex\n-2.5|F\n1|M\n");
    clinic.ingest_text(flags, content).assert_failure(2, "base_excess");
    let announce = |flags| clinic.run_command(&format!("announce base_excess --type {flags}"));
    announce("decimal --scale 1 --min 0.25").assert_failure(2, "more than 1 fractional digits");
    announce("date --min 3").assert_failure(2, "--min does not apply");
    announce("decimal --scale 1 --min -30 --max 30.5 --unit mmol/l").assert_success();
    announce("integer").assert_failure(2, "decimal from -30.0 to 30.5, in mmol/l");

    clinic.ingest_text(flags, content).assert_success();
    let sql = "SELECT SUM(base_excess) FROM records WHERE owner_id = 1";
    assert_eq!(clinic.0.query_rows(sql), json!([["-1.5"]]));
}

#[test]
fn owner_without_its_rows_needs_a_reload_or_a_reset() {
    let clinic = Clinic::start();
    for content in [FIRST_FILE, SECOND_FILE] {
        clinic.ingest_text("", content).assert_success();
    }
    clinic.kill_process();
    clinic.delete_data();
    clinic.ingest_text("", FIRST_FILE).assert_failure(5, "committed rows 2..3 of 3 are missing");
    clinic.run_command("audit").assert_failure(4, "failed the audit");
    clinic.ingest_text("", SECOND_FILE).assert_success();
    clinic.run_command("audit").assert_success();

    clinic.delete_data();
    clinic.ingest_text("", SECOND_FILE).assert_exit_code(5);
    let reset_owner =
        |file_name| run_vfq(["owner", "reset", "1", "--config", &clinic.0.get_path(file_name)]);
    reset_owner("analyst.toml").assert_failure(1, "not authorized");
    reset_owner("steward.toml").assert_success();
    clinic.start_process();
    assert_eq!(clinic.0.query_rows(TOTALS_SQL), json!([[1, "100.00"]]));
}

#[test]
fn restart_of_the_owner_fails_no_load() {
    let clinic = Clinic::start();
    let directory = clinic.0.open_directory();
    clinic.run_command("run").assert_failure(1, "another owner process");
    // The load begins before the stop, between the stop and the start, or around the start.
    for (index, (stops_first, delay_ms)) in
        [(false, 30), (false, 120), (true, 120), (true, 0)].into_iter().enumerate()
    {
        if stops_first {
            directory.stop_processes(&["clinic"]).unwrap();
        }
        std::thread::scope(|scope| {
            let load = scope.spawn(|| clinic.ingest_text("", &format!("age\n{index}\n")));
            std::thread::sleep(std::time::Duration::from_millis(delay_ms));
            directory.stop_processes(&["clinic"]).unwrap();
            clinic.start_process();
            load.join().unwrap().assert_success();
        });
        assert_eq!(clinic.0.query_rows(TOTALS_SQL), json!([[index + 1, null]]));
    }
}
