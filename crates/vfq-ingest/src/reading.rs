//! What a load records about how its file was read, because the identity of its rows depends on it.

use std::collections::BTreeSet;

use chrono::format::{Item, Numeric, StrftimeItems};
use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode;

use crate::time_spelling::{SpellingConflict, TimeSpelling};
use crate::time_zone::has_detached_zone;
use crate::{
    DateOrder, DecimalSeparator, IngestOptions, Int96Zone, Replacement, Rounding, SentinelDates,
    Setting,
};

/// Larger lists of `--null` and `--value` are not recorded, so that 1,024 profiles fit one response.
const MAX_REPLACEMENTS_SIZE_BYTES: usize = 64 << 10;

/// How one file was read. Profiles store this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub options: ValueOptions,
    pub time_spellings: BTreeSet<TimeSpelling>,
    /// Whether the last row lacks a line break, and so may be incomplete.
    pub has_unterminated_line: bool,
}

/// Those [`IngestOptions`] that decide the value of a field.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ValueOptions {
    time_zone: Option<String>,
    int96_zone: Option<Int96Zone>,
    date_format: Option<String>,
    date_order: Option<DateOrder>,
    sentinel_dates: Option<SentinelDates>,
    decimal_separator: Option<DecimalSeparator>,
    rounding: Vec<(String, Rounding)>,
    /// The attribute, text and value of each `--null` and `--value`, or `None` if they are too large.
    /// An empty value is NULL, and a later entry overrides an earlier one.
    replacements: Option<Vec<[String; 3]>>,
}

impl Reading {
    /// Whether any column has a mapped time that is hashed as text. `b899c76` did not record that.
    pub fn has_text_time(&self) -> bool {
        self.time_spellings.iter().any(TimeSpelling::has_text_time)
    }

    /// Returns the worst conflict with the `spellings` of a file that was read with `options`.
    pub fn find_conflict<'a>(
        &self,
        spellings: impl IntoIterator<Item = &'a TimeSpelling>,
        options: &ValueOptions,
    ) -> Option<SpellingConflict> {
        let find_conflict = |&other| {
            let mut spellings = self.time_spellings.iter();
            spellings.find_map(|own| own.find_conflict(other, [&self.options, options]))
        };
        spellings.into_iter().filter_map(find_conflict).max()
    }
}

impl ValueOptions {
    pub fn new(options: &IngestOptions) -> Self {
        let options = options.clone();
        let nulls =
            options.nulls.into_iter().map(|null| [null.attribute, null.value, String::new()]);
        let values = (options.values.into_iter())
            .map(|Setting { attribute, value }| [attribute, value.text, value.value]);
        Self {
            time_zone: options.time_zone,
            int96_zone: options.int96_zone,
            date_format: options.date_format,
            date_order: options.date_order,
            sentinel_dates: options.sentinel_dates,
            decimal_separator: options.decimal_separator,
            rounding: options
                .rounding
                .into_iter()
                .map(|mode| (mode.attribute, mode.value))
                .collect(),
            replacements: Some(Vec::from_iter(nulls.chain(values)))
                .filter(|entries| encode(entries).len() <= MAX_REPLACEMENTS_SIZE_BYTES),
        }
    }

    /// Takes from `defaults` the unset options without which a field that needs them is invalid.
    pub fn with_defaults(&self, defaults: &Self) -> Self {
        let is_unset = |(name, _): &&(String, _)| {
            !self.rounding.iter().any(|(other, _)| other.eq_ignore_ascii_case(name))
        };
        Self {
            int96_zone: self.int96_zone.or(defaults.int96_zone),
            date_order: self.date_order.or(defaults.date_order),
            sentinel_dates: self.sentinel_dates.or(defaults.sentinel_dates),
            decimal_separator: self.decimal_separator.or(defaults.decimal_separator),
            rounding: self
                .rounding
                .iter()
                .chain(defaults.rounding.iter().filter(is_unset))
                .cloned()
                .collect(),
            ..self.clone()
        }
    }

    /// Returns the options with which a load that recorded `self` would have read a file that has
    /// the `current` ones. Each entry applies only if the file is invalid with those before it.
    pub fn list_fallbacks(&self, current: &Self) -> Vec<Self> {
        let recorded = self.with_defaults(current);
        // Without a zone, a text in UTC has the date that a Parquet timestamp has in UTC.
        let time_zone = self.time_zone.clone().or(current.time_zone.as_ref().map(|_| "UTC".into()));
        let replacements = current.replacements.as_ref().zip(self.replacements.as_ref()).map(
            |(current, recorded)| {
                let added = current.iter().filter(|entry| !recorded.contains(entry));
                added.chain(recorded).cloned().collect()
            },
        );
        let mut fallbacks = vec![
            recorded.clone(),
            Self { replacements: replacements.clone(), ..recorded.clone() },
            Self { replacements, time_zone: time_zone.clone(), ..recorded },
            Self { time_zone: self.time_zone.clone(), ..current.clone() },
            Self { time_zone, ..current.clone() },
        ];
        fallbacks.dedup();
        fallbacks
    }

    /// Like [`Self::override_options`], but a field that is invalid with these has its `current`
    /// value. If only `current` has a zone, a later entry of [`Self::list_fallbacks`] applies instead.
    pub fn override_with_fallback(self, options: &IngestOptions, current: &Self) -> IngestOptions {
        let fallback_options = (self.time_zone.is_some() || current.time_zone.is_none())
            .then(|| current.clone().override_options(options.clone()).into());
        IngestOptions { fallback_options, ..self.override_options(options.clone()) }
    }

    /// Whether both have an order of day and month, and those differ.
    pub fn has_other_date_order(&self, other: &Self) -> bool {
        self.find_date_order().zip(other.find_date_order()).is_some_and(|(own, other)| own != other)
    }

    /// Whether the options show that two files spell their dates differently.
    pub fn has_other_date_spelling(&self, other: &Self) -> bool {
        let formats = self.date_format.as_ref().zip(other.date_format.as_ref());
        formats.is_some_and(|(own, other)| own != other) || self.has_other_date_order(other)
    }

    fn find_date_order(&self) -> Option<DateOrder> {
        let Some(format) = &self.date_format else { return self.date_order };
        StrftimeItems::new(format).find_map(|item| match item {
            Item::Numeric(Numeric::Day, _) => Some(DateOrder::DayFirst),
            Item::Numeric(Numeric::Month, _) => Some(DateOrder::MonthFirst),
            _ => None,
        })
    }

    /// Returns `options` with these in place of its own.
    pub fn override_options(self, mut options: IngestOptions) -> IngestOptions {
        if let Some(replacements) = self.replacements {
            let build_setting = |[attribute, text, value]: [String; 3]| Setting {
                attribute,
                value: Replacement { text, value },
            };
            (options.nulls, options.values) =
                (Vec::new(), replacements.into_iter().map(build_setting).collect());
        }
        IngestOptions {
            time_zone: self.time_zone,
            int96_zone: self.int96_zone,
            date_format: self.date_format,
            date_order: self.date_order,
            sentinel_dates: self.sentinel_dates,
            decimal_separator: self.decimal_separator,
            is_separator_saved: false,
            rounding: (self.rounding.into_iter())
                .map(|(attribute, value)| Setting { attribute, value })
                .collect(),
            ..options
        }
    }

    /// Returns what a load of an earlier release may have had, if the job has since gained its zone.
    pub fn without_time_zone(&self) -> Self {
        Self { time_zone: None, ..self.clone() }
    }

    /// Whether `b899c76` stored the written date with these options, because it missed the zone.
    pub fn has_detached_zone(&self) -> bool {
        self.has_local_zone() && self.date_format.as_deref().is_some_and(has_detached_zone)
    }

    /// Like [`Self::without_time_zone`], if the job has gained its `--null` entries.
    pub fn without_nulls(&self) -> Self {
        let mut options = self.clone();
        if let Some(entries) = &mut options.replacements {
            entries.retain(|[.., value]| !value.is_empty());
        }
        options
    }

    /// Whether a zone other than UTC is declared.
    pub fn has_local_zone(&self) -> bool {
        let is_utc =
            |name: &str| ["UTC", "Etc/UTC", "GMT"].iter().any(|utc| name.eq_ignore_ascii_case(utc));
        self.time_zone.as_deref().is_some_and(|name| !is_utc(name))
    }
}
