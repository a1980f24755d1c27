//! Open bugs. Each test asserts the right behavior, and is expected to fail.

use crate::support::*;

#[test]
#[should_panic(expected = "known issue: a footer with valid values is stored")]
fn known_issue_refuses_a_footer_with_valid_values() {
    let result = load_values(format_claims("K1,02,10 K2,02,20 TRL01,05,2"), "");
    assert_ne!(
        result.map(|rows| rows.len()),
        Ok(3),
        "known issue: a footer with valid values is stored"
    );
}

#[test]
#[should_panic(expected = "known issue: ICD-9 codes are stored as ICD-10")]
fn known_issue_refuses_a_column_of_icd9_codes_with_letters() {
    let result = load_values("diagnosis_code\nE8889\nV5869\nE9290\n", "");
    assert!(result.is_err(), "known issue: ICD-9 codes are stored as ICD-10");
}
