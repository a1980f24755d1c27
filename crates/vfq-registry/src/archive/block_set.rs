//! A set of blocks whose size depends on the number of its ranges, not of its blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::block_id::{BlockId, Stream};

/// Blocks of the archive, by stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSet(BTreeMap<Stream, RangeSet<u64>>);

impl BlockSet {
    pub fn insert(&mut self, stream: Stream, indexes: Range<u64>) {
        if !indexes.is_empty() {
            self.0.entry(stream).or_default().insert(indexes);
        }
    }

    pub fn remove(&mut self, stream: Stream, indexes: Range<u64>) {
        if let Some(ranges) = self.0.get_mut(&stream).filter(|_| !indexes.is_empty()) {
            ranges.remove(indexes);
        }
    }

    pub fn contains(&self, id: BlockId) -> bool {
        self.skip_members(id) != id
    }

    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.intersect(other).iter().eq(self.iter())
    }

    pub fn overlaps(&self, stream: Stream, indexes: &Range<u64>) -> bool {
        self.0.get(&stream).is_some_and(|ranges| ranges.overlaps(indexes))
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let common = self.0.iter().filter_map(|(stream, ranges)| {
            Some((*stream, ranges.intersection(other.0.get(stream)?).collect()))
        });
        Self(common.collect())
    }

    /// Returns the first block from `id` on, in its stream, that is not in the set.
    pub fn skip_members(&self, id: BlockId) -> BlockId {
        let range = self.0.get(&id.stream).and_then(|ranges| ranges.get(&id.index));
        BlockId { index: range.map_or(id.index, |range| range.end), ..id }
    }

    /// Iterates from the highest tile level, which every proof needs, down to the entries.
    pub fn iter(&self) -> impl Iterator<Item = (Stream, Range<u64>)> {
        let streams = self.0.iter().rev();
        streams
            .flat_map(|(&stream, ranges)| ranges.iter().map(move |range| (stream, range.clone())))
    }
}
