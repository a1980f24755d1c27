//! Evidence that the registry signed two histories.

use std::fmt;

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{SignedCheckpoint, VerifierKey};
use vfq_core::merkle::{LogHasher, MerkleError, verify_consistency};
use vfq_core::sync::PrefixProof;

use crate::{CheckpointError, Trust, VerifiedCheckpoint};

/// Two checkpoints of which the shorter is provably not a prefix of the longer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkEvidence {
    /// The checkpoint with the lower or equal size.
    pub shorter: SignedCheckpoint,
    /// The other checkpoint.
    pub longer: SignedCheckpoint,
    /// The root that `longer` has at the size of `shorter`.
    pub prefix_proof: PrefixProof,
}

/// The reason that two checkpoints are not shown to be consistent.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum ForkError {
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error("the consistency proof starts at tree size {actual}, expected {expected}")]
    WrongPrefixSize { expected: u64, actual: u64 },
    #[error("invalid consistency proof: {0}")]
    InvalidProof(#[from] MerkleError),
    #[error("the two checkpoints are consistent")]
    NoFork,
    #[error("the checkpoints are of the epochs {0:?}, which need not be consistent")]
    DifferentEpochs([u32; 2]),
}

impl ForkEvidence {
    /// Compares two checkpoints. Returns `None` if `prefix_proof` shows them to be consistent.
    ///
    /// An invalid proof is an error of whoever sent it, and says nothing about the registry.
    pub fn detect(
        shorter: &VerifiedCheckpoint,
        longer: &VerifiedCheckpoint,
        prefix_proof: &PrefixProof,
    ) -> Result<Option<Self>, ForkError> {
        let PrefixProof { size, root, proof } = prefix_proof;
        if *size != shorter.size() {
            return Err(ForkError::WrongPrefixSize { expected: shorter.size(), actual: *size });
        }
        verify_consistency::<LogHasher>(*size, root, longer.size(), &longer.root(), proof)?;
        Ok((*root != shorter.root()).then(|| Self {
            shorter: shorter.signed().clone(),
            longer: longer.signed().clone(),
            prefix_proof: prefix_proof.clone(),
        }))
    }

    /// Verifies the evidence, and returns the keys that signed both checkpoints.
    pub fn verify(&self, trust: &Trust) -> Result<Vec<&VerifierKey>, ForkError> {
        let shorter = VerifiedCheckpoint::verify(trust, &self.shorter)?;
        let longer = VerifiedCheckpoint::verify(trust, &self.longer)?;
        let epoch_numbers = [&self.shorter, &self.longer].map(SignedCheckpoint::epoch_number);
        if shorter.body().origin != longer.body().origin {
            return Err(ForkError::DifferentEpochs(epoch_numbers));
        }
        Self::detect(&shorter, &longer, &self.prefix_proof)?.ok_or(ForkError::NoFork)?;
        let signed_longer = |key: &&VerifierKey| {
            list_signers(&self.longer).any(|other| other.public_key == key.public_key)
        };
        Ok(list_signers(&self.shorter).filter(signed_longer).collect())
    }
}

impl fmt::Display for ForkEvidence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (shorter, longer) = (&self.shorter.body, &self.longer.body);
        write!(
            formatter,
            "the checkpoint of size {} with root {} is not a prefix of the one of size {} with root {}",
            shorter.size,
            shorter.format_root(),
            longer.size,
            longer.format_root()
        )
    }
}

fn list_signers(checkpoint: &SignedCheckpoint) -> impl Iterator<Item = &VerifierKey> {
    let keys = &checkpoint.key_set.body.keys;
    checkpoint.signatures.iter().filter_map(|signature| keys.get(usize::from(signature.key_index)))
}
