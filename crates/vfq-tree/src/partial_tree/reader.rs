//! Splits a proof into nodes and computes their hashes.

use std::collections::HashMap;

use vfq_core::hash::Hash;
use vfq_core::tree_format::{
    BitReader, FormatError, HashInput, KeyBox, KeySpace, Leaf, MAX_DEPTH, NodeKind, Overlap,
    Selector, Totals, TreeRecord,
};

use super::{MAX_NODE_COUNT, OpenedNode, PartialTreeError};

pub(super) struct ProofReader<'a> {
    pub space: &'a KeySpace,
    pub selector: Selector,
    pub leaf: Leaf,
    pub nodes: &'a mut HashMap<Hash, OpenedNode>,
    pub unread: &'a [u8],
}

impl ProofReader<'_> {
    /// Stores the opened nodes of a subtree, and returns its hash.
    pub fn read_subtree(
        &mut self,
        totals: &Totals,
        key_box: &mut KeyBox,
        depth: usize,
    ) -> Result<Hash, PartialTreeError> {
        let undecided = match self.selector.classify_box(key_box) {
            _ if totals.count() == 0 => return Ok(Hash::ZERO),
            Overlap::Inside | Overlap::Outside => return Ok(self.read_hash()?),
            Overlap::Partial(_) if depth >= MAX_DEPTH => return Err(FormatError::TooDeep.into()),
            Overlap::Partial(_) if self.nodes.len() >= MAX_NODE_COUNT => {
                return Err(PartialTreeError::TooLarge);
            }
            Overlap::Partial(undecided) => undecided,
        };
        let mut reader = BitReader::new(self.unread);
        let parsed = TreeRecord::read(&mut reader, self.space, key_box, totals, &mut self.leaf)?;
        let (record, unread) = reader.finish()?;
        self.unread = unread;
        let (kind, child_hashes) = match parsed {
            TreeRecord::Leaf => (NodeKind::Leaf, Vec::new()),
            TreeRecord::Inner(split, child_totals) => {
                let (mut hashes, interval) = (vec![Hash::ZERO; 2], key_box[split.axis]);
                for child in self.selector.order_children(undecided, split, key_box) {
                    key_box[split.axis] = child.interval;
                    hashes[child.side] =
                        self.read_subtree(&child_totals[child.side], key_box, depth + 1)?;
                }
                key_box[split.axis] = interval;
                (NodeKind::Inner, hashes)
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
