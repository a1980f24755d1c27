//! Totals rows and footers are never loaded as records, and records are never dropped as totals.

use parquet::data_type::{ByteArrayType, Int32Type};

use crate::parquet::{create_writer, write_column};
use crate::support::*;

const RECORDS: &str = "patient,sex,dispense_amount\nAnn,F,10.00\nBob,M,20.50\n";
const EXPECTED_ROWS: [&str; 2] = ["10.00|F", "20.50|M"];

#[test]
fn skips_a_final_totals_row_wherever_its_label_is() {
    for row in
        ["Total,,30.50", "GRAND TOTAL:,,\"$9,000,030.50\"", ",Totals,30.50\n\n,,", "** Total **,,"]
    {
        let (rows, notices) =
            load(format!("{RECORDS}{row}\n").as_bytes(), &parse_options("")).unwrap();
        assert_eq!(rows, EXPECTED_ROWS, "{row}");
        assert!(notices.contains(&"totals rows skipped: 1".to_owned()), "{notices:?}");
    }
    assert_rows("patient,dispense_amount\nAnn,1\nBob,2\nTotal,3\n", &["1.00", "2.00"]);
    assert_rows("diagnosis_code,age\nI10,1\nTotal,1\n", &["I10|1"]);
    let objects =
        "{\"patient\":\"Ann\",\"age\":1}\n{\"patient\":\"Total\",\"sex\":null,\"age\":1}\n";
    assert_eq!(load_values(objects, "").unwrap(), ["1"]);
}

#[test]
fn rejects_an_ambiguous_totals_row_until_an_option_decides() {
    for (label, later_row) in [
        ("Subtotal", "Cy,U,1\n"),
        ("Total for cardiology", ""),
        ("All patients", ""),
        ("Average", ""),
    ] {
        let input = format!("{RECORDS}{label},,15.25\n{later_row}");
        assert_error(&input, &["line 4, column \"patient\"", label, "--totals-rows"]);
        let record_count = 2 + later_row.lines().count();
        assert_eq!(load_values(&input, "--totals-rows skip").unwrap().len(), record_count);
        assert_eq!(load_values(&input, "--totals-rows keep").unwrap()[2], "15.25");
    }
    assert_error(format!("{RECORDS}Total,F,10\n"), &["line 4", "--totals-rows"]);
}

#[test]
fn rejects_a_last_row_that_holds_the_sum_or_only_a_phrase() {
    for row in [",,30.50", "Razem,,30.50", "Printed on 1 May,,"] {
        let input = format!("{RECORDS}{row}\n");
        assert_error(&input, &["line 4", "the last row"]);
        assert_eq!(load_values(&input, "--totals-rows keep").unwrap().len(), 3);
        let row_count = load_values(input + "Cy,U,1\n", "").ok().map(|rows| rows.len());
        assert_eq!(row_count, row.ends_with("30.50").then_some(4), "{row}");
    }
    assert_error(format!("age\n{}24\n", "3\n".repeat(8)), &["line 10", "sum of the rows above"]);
}

#[test]
fn rejects_a_totals_phrase_beside_other_text_without_dimensions_or_with_the_sum() {
    let records = "patient,unit,sex,dispense_amount\nAnn,USD,F,10\nAnn,USD,F,5\n";
    assert_error(format!("{records}Ann Total,USD,,15\nBob,USD,M,1\n"), &["line 4", "Ann Total"]);
    assert_error(format!("{records}Total for women,USD,F,15\n"), &["line 4", "the sum"]);
}

#[test]
fn skips_blank_and_totals_rows_that_were_converted_to_another_format() {
    let mut writer = create_writer("optional binary patient (STRING); optional int32 age;");
    let mut group = writer.next_row_group().unwrap();
    let patients = [Some("Ann"), None, Some("Bob"), Some("Total")].map(|name| name.map(Into::into));
    write_column::<ByteArrayType>(&mut group, patients.into_iter());
    write_column::<Int32Type>(&mut group, [Some(1), None, None, Some(1)].into_iter());
    group.close().unwrap();
    let objects = r#"{"patient": "Ann", "age": 1}
        {"patient": null, "age": null}
        {"patient": "Bob", "age": null}
        {"patient": "Total", "age": 1}"#;
    for input in [writer.into_inner().unwrap(), objects.into()] {
        assert_eq!(load_values(&input, "").unwrap(), ["1", ""]);
        assert_eq!(load_values(&input, "--totals-rows keep").unwrap(), ["1", "", "1"]);
    }
}

#[test]
fn keeps_records_that_resemble_totals() {
    assert_rows("days_supply\n30\n60\n90\n", &["30", "60", "90"]);
    for row in ["Total knee replacement,F,30.49", "Sum,F,30.50", "Cy,,30.49"] {
        assert_eq!(load_values(format!("{RECORDS}{row}\n"), "").unwrap().len(), 3, "{row}");
    }
    let input = "test_date,test,age\n2024-01-31,Cholesterol total,50\n";
    assert_eq!(load_values(input, "--map age=age").unwrap(), ["50"]);
}
