use std::ops::Range;

use vfq_core::entry::{Action, OwnerEnrollment, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::root::RowCounters;
use vfq_core::row_scan::CellCodec;
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::{TestRegistry, TestRound, derive_key};
use vfq_sql::parse_query;
use vfq_verify::MAX_SCAN_GROUPS;
use vfq_verify::answer::{
    AnswerError, AnswerVerifier, Assurance, ContributionError, CoveragePolicy, CoverageScope,
    Statement, VerifiedAnswer,
};
use vfq_verify::results::{BlockResult, CheckedBlocks};

use crate::{OWNER, verify_state};

const SQL: &str = "SELECT COUNT(*) FROM records GROUP BY dispense_amount";
const GROUP_LIMIT: u64 = MAX_SCAN_GROUPS as u64;

/// Returns a registry with an owner for each of `ranges`, which has a row for each number in it.
fn commit_owners(ranges: &[Range<u64>]) -> TestRegistry {
    let mut registry = TestRegistry::new(ranges.len() as u32);
    for (owner, range) in (0..).map(OwnerId).zip(ranges) {
        registry.publish_root(owner, range.end - range.start).unwrap();
    }
    registry
}

/// Logs a round in which each owner counts one row of [`SQL`] for each key number in its range.
fn run_round(registry: &mut TestRegistry, ranges: &[Range<u64>]) -> Vec<CheckedBlocks> {
    let query = parse_query(SQL, registry.state().catalog().attributes()).unwrap();
    let scan =
        bind_plan(&query, &Plan::OnDemand, registry.state()).unwrap().row_scans.remove(0).scan;
    let mut round = TestRound::open(registry, [&scan]);
    *registry = round.registry.clone();
    let codec = CellCodec::new(&scan, registry.state().catalog().attributes()).unwrap();
    round.log_cells(|_, owner| {
        let (mut bytes, keys) = (Vec::new(), ranges[owner.index()].clone());
        codec.encode_records(&Vec::from_iter(keys.flat_map(|key| [key, 1])), &mut bytes);
        bytes
    })
}

/// Returns the results for the first scan, by ascending owner.
fn list_results(entries: &[CheckedBlocks]) -> Vec<BlockResult<'_>> {
    let mut results = Vec::from_iter(entries.iter().flat_map(|it| it.blocks()[0].list_results()));
    results.sort_by_key(|result| result.owner());
    results
}

/// Publishes a root of [`OWNER`] that retracts `retracted_count` rows and has `page_count` pages.
fn retract_rows(registry: &mut TestRegistry, retracted_count: u64, page_count: u64) {
    let row_count = registry.state().get_owner(OWNER).unwrap().row_count();
    let (mut root, proof) = registry.build_root(OWNER, row_count);
    root.row_count -= retracted_count;
    root.counters = RowCounters { retracted_count, page_count, ..root.counters };
    root.retraction_segment_row_counts = [retracted_count as u32].into();
    registry.submit(&registry.sign_usable_root(root, proof, &derive_key("owner", 0))).unwrap();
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
    let statement = Statement::new(SQL, Plan::OnDemand);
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
    let ranges = [11..31, 30..GROUP_LIMIT + 31, 1..21, 30..half + 30, half + 30..GROUP_LIMIT + 30];
    let mut registry = commit_owners(&ranges);
    let entries = run_round(&mut registry, &ranges);
    let results = list_results(&entries);
    for order in [[0, 1, 2, 3, 4], [4, 3, 2, 1, 0], [1, 3, 4, 0, 2]] {
        let mut verifier = create_verifier(&registry, 0.0);
        order.iter().for_each(|&index| verifier.add_block_result(0, results[index]).unwrap());
        assert_eq!(verifier.round_scans()[0].slots().list_missing().count(), 0, "{order:?}");
        let answer = verifier.finish().unwrap();
        assert_eq!(list_exclusions(&answer), [1, 3, 4].map(|id| format!("{id} too_many_groups")));
        let counts = answer.table().rows.iter().map(|row| row.record_counts[0]);
        assert_eq!(Vec::from_iter(counts), [[1; 10], [2; 10], [1; 10]].concat());
    }
}

#[test]
fn refuses_a_result_to_which_all_owners_add_too_many_groups() {
    let share = GROUP_LIMIT / 8;
    let ranges = Vec::from_iter((0..10).map(|index| index * share..(index + 1) * share));
    let mut registry = commit_owners(&ranges);
    let entries = run_round(&mut registry, &ranges);
    let results = list_results(&entries);
    let mut verifier = create_verifier(&registry, 0.8);
    results[..8].iter().for_each(|&result| verifier.add_block_result(0, result).unwrap());
    assert!(verifier.is_coverage_met(|_| false), "a scan may have exactly MAX_SCAN_GROUPS groups");
    results[8..].iter().for_each(|&result| verifier.add_block_result(0, result).unwrap());
    assert!(!verifier.is_coverage_met(|_| true), "no retry can help");
    let error = verifier.finish().unwrap_err();
    assert!(matches!(error, AnswerError::Refused(_)));
    assert!(error.to_string().ends_with("use fewer or coarser groups"), "{error}");
}

#[test]
fn counts_only_active_owners_and_leaves_revoked_ones_out_of_coverage() {
    let ranges = [0..1, 0..2, 0..3, 0..4];
    let mut registry = commit_owners(&ranges);
    let steward_key = derive_key("steward", 0);
    let enrollment = registry.state().get_owner(OwnerId(1)).unwrap().enrollment.body.clone();
    let revocation = OwnerEnrollment { sequence: 1, is_revoked: true, ..enrollment };
    let revocation = Signed::sign(revocation, registry.state().network(), &steward_key);
    registry.submit(&Write::EnrollOwner(revocation)).unwrap();
    registry.submit_action(Action::ResetOwner(OwnerId(3)), &steward_key).unwrap();
    registry.mark_overdue(OwnerId(2));

    let entries = run_round(&mut registry, &ranges);
    let results = list_results(&entries);
    let mut verifier = create_verifier(&registry, 0.125);
    let rejections =
        results.iter().filter(|&&result| verifier.add_block_result(0, result).is_err());
    assert_eq!(Vec::from_iter(rejections.map(|result| result.owner().0)), [1, 2, 3]);
    let answer = verifier.finish().unwrap();
    assert_eq!(list_exclusions(&answer), ["2 certificate_overdue", "3 no_root"]);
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

#[test]
fn no_threshold_admits_an_answer_from_which_every_owner_is_excluded() {
    let verifier = create_verifier(&commit_owners(&[0..1, 0..2]), 0.0);
    assert!(!verifier.is_coverage_met(|_| false));
    let error = verifier.finish().unwrap_err();
    assert!(matches!(error, AnswerError::Refused(_)));
    assert!(
        error.to_string().ends_with("no min_coverage admits an answer from no owner"),
        "{error}"
    );
}

#[test]
fn statement_that_selects_no_owner_is_not_labelled_as_proved() {
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id = 0 AND owner_id = 1";
    let verifier =
        bind_statement(&commit_owners(&[0..1, 0..2]), Statement::new(sql, Plan::OnDemand), 1.0);
    let answer = verifier.unwrap().finish().unwrap();
    assert_eq!(answer.table().rows[0].cells[0].to_string(), "0");
    assert_eq!(answer.summary().statements[0].assurance(), Assurance::Committed);
}

#[test]
fn bounds_cells_and_coverage_by_the_live_rows() {
    let mut registry = commit_owners(&[0..10, 0..14]);
    retract_rows(&mut registry, 4, 1);
    let entries = run_round(&mut registry, &[0..7, 0..14]);
    let results = list_results(&entries);
    let mut verifier = create_verifier(&registry, 0.0);
    assert!(matches!(verifier.add_block_result(0, results[0]), Err(ContributionError::Cells(_))));
    verifier.add_block_result(0, results[1]).unwrap();
    let answer = verifier.finish().unwrap();
    assert_eq!((answer.excluded()[0].row_count, answer.coverage().rows), (6, 0.7));
}

#[test]
fn excludes_an_owner_whose_pending_retractions_make_its_row_proofs_too_large() {
    for (page_count, expected) in [(1 << 20, &[][..]), ((1 << 20) + 1, &["0 compaction_pending"])] {
        let mut registry = commit_owners(&[0..10, 0..14]);
        retract_rows(&mut registry, 4, page_count);
        let entries = run_round(&mut registry, &[0..6, 0..14]);
        let results = list_results(&entries);
        let mut verifier = create_verifier(&registry, 0.0);
        results.iter().for_each(|&result| drop(verifier.add_block_result(0, result)));
        assert_eq!(list_exclusions(&verifier.finish().unwrap()), expected);
    }
}
