//! Loads of repeated, re-exported, piped and watched files count each record once.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::process::{Child, Command, Stdio};

use chrono::NaiveDate;

use crate::harness::wait_until;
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
    let format_visit =
        |visit| format!("{{\"dispense_amount\": {visit}.0, \"age\": {}}}\n", visit % 100);
    visits.into_iter().map(format_visit).collect()
}

#[test]
fn repeated_rows_count_once_in_any_format_order_and_file() {
    let clinic = Clinic::start();
    clinic.assert_load("a.csv", &format_csv(0..100), "loaded 100 rows");
    clinic.assert_load("b.jsonl", &format_json_lines((0..100).rev()), "nothing was added");
    clinic.assert_load("c.csv", &format_csv(0..101), "loaded 1 rows");
    clinic.assert_load("d.csv", &format_csv((0..200).rev()), "skipped 101 rows that repeat");
    clinic.assert_load("e.csv", &format_csv(0..50), "nothing was added");
    clinic.assert_load("f.csv", &format_csv(200..300), "loaded 100 rows");
    clinic.assert_visits(300);

    let rolling_window = format_csv(250..400);
    clinic.ingest_text("", &rolling_window).assert_failure(2, "a corrected row would count twice");
    clinic.ingest_text("--repeated-rows skip", &rolling_window).assert_success();
    for content in [format_csv(0..500), format_json_lines(0..500)] {
        let mut command = clinic.spawn_command("ingest -");
        command.0.stdin.take().unwrap().write_all(content.as_bytes()).unwrap();
        assert!(command.0.wait().unwrap().success());
    }
    clinic.assert_visits(500);
    let loads = clinic.run_command("loads").stdout;
    assert!(loads.contains("\n100,1,/") && loads.ends_with("400,100,standard input\n"), "{loads}");
    let rows = fs::read(clinic.0.get_path("data/clinic/rows")).unwrap();
    assert!(!String::from_utf8_lossy(&rows).contains("Secret"));
}

#[test]
fn excerpts_unions_of_tiny_files_and_truncated_pipes_add_nothing() {
    let clinic = Clinic::start();
    for first_visit in (0..20).step_by(2) {
        let content = format_json_lines(first_visit..first_visit + 2);
        clinic.assert_load(&format!("{first_visit}.jsonl"), &content, "loaded 2 rows");
    }
    clinic.assert_load("union.csv", &format_csv(0..20), "nothing was added");
    clinic.assert_load("year.csv", &format_csv(20..10_000), "loaded 9980 rows");
    clinic.assert_load("month.csv", &format_csv(3_000..3_100), "nothing was added");
    clinic.assert_load(
        "narrow.csv",
        &format_csv(20..10_000).replace("age", "years"),
        "nothing was added",
    );
    let scattered_overlap = format_csv((5_000..15_000).step_by(7));
    clinic.ingest_text("", &scattered_overlap).assert_failure(2, "715 of its 1429 rows");

    let mut command = clinic.spawn_command("ingest -");
    command.0.stdin.take().unwrap().write_all(b"dispense_amount\n46").unwrap();
    assert_eq!(command.0.wait().unwrap().code(), Some(2));
    clinic.wait_for_log("it ends inside a line");
    clinic.assert_visits(10_000);
}

#[test]
fn export_that_repeats_two_dates_adds_the_others_even_with_a_new_column() {
    // Ten visits a day, ordered by patient.
    let format_export = |days: Range<u64>| {
        let visits = (0..10).flat_map(|patient| days.clone().map(move |day| day * 10 + patient));
        let rows = visits.map(|visit| {
            let date = NaiveDate::from_yo_opt(2025, visit as u32 / 10 + 1).unwrap();
            format!("{date},{},{visit}\n", visit % 10)
        });
        format!("service_date,age,dispense_amount\n{}", String::from_iter(rows))
    };
    let clinic = Clinic::start();
    clinic.assert_load("a.csv", &format_export(0..90).replace("age", "years"), "loaded 900 rows");
    for days in [88..180, 178..270] {
        clinic.assert_load("b.csv", &format_export(days), "skipped 20 rows");
    }
    clinic.assert_load("b.csv", &format_export(270..360), "loaded 900 rows");
    clinic.assert_visits(3_600);
}

#[test]
fn identifiers_tell_repeated_records_from_equal_ones_also_after_a_reload() {
    let clinic = Clinic::start();
    let files = [
        ("a.csv", "claim_id,sex\nSecret1,F\nSecret2,F\nSecret3,M\n", "loaded 3 rows"),
        ("b.csv", "claim_id,sex\nSecret4,F\n", "loaded 1 rows"),
        ("c.csv", "claim_id,sex\nSecret5,F\nSecret2,F\n", "and skipped 1 rows"),
    ];
    files.into_iter().for_each(|(name, content, text)| clinic.assert_load(name, content, text));
    clinic.kill_process();
    clinic.delete_data();
    for ((name, ..), exit_code) in files.into_iter().zip([5, 5, 0]) {
        clinic
            .run_command(&format!("ingest {}", clinic.0.get_path(name)))
            .assert_exit_code(exit_code);
    }
    clinic.start_process();
    clinic.assert_load("d.csv", "sex,claim_id\nF,Secret5\n", "nothing was added");

    let same_values = "sex\nF\n";
    clinic.ingest_text("", same_values).assert_failure(2, "No reliable identifier tells");
    for (action, expected_text) in [("skip", "nothing was added"), ("keep", "loaded 1 rows")] {
        let output = clinic.ingest_text(&format!("--repeated-rows {action}"), same_values);
        assert!(output.assert_success().stdout.contains(expected_text), "{output:?}");
    }
    assert_eq!(clinic.0.query_rows(TOTALS_SQL)[0][0], 6);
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
