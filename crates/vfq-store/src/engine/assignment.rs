//! An assignment: a rowless load that moves earlier appends without a key to another source.

use std::collections::BTreeSet;

use super::StoreHost;
use super::history::History;
use super::writing::LoadWriter;
use crate::error::StoreError;
use crate::format::{LoadHeader, LoadKind, Source};
use crate::load::{LoadId, StoredLoad};
use crate::refusal::Refusal;

/// Moves the loads with `numbers` to `source`, unless this assignment has already done so. It also
/// names those that are there, because a recovery may have loaded them with that source.
pub fn assign_loads(
    host: &impl StoreHost,
    numbers: &[u64],
    source: &str,
) -> Result<StoredLoad, StoreError> {
    let history = History::new(host.access_store(|store| store.create_snapshot()));
    let (chain, target) = (history.stored.loads.get_chain(), Source::Named(source.into()));
    let mut indexes = Vec::new();
    for &number in BTreeSet::from_iter(numbers) {
        let index = number.wrapping_sub(1) as usize;
        let load = chain.get(index).ok_or(Refusal::UnknownLoad(number))?;
        indexes.push(index);
        if load.header.source == target {
            continue;
        } else if !load.is_keyless_append() {
            return Err(Refusal::NotAssignable(number).into());
        }
        let old_source = load.header.source.get_name();
        if old_source != Some(source) && history.undos[index].is_none() {
            // Such a load has adopted, retracted or spared rows according to their source.
            let dependent = history.list_active_loads().find(|&(other_index, other)| {
                let other_source = other.header.source.get_name();
                other_index > index
                    && !other.is_keyless_append()
                    && other_source.is_some_and(|name| name == source || Some(name) == old_source)
            });
            if let Some((other_index, _)) = dependent {
                let later_load_number = other_index as u64 + 1;
                let refusal =
                    Refusal::DependentAssignment { load_number: number, later_load_number };
                return Err(refusal.into());
            }
        }
    }
    let references = history.stored.loads.list_references();
    let loads = Vec::from_iter(indexes.iter().map(|&index| references[index]));
    let names = indexes.iter().map(|&index| history.get_load(index).header.name.as_str());
    let name = match indexes.len() {
        1 => names.collect(),
        load_count => format!("{load_count} loads"),
    };
    let id = LoadId::derive(&(&loads, source));
    if let Some(index) = chain.iter().rposition(|load| load.header.id == id)
        && indexes.iter().all(|&index| chain[index].header.source == target)
    {
        return Ok(history.describe_load(index).stored);
    }
    let writer = LoadWriter::new(host, 0, Vec::new(), true)?;
    writer.check_gap()?;
    Ok(writer.commit(LoadHeader::new(id, name, target, LoadKind::Assignment { loads }))?.stored)
}
