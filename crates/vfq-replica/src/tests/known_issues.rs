//! Expected failures: writes that a dishonest party can still get past the checks of the log.

use super::*;

#[test]
#[should_panic(expected = "known issue: a monitor accepts a fraud report without evidence")]
fn known_issue_monitor_rejects_a_detached_report_that_no_fraud_justifies() {
    let registry = TestRegistry::new(1);
    let write =
        registry.sign_action("analyst", Action::ReportDetachedFraud(registry.build_subject(OWNER)));
    assert!(
        authenticate_write(registry.state(), &write).is_err(),
        "known issue: a monitor accepts a fraud report without evidence"
    );
}

#[test]
#[should_panic(expected = "known issue: a request expires while its evidence is in transit")]
fn known_issue_fraud_report_outlives_the_upload_of_its_evidence() {
    let mut registry = TestRegistry::new(1);
    let subject = registry.build_subject(OWNER);
    let report = registry.sign_action("analyst", Action::ReportDetachedFraud(subject));
    registry.clone().submit(&report).unwrap();
    // The upload of 8 MB at 1 Mbit/s.
    registry.advance_clock(64_000);
    assert!(
        registry.submit(&report).is_ok(),
        "known issue: a request expires while its evidence is in transit"
    );
}
