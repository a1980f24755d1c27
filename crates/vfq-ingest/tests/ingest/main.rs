//! Tests of the readers and of the comparison of files.

mod csv;
mod formats;
mod json_lines;
mod overlap;
mod parquet;
mod row_comparison;
mod support;
mod totals;
