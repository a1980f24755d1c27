//! Schema, query model, log entries, registry state rules and encodings. No I/O and no clock.

pub mod aggregate;
pub mod base_schema;
pub mod encoding;
pub mod hash;
pub mod ids;
pub mod keys;
pub mod level;
pub mod predicate;
pub mod root;
pub mod rows;
pub mod scan;
pub mod schema;
pub mod value;
pub mod value_set;
pub mod view;
