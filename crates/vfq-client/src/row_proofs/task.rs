//! The requests for one owner's row proof, and the rule that says who has failed.
//!
//! An owner has failed only if a coordinator says so. Silence and lost connections may be faults of
//! the analyst's own link, and a queue is overload.

use std::time::Duration;

use rand::Rng;
use tokio::time::Instant;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{HEARTBEAT_INTERVAL, Priority};

use crate::coordinators::Route;

/// The time without an acceptance after which an owner's other coordinator is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// After this time without a reply from one coordinator, the other's report decides alone.
const SILENCE_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(8);
/// The delay before a request is repeated after an overload or an outage.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The time that an owner has to reconnect after an outage of its coordinator.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that an owner has to subscribe again. It drops its tasks at all coordinators when one
/// of them is replaced.
const RESUBSCRIBE_TIMEOUT: Duration = Duration::from_secs(1);
/// An owner that has accepted a task may take this long, and [`COST_TOLERANCE`] times its cost.
const BASE_PROOF_TIMEOUT: Duration = Duration::from_secs(15);
const COST_TOLERANCE: u32 = 10;
/// The other coordinator is asked after this fraction of the timeout, in case the first only
/// pretends that the owner is working.
const HEDGE_DIVISOR: u32 = 4;
/// Coordinators end an awaited task if its owner makes no progress. So while neither has, the task is
/// probably in the owner's queue, and the timeout is this many times as long.
const QUEUE_TOLERANCE: u32 = 4;
/// One in this many refusals for a backlog leads to a challenge.
const BACKLOGS_PER_CHALLENGE: u32 = 100;

/// One owner's proof of one list of scans. A *rank* is an index into `route`.
pub(super) struct Task {
    pub route: Route,
    /// Whether the owner has lost the version, so that requests must include its signed root.
    pub needs_root: bool,
    /// One for each distinct coordinator of `route`.
    relays: Vec<Relay>,
    timeout: Duration,
    /// When the owner was first reported as offline after it had accepted the task.
    drop_time: Option<Instant>,
    /// When a reply last showed that the owner was connected.
    pub last_online_time: Option<Instant>,
}

/// The task's state at one coordinator.
#[derive(Clone)]
struct Relay {
    attempt: Attempt,
    /// When the coordinator last reported on the task, or was first asked.
    last_reply_time: Instant,
    last_disconnect_time: Option<Instant>,
    /// Whether the last reply has reported a backlog.
    has_backlog: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Attempt {
    Unused,
    SendAt(Instant),
    Sent {
        request_index: usize,
        is_accepted: bool,
    },
    Verifying,
    /// The coordinator has reported a failure of the owner, or has relayed an invalid proof.
    Failed(MissingReason),
    /// A failure that the coordinator's own links may have caused. It counts only beside another.
    Unconfirmed(MissingReason),
}

/// The reason that a task ends without a proof.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum TaskFailure {
    Owner(MissingReason),
    /// The owner has declined the task, because its earlier ones would make it late.
    Backlogged,
    Overloaded,
    Unreachable,
}

impl TaskFailure {
    /// Draws whether the owner's claim is challenged. A backlog excuses no claim, or a false one
    /// could block queries forever. But each challenge adds a whole proof to that backlog.
    pub fn is_challenged(self, rng: &mut impl Rng) -> bool {
        match self {
            Self::Backlogged => rng.random_ratio(1, BACKLOGS_PER_CHALLENGE),
            _ => !self.is_disconnection(),
        }
    }

    /// Returns whether the owner has refused the scans themselves.
    pub fn is_refusal(self) -> bool {
        use MissingReason::{Declined, InvalidScan, RateLimit, TooLarge};
        matches!(self, Self::Owner(Declined | InvalidScan | RateLimit | TooLarge))
    }

    /// Returns whether the request may not have reached the owner, or the owner may have crashed.
    pub fn is_disconnection(self) -> bool {
        matches!(self, Self::Unreachable | Self::Owner(MissingReason::Offline))
    }
}

impl Attempt {
    pub fn schedule_retry(now: Instant) -> Self {
        Self::SendAt(now + RETRY_DELAY)
    }

    fn get_failure(self) -> Option<MissingReason> {
        match self {
            Self::Failed(reason) | Self::Unconfirmed(reason) => Some(reason),
            _ => None,
        }
    }
}

impl Task {
    pub fn new(route: Route, proving_cost: Duration, now: Instant) -> Self {
        let relay = Relay {
            attempt: Attempt::Unused,
            last_reply_time: now,
            last_disconnect_time: None,
            has_backlog: false,
        };
        let mut relays = vec![relay; 1 + usize::from(route[0] != route[1])];
        relays[0].attempt = Attempt::SendAt(now);
        let timeout = BASE_PROOF_TIMEOUT + proving_cost * COST_TOLERANCE;
        Self { route, needs_root: false, relays, timeout, drop_time: None, last_online_time: None }
    }

    /// Returns the rank of the coordinator from which the request with `index` awaits a reply.
    pub fn find_attempt(&self, index: usize) -> Option<usize> {
        self.relays.iter().position(
            |relay| matches!(relay.attempt, Attempt::Sent { request_index, .. } if request_index == index),
        )
    }

    pub fn list_due_ranks(&self, now: Instant) -> impl Iterator<Item = usize> {
        (0..self.relays.len()).filter(
            move |&rank| matches!(self.relays[rank].attempt, Attempt::SendAt(time) if time <= now),
        )
    }

    pub fn set_attempt(&mut self, rank: usize, attempt: Attempt) {
        self.relays[rank].attempt = attempt;
    }

    /// Records a reply of the coordinator with `rank`, which leads to `attempt`.
    pub fn record_reply(&mut self, rank: usize, attempt: Attempt, has_backlog: bool, now: Instant) {
        let relay = &mut self.relays[rank];
        let is_offline = attempt.get_failure() == Some(MissingReason::Offline);
        if is_offline && matches!(relay.attempt, Attempt::Sent { is_accepted: true, .. }) {
            self.drop_time.get_or_insert(now);
        }
        if !is_offline && !matches!(attempt, Attempt::SendAt(_)) {
            self.last_online_time = Some(now);
        }
        let is_reconnecting = is_offline
            && (relay.last_disconnect_time.is_some_and(|time| now < time + RECONNECT_TIMEOUT)
                || self.drop_time.is_some_and(|time| now < time + RESUBSCRIBE_TIMEOUT));
        relay.attempt = if is_reconnecting { Attempt::schedule_retry(now) } else { attempt };
        relay.has_backlog = has_backlog;
        relay.last_reply_time = now;
    }

    /// Records that the request to the coordinator with `rank` has ended without an outcome.
    pub fn record_error(&mut self, rank: usize, is_disconnected: bool, now: Instant) {
        let relay = &mut self.relays[rank];
        (relay.attempt, relay.has_backlog) = (Attempt::schedule_retry(now), false);
        if is_disconnected {
            relay.last_disconnect_time = Some(now);
        }
        self.start_second_attempt(now);
    }

    /// The client has read no reply for `delay`, which must not count as silence.
    pub fn postpone_timeouts(&mut self, delay: Duration) {
        self.relays.iter_mut().for_each(|relay| relay.last_reply_time += delay);
    }

    /// Returns whether a coordinator reports a backlog, and the other offers no alternative.
    fn is_backlogged(&self, now: Instant) -> bool {
        let has_backlog = |relay: &Relay| relay.has_backlog;
        let is_silent = |relay: &Relay| {
            relay.attempt != Attempt::Verifying && relay.last_reply_time + SILENCE_TIMEOUT < now
        };
        self.relays.iter().any(has_backlog)
            && self.relays.iter().all(|relay| has_backlog(relay) || is_silent(relay))
    }

    /// Applies the timeouts after `waiting_time` without a proof. Returns `None` to wait on.
    pub fn poll(
        &mut self,
        now: Instant,
        waiting_time: Duration,
        priority: Priority,
    ) -> Option<TaskFailure> {
        // While valid proofs arrive, a reply may be queued behind them on the link.
        let measure_silence =
            |relay: &Relay, time: Instant| waiting_time.min(time - relay.last_reply_time);
        let first = &self.relays[0];
        let is_first_late = match first.attempt {
            Attempt::Verifying => false,
            Attempt::Failed(_) | Attempt::Unconfirmed(_) => true,
            Attempt::Sent { is_accepted: true, .. } => {
                measure_silence(first, now) > HEARTBEAT_INTERVAL + HEDGE_DELAY
            }
            _ => measure_silence(first, now) > HEDGE_DELAY,
        };
        if is_first_late || waiting_time > self.timeout / HEDGE_DIVISOR {
            self.start_second_attempt(now);
        }
        if self.is_backlogged(now) {
            return Some(TaskFailure::Backlogged);
        }
        if self.relays.iter().any(|relay| relay.attempt == Attempt::Verifying) {
            return None;
        }

        let is_silent = |relay: &Relay, time| measure_silence(relay, time) > SILENCE_TIMEOUT;
        let have_all_failed = self.relays.iter().all(|relay| relay.attempt.get_failure().is_some());
        let report = self.relays.iter().enumerate().filter_map(|(rank, relay)| {
            let is_confirmed = have_all_failed || matches!(relay.attempt, Attempt::Failed(_));
            let reason = relay.attempt.get_failure().filter(|_| is_confirmed)?;
            Some((rank, reason, relay.last_reply_time))
        });
        let report = report.min_by_key(|&(_, reason, _)| reason == MissingReason::Offline);
        if let Some((rank, reason, report_time)) = report {
            let other = &self.relays[self.relays.len() - 1 - rank];
            if have_all_failed || is_silent(other, report_time) {
                return Some(TaskFailure::Owner(reason));
            } else if is_silent(other, now) {
                // Only a new report shows that the analyst's link is not the cause of the silence.
                self.relays[rank].attempt = Attempt::SendAt(now);
                return None;
            }
            // The other coordinator may collude with the owner, and report progress forever.
            let is_overdue = waiting_time > self.timeout + measure_silence(other, now);
            return is_overdue.then_some(TaskFailure::Owner(MissingReason::Stalled));
        }
        let is_reachable = !self.relays.iter().all(|relay| is_silent(relay, now));
        let is_queued = is_reachable && priority != Priority::Background;
        let failure = if is_reachable { TaskFailure::Overloaded } else { TaskFailure::Unreachable };
        (waiting_time > self.timeout * if is_queued { QUEUE_TOLERANCE } else { 1 })
            .then_some(failure)
    }

    pub fn start_second_attempt(&mut self, now: Instant) {
        if let Some(second) =
            self.relays.get_mut(1).filter(|relay| relay.attempt == Attempt::Unused)
        {
            (second.attempt, second.last_reply_time) = (Attempt::SendAt(now), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use MissingReason::{Offline, Stalled};
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const ACCEPTED: Attempt = Attempt::Sent { request_index: 0, is_accepted: true };
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn backlog_is_challenged_rarely_and_a_withheld_proof_always() {
        let rng = &mut StdRng::seed_from_u64(1);
        let failures =
            [TaskFailure::Backlogged, TaskFailure::Overloaded, TaskFailure::Owner(Stalled)];
        let [backlogged, others @ ..] =
            failures.map(|failure| (0..10_000).filter(|_| failure.is_challenged(rng)).count());
        assert!((70..130).contains(&backlogged), "{backlogged}");
        assert_eq!(others, [10_000; 2]);
    }

    #[test]
    fn silence_counts_only_from_the_last_valid_proof() {
        let start = Instant::now();
        let mut task = Task::new([0, 1], Duration::ZERO, start);
        task.record_reply(0, ACCEPTED, false, start);
        let now = start + 10 * SILENCE_TIMEOUT;
        assert_eq!(task.poll(now, HEDGE_DELAY, Priority::Save), None);
        assert_eq!(task.list_due_ranks(now).count(), 0);
        assert_eq!(task.poll(now, SILENCE_TIMEOUT + HEDGE_DELAY, Priority::Save), None);
        assert!(task.list_due_ranks(now).eq([1]));
    }

    #[test]
    fn owner_that_drops_an_accepted_task_is_asked_again_for_one_second() {
        let (start, offline) = (Instant::now(), Attempt::Failed(Offline));
        let mut task = Task::new([0, 1], Duration::ZERO, start);
        for (now, expected) in [(start, None), (start + SECOND, Some(TaskFailure::Owner(Offline)))]
        {
            task.record_reply(0, ACCEPTED, false, now);
            (0..2).for_each(|rank| task.record_reply(rank, offline, false, now));
            assert_eq!(task.poll(now, now - start, Priority::DefaultRule), expected);
            assert_eq!(task.list_due_ranks(now + RETRY_DELAY).count() == 2, expected.is_none());
        }
    }

    /// Each coordinator gives one reply a second to an open request, until its end time.
    #[test]
    fn owner_fails_only_on_a_report_that_no_outage_of_the_link_follows() {
        let (offline, never) = (Attempt::Failed(Offline), u32::MAX);
        let unconfirmed = Attempt::Unconfirmed(Offline);
        for (replies, expected) in [
            ([(unconfirmed, never), (unconfirmed, never)], (1, TaskFailure::Owner(Offline))),
            ([(unconfirmed, never), (offline, never)], (1, TaskFailure::Owner(Offline))),
            ([(unconfirmed, never), (ACCEPTED, 0)], (16, TaskFailure::Unreachable)),
            ([(unconfirmed, never), (ACCEPTED, never)], (61, TaskFailure::Overloaded)),
            ([(offline, never), (offline, never)], (1, TaskFailure::Owner(Offline))),
            ([(offline, never), (ACCEPTED, 0)], (10, TaskFailure::Owner(Offline))),
            ([(offline, never), (ACCEPTED, never)], (16, TaskFailure::Owner(Stalled))),
            ([(offline, 3), (ACCEPTED, 3)], (16, TaskFailure::Unreachable)),
            ([(offline, 14), (ACCEPTED, 14)], (23, TaskFailure::Unreachable)),
            ([(ACCEPTED, 3), (ACCEPTED, 3)], (16, TaskFailure::Unreachable)),
            ([(ACCEPTED, never), (ACCEPTED, never)], (61, TaskFailure::Overloaded)),
        ] {
            let start = Instant::now();
            let mut task = Task::new([0, 1], Duration::ZERO, start);
            let actual = (0..100).find_map(|time_s| {
                let now = start + time_s * SECOND;
                for (rank, (reply, end_time_s)) in replies.into_iter().enumerate() {
                    let attempt = task.relays[rank].attempt;
                    let is_closed = attempt == Attempt::Unused || attempt.get_failure().is_some();
                    if time_s < end_time_s && !is_closed {
                        task.record_reply(rank, reply, false, now);
                    }
                }
                Some((time_s, task.poll(now, now - start, Priority::DefaultRule)?))
            });
            assert_eq!(actual, Some(expected), "{replies:?}");
        }
    }
}
