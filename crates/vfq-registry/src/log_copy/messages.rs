//! The content of [`Request::LogCopy`] and [`Response::LogCopy`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{RegistryKeySet, SignedCheckpoint};
use vfq_core::encoding::{decode, encode};
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::sync::PrefixProof;
use vfq_net::{Link, LinkError};
use vfq_protocol::{Request, RequestError, Response};

use super::snapshot::SignedSnapshot;
use super::uncopied_blocks::UncopiedBlocks;
use crate::archive::block_id::BlockId;
use crate::archive::block_set::BlockSet;
use crate::storage::raft_log::LogImage;

/// The most blocks in one message: 512 KiB.
pub(crate) const MAX_BLOCK_COUNT: usize = 64;

/// A request to a registry node, unless it says otherwise.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CopyRequest {
    /// The result is [`CopyResponse::Report`].
    Report {
        /// The end of the sender's copy, if it has one and the node was last in recovery.
        checkpoint: Option<Box<SignedCheckpoint>>,
        /// Whether `checkpoint` states the sender's copy, even if it is `None`.
        is_copy_stated: bool,
        /// Whether the stated copy holds every write that the sender has confirmed.
        is_copy_complete: bool,
        /// The nodes that have been answering the sender much more slowly than a majority has.
        slow_node_indexes: Vec<usize>,
        /// The epoch and the tree size at the end of the sender's copy, or zeros.
        copy_end: (u32, u64),
    },
    /// The result is the [`CopyResponse::Snapshot`] of the node's latest checkpoint.
    ReadSnapshot,
    /// From the steward to a coordinator, which also accepts the nodes of this key set from then
    /// on. The result is the [`CopyResponse::Snapshot`] or [`CopyResponse::PartialSnapshot`] of its copy.
    ReadCopy(Signed<RegistryKeySet>),
    /// The result is the leading [`CopyResponse::Blocks`] from `first` on that the node holds.
    ReadBlocks {
        /// The first block.
        first: BlockId,
        /// A node of an earlier epoch holds another history, and refuses.
        epoch_number: u32,
    },
    /// Supplies consecutive blocks of [`NodeReport::lost_blocks`].
    WriteBlocks(BlockId, Bytes),
    /// From the steward: the node durably leaves consensus until the epoch with this number starts.
    Stop(u32),
    /// From the steward. The result is [`CopyResponse::Log`], with a proof for this tree size.
    ReadLog(u64),
    /// From the steward: a part of the log from which the stopped node continues.
    Restore {
        /// The position of `bytes` in the encoded log.
        offset: usize,
        /// The content.
        bytes: Bytes,
        /// Whether `bytes` complete the log.
        is_last: bool,
    },
    /// The result is the [`CopyResponse::Root`] in the entry at this log index.
    ReadRoot(u64),
    /// From the steward's previous key: the key set of a rotation that the log may lack. The node
    /// then admits the new key.
    AdoptKeySet(Signed<RegistryKeySet>),
    /// From the steward. The result is [`CopyResponse::UncopiedLog`].
    ReadUncopiedLog,
}

/// The result of a [`CopyRequest`]. Nothing in it is verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CopyResponse {
    /// The request has no further result.
    Done,
    /// The node's condition.
    Report(Box<NodeReport>),
    /// The end of a copy, or `None` if there is no copy.
    Snapshot(Option<Box<SignedSnapshot>>),
    /// Consecutive blocks.
    Blocks(Bytes),
    /// Everything that a node's write-ahead log holds.
    Log(Box<NodeLog>),
    /// A copy that is damaged or restored. Later entries may have been confirmed.
    PartialSnapshot(Box<SignedSnapshot>),
    /// An owner's root, or `None` if the entry publishes none.
    Root(Option<Box<Signed<OwnerRoot>>>),
    /// The node's latest snapshot, and its blocks after the longest copy that it knows of.
    UncopiedLog(Box<SignedSnapshot>, UncopiedBlocks),
}

/// What a node tells coordinators and the steward about itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeReport {
    /// The index of the node's key.
    pub node_index: usize,
    /// Whether the node is in recovery.
    pub is_recovering: bool,
    /// The latest epoch that the node has been part of, or has been stopped for.
    pub epoch_number: u32,
    /// The latest key set that the node knows, which may not be logged.
    pub key_set: Option<Signed<RegistryKeySet>>,
    /// Blocks that the node has yet to fetch.
    pub missing_blocks: BlockSet,
    /// Blocks that neither the node nor its peers hold.
    pub lost_blocks: BlockSet,
    /// Whether the node lacks blocks that its peers may hold.
    pub is_fetching_blocks: bool,
}

impl CopyRequest {
    /// A [`Self::Report`] that states nothing.
    pub const PROBE: Self = Self::Report {
        checkpoint: None,
        is_copy_stated: false,
        is_copy_complete: false,
        slow_node_indexes: Vec::new(),
        copy_end: (0, 0),
    };

    /// Decodes the content of a [`Request::LogCopy`].
    pub fn decode(bytes: &[u8]) -> Result<Self, RequestError> {
        decode(bytes).map_err(|error| RequestError::Invalid(error.to_string()))
    }
}

impl From<CopyResponse> for Response {
    fn from(response: CopyResponse) -> Self {
        Self::LogCopy(encode(&response).into())
    }
}

/// Sends `request` to the node or the coordinator at `link`.
pub async fn call_server(link: &Link, request: &CopyRequest) -> Result<CopyResponse, LinkError> {
    tracing::trace!(kind = ?std::mem::discriminant(request), "sending a request about the copies");
    match link.call(Request::LogCopy(encode(request).into())).await? {
        Response::LogCopy(bytes) => decode(&bytes).map_err(|_| LinkError::UnexpectedResponse),
        _ => Err(LinkError::UnexpectedResponse),
    }
}

/// A stopped node's signed snapshot and later Raft entries.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeLog {
    pub(crate) image: LogImage,
    /// From the requested tree size to that of the snapshot, if that is larger and the tiles exist.
    pub(crate) prefix_proof: Option<PrefixProof>,
}
