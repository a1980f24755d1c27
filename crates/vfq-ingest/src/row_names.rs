//! Row names: the unnamed first columns of a text file, unless they hold row numbers.
//!
//! A name can identify a record, as `V17` does, or depend on its position, as `east.17` does. So it
//! changes a stored field hash only under [`SPELLING_MASK`], where a difference makes a row uncertain.
//! Owners store these hashes, so the functions must never change.

use siphasher::sip::SipHasher13;
use vfq_core::base_schema::SERVICE_DATE;
use vfq_rows::RowBatch;

use crate::fingerprint::{FieldSums, SPELLING_MASK};
use crate::row_hash::hash_rows;
use crate::{FingerprintKey, SourceBatch};

/// Hashes those `fields` of a row's unnamed first columns that are neither empty nor a row number.
pub fn hash_row_name<'a>(fields: impl Iterator<Item = &'a [u8]>) -> u64 {
    let names =
        fields.map(<[u8]>::trim_ascii).filter(|field| !field.iter().all(u8::is_ascii_digit));
    names.fold(0, |hash, name| SipHasher13::new_with_keys(hash, 0).hash(name))
}

impl FingerprintKey {
    /// Returns the [`SourceBatch::row_name_hashes`] of `rows`.
    pub(crate) fn hash_row_names(&self, rows: &RowBatch, sums: &[FieldSums]) -> Vec<u64> {
        if sums.iter().all(|sums| sums.row_name == 0) {
            return Vec::new();
        }
        let hash_name = |(sums, date_hash): (&FieldSums, u64)| match sums.row_name {
            0 => 0,
            name => (self.hash_words([date_hash, name]) & SPELLING_MASK).max(1),
        };
        sums.iter().zip(hash_rows(rows, &[SERVICE_DATE].into())).map(hash_name).collect()
    }
}

impl SourceBatch {
    /// Combines `hashes`, which has an entry for each row, with [`Self::row_name_hashes`].
    pub(crate) fn add_row_names(&self, hashes: &mut [u64]) {
        hashes.iter_mut().zip(&self.row_name_hashes).for_each(|(hash, name)| *hash ^= name);
    }
}
