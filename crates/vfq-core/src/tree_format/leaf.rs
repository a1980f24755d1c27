//! Packed leaves.
//!
//! A leaf lists the keys that it uses on each axis. These dictionaries span a grid, in which the
//! last axis varies fastest, and each cell is a position in that grid. The fields of the cells
//! follow column by column, without the last cell's, which the leaf's totals determine.

use multiversion::multiversion;

use super::ascending::{extend_consecutive, read_bitmap, read_gaps};
use super::bits::{BitReader, decode_zigzag};
use super::column::read_values;
use super::key_space::{Axis, Interval, KeyBox, KeySpace};
use super::text::{increment_text, read_text};
use super::totals::{Totals, is_valid_measure};
use super::{FormatError, MAX_GRID_SIZE, MAX_LEAF_CELLS};

pub(super) const KEY_COUNT_ORDER: u32 = 3;
/// Positions are a bitmap if the grid has at most this many for each cell, and otherwise gaps.
pub(super) const MAX_BITMAP_SPARSITY: u64 = 3;

/// The cells of one leaf. Reusing a value for many leaves reuses its allocations.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Leaf {
    /// For each axis, keys in strictly ascending order.
    pub dictionaries: Vec<Vec<u64>>,
    /// For each cell, its position in the grid, in strictly ascending order.
    pub positions: Vec<u64>,
    /// For each field of [`Totals`], its value in each cell, in two's complement.
    pub columns: Vec<Vec<u64>>,
}

impl Leaf {
    /// Creates a leaf without cells.
    pub fn new(space: &KeySpace) -> Self {
        Self {
            dictionaries: vec![Vec::new(); space.axes().len()],
            positions: Vec::new(),
            columns: vec![Vec::new(); space.field_count()],
        }
    }

    /// Returns the number of grid positions, unless it exceeds [`MAX_GRID_SIZE`].
    #[inline]
    pub fn compute_grid_size(&self) -> Option<u64> {
        let key_counts = self.dictionaries.iter().map(|keys| keys.len() as u64);
        Some(key_counts.fold(1, u64::saturating_mul)).filter(|&size| size <= MAX_GRID_SIZE)
    }

    /// Sets `point` to the key of the cell at `index`.
    #[inline]
    pub fn locate_cell(&self, index: usize, point: &mut KeyBox) {
        let mut position = self.positions[index];
        for (interval, keys) in point.iter_mut().zip(&self.dictionaries).rev() {
            *interval = Interval::point(keys[(position % keys.len() as u64) as usize]);
            position /= keys.len() as u64;
        }
    }

    /// Reads the rest of a leaf record: valid cells that lie in `key_box` and add up to `totals`.
    #[inline]
    pub fn read(
        &mut self,
        reader: &mut BitReader,
        space: &KeySpace,
        key_box: &KeyBox,
        totals: &Totals,
    ) -> Result<(), FormatError> {
        read_leaf(self, reader, space, key_box, totals)
    }

    #[inline(always)]
    fn read_positions(&mut self, reader: &mut BitReader) -> Result<(), FormatError> {
        let grid_size = self.compute_grid_size().ok_or(FormatError::LeafTooLarge)?;
        let positions = &mut self.positions;
        positions.clear();
        let is_dense = reader.read_flag();
        if !is_dense {
            let cell_count = reader.read_bounded(grid_size.min(MAX_LEAF_CELLS as u64) - 1) + 1;
            let is_valid = read_gaps(reader, cell_count as usize, positions) < grid_size;
            return if is_valid { Ok(()) } else { Err(FormatError::InvalidPositions) };
        } else if grid_size > MAX_BITMAP_SPARSITY * MAX_LEAF_CELLS as u64 {
            return Err(FormatError::LeafTooLarge);
        }
        let is_full = reader.read_flag();
        if is_full {
            extend_consecutive(positions, 0, grid_size as usize);
        } else {
            read_bitmap(reader, grid_size, positions);
        }
        match positions.len() {
            0 => Err(FormatError::InvalidPositions),
            1..=MAX_LEAF_CELLS => Ok(()),
            _ => Err(FormatError::LeafTooLarge),
        }
    }

    #[inline(always)]
    fn read_counts(&mut self, reader: &mut BitReader, total: i64) -> Result<(), FormatError> {
        let counts = &mut self.columns[0];
        let sum = read_values(reader, self.positions.len() - 1, 1, counts).unwrap_or(u64::MAX);
        if sum >= total as u64 {
            let largest = counts.iter().max_by_key(|count| count.wrapping_sub(1));
            return Err(FormatError::InvalidCount(largest.map_or(total, |&count| count as i64)));
        }
        counts.push(total as u64 - sum);
        Ok(())
    }

    #[inline(always)]
    fn read_measure(
        &mut self,
        reader: &mut BitReader,
        totals: &Totals,
        index: usize,
        range: (i64, i64),
    ) -> Result<(), FormatError> {
        let columns = self.columns.get_disjoint_mut([0, 1 + 2 * index, 2 + 2 * index]);
        let [counts, non_null_counts, sums] = columns.expect("each field has a column");
        let last_index = counts.len() - 1;
        read_values(reader, last_index, 0, non_null_counts);
        read_values(reader, last_index, 0, sums);

        let model = MeasureModel::new(totals, index);
        let check_cell = |count: u64, non_null_count, sum| {
            let is_valid = is_valid_measure(count as i64, non_null_count, sum, range);
            is_valid.then_some(()).ok_or(FormatError::InvalidMeasure(index))
        };
        let (mut last_non_null_count, mut last_sum) = totals.get_measure(index);
        let cells = counts[..last_index].iter().zip(non_null_counts.iter_mut().zip(&mut *sums));
        for (&count, (non_null_count, sum)) in cells {
            *non_null_count = model.map_count(count, *non_null_count);
            *sum = model.predict_sum(*non_null_count).wrapping_add_signed(decode_zigzag(*sum));
            check_cell(count, *non_null_count as i64, *sum as i64)?;
            last_non_null_count -= *non_null_count as i64;
            last_sum = last_sum.wrapping_sub(*sum as i64);
        }
        non_null_counts.push(last_non_null_count as u64);
        sums.push(last_sum as u64);
        check_cell(counts[last_index], last_non_null_count, last_sum)
    }
}

/// What a leaf's totals predict about one measure in its cells.
pub(super) struct MeasureModel {
    is_mostly_null: bool,
    mean: i64,
}

impl MeasureModel {
    pub(super) fn new(totals: &Totals, index: usize) -> Self {
        let (non_null_count, sum) = totals.get_measure(index);
        Self {
            is_mostly_null: non_null_count <= totals.count() / 2,
            mean: sum.checked_div(non_null_count).unwrap_or(0),
        }
    }

    /// Converts between a cell's non-null count and the count of whichever is rarer in the leaf.
    pub(super) fn map_count(&self, count: u64, part: u64) -> u64 {
        if self.is_mostly_null { part } else { count.wrapping_sub(part) }
    }

    pub(super) fn predict_sum(&self, non_null_count: u64) -> u64 {
        non_null_count.wrapping_mul(self.mean as u64)
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn read_leaf(
    leaf: &mut Leaf,
    reader: &mut BitReader,
    space: &KeySpace,
    key_box: &KeyBox,
    totals: &Totals,
) -> Result<(), FormatError> {
    for (index, keys) in leaf.dictionaries.iter_mut().enumerate() {
        read_dictionary(reader, keys, index, &space.axes()[index], key_box[index])?;
    }
    leaf.read_positions(reader)?;
    leaf.read_counts(reader, totals.count())?;
    for (index, &range) in space.view().measure_ranges.iter().enumerate() {
        leaf.read_measure(reader, totals, index, range)?;
    }
    Ok(())
}

/// Replaces `keys` with at least one key, in strictly ascending order and inside the interval.
#[inline(always)]
fn read_dictionary(
    reader: &mut BitReader,
    keys: &mut Vec<u64>,
    axis_index: usize,
    axis: &Axis,
    Interval { min, max }: Interval,
) -> Result<(), FormatError> {
    keys.clear();
    if min == max {
        keys.push(min);
        return Ok(());
    }
    let last_index = reader.read_gamma(KEY_COUNT_ORDER);
    if last_index >= MAX_LEAF_CELLS as u64 {
        return Err(FormatError::LeafTooLarge);
    }
    let is_valid = if let Some(length) = axis.text_length {
        let mut key = read_text(reader, min, length);
        let mut is_ascending = min <= key;
        keys.push(key);
        for _ in 0..last_index {
            let is_increment = reader.read_flag();
            let next =
                if is_increment { increment_text(key) } else { read_text(reader, key, length) };
            (is_ascending, key) = (is_ascending & (key < next), next);
            keys.push(key);
        }
        is_ascending && key <= max
    } else {
        let first_key = min + reader.read_bounded(max - min);
        let has_gaps = reader.read_flag();
        if has_gaps {
            keys.push(first_key);
            read_gaps(reader, last_index as usize, keys) <= max
        } else {
            extend_consecutive(keys, first_key, last_index as usize + 1);
            first_key + last_index <= max
        }
    };
    if is_valid { Ok(()) } else { Err(FormatError::InvalidKeys(axis_index)) }
}
