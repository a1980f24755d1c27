//! Resumes from the journal, in two steps.
//!
//! The owner serves as soon as it has the last two versions, one of which is the logged one. It
//! then restores the earlier ones that a fresh checkpoint may still name, and reports itself ready.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use vfq_index::RowIndex;
use vfq_verify::VerifiedOwnerState;

use super::Publisher;
use super::row_commitment::is_admissible;
use crate::backfill::list_declined_views;
use crate::clock::read_wall_clock_ms;
use crate::context::Context;
use crate::error::OwnerError;
use crate::replay::{Replay, RestoredViews};
use crate::row_index::build_indexes;
use crate::storage::commitment_history::add_missing_commitments;
use crate::storage::journal::{VersionRecord, read_journal};
use crate::storage::snapshot::StoredView;
use crate::version::Version;
use crate::workers::Queue;

/// At most one version is unconfirmed, so the logged one is among this many last records.
const NEWEST_VERSION_COUNT: usize = 2;
/// A restart restores the versions of this period, which is the age limit of a fresh checkpoint.
const RESTORED_PERIOD: Duration = Duration::from_secs(10);

/// How far the publisher has resumed from the journal.
pub enum Restart {
    /// The journal has not been read.
    Pending,
    /// The owner serves `restored_version`, and `job` yields its recent predecessors.
    RestoringPredecessors {
        restored_version: u64,
        job: AbortOnDropHandle<Result<Vec<Arc<Version>>, OwnerError>>,
    },
    Complete,
}

impl Restart {
    /// Returns the version whose predecessors are being restored.
    pub fn get_incomplete_version(&self) -> Option<u64> {
        match self {
            Self::RestoringPredecessors { restored_version, .. } => Some(*restored_version),
            Self::Pending | Self::Complete => None,
        }
    }

    /// Completes the restart, and returns the predecessors. Never returns in any other state.
    pub async fn wait_for_predecessors(&mut self) -> Vec<Arc<Version>> {
        let Self::RestoringPredecessors { job, .. } = self else { return pending().await };
        let versions = job.await.ok().and_then(Result::ok);
        *self = Self::Complete;
        versions.unwrap_or_default()
    }

    /// Abandons the predecessors, if they are being restored.
    pub fn cancel_predecessors(&mut self) {
        if let Self::RestoringPredecessors { .. } = self {
            *self = Self::Complete;
        }
    }
}

impl Publisher {
    /// Makes the newest journaled version the head, if the registry can still accept it and it can
    /// be reproduced.
    pub(super) async fn restore_head(
        &mut self,
        state: &VerifiedOwnerState,
    ) -> Result<Restart, OwnerError> {
        let owner = state.record().clone();
        let read_records = move |context: &Context| {
            let directory = &context.config.data_directory;
            let (records, _) = read_journal(directory)?;
            add_missing_commitments(&*context.options.disk, directory, &records, Some(&owner))
                .unwrap_or_else(|error| context.report_error(error));
            Ok(records)
        };
        let records = self.context.run_job(Queue::Disk, read_records).await?;
        let is_usable = |newest: &VersionRecord| {
            self.can_continue_from(&newest.update, newest.reset_count, state.record())
                && is_admissible(&self.context.options, &newest.update)
                && is_defined_by(newest, state)
        };
        let has_lost_root = self.next_root.base_row_count < self.confirmed_row_count;
        if has_lost_root || !records.last().is_some_and(is_usable) {
            return Ok(Restart::Complete);
        }
        let version_count = NEWEST_VERSION_COUNT + count_predecessors(&records);
        let directory = self.context.config.data_directory.clone();
        let mut replay = Replay::new(directory, state.catalog().clone(), records, version_count);
        let job = self.context.run_job(Queue::Foreground, move |context| {
            let first_index = replay.records().len().saturating_sub(version_count);
            let indexes = build_indexes(context, &replay.records()[first_index..])?;
            let versions = restore_versions(context, &mut replay, &indexes, NEWEST_VERSION_COUNT)?;
            Ok((versions, replay, indexes))
        });
        let (versions, replay, indexes) = match job.await {
            Err(error @ (OwnerError::NotReproducible { .. } | OwnerError::InvalidFile(_))) => {
                tracing::warn!(%error, "cannot restore the last version; rebuilding the views");
                return Ok(Restart::Complete);
            }
            result => result?,
        };
        let head = versions.last().expect("the journal has a record").clone();
        self.snapshots.resume(replay.newest_snapshot_version(), replay.records(), &head);
        let declined_views = list_declined_views(&self.context, state);
        let mut served = self.context.handler.served.write();
        served.declined_views = declined_views;
        versions.into_iter().for_each(|version| served.insert(version));
        drop(served);
        let restored_version = head.root().version;
        self.set_head(head);
        if replay.is_complete() {
            return Ok(Restart::Complete);
        }
        // As a future of the publisher, it could hold a worker's permit that the publisher awaits.
        let job = restore_predecessors(self.context.clone(), replay, indexes);
        let job = self.context.spawn_to_completion(job);
        Ok(Restart::RestoringPredecessors { restored_version, job: AbortOnDropHandle::new(job) })
    }
}

/// Returns whether `state` has the views and the attributes of `record`. A disaster can lose them.
fn is_defined_by(record: &VersionRecord, state: &VerifiedOwnerState) -> bool {
    record.root().view_count() <= state.catalog().view_count()
        && record.root().attribute_count as usize <= state.record().attributes.len()
        && record.added_views.iter().all(|(view, _)| {
            let logged = state.catalog().get_view(view.id);
            logged.is_none_or(|logged| StoredView::new(&logged.view) == *view)
        })
}

async fn restore_predecessors(
    context: Arc<Context>,
    mut replay: Replay,
    indexes: BTreeMap<u64, RowIndex>,
) -> Result<Vec<Arc<Version>>, OwnerError> {
    // The queue is first-in, first-out, so owners that share the workers restore their heads first.
    context.run_job(Queue::Foreground, |_| Ok(())).await?;
    let job = context.run_job(Queue::Background, move |context| {
        let version_count = count_predecessors(replay.records());
        restore_versions(context, &mut replay, &indexes, version_count)
    });
    job.await
}

/// [`Replay::restore_versions`] from the stored rows, which must be those of the newest record.
fn restore_versions(
    context: &Context,
    replay: &mut Replay,
    indexes: &BTreeMap<u64, RowIndex>,
    max_count: usize,
) -> Result<Vec<Arc<Version>>, OwnerError> {
    let root = replay.records().last().expect("the journal has a record").root();
    // A snapshot restores a version without reading its rows, which may have been replaced.
    let row_log = context.access_rows(|store| store.read_row_log(0..root.row_count))?;
    if row_log.root() != root.row_log_root {
        return Err(OwnerError::NotReproducible { version: root.version });
    }
    let rows = context.access_rows(|store| store.select_rows(0..root.row_count));
    let restored = replay.restore_versions(&context.create_aggregator(&rows), max_count)?;
    let versions = restored.into_iter().map(|RestoredViews { record_index, views }| {
        let record = &replay.records()[record_index];
        Version::new(record, views, indexes[&record.root().version].clone())
    });
    Ok(versions.collect())
}

/// Returns how many versions before the last two a fresh checkpoint may still name.
///
/// A version was superseded before the version after its successor was created. A wrong wall clock
/// can only exclude the owner from queries at checkpoints that precede its restart.
fn count_predecessors(records: &[VersionRecord]) -> usize {
    let now_ms = read_wall_clock_ms();
    let ages = records.iter().rev().map(|record| record.created_at_ms.abs_diff(now_ms));
    ages.take_while(|&age_ms| Duration::from_millis(age_ms) < RESTORED_PERIOD).count()
}
