//! What an analyst knows of an owner's root without holding it.

use serde::{Deserialize, Serialize};

use crate::ids::OwnerId;
use crate::root::OwnerRoot;

/// The fields of an [`OwnerRoot`] that planning and coverage read.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootSummary {
    /// [`OwnerRoot::version`].
    pub version: u64,
    /// [`OwnerRoot::row_count`].
    pub row_count: u64,
    /// [`OwnerRoot::attribute_count`].
    pub attribute_count: u32,
    /// [`RowCounters::retracted_count`](crate::root::RowCounters::retracted_count).
    pub retracted_count: u64,
    /// [`RowCounters::purged_count`](crate::root::RowCounters::purged_count).
    pub purged_count: u64,
    /// [`RowCounters::page_count`](crate::root::RowCounters::page_count).
    pub page_count: u64,
}

/// Names a logged root, so that a coordinator can find it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootId {
    /// The owner.
    pub owner: OwnerId,
    /// The root's version.
    pub version: u64,
    /// The log index of the root's entry.
    pub log_index: u64,
}

impl RootSummary {
    /// Returns the number of rows ever appended, which is the size of the row log.
    pub fn count_appended_rows(&self) -> u64 {
        self.row_count.saturating_add(self.retracted_count)
    }
}

impl From<&OwnerRoot> for RootSummary {
    fn from(root: &OwnerRoot) -> Self {
        Self {
            version: root.version,
            row_count: root.row_count,
            attribute_count: root.attribute_count,
            retracted_count: root.counters.retracted_count,
            purged_count: root.counters.purged_count,
            page_count: root.counters.page_count,
        }
    }
}
