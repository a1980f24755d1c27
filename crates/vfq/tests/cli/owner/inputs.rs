//! Directories that grow, and files whose spelling or ending changes their meaning.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use crate::owner::Clinic;

/// `dispense_amount\n12` in one raw block of a Zstandard frame.
const UNTERMINATED_FRAME: &[u8] = b"\x28\xb5\x2f\xfd\x00\x00\x91\x00\x00dispense_amount\n12";

impl Clinic {
    /// Writes the part of `table` whose only row has `amount`, and returns its path.
    fn write_part(&self, amount: u64) -> String {
        let content = format!("service_date,dispense_amount\n2025-03-01,{amount}\n");
        self.write_file(&format!("table/part-{amount:03}.csv"), content)
    }
}

#[test]
fn each_part_of_a_growing_directory_is_stored_once() {
    let clinic = Clinic::start();
    let command = format!("ingest --mode append {}", clinic.0.get_path("table"));
    let first_part = clinic.write_part(1);
    clinic.write_part(2);
    clinic.assert_output(&command, "loaded 2 rows");
    clinic.write_part(4);
    clinic.write_part(8);
    let output = clinic.run_command(&format!("{command} --expect-rows 4"));
    assert!(output.assert_success().stderr.contains("load 1 has stored them: 2"), "{output:?}");
    clinic.assert_totals(4, 15);

    clinic.kill_process();
    clinic.assert_output(&command, "already loaded");
    clinic.assert_output(&format!("ingest --mode append {first_part}"), "already loaded");
    clinic.run_command(&format!("{command} --source other")).assert_failure(2, "in the source");
    clinic.start_process();
    clinic.assert_output("undo 1", "retracted 2 rows");
    clinic.assert_output(&command, "loaded 2 rows");
    clinic.assert_totals(4, 15);
}

#[test]
fn recovery_skips_the_parts_that_the_original_load_has_skipped() {
    let clinic = Clinic::start();
    let command = format!("ingest --mode append {}", clinic.0.get_path("table"));
    let first_part = clinic.write_part(1);
    clinic.assert_output(&command, "loaded 1 rows");
    clinic.write_part(2);
    clinic.assert_output(&command, "loaded 1 rows");
    clinic.kill_process();
    clinic.delete_data();
    clinic.run_command(&format!("ingest --mode append {first_part}")).assert_exit_code(5);
    clinic.assert_output(&command, "loaded 1 rows");
    clinic.start_process();
    clinic.assert_totals(2, 3);
}

#[test]
fn compressed_pipe_must_end_after_a_row() {
    let clinic = Clinic::start();
    let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
    command.args(["owner", "ingest", "--config", &clinic.0.get_path("clinic.toml"), "-"]);
    let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(UNTERMINATED_FRAME).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("ends inside a line"), "{output:?}");
    assert_eq!(output.status.code(), Some(2));
}

#[test]
fn change_feed_matches_decimal_keys_and_is_not_advised_to_store_both_images() {
    let clinic = Clinic::start();
    let flags = "--mode upsert --id-column id --version-column version";
    let format_feed = |rows| format!("id,version,dispense_amount\n{rows}");
    clinic.assert_load(flags, &format_feed("7,1,10\n8.00,1,20\n"), "loaded 2 rows");
    clinic.assert_load(flags, &format_feed("7.0000,2.00,11\n8,2,21\n"), "2 retracted");
    let output = clinic.ingest_text(flags, &format_feed("7,3,11\n7,3,12\n"));
    output.assert_failure(2, "omit the before images");
    assert!(!output.stderr.contains("--multirow-keys"), "{output:?}");
    clinic.assert_totals(2, 32);
}

#[test]
fn dry_run_saves_its_mapping() {
    let clinic = Clinic::start();
    let path = clinic.0.get_path("mapping.toml");
    let flags = format!("--dry-run --map age=years --save-mapping {path}");
    clinic.assert_load(&flags, "years\n40\n", "Nothing was stored");
    assert!(fs::read_to_string(path).unwrap().contains("age = \"years\""));
}

#[test]
fn announcement_counts_only_the_live_rows_that_lack_a_patient_key() {
    let clinic = Clinic::start();
    let announce_key = || clinic.run_command("announce patient_id").assert_success().stderr.clone();
    clinic.assert_load("", "age\n40\n50\n", "loaded 2 rows");
    assert!(announce_key().contains("the 2 rows that were loaded before"));
    clinic.assert_load("", "patient_id,age\n4417,60\n", "loaded 1 rows");
    clinic.assert_output("undo 1", "retracted 2 rows");
    assert!(!announce_key().contains("no key"));
}
