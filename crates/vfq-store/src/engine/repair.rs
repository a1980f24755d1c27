//! The repetition of a missing load, which must restore its keys and identity with its rows.

use super::StoreHost;
use super::bitmap::Bitmap;
use super::history::{History, extend_chain_digest};
use super::input::Input;
use super::legacy_rules::has_legacy_rules;
use super::rules::check_key_columns;
use super::scan::{SelectableRows, index_hashes, join_values};
use super::source_state::SourceState;
use super::spill::Spill;
use super::writing::{LoadWriter, write_added_records};
use crate::declaration::{CommitRequest, LoadMode};
use crate::error::StoreError;
use crate::format::{DeclaredLoad, KeyStorage, LoadHeader, LoadKind, Source};
use crate::load::LoadId;
use crate::load_list::LoadEntry;
use crate::outcome::{LoadOutcome, Plan};
use crate::position::Position;
use crate::refusal::Refusal;
use crate::row_store::RowStore;

/// Gives `header` the identity of the missing load, if that ends at `end` and had the same input.
/// Later loads and undos refer to that identity.
pub fn adopt_identity(
    store: &RowStore,
    end: Position,
    header: &mut LoadHeader,
) -> Result<(), Refusal> {
    let loads = store.create_snapshot().loads;
    let missing = loads.find_missing_load().filter(|_| store.is_recovering());
    let Some(missing) = missing.filter(|load| load.end == end) else {
        return Ok(());
    };
    let (Some(original), LoadKind::Declared(load)) = (missing.get_declaration(), &mut header.kind)
    else {
        return Ok(());
    };
    let describe = |load: &DeclaredLoad| (load.mode, load.key_columns.clone(), load.is_versioned);
    let has_same_options = describe(load) == describe(original)
        && (missing.is_keyless_append()
            || header.source == missing.header.source && load.range == original.range);
    let has_same_keys = load.input.keys == original.input.keys;
    // A later release can read other keys from the same bytes.
    let may_lose_keys = !has_same_keys && load.input_id != original.input_id;
    if !missing.is_keyless_append() && (!has_same_options || may_lose_keys) {
        let load_number = loads.get_chain().len() as u64 + 1;
        return Err(Refusal::OtherRepetition { load_number, name: missing.header.name.clone() });
    }
    if has_same_options && load.input == original.input {
        if header.id != missing.header.id {
            (load.input_id, header.id) = (header.id.derive_alias(), missing.header.id);
        }
        (load.as_of_us, load.entry_digest) = (original.as_of_us, original.entry_digest);
        header.source = missing.original_source.clone();
        // The keys that it was planned against are in a later load, which supersedes its own.
        if missing.header.key_storage == KeyStorage::Merged {
            load.base_digest = original.base_digest;
        }
    }
    Ok(())
}

/// Stores `input` as an earlier release did, if the first missing load is of such a release: with
/// the unkeyed identity `id`, without keys, and without the records that it took for repeats.
pub fn repeat_legacy_load(
    host: &impl StoreHost,
    history: &History,
    input: &Input,
    request: &CommitRequest,
    id: LoadId,
) -> Result<Option<LoadOutcome>, StoreError> {
    let (loads, declaration) = (&history.stored.loads, &input.declaration);
    if declaration.get_mode() != LoadMode::Append
        || request.is_dry_run
        || !host.access_store(|store| store.is_recovering())
    {
        return Ok(None);
    }
    let (header, row_count) = match loads.find_missing_load() {
        Some(load) if load.header.id == id && is_legacy(load) => {
            (load.get_stored_header(), Some(load.get_rows().count() as u64))
        }
        None if is_missing_load_legacy(host, history, input, id)? => {
            let input_count = input.digest.row_count;
            let kind = LoadKind::Legacy { input_count, has_current_spelling: true };
            let source = Source::Named(declaration.source.clone());
            let next_start = loads.find_load_after_gap().map(|load| load.start.appended_count);
            let first_row = loads.get_position().appended_count;
            let has_room = next_start.is_none_or(|row| first_row + input_count <= row);
            let row_count = (has_room && !declaration.has_key()).then_some(input_count);
            (LoadHeader::new(id, declaration.name.clone(), source, kind), row_count)
        }
        _ => return Ok(None),
    };
    let records = select_new_records(history, input, row_count)?;
    let added_count = records.count_members();
    let writer = LoadWriter::new(host, added_count, Vec::new(), false)?;
    writer.check_gap()?;
    host.access_store(|store| store.require_verification());
    write_added_records(&writer, input, &records)?;
    let plan = Plan {
        input_count: input.record_count,
        added_count,
        unchanged_count: input.digest.row_count - added_count,
        ..Plan::default()
    };
    Ok(Some(LoadOutcome::Stored(writer.commit(header)?, plan)))
}

fn is_legacy(load: &LoadEntry) -> bool {
    matches!(load.header.kind, LoadKind::Legacy { .. })
}

/// Returns whether the other loads show that an earlier release has stored `input` as the first
/// missing load. Its loads precede all declared ones, except for their own repetitions that
/// nothing had shown to be such.
fn is_missing_load_legacy(
    host: &impl StoreHost,
    history: &History,
    input: &Input,
    id: LoadId,
) -> Result<bool, StoreError> {
    let (loads, source) = (&history.stored.loads, Some(input.declaration.source.as_str()));
    let (chain, later_loads) = loads.split_at(loads.get_chain().len());
    let may_be_legacy = |load: &LoadEntry| {
        let is_repetition =
            |load: &DeclaredLoad| load.mode == LoadMode::Append && has_legacy_rules(host, history);
        load.has_input() && load.get_declaration().is_none_or(is_repetition)
    };
    if !chain.iter().all(|load| may_be_legacy(load)) {
        return Ok(false);
    }
    let source_loads = history.list_source_loads(source);
    let digest = extend_chain_digest(history.build_key_chain(&source_loads).digest, id, 0, true);
    let refers_to_input = |load: &LoadEntry| match &load.header.kind {
        LoadKind::Declared(declared) => declared.base_digest == digest,
        LoadKind::Undo { loads, .. } | LoadKind::Assignment { loads } => {
            loads.iter().any(|load| load.id == id)
        }
        _ => is_legacy(load),
    };
    // This release would have refused another key than that of the stored rows.
    let source = SourceState::read(history, &input.declaration.source, source_loads)?;
    Ok(check_key_columns(&source, &input.declaration).is_err()
        || later_loads.iter().any(|load| refers_to_input(load))
        || loads.legacy_assignments.keys().any(|(other_id, _)| *other_id == id))
}

/// Returns the records that an earlier release has added, of which there were `row_count`. Its
/// fingerprints cannot be computed, so values stand for them, and the logged root checks the result.
fn select_new_records(
    history: &History,
    input: &Input,
    row_count: Option<u64>,
) -> Result<Bitmap, StoreError> {
    let records = input.rows.clone();
    if row_count >= Some(input.digest.row_count) {
        return Ok(records);
    }
    let (row_values, record_values) = (Spill::new(&input.directory), Spill::new(&input.directory));
    let source = SourceState::read(history, &input.declaration.source, Vec::new())?;
    history.stored.visit_selection(&source.rows, None, &|indexes, batch| {
        let hashes = input.hasher.hash_values(batch);
        row_values.add_values(&index_hashes(&hashes, indexes.iter().copied()))
    })?;
    // The join pairs the greatest indexes, and the first of equal records is the repeat.
    input.visit_selection(&input.rows, None, &|indexes, batch| {
        let hashes = input.hasher.hash_values(batch);
        record_values.add_values(&index_hashes(&hashes, indexes.iter().map(|index| !index)))
    })?;
    join_values(&row_values, &record_values, &input.rows, |join| {
        join.pairs.iter().for_each(|&(_, record)| records.remove(!record));
    })?;
    // If a repeat has changed, or a new record equals a stored row, take the end of the export.
    let Some(row_count) = row_count.filter(|&count| count != records.count_members()) else {
        return Ok(records);
    };
    let records = records.create_empty();
    records.insert_range(input.record_count - row_count..input.record_count);
    Ok(records)
}
