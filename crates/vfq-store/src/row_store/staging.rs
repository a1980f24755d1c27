//! The load in progress. The caller runs one at a time, and holds the store only for each write.

use vfq_files::FileError;
use vfq_files::record_log::{Extent, RecordWriter};

use super::RowStore;
use crate::error::{RowLoss, StoreError};
use crate::format::block::{Block, EncodedBlock};
use crate::format::key_entry::{EncodedKeyBlock, KeyBlock};
use crate::format::{LoadHeader, LoadKind, LoadRecord, LoadRole, RowRecord, Source, hash_column};
use crate::load::LoadId;
use crate::outcome::LoadSummary;
use crate::position::Position;

impl RowStore {
    /// Starts a load at the current position. A replacement that `omits_attributes` is discarded
    /// instead of published, unless a logged root has all its rows.
    pub fn begin_load(&mut self, omits_attributes: bool) -> Result<(), StoreError> {
        if let Some(loss) = self.loss().filter(|_| !self.log.is_recovering) {
            return Err(StoreError::RowsLost(RowLoss::clone(loss)));
        }
        self.abort_load();
        let header =
            LoadHeader::new(LoadId::generate(), String::new(), Source::Detached, LoadKind::Direct);
        let role = match self.log.is_recovering {
            _ if omits_attributes => LoadRole::UnverifiedReplacement,
            true => LoadRole::Replacement,
            false => LoadRole::Original,
        };
        self.staged = Some(LoadRecord { role, ..LoadRecord::new(header, self.get_position()) });
        Ok(())
    }

    /// Lets the load in progress be published only if a logged root has all its rows.
    pub(crate) fn require_verification(&mut self) {
        self.staged.iter_mut().for_each(|load| load.role = LoadRole::UnverifiedReplacement);
    }

    /// Removes what the load in progress has written.
    pub fn abort_load(&mut self) {
        self.staged = None;
        let staged_offset = self.index.staged_offset.take();
        let Some(writer) = &mut self.writer else { return };
        let Some(offset) = staged_offset.filter(|&offset| offset < self.index.file_length) else {
            return writer.roll_back();
        };
        // The confirmation of an earlier load has made columns durable, so it is moved before them.
        writer.roll_back_to(offset);
        self.index.file_length = offset;
        let change_count = self.index.confirmed_change_count;
        if let Err(error) = self.write_durably(&RowRecord::Confirm { change_count }) {
            tracing::warn!(%error, change_count, "confirmation deferred to the next start or load");
        }
    }

    /// Fails unless the load in progress can end at `end` without overlapping a later one.
    pub(crate) fn check_load_end(&mut self, end: Position) -> Result<(), StoreError> {
        let start = self.staged.as_ref().ok_or(StoreError::LoadInterrupted)?.get_positions().start;
        let gap_end = self.index.loads.find_load_after_gap().map(|load| load.start);
        let Some(gap_end) = gap_end.filter(|gap_end| !gap_end.covers(end)) else { return Ok(()) };
        // An earlier replacement may be the wrong one, so the recovery must start again.
        self.discard_loads(self.list_discardable_loads(start.count_changes()))?;
        self.reconcile_again()?;
        Err(StoreError::ReloadTooLong {
            missing_rows: start.appended_count..gap_end.appended_count,
        })
    }

    /// Adds `block` to the load in progress. An error abandons the load.
    pub(crate) fn write_block(&mut self, block: &EncodedBlock) -> Result<(), StoreError> {
        self.write_columns(|load, writer| {
            load.row_log.append(&block.row_log);
            load.write_block(writer, block)
        })
    }

    /// Like [`Self::write_block`], for key entries.
    pub(crate) fn write_key_block(&mut self, block: &EncodedKeyBlock) -> Result<(), StoreError> {
        self.write_columns(|load, writer| load.write_key_block(writer, block))
    }

    fn write_columns(
        &mut self,
        write: impl FnOnce(&mut LoadRecord, &mut RecordWriter) -> Result<(), FileError>,
    ) -> Result<(), StoreError> {
        let mut load = self.staged.take().ok_or(StoreError::LoadInterrupted)?;
        self.index.staged_offset.get_or_insert(self.index.file_length);
        write(&mut load, self.get_writer()?)?;
        self.staged = Some(load);
        Ok(())
    }

    /// Makes the load in progress durable.
    pub(crate) fn commit_load(
        &mut self,
        header: LoadHeader,
        retracted_rows: Vec<u32>,
    ) -> Result<LoadSummary, StoreError> {
        let load = self.staged.take().ok_or(StoreError::LoadInterrupted)?;
        let index = self.index.loads.get_chain().len();
        if let Err(error) = self.write_load(LoadRecord { header, retracted_rows, ..load }) {
            return Err(
                match self.writer.as_ref().is_some_and(RecordWriter::is_rollback_pending) {
                    true => StoreError::LoadOutcomeUnknown(error.to_string()),
                    false => error.into(),
                },
            );
        }
        let summary = self.index.loads[index].describe(index, false);
        if self.log.is_recovering {
            let result = self.reconcile_again();
            result.map_err(|error| StoreError::LoadOutcomeUnknown(error.to_string()))?;
        }
        Ok(summary)
    }
}

impl LoadRecord {
    /// Leaves `row_log` to the caller.
    pub(super) fn write_block(
        &mut self,
        writer: &mut RecordWriter,
        block: &EncodedBlock,
    ) -> Result<(), FileError> {
        let digest = self.column_digest.get_or_insert(0);
        let mut columns = Vec::with_capacity(block.columns.len());
        for (attribute, payload) in &block.columns {
            columns.push((*attribute, write_column(writer, payload, digest)?));
        }
        let erased_leaves = block.erased_leaves.as_ref();
        let erased_leaves =
            erased_leaves.map(|payload| write_column(writer, payload, digest)).transpose()?;
        let rows = block.row_log.rows();
        self.blocks.push(Block {
            row_count: (rows.end - rows.start) as u32,
            columns,
            erased_leaves,
        });
        Ok(())
    }

    pub(super) fn write_key_block(
        &mut self,
        writer: &mut RecordWriter,
        block: &EncodedKeyBlock,
    ) -> Result<(), FileError> {
        let extent = write_column(writer, &block.payload, &mut self.key_block_digest)?;
        self.key_blocks.push(KeyBlock { prefixes: block.prefixes, extent });
        Ok(())
    }
}

pub(super) fn write_column(
    writer: &mut RecordWriter,
    payload: &[u8],
    digest: &mut u64,
) -> Result<Extent, FileError> {
    writer.append(payload).inspect(|&extent| *digest ^= hash_column(extent, payload))
}
