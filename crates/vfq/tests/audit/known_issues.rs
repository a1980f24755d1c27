//! Expected failures: what a dishonest party can still do, and what the log still discloses.

use vfq_audit::AuditOutcome;
use vfq_client::{Finding, QueryOptions};
use vfq_core::base_schema::SEX;
use vfq_core::ids::MemberId;
use vfq_net::Prover;
use vfq_owner::{Availability, Interceptor};
use vfq_protocol::proofs::{MissingReason, ProofRequest};
use vfq_replica::testing::derive_key;
use vfq_verify::fraud::{ChallengeTask, Contradiction, FraudProof};

use crate::network::{CODE_SQL, Network, OWNER, ROW_COUNT, UNPROVED_OWNER_COUNT, query_unproved};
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

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the log shows the scan of a fraud proof")]
async fn known_issue_log_hides_the_scan_of_a_fraud_proof() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(Forger::recode_rows(1)).await;
    let claim = network.get_claim(CODE_SQL).await;
    let contradiction =
        Contradiction::RowProof(vec![claim.scan().clone()], network.prove_claim(&claim).await);
    network.session.report_fraud(&FraudProof { claim, contradiction }).await.unwrap();
    let log = std::fs::read(network.directory.path().join("registry/raft.wal")).unwrap();
    assert!(
        !log.windows(5).any(|window| window == b"A00.0"),
        "known issue: the log shows the scan of a fraud proof"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: challenges have no forward secrecy")]
async fn known_issue_owner_key_alone_decrypts_no_answered_challenge() {
    let network = Network::start(1).await;
    let claim = network.get_claim(CODE_SQL).await;
    network.owners[OWNER.index()].set_availability(Availability::Offline);
    network.session.challenge_claim(claim).await.unwrap();
    let logged = network.get_record().await.challenges.as_slice()[0].clone();
    network.owners[OWNER.index()].set_availability(Availability::Online);
    network.wait_for_record(|record| record.challenges.list_open().count() == 0).await;
    assert!(
        ChallengeTask::decrypt(&logged, &derive_key("owner", OWNER.0)).is_none(),
        "known issue: challenges have no forward secrecy"
    );
}

/// Declines its views only to the auditor, as `max_dimensions = 1` would for most of them.
struct HiddenViews;

impl Interceptor for HiddenViews {
    fn prove(
        &self,
        honest_prover: &dyn Prover,
        request: ProofRequest<'_>,
        proof: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        match request.analyst {
            MemberId(0) => Err(MissingReason::Declined),
            _ => honest_prover.prove(request, proof),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an auditor cannot check disclosure limits")]
async fn known_issue_audit_passes_no_owner_with_stricter_limits_for_the_auditor() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(HiddenViews).await;
    query_unproved(&network.connect_analyst(1, Network::build_options()).await, CODE_SQL).await;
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
