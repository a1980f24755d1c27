//! Builds the row index of each version from the stored rows.
//!
//! A version owns an immutable [`RowIndex`] of exactly its rows, so an evaluation waits for neither
//! the disk nor a writer.

use vfq_index::RowIndex;

use crate::context::Context;
use crate::error::OwnerError;
use crate::version::Version;

/// Returns the index of the first `row_count` stored rows, of which `base` holds a prefix.
pub fn build_index(
    context: &Context,
    base: Option<&Version>,
    row_count: u64,
) -> Result<RowIndex, OwnerError> {
    base.map(|base| base.index.clone()).unwrap_or_default().extend(row_count, |rows, visit| {
        if context.cancellation.is_cancelled() {
            return Err(OwnerError::Stopped);
        }
        let stored_rows = context.access_rows(|store| store.select_rows(rows.clone()));
        #[cfg(feature = "simulation")]
        if let Some(interceptor) = &context.options.interceptor {
            let mut first_row = rows.start;
            return Ok(stored_rows.read_rows(rows, None, &mut |batch| {
                visit(interceptor.alter_index_rows(first_row, batch).as_ref().unwrap_or(batch));
                first_row += batch.row_count as u64;
            })?);
        }
        Ok(stored_rows.read_rows(rows, None, visit)?)
    })
}
