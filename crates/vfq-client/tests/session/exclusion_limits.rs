//! Open faults in the exclusion of owners. Each test asserts the right behavior.

use vfq_client::{PROVE_ALL, QueryOptions};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::RowProofOutcome;

use crate::network::*;

#[tokio::test]
#[should_panic(expected = "known issue: one coordinator hides healthy owners")]
async fn known_issue_one_coordinator_hides_owners_while_the_other_is_late() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    // Owners whose first coordinator has answered honestly meet the coverage.
    network.lock().behaviors = [Behavior::Honest, Behavior::Silent];
    network.lock().before_next_proof =
        Some(|backend| backend.behaviors[0] = Behavior::ClaimsOffline);
    let answer = session.query(COUNT_ALL, &require_coverage(0.1)).await.ok();
    assert!(
        answer.is_none_or(|answer| answer.excluded().is_empty()),
        "known issue: one coordinator hides healthy owners"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a lost link excludes a healthy owner")]
async fn known_issue_lost_link_excludes_no_owner_while_its_other_coordinator_is_overloaded() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    network.lock().behaviors = [Behavior::LosesOneOwner, Behavior::Overloaded];
    let answer = session.query(COUNT_ALL, &require_coverage(0.9)).await.ok();
    assert!(
        answer.is_none_or(|answer| answer.excluded().is_empty()),
        "known issue: a lost link excludes a healthy owner"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a colluding coordinator delays every query")]
async fn known_issue_each_query_waits_for_an_owner_that_colludes_with_a_coordinator() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_ALL} WHERE owner_id = 1"));
    network.lock().behaviors = [Behavior::Honest, Behavior::ClaimsLate];
    network.lock().owners[1].row_proof_outcome =
        Some(RowProofOutcome::Missing(MissingReason::Offline));
    let options = QueryOptions { max_unproved_share: PROVE_ALL, ..require_coverage(0.1) };
    let first_error = session.query(&sql, &options).await.unwrap_err();
    let options = QueryOptions { timeout: std::time::Duration::from_secs(3), ..options };
    let second_error = session.query(&sql, &options).await.unwrap_err();
    assert_eq!(
        second_error.kind(),
        first_error.kind(),
        "known issue: a colluding coordinator delays every query"
    );
}
