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
        let owners = failures.keys().map(|&(_, owner)| (owner, ReportedReason::NoRowProof));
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
