//! The row index, from which an owner evaluates any [`RowScan`] in memory.
//!
//! An index is a short list of immutable segments. Each holds its rows in bit-packed columns,
//! sorted by diagnosis, by drug and by date. Recently retracted rows form one more segment, whose
//! cells are subtracted. `docs/row-index.md` describes the design.

mod calendar;
mod evaluation;
mod patient_numbers;
mod segment;
mod simd;

use std::ops::Range;
use std::sync::Arc;

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::row_scan::{CellCodec, Partition, RowScan, RowScanError};
use vfq_core::schema::{Attribute, Domain};
use vfq_core::value::Value;
use vfq_rows::RowBatch;

pub use self::evaluation::Scratch;
use self::patient_numbers::PatientNumbers;
use self::segment::Segment;
use self::segment::dictionary::Dictionary;
use self::segment::staging::StagedRows;
pub use self::simd::Simd;
use self::simd::prefetch_slice;

/// The most rows of one segment. It bounds the memory of a build and the time of a merge.
const MAX_SEGMENT_ROWS: u64 = 6_500_000;
/// An append always rebuilds a last segment with at most this many rows.
const MAX_TAIL_ROWS: u64 = 4_096;
/// Up to this size a segment is cheap to rebuild, so it absorbs much smaller ones.
const MAX_SMALL_SEGMENT_ROWS: u64 = 131_072;
/// A segment is rebuilt once this many of its rows are retracted, since every scan reads those twice,
const MIN_REBUILD_RETRACTIONS: usize = 4_096;
/// and at least one in this many. So a correction of 1% of the rows needs no second copy of the index.
const ROWS_PER_REBUILD_RETRACTION: usize = 64;
/// With one row in this many retracted, a segment is rebuilt however many others are.
const ROWS_PER_URGENT_RETRACTION: usize = 8;
/// The most cells of a result. It bounds the memory of an evaluation, and no analyst accepts more.
pub const MAX_RESULT_CELLS: usize = 1 << 20;
/// A cell takes at least one bit.
const MAX_CELLS_PER_BYTE: usize = 8;

/// Receives rows in batches.
pub type BatchVisitor<'a> = &'a mut dyn FnMut(&RowBatch);

/// An immutable index of the live rows among an owner's first rows. Clones and successors share
/// their memory.
#[derive(Clone, Default)]
pub struct RowIndex {
    parts: Vec<Part>,
    /// The rows of every part's `retracted` in one segment, whose cells each scan subtracts.
    retracted: Option<Arc<Segment>>,
    /// The row index after the last indexed row, whether or not that is live.
    end_row: u64,
    /// Every segment holds these in place of patient keys.
    patients: PatientNumbers,
}

/// The index of a range of rows.
#[derive(Clone)]
struct Part {
    rows: Range<u64>,
    /// Those of `rows` that were live when the segment was built.
    segment: Arc<Segment>,
    /// The rows of `segment` that have been retracted since.
    retracted: Option<Arc<Segment>>,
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
    /// Returns the number of live rows.
    pub fn row_count(&self) -> u64 {
        let row_count: usize = self.parts.iter().map(|part| part.segment.row_count).sum();
        (row_count - count_rows(&self.retracted)) as u64
    }

    /// Returns the memory that the index uses, whether or not other indexes share it.
    pub fn size_bytes(&self) -> usize {
        let segments =
            self.parts.iter().flat_map(|part| [&part.segment].into_iter().chain(&part.retracted));
        let sizes = segments.chain(&self.retracted).map(|segment| segment.size_bytes());
        self.patients.size_bytes() + sizes.sum::<usize>()
    }

    /// Returns the index that also has the live rows before the row index `end_row`.
    ///
    /// `read_live_rows` passes the live rows of a range to its visitor, valid for `schema` and with every
    /// column. It is called only for rows that `self` lacks. Large builds use the current Rayon pool.
    pub fn extend<E>(
        &self,
        schema: &[Attribute],
        end_row: u64,
        read_live_rows: impl Fn(Range<u64>, BatchVisitor) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (mut parts, mut first_row) = (self.parts.clone(), self.end_row);
        let patients = self.patients.select_schema(schema);
        assert!(first_row <= end_row, "end_row {end_row} is below {first_row} indexed rows");
        while let remaining_count @ 1.. = end_row - first_row {
            let added_count = remaining_count.div_ceil(remaining_count.div_ceil(MAX_SEGMENT_ROWS));
            let (mut rows, mut staged) = (first_row..first_row + added_count, StagedRows::new());
            first_row = rows.end;
            read_live_rows(rows.clone(), &mut |batch| patients.stage_rows(batch, &mut staged))?;
            assert!(staged.row_count as u64 <= added_count, "read_live_rows passed other rows");
            let mut retracted = Vec::new();
            while let Some(last) = parts.pop_if(|last| should_merge(&last.segment, &staged)) {
                last.segment.read_rows(&mut |batch| staged.add_rows(batch));
                retracted.extend(last.retracted);
                rows.start = last.rows.start;
            }
            let retracted = merge_segments(retracted);
            parts.extend(build_segment(staged).map(|segment| Part { rows, segment, retracted }));
        }
        Ok(Self { parts, retracted: self.retracted.clone(), end_row, patients })
    }

    /// Returns the index without the live rows `row_indexes`, which must be ascending. Indexes
    /// that `self` has not reached are ignored, since [`Self::extend`] will not receive their rows.
    ///
    /// `read_rows` passes the rows with some of `row_indexes` to its visitor. `read_live_rows` is
    /// as for [`Self::extend`], and must omit `row_indexes`.
    pub fn retract<E>(
        &self,
        row_indexes: &[u64],
        read_rows: impl Fn(&[u64], BatchVisitor) -> Result<(), E>,
        read_live_rows: impl Fn(Range<u64>, BatchVisitor) -> Result<(), E>,
    ) -> Result<Self, E> {
        if row_indexes.first().is_none_or(|&first_row| first_row >= self.end_row) {
            return Ok(self.clone());
        }
        let patients = self.patients.clone();
        let locate_rows = |part: &Part| {
            [part.rows.start, part.rows.end]
                .map(|bound| row_indexes.partition_point(|&row| row < bound))
        };
        let counts = Vec::from_iter(self.parts.iter().map(|part| {
            let [start, end] = locate_rows(part);
            (part.segment.row_count, count_rows(&part.retracted) + (end - start))
        }));
        let (rebuilt_indexes, mut parts) = (select_rebuilt_parts(&counts), Vec::new());
        for (index, (part, (_, retracted_count))) in self.parts.iter().zip(counts).enumerate() {
            let [start, end] = locate_rows(part);
            let (rows, mut staged) = (part.rows.clone(), StagedRows::new());
            if rebuilt_indexes.contains(&index) {
                read_live_rows(rows.clone(), &mut |batch| patients.stage_rows(batch, &mut staged))?;
                let expected_count = part.segment.row_count - retracted_count;
                assert_eq!(staged.row_count, expected_count, "read_live_rows passed other rows");
                let segment = build_segment(staged);
                parts.extend(segment.map(|segment| Part { rows, segment, retracted: None }));
            } else if start == end {
                parts.push(part.clone());
            } else {
                read_rows(&row_indexes[start..end], &mut |batch| {
                    patients.stage_rows(batch, &mut staged)
                })?;
                part.retracted
                    .iter()
                    .for_each(|earlier| earlier.read_rows(&mut |batch| staged.add_rows(batch)));
                assert_eq!(staged.row_count, retracted_count, "read_rows passed other rows");
                parts.push(Part { retracted: build_segment(staged), ..part.clone() });
            }
        }
        let retracted =
            merge_segments(parts.iter().filter_map(|part| part.retracted.clone()).collect());
        Ok(Self { parts, retracted, end_row: self.end_row, patients })
    }

    /// Starts to load what nearly every scan reads first. Call it once before a series of scans.
    ///
    /// Those reads depend on each other, so a scan would wait for one cache miss at a time.
    pub fn prefetch(&self) {
        let segments =
            self.parts.iter().map(|part| &*part.segment).chain(self.retracted.as_deref());
        segments.clone().for_each(|segment| prefetch_slice(std::slice::from_ref(segment)));
        segments.clone().for_each(Segment::prefetch_tables);
        let columns = segments.flat_map(|segment| &segment.columns[..BASE_ATTRIBUTE_COUNT]);
        columns.for_each(|column| column.dictionary.prefetch_upper_levels());
    }

    /// Appends the encoded cells of `scan` to `output`, unless they exceed `max_result_bytes` or
    /// [`MAX_RESULT_CELLS`]. After an error `output` is unchanged.
    ///
    /// The outcome depends on the live rows, but neither on the changes that led to them nor on
    /// the processor.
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
        let (added, subtracted) =
            (self.parts.iter().map(|part| &*part.segment), self.retracted.as_deref());
        let records = match scan.patients.as_deref() {
            None => scratch.compute_records(added, subtracted, scan, &codec, max_cell_count)?,
            Some(patients) => {
                let (scan, codec) = ((scan, patients), (schema, &codec));
                scratch.compute_patient_records(added, subtracted, scan, codec, max_cell_count)?
            }
        };
        let start = output.len();
        codec.encode_records(records, output);
        scratch.cell_count = records.len() / codec.record_length();
        if output.len() - start > max_result_bytes {
            output.truncate(start);
            return Err(EvaluationError::TooLarge);
        }
        Ok(())
    }

    /// Returns an upper bound of the live rows in which `attribute` is not NULL.
    pub fn bound_non_null_count(&self, attribute: AttributeId) -> u64 {
        let count_rows = |Part { segment, .. }: &Part| {
            Some(u64::from(segment.columns[segment.find_column(attribute)?].non_null_count))
        };
        self.parts.iter().filter_map(count_rows).sum()
    }

    /// Returns an upper bound of the distinct keys that `partition` of `attribute` has in all rows,
    /// that of NULL included. It reads only the ends of each segment's dictionary.
    pub fn bound_group_count(&self, attribute: AttributeId, partition: &Partition) -> u64 {
        let (mut value_count, mut min, mut max) = (0, i64::MAX, i64::MIN);
        for Part { segment, .. } in &self.parts {
            let Some(column) = segment.find_column(attribute) else { continue };
            let dictionary = &segment.columns[column].dictionary;
            let last_rank = dictionary.rank_count() - 1;
            value_count += u64::from(last_rank.min(segment.columns[column].non_null_count));
            if last_rank > 0
                && !matches!(dictionary, Dictionary::ShortTexts(_))
                && let Value::Integer(first) = dictionary.get_value(1)
                && let Value::Integer(last) = dictionary.get_value(last_rank)
            {
                (min, max) = (min.min(first), max.max(last));
            }
        }
        let domain = (min <= max).then(|| partition.apply_domain(Domain::Integers { min, max }));
        match domain {
            Some(Domain::Integers { min, max }) => {
                value_count.min(max.abs_diff(min).saturating_add(1)) + 1
            }
            _ => value_count + 1,
        }
    }
}

/// Each segment costs every scan a few microseconds, so their sizes must fall quickly.
fn should_merge(last: &Segment, staged: &StagedRows) -> bool {
    let (old_count, new_count) = (last.row_count as u64, staged.row_count as u64);
    let max_small_count = (32 * new_count).clamp(MAX_TAIL_ROWS, MAX_SMALL_SEGMENT_ROWS);
    old_count <= max_small_count.max(4 * new_count) && old_count + new_count <= MAX_SEGMENT_ROWS
}

/// Takes the rows and the retractions of each part, and returns the indexes of those to rebuild.
///
/// The previous version keeps the old segments for a while. So the parts with the most retractions go
/// first, and after [`MAX_SEGMENT_ROWS`] the others wait for a later retraction.
fn select_rebuilt_parts(counts: &[(usize, usize)]) -> Vec<usize> {
    let mut indexes = Vec::from_iter(0..counts.len());
    indexes.sort_by_key(|&index| std::cmp::Reverse(counts[index].1));
    let mut rebuilt_count = 0;
    indexes.retain(|&index| {
        let (row_count, retracted_count) = counts[index];
        let has_room = rebuilt_count + row_count <= MAX_SEGMENT_ROWS as usize;
        let ratio = if has_room { ROWS_PER_REBUILD_RETRACTION } else { ROWS_PER_URGENT_RETRACTION };
        let is_rebuilt = retracted_count >= MIN_REBUILD_RETRACTIONS.max(row_count / ratio);
        rebuilt_count += if is_rebuilt { row_count } else { 0 };
        is_rebuilt
    });
    indexes
}

fn count_rows(segment: &Option<Arc<Segment>>) -> usize {
    segment.as_ref().map_or(0, |segment| segment.row_count)
}

fn build_segment(staged: StagedRows) -> Option<Arc<Segment>> {
    (staged.row_count > 0).then(|| Arc::new(Segment::build(staged)))
}

/// Returns one segment with the rows of all `segments`.
fn merge_segments(mut segments: Vec<Arc<Segment>>) -> Option<Arc<Segment>> {
    if segments.len() <= 1 {
        return segments.pop();
    }
    let mut staged = StagedRows::new();
    segments.iter().for_each(|segment| segment.read_rows(&mut |batch| staged.add_rows(batch)));
    build_segment(staged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nightly_corrections_of_eight_full_segments_rebuild_one_at_a_time() {
        let mut counts = [(6_250_000, 0); 8];
        for night in 0..40 {
            counts.iter_mut().for_each(|(_, retracted_count)| *retracted_count += 62_500);
            let indexes = select_rebuilt_parts(&counts);
            assert_eq!(indexes.len(), usize::from(night > 0), "night {night}");
            indexes.into_iter().for_each(|index| counts[index].1 = 0);
        }
        assert_eq!(select_rebuilt_parts(&[(6_250_000, 800_000); 3]), [0, 1, 2]);
    }
}
