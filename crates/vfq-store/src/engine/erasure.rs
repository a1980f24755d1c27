//! Erasure: rewrites the `rows` file without the values of retracted rows.
//!
//! An erased row becomes NULL, and its leaf is kept. A load whose retractions are erased can no
//! longer be undone, and so neither can the earlier ones of its source. Their key entries are
//! therefore merged into its own, without superseded entries. Tombstones and opt-outs stay for good.

use std::collections::BTreeMap;
use std::sync::Arc;

use vfq_files::FileError;
use vfq_files::record_log::RecordReader;
use vfq_rows::RowBatch;

use super::StoreHost;
use super::bitmap::Bitmap;
use super::history::{History, list_key_states};
use super::opt_outs::encode_patient_entries;
use super::retained_rows::CommittedRows;
use super::spill::PARTITION_COUNT;
use crate::error::StoreError;
use crate::format::block::{Block, EncodedBlock};
use crate::format::key_entry::{MAX_BLOCK_ENTRIES, encode_key_blocks};
use crate::format::{KeyStorage, LoadKind, LoadRecord};
use crate::load_list::LoadEntry;
use crate::position::Position;
use crate::row_log::RowHasher;
use crate::row_store::rewrite::RewrittenFile;

/// Erases the rows of the confirmed loads whose retractions are all among the first `count`,
/// except those that one of `pins` holds. After a crash, the file has all of them or none.
pub fn erase_unpinned_rows(
    host: &impl StoreHost,
    count: u64,
    pins: &[CommittedRows],
) -> Result<(), StoreError> {
    let (stored, hasher, confirmed, loss) = host.access_store(|store| {
        (
            store.create_snapshot(),
            store.get_hasher(),
            store.get_confirmed_position(),
            store.loss().cloned(),
        )
    });
    if let Some(loss) = loss {
        return Err(StoreError::RowsLost(loss));
    }
    let limit = Position { retracted_count: count.min(confirmed.retracted_count), ..confirmed };
    // The last loads can still be undone if the pins hold all their rows.
    let is_needed = |load: &&Arc<LoadEntry>| {
        limit.covers(load.end)
            && !load.retracted_rows.is_empty()
            && (load.header.is_erased
                || !stored.list_unpinned_rows(load.get_retractions(), pins).is_empty())
    };
    let erased =
        stored.loads.get_chain().iter().rfind(is_needed).map(|load| load.end).unwrap_or_default();
    if erased.retracted_count < stored.get_erased_count()
        || !stored.has_reloaded_erased_rows()
            && !stored.has_erasable_rows(erased.retracted_count, pins)?
    {
        return Ok(());
    }
    if stored.loads.get_chain().len() < stored.loads.len() {
        return Err(StoreError::LoadInterrupted);
    }
    let history = History::new(stored);
    let is_erased = |index: usize| {
        let load = history.get_load(index);
        !load.retracted_rows.is_empty() && erased.covers(load.end)
    };
    let erased_rows = Bitmap::new(history.stored.get_position().appended_count);
    let rows = history.stored.list_unpinned_rows(0..erased.retracted_count, pins);
    rows.into_iter().for_each(|row| erased_rows.insert(row as u32));
    // For each source, the last declared load that can no longer be undone.
    let holders = history.list_active_loads().filter(|&(index, load)| {
        is_erased(index) && load.get_declaration().is_some() && !load.is_patient_deletion()
    });
    let holders =
        BTreeMap::from_iter(holders.map(|(index, load)| (load.header.source.get_name(), index)));

    let mut file = host.access_store(|store| store.begin_rewrite())?;
    let reader = history.stored.file.open()?;
    for (index, entry) in history.stored.loads.iter().enumerate() {
        let stored = LoadRecord::read(&reader, entry.extent)?;
        let mut load = LoadRecord::new(entry.get_stored_header(), entry.start);
        for (block, first_row) in locate_blocks(stored.blocks, entry.start.appended_count) {
            let offsets = erased_rows.list_range(first_row..first_row + u64::from(block.row_count));
            let offsets = Vec::from_iter(offsets.into_iter().map(|row| row - first_row as u32));
            match erase_block(&reader, &hasher, &block, first_row, &offsets)? {
                Some(block) => file.write_block(&mut load, &block)?,
                None => file.copy_block(&mut load, &reader, block)?,
            }
        }
        if !entry.is_empty() {
            load.row_log = stored.row_log;
        }
        load.retracted_rows = stored.retracted_rows;
        load.header.is_erased |= is_erased(index);
        let holder = holders.get(&entry.header.source.get_name()).copied();
        if holder == Some(index) {
            merge_key_entries(&history, index, &mut file, &mut load)?;
        } else if entry.is_patient_deletion()
            && !entry.has_patient_entries()
            && entry.header.key_storage != KeyStorage::Erased
        {
            // Only the rows that are about to be erased tell the patients of this list.
            let keys = history.read_listed_patients(host.get_patient_attribute(), index)?;
            if let LoadKind::Declared(declared) = &mut load.header.kind {
                (declared.entry_count, load.header.key_storage) =
                    (keys.len() as u64, KeyStorage::Own);
            }
            (encode_patient_entries(keys).iter())
                .try_for_each(|block| file.write_key_block(&mut load, block))?;
        } else if entry.header.key_storage == KeyStorage::Own && !stored.key_blocks.is_empty() {
            match history.undos[index] {
                Some(undo)
                    if history.get_load(undo).end.count_changes() <= confirmed.count_changes() =>
                {
                    load.header.key_storage = KeyStorage::Lost;
                }
                None if holder > Some(index) => load.header.key_storage = KeyStorage::Merged,
                _ => (stored.key_blocks.iter())
                    .try_for_each(|block| file.copy_key_block(&mut load, &reader, block))?,
            }
        }
        if let LoadKind::Declared(declared) = &mut load.header.kind
            && load.key_blocks.is_empty()
        {
            declared.entry_count = 0;
        }
        file.write_load(load)?;
    }
    file.sync()?;
    host.access_store(|store| {
        if !Arc::ptr_eq(&store.create_snapshot().loads, &history.stored.loads)
            || store.loss().is_some()
        {
            return Err(StoreError::LoadInterrupted);
        }
        store.install_file(file)
    })
}

fn locate_blocks(blocks: Vec<Block>, first_row: u64) -> impl Iterator<Item = (Block, u64)> {
    blocks.into_iter().scan(first_row, |next_row, block| {
        let first_row = std::mem::replace(next_row, *next_row + u64::from(block.row_count));
        Some((block, first_row))
    })
}

/// Returns the block without the values at `offsets`, unless it has none of them.
fn erase_block(
    reader: &RecordReader,
    hasher: &RowHasher,
    block: &Block,
    first_row: u64,
    offsets: &[u32],
) -> Result<Option<EncodedBlock>, FileError> {
    let mut erased_leaves = block.read_erased_leaves(reader)?;
    if offsets.iter().all(|offset| erased_leaves.contains_key(offset)) {
        return Ok(None);
    }
    let batch = block.read_rows(reader, None)?;
    let leaves = hasher.hash_leaves(first_row, &batch);
    let mut sources = Vec::from_iter(0..block.row_count);
    for &offset in offsets {
        erased_leaves.entry(offset).or_insert(leaves[offset as usize]);
        sources[offset as usize] = block.row_count;
    }
    // The encoding keeps only the texts that a row uses.
    let null_row = RowBatch { row_count: 1, ..RowBatch::default() };
    let batch = RowBatch::concatenate(vec![batch, null_row]).take_rows(&sources);
    Ok(Some(EncodedBlock::with_erased_leaves(hasher, first_row, &batch, &erased_leaves)))
}

/// Writes the state of the source's keys after the load at `index` as the entries of `load`.
fn merge_key_entries(
    history: &History,
    index: usize,
    file: &mut RewrittenFile,
    load: &mut LoadRecord,
) -> Result<(), FileError> {
    let mut loads = history.list_source_loads(load.header.source.get_name());
    loads.retain(|&other| other <= index);
    let directory = history.stored.file.path.parent().expect("the file is in a directory");
    let spill =
        history.spill_key_entries(&history.build_key_chain(&loads).loads, None, directory)?;
    let (mut entries, mut entry_count) = (Vec::new(), 0);
    for partition in 0..PARTITION_COUNT {
        let stored = spill.read_sorted(partition)?;
        entries.extend(list_key_states(&stored).flatten());
        if entries.len() >= MAX_BLOCK_ENTRIES || partition + 1 == PARTITION_COUNT {
            encode_key_blocks(&entries)
                .iter()
                .try_for_each(|block| file.write_key_block(load, block))?;
            entry_count += entries.len() as u64;
            entries.clear();
        }
    }
    if let LoadKind::Declared(declared) = &mut load.header.kind {
        declared.entry_count = entry_count;
    }
    Ok(())
}
