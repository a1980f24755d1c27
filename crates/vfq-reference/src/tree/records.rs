//! The records of inner nodes and leaves: `docs/proof-format.md`, "Records".

use anyhow::{Context, Result, ensure};

use crate::encoding::{BitReader, count_bits, decode_zigzag};
use crate::model::Totals;

const MAX_LEAF_CELLS: u64 = 1_024;
const MAX_BITMAP_POSITIONS: u64 = 3_072;

/// The keys `min..=max` of one axis.
#[derive(Clone, Copy)]
pub struct Axis {
    pub dimension: usize,
    /// The number of bytes in a text key, or 0 if the keys are numbered.
    pub text_length: usize,
    pub min: u64,
    pub max: u64,
}

/// A box with its valid totals. The box of a cell has one key.
type Node = (Vec<Axis>, Totals);

/// Returns the children of the inner node with the box `axes`.
pub fn read_inner_node(
    bits: &mut BitReader,
    axes: &[Axis],
    totals: &Totals,
    ranges: &[(i64, i64)],
) -> Result<[Node; 2]> {
    let index = bits.read_bounded(axes.len() as u64 - 1)? as usize;
    let (boundary, Axis { min, max, .. }) = (read_key(bits, axes[index])?, axes[index]);
    ensure!(min < boundary && boundary <= max, "boundary {boundary} does not divide {min}..={max}");
    let (mut left_axes, mut right_axes) = (axes.to_vec(), axes.to_vec());
    (left_axes[index].max, right_axes[index].min) = (boundary - 1, boundary);

    let mut left = Totals { count: bits.read_bounded(totals.count)?, measures: Vec::new() };
    for &(non_null_count, sum) in &totals.measures {
        let least = non_null_count.saturating_sub(totals.count - left.count);
        let left_count = least + bits.read_bounded(non_null_count.min(left.count) - least)?;
        let left_sum = match left_count {
            0 => 0,
            _ if left_count == non_null_count => sum,
            _ => decode_zigzag(read_gamma(bits, count_bits(sum.unsigned_abs() as u64).max(8))?),
        };
        left.measures.push((left_count, left_sum));
    }
    let right = totals.subtract_part(&left, ranges)?;
    Ok([(left_axes, left), (right_axes, right)])
}

/// Returns the cells of the leaf with the box `axes`.
pub fn read_leaf(
    bits: &mut BitReader,
    axes: &[Axis],
    totals: &Totals,
    ranges: &[(i64, i64)],
) -> Result<Vec<Node>> {
    let dictionaries = axes.iter().map(|&axis| read_dictionary(bits, axis));
    let dictionaries = dictionaries.collect::<Result<Vec<_>>>()?;
    let grid_size = dictionaries.iter().map(|keys| keys.len() as u32).try_fold(1, u32::checked_mul);
    let positions =
        read_positions(bits, grid_size.context("the grid size exceeds 32 bits")?.into())?;

    let stored_count = positions.len() - 1;
    let counts = read_column(bits, stored_count, 48)?.into_iter().map(|count| count + 1);
    let mut cells = Vec::from_iter(counts.map(|count| Totals { count, measures: Vec::new() }));
    for &(non_null_count, sum) in &totals.measures {
        let mean = sum.checked_div(non_null_count.into()).unwrap_or(0);
        let counts = read_column(bits, stored_count, 64)?;
        let sums = read_column(bits, stored_count, 64)?;
        for ((cell, mut count), residual) in cells.iter_mut().zip(counts).zip(sums) {
            ensure!(count <= cell.count, "a cell of {} rows has {count} values", cell.count);
            if non_null_count > totals.count - non_null_count {
                count = cell.count - count;
            }
            let sum = i128::from(count) * mean + decode_zigzag(residual);
            cell.measures.push((count, (sum as i64).into()));
        }
    }
    let last =
        cells.iter().try_fold(totals.clone(), |rest, cell| rest.subtract_part(cell, ranges))?;
    ensure!(last.count > 0, "the last cell of a leaf has no row");
    cells.push(last);

    let find_key = |mut position: u64| {
        let mut key = axes.to_vec();
        for (axis, keys) in key.iter_mut().zip(&dictionaries).rev() {
            axis.min = keys[position as usize % keys.len()];
            (axis.max, position) = (axis.min, position / keys.len() as u64);
        }
        key
    };
    Ok(positions.into_iter().map(find_key).zip(cells).collect())
}

pub fn read_gamma(bits: &mut BitReader, k: u64) -> Result<u64> {
    let mut class = 0;
    while !bits.read_bit()? && class < 56 {
        class += 1;
    }
    let width = (k + class.max(1) - 1).min(63);
    Ok(bits.read_bits(width)? | u64::from(class > 0) << width)
}

fn read_dictionary(bits: &mut BitReader, axis: Axis) -> Result<Vec<u64>> {
    if axis.min == axis.max {
        return Ok(vec![axis.min]);
    }
    let later_count = read_gamma(bits, 3)?;
    ensure!(later_count < MAX_LEAF_CELLS, "a dictionary exceeds {MAX_LEAF_CELLS} keys");
    let mut keys = vec![read_key(bits, axis)?];
    let mut gaps = vec![0; later_count as usize];
    if axis.text_length == 0 && bits.read_bit()? {
        gaps = read_column(bits, gaps.len(), 48)?;
    }
    for (index, gap) in gaps.into_iter().enumerate() {
        let previous = keys[index];
        keys.push(if axis.text_length == 0 {
            previous + gap + 1
        } else if bits.read_bit()? {
            previous.wrapping_add(1_u64.wrapping_shl(previous.trailing_zeros() / 8 * 8))
        } else {
            read_text(bits, axis.text_length, previous)?
        });
    }
    let is_in_box = keys.iter().all(|key| (axis.min..=axis.max).contains(key));
    ensure!(is_in_box && keys.is_sorted_by(|left, right| left < right), "invalid keys {keys:?}");
    Ok(keys)
}

/// Returns 1 to [`MAX_LEAF_CELLS`] strictly ascending positions below `grid_size`.
fn read_positions(bits: &mut BitReader, grid_size: u64) -> Result<Vec<u64>> {
    let mut positions = Vec::new();
    if bits.read_bit()? {
        ensure!(grid_size <= MAX_BITMAP_POSITIONS, "a dense grid has {grid_size} positions");
        let is_full = bits.read_bit()?;
        for position in 0..grid_size {
            positions.extend((is_full || bits.read_bit()?).then_some(position));
        }
    } else {
        let cell_count = bits.read_bounded(grid_size.min(MAX_LEAF_CELLS) - 1)? + 1;
        for gap in read_column(bits, cell_count as usize, 48)? {
            let position = gap + positions.last().map_or(0, |last| last + 1);
            ensure!(position < grid_size, "position {position} is not below {grid_size}");
            positions.push(position);
        }
    }
    let cell_count = positions.len() as u64;
    ensure!((1..=MAX_LEAF_CELLS).contains(&cell_count), "a leaf has {cell_count} cells");
    Ok(positions)
}

/// Reads a column whose base and blocks have at most `max_width` bits.
fn read_column(bits: &mut BitReader, value_count: usize, max_width: u64) -> Result<Vec<u64>> {
    let mut values = vec![0; value_count];
    if value_count > 0 {
        let (base, least_width) = (read_gamma(bits, 0)?, read_gamma(bits, 1)?);
        let excess_width = bits.read_bits(3)?;
        for block in values.chunks_mut(4) {
            let width = (least_width + bits.read_bits(excess_width)?).min(64);
            ensure!(width.max(count_bits(base)) <= max_width, "a column exceeds {max_width} bits");
            for value in block {
                *value = base.wrapping_add(bits.read_bits(width)?);
            }
        }
    }
    Ok(values)
}

/// Reads a key that is coded relative to `axis.min`.
fn read_key(bits: &mut BitReader, axis: Axis) -> Result<u64> {
    match axis.text_length {
        0 => Ok(axis.min + bits.read_bounded(axis.max - axis.min)?),
        length => read_text(bits, length, axis.min),
    }
}

/// Reads `text(reference)` on an axis of `length` bytes.
fn read_text(bits: &mut BitReader, length: usize, reference: u64) -> Result<u64> {
    let index = bits.read_bits([3, 4, 5, 6, 6, 7, 7, 7][length - 1])? as usize;
    let Some(mut form) = index.checked_sub(1) else { return Ok(reference) };
    for i in 0..8 {
        if form < 2 {
            return Ok((reference >> (8 * i)).wrapping_add(form as u64 + 1) << (8 * i));
        }
        let j = (form - 2) / 3;
        if j <= i {
            let (width, offset) = [(4, b'*'), (6, b' '), (8, 0)][(form - 2) % 3];
            let mut bytes = reference.to_le_bytes();
            bytes[..j].fill(0);
            for byte in &mut bytes[j..=i] {
                *byte = offset + bits.read_bits(width)? as u8;
            }
            return Ok(u64::from_le_bytes(bytes));
        }
        form -= 2 + 3 * (i + 1);
    }
    Ok(reference)
}
