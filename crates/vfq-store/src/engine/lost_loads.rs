//! The rules for a source of which a reset has given up a load.

use super::history::History;
use super::scan::SelectableRows;
use super::source_state::SourceState;
use crate::declaration::{DateRange, Declaration, LoadMode};
use crate::error::StoreError;
use crate::format::KeyStorage;
use crate::load_list::LoadEntry;
use crate::refusal::Refusal;

/// Decides whether a repetition of the load at `index` is a duplicate, or must store the rows that
/// the load has shared with a lost one. In that case, returns the later appends to leave unchanged.
pub fn find_spared_loads(history: &History, index: usize) -> Result<Option<Vec<usize>>, Refusal> {
    let load = history.get_load(index);
    let source_loads = history.list_source_loads(load.header.source.get_name());
    if !load.may_be_incomplete() || load.is_independent() || !source_loads.contains(&index) {
        return Ok(None);
    }
    let later_loads = &source_loads[source_loads.partition_point(|&other| other <= index)..];
    let declared = load.get_declaration();
    let range = declared.map_or(DateRange::default(), |declared| declared.range);
    let is_superseded = later_loads.iter().any(|&other| {
        let other = history.get_load(other).get_declaration();
        other.is_some_and(|other| {
            other.mode == LoadMode::Replace && covers_range(other.range, range)
        })
    });
    let is_complete = load.header.source.get_name().is_none()
        || declared.is_some()
            && !history.build_key_chain(&source_loads).mismatched_loads.contains(&index);
    if is_complete || is_superseded {
        return Ok(None);
    }
    let is_keyless = |load: &LoadEntry| {
        load.get_declaration().is_some_and(|declared| declared.key_columns.is_empty())
    };
    // An append that was stored after the reset may repeat records that the load has.
    let is_spared = |other: &LoadEntry| other.is_independent() && other.may_be_incomplete();
    let commutes = |other: &LoadEntry| {
        let is_disjoint = other.get_declaration().is_some_and(|other| !other.range.overlaps(range));
        other.is_empty()
            || is_keyless(load) && (is_spared(other) || is_keyless(other) && is_disjoint)
    };
    let mut active_loads = history.list_active_loads();
    if declared.is_none()
        || !later_loads.iter().all(|&other| commutes(history.get_load(other)))
        || active_loads.any(|(other, load)| other > index && load.is_patient_deletion())
    {
        let (load_number, name) = (index as u64 + 1, load.header.name.clone());
        return Err(Refusal::IncompleteLoad { load_number, name });
    }
    Ok(Some(later_loads.to_vec()))
}

fn covers_range(range: DateRange, other: DateRange) -> bool {
    range.from <= other.from && range.to.is_none_or(|to| other.to.is_some_and(|other| other <= to))
}

impl SourceState<'_> {
    /// Leaves the rows of `loads` out of the comparison.
    pub fn spare_loads(&mut self, loads: &[usize]) -> Result<(), StoreError> {
        if !loads.is_empty() {
            let rows = self.history.select_rows(|index, _| loads.binary_search(&index).is_ok());
            self.rows = self.rows.subtract(&rows);
            self.dates = self.history.stored.count_dates(&self.rows)?;
        }
        Ok(())
    }

    /// Fails if a `replace` with a key leaves rows whose keys are lost: a record that has moved into
    /// its range would count twice.
    pub fn check_lost_keys(&self, declaration: &Declaration) -> Result<(), Refusal> {
        let is_keyed_replace = declaration.mode == Some(LoadMode::Replace) && declaration.has_key();
        let Some(last_invalid) = self.key_chain.last_invalid.filter(|_| is_keyed_replace) else {
            return Ok(());
        };
        let has_lost_keys = |date: Option<i64>| {
            let mut loads = self.loads.iter().map(|&index| (index, self.history.get_load(index)));
            let last_load = loads.rfind(|(_, load)| match load.get_declaration() {
                Some(declared) => declared.range.contains(date),
                None => load.header.key_storage == KeyStorage::Lost,
            });
            last_load.is_some_and(|(index, load)| {
                index <= last_invalid
                    && load.get_declaration().is_none_or(|load| !load.key_columns.is_empty())
            })
        };
        let mut dates = self.dates.keys().filter(|&&date| !declaration.range.contains(date));
        if dates.any(|&date| has_lost_keys(date)) {
            return Err(Refusal::LostKeys { load_number: last_invalid as u64 + 1 });
        }
        Ok(())
    }
}
