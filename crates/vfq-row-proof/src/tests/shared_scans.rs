//! Proofs whose scans read the rows of different roots.

use vfq_core::base_schema::{DIAGNOSIS_CODE, SERVICE_DATE};
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_rows::RowBatch;

use super::owner::{Owner, build_dated_rows, count_value, load_base_rows};
use super::{Secret, run_malicious_prover, run_with_each_instruction_set};
use crate::*;

/// Returns versions with a sorted segment and then up to three more, of which one has two chunks.
fn build_versions(rows: &RowBatch) -> Vec<Owner> {
    let mut versions = vec![load_base_rows(&rows.slice(0..16_400))];
    for row_count in [16_430, 16_800, 16_801] {
        versions.push(versions[versions.len() - 1].append_rows(rows, row_count).0);
    }
    versions
}

fn prove_shared(
    owner: &Owner,
    scans: &[RowScan],
    roots: &[RootContext],
    objective: Objective,
) -> Result<ProvedCells, ProveError> {
    owner.with_rows(|rows| {
        let context = &owner.get_context();
        rows.prove_shared_scans(
            context,
            &owner.schema,
            (scans, roots),
            objective,
            (|| false, |_: &_| ()),
            drop,
        )
    })
}

fn verify_shared(
    owner: &Owner,
    scans: &[RowScan],
    scan_roots: &[RootContext],
    proved: &ProvedCells,
) -> Result<(), VerifyError> {
    verify_scans(&owner.schema, &ScanClaim { scan_roots, ..owner.create_claim(scans, proved) })
}

#[test]
fn each_scan_has_the_cells_of_its_own_root() {
    let rows = build_dated_rows();
    let versions = build_versions(&rows);
    let [[all], [day]] =
        [count_value(DIAGNOSIS_CODE, vfq_core::value::Value::Null), count_value(SERVICE_DATE, 20)];
    // Without a filter, the segments are the scan's only factor.
    let total = RowScan { filter: vfq_core::predicate::Predicate::TRUE, ..all.clone() };
    let pairs = versions
        .iter()
        .flat_map(|version| [&all, &day, &total].map(|scan| (scan.clone(), version.get_context())));
    let (scans, roots): (Vec<_>, Vec<_>) = pairs.unzip();
    run_with_each_instruction_set(|| {
        let proved = prove_shared(&versions[3], &scans, &roots, Objective::Time).unwrap();
        for ((scan, root), cells) in scans.iter().zip(&roots).zip(&proved.cells) {
            let mut expected = Cells::new();
            rows.slice(0..root.row_count as usize).add_to_cells(scan, &mut expected);
            assert_eq!(*cells, expected);
        }
        assert_eq!(verify_shared(&versions[3], &scans, &roots, &proved), Ok(()));
    });
}

#[test]
fn rejects_the_cells_of_another_root() {
    let (versions, scans) = (build_versions(&build_dated_rows()), count_value(SERVICE_DATE, 20));
    let (latest, roots) = (&versions[3], Vec::from_iter(versions.iter().map(Owner::get_context)));
    // Only the second segment has a ninth row of that day.
    for (objective, root, count) in [(Objective::Time, 0, 9), (Objective::Size, 1, 8)] {
        let root = &roots[root..=root];
        let replace_count = move |secret: Secret| {
            if let Secret::Cells([cells]) = secret {
                cells.values_mut().for_each(|cell| cell.count = count);
            }
        };
        let proved =
            run_malicious_prover(replace_count, || prove_shared(latest, &scans, root, objective));
        assert_eq!(
            verify_shared(latest, &scans, root, &proved.unwrap()),
            Err(VerifyError::InvalidArgument)
        );
    }

    let proved = prove_shared(latest, &scans, &roots[1..2], Objective::Time).unwrap();
    let verify = |roots: &[RootContext]| verify_shared(latest, &scans, roots, &proved);
    assert_eq!(verify(&roots[1..2]), Ok(()));
    assert!(verify(&roots[..1]).is_err() && verify(&roots[2..3]).is_err());
    assert!(verify(&[]).is_err() && verify(&roots[1..3]).is_err());
    for root in [
        RootContext { commitment: roots[0].commitment, ..roots[1] },
        RootContext { row_count: roots[1].row_count + 1, ..roots[1] },
        RootContext { owner: OwnerId(9), ..roots[1] },
    ] {
        assert_eq!(verify(&[root]), Err(VerifyError::CommitmentMismatch));
    }
}

#[test]
fn pending_retractions_allow_only_the_whole_root() {
    let (rows, scans) = (build_dated_rows(), count_value(SERVICE_DATE, 0));
    let first = load_base_rows(&rows.slice(0..10));
    let retracted = first.retract_rows(&rows.slice(0..1));
    let latest = Owner { segments: first.append_rows(&rows, 20).0.segments, ..retracted.clone() };
    let whole = [latest.get_context()];
    let proved = prove_shared(&latest, &scans, &whole, Objective::Time).unwrap();
    assert_eq!(verify_shared(&latest, &scans, &whole, &proved), Ok(()));
    for earlier in [first, retracted] {
        let result = verify_shared(&latest, &scans, &[earlier.get_context()], &proved);
        assert_eq!(result, Err(VerifyError::CommitmentMismatch));
    }
}
