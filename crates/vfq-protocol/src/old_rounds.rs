//! Only for the index benchmark.

pub use crate::rounds::compress_scan;
