//! Pins: named earlier states at which analysts can repeat their queries.
//!
//! A pin's record holds the root of its state, so whoever has a current catalog can check that state.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{DeltaError, RegistryState, StateDelta};
use crate::hash::Hash;
use crate::ids::{OwnerId, PinId};

/// The most pins that exist at once.
pub const MAX_PIN_COUNT: usize = 16;
/// The longest lifetime of a pin, in days of the registry clock.
pub const MAX_PIN_DAYS: u64 = 731;
/// The longest name of a pin.
pub const MAX_PIN_NAME_BYTES: usize = 64;

/// A pin. Its record outlasts it, so a name never denotes two states.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The name.
    pub name: String,
    /// The registry clock from which the pin is expired.
    pub expires_at_ms: u64,
    /// The state, from the first seal after the pin's entry on.
    pub seal: Option<PinSeal>,
    /// Whether the pin has expired, or the steward has removed it.
    pub is_removed: bool,
    /// The owners that have logged `DropPin`.
    pub dropped_owners: BTreeSet<OwnerId>,
}

/// Identifies a pinned state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinSeal {
    /// The size of the checkpoint whose owner records the state has.
    pub size: u64,
    /// The timestamp of that checkpoint.
    pub timestamp_ms: u64,
    /// The number of owners that were ever enrolled by then.
    pub owner_count: u32,
    /// The root of the state. It precedes the change of the pin's own record.
    pub state_root: Hash,
}

impl Pin {
    /// Returns the state's identity while queries can name the pin.
    pub fn get_active_seal(&self) -> Option<PinSeal> {
        self.seal.filter(|_| !self.is_removed)
    }
}

impl RegistryState {
    /// Returns the state that fixes the owners' roots in a round that names `pin`. Returns `None` if
    /// that pin is not active, or if this state was built from deltas, which omit pinned states.
    pub fn select_root_state(&self, pin: Option<PinId>) -> Option<&Self> {
        pin.map_or(Some(self), |pin| self.pinned_states.get(&pin))
    }

    /// Iterates over the states of the active pins, oldest first.
    pub fn list_pinned_states(&self) -> impl Iterator<Item = &Self> {
        self.pinned_states.values()
    }

    /// Gives each new pin this state. The seal at log index `tree_size` must be otherwise complete.
    pub fn seal_pins(&mut self) {
        let is_new = |(_, pin): &(PinId, &Pin)| pin.seal.is_none() && !pin.is_removed;
        let new_pins = self.catalog.list_pins().filter(is_new);
        let new_pins = Vec::from_iter(new_pins.map(|(id, pin)| (id, pin.clone())));
        if new_pins.is_empty() {
            return;
        }
        let mut state = Self { pinned_states: Arc::default(), ..self.clone() };
        state.catalog.counters.tree_size += 1;
        let (size, timestamp_ms) = (state.tree_size(), state.catalog.timestamp_ms());
        let owner_count = state.owners.len();
        let seal = Some(PinSeal { size, timestamp_ms, owner_count, state_root: state.root() });
        for (id, pin) in new_pins {
            self.catalog.set_pin(id, Pin { seal, ..pin });
            Arc::make_mut(&mut self.pinned_states).insert(id, state.clone());
        }
    }

    /// Marks the pin `id` as removed, and drops its state.
    pub fn remove_pin(&mut self, id: PinId) {
        let Some(pin) = self.catalog.get_pin(id).cloned() else { return };
        let dropped_owners = BTreeSet::new();
        self.catalog.set_pin(id, Pin { is_removed: true, dropped_owners, ..pin });
        Arc::make_mut(&mut self.pinned_states).remove(&id);
    }

    /// Returns each pinned state as the changes since the previous one.
    pub fn list_pinned_deltas(&self) -> Vec<StateDelta> {
        // A pinned state lacks the change that its seal makes to the pin's own record.
        let seal_indexes = self.list_pinned_states().map(|state| state.tree_size() - 1);
        let known_sizes = [0].into_iter().chain(seal_indexes);
        let states = self.list_pinned_states().zip(known_sizes);
        states.map(|(state, known_size)| state.delta_since(known_size)).collect()
    }

    /// Adds the result of [`Self::list_pinned_deltas`], and checks it against the pins' records.
    pub fn apply_pinned_deltas(&mut self, deltas: &[StateDelta]) -> Result<(), DeltaError> {
        let (mut deltas, mut previous) = (deltas.iter(), None);
        for (id, pin) in self.catalog.list_pins() {
            let Some(seal) = pin.get_active_seal() else { continue };
            let delta = deltas.next().ok_or(DeltaError::WrongPinnedState(id))?;
            let state = previous.insert(Self::apply_delta(previous.as_ref(), delta)?);
            if state.root() != seal.state_root {
                return Err(DeltaError::WrongPinnedState(id));
            }
            Arc::make_mut(&mut self.pinned_states).insert(id, state.clone());
        }
        Ok(())
    }
}
