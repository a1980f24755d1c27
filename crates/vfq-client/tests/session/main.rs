//! Runs real sessions over TLS against mock coordinators, which can misbehave.
//!
//! Coordinators and owners that misbehave within a round are real servers, in the tests of `vfq-sim`.

mod answers;
mod certification;
mod coverage;
mod exclusion_limits;
mod history;
mod known_issues;
mod machine;
mod mock_round;
mod network;
mod row_proofs;
mod saved_answers;
mod session_file;
