//! The challenges of format versions 2 and 3.

use vfq_core::entry::{ChallengeAnswer, ChallengeRequest};

use super::*;
use crate::legacy::challenge_rules_v2::CHALLENGES_PER_MINUTE;

impl TestRegistry {
    pub(super) fn build_challenge(&self, owner: OwnerId) -> ChallengeRequest {
        ChallengeRequest {
            subject: self.build_subject(owner),
            owner_key: self.state().get_owner(owner).unwrap().enrollment.body.public_key,
            encrypted_task: vec![0].into(),
            claim_digest: Hash::ZERO,
            proving_time_ms: 0,
        }
    }
}

fn sign_challenge(registry: &TestRegistry, analyst: u32, request: ChallengeRequest) -> Write {
    let (action, key) = (Action::Challenge(request), derive_key("analyst", analyst));
    Write::sign_request(action, registry.state().catalog(), &key)
}

fn sign_answer(registry: &TestRegistry, challenge_index: u64, claim_digest: Hash) -> Write {
    let key = derive_key("owner", 0);
    let answer = ChallengeAnswer {
        owner: OWNER,
        public_key: key.public_key(),
        challenge_index,
        claim_digest,
    };
    Write::AnswerChallenge(Signed::sign(answer, registry.state().network(), &key))
}

fn assert_status_after(registry: &mut TestRegistry, duration_ms: u64, expected: OwnerStatus) {
    registry.advance_clock(duration_ms);
    assert_eq!(registry.get_record().get_status(), expected);
}

#[test]
fn deadlines_queue_behind_all_but_one_challenge_and_exclude_the_owner_until_it_answers() {
    let mut registry = TestRegistry::from_genesis(Genesis {
        format_version: FormatVersion::V2,
        views: Vec::new(),
        ..build_genesis(1)
    });
    registry.publish_root(OWNER, 1).unwrap();
    let challenges = [("analyst", 0, 1_000_000), ("analyst", 1, 100_000), ("steward", 0, 100_000)];
    let [costly, second, third] = challenges.map(|(role, index, proving_time_ms)| {
        let request = ChallengeRequest { proving_time_ms, ..registry.build_challenge(OWNER) };
        let (action, key) = (Action::Challenge(request), derive_key(role, index));
        registry.submit_with_retry(Write::sign_request(action, registry.state().catalog(), &key))
    });
    for (index, duration_ms) in [(second, 127_000), (third, 94_000), (costly, 793_000)] {
        assert_status_after(&mut registry, duration_ms, OwnerStatus::Active);
        assert_status_after(&mut registry, 6_000, OwnerStatus::ChallengeOverdue);
        let other_claim = sign_answer(&registry, index, Hash([1; 32]));
        assert_rejected!(registry, other_claim, Rejection::UnknownChallenge(_));
        registry.submit(&sign_answer(&registry, index, Hash::ZERO)).unwrap();
        assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    }
    registry.advance_clock(1_000);
    assert_eq!(registry.get_record().challenges, Challenges::None);
    // This test vector fixes the encodings of both writes and of the owner's record.
    assert_eq!(
        registry.log().root().to_string(),
        "d9de448494b5d965401222a4f231a2dbd35fd4ee95af6ab12d0590a411100ddf"
    );
}

#[test]
fn quota_bounds_the_challenges_and_bytes_of_one_analyst_only() {
    let mut registry =
        TestRegistry::with_format_version(CHALLENGES_PER_MINUTE + 1, FormatVersion::V3);
    let sign_sized = |registry: &TestRegistry, analyst, owner, size_bytes| {
        let (encrypted_task, base) = (vec![0; size_bytes].into(), registry.build_challenge(owner));
        sign_challenge(registry, analyst, ChallengeRequest { encrypted_task, ..base })
    };
    let index = registry.submit(&sign_sized(&registry, 0, OWNER, 1)).unwrap().index;
    registry.submit_with_retry(sign_answer(&registry, index, Hash::ZERO));
    assert_rejected!(
        registry,
        sign_sized(&registry, 0, OWNER, 1),
        Rejection::RecentChallenge { .. }
    );
    for owner in (1..CHALLENGES_PER_MINUTE).map(OwnerId) {
        registry.submit(&sign_sized(&registry, 0, owner, 1)).unwrap();
    }
    let last = OwnerId(CHALLENGES_PER_MINUTE);
    assert_rejected!(registry, sign_sized(&registry, 0, last, 1), Rejection::QuotaExceeded { .. });
    registry.submit(&sign_sized(&registry, 1, OWNER, 1)).unwrap();

    registry.advance_clock(61_000);
    let oversized = sign_sized(&registry, 0, OWNER, 600_000);
    assert_rejected!(registry, oversized, Rejection::LimitExceeded { .. });
    registry.submit(&sign_sized(&registry, 0, OWNER, 320 << 10)).unwrap();
    registry.advance_clock(590_000);
    assert_rejected!(registry, sign_sized(&registry, 0, last, 1), Rejection::QuotaExceeded { .. });
    registry.advance_clock(10_000);
    registry.submit(&sign_sized(&registry, 0, last, 1)).unwrap();
}

#[test]
fn challenge_ends_once_a_reset_or_a_new_key_makes_it_unanswerable_and_at_the_upgrade() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V3);
    let request = registry.build_challenge(OWNER);
    registry.submit(&sign_challenge(&registry, 0, request.clone())).unwrap();
    registry.submit(&registry.sign_owner_change(|body| body.region = "south".into())).unwrap();
    assert_status_after(&mut registry, 40_000, OwnerStatus::ChallengeOverdue);
    for (index, write) in (0..).zip([
        registry.sign_action("steward", Action::Upgrade(FormatVersion::V4)),
        registry.sign_action("steward", Action::ResetOwner(OWNER)),
        registry.sign_owner_change(|body| body.public_key = derive_key("new", 0).public_key()),
    ]) {
        let mut registry = registry.clone();
        registry.submit(&write).unwrap();
        assert_eq!(registry.get_record().challenges, Challenges::None);
        let challenge = sign_challenge(&registry, 1, request.clone());
        if index == 0 {
            assert_rejected!(registry, challenge, Rejection::Malformed(_));
        } else {
            assert_rejected!(
                registry,
                challenge,
                Rejection::OutOfSequence { .. } | Rejection::Unauthorized(_)
            );
        }
    }
}

#[test]
fn upgrade_ends_the_challenges_of_version_1_and_refuses_its_writes() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V1);
    registry.publish_root(OWNER, 1).unwrap();
    let too_early = sign_challenge(&registry, 0, registry.build_challenge(OWNER));
    assert_rejected!(registry, too_early, Rejection::OutOfSequence { .. });
    let challenge = Action::ChallengeV1 { owner: OWNER, view: ViewId(0), keys: Vec::new() };
    registry.submit(&registry.sign_action("analyst", challenge.clone())).unwrap();
    registry.submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::V2))).unwrap();
    assert_eq!(registry.get_record().challenges, Challenges::None);
    for action in [challenge, build_fraud_report(ViewId(0), 0)] {
        let write = registry.sign_action("analyst", action);
        assert_rejected!(registry, write, Rejection::OutOfSequence { .. });
    }
}

#[test]
fn fraud_report_outlives_the_upload_of_its_evidence() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V4);
    let subject = registry.build_subject(OWNER);
    let report = registry.sign_action("analyst", Action::ReportDetachedFraud(subject));
    // The upload of 8 MB at 1 Mbit/s.
    registry.advance_clock(64_000);
    registry.submit(&report).unwrap();
    registry.advance_clock(64_000);
    assert_rejected!(registry, report.clone(), Rejection::OwnerSuspended { .. });
    registry.submit(&registry.sign_action("steward", Action::ResetOwner(OWNER))).unwrap();
    assert!(registry.submit(&report).is_err());
}
