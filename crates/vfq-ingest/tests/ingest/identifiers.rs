//! Repeated and equal rows in files whose unmapped columns identify records.

use std::fs;

use parquet::data_type::{ByteArrayType, Int64Type};
use vfq_core::encoding::{decode, encode};
use vfq_core::value::decode_date;
use vfq_files::fixtures::{get_fixture_path, should_regenerate_fixtures};
use vfq_ingest::overlap::AmbiguityCause::{
    DifferentIdentifiers, EqualIdentifiers, NoIdentifier, PartialOverlap,
};
use vfq_ingest::{FingerprintKey, RowReader};

use crate::parquet::{create_writer, write_column};
use crate::store::{MemoryStore, load_after};
use crate::support::{list_attributes, parse_options};

/// Returns a file with only six distinct rows in the mapped columns. `format_fields` returns the
/// fields of the unmapped `columns` for a record's number.
fn format_file(
    columns: &str,
    records: impl IntoIterator<Item = i64>,
    mut format_fields: impl FnMut(i64) -> String,
) -> String {
    let rows = records.into_iter().map(|record| {
        let (date, sex) = (decode_date(20_000 + record % 3), ["F", "M"][record as usize % 2]);
        format!("{},{date},{sex}\n", format_fields(record))
    });
    format!("{columns},service_date,sex\n{}", String::from_iter(rows))
}

fn format_numbered_file(column: &str, records: impl IntoIterator<Item = i64>) -> String {
    format_file(column, records, |record| record.to_string())
}

#[test]
fn skips_exactly_the_repeated_records_and_keeps_equal_ones() {
    let format_claims = |records: Vec<i64>| format_numbered_file("claim_id", records);
    for repeated_count in [0, 1, 2, 7, 23, 100] {
        for new_count in [0, 1, 5, 700] {
            let records = (1_000..2_000).step_by(7).take(repeated_count);
            let input = format_claims((5_000..).take(new_count).chain(records).collect());
            let result = load_after(format_claims((1..2_000).collect()), input, "");
            assert_eq!(result, Ok(new_count), "{repeated_count} repeated records");
        }
    }
}

#[test]
fn new_export_adds_its_new_records_unless_it_may_correct_stored_ones() {
    let format_claims = |records: Vec<i64>| format_numbered_file("claim_id", records);
    let mut store = MemoryStore::default();
    assert_eq!(store.load_file(format_claims((10..500).collect()), ""), Ok(490));
    assert_eq!(store.load_file(format_claims((10..600).rev().collect()), ""), Ok(100));
    assert_eq!(store.load_file(format_claims((10..601).collect()), ""), Ok(1));
    let without_last_record = format_claims((10..600).chain(700..705).rev().collect());
    assert_eq!(
        store.load_file(&without_last_record, ""),
        Err(PartialOverlap { omitted_row_count: 1 })
    );
    assert_eq!(store.load_file(&without_last_record, "--repeated-rows skip"), Ok(5));
}

#[test]
fn growing_export_that_corrects_its_last_row_is_refused() {
    let mut store = MemoryStore::default();
    store.load_file("id,age\nA,30\n", "").unwrap();
    assert_eq!(store.load_file("id,age\nA,30\nB,4", ""), Ok(1));
    store.files[1].is_replaced = true;
    let result = store.load_file("id,age\nA,30\nB,41\n", "");
    assert_eq!(result, Err(PartialOverlap { omitted_row_count: 1 }));
}

#[test]
fn equal_rows_of_one_file_count_as_often_as_any_file_has_them() {
    let [earlier, input] = [&[7, 7, 8][..], &[9, 7, 8, 7, 7]]
        .map(|records| format_numbered_file("id", records.to_vec()));
    assert_eq!(load_after(earlier, input, "--id-column id"), Ok(2));
}

#[test]
fn identical_row_is_ambiguous_unless_a_column_identifies_the_record() {
    let equal_patients = EqualIdentifiers(vec!["patient".into()]);
    for (column, expected_cause) in [("patient", equal_patients), ("Fallnummer", NoIdentifier)] {
        let earlier = format_numbered_file(column, 10..500);
        assert_eq!(load_after(&earlier, format_numbered_file(column, 500..800), ""), Ok(300));
        let input = format_numbered_file(column, 499..800);
        assert!(load_after(&earlier, format_numbered_file(column, [77]), "").is_err());
        assert_eq!(load_after(&earlier, &input, ""), Err(expected_cause));
        for flags in ["--repeated-rows skip", &format!("--id-column {column}")] {
            assert_eq!(load_after(&earlier, &input, flags), Ok(300), "{flags}");
        }
    }
}

#[test]
fn recognizes_a_record_whose_other_unmapped_fields_have_changed() {
    let [earlier, input] = [(10..500, "Monday"), (499..800, "Tuesday")].map(|(records, day)| {
        format_file("claim_id,exported", records, |record| format!("{record},{day}"))
    });
    assert_eq!(load_after(&earlier, &input, ""), Err(EqualIdentifiers(vec!["claim_id".into()])));
    for flags in ["--repeated-rows skip", "--id-column ClaimId"] {
        assert_eq!(load_after(&earlier, &input, flags), Ok(300), "{flags}");
    }
}

#[test]
fn record_is_not_counted_twice_after_a_mapped_column_is_added_or_removed() {
    let format_narrow = |records| format_numbered_file("claim_id", records);
    let format_wide =
        |records| format_file("claim_id,age", records, |record| format!("{record},40"));
    let equal_identifiers = EqualIdentifiers(vec!["claim_id".into()]);
    assert_eq!(load_after(format_narrow(10..500), format_wide(500..800), ""), Ok(300));
    assert_eq!(
        load_after(format_narrow(10..500), format_wide(499..800), ""),
        Err(equal_identifiers)
    );
    assert_eq!(
        load_after(format_narrow(10..500), format_wide(499..800), "--id-column claim_id"),
        Ok(300)
    );
    assert_eq!(load_after(format_wide(10..500), format_narrow(499..800), ""), Err(NoIdentifier));
}

#[test]
fn row_numbers_and_missing_identifiers_never_drop_a_record() {
    for format_field in [|index: i64| index.to_string(), |_| String::new()] {
        let [earlier, input] = [0..400, 600..610].map(|records| {
            format_file("record_id", records.clone(), |record| {
                format_field(record - records.start + 1)
            })
        });
        let result = load_after(earlier, input, "");
        assert!(matches!(result, Ok(10) | Err(_)), "{result:?}");
    }
}

#[test]
fn export_with_reassigned_identifiers_is_ambiguous() {
    let [earlier, input] = ["a", "b"].map(|prefix| {
        format_file("id,dispense_amount", 0..100, |record| format!("{prefix}{record},{record}"))
    });
    assert_eq!(load_after(&earlier, &input, ""), Err(DifferentIdentifiers(vec!["id".into()])));
    assert_eq!(load_after(&earlier, &input, "--repeated-rows skip"), Ok(0));
    assert_eq!(load_after(&earlier, &input, "--id-column id"), Ok(100));
}

#[test]
fn equal_values_are_not_dropped_if_an_unmapped_field_or_the_time_of_day_differs() {
    let format_day = |header: &str, first_fields: &str| {
        let rows = (10..60).map(|bed| format!("{first_fields},B{bed},{bed}\n"));
        format!("{header},bed,age\n{}", String::from_iter(rows))
    };
    for (header, earlier, later, expected) in [
        ("day", "Monday", "Tuesday", Err(NoIdentifier)),
        ("service_date", "2026-01-31 08:00", "2026-01-31 20:00", Err(NoIdentifier)),
        ("service_date", "2026-01-31", "31/01/2026", Ok(0)),
    ] {
        assert_eq!(
            load_after(format_day(header, earlier), format_day(header, later), ""),
            expected
        );
    }
}

#[test]
fn identifiers_match_across_formats_and_column_orders() {
    let csv = "Claim ID,sex\n0070,F\n0071,F\n".as_bytes();
    let json_lines =
        "{\"sex\":\"f\",\"claimId\":71}\n{\"sex\":\"F\",\"claimId\":\"72\"}\n".as_bytes();
    let mut writer = create_writer("optional binary sex (STRING); optional int64 claim_id;");
    let mut group = writer.next_row_group().unwrap();
    write_column::<ByteArrayType>(&mut group, [Some("F".into()), Some("F".into())].into_iter());
    write_column::<Int64Type>(&mut group, [Some(73), Some(71)].into_iter());
    group.close().unwrap();
    let parquet = &writer.into_inner().unwrap()[..];
    for (earlier, input) in [(csv, json_lines), (json_lines, parquet), (parquet, csv)] {
        assert_eq!(load_after(earlier, input, "--id-column claim_id"), Ok(1));
    }
}

#[test]
fn fingerprints_depend_on_the_key_and_do_not_link_a_patients_records() {
    let input = "patient,age\nAda,40\nAda,41\n".as_bytes();
    let (attributes, options) = (list_attributes(), parse_options(""));
    let fingerprints = [1, 2].into_iter().flat_map(|byte| {
        let reader =
            RowReader::from_stream(input, &attributes, &options, FingerprintKey([byte; _]));
        reader.unwrap().next().unwrap().unwrap().fingerprints
    });
    let words = fingerprints.flat_map(|bits| [0, 16, 32, 48].map(|shift| (bits >> shift) as u16));
    assert_eq!(std::collections::BTreeSet::from_iter(words).len(), 16);
}

#[test]
fn profile_and_fingerprints_match_the_fixture() {
    let mut store = MemoryStore::default();
    let input = format_file("claim_id,note", 7..10, |record| format!("C{record},paid"));
    store.load_file(input, "").unwrap();
    let actual = (store.files[0].profile.clone(), store.batches[0].1.fingerprints.clone());
    let path = get_fixture_path("file-profile.bin");
    if should_regenerate_fixtures() {
        fs::write(&path, encode(&actual)).unwrap();
    }
    assert_eq!(Some(actual), decode(&fs::read(path).unwrap()).ok());
}

#[test]
fn mapping_fixture_holds_every_option() {
    let expected = parse_options(
        "--map age=Years --map sex=Gender --id-column Claim --id-column Line --delimiter ; \
         --date-format %d.%m.%Y --decimal-separator comma --time-zone Europe/Berlin \
         --totals-rows skip --repeated-rows skip",
    );
    assert_eq!(Some(expected), vfq_files::read_toml(&get_fixture_path("mapping.toml")).ok());
}
