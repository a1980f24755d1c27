//! Owners' connections, and the requests that each has not answered.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use vfq_core::ids::OwnerId;
use vfq_core::round::{Lane, LaneId, RoundId};
use vfq_protocol::limits::REPLY_PART_BYTES;
use vfq_protocol::proofs::MissingReason;

use super::timing::{
    COST_TOLERANCE, EVALUATION_TIMEOUT, MAX_REPLY_TIME_SAMPLE, MAX_UNANSWERED_BYTES,
    MAX_UNANSWERED_REQUESTS, PRIMARY_MARGIN, REPLY_BYTE_TIME, REPLY_PROGRESS_TIME, RETRY_MARGIN,
    STALL_TIMEOUT, UPLOAD_TIMEOUT,
};
use super::upload::Upload;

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
    /// When it last had an outcome or progress in any lane.
    activity_time: Duration,
    queues: [RequestQueue; Lane::ALL.len()],
}

/// The requests of one connection and lane, which the owner answers in order.
#[derive(Default)]
pub struct RequestQueue {
    requests: VecDeque<SentRequest>,
    size_bytes: usize,
    /// Since when an unanswered request is overdue.
    pub overdue_time: Option<Duration>,
    /// Whether that request is of the other lane. This holds only while the connection is silent.
    is_overdue_elsewhere: bool,
    /// When the owner last made progress on the unanswered requests: a report, a part of a large
    /// message, or a reply while the next one was due.
    pub progress_time: Option<Duration>,
    /// When that progress ends, if it was a reply.
    pub progress_end: Option<Duration>,
    /// Until when the answered requests explain a delay.
    work_end: WorkEnd,
    /// Until when the parts of a large reply do.
    pub transfer_end: Duration,
    /// The bytes of the next reply that have arrived in whole parts.
    pub received_bytes: usize,
    /// When the part after those is due at the minimum rate.
    part_due_time: Duration,
    /// Whether the last timed part was late. The first part of a reply is not timed.
    is_below_min_rate: bool,
    /// The next reply, once its first part has arrived.
    pub upload: Option<Box<Upload>>,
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
    /// The size that no honest reply exceeds.
    pub max_reply_bytes: usize,
    pub send_time: Duration,
    /// The estimated time to evaluate the lane.
    pub evaluation_time: Duration,
    /// When the request was sent, plus its estimated cost.
    pub base_time: Duration,
}

/// When an owner finishes some requests in order, if their evaluation takes the estimated time, and
/// if it takes [`COST_TOLERANCE`] times as long.
#[derive(Clone, Copy, Default)]
pub struct WorkEnd {
    pub estimated: Duration,
    pub tolerated: Duration,
}

impl WorkEnd {
    fn add_request(self, &SentRequest { send_time, evaluation_time, .. }: &SentRequest) -> Self {
        Self {
            estimated: self.estimated.max(send_time) + evaluation_time,
            tolerated: self.tolerated.max(send_time) + evaluation_time * COST_TOLERANCE,
        }
    }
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
                let (activity_time, queues) = Default::default();
                let connection = Connection { serial_number, is_serving, activity_time, queues };
                connections.insert(index, connection);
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
        Some(&mut self.find_connection(id)?.queues[lane.index()])
    }

    /// Records an outcome or progress of the connection in any lane. `wake_lane` is called for each
    /// request that is then no longer overdue.
    pub fn record_activity(
        &mut self,
        id: ConnectionId,
        now: Duration,
        mut wake_lane: impl FnMut(LaneId),
    ) {
        let Some(connection) = self.find_connection(id) else { return };
        connection.activity_time = now;
        for (lane, queue) in Lane::ALL.into_iter().zip(&mut connection.queues) {
            if std::mem::take(&mut queue.is_overdue_elsewhere) {
                queue.overdue_time = None;
                queue
                    .requests
                    .iter()
                    .for_each(|sent| wake_lane(LaneId { round: sent.round, lane }));
            }
        }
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
            connection.share_silence(lane, now);
            let Connection { serial_number, is_serving, queues, .. } = connection;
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

    fn find_connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        let mut connections = self.0.get_mut(id.owner.index())?.iter_mut();
        connections.find(|other| other.serial_number == id.serial_number)
    }
}

impl Connection {
    /// Makes `lane` overdue if the connection has been silent for [`RETRY_MARGIN`] since the other lane
    /// became so. Otherwise each kind of lane would wait for a stalled owner anew.
    fn share_silence(&mut self, lane: Lane, now: Duration) {
        let silent_queues = self.queues.iter().filter(|queue| queue.progress_time.is_none());
        let overdue_time = (silent_queues.filter_map(|queue| queue.overdue_time))
            .find(|&time| self.activity_time < time && time + RETRY_MARGIN <= now);
        let queue = &mut self.queues[lane.index()];
        if overdue_time.is_some() && queue.overdue_time.is_none() && queue.progress_time.is_none() {
            (queue.overdue_time, queue.is_overdue_elsewhere) = (overdue_time, true);
        }
    }
}

impl RequestQueue {
    pub fn push_request(&mut self, request: SentRequest) {
        self.size_bytes += request.size_bytes as usize;
        self.requests.push_back(request);
    }

    /// Removes the request that a reply of `size_bytes` at `now` answers.
    pub fn pop_request(&mut self, size_bytes: usize, now: Duration) -> Option<SentRequest> {
        let request = self.requests.pop_front()?;
        self.size_bytes -= request.size_bytes as usize;
        let WorkEnd { estimated, tolerated } = self.work_end.add_request(&request);
        let transfer_time = REPLY_BYTE_TIME * size_bytes.min(request.max_reply_bytes) as u32;
        let [estimated, tolerated] = [estimated, tolerated].map(|end| now.min(end + transfer_time));
        self.work_end = WorkEnd { estimated, tolerated };
        (self.overdue_time, self.received_bytes, self.upload) = (None, 0, None);
        // A punctual owner that is then paused must cost clients only the grace period.
        let reply_time = self.mean_reply_time.unwrap_or_default() + PRIMARY_MARGIN;
        let is_next_due =
            self.requests.front().is_some_and(|next| now >= next.send_time + reply_time);
        self.progress_time = is_next_due.then_some(now);
        self.progress_end = is_next_due.then_some(now + REPLY_PROGRESS_TIME);
        let sample = now.saturating_sub(request.base_time).min(MAX_REPLY_TIME_SAMPLE);
        let mean = self.mean_reply_time.map_or(sample, |mean| (mean * 7 + sample) / 8);
        self.mean_reply_time = Some(mean);
        Some(request)
    }

    /// Iterates over the unanswered requests, oldest first.
    pub fn list_requests(&self) -> impl Iterator<Item = &SentRequest> {
        self.requests.iter()
    }

    /// Records that `total_bytes` of the next reply have arrived, and returns how many of them are
    /// new, and in whole parts within the size of an honest reply. Fewer would explain less time than
    /// a status lasts.
    pub fn count_new_bytes(&mut self, total_bytes: usize) -> usize {
        let max_bytes = self.requests.front().map_or(0, |request| request.max_reply_bytes);
        let part_count = total_bytes.min(max_bytes) / REPLY_PART_BYTES;
        let new_bytes = (part_count * REPLY_PART_BYTES).saturating_sub(self.received_bytes);
        self.received_bytes += new_bytes;
        new_bytes
    }

    /// Records that the first part of a reply of `size_bytes` has arrived.
    pub fn start_upload(&mut self, size_bytes: usize) {
        let deadline = self.requests.front().map(|request| request.send_time + UPLOAD_TIMEOUT);
        self.upload = deadline.map(|deadline| Upload::new(size_bytes, deadline).into());
    }

    /// Returns whether the reply for `round` is timely, if it is arriving and that can be predicted.
    pub fn predict_upload(&self, round: RoundId) -> Option<bool> {
        self.upload.as_ref()?.is_timely.filter(|_| self.requests[0].round == round)
    }

    /// Lets the `size_bytes` from [`Self::count_new_bytes`] explain the time that they take at the
    /// minimum rate, unless the reply is behind that rate. A fast transfer saves at most
    /// [`STALL_TIMEOUT`] for later.
    pub fn credit_bytes(&mut self, size_bytes: usize, now: Duration) {
        let timed_bytes = self.received_bytes - REPLY_PART_BYTES;
        let is_first = size_bytes == self.received_bytes;
        let start = if is_first { self.part_due_time.max(now) } else { self.part_due_time };
        let end = start + REPLY_BYTE_TIME * size_bytes as u32;
        self.part_due_time = end.min(now + STALL_TIMEOUT);
        if timed_bytes > 0 {
            self.is_below_min_rate = end < now + REPLY_BYTE_TIME * REPLY_PART_BYTES as u32;
        }
        if !self.is_below_min_rate {
            self.transfer_end = self.part_due_time;
        }
    }

    /// Returns until when the owner's queued work explains the delay of the oldest request.
    pub fn get_first_end(&self) -> WorkEnd {
        self.add_requests(1)
    }

    /// The same for its request in `round`, or for a further request if there is none.
    pub fn compute_work_end(&self, round: RoundId) -> WorkEnd {
        let index = self.requests.iter().position(|request| request.round == round);
        self.add_requests(index.map_or(usize::MAX, |index| index + 1))
    }

    /// Returns when the owner is stalled unless it replies or makes progress, if it is overdue.
    pub fn get_stall_time(&self) -> Option<Duration> {
        let overdue_time = self.overdue_time?;
        let activity_time = overdue_time.max(self.progress_time.unwrap_or_default());
        let limit = (overdue_time + EVALUATION_TIMEOUT).max(self.transfer_end);
        Some((activity_time + STALL_TIMEOUT).min(limit))
    }

    fn add_requests(&self, request_count: usize) -> WorkEnd {
        self.requests.iter().take(request_count).fold(self.work_end, WorkEnd::add_request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_in_one_lane_applies_to_the_other_until_any_activity() {
        let (mut links, owner, to_time) =
            (OwnerLinks::default(), OwnerId(0), Duration::from_millis);
        let id = ConnectionId { owner, serial_number: 1 };
        links.set_serving(id, true);
        links.get_queue(id, Lane::Fast).unwrap().overdue_time = Some(to_time(70));
        let select_slow_lane = |links: &mut OwnerLinks, time_ms| {
            let selected = links.select_connection(owner, Lane::Slow, to_time(time_ms));
            selected.map(|(_, queue)| queue.overdue_time)
        };
        assert_eq!(
            [169, 170, 1_570].map(|time_ms| select_slow_lane(&mut links, time_ms)),
            [Ok(None), Ok(Some(to_time(70))), Err(MissingReason::Stalled)]
        );
        links.record_activity(id, to_time(1_600), drop);
        assert_eq!(select_slow_lane(&mut links, 1_700), Ok(None));
    }
}
