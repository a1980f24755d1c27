//! Footers and stray quotes never change the number of records silently.

use parquet::data_type::{ByteArrayType, Int32Type, Int64Type};
use vfq_ingest::IngestOptions;

use crate::parquet::{create_writer, write_column};
use crate::support::*;

const HEADER: &str = "claim_id,service_date,drug_code,dispense_amount\n";

fn format_records(count: usize) -> String {
    (0..count).map(|index| format!("K{index},2026-03-02,A10BA02,{}\n", 10 + index % 7)).collect()
}

#[test]
fn refuses_a_footer_until_its_lines_are_declared() {
    for footer in [
        "EOF,,,",
        "TRL,,,12",
        "TRL,2026-03-05,,12",
        "999999,,,12",
        ",,,12",
        "Net billed,,,186.00\nTax,,,14.88",
        "Generated,by Ann,,",
        "\n(3 rows affected)\n\nCompletion time: 2026-03-05\n\n",
        "END,NULL,NULL,NULL\n,,,\n\x1a",
    ] {
        let line_count = footer.lines().filter(|line| line.contains(char::is_alphanumeric)).count();
        for record_count in [1, 12, 70_000] {
            let input = format!("{HEADER}{}{footer}\n", format_records(record_count));
            let message = load_values(&input, "").unwrap_err();
            assert!(message.contains("--footer-lines"), "{footer}: {message}");
            let rows = load_values(&input, &format!("--footer-lines {line_count}"));
            assert_eq!(rows.unwrap().len(), record_count, "{footer}");
        }
    }
    assert_error("claim_id,dispense_amount\nK1,5\nK2,5\nTRL,2\n", &["line 4", "--footer-lines"]);
    let records = "Ann,2026-03-02,5\n".repeat(8);
    assert_error(format!("patient,service_date,age\n{records}Tax,,2\n"), &["line 10", "footer"]);
}

#[test]
fn finds_and_omits_footers_in_every_format() {
    let mut writer = create_writer("optional binary claim_id (STRING); optional int32 age;");
    let mut group = writer.next_row_group().unwrap();
    write_column::<ByteArrayType>(
        &mut group,
        ["K1", "K2", "TRL"].map(|id| Some(id.into())).into_iter(),
    );
    write_column::<Int32Type>(&mut group, [40, 50, 2].map(Some).into_iter());
    group.close().unwrap();
    let objects = "{\"id\":1,\"age\":40}\n{\"id\":2,\"age\":50}\n{\"exported\":2}\n";
    for input in [writer.into_inner().unwrap(), objects.into()] {
        assert_error(&input, &[" 3: ", "--footer-lines"]);
        assert_eq!(load_values(&input, "--footer-lines 1").unwrap(), ["40", "50"]);
        assert_eq!(load_values(&input, "--footer-lines 0").unwrap().len(), 3);
        assert_eq!(load(&input, &build_saved_footer(1)).unwrap().0.len(), 2);
        let error = load(&input, &build_saved_footer(2)).unwrap_err().to_string();
        assert!(error.contains(" 2: the mapping's footer_lines"), "{error}");
    }
}

fn build_saved_footer(line_count: u8) -> IngestOptions {
    parse_options("").with_defaults(parse_options(&format!("--footer-lines {line_count}")))
}

#[test]
fn saved_footer_omits_no_valid_record_unless_the_mapping_allows_it() {
    let records = HEADER.to_owned() + &format_records(3);
    for footer in ["3 rows", "Total,,,33", "TRL,,,3", "\"open"] {
        let input = format!("{records}{footer}\n");
        assert_eq!(load(input.as_bytes(), &build_saved_footer(1)).unwrap().0.len(), 3, "{footer}");
    }
    let error = load(records.as_bytes(), &build_saved_footer(1)).unwrap_err().to_string();
    assert!(error.contains("line 4") && error.contains("allow_record_as_footer"), "{error}");

    for amounts in ["12.50", "10 20 12.50", "1.50 1.005"] {
        let rows = amounts.split(' ').map(|amount| format!("2026-03-02,{amount}\n"));
        let input = format!("service_date,dispense_amount\n{}", String::from_iter(rows));
        assert!(load(input.as_bytes(), &build_saved_footer(1)).is_err(), "{amounts}");
    }
    let empty_export = format!("{HEADER}TRL,,,0\n");
    assert!(load(empty_export.as_bytes(), &build_saved_footer(1)).unwrap().0.is_empty());

    let flags = parse_options("--footer-lines 1");
    let mut reader = open_reader(records.as_bytes(), &flags).unwrap();
    assert!(reader.all(|batch| batch.is_ok()));
    let options = parse_options("").with_defaults(flags.with_defaults(reader.infer_options()));
    assert_eq!(load(records.as_bytes(), &options).unwrap().0.len(), 2);
}

#[test]
fn saved_mapping_of_a_file_with_a_text_footer_omits_no_record() {
    for (records, footer, is_recognized) in [
        ("service_date,age,sex\n2026-03-02,1,F\n2026-03-03,2,M\n", "Printed 31 Jan 2026,,", true),
        ("service_date,age,sex\n2026-03-02,1,F\n2026-03-03,2,M\n", "Page 1,of 1,End", false),
        ("ward,age,sex\nA1,1,F\nB2,2,M\n", "Printed 31 Jan 2026,,", false),
    ] {
        let (input, flags) = (format!("{records}{footer}\n"), parse_options("--footer-lines 1"));
        let mut reader = open_reader(input.as_bytes(), &flags).unwrap();
        assert!(reader.all(|batch| batch.is_ok()));
        let options = parse_options("").with_defaults(flags.with_defaults(reader.infer_options()));
        assert!(load(records.as_bytes(), &options).is_err(), "{footer}");
        assert_eq!(load(input.as_bytes(), &options).is_ok(), is_recognized, "{footer}");
    }
}

#[test]
fn saved_footer_omits_no_record_with_a_totals_phrase() {
    let input = "service_date,age,note\n2026-03-02,1,Cast\n2026-03-03,2,Total knee replacement\n";
    let error = load(input.as_bytes(), &build_saved_footer(1)).unwrap_err().to_string();
    assert!(error.contains("line 3: the mapping's footer_lines"), "{error}");
}

#[test]
fn saved_footer_omits_no_record_that_resembles_a_trailer() {
    let records = HEADER.to_owned() + &format_records(3);
    let cut_input = format!("{records}KABC,2026-03-02,,10\n");
    let error = load(cut_input.as_bytes(), &build_saved_footer(1)).unwrap_err().to_string();
    assert!(error.contains("line 5") && error.contains("footer_pattern"), "{error}");

    let (input, flags) =
        (format!("{records}TRL,2026-03-05,,3\r\n"), parse_options("--footer-lines 1"));
    let mut reader = open_reader(input.as_bytes(), &flags).unwrap();
    assert!(reader.all(|batch| batch.is_ok()));
    let options = parse_options("").with_defaults(flags.with_inferred(reader.infer_options()));
    let later_input = format!("{records}TRL,2027-11-30,,1200\n");
    for input in [&later_input, &records] {
        assert_eq!(load(input.as_bytes(), &options).unwrap().0.len(), 3);
    }
    assert!(load(cut_input.as_bytes(), &options).is_err());
}

#[test]
fn refuses_a_trailer_with_valid_values_until_it_is_declared() {
    for tag in ["TRL01", "TRL", "TRAILER RECORD", "EOF"] {
        for record_count in [1, 70_000] {
            let input =
                format!("{HEADER}{}{tag},2026-03-05,A10BA02,2\n", format_records(record_count));
            assert_error(&input, &[&format!("line {}", record_count + 2), "like a trailer"]);
            for (flags, kept_count) in
                [("--footer-lines 1", 0), ("--footer-lines 0", 1), ("--totals-rows keep", 1)]
            {
                assert_eq!(load_values(&input, flags).unwrap().len(), record_count + kept_count);
            }
        }
    }
    for claims in ["DTL,02,10 DTL,02,20 TRL,05,2", "DTL01,02,10 TRL01,05,1", "CLM,02,10 EOF,05,1"] {
        assert_error(format_claims(claims), &["like a trailer"]);
    }
    let input = format_claims("K1,02,10 K2,02,20 TRL01,05,2");
    assert_eq!(load_values(&input, "--footer-pattern ^TRL").unwrap().len(), 2);
}

#[test]
fn refuses_a_trailer_at_the_end_of_each_concatenated_file() {
    let (records, trailer) = (format_records(3), "TRL01,2026-03-05,A10BA02,2\n");
    let end_of_file = trailer.replace("TRL01", "EOF");
    assert_error(format!("{HEADER}{trailer}"), &["line 2", "like a trailer"]);
    assert_error(format!("{HEADER}{records}{trailer}{end_of_file}"), &["line 6", "like a trailer"]);
    let input = format!("{HEADER}{records}{trailer}").repeat(2);
    for flags in ["", "--footer-lines 1"] {
        let message = load_values(&input, flags).unwrap_err();
        assert!(message.contains("line 5"), "{message}");
    }
    assert_eq!(load_values(&input, "--totals-rows keep").unwrap().len(), 8);
}

#[test]
fn records_may_have_the_tag_of_a_trailer() {
    for claims in [
        "QZX4B7AB,02,10 FTR7Q2ZX,05,2",
        "K1,02,10 TRL7Q2ZX,05,2",
        "K1,02,10 TRL0001,05,2",
        "TRL9,02,10 TRL10,05,2",
        "TRL,02,10 NY,02,20 TRL,05,2",
        "K1,02,10 TRL01,02,20 TRL02,05,2",
        "TRL01,02,10 K1,05,2",
        "K1,02,1 TRLX1,05,2",
    ] {
        assert_eq!(
            load_values(format_claims(claims), "").unwrap().len(),
            claims.split(' ').count()
        );
    }
}

/// The same bytes are a correct export of three claims.
#[test]
#[should_panic(expected = "known issue: a footer is stored")]
fn known_issue_footer_that_looks_like_a_record_is_not_stored() {
    let input = format_claims("K1,02,10 K2,02,20 Z99,05,2");
    assert_eq!(load_values(&input, "--footer-pattern ^Z").unwrap().len(), 2);
    let is_stored = load_values(&input, "").is_ok_and(|rows| rows.len() > 2);
    assert!(!is_stored, "known issue: a footer is stored");
}

#[test]
fn refuses_header_and_trailer_records_before_and_between_records() {
    let records = format_records(3);
    assert_error(format!("{HEADER}HDR,2026-03-05,,\n{records}"), &["line 2", "may be a header"]);
    assert_error(format!("{HEADER}{records}TRL,,,3\n{HEADER}{records}"), &["line 5", "a trailer"]);
}

#[test]
fn loads_sparse_records_and_ignores_the_end_of_file_mark() {
    let records = format_records(12);
    for (ending, added_count) in [
        ("\x1a", 0),
        ("\x1a\r\n", 0),
        ("K20,2026-03-02,,\x1a", 1),
        ("K20,,A10,5\n", 1),
        ("K20,,,5\nK21,2026-03-02,,\nK22,,,\n", 3),
    ] {
        let rows = load_values(format!("{HEADER}{records}{ending}"), "");
        assert_eq!(rows.unwrap().len(), 12 + added_count, "{ending}");
    }
}

#[test]
fn refuses_quotes_that_enclose_rows_until_their_meaning_is_declared() {
    for (header, rows) in [
        ("age,sex,note", ["1,F,\"said it hur", "2,F,ok", "3,M,height 5' 11\""]),
        ("note,age,sex", ["\"said it hur,1,F", "ok,NA,F", "5' 11\",3,M"]),
        ("age,note,sex", ["1,\",F", "2,\",F", "3,ok,M"]),
    ] {
        for newline in ["\n", "\r\n", "\r"] {
            let input = format!("{header}{newline}{}{newline}", rows.join(newline));
            assert_error(&input, &["line 2: a quoted field continues", "--quotes literal"]);
            assert_eq!(load_values(&input, "--quotes literal").unwrap().len(), 3);
            assert!(load_values(&input, "--quotes multiline").unwrap().len() < 3);
        }
    }
    assert_error("age,\"note\n1,a\n2,b\"\n3,c\n", &["line 1", "--quotes"]);
    assert_rows("age,sex,note\n1,F,\"Main St\nSpringfield, IL, US\"\n", &["1|F"]);
}

#[test]
fn bytes_of_an_unmapped_parquet_time_are_no_label() {
    for annotation in ["TIMESTAMP_MICROS", "TIME_MICROS"] {
        let mut writer =
            create_writer(&format!("optional int32 age; optional int64 start ({annotation});"));
        let mut group = writer.next_row_group().unwrap();
        write_column::<Int32Type>(&mut group, [Some(7); 3].into_iter());
        write_column::<Int64Type>(&mut group, b"01A".iter().map(|&byte| Some(byte.into())));
        group.close().unwrap();
        let rows = load_values(writer.into_inner().unwrap(), "--map age=age");
        assert_eq!(rows.map(|rows| rows.len()), Ok(3));
    }
}

#[test]
fn unmapped_parquet_timestamp_makes_no_summary_row_a_record() {
    for (label, timestamp) in ["Total", "Sum", "Average", "TRAILER"]
        .into_iter()
        .flat_map(|label| b"\x011A".map(|byte| (label, i64::from(byte))))
    {
        let mut writer = create_writer(
            "optional binary patient (STRING); optional int32 service_date (DATE); \
             optional int32 age; optional int64 exported (TIMESTAMP_MICROS);",
        );
        let mut group = writer.next_row_group().unwrap();
        let names = ["Ada"; 10].into_iter().chain([label]).map(|name| Some(name.into()));
        write_column::<ByteArrayType>(&mut group, names);
        write_column::<Int32Type>(&mut group, [Some(20_151); 10].into_iter().chain([None]));
        write_column::<Int32Type>(&mut group, [Some(7); 11].into_iter());
        write_column::<Int64Type>(&mut group, [Some(timestamp); 11].into_iter());
        group.close().unwrap();
        let input = writer.into_inner().unwrap();
        assert_error(&input, &["row 11"]);
        assert_eq!(load_values(&input, "--footer-lines 1").unwrap().len(), 10, "{label}");
    }
}

#[test]
fn labeled_row_with_an_unmapped_parquet_time_is_never_skipped() {
    for annotation in ["TIMESTAMP_MICROS", "TIME_MICROS"] {
        let encode_file = |labels: [&str; 3], last_time: Option<i64>| {
            let mut writer = create_writer(&format!(
                "optional int64 seen_at ({annotation}); optional binary extent (STRING); \
                 optional int32 age;"
            ));
            let mut group = writer.next_row_group().unwrap();
            write_column::<Int64Type>(&mut group, [Some(1), Some(2), last_time].into_iter());
            let labels = labels.map(|label| Some(label.into()));
            write_column::<ByteArrayType>(&mut group, labels.into_iter());
            write_column::<Int32Type>(&mut group, [50, 51, 52].map(Some).into_iter());
            group.close().unwrap();
            writer.into_inner().unwrap()
        };
        for (labels, position) in
            [(["Partial", "Partial", "Total"], "row 3"), (["AML", "ALL", "CLL"], "row 2")]
        {
            let input = encode_file(labels, Some(3));
            for flags in ["", "--totals-rows skip"] {
                let error = load_values(&input, flags).unwrap_err();
                let expected_parts = [position, "unmapped timestamp", "--totals-rows keep"];
                assert!(expected_parts.iter().all(|part| error.contains(part)), "{error}");
            }
            assert_eq!(
                load_values(&input, "--map age=age --totals-rows keep").unwrap(),
                ["50", "51", "52"]
            );
        }
        for last_time in [Some(3), None] {
            let input = encode_file(["AML", "ALL", "Total"], last_time);
            let rows = load_values(input, "--map age=age --totals-rows keep --footer-lines 1");
            assert_eq!(rows.unwrap(), ["50", "51"]);
        }
        let input = encode_file(["AML", "CLL", "Total"], None);
        assert_eq!(load_values(input, "--map age=age").unwrap(), ["50", "51"]);
    }
}

#[test]
fn refuses_a_trailer_after_few_records() {
    let mut writer = create_writer(
        "optional binary patient (STRING); optional int32 service_date (DATE); optional int32 age;",
    );
    let mut group = writer.next_row_group().unwrap();
    let names = ["Ada", "Bob", "TRAILER"].map(|name| Some(name.into()));
    write_column::<ByteArrayType>(&mut group, names.into_iter());
    write_column::<Int32Type>(&mut group, [Some(20_151), Some(20_151), None].into_iter());
    write_column::<Int32Type>(&mut group, [7, 8, 2].map(Some).into_iter());
    group.close().unwrap();
    let csv = "patient,service_date,age\nAda,2025-03-04,7\nBob,2025-03-04,8\nTRAILER,,2\n";
    for input in [writer.into_inner().unwrap(), csv.into()] {
        assert_error(&input, &["TRAILER"]);
        assert_eq!(load_values(&input, "--footer-lines 1").unwrap().len(), 2);
    }
    assert_rows("housing,age\nHouse,7\nTrailer,8\n", &["7", "8"]);
}

#[test]
fn kept_totals_rows_save_no_permission_to_omit_a_record() {
    let input = b"patient,service_date,age\nAda,2025-03-04,7\nTotal,,7\n";
    let mut reader =
        open_reader(input, &parse_options("--totals-rows keep --footer-lines 1")).unwrap();
    assert!(reader.all(|batch| batch.is_ok()));
    assert!(!reader.infer_options().allow_record_as_footer);
}

#[test]
fn saved_footer_is_recognized_although_totals_rows_are_kept() {
    let mut options = parse_options("--totals-rows keep --footer-lines 1");
    options.is_footer_saved = true;
    let count_rows = |last_row: &str| {
        let input = format!("patient,service_date,age\nP1,2025-03-04,7\n{last_row}\n");
        load(input.as_bytes(), &options).ok().map(|(rows, _)| rows.len())
    };
    assert_eq!(count_rows("Total,,7"), Some(1));
    for record in ["P2,2025-03-04,8", "P2,,8", "Total,2025-03-04,8", "Total,,8\nTotal,,9"] {
        assert_eq!(count_rows(record), None, "{record}");
    }
}
