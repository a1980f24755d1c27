//! The stored spelling of codes and listed categories.
//!
//! Ingest and SQL both use these functions, so a literal matches the rows that were loaded with
//! the same text. They check syntax only, and consult no code list. [`ValueType::admits`] is more
//! permissive, because rows that earlier releases stored remain valid.

use compact_str::CompactString;

use crate::base_schema::SEXES;
use crate::schema::{CodeSystem, ValueType};
use crate::value::Value;

/// The words that the values of [`SEXES`] abbreviate.
const SEX_WORDS: [&str; SEXES.len()] = ["female", "male", "unknown"];
/// Suffixes that are not part of a code: the marks of dual coding, and `-` for an omitted digit.
const ICD10_MARKS: [char; 5] = ['†', '+', '*', '!', '-'];
/// The first level of ATC codes.
const ATC_MAIN_GROUPS: &[u8] = b"ABCDGHJLMNPRSV";

/// A text denotes no value of a type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SpellingError {
    /// The text does not have the syntax of ICD-10.
    #[error("expected an ICD-10 code such as E11.9")]
    NotIcd10,
    /// The text does not have the syntax of ATC.
    #[error("expected an ATC code such as A10BA02")]
    NotAtc,
    /// The text is unlisted, matches several listed values, or is outside the type's domain.
    #[error("expected {0}")]
    OutsideDomain(ValueType),
}

/// Returns the value of `value_type`, a code or category type, that `text` spells.
///
/// - ICD-10: ignores case, a missing dot, a trailing mark and the `X` that pads a category.
/// - ATC: ignores case. A code of any of the five levels is valid.
/// - Listed category: ignores case and the difference between `_`, `-` and a space, if only one
///   value then matches. The list `F`, `M`, `U` also accepts `female`, `male` and `unknown`.
/// - Any other text is unchanged.
pub fn normalize_text(value_type: &ValueType, text: &str) -> Result<CompactString, SpellingError> {
    match value_type {
        ValueType::Code { system: CodeSystem::Icd10, .. } => {
            let text = text.trim();
            let unmarked = text.strip_suffix(ICD10_MARKS).unwrap_or(text);
            let mut code = normalize_code_prefix(CodeSystem::Icd10, unmarked)?;
            let extension = code.get(3..).ok_or(SpellingError::NotIcd10)?;
            if extension.trim_end_matches('X') == "." {
                code.truncate(3);
            }
            check_domain(value_type, code)
        }
        ValueType::Code { system: CodeSystem::Atc, .. } => {
            let code = normalize_code_prefix(CodeSystem::Atc, text)?;
            match code.strip_prefix('Q').unwrap_or(&code).len() {
                1 | 3 | 4 | 5 | 7 => check_domain(value_type, code),
                _ => Err(SpellingError::NotAtc),
            }
        }
        ValueType::Category { values: Some(values) } => find_listed_value(values, text)
            .cloned()
            .ok_or_else(|| SpellingError::OutsideDomain(value_type.clone())),
        _ => check_domain(value_type, text.into()),
    }
}

/// Returns the stored spelling of `text` as the start of a code of `system`.
pub fn normalize_code_prefix(
    system: CodeSystem,
    text: &str,
) -> Result<CompactString, SpellingError> {
    let (is_valid_prefix, error): (fn(&[u8]) -> bool, _) = match system {
        CodeSystem::Plain => return Ok(text.into()),
        CodeSystem::Icd10 => (is_icd10_prefix, SpellingError::NotIcd10),
        CodeSystem::Atc => (is_atc_prefix, SpellingError::NotAtc),
    };
    let prefix = system.normalize_code(text.trim());
    if is_valid_prefix(prefix.as_bytes()) { Ok(prefix) } else { Err(error) }
}

fn is_icd10_prefix(prefix: &[u8]) -> bool {
    prefix.iter().enumerate().all(|(index, byte)| match index {
        0 => byte.is_ascii_uppercase(),
        // ICD-10-CM has the category QA0.
        1 => byte.is_ascii_digit() || prefix.starts_with(b"QA"),
        2 => byte.is_ascii_digit() || byte.is_ascii_uppercase() && prefix[1].is_ascii_digit(),
        3 => *byte == b'.',
        4..8 => byte.is_ascii_alphanumeric(),
        _ => false,
    })
}

fn is_atc_prefix(prefix: &[u8]) -> bool {
    // A veterinary code is `Q` before a code of a main group, or of the additional group `I`.
    let veterinary_prefix = prefix.strip_prefix(b"Q");
    veterinary_prefix.unwrap_or(prefix).iter().enumerate().all(|(index, byte)| match index {
        0 => ATC_MAIN_GROUPS.contains(byte) || veterinary_prefix.is_some() && *byte == b'I',
        1 | 2 | 5 | 6 => byte.is_ascii_digit(),
        3 | 4 => byte.is_ascii_uppercase(),
        _ => false,
    })
}

fn find_listed_value<'a>(values: &'a [CompactString], text: &str) -> Option<&'a CompactString> {
    if let Ok(index) = values.binary_search_by(|value| value.as_str().cmp(text)) {
        return Some(&values[index]);
    }
    let is_equivalent = |other: &str| fold_spelling(other).eq(fold_spelling(text));
    if values == SEXES
        && let Some(index) = SEX_WORDS.into_iter().position(is_equivalent)
    {
        return Some(&values[index]);
    }
    let mut matches = values.iter().filter(|value| is_equivalent(value));
    matches.next().filter(|_| matches.next().is_none())
}

/// Returns the characters of `text` in lower case, with `_` for each word separator.
fn fold_spelling(text: &str) -> impl Iterator<Item = char> {
    let characters = text.trim().chars().flat_map(char::to_lowercase);
    characters.map(|character| if matches!(character, ' ' | '-') { '_' } else { character })
}

fn check_domain(
    value_type: &ValueType,
    text: CompactString,
) -> Result<CompactString, SpellingError> {
    if value_type.admits(&Value::Text(text.clone())) {
        Ok(text)
    } else {
        Err(SpellingError::OutsideDomain(value_type.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base_schema::{DIAGNOSIS_CODE, DRUG_CODE, PAYER, SEX, build_base_schema};
    use crate::ids::AttributeId;

    fn normalize_base_text(attribute: AttributeId, text: &str) -> Option<CompactString> {
        normalize_text(&build_base_schema()[attribute.index()].value_type, text).ok()
    }

    #[test]
    fn normalizes_unambiguous_spellings() {
        for (attribute, text, expected) in [
            (DIAGNOSIS_CODE, " e119 ", "E11.9"),
            (DIAGNOSIS_CODE, "G63.2*", "G63.2"),
            (DIAGNOSIS_CODE, "E114†", "E11.4"),
            (DIAGNOSIS_CODE, "I10X", "I10"),
            (DIAGNOSIS_CODE, "I10.-", "I10"),
            (DIAGNOSIS_CODE, "T360X", "T36.0X"),
            (DIAGNOSIS_CODE, "W19XXXA", "W19.XXXA"),
            (DIAGNOSIS_CODE, "c4a0", "C4A.0"),
            (DIAGNOSIS_CODE, "QA00101", "QA0.0101"),
            (DRUG_CODE, "a10ba02", "A10BA02"),
            (DRUG_CODE, "A10", "A10"),
            (DRUG_CODE, "QI01AA02", "QI01AA02"),
            (SEX, "Female", "F"),
            (SEX, "u", "U"),
            (PAYER, "Self-Pay", "self_pay"),
        ] {
            assert_eq!(normalize_base_text(attribute, text).as_deref(), Some(expected), "{text}");
            assert_eq!(normalize_base_text(attribute, expected).as_deref(), Some(expected));
        }
    }

    #[test]
    fn rejects_texts_that_spell_no_value() {
        let diagnoses =
            ["", "-", "0", "None", "UNKNOWN", "25000", "E1", "E1.19", "E11.9,I10", "É11"];
        for (attribute, texts) in [
            (DIAGNOSIS_CODE, &diagnoses[..]),
            (DRUG_CODE, &["", "Q", "314076", "A1", "A10BA0", "A10BA021", "E11", "NONE"]),
            (SEX, &["8532", "mujer", "fem"]),
            (PAYER, &["medi", "selfpay"]),
        ] {
            for text in texts {
                assert_eq!(normalize_base_text(attribute, text), None, "{text}");
            }
        }
    }

    #[test]
    fn requires_the_exact_spelling_of_similar_listed_values() {
        let value_type = ValueType::Category { values: Some(["MG".into(), "mg".into()].into()) };
        assert_eq!(normalize_text(&value_type, "mg").as_deref(), Ok("mg"));
        assert!(normalize_text(&value_type, "Mg").is_err());
    }
}
