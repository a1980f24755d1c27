//! The sum of the encoded cells of many owners, each of which is the adversary.

use smallvec::SmallVec;

use super::cells::{CellCodec, CellError, Columns, decode_columns};
use super::keys::WORD_BITS;
use crate::aggregate::{Aggregate, MeasureTotal};
use crate::interner::TupleInterner;
use crate::scan::{GroupKey, GroupTotals};

/// Adds up the encoded cells of many owners. The totals of 2^32 valid owners cannot overflow.
pub struct CellAccumulator {
    codec: CellCodec,
    /// Numbers the groups by the words of their keys. The partition is above the first word.
    groups: TupleInterner,
    /// The key of each group.
    keys: Vec<GroupKey>,
    /// The total and the greatest count of each group.
    counts: Vec<[u64; 2]>,
    /// One entry for each group and measure.
    measures: Vec<(MeasureTotal, MeasureMagnitude)>,
    /// The buffers for one owner's cells, and for the group of each.
    cells: Columns,
    group_indexes: Vec<usize>,
}

/// The total of one group over owners, and the size of its largest contributions.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupSummary {
    /// The sum of the owners' cells.
    pub total: Aggregate,
    /// The greatest count of any one owner.
    pub max_count: u64,
    /// One entry for each measure.
    pub magnitudes: SmallVec<[MeasureMagnitude; 2]>,
}

/// The absolute values of the owners' sums of one measure in one group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct MeasureMagnitude {
    /// The greatest of them.
    pub max_absolute_sum: u64,
    /// Their sum.
    pub total_absolute_sum: u128,
}

impl CellAccumulator {
    /// Starts without any group.
    pub fn new(codec: CellCodec) -> Self {
        let groups = TupleInterner::new(codec.key_layout().word_count());
        let (keys, counts, measures, cells, group_indexes) = Default::default();
        Self { codec, groups, keys, counts, measures, cells, group_indexes }
    }

    /// Adds what [`CellCodec::decode_cells`] accepts to the groups of the owners' `partition`.
    /// Returns the owner's total count. After an error the totals are unchanged.
    ///
    /// # Panics
    /// If `partition` is 2^24 or more, which exceeds the number of owners.
    pub fn add_cells(
        &mut self,
        partition: u32,
        bytes: &[u8],
        row_count: u64,
    ) -> Result<u64, CellError> {
        assert_eq!(partition >> (u64::BITS - WORD_BITS), 0, "partition {partition} is too large");
        let total_count = decode_columns(&self.codec, bytes, row_count, &mut self.cells)?;
        if partition > 0 {
            let first_words = self.cells.keys.iter_mut().step_by(self.groups.width());
            first_words.for_each(|word| *word |= u64::from(partition) << WORD_BITS);
        }
        self.groups.intern_all(&self.cells.keys, &mut self.group_indexes);
        if self.groups.tuple_count() > self.keys.len() {
            self.admit_new_groups()?;
        }
        let (counts, measure_count) = (&mut self.counts[..], self.codec.measure_bounds.len());
        for (&index, &count) in self.group_indexes.iter().zip(&self.cells.counts) {
            let [total, max_count] = counts[index];
            counts[index] = [total + count, max_count.max(count)];
        }
        let cell_measures = self.cells.measures.chunks_exact(measure_count.max(1));
        for (&index, sums) in self.group_indexes.iter().zip(cell_measures) {
            let totals = self.measures[index * measure_count..].iter_mut();
            for ((total, magnitude), &(non_null_count, sum)) in totals.zip(sums) {
                total.non_null_count += non_null_count;
                total.sum += i128::from(sum);
                magnitude.max_absolute_sum = magnitude.max_absolute_sum.max(sum.unsigned_abs());
                magnitude.total_absolute_sum += u128::from(sum.unsigned_abs());
            }
        }
        Ok(total_count)
    }

    /// Iterates over the cells of the last owner that was added: each group's index and its count.
    pub fn list_last_counts(&self) -> impl Iterator<Item = (usize, u64)> {
        self.group_indexes.iter().copied().zip(self.cells.counts.iter().copied())
    }

    /// Returns, for each of those cells and each measure, the number of non-NULL values and their sum.
    pub fn get_last_measures(&self) -> &[(u64, i64)] {
        &self.cells.measures
    }

    /// Returns the key of each group, by index.
    pub fn group_keys(&self) -> &[GroupKey] {
        &self.keys
    }

    /// Returns the number of groups that have a row.
    pub fn group_count(&self) -> usize {
        self.keys.len()
    }

    /// Iterates over the groups that have a row, in the order of their first cells.
    pub fn list_groups(&self) -> impl Iterator<Item = (GroupKey, GroupSummary)> {
        (0..self.keys.len()).map(|index| self.get_group(index))
    }

    /// Returns the group at `index` of [`Self::group_keys`].
    pub fn get_group(&self, index: usize) -> (GroupKey, GroupSummary) {
        let measure_count = self.codec.measure_bounds.len();
        let (measures, magnitudes) =
            self.measures[index * measure_count..][..measure_count].iter().copied().unzip();
        let [count, max_count] = self.counts[index];
        let total = Aggregate { count, measures };
        (self.keys[index].clone(), GroupSummary { total, max_count, magnitudes })
    }

    /// Returns the totals so far.
    pub fn get_totals(&self) -> GroupTotals {
        self.list_groups().map(|(key, group)| (key, group.total)).collect()
    }

    /// Returns the totals.
    pub fn finish(self) -> GroupTotals {
        self.get_totals()
    }

    /// Parses the keys of the groups that have none yet, or removes them all if one is invalid.
    #[cold]
    fn admit_new_groups(&mut self) -> Result<(), CellError> {
        let parse_key = |index| {
            let mut words = SmallVec::<[u64; 4]>::from(self.groups.get_tuple(index));
            let partition = (words[0] >> WORD_BITS) as u32;
            words[0] %= 1 << WORD_BITS;
            Some(GroupKey { partition, values: self.codec.key_layout().parse_key(&words)? })
        };
        let new_groups = self.keys.len()..self.groups.tuple_count();
        let Some(keys) = new_groups.map(parse_key).collect::<Option<Vec<_>>>() else {
            self.groups.truncate(self.keys.len());
            return Err(CellError::InvalidKey);
        };
        self.keys.extend(keys);
        self.counts.resize(self.keys.len(), [0; 2]);
        self.measures.resize(self.keys.len() * self.codec.measure_bounds.len(), Default::default());
        Ok(())
    }
}
