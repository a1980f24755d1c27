//! The row index, from which an owner evaluates any [`RowScan`] in memory.
//!
//! An index is a short list of immutable segments. Each holds its rows in bit-packed columns,
//! sorted by diagnosis, by drug and by date. `docs/row-index.md` describes the design.

mod calendar;
mod evaluation;
mod segment;
mod simd;

use std::ops::Range;
use std::sync::Arc;

use vfq_core::row_scan::{CellCodec, RowScan, RowScanError};
use vfq_core::schema::Attribute;
use vfq_rows::RowBatch;

pub use self::evaluation::Scratch;
use self::segment::Segment;
use self::segment::staging::StagedRows;
pub use self::simd::Simd;

/// The most rows of one segment. It bounds the memory of a build and the time of a merge.
const MAX_SEGMENT_ROWS: u64 = 6_500_000;
/// An append always rebuilds a last segment with at most this many rows.
const MAX_TAIL_ROWS: u64 = 4_096;
/// Up to this size a segment is cheap to rebuild, so it absorbs much smaller ones.
const MAX_SMALL_SEGMENT_ROWS: u64 = 131_072;
/// The most cells of a result. It bounds the memory of an evaluation, and no analyst accepts more.
pub const MAX_RESULT_CELLS: usize = 1 << 20;
/// A cell takes at least one bit.
const MAX_CELLS_PER_BYTE: usize = 8;

/// An immutable index of an owner's first [`Self::row_count`] rows. Clones and extensions share
/// their memory.
#[derive(Clone, Default)]
pub struct RowIndex {
    segments: Vec<Arc<Segment>>,
}

/// The reason that a scan has no result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    /// The scan does not apply to the schema.
    #[error(transparent)]
    InvalidScan(#[from] RowScanError),
    /// The encoded cells exceed the caller's limit, or there are too many.
    #[error("the result exceeds max_result_bytes or {MAX_RESULT_CELLS} cells")]
    TooLarge,
    /// The time of [`Scratch::set_deadline`] has passed.
    #[error("the evaluation has passed its deadline")]
    TimedOut,
}

impl RowIndex {
    /// Returns the number of indexed rows.
    pub fn row_count(&self) -> u64 {
        self.segments.iter().map(|segment| segment.row_count as u64).sum()
    }

    /// Returns the memory that the index uses, whether or not other indexes share it.
    pub fn size_bytes(&self) -> usize {
        self.segments.iter().map(|segment| segment.size_bytes()).sum()
    }

    /// Returns the index of the first `row_count` rows, which must include those of `self`.
    ///
    /// `read_rows` passes a range of valid rows to its visitor, with every column. It is called
    /// only for rows that `self` lacks. Large builds use the current Rayon pool.
    pub fn extend<E>(
        &self,
        row_count: u64,
        read_rows: impl Fn(Range<u64>, &mut dyn FnMut(&RowBatch)) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (mut segments, mut first_row) = (self.segments.clone(), self.row_count());
        assert!(first_row <= row_count, "row_count {row_count} is below {first_row} indexed rows");
        while let remaining_count @ 1.. = row_count - first_row {
            let added_count = remaining_count.div_ceil(remaining_count.div_ceil(MAX_SEGMENT_ROWS));
            let mut staged = StagedRows::new();
            read_rows(first_row..first_row + added_count, &mut |batch| staged.add_rows(batch))?;
            assert_eq!(staged.row_count as u64, added_count, "read_rows passed other rows");
            while let Some(last) = segments.pop_if(|last| should_merge(last, &staged)) {
                last.read_rows(&mut |batch| staged.add_rows(batch));
            }
            segments.push(Arc::new(Segment::build(staged)));
            first_row += added_count;
        }
        Ok(Self { segments })
    }

    /// Appends the encoded cells of `scan` to `output`, unless they exceed `max_result_bytes` or
    /// [`MAX_RESULT_CELLS`]. After an error `output` is unchanged.
    ///
    /// The outcome depends on the rows, but neither on the appends that brought them nor on the
    /// processor.
    pub fn evaluate(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        max_result_bytes: usize,
        scratch: &mut Scratch,
        output: &mut Vec<u8>,
    ) -> Result<(), EvaluationError> {
        let codec = CellCodec::new(scan, schema)?;
        let max_cell_count =
            max_result_bytes.saturating_mul(MAX_CELLS_PER_BYTE).min(MAX_RESULT_CELLS);
        let records = scratch.compute_records(&self.segments, scan, &codec, max_cell_count)?;
        let start = output.len();
        codec.encode_records(records, output);
        if output.len() - start > max_result_bytes {
            output.truncate(start);
            return Err(EvaluationError::TooLarge);
        }
        Ok(())
    }
}

/// Each segment costs every scan a few microseconds, so their sizes must fall quickly.
fn should_merge(last: &Segment, staged: &StagedRows) -> bool {
    let (old_count, new_count) = (last.row_count as u64, staged.row_count as u64);
    let max_small_count = (32 * new_count).clamp(MAX_TAIL_ROWS, MAX_SMALL_SEGMENT_ROWS);
    old_count <= max_small_count.max(4 * new_count) && old_count + new_count <= MAX_SEGMENT_ROWS
}
