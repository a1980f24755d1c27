//! The task that connects the [`LaneMachine`] to the mirror, the shards, the registry and the
//! subscriptions.

mod clock;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use metrics::{counter, gauge};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_core::round::{Manifest, Round, RoundId, SubscriptionId};
use vfq_protocol::rounds::{LaneUpdate, RoundProposal};
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::SealedReplica;

use self::clock::{FeedDelay, RunningClock};
use crate::backend::Backend;
use crate::lanes::{Action, LaneMachine, RoundAuthenticator, RoundEntry, VerifiedReplies};
use crate::limits::{MAX_MIRROR_AGE, MAX_RESULT_MEMORY_BYTES, POLL_INTERVAL, SWEEP_INTERVAL};
use crate::mirror::RoundEvents;
use crate::owners::OwnerEvent;
use crate::round_requests::ListedRequests;

/// An older round is sent to owners only on request, so that a coordinator that catches up does not
/// flood them.
const MAX_UNREQUESTED_ROUND_AGE: Duration = Duration::from_secs(3);
/// The delay before the same node is asked for its proposals again.
const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(250);

type Call = Box<dyn FnOnce(&mut Driver) + Send>;

/// The access of requests to the driver.
pub struct LaneHandle {
    /// Bounded by the connections' open requests.
    calls: mpsc::UnboundedSender<Call>,
    /// The committed rounds that admit entries.
    pub open_rounds: watch::Sender<BTreeMap<RoundId, Arc<OpenRound>>>,
    /// The requests of those rounds. It changes only while `open_rounds` is locked.
    pub listed_requests: Mutex<ListedRequests>,
    /// The size of the updates that wait for slow subscribers.
    pub backlog_bytes: AtomicUsize,
}

pub struct OpenRound {
    pub id: RoundId,
    pub content: Arc<Round>,
    pub manifest: Manifest,
    /// `None` if the mirror has received no checkpoint that ends with the round's seal.
    pub sealed: Option<Arc<SealedReplica>>,
}

pub struct Driver {
    pub machine: LaneMachine,
    /// The machine's time.
    pub now: Duration,
    pub subscriptions: FxHashMap<(MemberId, SubscriptionId), mpsc::UnboundedSender<LaneUpdate>>,
    backend: Arc<Backend>,
    authenticator: RoundAuthenticator,
    feed_delay: FeedDelay,
    running_jobs: JoinSet<VerifiedReplies>,
    /// Each returns the root of its entry.
    submissions: JoinSet<Hash>,
    submitted_roots: FxHashSet<Hash>,
    /// When the machine's reachability was last set, unless an owner has become unavailable since.
    reachability_time: Option<Duration>,
}

impl LaneHandle {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Call>) {
        let (calls, receiver) = mpsc::unbounded_channel();
        let (open_rounds, listed_requests, backlog_bytes) = Default::default();
        (Self { calls, open_rounds, listed_requests, backlog_bytes }, receiver)
    }

    /// Runs `call` on the driver's task.
    pub async fn call_driver<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Driver) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, RequestError> {
        let (sender, result) = oneshot::channel();
        // Sending fails during shutdown, or if the request was cancelled.
        let _ = self.calls.send(Box::new(move |driver| drop(sender.send(call(driver)))));
        result
            .await
            .map_err(|_| RequestError::Unavailable("the coordinator is shutting down".into()))?
    }
}

/// Runs the machine of the coordinator with `key` until the future is dropped.
pub async fn run_lanes(
    backend: Arc<Backend>,
    key: SecretKey,
    mut checkpoints: mpsc::UnboundedReceiver<RoundEvents>,
    mut owner_events: mpsc::UnboundedReceiver<Vec<OwnerEvent>>,
    mut calls: mpsc::UnboundedReceiver<Call>,
) {
    let mut driver = Driver {
        machine: LaneMachine::new(key, rand::random(), MAX_RESULT_MEMORY_BYTES),
        now: Duration::ZERO,
        subscriptions: FxHashMap::default(),
        backend: backend.clone(),
        authenticator: RoundAuthenticator::default(),
        feed_delay: FeedDelay::default(),
        running_jobs: JoinSet::new(),
        submissions: JoinSet::new(),
        submitted_roots: FxHashSet::default(),
        reachability_time: None,
    };
    let (mut clock, mut timer) = (RunningClock::new(Instant::now()), pin!(sleep(Duration::ZERO)));
    let mut is_busy = false;
    loop {
        let (mut events, mut checkpoint, mut call) = (None, None, None);
        tokio::select! {
            Some(received) = owner_events.recv(), if !is_busy => events = Some(received),
            Some(received) = checkpoints.recv() => checkpoint = Some(received),
            Some(received) = calls.recv() => call = Some(received),
            Some(result) = driver.running_jobs.join_next() => {
                driver.finish_job(result.expect("a verification does not panic"));
            }
            Some(Ok(root)) = driver.submissions.join_next() => {
                driver.submitted_roots.remove(&root);
            }
            () = &mut timer => {}
        }
        driver.now = clock.advance_to(Instant::now(), backend.owners.get_sweep_time());
        is_busy = events.is_some() || !owner_events.is_empty() || (is_busy && !timer.is_elapsed());
        // No timer fires while a reply waits in the channel.
        let queued_events = (0..owner_events.len()).map_while(|_| owner_events.try_recv().ok());
        events
            .into_iter()
            .chain(queued_events)
            .flatten()
            .for_each(|event| driver.handle_owner_event(event));
        driver.update_reachability(checkpoint.is_some());
        checkpoint.into_iter().for_each(|checkpoint| driver.handle_checkpoint(checkpoint));
        call.into_iter().for_each(|call| call(&mut driver));
        driver.machine.handle_timeout(driver.now);
        driver.execute_actions();
        let timeout = driver.machine.poll_timeout().map(|time| time.saturating_sub(driver.now));
        let interval = if is_busy { POLL_INTERVAL } else { SWEEP_INTERVAL };
        let deadline = tokio::time::Instant::now() + timeout.unwrap_or(interval).min(interval);
        if timer.is_elapsed() || deadline < timer.deadline() {
            timer.as_mut().reset(deadline);
        }
    }
}

/// Passes the proposals of the node that last acted as the leader to the machine.
pub async fn follow_proposals(backend: Arc<Backend>) {
    let mut leader = backend.registry.watch_leader();
    loop {
        let link = leader.borrow_and_update().clone();
        let proposals = async {
            let mut responses = link.send_request(Request::FollowProposals);
            while let Ok(Response::Proposal(proposal)) = responses.receive_response().await {
                let call = |driver: &mut Driver| {
                    driver.handle_proposal(proposal);
                    Ok(())
                };
                let _ = backend.lanes.call_driver(call).await;
            }
            sleep(PROPOSAL_RETRY_DELAY).await;
        };
        tokio::select! {
            () = proposals => {}
            _ = leader.changed() => {
                let _ = backend.lanes.calls.send(Box::new(|driver| driver.machine.handle_leader_change()));
            }
        }
    }
}

impl Driver {
    fn handle_owner_event(&mut self, event: OwnerEvent) {
        let now = self.now;
        match event {
            OwnerEvent::Outcome(connection, lane, outcome) => {
                self.machine.handle_outcome(now, connection, lane, outcome)
            }
            OwnerEvent::UploadStart { connection, lane, size_bytes } => {
                self.machine.handle_upload_start(connection, lane, size_bytes);
            }
            OwnerEvent::Progress { connection, lane, received_bytes } => {
                self.machine.handle_progress(now, connection, lane, received_bytes);
            }
            OwnerEvent::Serving(connection, is_serving) => {
                self.update_connections(connection.owner, |machine| {
                    machine.handle_serving(connection, is_serving)
                });
            }
            OwnerEvent::Disconnection(connection) => {
                self.update_connections(connection.owner, |machine| {
                    machine.handle_disconnection(now, connection)
                });
            }
        }
    }

    /// Applies `change` to the machine, and records its effect on the availability of `owner`.
    fn update_connections(&mut self, owner: OwnerId, change: impl FnOnce(&mut LaneMachine)) {
        let previous = self.machine.find_serving_connection(owner);
        change(&mut self.machine);
        let current = self.machine.find_serving_connection(owner);
        if current != previous {
            self.backend.owners.availability.set_availability(owner, current.is_some());
            self.reachability_time.take_if(|_| current.is_none());
        }
    }

    fn update_reachability(&mut self, has_checkpoint: bool) {
        if has_checkpoint
            || self.reachability_time.is_none_or(|time| self.now >= time + SWEEP_INTERVAL)
        {
            self.machine
                .set_reachability(self.backend.owners.create_redial_check().get_reachability());
            self.reachability_time = Some(self.now);
        }
    }

    fn handle_proposal(&mut self, proposal: RoundProposal) {
        if let Some(sealed) = self.backend.mirror.get_latest()
            && self.authenticator.admit_round(&proposal.content, &sealed.state, false)
        {
            self.machine.handle_proposal(self.now, proposal);
        }
    }

    fn handle_checkpoint(&mut self, RoundEvents { sealed, mut entries }: RoundEvents) {
        self.backend.lanes.open_rounds.send_if_modified(|rounds| {
            let mut listed_requests = self.backend.lanes.listed_requests.lock();
            while let Some(first) = rounds.first_entry()
                && !sealed.state.is_round_open(*first.key())
            {
                listed_requests.remove_round(&first.remove());
            }
            let old_count = rounds.len();
            for entry in &entries {
                if let &RoundEntry::Round { id, ref content, ref manifest, .. } = entry {
                    let sealed =
                        (sealed.checkpoint.size() == id.checkpoint_size()).then(|| sealed.clone());
                    let (content, manifest) = (content.clone(), manifest.clone());
                    let round = Arc::new(OpenRound { id, content, manifest, sealed });
                    listed_requests.add_round(&round);
                    rounds.insert(id, round);
                }
            }
            rounds.len() > old_count
        });
        gauge!("vfq_coordinator_retained_bytes").set(self.machine.get_memory_bytes() as f64);
        let registry_time = Duration::from_millis(sealed.state.catalog().clock_ms());
        let mirror = &self.backend.mirror;
        let (uptime, max_lag) = (mirror.get_uptime(), mirror.get_max_lag());
        let age = self.feed_delay.measure_delay(registry_time, uptime, self.now, max_lag);
        // A mirror that lags may have missed the revocation of a subscriber.
        let is_recent = age < MAX_UNREQUESTED_ROUND_AGE && max_lag <= MAX_MIRROR_AGE;
        // The askers of an unserved round still learn of it, and then repeat their requests.
        entries.retain(|entry| {
            let RoundEntry::Round { id, content, state, .. } = entry else { return true };
            let is_admitted = self.authenticator.admit_round(content, state, true);
            if !is_admitted {
                tracing::warn!(round = %id, "the round has a scan without a valid, recent request");
            }
            is_admitted
        });
        let log = self.backend.mirror.lock_log();
        self.machine.handle_checkpoint(self.now, &sealed, entries, &log, is_recent);
    }

    #[cfg_attr(not(feature = "simulation"), expect(unused_mut))]
    fn finish_job(&mut self, mut result: VerifiedReplies) {
        #[cfg(feature = "simulation")]
        self.backend.fault_hook.iter().for_each(|hook| hook.alter_replies(&mut result));
        for (outcome, replies) in [("valid", &result.valid), ("invalid", &result.invalid)] {
            counter!("vfq_coordinator_replies_total", "outcome" => outcome)
                .increment(replies.len() as u64);
        }
        self.machine.handle_verified_replies(result);
    }

    fn execute_actions(&mut self) {
        while let Some(action) = self.machine.poll_action() {
            match action {
                #[cfg(feature = "simulation")]
                Action::SendLane { lane, task, targets }
                    if let Some(hook) = &self.backend.fault_hook =>
                {
                    for (connection, mut version) in targets {
                        let mut task = task.to_vec();
                        hook.alter_lane_request(&mut version, &mut task);
                        self.backend.owners.send_lane(lane, &task.into(), &[(connection, version)]);
                    }
                }
                Action::SendLane { lane, task, targets } => {
                    self.backend.owners.send_lane(lane, &task, &targets)
                }
                Action::Verify(job) if job.is_small() => {
                    self.finish_job(job.verify_replies());
                    self.machine.handle_timeout(self.now);
                }
                Action::Verify(job) => {
                    drop(self.running_jobs.spawn_blocking(|| job.verify_replies()))
                }
                Action::Feed(entry) => self.backend.certifiers.feed_entry(*entry),
                Action::Submit { entry, is_repeat } => {
                    // The followed node may be a silent leader.
                    if is_repeat {
                        self.backend.mirror.report_lag();
                    }
                    self.submit_entry(entry.body.root, Request::SubmitBlocks(entry));
                }
                Action::SendUpdate(analyst, id, update) => {
                    if let Some(sender) = self.subscriptions.get(&(analyst, id)) {
                        // Sending fails if the subscription has just ended.
                        let _ = sender.send(update);
                    }
                }
            }
        }
    }

    /// Sends `request`, unless an earlier one for the entry with `root` still searches for a leader.
    #[cfg_attr(not(feature = "simulation"), expect(unused_mut))]
    fn submit_entry(&mut self, root: Hash, mut request: Request) {
        #[cfg(feature = "simulation")]
        self.backend.fault_hook.iter().for_each(|hook| hook.alter_registry_request(&mut request));
        if self.submitted_roots.insert(root) {
            let registry = self.backend.registry.clone();
            self.submissions.spawn(async move {
                if let Err(error) = registry.call(request).await {
                    tracing::debug!(%error, "cannot submit an entry");
                }
                root
            });
        }
    }
}
