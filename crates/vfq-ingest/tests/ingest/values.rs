//! Codes, categories, NULL markers, value maps and rounding.

use crate::support::*;

/// Returns the stored value of `text` in `column`, or the error message.
fn convert_text(column: &str, text: &str, flags: &str) -> String {
    load_values(format!("note|{column}\nx|{text}\n"), flags)
        .map_or_else(|error| error, |rows| rows.concat())
}

#[test]
fn loads_unambiguous_spellings() {
    for (column, text, expected) in [
        ("diagnosis_code", "G63.2*", "G63.2"),
        ("diagnosis_code", "I10X", "I10"),
        ("diagnosis_code", "=\"E119\"", "E11.9"),
        ("diagnosis_code", "None", ""),
        ("ndc", "=\"00071\"", "00071"),
        ("ward", "None", "None"),
        ("sex", "Female", "F"),
        ("payer", "Self Pay", "self_pay"),
        ("days_supply", ".", ""),
        ("days_supply", "<NA>", ""),
        ("service_date", "NaT", ""),
        ("days_supply", "29.999999999999996", "30"),
        ("dispense_amount", "3.3000000000000003", "3.30"),
        ("dispense_amount", " $-   ", "0.00"),
    ] {
        assert_eq!(convert_text(column, text, ""), expected, "{text}");
    }
}

#[test]
fn refuses_other_texts_until_their_meaning_is_declared() {
    for (column, texts, value) in [
        ("diagnosis_code", &["-", "?", "UNKNOWN", "0", "25000", "E888.9", "44054006"][..], "I10"),
        ("drug_code", &["314076", "aspirin"], "A10"),
        ("ndc", &["NULL", "nan"], "NULL"),
        ("sex", &["8532", "other"], "U"),
        ("payer", &["None"], "self_pay"),
        ("age", &["90+", ">=90", "111"], "90"),
        ("smoker", &["sometimes"], "true"),
        ("service_date", &["ongoing"], "2026-03-02"),
    ] {
        for text in texts {
            let message = convert_text(column, text, "");
            assert!(message.contains(&format!("--null '{column}={text}'")), "{message}");
            assert_eq!(convert_text(column, text, &format!("--null {column}={text}")), "");
            assert_eq!(
                convert_text(column, text, &format!("--value {column}={text}={value}")),
                value
            );
        }
    }
    assert!(convert_text("ndc", "5.04E+10", "").contains("written as a float"));
}

#[test]
fn declarations_apply_to_one_attribute_in_any_format_and_are_validated() {
    let input = r#"{"sex": 8532, "age": 99, "days_supply": 99}"#;
    assert_eq!(load_values(input, "--value sex=8532=F --null age=99").unwrap(), ["99|F"]);
    assert!(convert_text("sex", "1", "--value sex=1=X").contains("F, M, U"));
    assert!(convert_text("sex", "F", "--null gender=1").contains("no attribute \"gender\""));
}

#[test]
fn rounds_only_as_declared() {
    let input = "dispense_amount\n11.20431\n0.125\n-0.135\n";
    assert_error(input, &["line 2", "--round dispense_amount=half-up"]);
    for (mode, expected) in [
        ("half-up", ["11.20", "0.13", "-0.14"]),
        ("half-even", ["11.20", "0.12", "-0.14"]),
        ("down", ["11.20", "0.12", "-0.13"]),
    ] {
        assert_eq!(
            load_values(input, &format!("--round dispense_amount={mode}")).unwrap(),
            expected
        );
    }
}
