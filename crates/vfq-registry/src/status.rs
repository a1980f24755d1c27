//! What a node reports about itself at `GET /status`.

use serde::{Deserialize, Serialize};

/// The JSON body of `GET /status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's index in the registry key set.
    pub node_index: usize,
    /// False for a learner, and for a removed node.
    #[serde(default)]
    pub is_voter: bool,
    /// What the node is doing.
    pub role: NodeRole,
    /// The index of the node that it follows, or its own if it leads.
    pub leader_index: Option<usize>,
    /// The Raft term.
    pub term: u64,
    /// The tree size of its latest signed checkpoint; `None` while it serves no clients.
    pub checkpoint_size: Option<u64>,
    /// The number of archive blocks that failed their checksum and await repair.
    pub damaged_block_count: usize,
    /// The number of archive blocks that the node has yet to fetch after it received a snapshot.
    #[serde(default)]
    pub missing_block_count: u64,
    /// Whether another server may hold some of those blocks, so that the node is no copy of the log.
    #[serde(default)]
    pub lacks_history: bool,
    /// Why the node is out of service, and what an operator can do about it.
    pub problem: Option<String>,
    /// What the steward must do after it has replaced a majority. The node is ready for that.
    pub steward_action: Option<String>,
}

/// The part that a node currently has in the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// It accepts writes.
    Leader,
    /// It replicates the leader's log, or takes part in an election.
    Follower,
    /// It has not proved that its disk is current, so it counts toward no quorum.
    #[default]
    Recovering,
    /// Recovery cannot finish until missing nodes return or the steward runs
    /// `vfq steward recover`.
    NeedsOperator,
    /// A disk operation failed. The node reopens its storage until that succeeds.
    StorageFailed,
}
