//! A node of the replicated registry. `docs/runbook.md` describes its operation.
//!
//! Nodes agree on batches of writes through Raft. Each node turns every batch into entries of a
//! C2SP log that end in a seal, and signs the result. Nodes may crash, stall and lose their disks.
//! They are trusted to follow Raft, but each verifies the writes that it signs.
//!
//! 1. The leader checks a write, and puts the waiting writes and nonce roots into one Raft entry.
//! 2. Once a majority has checked and stored that entry, each node applies it, appends a seal and signs.
//! 3. The leader collects a majority of signatures. Only then does the writer get its receipt or
//!    its rejection. A retry gets the receipt of the original entry.
//!
//! No decision depends on a wall clock.
//!
//! `node` is the deterministic core, on top of `state_machine`, `archive` and `storage`. `server`
//! connects it to sockets and a clock.

mod archive;
mod batch;
mod config;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod key_set;
pub mod log_copy;
mod node;
mod rounds;
mod server;
#[cfg(test)]
mod simulation;
mod state_machine;
mod status;
mod storage;
#[cfg(feature = "simulation")]
pub mod virtual_node;

pub use archive::cold_storage::{ArchiveAction, move_to_cold_storage};
pub use config::{RegistryConfig, read_genesis_file, write_genesis_file};
pub use error::RegistryError;
pub use key_set::{KeySetError, sign_next_key_set};
pub use node::verification::VerificationError;
pub use server::{Registry, RegistryListeners, RegistryOptions};
pub use state_machine::compute_sealed_digest;
pub use status::{NodeRole, NodeStatus};
#[cfg(feature = "simulation")]
pub use storage::fault::{FaultHook, WriteFault};
pub use storage::usage_marker::create_usage_marker;
