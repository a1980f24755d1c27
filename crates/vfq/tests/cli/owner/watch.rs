//! Watched directories.

use std::fs;
use std::io::Write;
use std::time::Instant;

use flate2::write::GzEncoder;

use crate::harness::wait_until;
use crate::owner::Clinic;
use crate::owner_files::format_csv;

impl Clinic {
    fn wait_for_status_text(&self, expected_text: &str, is_expected: bool) {
        wait_until(expected_text, || {
            self.run_command("status").stdout.contains(expected_text) == is_expected
        });
    }
}

#[test]
fn watched_directory_loads_each_record_once_with_a_saved_mapping() {
    let clinic = Clinic::start();
    let format_export =
        |visits| format_csv(visits).replace("dispense_amount", "Paid").replace(',', ";");
    let flags = format!(
        "--map dispense_amount=paid --id-column paid --delimiter ; --save-mapping {}",
        clinic.0.get_path("map.toml")
    );
    clinic.ingest_text(&flags, &format_export(0..20)).assert_success();
    fs::create_dir(clinic.0.get_path("inbox")).unwrap();
    let arguments = "watch --mapping map.toml --debounce 0 inbox";
    let watcher = clinic.spawn_command(arguments);

    let growing_export = format_export(40..160);
    clinic.write_file("inbox/stalled.csv", &growing_export[..growing_export.len() - 2]);
    clinic.write_file("inbox/upload.csv.part", format_export(160..200));
    clinic.write_file("inbox/bad.csv", "Paid\nmuch\n");
    clinic.write_file("inbox/a.csv", format_export(20..40));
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
    clinic.write_file("inbox/upload.csv", format_export(160..230));
    clinic.write_file("inbox/bad.csv", format_export(230..250));
    let _watcher = clinic.spawn_command(arguments);
    clinic.wait_for_log("the owner is not ready");
    clinic.start_process();
    clinic.wait_for_log("with 250 rows");
    clinic.assert_visits(250);
}

#[test]
fn watched_directory_uses_a_changed_mapping_only_after_the_debounce() {
    let clinic = Clinic::start();
    clinic.write_file("inbox/a.csv", "years\n40\n");
    let mapping_path = clinic.write_file("map.toml", "");
    let _watcher = clinic.spawn_command("watch --mapping map.toml --debounce 3 inbox");
    clinic.wait_for_log("nothing was loaded");
    let new_path = clinic.write_file("map.part", "[columns]\nage = \"years\"\n");
    let change_time = Instant::now();
    fs::rename(new_path, mapping_path).unwrap();
    clinic.wait_for_log("loaded 1 rows");
    assert!(change_time.elapsed().as_secs() >= 3, "{:?}", change_time.elapsed());
}

#[test]
fn status_reports_ignored_files_until_a_pattern_admits_them() {
    let clinic = Clinic::start();
    let mut encoder = GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(format_csv(0..10).as_bytes()).unwrap();
    clinic.write_file("inbox/march.csv.gz", encoder.finish().unwrap());
    clinic.write_file("inbox/00001_part", format_csv(10..20));
    clinic.write_file("inbox/run/part-0", format_csv(20..25));
    clinic.write_file("inbox/run/part-1", format_csv(25..30));
    let watcher = clinic.spawn_command("watch --debounce 0 inbox");
    clinic.wait_for_log("with 10 rows");
    clinic.wait_for_status_text("inbox/00001_part\nignored", true);
    clinic.write_file("inbox/run/_SUCCESS", "");
    clinic.wait_for_log("loaded 10 rows from inbox/run ");
    drop(watcher);
    let _watcher = clinic.spawn_command("watch --debounce 0 --file-pattern * inbox");
    clinic.wait_for_log("with 30 rows");
    clinic.wait_for_status_text("ignored", false);
    clinic.assert_visits(30);
}

#[test]
fn changes_are_loaded_in_the_order_of_their_extracts_and_never_after_an_undo() {
    let clinic = Clinic::start();
    let mapping = "mode = 'upsert'\nid_columns = ['id']\nas_of_pattern = '%F'\n";
    clinic.write_file("map.toml", mapping);
    let write_changes = |day, rows| {
        clinic
            .write_file(&format!("inbox/2025-04-0{day}.csv"), format!("id,dispense_amount\n{rows}"))
    };
    write_changes(3, "1,300\n");
    write_changes(2, "1,20\n2,much\n");
    write_changes(1, "1,1\n");
    let arguments = "watch --mapping map.toml --debounce 0 inbox";
    let watcher = clinic.spawn_command(arguments);
    clinic.wait_for_status_text("2025-04-03.csv: it waits until inbox/2025-04-02.csv", true);
    clinic.assert_totals(1, 1);
    write_changes(2, "1,20\n2,2\n");
    clinic.wait_for_log("from inbox/2025-04-03.csv (load 3");
    clinic.wait_for_status_text("refused", false);
    clinic.assert_totals(2, 302);

    drop(watcher);
    clinic.assert_output("undo 3", "undid load 3");
    clinic.write_file("map.toml", format!("{mapping}decimal_separator = 'point'"));
    let _watcher = clinic.spawn_command(arguments);
    clinic.wait_for_log("2025-04-03.csv is load 3, which was undone");
    clinic.wait_for_status_text("refused", false);
    clinic.assert_totals(2, 22);
}

#[test]
fn backlog_of_corrections_is_stored_without_a_period_for_each_file() {
    let clinic = Clinic::start();
    clinic.write_file("map.toml", "mode = 'upsert'\nid_columns = ['id']\nas_of_pattern = '%F'\n");
    for day in 1..=13 {
        let name = format!("inbox/2025-04-{day:02}.csv");
        clinic.write_file(&name, format!("id,dispense_amount\n1,{day}\n"));
    }
    let _watcher = clinic.spawn_command("watch --mapping map.toml --debounce 0 inbox");
    clinic.wait_for_log("2025-04-13.csv (load 13, 1 retracted); the registry admits");
    clinic.wait_for_status_text("refused", false);
}

#[test]
fn neither_the_log_nor_the_status_has_a_field_value() {
    let clinic = Clinic::start();
    clinic.write_file("map.toml", "from = 2025-01-01");
    let files = [
        ("headerless.csv", "ZQ-7310,Quarrendon,44\n"),
        ("shifted.csv", "name,age\nYsolde,Quarrendon\n"),
        ("early.csv", "service_date\n1987-06-05\n"),
        ("keys.jsonl", "{\"service_date\":\"2025-03-01\",\"Quarrendon\":1}\n"),
    ];
    files
        .iter()
        .for_each(|(name, content)| _ = clinic.write_file(&format!("inbox/{name}"), content));
    let _watcher = clinic.spawn_command("watch --mapping map.toml --debounce 0 inbox");
    for (name, _) in files {
        clinic.wait_for_log(name);
        clinic.wait_for_status_text(name, true);
    }
    let text = fs::read_to_string(clinic.0.get_path("command.log")).unwrap()
        + &clinic.run_command("status").stdout;
    assert!(
        ["ZQ-7310", "Quarrendon", "1987-06-05"].iter().all(|value| !text.contains(value)),
        "{text}"
    );
}
