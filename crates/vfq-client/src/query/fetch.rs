//! Connects a [`Scatter`] to the coordinators' links, and verifies proofs as they arrive.

use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashSet, HashSetExt};
use futures::stream::{self, BoxStream, SelectAll};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use vfq_core::encoding::encode;
use vfq_core::ids::OwnerId;
use vfq_net::limits::MAX_PROOF_BYTES;
use vfq_net::proofs::{MissingReason, Outcome, ProofChunk, ProofTarget, ProveRequest};
use vfq_net::protocol::RequestError;
use vfq_net::{LinkError, ProofStream};
use vfq_sql::MAX_ANSWER_BYTES;
use vfq_verify::answer::{AnswerVerifier, ReportedReason};

use super::scatter::{RequestId, Scatter, Step};
use crate::AnswerStats;
use crate::clock::measure_cpu_time;
use crate::coordinators::RoutingTable;

/// A proof may be this many times larger than the planner's estimate,
const PROOF_SIZE_TOLERANCE: usize = 64;
/// and may always have this size.
const MIN_PROOF_LIMIT_BYTES: usize = 256 << 10;
/// The most bytes that a chunk adds to an owner's proof, including a notice that it is late.
const MAX_FRAMING_BYTES: usize = 32;
/// The number of proofs that are verified together. Small batches leave SIMD lanes empty.
const BATCH_SIZE: usize = 512;
/// The longest time that a proof waits for its batch to fill.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(15);
/// How long one answer's verification runs before other tasks on its thread get a turn.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// A timer that fires later than this shows that the client itself was not running.
const MAX_TIMER_LAG: Duration = Duration::from_millis(3);
/// The longest extra wait for replies that arrived while the client was not running.
const MAX_LAG_COMPENSATION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(super) struct FetchLimits {
    /// How long to wait for late owners after the last proof, once coverage is met.
    grace_period: Duration,
    /// The estimated mean size of one proof.
    expected_proof_bytes: u32,
    /// The size above which coordinators drop a proof, so that one owner cannot saturate the link.
    pub max_proof_bytes: usize,
}

impl FetchLimits {
    /// Derives the limits from the `estimated_bytes` of all proofs that `verifier` expects.
    pub fn new(verifier: &AnswerVerifier, estimated_bytes: u64, grace_period: Duration) -> Self {
        let proof_count: usize =
            verifier.scans().iter().map(|scan| scan.bound().targets.len()).sum();
        let mean_bytes = (estimated_bytes as usize / proof_count.max(1)).min(MAX_PROOF_BYTES);
        let max_proof_bytes =
            (mean_bytes * PROOF_SIZE_TOLERANCE).clamp(MIN_PROOF_LIMIT_BYTES, MAX_PROOF_BYTES);
        Self { grace_period, expected_proof_bytes: mean_bytes as u32, max_proof_bytes }
    }
}

/// Requests every proof that `verifier` lacks, and reports a reason for each that stays missing.
pub(super) async fn fetch_proofs(
    table: &RoutingTable,
    verifier: &mut AnswerVerifier,
    limits: FetchLimits,
    stats: &mut AnswerStats,
) {
    let routes = table.get_routes();
    let scans = verifier.scans();
    let owners_by_scan = scans.iter().map(|scan| {
        scan.list_missing().map(|(owner, _)| owner).filter(|owner| owner.index() < routes.len())
    });
    let mut fetch = Fetch {
        scatter: Scatter::new(&routes, owners_by_scan, limits.grace_period),
        encoded_scans: scans.iter().map(|scan| encode(&scan.bound().scan).into()).collect(),
        table,
        verifier,
        limits,
        start: Instant::now(),
        replies: SelectAll::new(),
        unverified: Vec::with_capacity(BATCH_SIZE),
        stats,
    };
    fetch.run_to_completion().await;
    for (scan_index, owner, reason) in fetch.scatter.list_failures() {
        fetch.verifier.report_failure(scan_index, owner, reason);
    }
    for coordinator in fetch.scatter.list_slow_coordinators() {
        table.peers[usize::from(coordinator)].demote();
    }
}

/// A chunk, or the reason that the request will yield no more chunks.
type Reply = (RequestId, Result<ProofChunk, ReportedReason>);

struct ReceivedProof {
    request: RequestId,
    scan_index: usize,
    owner: OwnerId,
    proof: Bytes,
    arrival_time: Duration,
}

struct Fetch<'a> {
    table: &'a RoutingTable,
    verifier: &'a mut AnswerVerifier,
    encoded_scans: Vec<Bytes>,
    limits: FetchLimits,
    start: Instant,
    scatter: Scatter<'a>,
    /// Dropping the streams cancels the open requests.
    replies: SelectAll<BoxStream<'static, Reply>>,
    /// In order of arrival. `scatter` still awaits these proofs.
    unverified: Vec<ReceivedProof>,
    stats: &'a mut AnswerStats,
}

impl Fetch<'_> {
    async fn run_to_completion(&mut self) {
        let (mut wake_time, mut slice_start) = (Duration::ZERO, self.stats.verify_cpu_time);
        loop {
            // No timeout is judged while a proof that has arrived is unverified. Batches shrink
            // towards the end, so that the last proof is verified at once.
            let now = self.start.elapsed();
            let batch_size = BATCH_SIZE.min(self.scatter.count_pending() * 3 / 4);
            if now >= wake_time || self.unverified.len() >= batch_size {
                self.verify_received();
            }
            let step = self.scatter.poll(now, || self.verifier.is_coverage_met(|_| false));
            let Step::WaitUntil(time) = step else { return };
            let oldest = self.unverified.first();
            wake_time = oldest.map_or(time, |first| time.min(first.arrival_time + MAX_BATCH_DELAY));
            self.send_requests();

            if self.stats.verify_cpu_time - slice_start > TIME_SLICE {
                tokio::task::yield_now().await;
                slice_start = self.stats.verify_cpu_time;
            }
            if let Some(reply) = self.receive_reply(self.start + wake_time).await {
                self.handle_ready_replies(reply);
            }
        }
    }

    /// Handles `first` and the replies that have already arrived, until a batch is full.
    fn handle_ready_replies(&mut self, first: Reply) {
        self.handle_reply(first);
        // The bound keeps an endless stream of empty chunks from suppressing timeouts.
        for _ in 0..BATCH_SIZE {
            if self.unverified.len() >= BATCH_SIZE {
                break;
            }
            let Some(reply) = self.replies.next().now_or_never().flatten() else { break };
            self.handle_reply(reply);
        }
    }

    fn handle_reply(&mut self, (request, result): Reply) {
        match result {
            Ok(chunk) => self.handle_chunk(request, &chunk),
            Err(reason) => {
                self.verify_received();
                self.scatter.close_request(request, reason);
            }
        }
    }

    fn send_requests(&mut self) {
        let FetchLimits { expected_proof_bytes, max_proof_bytes, .. } = self.limits;
        while let Some(id) = self.scatter.pop_request(self.start.elapsed()) {
            let request = self.scatter.get_request(id);
            let add_version =
                |&owner| ProofTarget::new(owner, self.verifier.get_version(owner).unwrap_or(0));
            let link = &self.table.peers[usize::from(request.coordinator)].link;
            let chunks = link.prove(ProveRequest {
                scan: self.encoded_scans[request.scan_index].clone(),
                targets: request.owners.iter().map(add_version).collect(),
                expected_proof_bytes,
                max_proof_bytes: max_proof_bytes as u32,
            });
            let max_bytes = request.owners.len() * (max_proof_bytes + MAX_FRAMING_BYTES);
            self.replies.push(read_replies(id, chunks, max_bytes.min(MAX_ANSWER_BYTES as usize)));
        }
    }

    async fn receive_reply(&mut self, wake_time: Instant) -> Option<Reply> {
        match timeout_at(wake_time, self.replies.next()).await {
            Ok(reply) => reply,
            // On a busy machine, replies may sit in sockets that the links have not read yet.
            // The client's own delay must not count against owners.
            Err(_) if self.unverified.is_empty() && wake_time.elapsed() > MAX_TIMER_LAG => {
                let compensation = wake_time.elapsed().min(MAX_LAG_COMPENSATION);
                timeout(compensation, self.replies.next()).await.unwrap_or_default()
            }
            Err(_) => None,
        }
    }

    fn handle_chunk(&mut self, request: RequestId, chunk: &ProofChunk) {
        self.stats.answer_bytes += chunk.0.len() as u64;
        let arrival_time = self.start.elapsed();
        let scan_index = self.scatter.get_request(request).scan_index;
        // An owner has at most two outcomes: `Late` and a final one.
        let max_item_count = 2 * self.scatter.get_request(request).owners.len();
        for (owner, outcome) in chunk.iter().map_while(Result::ok).take(max_item_count) {
            match outcome {
                Outcome::Proof(_) if !self.scatter.is_awaited(request, owner) => {}
                Outcome::Proof(proof) => {
                    let proof = chunk.0.slice_ref(proof);
                    self.unverified.push(ReceivedProof {
                        request,
                        scan_index,
                        owner,
                        proof,
                        arrival_time,
                    });
                }
                Outcome::Late => self.scatter.record_late(request, owner),
                Outcome::Missing(reason) => {
                    self.scatter.record_failure(request, owner, convert_reason(reason));
                }
            }
        }
    }

    fn verify_received(&mut self) {
        while let Some(scan_index) = self.unverified.first().map(|first| first.scan_index) {
            // Two coordinators can deliver different proofs for one owner. Each is judged by
            // itself, so the second waits for the next batch.
            let mut owners = HashSet::with_capacity(self.unverified.len());
            let is_in_batch = |other: &mut ReceivedProof| {
                other.scan_index == scan_index && owners.insert(other.owner)
            };
            let mut batch: Vec<_> = self.unverified.extract_if(.., is_in_batch).collect();
            let proofs =
                batch.iter_mut().map(|other| (other.owner, std::mem::take(&mut other.proof)));
            let verify_batch = || self.verifier.add_contributions(scan_index, proofs);
            for (owner, error) in measure_cpu_time(&mut self.stats.verify_cpu_time, verify_batch) {
                tracing::debug!("rejected a contribution of owner {owner}: {error}");
            }
            let now = self.start.elapsed();
            for ReceivedProof { request, owner, .. } in batch {
                if self.verifier.scans()[scan_index].has_proof(owner) {
                    self.scatter.record_verified(request, owner, now);
                } else {
                    self.scatter.record_failure(request, owner, ReportedReason::InvalidProof);
                }
            }
            self.unverified.retain(|other| self.scatter.is_awaited(other.request, other.owner));
        }
    }
}

/// Yields the chunks of request `id` up to a total of `max_bytes`, and then one error.
fn read_replies(id: RequestId, chunks: ProofStream, max_bytes: usize) -> BoxStream<'static, Reply> {
    let read_reply = move |open: Option<(ProofStream, usize)>| async move {
        let (mut chunks, remaining_bytes) = open?;
        let reason = match chunks.next().await {
            Some(Ok(chunk)) if chunk.0.len() < remaining_bytes => {
                // Empty chunks count too, so that every stream ends.
                let remaining_bytes = remaining_bytes - chunk.0.len().max(1);
                return Some(((id, Ok(chunk)), Some((chunks, remaining_bytes))));
            }
            Some(Err(LinkError::Request(RequestError::Overloaded(_)))) => {
                ReportedReason::Overloaded
            }
            _ => ReportedReason::Unreachable,
        };
        Some(((id, Err(reason)), None))
    };
    stream::unfold(Some((chunks, max_bytes)), read_reply).boxed()
}

fn convert_reason(reason: MissingReason) -> ReportedReason {
    match reason {
        MissingReason::Offline => ReportedReason::Offline,
        MissingReason::Stalled => ReportedReason::Stalled,
        MissingReason::Declined => ReportedReason::Declined,
        MissingReason::DataLost => ReportedReason::DataLost,
        MissingReason::TooLarge => ReportedReason::ProofTooLarge,
        MissingReason::UnknownVersion | MissingReason::MissingView | MissingReason::InvalidScan => {
            ReportedReason::OwnerError
        }
    }
}
