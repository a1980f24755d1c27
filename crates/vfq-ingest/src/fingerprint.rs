//! Keyed fingerprints of source rows, which tell apart records whose mapped values are equal.
//!
//! A fingerprint is a pseudorandom function of a row's unmapped fields and its values. So it
//! reveals nothing without the key, and does not link different records of one patient. Owners
//! store fingerprints, so the function must never change.

use std::hash::Hasher;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use siphasher::sip::{SipHasher13, SipHasher24};
use vfq_core::rows::RowBatch;

use crate::mapping::normalize_name;
use crate::row_hash::hash_rows;

/// The bits of a fingerprint that depend on no unmapped field other than the row's identifiers.
pub(crate) const IDENTIFIER_MASK: u64 = (1 << 48) - 1;

/// An owner's secret for fingerprints.
#[derive(Clone, Copy)]
pub struct FingerprintKey(pub [u8; 16]);

/// Consecutive rows of a data file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBatch {
    /// The converted values of the mapped columns.
    pub rows: RowBatch,
    /// The fingerprint of each row, or 0 if it has no unmapped column.
    pub fingerprints: Vec<u64>,
}

/// Sums of unkeyed field hashes, so the order of the columns does not matter. They are never stored.
#[derive(Clone, Copy, Default)]
pub(crate) struct FieldSums {
    pub all: u64,
    /// 0 if the row has no identifier.
    pub identifiers: u64,
}

/// Hashes the fields of one column.
#[derive(Clone, Copy)]
pub(crate) struct FieldHasher {
    name_hash: u64,
    pub column_use: ColumnUse,
}

/// The way in which a column enters fingerprints.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ColumnUse {
    Identifier,
    Unmapped,
    /// A mapped date, whose text counts only if it has a time of day, which its value lacks.
    Date,
}

impl FingerprintKey {
    /// Returns `rows` with the fingerprints of their `sums`.
    pub(crate) fn fingerprint_rows(&self, rows: RowBatch, sums: &[FieldSums]) -> SourceBatch {
        if sums.iter().all(|sums| sums.all == 0) {
            return SourceBatch { fingerprints: vec![0; rows.row_count], rows };
        }
        let value_hashes = hash_rows(&rows, &rows.columns.keys().copied().collect());
        let fingerprints = sums.par_iter().zip(value_hashes).map(|(sums, value_hash)| {
            let hash_sum = |sum| self.hash_words([value_hash, sum]);
            match *sums {
                FieldSums { all: 0, .. } => 0,
                FieldSums { all, identifiers: 0 } => hash_sum(all),
                FieldSums { all, identifiers } => {
                    hash_sum(all) & !IDENTIFIER_MASK | hash_sum(identifiers) & IDENTIFIER_MASK
                }
            }
        });
        SourceBatch { fingerprints: fingerprints.collect(), rows }
    }

    fn hash_words(&self, words: [u64; 2]) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(words.map(u64::to_le_bytes).as_flattened());
        hasher.finish()
    }
}

impl FieldHasher {
    pub fn new(column_name: &str, column_use: ColumnUse) -> Self {
        Self { name_hash: hash_name(column_name), column_use }
    }

    /// Adds `field` to `sums`. An empty field hashes like a missing one. Leading zeros are ignored,
    /// since spreadsheets and typed formats remove them.
    #[inline]
    pub fn add_field(self, sums: &mut FieldSums, field: &[u8]) {
        if field.is_empty() || self.column_use == ColumnUse::Date && !field.contains(&b':') {
            return;
        }
        let start = field.iter().position(|&byte| byte != b'0').unwrap_or(field.len() - 1);
        let hash = SipHasher13::new_with_keys(self.name_hash, 0).hash(&field[start..]);
        sums.all = sums.all.wrapping_add(hash);
        if self.column_use == ColumnUse::Identifier {
            sums.identifiers = sums.identifiers.wrapping_add(hash);
        }
    }
}

/// Hashes a column's name apart from case and word separators.
pub(crate) fn hash_name(name: &str) -> u64 {
    SipHasher13::new().hash(String::from_iter(normalize_name(name)).as_bytes())
}
