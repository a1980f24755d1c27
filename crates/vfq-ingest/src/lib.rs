//! Reads an owner's CSV, JSON Lines or Parquet file as a stream of [`SourceBatch`] values,
//! and recognizes rows that were loaded before.
//!
//! Only mapped columns are converted, and the others only enter a keyed fingerprint. A value is
//! either stored exactly, or reported in [`RowReader::format_notices`], or rejected with its line,
//! column and cause. Callers must discard earlier batches when a later one fails.

mod column;
mod date;
mod error;
mod field;
mod fingerprint;
mod format;
mod identifiers;
mod mapping;
mod notation;
mod notice;
mod number;
mod options;
pub mod overlap;
mod reader;
mod row_hash;
mod selection;
mod totals;
mod value;

pub use error::{ColumnError, FieldError, IngestError, Position, ValueError};
pub use fingerprint::{FingerprintKey, SourceBatch};
pub use format::set_decoder_panic_handler;
pub use identifiers::Identifiers;
pub use options::{
    ColumnMapping, DecimalSeparator, Delimiter, IngestOptions, OptionError, RepeatedRows,
    TotalsRows,
};
pub use reader::RowReader;
