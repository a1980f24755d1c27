//! Converts one field to a value of its attribute's type. Every file format takes this path.

mod spellings;

use std::collections::HashMap;

use chrono::{Days, NaiveDate};
use jiff::tz::TimeZone;
use rust_decimal::Decimal;
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::schema::spelling::{SpellingError, normalize_text};
use vfq_core::schema::{CodeSystem, ValueType};
use vfq_core::value::{MAX_TEXT_BYTES, Value, encode_date};
use vfq_store::PatientSpelling;

use self::spellings::{has_precision, is_atc_substance, is_integer_as_float, remove_formula};
pub(crate) use self::spellings::{is_null_marker, parse_boolean};
use crate::columns::MappedColumn;
use crate::date::{
    ParsedDate, Precision, has_day_after_year, interpret_date, is_sentinel_date, is_sentinel_text,
    parse_date, parse_date_with_format, parse_day_number,
};
use crate::error::ValueError;
use crate::field::Field;
use crate::key_secret::KeySecret;
use crate::notation::Notation;
use crate::notice::Conversion;
use crate::number::{has_ambiguous_dash, interpret_number, parse_number};
use crate::options::{Delimiter, IngestOptions, Rounding, SentinelDates, select_settings};
use crate::patient_key::{PatientHasher, check_placeholder};
use crate::time_zone::{
    convert_timestamp, get_local_date, has_time_after_midnight, is_utc_timestamp, may_be_time_range,
};

/// The number of digits between group separators.
const DIGIT_GROUP_SIZE: u8 = 3;

/// A value, and the conversion to report if its field is not stored literally.
pub(crate) type ParsedValue = (Value, Option<Conversion>);

/// Parses the fields of one column.
pub(crate) struct ValueParser {
    value_type: ValueType,
    /// The declared value of each text. An empty value is NULL.
    replacements: HashMap<String, String>,
    /// The same for each text that is a number or a date, by [`Self::interpret_field`]. A number
    /// with leading zeros has `None`, since it may be meant to differ from the plain one. The flag
    /// says whether the text has digits, so that `$-` does not stand for every zero.
    typed_replacements: HashMap<(Decimal, bool), Option<String>>,
    rounding: Option<Rounding>,
    date_format: Option<String>,
    date_epoch: Option<NaiveDate>,
    zone: Option<TimeZone>,
    /// Whether a timestamp in UTC is invalid without `zone`.
    requires_zone: bool,
    sentinel_dates: Option<SentinelDates>,
    is_service_date: bool,
    notation: Option<Notation>,
    /// Whether a saved decimal separator is unusual for the delimiter, and no value has confirmed it.
    is_notation_doubtful: bool,
    patient_hasher: Option<PatientHasher>,
    /// Whether a text that stands for a missing patient identifier is invalid.
    checks_placeholders: bool,
}

impl ValueParser {
    pub fn new(
        MappedColumn { attribute, attribute_id, .. }: &MappedColumn,
        options: &IngestOptions,
        zone: Option<TimeZone>,
        delimiter: Option<u8>,
    ) -> Self {
        let nulls = select_settings(&options.nulls, &attribute.name).map(|text| (text, ""));
        let values = select_settings(&options.values, &attribute.name)
            .map(|replacement| (&replacement.text, replacement.value.as_str()));
        let replacements = Vec::from_iter(
            nulls
                .chain(values)
                .map(|(text, value)| (text.trim().to_owned(), value.trim().to_owned())),
        );
        let detected_delimiter = delimiter.map(Delimiter).filter(|_| options.delimiter.is_none());
        let mut parser = Self {
            value_type: attribute.value_type.clone(),
            replacements: replacements.iter().cloned().collect(),
            typed_replacements: HashMap::new(),
            rounding: select_settings(&options.rounding, &attribute.name).last().copied(),
            date_format: options.date_format.clone(),
            date_epoch: options.date_epoch.map(|epoch| epoch.0),
            requires_zone: false,
            zone,
            sentinel_dates: options.sentinel_dates,
            is_service_date: *attribute_id == SERVICE_DATE,
            notation: match attribute.value_type {
                ValueType::Date => options.date_order.map(Notation::from),
                _ => options.decimal_separator.map(Notation::from),
            },
            patient_hasher: None,
            checks_placeholders: false,
            is_notation_doubtful: options.is_separator_saved
                && attribute.value_type.numeric_scale().is_some()
                && options
                    .decimal_separator
                    .zip(detected_delimiter)
                    .is_some_and(|(separator, delimiter)| separator.is_unusual_with(delimiter)),
        };
        for (text, value) in replacements {
            // A declared time of day does not stand for its whole date.
            if !has_time_after_midnight(&text, parser.date_format.as_deref()) {
                let has_digits = text.contains(char::is_numeric);
                let is_padded = parser.value_type != ValueType::Date
                    && matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..]);
                let meaning = parser.interpret_field(&Field::Text(text.into()));
                let value = (!is_padded).then_some(value);
                parser.typed_replacements.extend(meaning.map(|key| ((key, has_digits), value)));
            }
        }
        parser
    }

    /// Makes a timestamp in UTC invalid unless a zone is declared, if `requires_zone`.
    pub fn with_zone_requirement(self, requires_zone: bool) -> Self {
        Self { requires_zone: requires_zone && self.zone.is_none(), ..self }
    }

    /// Gives the parser of the patient key the owner's `secret`, without which no field is valid.
    pub fn with_key_secret(self, secret: KeySecret, ignores_case: bool) -> Self {
        let is_key = self.value_type == ValueType::PatientKey;
        Self { patient_hasher: is_key.then(|| PatientHasher::new(secret, ignores_case)), ..self }
    }

    /// Makes a placeholder for a patient identifier invalid, if `is_checked`.
    pub fn with_placeholder_check(self, is_checked: bool) -> Self {
        Self { checks_placeholders: is_checked && self.value_type == ValueType::PatientKey, ..self }
    }

    /// Fails if the valid `field` is a patient identifier that the file also spells in another way.
    pub fn check_spelling(
        &mut self,
        field: &Field<'_>,
        parsed: &ParsedValue,
    ) -> Result<(), ValueError> {
        let (Some(hasher), (Value::Integer(_), _)) = (&mut self.patient_hasher, parsed) else {
            return Ok(());
        };
        let text = field.to_string();
        match self.replacements.get(text.trim()) {
            // A declared value needs no confirmation.
            Some(value) => hasher.check_spelling(value).or(Ok(())),
            None => hasher.check_spelling(remove_formula(text.trim())),
        }
    }

    /// Returns the spellings that [`Self::check_spelling`] has recorded since the last call.
    pub fn take_spellings(&mut self) -> Vec<PatientSpelling> {
        let hasher = self.patient_hasher.as_mut();
        hasher.map(|hasher| std::mem::take(&mut hasher.new_spellings)).unwrap_or_default()
    }

    pub fn requires_zone(&self) -> bool {
        self.requires_zone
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
            // `1.234` has a decimal point if the attribute has three decimal places.
            let implies_point = scale >= DIGIT_GROUP_SIZE;
            texts.clone().find_map(|text| interpret_number(text).get_required_notation()).or_else(
                || (implies_point && contains('.') && !contains(',')).then_some(Notation::American),
            )
        };
        self.notation = self.notation.or_else(infer);
        self.is_notation_doubtful = self.is_notation_doubtful
            && texts
                .clone()
                .all(|text| interpret_number(text).get_required_notation() != self.notation);
    }

    /// Converts `field`. The column's notation and date format apply only to untyped text.
    pub fn parse_field(&self, field: &Field<'_>) -> Result<ParsedValue, ValueError> {
        if !self.replacements.is_empty()
            && let Some(text) = (self.replacements.get(field.to_string().trim()).map(Some))
                .or_else(|| self.find_typed_replacement(field).map(Option::as_ref))
        {
            let text = text.ok_or(ValueError::DeclaredWithZeros)?;
            return Ok((self.parse_replacement(text)?, Some(Conversion::Replacement)));
        }
        match (field, self.value_type.numeric_scale()) {
            (Field::Text(text), _) if self.has_doubtful_group(remove_formula(text.trim())) => {
                Err(ValueError::AmbiguousNumber)
            }
            (Field::Text(text), _) => self.parse_text(remove_formula(text.trim()), self.notation),
            (Field::NotANumber, _) => Ok((Value::Null, Some(Conversion::NullMarker))),
            (&Field::Date(parsed), _) if self.value_type == ValueType::Date => {
                self.convert_date(parsed)
            }
            (&Field::UtcMidnight(date), _) if self.value_type == ValueType::Date => {
                let (value, conversion) =
                    self.convert_date(ParsedDate { date, precision: Precision::Day })?;
                Ok((value, conversion.or(Some(Conversion::UtcMidnightToDate))))
            }
            (Field::Instant(_), _) => Err(ValueError::AmbiguousInstant),
            (Field::Date(ParsedDate { precision: Precision::Time, .. }), _) => {
                Err(ValueError::OutsideDomain(self.value_type.clone()))
            }
            (&Field::Float(number), scale) if !has_precision(number, scale.unwrap_or(0)) => {
                Err(ValueError::ImpreciseFloat { scale: scale.unwrap_or(0) })
            }
            // As a number, the code `250.10` equals `250.1`.
            (Field::Decimal(_) | Field::Double(_) | Field::Float(_), _)
                if matches!(self.value_type, ValueType::Code { system: CodeSystem::Plain, .. })
                    && (field.is_rounded_integer() || field.to_string().contains('.')) =>
            {
                Err(ValueError::CodeAsFloat)
            }
            _ if self.patient_hasher.is_some() && field.is_rounded_integer() => {
                Err(ValueError::RoundedIdentifier)
            }
            (_, None) if field.is_rounded_integer() => Err(ValueError::CodeAsFloat),
            _ => self.parse_text(&field.to_string(), Some(Notation::American)),
        }
    }

    fn find_typed_replacement(&self, field: &Field<'_>) -> Option<&Option<String>> {
        let replacements = Some(&self.typed_replacements).filter(|entries| !entries.is_empty())?;
        let meaning = self.interpret_field(field)?;
        let has_digits = field.to_string().contains(char::is_numeric);
        // A month is stored as its first day and `$-` as 0, so a declaration of those covers them.
        let stored = if self.value_type == ValueType::Date { meaning.floor() } else { meaning };
        replacements.get(&(meaning, has_digits)).or_else(|| replacements.get(&(stored, true)))
    }

    /// Returns the number or the encoded date that `field` means, whatever its spelling. A month is
    /// half a day after its first date, so that it equals no date.
    fn interpret_field(&self, field: &Field<'_>) -> Option<Decimal> {
        let text = field.to_string();
        let text = remove_formula(text.trim());
        let is_text = matches!(field, Field::Text(_));
        if self.value_type == ValueType::Date {
            let parsed = match field {
                Field::Date(parsed) => *parsed,
                _ => self
                    .parse_date_text(text, self.notation)
                    .or_else(|_| parse_date(text, None))
                    .ok()?,
            };
            let tenths = if parsed.precision == Precision::Month { 5 } else { 0 };
            return Some(Decimal::from(encode_date(parsed.date)) + Decimal::new(tenths, 1));
        }
        if has_ambiguous_dash(text) {
            return None;
        }
        let numbers = interpret_number(text);
        let notation = if is_text { self.notation } else { Some(Notation::American) };
        let number = numbers
            .resolve(numbers.get_required_notation().or(notation), ValueError::AmbiguousNumber);
        number.ok()?.filter(|_| self.value_type.numeric_scale().is_some())
    }

    /// Whether `text` is like `13.500`, and only a doubtful notation makes that a digit group.
    fn has_doubtful_group(&self, text: &str) -> bool {
        let separator = if self.notation == Some(Notation::American) { ',' } else { '.' };
        self.is_notation_doubtful && text.contains(separator) && {
            let numbers = interpret_number(text);
            numbers.american.zip(numbers.european).is_some()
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
            if self.checks_placeholders && check_placeholder(text)? {
                return Ok((result?.0, Some(Conversion::PossiblePlaceholder)));
            }
            return result;
        }
        match &self.value_type {
            // `NA` is also a code for sodium and for Namibia.
            ValueType::Code { system: CodeSystem::Plain, .. }
                if !text.eq_ignore_ascii_case("NA") =>
            {
                Err(ValueError::PossibleNullMarker)
            }
            ValueType::PatientKey => Ok((Value::Null, Some(Conversion::NullMarker))),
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
            ValueType::Date => {
                let parsed = self.parse_date_text(text, notation)?;
                if self.date_format.is_none()
                    && may_be_time_range(text)
                    && parse_date(text, notation).is_ok_and(|written| written.date != parsed.date)
                {
                    return Err(ValueError::AmbiguousOffset);
                }
                let format = self.date_format.as_deref();
                // Midnight in UTC is how writers without a date type store a date.
                if self.requires_zone
                    && parsed.precision == Precision::Time
                    && !is_sentinel_date(parsed.date, true)
                    && is_utc_timestamp(text, format)
                    && has_time_after_midnight(text, format)
                {
                    return Err(ValueError::AmbiguousInstant);
                }
                self.convert_date(parsed)
            }
            ValueType::Integer { .. } | ValueType::Decimal { .. } => {
                let scale = self.value_type.numeric_scale().unwrap_or_default().into();
                let (number, conversion) = parse_number(text, scale, notation, self.rounding)?;
                Ok((self.check_domain(number)?, conversion))
            }
            ValueType::PatientKey => {
                let outside_domain = ValueError::OutsideDomain(ValueType::PatientKey);
                Ok((self.patient_hasher.as_ref().ok_or(outside_domain)?.compute_key(text)?, None))
            }
            ValueType::Boolean => {
                let flag = parse_boolean(text.as_bytes()).ok_or(ValueError::InvalidBoolean)?;
                Ok((i64::from(flag).into(), None))
            }
            ValueType::Code { system: CodeSystem::Plain, .. } if is_integer_as_float(text) => {
                Err(ValueError::CodeAsFloat)
            }
            ValueType::Code { system: CodeSystem::Icd10, .. } if is_atc_substance(text) => {
                Err(ValueError::DrugAsDiagnosis)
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
        if let Some(parsed) = self.date_epoch.and_then(|epoch| parse_day_number(text, epoch)) {
            return parsed;
        }
        let format = self.date_format.as_deref();
        let parse_written = || match format {
            Some(format) => parse_date_with_format(text, format),
            None => parse_date(text, notation),
        };
        let Some(zone) = &self.zone else { return parse_written() };
        let keeps_sentinels = self.sentinel_dates == Some(SentinelDates::Keep);
        if let Some(parsed) = text.parse().ok().and_then(|time| get_local_date(time, zone))
            && !format.is_some_and(has_day_after_year)
        {
            let is_sentinel =
                |written: &ParsedDate| !keeps_sentinels && is_sentinel_date(written.date, true);
            // A zone moves a date by at most two days, so most dates need no second parse.
            let mut nearby_dates = (parsed.date - Days::new(2)).iter_days().take(5);
            let written = nearby_dates
                .any(|date| is_sentinel_date(date, true))
                .then(|| parse_date(text, None));
            return Ok(written.and_then(Result::ok).filter(is_sentinel).unwrap_or(parsed));
        }
        match parse_written()? {
            written if written.precision != Precision::Time => Ok(written),
            written if is_sentinel_date(written.date, !keeps_sentinels) => Ok(written),
            written => convert_timestamp(text, written, format, zone),
        }
    }

    fn convert_date(
        &self,
        ParsedDate { date, precision }: ParsedDate,
    ) -> Result<ParsedValue, ValueError> {
        if is_sentinel_date(date, true)
            && let Some(result) = self.convert_sentinel()
        {
            // 1970-01-01 is hardly a date of service, but it can be a date of birth.
            let is_certain = is_sentinel_date(date, self.is_service_date);
            return if is_certain { result } else { Err(ValueError::PossibleSentinelDate) };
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
