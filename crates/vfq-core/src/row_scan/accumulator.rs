//! The sum of the encoded cells of many owners, each of which is the adversary.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::cells::{CellCodec, CellError, decode_records};
use crate::aggregate::{Aggregate, MeasureTotal};
use crate::scan::{GroupKey, GroupTotals};

/// Adds up the encoded cells of many owners. The totals of 2^32 valid owners cannot overflow.
#[derive(Debug, Clone)]
pub struct CellAccumulator {
    codec: CellCodec,
    groups: GroupTable,
    /// One entry for each group and measure, in the order of [`Group::index`].
    measures: Vec<(MeasureTotal, MeasureMagnitude)>,
    /// The buffer for one owner's records.
    records: Vec<u64>,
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

#[derive(Debug, Clone, Default)]
struct GroupTable {
    entries: HashTable<Group>,
    /// Its seed is secret, so that an owner cannot choose colliding keys.
    hasher: RandomState,
    /// The key of each group, in the order of [`Group::index`].
    words: Vec<u64>,
}

#[derive(Debug, Clone)]
struct Group {
    /// The number of groups that were inserted earlier.
    index: u32,
    partition: u32,
    /// A copy of the first word of the key, which is usually the only one.
    first_word: u64,
    count: u64,
    max_count: u64,
}

impl CellAccumulator {
    /// Starts without any group.
    pub fn new(codec: CellCodec) -> Self {
        Self { codec, groups: GroupTable::default(), measures: Vec::new(), records: Vec::new() }
    }

    /// Adds what [`CellCodec::decode_cells`] accepts to the groups of the owners' `partition`.
    /// Returns the owner's total count. After an error the totals are unchanged.
    pub fn add_cells(
        &mut self,
        partition: u32,
        bytes: &[u8],
        row_count: u64,
    ) -> Result<u64, CellError> {
        let Self { codec, groups, measures, records } = self;
        let total_count = decode_records(codec, bytes, row_count, records)?;
        let cells =
            records.chunks_exact(codec.record_length()).map(|cell| codec.split_record(cell));
        let layout = codec.key_layout();
        if layout.has_invalid_words() {
            for (words, ..) in cells.clone() {
                if groups.find_group(partition, words).is_none() {
                    layout.parse_key(words).ok_or(CellError::InvalidKey)?;
                }
            }
        }
        for (words, count, sums) in cells {
            let group = match groups.find_group(partition, words) {
                Some(group) => group,
                None => {
                    measures.resize(measures.len() + sums.len(), Default::default());
                    groups.insert_group(partition, words)
                }
            };
            (group.count, group.max_count) = (group.count + count, group.max_count.max(count));
            for (index, &[null_count, sum]) in (group.index as usize * sums.len()..).zip(sums) {
                let ((total, magnitude), sum) = (&mut measures[index], sum.cast_signed());
                total.non_null_count += count - null_count;
                total.sum += i128::from(sum);
                magnitude.max_absolute_sum = magnitude.max_absolute_sum.max(sum.unsigned_abs());
                magnitude.total_absolute_sum += u128::from(sum.unsigned_abs());
            }
        }
        Ok(total_count)
    }

    /// Returns the number of groups that have a row.
    pub fn group_count(&self) -> usize {
        self.groups.entries.len()
    }

    /// Iterates over the groups that have a row, in the order of their first cells.
    pub fn list_groups(&self) -> impl Iterator<Item = (GroupKey, GroupSummary)> {
        let mut groups = Vec::from_iter(&self.groups.entries);
        groups.sort_unstable_by_key(|group| group.index);
        groups.into_iter().map(|group| {
            let layout = self.codec.key_layout();
            let values = layout.parse_key(group.select(&self.groups.words, layout.word_count()));
            let values = values.expect("add_cells has checked the key");
            let (measures, magnitudes) = group
                .select(&self.measures, self.codec.measure_bounds.len())
                .iter()
                .copied()
                .unzip();
            let total = Aggregate { count: group.count, measures };
            let summary = GroupSummary { total, max_count: group.max_count, magnitudes };
            (GroupKey { partition: group.partition, values }, summary)
        })
    }

    /// Returns the totals so far.
    pub fn get_totals(&self) -> GroupTotals {
        self.list_groups().map(|(key, group)| (key, group.total)).collect()
    }

    /// Returns the totals.
    pub fn finish(self) -> GroupTotals {
        self.get_totals()
    }
}

impl GroupTable {
    #[inline(always)]
    fn find_group(&mut self, partition: u32, words: &[u64]) -> Option<&mut Group> {
        self.entries.find_mut(hash_key(&self.hasher, partition, words), |group| {
            (group.partition, group.first_word) == (partition, words[0])
                && (words.len() == 1 || group.select(&self.words, words.len()) == words)
        })
    }

    #[cold]
    fn insert_group(&mut self, partition: u32, words: &[u64]) -> &mut Group {
        let index = self.entries.len().try_into().expect("2^32 groups exceed the memory");
        let group = Group { index, partition, first_word: words[0], count: 0, max_count: 0 };
        self.words.extend(words);
        let hash_group = |group: &Group| {
            hash_key(&self.hasher, group.partition, group.select(&self.words, words.len()))
        };
        self.entries.insert_unique(hash_group(&group), group, hash_group).into_mut()
    }
}

impl Group {
    /// Returns this group's part of `items`, which has `length` items for each group.
    fn select<'a, T>(&self, items: &'a [T], length: usize) -> &'a [T] {
        &items[self.index as usize * length..][..length]
    }
}

#[inline(always)]
fn hash_key(state: &RandomState, partition: u32, words: &[u64]) -> u64 {
    let mut hasher = state.build_hasher();
    hasher.write_u32(partition);
    hasher.write_u64(words[0]);
    words[1..].iter().for_each(|&word| hasher.write_u64(word));
    hasher.finish()
}
