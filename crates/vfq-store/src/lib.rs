//! An owner's rows: the `rows` file, atomic loads, and their comparison with the logged row log.

mod attributes;
mod bit_packing;
mod column_codec;
mod declaration;
mod error;
mod load;
mod outcome;
mod position;
mod refusal;
mod row_log;
mod row_store;
mod stored_rows;

pub use attributes::UnloggedAttribute;
pub use declaration::{
    CommitRequest, DateRange, Declaration, GuardLimits, LoadBatch, LoadMode, NO_VERSION,
    RecordVersion,
};
pub use error::{RowLoss, StoreError};
pub use load::{
    ContentHasher, DiscardedLoads, EmptyLoad, LoadDescription, LoadId, LoadStart, StoredLoad,
};
pub use outcome::{DateChange, LoadOutcome, LoadSummary, Plan, UndoOutcome, Violation};
pub use position::Position;
pub use refusal::Refusal;
pub use row_log::{RowHasher, RowLogRange};
pub use row_store::{EncodedBlock, MAX_BLOCK_ROWS, RowStore, SchemaVersion};
pub use stored_rows::StoredRows;
