//! The task that keeps the owner's logged root up to date with its loads and its attributes.
//!
//! It is level-triggered: after any event, [`Publisher::advance`] compares the registry's verified
//! state with the row store and the newest version (the head), and takes the next step. A start, a
//! crash, a lost acknowledgment, a restored backup, an upgrade and a reset all take this one path.
//! At most one version is unconfirmed at a time, and loads that arrive meanwhile share the next.

mod head;
mod held_attributes;
mod next_version;
mod reconciliation;
mod restart;
mod retraction_limits;
mod rewrites;

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::AttributeId;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{NextRoot, OwnerStatus};
use vfq_store::{Position, RowStore, StoredRows};
use vfq_verify::VerifiedOwnerState;

use self::head::Head;
use self::next_version::{Base, Content, create_version};
use self::retraction_limits::{lacks_retractions, select_position};
use self::rewrites::{PreparedPart, RewriteSchedule};
use crate::commitment::{Commitment, get_position};
use crate::context::Context;
use crate::error::OwnerError;
use crate::segments::remove_other_segments;
use crate::status::WaitReason;
use crate::storage::commitment_history::{HistoryRecord, append_commitment};
use crate::storage::journal::VersionRecord;
use crate::workers::Queue;

/// The delay after a failed disk operation.
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// The delay before the owner seeks a merge again, after it has found none that makes room.
const MERGE_SEARCH_DELAY: Duration = Duration::from_secs(5);

/// The state of the publishing task.
pub struct Publisher {
    context: Arc<Context>,
    /// What a new root must continue from, by the latest verified state or receipt.
    base: Base,
    head: Option<Head>,
    /// The loads that a checkpoint has included. After a disaster or a reset, the log has fewer.
    confirmed_position: Position,
    /// The announced attributes in the state from which `head` continues.
    attribute_ids: Vec<AttributeId>,
    /// Only the first head can come from the journal. A discarded one must not return.
    has_read_journal: bool,
    /// No version is created before this time.
    earliest_version_time: Instant,
    /// The time at which the limits on retraction need a fresh state.
    sync_time: Option<Instant>,
    rewrites: RewriteSchedule,
}

impl Publisher {
    /// Publishes until the owner stops.
    pub async fn run(context: Arc<Context>) {
        let mut states = context.coordinators.watch_state();
        let state = context.coordinators.wait_for_state(|_| true).await;
        let mut publisher = Self {
            base: Base::from_state(&state),
            context,
            head: None,
            confirmed_position: Position::default(),
            attribute_ids: Vec::new(),
            has_read_journal: false,
            earliest_version_time: Instant::now(),
            sync_time: None,
            rewrites: RewriteSchedule::default(),
        };
        loop {
            let state = states.borrow_and_update().clone().expect("a state is never withdrawn");
            let result = match publisher.advance(&state).await {
                Ok(wake_time) => tokio::select! {
                    result = publisher.wait_for_event(wake_time) => result,
                    _ = states.changed() => Ok(()),
                },
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                publisher.handle_failure(error).await;
            }
        }
    }

    /// Takes the next step, and returns the time at which another is due without any event.
    async fn advance(&mut self, state: &VerifiedOwnerState) -> Result<Option<Instant>, OwnerError> {
        let (record, base) = (state.record(), Base::from_state(state));
        let is_state_current = base.next_root.version >= self.base.next_root.version;
        if is_state_current {
            self.base = base;
        }
        let pending_sync_time = self.sync_time.take().filter(|&time| time > Instant::now());
        self.check_announcements(record);
        self.check_head(record);
        let Some((rows, reload)) = self.reconcile_rows(state).await? else {
            self.discard_head();
            return Ok(None);
        };
        if !self.reconcile_attributes(state).await? {
            return Ok(None);
        }
        if self.head.is_none() {
            if !is_state_current {
                // Only the state tells which attributes the logged root commits to.
                return Ok(None);
            }
            self.restore_head(state).await?;
        }
        // The logged root is already served, so the upgrade excludes the owner from no answer.
        if state.catalog().format_version() < FormatVersion::CURRENT {
            self.context.set_wait_reason(Some(WaitReason::NetworkUpgrade));
            return Ok(None);
        }
        let (pending, rows) = self.list_pending_attributes(record, rows).await?;
        if !pending.is_restoring() {
            self.report_publication();
        }
        if record.get_status() == OwnerStatus::Suspended {
            self.context.set_wait_reason(Some(WaitReason::Suspension));
            return Ok(None);
        }
        if let Some(head) = &self.head
            && head.get_publication().is_none()
            && head.get_receipt_deadline().is_none_or(|deadline| Instant::now() < deadline)
        {
            return Ok(head.get_receipt_deadline());
        }

        if let Some(root) = &self.base.root {
            self.rewrites.start_job(&self.context, state.catalog(), root, &rows);
        }
        let (max_row_count, attribute_count) = pending.find_limits();
        let (position, mut wait_reason) = select_position(&rows, max_row_count, &self.base, state);
        let reload = self.find_incomplete_reload(reload, position).await?;
        let mut content = Content { position, attribute_count, reload };
        if let Some(root) = &self.base.root
            && self.rewrites.delays_rows(root, position.appended_count)
        {
            (content, wait_reason) = (Content::from_root(root), Some(WaitReason::FirstCompaction));
        }
        let reload_reason = content.reload.map(|reload| WaitReason::Reload {
            row_count: content.position.count_live_rows(),
            previous_row_count: reload.end.count_live_rows(),
        });
        self.context.set_wait_reason(wait_reason.or(reload_reason));
        self.sync_time = match wait_reason {
            Some(WaitReason::RetractionRate { delay_ms }) => {
                // `delay_ms` counts from the state's clock, so a later step must not restart it.
                let time = Instant::now() + Duration::from_millis(delay_ms);
                Some(pending_sync_time.map_or(time, |pending_time| pending_time.min(time)))
            }
            _ => lacks_retractions(state, &self.base).then(Instant::now),
        };
        let published = self.head.as_ref().and_then(Head::get_publication);
        if published.is_some_and(|published| Content::from_root(published.root()) == content)
            && !self.rewrites.needs_version()
        {
            self.context.set_publication_error(None);
            return Ok(None);
        }
        if Instant::now() < self.earliest_version_time {
            return Ok(Some(self.earliest_version_time));
        }
        self.head.iter_mut().for_each(Head::extend_receipt_deadline);
        self.publish_version(state, &rows, content).await?;
        Ok(None)
    }

    async fn wait_for_event(&mut self, wake_time: Option<Instant>) -> Result<(), OwnerError> {
        let wake_time = wake_time.into_iter().chain(self.expire_versions()).min();
        let Self { context, head, base, sync_time, rewrites, .. } = self;
        let receipt = async {
            let Some(head) = head else { return pending().await };
            head.wait_for_receipt().await;
            let root = head.version.root.clone();
            let next_root = NextRoot::follow_root(&root, context.identity.trust.network());
            *base = Base { root: Some(root), next_root };
        };
        let sync = async {
            sleep_until_time(*sync_time).await;
            context.coordinators.sync_fresh_state().await;
        };
        tokio::select! {
            result = rewrites.wait_for_job() => result?,
            () = receipt => {}
            () = sync => {}
            () = context.rows_changed.notified() => {}
            () = sleep_until_time(wake_time) => {}
        }
        Ok(())
    }

    /// Acknowledges the loads in the head, whose confirmation the row store has just recorded.
    fn report_publication(&self) {
        let publication = self.head.as_ref().and_then(Head::get_publication);
        let Some(publication) = publication.filter(|known| self.has_confirmed_loads(known.root()))
        else {
            return;
        };
        self.context.progress.send_if_modified(|progress| {
            let is_new = progress.publication.as_ref() != Some(publication);
            if is_new {
                (progress.publication, progress.last_error) = (Some(publication.clone()), None);
                progress.publication_error = None;
            }
            is_new
        });
    }

    async fn publish_version(
        &mut self,
        state: &VerifiedOwnerState,
        rows: &StoredRows,
        mut content: Content,
    ) -> Result<(), OwnerError> {
        let max_segment_count = self.context.options.max_segment_count;
        let excess_count =
            self.base.count_segments(content.position) as isize - max_segment_count as isize;
        if let Some(root) = self.base.root.as_ref().filter(|_| excess_count > 0) {
            self.rewrites.restart_job();
            self.rewrites.start_job(&self.context, state.catalog(), root, rows);
        }
        let part = self.rewrites.take_part(self.base.root.as_ref()).await?;
        if let Some(root) = &self.base.root
            && part.as_ref().is_some_and(|part| part.starts_purging(root))
        {
            content = Content::from_root(root);
        }
        if let Some(root) = &self.base.root
            && excess_count > part.as_ref().map_or(0, PreparedPart::count_saved_segments)
        {
            // The loads wait until parts have made room.
            if part.is_none() && self.head.as_ref().and_then(Head::get_publication).is_some() {
                self.delay_next_version(MERGE_SEARCH_DELAY);
                return Err(OwnerError::RootTooLarge);
            }
            content = Content::from_root(root);
        }
        let previous = self.head.as_ref().map(|head| head.version.clone());
        let clock_ms = state.catalog().clock_ms();
        let (state, base) = (state.clone(), self.base.clone());
        let job = self.context.run_job(Queue::Foreground, move |context| {
            let change = part.as_ref().map(|part| &part.change);
            create_version(context, &state, &base, previous.as_deref(), change, content)
        });
        let (record, version) = job.await?;
        if !self.is_admissible(record.root()) {
            return Err(OwnerError::RootTooLarge);
        }
        let follows_journal = self.head.as_ref().is_some_and(Head::is_journaled);
        let job = self.context.run_job(Queue::Disk, move |context| {
            let mut journal = context.journal.lock();
            if follows_journal { journal.append(&record) } else { journal.restart(&record) }?;
            record_commitment(context, &record, clock_ms)
                .and_then(|()| Ok(journal.trim_if_due()?))
                .unwrap_or_else(|error| context.report_error(error));
            Ok(record.update)
        });
        self.set_head(Head::submit(&self.context, version, job.await?, false));
        Ok(())
    }

    /// Fails if the logged root commits to erased rows, which explains why they do not reproduce it.
    /// An erasure follows a logged compaction, so only a registry that has lost writes has such a root.
    async fn check_erasure(&mut self) -> Result<(), OwnerError> {
        let Some(root) = &self.base.root else { return Ok(()) };
        let purged_count = root.counters.purged_count;
        let check = move |context: &Context| {
            let erased_count = context.access_rows(|store| store.get_erased_count());
            if purged_count < erased_count { Err(OwnerError::ErasedRoot) } else { Ok(()) }
        };
        self.context.run_job(Queue::Disk, check).await
    }

    /// Otherwise an answer must list the owner as excluded, and not count a part of its loads.
    fn has_confirmed_loads(&self, root: &OwnerRoot) -> bool {
        get_position(root).covers(self.confirmed_position)
    }

    fn is_admissible(&self, root: &OwnerRoot) -> bool {
        let max_count = self.context.options.max_segment_count;
        Commitment::from_root(root)
            .is_some_and(|commitment| commitment.count_segments() <= max_count)
    }

    /// Serves `head` at once, because a query can name it before its receipt arrives.
    fn set_head(&mut self, head: Head) {
        if self.has_confirmed_loads(&head.version.root) {
            self.context.handler.served.write().insert(head.version.clone());
            self.context.coordinators.set_serving(true);
        }
        self.head = Some(head);
    }

    /// Drops the versions whose retention has ended, and returns when the next one's does.
    fn expire_versions(&self) -> Option<Instant> {
        let mut served = self.context.handler.served.write();
        let expired_versions =
            served.expire_versions(self.base.next_root.version - 1, Instant::now());
        if !expired_versions.is_empty() {
            // Freeing an index takes milliseconds, and this thread also serves rounds.
            tokio::task::spawn_blocking(move || drop(expired_versions));
        }
        served.get_next_expiry()
    }

    fn delay_next_version(&mut self, delay: Duration) {
        self.earliest_version_time = self.earliest_version_time.max(Instant::now() + delay);
    }

    /// Damage that a read has found makes the row store verify everything again.
    async fn handle_failure(&mut self, mut error: OwnerError) {
        if error == OwnerError::RowCommitmentMismatch {
            error = self.check_erasure().await.err().unwrap_or(error);
        }
        if error == OwnerError::Stopped {
            return pending().await;
        }
        self.context.report_error(&error);
        self.context.set_publication_error(Some(error.to_string()));
        if let OwnerError::InvalidFile(_) = error {
            let job = self
                .context
                .run_job(Queue::Foreground, |context| Ok(context.access_rows(RowStore::rescan)?));
            job.await.unwrap_or_else(|error| self.context.report_error(error));
        }
        sleep(FAILURE_DELAY).await;
    }
}

/// Adds the journaled `record` to the history, and drops the segments that it has replaced.
/// `clock_ms` is the registry's clock.
fn record_commitment(
    context: &Context,
    record: &VersionRecord,
    clock_ms: u64,
) -> Result<(), OwnerError> {
    let (Some(commitment), Some(record)) =
        (Commitment::from_root(record.root()), HistoryRecord::new(record, Some(clock_ms)))
    else {
        return Ok(());
    };
    let removal = remove_other_segments(context, &commitment);
    Ok(append_commitment(&*context.options.disk, &context.config.data_directory, &record)
        .and(removal)?)
}

async fn sleep_until_time(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => pending().await,
    }
}
