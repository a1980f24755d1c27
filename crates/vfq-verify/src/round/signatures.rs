//! Verifies the signatures of many owners at once, and finds the invalid ones.

use std::sync::{Arc, OnceLock};

use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{DecompressedKey, PublicKey, Signature, SignatureBatch};
use vfq_core::state::{OwnerRecord, RegistryState};

/// The claim that the enrolled key of `owner` signed `digest`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SignatureCheck {
    /// The owner.
    pub owner: OwnerId,
    /// The digest of the signed structure.
    pub digest: Hash,
    /// The signature.
    pub signature: Signature,
}

/// The enrolled key of each owner, decompressed at its first use. Clones share their content.
#[derive(Debug, Clone, Default)]
pub struct KeyTable(Arc<Vec<(PublicKey, OnceLock<DecompressedKey>)>>);

impl KeyTable {
    /// Adopts the keys of `state`, and returns a clone. Unchanged keys stay decompressed.
    pub fn update(&mut self, state: &RegistryState) -> Self {
        state.owners().for_each(|record| self.adopt_key(record));
        self.clone()
    }

    /// Adopts the key of `record`, whose owner is in the table or directly follows its last one.
    pub(crate) fn adopt_key(&mut self, record: &OwnerRecord) {
        let (index, key) = (record.id().index(), record.enrollment.body.public_key);
        if index == self.0.len() {
            Arc::make_mut(&mut self.0).push((key, OnceLock::new()));
        } else if self.0[index].0 != key {
            Arc::make_mut(&mut self.0)[index] = (key, OnceLock::new());
        }
    }

    /// Returns whether each of `checks` is valid.
    pub fn verify_signatures(&self, checks: &[SignatureCheck]) -> Vec<bool> {
        let mut validity_flags = vec![true; checks.len()];
        if !self.is_batch_valid(checks) {
            self.find_invalid(checks, &mut validity_flags);
        }
        validity_flags
    }

    /// Bisects `checks`, of which at least one is invalid. One such check costs at most two batches.
    fn find_invalid(&self, checks: &[SignatureCheck], validity_flags: &mut [bool]) {
        if let [is_valid] = validity_flags {
            *is_valid = false;
            return;
        }
        let (left, right) = checks.split_at(checks.len() / 2);
        let (left_flags, right_flags) = validity_flags.split_at_mut(left.len());
        let is_left_valid = self.is_batch_valid(left);
        if !is_left_valid {
            self.find_invalid(left, left_flags);
        }
        if is_left_valid || !self.is_batch_valid(right) {
            self.find_invalid(right, right_flags);
        }
    }

    fn is_batch_valid(&self, checks: &[SignatureCheck]) -> bool {
        // A loop of its own overlaps the cache misses.
        let keys: Option<Vec<_>> =
            checks.iter().map(|check| self.get_key(check.owner).copied()).collect();
        let Some(keys) = keys else { return false };
        let mut batch = SignatureBatch::with_capacity(checks.len());
        for (SignatureCheck { digest, signature, .. }, key) in checks.iter().zip(&keys) {
            batch.add_digest(digest, signature, key);
        }
        batch.verify().is_ok()
    }

    fn get_key(&self, owner: OwnerId) -> Option<&DecompressedKey> {
        let (key, decompressed) = self.0.get(owner.index())?;
        Some(decompressed.get_or_init(|| DecompressedKey::new(*key)))
    }
}
