//! Tests of parsing, planning and binding. `vfq`'s differential test compares results with DuckDB.

mod binding;
mod dates;
mod evaluation;
mod literals;
mod masking;
mod network;
mod non_interference;
mod outer;
mod parameters;
mod parser;
mod patients;
mod planner;
mod syntax;
