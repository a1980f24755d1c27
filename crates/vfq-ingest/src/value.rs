//! Converts one field to a value of its attribute's type. Every file format takes this path.

use std::collections::HashMap;

use jiff::tz::TimeZone;
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::schema::spelling::{SpellingError, normalize_text};
use vfq_core::schema::{CodeSystem, ValueType};
use vfq_core::value::{MAX_TEXT_BYTES, Value, encode_date};

use crate::date::{
    ParsedDate, Precision, interpret_date, is_sentinel_date, is_sentinel_text, parse_date,
    parse_date_with_format,
};
use crate::error::ValueError;
use crate::field::Field;
use crate::mapping::MappedColumn;
use crate::notation::Notation;
use crate::notice::Conversion;
use crate::number::{interpret_number, is_scientific_integer, parse_number};
use crate::options::{IngestOptions, Rounding, SentinelDates, select_settings};
use crate::time_zone::{convert_timestamp, get_local_date};

/// How databases, spreadsheets, R, SAS, SPSS and Python write NULL. Case is ignored.
const NULL_MARKERS: [&str; 12] =
    ["NULL", "\\N", "NA", "N/A", "#N/A", "NaN", ".", "None", "NaT", "<NA>", "(null)", "#NULL!"];
/// The number of digits between group separators.
const DIGIT_GROUP_SIZE: u8 = 3;

/// A value, and the conversion to report if its field is not stored literally.
pub(crate) type ParsedValue = (Value, Option<Conversion>);

/// Parses the fields of one column.
pub(crate) struct ValueParser {
    value_type: ValueType,
    /// The declared value of each text. An empty value is NULL.
    replacements: HashMap<String, String>,
    rounding: Option<Rounding>,
    date_format: Option<String>,
    zone: Option<TimeZone>,
    sentinel_dates: Option<SentinelDates>,
    is_service_date: bool,
    notation: Option<Notation>,
    is_comma_delimited: bool,
}

impl ValueParser {
    pub fn new(
        MappedColumn { attribute, attribute_id, .. }: &MappedColumn,
        options: &IngestOptions,
        zone: Option<TimeZone>,
        is_comma_delimited: bool,
    ) -> Self {
        let nulls = select_settings(&options.nulls, &attribute.name).map(|text| (text, ""));
        let values = select_settings(&options.values, &attribute.name)
            .map(|replacement| (&replacement.text, replacement.value.as_str()));
        Self {
            value_type: attribute.value_type.clone(),
            replacements: (nulls.chain(values))
                .map(|(text, value)| (text.trim().into(), value.trim().into()))
                .collect(),
            rounding: select_settings(&options.rounding, &attribute.name).last().copied(),
            date_format: options.date_format.clone(),
            zone,
            sentinel_dates: options.sentinel_dates,
            is_service_date: *attribute_id == SERVICE_DATE,
            notation: match attribute.value_type {
                ValueType::Date => options.date_order.map(Notation::from),
                _ => options.decimal_separator.map(Notation::from),
            },
            is_comma_delimited,
        }
    }

    pub fn value_type(&self) -> &ValueType {
        &self.value_type
    }

    /// Returns the declared or inferred notation.
    pub fn notation(&self) -> Option<Notation> {
        self.notation
    }

    /// Whether any valid time of day after a date gives the same result.
    pub fn ignores_time(&self) -> bool {
        self.value_type == ValueType::Date
            && self.date_format.is_none()
            && self.zone.is_none()
            && self.replacements.is_empty()
    }

    /// Sets the column's notation from the first of `texts` that is valid in only one.
    pub fn infer_notation<'a>(&mut self, texts: impl Iterator<Item = &'a str> + Clone) {
        let texts = texts.filter(|text| !self.replacements.contains_key(*text)).map(remove_formula);
        let infer = || {
            if self.value_type == ValueType::Date {
                return texts.clone().find_map(|text| interpret_date(text).get_required_notation());
            }
            let scale = self.value_type.numeric_scale()?;
            let contains = |character| texts.clone().any(|text| text.contains(character));
            // `1.234` has a decimal point if the attribute has three decimal places, or if the file
            // is comma-delimited, which files from decimal-comma locales are not.
            let implies_point = self.is_comma_delimited || scale >= DIGIT_GROUP_SIZE;
            texts.clone().find_map(|text| interpret_number(text).get_required_notation()).or_else(
                || (implies_point && contains('.') && !contains(',')).then_some(Notation::American),
            )
        };
        self.notation = self.notation.or_else(infer);
    }

    /// Converts `field`. The column's notation and date format apply only to untyped text.
    pub fn parse_field(&self, field: &Field<'_>) -> Result<ParsedValue, ValueError> {
        if !self.replacements.is_empty()
            && let Some(text) = self.replacements.get(field.to_string().trim())
        {
            return Ok((self.parse_replacement(text)?, Some(Conversion::Replacement)));
        }
        match (field, self.value_type.numeric_scale()) {
            (Field::Text(text), _) => self.parse_text(remove_formula(text.trim()), self.notation),
            (Field::NotANumber, _) => Ok((Value::Null, Some(Conversion::NullMarker))),
            (&Field::Date(parsed), _) if self.value_type == ValueType::Date => {
                self.convert_date(parsed)
            }
            (Field::Instant(_), _) => Err(ValueError::AmbiguousInstant),
            (Field::Date(ParsedDate { precision: Precision::Time, .. }), _) => {
                Err(ValueError::OutsideDomain(self.value_type.clone()))
            }
            (&Field::Float(number), scale) if !has_precision(number, scale.unwrap_or(0)) => {
                Err(ValueError::ImpreciseFloat { scale: scale.unwrap_or(0) })
            }
            _ => self.parse_text(&field.to_string(), Some(Notation::American)),
        }
    }

    /// Parses a declared value, which is never a NULL marker or a sentinel.
    fn parse_replacement(&self, text: &str) -> Result<Value, ValueError> {
        match self.value_type {
            _ if text.is_empty() => Ok(Value::Null),
            ValueType::Date => self.check_domain(encode_date(parse_date(text, None)?.date)),
            _ => Ok(self.parse_value(text, Some(Notation::American))?.0),
        }
    }

    fn parse_text(
        &self,
        text: &str,
        notation: Option<Notation>,
    ) -> Result<ParsedValue, ValueError> {
        if text.is_empty() {
            return Ok((Value::Null, None));
        }
        let result = self.parse_value(text, notation);
        if !is_null_marker(text.as_bytes()) {
            return result;
        }
        match &self.value_type {
            // `NA` is also a code for sodium and for Namibia.
            ValueType::Code { system: CodeSystem::Plain, .. }
                if !text.eq_ignore_ascii_case("NA") =>
            {
                Err(ValueError::PossibleNullMarker)
            }
            ValueType::Category { values: Some(_) } if result.is_ok() => result,
            _ if result.is_ok() => Ok((result?.0, Some(Conversion::MarkerAsText))),
            // A payer of `None` may be an uninsured patient rather than a missing value.
            ValueType::Category { .. } | ValueType::Boolean
                if text.eq_ignore_ascii_case("None") =>
            {
                result
            }
            _ => Ok((Value::Null, Some(Conversion::NullMarker))),
        }
    }

    fn parse_value(
        &self,
        text: &str,
        notation: Option<Notation>,
    ) -> Result<ParsedValue, ValueError> {
        match &self.value_type {
            ValueType::Date if is_sentinel_text(text) => {
                self.convert_sentinel().unwrap_or(Err(ValueError::InvalidDate))
            }
            ValueType::Date => self.convert_date(self.parse_date_text(text, notation)?),
            ValueType::Integer { .. } | ValueType::Decimal { .. } => {
                let scale = self.value_type.numeric_scale().unwrap_or_default().into();
                let (number, conversion) = parse_number(text, scale, notation, self.rounding)?;
                Ok((self.check_domain(number)?, conversion))
            }
            ValueType::Boolean => Ok((i64::from(parse_boolean(text)?).into(), None)),
            ValueType::Code { system: CodeSystem::Plain, .. } if is_integer_as_float(text) => {
                Err(ValueError::CodeAsFloat)
            }
            _ if text.contains(char::is_control) => Err(ValueError::ControlCharacter),
            ValueType::Category { values: None } if text.len() > MAX_TEXT_BYTES => {
                Err(ValueError::TooLong { max_size_bytes: MAX_TEXT_BYTES })
            }
            value_type => match normalize_text(value_type, text) {
                Ok(text) => Ok((Value::Text(text), None)),
                Err(SpellingError::OutsideDomain(domain)) => Err(ValueError::OutsideDomain(domain)),
                Err(error) => Err(ValueError::InvalidCode(error)),
            },
        }
    }

    fn parse_date_text(
        &self,
        text: &str,
        notation: Option<Notation>,
    ) -> Result<ParsedDate, ValueError> {
        let format = self.date_format.as_deref();
        let parse_written = || match format {
            Some(format) => parse_date_with_format(text, format),
            None => parse_date(text, notation),
        };
        let Some(zone) = &self.zone else { return parse_written() };
        if let Some(parsed) = text.parse().ok().and_then(|instant| get_local_date(instant, zone)) {
            return Ok(parsed);
        }
        match parse_written()? {
            written if written.precision != Precision::Time => Ok(written),
            written if is_sentinel_date(written.date, false) => Ok(written),
            written => convert_timestamp(text, written, format, zone),
        }
    }

    fn convert_date(
        &self,
        ParsedDate { date, precision }: ParsedDate,
    ) -> Result<ParsedValue, ValueError> {
        if is_sentinel_date(date, self.is_service_date)
            && let Some(result) = self.convert_sentinel()
        {
            return result;
        }
        let conversion = match precision {
            Precision::Month => Some(Conversion::MonthToFirstDay),
            Precision::Day => None,
            Precision::Time if self.zone.is_some() => Some(Conversion::TimestampToLocalDate),
            Precision::Time => Some(Conversion::TimestampToDate),
        };
        Ok((self.check_domain(encode_date(date))?, conversion))
    }

    /// Returns the result for a sentinel date, or `None` if those are declared to be real.
    fn convert_sentinel(&self) -> Option<Result<ParsedValue, ValueError>> {
        match self.sentinel_dates {
            None => Some(Err(ValueError::SentinelDate)),
            Some(SentinelDates::Null) => Some(Ok((Value::Null, Some(Conversion::SentinelDate)))),
            Some(SentinelDates::Keep) => None,
        }
    }

    fn check_domain(&self, integer: i64) -> Result<Value, ValueError> {
        Some(Value::from(integer))
            .filter(|value| self.value_type.admits(value))
            .ok_or_else(|| ValueError::OutsideDomain(self.value_type.clone()))
    }
}

/// Whether programs write `field` for NULL.
#[inline]
pub(crate) fn is_null_marker(field: &[u8]) -> bool {
    // This runs for many fields of a file, and one byte rules out nearly all of them.
    matches!(field.first(), Some(b'N' | b'n' | b'\\' | b'#' | b'.' | b'<' | b'('))
        && NULL_MARKERS.iter().any(|marker| marker.as_bytes().eq_ignore_ascii_case(field))
}

/// Returns `0071` for `="0071"`, with which an export keeps a spreadsheet from converting a text.
fn remove_formula(text: &str) -> &str {
    let content = text.strip_prefix("=\"").and_then(|text| text.strip_suffix('"'));
    content.filter(|content| !content.contains('"')).map_or(text, str::trim)
}

/// Whether floats near `number` distinguish all decimals with `scale` places. If they do not, the
/// file's writer may already have rounded the value.
fn has_precision(number: f32, scale: u8) -> bool {
    f64::from(number.abs().next_up() - number.abs()) * 10_f64.powi(scale.into()) <= 1.0
}

/// Whether `text` is like `314076.0` or `5.04E+10`. Real codes such as `250.0` have fewer digits
/// before the point.
fn is_integer_as_float(text: &str) -> bool {
    is_scientific_integer(text.as_bytes())
        || text.strip_suffix(".0").is_some_and(|digits| {
            digits.len() > 4 && digits.bytes().all(|byte| byte.is_ascii_digit())
        })
}

fn parse_boolean(text: &str) -> Result<bool, ValueError> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => Err(ValueError::InvalidBoolean),
    }
}
