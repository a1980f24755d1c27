use std::ops::Range;

use bytes::Bytes;
use vfq_core::base_schema::DISPENSE_AMOUNT;
use vfq_core::entry::{Action, OwnerEnrollment, Write};
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::keys::Signed;
use vfq_core::predicate::Predicate;
use vfq_core::scan::Scan;
use vfq_plan::Plan;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_sql::parse_query;
use vfq_verify::answer::{
    AnswerError, AnswerVerifier, CoveragePolicy, CoverageScope, Statement, VerifiedAnswer,
};
use vfq_verify::proof::MAX_SCAN_GROUPS;

use crate::{publish_values, start_registry, verify_state};

const SQL: &str = "SELECT COUNT(*) FROM records GROUP BY dispense_amount";
const GROUP_LIMIT: i64 = MAX_SCAN_GROUPS as i64;

/// Commits one owner for each of `ranges`, with a row for each amount in it. Returns the registry
/// and each owner's proof for [`SQL`].
fn commit_owners(ranges: &[Range<i64>]) -> (TestRegistry, Vec<(OwnerId, Bytes)>) {
    let mut registry = start_registry(ranges.len() as u32, DISPENSE_AMOUNT);
    let scan = Scan::select_cells(&registry.state().catalog().views()[0].view, Predicate::TRUE);
    let mut proofs = Vec::new();
    for (owner, amounts) in (0..).map(OwnerId).zip(ranges) {
        let views = publish_values(&mut registry, owner, amounts.clone().map(Into::into));
        let mut proof = Vec::new();
        views.prove(&scan, &mut proof).unwrap();
        proofs.push((owner, proof.into()));
    }
    (registry, proofs)
}

pub fn bind_statement(
    registry: &TestRegistry,
    statement: Statement,
    min_coverage: f64,
) -> Result<AnswerVerifier, AnswerError> {
    let query = parse_query(&statement.sql, registry.state().catalog().attributes()).unwrap();
    let policy = CoveragePolicy { min_coverage, scope: CoverageScope::All };
    AnswerVerifier::new(&verify_state(registry), policy, vec![(statement, query)])
}

fn create_verifier(registry: &TestRegistry, min_coverage: f64) -> AnswerVerifier {
    let statement = Statement::new(SQL, Plan::Views(vec![ViewId(0)]));
    bind_statement(registry, statement, min_coverage).unwrap()
}

fn list_exclusions(answer: &VerifiedAnswer) -> Vec<String> {
    let exclusions = answer.excluded().iter();
    exclusions.map(|exclusion| format!("{} {}", exclusion.owner, exclusion.reason)).collect()
}

#[test]
fn excludes_the_owners_with_the_most_groups_in_any_order_of_arrival() {
    let half = GROUP_LIMIT / 2;
    // Owner 1 exceeds the limit by itself. Owners 3 and 4 do so only together with a third owner.
    let (registry, proofs) =
        commit_owners(&[-20..0, 0..GROUP_LIMIT + 1, -30..-10, 0..half, half..GROUP_LIMIT]);
    for (order, batch_size) in [([0, 1, 2, 3, 4], 5), ([4, 3, 2, 1, 0], 1), ([1, 3, 4, 0, 2], 2)] {
        let mut verifier = create_verifier(&registry, 0.0);
        for batch in order.map(|index| proofs[index].clone()).chunks(batch_size) {
            assert_eq!(verifier.add_contributions(0, batch.to_vec()), []);
        }
        assert_eq!(verifier.scans()[0].slots().list_missing().count(), 0, "{order:?}");
        let answer = verifier.finish().unwrap();
        assert_eq!(list_exclusions(&answer), [1, 3, 4].map(|id| format!("{id} too_many_groups")));
        let counts = answer.table().rows.iter().map(|row| row.record_counts[0]);
        assert_eq!(Vec::from_iter(counts), [[1; 10], [2; 10], [1; 10]].concat());

        let mut offline_verifier = create_verifier(&registry, 0.0);
        offline_verifier
            .add_saved_contributions(answer.list_view_scans().cloned().collect())
            .unwrap();
        let saved = offline_verifier.finish().unwrap();
        assert_eq!((saved.table(), saved.excluded()), (answer.table(), answer.excluded()));
    }
}

#[test]
fn refuses_a_result_to_which_all_owners_add_too_many_groups() {
    let share = GROUP_LIMIT / 8;
    let ranges = Vec::from_iter((0..10).map(|index| index * share..(index + 1) * share));
    let (registry, proofs) = commit_owners(&ranges);
    let mut verifier = create_verifier(&registry, 0.8);
    verifier.add_contributions(0, proofs[..8].to_vec());
    assert!(verifier.is_coverage_met(|_| false), "a scan may have exactly MAX_SCAN_GROUPS groups");
    verifier.add_contributions(0, proofs[8..].to_vec());
    assert!(!verifier.is_coverage_met(|_| true), "no retry can help");
    let error = verifier.finish().unwrap_err();
    assert!(matches!(error, AnswerError::Refused(_)));
    assert!(error.to_string().ends_with("use fewer or coarser groups"), "{error}");
}

#[test]
fn counts_only_active_owners_and_leaves_revoked_ones_out_of_coverage() {
    let (mut registry, proofs) = commit_owners(&[0..1, 0..2, 0..3, 0..4]);
    let steward_key = derive_key("steward", 0);
    let enrollment = registry.state().get_owner(OwnerId(1)).unwrap().enrollment.body.clone();
    let revocation = OwnerEnrollment { sequence: 1, is_revoked: true, ..enrollment };
    let revocation = Signed::sign(revocation, registry.state().network(), &steward_key);
    registry.submit(&Write::EnrollOwner(revocation)).unwrap();
    let challenge = Action::Challenge(registry.build_challenge(OwnerId(2)));
    for action in [challenge, Action::ResetOwner(OwnerId(3))] {
        registry.submit_action(action, &steward_key).unwrap();
    }
    registry.advance_clock(11 * registry.state().catalog().limits().challenge_timeout_ms);

    let mut verifier = create_verifier(&registry, 0.125);
    let rejections = verifier.add_contributions(0, proofs);
    assert_eq!(Vec::from_iter(rejections.iter().map(|(owner, _)| owner.0)), [1, 2, 3]);
    let answer = verifier.finish().unwrap();
    assert_eq!(list_exclusions(&answer), ["2 challenge_overdue", "3 no_root"]);
    assert_eq!((answer.coverage().owners, answer.coverage().rows), (1.0 / 3.0, 0.125));
    assert_eq!(Vec::from_iter(answer.table().rows.iter().map(|row| row.record_counts[0])), [1]);
}

#[test]
fn report_on_the_owner_prevails_over_a_failure_of_the_other_coordinator() {
    use vfq_verify::answer::ReportedReason::{
        Offline, Overloaded, RateLimit, Timeout, Unreachable,
    };
    for failure in [Timeout, Unreachable, Overloaded] {
        for reason in [Offline, RateLimit] {
            assert_eq!([reason.combine(failure), failure.combine(reason)], [reason; 2]);
        }
    }
}
