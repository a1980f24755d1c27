//! An owner root as evidence that needs no registry state.

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{Signable, Signed};
use vfq_core::root::OwnerRoot;
use vfq_core::state::{ChallengeStatusV1, OwnerRecord, PinSeal, RecordProof};
use vfq_core::sync::SealedCheckpoint;

use super::EvidenceError;
use crate::state::verify_sealed_checkpoint;
use crate::{Trust, VerifiedState};

/// An owner root with the proof that the registry admitted it.
///
/// A signature alone is no evidence, because an honest owner also signs roots that are rejected.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedRoot {
    /// The root: the record's current one, or the one that answered the record's challenge.
    pub signed: Signed<OwnerRoot>,
    /// The owner's record in the state that `checkpoint` seals, or in that of a pin.
    pub record_proof: RecordProof,
    /// The root of the catalog in that state.
    pub catalog_root: Hash,
    /// The checkpoint.
    pub checkpoint: SealedCheckpoint,
}

impl LoggedRoot {
    /// Proves the root of `owner` in `state`, or returns `None` if it has none.
    pub fn from_state(state: &VerifiedState, owner: OwnerId) -> Option<Self> {
        let record_proof = state.prove_owner(owner)?;
        Some(Self {
            signed: record_proof.record().root.clone()?,
            record_proof,
            catalog_root: state.catalog().root(),
            checkpoint: state.sealed().checkpoint.clone(),
        })
    }

    /// Verifies that the root was logged and that its owner signed it. Returns the owner's record.
    pub fn verify(&self, trust: &Trust) -> Result<&OwnerRecord, EvidenceError> {
        self.verify_with_pins(trust, std::iter::empty())
    }

    /// Like [`Self::verify`], but the record may also be in one of the verified `pins`.
    pub fn verify_with_pins(
        &self,
        trust: &Trust,
        pins: impl Iterator<Item = PinSeal>,
    ) -> Result<&OwnerRecord, EvidenceError> {
        verify_sealed_checkpoint(trust, &self.checkpoint)?;
        let (root, record, network) =
            (&self.signed.body, self.record_proof.record(), trust.network());
        let answered_challenge = record.challenges.as_v1().is_some_and(|challenge| {
            matches!(challenge.status, ChallengeStatusV1::Answered { root_digest, .. }
                if root_digest == root.compute_digest(network))
        });
        let state_root = self.record_proof.compute_state_root(&self.catalog_root, network);
        let mut roots = pins.map(|pin| pin.state_root).chain([self.checkpoint.seal.state_root]);
        if !roots.any(|root| state_root == Ok(root))
            || !(record.current_root() == Some(root) || answered_challenge)
            || record.commits_to_summary
                && !answered_challenge
                && record.root.as_ref() != Some(&self.signed)
        {
            return Err(EvidenceError::RootNotLogged(root.version));
        }
        let mut enrollments =
            record.root_enrollment.as_deref().into_iter().chain([&record.enrollment]);
        let is_signed = enrollments.any(|enrollment| {
            trust.is_signed_by_steward(enrollment, &self.checkpoint.signed.key_set.body)
                && self.signed.verify(network, &enrollment.body.public_key).is_ok()
        });
        is_signed.then_some(record).ok_or(EvidenceError::InvalidSignature(root.version))
    }
}
