//! The state machine of a coordinator's rounds. `docs/protocol.md` gives its rules.
//!
//! ```text
//! proposal or commit -> requests -> owners -> replies -> verification -> entry -> log proof
//! ```
//!
//! It reads no clock, random source or socket. A driver calls the `handle_*` methods, then
//! [`LaneMachine::handle_timeout`] if [`LaneMachine::poll_timeout`] is due, and executes each result
//! of [`LaneMachine::poll_action`]. Times are durations since any fixed instant.
//!
//! Nothing here must survive: owners give the same results again, and clients can join a new round.

mod authentication;
mod context;
mod cost;
mod delays;
mod entries;
mod lane;
mod links;
mod openings;
mod requests;
mod rounds;
mod takeover;
pub mod timing;
mod upload;
mod verification;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use vfq_core::assignment::Routes;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_core::merkle::{LogHasher, MerkleWindow};
use vfq_core::round::{Lane, LaneId, LoggedBlocks, Manifest, Round, RoundId, SubscriptionId};
use vfq_core::state::RegistryState;
use vfq_protocol::RequestError;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{OpeningsRequest, RetryRequest, RoundProposal};
use vfq_replica::SealedReplica;

pub use self::authentication::RoundAuthenticator;
pub use self::context::{Action, NewEntry, Reachability};
use self::context::{Context, RoundBasis};
use self::delays::Delay;
use self::entries::estimate_reply_memory;
pub use self::links::ConnectionId;
pub use self::openings::OpeningsJob;
use self::rounds::{RetainedRounds, build_unknown_round_error};
pub use self::verification::{VerificationJob, VerifiedReplies};

/// Sends lanes to owners, and their results to askers and the log.
pub struct LaneMachine {
    context: Context,
    rounds: RetainedRounds,
    /// The state at the latest checkpoint, unless that was not recent.
    latest_state: Option<RegistryState>,
    routes: Routes,
    max_memory_bytes: usize,
}

/// A log entry that concerns rounds.
pub enum RoundEntry {
    /// A round whose content matches its entry.
    Round {
        /// The entry's index.
        id: RoundId,
        /// The scans.
        content: Arc<Round>,
        /// The manifest of `content`.
        manifest: Manifest,
        /// The state after the entry.
        state: Box<RegistryState>,
    },
    /// The entry of any coordinator's blocks, after its log index.
    Blocks(u64, Box<LoggedBlocks>),
}

impl LaneMachine {
    /// Creates the machine of the coordinator with `key`. `salt_key` must be random and new. Rounds
    /// are evicted, and then replies dropped, above `max_memory_bytes`.
    pub fn new(key: SecretKey, salt_key: [u8; 32], max_memory_bytes: usize) -> Self {
        let (rounds, routes) = Default::default();
        Self {
            context: Context::new(key, salt_key),
            rounds,
            latest_state: None,
            routes,
            max_memory_bytes,
        }
    }

    /// Returns the next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.actions.pop_front()
    }

    /// Returns the time from which [`Self::handle_timeout`] is due. It can be in the past.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.context.wakeups.values().copied().chain(self.rounds.get_next_expiry()).min()
    }

    /// Drops expired rounds, and advances each lane that has changed or has a timer that is due.
    pub fn handle_timeout(&mut self, now: Duration) {
        self.rounds.expire_rounds(&mut self.context, now);
        while let Some(id) = self.context.take_due_lane(now) {
            if let Some(lane) = self.rounds.get_open_lane(id) {
                lane.advance_lane(&mut self.context, now);
            }
        }
    }

    /// Returns the memory of the retained rounds.
    pub fn get_memory_bytes(&self) -> usize {
        self.context.memory_bytes
    }

    /// Returns the lanes that wait for an owner or for the log, ascending.
    pub fn list_unfinished_lanes(&self) -> Vec<LaneId> {
        self.context.wakeups.keys().copied().collect()
    }

    /// Sets what later statuses say about the coordinator's own condition.
    pub fn set_reachability(&mut self, reachability: Reachability) {
        self.context.reachability = reachability;
    }

    /// Sends a round to the primary owners before it commits.
    pub fn handle_proposal(&mut self, now: Duration, proposal: RoundProposal) {
        let RoundProposal { id, content, base_size, versions } = proposal;
        let Some(state) = self.latest_state.clone() else { return };
        if !(base_size..=id.0).contains(&state.tree_size()) || !self.rounds.can_accept_proposal(now)
        {
            return;
        }
        let versions = versions.into_iter().filter(|_| content.pin.is_none()).collect();
        if let Some(basis) = self.create_basis(state, &content, Some(versions)) {
            let manifest = content.to_manifest();
            self.rounds.insert_round(&mut self.context, (id, content, &manifest), basis, now);
            self.rounds.dispatch_round(&mut self.context, id, now);
        }
    }

    /// Adopts a checkpoint with its new `entries`. `log` must hold its recent leaves. Unless
    /// `is_recent`, owners get its rounds only on request, so that catching up does not flood them.
    pub fn handle_checkpoint(
        &mut self,
        now: Duration,
        sealed: &SealedReplica,
        entries: Vec<RoundEntry>,
        log: &MerkleWindow<LogHasher>,
        is_recent: bool,
    ) {
        let mut new_rounds = Vec::new();
        for entry in entries {
            match entry {
                RoundEntry::Round { id, content, manifest, state } => {
                    let Some(basis) = self.create_basis(*state, &content, None) else { continue };
                    self.rounds.insert_round(
                        &mut self.context,
                        (id, content, &manifest),
                        basis,
                        now,
                    );
                    new_rounds.push(id);
                }
                RoundEntry::Blocks(index, logged) => {
                    let checkpoint = &sealed.checkpoint.signed;
                    self.rounds.add_logged_entry(
                        &mut self.context,
                        (index, *logged),
                        checkpoint,
                        log,
                        now,
                    );
                }
            }
        }
        self.rounds.close_rounds(&mut self.context, &sealed.state);
        for id in new_rounds.into_iter().filter(|_| is_recent) {
            self.rounds.dispatch_round(&mut self.context, id, now);
        }
        self.latest_state = is_recent.then(|| RegistryState::clone(&sealed.state));
    }

    /// Submits every unlogged entry again, since a new leader has none of them.
    pub fn handle_leader_change(&mut self) {
        for id in self.list_unfinished_lanes() {
            if let Some(lane) = self.rounds.get_open_lane(id) {
                lane.entries.submit_time = None;
                self.context.wake_lane(id);
            }
        }
    }

    /// Records whether `connection` answers lanes. It gets no request before the first call.
    pub fn handle_serving(&mut self, connection: ConnectionId, is_serving: bool) {
        self.context.links.set_serving(connection, is_serving);
    }

    /// Returns the newest connection of `owner` that answers lanes.
    pub fn find_serving_connection(&self, owner: OwnerId) -> Option<ConnectionId> {
        self.context.links.find_serving_connection(owner)
    }

    /// Moves the unanswered requests of `connection` to another of its owner's, or fails them.
    pub fn handle_disconnection(&mut self, now: Duration, connection: ConnectionId) {
        for (lane, request) in self.context.links.remove_connection(connection) {
            if let Some(lane) = self.rounds.get_open_lane(LaneId { round: request.round, lane }) {
                let outcome = Err(Delay::Missing(MissingReason::Offline));
                lane.handle_outcome(&mut self.context, &request, outcome, now);
                if self.context.links.find_serving_connection(connection.owner).is_some() {
                    let slot_index = lane.requests.basis.find_slot(connection.owner);
                    lane.requests.ask_owners(&mut self.context, slot_index, false, now);
                }
            }
        }
    }

    /// Records that the first part of the owner's next reply in `lane` announces `size_bytes`.
    pub fn handle_upload_start(&mut self, connection: ConnectionId, lane: Lane, size_bytes: usize) {
        if let Some(queue) = self.context.links.get_queue(connection, lane) {
            queue.start_upload(size_bytes);
        }
    }

    /// Records that the owner has reported progress on `lane`, or that a large message is arriving.
    /// `received_bytes` of its next reply in `lane` have arrived so far.
    pub fn handle_progress(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        lane: Lane,
        received_bytes: usize,
    ) {
        self.context.record_activity(connection, now);
        let Context { links, delay_budgets, .. } = &mut self.context;
        let Some(queue) = links.get_queue(connection, lane) else { return };
        let mut has_changed = queue.progress_time.replace(now).is_none();
        has_changed |= queue.progress_end.take().is_some();
        let new_bytes = queue.count_new_bytes(received_bytes);
        if new_bytes > 0 && delay_budgets.charge_bytes(connection.owner, lane, new_bytes) {
            has_changed |= queue.transfer_end <= now;
            queue.credit_bytes(new_bytes, now);
            has_changed |=
                queue.upload.as_mut().is_some_and(|it| it.record_progress(received_bytes, now));
        }
        if has_changed {
            self.wake_overdue_lanes(connection, lane);
        }
    }

    /// Handles the `outcome` of the oldest unanswered request of `connection` in `lane`.
    pub fn handle_outcome(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        lane: Lane,
        outcome: Result<Bytes, MissingReason>,
    ) {
        self.context.record_activity(connection, now);
        self.wake_overdue_lanes(connection, lane);
        let Context { links, delay_budgets, .. } = &mut self.context;
        let Some(queue) = links.get_queue(connection, lane) else { return };
        if queue.overdue_time.is_some() {
            delay_budgets.refund_time(connection.owner, now);
        }
        let is_backlogged = outcome == Err(MissingReason::Stalled)
            && delay_budgets.is_backlogged(connection.owner, queue, lane, now);
        let size_bytes = outcome.as_ref().map_or(0, Bytes::len);
        let new_bytes = size_bytes.saturating_sub(queue.received_bytes);
        let is_credited = delay_budgets.charge_bytes(connection.owner, lane, new_bytes);
        let credited_bytes = if is_credited { size_bytes } else { 0 };
        let Some(request) = queue.pop_request(credited_bytes, now) else { return };
        let outcome = match outcome {
            Err(_) if is_backlogged => Err(Delay::Backlogged),
            // Clients exclude no owner for this reason, so an owner could block answers with it.
            Err(MissingReason::NotInRound) => Err(Delay::Missing(MissingReason::InvalidResult)),
            Ok(reply) if !self.reserve_memory(estimate_reply_memory(&reply), now) => {
                Err(Delay::Missing(MissingReason::NotInRound))
            }
            outcome => outcome.map_err(Delay::Missing),
        };
        if let Some(lane) = self.rounds.get_open_lane(LaneId { round: request.round, lane }) {
            lane.handle_outcome(&mut self.context, &request, outcome, now);
        }
    }

    /// Handles the result of an [`Action::Verify`].
    pub fn handle_verified_replies(&mut self, result: VerifiedReplies) {
        self.context.job_count -= 1;
        self.context.wake_lane(result.lane);
        if let Some(lane) = self.rounds.get_open_lane(result.lane) {
            lane.entries.finish_verification(&mut self.context, &mut lane.requests, result);
        }
    }

    /// Sends the retained updates of `request` again, if `analyst` has made it for `subscription`.
    pub fn handle_replay(
        &mut self,
        now: Duration,
        analyst: MemberId,
        subscription: SubscriptionId,
        request: &Hash,
    ) {
        for id in self.rounds.find_lanes(request) {
            if let Some(lane) = self.rounds.get_committed_lane(id)
                && let Some(asker) = lane.find_asker(analyst, request)
                && asker.subscription == subscription
            {
                lane.replay_updates(&mut self.context, &asker, now);
            }
        }
    }

    /// Asks the owners that `retry` names, unless they are pending or have replied.
    pub fn handle_retry(
        &mut self,
        now: Duration,
        analyst: MemberId,
        retry: &RetryRequest,
    ) -> Result<(), RequestError> {
        let lane =
            self.rounds.get_open_lane(retry.lane).filter(|lane| lane.requests.basis.is_committed());
        let lane = lane.ok_or_else(|| build_unknown_round_error(retry.lane.round))?;
        let asker = lane.find_asker(analyst, &retry.request).ok_or(RequestError::Forbidden)?;
        lane.retry_owners(&mut self.context, &asker, retry, now);
        Ok(())
    }

    /// Retains `round` for a further [`timing::RETENTION`]. `reader` must be one of its askers, or
    /// `None` for an auditor.
    pub fn handle_renewal(
        &mut self,
        now: Duration,
        reader: Option<MemberId>,
        round: RoundId,
    ) -> Result<(), RequestError> {
        self.rounds.renew_round(reader, round, now)
    }

    /// Authorizes `request`. `reader` must be an asker of the scan, or `None` for an auditor.
    pub fn prepare_openings(
        &mut self,
        reader: Option<MemberId>,
        request: OpeningsRequest,
    ) -> Result<OpeningsJob, RequestError> {
        let lane = self.rounds.get_committed_lane(request.lane);
        let lane = lane.ok_or_else(|| build_unknown_round_error(request.lane.round))?;
        let plan = lane.requests.plan.clone();
        let scan = plan.scans().get(request.position as usize).ok_or_else(|| {
            RequestError::Invalid(format!(
                "position {} is not below {}",
                request.position,
                plan.scans().len()
            ))
        })?;
        if reader.is_some_and(|reader| scan.askers.iter().all(|asker| asker.analyst != reader)) {
            return Err(RequestError::Forbidden);
        }
        let replies = lane.entries.entries.iter().map(|entry| entry.replies.clone()).collect();
        let state = lane.requests.basis.root_state.clone();
        Ok(OpeningsJob { plan, state, replies, request, reader })
    }

    /// Returns `None` unless `state` enrolls this coordinator, and has the pin of `content`.
    fn create_basis(
        &mut self,
        state: RegistryState,
        content: &Round,
        proposed_versions: Option<BTreeMap<OwnerId, u64>>,
    ) -> Option<Arc<RoundBasis>> {
        self.routes = self.routes.update(&state);
        let (routes, own_key) = (self.routes.clone(), self.context.key.public_key());
        let own_index =
            routes.get_coordinators().iter().position(|other| other.public_key == own_key)?;
        let root_state = state.select_root_state(content.pin)?.clone();
        let is_pinned = content.pin.is_some();
        Some(Arc::new(RoundBasis {
            state,
            root_state,
            is_pinned,
            proposed_versions,
            routes,
            own_index,
        }))
    }

    /// Wakes the lanes that list the owner of `connection`, because its state is about to change.
    fn wake_overdue_lanes(&mut self, connection: ConnectionId, lane: Lane) {
        let Context { links, wakeups, .. } = &mut self.context;
        if let Some(queue) =
            links.get_queue(connection, lane).filter(|queue| queue.overdue_time.is_some())
        {
            let lanes = queue.list_requests().map(|request| LaneId { round: request.round, lane });
            wakeups.extend(lanes.map(|lane| (lane, Duration::ZERO)));
        }
    }

    fn reserve_memory(&mut self, size_bytes: usize, now: Duration) -> bool {
        while self.context.memory_bytes + size_bytes > self.max_memory_bytes {
            if !self.rounds.evict_round(&mut self.context, now) {
                return false;
            }
        }
        true
    }
}
