//! The job by which a lane's tasks reach the owners.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_protocol::proofs::{ProofChunk, ProofTarget, append_item};

use super::Job;
use crate::limits::ASSUMED_UPLINK_BYTES_PER_MS;

/// The part of a lane that some owners receive.
pub struct Task {
    /// The digest of their assignment.
    pub assignment: Hash,
    pub encoded: Vec<u8>,
}

/// Sends owners their tasks through the shards.
pub struct LaneJob {
    pub tasks: FxHashMap<OwnerId, Arc<Task>>,
    pub expected_time: Duration,
    /// The owners for which [`Job::is_costly`] is true.
    pub costly_owners: FxHashSet<OwnerId>,
    pub chunks: mpsc::UnboundedSender<ProofChunk>,
}

impl Job for LaneJob {
    const CHUNK_BYTES: usize = 256 << 10;
    /// Every analyst of the round retries a late owner, which then sends the whole lane again.
    const MIN_LATE_MARGIN: Duration = Duration::from_millis(100);

    /// Appends the two fields of a [`LaneRequest`](vfq_protocol::rounds::LaneRequest).
    fn append_request(&self, target: &ProofTarget, batch: &mut Vec<u8>) {
        append_item(batch, &target.version);
        batch.extend_from_slice(&self.tasks[&target.owner].encoded);
    }

    fn estimate_target_bytes(&self) -> usize {
        (self.expected_time.as_micros() as u64 * ASSUMED_UPLINK_BYTES_PER_MS / 1_000) as usize
    }

    fn is_costly(&self, owner: OwnerId) -> bool {
        self.costly_owners.contains(&owner)
    }

    fn get_max_proof_bytes(&self) -> usize {
        MAX_PROOF_BYTES
    }

    fn record_cost(&self, _size_bytes: usize) {}

    fn deliver_chunk(&self, chunk: ProofChunk, _final_count: usize, _proof_count: usize) {
        // Sending fails once nobody waits for the results.
        let _ = self.chunks.send(chunk);
    }
}
