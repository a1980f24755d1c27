//! The analyst's side of vfq: sessions, queries, saved answers, audits and monitoring.
//!
//! This crate decides what to fetch, from where, and whether it is fresh. Every decision about
//! what is true is made by `vfq-verify`. `docs/querying.md` describes the behavior.

pub mod audit;
mod clock;
mod config;
mod coordinators;
mod error;
mod failover;
mod fetch;
mod scatter;
mod session;
mod session_file;
mod synchronizer;

pub use clock::{BootClock, Clock};
pub use config::ClientConfig;
pub use error::{ErrorKind, QueryError};
pub use session::{Session, SessionOptions};
pub use session_file::FORK_EVIDENCE_FORMAT;
pub use synchronizer::SyncStats;
