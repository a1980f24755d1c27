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
use vfq_core::state::OwnerRecord;
use vfq_files::FileError;
use vfq_files::disk::Disk;
use vfq_files::record_log::{Extent, RecordReader, RecordWriter};
use vfq_rows::{RowBatch, RowSource};

use crate::column_codec::encode_column;
use crate::error::{RowLoss, StoreError};
use crate::load::{DiscardedLoads, EmptyLoad, LoadDescription, LoadId, StoredLoad};
use crate::row_log::{RowHasher, RowLogRange};
use crate::stored_rows::{
    Block, LoadEntry, LoadIndex, LoadRecord, ROWS_FILE_NAME, RepeatedLoad, RowRecord, StoredRows,
    hash_column,
};

/// The most rows of one block. A scan holds one decoded block in memory.
pub const MAX_BLOCK_ROWS: usize = 65_536;

/// The rows of one owner.
pub struct RowStore {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    history: Option<Arc<dyn RowSource>>,
    hasher: RowHasher,
    writer: RecordWriter,
    pub(crate) index: LoadIndex,
    /// The load in progress. A failed write or a change of row indexes abandons it.
    staged: Option<LoadRecord>,
    /// The digest of the columns of `staged`.
    staged_digest: u64,
    /// Whether `staged` is a [`RowRecord::ReplacementLoad`].
    staged_needs_verification: bool,
    /// New rows need a logged root with at least this version.
    min_schema_version: SchemaVersion,
    /// The size and root of the logged row log, once known.
    logged: Option<(u64, Hash)>,
    /// The last argument of [`Self::reconcile_resets`] that the rows have passed.
    logged_reset_count: Option<u32>,
    /// The longest prefix of the rows that has matched a logged root.
    verified_prefix: RowLogRange,
    loss: Option<RowLoss>,
}

/// Orders the sets of attributes that an owner's roots commit to.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SchemaVersion {
    /// The number of resets before the root.
    pub reset_count: u32,
    /// The number of announced attributes that the root commits to.
    pub attribute_count: u32,
}

impl SchemaVersion {
    /// Returns the version of the logged root.
    pub fn from_record(record: &OwnerRecord) -> Self {
        let attribute_count = record.current_root().map_or(0, |root| root.attribute_count);
        Self { reset_count: record.reset_count, attribute_count }
    }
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
    ) -> Result<Self, StoreError> {
        let path = directory.join(ROWS_FILE_NAME);
        let index = LoadIndex::read(&path)?;
        if index.secret_fingerprint.is_some_and(|stored| stored != hasher.fingerprint()) {
            return Err(StoreError::WrongSecret(path));
        }
        let mut store = Self {
            writer: RecordWriter::open(disk.clone(), path.clone(), index.file_length)?,
            disk,
            path,
            history,
            hasher,
            index,
            staged: None,
            staged_digest: 0,
            staged_needs_verification: false,
            min_schema_version: SchemaVersion::default(),
            logged: None,
            logged_reset_count: None,
            verified_prefix: RowLogRange::empty(0),
            loss: None,
        };
        store.record_history()?;
        store.import_attributes(directory)?;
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

    /// Returns the number of rows before the first one that no checkpoint is known to include.
    pub fn count_confirmed_rows(&self) -> u64 {
        self.index.unconfirmed.first().copied().unwrap_or(u64::MAX).min(self.row_count())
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
        self.write_load(load, 0, false)
    }

    pub(crate) fn write_durably(&mut self, record: &RowRecord) -> Result<(), FileError> {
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
        let entry = self.index.find_in_history(row_index);
        entry.map(|(entry, history_digest)| self.describe_entry(entry, history_digest)).transpose()
    }

    /// Describes the load that has used the key `id`, without its `history_digest`.
    pub fn describe_duplicate(&self, id: LoadId) -> Result<Option<LoadDescription>, FileError> {
        if let Some(entry) = self.index.find_load(id) {
            return self.describe_entry(entry, 0).map(Some);
        }
        let Some(repeated) = self.index.repeated_loads.get(&id) else { return Ok(None) };
        let RepeatedLoad { load: EmptyLoad { name, row_index, .. }, summary, row_log_root } =
            repeated.clone();
        let has_repeated_rows = row_index <= self.row_count()
            && self.read_row_log(0..row_index)?.root() == row_log_root;
        let stored = StoredLoad { id, rows: row_index..row_index };
        let load =
            LoadDescription { stored, name, summary, history_digest: 0, is_renumbered: false };
        Ok(has_repeated_rows.then_some(load))
    }

    fn describe_entry(
        &self,
        entry: &LoadEntry,
        history_digest: u64,
    ) -> Result<LoadDescription, FileError> {
        let LoadRecord { id, name, summary, row_log, .. } = self.read_load(entry.rows.start)?;
        let stored = StoredLoad { id, rows: row_log.rows() };
        let is_renumbered = entry.is_renumbered;
        Ok(LoadDescription { stored, name, summary, history_digest, is_renumbered })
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

    /// Returns the loads that added no row, in the order of their commits.
    pub fn get_empty_loads(&self) -> &[EmptyLoad] {
        &self.index.empty_loads
    }

    /// Aborts the load in progress, and makes later ones wait for a logged root with `version`.
    pub fn require_schema_version(&mut self, version: SchemaVersion) {
        self.min_schema_version = self.min_schema_version.max(version);
        self.abort_load();
    }

    /// Makes loads wait for no more than `attribute_count` attributes.
    pub fn limit_required_attributes(&mut self, attribute_count: u32) {
        let required_count = &mut self.min_schema_version.attribute_count;
        *required_count = attribute_count.min(*required_count);
    }

    /// Returns the version that the logged root must have before a load begins. Missing rows can be
    /// reloaded under any root since the last reset.
    pub fn get_min_schema_version(&self) -> SchemaVersion {
        match self.loss {
            Some(_) => SchemaVersion { attribute_count: 0, ..self.min_schema_version },
            None => self.min_schema_version,
        }
    }

    /// Starts a load, and returns the index of its first row. One that `needs_verification` is
    /// discarded instead of published, unless a logged root has all its rows.
    pub fn begin_load(
        &mut self,
        id: LoadId,
        name: String,
        needs_verification: bool,
    ) -> Result<u64, StoreError> {
        if let Some(loss @ RowLoss::Diverged { .. }) = &self.loss {
            return Err(StoreError::RowsLost(loss.clone()));
        }
        self.abort_load();
        self.staged = Some(self.create_load(id, name));
        (self.staged_digest, self.staged_needs_verification) = (0, needs_verification);
        Ok(self.row_count())
    }

    /// Adds `block` to the load in progress. An error abandons the load.
    pub fn write_block(&mut self, block: EncodedBlock) -> Result<(), StoreError> {
        let mut load = self.staged.take().ok_or(StoreError::LoadInterrupted)?;
        let (first_row, rows) = (load.row_log.rows().start, block.row_log.rows());
        if let Some((&gap_end, _)) = self.index.loads.range(first_row..rows.end).next() {
            // An earlier replacement may be the wrong one, so the recovery must start again.
            self.discard_loads(self.list_discardable_loads(first_row))?;
            self.reconcile_again()?;
            return Err(StoreError::ReloadTooLong { missing_rows: first_row..gap_end });
        }
        let mut columns = Vec::with_capacity(block.columns.len());
        for (attribute, payload) in &block.columns {
            columns.push((*attribute, self.write_column(payload)?));
        }
        let fingerprints =
            block.fingerprints.map(|payload| self.write_column(&payload)).transpose()?;
        let row_count = (rows.end - rows.start) as u32;
        load.blocks.push(Block { row_count, columns, fingerprints });
        load.row_log.append(&block.row_log);
        self.staged = Some(load);
        Ok(())
    }

    /// Makes the load in progress durable. With neither rows nor a `summary`, its key stays unused.
    pub fn commit_load(&mut self, summary: Vec<u8>) -> Result<StoredLoad, StoreError> {
        let load = self.staged.take().ok_or(StoreError::LoadInterrupted)?;
        let stored = StoredLoad { id: load.id, rows: load.row_log.rows() };
        if stored.rows.is_empty() {
            let load = EmptyLoad { id: load.id, name: load.name, row_index: stored.rows.start };
            if !summary.is_empty() {
                let row_log_root = self.read_row_log(0..load.row_index)?.root();
                let repeated = RepeatedLoad { load, summary, row_log_root };
                self.write_durably(&RowRecord::RepeatedLoad(repeated))?;
            } else if !load.name.is_empty() && !self.index.has_empty_load(&load) {
                self.write_durably(&RowRecord::EmptyLoad(load))?;
            }
        } else if let Err(error) = self.write_load(
            LoadRecord { summary, ..load },
            self.staged_digest,
            self.staged_needs_verification,
        ) {
            return Err(match self.writer.is_rollback_pending() {
                true => StoreError::LoadOutcomeUnknown(error.to_string()),
                false => error.into(),
            });
        }
        if self.loss.is_some() {
            let result = self.reconcile_again();
            result.map_err(|error| StoreError::LoadOutcomeUnknown(error.to_string()))?;
        }
        Ok(stored)
    }

    /// Removes what the load in progress has written.
    pub fn abort_load(&mut self) {
        self.staged = None;
        let staged_offset = self.index.staged_offset.take();
        let Some(offset) = staged_offset.filter(|&offset| offset < self.index.file_length) else {
            return self.writer.roll_back();
        };
        // The confirmation of an earlier load has made columns durable, so it is moved before them.
        self.writer.roll_back_to(offset);
        self.index.file_length = offset;
        let row_count = self.index.confirmed_row_count;
        if let Err(error) = self.write_durably(&RowRecord::Confirm { row_count }) {
            tracing::warn!(%error, row_count, "confirmation deferred to the next start or load");
        }
    }

    fn write_column(&mut self, payload: &[u8]) -> Result<Extent, FileError> {
        let extent = self.writer.append(payload)?;
        self.index.staged_offset.get_or_insert(extent.byte_range().start);
        self.staged_digest ^= hash_column(extent, payload);
        Ok(extent)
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

    fn write_load(
        &mut self,
        load: LoadRecord,
        column_digest: u64,
        needs_verification: bool,
    ) -> Result<(), FileError> {
        if load.row_log.rows().is_empty() {
            return Ok(());
        }
        let reset_count = self.index.reset_count;
        let is_replacement = self.loss.is_some() && load.moved_from.is_none();
        self.write_durably(&match needs_verification {
            true => RowRecord::ReplacementLoad { load, column_digest, reset_count },
            false if is_replacement => {
                RowRecord::CompleteReplacementLoad { load, column_digest, reset_count }
            }
            false => RowRecord::CheckedLoad { load, column_digest, reset_count },
        })
    }
}

/// Comparison with the registry.
impl RowStore {
    /// Adopts the log's `reset_count`, and returns `true`. Returns `false` and sets [`Self::loss`]
    /// if the file predates a reset and holds more than the `logged_row_count` rows that were
    /// published since, because the reset may have taken the others back.
    ///
    /// The stored count falls only in a later epoch. Until then, the steward can restore the reset.
    pub fn reconcile_resets(
        &mut self,
        reset_count: u32,
        epoch_number: u32,
        logged_row_count: Option<u64>,
    ) -> Result<bool, FileError> {
        let stored_count = self.index.reset_count;
        if stored_count.unwrap_or(0) < reset_count
            && let Some(logged_row_count) = logged_row_count
            // Without a stored count, an unconfirmed load is taken to follow the last reset.
            && self.index.select_loads(logged_row_count..u64::MAX).iter().any(|entry| {
                stored_count.is_some() || !self.index.unconfirmed.contains(&entry.rows.start)
            })
        {
            self.abort_load();
            (self.logged, self.loss) = (None, Some(RowLoss::Diverged { logged_row_count }));
            return Ok(false);
        }
        if self.logged_reset_count.or(stored_count).unwrap_or(0) != reset_count {
            self.require_schema_version(SchemaVersion { reset_count, attribute_count: 0 });
        }
        let stored_count = stored_count.unwrap_or(0);
        let is_later_epoch = self.index.reset_epoch_number < epoch_number;
        if stored_count < reset_count || (stored_count > 0 && is_later_epoch) {
            self.abort_load();
            self.write_durably(&RowRecord::ResetCount { reset_count, epoch_number })?;
        }
        self.index.reset_count.get_or_insert(reset_count);
        self.logged_reset_count = Some(reset_count);
        Ok(true)
    }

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
                if self.index.unverified_replacements.is_empty() {
                    self.close_gaps()?;
                    break None;
                }
                self.verified_prefix = RowLogRange::empty(0);
                self.discard_loads(self.index.unverified_replacements.iter().copied().collect())?;
                continue;
            }
            let Some(&last_row) = self.index.unconfirmed.range(..logged_row_count).next_back()
            else {
                break Some(RowLoss::Diverged { logged_row_count });
            };
            // If no replacement explains the mismatch, the last load is wrong or follows a wrong
            // one. Each load before it may still be the only copy of committed rows.
            self.discard_loads(match self.list_discardable_loads(logged_row_count).is_empty() {
                true => self.index.unconfirmed.range(last_row..).copied().collect(),
                false => self.list_discardable_loads(u64::MAX),
            })?;
        };
        Ok(())
    }

    /// Sets [`Self::loss`] unless the rows that [`Self::reconcile`] has accepted start with those of
    /// a root that the log has lost.
    pub fn compare_lost_root(&mut self, row_count: u64, root: Hash) -> Result<(), FileError> {
        if self.loss.is_none() && self.read_row_log(0..row_count)?.root() != root {
            self.abort_load();
            (self.logged, self.loss) =
                (None, Some(RowLoss::Diverged { logged_row_count: row_count }));
        }
        Ok(())
    }

    /// Records that the file of the stored load `id` has been read again. The load is then no
    /// longer the only copy of its rows, so a mismatch discards it like any replacement.
    pub fn mark_replacement(&mut self, id: LoadId) -> Result<(), FileError> {
        if self.loss.is_some()
            && let Some(StoredLoad { rows, .. }) = self.find_load(id)
            && self.index.possibly_confirmed.contains(&rows.start)
        {
            self.abort_load();
            let (load, reset_count) = (self.read_load(rows.start)?, self.index.reset_count);
            let column_digest = load.hash_columns(&RecordReader::open(&self.path)?)?;
            self.write_durably(&RowRecord::CompleteReplacementLoad {
                load,
                column_digest,
                reset_count,
            })?;
        }
        Ok(())
    }

    /// Discards the unconfirmed load at `first_row`, and the replacements between it and the first
    /// missing row.
    pub fn discard_replacements(&mut self, first_row: u64) -> Result<DiscardedLoads, StoreError> {
        let Some(RowLoss::Missing { missing_rows, .. }) = &self.loss else {
            return Err(StoreError::InvalidInput("no committed rows are missing".into()));
        };
        if !self.index.unconfirmed.contains(&first_row) {
            let reason = format!("no uncommitted load has the first_row {first_row}");
            return Err(StoreError::InvalidInput(reason));
        }
        let mut first_rows = self.list_discardable_loads(missing_rows.start);
        first_rows.retain(|&row| row > first_row);
        first_rows.insert(0, first_row);
        let loads = first_rows.iter().map(|row| self.describe_entry(&self.index.loads[row], 0));
        let loads = loads.collect::<Result<_, _>>()?;
        let previous_file_length = self.discard_loads(first_rows)?;
        self.reconcile_again()?;
        Ok(DiscardedLoads { loads, previous_file_length })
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

    /// Returns the first rows before `end_row` of the unconfirmed loads that are replacements, or
    /// were written since the file was read.
    fn list_discardable_loads(&self, end_row: u64) -> Vec<u64> {
        let first_rows = self.index.unconfirmed.range(..end_row).copied();
        first_rows.filter(|row| !self.index.possibly_confirmed.contains(row)).collect()
    }

    /// Returns the length of the prefix of the file that still has the loads.
    fn discard_loads(&mut self, first_rows: Vec<u64>) -> Result<u64, FileError> {
        self.abort_load();
        let previous_file_length = self.index.file_length;
        for &first_row in &first_rows {
            let LoadRecord { name, row_log, .. } = self.read_load(first_row)?;
            let (path, rows) = (self.path.display(), row_log.rows());
            tracing::error!(
                %path, name, ?rows, previous_file_length,
                "discarding a load that no logged root is known to have"
            );
        }
        self.write_durably(&RowRecord::Discard { first_rows })?;
        Ok(previous_file_length)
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
            let digest = load.hash_columns(&RecordReader::open(&self.path)?)?;
            let moved = LoadRecord { row_log, moved_from: Some(first_row), ..load };
            self.write_load(moved, digest, false)?;
        }
        Ok(())
    }

    fn read_load(&self, first_row: u64) -> Result<LoadRecord, FileError> {
        LoadRecord::read(&RecordReader::open(&self.path)?, self.index.loads[&first_row].extent)
    }
}
