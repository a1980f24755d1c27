//! The plan of one scan on one segment: its conditions, its projection and its axes.

use std::mem::{replace, take};
use std::ops::Range;

use smallvec::SmallVec;
use vfq_catalog::scan_cost::MAX_DENSE_KEYS;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_core::view::{MAX_DIMENSIONS, MAX_MEASURES};

use super::access::Subtraction;
use super::axis::{Axis, Piece};
use super::condition::Condition;
use super::program::{Buffers, Program};
use super::runs::RunLists;
use super::totals::Totals;
use crate::EvaluationError;
use crate::segment::dictionary::{Dictionary, TextLimits};
use crate::segment::projection::Projection;
use crate::segment::{DATE_COLUMN, Segment};
use crate::simd::Simd;

/// The bounds on the number of cells for which totals are kept in an array. Within them the limit
/// is `DENSE_CELLS_PER_ROW` for each row that can match.
const DENSE_CELL_LIMITS: [usize; 2] = [1 << 12, MAX_DENSE_KEYS];
const DENSE_CELLS_PER_ROW: usize = 128;
/// A subtraction visits every cell, so with many cells it needs this many rows for each.
const MIN_SUBTRACTION_ROWS_PER_CELL: usize = 4;

/// The dictionary of an attribute without a column.
static NULL_DICTIONARY: Dictionary = Dictionary::Range { min: 0, length: 0 };

/// How one segment evaluates one scan.
pub struct Plan<'a> {
    pub simd: Simd,
    pub segment: &'a Segment,
    pub projection: &'a Projection,
    subtraction: Option<Subtraction>,
    /// A row matches if all of them hold.
    pub conjuncts: Vec<Condition>,
    /// One for each group.
    pub axes: Vec<Axis<'a>>,
    /// The column of each measure, if the segment has it.
    pub measures: SmallVec<[Option<usize>; MAX_MEASURES]>,
    /// The number of combinations of positions. With too many it is `None` and all strides are 0,
    /// and a hash table numbers the cells that occur.
    pub dense_cell_count: Option<usize>,
}

impl<'a> Plan<'a> {
    /// Plans `scan` with `filter` in place of its own. Returns `None` if no row can match.
    pub fn new<'f>(
        simd: Simd,
        segment: &'a Segment,
        filter: &'f Predicate<AttributeId>,
        limits: &mut TextLimits<'f>,
        scan: &RowScan,
        codec: &CellCodec,
        allows_subtraction: bool,
    ) -> Option<Self> {
        let conjuncts = match Condition::new(simd, segment, filter, limits) {
            Err(is_true) => is_true.then(Vec::new)?,
            Ok(Condition::And(conjuncts)) => conjuncts,
            Ok(condition) => vec![condition],
        };
        let mut plan = Self {
            simd,
            segment,
            projection: &segment.code_projections[0],
            subtraction: None,
            conjuncts,
            axes: Vec::with_capacity(scan.groups.len()),
            measures: scan.measures.iter().map(|&id| segment.find_column(id)).collect(),
            dense_cell_count: None,
        };
        for (index, grouping) in scan.groups.iter().enumerate() {
            let column = segment.find_column(grouping.attribute);
            let intervals =
                column.map_or(std::slice::from_ref(&(0..1)), |column| plan.get_intervals(column));
            let find_digit = |key: &_| codec.key_layout().find_digit(index, key);
            let dictionary = plan.get_dictionary(column);
            plan.axes.push(Axis::new(
                simd,
                column,
                dictionary,
                intervals,
                &grouping.partition,
                find_digit,
            ));
        }
        let counts = plan.axes.iter().map(|axis| axis.position_count as usize);
        let (cell_count, [min_limit, max_limit]) =
            (counts.fold(1, usize::saturating_mul), DENSE_CELL_LIMITS);
        let subtraction_limit = segment.row_count / MIN_SUBTRACTION_ROWS_PER_CELL;
        (plan.projection, plan.subtraction) = plan.select_access(
            allows_subtraction && cell_count <= subtraction_limit.clamp(min_limit, max_limit),
        );
        if cell_count <= min_limit
            || plan.subtraction.is_some()
            || cell_count <= max_limit.min(DENSE_CELLS_PER_ROW * plan.count_rows(plan.projection))
        {
            plan.dense_cell_count = Some(cell_count);
            plan.axes.iter_mut().rfold(1, |stride, axis| {
                axis.stride = stride;
                stride * axis.position_count
            });
        }
        Some(plan)
    }

    /// Adds the matching rows to `totals`. Afterwards the plan only describes their cells.
    pub fn add_rows(
        &mut self,
        runs: &mut RunLists,
        buffers: &mut Buffers,
        totals: &mut Totals,
    ) -> Result<(), EvaluationError> {
        buffers.read_row_count += self.subtraction.map_or(0, |_| self.segment.row_count);
        let mut add_runs = |plan: &Plan, totals: &mut Totals| {
            runs.list_runs(plan, totals);
            runs.skip_null_rows(plan);
            let row_count = runs.count_rows();
            buffers.read_row_count += row_count;
            match row_count {
                0 => Ok(()),
                _ => Program::new(plan, row_count).add_runs(runs, buffers, totals),
            }
        };
        let Some((subtraction, by_date)) =
            self.subtraction.zip(self.segment.date_projection.as_ref())
        else {
            return add_runs(self, totals);
        };
        let by_code = replace(&mut self.projection, by_date);
        let excluded_codes = (subtraction == Subtraction::ExcludedCodes)
            .then(|| self.take_negated_conjunct(by_code.leading_column));
        let measures = take(&mut self.measures);
        let null_columns: SmallVec<[_; MAX_DIMENSIONS]> = (self.axes.iter_mut())
            .map(|axis| axis.column.take_if(|column| !by_date.has_column(*column)))
            .collect();
        add_runs(self, totals)?;
        let all_counts = totals.take_counts(self);

        (self.projection, self.measures) = (by_code, measures);
        self.conjuncts.extend(excluded_codes);
        for (axis, &column) in self.axes.iter_mut().zip(&null_columns) {
            axis.column = axis.column.or(column);
        }
        add_runs(self, totals)?;
        match subtraction {
            Subtraction::ExcludedCodes => totals.subtract_from(&all_counts),
            Subtraction::OmittedRows => {
                let axes = self.axes.iter().zip(null_columns);
                let null_axes = axes.filter_map(|(axis, column)| column.map(|_| axis));
                totals.add_omitted_rows(self, &Vec::from_iter(null_axes), &all_counts);
            }
        }
        Ok(())
    }

    /// Returns the periods from the first to the last one that has a matching date.
    pub fn find_periods(&self) -> Range<usize> {
        let (starts, dates) = (&self.segment.period_starts, self.get_intervals(DATE_COLUMN));
        starts.partition_point(|&start| start <= dates[0].start) - 1
            ..starts.partition_point(|&start| start < dates[dates.len() - 1].end)
    }

    /// Returns the index and the intervals of the first conjunct on `column` alone.
    #[inline]
    pub fn find_conjunct(&self, column: usize) -> Option<(usize, &[Range<u32>])> {
        self.conjuncts.iter().enumerate().find_map(|(index, conjunct)| match conjunct {
            Condition::In(other, intervals) if *other == column => Some((index, &intervals[..])),
            _ => None,
        })
    }

    /// Returns the ranks of `column` that the result of [`Self::find_conjunct`] allows.
    #[inline]
    pub fn get_intervals(&self, column: usize) -> &[Range<u32>] {
        match self.find_conjunct(column) {
            Some((_, intervals)) => intervals,
            None => std::slice::from_ref(&self.segment.columns[column].ranks),
        }
    }

    /// Returns the axis on `column`, if it has a stride.
    #[inline]
    pub fn find_axis(&self, column: usize) -> Option<&Axis<'a>> {
        self.axes.iter().find(|axis| axis.column == Some(column) && axis.stride > 0)
    }

    /// Divides the result of [`Self::get_intervals`] by that of [`Self::find_axis`].
    pub fn list_pieces(&self, column: usize) -> Vec<Piece> {
        let intervals = self.get_intervals(column);
        match self.find_axis(column) {
            Some(axis) => axis.split_intervals(intervals),
            None => {
                intervals.iter().cloned().map(|range| Piece { range, cell_offset: 0 }).collect()
            }
        }
    }

    #[inline]
    pub fn get_dictionary(&self, column: Option<usize>) -> &'a Dictionary {
        column.map_or(&NULL_DICTIONARY, |column| &self.segment.columns[column].dictionary)
    }

    /// Returns whether `is_accepted` holds for every column that the plan depends on.
    pub fn reads_only(&self, is_accepted: impl Fn(usize) -> bool) -> bool {
        let columns = self.axes.iter().map(|axis| &axis.column).chain(&self.measures);
        let mut result = columns.flatten().all(|&column| is_accepted(column));
        for conjunct in &self.conjuncts {
            conjunct.visit_columns(&mut |column| result &= is_accepted(column));
        }
        result
    }
}
