//! Closes the gaps that no logged root covers, as after a reset.
//!
//! The rows of a lost load are gone, but its retractions stay if its record is intact. The later
//! loads of its source no longer match their `base_digest`, so their keys stop counting.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use vfq_files::FileError;

use super::RowStore;
use crate::format::block::EncodedBlock;
use crate::format::key_entry::encode_key_blocks;
use crate::format::{
    KeyStorage, LOST_ROW, LoadHeader, LoadKind, LoadRecord, LoadReference, Source,
};
use crate::load::LoadId;
use crate::load_list::LoadEntry;
use crate::position::Position;

/// For each load with intact rows, its old row indexes and the new index of the first.
#[derive(Default)]
struct RowMap(Vec<(Range<u64>, u64)>);

impl RowMap {
    /// Returns the number of kept rows before `row`, and whether `row` is kept.
    fn locate_row(&self, row: u64) -> (u64, bool) {
        let index = self.0.partition_point(|(rows, _)| rows.start <= row);
        self.0[..index].last().map_or((0, false), |(rows, first_row)| {
            (first_row + row.min(rows.end) - rows.start, row < rows.end)
        })
    }

    fn map_row(&self, row: u32) -> u32 {
        let (new_row, is_kept) = self.locate_row(row.into());
        if is_kept { new_row as u32 } else { LOST_ROW }
    }
}

impl RowStore {
    pub(super) fn has_gaps(&self) -> bool {
        self.index.loads.get_chain().len() < self.index.loads.len()
            || !self.list_damaged_retractions().is_empty()
    }

    /// Returns the damaged loads whose retractions were logged.
    fn list_damaged_retractions(&self) -> Vec<&LoadEntry> {
        let loads = self.index.list_damaged_loads().filter(|load| !load.retracted_rows.is_empty());
        loads.filter(|load| load.end.retracted_count <= self.count_logged_retractions()).collect()
    }

    pub(super) fn close_gaps(&mut self) -> Result<(), FileError> {
        let (mut file, reader) = (self.begin_rewrite()?, self.file.open()?);
        let intact_loads = self.index.loads.iter().zip(self.index.loads.list_references());
        let mut loads =
            Vec::from_iter(intact_loads.map(|(load, reference)| (&**load, Some(reference))));
        loads.extend(self.list_damaged_retractions().into_iter().map(|load| (load, None)));
        loads.sort_by_key(|(load, _)| (load.get_change_index(), !load.is_empty()));

        let (mut position, mut row_map) = (Position::default(), RowMap::default());
        let (mut references, mut repetitions) = (HashMap::new(), HashMap::new());
        let (mut retracted_rows, mut erased_rows) = (BTreeSet::new(), Vec::new());
        for (index, (entry, reference)) in loads.into_iter().enumerate() {
            let mut load = LoadRecord::new(entry.header.clone(), position);
            let (header, first_row) = (&mut load.header, position.appended_count);
            let repetition: &mut u32 = repetitions.entry((header.id, first_row)).or_default();
            let new_reference = LoadReference { id: header.id, first_row, repetition: *repetition };
            references.extend(reference.map(|reference| (reference, new_reference)));
            *repetition += 1;
            let follows_gap = index >= self.index.loads.get_chain().len();
            header.has_identity &= reference.is_some() && (!follows_gap || entry.is_independent());
            match &mut header.kind {
                LoadKind::Undo { loads, restored_rows } => {
                    *loads =
                        loads.iter().filter_map(|undone| references.get(undone).copied()).collect();
                    restored_rows.retain(|_| reference.is_some());
                    restored_rows.iter_mut().for_each(|row| *row = row_map.map_row(*row));
                }
                kind if reference.is_none() => {
                    (*kind, header.key_storage) = (LoadKind::Direct, KeyStorage::Lost);
                }
                _ => {}
            }
            let rows = entry.retracted_rows.iter().map(|&row| row_map.map_row(row));
            load.retracted_rows =
                rows.filter(|&row| row != LOST_ROW && retracted_rows.insert(row)).collect();
            if reference.is_some() {
                if !entry.get_rows().is_empty() {
                    row_map.0.push((entry.get_rows(), first_row));
                }
                let stored = LoadRecord::read(&reader, entry.extent)?;
                if stored.blocks.is_empty() && !entry.get_rows().is_empty() {
                    // The history is the first load, so it never moves.
                    load.row_log = stored.row_log;
                }
                for block in &stored.blocks {
                    let (batch, first_row) =
                        (block.read_rows(&reader, None)?, load.row_log.rows().end);
                    let leaves = block.read_erased_leaves(&reader)?;
                    erased_rows.extend(leaves.keys().map(|offset| first_row as u32 + offset));
                    let block =
                        EncodedBlock::with_erased_leaves(&self.hasher, first_row, &batch, &leaves);
                    file.write_block(&mut load, &block)?;
                    load.row_log.append(&block.row_log);
                }
                for block in
                    stored.key_blocks.iter().filter(|_| entry.header.key_storage == KeyStorage::Own)
                {
                    let entries = block.read_entries(&reader, |_| true)?.into_iter();
                    let entries = Vec::from_iter(
                        entries.map(|entry| entry.map_index(|row| row_map.map_row(row))),
                    );
                    for block in encode_key_blocks(&entries) {
                        file.write_key_block(&mut load, &block)?;
                    }
                }
            }
            position = load.get_positions().end;
            file.write_load(load)?;
        }

        // An erased row has no values, so it must not return if its retraction is lost.
        erased_rows.retain(|row| !retracted_rows.contains(row));
        if !erased_rows.is_empty() {
            let header = LoadHeader::new(
                LoadId::generate(),
                "erased rows".into(),
                Source::Detached,
                LoadKind::Direct,
            );
            let header = LoadHeader { is_erased: true, clock_ms: Some(0), ..header };
            file.write_load(LoadRecord {
                retracted_rows: erased_rows,
                ..LoadRecord::new(header, position)
            })?;
        }
        let confirmed_change_count = self.get_confirmed_position().count_changes();
        self.install_file(file, confirmed_change_count, |row| row_map.locate_row(row).0)
    }
}
