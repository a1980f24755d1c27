//! The job by which a lane's tasks reach the owners.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::{ProofChunk, ProofTarget, append_item};

use crate::limits::ASSUMED_UPLINK_BYTES_PER_MS;

/// The part of a lane that some owners receive.
#[derive(Clone)]
pub struct Task {
    /// The digest of their assignment.
    pub assignment: Hash,
    pub encoded: Vec<u8>,
}

/// Sends owners their tasks through the shards.
pub struct LaneJob {
    pub tasks: FxHashMap<OwnerId, Arc<Task>>,
    pub expected_time: Duration,
    /// The owners at which the lane's estimated cost explains a long evaluation.
    pub costly_owners: FxHashSet<OwnerId>,
    pub chunks: mpsc::UnboundedSender<ProofChunk>,
}

impl LaneJob {
    /// Appends the two fields of a [`LaneRequest`](vfq_protocol::old_rounds::LaneRequest).
    pub(super) fn append_request(&self, target: &ProofTarget, batch: &mut Vec<u8>) {
        append_item(batch, &target.version);
        batch.extend_from_slice(&self.tasks[&target.owner].encoded);
    }

    /// Returns the bytes whose transmission takes as long as one owner is expected to need.
    pub(super) fn estimate_target_bytes(&self) -> usize {
        (self.expected_time.as_micros() as u64 * ASSUMED_UPLINK_BYTES_PER_MS / 1_000) as usize
    }
}
