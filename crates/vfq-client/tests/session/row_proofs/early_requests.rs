//! Row proofs that are requested during the round, because row counts alone require them.

use super::*;

/// Owner 7 has over 5% of the rows. Owner 3 has fewer, but all cases of cholera.
fn start_with_large_owner() -> MockNetwork {
    let network = MockNetwork::start();
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, ROW_COUNT));
    network.lock().set_rows(7, 2 * ROW_COUNT);
    network.lock().replace_rows(3, alter_rows(ROW_COUNT, DIAGNOSIS_CODE, "A00.0".into(), 30));
    network
}

#[tokio::test]
async fn large_owner_is_asked_once_before_the_results_and_others_after_them() {
    let network = start_with_large_owner();
    let session = network.connect().await;
    session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    network.lock().hold_results_until_row_proof();
    let answer = session.query(COUNT_CHOLERA, &require_share(SHARE)).await.unwrap();
    assert_eq!((list_proved(&answer), get_counts(&answer)), (vec![3, 7], vec![30]));
    let requests = network.lock().row_proof_requests.clone();
    assert_eq!(requests[0].1, 7);
    assert!(!requests[1..].contains(&requests[0]), "requests {requests:?}");
}

#[tokio::test]
async fn answer_does_not_wait_for_the_proof_of_an_owner_that_the_round_excludes() {
    let network = start_with_large_owner();
    network.lock().owners[7].is_offline = true;
    network.lock().owners[7].row_proof_outcome = Some(RowProofOutcome::Accepted);
    let options = QueryOptions { min_coverage: 0.5, ..require_share(SHARE) };
    let answer = network.connect().await.query(COUNT_CHOLERA, &options).await.unwrap();
    assert_eq!(list_proved(&answer), [3]);
    assert_eq!(list_exclusions(&answer), ["7 offline"]);
    assert!(network.lock().row_proof_requests.iter().any(|&(_, owner)| owner == 7));
}

#[tokio::test]
async fn owner_with_large_cells_is_asked_once_before_the_log_proofs() {
    let count_by_code = "SELECT COUNT(*) FROM records GROUP BY diagnosis_code";
    for (sql, is_partial) in [(COUNT_CHOLERA, false), (count_by_code, true)] {
        let network = start_with_outbreak(None);
        let session = network.connect().await;
        session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
        network.lock().hold_log_proofs_until_row_proof();
        let answer = session.query(sql, &require_share(SHARE)).await.unwrap();
        let summary = &answer.summary().statements[0];
        let proved = if is_partial { &summary.partly_proved } else { &summary.proved };
        assert_eq!((&proved[..], answer.stats.round_count), (&[OwnerId(7)][..], 1), "{sql}");
        let requests = network.lock().row_proof_requests.clone();
        assert!(requests.iter().all(|&(_, owner)| owner == 7), "requests {requests:?}");
        assert!(!requests[1..].contains(&requests[0]), "requests {requests:?}");
    }
}
