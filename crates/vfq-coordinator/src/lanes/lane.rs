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
use vfq_protocol::lane::LanePlan;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{
    EntryInclusion, LaneEvent, LaneStatus, LaneUpdate, OwnerDelay, is_timed_lane,
};

use super::context::{Action, Context, RoundBasis};
use super::entries::{LaneEntries, estimate_reply_memory};
use super::links::SentRequest;
use super::requests::{Delay, LaneRequests, Stage};
use super::timing::{
    HEARTBEAT_INTERVAL, MAX_STATUS_DELAY, MIN_STATUS_INTERVAL, STATUS_INTERVAL_DIVISOR,
    TAKEOVER_DELAY, TAKEOVER_FACTOR, Timer, Timers, is_congestion,
};

pub struct LaneRun {
    pub requests: LaneRequests,
    pub entries: LaneEntries,
    /// The memory that the lane has added to [`Context::memory_bytes`].
    pub size_bytes: usize,
    /// The distinct requests of the lane, ascending by digest.
    askers: Vec<Asker>,
    takeover: Takeover,
    /// Whether each coordinator has logged an entry of the lane.
    has_logged: Vec<bool>,
    status: Option<SentStatus>,
}

struct SentStatus {
    delays: Vec<(OwnerId, Delay)>,
    is_isolated: bool,
    time: Duration,
}

/// When the lane asks its secondary owners.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Takeover {
    /// Not before the results of its primary owners are logged.
    Blocked,
    /// Once their primary has logged nearly all of its owners, or at this time.
    Scheduled(Duration),
    /// It has asked them, or does so only on request.
    Finished,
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
        let has_logged = vec![false; basis.routes.get_coordinators().len()];
        let requests = LaneRequests::new(plan, basis, now);
        let size_bytes = requests.size_bytes();
        context.memory_bytes += size_bytes;
        let (entries, takeover) = (LaneEntries::default(), Takeover::Finished);
        Self { requests, entries, size_bytes, askers, takeover, has_logged, status: None }
    }

    /// Asks the primary owners, and those of late primaries, unless they are asked or in an entry.
    pub fn dispatch_lane(&mut self, context: &mut Context, now: Duration) {
        let LaneRequests { basis, slots, .. } = &self.requests;
        let is_late = |index: usize| {
            let record = context.primaries.get(&basis.routes.get_coordinators()[index].id);
            record.is_some_and(|record| record.is_late(now))
        };
        let indexes = Vec::from_iter((0..slots.len()).filter(|&index| {
            (index < basis.count_primary_owners() || is_late(basis.get_primary_index(index)))
                && slots[index].is_open()
        }));
        self.requests.ask_owners(context, indexes, true, now);
        self.takeover = Takeover::Blocked;
        self.advance_lane(context, now);
    }

    /// Adopts the committed `basis`, or returns `false` if the proposal has led to other tasks.
    pub fn commit_basis(&mut self, basis: &Arc<RoundBasis>) -> bool {
        let proposed = &self.requests.basis;
        let has_same_key = |asker: &Asker| {
            proposed.get_analyst_key(asker.analyst) == basis.get_analyst_key(asker.analyst)
        };
        let get_layout = |basis: &RoundBasis| {
            (basis.count_primary_owners(), basis.routes.get_coordinators().len())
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
        outcome: Result<Bytes, MissingReason>,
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
            Err(reason) => {
                self.requests.fail_owner(context, request.slot_index as usize, reason);
                is_urgent = true;
            }
        }
        if is_urgent {
            context.wake_lane(self.requests.plan.id());
        }
    }

    /// Records a logged `entry` of any coordinator. `prove_entry` is called if it is this one's.
    pub fn handle_logged_entry(
        &mut self,
        context: &mut Context,
        entry: &ResultBlocks,
        prove_entry: impl FnOnce() -> Option<EntryInclusion>,
        now: Duration,
    ) {
        let basis = self.requests.basis.clone();
        let mut coordinators = basis.routes.get_coordinators().iter().enumerate();
        let Some((index, routes)) = coordinators.find(|(_, routes)| routes.id == entry.coordinator)
        else {
            return;
        };
        if !std::mem::replace(&mut self.has_logged[index], true)
            && self.takeover != Takeover::Finished
        {
            context.primaries.entry(entry.coordinator).or_default().record_timely_lane();
        }
        let owners = entry.owners.iter().filter_map(|index| routes.get_owners().get(index));
        let is_shared = |&&owner: &&_| {
            basis.routes.get_route(owner).is_some_and(|route| route.contains(&basis.own_index))
        };
        for slot_index in owners.filter(is_shared).filter_map(|&owner| basis.find_slot(owner)) {
            self.requests.slots[slot_index].is_logged = true;
        }
        if let Some(own) = self.entries.entries.last_mut()
            && own.inclusion.is_none()
            && own.signed.body == *entry
        {
            own.inclusion = prove_entry();
            // The proof can complete an answer, which must not exclude an owner that has replied.
            self.send_changed_status(context, now);
            self.log_timing(format_args!("logged owners={}", entry.owners.iter().count()), now);
            let own = self.entries.entries.last().expect("the entry is logged");
            for asker in &self.askers {
                if let Some(inclusion) = &own.inclusion
                    && own.select_blocks(&self.requests.plan, asker).is_some()
                {
                    self.send_event(context, asker, LaneEvent::Logged(Box::new(inclusion.clone())));
                }
            }
        }
        if self.takeover != Takeover::Finished || index == basis.own_index {
            context.wake_lane(entry.lane);
        }
    }

    pub fn find_asker(&self, analyst: MemberId, request: &Hash) -> Option<Asker> {
        self.askers
            .iter()
            .find(|asker| (asker.analyst, &asker.request) == (analyst, request))
            .copied()
    }

    /// Asks those of `owners` that a scan of `asker` names, and sends `asker` the status.
    pub fn retry_owners(
        &mut self,
        context: &mut Context,
        asker: &Asker,
        owners: &OwnerSet,
        now: Duration,
    ) {
        let indexes = self.requests.find_slots(asker, owners);
        self.requests.ask_owners(context, indexes, false, now);
        self.advance_lane(context, now);
        self.replay_status(context, asker, now);
    }

    /// Sends `asker` the status and every entry again.
    pub fn replay_updates(&mut self, context: &mut Context, asker: &Asker, now: Duration) {
        self.replay_status(context, asker, now);
        for entry in &self.entries.entries {
            let Some(blocks) = entry.select_blocks(&self.requests.plan, asker) else { continue };
            let proof =
                entry.inclusion.clone().map(|inclusion| LaneEvent::Logged(Box::new(inclusion)));
            [blocks]
                .into_iter()
                .chain(proof)
                .for_each(|event| self.send_event(context, asker, event));
        }
    }

    /// Takes every step that is due at `now`, and schedules the next wakeup. Nothing leaves for
    /// askers or the registry before the round has committed.
    pub fn advance_lane(&mut self, context: &mut Context, now: Duration) {
        let (id, mut timers) = (self.requests.plan.id(), Timers::default());
        self.requests.review_requests(context, &mut timers, now);
        if self.requests.basis.is_committed() {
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
                self.send_last_blocks(context);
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
        let LaneRequests { start_time, basis, cost, slots, .. } = &self.requests;
        if self.takeover == Takeover::Blocked
            && self.requests.is_dispatch_answered()
            && self.entries.is_idle()
        {
            let delay =
                (TAKEOVER_DELAY + cost.get_max_time()).max((now - *start_time) * TAKEOVER_FACTOR);
            self.takeover = Takeover::Scheduled(*start_time + delay);
        }
        let Takeover::Scheduled(deadline) = self.takeover else { return };
        // For each primary, how many owners it shares with this lane, and those in no entry.
        let mut shares = vec![(0, Vec::new()); self.has_logged.len()];
        for index in basis.count_primary_owners()..slots.len() {
            let (count, missing) = &mut shares[basis.get_primary_index(index)];
            *count += usize::from(slots[index].stage != Stage::Irrelevant);
            missing.extend(slots[index].is_open().then_some(index));
        }
        let (mut indexes, mut is_finished) = (Vec::new(), true);
        let primaries = basis.routes.get_coordinators().iter().zip(&self.has_logged);
        for ((count, missing), (primary, &has_logged)) in shares.into_iter().zip(primaries) {
            if count == 0 || (has_logged && !is_congestion(missing.len(), count)) {
                indexes.extend(missing);
            } else if timers.check_deadline(Timer::Takeover, deadline, now) {
                if !has_logged {
                    context.primaries.entry(primary.id).or_default().record_late_lane(now);
                }
                indexes.extend(missing);
            } else {
                is_finished = false;
            }
        }
        if is_finished {
            self.takeover = Takeover::Finished;
        }
        if !indexes.is_empty() {
            self.requests.ask_owners(context, indexes, false, now);
            self.requests.review_requests(context, timers, now);
        }
    }

    fn send_due_status(&mut self, context: &mut Context, timers: &mut Timers, now: Duration) {
        let get_send_time = |lane: &Self| lane.status.as_ref().map(|sent| sent.time);
        if self.requests.has_status_change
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
            || self.takeover != Takeover::Finished
        {
            if get_send_time(self).is_some_and(|time| now >= time + HEARTBEAT_INTERVAL) {
                self.status = None;
                self.send_changed_status(context, now);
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
        let (delays, is_isolated) =
            (self.requests.list_delays(context, now), context.reachability.is_isolated);
        if self
            .status
            .as_ref()
            .is_none_or(|sent| (&sent.delays, sent.is_isolated) != (&delays, is_isolated))
        {
            let status = build_status(&delays, is_isolated, now);
            self.askers.iter().for_each(|asker| self.send_event(context, asker, status.clone()));
            self.status = Some(SentStatus { delays, is_isolated, time: now });
        }
    }

    fn replay_status(&self, context: &mut Context, asker: &Asker, now: Duration) {
        let delays = self.requests.list_delays(context, now);
        self.send_event(
            context,
            asker,
            build_status(&delays, context.reachability.is_isolated, now),
        );
    }

    fn send_last_blocks(&self, context: &mut Context) {
        let entry = self.entries.entries.last().expect("an entry was just built");
        for asker in &self.askers {
            if let Some(blocks) = entry.select_blocks(&self.requests.plan, asker) {
                self.send_event(context, asker, blocks);
            }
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
        Delay::Slow => OwnerDelay::Slow,
    };
    let unavailable_owners =
        delays.iter().map(|&(owner, delay)| (owner, convert_delay(delay))).collect();
    LaneEvent::Status(LaneStatus { unavailable_owners, is_isolated })
}
