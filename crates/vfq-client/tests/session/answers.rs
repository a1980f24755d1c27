//! Exclusions, coverage and groups of statements.

use vfq_client::{CoverageScope, ErrorKind, QueryError, QueryOptions};
use vfq_core::entry::Action;
use vfq_core::ids::OwnerId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_replica::testing::derive_key;

use crate::network::*;

#[tokio::test]
async fn applies_the_threshold_to_owners_and_to_rows() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    // Owner 0 has 2.6% of the rows, and owner 19 has 7.4%.
    for (owner, min_coverage, is_answered) in
        [(0, 0.95, true), (0, 0.96, false), (19, 0.95, false), (19, 0.92, true)]
    {
        network.lock().owners[owner].is_offline = true;
        match session.query(COUNT_ALL, &require_coverage(min_coverage)).await {
            Ok(answer) if is_answered => assert_eq!(answer.coverage().owners, 0.95),
            Err(QueryError::Refused { summary, .. }) if !is_answered => {
                assert_eq!(summary.statements[0].owners.excluded[0].owner.index(), owner);
            }
            other => panic!("owner {owner}, min_coverage {min_coverage}: {:?}", other.err()),
        }
        network.lock().owners[owner].is_offline = false;
    }
}

#[tokio::test]
async fn rejects_a_threshold_that_is_not_a_fraction() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    for min_coverage in [-0.1, 95.0, f64::NAN] {
        let error = session.query(COUNT_ALL, &require_coverage(min_coverage)).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Usage);
    }
}

#[tokio::test]
async fn measures_coverage_among_the_selected_owners() {
    let network = MockNetwork::start();
    for owner in [0, 3] {
        network.lock().owners[owner].is_offline = true;
    }
    let sql = "SELECT COUNT(*) FROM records WHERE owner_kind = 'pharmacy'";
    let answer = network.connect().await.query(sql, &require_coverage(0.9)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["3 offline"]);
    let owners = &answer.summary().statements[0].owners;
    assert_eq!(owners.count_excluded_rows(), get_row_count(3));
    let by_region = owners.compute_coverage_by(&answer.summary().state, |owner| &owner.region);
    let fractions: Vec<_> =
        by_region.iter().map(|(name, part)| (name.as_str(), part.owners)).collect();
    assert_eq!(fractions, [("midwest", 1.0), ("west", 0.8)]);
}

#[tokio::test]
async fn gives_a_group_one_owner_set_and_can_scope_it_to_holders() {
    let network = MockNetwork::start();
    for owner in [1, 2] {
        let mut backend = network.lock();
        let attribute = Attribute::new("smoker", ValueType::Boolean);
        backend.registry.announce_attribute(OwnerId(owner), attribute).unwrap();
        backend.set_rows(owner, 500);
    }
    let session = network.connect().await;
    let statements = [COUNT_ALL, "SELECT COUNT(*) FROM records WHERE smoker IS NULL"];
    let refusal = session.query_group(&statements, &require_coverage(0.5)).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::Refused);

    let options = QueryOptions { coverage_scope: CoverageScope::Holders, ..require_coverage(1.0) };
    let answer = session.query_group(&statements, &options).await.unwrap();
    assert_eq!(get_counts(&answer), [1_000, 1_000]);
    assert_eq!(list_exclusions(&answer)[..2], ["0 missing_attribute", "3 missing_attribute"]);
    let summary = &answer.summary().statements[1];
    let attribute = *summary.attributes.first().unwrap();
    let predating_count = summary.owners.count_predating_rows(&answer.summary().state, attribute);
    assert_eq!(predating_count, get_row_count(1) + get_row_count(2));

    for (condition, expected_count) in
        [("smoker IS NULL OR smoker IS NOT NULL", 1_000), ("smoker AND NOT smoker", 0)]
    {
        let answer =
            session.query(&format!("{COUNT_ALL} WHERE {condition}"), &options).await.unwrap();
        assert_eq!(answer.summary().statements[0].owners.included, [OwnerId(1), OwnerId(2)]);
        assert_eq!(get_counts(&answer), [expected_count]);
    }

    let without_holders = "SELECT COUNT(*) FROM records WHERE smoker AND owner_id > 2";
    let refusal = session.query(without_holders, &options).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::Refused);
    let without_owners = "SELECT COUNT(*) FROM records WHERE smoker AND owner_id > 1000";
    assert_eq!(get_counts(&session.query(without_owners, &options).await.unwrap()), [0]);
}

#[tokio::test]
async fn excludes_a_suspended_owner_and_finds_it_in_an_earlier_answer() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let earlier = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    assert_eq!(earlier.list_discredited_owners(&session.state()), []);

    let report = network.lock().registry.build_fraud_report(OwnerId(4));
    let entry_index = session.submit_action(report).await.unwrap().index();
    let later = session.query(COUNT_ALL, &require_coverage(0.9)).await.unwrap();
    assert_eq!(list_exclusions(&later), ["4 suspended"]);
    assert_eq!(get_counts(&later), [count_rows_except(&[4])]);

    let reset = Action::ResetOwner(OwnerId(4));
    network.lock().registry.submit_action(reset, &derive_key("steward", 0)).unwrap();
    let current = session.sync().await.unwrap();
    assert_eq!(earlier.list_discredited_owners(&current), [(OwnerId(4), entry_index)]);
    assert_eq!(later.list_discredited_owners(&current), []);
}

#[tokio::test]
async fn syncs_once_before_it_reports_an_unknown_column() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let attribute = Attribute::new("is_urgent", ValueType::Boolean);
    network.lock().registry.announce_attribute(OwnerId(0), attribute).unwrap();
    let options = require_coverage(0.0);
    for (column, is_unknown) in [("is_urgent", false), ("is_absent", true)] {
        let result = session.query(&format!("{COUNT_ALL} WHERE {column}"), &options).await;
        assert_eq!(matches!(result, Err(QueryError::Sql { .. })), is_unknown, "{column}");
    }
}
