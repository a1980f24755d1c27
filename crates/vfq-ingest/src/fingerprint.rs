//! Keyed hashes of source rows and of their declared keys.
//!
//! They are pseudorandom functions, so they reveal nothing without the owner's secret. Each covers a
//! record's key or its date, so none links a patient's records of different days.
//! Owners store these hashes, so the functions must never change.

use std::collections::BTreeSet;
use std::hash::Hasher;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use siphasher::sip::{SipHasher13, SipHasher24};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_rows::RowBatch;

use crate::error::Position;
use crate::mapping::normalize_name;
use crate::number::is_scientific_integer;
use crate::row_hash::hash_rows;
use crate::value::is_null_marker;

/// In a fingerprint of release 0.1.0, the bits that depend only on the identifiers and the values.
pub(crate) const IDENTIFIER_MASK: u64 = (1 << 48) - 1;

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
    /// The hash of each row's key. Empty unless a key is declared.
    pub key_hashes: Vec<u64>,
    /// The hash that release 0.1.0 computed from the same columns as `key_hashes`.
    pub identifier_hashes: Vec<u64>,
}

/// Sums of unkeyed field hashes, so the order of the columns does not matter. They are never stored.
#[derive(Clone, Copy, Default)]
pub(crate) struct FieldSums {
    /// The fields that the row's values do not determine.
    pub unmapped: u64,
    /// Those among them that belong to the key.
    key: u64,
    /// All fields of the key, as release 0.1.0 hashed them.
    identifiers: u64,
    /// Whether a field of the key is not NULL.
    pub has_key: bool,
    /// Whether a field of the key is like `1.23457E+11`.
    pub has_rounded_key: bool,
}

/// Hashes the fields of one column.
#[derive(Clone, Copy)]
pub(crate) struct FieldHasher {
    name_hash: u64,
    pub column_use: ColumnUse,
    pub is_key: bool,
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

impl FingerprintKey {
    /// Adds the hashes of `sums` to `rows`. The key, if one is declared, includes `key_attributes`.
    pub(crate) fn fingerprint_rows(
        &self,
        rows: RowBatch,
        positions: Vec<Position>,
        sums: &[FieldSums],
        key_attributes: Option<&BTreeSet<AttributeId>>,
    ) -> SourceBatch {
        let (fingerprints, field_hashes) = (vec![0; rows.row_count], vec![0; rows.row_count]);
        let mut batch =
            SourceBatch { rows, positions, fingerprints, field_hashes, ..SourceBatch::default() };
        if sums.iter().any(|sums| sums.unmapped != 0) {
            let hash_with_values = |attributes| {
                let hashes = sums.par_iter().zip(hash_rows(&batch.rows, &attributes));
                let hashes = hashes.map(|(sums, value_hash)| match sums.unmapped {
                    0 => 0,
                    sum => self.hash_words([value_hash, sum]),
                });
                hashes.collect()
            };
            batch.fingerprints = hash_with_values(batch.rows.columns.keys().copied().collect());
            batch.field_hashes = hash_with_values([SERVICE_DATE].into());
        }
        if let Some(attributes) = key_attributes {
            (batch.key_hashes, batch.identifier_hashes) =
                (sums.par_iter().zip(hash_rows(&batch.rows, attributes)))
                    .map(|(sums, value_hash)| {
                        let key_hash = self.hash_words([value_hash, sums.key]);
                        (key_hash, self.hash_words([0, sums.identifiers]))
                    })
                    .unzip();
        }
        batch
    }

    /// Returns the bits under [`IDENTIFIER_MASK`] of a fingerprint of release 0.1.0.
    pub(crate) fn compute_identifier_bits(&self, value_hash: u64, identifier_hash: u64) -> u64 {
        self.hash_words([value_hash, identifier_hash]) & IDENTIFIER_MASK
    }

    fn hash_words(&self, words: [u64; 2]) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(words.map(u64::to_le_bytes).as_flattened());
        hasher.finish()
    }
}

impl FieldHasher {
    pub fn new(column_name: &str, column_use: ColumnUse, is_key: bool) -> Self {
        Self { name_hash: hash_names([column_name]), column_use, is_key }
    }

    /// Adds `field` to `sums`. An empty field hashes like a missing one.
    #[inline]
    pub fn add_field(self, sums: &mut FieldSums, field: &[u8]) {
        let is_unmapped = match self.column_use {
            ColumnUse::Unmapped => true,
            ColumnUse::Date => field.contains(&b':'),
            ColumnUse::Mapped => false,
        };
        if field.is_empty() || !is_unmapped && !self.is_key {
            return;
        }
        let hash = self.hash_field(field);
        sums.unmapped = sums.unmapped.wrapping_add(hash * u64::from(is_unmapped));
        sums.identifiers = sums.identifiers.wrapping_add(hash * u64::from(self.is_key));
        if self.is_key
            && let key @ [_, ..] = normalize_key(field.trim_ascii())
            && !is_null_marker(key)
        {
            let hash = if key.len() == field.len() { hash } else { self.hash_field(key) };
            sums.key = sums.key.wrapping_add(hash * u64::from(is_unmapped));
            sums.has_key = true;
            sums.has_rounded_key |= is_scientific_integer(key);
        }
    }

    /// Leading zeros are ignored, since spreadsheets and typed formats remove them.
    #[inline]
    fn hash_field(self, field: &[u8]) -> u64 {
        let start = field.iter().position(|&byte| byte != b'0').unwrap_or(field.len() - 1);
        SipHasher13::new_with_keys(self.name_hash, 0).hash(&field[start..])
    }
}

/// Hashes a set of column names apart from case and word separators.
pub(crate) fn hash_names(names: impl IntoIterator<Item = impl AsRef<str>>) -> u64 {
    let names = names.into_iter().map(|name| String::from_iter(normalize_name(name.as_ref())));
    names.map(|name| SipHasher13::new().hash(name.as_bytes())).fold(0, u64::wrapping_add)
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
