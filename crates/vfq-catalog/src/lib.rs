//! Which scans a network allows, and what they are expected to cost.
//!
//! Everything here is computed from the schema alone, and no verified result depends on it.

pub mod cardinality;
mod cohort_limits;
pub mod disclosure;
mod narrowing;
pub mod scan_cost;
