//! The work that remains for each row of a run: tests, positions and sums, a column at a time.

mod matches;

use std::cell::Cell;
use std::ops::Range;
use std::time::Instant;

use smallvec::SmallVec;
use vfq_core::view::MAX_DIMENSIONS;

pub use self::matches::Matches;
use super::axis::{Axis, Piece, Positions, Quotient};
use super::batch::{Batch, BatchReader, ColumnBuffers, Lanes, Selection};
use super::check_deadline;
use super::condition::Condition;
use super::plan::Plan;
use super::runs::RunLists;
use super::steps::{Step, StepFunction, add_products};
use super::totals::{CellBuffers, Totals};
use crate::EvaluationError;
use crate::segment::DATE_COLUMN;
use crate::simd::{Block, ByteTable, Simd};

/// The number of batches between two readings of the clock.
const BATCHES_PER_DEADLINE_CHECK: usize = 32;
/// A set with more intervals is evaluated as a step function.
const MAX_COMPARED_INTERVALS: usize = 6;
/// In cycles: computing and counting the cells of one block,
const BLOCK_COST: usize = 80;
/// adding one group of a batch from its selection,
const GROUP_COST: usize = 70;
/// and what each run and each measure add to that.
const GROUP_RUN_COST: usize = 8;
const GROUP_MEASURE_COST: usize = 250;
/// With fewer rows, a program does not find out whether a batch has few of many possible groups.
const MIN_TRIAL_ROWS: usize = 16_384;

/// The buffers of a [`Program`].
#[derive(Default)]
pub struct Buffers {
    /// The time at which a program fails.
    pub deadline: Option<Instant>,
    /// See [`super::Scratch::get_read_row_count`].
    pub read_row_count: usize,
    batch: Batch,
    columns: ColumnBuffers,
    cells: CellBuffers,
    keys: Vec<[u32; MAX_DIMENSIONS]>,
}

/// A plan without the conjunct and the axis that the projection's order resolves.
pub struct Program<'a> {
    plan: &'a Plan<'a>,
    /// The work for dated runs, and that for undated ones, as prefixes of the other fields.
    lengths: [Lengths; 2],
    tests: Vec<Test<'a>>,
    axes: Vec<RowAxis>,
    columns: SmallVec<[usize; 8]>,
    /// False once [`Self::add_groups`] has met too many groups in a batch.
    expects_few_groups: Cell<bool>,
}

#[derive(Clone, Copy, Default)]
struct Lengths {
    test_count: usize,
    axis_count: usize,
    column_count: usize,
}

/// A [`Condition`] that is prepared for batches. A leaf starts with the index of its column.
enum Test<'a> {
    /// The table has 1 for each member.
    Table(usize, Box<ByteTable>),
    Intervals(usize, &'a [Range<u32>]),
    /// The function is 1 for each member.
    Steps(usize, StepFunction),
    And(Vec<Test<'a>>),
    Or(Vec<Test<'a>>),
}

/// An [`Axis`] that is prepared for batches.
struct RowAxis {
    group_index: usize,
    column: usize,
    stride: u32,
    positions: RowPositions,
}

enum RowPositions {
    Table(Box<ByteTable>),
    Quotient(Quotient),
    Steps(StepFunction),
}

impl<'a> Program<'a> {
    /// Prepares `plan` for `row_count` rows.
    pub fn new(plan: &'a Plan<'a>, row_count: usize) -> Self {
        let (lengths, tests, axes, columns) = Default::default();
        let expects_few_groups = Cell::new(row_count >= MIN_TRIAL_ROWS);
        let mut program = Self { plan, lengths, tests, axes, columns, expects_few_groups };
        let leading_column = plan.projection.leading_column;
        let sorted_conjuncts = [leading_column, DATE_COLUMN]
            .map(|column| plan.find_conjunct(column).map(|(index, _)| index));
        plan.measures.iter().flatten().for_each(|&column| program.add_column(column));
        for is_date_pass in [false, true] {
            for (index, conjunct) in plan.conjuncts.iter().enumerate() {
                let [is_leading, is_date] = sorted_conjuncts.map(|sorted| sorted == Some(index));
                if !is_leading && is_date == is_date_pass {
                    program.tests.push(Test::new(plan, conjunct, row_count));
                    conjunct.visit_columns(&mut |column| program.add_column(column));
                }
            }
            for (group_index, axis @ &Axis { column, stride, .. }) in plan.axes.iter().enumerate() {
                let Some(column) = column else { continue };
                let [is_leading, is_date] =
                    [leading_column, DATE_COLUMN].map(|sorted| sorted == column && stride > 0);
                if !is_leading && is_date == is_date_pass {
                    let rank_count = plan.segment.columns[column].ranks.end;
                    let positions = RowPositions::new(plan.simd, axis, rank_count, row_count);
                    program.axes.push(RowAxis { group_index, column, stride, positions });
                    program.add_column(column);
                }
            }
            program.lengths[usize::from(is_date_pass)] = Lengths {
                test_count: program.tests.len(),
                axis_count: program.axes.len(),
                column_count: program.columns.len(),
            };
        }
        program
    }

    /// Adds the matching rows of `runs` to `totals`.
    pub fn add_runs(
        &self,
        runs: &mut RunLists,
        buffers: &mut Buffers,
        totals: &mut Totals,
    ) -> Result<(), EvaluationError> {
        let plan = self.plan;
        if self.lengths[0].column_count == 0 && plan.measures.is_empty() {
            for Piece { range, cell_offset } in runs.dated.drain(..) {
                totals.add_count(cell_offset, range.len() as u32);
            }
        }
        self.visit_batches(runs, buffers, |lengths, buffers| {
            self.add_batch(lengths, buffers, totals)
        })
    }

    /// Fills the batch of `buffers` with successive rows of `runs`, and calls `visit` for each.
    #[inline(always)]
    fn visit_batches(
        &self,
        runs: &mut RunLists,
        buffers: &mut Buffers,
        mut visit: impl FnMut(Lengths, &mut Buffers) -> Result<(), EvaluationError>,
    ) -> Result<(), EvaluationError> {
        let run_lists = [&mut runs.dated[..], &mut runs.undated[..]];
        let mut batch_count = 0;
        for (mut runs, lengths) in run_lists.into_iter().zip(self.lengths) {
            while !runs.is_empty() {
                batch_count += 1;
                if batch_count % BATCHES_PER_DEADLINE_CHECK == 0 {
                    check_deadline(buffers.deadline)?;
                }
                buffers.batch.take_runs(&mut runs);
                for &column in &self.columns[..lengths.column_count] {
                    self.plan.projection.prefetch_spans(column, &buffers.batch.spans);
                }
                visit(lengths, buffers)?;
            }
        }
        Ok(())
    }

    fn add_column(&mut self, column: usize) {
        if !self.columns.contains(&column) {
            self.columns.push(column);
        }
    }

    fn add_batch(
        &self,
        Lengths { test_count, axis_count, .. }: Lengths,
        buffers: &mut Buffers,
        totals: &mut Totals,
    ) -> Result<(), EvaluationError> {
        let (Buffers { batch, columns, cells, keys, .. }, plan) = (buffers, self.plan);
        let (batch, simd) = (&*batch, plan.simd);
        let mut reader = BatchReader::new(simd, plan.projection, batch, columns);
        let mut selection = self.select_lanes(test_count, &mut reader, cells);
        if selection.is_empty() {
            return Ok(());
        }
        if axis_count == 0 {
            totals.add_runs(plan, &mut reader, &selection, 0, cells);
            return Ok(());
        }
        if plan.dense_cell_count.is_some() {
            self.add_groups(&self.axes[..axis_count], &mut reader, &mut selection, cells, totals);
            if selection.is_empty() {
                return Ok(());
            }
            self.locate_cells(axis_count, &mut reader, &selection, cells);
        } else {
            self.list_keys(&mut reader, &selection, cells, keys);
            totals.number_cells(keys, cells.get_selected_mut())?;
        }
        totals.add_rows(plan, &mut reader, &selection, cells);
        Ok(())
    }

    /// Returns the lanes of the batch that pass the first `test_count` tests.
    #[inline(always)]
    fn select_lanes(
        &self,
        test_count: usize,
        reader: &mut BatchReader,
        cells: &mut CellBuffers,
    ) -> Selection {
        let mut selection = reader.batch.selection;
        for test in self.tests[..test_count].iter().rev() {
            test.restrict_selection(self.plan.simd, reader, &mut cells.lanes, &mut selection);
        }
        selection
    }

    /// Keeps the cell index of each selected lane in `cells`. The plan must be dense.
    #[inline(always)]
    fn locate_cells(
        &self,
        axis_count: usize,
        reader: &mut BatchReader,
        selection: &Selection,
        cells: &mut CellBuffers,
    ) {
        let (batch, simd) = (reader.batch, self.plan.simd);
        fill_cell_offsets(simd, &batch.runs, &mut cells.lanes);
        for axis in &self.axes[..axis_count] {
            axis.add_positions(simd, reader, axis.stride, &mut cells.lanes.0);
        }
        cells.compress_lanes(simd, batch, selection);
    }

    /// Replaces `keys` with the positions of each selected lane. The plan must not be dense.
    fn list_keys(
        &self,
        reader: &mut BatchReader,
        selection: &Selection,
        cells: &mut CellBuffers,
        keys: &mut Vec<[u32; MAX_DIMENSIONS]>,
    ) {
        let (batch, simd) = (reader.batch, self.plan.simd);
        keys.clear();
        for axis in &self.axes {
            cells.lanes.0[..batch.block_count].fill([0; _]);
            axis.add_positions(simd, reader, 1, &mut cells.lanes.0);
            let positions = cells.compress_lanes(simd, batch, selection);
            keys.resize(positions.len(), [0; _]);
            keys.iter_mut()
                .zip(positions)
                .for_each(|(key, position)| key[axis.group_index] = *position);
        }
    }

    /// Moves lanes from `selection` to `totals`, one combination of positions on `axes` at a time,
    /// for as long as that is cheaper than computing the cell of each lane.
    fn add_groups(
        &self,
        axes: &[RowAxis],
        reader: &mut BatchReader,
        selection: &mut Selection,
        cells: &mut CellBuffers,
        totals: &mut Totals,
    ) {
        let (plan, batch) = (self.plan, reader.batch);
        let get_radix = |axis: &RowAxis| plan.axes[axis.group_index].position_count;
        let key_count = axes.iter().try_fold(1, |count, axis| match axis.positions {
            RowPositions::Table(_) => Some(count * get_radix(axis)).filter(|&count| count <= 256),
            _ => None,
        });
        let Some(key_count) = key_count else { return };
        let (measure_count, pass_count) = (plan.measures.len(), 1 + plan.measures.len());
        let group_cost = GROUP_COST
            + GROUP_RUN_COST * batch.runs.len() * pass_count * pass_count
            + GROUP_MEASURE_COST * measure_count;
        let max_group_count = BLOCK_COST * batch.block_count * pass_count / group_cost;
        let is_bounded = key_count as usize <= max_group_count;
        if !(is_bounded || self.expects_few_groups.get() && batch.runs.len() == 1) {
            return;
        }
        plan.simd.vectorize(
            #[inline(always)]
            move |simd| {
                cells.bytes.0.fill([0; _]);
                for axis in axes {
                    let RowPositions::Table(table) = &axis.positions else { continue };
                    let (table, radix) = (ByteTable { ..**table }, get_radix(axis) as u8);
                    for (keys, ranks) in
                        cells.bytes.0.iter_mut().zip(reader.read_bytes(axis.column))
                    {
                        for (key, position) in
                            keys.iter_mut().zip(&simd.look_up_bytes(&table, ranks))
                        {
                            *key = key.wrapping_mul(radix).wrapping_add(*position);
                        }
                    }
                }
                for _ in 0..max_group_count {
                    let Some(lane) = selection.find_first() else { return };
                    let (key, mut group) = (cells.bytes.0.as_flattened()[lane], *selection);
                    for (mask, keys) in group.0.iter_mut().zip(&cells.bytes.0) {
                        *mask &= simd.match_byte(keys, key);
                    }
                    selection.subtract(&group);
                    let (mut digits, mut offset) = (u32::from(key), 0);
                    for axis in axes[1..].iter().rev() {
                        offset += digits % get_radix(axis) * axis.stride;
                        digits /= get_radix(axis);
                    }
                    totals.add_runs(plan, reader, &group, offset + digits * axes[0].stride, cells);
                }
                self.expects_few_groups.update(|is_expected| is_expected && selection.is_empty());
            },
        );
    }
}

impl<'a> Test<'a> {
    fn new(plan: &Plan, condition: &'a Condition, row_count: usize) -> Self {
        let prepare_all = |operands: &'a [Condition]| {
            operands.iter().map(|operand| Self::new(plan, operand, row_count)).collect()
        };
        let (column, intervals) = match condition {
            Condition::In(column, intervals) => (*column, intervals),
            Condition::And(operands) => return Self::And(prepare_all(operands)),
            Condition::Or(operands) => return Self::Or(prepare_all(operands)),
        };
        if let Some(mut table) = create_table(plan.segment.columns[column].ranks.end) {
            for ranks in intervals {
                table.values[ranks.start as usize..ranks.end as usize].fill(1);
            }
            return Self::Table(column, table);
        }
        if intervals.len() <= MAX_COMPARED_INTERVALS {
            return Self::Intervals(column, intervals);
        }
        let changes = intervals.iter().flat_map(|ranks| [(ranks.start, 1), (ranks.end, 0)]);
        let steps = [(0, 0)].into_iter().chain(changes).map(|(start, value)| Step { start, value });
        Self::Steps(column, StepFunction::new(steps.collect(), row_count))
    }

    /// Removes the lanes that fail the test from `selection`, and overwrites `buffer`.
    fn restrict_selection(
        &self,
        simd: Simd,
        reader: &mut BatchReader,
        buffer: &mut Lanes<u32>,
        selection: &mut Selection,
    ) {
        simd.vectorize(
            #[inline(always)]
            move |simd| match self {
                Self::Table(column, table) => {
                    let (blocks, table) = (reader.read_bytes(*column), ByteTable { ..**table });
                    for (mask, ranks) in selection.0.iter_mut().zip(blocks) {
                        *mask &= simd.match_byte(&simd.look_up_bytes(&table, ranks), 1);
                    }
                }
                &Self::Intervals(column, &[Range { start, end }]) => {
                    for (mask, ranks) in selection.0.iter_mut().zip(reader.read_words(column)) {
                        *mask &= simd.match_range(ranks, start, end - start);
                    }
                }
                Self::Intervals(column, intervals) => {
                    for (mask, ranks) in selection.0.iter_mut().zip(reader.read_words(*column)) {
                        let mut matches = 0;
                        for Range { start, end } in *intervals {
                            matches |= simd.match_range(ranks, *start, end - start);
                        }
                        *mask &= matches;
                    }
                }
                Self::Steps(column, function) => {
                    let ranks = reader.read_words(*column);
                    let flags = &mut buffer.0[..ranks.len()];
                    flags.fill([0; _]);
                    function.add_values(simd, ranks, 1, flags);
                    for (mask, flags) in selection.0.iter_mut().zip(flags) {
                        *mask &= simd.match_range(flags, 1, 1);
                    }
                }
                Self::And(operands) => {
                    for operand in operands {
                        operand.restrict_selection(simd, reader, buffer, selection);
                        if selection.is_empty() {
                            break;
                        }
                    }
                }
                Self::Or(operands) => {
                    let mut unmatched = *selection;
                    for operand in operands {
                        let mut matched = unmatched;
                        operand.restrict_selection(simd, reader, buffer, &mut matched);
                        unmatched.subtract(&matched);
                    }
                    selection.subtract(&unmatched);
                }
            },
        );
    }
}

impl RowPositions {
    fn new(simd: Simd, axis: &Axis, rank_count: u32, row_count: usize) -> Self {
        match (&axis.positions, create_table(rank_count)) {
            (&Positions::Quotient(quotient), Some(mut table)) => {
                let values = &mut table.values[..table.length.next_multiple_of(64)];
                simd.vectorize(
                    #[inline(always)]
                    move |_| {
                        for (value, rank) in values.iter_mut().zip(0..256) {
                            *value = quotient.find_position(rank) as u8;
                        }
                    },
                );
                Self::Table(table)
            }
            (Positions::Steps(steps), Some(mut table)) => {
                steps.iter().rfold(table.length, |end, step| {
                    table.values[step.start as usize..end].fill(step.value as u8);
                    step.start as usize
                });
                Self::Table(table)
            }
            (&Positions::Quotient(quotient), None) => Self::Quotient(quotient),
            (Positions::Steps(steps), None) => {
                Self::Steps(StepFunction::new(steps.clone(), row_count))
            }
        }
    }
}

impl RowAxis {
    /// Adds `factor` times the position of each lane to `totals`.
    fn add_positions(
        &self,
        simd: Simd,
        reader: &mut BatchReader,
        factor: u32,
        totals: &mut [Block<u32>],
    ) {
        match &self.positions {
            RowPositions::Table(table) => simd.vectorize(
                #[inline(always)]
                move |simd| {
                    let (blocks, table) = (reader.read_bytes(self.column), ByteTable { ..**table });
                    for (ranks, totals) in blocks.iter().zip(totals) {
                        let positions = simd.look_up_bytes(&table, ranks);
                        add_products(&[positions], factor, std::slice::from_mut(totals), u32::from);
                    }
                },
            ),
            RowPositions::Quotient(quotient) => {
                quotient.add_positions(simd, reader.read_words(self.column), factor, totals);
            }
            RowPositions::Steps(function) => {
                function.add_values(simd, reader.read_words(self.column), factor, totals);
            }
        }
    }
}

/// Returns a table of zeros, if the ranks of a column with `rank_count` fit a byte.
fn create_table(rank_count: u32) -> Option<Box<ByteTable>> {
    (rank_count <= 256).then(|| Box::new(ByteTable { values: [0; _], length: rank_count as usize }))
}

/// Sets the lanes of each run to its cell offset. It writes whole vectors, in ascending order.
fn fill_cell_offsets(simd: Simd, runs: &[Piece], cells: &mut Lanes<u32>) {
    simd.vectorize(
        #[inline(always)]
        move |_| {
            for Piece { range, cell_offset } in runs {
                let vectors = cells.0.as_flattened_mut()[range.start as usize..].as_chunks_mut().0;
                vectors[..range.len().div_ceil(64)].fill([*cell_offset; 64]);
            }
        },
    );
}
