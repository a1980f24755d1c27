//! Files that could be stored with wrong values, or with too many or too few rows.

use parquet::data_type::{DoubleType, Int64Type, Int96, Int96Type};
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_ingest::{IngestOptions, ReadSettings, RowReader};

use crate::keys::read_batches;
use crate::parquet::convert_value;
use crate::support::*;

#[track_caller]
fn assert_refusal(input: &str, flags: &str, expected: &str) {
    let message = load_values(input, flags).unwrap_err();
    assert!(message.contains(expected), "{message}");
}

/// Loads `input` with `flags` and the mapping that a load of `earlier` saves.
fn load_after(earlier: &str, input: &str, flags: &str) -> Result<Vec<String>, String> {
    let mut reader = open_reader(earlier.as_bytes(), &IngestOptions::default()).unwrap();
    assert!(reader.all(|batch| batch.is_ok()));
    let options = parse_options(flags).with_defaults(reader.infer_options());
    load(input.as_bytes(), &options).map(|(rows, _)| rows).map_err(|error| error.to_string())
}

#[test]
fn mixed_line_breaks_lose_no_row() {
    let input = format!("Report,\rMarch,\rage,note\r1,\"a\nb\"\r{}", "2,c\r".repeat(40_000));
    assert_eq!(load_values(&input, "").unwrap().len(), 40_001);
    assert_error(input + "x,c\r", &["line 40006"]);
}

#[test]
fn refuses_a_stray_quote_whatever_the_field_count_of_its_line() {
    for line in ["2,\"cough, fever,2025-03-02", "2,\"cough"] {
        let input = format!("id,note,service_date\n{line}\n3,ok,2025-03-03\n4,71\",2025-03-04\n");
        assert_error(input, &["line 2: a quoted field continues"]);
    }
    assert_error("id,note,age\n2,\"cough, fever,30\n4,71\",40\n", &["line 2: a quoted field"]);
}

#[test]
fn refuses_records_above_the_header() {
    for start in ["service_date,sex\n2025-03-01,F\n", "Report\n01/03/2025,F,20\n"] {
        let input = format!("{start}service_date,sex,age\n2025-03-02,F,30\n");
        assert_error(input, &["line 2", "above the header on line 3"]);
    }
    assert_rows("Visits,2025\nPrinted,2025-03-01\nsex,service_date\nF,\n", &["|F"]);
}

#[test]
fn refuses_a_header_that_omits_the_row_names() {
    assert_error("visit,age,comment\n\"1\",3,54,\n\"2\",1,61,\n", &["line 2", "row names"]);
    assert_rows("age,comment\n54,,\n61,ok,\n", &["54", "61"]);
    assert_rows("sex,age,comment\nF,54,,\n", &["54|F"]);
}

#[test]
fn refuses_a_title_before_a_repeated_header() {
    let part = "Visits 2025,,\nid,service_date,sex\nK1,2025-01-01,F\n";
    assert_error(part.repeat(2), &["line 4", "may be a header"]);
}

#[test]
fn refuses_subtotals_that_have_a_date() {
    for rows in ["P1,1,10 P2,1,20 T,1,30 P3,2,5", "P1,1,10 T,1,10 P2,2,7 T,2,7 P3,3,1"] {
        let rows = rows.replace(' ', "\n").replace('T', "Daily Total");
        assert_error(format!("patient,ward,dispense_amount\n{rows}\n"), &["Daily Total"]);
    }
}

#[test]
fn skips_a_phrase_between_records_only_if_it_holds_their_sum() {
    let input = "unit,sex,age\nA,F,10\nB,M,20\nMarch Total,NULL,30\nA,F,5\nApril Total,NULL,5\n\
        Spring Total,,35\nA,F,1\n";
    assert_eq!(load_values(input, "--totals-rows skip").unwrap(), ["10|F", "20|M", "5|F", "1|F"]);
    for rows in ["A,20,30", "A,5,15\nB,5,15"] {
        let input = format!("item,age,days_supply\n{rows}\nStrips 50 count,20,30\nC,1,1\n");
        assert_refusal(&input, "--totals-rows skip", "Strips 50 count");
    }
    for text in ["Strips 50 count", "All Day tablets", "Total knee replacement"] {
        for input in
            [format!("item,age\nA,10\n{text},20\nB,1\n"), format!("item,age\nA,10\n{text},20\n")]
        {
            assert_refusal(&input, "--totals-rows skip", text);
        }
    }
}

#[test]
fn similar_json_key_does_not_replace_a_missing_one() {
    let input = "{\"_age\":3,\"age\":54,\"sex\":\"F\"}\n{\"_age\":3,\"sex\":\"F\"}\n";
    assert_eq!(load_values(input, "").unwrap(), ["54|F", "F"]);
    assert_error(input.replace("_age", "AGE"), &["more than one column"]);
}

#[test]
fn refuses_a_json_path_through_a_value_of_another_type() {
    for (path, first, second) in [
        ("a[0].b", r#"[{"b":1}]"#, r#"{"b":2}"#),
        ("a.0.b", r#"[{"b":1}]"#, r#"{"b":2}"#),
        ("a.b", r#"{"b":1}"#, r#"[{"b":2}]"#),
        ("a[0]", "[1]", "2"),
    ] {
        let input = format!("{{\"a\":{first}}}\n{{\"a\":{second}}}\n{{\"a\":{first}}}\n");
        assert_refusal(&input, &format!("--map age={path}"), "line 2: the path");
    }
}

#[test]
fn saved_separator_does_not_decide_against_the_delimiter() {
    let [comma, point] = ["sex;dispense_amount\nF;12,50\n", "sex,dispense_amount\nF,12.50\n"];
    for (earlier, input) in [(comma, point), (point, comma)] {
        let message = load_after(earlier, &input.replace("50", "500"), "").unwrap_err();
        assert!(message.contains("ambiguous"), "{message}");
    }
    let input = point.replace("50", "500");
    assert_eq!(load_after(comma, &input, "--decimal-separator comma").unwrap(), ["12500.00|F"]);
    assert_eq!(load_after("sex,dispense_amount\nF,\"1,5\"\n", &input, "").unwrap(), ["12500.00|F"]);
}

#[test]
fn flags_amend_a_saved_mapping() {
    assert_eq!(
        load_after("age,sex\n1,F\n", "years,sex\n2,M\n", "--map age=years").unwrap(),
        ["2|M"]
    );
    let options = parse_options("--null age=?").with_defaults(parse_options("--value age=?=1"));
    assert_eq!(load(b"age,sex\n?,F\n", &options).unwrap().0, ["|F"]);
}

#[test]
fn declared_number_or_date_matches_in_any_spelling() {
    let (field, flags) = ("int64 dispense_amount (DECIMAL(9,2))", "--null dispense_amount=9999.00");
    assert_eq!(convert_value::<Int64Type>(field, 999_900, flags), "");
    assert_eq!(load_values("sex;dispense_amount\nF;9999\nM;9.999,0\n", flags).unwrap(), ["F", "M"]);
    let input = "sex,service_date\nF,2000-01-01 00:00\n";
    assert_eq!(load_values(input, "--null service_date=2000-01-01").unwrap(), ["F"]);
    assert_eq!(load_values("ndc\n099\n", "--null ndc=99").unwrap(), ["099"]);
}

#[test]
fn declared_text_replaces_no_field_with_another_meaning() {
    let input = "sex;dispense_amount\nF;40,-\nM;-40,00\n";
    let rows = load_values(input, "--value dispense_amount=40,-=40").unwrap();
    assert_eq!(rows, ["40.00|F", "-40.00|M"]);
    assert!(load_values(input, "--null dispense_amount=-40").is_err());
    let rows = load_values("sex,dispense_amount\nF,$ -\nM,$0.00\n", "--null dispense_amount=$-");
    assert_eq!(rows.unwrap(), ["F", "0.00|M"]);
    let input = "service_date\n03/2024\n2024-03-01\n";
    let rows = load_values(input, "--value service_date=2024-03=2024-03-15");
    assert_eq!(rows.unwrap(), ["2024-03-15", "2024-03-01"]);
    let rows = load_values(input, "--value service_date=2024-03-01=2024-03-15");
    assert_eq!(rows.unwrap(), ["2024-03-15"; 2]);
}

#[test]
fn declared_number_with_leading_zeros_does_not_decide_about_the_plain_number() {
    let input = "sex,age\nF,000\nM,0\n";
    assert!(load_values(input, "--null age=000").unwrap_err().contains("leading zeros"));
    assert_eq!(load_values(input, "--null age=000 --value age=0=0").unwrap(), ["F", "0|M"]);
}

#[test]
fn refuses_codes_that_may_have_lost_digits_or_belong_to_another_system() {
    for message in [
        convert_value::<DoubleType>("double ndc", 3.9e16, ""),
        convert_value::<Int64Type>("int64 ndc (DECIMAL(9,2))", 25_010, ""),
    ] {
        assert!(message.contains("written as a float"), "{message}");
    }
    assert_error("ndc\n4.4054006E7\n", &["written as a float"]);
    assert_error("diagnosis_code\nA10BA02\n", &["ATC"]);
}

#[test]
fn refuses_dates_whose_digits_or_century_are_unknown() {
    assert_refusal("service_date\n123124\n10225\n", "--date-format %m%d%y", "line 3");
    assert_refusal("service_date\n1-MAR-25\n17-JUN-66\n", "--date-format %d-%b-%y", "line 3");
}

#[test]
fn time_zone_does_not_shift_a_sentinel() {
    let flags = "--sentinel-dates null --time-zone America/Chicago";
    for year in [1753, 1904, 2099] {
        let input = format!("service_date,sex\n{year}-01-01T00:00:00Z,F\n");
        assert_eq!(load_values(input, flags).unwrap(), ["F"]);
    }
    let field = "int64 service_date (TIMESTAMP(MILLIS,true))";
    assert_eq!(convert_value::<Int64Type>(field, 4_070_908_800_000, flags), "");
}

#[test]
fn epoch_in_an_announced_date_needs_a_declaration() {
    let attributes = [(AttributeId(20), Attribute::new("discharged", ValueType::Date))];
    let read_nullness = |flags| {
        let (input, options) = (&b"discharged\n1970-01-01 00:00\n"[..], parse_options(flags));
        let settings =
            ReadSettings { attributes: attributes.to_vec(), ..create_settings(&options) };
        let reader = RowReader::from_stream(input, &settings);
        Some(reader.unwrap().next()?.ok()?.records.rows.get_value(AttributeId(20), 0).is_null())
    };
    let flags =
        ["", "--sentinel-dates null", "--sentinel-dates keep", "--null discharged=1970-01-01"];
    assert_eq!(flags.map(read_nullness), [None, None, Some(false), Some(true)]);
}

#[test]
fn int96_timestamp_needs_a_declared_zone() {
    let convert = |flags| {
        let flags = format!("--time-zone America/Chicago {flags}");
        convert_value::<Int96Type>("int96 service_date", Int96::from(vec![0, 0, 2_440_598]), &flags)
    };
    assert!(convert("").contains("--int96-zone"));
    assert_eq!(
        ["--int96-zone local", "--int96-zone utc"].map(convert),
        ["1970-01-11", "1970-01-10"]
    );
}

#[test]
fn refuses_an_ambiguous_number_in_a_comma_delimited_file() {
    let input = "sex,dispense_amount\nF,1.250\n";
    assert_error(input, &["line 2", "--decimal-separator"]);
    assert_eq!(load_values(input, "--decimal-separator comma").unwrap(), ["1250.00|F"]);
    assert_eq!(load_values(format!("{input}M,0.500\n"), "").unwrap(), ["1.25|F", "0.50|M"]);
}

#[test]
fn rejects_a_zeroed_sector_in_an_unmapped_field() {
    let [sector, padding] = [512, 511].map(|size| "\0".repeat(size));
    assert_error(format!("age,note\n1,a\n2,b{sector}c\n"), &["line 3", "zero bytes"]);
    assert_error(format!("{{\"age\":2,\"note\":\"b{sector}c\"}}\n"), &["line 1"]);
    assert_rows(format!("age,note\n1,a\n2,b{padding}c{padding}\n").as_str(), &["1", "2"]);
}

#[test]
fn rejects_a_zeroed_sector_in_a_footer_at_the_end_or_in_utf16() {
    let input = format!("age,note\n1,a\n{}End of report\n", "\0".repeat(512));
    let error = load_values(input, "--footer-lines 1").unwrap_err();
    assert!(error.contains("line 3 has at least 512"), "{error}");
    assert_error("age,note\n1,a\n2,b\0\0\0\0\0", &["line 3", "zero bytes"]);
    assert_rows("age,note\n1,a\n2,b\0", &["1", "2"]);
    let [sector, padding] = [256, 255].map(|count| {
        let text = format!("\u{feff}age,note\n1,a{}b\n", "\0".repeat(count));
        Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))
    });
    assert_error(sector, &["line 2", "zero bytes"]);
    assert_rows(padding, &["1"]);
}

#[test]
fn refuses_a_hyphen_after_the_decimal_separator() {
    for amount in ["€ 40,-", "1.200,- €", "40.-"] {
        assert_error(format!("dispense_amount;\n{amount};\n"), &["line 2", "whole units"]);
    }
    let input = "dispense_amount;\n1.200,--;\n-3,– €;\n5,00-;\n6-;\n";
    assert_rows(input, &["1200.00", "-3.00", "-5.00", "-6.00"]);
}

#[test]
fn refuses_a_field_that_may_have_shifted_into_an_unnamed_column() {
    let start = "service_date,dispense_amount,,\n2025-03-01,12.00,,\n";
    assert_error(format!("{start}2025-03-02,1,250.00,\n"), &["line 3, column 3", "has no name"]);
    assert_error("dispense_amount,name,\n1,250.00,Ada\n", &["line 2, column 3", "has no name"]);
    assert_error("name,sex,\nDoe,M,F\n", &["line 2, column 3", "has no name"]);
    for remark in ["checked,", "NA,", ",17"] {
        let rows = load_values(format!("{start}2025-03-02,5.00,{remark}\n"), "");
        assert_eq!(rows.unwrap().len(), 2, "{remark}");
    }
}

#[test]
fn refuses_an_unnamed_column_that_every_row_fills_until_it_is_named() {
    // These are amounts with a decimal comma, or whole amounts and another column.
    let rows = "2025-03-01,12,50\n2025-03-02,7,25\n";
    let expected_parts = ["line 2, column 3", "has no name", "name the column in the header"];
    assert_error(format!("service_date,dispense_amount,\n{rows}"), &expected_parts);
    let expected_rows = ["2025-03-01|12.00", "2025-03-02|7.00"];
    assert_rows(format!("service_date,dispense_amount,bed\n{rows}"), &expected_rows);
}

#[test]
fn refuses_a_column_of_icd9_codes_with_letters() {
    assert_error("diagnosis_code\nE8889\nV5869\nE9290\n", &["line 4", "it is an ICD-9 code"]);
    assert!(load_values("diagnosis_code\nE119\nV5869\nE9290\n", "").is_ok());
}

/// `E88.89` is also a code of ICD-10-CM, so only another column can tell the system.
#[test]
fn icd9_code_that_icd10_also_has_is_omitted_by_its_type() {
    let input = "code_type,diagnosis_code\n10,E119\n9,E8889\n";
    let batches = read_batches(input, "--delete-if code_type=9").unwrap();
    assert_eq!((batches[0].rows.row_count, &batches[1].is_deleted[..]), (1, &[true][..]));
}

/// The second code is ICD-9's for a fall. The same bytes are a correct export of ICD-10-CM.
#[test]
#[should_panic(expected = "known issue: a fall is stored as a metabolic disorder")]
fn known_issue_icd9_code_is_not_stored_as_icd10() {
    let rows = load_values("diagnosis_code\nE119\nE8889\n", "").unwrap_or_default();
    assert!(rows != ["E11.9", "E88.89"], "known issue: a fall is stored as a metabolic disorder");
}
