//! Reads an owner's CSV file as a stream of typed [`RowBatch`](vfq_core::rows::RowBatch) values.
//!
//! Only mapped columns are converted, so nothing else in the file can reach storage. A value is
//! either stored exactly, or reported in [`CsvReader::format_notices`], or rejected with its line,
//! column and cause. Callers must discard earlier batches when a later one fails.

mod column;
mod date;
mod error;
mod header;
mod notation;
mod notice;
mod number;
mod options;
mod reader;
mod records;
mod value;

pub use error::{FieldError, IngestError, ValueError};
pub use options::{ColumnMapping, DecimalSeparator, Delimiter, IngestOptions, OptionError};
pub use reader::{CsvReader, read_file};
