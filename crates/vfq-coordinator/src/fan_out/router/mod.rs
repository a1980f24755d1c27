//! The state machine of one lane in one shard: routes requests to owners' connections, matches their
//! outcomes to jobs, and detects late and stalled owners. It does no I/O and reads no clock.
//!
//! Every dispatched target receives exactly one final outcome, whatever its owner does.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use vfq_core::ids::OwnerId;
use vfq_net::frame::FrameError;
use vfq_protocol::limits::MAX_CLIENT_FRAME_BYTES;
use vfq_protocol::proofs::{MissingReason, Outcome, ProofTarget, decode_items};

use super::LaneJob;
use super::collector::Collector;
use super::timing::{
    QueueingDelay, RoundTripEstimate, compute_stall_age, estimate_transmission_time,
};
use crate::limits::{MAX_BATCH_BYTES, MAX_LATE_AGE, MAX_TRANSFER_AGE, MIN_STALL_AGE};

/// If more than one in this many connections become overdue together, the cause is taken to be
/// congestion. Retrying those owners elsewhere would add to it, so they get the longest timeouts.
/// An outage of a few percent of all owners must stay below this in every shard.
const CONGESTION_DIVISOR: usize = 8;

/// An owner is not late until the latest result of its lane is older than the time that this result
/// took, divided by this.
const PEER_MARGIN_DIVISOR: u32 = 2;
/// The most time for which other owners' results can postpone that.
const MAX_PEER_AGE: Duration = Duration::from_secs(2);

/// This many overdue connections never count as congestion.
const MIN_OUTLIER_COUNT: usize = 2;

/// The targets of one job that a shard asks.
pub struct Assignment {
    pub job: Arc<LaneJob>,
    pub targets: Vec<ProofTarget>,
}

/// Identifies a connection from [`Router::add_connection`] until [`Router::remove_connection`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct ConnectionId(usize);

/// Serves one queue of each connection, which owners answer in order.
#[derive(Default)]
pub struct Router {
    owners: FxHashMap<OwnerId, OwnerRoute>,
    connections: Slab<OwnerConnection>,
    collectors: Collectors,
    queueing_delay: QueueingDelay,
    /// The estimate over all connections, for those that have not replied yet.
    round_trip: Option<RoundTripEstimate>,
}

struct OwnerRoute {
    /// Oldest first. There are several after a reconnection, or if two processes share a key.
    connections: SmallVec<[ConnectionId; 2]>,
    selected: Result<ConnectionId, MissingReason>,
}

struct OwnerConnection {
    owner: OwnerId,
    is_serving: Option<bool>,
    /// The encoded requests that the connection's task has not taken yet.
    batch: Vec<u8>,
    waker: Option<Waker>,
    /// The unanswered requests, oldest first.
    pending: VecDeque<PendingRequest>,
    /// Whether a reply is overdue. Until one arrives, each new request is reported as late at once.
    is_late: bool,
    /// The unanswered requests that were reported as stalled. The owner is stalled until it has
    /// answered all of them.
    abandoned_count: usize,
    /// The leading parts of the next batch of outcomes.
    partial_outcomes: Vec<u8>,
    /// When a part of any message, or a progress report, last arrived.
    last_part_time: Option<Duration>,
    /// Whether the owner has reported progress since its last outcome.
    is_evaluating: bool,
    min_round_trip: Duration,
    round_trip: Option<RoundTripEstimate>,
}

struct PendingRequest {
    collector_index: usize,
    sent_at: Duration,
    is_late: bool,
    is_reported_evaluating: bool,
}

#[derive(Default)]
struct Collectors(Slab<Collector>);

impl Router {
    pub fn add_connection(&mut self, owner: OwnerId) -> ConnectionId {
        let id = ConnectionId(self.connections.insert(OwnerConnection {
            owner,
            is_serving: None,
            batch: Vec::new(),
            waker: None,
            pending: VecDeque::new(),
            is_late: false,
            abandoned_count: 0,
            partial_outcomes: Vec::new(),
            last_part_time: None,
            is_evaluating: false,
            min_round_trip: Duration::MAX,
            round_trip: None,
        }));
        let offline =
            OwnerRoute { connections: SmallVec::new(), selected: Err(MissingReason::Offline) };
        self.owners.entry(owner).or_insert(offline).connections.push(id);
        id
    }

    /// Removes the connection and reports its unanswered requests as offline.
    pub fn remove_connection(&mut self, id: ConnectionId, now: Duration) {
        let mut connection = self.connections.remove(id.0);
        self.get_route(connection.owner).connections.retain(|other| *other != id);
        self.select_connection(connection.owner);
        self.collectors.fail_requests(&mut connection, MissingReason::Offline, now);
    }

    /// Returns the connections of `owner`, oldest first.
    pub fn list_connections(&self, owner: OwnerId) -> &[ConnectionId] {
        self.owners.get(&owner).map_or(&[], |route| &route.connections)
    }

    /// Returns the connection that receives the requests of `owner` once none is stalled.
    pub fn find_serving_connection(&self, owner: OwnerId) -> Option<ConnectionId> {
        let is_serving = |id: &&ConnectionId| self.connections[id.0].is_serving == Some(true);
        self.list_connections(owner).iter().rfind(is_serving).copied()
    }

    /// Makes the connection's task poll for messages.
    pub fn wake_connection(&mut self, id: ConnectionId) {
        self.connections[id.0].wake_task();
    }

    /// Iterates over the owners that have ever connected.
    pub fn list_owners(&self) -> impl Iterator<Item = OwnerId> {
        self.owners.keys().copied()
    }

    pub fn set_serving(&mut self, id: ConnectionId, is_serving: bool) {
        self.connections[id.0].is_serving = Some(is_serving);
        self.select_connection(self.connections[id.0].owner);
    }

    /// Returns the requests that wait for the connection.
    pub fn poll_batch(&mut self, id: ConnectionId, context: &Context<'_>) -> Poll<Bytes> {
        let connection = &mut self.connections[id.0];
        if !connection.batch.is_empty() {
            Poll::Ready(take(&mut connection.batch).into())
        } else {
            connection
                .waker
                .get_or_insert_with(|| context.waker().clone())
                .clone_from(context.waker());
            Poll::Pending
        }
    }

    /// Adds a request to the batch of each target's connection.
    pub fn dispatch_assignment(&mut self, assignment: Assignment, now: Duration) {
        let Assignment { job, targets } = assignment;
        let collector_index = self.collectors.0.insert(Collector::new(job.clone(), targets.len()));
        for target @ ProofTarget { owner, .. } in targets {
            let mut request = PendingRequest {
                collector_index,
                sent_at: now,
                is_late: false,
                is_reported_evaluating: false,
            };
            let route = self.owners.get(&owner).ok_or(MissingReason::Offline);
            let connection = route.and_then(|route| route.selected).and_then(|id| {
                let connection = &mut self.connections[id.0];
                let has_capacity = connection.batch.len() <= MAX_BATCH_BYTES;
                has_capacity.then_some(connection).ok_or(MissingReason::Stalled)
            });
            match connection {
                Ok(connection) => {
                    if connection.is_late {
                        self.collectors.report_late(&mut request, owner, now);
                    }
                    connection.pending.push_back(request);
                    job.append_request(&target, &mut connection.batch);
                    connection.wake_task();
                }
                Err(reason) => {
                    self.collectors.complete_request(request, owner, Outcome::Missing(reason), now);
                }
            }
        }
        if let Some(collector) = self.collectors.0.get_mut(collector_index) {
            collector.send_initial_chunk();
        }
    }

    /// Keeps a leading `part` of the connection's next batch of outcomes. After an error, the
    /// connection must be removed.
    pub fn handle_outcomes_part(
        &mut self,
        id: ConnectionId,
        part: &[u8],
        now: Duration,
    ) -> Result<(), FrameError> {
        let connection = &mut self.connections[id.0];
        let size_bytes = connection.partial_outcomes.len() + part.len();
        if size_bytes > MAX_CLIENT_FRAME_BYTES {
            return Err(FrameError::TooLarge { size_bytes, max_bytes: MAX_CLIENT_FRAME_BYTES });
        }
        connection.partial_outcomes.extend_from_slice(part);
        connection.last_part_time = Some(now);
        Ok(())
    }

    /// Records that part of a large message has arrived, behind which the owner's replies may wait.
    pub fn record_transfer(&mut self, id: ConnectionId, now: Duration) {
        self.connections[id.0].last_part_time = Some(now);
    }

    /// Records that the owner is still evaluating the connection's oldest request.
    pub fn handle_progress(&mut self, id: ConnectionId, now: Duration) {
        let connection = &mut self.connections[id.0];
        (connection.is_evaluating, connection.last_part_time) = (true, Some(now));
    }

    /// Matches a batch of `outcomes` to the connection's oldest requests. After an error, the
    /// connection must be removed.
    pub fn handle_outcomes(
        &mut self,
        id: ConnectionId,
        outcomes: &[u8],
        now: Duration,
    ) -> Result<(), FrameError> {
        if outcomes.is_empty() {
            return Err(FrameError::ProtocolViolation("the batch of outcomes is empty"));
        }
        let connection = &mut self.connections[id.0];
        let mut assembled = take(&mut connection.partial_outcomes);
        let outcomes = if assembled.is_empty() {
            outcomes
        } else {
            assembled.extend_from_slice(outcomes);
            &assembled
        };
        let (owner, was_stalled) = (connection.owner, connection.abandoned_count > 0);
        if let Some(oldest) = connection.pending.front() {
            let sample = now - oldest.sent_at;
            connection.min_round_trip = connection.min_round_trip.min(sample);
            // The time for a large proof says nothing about later small ones.
            let expected_bytes = self.collectors.0[oldest.collector_index].estimate_target_bytes();
            let transmission_time = estimate_transmission_time(expected_bytes.min(outcomes.len()));
            let sample = sample.saturating_sub(transmission_time).max(connection.min_round_trip);
            self.queueing_delay.add_sample(sample - connection.min_round_trip);
            for estimate in [&mut connection.round_trip, &mut self.round_trip] {
                *estimate = Some(RoundTripEstimate::add_sample(*estimate, sample));
            }
        }
        (connection.is_late, connection.is_evaluating) = (false, false);
        for outcome in decode_items(outcomes) {
            let outcome = outcome?;
            if !matches!(outcome, Outcome::Proof(_) | Outcome::Missing(_)) {
                return Err(FrameError::ProtocolViolation("an owner's outcome must be final"));
            } else if connection.abandoned_count > 0 {
                connection.abandoned_count -= 1;
            } else if let Some(request) = connection.pending.pop_front() {
                self.collectors.complete_request(request, owner, outcome, now);
            } else {
                return Err(FrameError::ProtocolViolation("the outcome answers no request"));
            }
        }
        if was_stalled {
            self.select_connection(owner);
        }
        Ok(())
    }

    /// Reports late and stalled owners, and sends the chunks that have waited long enough.
    pub fn sweep(&mut self, now: Duration) {
        if self.collectors.0.is_empty() {
            return;
        }
        let queueing_delay = self.queueing_delay.get();
        let find_overdue = |(index, connection): (usize, &OwnerConnection)| {
            let oldest = connection.pending.front()?;
            let age = now - oldest.sent_at;
            let expected_bytes = self.collectors.0[oldest.collector_index].estimate_target_bytes();
            let late_age = (connection.round_trip.or(self.round_trip))
                .map_or(MAX_LATE_AGE, |estimate| {
                    estimate.compute_late_age(queueing_delay, expected_bytes)
                });
            // While the other owners' results are arriving, all of them wait in some queue.
            let last_result_time = self.collectors.0[oldest.collector_index].last_result_time;
            let peer_age = last_result_time.saturating_sub(oldest.sent_at).min(MAX_PEER_AGE);
            let late_age = late_age.max(peer_age + peer_age / PEER_MARGIN_DIVISOR);
            (age > late_age).then_some((index, age, late_age))
        };
        let overdue: Vec<_> = self.connections.iter().filter_map(find_overdue).collect();
        let is_congested =
            overdue.len() > MIN_OUTLIER_COUNT.max(self.connections.len() / CONGESTION_DIVISOR);

        for (index, age, own_late_age) in overdue {
            let late_age = if is_congested { own_late_age.max(MAX_LATE_AGE) } else { own_late_age };
            let connection = &mut self.connections[index];
            let owner = connection.owner;
            let is_transferring = age < MAX_TRANSFER_AGE
                && connection.last_part_time.is_some_and(|time| now < time + MIN_STALL_AGE);
            if age > compute_stall_age(late_age) && !is_transferring {
                connection.abandoned_count = connection.pending.len();
                // The owner is marked first, so that the next lane already sees it.
                self.select_connection(owner);
                let connection = &mut self.connections[index];
                self.collectors.fail_requests(connection, MissingReason::Stalled, now);
            } else if age > late_age && !connection.is_late {
                connection.is_late = true;
                for request in connection.pending.iter_mut().filter(|request| !request.is_late) {
                    self.collectors.report_late(request, owner, now);
                }
            }
            let connection = &mut self.connections[index];
            if connection.is_late && connection.is_evaluating && is_transferring {
                self.collectors.report_evaluating(connection, now);
            }
        }
        self.collectors.0.iter_mut().for_each(|(_, collector)| collector.send_due_chunk(now));
    }

    fn get_route(&mut self, owner: OwnerId) -> &mut OwnerRoute {
        self.owners.get_mut(&owner).expect("a route outlives its connections")
    }

    /// Routes `owner` to its newest connection that serves and is not stalled.
    fn select_connection(&mut self, owner: OwnerId) {
        let mut selected = Err(MissingReason::Offline);
        for &id in self.list_connections(owner) {
            let connection = &self.connections[id.0];
            selected = match connection.is_serving {
                Some(true) if connection.abandoned_count == 0 => Ok(id),
                Some(true) => selected.or(Err(MissingReason::Stalled)),
                Some(false) => selected.or(Err(MissingReason::DataLost)),
                None => selected,
            };
        }
        self.get_route(owner).selected = selected;
    }
}

impl OwnerConnection {
    fn wake_task(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Collectors {
    fn report_late(&mut self, request: &mut PendingRequest, owner: OwnerId, now: Duration) {
        request.is_late = true;
        self.0[request.collector_index].record_late_notice(owner, now);
    }

    /// Reports each unanswered request once. A costly request also delays those after it.
    fn report_evaluating(&mut self, connection: &mut OwnerConnection, now: Duration) {
        let mut is_costly = false;
        for request in &mut connection.pending {
            let collector = &mut self.0[request.collector_index];
            is_costly |= collector.is_costly(connection.owner);
            if !std::mem::replace(&mut request.is_reported_evaluating, true) {
                collector.record_evaluating_notice(connection.owner, is_costly, now);
            }
        }
    }

    fn complete_request(
        &mut self,
        request: PendingRequest,
        owner: OwnerId,
        outcome: Outcome<'_>,
        now: Duration,
    ) {
        let collector = &mut self.0[request.collector_index];
        collector.record_outcome(owner, outcome, request.is_late, now);
        if collector.is_finished() {
            self.0.remove(request.collector_index);
        }
    }

    fn fail_requests(
        &mut self,
        connection: &mut OwnerConnection,
        reason: MissingReason,
        now: Duration,
    ) {
        for request in take(&mut connection.pending) {
            self.complete_request(request, connection.owner, Outcome::Missing(reason), now);
        }
    }
}
