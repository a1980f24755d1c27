//! Runs real sessions over TLS against mock coordinators, which can misbehave.

mod answers;
mod coverage;
mod exclusion_limits;
mod faults;
mod history;
mod network;
mod row_proofs;
mod saved_answers;
mod session_file;
