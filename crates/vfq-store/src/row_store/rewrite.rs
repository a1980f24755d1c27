//! Replaces the `rows` file atomically with a changed copy.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use vfq_core::encoding::encode;
use vfq_files::FileError;
use vfq_files::disk::Disk;
use vfq_files::record_log::{RecordReader, RecordWriter};

use super::RowStore;
use super::staging::write_column;
use crate::error::StoreError;
use crate::format::block::{Block, EncodedBlock};
use crate::format::key_entry::{EncodedKeyBlock, KeyBlock};
use crate::format::{LoadRecord, RowRecord};
use crate::load_index::LoadIndex;
use crate::stored_rows::RowFile;

/// The copy. Dropping it removes its file.
pub struct RewrittenFile {
    path: TemporaryPath,
    writer: RecordWriter,
    index: LoadIndex,
    /// The fields that each load record repeats.
    secret_fingerprint: u64,
    pub(super) reset_count: Option<u32>,
    /// See [`RowRecord::LegacyRulesEnd`].
    pub(super) legacy_change_count: u64,
}

struct TemporaryPath {
    disk: Arc<dyn Disk>,
    rows_path: PathBuf,
}

impl RewrittenFile {
    /// The caller sets the `row_log` of `load`.
    pub fn write_block(
        &mut self,
        load: &mut LoadRecord,
        block: &EncodedBlock,
    ) -> Result<(), FileError> {
        load.write_block(&mut self.writer, block)
    }

    pub fn write_key_block(
        &mut self,
        load: &mut LoadRecord,
        block: &EncodedKeyBlock,
    ) -> Result<(), FileError> {
        load.write_key_block(&mut self.writer, block)
    }

    /// Copies the records of `block`. The caller sets the `row_log` of `load`.
    pub fn copy_block(
        &mut self,
        load: &mut LoadRecord,
        reader: &RecordReader,
        mut block: Block,
    ) -> Result<(), FileError> {
        let digest = load.column_digest.get_or_insert(0);
        for extent in
            block.columns.iter_mut().map(|(_, extent)| extent).chain(&mut block.erased_leaves)
        {
            let payload = reader.read_record(*extent, |payload| Some(payload.to_vec()))?;
            *extent = write_column(&mut self.writer, &payload, digest)?;
        }
        load.blocks.push(block);
        Ok(())
    }

    pub fn copy_key_block(
        &mut self,
        load: &mut LoadRecord,
        reader: &RecordReader,
        block: &KeyBlock,
    ) -> Result<(), FileError> {
        let payload = reader.read_record(block.extent, |payload| Some(payload.to_vec()))?;
        self.write_key_block(load, &EncodedKeyBlock { prefixes: block.prefixes, payload })
    }

    pub fn write_load(&mut self, mut load: LoadRecord) -> Result<(), FileError> {
        load.secret_fingerprint = Some(self.secret_fingerprint);
        load.reset_count = self.reset_count;
        self.write_record(&RowRecord::Load(load.into()))
    }

    pub(super) fn write_record(&mut self, record: &RowRecord) -> Result<(), FileError> {
        let extent = self.writer.append(&encode(record))?;
        self.index.apply_record(record, extent);
        Ok(())
    }

    /// Makes the copy durable, so that [`RowStore::install_file`] holds the store only briefly.
    pub fn sync(&mut self) -> Result<(), FileError> {
        self.writer.sync()
    }
}

impl RowStore {
    pub(crate) fn begin_rewrite(&mut self) -> Result<RewrittenFile, FileError> {
        self.abort_load();
        remove_unfinished_file(&*self.disk, &self.file.path)?;
        let writer = RecordWriter::open(self.disk.clone(), get_temporary_path(&self.file.path), 0)?;
        let mut file = RewrittenFile {
            path: TemporaryPath { disk: self.disk.clone(), rows_path: self.file.path.clone() },
            writer,
            index: LoadIndex::default(),
            secret_fingerprint: self.hasher.fingerprint(),
            reset_count: self.index.reset_count,
            legacy_change_count: self.index.legacy_change_count,
        };
        self.copy_spellings(&mut file)?;
        self.copy_part_ids(&mut file)?;
        Ok(file)
    }

    /// Makes `file`, which has erased rows, the `rows` file. Fails if a reset or a lost root has
    /// meanwhile made the logged root commit to their values again.
    pub(crate) fn install_file(&mut self, file: RewrittenFile) -> Result<(), StoreError> {
        let mut loads = file.index.loads.iter().zip(self.index.loads.iter());
        let erased = loads.rfind(|(new, old)| new.header.is_erased && !old.header.is_erased);
        let erased_count = erased.map_or(0, |(load, _)| load.end.retracted_count);
        if file.reset_count != self.index.reset_count
            || self.log.resets.is_some_and(|resets| resets.purged_count < erased_count)
        {
            return Err(StoreError::LoadInterrupted);
        }
        let confirmed_change_count = self.get_confirmed_position().count_changes();
        Ok(self.replace_file(file, confirmed_change_count, |row| row)?)
    }

    /// Completes `file` with the state that is not in its loads, and makes it the `rows` file.
    /// `map_row` gives the new index of the first row that could have a value in an attribute.
    pub(super) fn replace_file(
        &mut self,
        mut file: RewrittenFile,
        confirmed_change_count: u64,
        map_row: impl Fn(u64) -> u64,
    ) -> Result<(), FileError> {
        self.abort_load();
        let mut attributes = self.index.attributes.clone();
        (attributes.values_mut().flat_map(|held| &mut held.first_row_index))
            .for_each(|row_index| *row_index = map_row(*row_index));
        let attributes = attributes.into_iter().map(|(id, held)| (id, Some(held)));
        file.write_record(&RowRecord::Attributes(attributes.collect()))?;
        if file.legacy_change_count > 0 {
            file.write_record(&RowRecord::LegacyRulesEnd {
                change_count: file.legacy_change_count,
            })?;
        }
        if let Some(reset_count) = file.reset_count {
            let epoch_number = self.index.reset_epoch_number;
            file.write_record(&RowRecord::ResetCount { reset_count, epoch_number })?;
        }
        file.write_record(&RowRecord::Confirm { change_count: confirmed_change_count })?;
        let RewrittenFile { path, mut writer, mut index, .. } = file;
        index.possibly_confirmed = index.unconfirmed.clone();

        // Snapshots keep reading the old inode.
        let reader = self.file.open()?;
        *self.file.retained.write() = Some(reader);
        self.writer = None;
        writer.rename(&path.rows_path)?;
        (self.file, self.writer, self.index) =
            (RowFile::new(path.rows_path.clone()), Some(writer), index);
        Ok(())
    }
}

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        if let Err(error) = remove_unfinished_file(&*self.disk, &self.rows_path) {
            tracing::warn!(%error, "removal deferred to the next start or rewrite");
        }
    }
}

/// Removes the copy of a rewrite that did not finish.
pub(super) fn remove_unfinished_file(disk: &dyn Disk, rows_path: &Path) -> Result<(), FileError> {
    let path = get_temporary_path(rows_path);
    let result = if path.exists() { disk.remove(&path) } else { Ok(()) };
    result.map_err(FileError::with_path(&path))
}

fn get_temporary_path(rows_path: &Path) -> PathBuf {
    rows_path.with_extension("tmp")
}
