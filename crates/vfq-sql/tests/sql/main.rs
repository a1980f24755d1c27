//! Tests of parsing, planning and binding. `vfq`'s differential test compares results with DuckDB.

mod parser;
