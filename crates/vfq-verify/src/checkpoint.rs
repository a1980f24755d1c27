//! Verification of checkpoints and receipts.

use std::collections::BTreeSet;
use std::sync::Arc;

use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::entry::{Entry, Write};
use vfq_core::hash::Hash;
use vfq_core::keys::SignatureBatch;
use vfq_core::merkle::{LogHasher, MerkleError, TreeHasher, verify_inclusion};
use vfq_core::sync::{PrefixProof, Receipt};

use crate::results::RoundError;
use crate::{SyncError, Trust};

/// A checkpoint that a quorum of one steward-signed key set has signed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedCheckpoint(Arc<SignedCheckpoint>);

/// A write that a [`VerifiedCheckpoint`] includes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedReceipt {
    checkpoint: VerifiedCheckpoint,
    index: u64,
}

/// The reason that a checkpoint is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum CheckpointError {
    #[error("checkpoint has origin {actual:?}, expected {expected:?}")]
    WrongOrigin { expected: String, actual: String },
    #[error("checkpoint has a malformed key set")]
    MalformedKeySet,
    #[error("key set {sequence} is not valid at tree size {size}")]
    KeySetOutOfRange { sequence: u32, size: u64 },
    #[error("checkpoint has a signature with the unknown or repeated key_index {0}")]
    InvalidKeyIndex(u8),
    #[error("checkpoint has {signature_count} signatures, expected at least {threshold}")]
    TooFewSignatures { signature_count: usize, threshold: usize },
    #[error("checkpoint or its key set has an invalid signature")]
    InvalidSignature,
    #[error(
        "a replaced key of the steward signed the key set, and only {known_count} of the checkpoint's signers are in registry_keys"
    )]
    ReplacedSteward { known_count: u32 },
    #[error(
        "{replaced_count} of the checkpoint's signers are in replaced_registry_keys, and fewer than {threshold} are not"
    )]
    ReplacedNodes { replaced_count: usize, threshold: usize },
}

/// The reason that a receipt is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum ReceiptError {
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error("receipt has {proof_count} inclusion proofs for {leaf_count} leaves")]
    ProofCount { proof_count: usize, leaf_count: usize },
    #[error("receipt does not prove the write: {0}")]
    Inclusion(#[from] MerkleError),
}

impl VerifiedCheckpoint {
    /// Verifies the key set and every signature of `checkpoint`.
    pub fn verify(trust: &Trust, checkpoint: &SignedCheckpoint) -> Result<Self, CheckpointError> {
        let SignedCheckpoint { body, key_set, signatures } = checkpoint;
        let expected = key_set.body.epoch.build_origin(&trust.origin);
        if body.origin != expected {
            return Err(CheckpointError::WrongOrigin { expected, actual: body.origin.clone() });
        }
        if !key_set.body.is_valid() {
            return Err(CheckpointError::MalformedKeySet);
        }
        let (sequence, size) = (key_set.body.sequence, body.size);
        let end_index = trust.get_end_index(&key_set.body);
        if size <= key_set.body.first_index || end_index.is_some_and(|end_index| size > end_index) {
            return Err(CheckpointError::KeySetOutOfRange { sequence, size });
        }
        let threshold = key_set.body.quorum_size().max(trust.min_signatures);
        if signatures.len() < threshold {
            return Err(CheckpointError::TooFewSignatures {
                signature_count: signatures.len(),
                threshold,
            });
        }

        let mut batch = SignatureBatch::new();
        let (network, steward) = (trust.network(), &key_set.body.steward);
        if steward.rotations != trust.steward_rotations {
            steward
                .verify(network, &trust.steward_key)
                .map_err(|_| CheckpointError::InvalidSignature)?;
        }
        batch.add(key_set, network, steward.get_key(&trust.steward_key));
        let (mut known_count, mut replaced_count) = (0, 0);
        let (text, mut seen_indexes) = (body.to_text(), BTreeSet::new());
        for signature in signatures {
            let key = (key_set.body.keys.get(usize::from(signature.key_index)))
                .filter(|_| seen_indexes.insert(signature.key_index))
                .ok_or(CheckpointError::InvalidKeyIndex(signature.key_index))?;
            batch.add_bytes(text.as_bytes(), &signature.signature, &key.public_key);
            known_count += u32::from(trust.registry_keys.contains(&key.public_key));
            replaced_count += usize::from(trust.replaced_registry_keys.contains(&key.public_key));
        }
        if end_index.is_none() && signatures.len() - replaced_count < threshold {
            return Err(CheckpointError::ReplacedNodes { replaced_count, threshold });
        }
        if !trust.is_steward_current(&key_set.body)
            && known_count < trust.min_known_signatures.max(1)
        {
            return Err(CheckpointError::ReplacedSteward { known_count });
        }
        batch.verify().map_err(|_| CheckpointError::InvalidSignature)?;
        Ok(Self(Arc::new(checkpoint.clone())))
    }

    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.0.body.size
    }

    /// Returns the root of the log.
    pub fn root(&self) -> Hash {
        self.0.body.root
    }

    /// Returns the signed statement.
    pub fn body(&self) -> &Checkpoint {
        &self.0.body
    }

    /// Returns the checkpoint with its signatures.
    pub fn signed(&self) -> &SignedCheckpoint {
        &self.0
    }

    /// Verifies that the checkpoint has `entry`, which must fit one leaf, at `index`.
    pub fn verify_entry(
        &self,
        entry: &Entry,
        index: u64,
        proof: &[Hash],
    ) -> Result<(), RoundError> {
        match entry.to_leaves().as_slice() {
            [leaf] if self.verify_leaf(leaf, index, proof).is_ok() => Ok(()),
            _ => Err(RoundError::MissingEntry(index)),
        }
    }

    /// Verifies that `later` extends this checkpoint.
    pub fn verify_extension(
        &self,
        later: &Self,
        prefix_proof: &PrefixProof,
    ) -> Result<(), SyncError> {
        crate::state::verify_extension(self, later, Some(prefix_proof))
    }

    pub(crate) fn verify_leaf(
        &self,
        leaf: &[u8],
        index: u64,
        proof: &[Hash],
    ) -> Result<(), MerkleError> {
        verify_inclusion::<LogHasher>(
            &LogHasher::hash_leaf(leaf),
            index,
            self.size(),
            proof,
            &self.root(),
        )
    }
}

impl VerifiedReceipt {
    /// Returns the checkpoint that includes the write.
    pub fn checkpoint(&self) -> &VerifiedCheckpoint {
        &self.checkpoint
    }

    /// Returns the log index of the write.
    pub fn index(&self) -> u64 {
        self.index
    }
}

/// Verifies that the checkpoint in `receipt` is valid and includes `write`.
pub fn verify_receipt(
    trust: &Trust,
    write: &Write,
    receipt: &Receipt,
) -> Result<VerifiedReceipt, ReceiptError> {
    let checkpoint = VerifiedCheckpoint::verify(trust, &receipt.checkpoint)?;
    let leaves = write.to_leaves();
    if receipt.proofs.len() != leaves.len() {
        return Err(ReceiptError::ProofCount {
            proof_count: receipt.proofs.len(),
            leaf_count: leaves.len(),
        });
    }
    for (offset, (leaf, proof)) in (0..).zip(leaves.iter().zip(&receipt.proofs)) {
        checkpoint.verify_leaf(leaf, receipt.index.saturating_add(offset), proof)?;
    }
    Ok(VerifiedReceipt { checkpoint, index: receipt.index })
}
