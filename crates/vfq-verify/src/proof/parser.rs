//! Reads proofs into hash inputs and contributions, neither of which is trusted yet.

use std::ops::Range;

use multiversion::multiversion;
use vfq_core::batch_hash::ForestHasher;
use vfq_core::tree_format::{
    FormatError, Interval, KeySpace, Leaf, MAX_PROOF_BYTES, MapRecord, NodeKind, Overlap, Selector,
    Split, TREE_HASH_KEY, Undecided,
};
use vfq_core::view::MAX_MEASURES;

use super::contributions::Contributions;
use super::cursor::{Cursor, Link};
use super::selection::{CellSelection, select_cells};
use super::spine::{Node, SpineEnd, read_spine};
use super::{MAX_PROOF_WORDS, ProofError};

/// Holds the parsed form of a batch of proofs.
pub(super) struct ProofParser {
    pub hasher: ForestHasher,
    pub contributions: Contributions,
    space: KeySpace,
    selector: Selector,
    root_box: Vec<Interval>,
    root_overlap: Overlap,
    /// The box of the current node.
    key_box: Vec<Interval>,
    /// The second children of forks, which are read after the current subtree.
    pending_nodes: Vec<(Node, Overlap)>,
    /// The box of each of `pending_nodes`.
    pending_boxes: Vec<Interval>,
    /// The length that the contributions may reach. Each opened leaf lowers it by its own words.
    word_limit: usize,
    leaf: Leaf,
    selection: CellSelection,
}

/// Locates one well-formed proof in a [`ProofParser`].
pub(super) struct ParsedProof {
    pub digest_offset: usize,
    pub contributions: Range<usize>,
}

impl ProofParser {
    pub fn new(space: KeySpace, selector: Selector) -> Self {
        let root_box = space.build_root_box();
        Self {
            hasher: ForestHasher::new(TREE_HASH_KEY),
            contributions: Contributions::new(&space, &selector),
            root_overlap: selector.classify_box(&root_box),
            key_box: root_box.clone(),
            root_box,
            pending_nodes: Vec::new(),
            pending_boxes: Vec::new(),
            word_limit: 0,
            leaf: Leaf::new(&space),
            selection: CellSelection::default(),
            space,
            selector,
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.hasher.size_bytes() + self.contributions.word_count() * size_of::<u64>()
    }

    pub fn clear(&mut self) {
        self.hasher.clear();
        self.contributions.clear();
    }

    /// Adds a proof to the batch. What a malformed proof leaves behind is never referred to.
    pub fn parse_proof(
        &mut self,
        proof: &[u8],
        row_count: u64,
        partition: u32,
    ) -> Result<ParsedProof, ProofError> {
        if proof.len() > MAX_PROOF_BYTES {
            return Err(ProofError::TooLarge(proof.len()));
        }
        let first_contribution = self.contributions.len();
        let slot = Link { depth: 0, digest_offset: self.hasher.add_root() };
        self.word_limit = self.contributions.word_count() + MAX_PROOF_WORDS;
        self.key_box.copy_from_slice(&self.root_box);
        self.pending_nodes.clear();
        self.pending_boxes.clear();
        self.contributions.set_partition(partition);

        let readers: &[_; MAX_MEASURES + 1] =
            &[read_proof::<0>, read_proof::<1>, read_proof::<2>, read_proof::<3>, read_proof::<4>];
        readers[self.space.view().measure_ranges.len()](self, Cursor(proof), row_count, slot)?;
        let contributions = first_contribution..self.contributions.len();
        Ok(ParsedProof { digest_offset: slot.digest_offset, contributions })
    }

    /// Searches the slot for the view, and returns the root of its tree.
    ///
    /// The view's identifier decides every turn, so a slot cannot hold two trees for one view.
    #[inline(always)]
    fn read_view_path<const MEASURE_COUNT: usize>(
        &mut self,
        cursor: &mut Cursor,
        row_count: u64,
        mut link: Link,
    ) -> Result<Node, FormatError> {
        let (view, hasher) = (self.space.view(), &mut self.hasher);
        assert_eq!(view.measure_ranges.len(), MEASURE_COUNT);
        loop {
            let mut reader = cursor.start_record();
            match MapRecord::read(&mut reader, view, row_count)? {
                MapRecord::Branch(boundary) => {
                    let links =
                        cursor.finish_record(reader, hasher, (NodeKind::Branch, &[]), link)?;
                    let side = usize::from(u64::from(view.id.0) >= boundary);
                    cursor.read_hash(hasher, links[1 - side])?;
                    link = links[side];
                }
                MapRecord::View(totals) => {
                    let header = (NodeKind::View, &totals.0[..1 + 2 * MEASURE_COUNT]);
                    let [definition, link] = cursor.finish_record(reader, hasher, header, link)?;
                    hasher.set_digest(definition.digest_offset, &view.digest.0);
                    return Ok(Node { totals, link });
                }
            }
        }
    }

    /// Moves to the child that a proof lists first and returns it. The other becomes pending.
    #[inline(always)]
    fn enter_fork(
        &mut self,
        split: Split,
        children: &[Node; 2],
        undecided: Undecided,
    ) -> (Node, Overlap) {
        let [first, second] = self.selector.order_children(undecided, split, &mut self.key_box);
        self.key_box[split.axis] = second.interval;
        self.pending_boxes.extend_from_slice(&self.key_box);
        self.pending_nodes.push((children[second.side], second.overlap));
        self.key_box[split.axis] = first.interval;
        (children[first.side], first.overlap)
    }

    /// Moves to the latest pending node and returns it.
    #[inline(always)]
    fn pop_node(&mut self) -> Option<(Node, Overlap)> {
        let node = self.pending_nodes.pop()?;
        let start = self.pending_boxes.len() - self.key_box.len();
        self.key_box.copy_from_slice(&self.pending_boxes[start..]);
        self.pending_boxes.truncate(start);
        Some(node)
    }

    #[inline(always)]
    fn read_leaf<const MEASURE_COUNT: usize>(
        &mut self,
        cursor: &mut Cursor,
        Node { totals, link }: Node,
        undecided: Undecided,
    ) -> Result<(), ProofError> {
        let Self { space, selector, hasher, key_box, leaf, selection, contributions, .. } = self;
        let (mut reader, fields) = (cursor.start_record(), &totals.0[..1 + 2 * MEASURE_COUNT]);
        // This is the flag by which `read_spine` recognized the leaf.
        reader.read_flag();
        leaf.read(&mut reader, space, key_box, &totals)?;
        cursor.finish_record(reader, hasher, (NodeKind::Leaf, fields), link)?;
        select_cells(selection, leaf, selector, undecided.has_formula, contributions);

        let key_count: usize = leaf.dictionaries.iter().map(Vec::len).sum();
        let word_count = key_count + leaf.positions.len() * fields.len();
        self.word_limit = self.word_limit.saturating_sub(word_count);
        self.check_word_limit()
    }

    #[inline(always)]
    fn check_word_limit(&self) -> Result<(), ProofError> {
        if self.contributions.word_count() >= self.word_limit {
            return Err(ProofError::TooManyCells);
        }
        Ok(())
    }
}

/// Reads a whole proof of a view with `MEASURE_COUNT` measures.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn read_proof<const MEASURE_COUNT: usize>(
    parser: &mut ProofParser,
    mut cursor: Cursor,
    row_count: u64,
    slot: Link,
) -> Result<(), ProofError> {
    let cursor = &mut cursor;
    let mut node = parser.read_view_path::<MEASURE_COUNT>(cursor, row_count, slot)?;
    let mut overlap = parser.root_overlap;
    loop {
        // The totals and the box of a subtree dictate its form. The proof has no say in it.
        match overlap {
            // A subtree without rows has no bytes, and its hash stays zero.
            _ if node.totals.count() == 0 => {}
            Overlap::Outside => cursor.read_hash(&mut parser.hasher, node.link)?,
            Overlap::Inside => {
                cursor.read_hash(&mut parser.hasher, node.link)?;
                let fields = node.totals.0;
                parser.contributions.set_group(&parser.selector, &parser.key_box);
                parser.contributions.push(|index| fields[index]);
                parser.check_word_limit()?;
            }
            Overlap::Partial(undecided) => {
                let ProofParser { space, selector, hasher, key_box, .. } = parser;
                match read_spine::<MEASURE_COUNT>(
                    (space, selector),
                    hasher,
                    cursor,
                    key_box,
                    &node,
                    undecided,
                )? {
                    SpineEnd::Empty => {}
                    SpineEnd::Leaf(leaf) => {
                        parser.read_leaf::<MEASURE_COUNT>(cursor, leaf, undecided)?
                    }
                    SpineEnd::Fork(split, children) => {
                        (node, overlap) = parser.enter_fork(split, &children, undecided);
                        continue;
                    }
                }
            }
        }
        let Some(next) = parser.pop_node() else { break };
        (node, overlap) = next;
    }
    match cursor.0.len() {
        0 => Ok(()),
        byte_count => Err(FormatError::TrailingBytes(byte_count).into()),
    }
}
