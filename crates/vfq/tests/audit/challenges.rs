//! Challenges exclude an owner that withholds row proofs, and no honest one.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use vfq_client::{
    AnswerStats, ClientConfig, ExclusionReason, Finding, MAX_CHECKPOINT_AGE, PROVE_ALL, QueryError,
    QueryOptions, Session, SessionOptions,
};
use vfq_core::encoding::{count_encoded_bytes, encode};
use vfq_core::entry::{Action, ChallengeRequest, MAX_WRITE_BYTES, Write};
use vfq_core::hash::Hash;
use vfq_core::state::{OwnerRecord, OwnerStatus};
use vfq_net::{Link, LinkShape};
use vfq_owner::{Availability, CHALLENGER, LoggedQuery, OwnerConfig, read_query_log};
use vfq_protocol::Request;
use vfq_replica::Rejection;
use vfq_replica::testing::derive_key;
use vfq_verify::fraud::{ChallengeEvidence, Contradiction, EvidenceError, FraudProof};

use crate::commands::{parse_report, run_command};
use crate::network::{CODE_SQL, GROUPED_SQL, Network, OWNER, ROW_COUNT, query_unproved, wait_for};
use crate::owners::{Forger, ProofWithholdingOwner, SlowFirstChallenge};

fn is_overdue(record: &OwnerRecord) -> bool {
    record.get_status() == OwnerStatus::ChallengeOverdue
}

fn is_answered(record: &OwnerRecord) -> bool {
    !record.challenges.as_slice().is_empty() && record.challenges.list_open().count() == 0
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_withholds_a_proof_is_challenged_and_then_delays_no_query() {
    let mut network = Network::start(2).await;
    network.corrupt_owner(ProofWithholdingOwner { answers_challenges: false }).await;
    let query = format!("query --config analyst.toml --format json -- {CODE_SQL}");
    let report = parse_report(&run_command(&network, &query, 3).await);
    assert_eq!(report["excluded"][0]["reason"], "no_row_proof");
    assert_eq!(network.get_record().await.challenges.list_open().count(), 1);

    network.wait_for_record(is_overdue).await;
    let options = QueryOptions { min_coverage: 0.5, ..Default::default() };
    let answer = network.session.query(CODE_SQL, &options).await.unwrap();
    assert_eq!(answer.excluded()[0].reason, ExclusionReason::ChallengeOverdue);
    assert_eq!(answer.stats.row_proof_count, 1);

    network.restart_owner(|_, _| ()).await;
    network.wait_for_record(|record| record.get_status() == OwnerStatus::Active).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn false_claim_is_challenged_after_a_query_times_out_and_has_no_answer() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(Forger { withholds_proofs: true, ..Forger::recode_rows(1) }).await;
    network.get_claim(CODE_SQL).await;
    let options = QueryOptions { timeout: Duration::from_secs(5), ..Default::default() };
    let error = network.session.query(GROUPED_SQL, &options).await.unwrap_err();
    assert!(error.to_string().contains("row proofs"), "{error}");
    network.wait_for_record(is_overdue).await;
    let error = network.owners[0].get_status().last_error.unwrap();
    assert!(error.contains("the challenged cells differ"), "{error}");

    // A stopped owner has written all of its query log.
    let mut analysts = Vec::new();
    let read_analysts = |config: &mut OwnerConfig, _: &mut _| {
        let add_analyst = |query: LoggedQuery| {
            analysts.push(query.analyst);
            Ok(())
        };
        read_query_log(&config.data_directory, add_analyst).unwrap();
    };
    network.restart_owner(read_analysts).await;
    assert!(analysts.contains(&CHALLENGER), "the refused challenge is not logged: {analysts:?}");
}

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
        let (action, state) = (Action::ReportDetachedFraud(subject), network.session.state());
        let write = Write::sign_request(action, state.catalog(), &derive_key("analyst", 0));
        network.session.submit(write.clone()).await.unwrap_err();
        let result = network.session.submit_with_evidence(write, encode(evidence).into()).await;
        assert!(matches!(result, Err(QueryError::Rejected(Rejection::InvalidEvidence(_)))));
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
    let options = SessionOptions { link_shape, ..Network::build_options() };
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
        let options = SessionOptions { link_shape, ..Network::build_options() };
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
async fn write_is_logged_although_its_request_is_cancelled_during_verification() {
    let network = Network::start(1).await;
    let claim = network.get_claim(CODE_SQL).await;
    let evidence = ChallengeEvidence { claim, salt: [7; 32], contradiction: None };
    let (state, owner_key) = (network.session.state(), derive_key("owner", 0).public_key());
    let request = evidence.derive_request(network.session.trust(), state.catalog(), owner_key);
    let action = Action::Challenge(request.unwrap());
    let write = Write::sign_request(action, state.catalog(), &derive_key("analyst", 0));
    let endpoint = network.registry_endpoint.clone();
    let link = Link::new(endpoint, derive_key("coordinator", 0), Default::default());
    wait_for(link.wait_until_connected()).await;
    let request = Request::SubmitWithEvidence(write.clone().into(), encode(&evidence).into());
    drop(link.send_request(request));
    network.wait_for_record(|record| !record.challenges.as_slice().is_empty()).await;

    // A retry gets the receipt without a second verification.
    network.session.submit_with_evidence(write, vec![0].into()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_owner_is_included_again_once_it_has_answered_for_an_old_root() {
    let mut network = Network::start(1).await;
    let claim = network.get_claim(GROUPED_SQL).await;
    network.append_rows(OWNER, ROW_COUNT as usize).await;
    network.owners[0].set_availability(Availability::Offline);
    network.session.challenge_claim(claim).await.unwrap();
    network.wait_for_record(is_overdue).await;
    network.restart_owner(|config, _| config.disclosure.max_attributes = Some(1)).await;
    network.wait_for_record(|record| record.get_status() == OwnerStatus::Active).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn costly_challenge_of_one_analyst_neither_replaces_nor_postpones_that_of_another() {
    let (mut network, (sender, receiver)) = (Network::start(1).await, std::sync::mpsc::channel());
    network.corrupt_owner(SlowFirstChallenge(Some(receiver).into())).await;
    let terms =
        Vec::from_iter((0..2_000).map(|value| {
            format!("(dispense_amount = {value} AND days_supply <> {})", value % 300)
        }));
    let sql = format!("SELECT COUNT(*) FROM records WHERE {}", terms.join(" OR "));
    let colluding_analyst = network.connect_analyst(1, Network::build_options()).await;
    colluding_analyst.challenge_claim(network.get_claim(&sql).await).await.unwrap();
    network.session.query(CODE_SQL, &QueryOptions::default()).await.unwrap_err();

    let record = network.get_record().await;
    let [costly, later] = record.challenges.as_slice() else { panic!("{:?}", record.challenges) };
    assert!(later.deadline_ms < costly.deadline_ms);
    network.wait_for_record(|record| !record.challenges.as_slice()[1].is_open()).await;
    drop(sender);
    network.wait_for_record(|record| record.challenges.list_open().count() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn flood_of_proof_requests_and_challenges_excludes_no_honest_owner() {
    let network = Network::start(1).await;
    let attacker = &network.connect_analyst(1, Network::build_options()).await;
    let claim = network.get_claim(CODE_SQL).await;
    let request_proofs = async |age: u32| {
        let max_unproved_share = [PROVE_ALL, 0.05][age as usize % 2];
        for supply in 0.. {
            let sql = format!(
                "SELECT COUNT(*) FROM records WHERE age > {age} AND days_supply <> {}",
                supply % 300
            );
            attacker
                .query(&sql, &QueryOptions { max_unproved_share, ..Default::default() })
                .await
                .ok();
        }
    };
    let check_owner = async {
        let mut logged_count = 0;
        for _ in 0..20 {
            logged_count += usize::from(attacker.challenge_claim(claim.clone()).await.is_ok());
        }
        assert_eq!(logged_count, 1);
        let is_done = |record: &OwnerRecord| {
            assert_eq!(record.get_status(), OwnerStatus::Active);
            is_answered(record)
        };
        network.wait_for_record(is_done).await;
        assert!(
            network.session.query(GROUPED_SQL, &QueryOptions::default()).await.unwrap().is_proved()
        );
    };
    tokio::select! {
        _ = join_all((0..48).map(request_proofs)) => unreachable!("the flood has no end"),
        () = check_owner => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn challenge_must_equal_the_one_that_a_claim_justifies_and_discloses_no_scan() {
    let network = Network::start(1).await;
    let evidence = ChallengeEvidence {
        claim: network.get_claim(CODE_SQL).await,
        salt: [7; 32],
        contradiction: None,
    };
    let (session, owner_key) = (&network.session, derive_key("owner", 0).public_key());
    let valid =
        evidence.derive_request(session.trust(), session.state().catalog(), owner_key).unwrap();
    let contradiction = Some(Contradiction::Claim(evidence.claim.clone().into()));
    let unsupported = ChallengeEvidence { contradiction, ..evidence.clone() };
    let result = unsupported.derive_request(session.trust(), session.state().catalog(), owner_key);
    assert_eq!(result, Err(EvidenceError::NoContradiction));
    let sign_request = |request| {
        Write::sign_request(
            Action::Challenge(request),
            session.state().catalog(),
            &derive_key("analyst", 0),
        )
    };
    for request in [
        ChallengeRequest { proving_time_ms: 0, ..valid.clone() },
        ChallengeRequest { claim_digest: Hash::ZERO, ..valid.clone() },
        ChallengeRequest { encrypted_task: valid.encrypted_task.slice(1..), ..valid.clone() },
    ] {
        let result =
            session.submit_with_evidence(sign_request(request), encode(&evidence).into()).await;
        assert!(
            matches!(result, Err(QueryError::Rejected(Rejection::InvalidEvidence(_)))),
            "{result:?}"
        );
    }
    let (write, evidence) = (sign_request(valid), encode(&evidence));
    session.submit(write.clone()).await.unwrap_err();
    assert_eq!(network.get_record().await.challenges.as_slice(), []);

    let has_code = |bytes: &[u8]| bytes.windows(5).any(|window| window == b"A00.0");
    assert!(has_code(&evidence) && !has_code(&write.to_leaves().concat()));
    session.submit_with_evidence(write, evidence.into()).await.unwrap();
    network.wait_for_record(is_answered).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_reports_whether_the_owner_answered_its_challenge() {
    let audit_owner = async |answers_challenges, exit_code, expected| {
        let mut network = Network::start(1).await;
        network.corrupt_owner(ProofWithholdingOwner { answers_challenges }).await;
        network.get_claim(CODE_SQL).await;
        let output = run_command(&network, "audit --config analyst.toml --once", exit_code).await;
        assert!(output.contains(&format!("{expected} the challenge at log index")), "{output}");
    };
    tokio::join!(audit_owner(true, 0, "answered"), audit_owner(false, 4, "ignored"));
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_reports_no_violation_of_a_challenged_owner_that_is_offline() {
    let mut network = Network::start(1).await;
    // To a coordinator, a silent failure of the owner's link first looks like this.
    network.corrupt_owner(ProofWithholdingOwner { answers_challenges: false }).await;
    network.get_claim(CODE_SQL).await;
    let disconnect_owner = async {
        network.wait_for_record(|record| !record.challenges.as_slice().is_empty()).await;
        network.owners[0].set_availability(Availability::Offline);
    };
    let audit = run_command(&network, "audit --config analyst.toml --once", 5);
    let (output, ()) = tokio::join!(audit, disconnect_owner);
    assert!(output.contains("owner 0: unreachable"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn short_timeout_challenges_no_owner_whose_link_has_failed() {
    let network = Network::start(2).await;
    let answer = query_unproved(&network.session, CODE_SQL).await;
    network.prove_claim(&network.list_claims(&answer).await[0]).await;
    network.owners[OWNER.index()].set_availability(Availability::Stalled);
    // A loaded coordinator may read the last bytes late.
    tokio::time::sleep(vfq_protocol::limits::PING_TIMEOUT).await;
    let options = QueryOptions { timeout: Duration::from_secs(4), ..Default::default() };
    network.session.certify_answer(&answer, &options).await.unwrap_err();
    assert_eq!(network.get_record().await.challenges.as_slice().len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_whose_link_fails_silently_before_its_row_proof_is_not_challenged() {
    let network = Network::start(2).await;
    let answer = query_unproved(&network.session, CODE_SQL).await;
    let (state, claims) = (&answer.summary().state, network.list_claims(&answer).await);
    network.owners[0].set_availability(Availability::Stalled);
    // A loaded coordinator may read the last bytes late.
    tokio::time::sleep(vfq_protocol::limits::PING_TIMEOUT).await;
    let options = QueryOptions { timeout: Duration::from_secs(20), ..Default::default() };
    let mut stats = AnswerStats::default();
    let start = std::time::Instant::now();
    let check_claims =
        async { (network.session.check_claims(state, &claims, &mut stats).await, start.elapsed()) };
    let (result, (finding, report_delay)) =
        tokio::join!(network.session.certify_answer(&answer, &options), check_claims);
    assert!(report_delay < options.timeout, "the save ended before the failed link was reported");
    assert_eq!(network.get_record().await.challenges.as_slice().len(), 0);
    assert!(result.is_err() && matches!(finding, Finding::Unreachable), "{finding:?}");
}
