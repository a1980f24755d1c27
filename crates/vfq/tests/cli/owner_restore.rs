//! What `owner ingest` and `owner loads` report stays true after damage, resets and failed writes.

use std::fs;

use crate::harness::run_vfq;
use crate::owner::Clinic;

fn ingest_claims(clinic: &Clinic, claim_ids: impl Iterator<Item = u32>) -> String {
    let rows = String::from_iter(claim_ids.map(|id| format!("K{id},{}\n", id % 90)));
    let output = clinic.ingest_text("--id-column claim_id", &format!("claim_id,age\n{rows}"));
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
fn cumulative_export_restores_the_rows_that_a_reset_gave_up() {
    for row_count in [110, 120] {
        let clinic = Clinic::start();
        ingest_claims(&clinic, 0..100);
        ingest_claims(&clinic, 0..110);
        damage_first_load(&clinic);
        reset_owner(&clinic);
        for _ in 0..2 {
            let output = ingest_claims(&clinic, 0..row_count);
            assert!(output.ends_with(&format!("with {row_count} rows\n")), "{output}");
        }
    }
}

#[test]
fn cumulative_files_without_a_key_load_again_after_a_reset() {
    let clinic = Clinic::start();
    let ingest_ages = |row_count| {
        let rows = String::from_iter((0..row_count).map(|age| format!("{age}\n")));
        clinic.ingest_text("", &format!("age\n{rows}"))
    };
    ingest_ages(20).assert_success();
    ingest_ages(35).assert_success();
    damage_first_load(&clinic);
    reset_owner(&clinic);
    ingest_ages(35).assert_failure(2, "15 of its rows");
    for row_count in [20, 35, 40] {
        let output = ingest_ages(row_count);
        let expected = format!("with {} rows\n", row_count.max(35));
        assert!(output.stdout.ends_with(&expected), "{output:?}");
    }
}

#[test]
fn loads_lists_a_file_that_added_no_row_once() {
    let clinic = Clinic::start();
    for claim_ids in [0..10, 3..8, 3..8, 10..12] {
        ingest_claims(&clinic, claim_ids);
    }
    clinic.start_process();
    let loads = clinic.run_command("loads").stdout;
    let ranges = Vec::from_iter(loads.lines().skip(1).map(|line| line.rsplit_once(',').unwrap().0));
    assert_eq!(ranges, ["0,10", "10,0", "10,2"]);
}

#[test]
fn failed_write_after_the_commit_reports_the_stored_rows() {
    let clinic = Clinic::start();
    let flags = format!("--save-mapping {}", clinic.0.get_path("missing/mapping.toml"));
    clinic.ingest_text(&flags, "age\n40\n").assert_failure(5, "loaded 1 rows");
}

#[test]
fn file_that_added_no_row_is_not_loaded_again_with_other_options() {
    let clinic = Clinic::start();
    clinic.ingest_text("", "age,sex\n1,F\n2,F\n").assert_success();
    let repeat = "age,sex\n2,F\n1,F\n";
    clinic.ingest_text("--repeated-rows skip", repeat).assert_success();
    clinic.kill_process();
    clinic.ingest_text("--value sex=F=M", repeat).assert_failure(2, "options that gave other");
    let output = clinic.ingest_text("--repeated-rows keep", repeat);
    assert!(output.assert_success().stdout.ends_with("with 2 rows\n"), "{}", output.stdout);
}

#[test]
fn file_that_added_no_row_replaces_the_lost_rows_that_it_repeated() {
    let clinic = Clinic::start();
    ingest_claims(&clinic, 0..100);
    ingest_claims(&clinic, (0..100).rev());
    ingest_claims(&clinic, 100..200);
    damage_first_load(&clinic);
    reset_owner(&clinic);
    assert!(ingest_claims(&clinic, (0..100).rev()).ends_with("with 200 rows\n"));
}

#[test]
fn grown_file_restores_the_rows_of_its_earlier_version() {
    for row_count in [110, 120] {
        let clinic = Clinic::start();
        ingest_claims(&clinic, 0..100);
        ingest_claims(&clinic, 0..110);
        damage_first_load(&clinic);
        let other_file = format!("age\n{}", "40\n".repeat(200));
        clinic.ingest_text("", &other_file).assert_failure(2, "discarded");
        let output = ingest_claims(&clinic, 0..row_count);
        assert!(output.ends_with(&format!("with {row_count} rows\n")), "{output}");
    }
}

#[test]
fn keep_adds_exactly_the_rows_of_a_grown_file_that_a_reset_gave_up() {
    for first_ages in [50..60, 0..10] {
        let clinic = Clinic::start();
        let ingest_ages = |ages: std::ops::Range<u32>| {
            let rows = String::from_iter(ages.map(|age| format!("{age}\n")));
            let output = clinic.ingest_text("--repeated-rows keep", &format!("age\n{rows}"));
            output.assert_success().stdout.clone()
        };
        for ages in [first_ages, 0..20, 0..30] {
            ingest_ages(ages);
        }
        damage_first_load(&clinic);
        reset_owner(&clinic);
        for added_count in [0, 0, 5] {
            let output = ingest_ages(0..30 + added_count);
            let expected = format!("with {} rows\n", 30 + added_count);
            assert!(output.ends_with(&expected), "{output}");
        }
    }
}

#[test]
fn load_id_matches_its_file_after_one_of_its_columns_is_announced() {
    let (clinic, flags) = (Clinic::start(), "--load-id march");
    clinic.ingest_text(flags, "age,body_mass\n40,70\n").assert_success();
    clinic.run_command("announce body_mass --type integer").assert_success();
    clinic.ingest_text(flags, "age,body_mass\n40,70\n").assert_success();
    clinic.ingest_text(flags, "age,body_mass\n40,71\n").assert_failure(2, "had other rows");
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
fn grown_file_restores_only_the_rows_of_its_load_id() {
    let clinic = Clinic::start();
    let ingest_ages = |flags, ages| clinic.ingest_text(flags, &format_ages(ages));
    ingest_ages("--load-id visits", 0..20).assert_success();
    ingest_ages("--load-id other", 50..53).assert_success();
    damage_first_load(&clinic);
    ingest_ages("--load-id visits", 0..25).assert_failure(5, "its later rows were not loaded");
    ingest_ages("--load-id visits", 0..25).assert_failure(2, "had other rows");
    for (flags, row_count, expected_count) in
        [("--load-id visits", 20, 23), ("--load-id later --repeated-rows skip", 25, 28)]
    {
        let output = ingest_ages(flags, 0..row_count);
        let expected = format!("with {expected_count} rows\n");
        assert!(output.assert_success().stdout.ends_with(&expected), "{}", output.stdout);
    }
}

#[test]
fn keep_restores_lost_rows_that_equal_rows_of_another_file() {
    let clinic = Clinic::start();
    let ingest_ages = |ages| clinic.ingest_text("--repeated-rows keep", &format_ages(ages));
    for ages in [0..20, 5..15, 0..30] {
        ingest_ages(ages).assert_success();
    }
    damage_first_load(&clinic);
    reset_owner(&clinic);
    for ages in [0..30, 5..15, 0..30] {
        let output = ingest_ages(ages);
        assert!(output.assert_success().stdout.ends_with("with 40 rows\n"), "{}", output.stdout);
    }
}

#[test]
fn keep_restores_no_row_that_an_earlier_version_skipped() {
    for is_version_lost in [false, true] {
        let clinic = Clinic::start();
        let ingest_ages = |action, ages| {
            clinic.ingest_text(&format!("--repeated-rows {action}"), &format_ages(ages))
        };
        if !is_version_lost {
            ingest_ages("keep", 50..60).assert_success();
        }
        for (action, ages) in [("keep", 0..20), ("keep", 15..25), ("skip", 0..30)] {
            ingest_ages(action, ages).assert_success();
        }
        damage_first_load(&clinic);
        reset_owner(&clinic);
        let output = ingest_ages("keep", 0..30);
        if is_version_lost {
            output.assert_failure(2, "cannot be told apart");
        } else {
            let stdout = &output.assert_success().stdout;
            assert!(stdout.ends_with("with 35 rows\n"), "{stdout}");
        }
    }
}

#[test]
fn grown_file_keeps_the_values_of_an_attribute_that_was_announced_before_the_loss() {
    for logged_row_count in [20, 25] {
        let clinic = Clinic::start();
        let ingest_export = |row_count: u32| {
            let rows = (0..row_count)
                .map(|id| format!("K{id},{id},{}\n", if id < 20 { "" } else { "70" }));
            let content = format!("claim_id,age,body_mass\n{}", String::from_iter(rows));
            clinic.ingest_text("--id-column claim_id", &content).assert_success();
        };
        ingest_export(20);
        clinic.run_command("announce body_mass --type integer").assert_success();
        ingest_export(logged_row_count);
        clinic.kill_process();
        clinic.delete_data();
        ingest_export(30);
        clinic.start_process();
        let sql = "SELECT COUNT(*), COUNT(body_mass) FROM records WHERE owner_id = 1";
        assert_eq!(clinic.0.query_rows(sql), serde_json::json!([[30, 10]]));
    }
}

#[test]
fn grown_file_that_is_split_at_an_announcement_adds_each_row_once() {
    let keep = "--repeated-rows keep";
    for (action, is_repeated) in [(keep, false), (keep, true), ("", false), ("", true)] {
        let clinic = Clinic::start();
        let ingest_export = |flags: &str, row_count: u32| {
            let rows = String::from_iter((0..row_count).map(|age| format!("{age},70\n")));
            clinic.ingest_text(&format!("{flags} {action}"), &format!("age,body_mass\n{rows}"))
        };
        ingest_export("", 5).assert_success();
        clinic.run_command("announce body_mass --type integer").assert_success();
        clinic.kill_process();
        clinic.delete_data();
        if is_repeated {
            ingest_export("", 30).assert_failure(5, "--changed-rows skip");
        }
        let output = ingest_export("--changed-rows skip", 30);
        assert!(output.assert_success().stdout.ends_with("with 30 rows\n"), "{}", output.stdout);
    }
}

#[test]
#[should_panic(expected = "known issue: a grown file is stored whole")]
fn known_issue_grown_file_restores_a_load_that_another_lost_load_follows() {
    let clinic = Clinic::start();
    let ingest_ages = |ages| clinic.ingest_text("", &format_ages(ages));
    for ages in [0..20, 50..53, 0..30] {
        ingest_ages(ages).assert_success();
    }
    clinic.kill_process();
    clinic.delete_data();
    let outputs = [0..30, 50..53, 0..30].map(ingest_ages);
    assert!(
        outputs[2].stdout.ends_with("with 33 rows\n"),
        "known issue: a grown file is stored whole, which changes the order of the rows"
    );
}

#[test]
fn refusal_of_a_grown_file_names_the_way_to_restore_its_earlier_version() {
    let clinic = Clinic::start();
    let ingest_ages = |ages| clinic.ingest_text("", &format_ages(ages));
    for ages in [0..20, 50..53, 0..30] {
        ingest_ages(ages).assert_success();
    }
    clinic.kill_process();
    clinic.delete_data();
    ingest_ages(0..30).assert_failure(5, "are missing");
    ingest_ages(50..53).assert_failure(2, "If a file has grown");
    for ages in [0..20, 50..53] {
        ingest_ages(ages).assert_failure(5, "are missing");
    }
    assert!(ingest_ages(0..30).assert_success().stdout.ends_with("with 33 rows\n"));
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
