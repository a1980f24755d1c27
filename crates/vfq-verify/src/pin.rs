//! Verification of pinned states, against the pin's record in a verified catalog.

use std::sync::Arc;

use vfq_core::ids::PinId;
use vfq_core::state::{Catalog, DeltaError, OwnerState, Pin, PinSeal, RegistryState, StateDelta};

use crate::records::RecordVerifier;
use crate::{OwnerSummary, SyncError, Trust};

/// The state that a pin's record commits to. Clones share their content.
#[derive(Debug, Clone)]
pub struct PinnedState {
    id: PinId,
    seal: PinSeal,
    pub(crate) state: Arc<RegistryState>,
    pub(crate) owner_summaries: Arc<Vec<OwnerSummary>>,
}

impl PinnedState {
    /// Verifies that `delta` is the whole state of the pin `id`, which is active in the verified
    /// `catalog`.
    pub fn verify(
        trust: &Trust,
        catalog: &Catalog,
        id: PinId,
        delta: &StateDelta,
    ) -> Result<Self, SyncError> {
        let (seal, state) =
            (require_seal(catalog, id)?, RegistryState::apply_summary_delta(None, delta)?);
        if state.root() != seal.state_root {
            return Err(DeltaError::WrongPinnedState(id).into());
        }
        let (mut verifier, mut summaries) =
            (RecordVerifier::new(trust, state.catalog(), None), Vec::new());
        for record in state.owners() {
            let root_digest = state.get_root_digest(record.id());
            verifier.add_owner((record, root_digest), None)?;
            summaries.push(OwnerSummary::new(record, root_digest));
        }
        verifier.verify_signatures()?;
        Ok(Self { id, seal, state: state.into(), owner_summaries: summaries.into() })
    }

    /// Returns the pin's identifier.
    pub fn id(&self) -> PinId {
        self.id
    }

    /// Returns the size, the time and the root of the state.
    pub fn seal(&self) -> PinSeal {
        self.seal
    }

    /// Returns whether the pin is active in `catalog`, with this state.
    pub fn is_active(&self, catalog: &Catalog) -> bool {
        require_seal(catalog, self.id) == Ok(self.seal)
    }
}

/// Like [`PinnedState::verify`], for a `delta` with the record of one owner.
pub fn verify_pinned_record(
    catalog: &Catalog,
    id: PinId,
    delta: &StateDelta,
) -> Result<OwnerState, SyncError> {
    let state = OwnerState::apply_delta(None, delta)?;
    let is_pinned = state.root() == require_seal(catalog, id)?.state_root;
    is_pinned.then_some(state).ok_or(DeltaError::WrongPinnedState(id).into())
}

fn require_seal(catalog: &Catalog, id: PinId) -> Result<PinSeal, SyncError> {
    catalog.get_pin(id).and_then(Pin::get_active_seal).ok_or(SyncError::InactivePin(id))
}
