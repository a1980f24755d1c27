//! Parquet's typed columns.

use std::sync::Arc;

use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType,
    Int32Type, Int64Type, Int96, Int96Type,
};
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use vfq_files::fixtures::get_fixture_path;

use crate::support::*;

/// 2024-02-01T03:00:00Z, which is still January in the Americas.
const EVENING_SECOND: i64 = 1_706_756_400;

pub fn create_writer(fields: &str) -> SerializedFileWriter<Vec<u8>> {
    let schema = parse_message_type(&format!("message rows {{ {fields} }}")).unwrap();
    SerializedFileWriter::new(Vec::new(), schema.into(), Arc::default()).unwrap()
}

/// Writes the next column, which must be optional.
pub fn write_column<T: DataType>(
    group: &mut SerializedRowGroupWriter<'_, Vec<u8>>,
    values: impl Iterator<Item = Option<T::T>> + Clone,
) {
    let levels = Vec::from_iter(values.clone().map(|value| i16::from(value.is_some())));
    let mut column = group.next_column().unwrap().unwrap();
    column
        .typed::<T>()
        .write_batch(&Vec::from_iter(values.flatten()), Some(&levels), None)
        .unwrap();
    column.close().unwrap();
}

/// Reads a column with a NULL and then `value`, and returns the stored value or the error message.
pub fn convert_value<T: DataType>(field: &str, value: T::T, flags: &str) -> String {
    let mut writer = create_writer(&format!("optional {field};"));
    let mut group = writer.next_row_group().unwrap();
    write_column::<T>(&mut group, [None, Some(value)].into_iter());
    group.close().unwrap();
    load_values(writer.into_inner().unwrap(), flags).map_or_else(
        |message| message,
        |rows| {
            assert_eq!((rows.len(), &*rows[0]), (2, ""));
            rows[1].clone()
        },
    )
}

#[track_caller]
fn assert_rejected(message: String, expected_cause: &str) {
    assert!(message.starts_with("row 2, column") && message.contains(expected_cause), "{message}");
}

#[test]
fn converts_integers_and_decimals_exactly() {
    let flags = "--decimal-separator comma";
    assert_eq!(
        convert_value::<Int32Type>("int32 dispense_amount (DECIMAL(9,3))", -1_230, flags),
        "-1.23"
    );
    assert_eq!(convert_value::<Int64Type>("int64 dispense_amount", 7, ""), "7.00");
    assert_eq!(convert_value::<Int32Type>("int32 ndc (UINT_32)", -1, ""), "4294967295");
    let bytes = ByteArray::from((-125 * 10_i128.pow(29)).to_be_bytes().to_vec());
    let field = "fixed_len_byte_array(16) dispense_amount (DECIMAL(38,30))";
    assert_eq!(convert_value::<FixedLenByteArrayType>(field, bytes.into(), ""), "-12.50");
    let message = convert_value::<Int64Type>("int64 dispense_amount (DECIMAL(12,3))", 1_005, "");
    assert_rejected(message, "\"1.005\" is invalid for dispense_amount: it has more than 2");
    assert_rejected(convert_value::<Int64Type>("int64 days_supply (UINT_64)", -1, ""), "to 9999");
}

#[test]
fn accepts_only_floats_that_stand_for_one_decimal() {
    let convert_double = |value| convert_value::<DoubleType>("double dispense_amount", value, "");
    let convert_float = |value| convert_value::<FloatType>("float dispense_amount", value, "");
    assert_eq!([0.3, 999_999.99, f64::NAN].map(convert_double), ["0.30", "999999.99", ""]);
    assert_eq!(convert_float(12_345.67), "12345.67");
    assert_eq!(convert_value::<DoubleType>("double ndc", 314_076.0, ""), "314076");
    assert_eq!(convert_double(0.1 + 0.2), "0.30");
    assert_rejected(convert_double(0.305), "--round");
    assert_rejected(convert_double(f64::INFINITY), "expected a number");
    assert_rejected(convert_float(500_000.01_f64 as f32), "32-bit float");
}

#[test]
fn utc_timestamp_needs_a_time_zone_and_a_local_one_does_not() {
    let convert_timestamp = |kind: &str, value, flags| {
        convert_value::<Int64Type>(&format!("int64 service_date (TIMESTAMP({kind}))"), value, flags)
    };
    let millisecond = EVENING_SECOND * 1_000;
    assert_rejected(convert_timestamp("MILLIS,true", millisecond, ""), "--time-zone");
    for (kind, value, flags, expected) in [
        ("MILLIS,true", millisecond, "--time-zone UTC", "2024-02-01"),
        ("MICROS,true", millisecond * 1_000, "--time-zone America/Chicago", "2024-01-31"),
        ("NANOS,false", millisecond * 1_000_000, "--time-zone America/Chicago", "2024-02-01"),
        ("MILLIS,false", -1, "--sentinel-dates keep", "1969-12-31"),
    ] {
        assert_eq!(convert_timestamp(kind, value, flags), expected, "{kind} {flags}");
    }
    let legacy_timestamp = Int96::from(vec![1_000_000, 0, 2_440_589]);
    assert_eq!(
        convert_value::<Int96Type>("int96 service_date", legacy_timestamp, "--time-zone UTC"),
        "1970-01-02"
    );
    assert!(
        convert_timestamp("MILLIS,true", 0, "--time-zone Mars").contains("no time zone \"Mars\"")
    );
}

#[test]
fn converts_dates_texts_and_booleans() {
    assert_eq!(
        convert_value::<Int32Type>("int32 service_date (DATE)", 1, "--date-format %Y-%d-%m"),
        "1970-01-02"
    );
    assert_eq!(convert_value::<Int32Type>("int32 service_date", 20_240_131, ""), "2024-01-31");
    assert_eq!(
        convert_value::<ByteArrayType>("binary DiagnosisCode (STRING)", " e119 ".into(), ""),
        "E11.9"
    );
    assert_eq!(convert_value::<BoolType>("boolean smoker", false, ""), "false");
    assert_rejected(convert_value::<Int32Type>("int32 age (DATE)", 1, ""), "expected a number");
    assert_rejected(
        convert_value::<Int32Type>("int32 service_date (DATE)", i32::MAX, "--sentinel-dates keep"),
        "to 2099-12-31",
    );
}

#[test]
fn rejects_unsupported_columns_and_truncated_files() {
    assert!(
        convert_value::<Int32Type>("int32 age (TIME_MILLIS)", 1, "")
            .contains("Parquet type TIME_MILLIS")
    );
    let list = "optional group age (LIST) { repeated group list { optional int32 element; } }";
    let bytes = create_writer(list).into_inner().unwrap();
    assert_error(&bytes, &["column \"age\" has the Parquet type LIST"]);
    (4..bytes.len()).for_each(|size| assert_error(&bytes[..size], &["Parquet file is incomplete"]));
}

#[test]
fn reads_the_codecs_and_encodings_of_other_writers() {
    let expected =
        ["2026-01-31|E11.9|1234.50|30|41|F", "2026-02-01|I10|-0.05|7|M", "2026-03-02|90|U"]
            .repeat(8);
    for name in
        ["duckdb", "pyarrow-none", "pyarrow-zstd", "pyarrow-gzip", "pyarrow-lz4", "pyarrow-delta"]
    {
        let bytes = std::fs::read(get_fixture_path(&format!("data-files/{name}.parquet"))).unwrap();
        assert_eq!(load_values(bytes, "").unwrap(), expected, "{name}");
    }
}

#[test]
fn refuses_concatenated_files() {
    let parts = [10, 20].map(|age| {
        let mut writer = create_writer("optional int32 age; optional binary site (STRING);");
        let mut group = writer.next_row_group().unwrap();
        write_column::<Int32Type>(&mut group, [Some(age)].into_iter());
        let site = "PAR1".repeat(age as usize * 100);
        write_column::<ByteArrayType>(&mut group, [Some(site.as_str().into())].into_iter());
        group.close().unwrap();
        writer.into_inner().unwrap()
    });
    assert_rows(&parts[1], &["20"]);
    assert_error(parts.concat(), &["several Parquet files"]);
}
