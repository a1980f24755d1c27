//! An owner's rows: the `rows` file, the loads that append and retract rows, and their comparison
//! with the log.
//!
//! Rows are never changed. Each has the index at which it was appended, and is *live* until a load
//! retracts it.

mod declaration;
mod engine;
mod error;
mod format;
mod load;
mod load_history;
mod load_index;
mod load_list;
mod outcome;
mod position;
mod refusal;
mod reload;
mod row_log;
mod row_store;
mod stored_rows;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;

pub use declaration::{
    CommitRequest, DateRange, Declaration, GuardLimits, InputPart, LoadBatch, LoadMode, NO_VERSION,
    RecordVersion, VersionKind,
};
pub use engine::{
    CommittedRows, LoadInput, StoreHost, assign_loads, clear_rows, commit_changes, commit_load,
    compute_identity, erase_unpinned_rows, undo_load,
};
pub use error::{RowLoss, StoreError};
pub use format::patient_spelling::PatientSpelling;
pub use load::{ContentHasher, LoadId, StoredLoad};
pub use load_history::{LoadDigest, LoadHistory};
pub use outcome::{
    DateChange, DiscardedLoads, LoadOutcome, LoadSummary, Plan, UndoOutcome, Violation,
};
pub use position::Position;
pub use refusal::Refusal;
pub use reload::Reload;
pub use row_log::{RowHasher, RowLogRange};
pub use row_store::{LoggedResets, RowStore, SchemaVersion, UnloggedAttribute, VoidedRoot};
pub use stored_rows::StoredRows;
#[cfg(any(test, feature = "testing"))]
pub use testing::erase_retractions;
