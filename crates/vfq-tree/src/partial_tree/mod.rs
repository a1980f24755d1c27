//! The part of an owner's tree that an auditor has seen in proofs.
//!
//! An owner that notices an audit can stop answering. So the auditor keeps every node that it
//! receives, and builds the narrow proofs of a fraud proof from them by itself.

mod cell_batch;
mod reader;
mod rounding;

use std::collections::HashMap;
use std::sync::Arc;

use vfq_core::aggregate::Aggregate;
use vfq_core::hash::Hash;
use vfq_core::scan::{Scan, ScanError};
use vfq_core::schema::Domain;
use vfq_core::tree_format::{
    BitReader, Child, FormatError, Interval, KeyBox, KeySpace, Leaf, MAX_PROOF_BYTES, MapRecord,
    Overlap, Selector, Totals, TreeRecord,
};
use vfq_core::value::Value;
use vfq_core::view::View;

use self::cell_batch::CellDecoder;
pub use self::cell_batch::{CellBatch, CellKeys};
use self::reader::ProofReader;
use self::rounding::round_key_down;

/// The most nodes and cells that one traversal visits. A dishonest builder can use one subtree at
/// many positions, so the number of stored nodes does not bound this.
const MAX_VISIT_COUNT: usize = 64 << 20;
/// The most stored nodes. A node can take a hundred times more memory than proof bytes.
const MAX_NODE_COUNT: usize = 900_000;
/// The most gaps that [`PartialTree::list_gaps`] returns.
const MAX_GAP_COUNT: usize = 256;
/// A [`CellBatch`] ends with the leaf that reaches this size, so that it stays in the CPU's cache.
const BATCH_CELL_COUNT: usize = 2_048;

/// The opened nodes of one view of one owner.
///
/// Nodes are stored by hash, so a subtree that did not change between versions is opened only once.
#[derive(Debug, Clone)]
pub struct PartialTree {
    space: KeySpace,
    root: Option<Root>,
    nodes: HashMap<Hash, OpenedNode>,
    /// The size of all added proofs.
    proof_bytes: usize,
}

/// Keys whose rows cannot be attributed to cells: a subtree that has not been opened, or a cell
/// whose key is no value. Each end has one value for every dimension.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    /// The greatest valid key at or below the gap's least corner.
    pub first_key: Vec<Value>,
    /// The greatest valid key at or below the gap's greatest corner.
    pub last_key: Vec<Value>,
}

/// The reason that a partial tree cannot be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PartialTreeError {
    /// No added proof has opened a node that is needed.
    #[error("a needed node has not been opened")]
    NotOpened,
    /// The tree or a traversal exceeds its limit.
    #[error("the tree has more than {MAX_NODE_COUNT} nodes or {MAX_VISIT_COUNT} cells")]
    TooLarge,
    /// The proof exceeds this size.
    #[error("the proof exceeds {0} bytes")]
    ProofTooLarge(usize),
    /// The scan does not apply to the view.
    #[error(transparent)]
    InvalidScan(#[from] ScanError),
    /// An added proof is malformed.
    #[error(transparent)]
    Malformed(#[from] FormatError),
}

#[derive(Debug, Clone)]
struct Root {
    /// The start of every proof: the path from the slot to the view.
    view_path: Vec<u8>,
    totals: Totals,
    hash: Hash,
}

#[derive(Debug, Clone)]
struct OpenedNode {
    record: Box<[u8]>,
    child_hashes: Vec<Hash>,
}

/// What a traversal reports, in the order of a proof.
enum Visit<'a> {
    Inner {
        record: &'a [u8],
    },
    Leaf {
        record: &'a [u8],
        leaf: &'a Leaf,
    },
    /// A node that the scan does not open.
    Pruned {
        hash: &'a Hash,
        totals: &'a Totals,
        is_inside: bool,
    },
    /// A node that the scan opens, but that is unknown or malformed at this position.
    Missing,
}

impl PartialTree {
    /// Creates a tree of which nothing is known.
    pub fn new(view: Arc<View>) -> Self {
        Self { space: KeySpace::new(view), root: None, nodes: HashMap::new(), proof_bytes: 0 }
    }

    /// Returns the view.
    pub fn view(&self) -> &Arc<View> {
        self.space.view()
    }

    /// Adds the nodes of `proof`, which is for an owner root of `row_count` rows. The other methods
    /// then read the tree of that proof.
    ///
    /// This checks the structure of each node and computes its hash. Verifying any result of
    /// [`Self::prove`] against the owner root therefore authenticates the whole tree.
    pub fn add_proof(
        &mut self,
        scan: &Scan,
        row_count: u64,
        proof: &[u8],
    ) -> Result<(), PartialTreeError> {
        let Self { space, root, nodes, proof_bytes } = self;
        *proof_bytes += proof.len();
        let (selector, leaf) = (Selector::new(space, scan)?, Leaf::new(space));
        let mut reader = ProofReader { space, selector, leaf, nodes, unread: proof };
        let totals = MapRecord::skip_path(&mut reader.unread, space.view(), row_count)?;
        let view_path = proof[..proof.len() - reader.unread.len()].to_vec();
        let hash = reader.read_subtree(&totals, &mut space.build_root_box(), 0)?;
        *root = Some(Root { view_path, totals, hash });
        Ok(())
    }

    /// Estimates the memory that the tree occupies.
    pub fn size_bytes(&self) -> usize {
        self.nodes.capacity() * size_of::<(Hash, OpenedNode)>()
            + self.nodes.len() * size_of::<Hash>()
            + self.proof_bytes
    }

    /// Forgets which root the tree has, but keeps its nodes for the next one.
    pub fn clear_root(&mut self) {
        self.root = None;
    }

    /// Returns the proof of `scan` that the owner would send.
    pub fn prove(&self, scan: &Scan) -> Result<Vec<u8>, PartialTreeError> {
        self.prove_within(scan, MAX_PROOF_BYTES)
    }

    /// Like [`Self::prove`], but stops as soon as the proof exceeds `max_bytes`.
    pub fn prove_within(&self, scan: &Scan, max_bytes: usize) -> Result<Vec<u8>, PartialTreeError> {
        let mut proof = self.root.as_ref().ok_or(PartialTreeError::NotOpened)?.view_path.clone();
        self.traverse(scan, &mut |_, visit| {
            proof.extend_from_slice(match visit {
                Visit::Inner { record } | Visit::Leaf { record, .. } => record,
                Visit::Pruned { hash, .. } => &hash.0,
                Visit::Missing => return Err(PartialTreeError::NotOpened),
            });
            if proof.len() > max_bytes {
                Err(PartialTreeError::ProofTooLarge(max_bytes))
            } else {
                Ok(())
            }
        })?;
        Ok(proof)
    }

    /// Returns the first gaps that `scan`, a result of [`Scan::select_cells`], reaches.
    pub fn list_gaps(&self, scan: &Scan) -> Result<Vec<Gap>, PartialTreeError> {
        // Only text domains have words that are no value.
        let decoder =
            CellDecoder::new(&self.space, |domain| matches!(domain, Domain::Texts { .. }));
        self.decode_cells(scan, decoder, |_| ())
    }

    /// Like [`Self::list_gaps`], and calls `visit_cell` with the key and totals of each known cell.
    /// That includes the cells that `scan` does not select, if they share a leaf with one it does.
    pub fn visit_cells(
        &self,
        scan: &Scan,
        mut visit_cell: impl FnMut(&[Value], &Aggregate),
    ) -> Result<Vec<Gap>, PartialTreeError> {
        self.visit_batches(scan, |batch| batch.visit_cells(&mut visit_cell))
    }

    /// Like [`Self::visit_cells`], for many cells at a time.
    pub fn visit_batches(
        &self,
        scan: &Scan,
        visit_batch: impl FnMut(&CellBatch),
    ) -> Result<Vec<Gap>, PartialTreeError> {
        self.decode_cells(scan, CellDecoder::new(&self.space, |_| true), visit_batch)
    }

    /// Descends through opened nodes, to the right child whenever `choose_right` says so, and
    /// yields the scan of the cells of each node on that path.
    pub fn descend_path(
        &self,
        mut choose_right: impl FnMut() -> bool,
    ) -> impl Iterator<Item = Scan> {
        let mut next = self.root.as_ref().map(|root| (root.hash, self.space.build_root_box()));
        std::iter::from_fn(move || {
            let (hash, mut key_box) = next.take()?;
            let Gap { first_key, last_key } = self.describe_box(&key_box);
            next = self.nodes.get(&hash).and_then(|node| {
                let split = TreeRecord::read_split(
                    &mut BitReader::new(&node.record),
                    &self.space,
                    &key_box,
                )
                .ok()??;
                let [has_left, has_right] =
                    [0, 1].map(|side| node.child_hashes[side] != Hash::ZERO);
                let side = usize::from(has_right && (!has_left || choose_right()));
                key_box[split.axis] = split.divide_interval(key_box[split.axis])[side];
                Some((node.child_hashes[side], key_box))
            });
            Some(Scan::select_box(self.view(), &first_key, &last_key))
        })
    }

    fn decode_cells(
        &self,
        scan: &Scan,
        mut decoder: CellDecoder,
        mut visit_batch: impl FnMut(&CellBatch),
    ) -> Result<Vec<Gap>, PartialTreeError> {
        let mut gaps = Vec::new();
        let mut add_gap = |key_box: &KeyBox| {
            if gaps.len() < MAX_GAP_COUNT {
                gaps.push(self.describe_box(key_box));
            }
        };
        let result = self.traverse(scan, &mut |key_box, visit| {
            let leaf = match visit {
                Visit::Leaf { leaf, .. } => leaf,
                // The scan groups by every axis, so a box within one group is a single key.
                Visit::Pruned { totals, is_inside: true, .. } => &self.build_leaf(key_box, totals),
                Visit::Missing => {
                    add_gap(key_box);
                    return Ok(());
                }
                Visit::Inner { .. } | Visit::Pruned { .. } => return Ok(()),
            };
            for invalid_cell in decoder.add_leaf(leaf) {
                let mut point = key_box.to_vec();
                leaf.locate_cell(invalid_cell, &mut point);
                add_gap(&point);
            }
            if decoder.batch.cell_count() >= BATCH_CELL_COUNT {
                visit_batch(&decoder.batch);
                decoder.batch.clear();
            }
            Ok(())
        });
        visit_batch(&decoder.batch);
        result.map(|()| gaps)
    }

    /// Returns the leaf whose only cell is at `point`.
    fn build_leaf(&self, point: &KeyBox, totals: &Totals) -> Leaf {
        let fields = &totals.0[..self.space.field_count()];
        Leaf {
            dictionaries: point.iter().map(|interval| vec![interval.min]).collect(),
            positions: vec![0],
            columns: fields.iter().map(|&field| vec![field as u64]).collect(),
        }
    }

    fn traverse(
        &self,
        scan: &Scan,
        visit: &mut dyn FnMut(&KeyBox, Visit) -> Result<(), PartialTreeError>,
    ) -> Result<(), PartialTreeError> {
        let (selector, root_box) = (Selector::new(&self.space, scan)?, self.space.build_root_box());
        let Some(root) = &self.root else { return visit(&root_box, Visit::Missing) };
        let (mut leaf, mut visit_count) = (Leaf::new(&self.space), 0);
        let mut stack = vec![(&root.hash, root.totals, root_box)];
        while let Some((hash, totals, mut key_box)) = stack.pop() {
            visit_count += 1;
            if visit_count > MAX_VISIT_COUNT {
                return Err(PartialTreeError::TooLarge);
            }
            let (node, undecided) = match selector.classify_box(&key_box) {
                _ if totals.count() == 0 => continue,
                Overlap::Partial(undecided) => (self.nodes.get(hash), undecided),
                overlap => {
                    visit(
                        &key_box,
                        Visit::Pruned {
                            hash,
                            totals: &totals,
                            is_inside: overlap == Overlap::Inside,
                        },
                    )?;
                    continue;
                }
            };
            let parsed = node.and_then(|node| {
                let mut reader = BitReader::new(&node.record);
                let record =
                    TreeRecord::read(&mut reader, &self.space, &key_box, &totals, &mut leaf)
                        .ok()?;
                // A record is coded relative to its box, which its hash does not cover.
                reader.finish().is_ok_and(|(_, unread)| unread.is_empty()).then_some((node, record))
            });
            match parsed {
                None => visit(&key_box, Visit::Missing)?,
                Some((node, TreeRecord::Leaf)) => {
                    visit_count += leaf.positions.len().max(node.record.len());
                    visit(&key_box, Visit::Leaf { record: &node.record, leaf: &leaf })?;
                }
                Some((node, TreeRecord::Inner(split, child_totals))) => {
                    visit(&key_box, Visit::Inner { record: &node.record })?;
                    let children = selector.order_children(undecided, split, &mut key_box);
                    for Child { side, interval, .. } in children.into_iter().rev() {
                        key_box[split.axis] = interval;
                        stack.push((&node.child_hashes[side], child_totals[side], key_box.clone()));
                    }
                }
            }
        }
        Ok(())
    }

    fn describe_box(&self, key_box: &KeyBox) -> Gap {
        Gap {
            first_key: self.round_corner_down(key_box, |interval| interval.min),
            last_key: self.round_corner_down(key_box, |interval| interval.max),
        }
    }

    fn round_corner_down(&self, key_box: &KeyBox, get_corner: fn(&Interval) -> u64) -> Vec<Value> {
        let words: Vec<_> = key_box.iter().map(get_corner).collect();
        let domains = self.view().domains.iter().enumerate();
        domains
            .map(|(dimension, domain)| {
                round_key_down(domain, &words[self.space.find_axes(dimension)])
            })
            .collect()
    }
}
