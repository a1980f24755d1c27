//! Recomputes the fingerprints that release 0.1.0 stored. These functions must never change.

use heck::ToSnakeCase;
use serde::{Deserialize, Serialize};

use crate::fingerprint::{FingerprintKey, IDENTIFIER_MASK};

/// The last word in the name of an identifier column.
const IDENTIFIER_WORDS: &str = "id identifier uuid guid key ref reference no nr num number mrn \
    patient patid patientid encounter encounterid claim claimid record recordid visit visitid";
/// A column with one of these words in its name is no identifier.
const EXCLUDED_WORDS: &str = "row batch export extract run job file load owner site clinic \
    pharmacy facility practice provider prescriber payer plan drug product concept type date";

/// The sums of unkeyed field hashes from which release 0.1.0 computed the fingerprint of one row,
/// if it had no `--id-column`. They are never stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LegacySums {
    /// Covers the unmapped fields and any time of day.
    pub fields: u64,
    /// Covers the unmapped columns that satisfy [`is_identifier_name`].
    pub identifiers: u64,
}

impl LegacySums {
    /// Returns the fingerprint of a row whose values, as they are stored, have `values_hash`.
    pub fn compute_fingerprint(self, key: FingerprintKey, values_hash: u64) -> u64 {
        let hash = if self.fields == 0 { 0 } else { key.hash_words([values_hash, self.fields]) };
        if self.identifiers == 0 {
            return hash;
        }
        let identifier_hash = key.hash_words([0, self.identifiers]);
        hash & !IDENTIFIER_MASK | key.compute_identifier_bits(values_hash, identifier_hash)
    }
}

/// Whether release 0.1.0 inferred that the unmapped column called `name` is an identifier.
pub(crate) fn is_identifier_name(name: &str) -> bool {
    let name = name.replace('#', " number").to_snake_case();
    let is_listed = |word: &str, list: &str| list.split(' ').any(|entry| entry == word);
    name.rsplit('_').take(1).any(|word| is_listed(word, IDENTIFIER_WORDS))
        && !name.split('_').any(|word| is_listed(word, EXCLUDED_WORDS))
}
