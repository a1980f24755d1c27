//! Keeps each version within the registry's two limits on retraction.

use vfq_core::state::OwnerState;
use vfq_store::{Position, StoredRows};

use super::next_version::Base;
use crate::status::WaitReason;

/// Returns the last position up to `max_row_count` appended rows that the successor of `base` may
/// have, and what the later loads wait for. A version never holds a part of a retracting load.
pub fn select_position(
    rows: &StoredRows,
    max_row_count: u64,
    base: &Base,
    state: &OwnerState,
) -> (Position, Option<WaitReason>) {
    let find_position = |retracted_count| {
        rows.find_position(Position {
            appended_count: max_row_count,
            retracted_count,
            rowless_count: u64::MAX,
        })
    };
    let logged = base.get_position();
    let stored = find_position(u64::MAX);
    let retracted_count = stored.retracted_count.max(logged.retracted_count);
    let rowless_count = stored.rowless_count.max(logged.rowless_count);
    let latest = Position { appended_count: max_row_count, retracted_count, rowless_count };
    let (record, catalog) = (state.record(), state.catalog());
    // A first root omits the retracted rows, so it retracts nothing.
    let charged_count =
        base.root.as_ref().map_or(u64::MAX, |root| record.count_charged_retractions(root));
    if retracted_count <= charged_count {
        return (latest, None);
    }
    let (allowed_count, reason) = match record.get_retraction_delay_ms(catalog) {
        _ if lacks_retractions(state, base) => (0, None),
        0 => {
            let (row_count, available_count) =
                (retracted_count - charged_count, record.count_retractable_rows(catalog));
            if row_count <= available_count {
                return (latest, None);
            }
            (available_count, Some(WaitReason::RetractionQuota { row_count, available_count }))
        }
        delay_ms => (0, Some(WaitReason::RetractionRate { delay_ms })),
    };
    let position = find_position(charged_count + allowed_count);
    (if position.covers(logged) { position } else { logged }, reason)
}

/// Returns whether a receipt has shown retractions that the limits in `state` do not count yet.
pub fn lacks_retractions(state: &OwnerState, base: &Base) -> bool {
    let known_count = state.record().current_root().map(|root| root.counters.retracted_count);
    known_count < base.root.as_ref().map(|root| root.counters.retracted_count)
}
