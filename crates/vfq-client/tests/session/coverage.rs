//! Owners without a usable root in the denominators of coverage.

use vfq_client::{ErrorKind, QueryError, verify_answer_file};
use vfq_core::entry::{Action, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_replica::testing::derive_key;

use crate::network::*;

/// Resets owner 4 after it has grown to half of all rows.
fn start_with_reset_owner() -> MockNetwork {
    let (network, reset) = (MockNetwork::start(), Action::ResetOwner(OwnerId(4)));
    network.lock().set_rows(4, count_rows_except(&[4]));
    network.lock().registry.submit_action(reset, &derive_key("steward", 0)).unwrap();
    network
}

#[tokio::test]
async fn reset_owner_counts_with_the_rows_of_its_last_root() {
    let network = start_with_reset_owner();
    let session = network.connect().await;
    let result = session.query(COUNT_ALL, &require_coverage(0.9)).await;
    assert!(matches!(result, Err(QueryError::Refused { .. })), "{:?}", result.map(drop));
    let live = session.query(COUNT_ALL, &require_coverage(0.5)).await.unwrap();
    let certified = session.certify_answer(&live, &Default::default()).await.unwrap();
    for answer in
        [verify_answer_file(certified.encode_file().unwrap(), session.trust()).unwrap(), live]
    {
        let report = &answer.summary().statements[0].owners;
        assert_eq!(report.count_excluded_rows(), count_rows_except(&[4]));
        let groups = report.compute_coverage_by(&answer.summary().state, |_| "all");
        assert_eq!((report.coverage.rows, groups["all"].rows), (0.5, 0.5));
    }
}

#[tokio::test]
async fn statement_that_selects_only_revoked_owners_is_an_error() {
    let network = MockNetwork::start();
    let state = network.lock().registry.state().clone();
    let mut enrollment = state.get_owner(OwnerId(4)).unwrap().enrollment.body.clone();
    (enrollment.sequence, enrollment.is_revoked) = (enrollment.sequence + 1, true);
    let revocation = Signed::sign(enrollment, state.network(), &derive_key("steward", 0));
    network.lock().registry.submit(&Write::EnrollOwner(revocation)).unwrap();
    let session = network.connect().await;
    for (condition, expected) in [
        ("owner_id = 4", Err(ErrorKind::Usage)),
        ("owner_id IN (4, 5)", Ok(vec![get_row_count(5)])),
        ("owner_id = 5 AND owner_id = 6", Ok(vec![0])),
    ] {
        let sql = format!("{COUNT_ALL} WHERE {condition}");
        let result = session.query(&sql, &require_coverage(1.0)).await;
        let counts = result.map(|answer| get_counts(&answer)).map_err(|error| error.kind());
        assert_eq!(counts, expected, "{condition}");
    }
}
