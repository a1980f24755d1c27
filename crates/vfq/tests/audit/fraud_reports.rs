//! Large and interrupted fraud reports, and what an audit says about a missing row proof.

use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::time::timeout;
use vfq_client::{
    AnswerStats, ClientConfig, Finding, MAX_CHECKPOINT_AGE, QueryOptions, Session, SessionOptions,
};
use vfq_core::encoding::{count_encoded_bytes, encode};
use vfq_core::entry::{Action, MAX_WRITE_BYTES};
use vfq_core::state::OwnerStatus;
use vfq_net::LinkShape;
use vfq_owner::Availability;
use vfq_protocol::{Request, Response};
use vfq_replica::testing::derive_key;
use vfq_verify::fraud::{Contradiction, FraudProof};

use crate::commands::run_command;
use crate::network::{CODE_SQL, Network, query_unproved, wait_for};
use crate::owners::{Forger, TaskCounter};

/// Makes the owner lie. Returns a fraud proof that exceeds a write.
async fn build_large_fraud(network: &mut Network) -> FraudProof {
    let proof = build_fraud(network, 100).await;
    let size_bytes = count_encoded_bytes(&proof.contradiction);
    assert!(size_bytes > MAX_WRITE_BYTES, "{size_bytes} bytes");
    proof
}

/// Like [`build_large_fraud`], with a proof whose size grows with `scan_count`.
async fn build_fraud(network: &mut Network, scan_count: usize) -> FraudProof {
    network.corrupt_owner(Forger::recode_rows(1)).await;
    let claim = network.get_claim(CODE_SQL).await;
    let detailed = network
        .get_claim(
            "SELECT service_date, diagnosis_code, SUM(dispense_amount) FROM records GROUP BY 1, 2",
        )
        .await;
    let mut scans = vec![detailed.scan().clone(); scan_count];
    scans.push(claim.scan().clone());
    let large_proof = network.prove_scans(&claim, &scans).await;
    let contradiction = Contradiction::RowProof(scans, large_proof);
    FraudProof { claim, contradiction }
}

#[tokio::test(flavor = "multi_thread")]
async fn fraud_proof_above_the_write_limit_suspends_the_owner_only_if_it_is_valid() {
    let mut network = Network::start(2).await;
    let proof = build_large_fraud(&mut network).await;
    let consistent = FraudProof {
        contradiction: Contradiction::Claim(proof.claim.clone().into()),
        ..proof.clone()
    };
    let mut other_subject = proof.to_subject();
    (other_subject.owner.0, other_subject.signing_key) =
        (1, Some(derive_key("owner", 1).public_key()));
    for (subject, evidence) in [(consistent.to_subject(), &consistent), (other_subject, &proof)] {
        network
            .session
            .submit_action(Action::ReportDetachedFraud(subject.clone()))
            .await
            .unwrap_err();
        network.assert_evidence_is_invalid(subject, evidence).await;
    }
    network.session.report_fraud(&proof).await.unwrap();
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Suspended);
    run_command(&network, &format!("monitor --trust trust.toml {}", network.log_url), 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn analyst_reports_fraud_whose_upload_takes_longer_than_the_request_timeout() {
    let mut network = Network::start(1).await;
    let proof = build_fraud(&mut network, 40).await;
    // The upload takes 6 s.
    let bits_per_second = 8 * count_encoded_bytes(&proof) as u64 / 6;
    let link_shape = Some(LinkShape::new(Duration::ZERO, Some(bits_per_second), None));
    let options = SessionOptions { link_shape, ..Default::default() };
    network.connect_analyst(1, options).await.report_fraud(&proof).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_fraud_report_blocks_no_query_and_is_logged_over_a_faster_link() {
    let mut network = Network::start(2).await;
    let proof = build_fraud(&mut network, 40).await;
    let mut config = ClientConfig::read(&network.directory.path().join("analyst.toml")).unwrap();
    config.session_file = Some(network.directory.path().join("session"));
    let connect = async |bits_per_second| {
        let link_shape = Some(LinkShape::new(Duration::ZERO, bits_per_second, None));
        let options = SessionOptions { link_shape, ..Default::default() };
        Session::connect_with(&config, options).await.unwrap()
    };
    // The upload takes over 25 s.
    let slow_rate = Some(128_000);
    assert!(count_encoded_bytes(&proof) > 400_000, "{} bytes", count_encoded_bytes(&proof));
    let (first, state) = (connect(slow_rate).await, network.session.state());
    assert!(first.record_fraud(&state, proof).now_or_never().is_none());
    drop(first);

    let sql = "SELECT sex, COUNT(*) FROM records WHERE owner_id = 1 GROUP BY sex";
    let options = QueryOptions { timeout: MAX_CHECKPOINT_AGE, ..Default::default() };
    let second = connect(slow_rate).await;
    for _ in 0..3 {
        assert!(second.query(sql, &options).await.unwrap().is_proved());
    }
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Active);

    let third = connect(None).await;
    third.query(sql, &options).await.unwrap();
    third.wait_for_stored_reports().await;
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Suspended);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_uses_the_verification_of_a_cancelled_request() {
    let mut network = Network::start(1).await;
    let proof = build_fraud(&mut network, 40).await;
    let request = Request::VerifyFraud(proof.to_subject().into(), encode(&proof).into());
    let (session, link) = (&network.session, network.connect_to_registry().await);
    let start_time = Instant::now();
    proof.verify(session.trust(), session.state().catalog()).unwrap();
    let mut timeouts = std::iter::repeat_n(start_time.elapsed() / 2, 1_000);
    // No single attempt has the time for a verification.
    let response = loop {
        if let Ok(result) = timeout(timeouts.next().unwrap(), link.call(request.clone())).await {
            break result;
        }
    };
    assert!(matches!(response, Ok(Response::FraudSignatures(_))), "{response:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn log_hides_the_scan_of_a_fraud_proof() {
    let mut network = Network::start(1).await;
    let proof = build_fraud(&mut network, 0).await;
    let has_code = |bytes: &[u8]| bytes.windows(5).any(|window| window == b"A00.0");
    assert!(has_code(&encode(&proof)));
    let mut size = network.session.state().tree_size();
    let report_index = network.session.report_fraud(&proof).await.unwrap();
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Suspended);
    let link = network.connect_to_registry().await;
    let mut feed = link.send_request(Request::FollowFrom(size));
    while size <= report_index {
        if let Response::Entries { leaves, .. } = wait_for(feed.receive_response()).await.unwrap() {
            assert!(!has_code(&leaves.concat()));
            size += leaves.len() as u64;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_reports_a_connected_owner_that_withholds_its_row_proof() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(TaskCounter::default()).await;
    network.get_claim(CODE_SQL).await;
    let output = run_command(&network, "audit --config analyst.toml --once", 4).await;
    assert!(output.contains("owner 0: gave no row proof"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_whose_link_fails_silently_before_its_row_proof_is_unreachable() {
    let network = Network::start(2).await;
    let answer = query_unproved(&network.session, CODE_SQL).await;
    let (state, claims) = (&answer.summary().state, network.list_claims(&answer).await);
    network.owners[0].set_availability(Availability::Stalled);
    // A loaded coordinator may read the last bytes late.
    tokio::time::sleep(vfq_protocol::limits::PING_TIMEOUT).await;
    let finding = network.session.check_claims(state, &claims, &mut AnswerStats::default()).await;
    assert!(matches!(finding, Finding::Unreachable), "{finding:?}");
}
