//! The query machine in virtual time, with a dishonest or failing party for each rule.

mod exclusions;
mod harness;
mod joins;
mod results;
