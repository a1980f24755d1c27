//! The format of the `rows` file, and read-only access to it.
//!
//! Rows arrive in loads. A load is a series of column records followed by one [`LoadRecord`] that
//! lists them, so it exists only once that last record does.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::encoding::decode;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::AttributeId;
use vfq_files::FileError;
use vfq_files::record_log::{Extent, RecordReader, scan_records};
use vfq_rows::{RowBatch, RowSource};

use crate::attributes::HeldAttribute;
use crate::column_codec::decode_column;
use crate::load::{EmptyLoad, LoadId};
use crate::row_log::{RowHasher, RowLogRange};
use crate::row_store::MAX_BLOCK_ROWS;

pub(crate) const ROWS_FILE_NAME: &str = "rows";

#[derive(Serialize, Deserialize)]
pub(crate) enum RowRecord<'a> {
    /// One column of one block, or its fingerprints.
    Column(#[serde(borrow, with = "serde_bytes")] &'a [u8]),
    /// Completes a load of an earlier program.
    Load(LoadRecord),
    /// A checkpoint has included a root over the first `row_count` rows.
    Confirm { row_count: u64 },
    /// The loads that start at these row indexes no longer exist.
    Discard { first_rows: Vec<u64> },
    /// Completes a load. An aborted load's offsets are used again, so a copy of the file that was
    /// made meanwhile can hold intact columns of both: `column_digest` tells them apart.
    CheckedLoad { load: LoadRecord, column_digest: u64, reset_count: Option<u32> },
    /// Sets or removes the records of attributes.
    Attributes(Vec<(AttributeId, Option<HeldAttribute>)>),
    /// The owner publishes the earlier loads after this number of resets, which the log had in
    /// this epoch.
    ResetCount { reset_count: u32, epoch_number: u32 },
    /// A load that added no row.
    EmptyLoad(EmptyLoad),
    /// A load that added no row, because earlier loads had all rows of its file.
    RepeatedLoad(RepeatedLoad),
    /// Like `CheckedLoad`, for a replacement of missing rows that was read without the attributes of
    /// later rows. If it is the wrong file, it may have omitted their columns. Also for one that
    /// an earlier release has read, which may have doubled rows.
    ReplacementLoad { load: LoadRecord, column_digest: u64, reset_count: Option<u32> },
    /// Like `CheckedLoad`, for a replacement of missing rows that was read with every attribute.
    /// If it repeats a stored load, it only marks that as a replacement.
    CompleteReplacementLoad { load: LoadRecord, column_digest: u64, reset_count: Option<u32> },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RepeatedLoad {
    pub load: EmptyLoad,
    /// As in [`LoadRecord`].
    #[serde(with = "serde_bytes")]
    pub summary: Vec<u8>,
    /// The root of the rows before the load. Its key is in use only while those rows are stored.
    pub row_log_root: Hash,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LoadRecord {
    /// The idempotency key.
    pub id: LoadId,
    /// The source of the rows, for messages.
    pub name: String,
    /// What the loading program needs to recognize the source again. The owner does not read it.
    #[serde(with = "serde_bytes")]
    pub summary: Vec<u8>,
    /// Identifies the secret that salted `row_log`.
    pub secret_fingerprint: u64,
    /// The indexes and the hashes of the rows.
    pub row_log: RowLogRange,
    /// The first row index of an earlier record of this load, if the load has been renumbered.
    pub moved_from: Option<u64>,
    /// Empty if the rows come from the history source.
    pub blocks: Vec<Block>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Block {
    pub row_count: u32,
    pub columns: Vec<(AttributeId, Extent)>,
    /// A little-endian `u64` for each row, with which the loading program recognizes it in later
    /// files, unless all are 0. No root, view or proof depends on them.
    pub fingerprints: Option<Extent>,
}

/// What is kept in memory about a load.
#[derive(Clone)]
pub(crate) struct LoadEntry {
    pub id: LoadId,
    pub rows: Range<u64>,
    pub extent: Extent,
    pub is_renumbered: bool,
    /// A hash of the load's name, summary and rows.
    digest: u64,
}

/// The intact loads of a `rows` file. Damaged loads leave gaps in the row indexes.
#[derive(Default)]
pub(crate) struct LoadIndex {
    /// The loads by their first row index.
    pub loads: BTreeMap<u64, LoadEntry>,
    /// The keys of the `loads` that no checkpoint is known to include.
    pub unconfirmed: BTreeSet<u64>,
    /// The keys of the `unconfirmed` loads that [`Self::read`] found and that are no replacements.
    /// The file may have lost their confirmation, or be a copy from before it.
    pub possibly_confirmed: BTreeSet<u64>,
    /// The keys of the `unconfirmed` loads that fill a gap, and may have other rows than it had.
    /// Their files were not compared with the later loads, so they can repeat those, or they were
    /// read without later attributes.
    pub unverified_replacements: BTreeSet<u64>,
    pub secret_fingerprint: Option<u64>,
    /// The end of the last record that is not a column. Later bytes belong to no load.
    pub file_length: u64,
    /// The offset of the first column that only columns and confirmations follow.
    pub staged_offset: Option<u64>,
    /// The `row_count` of the last confirmation.
    pub confirmed_row_count: u64,
    /// The number of resets after which the loads are published. Earlier programs stored none.
    pub reset_count: Option<u32>,
    /// The latest epoch in which the log had a `reset_count` above 0.
    pub reset_epoch_number: u32,
    pub attributes: BTreeMap<AttributeId, HeldAttribute>,
    /// For each announced attribute that has values, the keys of the `loads` with those.
    pub loads_by_attribute: BTreeMap<AttributeId, BTreeSet<u64>>,
    /// In the order of their commits.
    pub empty_loads: Vec<EmptyLoad>,
    pub repeated_loads: HashMap<LoadId, RepeatedLoad>,
    /// The hashes of the loads that have a damaged column, by their first row index.
    damaged_row_logs: BTreeMap<u64, RowLogRange>,
    first_row_by_id: HashMap<LoadId, u64>,
    /// For each load before the first gap, the end of its rows and a hash of all loads up to it.
    history: Vec<(u64, u64)>,
}

impl LoadIndex {
    /// Reads the whole file, verifying every checksum.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut index = Self::default();
        let mut digests_by_offset = HashMap::new();
        scan_records(path, |extent, payload| {
            let record = decode(payload).map_err(|error| FileError::invalid(path, error))?;
            index.apply_record(&record, extent);
            if let RowRecord::Load(load) | RowRecord::CheckedLoad { load, .. } = &record {
                index.possibly_confirmed.insert(load.row_log.rows().start);
            }
            let (load, expected_digest) = match record {
                RowRecord::Load(load) => (load, None),
                RowRecord::CheckedLoad { load, column_digest, .. }
                | RowRecord::ReplacementLoad { load, column_digest, .. }
                | RowRecord::CompleteReplacementLoad { load, column_digest, .. } => {
                    (load, Some(column_digest))
                }
                RowRecord::Column(_) => {
                    digests_by_offset
                        .insert(extent.byte_range().start, hash_column(extent, payload));
                    return Ok(());
                }
                _ => return Ok(()),
            };
            let digest = load.list_extents().try_fold(0, |digest, extent| {
                Some(digest ^ digests_by_offset.get(&extent.byte_range().start)?)
            });
            if digest.is_none() || expected_digest.is_some() && digest != expected_digest {
                let first_row = load.row_log.rows().start;
                if !index.unverified_replacements.contains(&first_row) {
                    index.damaged_row_logs.insert(first_row, load.row_log);
                }
                index.remove_load(first_row);
            }
            Ok(())
        })?;
        Ok(index)
    }

    pub fn apply_record(&mut self, record: &RowRecord, extent: Extent) {
        match record {
            RowRecord::Column(_) => {
                self.staged_offset.get_or_insert(extent.byte_range().start);
                return;
            }
            RowRecord::Load(load) => self.apply_load(load, extent, false),
            RowRecord::CompleteReplacementLoad { load, .. } if self.has_load(load) => {
                self.possibly_confirmed.remove(&load.row_log.rows().start);
            }
            RowRecord::CheckedLoad { load, reset_count, .. }
            | RowRecord::ReplacementLoad { load, reset_count, .. }
            | RowRecord::CompleteReplacementLoad { load, reset_count, .. } => {
                self.apply_load(load, extent, matches!(record, RowRecord::ReplacementLoad { .. }));
                self.reset_count = *reset_count;
            }
            RowRecord::Attributes(changes) => {
                for (id, held) in changes {
                    self.attributes.remove(id);
                    self.attributes.extend(held.clone().map(|held| (*id, held)));
                }
            }
            &RowRecord::ResetCount { reset_count, epoch_number } => {
                (self.reset_count, self.reset_epoch_number) = (Some(reset_count), epoch_number);
            }
            RowRecord::EmptyLoad(load) => self.empty_loads.push(load.clone()),
            RowRecord::RepeatedLoad(repeated @ RepeatedLoad { load, .. }) => {
                if !self.has_empty_load(load) {
                    self.empty_loads.push(load.clone());
                }
                self.repeated_loads.insert(load.id, repeated.clone());
            }
            RowRecord::Confirm { row_count } => {
                self.unconfirmed.retain(|first_row| self.loads[first_row].rows.end > *row_count);
                self.unverified_replacements.retain(|row| self.unconfirmed.contains(row));
                self.possibly_confirmed.retain(|row| self.unconfirmed.contains(row));
                self.confirmed_row_count = *row_count;
            }
            RowRecord::Discard { first_rows } => {
                first_rows.iter().for_each(|&first_row| self.remove_load(first_row));
            }
        }
        self.file_length = extent.byte_range().end;
        if !matches!(record, RowRecord::Confirm { .. }) {
            self.staged_offset = None;
        }
    }

    /// Whether `load` is stored, and has no column after its stored record.
    fn has_load(&self, load: &LoadRecord) -> bool {
        self.find_load(load.id).is_some_and(|entry| {
            let offset = entry.extent.byte_range().start;
            entry.rows == load.row_log.rows()
                && load.list_extents().all(|extent| extent.byte_range().start < offset)
        })
    }

    fn apply_load(&mut self, load: &LoadRecord, extent: Extent, needs_verification: bool) {
        let rows = load.row_log.rows();
        // Loads overlap only if the record that discarded the earlier one is damaged.
        let overlapped = self.select_loads(rows.clone()).into_iter();
        for first_row in overlapped.map(|entry| entry.rows.start).chain(load.moved_from) {
            self.remove_load(first_row);
        }
        let is_append = !needs_verification && self.loads.range(rows.end..).next().is_none();
        if load.moved_from.is_some() || is_append {
            self.damaged_row_logs.split_off(&rows.start);
        } else if self.damaged_row_logs.get(&rows.start) != Some(&load.row_log) {
            self.unverified_replacements.insert(rows.start);
        }
        if let Some(moved_from) = load.moved_from {
            let first_rows =
                self.attributes.values_mut().flat_map(|held| &mut held.first_row_index);
            (first_rows.chain(self.empty_loads.iter_mut().map(|load| &mut load.row_index)))
                .filter(|row_index| (rows.start..=moved_from).contains(row_index))
                .for_each(|row_index| *row_index = rows.start);
        }
        for &(id, _) in load.blocks.iter().flat_map(|block| &block.columns) {
            if id.index() >= BASE_ATTRIBUTE_COUNT {
                self.loads_by_attribute.entry(id).or_default().insert(rows.start);
            }
        }
        self.secret_fingerprint = Some(load.secret_fingerprint);
        self.unconfirmed.insert(rows.start);
        let digest = compute_digest(&(&load.name, &load.summary, &load.row_log));
        let is_renumbered = load.moved_from.is_some();
        self.insert_load(LoadEntry { id: load.id, rows, extent, is_renumbered, digest });
    }

    /// Returns the loads that hold any of `rows`, in order.
    pub fn select_loads(&self, rows: Range<u64>) -> Vec<LoadEntry> {
        let entries = self.loads.range(..rows.end).rev().map(|(_, entry)| entry.clone());
        let mut entries: Vec<_> = entries.take_while(|entry| entry.rows.end > rows.start).collect();
        entries.reverse();
        entries
    }

    /// Returns the number of rows before the first gap.
    pub fn row_count(&self) -> u64 {
        self.history.last().map_or(0, |&(end, _)| end)
    }

    pub fn has_empty_load(&self, load: &EmptyLoad) -> bool {
        self.empty_loads.iter().any(|other| other.id == load.id && other.name == load.name)
    }

    pub fn find_load(&self, id: LoadId) -> Option<&LoadEntry> {
        self.loads.get(self.first_row_by_id.get(&id)?)
    }

    /// Returns the load that holds `row_index` and a hash of all loads up to it, unless a gap
    /// precedes it.
    pub fn find_in_history(&self, row_index: u64) -> Option<(&LoadEntry, u64)> {
        let index = self.history.partition_point(|&(end, _)| end <= row_index);
        let &(_, history_digest) = self.history.get(index)?;
        Some((self.loads.range(..=row_index).next_back()?.1, history_digest))
    }

    fn insert_load(&mut self, entry: LoadEntry) {
        self.first_row_by_id.insert(entry.id, entry.rows.start);
        self.loads.insert(entry.rows.start, entry);
        while let Some(entry) =
            self.loads.get(&self.row_count()).filter(|entry| !entry.rows.is_empty())
        {
            let history_digest = compute_digest(&(self.history.last(), entry.digest));
            self.history.push((entry.rows.end, history_digest));
        }
    }

    fn remove_load(&mut self, first_row: u64) {
        if let Some(entry) = self.loads.remove(&first_row) {
            self.loads_by_attribute.retain(|_, first_rows| {
                first_rows.remove(&first_row);
                !first_rows.is_empty()
            });
            self.history.truncate(self.history.partition_point(|&(end, _)| end <= first_row));
            if self.first_row_by_id.get(&entry.id) == Some(&first_row) {
                self.first_row_by_id.remove(&entry.id);
            }
        }
        self.unconfirmed.remove(&first_row);
        self.possibly_confirmed.remove(&first_row);
        self.unverified_replacements.remove(&first_row);
    }
}

impl LoadRecord {
    pub fn read(reader: &RecordReader, extent: Extent) -> Result<Self, FileError> {
        reader.read_record(extent, |payload| match decode(payload) {
            Ok(
                RowRecord::Load(load)
                | RowRecord::CheckedLoad { load, .. }
                | RowRecord::ReplacementLoad { load, .. }
                | RowRecord::CompleteReplacementLoad { load, .. },
            ) if load.has_valid_blocks() => Some(load),
            _ => None,
        })
    }

    /// Whether the blocks hold exactly the rows of `row_log`, so that a scan omits none.
    fn has_valid_blocks(&self) -> bool {
        let (rows, mut sizes) =
            (self.row_log.rows(), self.blocks.iter().map(|block| u64::from(block.row_count)));
        self.blocks.is_empty()
            || rows.start.checked_add(sizes.clone().sum()) == Some(rows.end)
                && sizes.all(|row_count| row_count <= MAX_BLOCK_ROWS as u64)
    }

    /// Reads the columns, and returns the digest of [`RowRecord::CheckedLoad`].
    pub fn hash_columns(&self, reader: &RecordReader) -> Result<u64, FileError> {
        self.list_extents().try_fold(0, |digest, extent| {
            reader.read_record(extent, |payload| Some(digest ^ hash_column(extent, payload)))
        })
    }

    fn list_extents(&self) -> impl Iterator<Item = Extent> {
        self.blocks.iter().flat_map(|block| {
            block.columns.iter().map(|&(_, extent)| extent).chain(block.fingerprints)
        })
    }
}

impl Block {
    /// Reads the rows with indexes in `rows`, which count from the start of the block.
    fn read_rows(
        &self,
        reader: &RecordReader,
        rows: Range<usize>,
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
        let batch = RowBatch { row_count, columns };
        Ok(if rows.len() == row_count { batch } else { batch.slice(rows) })
    }

    fn read_fingerprints(
        &self,
        reader: &RecordReader,
        rows: Range<usize>,
    ) -> Result<Vec<u64>, FileError> {
        let Some(extent) = self.fingerprints else { return Ok(Vec::new()) };
        read_column(reader, extent, |bytes| {
            Some(bytes.as_chunks().0.get(rows)?.iter().copied().map(u64::from_le_bytes).collect())
        })
    }
}

/// Returns the digest of one column record. That of a load is the XOR of those of its columns.
pub(crate) fn hash_column(extent: Extent, payload: &[u8]) -> u64 {
    compute_digest(&(extent, blake3::hash(payload).as_bytes()))
}

fn compute_digest(value: &impl Serialize) -> u64 {
    let hash = hash_value("vfq/load-history/v1", value);
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

fn read_column<T>(
    reader: &RecordReader,
    extent: Extent,
    decode_bytes: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<T, FileError> {
    reader.read_record(extent, |payload| match decode(payload) {
        Ok(RowRecord::Column(bytes)) => decode_bytes(bytes),
        _ => None,
    })
}

/// The rows that a data directory held at one moment.
///
/// It takes no lock and writes nothing, so another process can use it while the owner runs.
pub struct StoredRows {
    pub(crate) path: PathBuf,
    pub(crate) history: Option<Arc<dyn RowSource>>,
    pub(crate) loads: Vec<LoadEntry>,
}

impl StoredRows {
    /// Indexes the rows in `data_directory`. `history` must be the one that the owner runs with.
    pub fn open(
        data_directory: &Path,
        history: Option<Arc<dyn RowSource>>,
    ) -> Result<Self, FileError> {
        let path = data_directory.join(ROWS_FILE_NAME);
        let loads = LoadIndex::read(&path)?.loads.into_values().collect();
        Ok(Self { path, history, loads })
    }

    /// Returns whether the file still has each of these loads, with every checksum intact.
    pub fn is_intact(&self) -> Result<bool, FileError> {
        let loads = LoadIndex::read(&self.path)?.loads;
        let is_stored = |entry: &LoadEntry| {
            loads.get(&entry.rows.start).is_some_and(|stored| stored.extent == entry.extent)
        };
        Ok(self.loads.iter().all(is_stored))
    }

    /// [`RowSource::scan_rows`], with [`FileError::Invalid`] for damaged or missing rows.
    pub fn read_rows(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> Result<(), FileError> {
        self.read_blocks(rows, attributes, false, &mut |batch, _| visit(batch))
    }

    /// Returns `rows` in batches, each with its fingerprints or with none.
    pub fn read_fingerprinted_rows(
        &self,
        rows: Range<u64>,
        attributes: &BTreeSet<AttributeId>,
    ) -> Result<Vec<(RowBatch, Vec<u64>)>, FileError> {
        let mut batches = Vec::new();
        self.read_blocks(rows, Some(attributes), true, &mut |batch, fingerprints| {
            batches.push((batch.clone(), fingerprints));
        })?;
        Ok(batches)
    }

    fn read_blocks(
        &self,
        mut rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        reads_fingerprints: bool,
        visit: &mut dyn FnMut(&RowBatch, Vec<u64>),
    ) -> Result<(), FileError> {
        if rows.is_empty() {
            return Ok(());
        }
        let reader = RecordReader::open(&self.path)?;
        while !rows.is_empty() {
            let entry = self.find_load(rows.start)?;
            let selected = rows.start..rows.end.min(entry.rows.end);
            rows.start = selected.end;
            let blocks = LoadRecord::read(&reader, entry.extent)?.blocks;
            if blocks.is_empty() {
                let history = self.history.as_ref().ok_or_else(|| self.report_missing_row(0))?;
                let mut visit_batch = |batch: &RowBatch| visit(batch, Vec::new());
                let result = history.scan_rows(selected.clone(), attributes, &mut visit_batch);
                result.map_err(FileError::with_path(&self.path))?;
            }
            let mut block_start = entry.rows.start;
            for block in &blocks {
                let block_end = block_start + u64::from(block.row_count);
                let [start, end] = [selected.start, selected.end].map(|row_index| {
                    (row_index.clamp(block_start, block_end) - block_start) as usize
                });
                if start < end {
                    let fingerprints = match reads_fingerprints {
                        true => block.read_fingerprints(&reader, start..end)?,
                        false => Vec::new(),
                    };
                    visit(&block.read_rows(&reader, start..end, attributes)?, fingerprints);
                }
                block_start = block_end;
            }
        }
        Ok(())
    }

    /// Computes the hashes of `rows` from their values.
    pub fn hash_rows(
        &self,
        hasher: &RowHasher,
        rows: Range<u64>,
    ) -> Result<RowLogRange, FileError> {
        let mut row_log = RowLogRange::empty(rows.start);
        self.read_rows(rows, None, &mut |batch| row_log.append_batch(hasher, batch))?;
        Ok(row_log)
    }

    pub(crate) fn find_load(&self, row_index: u64) -> Result<&LoadEntry, FileError> {
        let index = self.loads.partition_point(|entry| entry.rows.end <= row_index);
        let entry = self.loads.get(index).filter(|entry| entry.rows.contains(&row_index));
        entry.ok_or_else(|| self.report_missing_row(row_index))
    }

    fn report_missing_row(&self, row_index: u64) -> FileError {
        FileError::invalid(&self.path, format!("row {row_index} is not stored"))
    }
}

impl RowSource for StoredRows {
    fn row_count(&self) -> u64 {
        self.loads.last().map_or(0, |entry| entry.rows.end)
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        self.read_rows(rows, attributes, visit).map_err(io::Error::other)
    }
}
