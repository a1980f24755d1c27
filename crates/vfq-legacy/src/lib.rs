//! Verification of the saved answers, fraud evidence and logs of earlier formats.
//!
//! Nothing here writes those formats, and no live query runs this code. It is plain rather than
//! fast. `docs/legacy-formats.md` specifies what it reads.
//!
//! The rules in this crate never change. It shares with the live crates only what is still the
//! same: checkpoints and state, the evaluation of plans, row proofs and owners' result trees.
#![forbid(unsafe_code)]

pub mod answer;
mod bounds;
pub mod fraud;
mod log;
pub mod results;
mod tree;
mod view_rules;
mod view_scan;

pub use log::verify_logged_evidence;
pub use tree::verify_tree_proof;
pub use view_rules::{check_view, is_code_set_view};
