//! Seeded tables, written in each format and in random ordinary spellings, read back exactly.

use parquet::data_type::{ByteArrayType, DoubleType, Int32Type, Int64Type};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::value::{decode_date, format_decimal};

use crate::parquet::{create_writer, write_column};
use crate::support::*;

const NAMES: [&str; 4] = ["service_date", "diagnosis_code", "dispense_amount", "note"];
const NOTES: [&str; 6] = ["", "plain", "5\" needle", "a, b; c | d", "line\nbreak\r\n", "\"\n\",\""];

struct Row {
    day: i64,
    code: Option<String>,
    cents: Option<i64>,
    note: &'static str,
}

fn generate_rows(random: &mut ChaCha8Rng, row_count: usize) -> Vec<Row> {
    let rows = (0..row_count).map(|index| Row {
        // The first date, 2024-01-31, determines the order of day and month.
        day: if index == 0 { 19_753 } else { random.random_range(-20_000..40_000) },
        code: random
            .random_bool(0.8)
            .then(|| format!("E{}.{}", random.random_range(10..99), index % 10)),
        cents: random.random_bool(0.8).then(|| random.random_range(-100_000_000..=100_000_000)),
        note: NOTES.choose(random).unwrap(),
    });
    rows.collect()
}

fn format_expected_row(row: &Row) -> String {
    let amount = row.cents.map(|cents| format_decimal(cents.into(), 2));
    let values = [Some(decode_date(row.day).to_string()), row.code.clone(), amount];
    Vec::from_iter(values.into_iter().flatten()).join("|")
}

/// Returns the header and the rows as text in one random spelling.
fn format_fields(rows: &[Row], random: &mut ChaCha8Rng) -> Vec<[String; 4]> {
    let date_formats = ["%F", "%d/%m/%Y", "%-m/%-d/%Y", "%d-%b-%Y", "%Y%m%d", "%FT23:59:00-05:00"];
    let date_format = date_formats.choose(random).unwrap();
    let (code_dot, decimal_separator) =
        (*["", "."].choose(random).unwrap(), *[".", ","].choose(random).unwrap());
    let header = NAMES.map(|name| {
        if random.random() { name.to_uppercase().replace('_', " ") } else { name.into() }
    });
    let fields = rows.iter().map(|row| {
        let format_amount =
            |cents: i64| format_decimal(cents.into(), 2).replace('.', decimal_separator);
        [
            decode_date(row.day).format(date_format).to_string(),
            row.code.as_ref().map_or(String::new(), |code| code.replace('.', code_dot)),
            row.cents.map_or("NULL".into(), format_amount),
            row.note.into(),
        ]
    });
    [header].into_iter().chain(fields).collect()
}

fn write_csv(rows: &[Row], random: &mut ChaCha8Rng) -> Vec<u8> {
    let (delimiter, newline) =
        (*[",", ";", "\t", "|"].choose(random).unwrap(), *["\n", "\r\n"].choose(random).unwrap());
    let mut text = ["", "\u{feff}", "Claims, by date\n\n"].choose(random).unwrap().to_string();
    for fields in format_fields(rows, random) {
        let fields = fields.map(|field| {
            if field.contains(delimiter) || field.contains('\n') || random.random_bool(0.1) {
                format!("\"{}\"", field.replace('"', "\"\""))
            } else {
                format!("{field:^width$}", width = random.random_range(0..20))
            }
        });
        text +=
            &(fields.join(delimiter) + &newline.repeat(1 + usize::from(random.random_bool(0.01))));
    }
    text.into()
}

fn write_json_lines(rows: &[Row], random: &mut ChaCha8Rng) -> Vec<u8> {
    let (fields, mut text) = (format_fields(rows, random), String::new());
    for (row, values) in rows.iter().zip(&fields[1..]) {
        let mut values = values.each_ref().map(|value| serde_json::to_string(value).unwrap());
        if random.random() {
            values[2] = row.cents.map_or("null".into(), |cents| format_decimal(cents.into(), 2));
        }
        let mut members = Vec::from_iter(
            fields[0].iter().zip(values).map(|(name, value)| format!("\"{name}\": {value}")),
        );
        members.retain(|member| !member.ends_with("null") || random.random());
        members.shuffle(random);
        text += &format!("{{{}}}\n", members.join(","));
    }
    text.into()
}

fn write_parquet(rows: &[Row], random: &mut ChaCha8Rng) -> Vec<u8> {
    let is_decimal = random.random();
    let amount =
        if is_decimal { "int64 dispense_amount (DECIMAL(18,4))" } else { "double dispense_amount" };
    let mut writer = create_writer(&format!(
        "optional int32 service_date (DATE); optional binary diagnosis_code (STRING); optional {amount};"
    ));
    for rows in rows.chunks(rows.len().div_ceil(random.random_range(1..4))) {
        let mut group = writer.next_row_group().unwrap();
        write_column::<Int32Type>(&mut group, rows.iter().map(|row| Some(row.day as i32)));
        write_column::<ByteArrayType>(
            &mut group,
            rows.iter().map(|row| row.code.as_deref().map(Into::into)),
        );
        if is_decimal {
            write_column::<Int64Type>(&mut group, rows.iter().map(|row| Some(row.cents? * 100)));
        } else {
            write_column::<DoubleType>(
                &mut group,
                rows.iter().map(|row| Some(row.cents? as f64 / 100.0)),
            );
        }
        group.close().unwrap();
    }
    writer.into_inner().unwrap()
}

#[test]
fn every_format_and_spelling_gives_the_same_rows() {
    // The large tables span several blocks and batches, and overflow the cache of converted fields.
    for (seed, row_count) in (0..).zip((1..60).chain([20_000, 20_000, 200_000])) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let rows = generate_rows(&mut random, row_count);
        let expected = Vec::from_iter(rows.iter().map(format_expected_row));
        for (index, write_file) in [write_csv, write_json_lines, write_parquet].iter().enumerate() {
            let actual = load_values(write_file(&rows, &mut random), "--sentinel-dates keep");
            assert!(
                actual.as_ref() == Ok(&expected),
                "seed {seed}, format {index}: {:?}",
                actual.err()
            );
        }
    }
}

#[test]
fn error_names_the_position_of_a_late_invalid_value() {
    for seed in 0..4 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut rows, index) =
            (generate_rows(&mut random, 40_000), random.random_range(30_000..40_000));
        rows.iter_mut().for_each(|row| row.day = row.day.clamp(1, 20_000));
        rows[index].code = Some("OVERLONGCODE".into());
        for write_file in [write_csv, write_json_lines] {
            let text = String::from_utf8(write_file(&rows, &mut random)).unwrap();
            let line = text[..text.find("OVERLONG").unwrap()].lines().count();
            assert_error(text, &[&format!("line {line}, column")]);
        }
        assert_error(write_parquet(&rows, &mut random), &[&format!("row {}, column", index + 1)]);
    }
}
