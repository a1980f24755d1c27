//! Reads an owner's CSV, JSON Lines or Parquet file as a stream of [`SourceBatch`] values,
//! and recognizes rows that were loaded before.
//!
//! Only mapped columns are converted, and the others only enter a keyed fingerprint. A value is
//! either stored exactly, or reported in [`RowReader::format_notices`], or rejected with its line,
//! column and cause. Callers must discard earlier batches when a later one fails.

mod column;
mod column_samples;
mod date;
mod error;
mod field;
mod fingerprint;
mod footer;
mod format;
mod key_text;
mod legacy_fingerprint;
mod mapping;
mod notation;
mod notice;
mod number;
mod options;
mod reader;
mod reading;
pub mod repeats;
mod row_hash;
mod selection;
mod subtotals;
mod time_spelling;
mod time_zone;
mod totals;
mod unlabeled_subtotals;
mod value;

pub use error::{ColumnError, FieldError, IngestError, Position, ValueError};
pub use fingerprint::{FingerprintKey, SourceBatch};
pub use format::set_decoder_panic_handler;
pub use options::{
    ChangedRows, DateOrder, DecimalSeparator, Delimiter, EarlierRelease, IngestOptions, Int96Zone,
    OptionError, Quotes, RepeatedRows, Replacement, Rounding, SentinelDates, Setting, TotalsRows,
};
pub use reader::{FileColumns, RowReader};
