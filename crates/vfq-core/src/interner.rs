//! Numbers distinct tuples of words, so that their data can live in flat arrays.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;

/// Assigns consecutive indexes to distinct tuples of one width, in order of first appearance.
pub struct TupleInterner {
    width: usize,
    /// A secret of this table, since other parties choose the tuples. No result depends on it.
    seed: u64,
    words: Vec<u64>,
    indexes: HashTable<u32>,
}

impl TupleInterner {
    /// Creates an empty interner for tuples of `width` words.
    pub fn new(width: usize) -> Self {
        let seed = RandomState::new().hash_one(width);
        Self { width, seed, words: Vec::new(), indexes: HashTable::new() }
    }

    /// Returns the number of distinct tuples.
    pub fn tuple_count(&self) -> usize {
        self.indexes.len()
    }

    /// Returns the tuple with `index`.
    #[inline]
    pub fn get_tuple(&self, index: usize) -> &[u64] {
        &self.words[index * self.width..][..self.width]
    }

    /// Returns the index of `tuple`, which is added if it is new.
    #[inline]
    pub fn intern(&mut self, tuple: &[u64]) -> usize {
        let hash = hash_tuple(self.seed, tuple);
        let is_match = |&index: &u32| {
            self.get_tuple(index as usize).iter().zip(tuple).all(|(left, right)| left == right)
        };
        match self.indexes.find(hash, is_match) {
            Some(&index) => index as usize,
            None => self.insert(hash, tuple),
        }
    }

    /// Removes the tuples with an index of `tuple_count` or more.
    pub fn truncate(&mut self, tuple_count: usize) {
        self.indexes.retain(|index| (*index as usize) < tuple_count);
        self.words.truncate(tuple_count * self.width);
    }

    /// Returns the size of the allocations.
    pub fn size_bytes(&self) -> usize {
        self.words.capacity() * size_of::<u64>() + self.indexes.allocation_size()
    }

    #[inline(never)]
    fn insert(&mut self, hash: u64, tuple: &[u64]) -> usize {
        assert_eq!(tuple.len(), self.width);
        let index = u32::try_from(self.tuple_count()).expect("there are fewer than 2^32 tuples");
        self.words.extend_from_slice(tuple);
        self.indexes.insert_unique(hash, index, |&index| {
            hash_tuple(self.seed, &self.words[index as usize * self.width..][..self.width])
        });
        index as usize
    }
}

/// Mixes each word in with a folded multiplication.
#[inline]
fn hash_tuple(seed: u64, tuple: &[u64]) -> u64 {
    tuple.iter().fold(seed, |state, word| {
        let product = u128::from(state ^ word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_tuples_in_order_and_forgets_truncated_ones() {
        let mut interner = TupleInterner::new(2);
        for index in (0..100).chain(0..100) {
            assert_eq!(interner.intern(&[index / 10, index % 10]), index as usize);
        }
        interner.truncate(42);
        assert_eq!(interner.intern(&[4, 1]), 41);
        assert_eq!(interner.intern(&[9, 9]), 42);
        assert_eq!(interner.get_tuple(42), [9, 9]);
    }
}
