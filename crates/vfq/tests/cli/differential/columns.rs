//! The columns under test, with values at the edges of each type.

use rand::Rng;
use rand::seq::IndexedRandom;

#[derive(Clone, Copy, PartialEq)]
pub enum ColumnType {
    Date,
    Integer,
    Decimal,
    Boolean,
    /// A code, or a category without a list of values.
    Text,
    /// A category with a list of values.
    Enumerated,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    BaseSchema,
    Registry,
    /// The standalone owner announces the column with these flags.
    Announcement(&'static str),
}

pub struct Column {
    pub name: &'static str,
    pub column_type: ColumnType,
    pub origin: Origin,
    /// Values that rows hold, as CSV fields.
    pub values: Vec<String>,
}

pub fn list_columns() -> Vec<Column> {
    use ColumnType::{Boolean, Date, Decimal, Enumerated, Integer, Text};
    use Origin::{Announcement, BaseSchema, Registry};
    let dates = "1900-01-01|1969-12-31|1970-01-01|2019-12-31|2020-01-01|2020-02-29|2099-12-31";
    let columns = [
        ("service_date", Date, BaseSchema, dates),
        ("diagnosis_code", Text, BaseSchema, "A00|E11|E11.6|E11.65|E11.9|S72.001A|Z99.89"),
        ("drug_code", Text, BaseSchema, "A10|A10B|A10BA|A10BA02|V10XX03"),
        ("dispense_amount", Decimal, BaseSchema, "-1000000|-10|-0.01|0|0.01|9.99|10|1000000"),
        ("days_supply", Integer, BaseSchema, "-9999|-30|-1|0|29|30|9999"),
        ("age", Integer, BaseSchema, "0|9|10|64|65|109|110"),
        ("sex", Enumerated, BaseSchema, "F|M|U"),
        ("care_setting", Enumerated, BaseSchema, "emergency|inpatient|telehealth"),
        ("payer", Enumerated, BaseSchema, "commercial|medicaid|medicare|self_pay"),
        ("owner_id", Integer, Registry, "0|5"),
        ("owner_kind", Text, Registry, ""),
        ("owner_region", Text, Registry, ""),
        ("onset_date", Date, Announcement("--type date"), dates),
        ("is_urgent", Boolean, Announcement("--type boolean"), "true|false"),
        ("lab_code", Text, Announcement("--type code"), "0|007|01|0101|314076|a-1|A-1|~"),
        ("ward", Text, Announcement("--type category"), "a|a b|a_b|B|o'clock|Zoë|éa|éb|日本語"),
        ("units", Integer, Announcement("--type integer"), "-10000000000|-7|0|3|10000000000"),
        (
            "dose",
            Decimal,
            Announcement("--type decimal --scale 3 --min -5 --max 5"),
            "-5|-0.001|0|0.25|2.499|5",
        ),
    ];
    let build_column = |(name, column_type, origin, values): (_, _, _, &str)| Column {
        name,
        column_type,
        origin,
        values: values.split_terminator('|').map(str::to_owned).collect(),
    };
    columns.map(build_column).into()
}

/// Writes `row_count` random rows of the attributes' values, with NULL in every column.
pub fn write_random_rows(path: &str, columns: &[Column], row_count: usize, rng: &mut impl Rng) {
    let attributes = columns.iter().filter(|column| column.origin != Origin::Registry);
    let mut writer = csv::Writer::from_path(path).unwrap();
    writer.write_record(attributes.clone().map(|column| column.name)).unwrap();
    for _ in 0..row_count {
        let fields = attributes.clone().map(|column| {
            column.values.choose(rng).filter(|_| rng.random_ratio(5, 6)).map_or("", String::as_str)
        });
        writer.write_record(fields).unwrap();
    }
}

/// Adds the values in every `step`th row of the CSV file at `path`.
pub fn add_sampled_values(columns: &mut [Column], path: &str, step: usize) {
    let mut reader = csv::Reader::from_path(path).unwrap();
    let names = reader.headers().unwrap().clone();
    for row in reader.records().step_by(step) {
        for (name, field) in names.iter().zip(&row.unwrap()).filter(|(_, field)| !field.is_empty())
        {
            let column = columns.iter_mut().find(|column| column.name == name).unwrap();
            column.values.push(field.to_owned());
        }
    }
}
