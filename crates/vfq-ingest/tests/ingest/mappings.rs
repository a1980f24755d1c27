//! Saved mappings.

use vfq_files::fixtures::get_fixture_path;
use vfq_files::{read_toml, write_toml};
use vfq_ingest::IngestOptions;

use crate::support::*;

const RELEASED_FLAGS: &str = "--map age=Years --map sex=Gender --id-column Claim --id-column Line \
    --delimiter ; --date-format %d.%m.%Y --decimal-separator comma --time-zone Europe/Berlin \
    --totals-rows skip --repeated-rows skip";

fn save_and_read(options: &IngestOptions) -> IngestOptions {
    let file = tempfile::NamedTempFile::new().unwrap();
    write_toml(file.path(), options).unwrap();
    read_toml(file.path()).unwrap()
}

#[test]
fn mapping_fixtures_hold_every_option() {
    let mut declarations = parse_options(
        "--source pharmacy --repeated-rows skip-identical --changed-rows skip --quotes literal \
         --footer-lines 2 --date-order day-first --sentinel-dates null --round age=down \
         --null age=999 --null age=? --value age=>=90=90 --value sex=8507=M --value sex=8532=F",
    );
    declarations.required_attributes.insert("age".into());
    for (name, expected) in [
        ("mapping.toml", parse_options(RELEASED_FLAGS)),
        ("loads-v4/claims.toml", parse_options("--id-column claim_id")),
        ("mapping-declarations.toml", declarations),
    ] {
        assert_eq!(read_toml::<IngestOptions>(&get_fixture_path(name)).unwrap(), expected);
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
            assert_eq!(load(input.as_bytes(), &saved_options).unwrap().0.len(), 1);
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
