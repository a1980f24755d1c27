//! The row index, from which an owner evaluates any [`RowScan`] in memory.

use std::ops::Range;
use std::sync::Arc;

use vfq_core::row_scan::{CellCodec, Cells, RowScan, RowScanError};
use vfq_core::rows::RowBatch;
use vfq_core::schema::Attribute;

/// An immutable index of an owner's first [`Self::row_count`] rows. Clones and extensions share
/// their memory.
#[derive(Clone, Default)]
pub struct RowIndex {
    batches: Vec<Arc<RowBatch>>,
}

/// The buffers of an evaluation. Keep one for each thread: it holds nothing of any owner or scan.
#[derive(Default)]
pub struct Scratch {
    cells: Cells,
}

/// The reason that a scan has no result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    /// The scan does not apply to the schema.
    #[error(transparent)]
    InvalidScan(#[from] RowScanError),
    /// The encoded cells exceed the caller's limit.
    #[error("the result exceeds max_result_bytes")]
    TooLarge,
}

impl RowIndex {
    /// Returns the number of indexed rows.
    pub fn row_count(&self) -> u64 {
        self.batches.iter().map(|batch| batch.row_count as u64).sum()
    }

    /// Returns the index of the first `row_count` rows, which must include those of `self`.
    ///
    /// `read_rows` passes a range of rows to its visitor, in order and with every column.
    pub fn extend<E: Send>(
        &self,
        row_count: u64,
        read_rows: impl Fn(Range<u64>, &mut dyn FnMut(&RowBatch)) -> Result<(), E> + Sync,
    ) -> Result<Self, E> {
        let mut batches = self.batches.clone();
        read_rows(self.row_count()..row_count, &mut |batch| batches.push(Arc::new(batch.clone())))?;
        Ok(Self { batches })
    }

    /// Appends the encoded cells of `scan` to `output`, unless they exceed `max_result_bytes`.
    /// After an error `output` is unchanged.
    pub fn evaluate(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        max_result_bytes: usize,
        scratch: &mut Scratch,
        output: &mut Vec<u8>,
    ) -> Result<(), EvaluationError> {
        let codec = CellCodec::new(scan, schema)?;
        scratch.cells.clear();
        self.batches.iter().for_each(|batch| scan.add_rows(batch, &mut scratch.cells));
        let bytes = codec.encode_cells(&scratch.cells);
        if bytes.len() > max_result_bytes {
            return Err(EvaluationError::TooLarge);
        }
        output.extend(bytes);
        Ok(())
    }
}
