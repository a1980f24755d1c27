//! Patient keys.

use std::collections::BTreeSet;

use parquet::data_type::{ByteArray, DoubleType, FixedLenByteArrayType, Int64Type};
use vfq_ingest::{ReadSettings, RowReader};
use vfq_store::PatientSpelling;

use crate::parquet::convert_value;
use crate::support::*;

const FLAGS: &str = "--map patient_id=patient_id";

fn load_key(identifier: &str) -> Result<String, String> {
    load_values(format!("patient_id\tsex\n{identifier}\t\n"), FLAGS).map(|rows| rows.concat())
}

#[test]
fn spellings_of_an_identifier_have_one_key() {
    // Owners store keys, so this value must never change.
    let expected = "212123667361998";
    for spelling in [
        "1234567",
        "001234567",
        " 1234567 ",
        "1234567.0",
        "1234567.000",
        "1234567.0000",
        "1,234,567.000",
        "'01234567",
        "1,234,567",
        "1.234.567,00",
        "=\"01234567\"",
    ] {
        assert_eq!(load_key(spelling).as_deref(), Ok(expected), "{spelling}");
    }
    for line in [
        r#"{"patient_id": 1234567}"#,
        r#"{"patient_id": 1234567.0}"#,
        r#"{"patient_id": "1234567"}"#,
    ] {
        assert_eq!(load_values(line, FLAGS).unwrap(), [expected], "{line}");
    }
    assert_eq!(convert_value::<Int64Type>("int64 patient_id", 1_234_567, FLAGS), expected);
    assert_eq!(convert_value::<DoubleType>("double patient_id", 1_234_567.0, FLAGS), expected);
    assert_eq!(load_key("1.234.000"), load_key("1234000"));
    let (field, uuid) =
        ("fixed_len_byte_array(16) patient_id (UUID)", ByteArray::from(Vec::from_iter(0..16)));
    assert_eq!(
        convert_value::<FixedLenByteArrayType>(field, uuid.into(), FLAGS),
        load_key("00010203-0405-0607-0809-0A0B0C0D0E0F").unwrap()
    );
    assert_eq!(load_key("ab-12"), load_key("AB-12"));
    assert_eq!(load_key("zo\u{eb}-12"), load_key("ZOE\u{308}-\u{ff11}2"));
}

#[test]
fn different_identifiers_have_different_keys() {
    let identifiers = ["0", "1", "10", "1.1", "1.10", "11", "A1", "A01", "A-1", "12,34", "1234"];
    let keys = BTreeSet::from_iter(identifiers.map(|identifier| load_key(identifier).unwrap()));
    assert_eq!(keys.len(), identifiers.len());
    assert!(!keys.contains("") && !keys.contains("0"));
    assert_eq!(load_key("NULL").as_deref(), Ok(""));
}

#[test]
fn damaged_identifier_is_an_error_that_omits_it() {
    for rows in
        ["4.17417E+11,F", "41741741741741741.0,F", "0417,F\n417,F", "a417,F\nA417,F", "417\u{1}7,F"]
    {
        let message = load_values(format!("patient_id,sex\n{rows}\n"), FLAGS).unwrap_err();
        assert!(message.contains("patient_id") && !message.contains("417"), "{message}");
    }
}

fn load_spelling(identifier: &str) -> Option<PatientSpelling> {
    let input = format!("patient_id\tsex\n{identifier}\t\n");
    let mut reader = open_reader(input.as_bytes(), &parse_options(FLAGS)).unwrap();
    reader.next().unwrap().unwrap().records.spellings.pop()
}

#[test]
fn spelling_has_the_case_and_the_bare_form() {
    for (bare_form, forms) in [
        ("0999000018", &["099 900 0018", "099-900-0018", "Patient/0999000018"][..]),
        ("a1", &["A-1", "Patient/a1/_history/2", "https://x.example/Patient/a1", "urn:uuid:a1"]),
    ] {
        for form in forms {
            let spelling = load_spelling(form).unwrap();
            assert_eq!(Ok(spelling.key.to_string()), load_key(form));
            assert_eq!(Ok(spelling.get_bare_key().to_string()), load_key(bare_form), "{form}");
        }
    }
    assert_eq!(load_spelling("1,234.0"), None);
    assert_ne!(load_spelling("aB"), load_spelling("ab"));
    assert_eq!(load_spelling("zo\u{eb}"), load_spelling("zoe\u{308}"));
    assert!(load_values("patient_id\naB\nab\n", &format!("{FLAGS} --ignore-patient-case")).is_ok());
}

#[test]
fn placeholder_needs_a_declaration() {
    for text in ["UNKNOWN", "Patient/unknown", "9999999999999999", "000-00-0000", "?", "-"] {
        assert!(load_key(text).unwrap_err().contains("--null patient_id="), "{text}");
        let input = format!("patient_id,sex\n{text},F\n");
        let load_with = |flag| load_values(&input, &format!("{FLAGS} {flag}")).unwrap().concat();
        assert_eq!(load_with(format!("--null patient_id={text}")), "");
        assert_ne!(load_with(format!("--value patient_id={text}={text}")), "");
    }
    assert!(load_key("https://example.org/fhir/Patient/unknown").is_err());
    assert!(load_key("q1Zt9KpW3xV0mB7cR2yH5nD8sF4gJ6aL/eT+oXu/Unk=").is_ok());
    let (_, notices) = load(b"patient_id\n99999\n7\n", &parse_options(FLAGS)).unwrap();
    assert!(notices.concat().ends_with("see --null: 1"), "{notices:?}");
}

#[test]
fn legacy_recovery_accepts_a_placeholder() {
    let settings =
        ReadSettings { has_legacy_rules: true, ..create_settings(&parse_options(FLAGS)) };
    let mut reader =
        RowReader::from_stream(&b"patient_id,sex\nUNKNOWN,F\n"[..], &settings).unwrap();
    assert_eq!(reader.next().unwrap().unwrap().records.rows.row_count, 1);
}

#[test]
fn tag_of_a_trailer_is_no_patient() {
    let load_last = |identifier: &str| {
        load_values(format!("patient_id,sex\nP1,F\nP2,M\n{identifier},F\n"), FLAGS)
    };
    assert_eq!(load_last("TRL7Q2ZX").unwrap().len(), 3);
    let message = load_last("TRL01").unwrap_err();
    assert!(message.contains("line 4") && message.contains("like a trailer"), "{message}");
}
