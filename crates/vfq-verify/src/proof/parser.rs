//! Reads proofs into hash inputs and contributions, neither of which is trusted yet.

use std::ops::Range;

use vfq_core::batch_hash::ForestHasher;
use vfq_core::tree_format::{
    FormatError, Interval, KeySpace, Leaf, MAX_PROOF_BYTES, MapRecord, NodeKind, Overlap, Selector,
    Split, TREE_HASH_KEY, Undecided,
};
use vfq_core::view::MAX_MEASURES;

use super::cursor::{Cursor, Link};
use super::groups::Contributions;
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
    /// The boxes of the ancestors whose second child is still unread.
    saved_boxes: Vec<Interval>,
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
            saved_boxes: Vec::new(),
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
        let cursor = &mut Cursor(proof);
        let slot = Link { depth: 0, digest_offset: self.hasher.add_root() };
        self.word_limit = self.contributions.word_count() + MAX_PROOF_WORDS;
        self.key_box.copy_from_slice(&self.root_box);
        self.saved_boxes.clear();
        self.contributions.set_partition(partition);

        let root = self.read_view_path(cursor, row_count, slot)?;
        self.read_subtree(cursor, &root, self.root_overlap)?;
        if !cursor.0.is_empty() {
            return Err(FormatError::TrailingBytes(cursor.0.len()).into());
        }
        let contributions = first_contribution..self.contributions.len();
        Ok(ParsedProof { digest_offset: slot.digest_offset, contributions })
    }

    /// Searches the slot for the view, and returns the root of its tree.
    ///
    /// The view's identifier decides every turn, so a slot cannot hold two trees for one view.
    #[inline(always)]
    fn read_view_path(
        &mut self,
        cursor: &mut Cursor,
        row_count: u64,
        mut link: Link,
    ) -> Result<Node, FormatError> {
        let (view, hasher) = (self.space.view(), &mut self.hasher);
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
                    let header = (NodeKind::View, &totals.0[..self.space.field_count()]);
                    let [definition, link] = cursor.finish_record(reader, hasher, header, link)?;
                    hasher.set_digest(definition.digest_offset, &view.digest.0);
                    return Ok(Node { totals, link });
                }
            }
        }
    }

    /// Reads the subtree of the current box, in the form that its totals and `overlap` dictate.
    /// Opening it overwrites the box.
    #[inline(always)]
    fn read_subtree(
        &mut self,
        cursor: &mut Cursor,
        node: &Node,
        overlap: Overlap,
    ) -> Result<(), ProofError> {
        match overlap {
            // A subtree without rows has no bytes, and its hash stays zero.
            _ if node.totals.count() == 0 => Ok(()),
            Overlap::Partial(undecided) => self.open_subtree(cursor, node, undecided),
            Overlap::Outside => Ok(cursor.read_hash(&mut self.hasher, node.link)?),
            Overlap::Inside => {
                cursor.read_hash(&mut self.hasher, node.link)?;
                self.contributions.set_group(&self.selector, &self.key_box);
                self.contributions.push(|field| node.totals.0[field]);
                self.check_word_limit()
            }
        }
    }

    fn open_subtree(
        &mut self,
        cursor: &mut Cursor,
        node: &Node,
        undecided: Undecided,
    ) -> Result<(), ProofError> {
        let Self { space, selector, hasher, key_box, .. } = self;
        let readers: &[_; MAX_MEASURES + 1] =
            &[read_spine::<0>, read_spine::<1>, read_spine::<2>, read_spine::<3>, read_spine::<4>];
        let read_spine = readers[space.view().measure_ranges.len()];
        match &read_spine((space, selector), hasher, cursor, key_box, node, undecided) {
            Ok(SpineEnd::Empty) => Ok(()),
            Ok(SpineEnd::Leaf(leaf)) => self.read_leaf(cursor, leaf, undecided),
            Ok(SpineEnd::Fork(split, children)) => {
                self.read_children(cursor, *split, children, undecided)
            }
            Err(error) => Err((*error).into()),
        }
    }

    #[inline(always)]
    fn read_children(
        &mut self,
        cursor: &mut Cursor,
        split: Split,
        children: &[Node; 2],
        undecided: Undecided,
    ) -> Result<(), ProofError> {
        let [first, second] = self.selector.order_children(undecided, split, &mut self.key_box);
        let saved_start = self.saved_boxes.len();
        self.saved_boxes.extend_from_slice(&self.key_box);
        self.key_box[split.axis] = first.interval;
        self.read_subtree(cursor, &children[first.side], first.overlap)?;

        self.key_box.copy_from_slice(&self.saved_boxes[saved_start..]);
        self.saved_boxes.truncate(saved_start);
        self.key_box[split.axis] = second.interval;
        self.read_subtree(cursor, &children[second.side], second.overlap)
    }

    #[inline(never)]
    fn read_leaf(
        &mut self,
        cursor: &mut Cursor,
        Node { totals, link }: &Node,
        undecided: Undecided,
    ) -> Result<(), ProofError> {
        let Self { space, selector, hasher, key_box, leaf, selection, contributions, .. } = self;
        let (mut reader, fields) = (cursor.start_record(), &totals.0[..space.field_count()]);
        reader.read_flag();
        leaf.read(&mut reader, space, key_box, totals)?;
        cursor.finish_record(reader, hasher, (NodeKind::Leaf, fields), *link)?;
        select_cells(selection, leaf, selector, undecided.has_formula, contributions);

        let key_count: usize = leaf.dictionaries.iter().map(Vec::len).sum();
        let word_count = key_count + leaf.positions.len() * fields.len();
        self.word_limit = self.word_limit.saturating_sub(word_count);
        self.check_word_limit()
    }

    fn check_word_limit(&self) -> Result<(), ProofError> {
        if self.contributions.word_count() >= self.word_limit {
            return Err(ProofError::TooManyCells);
        }
        Ok(())
    }
}
