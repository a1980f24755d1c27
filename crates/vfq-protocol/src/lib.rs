//! The messages between a party and a coordinator or registry node.
//!
//! Each frame holds one message. Requests are multiplexed by id. A request receives any number of
//! partial responses and then one final result.

pub mod certification;
pub mod lane;
pub mod limits;
pub mod proofs;
pub mod rounds;
pub mod row_proofs;
mod scan_compression;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::attestation::AttestationProofs;
use vfq_core::checkpoint::{NodeSignature, RegistryKeySet, SignedCheckpoint};
use vfq_core::entry::{EvidenceSubject, MemberEnrollment, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::{OwnerId, PinId};
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::merkle::{Frontier, LogHasher};
use vfq_core::round::{Lane, LaneId, ResultBlocks, Round, RoundId, RoundRequest, SubscriptionId};
use vfq_core::state::StateDelta;
use vfq_core::sync::{Nonce, PrefixProof, Receipt, SealedCheckpoint, StateUpdate, SyncScope};
pub use vfq_replica::UnattestableOwners;
use vfq_replica::{Rejection, Replica};

use crate::certification::{
    AttestationRequest, CertifierRequest, CertifierResponse, RelayedRequest,
};
use crate::rounds::{
    LaneUpdate, OpeningsRequest, OwnerOpening, RetryRequest, RoundProposal, RoundUpdate,
};
use crate::row_proofs::{RowProofOutcome, RowProofRequest, TaskCommand, TaskId, TaskReport};

/// Identifies an unfinished request on one connection. The dialer chooses it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// A message from the dialer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ClientMessage {
    /// Asks for a [`ServerMessage::Pong`].
    Ping,
    /// Starts a request.
    Request(RequestId, Request),
    /// Abandons a request. A submitted write may still take effect.
    Cancel(RequestId),
    /// A message that only an owner may send, to a coordinator.
    Owner(OwnerMessage),
}

/// An owner's part in the fan-out.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum OwnerMessage {
    /// States whether this connection answers lanes. It does not until it says so.
    SetServing(bool),
    /// A batch of [`Outcome`](crate::proofs::Outcome) items for the oldest unanswered
    /// requests of one lane, in order.
    LaneOutcomes(Lane, Bytes),
    /// Leading bytes of the lane's next [`Self::LaneOutcomes`]. Other messages pass between parts.
    LaneOutcomesPart(Lane, Bytes),
    /// The owner is still evaluating the lane's oldest unanswered request.
    LaneProgress(Lane),
}

/// A message from the server.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ServerMessage {
    /// Answers a [`ClientMessage::Ping`], or shows that a large frame is still arriving.
    Pong,
    /// One of the responses that precede a request's result.
    Partial(RequestId, Response),
    /// Ends a request.
    Final(RequestId, Result<Response, RequestError>),
    /// To an owner: the catalog, the coordinators or its own record changed. Every checkpoint of at
    /// least this size includes the change.
    StateChanged(u64),
    /// To an owner: a batch of [`LaneRequest`](crate::rounds::LaneRequest) items.
    LaneRequests(Lane, Bytes),
}

/// An operation that a server performs for the dialer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    /// To a coordinator. The result is [`Response::State`].
    Sync(SyncRequest),
    /// To a coordinator or the registry's leader. The result is [`Response::Receipt`].
    Submit(Box<Write>),
    /// To any registry node: verify this encoded fraud proof, and sign its report. A coordinator
    /// asks all nodes. The result is [`Response::FraudSignatures`].
    VerifyFraud(Box<EvidenceSubject>, Bytes),
    /// Part of another request. The result is [`Response::Done`], or after the last part that of
    /// the whole request.
    Part(RequestPart),
    /// To the registry's leader: include this root of a nonce batch in the next seal. The result is
    /// [`Response::Done`], which does not promise that the seal commits.
    SealNonces(Hash),
    /// To any registry node. Yields [`Response::Snapshot`], then [`Response::Entries`] for each
    /// later checkpoint, and ends only with an error.
    Follow,
    /// To a coordinator or any registry node. The result is [`Response::Consistency`].
    ProveConsistency {
        /// The size of the earlier tree.
        old_size: u64,
        /// The size of the later tree.
        new_size: u64,
    },
    /// Like [`Self::Follow`], for a caller that holds the state at the checkpoint of this size. The
    /// entries start there and no snapshot precedes them, unless the node is far ahead.
    FollowFrom(u64),
    /// To a coordinator. The result is [`Response::Members`].
    ListMembers,
    /// To a coordinator. Yields [`Response::RowProof`] until every target has a final outcome, and
    /// then [`Response::Done`].
    ProveRows(RowProofRequest),
    /// From an owner to a coordinator. Yields [`Response::RowProofCommand`], and never ends.
    SubscribeRowProofs,
    /// From an owner to a coordinator. The result is [`Response::Done`].
    ReportRowProofs(Vec<(TaskId, TaskReport)>),
    /// To a coordinator. The result is the [`Response::Round`] of the round that lists `request`.
    JoinRound {
        /// The scans.
        request: Signed<RoundRequest>,
        /// The size of the checkpoint whose state the caller holds, or 0.
        known_size: u64,
    },
    /// To a coordinator, for an audit. The result is the [`Response::Round`], with its scans, of
    /// the first open round from `first` on. It waits for one.
    GetRound {
        /// The earliest round to return. Its checkpoint must not precede `known_size`.
        first: RoundId,
        /// The size of the checkpoint whose state the caller holds, or 0.
        known_size: u64,
    },
    /// To the registry's leader: put these scans in a round. The result is [`Response::Admission`].
    /// A coordinator passes on an analyst's own request, and returns [`Response::Done`].
    QueueScans(Signed<RoundRequest>),
    /// An encoded `vfq_registry::log_copy::CopyRequest`. The result is [`Response::LogCopy`].
    LogCopy(Bytes),
    /// To a coordinator. Yields [`Response::Done`], and then [`Response::Lane`] for each of the
    /// caller's requests that names the subscription. It replaces an earlier one with the identifier.
    Subscribe {
        /// The subscription.
        id: SubscriptionId,
        /// The digests of the requests whose retained updates are sent first.
        replayed_requests: Vec<Hash>,
    },
    /// To a coordinator: ask these owners, and log a further entry. The updates go to the request's
    /// subscription. The result is [`Response::Done`].
    RetryOwners(RetryRequest),
    /// To a coordinator, from an asker of the scan or an auditor. The result is
    /// [`Response::Openings`].
    GetOpenings(OpeningsRequest),
    /// To a coordinator: retain the openings of the caller's scans in this round for a further
    /// lifetime. The result is [`Response::Done`].
    RenewOpenings(RoundId),
    /// To the registry's leader. Yields [`Response::Proposal`], and ends when it ceases to lead.
    FollowProposals,
    /// To the registry's leader: log this entry. The result is [`Response::Done`], which does not
    /// promise that it commits.
    SubmitBlocks(Signed<ResultBlocks>),
    /// To a certifier.
    Certifier(CertifierRequest),
    /// From an owner to either of its coordinators. The result is that of the certifier.
    RelayToCertifier(Box<RelayedRequest>),
    /// To a coordinator or any registry node. The result is [`Response::Attestations`].
    GetAttestations(AttestationRequest),
    /// To a coordinator. The result is [`Response::PinnedState`].
    GetPinnedState(PinId, SyncScope),
    /// To a coordinator. Yields [`Response::LeafHashes`] for the end of the log and then for each
    /// later checkpoint, and ends only with an error.
    FollowLeafHashes,
    /// To any registry node, also one that is out of service. The result is [`Response::KeySet`].
    GetKeySet,
}

/// Asks for the changes of the registry's state since a checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncRequest {
    /// The part of the state to return.
    pub scope: SyncScope,
    /// The size of the checkpoint whose state the caller holds, or 0.
    pub known_size: u64,
    /// If present, the response waits for a checkpoint that seals this nonce.
    pub nonce: Option<Nonce>,
}

/// A partial response or a successful result. Nothing in it is verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Response {
    /// The request has no further result.
    Done,
    /// A checkpoint and the state changes that lead to it.
    State(Box<StateUpdate>),
    /// The proof that a checkpoint includes a write.
    Receipt(Box<Receipt>),
    /// The whole state at the node's latest checkpoint.
    Snapshot {
        /// The checkpoint.
        checkpoint: Box<SealedCheckpoint>,
        /// The state that it seals.
        state: Box<Replica>,
        /// The frontier of the log at that checkpoint.
        frontier: Frontier<LogHasher>,
    },
    /// The log between the previous checkpoint of this request and a later one.
    Entries {
        /// Every leaf in order. The last one is the seal of `checkpoint`.
        leaves: Vec<Vec<u8>>,
        /// The checkpoint, with every signature that the node has.
        checkpoint: Box<SignedCheckpoint>,
    },
    /// The root of the earlier tree and its consistency proof.
    Consistency(PrefixProof),
    /// Each member's latest enrollment.
    Members(Vec<Signed<MemberEnrollment>>),
    /// An outcome for one target of a [`Request::ProveRows`].
    RowProof(OwnerId, RowProofOutcome),
    /// To an owner: a command for one of its row-proof tasks.
    RowProofCommand(TaskId, TaskCommand),
    /// A round and its checkpoint.
    Round(Box<RoundUpdate>),
    /// To a subscription: blocks, a log proof or a status.
    Lane(LaneUpdate),
    /// The openings that the coordinator retains.
    Openings(Vec<OwnerOpening>),
    /// A round that the leader has proposed.
    Proposal(RoundProposal),
    /// The scans of a round whose entry is in the next [`Self::Entries`].
    RoundContent(Arc<Round>),
    /// An encoded `vfq_registry::log_copy::CopyResponse`.
    LogCopy(Bytes),
    /// The result of a certifier.
    Certifier(CertifierResponse),
    /// Logged attestations with their proofs, and the unproved result of
    /// [`Replica::find_unattestable_owners`].
    Attestations(Box<AttestationProofs>, UnattestableOwners),
    /// The whole state of a pin, in the requested scope.
    PinnedState(Box<StateDelta>),
    /// The leader's answer to [`Request::QueueScans`].
    Admission(rounds::Admission),
    /// To a subscription: the size of the large blocks in the next [`Self::Lane`].
    NextBlocks {
        /// The digest of the request.
        request: Hash,
        /// The round and the lane.
        lane: LaneId,
        /// The size.
        size: rounds::BlocksSize,
    },
    /// The next leaves of the log.
    LeafHashes {
        /// In the first response, the frontier of the log before `hashes`.
        frontier: Option<Frontier<LogHasher>>,
        /// The hash of each leaf, in order.
        hashes: Vec<Hash>,
    },
    /// The latest key set that the node knows, which may not be logged.
    KeySet(Box<Signed<RegistryKeySet>>),
    /// The signature of one registry node, or from a coordinator those of a quorum.
    FraudSignatures(Vec<NodeSignature>),
}

/// A server's reason for not completing a request. It carries no proof, so a caller that must not
/// depend on one coordinator asks another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// The registry's rules do not admit the write.
    #[error("the registry rejected the write: {0}")]
    Rejected(Rejection),
    /// The server cannot complete the request now. A submitted write may still take effect.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// The server refused the request before doing any work for it.
    #[error("overloaded: {0}")]
    Overloaded(String),
    /// The caller's role does not allow the request, or this kind of server does not offer it.
    #[error("the server does not accept this request from this key")]
    Forbidden,
    /// The request is malformed or exceeds a size limit.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// Only the registry's leader accepts the request.
    #[error("the registry node is not the leader")]
    NotLeader {
        /// The key of the leader, if the node knows one.
        leader: Option<PublicKey>,
    },
}

/// Some bytes of an encoded [`Request`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RequestPart {
    /// Identifies the request among the incomplete ones of its connection.
    pub transfer_id: u64,
    /// The position of `bytes` in the encoded request.
    pub offset: usize,
    /// The content.
    pub bytes: Bytes,
    /// Whether `bytes` complete the request.
    pub is_last: bool,
}

impl RequestError {
    /// Returns the name of the variant, as a label of metrics.
    pub fn get_label(&self) -> &'static str {
        match self {
            Self::Rejected(_) => "rejected",
            Self::Unavailable(_) => "unavailable",
            Self::Overloaded(_) => "overloaded",
            Self::Forbidden => "forbidden",
            Self::Invalid(_) => "invalid",
            Self::NotLeader { .. } => "not_leader",
        }
    }
}

/// Appends the encoding of `value` to `output`.
pub fn append_encoding(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, output).expect("every message has sequences of known length");
}
