//! Valid scan proofs that are altered, or presented for another claim.

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, SERVICE_DATE};
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::ValueType;

use super::owner::{build_rows, build_sorted_rows, count_value, load_base_rows};
use crate::VerifyError::*;
use crate::chunk_tree::{ItemContent, PrunedTree, TreeNode};
use crate::scan_proof::ScanProof;
use crate::*;

#[test]
fn rejects_a_proof_of_another_claim() {
    let (rows, scans) = (build_rows(AGE, [1, 2]), count_value(AGE, 1));
    let mut owner = load_base_rows(&rows);
    let proved = owner.assert_proves(&rows, &scans);
    let (claim, context) = (owner.create_claim(&scans, &proved), owner.get_context());
    let commitment = load_base_rows(&build_rows(AGE, [1, 3])).get_context().commitment;
    for (context, expected) in [
        (RootContext { network: NetworkId(Hash::ZERO), ..context }, InvalidArgument),
        (RootContext { owner: OwnerId(9), ..context }, InvalidArgument),
        (RootContext { version: 9, ..context }, InvalidArgument),
        (RootContext { row_count: 3, ..context }, CommitmentMismatch),
        (RootContext { commitment, ..context }, CommitmentMismatch),
    ] {
        assert_eq!(verify_scans(&owner.schema, &ScanClaim { context, ..claim }), Err(expected));
    }
    assert_eq!(owner.verify_scans(&count_value(AGE, 2), &proved), Err(InvalidArgument));
    let equivalent =
        RowScan { filter: Predicate::And(vec![scans[0].filter.clone()]), ..scans[0].clone() };
    assert_eq!(owner.verify_scans(&[equivalent], &proved), Err(InvalidArgument));
    owner.schema[AGE.index()].value_type = ValueType::Decimal { min: 0, max: 110, scale: 1 };
    assert_eq!(owner.verify_scans(&scans, &proved), Err(InvalidArgument));
    assert!(matches!(verify_scans(&owner.schema[..1], &claim), Err(InvalidScan(_))));
}

#[test]
fn rejects_cells_of_the_wrong_shape() {
    let (owner, scans) = (load_base_rows(&build_rows(AGE, [1])), count_value(AGE, 1));
    let changes: [fn(&mut Vec<Cells>); 4] = [
        |cells| cells.push(cells[0].clone()),
        |cells| cells[0].first_entry().unwrap().get_mut().count = 0,
        |cells| cells[0].first_entry().unwrap().get_mut().measures.push(Default::default()),
        |cells| cells[0] = cells[0].values().map(|cell| (vec![1.into()], cell.clone())).collect(),
    ];
    for change in changes {
        let mut proved = owner.prove_scans(&scans).unwrap();
        change(&mut proved.cells);
        assert_eq!(owner.verify_scans(&scans, &proved), Err(InvalidCells));
    }
}

#[test]
fn rejects_a_change_to_any_element() {
    let (owner, scans) =
        (load_base_rows(&build_rows(SERVICE_DATE, [1, 2])), count_value(SERVICE_DATE, 1));
    let original = owner.prove_scans(&scans).unwrap();
    let mut proofs = Vec::new();
    // Every element after the first 80 bytes has 32 bytes, apart from the size of the key table.
    for index in (0..80).chain((80..original.proof.len()).step_by(31)) {
        proofs.extend([original.clone(), original.clone()]);
        let [.., changed, truncated] = &mut proofs[..] else { unreachable!() };
        changed.proof[index] ^= 1 << (index % 8);
        truncated.proof.truncate(index);
    }
    let claims: Vec<_> = proofs.iter().map(|proved| owner.create_claim(&scans, proved)).collect();
    assert_eq!(verify_scan_batch(&owner.schema, &claims, 4).iter().position(Result::is_ok), None);
}

#[test]
fn rejects_a_change_to_any_element_of_the_fast_form() {
    let (owner, scans) = (load_base_rows(&build_rows(AGE, [1, 2])), count_value(AGE, 1));
    let original = owner.prove_with_objective(&scans, Objective::Time);
    assert_eq!(original.proof[0], generators::ProofVersion::V2Fast as u8);
    let mut proofs = vec![original.clone(); 1 + original.proof.len() / 32];
    proofs[0].proof[0] = generators::ProofVersion::V2 as u8;
    for (index, changed) in proofs[1..].iter_mut().enumerate() {
        changed.proof[original.proof.len() - 32 * (index + 1)] ^= 2;
    }
    let claims: Vec<_> = proofs.iter().map(|proved| owner.create_claim(&scans, proved)).collect();
    assert_eq!(verify_scan_batch(&owner.schema, &claims, 4).iter().position(Result::is_ok), None);
}

#[test]
fn rejects_malformed_arguments() {
    let (owner, scans) =
        (load_base_rows(&build_rows(SERVICE_DATE, [1])), count_value(SERVICE_DATE, 2));
    let original = owner.prove_scans(&scans).unwrap();
    let assert_malformed = |change: fn(&mut Vec<Vec<u8>>), violation| {
        let proof = ScanProof::decode(&original.proof).unwrap();
        let mut arguments = vec![proof.arguments[0].to_vec()];
        change(&mut arguments);
        let proof = encode(&ScanProof {
            arguments: arguments.iter().map(Vec::as_slice).collect(),
            ..proof
        });
        let proved = ProvedCells { proof, ..original.clone() };
        assert_eq!(owner.verify_scans(&scans, &proved), Err(Malformed(violation)));
    };
    assert_malformed(Vec::clear, "it does not have one argument for each part");
    assert_malformed(|arguments| arguments[0].push(0), "the argument has trailing bytes");
    assert_malformed(|arguments| arguments[0].truncate(999), "the argument is truncated");
    assert_malformed(|arguments| arguments[0][32] |= 1, "a point is invalid");
    assert_malformed(
        |arguments| *arguments[0].last_mut().unwrap() |= 0x80,
        "a scalar is not canonical",
    );
    // The size of the key table follows the total and 8 rounds.
    assert_malformed(|arguments| arguments[0][9 * 32] = 63, "a key table exceeds its column");
}

#[test]
fn rejects_altered_trees() {
    let (rows, scans) = (build_sorted_rows(), count_value(DIAGNOSIS_CODE, "A00"));
    let owner = load_base_rows(&rows);
    let original = owner.assert_proves(&rows, &scans);
    let assert_error = |change: fn(&mut PrunedTree), expected| {
        let mut proof = ScanProof::decode(&original.proof).unwrap();
        // The first chunk is opened, and its 6 siblings are omitted.
        assert_eq!(proof.trees.rows[0].items.len(), 7);
        change(&mut proof.trees.rows[0]);
        let proved = ProvedCells { proof: encode(&proof), ..original.clone() };
        assert_eq!(owner.verify_scans(&scans, &proved), Err(expected));
    };
    fn omit_first_chunk(tree: &mut PrunedTree) {
        let ItemContent::Chunk(commitments) = &tree.items[0].content else { unreachable!() };
        let digests = TreeNode::from_chunk(commitments, chunk_tree::Bounds::ALL).digests;
        tree.items[0].content = ItemContent::Omitted { chunk_count: 1, digests };
    }
    assert_error(omit_first_chunk, OmittedChunk);
    let omit_under_false_bounds = |tree: &mut PrunedTree| {
        omit_first_chunk(tree);
        tree.items[0].bounds_changes[0].as_mut().unwrap().0 += 1;
        tree.items[1].bounds_changes[0].as_mut().unwrap().0 -= 1;
    };
    assert_error(omit_under_false_bounds, CommitmentMismatch);
    let narrow_interior_bounds = |tree: &mut PrunedTree| {
        let (offset, width) = tree.items[4].bounds_changes[0].unwrap();
        tree.items[4].bounds_changes[0] = Some((offset + 1, width - 1));
    };
    assert_error(narrow_interior_bounds, CommitmentMismatch);
    assert_error(
        |tree| tree.items[6].bounds_changes[0] = Some((0, 1 << 21)),
        Malformed("a bound is out of range"),
    );
    assert_error(
        |tree| tree.row_count -= 1,
        Malformed("a segment below MIN_SORTED_ROW_COUNT has bounds"),
    );
    assert_error(
        |tree| tree.column_groups.push(1),
        Malformed("a segment does not have one root for each column group"),
    );
    assert_error(
        |tree| tree.items[0].content = ItemContent::Chunk(vec![[0; 32]; 2].into()),
        Malformed("a tree item does not have one element for each opened column group"),
    );
    // The bounds stay the same, but the transcript binds the whole tree.
    assert_error(|tree| tree.items[1].bounds_changes[1] = Some((0, 0)), InvalidArgument);
    let uncovered = Malformed("the tree items do not cover the segment");
    assert_error(|tree| tree.items.truncate(6), uncovered.clone());
    assert_error(|tree| tree.items.push(tree.items[6].clone()), uncovered);
}
