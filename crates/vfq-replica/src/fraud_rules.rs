//! The admission rules for fraud reports.

use vfq_core::checkpoint::NodeSignature;
use vfq_core::entry::{EvidenceSubject, FraudReport};
use vfq_core::ids::ViewId;
use vfq_core::state::{Challenges, OwnerRecord, Suspension};

use crate::error::check_sequence;
use crate::legacy::view_rules::require_view;
use crate::owner_rules::{authorize_owner, check_not_suspended};
use crate::{Rejection, Replica};

impl Replica {
    pub(crate) fn admit_fraud_report(
        &mut self,
        report: &FraudReport,
        signatures: &[NodeSignature],
    ) -> Result<(), Rejection> {
        self.check_subject(&report.subject)?;
        if !report.is_signed_by_quorum(self.catalog(), signatures) {
            return Err(Rejection::InvalidEvidence(
                "a quorum of registry nodes has not signed the fraud report".into(),
            ));
        }
        self.suspend_owner(&report.subject)
    }

    pub(crate) fn suspend_owner(
        &mut self,
        subject: &EvidenceSubject<impl AsRef<[ViewId]>>,
    ) -> Result<(), Rejection> {
        let mut record = self.check_subject(subject)?.clone();
        let (entry_index, reset_count) = (self.tree_size(), record.reset_count);
        record.suspensions.push(Suspension { entry_index, reset_count });
        record.challenges = Challenges::None;
        self.state.set_owner(record);
        Ok(())
    }

    pub(crate) fn check_subject(
        &self,
        subject: &EvidenceSubject<impl AsRef<[ViewId]>>,
    ) -> Result<&OwnerRecord, Rejection> {
        let record = self.require_owner(subject.owner)?;
        check_not_suspended(record)?;
        check_sequence("reset_count", subject.reset_count.into(), record.reset_count.into())?;
        // Whoever obtains a replaced key of the owner could sign any result.
        if let Some(key) = &subject.signing_key {
            authorize_owner(record, key)?;
        }
        // Whoever obtains replaced registry keys could sign a state with a root that was never logged.
        let key_set_sequence = self.catalog().key_set().body.sequence;
        check_sequence(
            "key_set_sequence",
            subject.key_set_sequence.into(),
            key_set_sequence.into(),
        )?;
        for &id in subject.views.as_ref() {
            require_view(self.catalog(), id)?;
        }
        Ok(record)
    }
}
