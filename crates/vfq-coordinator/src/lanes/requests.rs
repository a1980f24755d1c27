//! Which owners one lane has asked, which of them it waits for, and why the others have no result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Asker, LaneId};
use vfq_protocol::lane::{LanePlan, OwnerScans};
use vfq_protocol::limits::LARGE_REPLY_BYTES;
use vfq_protocol::proofs::MissingReason;

use super::context::{Action, Context, RoundBasis};
use super::cost::LaneCost;
use super::delays::Delay;
use super::links::{ConnectionId, RequestQueue, SentRequest};
use super::timing::{
    DEFAULT_REPLY_TIMEOUT, MAX_ATTEMPTS, MAX_PEER_REPLY_TIME, PRIMARY_MARGIN, RETRY_MARGIN, Timer,
    Timers, is_congestion,
};

pub struct LaneRequests {
    pub plan: Arc<LanePlan>,
    pub basis: Arc<RoundBasis>,
    pub cost: LaneCost,
    pub start_time: Duration,
    /// One for each of the coordinator's owners.
    pub slots: Vec<Slot>,
    /// The distinct assignments of those owners. Most lanes have one.
    assignments: Vec<Option<Arc<OwnerScans>>>,
    /// The unanswered requests, and answered ones until the next review.
    pending: Vec<PendingRequest>,
    sent_count: usize,
    /// The unanswered requests to owners that were not overdue at the last review.
    pub awaited_count: usize,
    /// Whether the first entry waits for one of those, which is from the lane's dispatch.
    pub awaits_primary_owner: bool,
    /// When it stops waiting, once only a few are left. They would delay the results of all others,
    /// which the leader would take for overload.
    straggler_deadline: Option<Duration>,
    /// Whether a needed request of the dispatch was unanswered at the last review, and whether a later
    /// one was. Owners that have been silent and overdue since before the lane do not count.
    pub expects_dispatch_reply: bool,
    pub expects_later_reply: bool,
    /// The unanswered requests of the dispatch at the last review, overdue or not.
    unanswered_dispatch_count: usize,
    /// The longest time that a timely reply to the dispatch has taken.
    peer_reply_time: Option<Duration>,
    /// Whether [`Self::list_delays`] may have changed.
    pub has_status_change: bool,
}

#[derive(Clone, Copy)]
pub struct Slot {
    pub stage: Stage,
    /// Whether a logged entry of any coordinator has the owner.
    pub is_logged: bool,
    /// Whether an asker's retry has named the owner.
    pub is_retried: bool,
    /// Whether the owner has answered [`MissingReason::SentElsewhere`], which it may do once.
    was_deferred: bool,
    assignment_index: u32,
    attempt_count: u8,
    /// That of the latest request.
    dispatch_number: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// No scan asks the owner, or it has no root.
    Irrelevant,
    Unasked,
    /// The request is from the lane's dispatch, or a later one.
    Asked {
        is_dispatch: bool,
        is_awaited: bool,
    },
    Replied,
    /// The delay is [`Delay::Missing`] or [`Delay::Backlogged`].
    Failed(Delay),
}

struct PendingRequest {
    connection: ConnectionId,
    slot_index: u32,
    dispatch_number: u32,
    send_time: Duration,
    estimated_time: Duration,
    overdue_time: Option<Duration>,
}

impl Slot {
    /// Returns whether the owner is relevant, has not been asked, and is in no entry.
    pub fn is_open(&self) -> bool {
        self.stage == Stage::Unasked && !self.is_logged
    }

    /// Returns whether a further result of the owner would only repeat a logged one.
    pub fn is_redundant(&self) -> bool {
        self.is_logged && !self.is_retried
    }
}

impl LaneRequests {
    pub fn new(plan: Arc<LanePlan>, basis: Arc<RoundBasis>, now: Duration) -> Self {
        let owners = basis.get_owners();
        let (classes, representatives) = classify_owners(&plan, owners);
        let assignments = Vec::from_iter(representatives.map(|owner| plan.assign_scans(owner)));
        let create_slot = |assignment_index: u32| {
            let is_asked = assignments[assignment_index as usize].is_some();
            let stage = if is_asked { Stage::Unasked } else { Stage::Irrelevant };
            Slot {
                stage,
                is_logged: false,
                is_retried: false,
                was_deferred: false,
                assignment_index,
                attempt_count: 0,
                dispatch_number: 0,
            }
        };
        Self {
            slots: classes.into_iter().map(create_slot).collect(),
            assignments,
            cost: LaneCost::estimate(&plan, &basis.root_state),
            plan,
            basis,
            start_time: now,
            pending: Vec::new(),
            sent_count: 0,
            awaited_count: 0,
            awaits_primary_owner: false,
            straggler_deadline: None,
            expects_dispatch_reply: false,
            expects_later_reply: false,
            unanswered_dispatch_count: 0,
            peer_reply_time: None,
            has_status_change: true,
        }
    }

    pub fn size_bytes(&self) -> usize {
        let positions =
            self.assignments.iter().flatten().map(|scans| size_of_val(&*scans.positions));
        let scan_bytes = self.plan.scans().iter().map(|scan| 2 * scan.scan.len());
        size_of_val(&*self.slots) + positions.chain(scan_bytes).sum::<usize>()
    }

    pub fn get_scans(&self, slot_index: usize) -> &Arc<OwnerScans> {
        let scans = &self.assignments[self.slots[slot_index].assignment_index as usize];
        scans.as_ref().expect("only relevant owners are asked")
    }

    /// Adopts the committed `basis`, which has the same routes. An owner with another version than
    /// the proposed one counts as never asked.
    pub fn commit_basis(&mut self, basis: Arc<RoundBasis>) {
        let get_version = |basis: &RoundBasis, owner| basis.get_root(owner).map(|root| root.0);
        for (slot, &owner) in self.slots.iter_mut().zip(basis.get_owners()) {
            if slot.attempt_count > 0
                && get_version(&self.basis, owner) != get_version(&basis, owner)
            {
                (slot.stage, slot.attempt_count, slot.was_deferred) = (Stage::Unasked, 0, false);
            }
        }
        (self.cost, self.basis) = (LaneCost::estimate(&self.plan, &basis.root_state), basis);
    }

    /// Asks the owners with `slot_indexes`, except those that are pending or have replied.
    pub fn ask_owners(
        &mut self,
        context: &mut Context,
        slot_indexes: impl IntoIterator<Item = usize>,
        is_dispatch: bool,
        now: Duration,
    ) {
        let (LaneId { round, lane }, basis) = (self.plan.id(), self.basis.clone());
        let dispatch_number = context.take_serial_number() as u32;
        let mut batches = BTreeMap::new();
        for index in slot_indexes {
            let (slot, owner) = (self.slots[index], basis.get_owners()[index]);
            if !matches!(slot.stage, Stage::Unasked | Stage::Failed(_))
                || slot.attempt_count >= MAX_ATTEMPTS
            {
                continue;
            }
            (self.slots[index].attempt_count, self.has_status_change) =
                (slot.attempt_count + 1, true);
            let Some((version, row_count)) = basis.get_root(owner) else {
                self.slots[index].stage = Stage::Irrelevant;
                continue;
            };
            let (connection, queue) = match context.links.select_connection(owner, lane, now) {
                Ok(selected) => selected,
                Err(reason) => {
                    // Clients retry an owner until it has redialed, and nothing has been sent.
                    self.slots[index].attempt_count = slot.attempt_count.max(1);
                    self.fail_owner(context, index, reason);
                    continue;
                }
            };
            let (task, targets) = batches.entry(slot.assignment_index).or_insert_with(|| {
                let get_key = |analyst| basis.get_analyst_key(analyst);
                (self.plan.encode_task(self.get_scans(index), get_key), Vec::new())
            });
            targets.push((connection, version));
            let (estimated_time, evaluation_time) = self.cost.get_owner_time(row_count);
            let (slot_index, size_bytes, base_time) =
                (index as u32, task.len() as u32, now + estimated_time);
            queue.push_request(SentRequest {
                round,
                slot_index,
                dispatch_number,
                size_bytes,
                max_reply_bytes: self.cost.max_reply_bytes,
                send_time: now,
                evaluation_time,
                base_time,
            });
            self.pending.push(PendingRequest {
                connection,
                slot_index,
                dispatch_number,
                send_time: now,
                estimated_time,
                overdue_time: None,
            });
            let slot = &mut self.slots[index];
            (slot.stage, slot.dispatch_number) =
                (Stage::Asked { is_dispatch, is_awaited: false }, dispatch_number);
            self.sent_count += 1;
            self.straggler_deadline.take_if(|_| is_dispatch);
        }
        let actions =
            batches.into_values().map(|(task, targets)| Action::SendLane { lane, task, targets });
        context.actions.extend(actions);
    }

    /// Ends `request` at `now`, and returns whether the lane still needed its outcome.
    pub fn finish_request(
        &mut self,
        request: &SentRequest,
        has_result: bool,
        now: Duration,
    ) -> bool {
        let Some(slot) = self.slots.get_mut(request.slot_index as usize) else { return false };
        let Stage::Asked { is_dispatch, is_awaited } = slot.stage else { return false };
        if slot.dispatch_number != request.dispatch_number {
            return false;
        }
        slot.stage = Stage::Replied;
        self.awaited_count -= usize::from(is_awaited);
        self.has_status_change |= !is_awaited;
        if has_result && is_dispatch && is_awaited {
            self.peer_reply_time = Some((now - self.start_time).min(MAX_PEER_REPLY_TIME));
        }
        true
    }

    pub fn fail_owner(&mut self, context: &Context, slot_index: usize, reason: MissingReason) {
        let reason = match reason {
            MissingReason::SentElsewhere
                if std::mem::replace(&mut self.slots[slot_index].was_deferred, true)
                    || self.cost.max_reply_bytes < LARGE_REPLY_BYTES =>
            {
                MissingReason::InvalidResult
            }
            _ => context.attribute_failure(self.basis.get_owners()[slot_index], reason),
        };
        self.set_failure(slot_index, Delay::Missing(reason));
    }

    pub fn set_failure(&mut self, slot_index: usize, delay: Delay) {
        (self.slots[slot_index].stage, self.has_status_change) = (Stage::Failed(delay), true);
    }

    /// Returns whether so many requests are awaited that none is overdue before the default timeout.
    pub fn is_congested(&self) -> bool {
        is_congestion(self.awaited_count, self.sent_count)
    }

    /// Returns whether the dispatch has its replies, apart from a few overdue ones.
    pub fn is_dispatch_answered(&self) -> bool {
        !self.awaits_primary_owner
            && !is_congestion(self.unanswered_dispatch_count, self.sent_count)
    }

    /// Returns the indexes of those of `owners` that a scan of `asker` asks.
    pub fn find_slots(&self, asker: &Asker, owners: &OwnerSet) -> Vec<usize> {
        let is_own =
            Vec::from_iter(self.plan.scans().iter().map(|scan| scan.askers.contains(asker)));
        let has_own_scan = |scans: &Option<Arc<OwnerScans>>| {
            scans
                .iter()
                .flat_map(|scans| &scans.positions)
                .any(|&position| is_own[position as usize])
        };
        let is_asked = Vec::from_iter(self.assignments.iter().map(has_own_scan));
        let is_named = |&index: &usize| {
            is_asked[self.slots[index].assignment_index as usize]
                && owners.contains(self.basis.get_owners()[index])
        };
        (0..self.slots.len()).filter(is_named).collect()
    }

    pub fn has_pending_request(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Marks overdue requests, fails those of stalled owners, and counts the awaited ones.
    pub fn review_requests(&mut self, context: &mut Context, timers: &mut Timers, now: Duration) {
        let (lane, mut pending) = (self.plan.id().lane, std::mem::take(&mut self.pending));
        self.awaited_count = 0;
        pending.retain(|request| {
            let slot = &self.slots[request.slot_index as usize];
            let is_pending = matches!(slot.stage, Stage::Asked { .. })
                && slot.dispatch_number == request.dispatch_number;
            let queue = context.links.get_queue(request.connection, lane).filter(|_| is_pending);
            self.awaited_count +=
                usize::from(queue.is_some_and(|queue| queue.overdue_time.is_none()));
            is_pending
        });
        // Overdue owners are compared with each other, so that they extend no other's timeout.
        let congestions = [self.is_congested(), is_congestion(pending.len(), self.sent_count)];
        (self.awaited_count, self.unanswered_dispatch_count) = (0, 0);
        (self.expects_dispatch_reply, self.expects_later_reply) = (false, false);
        self.awaits_primary_owner = false;
        pending.retain_mut(|request| {
            let index = request.slot_index as usize;
            let Stage::Asked { is_dispatch, is_awaited: was_awaited } = self.slots[index].stage
            else {
                unreachable!("the request is pending")
            };
            let queue = context.links.get_queue(request.connection, lane);
            let queue = queue.expect("a disconnection ends its requests");
            if request.overdue_time.is_none() {
                let is_congested = congestions[usize::from(queue.overdue_time.is_some())];
                let timeout = self.compute_timeout(request, queue, is_dispatch, is_congested);
                let is_overdue =
                    timers.check_deadline(Timer::Reply, request.send_time + timeout, now);
                request.overdue_time = is_overdue.then_some(now);
            }
            if queue.overdue_time.is_none() && request.overdue_time.is_some() {
                queue.overdue_time = request.overdue_time;
                let others =
                    queue.list_requests().filter(|other| other.round != self.plan.id().round);
                context
                    .wakeups
                    .extend(others.map(|other| (LaneId { round: other.round, lane }, now)));
            }
            let (is_awaited, stall_time) = (queue.overdue_time.is_none(), queue.get_stall_time());
            self.slots[index].stage = Stage::Asked { is_dispatch, is_awaited };
            self.awaited_count += usize::from(is_awaited);
            let is_needed = !self.slots[index].is_redundant();
            self.awaits_primary_owner |= is_needed && is_awaited && is_dispatch;
            if is_needed && queue.overdue_time.is_none_or(|time| time > self.start_time) {
                self.expects_dispatch_reply |= is_dispatch;
                self.expects_later_reply |= !is_dispatch;
            }
            self.has_status_change |= !is_awaited || !was_awaited;
            let is_stalled =
                stall_time.is_some_and(|time| timers.check_deadline(Timer::Reply, time, now));
            if is_stalled {
                self.fail_owner(context, index, MissingReason::Stalled);
            }
            self.unanswered_dispatch_count += usize::from(is_dispatch && !is_stalled);
            !is_stalled
        });
        if self.awaits_primary_owner
            && self.peer_reply_time.is_some()
            && !is_congestion(self.unanswered_dispatch_count, self.sent_count)
        {
            let deadline = now + PRIMARY_MARGIN.max((now - self.start_time) / 2);
            let deadline = *self.straggler_deadline.get_or_insert(deadline);
            self.awaits_primary_owner = !timers.check_deadline(Timer::Reply, deadline, now);
        }
        pending.shrink_to(2 * pending.len());
        self.pending = pending;
    }

    /// Returns the relevant owners of which no timely result is expected, asked or not, and the first
    /// time at which the explanation of one's delay ends.
    pub fn list_delays(
        &self,
        context: &mut Context,
        now: Duration,
    ) -> (Vec<(OwnerId, Delay)>, Option<Duration>) {
        let (id, owners) = (self.plan.id(), self.basis.get_owners());
        let overdue_count = self.pending.len().saturating_sub(self.awaited_count);
        let is_congested = is_congestion(overdue_count, self.basis.count_primary_owners());
        let mut delays = Vec::new();
        let active_count = self.basis.count_active_owners();
        for (index, (slot, &owner)) in self.slots.iter().zip(owners).enumerate() {
            let delay = match slot.stage {
                Stage::Unasked if index >= active_count => None,
                Stage::Failed(delay) => Some((delay, None)),
                Stage::Unasked => match context.links.select_connection(owner, id.lane, now) {
                    Ok((_, queue)) => {
                        context.delay_budgets.assess_delay(owner, queue, id, is_congested, now)
                    }
                    Err(reason) => {
                        Some((Delay::Missing(context.attribute_failure(owner, reason)), None))
                    }
                },
                _ => None,
            };
            delays.extend(delay.map(|delay| (owner, delay)));
        }
        for &PendingRequest { connection, slot_index, .. } in &self.pending {
            if let Stage::Asked { is_awaited: false, .. } = self.slots[slot_index as usize].stage
                && let Some(queue) = context.links.get_queue(connection, id.lane)
            {
                let owner = connection.owner;
                let delay = context.delay_budgets.assess_delay(owner, queue, id, is_congested, now);
                delays.extend(delay.map(|delay| (owner, delay)));
            }
        }
        let redialing_owners = &context.reachability.redialing_owners;
        delays.retain(|&(owner, (delay, _))| {
            !matches!(delay, Delay::OverdueSince(_)) || !redialing_owners.contains(owner)
        });
        delays.sort_by_key(|(owner, _)| *owner);
        delays.dedup_by_key(|(owner, _)| *owner);
        let change_time = delays.iter().filter_map(|(_, (_, end))| *end).min();
        (delays.into_iter().map(|(owner, (delay, _))| (owner, delay)).collect(), change_time)
    }

    /// Returns the age at which `request` is overdue. While the replies of other owners are
    /// arriving, all of them wait in some queue, which may be the coordinator's own.
    fn compute_timeout(
        &self,
        request: &PendingRequest,
        queue: &RequestQueue,
        is_dispatch: bool,
        is_congested: bool,
    ) -> Duration {
        let margin = if is_dispatch { PRIMARY_MARGIN } else { RETRY_MARGIN };
        let by_peers = self.peer_reply_time.map(|time| time + margin.max(time / 2));
        let reply_time = queue.mean_reply_time.or(by_peers.map(|_| Duration::ZERO));
        let by_owner = reply_time.filter(|_| !is_congested).map_or(DEFAULT_REPLY_TIMEOUT, |time| {
            (time + request.estimated_time + margin).min(DEFAULT_REPLY_TIMEOUT)
        });
        by_owner.max(by_peers.unwrap_or_default())
    }
}

/// Partitions `owners` by the scans that ask them. Returns the class of each, and one owner of each
/// class.
fn classify_owners(
    plan: &LanePlan,
    owners: &[OwnerId],
) -> (Vec<u32>, impl Iterator<Item = OwnerId> + use<>) {
    let mut classes = vec![0; owners.len()];
    let mut representatives = Vec::from_iter(owners.first().copied());
    let mut previous_set = &OwnerSet::all();
    for set in plan.scans().iter().map(|scan| &scan.owners) {
        if set.is_all() || set == std::mem::replace(&mut previous_set, set) {
            continue;
        }
        let mut successors = vec![[None; 2]; std::mem::take(&mut representatives).len()];
        for (class, &owner) in classes.iter_mut().zip(owners) {
            let successor = &mut successors[*class as usize][usize::from(set.contains(owner))];
            *class = *successor.get_or_insert_with(|| {
                representatives.push(owner);
                representatives.len() as u32 - 1
            });
        }
    }
    (classes, representatives.into_iter())
}
