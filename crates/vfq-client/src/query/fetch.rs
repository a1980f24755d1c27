//! Connects a [`Scatter`] to the coordinators' links, and verifies contributions as they arrive.
//!
//! To the scatter, each lane of a round is one more scan, which follows the scans of views.

use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashSet, HashSetExt};
use futures::stream::{self, BoxStream, SelectAll};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use vfq_core::encoding::encode;
use vfq_core::ids::OwnerId;
use vfq_core::round::{Lane, LogProof};
use vfq_net::limits::MAX_PROOF_BYTES;
use vfq_net::proofs::{MissingReason, Outcome, ProofChunk, ProofTarget, ProveRequest};
use vfq_net::protocol::{Request, RequestError, Response};
use vfq_net::{LinkError, ResponseStream};
use vfq_sql::MAX_ANSWER_BYTES;
use vfq_verify::answer::{AnswerVerifier, ReportedReason};
use vfq_verify::round::{RoundError, VerifiedRound};
use vfq_verify::{ForkEvidence, SyncError};

use super::lane_fetch::LaneFetch;
use super::pacer::Pacer;
use super::scatter::{RequestId, Scatter, Step};
use crate::clock::measure_cpu_time;
use crate::coordinators::{Preference, RoutingTable};
use crate::proof_cache::KnownProofs;
use crate::{AnswerStats, QueryError, Session};

/// A proof may be this many times larger than the planner's estimate,
const PROOF_SIZE_TOLERANCE: usize = 64;
/// and may always have this size.
const MIN_PROOF_LIMIT_BYTES: usize = 256 << 10;
/// The most bytes that a chunk adds to an owner's proof, including a notice that it is late.
const MAX_FRAMING_BYTES: usize = 32;
/// The number of proofs that are verified together. Small batches leave SIMD lanes empty.
const BATCH_SIZE: usize = 512;
/// Large proofs fill the lanes by themselves, so a batch also ends at this size.
const BATCH_BYTES: usize = 96 << 10;
/// The longest time that a proof waits for its batch to fill.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(15);
/// How long one answer's verification runs before other tasks on its thread get a turn.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// A timer that fires later than this shows that the client itself was not running.
const MAX_TIMER_LAG: Duration = Duration::from_millis(3);
/// The longest extra wait for replies that arrived while the client was not running.
const MAX_LAG_COMPENSATION: Duration = Duration::from_millis(500);
/// A retry makes its owner evaluate and send the whole lane again, for all of its analysts. Without
/// this margin, a short delay doubles the load, which prolongs the delay.
const LANE_RETRY_MARGIN: Duration = Duration::from_millis(200);
/// A round is not repeated for the lost results of one in this many owners, if coverage is met.
const TOLERATED_LOSS_DIVISOR: usize = 1_000;

#[derive(Clone, Copy)]
pub(super) struct FetchLimits {
    /// The least time to wait for a late owner, once coverage is met.
    grace_period: Duration,
    /// The estimated mean size of one proof.
    expected_proof_bytes: usize,
    /// The size above which coordinators drop a proof, so that one owner cannot saturate the link.
    pub max_proof_bytes: usize,
}

impl FetchLimits {
    /// Derives the limits from the `estimated_bytes` of all proofs that `verifier` expects.
    pub fn new(verifier: &AnswerVerifier, estimated_bytes: u64, grace_period: Duration) -> Self {
        let proof_count: usize =
            verifier.scans().iter().map(|scan| scan.bound().targets.len()).sum();
        // An owner's results for all scans of a lane arrive together.
        let result_counts = verifier.round_scans().iter().map(|scan| scan.bound().targets.len());
        let proof_count = proof_count + result_counts.max().unwrap_or(0);
        let mean_bytes = (estimated_bytes as usize / proof_count.max(1)).min(MAX_PROOF_BYTES);
        let max_proof_bytes =
            (mean_bytes * PROOF_SIZE_TOLERANCE).clamp(MIN_PROOF_LIMIT_BYTES, MAX_PROOF_BYTES);
        Self { grace_period, expected_proof_bytes: mean_bytes, max_proof_bytes }
    }
}

/// Requests everything that `verifier` lacks, and reports a reason for each that stays missing.
/// Returns whether the round has lost results that another round should recover.
pub(super) async fn fetch_contributions(
    session: &Session,
    verifier: &mut AnswerVerifier,
    round: Option<&VerifiedRound>,
    known: &KnownProofs,
    limits: FetchLimits,
    stats: &mut AnswerStats,
) -> Result<bool, QueryError> {
    let coordinators = &session.synchronizer().coordinators;
    let transfer = coordinators.downlink.start_transfer()?;
    let table = coordinators.get_table();
    let lanes = round.map_or(Ok(Vec::new()), |round| LaneFetch::for_answer(round, verifier));
    let lanes = lanes.map_err(|error| QueryError::Unavailable(error.to_string()))?;
    // These coordinators have already asked their owners for the lane.
    let routes = table.get_routes(match lanes.last().map(|last| last.verifier.lane().lane) {
        Some(Lane::Fast) => Preference::Primary,
        Some(Lane::Slow) => Preference::Secondary,
        None => Preference::for_proof_size(limits.expected_proof_bytes),
    });
    let scans = verifier.scans();
    let owners_by_scan = (scans.iter())
        .map(|scan| scan.slots().list_missing().map(|(owner, _)| owner).collect())
        .chain(lanes.iter().map(|lane| lane.list_missing_owners(verifier)))
        .map(|owners| owners.into_iter().filter(|owner| owner.index() < routes.len()));
    let unavailable_owners = Vec::from_iter(table.unavailable_owners.lock().iter().copied());
    let mut scatter =
        Scatter::new(&routes, owners_by_scan, &unavailable_owners, limits.grace_period);
    if !lanes.is_empty() {
        scatter.set_retry_margin(LANE_RETRY_MARGIN);
    }
    let mut fetch = Fetch {
        pacer: Pacer::new(transfer, &mut scatter, limits.expected_proof_bytes),
        scatter,
        encoded_scans: scans.iter().map(|scan| encode(&scan.bound().scan).into()).collect(),
        table: &table,
        lanes,
        fork: None,
        verifier,
        known,
        limits,
        start: Instant::now(),
        replies: SelectAll::new(),
        unverified: Vec::with_capacity(BATCH_SIZE),
        unverified_bytes: 0,
        log_proofs: Vec::new(),
        ended_requests: Vec::new(),
        stats,
    };
    fetch.run_to_completion().await;
    fetch.report_failures();
    fetch.update_routing_table();
    let synchronizer = session.synchronizer();
    let checkpoints = fetch.lanes.iter().flat_map(|lane| lane.verifier.list_checkpoints());
    checkpoints.for_each(|checkpoint| synchronizer.note_checkpoint(checkpoint));
    let has_lost_results = fetch.count_lost_results() > routes.len() / TOLERATED_LOSS_DIVISOR;
    fetch.fork.map_or(Ok(has_lost_results), |evidence| Err(synchronizer.stop_session(evidence)))
}

/// A response with its size in bytes, or the reason that the request will yield no more.
type Reply = (RequestId, Result<(Response, usize), ReportedReason>);

struct ReceivedProof {
    request: RequestId,
    scan_index: usize,
    owner: OwnerId,
    proof: Bytes,
    wire_bytes: usize,
    arrival_time: Duration,
}

struct ReceivedLogProof {
    request: RequestId,
    lane_index: usize,
    proof: LogProof,
    owner_count: usize,
    arrival_time: Duration,
}

struct Fetch<'a> {
    table: &'a RoutingTable,
    lanes: Vec<LaneFetch>,
    fork: Option<Box<ForkEvidence>>,
    verifier: &'a mut AnswerVerifier,
    known: &'a KnownProofs,
    encoded_scans: Vec<Bytes>,
    limits: FetchLimits,
    start: Instant,
    scatter: Scatter<'a>,
    pacer: Pacer<'a>,
    /// Dropping the streams cancels the open requests.
    replies: SelectAll<BoxStream<'static, Reply>>,
    /// In order of arrival. `scatter` still awaits these proofs.
    unverified: Vec<ReceivedProof>,
    unverified_bytes: usize,
    /// These wait like `unverified`, so that their owners' signatures are checked in one batch.
    log_proofs: Vec<ReceivedLogProof>,
    /// The requests to close once `unverified` and `log_proofs` are empty.
    ended_requests: Vec<(RequestId, ReportedReason)>,
    stats: &'a mut AnswerStats,
}

impl Fetch<'_> {
    async fn run_to_completion(&mut self) {
        let (mut wake_time, mut slice_start) = (Duration::ZERO, self.stats.verify_cpu_time);
        loop {
            // No timeout is judged while a proof that has arrived is unverified. Batches shrink
            // towards the end, so that the last proof is verified at once.
            let now = self.start.elapsed();
            let unverified_count = self.count_unverified();
            let remaining_count = self.scatter.count_pending().saturating_sub(unverified_count);
            if now >= wake_time || self.is_batch_full() || unverified_count >= 3 * remaining_count {
                self.verify_received();
            }
            self.pacer.report_activity(&mut self.scatter, now);
            let time = match self.scatter.poll(now, || self.verifier.is_coverage_met(|_| false)) {
                Step::WaitUntil(time) => time,
                Step::CheckRefusals if self.is_coverage_possible() => continue,
                Step::CheckRefusals | Step::Finish => return,
            };
            if self.send_requests() > 0 {
                continue;
            }
            let arrival_times = (self.unverified.first().map(|first| first.arrival_time))
                .into_iter()
                .chain(self.log_proofs.first().map(|first| first.arrival_time));
            wake_time = arrival_times.fold(time, |time, other| time.min(other + MAX_BATCH_DELAY));

            if self.stats.verify_cpu_time - slice_start > TIME_SLICE {
                tokio::task::yield_now().await;
                slice_start = self.stats.verify_cpu_time;
            }
            if let Some(reply) = self.receive_reply(self.start + wake_time).await {
                self.handle_ready_replies(reply);
            }
        }
    }

    /// Returns the number of contributions that have arrived in full and are not verified.
    fn count_unverified(&self) -> usize {
        self.unverified.len() + self.log_proofs.iter().map(|proof| proof.owner_count).sum::<usize>()
    }

    fn is_batch_full(&self) -> bool {
        self.count_unverified() >= BATCH_SIZE || self.unverified_bytes >= BATCH_BYTES
    }

    /// Returns whether coverage can be met without the owners whose coordinators are overloaded.
    fn is_coverage_possible(&mut self) -> bool {
        self.report_failures();
        self.verifier.is_coverage_met(|reason| reason != ReportedReason::Overloaded)
    }

    fn report_failures(&mut self) {
        for (scan_index, owner, reason) in self.scatter.list_failures() {
            match scan_index.checked_sub(self.encoded_scans.len()) {
                Some(lane_index) => {
                    self.lanes[lane_index].report_failure(self.verifier, owner, reason)
                }
                None => self.verifier.report_failure(scan_index, owner, reason),
            }
        }
    }

    /// Counts the results that are missing through no fault of their owners, although one of their
    /// coordinators is connected. The usual cause is a change of the registry's leader.
    fn count_lost_results(&self) -> usize {
        let routes = self.table.get_routes(Preference::Primary);
        let is_connected =
            |&index: &u16| !self.table.peers[usize::from(index)].link.is_disconnected();
        let counts = self.verifier.round_scans().iter().map(|scan| {
            let failures =
                scan.slots().list_missing().filter(|(_, reason)| reason.is_coordinator_failure());
            let routes = failures.filter_map(|(owner, _)| routes.get(owner.index()));
            routes.filter(|route| route.iter().any(is_connected)).count()
        });
        counts.max().unwrap_or(0)
    }

    /// Passes what the fetch has found about coordinators and owners on to later fetches.
    fn update_routing_table(&self) {
        use ReportedReason::{Offline, Stalled};
        for coordinator in self.scatter.list_slow_coordinators() {
            self.table.peers[usize::from(coordinator)].demote();
        }
        let mut unavailable_owners = self.table.unavailable_owners.lock();
        for slots in self.verifier.list_slots() {
            unavailable_owners.retain(|&owner| !slots.is_filled(owner));
            let missing =
                slots.list_missing().filter(|(_, reason)| matches!(reason, Offline | Stalled));
            unavailable_owners.extend(missing.map(|(owner, _)| owner));
        }
    }

    /// Handles `first` and the replies that have already arrived, until a batch is full.
    fn handle_ready_replies(&mut self, first: Reply) {
        let slice_end = self.stats.verify_cpu_time + TIME_SLICE;
        self.handle_reply(first);
        // The bound keeps an endless stream of empty chunks from suppressing timeouts.
        for _ in 0..BATCH_SIZE {
            if self.is_batch_full() || self.stats.verify_cpu_time > slice_end {
                break;
            }
            let Some(reply) = self.replies.next().now_or_never().flatten() else { break };
            self.handle_reply(reply);
        }
    }

    fn handle_reply(&mut self, (request, result): Reply) {
        match result {
            Ok((response, size_bytes)) => {
                let scan_index = self.scatter.get_request(request).scan_index;
                match (scan_index.checked_sub(self.encoded_scans.len()), response) {
                    (None, Response::Proofs(chunk)) => self.handle_chunk(request, &chunk),
                    (None, _) => {}
                    (Some(lane_index), response) => {
                        let mut cpu_time = self.stats.verify_cpu_time;
                        let handle = || self.handle_lane_response(lane_index, request, response);
                        measure_cpu_time(&mut cpu_time, handle);
                        self.stats.verify_cpu_time = cpu_time;
                        self.stats.answer_bytes += size_bytes as u64;
                    }
                }
            }
            // The proofs that precede the end of a request are judged first.
            Err(reason)
                if self.unverified.iter().any(|proof| proof.request == request)
                    || self.log_proofs.iter().any(|proof| proof.request == request) =>
            {
                self.ended_requests.push((request, reason));
            }
            Err(reason) => {
                self.scatter.close_request(request, reason, self.start.elapsed());
            }
        }
    }

    /// Sends the requests that are due, and returns their number.
    fn send_requests(&mut self) -> usize {
        let expected_proof_bytes = self.pacer.estimate_proof_bytes() as u32;
        let (max_proof_bytes, earlier_count) = (self.limits.max_proof_bytes, self.replies.len());
        while let Some(id) = self.pacer.pop_request(&mut self.scatter, self.start.elapsed()) {
            let request = self.scatter.get_request(id);
            if request.owners.is_empty() {
                continue;
            }
            let build_target = |&owner| ProofTarget {
                owner,
                version: self.verifier.get_version(owner).unwrap_or(0),
                known_prefix_bytes: self.known.get_prefix(request.scan_index, owner).len() as u32,
            };
            let link = &self.table.peers[usize::from(request.coordinator)].link;
            let responses =
                link.send_request(match request.scan_index.checked_sub(self.encoded_scans.len()) {
                    Some(lane_index) => Request::GetResults(
                        self.lanes[lane_index].build_request(&request.owners, max_proof_bytes),
                    ),
                    None => Request::Prove(ProveRequest {
                        scan: self.encoded_scans[request.scan_index].clone(),
                        targets: request.owners.iter().map(build_target).collect(),
                        expected_proof_bytes,
                        max_proof_bytes: max_proof_bytes as u32,
                    }),
                });
            let max_bytes = request.owners.len() * (max_proof_bytes + MAX_FRAMING_BYTES);
            self.replies.push(read_replies(
                id,
                responses,
                max_bytes.min(MAX_ANSWER_BYTES as usize),
            ));
        }
        self.replies.len() - earlier_count
    }

    /// Returns `None` at `wake_time`, or when the window may have opened.
    async fn receive_reply(&mut self, wake_time: Instant) -> Option<Reply> {
        let reply = async {
            tokio::select! {
                biased;
                Some(reply) = self.replies.next() => Some(reply),
                () = self.pacer.wait_for_window() => None,
            }
        };
        match timeout_at(wake_time, reply).await {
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
                    let wire_bytes = proof.len();
                    let remainder = chunk.0.slice_ref(proof);
                    let proof = self.known.complete_proof(scan_index, owner, remainder, self.stats);
                    self.unverified_bytes += proof.len();
                    self.unverified.push(ReceivedProof {
                        request,
                        scan_index,
                        owner,
                        proof,
                        wire_bytes,
                        arrival_time,
                    });
                }
                Outcome::Late => self.scatter.record_late(request, owner, arrival_time),
                Outcome::Missing(reason) => {
                    self.scatter.record_failure(request, owner, convert_reason(reason));
                }
            }
        }
    }

    fn handle_lane_response(&mut self, lane_index: usize, request: RequestId, response: Response) {
        let (lane, now) = (&mut self.lanes[lane_index], self.start.elapsed());
        match response {
            Response::Results(chunks) => {
                for chunk in chunks {
                    let opening_count = lane.add_chunk(&mut self.scatter, request, &chunk, now);
                    self.pacer.record_proofs(
                        opening_count,
                        chunk.outcomes.0.len().min(opening_count * self.limits.max_proof_bytes),
                    );
                }
            }
            Response::LogProof(proof) => {
                let max_owner_count = self.scatter.get_request(request).owners.len();
                let owner_count = proof.owners.len().clamp(1, max_owner_count);
                self.log_proofs.push(ReceivedLogProof {
                    request,
                    lane_index,
                    proof,
                    owner_count,
                    arrival_time: now,
                });
            }
            _ => {}
        }
    }

    fn verify_log_proof(&mut self, received: ReceivedLogProof) {
        let ReceivedLogProof { request, lane_index, proof, .. } = received;
        let (lane, now) = (&mut self.lanes[lane_index], self.start.elapsed());
        match lane.verify_log_proof(&mut self.scatter, request, proof) {
            Ok(results) => {
                for result in results {
                    let owner = result.owner();
                    if let Err(reason) = lane.add_result(self.verifier, &result) {
                        self.scatter.record_failure(request, owner, reason);
                    } else if let Some(latency) = self.scatter.record_verified(request, owner, now)
                    {
                        self.pacer.record_latency(request, latency, self.start + now);
                    }
                }
            }
            Err(error) => {
                tracing::debug!("rejected a log proof: {error}");
                self.scatter.close_request(request, ReportedReason::InvalidProof, now);
                if let RoundError::History(SyncError::Fork(evidence)) = error {
                    self.fork = Some(evidence);
                }
            }
        }
    }

    fn verify_received(&mut self) {
        let mut cpu_time = Duration::ZERO;
        for received in std::mem::take(&mut self.log_proofs) {
            measure_cpu_time(&mut cpu_time, || self.verify_log_proof(received));
        }
        self.stats.verify_cpu_time += cpu_time;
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
            self.record_batch(scan_index, batch);
            self.unverified.retain(|other| self.scatter.is_awaited(other.request, other.owner));
        }
        self.unverified_bytes = 0;
        for (request, reason) in self.ended_requests.drain(..) {
            self.scatter.close_request(request, reason, self.start.elapsed());
        }
    }

    /// Records which proofs of `batch` the verifier has accepted.
    fn record_batch(&mut self, scan_index: usize, mut batch: Vec<ReceivedProof>) {
        let scan = &self.verifier.scans()[scan_index];
        for invalid in batch.extract_if(.., |proof| scan.slots().is_missing(proof.owner)) {
            self.scatter.record_failure(
                invalid.request,
                invalid.owner,
                ReportedReason::InvalidProof,
            );
        }
        self.pacer.record_proofs(batch.len(), batch.iter().map(|proof| proof.wire_bytes).sum());
        let now = self.start.elapsed();
        for ReceivedProof { request, owner, .. } in batch {
            if let Some(latency) = self.scatter.record_verified(request, owner, now) {
                self.pacer.record_latency(request, latency, self.start + now);
            }
        }
    }
}

/// Yields the responses of request `id` up to a total of `max_bytes`, and then one error.
fn read_replies(
    id: RequestId,
    responses: ResponseStream,
    max_bytes: usize,
) -> BoxStream<'static, Reply> {
    let read_reply = move |open: Option<ResponseStream>| async move {
        let mut responses = open?;
        let earlier_bytes = responses.received_bytes();
        let reason = match responses.next().await {
            Some(Ok(response)) if responses.received_bytes() <= max_bytes => {
                let size_bytes = responses.received_bytes() - earlier_bytes;
                return Some(((id, Ok((response, size_bytes))), Some(responses)));
            }
            Some(Err(LinkError::Request(RequestError::Overloaded(_)))) => {
                ReportedReason::Overloaded
            }
            _ => ReportedReason::Unreachable,
        };
        Some(((id, Err(reason)), None))
    };
    stream::unfold(Some(responses), read_reply).boxed()
}

pub(super) fn convert_reason(reason: MissingReason) -> ReportedReason {
    match reason {
        MissingReason::Offline => ReportedReason::Offline,
        MissingReason::Stalled => ReportedReason::Stalled,
        MissingReason::Declined => ReportedReason::Declined,
        MissingReason::BandwidthLimit => ReportedReason::BandwidthLimit,
        MissingReason::RateLimit => ReportedReason::RateLimit,
        MissingReason::InvalidResult => ReportedReason::InvalidProof,
        MissingReason::NotInRound => ReportedReason::Unreachable,
        MissingReason::DataLost => ReportedReason::DataLost,
        MissingReason::TooLarge => ReportedReason::ProofTooLarge,
        MissingReason::UnknownVersion | MissingReason::MissingView | MissingReason::InvalidScan => {
            ReportedReason::OwnerError
        }
    }
}
