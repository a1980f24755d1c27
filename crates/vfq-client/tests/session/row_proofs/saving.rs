//! Answers with a row proof from every included owner.

use super::*;

#[tokio::test]
async fn live_answer_verifies_a_contradiction_and_a_saved_one_only_reports_it() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "E11.9".into(), 1);
    network.lock().owners[3].row_proof_outcome =
        Some(RowProofOutcome::Missing(MissingReason::Offline));
    let session = network.connect().await;
    let live = session.query(COUNT_DIABETES, &require_share(PROVE_ALL)).await.unwrap();
    let saved = verify_answer_file(live.encode_file().unwrap(), session.trust()).unwrap();
    for (answer, claimed_counts) in [(live, vec![100, 101]), (saved, Vec::new())] {
        assert_eq!(answer.excluded()[1].reason.is_verified(), !answer.is_saved());
        assert_eq!(get_counts(&answer), [1_800]);
        assert_eq!(list_exclusions(&answer), ["3 no_row_proof", "7 cross_check_failed"]);
        let report = build_reports(&answer, None).remove(0);
        let claims = report.excluded.iter().filter_map(|owner| owner.claimed_count);
        assert_eq!((report.assurance, Vec::from_iter(claims)), (Assurance::Proved, claimed_counts));
    }
    let options = QueryOptions { min_coverage: 0.95, ..require_share(PROVE_ALL) };
    assert_eq!(
        session.query(COUNT_DIABETES, &options).await.unwrap_err().kind(),
        ErrorKind::Refused
    );
}

#[tokio::test]
async fn certifying_an_answer_keeps_its_values_or_names_the_owner() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 1);
    let (session, options) = (network.connect().await, require_share(SHARE));
    let honest = session.query(COUNT_DIABETES, &options).await.unwrap();
    let dishonest = session.query(COUNT_CHOLERA, &options).await.unwrap();
    network.lock().set_rows(0, 2 * ROW_COUNT);
    session.sync().await.unwrap();

    let certified = session.certify_answer(&honest, &options).await.unwrap();
    assert_eq!((honest.is_proved(), certified.is_proved()), (false, true));
    assert_eq!(
        (certified.tables(), certified.checkpoint()),
        (honest.tables(), honest.checkpoint())
    );
    let error = session.certify_answer(&dishonest, &options).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Verification);
    assert!(error.to_string().ends_with("the rows of owner 7 contradict its contribution"));
}

#[tokio::test]
async fn one_statement_of_a_group_is_saved_without_the_others_but_with_their_exclusions() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
    let session = network.connect().await;
    let group = session.query_group(&[COUNT_CHOLERA, COUNT_DIABETES], &require_share(SHARE)).await;
    let selected = group.unwrap().select_statement(1).unwrap();
    let certified = session.certify_answer(&selected, &QueryOptions::default()).await.unwrap();
    let content = certified.encode_file().unwrap();
    let saved: Signed<SavedAnswer> = ANSWER_FORMAT.decode(&content).unwrap();
    assert_eq!((saved.body.statements.len(), saved.body.row_proofs.len()), (1, 1));
    let answer = verify_answer_file(content, session.trust()).unwrap();
    assert_eq!(
        (get_counts(&answer), list_exclusions(&answer)),
        (vec![1_900], vec!["7 other_statement".into()])
    );
}

#[tokio::test]
async fn full_proof_excludes_an_owner_that_has_lost_its_version() {
    let network = MockNetwork::start();
    network.lock().owners[4].row_proof_outcome =
        Some(RowProofOutcome::Missing(MissingReason::UnknownVersion));
    let session = network.connect().await;
    let answer = session.query(COUNT_DIABETES, &require_share(PROVE_ALL)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["4 no_row_proof"]);
}
