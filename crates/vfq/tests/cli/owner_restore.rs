//! What `owner ingest` and `owner loads` report stays true after damage, resets and failed writes.

use std::fs;
use std::ops::Range;

use crate::harness::{run_vfq, wait_until};
use crate::owner::Clinic;

fn format_claims(claim_ids: impl Iterator<Item = u32>) -> String {
    let rows = String::from_iter(claim_ids.map(|id| format!("K{id},{},{id}\n", id % 90)));
    format!("claim_id,age,days_supply\n{rows}")
}

fn ingest_claims(clinic: &Clinic, claim_ids: impl Iterator<Item = u32>) -> String {
    let output = clinic.ingest_text("--id-column claim_id", &format_claims(claim_ids));
    output.assert_success().stdout.clone()
}

/// Stops the owner, so that the next command finds the damage.
fn damage_first_load(clinic: &Clinic) {
    clinic.kill_process();
    let path = clinic.0.get_path("data/clinic/rows");
    let mut bytes = fs::read(&path).unwrap();
    bytes[20] ^= 1;
    fs::write(&path, bytes).unwrap();
}

fn reset_owner(clinic: &Clinic) {
    run_vfq(["owner", "reset", "1", "--config", &clinic.0.get_path("steward.toml")])
        .assert_success();
}

#[test]
fn complete_export_restores_the_rows_that_a_reset_gave_up() {
    for key_flags in ["--id-column claim_id", ""] {
        let clinic = Clinic::start();
        let replace_claims = |day: u32, row_count| {
            let flags = format!("{key_flags} --mode replace --as-of 2026-01-0{day}");
            clinic.ingest_text(&flags, &format_claims(0..row_count)).assert_success().stdout.clone()
        };
        replace_claims(1, 100);
        replace_claims(2, 110);
        damage_first_load(&clinic);
        reset_owner(&clinic);
        // The second export had relied on the lost rows, so it is no longer a duplicate.
        for (day, row_count) in [(2, 110), (2, 110), (3, 120)] {
            let output = replace_claims(day, row_count);
            assert!(output.ends_with(&format!("with {row_count} rows\n")), "{output}");
        }
    }
}

#[test]
fn keyed_append_after_lost_keys_is_refused_until_a_replace() {
    let clinic = Clinic::start();
    for claim_ids in [0..100, 0..110] {
        ingest_claims(&clinic, claim_ids);
    }
    damage_first_load(&clinic);
    reset_owner(&clinic);
    clinic
        .ingest_text("--id-column claim_id", &format_claims(0..110))
        .assert_failure(2, "--mode replace");
    let flags = "--id-column claim_id --mode replace --as-of 2026-01-01";
    clinic.ingest_text(flags, &format_claims(0..110)).assert_success();
    assert!(ingest_claims(&clinic, 0..120).ends_with("with 120 rows\n"));
}

/// Most of a keyed load is its keys. If only they are damaged, a reset keeps the rows.
#[test]
fn cumulative_export_skips_no_record_after_a_reset_with_damaged_keys() {
    let clinic = Clinic::start();
    let path = clinic.0.get_path("data/clinic/rows");
    ingest_claims(&clinic, 0..1_000);
    let offset = fs::read(&path).unwrap().len() / 2;
    ingest_claims(&clinic, 0..1_100);
    clinic.kill_process();
    let mut bytes = fs::read(&path).unwrap();
    bytes[offset] ^= 1;
    fs::write(&path, bytes).unwrap();
    reset_owner(&clinic);
    assert!(ingest_claims(&clinic, 0..1_100).ends_with("with 1100 rows\n"));
    let export = format_claims(0..1_200);
    clinic.ingest_text("--id-column claim_id", &export).assert_failure(2, "--mode replace");
    let flags = "--id-column claim_id --mode replace --as-of 2026-01-01";
    clinic.ingest_text(flags, &export).assert_success();
    clinic.start_process();
    assert_eq!(count_rows(&clinic), 1_200);
}

#[test]
fn only_the_original_version_of_a_grown_file_restores_its_rows() {
    let clinic = Clinic::start();
    for claim_ids in [0..100, 0..110] {
        ingest_claims(&clinic, claim_ids);
    }
    damage_first_load(&clinic);
    clinic
        .ingest_text("--id-column claim_id", &format_claims(0..120))
        .assert_failure(2, "discarded");
    assert!(ingest_claims(&clinic, 0..100).ends_with("with 110 rows\n"));
    assert!(ingest_claims(&clinic, 0..120).ends_with("with 120 rows\n"));
}

#[test]
fn reloads_on_both_sides_of_an_announcement_keep_their_values() {
    let clinic = Clinic::start();
    let ingest_export = |row_count: u32| {
        let rows = String::from_iter((0..row_count).map(|id| format!("K{id},{id},70\n")));
        let flags = format!("--id-column claim_id --mode upsert --as-of 2026-01-{row_count}");
        clinic.ingest_text(&flags, &format!("claim_id,age,body_mass\n{rows}"))
    };
    ingest_export(20).assert_success();
    clinic.run_command("announce body_mass --type integer").assert_success();
    ingest_export(25).assert_success();
    clinic.kill_process();
    clinic.delete_data();
    ingest_export(20).assert_failure(5, "are missing");
    ingest_export(25).assert_success();
    clinic.start_process();
    let sql = "SELECT COUNT(*), COUNT(body_mass) FROM records WHERE owner_id = 1";
    assert_eq!(clinic.0.query_rows(sql), serde_json::json!([[25, 25]]));
}

#[test]
fn reset_publishes_a_backup_from_before_an_opt_out_only_if_it_is_accepted() {
    let clinic = Clinic::start();
    ingest_claims(&clinic, 0..10);
    let path = clinic.0.get_path("data/clinic/rows");
    let backup = fs::read(&path).unwrap();
    let delete_claim = || {
        clinic
            .ingest_text("--id-column claim_id --mode delete --as-of 2026-01-01", "claim_id\nK3\n")
    };
    delete_claim().assert_success();
    clinic.kill_process();
    fs::write(&path, backup).unwrap();
    clinic.run_command("accept-backup").assert_failure(2, "only after the steward has reset");
    reset_owner(&clinic);
    delete_claim().assert_failure(5, "accept-backup");
    clinic.run_command("accept-backup").assert_success();
    assert!(delete_claim().assert_success().stdout.ends_with("with 9 rows\n"));
}

/// Loads each of `files`, and resets the owner with an empty directory.
fn reset_with_empty_directory(files: &[Range<u32>]) -> Clinic {
    let clinic = Clinic::start();
    for claim_ids in files {
        ingest_claims(&clinic, claim_ids.clone());
    }
    clinic.kill_process();
    clinic.delete_data();
    reset_owner(&clinic);
    clinic
}

/// Returns the status that the registry gives the owner.
fn get_registry_status(clinic: &Clinic) -> String {
    let output =
        run_vfq(["owners", "--format=csv", "--config", &clinic.0.get_path("analyst.toml")]);
    let line = output.assert_success().stdout.lines().last().unwrap().to_owned();
    line.rsplit(',').nth(3).unwrap().to_owned()
}

#[test]
fn owner_reset_with_an_empty_directory_waits_for_all_loads() {
    let files = [0..10, 10..30, 30..60];
    for indexes in [[0, 1, 2], [2, 1, 0], [0, 2, 1]] {
        let clinic = reset_with_empty_directory(&files);
        let (last_index, earlier_indexes) = indexes.split_last().unwrap();
        // Each command starts its own owner, so the reload survives restarts.
        for &index in earlier_indexes {
            let output =
                clinic.ingest_text("--id-column claim_id", &format_claims(files[index].clone()));
            assert!(output.assert_success().stderr.contains("it had 60 rows"), "{}", output.stderr);
            assert_eq!(get_registry_status(&clinic), "no_root", "{indexes:?}");
        }
        ingest_claims(&clinic, files[*last_index].clone());
        assert_eq!(get_registry_status(&clinic), "active", "{indexes:?}");
    }
}

#[test]
fn undone_and_new_loads_do_not_end_a_reload() {
    let clinic = reset_with_empty_directory(&[0..10, 10..20]);
    ingest_claims(&clinic, 0..10);
    ingest_claims(&clinic, 100..130);
    assert_eq!(get_registry_status(&clinic), "no_root");
    clinic.run_command("undo 2").assert_success();
    assert_eq!(get_registry_status(&clinic), "no_root");
    ingest_claims(&clinic, 10..20);
    assert_eq!(get_registry_status(&clinic), "active");
}

#[test]
fn reload_needs_no_undone_or_superseded_load() {
    let clinic = Clinic::start();
    let ingest_export = |day: u32| {
        let flags = format!("--id-column claim_id --mode replace --as-of 2026-01-0{day}");
        clinic.ingest_text(&flags, &format_claims(0..10 * day)).assert_success();
    };
    (1..=2).for_each(ingest_export);
    ingest_claims(&clinic, 100..102);
    clinic.run_command("undo 3").assert_success();
    clinic.kill_process();
    clinic.delete_data();
    reset_owner(&clinic);
    ingest_export(2);
    assert_eq!(get_registry_status(&clinic), "active");
}

#[test]
fn export_that_had_a_predecessor_does_not_end_a_reload() {
    let clinic = Clinic::start();
    let ingest_export = |day: u32| {
        let flags =
            format!("--id-column claim_id --source fills --mode replace --as-of 2026-01-0{day}");
        clinic.ingest_text(&flags, &format_claims(100..110 + day)).assert_success();
    };
    ingest_claims(&clinic, 0..10);
    ingest_claims(&clinic, 10..20);
    (1..=2).for_each(ingest_export);
    clinic.kill_process();
    clinic.delete_data();
    reset_owner(&clinic);
    ingest_claims(&clinic, 0..10);
    ingest_export(2);
    assert_eq!(get_registry_status(&clinic), "no_root");
}

#[test]
fn reload_of_overlapping_files_waits_for_each() {
    let clinic = reset_with_empty_directory(&[0..10, 10..30, 25..40]);
    ingest_claims(&clinic, 0..10);
    ingest_claims(&clinic, 25..40);
    assert_eq!(get_registry_status(&clinic), "no_root");
    assert!(ingest_claims(&clinic, 10..30).ends_with("with 40 rows\n"));
    assert_eq!(get_registry_status(&clinic), "active");
}

fn count_rows(clinic: &Clinic) -> serde_json::Value {
    clinic.0.query_rows("SELECT COUNT(*) FROM records WHERE owner_id = 1")[0][0].clone()
}

/// The last file had added no row, because the omitted one had all its records.
#[test]
fn accepted_reload_without_a_wrong_file_has_the_records_of_the_others() {
    let clinic = reset_with_empty_directory(&[0..100, 100..250, 100..200]);
    ingest_claims(&clinic, 0..100);
    ingest_claims(&clinic, 100..200);
    assert_eq!(get_registry_status(&clinic), "no_root");
    clinic.run_command("accept-backup").assert_success();
    clinic.start_process();
    assert_eq!(count_rows(&clinic), 200);
}

#[test]
fn incomplete_reload_is_published_only_if_it_is_accepted() {
    let clinic = reset_with_empty_directory(&[0..10, 10..30]);
    ingest_claims(&clinic, 0..10);
    reset_owner(&clinic);
    ingest_claims(&clinic, 40..45);
    assert_eq!(get_registry_status(&clinic), "no_root");
    clinic.run_command("accept-backup").assert_success();
    clinic.start_process();
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id = 1";
    assert_eq!(clinic.0.query_rows(sql), serde_json::json!([[15]]));
}

#[test]
fn loads_lists_a_file_that_added_no_row_once() {
    let clinic = Clinic::start();
    for claim_ids in [0..10, 3..8, 3..8, 10..12] {
        ingest_claims(&clinic, claim_ids);
    }
    clinic.start_process();
    let loads = clinic.run_command("loads").stdout;
    let ranges = Vec::from_iter(
        loads.lines().skip(1).map(|line| Vec::from_iter(line.split(',').take(2)).join(",")),
    );
    assert_eq!(ranges, ["0,10", "10,0", "10,2"]);
}

#[test]
fn failed_write_after_the_commit_reports_the_stored_rows() {
    let clinic = Clinic::start();
    let flags = format!("--save-mapping {}", clinic.0.get_path("missing/mapping.toml"));
    clinic.ingest_text(&flags, "age\n40\n").assert_failure(5, "loaded 1 rows");
}

#[test]
fn load_id_matches_its_file_after_one_of_its_columns_is_announced() {
    let (clinic, flags) = (Clinic::start(), "--load-id march");
    clinic.ingest_text(flags, "age,body_mass\n40,70\n").assert_success();
    clinic.run_command("announce body_mass --type integer").assert_success();
    clinic.ingest_text(flags, "age,body_mass\n40,70\n").assert_success();
    clinic.ingest_text(flags, "age,body_mass\n41,70\n").assert_failure(2, "had other rows");
}

#[test]
fn original_file_that_ends_with_repeats_is_restored_as_one_load() {
    let clinic = Clinic::start();
    ingest_claims(&clinic, 0..10);
    let path = clinic.0.get_path("data/clinic/rows");
    let offset = fs::read(&path).unwrap().len() + 20;
    ingest_claims(&clinic, (0..100).rev());
    ingest_claims(&clinic, 100..110);
    clinic.kill_process();
    let mut bytes = fs::read(&path).unwrap();
    bytes[offset] ^= 1;
    fs::write(&path, bytes).unwrap();
    let output = ingest_claims(&clinic, (0..100).rev());
    assert!(output.starts_with("loaded 90 rows"), "{output}");
}

fn format_ages(ages: impl Iterator<Item = u32>) -> String {
    format!("age\n{}", String::from_iter(ages.map(|age| format!("{age}\n"))))
}

#[test]
fn discard_removes_only_uncommitted_loads_before_missing_rows() {
    let clinic = Clinic::start();
    let ingest_ages = |ages| clinic.ingest_text("", &format_ages(ages));
    ingest_ages(0..20).assert_success();
    let path = clinic.0.get_path("data/clinic/rows");
    let backup = fs::read(&path).unwrap();
    ingest_ages(50..60).assert_success();
    clinic.run_command("discard 20").assert_failure(2, "no committed rows are missing");
    clinic.kill_process();
    fs::write(&path, backup).unwrap();
    for ages in [70..72, 80..83] {
        ingest_ages(ages).assert_failure(5, "are missing");
    }
    for first_row in [0, 21, 99] {
        clinic
            .run_command(&format!("discard {first_row}"))
            .assert_failure(2, "no uncommitted load");
    }
    assert_eq!(clinic.run_command("discard 20").assert_success().stdout.lines().count(), 2);
    assert!(ingest_ages(50..60).assert_success().stdout.ends_with("with 30 rows\n"));
}

/// Commits the ages 0..10, 10..30 with `flags`, 50..55 and 70..73. Then restores a copy of `rows`
/// that lacks the confirmation of the second load.
fn restore_unconfirmed_load(flags: &str) -> Clinic {
    let clinic = Clinic::start();
    clinic.ingest_text("", &format_ages(0..10)).assert_success();
    clinic.ingest_text(flags, &format_ages(10..30)).assert_success();
    let path = clinic.0.get_path("data/clinic/rows");
    let mut backup = fs::read(&path).unwrap();
    backup.pop();
    for ages in [50..55, 70..73] {
        clinic.ingest_text("", &format_ages(ages)).assert_success();
    }
    clinic.kill_process();
    fs::write(&path, backup).unwrap();
    clinic
}

fn assert_later_files_restore_all_rows(clinic: &Clinic) {
    clinic.ingest_text("", &format_ages(50..55)).assert_failure(5, "35..38 of 38 are missing");
    let output = clinic.ingest_text("", &format_ages(70..73));
    assert!(output.assert_success().stdout.ends_with("with 38 rows\n"));
}

fn reload_later_files_in_reverse(clinic: &Clinic) {
    clinic.ingest_text("", &format_ages(70..73)).assert_failure(5, "are missing");
    clinic.ingest_text("", &format_ages(50..55)).assert_failure(2, "were discarded");
}

#[test]
fn mismatch_keeps_an_unconfirmed_load_whose_load_id_was_reused() {
    let clinic = restore_unconfirmed_load("--load-id second");
    clinic.ingest_text("--load-id second", &format_ages(50..55)).assert_failure(2, "other rows");
    let reversed_rows = String::from_iter((10..30).rev().map(|age| format!("{age}\n")));
    let output = clinic.ingest_text("--load-id second", &format!("age\n{reversed_rows}"));
    output.assert_failure(5, "already loaded");
    reload_later_files_in_reverse(&clinic);
    assert_later_files_restore_all_rows(&clinic);
}

#[test]
fn mismatch_discards_an_unconfirmed_load_only_after_its_file_was_accepted() {
    let clinic = restore_unconfirmed_load("");
    clinic.ingest_text("--source south", &format_ages(10..30)).assert_failure(2, "the source");
    reload_later_files_in_reverse(&clinic);
    clinic.ingest_text("", &format_ages(10..30)).assert_failure(5, "already loaded");
    reload_later_files_in_reverse(&clinic);
    clinic.ingest_text("", &format_ages(10..30)).assert_failure(5, "loaded 20 rows");
    assert_later_files_restore_all_rows(&clinic);
}

#[test]
fn discard_keeps_a_later_load_that_may_be_committed() {
    let clinic = restore_unconfirmed_load("");
    damage_first_load(&clinic);
    clinic.ingest_text("", &format_ages(80..90)).assert_failure(5, "30..38 of 38 are missing");
    clinic.run_command("discard 0").assert_success();
    clinic.ingest_text("", &format_ages(0..10)).assert_failure(5, "are missing");
    assert_later_files_restore_all_rows(&clinic);
}

#[test]
fn truncation_to_the_printed_length_undoes_a_discard() {
    let clinic = restore_unconfirmed_load("");
    // The discarded load follows missing rows.
    damage_first_load(&clinic);
    let output = clinic.run_command("discard 10");
    let (_, arguments) = output.assert_success().stderr.split_once("truncate -s ").unwrap();
    let file_length = arguments.split_once(' ').unwrap().0.parse().unwrap();
    clinic.ingest_text("", &format_ages(30..90)).assert_failure(2, "were discarded");
    let file = fs::File::options().write(true).open(clinic.0.get_path("data/clinic/rows"));
    file.unwrap().set_len(file_length).unwrap();
    clinic.ingest_text("", &format_ages(0..10)).assert_failure(5, "are missing");
    assert_later_files_restore_all_rows(&clinic);
}

#[test]
fn owner_replaces_committed_rows_without_a_retraction_only_after_a_reset() {
    let clinic = Clinic::start();
    let ingest_ages = |ages| clinic.ingest_text("", &format_ages(ages));
    for ages in [0..10, 50..60] {
        ingest_ages(ages).assert_success();
    }
    clinic.kill_process();
    clinic.delete_data();
    ingest_ages(0..10).assert_failure(5, "are missing");
    ingest_ages(10..20).assert_failure(2, "differ from the committed ones");

    clinic.delete_data();
    reset_owner(&clinic);
    clinic.0.run_cluster_command("start clinic").assert_success();
    let sql = "SELECT COUNT(*), SUM(age) FROM records WHERE owner_id = 1";
    for ages in [0..10, 10..20] {
        ingest_ages(ages).assert_success();
        clinic.0.run_query(&[], sql).assert_exit_code(3);
    }
    clinic.run_command("accept-backup").assert_success();
    wait_until("the owner answers", || clinic.0.run_query(&[], sql).exit_code == Some(0));
    assert_eq!(clinic.0.query_rows(sql), serde_json::json!([[20, 190]]));
    clinic.run_command("audit").assert_success();
}

#[test]
fn load_that_appends_nothing_before_an_announcement_is_restored() {
    // The second export retracts a row, or changes none.
    for second_row_count in [9, 10] {
        let clinic = Clinic::start();
        let ingest_export = |day: u32, row_count: u32| {
            let rows = String::from_iter((0..row_count).map(|age| format!("{age},70\n")));
            let flags = format!("--mode replace --as-of 2026-01-0{day}");
            clinic.ingest_text(&flags, &format!("age,body_mass\n{rows}"))
        };
        ingest_export(1, 10).assert_success();
        ingest_export(2, second_row_count).assert_success();
        clinic.run_command("announce body_mass --type integer").assert_success();
        ingest_export(3, 8).assert_success();
        clinic.kill_process();
        clinic.delete_data();
        ingest_export(1, 10).assert_failure(5, "are missing");
        ingest_export(2, second_row_count).assert_failure(5, "are missing");
        ingest_export(3, 8).assert_success();
    }
}

#[test]
fn backup_that_lacks_only_new_keys_accepts_no_other_load() {
    let clinic = Clinic::start();
    let ingest_export = |mode: &str, day: u32, rows: &str| {
        let flags = format!("--id-column claim_id --mode {mode} --as-of 2026-01-0{day}");
        clinic.ingest_text(&flags, &format!("claim_id,age\n{rows}"))
    };
    ingest_export("upsert", 1, "A1,40\nA2,50\n").assert_success();
    let path = clinic.0.get_path("data/clinic/rows");
    let backup = fs::read(&path).unwrap();
    ingest_export("replace", 2, "B1,40\nB2,50\n").assert_success();
    clinic.kill_process();
    fs::write(&path, backup).unwrap();
    clinic.run_command("audit").assert_failure(4, "");
    ingest_export("upsert", 3, "B1,41\n").assert_failure(2, "discarded");
    ingest_export("replace", 2, "A1,40\nA2,50\n").assert_failure(2, "discarded");
    ingest_export("replace", 2, "B1,40\nB2,50\n").assert_success();
    assert!(
        ingest_export("upsert", 3, "B1,41\n").assert_success().stdout.ends_with("with 2 rows\n")
    );
}

#[test]
fn repeating_the_unlisted_loads_restores_an_owner_with_an_undone_load() {
    let clinic = Clinic::start();
    let run_step = |index: usize| match [0..10, 50..60, 0..0, 10..20][index].clone() {
        ages if ages.is_empty() => clinic.run_command("undo 2"),
        ages => clinic.ingest_text("", &format_ages(ages)),
    };
    let (path, mut backups) = (clinic.0.get_path("data/clinic/rows"), Vec::new());
    for index in 0..4 {
        run_step(index).assert_success();
        backups.push(fs::read(&path).unwrap());
    }
    let mut damaged = backups[3].clone();
    damaged[20] ^= 1;
    clinic.kill_process();
    for rows in backups.into_iter().chain([damaged]) {
        fs::write(&path, rows).unwrap();
        let _owner = clinic.spawn_command("run");
        wait_until("the owner is running", || clinic.run_command("loads").exit_code == Some(0));
        while let load_count @ ..4 = clinic.run_command("loads").stdout.lines().count() - 1 {
            let output = run_step(load_count);
            assert!(matches!(output.exit_code, Some(0 | 5)), "{output:?}");
        }
        assert!(run_step(3).assert_success().stdout.ends_with("with 20 rows\n"));
    }
}
