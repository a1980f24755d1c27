//! Batches: the rows of many runs, side by side in the lanes of one buffer.

use super::axis::Piece;
use crate::segment::projection::Projection;
use crate::simd::{BLOCK_ROWS, Block, Simd, Span};

/// The most blocks of a batch. Its buffers fit the first-level cache.
pub const BATCH_BLOCKS: usize = 16;
const BATCH_LANES: usize = BATCH_BLOCKS * BLOCK_ROWS;

/// One bit for each lane of a batch.
#[derive(Clone, Copy, Default)]
pub struct Selection(pub [u64; BATCH_BLOCKS]);

/// One value for each lane of a batch, and a block of padding.
#[repr(align(64))]
pub struct Lanes<T>(pub [Block<T>; BATCH_BLOCKS + 1]);

/// The rows that are processed together.
#[derive(Default)]
pub struct Batch {
    /// The rows in the lanes. They extend up to 7 rows beyond a run.
    pub spans: Vec<Span>,
    /// Ranges of lanes. Neighbors with one cell offset are merged across unselected lanes.
    pub runs: Vec<Piece>,
    /// The lanes whose rows belong to a run.
    pub selection: Selection,
    pub block_count: usize,
}

/// The columns that were last unpacked.
#[derive(Default)]
pub struct ColumnBuffers {
    bytes: Lanes<u8>,
    words: Lanes<u32>,
}

/// Unpacks the columns of one batch on demand.
pub struct BatchReader<'a> {
    simd: Simd,
    projection: &'a Projection,
    pub batch: &'a Batch,
    buffers: &'a mut ColumnBuffers,
    byte_column: Option<usize>,
    word_column: Option<usize>,
}

impl Batch {
    /// Takes as many rows from the start of `runs` as fit.
    pub fn take_runs(&mut self, runs: &mut &mut [Piece]) {
        self.spans.clear();
        self.runs.clear();
        // Each end of a run inverts the later lanes of its block, and `carry` the later blocks.
        let (mut changes, mut lane_count) = ([0_u64; BATCH_BLOCKS + 1], 0);
        while let Some(Piece { range, cell_offset }) = runs.first_mut()
            && lane_count < BATCH_LANES
        {
            let start = range.start as usize;
            let span = match self.spans.last_mut() {
                Some(span) if span.end >= start / 8 * 8 => span,
                _ => self.spans.push_mut(start / 8 * 8..start / 8 * 8),
            };
            let first_lane = lane_count + start - span.end;
            let row_count = range.len().min(BATCH_LANES - first_lane);
            let end_lane = first_lane + row_count;
            (span.end, lane_count) =
                ((start + row_count).next_multiple_of(8), end_lane.next_multiple_of(8));
            for lane in [first_lane, end_lane] {
                changes[lane / BLOCK_ROWS] ^= u64::MAX << (lane % BLOCK_ROWS);
            }
            match self.runs.last_mut() {
                Some(last) if last.cell_offset == *cell_offset => last.range.end = end_lane as u32,
                _ => self.runs.push(Piece {
                    range: first_lane as u32..end_lane as u32,
                    cell_offset: *cell_offset,
                }),
            }
            range.start += row_count as u32;
            if range.start == range.end {
                runs.split_off_first_mut();
            }
        }
        let mut carry = 0;
        for (mask, changes) in self.selection.0.iter_mut().zip(changes) {
            *mask = changes ^ carry;
            carry = (*mask >> 63).wrapping_neg();
        }
        self.block_count = lane_count.div_ceil(BLOCK_ROWS);
    }

    /// Calls `visit` with the cell offset of each run and the number of its lanes in `selection`.
    #[inline(always)]
    pub fn count_runs(&self, selection: &Selection, mut visit: impl FnMut(u32, u32)) {
        if let [run] = &self.runs[..] {
            return visit(run.cell_offset, selection.0.iter().map(|mask| mask.count_ones()).sum());
        }
        let (mut counts_before, mut count) = ([0; BATCH_BLOCKS], 0);
        for (count_before, mask) in counts_before.iter_mut().zip(&selection.0[..self.block_count]) {
            (*count_before, count) = (count, count + mask.count_ones());
        }
        let mut previous_count = 0;
        for run in &self.runs {
            let last_lane = run.range.end as usize - 1;
            let (block, shift) = (last_lane / BLOCK_ROWS, BLOCK_ROWS - 1 - last_lane % BLOCK_ROWS);
            let count = counts_before[block] + (selection.0[block] << shift).count_ones();
            visit(run.cell_offset, count - previous_count);
            previous_count = count;
        }
    }
}

impl Selection {
    /// Copies the selected `words` to the start of `output`, and returns their number.
    pub fn compress(&self, simd: Simd, words: &[Block<u32>], output: &mut Lanes<u32>) -> usize {
        simd.vectorize(
            #[inline(always)]
            move |simd| {
                let (output, mut length) = (output.0.as_flattened_mut(), 0);
                for (words, &mask) in words.iter().zip(&self.0) {
                    let target = output[length..].first_chunk_mut().expect("lanes have padding");
                    simd.compress_words(words, mask, target);
                    length += mask.count_ones() as usize;
                }
                length
            },
        )
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |union, mask| union | mask) == 0
    }

    /// Removes the lanes of `other`.
    #[inline(always)]
    pub fn subtract(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(mask, other)| *mask &= !other);
    }
}

impl<T: Copy + Default> Default for Lanes<T> {
    fn default() -> Self {
        Self([[T::default(); _]; _])
    }
}

impl<'a> BatchReader<'a> {
    pub fn new(
        simd: Simd,
        projection: &'a Projection,
        batch: &'a Batch,
        buffers: &'a mut ColumnBuffers,
    ) -> Self {
        Self { simd, projection, batch, buffers, byte_column: None, word_column: None }
    }

    /// Returns the ranks of `column`, which must have at most 256.
    #[inline]
    pub fn read_bytes(&mut self, column: usize) -> &[Block<u8>] {
        let blocks = &mut self.buffers.bytes.0;
        if self.byte_column.replace(column) != Some(column) {
            self.projection.read_bytes(
                self.simd,
                column,
                &self.batch.spans,
                blocks.as_flattened_mut(),
            );
        }
        &blocks[..self.batch.block_count]
    }

    /// Returns the ranks of `column`.
    #[inline]
    pub fn read_words(&mut self, column: usize) -> &[Block<u32>] {
        let blocks = &mut self.buffers.words.0;
        if self.word_column.replace(column) != Some(column) {
            self.projection.read_words(
                self.simd,
                column,
                &self.batch.spans,
                blocks.as_flattened_mut(),
            );
        }
        &blocks[..self.batch.block_count]
    }
}
