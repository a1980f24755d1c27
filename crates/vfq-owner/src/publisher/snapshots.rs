//! Decides when to write a snapshot: only once replaying the journal would make a restart slow.
//!
//! The cost of a replay is estimated in rows aggregated, counting each row once for each view. It
//! is not measured, because a busy machine would then make all of its owners write at once.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use tokio::task::JoinHandle;

use crate::context::Context;
use crate::error::OwnerError;
use crate::storage::journal::VersionRecord;
use crate::storage::snapshot::write_snapshot;
use crate::version::Version;
use crate::workers::Queue;

/// The fixed cost of one tree in one version. It also bounds the length of the journal.
const TREE_COST: u64 = 1_000;
/// Testing this many rows against a view's filter takes as long as aggregating one.
const FILTERED_ROWS_PER_COST: u64 = 6;
/// The cost of each byte of a new tree.
const BUILT_BYTE_COST: u64 = 20;
/// The cost of replacing the nodes on one appended row's path through a large tree.
const PATH_COST: u64 = 1_500;
/// No snapshot is due below this fraction of the greatest replay cost.
const MIN_COST_DIVISOR: u64 = 16;
/// Small views are cheap to write, so their snapshot is due at this replay cost for each byte.
const DUE_COST_PER_BYTE: u64 = 160;

/// The state of one owner's snapshots.
#[derive(Default)]
pub struct SnapshotSchedule {
    /// The cost of the records after the last snapshot.
    replay_cost: u64,
    /// The `row_count` of the last record.
    row_count: u64,
    has_snapshot: bool,
    /// Yields the version of the snapshot that is being written, or `None` if it fails.
    write_job: Option<JoinHandle<Option<u64>>>,
    /// The version of a snapshot that makes earlier records obsolete once no retained version
    /// precedes it.
    uncompacted_version: Option<u64>,
}

impl SnapshotSchedule {
    /// Continues after a restart that restored `head`, the version of the last of `records`.
    pub fn resume(
        &mut self,
        snapshot_version: Option<u64>,
        records: &[VersionRecord],
        head: &Version,
    ) {
        (self.uncompacted_version, self.has_snapshot) =
            (snapshot_version, snapshot_version.is_some());
        for record in records {
            self.add_record(record, head);
            if Some(record.root().version) == snapshot_version {
                self.replay_cost = 0;
            }
        }
    }

    /// Prepares for a journal without records.
    pub async fn restart(&mut self) {
        if let Some(write_job) = std::mem::take(self).write_job {
            write_job.await.ok();
        }
    }

    /// Adds the cost of `record`, given the views of `version`.
    pub fn add_record(&mut self, record: &VersionRecord, version: &Version) {
        let row_count = record.root().row_count;
        let appended_rows = row_count.saturating_sub(self.row_count);
        let added_views: BTreeSet<_> = record.added_views.iter().map(|(view, _)| view.id).collect();
        for tree in version.views.iter() {
            let scan_cost = tree.row_count().max(row_count / FILTERED_ROWS_PER_COST);
            let build_cost = tree.size_bytes() as u64 * BUILT_BYTE_COST;
            self.replay_cost += match added_views.contains(&tree.view().id) {
                true => scan_cost + build_cost,
                false => TREE_COST + appended_rows + build_cost.min(appended_rows * PATH_COST),
            };
        }
        self.row_count = row_count;
    }

    /// Starts to write the snapshot of the newest journaled `version` if a replay would cost too
    /// much. A shutdown waits for it.
    pub fn write_snapshot_if_due(&mut self, context: &Arc<Context>, version: &Arc<Version>) {
        self.collect_write_job(context);
        let view_bytes = version.views.iter().map(|tree| tree.size_bytes() as u64).sum();
        if self.write_job.is_some()
            || self.replay_cost < self.compute_due_cost(view_bytes, context.options.max_replay_cost)
        {
            return;
        }
        (self.replay_cost, self.has_snapshot) = (0, true);
        let version = version.clone();
        self.write_job = Some(spawn_job(context, Queue::Background, move |context| {
            let (disk, number) = (context.options.disk.clone(), version.root().version);
            write_snapshot(disk, &context.config.data_directory, number, &version.views)?;
            Ok(number)
        }));
    }

    /// Starts to delete the records and snapshots that no version from `oldest_version` on needs.
    pub fn compact_journal_if_due(&mut self, context: &Arc<Context>, oldest_version: u64) {
        self.collect_write_job(context);
        if let Some(version) =
            self.uncompacted_version.take_if(|version| *version <= oldest_version)
        {
            spawn_job(context, Queue::Disk, move |context| {
                Ok(context.journal.lock().compact(version)?)
            });
        }
    }

    /// Returns the replay cost at which a snapshot is due. The first is early, since it is written once.
    fn compute_due_cost(&self, view_bytes: u64, max_cost: u64) -> u64 {
        let cost = if self.has_snapshot { view_bytes * DUE_COST_PER_BYTE } else { 0 };
        cost.clamp(max_cost / MIN_COST_DIVISOR, max_cost)
    }

    fn collect_write_job(&mut self, context: &Context) {
        let finished_job = self.write_job.take_if(|job| job.is_finished());
        match finished_job.and_then(FutureExt::now_or_never) {
            Some(Ok(Some(version))) => {
                self.uncompacted_version = self.uncompacted_version.or(Some(version))
            }
            Some(_) => self.replay_cost += context.options.max_replay_cost,
            None => {}
        }
    }
}

/// Runs a job whose failure only makes the next restart slower.
fn spawn_job<T: Send + 'static>(
    context: &Arc<Context>,
    queue: Queue,
    job: impl FnOnce(&Context) -> Result<T, OwnerError> + Send + 'static,
) -> JoinHandle<Option<T>> {
    let job = context
        .run_job(queue, |context| job(context).inspect_err(|error| context.report_error(error)));
    context.spawn_to_completion(job.map(Result::ok))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_and_small_snapshots_are_due_early() {
        let list_costs = |has_snapshot| {
            let schedule = SnapshotSchedule { has_snapshot, ..SnapshotSchedule::default() };
            [1, 50, 1_000].map(|view_bytes| schedule.compute_due_cost(view_bytes, 16_000))
        };
        assert_eq!(list_costs(false), [1_000; 3]);
        assert_eq!(list_costs(true), [1_000, 8_000, 16_000]);
    }
}
