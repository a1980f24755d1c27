//! Collects owners' results for one lane, gets their roots logged, and obtains their paths.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{Signable, Signature};
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Opening, ResultRoot};
use vfq_core::state::OwnerRecord;
use vfq_protocol::old_rounds::SubmittedRoot;
use vfq_protocol::proofs::{MissingReason, Outcome, ProofChunk, ProofTarget};
use vfq_protocol::{Request, RequestError, Response};

use super::plan::{LaneCost, LanePlan};
use super::{LoggedEntry, RESUBMIT_DELAY};
use crate::backend::Backend;
use crate::fan_out::{LaneJob, RedialCheck};

/// Outcomes wait for the lane's others for half of the lane's age, within these bounds. Each batch
/// can become a log entry that every analyst of the lane verifies, so a slow lane must have few.
const MIN_MERGE_DELAY: Duration = Duration::from_millis(10);
const MAX_MERGE_DELAY: Duration = Duration::from_millis(400);

/// A handle to the task of one lane, which stops when the handle is dropped.
pub struct LaneRun {
    /// Everything that has happened so far, in order.
    pub events: watch::Receiver<Vec<Arc<Event>>>,
    demands: mpsc::UnboundedSender<Vec<OwnerId>>,
    _task: AbortOnDropHandle<()>,
}

pub enum Event {
    /// An owner can be late, then have a result, and then be missing after all.
    Outcomes(Vec<(OwnerId, OwnerOutcome)>),
    /// The results of `owners` are leaves of `tree`, whose root is in `entry`.
    Logged { entry: Arc<LoggedEntry>, tree: PrunedTree, owners: Vec<OwnerId> },
}

pub enum OwnerOutcome {
    Result(OwnerResult),
    Missing(MissingReason),
    Unconfirmed(MissingReason),
    Late,
    UnconfirmedLate,
    Evaluating { is_costly: bool },
}

/// An owner's reply, indexed for opening any of its leaves.
pub struct OwnerResult {
    pub assignment: Hash,
    /// The analysts that may read no leaf, because of the owner's rate limit.
    pub limited_analysts: Vec<MemberId>,
    pub tree: PrunedTree,
    /// The encoded [`Opening`] of all leaves.
    opening: Bytes,
    /// The offset in `opening` of each leaf, and of the end.
    offsets: Vec<u32>,
    _memory: OwnedSemaphorePermit,
}

struct Collector {
    backend: Arc<Backend>,
    redial_check: RedialCheck,
    start_time: Instant,
    plan: LanePlan,
    cost: LaneCost,
    layout: MultiproofLayout,
    chunks: mpsc::UnboundedSender<ProofChunk>,
    events: watch::Sender<Vec<Arc<Event>>>,
    /// The owners that were asked, each with the digest of its assignment.
    assignments: FxHashMap<OwnerId, Hash>,
    /// Those of them that have no outcome yet, not even that they are late.
    silent_owners: FxHashSet<OwnerId>,
    /// The roots that no known entry lists, each with its digest.
    unlogged: FxHashMap<OwnerId, (SubmittedRoot, Hash)>,
    calls: FuturesUnordered<BoxFuture<'static, CallResult>>,
}

enum CallResult {
    /// The leader will never admit the roots of these owners.
    Refused(Vec<OwnerId>, MissingReason),
    Events(Vec<Event>),
}

impl LaneRun {
    /// `plan` must have at least one scan.
    pub fn start(backend: Arc<Backend>, plan: LanePlan) -> Arc<Self> {
        let (demands, demand_receiver) = mpsc::unbounded_channel();
        let (chunks, chunk_receiver) = mpsc::unbounded_channel();
        let (event_sender, events) = watch::channel(Vec::new());
        let collector = Collector {
            redial_check: backend.fan_out.create_redial_check(),
            backend,
            start_time: Instant::now(),
            cost: plan.estimate_cost(),
            layout: MultiproofLayout::complete(plan.get_scan_digests().len() as u32)
                .expect("the lane has a scan"),
            plan,
            chunks,
            events: event_sender,
            assignments: FxHashMap::default(),
            silent_owners: FxHashSet::default(),
            unlogged: FxHashMap::default(),
            calls: FuturesUnordered::new(),
        };
        let task = tokio::spawn(collector.run(demand_receiver, chunk_receiver));
        Arc::new(Self { events, demands, _task: AbortOnDropHandle::new(task) })
    }

    /// Asks those of `owners` that have not been asked. Each gets a final outcome.
    pub fn ask_owners(&self, owners: Vec<OwnerId>) {
        // Sending fails only while the runtime shuts down.
        let _ = self.demands.send(owners);
    }
}

impl OwnerResult {
    pub fn get_signature(&self) -> &[u8] {
        &self.opening[..self.offsets[0] as usize]
    }

    /// Returns the encoded leaf at `position`.
    pub fn get_leaf(&self, position: u32) -> &[u8] {
        let [start, end] = [0, 1].map(|step| self.offsets[position as usize + step] as usize);
        &self.opening[start..end]
    }
}

impl Collector {
    async fn run(
        mut self,
        mut demands: mpsc::UnboundedReceiver<Vec<OwnerId>>,
        mut chunks: mpsc::UnboundedReceiver<ProofChunk>,
    ) {
        let mut entries = self.plan.round.lanes[self.plan.lane.lane.index()].entries.subscribe();
        let mut resubmission = pin!(sleep(RESUBMIT_DELAY));
        loop {
            let was_idle = self.unlogged.is_empty();
            let mut unsubmitted = tokio::select! {
                Some(owners) = demands.recv() => {
                    self.ask_owners(owners);
                    continue;
                }
                Some(result) = self.calls.next() => {
                    self.finish_call(result);
                    continue;
                }
                Some(chunk) = chunks.recv() => self.add_outcomes(chunk, &mut chunks).await,
                Ok(()) = entries.changed() => Vec::new(),
                () = &mut resubmission, if !was_idle && self.calls.is_empty() => {
                    self.backend.mirror.report_lag();
                    resubmission.as_mut().reset(Instant::now() + RESUBMIT_DELAY);
                    self.unlogged.values().map(|(root, _)| *root).collect()
                }
            };
            if was_idle {
                resubmission.as_mut().reset(Instant::now() + RESUBMIT_DELAY);
            }
            // The owners' other coordinator may have logged their roots already.
            let known_entries = entries.borrow_and_update().clone();
            known_entries.into_iter().for_each(|entry| self.request_paths(entry));
            unsubmitted.retain(|root| self.unlogged.contains_key(&root.owner));
            self.submit_roots(unsubmitted);
        }
    }

    fn ask_owners(&mut self, owners: Vec<OwnerId>) {
        let (mut tasks, mut targets, mut unasked) = (FxHashMap::default(), Vec::new(), Vec::new());
        let leader_key = self.backend.registry.get_leader_key();
        for owner in owners {
            if self.assignments.contains_key(&owner) {
                continue;
            }
            let record = self.plan.round.state.get_owner(owner);
            let version = record.and_then(|record| Some(record.active_root()?.version));
            let mut assignment = Hash::ZERO;
            match version.zip(self.plan.get_task(owner, leader_key)) {
                Some((version, task)) => {
                    assignment = task.assignment;
                    targets.push(ProofTarget::new(owner, version));
                    tasks.insert(owner, task);
                    self.silent_owners.insert(owner);
                }
                None => unasked.push((owner, OwnerOutcome::Missing(MissingReason::NotInRound))),
            }
            self.assignments.insert(owner, assignment);
        }
        self.publish_event(Event::Outcomes(unasked));
        if !targets.is_empty() {
            let LaneCost { expected_time, min_costly_row_count } = self.cost;
            let get_row_count =
                |owner| self.plan.round.state.get_owner(owner).map(OwnerRecord::row_count);
            let costly_owners = (tasks.keys().copied())
                .filter(|&owner| get_row_count(owner) >= Some(min_costly_row_count))
                .collect();
            let job = LaneJob { tasks, expected_time, costly_owners, chunks: self.chunks.clone() };
            self.backend.fan_out.send_lane(self.plan.lane.lane, job, targets);
        }
    }

    /// Publishes the outcomes in `first` and in the chunks that closely follow it, and returns the
    /// roots of the results among them.
    async fn add_outcomes(
        &mut self,
        first: ProofChunk,
        chunks: &mut mpsc::UnboundedReceiver<ProofChunk>,
    ) -> Vec<SubmittedRoot> {
        let (mut outcomes, mut roots) = (Vec::new(), Vec::new());
        let delay = (self.start_time.elapsed() / 2).clamp(MIN_MERGE_DELAY, MAX_MERGE_DELAY);
        let (mut next_chunk, deadline) = (Some(first), Instant::now() + delay);
        while let Some(chunk) = next_chunk.take() {
            for (owner, outcome) in chunk.iter().map_while(Result::ok) {
                self.silent_owners.remove(&owner);
                let outcome = match self.redial_check.mark_unconfirmed(outcome) {
                    Outcome::Late | Outcome::UnconfirmedLate
                        if self.redial_check.is_redial_pending(owner, outcome) =>
                    {
                        continue;
                    }
                    Outcome::Late => OwnerOutcome::Late,
                    Outcome::UnconfirmedLate => OwnerOutcome::UnconfirmedLate,
                    Outcome::Evaluating { is_costly } => OwnerOutcome::Evaluating { is_costly },
                    // Clients exclude no owner for this reason, so an owner could block answers with it.
                    Outcome::Missing(MissingReason::NotInRound) => {
                        OwnerOutcome::Missing(MissingReason::InvalidResult)
                    }
                    Outcome::Missing(_) | Outcome::Unconfirmed(_)
                        if self.redial_check.is_redial_pending(owner, outcome) =>
                    {
                        OwnerOutcome::Missing(MissingReason::NotInRound)
                    }
                    Outcome::Missing(reason) => OwnerOutcome::Missing(reason),
                    Outcome::Unconfirmed(reason) => OwnerOutcome::Unconfirmed(reason),
                    Outcome::Proof(reply) => match self.parse_reply(owner, &chunk.0, reply) {
                        Ok((result, root, digest)) => {
                            roots.push(root);
                            self.unlogged.insert(owner, (root, digest));
                            OwnerOutcome::Result(result)
                        }
                        Err(reason) => OwnerOutcome::Missing(reason),
                    },
                };
                outcomes.push((owner, outcome));
            }
            if !self.silent_owners.is_empty() {
                next_chunk = timeout_at(deadline, chunks.recv()).await.unwrap_or_default();
            }
        }
        self.publish_event(Event::Outcomes(outcomes));
        roots
    }

    /// Rebuilds the tree of `reply`, which lies in `buffer`. The leader authenticates it.
    fn parse_reply(
        &self,
        owner: OwnerId,
        buffer: &Bytes,
        reply: &[u8],
    ) -> Result<(OwnerResult, SubmittedRoot, Hash), MissingReason> {
        let (state, scans) = (&self.plan.round.state, self.plan.get_scan_digests());
        let invalid = MissingReason::InvalidResult;
        let memory_bytes = reply.len() + 2 * size_of_val(scans);
        let free_memory = self.backend.free_memory_bytes.clone();
        let memory = free_memory.try_acquire_many_owned(memory_bytes as u32);
        let _memory = memory.map_err(|_| MissingReason::NotInRound)?;
        let ((tag, limited_analysts), opening) =
            postcard::take_from_bytes(reply).map_err(|_| invalid)?;
        let Opening { signature, leaves, .. } =
            Opening::decode(opening, scans.len()).ok_or(invalid)?;
        let owner_root = state.get_root_digest(owner).ok_or(invalid)?;
        let mut hashes = Vec::with_capacity(2 * scans.len());
        let mut offsets = Vec::with_capacity(scans.len() + 1);
        offsets.push(size_of::<Signature>() as u32);
        for (index, (leaf, scan)) in leaves.iter().zip(scans).enumerate() {
            hashes.push(leaf.compute_hash(scan, &owner_root));
            offsets.push(offsets[index] + count_encoded_bytes(leaf) as u32);
        }
        let tree = self.layout.build_tree(hashes).map_err(|_| invalid)?;
        let (assignment, tree_root) = (self.assignments[&owner], tree.root());
        let digest = ResultRoot { owner, lane: self.plan.lane, owner_root, assignment, tree_root }
            .compute_digest(state.network());
        let opening = buffer.slice_ref(opening);
        let result = OwnerResult { assignment, limited_analysts, tree, opening, offsets, _memory };
        Ok((result, SubmittedRoot { owner, tree_root, signature, tag }, digest))
    }

    fn submit_roots(&mut self, roots: Vec<SubmittedRoot>) {
        if roots.is_empty() {
            return;
        }
        let owners = roots.iter().map(|root| root.owner).collect();
        self.call_registry(
            Request::SubmitResultRoots(self.plan.lane, roots),
            |result| match result {
                Ok(Response::InvalidOwners(invalid)) => {
                    CallResult::Refused(invalid.iter().collect(), MissingReason::InvalidResult)
                }
                Err(RequestError::Rejected(_)) => {
                    CallResult::Refused(owners, MissingReason::NotInRound)
                }
                _ => CallResult::Events(Vec::new()),
            },
        );
    }

    /// Asks the leader for the paths of the unlogged owners that `entry` lists.
    fn request_paths(&mut self, entry: Arc<LoggedEntry>) {
        let listed = self.unlogged.extract_if(|&owner, _| entry.proof.entry.owners.contains(owner));
        let digests = FxHashMap::from_iter(listed.map(|(owner, (_, digest))| (owner, digest)));
        let owners: OwnerSet = digests.keys().copied().collect();
        let Some((ordered, layout)) = entry.indexes.build_layout(&owners) else { return };
        let (round, root) = (self.plan.lane.round, entry.proof.entry.root);
        self.call_registry(Request::ProveResultRoots { round, root, owners }, move |result| {
            let hashes =
                if let Ok(Response::Multiproof(hashes)) = result { hashes } else { Vec::new() };
            let Some(tree) =
                layout.build_tree(hashes.clone()).ok().filter(|tree| tree.root() == root)
            else {
                return CallResult::Events(vec![build_failures(
                    ordered,
                    MissingReason::NotInRound,
                )]);
            };
            // An owner that has signed two roots must not spoil the others' proof.
            let (mut owners, mut conflicting) = (Vec::new(), Vec::new());
            for (owner, logged) in ordered.into_iter().zip(hashes) {
                if digests[&owner] == logged { &mut owners } else { &mut conflicting }.push(owner);
            }
            let failures = build_failures(conflicting, MissingReason::InvalidResult);
            CallResult::Events(vec![Event::Logged { entry, tree, owners }, failures])
        });
    }

    fn call_registry(
        &mut self,
        request: Request,
        convert: impl FnOnce(Result<Response, RequestError>) -> CallResult + Send + 'static,
    ) {
        let request = self.backend.alter_registry_request(request);
        let registry = self.backend.registry.clone();
        self.calls.push(async move { convert(registry.call(request).await) }.boxed());
    }

    fn finish_call(&mut self, result: CallResult) {
        match result {
            CallResult::Events(events) => {
                events.into_iter().for_each(|event| self.publish_event(event))
            }
            CallResult::Refused(mut owners, reason) => {
                owners.retain(|owner| self.unlogged.remove(owner).is_some());
                self.publish_event(build_failures(owners, reason));
            }
        }
    }

    fn publish_event(&self, event: Event) {
        if !matches!(&event, Event::Outcomes(outcomes) if outcomes.is_empty()) {
            self.events.send_modify(|events| events.push(Arc::new(event)));
        }
    }
}

fn build_failures(owners: Vec<OwnerId>, reason: MissingReason) -> Event {
    Event::Outcomes(
        owners.into_iter().map(|owner| (owner, OwnerOutcome::Missing(reason))).collect(),
    )
}
