//! Ties every log entry of a file to one checkpoint, so that none comes from another fork.

use std::collections::BTreeMap;

use vfq_core::attestation::AttestationProofs;
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::merkle::{LogHasher, TreeHasher, verify_consistency, verify_inclusion};
use vfq_core::sync::PrefixProof;

use super::{LoggedError, SavedEntry};
use crate::{SyncError, Trust, VerifiedCheckpoint};

/// A checkpoint, and the roots of some prefixes of its log by size.
pub(super) struct VerifiedLog {
    pub checkpoint: VerifiedCheckpoint,
    roots: BTreeMap<u64, Hash>,
}

impl VerifiedLog {
    /// Verifies the checkpoint and the prefixes of `proofs`, whose log must extend that of `earlier`.
    pub fn verify(
        trust: &Trust,
        earlier: &VerifiedCheckpoint,
        AttestationProofs { checkpoint, prefixes, .. }: &AttestationProofs,
    ) -> Result<Self, LoggedError> {
        let checkpoint = VerifiedCheckpoint::verify(trust, checkpoint).map_err(SyncError::from)?;
        let mut roots = BTreeMap::new();
        for PrefixProof { size, root, proof } in prefixes {
            if *size <= roots.last_key_value().map_or(0, |(size, _)| *size)
                || !has_prefix(&checkpoint, *size, root, proof)
            {
                return Err(LoggedError::InvalidPrefix { size: *size });
            }
            roots.insert(*size, *root);
        }
        let prefix = prefixes.iter().find(|prefix| prefix.size == earlier.size());
        crate::state::verify_extension(earlier, &checkpoint, prefix)?;
        Ok(Self { checkpoint, roots })
    }

    /// Returns whether the log of `checkpoint` is one of the prefixes.
    pub fn has_prefix(&self, checkpoint: &SignedCheckpoint) -> bool {
        self.roots.get(&checkpoint.body.size) == Some(&checkpoint.body.root)
    }

    /// Verifies that one of the prefixes has `entry` at its index.
    pub fn verify_entry(&self, entry: &SavedEntry) -> Result<(), LoggedError> {
        let &SavedEntry { ref logged, index, tree_size, ref inclusion_proof, .. } = entry;
        let leaves = Entry::ResultBlocks(logged.clone().into()).to_leaves();
        match (leaves.as_slice(), self.roots.get(&tree_size)) {
            ([leaf], Some(root)) => {
                let leaf = LogHasher::hash_leaf(leaf);
                verify_inclusion::<LogHasher>(&leaf, index, tree_size, inclusion_proof, root).ok()
            }
            _ => None,
        }
        .ok_or(LoggedError::MissingEntry { index })
    }
}

/// Returns whether `proof` shows that the log of `checkpoint` starts with the tree of `size` and `root`.
pub(super) fn has_prefix(
    checkpoint: &VerifiedCheckpoint,
    size: u64,
    root: &Hash,
    proof: &[Hash],
) -> bool {
    verify_consistency::<LogHasher>(size, root, checkpoint.size(), &checkpoint.root(), proof)
        .is_ok()
}
