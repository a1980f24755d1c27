//! Expected failures: what a dishonest party can still do, and what the log still discloses.

use std::sync::atomic::{AtomicBool, Ordering};

use vfq_audit::AuditOutcome;
use vfq_client::{Finding, QueryOptions};
use vfq_core::base_schema::SEX;
use vfq_core::ids::MemberId;
use vfq_core::row_scan::RowScan;
use vfq_owner::Interceptor;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneRequest;

use crate::network::{
    GROUPED_SQL, Network, OWNER, ROW_COUNT, UNPROVED_OWNER_COUNT, query_unproved,
};
use crate::owners::Forger;

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a default answer counts an under-report")]
async fn known_issue_default_answer_rejects_an_under_report() {
    let sql = "SELECT COUNT(*) FROM records WHERE sex = 'F'";
    let mut network = Network::start(UNPROVED_OWNER_COUNT).await;
    let expected = query_unproved(&network.session, sql).await;
    network.corrupt_owner(Forger::new(ROW_COUNT, SEX, |_| "M".into())).await;
    query_unproved(&network.session, sql).await;
    let options = QueryOptions { min_coverage: 1.0, ..Default::default() };
    let result = network.session.query(sql, &options).await;
    assert!(
        !result.is_ok_and(|answer| answer.table() != expected.table()),
        "known issue: a default answer counts an under-report"
    );
}

/// Declines groups only in the auditor's lanes, as `max_dimensions = 0` would in all.
#[derive(Default)]
struct HiddenGroups {
    is_auditor_lane: AtomicBool,
}

impl Interceptor for HiddenGroups {
    fn answer_lane(
        &self,
        answer_honestly: &dyn Fn(&LaneRequest<'_>, &mut Vec<u8>) -> Result<(), MissingReason>,
        request: &LaneRequest<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        let is_auditor_lane =
            request.task.scans[0].askers.iter().any(|asker| asker.0 == MemberId(0));
        self.is_auditor_lane.store(is_auditor_lane, Ordering::SeqCst);
        answer_honestly(request, reply)
    }

    fn declines_scan(&self, scan: &RowScan) -> bool {
        self.is_auditor_lane.load(Ordering::SeqCst) && !scan.groups.is_empty()
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an auditor cannot check disclosure limits")]
async fn known_issue_audit_passes_no_owner_with_stricter_limits_for_the_auditor() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(HiddenGroups::default()).await;
    query_unproved(&network.connect_analyst(1, Default::default()).await, GROUPED_SQL).await;
    let auditor = network.create_auditor();
    for _ in 0..10 {
        let outcome = auditor.audit_owner(OWNER).await.unwrap().outcome;
        assert!(
            !matches!(
                outcome,
                AuditOutcome::Checked(Finding::Proved) | AuditOutcome::PartlyAnswered(_)
            ),
            "known issue: an auditor cannot check disclosure limits"
        );
    }
}
