//! Test vectors, and the prover's own curve arithmetic against the library's.

use std::fs;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use vfq_core::encoding::decode;
use vfq_core::hash::Hash;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_files::fixtures::get_fixture_path;
use vfq_rows::RowBatch;

use super::owner::{BatchedRows, Owner, build_rows, load_base_rows};
use crate::field::{HALF, ONE, Scalar, ZERO, truncate_to_scalar};
use crate::generators::{GENERATORS, PAGE_SIZE, sum_multiples};
use crate::prover::{Page, commit_pages, commit_scalars};
use crate::transition::{RootState, verify_states};
use crate::*;

/// The content of `fixtures/row-proofs-v1.bin`.
#[derive(Deserialize)]
struct TestVector {
    schema: Vec<Attribute>,
    context: RootContext,
    scans: Vec<RowScan>,
    cells: Vec<Cells>,
    scan_proof: Vec<u8>,
    /// The new root, the base and the proof of a merge into a sorted segment.
    transition: (RootContext, Option<(Hash, u64)>, Vec<u8>),
    /// The rows of `context`, and the bytes of their only segment.
    rows: RowBatch,
    segment: Vec<u8>,
}

/// The content of `fixtures/row-proofs-v2.bin`, for [`Owner::NETWORK`] and [`Owner::ID`].
#[derive(Deserialize)]
struct RetractionVector {
    schema: Vec<Attribute>,
    /// The rows of `context`. Its only retraction segment holds the first 5.
    rows: RowBatch,
    context: RootContext,
    scans: Vec<RowScan>,
    cells: Vec<Cells>,
    scan_proof: Vec<u8>,
    /// The state after each transition from the empty one, and its proof. They append, retract,
    /// compact a sorted segment, and clear.
    transitions: Vec<(RootState, Vec<u8>)>,
}

#[test]
fn retraction_fixture_verifies() {
    let bytes = fs::read(get_fixture_path("row-proofs-v2.bin")).unwrap();
    let RetractionVector { schema, rows, context, scans, cells, scan_proof, transitions } =
        decode(&bytes).unwrap();
    let claim =
        ScanClaim { context, scans: &scans, scan_roots: &[], cells: &cells, proof: &scan_proof };
    assert_eq!(verify_scans(&schema, &claim), Ok(()));
    assert_eq!(Owner::load(&schema, &rows).retract_rows(&rows.slice(0..5)).get_context(), context);
    let mut old = Owner::default().get_state();
    for (new, proof) in transitions {
        assert_eq!(verify_states(Owner::NETWORK, Owner::ID, &old, &new, &proof), Ok(()));
        old = new;
    }
    assert_eq!(old.counters.purged_count, 20_000);
}

/// An owner rebuilds its segments from the rows, so their blinding is part of the format.
#[test]
fn segment_with_purged_rows_matches_the_test_vector() {
    let owner = load_base_rows(&RowBatch::default());
    let location = SegmentLocation { row_count: 3, ..(0..5).into() };
    let rows = build_rows(vfq_core::base_schema::AGE, [1, 2, 3]);
    let segment =
        encode_segment(&Owner::derive_key(), &owner.schema, &BatchedRows(&rows, 3), location);
    assert_eq!(
        segment.unwrap().summary.digest.to_string(),
        "e866ea08775857d4fe5c7d7508b5ecceba35597ce12581dbf0c67b29204adbfb"
    );
}

#[test]
fn row_proof_fixture_verifies() {
    let path = get_fixture_path("row-proofs-v1.bin");
    let TestVector { schema, context, scans, cells, scan_proof, transition, rows, segment } =
        decode(&fs::read(path).unwrap()).unwrap();
    let claim =
        ScanClaim { context, scans: &scans, scan_roots: &[], cells: &cells, proof: &scan_proof };
    assert_eq!(verify_scans(&schema, &claim), Ok(()));
    let (new, old, proof) = transition;
    let [old_state, new_state] =
        [old.unwrap(), (new.commitment, new.row_count)].map(|(commitment, row_count)| RootState {
            commitment,
            row_count,
            counters: Default::default(),
        });
    assert_eq!(verify_states(new.network, new.owner, &old_state, &new_state, &proof), Ok(()));
    let owner = Owner::load(&schema, &rows);
    assert_eq!(owner.get_context(), context);
    assert!(owner.segments[0].bytes == segment);
}

/// An owner rebuilds its segments from the rows, so their order is part of the format.
#[test]
fn sorted_segment_matches_the_test_vector() {
    use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE};
    use vfq_core::value::Value;

    let mut rows = build_rows(AGE, (0..20_000).map(|index| index % 111));
    rows.columns.extend(build_rows(SERVICE_DATE, (0..20_000).map(|index| index % 300)).columns);
    for (attribute, modulus) in [(DIAGNOSIS_CODE, 997), (DRUG_CODE, 503)] {
        let get_code = |index| match index % modulus {
            ..250 => Value::Null,
            code => format!("{code}.{}", index % 3).as_str().into(),
        };
        rows.columns.extend(build_rows(attribute, (0..20_000).map(get_code)).columns);
    }
    assert_eq!(
        load_base_rows(&rows).get_context().commitment.to_string(),
        "3d78f94055b48f1b1a6009b5ac25f6b5450ae3e6a07a00e09867c138a220675a"
    );
}

#[test]
fn commitments_match_the_curve_library() {
    super::run_with_each_instruction_set(compare_commitments);
}

fn compare_commitments() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let commit = |scalars: &[Scalar]| {
        sum_multiples(scalars.iter().copied().zip(GENERATORS.iter())).compress().0
    };
    for page_count in [1, 2, 9] {
        let mut pages = vec![Page::default(); page_count];
        for page in &mut pages[page_count / 2..] {
            page.blinding = truncate_to_scalar(rng.random());
            page.values.resize_with(256 * rng.random_range(1..=10), || {
                [0, u64::MAX, 0x8080_8080, 1 << 63, rng.random()][rng.random_range(0..5)]
            });
        }
        commit_pages(&mut pages);
        for page in pages {
            let scalars = (0..10)
                .flat_map(|slot| page.get_slot(slot))
                .map(|&word| word.into())
                .chain([page.blinding]);
            assert_eq!(page.commitment, commit(&Vec::from_iter(scalars)));
        }
    }
    for count in (0..40).chain([PAGE_SIZE + 2]) {
        let sample =
            |_| [ZERO, ONE, -ONE, HALF, truncate_to_scalar(rng.random())][rng.random_range(0..5)];
        let scalars: Vec<_> = (0..count).map(sample).collect();
        assert_eq!(commit_scalars(scalars.iter().copied().enumerate()), commit(&scalars));
    }
}

/// The root also has a row that it has retracted, so `rows` are only the live ones.
#[test]
fn patient_fixture_verifies() {
    type Proved = (RowScan, Cells, Vec<u8>);
    let bytes = fs::read(get_fixture_path("patient-proof.bin")).unwrap();
    let (schema, rows, context, proofs): (Vec<Attribute>, RowBatch, _, [Proved; 2]) =
        decode(&bytes).unwrap();
    let all_rows = RowBatch::concatenate(vec![rows.clone(), rows.slice(0..1)]);
    assert_eq!(
        Owner::load(&schema, &all_rows).retract_rows(&rows.slice(0..1)).get_context(),
        context
    );
    for (scan, cells, proof) in proofs {
        let mut expected = Cells::new();
        rows.add_to_cells(&scan, &mut expected);
        assert!(cells == expected && !cells.is_empty());
        let claim =
            ScanClaim { context, scans: &[scan], scan_roots: &[], cells: &[cells], proof: &proof };
        assert_eq!(verify_scans(&schema, &claim), Ok(()));
    }
}
