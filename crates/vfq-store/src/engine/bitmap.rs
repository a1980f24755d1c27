//! Sets of indexes and of hashes that threads change concurrently.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A set of indexes below a fixed size.
pub struct Bitmap(Vec<AtomicU64>);

/// A superset of a set of uniformly distributed hashes, which keeps only their high bits.
pub struct PrefixFilter {
    prefixes: Bitmap,
    shift: u32,
}

impl Bitmap {
    pub fn new(size: u64) -> Self {
        Self((0..size.div_ceil(64)).map(|_| AtomicU64::new(0)).collect())
    }

    /// Returns an empty set of the same size.
    pub fn create_empty(&self) -> Self {
        Self::new(self.0.len() as u64 * 64)
    }

    /// Returns `false` for an index beyond the size.
    pub fn contains(&self, index: u32) -> bool {
        self.0
            .get(index as usize / 64)
            .is_some_and(|word| word.load(Relaxed) >> (index % 64) & 1 == 1)
    }

    pub fn insert(&self, index: u32) {
        self.0[index as usize / 64].fetch_or(1 << (index % 64), Relaxed);
    }

    pub fn remove(&self, index: u32) {
        self.0[index as usize / 64].fetch_and(!(1 << (index % 64)), Relaxed);
    }

    pub fn insert_all(&self, other: &Self) {
        self.0
            .iter()
            .zip(&other.0)
            .for_each(|(own, other)| _ = own.fetch_or(other.load(Relaxed), Relaxed));
    }

    pub fn insert_range(&self, range: Range<u64>) {
        list_masks(range).for_each(|(index, mask)| _ = self.0[index].fetch_or(mask, Relaxed));
    }

    /// Inserts ascending `indexes` with one write for each word.
    pub fn insert_ascending(&self, indexes: impl IntoIterator<Item = u32>) {
        let (mut word_index, mut mask) = (0, 0);
        for index in indexes {
            if index as usize / 64 != word_index && mask != 0 {
                self.0[word_index].fetch_or(std::mem::take(&mut mask), Relaxed);
            }
            (word_index, mask) = (index as usize / 64, mask | 1 << (index % 64));
        }
        if mask != 0 {
            self.0[word_index].fetch_or(mask, Relaxed);
        }
    }

    pub fn count_members(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.load(Relaxed).count_ones())).sum()
    }

    pub fn count_range(&self, range: Range<u64>) -> u64 {
        let words = list_masks(range).map(|(index, mask)| self.0[index].load(Relaxed) & mask);
        words.map(|word| u64::from(word.count_ones())).sum()
    }

    /// Returns the members in `range`, ascending.
    pub fn list_range(&self, range: Range<u64>) -> Vec<u32> {
        let mut indexes = Vec::new();
        for (index, mask) in list_masks(range) {
            let (mut word, first) = (self.0[index].load(Relaxed) & mask, index as u32 * 64);
            if word == u64::MAX {
                indexes.extend(first..first + 64);
                continue;
            }
            while word != 0 {
                indexes.push(first + word.trailing_zeros());
                word &= word - 1;
            }
        }
        indexes
    }

    pub fn list_members(&self) -> Vec<u32> {
        self.list_range(0..self.0.len() as u64 * 64)
    }

    pub fn intersect(&self, other: &Self) -> Self {
        self.combine(other, |own, other| own & other)
    }

    pub fn subtract(&self, other: &Self) -> Self {
        self.combine(other, |own, other| own & !other)
    }

    /// Returns the function that gives the number of members below an index.
    pub fn index_ranks(&self) -> impl Fn(u32) -> u32 + Sync {
        let mut total = 0;
        let ranks = Vec::from_iter(self.0.iter().map(|word| {
            let rank = total;
            total += word.load(Relaxed).count_ones();
            rank
        }));
        move |index| {
            let word = self.0[index as usize / 64].load(Relaxed);
            ranks[index as usize / 64] + (word & !(u64::MAX << (index % 64))).count_ones()
        }
    }

    fn combine(&self, other: &Self, combine_words: impl Fn(u64, u64) -> u64) -> Self {
        let pairs = self.0.iter().zip(&other.0);
        Self(
            pairs
                .map(|(own, other)| combine_words(own.load(Relaxed), other.load(Relaxed)).into())
                .collect(),
        )
    }
}

impl Clone for Bitmap {
    fn clone(&self) -> Self {
        self.intersect(self)
    }
}

impl PrefixFilter {
    /// Admits about 0.4% of other hashes, up to a million members.
    pub fn new(member_count: u64) -> Self {
        let bit_count = (member_count.max(1).ilog2() + 9).clamp(18, 28);
        Self { prefixes: Bitmap::new(1 << bit_count), shift: u32::BITS - bit_count }
    }

    /// `prefix` is the high 32 bits of a hash.
    pub fn insert(&self, prefix: u32) {
        self.prefixes.insert(prefix >> self.shift);
    }

    pub fn may_contain(&self, prefix: u32) -> bool {
        self.prefixes.contains(prefix >> self.shift)
    }

    pub fn may_overlap(&self, (first, last): (u32, u32)) -> bool {
        let range = u64::from(first >> self.shift)..u64::from(last >> self.shift) + 1;
        list_masks(range).any(|(index, mask)| self.prefixes.0[index].load(Relaxed) & mask != 0)
    }
}

/// Returns the index of each word with bits of `range`, and those bits.
fn list_masks(range: Range<u64>) -> impl Iterator<Item = (usize, u64)> {
    let end_word = if range.is_empty() { 0 } else { range.end.div_ceil(64) };
    (range.start / 64..end_word).map(move |word| {
        let low_mask = u64::MAX << range.start.saturating_sub(word * 64);
        (word as usize, low_mask & u64::MAX >> (word * 64 + 64).saturating_sub(range.end))
    })
}
