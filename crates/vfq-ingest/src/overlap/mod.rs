//! Recognizes the rows of a file that an earlier file has already supplied.
//!
//! Rows have no identifier, and two records can have equal values in every mapped column. So a
//! single equal row proves nothing, and files are compared as a whole, in two steps:
//!
//! 1. [`OverlapDetector`] compares the new file with a small [`FileSketch`] of each earlier one, and
//!    finds those with which it shares more than chance explains. [`RowComparison`] compares it with
//!    the stored rows of the other files whose dates overlap its own.
//! 2. [`KnownRows`] holds the stored rows of those files, and subtracts them from the new file as a
//!    multiset.
//!
//! Both work on converted values, so the format, the spelling and the row order do not matter.

mod comparison;
mod detector;
mod known_rows;
mod row_hash;
mod significance;
mod sketch;

pub use comparison::RowComparison;
pub use detector::{Evidence, OverlapDetector};
pub use known_rows::{KnownRows, KnownRowsBuilder};
pub use sketch::{FileSketch, SketchBuilder};
