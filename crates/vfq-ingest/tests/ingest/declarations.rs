//! The options that say what a load means, and the checks that replace a note with an error.

use parquet::data_type::{ByteArrayType, Int32Type, Int64Type};
use vfq_core::value::decode_date;
use vfq_files::fixtures::get_fixture_path;
use vfq_ingest::{IngestOptions, ReadSettings, RowReader};

use crate::parquet::{convert_value, create_writer, write_column};
use crate::support::*;

fn read_mapping(text: &str) -> Result<IngestOptions, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    IngestOptions::read_mapping(file.path()).map_err(|error| error.to_string())
}

fn format_range(options: IngestOptions) -> String {
    let range = options.declare_load().unwrap().range;
    let format_date =
        |date: Option<i64>| date.map_or(String::new(), |date| decode_date(date).to_string());
    format!("{}..{}", format_date(range.from), format_date(range.to))
}

fn is_valid_in_released_source(input: &str) -> bool {
    let settings =
        ReadSettings { is_released_source: true, ..create_settings(&IngestOptions::default()) };
    RowReader::from_stream(input.as_bytes(), &settings).unwrap().all(|batch| batch.is_ok())
}

#[test]
fn mapping_has_a_key_for_each_declaration() {
    let mapping = read_mapping(
        r#"mode = "upsert"
        id_columns = "claim"
        multirow_keys = true
        version_columns = ["paid", "action"]
        delete_if = ["action=1", "status!=paid"]
        from = 2025-01-01
        to = "2025-12-31"
        window_days = 7
        as_of_pattern = "%Y%m%d"
        date_epoch = 1960-01-01
        footer_pattern = "^TRL"
        max_lost_share = 1
        max_equal_share = 0.5"#,
    );
    let mut expected = parse_options(
        "--mode upsert --id-column claim --multirow-keys --version-column paid --version-column action \
         --delete-if action=1 --delete-if status!=paid --from 2025-01-01 --to 2025-12-31 --window-days 7 \
         --as-of-pattern %Y%m%d --date-epoch 1960-01-01 --footer-pattern ^TRL",
    );
    (expected.max_lost_share, expected.max_equal_share) = (Some(1.0), Some(0.5));
    assert_eq!(mapping.unwrap(), expected);
    assert_eq!(read_mapping(&toml::to_string(&expected).unwrap()).unwrap(), expected);
    assert!(read_mapping("max_lost_share = 5").unwrap().declare_load().is_err());
}

#[test]
fn removed_mapping_keys_name_their_replacement() {
    for (line, replacement) in [
        ("repeated_rows = \"keep\"", "--mode"),
        ("changed_rows = \"skip\"", "--mode upsert"),
        ("uncertain_rows = [\"skip-6ebaa551\"]", "--confirm"),
        ("independent_source = true", "vfq owner assign"),
    ] {
        let message = read_mapping(line).unwrap_err();
        assert!(message.contains("was removed") && message.contains(replacement), "{message}");
    }
}

#[test]
fn window_ends_on_the_written_date_of_the_extract_unless_flags_give_a_range() {
    let mapping = read_mapping("window_days = 7\nfrom = 2025-03-01").unwrap();
    for (flags, expected) in [
        ("--as-of 2025-03-31T23:00:00-08:00", "2025-03-25..2025-03-31"),
        ("--as-of 2025-03-03", "2025-03-01..2025-03-03"),
        ("--as-of 2025-03-31 --from 2020-01-01", "2020-01-01.."),
    ] {
        assert_eq!(format_range(parse_options(flags).with_defaults(mapping.clone())), expected);
    }
    assert!(mapping.declare_load().unwrap_err().to_string().contains("requires --as-of"));
}

#[test]
fn pattern_finds_the_time_of_the_extract_in_a_name() {
    let find_time = |pattern: &str, name: &str| {
        parse_options(&format!("--as-of-pattern {pattern}")).find_as_of(&[name]).ok().flatten()
    };
    for (pattern, name, expected) in [
        ("%Y%m%d", "in/20200101/site42_20250331.csv.gz", "2025-03-31"),
        ("fills_%F.csv", "fills_2025-03-31.csv", "2025-03-31T00:00Z"),
        ("%Y%m%dT%H%M", "20250331T0230_fills", "2025-03-31T02:30"),
        ("%Y-%m", "claims-2025-03.csv", "2025-03-01"),
        ("run_%s", "run_1743379200", "2025-03-31"),
    ] {
        assert_eq!(find_time(pattern, name), Some(expected.parse().unwrap()), "{name}");
    }
    for name in ["fills.csv", "fills_202503311.csv", "fills_2025031.csv", "site_202511.csv"] {
        assert_eq!(find_time("%Y%m%d", name), None, "{name}");
    }
}

#[test]
fn day_numbers_count_from_the_declared_epoch() {
    let input = "service_date\n23802\n23803.0\n23803.75\n2025-03-04\n.\n";
    let expected = ["2025-03-02", "2025-03-03", "2025-03-03", "2025-03-04", ""];
    assert_eq!(load_values(input, "--date-epoch 1960-01-01").unwrap(), expected);
    assert!(load_values(input, "").unwrap_err().contains("--date-epoch"));
    let flags = "--date-epoch 1970-01-01";
    assert_eq!(convert_value::<Int32Type>("int32 service_date", 20_150, flags), "2025-03-03");
    assert_eq!(
        convert_value::<Int32Type>("int32 service_date (DATE)", 20_150, "--date-epoch 1960-01-01"),
        "2025-03-03"
    );
    for number in ["20250303", "1741000000", "99999999999999999"] {
        let message = load_values(
            format!("service_date\n{number}\n"),
            &format!("{flags} --sentinel-dates null"),
        );
        assert!(message.unwrap_err().contains("days since --date-epoch"), "{number}");
    }
}

#[test]
fn decimal_can_have_any_number_of_trailing_zeros() {
    let zeros = "0".repeat(60);
    let input =
        format!("dispense_amount\n12.5{zeros}\n-999999.99{zeros}\n0.{zeros}\n0E-30\n3.3{zeros}4\n");
    assert_rows(input, &["12.50", "-999999.99", "0.00", "0.00", "3.30"]);
    assert_error(format!("dispense_amount\n12.505{zeros}\n"), &["more than 2 decimal places"]);
    assert_error(format!("dispense_amount\n1{zeros}.0\n"), &["line 2"]);
}

#[test]
fn fhir_extension_beside_an_absent_value_is_null() {
    let input = r#"{"resourceType":"Encounter","age":4,"period":{"_start":{"extension":[]}}}"#;
    assert_eq!(load_values(input, "--map service_date=period.start --map age=age").unwrap(), ["4"]);
    assert!(load_values(input, "--map service_date=period.end --map age=age").is_err());
}

#[test]
fn footer_pattern_omits_only_the_last_lines_that_match() {
    let flags = "--footer-pattern ^(TRL|EOF)";
    let count_rows = |rows: &str| load_values(format_claims(rows), flags).unwrap().len();
    assert_eq!(count_rows("K1,02,10 K2,02,20 TRL01,05,2"), 2);
    assert_eq!(count_rows("K1,02,10 K2,02,20 TRL01,05,2 EOF"), 2);
    assert_eq!(count_rows("K1,02,10 TRL7,02,20 K3,05,2"), 3);
    let input = format_claims(&format!("{}TRL01,05,2", "TRL9,02,1 K1,02,0 ".repeat(50_000)));
    let (rows, notices) =
        load(input.replace('\n', "\r\n").as_bytes(), &parse_options(flags)).unwrap();
    assert!(
        rows.len() == 100_000 && notices.contains(&"footer lines skipped: 1".into()),
        "{notices:?}"
    );
}

#[test]
fn refuses_a_utc_text_without_a_time_zone() {
    for time in ["T03:00:00Z", " 03:00:00 UTC", "T03:00:00.5+00:00", " 03:00:00+00", " 03:00 +0000"]
    {
        let input = format!("service_date\n2026-03-01 03:00:00\n2026-03-01{time}\n");
        assert_error(&input, &["line 3", "--time-zone"]);
        assert_eq!(load_values(&input, "--time-zone America/Chicago").unwrap()[1], "2026-02-28");
        assert!(is_valid_in_released_source(&input));
    }
    assert!(
        load_values("service_date\n1772334000\n", "--date-format %s")
            .unwrap_err()
            .contains("--time-zone")
    );
    assert_rows(
        "service_date\n2026-03-01T00:00:00Z\n2026-03-01T23:00:00-06:00\n",
        &["2026-03-01"; 2],
    );
    assert_error("service_date\n2026-03-01T00:00:00Z\n2026-03-01T00:00:01Z\n", &["line 3"]);
}

#[test]
fn parquet_timestamp_has_its_date_in_the_zone_of_its_arrow_schema() {
    let input = std::fs::read(get_fixture_path("data-files/pyarrow-zones.parquet")).unwrap();
    for (flags, expected) in [
        ("--map service_date=service_date", ["2025-07-01", "2025-07-08"]),
        ("--map service_date=visit.start", ["2025-07-01", "2025-07-08"]),
        ("--map service_date=offset", ["2025-07-01", "2025-07-08"]),
        ("--map service_date=utc", ["2025-07-02", "2025-07-09"]),
        ("--map service_date=service_date --time-zone Europe/Berlin", ["2025-07-02", "2025-07-09"]),
    ] {
        assert_eq!(load_values(&input, flags).unwrap(), expected, "{flags}");
    }
}

#[test]
fn refuses_to_drop_a_date_column_if_service_date_has_none() {
    for (name, field) in [
        ("DOS", "2026-03-01"),
        ("filled", "01/02/26"),
        ("seen", "01MAR2026"),
        ("when", "20260301"),
        ("start", "01/02/2026 08:00"),
        ("ADATE", "23802"),
        ("year", "2026"),
    ] {
        let input = format!("{name},diagnosis_code\n{field},E11.9\n");
        assert_error(&input, &[&format!("column {name:?} may hold service_date")]);
        assert_eq!(load_values(&input, "--map diagnosis_code=diagnosis_code").unwrap(), ["E11.9"]);
        assert!(is_valid_in_released_source(&input));
    }
    assert_rows("rx,member,sex\n202503,88210045,F\n", &["F"]);
    let mut writer =
        create_writer("optional int32 age; optional int64 seen (TIMESTAMP(MILLIS,true));");
    let mut group = writer.next_row_group().unwrap();
    write_column::<Int32Type>(&mut group, [Some(40)].into_iter());
    write_column::<Int64Type>(&mut group, [Some(1_741_000_000_000)].into_iter());
    group.close().unwrap();
    assert_error(writer.into_inner().unwrap(), &["may hold service_date"]);
}

#[test]
fn refuses_to_drop_codes_in_a_json_object() {
    let input = r#"{"service_date":"2026-03-01","reason":[{"code":"E11.9"}]}"#;
    assert_error(input, &["column \"reason[0].code\" may hold diagnosis_code"]);
}

#[test]
fn refuses_to_drop_a_parquet_list_that_is_named_like_codes() {
    let mut writer = create_writer("optional int32 age; repeated binary dx_codes (STRING);");
    let mut group = writer.next_row_group().unwrap();
    write_column::<Int32Type>(&mut group, [Some(40)].into_iter());
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<ByteArrayType>().write_batch(&["E119".into()], Some(&[1]), Some(&[0])).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    let input = writer.into_inner().unwrap();
    assert_error(&input, &["column \"dx_codes\" may hold diagnosis_code"]);
    assert_eq!(load_values(&input, "--map age=age").unwrap(), ["40"]);
}

#[test]
fn redacted_errors_have_no_text_of_the_file() {
    for (input, flags) in [
        ("Quarrendon,44,F\n", ""),
        ("Quarrendon,44,F\n", "--map age=age"),
        ("name,age\nAda,Quarrendon\n", ""),
        ("service_date\n2025-03-01 08:00 Quarrendon\n", "--time-zone UTC"),
        ("{\"age\":4}\n\"Quarrendon\"\n", ""),
        ("{\"Quarrendon\":{\"age\":4}}\n", ""),
        ("name,dispense_amount\nAda,1\nTotal Quarrendon,1\nBob,2\n", ""),
    ] {
        let mut error = load(input.as_bytes(), &parse_options(flags)).unwrap_err();
        assert!(error.to_string().contains("Quarrendon"), "{error}");
        error.redact_values();
        assert!(!error.to_string().contains("Quarrendon"), "{error}");
    }
}
