//! What the store knows about the spelling of a patient identifier, besides its patient key.

use serde::{Deserialize, Serialize};
use vfq_core::schema::MAX_PATIENT_KEY;

/// Keyed hashes of an identifier that has letters or punctuation. A plain number needs none.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PatientSpelling {
    /// The patient key.
    pub key: i64,
    /// The hash of the *bare form*: the identifier without punctuation or the syntax of a reference.
    #[serde(with = "postcard::fixint::le")]
    pub bare_hash: u64,
    /// A hash that covers the case of the letters.
    #[serde(with = "postcard::fixint::le")]
    pub case_hash: u32,
}

impl PatientSpelling {
    /// Returns the patient key of an identifier with `hash`. Owners store it, so it must never change.
    pub fn compute_key(hash: u64) -> i64 {
        1 + (hash % MAX_PATIENT_KEY as u64) as i64
    }

    /// Returns the patient key of the bare form.
    pub fn get_bare_key(&self) -> i64 {
        Self::compute_key(self.bare_hash)
    }
}
