//! Versions in memory, and their reproduction from the journal, the snapshots and the rows.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use vfq_core::entry::RootUpdate;
use vfq_core::ids::ViewId;
use vfq_core::root::OwnerRoot;
use vfq_core::state::Catalog;
use vfq_tree::{ViewMap, ViewTree};

use crate::aggregation::{Aggregator, ViewBudget};
use crate::error::OwnerError;
use crate::storage::journal::VersionRecord;
use crate::storage::snapshot::{list_snapshots, read_snapshot};

/// The time for which an owner answers at a version after a newer one is logged.
pub const RETENTION: Duration = Duration::from_secs(60);

/// A restart restores the versions of this period, which covers every fresh checkpoint.
const RESTORED_PERIOD: Duration = Duration::from_secs(15);

/// A signed root with the trees that it commits to.
pub struct Version {
    /// The write that publishes the version.
    pub update: RootUpdate,
    /// The owner's number of resets when the version was created.
    pub reset_count: u32,
    /// The trees. Versions share the nodes that did not change.
    pub views: ViewMap,
}

/// The result of [`restore_versions`].
#[derive(Default)]
pub struct RestoredVersions {
    /// The newest journaled versions, oldest first. One of the last two is the logged one.
    pub versions: Vec<Arc<Version>>,
    /// The input of [`restore_predecessors`], if queries may still name earlier versions.
    pub predecessors: Option<Predecessors>,
    /// The version of the newest valid snapshot.
    pub snapshot_version: Option<u64>,
    /// The records from that snapshot's on, or all of them.
    pub records: Vec<VersionRecord>,
}

/// The records before those that [`restore_versions`] has replayed.
pub struct Predecessors {
    records: Vec<VersionRecord>,
    first_retained: usize,
}

impl Version {
    /// Combines `record` with its trees. This takes milliseconds, so only workers call it.
    pub fn new(record: &VersionRecord, views: ViewMap) -> Arc<Self> {
        // A tree measures itself at the first call, which must not be on a thread that serves proofs.
        views.iter().for_each(|tree| _ = tree.size_bytes());
        Arc::new(Self { update: record.update.clone(), reset_count: record.reset_count, views })
    }

    /// Returns the root.
    pub fn root(&self) -> &OwnerRoot {
        &self.update.root.body
    }

    /// Estimates the size of the nodes of `previous` that this version has replaced. It must have
    /// no successor yet.
    pub fn measure_replaced_bytes(&self, previous: &Self) -> u64 {
        let measure_tree = |tree: &ViewTree| {
            let old = previous.views.get(tree.view().id).filter(|old| old.hash() != tree.hash())?;
            Some(tree.unshared_size_bytes().min(old.size_bytes()) as u64)
        };
        self.views.iter().filter_map(measure_tree).sum()
    }
}

/// Derives the trees of the version after `previous`, as [`VersionRecord`] describes.
pub fn derive_views(
    aggregator: &Aggregator,
    previous: Option<&Version>,
    is_removed: impl Fn(ViewId) -> bool,
    added_trees: impl IntoIterator<Item = (ViewTree, u64)>,
    row_count: u64,
) -> Result<ViewMap, OwnerError> {
    let kept_trees = previous.into_iter().flat_map(|previous| {
        let trees = previous.views.iter().filter(|tree| !is_removed(tree.view().id));
        trees.map(|tree| (tree.clone(), previous.root().row_count))
    });
    Ok(aggregator.extend_trees(kept_trees.chain(added_trees), row_count)?.into_iter().collect())
}

/// Reproduces the newest versions among `records`, checking each against its signed root.
/// Writes nothing. Fails only if the newest version cannot be reproduced.
pub fn restore_versions(
    directory: &Path,
    catalog: &Catalog,
    aggregator: &Aggregator,
    mut records: Vec<VersionRecord>,
) -> Result<RestoredVersions, OwnerError> {
    let replay =
        Replay { directory, catalog, aggregator, first_retained: find_first_retained(&records) };
    let (snapshot_index, mut versions) = replay.restore_segment(&records)?;
    let earlier_records = &records[..snapshot_index.unwrap_or(0)];
    let end = replay.prepend_versions(earlier_records, &mut versions, 2);
    let Replay { first_retained, .. } = replay;
    let snapshot_version = snapshot_index.map(|index| records[index].root().version);
    let earlier_records = records.drain(..snapshot_index.unwrap_or(0)).take(end).collect();
    let predecessors =
        (end > first_retained).then_some(Predecessors { records: earlier_records, first_retained });
    Ok(RestoredVersions { versions, predecessors, snapshot_version, records })
}

/// Reproduces the versions that [`restore_versions`] has left out, oldest first. That needs another
/// snapshot and a longer replay, so an owner starts to serve without them.
pub fn restore_predecessors(
    directory: &Path,
    catalog: &Catalog,
    aggregator: &Aggregator,
    Predecessors { records, first_retained }: Predecessors,
) -> Vec<Arc<Version>> {
    let (replay, mut versions) =
        (Replay { directory, catalog, aggregator, first_retained }, Vec::new());
    replay.prepend_versions(&records, &mut versions, usize::MAX);
    versions
}

/// A version was superseded before the version after its successor was created, because only one
/// is unconfirmed at a time. Times are relative to the last record, not to the present clock.
fn find_first_retained(records: &[VersionRecord]) -> usize {
    let last_time_ms = records.last().map_or(0, |record| record.created_at_ms);
    let is_recent = |record: &&VersionRecord| {
        Duration::from_millis(record.created_at_ms.abs_diff(last_time_ms)) < RESTORED_PERIOD
    };
    records.len().saturating_sub(records.iter().rev().take_while(is_recent).count() + 2)
}

struct Replay<'a> {
    directory: &'a Path,
    catalog: &'a Catalog,
    aggregator: &'a Aggregator<'a>,
    /// The index of the oldest record whose version is returned.
    first_retained: usize,
}

impl Replay<'_> {
    /// Prepends retained versions from the end of `records` until `versions` has `min_count`, and
    /// returns the number of records that remain. None remain after a failure.
    fn prepend_versions(
        &self,
        records: &[VersionRecord],
        versions: &mut Vec<Arc<Version>>,
        min_count: usize,
    ) -> usize {
        let mut end = records.len();
        while end > self.first_retained && versions.len() < min_count {
            let Ok((start, older_versions)) = self.restore_segment(&records[..end]) else {
                return 0;
            };
            versions.splice(..0, older_versions);
            end = start.unwrap_or(0);
        }
        end
    }

    /// Restores the retained versions from the newest valid snapshot among `records` on, and
    /// returns them with the index of that snapshot's record.
    fn restore_segment(
        &self,
        records: &[VersionRecord],
    ) -> Result<(Option<usize>, Vec<Arc<Version>>), OwnerError> {
        let (snapshot_index, mut previous) = self.find_snapshot(records)?.unzip();
        let start = snapshot_index.map_or(0, |index| index + 1);
        let mut versions = Vec::from_iter(previous.clone().filter(|_| start > self.first_retained));
        let mut added_trees = self.build_added_trees(records, start)?;
        for (index, record) in records.iter().enumerate().skip(start) {
            let root = record.root();
            let views = derive_views(
                self.aggregator,
                previous.as_deref(),
                |id| record.removed_views.contains(&id),
                added_trees.remove(&index).unwrap_or_default(),
                root.row_count,
            )?;
            let version = previous.insert(Version::new(record, views));
            if index >= self.first_retained {
                if version.views.slot_hashes() != root.view_slots {
                    return Err(OwnerError::NotReproducible { version: root.version });
                }
                versions.push(version.clone());
            }
        }
        Ok((snapshot_index, versions))
    }

    fn find_snapshot(
        &self,
        records: &[VersionRecord],
    ) -> Result<Option<(usize, Arc<Version>)>, OwnerError> {
        let snapshot_versions = list_snapshots(self.directory)?;
        for (index, record) in records.iter().enumerate().rev() {
            if snapshot_versions.contains(&record.root().version) {
                match read_snapshot(self.directory, record.root(), self.catalog) {
                    Ok(views) => return Ok(Some((index, Version::new(record, views)))),
                    Err(error) => tracing::warn!(%error, "ignoring a snapshot"),
                }
            }
        }
        Ok(None)
    }

    /// Builds, in one pass over the rows, the trees that `records[start..]` add, by record index.
    /// Views that are removed again before the first retained version are skipped.
    fn build_added_trees(
        &self,
        records: &[VersionRecord],
        start: usize,
    ) -> Result<BTreeMap<usize, Vec<(ViewTree, u64)>>, OwnerError> {
        let mut removal_indexes = BTreeMap::new();
        for (index, record) in records.iter().enumerate().take(self.first_retained + 1) {
            removal_indexes.extend(record.removed_views.iter().map(|&id| (id, index)));
        }
        let (mut views, mut destinations) = (Vec::new(), Vec::new());
        for (index, record) in records.iter().enumerate().skip(start) {
            for (view, row_count) in &record.added_views {
                if removal_indexes.get(&view.id).is_none_or(|&removal_index| removal_index <= index)
                {
                    views.push((view.resolve(self.catalog, self.directory)?, *row_count));
                    destinations.push((index, *row_count));
                }
            }
        }
        let mut trees_by_index = BTreeMap::<_, Vec<_>>::new();
        for (tree, (index, row_count)) in
            self.aggregator.build_trees(views, ViewBudget::default())?.into_iter().zip(destinations)
        {
            trees_by_index.entry(index).or_default().push((tree, row_count));
        }
        Ok(trees_by_index)
    }
}
