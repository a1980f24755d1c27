//! Reads the members and the owners from the log, which is the authority on them.

use std::collections::BTreeSet;

use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::PublicKey;
use vfq_core::state::{Principal, RegistryState};
use vfq_replica::Replica;

use super::{Enrollment, Membership, Table, UNKNOWN_NODE_NAME};
use crate::PartyRole;

impl Membership {
    /// Returns the enrollments of `state`.
    pub(crate) fn from_state(state: &RegistryState) -> Self {
        let members = state.members().map(|record| record.enrollment.body.clone().into());
        let owners = state.owners().map(|record| Enrollment::from(record.enrollment.body.clone()));
        let mut membership = Self::default();
        members.chain(owners).for_each(|enrollment| membership.insert(enrollment));
        membership
    }

    /// Replaces the members and the owners with those of `state`, and adds its replaced keys.
    pub(crate) fn adopt_enrollments(&mut self, state: &Replica) {
        for lost in self.list_unlogged(state) {
            self.enrollments.remove(&((&lost.party.role).into(), lost.id));
        }
        Self::from_state(state).enrollments.into_values().for_each(|logged| self.insert(logged));
        for &(key, holder) in state.get_replaced_keys() {
            let id = match holder {
                Principal::Steward => continue,
                Principal::RegistryNode(index) => (Table::RegistryNodes, index.into()),
                Principal::Analyst(id) | Principal::Coordinator(id) | Principal::Certifier(id) => {
                    (Table::Members, id.0)
                }
                Principal::Owner(id) => (Table::Owners, id.0),
            };
            // The log has every member and owner, but only the current nodes.
            let name =
                self.enrollments.get(&id).map_or(UNKNOWN_NODE_NAME, |known| &known.party.name);
            self.retired_keys.entry(key).or_insert_with(|| name.to_owned());
        }
        // The log may have lost a rotation.
        let parties = self.iter().filter(|known| !known.is_registry_node());
        let logged_keys = BTreeSet::from_iter(parties.map(|known| known.party.public_key));
        self.retired_keys.retain(|key, _| !logged_keys.contains(key));
    }

    /// Returns each enrollment that `state` neither has nor supersedes.
    pub(crate) fn list_unlogged(&self, state: &RegistryState) -> Vec<Enrollment> {
        let logged = Self::from_state(state);
        let is_logged = |known: &Enrollment| {
            logged.find_same_id(known).is_some_and(|other| {
                other == known
                    || other.sequence > known.sequence && other.party.name == known.party.name
            })
        };
        self.iter()
            .filter(|known| !known.is_registry_node() && !is_logged(known))
            .cloned()
            .collect()
    }

    /// Returns the replaced keys that `state` does not list, each with its former holder.
    pub(crate) fn list_unlogged_keys(&self, state: &Replica) -> Vec<(PublicKey, Principal)> {
        let logged_keys = BTreeSet::from_iter(state.get_replaced_keys().iter().map(|(key, _)| key));
        let find_holder = |name: &String| {
            let Enrollment { party, id, .. } =
                self.iter().find(|known| known.party.name == *name)?;
            Some(match party.role {
                PartyRole::Registry { .. } => Principal::RegistryNode(*id as u8),
                PartyRole::Coordinator { .. } => Principal::Coordinator(MemberId(*id)),
                PartyRole::Certifier { .. } => Principal::Certifier(MemberId(*id)),
                PartyRole::Analyst | PartyRole::Auditor => Principal::Analyst(MemberId(*id)),
                PartyRole::Owner { .. } => Principal::Owner(OwnerId(*id)),
            })
        };
        let keys = self.retired_keys.iter().filter(|(key, _)| !logged_keys.contains(key));
        keys.filter_map(|(&key, name)| Some((key, find_holder(name)?))).collect()
    }
}
