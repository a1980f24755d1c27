//! Schema, query model, log entries, registry state rules and encodings. No I/O and no clock.

pub mod aggregate;
pub mod base_schema;
pub mod batch_hash;
pub mod bounds;
pub mod cardinality;
pub mod checkpoint;
pub mod default_catalog;
pub mod disclosure;
pub mod encoding;
pub mod entry;
pub mod format_version;
pub mod hash;
pub mod ids;
pub mod interner;
pub mod keys;
pub mod level;
pub mod merkle;
pub mod plan;
pub mod predicate;
pub mod query;
pub mod root;
pub mod row_scan;
pub mod rows;
pub mod scan;
pub mod schema;
pub mod spelling;
pub mod state;
pub mod sync;
pub mod table;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
pub mod tree_format;
pub mod value;
pub mod value_set;
pub mod view;
