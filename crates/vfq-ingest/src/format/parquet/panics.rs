//! Reports a panic of the `parquet` crate as a damaged file.
//!
//! That crate indexes pages with lengths that it has read from them, and panics on about 1 in 600
//! files with a flipped bit. Checking a page first would take a second implementation of its decoder.

use parquet::errors::{ParquetError, Result};

/// Runs `decode`, whose state must not be used after an error.
pub fn catch_decoder_panic<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    vfq_panic::catch_input_panic(decode).unwrap_or_else(|| {
        Err(ParquetError::General("a length or an offset is invalid".to_owned()))
    })
}
