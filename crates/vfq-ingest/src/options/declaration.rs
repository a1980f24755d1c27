//! The options that say what a load means: its deletions, its range and the time of its extract.

use std::path::Path;
use std::str::FromStr;

use chrono::format::{Parsed, StrftimeItems, parse_and_remainder};
use chrono::{NaiveDate, NaiveDateTime};
use jiff::civil::DateTime;
use jiff::{Timestamp, fmt::temporal::Pieces};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::schema::PATIENT_KEY_NAME;
use vfq_core::value::encode_date;
use vfq_store::{DateRange, Declaration, GuardLimits};

use super::{IngestOptions, LoadMode, OptionError, Setting};
use crate::columns::normalize_name;
use crate::date::lacks_digits;
use crate::error::IngestError;

const MAX_VERSION_COLUMN_COUNT: usize = 2;

/// A test of one field. Parses from `COLUMN=TEXT` or `COLUMN!=TEXT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Condition {
    /// The column's name or JSON path.
    pub column: String,
    /// Whether the field must differ from `text`.
    pub is_negated: bool,
    /// The whole field. An empty text stands for NULL.
    pub text: String,
}

/// A date. Parses from `YYYY-MM-DD`, which a mapping can have with or without quotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "String")]
pub struct IsoDate(pub NaiveDate);

/// The time of an extract. Parses from an ISO date or timestamp, which without an offset is in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AsOf {
    /// Microseconds since 1970-01-01 in UTC.
    pub timestamp_us: i64,
    /// The date as it is written.
    pub date: NaiveDate,
}

impl IngestOptions {
    /// Whether each row is the key of a record to delete.
    pub(crate) fn lists_keys(&self) -> bool {
        self.mode == Some(LoadMode::Delete) && !self.by_patient
    }

    /// With `by_patient`, makes a single key column the column of the patient key. The file of
    /// `lift_opt_outs` is read as such a list too.
    pub fn map_patient_column(mut self) -> Self {
        if self.lift_opt_outs {
            (self.mode, self.by_patient) = (Some(LoadMode::Delete), true);
        }
        if self.by_patient && self.id_columns.len() == 1 {
            self.mappings
                .retain(|mapping| !mapping.attribute.eq_ignore_ascii_case(PATIENT_KEY_NAME));
            let value = self.id_columns.remove(0);
            self.mappings.push(Setting { attribute: PATIENT_KEY_NAME.into(), value });
        }
        self
    }

    /// Rejects options that contradict each other.
    pub fn check_declaration(&self) -> Result<(), IngestError> {
        if self.lists_keys() && self.id_columns.is_empty() {
            return Err(IngestError::MissingOption {
                option: "--mode delete",
                required: "--id-column or --by-patient",
            });
        }
        let is_patient_list = self.mode == Some(LoadMode::Delete)
            && (self.id_columns.len(), self.version_columns.len(), self.delete_if.len())
                == (0, 0, 0)
            && (self.from, self.to, self.window_days, &self.source) == (None, None, None, &None);
        if self.by_patient && !is_patient_list {
            return Err(IngestError::MissingOption {
                option: "--by-patient",
                required: "--mode delete and one column, without a source, a range, a version or --delete-if",
            });
        }
        if self.version_columns.len() > MAX_VERSION_COLUMN_COUNT {
            return Err(IngestError::TooManyVersionColumns { max_count: MAX_VERSION_COLUMN_COUNT });
        }
        if self.id_columns.iter().chain(&self.version_columns).any(|name| name.trim().is_empty()) {
            return Err(IngestError::UnnamedKeyColumn);
        }
        let mut shares = [self.max_lost_share, self.max_equal_share].into_iter().flatten();
        match shares.find(|share| !(0.0..=1.0).contains(share)) {
            Some(share) => Err(IngestError::InvalidShare { share }),
            None => self.compile_footer_pattern().and(self.find_time_zone()).map(drop),
        }
    }

    /// Returns `as_of`, or else the latest time that `as_of_pattern` finds in the names of `paths`.
    pub fn find_as_of(&self, paths: &[impl AsRef<Path>]) -> Result<Option<AsOf>, IngestError> {
        let Some(pattern) = self.as_of_pattern.as_ref().filter(|_| self.as_of.is_none()) else {
            return Ok(self.as_of);
        };
        let times = paths.iter().map(|path| {
            let name = path.as_ref().file_name().unwrap_or_default().to_string_lossy();
            AsOf::find_in_name(&name, pattern).ok_or_else(|| IngestError::AsOfMismatch {
                name: name.into(),
                pattern: pattern.clone(),
            })
        });
        Ok(times.collect::<Result<Vec<_>, _>>()?.into_iter().max())
    }

    /// Returns what the owner must know about the load, apart from the input's name.
    pub fn declare_load(&self) -> Result<Declaration, IngestError> {
        self.check_declaration()?;
        let key_columns = self.id_columns.iter().map(|name| normalize_name(name).collect());
        let mut key_columns = Vec::<String>::from_iter(key_columns);
        key_columns.sort();
        let defaults = GuardLimits::default();
        Ok(Declaration {
            name: String::new(),
            source: self.source.clone().unwrap_or_default(),
            mode: self.lift_opt_outs.then_some(LoadMode::Upsert).or(self.mode).map(LoadMode::into),
            key_columns,
            is_by_patient: self.by_patient,
            ignores_patient_case: self.ignore_patient_case,
            allows_similar_patients: self.allow_similar_patients,
            has_multirow_keys: self.multirow_keys,
            is_versioned: !self.version_columns.is_empty(),
            range: self.compute_range()?,
            as_of_us: self.as_of.map(|as_of| as_of.timestamp_us),
            limits: GuardLimits {
                max_lost_share: self.max_lost_share.unwrap_or(defaults.max_lost_share),
                max_equal_share: self.max_equal_share.unwrap_or(defaults.max_equal_share),
            },
        })
    }

    /// Returns a hash of the options that can change the rows and keys of an input.
    pub fn compute_digest(&self) -> Hash {
        let options = Self {
            as_of_pattern: None,
            max_lost_share: None,
            max_equal_share: None,
            allow_unterminated_line: false,
            ignore_patient_case: false,
            allow_similar_patients: false,
            ..self.clone()
        };
        hash_value("vfq/load-mapping/v1", &toml::to_string(&options).expect("a mapping is TOML"))
    }

    /// Returns the dates that `from`, `to` and the `window_days` up to `as_of` all include.
    fn compute_range(&self) -> Result<DateRange, IngestError> {
        let [mut from, mut to] =
            [self.from, self.to].map(|date| date.map(|date| encode_date(date.0)));
        if let Some(day_count) = self.window_days {
            let missing = IngestError::MissingOption { option: "window_days", required: "--as-of" };
            let last_date = encode_date(self.as_of.ok_or(missing)?.date);
            from = from.max(Some(last_date + 1 - i64::from(day_count.get())));
            to = Some(to.map_or(last_date, |to| to.min(last_date)));
        }
        Ok(DateRange { from, to })
    }
}

impl From<LoadMode> for vfq_store::LoadMode {
    fn from(mode: LoadMode) -> Self {
        match mode {
            LoadMode::Append => Self::Append,
            LoadMode::Upsert => Self::Upsert,
            LoadMode::Replace => Self::Replace,
            LoadMode::Delete => Self::Delete,
        }
    }
}

impl AsOf {
    /// Finds the first time in `name` that matches the strftime `pattern` and splits no number.
    fn find_in_name(name: &str, pattern: &str) -> Option<Self> {
        let splits_number = |(left, right): (&str, &str)| {
            left.ends_with(char::is_numeric) && right.starts_with(char::is_numeric)
        };
        let parse_at = |(start, _)| {
            let mut fields = Parsed::new();
            let items = StrftimeItems::new(pattern);
            let remainder = parse_and_remainder(&mut fields, &name[start..], items).ok()?;
            let end = name.len() - remainder.len();
            if splits_number(name.split_at(start))
                || splits_number(name.split_at(end))
                || lacks_digits(&name[start..end], pattern)
            {
                return None;
            }
            if fields.timestamp().is_none() {
                // Each call has no effect if the name has that field.
                _ = (fields.set_day(1), fields.set_minute(0));
                _ = fields.hour_mod_12().is_none().then(|| fields.set_hour(0));
            }
            let offset_seconds = fields.offset().unwrap_or(0);
            let time = fields.to_naive_datetime_with_offset(offset_seconds).ok()?;
            Some(Self::from_local_time(time, offset_seconds))
        };
        // `%Y` also matches fewer than four digits.
        name.char_indices().filter_map(parse_at).find(|time| time.timestamp_us >= 0)
    }

    fn from_local_time(time: NaiveDateTime, offset_seconds: i32) -> Self {
        let timestamp_us =
            time.and_utc().timestamp_micros() - 1_000_000 * i64::from(offset_seconds);
        Self { timestamp_us, date: time.date() }
    }
}

impl FromStr for AsOf {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        let parse_time = || {
            let pieces = Pieces::parse(text).ok()?;
            let time = DateTime::from_parts(pieces.date(), pieces.time().unwrap_or_default());
            let offset_seconds = pieces.to_numeric_offset().map_or(0, |offset| offset.seconds());
            let elapsed =
                time.duration_since(jiff::tz::Offset::UTC.to_datetime(Timestamp::UNIX_EPOCH));
            let time =
                chrono::DateTime::from_timestamp_micros(elapsed.as_micros().try_into().ok()?)?;
            Some(Self::from_local_time(time.naive_utc(), offset_seconds))
        };
        let expected = "a date or time since 1970, such as 2025-03-31 or 2025-03-31T02:00:00Z";
        parse_time().filter(|time| time.timestamp_us >= 0).ok_or(OptionError { expected })
    }
}

impl FromStr for IsoDate {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        let date = text.parse().ok().filter(|_| text.find('-') == Some(4));
        date.map(Self).ok_or(OptionError { expected: "a date such as 2025-03-31" })
    }
}

impl<'de> Deserialize<'de> for IsoDate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = toml::Value::deserialize(deserializer)?;
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        text.parse().map_err(D::Error::custom)
    }
}

impl From<IsoDate> for String {
    fn from(date: IsoDate) -> Self {
        date.0.to_string()
    }
}

impl FromStr for Condition {
    type Err = OptionError;

    /// An `=` in brackets belongs to a JSON path.
    fn from_str(text: &str) -> Result<Self, OptionError> {
        let is_outside_brackets =
            |&index: &usize| text[..index].rfind('[') <= text[..index].rfind(']');
        let error = || OptionError { expected: "COLUMN=TEXT or COLUMN!=TEXT" };
        let mut indexes = text.match_indices('=').map(|(index, _)| index);
        let index = indexes.find(is_outside_brackets).ok_or_else(error)?;
        let (column, text) = (&text[..index], &text[index + 1..]);
        let is_negated = column.ends_with('!');
        let column = column.trim_end_matches('!').trim();
        if column.is_empty() || text.starts_with('=') {
            return Err(error());
        }
        Ok(Self { column: column.into(), is_negated, text: text.trim().into() })
    }
}

impl TryFrom<String> for Condition {
    type Error = OptionError;

    fn try_from(text: String) -> Result<Self, OptionError> {
        text.parse()
    }
}

impl From<Condition> for String {
    fn from(Condition { column, is_negated, text }: Condition) -> Self {
        format!("{column}{}{text}", if is_negated { "!=" } else { "=" })
    }
}
