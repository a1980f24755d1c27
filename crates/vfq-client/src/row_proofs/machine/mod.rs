//! Decides which coordinator to ask for each row proof and when, and which owners have failed.
//!
//! The machine has no I/O and reads no clock. Its driver passes it replies, verdicts and the time,
//! and then performs the results of [`ProofMachine::poll_action`].

mod task;
#[cfg(test)]
mod tests;
mod timers;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{Priority, RowProofOutcome};

pub use self::task::TaskFailure;
use self::task::{Attempt, Relay, Task};
pub use self::timers::ProofTimer;
use self::timers::{MAX_BATCH_DELAY, MAX_SHARED_BATCH_DELAY, MAX_TIMER_LAG};

/// The most row proofs that are verified together.
pub const ROW_PROOF_BATCH_SIZE: usize = 64;

/// The index of a list of scans, and an owner that must prove it.
pub type TaskKey = (usize, OwnerId);
/// A task, and the rank of the coordinator that has delivered a proof for it.
pub type DeliveryId = (TaskKey, usize);
/// What the machines of a session share about each owner.
pub type ProofTimes = Arc<Mutex<HashMap<OwnerId, OwnerHistory>>>;

/// The outcomes of a session's earlier tasks at one owner.
#[derive(Debug, Clone, Copy, Default)]
pub struct OwnerHistory {
    /// When it last gave a valid proof. It may be working through the session's other queries.
    proof_time: Option<Instant>,
    /// Whether two coordinators have since given it up against the third. All are then asked at
    /// once, so that the third delays no further query.
    was_outvoted: bool,
}

/// What the driver of a [`ProofMachine`] must do.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum ProofAction {
    /// Ask `coordinator` for a proof of the list of scans with `scan_index` from each of `owners`.
    SendRequest { id: usize, coordinator: usize, scan_index: usize, owners: Vec<OwnerId> },
    /// End this request, which removes its remaining tasks from the owners' queues.
    CancelRequest(usize),
    /// Verify these proofs as one batch, and pass each result to [`ProofMachine::handle_verdict`].
    VerifyProofs(Vec<DeliveryId>),
}

/// The row proofs that one answer needs.
pub struct ProofMachine {
    tasks: BTreeMap<TaskKey, Task>,
    failures: BTreeMap<TaskKey, TaskFailure>,
    timers: BTreeSet<(Instant, ProofTimer, TaskKey)>,
    /// The list of scans of each request, and the owners for which it is still needed. It is
    /// indexed by request id.
    requests: Vec<(usize, BTreeSet<OwnerId>)>,
    /// By list of scans and coordinator, the request that the driver has not yet taken.
    unsent_ids: BTreeMap<(usize, usize), usize>,
    cancelled_ids: Vec<usize>,
    /// The proofs that await their batch, and when that is due at the latest.
    batch: Option<(Vec<DeliveryId>, Instant)>,
    ready_batches: Vec<Vec<DeliveryId>>,
    /// Owners that share a machine or a link finish one after the other, so each valid proof
    /// restarts the timeouts.
    progress_time: Instant,
    proof_times: ProofTimes,
    /// Whether the query asks again for the tasks that fail, as one at a pin does. No failure then
    /// ends another task.
    pub(super) repeats_failed_tasks: bool,
}

impl ProofMachine {
    /// Starts `tasks`, each with its coordinators in the order of asking and its proving cost.
    pub fn new(
        now: Instant,
        tasks: impl IntoIterator<Item = (TaskKey, Vec<usize>, Duration)>,
        priority: Priority,
        proof_times: ProofTimes,
    ) -> Self {
        let (failures, timers, requests, unsent_ids, cancelled_ids, batch, ready_batches) =
            Default::default();
        let mut machine = Self {
            tasks: BTreeMap::new(),
            failures,
            timers,
            requests,
            unsent_ids,
            cancelled_ids,
            batch,
            ready_batches,
            progress_time: now,
            proof_times,
            repeats_failed_tasks: false,
        };
        machine.set_tasks(now, tasks, priority);
        machine
    }

    /// Starts those of `tasks` that are new, cancels all others, and restarts the timeouts.
    pub fn set_tasks(
        &mut self,
        now: Instant,
        tasks: impl IntoIterator<Item = (TaskKey, Vec<usize>, Duration)>,
        priority: Priority,
    ) {
        self.progress_time = now;
        let mut unused_keys = BTreeSet::from_iter(self.tasks.keys().copied());
        for (key, route, cost) in tasks {
            if !unused_keys.remove(&key) {
                let mut task = Task::new(now, route, cost, priority);
                if self.get_history(key.1).was_outvoted {
                    task.relays.iter_mut().for_each(|relay| relay.start_attempt(now));
                }
                self.tasks.insert(key, task);
            }
            self.update_task(now, key, |_| ());
        }
        for key in unused_keys {
            self.remove_task(key);
        }
    }

    /// Handles a reply to the request with `id`. If that has a proof that is still needed, the
    /// driver must keep it under the returned id.
    pub fn handle_outcome(
        &mut self,
        now: Instant,
        id: usize,
        owner: OwnerId,
        outcome: &RowProofOutcome,
    ) -> Option<DeliveryId> {
        let key = (self.requests[id].0, owner);
        let rank = self.tasks.get(&key)?.find_rank(id)?;
        let delivery = matches!(outcome, RowProofOutcome::Proof(..)).then_some((key, rank));
        if let Some(delivery) = delivery {
            let is_shared = matches!(outcome, RowProofOutcome::Proof(reply, _) if !reply.shared_scans.is_empty());
            let delay = if is_shared { MAX_SHARED_BATCH_DELAY } else { MAX_BATCH_DELAY };
            self.batch.get_or_insert((Vec::new(), now + delay)).0.push(delivery);
        }
        self.update_task(now, key, |task| task.record_outcome(now, rank, outcome));
        self.close_batch(now);
        delivery
    }

    /// Handles the end of the request with `id`.
    pub fn handle_request_end(&mut self, now: Instant, id: usize, is_disconnected: bool) {
        let (scan_index, owners) = self.requests[id].clone();
        for owner in owners {
            self.update_task(now, (scan_index, owner), |task| {
                let rank = task.find_rank(id).expect("the request is needed for the owner");
                task.record_error(now, rank, is_disconnected);
            });
        }
    }

    /// Handles the result of a verification. Returns whether the proof has completed its task.
    pub fn handle_verdict(
        &mut self,
        now: Instant,
        (key, rank): DeliveryId,
        is_valid: bool,
    ) -> bool {
        if !is_valid {
            let failed =
                Attempt::Failed { reason: MissingReason::InvalidResult, is_confirmed: true };
            self.update_task(now, key, |task| task.relays[rank].attempt = failed);
            return false;
        }
        self.progress_time = now;
        self.proof_times
            .lock()
            .insert(key.1, OwnerHistory { proof_time: Some(now), was_outvoted: false });
        self.remove_task(key).is_some()
    }

    /// Handles the timers that have expired.
    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(&(_, _, key)) = self.timers.first().filter(|(time, ..)| *time <= now) {
            self.update_task(now, key, |_| ());
        }
        self.close_batch(now);
    }

    /// Returns the next timer.
    pub fn poll_timeout(&self) -> Option<(Instant, ProofTimer)> {
        let batch_timer = self.batch.as_ref().map(|&(_, time)| (time, ProofTimer::Batch));
        self.timers
            .first()
            .map(|&(time, timer, _)| (time, timer))
            .into_iter()
            .chain(batch_timer)
            .min()
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<ProofAction> {
        while let Some(((scan_index, coordinator), id)) = self.unsent_ids.pop_first() {
            let owners = Vec::from_iter(self.requests[id].1.iter().copied());
            if !owners.is_empty() {
                return Some(ProofAction::SendRequest { id, coordinator, scan_index, owners });
            }
        }
        let cancellation = self.cancelled_ids.pop().map(ProofAction::CancelRequest);
        cancellation.or_else(|| self.ready_batches.pop().map(ProofAction::VerifyProofs))
    }

    /// Returns the number of tasks that have neither a proof nor a failure. A failure that is not
    /// the owner's ends all of them, since there can be no answer unless the query repeats them.
    pub fn count_pending_tasks(&self) -> usize {
        self.tasks.len()
    }

    /// Removes and returns the tasks that have ended without a valid proof.
    pub fn take_failures(&mut self) -> BTreeMap<TaskKey, TaskFailure> {
        std::mem::take(&mut self.failures)
    }

    fn get_history(&self, owner: OwnerId) -> OwnerHistory {
        self.proof_times.lock().get(&owner).copied().unwrap_or_default()
    }

    /// Applies `change` to a pending task, and then the rules.
    fn update_task(&mut self, now: Instant, key: TaskKey, change: impl FnOnce(&mut Task)) {
        if self.poll_timeout().is_some_and(|(time, _)| time + MAX_TIMER_LAG < now) {
            self.progress_time = now;
        }
        let Some(mut task) = self.tasks.remove(&key) else { return };
        self.clear_timer(key, &task);
        let earlier_ids = Vec::from_iter(task.relays.iter().filter_map(Relay::get_request_id));
        change(&mut task);
        let proof_time = self.get_history(key.1).proof_time;
        let step =
            task.advance(now, proof_time.unwrap_or(self.progress_time).max(self.progress_time));
        for id in earlier_ids {
            if step.is_break() || task.find_rank(id).is_none() {
                self.release_request(id, key.1);
            }
        }
        if let ControlFlow::Break(failure) = step {
            self.failures.insert(key, failure);
            if task.is_outvoted() {
                self.proof_times.lock().entry(key.1).or_default().was_outvoted = true;
            }
            if !matches!(failure, TaskFailure::Owner(_)) && !self.repeats_failed_tasks {
                while self
                    .tasks
                    .keys()
                    .next()
                    .copied()
                    .and_then(|key| self.remove_task(key))
                    .is_some()
                {}
            }
            return;
        }
        for rank in 0..task.relays.len() {
            if let Attempt::SendAt(time) = task.relays[rank].attempt
                && task.has_passed(now, time, ProofTimer::Retry)
            {
                let request_id = self.join_request(key, task.relays[rank].coordinator);
                task.relays[rank].attempt = Attempt::Sent { request_id, is_accepted: false };
            }
        }
        self.timers.extend(task.timer.map(|(time, timer)| (time, timer, key)));
        self.tasks.insert(key, task);
    }

    /// Starts a verification if the batch is full or due, or no other proof is outstanding.
    fn close_batch(&mut self, now: Instant) {
        let is_ready = |(deliveries, time): &mut (Vec<_>, Instant)| {
            deliveries.len() >= ROW_PROOF_BATCH_SIZE
                || *time <= now
                || !self.tasks.values().any(Task::lacks_proof)
        };
        self.ready_batches.extend(self.batch.take_if(is_ready).map(|(deliveries, _)| deliveries));
    }

    fn remove_task(&mut self, key: TaskKey) -> Option<Task> {
        let task = self.tasks.remove(&key)?;
        self.clear_timer(key, &task);
        for id in task.relays.iter().filter_map(Relay::get_request_id) {
            self.release_request(id, key.1);
        }
        Some(task)
    }

    fn clear_timer(&mut self, key: TaskKey, task: &Task) {
        if let Some((time, timer)) = task.timer {
            self.timers.remove(&(time, timer, key));
        }
    }

    /// Adds a task to the next request to `coordinator`, and returns the id of that request.
    fn join_request(&mut self, (scan_index, owner): TaskKey, coordinator: usize) -> usize {
        let id = *self.unsent_ids.entry((scan_index, coordinator)).or_insert(self.requests.len());
        if id == self.requests.len() {
            self.requests.push((scan_index, BTreeSet::new()));
        }
        self.requests[id].1.insert(owner);
        id
    }

    fn release_request(&mut self, id: usize, owner: OwnerId) {
        let (_, owners) = &mut self.requests[id];
        if owners.remove(&owner) && owners.is_empty() {
            self.cancelled_ids.push(id);
        }
    }
}
