//! Repeated, piped and interrupted loads count each record once.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::harness::wait_until;
use crate::owner::{Clinic, TOTALS_SQL};

/// A command that is killed when its test ends.
pub struct BackgroundCommand(Child);

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

impl Clinic {
    /// Starts `vfq owner` with the space-separated `arguments` in the cluster's directory. Its
    /// standard error goes to `command.log`.
    pub fn spawn_command(&self, arguments: &str) -> BackgroundCommand {
        let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
        command.arg("owner").args(arguments.split_whitespace()).args(["--config", "clinic.toml"]);
        command.stdin(Stdio::piped()).stdout(Stdio::null());
        command.stderr(File::create(self.0.get_path("command.log")).unwrap());
        BackgroundCommand(command.current_dir(self.0.get_path("")).spawn().unwrap())
    }

    pub fn wait_for_log(&self, expected_text: &str) {
        let path = self.0.get_path("command.log");
        wait_until(expected_text, || fs::read_to_string(&path).unwrap().contains(expected_text));
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) -> String {
        let path = self.0.get_path(name);
        fs::create_dir_all(Path::new(&path).parent().unwrap()).unwrap();
        fs::write(&path, content).unwrap();
        path
    }

    /// Runs `vfq owner` with `arguments`, and asserts that it succeeds and prints `expected_text`.
    #[track_caller]
    pub fn assert_output(&self, arguments: &str, expected_text: &str) {
        let output = self.run_command(arguments);
        assert!(output.assert_success().stdout.contains(expected_text), "{output:?}");
    }

    #[track_caller]
    pub fn assert_load(&self, flags: &str, content: &str, expected_text: &str) {
        let path = self.write_file("rows.csv", content);
        self.assert_output(&format!("ingest {flags} {path}"), expected_text);
    }

    /// Asserts that the owner answers with exactly the visits numbered `0..visit_count`.
    #[track_caller]
    pub fn assert_visits(&self, visit_count: u64) {
        let sum = format!("{}.00", (0..visit_count).sum::<u64>());
        assert_eq!(self.0.query_rows(TOTALS_SQL), serde_json::json!([[visit_count, sum]]));
    }
}

pub fn format_csv(visits: impl IntoIterator<Item = u64>) -> String {
    let rows = visits.into_iter().map(|visit| format!("Secret Name,{},{visit}\n", visit % 100));
    format!("patient,age,dispense_amount\n{}", String::from_iter(rows))
}

fn format_json_lines(visits: impl IntoIterator<Item = u64>) -> String {
    let format_visit = |visit| {
        format!(
            "{{\"patient\": \"Secret Name\", \"dispense_amount\": {visit}.0, \"age\": {}}}\n",
            visit % 100
        )
    };
    visits.into_iter().map(format_visit).collect()
}

#[test]
fn pipe_is_loaded_only_if_it_is_complete_and_valid() {
    let clinic = Clinic::start();
    for (content, exit_code, expected_text) in [
        (format_csv(0..100), 0, ""),
        ("dispense_amount\n46".into(), 2, "it ends inside a line"),
        ("dispense_amount,key\n46,{8B86}".into(), 2, "it ends inside a line"),
        (format_json_lines(100..200).trim_end().into(), 0, ""),
        ("dispense_amount\nmuch\n".into(), 2, "line 2"),
        (format_csv(0..100), 0, ""),
        (format_csv(50..250), 2, "Pass --mode"),
    ] {
        let mut command = clinic.spawn_command("ingest -");
        command.0.stdin.take().unwrap().write_all(content.as_bytes()).unwrap();
        assert_eq!(command.0.wait().unwrap().code(), Some(exit_code));
        clinic.wait_for_log(expected_text);
    }
    clinic.assert_visits(200);
    clinic.assert_output("loads", "\n100,100,standard input,2,,append,0,,stored\n");
    clinic.run_command("ingest /dev/zero").assert_failure(2, "the row exceeds");
    let rows = fs::read(clinic.0.get_path("data/clinic/rows")).unwrap();
    assert!(!String::from_utf8_lossy(&rows).contains("Secret"));
}

#[test]
fn key_tells_repeated_records_from_equal_ones_also_after_a_reload() {
    let clinic = Clinic::start();
    let ingest_claims =
        |rows| clinic.ingest_text("--id-column claim_id", &format!("claim_id,sex\n{rows}\n"));
    let files = ["K1,F\nK2,F\nK3,M", "K4,F", "K5,F\nK2,F"];
    files.into_iter().for_each(|rows| _ = ingest_claims(rows).assert_success());
    clinic.kill_process();
    fs::remove_file(clinic.0.get_path("data/clinic/rows")).unwrap();
    for (rows, exit_code) in files.into_iter().zip([5, 5, 0]) {
        ingest_claims(rows).assert_exit_code(exit_code);
        ingest_claims(rows).assert_exit_code(exit_code);
    }
    clinic.start_process();
    assert!(ingest_claims("K5,F").assert_success().stdout.contains("nothing was added"));
    ingest_claims("K6,F\nK5,M").assert_failure(2, "line 3: 1 keys are stored with other values");
    ingest_claims("K6,F\nK6,M").assert_failure(2, "line 2 and line 3: two records");
    assert_eq!(clinic.0.query_rows(TOTALS_SQL)[0][0], 5);
}

#[test]
fn same_bytes_are_refused_if_other_options_give_values_that_were_not_stored() {
    let (clinic, content) = (Clinic::start(), "service_date,paid,age\n01/02/2026,5,40\n");
    let mapping = clinic.0.get_path("map.toml");
    let first_file = content.replace("01/", "27/");
    clinic.ingest_text(&format!("--save-mapping {mapping}"), &first_file).assert_success();
    clinic.ingest_text(&format!("--mapping {mapping}"), content).assert_success();
    for (flags, expected_text) in [
        ("--map dispense_amount=paid", "options that gave other values"),
        ("--map dispense_amount=payed", "there is no column"),
        ("--date-order month-first", "options that gave other values"),
    ] {
        clinic.ingest_text(flags, content).assert_failure(2, expected_text);
    }
    for flags in ["", "--date-order day-first"] {
        assert!(
            clinic.ingest_text(flags, content).assert_success().stdout.contains("already loaded")
        );
    }
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id = 1 AND service_date >= '2026-02-01'";
    assert_eq!(clinic.0.query_rows(sql)[0][0], 2);
}

#[test]
fn growing_export_survives_crashes_of_the_command_and_of_the_owner() {
    let clinic = Clinic::start();
    for (index, visit_count) in [150_000, 300_000, 450_000].into_iter().enumerate() {
        let flags = format!("--mode replace --as-of 2026-01-0{}", index + 1);
        let path = clinic.write_file("all.csv", format_csv(0..visit_count));
        let rows_path = clinic.0.get_path("data/clinic/rows");
        let read_size = || fs::metadata(&rows_path).map_or(0, |metadata| metadata.len());
        let previous_size = read_size();
        let command = clinic.spawn_command(&format!("ingest {flags} {path}"));
        wait_until("the load has written rows", || read_size() > previous_size);
        if index == 1 {
            clinic.kill_process();
        }
        drop(command);
        clinic.assert_load(
            &flags,
            &format_json_lines(0..visit_count),
            &format!("with {visit_count} rows"),
        );
    }
    clinic.start_process();
    clinic.assert_visits(450_000);
}

#[test]
fn partitioned_directory_is_one_atomic_load() {
    let clinic = Clinic::start();
    let format_path = |day| format!("fills/service_date=2025-03-0{day}/part-0");
    let [first_path, second_path] =
        [1, 2].map(|day| clinic.write_file(&format_path(day), "rx,age\n1,40\n"));
    clinic.write_file(&format_path(3), "rx,age\n1,40\n1,50\n");
    let arguments =
        format!("ingest --id-column rx --id-column service_date {}", clinic.0.get_path("fills"));
    clinic.run_command(&arguments).assert_failure(2, "03/part-0 and line 3 of");
    clinic.assert_output("status", "0 committed, 0 unpublished");
    for path in [&first_path, &second_path] {
        clinic.assert_output(
            &format!("ingest --id-column rx --id-column service_date {path}"),
            "loaded 1 rows",
        );
    }
    clinic.write_file(&format_path(3), "rx,age\n1,40\n");
    clinic.assert_output(&arguments, "(load 3, 2 unchanged)");
    let sql = "SELECT COUNT(*), MAX(service_date) FROM records WHERE owner_id = 1";
    assert_eq!(clinic.0.query_rows(sql), serde_json::json!([[3, "2025-03-03"]]));
}

#[test]
fn removed_flags_name_their_replacement() {
    for (flags, replacement) in [
        ("--repeated-rows keep", "--mode"),
        ("--changed-rows skip", "--mode upsert"),
        ("--uncertain-rows skip-6ebaa551", "--confirm"),
        ("--independent-source", "vfq owner assign"),
    ] {
        let arguments = format!("owner ingest --config clinic.toml {flags} rows.csv");
        let output = crate::harness::run_vfq(arguments.split(' '));
        output.assert_failure(2, "was removed");
        output.assert_failure(2, replacement);
    }
}
