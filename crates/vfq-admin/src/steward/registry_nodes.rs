//! Adds, promotes and removes registry nodes, and changes their keys and addresses.
//!
//! A node joins as a learner and leaves as one, so that only a node that is up to date starts to vote,
//! and a node stops only after a majority knows that it no longer votes.
//!
//! Until the membership changes, the log holds no addresses. So a node that moves gets a key name with
//! their digest, by which a steward notices that its network file is from an earlier backup.

use std::collections::BTreeSet;

use vfq_core::checkpoint::{RegistryKeySet, RegistryNode, VerifierKey};
use vfq_core::entry::Write;
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::hash_value;
use vfq_core::keys::Signed;
use vfq_registry::sign_next_key_set;
use vfq_replica::Replica;

use super::Steward;
use crate::network::read_unix_time_ms;
use crate::{AdminError, Change, ChangeKind, Enrollment, Problem};

impl Steward {
    /// Makes the learner called `name` a voter, once it is up to date. Returns the number of voters.
    pub async fn promote_node(&mut self, name: &str) -> Result<usize, AdminError> {
        let node = (self.network.iter_nodes())
            .find(|(node, _)| node.party.name.to_lowercase() == name.to_lowercase());
        let node = node.ok_or_else(|| Problem::UnknownNode(name.to_owned()))?.0.clone();
        self.set_voter(&node, true).await?;
        Ok(self.network.key_set.body.keys.len())
    }

    /// Fails if a node outside `changes` has moved to addresses that the network file lacks.
    pub(super) fn check_node_addresses(&self, changes: &[Change]) -> Result<(), AdminError> {
        for (node, key) in self.network.iter_nodes() {
            let stored = self.stored_network.key_set.body.get_node(node.id as usize);
            if stored.is_some_and(|stored| stored.key.name != key.name)
                && key.name != build_key_name(node)
                && changes.iter().all(|change| change.enrollment.party.name != node.party.name)
            {
                return Err(AdminError::OutdatedAddress(node.party.name.clone()));
            }
        }
        Ok(())
    }

    /// Applies the `changes` of registry nodes to the network, and signs the key set that they need.
    pub(super) async fn change_registry_nodes(
        &mut self,
        changes: &[Change],
    ) -> Result<(), AdminError> {
        let changes = changes.iter().filter(|change| change.enrollment.is_registry_node());
        let removals = changes.clone().filter(|change| change.kind == ChangeKind::Revoke);
        let mut voters = self.network.key_set.body.list_voters();
        voters.retain(|&index| removals.clone().all(|node| node.enrollment.id as usize != index));
        if voters.is_empty() {
            return Err(Problem::LastVoter.into());
        }
        for Change { enrollment, .. } in removals {
            self.set_voter(enrollment, false).await?;
        }

        let (current, membership) = (self.network.key_set.clone(), &mut self.network.membership);
        let (mut new_keys, mut new_names, mut learners) = (Vec::new(), Vec::new(), Vec::new());
        let mut is_membership_changed = false;
        for Change { kind, enrollment } in changes {
            let (index, public_key) = (enrollment.id as usize, enrollment.party.public_key);
            let mut sequence = enrollment.sequence;
            match (kind, membership.find_same_id(enrollment)) {
                (ChangeKind::Update | ChangeKind::Rotate, Some(previous)) => {
                    sequence = previous.sequence;
                    if previous.party.role != enrollment.party.role {
                        // Servers order moves by `sequence`, and a count would restart with a backup.
                        let time_s = u32::try_from(read_unix_time_ms() / 1_000).unwrap_or_default();
                        sequence = time_s.max(enrollment.sequence);
                        new_names.push((index, build_key_name(enrollment)));
                    }
                    if previous.party.public_key != public_key {
                        new_keys.push((index, public_key));
                    }
                }
                _ => {
                    let index = u8::try_from(index).map_err(|_| Problem::NoNodeIndex)?;
                    let key = VerifierKey { name: format!("registry-{index}"), public_key };
                    let node = RegistryNode { index, key, is_voter: false, addresses: None };
                    learners.extend((!enrollment.is_revoked).then_some(node));
                    is_membership_changed = true;
                }
            }
            membership.insert(Enrollment { sequence, ..enrollment.clone() });
        }
        if new_keys.is_empty() && new_names.is_empty() && !is_membership_changed {
            return Ok(());
        }

        let (quorum_size, voter_count) = (current.body.quorum_size(), voters.len());
        voters.retain(|&index| new_keys.iter().all(|&(new_index, _)| new_index != index));
        let replaced_count = voter_count - voters.len();
        if let Some((_, state)) = &self.registry {
            if current != *state.catalog().key_set() {
                return Err(AdminError::KeySetNotLogged);
            }
            if replaced_count >= quorum_size {
                return Err(AdminError::MajorityReplaced(replaced_count));
            }
            // A node stops when its key is replaced, and needs a majority of others to rejoin. Its
            // disk may hold the only copy of blocks that the others lack.
            if replaced_count > 0 {
                self.require_ready_nodes(&voters, quorum_size, true).await?;
            }
            // Once the log has addresses, peers leave the old address of a node at once.
            let kept_count = voters.len();
            voters.retain(|&index| new_names.iter().all(|&(moved, _)| moved != index));
            if !current.body.nodes.is_empty() && (quorum_size..kept_count).contains(&voters.len()) {
                self.require_ready_nodes(&voters, quorum_size, false).await?;
            }
        }
        let mut next = self.build_next_key_set(&new_keys)?;
        let mut nodes = [next.list_nodes(), learners].concat();
        for node in &mut nodes {
            if let Some((_, name)) =
                new_names.iter().find(|(index, _)| *index == usize::from(node.index))
            {
                node.key.name = name.clone();
            }
        }
        self.set_nodes(&mut next, nodes);
        if current.body.nodes.is_empty() && !is_membership_changed {
            next.nodes.clear();
        }
        // If a majority may be new, the survivors' log can lack confirmed writes.
        if replaced_count >= quorum_size
            || (!self.network.is_key_set_logged() && replaced_count > 0)
        {
            (next.first_index, next.epoch.is_closed) = (0, true);
        }
        self.sign_key_set(next)
    }

    /// Signs a successor if the adopted key set has keys that the network file has replaced, and
    /// returns whether it did. A steward from a backup can replace keys without knowing of that set.
    ///
    /// With the adopted `state`, it also repeats each pending replacement whose key that has never had.
    pub(super) fn repeat_key_replacements(
        &mut self,
        state: Option<&Replica>,
    ) -> Result<bool, AdminError> {
        let (current, stored) = (self.network.key_set.body.clone(), &self.stored_network);
        if *self.network.get_steward_key() != self.key.public_key() {
            return Ok(false);
        }
        let (replaced_keys, mut nodes) = (stored.list_replaced_node_keys(), current.list_nodes());
        // Earlier formats list no replaced keys.
        let state = state.filter(|state| {
            !stored.is_key_set_logged() && state.catalog().format_version() >= FormatVersion::V3
        });
        let mut replaced_count = 0;
        for (enrollment, key) in stored.iter_nodes() {
            let is_pending = stored.membership.has_retired_key(&enrollment.party.name)
                && current.find_node(&key.public_key).is_none()
                && state.is_some_and(|state| !is_key_replaced(state, &key));
            let node = nodes.iter_mut().find(|node| u32::from(node.index) == enrollment.id);
            if let Some(node) =
                node.filter(|node| is_pending || replaced_keys.contains(&node.key.public_key))
            {
                node.key = key;
                replaced_count += 1;
                self.network.membership.insert(enrollment.clone());
            }
        }
        if replaced_count == 0 {
            return Ok(false);
        }
        let mut next = self.build_next_key_set(&[])?;
        self.set_nodes(&mut next, nodes);
        if current.nodes.is_empty() {
            next.nodes.clear();
        }
        if replaced_count >= current.quorum_size() || !self.network.is_key_set_logged() {
            (next.first_index, next.epoch.is_closed) = (0, true);
        }
        self.network.key_set = Signed::sign(next, self.network.id(), &self.key);
        Ok(true)
    }

    /// Applies to `key_set` the replacements and removals of its keys that `state` has logged. A
    /// pending set that a steward from a backup has signed lacks them.
    pub(super) fn adopt_logged_replacements(
        &mut self,
        key_set: &mut RegistryKeySet,
        state: &Replica,
    ) {
        let logged = &state.catalog().key_set().body;
        let is_replaced = |node: &RegistryNode| {
            logged.find_node(&node.key.public_key).is_none() && is_key_replaced(state, &node.key)
        };
        let nodes = key_set.list_nodes();
        // An earlier key of the steward may be stolen, so its replacements are undone.
        if *state.catalog().steward_key() != self.key.public_key() || !nodes.iter().any(is_replaced)
        {
            return;
        }
        let nodes = Vec::from_iter(nodes.into_iter().filter_map(|node| {
            if !is_replaced(&node) {
                return Some(node);
            }
            Some(RegistryNode { is_voter: node.is_voter, ..logged.get_node(node.index.into())? })
        }));
        let has_first_members = key_set.nodes.is_empty() && logged.nodes.is_empty();
        key_set.set_nodes(nodes.clone());
        self.network.membership.adopt_nodes(key_set);
        self.set_nodes(key_set, nodes);
        if has_first_members {
            key_set.nodes.clear();
        }
    }

    /// Logs a key set in which `node` votes or does not.
    async fn set_voter(&mut self, node: &Enrollment, is_voter: bool) -> Result<(), AdminError> {
        // An earlier attempt may have stored a key set.
        self.log_key_set().await?;
        let index = node.id as usize;
        if self.network.key_set.body.list_voters().contains(&index) == is_voter {
            return Ok(());
        }
        self.check_node_addresses(&[])?;
        let mut next = self.build_next_key_set(&[])?;
        let mut nodes = next.list_nodes();
        for changed in nodes.iter_mut().filter(|known| usize::from(known.index) == index) {
            changed.is_voter = is_voter;
        }
        self.set_nodes(&mut next, nodes);
        if is_voter && self.require_ready_nodes(&[index].into(), 1, false).await.is_err() {
            return Err(AdminError::LearnerNotReady(node.party.name.clone()));
        }
        // The removed node may hold the only copy of blocks that the others are fetching.
        self.require_ready_nodes(&next.list_voters(), next.quorum_size(), !is_voter).await?;
        self.sign_key_set(next)?;
        self.log_key_set().await
    }

    /// Logs the network's key set, unless the log has it.
    async fn log_key_set(&mut self) -> Result<(), AdminError> {
        let key_set = self.network.key_set.clone();
        if self.registry.as_ref().is_some_and(|(_, state)| *state.catalog().key_set() == key_set) {
            return Ok(());
        }
        self.store_network()?;
        let (mut session, _) = self.registry.take().ok_or(AdminError::KeySetNotLogged)?;
        session.submit_writes(&[Write::InstallKeySet(key_set)]).await?;
        let state = self.store_copy(&session).await?;
        self.network.adopt_state(&state);
        self.registry = Some((session, state));
        Ok(self.store_network()?)
    }

    fn build_next_key_set(
        &self,
        new_keys: &[(usize, vfq_core::keys::PublicKey)],
    ) -> Result<RegistryKeySet, AdminError> {
        let (network, size) = (&self.network, self.network.checkpoint_size);
        Ok(sign_next_key_set(&network.genesis.body, &network.key_set, new_keys, size, &self.key)?
            .body)
    }

    /// Gives `key_set` the `nodes` that are not revoked, with the addresses that the genesis lacks.
    fn set_nodes(&self, key_set: &mut RegistryKeySet, mut nodes: Vec<RegistryNode>) {
        let first_keys = &self.network.genesis.body.key_set.body.keys;
        nodes.sort_by_key(|node| node.index);
        nodes.retain_mut(|node| {
            let enrollment = self.network.membership.get_node(node.index);
            let Some(enrollment) = enrollment.filter(|known| !known.is_revoked) else {
                return false;
            };
            let addresses = enrollment.party.role.get_addresses();
            let addresses = addresses.map(|address| address.unwrap_or_default().to_owned());
            node.addresses = (!first_keys.contains(&node.key)).then_some(addresses);
            true
        });
        key_set.set_nodes(nodes);
    }

    /// Makes `next` the network's key set, unless the registry would reject it.
    fn sign_key_set(&mut self, next: RegistryKeySet) -> Result<(), AdminError> {
        let signed = Signed::sign(next, self.network.id(), &self.key);
        if let Some((_, state)) = &self.registry {
            let result = state.clone().apply_write(&Write::InstallKeySet(signed.clone()));
            result.map_err(|rejection| Problem::Rejected(rejection.into()))?;
        }
        self.network.key_set = signed;
        Ok(())
    }

    async fn require_ready_nodes(
        &self,
        indexes: &BTreeSet<usize>,
        required_count: usize,
        needs_history: bool,
    ) -> Result<(), AdminError> {
        let (session, state) = self.registry.as_ref().ok_or(AdminError::KeySetNotLogged)?;
        let ready_count = session
            .count_ready_nodes(indexes, state.tree_size(), needs_history, required_count)
            .await;
        if ready_count < required_count {
            return Err(AdminError::TooFewReadyNodes { ready_count, required_count });
        }
        Ok(())
    }
}

fn is_key_replaced(state: &Replica, key: &VerifierKey) -> bool {
    state.get_replaced_keys().iter().any(|(replaced_key, _)| *replaced_key == key.public_key)
}

fn build_key_name(node: &Enrollment) -> String {
    let digest = hash_value("vfq/node-addresses/v1", &node.party.role.get_addresses());
    format!("registry-{}/{:.16}", node.id, digest.to_string())
}
