//! Turns the selected cells of an opened leaf into contributions.
//!
//! The filter and the grouping are evaluated on the leaf's dictionaries, which narrows the cells to
//! one range. Each axis that still tells those cells apart then takes one pass over them.

use std::ops::Range;

use multiversion::multiversion;
use vfq_core::tree_format::{Interval, Leaf, MAX_GRID_SIZE, Overlap, Selector};

use super::contributions::Contributions;

/// The buffers for selecting the cells of one leaf at a time.
#[derive(Default)]
pub(super) struct CellSelection {
    /// The axes on which some cells of the range may fail the filter.
    filtered_axes: Vec<GridAxis>,
    /// The axes on which the cells of the range may be in different groups.
    grouped_axes: Vec<GridAxis>,
    /// Whether each key of one dictionary is selected.
    key_table: Vec<bool>,
    cell_indexes: Vec<usize>,
}

/// One axis of a leaf's grid that has several keys.
struct GridAxis {
    axis: usize,
    /// The dictionary's indexes from the first selected key to the last.
    selected: Range<usize>,
    key_count: u64,
    /// `2^64` divided by the number of positions after which the keys repeat, rounded up.
    reciprocal: u64,
}

/// Adds the cells of `leaf` that `selector` selects to `contributions`, and overwrites `leaf`.
/// Unless `has_formula`, the conditions on several axes hold throughout the leaf.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(super) fn select_cells(
    selection: &mut CellSelection,
    leaf: &mut Leaf,
    selector: &Selector,
    has_formula: bool,
    contributions: &mut Contributions,
) {
    let Some(mut cells) = selection.narrow_cells(leaf, selector, contributions) else { return };
    if has_formula || !selection.filtered_axes.is_empty() {
        cells = 0..selection.filter_cells(leaf, cells, selector, has_formula);
    }
    if cells.is_empty() {
        return;
    }
    if selection.grouped_axes.is_empty() {
        // The checked cells of one owner cannot overflow.
        let get_values = |field: usize| leaf.columns[field][cells.clone()].iter();
        return contributions.push(|field| get_values(field).map(|&value| value as i64).sum());
    }
    contributions.push_cells(&leaf.columns, cells.clone());
    for grid_axis in selection.grouped_axes.drain(..) {
        let (rule, keys) =
            (&selector.rules()[grid_axis.axis], &mut leaf.dictionaries[grid_axis.axis][..]);
        rule.replace_with_group_words(&mut keys[grid_axis.selected.clone()]);
        let find_word = |&position| keys[grid_axis.find_key_index(position)];
        contributions
            .regroup_last(grid_axis.axis, leaf.positions[cells.clone()].iter().map(find_word));
    }
}

impl CellSelection {
    /// Returns a range that has every selected cell, and lists the axes that tell its cells apart.
    /// On the other axes it moves `contributions` to the group of those cells.
    #[inline(always)]
    fn narrow_cells(
        &mut self,
        leaf: &Leaf,
        selector: &Selector,
        contributions: &mut Contributions,
    ) -> Option<Range<usize>> {
        self.filtered_axes.clear();
        self.grouped_axes.clear();
        let (mut first_position, mut last_position) = (0, 0);
        for (axis, (keys, rule)) in leaf.dictionaries.iter().zip(selector.rules()).enumerate() {
            let found = rule.select_keys(Interval { min: *keys.first()?, max: *keys.last()? })?;
            let selected = find_range(keys, found.hull)?;
            let hull = Interval { min: keys[selected.start], max: keys[selected.end - 1] };
            // Under a single key on all earlier axes, the range has no other keys than these.
            let is_exact = first_position == last_position || selected.len() == keys.len();
            if !(is_exact && found.is_contiguous) {
                self.filtered_axes.push(GridAxis::new(leaf, axis, selected.clone()));
            }
            if rule.is_grouped() {
                contributions.set_group_word(axis, rule.find_group_word(hull.min));
                if !rule.is_one_group(hull) {
                    self.grouped_axes.push(GridAxis::new(leaf, axis, selected.clone()));
                }
            }
            first_position = first_position * keys.len() as u64 + selected.start as u64;
            last_position = last_position * keys.len() as u64 + selected.end as u64 - 1;
        }
        find_range(&leaf.positions, Interval { min: first_position, max: last_position })
    }

    /// Moves those of `cells` that pass the filter to the start of `leaf`, and returns their number.
    #[inline(never)]
    fn filter_cells(
        &mut self,
        leaf: &mut Leaf,
        cells: Range<usize>,
        selector: &Selector,
        has_formula: bool,
    ) -> usize {
        let indexes = &mut self.cell_indexes;
        indexes.clear();
        indexes.extend(cells);
        for grid_axis in &self.filtered_axes {
            let (rule, keys) =
                (&selector.rules()[grid_axis.axis], &leaf.dictionaries[grid_axis.axis]);
            let is_selected = |&key| rule.select_keys(Interval::point(key)).is_some();
            self.key_table.clear();
            self.key_table.extend(keys.iter().map(is_selected));
            // Unlike `Vec::retain`, this does not branch on the filter.
            let (mut kept_count, candidates) = (0, &mut indexes[..]);
            for offset in 0..candidates.len() {
                let index = candidates[offset];
                candidates[kept_count] = index;
                kept_count +=
                    self.key_table[grid_axis.find_key_index(leaf.positions[index])] as usize;
            }
            indexes.truncate(kept_count);
        }
        if has_formula {
            let mut point = vec![Interval::point(0); leaf.dictionaries.len()];
            indexes.retain(|&index| {
                leaf.locate_cell(index, &mut point);
                selector.classify_box(&point) == Overlap::Inside
            });
        }
        for values in leaf.columns.iter_mut().chain([&mut leaf.positions]).map(Vec::as_mut_slice) {
            (0..).zip(&*indexes).for_each(|(target, &source)| values[target] = values[source]);
        }
        indexes.len()
    }
}

impl GridAxis {
    #[inline(always)]
    fn new(leaf: &Leaf, axis: usize, selected: Range<usize>) -> Self {
        let period: u64 = leaf.dictionaries[axis..].iter().map(|keys| keys.len() as u64).product();
        let key_count = leaf.dictionaries[axis].len() as u64;
        Self { axis, selected, key_count, reciprocal: u64::MAX / period + 1 }
    }

    /// Returns the index in the dictionary of the key at `position`, without a division.
    ///
    /// The first product is the fractional part of `position / period`. It is too large by less
    /// than `position / 2^64`, which is below `1 / period` because both fit 32 bits.
    #[inline(always)]
    fn find_key_index(&self, position: u64) -> usize {
        const { assert!(MAX_GRID_SIZE <= u32::MAX as u64) };
        let fraction = position.wrapping_mul(self.reciprocal);
        ((u128::from(fraction) * u128::from(self.key_count)) >> u64::BITS) as usize
    }
}

/// Returns the indexes of the strictly ascending `values` that lie in `interval`, if there are any.
#[inline(always)]
fn find_range(values: &[u64], interval: Interval) -> Option<Range<usize>> {
    let (&first, &last) = values.first().zip(values.last())?;
    let (min, max) = (interval.min.max(first), interval.max.min(last));
    let range = if last - first == values.len() as u64 - 1 {
        (min - first) as usize..max.checked_sub(first)? as usize + 1
    } else {
        values.partition_point(|&value| value < min)..values.partition_point(|&value| value <= max)
    };
    Some(range).filter(|range| !range.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_key_indexes_exactly_at_both_ends_of_the_largest_grids() {
        for key_counts in
            [&[2][..], &[3, 5, 17, 257, 256, 256], &[1_023, 1_021, 1_019, 4], &[3; 20]]
        {
            let dictionaries = key_counts.iter().map(|&count| Vec::from_iter(0..count)).collect();
            let leaf = Leaf { dictionaries, positions: Vec::new(), columns: Vec::new() };
            let grid_size = leaf.compute_grid_size().unwrap();
            for (axis, key_count) in key_counts.iter().enumerate() {
                let stride: u64 = key_counts[axis + 1..].iter().product();
                let (grid_axis, runs) = (GridAxis::new(&leaf, axis, 0..0), 0..grid_size / stride);
                for run in runs.clone().take(2_000).chain(runs.rev().take(2_000)) {
                    let ends = [run * stride, (run + 1) * stride - 1];
                    let indexes = ends.map(|position| grid_axis.find_key_index(position) as u64);
                    assert_eq!(indexes, [run % key_count; 2], "axis {axis} of {key_counts:?}");
                }
            }
        }
    }
}
