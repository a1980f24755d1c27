//! Reads an owner's CSV, JSON Lines or Parquet files, in one pass, as a stream of [`SourceBatch`]
//! values. It compares nothing with stored rows: the load's declared mode decides that.
//!
//! Only mapped columns are converted, and a declared key is hashed. A value is either stored
//! exactly, or reported in [`LoadReport::format_notices`], or rejected with its line, column and
//! cause. Callers must discard earlier batches when a later one fails.

mod column;
mod column_samples;
mod columns;
mod date;
mod error;
mod field;
mod field_class;
mod file_patterns;
mod footer;
mod format;
mod input;
mod key_secret;
mod mapping;
mod notation;
mod notice;
mod number;
mod options;
mod partition;
mod patient_key;
mod reader;
mod record_key;
mod row_shape;
mod subtotals;
mod time_zone;
mod totals;
mod totals_labels;
mod trailer_tag;
mod unlabeled_subtotals;
mod value;

pub use error::{ColumnError, FieldError, IngestError, KeyError, Position, ValueError};
pub use input::{
    FileVersion, InputError, InputIds, LoadInput, LoadReport, Part, RecordLocations,
    check_table_logs, describe_parts, has_complete_ending, is_temporary_name,
};
pub use options::{
    AsOf, Condition, DateOrder, DecimalSeparator, Delimiter, IngestOptions, Int96Zone, IsoDate,
    LoadMode, OptionError, Quotes, Replacement, Rounding, SentinelDates, Setting, TotalsRows,
};
pub use reader::{ReadSettings, RowReader, SourceBatch};

pub use self::key_secret::KeySecret;
