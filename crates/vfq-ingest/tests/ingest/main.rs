//! Tests of the readers and of the comparison of files.

mod csv;
mod formats;
mod identifiers;
mod json_lines;
mod overlap;
mod parquet;
mod store;
mod support;
mod totals;
