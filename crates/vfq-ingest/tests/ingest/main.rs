//! Tests of the readers and of the comparison of files.

mod changed_options;
mod csv;
mod damaged_parquet;
mod dates;
mod fingerprints;
mod footers;
mod formats;
mod history_index;
mod json_lines;
mod key_values;
mod keys;
mod known_issues;
mod mappings;
mod misreads;
mod ordinary_files;
mod owner;
mod parquet;
mod readings;
mod released_fingerprints;
mod released_loads;
mod repeats;
mod reports;
mod sources;
mod support;
mod totals;
mod values;
