//! Trees from a dishonest builder. Each hashes to its root, so only the named check rejects it.

use std::ops::Range;
use std::sync::Arc;

use vfq_core::base_schema::{AGE, DAYS_SUPPLY, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, SEX};
use vfq_core::hash::Hash;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::scan::{GroupTotals, Scan};
use vfq_core::tree_format::FormatError::{self, *};
use vfq_core::tree_format::{
    BitWriter, HashInput, Leaf, MAX_DEPTH, MAX_LEAF_CELLS, MAX_PROOF_BYTES, MapRecord, NodeKind,
    Split, Totals,
};
use vfq_core::value_set::ValueSet;
use vfq_core::view::View;
use vfq_tree::forgery::{ForgedNode, Forgery};
use vfq_tree::{ProveError, ViewMap};
use vfq_verify::proof::{MAX_PROOF_WORDS, ProofError, ProofInput, ScanVerifier};

use crate::generator::Generator;
use crate::support::{TestOwner, build_full_scan, build_root, build_view, verify_proof};

/// The count, non-null count and sum of the owner's 10 rows in [`build_age_view`].
const TOTALS: [i64; 3] = [10, 8, 400];

/// Sums of ages, which are from 0 to 110, by sex (keys 0 to 3) and days (keys 0 to 19,999).
fn build_age_view() -> Arc<View> {
    build_view(&[(SEX, Level::Exact), (DAYS_SUPPLY, Level::Exact)], &[AGE], Predicate::TRUE)
}

fn build_amount_view() -> Arc<View> {
    build_view(&[(DISPENSE_AMOUNT, Level::Exact)], &[], Predicate::TRUE)
}

fn build_leaf(dictionaries: &[&[u64]], positions: &[u64], cell: &[i64]) -> ForgedNode {
    ForgedNode::Leaf(Leaf {
        dictionaries: dictionaries.iter().map(|keys| keys.to_vec()).collect(),
        positions: positions.into(),
        columns: cell.iter().map(|&field| vec![field as u64; positions.len()]).collect(),
    })
}

fn build_inner(axis: usize, boundary: u64, left: &[i64], children: [ForgedNode; 2]) -> ForgedNode {
    ForgedNode::Inner(Split { axis, boundary }, Totals::from_fields(left), Box::new(children))
}

/// Builds a tree of [`build_amount_view`] with one row for each of `keys`.
fn build_flood(keys: Range<u64>, leaf_cell_count: usize) -> ForgedNode {
    let key_count = keys.end - keys.start;
    if key_count <= leaf_cell_count as u64 {
        return build_leaf(&[&Vec::from_iter(keys)], &Vec::from_iter(0..key_count), &[1]);
    }
    let middle = keys.start + key_count / 2;
    let children =
        [keys.start..middle, middle..keys.end].map(|keys| build_flood(keys, leaf_cell_count));
    build_inner(0, middle, &[key_count as i64 / 2], children)
}

fn commit_owner(view: &Arc<View>, totals: &[i64], root: &ForgedNode) -> TestOwner {
    let views = ViewMap::from_iter([root.commit_tree(view.clone(), Totals::from_fields(totals))]);
    TestOwner {
        batches: Vec::new(),
        root: build_root(totals[0] as u64, views.slot_hashes()),
        views,
    }
}

fn verify_owner(view: &Arc<View>, owner: &TestOwner) -> Result<GroupTotals, ProofError> {
    let scan = build_full_scan(view);
    verify_proof(view, &scan, &owner.root, &owner.prove_scan(&scan))
}

/// Returns the defect that a verifier finds in a tree of [`build_age_view`].
fn find_defect(root: ForgedNode) -> Option<FormatError> {
    let view = build_age_view();
    match verify_owner(&view, &commit_owner(&view, &TOTALS, &root)) {
        Ok(_) => None,
        Err(ProofError::Malformed(error)) => Some(error),
        Err(error) => panic!("unexpected error: {error}"),
    }
}

#[test]
fn rejects_impossible_cells() {
    for (first_cell, expected) in [
        ([5, 4, 200], None),
        ([-1, 0, 0], Some(InvalidCount(-1))),
        ([0, 0, 0], Some(InvalidCount(0))),
        ([10, 8, 400], Some(InvalidCount(10))),
        ([i64::MAX, 0, 0], Some(InvalidCount(i64::MAX))),
        ([5, 6, 200], Some(InvalidMeasure(0))),
        ([1, -1, 0], Some(InvalidMeasure(0))),
        ([5, 4, -1], Some(InvalidMeasure(0))),
        ([1, 1, 111], Some(InvalidMeasure(0))),
        ([1, 0, 1], Some(InvalidMeasure(0))),
        ([5, 4, i64::MIN], Some(InvalidMeasure(0))),
        // These are possible by themselves, but leave an impossible remainder for the last cell.
        ([5, 2, 100], Some(InvalidMeasure(0))),
        ([5, 4, 401], Some(InvalidMeasure(0))),
        ([7, 7, 0], Some(InvalidMeasure(0))),
    ] {
        let leaf = build_leaf(&[&[1, 2], &[7]], &[0, 1], &first_cell);
        assert_eq!(find_defect(leaf), expected, "{first_cell:?}");
    }
}

#[test]
fn rejects_impossible_children_even_if_they_are_pruned() {
    let view = build_age_view();
    let scan =
        Scan { view: view.id, filter: Predicate::In(0, ValueSet::non_null()), groups: vec![] };
    for (left, expected) in [
        ([5, 4, 200], None),
        ([11, 9, 400], Some(InvalidCount(11))),
        ([5, 6, 200], Some(InvalidMeasure(0))),
        ([5, 4, -1], Some(InvalidMeasure(0))),
        ([5, 4, 401], Some(InvalidMeasure(0))),
        ([7, 7, 0], Some(InvalidMeasure(0))),
        ([5, 4, i64::MIN], Some(InvalidMeasure(0))),
    ] {
        let children = [0, 1].map(|key| build_leaf(&[&[key], &[7]], &[0], &[0; 3]));
        let owner = commit_owner(&view, &TOTALS, &build_inner(0, 1, &left, children));
        let result = verify_proof(&view, &scan, &owner.root, &owner.prove_scan(&scan));
        assert_eq!(result.err(), expected.map(ProofError::Malformed), "{left:?}");
    }
}

#[test]
fn rejects_split_that_is_not_strictly_inside_its_box() {
    // The inner split is in the box with keys 100 to 19,999 on axis 1.
    let outside = Some(SplitOutsideBox(1));
    for (boundary, expected) in
        [(50, outside), (100, outside), (101, None), (19_999, None), (20_000, outside)]
    {
        let leaves = [100, 19_999].map(|key| build_leaf(&[&[1], &[key]], &[0], &[0; 3]));
        let inner = build_inner(1, boundary, &[5, 4, 200], leaves);
        assert_eq!(find_defect(build_inner(1, 100, &[0], [ForgedNode::Empty, inner])), expected);
    }
}

#[test]
fn rejects_keys_and_cells_that_are_repeated_unordered_or_outside_the_box() {
    let too_many = Vec::from_iter(100..=100 + MAX_LEAF_CELLS as u64);
    let cases: [(&[u64], &[u64], _); 9] = [
        (&[100, 200], &[0, 3], None),
        (&[99, 200], &[0, 3], Some(InvalidKeys(1))),
        (&[100, 20_000], &[0, 3], Some(InvalidKeys(1))),
        (&[200, 200], &[0, 3], Some(InvalidKeys(1))),
        (&[200, 100], &[0, 3], Some(InvalidKeys(1))),
        (&too_many, &[0, 3], Some(LeafTooLarge)),
        (&[100, 200], &[1, 1], Some(InvalidPositions)),
        (&[100, 200], &[3, 0], Some(InvalidPositions)),
        (&[100, 200], &[0, 4], Some(InvalidPositions)),
    ];
    for (keys, positions, expected) in cases {
        let leaf = build_leaf(&[&[1, 2], keys], positions, &[5, 4, 200]);
        let root = build_inner(1, 100, &[0], [ForgedNode::Empty, leaf]);
        assert_eq!(find_defect(root), expected, "{positions:?}");
    }
}

#[test]
fn rejects_text_keys_outside_the_box() {
    let view = build_view(&[(DIAGNOSIS_CODE, Level::Prefix(1))], &[], Predicate::TRUE);
    let outside = Some(InvalidKeys(0));
    for (keys, expected) in [(b"EG", None), (b"DG", outside), (b"EH", outside)] {
        let leaf = build_leaf(&[&keys.map(u64::from)], &[0, 1], &[1]);
        let inner = build_inner(0, b'H'.into(), &[2], [leaf, ForgedNode::Empty]);
        let root = build_inner(0, b'E'.into(), &[0], [ForgedNode::Empty, inner]);
        let result = verify_owner(&view, &commit_owner(&view, &[2], &root));
        assert_eq!(result.err(), expected.map(ProofError::Malformed), "{keys:?}");
    }
}

#[test]
fn rejects_leaf_with_too_many_cells_or_grid_positions() {
    let dimensions = [AGE, DAYS_SUPPLY, DISPENSE_AMOUNT, SERVICE_DATE].map(|id| (id, Level::Exact));
    let view = build_view(&dimensions, &[], Predicate::TRUE);
    for (key_counts, cell_count, expected) in [
        ([1, 1, 2, 512], 1_024, None),
        ([1, 1, 5, 205], 1_025, Some(LeafTooLarge)),
        ([1, 1, 2, 1_024], 1_024, None),
        ([1, 1, 2, 1_024], 1_025, Some(LeafTooLarge)),
        ([4, 1_023, 1_024, 1_024], 2, None),
        ([4, 1_024, 1_024, 1_024], 2, Some(LeafTooLarge)),
    ] {
        let dictionaries = key_counts.map(|key_count| Vec::from_iter(0..key_count));
        let positions = Vec::from_iter(0..cell_count);
        let leaf = build_leaf(&dictionaries.each_ref().map(Vec::as_slice), &positions, &[1]);
        let result = verify_owner(&view, &commit_owner(&view, &[cell_count as i64], &leaf));
        assert_eq!(result.err(), expected.map(ProofError::Malformed), "{key_counts:?}");
    }
}

#[test]
fn rejects_view_total_that_contradicts_the_row_count() {
    let root = build_leaf(&[&[1]], &[0], &[0]);
    let filtered = Predicate::In(AGE, ValueSet::non_null());
    for (filter, row_count, expected) in [
        (Predicate::TRUE, 10, None),
        (Predicate::TRUE, 9, Some(ProofError::RootMismatch)),
        (Predicate::TRUE, 11, Some(ProofError::RootMismatch)),
        (Predicate::TRUE, u64::MAX, Some(InvalidCount(-1).into())),
        (filtered.clone(), 11, None),
        (filtered, 9, Some(InvalidCount(10).into())),
    ] {
        let view = build_view(&[(SEX, Level::Exact)], &[], filter);
        let mut owner = commit_owner(&view, &[10], &root);
        owner.root.row_count = row_count;
        assert_eq!(verify_owner(&view, &owner).err(), expected, "row_count {row_count}");
    }
}

#[test]
fn accepts_only_one_of_two_trees_committed_for_a_view() {
    let view = build_amount_view();
    let scan = build_full_scan(&view);
    let owners = [1, 2].map(|key| commit_owner(&view, &[10], &build_leaf(&[&[key]], &[0], &[0])));
    let hashes = owners.each_ref().map(|owner| owner.root.view_slots()[0]);
    for boundary in [0, 4, 5, 6, 1 << 32, (1 << 62) - 1] {
        let mut writer = BitWriter::default();
        MapRecord::write_branch(&mut writer, boundary);
        let record: Vec<u8> = writer.take_record();
        let mut slots = [Hash::ZERO; VIEW_SLOT_COUNT];
        slots[0] = HashInput { kind: NodeKind::Branch, fields: &[], record: &record }
            .compute_hash(&hashes);

        let is_accepted = [0, 1].map(|side| {
            let proof =
                [&record[..], &hashes[1 - side].0, &owners[side].prove_scan(&scan)].concat();
            verify_proof(&view, &scan, &build_root(10, slots), &proof).is_ok()
        });
        assert_eq!(is_accepted, [boundary > 5, boundary <= 5], "boundary {boundary}");
    }
}

#[test]
fn bounds_the_depth() {
    let view = build_amount_view();
    // The view's node and the leaf are on the path too.
    for (split_count, expected) in [(MAX_DEPTH - 2, None), (MAX_DEPTH - 1, Some(TooDeep.into()))] {
        let leaf = build_leaf(&[&[9_000]], &[0], &[0]);
        let add_parent =
            |child, boundary| build_inner(0, boundary, &[0], [ForgedNode::Empty, child]);
        let root = (1..=split_count as u64).rev().fold(leaf, add_parent);
        assert_eq!(verify_owner(&view, &commit_owner(&view, &[1], &root)).err(), expected);
    }
}

#[test]
fn rejects_group_that_is_not_text_and_keeps_none_of_its_proof() {
    let view = build_view(&[(DIAGNOSIS_CODE, Level::Prefix(1))], &[], Predicate::TRUE);
    let scan = build_full_scan(&view);
    // The invalid proof introduces the groups E and F, which the next numbers differently.
    let owners = [b"ABCD", b"AEF\xff", b"AFGH"].map(|keys| {
        commit_owner(&view, &[4], &build_leaf(&[&keys.map(u64::from)], &[0, 1, 2, 3], &[1]))
    });
    let proofs = owners.each_ref().map(|owner| owner.prove_scan(&scan));
    let verify_owners = |indexes: &[usize]| {
        let mut verifier = ScanVerifier::new(&view, &scan).unwrap();
        let build_input = |&index: &usize| ProofInput {
            root: &owners[index].root,
            partition: 0,
            proof: &proofs[index],
        };
        let results = verifier.verify_batch(&Vec::from_iter(indexes.iter().map(build_input)));
        for (&index, result) in indexes.iter().zip(results) {
            assert_eq!(result.err(), (index == 1).then_some(ProofError::InvalidGroupKey(0)));
        }
        verifier.finish()
    };
    assert_eq!(verify_owners(&[1, 2]), verify_owners(&[2]));
    assert_eq!(verify_owners(&[0, 1, 2, 1]), verify_owners(&[0, 2]));
}

#[test]
fn rejects_small_proof_that_expands_to_a_flood_of_groups() {
    let view = build_amount_view();
    let scan = build_full_scan(&view);
    let mut verifier = ScanVerifier::new(&view, &scan).unwrap();
    for (cell_count, expected) in
        [(100_000, Ok(())), (MAX_PROOF_WORDS / 4, Err(ProofError::TooManyCells))]
    {
        let owner = commit_owner(
            &view,
            &[cell_count as i64],
            &build_flood(0..cell_count as u64, MAX_LEAF_CELLS),
        );
        let input = ProofInput { root: &owner.root, partition: 0, proof: &owner.prove_scan(&scan) };
        assert!(input.proof.len() < MAX_PROOF_BYTES / 100);
        assert_eq!(verifier.verify_batch(&[input]), [expected]);
        assert_eq!(verifier.group_count(), 100_000);
    }
}

#[test]
fn neither_proves_nor_reads_an_oversized_proof() {
    let view = build_amount_view();
    // Every cell is in a box of its own, so the proof has a hash for each.
    let cell_count = MAX_PROOF_BYTES / 32;
    let owner = commit_owner(&view, &[cell_count as i64], &build_flood(0..cell_count as u64, 1));
    let (scan, mut output) = (build_full_scan(&view), vec![7]);
    assert_eq!(owner.views.prove(&scan, &mut output), Err(ProveError::TooLarge));
    assert_eq!(output, [7]);

    let result = verify_proof(&view, &scan, &owner.root, &vec![0; MAX_PROOF_BYTES + 1]);
    assert_eq!(result, Err(ProofError::TooLarge(MAX_PROOF_BYTES + 1)));
}

#[test]
fn rejects_every_forgery_of_random_views() {
    let mut generator = Generator::new(4);
    let views: Vec<_> = (0..100).map(|id| generator.generate_view(id)).collect();
    let honest = TestOwner::new(&views, generator.generate_rows(50));
    for forgery in Forgery::ALL {
        let views = forgery.forge_views(&honest.views);
        let forged =
            TestOwner { root: build_root(50, views.slot_hashes()), views, batches: vec![] };
        for tree in honest.views.iter() {
            let is_intact = tree.row_count() == 0 || tree.view().domains.is_empty();
            assert_eq!(verify_owner(tree.view(), &forged).is_ok(), is_intact, "{forgery:?}");
        }
    }
}
