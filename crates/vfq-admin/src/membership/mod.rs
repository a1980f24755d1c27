//! Who belongs to a network, and the correspondence of that list with the registry's records.

mod merge;
mod planner;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{RegistryKeySet, RegistryNode};
use vfq_core::entry::{MemberEnrollment, OwnerEnrollment, Role, Write};
use vfq_core::ids::{MemberId, NetworkId, OwnerId};
use vfq_core::keys::{PublicKey, SecretKey, Signed};
use vfq_net::Endpoint;

use crate::{DEFAULT_MAX_ROWS, Party, PartyRole};

/// The holder of a retired key whose node was added and removed after the network file's backup.
const UNKNOWN_NODE_NAME: &str = "a removed registry node";

/// Every party that the steward has enrolled.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    enrollments: BTreeMap<(Table, u32), Enrollment>,
    /// The name of each replaced key's holder. It keeps an old roster from restoring such a key.
    retired_keys: BTreeMap<PublicKey, String>,
}

/// The steward's latest statement about one party.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrollment {
    /// The party.
    pub party: Party,
    /// Its node index, member identifier or `owner_id`.
    pub id: u32,
    /// The number of earlier statements. A registry node has none in the log, and its moves raise
    /// this to the Unix time in seconds.
    pub sequence: u32,
    /// Whether the party has left the network.
    pub is_revoked: bool,
}

/// A statement that the steward has yet to make.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Change {
    /// How it differs from the current one.
    pub kind: ChangeKind,
    /// The statement.
    pub enrollment: Enrollment,
}

/// The effect of a [`Change`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// Admits a new party.
    Enroll,
    /// Changes an address, or an owner's kind, region or row limit.
    Update,
    /// Replaces a key.
    Rotate,
    /// Removes a party.
    Revoke,
    /// Admits a revoked party again.
    Reinstate,
}

/// A range of identifiers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Table {
    RegistryNodes,
    Members,
    Owners,
}

impl Membership {
    /// Iterates over registry nodes, members and owners, each by identifier.
    pub fn iter(&self) -> impl Iterator<Item = &Enrollment> + Clone {
        self.enrollments.values()
    }

    /// Returns the enrollment whose current key is `public_key`.
    pub fn find_key(&self, public_key: &PublicKey) -> Option<&Enrollment> {
        self.iter().find(|enrollment| enrollment.party.public_key == *public_key)
    }

    /// Returns the keys that were revoked or replaced.
    pub fn list_invalid_keys(&self) -> BTreeSet<PublicKey> {
        let revoked = self.iter().filter(|enrollment| enrollment.is_revoked);
        let revoked_keys = revoked.map(|enrollment| &enrollment.party.public_key);
        revoked_keys.chain(self.retired_keys.keys()).copied().collect()
    }

    /// Returns whether the party called `name` has had another key.
    pub(crate) fn has_retired_key(&self, name: &str) -> bool {
        self.retired_keys.values().any(|holder| holder == name)
    }

    /// Returns every key that a registry node has had.
    pub(crate) fn list_registry_keys(&self) -> impl Iterator<Item = PublicKey> {
        let nodes = self.iter().filter(|known| known.is_registry_node());
        let mut names = BTreeSet::from_iter(nodes.clone().map(|node| &*node.party.name));
        if self.iter().all(|known| known.party.name != UNKNOWN_NODE_NAME) {
            names.insert(UNKNOWN_NODE_NAME);
        }
        let retired = self.retired_keys.iter().filter(move |(_, name)| names.contains(&***name));
        retired.map(|(key, _)| *key).chain(nodes.map(|node| node.party.public_key))
    }

    /// Returns where each coordinator that is not revoked listens.
    pub fn list_coordinators(&self) -> Vec<Endpoint> {
        let is_coordinator =
            |known: &&Enrollment| matches!(known.party.role, PartyRole::Coordinator { .. });
        self.iter().filter(is_coordinator).filter_map(get_endpoint).collect()
    }

    /// Returns where each registry node that is not revoked listens for clients.
    pub(crate) fn list_registry_nodes(&self) -> Vec<Endpoint> {
        self.iter().filter(|party| party.is_registry_node()).filter_map(get_endpoint).collect()
    }

    /// Returns the registry node with `index`, which may be revoked.
    pub(crate) fn get_node(&self, index: u8) -> Option<&Enrollment> {
        self.enrollments.get(&(Table::RegistryNodes, index.into()))
    }

    /// Makes the registry nodes those of `key_set`, which can have nodes that a backup lacks.
    pub(crate) fn adopt_nodes(&mut self, key_set: &RegistryKeySet) {
        for known in self.enrollments.values_mut().filter(|known| known.is_registry_node()) {
            known.is_revoked = true;
        }
        for RegistryNode { index, key, addresses, .. } in key_set.list_nodes() {
            let known = self.get_node(index);
            let logged_role = addresses
                .map(|[address, peer_address]| PartyRole::Registry { address, peer_address });
            let Some(role) = logged_role.or(known.map(|known| known.party.role.clone())) else {
                continue;
            };
            let (name, sequence) =
                known.map_or((key.name, 0), |known| (known.party.name.clone(), known.sequence));
            let party = Party { name, public_key: key.public_key, role };
            self.insert(Enrollment { party, id: index.into(), sequence, is_revoked: false });
        }
    }

    /// Adds `enrollment`, or replaces the one with its identifier.
    pub(crate) fn insert(&mut self, enrollment: Enrollment) {
        let Enrollment { id, party: Party { public_key, role, .. }, .. } = enrollment.clone();
        if let Some(previous) = self.enrollments.insert(((&role).into(), id), enrollment)
            && previous.party.public_key != public_key
        {
            self.retired_keys.insert(previous.party.public_key, previous.party.name);
        }
    }

    /// Returns the enrollment with the identifier of the given one.
    pub(crate) fn find_same_id(
        &self,
        Enrollment { party, id, .. }: &Enrollment,
    ) -> Option<&Enrollment> {
        self.enrollments.get(&((&party.role).into(), *id))
    }

    fn get_next_id(&self, role: &PartyRole) -> u32 {
        let last = self.enrollments.range((role.into(), 0)..(role.into(), u32::MAX)).next_back();
        last.map_or(0, |(_, enrollment)| enrollment.id + 1)
    }
}

impl Enrollment {
    /// Returns whether the party is a registry node.
    pub fn is_registry_node(&self) -> bool {
        matches!(self.party.role, PartyRole::Registry { .. })
    }

    /// Returns the write that logs this statement, or `None` for a registry node.
    pub(crate) fn sign_write(&self, network: NetworkId, steward_key: &SecretKey) -> Option<Write> {
        let Self { party: Party { name, public_key, role }, id, sequence, is_revoked } =
            self.clone();
        let role = match role {
            PartyRole::Registry { .. } => return None,
            PartyRole::Coordinator { address } => Role::Coordinator { address },
            PartyRole::Certifier { address } => Role::Certifier { address },
            PartyRole::Analyst => Role::Analyst,
            PartyRole::Auditor => Role::Auditor,
            PartyRole::Owner { kind, region, max_rows } => {
                let max_rows = max_rows.unwrap_or(DEFAULT_MAX_ROWS);
                let first = OwnerEnrollment::new(OwnerId(id), public_key, &kind, &region, max_rows);
                let body = OwnerEnrollment { name: name.into(), sequence, is_revoked, ..first };
                return Some(Write::EnrollOwner(Signed::sign(body, network, steward_key)));
            }
        };
        let body =
            MemberEnrollment { member: MemberId(id), sequence, public_key, name, role, is_revoked };
        Some(Write::EnrollMember(Signed::sign(body, network, steward_key)))
    }
}

impl From<MemberEnrollment> for Enrollment {
    fn from(logged: MemberEnrollment) -> Self {
        let MemberEnrollment { member, sequence, public_key, name, role, is_revoked } = logged;
        let role = match role {
            Role::Certifier { address } => PartyRole::Certifier { address },
            Role::Analyst => PartyRole::Analyst,
            Role::Auditor => PartyRole::Auditor,
            Role::Coordinator { address } => PartyRole::Coordinator { address },
        };
        Self { party: Party { name, public_key, role }, id: member.0, sequence, is_revoked }
    }
}

impl From<OwnerEnrollment> for Enrollment {
    fn from(logged: OwnerEnrollment) -> Self {
        let OwnerEnrollment { owner, sequence, public_key, max_rows, is_revoked, .. } = logged;
        let [name, kind, region] = [logged.name, logged.kind, logged.region].map(String::from);
        let role = PartyRole::Owner { kind, region, max_rows: Some(max_rows) };
        Self { party: Party { name, public_key, role }, id: owner.0, sequence, is_revoked }
    }
}

impl From<&PartyRole> for Table {
    fn from(role: &PartyRole) -> Self {
        match role {
            PartyRole::Registry { .. } => Self::RegistryNodes,
            PartyRole::Coordinator { .. }
            | PartyRole::Certifier { .. }
            | PartyRole::Analyst
            | PartyRole::Auditor => Self::Members,
            PartyRole::Owner { .. } => Self::Owners,
        }
    }
}

fn get_endpoint(Enrollment { party, is_revoked, .. }: &Enrollment) -> Option<Endpoint> {
    let address = party.role.get_addresses()[0].filter(|_| !is_revoked)?;
    Some(Endpoint { address: address.to_owned(), public_key: party.public_key })
}
