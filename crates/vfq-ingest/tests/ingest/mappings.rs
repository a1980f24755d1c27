//! Saved mappings.

use parquet::data_type::{ByteArrayType, Int32Type};
use vfq_files::fixtures::get_fixture_path;
use vfq_files::{read_toml, write_toml};
use vfq_ingest::{IngestOptions, ReadSettings, RowReader};

use crate::parquet::{create_writer, write_column};
use crate::support::*;

const RELEASED_FLAGS: &str = "--map age=Years --map sex=Gender --id-column Claim --id-column Line \
    --delimiter ; --date-format %d.%m.%Y --decimal-separator comma --time-zone Europe/Berlin \
    --totals-rows skip";

fn save_and_read(options: &IngestOptions) -> IngestOptions {
    let file = tempfile::NamedTempFile::new().unwrap();
    write_toml(file.path(), options).unwrap();
    read_toml(file.path()).unwrap()
}

#[track_caller]
fn assert_dropped_only_in_a_released_source(input: &[u8], options: &IngestOptions) {
    assert!(load(input, options).unwrap_err().to_string().contains("may hold"));
    let settings = ReadSettings { is_released_source: true, ..create_settings(options) };
    assert!(RowReader::from_stream(input, &settings).unwrap().all(|batch| batch.is_ok()));
}

#[test]
fn mapping_fixtures_hold_every_option() {
    let mut declarations = parse_options(
        "--source pharmacy --quotes literal \
         --footer-lines 2 --date-order day-first --sentinel-dates null --round age=down \
         --null age=999 --null age=? --value age=>=90=90 --value sex=8507=M --value sex=8532=F",
    );
    declarations.required_attributes.insert("age".into());
    for (name, expected) in [
        ("mapping.toml", parse_options(RELEASED_FLAGS)),
        ("loads-v4/claims.toml", parse_options("--id-column claim_id")),
        ("mapping-declarations.toml", declarations),
    ] {
        let text = std::fs::read_to_string(get_fixture_path(name)).unwrap();
        let is_removed =
            |line: &&str| line.starts_with("repeated_rows") || line.starts_with("changed_rows");
        let result = IngestOptions::read_mapping(&get_fixture_path(name));
        assert_eq!(result.is_err(), text.lines().any(|line| is_removed(&line)));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(
            &file,
            Vec::from_iter(text.lines().filter(|line| !is_removed(line))).join("\n"),
        )
        .unwrap();
        assert_eq!(IngestOptions::read_mapping(file.path()).unwrap(), expected);
        assert_eq!(save_and_read(&expected), expected);
    }
}

#[test]
fn inferences_of_one_file_settle_and_check_the_next() {
    let header = "service_date;dispense_amount";
    let input = format!("{header}\n27/02/2026;1,5\n");
    let mut reader = open_reader(input.as_bytes(), &IngestOptions::default()).unwrap();
    assert!(reader.all(|batch| batch.is_ok()));
    let options = save_and_read(&reader.infer_options());
    let load_text =
        |text: String| load(text.as_bytes(), &options).map_err(|error| error.to_string());
    assert_eq!(
        load_text(format!("{header}\n02/03/2026;1.000\n")).unwrap().0,
        ["2026-03-02|1000.00"]
    );
    assert_eq!(
        load_text(format!("{header};age\n02/03/2026;1;7\n")).unwrap().0,
        ["2026-03-02|1.00|7"]
    );
    assert!(load_text(format!("{header}\n02/27/2026;1\n")).unwrap_err().contains("--date-order"));
    let message = load_text("service_date;paid\n02/03/2026;1\n".into()).unwrap_err();
    assert!(message.contains("no column \"dispense_amount\""), "{message}");
}

#[test]
fn refuses_to_drop_a_column_whose_name_resembles_an_attribute() {
    for (name, attribute) in [
        ("diagnosis", "diagnosis_code"),
        ("Primary Diagnosis Code", "diagnosis_code"),
        ("DiagnosisCode1", "diagnosis_code"),
        ("diagnosis2", "diagnosis_code"),
        ("patientAge", "age"),
        ("AMOUNT", "dispense_amount"),
    ] {
        let cause = format!("column {name:?} may hold {attribute}");
        for input in [
            format!("service_date,{name}\n2026-03-01,40\n"),
            format!("{{\"service_date\":\"2026-03-01\",\"{name}\":40}}\n"),
        ] {
            assert_error(&input, &[&cause, "including [\"service_date\"]"]);
            let rows = load_values(&input, "--map service_date=service_date");
            assert_eq!(rows.unwrap(), ["2026-03-01"]);
            let mut saved_options = IngestOptions::default();
            saved_options.required_attributes.insert("service_date".into());
            assert_dropped_only_in_a_released_source(input.as_bytes(), &saved_options);
        }
    }
}

#[test]
fn drops_a_column_that_resembles_no_attribute_without_a_column() {
    for name in ["dosage", "zip_code", "code", "diagnosis_text", "date", "service_date_2", "#"] {
        let rows = load_values(format!("service_date,{name}\n2026-03-01,40\n"), "");
        assert_eq!(rows.unwrap(), ["2026-03-01"], "{name}");
    }
}

/// Returns a CSV, a JSON Lines and a Parquet file with ages, and with `fields` in the column `name`.
fn encode_files(name: &str, fields: &[&str]) -> [Vec<u8>; 3] {
    let rows = String::from_iter(fields.iter().map(|field| format!("40,{field}\n")));
    let objects = fields.iter().map(|field| format!("{{\"age\":40,{name:?}:{field:?}}}\n"));
    let mut writer =
        create_writer(&format!("optional int32 age; optional binary {name} (STRING);"));
    let mut group = writer.next_row_group().unwrap();
    write_column::<Int32Type>(&mut group, fields.iter().map(|_| Some(40)));
    write_column::<ByteArrayType>(&mut group, fields.iter().map(|&field| Some(field.into())));
    group.close().unwrap();
    [
        format!("age,{name}\n{rows}").into(),
        String::from_iter(objects).into(),
        writer.into_inner().unwrap(),
    ]
}

#[test]
fn refuses_to_drop_a_column_whose_values_are_those_of_an_attribute() {
    let sorted_fields = [["F"; 2_000], ["M"; 2_000]].concat();
    for (name, fields, attribute) in [
        ("code", &["I10", "E11.9"][..], "diagnosis_code"),
        ("code", &["I10", "", "N/A", "NULL", "999", "e11.9"], "diagnosis_code"),
        ("ICD", &["E119"], "diagnosis_code"),
        ("code", &["E119"], "diagnosis_code"),
        ("gender_concept_id", &["8532"], "sex"),
        ("PrimaryDx1", &["I10", "E119"], "diagnosis_code"),
        ("code", &["A10BA02"], "drug_code"),
        ("atc3", &["A10B"], "drug_code"),
        ("Gender", &["female"], "sex"),
        ("Geschlecht", &sorted_fields, "sex"),
        ("class", &["Inpatient", "Outpatient"], "care_setting"),
        ("insurance", &["Medicare", "Self Pay"], "payer"),
    ] {
        for input in encode_files(name, fields) {
            let cause = format!("column {name:?} may hold {attribute}");
            assert_error(&input, &[&cause, "including [\"age\"]"]);
            assert_eq!(load_values(&input, "--map age=age").unwrap().len(), fields.len());
            let mut saved_options = IngestOptions::default();
            saved_options.required_attributes.insert("age".into());
            assert_dropped_only_in_a_released_source(&input, &saved_options);
        }
    }
    let input = "visit,code,age\n1,E11.9,40\n";
    let message = load_values(input, "--id-column visit --id-column code").unwrap_err();
    assert!(message.contains("may hold diagnosis_code"), "{message}");
}

#[test]
fn drops_identifiers_and_flags_that_are_valid_values_of_an_attribute() {
    for (name, fields) in [
        ("patient", &["P001", "P002"][..]),
        ("provider_code", &["A123", "B45", "K701"]),
        ("grade", &["A", "B", "C"]),
        ("married", &["M", "U"]),
        ("weekday", &["M", "T", "W", "R", "F"]),
        ("reason", &["other"]),
        ("version", &["v9.2", "v9.3", "v10.1"]),
        ("icd_version", &["9", "10"]),
    ] {
        for input in encode_files(name, fields) {
            assert_eq!(load_values(input, "").unwrap().len(), fields.len(), "{name}");
        }
    }
    assert_rows("diagnosis_code,dx2\nI10,E11.9\n", &["I10"]);
    assert_eq!(load_values("line,age\nK70.1,40\n", "--id-column line").unwrap(), ["40"]);
}

#[test]
fn refuses_a_numbered_column_beside_another_attribute_with_that_word() {
    let mut attributes = list_attributes();
    attributes.last_mut().unwrap().1.name = "age_group".into();
    let settings = ReadSettings { attributes, ..create_settings(&parse_options("")) };
    let result = RowReader::from_stream(&b"sex,age_1,age_group\nF,40,adult\n"[..], &settings);
    let message = result.err().unwrap().to_string();
    assert!(message.contains("column \"age_1\" may hold age"), "{message}");
}
