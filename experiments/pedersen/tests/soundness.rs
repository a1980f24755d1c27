//! What the sum of commitments does and does not prove.

use anyhow::Result;
use bulletproofs::PedersenGens;
use curve25519_dalek::Scalar;
use pedersen::answer::{add_blocks, add_commitments, decompress_commitments, verify_opening};
use pedersen::block::{Blocks, COUNT_FIELD, Coordinate, Generators};
use pedersen::block_tree::{BlockTree, OwnerProof, verify_paths};
use pedersen::range_proof::RangeProver;
use vfq_core::value_set::ValueSet;

/// Returns the block of `code`, with one count for each of the sexes F and M.
fn build_blocks(code: &str, counts: [i128; 2]) -> Blocks {
    let coordinates =
        ["F", "M"].map(|sex| Coordinate { key: vec![sex.into()], field: COUNT_FIELD });
    Blocks::from([(code.into(), coordinates.into_iter().zip(counts).collect())])
}

/// Commits each owner's blocks, and runs all of the analyst's checks on `opening`.
fn verify_answer(owners: &[Blocks], opening: &Blocks) -> Result<()> {
    let (mut generators, keys) = (Generators::default(), ValueSet::all());
    let mut proofs = Vec::new();
    for blocks in owners {
        proofs.push(OwnerProof::new(&BlockTree::new(blocks, 1, &mut generators)?, &keys));
    }
    let leaves = verify_paths(&proofs, &keys)?;
    let sums = add_commitments(&leaves, &decompress_commitments(&leaves)?);
    verify_opening(opening, &sums, &mut generators)
}

#[test]
fn accepts_count_of_minus_one_million_from_owner_with_600_rows() -> Result<()> {
    let mut owners = vec![build_blocks("E11", [300, 300]); 3_999];
    owners.push(build_blocks("E11", [-1_000_000, 1_000_600]));
    let opening = add_blocks(&owners);

    verify_answer(&owners, &opening)?;
    // The honest owners alone hold 1,199,700 rows with the sex F.
    assert_eq!(opening, build_blocks("E11", [199_700, 2_200_300]));
    Ok(())
}

#[test]
fn rejects_opening_that_a_coordinator_altered() {
    let owners = vec![build_blocks("E11", [300, 300]); 2];
    assert!(verify_answer(&owners, &build_blocks("E11", [600, 600])).is_ok());
    let error = verify_answer(&owners, &build_blocks("E11", [599, 601])).unwrap_err();
    assert!(error.to_string().contains("does not match the sum"), "{error}");
    assert!(verify_answer(&owners, &add_blocks(&owners[..1])).is_err());
    assert!(verify_answer(&owners, &Blocks::new()).is_err());
}

#[test]
fn adds_blocks_of_owners_with_different_codes() -> Result<()> {
    let owners = [build_blocks("E11", [1, 2]), build_blocks("LOCAL-7", [3, 4])];
    verify_answer(&owners, &add_blocks(&owners))
}

#[test]
fn rejects_path_with_any_flipped_bit() -> Result<()> {
    let blocks = ["A00", "E11", "I10"].into_iter().flat_map(|code| build_blocks(code, [1, 2]));
    let tree = BlockTree::new(&blocks.collect(), 1, &mut Generators::default())?;
    let keys = ValueSet::single("E11".into());
    let proofs = [OwnerProof::new(&tree, &keys)];
    assert_eq!(verify_paths(&proofs, &keys)?.len(), 1);
    for bit in 0..proofs[0].bytes.len() * 8 {
        let mut altered = proofs.clone();
        altered[0].bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(verify_paths(&altered, &keys).is_err(), "bit {bit}");
    }
    Ok(())
}

#[test]
fn range_proof_rejects_count_of_minus_one_million() -> Result<()> {
    let prover = RangeProver::new(32, 2);
    let mut proof = prover.prove_counts(&[(1 << 32) - 1_000_000, 1_000_600])?;
    prover.verify_counts(&proof)?;
    // The negative count has the same low 32 bits in two's complement.
    let negative_count = -Scalar::from(1_000_000u64);
    proof.1[0] = PedersenGens::default().commit(negative_count, Scalar::ZERO).compress();
    assert!(prover.verify_counts(&proof).is_err());
    Ok(())
}
