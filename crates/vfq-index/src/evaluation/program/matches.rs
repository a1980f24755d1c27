//! Lists the matching rows of a program, instead of adding them up.

use super::*;

/// The matching rows of one batch.
pub struct Matches<'a, 'b> {
    simd: Simd,
    reader: BatchReader<'a>,
    selection: Selection,
    buffers: &'b mut CellBuffers,
    /// The positions of each row, if the plan is not dense.
    pub keys: &'b [[u32; MAX_DIMENSIONS]],
}

impl Matches<'_, '_> {
    /// Returns the cell index of each row, if the plan is dense and has an axis.
    pub fn get_cells(&mut self) -> &[u32] {
        self.buffers.get_selected_mut()
    }

    /// Returns the rank of each row in `column`.
    pub fn read_ranks(&mut self, column: usize) -> &[u32] {
        let (ranks, lanes) = (self.reader.read_words(column), &mut self.buffers.lanes);
        let length = self.selection.compress(self.simd, ranks, lanes);
        &lanes.0.as_flattened()[..length]
    }
}

impl Program<'_> {
    /// Calls `visit` for each batch of `runs` that has a matching row.
    pub fn visit_matches(
        &self,
        runs: &mut RunLists,
        buffers: &mut Buffers,
        mut visit: impl FnMut(Matches) -> Result<(), EvaluationError>,
    ) -> Result<(), EvaluationError> {
        let (plan, simd) = (self.plan, self.plan.simd);
        self.visit_batches(runs, buffers, |lengths, Buffers { batch, columns, cells, keys, .. }| {
            let mut reader = BatchReader::new(simd, plan.projection, batch, columns);
            let selection = self.select_lanes(lengths.test_count, &mut reader, cells);
            if selection.is_empty() {
                return Ok(());
            }
            if plan.dense_cell_count.is_none() {
                self.list_keys(&mut reader, &selection, cells, keys);
            } else if !plan.axes.is_empty() {
                self.locate_cells(lengths.axis_count, &mut reader, &selection, cells);
            }
            visit(Matches { simd, reader, selection, buffers: cells, keys })
        })
    }
}
