//! Chooses between the two hashes of a key such as `701.00`.
//!
//! A new key is stored as `701`. Releases of format 4 stored it as written, and such a key stays valid.

use rayon::prelude::*;
use vfq_files::FileError;

use super::bitmap::{Bitmap, PrefixFilter};
use super::input::Input;
use super::source_state::SourceState;
use super::spill::{Spill, iterate_partitions};
use crate::format::key_entry::{KeyEntry, get_prefix};

/// Returns the normalized `entries`, but with the written key for each record whose source has that
/// key, and with `has_legacy_rules` for every record.
pub fn select_key_forms(
    source: &SourceState,
    input: &Input,
    entries: Spill<KeyEntry>,
    has_legacy_rules: bool,
) -> Result<Spill<KeyEntry>, FileError> {
    let (written, written_count) = (&input.written_entries, input.written_entries.count_values());
    if written_count == 0 {
        return Ok(entries);
    }
    let get_index = |entry: &KeyEntry| entry.row.map_or(entry.tag, |(_, index)| index);
    let filter = PrefixFilter::new(written_count);
    iterate_partitions(written_count).try_for_each(|partition| {
        let entries = written.read_partition(partition)?;
        entries.iter().for_each(|entry| filter.insert(get_prefix(entry.key)));
        Ok::<_, FileError>(())
    })?;
    let loads = &source.key_chain.loads;
    let stored = source.history.spill_key_entries(loads, Some(&filter), &input.directory)?;
    let (selected, records) = (Spill::new(&input.directory), Bitmap::new(input.record_count));
    iterate_partitions(written_count).try_for_each(|partition| {
        let (mut entries, stored) =
            (written.read_partition(partition)?, stored.read_sorted(partition)?);
        entries.retain(|entry| {
            has_legacy_rules || stored.binary_search_by_key(&entry.key, |other| other.key).is_ok()
        });
        entries.iter().for_each(|entry| records.insert(get_index(entry)));
        selected.add_values(&entries)
    })?;
    if selected.count_values() == 0 {
        return Ok(entries);
    }
    iterate_partitions(entries.count_values()).try_for_each(|partition| {
        let mut entries = entries.read_partition(partition)?;
        entries.retain(|entry| !records.contains(get_index(entry)));
        selected.add_values(&entries)
    })?;
    Ok(selected)
}
