//! Merges the registry's enrollments into the steward's.
//!
//! The two can conflict after a disaster: a surviving node can hold statements that were never
//! confirmed, with the identifiers and sequences of confirmed ones that are lost. The steward's
//! statement then gets a later sequence, so that it counts as unlogged and a recovery logs it.

use std::collections::BTreeSet;

use vfq_core::hash::hash_value;
use vfq_core::ids::OwnerId;
use vfq_core::keys::SecretKey;
use vfq_core::state::{Principal, RegistryState};
use vfq_replica::Replica;

use super::{Enrollment, Membership, Table};
use crate::{Party, PartyRole};

impl Membership {
    /// Returns the enrollments of `state`.
    pub(crate) fn from_state(state: &RegistryState) -> Self {
        let members = state.members().map(|record| record.enrollment.body.clone().into());
        let owners = state.owners().map(|record| Enrollment::from(record.enrollment.body.clone()));
        let mut membership = Self::default();
        members.chain(owners).for_each(|enrollment| membership.insert(enrollment));
        membership
    }

    /// Merges the enrollments of `state`. `epoch_number` is the epoch of those in `self`. A later
    /// epoch has resolved all conflicts with them, except that a revocation is never dropped.
    pub(crate) fn adopt_enrollments(&mut self, state: &RegistryState, epoch_number: u32) {
        let is_later_epoch = state.catalog().key_set().body.epoch.number > epoch_number;
        let (names, keys): (BTreeSet<_>, BTreeSet<_>) = self
            .iter()
            .map(|Enrollment { party, .. }| (party.name.to_lowercase(), party.public_key))
            .unzip();
        for logged in Self::from_state(state).enrollments.into_values() {
            let has_root = matches!(logged.party.role, PartyRole::Owner { .. })
                && state.get_owner(OwnerId(logged.id)).is_some_and(|record| record.root.is_some());
            // The log lets no member become or cease to be a coordinator.
            let known = (self.find_same_id(&logged).cloned())
                .filter(|known| known.is_coordinator() == logged.is_coordinator());
            // One sequence in between is for the placeholder that frees the key of `logged`.
            let next_sequence = logged.sequence + 2;
            self.insert(match known {
                Some(known) if known.party.name == logged.party.name => {
                    merge_statements(known, logged, is_later_epoch)
                }
                _ if is_later_epoch || has_root => logged,
                Some(known) => Enrollment { sequence: known.sequence.max(next_sequence), ..known },
                None if names.contains(&logged.party.name.to_lowercase())
                    || keys.contains(&logged.party.public_key) =>
                {
                    Enrollment { sequence: next_sequence, ..logged.build_placeholder() }
                }
                None => logged,
            });
        }
    }

    /// Adds the replaced keys of `state`, whose enrollments `self` has adopted.
    pub(crate) fn adopt_replaced_keys(&mut self, state: &Replica) {
        let current_keys = BTreeSet::from_iter(self.iter().map(|known| known.party.public_key));
        for &(key, holder) in state.get_replaced_keys() {
            let id = match holder {
                Principal::Steward => continue,
                Principal::RegistryNode(index) => (Table::RegistryNodes, index.into()),
                Principal::Analyst(id) | Principal::Coordinator(id) => (Table::Members, id.0),
                Principal::Owner(id) => (Table::Owners, id.0),
            };
            if let Some(known) = self.enrollments.get(&id).filter(|_| !current_keys.contains(&key))
            {
                self.retired_keys.entry(key).or_insert_with(|| known.party.name.clone());
            }
        }
    }

    /// Gives a later sequence to each rotation whose sequence the surviving log `state` has used to
    /// revoke another key, and returns those parties. It must precede [`Self::adopt_enrollments`],
    /// in which the revocation would win. A coordinator's revocations are confirmed, so they do win.
    pub(crate) fn supersede_unconfirmed_revocations(
        &mut self,
        state: &RegistryState,
        epoch_number: u32,
    ) -> Vec<Party> {
        let mut parties = Vec::new();
        if state.catalog().key_set().body.epoch.number > epoch_number {
            return parties;
        }
        let logged = Self::from_state(state);
        for known in self.enrollments.values_mut() {
            let revocation = logged.find_conflicting_revocation(known);
            if revocation.is_some_and(|revoked| revoked.party.public_key != known.party.public_key)
            {
                known.sequence += 1;
                parties.push(known.party.clone());
            }
        }
        parties
    }

    /// Returns the revocation that has the party and the sequence of the unrevoked `enrollment`.
    pub(crate) fn find_conflicting_revocation(
        &self,
        enrollment: &Enrollment,
    ) -> Option<&Enrollment> {
        self.find_same_id(enrollment).filter(|other| {
            (other.is_revoked && !enrollment.is_revoked)
                && other.sequence == enrollment.sequence
                && other.party.name == enrollment.party.name
                && other.party.role.name() == enrollment.party.role.name()
        })
    }

    /// Returns each enrollment that `state` lacks, with the first sequence that it lacks.
    pub(crate) fn list_unlogged(&self, state: &RegistryState) -> Vec<(&Enrollment, u32)> {
        let logged = Self::from_state(state);
        let parties = self.iter().filter(|enrollment| !enrollment.is_registry_node());
        let sequences = parties.map(|enrollment| {
            (enrollment, logged.find_same_id(enrollment).map_or(0, |logged| logged.sequence + 1))
        });
        sequences.filter(|(enrollment, next)| *next <= enrollment.sequence).collect()
    }

    /// Iterates over the enrollments whose identifiers have other names in `merged`.
    pub(crate) fn list_displaced(&self, merged: &Self) -> impl Iterator<Item = &Enrollment> {
        self.iter().filter(|enrollment| {
            merged
                .find_same_id(enrollment)
                .is_some_and(|other| other.party.name != enrollment.party.name)
        })
    }
}

impl Enrollment {
    /// Returns the next statement for this identifier, which frees the party's name and key.
    pub(crate) fn build_placeholder(&self) -> Self {
        let Self { party: Party { public_key, ref role, .. }, id, sequence, .. } = *self;
        // Anyone can derive the secret key, but it is revoked from the start.
        let seed = hash_value("vfq/placeholder-key/v1", &public_key);
        let party = Party {
            name: format!("unconfirmed {} {id}", role.name()),
            public_key: SecretKey::from_seed(seed.0).public_key(),
            role: role.clone(),
        };
        Self { party, id, sequence: sequence + 1, is_revoked: true }
    }

    fn is_coordinator(&self) -> bool {
        matches!(self.party.role, PartyRole::Coordinator { .. })
    }
}

/// Returns the statement that holds, of two about one party.
fn merge_statements(known: Enrollment, logged: Enrollment, is_later_epoch: bool) -> Enrollment {
    let is_conflict = known.sequence == logged.sequence && known != logged && !logged.is_revoked;
    let sequence = logged.sequence + 1;
    if is_conflict && known.is_revoked {
        Enrollment { sequence, is_revoked: true, ..logged }
    } else if is_conflict && !is_later_epoch {
        Enrollment { sequence, ..known }
    } else if known.sequence > logged.sequence {
        known
    } else {
        logged
    }
}
