//! Loads of repeated, re-exported, piped and watched files count each record once.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Child, Command, Stdio};

use crate::harness::{run_vfq, wait_until};
use crate::owner::{Clinic, TOTALS_SQL};

/// A command that is killed when its test ends.
struct BackgroundCommand(Child);

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

impl Clinic {
    /// Starts `vfq owner` with the space-separated `arguments` in the cluster's directory. Its
    /// standard error goes to `command.log`.
    fn spawn_command(&self, arguments: &str) -> BackgroundCommand {
        let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
        command.arg("owner").args(arguments.split_whitespace()).args(["--config", "clinic.toml"]);
        command.stdin(Stdio::piped()).stdout(Stdio::null());
        command.stderr(File::create(self.0.get_path("command.log")).unwrap());
        BackgroundCommand(command.current_dir(self.0.get_path("")).spawn().unwrap())
    }

    fn wait_for_log(&self, expected_text: &str) {
        let path = self.0.get_path("command.log");
        wait_until(expected_text, || fs::read_to_string(&path).unwrap().contains(expected_text));
    }

    fn write_file(&self, name: &str, content: &str) -> String {
        let path = self.0.get_path(name);
        fs::write(&path, content).unwrap();
        path
    }

    #[track_caller]
    fn assert_load(&self, name: &str, content: &str, expected_text: &str) {
        let output = self.run_command(&format!("ingest {}", self.write_file(name, content)));
        assert!(output.assert_success().stdout.contains(expected_text), "{output:?}");
    }

    /// Asserts that the owner answers with exactly the visits numbered `0..visit_count`.
    #[track_caller]
    fn assert_visits(&self, visit_count: u64) {
        let sum = format!("{}.00", (0..visit_count).sum::<u64>());
        assert_eq!(self.0.query_rows(TOTALS_SQL), serde_json::json!([[visit_count, sum]]));
    }
}

fn format_csv(visits: impl IntoIterator<Item = u64>) -> String {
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
fn repeated_rows_count_once_in_any_format_order_and_file() {
    let clinic = Clinic::start();
    clinic.assert_load("a.csv", &format_csv(0..100), "loaded 100 rows");
    clinic.assert_load("b.jsonl", &format_json_lines(0..100), "nothing was added");
    clinic.assert_load("c.csv", &format_csv(0..101), "loaded 1 rows");
    clinic.assert_load("d.csv", &format_csv(101..300), "loaded 199 rows");
    for (content, expected_text) in [
        (format_csv((0..50).rev()), "nothing was added"),
        (format_csv(250..400), "skipped 50 rows"),
    ] {
        clinic.ingest_text("", &content).assert_failure(2, "50 of its rows, from line 2 on");
        let output = clinic.ingest_text("--repeated-rows skip", &content);
        assert!(output.assert_success().stdout.contains(expected_text), "{output:?}");
    }
    for (content, exit_code, expected_text) in [
        (format_csv(250..500), 0, ""),
        ("dispense_amount\n46".into(), 2, "it ends inside a line"),
        ("dispense_amount,key\n46,{8B86}".into(), 2, "it ends inside a line"),
        (format_json_lines(250..500).trim_end().into(), 0, ""),
        ("dispense_amount\nmuch\n".into(), 2, "line 2"),
    ] {
        let mut command = clinic.spawn_command("ingest -");
        command.0.stdin.take().unwrap().write_all(content.as_bytes()).unwrap();
        assert_eq!(command.0.wait().unwrap().code(), Some(exit_code));
        clinic.wait_for_log(expected_text);
    }
    clinic.assert_visits(500);
    let loads = clinic.run_command("loads").stdout;
    assert!(
        loads.contains("\n100,1,/")
            && loads.ends_with("400,100,standard input\n500,0,standard input\n"),
        "{loads}"
    );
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
    // The index of the lost rows remains.
    clinic.kill_process();
    fs::remove_file(clinic.0.get_path("data/clinic/rows")).unwrap();
    for (rows, exit_code) in files.into_iter().zip([5, 5, 0]) {
        ingest_claims(rows).assert_exit_code(exit_code);
        ingest_claims(rows).assert_exit_code(exit_code);
    }
    clinic.start_process();
    assert!(ingest_claims("K5,F").assert_success().stdout.contains("nothing was added"));
    ingest_claims("K6,F\nK5,M").assert_failure(2, "stored records with other values");
    ingest_claims("K6,F\nK6,F").assert_failure(2, "line 3 has the same");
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
        ("--map dispense_amount=paid", "already loaded without [\"dispense_amount\"]"),
        ("--map dispense_amount=payed", "there is no column"),
        ("--date-order month-first", "options that gave other values"),
    ] {
        clinic.ingest_text(flags, content).assert_failure(2, expected_text);
    }
    for flags in ["", "--map age=age", "--date-order month-first --changed-rows skip"] {
        assert!(
            clinic.ingest_text(flags, content).assert_success().stdout.contains("already loaded")
        );
    }
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id = 1 AND service_date >= '2026-02-01'";
    assert_eq!(clinic.0.query_rows(sql)[0][0], 2);
}

#[test]
fn wrong_file_is_taken_back_only_by_a_logged_reset_and_a_reload() {
    let clinic = Clinic::start();
    let [first_file, right_file, wrong_file] = [0..10, 10..20, 110..120].map(format_csv);
    clinic.ingest_text("", &first_file).assert_success();
    clinic.ingest_text("", &wrong_file).assert_success();

    // The owner cannot replace the rows by itself.
    clinic.kill_process();
    clinic.delete_data();
    clinic.ingest_text("", &first_file).assert_failure(5, "are missing");
    clinic.ingest_text("", &right_file).assert_failure(2, "differ from the committed ones");

    clinic.delete_data();
    let output = run_vfq(["owner", "reset", "1", "--config", &clinic.0.get_path("steward.toml")]);
    assert!(output.assert_success().stdout.contains("reset owner 1 at log index"), "{output:?}");
    clinic.start_process();
    clinic.ingest_text("", &first_file).assert_success();
    clinic.ingest_text("", &right_file).assert_success();
    clinic.assert_visits(20);
    clinic.run_command("audit").assert_success();
}

#[test]
fn growing_export_survives_crashes_and_restores_a_lost_directory() {
    let clinic = Clinic::start();
    let rows_path = clinic.0.get_path("data/clinic/rows");
    let read_size = || fs::metadata(&rows_path).map_or(0, |metadata| metadata.len());
    for (index, visit_count) in [150_000, 300_000].into_iter().enumerate() {
        let (previous_size, path) =
            (read_size(), clinic.write_file("all.csv", &format_csv(0..visit_count)));
        let command = clinic.spawn_command(&format!("ingest {path}"));
        wait_until("the load has written rows", || read_size() > previous_size);
        if index == 1 {
            clinic.kill_process();
        }
        drop(command);
        clinic.assert_load(
            "all.jsonl",
            &format_json_lines(0..visit_count),
            &format!("with {visit_count} rows"),
        );
    }
    clinic.delete_data();
    clinic.run_command(&format!("ingest {}", clinic.0.get_path("all.csv"))).assert_success();
    clinic.start_process();
    clinic.assert_visits(300_000);
}

#[test]
fn watched_directory_loads_each_record_once_with_a_saved_mapping() {
    let clinic = Clinic::start();
    let format_export =
        |visits| format_csv(visits).replace("dispense_amount", "Paid").replace(',', ";");
    let flags = format!(
        "--map dispense_amount=paid --delimiter ; --save-mapping {}",
        clinic.0.get_path("map.toml")
    );
    clinic.ingest_text(&flags, &format_export(0..20)).assert_success();
    fs::create_dir(clinic.0.get_path("inbox")).unwrap();
    let arguments = "watch --mapping map.toml --debounce 0 inbox";
    let watcher = clinic.spawn_command(arguments);

    let growing_export = format_export(40..160);
    clinic.write_file("inbox/stalled.csv", &growing_export[..growing_export.len() - 2]);
    clinic.write_file("inbox/upload.csv.part", &format_export(160..200));
    clinic.write_file("inbox/bad.csv", "Paid\nmuch\n");
    clinic.write_file("inbox/a.csv", &format_export(20..40));
    clinic.wait_for_log("nothing was loaded from inbox/bad.csv: line 2");
    clinic.wait_for_log("with 40 rows");
    clinic.assert_visits(40);

    clinic.write_file("inbox/stalled.csv", &growing_export);
    for (old_name, new_name) in
        [("inbox/upload.csv.part", "inbox/upload.csv"), ("inbox/a.csv", "inbox/b.csv")]
    {
        fs::rename(clinic.0.get_path(old_name), clinic.0.get_path(new_name)).unwrap();
    }
    clinic.wait_for_log("with 200 rows");
    clinic.wait_for_log("inbox/b.csv was already loaded");

    drop(watcher);
    clinic.kill_process();
    clinic.write_file("inbox/upload.csv", &format_export(160..230));
    clinic.write_file("inbox/bad.csv", &format_export(230..250));
    let _watcher = clinic.spawn_command(arguments);
    clinic.wait_for_log("the owner is not ready");
    clinic.start_process();
    clinic.wait_for_log("with 250 rows");
    clinic.assert_visits(250);
}

#[test]
fn watched_directory_uses_a_changed_mapping_only_after_the_debounce() {
    let clinic = Clinic::start();
    fs::create_dir(clinic.0.get_path("inbox")).unwrap();
    clinic.write_file("inbox/a.csv", "years\n40\n");
    let mapping_path = clinic.write_file("map.toml", "");
    let _watcher = clinic.spawn_command("watch --mapping map.toml --debounce 3 inbox");
    clinic.wait_for_log("nothing was loaded");
    let new_path = clinic.write_file("map.part", "[columns]\nage = \"years\"\n");
    let change_time = std::time::Instant::now();
    fs::rename(new_path, mapping_path).unwrap();
    clinic.wait_for_log("loaded 1 rows");
    assert!(change_time.elapsed().as_secs() >= 3, "{:?}", change_time.elapsed());
}

/// Returns the exit code of a pipe with a new `--time-zone`, which has a stored row and then
/// `wide_row_count` rows of 512 KiB.
fn pipe_with_new_time_zone(clinic: &Clinic, wide_row_count: usize) -> Option<i32> {
    let (header, row) = ("service_date,age,note\n", "2025-02-01T00:30:00Z,7,a\n");
    clinic.assert_load("a.csv", &format!("{header}2025-01-01T00:30:00Z,6,a\n{row}"), "loaded 2");
    let wide_rows =
        format!("2025-03-01T00:30:00Z,8,{}\n", "a".repeat(512 << 10)).repeat(wide_row_count);
    let mut command = clinic.spawn_command("ingest --time-zone America/Los_Angeles -");
    command
        .0
        .stdin
        .take()
        .unwrap()
        .write_all([header, row, &wide_rows].concat().as_bytes())
        .unwrap();
    command.0.wait().unwrap().code()
}

#[test]
fn pipe_is_compared_under_the_time_zone_of_an_earlier_load() {
    let clinic = Clinic::start();
    assert_eq!(pipe_with_new_time_zone(&clinic, 1), Some(2));
    clinic.wait_for_log("--changed-rows skip");
}

#[test]
fn large_pipe_is_compared_under_the_options_of_an_earlier_load() {
    let clinic = Clinic::start();
    assert_eq!(pipe_with_new_time_zone(&clinic, 128), Some(2));
    clinic.wait_for_log("--changed-rows skip");
}

#[test]
fn load_id_does_not_override_a_saved_action() {
    let clinic = Clinic::start();
    clinic.assert_load("a.csv", &format_csv(0..10), "loaded 10 rows");
    let mapping = clinic.write_file("mapping.toml", "repeated_rows = \"skip-identical\"");
    let (flags, content) = (format!("--load-id second --mapping {mapping}"), format_csv(5..15));
    clinic.ingest_text(&flags, &content).assert_failure(2, "pass --repeated-rows");
    clinic
        .ingest_text(&format!("{flags} --repeated-rows skip-identical"), &content)
        .assert_success();
    clinic.assert_visits(15);
}
