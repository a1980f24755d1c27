//! Drives a [`ProofMachine`] with the session's links, and verifies its proofs on other threads.

use std::collections::BTreeMap;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::stream::{self, AbortHandle, Abortable, BoxStream, FuturesUnordered, SelectAll};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, interval, sleep_until};
use tracing::trace;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::RowScan;
use vfq_core::state::OwnerRecord;
use vfq_net::{LinkError, ResponseStream};
use vfq_protocol::row_proofs::{Priority, RowProofOutcome, RowProofRequest};
use vfq_protocol::{Request, Response};
use vfq_row_proof::{RootSize, bound_proving_cost_us, prepare_generators};
use vfq_verify::VerifiedState;
use vfq_verify::answer::MissingProofs;
use vfq_verify::row_proof::{
    ProofVerifier, ReceivedProof, RowProof, RowProofError, RowProofInput, VerifiedRowProof,
};

use super::machine::{DeliveryId, ProofAction, ProofMachine, TaskFailure, TaskKey};
use crate::blocking::run_blocking;
use crate::clock::{measure_cpu_time, measure_in_pool};
use crate::coordinators::RoutingTable;
use crate::{AnswerStats, Session};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
/// The least size of proofs that repays another verifying thread.
const MIN_THREAD_PROOF_BYTES: usize = 100_000;
/// The same for the first threads, which also divide the fixed cost of a batch.
const MIN_FIRST_THREAD_PROOF_BYTES: usize = 20_000;
const FIRST_THREAD_COUNT: usize = 4;

/// A reply to the request with this id. An error ends the request.
type Reply = (usize, Result<(OwnerId, RowProofOutcome), LinkError>);
type Verdict = (DeliveryId, Result<VerifiedRowProof, RowProofError>);

/// The outcome of [`ProofFetch::run`].
#[derive(Default)]
pub(crate) struct FetchedProofs {
    pub proofs: Vec<VerifiedRowProof>,
    /// The tasks that have ended without a valid proof.
    pub(super) failures: BTreeMap<TaskKey, TaskFailure>,
}

impl FetchedProofs {
    /// Returns whether a connected owner has failed by itself.
    pub fn is_withheld(&self) -> bool {
        let mut failures = self.failures.values();
        failures
            .any(|failure| matches!(failure, TaskFailure::Owner(_)) && !failure.is_disconnection())
    }
}

/// The requests for the row proofs that one answer needs. Dropping it cancels them.
pub(crate) struct ProofFetch {
    machine: ProofMachine,
    state: VerifiedState,
    priority: Priority,
    table: Arc<RoutingTable>,
    scans: Vec<Arc<[RowScan]>>,
    replies: SelectAll<Abortable<BoxStream<'static, Reply>>>,
    requests: BTreeMap<usize, AbortHandle>,
    unverified: BTreeMap<DeliveryId, ReceivedProof>,
    verifier: Arc<ProofVerifier>,
    start_time: Instant,
}

impl ProofFetch {
    /// Prepares to ask for the `missing` proofs, against the roots in `state`.
    pub fn new(
        session: &Session,
        state: &VerifiedState,
        missing: &[MissingProofs],
        priority: Priority,
    ) -> Self {
        // A process's first verification needs these, and has a round trip to derive them.
        static PREPARATION: Once = Once::new();
        PREPARATION.call_once(|| drop(tokio::task::spawn_blocking(prepare_generators)));
        let (proof_times, start_time) = (session.row_proof_times().clone(), Instant::now());
        let mut fetch = Self {
            machine: ProofMachine::new(start_time.into_std(), [], priority, proof_times),
            state: state.clone(),
            priority,
            scans: Vec::new(),
            replies: SelectAll::new(),
            requests: BTreeMap::new(),
            unverified: BTreeMap::new(),
            verifier: session.proof_verifier().clone(),
            table: session.synchronizer().coordinators.get_table(),
            start_time,
        };
        fetch.machine.repeats_failed_tasks = state.get_pin().is_some();
        fetch.set_tasks(missing);
        fetch
    }

    /// Sends predicted requests for new tasks, whose replies wait for [`Self::run`].
    pub fn send_requests(&mut self) {
        while let Some(action) = self.machine.poll_action() {
            self.perform_action(action, true);
        }
    }

    /// Returns whether the proofs are against the roots in `state`, through the session's current
    /// routes. Those change once the session adopts a round with a new owner or coordinator.
    pub fn is_current(&self, session: &Session, state: &VerifiedState) -> bool {
        self.state.tree_size() == state.tree_size()
            && Arc::ptr_eq(&self.table, &session.synchronizer().coordinators.get_table())
    }

    /// Before [`Self::run`], replaces the tasks with `missing`, and keeps the requests for those in
    /// both. Reorders `missing` so that it has the indexes of the failures.
    pub fn replace_tasks(&mut self, missing: &mut Vec<MissingProofs>) {
        let take_proofs = |scans: &Arc<[RowScan]>| {
            let index = missing.iter().position(|other| other.scans == *scans);
            let empty = || MissingProofs { scans: scans.clone(), owners: Vec::new() };
            index.map_or_else(empty, |index| missing.remove(index))
        };
        let requested = Vec::from_iter(self.scans.iter().map(take_proofs));
        missing.splice(..0, requested);
        self.set_tasks(missing);
    }

    fn set_tasks(&mut self, missing: &[MissingProofs]) {
        let Self { state, table, .. } = &*self;
        let tasks =
            missing.iter().enumerate().flat_map(|(index, MissingProofs { scans, owners })| {
                let roots = owners.iter().filter_map(|&id| state.get_owner(id)?.current_summary());
                let size =
                    roots.map(RootSize::from).fold(RootSize::default(), |max, size| RootSize {
                        row_count: max.row_count.max(size.row_count),
                        retraction_count: max.retraction_count.max(size.retraction_count),
                        page_count: max.page_count.max(size.page_count),
                    });
                let cost_us = bound_proving_cost_us(state.catalog().attributes(), scans, size);
                let cost = Duration::from_micros(cost_us);
                owners.iter().map(move |&owner| ((index, owner), table.list_relays(owner), cost))
            });
        self.machine.set_tasks(read_clock(), Vec::from_iter(tasks), self.priority);
        self.scans = missing.iter().map(|missing| missing.scans.clone()).collect();
    }

    /// Runs until every task has ended, or without a pin, one has failed through no fault of its owner.
    /// `report_progress` receives the number that have ended, and `on_proof` each valid proof.
    pub async fn run(
        &mut self,
        stats: &mut AnswerStats,
        report_progress: impl Fn(usize),
        mut on_proof: impl FnMut(&VerifiedRowProof),
    ) -> FetchedProofs {
        let (task_count, mut proofs) = (self.machine.count_pending_tasks(), Vec::new());
        let (mut batches, mut verifications) = (Vec::new(), FuturesUnordered::new());
        let (mut unprepared, mut preparations) = (Vec::new(), FuturesUnordered::new());
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let mut progress_timer = interval(PROGRESS_INTERVAL);
        while self.machine.count_pending_tasks() > 0 {
            while let Some(action) = self.machine.poll_action() {
                batches.extend(self.perform_action(action, false));
            }
            while verifications.len() < thread_count
                && let Some(batch) = batches.pop()
            {
                let max_thread_count = if verifications.is_empty() { thread_count } else { 1 };
                verifications.push(self.start_verification(batch, max_thread_count));
            }
            while preparations.len() + verifications.len() < thread_count
                && let Some(delivery) = unprepared.pop()
            {
                preparations.extend(self.start_preparation(delivery));
            }
            let deadline = self.machine.poll_timeout().map(|(time, _)| time.into());
            tokio::select! {
                Some((verdicts, cpu_time)) = verifications.next() => {
                    trace!(target: "timing", count = verdicts.len(), "verified row proofs");
                    stats.verify_cpu_time += cpu_time;
                    for (delivery, result) in verdicts {
                        if self.machine.handle_verdict(read_clock(), delivery, result.is_ok()) {
                            proofs.extend(result.inspect(&mut on_proof));
                        }
                    }
                }
                Some(cpu_time) = preparations.next() => stats.verify_cpu_time += cpu_time,
                Some(reply) = self.replies.next() => unprepared.extend(self.handle_reply(reply, stats)),
                () = sleep_until(deadline.unwrap_or(self.start_time)), if deadline.is_some() => {
                    self.machine.handle_timeout(read_clock());
                }
                _ = progress_timer.tick() => {
                    report_progress(task_count - self.machine.count_pending_tasks());
                }
            }
        }
        self.replies.clear();
        stats.verify_cpu_time += preparations.collect::<Vec<_>>().await.iter().sum();
        FetchedProofs { proofs, failures: self.machine.take_failures() }
    }

    /// Returns the batch to verify, if `action` is one.
    fn perform_action(
        &mut self,
        action: ProofAction,
        is_predicted: bool,
    ) -> Option<Vec<DeliveryId>> {
        match action {
            ProofAction::SendRequest { id, coordinator, scan_index, owners } => {
                trace!(target: "timing", ?owners, "requested row proofs");
                let records = owners.iter().filter_map(|&owner| self.state.get_owner(owner));
                let targets = records.map(OwnerRecord::get_root_id).collect();
                let request = RowProofRequest::new(&self.scans[scan_index], targets, self.priority);
                let link = &self.table.peers[coordinator].link;
                let responses = link
                    .send_request(Request::ProveRows(RowProofRequest { is_predicted, ..request }));
                let (replies, handle) = stream::abortable(read_replies(id, responses));
                self.replies.push(replies);
                self.requests.insert(id, handle);
            }
            ProofAction::CancelRequest(id) => self.requests.remove(&id)?.abort(),
            ProofAction::VerifyProofs(batch) => return Some(batch),
        }
        None
    }

    /// Returns the id of the reply's proof, if it has one to verify.
    fn handle_reply(&mut self, (id, reply): Reply, stats: &mut AnswerStats) -> Option<DeliveryId> {
        let (owner, outcome) = match reply {
            Ok(reply) => reply,
            Err(error) => {
                let is_disconnected = matches!(error, LinkError::Disconnected { .. });
                self.machine.handle_request_end(read_clock(), id, is_disconnected);
                return None;
            }
        };
        let delivery = self.machine.handle_outcome(read_clock(), id, owner, &outcome);
        if let (Some(delivery @ ((index, _), _)), RowProofOutcome::Proof(reply, root)) =
            (delivery, outcome)
        {
            let argument = [reply.proof_prefix, reply.proof].concat().into();
            let proof = RowProof { cells: reply.cells, argument };
            trace!(target: "timing", %owner, size_bytes = proof.size_bytes(), "received a row proof");
            stats.answer_bytes += proof.size_bytes() as u64;
            let input = RowProofInput { owner, scans: self.scans[index].clone(), proof };
            // Other priorities are for proofs that are saved or reported, so a shared one is invalid.
            let can_share = self.priority == Priority::DefaultRule;
            let shared_scans = if can_share { reply.shared_scans } else { Default::default() };
            self.unverified.insert(delivery, ReceivedProof::new(input, root.into(), shared_scans));
        }
        delivery
    }

    /// Reads a proof that a query waits for on another thread, unless its batch has started. Yields
    /// the CPU time.
    fn start_preparation(
        &self,
        delivery: DeliveryId,
    ) -> Option<impl Future<Output = Duration> + use<>> {
        let received =
            self.unverified.get(&delivery).filter(|_| self.priority == Priority::DefaultRule)?;
        let (received, state, mut cpu_time) =
            (received.clone(), self.state.clone(), Duration::ZERO);
        Some(run_blocking(move || {
            measure_cpu_time(&mut cpu_time, || received.prepare_verification(&state));
            cpu_time
        }))
    }

    /// Verifies `batch` on other threads, and measures its CPU time.
    fn start_verification(
        &mut self,
        batch: Vec<DeliveryId>,
        max_thread_count: usize,
    ) -> impl Future<Output = (Vec<Verdict>, Duration)> + use<> {
        let inputs = batch.iter().map(|id| self.unverified.remove(id).expect("the proof was kept"));
        let (inputs, state, verifier) =
            (Vec::from_iter(inputs), self.state.clone(), self.verifier.clone());
        let size_bytes: usize = inputs.iter().map(ReceivedProof::size_bytes).sum();
        let first_count = FIRST_THREAD_COUNT.min(size_bytes / MIN_FIRST_THREAD_PROOF_BYTES);
        let thread_count =
            max_thread_count.min(first_count.max(size_bytes / MIN_THREAD_PROOF_BYTES));
        let verification = run_blocking(move || {
            measure_in_pool(thread_count, |task_count| {
                verifier.verify_proofs(&state, &inputs, task_count)
            })
        });
        verification.map(|(results, cpu_time)| (batch.into_iter().zip(results).collect(), cpu_time))
    }
}

fn read_clock() -> std::time::Instant {
    Instant::now().into_std()
}

/// Yields the outcomes in `responses`, and then one error.
fn read_replies(id: usize, responses: ResponseStream) -> BoxStream<'static, Reply> {
    let read_reply = move |open: Option<ResponseStream>| async move {
        let mut responses = open?;
        let reply = responses.receive_response().await.and_then(|response| match response {
            Response::RowProof(owner, outcome) => Ok((owner, outcome)),
            _ => Err(LinkError::UnexpectedResponse),
        });
        let open = reply.is_ok().then_some(responses);
        Some(((id, reply), open))
    };
    stream::unfold(Some(responses), read_reply).boxed()
}
