//! Without a key, rows are identical exactly if all their fields have the same content.

use parquet::data_type::{ByteArrayType, DataType, FixedLenByteArrayType, Int32Type, Int64Type};
use vfq_ingest::repeats::FileProfile;

use crate::owner::MemoryOwner;
use crate::parquet::{create_writer, write_column};
use crate::support::{open_reader, parse_options};

const SKIP: &str = "--repeated-rows skip-identical";
const COMPACT_TIMES: &str = "--date-format %Y%m%d%H%M --repeated-rows skip-identical";

/// Returns a Parquet file with a row for each of `lists`, which has the age 7.
fn write_lists(lists: &[Vec<i32>]) -> Vec<u8> {
    let mut writer = create_writer("optional int32 age; repeated int32 ids;");
    for lists in lists.chunks(100) {
        let mut group = writer.next_row_group().unwrap();
        write_column::<Int32Type>(&mut group, lists.iter().map(|_| Some(7)));
        let mut column = group.next_column().unwrap().unwrap();
        for list in lists {
            let levels = vec![i16::from(!list.is_empty()); list.len().max(1)];
            let repetitions = Vec::from_iter((0..levels.len()).map(|index| i16::from(index > 0)));
            let writer = column.typed::<Int32Type>();
            writer.write_batch(list, Some(&levels), Some(&repetitions)).unwrap();
        }
        column.close().unwrap();
        group.close().unwrap();
    }
    writer.into_inner().unwrap()
}

#[test]
fn skips_an_identical_row_with_other_json_escapes() {
    let mut owner = MemoryOwner::new();
    for notes in [
        [r#""a/b""#, r#""a\/b""#],
        [r#""K\u00f6ln""#, r#""Köln""#],
        [r#"{"a": [1, "\/"], "b": null}"#, r#"{"b":null,"\u0061":[1,"/"]}"#],
        ["[123456789012345678901]", "[ 123456789012345678901 ]"],
        ["[123456789012345678902]", "[ 123456789012345678902 ]"],
    ] {
        let results =
            notes.map(|note| owner.load_file(format!(r#"{{"note":{note},"age":1}}"#), SKIP));
        assert_eq!(results, [Ok(1), Ok(0)], "{notes:?}");
    }
    let nested = format!(r#"{{"note":{}{},"age":1}}"#, "[".repeat(50_000), "]".repeat(50_000));
    assert_eq!(owner.load_file(nested, SKIP), Ok(1));
}

#[test]
fn distinguishes_files_that_differ_only_in_a_parquet_list() {
    let mut owner = MemoryOwner::with_file(write_lists(&[vec![1]]), "");
    owner.assert_refusal(write_lists(&[vec![2]]), "", &["may be repeats"]);
    let mut lists = Vec::from_iter((0..250).map(|count| Vec::from_iter(1..=count)));
    assert_eq!(owner.load_file(write_lists(&lists), SKIP), Ok(249));
    lists.push(vec![2, 1]);
    lists.reverse();
    assert_eq!(owner.load_file(write_lists(&lists), SKIP), Ok(1));
}

#[test]
fn distinguishes_long_parquet_texts_that_differ_only_at_their_end() {
    let mut owner = MemoryOwner::new();
    for (ending, expected) in [("left", 1), ("right", 1), ("left", 0)] {
        let mut writer = create_writer("optional int32 age; optional binary note (STRING);");
        let mut group = writer.next_row_group().unwrap();
        write_column::<Int32Type>(&mut group, [Some(7)].into_iter());
        let note = format!("{ending:.>500}").into_bytes();
        write_column::<ByteArrayType>(&mut group, [Some(note.into())].into_iter());
        group.close().unwrap();
        assert_eq!(owner.load_file(writer.into_inner().unwrap(), SKIP), Ok(expected), "{ending}");
    }
}

#[test]
fn rows_that_differ_in_a_time_without_a_colon_are_not_identical() {
    let mut owner = MemoryOwner::with_file("service_date,age\n202503040800,7\n", COMPACT_TIMES);
    for expected in [1, 0] {
        let result = owner.load_file("service_date,age\n202503042000,7\n", COMPACT_TIMES);
        assert_eq!(result, Ok(expected));
    }
}

/// Returns a Parquet file with one row: the age 7, and `field`, whose INT64 `leaves` each have two
/// elements with the definition level 1.
fn write_repeated_field(field: &str, leaves: &[[i64; 2]]) -> Vec<u8> {
    let mut writer = create_writer(&format!("optional int32 age; {field}"));
    let mut group = writer.next_row_group().unwrap();
    write_column::<Int32Type>(&mut group, [Some(7)].into_iter());
    for values in leaves {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(values, Some(&[1, 1]), Some(&[0, 1])).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn parquet_lists_are_compared_by_value() {
    let mut owner = MemoryOwner::new();
    for (annotation, values, expected) in [
        ("DECIMAL(9,2)", [100, 200], 1),
        ("DECIMAL(9,1)", [10, 20], 0),
        ("INT_64", [1, 2], 0),
        ("INT_64", [100, 200], 1),
        ("TIMESTAMP(MILLIS,true)", [5, 6], 1),
        ("TIMESTAMP(MICROS,true)", [5_000, 6_000], 0),
        ("TIMESTAMP(NANOS,true)", [5_000_000, 6_000_000], 0),
        ("TIMESTAMP(NANOS,true)", [5_000_000, 6_000_001], 1),
    ] {
        let file = write_repeated_field(&format!("repeated int64 note ({annotation});"), &[values]);
        assert_eq!(owner.load_file(file, SKIP), Ok(expected), "{annotation} {values:?}");
    }
}

#[test]
fn unit_of_a_parquet_timestamp_does_not_distinguish_rows() {
    let mut owner = MemoryOwner::new();
    for (unit, value, expected) in [("MILLIS", 5, 1), ("NANOS", 5_000_000, 0), ("MICROS", 5, 1)] {
        let field = format!("optional int64 note (TIMESTAMP({unit},true));");
        let mut writer = create_writer(&format!("optional int32 age; {field}"));
        let mut group = writer.next_row_group().unwrap();
        write_column::<Int32Type>(&mut group, [Some(7)].into_iter());
        write_column::<Int64Type>(&mut group, [Some(value)].into_iter());
        group.close().unwrap();
        assert_eq!(owner.load_file(writer.into_inner().unwrap(), SKIP), Ok(expected), "{unit}");
    }
}

#[test]
fn order_of_parquet_struct_fields_does_not_distinguish_rows() {
    let mut owner = MemoryOwner::new();
    for ([first, second], leaves, expected) in [
        (["low", "high"], [[1, 2], [3, 4]], 1),
        (["high", "low"], [[3, 4], [1, 2]], 0),
        (["high", "low"], [[1, 2], [3, 4]], 1),
    ] {
        let field =
            format!("repeated group note {{ required int64 {first}; required int64 {second}; }}");
        assert_eq!(owner.load_file(write_repeated_field(&field, &leaves), SKIP), Ok(expected));
    }
}

#[test]
fn order_of_parquet_map_entries_does_not_distinguish_rows() {
    let field = "required group note (MAP) { \
        repeated group key_value { required int64 key; required int64 value; } }";
    let mut owner = MemoryOwner::new();
    for (leaves, expected) in [([[1, 2], [3, 4]], 1), ([[2, 1], [4, 3]], 0), ([[1, 2], [4, 3]], 1)]
    {
        assert_eq!(owner.load_file(write_repeated_field(field, &leaves), SKIP), Ok(expected));
    }
}

#[test]
fn json_in_a_text_field_equals_the_json_value() {
    let mut owner = MemoryOwner::with_file(r#"{"age":1,"note":{"b": [1, 2], "a": 3}}"#, "");
    for file in [
        "age,note\n1,\"{\"\"b\"\": [1, 2], \"\"a\"\": 3}\"\n",
        r#"{"age":1,"note":"{\"b\": [1, 2], \"a\": 3}"}"#,
    ] {
        assert_eq!(owner.load_file(file, SKIP), Ok(0), "{file}");
    }
}

#[test]
fn missing_date_has_no_time_of_day() {
    let mut owner = MemoryOwner::with_file("service_date,age\n,7\n", COMPACT_TIMES);
    assert_eq!(owner.load_file("service_date,age\nNULL,7\n", COMPACT_TIMES), Ok(0));
}

#[test]
fn order_of_a_nested_parquet_map_does_not_distinguish_rows() {
    let field = "required group note { required group tags (MAP) { \
        repeated group key_value { required int64 key; required int64 value; } } }";
    let mut owner = MemoryOwner::new();
    for (leaves, expected) in [([[1, 2], [3, 4]], 1), ([[2, 1], [4, 3]], 0), ([[1, 2], [4, 3]], 1)]
    {
        assert_eq!(owner.load_file(write_repeated_field(field, &leaves), SKIP), Ok(expected));
    }
}

/// Returns a Parquet file with one row: the age 7, and `field`. Each of `leaves` has a definition
/// level, and its values with their repetition levels.
fn write_nested_field(field: &str, leaves: [(i16, &[i64], &[i16]); 2]) -> Vec<u8> {
    let mut writer = create_writer(&format!("optional int32 age; {field}"));
    let mut group = writer.next_row_group().unwrap();
    write_column::<Int32Type>(&mut group, [Some(7)].into_iter());
    for (level, values, repetitions) in leaves {
        let (mut column, levels) =
            (group.next_column().unwrap().unwrap(), vec![level; values.len()]);
        column.typed::<Int64Type>().write_batch(values, Some(&levels), Some(repetitions)).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn list_of_parquet_maps_has_an_order_only_between_its_maps() {
    let field = "repeated group note { required group tags (MAP) { \
        repeated group key_value { required int64 key; required int64 value; } } }";
    let mut owner = MemoryOwner::new();
    for (keys, values, repetitions, expected) in [
        ([1, 2, 3], [4, 5, 6], [0, 2, 1], 1),
        ([2, 1, 3], [5, 4, 6], [0, 2, 1], 0),
        ([2, 1, 3], [4, 5, 6], [0, 2, 1], 1),
        ([1, 2, 3], [4, 5, 6], [0, 1, 2], 1),
        ([3, 1, 2], [6, 4, 5], [0, 1, 2], 1),
    ] {
        let file =
            write_nested_field(field, [(2, &keys, &repetitions), (2, &values, &repetitions)]);
        assert_eq!(owner.load_file(file, SKIP), Ok(expected), "{keys:?} {values:?}");
    }
}

#[test]
fn parquet_map_of_lists_has_an_order_only_within_its_lists() {
    let field = "required group note (MAP) { \
        repeated group key_value { required int64 key; repeated int64 value; } }";
    let mut owner = MemoryOwner::new();
    for (keys, values, repetitions, expected) in [
        ([1, 2], [4, 5, 6], [0, 2, 1], 1),
        ([2, 1], [6, 4, 5], [0, 1, 2], 0),
        ([1, 2], [5, 4, 6], [0, 2, 1], 1),
        ([1, 2], [6, 4, 5], [0, 1, 2], 1),
    ] {
        let file = write_nested_field(field, [(1, &keys, &[0, 1]), (2, &values, &repetitions)]);
        assert_eq!(owner.load_file(file, SKIP), Ok(expected), "{keys:?} {values:?}");
    }
}

/// Returns a Parquet file with one row: the age 7, and `value` in the optional `field`.
pub fn write_field<T: DataType>(field: &str, value: T::T) -> Vec<u8> {
    let mut writer = create_writer(&format!("optional int32 age; optional {field};"));
    let mut group = writer.next_row_group().unwrap();
    write_column::<Int32Type>(&mut group, [Some(7)].into_iter());
    write_column::<T>(&mut group, [Some(value)].into_iter());
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn long_text_is_identical_in_csv_and_parquet() {
    let (text, mut owner) = ("1".repeat(500), MemoryOwner::new());
    for [csv_note, note] in
        [[text.clone(), text.clone()], [format!("[{text}]"), format!("[ {text} ]")]]
    {
        assert_eq!(owner.load_file(format!("age,note\n7,{csv_note}\n"), SKIP), Ok(1));
        let file = write_field::<ByteArrayType>("binary note (STRING)", note.as_str().into());
        assert_eq!(owner.load_file(file, SKIP), Ok(0));
    }
}

#[test]
fn time_of_day_is_identical_in_each_parquet_unit() {
    for flags in [SKIP, "--id-column start"] {
        let files = [
            write_field::<Int64Type>("int64 start (TIME(MICROS,false))", 61_000_000),
            write_field::<Int64Type>("int64 start (TIME(NANOS,false))", 61_000_000_000),
            write_field::<Int32Type>("int32 start (TIME_MILLIS)", 61_000),
            "age,start\n7,00:01:01\n".into(),
            write_field::<Int64Type>("int64 start (TIME(NANOS,false))", 61_000_000),
            write_field::<Int64Type>("int64 start (TIME(NANOS,false))", 61_000_000_001),
            write_field::<Int64Type>("int64 start (TIME(MICROS,false))", i64::MIN),
        ];
        let mut owner = MemoryOwner::new();
        assert_eq!(files.map(|file| owner.load_file(file, flags)), [1, 0, 0, 0, 1, 1, 1].map(Ok));
    }
}

#[test]
fn timestamp_is_identical_in_each_format() {
    const MIDNIGHT_MILLISECOND: i64 = 1_706_745_600_000;
    for name in ["service_date", "updated"] {
        let field = format!("int64 {name} (TIMESTAMP(MILLIS,false))");
        let write_parquet =
            |offset: i64| write_field::<Int64Type>(&field, MIDNIGHT_MILLISECOND + offset);
        let write_csv = |time| format!("age,{name}\n7,2024-02-01{time}\n").into_bytes();
        let mut owner = MemoryOwner::new();
        for (index, (file, expected)) in [
            (write_csv(""), 1),
            (write_parquet(0), 0),
            (write_csv(" 00:00:00"), 0),
            (write_parquet(60_000), 1),
            (write_csv(" 00:01:00"), 0),
            (write_csv("T01:01:00.000+01:00"), 0),
            (write_parquet(60_500), 1),
            (write_csv(" 00:01:00.5"), 0),
            (write_csv(" 00:01:00.501"), 1),
        ]
        .into_iter()
        .enumerate()
        {
            assert_eq!(owner.load_file(file, SKIP), Ok(expected), "file {index} with {name}");
        }
    }
}

#[test]
fn uuid_is_identical_in_csv_and_parquet() {
    let mut owner =
        MemoryOwner::with_file("age,visit\n7,ABABABAB-ABAB-ABAB-ABAB-ABABABABABAB\n", "");
    for (byte, expected) in [(0xab, 0), (0xac, 1)] {
        let field = "fixed_len_byte_array(16) visit (UUID)";
        let file = write_field::<FixedLenByteArrayType>(field, vec![byte; 16].into());
        assert_eq!(owner.load_file(file, SKIP), Ok(expected));
    }
}

const RELEASED_RECORDS: [&str; 3] = [
    r#"{"note":"a\/b","service_date":"202503040800","age":1}"#,
    r#"{"note":"a","service_date":"202503040800","age":2}"#,
    r#"{"note":"a","service_date":"202503050800","age":3}"#,
];

/// Returns an owner with the profile (version 5) and the hashes that commit d04b6dd stored for
/// [`RELEASED_RECORDS`].
fn create_released_owner() -> MemoryOwner {
    let mut owner = MemoryOwner::with_file(RELEASED_RECORDS.join("\n"), COMPACT_TIMES);
    let summary = "7666712d736f7572636505000002000500afa19f9bcd889397a90103cfbe82fee4abc4c8649d98c8\
        90d589adc8c3010047b230784ec917e69e78aafb74d44020acb64ad4b566e80e616b3484033f39f5";
    owner.loads[0].0.profile = Some(FileProfile::decode(&hex::decode(summary).unwrap()).unwrap());
    owner.batches[0].2 = vec![9582715999960942007, 9778848637839201765, 10271894034272339225];
    owner.file_name = "renamed.json";
    owner
}

#[test]
fn rows_of_released_loads_still_match() {
    let [first, second, third] = RELEASED_RECORDS;
    let (mut owner, evening) = (create_released_owner(), second.replace("0800", "2000"));
    let grown = [first, second, third, &evening].join("\n");
    assert_eq!(owner.load_file(&grown, "--date-format %Y%m%d%H%M --repeated-rows keep"), Ok(1));
    for rows in [[third, &evening, second, first], [first, second, &evening, third]] {
        assert_eq!(owner.load_file(rows.join("\n"), COMPACT_TIMES), Ok(0));
    }
    assert_eq!(owner.load_file(second.replace(r#""a""#, r#""\u0061""#), COMPACT_TIMES), Ok(0));
    let corrected = third.replace(":3}", ":4}");
    owner.assert_refusal(corrected, "--date-format %Y%m%d%H%M", &["may be corrections"]);
}

#[test]
fn released_rows_with_a_boolean_or_a_decimal_still_match() {
    let format_rows = |rows: &[&str]| format!("note,service_date,age\n{}\n", rows.join("\n"));
    let rows = ["true,2025-03-04,1", "12.50,2025-03-04,2", "F,2025-03-05,3"];
    // A batch always has the released hashes if a row, such as this UUID, now hashes differently.
    let input = format_rows(&rows) + "123E4567-E89B-12D3-A456-426614174000,2025-03-05,4\n";
    let batch = open_reader(input.as_bytes(), &parse_options("")).unwrap().next().unwrap();
    let hashes = serde_json::to_value(batch.unwrap()).unwrap()["hashes_v1"][1].take();
    let mut owner = create_released_owner();
    owner.batches[0].2 = serde_json::from_value::<Vec<u64>>(hashes).unwrap()[..3].into();
    owner.assert_refusal(format_rows(&["true,2025-03-04,9"]), "", &["may be corrections"]);
    let overlap = format_rows(&[rows[1], rows[2], "true,2025-03-06,4"]);
    assert_eq!(owner.load_file(overlap, "--repeated-rows skip-identical"), Ok(1));
}

#[test]
#[should_panic(expected = "known issue: a released fingerprint omits a time without a colon")]
fn known_issue_released_row_differs_from_one_with_another_time() {
    let evening = RELEASED_RECORDS[1].replace("0800", "2000");
    let result = create_released_owner().load_file(evening, COMPACT_TIMES);
    assert_ne!(result, Ok(0), "known issue: a released fingerprint omits a time without a colon");
}

#[test]
fn uuid_is_identical_with_any_parquet_annotation() {
    let bytes = vec![0xab; 16];
    let [typed, untyped] = ["(UUID)", ""].map(|annotation| {
        let field = format!("fixed_len_byte_array(16) visit {annotation}");
        write_field::<FixedLenByteArrayType>(&field, bytes.clone().into())
    });
    let files = [typed, untyped, write_field::<ByteArrayType>("binary visit", bytes.into())];
    let mut owner = MemoryOwner::new();
    assert_eq!(files.map(|file| owner.load_file(file, SKIP)), [1, 0, 0].map(Ok));
}

#[test]
fn time_ranges_with_one_midpoint_differ() {
    for (separator, flags) in [(' ', SKIP), ('T', SKIP), (' ', "--id-column slot")] {
        let files = ["08:00-10:00", "08:30-09:30", "08:00-10:00"]
            .map(|range| format!("age,slot\n7,2025-03-03{separator}{range}\n"));
        let mut owner = MemoryOwner::new();
        assert_eq!(files.map(|file| owner.load_file(file, flags)), [1, 1, 0].map(Ok), "{flags}");
    }
    for values in [
        ["2025-03-03 08:00-10:00", "2025-03-03 08:30-09:30"],
        ["2025-03-03 00:00-01:00", "2025-03-03 00:00-02:00"],
    ] {
        assert_eq!(count_added_rows("service_date", values, "--id-column service_date"), Ok(1));
    }
}

#[test]
fn utc_midnight_of_another_local_date_is_a_time_of_day() {
    for flags in [SKIP, "--id-column service_date"] {
        let flags = format!("{flags} --time-zone America/Los_Angeles");
        let write_csv = |time| format!("age,service_date\n7,{time}\n").into_bytes();
        let write_parquet = |is_utc: bool, second: i64| {
            let field = format!("int64 service_date (TIMESTAMP(MILLIS,{is_utc}))");
            write_field::<Int64Type>(&field, second * 1_000)
        };
        let files = [
            write_csv("2024-01-31 00:00:00"),
            write_parquet(false, 1_706_659_200),
            write_csv("2024-02-01T00:00:00Z"),
            write_csv("2024-01-31T16:00:00-08:00"),
            write_parquet(true, 1_706_745_600),
        ];
        let mut owner = MemoryOwner::new();
        assert_eq!(files.map(|file| owner.load_file(file, &flags)), [1, 0, 1, 0, 0].map(Ok));
    }
}

#[test]
fn released_timestamp_matches_in_another_unit_beside_a_time_and_a_long_text() {
    let [released, new] = [("MICROS", 1_000), ("NANOS", 1_000_000)].map(|(unit, timestamp)| {
        let mut writer = create_writer(&format!(
            "optional int64 age; optional int64 created (TIMESTAMP({unit},false)); \
             optional int64 start (TIME_MICROS); optional binary note (STRING);"
        ));
        let mut group = writer.next_row_group().unwrap();
        for value in [7, timestamp, 61_000_000] {
            write_column::<Int64Type>(&mut group, [Some(value)].into_iter());
        }
        write_column::<ByteArrayType>(&mut group, [Some(vec![b'x'; 500].into())].into_iter());
        group.close().unwrap();
        let file = writer.into_inner().unwrap();
        serde_json::to_value(
            open_reader(&file, &parse_options("")).unwrap().next().unwrap().unwrap(),
        )
        .unwrap()
    });
    assert!(released["hashes_v1"].is_array());
    assert_eq!(new["respelled_hashes_v1"], released["hashes_v1"]);
}

/// Returns the number of rows that the second of two files adds, whose `column` has `values`.
fn count_added_rows(column: &str, values: [&str; 2], flags: &str) -> Result<u64, String> {
    let [first, second] = values.map(|value| format!("age,{column}\n7,{value}\n"));
    MemoryOwner::with_file(first, flags).load_file(second, flags)
}

#[test]
fn keep_code_adds_the_respelled_rows_of_only_one_file() {
    let mut owner = MemoryOwner::with_file("age,code\n7,250.1\n6,1\n", "");
    let input = "age,code\n6,1\n7,250.10\n";
    let flags = owner.add_code(input, SKIP, "keep");
    assert_eq!(owner.load_file(input, &flags), Ok(1));
    assert_eq!(owner.load_file("age,code\n7,250.10\n8,1\n", &flags), Ok(1));
    for row in ["7,250.100", "6,1.0"] {
        owner.assert_refusal(format!("age,code\n7,250.10\n{row}\n"), &flags, &["in the spelling"]);
    }
}

#[test]
fn identical_row_is_matched_before_an_earlier_respelled_row() {
    let mut owner = MemoryOwner::with_file("age,code\n6,1\n7,250.1\n", "");
    assert_eq!(owner.load_file("age,code\n7,250.10\n7,250.1\n", SKIP), Ok(1));
}

#[test]
fn job_with_load_ids_refuses_a_respelled_number() {
    let mut owner = MemoryOwner::with_file("age,fee\n6,1.50\n7,12.50\n", "");
    owner.has_load_id = true;
    let input = "age,fee\n6,1.5\n7,12.5\n8,2.5\n";
    let flags = owner.add_code(input, SKIP, "skip");
    assert_eq!(owner.load_file(input, &flags), Ok(1));
    // Each different set of uncertain rows needs its own code.
    let input = "age,fee\n7,12.5\n8,2.5\n9,1\n";
    let flags = owner.add_code(input, &flags, "skip");
    assert_eq!(owner.load_file(input, &flags), Ok(1));
    owner.assert_refusal("age,fee\n7,12.5\n8,2.50\n", &flags, &["only in the spelling"]);
}

#[test]
#[should_panic(expected = "known issue: only 16 bits of a hash cover the spelling of a number")]
fn known_issue_codes_with_more_trailing_zeros_never_collide() {
    // Of the patients `P0` to `P999999`, 15 have this collision.
    let mut owner = MemoryOwner::with_file("age,patient,code\n7,P83208,1.50\n", "");
    let result = owner.load_file("age,patient,code\n7,P83208,1.500\n", SKIP);
    assert_ne!(result, Ok(0), "known issue: only 16 bits of a hash cover the spelling of a number");
}

/// Returns a record whose unmapped `site` is `text`, as CSV, JSON Lines and two kinds of Parquet.
fn write_site_files(text: &str) -> [Vec<u8>; 4] {
    [
        format!("age,site\n7,{text}\n").into_bytes(),
        format!(r#"{{"age":7,"site":"{text}"}}"#).into_bytes(),
        write_field::<ByteArrayType>("binary site (STRING)", text.into()),
        write_field::<ByteArrayType>("binary site", text.into()),
    ]
}

#[test]
fn padded_text_is_identical_in_every_format() {
    for text in ["east    ", "  12.50", "F ", "   ", "2025-03-03T08:30:00Z  ", "[ 1 ] "] {
        for stored in write_site_files(text) {
            let mut owner = MemoryOwner::with_file(stored, SKIP);
            let results = write_site_files(text).map(|file| owner.load_file(file, SKIP));
            assert_eq!(results, [0; 4].map(Ok), "{text:?}");
        }
    }
    let mut owner = MemoryOwner::with_file("age,site\n7,east  \n", SKIP);
    assert_eq!(owner.load_file(&write_site_files("west  ")[2], SKIP), Ok(1));
}

#[test]
#[should_panic(expected = "known issue: keep misses a padded export in another format")]
fn known_issue_keep_refuses_a_padded_export_in_another_format() {
    let [csv, json, ..] = write_site_files("east    ");
    let result = MemoryOwner::with_file(csv, "").load_file(json, "--repeated-rows keep");
    assert_ne!(result, Ok(1), "known issue: keep misses a padded export in another format");
}
