//! Parquet files in which a disk sector has been zeroed.

use parquet::data_type::Int32Type;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use vfq_files::fixtures::get_fixture_path;

use crate::parquet::write_column;
use crate::support::*;

const SECTOR_SIZE_BYTES: usize = 512;

/// Returns an uncompressed file without checksums.
fn encode_amounts(amounts: impl Iterator<Item = i32> + Clone, has_dictionary: bool) -> Vec<u8> {
    let schema = parse_message_type("message rows { optional int32 dispense_amount; }").unwrap();
    let properties = WriterProperties::builder().set_dictionary_enabled(has_dictionary).build();
    let mut writer =
        SerializedFileWriter::new(Vec::new(), schema.into(), properties.into()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    write_column::<Int32Type>(&mut group, amounts.map(Some));
    group.close().unwrap();
    writer.into_inner().unwrap()
}

/// Returns the offsets at which a zeroed sector changes the rows of `input` without an error.
fn list_misread_offsets(input: &[u8]) -> Vec<usize> {
    let expected_rows = load_values(input, "").unwrap();
    let is_misread = |&offset: &usize| {
        let mut damaged_input = input.to_vec();
        damaged_input[offset..][..SECTOR_SIZE_BYTES].fill(0);
        load_values(damaged_input, "").is_ok_and(|rows| rows != expected_rows)
    };
    (0..input.len() - SECTOR_SIZE_BYTES).step_by(SECTOR_SIZE_BYTES / 4).filter(is_misread).collect()
}

#[test]
fn refuses_a_zeroed_sector_in_a_dictionary_or_its_indexes() {
    let input = encode_amounts((0..1_200).cycle().take(4_000), true);
    assert_eq!(list_misread_offsets(&input), [0; 0]);
}

#[test]
fn refuses_a_zeroed_sector_among_positive_values() {
    let mut input = encode_amounts(1..1_000, false);
    assert_eq!(list_misread_offsets(&input), [0; 0]);
    input[SECTOR_SIZE_BYTES..][..SECTOR_SIZE_BYTES].fill(0);
    assert_error(input, &["column \"dispense_amount\" has a block of zero bytes"]);
}

#[test]
fn refuses_a_zeroed_sector_in_a_page_with_a_checksum() {
    let mut input = std::fs::read(get_fixture_path("data-files/pyarrow-checksum.parquet")).unwrap();
    assert_eq!(list_misread_offsets(&input), [0; 0]);
    input[SECTOR_SIZE_BYTES..][..SECTOR_SIZE_BYTES].fill(0);
    assert_error(input, &["damaged", "checksum mismatch"]);
}

#[test]
fn loads_long_runs_of_zero() {
    let amounts = [0; 2_000].into_iter().chain(0..1_200).chain([0; 2_000]);
    for has_dictionary in [false, true] {
        let rows = load_values(encode_amounts(amounts.clone(), has_dictionary), "").unwrap();
        assert_eq!(rows, Vec::from_iter(amounts.clone().map(|amount| format!("{amount}.00"))));
    }
}

/// A writer produces the same bytes for a column with those zeros, so only a checksum shows the damage.
#[test]
#[should_panic(expected = "known issue: damage changes values")]
fn known_issue_damaged_parquet_without_checksums_is_refused() {
    let offsets = list_misread_offsets(&encode_amounts(0..1_000, false));
    assert!(offsets.is_empty(), "known issue: damage changes values");
}
