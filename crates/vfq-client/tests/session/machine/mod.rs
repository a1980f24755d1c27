//! The query machine in virtual time, with a dishonest or failing party for each rule.

mod denial_of_service;
mod exclusions;
mod harness;
mod joins;
mod results;
mod vote;
