//! The end of a log: all that a registry needs to continue it.

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_replica::SealedReplica;
use vfq_verify::{Trust, VerifiedCheckpoint, verify_sealed_state};

use crate::archive::ArchiveHead;
use crate::node::verification::VerificationError;
use crate::state_machine::{SealedLog, compute_sealed_digest};

/// The state at a signed checkpoint, with the incomplete last blocks of the archive.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Encoding", into = "Encoding")]
pub struct SignedSnapshot {
    /// The checkpoint and its state.
    pub sealed: SealedReplica,
    pub(crate) head: ArchiveHead,
}

#[derive(Serialize, Deserialize)]
struct Encoding(vfq_replica::Replica, ArchiveHead, vfq_core::sync::SealedCheckpoint);

impl SignedSnapshot {
    /// Returns the checkpoint.
    pub fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.sealed.checkpoint.signed
    }

    /// Verifies that a quorum has signed the state and the Merkle tree.
    pub fn verify(&self, trust: &Trust) -> Result<VerifiedCheckpoint, VerificationError> {
        let verified = verify_sealed_state(trust, &self.sealed)?;
        trust.verify_root_signatures(&self.sealed.state)?;
        if !self.head.matches_checkpoint(verified.body()) {
            return Err(VerificationError::LogMismatch);
        }
        let sealed_digest = self.sealed.checkpoint.seal.nonce_roots.last();
        match compute_sealed_digest(&self.sealed.state) {
            Some(digest) if Some(&digest) != sealed_digest => {
                Err(VerificationError::AdmissionStateMismatch)
            }
            _ => Ok(verified),
        }
    }
}

impl From<&SealedLog> for SignedSnapshot {
    fn from(log: &SealedLog) -> Self {
        Self { sealed: log.sealed.clone(), head: log.archive.head.clone() }
    }
}

impl From<Encoding> for SignedSnapshot {
    fn from(Encoding(state, head, checkpoint): Encoding) -> Self {
        Self { sealed: SealedReplica { checkpoint, state }, head }
    }
}

impl From<SignedSnapshot> for Encoding {
    fn from(SignedSnapshot { sealed, head }: SignedSnapshot) -> Self {
        Self(sealed.state, head, sealed.checkpoint)
    }
}
