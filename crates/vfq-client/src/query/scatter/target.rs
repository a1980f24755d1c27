//! The state of one owner's contribution to one scan.

use vfq_verify::answer::ReportedReason;

use super::RequestId;

/// One owner's contribution to one scan. `attempts` follows the owner's route.
#[derive(Clone, Copy, Default)]
pub(super) struct Target {
    pub attempts: [Attempt; 2],
    /// Whether each coordinator has sent a late notice while it reached no owner.
    pub has_unconfirmed_notice: [bool; 2],
    /// Whether a result has arrived, which still lacks its log proof.
    pub is_delivered: bool,
}

/// The state of a contribution at one coordinator.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Attempt {
    #[default]
    Unused,
    /// Part of a share, which is requested as the session's window allows.
    PlannedQuery,
    /// Part of a retry, which does not wait for the window.
    Queued,
    Sent(RequestId),
    Late(RequestId),
    Failed(ReportedReason),
    /// A failure that the coordinator's own links may have caused.
    Unconfirmed(ReportedReason),
    Succeeded,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// The next attempt waits for the session's window.
    PlannedQuery,
    /// A coordinator has yet to say anything about the owner.
    Pending,
    /// Only the owner itself is awaited.
    Late,
    /// Verified, failed through every coordinator, or not part of the fetch.
    Resolved,
}

impl Target {
    pub fn is_verified(&self) -> bool {
        matches!(self.attempts, [Attempt::Succeeded, _] | [_, Attempt::Succeeded])
    }

    pub fn is_awaited_from(&self, id: RequestId) -> bool {
        let is_open = |attempt: &Attempt| matches!(attempt, Attempt::Sent(other) | Attempt::Late(other) if *other == id);
        !self.is_verified() && self.attempts.iter().any(is_open)
    }

    pub fn is_reported_late(&self) -> bool {
        self.attempts.iter().any(|attempt| matches!(attempt, Attempt::Late(_)))
    }

    /// Returns whether a coordinator that reaches no owner has made the report of an attempt.
    pub fn is_unconfirmed(&self) -> bool {
        let mut attempts = self.attempts.iter().zip(self.has_unconfirmed_notice);
        attempts.any(|(attempt, has_unconfirmed_notice)| match attempt {
            Attempt::Unconfirmed(_) => true,
            Attempt::Late(_) => has_unconfirmed_notice,
            _ => false,
        })
    }

    pub fn get_phase(&self) -> Phase {
        use Attempt::{Late, PlannedQuery, Queued, Sent, Succeeded};
        match self.attempts {
            [Succeeded, _] | [_, Succeeded] => Phase::Resolved,
            [Queued | Sent(_), _] | [_, Queued | Sent(_)] => Phase::Pending,
            [PlannedQuery, _] | [_, PlannedQuery] => Phase::PlannedQuery,
            [Late(_), _] | [_, Late(_)] => Phase::Late,
            _ => Phase::Resolved,
        }
    }

    /// Combines the attempts' outcomes. Returns `None` unless the contribution is missing.
    pub fn get_reason(&self) -> Option<ReportedReason> {
        if self.is_verified() {
            return None;
        }
        let reasons = self.attempts.iter().filter_map(|attempt| match attempt {
            Attempt::Unused | Attempt::Succeeded => None,
            Attempt::PlannedQuery | Attempt::Queued | Attempt::Sent(_) => {
                Some(ReportedReason::Timeout)
            }
            Attempt::Late(_) => Some(ReportedReason::Stalled),
            Attempt::Failed(reason) | Attempt::Unconfirmed(reason) => Some(*reason),
        });
        // An unconfirmed report says nothing about the owner unless the other coordinator makes one.
        let coordinator_failure =
            reasons.clone().find(|reason| reason.is_coordinator_failure() && self.is_unconfirmed());
        coordinator_failure.or_else(|| reasons.reduce(ReportedReason::combine))
    }
}
