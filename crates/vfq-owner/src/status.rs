//! What an owner reports about itself.

use serde::{Deserialize, Serialize};
use vfq_core::entry::RootUpdate;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::root::OwnerRoot;
use vfq_core::state::OwnerStatus;
use vfq_core::sync::Receipt;
use vfq_store::RowLoss;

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
    /// The owner's status in the registry, or `None` before the first verified checkpoint.
    pub registry_status: Option<OwnerStatus>,
    /// The latest version known to be in a checkpoint, or 0.
    pub version: u64,
    /// The number of rows in `version`.
    pub committed_row_count: u64,
    /// The number of durable rows before the first missing one: the index of the next load.
    pub stored_row_count: u64,
    /// The first row after `stored_row_count` that has more attributes. A load ended before it.
    pub next_attribute_row: Option<u64>,
    /// Set while the owner lacks committed rows.
    pub row_loss: Option<RowLoss>,
    /// The number of views in the newest version.
    pub view_count: usize,
    /// The memory of those views.
    pub view_bytes: usize,
    /// The views that exceed the disclosure limit.
    pub declined_views: Vec<ViewId>,
    /// The number of versions that the owner can answer at.
    pub retained_version_count: usize,
    /// The coordinators that the owner dials.
    pub coordinators: Vec<CoordinatorStatus>,
    /// The latest failure since the last published root.
    pub last_error: Option<String>,
    /// Set while the next version cannot be stored, or the registry rejects it.
    pub publication_error: Option<String>,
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

impl Publication {
    /// Returns the published root.
    pub fn root(&self) -> &OwnerRoot {
        &self.update.root.body
    }
}
