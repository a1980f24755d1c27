//! Keyed hashes of source rows and of their declared keys.
//!
//! They are pseudorandom functions, so they reveal nothing without the owner's secret. Each covers a
//! record's key or its date, so none links a patient's records of different days.
//! Owners store these hashes, so the functions must never change.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use siphasher::sip::{SipHasher13, SipHasher24};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

use crate::error::Position;
use crate::field::Field;
use crate::key_text::{
    PADDING_COUNT, SPELLING_COUNT, WHITESPACE_INDEX, canonicalize_content, canonicalize_text,
    canonicalize_time, count_shift_days, has_zone, is_unformatted_range, simplify_literal,
    visit_paddings, visit_spellings,
};
use crate::legacy_fingerprint::{LegacySums, is_identifier_name};
use crate::mapping::normalize_name;
use crate::notation::Notation;
use crate::number::is_scientific_integer;
use crate::row_hash::hash_rows;
use crate::time_spelling::{SpellingRecorder, has_iso_time};
use crate::time_zone::SiteZone;
use crate::value::is_null_marker;

/// In a fingerprint of release 0.1.0, the bits that depend only on the identifiers and the values.
pub(crate) const IDENTIFIER_MASK: u64 = (1 << 48) - 1;

/// The bits in which the field hashes of two rows differ if [`simplify_literal`] makes them equal.
pub(crate) const SPELLING_MASK: u64 = (1 << 16) - 1;

/// The number of a key's attributes that can be mapped later without losing the stored keys.
const MAX_LATE_ATTRIBUTE_COUNT: usize = 2;

/// The number of a key's dates that another time zone can shift without losing the stored keys.
pub(crate) const MAX_SHIFTED_DATE_COUNT: usize = 2;

/// The numbers of days by which another time zone can shift the date of a timestamp.
const DATE_SHIFTS: [i64; 4] = [0, -1, 1, 0];
/// The index in [`DATE_SHIFTS`] for the hash that a possible time range has without `--date-format`.
const UNFORMATTED_INDEX: usize = 3;

/// An owner's secret for fingerprints.
#[derive(Clone, Copy)]
pub struct FingerprintKey(pub [u8; 16]);

/// Consecutive rows of a data file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBatch {
    /// The converted values of the mapped columns.
    pub rows: RowBatch,
    /// The position of each row in the file.
    pub positions: Vec<Position>,
    /// A hash of each row's values and unmapped fields, or 0 if it has neither an unmapped field nor
    /// a time of day.
    pub fingerprints: Vec<u64>,
    /// Like `fingerprints`, but of the row's values these cover only its `service_date`.
    pub field_hashes: Vec<u64>,
    /// For each index below [`PADDING_COUNT`] that changes any row, what `field_hashes` would be with it.
    pub(crate) padded_field_hashes: BTreeMap<usize, Vec<u64>>,
    /// `fingerprints` and `field_hashes` in [`FingerprintVersion::V1`], unless they are the same.
    pub(crate) hashes_v1: Option<[Vec<u64>; 2]>,
    /// What `hashes_v1` would be if the file had canonical JSON and Parquet timestamps in
    /// microseconds, unless it has.
    pub(crate) respelled_hashes_v1: Option<[Vec<u64>; 2]>,
    /// The hash of each row's key. Empty unless a key is declared.
    pub key_hashes: Vec<u64>,
    /// The hashes with which earlier loads may have stored the keys: one entry for each result of
    /// [`KeyAttributes::list_subsets`], by value and by spelling. See [`Self::get_key_hashes`].
    pub(crate) earlier_key_hashes: Vec<[Vec<u64>; 2]>,
    /// For each of [`visit_spellings`] that any key has, the hashes by spelling of the keys in it.
    pub(crate) respelled_key_hashes: BTreeMap<usize, Vec<u64>>,
    /// For each [`KeyEncoding::shift_index`] that changes any key, its hashes by value and by spelling.
    pub(crate) shifted_key_hashes: BTreeMap<usize, [Vec<u64>; 2]>,
    /// The hash that release 0.1.0 computed from the same columns as `key_hashes`.
    pub identifier_hashes: Vec<u64>,
    /// The sums of each row as it is written and, if there are `respelled_hashes_v1`, as it is
    /// respelled for those. Empty if no row has a fingerprint.
    pub(crate) legacy_sums: Vec<Vec<LegacySums>>,
}

/// The part of a row's unmapped fields that its fingerprint covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FingerprintVersion {
    /// That of profiles up to version 5: JSON as it is written, and neither a time without a colon,
    /// a Parquet list nor the end of a long Parquet text.
    V1,
    /// The whole content of every field, with ISO timestamps and UUIDs by value.
    #[default]
    V2,
}

/// One way to hash a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KeyEncoding {
    /// Whether fields are hashed as they are written, which profiles of version 5 did.
    pub is_by_spelling: bool,
    /// The index of the mapped attributes in [`KeyAttributes::list_subsets`].
    pub subset_index: usize,
    /// The index in [`visit_spellings`] of a spelling that replaces the written one.
    pub spelling_index: Option<usize>,
    /// A digit for each date of the key, which is an index in [`DATE_SHIFTS`].
    pub shift_index: usize,
}

/// The attributes to which the columns of a key are mapped.
#[derive(Clone)]
pub(crate) struct KeyAttributes {
    pub mapped: BTreeSet<AttributeId>,
    /// The first [`MAX_SHIFTED_DATE_COUNT`] dates among `mapped`.
    pub dates: Vec<AttributeId>,
}

/// A timestamp of a key that names a zone, so that its date depends on `--time-zone`.
#[derive(Clone, Copy)]
struct ZonedDate {
    /// What the sum by value would gain with each of [`DATE_SHIFTS`].
    value_terms: [u64; DATE_SHIFTS.len()],
    /// Whether the sum by spelling covers the timestamp. If not, another date is another key.
    has_written_term: bool,
}

/// The sum of the parts of a key's fields that the row's values lack.
#[derive(Clone, Copy, Default)]
struct KeySum {
    sum: u64,
    /// What `sum` would gain if the column of each late attribute were unmapped.
    late_terms: [u64; MAX_LATE_ATTRIBUTE_COUNT],
}

/// Sums of unkeyed field hashes, so the order of the columns does not matter. They are never stored.
#[derive(Clone, Copy, Default)]
pub(crate) struct FieldSums {
    /// The fields that the row's values do not determine.
    pub unmapped: u64,
    /// The same in [`FingerprintVersion::V1`].
    unmapped_v1: u64,
    /// What `unmapped` would gain with [`simplify_literal`].
    literal_terms: u64,
    /// What `unmapped` would gain if the mapped times that it covers as text had each of
    /// [`visit_paddings`], and with [`WHITESPACE_INDEX`].
    padding_terms: [u64; PADDING_COUNT],
    /// What `literal_terms` would gain with [`WHITESPACE_INDEX`].
    whitespace_literal_terms: u64,
    /// The sum for [`SourceBatch::respelled_hashes_v1`].
    respelled_v1: u64,
    key_by_value: KeySum,
    key_by_spelling: KeySum,
    /// What `key_by_spelling` would gain if its fields were hashed in each of [`visit_spellings`].
    spelling_terms: [u64; SPELLING_COUNT],
    /// One entry for each date of [`KeyAttributes`].
    zoned_dates: [Option<ZonedDate>; MAX_SHIFTED_DATE_COUNT],
    /// All fields of the key, as release 0.1.0 hashed them.
    identifiers: u64,
    /// The terms of `unmapped_v1` and of `respelled_v1` for [`LegacySums::identifiers`].
    inferred_identifiers: [u64; 2],
    /// Whether a field of the key is not NULL.
    pub has_key: bool,
    /// Whether a field of the key is like `1.23457E+11`.
    pub has_rounded_key: bool,
    /// Whether the hash of the key depends on an undeclared order of day and month.
    pub has_ambiguous_key: bool,
}

/// Hashes the fields of one column.
#[derive(Clone)]
pub(crate) struct FieldHasher {
    name_hash: u64,
    pub column_use: ColumnUse,
    /// Whether the column is named like one of the key, so that hashes by spelling cover it.
    pub is_key: bool,
    /// Whether a declared date format has a time of day, which then needs no colon.
    pub has_time_format: bool,
    /// Whether the column is mapped to a date, even if `column_use` has been changed since.
    is_date: bool,
    /// Whether [`LegacySums::identifiers`] covers the column.
    is_inferred_identifier: bool,
    /// Whether the fields are the bytes of timestamps, which other formats have as text.
    pub has_binary_values: bool,
    /// The zone to which the timestamps of a mapped date are converted.
    pub zone: Option<SiteZone>,
    /// Present if the column belongs to the key.
    pub key_column: Option<KeyColumn>,
    /// Present if the column takes part in identifying a record.
    pub spelling_recorder: Option<SpellingRecorder>,
}

/// How a column of the key is mapped.
#[derive(Clone)]
pub(crate) struct KeyColumn {
    pub column_use: ColumnUse,
    pub date_format: Option<String>,
    /// The declared order of day and month.
    pub date_notation: Option<Notation>,
    /// The result of [`KeyAttributes::find_late_index`] for its attribute.
    pub late_index: Option<usize>,
    /// The index of its attribute among the dates of [`KeyAttributes`].
    pub date_index: Option<usize>,
}

/// The part of a column's fields that the rows' values lack.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ColumnUse {
    /// The whole field.
    Unmapped,
    /// Any time of day.
    Date,
    /// Only its spelling.
    Mapped,
}

impl SourceBatch {
    /// Returns the fingerprint of each row in `version`.
    pub(crate) fn get_fingerprints(&self, version: FingerprintVersion) -> &[u64] {
        match (version, &self.hashes_v1) {
            (FingerprintVersion::V1, Some([fingerprints, _])) => fingerprints,
            _ => &self.fingerprints,
        }
    }

    /// Returns the field hash of each row in `version`.
    pub(crate) fn get_field_hashes(&self, version: FingerprintVersion) -> &[u64] {
        match (version, &self.hashes_v1) {
            (FingerprintVersion::V1, Some([_, field_hashes])) => field_hashes,
            _ => &self.field_hashes,
        }
    }

    /// Returns the hash of each row's key in `encoding`.
    pub(crate) fn get_key_hashes(&self, encoding: KeyEncoding) -> &[u64] {
        if encoding == KeyEncoding::default() {
            return &self.key_hashes;
        }
        if encoding.shift_index > 0 {
            return match self.shifted_key_hashes.get(&encoding.shift_index) {
                Some(hashes) => &hashes[usize::from(encoding.is_by_spelling)],
                None => self.get_key_hashes(KeyEncoding { shift_index: 0, ..encoding }),
            };
        }
        let written =
            &self.earlier_key_hashes[encoding.subset_index][usize::from(encoding.is_by_spelling)];
        encoding
            .spelling_index
            .and_then(|index| self.respelled_key_hashes.get(&index))
            .unwrap_or(written)
    }

    /// Whether any key hashes differently by value and by spelling.
    pub(crate) fn has_noncanonical_key(&self) -> bool {
        self.earlier_key_hashes.iter().enumerate().any(|(subset_index, [_, by_spelling])| {
            self.get_key_hashes(KeyEncoding { subset_index, ..KeyEncoding::default() })
                != by_spelling
        })
    }
}

impl KeyAttributes {
    /// Returns the index of `id` among the newest attributes, which earlier loads may have lacked.
    pub fn find_late_index(&self, id: AttributeId) -> Option<usize> {
        self.mapped.iter().rev().take(MAX_LATE_ATTRIBUTE_COUNT).position(|&other| other == id)
    }

    /// Lists the attributes without those whose late index is a bit of the subset's index.
    pub fn list_subsets(&self) -> impl Iterator<Item = BTreeSet<AttributeId>> {
        (0..1 << self.mapped.len().min(MAX_LATE_ATTRIBUTE_COUNT)).map(|bits| {
            let is_included =
                |&id: &AttributeId| self.find_late_index(id).is_none_or(|bit| bits >> bit & 1 == 0);
            self.mapped.iter().copied().filter(is_included).collect()
        })
    }
}

impl KeySum {
    /// Adds the `term` of a field, which would be `unmapped_term` if its column were unmapped.
    fn add_term(&mut self, term: u64, unmapped_term: u64, late_index: Option<usize>) {
        self.sum = self.sum.wrapping_add(term);
        if let Some(index) = late_index {
            self.late_terms[index] = unmapped_term.wrapping_sub(term);
        }
    }

    fn compute_sum(&self, subset_index: usize) -> u64 {
        let bits = (0..MAX_LATE_ATTRIBUTE_COUNT).filter(|bit| subset_index >> bit & 1 == 1);
        bits.map(|bit| self.late_terms[bit]).fold(self.sum, u64::wrapping_add)
    }
}

impl FingerprintKey {
    /// Adds the hashes of `sums` to `rows`. The key, if one is declared, includes `key_attributes`.
    pub(crate) fn fingerprint_rows(
        &self,
        rows: RowBatch,
        positions: Vec<Position>,
        sums: &[FieldSums],
        key_attributes: Option<&KeyAttributes>,
    ) -> SourceBatch {
        let [fingerprints, field_hashes] =
            self.hash_contents(&rows, sums, |sums| sums.unmapped, |sums| sums.literal_terms);
        let padded_field_hashes = (0..PADDING_COUNT)
            .filter(|&index| sums.iter().any(|sums| sums.padding_terms[index] != 0))
            .map(|index| {
                let get_sum =
                    |sums: &FieldSums| sums.unmapped.wrapping_add(sums.padding_terms[index]);
                let get_literal_terms = |sums: &FieldSums| match index {
                    WHITESPACE_INDEX => {
                        sums.literal_terms.wrapping_add(sums.whitespace_literal_terms)
                    }
                    _ => sums.literal_terms,
                };
                let [_, field_hashes] = self.hash_contents(&rows, sums, get_sum, get_literal_terms);
                (index, field_hashes)
            })
            .collect();
        let differs_in_v1 =
            |sums: &FieldSums| sums.unmapped_v1 != sums.unmapped || sums.literal_terms != 0;
        let hashes_v1 = (sums.iter().any(differs_in_v1))
            .then(|| self.hash_fields(&rows, sums, |sums| sums.unmapped_v1));
        let respelled_hashes_v1 = (sums.iter().any(|sums| sums.respelled_v1 != sums.unmapped_v1))
            .then(|| self.hash_fields(&rows, sums, |sums| sums.respelled_v1));
        let mut batch = SourceBatch {
            rows,
            positions,
            fingerprints,
            field_hashes,
            padded_field_hashes,
            hashes_v1,
            respelled_hashes_v1,
            ..SourceBatch::default()
        };
        if sums.iter().any(|sums| sums.unmapped_v1 != 0) {
            for index in 0..=usize::from(batch.respelled_hashes_v1.is_some()) {
                let legacy_sums = sums.iter().map(|sums| LegacySums {
                    fields: [sums.unmapped_v1, sums.respelled_v1][index],
                    identifiers: sums.inferred_identifiers[index],
                });
                batch.legacy_sums.push(legacy_sums.collect());
            }
        }
        if let Some(attributes) = key_attributes {
            for (subset_index, subset) in attributes.list_subsets().enumerate() {
                let hash_key = |value_hash, key: KeySum| {
                    self.hash_words([value_hash, key.compute_sum(subset_index)])
                };
                let rows = sums.par_iter().zip(hash_rows(&batch.rows, &subset));
                let hashes = rows.map(|(sums, hash)| {
                    (hash_key(hash, sums.key_by_value), hash_key(hash, sums.key_by_spelling))
                });
                let (by_value, by_spelling) = hashes.unzip();
                batch.earlier_key_hashes.push([by_value, by_spelling]);
            }
            let value_hashes = hash_rows(&batch.rows, &attributes.mapped);
            for index in 0..SPELLING_COUNT {
                if sums.iter().any(|sums| sums.spelling_terms[index] != 0) {
                    let hashes = sums.par_iter().zip(&value_hashes).map(|(sums, &hash)| {
                        let sum = sums.key_by_spelling.sum.wrapping_add(sums.spelling_terms[index]);
                        self.hash_words([hash, sum])
                    });
                    batch.respelled_key_hashes.insert(index, hashes.collect());
                }
            }
            for index in 1..DATE_SHIFTS.len().pow(attributes.dates.len() as u32) {
                if let Some(hashes) = self.hash_shifted_keys(&batch.rows, sums, attributes, index) {
                    batch.shifted_key_hashes.insert(index, hashes);
                }
            }
            batch.key_hashes = std::mem::take(&mut batch.earlier_key_hashes[0][0]);
            batch.identifier_hashes =
                sums.par_iter().map(|sums| self.hash_words([0, sums.identifiers])).collect();
        }
        batch
    }

    /// Returns the bits under [`IDENTIFIER_MASK`] of a fingerprint of release 0.1.0.
    pub(crate) fn compute_identifier_bits(&self, value_hash: u64, identifier_hash: u64) -> u64 {
        self.hash_words([value_hash, identifier_hash]) & IDENTIFIER_MASK
    }

    /// Returns the hashes, by value and by spelling, that the keys would have if their zoned dates
    /// were shifted by `shift_index`. Returns `None` if that shifts a column which has no such date.
    fn hash_shifted_keys(
        &self,
        rows: &RowBatch,
        sums: &[FieldSums],
        attributes: &KeyAttributes,
        shift_index: usize,
    ) -> Option<[Vec<u64>; 2]> {
        let digits = attributes.dates.iter().enumerate().map(|(index, id)| {
            (index, id, shift_index / DATE_SHIFTS.len().pow(index as u32) % DATE_SHIFTS.len())
        });
        let digits = Vec::from_iter(digits.filter(|&(.., digit)| digit > 0));
        let is_zoned = |index: usize, digit: usize| {
            let mut dates = sums.iter().filter_map(|sums| sums.zoned_dates[index]);
            dates.any(|date| digit != UNFORMATTED_INDEX || date.value_terms[digit] != 0)
        };
        let hash_keys = |is_by_spelling: bool| {
            let mut rows = rows.clone();
            let mut key_sums = Vec::from_iter(sums.iter().map(|sums| match is_by_spelling {
                true => sums.key_by_spelling.sum,
                false => sums.key_by_value.sum,
            }));
            for &(index, id, digit) in &digits {
                let Some(Column::Integers(dates)) = rows.columns.get_mut(id) else { continue };
                for ((date, key_sum), sums) in dates.iter_mut().zip(&mut key_sums).zip(sums) {
                    if let Some(zoned) = sums.zoned_dates[index]
                        && *date != NULL_INTEGER
                        && (zoned.has_written_term || !is_by_spelling)
                    {
                        *date += DATE_SHIFTS[digit];
                        let term = if is_by_spelling { 0 } else { zoned.value_terms[digit] };
                        *key_sum = key_sum.wrapping_add(term);
                    }
                }
            }
            let keys = hash_rows(&rows, &attributes.mapped).into_par_iter().zip(key_sums);
            keys.map(|(value_hash, key_sum)| self.hash_words([value_hash, key_sum])).collect()
        };
        digits
            .iter()
            .all(|&(index, _, digit)| is_zoned(index, digit))
            .then(|| [false, true].map(hash_keys))
    }

    /// Like [`Self::hash_fields`], with the bits under [`SPELLING_MASK`] of [`FingerprintVersion::V2`].
    fn hash_contents(
        &self,
        rows: &RowBatch,
        sums: &[FieldSums],
        get_sum: impl Fn(&FieldSums) -> u64 + Sync,
        get_literal_terms: impl Fn(&FieldSums) -> u64 + Sync,
    ) -> [Vec<u64>; 2] {
        let [fingerprints, mut field_hashes] = self.hash_fields(rows, sums, &get_sum);
        if sums.iter().any(|sums| get_literal_terms(sums) != 0) {
            let rows = (&mut field_hashes, sums, hash_rows(rows, &[SERVICE_DATE].into()));
            let rows = rows.into_par_iter().filter(|(_, sums, _)| get_literal_terms(sums) != 0);
            rows.for_each(|(hash, sums, date_hash)| {
                let simplified_sum = get_sum(sums).wrapping_add(get_literal_terms(sums));
                *hash =
                    self.hash_words([date_hash, simplified_sum]) ^ (*hash & SPELLING_MASK).max(1);
            });
        }
        [fingerprints, field_hashes]
    }

    /// Returns the fingerprints and the field hashes of `rows`, with the sums that `get_sum` selects.
    fn hash_fields(
        &self,
        rows: &RowBatch,
        sums: &[FieldSums],
        get_sum: impl Fn(&FieldSums) -> u64 + Sync,
    ) -> [Vec<u64>; 2] {
        if sums.iter().all(|sums| get_sum(sums) == 0) {
            return [vec![0; rows.row_count], vec![0; rows.row_count]];
        }
        [rows.columns.keys().copied().collect(), [SERVICE_DATE].into()].map(|attributes| {
            let hashes = sums.par_iter().zip(hash_rows(rows, &attributes));
            let hashes = hashes.map(|(sums, value_hash)| match get_sum(sums) {
                0 => 0,
                sum => self.hash_words([value_hash, sum]),
            });
            hashes.collect()
        })
    }

    pub(crate) fn hash_words(&self, words: [u64; 2]) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(words.map(u64::to_le_bytes).as_flattened());
        hasher.finish()
    }
}

impl FieldHasher {
    pub fn new(column_name: &str, column_use: ColumnUse, is_key: bool) -> Self {
        let name_hash = hash_names([column_name]);
        Self {
            name_hash,
            column_use,
            is_key,
            has_time_format: false,
            is_date: column_use == ColumnUse::Date,
            is_inferred_identifier: column_use == ColumnUse::Unmapped
                && is_identifier_name(column_name),
            has_binary_values: false,
            zone: None,
            key_column: None,
            spelling_recorder: None,
        }
    }

    /// Adds a field to `sums`: `field` in [`FingerprintVersion::V1`], and otherwise `content`. If the
    /// column belongs to the key or `has_binary_values`, `decode_field` returns it as text, without
    /// the encoding of its file format. `respelled_field` replaces `field` in
    /// [`SourceBatch::respelled_hashes_v1`].
    #[inline]
    pub fn add_field<T: AsRef<[u8]>>(
        &self,
        sums: &mut FieldSums,
        field: &[u8],
        respelled_field: &[u8],
        content: &[u8],
        decode_field: impl Fn() -> T,
    ) {
        let earlier_sum = sums.key_by_spelling.sum;
        let term_v1 = self.add_written_field(sums, field);
        let is_timed_date = self.column_use == ColumnUse::Date && self.has_time_format;
        // A missing date has no time of day, whichever marker stands for it.
        let is_date = |text: &&[u8]| has_nonzero_digit(text);
        let content = match is_timed_date && !self.is_unmapped(content) {
            true => trim_key(content).filter(is_date).unwrap_or_default(),
            false => content,
        };
        let term = match term_v1 {
            1.. if content == field => term_v1,
            _ if content.is_empty() || !is_timed_date && !self.is_unmapped(content) => 0,
            _ => self.hash_field(content),
        };
        let respelled_term = match term_v1 {
            0 => 0,
            _ if respelled_field == field => term_v1,
            _ if respelled_field.is_empty() => 0,
            _ => self.hash_field(respelled_field),
        };
        sums.respelled_v1 = sums.respelled_v1.wrapping_add(respelled_term);
        if self.is_inferred_identifier {
            let [written, respelled] = sums.inferred_identifiers;
            sums.inferred_identifiers =
                [written.wrapping_add(term_v1), respelled.wrapping_add(respelled_term)];
        }
        if term != 0
            && !self.has_binary_values
            && let Some(literal) = simplify_literal(content)
        {
            let change = self.hash_field(&literal).wrapping_sub(term);
            sums.literal_terms = sums.literal_terms.wrapping_add(change);
        }
        let value_term = match term {
            0 => 0,
            _ if self.has_binary_values => self.hash_value(decode_field().as_ref(), None),
            _ => self.hash_value(content, Some(term)),
        };
        sums.unmapped = sums.unmapped.wrapping_add(value_term);
        if self.is_date && term != 0 && value_term == term && !has_iso_time(content) {
            visit_paddings(content, |index, text| {
                let sum = &mut sums.padding_terms[index];
                *sum = sum.wrapping_add(self.hash_field(text).wrapping_sub(term));
            });
        }
        if let Some(column) = &self.key_column {
            let written_term = sums.key_by_spelling.sum.wrapping_sub(earlier_sum);
            self.add_key_value(sums, column, decode_field().as_ref(), written_term);
        }
    }

    /// Records that another file format has `variant` for the unmapped field with `content`. CSV
    /// fields are hashed without the whitespace around them, and others with it.
    pub fn add_whitespace_variant(&self, sums: &mut FieldSums, content: &[u8], variant: &[u8]) {
        if self.column_use != ColumnUse::Unmapped || self.is_date {
            return;
        }
        let hash_text = |text: &[u8]| if text.is_empty() { 0 } else { self.hash_field(text) };
        let compute_change =
            |hash: &dyn Fn(&[u8]) -> u64| hash(variant).wrapping_sub(hash(content));
        let change = compute_change(&|text| hash_text(&canonicalize_content(text)));
        let sum = &mut sums.padding_terms[WHITESPACE_INDEX];
        *sum = sum.wrapping_add(change);
        let literal_change = compute_change(&|text| {
            simplify_literal(text)
                .map_or(0, |literal| hash_text(&literal).wrapping_sub(hash_text(text)))
        });
        sums.whitespace_literal_terms = sums.whitespace_literal_terms.wrapping_add(literal_change);
    }

    /// Hashes the canonical spelling of the non-empty `text`, whose own hash may be known.
    #[inline]
    fn hash_value(&self, text: &[u8], text_hash: Option<u64>) -> u64 {
        // A written midnight equals the bare `date`, which the row's values have unless the zone
        // shifts it.
        let is_midnight = |date: &[u8]| {
            !date.contains(&b':')
                && text.strip_prefix(date).is_some_and(|time| !has_nonzero_digit(time))
                && self.zone.as_ref().is_none_or(|zone| {
                    count_shift_days(&String::from_utf8_lossy(text), None, None, zone) == Some(0)
                })
        };
        let canonical = canonicalize_content(text);
        let is_by_value = matches!(canonical, Cow::Owned(_));
        let is_bare_date = self.is_date && is_by_value && is_midnight(&canonical);
        match self.spelling_recorder.as_ref().filter(|_| self.key_column.is_none()) {
            Some(recorder) if !self.is_date => recorder.add_text(text, is_by_value),
            Some(recorder) if is_by_value => recorder.add_date_value(text, is_bare_date),
            Some(recorder) => recorder.add_date_text(text),
            None => {}
        }
        match canonical {
            Cow::Borrowed(_) => text_hash.unwrap_or_else(|| self.hash_field(text)),
            Cow::Owned(_) if is_bare_date => 0,
            Cow::Owned(value) => self.hash_field(&value),
        }
    }

    /// Whether the rows' values lack a part of `field`, apart from a time without a colon.
    #[inline]
    fn is_unmapped(&self, field: &[u8]) -> bool {
        match self.column_use {
            ColumnUse::Unmapped => true,
            ColumnUse::Date => field.contains(&b':'),
            ColumnUse::Mapped => false,
        }
    }

    /// Adds `field` to `sums` as it is written, and returns its term in `unmapped_v1`. An empty field
    /// hashes like a missing one.
    #[inline]
    fn add_written_field(&self, sums: &mut FieldSums, field: &[u8]) -> u64 {
        let is_unmapped = self.is_unmapped(field);
        if field.is_empty() || !is_unmapped && !self.is_key {
            return 0;
        }
        let hash = self.hash_field(field);
        let term = hash * u64::from(is_unmapped);
        sums.unmapped_v1 = sums.unmapped_v1.wrapping_add(term);
        sums.identifiers = sums.identifiers.wrapping_add(hash * u64::from(self.is_key));
        if self.is_key
            && let Some(key) = trim_key(field)
        {
            let hash = if key.len() == field.len() { hash } else { self.hash_field(key) };
            let late_index = self.key_column.as_ref().and_then(|column| column.late_index);
            sums.key_by_spelling.add_term(hash * u64::from(is_unmapped), hash, late_index);
        }
        term
    }

    /// Adds the value of the decoded `field` to the key. Its spelling has added `written_term`.
    #[inline]
    fn add_key_value(
        &self,
        sums: &mut FieldSums,
        column: &KeyColumn,
        field: &[u8],
        written_term: u64,
    ) {
        let Some(key) = trim_key(field) else { return };
        let canonical = canonicalize_text(key);
        let text_hash = self.hash_field(&canonical);
        let term = match column.column_use {
            ColumnUse::Unmapped => text_hash,
            ColumnUse::Mapped => 0,
            ColumnUse::Date => {
                let (text, format) = (String::from_utf8_lossy(key), column.date_format.as_deref());
                let shift_days = (self.zone.as_ref()).map_or(Some(0), |zone| {
                    count_shift_days(&text, format, column.date_notation, zone)
                });
                sums.has_ambiguous_key |= shift_days.is_none();
                let hash_time = |date_shift: i64| {
                    let time =
                        canonicalize_time(&text, format, shift_days.unwrap_or(0) - date_shift);
                    if time.is_empty() { 0 } else { self.hash_field(time.as_bytes()) }
                };
                match column.date_index.filter(|_| has_zone(&text, format)) {
                    Some(index) => {
                        let [term, earlier, later] =
                            [0, 1, 2].map(|index| hash_time(DATE_SHIFTS[index]));
                        let mut terms = [term, earlier, later, term];
                        if is_unformatted_range(key) {
                            let time = canonicalize_time(&text, None, shift_days.unwrap_or(0));
                            terms[UNFORMATTED_INDEX] = self.hash_field(time.as_bytes());
                        }
                        sums.zoned_dates[index] = Some(ZonedDate {
                            value_terms: terms.map(|term| term.wrapping_sub(terms[0])),
                            has_written_term: written_term != 0,
                        });
                        terms[0]
                    }
                    None => hash_time(0),
                }
            }
        };
        sums.key_by_value.add_term(term, text_hash, column.late_index);
        match (&self.spelling_recorder, column.column_use) {
            (Some(recorder), ColumnUse::Date)
                if column.date_format.is_none() && is_unformatted_range(key) =>
            {
                recorder.add_ambiguous_offset()
            }
            (Some(recorder), ColumnUse::Date) => recorder.add_date_value(key, term == 0),
            (Some(recorder), ColumnUse::Unmapped) => {
                recorder.add_text(key, matches!(canonical, Cow::Owned(_)));
            }
            _ => {}
        }
        if column.column_use != ColumnUse::Mapped {
            let is_date = column.column_use == ColumnUse::Date;
            visit_spellings(
                key,
                is_date.then_some(column.date_format.as_deref()),
                |index, text| {
                    let sum = &mut sums.spelling_terms[index];
                    *sum = sum.wrapping_add(self.hash_field(text).wrapping_sub(written_term));
                },
            );
        }
        sums.has_key = true;
        sums.has_rounded_key |= is_scientific_integer(key) || is_rounded_float(field);
    }

    /// Leading zeros are ignored, since spreadsheets and typed formats remove them.
    #[inline]
    fn hash_field(&self, field: &[u8]) -> u64 {
        let start = field.iter().position(|&byte| byte != b'0').unwrap_or(field.len() - 1);
        SipHasher13::new_with_keys(self.name_hash, 0).hash(&field[start..])
    }
}

/// Hashes a set of column names apart from case and word separators.
pub(crate) fn hash_names(names: impl IntoIterator<Item = impl AsRef<str>>) -> u64 {
    let names = names.into_iter().map(|name| String::from_iter(normalize_name(name.as_ref())));
    names.map(|name| SipHasher13::new().hash(name.as_bytes())).fold(0, u64::wrapping_add)
}

pub(crate) fn has_nonzero_digit(text: &[u8]) -> bool {
    text.iter().any(|byte| matches!(byte, b'1'..=b'9'))
}

/// Returns the text of a key's `field`, unless it is NULL.
fn trim_key(field: &[u8]) -> Option<&[u8]> {
    Some(normalize_key(field.trim_ascii())).filter(|key| !key.is_empty() && !is_null_marker(key))
}

/// Whether `field` is like `202503010000000512.0`: an integer that was too long for its float.
fn is_rounded_float(field: &[u8]) -> bool {
    let parse_float = || str::from_utf8(field).ok()?.parse().ok().map(Field::Double);
    field.ends_with(b".0") && parse_float().is_some_and(|field| field.is_rounded_integer())
}

/// Removes what spreadsheets and data frames add to a key: `="703"` and `703.0` are `703`.
fn normalize_key(field: &[u8]) -> &[u8] {
    match field {
        [b'=', b'"', text @ .., b'"'] => text,
        [b'-' | b'0'..=b'9', digits @ .., b'.' | b',', b'0']
            if digits.iter().all(u8::is_ascii_digit) =>
        {
            &field[..field.len() - 2]
        }
        _ => field,
    }
}
