//! Tree proofs on both sides of `MAX_PROOF_WORDS`.

use std::sync::Arc;

use vfq_core::base_schema::{DISPENSE_AMOUNT, SERVICE_DATE};
use vfq_core::encoding::decode;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::scan::{Grouping, Scan};
use vfq_core::tree_format::{Leaf, Split, Totals};
use vfq_core::view::{Dimension, View, ViewDefinition};
use vfq_reference::steps::{bind_view, read_tree_proof};
use vfq_tree::ViewMap;
use vfq_tree::forgery::ForgedNode;
use vfq_verify::proof::{MAX_PROOF_WORDS, ProofError, ProofInput, ScanVerifier};

use crate::commitments::encode_view;
use crate::network::NETWORK;

/// The words of a leaf apart from its amounts: a date, the count of its cell, and the count and the
/// two words of the group key of that cell's contribution.
const LEAF_OVERHEAD_WORDS: usize = 5;
const LEAF_COUNT: usize = 8_192;

/// Builds `leaf_count` leaves of one row each, whose dictionaries have `key_count` amounts in all.
fn build_subtree(first_key: u64, key_count: usize, leaf_count: usize) -> ForgedNode {
    if leaf_count == 1 {
        let dictionaries = vec![vec![1], Vec::from_iter((first_key..).take(key_count))];
        return ForgedNode::Leaf(Leaf { dictionaries, positions: vec![0], columns: vec![vec![1]] });
    }
    let (left_count, leaf_count) = (key_count / 2, leaf_count / 2);
    let boundary = first_key + left_count as u64;
    let children = [(first_key, left_count), (boundary, key_count - left_count)]
        .map(|(first_key, key_count)| build_subtree(first_key, key_count, leaf_count));
    let left_totals = Totals::from_fields(&[leaf_count as i64]);
    ForgedNode::Inner(Split { axis: 1, boundary }, left_totals, Box::new(children))
}

#[test]
fn both_verifiers_reject_a_tree_proof_from_the_same_word_count() {
    let (schema, attributes) = (NETWORK.schema(), [SERVICE_DATE, DISPENSE_AMOUNT]);
    let dimensions = attributes.map(|id| Dimension::new(id, Level::Exact)).into();
    let definition = ViewDefinition { dimensions, measures: Vec::new(), filter: Predicate::TRUE };
    let view = Arc::new(View::new(ViewId(0), 0, definition, schema).unwrap());
    let groups = [0, 1].map(|dimension| Grouping { dimension, level: Level::Exact }).into();
    let scan = Scan { view: view.id, filter: Predicate::TRUE, groups };
    let groups = attributes
        .map(|attribute| RowGrouping { attribute, partition: Partition::Level(Level::Exact) });
    let row_scan = RowScan { filter: Predicate::TRUE, groups: groups.into(), measures: Vec::new() };
    let reference_view = decode(&encode_view(&view)).unwrap();
    let reference_scan = bind_view(&row_scan, &reference_view, schema).unwrap();
    let root = NETWORK.registry.state().get_owner(OwnerId(3)).unwrap().current_root().unwrap();

    for (word_count, expected) in
        [(MAX_PROOF_WORDS - 1, Ok(())), (MAX_PROOF_WORDS, Err(ProofError::TooManyCells))]
    {
        let tree = build_subtree(1, word_count - LEAF_COUNT * LEAF_OVERHEAD_WORDS, LEAF_COUNT);
        let tree = tree.commit_tree(view.clone(), Totals::from_fields(&[LEAF_COUNT as i64]));
        let (views, mut proof) = (ViewMap::from_iter([tree]), Vec::new());
        views.prove(&scan, &mut proof).unwrap();
        let (row_count, view_slots) = (LEAF_COUNT as u64, views.slot_hashes());
        let root = OwnerRoot {
            row_count,
            legacy_views: Some(Box::new(vfq_core::root::LegacyViews {
                view_count: root.view_count(),
                slots: view_slots,
            })),
            ..root.clone()
        };
        let input = ProofInput { root: &root, partition: 0, proof: &proof };
        let fast = ScanVerifier::new(&view, &scan).unwrap().verify_batch(&[input]).remove(0);
        assert_eq!(fast, expected, "word_count {word_count}");
        let reference = read_tree_proof(&proof, &reference_scan, schema, row_count).map(drop);
        assert_eq!(reference.is_ok(), expected.is_ok(), "word_count {word_count}: {reference:?}");
    }
}
