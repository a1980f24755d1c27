//! The writer of the `rows` file.
//!
//! A load always starts at the end of the chain of intact loads. After damage or a restored backup
//! that is the start of a gap, so reloading is the same operation as loading, and the logged root
//! decides whether the right rows came back.

mod attributes;
mod parts;
mod reconciliation;
mod renumbering;
pub mod rewrite;
mod spellings;
mod staging;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use vfq_core::encoding::encode;
use vfq_files::FileError;
use vfq_files::disk::Disk;
use vfq_files::record_log::RecordWriter;
use vfq_rows::{RowBatch, RowSource};

pub use self::attributes::{SchemaVersion, UnloggedAttribute};
use self::reconciliation::Reconciliation;
pub use self::reconciliation::{LoggedResets, VoidedRoot};
use crate::error::{RowLoss, StoreError};
use crate::format::{LoadHeader, LoadKind, LoadRecord, ROWS_FILE_NAME, RowRecord, Source};
use crate::load::LoadId;
use crate::load_index::LoadIndex;
use crate::outcome::LoadSummary;
use crate::position::Position;
use crate::row_log::{RowHasher, RowLogRange};
use crate::stored_rows::{RowFile, StoredRows};

/// The rows of one owner.
pub struct RowStore {
    disk: Arc<dyn Disk>,
    file: Arc<RowFile>,
    history: Option<Arc<dyn RowSource>>,
    hasher: RowHasher,
    /// `None` while a failed rewrite has left it unknown which file has the name.
    writer: Option<RecordWriter>,
    index: LoadIndex,
    /// The load in progress. A failed write or a change of row indexes abandons it.
    staged: Option<LoadRecord>,
    /// New rows need a logged root with at least this version.
    min_schema_version: SchemaVersion,
    log: Reconciliation,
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
        rewrite::remove_unfinished_file(&*disk, &path)?;
        let mut store = Self {
            writer: Some(RecordWriter::open(disk.clone(), path.clone(), index.file_length)?),
            disk,
            file: RowFile::new(path),
            history,
            hasher,
            index,
            staged: None,
            min_schema_version: SchemaVersion::default(),
            log: Reconciliation::default(),
        };
        store.record_history()?;
        store.import_attributes(directory)?;
        Ok(store)
    }

    /// Verifies every checksum again, and drops the damaged loads from memory.
    pub fn rescan(&mut self) -> Result<(), FileError> {
        self.read_file()?;
        self.reconcile_again()
    }

    fn read_file(&mut self) -> Result<(), FileError> {
        self.abort_load();
        let path = self.file.path.clone();
        let index = LoadIndex::read(&path)?;
        let writer = RecordWriter::open(self.disk.clone(), path.clone(), index.file_length)?;
        if self.writer.replace(writer).is_none() {
            self.file = RowFile::new(path);
        }
        (self.index, self.log.verified_prefix) = (index, None);
        self.record_history()
    }

    /// Returns the position before the first missing load.
    pub fn get_position(&self) -> Position {
        self.index.loads.get_position()
    }

    /// Returns the number of appended rows before the first missing load.
    pub fn row_count(&self) -> u64 {
        self.get_position().appended_count
    }

    /// Returns the position before the first load that no checkpoint is known to include.
    pub fn get_confirmed_position(&self) -> Position {
        let position = self.get_position();
        let change_index = self.index.unconfirmed.range(..position.count_changes()).next();
        change_index.map_or(position, |&index| self.index.loads.get_load(index).start)
    }

    /// Returns the result of the last comparison with the log.
    pub fn loss(&self) -> Option<&RowLoss> {
        self.log.loss.as_ref()
    }

    /// Returns a reader that later loads and erasures do not affect.
    pub fn create_snapshot(&self) -> StoredRows {
        let (file, history) = (self.file.clone(), self.history.clone());
        StoredRows { file, history, loads: self.index.loads.clone() }
    }

    /// See [`StoredRows::get_erased_count`].
    pub fn get_erased_count(&self) -> u64 {
        self.create_snapshot().get_erased_count()
    }

    /// Returns the hashes of `rows`. Only a load that is partly inside `rows` is hashed again.
    pub fn read_row_log(&self, rows: Range<u64>) -> Result<RowLogRange, FileError> {
        let prefix = (self.log.verified_prefix.as_ref())
            .filter(|prefix| rows.start == 0 && prefix.rows().end <= rows.end);
        let mut row_log = prefix.cloned().unwrap_or(RowLogRange::empty(rows.start));
        if row_log.rows() == rows {
            return Ok(row_log);
        }
        let (reader, snapshot) = (self.file.open()?, self.create_snapshot());
        while row_log.rows() != rows {
            let load = snapshot.find_load(row_log.rows().end)?;
            let selected = row_log.rows().end..load.end.appended_count.min(rows.end);
            row_log.append(&if selected == load.get_rows() {
                LoadRecord::read(&reader, load.extent)?.row_log
            } else {
                snapshot.hash_rows(&self.hasher, selected)?
            });
        }
        Ok(row_log)
    }

    /// Returns the end of the latest load with `id`.
    pub fn find_load_end(&self, id: LoadId) -> Option<Position> {
        self.index.loads.iter().rfind(|load| load.header.id == id).map(|load| load.end)
    }

    /// Describes up to `max_count` loads before the first missing one, from `first_index` on.
    pub fn list_loads(&self, first_index: usize, max_count: usize) -> Vec<LoadSummary> {
        self.index.loads.describe_loads().skip(first_index).take(max_count).collect()
    }

    /// Describes the latest load of each source that is not undone.
    pub fn list_last_loads(&self) -> Vec<LoadSummary> {
        let loads = self.index.loads.get_chain().iter().zip(self.index.loads.list_undos());
        let mut last_loads = std::collections::BTreeMap::new();
        for (index, (load, undo)) in loads.enumerate() {
            if let Some(source) = load.header.source.get_name()
                && undo.is_none()
                && load.has_input()
            {
                last_loads.insert(source, (index, load));
            }
        }
        last_loads.into_values().map(|(index, load)| load.describe(index, false)).collect()
    }

    /// Returns a value that changes with every record that is written or dropped.
    pub fn get_revision(&self) -> (u64, usize) {
        (self.index.file_length, self.index.loads.len())
    }

    /// Returns whether an earlier release has loaded a file into `source`.
    pub fn has_legacy_loads(&self, source: &str) -> bool {
        self.index.loads.iter().map(|load| &load.header).any(|header| {
            matches!(header.kind, LoadKind::Legacy { .. })
                && header.source.get_name() == Some(source)
        })
    }

    pub(crate) fn get_hasher(&self) -> RowHasher {
        self.hasher
    }

    /// Stores the hashes of the history, so that later starts need not compute them.
    fn record_history(&mut self) -> Result<(), FileError> {
        let history = self.history.clone().filter(|history| history.row_count() > 0);
        let Some(history) = history.filter(|_| self.row_count() == 0) else { return Ok(()) };
        let header = LoadHeader::new(
            LoadId::generate(),
            "history".into(),
            Source::Detached,
            LoadKind::Direct,
        );
        let mut load = LoadRecord::new(header, Position::default());
        let mut hash_batch = |batch: &RowBatch| load.row_log.append_batch(&self.hasher, batch);
        let result = history.scan_rows(0..history.row_count(), None, &mut hash_batch);
        result.map_err(FileError::with_path(&self.file.path))?;
        self.write_load(load)
    }

    fn write_load(&mut self, mut load: LoadRecord) -> Result<(), FileError> {
        load.reset_count = self.index.reset_count;
        load.secret_fingerprint = Some(self.hasher.fingerprint());
        self.write_durably(&RowRecord::Load(load.into()))
    }

    fn write_durably(&mut self, record: &RowRecord) -> Result<(), FileError> {
        let writer = self.get_writer()?;
        let result = writer.append(&encode(record));
        let result = result.and_then(|extent| writer.sync().map(|()| extent));
        let extent = result.inspect_err(|_| self.staged = None)?;
        self.index.apply_record(record, extent);
        Ok(())
    }

    fn get_writer(&mut self) -> Result<&mut RecordWriter, FileError> {
        let path = &self.file.path;
        self.writer.as_mut().ok_or_else(|| FileError::invalid(path, "a rewrite has failed"))
    }
}
