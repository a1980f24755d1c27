//! Computes the multiset difference between an input and the rows that it replaces.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use super::bitmap::Bitmap;
use super::input::Input;
use super::key_join::{KeyCounts, KeyJoin};
use super::scan::{DateCounts, SelectableRows, match_values};
use super::source_state::SourceState;
use super::spill::Spill;
use crate::declaration::LoadMode;
use crate::error::StoreError;
use crate::format::key_entry::KeyEntry;
use crate::outcome::{DateChange, Plan};

/// What a load changes.
pub struct Changes {
    pub retracted_rows: Bitmap,
    pub added_records: Bitmap,
    /// For each record that takes over a stored row, the index of that row. Empty if none does.
    pub adopted_rows: Vec<u32>,
    pub changed_entries: Spill<KeyEntry>,
    pub added_dates: DateCounts,
    key_counts: KeyCounts,
}

impl SourceState<'_> {
    /// `omitted_records` are those of patients who have opted out. See [`KeyJoin::checks_ties`].
    pub fn compute_changes(
        &self,
        input: &Input,
        input_entries: Spill<KeyEntry>,
        omitted_records: &Bitmap,
        checks_ties: bool,
    ) -> Result<Changes, StoreError> {
        let (declaration, stored) = (&input.declaration, &self.history.stored);
        let (removed_rows, range_rows) =
            (self.rows.create_empty(), self.select_range(declaration)?);
        let added_records = match declaration.has_key() {
            true => Bitmap::new(input.record_count),
            false => input.rows.subtract(omitted_records),
        };
        let changed_entries = Spill::new(&input.directory);
        let is_replace = |&index: &usize| {
            let load = self.history.get_load(index).get_declaration();
            load.is_some_and(|load| load.mode == LoadMode::Replace)
        };
        let is_later = |&index: &usize| {
            let load = self.history.get_load(index).get_declaration();
            load.is_some_and(|load| load.as_of_us > declaration.as_of_us)
        };
        let join = KeyJoin {
            checks_ties,
            is_late: declaration.as_of_us.is_some() && self.loads.iter().any(is_later),
            omitted_records: Some(omitted_records).filter(|records| records.count_members() > 0),
            last_replace: self.loads.iter().copied().rfind(is_replace),
            history: self.history,
            input,
            range_rows: &range_rows,
            removed_rows: &removed_rows,
            added_records: &added_records,
            changed_entries: &changed_entries,
        };
        let mut key_counts = join.run(input_entries, &self.key_chain.loads)?;
        if !declaration.has_key() {
            key_counts.omitted_count = omitted_records.count_members();
        }

        let adopted_rows = Mutex::new(Vec::new());
        let difference =
            input.hashes.as_ref().map(|hashes| hashes.find_difference(self, &added_records));
        let (removed_rows, added_records) = match difference.transpose()?.flatten() {
            Some(difference) => difference,
            None => {
                let (rows, records) = ((stored, &removed_rows), (input, &added_records));
                match_values(&input.hasher, &input.directory, rows, records, |pairs| {
                    for &(row, record) in pairs {
                        removed_rows.remove(row);
                        added_records.remove(record);
                    }
                    if declaration.has_key() && !pairs.is_empty() {
                        let mut adopted_rows = adopted_rows.lock();
                        adopted_rows.resize(input.record_count as usize, 0);
                        pairs.iter().for_each(|&(row, record)| adopted_rows[record as usize] = row);
                    }
                })?;
                (removed_rows, added_records)
            }
        };
        Ok(Changes {
            added_dates: input.count_dates(&added_records)?,
            retracted_rows: removed_rows,
            added_records,
            adopted_rows: adopted_rows.into_inner(),
            changed_entries,
            key_counts,
        })
    }

    /// Returns the plan without its violations and its code.
    pub fn describe_changes(&self, input: &Input, changes: &Changes) -> Result<Plan, StoreError> {
        let Changes { retracted_rows, added_dates, key_counts, .. } = changes;
        let retracted_dates = self.history.stored.count_dates(retracted_rows)?;
        let dates = BTreeSet::from_iter(added_dates.keys().chain(retracted_dates.keys()));
        let dates = dates.into_iter().map(|&date| {
            let [stored_count, added_count, retracted_count] =
                [&self.dates, added_dates, &retracted_dates]
                    .map(|counts| counts.get(&date).copied().unwrap_or(0));
            DateChange { date, stored_count, added_count, retracted_count }
        });
        let added_count = changes.added_records.count_members();
        let (kept_count, unmatched_deletion_count) = match input.declaration.has_key() {
            true => (key_counts.winning_row_count, key_counts.unmatched_deletion_count),
            false => (
                input.digest.row_count - key_counts.omitted_count,
                input.record_count - input.digest.row_count,
            ),
        };
        Ok(Plan {
            input_count: input.record_count,
            added_count,
            retracted_count: retracted_rows.count_members(),
            unchanged_count: kept_count - added_count,
            superseded_count: key_counts.superseded_count,
            unmatched_deletion_count,
            omitted_count: key_counts.omitted_count,
            dates: dates.collect(),
            earlier_loads: self.history.describe_losses(retracted_rows),
            ..Plan::default()
        })
    }
}
