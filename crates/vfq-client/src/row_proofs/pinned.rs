//! Missing row proofs at a pin, which delay an answer and exclude no owner.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;
use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::MissingReason;
use vfq_verify::answer::{CommittedAnswer, MissingProofs, ReportedReason};

use super::RowProofs;
use super::limits::{check_circuit_limits, check_proof_limits};
use super::machine::{TaskFailure, TaskKey};
use crate::{PinError, QueryError};

const RETRY_DELAY: Duration = Duration::from_millis(500);

impl RowProofs<'_> {
    /// Returns the error of a query that has reached its timeout with `error`.
    pub fn name_pending_owners(&self, error: QueryError) -> QueryError {
        let (owners, timeout) = (self.pending_owners.lock().clone(), self.options.timeout);
        if owners.is_empty() { error } else { PinError::Pending { owners, timeout }.into() }
    }

    /// Returns once the owners with `failures` can be asked again. Returns one of them if a logged
    /// event has changed the pin's owners, so that the query must start a new attempt.
    pub(super) async fn wait_for_pinned_owners(
        &mut self,
        answer: &CommittedAnswer,
        missing: &[MissingProofs],
        failures: BTreeMap<TaskKey, TaskFailure>,
    ) -> Result<Option<OwnerId>, QueryError> {
        let owners =
            failures.iter().map(|(&(_, owner), &failure)| (owner, convert_failure(failure)));
        *self.pending_owners.lock() = owners.collect();
        for (&(index, owner), failure) in &failures {
            let scans = &missing[index].scans;
            match failure {
                TaskFailure::Owner(MissingReason::InvalidScan) => {
                    check_circuit_limits(answer.state().catalog().attributes(), scans)?;
                }
                TaskFailure::Owner(MissingReason::TooLarge) => {
                    check_proof_limits(&self.reports, answer, owner, scans).await?;
                }
                _ => {}
            }
        }
        let Some(&(_, owner)) = failures.keys().next() else { return Ok(None) };
        // An outage can last minutes, during which the session's other queries need these owners.
        self.reservation = None;
        sleep(RETRY_DELAY).await;
        Ok(self.session.has_new_pin_events(answer.state()).await?.then_some(owner))
    }
}

/// Only [`ReportedReason::NoRowProof`] blames the owner.
fn convert_failure(failure: TaskFailure) -> ReportedReason {
    match failure {
        TaskFailure::Backlogged | TaskFailure::Overloaded => ReportedReason::Overloaded,
        TaskFailure::Unreachable => ReportedReason::Unreachable,
        TaskFailure::Owner(MissingReason::RateLimit) => ReportedReason::RateLimit,
        TaskFailure::Owner(MissingReason::BandwidthLimit) => ReportedReason::BandwidthLimit,
        TaskFailure::Owner(MissingReason::QueryLogUnwritable) => ReportedReason::OwnerError,
        TaskFailure::Owner(_) => ReportedReason::NoRowProof,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_advises_a_revocation_only_if_the_owner_has_failed() {
        for (failure, is_expected) in [
            (TaskFailure::Backlogged, false),
            (TaskFailure::Overloaded, false),
            (TaskFailure::Unreachable, false),
            (TaskFailure::Owner(MissingReason::RateLimit), false),
            (TaskFailure::Owner(MissingReason::Offline), true),
        ] {
            let owners = [(OwnerId(0), convert_failure(failure))].into();
            let message = PinError::Pending { owners, timeout: Duration::ZERO }.to_string();
            assert_eq!(message.contains("vfq steward revoke"), is_expected, "{message}");
        }
    }
}
