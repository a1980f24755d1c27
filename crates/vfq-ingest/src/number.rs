//! Parses numbers exactly. A value with more decimal places than its attribute is an error,
//! unless those are the error of a float or the user has declared a rounding mode.

use rust_decimal::{Decimal, RoundingStrategy};

use crate::error::ValueError;
use crate::notation::{Interpretations, Notation};
use crate::notice::Conversion;
use crate::options::Rounding;

/// Digit group separators that are valid in both notations: spaces and apostrophes.
const COMMON_GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];
/// Symbols that can precede or follow a number.
const CURRENCY_SYMBOLS: [char; 3] = ['$', '€', '£'];
/// A difference below this many further decimal places is the error of a float, as in
/// `3.3000000000000003`.
const FLOAT_NOISE_DIGITS: u32 = 7;
const MAX_SCALE: i64 = Decimal::MAX_SCALE as i64;

/// Whether `text` is like `40,-`, whose dash can be a sign or stand for no cents.
pub(crate) fn has_ambiguous_dash(text: &str) -> bool {
    remove_currency_symbol(text).strip_suffix('-').is_some_and(|text| text.ends_with(['.', ',']))
}

/// Parses `text` and returns it multiplied by `10^scale`, saturating outside every range.
pub(crate) fn parse_number(
    text: &str,
    scale: u32,
    notation: Option<Notation>,
    rounding: Option<Rounding>,
) -> Result<(i64, Option<Conversion>), ValueError> {
    if has_ambiguous_dash(text) {
        return Err(ValueError::AmbiguousDash);
    }
    let written = interpret_number(text)
        .resolve(notation, ValueError::AmbiguousNumber)?
        .ok_or(ValueError::InvalidNumber)?;
    let nearest = written.round_dp(scale);
    let (number, conversion) = if nearest == written {
        let symbol = CURRENCY_SYMBOLS.into_iter().find(|&symbol| text.contains(symbol));
        (nearest, symbol.map(Conversion::CurrencySymbol))
    } else if (nearest - written).abs() < Decimal::new(1, scale + FLOAT_NOISE_DIGITS) {
        (nearest, Some(Conversion::FloatNoise))
    } else {
        let strategy = match rounding.ok_or(ValueError::TooManyDecimalPlaces { scale })? {
            Rounding::HalfUp => RoundingStrategy::MidpointAwayFromZero,
            Rounding::HalfEven => RoundingStrategy::MidpointNearestEven,
            Rounding::Down => RoundingStrategy::ToZero,
        };
        (written.round_dp_with_strategy(scale, strategy), Some(Conversion::Rounding))
    };
    let unscaled = number.mantissa().saturating_mul(10_i128.pow(scale - number.scale()));
    Ok((unscaled.try_into().unwrap_or(i64::MAX), conversion))
}

/// Returns the meanings of `text` with a decimal point and with a decimal comma.
pub(crate) fn interpret_number(text: &str) -> Interpretations<Decimal> {
    // Accounting formats write zero as `$ -`.
    if text != "-" && remove_currency_symbol(text) == "-" {
        return Interpretations { american: Some(Decimal::ZERO), european: Some(Decimal::ZERO) };
    }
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

/// Whether `field` is like `1.23457E+11`, as spreadsheets write a long integer without its last digits.
pub(crate) fn is_scientific_integer(field: &[u8]) -> bool {
    match field {
        [b'1'..=b'9', b'E' | b'e', b'+', b'0'..=b'9', b'0'..=b'9'] => true,
        // Java omits the sign, as in `4.4054006E7`. Without a point, that could be a code.
        [b'1'..=b'9', b'.' | b',', remainder @ ..] => {
            let digit_count = remainder.iter().take_while(|byte| byte.is_ascii_digit()).count();
            matches!(&remainder[digit_count..], [b'E' | b'e', exponent @ ..]
                if str::from_utf8(exponent).is_ok_and(|text| text.parse::<u8>().is_ok()))
        }
        _ => false,
    }
}

/// Splits off a leading or trailing sign, or accounting parentheses.
fn split_sign(text: &str) -> (bool, &str) {
    let negated = text
        .strip_prefix(['-', '\u{2212}'])
        .or_else(|| text.strip_suffix('-').filter(|number| !number.ends_with('-')))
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
    // `40,--` and `40.–` are whole units.
    let fraction = if matches!(fraction, "--" | "\u{2013}") { "" } else { fraction };
    let mut digits = remove_group_separators(integer, group_separator)?;
    digits.push_str(fraction);
    if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let exponent = exponent.map_or(Ok(0), str::parse::<i16>).ok()?;
    let scale = fraction.len() as i64 - i64::from(exponent);
    // Decimal places beyond the precision of `Decimal` are far below the noise of a float.
    let digit_count = digits.trim_start_matches('0').len() as i64;
    let surplus_count = (scale.max(digit_count) - MAX_SCALE).clamp(0, scale.max(0));
    let scale = scale - surplus_count;
    if surplus_count > 0 && !digits.is_empty() {
        digits.truncate(digits.len().saturating_sub(surplus_count as usize));
        digits.insert(0, '0');
    }
    let factor = 10_i128.checked_pow((-scale).max(0) as u32)?;
    let mantissa = digits.parse::<i128>().ok()?.checked_mul(factor)?;
    Decimal::try_from_i128_with_scale(mantissa, scale.clamp(0, MAX_SCALE) as u32).ok()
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
