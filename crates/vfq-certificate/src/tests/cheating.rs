//! Owners that claim false cells. The tests of `vfq-row-proof` forge the marks of a row sum.

use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::{AGE, DAYS_SUPPLY, build_base_schema};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, Partition, RowGrouping, RowScan};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_row_proof::row_sum::{ONE, Scalar};

use super::honest::sample_period;
use super::period::{Change, Claim, Period, build_rows, count_rows};
use super::random::build_wide_schema;
use super::{Secret, run_malicious_prover};
use crate::*;

const INVALID_ARGUMENT: VerifyError =
    VerifyError::Argument(vfq_row_proof::VerifyError::InvalidArgument);

/// Returns a period with 3,000 rows of the ages 20 to 22, of which one is retracted, and an append.
fn build_period() -> Period {
    let rows = build_rows(AGE, (0..3_010).map(|row| 20 + row % 3));
    Period::new(&build_wide_schema(), &rows, &[3_000, 3_010], &[0])
}

/// Returns the scan that counts the rows above the age 20 by age.
fn count_by_age() -> RowScan {
    let groups = vec![RowGrouping { attribute: AGE, partition: Partition::Level(Level::Exact) }];
    RowScan { groups, ..count_rows(Predicate::In(AGE, ValueSet::range(21.into(), None))) }
}

fn get_cell(cells: &mut Cells, age: i64) -> &mut Aggregate {
    cells.entry(vec![age.into()]).or_insert(Aggregate::zero(0))
}

fn shift_count(period: &Period, version: usize, offset: i64) -> Claim {
    period.edit_cells(&period.evaluate_scan(&count_by_age(), version), |cells| {
        let count = &mut get_cell(cells, 21).count;
        *count = count.strict_add_signed(offset);
    })
}

/// Returns the verdict on a prover that sends the true round polynomials, except as `strategy`
/// changes them, and that never stops.
fn verify_cheater(
    period: &Period,
    claims: &[Claim],
    mut strategy: impl FnMut(Secret) + 'static,
) -> Result<(), VerifyError> {
    let strategy = move |secret: Secret| match secret {
        Secret::IsTrue(flag) | Secret::IncludesFirstRows(flag) => *flag = true,
        secret => strategy(secret),
    };
    let certificate =
        run_malicious_prover(strategy, || period.prove_claims(claims, ProverLimits::default()));
    period.logged.verify_claims(claims, &certificate.unwrap())
}

#[track_caller]
fn assert_rejected(period: &Period, claims: &[Claim]) {
    let result = period.prove_claims(claims, ProverLimits::default());
    assert!(matches!(result, Err(ProveError::FalseCells)), "{:?}", result.err());
    assert_eq!(verify_cheater(period, claims, |_| ()), Err(VerifyError::TotalMismatch));
}

/// Cancels the error of the claim in the first round that has one, for the challenge that would
/// follow if the round's messages were not hashed.
fn predict_challenge(secret: Secret) {
    if let Secret::Round(coefficients, pairs, sumcheck) = secret {
        let products = pairs.iter().flat_map(|[left, right]| left.iter().zip(right));
        let sum: Scalar = products.map(|(left, right)| *left * right).sum();
        let predicted = sumcheck.transcript.clone().draw_challenge();
        coefficients[1] += (sum - sumcheck.opening[0]) / (predicted - ONE);
    }
}

/// Proves the row sum whose only part has the total that the claim needs.
fn shift_part_total(secret: Secret) {
    if let Secret::RowSum(sum, factor) = secret {
        sum.version_weights.iter_mut().for_each(|weight| *weight *= factor);
    }
}

#[test]
fn strategies_succeed_on_true_cells() {
    let period = build_period();
    for strategy in [|_: Secret| (), predict_challenge, shift_part_total] {
        assert_eq!(verify_cheater(&period, &[shift_count(&period, 1, 0)], strategy), Ok(()));
    }
}

#[test]
fn one_record_too_many_or_too_few_is_rejected() {
    let period = build_period();
    for (version, offset) in [(0, 1), (0, -1), (1, 1), (1, -1)] {
        assert_rejected(
            &period,
            &[shift_count(&period, version, offset), shift_count(&period, 1 - version, 0)],
        );
    }
}

#[test]
fn moved_hidden_and_invented_groups_are_rejected() {
    let period = build_period();
    let edits: [fn(&mut Cells); 4] = [
        |cells| (get_cell(cells, 21).count, get_cell(cells, 22).count) = (999, 1_001),
        |cells| _ = cells.pop_last(),
        |cells| get_cell(cells, 50).count = 1,
        |cells| cells.clear(),
    ];
    for edit in edits {
        assert_rejected(&period, &[period.edit_cells(&shift_count(&period, 0, 0), edit)]);
    }
}

#[test]
fn false_sums_are_rejected() {
    let period = build_period();
    // No row has a supply, and no segment lists the last attribute.
    let measures = vec![DAYS_SUPPLY, AGE, AttributeId(13)];
    let claim = period.evaluate_scan(&RowScan { measures, ..count_by_age() }, 1);
    period.assert_certifies(std::slice::from_ref(&claim));
    for (measure, count_offset, sum_offset) in
        [(1, 0, 1), (1, 0, -1), (1, -1, 0), (0, 1, 1), (2, 1, 0)]
    {
        let false_claim = period.edit_cells(&claim, |cells| {
            let total = &mut get_cell(cells, 21).measures[measure];
            total.non_null_count = total.non_null_count.strict_add_signed(count_offset);
            total.sum += sum_offset;
        });
        assert_rejected(&period, &[false_claim]);
    }
}

#[test]
fn one_false_count_among_random_results_is_rejected() {
    let (period, claims) = sample_period(5, 30);
    for index in (0..claims.len()).filter(|&index| !claims[index].2.is_empty()).take(4) {
        let mut claims = claims.clone();
        claims[index] = period.edit_cells(&claims[index], |cells| {
            let mut cell = cells.first_entry().unwrap();
            match cell.get().count > 1 && cell.get().measures.is_empty() {
                true => cell.get_mut().count -= 1,
                false => _ = cell.remove(),
            }
        });
        assert_rejected(&period, &claims);
    }
}

/// With one weight for each scan, a verifier would accept both pairs.
#[test]
fn opposite_errors_of_one_scan_do_not_cancel() {
    let period = build_period();
    for version in [0, 1] {
        assert_rejected(
            &period,
            &[shift_count(&period, 0, 999), shift_count(&period, version, -999)],
        );
    }
}

#[test]
fn retracted_row_does_not_count() {
    let period = build_period();
    let scan = count_rows(Predicate::In(AGE, ValueSet::single(20.into())));
    let add_row = |cells: &mut Cells| cells.get_mut::<[Value]>(&[]).unwrap().count += 1;
    assert_rejected(&period, &[period.edit_cells(&period.evaluate_scan(&scan, 0), add_row)]);
}

#[test]
fn row_counts_until_its_retraction() {
    let rows = build_rows(AGE, [21, 21, 21, 22, 21, 22]);
    let changes = [Change::Retract(vec![0]), Change::AppendUpTo(6), Change::Retract(vec![4])];
    let period = Period::with_changes(&build_base_schema(), &rows, (4, &[]), &changes);
    let claims = Vec::from_iter((0..4).map(|version| shift_count(&period, version, 0)));
    period.assert_certifies(&claims);
    for version in 0..4 {
        let mut claims = claims.clone();
        claims[version] = shift_count(&period, version, -1);
        assert_rejected(&period, &claims);
    }
}

/// Retractions have negative weights, so without marks the unclaimed ages 22 and 40 would cancel.
#[test]
fn unmatched_retraction_hides_no_live_row() {
    let schema = build_base_schema();
    let mut period = Period::new(&schema, &build_rows(AGE, [21, 22, 40]), &[2], &[2]);
    let claims = [period.edit_cells(&shift_count(&period, 0, 0), |cells| _ = cells.pop_last())];
    let result = period.prove_claims(&claims, ProverLimits::default());
    assert!(matches!(
        result,
        Err(ProveError::Segments(vfq_row_proof::ProveError::UnmatchedRetraction))
    ));

    // The owner certifies these cells with a retraction that it has not committed to.
    let logged = period.logged;
    period = Period::new(&schema, &build_rows(AGE, [21, 22, 40]), &[2], &[1]);
    let mismatch = VerifyError::Argument(vfq_row_proof::VerifyError::CommitmentMismatch);
    assert_eq!(logged.verify_claims(&claims, &period.assert_certifies(&claims)), Err(mismatch));
}

#[test]
fn predicted_challenge_is_rejected() {
    let period = build_period();
    let result = verify_cheater(&period, &[shift_count(&period, 0, 1)], predict_challenge);
    assert_eq!(result, Err(VerifyError::TotalMismatch));
}

#[test]
fn shifted_part_total_is_rejected() {
    let period = build_period();
    assert_eq!(
        verify_cheater(&period, &[shift_count(&period, 0, 1)], shift_part_total),
        Err(INVALID_ARGUMENT)
    );
}

#[test]
fn shifted_segment_version_is_rejected() {
    // Swapping segments of equal size keeps the row count of every version.
    let period = Period::new(&build_base_schema(), &build_rows(AGE, [20, 21, 22]), &[1, 2, 3], &[]);
    let claim =
        period.edit_cells(&period.evaluate_scan(&count_by_age(), 2), |cells| _ = cells.pop_first());
    let strategy = |secret: Secret| match secret {
        Secret::VersionPieces(pieces) => pieces.swap(1, 2),
        Secret::RowSum(_, factor) => assert_eq!(factor, ONE, "the sumcheck is consistent"),
        _ => {}
    };
    assert_eq!(verify_cheater(&period, &[(claim.0, 1, claim.2)], strategy), Err(INVALID_ARGUMENT));
}

#[test]
fn owner_without_rows_can_claim_no_cell() {
    let period = Period::new(&build_base_schema(), &build_rows(AGE, [21]), &[0, 1], &[]);
    let certificate = period.assert_certifies(&[period.evaluate_scan(&count_by_age(), 0)]);
    let result = period.logged.verify_claims(&[shift_count(&period, 0, 1)], &certificate);
    assert!(matches!(result, Err(VerifyError::Statement(StatementError::InvalidCells { .. }))));
}
