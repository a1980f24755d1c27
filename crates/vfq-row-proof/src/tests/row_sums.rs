//! Row sums, and owners that forge their marks or totals.

use std::collections::VecDeque;

use vfq_core::base_schema::AGE;
use vfq_core::hash::Hash;

use super::owner::{Owner, build_rows, load_base_rows};
use super::{Secret, run_malicious_prover};
use crate::ListKind::{self, Retractions, Rows};
use crate::row_sum::*;
use crate::{ProveError, VerifyError};

/// Returns an owner with rows of the ages 10 and 20, and a retraction of `age`.
fn retract_age(age: i64) -> Owner {
    load_base_rows(&build_rows(AGE, [10, 20])).retract_rows(&build_rows(AGE, [age]))
}

/// Appends a segment of one row for each of `appended`, which has its list and age. Proves the sum
/// that weights version `i` by `10^i`. Returns whether the verifier's commitment is that of `expected`.
fn check_sum(
    owner: &Owner,
    appended: &[(ListKind, i64)],
    expected: i64,
) -> Result<Result<bool, VerifyError>, ProveError> {
    let segments = Vec::from_iter(
        appended.iter().map(|it| owner.encode_range(&build_rows(AGE, [it.1]), 0..1)),
    );
    let summaries =
        appended.iter().zip(&segments).map(|(it, segment)| (it.0, segment.summary.clone()));
    let (summaries, root) = (Vec::from_iter(summaries), owner.get_context());
    let sources = Vec::from_iter(segments.iter().map(|segment| segment as _));
    let scope = RowScope { root: &root, appended: &summaries, column_groups: &[0].into() };
    let build_sum = || RowSum {
        seed: Hash::ZERO,
        version_weights: (0..=appended.len() as u32).map(|it| 10_u64.pow(it).into()).collect(),
        row_weight: ONE,
        columns: Vec::new(),
    };
    owner.with_rows(|lists| {
        let mut prover = RowSumProver::new(scope, lists, &sources, &|| false)?;
        let arguments = prover.prove_sum(build_sum(), ONE, &|| false)?;
        let arguments = Vec::from_iter(arguments.iter().map(Vec::as_slice));
        let total = OpenedRows::new(scope, &prover.opening)?.verify_sum(build_sum(), &arguments);
        Ok(total.map(|total| total == commit_value(expected.into(), ONE)))
    })
}

/// Like [`check_sum`], with `marks` for the root's rows, each appended row and the root's retraction.
fn check_forged_sum(
    owner: &Owner,
    (appended, marks): (&[(ListKind, i64)], &[u8]),
    expected: i64,
) -> Result<bool, VerifyError> {
    let mut marks = VecDeque::from(marks.to_vec());
    let strategy = move |secret: Secret| {
        if let Secret::Marks(chunk_marks) = secret {
            chunk_marks.fill_with(|| marks.pop_front().unwrap());
        }
    };
    run_malicious_prover(strategy, || check_sum(owner, appended, expected)).unwrap()
}

#[test]
fn sum_weights_rows_and_retractions_by_version() {
    let (owner, appended) = (retract_age(20), [(Rows, 30)]);
    assert_eq!(check_sum(&owner, &appended, 11).unwrap(), Ok(true));
    assert_eq!(check_sum(&owner, &appended, 12).unwrap(), Ok(false));
    // A row is retracted, appended again twice, and retracted again.
    let appended = [(Retractions, 10), (Rows, 10), (Rows, 10), (Retractions, 10)];
    assert_eq!(check_sum(&owner, &appended, -8_909).unwrap(), Ok(true));
    assert_eq!(check_forged_sum(&owner, (&appended, &[2, 3, 2, 0, 1, 1, 3]), -8_909), Ok(true));
}

#[test]
fn retraction_of_the_root_cannot_cancel_an_appended_row() {
    let (owner, appended) = (retract_age(30), [(Rows, 30)]);
    assert!(matches!(check_sum(&owner, &appended, 11), Err(ProveError::UnmatchedRetraction)));
    let result = check_forged_sum(&owner, (&appended, &[0, 0, 1, 1]), 11);
    assert_eq!(result, Err(VerifyError::InvalidArgument));
}

/// Between the two, the retraction would subtract a row that the owner does not have.
#[test]
fn appended_retraction_cannot_cancel_a_later_row() {
    let (owner, appended) = (retract_age(20), [(Retractions, 30), (Rows, 30), (Retractions, 10)]);
    assert!(matches!(check_sum(&owner, &appended, -909), Err(ProveError::UnmatchedRetraction)));
    for (marks, expected) in [
        // The row has a mark above its range.
        ([1, 3, 2, 2, 1, 3], Err(VerifyError::InvalidArgument)),
        // The retraction has the mark of a later run.
        ([1, 3, 1, 1, 1, 3], Err(VerifyError::InvalidArgument)),
        // All marks are in range, and each run cancels a row of the other.
        ([2, 3, 2, 1, 1, 3], Ok(false)),
    ] {
        assert_eq!(check_forged_sum(&owner, (&appended, &marks), -909), expected, "{marks:?}");
    }
}

/// The fractions of two equal rows with mark 1 would cancel that of a retraction with mark 2, unless
/// the denominators had the marks.
#[test]
fn marks_of_later_rows_do_not_add_up_to_that_of_a_retraction() {
    let (owner, appended) = (retract_age(30), [(Rows, 30), (Rows, 30), (Retractions, 10)]);
    assert_eq!(check_forged_sum(&owner, (&appended, &[1, 0, 1, 1, 1, 2]), -889), Ok(false));
}

/// The row and the retraction would cancel in any sum that does not tell their values apart.
#[test]
fn retraction_without_an_equal_row_hides_no_other_row() {
    for marks in [[0, 1, 0, 1], [0, 0, 0, 1]] {
        assert_eq!(check_forged_sum(&retract_age(40), (&[(Rows, 30)], &marks), 11), Ok(false));
    }
}

#[test]
fn row_is_not_retracted_twice() {
    let (owner, appended) = (retract_age(20), [(Retractions, 20)]);
    assert!(matches!(check_sum(&owner, &appended, -9), Err(ProveError::UnmatchedRetraction)));
    for mark in [1, 2] {
        assert_eq!(check_forged_sum(&owner, (&appended, &[0, mark, 1, 2]), -9), Ok(false));
    }
}

#[test]
fn shifted_part_total_is_rejected() {
    let owner = retract_age(20);
    let strategy = |secret: Secret| {
        if let Secret::Total(total) = secret {
            assert_eq!(total[0], Scalar::from(11));
            total[0] += ONE;
        }
    };
    let result = run_malicious_prover(strategy, || check_sum(&owner, &[(Rows, 30)], 12));
    assert_eq!(result.unwrap(), Err(VerifyError::InvalidArgument));
}
