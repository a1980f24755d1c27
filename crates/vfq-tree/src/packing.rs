//! Converts between cells and the dictionaries, grid positions and columns of a leaf.

use std::ops::Range;

use multiversion::multiversion;
use smallvec::SmallVec;
use vfq_core::tree_format::{
    KeyBox, KeySpace, Leaf, MAX_GRID_SIZE, MAX_LEAF_CELLS, NULL_KEY, Totals,
};

use crate::cells::Cells;

/// Keys that lie this close together, NULL aside, are ranked with a table instead of a sort.
const RANK_TABLE_LENGTH: usize = 256;
/// A dictionary has at most this many keys for each one that a cell uses.
const MAX_KEYS_PER_USED_KEY: u64 = 2;

const _: () = assert!(MAX_GRID_SIZE <= u32::MAX as u64);

/// Fills `leaf` with the `range` of `cells`. Returns false if one leaf cannot hold them.
#[multiversion(targets("x86_64+avx2+bmi2"))]
pub(crate) fn pack_leaf(
    space: &KeySpace,
    cells: &Cells,
    range: Range<usize>,
    leaf: &mut Leaf,
) -> bool {
    if range.len() > MAX_LEAF_CELLS {
        return false;
    }
    leaf.positions.clear();
    leaf.positions.resize(range.len(), 0);
    // Until it is filled, the first column holds the coordinates on one axis after another.
    let coordinates = &mut leaf.columns[0];
    for (axis, keys) in leaf.dictionaries.iter_mut().enumerate() {
        coordinates.clear();
        coordinates.extend(cells.project_range(range.clone(), axis));
        let is_numbered = space.axes()[axis].text_length.is_none();
        pack_axis(coordinates.iter().copied(), is_numbered, keys, &mut leaf.positions);
    }
    for (field, column) in leaf.columns.iter_mut().enumerate() {
        column.clear();
        column.extend(range.clone().map(|index| cells.get_fields(index)[field] as u64));
    }
    leaf.compute_grid_size().is_some()
}

/// Appends the cells of `leaf` to `cells`.
#[multiversion(targets("x86_64+avx2+bmi2"))]
pub(crate) fn unpack_leaf(leaf: &Leaf, cells: &mut Cells) {
    let start = cells.append_columns(&leaf.columns);
    // The key indexes of a cell are the digits of its position.
    let mut quotients = SmallVec::<[u64; 256]>::from_slice(&leaf.positions);
    for (axis, keys) in leaf.dictionaries.iter().enumerate().rev() {
        if let &[key] = keys.as_slice() {
            cells.set_coordinates(start, axis, quotients.iter().map(|_| key));
            continue;
        }
        // This reciprocal divides any 32-bit number exactly.
        let (radix, reciprocal) = (keys.len() as u64, u128::from(u64::MAX / keys.len() as u64 + 1));
        let coordinates = quotients.iter_mut().map(|quotient| {
            let dividend = *quotient;
            *quotient = ((reciprocal * u128::from(dividend)) >> u64::BITS) as u64;
            keys[(dividend - *quotient * radix) as usize]
        });
        cells.set_coordinates(start, axis, coordinates);
    }
}

/// Adds the cell of `cells` at `index` to the one in `leaf` with its key. Returns false if there is
/// none. Only fields change, so the leaf stays what [`pack_leaf`] gives for its cells.
pub(crate) fn add_to_cell(leaf: &mut Leaf, cells: &Cells, index: usize) -> bool {
    let mut position = 0;
    for (keys, key) in leaf.dictionaries.iter().zip(cells.list_coordinates(index)) {
        let Ok(key_index) = keys.binary_search(&key) else { return false };
        position = position * keys.len() as u64 + key_index as u64;
    }
    let Ok(cell_index) = leaf.positions.binary_search(&position) else { return false };
    for (column, &field) in leaf.columns.iter_mut().zip(cells.get_fields(index)) {
        column[cell_index] = column[cell_index].wrapping_add_signed(field);
    }
    true
}

/// Returns whether [`pack_leaf`] accepts the cells of `leaf` with any `cell_count` more in `key_box`.
pub(crate) fn has_capacity(leaf: &Leaf, key_box: &KeyBox, cell_count: usize) -> bool {
    let max_key_counts = leaf.dictionaries.iter().zip(key_box).map(|(keys, interval)| {
        let max_used_count = (keys.len() + cell_count) as u64;
        (MAX_KEYS_PER_USED_KEY * max_used_count)
            .min((interval.max - interval.min).saturating_add(1))
    });
    leaf.positions.len() + cell_count <= MAX_LEAF_CELLS
        && max_key_counts.fold(1, u64::saturating_mul) <= MAX_GRID_SIZE
}

pub(crate) fn sum_totals(leaf: &Leaf) -> Totals {
    let mut totals = Totals::default();
    for (total, column) in totals.0.iter_mut().zip(&leaf.columns) {
        *total = column.iter().map(|&field| field as i64).sum();
    }
    totals
}

/// Replaces `keys` with a dictionary for `coordinates`, and appends the index of each coordinate to
/// its cell's position, as the last digit.
#[inline(always)]
fn pack_axis(
    coordinates: impl Iterator<Item = u64> + Clone,
    is_numbered: bool,
    keys: &mut Vec<u64>,
    positions: &mut [u64],
) {
    // Subtracting `offset` maps the least key other than NULL to 1.
    let widen =
        |(offset, max): (u64, u64), key: u64| (offset.min(key.wrapping_sub(1)), max.max(key));
    let (offset, max) = coordinates.clone().fold((u64::MAX, NULL_KEY), widen);
    let find_slot = |key: u64| key.saturating_sub(offset) as usize;
    keys.clear();
    if coordinates.clone().fold(0, |bits, key| bits | (key ^ max)) == 0 {
        return keys.push(max);
    }
    if max.saturating_sub(offset) >= RANK_TABLE_LENGTH as u64 {
        keys.extend(coordinates.clone());
        keys.dedup();
        keys.sort_unstable();
        keys.dedup();
        let mut index = 0;
        let indexes = coordinates.map(|key| {
            if keys[index] != key {
                index = keys.partition_point(|&other| other < key);
            }
            index as u64
        });
        return append_digits(positions, keys.len(), indexes);
    }

    let mut ranks = [0_u8; RANK_TABLE_LENGTH];
    coordinates.clone().for_each(|key| ranks[find_slot(key)] = 1);
    keys.extend((ranks[0] == 1).then_some(NULL_KEY));
    keys.extend(
        (1..=find_slot(max)).filter(|&slot| ranks[slot] == 1).map(|slot| offset + slot as u64),
    );
    let (min, used_count) = (keys[0], keys.len() as u64);
    if is_numbered && prefers_interval(max - min + 1, used_count, positions.len() as u64) {
        keys.clear();
        keys.extend(min..max + 1);
        return append_digits(positions, keys.len(), coordinates.map(|key| key - min));
    }
    (0..=u8::MAX).zip(&*keys).for_each(|(rank, &key)| ranks[find_slot(key)] = rank);
    append_digits(positions, keys.len(), coordinates.map(|key| ranks[find_slot(key)].into()));
}

/// Returns whether to list all `key_count` keys of an interval, of which the cells use `used_count`.
///
/// That saves the column of gaps, about a byte and two bits for each used key. It makes the grid
/// sparser, which costs bits for each cell.
fn prefers_interval(key_count: u64, used_count: u64, cell_count: u64) -> bool {
    key_count <= MAX_KEYS_PER_USED_KEY * used_count
        && cell_count * (key_count - used_count) / used_count <= 8 + 2 * used_count
}

#[inline(always)]
fn append_digits(positions: &mut [u64], radix: usize, digits: impl Iterator<Item = u64>) {
    if radix > 1 {
        for (position, digit) in positions.iter_mut().zip(digits) {
            *position = position.wrapping_mul(radix as u64).wrapping_add(digit);
        }
    }
}
