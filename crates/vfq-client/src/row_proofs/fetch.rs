//! Fetches and verifies row proofs, from each owner's second coordinator if the first fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, FuturesUnordered, SelectAll};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, interval};
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::RowScan;
use vfq_core::state::OwnerRecord;
use vfq_net::protocol::{Request, RequestError, Response};
use vfq_net::row_proofs::{HEARTBEAT_INTERVAL, Priority, RowProofOutcome, RowProofRequest};
use vfq_net::{LinkError, ResponseStream};
use vfq_row_proof::estimate_proving_cost_us;
use vfq_verify::VerifiedState;
use vfq_verify::answer::MissingProofs;
use vfq_verify::row_proof::{
    RowProof, RowProofError, RowProofInput, VerifiedRowProof, verify_row_proofs,
};

use super::ROW_PROOF_BATCH_SIZE;
use crate::blocking::run_blocking;
use crate::clock::measure_in_pool;
use crate::coordinators::{Preference, Route, RoutingTable};
use crate::{AnswerStats, Session};

/// The time without an acceptance after which an owner's other coordinator is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The time without any reply after which a coordinator counts as failed.
const SILENCE_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(8);
/// The delay before a request is repeated after an overload or an outage.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// An owner that has accepted a task may take this long, and [`COST_TOLERANCE`] times its cost.
const BASE_PROOF_TIMEOUT: Duration = Duration::from_secs(15);
const COST_TOLERANCE: u32 = 10;
/// The other coordinator is asked after this fraction of the timeout, in case the first only
/// pretends that the owner is working.
const HEDGE_DIVISOR: u32 = 4;
/// Coordinators end an awaited task if its owner makes no progress. So while neither has, the task is
/// probably in the owner's queue, and the timeout is this many times as long.
const QUEUE_TOLERANCE: u32 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The least size of proofs that repays another verifying thread. It takes about 4 ms.
const MIN_THREAD_PROOF_BYTES: usize = 12_000;

/// The index of a list of scans, and an owner that must prove it.
type TaskKey = (usize, OwnerId);
/// A reply to the request with this index. An error ends the request.
type Reply = (usize, Result<(OwnerId, RowProofOutcome), LinkError>);

/// The outcome of [`ProofFetch::run`].
#[derive(Default)]
pub(crate) struct FetchedProofs {
    pub proofs: Vec<VerifiedRowProof>,
    /// The owners that gave no valid proof.
    pub missing_owners: Vec<OwnerId>,
}

/// The requests for the row proofs that one answer needs.
pub(crate) struct ProofFetch<'a> {
    session: &'a Session,
    state: &'a VerifiedState,
    priority: Priority,
    table: Arc<RoutingTable>,
    scans: Vec<Arc<[RowScan]>>,
    tasks: BTreeMap<TaskKey, Task>,
    /// The index into `scans` of each request.
    requests: Vec<usize>,
    replies: SelectAll<BoxStream<'static, Reply>>,
    unverified: Vec<((TaskKey, usize), RowProofInput)>,
    /// Owners that share a machine or a link finish one after the other, so each proof that
    /// arrives restarts the timeouts.
    last_proof_time: Instant,
    last_poll_time: Instant,
    output: FetchedProofs,
}

struct Task {
    route: Route,
    /// One for each coordinator of `route`.
    attempts: [Attempt; 2],
    /// Whether an attempt has found that coordinator disconnected.
    was_disconnected: [bool; 2],
    timeout: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Attempt {
    Unused,
    SendAt(Instant),
    Sent { request_index: usize, last_reply_time: Instant, is_accepted: bool },
    Verifying,
    Failed,
}

impl<'a> ProofFetch<'a> {
    /// Prepares to ask for the `missing` proofs, against the roots in `state`.
    pub fn new(
        session: &'a Session,
        state: &'a VerifiedState,
        missing: Vec<MissingProofs>,
        priority: Priority,
    ) -> Self {
        let table = session.synchronizer().coordinators.get_table();
        let (mut scans, mut tasks, mut output) =
            (Vec::new(), BTreeMap::new(), FetchedProofs::default());
        let (routes, now) = (table.get_routes(Preference::Secondary).into_owned(), Instant::now());
        for (index, missing) in missing.into_iter().enumerate() {
            let records = missing.owners.iter().filter_map(|&owner| state.get_owner(owner));
            let max_row_count = records.map(OwnerRecord::row_count).max().unwrap_or(0);
            let cost =
                Duration::from_micros(estimate_proving_cost_us(&missing.scans, max_row_count));
            let timeout = BASE_PROOF_TIMEOUT + cost * COST_TOLERANCE;
            for owner in missing.owners {
                let Some(&route) = routes.get(owner.index()) else {
                    output.missing_owners.push(owner);
                    continue;
                };
                let second = if route[0] == route[1] { Attempt::Failed } else { Attempt::Unused };
                let (attempts, was_disconnected) = ([Attempt::SendAt(now), second], [false; 2]);
                tasks.insert((index, owner), Task { route, attempts, was_disconnected, timeout });
            }
            scans.push(missing.scans);
        }
        let (requests, replies, unverified) = Default::default();
        Self {
            session,
            state,
            priority,
            table,
            scans,
            tasks,
            requests,
            replies,
            unverified,
            last_proof_time: now,
            last_poll_time: now,
            output,
        }
    }

    /// Runs until every task has ended. `report_progress` receives the number that have.
    pub async fn run(
        mut self,
        stats: &mut AnswerStats,
        report_progress: impl Fn(usize),
    ) -> FetchedProofs {
        let (task_count, mut verifications) = (self.tasks.len(), FuturesUnordered::new());
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let mut timer = interval(POLL_INTERVAL);
        while !self.tasks.is_empty() {
            // A small batch starts only if no other is running, because each has a fixed cost.
            while verifications.len() < thread_count
                && self.unverified.len() > verifications.len().min(1) * ROW_PROOF_BATCH_SIZE / 8
            {
                let max_thread_count = if verifications.is_empty() { thread_count } else { 1 };
                verifications.push(self.start_verification(max_thread_count));
            }
            tokio::select! {
                biased;
                Some((results, cpu_time)) = verifications.next() => {
                    stats.verify_cpu_time += cpu_time;
                    self.handle_results(results);
                }
                Some(reply) = self.replies.next() => {
                    self.handle_reply(reply, stats);
                    // A coordinator must not suppress the timeouts with an endless stream.
                    if timer.tick().now_or_never().is_some() {
                        self.poll_tasks();
                    }
                }
                _ = timer.tick() => {
                    self.poll_tasks();
                    report_progress(task_count - self.tasks.len());
                }
            }
        }
        self.output
    }

    /// Ends the tasks that cannot succeed, and sends the requests that are due.
    fn poll_tasks(&mut self) {
        let (now, mut due) = (Instant::now(), BTreeMap::<_, Vec<_>>::new());
        let poll_delay = now - std::mem::replace(&mut self.last_poll_time, now);
        if poll_delay > HEARTBEAT_INTERVAL {
            self.postpone_timeouts(poll_delay);
        }
        let proof_times = self.session.row_proof_times().lock();
        self.tasks.retain(|&(scan_index, owner), task| {
            // The owner may be working through the other statements of this session.
            let start = proof_times
                .get(&owner)
                .map_or(self.last_proof_time, |&time| time.max(self.last_proof_time));
            let is_pending = task.poll(now, now.saturating_duration_since(start), self.priority);
            if !is_pending {
                self.output.missing_owners.push(owner);
            }
            for (rank, attempt) in task.attempts.iter().enumerate().filter(|_| is_pending) {
                if matches!(attempt, Attempt::SendAt(time) if *time <= now) {
                    due.entry((scan_index, task.route[rank])).or_default().push((owner, rank));
                }
            }
            is_pending
        });
        drop(proof_times);
        for ((scan_index, coordinator), owners) in due {
            self.send_request(scan_index, coordinator, &owners);
        }
    }

    /// The client has read no reply for `delay`, which must not count against owners.
    fn postpone_timeouts(&mut self, delay: Duration) {
        self.last_proof_time += delay;
        for attempt in self.tasks.values_mut().flat_map(|task| &mut task.attempts) {
            if let Attempt::Sent { last_reply_time, .. } = attempt {
                *last_reply_time += delay;
            }
        }
    }

    fn send_request(&mut self, scan_index: usize, coordinator: u16, owners: &[(OwnerId, usize)]) {
        let (request_index, mut targets) = (self.requests.len(), Vec::new());
        self.requests.push(scan_index);
        for &(owner, rank) in owners {
            let task = self.tasks.get_mut(&(scan_index, owner)).expect("a due task is pending");
            task.attempts[rank] = Attempt::Sent {
                request_index,
                last_reply_time: Instant::now(),
                is_accepted: false,
            };
            let root = self.state.get_owner(owner).and_then(OwnerRecord::current_root);
            targets.push((owner, root.map_or(0, |root| root.version)));
        }
        let request = RowProofRequest::new(&self.scans[scan_index], targets, self.priority);
        let link = &self.table.peers[usize::from(coordinator)].link;
        self.replies
            .push(read_replies(request_index, link.send_request(Request::ProveRows(request))));
    }

    fn handle_reply(&mut self, (request_index, reply): Reply, stats: &mut AnswerStats) {
        let (scan_index, now) = (self.requests[request_index], Instant::now());
        let (owner, outcome) = match reply {
            Ok(reply) => reply,
            Err(error) => {
                let is_overload = matches!(error, LinkError::Request(RequestError::Overloaded(_)));
                let is_disconnected = matches!(error, LinkError::Disconnected { .. });
                for task in self.tasks.values_mut() {
                    if let Some(rank) = task.find_attempt(request_index) {
                        task.was_disconnected[rank] |= is_disconnected;
                        task.attempts[rank] = if is_overload {
                            Attempt::SendAt(now + RETRY_DELAY)
                        } else {
                            Attempt::Failed
                        };
                    }
                }
                return;
            }
        };
        let Some(task) = self.tasks.get_mut(&(scan_index, owner)) else { return };
        let Some(rank) = task.find_attempt(request_index) else { return };
        task.attempts[rank] = match outcome {
            RowProofOutcome::Accepted => {
                Attempt::Sent { request_index, last_reply_time: now, is_accepted: true }
            }
            RowProofOutcome::Busy => Attempt::SendAt(now + RETRY_DELAY),
            RowProofOutcome::Missing(_) => Attempt::Failed,
            RowProofOutcome::Proof(reply) => {
                let proof = RowProof { cells: reply.cells, argument: reply.proof };
                stats.answer_bytes += proof.size_bytes() as u64;
                let input = RowProofInput { owner, scans: self.scans[scan_index].clone(), proof };
                self.unverified.push((((scan_index, owner), rank), input));
                Attempt::Verifying
            }
        };
    }

    /// Verifies a batch of the received proofs on other threads, and measures its CPU time.
    fn start_verification(
        &mut self,
        max_thread_count: usize,
    ) -> impl Future<Output = (Vec<Verification>, Duration)> + use<> {
        let batch =
            self.unverified.split_off(self.unverified.len().saturating_sub(ROW_PROOF_BATCH_SIZE));
        let (attempts, inputs): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let size_bytes: usize = inputs.iter().map(|input| input.proof.size_bytes()).sum();
        let thread_count = max_thread_count.min(size_bytes / MIN_THREAD_PROOF_BYTES);
        let state = self.state.clone();
        run_blocking(move || {
            let (results, cpu_time) = measure_in_pool(thread_count, |task_count| {
                verify_row_proofs(&state, inputs.clone(), task_count)
            });
            (attempts.into_iter().zip(results).collect(), cpu_time)
        })
    }

    fn handle_results(&mut self, results: Vec<Verification>) {
        for ((key @ (_, owner), rank), result) in results {
            let Some(task) = self.tasks.get_mut(&key) else { continue };
            match result {
                Ok(proof) => {
                    self.tasks.remove(&key);
                    self.output.proofs.push(proof);
                    self.last_proof_time = Instant::now();
                    self.session.row_proof_times().lock().insert(owner, self.last_proof_time);
                }
                Err(error) => {
                    tracing::debug!("rejected a row proof of owner {owner}: {error}");
                    task.attempts[rank] = Attempt::Failed;
                }
            }
        }
    }
}

/// A task, the rank of the coordinator that delivered its proof, and the verifier's result.
type Verification = ((TaskKey, usize), Result<VerifiedRowProof, RowProofError>);

impl Task {
    fn find_attempt(&self, index: usize) -> Option<usize> {
        (self.attempts.iter())
            .position(|attempt| matches!(attempt, Attempt::Sent { request_index, .. } if *request_index == index))
    }

    /// Applies the timeouts after `waiting_time` without a proof, and returns whether to wait on.
    fn poll(&mut self, now: Instant, waiting_time: Duration, priority: Priority) -> bool {
        let mut needs_second = waiting_time > self.timeout / HEDGE_DIVISOR;
        for attempt in &mut self.attempts {
            if let Attempt::Sent { last_reply_time, is_accepted, .. } = *attempt {
                let expected_delay = if is_accepted { HEARTBEAT_INTERVAL } else { Duration::ZERO };
                // While valid proofs arrive, the reply may be queued behind them on the link.
                let silence = waiting_time.min(now.saturating_duration_since(last_reply_time));
                needs_second |= silence > expected_delay + HEDGE_DELAY;
                if silence > SILENCE_TIMEOUT {
                    *attempt = Attempt::Failed;
                }
            }
            needs_second |= *attempt == Attempt::Failed;
        }
        if needs_second && self.attempts[1] == Attempt::Unused {
            self.attempts[1] = Attempt::SendAt(now);
        }
        // After an outage of all its coordinators, an owner has until the timeout to reconnect.
        let coordinator_count = if self.route[0] == self.route[1] { 1 } else { 2 };
        if !self.was_disconnected[..coordinator_count].contains(&false)
            && waiting_time <= self.timeout
        {
            for attempt in &mut self.attempts[..coordinator_count] {
                if *attempt == Attempt::Failed {
                    *attempt = Attempt::SendAt(now + RETRY_DELAY);
                }
            }
        }
        let is_queued =
            priority != Priority::Background && !self.attempts.contains(&Attempt::Failed);
        let timeout = self.timeout * if is_queued { QUEUE_TOLERANCE } else { 1 };
        self.attempts.contains(&Attempt::Verifying)
            || (self.attempts != [Attempt::Failed; 2] && waiting_time <= timeout)
    }
}

/// Yields the outcomes in `responses`, and then one error.
fn read_replies(request_index: usize, responses: ResponseStream) -> BoxStream<'static, Reply> {
    let read_reply = move |open: Option<ResponseStream>| async move {
        let mut responses = open?;
        let reply = responses.receive_response().await.and_then(|response| match response {
            Response::RowProof(owner, outcome) => Ok((owner, outcome)),
            _ => Err(LinkError::UnexpectedResponse),
        });
        let open = reply.is_ok().then_some(responses);
        Some(((request_index, reply), open))
    };
    stream::unfold(Some(responses), read_reply).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_counts_only_from_the_last_valid_proof() {
        let last_reply_time = Instant::now();
        let sent = Attempt::Sent { request_index: 0, last_reply_time, is_accepted: true };
        let mut task = Task {
            route: [0, 1],
            attempts: [sent, Attempt::Unused],
            was_disconnected: [false; 2],
            timeout: BASE_PROOF_TIMEOUT,
        };
        let now = last_reply_time + 10 * SILENCE_TIMEOUT;
        assert!(task.poll(now, POLL_INTERVAL, Priority::Save));
        assert!(task.attempts == [sent, Attempt::Unused]);
        assert!(task.poll(now, SILENCE_TIMEOUT + POLL_INTERVAL, Priority::Save));
        assert!(task.attempts == [Attempt::Failed, Attempt::SendAt(now)]);
    }
}
