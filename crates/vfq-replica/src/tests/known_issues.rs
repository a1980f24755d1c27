//! Expected failures: writes that a dishonest party can still get past the checks of the log.

use vfq_core::root::RowCommitment;

use super::*;

#[test]
#[should_panic(expected = "known issue: a monitor accepts a challenge without evidence")]
fn known_issue_monitor_rejects_a_challenge_that_no_claim_justifies() {
    let registry = TestRegistry::new(1);
    let write = registry.sign_action("analyst", Action::Challenge(registry.build_challenge(OWNER)));
    assert!(
        authenticate_write(registry.state(), &write).is_err(),
        "known issue: a monitor accepts a challenge without evidence"
    );
}

#[test]
#[should_panic(expected = "known issue: the first row commitment can hold other rows")]
fn known_issue_first_commitment_must_hold_the_rows_of_the_row_log() {
    let (mut registry, key) =
        (TestRegistry::with_format_version(1, FormatVersion::V1), derive_key("owner", 0));
    registry.publish_root(OWNER, 5, SLOTS).unwrap();
    registry
        .submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::CURRENT)))
        .unwrap();
    let is_admitted = |hash| {
        let commitment = Some(RowCommitment { hash, segment_row_counts: [5].into() });
        registry
            .clone()
            .submit(&registry.sign_root(5, &key, |root| root.row_commitment = commitment))
            .is_ok()
    };
    assert!(
        !(is_admitted(Hash([1; 32])) && is_admitted(Hash([2; 32]))),
        "known issue: the first row commitment can hold other rows"
    );
}

#[test]
#[should_panic(expected = "known issue: a request expires while its evidence is in transit")]
fn known_issue_fraud_report_outlives_the_upload_of_its_evidence() {
    let mut registry = TestRegistry::new(1);
    let subject = registry.build_challenge(OWNER).subject;
    let report = registry.sign_action("analyst", Action::ReportDetachedFraud(subject));
    registry.clone().submit(&report).unwrap();
    // The upload of 8 MB at 1 Mbit/s.
    registry.advance_clock(64_000);
    assert!(
        registry.submit(&report).is_ok(),
        "known issue: a request expires while its evidence is in transit"
    );
}
