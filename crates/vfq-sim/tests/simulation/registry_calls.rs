//! A coordinator's calls to the leader and its choice of feeds, with the timing of the real ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vfq_protocol::{Request, RequestError};

use crate::fixture::NODE_COUNT;
use crate::network::{Message, Party};
use crate::registry::FEED_ID;
use crate::world::Context;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const FOLLOW_TIMEOUT: Duration = Duration::from_millis(1_500);
const LAG_RETRY_DELAY: Duration = Duration::from_millis(500);
const LEADER_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RegistryCalls {
    pub leader_index: usize,
    /// Set when a call succeeds at another node, or after a failure.
    pub has_new_leader: bool,
    connected_nodes: BTreeSet<usize>,
    calls: BTreeMap<u64, Call>,
    call_count: u64,
    followed_nodes: BTreeSet<usize>,
    last_followed_index: usize,
    follow_time: Duration,
    leader_retry_time: Duration,
    has_lag_report: bool,
}

struct Call {
    request: Request,
    start_time: Duration,
    next_index: usize,
    next_time: Duration,
    pending_nodes: BTreeSet<usize>,
    failure_count: usize,
}

impl RegistryCalls {
    pub fn new(first_followed_index: usize) -> Self {
        Self { last_followed_index: first_followed_index, ..Self::default() }
    }

    pub fn start_call(&mut self, request: Request, now: Duration) -> u64 {
        let (next_index, pending_nodes) = (self.leader_index, BTreeSet::new());
        let call = Call {
            request,
            start_time: now,
            next_index,
            next_time: now,
            pending_nodes,
            failure_count: 0,
        };
        self.call_count += 1;
        self.calls.insert(self.call_count, call);
        self.call_count
    }

    pub fn is_pending(&self, id: u64) -> bool {
        self.calls.contains_key(&id)
    }

    pub fn report_lag(&mut self) {
        self.has_lag_report = true;
    }

    pub fn set_connected(&mut self, index: usize, is_connected: bool, now: Duration) {
        if is_connected {
            self.connected_nodes.insert(index);
            return;
        }
        self.connected_nodes.remove(&index);
        self.followed_nodes.remove(&index);
        for call in self.calls.values_mut().filter(|call| call.pending_nodes.contains(&index)) {
            call.record_failure(index, now);
        }
    }

    /// Returns the error that ends the call, if it is definite.
    pub fn handle_result(
        &mut self,
        (index, id): (usize, u64),
        result: Result<(), RequestError>,
        context: &Context,
    ) -> Option<RequestError> {
        let (call, now) = (self.calls.get_mut(&id)?, context.get_time());
        match result {
            Ok(()) if call.failure_count > 0 || index != self.leader_index => {
                (self.leader_index, self.has_new_leader) = (index, true);
                for call in self.calls.values_mut().filter(|it| !it.pending_nodes.contains(&index))
                {
                    (call.next_index, call.next_time) = (index, now);
                }
            }
            Err(RequestError::NotLeader { leader }) => {
                let mut indexes = 0..NODE_COUNT;
                let named =
                    indexes.find(|&other| Some(context.fixture.get_node_key(other)) == leader);
                call.next_index = named.unwrap_or(call.next_index);
                call.record_failure(index, now);
                return None;
            }
            Err(RequestError::Unavailable(_)) => {
                call.record_failure(index, now);
                return None;
            }
            _ => {}
        }
        self.calls.remove(&id);
        result.err()
    }

    /// Ends the feed of a node that has delivered a checkpoint second.
    pub fn drop_feed(&mut self, index: usize, context: &mut Context) {
        if self.followed_nodes.len() > 1 && self.followed_nodes.remove(&index) {
            context.send_message(Party::Node(index), Message::Cancel(FEED_ID));
        }
    }

    /// Sends the calls that are due. Follows a further node if the mirror, which has `size` leaves
    /// since `update_time`, lags.
    pub fn send_requests(&mut self, size: u64, update_time: Duration, context: &mut Context) {
        let now = context.get_time();
        self.calls.retain(|_, call| now < call.start_time + REQUEST_TIMEOUT);
        for (&id, call) in &mut self.calls {
            while call.next_time <= now {
                call.next_time = now + HEDGE_DELAY;
                let mut indexes =
                    (0..NODE_COUNT).map(|offset| (call.next_index + offset) % NODE_COUNT);
                let Some(index) = indexes.find(|index| !call.pending_nodes.contains(index)) else {
                    break;
                };
                call.next_index = (index + 1) % NODE_COUNT;
                call.pending_nodes.insert(index);
                match self.connected_nodes.contains(&index) {
                    true => context.send_request(Party::Node(index), id, call.request.clone()),
                    false => call.record_failure(index, now),
                }
            }
        }
        let has_lag =
            std::mem::take(&mut self.has_lag_report) && now >= self.follow_time + LAG_RETRY_DELAY;
        let mut prefers_leader = false;
        if now >= self.leader_retry_time {
            self.leader_retry_time = now + LEADER_RETRY_INTERVAL;
            prefers_leader = now < update_time + FOLLOW_TIMEOUT
                && self.connected_nodes.contains(&self.leader_index)
                && !self.followed_nodes.contains(&self.leader_index);
        }
        if prefers_leader {
            self.last_followed_index = self.leader_index + NODE_COUNT - 1;
        }
        if has_lag
            || prefers_leader
            || now >= update_time.max(self.follow_time) + FOLLOW_TIMEOUT
            || (self.followed_nodes.is_empty() && now >= self.follow_time + RETRY_DELAY)
        {
            let mut indexes =
                (1..=NODE_COUNT).map(|offset| (self.last_followed_index + offset) % NODE_COUNT);
            let is_idle = |index: &_| {
                self.connected_nodes.contains(index) && !self.followed_nodes.contains(index)
            };
            if let Some(index) = indexes.find(is_idle) {
                self.last_followed_index = index;
                self.followed_nodes.insert(index);
                context.send_request(Party::Node(index), FEED_ID, Request::FollowFrom(size));
            }
            self.follow_time = now;
        }
    }
}

impl Call {
    fn record_failure(&mut self, index: usize, now: Duration) {
        self.pending_nodes.remove(&index);
        self.failure_count += 1;
        let has_tried_all = self.failure_count.is_multiple_of(NODE_COUNT);
        self.next_time = if has_tried_all { now + RETRY_DELAY } else { now };
    }
}
