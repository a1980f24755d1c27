//! Holds the rows of a future segment compactly, in their arrival order, until all values are known.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::rows::{Column, NULL_INTEGER, RowBatch};
use vfq_core::value::Value;

use super::dictionary::{Dictionary, MAX_RANGE_LENGTH, pack_text};
use super::packed::PackedIntegers;
use crate::simd::{PADDING, Simd};

const UNKNOWN_ID: u32 = u32::MAX;

/// The rows of a future segment.
pub struct StagedRows {
    pub row_count: usize,
    /// Every base attribute, and each other one that a batch had.
    pub columns: BTreeMap<AttributeId, StagedColumn>,
}

/// One attribute of [`StagedRows`]. Rows outside its blocks are NULL.
#[derive(Default)]
pub struct StagedColumn {
    blocks: Vec<StagedBlock>,
    /// The least and the greatest integer.
    bounds: Option<(i64, i64)>,
    /// Numbers texts, and the integers of widely spread blocks, from 1 on.
    ids: HashMap<Value, u32>,
    /// The dictionary of the last batch, and the id of each entry that a row has used.
    last_dictionary: (Arc<[Value]>, Vec<u32>),
}

struct StagedBlock {
    rows: std::ops::Range<usize>,
    /// The integer that 1 stands for, or `None` if `values` are ids. 0 stands for NULL.
    min: Option<i64>,
    values: PackedIntegers,
}

impl StagedRows {
    pub fn new() -> Self {
        let ids = (0..).map(AttributeId).take(BASE_ATTRIBUTE_COUNT);
        Self { row_count: 0, columns: ids.map(|id| (id, StagedColumn::default())).collect() }
    }

    /// Appends `batch`, which must be valid for the schema.
    pub fn add_rows(&mut self, batch: &RowBatch) {
        let rows = self.row_count..self.row_count + batch.row_count;
        for (&attribute, column) in &batch.columns {
            let staged = self.columns.entry(attribute).or_default();
            let (min, values) = Simd::default().vectorize(
                #[inline(always)]
                |_| match column {
                    Column::Integers(integers) => staged.pack_integers(integers),
                    Column::Texts { dictionary, indexes } => {
                        (None, staged.pack_texts(dictionary, indexes))
                    }
                },
            );
            staged.blocks.push(StagedBlock { rows: rows.clone(), min, values });
        }
        self.row_count = rows.end;
    }
}

impl StagedColumn {
    /// Returns the dictionary, and the rank of each of the `row_count` rows.
    pub fn compute_ranks(mut self, row_count: usize) -> (Dictionary, Vec<u32>) {
        let range = self.bounds.filter(|(min, max)| max.abs_diff(*min) < MAX_RANGE_LENGTH);
        let (mut ranks, simd) = (vec![0; row_count + PADDING], Simd::default());
        for StagedBlock { rows, min, values } in std::mem::take(&mut self.blocks) {
            let (span, output) = (0..rows.len().next_multiple_of(8), &mut ranks[rows.start..]);
            // The padding of `values` is zero, so the rows after the block stay NULL.
            simd.unpack_words(&values.bytes, values.width, &[span], output);
            match (min, range) {
                (None, _) => {}
                (Some(block_min), Some((min, _))) => {
                    let offset = (block_min - min) as u32;
                    ranks[rows].iter_mut().for_each(|rank| *rank += u32::from(*rank != 0) * offset);
                }
                (Some(block_min), None) => {
                    for rank in ranks[rows].iter_mut().filter(|rank| **rank != 0) {
                        *rank =
                            intern_value(&mut self.ids, (block_min + i64::from(*rank) - 1).into());
                    }
                }
            }
        }
        ranks.truncate(row_count);
        if let Some((min, max)) = range.or(self.ids.is_empty().then_some((0, -1))) {
            return (Dictionary::Range { min, length: (max - min + 1) as u32 }, ranks);
        }
        let get_sort_key = |(value, id): (Value, u32)| (value.as_text().map(pack_text), value, id);
        let mut entries = Vec::from_iter(self.ids.into_iter().map(get_sort_key));
        entries.sort_unstable();
        let mut ranks_by_id = vec![0; entries.len() + 1];
        (1..).zip(&entries).for_each(|(rank, &(.., id))| ranks_by_id[id as usize] = rank);
        ranks.iter_mut().for_each(|rank| *rank = ranks_by_id[*rank as usize]);
        (Dictionary::from_values(entries.into_iter().map(|(_, value, _)| value).collect()), ranks)
    }

    #[inline(always)]
    fn pack_integers(&mut self, integers: &[i64]) -> (Option<i64>, PackedIntegers) {
        // Subtracting 1 turns NULL from the least integer into the greatest.
        let (base, max) = integers.iter().fold((i64::MAX, NULL_INTEGER), |(base, max), &value| {
            (base.min(value.wrapping_sub(1)), max.max(value))
        });
        if max == NULL_INTEGER {
            return (None, PackedIntegers::new([].into_iter(), 0));
        }
        let (min, bounds) = (base + 1, self.bounds.unwrap_or((max, max)));
        self.bounds = Some((bounds.0.min(min), bounds.1.max(max)));
        if max.abs_diff(min) < MAX_RANGE_LENGTH {
            let offsets = integers.iter().map(|&value| (value.max(base) - base) as u32);
            return (Some(min), PackedIntegers::new(offsets, (max - base) as u32));
        }
        let max_id = (self.ids.len() + integers.len()) as u32;
        let ids = integers.iter().map(|&value| match value {
            NULL_INTEGER => 0,
            _ => intern_value(&mut self.ids, value.into()),
        });
        (None, PackedIntegers::new(ids, max_id))
    }

    #[inline(always)]
    fn pack_texts(&mut self, dictionary: &Arc<[Value]>, indexes: &[u32]) -> PackedIntegers {
        if !Arc::ptr_eq(&self.last_dictionary.0, dictionary) {
            self.last_dictionary = (dictionary.clone(), vec![UNKNOWN_ID; dictionary.len()]);
        }
        let entry_ids = &mut self.last_dictionary.1[..];
        for &index in indexes {
            if let id @ &mut UNKNOWN_ID = &mut entry_ids[index as usize] {
                *id = intern_value(&mut self.ids, dictionary[index as usize].clone());
            }
        }
        let ids = indexes.iter().map(|&index| entry_ids[index as usize]);
        PackedIntegers::new(ids, self.ids.len() as u32)
    }
}

fn intern_value(ids: &mut HashMap<Value, u32>, value: Value) -> u32 {
    let next_id = ids.len() as u32 + 1;
    if value.is_null() { 0 } else { *ids.entry(value).or_insert(next_id) }
}
