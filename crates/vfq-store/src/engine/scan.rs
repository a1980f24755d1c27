//! Parallel scans of selected rows, which work alike on the store and on an input.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use parking_lot::Mutex;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::value::{MAX_DATE, MIN_DATE};
use vfq_files::FileError;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

use super::bitmap::{Bitmap, PrefixFilter};
use super::spill::{Spill, Spillable, iterate_partitions};
use crate::format::ROWS_FILE_NAME;
use crate::row_log::RowHasher;
use crate::stored_rows::{Attributes, StoredRows, list_blocks};

/// Receives rows with their ascending indexes.
pub type SelectionVisitor<'a> = &'a (dyn Fn(&[u32], &RowBatch) -> Result<(), FileError> + Sync);
/// The number of rows of each date that has any. `None` stands for the undated rows.
pub type DateCounts = BTreeMap<Option<i64>, u64>;

/// The indexes of the rows and the records of one partition.
#[derive(Default)]
pub struct ValueJoin {
    pub pairs: Vec<(u32, u32)>,
    pub unpaired_rows: Vec<u32>,
    pub unpaired_records: Vec<u32>,
}

pub trait SelectableRows: Sync {
    /// Passes the rows in `selection` to `visit`, in parallel. Other blocks are not read.
    fn visit_selection(
        &self,
        selection: &Bitmap,
        attributes: Attributes,
        visit: SelectionVisitor,
    ) -> Result<(), FileError>;

    fn count_dates(&self, selection: &Bitmap) -> Result<DateCounts, FileError> {
        let totals = Mutex::new(FxHashMap::default());
        self.visit_selection(selection, Some(&[SERVICE_DATE].into()), &|_, batch| {
            let dates = list_dates(batch);
            let min = dates.iter().copied().filter(|&date| date != NULL_INTEGER).min().unwrap_or(0);
            let max = dates.iter().copied().max().unwrap_or(0).max(min);
            if min < MIN_DATE || max > MAX_DATE {
                return Err(FileError::invalid(
                    ROWS_FILE_NAME.as_ref(),
                    "a service_date is out of range",
                ));
            }
            // The last slot counts the undated rows.
            let mut counts = vec![0u32; (max - min) as usize + 2];
            let last_slot = counts.len() - 1;
            dates.iter().for_each(|date| counts[last_slot.min(date.abs_diff(min) as usize)] += 1);
            let mut totals = totals.lock();
            for (slot, count) in counts.into_iter().enumerate().filter(|&(_, count)| count > 0) {
                let date = (slot < last_slot).then_some(min + slot as i64);
                *totals.entry(date).or_default() += u64::from(count);
            }
            Ok(())
        })?;
        Ok(totals.into_inner().into_iter().collect())
    }

    /// Returns the rows of `selection` that have one of `dates`.
    fn select_dates(
        &self,
        selection: &Bitmap,
        dates: &BTreeSet<Option<i64>>,
    ) -> Result<Bitmap, FileError> {
        let min = dates.iter().flatten().next().copied().unwrap_or(0);
        let members =
            Bitmap::new(dates.last().copied().flatten().map_or(0, |max| max.abs_diff(min) + 1));
        members.insert_ascending(dates.iter().flatten().map(|date| date.abs_diff(min) as u32));
        let has_undated = dates.contains(&None);
        let is_selected = |date: i64| match date {
            NULL_INTEGER => has_undated,
            _ => date >= min && members.contains((date - min) as u32),
        };
        let selected = selection.create_empty();
        self.visit_selection(selection, Some(&[SERVICE_DATE].into()), &|indexes, batch| {
            let dates = list_dates(batch);
            let rows = indexes.iter().zip(dates.iter()).filter(|&(_, &date)| is_selected(date));
            selected.insert_ascending(rows.map(|(&index, _)| index));
            Ok(())
        })?;
        Ok(selected)
    }

    /// Returns the sum of the hashes of the rows, as in an input's digest.
    fn sum_values(
        &self,
        hasher: &RowHasher,
        selection: &Bitmap,
        attributes: Attributes,
    ) -> Result<u64, FileError> {
        let total = Mutex::new(0u64);
        self.visit_selection(selection, attributes, &|_, batch| {
            let sum = hasher.hash_values(batch).into_iter().fold(0, u128::wrapping_add);
            let mut total = total.lock();
            *total = total.wrapping_add(sum as u64);
            Ok(())
        })?;
        Ok(total.into_inner())
    }
}

impl SelectableRows for StoredRows {
    fn visit_selection(
        &self,
        selection: &Bitmap,
        attributes: Attributes,
        visit: SelectionVisitor,
    ) -> Result<(), FileError> {
        let loads = self.loads.get_chain().iter();
        let loads = Vec::from_iter(loads.filter(|load| selection.count_range(load.get_rows()) > 0));
        if loads.is_empty() {
            return Ok(());
        }
        let reader = self.file.open()?;
        loads.par_iter().try_for_each(|load| {
            list_blocks(&reader, load)?.par_iter().try_for_each(|located| {
                let indexes = selection.list_range(located.rows.clone());
                if indexes.is_empty() {
                    return Ok(());
                }
                let batch = self.read_whole_block(&reader, located, attributes)?;
                if indexes.len() == batch.row_count {
                    return visit(&indexes, &batch);
                }
                let offsets = indexes.iter().map(|index| index - located.rows.start as u32);
                visit(&indexes, &batch.take_rows(&Vec::from_iter(offsets)))
            })
        })
    }
}

/// Pairs as many of `records` as possible with equal `rows`, and passes the indexes of the row and
/// the record of each pair to `visit`. Among equal rows, those with the lowest indexes stay unpaired.
pub fn match_values(
    hasher: &RowHasher,
    directory: &Path,
    (stored, rows): (&impl SelectableRows, &Bitmap),
    (input, records): (&impl SelectableRows, &Bitmap),
    visit: impl Fn(&[(u32, u32)]) + Sync,
) -> Result<(), FileError> {
    let record_count = records.count_members();
    if record_count == 0 || rows.count_members() == 0 {
        return Ok(());
    }
    let (record_values, row_values) = (Spill::new(directory), Spill::new(directory));
    // The filter pays only if it drops most rows.
    let filter = (record_count < rows.count_members() / 4).then(|| PrefixFilter::new(record_count));
    input.visit_selection(records, None, &|indexes, batch| {
        let values = index_hashes(&hasher.hash_values(batch), indexes.iter().copied());
        filter
            .iter()
            .for_each(|filter| values.iter().for_each(|value| filter.insert(value.get_prefix())));
        record_values.add_values(&values)
    })?;
    stored.visit_selection(rows, None, &|indexes, batch| {
        let mut values = index_hashes(&hasher.hash_values(batch), indexes.iter().copied());
        filter
            .iter()
            .for_each(|filter| values.retain(|value| filter.may_contain(value.get_prefix())));
        row_values.add_values(&values)
    })?;
    join_values(&row_values, &record_values, records, |join| visit(&join.pairs))
}

/// Returns the values that [`join_values`] compares: 96 bits of each hash, and its index.
pub fn index_hashes(hashes: &[u128], indexes: impl Iterator<Item = u32>) -> Vec<u128> {
    hashes.iter().zip(indexes).map(|(hash, index)| hash >> 32 << 32 | u128::from(index)).collect()
}

/// Passes the result of each partition to `visit`, without records outside `selection`. See [`match_values`].
pub fn join_values(
    row_values: &Spill<u128>,
    record_values: &Spill<u128>,
    selection: &Bitmap,
    visit: impl Fn(ValueJoin) + Sync,
) -> Result<(), FileError> {
    let value_count = row_values.count_values() + record_values.count_values();
    let is_partial = selection.count_members() < record_values.count_values();
    iterate_partitions(value_count).try_for_each(|partition| {
        let (mut rows, mut records) =
            (row_values.read_sorted(partition)?, record_values.read_sorted(partition)?);
        records.retain(|&value| !is_partial || selection.contains(value as u32));
        let mut join = ValueJoin::default();
        while !rows.is_empty() || !records.is_empty() {
            let hash = rows.last().max(records.last()).map(|value| value >> 32);
            let [row, record] = [&mut rows, &mut records].map(|values| {
                values.pop_if(|value| Some(*value >> 32) == hash).map(|value| value as u32)
            });
            match row.zip(record) {
                Some(pair) => join.pairs.push(pair),
                None => {
                    join.unpaired_rows.extend(row);
                    join.unpaired_records.extend(record);
                }
            }
        }
        visit(join);
        Ok(())
    })
}

/// Returns the number of `rows` that equal no other of them.
pub fn count_unique_values(
    hasher: &RowHasher,
    directory: &Path,
    stored: &StoredRows,
    rows: &Bitmap,
) -> Result<u64, FileError> {
    let values = Spill::new(directory);
    stored
        .visit_selection(rows, None, &|_, batch| values.add_values(&hasher.hash_values(batch)))?;
    let count_partition = |partition| {
        let values = values.read_sorted(partition)?;
        Ok(values.chunk_by(u128::eq).filter(|equal| equal.len() == 1).count() as u64)
    };
    iterate_partitions(values.count_values()).map(count_partition).sum()
}

fn list_dates(batch: &RowBatch) -> std::borrow::Cow<'_, [i64]> {
    match batch.columns.get(&SERVICE_DATE) {
        Some(Column::Integers(dates)) => dates.into(),
        _ => vec![NULL_INTEGER; batch.row_count].into(),
    }
}
