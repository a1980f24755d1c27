//! The messages between registry nodes. Any of them may be lost, delayed or duplicated.
//!
//! Peers are authenticated and may crash. They are trusted to follow Raft, but not to verify writes.

use std::collections::BTreeSet;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{NodeSignature, RegistryKeySet};
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, Signature, Signed};
use vfq_core::sync::Nonce;

use super::recovery::{RecoveryReport, RecoveryRequest, RecoveryTarget};
use super::store::AppliedPosition;
use crate::archive::block_id::BlockId;
use crate::storage::raft_log::{LogImage, RaftEntry, Snapshot};

/// The Raft messages that cross the network. [`RaftMessage`] encodes an index into this list.
const RAFT_MESSAGE_TYPES: [MessageType; 8] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// The latest key set that the sender knows.
    KeySet(Signed<RegistryKeySet>),
    Raft(RaftMessage),
    /// From the leader of `term`, to a follower that needs compacted entries.
    Snapshot {
        term: u64,
        snapshot: Snapshot,
    },
    /// To the leader: the sender's signature of the checkpoint with `size` leaves.
    Signature {
        size: u64,
        signature: Signature,
    },
    /// From the leader: enough signatures of one checkpoint.
    Checkpoint {
        size: u64,
        root: Hash,
        signatures: Vec<NodeSignature>,
    },
    RecoveryRequest(RecoveryRequest),
    /// Answers the request with this `nonce` and `round`.
    RecoveryReport {
        nonce: Nonce,
        round: u64,
        report: RecoveryReport,
    },
    /// Asks for a log that satisfies `target` and extends what the sender has applied.
    LogRequest {
        target: RecoveryTarget,
        position: AppliedPosition,
    },
    /// `image` is `None` if the sender's log does not extend the requester's position. Its snapshot
    /// has no data if its entries start at that position.
    LogResponse {
        target: RecoveryTarget,
        image: Option<LogImage>,
    },
    /// Asks for archive blocks of the history that `generation` continues.
    BlockRequest {
        first: BlockId,
        block_count: usize,
        generation: u64,
    },
    /// The leading requested blocks that the sender holds intact.
    BlockResponse {
        first: BlockId,
        blocks: Bytes,
    },
    /// The sender can send no block from `first` up to `next_index`.
    BlockUnavailable {
        first: BlockId,
        next_index: u64,
        /// Whether it has them in cold storage. Otherwise it lacks them.
        is_cold: bool,
        /// What the sender's disk has for `first`. The requester can verify a tile by itself.
        unconfirmed_tile: Option<Bytes>,
    },
    /// Asks for a [`Self::Pong`] with the sender's `tick`.
    Ping {
        tick: u64,
    },
    Pong {
        tick: u64,
    },
    /// From the recipient's own connection: more bytes of a long message of the sender have arrived.
    PartialMessage,
    /// To the leader, whose heartbeats wait behind a long message: that message is still arriving.
    PartialMessageAck,
    /// To the leader: the sender has redirected the clients with these keys to it.
    Redirects(BTreeSet<PublicKey>),
    /// To the leader: the sender, or the coordinator with this key, finds it slow.
    SlowLeader(Option<PublicKey>),
    /// From the last leader, which has stepped down for such complaints.
    SlowLeaderSteppedDown,
}

/// The fields of the library's message that this cluster uses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    type_index: usize,
    pub term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    entries: Vec<RaftEntry>,
}

impl RaftMessage {
    /// Returns `None` for a type that never crosses the network.
    pub fn from_library(message: eraftpb::Message) -> Option<Self> {
        let eraftpb::Message {
            msg_type,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            ..
        } = message;
        let type_index = RAFT_MESSAGE_TYPES.iter().position(|&listed| listed == msg_type)?;
        let entries = message.entries.into_iter().map(RaftEntry::from).collect();
        Some(Self {
            type_index,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            entries,
        })
    }

    /// Returns `None` for an unknown type, and for a term of 0. The caller sets the sender and the
    /// recipient.
    pub fn into_library(self) -> Option<eraftpb::Message> {
        let msg_type = *RAFT_MESSAGE_TYPES.get(self.type_index)?;
        // The library exempts a message of term 0 from its term checks, as a local one. It also
        // matches the term 0 with every index outside its log.
        if self.term == 0
            || self.entries.iter().any(|entry| entry.id.term == 0)
            || (msg_type == MessageType::MsgAppend && self.log_term == 0 && self.index > 0)
        {
            return None;
        }
        Some(eraftpb::Message {
            msg_type,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            entries: self.entries.into_iter().map(eraftpb::Entry::from).collect(),
            ..Default::default()
        })
    }
}
