//! A record's identity depends on the value of its key, and not on its spelling or its mapping.

use parquet::data_type::{
    ByteArray, DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type, Int64Type, Int96,
    Int96Type,
};
use vfq_ingest::repeats::FileProfile;

use crate::owner::MemoryOwner;
use crate::parquet::{create_writer, write_column};
use crate::support::load_values;

const DATE_KEY: &str = "--id-column age --id-column service_date";

/// Returns a Parquet file with one row, which has `value` in `field` and the age 7.
fn write_record<T: DataType>(field: &str, value: T::T) -> Vec<u8> {
    let mut writer = create_writer(&format!("optional {field}; optional int32 age;"));
    let mut group = writer.next_row_group().unwrap();
    write_column::<T>(&mut group, [Some(value)].into_iter());
    write_column::<Int32Type>(&mut group, [Some(7)].into_iter());
    group.close().unwrap();
    writer.into_inner().unwrap()
}

/// Asserts that the files of each group hold one record, and those of different groups do not.
#[track_caller]
fn assert_record_groups(groups: &[Vec<Vec<u8>>], flags: &str) {
    let mut owner = MemoryOwner::new();
    for (index, input) in groups.iter().flat_map(|group| group.iter().enumerate()) {
        let expected = Ok(u64::from(index == 0));
        assert_eq!(owner.load_file(input, flags), expected, "{}", input.escape_ascii());
    }
}

#[test]
fn timestamp_key_matches_in_every_spelling() {
    for column in ["service_date", "filled"] {
        let write_text = |time: &str| format!("{column};age\n2025-03-04{time};7\n").into_bytes();
        let write_typed = |kind: &str, value| {
            write_record::<Int64Type>(&format!("int64 {column} (TIMESTAMP({kind}))"), value)
        };
        let mut groups = [
            &[" 00:00:00", "", "T00:00:00.000Z", " 12:00 AM"][..],
            &[" 13:00", "T13:00:00", " 1:00:00 PM", "T13:00:00Z", " 14:00:00+01", " 13:00 UTC"],
            &[" 13:00:00.5", "T13:00:00,500"],
            &[" 13:00:00,25", " 13:00:00:250"],
            &[" 01:30 CDT"],
            &[" 01:30 CST"],
        ]
        .map(|times| Vec::from_iter(times.iter().copied().map(write_text)));
        // A mapped date is the written one, and any other column holds an instant.
        let [midnight, utc_midnight] = ["T00:00:00+01:00", " 01:00+01:00"].map(write_text);
        let (date, other) =
            if column == "filled" { (utc_midnight, midnight) } else { (midnight, utc_midnight) };
        groups[0].push(date);
        groups[0].push(write_typed("MILLIS,false", 1_741_046_400_000));
        groups[0].push(write_record::<Int32Type>(&format!("int32 {column} (DATE)"), 20_151));
        groups[1].push(write_typed("MICROS,false", 1_741_093_200_000_000));
        groups[2].push(write_typed("NANOS,false", 1_741_093_200_500_000_000));
        let groups = [&groups[..], &[vec![other]]].concat();
        assert_record_groups(&groups, &format!("--id-column age --id-column {column}"));
    }
    let mut owner = MemoryOwner::with_file("service_date,age\n2025-03-04 13:00,7\n", DATE_KEY);
    let input = "service_date,age\n202503041400,7\n202503041300,7\n";
    assert_eq!(owner.load_file(input, &format!("{DATE_KEY} --date-format %Y%m%d%H%M")), Ok(1));
}

#[test]
fn int96_timestamp_keeps_its_nanoseconds() {
    let write_int96 = |nanosecond| {
        write_record::<Int96Type>("int96 filled", Int96::from(vec![nanosecond, 0, 2_460_739]))
    };
    for flags in ["--id-column filled", "--repeated-rows skip-identical"] {
        let field = "int64 filled (TIMESTAMP(MICROS,false))";
        let int64 = write_record::<Int64Type>(field, 1_741_046_400_123_456);
        let (files, mut owner) =
            ([write_int96(123_456_000), int64, write_int96(123_456_001)], MemoryOwner::new());
        assert_eq!(files.map(|file| owner.load_file(file, flags)), [1, 0, 1].map(Ok), "{flags}");
    }
}

#[test]
fn timestamp_key_matches_after_a_change_of_the_time_zone() {
    let zones = ["", "--time-zone America/Chicago", "--time-zone Asia/Tokyo"];
    let format_days = |days: [u8; 2]| {
        let rows =
            (0..48).map(|hour| format!("2025-03-0{}T{:02}:00:00Z,7\n", days[hour / 24], hour % 24));
        format!("service_date,age\n{}", String::from_iter(rows))
    };
    for (earlier_zone, zone) in zones.iter().flat_map(|&earlier| zones.map(|zone| (earlier, zone)))
    {
        let mut owner =
            MemoryOwner::with_file(format_days([3, 4]), &format!("{DATE_KEY} {earlier_zone}"));
        let mut flags = format!("{DATE_KEY} {zone}");
        if zone != earlier_zone {
            owner.assert_refusal(format_days([4, 5]), &flags, &["other values"]);
            flags += " --changed-rows skip";
        }
        assert_eq!(owner.load_file(format_days([4, 5]), &flags), Ok(24), "{earlier_zone}, {zone}");
    }
}

#[test]
fn times_without_a_colon_distinguish_files() {
    for (format, times) in
        [("%Y%m%d%H%M", [202503040800_u64, 202503042000]), ("%s", [1741075200, 1741118400])]
    {
        let files = times.map(|time| vec![format!("service_date,age\n{time},7\n").into_bytes(); 2]);
        assert_record_groups(&files, &format!("{DATE_KEY} --date-format {format}"));
    }
}

#[test]
fn grown_file_with_times_without_a_colon_adds_only_its_new_rows() {
    let (flags, rows) =
        ("--date-format %Y%m%d%H%M --repeated-rows keep", "service_date,age\n202503040800,7\n");
    let mut owner = MemoryOwner::with_file(format!("{rows}Total,7\n"), flags);
    assert_eq!(owner.load_file(format!("{rows}202503040900,1\nTotal,8\n"), flags), Ok(1));
}

#[test]
fn padded_binary_key_matches_its_text() {
    let bytes = ByteArray::from("K17   ");
    let padded = write_record::<FixedLenByteArrayType>("fixed_len_byte_array(6) id", bytes.into());
    assert_record_groups(&[vec![padded, "id,age\nK17,7\n".into()]], "--id-column id");
}

#[test]
fn json_key_matches_with_any_escapes_and_spacing() {
    let groups = [
        [r#""2025\/17""#, r#""2025/17""#],
        [r#""Köln""#, r#""K\u00f6ln""#],
        [r#"{"a": 1, "b": "/"}"#, r#"{"b":"\/","a":1}"#],
    ];
    let format_object = |id| format!("{{\"id\":{id},\"age\":7}}\n").into_bytes();
    assert_record_groups(&groups.map(|ids| ids.map(format_object).into()), "--id-column id");
}

#[test]
fn binary_keys_are_distinct_and_match_their_uuid_text() {
    let groups = [0x09, 0x0a, 0x20].map(|last_byte: u8| {
        let bytes = ByteArray::from([&[0xab; 15][..], &[last_byte]].concat());
        vec![
            write_record::<FixedLenByteArrayType>("fixed_len_byte_array(16) id", bytes.into()),
            format!("id,age\nABABABAB-ABAB-ABAB-ABAB-ABABABABAB{last_byte:02X},7\n").into(),
        ]
    });
    assert_record_groups(&groups, "--id-column id");
}

#[test]
fn refuses_keys_that_cannot_be_compared_exactly() {
    let list = "optional int32 age; optional group id (LIST) { repeated int32 element; }";
    for (input, expected) in [
        (write_record::<DoubleType>("double id", 2e17), "lost digits"),
        (write_record::<FloatType>("float id", 2e7), "lost digits"),
        ("id,age\n202503010000000512.0,7\n".into(), "lost digits"),
        ("id,age\n2.0250301E17,7\n".into(), "lost digits"),
        (create_writer(list).into_inner().unwrap(), "list"),
    ] {
        let message = load_values(input, "--id-column age --id-column id").unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn key_excludes_columns_with_similar_names() {
    for name in ["_id", "ID"] {
        let files = ["1,A7,5", "2,A7,5"].map(|row| format!("{name},id,age\n{row}\n").into_bytes());
        assert_record_groups(&[files.into()], "--id-column id");
    }
}

#[test]
fn key_matches_after_its_columns_are_mapped() {
    let unmapped = "--id-column id --id-column line --repeated-rows keep --map sex=sex";
    for mappings in ["--map age=line", "--map ndc=id", "--map age=line --map ndc=id"] {
        let mut owner = MemoryOwner::with_file("id,line,sex\nC1,1,F\nC1,2,F\n", unmapped);
        owner.is_action_saved = true;
        let (input, flags) = ("id,line,sex\nC1,2,F\nC2,1,F\n", format!("{unmapped} {mappings}"));
        owner.assert_refusal(input, &flags, &["1 of its rows", "would be dropped"]);
        assert_eq!(owner.load_file(input, &format!("{flags} --changed-rows skip")), Ok(1));
        owner.assert_refusal("id,line,sex\nC2,1,F\n", unmapped, &["may be repeats"]);
    }
}

const SPELLED_KEY: &str = "--id-column rx --id-column service_date";
const SPELLED_RECORDS: [&str; 3] = [
    r#"{"rx":"1\/a","service_date":"2025-03-04 00:00:00","age":1}"#,
    r#"{"rx":"2/a","service_date":"2025-03-04","age":2}"#,
    r#"{"_rx":9,"rx":"3/a","service_date":"2025-03-04T08:00","age":3}"#,
];

/// Returns an owner with the profile (version 5) and the hashes that commit d04b6dd stored for
/// [`SPELLED_RECORDS`].
fn create_owner_with_spelled_keys() -> MemoryOwner {
    let mut owner = MemoryOwner::with_file(SPELLED_RECORDS.join("\n"), SPELLED_KEY);
    let summary = "7666712d736f7572636505000002000501e0b6f2f0ce898dac810103f692b4eb998bad94dd01b4f7\
        f0b295cefecbd40100967bc1e91b23351b607a6f4c779596ef173270fdacca2db7cf4180c1d07e637a";
    owner.loads[0].0.profile = Some(FileProfile::decode(&hex::decode(summary).unwrap()).unwrap());
    owner.batches[0].2 = vec![4466404918724981796, 5341535059338904640, 1493305672117337447];
    owner
}

#[test]
fn keys_that_were_hashed_by_spelling_still_match() {
    let [first, second, third] = SPELLED_RECORDS;
    let mut owner = create_owner_with_spelled_keys();
    owner.is_action_saved = true;
    let input = [third, &second.replace("2/a", "4/a"), &second.replace("04", "04T00:00"), first];
    assert_eq!(owner.load_file(input.join("\n"), SPELLED_KEY), Ok(1));
    assert_eq!(owner.load_file(third.replace("08:00", "08:00:00"), SPELLED_KEY), Ok(0));
    let corrected = first.replace(" 00:00:00", "").replace(":1}", ":9}");
    owner.assert_refusal(corrected, SPELLED_KEY, &["other values"]);
    for action in ["", "--repeated-rows keep", "--repeated-rows skip", "--repeated-rows skip-equal"]
    {
        let (mut owner, flags) =
            (create_owner_with_spelled_keys(), format!("{SPELLED_KEY} {action}"));
        assert_eq!(owner.load_file(first.replace('\\', ""), &flags), Ok(0), "{action}");
        let respelled = first.replace(" 00:00:00", "");
        assert_eq!(owner.load_file(&respelled, &flags), Ok(0), "{action}");
        assert_eq!(owner.load_file(respelled.replace("\"1", "\"5"), &flags), Ok(1), "{action}");
    }
}

#[test]
fn other_spellings_read_no_stored_key_that_returns_as_it_was_written() {
    let count_reads = |new_key: &str| {
        let mut owner = create_owner_with_spelled_keys();
        let new_record = format!(r#"{{"rx":"{new_key}","service_date":"2025-03-05"}}"#);
        let input = format!("{new_record}\n{}", SPELLED_RECORDS[1]);
        assert_eq!(owner.load_file(input, SPELLED_KEY), Ok(1));
        owner.read_count
    };
    // Only the second key adds a comparison, for its JSON escapes.
    assert_eq!(count_reads("4"), count_reads("4ü"));
}

#[test]
fn keys_of_both_profile_versions_are_compared() {
    let mut owner = create_owner_with_spelled_keys();
    let format_record = |rx| format!("{{\"rx\":{rx},\"service_date\":\"2025-03-05T08:00\"}}\n");
    assert_eq!(owner.load_file(format_record(7), SPELLED_KEY), Ok(1));
    let input = format_record(8).replace('}', ",\"age\":1}") + &format_record(7);
    assert_eq!(owner.load_file(input, SPELLED_KEY), Ok(1));
}

#[test]
fn unmapped_timestamp_key_is_an_instant() {
    let groups = [
        ["2025-03-01T20:30:00-05:00", "2025-03-02T01:30:00Z"],
        ["2025-11-02T00:30:00-04:00", "2025-11-02 04:30"],
        ["2025-11-02T23:30:00-05:00", "2025-11-03 04:30"],
    ];
    let format_file = |time| format!("given_at,age\n{time},7\n").into_bytes();
    assert_record_groups(
        &groups.map(|times| times.map(format_file).into()),
        "--id-column given_at",
    );
}

#[test]
fn mapped_timestamp_keys_differ_on_a_day_of_25_hours() {
    let format_file = |time: &str| format!("service_date,age\n{time},7\n").into_bytes();
    let mut groups = [
        ["2025-11-02T00:30:00-04:00", "2025-11-02T04:30Z"],
        ["2025-11-02T23:30:00-05:00", "2025-11-03T04:30Z"],
        ["2025-11-02T19:00:00-05:00", "2025-11-03T00:00Z"],
        ["2025-11-02T00:00:00-04:00", "2025-11-02"],
    ]
    .map(|times| Vec::from(times.map(format_file)));
    assert_record_groups(&groups.clone().map(|group| group[..1].into()), DATE_KEY);

    for (group, second) in groups.iter_mut().zip([1_762_057_800, 1_762_144_200, 1_762_128_000]) {
        let field = "int64 service_date (TIMESTAMP(MILLIS,true))";
        group.push(write_record::<Int64Type>(field, second * 1_000));
    }
    let flags = format!("{DATE_KEY} --time-zone America/New_York");
    assert_record_groups(&groups, &flags);

    // The date in New York is the written one in July, and the previous one in January.
    let input = "service_date,age\n13/07/2025 12:00Z,7\n01/07/2025 04:30Z,7\n";
    let mut owner = MemoryOwner::with_file(format_file("2025-07-01T00:30-04:00"), &flags);
    owner.assert_refusal(input, &flags, &["line 3", "--date-order"]);
    assert_eq!(owner.load_file(input, &format!("{flags} --date-order day-first")), Ok(1));
}

#[test]
#[should_panic(expected = "known issue: a key of d04b6dd is missed in an uncommon spelling")]
fn known_issue_key_that_was_hashed_in_an_uncommon_spelling_matches() {
    let input = SPELLED_RECORDS[0].replace(" 00:00:00", "").replace('\\', "");
    let result = create_owner_with_spelled_keys().load_file(input, SPELLED_KEY);
    assert_ne!(result, Ok(1), "known issue: a key of d04b6dd is missed in an uncommon spelling");
}

#[test]
fn released_key_matches_after_the_job_gains_a_null() {
    let flags = format!("{SPELLED_KEY} --null service_date=2025-03-04");
    let input = format!("{}\n{}", SPELLED_RECORDS[1], SPELLED_RECORDS[1].replace("2/a", "4/a"));
    let mut owner = create_owner_with_spelled_keys();
    owner.assert_refusal(&input, &flags, &["1 of its rows", "has changed"]);
    assert_eq!(owner.load_file(input, &format!("{flags} --changed-rows skip")), Ok(1));
}

#[test]
#[should_panic(expected = "known issue: an earlier release recorded no options")]
fn known_issue_released_key_matches_after_a_change_of_an_option() {
    let flags = format!("{SPELLED_KEY} --date-format %Y-%d-%m");
    let result = create_owner_with_spelled_keys().load_file(SPELLED_RECORDS[1], &flags);
    assert_ne!(result, Ok(1), "known issue: an earlier release recorded no options");
}

#[test]
fn respelled_key_of_a_release_matches_after_the_job_gains_a_time_zone() {
    let input = SPELLED_RECORDS[2].replace("T08:00", "T08:00:00Z");
    let flags = format!("{SPELLED_KEY} --time-zone Pacific/Honolulu");
    create_owner_with_spelled_keys().assert_refusal(input, &flags, &["has changed"]);
}

#[test]
fn key_with_a_possible_time_range_matches_after_a_date_format_is_declared() {
    let flags = format!("{DATE_KEY} --time-zone America/New_York");
    let mut owner = MemoryOwner::with_file("age,service_date\n7,2025-01-03 08:30-06:00\n", &flags);
    let input_with_seconds =
        "age,service_date\n8,2025-01-03 08:30:00-06:00\n7,2025-01-03 08:30:00-06:00\n";
    owner.assert_refusal(input_with_seconds, &flags, &["timestamps cannot be compared"]);
    let input = "age,service_date\n7,2025-01-02 23:30-06:00\n7,2025-01-03 08:30-06:00\n";
    assert_eq!(owner.load_file(input, &format!("{flags} --date-format %F%t%R%:z")), Ok(1));
}

#[test]
#[should_panic(expected = "known issue: a key's offset may be a range without its --date-format")]
fn known_issue_key_matches_after_its_date_format_is_removed() {
    let earlier = "age,service_date\n6,2025-01-02 08:30-06:00\n7,2025-01-03 08:30-06:00\n";
    let input = "age,service_date\n7,2025-01-03 08:30-06:00\n8,2025-01-04 08:30-06:00\n";
    let mut owner = MemoryOwner::with_file(earlier, &format!("{DATE_KEY} --date-format %F%t%R%:z"));
    let result = owner.load_file(input, DATE_KEY);
    if result.is_err() {
        let flags = owner.add_code(input, DATE_KEY, "skip");
        assert_eq!(owner.load_file(input, &flags), Ok(1));
    }
    assert_eq!(
        result,
        Ok(1),
        "known issue: a key's offset may be a range without its --date-format"
    );
}

/// Loads a record at each of two `times`, and returns the result of the second load.
fn load_at_times(times: [&str; 2], flags: &str) -> Result<u64, String> {
    let [first, second] = times.map(|time| format!("service_date,age\n{time},7\n"));
    MemoryOwner::with_file(first, flags).load_file(second, flags)
}

#[test]
fn basic_format_time_matches_its_bare_date() {
    for flags in [DATE_KEY, "--repeated-rows skip-identical"] {
        let flags = format!("{flags} --time-zone UTC");
        for time in ["20250303T000000Z", "20250303T083000Z"] {
            assert_eq!(load_at_times([time, "2025-03-03"], &flags), Ok(0), "{time} {flags}");
        }
    }
}

#[test]
fn unix_time_key_matches_without_its_zero_fraction() {
    let flags = format!("{DATE_KEY} --date-format %s%.f");
    assert_eq!(load_at_times(["1741075200.000", "1741075200"], &flags), Ok(0));
}

#[test]
fn declared_basic_format_distinguishes_times() {
    for flags in [DATE_KEY, "--repeated-rows skip-identical"] {
        let flags = format!("{flags} --time-zone UTC --date-format %Y%m%dT%H%M%SZ");
        assert_eq!(load_at_times(["20250303T083000Z", "20250303T163000Z"], &flags), Ok(1));
    }
}

#[test]
#[should_panic(expected = "known issue: a key omits a basic-format time")]
fn known_issue_key_covers_a_basic_format_time() {
    let result = load_at_times(
        ["20250303T083000Z", "20250303T163000Z"],
        &format!("{DATE_KEY} --time-zone UTC"),
    );
    assert_ne!(result, Ok(0), "known issue: a key omits a basic-format time");
}

#[test]
#[should_panic(expected = "known issue: a field hash omits a basic-format time")]
fn known_issue_field_hash_covers_a_basic_format_time() {
    let result = load_at_times(
        ["20250303T083000Z", "20250303T163000Z"],
        "--repeated-rows skip-identical --time-zone UTC",
    );
    assert_ne!(result, Ok(0), "known issue: a field hash omits a basic-format time");
}

#[test]
#[should_panic(expected = "known issue: a key omits the fraction of a Unix time")]
fn known_issue_key_covers_a_unix_time_fraction() {
    let result =
        load_at_times(["1741075200.0", "1741075200.5"], &format!("{DATE_KEY} --date-format %s%.f"));
    assert_ne!(result, Ok(0), "known issue: a key omits the fraction of a Unix time");
}

#[test]
#[should_panic(expected = "known issue: a key omits %I%M without %p")]
fn known_issue_key_covers_a_12_hour_time() {
    let result = load_at_times(
        ["202503040800", "202503040930"],
        &format!("{DATE_KEY} --date-format %Y%m%d%I%M"),
    );
    assert_ne!(result, Ok(0), "known issue: a key omits %I%M without %p");
}

#[test]
#[should_panic(expected = "known issue: a new zone moves a Unix time that was hashed by spelling")]
fn known_issue_spelled_unix_time_key_matches_after_a_time_zone_is_added() {
    // Commit d04b6dd stored the hash of the bare date 2025-03-04 for this time too.
    let input = r#"{"rx":"2/a","service_date":"1741050000.250","age":2}"#;
    let flags = format!("{SPELLED_KEY} --date-format %s%.f --changed-rows skip");
    assert_eq!(create_owner_with_spelled_keys().load_file(input, &flags), Ok(0));
    let flags = format!("{flags} --time-zone America/Chicago");
    assert_ne!(
        create_owner_with_spelled_keys().load_file(input, &flags),
        Ok(1),
        "known issue: a new zone moves a Unix time that was hashed by spelling"
    );
}
