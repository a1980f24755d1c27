//! The keys of a segment's rows at one attribute and level, as ranks in a sorted dictionary.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use vfq_core::interner::TupleInterner;
use vfq_core::level::Level;
use vfq_core::schema::Domain;
use vfq_core::tree_format::encode_key;
use vfq_core::value::Value;

use super::CHUNK_ROWS;
use super::planes::Planes;
use super::selection::Selection;

pub(super) struct KeyColumn {
    level: Level,
    domain: Domain,
    /// Gives each key of the whole pass an identifier, in order of appearance.
    keys: TupleInterner,
    dictionary: Arc<KeyDictionary>,
    /// The identifier and the rank of the key of each of the attribute's value codes.
    ids_by_code: Vec<u32>,
    ranks_by_code: Vec<u32>,
    /// The rank of every row of the segment, once a view needs them all.
    all_ranks: OnceLock<Planes>,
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
        let (dictionary, ids_by_code, ranks_by_code, all_ranks) = Default::default();
        let keys = TupleInterner::new(null_words.len());
        Self { level, domain, keys, dictionary, ids_by_code, ranks_by_code, all_ranks }
    }

    pub fn dictionary(&self) -> &Arc<KeyDictionary> {
        &self.dictionary
    }

    /// Brings the dictionary up to date with the `values` of the attribute's codes.
    pub fn add_values(&mut self, values: &[Value]) {
        let mut words = Vec::new();
        for raw in &values[self.ids_by_code.len()..] {
            words.clear();
            let is_valid = encode_key(&self.domain, &self.level.apply(raw), &mut words);
            assert!(is_valid, "the key of {raw:?} is outside {:?}", self.domain);
            self.ids_by_code.push(self.keys.intern(&words) as u32);
        }
        if self.dictionary.key_count() < self.keys.tuple_count() {
            self.dictionary = Arc::new(self.dictionary.extend(&self.keys));
            self.ranks_by_code.clear();
        }
        let ids = &self.ids_by_code[self.ranks_by_code.len()..];
        self.ranks_by_code.extend(ids.iter().map(|&id| self.dictionary.ranks_by_id[id as usize]));
    }

    /// Returns the ranks of the selected `rows`, given the value `codes` of all rows.
    pub fn select_ranks(&self, codes: &Planes, rows: &Selection) -> Cow<'_, Planes> {
        let append_ranks = |mut ranks: Planes, rows: &Selection| {
            let (mut numbers, table) = (codes.select_numbers(rows), self.ranks_by_code.as_slice());
            numbers.iter_mut().for_each(|number| *number = table[*number as usize]);
            ranks.append_numbers(&numbers, self.dictionary.key_count());
            ranks
        };
        let row_count = codes.row_count();
        if rows.row_count() < row_count {
            return Cow::Owned(append_ranks(Planes::default(), rows));
        }
        Cow::Borrowed(self.all_ranks.get_or_init(|| {
            (0..row_count).step_by(CHUNK_ROWS).fold(Planes::default(), |ranks, start| {
                append_ranks(ranks, &Selection::Range(start..row_count.min(start + CHUNK_ROWS)))
            })
        }))
    }

    /// Prepares for the next segment. Unless it `keeps_codes`, values are numbered anew.
    pub fn restart(&mut self, keeps_codes: bool) {
        self.all_ranks.take();
        if !keeps_codes {
            (self.ids_by_code, self.ranks_by_code) = Default::default();
        }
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
