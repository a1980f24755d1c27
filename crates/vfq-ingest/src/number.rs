//! Parses numbers exactly. A value with more decimal places than its attribute is an error.

use rust_decimal::Decimal;

use crate::error::ValueError;
use crate::notation::{Interpretations, Notation};

/// Digit group separators that are valid in both notations: spaces and apostrophes.
const COMMON_GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];
/// Symbols that can precede or follow a number.
pub(crate) const CURRENCY_SYMBOLS: [char; 3] = ['$', '€', '£'];

/// Parses `text` and returns it multiplied by `10^scale`, saturating outside every range.
pub(crate) fn parse_number(
    text: &str,
    scale: u32,
    notation: Option<Notation>,
) -> Result<i64, ValueError> {
    let number = interpret_number(text)
        .resolve(notation, ValueError::AmbiguousNumber)?
        .ok_or(ValueError::InvalidNumber)?
        .normalize();
    let exponent =
        scale.checked_sub(number.scale()).ok_or(ValueError::TooManyDecimalPlaces { scale })?;
    let unscaled = number.mantissa().saturating_mul(10_i128.saturating_pow(exponent));
    Ok(unscaled.try_into().unwrap_or(i64::MAX))
}

/// Returns the meanings of `text` with a decimal point and with a decimal comma.
pub(crate) fn interpret_number(text: &str) -> Interpretations<Decimal> {
    // The sign can be on either side of the currency symbol: `-$5` or `$-5`.
    let (is_negative, magnitude) = match split_sign(text) {
        (_, unsigned) if unsigned == text => split_sign(remove_currency_symbol(text)),
        (is_negative, unsigned) => (is_negative, remove_currency_symbol(unsigned)),
    };
    let parse = |decimal_separator, group_separator| {
        let number = parse_magnitude(magnitude, decimal_separator, group_separator)?;
        Some(if is_negative { -number } else { number })
    };
    Interpretations { american: parse('.', ','), european: parse(',', '.') }
}

/// Splits off a leading or trailing sign, or accounting parentheses.
fn split_sign(text: &str) -> (bool, &str) {
    let negated = text
        .strip_prefix(['-', '\u{2212}'])
        .or_else(|| text.strip_suffix('-'))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    (negated.is_some(), negated.or_else(|| text.strip_prefix('+')).unwrap_or(text))
}

fn remove_currency_symbol(text: &str) -> &str {
    let number =
        text.strip_prefix(CURRENCY_SYMBOLS).or_else(|| text.strip_suffix(CURRENCY_SYMBOLS));
    number.unwrap_or(text).trim()
}

fn parse_magnitude(text: &str, decimal_separator: char, group_separator: char) -> Option<Decimal> {
    let (significand, exponent) =
        text.split_once(['e', 'E']).map_or((text, None), |(left, right)| (left, Some(right)));
    let (integer, fraction) =
        significand.split_once(decimal_separator).unwrap_or((significand, ""));
    let mut digits = remove_group_separators(integer, group_separator)?;
    digits.push_str(fraction);
    if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let scale = u32::try_from(fraction.len()).ok()?;
    let number = Decimal::try_from_i128_with_scale(digits.parse().ok()?, scale).ok()?;
    match exponent {
        Some(exponent) => Decimal::from_scientific(&format!("{number}e{exponent}")).ok(),
        None => Some(number),
    }
}

/// Returns `integer` without separators, or `None` if they do not form groups of three digits.
fn remove_group_separators(integer: &str, group_separator: char) -> Option<String> {
    let mut groups = integer.split(|character| {
        character == group_separator || COMMON_GROUP_SEPARATORS.contains(&character)
    });
    let first_group = groups.next()?;
    let is_first_group_valid =
        (1..=3).contains(&first_group.len()) && !first_group.starts_with('0');
    let mut digits = first_group.to_owned();
    for group in groups {
        if !is_first_group_valid || group.len() != 3 {
            return None;
        }
        digits.push_str(group);
    }
    Some(digits)
}
