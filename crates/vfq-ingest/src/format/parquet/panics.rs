//! Reports a panic of the `parquet` crate as a damaged file.
//!
//! That crate indexes pages with lengths that it has read from them, and panics on about 1 in 600
//! files with a flipped bit. Checking a page first would take a second implementation of its decoder.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

use parquet::errors::{ParquetError, Result};

use crate::error::IngestError;

thread_local! {
    static IS_DECODING: Cell<bool> = const { Cell::new(false) };
}

/// Has `handler` run instead of the panic hook when the Parquet decoder panics.
///
/// If the program unwinds, the reader then returns the same error. A program that aborts on a panic
/// should report the error and exit in `handler`.
pub fn set_decoder_panic_handler(handler: impl Fn(IngestError) + Send + Sync + 'static) {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| match IS_DECODING.get() {
        true => handler(report_panic().into()),
        false => previous_hook(information),
    }));
}

/// Runs `decode`, whose state must not be used after an error.
pub fn catch_decoder_panic<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    IS_DECODING.set(true);
    let result = panic::catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(false);
    result.unwrap_or_else(|_| Err(report_panic()))
}

fn report_panic() -> ParquetError {
    ParquetError::General("a length or an offset is invalid".to_owned())
}
