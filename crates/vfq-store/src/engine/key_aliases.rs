//! Chooses between the two hashes of a key such as `701.00`.
//!
//! A new key is stored as `701`. Releases of format 4 stored it as written, and such a key stays valid.

use rayon::prelude::*;
use vfq_files::FileError;

use super::bitmap::{Bitmap, PrefixFilter};
use super::history::list_key_states;
use super::input::Input;
use super::source_state::SourceState;
use super::spill::{Spill, iterate_partitions};
use crate::declaration::{LoadMode, NO_VERSION};
use crate::format::key_entry::{KeyEntry, get_prefix};

/// Returns the normalized `entries`, but with the written key for the records of
/// [`select_written_records`], and with `has_legacy_rules` for every record.
pub fn select_key_forms(
    source: &SourceState,
    input: &Input,
    entries: Spill<KeyEntry>,
    has_legacy_rules: bool,
) -> Result<Spill<KeyEntry>, FileError> {
    let written = &input.written_entries;
    if written.count_values() == 0 {
        return Ok(entries);
    }
    let mut records = Bitmap::new(input.record_count);
    visit_partitions(written, |entries| {
        entries.iter().for_each(|entry| records.insert(get_record_index(entry)));
        Ok(())
    })?;
    if !has_legacy_rules {
        records = select_written_records(source, input, &entries, &records)?;
    }
    if records.count_members() == 0 {
        return Ok(entries);
    }
    let selected = Spill::new(&input.directory);
    for (entries, is_written) in [(written, true), (&entries, false)] {
        visit_partitions(entries, |mut entries| {
            entries.retain(|entry| records.contains(get_record_index(entry)) == is_written);
            selected.add_values(&entries)
        })?;
    }
    Ok(selected)
}

/// Returns the `aliased_records` whose written key has a live row, and those that its tombstone can
/// reject while the key in the `normalized` entries has no live row.
fn select_written_records(
    source: &SourceState,
    input: &Input,
    normalized: &Spill<KeyEntry>,
    aliased_records: &Bitmap,
) -> Result<Bitmap, FileError> {
    let history = source.history;
    let has_live_row = |state: &[KeyEntry]| {
        let mut rows = state.iter().filter_map(|entry| entry.row);
        rows.any(|(_, row)| history.live_rows.contains(history.find_last_copy(row)))
    };
    let is_append = input.declaration.get_mode() == LoadMode::Append;
    let (selected, rejected) = (aliased_records.create_empty(), aliased_records.create_empty());
    visit_stored_keys(source, input, &input.written_entries, aliased_records, |records, state| {
        let (version, indexes) = (state[0].version, records.iter().map(get_record_index));
        if has_live_row(state) {
            indexes.for_each(|index| selected.insert(index));
        } else if is_append
            || version != NO_VERSION && records.iter().all(|record| record.version <= version)
        {
            indexes.for_each(|index| rejected.insert(index));
        }
    })?;
    selected.insert_all(&rejected);
    let redirected = aliased_records.create_empty();
    visit_stored_keys(source, input, normalized, &rejected, |records, state| {
        if has_live_row(state) {
            records.iter().for_each(|record| redirected.insert(get_record_index(record)));
        }
    })?;
    Ok(selected.subtract(&redirected))
}

/// For each key of `records` that `source` has, passes their `entries` and the key's state to `visit`.
fn visit_stored_keys(
    source: &SourceState,
    input: &Input,
    entries: &Spill<KeyEntry>,
    records: &Bitmap,
    visit: impl Fn(&[KeyEntry], &[KeyEntry]) + Sync,
) -> Result<(), FileError> {
    let record_count = records.count_members();
    if record_count == 0 {
        return Ok(());
    }
    let is_selected = |entry: &KeyEntry| records.contains(get_record_index(entry));
    let filter = PrefixFilter::new(record_count);
    visit_partitions(entries, |entries| {
        entries.into_iter().filter(is_selected).for_each(|it| filter.insert(get_prefix(it.key)));
        Ok(())
    })?;
    let loads = &source.key_chain.loads;
    let stored = source.history.spill_key_entries(loads, Some(&filter), &input.directory)?;
    iterate_partitions(entries.count_values()).try_for_each(|partition| {
        let (mut entries, stored) =
            (entries.read_partition(partition)?, stored.read_sorted(partition)?);
        entries.retain(is_selected);
        entries.sort_unstable_by_key(|entry| entry.key);
        let mut states = list_key_states(&stored).peekable();
        for entries in entries.chunk_by(|left, right| left.key == right.key) {
            while states.next_if(|state| state[0].key < entries[0].key).is_some() {}
            if let Some(state) = states.next_if(|state| state[0].key == entries[0].key) {
                visit(entries, state);
            }
        }
        Ok(())
    })
}

fn visit_partitions(
    entries: &Spill<KeyEntry>,
    visit: impl Fn(Vec<KeyEntry>) -> Result<(), FileError> + Sync,
) -> Result<(), FileError> {
    iterate_partitions(entries.count_values())
        .try_for_each(|partition| visit(entries.read_partition(partition)?))
}

fn get_record_index(entry: &KeyEntry) -> u32 {
    entry.row.map_or(entry.tag, |(_, index)| index)
}
