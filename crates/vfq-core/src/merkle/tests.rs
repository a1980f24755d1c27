use super::*;

const MAX_SIZE: u64 = 70;

fn hash_test_leaf(index: u64) -> Hash {
    LogHasher::hash_leaf(&index.to_be_bytes())
}

fn build_tree(size: u64) -> MerkleWindow<LogHasher> {
    (0..size).map(hash_test_leaf).collect()
}

/// The recursive definition of RFC 6962, section 2.1.
fn compute_reference_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => LogHasher::hash_empty(),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            LogHasher::hash_children(&compute_reference_root(left), &compute_reference_root(right))
        }
    }
}

/// Returns `proof` extended, and with each hash in turn altered and removed.
fn list_corruptions(proof: &[Hash]) -> Vec<Vec<Hash>> {
    let mut corruptions = vec![[proof, &[Hash([7; 32])]].concat()];
    for index in 0..proof.len() {
        let mut altered = proof.to_vec();
        altered[index].0[0] ^= 1;
        corruptions.push(altered);
        corruptions.push([&proof[..index], &proof[index + 1..]].concat());
    }
    corruptions
}

#[test]
fn matches_certificate_transparency_test_vector() {
    let leaves = [
        "",
        "00",
        "10",
        "2021",
        "3031",
        "40414243",
        "5051525354555657",
        "606162636465666768696a6b6c6d6e6f",
    ];
    let tree: MerkleWindow<LogHasher> =
        leaves.iter().map(|leaf| LogHasher::hash_leaf(&hex::decode(leaf).unwrap())).collect();
    assert_eq!(
        hex::encode(tree.root().0),
        "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"
    );
}

#[test]
fn frontier_and_window_match_recursive_definition() {
    let tree = build_tree(MAX_SIZE);
    let mut frontier = Frontier::<LogHasher>::new();
    for size in 0..=MAX_SIZE {
        let expected = compute_reference_root(&(0..size).map(hash_test_leaf).collect::<Vec<_>>());
        assert_eq!(frontier.root(), expected);
        assert_eq!(compute_root(&tree, size), Ok(expected));
        assert_eq!(Frontier::read(&tree, size).unwrap(), frontier);
        frontier.push(hash_test_leaf(size));
    }
}

#[test]
fn pushing_subtrees_equals_pushing_leaves() {
    let tree = build_tree(28);
    let mut frontier = Frontier::new();
    for index in 0..7 {
        frontier.push_subtree(2, tree.read_node(2, index).unwrap());
    }
    assert_eq!(frontier, tree.frontier());
}

#[test]
fn accepts_only_exact_inclusion_proofs() {
    let tree = build_tree(MAX_SIZE);
    for size in 1..=MAX_SIZE {
        let root = compute_root(&tree, size).unwrap();
        for index in 0..size {
            let proof = tree.prove_inclusion(index, size).unwrap();
            let is_valid = |claimed_index, proof: &[Hash]| {
                let leaf_hash = hash_test_leaf(index);
                verify_inclusion::<LogHasher>(&leaf_hash, claimed_index, size, proof, &root).is_ok()
            };
            for claimed_index in 0..=size {
                assert_eq!(is_valid(claimed_index, &proof), claimed_index == index);
            }
            assert!(list_corruptions(&proof).iter().all(|proof| !is_valid(index, proof)));
        }
    }
}

#[test]
fn accepts_only_exact_consistency_proofs() {
    let tree = build_tree(MAX_SIZE);
    let other_root = Hash([9; 32]);
    for new_size in 0..=MAX_SIZE {
        for old_size in 0..=new_size {
            let old_root = compute_root(&tree, old_size).unwrap();
            let new_root = compute_root(&tree, new_size).unwrap();
            let proof = tree.prove_consistency(old_size, new_size).unwrap();
            let is_valid = |old_root, new_root, proof: &[Hash]| {
                verify_consistency::<LogHasher>(old_size, old_root, new_size, new_root, proof)
                    .is_ok()
            };
            assert!(is_valid(&old_root, &new_root, &proof));
            assert!(!is_valid(&other_root, &new_root, &proof));
            let extends_empty_tree = old_size == 0 && new_size > 0;
            assert_eq!(is_valid(&old_root, &other_root, &proof), extends_empty_tree);
            for corrupt_proof in list_corruptions(&proof) {
                assert!(!is_valid(&old_root, &new_root, &corrupt_proof));
            }
        }
    }
}

#[test]
fn pruned_and_restored_windows_prove_like_whole_tree() {
    let size = 40;
    let tree = build_tree(size);
    for first_index in 0..=size {
        let mut pruned = tree.clone();
        pruned.prune_before(first_index / 2);
        pruned.prune_before(first_index);
        let mut restored = MerkleWindow::new(&Frontier::read(&tree, first_index).unwrap());
        (first_index..size).for_each(|index| restored.push(hash_test_leaf(index)));
        for window in [pruned, restored] {
            assert_eq!(window.root(), tree.root());
            assert_eq!(window.read_node(0, 0).is_ok(), first_index < 2);
            for new_size in first_index..=size {
                for index in first_index..new_size {
                    assert_eq!(
                        window.prove_inclusion(index, new_size),
                        tree.prove_inclusion(index, new_size)
                    );
                    assert_eq!(
                        window.prove_consistency(index, new_size),
                        tree.prove_consistency(index, new_size)
                    );
                }
            }
        }
    }
}

#[test]
fn handles_sizes_near_integer_limit() {
    let size = u64::MAX;
    let root = compute_root(&UniformTree, size).unwrap();
    for index in [0, 1, (1 << 63) - 1, 1 << 63, size - 1] {
        let proof = prove_inclusion(&UniformTree, index, size).unwrap();
        verify_inclusion::<Blake3Hasher>(&Hash::ZERO, index, size, &proof, &root).unwrap();
        let old_root = compute_root(&UniformTree, index).unwrap();
        let proof = prove_consistency(&UniformTree, index, size).unwrap();
        verify_consistency::<Blake3Hasher>(index, &old_root, size, &root, &proof).unwrap();
    }
    assert!(matches!(
        prove_inclusion(&UniformTree, size, size),
        Err(MerkleError::IndexOutOfRange { .. })
    ));
    assert!(matches!(
        prove_consistency(&UniformTree, size, 1),
        Err(MerkleError::SizeDecreased { .. })
    ));
}

#[test]
fn rejects_frontier_with_wrong_hash_count() {
    use crate::encoding::{decode, encode};
    let frontier = build_tree(5).frontier();
    assert_eq!(decode::<Frontier<LogHasher>>(&encode(&frontier)).unwrap(), frontier);
    assert!(decode::<Frontier<LogHasher>>(&encode(&(7u64, frontier.hashes()))).is_err());
}
