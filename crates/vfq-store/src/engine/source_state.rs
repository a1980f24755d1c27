//! The stored loads, live rows and keys of the source that a load changes.

use std::collections::BTreeSet;

use vfq_files::FileError;

use super::bitmap::Bitmap;
use super::history::{History, KeyChain};
use super::scan::{DateCounts, SelectableRows};
use crate::declaration::{Declaration, LoadMode};
use crate::error::StoreError;

/// One source before a load.
pub struct SourceState<'a> {
    pub history: &'a History,
    /// The indexes of its active loads.
    pub loads: Vec<usize>,
    pub key_chain: KeyChain,
    /// Its live rows.
    pub rows: Bitmap,
    pub dates: DateCounts,
}

impl<'a> SourceState<'a> {
    /// `loads` are the active loads of `source`.
    pub fn read(history: &'a History, source: &str, loads: Vec<usize>) -> Result<Self, StoreError> {
        let rows = history.select_rows(|_, load| load.header.source.get_name() == Some(source));
        let rows = rows.intersect(&history.live_rows);
        let dates = history.stored.count_dates(&rows)?;
        Ok(Self { history, key_chain: history.build_key_chain(&loads), loads, rows, dates })
    }

    /// Returns the rows that a `replace` replaces, or none in another mode.
    pub fn select_range(&self, declaration: &Declaration) -> Result<Bitmap, FileError> {
        let dates = self.dates.keys().copied().filter(|&date| declaration.range.contains(date));
        let dates =
            BTreeSet::from_iter(dates.filter(|_| declaration.mode == Some(LoadMode::Replace)));
        match dates.len() {
            0 => Ok(self.rows.create_empty()),
            date_count if date_count == self.dates.len() => Ok(self.rows.clone()),
            _ => self.history.stored.select_dates(&self.rows, &dates),
        }
    }
}
