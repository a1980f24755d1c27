//! The writer of the `rows` file: atomic loads, and their comparison with the logged row log.
//!
//! A load always starts at the first row index that is not stored. Normally that is the end. After
//! damage or a restored backup it is the start of a gap, so reloading is the same operation as
//! appending, and the logged row log root decides whether the right rows came back.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_files::FileError;
use vfq_files::disk::Disk;
use vfq_files::record_log::{RecordReader, RecordWriter};
use vfq_rows::{RowBatch, RowSource};

use super::column_codec::encode_column;
use super::stored_rows::{Block, LoadIndex, LoadRecord, ROWS_FILE_NAME, RowRecord, StoredRows};
use crate::error::{OwnerError, RowLoss};
use crate::load::{LoadDescription, LoadId, StoredLoad};
use crate::row_log::{RowHasher, RowLogRange};

/// The most rows of one block. A scan holds one decoded block in memory.
pub const MAX_BLOCK_ROWS: usize = 65_536;

/// The rows of one owner.
pub struct RowStore {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    history: Option<Arc<dyn RowSource>>,
    hasher: RowHasher,
    writer: RecordWriter,
    index: LoadIndex,
    /// The load in progress. A failed write or a change of row indexes abandons it.
    staged: Option<LoadRecord>,
    /// The size and root of the logged row log, once known.
    logged: Option<(u64, Hash)>,
    /// The longest prefix of the rows that has matched a logged root.
    verified_prefix: RowLogRange,
    loss: Option<RowLoss>,
}

/// A block that has been hashed and encoded, which needs no access to the store.
pub struct EncodedBlock {
    row_log: RowLogRange,
    columns: Vec<(AttributeId, Vec<u8>)>,
    fingerprints: Option<Vec<u8>>,
}

impl EncodedBlock {
    /// Prepares a validated `batch` whose first row has the index `first_row`.
    pub fn new(hasher: &RowHasher, first_row: u64, batch: &RowBatch, fingerprints: &[u64]) -> Self {
        let columns = batch.columns.iter().filter_map(|(&attribute, column)| {
            Some((attribute, encode(&RowRecord::Column(&encode_column(column)?))))
        });
        let mut row_log = RowLogRange::empty(first_row);
        row_log.append_batch(hasher, batch);
        let fingerprints = fingerprints.iter().any(|&fingerprint| fingerprint != 0).then(|| {
            let bytes = Vec::from_iter(fingerprints.iter().copied().flat_map(u64::to_le_bytes));
            encode(&RowRecord::Column(&bytes))
        });
        Self { row_log, columns: columns.collect(), fingerprints }
    }
}

impl RowStore {
    /// Opens the store in `directory` and verifies every checksum.
    pub fn open(
        disk: Arc<dyn Disk>,
        directory: &Path,
        history: Option<Arc<dyn RowSource>>,
        hasher: RowHasher,
    ) -> Result<Self, OwnerError> {
        let path = directory.join(ROWS_FILE_NAME);
        let index = LoadIndex::read(&path)?;
        if index.secret_fingerprint.is_some_and(|stored| stored != hasher.fingerprint()) {
            return Err(OwnerError::WrongSecret(path));
        }
        let mut store = Self {
            writer: RecordWriter::open(disk.clone(), path.clone(), index.file_length)?,
            disk,
            path,
            history,
            hasher,
            index,
            staged: None,
            logged: None,
            verified_prefix: RowLogRange::empty(0),
            loss: None,
        };
        store.record_history()?;
        Ok(store)
    }

    /// Verifies every checksum again, and drops the damaged loads from memory.
    pub fn rescan(&mut self) -> Result<(), FileError> {
        self.abort_load();
        let index = LoadIndex::read(&self.path)?;
        self.writer = RecordWriter::open(self.disk.clone(), self.path.clone(), index.file_length)?;
        self.index = index;
        self.verified_prefix = RowLogRange::empty(0);
        self.record_history()?;
        self.reconcile_again()
    }

    /// Returns the number of rows before the first missing one.
    pub fn row_count(&self) -> u64 {
        self.index.row_count()
    }

    /// Returns the result of the last comparison with the logged row log.
    pub fn loss(&self) -> Option<&RowLoss> {
        self.loss.as_ref()
    }

    /// Returns a reader of `rows` that later loads do not affect.
    pub fn select_rows(&self, rows: Range<u64>) -> StoredRows {
        let loads = self.index.select_loads(rows);
        StoredRows { path: self.path.clone(), history: self.history.clone(), loads }
    }

    /// Returns the hashes of `rows`. Only a load that is partly inside `rows` is hashed again.
    pub fn read_row_log(&self, rows: Range<u64>) -> Result<RowLogRange, FileError> {
        let uses_prefix = rows.start == 0 && self.verified_prefix.rows().end <= rows.end;
        let mut row_log =
            if uses_prefix { self.verified_prefix.clone() } else { RowLogRange::empty(rows.start) };
        if row_log.rows() == rows {
            return Ok(row_log);
        }
        let reader = RecordReader::open(&self.path)?;
        let stored_rows = self.select_rows(row_log.rows().end..rows.end);
        while row_log.rows() != rows {
            let entry = stored_rows.find_load(row_log.rows().end)?;
            let selected = row_log.rows().end..entry.rows.end.min(rows.end);
            row_log.append(&if selected == entry.rows {
                LoadRecord::read(&reader, entry.extent)?.row_log
            } else {
                stored_rows.hash_rows(&self.hasher, selected)?
            });
        }
        Ok(row_log)
    }

    /// Stores the hashes of the history, so that later starts need not compute them.
    fn record_history(&mut self) -> Result<(), FileError> {
        let Some(history) = self.history.clone().filter(|_| self.row_count() == 0) else {
            return Ok(());
        };
        let mut load = self.create_load(LoadId::generate(), "history".to_owned());
        let mut hash_batch = |batch: &RowBatch| load.row_log.append_batch(&self.hasher, batch);
        let result = history.scan_rows(0..history.row_count(), None, &mut hash_batch);
        result.map_err(FileError::with_path(&self.path))?;
        self.write_load(load)
    }

    fn write_durably(&mut self, record: &RowRecord) -> Result<(), FileError> {
        let result = self.writer.append(&encode(record));
        let result = result.and_then(|extent| self.writer.sync().map(|()| extent));
        let extent = result.inspect_err(|_| self.staged = None)?;
        self.index.apply_record(record, extent);
        Ok(())
    }
}

/// Loads. The caller runs one at a time.
impl RowStore {
    /// Returns the stored load with the idempotency key `id`.
    pub fn find_load(&self, id: LoadId) -> Option<StoredLoad> {
        self.index.find_load(id).map(|entry| StoredLoad { id, rows: entry.rows.clone() })
    }

    /// Describes the load that holds `row_index`, unless that row or an earlier one is missing.
    pub fn describe_load(&self, row_index: u64) -> Result<Option<LoadDescription>, FileError> {
        let Some((entry, history_digest)) = self.index.find_in_history(row_index) else {
            return Ok(None);
        };
        let LoadRecord { id, name, summary, row_log, .. } = self.read_load(entry.rows.start)?;
        let stored = StoredLoad { id, rows: row_log.rows() };
        Ok(Some(LoadDescription { stored, name, summary, history_digest }))
    }

    /// Describes up to `max_count` consecutive loads, from the one that holds `row_index`.
    pub fn list_loads(
        &self,
        mut row_index: u64,
        max_count: usize,
    ) -> Result<Vec<LoadDescription>, FileError> {
        let mut loads = Vec::new();
        while loads.len() < max_count
            && let Some(load) = self.describe_load(row_index)?
        {
            row_index = load.stored.rows.end;
            loads.push(load);
        }
        Ok(loads)
    }

    /// Starts a load, and returns the index of its first row.
    pub fn begin_load(&mut self, id: LoadId, name: String) -> Result<u64, OwnerError> {
        if let Some(loss @ RowLoss::Diverged { .. }) = &self.loss {
            return Err(OwnerError::RowsLost(loss.clone()));
        }
        self.abort_load();
        self.staged = Some(self.create_load(id, name));
        Ok(self.row_count())
    }

    /// Adds `block` to the load in progress. An error abandons the load.
    pub fn write_block(&mut self, block: EncodedBlock) -> Result<(), OwnerError> {
        let mut load = self.staged.take().ok_or(OwnerError::LoadInterrupted)?;
        let (first_row, rows) = (load.row_log.rows().start, block.row_log.rows());
        if let Some((&gap_end, _)) = self.index.loads.range(first_row..rows.end).next() {
            return Err(OwnerError::ReloadTooLong { missing_rows: first_row..gap_end });
        }
        let mut columns = Vec::with_capacity(block.columns.len());
        for (attribute, payload) in &block.columns {
            columns.push((*attribute, self.writer.append(payload)?));
        }
        let fingerprints =
            block.fingerprints.map(|payload| self.writer.append(&payload)).transpose()?;
        let row_count = (rows.end - rows.start) as u32;
        load.blocks.push(Block { row_count, columns, fingerprints });
        load.row_log.append(&block.row_log);
        self.staged = Some(load);
        Ok(())
    }

    /// Makes the load in progress durable.
    pub fn commit_load(&mut self, summary: Vec<u8>) -> Result<StoredLoad, OwnerError> {
        let load = self.staged.take().ok_or(OwnerError::LoadInterrupted)?;
        let stored = StoredLoad { id: load.id, rows: load.row_log.rows() };
        self.write_load(LoadRecord { summary, ..load })?;
        if self.loss.is_some() {
            self.reconcile_again()?;
        }
        Ok(stored)
    }

    /// Removes what the load in progress has written.
    pub fn abort_load(&mut self) {
        self.staged = None;
        self.writer.roll_back();
    }

    fn create_load(&self, id: LoadId, name: String) -> LoadRecord {
        LoadRecord {
            id,
            name,
            summary: Vec::new(),
            secret_fingerprint: self.hasher.fingerprint(),
            row_log: RowLogRange::empty(self.row_count()),
            moved_from: None,
            blocks: Vec::new(),
        }
    }

    fn write_load(&mut self, load: LoadRecord) -> Result<(), FileError> {
        if load.row_log.rows().is_empty() {
            return Ok(());
        }
        self.write_durably(&RowRecord::Load(load))
    }
}

/// Comparison with the registry.
impl RowStore {
    /// Compares the first `logged_row_count` rows with `logged_root`, and updates [`Self::loss`].
    ///
    /// The arguments must not be older than any root that this directory has seen confirmed.
    pub fn reconcile(&mut self, logged_row_count: u64, logged_root: Hash) -> Result<(), FileError> {
        self.logged = Some((logged_row_count, logged_root));
        self.loss = loop {
            let row_count = self.row_count();
            if row_count < logged_row_count {
                let next_load = self.index.loads.range(row_count..logged_row_count).next();
                let gap_end = next_load.map_or(logged_row_count, |(&first_row, _)| first_row);
                break Some(RowLoss::Missing {
                    missing_rows: row_count..gap_end,
                    logged_row_count,
                });
            }
            let prefix = self.read_row_log(0..logged_row_count)?;
            if prefix.root() == logged_root {
                self.verified_prefix = prefix;
                self.confirm_loads(logged_row_count)?;
                self.close_gaps()?;
                break None;
            }
            if self.index.unconfirmed.range(..logged_row_count).next().is_none() {
                break Some(RowLoss::Diverged { logged_row_count });
            }
            self.discard_unconfirmed_loads()?;
        };
        Ok(())
    }

    fn reconcile_again(&mut self) -> Result<(), FileError> {
        self.logged.map_or(Ok(()), |(row_count, root)| self.reconcile(row_count, root))
    }

    /// A confirmed load is never discarded, so this record must precede the acknowledgment.
    fn confirm_loads(&mut self, row_count: u64) -> Result<(), FileError> {
        match self.index.unconfirmed.first() {
            Some(first_row) if self.index.loads[first_row].rows.end <= row_count => {
                self.write_durably(&RowRecord::Confirm { row_count })
            }
            _ => Ok(()),
        }
    }

    fn discard_unconfirmed_loads(&mut self) -> Result<(), FileError> {
        self.abort_load();
        let first_rows: Vec<u64> = self.index.unconfirmed.iter().copied().collect();
        for &first_row in &first_rows {
            let LoadRecord { name, row_log, .. } = self.read_load(first_row)?;
            let (path, rows) = (self.path.display(), row_log.rows());
            tracing::error!(%path, name, ?rows, "discarding a load that conflicts with the log");
        }
        self.write_durably(&RowRecord::Discard { first_rows })
    }

    /// Renumbers the loads that follow a gap which no logged root covers, as after a reset.
    fn close_gaps(&mut self) -> Result<(), FileError> {
        let mut row_count = self.row_count();
        while let Some((&first_row, _)) = self.index.loads.range(row_count..).next() {
            self.abort_load();
            let load = self.read_load(first_row)?;
            let (rows, mut row_log) = (load.row_log.rows(), RowLogRange::empty(row_count));
            let mut hash_batch = |batch: &RowBatch| row_log.append_batch(&self.hasher, batch);
            self.select_rows(rows.clone()).read_rows(rows, None, &mut hash_batch)?;
            row_count = row_log.rows().end;
            self.write_load(LoadRecord { row_log, moved_from: Some(first_row), ..load })?;
        }
        Ok(())
    }

    fn read_load(&self, first_row: u64) -> Result<LoadRecord, FileError> {
        LoadRecord::read(&RecordReader::open(&self.path)?, self.index.loads[&first_row].extent)
    }
}
