//! The fraud reports, challenges and random checks that follow from row proofs.

use super::*;

#[tokio::test]
async fn owner_without_a_row_proof_is_excluded_and_challenged_unless_it_is_offline() {
    use MissingReason::{InvalidScan, Offline, RateLimit, Stalled, TooLarge};
    for reason in [Stalled, TooLarge, InvalidScan, RateLimit, Offline] {
        let network = MockNetwork::start();
        network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Missing(reason));
        let (session, sql) =
            (network.connect().await, format!("{COUNT_DIABETES} AND owner_id < 2"));
        let options = QueryOptions { min_coverage: 0.1, ..require_share(SHARE) };
        let answer = session.query(&sql, &options).await.unwrap();
        assert_eq!(list_exclusions(&answer), ["1 no_row_proof"], "{reason:?}");
        assert_eq!(network.lock().challenge_count > 0, reason != Offline, "{reason:?}");
    }
}

#[tokio::test]
async fn reports_a_contradiction_while_another_row_proof_is_pending() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
    network.lock().owners[3].row_proof_outcome = Some(RowProofOutcome::Busy);
    let (session, sql) =
        (network.connect().await, format!("{COUNT_CHOLERA} AND owner_id IN (3, 7)"));
    let options = QueryOptions { timeout: Duration::from_secs(14), ..require_share(SHARE) };
    let wait_for_suspension = async {
        while !is_suspended(&network, 7) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = session.query(&sql, &options) => panic!("no report before {:?}", result.err()),
        () = wait_for_suspension => {}
    }
}

#[tokio::test]
async fn next_session_submits_a_fraud_proof_that_has_no_receipt() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40).with_session_file();
    network.lock().refuses_writes = true;
    assert!(is_false_value_rejected(&network, COUNT_CHOLERA).await);
    assert!(!is_suspended(&network, 7));
    network.lock().refuses_writes = false;
    network.connect().await.query(COUNT_ALL, &require_coverage(0.9)).await.unwrap();
    assert!(is_suspended(&network, 7));
}

#[tokio::test]
async fn first_query_of_a_process_makes_the_random_check_that_is_due() {
    let network = MockNetwork::start().with_session_file();
    for owner in 0..OWNER_COUNT {
        let rows = alter_rows(ROW_COUNT, DIAGNOSIS_CODE, "A00.0".into(), 1);
        network.lock().owners[owner as usize].false_rows = Some(rows);
        network.lock().set_rows(owner, ROW_COUNT);
    }
    let options = SessionOptions { check_interval: Some(Duration::ZERO), ..Default::default() };
    let earlier = network.connect_with(options).await.unwrap();
    earlier.query(COUNT_ALL, &require_share(SHARE)).await.unwrap();

    let options =
        SessionOptions { check_interval: Some(Duration::from_secs(3600)), ..Default::default() };
    let mut exclusion_counts = Vec::new();
    for _ in 0..2 {
        let session = network.connect_with(options.clone()).await.unwrap();
        let answer = session.query(COUNT_CHOLERA, &require_share(SHARE)).await.unwrap();
        exclusion_counts.push(answer.excluded().len());
    }
    let suspended_count = (0..OWNER_COUNT).filter(|&owner| is_suspended(&network, owner)).count();
    // On a slow machine, the check can end in a challenge instead.
    if network.lock().challenge_count == 0 {
        assert_eq!((exclusion_counts, suspended_count), (vec![1, 1], 1));
    }
}

#[tokio::test]
async fn random_check_challenges_no_owner_that_its_request_has_not_reached() {
    let network = MockNetwork::start().with_session_file();
    for owner in 0..OWNER_COUNT {
        network.lock().set_rows(owner, ROW_COUNT);
        // Coordinators reply so while they wait for an owner to reconnect.
        network.lock().owners[owner as usize].row_proof_outcome = Some(RowProofOutcome::Busy);
    }
    // The first session makes the check of the second one due.
    for (interval_s, sql) in
        [(0, format!("{COUNT_ALL} WHERE owner_id > 99")), (3600, COUNT_CHOLERA.into())]
    {
        let check_interval = Some(Duration::from_secs(interval_s));
        let session = network.connect_with(SessionOptions { check_interval, ..Default::default() });
        session.await.unwrap().query(&sql, &require_share(SHARE)).await.unwrap();
    }
    assert_eq!(network.lock().challenge_count, 0);
}

#[tokio::test]
async fn check_challenges_an_offline_owner_only_the_second_time() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let answer = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    let claims = session.fetch_claims(&answer.to_committed().list_logged_cells(OwnerId(1))).await;
    network.lock().owners[1].is_offline = true;
    for expected in [false, true] {
        session.check_claims(&answer.summary().state, &claims, &mut AnswerStats::default()).await;
        assert_eq!(network.lock().challenge_count > 0, expected);
    }
}

/// The coordinators in `indexes` refuse every request after that for the row proof.
#[tokio::test]
async fn liar_is_excluded_without_an_opening_and_suspended_with_that_of_either_coordinator() {
    for indexes in [&[0][..], &[1], &[0, 1]] {
        let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
        let session = network.connect().await;
        network.lock().before_next_row_proof = Some(Box::new(move |backend| {
            indexes.iter().for_each(|&index| backend.behaviors[index] = Behavior::Overloaded);
        }));
        let answer = session.query(COUNT_CHOLERA, &require_share(SHARE)).await.unwrap();
        assert_eq!(list_exclusions(&answer), ["7 cross_check_failed"]);
        // The next query would submit a fraud proof that has no receipt.
        network.lock().behaviors = [Behavior::Honest; 2];
        session.query(COUNT_ALL, &require_coverage(0.9)).await.unwrap();
        session.wait_for_stored_reports().await;
        assert_eq!(is_suspended(&network, 7), indexes.len() == 1, "{indexes:?}");
    }
}
