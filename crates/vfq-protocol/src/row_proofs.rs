//! The messages of the row-proof service.
//!
//! An owner subscribes to [`TaskCommand`]s at each of its coordinators, and answers with
//! [`TaskReport`]s in any order. The coordinator fetches a proof in parts, so that it neither
//! occupies the owner's uplink for long nor arrives faster than the analyst reads.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::MemberId;
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_core::state::RootId;

use crate::proofs::MissingReason;

/// The interval at which an owner repeats that it has accepted an unfinished task.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The size of every part of a proof but the first and the last. Each takes a round trip, and most
/// proofs for the default rule fit one.
pub const PART_BYTES: usize = 128 << 10;
/// The most scans in one request.
pub const MAX_PROVED_SCANS: usize = 1_024;
/// The largest [`RowProofRequest::scans`]. It exceeds that of a round request, and fits a frame.
pub const MAX_PROVED_SCAN_BYTES: usize = 3 << 20;
/// The largest encoded [`ProvedCells`].
pub const MAX_PROVED_CELLS_BYTES: usize = 64 << 20;

/// An analyst's request for one row proof from each of several owners.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowProofRequest {
    /// An encoded list of [`RowScan`]s.
    pub scans: Bytes,
    /// Distinct owners, each with the root to prove against.
    pub targets: Vec<RootId>,
    /// Selects the owners' queue.
    pub priority: Priority,
    /// Whether the answer may not need the proofs. An owner whose limits they would use up is then
    /// [`RowProofOutcome::Busy`], and the analyst asks again if it does need one.
    pub is_predicted: bool,
}

/// Why an analyst needs a row proof, most urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// An answer waits for the proof of a large contribution.
    DefaultRule,
    /// An answer is proved in full.
    Save,
    /// Nobody waits for the proof.
    Background,
}

/// What a coordinator reports about one target of a [`RowProofRequest`]. Nothing in it is verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowProofOutcome {
    /// The owner works on the proof. Repeats every [`HEARTBEAT_INTERVAL`] until a final outcome.
    Accepted,
    /// The owner's reply, and the root that the target names. Final.
    Proof(ProvedCells, Box<Signed<OwnerRoot>>),
    /// There will be no proof through this coordinator. Final.
    Missing(MissingReason),
    /// This analyst has too many unfinished tasks at the owner, and should ask again later. Final.
    Busy,
    /// The owner cannot create the proof in time, and has an older task of this coordinator. Final.
    Backlogged,
    /// [`Self::Missing`] from a coordinator that reaches no owner. Final.
    Unconfirmed(MissingReason),
}

/// An owner's cells for each scan of a request, and their proof.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvedCells {
    /// The first bytes of the row proof. An owner can send them while it computes the others.
    pub proof_prefix: Bytes,
    /// For each scan, the result of [`CellCodec::encode_cells`](vfq_core::row_scan::CellCodec).
    pub cells: Vec<Bytes>,
    /// The rest of the row proof of all of `cells`.
    pub proof: Bytes,
    /// Empty, unless the proof answers several of the analyst's requests of
    /// [`Priority::DefaultRule`]. It is then their encoded `SharedScans`, which `cells` are of.
    pub shared_scans: Bytes,
}

/// Identifies a task at one coordinator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId(pub u64);

/// One owner's part of a [`RowProofRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowProofTask {
    /// The member that asked, according to the coordinator.
    pub analyst: MemberId,
    /// The version of the owner's root to prove against.
    pub version: u64,
    /// Selects the queue.
    pub priority: Priority,
    /// See [`RowProofRequest::is_predicted`].
    pub is_predicted: bool,
    /// [`RowProofRequest::scans`], not yet validated, or the result of [`append_root`].
    pub scans: Bytes,
    /// The most bytes in the first [`TaskReport::Part`], which needs no [`TaskCommand::SendPart`].
    pub first_part_bytes: u32,
}

/// A coordinator's message to an owner about one task.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskCommand {
    /// Starts the task.
    Start(RowProofTask),
    /// Asks for the next [`TaskReport::Part`].
    SendPart,
    /// Abandons the task.
    Cancel,
}

/// An owner's message to a coordinator about one task.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskReport {
    /// See [`RowProofOutcome::Accepted`].
    Accepted,
    /// The next bytes of the encoded [`ProvedCells`].
    Part {
        /// The bytes.
        bytes: Bytes,
        /// The size of all later parts, or an estimate during the proving. The task ends at 0.
        remaining_bytes: u32,
    },
    /// Ends the task without a proof.
    Missing(MissingReason),
    /// Ends the task because the analyst's queue is full. The coordinator starts it again.
    Busy,
    /// Ends a task of [`Priority::DefaultRule`], because the owner's earlier work would make it late.
    Backlogged,
}

impl From<MissingReason> for TaskReport {
    fn from(reason: MissingReason) -> Self {
        Self::Missing(reason)
    }
}

impl RowProofRequest {
    /// Asks each of `targets` for one proof of all of `scans`.
    pub fn new(scans: &[RowScan], targets: Vec<RootId>, priority: Priority) -> Self {
        Self { scans: encode(scans).into(), targets, priority, is_predicted: false }
    }
}

/// Adds `root` to the encoded `scans`, for an owner whose backup predates that version.
pub fn append_root(scans: &[u8], root: &Signed<OwnerRoot>) -> Bytes {
    [scans, &encode(root)].concat().into()
}

/// Decodes [`RowProofTask::scans`].
pub fn decode_scans(bytes: &[u8]) -> Option<(Vec<RowScan>, Option<Signed<OwnerRoot>>)> {
    let result = decode(bytes).map(|scans| (scans, None));
    result.or_else(|_| decode(bytes).map(|(scans, root)| (scans, Some(root)))).ok()
}
