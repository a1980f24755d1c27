use crate::legacy::challenge_rules::MAX_CHALLENGE_KEYS;
use vfq_core::value::Value;

use super::*;

fn sign_challenge(registry: &TestRegistry, keys: Vec<Vec<Value>>) -> Write {
    registry.sign_action("analyst", Action::ChallengeV1 { owner: OWNER, view: ViewId(0), keys })
}

fn sign_answer(registry: &TestRegistry, proof: Option<Vec<u8>>) -> Write {
    let (network, key) = (registry.state().network(), derive_key("owner", 0));
    Write::sign_challenge_answer_v1(registry.get_record(), proof, network, &key).unwrap()
}

/// Returns a registry in which `OWNER` has a pending challenge.
fn start_challenge() -> TestRegistry {
    let limits = Limits { challenge_timeout_ms: 5_000, ..Limits::default() };
    let genesis = Genesis { limits, ..build_versioned_genesis(2, FormatVersion::V1) };
    let mut registry = TestRegistry::from_genesis(genesis);
    assert_rejected!(
        registry,
        sign_challenge(&registry, Vec::new()),
        Rejection::ViewNotCommitted { .. }
    );
    registry.publish_root(OWNER, 1).unwrap();
    assert_rejected!(
        registry,
        sign_challenge(&registry, vec![vec![Value::Null; 9]]),
        Rejection::Malformed(_)
    );
    let too_many_keys = vec![vec![Value::Null]; MAX_CHALLENGE_KEYS + 1];
    assert_rejected!(
        registry,
        sign_challenge(&registry, too_many_keys),
        Rejection::LimitExceeded { .. }
    );
    registry.submit_with_retry(sign_challenge(&registry, Vec::new()));
    registry
}

#[test]
fn publishing_after_timeout_excludes_owner_until_it_answers() {
    let mut registry = start_challenge();
    assert_rejected!(
        registry,
        sign_challenge(&registry, Vec::new()),
        Rejection::ChallengeOpen { .. }
    );
    registry.publish_root(OWNER, 2).unwrap();
    let stale_answer = sign_answer(&registry, Some(Vec::new()));
    registry.advance_clock(6_000);
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    registry.publish_root(OWNER, 3).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::ChallengeOverdue);

    assert_rejected!(registry, stale_answer.clone(), Rejection::RootConflict { .. });
    registry.submit_with_retry(sign_answer(&registry, Some(Vec::new())));
    assert_rejected!(registry, stale_answer, Rejection::UnknownChallenge(_));
    registry.advance_clock(60_000);
    registry.publish_root(OWNER, 4).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
}

#[test]
fn silent_owner_is_excluded_later_and_released_when_view_is_retired() {
    let mut registry = start_challenge();
    registry.advance_clock(49_000);
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    registry.advance_clock(3_000);
    assert_eq!(registry.get_record().get_status(), OwnerStatus::ChallengeOverdue);
    registry.submit(&registry.sign_action("steward", Action::RetireView(ViewId(0)))).unwrap();
    registry.advance_clock(1_000);
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
}

#[test]
fn suspension_lasts_until_reset_and_stays_on_record() {
    let mut registry = start_challenge();
    assert_rejected!(
        registry,
        registry.sign_action("analyst", build_fraud_report(ViewId(999), 0)),
        Rejection::UnknownView(_)
    );
    let report = build_fraud_report(ViewId(0), 0);
    let entry_index = registry.submit_with_retry(registry.sign_action("analyst", report.clone()));
    registry.submit(&registry.sign_owner_change(|body| body.region = "south".into())).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Suspended);
    assert_rejected!(
        registry,
        registry.sign_root(2, &derive_key("owner", 0), |_| ()),
        Rejection::OwnerSuspended { .. }
    );

    registry.submit(&registry.sign_action("steward", Action::ResetOwner(OWNER))).unwrap();
    registry.publish_root(OWNER, 1).unwrap();
    assert_rejected!(
        registry,
        registry.sign_action("analyst", report),
        Rejection::OutOfSequence { .. }
    );
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    assert_eq!(registry.get_record().suspensions, [Suspension { entry_index, reset_count: 0 }]);
}

#[test]
fn withdrawn_view_stays_withdrawn_in_later_roots() {
    let mut registry = start_challenge();
    registry.submit_with_retry(sign_answer(&registry, None));
    registry.publish_root(OWNER, 2).unwrap();
    let (record, views) = (registry.get_record(), registry.state().catalog().views());
    assert_eq!(record.get_status(), OwnerStatus::Active);
    assert!(!record.has_view(&views[0].view) && record.has_view(&views[1].view));
}
