//! Verification of rounds and of on-demand results. `docs/rounds.md` is the specification.
//!
//! A [`VerifiedResult`] shows that an owner signed some cells for a scan at its root of the round's
//! checkpoint, and that the log holds no other cells of that owner for that scan in that round. It
//! does not show that the cells are true, which takes a row proof.

mod lane;
mod logged_result;
mod saved;
mod signatures;

use std::sync::Arc;

use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signable;
use vfq_core::merkle::MerkleError;
use vfq_core::round::old::RoundProof;
use vfq_core::round::{Lane, LogOrder, RoundId, RoundRequest};

pub use self::lane::{LaneVerifier, ReceivedResult, SignedResult, VerifiedResult};
pub use self::logged_result::LoggedResult;
pub use self::saved::SavedResults;
pub use self::signatures::{KeyTable, SignatureCheck};
use crate::{SyncError, Trust, VerifiedCheckpoint, VerifiedState};

/// The reason that a round or a result is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RoundError {
    #[error("the checkpoint does not include the entry at log index {0}")]
    MissingEntry(u64),
    #[error("the round does not list the request")]
    MissingRequest,
    #[error("the round does not hold scan {0} in this lane")]
    MissingScan(Hash),
    #[error("the result of owner {0} is missing or malformed")]
    MalformedResult(OwnerId),
    #[error("the result of owner {0} has an invalid signature")]
    InvalidSignature(OwnerId),
    #[error("the log entry belongs to another lane, or does not list these owners")]
    WrongEntry,
    #[error("the results differ from the logged ones: {0}")]
    NotLogged(#[from] MerkleError),
    #[error(transparent)]
    History(#[from] SyncError),
}

/// A round with the state at the checkpoint that closes it. Clones share their content.
#[derive(Debug, Clone)]
pub struct VerifiedRound {
    trust: Arc<Trust>,
    state: VerifiedState,
    proof: Arc<RoundProof>,
    order: LogOrder,
}

impl VerifiedRound {
    /// Verifies that the checkpoint of `state` closes the round of `proof`. Passing the same
    /// `order` for each round only saves time.
    pub fn verify(
        trust: &Trust,
        state: &VerifiedState,
        proof: RoundProof,
        order: &mut LogOrder,
    ) -> Result<Self, RoundError> {
        let entry = Entry::Round(proof.manifest.compute_digest());
        let RoundId(index) = RoundId::from_checkpoint_size(state.checkpoint().size());
        verify_entry(state.checkpoint(), &entry, index, &proof.entry_proof)?;
        *order = order.update(state);
        Ok(Self {
            trust: Arc::new(trust.clone()),
            state: state.clone(),
            proof: Arc::new(proof),
            order: order.clone(),
        })
    }

    /// Returns the round's identifier.
    pub fn id(&self) -> RoundId {
        RoundId::from_checkpoint_size(self.state.checkpoint().size())
    }

    /// Returns the state, which fixes each owner's root.
    pub fn state(&self) -> &VerifiedState {
        &self.state
    }

    /// Verifies that the round was closed after the nonce of `request` was generated.
    pub fn verify_request(&self, request: &RoundRequest) -> Result<(), RoundError> {
        let digest = request.compute_digest(self.state.network());
        self.proof
            .manifest
            .requests
            .contains(&digest)
            .then_some(())
            .ok_or(RoundError::MissingRequest)
    }

    /// Iterates over the digests of the scans, by lane and by position.
    pub fn list_scans(&self) -> impl Iterator<Item = Hash> {
        self.proof.manifest.lanes.iter().flatten().copied()
    }

    /// Returns the number of scans in `lane`.
    pub fn count_scans(&self, lane: Lane) -> usize {
        self.proof.manifest.lanes[lane.index()].len()
    }

    /// Returns the lane and the position of the scan with `digest`.
    pub fn find_scan(&self, digest: &Hash) -> Result<(Lane, u32), RoundError> {
        self.proof.manifest.find_scan(digest).ok_or(RoundError::MissingScan(*digest))
    }
}

fn verify_entry(
    checkpoint: &VerifiedCheckpoint,
    entry: &Entry,
    index: u64,
    proof: &[Hash],
) -> Result<(), RoundError> {
    match entry.to_leaves().as_slice() {
        [leaf] if checkpoint.verify_leaf(leaf, index, proof).is_ok() => Ok(()),
        _ => Err(RoundError::MissingEntry(index)),
    }
}
