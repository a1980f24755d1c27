//! The data owner: stores rows, commits to them in a signed root, and answers rounds and requests
//! for row proofs over outbound connections.
//!
//! A load takes four steps, each durable before the next begins:
//!
//! 1. Its rows and retractions are written to the row store: `control::server`, `load::stream`,
//!    and then [`vfq_store::commit_load`].
//! 2. The new version's signed root is written to the version journal: `publisher::next_version`.
//! 3. The root is submitted until a verified receipt shows it in a checkpoint: `publisher::head`.
//!    The registry admits it by `owner_rules` in `vfq-replica`.
//! 4. The row store records that confirmation, and the caller is answered: `load::publication`.
//!
//! Step 1 does not call step 2. The `publisher` is a task that finds the new load in the row store.
//!
//! So after a crash the owner can reproduce every version whose signature has left the machine.
//! Coordinators are not trusted: only verified receipts and state change what the owner does.
//!
//! Rounds enter at `link_service`, and requests for row proofs at `row_proofs::transport`.
//! `docs/owner.md` is the manual.

mod audit;
mod certification;
mod clock;
mod commitment;
mod config;
mod context;
mod control;
mod coordinators;
mod disclosure;
mod erasure;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handle;
mod identity;
#[cfg(feature = "simulation")]
mod interceptor;
mod lease;
mod limits;
mod link_service;
mod link_tasks;
mod load;
mod pins;
mod publisher;
mod query_log;
mod rounds;
mod row_index;
mod row_proofs;
mod scrub;
mod segments;
mod status;
mod storage;
mod version;
mod version_proof;
mod workers;

pub use audit::{AuditReport, Finding, audit_owner};
#[cfg(feature = "simulation")]
pub use config::Availability;
pub use config::{OwnerConfig, OwnerOptions};
pub use control::{ControlClient, EncodedBatch};
pub use disclosure::DisclosurePolicy;
pub use error::OwnerError;
pub use handle::{OwnerHandle, start_owner};
pub use identity::read_fingerprint_key;
#[cfg(feature = "simulation")]
pub use interceptor::Interceptor;
pub use limits::ResourceLimits;
pub use load::LoadSchema;
pub use query_log::CHALLENGER;
pub use query_log::{LoggedQuery, LoggedView, fetch_member_names, read_query_log};
pub use rounds::LaneEvaluator;
pub use status::{
    CertificationStatus, CoordinatorStatus, FileReport, PinStatus, Publication, Status, WaitReason,
};
pub use vfq_files::disk::{Disk, LocalDisk};
pub use vfq_store::{CommittedRows, ContentHasher, LoadId, RowLoss, StoredLoad, StoredRows};
pub use workers::WorkerPool;
