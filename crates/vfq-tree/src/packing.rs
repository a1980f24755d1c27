//! Converts between cells and the dictionaries, grid positions and columns of a leaf.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};
use vfq_core::tree_format::{KeySpace, Leaf, MAX_LEAF_CELLS};

use crate::cells::Cells;

/// Fills `leaf` with the `range` of `cells`. Returns false if one leaf cannot hold them.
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
    for (axis, keys) in leaf.dictionaries.iter_mut().enumerate() {
        let coordinates = range.clone().map(|index| cells.get_coordinate(index, axis));
        let is_contiguous =
            fill_dictionary(keys, coordinates.clone(), space.axes()[axis].text_length.is_none());
        for (position, key) in leaf.positions.iter_mut().zip(coordinates) {
            let key_index = match is_contiguous {
                true => key - keys[0],
                false => keys.partition_point(|&other| other < key) as u64,
            };
            *position = position.wrapping_mul(keys.len() as u64).wrapping_add(key_index);
        }
    }
    for (field, column) in leaf.columns.iter_mut().enumerate() {
        column.clear();
        column.extend(range.clone().map(|index| cells.get_fields(index)[field] as u64));
    }
    leaf.compute_grid_size(0).is_some()
}

/// Appends the cells of `leaf` to `cells`.
pub(crate) fn unpack_leaf(leaf: &Leaf, cells: &mut Cells) {
    let mut key_indexes: SmallVec<[u64; 8]> = smallvec![0; leaf.dictionaries.len()];
    let mut previous_position = 0;
    for (cell_index, &position) in leaf.positions.iter().enumerate() {
        // The key indexes are the digits of the position, and most steps carry into few of them.
        let mut carry = position - std::mem::replace(&mut previous_position, position);
        for (key_index, keys) in key_indexes.iter_mut().zip(&leaf.dictionaries).rev() {
            *key_index += carry;
            if *key_index < keys.len() as u64 {
                break;
            }
            (carry, *key_index) = (*key_index / keys.len() as u64, *key_index % keys.len() as u64);
        }
        let key = key_indexes.iter().zip(&leaf.dictionaries).map(|(&i, keys)| keys[i as usize]);
        cells.push(key, leaf.columns.iter().map(|column| column[cell_index] as i64));
    }
}

/// Adds the `range` of `cells` to `leaf` without changing its dictionaries.
///
/// Returns `None`, with `leaf` partly changed, if they lack a key or the leaf is full.
pub(crate) fn update_leaf(leaf: &mut Leaf, cells: &Cells, range: Range<usize>) -> Option<()> {
    for index in range {
        let mut position = 0;
        for (keys, key) in leaf.dictionaries.iter().zip(cells.get_key(index)) {
            position = position * keys.len() as u64 + keys.binary_search(key).ok()? as u64;
        }
        let cell_index = match leaf.positions.binary_search(&position) {
            Ok(cell_index) => cell_index,
            Err(_) if leaf.positions.len() == MAX_LEAF_CELLS => return None,
            Err(cell_index) => {
                leaf.positions.insert(cell_index, position);
                leaf.columns.iter_mut().for_each(|column| column.insert(cell_index, 0));
                cell_index
            }
        };
        for (column, &field) in leaf.columns.iter_mut().zip(cells.get_fields(index)) {
            column[cell_index] = column[cell_index].wrapping_add_signed(field);
        }
    }
    Some(())
}

/// Replaces `keys` with a superset of `coordinates`, and returns whether it is a whole interval.
///
/// An interval takes a few bits however long it is, but its unused keys make the grid sparser.
fn fill_dictionary(
    keys: &mut Vec<u64>,
    coordinates: impl ExactSizeIterator<Item = u64> + Clone,
    is_numbered: bool,
) -> bool {
    let widen = |(min, max): (u64, u64), key| (min.min(key), max.max(key));
    let (min, max) = coordinates.clone().fold((u64::MAX, 0), widen);
    let is_contiguous =
        is_numbered && max - min < (2 * coordinates.len()).min(MAX_LEAF_CELLS) as u64;
    keys.clear();
    if is_contiguous || min == max {
        keys.extend(min..=max);
        return true;
    }
    keys.extend(coordinates);
    keys.dedup();
    keys.sort_unstable();
    keys.dedup();
    false
}
