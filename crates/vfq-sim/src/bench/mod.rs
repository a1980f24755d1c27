//! Sends a workload to a running cluster and measures the time to each verified answer.
//!
//! The load is open-loop: latency runs from a query's scheduled time, and a query without an
//! answer stays in the percentiles as a miss. Each analyst has its own session and verifies
//! everything itself.

mod health;
mod record;
mod report;
mod runner;
mod search;
mod table;

pub use record::{RECORD_FORMAT, RunRecord};
pub use report::{Interval, Report, Summary};
pub use runner::{Bench, BenchOptions};
pub use search::RateSearch;
