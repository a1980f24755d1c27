mod attributes;
mod certification;
mod challenges;
mod challenges_v1;
mod enrollments;
mod fraud_reports;
mod pins;
mod replay;
mod restorations;
mod retractions;
mod roots;
mod rotations;
mod rounds;
mod rounds_v2;
mod upgrade;
mod views;

use vfq_core::base_schema::{AGE, DAYS_SUPPLY, SERVICE_DATE, SEX};
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{Action, EvidenceSubject, Limits, MemberEnrollment, OwnerEnrollment};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{AttributeId, MemberId, OwnerId, ViewId};
use vfq_core::keys::{SecretKey, Signable};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::state::*;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, ViewDefinition};

use super::*;
use crate::legacy::view_rules::*;
use crate::testing::{TestRegistry, build_genesis, build_versioned_genesis, derive_key};

const OWNER: OwnerId = OwnerId(0);

/// Asserts that the registry rejects a write as `$pattern`, and that nothing changes.
macro_rules! assert_rejected {
    ($registry:expr, $write:expr, $pattern:pat) => {{
        let (write, snapshot) = ($write, encode($registry.state()));
        let result = $registry.submit(&write);
        assert!(
            matches!(result, Err($pattern)),
            "unexpected result {:?}",
            result.map(|receipt| receipt.index)
        );
        assert!(encode($registry.state()) == snapshot, "a rejected write changed the state");
    }};
}
use assert_rejected;

impl TestRegistry {
    fn with_limits(format_version: FormatVersion, limits: Limits) -> Self {
        Self::from_genesis(Genesis { limits, ..build_versioned_genesis(2, format_version) })
    }

    fn get_record(&self) -> &OwnerRecord {
        self.state().get_owner(OWNER).unwrap()
    }

    fn sign_as_steward<T: Signable>(&self, body: T) -> Signed<T> {
        Signed::sign(body, self.state().network(), &derive_key("steward", 0))
    }

    fn sign_action(&self, role: &str, action: Action) -> Write {
        Write::sign_request(action, self.state().catalog(), &derive_key(role, 0))
    }

    fn sign_root(
        &self,
        row_count: u64,
        key: &SecretKey,
        edit: impl FnOnce(&mut OwnerRoot),
    ) -> Write {
        let (mut root, proof) = self.build_root(OWNER, row_count);
        edit(&mut root);
        self.sign_usable_root(root, proof, key)
    }

    fn sign_owner_change(&self, edit: impl FnOnce(&mut OwnerEnrollment)) -> Write {
        let mut enrollment = self.get_record().enrollment.body.clone();
        enrollment.sequence += 1;
        edit(&mut enrollment);
        Write::EnrollOwner(self.sign_as_steward(enrollment))
    }

    fn sign_member_change(&self, member: u32, edit: impl FnOnce(&mut MemberEnrollment)) -> Write {
        let mut enrollment =
            self.state().get_member(MemberId(member)).unwrap().enrollment.body.clone();
        enrollment.sequence += 1;
        edit(&mut enrollment);
        Write::EnrollMember(self.sign_as_steward(enrollment))
    }

    /// Submits `write` twice, and asserts that the retry appends nothing but its seal.
    fn submit_with_retry(&mut self, write: Write) -> u64 {
        let receipt = self.submit(&write).unwrap();
        let retry_receipt = self.submit(&write).unwrap();
        assert_eq!(retry_receipt.index, receipt.index);
        assert_eq!(retry_receipt.checkpoint.body.size, receipt.checkpoint.body.size + 1);
        receipt.index
    }
}

/// Returns a different definition for each `variant`.
fn build_definition(variant: i64) -> ViewDefinition {
    ViewDefinition {
        dimensions: vec![Dimension::new(SEX, Level::Exact)],
        measures: Vec::new(),
        filter: Predicate::In(DAYS_SUPPLY, ValueSet::single(variant.into())),
    }
}

fn build_declaration(variant: i64) -> Action {
    Action::DeclareView { definition: build_definition(variant), estimated_cell_count: 10 }
}

fn build_fraud_report(view: ViewId, key_set_sequence: u32) -> Action {
    let subject = EvidenceSubject {
        owner: OWNER,
        reset_count: 0,
        signing_key: None,
        views: [ViewId(1), view],
        key_set_sequence,
    };
    Action::ReportFraudV1 { subject, evidence: Vec::new() }
}

fn build_attribute(name: &str, max: i64) -> Attribute {
    Attribute::new(name, ValueType::Integer { min: 0, max })
}
