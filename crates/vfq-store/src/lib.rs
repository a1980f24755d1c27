//! An owner's rows: the `rows` file, atomic loads, and their comparison with the logged row log.

mod attributes;
mod bit_packing;
mod column_codec;
mod error;
mod load;
mod row_log;
mod row_store;
mod stored_rows;

pub use attributes::UnloggedAttribute;
pub use error::{RowLoss, StoreError};
pub use load::{
    ContentHasher, DiscardedLoads, EmptyLoad, LoadDescription, LoadId, LoadStart, StoredLoad,
};
pub use row_log::{RowHasher, RowLogRange};
pub use row_store::{EncodedBlock, MAX_BLOCK_ROWS, RowStore, SchemaVersion};
pub use stored_rows::StoredRows;
