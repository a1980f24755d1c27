//! Decides whether clients await an owner with an overdue request. `docs/protocol.md`, "Late
//! owners", gives the rules.

use std::time::Duration;

use vfq_core::ids::OwnerId;
use vfq_core::round::{Lane, LaneId};
use vfq_protocol::limits::LANE_TIMEOUT;
use vfq_protocol::proofs::MissingReason;

use super::links::RequestQueue;
use super::timing::{
    DELAY_BUDGET_DIVISOR, HEARTBEAT_INTERVAL, MAX_DELAY_BURST, MAX_UNLOGGED_BYTES,
    MIN_STATUS_INTERVAL,
};

/// An [`OwnerDelay`](vfq_protocol::rounds::OwnerDelay) that does not depend on the time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    Missing(MissingReason),
    OverdueSince(Duration),
    Evaluating { is_costly: bool },
    Backlogged,
    Uploading { is_timely: bool },
}

/// What each owner may still delay, indexed by owner. It outlives the owners' connections.
#[derive(Default)]
pub struct DelayBudgets(Vec<OwnerBudgets>);

#[derive(Default)]
struct OwnerBudgets {
    /// Pays for the time that nothing explains.
    unexplained: TimeBucket,
    lanes: [UnloggedWork; Lane::ALL.len()],
}

/// What has been credited to an owner since its last logged result in a lane.
#[derive(Default)]
struct UnloggedWork {
    /// Pays for the time that only the tolerance, or the delay of other owners, explains.
    tolerated: TimeBucket,
    received_bytes: usize,
}

/// A token bucket of [`MAX_DELAY_BURST`].
#[derive(Default)]
struct TimeBucket {
    /// The end of the charged time. Concurrent lanes are charged once.
    charged_until: Duration,
    /// When the bucket is full again.
    full_time: Duration,
}

impl DelayBudgets {
    /// Returns the delay of a request for `lane` in `queue`, unless that is not overdue, and the time
    /// from which its explanation no longer holds. With `is_congested`, many owners are late.
    pub fn assess_delay(
        &mut self,
        owner: OwnerId,
        queue: &RequestQueue,
        lane: LaneId,
        is_congested: bool,
        now: Duration,
    ) -> Option<(Delay, Option<Duration>)> {
        let overdue_time = queue.overdue_time?;
        let progress_end = queue.progress_end.filter(|_| !is_congested);
        let next_change = progress_end.filter(|&end| now < end);
        let has_progress = queue.progress_time.is_some() && next_change == progress_end;
        // A shorter explanation would delay clients until the next status, and so beyond its end.
        let time = now + MIN_STATUS_INTERVAL;
        if let Some(end) = self.explain_delay(owner, (queue, has_progress), lane, time, now) {
            let end = end.min(next_change.unwrap_or(end));
            let upload =
                queue.predict_upload(lane.round).map(|is_timely| Delay::Uploading { is_timely });
            return Some((upload.unwrap_or(Delay::Evaluating { is_costly: true }), Some(end)));
        }
        let OwnerBudgets { unexplained, lanes } = self.get_budgets(owner);
        if has_progress
            && ((is_congested && lanes[lane.lane.index()].tolerated.charge_time(now))
                || unexplained.charge_time(now))
        {
            return Some((Delay::Evaluating { is_costly: false }, next_change));
        }
        let silence_time = progress_end.filter(|_| !has_progress).unwrap_or_default();
        let time = overdue_time.max(queue.get_first_end().estimated).max(silence_time);
        Some((Delay::OverdueSince(time.min(now)), None))
    }

    /// Returns whether the work in `queue` explains that its oldest request reaches the owner's timeout.
    pub fn is_backlogged(
        &mut self,
        owner: OwnerId,
        queue: &RequestQueue,
        lane: Lane,
        now: Duration,
    ) -> bool {
        queue.list_requests().next().is_some_and(|request| {
            let (lane, timeout_time) =
                (LaneId { round: request.round, lane }, request.send_time + LANE_TIMEOUT);
            let has_progress = queue.progress_time.is_some();
            self.explain_delay(owner, (queue, has_progress), lane, timeout_time, now).is_some()
        })
    }

    /// Returns whether `size_bytes` more of a reply in `lane` may explain a delay.
    pub fn charge_bytes(&mut self, owner: OwnerId, lane: Lane, size_bytes: usize) -> bool {
        let received_bytes = &mut self.get_budgets(owner).lanes[lane.index()].received_bytes;
        *received_bytes = received_bytes.saturating_add(size_bytes);
        *received_bytes <= MAX_UNLOGGED_BYTES
    }

    /// Returns the charge for the time after `now`, at which `owner` has answered an overdue request.
    pub fn refund_time(&mut self, owner: OwnerId, now: Duration) {
        let bucket = &mut self.get_budgets(owner).unexplained;
        let unused_time = bucket.charged_until.saturating_sub(now);
        bucket.charged_until -= unused_time;
        bucket.full_time = bucket.full_time.saturating_sub(unused_time * DELAY_BUDGET_DIVISOR);
    }

    /// Records that a logged entry of any coordinator has a result of `owner` in `lane`.
    pub fn record_result(&mut self, owner: OwnerId, lane: Lane) {
        self.get_budgets(owner).lanes[lane.index()] = UnloggedWork::default();
    }

    /// Returns until when the work in `queue` explains the delay of `lane`, if that is after `time`.
    fn explain_delay(
        &mut self,
        owner: OwnerId,
        (queue, has_progress): (&RequestQueue, bool),
        lane: LaneId,
        time: Duration,
        now: Duration,
    ) -> Option<Duration> {
        if !has_progress {
            // Later requests excuse no owner that is silent beyond the estimate of the oldest.
            return Some(queue.get_first_end().estimated).filter(|&end| time < end);
        }
        let end = queue.compute_work_end(lane.round);
        let certain_end = end.estimated.max(queue.transfer_end);
        if time < certain_end {
            return Some(certain_end);
        }
        let bucket = &mut self.get_budgets(owner).lanes[lane.lane.index()].tolerated;
        (time < end.tolerated && bucket.charge_time(now)).then_some(end.tolerated)
    }

    fn get_budgets(&mut self, owner: OwnerId) -> &mut OwnerBudgets {
        if self.0.len() <= owner.index() {
            self.0.resize_with(owner.index() + 1, OwnerBudgets::default);
        }
        &mut self.0[owner.index()]
    }
}

impl TimeBucket {
    /// Charges the time until the next status, and returns whether the time at `now` is paid.
    fn charge_time(&mut self, now: Duration) -> bool {
        let charged_until = now + HEARTBEAT_INTERVAL;
        let delay = charged_until.saturating_sub(self.charged_until.max(now));
        let full_time = self.full_time.max(now) + delay * DELAY_BUDGET_DIVISOR;
        if full_time <= now + MAX_DELAY_BURST * DELAY_BUDGET_DIVISOR {
            *self = Self { charged_until, full_time };
        }
        now < self.charged_until
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::round::RoundId;

    use super::super::links::SentRequest;
    use super::*;

    /// A cheap lane behind a costly one makes the queue overdue before the costly one's estimate ends.
    #[test]
    fn owner_is_never_overdue_since_a_future_time() {
        let (mut queue, round) = (RequestQueue::default(), RoundId(0));
        let (evaluation_time, lane) =
            (Duration::from_millis(500), LaneId { round, lane: Lane::Fast });
        queue.push_request(SentRequest {
            round,
            slot_index: 0,
            dispatch_number: 0,
            size_bytes: 0,
            max_reply_bytes: 0,
            send_time: Duration::ZERO,
            evaluation_time,
            base_time: evaluation_time,
        });
        queue.overdue_time = Some(Duration::from_millis(100));
        let now = evaluation_time - Duration::from_millis(5);
        let delay = DelayBudgets::default().assess_delay(OwnerId(0), &queue, lane, false, now);
        assert!(delay == Some((Delay::OverdueSince(now), None)));
    }
}
