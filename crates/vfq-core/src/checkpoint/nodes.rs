//! The registry's membership: which nodes a key set has, and which changes of them are safe.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{MAX_REGISTRY_KEYS, RegistryKeySet, VerifierKey};
use crate::keys::PublicKey;

/// What a key set stores about a node, besides the key of a voter.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    index: u8,
    /// Without it, the node has the next of the [`RegistryKeySet::keys`].
    learner_key: Option<VerifierKey>,
    addresses: Option<[String; 2]>,
}

/// A member of the registry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RegistryNode {
    /// Identifies the node across key sets.
    pub index: u8,
    /// The node's key.
    pub key: VerifierKey,
    /// Whether it votes and signs. Otherwise it is a *learner*, which only receives the log.
    pub is_voter: bool,
    /// Where clients and where peers connect, unless the node is still as the genesis lists it.
    pub addresses: Option<[String; 2]>,
}

impl RegistryKeySet {
    /// Returns the voters and the learners, by ascending index.
    pub fn list_nodes(&self) -> Vec<RegistryNode> {
        let default_count = if self.nodes.is_empty() { self.keys.len() } else { 0 };
        let defaults = (0..=u8::MAX).map(|index| NodeRecord { index, ..NodeRecord::default() });
        let mut voter_keys = self.keys.iter().cloned();
        let build_node = |NodeRecord { index, learner_key, addresses }| {
            let is_voter = learner_key.is_none();
            let key = learner_key.or_else(|| voter_keys.next())?;
            Some(RegistryNode { index, key, is_voter, addresses })
        };
        let records = defaults.take(default_count).chain(self.nodes.iter().cloned());
        records.filter_map(build_node).collect()
    }

    /// Replaces the voters and the learners with `nodes`, which have ascending indexes.
    pub fn set_nodes(&mut self, nodes: Vec<RegistryNode>) {
        (self.keys, self.nodes) = Default::default();
        for RegistryNode { index, key, is_voter, addresses } in nodes {
            self.keys.extend(is_voter.then(|| key.clone()));
            let learner_key = (!is_voter).then_some(key);
            self.nodes.push(NodeRecord { index, learner_key, addresses });
        }
    }

    /// Returns the voter or the learner with `public_key`.
    pub fn find_node(&self, public_key: &PublicKey) -> Option<RegistryNode> {
        self.list_nodes().into_iter().find(|node| node.key.public_key == *public_key)
    }

    /// Returns the voter or the learner with `index`.
    pub fn get_node(&self, index: usize) -> Option<RegistryNode> {
        self.list_nodes().into_iter().find(|node| usize::from(node.index) == index)
    }

    /// Returns the indexes of the voters.
    pub fn list_voters(&self) -> BTreeSet<usize> {
        let voters = self.list_nodes().into_iter().filter(|node| node.is_voter);
        voters.map(|node| node.index.into()).collect()
    }

    /// [`Self::is_valid`], also for the learners and the indexes, which verifiers do not use.
    pub fn has_valid_nodes(&self) -> bool {
        let nodes = self.list_nodes();
        let keys = Vec::from_iter(nodes.iter().map(|node| node.key.clone()));
        let learner_count = self.nodes.iter().filter(|record| record.learner_key.is_some()).count();
        self.is_valid()
            && self.nodes.len() <= nodes.len().min(MAX_REGISTRY_KEYS)
            && nodes.len() == self.keys.len() + learner_count
            && nodes.is_sorted_by(|node, next| node.index < next.index)
            && Self { keys, ..self.clone() }.is_valid()
    }

    /// Returns whether every majority of `next` intersects every majority of this set: the voters
    /// keep their indexes, or the only change is that one node starts or stops voting.
    pub fn is_safe_predecessor(&self, next: &Self) -> bool {
        let list_keys = |set: &Self| {
            Vec::from_iter(set.list_nodes().iter().map(|node| (node.index, node.key.public_key)))
        };
        let changed_count = self.list_voters().symmetric_difference(&next.list_voters()).count();
        changed_count == 0 || changed_count == 1 && list_keys(self) == list_keys(next)
    }
}
