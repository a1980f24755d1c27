//! A `--source` or `--repeated-rows keep` that is added to a job does not store its rows again.

use crate::owner::MemoryOwner;
use crate::support::{format_claims, parse_options};

#[test]
fn keep_adds_only_the_new_rows_of_a_grown_file() {
    let mut owner = MemoryOwner::with_file("age\n1\n2\n", "");
    assert_eq!(owner.load_file("age\n3\n", ""), Ok(1));
    owner.assert_refusal("age\n1\n2\n3\n", "", &["1 of its rows", "--repeated-rows keep"]);
    assert_eq!(owner.load_file("age\n1\n2\n3\n", "--repeated-rows keep"), Ok(1));
    assert_eq!(owner.load_file("age\n1\n2\n4\n", "--repeated-rows keep"), Ok(1));
}

#[test]
fn refuses_a_new_source_that_repeats_records_without_a_source() {
    for (rows, key) in
        [("1,02,10 2,02,20 3,03,5", ""), ("2,02,20 3,03,5 4,03,5", "--id-column claim_id")]
    {
        let mut owner = MemoryOwner::with_file(format_claims("1,02,10 2,02,20"), key);
        let (input, flags) = (format_claims(rows), format!("{key} --source billing"));
        owner.assert_refusal(&input, &flags, &["without --source"]);
        assert_eq!(owner.load_file(&input, &format!("{flags} --repeated-rows keep")), Ok(3));
    }
}

#[test]
fn refuses_a_later_file_of_a_source_that_repeats_records_without_a_source() {
    let mut owner =
        MemoryOwner::with_file(format_claims("1,02,10 2,02,20"), "--id-column claim_id");
    let flags = "--id-column claim_id --source billing";
    assert_eq!(owner.load_file(format_claims("3,03,5 4,03,5"), flags), Ok(2));
    owner.assert_refusal(format_claims("2,02,20 3,03,5"), flags, &["1 of its", "without --source"]);
    // A row that was declared new belongs to the source from then on.
    let keep = format!("{flags} --repeated-rows keep");
    assert_eq!(owner.load_file(format_claims("2,02,20 3,03,5"), &keep), Ok(1));
    assert_eq!(owner.load_file(format_claims("5,03,5 2,02,20"), flags), Ok(1));
}

/// Returns an owner with the rows 1 and 2 without a source, and 3 and 4 in the source `branch`.
fn create_owner_with_branch() -> MemoryOwner {
    let mut owner = MemoryOwner::with_file("age,room\n1,A\n2,B\n", "");
    assert_eq!(owner.load_file("age,room\n3,A\n4,B\n", "--source branch"), Ok(2));
    owner
}

#[test]
fn independent_source_skips_only_its_own_repeats() {
    let (mut owner, flags) =
        (create_owner_with_branch(), "--source branch --repeated-rows skip-identical");
    let input = "age,room\n4,B\n2,B\n5,A\n6,B\n";
    owner.assert_refusal(input, flags, &["1 of its", "without --source", "--independent-source"]);
    assert_eq!(owner.load_file(input, &format!("{flags} --independent-source")), Ok(3));
}

#[test]
fn saved_independence_applies_only_to_its_source() {
    for (flags, expected) in [("", true), ("--source branch", true), ("--source billing", false)] {
        let saved = parse_options("--source branch --independent-source");
        assert_eq!(parse_options(flags).with_defaults(saved).independent_source, expected);
    }
}

#[test]
fn later_file_of_a_source_adds_no_row_that_was_loaded_without_one() {
    let input = "age,room\n2,B\n5,A\n6,B\n";
    create_owner_with_branch().assert_refusal(input, "--source branch", &["without --source"]);
}

#[test]
fn source_without_unmapped_columns_adds_no_row_that_was_loaded_without_one() {
    let mut owner = MemoryOwner::with_file("age\n1\n2\n", "");
    owner.assert_refusal("age\n2\n3\n", "--source branch", &["without --source"]);
    assert_eq!(owner.load_file("age\n2\n3\n", "--source branch --independent-source"), Ok(2));
}

#[test]
fn keep_adds_no_short_earlier_version() {
    let keep = "--repeated-rows keep";
    let mut owner = MemoryOwner::with_file(format_export(0..3), "");
    assert_eq!(owner.load_file(format_export(0..6), keep), Ok(3));
    for row_count in [1, 2, 4, 5] {
        owner.assert_refusal(format_export(0..row_count), keep, &["versions of one"]);
    }
    assert_eq!(owner.load_file(format_export(0..7), keep), Ok(1));
}

#[test]
fn keep_refuses_an_unidentified_later_version_of_a_short_file() {
    let mut owner = MemoryOwner::with_file(format_export(0..2), "");
    let flags = "--repeated-rows keep --map age=age --map dispense_amount=paid";
    owner.assert_refusal(format_export(0..30), flags, &["2 of its", "versions of one"]);
}

/// Returns an export with a totals row, whose claims have the numbers `ids`.
fn format_export(ids: std::ops::Range<u32>) -> String {
    let rows = ids.enumerate().map(|(index, id)| format!("K{id},{},1\n", index % 90));
    format!("claim_id,age,paid\n{}Total,,\n", String::from_iter(rows))
}

#[test]
fn keep_refuses_an_earlier_version_of_a_stored_file() {
    let keep = "--repeated-rows keep";
    let mut owner = MemoryOwner::with_file(format_export(0..10), keep);
    assert_eq!(owner.load_file(format_export(0..400_000), keep), Ok(399_990));
    for (row_count, expected) in [(8, "8 of its"), (30, "20 of its"), (390_000, "389990 of its")] {
        owner.assert_refusal(format_export(0..row_count), keep, &[expected, "versions of one"]);
    }
    assert_eq!(owner.load_file(format_export(0..30), "--repeated-rows skip-equal"), Ok(0));
    assert_eq!(owner.load_file(format_export(1..31), keep), Ok(30));
}

#[test]
fn keep_refuses_a_grown_file_that_neither_digests_nor_bytes_identify() {
    let mut owner = MemoryOwner::with_file(format_export(0..20), "");
    let flags = "--repeated-rows keep --map age=age --map dispense_amount=paid";
    owner.assert_refusal(format_export(0..30), flags, &["20 of its", "versions of one"]);
}

#[test]
fn keep_refuses_another_version_of_a_file_with_an_incomplete_last_line() {
    let complete = "age,note\n1,first\n2,second\n3,third\n4,fourth\n";
    let incomplete = complete.strip_suffix("rd\n4,fourth\n").unwrap();
    for [earlier, input] in [[incomplete, complete], [complete, incomplete]] {
        let mut owner = MemoryOwner::with_file(earlier, "");
        owner.assert_refusal(input, "--repeated-rows keep", &["2 of its", "versions of one"]);
    }
}

#[test]
fn keep_adds_a_file_that_shares_only_its_first_row() {
    let (short, long) = ("age\n1\n9\n", "age\n1\n2\n4\n");
    for (earlier, input, expected) in [(short, long, 3), (long, short, 2)] {
        let mut owner = MemoryOwner::with_file(earlier, "");
        assert_eq!(owner.load_file(input, "--repeated-rows keep"), Ok(expected));
    }
}

#[test]
fn keep_adds_no_version_of_a_file_with_an_incomplete_second_row() {
    let (incomplete, complete) =
        ("age,note\n1,first\n2,sec", "age,note\n1,first\n2,second\n4,third\n");
    for [earlier, input] in [[incomplete, complete], [complete, incomplete]] {
        let mut owner = MemoryOwner::with_file(earlier, "");
        owner.assert_refusal(input, "--repeated-rows keep", &["1 of its", "versions of one"]);
    }
}

#[test]
fn source_with_another_key_adds_no_row_that_was_loaded_without_one() {
    for key in ["", "--id-column claim_id --id-column service_date"] {
        let mut owner =
            MemoryOwner::with_file(format_claims("K1,02,10 K2,02,20"), "--id-column claim_id");
        let (input, flags) = (format_claims("K2,02,20 K3,03,5"), format!("--source billing {key}"));
        owner.assert_refusal(&input, &flags, &["1 of its", "without --source"]);
        assert_eq!(owner.load_file(&input, &format!("{flags} --independent-source")), Ok(2));
    }
}

#[test]
fn source_with_another_key_adds_rows_with_other_values_or_attributes() {
    let mut owner =
        MemoryOwner::with_file(format_claims("K1,02,10 K2,02,20"), "--id-column claim_id");
    assert_eq!(owner.load_file(format_claims("R1,02,5 R2,03,20"), "--source branch"), Ok(2));
    assert_eq!(owner.load_file("visit,service_date\nV1,2026-03-02\n", "--source visits"), Ok(1));
}

#[test]
fn keep_finds_a_renamed_grown_file_whose_column_has_another_attribute() {
    let mut owner = MemoryOwner::with_file("weight\n1\n2\n", "--map age=weight");
    owner.file_name = "export-2.csv";
    let (input, flags) = ("weight\n1\n2\n3\n", "--map days_supply=weight --repeated-rows keep");
    owner.assert_refusal(input, flags, &["2 of its", "--changed-rows skip"]);
    assert_eq!(owner.load_file(input, &format!("{flags} --changed-rows skip")), Ok(1));
}
