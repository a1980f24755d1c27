//! Turns the selected cells of an opened leaf into contributions.
//!
//! Cells are in lexicographic order, so those that share their leading keys are consecutive. Whole
//! runs of cells are skipped or summed as soon as the remaining axes cannot tell them apart.

use std::ops::Range;

use vfq_core::tree_format::{Interval, KeyBox, Leaf, Overlap, Selector, Undecided, count_bits};

use super::groups::Contributions;

struct Selection<'a> {
    leaf: &'a Leaf,
    selector: &'a Selector,
    has_formula: bool,
    /// The last axis that can affect a cell's selection or group.
    last_axis: usize,
    /// The leaf's box, narrowed to the keys that the current cells share.
    key_box: &'a mut KeyBox,
    contributions: &'a mut Contributions,
}

/// Adds the cells of `leaf` that `selector` selects to `contributions`. `key_box` is restored.
pub(super) fn select_cells(
    leaf: &Leaf,
    selector: &Selector,
    Undecided { axes, has_formula }: Undecided,
    key_box: &mut KeyBox,
    contributions: &mut Contributions,
) {
    let last_axis = if has_formula { key_box.len() } else { count_bits(axes) as usize } - 1;
    // Leading axes that are decided and have one key need no visit.
    let needs_visit =
        |&axis: &usize| has_formula || axes >> axis & 1 == 1 || leaf.dictionaries[axis].len() > 1;
    let first_axis = (0..last_axis).find(needs_visit).unwrap_or(last_axis);
    // A grouping on several axes makes most cells a run of their own, so a table is faster.
    if !has_formula
        && first_axis < last_axis
        && selector.is_grouped(key_box.len() - 1)
        && contributions.push_leaf(selector, leaf)
    {
        return;
    }
    contributions.set_group(selector, key_box);
    let mut selection =
        Selection { leaf, selector, has_formula, last_axis, key_box, contributions };
    selection.visit_runs(first_axis, 0, 0..leaf.positions.len());
}

impl Selection<'_> {
    /// Visits `cells`, which share their keys before `axis`. Their part of the grid starts at `base`.
    fn visit_runs(&mut self, axis: usize, base: u64, mut cells: Range<usize>) {
        let (keys, positions) = (&self.leaf.dictionaries[axis], &self.leaf.positions);
        let stride = self.leaf.compute_grid_size(axis + 1).expect("the whole grid was checked");
        while !cells.is_empty() {
            let key = keys[((positions[cells.start] - base) / stride) as usize];
            let (is_selected, run_max) = self.selector.find_run(axis, key);
            let mut run = cells.clone();
            if keys.last() > Some(&run_max) {
                let end = base + stride * keys.partition_point(|&key| key <= run_max) as u64;
                run.end = run.start + positions[run.clone()].partition_point(|&other| other < end);
            }
            cells.start = run.end;
            if !is_selected {
                continue;
            }
            let is_decided = axis == self.last_axis && !self.has_formula;
            if is_decided && !self.selector.is_grouped(axis) {
                self.add_cells(run);
            } else if is_decided && stride == 1 {
                let keys =
                    positions[run.clone()].iter().map(|position| keys[(position - base) as usize]);
                self.contributions.push_cells(self.selector, axis, keys, &self.leaf.columns, run);
            } else {
                self.visit_keys(axis, base, stride, run);
            }
        }
    }

    /// Visits `cells` key by key. The filter on `axis` selects all of them.
    fn visit_keys(&mut self, axis: usize, base: u64, stride: u64, mut cells: Range<usize>) {
        let (keys, positions) = (&self.leaf.dictionaries[axis], &self.leaf.positions);
        let interval = self.key_box[axis];
        while !cells.is_empty() {
            let key_index = (positions[cells.start] - base) / stride;
            let (key, start) = (keys[key_index as usize], base + key_index * stride);
            let sharing =
                positions[cells.clone()].iter().take_while(|&&other| other < start + stride);
            let run = cells.start..cells.start + sharing.count();
            cells.start = run.end;

            self.key_box[axis] = Interval::point(key);
            self.contributions.set_key(self.selector, axis, key);
            if axis < self.last_axis {
                self.visit_runs(axis + 1, start, run);
            } else if !self.has_formula
                || self.selector.classify_box(self.key_box) == Overlap::Inside
            {
                self.add_cells(run);
            }
        }
        self.key_box[axis] = interval;
    }

    /// Adds the sum of `cells` to the current group. Checked cells of one owner cannot overflow.
    #[inline]
    fn add_cells(&mut self, cells: Range<usize>) {
        let get_values = |field: usize| self.leaf.columns[field][cells.clone()].iter();
        self.contributions.push(|field| get_values(field).map(|value| value.cast_signed()).sum());
    }
}
