//! Converts one field to a value of its attribute's type. Every file format takes this path.

use jiff::tz::TimeZone;
use vfq_core::schema::{CodeSystem, ValueType};
use vfq_core::value::{MAX_TEXT_BYTES, Value, encode_date};

use crate::date::{
    ParsedDate, Precision, interpret_date, parse_date, parse_date_with_format, parse_instant,
};
use crate::error::ValueError;
use crate::field::Field;
use crate::notation::Notation;
use crate::notice::Conversion;
use crate::number::{CURRENCY_SYMBOLS, interpret_number, parse_number};
use crate::options::{DecimalSeparator, IngestOptions};

/// How databases, R and spreadsheets write NULL. Case is ignored.
const NULL_MARKERS: [&str; 6] = ["NULL", "\\N", "NA", "N/A", "#N/A", "NaN"];
/// The number of digits between group separators.
const DIGIT_GROUP_SIZE: u8 = 3;

/// A value, and the conversion to report if its field is not stored literally.
pub(crate) type ParsedValue = (Value, Option<Conversion>);

/// Parses the fields of one column.
pub(crate) struct ValueParser {
    value_type: ValueType,
    date_format: Option<String>,
    zone: Option<TimeZone>,
    notation: Option<Notation>,
    is_comma_delimited: bool,
}

impl ValueParser {
    pub fn new(
        value_type: &ValueType,
        options: &IngestOptions,
        zone: Option<TimeZone>,
        is_comma_delimited: bool,
    ) -> Self {
        let separator = options.decimal_separator.filter(|_| value_type.numeric_scale().is_some());
        Self {
            value_type: value_type.clone(),
            date_format: options.date_format.clone(),
            zone,
            notation: separator.map(|separator| match separator {
                DecimalSeparator::Point => Notation::American,
                DecimalSeparator::Comma => Notation::European,
            }),
            is_comma_delimited,
        }
    }

    pub fn value_type(&self) -> &ValueType {
        &self.value_type
    }

    /// Whether any valid time of day after a date gives the same result.
    pub fn ignores_time(&self) -> bool {
        self.value_type == ValueType::Date && self.date_format.is_none() && self.zone.is_none()
    }

    /// Sets the column's notation from the first of `texts` that is valid in only one.
    pub fn infer_notation<'a>(&mut self, texts: impl Iterator<Item = &'a str> + Clone) {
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
        match (field, self.value_type.numeric_scale()) {
            (Field::Text(text), _) => self.parse_text(text.trim(), self.notation),
            (Field::NotANumber, _) => Ok((Value::Null, Some(Conversion::NullMarker))),
            (&Field::Date(parsed), _) if self.value_type == ValueType::Date => {
                self.check_domain(convert_date(parsed), "")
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

    fn parse_text(
        &self,
        text: &str,
        notation: Option<Notation>,
    ) -> Result<ParsedValue, ValueError> {
        if text.is_empty() {
            return Ok((Value::Null, None));
        }
        if self.is_null_marker(text) {
            return Ok((Value::Null, Some(Conversion::NullMarker)));
        }
        let parsed = match &self.value_type {
            ValueType::Date => convert_date(self.parse_date_text(text, notation)?),
            ValueType::Integer { .. } | ValueType::Decimal { .. } => {
                let scale = self.value_type.numeric_scale().unwrap_or_default();
                let number = parse_number(text, scale.into(), notation)?;
                let symbol = CURRENCY_SYMBOLS.into_iter().find(|&symbol| text.contains(symbol));
                (number.into(), symbol.map(Conversion::CurrencySymbol))
            }
            ValueType::Boolean => (i64::from(parse_boolean(text)?).into(), None),
            ValueType::Code { .. } if is_integer_as_float(text) => {
                return Err(ValueError::CodeAsFloat);
            }
            ValueType::Code { system, .. } => (Value::Text(system.normalize_code(text)), None),
            ValueType::Category { .. } => (self.find_category(text).unwrap_or(text).into(), None),
        };
        self.check_domain(parsed, text)
    }

    fn parse_date_text(
        &self,
        text: &str,
        notation: Option<Notation>,
    ) -> Result<ParsedDate, ValueError> {
        match (self.zone.as_ref().and_then(|zone| parse_instant(text, zone)), &self.date_format) {
            (Some(parsed), _) => Ok(parsed),
            (None, Some(format)) => parse_date_with_format(text, format),
            (None, None) => parse_date(text, notation),
        }
    }

    /// Returns `parsed`, or the reason that the column's type does not admit its `text`.
    fn check_domain(&self, parsed: ParsedValue, text: &str) -> Result<ParsedValue, ValueError> {
        match &self.value_type {
            value_type if value_type.admits(&parsed.0) => Ok(parsed),
            _ if text.contains(char::is_control) => Err(ValueError::ControlCharacter),
            ValueType::Category { values: None } if text.len() > MAX_TEXT_BYTES => {
                Err(ValueError::TooLong { max_size_bytes: MAX_TEXT_BYTES })
            }
            value_type => Err(ValueError::OutsideDomain(value_type.clone())),
        }
    }

    /// Whether `text` stands for NULL. In free text, `NA` can be a real value and is kept.
    fn is_null_marker(&self, text: &str) -> bool {
        let is_free_text = matches!(
            self.value_type,
            ValueType::Category { values: None }
                | ValueType::Code { system: CodeSystem::Plain, .. }
        );
        !is_free_text
            && NULL_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
            && self.find_category(text).is_none()
    }

    /// Returns the only listed category value that equals `text` apart from case.
    fn find_category(&self, text: &str) -> Option<&str> {
        let ValueType::Category { values: Some(values) } = &self.value_type else { return None };
        let mut matches = values.iter().filter(|value| value.eq_ignore_ascii_case(text));
        matches.next().filter(|_| matches.next().is_none()).map(|value| value.as_str())
    }
}

fn convert_date(parsed: ParsedDate) -> ParsedValue {
    let conversion = match parsed.precision {
        Precision::Month => Some(Conversion::MonthToFirstDay),
        Precision::Day => None,
        Precision::Time => Some(Conversion::TimestampToDate),
    };
    (encode_date(parsed.date).into(), conversion)
}

/// Whether floats near `number` distinguish all decimals with `scale` places. If they do not, the
/// file's writer may already have rounded the value.
fn has_precision(number: f32, scale: u8) -> bool {
    f64::from(number.abs().next_up() - number.abs()) * 10_f64.powi(scale.into()) <= 1.0
}

/// Whether `text` is like `314076.0`. Real codes such as `250.0` have fewer digits before the point.
fn is_integer_as_float(text: &str) -> bool {
    text.strip_suffix(".0")
        .is_some_and(|digits| digits.len() > 4 && digits.bytes().all(|byte| byte.is_ascii_digit()))
}

fn parse_boolean(text: &str) -> Result<bool, ValueError> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => Err(ValueError::InvalidBoolean),
    }
}
