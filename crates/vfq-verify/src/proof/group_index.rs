//! Numbers the groups of a scan. Every selected cell of every owner is looked up here.

use vfq_core::interner::TupleInterner;

/// The cache has this many entries for each group, so that few groups collide.
const CACHE_ENTRIES_PER_GROUP: usize = 16;
/// The most entries of the cache: 1 MiB.
const MAX_CACHE_ENTRIES: usize = 1 << 16;

/// A [`TupleInterner`] with a direct-mapped cache in front of it.
pub(super) struct GroupIndex {
    tuples: TupleInterner,
    /// Tuples of one word, each with its index. The length is a power of two, or 0.
    cache: Vec<(u64, usize)>,
}

impl GroupIndex {
    pub fn new(width: usize) -> Self {
        Self { tuples: TupleInterner::new(width), cache: Vec::new() }
    }

    pub fn tuples(&self) -> &TupleInterner {
        &self.tuples
    }

    /// Starts `indexes` with the index of each tuple in `words`, which is added if it is new.
    #[inline(always)]
    pub fn intern_all(&mut self, words: &[u64], indexes: &mut Vec<usize>) {
        if self.cache.is_empty() {
            return self.tuples.intern_all(words, indexes);
        } else if indexes.len() < words.len() {
            indexes.resize(words.len(), 0);
        }
        let cache = &mut self.cache[..];
        let shift = u64::BITS - cache.len().ilog2();
        for (index, &word) in indexes.iter_mut().zip(words) {
            // Fibonacci hashing. Owners can make it collide, which only costs the full lookup.
            let entry = &mut cache[(word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize];
            if entry.0 != word {
                std::hint::cold_path();
                *entry = (word, self.tuples.intern(&[word]));
            }
            *index = entry.1;
        }
    }

    /// Enlarges the cache, if that is due for the current number of groups.
    pub fn grow_cache(&mut self) {
        let entry_count =
            (self.tuples.tuple_count() * CACHE_ENTRIES_PER_GROUP).min(MAX_CACHE_ENTRIES);
        if self.tuples.width() == 1 && self.cache.len() < entry_count {
            // No word can mark an entry as unused, so all start with the first group.
            self.cache = vec![(self.tuples.get_tuple(0)[0], 0); entry_count.next_power_of_two()];
        }
    }

    /// Removes the groups with an index of `group_count` or more.
    pub fn truncate(&mut self, group_count: usize) {
        self.tuples.truncate(group_count);
        self.cache.clear();
        self.grow_cache();
    }
}
