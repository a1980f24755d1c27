//! Collects one shard's outcomes for one lane into chunks.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use vfq_core::ids::OwnerId;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_protocol::proofs::{MissingReason, Outcome, ProofChunk, append_item};

use super::LaneJob;

/// A chunk of outcomes is delivered at this size.
const CHUNK_BYTES: usize = 256 << 10;

/// The capacity beyond [`CHUNK_BYTES`] that lets a typical last proof fit without reallocation.
const EXTRA_CAPACITY_BYTES: usize = 4 << 10;

/// A sweep sends a chunk whose first outcome is at least this old.
const MAX_CHUNK_AGE: Duration = Duration::from_millis(200);

/// A sweep sends a chunk that has this many outcomes for each one that is still expected. So a few
/// slow owners do not hold back the rest, and the number of partial chunks stays logarithmic.
const OUTCOMES_PER_STRAGGLER: usize = 16;

pub struct Collector {
    job: Arc<LaneJob>,
    /// The targets that have no final outcome.
    pending_count: usize,
    /// The pending targets that were reported as late.
    late_count: usize,
    /// When a result last arrived from a target that was not late.
    pub last_result_time: Duration,
    chunk: Chunk,
}

#[derive(Default)]
struct Chunk {
    items: Vec<u8>,
    started_at: Duration,
    final_count: usize,
    has_late_notice: bool,
}

impl Collector {
    pub fn new(job: Arc<LaneJob>, target_count: usize) -> Self {
        let (last_result_time, chunk) = Default::default();
        Self { job, pending_count: target_count, late_count: 0, last_result_time, chunk }
    }

    pub fn is_finished(&self) -> bool {
        self.pending_count == 0
    }

    pub fn estimate_target_bytes(&self) -> usize {
        self.job.estimate_target_bytes()
    }

    pub fn record_late_notice(&mut self, owner: OwnerId, now: Duration) {
        self.append_outcome(owner, Outcome::Late, now);
        self.late_count += 1;
        self.chunk.has_late_notice = true;
    }

    pub fn is_costly(&self, owner: OwnerId) -> bool {
        self.job.costly_owners.contains(&owner)
    }

    /// Records that `owner`, which was reported as late, is evaluating.
    pub fn record_evaluating_notice(&mut self, owner: OwnerId, is_costly: bool, now: Duration) {
        self.append_outcome(owner, Outcome::Evaluating { is_costly }, now);
        self.chunk.has_late_notice = true;
    }

    /// Records a final `outcome`, and sends the chunk if it is full or only late targets remain.
    pub fn record_outcome(
        &mut self,
        owner: OwnerId,
        outcome: Outcome<'_>,
        was_late: bool,
        now: Duration,
    ) {
        let outcome = match outcome {
            Outcome::Proof(proof) if proof.len() > MAX_PROOF_BYTES => {
                Outcome::Missing(MissingReason::TooLarge)
            }
            outcome => outcome,
        };
        self.append_outcome(owner, outcome, now);
        if !was_late && matches!(outcome, Outcome::Proof(_)) {
            self.last_result_time = now;
        }
        self.chunk.final_count += 1;
        self.pending_count -= 1;
        self.late_count -= usize::from(was_late);
        if self.chunk.items.len() >= CHUNK_BYTES || self.pending_count == self.late_count {
            self.send_chunk();
        }
    }

    /// Sends the outcomes that are known when the requests leave, which the analyst must retry.
    pub fn send_initial_chunk(&mut self) {
        if !self.chunk.items.is_empty() {
            self.send_chunk();
        }
    }

    /// Sends the chunk if it is old, is nearly complete, or reports a late owner, which the analyst
    /// must retry. Otherwise it keeps growing, since the leader gets one message for each chunk.
    pub fn send_due_chunk(&mut self, now: Duration) {
        let Chunk { items, started_at, final_count, has_late_notice, .. } = &self.chunk;
        let is_nearly_complete =
            *final_count >= (self.pending_count - self.late_count) * OUTCOMES_PER_STRAGGLER;
        let is_old = now >= *started_at + MAX_CHUNK_AGE;
        if !items.is_empty() && (*has_late_notice || is_nearly_complete || is_old) {
            self.send_chunk();
        }
    }

    fn append_outcome(&mut self, owner: OwnerId, outcome: Outcome<'_>, now: Duration) {
        if self.chunk.items.is_empty() {
            let expected_bytes = self.pending_count * self.job.estimate_target_bytes();
            self.chunk.items.reserve(expected_bytes.min(CHUNK_BYTES + EXTRA_CAPACITY_BYTES));
            self.chunk.started_at = now;
        }
        append_item(&mut self.chunk.items, &(owner, outcome));
    }

    fn send_chunk(&mut self) {
        // Sending fails once nobody waits for the results.
        let _ = self.job.chunks.send(ProofChunk(take(&mut self.chunk).items.into()));
    }
}
