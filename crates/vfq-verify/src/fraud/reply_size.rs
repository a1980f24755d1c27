//! Bounds the size of a row proof, so that nobody blames an owner for one that it cannot deliver.

use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_row_proof::{RootSize, bound_proof_bytes};

use crate::row_proof::RowProofError;

/// An owner lists its own segments, so smaller ones do not raise its bound.
const MIN_MEAN_SEGMENT_ROWS: u64 = 1 << 17;

/// Returns an upper bound on the size of an honest owner's `cells` of `scans` with their row proof.
/// `segment_row_counts` are those of its rows and of its retractions.
pub fn bound_reply_bytes(
    schema: &[Attribute],
    scans: &[RowScan],
    cells: &[Cells],
    size: RootSize,
    segment_row_counts: [&[u32]; 2],
) -> Result<u64, RowProofError> {
    let max_cell_count = cells.iter().map(Cells::len).max().unwrap_or(0) as u32;
    let bound_bytes =
        |segments: Vec<u64>| bound_proof_bytes(schema, scans, size, &segments, max_cell_count);
    let listed = segment_row_counts.concat().into_iter().map(u64::from).collect();
    let row_count = size.count_committed_rows();
    let finest = vec![MIN_MEAN_SEGMENT_ROWS; row_count.div_ceil(MIN_MEAN_SEGMENT_ROWS) as usize];
    let mut size_bytes = bound_bytes(listed)?.min(bound_bytes(finest)?);
    for (scan, cells) in scans.iter().zip(cells) {
        let cell_bytes = CellCodec::new(scan, schema)?.encode_cells(cells).len();
        size_bytes = size_bytes.saturating_add(cell_bytes as u64);
    }
    Ok(size_bytes)
}
