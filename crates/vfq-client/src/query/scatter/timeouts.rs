//! When a [`Scatter`] hedges a request, and when it stops waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use super::target::Phase;
use super::{Request, RequestId, Scatter, Share};

/// Shortest time by which a request must exceed the median latency before it is hedged.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// Idle time of the whole link after which requests are hedged although no coordinator is ahead.
pub(super) const IDLE_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The same if several coordinators all owe their first results. The owners or the log are then
/// behind, and a hedge would double their load.
pub(super) const CONGESTED_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// A hedge asks for the results that have arrived only if they still lack log proofs this much later.
pub(super) const LOG_PROOF_TIMEOUT: Duration = Duration::from_secs(1);
/// The age at which any request is hedged, even if its proofs keep arriving one by one.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(10);
/// The least time without progress after which a silent coordinator is given up, if coverage is met.
const MIN_COORDINATOR_TIMEOUT: Duration = Duration::from_millis(300);
/// The greatest such time.
const MAX_COORDINATOR_TIMEOUT: Duration = Duration::from_secs(1);
/// Time without progress after which the fetch ends although coverage is not met, or an owner is
/// still evaluating.
pub(super) const COVERAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The grace period is at least the median latency divided by this.
const GRACE_DIVISOR: u32 = 4;
/// A wait is at least this multiplied by the fraction of targets that it may recover: 15 ms for one
/// owner in 4,000, and 1.5 s for one in 40.
const WAIT_PER_FRACTION: Duration = Duration::from_secs(60);
/// However many owners are late, they get at most this long to deliver the next proof, unless one
/// of them alone would get more. Owners that are all silent for longer share an outage.
const MAX_SHARED_LATE_WAIT: Duration = Duration::from_millis(500);
/// A request whose coordinator's bytes are arriving is awaited for this long after the last ones,
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);
/// at most for as long as its contributions take at 1 Mbit/s,
const TRANSFER_BYTE_TIME: Duration = Duration::from_micros(8);
/// and at most until this age of the fetch, at which a hedge can still be fresh.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(8);
/// How long nothing is sent after a coordinator reports overload. Overloaded coordinators refuse
/// the same queries, so the other refusals arrive meanwhile and the retries are never sent.
pub(super) const REFUSAL_PAUSE: Duration = Duration::from_millis(25);

/// What the caller does after sending the new requests.
#[derive(Debug, PartialEq, Eq)]
pub(in crate::query) enum Step {
    /// Wait for a reply, at most until this time.
    WaitUntil(Duration),
    /// Finish if the refusals so far rule out coverage. Otherwise poll again.
    CheckRefusals,
    Finish,
}

/// The recent latency of each coordinator for one scan.
pub(super) struct Latencies {
    coordinator_count: usize,
    by_coordinator: BTreeMap<u16, Duration>,
    /// The lower median, which no single coordinator can raise. Known once half have a sample.
    pub median: Option<Duration>,
}

impl Latencies {
    pub fn new(coordinator_count: usize) -> Self {
        Self { coordinator_count, by_coordinator: BTreeMap::new(), median: None }
    }

    /// A coordinator's latency rises at once and falls gradually.
    pub fn add_sample(&mut self, coordinator: u16, sample: Duration) {
        let latency = self.by_coordinator.entry(coordinator).or_default();
        *latency = sample.max(*latency * 15 / 16);
        let mut sorted: Vec<_> = self.by_coordinator.values().copied().collect();
        sorted.sort_unstable();
        self.median = sorted.get((self.coordinator_count - 1) / 2).copied();
    }
}

impl Scatter<'_> {
    /// Hedges the requests that are overdue, and decides whether to keep waiting. `is_coverage_met`
    /// is called only when a timeout has passed.
    pub fn poll(&mut self, now: Duration, is_coverage_met: impl FnOnce() -> bool) -> Step {
        if self.phase_counts[..Phase::Resolved as usize] == [0; 3] {
            return Step::Finish;
        }
        if self.paused_until.take_if(|time| *time <= now).is_some() {
            return Step::CheckRefusals;
        } else if let Some(time) = self.paused_until {
            return Step::WaitUntil(time);
        }
        let next_hedge_time = self.hedge_overdue_requests(now);
        if !self.retries.is_empty() {
            self.last_progress = now;
        }
        if let Some(time) = next_hedge_time {
            return Step::WaitUntil(time);
        } else if self.count_planned() > 0 {
            return Step::WaitUntil(now + IDLE_HEDGE_DELAY);
        }
        let pending = self.requests.iter().filter(|request| request.pending_count > 0);
        let transfer_end = pending.map(|request| request.transfer_end).max().unwrap_or_default();
        let covered_deadline = self.compute_covered_deadline().max(transfer_end);
        let uncovered_deadline = self.last_progress + COVERAGE_TIMEOUT;
        if now < covered_deadline {
            Step::WaitUntil(covered_deadline)
        } else if now < uncovered_deadline && (self.is_evaluation_pending() || !is_coverage_met()) {
            Step::WaitUntil(uncovered_deadline)
        } else {
            Step::Finish
        }
    }

    /// Records that the session is receiving proofs. The replies to this fetch may be queued behind
    /// them, and a hedge would only lengthen that queue.
    pub fn record_link_activity(&mut self, now: Duration) {
        self.last_link_activity = now;
    }

    /// Postpones the timeouts of the requests whose replies may be arriving. `get_transfer_time`
    /// returns when a coordinator last sent bytes of a slow frame. They are not verified, so they
    /// count for at most `max_contribution_bytes` for each owner of a request.
    pub fn record_transfers(
        &mut self,
        max_contribution_bytes: usize,
        get_transfer_time: impl Fn(u16) -> Option<Duration>,
    ) {
        for request in self.requests.iter_mut().filter(|request| request.pending_count > 0) {
            let time = get_transfer_time(request.share.coordinator);
            let Some(time) = time.filter(|&time| time > request.sent_at) else { continue };
            let max_bytes = request.share.owners.len().saturating_mul(max_contribution_bytes);
            let max_time = TRANSFER_BYTE_TIME * u32::try_from(max_bytes).unwrap_or(u32::MAX);
            request.transfer_end =
                (time + TRANSFER_TIMEOUT).min(request.sent_at + max_time).min(MAX_TRANSFER_TIME);
        }
    }

    /// Returns when the fetch ends if coverage is met. It waits longer if it was slow for everyone,
    /// or if giving up would cost a noticeable part of the answer.
    ///
    /// Each late owner has its own grace period, which runs while the other proofs arrive. A silent
    /// coordinator's timeout starts after them, since its replies may be queued behind them.
    fn compute_covered_deadline(&self) -> Duration {
        let target_count: usize = self.phase_counts.iter().sum();
        let scale_wait = |phase: Phase| {
            WAIT_PER_FRACTION * self.phase_counts[phase as usize] as u32 / target_count as u32
        };
        let latency = self.latencies.iter().filter_map(|scan| scan.median).max();
        let latency = latency.unwrap_or_default().min(MAX_COORDINATOR_TIMEOUT);
        let grace_period = self.grace_period.max(latency / GRACE_DIVISOR);
        let max_late_wait =
            (WAIT_PER_FRACTION / target_count as u32).clamp(MAX_SHARED_LATE_WAIT, COVERAGE_TIMEOUT);
        let late_wait = scale_wait(Phase::Late).min(max_late_wait);
        if self.count_pending() == 0 {
            let newest_report = self.late_reports.iter().rfind(|(_, scan_index, owner)| {
                self.targets[*scan_index][owner.index()].get_phase() == Phase::Late
            });
            let grace_end = newest_report.map_or(Duration::ZERO, |report| report.0 + grace_period);
            return grace_end.max(self.last_late_event + late_wait);
        }
        let coordinator_timeout = (scale_wait(Phase::Pending).max(latency))
            .clamp(MIN_COORDINATOR_TIMEOUT, MAX_COORDINATOR_TIMEOUT);
        self.last_progress + coordinator_timeout.max(grace_period).max(late_wait)
    }

    /// Returns when the next request that has an alternative becomes overdue.
    fn hedge_overdue_requests(&mut self, now: Duration) -> Option<Duration> {
        let mut next_time: Option<Duration> = None;
        let mut in_flight = std::mem::take(&mut self.in_flight);
        in_flight.retain(|&id| {
            let request = &self.requests[id.index()];
            let (mut hedge_time, is_retry) = (self.compute_hedge_time(request), request.is_retry);
            if request.pending_count == 0 {
                return false;
            } else if hedge_time <= now {
                if !self.hedge_request(id, now) {
                    return false;
                }
                hedge_time = now + LOG_PROOF_TIMEOUT;
            }
            if !is_retry {
                next_time = Some(next_time.map_or(hedge_time, |time| time.min(hedge_time)));
            }
            true
        });
        self.in_flight = in_flight;
        next_time
    }

    /// The median coordinator is the reference, so a slow link or a large answer causes no hedge.
    fn compute_hedge_time(&self, request: &Request) -> Duration {
        if let Some(time) = request.hedge_time {
            return time + LOG_PROOF_TIMEOUT;
        }
        let median = self.latencies[request.share.scan_index].median;
        let idle_delay =
            if self.is_congested(request) { CONGESTED_HEDGE_DELAY } else { IDLE_HEDGE_DELAY };
        let delay = median.map_or(MAX_HEDGE_DELAY, |median| median + median.max(MIN_HEDGE_DELAY));
        let idle_since = self.last_progress.max(self.last_link_activity);
        let time = (request.sent_at + delay.min(MAX_HEDGE_DELAY)).min(idle_since + idle_delay);
        time.max(request.transfer_end)
    }

    /// Returns whether the scan of `request` has other coordinators, and none of them is ahead.
    fn is_congested(&self, request: &Request) -> bool {
        let Share { scan_index, coordinator, .. } = request.share;
        let mut others = self.requests.iter().filter(|other| {
            !other.is_retry
                && other.share.scan_index == scan_index
                && other.share.coordinator != coordinator
        });
        others.clone().next().is_some()
            && others.all(|other| !other.is_served && other.pending_count > 0)
    }

    /// Asks the other coordinators for what request `id` owes. The first call omits the results
    /// that have arrived, and returns whether there are any.
    fn hedge_request(&mut self, id: RequestId, now: Duration) -> bool {
        let is_first = self.requests[id.index()].hedge_time.replace(now).is_none();
        let (scan_index, mut has_omitted) = (self.get_request(id).scan_index, false);
        for index in 0..self.get_request(id).owners.len() {
            let owner = self.get_request(id).owners[index];
            match self.find_awaited_target(id, owner) {
                Some(target) if is_first && target.is_delivered => has_omitted = true,
                Some(_) => self.queue_second_attempt(scan_index, owner),
                None => {}
            }
        }
        has_omitted
    }
}
