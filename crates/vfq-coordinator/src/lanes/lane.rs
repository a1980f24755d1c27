//! One lane of one round: the order of its steps, its takeover, and what its askers receive.

use std::fmt::Arguments;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tracing::trace;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Asker, ResultBlocks};
use vfq_protocol::lane::{LanePlan, OwnerReply};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{
    EntryInclusion, LaneEvent, LaneStatus, LaneUpdate, OwnerDelay, RetryRequest, is_timed_lane,
};

use super::context::{Action, Context, RoundBasis};
use super::delays::Delay;
use super::entries::{LaneEntries, estimate_reply_memory};
use super::links::SentRequest;
use super::requests::{LaneRequests, Stage};
use super::takeover::Takeover;
use super::timing::{
    HEARTBEAT_INTERVAL, MAX_NARROW_OWNERS, MAX_PROMPT_STATUS_OWNERS, MAX_STATUS_DELAY,
    MIN_STATUS_INTERVAL, STATUS_INTERVAL_DIVISOR, Timer, Timers,
};

pub struct LaneRun {
    pub requests: LaneRequests,
    pub entries: LaneEntries,
    /// The memory that the lane has added to [`Context::memory_bytes`].
    pub size_bytes: usize,
    /// The distinct requests of the lane, ascending by digest.
    askers: Vec<Asker>,
    /// For each of `askers`, the owners that its retries have named.
    retried_owners: Vec<OwnerSet>,
    takeover: Takeover,
    status: Option<SentStatus>,
    /// When the status next changes without an event.
    status_change_time: Option<Duration>,
}

struct SentStatus {
    delays: Vec<(OwnerId, Delay)>,
    is_isolated: bool,
    time: Duration,
    /// Whether it was long, and left the askers waiting for an entry, which a new status precedes.
    can_be_stale: bool,
}

impl LaneRun {
    pub fn new(
        context: &mut Context,
        plan: Arc<LanePlan>,
        basis: Arc<RoundBasis>,
        now: Duration,
    ) -> Self {
        let mut askers = Vec::from_iter(plan.scans().iter().flat_map(|scan| scan.askers.clone()));
        askers.sort_by_key(|asker| asker.request);
        askers.dedup();
        let requests = LaneRequests::new(plan, basis, now);
        let size_bytes = requests.size_bytes();
        context.memory_bytes += size_bytes;
        let (entries, takeover) = (LaneEntries::default(), Takeover::new(context, &requests, now));
        let (retried_owners, status) = (vec![OwnerSet::default(); askers.len()], None);
        Self {
            requests,
            entries,
            size_bytes,
            askers,
            retried_owners,
            takeover,
            status,
            status_change_time: None,
        }
    }

    /// Asks the owners for which this coordinator is first, unless they are asked or in an entry.
    pub fn dispatch_lane(&mut self, context: &mut Context, now: Duration) {
        let indexes = self.takeover.start_dispatch(context, &self.requests, now);
        self.requests.ask_owners(context, indexes, true, now);
        self.advance_lane(context, now);
    }

    /// Adopts the committed `basis`, or returns `false` if the proposal has led to other tasks.
    pub fn commit_basis(&mut self, basis: &Arc<RoundBasis>) -> bool {
        let proposed = &self.requests.basis;
        let has_same_key = |asker: &Asker| {
            proposed.get_analyst_key(asker.analyst) == basis.get_analyst_key(asker.analyst)
        };
        let get_layout = |basis: &RoundBasis| {
            let counts = (basis.count_primary_owners(), basis.count_active_owners());
            (counts, basis.routes.get_coordinators().len())
        };
        if proposed.get_owners() != basis.get_owners()
            || get_layout(proposed) != get_layout(basis)
            || !self.askers.iter().all(has_same_key)
        {
            return false;
        }
        self.requests.commit_basis(basis.clone());
        self.entries.discard_withdrawn_replies(&self.requests);
        true
    }

    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        request: &SentRequest,
        outcome: Result<Bytes, Delay>,
        now: Duration,
    ) {
        if !self.requests.finish_request(request, outcome.is_ok(), now) {
            return;
        }
        let mut is_urgent = self.requests.has_status_change || !self.requests.is_congested();
        match outcome {
            Ok(reply) => {
                let owner = self.requests.basis.get_owners()[request.slot_index as usize];
                self.log_timing(format_args!("replied owner={owner} bytes={}", reply.len()), now);
                self.add_memory(context, estimate_reply_memory(&reply));
                is_urgent |= self.entries.add_reply(request.slot_index as usize, reply, now);
            }
            Err(delay) => {
                let slot_index = request.slot_index as usize;
                match delay {
                    Delay::Missing(reason) => self.requests.fail_owner(context, slot_index, reason),
                    _ => self.requests.set_failure(slot_index, delay),
                }
                is_urgent = true;
            }
        }
        if is_urgent {
            context.wake_lane(self.requests.plan.id());
        }
    }

    /// Records a logged `entry` of any coordinator. If it is this one's, `prove_entry` is called with
    /// whether to link every earlier checkpoint of the round.
    pub fn handle_logged_entry(
        &mut self,
        context: &mut Context,
        entry: &ResultBlocks,
        prove_entry: impl Fn(bool) -> Option<EntryInclusion>,
        now: Duration,
    ) {
        let basis = self.requests.basis.clone();
        let mut coordinators = basis.routes.get_coordinators().iter().enumerate();
        let Some((index, routes)) = coordinators.find(|(_, routes)| routes.id == entry.coordinator)
        else {
            return;
        };
        let owners = entry.owners.iter().filter_map(|index| routes.get_owners().get(index));
        let slot_indexes = Vec::from_iter(owners.filter_map(|&owner| basis.find_slot(owner)));
        self.takeover.record_entry(context, &self.requests, (index, &slot_indexes), now);
        for slot_index in slot_indexes {
            self.requests.slots[slot_index].is_logged = true;
            context.delay_budgets.record_result(basis.get_owners()[slot_index], entry.lane.lane);
        }
        if let Some(own) = self.entries.entries.last_mut()
            && own.inclusion.is_none()
            && own.signed.body == *entry
        {
            own.inclusion = prove_entry(false);
            // The proof can complete an answer, which must not exclude an owner that has replied.
            self.send_changed_status(context, now);
            self.log_timing(format_args!("logged owners={}", entry.owners.iter().count()), now);
            let own = self.entries.entries.last().expect("the entry is logged");
            for asker in own.recipients.iter().map(|&index| &self.askers[index]) {
                // An asker of a few owners misses the entries that would link the others.
                let is_narrow = (self.requests.plan.scans().iter()).all(|scan| {
                    scan.owners.len() <= MAX_NARROW_OWNERS || !scan.askers.contains(asker)
                });
                let inclusion = if is_narrow { prove_entry(true) } else { own.inclusion.clone() };
                inclusion.into_iter().for_each(|inclusion| {
                    self.send_event(context, asker, LaneEvent::Logged(inclusion.into()))
                });
            }
        }
        if !self.takeover.is_finished() || index == basis.own_index || !self.entries.is_idle() {
            context.wake_lane(entry.lane);
        }
    }

    pub fn find_asker(&self, analyst: MemberId, request: &Hash) -> Option<Asker> {
        self.askers
            .iter()
            .find(|asker| (asker.analyst, &asker.request) == (analyst, request))
            .copied()
    }

    /// Asks those of the owners in `retry` that a scan of `asker` names, and sends it their repeated results.
    pub fn retry_owners(
        &mut self,
        context: &mut Context,
        asker: &Asker,
        retry: &RetryRequest,
        now: Duration,
    ) {
        let mut indexes = self.requests.find_slots(asker, &retry.owners);
        let deferred = Stage::Failed(Delay::Missing(MissingReason::SentElsewhere));
        indexes.retain(|&index| {
            retry.includes_deferred || self.requests.slots[index].stage != deferred
        });
        indexes.iter().for_each(|&index| self.requests.slots[index].is_retried = true);
        self.requests.ask_owners(context, indexes.clone(), false, now);
        self.advance_lane(context, now);
        // A new status would cause the next retry, and an unfinished lane sends one soon anyway.
        if self.status.is_none() || !self.entries.has_replies() {
            self.replay_status(context, asker, now);
        }
        let Some(asker_index) = self.askers.iter().position(|other| other == asker) else { return };
        let named = indexes.into_iter().map(|index| self.requests.basis.get_owners()[index]);
        self.retried_owners[asker_index] = self.retried_owners[asker_index].union(&named.collect());
        (0..self.entries.entries.len())
            .for_each(|index| self.send_entry(context, index, asker_index));
    }

    /// Sends `asker` the status and every entry again.
    pub fn replay_updates(&mut self, context: &mut Context, asker: &Asker, now: Duration) {
        self.replay_status(context, asker, now);
        let Some(asker_index) = self.askers.iter().position(|other| other == asker) else { return };
        for index in 0..self.entries.entries.len() {
            self.entries.entries[index].recipients.retain(|&other| other != asker_index);
            self.send_entry(context, index, asker_index);
        }
    }

    /// Takes every step that is due at `now`, and schedules the next wakeup. Nothing leaves for
    /// askers or the registry before the round has committed.
    pub fn advance_lane(&mut self, context: &mut Context, now: Duration) {
        let (id, mut timers) = (self.requests.plan.id(), Timers::default());
        self.requests.review_requests(context, &mut timers, now);
        if self.requests.basis.is_committed() {
            self.entries.filter_redundant_replies(&self.requests);
            self.entries.start_verification(context, &self.requests, &mut timers, now);
            let has_new_entry =
                self.entries.build_due_entry(context, &self.requests, &mut timers, now);
            self.entries.submit_due_entry(context, &mut timers, now);
            if has_new_entry {
                self.log_timing(
                    format_args!("built scans={}", self.requests.plan.scans().len()),
                    now,
                );
                self.send_changed_status(context, now);
                let entry_index = self.entries.entries.len() - 1;
                (0..self.askers.len())
                    .for_each(|index| self.send_entry(context, entry_index, index));
            }
            self.take_over_owners(context, &mut timers, now);
            self.send_due_status(context, &mut timers, now);
        }
        match timers.get_next_deadline() {
            Some(deadline) => context.wakeups.insert(id, deadline),
            None => context.wakeups.remove(&id),
        };
    }

    fn take_over_owners(&mut self, context: &mut Context, timers: &mut Timers, now: Duration) {
        let lane = (&self.requests, self.entries.is_idle());
        let indexes = self.takeover.take_due_slots(context, lane, timers, now);
        if !indexes.is_empty() {
            self.requests.ask_owners(context, indexes, false, now);
            self.requests.review_requests(context, timers, now);
        }
    }

    fn send_due_status(&mut self, context: &mut Context, timers: &mut Timers, now: Duration) {
        let get_send_time = |lane: &Self| lane.status.as_ref().map(|sent| sent.time);
        let can_be_stale = self.status.as_ref().is_some_and(|sent| sent.can_be_stale);
        if self.requests.has_status_change
            && !(can_be_stale && self.entries.has_replies())
            && get_send_time(self).is_none_or(|time| {
                let age = time.saturating_sub(self.requests.start_time);
                let interval = (age / STATUS_INTERVAL_DIVISOR).max(MIN_STATUS_INTERVAL);
                timers.check_deadline(Timer::Status, time + interval.min(MAX_STATUS_DELAY), now)
            })
        {
            self.send_changed_status(context, now);
        }
        if self.requests.has_pending_request()
            || !self.entries.is_idle()
            || !self.takeover.is_finished()
        {
            if get_send_time(self).is_some_and(|time| now >= time + HEARTBEAT_INTERVAL) {
                self.status = None;
                self.send_changed_status(context, now);
            }
            if let Some(time) = self.status_change_time {
                timers.check_deadline(Timer::Status, time, now);
            }
            timers.check_deadline(
                Timer::Status,
                get_send_time(self).unwrap_or(now) + HEARTBEAT_INTERVAL,
                now,
            );
        }
    }

    fn send_changed_status(&mut self, context: &mut Context, now: Duration) {
        if !std::mem::take(&mut self.requests.has_status_change) && self.status.is_some() {
            return;
        }
        let (delays, change_time) = self.requests.list_delays(context, now);
        let is_isolated = context.reachability.is_isolated;
        self.status_change_time = change_time;
        if self
            .status
            .as_ref()
            .is_none_or(|sent| (&sent.delays, sent.is_isolated) != (&delays, is_isolated))
        {
            let status = build_status(&delays, is_isolated, now);
            self.askers.iter().for_each(|asker| self.send_event(context, asker, status.clone()));
            let can_be_stale =
                delays.len() > MAX_PROMPT_STATUS_OWNERS && self.entries.has_replies();
            self.status = Some(SentStatus { delays, is_isolated, time: now, can_be_stale });
        }
    }

    fn replay_status(&self, context: &mut Context, asker: &Asker, now: Duration) {
        let (delays, _) = self.requests.list_delays(context, now);
        self.send_event(
            context,
            asker,
            build_status(&delays, context.reachability.is_isolated, now),
        );
    }

    /// Sends an asker the blocks of an entry and any log proof, unless it has them or needs none.
    fn send_entry(&mut self, context: &mut Context, entry_index: usize, asker_index: usize) {
        let (entry, asker) = (&mut self.entries.entries[entry_index], &self.askers[asker_index]);
        let is_retried =
            |reply: &OwnerReply| self.retried_owners[asker_index].contains(reply.owner);
        if !entry.recipients.contains(&asker_index)
            && (!entry.is_repeat || entry.replies.iter().any(is_retried))
            && let Some(blocks) = entry.select_blocks(&self.requests.plan, asker)
        {
            entry.recipients.push(asker_index);
            let proof = entry.inclusion.clone().map(|it| LaneEvent::Logged(it.into()));
            [blocks]
                .into_iter()
                .chain(proof)
                .for_each(|event| self.send_event(context, asker, event));
        }
    }

    fn send_event(&self, context: &mut Context, asker: &Asker, event: LaneEvent) {
        let update = LaneUpdate { request: asker.request, lane: self.requests.plan.id(), event };
        context.actions.push_back(Action::SendUpdate(asker.analyst, asker.subscription, update));
    }

    fn log_timing(&self, event: Arguments<'_>, now: Duration) {
        let lane = self.requests.plan.id();
        if is_timed_lane(lane) {
            let elapsed_us = now.saturating_sub(self.requests.start_time).as_micros() as u64;
            trace!(target: "timing", ?lane, elapsed_us, "{event}");
        }
    }

    fn add_memory(&mut self, context: &mut Context, size_bytes: usize) {
        self.size_bytes += size_bytes;
        context.memory_bytes += size_bytes;
    }
}

fn build_status(delays: &[(OwnerId, Delay)], is_isolated: bool, now: Duration) -> LaneEvent {
    let convert_delay = |delay| match delay {
        Delay::Missing(reason) => OwnerDelay::Missing(reason),
        Delay::OverdueSince(time) => {
            OwnerDelay::Overdue { overdue_ms: (now - time).as_millis() as u32 }
        }
        Delay::Evaluating { is_costly } => OwnerDelay::Evaluating { is_costly },
        Delay::Backlogged => OwnerDelay::Backlogged,
        Delay::Uploading { is_timely } => OwnerDelay::Uploading { is_timely },
    };
    let unavailable_owners =
        delays.iter().map(|&(owner, delay)| (owner, convert_delay(delay))).collect();
    LaneEvent::Status(LaneStatus { unavailable_owners, is_isolated })
}
