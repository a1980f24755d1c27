//! Keys, versions and deletion flags.

use std::collections::BTreeSet;

use parquet::data_type::{
    ByteArray, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, Int32Type, Int64Type,
};
use vfq_ingest::{KeySecret, Position, ReadSettings, RowReader};
use vfq_store::{LoadBatch, RecordVersion};

use crate::parquet::{create_writer, write_column};
use crate::support::*;

const KEY: &str = "--id-column id";

pub fn read_batches(input: impl AsRef<[u8]>, flags: &str) -> Result<Vec<LoadBatch>, String> {
    let reader = open_reader(input.as_ref(), &parse_options(flags));
    let batches = reader.and_then(|reader| reader.map(|batch| Ok(batch?.records)).collect());
    batches.map_err(|error| error.to_string())
}

fn read_keys(input: impl AsRef<[u8]>, flags: &str) -> Vec<u128> {
    read_batches(input, flags).unwrap().into_iter().flat_map(|batch| batch.keys).collect()
}

fn hash_text(text: &str) -> u128 {
    read_keys(format!("id,age\n{text},1\n"), "--id-column id --totals-rows keep")[0]
}

/// Returns a Parquet file of one row, with an age and with `value` in the column `field`.
fn encode_parquet<T: DataType>(field: &str, value: T::T) -> Vec<u8> {
    let mut writer = create_writer(&format!("optional int32 age; optional {field};"));
    let mut group = writer.next_row_group().unwrap();
    write_column::<Int32Type>(&mut group, [Some(40)].into_iter());
    write_column::<T>(&mut group, [Some(value)].into_iter());
    group.close().unwrap();
    writer.into_inner().unwrap()
}

/// Returns the lines of the rows that `flags` delete.
fn list_deleted_lines(input: &str, flags: &str) -> Vec<u64> {
    let batches = open_reader(input.as_bytes(), &parse_options(flags)).unwrap().map(Result::unwrap);
    let deletions = batches.filter(|batch| batch.records.is_deleted.contains(&true));
    let get_line = |(Position::Line(line) | Position::Row(line))| line;
    deletions.flat_map(|batch| batch.positions).map(get_line).collect()
}

fn parse_version(fields: &str) -> Result<RecordVersion, String> {
    let (names, flags) = match fields.contains(',') {
        true => ("a,b", "--version-column a --version-column b"),
        false => ("a", "--version-column a"),
    };
    let batches =
        read_batches(format!("id,age,{names}\nK1,4,{fields}\n"), &format!("{KEY} {flags}"));
    Ok(batches?[0].versions[0])
}

#[test]
fn key_matches_across_formats() {
    for input in [
        encode_parquet::<Int64Type>("int64 id", 71),
        encode_parquet::<Int32Type>("int32 ID (DECIMAL(9,2))", 7_100),
        encode_parquet::<ByteArrayType>("binary id (STRING)", "71  ".into()),
        b"{\"age\":4,\"id\":71}\n".into(),
        b"{\"age\":4,\"Id\":\" \\u00371\"}\n".into(),
        b"age;id\n4;\" 71\"\n".into(),
        b"id,age\n71.0,4\n".into(),
        b"id,age\n=\"71\",4\n".into(),
    ] {
        assert_eq!(read_keys(&input, KEY), [hash_text("71")], "{}", input.escape_ascii());
    }
}

#[test]
fn typed_parquet_key_has_its_iso_or_hexadecimal_text() {
    let uuid = ByteArray::from(Vec::from_iter(0..16)).into();
    for (input, text) in [
        (encode_parquet::<Int32Type>("int32 id (DATE)", 20_150), "2025-03-03"),
        (
            encode_parquet::<Int64Type>("int64 id (TIMESTAMP(MILLIS,true))", 1_500),
            "1970-01-01T00:00:01.500Z",
        ),
        (
            encode_parquet::<Int64Type>("int64 id (TIMESTAMP(NANOS,false))", -1_000_000_000),
            "1969-12-31T23:59:59",
        ),
        (encode_parquet::<Int64Type>("int64 id (TIME(MICROS,false))", 60_000_000), "00:01:00"),
        (encode_parquet::<ByteArrayType>("binary id", vec![0x20, 0xff].into()), "20ff"),
        (
            encode_parquet::<FixedLenByteArrayType>("fixed_len_byte_array(16) id (UUID)", uuid),
            "00010203-0405-0607-0809-0a0b0c0d0e0f",
        ),
    ] {
        assert_eq!(read_keys(input, KEY), [hash_text(text)], "{text}");
    }
}

#[test]
fn different_texts_are_different_keys() {
    let texts =
        ["71", "071", "71.1", "71.10", "k71", "K71", "20250303T083000Z", "20250303T093000Z"];
    assert_eq!(BTreeSet::from_iter(texts.map(hash_text)).len(), texts.len());
    let (input, flags) =
        ("a,b,age\n1,23,4\n12,3,4\n23,1,4\n,123,4\n123,,4\n", "--id-column a --id-column b");
    let keys = read_keys(input, flags);
    assert_eq!(BTreeSet::from_iter(&keys).len(), 5);
    assert_eq!(read_keys(input, "--id-column B --id-column a"), keys);
    let input = "service_date\n2025-03-03 08:00\n2025-03-03 09:00\n";
    assert_eq!(BTreeSet::from_iter(read_keys(input, "--id-column service_date")).len(), 2);
}

#[test]
fn key_depends_on_the_secret_and_matches_the_test_vector() {
    assert_eq!(format!("{:032x}", hash_text("K1")), "e219f04bea5a7bcfd7d4b5c71b4b342d");
    let settings =
        ReadSettings { key_secret: KeySecret([8; _]), ..create_settings(&parse_options(KEY)) };
    let mut reader = RowReader::from_stream(&b"id,age\nK1,1\n"[..], &settings).unwrap();
    assert_ne!(reader.next().unwrap().unwrap().records.keys, [hash_text("K1")]);
}

#[test]
fn refuses_a_key_that_is_empty_a_float_or_no_scalar() {
    for (input, expected) in [
        ("id,age\nK1,4\n,5\nK2,6\n".into(), "line 3, column \"id\": the key is empty"),
        ("id,age\nK1,4\nNULL,5\nK2,6\n".into(), "the key is empty"),
        ("id,age\n1.23457E+11,5\n".into(), "lost digits"),
        ("id,age\n202503010000000512.0,5\n".into(), "lost digits"),
        (",age\n1,5\n".into(), "there is no column \"id\""),
        ("id,ID,age\n1,2,5\n".replace("id", "Id").into(), "more than one column"),
        ("{\"id\":{\"value\":1},\"age\":5}\n".into(), "a JSON array or object"),
        ("{\"id\":1,\"age\":5}\n{\"age\":6}\n{\"id\":2,\"age\":5}\n".into(), "line 2"),
        (encode_parquet::<DoubleType>("double id", 7.0), "is a float"),
    ] {
        let message = read_batches(input, KEY).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn versions_are_ordered_by_value() {
    for ascending in [
        &["-1", "9", "10", "9223372036854775808"][..],
        &[
            "20250301000000000000000000000000009",
            "20250301000000000000000000000000010",
            "20250302000000000000000000000000001",
        ],
        &[
            "2025-03-01",
            "2025-03-01T05:00:00+04:00",
            "2025-03-01 02:00",
            "2025-03-01 02:00:00.000001 UTC",
        ],
        &["2025-03-01 02:00:00+00", "2025-03-01 00:00:00 -0300", "2025-03-01T04:00:00Z"],
        &[",2", "1,", "1,0", "1,1", "2,0"],
    ] {
        let versions =
            Vec::from_iter(ascending.iter().map(|fields| parse_version(fields).unwrap()));
        assert!(versions.is_sorted_by(|left, right| left < right), "{ascending:?}");
    }
    for (fields, expected) in
        [("", "is empty"), ("NULL,", "is empty"), ("03/01/2025", "ISO"), ("1.5", "ISO")]
    {
        assert!(parse_version(fields).unwrap_err().contains(expected), "{fields}");
    }
    let input = encode_parquet::<Int64Type>("int64 v (TIMESTAMP(MILLIS,true))", 86_400_000);
    let batches = read_batches(input, "--id-column age --version-column v").unwrap();
    assert_eq!(Ok(batches[0].versions[0]), parse_version("1970-01-02"));
}

#[test]
fn deleted_row_has_a_key_and_is_neither_converted_nor_taken_for_a_footer() {
    let flags = "--id-column id --delete-if op=D";
    let csv =
        "op,id,service_date,age\nI,K1,2025-03-01,4\nD,K2,,\nI,K3,2025-03-01,5\nd,K4,never,old\n";
    let json = [
        r#"{"op":"I","id":"K1","service_date":"2025-03-01","age":4}"#,
        r#"{"op":"D","id":"K2"}"#,
        r#"{"op":"I","id":"K3","service_date":"2025-03-01","age":5}"#,
        r#"{"op":"D","id":"K4","age":"old"}"#,
    ];
    let mut writer =
        create_writer("optional binary op; optional binary id (STRING); optional int32 age;");
    let mut group = writer.next_row_group().unwrap();
    for texts in [["I", "D", "I", "D"], ["K1", "K2", "K3", "K4"]] {
        write_column::<ByteArrayType>(&mut group, texts.map(|text| Some(text.into())).into_iter());
    }
    write_column::<Int32Type>(&mut group, [Some(4), None, Some(5), Some(999)].into_iter());
    group.close().unwrap();
    for input in [csv.into(), json.join("\n").into(), writer.into_inner().unwrap()] {
        let [records, deletions] = read_batches(&input, flags).unwrap().try_into().unwrap();
        assert_eq!((records.rows.row_count, records.keys), (2, ["K1", "K3"].map(hash_text).into()));
        assert_eq!(deletions.keys, ["K2", "K4"].map(hash_text));
        assert_eq!((deletions.is_deleted, deletions.rows.columns.len()), (vec![true; 2], 0));
    }
}

#[test]
fn conditions_combine_as_lists_of_deleted_and_kept_texts() {
    let input = "status,gone,age\npaid,,1\nAdjusted,NULL,2\nvoid,,3\n,,4\npaid,2025-03-01,5\n";
    for (conditions, expected) in [
        ("status=void", &[4][..]),
        ("status!=paid", &[3, 4, 5]),
        ("status!=paid status!=adjusted", &[4, 5]),
        ("status=void gone!=", &[4, 6]),
        ("status=", &[5]),
    ] {
        let flags = format!(
            "--map age=age --footer-lines 0 --delete-if {}",
            conditions.replace(' ', " --delete-if ")
        );
        assert_eq!(list_deleted_lines(input, &flags), expected, "{conditions}");
    }
    assert!(
        read_batches(input, "--delete-if state=void").unwrap_err().contains("no column \"state\"")
    );
}

#[test]
fn condition_can_test_a_json_path_an_object_and_an_absent_key() {
    let input = r#"{"after":{"age":4},"tag":[{"system":"s","code":"ok"}]}
        {"after":null,"tag":[{"system":"s","code":"ok"}]}
        {"after":{"age":4},"tag":[{"system":"s","code":"error"}]}"#;
    let flags = "--map age=after.age --delete-if after= --delete-if";
    assert_eq!(list_deleted_lines(input, &format!("{flags} tag[system=s].code=error")), [2, 3]);
    assert_eq!(list_deleted_lines(input, &format!("{flags} deleted=true")), [2]);
}

#[test]
fn list_of_keys_needs_no_mapped_column() {
    let flags = "--mode delete --id-column id --map age=Years";
    for input in [
        "id\nK1\nTotal\n",
        "Opt-outs\nname;id\nAda;K1\nBob;Total\n",
        "{\"id\":\"K1\"}\n{\"id\":\"Total\"}",
    ] {
        assert_eq!(read_keys(input, flags), ["K1", "Total"].map(hash_text), "{input}");
    }
    assert!(read_batches("K1\nK2\n", flags).unwrap_err().contains("no column \"id\""));
    let input = format!("id\n{}", String::from_iter((0..300_000).map(|id| format!("{id}\n"))));
    assert_eq!(BTreeSet::from_iter(read_keys(input, flags)).len(), 300_000);
}

#[test]
fn integer_version_is_not_ordered_against_a_timestamp() {
    for (left, right, expected) in [
        ("2", "2026-01-01T00:00:00", false),
        ("1767225600000000000", "2026-01-01T00:00:00", false),
        ("1,2", "1,1969-01-01", false),
        ("2", "-3", true),
        (",2", "2026-01-01,3", true),
    ] {
        let [left, right] = [left, right].map(|fields| parse_version(fields).unwrap());
        assert_eq!(vfq_store::VersionKind::are_comparable(left, right), expected, "{left:?}");
    }
}

#[test]
fn key_with_a_fraction_of_zeros_keeps_its_hash_and_has_an_alias() {
    let batches = read_batches("id,age\n70.0000,4\n70.010,5\n7.0.00,6\n700,7\n", KEY).unwrap();
    assert_ne!(batches[0].keys[0], hash_text("70"));
    assert_eq!(batches[0].key_aliases, [(batches[0].keys[0], hash_text("70"))]);
}

#[test]
fn boolean_word_matches_every_spelling_except_in_a_legacy_recovery() {
    let input = "gone,age\nTRUE,1\nt,2\n1,3\nY,4\n1.00,5\nf,6\nN,7\nno,8\n";
    let format_flags = |condition| format!("--map age=age --delete-if {condition}");
    for (condition, expected) in [
        ("gone=true", &[2, 3, 4, 5, 6][..]),
        ("gone!=false", &[2, 3, 4, 5, 6]),
        ("gone=1", &[2, 4, 6]),
        ("gone=F", &[7, 9]),
    ] {
        assert_eq!(list_deleted_lines(input, &format_flags(condition)), expected, "{condition}");
    }
    let settings = create_settings(&parse_options(&format_flags("gone=true")));
    let settings = ReadSettings { has_legacy_rules: true, ..settings };
    let mut reader = RowReader::from_stream(input.as_bytes(), &settings).unwrap();
    assert_eq!(reader.next().unwrap().unwrap().positions.len(), 7);
}

#[test]
fn three_zeros_that_can_be_a_group_require_the_decimal_separator() {
    let flags = format!("{KEY} --version-column v --delete-if code=2");
    let read_row = |row: &str, separator: &str| {
        read_batches(format!("id;v;code;age\n{row};4\n"), &format!("{flags} {separator}"))
            .map(|mut batches| batches.remove(0))
    };
    for row in ["2.000;1;1", "-999.000;1;1", "2;2.000;1", "2;1;2.000"] {
        assert!(read_row(row, "").unwrap_err().contains("--decimal-separator point"), "{row}");
    }
    for row in ["0.000;1;1", "1000.000;1;1", "2.00;1;3.000"] {
        assert_eq!(read_row(row, "").unwrap().key_aliases.len(), 1, "{row}");
    }
    let decimal = read_row("2.000;1.000;2.000", "--decimal-separator point").unwrap();
    assert_eq!((decimal.key_aliases[0].1, decimal.is_deleted), (hash_text("2"), vec![true]));
    let grouped = read_row("2.000;1;2.000", "--decimal-separator comma").unwrap();
    assert!(grouped.key_aliases.is_empty() && !grouped.is_deleted.contains(&true));
    assert!(read_row("2;1.000;1", "--decimal-separator comma").unwrap_err().contains("version"));
    let result = read_batches("id;code;age\n2;1;4\n", &format!("{KEY} --delete-if code=1.000"));
    assert!(result.unwrap_err().contains("--decimal-separator point"));

    let settings = ReadSettings { has_legacy_rules: true, ..create_settings(&parse_options(KEY)) };
    assert!(
        RowReader::from_stream(&b"id,age\n2.000,4\n"[..], &settings)
            .unwrap()
            .next()
            .unwrap()
            .is_ok()
    );
}
