//! The part of an owner's tree that an auditor has seen in proofs.
//!
//! An owner that notices an audit can stop answering. So the auditor keeps every node that it
//! receives, and builds the narrow proofs of a fraud proof from them by itself.

use std::collections::HashMap;
use std::sync::Arc;

use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::hash::Hash;
use vfq_core::scan::{Scan, ScanError};
use vfq_core::schema::Domain;
use vfq_core::tree_format::{
    BitReader, FormatError, HashInput, Interval, KeyBox, KeySpace, Leaf, MAX_DEPTH, MapRecord,
    NodeKind, Overlap, Selector, Totals, TreeRecord, decode_key, encode_key,
};
use vfq_core::value::Value;
use vfq_core::view::View;

use crate::node::map_children;

/// The most nodes and cells that one traversal visits. A dishonest builder can use one subtree at
/// many positions, so the number of stored nodes does not bound this.
const MAX_VISIT_COUNT: usize = 64 << 20;
/// The most gaps that [`PartialTree::list_gaps`] returns.
const MAX_GAP_COUNT: usize = 256;

/// The opened nodes of one view of one owner.
///
/// Nodes are stored by hash, so a subtree that did not change between versions is opened only once.
#[derive(Debug, Clone)]
pub struct PartialTree {
    space: KeySpace,
    root: Option<Root>,
    nodes: HashMap<Hash, OpenedNode>,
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
    /// The traversal exceeds its limit.
    #[error("the tree has more than {MAX_VISIT_COUNT} nodes and cells")]
    TooLarge,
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
        Self { space: KeySpace::new(view), root: None, nodes: HashMap::new() }
    }

    /// Returns the view.
    pub fn view(&self) -> &Arc<View> {
        self.space.view()
    }

    /// Adds the nodes of a `proof` that was verified against a root of `row_count` rows. The other
    /// methods then read the tree of that root.
    pub fn add_proof(
        &mut self,
        scan: &Scan,
        row_count: u64,
        proof: &[u8],
    ) -> Result<(), PartialTreeError> {
        let Self { space, root, nodes } = self;
        let (selector, leaf) = (Selector::new(space, scan)?, Leaf::new(space));
        let mut reader = ProofReader { space, selector, leaf, nodes, unread: proof };
        let totals = reader.read_view_path(row_count)?;
        let view_path = proof[..proof.len() - reader.unread.len()].to_vec();
        let hash = reader.read_subtree(&totals, &mut space.build_root_box(), 0)?;
        *root = Some(Root { view_path, totals, hash });
        Ok(())
    }

    /// Forgets which root the tree has, but keeps its nodes for the next one.
    pub fn clear_root(&mut self) {
        self.root = None;
    }

    /// Returns the proof of `scan` that the owner would send.
    pub fn prove(&self, scan: &Scan) -> Result<Vec<u8>, PartialTreeError> {
        let mut proof = self.root.as_ref().ok_or(PartialTreeError::NotOpened)?.view_path.clone();
        self.traverse(scan, &mut |_, visit| {
            proof.extend_from_slice(match visit {
                Visit::Inner { record } | Visit::Leaf { record, .. } => record,
                Visit::Pruned { hash, .. } => &hash.0,
                Visit::Missing => return Err(PartialTreeError::NotOpened),
            });
            Ok(())
        })?;
        Ok(proof)
    }

    /// Returns the first gaps that `scan`, a result of [`Scan::select_cells`], reaches.
    pub fn list_gaps(&self, scan: &Scan) -> Result<Vec<Gap>, PartialTreeError> {
        self.visit_cells(scan, |_, _| ())
    }

    /// Like [`Self::list_gaps`], and calls `visit_cell` with the key and totals of each known cell.
    /// That includes the cells that `scan` does not select, if they share a leaf with one it does.
    pub fn visit_cells(
        &self,
        scan: &Scan,
        mut visit_cell: impl FnMut(&[Value], &Aggregate),
    ) -> Result<Vec<Gap>, PartialTreeError> {
        let mut gaps = Vec::new();
        let mut add_gap = |key_box: &KeyBox| {
            if gaps.len() < MAX_GAP_COUNT {
                let first_key = self.round_corner_down(key_box, |interval| interval.min);
                gaps.push(Gap {
                    first_key,
                    last_key: self.round_corner_down(key_box, |interval| interval.max),
                });
            }
        };
        let mut decoder = CellDecoder::new(&self.space);
        self.traverse(scan, &mut |key_box, visit| {
            let mut report_cell =
                |point: &KeyBox, totals: &Totals| match decoder.decode_cell(point, totals) {
                    Some((key, aggregate)) => visit_cell(key, aggregate),
                    None => add_gap(point),
                };
            match visit {
                Visit::Leaf { leaf, .. } => visit_leaf_cells(leaf, report_cell),
                // The scan groups by every axis, so a box within one group is a single key.
                Visit::Pruned { totals, is_inside: true, .. } => report_cell(key_box, totals),
                Visit::Missing => add_gap(key_box),
                Visit::Inner { .. } | Visit::Pruned { .. } => {}
            }
            Ok(())
        })?;
        Ok(gaps)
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
            let node = match selector.classify_box(&key_box) {
                _ if totals.count() == 0 => continue,
                Overlap::Partial(_) => self.nodes.get(hash),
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
                    let children = map_children(split, &mut key_box, |side, child_box| {
                        (&node.child_hashes[side], child_totals[side], child_box.to_vec())
                    });
                    stack.extend(children.into_iter().rev());
                }
            }
        }
        Ok(())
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

struct ProofReader<'a> {
    space: &'a KeySpace,
    selector: Selector,
    leaf: Leaf,
    nodes: &'a mut HashMap<Hash, OpenedNode>,
    unread: &'a [u8],
}

impl ProofReader<'_> {
    fn read_view_path(&mut self, row_count: u64) -> Result<Totals, FormatError> {
        loop {
            let mut reader = BitReader::new(self.unread);
            let record = MapRecord::read(&mut reader, self.space.view(), row_count)?;
            (_, self.unread) = reader.finish()?;
            match record {
                MapRecord::Branch(_) => self.read_hash()?,
                MapRecord::View(totals) => return Ok(totals),
            };
        }
    }

    /// Stores the opened nodes of a subtree, and returns its hash.
    fn read_subtree(
        &mut self,
        totals: &Totals,
        key_box: &mut KeyBox,
        depth: usize,
    ) -> Result<Hash, FormatError> {
        match self.selector.classify_box(key_box) {
            _ if totals.count() == 0 => return Ok(Hash::ZERO),
            Overlap::Inside | Overlap::Outside => return self.read_hash(),
            Overlap::Partial(_) if depth >= MAX_DEPTH => return Err(FormatError::TooDeep),
            Overlap::Partial(_) => {}
        }
        let mut reader = BitReader::new(self.unread);
        let parsed = TreeRecord::read(&mut reader, self.space, key_box, totals, &mut self.leaf)?;
        let (record, unread) = reader.finish()?;
        self.unread = unread;
        let (kind, child_hashes) = match parsed {
            TreeRecord::Leaf => (NodeKind::Leaf, Vec::new()),
            TreeRecord::Inner(split, child_totals) => {
                let [left, right] = map_children(split, key_box, |side, child_box| {
                    self.read_subtree(&child_totals[side], child_box, depth + 1)
                });
                (NodeKind::Inner, vec![left?, right?])
            }
        };
        let hash = HashInput { kind, fields: &totals.0[..self.space.field_count()], record }
            .compute_hash(&child_hashes);
        self.nodes.insert(hash, OpenedNode { record: record.into(), child_hashes });
        Ok(hash)
    }

    fn read_hash(&mut self) -> Result<Hash, FormatError> {
        let (hash, unread) = self.unread.split_first_chunk().ok_or(FormatError::Truncated)?;
        self.unread = unread;
        Ok(Hash(*hash))
    }
}

/// Converts cells to values. Consecutive cells share most of their key, so it decodes only the
/// dimensions that changed.
struct CellDecoder<'a> {
    space: &'a KeySpace,
    /// The words of `key`.
    words: Vec<u64>,
    key: Vec<Value>,
    aggregate: Aggregate,
}

impl<'a> CellDecoder<'a> {
    fn new(space: &'a KeySpace) -> Self {
        let view = space.view();
        let (words, key) = (vec![0; space.axes().len()], vec![Value::Null; view.domains.len()]);
        Self { space, words, key, aggregate: Aggregate::zero(view.measure_ranges.len()) }
    }

    fn decode_cell(&mut self, point: &KeyBox, totals: &Totals) -> Option<(&[Value], &Aggregate)> {
        for (dimension, domain) in self.space.view().domains.iter().enumerate() {
            let axes = self.space.find_axes(dimension);
            let words: smallvec::SmallVec<[u64; 8]> =
                point[axes.clone()].iter().map(|interval| interval.min).collect();
            if *words != self.words[axes.clone()] {
                self.key[dimension] = decode_key(domain, &words)?;
                self.words[axes].copy_from_slice(&words);
            }
        }
        self.aggregate.count = totals.count() as u64;
        for (index, measure) in self.aggregate.measures.iter_mut().enumerate() {
            let (non_null_count, sum) = totals.get_measure(index);
            *measure = MeasureTotal { non_null_count: non_null_count as u64, sum: sum.into() };
        }
        Some((&self.key, &self.aggregate))
    }
}

fn visit_leaf_cells(leaf: &Leaf, mut visit_cell: impl FnMut(&KeyBox, &Totals)) {
    let (mut point, mut totals) =
        (vec![Interval::point(0); leaf.dictionaries.len()], Totals::default());
    for (index, mut position) in leaf.positions.iter().copied().enumerate() {
        for (interval, keys) in point.iter_mut().zip(&leaf.dictionaries).rev() {
            *interval = Interval::point(keys[(position % keys.len() as u64) as usize]);
            position /= keys.len() as u64;
        }
        for (field, column) in totals.0.iter_mut().zip(&leaf.columns) {
            *field = column[index] as i64;
        }
        visit_cell(&point, &totals);
    }
}

/// Returns the greatest member of `domain`, or NULL, whose words are at or below `words`.
fn round_key_down(domain: &Domain, words: &[u64]) -> Value {
    if let Some(value) = decode_key(domain, words) {
        return value;
    }
    // Only text domains have words that are no value. Append the greatest character that fits.
    let mut result = Value::Null;
    loop {
        let prefix = result.as_text().unwrap_or_default();
        let extend_prefix = |code: u32| {
            let character = (0..=code)
                .rev()
                .filter_map(char::from_u32)
                .find(|character| !character.is_control())?;
            let (text, mut text_words) =
                (Value::Text(prefix.chars().chain([character]).collect()), Vec::new());
            (domain.contains(&text)
                && encode_key(domain, &text, &mut text_words)
                && *text_words <= *words)
                .then_some(text)
        };
        let bits = (0..=u32::from(char::MAX).ilog2()).rev().map(|shift| 1 << shift);
        let code = bits.fold(u32::from(' '), |code, bit| {
            if code + bit <= char::MAX.into() && extend_prefix(code + bit).is_some() {
                code + bit
            } else {
                code
            }
        });
        match extend_prefix(code) {
            Some(text) => result = text,
            None => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_lies_between_its_rounded_key_and_the_next_member() {
        let domain = Domain::Texts { max_length: 2 };
        let encode_word = |value: &Value| {
            let mut words = Vec::new();
            assert!(domain.contains(value) && encode_key(&domain, value, &mut words));
            words[0]
        };
        for word in (0..=0xffff).step_by(7).chain([0x6100, 0x6101, 0xffff]) {
            let key = round_key_down(&domain, &[word]);
            let end = domain.find_next_member(&key).map_or(u64::MAX, |next| encode_word(&next));
            assert!((encode_word(&key)..end).contains(&word), "word {word:#x} rounds to {key:?}");
            assert!(
                (encode_word(&key) + 1..end.min(0x1_0000)).take(300).all(|between| decode_key(
                    &domain,
                    &[between]
                )
                .is_none())
            );
        }
    }
}
