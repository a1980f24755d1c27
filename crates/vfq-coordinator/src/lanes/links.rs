//! Owners' connections, and the requests that each has not answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use smallvec::SmallVec;
use vfq_core::ids::OwnerId;
use vfq_core::round::{Lane, RoundId};
use vfq_protocol::proofs::MissingReason;

use super::timing::{
    DELAY_BUDGET_DIVISOR, EVALUATION_TIMEOUT, HEARTBEAT_INTERVAL, MAX_DELAY_BURST,
    MAX_REPLY_TIME_SAMPLE, MAX_UNANSWERED_BYTES, MAX_UNANSWERED_REQUESTS, STALL_TIMEOUT,
};

/// Names one connection of an owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// The owner.
    pub owner: OwnerId,
    /// Greater for each later connection of the owner.
    pub serial_number: u32,
}

/// The connections that have stated whether they serve, indexed by owner and oldest first. An owner
/// has several after a reconnection, or if two processes share its key.
#[derive(Default)]
pub struct OwnerLinks(Vec<SmallVec<[Connection; 1]>>);

struct Connection {
    serial_number: u32,
    is_serving: bool,
    queues: [RequestQueue; Lane::ALL.len()],
}

/// The requests of one connection and lane, which the owner answers in order.
#[derive(Default)]
pub struct RequestQueue {
    requests: VecDeque<SentRequest>,
    size_bytes: usize,
    /// Since when an unanswered request is overdue.
    pub overdue_time: Option<Duration>,
    /// When a progress report or a part of a large message last arrived.
    pub progress_time: Option<Duration>,
    /// Whether the owner has reported progress since its last reply.
    pub is_evaluating: bool,
    /// The smoothed reply time, apart from the lanes' estimated costs.
    pub mean_reply_time: Option<Duration>,
}

#[derive(Clone, Copy)]
pub struct SentRequest {
    pub round: RoundId,
    /// The owner's index in the coordinator's routes.
    pub slot_index: u32,
    /// Distinguishes the request from others with this round and owner.
    pub dispatch_number: u32,
    pub size_bytes: u32,
    /// Whether the estimated cost explains a long evaluation.
    pub is_costly: bool,
    /// When the request was sent, plus its estimated cost.
    pub base_time: Duration,
}

impl OwnerLinks {
    pub fn set_serving(&mut self, id: ConnectionId, is_serving: bool) {
        if self.0.len() <= id.owner.index() {
            self.0.resize_with(id.owner.index() + 1, SmallVec::new);
        }
        let (connections, serial_number) = (&mut self.0[id.owner.index()], id.serial_number);
        match connections.binary_search_by_key(&serial_number, |other| other.serial_number) {
            Ok(index) => connections[index].is_serving = is_serving,
            Err(index) => {
                let queues = Default::default();
                connections.insert(index, Connection { serial_number, is_serving, queues });
            }
        }
    }

    /// Removes the connection, and returns its unanswered requests.
    pub fn remove_connection(&mut self, id: ConnectionId) -> Vec<(Lane, SentRequest)> {
        let Some(connections) = self.0.get_mut(id.owner.index()) else { return Vec::new() };
        let index = connections.iter().position(|other| other.serial_number == id.serial_number);
        let queues = index.map(|index| connections.remove(index).queues).unwrap_or_default();
        let queues = Lane::ALL.into_iter().zip(queues);
        queues
            .flat_map(|(lane, queue)| queue.requests.into_iter().map(move |sent| (lane, sent)))
            .collect()
    }

    pub fn find_serving_connection(&self, owner: OwnerId) -> Option<ConnectionId> {
        let connection = self.0.get(owner.index())?.iter().rfind(|other| other.is_serving)?;
        Some(ConnectionId { owner, serial_number: connection.serial_number })
    }

    pub fn get_queue(&mut self, id: ConnectionId, lane: Lane) -> Option<&mut RequestQueue> {
        let mut connections = self.0.get_mut(id.owner.index())?.iter_mut();
        let connection = connections.find(|other| other.serial_number == id.serial_number)?;
        Some(&mut connection.queues[lane.index()])
    }

    /// Returns the newest connection of `owner` that serves and is not stalled, with its queue.
    pub fn select_connection(
        &mut self,
        owner: OwnerId,
        lane: Lane,
        now: Duration,
    ) -> Result<(ConnectionId, &mut RequestQueue), MissingReason> {
        let mut reason = MissingReason::Offline;
        for connection in self.0.get_mut(owner.index()).into_iter().flatten().rev() {
            let Connection { serial_number, is_serving, queues } = connection;
            let queue = &mut queues[lane.index()];
            let is_full = queue.requests.len() >= MAX_UNANSWERED_REQUESTS
                || queue.size_bytes >= MAX_UNANSWERED_BYTES;
            if *is_serving && !is_full && queue.get_stall_time().is_none_or(|time| now < time) {
                return Ok((ConnectionId { owner, serial_number: *serial_number }, queue));
            } else if reason == MissingReason::Offline {
                reason = if *is_serving { MissingReason::Stalled } else { MissingReason::DataLost };
            }
        }
        Err(reason)
    }
}

impl RequestQueue {
    pub fn push_request(&mut self, request: SentRequest) {
        self.size_bytes += request.size_bytes as usize;
        self.requests.push_back(request);
    }

    /// Removes the request that a reply at `now` answers.
    pub fn pop_request(&mut self, now: Duration) -> Option<SentRequest> {
        let request = self.requests.pop_front()?;
        self.size_bytes -= request.size_bytes as usize;
        (self.overdue_time, self.is_evaluating) = (None, false);
        let sample = now.saturating_sub(request.base_time).min(MAX_REPLY_TIME_SAMPLE);
        let mean = self.mean_reply_time.map_or(sample, |mean| (mean * 7 + sample) / 8);
        self.mean_reply_time = Some(mean);
        Some(request)
    }

    /// Iterates over the unanswered requests, oldest first.
    pub fn list_requests(&self) -> impl Iterator<Item = &SentRequest> {
        self.requests.iter()
    }

    /// Returns when the owner is stalled unless it replies or reports progress, if it is overdue.
    pub fn get_stall_time(&self) -> Option<Duration> {
        let overdue_time = self.overdue_time?;
        let activity_time = overdue_time.max(self.progress_time.unwrap_or_default());
        Some((activity_time + STALL_TIMEOUT).min(overdue_time + EVALUATION_TIMEOUT))
    }
}

/// A token bucket for each owner, of the time for which clients await it beyond the estimated cost.
/// It outlives the owner's connections.
#[derive(Default)]
pub struct DelayBudgets(BTreeMap<OwnerId, DelayBudget>);

#[derive(Default)]
struct DelayBudget {
    /// The end of the charged time. Concurrent lanes are charged once.
    charged_until: Duration,
    /// When the bucket is full again.
    full_time: Duration,
}

impl DelayBudgets {
    /// Charges `owner` for the time until the next status, and returns whether it can pay.
    pub fn charge_delay(&mut self, owner: OwnerId, now: Duration) -> bool {
        let budget = self.0.entry(owner).or_default();
        let charged_until = now + HEARTBEAT_INTERVAL;
        let delay = charged_until.saturating_sub(budget.charged_until.max(now));
        let full_time = budget.full_time.max(now) + delay * DELAY_BUDGET_DIVISOR;
        if full_time <= now + MAX_DELAY_BURST * DELAY_BUDGET_DIVISOR {
            *budget = DelayBudget { charged_until, full_time };
        }
        now < budget.charged_until
    }
}
