//! Options that override what the reader would detect: the command-line flags, and the content of a
//! saved mapping.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use jiff::tz::TimeZone;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::IngestError;
use crate::time_zone::SiteZone;

/// How to read one data file. The default detects everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct IngestOptions {
    /// Read an attribute from a column. Without this, reads the columns named like attributes
    #[arg(long = "map", value_name = "ATTRIBUTE=COLUMN")]
    #[serde(rename = "columns", serialize_with = "serialize_settings")]
    #[serde(deserialize_with = "deserialize_settings")]
    pub mappings: Vec<Setting<String>>,
    /// A column of the key that identifies a record. A record is loaded once
    #[arg(long = "id-column", value_name = "COLUMN")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub id_columns: Vec<String>,
    /// The system or table that the file comes from. Only files of one source can repeat each other
    #[arg(long, value_name = "NAME")]
    pub source: Option<String>,
    /// Declare that no record of this --source was loaded without a source; by default a row that may be one is an error
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub independent_source: bool,
    /// What to do with rows that have stored values and no stored key; by default they are an error
    #[arg(long, value_name = "ACTION")]
    pub repeated_rows: Option<RepeatedRows>,
    /// What to do with stored records that have other values in the file; by default they are an error
    #[arg(long, value_name = "ACTION")]
    pub changed_rows: Option<ChangedRows>,
    /// Keep or skip the rows about which an error has asked, with the code that it printed
    #[arg(long, value_name = "CODE")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub uncertain_rows: Vec<String>,
    /// The field separator of a CSV file; by default it is detected
    #[arg(long, value_name = "CHAR")]
    pub delimiter: Option<Delimiter>,
    /// The meaning of quotes in a CSV file; by default a field that seems to enclose rows is an error
    #[arg(long, value_name = "MODE")]
    pub quotes: Option<Quotes>,
    /// Omit this many non-blank lines at the end of the file; 0 declares that it has no footer
    #[arg(long, value_name = "COUNT")]
    pub footer_lines: Option<u8>,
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
    /// While a file is read with an earlier load's options, those for a field that is then invalid.
    #[arg(skip)]
    #[serde(skip)]
    pub fallback_options: Option<Box<Self>>,
    /// While a file is compared with times in UTC, whether its times without an offset are in UTC too.
    #[arg(skip)]
    #[serde(skip)]
    pub assumes_utc: bool,
    /// While a file is compared with the loads of an earlier release, that release.
    #[arg(skip)]
    #[serde(skip)]
    pub earlier_release: Option<EarlierRelease>,
}

/// A release that recorded no options, and stored values which are now invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlierRelease {
    /// Release 0.1.0, which stored every date, and any text as a code.
    Legacy,
    /// The release with profiles of version 5, which stored epochs in announced dates, and ATC codes
    /// as diagnoses.
    SpelledKeys,
}

/// An option for one attribute. Parses from `ATTRIBUTE=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting<T> {
    /// The attribute's name, in any case.
    pub attribute: String,
    /// The option's value.
    pub value: T,
}

/// An entry of a value map. Parses from `TEXT=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replacement {
    /// The whole field, without surrounding spaces.
    pub text: String,
    /// The value, with a decimal point or as `YYYY-MM-DD`.
    pub value: String,
}

/// A field delimiter. Parses from one ASCII character, `\t` or `tab`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Delimiter(pub u8);

/// Defines enums whose variants have the same names in flags and in saved mappings. Profiles store
/// the indexes of variants, so their order must never change.
macro_rules! define_choices {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[derive(Serialize, Deserialize, clap::ValueEnum)]
        #[serde(rename_all = "kebab-case")]
        $item
    )*};
}

define_choices! {
    /// The treatment of rows that have the values of stored rows, where no key decides.
    pub enum RepeatedRows {
        /// They are repeats. An error if only some of them are identical in every column
        Skip,
        /// Only those that are identical in every column, mapped or not, are repeats
        SkipIdentical,
        /// They are repeats, whatever their unmapped columns hold
        SkipEqual,
        /// They are new records
        Keep,
    }

    /// The treatment of stored records that have other or additional values in a file.
    pub enum ChangedRows {
        /// Keep the stored values, and add only the new records
        Skip,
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
    /// Takes each option, and each attribute's settings, that `self` does not set from `defaults`.
    pub fn with_defaults(self, mut defaults: Self) -> Self {
        defaults.values.retain(|Setting { attribute, value }| {
            select_settings(&self.nulls, attribute).all(|text| text.trim() != value.text.trim())
        });
        Self {
            mappings: override_settings(defaults.mappings, self.mappings),
            id_columns: if self.id_columns.is_empty() {
                defaults.id_columns
            } else {
                self.id_columns
            },
            independent_source: self.independent_source
                || defaults.independent_source
                    && (self.source.is_none()
                        || defaults.source.is_none()
                        || self.source == defaults.source),
            source: self.source.or(defaults.source),
            repeated_rows: self.repeated_rows.or(defaults.repeated_rows),
            changed_rows: self.changed_rows.or(defaults.changed_rows),
            uncertain_rows: [defaults.uncertain_rows, self.uncertain_rows].concat(),
            delimiter: self.delimiter.or(defaults.delimiter),
            quotes: self.quotes.or(defaults.quotes),
            footer_lines: self.footer_lines.or(defaults.footer_lines),
            is_footer_saved: self.footer_lines.is_none() && defaults.footer_lines.is_some(),
            allow_record_as_footer: self.allow_record_as_footer || defaults.allow_record_as_footer,
            totals_rows: self.totals_rows.or(defaults.totals_rows),
            date_format: self
                .date_format
                .or(defaults.date_format.filter(|_| self.date_order.is_none())),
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
            fallback_options: self.fallback_options,
            assumes_utc: self.assumes_utc,
            earlier_release: self.earlier_release,
        }
    }

    pub(crate) fn find_time_zone(&self) -> Result<Option<SiteZone>, IngestError> {
        let find_zone = |name: &String| {
            TimeZone::get(name).map_err(|_| IngestError::UnknownTimeZone(name.clone()))
        };
        let zone = self.time_zone.as_ref().map(find_zone).transpose()?;
        Ok(zone.map(|zone| SiteZone { zone, assumes_utc: self.assumes_utc }))
    }

    /// Returns the declared source, or an empty text.
    pub fn get_source(&self) -> &str {
        self.source.as_deref().unwrap_or_default()
    }

    /// Returns the names of the attributes that any option mentions.
    pub(crate) fn list_attribute_names(&self) -> impl Iterator<Item = &String> {
        (self.mappings.iter().chain(&self.nulls).map(|setting| &setting.attribute))
            .chain(self.rounding.iter().map(|setting| &setting.attribute))
            .chain(self.values.iter().map(|setting| &setting.attribute))
            .chain(&self.required_attributes)
    }
}

/// Returns the values of those `settings` that apply to `attribute`.
pub(crate) fn select_settings<'a, T>(
    settings: &'a [Setting<T>],
    attribute: &str,
) -> impl Iterator<Item = &'a T> {
    let settings = settings.iter().filter(|entry| entry.attribute.eq_ignore_ascii_case(attribute));
    settings.map(|setting| &setting.value)
}

impl<T: FromStr<Err: std::error::Error + Send + Sync + 'static>> FromStr for Setting<T> {
    type Err = Box<dyn std::error::Error + Send + Sync>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (attribute, value) = (text.split_once('='))
            .map(|(attribute, value)| (attribute.trim(), value.trim()))
            .filter(|(attribute, value)| !attribute.is_empty() && !value.is_empty())
            .ok_or(OptionError { expected: "an attribute and a value, separated by =" })?;
        Ok(Self { attribute: attribute.into(), value: value.parse()? })
    }
}

impl FromStr for Replacement {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        (text.rsplit_once('='))
            .map(|(text, value)| Self { text: text.into(), value: value.into() })
            .ok_or(OptionError { expected: "ATTRIBUTE=TEXT=VALUE" })
    }
}

impl From<(String, String)> for Replacement {
    fn from((text, value): (String, String)) -> Self {
        Self { text, value }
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

fn override_settings<T>(mut defaults: Vec<Setting<T>>, own: Vec<Setting<T>>) -> Vec<Setting<T>> {
    defaults.retain(|default| select_settings(&own, &default.attribute).next().is_none());
    defaults.extend(own);
    defaults
}

fn serialize_settings<S: Serializer, T: Serialize>(
    settings: &[Setting<T>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(settings.iter().map(|setting| (&setting.attribute, &setting.value)))
}

fn serialize_nulls<S: Serializer>(
    settings: &[Setting<String>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    group_settings::<_, _, BTreeSet<_>>(settings, |text| text).serialize(serializer)
}

fn serialize_values<S: Serializer>(
    settings: &[Setting<Replacement>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    group_settings::<_, _, BTreeMap<_, _>>(settings, |entry| (&entry.text, entry.value.clone()))
        .serialize(serializer)
}

/// Collects the converted values of each attribute.
fn group_settings<'a, T, U, Group: FromIterator<U>>(
    settings: &'a [Setting<T>],
    convert: impl Fn(&'a T) -> U,
) -> BTreeMap<&'a str, Group> {
    let names = BTreeSet::from_iter(settings.iter().map(|setting| setting.attribute.as_str()));
    let collect_group = |name| (name, select_settings(settings, name).map(&convert).collect());
    names.into_iter().map(collect_group).collect()
}

fn deserialize_settings<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<Setting<T>>, D::Error> {
    let values = BTreeMap::<String, T>::deserialize(deserializer)?;
    Ok(values.into_iter().map(|(attribute, value)| Setting { attribute, value }).collect())
}

fn deserialize_groups<'de, D, Group, T>(deserializer: D) -> Result<Vec<Setting<T>>, D::Error>
where
    D: Deserializer<'de>,
    Group: Deserialize<'de> + IntoIterator<Item: Into<T>>,
{
    let groups = deserialize_settings::<D, Group>(deserializer)?.into_iter();
    let settings = groups.flat_map(|Setting { attribute, value: group }| {
        group
            .into_iter()
            .map(move |item| Setting { attribute: attribute.clone(), value: item.into() })
    });
    Ok(settings.collect())
}
