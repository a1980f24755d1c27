//! Evaluates a scan on each segment, and merges the records of their cells.
//!
//! For one segment, `condition` and `axis` translate the filter and the groups to ranks. `access`
//! selects a projection, and `runs` lists the runs of rows that can match. `program` reads those in
//! batches, and `totals` adds them up. A patient scan lists them instead: see `patients`.

mod access;
mod axis;
mod batch;
mod condition;
mod cube_counts;
mod disjunction;
mod patient_bitmap;
mod patient_rows;
mod patients;
mod plan;
mod program;
mod runs;
mod steps;
mod totals;

use std::cmp::Ordering;
use std::time::Instant;

use vfq_core::row_scan::{CellCodec, RowScan};

use self::disjunction::list_disjoint_filters;
use self::patients::PatientBuffers;
use self::plan::Plan;
use self::program::Buffers;
use self::totals::Totals;
use crate::EvaluationError;
use crate::segment::Segment;
use crate::segment::dictionary::TextLimits;
use crate::simd::Simd;

/// A scratch releases buffers with more entries than this before its next scan.
const MAX_RETAINED_LENGTH: usize = 1 << 20;

/// The buffers of an evaluation. Keep one for each thread: no result depends on its content.
#[derive(Default)]
pub struct Scratch {
    simd: Simd,
    buffers: Box<Buffers>,
    runs: runs::RunLists,
    totals: Totals,
    patients: Box<PatientBuffers>,
    /// The records so far, those of the current segment, and the target of their merge.
    records: [Vec<u64>; 3],
    /// Whether the last evaluation ended early, which leaves its rows in `totals`.
    is_incomplete: bool,
    pub(crate) cell_count: usize,
}

impl Scratch {
    /// Creates a scratch that evaluates with `simd`. The default is the fastest instruction set.
    pub fn new(simd: Simd) -> Self {
        Self { simd, ..Self::default() }
    }

    /// Makes evaluations fail with [`EvaluationError::TimedOut`] from `deadline` on.
    pub fn set_deadline(&mut self, deadline: impl Into<Option<Instant>>) {
        self.buffers.deadline = deadline.into();
    }

    /// Returns the rows that the last evaluation has read, or has derived by subtraction. The prover
    /// of a certificate reads about as many.
    pub fn get_read_row_count(&self) -> u64 {
        self.buffers.read_row_count as u64
    }

    /// Returns the number of cells of the last successful evaluation.
    pub fn get_cell_count(&self) -> u64 {
        self.cell_count as u64
    }

    /// Releases large buffers, and the state of an evaluation that ended early.
    fn start_evaluation(&mut self) {
        let lengths = self.records.iter().map(Vec::capacity).chain([self.totals.capacity()]);
        if self.is_incomplete || lengths.max() > Some(MAX_RETAINED_LENGTH) {
            let deadline = self.buffers.deadline;
            *self = Self::new(self.simd);
            self.buffers.deadline = deadline;
        }
        (self.is_incomplete, self.buffers.read_row_count) = (true, 0);
    }

    /// Returns the records of the valid `scan`, by ascending key, for the rows of `segments` less
    /// those of `retracted`, which must be among them.
    pub(crate) fn compute_records<'a>(
        &mut self,
        segments: impl Iterator<Item = &'a Segment> + Clone,
        retracted: Option<&'a Segment>,
        scan: &RowScan,
        codec: &CellCodec,
        max_cell_count: usize,
    ) -> Result<&[u64], EvaluationError> {
        self.start_evaluation();
        let Self {
            simd,
            buffers,
            runs,
            totals,
            records: [records, added, merged],
            is_incomplete,
            ..
        } = self;
        records.clear();
        let exceeds = |records: &[u64], cell_count: usize| {
            records.len() > cell_count.saturating_mul(codec.record_length())
        };
        // Each retracted row can empty one cell.
        let max_interim_count = max_cell_count + retracted.map_or(0, |segment| segment.row_count);
        let terms = (segments.map(|segment| (segment, false)))
            .chain(retracted.map(|segment| (segment, true)));
        for filter in list_disjoint_filters(scan).iter() {
            let mut limits = TextLimits::default();
            for (segment, is_retracted) in terms.clone() {
                check_deadline(buffers.deadline)?;
                let Some(mut plan) =
                    Plan::new(*simd, segment, filter, &mut limits, scan, codec, true)
                else {
                    continue;
                };
                totals.start(&plan, max_interim_count);
                plan.add_rows(runs, buffers, totals)?;
                totals.drain_records(&plan, codec, added);
                if is_retracted {
                    subtract_records(codec, records, added);
                } else if records.is_empty() {
                    std::mem::swap(records, added);
                } else if !added.is_empty() {
                    merge_records(codec, records, added, merged);
                    std::mem::swap(records, merged);
                }
                if exceeds(records, max_interim_count) {
                    return Err(EvaluationError::TooLarge);
                }
            }
        }
        *is_incomplete = false;
        if exceeds(records, max_cell_count) { Err(EvaluationError::TooLarge) } else { Ok(records) }
    }
}

fn check_deadline(deadline: Option<Instant>) -> Result<(), EvaluationError> {
    match deadline {
        Some(deadline) if Instant::now() >= deadline => Err(EvaluationError::TimedOut),
        _ => Ok(()),
    }
}

/// Replaces `merged` with the sum of two lists of records.
fn merge_records(codec: &CellCodec, mut left: &[u64], right: &[u64], merged: &mut Vec<u64>) {
    let (length, word_count) = (codec.record_length(), codec.key_layout().word_count());
    merged.clear();
    for record in right.chunks_exact(length) {
        let compare = |other: &[u64]| other[..word_count].cmp(&record[..word_count]);
        let mut end = 0;
        while end < left.len() && compare(&left[end..]) != Ordering::Greater {
            end += length;
        }
        let is_shared = end > 0 && compare(&left[end - length..]) == Ordering::Equal;
        merged.extend_from_slice(left.split_off(..end).expect("end is within left"));
        if is_shared {
            let start = merged.len() - length + word_count;
            for (total, &addend) in merged[start..].iter_mut().zip(&record[word_count..]) {
                *total = total.wrapping_add(addend);
            }
        } else {
            merged.extend_from_slice(record);
        }
    }
    merged.extend_from_slice(left);
}

/// Subtracts `subtrahends`, each of which has a key of `records`, and drops the emptied records.
fn subtract_records(codec: &CellCodec, records: &mut Vec<u64>, subtrahends: &[u64]) {
    let (length, word_count) = (codec.record_length(), codec.key_layout().word_count());
    // The records in `kept_start..start` have yet to be moved to `kept_end`.
    let (mut start, mut kept_start, mut kept_end) = (0, 0, 0);
    for subtrahend in subtrahends.chunks_exact(length) {
        let (key, fields) = subtrahend.split_at(word_count);
        let has_key = |record: &[u64]| record.iter().zip(key).all(|(left, right)| left == right);
        let skipped_count = records[start..].chunks_exact(length).position(has_key);
        start += length * skipped_count.expect("a retracted row is in a cell");
        for (total, &field) in records[start + word_count..].iter_mut().zip(fields) {
            *total = total.wrapping_sub(field);
        }
        if records[start + word_count] == 0 {
            records.copy_within(kept_start..start, kept_end);
            (kept_end, kept_start) = (kept_end + start - kept_start, start + length);
        }
        start += length;
    }
    records.drain(kept_end..kept_start);
}
