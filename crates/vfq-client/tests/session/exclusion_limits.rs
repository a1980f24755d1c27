//! Open faults in the exclusion of owners. Each test asserts the right behavior.

use vfq_client::{PROVE_ALL, QueryOptions};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::RowProofOutcome;

use crate::network::*;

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
