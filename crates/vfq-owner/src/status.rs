//! What an owner reports about itself.

use serde::{Deserialize, Serialize};
use vfq_core::entry::RootUpdate;
use vfq_core::ids::OwnerId;
use vfq_core::root::OwnerRoot;
use vfq_core::state::OwnerStatus;
use vfq_core::sync::Receipt;
use vfq_store::{LoadSummary, RowLoss};

/// A root, with the verified proof that a checkpoint includes it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// The logged write.
    pub update: RootUpdate,
    /// The receipt of `update`.
    pub receipt: Receipt,
}

/// The state of a running owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The owner.
    pub owner_id: OwnerId,
    /// Whether the owner can answer at the root that the registry has logged.
    pub is_ready: bool,
    /// Whether the query log accepts entries. Otherwise the owner answers no query.
    pub is_query_log_writable: bool,
    /// The owner's status in the registry, or `None` before the first verified checkpoint.
    pub registry_status: Option<OwnerStatus>,
    /// The latest version known to be in a checkpoint, or 0.
    pub version: u64,
    /// The number of live rows in `version`.
    pub committed_row_count: u64,
    /// The number of rows that `version` and its predecessors have retracted.
    pub committed_retraction_count: u64,
    /// Those of them that no compaction has purged yet.
    pub pending_retraction_count: u64,
    /// The most rows that the registry lets the next version retract.
    pub retractable_row_count: u64,
    /// The number of appended rows before the first missing one, whether or not they are live.
    pub stored_row_count: u64,
    /// The latest load of each source.
    pub last_loads: Vec<LoadSummary>,
    /// What `vfq owner watch` has last reported about each directory.
    pub file_reports: Vec<FileReport>,
    /// Set while the owner lacks committed rows.
    pub row_loss: Option<RowLoss>,
    /// The number of versions that the owner can answer at.
    pub retained_version_count: usize,
    /// The pins whose versions the owner keeps.
    pub pins: Vec<PinStatus>,
    /// The coordinators that the owner dials.
    pub coordinators: Vec<CoordinatorStatus>,
    /// The latest failure since the last published root.
    pub last_error: Option<String>,
    /// Set while the next version cannot be stored, or the registry rejects it.
    pub publication_error: Option<String>,
    /// Set while the next version waits for the registry or the steward, or answers wait for a reload.
    pub wait_reason: Option<WaitReason>,
    /// The state of the owner's certificates.
    pub certification: CertificationStatus,
}

/// The state of an owner's certificates.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificationStatus {
    /// The owner's certifiers that respond.
    pub certifier_count: usize,
    /// The median of the numbers of periods that they await.
    pub due_period_count: usize,
    /// The periods that the owner has proved since its start, or since the certifiers changed.
    pub proved_period_count: u64,
    /// The time that the latest of them took.
    pub last_proving_time_ms: u64,
    /// Set while the owner fails to prove a due period.
    pub error: Option<String>,
}

/// What one pin costs its owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinStatus {
    /// The name of the pin.
    pub name: String,
    /// The owner's version at the pin.
    pub version: u64,
    /// The number of live rows in `version`.
    pub row_count: u64,
    /// The retracted rows that are compacted, and that the pin keeps from being erased.
    pub retained_row_count: u64,
    /// Whether the index of `version` is in memory.
    pub is_loaded: bool,
    /// The size of that index, and of the pin's small segments.
    pub memory_bytes: u64,
    /// The size of the pin's segment files.
    pub disk_bytes: u64,
    /// Why the last attempt to load `version` has failed.
    pub error: Option<String>,
}

/// What an owner waits for before it publishes its next version, or before answers include it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum WaitReason {
    #[error(
        "the network has an earlier format, so the owner publishes and loads nothing until the \
         steward runs vfq steward upgrade"
    )]
    NetworkUpgrade,
    #[error(
        "the registry has lost a root of this owner, so the owner neither answers nor loads until \
         the steward runs vfq owner reset; it then publishes all stored rows"
    )]
    LostRoot,
    #[error("the registry has suspended this owner for a fraud proof, until the steward resets it")]
    Suspension,
    #[error(
        "the registry admits one retracting root for each period after a burst of 8, so the stored \
         changes are published in {} s",
        delay_ms.div_ceil(1_000)
    )]
    RetractionRate { delay_ms: u64 },
    #[error(
        "the stored loads retract {row_count} rows, and the quota has {available_count} left; they are \
         published once it has refilled, or the steward has raised it with SetRetractionQuota"
    )]
    RetractionQuota { row_count: u64, available_count: u64 },
    #[error(
        "a large load has restarted the owner's first compaction, so the stored loads are \
         published after it"
    )]
    FirstCompaction,
    #[error(
        "answers exclude this owner until it has repeated the loads from before its reset; it had \
         {previous_row_count} rows, and has {row_count}. Load the remaining files in their original \
         order and undo new ones, or run vfq owner accept-backup to publish the current rows"
    )]
    Reload { row_count: u64, previous_row_count: u64 },
}

/// The files of a watched directory that are not loaded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileReport {
    /// The path of the directory.
    pub directory: String,
    /// The name of each file whose load has failed, and the reason.
    pub refused: Vec<(String, String)>,
    /// The names that match no pattern.
    pub ignored: Vec<String>,
}

/// The connection to one coordinator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    /// The coordinator's `host:port`.
    pub address: String,
    /// Whether the coordinator has admitted the owner.
    pub is_connected: bool,
    /// Why the last connection or attempt ended.
    pub error: Option<String>,
}

impl Status {
    /// Returns the number of appended rows that no logged version has.
    pub fn count_unpublished_rows(&self) -> u64 {
        self.stored_row_count
            .saturating_sub(self.committed_row_count + self.committed_retraction_count)
    }
}

impl Publication {
    /// Returns the published root.
    pub fn root(&self) -> &OwnerRoot {
        &self.update.root.body
    }
}
