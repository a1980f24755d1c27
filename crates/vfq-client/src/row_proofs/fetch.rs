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
use vfq_net::{LinkError, ResponseStream};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{HEARTBEAT_INTERVAL, Priority, RowProofOutcome, RowProofRequest};
use vfq_protocol::{Request, Response};
use vfq_row_proof::{RootSize, bound_proving_cost_us};
use vfq_verify::VerifiedState;
use vfq_verify::answer::MissingProofs;
use vfq_verify::row_proof::{
    RowProof, RowProofError, RowProofInput, VerifiedRowProof, verify_row_proofs,
};

use super::ROW_PROOF_BATCH_SIZE;
use super::task::{Attempt, Task, TaskFailure};
use crate::blocking::run_blocking;
use crate::clock::measure_in_pool;
use crate::coordinators::{Preference, RoutingTable};
use crate::{AnswerStats, Session};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The least size of proofs that repays another verifying thread. It takes about 4 ms.
const MIN_THREAD_PROOF_BYTES: usize = 12_000;

/// The index of a list of scans, and an owner that must prove it.
pub(super) type TaskKey = (usize, OwnerId);
/// A reply to the request with this index. An error ends the request.
type Reply = (usize, Result<(OwnerId, RowProofOutcome), LinkError>);

/// The outcome of [`ProofFetch::run`].
#[derive(Default)]
pub(crate) struct FetchedProofs {
    pub proofs: Vec<VerifiedRowProof>,
    /// The owners of the tasks that have ended without a valid proof.
    pub(super) failures: BTreeMap<TaskKey, TaskFailure>,
}

impl FetchedProofs {
    /// Returns whether tasks have failed, and all of them through a lost connection.
    pub fn is_disconnected(&self) -> bool {
        !self.failures.is_empty()
            && self.failures.values().all(|failure| failure.is_disconnection())
    }
}

/// The requests for the row proofs that one answer needs.
pub(crate) struct ProofFetch<'a> {
    session: &'a Session,
    state: &'a VerifiedState,
    priority: Priority,
    table: Arc<RoutingTable>,
    scans: Vec<Arc<[RowScan]>>,
    tasks: BTreeMap<TaskKey, Task>,
    /// The index into `scans` of each request, and whether it includes a root.
    requests: Vec<(usize, bool)>,
    replies: SelectAll<BoxStream<'static, Reply>>,
    unverified: Vec<((TaskKey, usize), RowProofInput)>,
    /// Owners that share a machine or a link finish one after the other, so each proof that
    /// arrives restarts the timeouts.
    last_proof_time: Instant,
    last_poll_time: Instant,
    pub start_time: Instant,
    output: FetchedProofs,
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
            let roots = records.filter_map(OwnerRecord::current_root).map(RootSize::from);
            let size = roots.fold(RootSize::default(), |max, size| RootSize {
                row_count: max.row_count.max(size.row_count),
                retraction_count: max.retraction_count.max(size.retraction_count),
                page_count: max.page_count.max(size.page_count),
            });
            let schema = state.catalog().attributes();
            let cost = Duration::from_micros(bound_proving_cost_us(schema, &missing.scans, size));
            for owner in missing.owners {
                if let Some(&route) = routes.get(owner.index()) {
                    tasks.insert((index, owner), Task::new(route, cost, now));
                } else {
                    output.failures.insert((index, owner), TaskFailure::Unreachable);
                }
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
            start_time: now,
            output,
        }
    }

    /// Runs until every task has ended, or one has failed through no fault of its owner.
    /// `report_progress` receives the number that have ended, and `on_proof` each valid proof.
    pub async fn run(
        &mut self,
        stats: &mut AnswerStats,
        report_progress: impl Fn(usize),
        mut on_proof: impl FnMut(&VerifiedRowProof),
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
                    self.handle_results(results, &mut on_proof);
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
        std::mem::take(&mut self.output)
    }

    /// Returns the owner and scans of each task that a cancelled [`Self::run`] has left without a
    /// proof, and how long after the start the owner was last known to be connected. It omits owners
    /// that never were, since coordinators take several seconds to report a failed link.
    pub fn list_unproved_tasks(
        &self,
    ) -> impl Iterator<Item = (OwnerId, &Arc<[RowScan]>, Duration)> {
        let pending =
            self.tasks.iter().filter_map(|(key, task)| Some((key, task.last_online_time?)));
        let failed = self.output.failures.iter().filter(|(_, failure)| !failure.is_disconnection());
        pending
            .chain(failed.map(|(key, _)| (key, Instant::now())))
            .map(|(&(index, owner), time)| (owner, &self.scans[index], time - self.start_time))
    }

    /// Ends the tasks that cannot succeed, and sends the requests that are due.
    fn poll_tasks(&mut self) {
        let (now, mut due) = (Instant::now(), BTreeMap::<_, Vec<_>>::new());
        let poll_delay = now - std::mem::replace(&mut self.last_poll_time, now);
        if poll_delay > HEARTBEAT_INTERVAL {
            self.postpone_timeouts(poll_delay);
        }
        let proof_times = self.session.row_proof_times().lock();
        self.tasks.retain(|&key @ (scan_index, owner), task| {
            // The owner may be working through the other statements of this session.
            let proof_time = proof_times.get(&owner).copied();
            let start =
                proof_time.map_or(self.last_proof_time, |time| time.max(self.last_proof_time));
            let failure = task.poll(now, now.saturating_duration_since(start), self.priority);
            if let Some(failure) = failure {
                self.output.failures.insert(key, failure);
                return false;
            }
            for rank in task.list_due_ranks(now) {
                let root_owner = task.needs_root.then_some(owner);
                due.entry((scan_index, task.route[rank], root_owner))
                    .or_default()
                    .push((owner, rank));
            }
            true
        });
        drop(proof_times);
        for ((scan_index, coordinator, root_owner), owners) in due {
            self.send_request(scan_index, coordinator, &owners, root_owner);
        }
        if self.output.failures.values().any(|failure| !matches!(failure, TaskFailure::Owner(_))) {
            self.tasks.clear();
        }
    }

    /// The client has read no reply for `delay`, which must not count against owners.
    fn postpone_timeouts(&mut self, delay: Duration) {
        self.last_proof_time += delay;
        self.tasks.values_mut().for_each(|task| task.postpone_timeouts(delay));
    }

    /// If `root_owner` is set, it is the only one of `owners`, and the request includes its root.
    fn send_request(
        &mut self,
        scan_index: usize,
        coordinator: u16,
        owners: &[(OwnerId, usize)],
        root_owner: Option<OwnerId>,
    ) {
        let (request_index, mut targets) = (self.requests.len(), Vec::new());
        self.requests.push((scan_index, root_owner.is_some()));
        for &(owner, rank) in owners {
            let task = self.tasks.get_mut(&(scan_index, owner)).expect("a due task is pending");
            task.set_attempt(rank, Attempt::Sent { request_index, is_accepted: false });
            let root = self.state.get_owner(owner).and_then(OwnerRecord::current_root);
            targets.push((owner, root.map_or(0, |root| root.version)));
        }
        let request = match root_owner.and_then(|owner| self.state.get_owner(owner)?.root.as_ref())
        {
            Some(root) => RowProofRequest::with_root(&self.scans[scan_index], root, self.priority),
            None => RowProofRequest::new(&self.scans[scan_index], targets, self.priority),
        };
        let link = &self.table.peers[usize::from(coordinator)].link;
        self.replies
            .push(read_replies(request_index, link.send_request(Request::ProveRows(request))));
    }

    fn handle_reply(&mut self, (request_index, reply): Reply, stats: &mut AnswerStats) {
        let ((scan_index, has_root), now) = (self.requests[request_index], Instant::now());
        let (owner, outcome) = match reply {
            Ok(reply) => reply,
            Err(error) => {
                let is_disconnected = matches!(error, LinkError::Disconnected { .. });
                for task in self.tasks.values_mut() {
                    if let Some(rank) = task.find_attempt(request_index) {
                        task.record_error(rank, is_disconnected, now);
                    }
                }
                return;
            }
        };
        let Some(task) = self.tasks.get_mut(&(scan_index, owner)) else { return };
        let Some(rank) = task.find_attempt(request_index) else { return };
        let has_backlog = outcome == RowProofOutcome::Backlogged;
        let attempt = match outcome {
            RowProofOutcome::Accepted => Attempt::Sent { request_index, is_accepted: true },
            RowProofOutcome::Busy | RowProofOutcome::Backlogged => {
                task.start_second_attempt(now);
                Attempt::schedule_retry(now)
            }
            RowProofOutcome::Missing(MissingReason::UnknownVersion)
                if self.priority == Priority::Save && !has_root =>
            {
                task.needs_root = true;
                Attempt::SendAt(now)
            }
            RowProofOutcome::Missing(reason) => Attempt::Failed(reason),
            RowProofOutcome::Unconfirmed(reason) => Attempt::Unconfirmed(reason),
            RowProofOutcome::Proof(reply) => {
                let proof = RowProof { cells: reply.cells, argument: reply.proof };
                stats.answer_bytes += proof.size_bytes() as u64;
                let input = RowProofInput { owner, scans: self.scans[scan_index].clone(), proof };
                self.unverified.push((((scan_index, owner), rank), input));
                Attempt::Verifying
            }
        };
        task.record_reply(rank, attempt, has_backlog, now);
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

    fn handle_results(
        &mut self,
        results: Vec<Verification>,
        on_proof: &mut impl FnMut(&VerifiedRowProof),
    ) {
        for ((key @ (_, owner), rank), result) in results {
            let Some(task) = self.tasks.get_mut(&key) else { continue };
            match result {
                Ok(proof) => {
                    self.tasks.remove(&key);
                    on_proof(&proof);
                    self.output.proofs.push(proof);
                    self.last_proof_time = Instant::now();
                    self.session.row_proof_times().lock().insert(owner, self.last_proof_time);
                }
                Err(error) => {
                    tracing::debug!("rejected a row proof of owner {owner}: {error}");
                    task.set_attempt(rank, Attempt::Failed(MissingReason::InvalidResult));
                }
            }
        }
    }
}

/// A task, the rank of the coordinator that delivered its proof, and the verifier's result.
type Verification = ((TaskKey, usize), Result<VerifiedRowProof, RowProofError>);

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
