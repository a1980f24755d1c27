//! Tests of the readers.

mod csv;
mod damaged_parquet;
mod dates;
mod declarations;
mod footers;
mod formats;
mod inputs;
mod json_lines;
mod keys;
mod mappings;
mod misreads;
mod ordinary_files;
mod parquet;
mod patients;
mod reports;
mod support;
mod totals;
mod values;
