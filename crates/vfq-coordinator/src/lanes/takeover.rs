//! Which of an owner's first two coordinators asks it first, and when the other takes over. The
//! third asks it only for a client's retry.
//!
//! Each coordinator judges its peers and itself by the order of their entries in the log. If their
//! judgments differ, an owner is asked twice or after a takeover, but never left out.

use std::time::Duration;

use super::context::Context;
use super::requests::{LaneRequests, Stage};
use super::timing::{
    DELEGATION_TIMEOUT, LANE_WEIGHT, MAJORITY_MARGIN_DIVISOR, MAX_LATE_SHARE, MIN_REPLACED_SHARE,
    PRIMARY_TIMEOUT, PROBE_INTERVAL_LANES, TAKEOVER_DELAY, TAKEOVER_FACTOR, Timer, Timers,
    is_congestion,
};

/// How another coordinator has served the owners that it shares with this one, in recent lanes.
#[derive(Default)]
pub struct PeerRecord {
    /// The moving share of the lanes in which it had not logged its primary owners at the takeover.
    late_share: f64,
    /// The first takeover since a timely lane left that share below [`MAX_LATE_SHARE`].
    late_since: Option<Duration>,
    /// The moving share of the lanes in which it has logged this coordinator's primary owners first,
    /// although this one had asked them too.
    replaced_share: f64,
    /// Until when its last entry with those owners shows that it still asks them.
    delegation_end: Duration,
    lane_count: usize,
}

/// The state of one lane.
pub struct Takeover {
    phase: Phase,
    /// Indexed like the round's coordinators, including this one.
    peers: Vec<PeerLane>,
}

/// When the lane asks the owners that its dispatch has left to the peers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Not before the results of the dispatch are logged.
    Blocked,
    /// Once their peer has logged nearly all of them, or at this time.
    Scheduled(Duration),
    /// It has asked them, or does so only on request.
    Finished,
}

#[derive(Clone, Copy, Default)]
struct PeerLane {
    has_logged: bool,
    /// Whether the dispatch leaves this coordinator's primary owners to the peer.
    is_delegate: bool,
    /// Whether the dispatch has asked those owners, and neither coordinator has logged them.
    is_contested: bool,
}

impl PeerRecord {
    fn record_late_lane(&mut self, now: Duration) {
        self.late_share += (1.0 - self.late_share) * LANE_WEIGHT;
        self.late_since.get_or_insert(now);
    }

    fn record_timely_lane(&mut self) {
        self.late_share *= 1.0 - LANE_WEIGHT;
        self.late_since.take_if(|_| self.late_share < MAX_LATE_SHARE);
    }

    fn record_contest(&mut self, is_replaced: bool) {
        self.replaced_share += (f64::from(is_replaced) - self.replaced_share) * LANE_WEIGHT;
    }

    /// Returns whether the peer is dead or slow, so that its owners are asked at the dispatch.
    fn is_late(&self, now: Duration) -> bool {
        self.late_since.is_some_and(|time| now >= time + PRIMARY_TIMEOUT)
    }
}

impl Takeover {
    pub fn new(context: &mut Context, requests: &LaneRequests, now: Duration) -> Self {
        let peers = requests.basis.routes.get_coordinators().iter().enumerate();
        let peers = peers.map(|(index, routes)| {
            let record = context.peers.entry(routes.id).or_default();
            record.lane_count += 1;
            // Each lane probes other peers, so that the probes add an even load.
            let is_probe = (record.lane_count + index).is_multiple_of(PROBE_INTERVAL_LANES);
            let is_replaced = record.replaced_share >= MIN_REPLACED_SHARE
                && now < record.delegation_end
                && !record.is_late(now);
            PeerLane { is_delegate: is_replaced && !is_probe, ..Default::default() }
        });
        Self { phase: Phase::Finished, peers: peers.collect() }
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }

    /// Returns the slots to ask at the dispatch: the primary owners that no peer serves sooner, and
    /// the owners of late peers.
    pub fn start_dispatch(
        &mut self,
        context: &Context,
        LaneRequests { basis, slots, .. }: &LaneRequests,
        now: Duration,
    ) -> Vec<usize> {
        self.phase = Phase::Blocked;
        let coordinators = basis.routes.get_coordinators().iter();
        let is_late = Vec::from_iter(coordinators.map(|it| context.peers[&it.id].is_late(now)));
        let is_dispatched = |&index: &usize| {
            let peer_index = basis.get_peer_index(index);
            let peer = &mut self.peers[peer_index];
            if index >= basis.count_primary_owners() {
                return is_late[peer_index];
            }
            peer.is_contested |= !peer.is_delegate;
            !peer.is_delegate
        };
        let indexes = 0..basis.count_active_owners();
        indexes.filter(|&index| slots[index].is_open()).filter(is_dispatched).collect()
    }

    /// Records an entry of the coordinator with `peer_index`, which has the owners of `slot_indexes`.
    pub fn record_entry(
        &mut self,
        context: &mut Context,
        LaneRequests { basis, slots, .. }: &LaneRequests,
        (peer_index, slot_indexes): (usize, &[usize]),
        now: Duration,
    ) {
        let (coordinators, primary_count) =
            (basis.routes.get_coordinators(), basis.count_primary_owners());
        let is_first = !std::mem::replace(&mut self.peers[peer_index].has_logged, true);
        if peer_index == basis.own_index {
            for (peer, routes) in self.peers.iter_mut().zip(coordinators) {
                if std::mem::take(&mut peer.is_contested) {
                    context.peers.entry(routes.id).or_default().record_contest(false);
                }
            }
            return;
        }
        let record = context.peers.entry(coordinators[peer_index].id).or_default();
        let has_own_primaries = (slot_indexes.iter())
            .any(|&index| index < primary_count && basis.get_peer_index(index) == peer_index);
        let is_peer_slot = |&index: &usize| {
            (primary_count..basis.count_active_owners()).contains(&index)
                && basis.get_peer_index(index) == peer_index
        };
        if has_own_primaries {
            record.delegation_end = now + DELEGATION_TIMEOUT;
            if std::mem::take(&mut self.peers[peer_index].is_contested) {
                record.record_contest(true);
            }
        }
        if is_first && !self.is_finished() {
            // A peer that has left its owners to this coordinator can still log others in time.
            let is_replaced = record.is_late(now)
                && !slot_indexes.iter().any(is_peer_slot)
                && (0..slots.len())
                    .filter(is_peer_slot)
                    .any(|index| slots[index].stage == Stage::Replied);
            if is_replaced { record.record_late_lane(now) } else { record.record_timely_lane() }
        }
    }

    /// Returns the slots whose takeover is due. With `is_idle`, no reply waits for the log.
    pub fn take_due_slots(
        &mut self,
        context: &mut Context,
        (requests, is_idle): (&LaneRequests, bool),
        timers: &mut Timers,
        now: Duration,
    ) -> Vec<usize> {
        let LaneRequests { start_time, basis, cost, slots, .. } = requests;
        let age = now - *start_time;
        if self.phase == Phase::Blocked
            && requests.is_dispatch_answered()
            && (is_idle || self.peers[basis.own_index].has_logged)
        {
            // The time of a reduced dispatch does not show how long the peers need.
            let has_delegate = self.peers.iter().any(|peer| peer.is_delegate);
            let delay = (age * TAKEOVER_FACTOR).max(PRIMARY_TIMEOUT * has_delegate.into());
            self.phase = Phase::Scheduled(*start_time + delay);
        }
        let Phase::Scheduled(deadline) = &mut self.phase else { return Vec::new() };
        if 2 * self.peers.iter().filter(|peer| peer.has_logged).count() > self.peers.len() {
            *deadline = (*deadline).min(now + age / MAJORITY_MARGIN_DIVISOR);
        }
        let deadline = (*deadline).max(*start_time + TAKEOVER_DELAY + cost.get_max_time());
        // For each peer, how many owners are left to it, and those in no entry.
        let mut shares = vec![(0, Vec::new()); self.peers.len()];
        for (index, slot) in slots[..basis.count_active_owners()].iter().enumerate() {
            let peer_index = basis.get_peer_index(index);
            if index >= basis.count_primary_owners() || self.peers[peer_index].is_delegate {
                let (count, missing) = &mut shares[peer_index];
                *count += usize::from(slot.stage != Stage::Irrelevant);
                missing.extend(slot.is_open().then_some(index));
            }
        }
        let (mut indexes, mut is_finished) = (Vec::new(), true);
        let peers = basis.routes.get_coordinators().iter().zip(&self.peers);
        for ((count, missing), (routes, peer)) in shares.into_iter().zip(peers) {
            if count == 0 || (peer.has_logged && !is_congestion(missing.len(), count)) {
                indexes.extend(missing);
            } else if timers.check_deadline(Timer::Takeover, deadline, now) {
                let record = context.peers.entry(routes.id).or_default();
                if !peer.has_logged {
                    record.record_late_lane(now);
                }
                if peer.is_delegate {
                    record.replaced_share = 0.0;
                }
                indexes.extend(missing);
            } else {
                is_finished = false;
            }
        }
        if is_finished {
            self.phase = Phase::Finished;
        }
        indexes
    }
}
