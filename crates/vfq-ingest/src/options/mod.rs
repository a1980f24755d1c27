//! The options of a load: its command-line flags, and the content of a saved mapping.

mod declaration;
mod removed;
mod setting;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::path::Path;
use std::str::FromStr;

use jiff::tz::TimeZone;
use regex_lite::Regex;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use vfq_files::{FileError, read_toml};

pub use self::declaration::{AsOf, Condition, IsoDate};
use self::removed::{REMOVED_KEYS, RemovedFlags};
pub(crate) use self::setting::select_settings;
pub use self::setting::{Replacement, Setting};
use self::setting::{
    deserialize_groups, deserialize_list, deserialize_settings, override_settings, serialize_nulls,
    serialize_settings, serialize_values,
};
use crate::error::IngestError;

const LOAD_HEADING: &str = "What the file means";
const FORMAT_HEADING: &str = "How to read it";

/// What a data file means, and how to read it. The default appends, and detects the format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = FORMAT_HEADING)]
pub struct IngestOptions {
    /// What the file is; by default new records
    #[arg(long, help_heading = LOAD_HEADING)]
    pub mode: Option<LoadMode>,
    /// The system or table that the file comes from. A load changes only its own source
    #[arg(long, value_name = "NAME", help_heading = LOAD_HEADING)]
    pub source: Option<String>,
    /// A column of the key that identifies a record
    #[arg(long = "id-column", value_name = "COLUMN", help_heading = LOAD_HEADING)]
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_list")]
    pub id_columns: Vec<String>,
    /// With --mode delete: the file lists patients, whose rows are deleted in every source
    #[arg(long, help_heading = LOAD_HEADING)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub by_patient: bool,
    /// The file lists patients who have withdrawn their opt-outs, so that later loads store their rows
    #[arg(long, help_heading = LOAD_HEADING, conflicts_with_all = ["mode", "by_patient"])]
    #[serde(skip)]
    pub lift_opt_outs: bool,
    /// Patient identifiers that differ only in case are one person
    #[arg(long, help_heading = LOAD_HEADING)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub ignore_patient_case: bool,
    /// Patient identifiers that differ only in punctuation, such as 1-11 and 11-1, are different people
    #[arg(long, help_heading = LOAD_HEADING)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_similar_patients: bool,
    /// A key can have several rows, such as the lines of a claim, which change together
    #[arg(long, help_heading = LOAD_HEADING)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub multirow_keys: bool,
    /// Up to two columns of integers or ISO timestamps. A key's greatest version wins
    #[arg(long = "version-column", value_name = "COLUMN", help_heading = LOAD_HEADING)]
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_list")]
    pub version_columns: Vec<String>,
    /// Whether a `delete` has `version_columns` from the mapping of another mode, so its files may lack them.
    #[arg(skip)]
    #[serde(skip)]
    pub has_optional_versions: bool,
    /// Do not store a row with COLUMN=TEXT or COLUMN!=TEXT, and delete its key
    #[arg(long, value_name = "CONDITION", help_heading = LOAD_HEADING)]
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_list")]
    pub delete_if: Vec<Condition>,
    /// The first service_date that the file covers. A row outside the range is an error
    #[arg(long, value_name = "DATE", help_heading = LOAD_HEADING)]
    pub from: Option<IsoDate>,
    /// The last service_date that the file covers
    #[arg(long, value_name = "DATE", help_heading = LOAD_HEADING)]
    pub to: Option<IsoDate>,
    /// The file covers this many days, the last of which is that of --as-of
    #[arg(long, value_name = "COUNT", help_heading = LOAD_HEADING)]
    pub window_days: Option<NonZeroU16>,
    /// The time of the extract, such as 2025-03-31 or 2025-03-31T02:00:00Z
    #[arg(long, value_name = "TIME", help_heading = LOAD_HEADING)]
    #[serde(skip)]
    pub as_of: Option<AsOf>,
    /// Take --as-of from the name of the file or directory, as with fills_%Y%m%d
    #[arg(long, value_name = "STRFTIME", help_heading = LOAD_HEADING)]
    pub as_of_pattern: Option<String>,
    /// The exporter's row count, including deletions. Any other count is an error
    #[arg(long, value_name = "COUNT", help_heading = LOAD_HEADING)]
    #[serde(skip)]
    pub expect_rows: Option<u64>,
    /// The share of its range that a load may lose without a confirmation.
    #[arg(skip)]
    pub max_lost_share: Option<f64>,
    /// The share of the added rows that may equal remaining rows without a confirmation.
    #[arg(skip)]
    pub max_equal_share: Option<f64>,
    /// Read an attribute from a column. Without this, reads the columns named like attributes
    #[arg(long = "map", value_name = "ATTRIBUTE=COLUMN")]
    #[serde(rename = "columns", serialize_with = "serialize_settings")]
    #[serde(deserialize_with = "deserialize_settings")]
    pub mappings: Vec<Setting<String>>,
    /// The field separator of a CSV file; by default it is detected
    #[arg(long, value_name = "CHAR")]
    pub delimiter: Option<Delimiter>,
    /// The meaning of quotes in a CSV file; by default a field that seems to enclose rows is an error
    #[arg(long, value_name = "MODE")]
    pub quotes: Option<Quotes>,
    /// Omit this many non-blank lines at the end of the file; 0 declares that it has no footer
    #[arg(long, value_name = "COUNT")]
    pub footer_lines: Option<u8>,
    /// Omit the lines at the end of the file that match this regular expression, such as ^TRL
    #[arg(long, value_name = "REGEX")]
    pub footer_pattern: Option<String>,
    /// Whether `footer_lines` comes from a saved mapping, and so is not about this file.
    #[arg(skip)]
    #[serde(skip)]
    pub is_footer_saved: bool,
    /// Whether a saved `footer_lines` may omit a line that looks like a record.
    #[arg(skip)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_record_as_footer: bool,
    /// What to do with rows that may be totals; by default they are an error
    #[arg(long, value_name = "ACTION")]
    pub totals_rows: Option<TotalsRows>,
    /// The spelling of dates, such as %d/%m/%Y; by default any unambiguous one
    #[arg(long, value_name = "STRFTIME")]
    pub date_format: Option<String>,
    /// Read numbers in date columns as days since this date: 1960-01-01 for SAS, 1899-12-30 for Excel
    #[arg(long, value_name = "DATE")]
    pub date_epoch: Option<IsoDate>,
    /// The order of day and month, for dates in which it is ambiguous
    #[arg(long, value_name = "ORDER")]
    pub date_order: Option<DateOrder>,
    /// The zone that decides the date of timestamps that name a zone, such as America/Chicago
    #[arg(long, value_name = "NAME")]
    pub time_zone: Option<String>,
    /// The zone of Parquet's INT96 timestamps; by default UTC if Spark wrote them
    #[arg(long, value_name = "ZONE")]
    pub int96_zone: Option<Int96Zone>,
    /// What to do with dates such as 1900-01-01 and 9999-12-31; by default they are an error
    #[arg(long, value_name = "ACTION")]
    pub sentinel_dates: Option<SentinelDates>,
    /// The decimal separator, for numbers in which it is ambiguous
    #[arg(long, value_name = "SEPARATOR")]
    pub decimal_separator: Option<DecimalSeparator>,
    /// Whether `decimal_separator` comes from a saved mapping, and so is not about this file.
    #[arg(skip)]
    #[serde(skip)]
    pub is_separator_saved: bool,
    /// Round an attribute's surplus decimal places: half-up, half-even or down
    #[arg(long = "round", value_name = "ATTRIBUTE=MODE")]
    #[serde(skip_serializing_if = "Vec::is_empty", serialize_with = "serialize_settings")]
    #[serde(deserialize_with = "deserialize_settings")]
    pub rounding: Vec<Setting<Rounding>>,
    /// Store a text in an attribute's column as NULL
    #[arg(long = "null", value_name = "ATTRIBUTE=TEXT")]
    #[serde(skip_serializing_if = "Vec::is_empty", serialize_with = "serialize_nulls")]
    #[serde(deserialize_with = "deserialize_groups::<_, Vec<String>, _>")]
    pub nulls: Vec<Setting<String>>,
    /// Store a text in an attribute's column as a value, as in sex=8532=F
    #[arg(long = "value", value_name = "ATTRIBUTE=TEXT=VALUE")]
    #[serde(skip_serializing_if = "Vec::is_empty", serialize_with = "serialize_values")]
    #[serde(deserialize_with = "deserialize_groups::<_, BTreeMap<String, String>, _>")]
    pub values: Vec<Setting<Replacement>>,
    /// Whether a watched file is complete even if it ends without a line break.
    #[arg(skip)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_unterminated_line: bool,
    /// Without `mappings`, the attributes for which a file must have a column.
    #[arg(skip)]
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub required_attributes: BTreeSet<String>,
    #[command(flatten)]
    #[serde(skip)]
    #[doc(hidden)]
    pub removed_flags: RemovedFlags,
}

/// A field delimiter. Parses from one ASCII character, `\t` or `tab`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Delimiter(pub u8);

/// Defines enums whose variants have the same names in flags and in saved mappings.
macro_rules! define_choices {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[derive(Serialize, Deserialize, clap::ValueEnum)]
        #[serde(rename_all = "kebab-case")]
        $item
    )*};
}

define_choices! {
    /// What a file is.
    pub enum LoadMode {
        /// New records. With a key, unchanged records are skipped and changed ones refused
        Append,
        /// The latest state of some keys
        Upsert,
        /// Every record in the range. Stored rows that it lacks are retracted
        Replace,
        /// A list of keys to delete
        Delete,
    }

    /// The meaning of `"` in a CSV file.
    pub enum Quotes {
        /// A quoted field can hold any lines
        Multiline,
        /// Quotes are ordinary characters, and every line is a row
        Literal,
    }

    /// The treatment of rows that may be totals.
    pub enum TotalsRows {
        /// Omit every row that has a label such as Total or Subtotal
        Skip,
        /// Load every row as data
        Keep,
    }

    /// The order of day and month before a year.
    pub enum DateOrder {
        /// 12/31/2024
        MonthFirst,
        /// 31/12/2024
        DayFirst,
    }

    /// The treatment of dates that programs write instead of a missing one.
    pub enum SentinelDates {
        /// Store them as NULL
        Null,
        /// They are real dates
        Keep,
    }

    /// The zone of timestamps that do not state one.
    pub enum Int96Zone {
        /// They are converted to --time-zone
        Utc,
        /// They are local times already
        Local,
    }

    /// The character between the integer and the fraction.
    pub enum DecimalSeparator {
        /// 1,234.5
        #[value(alias = ".")]
        Point,
        /// 1.234,5
        #[value(alias = ",")]
        Comma,
    }

    /// The treatment of decimal places that an attribute cannot hold.
    pub enum Rounding {
        /// To the nearest value, and a half away from zero
        HalfUp,
        /// To the nearest value, and a half to the even digit
        HalfEven,
        /// Toward zero
        Down,
    }
}

/// An option's text does not have the expected form.
#[derive(Debug, thiserror::Error)]
#[error("expected {expected}")]
pub struct OptionError {
    expected: &'static str,
}

impl IngestOptions {
    /// Reads the saved mapping at `path`.
    pub fn read_mapping(path: &Path) -> Result<Self, FileError> {
        let keys: BTreeMap<String, IgnoredAny> = read_toml(path)?;
        match REMOVED_KEYS.iter().find(|(key, _)| keys.contains_key(*key)) {
            Some((key, message)) => Err(FileError::invalid(path, format!("{key}: {message}"))),
            None => read_toml(path),
        }
    }

    /// Takes each option, and each attribute's settings, that `self` does not set from `defaults`.
    pub fn with_defaults(self, mut defaults: Self) -> Self {
        defaults.values.retain(|Setting { attribute, value }| {
            select_settings(&self.nulls, attribute).all(|text| text.trim() != value.text.trim())
        });
        // A list of patients has only their column, and no range.
        if (self.by_patient || self.lift_opt_outs) && !defaults.by_patient {
            (defaults.id_columns, defaults.version_columns, defaults.delete_if) =
                Default::default();
            (defaults.from, defaults.to, defaults.window_days, defaults.source) =
                Default::default();
            (defaults.multirow_keys, defaults.required_attributes) = Default::default();
        }
        // A backfill states its own range.
        if self.from.is_some() || self.to.is_some() {
            defaults.window_days = None;
        }
        if self.footer_lines.is_some() || self.footer_pattern.is_some() {
            (defaults.footer_lines, defaults.footer_pattern) = (None, None);
        }
        Self {
            mode: self.mode.or(defaults.mode),
            source: self.source.or(defaults.source),
            id_columns: override_list(defaults.id_columns, self.id_columns),
            by_patient: self.by_patient || defaults.by_patient,
            lift_opt_outs: self.lift_opt_outs,
            ignore_patient_case: self.ignore_patient_case || defaults.ignore_patient_case,
            allow_similar_patients: self.allow_similar_patients || defaults.allow_similar_patients,
            has_optional_versions: self.mode == Some(LoadMode::Delete)
                && defaults.mode != self.mode
                && self.version_columns.is_empty()
                && !defaults.version_columns.is_empty(),
            multirow_keys: self.multirow_keys || defaults.multirow_keys,
            version_columns: override_list(defaults.version_columns, self.version_columns),
            delete_if: override_list(defaults.delete_if, self.delete_if),
            from: self.from.or(defaults.from),
            to: self.to.or(defaults.to),
            window_days: self.window_days.or(defaults.window_days),
            as_of: self.as_of.or(defaults.as_of),
            as_of_pattern: self.as_of_pattern.or(defaults.as_of_pattern),
            expect_rows: self.expect_rows.or(defaults.expect_rows),
            max_lost_share: self.max_lost_share.or(defaults.max_lost_share),
            max_equal_share: self.max_equal_share.or(defaults.max_equal_share),
            mappings: override_settings(defaults.mappings, self.mappings),
            delimiter: self.delimiter.or(defaults.delimiter),
            quotes: self.quotes.or(defaults.quotes),
            footer_lines: self.footer_lines.or(defaults.footer_lines),
            footer_pattern: self.footer_pattern.or(defaults.footer_pattern),
            is_footer_saved: self.footer_lines.is_none() && defaults.footer_lines.is_some(),
            allow_record_as_footer: self.allow_record_as_footer || defaults.allow_record_as_footer,
            totals_rows: self.totals_rows.or(defaults.totals_rows),
            date_format: self
                .date_format
                .or(defaults.date_format.filter(|_| self.date_order.is_none())),
            date_epoch: self.date_epoch.or(defaults.date_epoch),
            date_order: self.date_order.or(defaults.date_order),
            time_zone: self.time_zone.or(defaults.time_zone),
            int96_zone: self.int96_zone.or(defaults.int96_zone),
            sentinel_dates: self.sentinel_dates.or(defaults.sentinel_dates),
            decimal_separator: self.decimal_separator.or(defaults.decimal_separator),
            is_separator_saved: self.decimal_separator.is_none()
                && defaults.decimal_separator.is_some(),
            rounding: override_settings(defaults.rounding, self.rounding),
            nulls: [defaults.nulls, self.nulls].concat(),
            values: [defaults.values, self.values].concat(),
            allow_unterminated_line: self.allow_unterminated_line
                || defaults.allow_unterminated_line,
            required_attributes: &defaults.required_attributes | &self.required_attributes,
            removed_flags: self.removed_flags,
        }
    }

    /// Returns the mapping to save for a load with these options, which has `inferred` further ones.
    pub fn with_inferred(mut self, inferred: Self) -> Self {
        if inferred.footer_pattern.is_some() && self.footer_pattern.is_none() {
            self.footer_lines = None;
        }
        self.with_defaults(inferred)
    }

    pub(crate) fn find_time_zone(&self) -> Result<Option<TimeZone>, IngestError> {
        let find_zone = |name: &String| {
            TimeZone::get(name).map_err(|_| IngestError::UnknownTimeZone(name.clone()))
        };
        self.time_zone.as_ref().map(find_zone).transpose()
    }

    pub(crate) fn compile_footer_pattern(&self) -> Result<Option<Regex>, IngestError> {
        let pattern = self.footer_pattern.as_deref().map(Regex::new).transpose();
        pattern.map_err(IngestError::InvalidFooterPattern)
    }

    /// Returns the names of the attributes that any option mentions.
    pub(crate) fn list_attribute_names(&self) -> impl Iterator<Item = &String> {
        (self.mappings.iter().chain(&self.nulls).map(|setting| &setting.attribute))
            .chain(self.rounding.iter().map(|setting| &setting.attribute))
            .chain(self.values.iter().map(|setting| &setting.attribute))
            .chain(&self.required_attributes)
    }
}

impl DecimalSeparator {
    /// Whether files with `delimiter` usually have the other separator.
    pub(crate) fn is_unusual_with(self, delimiter: Delimiter) -> bool {
        matches!((self, delimiter.0), (Self::Comma, b',') | (Self::Point, b';'))
    }
}

impl FromStr for Rounding {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        clap::ValueEnum::from_str(text, true)
            .map_err(|_| OptionError { expected: "half-up, half-even or down" })
    }
}

impl FromStr for Delimiter {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        match text.as_bytes() {
            b"\\t" | b"tab" => Ok(Self(b'\t')),
            &[byte] if !b"\"\r\n".contains(&byte) => Ok(Self(byte)),
            _ => Err(OptionError { expected: "tab or one ASCII character other than a quote" }),
        }
    }
}

impl TryFrom<String> for Delimiter {
    type Error = OptionError;

    fn try_from(text: String) -> Result<Self, OptionError> {
        text.parse()
    }
}

impl From<Delimiter> for String {
    fn from(delimiter: Delimiter) -> Self {
        char::from(delimiter.0).into()
    }
}

fn override_list<T>(defaults: Vec<T>, own: Vec<T>) -> Vec<T> {
    if own.is_empty() { defaults } else { own }
}
