//! Keeps the Raft configuration equal to the key set of the applied state.
//!
//! The library changes its configuration when an entry is applied, which is safe on two conditions.
//! The log admits only a change of one voter. And a log that holds a change also holds the commit of
//! the previous one, because the sequencer proposes a key set only after it has applied the last.
//! So a candidate's configuration is at most one step behind its log.

use raft::RawNode;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState};
use vfq_core::checkpoint::RegistryKeySet;

use crate::storage::raft_log::RaftStorage;

pub(super) fn build_conf_state(key_set: &RegistryKeySet) -> ConfState {
    let list_ids = |is_voter: bool| {
        let nodes = key_set.list_nodes().into_iter().filter(move |node| node.is_voter == is_voter);
        nodes.map(|node| get_raft_id(node.index.into()))
    };
    ConfState::from((list_ids(true), list_ids(false)))
}

/// Gives `raw_node` the voters and the learners of `key_set`.
pub(super) fn apply_key_set(raw_node: &mut RawNode<RaftStorage>, key_set: &RegistryKeySet) {
    let (current, next) = (raw_node.raft.prs().conf().to_conf_state(), build_conf_state(key_set));
    let next_ids = [&next.voters[..], &next.learners].concat();
    // In this order, a voter remains after each step.
    for (change_type, ids, unchanged_ids) in [
        (ConfChangeType::AddNode, &next.voters, &current.voters),
        (ConfChangeType::AddLearnerNode, &next.learners, &current.learners),
        (ConfChangeType::RemoveNode, &current.voters, &next_ids),
        (ConfChangeType::RemoveNode, &current.learners, &next_ids),
    ] {
        for &node_id in ids.iter().filter(|id| !unchanged_ids.contains(id)) {
            let changes = vec![ConfChangeSingle { change_type, node_id, ..Default::default() }];
            let change = ConfChangeV2 { changes: changes.into(), ..Default::default() };
            raw_node.apply_conf_change(&change).expect("the change affects one node");
        }
    }
    raw_node.mut_store().conf_state = next;
}

/// Raft ids start at 1, because 0 means no node.
pub(super) fn get_raft_id(node_index: usize) -> u64 {
    node_index as u64 + 1
}
