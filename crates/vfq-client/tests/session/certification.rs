//! Adding the row proofs for a file to an answer, while its owners come and go.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use vfq_client::{Answer, ErrorKind, QueryError, QueryOptions, Session, verify_answer_file};
use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::RowProofOutcome;

use crate::network::*;

const STATEMENTS: [&str; 2] = [
    "SELECT COUNT(*) FROM records WHERE owner_id < 2",
    "SELECT COUNT(*) FROM records WHERE owner_id < 2 AND sex = 'F'",
];

/// Returns an answer of owners 0 and 1 that has no row proof.
async fn query_unproved() -> (MockNetwork, Session, Answer) {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let answer = session.query_group(&STATEMENTS, &require_coverage(1.0)).await.unwrap();
    (network, session, answer)
}

fn set_online_owner(network: &MockNetwork, online_index: usize) {
    for (index, owner) in network.lock().owners.iter_mut().enumerate() {
        owner.is_offline = index != online_index;
    }
}

/// Returns options that report the number of proofs so far.
fn observe_progress() -> (QueryOptions, watch::Receiver<usize>) {
    let (sender, finished_count) = watch::channel(0);
    let on_progress = move |progress: vfq_client::Progress| {
        sender.send_replace(progress.finished_count);
    };
    (
        QueryOptions { on_progress: Some(Arc::new(on_progress)), ..Default::default() },
        finished_count,
    )
}

#[tokio::test]
async fn waits_for_owners_that_are_never_online_together() {
    let (network, session, answer) = query_unproved().await;
    set_online_owner(&network, 0);
    let (options, mut finished_count) = observe_progress();
    let alternate_owners = async {
        finished_count.wait_for(|&count| count == STATEMENTS.len()).await.unwrap();
        set_online_owner(&network, 1);
        std::future::pending().await
    };
    let certified = tokio::select! {
        result = session.certify_answer(&answer, &options) => result.unwrap(),
        never = alternate_owners => never,
    };
    let saved = verify_answer_file(certified.encode_file().unwrap(), session.trust()).unwrap();
    assert_eq!((saved.is_proved(), saved.tables()), (true, answer.tables()));
}

#[tokio::test]
async fn retry_keeps_the_proofs_of_a_cancelled_attempt_and_names_the_missing_owners() {
    let (network, session, group) = query_unproved().await;
    let select_statement = || group.select_statement(1).unwrap();
    set_online_owner(&network, 0);
    let (first, (options, mut finished_count)) = (select_statement(), observe_progress());
    tokio::select! {
        result = session.certify_answer(&first, &options) => panic!("{:?}", result.err()),
        _ = finished_count.wait_for(|&count| count == 1) => {}
    }

    set_online_owner(&network, 2);
    let brief = QueryOptions { timeout: Duration::from_secs(2), ..Default::default() };
    let error = session.certify_answer(&select_statement(), &brief).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert!(
        matches!(&error, QueryError::ProofsPending { owners, .. } if owners.iter().eq(&[OwnerId(1)])),
        "{error}"
    );

    set_online_owner(&network, 1);
    assert!(session.certify_answer(&select_statement(), &options).await.unwrap().is_proved());
}

#[tokio::test]
async fn fails_before_its_timeout_if_an_owner_refuses() {
    let (network, session, answer) = query_unproved().await;
    network.lock().owners[1].row_proof_outcome =
        Some(RowProofOutcome::Missing(MissingReason::Declined));
    let error = session.certify_answer(&answer, &QueryOptions::default()).await.unwrap_err();
    assert!(error.to_string().ends_with(": owner 1 gave no row proof"), "{error}");
}

#[tokio::test]
async fn syncs_once_before_an_answer_is_ready_to_be_saved() {
    let (network, session, answer) = query_unproved().await;
    network.lock().sync_count = 0;
    session.certify_answer(&answer, &QueryOptions::default()).await.unwrap();
    assert!(std::mem::take(&mut network.lock().sync_count) > 0);
    network.lock().behaviors = [Behavior::Silent; 2];
    session.replicate_checkpoints(&answer).await.unwrap();
}
