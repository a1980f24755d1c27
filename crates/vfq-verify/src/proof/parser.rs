//! Reads proofs into hash inputs and contributions, neither of which is trusted yet.

use std::ops::Range;

use vfq_core::batch_hash::ForestHasher;
use vfq_core::tree_format::{
    BitReader, FormatError, HashInput, Interval, KeySpace, Leaf, MAX_DEPTH, MAX_PROOF_BYTES,
    MapRecord, NodeKind, Overlap, Selector, TREE_HASH_KEY, Totals, TreeRecord, Undecided,
};

use super::groups::Contributions;
use super::selection::CellSelection;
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
    leaf: Leaf,
    selection: CellSelection,
}

/// Locates one well-formed proof in a [`ProofParser`].
pub(super) struct ParsedProof {
    pub digest_offset: usize,
    pub contributions: Range<usize>,
}

/// The state of reading one proof.
struct Cursor<'a> {
    unread: &'a [u8],
    /// The length that the contributions may reach. Each opened leaf lowers it by its own words.
    word_limit: usize,
}

/// Where a node is in the Merkle tree.
#[derive(Clone, Copy)]
struct Link {
    depth: usize,
    /// The offset of the node's hash in the hasher.
    digest_offset: usize,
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
        let word_limit = self.contributions.word_count() + MAX_PROOF_WORDS;
        let cursor = &mut Cursor { unread: proof, word_limit };
        let slot = Link { depth: 0, digest_offset: self.hasher.add_root() };
        self.key_box.copy_from_slice(&self.root_box);
        self.contributions.set_partition(partition);

        let (totals, link) = self.read_view_path(cursor, row_count, slot)?;
        self.read_subtree(cursor, &totals, self.root_overlap, link)?;
        if !cursor.unread.is_empty() {
            return Err(FormatError::TrailingBytes(cursor.unread.len()).into());
        }
        let contributions = first_contribution..self.contributions.len();
        Ok(ParsedProof { digest_offset: slot.digest_offset, contributions })
    }

    /// Searches the slot for the view, and returns the totals and the link of its tree.
    ///
    /// The view's identifier decides every turn, so a slot cannot hold two trees for one view.
    fn read_view_path(
        &mut self,
        cursor: &mut Cursor,
        row_count: u64,
        mut link: Link,
    ) -> Result<(Totals, Link), FormatError> {
        loop {
            let mut reader = BitReader::new(cursor.unread);
            let node = MapRecord::read(&mut reader, self.space.view(), row_count)?;
            let record = cursor.take_record(reader)?;
            match node {
                MapRecord::Branch(boundary) => {
                    let input = HashInput { kind: NodeKind::Branch, fields: &[], record };
                    let children = self.queue_hash(input, link)?;
                    let side = usize::from(u64::from(self.space.view().id.0) >= boundary);
                    self.read_hash(cursor, children[1 - side])?;
                    link = children[side];
                }
                MapRecord::View(totals) => {
                    let fields = &totals.0[..self.space.field_count()];
                    let input = HashInput { kind: NodeKind::View, fields, record };
                    let [definition, tree] = self.queue_hash(input, link)?;
                    self.hasher.set_digest(definition.digest_offset, &self.space.view().digest.0);
                    return Ok((totals, tree));
                }
            }
        }
    }

    /// Reads the subtree of the current box, in the form that `totals` and `overlap` dictate.
    #[inline(always)]
    fn read_subtree(
        &mut self,
        cursor: &mut Cursor,
        totals: &Totals,
        overlap: Overlap,
        link: Link,
    ) -> Result<(), ProofError> {
        match overlap {
            // A subtree without rows has no bytes, and its hash stays zero.
            _ if totals.count() == 0 => Ok(()),
            Overlap::Partial(undecided) => self.read_node(cursor, totals, undecided, link),
            Overlap::Outside => Ok(self.read_hash(cursor, link)?),
            Overlap::Inside => {
                self.read_hash(cursor, link)?;
                self.contributions.set_group(&self.selector, &self.key_box);
                self.contributions.push(|field| totals.0[field]);
                self.check_word_limit(cursor)
            }
        }
    }

    fn read_node(
        &mut self,
        cursor: &mut Cursor,
        totals: &Totals,
        undecided: Undecided,
        link: Link,
    ) -> Result<(), ProofError> {
        let mut reader = BitReader::new(cursor.unread);
        let Some(split) = TreeRecord::read_split(&mut reader, &self.space, &self.key_box)? else {
            return self.read_leaf(cursor, reader.clone(), totals, undecided, link);
        };
        let mut child_totals = Default::default();
        totals.read_children(&mut reader, self.space.view(), &mut child_totals)?;
        let (fields, record) = (&totals.0[..self.space.field_count()], cursor.take_record(reader)?);
        let links = self.queue_hash(HashInput { kind: NodeKind::Inner, fields, record }, link)?;
        let interval = self.key_box[split.axis];
        let [first, second] = self.selector.order_children(undecided, split, &mut self.key_box);
        self.key_box[split.axis] = first.interval;
        self.read_subtree(cursor, &child_totals[first.side], first.overlap, links[first.side])?;
        self.key_box[split.axis] = second.interval;
        self.read_subtree(cursor, &child_totals[second.side], second.overlap, links[second.side])?;
        self.key_box[split.axis] = interval;
        Ok(())
    }

    #[inline(never)]
    fn read_leaf<'a>(
        &mut self,
        cursor: &mut Cursor<'a>,
        mut reader: BitReader<'a>,
        totals: &Totals,
        undecided: Undecided,
        link: Link,
    ) -> Result<(), ProofError> {
        let Self { space, selector, key_box, leaf, selection, contributions, .. } = self;
        leaf.read(&mut reader, space, key_box, totals)?;
        let (fields, record) = (&totals.0[..space.field_count()], cursor.take_record(reader)?);
        selection.select_cells(leaf, selector, undecided.has_formula, contributions);

        let key_count: usize = leaf.dictionaries.iter().map(Vec::len).sum();
        let word_count = key_count + leaf.positions.len() * fields.len();
        cursor.word_limit = cursor.word_limit.saturating_sub(word_count);
        self.queue_hash(HashInput { kind: NodeKind::Leaf, fields, record }, link)?;
        self.check_word_limit(cursor)
    }

    /// Reads the hash of a pruned node.
    #[inline(always)]
    fn read_hash(&mut self, cursor: &mut Cursor, link: Link) -> Result<(), FormatError> {
        let (hash, unread) = cursor.unread.split_first_chunk().ok_or(FormatError::Truncated)?;
        cursor.unread = unread;
        self.hasher.set_digest(link.digest_offset, hash);
        Ok(())
    }

    /// Queues the hash of an opened node, and returns the links of its children, if it has any.
    #[inline(always)]
    fn queue_hash(&mut self, input: HashInput, link: Link) -> Result<[Link; 2], FormatError> {
        if link.depth >= MAX_DEPTH {
            return Err(FormatError::TooDeep);
        }
        let depth = (input.kind != NodeKind::Leaf).then_some(link.depth);
        let (start, bytes) = self.hasher.add_input(input.size_bytes(), depth, link.digest_offset);
        input.write(bytes);
        let link_child = |offset| Link { depth: link.depth + 1, digest_offset: start + offset };
        Ok(HashInput::HASH_OFFSETS.map(link_child))
    }

    fn check_word_limit(&self, cursor: &Cursor) -> Result<(), ProofError> {
        if self.contributions.word_count() >= cursor.word_limit {
            return Err(ProofError::TooManyCells);
        }
        Ok(())
    }
}

impl<'a> Cursor<'a> {
    /// Advances past the record that `reader` has read, and returns its bytes.
    #[inline]
    fn take_record(&mut self, reader: BitReader<'a>) -> Result<&'a [u8], FormatError> {
        let (record, unread) = reader.finish()?;
        self.unread = unread;
        Ok(record)
    }
}
