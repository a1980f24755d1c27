//! Reads an owner's CSV, JSON Lines or Parquet file as a stream of typed
//! [`RowBatch`](vfq_core::rows::RowBatch) values, and recognizes rows that were loaded before.
//!
//! Only mapped columns are converted, so nothing else in the file can reach storage. A value is
//! either stored exactly, or reported in [`RowReader::format_notices`], or rejected with its line,
//! column and cause. Callers must discard earlier batches when a later one fails.

mod column;
mod date;
mod error;
mod field;
mod format;
mod mapping;
mod notation;
mod notice;
mod number;
mod options;
pub mod overlap;
mod reader;
mod totals;
mod value;

pub use error::{ColumnError, FieldError, IngestError, Position, ValueError};
pub use format::set_decoder_panic_handler;
pub use options::{
    ColumnMapping, DecimalSeparator, Delimiter, IngestOptions, OptionError, RepeatedRows,
    TotalsRows,
};
pub use reader::RowReader;
