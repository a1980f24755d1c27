//! The keys of a segment's rows at one attribute and level, as ranks in a sorted dictionary.
//!
//! Ranks are stored in byte *planes*, least significant first. Most columns need one plane, and one
//! vectorized loop serves columns of every width.

use std::ops::{BitOrAssign, Shl};
use std::sync::Arc;

use multiversion::multiversion;
use vfq_core::interner::TupleInterner;
use vfq_core::level::Level;
use vfq_core::rows::Column;
use vfq_core::schema::Domain;
use vfq_core::tree_format::encode_key;
use vfq_core::value::Value;

use super::selection::Selection;
use super::value_cache::ValueCache;

/// The number of rows whose intermediate values stay in the first-level cache.
pub(super) const CHUNK_ROWS: usize = 4_096;

pub(super) struct KeyColumn {
    level: Level,
    domain: Domain,
    /// Gives each key of the whole pass an identifier, in order of appearance.
    keys: TupleInterner,
    id_cache: ValueCache<u32>,
    /// Identifiers, which [`Self::rank_keys`] replaces with ranks.
    planes: Vec<Vec<u8>>,
    row_count: usize,
    dictionary: Arc<KeyDictionary>,
}

/// The keys that a column had seen at the end of some segment, in ascending order.
#[derive(Default)]
pub(super) struct KeyDictionary {
    ids_by_rank: Vec<u32>,
    ranks_by_id: Vec<u32>,
    /// For each axis of the dimension, the coordinate of each rank.
    pub coordinates: Vec<Vec<u64>>,
}

impl KeyColumn {
    /// Creates a column of the keys at `level`, whose non-NULL values are in `domain`.
    pub fn new(level: Level, domain: Domain) -> Self {
        let mut null_words = Vec::new();
        encode_key(&domain, &Value::Null, &mut null_words);
        let (id_cache, planes, dictionary) = Default::default();
        let keys = TupleInterner::new(null_words.len());
        Self { level, domain, keys, id_cache, planes, row_count: 0, dictionary }
    }

    pub fn key_count(&self) -> usize {
        self.keys.tuple_count()
    }

    pub fn planes(&self) -> &[Vec<u8>] {
        &self.planes
    }

    /// Returns the dictionary as of the last [`Self::rank_keys`].
    pub fn dictionary(&self) -> &Arc<KeyDictionary> {
        &self.dictionary
    }

    /// Appends the keys of the selected `rows` of `column`.
    pub fn add_rows(&mut self, column: Option<&Column>, rows: &Selection) {
        let (mut ids, mut words) = (vec![0; rows.row_count()], Vec::new());
        let intern_value = |raw: &Value| {
            words.clear();
            let is_valid = encode_key(&self.domain, &self.level.apply(raw), &mut words);
            assert!(is_valid, "the key of {raw:?} is outside {:?}", self.domain);
            self.keys.intern(&words) as u32
        };
        self.id_cache.map_column(column, rows, &mut ids, intern_value, |output, id| *output = id);
        let plane_count = count_rank_bits(self.key_count()).div_ceil(u8::BITS) as usize;
        self.planes.resize_with(plane_count, Vec::new);
        let start = self.row_count;
        self.row_count += ids.len();
        self.planes.iter_mut().for_each(|plane| plane.resize(self.row_count, 0));
        write_planes(&ids, &mut self.planes, start);
    }

    /// Ends a segment: sorts the dictionary, and replaces each row's identifier with its rank.
    pub fn rank_keys(&mut self) {
        if self.dictionary.key_count() < self.key_count() {
            self.dictionary = Arc::new(self.dictionary.extend(&self.keys));
        }
        let ranks = self.dictionary.ranks_by_id.as_slice();
        if let [plane] = self.planes.as_mut_slice() {
            let mut byte_ranks = [0; 256];
            byte_ranks.iter_mut().zip(ranks).for_each(|(byte, &rank)| *byte = rank as u8);
            return plane.iter_mut().for_each(|id| *id = byte_ranks[usize::from(*id)]);
        }
        for start in (0..self.row_count).step_by(CHUNK_ROWS) {
            let mut ids = vec![0u32; CHUNK_ROWS.min(self.row_count - start)];
            for (plane, index) in self.planes.iter().zip(0..) {
                insert_plane(&mut ids, &plane[start..], index * u8::BITS);
            }
            ids.iter_mut().for_each(|id| *id = ranks[*id as usize]);
            write_planes(&ids, &mut self.planes, start);
        }
    }

    /// Removes the rows and keeps the keys.
    pub fn clear(&mut self) {
        self.planes.iter_mut().for_each(Vec::clear);
        self.row_count = 0;
    }
}

impl KeyDictionary {
    pub fn key_count(&self) -> usize {
        self.ids_by_rank.len()
    }

    /// Returns, for each rank, the rank of the same key in a `later` dictionary of the column.
    pub fn translate_ranks(&self, later: &Self) -> Vec<u32> {
        self.ids_by_rank.iter().map(|&id| later.ranks_by_id[id as usize]).collect()
    }

    /// Returns the dictionary of `keys`, which include this dictionary's.
    fn extend(&self, keys: &TupleInterner) -> Self {
        let mut ids_by_rank = self.ids_by_rank.clone();
        ids_by_rank.extend(self.key_count() as u32..keys.tuple_count() as u32);
        ids_by_rank.sort_by_key(|&id| keys.get_tuple(id as usize));
        let mut ranks_by_id = vec![0; ids_by_rank.len()];
        ids_by_rank.iter().zip(0..).for_each(|(&id, rank)| ranks_by_id[id as usize] = rank);
        let list_coordinates =
            |axis| ids_by_rank.iter().map(|&id| keys.get_tuple(id as usize)[axis]).collect();
        let coordinates = (0..keys.width()).map(list_coordinates).collect();
        Self { ids_by_rank, ranks_by_id, coordinates }
    }
}

/// Returns the number of bits that hold any rank among `key_count` keys.
pub(super) fn count_rank_bits(key_count: usize) -> u32 {
    key_count.next_power_of_two().ilog2()
}

/// Sets, in each of `words`, the bits of the matching byte of `plane`, moved left by `shift`.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub(super) fn insert_plane<W>(words: &mut [W], plane: &[u8], shift: u32)
where
    W: From<u8> + Shl<u32, Output = W> + BitOrAssign,
{
    for (word, &byte) in words.iter_mut().zip(plane) {
        *word |= W::from(byte) << shift;
    }
}

/// Stores the bytes of `values` in `planes`, from the row `start` on.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn write_planes(values: &[u32], planes: &mut [Vec<u8>], start: usize) {
    for (plane, index) in planes.iter_mut().zip(0..) {
        for (byte, value) in plane[start..].iter_mut().zip(values) {
            *byte = (value >> (index * u8::BITS)) as u8;
        }
    }
}
