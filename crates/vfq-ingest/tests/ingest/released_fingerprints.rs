//! Files without a key that overlap the loads of earlier releases.

use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_files::FileFormat;
use vfq_ingest::repeats::FileProfile;
use vfq_ingest::{EarlierRelease, FingerprintKey, IngestOptions, RowReader};

use crate::owner::MemoryOwner;
use crate::released_loads::{open_owner, read_file};
use crate::support::*;

const ACTION: &str = "--repeated-rows skip-identical";
const DRUG_VALUE: &str = "--value drug_code=314076=C09AA03";
const VISITS_HEADER: &str = "patient,service_date,diagnosis_code,years\n";
const CLAIMS_HEADER: &str = "claim_id,service_date,diagnosis_code,dispense_amount\n";
const INVALID_HEADER: &str = "claim_id,service_date,diagnosis_code,drug_code,years\n";

/// Returns a file in which the rows with `numbers` differ only in their unmapped name.
fn format_names(numbers: std::ops::Range<usize>) -> String {
    let rows = numbers.map(|number| format!("N{number},2026-04-01\n"));
    format!("name,service_date\n{}", String::from_iter(rows))
}

/// Returns the first record of `invalid.csv`, with another column.
fn format_replaced_row_with_note() -> String {
    INVALID_HEADER.replace('\n', ",note\n") + "J1,1900-01-01,None,314076,60,paid\n"
}

/// Returns an owner on which release 0.1.0 has loaded `input` with an unknown `--id-column`.
fn create_owner_with_unknown_identifiers(input: &str) -> MemoryOwner {
    let mut owner = create_legacy_owner(input, Some([1; 2]));
    owner.batches[0].2.iter_mut().for_each(|hash| *hash = *hash >> 48 << 48);
    owner
}

/// Returns an owner on which release 0.1.0 has loaded `input`, and inferred no identifier.
fn create_legacy_owner(input: &str, identifier_layout: Option<[u64; 2]>) -> MemoryOwner {
    create_legacy_owner_with_flags(input, "", identifier_layout)
}

/// Like [`create_legacy_owner`], with the values that `flags` give.
fn create_legacy_owner_with_flags(
    input: &str,
    flags: &str,
    identifier_layout: Option<[u64; 2]>,
) -> MemoryOwner {
    let mut owner = MemoryOwner::with_file(input, flags);
    let batch =
        open_reader(input.as_bytes(), &parse_options(flags)).unwrap().next().unwrap().unwrap();
    let attributes = Vec::from_iter(batch.rows.columns.keys().copied());
    let counts = [batch.rows.row_count as u64, 0];
    let profile = (attributes, counts, None::<[i64; 2]>, [true; 2], identifier_layout, [0_u64; 3]);
    let summary = FileFormat { magic: b"vfq-source", version: 4 }.encode(&profile);
    owner.loads[0].0.profile = Some(FileProfile::decode(&summary).unwrap());
    owner.batches[0].2 = batch.fingerprints;
    owner
}

#[test]
fn other_patients_are_not_identical_to_a_released_row() {
    // Several of these share 16 bits of their fingerprint with the stored row of Bob.
    let rows = (0..300_000).map(|number| format!("P{number},2026-04-01,E119,50\n"));
    let input = VISITS_HEADER.to_owned() + &String::from_iter(rows);
    open_owner().assert_refusal(&input, ACTION, &["1 of its rows", "cannot be compared"]);
    let input = input + "Ann,2026-04-01,I10X,40\n";
    for flags in [ACTION.into(), format!("{ACTION} --id-column patient --id-column years")] {
        let mut owner = open_owner();
        let flags = owner.add_code(&input, &flags, "keep");
        assert_eq!(owner.load_file(&input, &flags), Ok(300_000), "{flags}");
    }
}

#[test]
fn sixteen_bits_decide_only_among_few_released_rows() {
    let mut owner = create_owner_with_unknown_identifiers(&format_names(0..16));
    assert_eq!(owner.load_file(format_names(1..16), ACTION), Ok(0));
    let mut owner = create_owner_with_unknown_identifiers(&format_names(0..2000));
    let input = format_names(2000..4000);
    owner.assert_refusal(&input, ACTION, &["2000 of its rows", "cannot be compared"]);
    owner.has_load_id = true;
    assert_eq!(owner.load_file(input, "--repeated-rows keep"), Ok(2000));
}

#[test]
fn skip_refuses_rows_with_the_values_of_many_released_rows() {
    let mut owner = create_owner_with_unknown_identifiers(&format_names(0..100));
    owner.assert_refusal(format_names(50..150), "--repeated-rows skip", &["cannot be compared"]);
}

#[test]
fn replaced_row_is_uncertain_among_many_released_rows() {
    let format_rows = |numbers: std::ops::Range<usize>| {
        let rows = numbers.map(|number| format!("N{number},2026-04-01,99\n"));
        format!("name,service_date,age\n{}", String::from_iter(rows))
    };
    let mut owner = create_owner_with_unknown_identifiers(&format_rows(0..20));
    let (input, flags) = (format_rows(10..25), format!("{ACTION} --null age=99"));
    owner.assert_refusal(&input, &flags, &["10 of its rows", "--uncertain-rows"]);
    let skip_flags = owner.add_code(&input, &flags, "skip");
    assert_eq!(owner.load_file(input, &skip_flags), Ok(5));
    assert_eq!(owner.load_file(format_rows(25..30), &flags), Ok(5));
}

#[test]
fn rows_without_an_optional_identifier_are_identical_to_many_released_rows() {
    // A row without identifiers has the same fingerprint in `create_legacy_owner` as in 0.1.0.
    let mut owner = create_legacy_owner(&format_names(0..100), Some([1; 2]));
    assert_eq!(owner.load_file(format_names(50..100) + "N100,2026-04-02\n", ACTION), Ok(1));
}

#[test]
#[should_panic(expected = "known issue: 16 bits of a fingerprint match by chance")]
fn known_issue_row_with_a_released_identifier_is_never_identical_by_chance() {
    let rows = (51..300_000).map(|years| format!("Bob,2026-04-01,E119,{years}\n"));
    let result =
        open_owner().load_file(VISITS_HEADER.to_owned() + &String::from_iter(rows), ACTION);
    assert_ne!(result, Ok(299_948), "known issue: 16 bits of a fingerprint match by chance");
}

#[test]
fn row_with_a_normalized_code_is_identical_to_its_released_row() {
    let rows = "Bob,2026-04-01,E119,50\nCy,2026-04-01,I10X,40\nAnn,2026-04-01,I10X,40\n";
    assert_eq!(open_owner().load_file([VISITS_HEADER, rows].concat(), ACTION), Ok(1));
}

#[test]
fn finds_released_rows_whose_texts_the_job_has_to_replace() {
    let stored_row = read_file("invalid.csv").lines().nth(1).unwrap().to_owned();
    let input = format!("{INVALID_HEADER}{}\n{stored_row}\n", stored_row.replace("J1", "J3"));
    for dates in ["--null service_date=1900-01-01", "--sentinel-dates null"] {
        let (mut owner, flags) = (open_owner(), format!("{ACTION} {DRUG_VALUE} {dates}"));
        owner.assert_refusal(&input, &flags, &["1 of its rows, from line 3", "--changed-rows"]);
        assert_eq!(owner.load_file(&input, &format!("{flags} --changed-rows skip")), Ok(1));
    }
}

#[test]
fn finds_a_released_sentinel_that_is_a_month_or_was_converted() {
    let format_row = |date| format!("name,service_date\nAnn,{date}\n");
    let zone = "--time-zone America/Chicago";
    // In the second case, the job has gained its zone.
    for (date, old_zone) in
        [("1970-01-01T00:00:00Z", zone), ("1970-01-01T00:00:00Z", ""), ("1900-01", "")]
    {
        let old_flags = format!("--sentinel-dates keep {old_zone}");
        let mut owner = create_legacy_owner_with_flags(&format_row(date), &old_flags, None);
        let input = format_row(date).replace("Ann", "Bob,2026-04-01\nAnn");
        // Only values are compared, since this owner lacks the hash of a time that 0.1.0 stored.
        let flags = format!("--repeated-rows skip-equal {zone} --sentinel-dates null");
        owner.assert_refusal(&input, &flags, &["1 of its rows, from line 3", "--changed-rows"]);
        assert_eq!(owner.load_file(input, &format!("{flags} --changed-rows skip")), Ok(1));
    }
}

#[test]
fn equal_replaced_rows_match_one_stored_row_each() {
    // Each day adds a dated and an undated row, at the start of the file.
    let format_export = |day_count: usize| {
        let rows = (1..=day_count).rev().map(|day| format!("A,2026-04-0{day}\nA,1900-01-01\n"));
        format!("ward,service_date\n{}", String::from_iter(rows))
    };
    let (input, old_flags) = (format_export(3), "--sentinel-dates keep");
    let flags = format!("{ACTION} --sentinel-dates null --changed-rows skip");
    for mut owner in [
        create_legacy_owner_with_flags(&input, old_flags, None),
        MemoryOwner::with_file(&input, old_flags),
    ] {
        for day_count in 4..8 {
            assert_eq!(owner.load_file(format_export(day_count), &flags), Ok(2), "{day_count}");
        }
    }
}

#[test]
fn keep_refuses_a_version_of_a_released_file_with_a_replaced_text() {
    let format_rows = |header: &str, numbers: std::ops::Range<usize>| {
        let rows = numbers.map(|number| format!("N{number},2026-04-01,{}\n", 99 - number));
        format!("{header},service_date,age\n{}", String::from_iter(rows))
    };
    let mut owner = create_legacy_owner(&format_rows("name", 0..10), None);
    let flags = "--repeated-rows keep --null age=99 --null age=70";
    owner.assert_refusal(format_rows("person", 0..15), flags, &["10 of its rows", "version"]);
    assert_eq!(owner.load_file(format_rows("person", 20..40), flags), Ok(20));
}

#[test]
fn finds_a_released_row_whose_number_is_now_replaced() {
    let input = [CLAIMS_HEADER, "K2,2026-03-02,E119,20\n"].concat();
    let flags = format!("{ACTION} --value dispense_amount=20=21");
    open_owner().assert_refusal(input, &flags, &["1 of its rows", "--changed-rows"]);
}

#[test]
fn replaced_row_is_uncertain_if_repeats_have_other_columns() {
    let input = format_replaced_row_with_note() + "EOF,,,,,paid\nJ4,2026-07-01,I10,,1,paid\n";
    let flags =
        format!("--repeated-rows skip --totals-rows keep {DRUG_VALUE} --sentinel-dates null");
    for (action, expected) in [("skip", 1), ("keep", 2)] {
        let mut owner = open_owner();
        let flags = owner.add_code(&input, &flags, action);
        assert_eq!(owner.load_file(&input, &flags), Ok(expected));
    }
}

#[test]
#[should_panic(expected = "known issue: another column hides a replaced row of 0.1.0")]
fn known_issue_finds_a_replaced_row_that_has_gained_a_column() {
    let flags = format!("{ACTION} {DRUG_VALUE} --sentinel-dates null");
    let result = open_owner().load_file(format_replaced_row_with_note(), &flags);
    assert_ne!(result, Ok(1), "known issue: another column hides a replaced row of 0.1.0");
}

#[test]
fn finds_a_drug_that_version_5_stored_as_a_diagnosis() {
    let header = "name,service_date,diagnosis_code\n";
    let mut owner = MemoryOwner::with_file([header, "Ann,2026-04-01,A10.BA02\n"].concat(), "");
    let profile = owner.loads[0].0.profile.as_mut().unwrap();
    let summary = FileFormat { magic: b"vfq-source", version: 5 }.encode(profile);
    *profile = FileProfile::decode(&summary).unwrap();
    let input = [header, "Bob,2026-04-01,A10BA02\nAnn,2026-04-01,A10BA02\n"].concat();
    let flags = format!("{ACTION} --null diagnosis_code=A10BA02");
    owner.assert_refusal(&input, &flags, &["1 of its rows, from line 3", "--changed-rows"]);
    assert_eq!(owner.load_file(input, &format!("{flags} --changed-rows skip")), Ok(1));
}

#[test]
fn version_5_read_only_an_epoch_in_an_announced_date_as_written() {
    let attributes = [(AttributeId(20), Attribute::new("birth_date", ValueType::Date))];
    let options = IngestOptions {
        earlier_release: Some(EarlierRelease::SpelledKeys),
        ..parse_options("--null birth_date=1970-01-01 --sentinel-dates null")
    };
    let input = "birth_date\n1970-01-01\n1900-01-01\n".as_bytes();
    let reader = RowReader::from_stream(input, &attributes, &options, FingerprintKey([7; _]));
    let rows = reader.unwrap().next().unwrap().unwrap().rows;
    let values = [0, 1].map(|index| rows.columns[&AttributeId(20)].get_value(index).as_integer());
    assert_eq!(values, [Some(0), None]);
}

#[test]
fn refuses_a_keyless_correction_of_a_released_row() {
    // Release 0.1.0 stored the code of K1 as `I10X`.
    let input = [CLAIMS_HEADER, "K4,2026-03-02,I10,40\nK1,2026-03-02,I10,11\n"].concat();
    let rolling_input = input.clone() + "K2,2026-03-02,E119,20\n";
    for (input, flags) in [(input, ""), (rolling_input, "--repeated-rows skip")] {
        let mut owner = open_owner();
        owner.assert_refusal(&input, flags, &["1 of its rows, from line 3", "be corrections"]);
        assert_eq!(owner.load_file(input, ACTION), Ok(2));
    }
}

#[test]
fn released_row_is_not_corrected_by_another_source_or_a_file_that_repeats_it() {
    let input = [CLAIMS_HEADER, "K2,2026-03-02,E119,21\n"].concat();
    assert_eq!(open_owner().load_file(&input, "--source billing"), Ok(1));
    let input = input + "K2,2026-03-02,E119,20\nK4,2026-03-02,I10,40\n";
    assert_eq!(open_owner().load_file(input, "--repeated-rows skip"), Ok(2));
}

#[test]
fn correction_needs_exactly_one_released_row_with_its_date_and_fields() {
    let header = "name,service_date,age\n";
    let rows = "Ann,2026-04-01,1\nBob,2026-04-01,2\nBob,2026-04-01,3\nCy,,4\n";
    let mut owner = create_legacy_owner(&[header, rows].concat(), None);
    owner.assert_refusal([header, "Ann,2026-04-01,5\n"].concat(), "", &["be corrections"]);
    let rows = "Ann,2026-04-02,5\nBob,2026-04-01,6\nCy,,7\nDi,2026-04-01,8\n";
    assert_eq!(owner.load_file([header, rows].concat(), ""), Ok(4));
}

#[test]
fn replaced_text_is_no_correction_of_its_released_row() {
    let rows = "K2,2026-03-02,E119,20\nK4,2026-03-02,I10,40\n";
    let flags = "--repeated-rows skip --changed-rows skip --null diagnosis_code=E119";
    assert_eq!(open_owner().load_file([CLAIMS_HEADER, rows].concat(), flags), Ok(1));
}

#[test]
fn chance_match_of_sixteen_bits_is_no_correction() {
    // Several of these share 16 bits of their fingerprint with the stored row of Bob.
    let rows = (51..300_000).map(|years| format!("Bob,2026-04-01,J45,{years}\n"));
    let input = VISITS_HEADER.to_owned() + &String::from_iter(rows);
    assert_eq!(open_owner().load_file(input, ""), Ok(299_949));
}

#[test]
#[should_panic(expected = "known issue: new rows with its identifier hide a correction")]
fn known_issue_finds_a_correction_among_new_rows_with_its_released_identifier() {
    let rows = (50..70).map(|years| format!("Bob,2026-04-01,J45,{years}\n"));
    let result = open_owner().load_file(VISITS_HEADER.to_owned() + &String::from_iter(rows), "");
    assert_ne!(result, Ok(20), "known issue: new rows with its identifier hide a correction");
}

#[test]
#[should_panic(expected = "known issue: unknown identifiers hide a correction")]
fn known_issue_finds_a_correction_of_a_released_row_with_unknown_identifiers() {
    let format_row = |age| format!("name,service_date,age\nAnn,2026-04-01,{age}\n");
    let result = create_owner_with_unknown_identifiers(&format_row(1)).load_file(format_row(2), "");
    assert_ne!(result, Ok(1), "known issue: unknown identifiers hide a correction");
}

#[test]
#[should_panic(expected = "known issue: a time that 0.1.0 omitted resembles a correction")]
fn known_issue_loads_a_new_record_at_a_time_that_a_released_row_lacks() {
    // Release 0.1.0 stored this fingerprint for the time 202604010830 too.
    let mut owner = create_legacy_owner("name,service_date,age\nAnn,2026-04-01,1\n", None);
    let input = "name,service_date,age\nAnn,202604011630,2\n";
    let result = owner.load_file(input, "--date-format %Y%m%d%H%M");
    assert!(
        !result.is_err_and(|message| message.contains("be corrections")),
        "known issue: a time that 0.1.0 omitted resembles a correction"
    );
}

#[test]
#[should_panic(expected = "known issue: an overlap with many equal released rows is refused")]
fn known_issue_skips_an_overlap_with_many_equal_released_rows() {
    let mut owner = create_owner_with_unknown_identifiers(&format_names(0..40));
    let result = owner.load_file(format_names(10..40) + "N40,2026-04-02\n", "--repeated-rows skip");
    assert_eq!(result, Ok(1), "known issue: an overlap with many equal released rows is refused");
}

#[test]
#[should_panic(expected = "known issue: keep takes a new day for a version of a released file")]
fn known_issue_keep_adds_a_new_morning_after_a_released_file() {
    let format_day = |day: u32, row_count: u32| {
        let rows =
            (0..row_count).map(|index| format!("N{day}-{index},2025-04-{day}T21:{index:02}:00Z\n"));
        format!("name,service_date\n{}", String::from_iter(rows))
    };
    let flags = "--repeated-rows keep --time-zone Pacific/Auckland";
    let mut owner = create_legacy_owner_with_flags(&format_day(14, 12), flags, None);
    let result = owner.load_file(format_day(15, 15), flags);
    assert_eq!(
        result,
        Ok(15),
        "known issue: keep takes a new day for a version of a released file"
    );
}
