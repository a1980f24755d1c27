//! Evaluates a scan on committed chunks.

use rayon::prelude::*;
use smallvec::SmallVec;
use vfq_core::aggregate::Aggregate;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Domain;
use vfq_core::value::Value;

use super::commit::Page;
use super::lookup::Interner;
use crate::argument::lookup::Column;
use crate::column::{KeySet, count_thresholds};
use crate::generators::PAGE_SLOT_COUNT;
use crate::scan_plan::{Filter, ScanPlan};

/// The cells of one scan of a plan, over the chunks added so far.
pub struct CellBuilder<'a> {
    plan: &'a ScanPlan<'a>,
    scan: &'a RowScan,
    filter: &'a Filter,
    axes: Vec<Axis>,
    /// Each cell, with the index of its value on each axis.
    cells: Vec<(SmallVec<[u32; 4]>, Aggregate)>,
}

/// The values of one grouping column.
#[derive(Default)]
struct Axis {
    /// Numbers the keys, with one interner for each word.
    key_interners: Vec<Interner>,
    /// The index in `values` of each key's group.
    value_indexes: Vec<u32>,
    values: Vec<Value>,
    index_by_value: rustc_hash::FxHashMap<Value, u32>,
    /// Numbers the combinations of values of this axis and the earlier ones.
    cell_interner: Interner,
}

impl<'a> CellBuilder<'a> {
    pub fn new(plan: &'a ScanPlan, index: usize) -> Self {
        let (scan, filter) = (&plan.scans[index], &plan.filters[index]);
        let axes = scan.groups.iter().map(|_| Axis::default()).collect();
        Self { plan, scan, filter, axes, cells: Vec::new() }
    }

    /// Adds `chunks`. Each has a page for each of the plan's column groups, and its number of rows.
    pub fn add_chunks(&mut self, chunks: &[(&[Page], usize)]) {
        let select_rows = |&(pages, row_count): &(&[Page], usize)| -> Vec<_> {
            let is_selected = self.evaluate_filter(self.filter, pages, row_count);
            (0..row_count).filter(|&row| is_selected[row]).collect()
        };
        let selections: Vec<_> = chunks.par_iter().with_min_len(16).map(select_rows).collect();
        for ((pages, _), rows) in chunks.iter().zip(selections) {
            self.add_rows(pages, rows);
        }
    }

    fn add_rows(&mut self, pages: &[Page], rows: Vec<usize>) {
        let get_column = |attribute| &self.plan.columns[self.plan.find_column(attribute)];
        let (mut cell_ids, mut value_indexes) = (vec![0; rows.len()], Vec::new());
        for (axis, grouping) in self.axes.iter_mut().zip(&self.scan.groups) {
            let (column, mut ids) = (get_column(grouping.attribute), vec![0; rows.len()]);
            let words = list_words(column, pages);
            axis.key_interners.resize_with(words.len(), Interner::default);
            for (interner, words) in axis.key_interners.iter_mut().zip(&words) {
                interner.extend_ids(&mut ids, rows.iter().map(|&row| words[row]));
            }
            for (id, &row) in ids.iter_mut().zip(&rows) {
                if *id as usize == axis.value_indexes.len() {
                    axis.add_key(
                        grouping.partition.apply(&column.format.decode_key(&get_key(&words, row))),
                    );
                }
                *id = axis.value_indexes[*id as usize];
            }
            axis.cell_interner.extend_ids(&mut cell_ids, ids.iter().map(|&id| id.into()));
            value_indexes.push(ids);
        }
        for (index, &id) in cell_ids.iter().enumerate() {
            if id as usize == self.cells.len() {
                let key = value_indexes.iter().map(|indexes| indexes[index]).collect();
                self.cells.push((key, Aggregate::zero(self.scan.measures.len())));
            }
            self.cells[id as usize].1.count += 1;
        }
        for (measure, &attribute) in self.scan.measures.iter().enumerate() {
            let column = get_column(attribute);
            let (keys, Domain::Integers { min, .. }) =
                (list_words(column, pages)[0], &column.format.domain)
            else {
                unreachable!("RowScan::validate accepts only numeric measures")
            };
            for (&id, &row) in cell_ids.iter().zip(&rows) {
                let (total, count) =
                    (&mut self.cells[id as usize].1.measures[measure], keys[row].min(1));
                total.non_null_count += count;
                total.sum += i128::from(keys[row]) + i128::from(count as i64 * (min - 1));
            }
        }
    }

    pub fn finish(self) -> Cells {
        let decode_cell = |(indexes, cell): (SmallVec<[u32; 4]>, _)| {
            let values = self
                .axes
                .iter()
                .zip(indexes)
                .map(|(axis, index)| axis.values[index as usize].clone());
            (values.collect(), cell)
        };
        self.cells.into_iter().map(decode_cell).collect()
    }

    fn evaluate_filter(&self, filter: &Filter, pages: &[Page], row_count: usize) -> Vec<bool> {
        match filter {
            Filter::In(column, set) => match &*list_words(&self.plan.columns[*column], pages) {
                [words] => test_membership(set, &words[..row_count]),
                words => (0..row_count).map(|row| set.contains(&get_key(words, row))).collect(),
            },
            Filter::And(operands) | Filter::Or(operands) => {
                let is_and = matches!(filter, Filter::And(_));
                let mut results = vec![is_and; row_count];
                for operand in operands {
                    for (result, value) in
                        results.iter_mut().zip(self.evaluate_filter(operand, pages, row_count))
                    {
                        *result = if is_and { *result & value } else { *result | value };
                    }
                }
                results
            }
        }
    }
}

impl Axis {
    /// Records that the next key has the group `value`.
    fn add_key(&mut self, value: Value) {
        let index = self.index_by_value.entry(value).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() as u32 - 1
        });
        self.value_indexes.push(*index);
    }
}

/// Returns whether `set` contains each of `keys`. Few of its thresholds lie within a chunk.
fn test_membership(KeySet(thresholds): &KeySet, keys: &[u64]) -> Vec<bool> {
    let bounds = keys.iter().fold([u64::MAX, 0], |[min, max], &key| [min.min(key), max.max(key)]);
    let [start, end] = bounds.map(|key| count_thresholds(thresholds, &[key]));
    let thresholds: Vec<_> = thresholds[start..end].iter().map(|threshold| threshold[0]).collect();
    let contains =
        |key| (start + thresholds.partition_point(|threshold| threshold <= key)) % 2 == 1;
    keys.iter().map(contains).collect()
}

/// Returns the values of each word of `column`.
fn list_words<'a>(column: &Column, pages: &'a [Page]) -> SmallVec<[&'a [u64]; PAGE_SLOT_COUNT]> {
    let page = &pages[column.first_slot / PAGE_SLOT_COUNT];
    (0..column.format.word_count)
        .map(|word| page.get_slot(column.format.first_slot + word))
        .collect()
}

fn get_key(words: &[&[u64]], row: usize) -> SmallVec<[u64; PAGE_SLOT_COUNT]> {
    words.iter().map(|words| words[row]).collect()
}
