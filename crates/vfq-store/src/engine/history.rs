//! What follows from the headers of the stored loads: live rows, sources and valid keys.

use std::path::Path;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_files::FileError;

use super::bitmap::{Bitmap, PrefixFilter};
use super::spill::Spill;
use crate::format::key_entry::KeyEntry;
use crate::format::{KeyStorage, LOST_ROW, LoadKind, LoadRecord, compute_digest};
use crate::load::LoadId;
use crate::load_list::LoadEntry;
use crate::outcome::LoadSummary;
use crate::stored_rows::StoredRows;

/// The loads before the first gap. A *load index* is an index into them.
pub struct History {
    pub stored: StoredRows,
    /// For each load, the index of the undo that has reverted it.
    pub undos: Vec<Option<usize>>,
    pub live_rows: Bitmap,
    /// The copy that an undo has appended for a retracted row.
    copies: FxHashMap<u32, u32>,
}

/// The loads of one source whose keys count.
///
/// Each load records a digest of the loads that it was planned against. If any of them has since
/// been lost or replaced by other rows, its entries could bind one row to two
/// keys. So all keys up to that load are dropped, and their rows count as having none.
pub struct KeyChain {
    /// The load indexes.
    pub loads: Vec<usize>,
    pub digest: u64,
    /// The last load whose keys were dropped.
    pub last_invalid: Option<usize>,
    /// The loads that were planned against others than the stored ones.
    pub mismatched_loads: Vec<usize>,
}

impl History {
    pub fn new(stored: StoredRows) -> Self {
        let row_count = stored.get_position().appended_count;
        let (live_rows, mut copies) = (Bitmap::new(row_count), FxHashMap::default());
        live_rows.insert_range(0..row_count);
        for load in stored.loads.get_chain() {
            load.retracted_rows.iter().for_each(|&row| live_rows.remove(row));
            copies.extend(list_copies(load).filter(|&(original, _)| original != LOST_ROW));
        }
        Self { undos: stored.loads.list_undos(), stored, live_rows, copies }
    }

    pub fn get_load(&self, index: usize) -> &LoadEntry {
        &self.stored.loads[index]
    }

    pub fn describe_load(&self, index: usize) -> LoadSummary {
        self.get_load(index).describe(index, self.undos.get(index).is_some_and(Option::is_some))
    }

    /// Returns the loads that are in effect: neither undone, nor undos or assignments.
    pub fn list_active_loads(&self) -> impl Iterator<Item = (usize, &LoadEntry)> {
        let loads = self.stored.loads.get_chain().iter().map(AsRef::as_ref).enumerate();
        loads.filter(|(index, load): &(usize, &LoadEntry)| {
            self.undos[*index].is_none() && load.has_input()
        })
    }

    /// Returns the index of the last load that has cleared the store.
    pub fn find_last_clear(&self) -> Option<usize> {
        self.stored.loads.get_chain().iter().rposition(|load| load.is_clear())
    }

    /// Returns the earlier loads that lose any of `rows`, with the number that each loses.
    pub fn describe_losses(&self, rows: &Bitmap) -> Vec<(LoadSummary, u64)> {
        let counts =
            self.stored.loads.get_chain().iter().map(|load| rows.count_range(load.get_rows()));
        let counts = counts.enumerate().filter(|&(_, row_count)| row_count > 0);
        counts.map(|(index, row_count)| (self.describe_load(index), row_count)).collect()
    }

    /// Returns the indexes of the active loads of `source`.
    pub fn list_source_loads(&self, source: Option<&str>) -> Vec<usize> {
        let loads =
            self.list_active_loads().filter(|(_, load)| load.header.source.get_name() == source);
        loads.map(|(index, _)| index).collect()
    }

    /// Returns the rows that the selected loads have appended, and their copies, live or not.
    pub fn select_rows(&self, is_selected: impl Fn(usize, &LoadEntry) -> bool) -> Bitmap {
        let rows = Bitmap::new(self.stored.get_position().appended_count);
        for (index, load) in self.stored.loads.get_chain().iter().enumerate() {
            let is_selected = is_selected(index, load);
            if let LoadKind::Undo { .. } = load.header.kind {
                let copies = list_copies(load).filter(|&(original, _)| {
                    rows.contains(original) || original == LOST_ROW && is_selected
                });
                copies.for_each(|(_, copy)| rows.insert(copy));
            } else if is_selected {
                rows.insert_range(load.get_rows());
            }
        }
        rows
    }

    /// Returns the last copy of `row`, or `row` if no undo has restored it.
    pub fn find_last_copy(&self, mut row: u32) -> u32 {
        while !self.live_rows.contains(row)
            && let Some(&copy) = self.copies.get(&row)
        {
            row = copy;
        }
        row
    }

    /// Follows the active loads of one source, or a prefix of them.
    pub fn build_key_chain(&self, source_loads: &[usize]) -> KeyChain {
        let holds_merged_keys = |&index: &usize| self.get_load(index).header.is_erased;
        let last_holder = source_loads.iter().copied().rfind(holds_merged_keys);
        let mut chain = KeyChain {
            loads: Vec::new(),
            digest: 0,
            last_invalid: None,
            mismatched_loads: Vec::new(),
        };
        for &index in source_loads {
            let (load, mut entry_digest) = (self.get_load(index), 0);
            let mut is_valid = match load.header.key_storage {
                KeyStorage::Own => true,
                KeyStorage::Merged => last_holder > Some(index),
                KeyStorage::Lost | KeyStorage::Erased => false,
            };
            if let Some(declared) = load.get_declaration() {
                if !load.is_keyless_append() && declared.base_digest != chain.digest {
                    chain.mismatched_loads.push(index);
                    is_valid = false;
                }
                entry_digest = declared.entry_digest;
            } else if let LoadKind::Legacy { .. } = load.header.kind {
                // The loads before it repeat those of its release, whose rows count as having no key.
                chain.loads.retain(|&other| self.get_load(other).get_declaration().is_none());
            }
            chain.digest =
                extend_chain_digest(chain.digest, load.header.id, entry_digest, is_valid);
            if is_valid {
                chain.loads.push(index);
            } else {
                chain.loads.clear();
                chain.last_invalid = Some(index);
            }
        }
        chain
    }

    /// Passes the entries of `loads` to `visit` in parallel, tagged with their load index. With a
    /// `filter`, it skips the blocks that have none of its keys.
    pub fn visit_key_entries(
        &self,
        loads: &[usize],
        filter: Option<&PrefixFilter>,
        visit: impl Fn(Vec<KeyEntry>) -> Result<(), FileError> + Sync,
    ) -> Result<(), FileError> {
        // An erased load holds the state of all keys. An earlier one has entries only if it was
        // repeated since, and the tombstones that superseded those are gone.
        let holder = loads.iter().rposition(|&index| self.get_load(index).header.is_erased);
        let loads = loads[holder.unwrap_or(0)..].iter().copied();
        let loads = Vec::from_iter(loads.filter(|&index| self.count_key_entries(&[index]) > 0));
        if loads.is_empty() {
            return Ok(());
        }
        let reader = self.stored.file.open()?;
        loads.into_par_iter().try_for_each(|index| {
            let blocks = LoadRecord::read(&reader, self.get_load(index).extent)?.key_blocks;
            let is_needed = |prefixes| filter.is_none_or(|filter| filter.may_overlap(prefixes));
            blocks.par_iter().filter(|block| is_needed(block.prefixes)).try_for_each(|block| {
                let mut entries = block.read_entries(&reader, |prefix| {
                    filter.is_none_or(|filter| filter.may_contain(prefix))
                })?;
                entries.iter_mut().for_each(|entry| entry.tag = index as u32);
                visit(entries)
            })
        })
    }

    /// Partitions the entries that [`Self::visit_key_entries`] yields.
    pub fn spill_key_entries(
        &self,
        loads: &[usize],
        filter: Option<&PrefixFilter>,
        directory: &Path,
    ) -> Result<Spill<KeyEntry>, FileError> {
        let spill = Spill::new(directory);
        self.visit_key_entries(loads, filter, |entries| spill.add_values(&entries))?;
        Ok(spill)
    }

    pub fn count_key_entries(&self, loads: &[usize]) -> u64 {
        let declarations = loads.iter().filter_map(|&index| self.get_load(index).get_declaration());
        declarations.map(|declared| declared.entry_count).sum()
    }
}

/// Returns the digest of a [`KeyChain`] after one more load.
pub fn extend_chain_digest(digest: u64, id: LoadId, entry_digest: u64, is_valid: bool) -> u64 {
    compute_digest(&(digest, id, entry_digest, is_valid))
}

/// Splits sorted entries, tagged with their load index, into the current state of each key.
pub fn list_key_states(entries: &[KeyEntry]) -> impl Iterator<Item = &[KeyEntry]> {
    let keys = entries.chunk_by(|left, right| left.key == right.key);
    keys.filter_map(|entries| entries.chunk_by(|left, right| left.tag == right.tag).next_back())
}

/// Returns the rows that `load` restores, each with the index of its copy.
fn list_copies(load: &LoadEntry) -> impl Iterator<Item = (u32, u32)> {
    let originals = match &load.header.kind {
        LoadKind::Undo { restored_rows, .. } => &restored_rows[..],
        _ => &[],
    };
    originals.iter().copied().zip(load.start.appended_count as u32..)
}
