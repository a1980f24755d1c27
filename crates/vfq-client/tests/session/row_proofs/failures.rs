//! Failures of coordinators, of the client and of owners' queues during row proofs.

use super::*;

#[tokio::test]
async fn one_coordinator_cannot_withhold_or_alter_row_proofs() {
    use Behavior::*;
    for behavior in
        [Silent, ClaimsOffline, DropsProofs, AltersProofs, SwapsProofs, Overloaded, ClaimsLate]
    {
        let network = MockNetwork::start();
        let session = network.connect().await;
        let sql = format!("{COUNT_DIABETES} AND owner_id < 6");
        let answer = session.query(&sql, &require_share(PROVE_NONE)).await.unwrap();
        network.lock().behaviors[0] = behavior;
        let answer = session.certify_answer(&answer, &QueryOptions::default()).await.unwrap();
        assert_eq!(list_proved(&answer), [0, 1, 2, 3, 4, 5], "{behavior:?}");
    }
}

#[tokio::test]
async fn pause_of_the_client_excludes_no_owner() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    // The mock shares the client's thread.
    network.lock().before_next_row_proof =
        Some(Box::new(|_| std::thread::sleep(Duration::from_secs(16))));
    let sql = format!("{COUNT_DIABETES} AND owner_id = 0");
    assert!(
        session.query(&sql, &require_share(PROVE_ALL)).await.is_ok_and(|answer| answer.is_proved())
    );
}

#[tokio::test]
async fn restart_of_both_coordinators_excludes_no_owner() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let sql = format!("{COUNT_DIABETES} AND owner_id < 3");
    let answer = session.query(&sql, &require_share(PROVE_NONE)).await.unwrap();
    network.lock().is_down.send_replace(true);

    let progress = Arc::new(Notify::new());
    let notifier = progress.clone();
    let options = QueryOptions {
        on_progress: Some(Arc::new(move |_| notifier.notify_one())),
        ..Default::default()
    };
    let restart_coordinators = async {
        for _ in 0..10 {
            progress.notified().await;
        }
        // The analyst reconnects before the owners.
        let mut backend = network.lock();
        backend.behaviors = [Behavior::ClaimsOffline; 2];
        backend.before_next_row_proof =
            Some(Box::new(|backend| backend.behaviors = [Behavior::Honest; 2]));
        backend.is_down.send_replace(false);
    };
    let mut certification = std::pin::pin!(session.certify_answer(&answer, &options));
    tokio::select! {
        result = &mut certification => panic!("returned before the restart: {:?}", result.err()),
        () = restart_coordinators => {}
    }
    assert_eq!(list_proved(&certification.await.unwrap()), [0, 1, 2]);
}

#[tokio::test]
async fn failure_of_both_coordinators_during_row_proofs_excludes_no_owner() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_DIABETES} AND owner_id = 7"));
    network.lock().before_next_proof =
        Some(|backend| backend.behaviors = [Behavior::DropsProofs; 2]);
    let options = QueryOptions { timeout: Duration::from_secs(3), ..require_share(SHARE) };
    let error = session.query(&sql, &options).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
}

#[tokio::test]
async fn backlog_refuses_the_queries_of_any_session() {
    let network = MockNetwork::start();
    network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Backlogged);
    let (session, sql) = (network.connect().await, format!("{COUNT_DIABETES} AND owner_id < 2"));
    let options = QueryOptions { min_coverage: 0.1, ..require_share(SHARE) };
    let error = session.query(&sql, &options).await.unwrap_err();
    assert_eq!(error.to_string(), "overloaded: owner 1 has a backlog of row proofs");
    // Neither a recent proof nor a batch exempts a session.
    network.lock().owners[1].row_proof_outcome = None;
    session.query(&sql, &options).await.unwrap();
    network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Backlogged);
    for result in futures::future::join_all([(); 3].map(|()| session.query(&sql, &options))).await {
        assert_eq!(result.unwrap_err().to_string(), error.to_string());
    }
}

#[tokio::test]
async fn lasting_backlog_refuses_a_query_while_its_session_has_another_at_the_owner() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_ALL} WHERE owner_id = 1"));
    let options = QueryOptions { timeout: Duration::from_secs(40), ..require_share(SHARE) };
    let (sender, request_received) = tokio::sync::oneshot::channel();
    network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Accepted);
    network.lock().before_next_row_proof = Some(Box::new(|_| sender.send(()).unwrap()));
    // This query is not polled after its request, so it keeps its reservation of the owner.
    let mut admitted_query = std::pin::pin!(session.query(&sql, &options));
    tokio::select! {
        result = &mut admitted_query => panic!("returned without a proof: {:?}", result.err()),
        _ = request_received => {}
    }
    network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Backlogged);
    let error = session.query(&sql, &options).await.unwrap_err();
    assert_eq!(error.to_string(), "overloaded: owner 1 has a backlog of row proofs");
}

/// The batch exceeds the queries that a session may have at one owner.
#[tokio::test]
async fn batch_that_needs_the_proofs_of_one_owner_waits_for_them() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_ALL} WHERE owner_id = 1"));
    let options = require_share(SHARE);
    let queries = (0..40).map(|_| session.query(&sql, &options));
    for answer in futures::future::try_join_all(queries).await.unwrap() {
        assert_eq!((get_counts(&answer), list_proved(&answer)), (vec![get_row_count(1)], vec![1]));
    }
}
