//! Recognizes how other programs write NULL, booleans, protected texts and imprecise numbers.

use crate::number::is_scientific_integer;

/// How databases, spreadsheets, R, SAS, SPSS and Python write NULL. Case is ignored.
const NULL_MARKERS: [&str; 12] =
    ["NULL", "\\N", "NA", "N/A", "#N/A", "NaN", ".", "None", "NaT", "<NA>", "(null)", "#NULL!"];

/// Whether programs write `field` for NULL.
#[inline]
pub(crate) fn is_null_marker(field: &[u8]) -> bool {
    // This runs for many fields of a file, and one byte rules out nearly all of them.
    matches!(field.first(), Some(b'N' | b'n' | b'\\' | b'#' | b'.' | b'<' | b'('))
        && NULL_MARKERS.iter().any(|marker| marker.as_bytes().eq_ignore_ascii_case(field))
}

/// Returns `0071` for `="0071"`, with which an export keeps a spreadsheet from converting a text.
pub(super) fn remove_formula(text: &str) -> &str {
    let content = text.strip_prefix("=\"").and_then(|text| text.strip_suffix('"'));
    content.filter(|content| !content.contains('"')).map_or(text, str::trim)
}

/// Whether floats near `number` distinguish all decimals with `scale` places. If they do not, the
/// file's writer may already have rounded the value.
pub(super) fn has_precision(number: f32, scale: u8) -> bool {
    f64::from(number.abs().next_up() - number.abs()) * 10_f64.powi(scale.into()) <= 1.0
}

/// Whether `text` is like `314076.0` or `5.04E+10`. Real codes such as `250.0` have fewer digits
/// before the point.
pub(super) fn is_integer_as_float(text: &str) -> bool {
    is_scientific_integer(text.as_bytes())
        || text.strip_suffix(".0").is_some_and(|digits| {
            digits.len() > 4 && digits.bytes().all(|byte| byte.is_ascii_digit())
        })
}

/// Whether `text` is like `A10BA02`, which has the syntax of ICD-10 too.
pub(super) fn is_atc_substance(text: &str) -> bool {
    let list_digit_flags =
        |text: &str| Vec::from_iter(text.bytes().map(|byte| byte.is_ascii_digit()));
    !text.contains('.') && list_digit_flags(text) == list_digit_flags("A10BA02")
}

#[inline]
pub(crate) fn parse_boolean(text: &[u8]) -> Option<bool> {
    let is_any =
        |words: [&str; 5]| words.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes()));
    match is_any(["true", "t", "yes", "y", "1"]) {
        true => Some(true),
        false => is_any(["false", "f", "no", "n", "0"]).then_some(false),
    }
}
