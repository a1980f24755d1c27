//! The join by key, which decides for each key whether the input changes it.

use rayon::prelude::*;
use vfq_files::FileError;

use super::bitmap::{Bitmap, PrefixFilter};
use super::history::{History, list_key_states};
use super::input::Input;
use super::spill::{Spill, iterate_partitions};
use crate::declaration::{LoadMode, NO_VERSION, RecordVersion, VersionKind};
use crate::error::StoreError;
use crate::format::LOST_ROW;
use crate::format::key_entry::{KeyEntry, get_prefix};
use crate::refusal::Refusal;

/// The tag of a changed entry whose index is that of a record of the input, and not of a row.
pub const INPUT_TAG: u32 = 1;
/// The row of a key whose record was omitted. Unlike a tombstone, it lets a later load add the record.
const OMITTED_ROW: Option<(u64, u32)> = Some((0, LOST_ROW));

pub struct KeyJoin<'a> {
    pub history: &'a History,
    pub input: &'a Input,
    /// The index of the source's last `replace`. `--as-of` orders each later load after it.
    pub last_replace: Option<usize>,
    /// Without it, a record with the stored version always wins.
    pub checks_ties: bool,
    /// Whether a load of the source has a later `--as-of`.
    pub is_late: bool,
    /// The records of patients who have opted out, if there are any.
    pub omitted_records: Option<&'a Bitmap>,
    /// The rows that a `replace` replaces. Empty in other modes.
    pub range_rows: &'a Bitmap,
    /// The rows that no key keeps. It starts empty.
    pub removed_rows: &'a Bitmap,
    /// The records of changed keys. It starts empty.
    pub added_records: &'a Bitmap,
    /// Receives all entries of each changed key.
    pub changed_entries: &'a Spill<KeyEntry>,
}

#[derive(Default)]
pub struct KeyCounts {
    /// The records that are the rows of their keys after the load.
    pub winning_row_count: u64,
    pub superseded_count: u64,
    pub unmatched_deletion_count: u64,
    pub omitted_count: u64,
    /// The `range_rows` that have a key.
    keyed_range_count: u64,
    /// The first record that differs from another with its key and version, and that other.
    conflict: Option<(u32, u32)>,
    /// The first record whose version has another kind than another version of its key.
    first_incomparable: Option<u32>,
    /// The first record of a late load that would change a row with the same version.
    first_tied: Option<u32>,
    /// The keys that an append would change, and their first record.
    changed_count: u64,
    first_changed: Option<u32>,
}

/// The state of the join of one partition.
#[derive(Default)]
struct PartitionJoin {
    counts: KeyCounts,
    changed_entries: Vec<KeyEntry>,
    /// The value hashes and indexes of the live rows of the current key.
    live_rows: Vec<(u64, u32)>,
}

impl KeyJoin<'_> {
    /// Joins `input_entries` with the entries of `loads`.
    pub fn run(
        &self,
        input_entries: Spill<KeyEntry>,
        loads: &[usize],
    ) -> Result<KeyCounts, StoreError> {
        if !self.input.declaration.has_key()
            && (!self.is_replace() || self.history.count_key_entries(loads) == 0)
        {
            self.removed_rows.insert_all(self.range_rows);
            return Ok(KeyCounts::default());
        }
        let filter = self.build_filter(&input_entries, loads)?;
        let stored_entries =
            self.history.spill_key_entries(loads, filter.as_ref(), &self.input.directory)?;
        let join_partition = |partition| {
            let mut records = input_entries.read_partition(partition)?;
            records.sort_unstable_by_key(|record| (record.key, record.version, record.row));
            let join = self.join_partition(&records, &stored_entries.read_sorted(partition)?);
            self.changed_entries.add_values(&join.changed_entries).map(|()| join.counts)
        };
        let entry_count = input_entries.count_values() + stored_entries.count_values();
        let counts = iterate_partitions(entry_count).map(join_partition);
        let counts = counts.try_reduce(KeyCounts::default, |left, right| Ok(left.merge(right)))?;
        if let Some((record_index, other)) = counts.conflict {
            let (record_index, other_record_index) = (record_index.into(), other.into());
            let is_versioned = self.input.declaration.is_versioned;
            return Err(Refusal::ConflictingRecords {
                record_index,
                other_record_index,
                is_versioned,
            }
            .into());
        }
        if let Some(record_index) = counts.first_incomparable.map(u64::from) {
            return Err(Refusal::IncomparableVersions { record_index }.into());
        }
        if let Some(record_index) = counts.first_tied.map(u64::from) {
            return Err(Refusal::EqualVersions { record_index }.into());
        }
        if let Some(record_index) = counts.first_changed.map(u64::from) {
            return Err(
                Refusal::ChangedRecords { record_index, key_count: counts.changed_count }.into()
            );
        }
        if counts.keyed_range_count < self.range_rows.count_members() {
            self.remove_keyless_rows(&stored_entries)?;
        }
        Ok(counts)
    }

    /// Removes the rows of the range that have no key. Marking each row costs a contended write, so
    /// the join only counts them.
    fn remove_keyless_rows(&self, stored_entries: &Spill<KeyEntry>) -> Result<(), FileError> {
        let keyless_rows = self.range_rows.clone();
        iterate_partitions(stored_entries.count_values()).try_for_each(|partition| {
            let mut join = PartitionJoin::default();
            for state in list_key_states(&stored_entries.read_sorted(partition)?) {
                self.find_live_rows(&mut join, state);
                join.live_rows.iter().for_each(|&(_, row)| keyless_rows.remove(row));
            }
            Ok::<_, FileError>(())
        })?;
        self.removed_rows.insert_all(&keyless_rows);
        Ok(())
    }

    fn is_replace(&self) -> bool {
        self.input.declaration.mode == Some(LoadMode::Replace)
    }

    /// Returns the keys that the load can change, unless that is much of the source.
    fn build_filter(
        &self,
        input_entries: &Spill<KeyEntry>,
        loads: &[usize],
    ) -> Result<Option<PrefixFilter>, FileError> {
        let range_count = self.range_rows.count_members();
        let key_count = self.input.record_count + range_count;
        if key_count > self.history.count_key_entries(loads) / 2 {
            return Ok(None);
        }
        let filter = PrefixFilter::new(key_count);
        iterate_partitions(input_entries.count_values()).try_for_each(|partition| {
            let entries = input_entries.read_partition(partition)?;
            entries.iter().for_each(|entry| filter.insert(get_prefix(entry.key)));
            Ok::<_, FileError>(())
        })?;
        if range_count > 0 {
            let is_removed = |(_, row)| self.range_rows.contains(self.history.find_last_copy(row));
            self.history.visit_key_entries(loads, None, |entries| {
                let removed = entries.iter().filter(|entry| entry.row.is_some_and(is_removed));
                removed.for_each(|entry| filter.insert(get_prefix(entry.key)));
                Ok(())
            })?;
        }
        Ok(Some(filter))
    }

    fn join_partition(&self, records: &[KeyEntry], stored: &[KeyEntry]) -> PartitionJoin {
        let (mut join, mut states) = (PartitionJoin::default(), list_key_states(stored).peekable());
        for records in records.chunk_by(|left, right| left.key == right.key) {
            let key = records[0].key;
            while let Some(state) = states.next_if(|state| state[0].key < key) {
                self.join_absent_key(&mut join, state);
            }
            let state = states.next_if(|state| state[0].key == key).unwrap_or_default();
            self.join_key(&mut join, records, state);
        }
        states.for_each(|state| self.join_absent_key(&mut join, state));
        join
    }

    /// Handles a stored key that the input lacks. A `replace` takes its rows in the range.
    fn join_absent_key(&self, join: &mut PartitionJoin, state: &[KeyEntry]) {
        if self.is_replace() {
            self.find_live_rows(join, state);
            let row_count = join.live_rows.len();
            let removed = join.live_rows.extract_if(.., |(_, row)| self.range_rows.contains(*row));
            removed.for_each(|(_, row)| self.removed_rows.insert(row));
            if join.live_rows.len() < row_count {
                join.keep_live_rows(state[0].key, state[0].version);
            }
        }
    }

    /// `records` are sorted by version, and then by values, with deletions first.
    fn join_key(&self, join: &mut PartitionJoin, records: &[KeyEntry], state: &[KeyEntry]) {
        let declaration = &self.input.declaration;
        let get_values = |record: &KeyEntry| record.row.map(|(value_hash, _)| value_hash);
        let get_index = |record: &KeyEntry| record.row.map_or(record.tag, |(_, index)| index);
        let mut winners = records;
        for repetitions in records.chunk_by(|left, right| left.version == right.version) {
            let (first, last) = (&repetitions[0], &repetitions[repetitions.len() - 1]);
            if !declaration.has_multirow_keys && get_values(first) != get_values(last) {
                let (first, last) = (get_index(first), get_index(last));
                join.counts.conflict =
                    select_min(join.counts.conflict, Some((first.max(last), first.min(last))));
            }
            let has_rows = declaration.has_multirow_keys && first.row.is_some();
            winners = if has_rows { repetitions } else { &repetitions[..1] };
        }
        let KeyEntry { key, mut version, row, .. } = winners[0];
        let stored_version = state.first().map_or(NO_VERSION, |entry| entry.version);
        let is_comparable = |other| VersionKind::are_comparable(version, other);
        let is_ordered = is_comparable(stored_version);
        let follows_replace = || Some(state[0].tag as usize) <= self.last_replace;
        if !(is_ordered || self.is_replace() || follows_replace())
            || !records.iter().all(|record| is_comparable(record.version))
        {
            join.counts.first_incomparable =
                select_min(join.counts.first_incomparable, Some(get_index(&winners[0])));
        }
        let (mode, first_index) = (declaration.get_mode(), get_index(&winners[0]));
        let stored_row = state.first().map(|entry| entry.row);
        // A deletion often has the version of the row that it deletes, so it wins a tie in any order.
        let is_tied = self.checks_ties
            && mode == LoadMode::Upsert
            && declaration.is_versioned
            && version == stored_version
            && row.is_some();
        if !declaration.is_versioned {
            version = stored_version;
        } else if is_ordered && version < stored_version && !self.is_replace()
            || is_tied && stored_row == Some(None)
        {
            join.counts.superseded_count += records.len() as u64;
            return;
        }
        join.counts.superseded_count += (records.len() - winners.len()) as u64;

        self.find_live_rows(join, state);
        let stored_values = join.live_rows.iter().map(|&(value_hash, _)| value_hash);
        let mut is_unchanged = stored_values.clone().eq(winners.iter().filter_map(get_values));
        let kept_winners: Vec<_>;
        if let Some(omitted) = self.omitted_records
            && winners.iter().any(|winner| omitted.contains(get_index(winner)))
            // An earlier release can have stored the rows, and an append changes no record.
            && !(is_unchanged && mode == LoadMode::Append)
        {
            let is_kept = |winner: &KeyEntry| !omitted.contains(get_index(winner));
            kept_winners = winners.iter().copied().filter(is_kept).collect();
            join.counts.omitted_count += (winners.len() - kept_winners.len()) as u64;
            winners = &kept_winners;
            is_unchanged = stored_values.eq(winners.iter().filter_map(get_values));
        }
        join.counts.winning_row_count += row.map_or(0, |_| winners.len() as u64);
        let omitted_entry = KeyEntry { key, tag: 0, version, row: OMITTED_ROW };
        let is_new_key = stored_row.is_none_or(|row| row == OMITTED_ROW);

        if is_unchanged && winners.is_empty() {
            if state.is_empty() || version != stored_version {
                join.changed_entries.push(omitted_entry);
            }
        } else if is_unchanged {
            join.counts.unmatched_deletion_count += u64::from(row.is_none());
            if is_new_key || version != stored_version {
                join.keep_live_rows(key, version);
            }
        } else if mode == LoadMode::Append && !is_new_key {
            join.counts.changed_count += 1;
            join.counts.first_changed = select_min(join.counts.first_changed, Some(first_index));
        } else if is_tied && self.is_late && !join.live_rows.is_empty() {
            join.counts.first_tied = select_min(join.counts.first_tied, Some(first_index));
        } else {
            join.changed_entries.extend(winners.is_empty().then_some(omitted_entry));
            join.live_rows.iter().for_each(|&(_, row)| self.removed_rows.insert(row));
            for winner in winners {
                winner.row.inspect(|&(_, record)| self.added_records.insert(record));
                join.changed_entries.push(KeyEntry { tag: INPUT_TAG, version, ..*winner });
            }
        }
    }

    /// Sets `live_rows`, sorted by values as `state` is, and counts those of the range.
    fn find_live_rows(&self, join: &mut PartitionJoin, state: &[KeyEntry]) {
        let rows = state
            .iter()
            .filter_map(|entry| entry.map_index(|row| self.history.find_last_copy(row)).row);
        join.live_rows.clear();
        join.live_rows.extend(rows.filter(|&(_, row)| self.history.live_rows.contains(row)));
        let range_rows = join.live_rows.iter().filter(|&&(_, row)| self.range_rows.contains(row));
        join.counts.keyed_range_count += range_rows.count() as u64;
    }
}

impl PartitionJoin {
    /// Gives `key` exactly the `live_rows`, or a tombstone if there are none.
    fn keep_live_rows(&mut self, key: u128, version: RecordVersion) {
        let rows = self
            .live_rows
            .iter()
            .copied()
            .map(Some)
            .chain(self.live_rows.is_empty().then_some(None));
        self.changed_entries.extend(rows.map(|row| KeyEntry { key, tag: 0, version, row }));
    }
}

impl KeyCounts {
    fn merge(self, other: Self) -> Self {
        Self {
            winning_row_count: self.winning_row_count + other.winning_row_count,
            superseded_count: self.superseded_count + other.superseded_count,
            unmatched_deletion_count: self.unmatched_deletion_count
                + other.unmatched_deletion_count,
            omitted_count: self.omitted_count + other.omitted_count,
            first_tied: select_min(self.first_tied, other.first_tied),
            keyed_range_count: self.keyed_range_count + other.keyed_range_count,
            conflict: select_min(self.conflict, other.conflict),
            first_incomparable: select_min(self.first_incomparable, other.first_incomparable),
            changed_count: self.changed_count + other.changed_count,
            first_changed: select_min(self.first_changed, other.first_changed),
        }
    }
}

fn select_min<T: Ord>(left: Option<T>, right: Option<T>) -> Option<T> {
    left.into_iter().chain(right).min()
}
