//! Connects a [`Scatter`] to the coordinators' links, and verifies contributions as they arrive.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::{BoxStream, SelectAll};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use vfq_core::ids::OwnerId;
use vfq_core::round::{Lane, LogProof};
use vfq_protocol::{Request, RequestError, Response};
use vfq_sql::MAX_ANSWER_BYTES;
use vfq_verify::answer::{AnswerVerifier, ReportedReason};
use vfq_verify::round::{RoundError, VerifiedResult, VerifiedRound};
use vfq_verify::{ForkEvidence, SyncError, VerifiedCheckpoint};

use super::fetch_limits::FetchLimits;
use super::lane_fetch::LaneFetch;
use super::pacer::Pacer;
use super::replies::{Reply, read_replies};
use super::scatter::{RequestId, Scatter, Step};
use crate::clock::measure_cpu_time;
use crate::coordinators::{Preference, RoutingTable};
use crate::rounds::CheckpointLinks;
use crate::{AnswerStats, QueryError, Session};

/// The most bytes that a chunk adds to an owner's proof, including a notice that it is late.
const MAX_FRAMING_BYTES: usize = 32;
/// The number of results whose log proofs are verified together.
const BATCH_SIZE: usize = 512;
/// The longest time that a proof waits for its batch to fill.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(15);
/// How long one answer's verification runs before other tasks on its thread get a turn.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// A timer that fires later than this shows that the client itself was not running.
const MAX_TIMER_LAG: Duration = Duration::from_millis(3);
/// The longest extra wait for replies that arrived while the client was not running.
const MAX_LAG_COMPENSATION: Duration = Duration::from_millis(500);
/// A round is not repeated for the lost results of one in this many owners, if coverage is met.
const TOLERATED_LOSS_DIVISOR: usize = 1_000;

/// What a fetch has learned about the contributions that stay missing.
pub(super) struct FetchOutcome {
    /// Whether the round has lost results that another round should recover.
    pub has_lost_results: bool,
    /// The owners that a coordinator has reported as overdue.
    pub late_owners: BTreeSet<OwnerId>,
    /// An owner that was still evaluating the round's scans when the fetch ended.
    pub evaluating_owner: Option<OwnerId>,
    /// The checkpoint that extends those of the round and of all its results.
    pub result_checkpoint: Option<VerifiedCheckpoint>,
    /// The address and the reason of the last coordinator that has reported itself unavailable.
    pub last_refusal: Option<String>,
}

/// Requests everything that `verifier` lacks, and reports a reason for each that stays missing.
pub(super) async fn fetch_contributions(
    session: &Session,
    verifier: &mut AnswerVerifier,
    round: &VerifiedRound,
    limits: FetchLimits,
    stats: &mut AnswerStats,
) -> Result<FetchOutcome, QueryError> {
    let coordinators = &session.synchronizer().coordinators;
    let transfer = coordinators.downlink.start_transfer()?;
    let table = coordinators.get_table();
    let lanes = LaneFetch::for_answer(round, verifier);
    let lanes = lanes.map_err(|error| QueryError::Unavailable(error.to_string()))?;
    // These coordinators have already asked their owners for the lane.
    let routes = table.get_routes(match lanes.last().map(|last| last.verifier.lane().lane) {
        Some(Lane::Slow) => Preference::Secondary,
        Some(Lane::Fast) | None => Preference::Primary,
    });
    let owners_by_lane = (lanes.iter().map(|lane| lane.list_missing_owners(verifier)))
        .map(|owners| owners.into_iter().filter(|owner| owner.index() < routes.len()));
    let unavailable_owners = Vec::from_iter(table.unavailable_owners.lock().iter().copied());
    let mut scatter =
        Scatter::new(&routes, owners_by_lane, &unavailable_owners, limits.grace_period);
    let mut fetch = Fetch {
        pacer: Pacer::new(transfer, &mut scatter, limits.expected_proof_bytes),
        scatter,
        lanes,
        table: &table,
        fork: None,
        last_refusal: None,
        links: CheckpointLinks::default(),
        verifier,
        limits,
        start: Instant::now(),
        replies: SelectAll::new(),
        unverified: VerificationBatch::default(),
        stats,
    };
    fetch.run_to_completion().await;
    fetch.report_failures();
    fetch.update_routing_table();
    let synchronizer = session.synchronizer();
    let has_lost_results = fetch.count_lost_results() > routes.len() / TOLERATED_LOSS_DIVISOR;
    let late_owners = fetch.scatter.list_late_owners().collect();
    let evaluating_owner = fetch.scatter.find_evaluating_owner();
    if let Some(evidence) = fetch.fork {
        return Err(synchronizer.stop_session(evidence));
    }
    fetch.replies.clear();
    let checkpoints =
        fetch.lanes.iter().flat_map(|lane| lane.verifier.list_checkpoints()).collect();
    let result_checkpoint = fetch.links.verify_history(synchronizer, checkpoints).await?;
    let last_refusal = fetch.last_refusal;
    Ok(FetchOutcome {
        has_lost_results,
        late_owners,
        evaluating_owner,
        result_checkpoint,
        last_refusal,
    })
}

/// What has arrived and waits to be verified as one batch. The scatter still awaits it.
#[derive(Default)]
struct VerificationBatch {
    /// In order of arrival.
    items: Vec<(RequestId, BatchItem)>,
    first_arrival_time: Option<Duration>,
    /// The number of contributions that `items` can complete.
    contribution_count: usize,
}

enum BatchItem {
    LogProof(LogProof),
    /// The request has ended, which takes effect after its earlier items are verified.
    End(ReportedReason),
}

impl VerificationBatch {
    fn push(
        &mut self,
        request: RequestId,
        item: BatchItem,
        contribution_count: usize,
        now: Duration,
    ) {
        self.first_arrival_time.get_or_insert(now);
        self.contribution_count += contribution_count;
        self.items.push((request, item));
    }

    fn is_full(&self) -> bool {
        self.contribution_count >= BATCH_SIZE
    }
}

struct Fetch<'a> {
    table: &'a RoutingTable,
    /// Indexed like the scans of `scatter`.
    lanes: Vec<LaneFetch>,
    fork: Option<Box<ForkEvidence>>,
    last_refusal: Option<String>,
    links: CheckpointLinks,
    verifier: &'a mut AnswerVerifier,
    limits: FetchLimits,
    start: Instant,
    scatter: Scatter<'a>,
    pacer: Pacer<'a>,
    /// Dropping the streams cancels the open requests.
    replies: SelectAll<BoxStream<'static, Reply>>,
    unverified: VerificationBatch,
    stats: &'a mut AnswerStats,
}

impl Fetch<'_> {
    async fn run_to_completion(&mut self) {
        let (mut wake_time, mut slice_start) = (Duration::ZERO, self.stats.verify_cpu_time);
        loop {
            // No timeout is checked while a proof that has arrived is unverified. Batches shrink
            // towards the end, so that the last proof is verified at once.
            let now = self.start.elapsed();
            let unverified_count = self.unverified.contribution_count;
            let remaining_count = self.scatter.count_pending().saturating_sub(unverified_count);
            if now >= wake_time
                || self.unverified.is_full()
                || unverified_count >= 3 * remaining_count
            {
                self.verify_received();
            }
            self.pacer.report_activity(&mut self.scatter, now);
            self.scatter.record_transfers(self.limits.bound_transfer_bytes(), |coordinator| {
                let link = &self.table.peers[usize::from(coordinator)].link;
                link.get_transfer_time()?.checked_duration_since(self.start)
            });
            let time = match self.scatter.poll(now, || self.verifier.is_coverage_met(|_| false)) {
                Step::WaitUntil(time) => time,
                Step::CheckRefusals if self.is_coverage_possible() => continue,
                Step::CheckRefusals | Step::Finish => return,
            };
            if self.send_requests() > 0 {
                continue;
            }
            let batch_time = self.unverified.first_arrival_time.map(|time| time + MAX_BATCH_DELAY);
            wake_time = batch_time.map_or(time, |batch_time| time.min(batch_time));

            if self.stats.verify_cpu_time - slice_start > TIME_SLICE {
                tokio::task::yield_now().await;
                slice_start = self.stats.verify_cpu_time;
            }
            if let Some(reply) = self.receive_reply(self.start + wake_time).await {
                self.handle_ready_replies(reply);
            }
        }
    }

    /// Returns whether coverage can be met without the owners whose coordinators are overloaded.
    fn is_coverage_possible(&mut self) -> bool {
        self.report_failures();
        self.verifier.is_coverage_met(|reason| reason != ReportedReason::Overloaded)
    }

    fn report_failures(&mut self) {
        for (scan_index, owner, reason) in self.scatter.list_failures() {
            self.lanes[scan_index].report_failure(self.verifier, owner, reason);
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
            if self.unverified.is_full() || self.stats.verify_cpu_time > slice_end {
                break;
            }
            let Some(reply) = self.replies.next().now_or_never().flatten() else { break };
            self.handle_reply(reply);
        }
    }

    fn handle_reply(&mut self, (request, result): Reply) {
        let (now, share) = (self.start.elapsed(), self.scatter.get_request(request));
        if let Err(Some(RequestError::Unavailable(reason))) = &result {
            let address = &self.table.peers[usize::from(share.coordinator)].link.endpoint().address;
            self.last_refusal = Some(format!("coordinator {address}: {reason}"));
        }
        let result = result.map_err(|error| match error {
            Some(RequestError::Overloaded(_)) => ReportedReason::Overloaded,
            _ => ReportedReason::Unreachable,
        });
        let lane = &mut self.lanes[share.scan_index];
        let checkpoint = lane.verifier.round_checkpoint();
        match result.map(|(response, size)| (response.expand_log_proof(checkpoint), size)) {
            Ok((Response::Results(chunks), size_bytes)) => {
                self.stats.answer_bytes += size_bytes as u64;
                let add_chunk =
                    |chunk| lane.add_chunk(&mut self.scatter, self.verifier, request, chunk, now);
                measure_cpu_time(&mut self.stats.verify_cpu_time, || {
                    chunks.iter().for_each(add_chunk)
                });
            }
            Ok((Response::LogProof(proof, links), size_bytes)) => {
                self.links.add_links(&links);
                self.stats.answer_bytes += size_bytes as u64;
                let owner_count = proof.owners.len().clamp(1, share.owners.len());
                self.unverified.push(request, BatchItem::LogProof(proof), owner_count, now);
            }
            Ok(_) => {}
            Err(reason) if self.unverified.items.iter().any(|item| item.0 == request) => {
                self.unverified.push(request, BatchItem::End(reason), 0, now);
            }
            Err(reason) => self.scatter.close_request(request, reason, now),
        }
    }

    /// Sends the requests that are due, and returns their number.
    fn send_requests(&mut self) -> usize {
        let (max_proof_bytes, earlier_count) = (self.limits.max_proof_bytes, self.replies.len());
        while let Some(id) = self.pacer.pop_request(&mut self.scatter, self.start.elapsed()) {
            let request = self.scatter.get_request(id);
            if request.owners.is_empty() {
                continue;
            }
            let link = &self.table.peers[usize::from(request.coordinator)].link;
            let lane = &self.lanes[request.scan_index];
            let results_request = lane.build_request(&self.scatter, id, max_proof_bytes);
            let responses = link.send_request(Request::GetResults(results_request));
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
            Err(_) if self.unverified.items.is_empty() && wake_time.elapsed() > MAX_TIMER_LAG => {
                let compensation = wake_time.elapsed().min(MAX_LAG_COMPENSATION);
                timeout(compensation, self.replies.next()).await.unwrap_or_default()
            }
            Err(_) => None,
        }
    }

    fn verify_log_proof(&mut self, request: RequestId, proof: LogProof) {
        let (now, scan_index) =
            (self.start.elapsed(), self.scatter.get_request(request).scan_index);
        let lane = &mut self.lanes[scan_index];
        match lane.verify_log_proof(&mut self.scatter, self.verifier, request, proof) {
            Ok(results) => {
                let size_bytes = results.iter().map(VerifiedResult::count_bytes).sum();
                self.pacer.record_proofs(results.len(), size_bytes);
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
        let mut ended_requests = Vec::new();
        let mut cpu_time = Duration::ZERO;
        for (request, item) in std::mem::take(&mut self.unverified).items {
            match item {
                BatchItem::LogProof(proof) => {
                    measure_cpu_time(&mut cpu_time, || self.verify_log_proof(request, proof));
                }
                BatchItem::End(reason) => ended_requests.push((request, reason)),
            }
        }
        self.stats.verify_cpu_time += cpu_time;
        for (request, reason) in ended_requests {
            self.scatter.close_request(request, reason, self.start.elapsed());
        }
    }
}
