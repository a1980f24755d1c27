//! The exclusions and fraud reports that follow from row proofs.

use super::*;

#[tokio::test]
async fn owner_without_a_row_proof_is_excluded() {
    use MissingReason::{InvalidScan, Offline, RateLimit, Stalled, TooLarge};
    for reason in [Stalled, TooLarge, InvalidScan, RateLimit, Offline] {
        let network = MockNetwork::start();
        network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Missing(reason));
        let (session, sql) =
            (network.connect().await, format!("{COUNT_DIABETES} AND owner_id < 2"));
        let options = QueryOptions { min_coverage: 0.1, ..require_share(SHARE) };
        let answer = session.query(&sql, &options).await.unwrap();
        assert_eq!(list_exclusions(&answer), ["1 no_row_proof"], "{reason:?}");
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
async fn check_tells_a_withheld_proof_from_an_offline_owner() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let answer = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    let claims = session.fetch_claims(&answer.to_committed().list_logged_cells(OwnerId(1))).await;
    for (reason, expected) in
        [(MissingReason::Stalled, "Withheld"), (MissingReason::Offline, "Unreachable")]
    {
        network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Missing(reason));
        let (state, stats) = (&answer.summary().state, &mut AnswerStats::default());
        assert_eq!(format!("{:?}", session.check_claims(state, &claims, stats).await), expected);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: a liar without an opening is not suspended")]
async fn known_issue_liar_is_suspended_without_an_opening() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
    let session = network.connect().await;
    network.lock().before_next_row_proof =
        Some(Box::new(|backend| backend.behaviors = [Behavior::Overloaded; 2]));
    let answer = session.query(COUNT_CHOLERA, &require_share(SHARE)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["7 cross_check_failed"]);
    network.lock().behaviors = [Behavior::Honest; 2];
    session.query(COUNT_ALL, &require_coverage(0.9)).await.unwrap();
    session.wait_for_stored_reports().await;
    assert!(is_suspended(&network, 7), "known issue: a liar without an opening is not suspended");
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
