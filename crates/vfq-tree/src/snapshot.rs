//! The stored form of a tree: a version byte, the row count, and every record in preorder.
//!
//! It holds no hashes. Decoding checks every record and recomputes them, so a decoded tree with
//! the expected hash is the expected tree.

use std::sync::Arc;

use vfq_core::tree_format::{
    BitReader, FormatError, KeyBox, KeySpace, Leaf, MAX_DEPTH, MapRecord, Totals, TreeRecord,
};
use vfq_core::view::View;

use crate::node::map_children;
use crate::node_writer::{NodeWriter, UnhashedSubtree};
use crate::view_tree::ViewTree;

const SNAPSHOT_VERSION: u8 = 1;

/// The reason that bytes are not a snapshot of a view.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// The snapshot has this format version.
    #[error("tree snapshot version {0} is not the supported version {SNAPSHOT_VERSION}")]
    UnsupportedVersion(u8),
    /// The first record is not that of a view.
    #[error("the tree snapshot does not start with a view record")]
    MissingView,
    /// A record is malformed.
    #[error("malformed tree snapshot: {0}")]
    Malformed(#[from] FormatError),
}

struct SnapshotReader<'a> {
    space: &'a KeySpace,
    nodes: NodeWriter<'a>,
    unread: &'a [u8],
    leaf: Leaf,
}

impl ViewTree {
    /// Encodes the cells and the shape of the tree.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let mut bytes = vec![SNAPSHOT_VERSION];
        bytes.extend(self.row_count().to_le_bytes());
        bytes.extend(&self.0.record);
        let mut pending = vec![self.0.root.as_ref()];
        while let Some(node) = pending.pop() {
            bytes.extend(node.record());
            pending.extend(node.children().into_iter().flatten().rev());
        }
        bytes
    }

    /// Decodes a snapshot of `view`.
    pub fn decode_snapshot(view: Arc<View>, bytes: &[u8]) -> Result<Self, SnapshotError> {
        let (&[version, row_count @ ..], records) =
            bytes.split_first_chunk::<9>().ok_or(FormatError::Truncated)?;
        if version != SNAPSHOT_VERSION {
            return Err(SnapshotError::UnsupportedVersion(version));
        }
        let mut bits = BitReader::new(records);
        let MapRecord::View(totals) =
            MapRecord::read(&mut bits, &view, u64::from_le_bytes(row_count))?
        else {
            return Err(SnapshotError::MissingView);
        };
        let space = KeySpace::new(view);
        let mut reader = SnapshotReader {
            space: &space,
            nodes: NodeWriter::new(&space, totals.count() as u64),
            unread: bits.finish()?.1,
            leaf: Leaf::new(&space),
        };
        let root = reader.read_subtree(&totals, &mut space.build_root_box(), 0)?;
        match reader.unread.len() {
            0 => Ok(reader.nodes.finish(root)),
            byte_count => Err(FormatError::TrailingBytes(byte_count).into()),
        }
    }
}

impl SnapshotReader<'_> {
    fn read_subtree(
        &mut self,
        totals: &Totals,
        key_box: &mut KeyBox,
        depth: usize,
    ) -> Result<UnhashedSubtree, FormatError> {
        if totals.count() == 0 {
            return Ok(self.nodes.write_empty());
        } else if depth == MAX_DEPTH {
            return Err(FormatError::TooDeep);
        }
        let mut bits = BitReader::new(self.unread);
        let node = TreeRecord::read(&mut bits, self.space, key_box, totals, &mut self.leaf)?;
        let (record, unread) = bits.finish()?;
        self.unread = unread;
        let TreeRecord::Inner(split, parts) = node else {
            return Ok(self.nodes.write_leaf(record, *totals));
        };
        let [left, right] = map_children(split, key_box, parts, |totals, key_box| {
            self.read_subtree(&totals, key_box, depth + 1)
        });
        Ok(self.nodes.write_inner(record.into(), [left?, right?]))
    }
}
