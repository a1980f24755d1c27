//! The spooled input of a load. Receiving it needs no access to the store.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, SERVICE_DATE};
use vfq_core::hash::hash_value;
use vfq_core::ids::AttributeId;
use vfq_files::FileError;
use vfq_rows::RowBatch;

use super::bitmap::Bitmap;
use super::declaration_rules::check_declaration;
use super::replacement::ReplacementHashes;
use super::scan::{SelectableRows, SelectionVisitor, index_hashes};
use super::spill::{Chunk, Scratch, Spill};
use crate::declaration::{Declaration, LoadBatch, LoadMode, NO_VERSION};
use crate::error::StoreError;
use crate::format::InputDigest;
use crate::format::block::MAX_BLOCK_ROWS;
use crate::format::column_codec::{decode_column, encode_column};
use crate::format::key_entry::KeyEntry;
use crate::format::patient_spelling::PatientSpelling;
use crate::refusal::Refusal;
use crate::row_log::RowHasher;
use crate::stored_rows::{Attributes, StoredRows};

/// An odd number. Multiplying by it is a bijection that mixes every bit into the high ones.
const MIXER: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;

/// Receives the batches of one load, from several threads and in any order.
pub struct LoadInput {
    declaration: Declaration,
    attributes: Vec<AttributeId>,
    hasher: RowHasher,
    directory: PathBuf,
    /// A hash of the names of the key's columns.
    key_salt: u128,
    values: Scratch,
    keys: Spill<KeyEntry>,
    written_entries: Spill<KeyEntry>,
    hashes: Option<ReplacementHashes>,
    blocks: Mutex<Vec<InputBlock>>,
    spellings: Mutex<Vec<PatientSpelling>>,
}

pub struct InputBlock {
    pub records: Range<u64>,
    columns: Vec<(AttributeId, Chunk)>,
    /// The offsets of the deletions, or `None` if all records are.
    deletions: Option<Vec<u32>>,
    digest: InputDigest,
}

/// An input that has all its batches.
pub struct Input {
    pub declaration: Declaration,
    /// The announced attributes that the rows may have values in.
    pub attributes: Vec<AttributeId>,
    pub hasher: RowHasher,
    pub directory: PathBuf,
    pub record_count: u64,
    /// The records that are not deletions.
    pub rows: Bitmap,
    pub digest: InputDigest,
    pub blocks: Vec<InputBlock>,
    pub hashes: Option<ReplacementHashes>,
    /// Sorted and distinct.
    pub spellings: Vec<PatientSpelling>,
    /// The second entry of each record whose key has an alias. Its first entry has the alias.
    pub written_entries: Spill<KeyEntry>,
    values: Scratch,
}

impl LoadInput {
    /// Checks what `declaration` says by itself. The rows may have values in the announced
    /// `attributes`. A large input takes unnamed files in `directory`.
    pub fn new(
        declaration: Declaration,
        attributes: Vec<AttributeId>,
        hasher: RowHasher,
        directory: &Path,
    ) -> Result<Self, StoreError> {
        check_declaration(&declaration)?;
        let salt = hash_value("vfq/key-columns/v1", &declaration.key_columns);
        Ok(Self {
            hashes: ReplacementHashes::new(&declaration, directory),
            declaration,
            attributes,
            hasher,
            directory: directory.into(),
            key_salt: u128::from_le_bytes(*salt.0.first_chunk().expect("a hash has 32 bytes")),
            values: Scratch::new(directory),
            keys: Spill::new(directory),
            written_entries: Spill::new(directory),
            blocks: Mutex::default(),
            spellings: Mutex::default(),
        })
    }

    /// Adds the records from `first_record` on. The rows must have been validated, and all batches
    /// together must have consecutive records from 0, and fewer than 2^32.
    pub fn add_batch(&self, first_record: u64, batch: &LoadBatch) -> Result<(), StoreError> {
        let (declaration, row_count) = (&self.declaration, batch.rows.row_count);
        for (name, length, is_required) in [
            ("keys", batch.keys.len(), declaration.has_key()),
            ("versions", batch.versions.len(), declaration.is_versioned),
            ("deletion flags", batch.is_deleted.len(), !batch.is_deleted.is_empty()),
        ] {
            if length != if is_required { row_count } else { 0 } {
                let reason = format!("a batch of {row_count} rows has {length} {name}");
                return Err(StoreError::InvalidInput(reason));
            }
        }
        self.spellings.lock().extend(&batch.spellings);
        (0..row_count).step_by(MAX_BLOCK_ROWS).try_for_each(|start| {
            let offsets = start..row_count.min(start + MAX_BLOCK_ROWS);
            let slice = (offsets.len() < row_count).then(|| batch.rows.slice(offsets.clone()));
            self.add_block(first_record, batch, slice.as_ref().unwrap_or(&batch.rows), offsets)
        })
    }

    /// Does the part of the comparison with `stored` that needs no input. It can run while batches are
    /// added. The commit ignores the result if the store has changed by then.
    pub fn prepare_comparison(&self, stored: StoredRows) -> Result<(), StoreError> {
        let Some(hashes) = &self.hashes else { return Ok(()) };
        hashes.hash_rows(stored, &self.declaration, &self.hasher, &self.directory)
    }

    /// Returns the disk space that the input takes.
    pub fn get_file_length(&self) -> u64 {
        let hash_length = self.hashes.as_ref().map_or(0, |hashes| hashes.records.get_file_length());
        self.values.get_file_length()
            + self.keys.get_file_length()
            + self.written_entries.get_file_length()
            + hash_length
    }

    /// `rows` are those of `batch` at `offsets`.
    fn add_block(
        &self,
        first_record: u64,
        batch: &LoadBatch,
        rows: &RowBatch,
        offsets: Range<usize>,
    ) -> Result<(), StoreError> {
        let Declaration { mode, range, .. } = self.declaration;
        let deletes_all = mode == Some(LoadMode::Delete) && !self.declaration.is_by_patient;
        let value_hashes = if deletes_all { Vec::new() } else { self.hasher.hash_values(rows) };
        let (mut digest, mut deletions) = (InputDigest::default(), Vec::new());
        let mut entries = Vec::with_capacity(batch.keys.len().min(rows.row_count));
        let (aliases, mut written_entries) =
            (FxHashMap::from_iter(batch.key_aliases.iter().copied()), Vec::new());
        let mix_key = |key: &u128| (key ^ self.key_salt).wrapping_mul(MIXER);
        for (block_offset, offset) in offsets.clone().enumerate() {
            let record_index = first_record + offset as u64;
            let is_deleted = deletes_all || batch.is_deleted.get(offset) == Some(&true);
            let row =
                (!is_deleted).then(|| (value_hashes[block_offset] as u64, record_index as u32));
            if let Some((value_hash, _)) = row {
                digest.row_count += 1;
                digest.values = digest.values.wrapping_add(value_hash);
                if range != Default::default() {
                    let date = rows.get_value(SERVICE_DATE, block_offset).as_integer();
                    if !range.contains(date) {
                        return Err(Refusal::OutsideRange { record_index, date }.into());
                    }
                }
            } else if !deletes_all {
                deletions.push(block_offset as u32);
            }
            if let Some(key) = batch.keys.get(offset) {
                let version = batch.versions.get(offset).copied().unwrap_or(NO_VERSION);
                // The tag of a deletion is its index, which `row` holds for other records.
                let tag = if is_deleted { record_index as u32 } else { 0 };
                let mut entry = KeyEntry { key: mix_key(key), tag, version, row };
                digest.keys = digest.keys.wrapping_add(hash_record(&entry));
                if let Some(alias) = aliases.get(key) {
                    written_entries.push(entry);
                    entry.key = mix_key(alias);
                }
                entries.push(entry);
            }
        }
        self.keys.add_values(&entries)?;
        self.written_entries.add_values(&written_entries)?;
        if let Some(hashes) = &self.hashes {
            let first_index = (first_record + offsets.start as u64) as u32;
            let mut values = index_hashes(&value_hashes, first_index..=u32::MAX);
            values.retain(|&value| deletions.binary_search(&(value as u32 - first_index)).is_err());
            hashes.records.add_values(&values)?;
        }
        let mut columns = Vec::new();
        for (&id, column) in rows.columns.iter().filter(|_| digest.row_count > 0) {
            if let Some(bytes) = encode_column(column) {
                columns.push((id, self.values.store_bytes(bytes)?));
            }
        }
        let records = first_record + offsets.start as u64..first_record + offsets.end as u64;
        let deletions = (!deletes_all).then_some(deletions);
        self.blocks.lock().push(InputBlock { records, columns, deletions, digest });
        Ok(())
    }

    /// Returns the input and its key entries.
    pub(super) fn finish(self) -> (Input, Spill<KeyEntry>) {
        let Self {
            declaration,
            attributes,
            hasher,
            directory,
            values,
            keys,
            written_entries,
            hashes,
            blocks,
            spellings,
            ..
        } = self;
        let mut spellings = spellings.into_inner();
        spellings.par_sort_unstable();
        spellings.dedup();
        let mut blocks = blocks.into_inner();
        blocks.sort_by_key(|block| block.records.start);
        let record_count = blocks.last().map_or(0, |block| block.records.end);
        let (rows, mut digest) = (Bitmap::new(record_count), InputDigest::default());
        for block in &blocks {
            if let Some(deletions) = &block.deletions {
                rows.insert_range(block.records.clone());
                deletions
                    .iter()
                    .for_each(|offset| rows.remove(block.records.start as u32 + offset));
            }
            digest.row_count += block.digest.row_count;
            digest.values = digest.values.wrapping_add(block.digest.values);
            digest.keys = digest.keys.wrapping_add(block.digest.keys);
        }
        let input = Input {
            declaration,
            attributes,
            hasher,
            directory,
            record_count,
            rows,
            digest,
            blocks,
            hashes,
            spellings,
            written_entries,
            values,
        };
        (input, keys)
    }
}

impl Input {
    /// Returns the attributes in which no record has a value.
    pub fn list_null_attributes(&self) -> BTreeSet<AttributeId> {
        let base_attributes = (0..BASE_ATTRIBUTE_COUNT as u32).map(AttributeId);
        let mut attributes = BTreeSet::from_iter(base_attributes.chain(self.attributes.clone()));
        for (id, _) in self.blocks.iter().flat_map(|block| &block.columns) {
            attributes.remove(id);
        }
        attributes
    }

    /// Returns the rows of `block` that have the ascending `indexes`.
    pub fn read_block(
        &self,
        block: &InputBlock,
        indexes: &[u32],
        attributes: Attributes,
    ) -> Result<RowBatch, FileError> {
        let row_count = (block.records.end - block.records.start) as usize;
        let mut batch = RowBatch { row_count, ..RowBatch::default() };
        for (id, chunk) in &block.columns {
            if attributes.is_none_or(|attributes| attributes.contains(id)) {
                let column = decode_column(&self.values.read_chunk(chunk)?, row_count);
                batch.columns.insert(*id, column.ok_or_else(|| self.values.report_damage())?);
            }
        }
        if indexes.len() == row_count {
            return Ok(batch);
        }
        Ok(batch.take_rows(&Vec::from_iter(
            indexes.iter().map(|index| index - block.records.start as u32),
        )))
    }
}

impl SelectableRows for Input {
    fn visit_selection(
        &self,
        selection: &Bitmap,
        attributes: Attributes,
        visit: SelectionVisitor,
    ) -> Result<(), FileError> {
        self.blocks.par_iter().try_for_each(|block| {
            let indexes = selection.list_range(block.records.clone());
            if indexes.is_empty() {
                return Ok(());
            }
            visit(&indexes, &self.read_block(block, &indexes, attributes)?)
        })
    }
}

/// Hashes the key, the version and the values of a record, but not its index.
fn hash_record(entry: &KeyEntry) -> u64 {
    let value_hash = entry.row.map_or(0, |(value_hash, _)| value_hash.into());
    let words = [entry.version[0] as u128, entry.version[1] as u128, value_hash];
    let mix = |state: u128, word: u128| (state.rotate_left(64) ^ word).wrapping_mul(MIXER);
    (words.into_iter().fold(entry.key, mix) >> 64) as u64
}
