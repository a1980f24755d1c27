//! The formats and definitions that an analyst's verification needs: the schema, queries and plans,
//! log entries, the registry state and the encodings of proofs. No I/O and no clock.

pub mod aggregate;
pub mod assignment;
pub mod attestation;
pub mod base_schema;
pub mod batch_hash;
pub mod checkpoint;
pub mod encoding;
pub mod entry;
pub mod format_version;
pub mod hash;
pub mod ids;
pub mod interner;
pub mod keys;
pub mod level;
pub mod merkle;
mod nonce;
pub mod owner_set;
pub mod predicate;
pub mod root;
pub mod round;
pub mod row_scan;
pub mod scan;
pub mod schema;
pub mod state;
pub mod sync;
pub mod value;
pub mod value_set;
pub mod view;
