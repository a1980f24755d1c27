//! Row sums, and owners that forge their marks or totals.

use vfq_core::base_schema::AGE;
use vfq_core::hash::Hash;

use super::owner::{Owner, build_rows, load_base_rows};
use super::{Secret, run_malicious_prover};
use crate::marks::{CANCELLED, LIVE, MATCHED};
use crate::row_sum::*;
use crate::{ProveError, VerifyError};

/// Returns an owner with rows of the ages 10 and 20, and a retraction of `age`.
fn retract_age(age: i64) -> Owner {
    load_base_rows(&build_rows(AGE, [10, 20])).retract_rows(&build_rows(AGE, [age]))
}

/// Appends a row of age 30, and proves the sum that weights version 0 by 1 and version 1 by 100.
/// Returns whether the verifier's commitment is that of `expected`.
fn check_sum(owner: &Owner, expected: u64) -> Result<Result<bool, VerifyError>, ProveError> {
    let (segment, root) = (owner.encode_range(&build_rows(AGE, [30]), 0..1), owner.get_context());
    let (appended, sources) = ([segment.summary.clone()], [&segment as _]);
    let scope = RowScope { root: &root, appended: &appended, column_groups: &[0].into() };
    let build_sum = || RowSum {
        seed: Hash::ZERO,
        version_weights: vec![ONE, Scalar::from(100)],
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

/// Returns the strategy that gives `marks` to the root's rows, the appended row and the retraction.
fn forge_marks(marks: [&'static [u8]; 3]) -> impl FnMut(Secret) + Clone {
    let mut marks = marks.into_iter();
    move |secret| {
        if let Secret::Marks(chunk_marks) = secret {
            chunk_marks.copy_from_slice(marks.next().unwrap());
        }
    }
}

#[test]
fn sum_weights_live_rows_by_version() {
    assert_eq!(check_sum(&retract_age(20), 101).unwrap(), Ok(true));
    assert_eq!(check_sum(&retract_age(20), 102).unwrap(), Ok(false));
}

#[test]
fn retraction_cannot_cancel_an_appended_row() {
    let owner = retract_age(30);
    assert!(matches!(check_sum(&owner, 2), Err(ProveError::UnmatchedRetraction)));
    let strategy = forge_marks([&[LIVE, LIVE], &[CANCELLED], &[MATCHED]]);
    let result = run_malicious_prover(strategy, || check_sum(&owner, 2));
    assert_eq!(result.unwrap(), Err(VerifyError::InvalidArgument));
}

/// With negative weights for retractions, the row and the retraction would cancel in any sum that
/// does not tell their values apart.
#[test]
fn retraction_without_an_equal_row_hides_no_other_row() {
    for (marks, claimed) in [(&[LIVE, CANCELLED], 101), (&[LIVE, LIVE], 102)] {
        let strategy = forge_marks([marks, &[LIVE], &[MATCHED]]);
        let result = run_malicious_prover(strategy, || check_sum(&retract_age(40), claimed));
        assert_eq!(result.unwrap(), Ok(false));
    }
}

#[test]
fn shifted_part_total_is_rejected() {
    let owner = retract_age(20);
    let strategy = |secret: Secret| {
        if let Secret::Total(total) = secret {
            assert_eq!(total[0], Scalar::from(101));
            total[0] += ONE;
        }
    };
    let result = run_malicious_prover(strategy, || check_sum(&owner, 102));
    assert_eq!(result.unwrap(), Err(VerifyError::InvalidArgument));
}
