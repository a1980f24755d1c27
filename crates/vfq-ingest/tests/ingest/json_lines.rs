//! JSON Lines.

use crate::support::*;

#[test]
fn reads_objects_with_any_keys_in_any_order() {
    let input = concat!(
        "\u{feff}{\"age\": 41, \"sex\": \"f\", \"notes\": [{\"age\": 1}]}\r\n",
        "\n{}\n",
        r#"{"Sex": "\u004d", "Age": "042", "smoker": true, "Service Date": "31 Jan 2024"}"#,
        "\n",
        r#"{"age": null, "dispense_amount": 1.2345e3, "ndc": 71}"#,
    );
    assert_eq!(load_values(input, "").unwrap(), ["41|F", "2024-01-31|42|M|true", "1234.50|71"]);
    let expected_notices = [
        "columns not mapped to an attribute, and not stored: [\"notes\"]",
        "blank rows skipped: 2",
    ];
    assert_eq!(load(input.as_bytes(), &parse_options("")).unwrap().1, expected_notices);
}

#[test]
fn numbers_are_exact_and_ignore_the_notation_of_strings() {
    let input = "{\"dispense_amount\": \"1.234,5\"}\n{\"dispense_amount\": 1.230}\n";
    assert_eq!(load_values(input, "--decimal-separator comma").unwrap(), ["1234.50", "1.23"]);
    assert_error(r#"{"dispense_amount": 0.10000001}"#, &["line 1", "--round"]);
}

#[test]
fn maps_nested_fields_and_keys_that_appear_late() {
    let input = "{\"id\": 1, \"patient\": null}\n".repeat(100_000)
        + r#"{"patient": {"life": {"years": 7}}}"#;
    let rows = load_values(&input, "--map age=patient.life.years").unwrap();
    assert_eq!((rows.len(), &*rows[0], &*rows[100_000]), (100_001, "", "7"));
    assert!(
        load_values(&input, "--map age=years")
            .unwrap_err()
            .contains("there is no column \"years\"")
    );
    assert_error(input, &["no column is named like an attribute"]);
}

#[test]
fn names_the_line_of_a_malformed_object() {
    for (line, cause) in [
        (&br#"{"age": 1"#[..], "byte 9: EOF"),
        (br#"{"age": 1} {"age": 2}"#, "trailing characters"),
        (br#"{"age": 1, "age": 2}"#, "more than one column"),
        (br#"{"age": [1]}"#, "not an array"),
        (br#"{"ward": {"name": "A"}}"#, "not an array or an object"),
        (b"{\"ward\": \"\xe9\"}", "byte 11: the bytes are not UTF-8"),
        (b"7", "expected an object"),
    ] {
        assert_error([b"{\"age\": 1}\n", line].concat(), &["line 2", cause]);
    }
    assert_error("[\n  {\"age\": 1}\n]", &["a JSON array", "jq"]);
}

#[test]
fn selects_array_elements_by_index_or_by_a_member() {
    let input = r#"{"code": {"coding": [{"system": "hl7.org/icd-10", "code": "I10"}]}, "ages": [[7]]}
        {"code": {"coding": []}, "ages": [[8, 9]]}
        {"code": {"coding": [{"system": "local", "code": "E11"}, {"system": "hl7.org/icd-10", "code": "E11.9"}]}}"#;
    for (path, expected) in [
        ("code.coding.0.code", ["I10|7", "8", "E11"]),
        ("code.coding[1].code", ["7", "8", "E11.9"]),
        ("code.coding[system=hl7.org/icd-10].code", ["I10|7", "8", "E11.9"]),
    ] {
        let flags = format!("--map diagnosis_code={path} --map age=ages[0][0]");
        assert_eq!(load_values(input, &flags).unwrap(), expected);
    }
    let flags = "--map diagnosis_code=code.coding[system=local].code";
    let message = load_values(input.replace("hl7.org/icd-10", "local"), flags).unwrap_err();
    assert!(message.starts_with("line 3: more than one column"), "{message}");
}
