//! The kinds of timestamp in a file's columns. Hashes show whether two timestamps are equal only if
//! their kinds are comparable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use crate::fingerprint::has_nonzero_digit;
use crate::reading::ValueOptions;

// Profiles store these bits.
const LOCAL: u8 = 1;
const UTC: u8 = 1 << 1;
const OFFSET: u8 = 1 << 2;
/// An offset that may be a sequence number or the end of a range, and so is hashed as text.
const AMBIGUOUS_OFFSET: u8 = 1 << 3;
/// A mapped midnight with `Z` or an offset, which is hashed as its bare date.
const ZONED_MIDNIGHT: u8 = 1 << 4;
// Without a key, a mapped time that is not in ISO spelling is hashed as text.
const TEXT_WITH_MINUTES: u8 = 1 << 5;
const TEXT_WITH_SECONDS: u8 = 1 << 6;
/// Such a text with letters, as in `PM`, or without a colon.
const OTHER_TEXT: u8 = 1 << 7;
const TEXT_KINDS: u8 = TEXT_WITH_MINUTES | TEXT_WITH_SECONDS | OTHER_TEXT;

/// The kinds of timestamp in one column of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TimeSpelling {
    name_hash: u64,
    kinds: u8,
}

/// How the hashes of two files' timestamps can mislead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SpellingConflict {
    /// One instant can have two hashes.
    MissedMatch,
    /// Two instants can also have one hash.
    FalseMatch,
}

/// Collects the [`TimeSpelling`] of each column of one file. Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct SpellingCollector(Arc<Mutex<BTreeMap<u64, Arc<ColumnState>>>>);

/// What the fields of one column have had so far.
#[derive(Default)]
struct ColumnState {
    kinds: AtomicU8,
    /// Whether a mapped date is hashed by value and written with the time 00:00.
    has_midnight: AtomicBool,
}

/// Adds the fields of one column to a [`SpellingCollector`].
#[derive(Clone)]
pub(crate) struct SpellingRecorder {
    state: Arc<ColumnState>,
    /// Whether the column's type has local times, although their text ends with `Z`.
    pub has_local_type: bool,
}

impl TimeSpelling {
    /// Whether the column has a mapped time that is hashed as text.
    pub fn has_text_time(&self) -> bool {
        self.kinds & TEXT_KINDS != 0
    }

    /// Whether this column has times in UTC either here or in `others`, and no kind on the other side.
    pub fn has_unpaired_utc_time(self, others: &BTreeSet<Self>) -> bool {
        let other = others.iter().find(|other| other.name_hash == self.name_hash);
        let other_kinds = other.map_or(0, |other| other.kinds);
        self.kinds.min(other_kinds) == 0 && (self.kinds | other_kinds) & UTC != 0
    }

    /// Compares columns of two files, which were read with `options`.
    pub fn find_conflict(
        self,
        other: Self,
        options: [&ValueOptions; 2],
    ) -> Option<SpellingConflict> {
        let (kinds, shared_kinds) = (self.kinds | other.kinds, self.kinds & other.kinds);
        let has_kinds = |mask: u8| kinds & mask == mask;
        if self.name_hash != other.name_hash {
            return None;
        }
        let can_miss_match = if kinds & TEXT_KINDS != 0 {
            (kinds ^ shared_kinds) & TEXT_KINDS != 0
                || options[0].has_other_date_spelling(options[1])
        } else if shared_kinds & !ZONED_MIDNIGHT != 0 {
            false
        } else if has_kinds(LOCAL) && options.into_iter().any(ValueOptions::has_local_zone) {
            return Some(SpellingConflict::FalseMatch);
        } else {
            has_kinds(AMBIGUOUS_OFFSET) || has_kinds(ZONED_MIDNIGHT | UTC | OFFSET)
        };
        can_miss_match.then_some(SpellingConflict::MissedMatch)
    }
}

impl SpellingCollector {
    pub fn create_recorder(&self, name_hash: u64) -> SpellingRecorder {
        let mut columns = self.0.lock().expect("no thread panics with the lock");
        SpellingRecorder {
            state: columns.entry(name_hash).or_default().clone(),
            has_local_type: false,
        }
    }

    /// Returns the columns that have a timestamp so far.
    pub fn list_spellings(&self) -> BTreeSet<TimeSpelling> {
        self.select_columns(|state| state.kinds.load(Ordering::Relaxed) != 0)
    }

    /// Returns the mapped dates that have a written midnight so far, even if they have no kind.
    pub fn list_midnight_columns(&self) -> BTreeSet<TimeSpelling> {
        self.select_columns(|state| state.has_midnight.load(Ordering::Relaxed))
    }

    fn select_columns(&self, predicate: impl Fn(&ColumnState) -> bool) -> BTreeSet<TimeSpelling> {
        let columns = self.0.lock().expect("no thread panics with the lock");
        let columns = columns.iter().filter(|(_, state)| predicate(state));
        let spellings = columns.map(|(&name_hash, state)| TimeSpelling {
            name_hash,
            kinds: state.kinds.load(Ordering::Relaxed),
        });
        spellings.collect()
    }
}

impl SpellingRecorder {
    /// Adds `field` if it is an ISO timestamp. `is_by_value` is false if it is hashed as text.
    #[inline]
    pub fn add_text(&self, field: &[u8], is_by_value: bool) {
        if has_iso_date(field)
            && let Some((kind, is_midnight)) = self.classify_time(field)
        {
            self.add_kinds(match (is_by_value, kind) {
                (true, LOCAL | UTC) if is_midnight => 0,
                (true, _) => kind,
                (false, LOCAL) => 0,
                (false, _) => AMBIGUOUS_OFFSET,
            });
        }
    }

    /// Adds the `field` of a mapped date that has a time of day and is hashed as text.
    pub fn add_date_text(&self, field: &[u8]) {
        if has_iso_time(field) || !has_nonzero_digit(field) {
            return self.add_text(field, false);
        }
        let kind = match memchr::memchr_iter(b':', field).count() {
            0 => OTHER_TEXT,
            1 => TEXT_WITH_MINUTES,
            _ => TEXT_WITH_SECONDS,
        };
        let has_letters = field.iter().any(u8::is_ascii_alphabetic);
        self.add_kinds(if has_letters { kind | OTHER_TEXT } else { kind });
    }

    /// Adds the `field` of a mapped date that is hashed by value, as a bare date if `is_bare_date`.
    pub fn add_date_value(&self, field: &[u8], is_bare_date: bool) {
        let time = self.classify_time(field);
        if matches!(time, Some((_, true))) && !self.state.has_midnight.load(Ordering::Relaxed) {
            self.state.has_midnight.store(true, Ordering::Relaxed);
        }
        self.add_kinds(match time {
            Some((kind @ (UTC | OFFSET), _)) if is_bare_date => kind | ZONED_MIDNIGHT,
            Some((kind, _)) if !is_bare_date => kind,
            _ => 0,
        });
    }

    /// Adds a mapped date in the key whose offset is hashed as text.
    pub fn add_ambiguous_offset(&self) {
        self.add_kinds(AMBIGUOUS_OFFSET);
    }

    /// Returns the kind of the time of day in `field`, and whether it is written as midnight.
    fn classify_time(&self, field: &[u8]) -> Option<(u8, bool)> {
        let text = &field[memchr::memchr(b':', field)?.checked_sub(2)?..];
        let (time, offset) = text.split_at(memchr::memchr2(b'+', b'-', text).unwrap_or(text.len()));
        let kind = match text {
            _ if self.has_local_type => LOCAL,
            _ if has_nonzero_digit(offset) => OFFSET,
            [.., b'Z'] | [.., b'U', b'T', b'C'] | [.., b'G', b'M', b'T'] => UTC,
            _ if offset.is_empty() => LOCAL,
            _ => UTC,
        };
        Some((kind, !has_nonzero_digit(time)))
    }

    fn add_kinds(&self, kinds: u8) {
        // A write for every field would move the cache line between threads.
        if kinds & !self.state.kinds.load(Ordering::Relaxed) != 0 {
            self.state.kinds.fetch_or(kinds, Ordering::Relaxed);
        }
    }
}

/// Whether `field` has an ISO date, followed by a time with a colon.
pub(crate) fn has_iso_time(field: &[u8]) -> bool {
    has_iso_date(field) && matches!(field["2024-12-31T".len()..], [_, b':', ..] | [_, _, b':', ..])
}

fn has_iso_date(field: &[u8]) -> bool {
    matches!(field, [_, _, _, _, b'-', _, _, b'-', _, _, b' ' | b'T', ..])
}
