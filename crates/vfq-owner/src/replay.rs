//! Reproduces journaled versions from the snapshots and the rows. It writes nothing.
//!
//! The versions between a snapshot and a requested one are never created: each tree takes all of
//! their appends in one traversal.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use vfq_core::state::Catalog;
use vfq_tree::{BuildTask, ViewMap, ViewTree};

use crate::aggregation::Aggregator;
use crate::error::OwnerError;
use crate::storage::journal::VersionRecord;
use crate::storage::snapshot::{list_snapshots, read_snapshot};

/// The most appends in one pass. A filtered view reads the filter's whole bitmap for each of them.
const MAX_PASS_APPENDS: usize = 256;

/// Restores the versions of the last records of a journal, from the newest backward.
pub struct Replay {
    directory: PathBuf,
    catalog: Catalog,
    records: Vec<VersionRecord>,
    /// The indexes of the records whose versions have yet to be restored.
    pending: Range<usize>,
    /// The base of the last restored version. Versions from one base share their unchanged nodes.
    base: Option<Base>,
    newest_snapshot_version: Option<u64>,
}

/// The trees of a journaled version.
pub struct RestoredViews {
    /// The index into [`Replay::records`].
    pub record_index: usize,
    pub views: ViewMap,
}

/// The trees of a snapshot, and those that later records add.
struct Base {
    /// The index of the snapshot's record, or 0 without a snapshot.
    first_index: usize,
    trees: Vec<BaseTree>,
}

#[derive(Clone)]
struct BaseTree {
    tree: ViewTree,
    /// The number of rows that `tree` covers.
    row_count: u64,
    /// The indexes of the records whose versions hold the view.
    indexes: Range<usize>,
}

impl Replay {
    /// Prepares to restore up to `max_version_count` versions.
    pub fn new(
        directory: PathBuf,
        catalog: Catalog,
        records: Vec<VersionRecord>,
        max_version_count: usize,
    ) -> Self {
        let pending = records.len().saturating_sub(max_version_count)..records.len();
        Self { directory, catalog, records, pending, base: None, newest_snapshot_version: None }
    }

    /// Returns all records, oldest first.
    pub fn records(&self) -> &[VersionRecord] {
        &self.records
    }

    /// Returns the version of the newest snapshot that has been used.
    pub fn newest_snapshot_version(&self) -> Option<u64> {
        self.newest_snapshot_version
    }

    /// Returns whether no version is left to restore.
    pub fn is_complete(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns the newest `max_count` versions that earlier calls have not, oldest first. Each is
    /// checked against its signed root. A failure ends the replay, and is an error only if it
    /// leaves no version to return.
    pub fn restore_versions(
        &mut self,
        aggregator: &Aggregator,
        max_count: usize,
    ) -> Result<Vec<RestoredViews>, OwnerError> {
        let start = self.pending.end.saturating_sub(max_count).max(self.pending.start);
        let mut versions = Vec::new();
        while start < self.pending.end {
            match self.restore_from_one_base(aggregator, start) {
                Ok(older_versions) => _ = versions.splice(..0, older_versions),
                Err(error) if versions.is_empty() => return Err(error),
                Err(_) => self.pending = 0..0,
            }
        }
        Ok(versions)
    }

    /// Restores the pending versions from the index `start` or from their newest snapshot on.
    fn restore_from_one_base(
        &mut self,
        aggregator: &Aggregator,
        start: usize,
    ) -> Result<Vec<RestoredViews>, OwnerError> {
        let base = match self.base.take().filter(|base| base.first_index < self.pending.end) {
            Some(base) => base,
            None => self.load_base(aggregator)?,
        };
        let Base { first_index, trees } = self.base.insert(base);
        let (start, mut trees, mut versions) = (start.max(*first_index), trees.clone(), Vec::new());
        for index in (*first_index..start).step_by(MAX_PASS_APPENDS).skip(1) {
            self.advance_trees(aggregator, &mut trees, index)?;
        }
        for index in start..self.pending.end {
            let (record, views) =
                (&self.records[index], self.advance_trees(aggregator, &mut trees, index)?);
            if views.slot_hashes() != record.root().view_slots() {
                return Err(OwnerError::NotReproducible { version: record.root().version });
            }
            versions.push(RestoredViews { record_index: index, views });
        }
        self.pending.end = start;
        Ok(versions)
    }

    /// Extends the `trees` of the version with the record `index` to its rows, and returns them.
    fn advance_trees(
        &self,
        aggregator: &Aggregator,
        trees: &mut [BaseTree],
        index: usize,
    ) -> Result<ViewMap, OwnerError> {
        let trees = Vec::from_iter(trees.iter_mut().filter(|tree| tree.indexes.contains(&index)));
        let row_count = self.records[index].root().row_count;
        let tasks = trees.iter().map(|BaseTree { tree, row_count: first_row, indexes }| {
            let records = &self.records[indexes.start..index];
            let start = records.partition_point(|record| record.root().row_count <= *first_row);
            let boundaries = records[start..].iter().map(|record| record.root().row_count);
            let task = BuildTask::new(tree.clone(), *first_row..row_count);
            BuildTask { append_boundaries: boundaries.collect(), ..task }
        });
        let views = aggregator.extend_trees(tasks)?;
        for base_tree in trees {
            let tree = views.get(base_tree.tree.view().id).expect("every tree has been extended");
            (base_tree.tree, base_tree.row_count) = (tree.clone(), row_count);
        }
        Ok(views)
    }

    /// Reads the newest usable snapshot. Builds, in one pass over the rows, the views that later
    /// records add and that a pending version holds.
    fn load_base(&mut self, aggregator: &Aggregator) -> Result<Base, OwnerError> {
        let (snapshot_index, snapshot_views) = self.read_newest_snapshot()?.unzip();
        let snapshot_root = snapshot_index.map(|index| self.records[index].root());
        self.newest_snapshot_version =
            self.newest_snapshot_version.or(snapshot_root.map(|root| root.version));

        // For each view, the index of the next record that removes or replaces it.
        let mut end_indexes = BTreeMap::new();
        let (mut views, mut index_ranges) = (Vec::new(), Vec::new());
        for index in (snapshot_index.map_or(0, |index| index + 1)..self.pending.end).rev() {
            let VersionRecord { added_views, removed_views, .. } = &self.records[index];
            for (view, row_count) in added_views {
                let end = end_indexes.insert(view.id, index).unwrap_or(self.pending.end);
                if end > self.pending.start {
                    views.push((view.resolve(&self.catalog, &self.directory)?, *row_count));
                    index_ranges.push((*row_count, index..end));
                }
            }
            end_indexes.extend(removed_views.iter().map(|&id| (id, index)));
        }
        let built_trees = aggregator.build_trees(views)?.into_iter().zip(index_ranges);
        let mut trees = Vec::from_iter(built_trees.map(|(tree, (row_count, indexes))| BaseTree {
            tree,
            row_count,
            indexes,
        }));
        let (first_index, row_count) =
            (snapshot_index.unwrap_or(0), snapshot_root.map_or(0, |root| root.row_count));
        for tree in snapshot_views.iter().flat_map(ViewMap::iter) {
            let end = end_indexes.remove(&tree.view().id).unwrap_or(self.pending.end);
            trees.push(BaseTree { tree: tree.clone(), row_count, indexes: first_index..end });
        }
        Ok(Base { first_index, trees })
    }

    /// Returns the newest valid snapshot up to the last pending version, with its record's index.
    fn read_newest_snapshot(&self) -> Result<Option<(usize, ViewMap)>, OwnerError> {
        let snapshot_versions = list_snapshots(&self.directory)?;
        for (index, record) in self.records[..self.pending.end].iter().enumerate().rev() {
            if snapshot_versions.contains(&record.root().version) {
                match read_snapshot(&self.directory, record.root(), &self.catalog) {
                    Ok(views) => return Ok(Some((index, views))),
                    Err(error) => tracing::warn!(%error, "ignoring a snapshot"),
                }
            }
        }
        Ok(None)
    }
}
