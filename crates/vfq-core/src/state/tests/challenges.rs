use super::*;
use crate::entry::ChallengeAnswer;
use crate::value::Value;

fn sign_challenge(registry: &TestRegistry, start_key: Vec<Value>) -> Write {
    registry.sign_action("analyst", Action::Challenge { owner: OWNER, view: ViewId(0), start_key })
}

fn sign_answer(registry: &TestRegistry, challenge_index: u64, version: u64) -> Write {
    let key = derive_key("owner", 0);
    let (public_key, proof) = (key.public_key(), Vec::new());
    let answer = ChallengeAnswer {
        owner: OWNER,
        public_key,
        challenge_index,
        version,
        end_key: None,
        proof,
    };
    Write::AnswerChallenge(Signed::sign(answer, registry.state().network(), &key))
}

/// Returns a registry in which `OWNER` has a pending challenge, and that challenge's log index.
fn start_challenge() -> (TestRegistry, u64) {
    let mut registry =
        TestRegistry::with_limits(Limits { challenge_timeout_ms: 5_000, ..Limits::default() });
    assert_rejected!(
        registry,
        sign_challenge(&registry, Vec::new()),
        Rejection::ViewNotCommitted { .. }
    );
    registry.publish_root(OWNER, 1, SLOTS).unwrap();
    for start_key in [vec![Value::Null; 9], vec![i64::MAX.into()]] {
        assert_rejected!(registry, sign_challenge(&registry, start_key), Rejection::Malformed(_));
    }
    let index = registry.submit_with_retry(sign_challenge(&registry, Vec::new()));
    (registry, index)
}

#[test]
fn publishing_after_timeout_excludes_owner_until_it_answers() {
    let (mut registry, index) = start_challenge();
    assert_rejected!(
        registry,
        sign_challenge(&registry, Vec::new()),
        Rejection::ChallengeOpen { .. }
    );
    registry.publish_root(OWNER, 2, SLOTS).unwrap();
    registry.advance_clock(6_000);
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    registry.publish_root(OWNER, 3, SLOTS).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::ChallengeOverdue);

    assert_rejected!(registry, sign_answer(&registry, index, 2), Rejection::OutOfSequence { .. });
    assert_rejected!(
        registry,
        sign_answer(&registry, index + 1, 3),
        Rejection::UnknownChallenge(_)
    );
    registry.submit_with_retry(sign_answer(&registry, index, 3));
    registry.advance_clock(60_000);
    registry.publish_root(OWNER, 4, SLOTS).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
}

#[test]
fn silent_owner_is_excluded_later_and_released_when_view_is_retired() {
    let (mut registry, _) = start_challenge();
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
    let (mut registry, _) = start_challenge();
    let report = Action::ReportFraud { owner: OWNER, reset_count: 0, evidence: Vec::new() };
    let entry_index = registry.submit_with_retry(registry.sign_action("analyst", report.clone()));
    registry.submit(&registry.sign_owner_change(|body| body.region = "south".into())).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Suspended);
    assert_rejected!(
        registry,
        registry.sign_root(2, &derive_key("owner", 0), |_| ()),
        Rejection::OwnerSuspended { .. }
    );

    registry.submit(&registry.sign_action("steward", Action::ResetOwner(OWNER))).unwrap();
    registry.publish_root(OWNER, 1, SLOTS).unwrap();
    assert_rejected!(
        registry,
        registry.sign_action("analyst", report),
        Rejection::OutOfSequence { .. }
    );
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    assert_eq!(registry.get_record().suspensions, [Suspension { entry_index, reset_count: 0 }]);
}
