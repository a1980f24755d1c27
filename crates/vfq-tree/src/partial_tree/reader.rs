//! Splits a proof into nodes and computes their hashes.

use std::collections::HashMap;

use vfq_core::hash::Hash;
use vfq_core::tree_format::{
    BitReader, FormatError, HashInput, KeyBox, KeySpace, Leaf, MAX_DEPTH, MapRecord, NodeKind,
    Overlap, Selector, Totals, TreeRecord,
};

use super::{MAX_NODE_COUNT, OpenedNode, PartialTreeError};
use crate::node::map_children;

pub(super) struct ProofReader<'a> {
    pub space: &'a KeySpace,
    pub selector: Selector,
    pub leaf: Leaf,
    pub nodes: &'a mut HashMap<Hash, OpenedNode>,
    pub unread: &'a [u8],
}

impl ProofReader<'_> {
    pub fn read_view_path(&mut self, row_count: u64) -> Result<Totals, FormatError> {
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
    pub fn read_subtree(
        &mut self,
        totals: &Totals,
        key_box: &mut KeyBox,
        depth: usize,
    ) -> Result<Hash, PartialTreeError> {
        match self.selector.classify_box(key_box) {
            _ if totals.count() == 0 => return Ok(Hash::ZERO),
            Overlap::Inside | Overlap::Outside => return Ok(self.read_hash()?),
            Overlap::Partial(_) if depth >= MAX_DEPTH => return Err(FormatError::TooDeep.into()),
            Overlap::Partial(_) if self.nodes.len() >= MAX_NODE_COUNT => {
                return Err(PartialTreeError::TooLarge);
            }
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
