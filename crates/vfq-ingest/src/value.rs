//! Converts the text of one field to a value of its attribute's type.

use vfq_core::schema::{CodeSystem, ValueType};
use vfq_core::value::{MAX_TEXT_BYTES, Value, encode_date};

use crate::date::{Precision, interpret_date, parse_date, parse_date_with_format};
use crate::error::ValueError;
use crate::notation::Notation;
use crate::notice::Conversion;
use crate::number::{CURRENCY_SYMBOLS, interpret_number, parse_number};
use crate::options::{DecimalSeparator, IngestOptions};

/// How databases, R and spreadsheets write NULL. Case is ignored.
const NULL_MARKERS: [&str; 6] = ["NULL", "\\N", "NA", "N/A", "#N/A", "NaN"];
/// The number of digits between group separators.
const DIGIT_GROUP_SIZE: u8 = 3;

/// Parses the fields of one column.
pub(crate) struct ValueParser {
    value_type: ValueType,
    date_format: Option<String>,
    notation: Option<Notation>,
    is_comma_delimited: bool,
}

impl ValueParser {
    pub fn new(value_type: &ValueType, options: &IngestOptions, delimiter: u8) -> Self {
        let separator = options.decimal_separator.filter(|_| value_type.numeric_scale().is_some());
        Self {
            value_type: value_type.clone(),
            date_format: options.date_format.clone(),
            notation: separator.map(|separator| match separator {
                DecimalSeparator::Point => Notation::American,
                DecimalSeparator::Comma => Notation::European,
            }),
            is_comma_delimited: delimiter == b',',
        }
    }

    pub fn value_type(&self) -> &ValueType {
        &self.value_type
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

    /// Returns the value of `text`, and the conversion to report if it is not stored literally.
    pub fn parse_value(&self, text: &str) -> Result<(Value, Option<Conversion>), ValueError> {
        if text.is_empty() {
            return Ok((Value::Null, None));
        }
        if self.is_null_marker(text) {
            return Ok((Value::Null, Some(Conversion::NullMarker)));
        }
        let (value, conversion) = match &self.value_type {
            ValueType::Date => self.parse_date_value(text)?,
            ValueType::Integer { .. } | ValueType::Decimal { .. } => {
                let scale = self.value_type.numeric_scale().unwrap_or_default();
                let number = parse_number(text, scale.into(), self.notation)?;
                let symbol = CURRENCY_SYMBOLS.into_iter().find(|&symbol| text.contains(symbol));
                (number.into(), symbol.map(Conversion::CurrencySymbol))
            }
            ValueType::Boolean => (i64::from(parse_boolean(text)?).into(), None),
            ValueType::Code { system, .. } => (Value::Text(system.normalize_code(text)), None),
            ValueType::Category { .. } => (self.find_category(text).unwrap_or(text).into(), None),
        };
        if !self.value_type.admits(&value) {
            return Err(self.explain_rejection(text));
        }
        Ok((value, conversion))
    }

    /// Returns the reason that the column's type does not admit `text`.
    fn explain_rejection(&self, text: &str) -> ValueError {
        match &self.value_type {
            _ if text.contains(char::is_control) => ValueError::ControlCharacter,
            ValueType::Category { values: None } if text.len() > MAX_TEXT_BYTES => {
                ValueError::TooLong { max_size_bytes: MAX_TEXT_BYTES }
            }
            value_type => ValueError::OutsideDomain(value_type.clone()),
        }
    }

    fn parse_date_value(&self, text: &str) -> Result<(Value, Option<Conversion>), ValueError> {
        let parsed = match &self.date_format {
            Some(format) => parse_date_with_format(text, format)?,
            None => parse_date(text, self.notation)?,
        };
        let conversion = match parsed.precision {
            Precision::Month => Some(Conversion::MonthToFirstDay),
            Precision::Day => None,
            Precision::Time => Some(Conversion::TimestampToDate),
        };
        Ok((encode_date(parsed.date).into(), conversion))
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

fn parse_boolean(text: &str) -> Result<bool, ValueError> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => Err(ValueError::InvalidBoolean),
    }
}
