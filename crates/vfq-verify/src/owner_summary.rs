//! What every query reads of every owner, in one array.
//!
//! The records themselves take a kilobyte each and lie scattered on the heap, so a pass over them
//! misses the processor's cache several times for each owner.

use vfq_core::hash::Hash;
use vfq_core::state::{OwnerRecord, OwnerStatus};
use vfq_row_proof::is_compaction_pending;

/// A copy of some fields of an [`OwnerRecord`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OwnerSummary {
    /// Whether answers can include the owner.
    pub status: OwnerStatus,
    /// The version of the current root, or 0.
    pub version: u64,
    /// The live rows of the current root, and those that a lost later root has appended.
    pub row_count: u64,
    /// The live rows of the current root alone, which the owner's tags cover.
    pub root_row_count: u64,
    /// Whether pending retractions make the row proofs of the current root too large.
    pub is_compaction_pending: bool,
    /// The digest of the latest root.
    pub root_digest: Option<Hash>,
}

impl OwnerSummary {
    pub(crate) fn new(record: &OwnerRecord, root_digest: Option<Hash>) -> Self {
        Self {
            status: record.get_status(),
            version: record.current_summary().map_or(0, |root| root.version),
            row_count: record.row_count()
                + (record.get_confirmed_row_count() - record.count_appended_rows()),
            root_row_count: record.row_count(),
            is_compaction_pending: record.current_summary().is_some_and(is_compaction_pending),
            root_digest,
        }
    }
}
