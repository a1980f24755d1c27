//! Reads the nodes of the log's Merkle tree from its tiles.

use std::cell::RefCell;
use std::collections::btree_map::{BTreeMap, Entry};

use vfq_core::hash::Hash;
use vfq_core::merkle::{LogHasher, MerkleError, NodeReader, TreeHasher};

use super::{Archive, ArchiveError, TILE_HEIGHT, TILE_WIDTH};

/// Caches the nodes inside each tile that it reads, so use one for a batch of proofs and then
/// drop it.
pub(crate) struct TileReader<'a> {
    archive: &'a Archive,
    /// By tile level and tile index.
    tiles: RefCell<BTreeMap<(u8, u64), TileNodes>>,
}

/// The complete subtrees inside one tile, by height above the tile's hashes.
type TileNodes = Vec<Vec<Hash>>;

impl<'a> TileReader<'a> {
    pub fn new(archive: &'a Archive) -> Self {
        Self { archive, tiles: RefCell::default() }
    }

    fn read_tile_nodes(&self, tile_level: u8, tile_index: u64) -> Result<TileNodes, ArchiveError> {
        let hash_count = self.archive.head.frontier.size() >> (tile_level * TILE_HEIGHT);
        let start = tile_index * TILE_WIDTH;
        let bytes =
            self.archive.read_hashes(tile_level, start..hash_count.min(start + TILE_WIDTH))?;
        let hashes: Vec<Hash> = bytes.as_chunks().0.iter().copied().map(Hash).collect();
        let rows = std::iter::successors(Some(hashes), |row| {
            Some(
                row.as_chunks()
                    .0
                    .iter()
                    .map(|[left, right]| LogHasher::hash_children(left, right))
                    .collect(),
            )
        });
        Ok(rows.take(TILE_HEIGHT.into()).collect())
    }
}

impl NodeReader for TileReader<'_> {
    type Hasher = LogHasher;
    type Error = ArchiveError;

    fn read_node(&self, level: u8, index: u64) -> Result<Hash, ArchiveError> {
        if index >= self.archive.head.frontier.size().unbounded_shr(level.into()) {
            return Err(MerkleError::NodeUnavailable { level, index }.into());
        }
        let (tile_level, height) = (level / TILE_HEIGHT, level % TILE_HEIGHT);
        let row_width = TILE_WIDTH >> height;
        let tile_index = index / row_width;
        let mut tiles = self.tiles.borrow_mut();
        let nodes = match tiles.entry((tile_level, tile_index)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.read_tile_nodes(tile_level, tile_index)?),
        };
        Ok(nodes[usize::from(height)][(index % row_width) as usize])
    }
}
