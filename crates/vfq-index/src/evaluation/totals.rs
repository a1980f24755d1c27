//! The counts and sums of one plan, by cell index.

use foldhash::HashMap;
use smallvec::SmallVec;
use vfq_core::row_scan::CellCodec;
use vfq_core::view::{MAX_DIMENSIONS, MAX_MEASURES};

use super::axis::{Axis, Divisor};
use super::batch::{Batch, BatchReader, Lanes, Selection};
use super::plan::Plan;
use crate::EvaluationError;
use crate::segment::dictionary::Dictionary;
use crate::simd::{BLOCK_ROWS, Simd};

/// If the cell indexes of a batch span at most this many, each is counted or summed with vector
/// comparisons. Otherwise each row updates memory.
const MAX_COMPARED_COUNTS: u32 = 32;
const MAX_COMPARED_SUMS: u32 = 5;
/// Neighboring rows often share a cell, and an update would wait for the previous one. So updates
/// alternate between this many parts of a batch.
const INTERLEAVED_PARTS: usize = 4;

/// The totals of each cell. All are 0 between plans.
#[derive(Default)]
pub struct Totals {
    counts: Vec<u32>,
    measures: [MeasureTotals; MAX_MEASURES],
    measure_count: usize,
    /// The cell index of each combination of positions, if the plan is not dense.
    cell_indexes: HashMap<[u32; MAX_DIMENSIONS], u32>,
    max_cell_count: usize,
}

#[derive(Default)]
struct MeasureTotals {
    null_counts: Vec<u32>,
    /// Sums of ranks for a [`Dictionary::Range`]. Otherwise sums of values, in two's complement.
    sums: Vec<u64>,
}

/// The cell indexes of one batch.
#[derive(Default)]
pub struct CellBuffers {
    /// One for each lane. After [`Self::compress_lanes`] it is a temporary buffer.
    pub lanes: Lanes<u32>,
    /// Those of the `selected_count` selected lanes.
    selected: Lanes<u32>,
    selected_count: usize,
    /// A temporary buffer.
    pub bytes: Lanes<u8>,
}

impl CellBuffers {
    /// Keeps and returns the values of the selected lanes.
    pub fn compress_lanes(&mut self, simd: Simd, batch: &Batch, selection: &Selection) -> &[u32] {
        let lanes = &self.lanes.0[..batch.block_count];
        self.selected_count = selection.compress(simd, lanes, &mut self.selected);
        self.get_selected_mut()
    }

    pub fn get_selected_mut(&mut self) -> &mut [u32] {
        &mut self.selected.0.as_flattened_mut()[..self.selected_count]
    }
}

impl Totals {
    /// Returns the number of cells for which memory is allocated.
    pub fn capacity(&self) -> usize {
        self.counts.len()
    }

    /// Prepares for `plan`. [`Self::drain_records`] must follow, unless the plan fails.
    pub fn start(&mut self, plan: &Plan, max_cell_count: usize) {
        (self.measure_count, self.max_cell_count) = (plan.measures.len(), max_cell_count);
        self.reserve_cells(plan.dense_cell_count.unwrap_or(0));
    }

    #[inline(always)]
    pub fn add_count(&mut self, cell: u32, count: u32) {
        self.counts[cell as usize] += count;
    }

    /// Returns each cell that has a row with its count, and resets those. `plan` must be dense.
    pub fn take_counts(&mut self, plan: &Plan) -> Vec<(u32, u32)> {
        let counts = self.list_counts(plan);
        counts.iter().for_each(|&(cell, _)| self.counts[cell as usize] = 0);
        counts
    }

    /// Replaces the counts with those of the other rows among `all_counts`.
    pub fn subtract_from(&mut self, all_counts: &[(u32, u32)]) {
        for &(cell, count) in all_counts {
            self.counts[cell as usize] = count - self.counts[cell as usize];
        }
    }

    /// Adds the rows that `all_counts` have and the totals lack. Their measures are NULL. Like the
    /// cells of `all_counts`, they have position 0 on `null_axes`.
    pub fn add_omitted_rows(
        &mut self,
        plan: &Plan,
        null_axes: &[&Axis],
        all_counts: &[(u32, u32)],
    ) {
        let negated_counts = self.list_counts(plan).into_iter().map(|(cell, count)| {
            let get_offset = |axis: &&Axis| cell / axis.stride % axis.position_count * axis.stride;
            (cell - null_axes.iter().map(get_offset).sum::<u32>(), count.wrapping_neg())
        });
        for (cell, count) in negated_counts.chain(all_counts.iter().copied()) {
            let measures = self.measures[..self.measure_count].iter_mut();
            for counts in measures.map(|totals| &mut totals.null_counts).chain([&mut self.counts]) {
                counts[cell as usize] = counts[cell as usize].wrapping_add(count);
            }
        }
    }

    /// Writes the cell index of each of the `keys` of a plan that is not dense to `cells`.
    pub fn number_cells(
        &mut self,
        keys: &[[u32; MAX_DIMENSIONS]],
        cells: &mut [u32],
    ) -> Result<(), EvaluationError> {
        for (cell, key) in cells.iter_mut().zip(keys) {
            let next_index = self.cell_indexes.len() as u32;
            *cell = *self.cell_indexes.entry(*key).or_insert(next_index);
        }
        if self.cell_indexes.len() > self.max_cell_count {
            *self = Self::default();
            return Err(EvaluationError::TooLarge);
        }
        self.reserve_cells(self.cell_indexes.len());
        Ok(())
    }

    /// Adds the selected lanes of each run of the batch to the cell at its offset plus `offset`.
    pub fn add_runs(
        &mut self,
        plan: &Plan,
        reader: &mut BatchReader,
        selection: &Selection,
        offset: u32,
        buffers: &mut CellBuffers,
    ) {
        plan.simd.vectorize(
            #[inline(always)]
            move |simd| {
                let batch = reader.batch;
                batch.count_runs(selection, |cell, count| self.add_count(offset + cell, count));
                for (totals, &column) in self.measures.iter_mut().zip(&plan.measures) {
                    let Some(ranks) = column.map(|column| reader.read_words(column)) else {
                        continue;
                    };
                    let mut nulls = *selection;
                    for (mask, ranks) in nulls.0.iter_mut().zip(ranks) {
                        *mask &= simd.match_range(ranks, 0, 1);
                    }
                    batch.count_runs(&nulls, |cell, count| {
                        totals.null_counts[(offset + cell) as usize] += count
                    });
                    let dictionary = plan.get_dictionary(column);
                    if let ([run], Dictionary::Range { .. }) = (&batch.runs[..], dictionary) {
                        totals.sums[(offset + run.cell_offset) as usize] +=
                            simd.sum_words(ranks, &selection.0);
                        continue;
                    }
                    selection.compress(simd, ranks, &mut buffers.lanes);
                    let mut ranks = buffers.lanes.0.as_flattened();
                    batch.count_runs(
                        selection,
                        #[inline(always)]
                        |cell, count| {
                            let ranks = ranks
                                .split_off(..count as usize)
                                .expect("runs are disjoint")
                                .iter();
                            let sum = &mut totals.sums[(offset + cell) as usize];
                            *sum = match dictionary {
                                Dictionary::Range { .. } => {
                                    *sum + ranks.map(|&rank| u64::from(rank)).sum::<u64>()
                                }
                                _ => ranks
                                    .map(|&rank| get_addend(dictionary, rank))
                                    .fold(*sum, u64::wrapping_add),
                            };
                        },
                    );
                }
            },
        );
    }

    /// Adds each selected lane to its cell in `buffers`.
    pub fn add_rows(
        &mut self,
        plan: &Plan,
        reader: &mut BatchReader,
        selection: &Selection,
        buffers: &mut CellBuffers,
    ) {
        let (simd, length) = (plan.simd, buffers.selected_count);
        let CellBuffers { lanes, selected, bytes: low_bytes, .. } = buffers;
        let (min, max) = count_cells(simd, selected, length, low_bytes, &mut self.counts);
        for (totals, &column) in self.measures.iter_mut().zip(&plan.measures) {
            let Some(ranks) = column.map(|column| reader.read_words(column)) else { continue };
            selection.compress(simd, ranks, lanes);
            let block_count = length.div_ceil(BLOCK_ROWS);
            let nulls = simd.vectorize(
                #[inline(always)]
                |simd| {
                    lanes.0.as_flattened_mut()[length..length + BLOCK_ROWS].fill(0);
                    let [cells, ranks] =
                        [&*selected, lanes].map(|lanes| lanes.0[..block_count].as_flattened());
                    let sums = &mut totals.sums[..];
                    match plan.get_dictionary(column) {
                        Dictionary::Range { .. } if max - min < MAX_COMPARED_SUMS => {
                            for target in min..max + 1 {
                                let select =
                                    |(&cell, &rank)| if cell == target { rank } else { 0_u32 };
                                sums[target as usize] +=
                                    cells.iter().zip(ranks).map(select).map(u64::from).sum::<u64>();
                            }
                        }
                        Dictionary::Range { .. } => {
                            visit_interleaved(cells, ranks, |cell, rank| {
                                sums[cell] += u64::from(rank)
                            });
                        }
                        dictionary => visit_interleaved(cells, ranks, |cell, rank| {
                            sums[cell] = sums[cell].wrapping_add(get_addend(dictionary, rank));
                        }),
                    }
                    let mut nulls = Selection::default();
                    for (mask, ranks) in nulls.0.iter_mut().zip(&lanes.0[..block_count]) {
                        *mask = simd.match_range(ranks, 0, 1);
                    }
                    nulls.0[block_count - 1] &= u64::MAX >> (block_count * BLOCK_ROWS - length);
                    nulls
                },
            );
            if !nulls.is_empty() {
                let null_count = nulls.compress(simd, &selected.0[..block_count], lanes);
                count_cells(simd, lanes, null_count, low_bytes, &mut totals.null_counts);
            }
        }
    }

    /// Replaces `records` with those of the cells that have a row, and resets the totals.
    pub fn drain_records(&mut self, plan: &Plan, codec: &CellCodec, records: &mut Vec<u64>) {
        let (layout, length) = (codec.key_layout(), codec.record_length());
        let word_count = layout.word_count();
        records.clear();
        let Some(cell_count) = plan.dense_cell_count else {
            let mut cells = Vec::from_iter(std::mem::take(&mut self.cell_indexes));
            cells.sort_unstable();
            records.resize(cells.len() * length, 0);
            for ((positions, cell), record) in cells.into_iter().zip(records.chunks_mut(length)) {
                for (index, axis) in plan.axes.iter().enumerate() {
                    axis.add_key(layout, index, positions[index], record);
                }
                self.take_cell(plan, cell as usize, &mut record[word_count..]);
            }
            return;
        };
        let strides: SmallVec<[Divisor; MAX_DIMENSIONS]> =
            plan.axes.iter().map(|axis| Divisor::new(axis.stride)).collect();
        plan.simd.vectorize(
            #[inline(always)]
            move |simd| {
                for block_index in 0..cell_count.div_ceil(BLOCK_ROWS) {
                    let mut mask = !simd.match_range(&self.counts.as_chunks().0[block_index], 0, 1);
                    let mut start = records.len();
                    records.resize(start + mask.count_ones() as usize * length, 0);
                    while mask != 0 {
                        let record = &mut records[start..start + length];
                        let cell = block_index * BLOCK_ROWS + mask.trailing_zeros() as usize;
                        let mut remainder = cell as u32;
                        for (index, (axis, stride)) in plan.axes.iter().zip(&strides).enumerate() {
                            let position = stride.divide(remainder);
                            remainder -= position * axis.stride;
                            axis.add_key(layout, index, position, record);
                        }
                        self.take_cell(plan, cell, &mut record[word_count..]);
                        (mask, start) = (mask & (mask - 1), start + length);
                    }
                }
            },
        );
    }

    fn list_counts(&self, plan: &Plan) -> Vec<(u32, u32)> {
        let block_count = plan.dense_cell_count.unwrap_or(0).div_ceil(BLOCK_ROWS);
        let mut counts = Vec::new();
        for (index, block) in (0..).zip(&self.counts.as_chunks().0[..block_count]) {
            let mut mask = !plan.simd.match_range(block, 0, 1);
            while let lane @ ..64 = mask.trailing_zeros() {
                counts.push((index * BLOCK_ROWS as u32 + lane, block[lane as usize]));
                mask &= mask - 1;
            }
        }
        counts
    }

    /// Moves the totals of `cell` to `fields`, the part of a record after its key.
    #[inline(always)]
    fn take_cell(&mut self, plan: &Plan, cell: usize, fields: &mut [u64]) {
        let count = u64::from(std::mem::take(&mut self.counts[cell]));
        fields[0] = count;
        for (index, fields) in fields[1..].as_chunks_mut().0.iter_mut().enumerate() {
            let (totals, column) = (&mut self.measures[index], plan.measures[index]);
            let null_count = u64::from(std::mem::take(&mut totals.null_counts[cell]));
            let sum = std::mem::take(&mut totals.sums[cell]);
            *fields = match plan.get_dictionary(column) {
                _ if column.is_none() => [count, 0],
                Dictionary::Range { min, .. } => {
                    [null_count, sum.wrapping_add_signed((min - 1) * (count - null_count) as i64)]
                }
                _ => [null_count, sum],
            };
        }
    }

    fn reserve_cells(&mut self, cell_count: usize) {
        let length = cell_count.next_multiple_of(BLOCK_ROWS);
        self.counts.resize(length.max(self.counts.len()), 0);
        for MeasureTotals { null_counts, sums } in &mut self.measures[..self.measure_count] {
            null_counts.resize(length.max(sums.len()), 0);
            sums.resize(null_counts.len(), 0);
        }
    }
}

/// Counts the first `length > 0` of `cells`, and returns the least and the greatest. Completes
/// their last block with copies of one of them.
fn count_cells(
    simd: Simd,
    cells: &mut Lanes<u32>,
    length: usize,
    low_bytes: &mut Lanes<u8>,
    counts: &mut [u32],
) -> (u32, u32) {
    simd.vectorize(
        #[inline(always)]
        move |simd| {
            let (cells, block_count) = (cells.0.as_flattened_mut(), length.div_ceil(BLOCK_ROWS));
            let padding = cells[0];
            cells[length..length + BLOCK_ROWS].fill(padding);
            let (mut min, mut max, low_bytes) = (padding, padding, &mut low_bytes.0[..block_count]);
            for (byte, &cell) in low_bytes.as_flattened_mut().iter_mut().zip(&*cells) {
                (*byte, min, max) = (cell as u8, min.min(cell), max.max(cell));
            }
            if max - min >= MAX_COMPARED_COUNTS.min(length as u32 / 8) {
                let cells = &cells[..length];
                visit_interleaved(cells, cells, |cell, _| counts[cell] += 1);
                return (min, max);
            }
            for (first, counts) in
                (min..).step_by(4).zip(counts[min as usize..=max as usize].chunks_mut(4))
            {
                let mut matches = [0; 4];
                for bytes in &*low_bytes {
                    for (cell, count) in (first..).zip(&mut matches) {
                        *count += simd.match_byte(bytes, cell as u8).count_ones();
                    }
                }
                counts.iter_mut().zip(matches).for_each(|(count, matches)| *count += matches);
            }
            counts[padding as usize] -= (block_count * BLOCK_ROWS - length) as u32;
            (min, max)
        },
    )
}

/// Calls `visit` with each cell index and its rank. See [`INTERLEAVED_PARTS`].
#[inline(always)]
fn visit_interleaved(cells: &[u32], ranks: &[u32], mut visit: impl FnMut(usize, u32)) {
    let length = cells.len() / INTERLEAVED_PARTS;
    let split = |values| {
        std::array::from_fn::<&[u32], INTERLEAVED_PARTS, _>(|part| {
            <[u32]>::split_at(values, part * length).1.split_at(length).0
        })
    };
    let (cell_parts, rank_parts) = (split(cells), split(ranks));
    for index in 0..length {
        // Every load precedes the stores, so that the processor need not guess their addresses.
        let mut rows = [(0, 0); INTERLEAVED_PARTS];
        for (part, row) in rows.iter_mut().enumerate() {
            *row = (cell_parts[part][index], rank_parts[part][index]);
        }
        for (cell, rank) in rows {
            visit(cell as usize, rank);
        }
    }
    for index in INTERLEAVED_PARTS * length..cells.len() {
        visit(cells[index] as usize, ranks[index]);
    }
}

/// Returns the integer of `rank` in two's complement, or 0 for NULL.
fn get_addend(dictionary: &Dictionary, rank: u32) -> u64 {
    dictionary.get_value(rank).as_integer().unwrap_or(0).cast_unsigned()
}
