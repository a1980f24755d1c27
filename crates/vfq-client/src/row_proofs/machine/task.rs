//! One owner's proof of one list of scans, and the rule that says who has failed.
//!
//! An owner has failed only if a coordinator says so. Silence and lost connections may be faults of
//! the analyst's own link, and a queue is overload.

use std::ops::ControlFlow::{self, Break, Continue};
use std::time::{Duration, Instant};

use vfq_core::assignment::MIN_COORDINATORS_PER_OWNER;
use vfq_protocol::proofs::MissingReason::{self, Offline};
use vfq_protocol::row_proofs::{HEARTBEAT_INTERVAL, Priority, RowProofOutcome};

use super::timers::*;

/// The reason that a task ends without a proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TaskFailure {
    /// The owner has failed, according to its coordinators.
    Owner(MissingReason),
    /// The owner has declined the task, because its earlier ones would make it late.
    Backlogged,
    /// The owner has kept the task for too long, and no coordinator blames it.
    Overloaded,
    /// No coordinator replies.
    Unreachable,
}

pub(super) struct Task {
    /// One for each distinct coordinator of the owner, in the order of asking.
    pub relays: Vec<Relay>,
    timeout: Duration,
    is_awaited: bool,
    /// Whether the owner has gone offline once after it had accepted the task.
    was_dropped: bool,
    pub timer: Option<(Instant, ProofTimer)>,
}

/// The task's state at one coordinator.
pub(super) struct Relay {
    pub coordinator: usize,
    pub attempt: Attempt,
    /// When the coordinator last reported on the task, or was first asked.
    last_reply_time: Instant,
    /// Until this time, a report that the owner is offline only causes a retry.
    reconnect_end: Instant,
    /// Whether the last reply has reported a backlog.
    has_backlog: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Attempt {
    Unused,
    SendAt(Instant),
    Sent {
        request_id: usize,
        is_accepted: bool,
    },
    Verifying,
    /// A failure that is not confirmed may lie in the coordinator's own links.
    Failed {
        reason: MissingReason,
        is_confirmed: bool,
    },
}

impl TaskFailure {
    /// Returns whether the owner has refused the scans themselves.
    pub fn is_refusal(self) -> bool {
        use MissingReason::{Declined, InvalidScan, RateLimit, TooLarge};
        matches!(self, Self::Owner(Declined | InvalidScan | RateLimit | TooLarge))
    }

    /// Returns whether the request may not have reached the owner, or the owner may have crashed.
    pub fn is_disconnection(self) -> bool {
        matches!(self, Self::Unreachable | Self::Owner(Offline))
    }
}

impl Task {
    pub fn new(now: Instant, mut route: Vec<usize>, cost: Duration, priority: Priority) -> Self {
        route.dedup();
        let relays = route.into_iter().enumerate().map(|(rank, coordinator)| Relay {
            coordinator,
            attempt: if rank == 0 { Attempt::SendAt(now) } else { Attempt::Unused },
            last_reply_time: now,
            reconnect_end: now,
            has_backlog: false,
        });
        Self {
            relays: relays.collect(),
            timeout: BASE_PROOF_TIMEOUT + cost * COST_TOLERANCE,
            is_awaited: priority != Priority::Background,
            was_dropped: false,
            timer: None,
        }
    }

    /// Returns the index of the relay from which the request with `id` awaits a reply.
    pub fn find_rank(&self, id: usize) -> Option<usize> {
        self.relays.iter().position(|relay| relay.get_request_id() == Some(id))
    }

    /// Returns whether two coordinators have given up, although the third was asked and has not.
    pub fn is_outvoted(&self) -> bool {
        let used = self.relays.iter().filter(|relay| relay.attempt != Attempt::Unused);
        let failed = used.clone().filter(|relay| matches!(relay.attempt, Attempt::Failed { .. }));
        (failed.count(), used.count()) == (2, 3)
    }

    pub fn lacks_proof(&self) -> bool {
        self.relays.iter().all(|relay| relay.attempt != Attempt::Verifying)
    }

    pub fn record_outcome(&mut self, now: Instant, rank: usize, outcome: &RowProofOutcome) {
        use RowProofOutcome::{Accepted, Backlogged, Missing, Proof, Unconfirmed};
        let Attempt::Sent { request_id, is_accepted } = self.relays[rank].attempt else { return };
        let is_offline = matches!(outcome, Missing(Offline) | Unconfirmed(Offline));
        if is_offline && is_accepted && !std::mem::replace(&mut self.was_dropped, true) {
            for relay in &mut self.relays {
                relay.reconnect_end = relay.reconnect_end.max(now + RESUBSCRIBE_TIMEOUT);
            }
        }
        let relay = &mut self.relays[rank];
        relay.attempt = match *outcome {
            Accepted => Attempt::Sent { request_id, is_accepted: true },
            Proof(..) => Attempt::Verifying,
            Missing(reason) | Unconfirmed(reason) if !is_offline || relay.reconnect_end <= now => {
                Attempt::Failed { reason, is_confirmed: matches!(outcome, Missing(_)) }
            }
            _ => Attempt::SendAt(now + RETRY_DELAY),
        };
        (relay.has_backlog, relay.last_reply_time) = (matches!(outcome, Backlogged), now);
    }

    /// Records that the request to the coordinator with `rank` has ended without an outcome.
    pub fn record_error(&mut self, now: Instant, rank: usize, is_disconnected: bool) {
        let relay = &mut self.relays[rank];
        (relay.attempt, relay.has_backlog) = (Attempt::SendAt(now + RETRY_DELAY), false);
        if is_disconnected {
            relay.reconnect_end = now + RECONNECT_TIMEOUT;
        }
    }

    /// Applies the rules, and sets `timer` unless the task fails. Timeouts count from
    /// `progress_time`, since a reply may have been queued behind the proof that arrived then.
    pub fn advance(&mut self, now: Instant, progress_time: Instant) -> ControlFlow<TaskFailure> {
        self.timer = None;
        let is_confirmed =
            |relay: &&Relay| matches!(relay.attempt, Attempt::Failed { is_confirmed: true, .. });
        if self.relays.iter().filter(is_confirmed).count() >= MIN_COORDINATORS_PER_OWNER
            && self.lacks_proof()
            && let Some((_, reason)) = self.find_report(false)
        {
            return Break(TaskFailure::Owner(reason));
        }
        self.start_hedge(now, progress_time);
        self.start_third_relay(now, progress_time);
        let get_silence_end =
            |relay: &Relay| relay.last_reply_time.max(progress_time) + SILENCE_TIMEOUT;
        let used = || self.relays.iter().filter(|relay| relay.attempt != Attempt::Unused);
        // A backlog and a confirmed failure both count once every other coordinator is silent.
        let has_backlog = self.relays.iter().any(|relay| relay.has_backlog);
        let others = used().filter(|relay| !relay.has_backlog);
        let backlog_time = others.map(|relay| relay.last_reply_time + SILENCE_TIMEOUT).max();
        let open = used().filter(|relay| !matches!(relay.attempt, Attempt::Failed { .. }));
        let silence_end = open.map(get_silence_end).max();
        let report = self.find_report(silence_end.is_none());
        let is_reachable = used().any(|relay| now < get_silence_end(relay));

        if !self.lacks_proof() {
            return Continue(());
        } else if has_backlog
            && self.has_passed(now, backlog_time.unwrap_or(now), ProofTimer::Silence)
        {
            return Break(TaskFailure::Backlogged);
        }
        let deadline = progress_time + self.timeout;
        let Some((rank, reason)) = report else {
            if self.has_passed(now, deadline, ProofTimer::Deadline) {
                let queue_end = progress_time + self.timeout * QUEUE_TOLERANCE;
                let last_end = self.relays.iter().map(get_silence_end).max().unwrap_or(now);
                if !is_reachable {
                    return Break(TaskFailure::Unreachable);
                } else if !self.is_awaited || self.has_passed(now, queue_end, ProofTimer::Deadline)
                {
                    return Break(TaskFailure::Overloaded);
                }
                self.has_passed(now, last_end, ProofTimer::Silence);
            }
            return Continue(());
        };
        match silence_end {
            Some(end) if self.relays[rank].last_reply_time < end => {
                if self.has_passed(now, end, ProofTimer::Silence) {
                    // Only a new report shows that the analyst's link is not the cause of the silence.
                    self.relays[rank].attempt = Attempt::SendAt(now);
                    return self.advance(now, progress_time);
                }
                // The other coordinator may collude with the owner, and report progress forever.
                match end - SILENCE_TIMEOUT > deadline {
                    true => Break(TaskFailure::Owner(MissingReason::Stalled)),
                    false => Continue(()),
                }
            }
            _ => Break(TaskFailure::Owner(reason)),
        }
    }

    /// Returns whether `time` has come, and otherwise sets `timer` to it, unless that is earlier.
    pub fn has_passed(&mut self, now: Instant, time: Instant, timer: ProofTimer) -> bool {
        if now < time && self.timer.is_none_or(|(earliest, _)| time < earliest) {
            self.timer = Some((time, timer));
        }
        time <= now
    }

    /// Asks the second coordinator once the first is late, busy or has failed.
    fn start_hedge(&mut self, now: Instant, progress_time: Instant) {
        let [first, Relay { attempt: Attempt::Unused, .. }, ..] = &self.relays[..] else { return };
        let late_time = first.last_reply_time.max(progress_time) + HEDGE_DELAY;
        let time = match first.attempt {
            Attempt::Verifying => return,
            Attempt::Sent { is_accepted: true, .. } => late_time + HEARTBEAT_INTERVAL,
            Attempt::Sent { .. } => late_time,
            Attempt::SendAt(time) if time <= now => late_time,
            _ => now,
        };
        let time = time.min(progress_time + self.timeout / HEDGE_DIVISOR);
        if self.has_passed(now, time, ProofTimer::Hedge) {
            self.relays[1].start_attempt(now);
        }
    }

    /// Asks the third coordinator once the others have both failed or fallen silent, or one has and
    /// the other takes long or reports a backlog. It would only add load while both reply.
    fn start_third_relay(&mut self, now: Instant, progress_time: Instant) {
        let [first, second, Relay { attempt: Attempt::Unused, .. }] = &self.relays[..] else {
            return;
        };
        let get_failure_time = |relay: &Relay| match relay.attempt {
            Attempt::Failed { .. } => progress_time,
            _ => relay.last_reply_time.max(progress_time) + HEDGE_DELAY + HEARTBEAT_INTERVAL,
        };
        if second.attempt == Attempt::Unused || !self.lacks_proof() {
            return;
        }
        let long_time = match first.has_backlog || second.has_backlog {
            true => progress_time,
            false => progress_time + self.timeout / HEDGE_DIVISOR,
        };
        let [first, second] = [first, second].map(get_failure_time);
        if self.has_passed(
            now,
            long_time.clamp(first.min(second), first.max(second)),
            ProofTimer::Hedge,
        ) {
            self.relays[2].start_attempt(now);
        }
    }

    /// Returns the rank and the reason of a failure that counts, preferably not `Offline`.
    fn find_report(&self, have_all_failed: bool) -> Option<(usize, MissingReason)> {
        let reports = self.relays.iter().enumerate().filter_map(|(rank, relay)| {
            let Attempt::Failed { reason, is_confirmed } = relay.attempt else { return None };
            (is_confirmed || have_all_failed).then_some((rank, reason))
        });
        reports.min_by_key(|&(_, reason)| reason == Offline)
    }
}

impl Relay {
    pub fn start_attempt(&mut self, now: Instant) {
        (self.attempt, self.last_reply_time) = (Attempt::SendAt(now), now);
    }

    pub fn get_request_id(&self) -> Option<usize> {
        if let Attempt::Sent { request_id, .. } = self.attempt { Some(request_id) } else { None }
    }
}
