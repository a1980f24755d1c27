//! Builds the row index of each version from the stored rows.
//!
//! A version owns an immutable [`RowIndex`] of exactly its live rows, so an evaluation waits for
//! neither the disk nor a writer.

use std::cell::LazyCell;
use std::ops::Range;

use vfq_core::schema::Attribute;
use vfq_index::{BatchVisitor, RowIndex};
use vfq_store::{Position, StoredRows};

use crate::commitment::{get_position, list_retracted_rows};
use crate::context::Context;
use crate::error::OwnerError;
use crate::version::Version;

/// Returns the index of the rows that are live at `position`, which must not precede `base`.
pub fn build_index(
    context: &Context,
    schema: &[Attribute],
    base: Option<&Version>,
    position: Position,
) -> Result<RowIndex, OwnerError> {
    let stored = &context.access_rows(|store| store.create_snapshot());
    let (index, base_position) =
        base.map(|base| (base.index.clone(), get_position(&base.root))).unwrap_or_default();
    let newly_retracted =
        list_retracted_rows(stored, base_position.retracted_count..position.retracted_count);
    let all_retracted = LazyCell::new(|| list_retracted_rows(stored, 0..position.retracted_count));
    let index = index.retract(
        &newly_retracted,
        |row_indexes, visit| Ok(stored.read_rows_at(row_indexes, None, visit)?),
        |rows, visit| read_live_rows(context, stored, rows, &all_retracted, visit),
    )?;
    index.extend(schema, position.appended_count, |rows, visit| {
        read_live_rows(context, stored, rows, &newly_retracted, visit)
    })
}

fn read_live_rows(
    context: &Context,
    stored: &StoredRows,
    rows: Range<u64>,
    retracted_rows: &[u64],
    visit: BatchVisitor,
) -> Result<(), OwnerError> {
    if context.cancellation.is_cancelled() {
        return Err(OwnerError::Stopped);
    }
    #[cfg(feature = "simulation")]
    if let Some(interceptor) = &context.options.interceptor {
        let mut first_row = rows.start;
        return Ok(stored.read_rows_except(rows, retracted_rows, None, &mut |batch| {
            visit(interceptor.alter_index_rows(first_row, batch).as_ref().unwrap_or(batch));
            first_row += batch.row_count as u64;
        })?);
    }
    Ok(stored.read_rows_except(rows, retracted_rows, None, visit)?)
}
