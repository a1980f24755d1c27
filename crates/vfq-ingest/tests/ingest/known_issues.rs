//! Open bugs. Each test asserts the right behavior, and is expected to fail.

use crate::owner::MemoryOwner;
use crate::support::*;

#[test]
#[should_panic(expected = "known issue: a correction without a key counts twice")]
fn known_issue_refuses_a_corrected_date_without_a_key() {
    let mut owner = MemoryOwner::with_file(format_claims("K1,02,10 K2,02,20"), "");
    let result = owner.load_file(format_claims("K2,03,20"), "");
    assert_ne!(result, Ok(1), "known issue: a correction without a key counts twice");
}

#[test]
#[should_panic(expected = "known issue: a footer with valid values is stored")]
fn known_issue_refuses_a_footer_with_valid_values() {
    let result = load_values(format_claims("K1,02,10 K2,02,20 TRL01,05,2"), "");
    assert_ne!(
        result.map(|rows| rows.len()),
        Ok(3),
        "known issue: a footer with valid values is stored"
    );
}

#[test]
#[should_panic(expected = "known issue: ICD-9 codes are stored as ICD-10")]
fn known_issue_refuses_a_column_of_icd9_codes_with_letters() {
    let result = load_values("diagnosis_code\nE8889\nV5869\nE9290\n", "");
    assert!(result.is_err(), "known issue: ICD-9 codes are stored as ICD-10");
}

#[test]
#[should_panic(expected = "known issue: a UTC timestamp keeps its written date")]
fn known_issue_refuses_a_utc_text_without_a_time_zone() {
    let result = load_values("service_date\n2026-03-01T03:00:00Z\n", "");
    assert!(result.is_err(), "known issue: a UTC timestamp keeps its written date");
}

#[test]
#[should_panic(expected = "known issue: an unmapped column is only noted")]
fn known_issue_refuses_to_drop_a_column_without_a_mapping() {
    let result = load_values("DOS,diagnosis_code\n2026-03-01,E11.9\n", "");
    assert!(result.is_err(), "known issue: an unmapped column is only noted");
}

#[test]
#[should_panic(expected = "known issue: identifiers in an unnamed column are ignored")]
fn known_issue_compares_identifiers_in_an_unnamed_column() {
    let mut owner = MemoryOwner::with_file(",age\nV1,30\nV2,40\n", "");
    let result = owner.load_file(",age\nV3,40\n", "--repeated-rows skip-identical");
    assert_ne!(result, Ok(0), "known issue: identifiers in an unnamed column are ignored");
}

#[test]
#[should_panic(expected = "known issue: texts that --value merges are identical")]
fn known_issue_compares_texts_that_have_the_same_value() {
    let flags = "--value payer=Aetna=commercial --value payer=Cigna=commercial \
        --repeated-rows skip-identical";
    let mut owner = MemoryOwner::with_file("patient,payer\nP1,Aetna\nP2,Aetna\n", flags);
    let result = owner.load_file("patient,payer\nP2,Cigna\n", flags);
    assert_ne!(result, Ok(0), "known issue: texts that --value merges are identical");
}

#[test]
#[should_panic(expected = "known issue: a correction under a new source counts twice")]
fn known_issue_refuses_a_file_of_corrections_under_a_new_source() {
    let key = "--id-column claim_id";
    let mut owner = MemoryOwner::with_file(format_claims("K1,02,10 K2,02,20"), key);
    let result = owner.load_file(format_claims("K2,02,25"), &format!("{key} --source north"));
    assert_ne!(result, Ok(1), "known issue: a correction under a new source counts twice");
}

#[test]
#[should_panic(expected = "known issue: codes in a JSON object are only noted")]
fn known_issue_refuses_to_drop_codes_in_a_json_object() {
    let result = load_values(r#"{"service_date":"2026-03-01","dx":{"code":"E11.9"}}"#, "");
    assert!(result.is_err(), "known issue: codes in a JSON object are only noted");
}

#[test]
#[should_panic(expected = "known issue: a record with a misread date is added again")]
fn known_issue_finds_a_record_whose_date_an_earlier_release_misread() {
    let flags = "--value service_date=2024-03=2024-03-15 --id-column rx --id-column service_date";
    // Commit b899c76 stored this row for the date 2024-03-01 too.
    let mut owner = MemoryOwner::with_file("rx,service_date\n1,2024-03\n", flags);
    let result = owner.load_file("rx,service_date\n1,2024-03-01\n", flags);
    assert_ne!(result, Ok(1), "known issue: a record with a misread date is added again");
}

#[test]
#[should_panic(expected = "known issue: a pandas index hides the other columns")]
fn known_issue_compares_named_columns_beside_a_pandas_index() {
    let mut owner = MemoryOwner::with_file("__index_level_0__,claim,age\n0,A,30\n2,B,40\n", "");
    let input = "__index_level_0__,claim,age\n1,C,40\n";
    let result = owner.load_file(input, "--repeated-rows skip-identical");
    assert_eq!(result, Ok(1), "known issue: a pandas index hides the other columns");
}

#[test]
#[should_panic(expected = "known issue: an optional JSON key counts as a changed column")]
fn known_issue_compares_json_files_with_an_optional_key() {
    let earlier = r#"{"id":"A","age":30,"note":"late"} {"id":"B","age":40} "#;
    let mut owner = MemoryOwner::with_file(earlier.replace(' ', "\n"), "");
    let input = r#"{"id":"B","age":40} {"id":"C","age":30} "#.replace(' ', "\n");
    let result = owner.load_file(input, "--repeated-rows skip-identical");
    assert_eq!(result, Ok(1), "known issue: an optional JSON key counts as a changed column");
}

#[test]
#[should_panic(expected = "known issue: midnights of b899c76 seem to lack their Z")]
fn known_issue_adds_a_utc_midnight_before_a_released_one() {
    let flags = "--time-zone America/Los_Angeles --repeated-rows skip-equal";
    let format_row = |time: &str| format!("service_date,age\n2025-03-{time},40\n");
    let mut owner = MemoryOwner::with_file(format_row("15T00:00:00Z"), flags);
    // Like every midnight of b899c76, one without an offset has no kind in its profile.
    let mut local_owner = MemoryOwner::with_file(format_row("14T00:00:00"), flags);
    owner.loads[0].0.profile = local_owner.loads[0].0.profile.take();
    let result = owner.load_file(format_row("14T00:00:00Z"), flags);
    assert_eq!(result, Ok(1), "known issue: midnights of b899c76 seem to lack their Z");
}

#[test]
#[should_panic(expected = "known issue: one stored row matches two rows of a file")]
fn known_issue_skip_equal_keeps_every_record_after_a_change_of_zone() {
    let rows = [
        "2025-02-17T20:00:00Z,7,w0",
        "2025-01-13T20:00:00Z,30,w0",
        "2025-01-13T02:00:00Z,30,w1",
        "2025-02-16T20:00:00Z,7,w0",
        "2025-01-14T02:00:00Z,30,w0",
        "2025-01-13T02:00:00Z,30,w0",
        "2025-02-15T20:00:00Z,7,w0",
        "2025-01-13T02:00:00Z,30,w0",
        "2025-01-14T02:00:00Z,30,w0",
        "2025-02-14T20:00:00Z,7,w0",
        "2025-01-14T02:00:00Z,30,w0",
        "2025-01-13T02:00:00Z,30,w0",
        "2025-02-13T20:00:00Z,7,w0",
        "2025-01-13T02:00:00Z,30,w1",
        "2025-01-14T02:00:00Z,30,w0",
    ];
    let (mut owner, mut row_count) = (MemoryOwner::new(), 0);
    for start_index in (0..rows.len()).step_by(3).rev() {
        let zone = if row_count == 0 { "UTC" } else { "America/Chicago" };
        let flags = format!("--repeated-rows skip-equal --changed-rows skip --time-zone {zone}");
        let input = format!("service_date,days_supply,room\n{}\n", rows[start_index..].join("\n"));
        row_count += owner.load_file(input, &flags).unwrap();
    }
    assert_eq!(row_count, 15, "known issue: one stored row matches two rows of a file");
}
