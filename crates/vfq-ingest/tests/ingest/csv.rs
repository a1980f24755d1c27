//! Reads small CSV files in many spellings and checks the stored values and the errors.

use vfq_ingest::IngestOptions;

use crate::support::*;

const CLEAN_FILE: &str = "\
service_date,diagnosis_code,dispense_amount,sex,patient
2024-01-31,E11.9,1234.50,F,Ann
2024-02-01,I10,-0.05,M,Bob
2024-03-02,,,U,Cy
";
const CLEAN_ROWS: [&str; 3] =
    ["2024-01-31|E11.9|1234.50|F", "2024-02-01|I10|-0.05|M", "2024-03-02|||U"];

#[test]
fn reads_ordinary_variations_like_a_clean_file() {
    let (header, body) = CLEAN_FILE.split_once('\n').unwrap();
    for variant in [
        CLEAN_FILE.to_owned(),
        CLEAN_FILE.trim_end().to_owned(),
        CLEAN_FILE.replace(',', ";"),
        CLEAN_FILE.replace(',', "|"),
        CLEAN_FILE.replace(',', "\t"),
        CLEAN_FILE.replace(',', "  , "),
        CLEAN_FILE.replace('\n', "\r\n"),
        CLEAN_FILE.replace('\n', "\r"),
        CLEAN_FILE.replace('\n', ",\n"),
        CLEAN_FILE.replace('\n', "\n\n,,,,\n"),
        CLEAN_FILE.replace("E11.9", "e119").replace(",F,", ",f,"),
        CLEAN_FILE.replace("1234.50", "\"$1,234.5\"").replace("-0.05", "(0.050)"),
        CLEAN_FILE.replace("-0.05", "-$0.05"),
        CLEAN_FILE.replace("-0.05", "$-0.05"),
        CLEAN_FILE.replace("-0.05", "$ (0.05)"),
        CLEAN_FILE.replace(',', ";").replace("1234.50", "1.234,50").replace("0.05", "0,05"),
        CLEAN_FILE.replace(",,,", ",N/A,NULL,"),
        CLEAN_FILE.replace("Ann", "\"Ann, \"\"A\"\"\nB\""),
        format!("\u{feff}{CLEAN_FILE}"),
        format!("Claims export\nPayer,all\n\n{CLEAN_FILE}"),
        format!("{}\n{body}", header.to_uppercase().replace('_', " ")),
        format!("{header}\n{}", body.replace('\n', ",\n")),
        format!("{CLEAN_FILE}{header}\n"),
        format!("sep=|\n{}  \n", CLEAN_FILE.replace(',', "|")),
    ] {
        assert_rows(variant, &CLEAN_ROWS);
    }
}

#[test]
fn reads_only_mapped_columns() {
    let mappings = ["ndc=BNF Code", "days_supply=items"].map(|text| text.parse().unwrap()).into();
    let options = IngestOptions { mappings, ..Default::default() };
    let input = " age,BNF CODE ,ITEMS  ,\nunknown,0102000N0,0000007,\n";
    assert_eq!(load(input.as_bytes(), &options).unwrap().0, ["7|0102000N0"]);
    let error = load(b"age,items\n1,2\n", &options).unwrap_err();
    assert!(error.to_string().starts_with("line 1: there is no column \"BNF Code\""), "{error}");
}

#[test]
fn recognizes_unambiguous_dates() {
    for text in [
        "2015-05-03",
        "2015/5/3",
        "20150503",
        "20150503.0",
        "2.0150503E+07",
        "03-May-2015",
        "03MAY2015",
        "3 May 2015",
        "\"May 3, 2015\"",
        "2015-05-03 14:12",
        "2015-05-03T23:30:00-05:00",
        "2015-05-03T00:00:00.000Z",
    ] {
        assert_rows(format!("service_date,age\n{text},1\n"), &["2015-05-03|1"]);
    }
    assert_rows("service_date\n201410\n2014-11\n", &["2014-10-01", "2014-11-01"]);
}

#[test]
fn rejects_an_invalid_time_after_a_valid_one_of_the_same_day() {
    for text in ["2015-05-03T24:00", "2015-05-03T10:60", "2015-05-03T"] {
        assert_error(format!("service_date\n2015-05-03T10:00\n{text}\n"), &["line 3", text]);
    }
}

#[test]
fn time_zone_converts_only_timestamps_that_have_an_offset() {
    let input = "service_date\n2024-02-01T03:00:00Z\n2024-02-01 08:30:00+05:30\n2024-02-01 03:00\n";
    let expected = ["2024-01-31", "2024-01-31", "2024-02-01"];
    assert_eq!(load_values(input, "--time-zone America/Chicago").unwrap(), expected);
}

#[test]
fn infers_day_order_from_the_column() {
    assert_rows("service_date\n01/02/2024\n13/02/2024\n", &["2024-02-01", "2024-02-13"]);
    assert_rows("service_date\n01/02/2024\n02/13/2024\n", &["2024-01-02", "2024-02-13"]);
    assert_error("service_date\n13/02/2024\n02/13/2024\n", &["line 3", "order of day and month"]);
}

#[test]
fn rejects_ambiguous_values_until_an_option_resolves_them() {
    for text in ["01/02/2024", "201210", "03-May-15", "1/2/24", "45000", "2.01505E+07"] {
        assert_error(format!("service_date\n{text}\n"), &["line 2", text, "--date-format"]);
    }
    let input = "service_date;days_supply\n2024-01-02;1.000\n";
    assert_error(input, &["line 2", "days_supply", "--decimal-separator"]);
    let options = parse_options("--date-format %Y-%d-%m --decimal-separator comma");
    assert_eq!(load(input.as_bytes(), &options).unwrap().0, ["2024-02-01|1000"]);
}

#[test]
fn keeps_free_text_codes_as_written() {
    assert_rows("ndc,smoker\n00071,Yes\nNA,0\n1e5,\n", &["00071|true", "NA|false", "1e5|"]);
}

#[test]
fn names_line_column_and_cause_of_a_bad_value() {
    for (column, text, cause) in [
        ("dispense_amount", "0.005", "more than 2 decimal places"),
        ("dispense_amount", "1000000.01", "to 1000000.00"),
        ("age", "41.5", "more than 0 decimal places"),
        ("age", "99999999999999999999999", "from 0 to 110"),
        ("age", "forty", "expected a number"),
        ("age", "-", "expected a number"),
        ("service_date", "2023-02-29", "valid date"),
        ("service_date", "1898-12-31", "from 1900-01-01"),
        ("sex", "X", "F, M, U"),
        ("diagnosis_code", "E11.9 I10", "an ICD-10 code"),
        ("ndc", &"9".repeat(500), "exceeds 400 bytes"),
        ("ndc", "314076.0", "written as a float"),
        ("smoker", "2", "true, false"),
    ] {
        let input = format!("note,{column}\r\n\"a\r\nb\",\r\n\r\nc,{text}\r\n");
        assert_error(input, &["line 5", column, cause]);
    }
    assert_error(b"age,ndc\n1,\xff\nx,a\n", &["line 2", "ndc", "UTF-8"]);
}

#[test]
fn rejects_malformed_files() {
    assert_error("", &["no header"]);
    assert_error("a,b\n1,2\n", &["line 1", "--map"]);
    assert_error("Age,AGE\n1,2\n", &["line 1", "more than one column"]);
    assert_error("age,note\n1,a\n2\n", &["line 3", "1 fields, expected 2"]);
    assert_error("age,note\n1,a,b\n", &["line 2", "3 fields, expected 2"]);
    assert_error("age,note\n1,\n2,5,\n", &["line 3", "3 fields, expected 2"]);
    assert_error("age,note\n1,a\n2,\"b\n3,c\n", &["line 3, column 2", "closing quote"]);
    assert_error(format!("age,note\n1,\"{}", "2,b\n".repeat(1 << 19)), &["line 2", "exceeds"]);
}

#[test]
fn reports_columns_that_are_not_stored() {
    let list_notices = |input: &str, mappings: &[&str]| {
        let mappings = mappings.iter().map(|mapping| mapping.parse().unwrap()).collect();
        load(input.as_bytes(), &IngestOptions { mappings, ..Default::default() }).unwrap().1
    };
    let build_notice =
        |names| format!("columns not mapped to an attribute, and not stored: {names}");
    let input = "age,Sex,years,ssn,\n1,F,2,3,\n";
    assert_eq!(list_notices(input, &[]), [build_notice(r#"["years", "ssn"]"#)]);
    assert_eq!(list_notices(input, &["age=years"]), [build_notice(r#"["Sex"]"#)]);
    assert!(list_notices(input, &["age=years", "sex=Sex"]).is_empty());
    assert!(list_notices("age,sex\n1,F\n", &[]).is_empty());
}

#[test]
fn names_the_cause_of_an_invalid_category() {
    assert_error("age,ward\n1,\"A\nB\"\n", &["line 2", "control characters"]);
    assert_error(format!("ward\n{}\n", "é".repeat(33)), &["line 2", "exceeds 64 bytes"]);
}

#[test]
fn reports_skipped_and_converted_input() {
    let input = "Report\nservice_date,age\n2024-01-02 10:00,NA\n\n2024-03,1\n,\n";
    let expected = [
        "rows skipped above the header: 1",
        "blank rows skipped: 2",
        "column \"age\": markers such as N/A stored as NULL: 1",
        "column \"service_date\": timestamps stored as their written date: 1",
        "column \"service_date\": months stored as their first day: 1",
    ];
    assert_eq!(load(input.as_bytes(), &IngestOptions::default()).unwrap().1, expected);
}

#[test]
fn keeps_order_and_line_numbers_across_batches() {
    let ages: Vec<String> = (0..150_000).map(|index| (index % 111).to_string()).collect();
    let input = format!("age\n{}\n", ages.join("\n"));
    assert_eq!(load(input.as_bytes(), &IngestOptions::default()).unwrap().0, ages);
    assert_error(input + "111\n", &["line 150002"]);
}

#[test]
fn survives_every_single_byte_corruption() {
    for index in 0..CLEAN_FILE.len() {
        for byte in *b"\0\"\r\n,;e.-9\xff" {
            let mut input = CLEAN_FILE.as_bytes().to_vec();
            input[index] = byte;
            // `load` validates every batch against the schema.
            if let Err(error) = load(&input, &IngestOptions::default()) {
                assert!(error.to_string().starts_with("line "), "{error}");
            }
        }
    }
}

#[test]
fn unquoted_and_quoted_records_split_alike_at_every_alignment() {
    for (padding, line_break) in
        (0..8).flat_map(|size| ["\n", "\r\n", "\r"].map(|text| ("x".repeat(size), text)))
    {
        let rows = (0..20).map(|index| match index % 3 {
            0 => format!("{padding}é,{index},F"),
            1 => format!("\"{padding},\", {index} ,\"F\""),
            _ => format!("y{padding}\",{index},\tF"),
        });
        let input = format!("name,age,sex{line_break}{}", Vec::from_iter(rows).join(line_break));
        let expected = Vec::from_iter((0..20).map(|index| format!("{index}|F")));
        assert_eq!(load_values(&input, "--totals-rows keep").unwrap(), expected, "{input}");
        assert_error(input.replace(",18,", ",x,"), &["line 20,"]);
    }
}
