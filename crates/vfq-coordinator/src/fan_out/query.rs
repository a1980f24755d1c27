//! The state of one request for proofs that its task, the dispatcher and the shards share.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_protocol::proofs::{ProofChunk, ProofRequest, ProofTarget, ProveRequest, append_item};

use crate::admission::Reservation;
use crate::limits::{MIN_TARGET_COST_BYTES, QUERY_WINDOW_BYTES};

/// The number of proofs that the analyst's size estimate is worth in the running mean.
const ESTIMATE_WEIGHT: usize = 4;

/// The destination of a query's outcomes.
pub trait ChunkSink: Send + Sync {
    /// Queues `chunk` without waiting.
    fn send_chunk(&self, chunk: ProofChunk);
    /// Returns the size of the chunks that are still queued.
    fn count_unsent_bytes(&self) -> usize;
}

/// What a router needs to know about the requests that it sends.
pub trait Job {
    /// A chunk of outcomes is delivered at this size.
    const CHUNK_BYTES: usize;

    /// The least time beyond an owner's mean round-trip time after which a reply is late.
    const MIN_LATE_MARGIN: Duration;

    /// Appends the request for `target` to the `batch` of its connection.
    fn append_request(&self, target: &ProofTarget, batch: &mut Vec<u8>);

    /// Returns the bytes that one more target is expected to cost: its request and its reply.
    fn estimate_target_bytes(&self) -> usize;

    /// Returns whether the estimated cost of the request explains a long evaluation at `owner`.
    fn is_costly(&self, _owner: OwnerId) -> bool {
        false
    }

    /// Returns the size above which a reply is dropped.
    fn get_max_proof_bytes(&self) -> usize;

    /// Records that owners sent `size_bytes`.
    fn record_cost(&self, size_bytes: usize);

    /// Forwards `chunk`, which has `final_count` final outcomes, `proof_count` of them proofs.
    fn deliver_chunk(&self, chunk: ProofChunk, final_count: usize, proof_count: usize);
}

pub struct Query {
    pub analyst: MemberId,
    pub scan: Bytes,
    pub max_proof_bytes: usize,
    pub cancellation: CancellationToken,
    sink: Box<dyn ChunkSink>,
    reservation: Reservation,
    proof_count: AtomicUsize,
    proof_bytes: AtomicUsize,
    /// The bytes that were charged to the analyst and have not arrived.
    reserved_bytes: AtomicUsize,
    completion: Notify,
}

impl Job for Query {
    /// Takes 5 ms at 100 Mbit/s.
    const CHUNK_BYTES: usize = 60 << 10;
    const MIN_LATE_MARGIN: Duration = Duration::from_millis(40);

    fn append_request(&self, target: &ProofTarget, batch: &mut Vec<u8>) {
        let Self { analyst, ref scan, .. } = *self;
        append_item(batch, &ProofRequest { analyst, version: target.version, scan });
    }

    fn estimate_target_bytes(&self) -> usize {
        let proof_bytes = self.proof_bytes.load(Relaxed) / self.proof_count.load(Relaxed);
        (self.scan.len() + proof_bytes).max(MIN_TARGET_COST_BYTES)
    }

    fn get_max_proof_bytes(&self) -> usize {
        self.max_proof_bytes
    }

    /// What was not reserved becomes the analyst's excess.
    fn record_cost(&self, size_bytes: usize) {
        let reserved_bytes =
            self.reserved_bytes.update(Relaxed, Relaxed, |bytes| bytes.saturating_sub(size_bytes));
        let excess_bytes = size_bytes.saturating_sub(reserved_bytes);
        self.reservation.account.excess_bytes.fetch_add(excess_bytes, Relaxed);
    }

    fn deliver_chunk(&self, chunk: ProofChunk, final_count: usize, proof_count: usize) {
        self.proof_bytes.fetch_add(chunk.0.len(), Relaxed);
        self.proof_count.fetch_add(proof_count, Relaxed);
        if !self.cancellation.is_cancelled() {
            self.sink.send_chunk(chunk);
        }
        // Releasing comes after sending, so that the request's result follows every chunk.
        if self.reservation.release_targets(final_count) == 0 {
            self.completion.notify_one();
        }
    }
}

impl Query {
    pub fn new(
        analyst: MemberId,
        request: &ProveRequest,
        reservation: Reservation,
        sink: Box<dyn ChunkSink>,
    ) -> Self {
        Self {
            analyst,
            scan: request.scan.clone(),
            max_proof_bytes: request.max_proof_bytes as usize,
            cancellation: CancellationToken::new(),
            sink,
            reservation,
            proof_count: ESTIMATE_WEIGHT.into(),
            proof_bytes: (ESTIMATE_WEIGHT * request.expected_proof_bytes as usize).into(),
            reserved_bytes: 0.into(),
            completion: Notify::new(),
        }
    }

    pub fn add_reserved_bytes(&self, size_bytes: usize) {
        self.reserved_bytes.fetch_add(size_bytes, Relaxed);
    }

    /// Returns and clears the excess of all of the analyst's queries.
    pub fn take_excess_bytes(&self) -> usize {
        self.reservation.account.excess_bytes.swap(0, Relaxed)
    }

    /// Returns how many of the `undispatched_count` targets fit in the query's window now.
    pub fn count_dispatchable_targets(&self, undispatched_count: usize) -> usize {
        let target_bytes = self.estimate_target_bytes();
        let dispatched_count = self.reservation.count_targets() - undispatched_count;
        let used_bytes = dispatched_count * target_bytes + self.sink.count_unsent_bytes();
        QUERY_WINDOW_BYTES.saturating_sub(used_bytes).div_ceil(target_bytes).min(undispatched_count)
    }

    /// Waits until every target has a final outcome.
    pub async fn wait_until_answered(&self) {
        self.completion.notified().await;
    }
}
