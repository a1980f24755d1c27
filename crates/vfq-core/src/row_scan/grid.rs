//! The encoding of keys and counts as a grid. `docs/row-index.md` specifies it.
//!
//! A *line* of the grid is a first digit of the keys, and a *column* is a combination of their other
//! digits. Every position has a count, which is 0 if it has no cell.

use smallvec::{SmallVec, smallvec};

use super::CellError;
use super::bits::{BitReader, BitWriter, FieldModel, Prediction};
use super::key_list::{read_keys, write_keys};
use super::keys::Digit;

/// The models of the first count, and of the first number of NULL values and the first sum.
pub(super) const COUNT_MODEL: FieldModel = FieldModel::new(5);

/// Sparser cells are a list.
const MAX_POSITIONS_PER_CELL: usize = 4;

/// The lines and the columns that have a cell. The key of a position is the sum of the two.
#[derive(Default)]
pub struct Grid {
    lines: Vec<u64>,
    columns: Vec<u64>,
}

impl Grid {
    /// Returns the grid of the ascending `keys`, unless it is too sparse. `line_weight` is the
    /// weight of their first digit.
    #[inline(always)]
    pub fn from_keys(keys: impl ExactSizeIterator<Item = u64>, line_weight: u64) -> Option<Self> {
        let cell_count = keys.len();
        let (mut lines, mut line_end) = (Vec::with_capacity(cell_count), 0);
        let mut columns = Vec::with_capacity(cell_count.min(line_weight as usize));
        let mut is_column: SmallVec<[bool; 128]> = smallvec![false; line_weight as usize];
        for key in keys {
            if key >= line_end {
                line_end = (key + 1).next_multiple_of(line_weight);
                lines.push(line_end - line_weight);
            }
            let column = key + line_weight - line_end;
            if !std::mem::replace(&mut is_column[column as usize], true) {
                columns.push(column);
            }
        }
        columns.sort_unstable();
        Some(Self { lines, columns }).filter(|grid| grid.is_dense(cell_count))
    }

    /// Writes the grid and its `cells`, which are keys and counts.
    #[inline(always)]
    pub fn write_cells(
        &self,
        writer: &mut BitWriter,
        digits: &[Digit],
        cells: impl Iterator<Item = (u64, u64)>,
    ) {
        for (digits, keys) in [(&digits[..1], &self.lines), (&digits[1..], &self.columns)] {
            write_keys(writer, digits, keys.chunks_exact(1));
        }
        let (mut cells, mut model) = (cells.peekable(), COUNT_MODEL);
        let mut means: SmallVec<[u64; 32]> = smallvec![0; self.columns.len()];
        for (index, line) in self.lines.iter().enumerate() {
            let mut predictor = LinePredictor::start_line(index, &mut model);
            for (column, mean) in self.columns.iter().zip(&mut means) {
                let count = cells.next_if(|cell| cell.0 == line + column).map_or(0, |cell| cell.1);
                match predictor.predict_count(*mean) {
                    Some(prediction) => writer.write_predicted(&mut model, prediction, count),
                    None => writer.write_integer(&mut model, count),
                }
                predictor.add_count(count, mean);
            }
        }
    }

    /// Reads a grid into `self`, and at most `max_cell_count` cells into the empty `keys` and
    /// `counts`.
    #[inline(always)]
    pub fn read_cells(
        &mut self,
        reader: &mut BitReader,
        digits: &[Digit],
        max_cell_count: usize,
        keys: &mut Vec<u64>,
        counts: &mut Vec<u64>,
    ) -> Result<(), CellError> {
        for (digits, keys) in [(&digits[..1], &mut self.lines), (&digits[1..], &mut self.columns)] {
            read_keys(reader, digits, max_cell_count, keys)?;
        }
        let (mut model, mut has_empty_line) = (COUNT_MODEL, false);
        let mut states: SmallVec<[(u64, bool); 32]> = smallvec![(0, true); self.columns.len()];
        for (index, line) in self.lines.iter().enumerate() {
            let (mut predictor, start) = (LinePredictor::start_line(index, &mut model), keys.len());
            for (column, (mean, is_empty)) in self.columns.iter().zip(&mut states) {
                let count = match predictor.predict_count(*mean) {
                    Some(prediction) => reader.read_predicted(&mut model, prediction),
                    None => reader.read_integer(&mut model),
                };
                let count = count.ok_or(CellError::Malformed)?;
                predictor.add_count(count, mean);
                if count > 0 {
                    keys.push(line + column);
                    counts.push(count);
                    *is_empty = false;
                }
            }
            has_empty_line |= keys.len() == start;
            if keys.len() > max_cell_count {
                return Err(CellError::TooManyCells);
            }
        }
        let has_empty_column = states.iter().any(|&(_, is_empty)| is_empty);
        if has_empty_line || has_empty_column || !self.is_dense(keys.len()) {
            return Err(CellError::Malformed);
        }
        Ok(())
    }

    #[inline]
    fn is_dense(&self, cell_count: usize) -> bool {
        self.lines.len().saturating_mul(self.columns.len()) <= MAX_POSITIONS_PER_CELL * cell_count
    }
}

/// Predicts a count as its column's mean, times the ratio of the line's earlier counts to their
/// columns' means. The arithmetic wraps only for counts that the decoder later rejects.
struct LinePredictor {
    is_first_line: bool,
    total_count: u64,
    total_mean: u64,
}

impl LinePredictor {
    /// A column's mean is this many times a moving average of its counts.
    const MEAN_FACTOR: u64 = 16;
    /// The ratio starts as if this many rows had been predicted exactly.
    const PRIOR_COUNT: u64 = 16;

    /// Resets `model` in the second line, where differences from predictions begin.
    #[inline]
    fn start_line(line_index: usize, model: &mut FieldModel) -> Self {
        if line_index == 1 {
            *model = FieldModel::new(2);
        }
        let total_mean = Self::MEAN_FACTOR * Self::PRIOR_COUNT;
        Self { is_first_line: line_index == 0, total_count: Self::PRIOR_COUNT, total_mean }
    }

    #[inline]
    fn predict_count(&self, mean: u64) -> Option<Prediction> {
        let value = mean.wrapping_mul(self.total_count) / self.total_mean;
        (!self.is_first_line).then_some(Prediction { value, scale: value })
    }

    #[inline]
    fn add_count(&mut self, count: u64, mean: &mut u64) {
        self.total_count = self.total_count.wrapping_add(count);
        self.total_mean = self.total_mean.saturating_add(*mean);
        let sample = count.wrapping_mul(Self::MEAN_FACTOR);
        *mean =
            if self.is_first_line { sample } else { mean.wrapping_mul(3).wrapping_add(sample) / 4 };
    }
}
