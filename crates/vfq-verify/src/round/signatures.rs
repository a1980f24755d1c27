//! Verifies the signatures of many owners at once, and finds the invalid ones.

use std::sync::{Arc, OnceLock};

use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{DecompressedKey, PublicKey, Signature, SignatureBatch};
use vfq_core::state::RegistryState;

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
pub struct KeyTable(Arc<[(PublicKey, OnceLock<DecompressedKey>)]>);

impl KeyTable {
    /// Adopts the keys of `state`, and returns a clone. Unchanged keys stay decompressed.
    pub fn update(&mut self, state: &RegistryState) -> Self {
        let keys = state.owners().map(|record| record.enrollment.body.public_key);
        if !keys.clone().eq(self.0.iter().map(|(key, _)| *key)) {
            let reuse_key = |(index, key): (usize, PublicKey)| {
                let known = self.0.get(index).filter(|(known, _)| *known == key);
                known.cloned().unwrap_or((key, OnceLock::new()))
            };
            self.0 = keys.enumerate().map(reuse_key).collect();
        }
        self.clone()
    }

    /// Returns whether each of `checks` is valid.
    pub fn verify_signatures(&self, checks: &[SignatureCheck]) -> Vec<bool> {
        let mut verdicts = vec![true; checks.len()];
        if !self.is_batch_valid(checks) {
            self.find_invalid(checks, &mut verdicts);
        }
        verdicts
    }

    /// Bisects `checks`, of which at least one is invalid. One such check costs at most two batches.
    fn find_invalid(&self, checks: &[SignatureCheck], verdicts: &mut [bool]) {
        if let [verdict] = verdicts {
            *verdict = false;
            return;
        }
        let (left, right) = checks.split_at(checks.len() / 2);
        let (left_verdicts, right_verdicts) = verdicts.split_at_mut(left.len());
        let is_left_valid = self.is_batch_valid(left);
        if !is_left_valid {
            self.find_invalid(left, left_verdicts);
        }
        if is_left_valid || !self.is_batch_valid(right) {
            self.find_invalid(right, right_verdicts);
        }
    }

    fn is_batch_valid(&self, checks: &[SignatureCheck]) -> bool {
        let mut batch = SignatureBatch::new();
        for SignatureCheck { owner, digest, signature } in checks {
            let Some((key, point)) = self.0.get(owner.index()) else { return false };
            batch.add_digest(digest, signature, point.get_or_init(|| DecompressedKey::new(*key)));
        }
        batch.verify().is_ok()
    }
}
