//! The load modes, their guards and `undo`, on feeds as clinics have them.

use regex::Regex;
use serde_json::json;

use crate::owner::{Clinic, TOTALS_SQL};

impl Clinic {
    #[track_caller]
    pub fn assert_totals(&self, row_count: u64, amount: u64) {
        assert_eq!(self.0.query_rows(TOTALS_SQL), json!([[row_count, format!("{amount}.00")]]));
    }
}

/// Returns an export with a row of the amount 1 for each of `visits`, whose keys start at `first_key`.
fn format_visits(first_key: u64, visits: impl IntoIterator<Item = u64>) -> String {
    let format_visit =
        |visit| format!("{},2025-03-{:02},{},1\n", first_key + visit, 1 + visit % 4, visit % 100);
    format!(
        "id,service_date,age,dispense_amount\n{}",
        String::from_iter(visits.into_iter().map(format_visit))
    )
}

fn find_confirm_code(text: &str) -> String {
    Regex::new(r"--confirm (\w+)").unwrap().captures(text).expect(text)[1].to_owned()
}

#[test]
fn change_feed_applies_deletions_that_hold_only_their_key() {
    let clinic = Clinic::start();
    let (flags, header) =
        ("--mode upsert --id-column id --delete-if op=D", "op,id,service_date,dispense_amount");
    let inserts = format!("{header}\nI,1,2025-03-01,10\nI,2,2025-03-02,20\nI,3,2025-03-03,30\n");
    clinic.ingest_text(flags, &inserts).assert_failure(2, "requires --as-of");
    clinic.assert_load(&format!("{flags} --as-of 2025-04-01"), &inserts, "loaded 3 rows");
    let changes = format!("{header}\nU,1,2025-03-09,15\nD,2,,\nD,999,,\n");
    clinic
        .ingest_text(&format!("{flags} --as-of 2025-03-31"), &changes)
        .assert_failure(2, "precedes");
    clinic.assert_load(&format!("{flags} --as-of 2025-04-02"), &changes, "2 retracted");
    clinic.assert_load(&format!("{flags} --as-of 2025-04-01"), &inserts, "already loaded");
    clinic.assert_totals(2, 45);
    clinic.assert_load("--mode delete --id-column id --as-of 2025-04-03", "id\n3\n", "1 retracted");
    clinic.assert_totals(1, 15);
}

#[test]
fn only_the_final_action_of_a_claim_counts_in_any_order_of_files() {
    let clinic = Clinic::start();
    let flags = "--mode upsert --id-column claim --multirow-keys --version-column paid \
        --version-column action --delete-if action=1";
    for rows in [
        "B,2025-04-05,1,2025-03-05,52\nC,2025-04-07,1,2025-03-08,43\nC,2025-04-07,2,2025-03-08,35\n",
        "A,2025-03-04,0,2025-03-03,11\nA,2025-03-04,0,2025-03-03,11\nB,2025-03-06,0,2025-03-05,52\n\
         C,2025-03-09,0,2025-03-08,40\nC,2025-03-09,0,2025-03-08,3\n",
    ] {
        let content = format!("claim,paid,action,service_date,dispense_amount\n{rows}");
        clinic.ingest_text(flags, &content).assert_success();
    }
    clinic.assert_totals(3, 57);
}

#[test]
fn incomplete_export_is_refused_until_exactly_its_plan_is_confirmed() {
    let clinic = Clinic::start();
    let format_flags = |day| format!("--mode replace --as-of 2025-04-0{day}");
    clinic.assert_load(&format_flags(1), &format_visits(0, 0..400), "loaded 400 rows");
    clinic.assert_load(&format_flags(2), &format_visits(0, 2..400), "2 retracted, 398 unchanged");
    let (flags, content) =
        (format_flags(3), format_visits(0, (2..400).filter(|visit| visit % 4 != 3)));
    let refusal = clinic.ingest_text(&flags, &content);
    refusal.assert_failure(2, "the export may be incomplete");
    let words = Vec::from_iter(refusal.stderr.split_whitespace()).join(" ");
    assert!(words.contains("2025-03-04 100 0 100 0 load 1 loses 100 rows"), "{words}");
    let code = find_confirm_code(&refusal.stderr);
    let dry_run = clinic.ingest_text(&format!("{flags} --dry-run"), &content);
    assert_eq!(find_confirm_code(&dry_run.assert_success().stdout), code);
    let flags = format!("{flags} --confirm {code}");
    clinic.ingest_text(&flags, &format_visits(0, 0..100)).assert_exit_code(2);
    clinic
        .ingest_text(&format!("{flags} --expect-rows 398"), &content)
        .assert_failure(2, "has 298 rows");
    clinic.assert_totals(398, 398);
    clinic.assert_load(&flags, &content, "100 retracted");
    clinic.assert_totals(298, 298);
}

#[test]
fn regenerated_keys_and_corrections_under_a_new_source_are_refused() {
    let clinic = Clinic::start();
    clinic.assert_load("--id-column id", &format_visits(0, 0..200), "loaded 200 rows");
    let content = format_visits(1_000, 0..210);
    clinic.ingest_text("--id-column id", &content).assert_failure(2, "use --mode replace");
    let correction = "id,service_date,age,dispense_amount\n7,2025-03-04,7,2\n";
    clinic
        .ingest_text("--id-column id --source north", correction)
        .assert_failure(2, "the source is new");
    clinic.assert_load(
        "--id-column id --mode replace --as-of 2025-04-01",
        &content,
        "200 unchanged",
    );
    clinic.assert_totals(210, 210);
}

#[test]
fn rolling_export_replaces_only_its_window() {
    let clinic = Clinic::start();
    clinic.assert_load(
        "--mode replace --as-of 2025-03-03 --to 2025-03-04",
        &format_visits(0, 0..8),
        "loaded 8",
    );
    let mapping = clinic
        .write_file("map.toml", "mode = 'replace'\nwindow_days = 3\nas_of_pattern = '%Y%m%d'");
    let ingest_rows = |rows: &str| {
        let path = clinic
            .write_file("visits_20250305.csv", format!("service_date,age,dispense_amount\n{rows}"));
        clinic.run_command(&format!("ingest --mapping {mapping} {path}"))
    };
    ingest_rows("2025-03-03,2,1\n2025-03-02,1,1\n")
        .assert_failure(2, "line 3: service_date 2025-03-02 is outside");
    ingest_rows("2025-03-03,2,1\n2025-03-05,9,10\n").assert_success();
    clinic.assert_totals(6, 15);
}

#[test]
fn undo_reverts_a_load_and_those_that_depend_on_it() {
    let clinic = Clinic::start();
    for (day, rows) in [(1, "1,10\n2,20\n"), (2, "2,200\n3,30\n"), (3, "3,300\n")] {
        let flags = format!("--mode upsert --id-column id --source claims --as-of 2025-04-0{day}");
        clinic.ingest_text(&flags, &format!("id,dispense_amount\n{rows}")).assert_success();
    }
    clinic.assert_output("status", "source \"claims\": load 3, upsert of ");
    clinic.run_command("undo 9").assert_failure(2, "there is no load 9");
    clinic.run_command("undo 2").assert_failure(2, "--cascade");
    clinic.assert_totals(3, 510);
    clinic
        .assert_output("undo --cascade 2", "again with --mode upsert --as-of 2025-04-03T00:00:00Z");
    clinic.assert_output("undo 2", "already undone");
    clinic.assert_totals(2, 30);
    clinic.assert_output("loads", ",2,claims,upsert,1,2025-04-02T00:00:00Z,undone\n");
    clinic.run_command("audit").assert_success();
}

#[test]
fn assigned_load_is_not_replaced_with_its_former_source() {
    let clinic = Clinic::start();
    clinic.ingest_text("", "service_date,dispense_amount\n2025-03-01,1\n").assert_success();
    clinic.ingest_text("", "service_date,dispense_amount\n2025-03-02,20\n").assert_success();
    clinic.assert_output("assign --source pharmacy 2", "assigned 1 loads to source \"pharmacy\"");
    let content = "service_date,dispense_amount\n2025-03-01,1\n2025-03-03,300\n";
    clinic.assert_load("--mode replace --as-of 2025-04-01", content, "loaded 1 rows");
    clinic.assert_totals(3, 321);
}

#[test]
fn load_beyond_the_burst_of_retractions_is_stored_and_says_that_it_waits() {
    let clinic = Clinic::start();
    let format_flags = |day: u64| format!("--mode upsert --id-column id --as-of 2025-04-{day:02}");
    for day in 1..=9 {
        clinic.assert_load(
            &format_flags(day),
            &format!("id,dispense_amount\n1,{day}\n"),
            "loaded 1",
        );
    }
    clinic.write_file("late.csv", "id,dispense_amount\n1,10\n");
    let _command = clinic.spawn_command(&format!("ingest {} late.csv", format_flags(10)));
    clinic.wait_for_log("after a burst of 8");
    clinic.assert_output("status", "1 committed, 1 unpublished");
    clinic.assert_totals(1, 9);
}

#[test]
fn delete_that_ignored_its_versions_stays_a_duplicate() {
    let clinic = Clinic::start();
    let mapping = clinic.0.get_path("mapping.toml");
    let flags = format!("--mode upsert --id-column id --version-column v --save-mapping {mapping}");
    clinic.assert_load(&flags, "id,v,age\nA,1,30\nB,1,40\n", "loaded 2 rows");
    // Releases of format 4 read the list as if the mapping had no version column.
    let versioned_mapping = std::fs::read_to_string(&mapping).unwrap();
    let lines = versioned_mapping.lines().filter(|line| !line.starts_with("version_columns"));
    std::fs::write(&mapping, Vec::from_iter(lines).join("\n")).unwrap();
    let (delete, list) = (format!("--mapping {mapping} --mode delete --as-of"), "id,v\nA,2\n");
    clinic.assert_load(&format!("{delete} 2026-02-01"), list, "1 retracted");

    std::fs::write(&mapping, versioned_mapping).unwrap();
    let upsert = format!("--mapping {mapping} --as-of 2026-02-02");
    clinic.assert_load(&upsert, "id,v,age\nA,2,31\n", "loaded 1 rows");
    clinic.assert_load(&format!("{delete} 2026-02-01"), list, "already loaded");
    clinic.assert_load(&format!("{delete} 2026-02-03"), "id,v\nA,1\nB,1\n", "1 retracted");
}
