//! Blocks: consecutive rows of one load, with one record for each column.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_files::FileError;
use vfq_files::record_log::{Extent, RecordReader};
use vfq_rows::RowBatch;

use super::column_codec::{decode_column, encode_column};
use super::{RowRecord, read_column};
use crate::row_log::{RowHasher, RowLogRange};

/// The most rows of one block. A scan holds one decoded block in memory.
pub const MAX_BLOCK_ROWS: usize = 65_536;

/// The leaves of a block's erased rows, by their offset in the block. Those rows are stored as NULL.
pub type ErasedLeaves = BTreeMap<u32, Hash>;

#[derive(Serialize, Deserialize)]
pub struct Block {
    pub row_count: u32,
    pub columns: Vec<(AttributeId, Extent)>,
    pub erased_leaves: Option<Extent>,
}

/// A block that has been hashed and encoded, which needs no access to the store.
pub struct EncodedBlock {
    pub(crate) row_log: RowLogRange,
    pub(crate) columns: Vec<(AttributeId, Vec<u8>)>,
    pub(crate) erased_leaves: Option<Vec<u8>>,
}

impl EncodedBlock {
    /// Prepares a validated `batch` whose first row has the index `first_row`.
    pub fn new(hasher: &RowHasher, first_row: u64, batch: &RowBatch) -> Self {
        Self::with_erased_leaves(hasher, first_row, batch, &ErasedLeaves::new())
    }

    pub(crate) fn with_erased_leaves(
        hasher: &RowHasher,
        first_row: u64,
        batch: &RowBatch,
        erased_leaves: &ErasedLeaves,
    ) -> Self {
        let columns = batch.columns.iter().filter_map(|(&attribute, column)| {
            Some((attribute, encode(&RowRecord::Column(&encode_column(column)?))))
        });
        let mut leaves = hasher.hash_leaves(first_row, batch);
        erased_leaves.iter().for_each(|(&offset, &leaf)| leaves[offset as usize] = leaf);
        let mut row_log = RowLogRange::empty(first_row);
        row_log.push_leaves(&leaves);
        let erased_leaves =
            (!erased_leaves.is_empty()).then(|| encode(&RowRecord::Column(&encode(erased_leaves))));
        Self { row_log, columns: columns.collect(), erased_leaves }
    }
}

impl Block {
    pub fn read_rows(
        &self,
        reader: &RecordReader,
        attributes: Option<&BTreeSet<AttributeId>>,
    ) -> Result<RowBatch, FileError> {
        let row_count = self.row_count as usize;
        let mut columns = BTreeMap::new();
        for &(attribute, extent) in &self.columns {
            if attributes.is_none_or(|attributes| attributes.contains(&attribute)) {
                let column = read_column(reader, extent, |bytes| decode_column(bytes, row_count))?;
                columns.insert(attribute, column);
            }
        }
        Ok(RowBatch { row_count, columns })
    }

    pub fn read_erased_leaves(&self, reader: &RecordReader) -> Result<ErasedLeaves, FileError> {
        let Some(extent) = self.erased_leaves else { return Ok(ErasedLeaves::new()) };
        read_column(reader, extent, |bytes| {
            let leaves: ErasedLeaves = decode(bytes).ok()?;
            leaves.keys().all(|&offset| offset < self.row_count).then_some(leaves)
        })
    }

    pub fn list_extents(&self) -> impl Iterator<Item = Extent> {
        self.columns.iter().map(|&(_, extent)| extent).chain(self.erased_leaves)
    }
}
