//! Verification of state updates.
//!
//! The registry quorum is trusted for one history and for which records are current. The records
//! themselves are checked by [`RecordVerifier`].

use std::borrow::Borrow;
use std::ops::Deref;
use std::sync::Arc;

use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::entry::Seal;
use vfq_core::hash::Hash;
use vfq_core::ids::{OwnerId, PinId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::{Blake3Hasher, compute_root_from_inclusion};
use vfq_core::root::OwnerRoot;
use vfq_core::state::{Catalog, DeltaError, OwnerState, Pin, RegistryState, StateDelta};
use vfq_core::sync::{Nonce, NonceProof, PrefixProof, SealedCheckpoint, SealedState, StateUpdate};

use crate::records::RecordVerifier;
use crate::row_proof::RootError;
use crate::{
    CheckpointError, ForkError, ForkEvidence, OwnerSummary, PinnedState, Trust, VerifiedCheckpoint,
};

/// The whole registry state at a verified checkpoint. Clones share their content.
///
/// After [`Self::select_pin`], it has the catalog and the records of a pin, and keeps its checkpoint.
#[derive(Debug, Clone)]
pub struct VerifiedState {
    checkpoint: VerifiedCheckpoint,
    sealed: Arc<SealedState>,
    owner_summaries: Arc<Vec<OwnerSummary>>,
    pinned: Option<PinnedState>,
}

/// The catalog and one owner's record at a verified checkpoint. Clones share their content.
#[derive(Debug, Clone)]
pub struct VerifiedOwnerState {
    checkpoint: VerifiedCheckpoint,
    seal: Arc<Seal>,
    state: Arc<OwnerState>,
}

/// The reason that a state update is not accepted. Only `Fork` implicates the registry for
/// certain; after any other error, another coordinator may send a valid update.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum SyncError {
    #[error("the registry has forked: {0}")]
    Fork(Box<ForkEvidence>),
    #[error("the steward has started epoch {0}, whose history lacks the known checkpoint")]
    NewEpoch(u32),
    #[error(
        "nothing proves that epoch {0} continues the known checkpoint; if that persists, run `vfq party join` with the latest network file"
    )]
    UnprovedEpoch(u32),
    #[error("checkpoint size {size} is below the known size {known_size}")]
    Stale { size: u64, known_size: u64 },
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error(transparent)]
    Consistency(#[from] ForkError),
    #[error("checkpoint uses key set {sequence}, which key set {known_sequence} has replaced")]
    ReplacedKeySet { sequence: u32, known_sequence: u32 },
    #[error("the seal is not the last leaf of the checkpoint of size {size}")]
    SealNotLast { size: u64 },
    #[error("invalid state delta: {0}")]
    Delta(#[from] DeltaError),
    #[error("the delta yields state root {computed}, but the seal has {sealed}")]
    StateRootMismatch { sealed: Hash, computed: Hash },
    #[error("the sealed state names another network or key set than its checkpoint")]
    SettingsMismatch,
    #[error("an enrollment or an owner root in the state has an invalid signature")]
    InvalidRecordSignature,
    #[error("the record of owner {0} has been rolled back")]
    RolledBack(OwnerId),
    #[error("the root of owner {owner} has row_count {row_count}, above max_rows {max_rows}")]
    TooManyRows { owner: OwnerId, row_count: u64, max_rows: u64 },
    #[error("the seal does not include the nonce")]
    MissingNonce,
    #[error("pin {0} is not active at the checkpoint")]
    InactivePin(PinId),
}

impl VerifiedState {
    /// Verifies that `update` continues the history of `previous`, and returns the later state.
    pub fn advance(
        trust: &Trust,
        previous: Option<&Self>,
        update: &StateUpdate,
    ) -> Result<Self, SyncError> {
        let next = Self::apply_update(trust, previous, update)?;
        let (state, known_catalog) = (&next.sealed.state, previous.map(Self::current_catalog));
        let mut verifier = RecordVerifier::new(trust, state.catalog(), known_catalog);
        verifier.add_members(&update.delta, |enrollment| {
            let known = previous.and_then(|known| known.get_member(enrollment.body.member));
            known.is_some_and(|known| known.enrollment == *enrollment)
        });
        for owner in update.delta.records.list_owners() {
            let record = state.get_owner(owner).expect("the delta has set this record");
            let known = previous
                .and_then(|known| Some((known.get_owner(owner)?, known.get_root_digest(owner))));
            verifier.add_owner((record, state.get_root_digest(owner)), known)?;
        }
        verifier.verify_signatures()?;
        Ok(next)
    }

    /// Restores a state from the result of [`Self::to_update`] that the caller stored itself.
    ///
    /// This skips the signatures on records, which were verified before they were stored.
    pub fn restore(trust: &Trust, update: &StateUpdate) -> Result<Self, SyncError> {
        Self::apply_update(trust, None, update)
    }

    /// Returns the state of `pinned` under this checkpoint, at which that pin must be active.
    pub fn select_pin(&self, pinned: &PinnedState) -> Result<Self, SyncError> {
        match pinned.is_active(self.current_catalog()) {
            true => Ok(Self { pinned: Some(pinned.clone()), ..self.clone() }),
            false => Err(SyncError::InactivePin(pinned.id())),
        }
    }

    /// Returns the state that the checkpoint seals, without any selected pin.
    pub fn to_current(&self) -> Self {
        Self { pinned: None, ..self.clone() }
    }

    /// Returns the catalog that the checkpoint seals, even if a pin is selected.
    pub fn current_catalog(&self) -> &Catalog {
        self.sealed.state.catalog()
    }

    /// Returns the selected pin's state, and its record at the checkpoint.
    pub fn get_pin(&self) -> Option<(&PinnedState, &Pin)> {
        let pinned = self.pinned.as_ref()?;
        Some((pinned, self.current_catalog().get_pin(pinned.id())?))
    }

    /// Returns whether every owner has the same root in `other`, by their pins or their checkpoints.
    pub fn has_same_roots(&self, other: &Self) -> bool {
        match (&self.pinned, &other.pinned) {
            (None, None) => self.checkpoint.root() == other.checkpoint.root(),
            (Some(left), Some(right)) => (left.id(), left.seal()) == (right.id(), right.seal()),
            _ => false,
        }
    }

    /// Returns what [`Self::select_saved_pin`] needs besides [`Self::to_update`].
    pub fn to_saved_pin(&self) -> Option<(PinId, StateDelta)> {
        self.pinned.as_ref().map(|pinned| (pinned.id(), pinned.state.to_delta()))
    }

    /// Verifies and selects the `pin` of a saved answer, if that has one.
    pub fn select_saved_pin(
        self,
        trust: &Trust,
        pin: Option<&(PinId, StateDelta)>,
    ) -> Result<Self, SyncError> {
        let Some((id, delta)) = pin else { return Ok(self) };
        let pinned = PinnedState::verify(trust, self.current_catalog(), *id, delta)?;
        // A file has only one encoding.
        if pinned.state.to_delta() != *delta {
            return Err(DeltaError::WrongScope.into());
        }
        self.select_pin(&pinned)
    }

    /// Returns an update from which [`Self::advance`] builds this state without a previous one.
    pub fn to_update(&self) -> StateUpdate {
        let (checkpoint, delta) = (self.sealed.checkpoint.clone(), self.sealed.state.to_delta());
        StateUpdate { checkpoint, prefix_proof: None, delta, nonce_proof: None }
    }

    /// Returns the same state, in which the owners of `roots` hold them instead of their summaries.
    pub fn with_roots<'a>(
        &self,
        roots: impl IntoIterator<Item = &'a Signed<OwnerRoot>>,
    ) -> Result<Self, RootError> {
        let mut copy = self.clone();
        let state = match &mut copy.pinned {
            Some(pinned) => Arc::make_mut(&mut pinned.state),
            None => &mut Arc::make_mut(&mut copy.sealed).state,
        };
        for root in roots {
            self.verify_root(root)?;
            state.insert_root(root).expect("the root matches its record");
        }
        Ok(copy)
    }

    /// Verifies that `root` is the latest root of its owner, and that the owner signed it.
    pub fn verify_root(&self, root: &Signed<OwnerRoot>) -> Result<(), RootError> {
        let OwnerRoot { owner, version, .. } = root.body;
        let record = self.get_owner(owner).filter(|record| {
            record.latest_summary() == Some((&root.body).into())
                && self.get_root_digest(owner) == Some(root.body.compute_digest(self.network()))
        });
        let record = record.ok_or(RootError::NotLogged { owner, version })?;
        // The sync has verified the signature of a root that the record holds.
        let key = &record.get_root_enrollment().body.public_key;
        let is_signed =
            record.root.as_ref() == Some(root) || root.verify(self.network(), key).is_ok();
        is_signed.then_some(()).ok_or(RootError::InvalidSignature { owner, version })
    }

    /// Returns the checkpoint.
    pub fn checkpoint(&self) -> &VerifiedCheckpoint {
        &self.checkpoint
    }

    /// Returns the checkpoint's last entry.
    pub fn seal(&self) -> &Seal {
        &self.sealed.checkpoint.seal
    }

    /// Returns the state, which is that of any selected pin.
    pub fn state(&self) -> &RegistryState {
        self.pinned.as_ref().map_or(&self.sealed.state, |pinned| &pinned.state)
    }

    /// Returns a summary of each owner, indexed by owner id.
    pub fn owner_summaries(&self) -> &[OwnerSummary] {
        self.pinned.as_ref().map_or(&self.owner_summaries, |pinned| &pinned.owner_summaries)
    }

    /// Returns the state that the checkpoint seals, with the proof of that.
    pub fn sealed(&self) -> &SealedState {
        &self.sealed
    }

    /// Verifies that the checkpoint was sealed after `nonce` was generated.
    pub fn verify_nonce(&self, nonce: &Nonce, proof: Option<&NonceProof>) -> Result<(), SyncError> {
        verify_nonce(self.seal(), nonce, proof)
    }

    fn apply_update(
        trust: &Trust,
        previous: Option<&Self>,
        update: &StateUpdate,
    ) -> Result<Self, SyncError> {
        let checkpoint = verify_history(trust, previous.map(Self::checkpoint), update)?;
        let state = RegistryState::apply_summary_delta(previous.map(Self::state), &update.delta)?;
        check_sealed_state(trust, &update.checkpoint, state.root(), state.catalog())?;
        // The rest of `state` is a clone of `previous`, so only these owners can differ.
        let mut summaries =
            previous.map(|known| known.owner_summaries.to_vec()).unwrap_or_default();
        for owner in update.delta.records.list_owners() {
            let record = state.get_owner(owner).expect("the delta has set this record");
            let summary = OwnerSummary::new(record, state.get_root_digest(owner));
            summaries.resize(summaries.len().max(owner.index() + 1), summary);
            summaries[owner.index()] = summary;
        }
        Ok(Self {
            checkpoint,
            sealed: Arc::new(SealedState { checkpoint: update.checkpoint.clone(), state }),
            owner_summaries: Arc::new(summaries),
            pinned: None,
        })
    }
}

impl VerifiedOwnerState {
    /// Verifies that `update` continues the history of `previous` and holds the record of `owner`.
    pub fn advance(
        trust: &Trust,
        owner: OwnerId,
        previous: Option<&Self>,
        update: &StateUpdate,
    ) -> Result<Self, SyncError> {
        let checkpoint = match verify_history(trust, previous.map(Self::checkpoint), update) {
            // An owner starts again in every new epoch, and so needs no proof.
            Err(SyncError::UnprovedEpoch(number)) => return Err(SyncError::NewEpoch(number)),
            result => result?,
        };
        let state = OwnerState::apply_delta(previous.map(Deref::deref), &update.delta)?;
        check_sealed_state(trust, &update.checkpoint, state.root(), state.catalog())?;
        if state.record().id() != owner {
            return Err(DeltaError::WrongScope.into());
        }
        let compute_digest = |state: &OwnerState| {
            Some(state.record().root.as_ref()?.body.compute_digest(trust.network()))
        };
        let known = previous.map(|known| (known.record(), compute_digest(known)));
        let known_catalog = previous.map(|known| known.catalog());
        let mut verifier = RecordVerifier::new(trust, state.catalog(), known_catalog);
        verifier.add_members(&update.delta, |enrollment| {
            known_catalog.is_some_and(|known| known.has_server(enrollment))
        });
        verifier.add_owner((state.record(), compute_digest(&state)), known)?;
        verifier.verify_signatures()?;
        Ok(Self {
            checkpoint,
            seal: Arc::new(update.checkpoint.seal.clone()),
            state: Arc::new(state),
        })
    }

    /// Returns the checkpoint.
    pub fn checkpoint(&self) -> &VerifiedCheckpoint {
        &self.checkpoint
    }

    /// Verifies that the checkpoint was sealed after `nonce` was generated.
    pub fn verify_nonce(&self, nonce: &Nonce, proof: Option<&NonceProof>) -> Result<(), SyncError> {
        verify_nonce(&self.seal, nonce, proof)
    }
}

impl Deref for VerifiedState {
    type Target = RegistryState;

    fn deref(&self) -> &RegistryState {
        self.state()
    }
}

impl Deref for VerifiedOwnerState {
    type Target = OwnerState;

    fn deref(&self) -> &OwnerState {
        &self.state
    }
}

/// Verifies the signatures of `sealed`, and that its seal is its last leaf.
pub(crate) fn verify_sealed_checkpoint(
    trust: &Trust,
    sealed: &SealedCheckpoint,
) -> Result<VerifiedCheckpoint, SyncError> {
    let checkpoint = VerifiedCheckpoint::verify(trust, &sealed.signed)?;
    let size = checkpoint.size();
    match sealed.seal.to_leaves().as_slice() {
        [leaf] if checkpoint.verify_leaf(leaf, size - 1, &sealed.seal_proof).is_ok() => {
            Ok(checkpoint)
        }
        _ => Err(SyncError::SealNotLast { size }),
    }
}

/// Verifies that the checkpoint of `sealed` is valid and seals its state. The signatures on the
/// state's records are not checked.
pub fn verify_sealed_state(
    trust: &Trust,
    sealed: &SealedState<impl Borrow<RegistryState>>,
) -> Result<VerifiedCheckpoint, SyncError> {
    let checkpoint = verify_sealed_checkpoint(trust, &sealed.checkpoint)?;
    let state = sealed.state.borrow();
    check_sealed_state(trust, &sealed.checkpoint, state.root(), state.catalog())?;
    Ok(checkpoint)
}

fn verify_history(
    trust: &Trust,
    known: Option<&VerifiedCheckpoint>,
    update: &StateUpdate,
) -> Result<VerifiedCheckpoint, SyncError> {
    let checkpoint = verify_sealed_checkpoint(trust, &update.checkpoint)?;
    if let Some(known) = known {
        verify_extension(known, &checkpoint, update.prefix_proof.as_ref())?;
    }
    Ok(checkpoint)
}

/// Verifies that `known` is a prefix of `checkpoint`.
pub(crate) fn verify_extension(
    known: &VerifiedCheckpoint,
    checkpoint: &VerifiedCheckpoint,
    prefix_proof: Option<&PrefixProof>,
) -> Result<(), SyncError> {
    // A replaced key of the steward must not end a session by announcing an epoch.
    if !checkpoint.signed().key_set.body.continues_steward(&known.signed().key_set.body)
        && checkpoint.signed().epoch_number() > known.signed().epoch_number()
    {
        verify_key_set_order(known.signed(), checkpoint.signed())?;
    }
    let epoch = checkpoint.signed().epoch_number();
    let new_epoch = (epoch > known.signed().epoch_number()).then_some(SyncError::NewEpoch(epoch));
    if checkpoint.size() < known.size() {
        let stale = SyncError::Stale { size: checkpoint.size(), known_size: known.size() };
        return Err(new_epoch.unwrap_or(stale));
    }
    let missing_proof = ForkError::WrongPrefixSize { expected: known.size(), actual: 0 };
    let prefix_proof = prefix_proof.ok_or(match new_epoch {
        Some(_) => SyncError::UnprovedEpoch(epoch),
        None => missing_proof.into(),
    })?;
    // Replaced keys are checked first, so that whoever obtains them cannot halt a session.
    verify_key_set_order(known.signed(), checkpoint.signed())?;
    match ForkEvidence::detect(known, checkpoint, prefix_proof)? {
        Some(evidence) => Err(new_epoch.unwrap_or_else(|| SyncError::Fork(Box::new(evidence)))),
        None => Ok(()),
    }
}

/// Fails if the key set of `known` has replaced that of `checkpoint`, or its signer.
pub fn verify_key_set_order(
    known: &SignedCheckpoint,
    checkpoint: &SignedCheckpoint,
) -> Result<(), SyncError> {
    let (known, key_set) = (&known.key_set.body, &checkpoint.key_set.body);
    match key_set.is_replaced_by(known) {
        true => Err(SyncError::ReplacedKeySet {
            sequence: key_set.sequence,
            known_sequence: known.sequence,
        }),
        false => Ok(()),
    }
}

fn check_sealed_state(
    trust: &Trust,
    checkpoint: &SealedCheckpoint,
    computed: Hash,
    catalog: &Catalog,
) -> Result<(), SyncError> {
    if computed != checkpoint.seal.state_root {
        return Err(SyncError::StateRootMismatch { sealed: checkpoint.seal.state_root, computed });
    }
    if catalog.network() != trust.network() || *catalog.key_set() != checkpoint.signed.key_set {
        return Err(SyncError::SettingsMismatch);
    }
    Ok(())
}

fn verify_nonce(seal: &Seal, nonce: &Nonce, proof: Option<&NonceProof>) -> Result<(), SyncError> {
    let NonceProof { index, nonce_count, proof } = proof.ok_or(SyncError::MissingNonce)?;
    match compute_root_from_inclusion::<Blake3Hasher>(
        &nonce.hash_leaf(),
        *index,
        *nonce_count,
        proof,
    ) {
        Ok(root) if seal.nonce_roots.contains(&root) => Ok(()),
        _ => Err(SyncError::MissingNonce),
    }
}
