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
