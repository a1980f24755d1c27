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
    /// A keyed hash of each row's identifiers, or 0 if it has none. These would link a patient's
    /// records, so owners do not store them, and stored rows have no entry.
    pub identifier_hashes: Vec<u64>,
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
        let mut batch = SourceBatch {
            fingerprints: vec![0; rows.row_count],
            rows,
            identifier_hashes: Vec::new(),
        };
        if sums.iter().any(|sums| sums.all != 0) {
            let value_hashes =
                hash_rows(&batch.rows, &batch.rows.columns.keys().copied().collect());
            let hashes = sums.par_iter().zip(value_hashes).map(|(sums, value_hash)| match *sums {
                FieldSums { all: 0, .. } => (0, 0),
                FieldSums { all, identifiers: 0 } => (self.hash_words([value_hash, all]), 0),
                FieldSums { all, identifiers } => {
                    let identifier_hash = self.hash_words([0, identifiers]);
                    let row_bits = self.hash_words([value_hash, all]) & !IDENTIFIER_MASK;
                    (
                        row_bits | self.compute_identifier_bits(value_hash, identifier_hash),
                        identifier_hash,
                    )
                }
            });
            (batch.fingerprints, batch.identifier_hashes) = hashes.unzip();
        }
        batch
    }

    /// Returns the bits of a fingerprint under [`IDENTIFIER_MASK`], or 0 without an identifier.
    pub(crate) fn compute_identifier_bits(&self, value_hash: u64, identifier_hash: u64) -> u64 {
        match identifier_hash {
            0 => 0,
            _ => self.hash_words([value_hash, identifier_hash]) & IDENTIFIER_MASK,
        }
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
