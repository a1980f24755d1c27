//! Which retracted rows still have their values. An erasure spares those that a pin holds, so a load
//! that counts as erased can have some.

use std::ops::Range;
use std::sync::Arc;

use vfq_files::FileError;

use crate::load_list::LoadEntry;
use crate::stored_rows::{StoredRows, list_blocks};

/// The rows of a row commitment: the first `appended_count`, without those of the first
/// `purged_count` retractions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the description of the type covers its fields")]
pub struct CommittedRows {
    pub appended_count: u64,
    pub purged_count: u64,
}

impl StoredRows {
    /// Returns whether the value of any of `rows` has been erased.
    pub fn has_erased_rows(&self, rows: CommittedRows) -> Result<bool, FileError> {
        let mut indexes = self.list_retractions(rows.purged_count..self.get_erased_count());
        indexes.retain(|&row| row < rows.appended_count);
        Ok(self.count_by_erasure(indexes)?.0 > 0)
    }

    /// Returns whether [`erase_unpinned_rows`](crate::erase_unpinned_rows) has a row to erase.
    pub fn has_erasable_rows(&self, count: u64, pins: &[CommittedRows]) -> Result<bool, FileError> {
        let erased_count = self.get_erased_count();
        Ok(!self.list_unpinned_rows(erased_count..count, pins).is_empty()
            || self.count_by_erasure(self.list_unpinned_rows(0..erased_count, pins))?.1 > 0)
    }

    /// Returns the number of rows of `pin` among the first `count` retractions.
    pub fn count_pinned_retractions(&self, pin: CommittedRows, count: u64) -> u64 {
        let count_rows = |load: &Arc<LoadEntry>| {
            let numbers = load.get_retractions();
            let [start, end] = [pin.purged_count, count.max(pin.purged_count)]
                .map(|number| (number.clamp(numbers.start, numbers.end) - numbers.start) as usize);
            let rows = &load.retracted_rows[start..end];
            rows.partition_point(|&row| u64::from(row) < pin.appended_count) as u64
        };
        self.loads.get_chain().iter().map(count_rows).sum()
    }

    /// Returns the rows of the retractions with `numbers` that none of `pins` holds.
    pub(super) fn list_unpinned_rows(
        &self,
        numbers: Range<u64>,
        pins: &[CommittedRows],
    ) -> Vec<u64> {
        let is_pinned = |number, row| {
            pins.iter().any(|pin| number >= pin.purged_count && row < pin.appended_count)
        };
        let rows = self.list_retractions(numbers.clone()).into_iter().zip(numbers);
        rows.filter(|&(row, number)| !is_pinned(number, row)).map(|(row, _)| row).collect()
    }

    /// Returns the numbers of `rows` that the file has without and with values. Those of the history
    /// source count as neither.
    fn count_by_erasure(&self, mut rows: Vec<u64>) -> Result<(usize, usize), FileError> {
        rows.sort_unstable();
        let (mut rows, mut counts) = (&rows[..], (0, 0));
        while let Some(&first_row) = rows.first() {
            let reader = self.file.open()?;
            for located in list_blocks(&reader, self.find_load(first_row)?)? {
                let selected;
                (selected, rows) =
                    rows.split_at(rows.partition_point(|&row| row < located.rows.end));
                let Some(block) = located.block.filter(|_| !selected.is_empty()) else { continue };
                let leaves = block.read_erased_leaves(&reader)?;
                let is_erased =
                    |&row: &&u64| leaves.contains_key(&((row - located.rows.start) as u32));
                let erased_count = selected.iter().filter(is_erased).count();
                counts = (counts.0 + erased_count, counts.1 + selected.len() - erased_count);
            }
        }
        Ok(counts)
    }
}
