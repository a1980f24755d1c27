//! Undo: a load that retracts the additions of earlier ones, and appends copies of the rows that
//! they retracted. Their key entries stop counting, so the earlier ones apply again.

use vfq_rows::RowBatch;

use super::StoreHost;
use super::history::History;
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
        });
    }
    let indexes = list_reverted_loads(&history, index, cascades)?;
    let added_rows = history.select_rows(|index, _| indexes.binary_search(&index).is_ok());
    let retracted = indexes.iter().flat_map(|&index| &history.get_load(index).retracted_rows);
    let undone_rows = history.select_rows(|index, _| history.undos[index].is_some());
    let is_restored = |&row: &u32| {
        !added_rows.contains(row)
            && !undone_rows.contains(row)
            && history.find_last_copy(row) == row
    };
    let mut restored_rows = Vec::from_iter(retracted.copied().filter(is_restored));
    restored_rows.sort_unstable();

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
    commit_undo(writer, &history, &indexes, restored_rows, (name, source))
}

/// Retracts every row and reverts every load, so that their files and keys count as new. Stores
/// nothing unless `expected_row_count` rows are live.
pub fn clear_rows(
    host: &impl StoreHost,
    expected_row_count: u64,
) -> Result<UndoOutcome, StoreError> {
    let history = History::new(host.access_store(|store| store.create_snapshot()));
    let indexes = Vec::from_iter(history.list_active_loads().map(|(index, _)| index));
    let row_count = history.live_rows.count_members();
    if let Some(index) = history.find_last_clear().filter(|_| indexes.is_empty() && row_count == 0)
    {
        let stored = history.describe_load(index).stored;
        return Ok(UndoOutcome { stored, undone_loads: Vec::new() });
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
    Ok(UndoOutcome { stored: summary.stored, undone_loads: indexes.iter().map(describe).collect() })
}

/// Returns `index`, and the later loads of its source from the first that may depend on it. A
/// deletion of patients belongs to every source, so all loads from the first of those follow.
fn list_reverted_loads(
    history: &History,
    index: usize,
    cascades: bool,
) -> Result<Vec<usize>, Refusal> {
    let load = history.get_load(index);
    let later_loads = history.list_source_loads(load.header.source.get_name()).into_iter();
    let dependents = (later_loads.filter(|&other| other > index))
        .skip_while(|&other| load.is_keyless_append() && history.get_load(other).is_independent());
    let mut indexes = Vec::from_iter([index].into_iter().chain(dependents));
    // Undoing such an append restores no row, so a later deletion of patients can stay.
    if !load.is_keyless_append() || indexes.len() > 1 {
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
        return Err(Refusal::DependentLoads { load_numbers });
    }
    Ok(indexes)
}
