//! Numbers distinct tuples of words, so that their data can live in flat arrays.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;

/// The cache has this many entries for each tuple, so that few tuples collide.
const CACHE_ENTRIES_PER_TUPLE: usize = 16;
/// The most entries of the cache: 1 MiB.
const MAX_CACHE_ENTRIES: usize = 1 << 18;
/// 2^64 divided by the golden ratio.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Assigns consecutive indexes to distinct tuples of one width, in order of first appearance.
///
/// Tuples of one word are fastest.
pub struct TupleInterner {
    width: usize,
    /// A secret of this table, since other parties choose the tuples. No result depends on it.
    seed: u64,
    words: Vec<u64>,
    /// The first word and the index of each tuple.
    entries: HashTable<(u64, usize)>,
    /// A direct-mapped cache of indexes for [`Self::intern_all`]. Any entry can be wrong.
    cache: Vec<u32>,
}

impl TupleInterner {
    /// Creates an empty interner for tuples of `width` words, at least one.
    pub fn new(width: usize) -> Self {
        let seed = RandomState::new().hash_one(width);
        Self { width, seed, words: Vec::new(), entries: HashTable::new(), cache: Vec::new() }
    }

    /// Returns the number of words in a tuple.
    pub fn width(&self) -> usize {
        self.width
    }

    /// Returns the number of distinct tuples.
    pub fn tuple_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the tuple with `index`.
    #[inline]
    pub fn get_tuple(&self, index: usize) -> &[u64] {
        &self.words[index * self.width..][..self.width]
    }

    /// Returns the index of `tuple`, which is added if it is new.
    #[inline(always)]
    pub fn intern(&mut self, tuple: &[u64]) -> usize {
        let hash = hash_tuple(self.seed, tuple);
        let is_match = |&(first_word, index): &(u64, usize)| {
            first_word == tuple[0] && (tuple.len() == 1 || self.get_tuple(index).iter().eq(tuple))
        };
        match self.entries.find(hash, is_match) {
            Some(&(_, index)) => index,
            None => self.insert(hash, tuple),
        }
    }

    /// Interns each of the concatenated `tuples`, and replaces `indexes` with the results.
    pub fn intern_all(&mut self, tuples: &[u64], indexes: &mut Vec<usize>) {
        let entry_count =
            ((self.tuple_count() + 1) * CACHE_ENTRIES_PER_TUPLE).min(MAX_CACHE_ENTRIES);
        if self.cache.len() < entry_count {
            self.cache = vec![0; entry_count.next_power_of_two()];
        }
        indexes.resize(tuples.len() / self.width, 0);
        // A constant width unrolls the loops over a tuple.
        match self.width {
            1 => self.intern_cached(tuples, 1, indexes),
            2 => self.intern_cached(tuples, 2, indexes),
            width => self.intern_cached(tuples, width, indexes),
        }
    }

    /// Removes the tuples with an index of `tuple_count` or more.
    pub fn truncate(&mut self, tuple_count: usize) {
        self.entries.retain(|(_, index)| *index < tuple_count);
        self.words.truncate(tuple_count * self.width);
    }

    #[inline(always)]
    fn intern_cached(&mut self, tuples: &[u64], width: usize, indexes: &mut [usize]) {
        let mut cache = std::mem::take(&mut self.cache);
        let shift = u64::BITS - cache.len().ilog2();
        for (index, tuple) in indexes.iter_mut().zip(tuples.chunks_exact(width)) {
            // Other parties can make this hash collide, which only costs the full lookup.
            let hash = tuple.iter().fold(0, |hash, word| (hash ^ word).wrapping_mul(MULTIPLIER));
            let entry = &mut cache[(hash >> shift) as usize];
            *index = *entry as usize;
            let cached = self.words.get(*index * width..(*index + 1) * width);
            if !cached
                .is_some_and(|cached| cached.iter().zip(tuple).all(|(left, right)| left == right))
            {
                std::hint::cold_path();
                *index = self.intern(tuple);
                *entry = *index as u32;
            }
        }
        self.cache = cache;
    }

    #[inline(never)]
    fn insert(&mut self, hash: u64, tuple: &[u64]) -> usize {
        assert_eq!(tuple.len(), self.width);
        let index = self.tuple_count();
        self.words.extend_from_slice(tuple);
        self.entries.insert_unique(hash, (tuple[0], index), |&(first_word, index)| {
            let other_words = &self.words[index * self.width..][1..self.width];
            hash_tuple(hash_tuple(self.seed, &[first_word]), other_words)
        });
        index
    }
}

/// Mixes each word in with two folded multiplications, so that high bits reach the low ones.
#[inline]
fn hash_tuple(seed: u64, tuple: &[u64]) -> u64 {
    let mix = |word: u64| {
        let product = u128::from(word) * u128::from(MULTIPLIER);
        product as u64 ^ (product >> 64) as u64
    };
    tuple.iter().fold(seed, |state, word| mix(mix(state ^ word)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_tuples_in_order_and_removes_truncated_ones() {
        let mut interner = TupleInterner::new(2);
        for index in (0..100).chain(0..100) {
            assert_eq!(interner.intern(&[index / 10, index % 10]), index as usize);
        }
        interner.truncate(42);
        assert_eq!(interner.intern(&[4, 1]), 41);
        assert_eq!(interner.intern(&[9, 9]), 42);
        assert_eq!(interner.get_tuple(42), [9, 9]);
    }

    #[test]
    fn cached_lookups_agree_with_plain_ones_across_truncation() {
        for width in 1..=3 {
            let [mut cached, mut plain] = [width; 2].map(TupleInterner::new);
            let mut indexes = Vec::new();
            for step in 1..40 {
                let words = Vec::from_iter((0..6 * step).map(|index| index * index * step % 23));
                cached.intern_all(&words, &mut indexes);
                assert!(words.chunks(width).map(|tuple| plain.intern(tuple)).eq(indexes.clone()));
                cached.truncate(step as usize % 16);
                plain.truncate(step as usize % 16);
            }
        }
    }
}
