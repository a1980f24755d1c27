//! The rules whose violation cannot be confirmed: declarations, identity, order and keys.

use std::collections::BTreeSet;

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;

use super::declaration_rules::is_versioned_upsert;
use super::guards::count_equal_rows;
use super::history::History;
use super::input::Input;
use super::planning::Changes;
use super::scan::SelectableRows;
use super::source_state::SourceState;
use crate::declaration::{CommitRequest, Declaration, LoadMode};
use crate::error::StoreError;
use crate::format::{DeclaredLoad, LoadKind, Source};
use crate::load::LoadId;
use crate::refusal::Refusal;

/// Returns the identity of the load that stores `request.input_id` as `declaration` states.
pub fn compute_identity(declaration: &Declaration, request: &CommitRequest) -> LoadId {
    let Declaration { source, mode, key_columns, range, as_of_us, .. } = declaration;
    let key_options = (key_columns, declaration.has_multirow_keys, declaration.is_versioned);
    let id = match declaration.get_mode() {
        LoadMode::Append => request.input_id,
        _ => LoadId::derive(&(
            request.input_id,
            request.mapping_digest,
            source,
            mode,
            key_options,
            range,
            as_of_us,
        )),
    };
    if declaration.is_by_patient { LoadId::derive(&("patients", id)) } else { id }
}

/// With `request.skips_undone`, returns the index of the load that has stored this watched file
/// since the last clear, even if it is undone or had another mapping.
pub fn find_watched_load(
    history: &History,
    declaration: &Declaration,
    request: &CommitRequest,
) -> Option<usize> {
    let loads = history.stored.loads.get_chain().iter().zip(&history.undos);
    let source = Some(declaration.source.as_str()).filter(|_| !declaration.is_by_patient);
    let index = request.skips_undone.then_some(loads)?.rposition(|(load, undo)| {
        // An undone load without a time stays skipped once the mapping has `as_of_pattern`.
        let declared = load.get_declaration();
        let has_time = |load: &DeclaredLoad| {
            load.as_of_us == declaration.as_of_us || load.as_of_us.is_none() && undo.is_some()
        };
        load.has_identity()
            && load.header.source.get_name() == source
            && (source.is_some()
                || declared.is_some_and(|load| load.mode == declaration.get_mode()))
            && declared.map_or(load.header.id, |load| load.input_id) == request.input_id
            && declared.is_none_or(has_time)
    })?;
    // A clear keeps the patient lists.
    let is_kept = source.is_none()
        && history.undos[index].is_none_or(|undo| !history.get_load(undo).is_clear());
    (is_kept || Some(index) > history.find_last_clear()).then_some(index)
}

/// Returns the index of the load that has stored this input, unless it must be stored (again).
pub fn find_duplicate(
    history: &History,
    input: &Input,
    request: &CommitRequest,
) -> Result<Option<usize>, StoreError> {
    if let Some(index) = find_watched_load(history, &input.declaration, request) {
        return Ok(Some(index));
    }
    match history.stored.loads.find_identity(compute_identity(&input.declaration, request)) {
        Some((index, false)) => {
            check_duplicate(history, input, request, index).map(|()| Some(index))
        }
        Some((index, true)) => {
            Ok((request.skips_undone && Some(index) > history.find_last_clear()).then_some(index))
        }
        None => Ok(None),
    }
}

/// Fails if the input has the identity of the load at `index`, but another meaning.
fn check_duplicate(
    history: &History,
    input: &Input,
    request: &CommitRequest,
    index: usize,
) -> Result<(), StoreError> {
    let load = history.get_load(index);
    let (load_number, name) = (index as u64 + 1, load.header.name.clone());
    if let Source::Named(source) = &load.header.source
        && *source != input.declaration.source
    {
        return Err(Refusal::OtherSource { load_number, name, other_source: source.clone() }.into());
    }
    // Columns of attributes that were announced later were not read the first time.
    let sum_input_values = |announced: &mut dyn Iterator<Item = AttributeId>| {
        let attributes =
            BTreeSet::from_iter((0..BASE_ATTRIBUTE_COUNT as u32).map(AttributeId).chain(announced));
        if input.attributes.iter().all(|id| attributes.contains(id)) {
            return Ok(input.digest.values);
        }
        input.sum_values(&input.hasher, &input.rows, Some(&attributes))
    };
    let row_count = load.end.appended_count - load.start.appended_count;
    let is_equal = match &load.header.kind {
        // A load after a gap can have attributes that the input was not offered.
        LoadKind::Declared(load)
            if !load.attributes.iter().all(|id| input.attributes.contains(id)) =>
        {
            load.input.row_count == input.digest.row_count
        }
        LoadKind::Declared(load) => {
            let has_same_attributes = load.attributes == input.attributes;
            load.input.row_count == input.digest.row_count
                && load.input.values == sum_input_values(&mut load.attributes.iter().copied())?
                && (load.mode == LoadMode::Append
                    || !has_same_attributes
                    || load.input.keys == input.digest.keys)
        }
        &LoadKind::Legacy { input_count, has_current_spelling } => {
            let rows = history.select_rows(|other, _| other == index).intersect(&history.live_rows);
            // Only the stored rows tell the values, and earlier readers spelled some differently.
            let is_comparable = has_current_spelling || request.is_labeled;
            if !is_comparable || input_count != input.digest.row_count {
                !is_comparable
            } else if input_count == row_count && rows.count_members() == row_count {
                let attributes = history.stored.list_attributes(load)?;
                sum_input_values(&mut attributes.into_iter())?
                    == history.stored.sum_values(&input.hasher, &rows, None)?
            } else {
                true
            }
        }
        _ => true,
    };
    match (is_equal, request.is_labeled) {
        (true, _) => Ok(()),
        (false, true) => Err(Refusal::ReusedLabel { load_number, name }.into()),
        (false, false) => Err(Refusal::OtherValues { load_number, name }.into()),
    }
}

/// Checks the declaration against the active `loads` of its source.
pub fn check_order(
    history: &History,
    declaration: &Declaration,
    loads: &[usize],
) -> Result<(), Refusal> {
    let unassigned =
        history.list_active_loads().filter(|(_, load)| load.header.source == Source::Unassigned);
    let unassigned = Vec::from_iter(unassigned.filter(|(_, load)| !load.is_empty()));
    if let Some(&(index, _)) = unassigned.first().filter(|_| !declaration.source.is_empty()) {
        let (load_count, first_load_number) = (unassigned.len() as u64, index as u64 + 1);
        return Err(Refusal::UnassignedLoads { load_count, first_load_number });
    }
    let mode = declaration.get_mode();
    let declarations =
        loads.iter().map(|&index| (index, history.get_load(index).get_declaration()));
    if declaration.as_of_us.is_none() {
        let has_versions =
            |load: &DeclaredLoad| load.is_versioned && load.mode != LoadMode::Replace;
        let is_unordered = mode == LoadMode::Append
            || declarations.clone().all(|(_, load)| load.is_some_and(has_versions));
        return if is_unordered { Ok(()) } else { Err(Refusal::MissingAsOf(mode)) };
    }
    let is_later = |load: &DeclaredLoad| {
        load.as_of_us > declaration.as_of_us
            && load.range.overlaps(declaration.range)
            && !(is_versioned_upsert(mode, declaration.is_versioned)
                && is_versioned_upsert(load.mode, load.is_versioned))
    };
    match declarations.rev().find(|(_, load)| load.is_some_and(is_later)) {
        Some((index, _)) => {
            let name = history.get_load(index).header.name.clone();
            Err(Refusal::OutOfOrder { load_number: index as u64 + 1, name })
        }
        None => Ok(()),
    }
}

/// Fails if live rows in the range have other key columns, unless the load replaces them.
///
/// After any load, all rows in its range have its key columns. So those of a row are those of the
/// latest load whose range has its date.
pub fn check_key_columns(source: &SourceState, declaration: &Declaration) -> Result<(), Refusal> {
    if declaration.mode == Some(LoadMode::Replace) {
        return Ok(());
    }
    let loads = source.key_chain.loads.iter().rev().map(|&index| source.history.get_load(index));
    let loads = Vec::from_iter(loads.filter_map(|load| load.get_declaration()));
    for &date in source.dates.keys().filter(|&&date| declaration.range.contains(date)) {
        let load = loads.iter().find(|load| load.range.contains(date));
        let stored_columns = load.map_or(&[][..], |load| &load.key_columns);
        if stored_columns != declaration.key_columns {
            if let Some(index) = source.key_chain.last_invalid.filter(|_| load.is_none()) {
                return Err(Refusal::LostKeys { load_number: index as u64 + 1 });
            }
            let declared_columns = declaration.key_columns.clone();
            return Err(Refusal::OtherKey {
                stored_columns: stored_columns.into(),
                declared_columns,
            });
        }
    }
    Ok(())
}

/// Fails if an append that declares nothing could repeat rows of its source.
pub fn check_undeclared_append(
    source: &SourceState,
    input: &Input,
    changes: &Changes,
) -> Result<(), StoreError> {
    let shared_dates =
        Vec::from_iter(changes.added_dates.keys().filter(|date| source.dates.contains_key(date)));
    let mut dated = shared_dates.iter().copied().flatten();
    if let Some(&first_date) = dated.next() {
        return Err(
            Refusal::OverlappingDates { date_count: dated.count() as u64 + 1, first_date }.into()
        );
    }
    if shared_dates.is_empty() {
        return Ok(());
    }
    match count_equal_rows(source.history, &source.rows, input, changes, &[None].into())? {
        0 => Ok(()),
        equal_count => Err(Refusal::EqualUndatedRows { equal_count }.into()),
    }
}
