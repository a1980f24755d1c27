//! The analyst's side of vfq: sessions, queries, saved answers and fraud reports.
//!
//! This crate decides what to fetch, from where, and whether it is fresh. Every decision about
//! what is true is made by `vfq-verify`. `docs/querying.md` describes the behavior.
//!
//! # Reading order
//!
//! A query passes through these modules. Most add methods to [`Session`], whose fields are in
//! `session`.
//!
//! | Step | Crate | Modules |
//! | --- | --- | --- |
//! | Plans the statements, and repeats attempts | This one | `query`, `query::planning` |
//! | Requests a round | This one | `query::driver` does the I/O for `query::machine`, which decides |
//! | Relays the request | `vfq-coordinator` | `requests`, `round_requests` |
//! | Admits it, and logs the round | `vfq-registry` | `server::rounds`, `node::sequencer` |
//! | Asks the owners | `vfq-coordinator` | `driver` does the I/O for `lanes`, which decides |
//! | Receives a lane | `vfq-net` | `link::answers` |
//! | Evaluates and signs it | `vfq-owner` | `link_service`, `rounds`, and then `vfq-index` |
//! | Logs and delivers the blocks | `vfq-coordinator` | `lanes::entries`, `subscription` |
//! | Checks them with `vfq-verify` | This one | `query::subscriptions`, `query::machine::lane` |
//! | Adds row proofs, and reports lies | This one | `row_proofs`, `checks` |
//!
//! The module `rounds` holds the request for a round and its verification, which audits use too.

mod answer;
mod answer_file;
mod blocking;
mod certified;
mod checks;
mod clock;
mod config;
mod coordinators;
mod error;
mod failover;
mod log_window;
mod pair_keys;
mod query;
mod rounds;
mod row_proofs;
mod session;
mod session_file;
mod settings;
mod synchronizer;

pub use answer::{Answer, AnswerStats};
pub use answer_file::{
    ANSWER_FORMAT, SavedAnswer, verify_answer_file, verify_limited_file, verify_saved_answer,
};
#[cfg(feature = "fuzzing")]
pub use certified::fuzzing;
pub use certified::{FinalizationError, LOGGED_ANSWER_FORMAT, Study};
pub use checks::Finding;
pub use clock::{Clock, DualClock};
pub use config::ClientConfig;
pub use error::{ErrorKind, PinError, QueryError};
pub use query::{
    DEFAULT_MAX_UNPROVED_SHARE, MAX_CHECKPOINT_AGE, Progress, ProgressCallback, QueryOptions,
    machine,
};
pub use rounds::AuditedRound;
pub use row_proofs::machine as proof_machine;
pub use session::{Session, SessionOptions};
pub use session_file::FORK_EVIDENCE_FORMAT;
pub use settings::{MAX_TIMEOUT_SECONDS, QuerySettings, SettingError, parse_timeout};
pub use synchronizer::SyncStats;
pub use vfq_verify::answer::{
    AnswerError, Assurance, Basis, Coverage, CoverageScope, Exclusion, ExclusionReason, Finality,
    PROVE_ALL, PROVE_NONE,
};
