//! Undo: a load that retracts the additions of earlier ones, and appends copies of the rows that
//! they retracted. Their key entries stop counting, so the earlier ones apply again.
//!
//! An undo reverts no patient list except the one that it names, and restores no row of a patient who
//! is still opted out.

use vfq_files::FileError;
use vfq_rows::RowBatch;

use super::StoreHost;
use super::bitmap::Bitmap;
use super::history::History;
use super::legacy_rules::disregard_opt_outs;
use super::patient_keys::{PatientColumn, PatientKeys};
use super::writing::LoadWriter;
use crate::error::StoreError;
use crate::format::block::MAX_BLOCK_ROWS;
use crate::format::{LoadHeader, LoadKind, Source};
use crate::load::LoadId;
use crate::load_list::CLEAR_NAME;
use crate::outcome::{LoadSummary, UndoOutcome};
use crate::refusal::Refusal;

/// Reverts the load with `number`, and if `cascades` the later loads that may depend on it.
pub fn undo_load(
    host: &impl StoreHost,
    number: u64,
    cascades: bool,
) -> Result<UndoOutcome, StoreError> {
    let history = History::new(host.access_store(|store| store.create_snapshot()));
    let index = number.wrapping_sub(1) as usize;
    if let Some(undo) = *history.undos.get(index).ok_or(Refusal::UnknownLoad(number))? {
        return Ok(UndoOutcome {
            stored: history.describe_load(undo).stored,
            undone_loads: Vec::new(),
            omitted_count: 0,
        });
    }
    let reverts_lists = disregard_opt_outs(host, &history, history.has_patient_lists());
    let indexes = list_reverted_loads(&history, index, cascades, reverts_lists)?;
    let added_rows = history.select_rows(|index, _| indexes.binary_search(&index).is_ok());
    let undone_rows = history.select_rows(|index, _| history.undos[index].is_some());
    let rows = select_retracted_rows(host, &history, &indexes)?;
    let rows = rows.subtract(&added_rows).subtract(&undone_rows);
    let is_copied = |&row: &u32| history.find_last_copy(row) != row;
    rows.list_members().into_iter().filter(is_copied).for_each(|row| rows.remove(row));
    let attribute = host.get_patient_attribute();
    let opt_outs = match reverts_lists {
        true => PatientKeys::default(),
        false => history.read_opt_outs(attribute, Some(index))?,
    };
    let omitted_rows =
        PatientColumn { rows: &history.stored, attribute }.select_rows(&rows, &opt_outs)?;
    let restored_rows = rows.subtract(&omitted_rows).list_members();

    let retracted_rows = added_rows.intersect(&history.live_rows).list_members();
    let writer = LoadWriter::new(host, restored_rows.len() as u64, retracted_rows, true)?;
    writer.check_gap()?;
    let blocks = (0..).step_by(MAX_BLOCK_ROWS).zip(restored_rows.chunks(MAX_BLOCK_ROWS));
    writer.write_blocks(&Vec::from_iter(blocks), |rows| {
        let (rows, mut batches) =
            (Vec::from_iter(rows.iter().map(|&row| u64::from(row))), Vec::new());
        history.stored.read_rows_at(&rows, None, &mut |batch| batches.push(batch.clone()))?;
        Ok(RowBatch::concatenate(batches))
    })?;
    let LoadHeader { name, source, .. } = history.get_load(index).header.clone();
    let outcome = commit_undo(writer, &history, &indexes, restored_rows, (name, source))?;
    Ok(UndoOutcome { omitted_count: omitted_rows.count_members(), ..outcome })
}

/// Returns the rows that the loads at `indexes` have retracted. If the first is a patient list, it adds
/// the rows that earlier undos have omitted because of that list.
fn select_retracted_rows(
    host: &impl StoreHost,
    history: &History,
    indexes: &[usize],
) -> Result<Bitmap, FileError> {
    let select_retractions = |indexes: &mut dyn Iterator<Item = usize>| {
        let rows = history.live_rows.create_empty();
        for load in indexes.map(|index| history.get_load(index)) {
            rows.insert_ascending(load.retracted_rows.iter().copied());
        }
        rows
    };
    let rows = select_retractions(&mut indexes.iter().copied());
    if history.get_load(indexes[0]).is_patient_deletion() {
        let omitted_rows = select_retractions(&mut (0..history.undos.len()).filter(|&index| {
            history.undos[index] > Some(indexes[0]) && !history.get_load(index).header.is_erased
        }));
        let attribute = host.get_patient_attribute();
        let keys = PatientKeys::from_iter(history.read_listed_patients(attribute, indexes[0])?);
        let column = PatientColumn { rows: &history.stored, attribute };
        rows.insert_all(&column.select_rows(&omitted_rows, &keys)?);
    }
    Ok(rows)
}

/// Retracts every row and reverts every load except the patient lists, so that their files and keys
/// count as new. Stores nothing unless `expected_row_count` rows are live.
pub fn clear_rows(
    host: &impl StoreHost,
    expected_row_count: u64,
) -> Result<UndoOutcome, StoreError> {
    let history = History::new(host.access_store(|store| store.create_snapshot()));
    let reverts_lists = disregard_opt_outs(host, &history, history.has_patient_lists());
    let loads = history
        .list_active_loads()
        .filter(|(_, load)| reverts_lists || !load.is_patient_deletion());
    let indexes = Vec::from_iter(loads.map(|(index, _)| index));
    let row_count = history.live_rows.count_members();
    if let Some(index) = history.find_last_clear().filter(|_| indexes.is_empty() && row_count == 0)
    {
        let stored = history.describe_load(index).stored;
        return Ok(UndoOutcome { stored, undone_loads: Vec::new(), omitted_count: 0 });
    } else if row_count != expected_row_count {
        return Err(Refusal::UnconfirmedClear { row_count }.into());
    }
    let writer = LoadWriter::new(host, 0, history.live_rows.list_members(), true)?;
    writer.check_gap()?;
    commit_undo(writer, &history, &indexes, Vec::new(), (CLEAR_NAME.into(), Source::Detached))
}

fn commit_undo(
    writer: LoadWriter<impl StoreHost>,
    history: &History,
    indexes: &[usize],
    restored_rows: Vec<u32>,
    (name, source): (String, Source),
) -> Result<UndoOutcome, StoreError> {
    let references = history.stored.loads.list_references();
    let loads = Vec::from_iter(indexes.iter().map(|&index| references[index]));
    let (id, kind) = (LoadId::derive(&loads), LoadKind::Undo { loads, restored_rows });
    let summary = writer.commit(LoadHeader::new(id, name, source, kind))?;
    let describe = |&index: &usize| LoadSummary { is_undone: true, ..history.describe_load(index) };
    Ok(UndoOutcome {
        stored: summary.stored,
        undone_loads: indexes.iter().map(describe).collect(),
        omitted_count: 0,
    })
}

/// Returns `index`, and the later loads of its source from the first that may depend on it. A patient
/// list belongs to every source. With `reverts_lists`, all loads from the first later list follow too.
fn list_reverted_loads(
    history: &History,
    index: usize,
    cascades: bool,
    reverts_lists: bool,
) -> Result<Vec<usize>, Refusal> {
    let load = history.get_load(index);
    if load.lifts_opt_outs() {
        return Err(Refusal::LiftNotUndoable(index as u64 + 1));
    }
    let later_loads = history.list_active_loads().filter(|&(other_index, other)| {
        other_index > index
            && !other.is_patient_deletion()
            && (load.is_patient_deletion()
                || other.header.source.get_name() == load.header.source.get_name())
    });
    let dependents =
        later_loads.skip_while(|(_, other)| load.is_keyless_append() && other.is_independent());
    let mut indexes = Vec::from_iter([index].into_iter().chain(dependents.map(|(index, _)| index)));
    if reverts_lists && (!load.is_keyless_append() || indexes.len() > 1) {
        let later_loads = history
            .list_active_loads()
            .skip_while(|&(other, load)| other < index || !load.is_patient_deletion());
        indexes.extend(later_loads.map(|(other, _)| other));
        indexes.sort_unstable();
        indexes.dedup();
    }
    for &index in &indexes {
        let (load, number) = (history.get_load(index), index as u64 + 1);
        if load.get_declaration().is_none() && !load.is_keyless_append() {
            return Err(Refusal::NotUndoable(number));
        }
        if load.header.is_erased {
            return Err(Refusal::ErasedRows(number));
        }
    }
    if indexes.len() > 1 && !cascades {
        let load_numbers = indexes[1..].iter().map(|&index| index as u64 + 1).collect();
        return Err(match load.is_patient_deletion() {
            true => Refusal::LoadsAfterOptOut { load_numbers },
            false => Refusal::DependentLoads { load_numbers },
        });
    }
    Ok(indexes)
}
