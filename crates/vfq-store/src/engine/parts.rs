//! Finds the files of an append that earlier loads have stored, alone or together with others.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::StoreHost;
use super::history::History;
use super::input::Input;
use super::legacy_rules::has_legacy_rules;
use crate::declaration::{CommitRequest, InputPart};
use crate::error::StoreError;
use crate::format::Source;
use crate::load::LoadId;
use crate::outcome::LoadSummary;
use crate::refusal::Refusal;

/// Returns each load that holds any of `request.parts`, with their file indexes.
///
/// With `request.skips_undone`, an undone load counts if the input has all its files and no new one.
/// It does not count if the input has replaced some of its files. Any other overlap is refused.
pub fn find_stored_parts(
    host: &impl StoreHost,
    history: &History,
    input: &Input,
    request: &CommitRequest,
) -> Result<Vec<(LoadSummary, Vec<usize>)>, StoreError> {
    if request.parts.is_empty() || has_legacy_rules(host, history) {
        return Ok(Vec::new());
    }
    let (part_ids, last_clear) =
        (host.access_store(|store| store.get_part_ids()), history.find_last_clear());
    let mut load_indexes = HashMap::<_, Vec<_>>::new();
    for (index, load) in history.stored.loads.get_chain().iter().enumerate() {
        let is_skipped = request.skips_undone && Some(index) > last_clear;
        if load.has_identity() && (history.undos[index].is_none() || is_skipped) {
            let ids = part_ids.get(&load.header.id).into_iter().flatten().chain([&load.header.id]);
            ids.for_each(|&id| load_indexes.entry(id).or_default().push(index));
        }
    }
    let (key, mut file_indexes) = (input.hasher.derive_source_key(), BTreeMap::<_, Vec<_>>::new());
    let mut input_ids = HashSet::new();
    for InputPart { file_index, load_ids, .. } in &request.parts {
        // The earliest releases stored identities without a key.
        let ids = load_ids.iter().flat_map(|&id| [id, id.apply_key(&key)]);
        input_ids.extend(ids.clone());
        let indexes = ids.filter_map(|id| load_indexes.get(&id)).flatten().copied();
        let Some(index) = indexes.max_by_key(|&index| (history.undos[index].is_none(), index))
        else {
            continue;
        };
        let header = &history.get_load(index).header;
        match &header.source {
            Source::Named(source) if *source != input.declaration.source => {
                if history.undos[index].is_none() {
                    let (load_number, name) = (index as u64 + 1, header.name.clone());
                    let other_source = source.clone();
                    return Err(Refusal::OtherSource { load_number, name, other_source }.into());
                }
            }
            _ => file_indexes.entry(index).or_default().push(*file_index),
        }
    }
    let has_new_parts = file_indexes.values().map(Vec::len).sum::<usize>() < request.parts.len();
    for &index in file_indexes.keys().filter(|&&index| history.undos[index].is_some()) {
        let header = &history.get_load(index).header;
        let has_all_parts = input_ids.contains(&header.id)
            || part_ids.get(&header.id).into_iter().flatten().all(|id| input_ids.contains(id));
        if has_all_parts == has_new_parts {
            let (load_number, name) = (index as u64 + 1, header.name.clone());
            return Err(Refusal::UndoneParts { load_number, name }.into());
        }
    }
    file_indexes.retain(|&index, _| !has_new_parts || history.undos[index].is_none());
    let describe_load = |(index, file_indexes)| (history.describe_load(index), file_indexes);
    Ok(file_indexes.into_iter().map(describe_load).collect())
}

/// Records that the load with `load_id` has `request.parts`, unless it is that one file.
pub fn write_parts(
    host: &impl StoreHost,
    input: &Input,
    request: &CommitRequest,
    load_id: LoadId,
) -> Result<(), StoreError> {
    let key = input.hasher.derive_source_key();
    let part_ids = Vec::from_iter(request.parts.iter().map(|part| part.id.apply_key(&key)));
    if part_ids.iter().all(|&id| id == request.input_id) {
        return Ok(());
    }
    Ok(host.access_store(|store| store.write_part_ids(load_id, part_ids))?)
}
