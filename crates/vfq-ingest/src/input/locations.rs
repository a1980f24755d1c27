//! Finds the file and the line of a record that the owner names by its index.

use crate::error::Position;

/// The locations of a load's records. Consecutive lines take no memory.
#[derive(Default)]
pub struct RecordLocations {
    /// The first record of each run of consecutive positions: its index, its file and its position.
    runs: Vec<(u64, usize, Position)>,
    record_count: u64,
}

impl RecordLocations {
    /// Adds the next records, which have `positions` in the file with `file_index`.
    pub fn add_records(&mut self, file_index: usize, positions: &[Position]) {
        for run in positions.chunk_by(|&left, &right| advance_position(left, 1) == right) {
            self.runs.push((self.record_count, file_index, run[0]));
            self.record_count += run.len() as u64;
        }
    }

    /// Returns the index of the file and the position of the record with `record_index`.
    pub fn find_record(&self, record_index: u64) -> Option<(usize, Position)> {
        let run_count = self.runs.partition_point(|run| run.0 <= record_index);
        let &(first_index, file_index, position) = self.runs[..run_count].last()?;
        (record_index < self.record_count)
            .then(|| (file_index, advance_position(position, record_index - first_index)))
    }
}

fn advance_position(position: Position, distance: u64) -> Position {
    match position {
        Position::Line(line) => Position::Line(line + distance),
        Position::Row(number) => Position::Row(number + distance),
    }
}
