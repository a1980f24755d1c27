//! The records of inner nodes and leaves. The caller checks the totals of the nodes that they yield.

use anyhow::{Context, Result, ensure};
use vfq_core::aggregate::{Aggregate, MeasureTotal};

use super::Node;
use super::bits::{BitReader, count_bits, decode_zigzag};
use super::keys::Interval;

const MAX_LEAF_CELLS: u64 = 1_024;
const MAX_BITMAP_SIZE: u64 = 3_072;
/// The most bits in a column of gaps or of row counts.
const MAX_COUNT_WIDTH: u32 = 48;

/// Returns the children of `node`. The totals of the right one are the remainder.
pub fn read_inner(bits: &mut BitReader, Node { bounds, totals }: &Node) -> Result<(Node, Node)> {
    // A box without axes is one cell, which no scan opens.
    let axis_index = bits.read_bounded(bounds.len() as u64 - 1)? as usize;
    let axis = bounds[axis_index];
    let boundary = read_key(bits, axis)?;
    ensure!(axis.min < boundary && boundary <= axis.max, "split {boundary} is outside its box");
    let mut left = Node { bounds: bounds.clone(), totals: Aggregate::zero(0) };
    let mut right = Node { bounds: bounds.clone(), totals: totals.clone() };
    left.bounds[axis_index].max = boundary - 1;
    right.bounds[axis_index].min = boundary;

    left.totals.count = bits.read_bounded(totals.count)?;
    right.totals.count -= left.totals.count;
    for remainder in &mut right.totals.measures {
        let least = remainder.non_null_count.saturating_sub(right.totals.count);
        let greatest = remainder.non_null_count.min(left.totals.count);
        let non_null_count = least + bits.read_bounded(greatest - least)?;
        let order = count_bits(remainder.sum.unsigned_abs() as u64).max(8);
        let sum = match non_null_count {
            0 => 0,
            count if count == remainder.non_null_count => remainder.sum,
            _ => decode_zigzag(bits.read_gamma(order)?).into(),
        };
        left.totals.measures.push(MeasureTotal { non_null_count, sum });
        remainder.non_null_count -= non_null_count;
        remainder.sum -= sum;
    }
    Ok((left, right))
}

/// Returns the cells of the leaf `node`, and the number of keys in its dictionaries. The totals of
/// the last cell are the remainder.
pub fn read_leaf(bits: &mut BitReader, node: &Node) -> Result<(Vec<Node>, usize)> {
    let (mut dictionaries, mut grid_size) = (Vec::new(), 1);
    for &axis in &node.bounds {
        let keys = if axis.min == axis.max { vec![axis.min] } else { read_dictionary(bits, axis)? };
        grid_size *= keys.len() as u64;
        ensure!(grid_size <= u32::MAX.into(), "a leaf's grid has {grid_size} positions");
        dictionaries.push(keys);
    }
    let mut cells = Vec::new();
    for mut position in read_positions(bits, grid_size)? {
        let mut bounds = node.bounds.clone();
        for (axis, keys) in bounds.iter_mut().zip(&dictionaries).rev() {
            axis.min = keys[position as usize % keys.len()];
            axis.max = axis.min;
            position /= keys.len() as u64;
        }
        cells.push(Node { bounds, totals: Aggregate::zero(0) });
    }

    let (last, others) = cells.split_last_mut().context("a leaf has no cell")?;
    last.totals = node.totals.clone();
    let counts = bits.read_column(others.len(), MAX_COUNT_WIDTH)?;
    for (cell, count) in others.iter_mut().zip(counts) {
        cell.totals.count = count + 1;
        ensure!(cell.totals.count < last.totals.count, "the cells exceed the count of their leaf");
        last.totals.count -= cell.totals.count;
    }
    for remainder in &mut last.totals.measures {
        read_measure(bits, others, remainder, node.totals.count)?;
    }
    Ok((cells, dictionaries.iter().map(Vec::len).sum()))
}

/// Moves the totals of one measure from `remainder`, which starts as the leaf's, to `cells`.
fn read_measure(
    bits: &mut BitReader,
    cells: &mut [Node],
    remainder: &mut MeasureTotal,
    leaf_count: u64,
) -> Result<()> {
    let counts_nulls = 2 * remainder.non_null_count > leaf_count;
    let mean = remainder.sum.checked_div(remainder.non_null_count.into()).unwrap_or(0) as i64;
    let counts = bits.read_column(cells.len(), 64)?;
    let deviations = bits.read_column(cells.len(), 64)?;
    for ((cell, count), deviation) in cells.iter_mut().zip(counts).zip(deviations) {
        let non_null_count =
            if counts_nulls { cell.totals.count.wrapping_sub(count) } else { count };
        ensure!(non_null_count <= remainder.non_null_count, "the cells exceed non_null_count");
        let expected_sum = mean.wrapping_mul(non_null_count as i64);
        let sum = expected_sum.wrapping_add(decode_zigzag(deviation)).into();
        cell.totals.measures.push(MeasureTotal { non_null_count, sum });
        remainder.non_null_count -= non_null_count;
        remainder.sum -= sum;
    }
    Ok(())
}

/// Reads a key that is encoded relative to `axis.min`.
fn read_key(bits: &mut BitReader, axis: Interval) -> Result<u64> {
    match axis.text_length {
        Some(length) => bits.read_text(axis.min, length),
        None => Ok(axis.min + bits.read_bounded(axis.max - axis.min)?),
    }
}

fn read_dictionary(bits: &mut BitReader, axis: Interval) -> Result<Vec<u64>> {
    let other_count = bits.read_gamma(3)?;
    ensure!(other_count < MAX_LEAF_CELLS, "a dictionary has over {MAX_LEAF_CELLS} keys");
    let mut keys = vec![read_key(bits, axis)?];
    if let Some(length) = axis.text_length {
        for index in 0..other_count as usize {
            let previous = keys[index];
            // The shift wraps to 0 for the key 0.
            let increment = 1u64.wrapping_shl(previous.trailing_zeros() / 8 * 8);
            let successor = previous.wrapping_add(increment);
            keys.push(if bits.read_bit()? { successor } else { bits.read_text(previous, length)? });
        }
    } else if bits.read_bit()? {
        keys.extend(read_ascending(bits, other_count, keys[0] + 1)?);
    } else {
        keys.extend(keys[0] + 1..=keys[0] + other_count);
    }
    let is_inside = keys.iter().all(|key| (axis.min..=axis.max).contains(key));
    ensure!(is_inside && keys.is_sorted_by(u64::lt), "a dictionary's keys are invalid");
    Ok(keys)
}

fn read_positions(bits: &mut BitReader, grid_size: u64) -> Result<Vec<u64>> {
    let mut positions = Vec::new();
    if !bits.read_bit()? {
        let cell_count = bits.read_bounded(grid_size.min(MAX_LEAF_CELLS) - 1)? + 1;
        positions = read_ascending(bits, cell_count, 0)?;
    } else {
        ensure!(grid_size <= MAX_BITMAP_SIZE, "a dense grid has {grid_size} positions");
        let is_full = bits.read_bit()?;
        for position in 0..grid_size {
            if is_full || bits.read_bit()? {
                positions.push(position);
            }
        }
    }
    ensure!(positions.len() as u64 <= MAX_LEAF_CELLS, "a leaf has over {MAX_LEAF_CELLS} cells");
    ensure!(positions.iter().all(|&position| position < grid_size), "a cell is outside its grid");
    Ok(positions)
}

/// Reads `count` ascending integers of at least `next`, as a column of the gap before each.
fn read_ascending(bits: &mut BitReader, count: u64, mut next: u64) -> Result<Vec<u64>> {
    let mut values = Vec::new();
    for gap in bits.read_column(count as usize, MAX_COUNT_WIDTH)? {
        values.push(next + gap);
        next += gap + 1;
    }
    Ok(values)
}
