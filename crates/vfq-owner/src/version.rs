//! A version in memory.

use std::sync::Arc;
use std::time::Duration;

use vfq_core::entry::RootUpdate;
use vfq_core::root::OwnerRoot;
use vfq_index::RowIndex;
use vfq_tree::{ViewMap, ViewTree};

use crate::storage::journal::VersionRecord;

/// The time for which an owner answers at a version after a newer one is logged.
pub const RETENTION: Duration = Duration::from_secs(60);

/// A signed root with the trees that it commits to.
#[derive(Clone)]
pub struct Version {
    /// The write that publishes the version.
    pub update: RootUpdate,
    /// The owner's number of resets when the version was created.
    pub reset_count: u32,
    /// The trees. Versions share the nodes that did not change.
    pub views: ViewMap,
    /// Exactly the rows of the root. Versions share the segments that did not change.
    pub index: RowIndex,
}

impl Version {
    /// Combines `record` with its trees and its row index.
    pub fn new(record: &VersionRecord, views: ViewMap, index: RowIndex) -> Arc<Self> {
        Arc::new(Self {
            update: record.update.clone(),
            reset_count: record.reset_count,
            views,
            index,
        })
    }

    /// Returns the root.
    pub fn root(&self) -> &OwnerRoot {
        &self.update.root.body
    }

    /// Estimates the size of the nodes of `previous` that this version has replaced.
    pub fn measure_replaced_bytes(&self, previous: &Self) -> u64 {
        let measure_tree = |tree: &ViewTree| {
            let old = previous.views.get(tree.view().id).filter(|old| old.hash() != tree.hash())?;
            Some(tree.new_size_bytes().min(old.size_bytes()) as u64)
        };
        self.views.iter().filter_map(measure_tree).sum()
    }
}
