//! Decodes the values that a client binds to placeholders.

use std::cmp::Ordering;

use bytes::Buf;
use vfq_core::value::decode_date;
use vfq_sql::{Parameter, has_abbreviated_year};

use super::settings::parse_flag;
use super::types::{EPOCH_DAYS, NUMERIC_NEGATIVE, ScalarType, WireFormat, WireType};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// Returns `None` unless `bytes` encode a finite value of `wire_type`.
pub(super) fn decode_parameter(
    bytes: &[u8],
    wire_type: WireType,
    format: WireFormat,
) -> Option<Parameter> {
    let WireType { scalar, is_array } = wire_type;
    match (format, is_array) {
        (WireFormat::Text, false) => parse_scalar(str::from_utf8(bytes).ok()?, scalar),
        (WireFormat::Text, true) => parse_array(str::from_utf8(bytes).ok()?, scalar),
        (WireFormat::Binary, false) => decode_scalar(bytes, scalar),
        (WireFormat::Binary, true) => decode_array(bytes, scalar),
    }
}

fn parse_scalar(text: &str, scalar: ScalarType) -> Option<Parameter> {
    match scalar {
        ScalarType::Text | ScalarType::Varchar => Some(Parameter::Text(text.to_owned())),
        ScalarType::Bool => parse_flag(text).map(Parameter::Boolean),
        ScalarType::Timestamp => parse_scalar(text, ScalarType::Date),
        ScalarType::Date if has_abbreviated_year(text) => None,
        ScalarType::Date => remove_time_zone(text).parse().ok().map(Parameter::Date),
        ScalarType::Float4 => {
            Parameter::parse_number(&text.trim().parse::<f32>().ok()?.to_string()).ok()
        }
        ScalarType::Float8 => {
            Parameter::parse_number(&text.trim().parse::<f64>().ok()?.to_string()).ok()
        }
        _ => Parameter::parse_number(text).ok(),
    }
}

/// Returns the shortest form of a double if `value` is its 17-digit form. psqlODBC sends the double
/// 19.99 as `19.989999999999998`, without a type.
pub(super) fn shorten_double(value: &Parameter) -> Option<Parameter> {
    let Parameter::Number(number) = value else { return None };
    let text = format!("{:.16e}", number.to_string().parse::<f64>().ok()?);
    let is_double = !number.is_integer() && Parameter::parse_number(&text).ok()? == *value;
    parse_scalar(&text, ScalarType::Float8).filter(|_| is_double)
}

/// Returns the shortest form of a double if `text`, in scientific notation, is its exact value.
/// asyncpg sends the double 10.1 as a `numeric` of 51 digits.
fn parse_double_expansion(text: &str) -> Option<Parameter> {
    // No double has more than 767 significant digits.
    let expansion = format!("{:.767e}", text.parse::<f64>().ok()?);
    let [digits, expected] = [text, &expansion].map(|number| {
        let mantissa = number.split('e').next().unwrap_or_default();
        mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
    });
    parse_scalar(text, ScalarType::Float8).filter(|_| digits == expected)
}

/// Returns whether `left` and `right` are texts that satisfy `orderings` either only as texts or
/// only as numbers.
pub(super) fn is_ambiguous_comparison(
    left: &Parameter,
    right: &Parameter,
    orderings: &[Ordering],
) -> bool {
    let (Parameter::Text(left), Parameter::Text(right)) = (left, right) else { return false };
    let [Ok(left_double), Ok(right_double)] = [left, right].map(|text| text.parse::<f64>()) else {
        return false;
    };
    let parse_number = |text: &String| {
        Parameter::parse_number(text).map(|number| shorten_double(&number).unwrap_or(number))
    };
    let numeric_ordering = match [left, right].map(parse_number) {
        [Ok(Parameter::Number(left)), Ok(Parameter::Number(right))] => left.cmp(&right),
        _ => left_double.total_cmp(&right_double),
    };
    orderings.contains(&numeric_ordering) != orderings.contains(&left.cmp(right))
}

/// JDBC's `setDate` appends the client's offset, as in `2024-01-01 +05:30`. The date is local, so
/// the offset does not change it.
fn remove_time_zone(text: &str) -> &str {
    let is_offset = |zone: &str| {
        let digits = zone.strip_prefix(['+', '-']).unwrap_or_default();
        digits.split(':').all(|part| part.parse::<u8>().is_ok())
    };
    text.split_once(' ').filter(|(_, zone)| is_offset(zone)).map_or(text, |(date, _)| date)
}

fn decode_scalar(bytes: &[u8], scalar: ScalarType) -> Option<Parameter> {
    let text = match scalar {
        ScalarType::Text | ScalarType::Varchar => str::from_utf8(bytes).ok()?.to_owned(),
        ScalarType::Bool => u8::from_be_bytes(bytes.try_into().ok()?).to_string(),
        ScalarType::Int2 => i16::from_be_bytes(bytes.try_into().ok()?).to_string(),
        ScalarType::Int4 => i32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        ScalarType::Oid => u32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        ScalarType::Int8 => i64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        ScalarType::Float4 => f32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        ScalarType::Float8 => f64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        ScalarType::Numeric => {
            let text = format_numeric(bytes)?;
            return parse_scalar(&text, scalar).or_else(|| parse_double_expansion(&text));
        }
        ScalarType::Date => {
            let days = i32::from_be_bytes(bytes.try_into().ok()?);
            return Some(Parameter::Date(decode_date(EPOCH_DAYS + i64::from(days))));
        }
        ScalarType::Timestamp => {
            let microseconds = i64::from_be_bytes(bytes.try_into().ok()?);
            let date = decode_date(EPOCH_DAYS + microseconds / MICROSECONDS_PER_DAY);
            // asyncpg sends `date.min` and `datetime.max` as infinities.
            let is_infinite = matches!(microseconds, i64::MIN | i64::MAX);
            return (microseconds % MICROSECONDS_PER_DAY == 0 || is_infinite)
                .then_some(Parameter::Date(date));
        }
    };
    parse_scalar(&text, scalar)
}

/// Converts a binary `numeric`, whose digits have base 10,000, to scientific notation.
fn format_numeric(mut bytes: &[u8]) -> Option<String> {
    let (digit_count, weight) = (bytes.try_get_u16().ok()?, bytes.try_get_i16().ok()?);
    let mut text = match (bytes.try_get_u16().ok()?, bytes.try_get_u16().ok()?) {
        (0, _scale) => "0".to_owned(),
        (NUMERIC_NEGATIVE, _scale) => "-0".to_owned(),
        _ => return None,
    };
    for _ in 0..digit_count {
        text += &format!("{:04}", bytes.try_get_u16().ok().filter(|&digit| digit < 10_000)?);
    }
    let exponent = 4 * (i32::from(weight) + 1 - i32::from(digit_count));
    bytes.is_empty().then(|| format!("{text}e{exponent}"))
}

/// Parses an array such as `{E11,"a \"b\"",NULL}`.
fn parse_array(text: &str, scalar: ScalarType) -> Option<Parameter> {
    let mut rest = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim();
    let mut items = Vec::new();
    while !rest.is_empty() {
        if !items.is_empty() {
            rest = rest.strip_prefix(',')?.trim_start();
        }
        if let Some(quoted) = rest.strip_prefix('"') {
            let (item, after) = split_quoted(quoted)?;
            items.push(parse_scalar(&item, scalar)?);
            rest = after.trim_start();
        } else {
            let (item, after) = rest.split_at(rest.find(',').unwrap_or(rest.len()));
            items.push(match item.trim_end() {
                item if item.is_empty() || item.contains(['{', '}', '"', '\\']) => return None,
                item if item.eq_ignore_ascii_case("null") => Parameter::Null,
                item => parse_scalar(item, scalar)?,
            });
            rest = after;
        }
    }
    Some(Parameter::List(items))
}

/// Returns the unescaped part of `text` before its closing quote, and the part after it.
fn split_quoted(text: &str) -> Option<(String, &str)> {
    let (mut item, mut characters) = (String::new(), text.chars());
    loop {
        match characters.next()? {
            '"' => return Some((item, characters.as_str())),
            '\\' => item.push(characters.next()?),
            character => item.push(character),
        }
    }
}

fn decode_array(mut bytes: &[u8], scalar: ScalarType) -> Option<Parameter> {
    let mut read_word = || bytes.try_get_u32().ok();
    let (dimension_count, _has_nulls, item_oid) = (read_word()?, read_word()?, read_word()?);
    let (item_count, _lower_bound) = match dimension_count {
        0 => (0, 0),
        1 if item_oid == scalar as u32 => (read_word()?, read_word()?),
        _ => return None,
    };
    let items = (0..item_count).map(|_| match bytes.try_get_i32().ok()? {
        -1 => Some(Parameter::Null),
        length => decode_scalar(bytes.split_off(..usize::try_from(length).ok()?)?, scalar),
    });
    let items = items.collect::<Option<_>>()?;
    bytes.is_empty().then_some(Parameter::List(items))
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn parses_text_arrays() {
        let parse = |text| parse_array(text, ScalarType::Text).map(|list| list.to_string());
        assert_eq!(parse("{}").unwrap(), "[]");
        let expected = r#"['E11', 'a, "b"\', NULL, 'NULL', '']"#;
        assert_eq!(parse(r#"{ E11 ,"a, \"b\"\\", null,"NULL",""}"#).unwrap(), expected);
        for invalid in ["E11", "{a,}", "{,a}", "{{a},{b}}", r#"{"a}"#, r#"{"a"b}"#] {
            assert_eq!(parse(invalid), None, "{invalid}");
        }
    }

    #[test]
    fn accepts_a_date_with_an_offset_but_not_with_a_time() {
        let expected = Some(Parameter::Date("2024-01-01".parse().unwrap()));
        for text in ["2024-01-01", "2024-01-01 -08", "2024-01-01 +05:30"] {
            assert_eq!(parse_scalar(text, ScalarType::Date), expected, "{text}");
        }
        for text in ["2024-01-01 12:00:00", "2024-01-01 12:00:00+00", "2024-01-01 BC +00"] {
            assert_eq!(parse_scalar(text, ScalarType::Date), None, "{text}");
        }
    }

    #[test]
    fn rejects_a_date_with_an_abbreviated_year() {
        for text in ["24-06-01", "01-02-24", " 124-06-01"] {
            assert_eq!(parse_scalar(text, ScalarType::Date), None, "{text}");
        }
        assert!(parse_scalar("0001-01-01", ScalarType::Date).is_some());
    }

    #[test]
    fn rejects_numbers_that_are_not_finite() {
        assert_eq!(decode_scalar(&f64::NAN.to_be_bytes(), ScalarType::Float8), None);
        assert_eq!(decode_scalar(&[0, 0, 0, 0, 0xc0, 0, 0, 0], ScalarType::Numeric), None);
        assert_eq!(parse_scalar("1 OR TRUE", ScalarType::Int8), None);
    }

    #[test]
    fn random_bytes_are_a_list_only_for_an_array_type() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let length = rng.random_range(0..26);
            let alphabet = b"\0\0\0\0\0\0\x01\x7f\x80\xff{},\"\\1e-";
            let bytes: Vec<_> = (0..length).map(|_| *alphabet.choose(&mut rng).unwrap()).collect();
            for (wire_type, _) in WireType::list_types() {
                let formats = [WireFormat::Text, WireFormat::Binary].into_iter();
                for value in
                    formats.filter_map(|format| decode_parameter(&bytes, wire_type, format))
                {
                    assert_eq!(matches!(value, Parameter::List(_)), wire_type.is_array);
                }
            }
        }
    }
}
