//! The task that keeps the owner's logged root up to date with its rows and its attributes.
//!
//! It is level-triggered: after any event, [`Publisher::advance`] compares the registry's verified
//! state with the row store and the newest version (the head), and takes the next step. A start, a
//! crash, a lost acknowledgment, a restored backup, an upgrade and a reset all take this one path.
//! At most one version is unconfirmed at a time, and loads that arrive meanwhile share the next.

mod head;
mod held_attributes;
mod next_version;
mod restart;
mod row_commitment;

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::AttributeId;
use vfq_core::keys::Signable;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{NextRoot, OwnerRecord, OwnerStatus, RootState};
use vfq_store::RowStore;
use vfq_verify::VerifiedOwnerState;

use self::head::Head;
use self::next_version::{Content, create_version};
use self::row_commitment::{MergeSchedule, count_segments, is_admissible, record_commitment};
use crate::context::Context;
use crate::error::OwnerError;
use crate::status::WaitReason;
use crate::workers::Queue;

/// The delay after a failed disk operation.
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// The delay before the owner replaces a root that another process published with its key. It
/// bounds the rate at which two such processes displace each other.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
/// The delay before the owner seeks a merge again, after it has found none that makes room.
const MERGE_SEARCH_DELAY: Duration = Duration::from_secs(5);

/// The state of the publishing task.
pub struct Publisher {
    context: Arc<Context>,
    /// What a new root must continue from, by the latest verified state or receipt.
    next_root: NextRoot,
    head: Option<Head>,
    /// The rows that a checkpoint has included. After a disaster or a reset, the log has fewer.
    confirmed_row_count: u64,
    /// The announced attributes in the state from which `head` continues.
    attribute_ids: Vec<AttributeId>,
    /// Only the first head can come from the journal. A discarded one must not return.
    has_read_journal: bool,
    /// No version is created before this time.
    earliest_version_time: Instant,
    merges: MergeSchedule,
}

impl Publisher {
    /// Publishes until the owner stops.
    pub async fn run(context: Arc<Context>) {
        let mut states = context.coordinators.watch_state();
        let state = context.coordinators.wait_for_state(|_| true).await;
        let mut publisher = Self {
            next_root: state.record().get_next_root(state.catalog().network()),
            context,
            head: None,
            confirmed_row_count: 0,
            attribute_ids: Vec::new(),
            has_read_journal: false,
            earliest_version_time: Instant::now(),
            merges: MergeSchedule::default(),
        };
        loop {
            let state = states.borrow_and_update().clone().expect("a state is never withdrawn");
            match publisher.advance(&state).await {
                Ok(wake_time) => tokio::select! {
                    () = publisher.wait_for_event(wake_time) => {}
                    _ = states.changed() => {}
                },
                Err(error) => publisher.handle_failure(error).await,
            }
        }
    }

    /// Takes the next step, and returns the time at which another is due without any event.
    async fn advance(&mut self, state: &VerifiedOwnerState) -> Result<Option<Instant>, OwnerError> {
        let record = state.record();
        let next_root = record.get_next_root(state.catalog().network());
        let is_state_current = next_root.version >= self.next_root.version;
        if is_state_current {
            self.next_root = next_root;
        }
        self.check_announcements(record);
        let blocker = find_blocker(state);
        let row_count = if blocker.is_none() { self.reconcile_rows(state).await? } else { None };
        self.context.set_wait_reason(blocker);
        let Some(row_count) = row_count else {
            self.discard_head();
            return Ok(None);
        };
        self.reconcile_attributes(state).await?;
        self.check_head(record);
        if self.head.is_none() {
            if !is_state_current {
                // Only the state has the logged root.
                return Ok(None);
            }
            self.restore_head(state).await?;
        }
        let pending = self.list_pending_attributes(record, row_count).await?;
        if !pending.is_restoring() {
            self.report_publication();
        }
        if record.get_status() == OwnerStatus::Suspended {
            self.context.report_error("the registry has suspended this owner for a fraud proof");
            return Ok(None);
        }

        self.merges.start_merge(&self.context, state.catalog(), &self.next_root);
        let content = pending.select_content();
        if let Some(head) = &self.head {
            let receipt_deadline = head.get_receipt_deadline();
            let is_published = head.get_publication().is_some();
            let is_outdated = is_published && Content::from_root(&head.version.root) != content;
            if !is_outdated && receipt_deadline.is_none_or(|deadline| Instant::now() < deadline) {
                if is_published {
                    self.context.set_publication_error(None);
                }
                return Ok(receipt_deadline);
            }
        }
        if Instant::now() < self.earliest_version_time {
            return Ok(Some(self.earliest_version_time));
        }
        self.head.iter_mut().for_each(Head::extend_receipt_deadline);
        self.publish_version(state, content).await?;
        Ok(None)
    }

    async fn wait_for_event(&mut self, wake_time: Option<Instant>) {
        let wake_time = wake_time.into_iter().chain(self.expire_versions()).min();
        let Self { context, head, next_root, .. } = self;
        let receipt = async {
            let Some(head) = head else { return pending().await };
            head.wait_for_receipt().await;
            *next_root =
                NextRoot::follow_root(&head.version.root, context.identity.trust.network());
        };
        tokio::select! {
            () = receipt => {}
            () = context.rows_changed.notified() => {}
            () = sleep_until(wake_time.unwrap_or_else(Instant::now)), if wake_time.is_some() => {}
        }
    }

    /// Returns the number of rows to publish, or `None` if committed rows are lost.
    async fn reconcile_rows(
        &mut self,
        state: &VerifiedOwnerState,
    ) -> Result<Option<u64>, OwnerError> {
        let (record, epoch_number) = (state.record(), state.catalog().key_set().body.epoch.number);
        let NextRoot { base_row_count, base_row_log_root, .. } = self.next_root;
        let published_row_count = record.current_root().map(|_| base_row_count);
        let reset_count = record.reset_count;
        let reconcile = move |store: &mut RowStore| {
            if !store.reconcile_resets(reset_count, epoch_number, published_row_count)? {
                return Ok(None);
            }
            store.reconcile(base_row_count, base_row_log_root)?;
            Ok(store.loss().is_none().then(|| (store.row_count(), store.count_confirmed_rows())))
        };
        let job = self.context.run_job(Queue::Disk, move |context| context.access_rows(reconcile));
        let (row_count, confirmed_row_count) = job.await?.unzip();
        self.confirmed_row_count = confirmed_row_count.unwrap_or(0);
        Ok(row_count)
    }

    /// Returns whether `root` is the logged root, or can still become its successor.
    fn can_continue_from(&self, root: &OwnerRoot, reset_count: u32, record: &OwnerRecord) -> bool {
        let digests =
            [root.compute_digest(self.context.identity.trust.network()), root.previous_root];
        digests.contains(&self.next_root.previous_root) && reset_count == record.reset_count
    }

    fn check_head(&mut self, record: &OwnerRecord) {
        let Some(Head { version, .. }) = &self.head else { return };
        if self.can_continue_from(&version.root, version.reset_count, record) {
            return;
        }
        if version.reset_count == record.reset_count {
            let logged_version = self.next_root.version - 1;
            self.context.report_error(format_args!(
                "another process with this owner's key has published version {logged_version}"
            ));
            self.delay_next_version(TAKEOVER_DELAY);
        }
        self.discard_head();
    }

    /// Discards the head if a recovery has removed an announcement that it can depend on.
    fn check_announcements(&mut self, record: &OwnerRecord) {
        let ids = Vec::from_iter(record.attributes.iter().map(|announced| announced.attribute));
        if !ids.starts_with(&self.attribute_ids) {
            self.discard_head();
        }
        self.attribute_ids = ids;
    }

    /// Stops serving until there is another head.
    fn discard_head(&mut self) {
        if let Some(head) = self.head.take().filter(|head| head.get_publication().is_none()) {
            self.context.handler.served.write().remove_from(head.version.root.version);
        }
        self.context.coordinators.set_serving(false);
        self.context.progress.send_if_modified(|progress| progress.publication.take().is_some());
    }

    /// Acknowledges the loads in the head, whose confirmation the row store has just recorded.
    fn report_publication(&self) {
        let Some(publication) = self.head.as_ref().and_then(Head::get_publication) else { return };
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
        mut content: Content,
    ) -> Result<(), OwnerError> {
        let previous = self.head.as_ref().map(|head| head.version.clone());
        let (context, max_segment_count) = (&self.context, self.context.options.max_segment_count);
        let has_room =
            |merge| count_segments(&self.next_root, merge, content.row_count) <= max_segment_count;
        let merge = match has_room(None) {
            true => self.merges.take_merge().await?,
            false => self.merges.wait_for_merge(context, state.catalog(), &self.next_root).await?,
        };
        if let Some(head) = &self.head
            && !has_room(None)
            && !has_room(merge.as_ref())
        {
            if merge.is_none() && head.get_publication().is_some() {
                self.delay_next_version(MERGE_SEARCH_DELAY);
                return Err(OwnerError::RootTooLarge);
            }
            content = Content::from_root(&head.version.root);
        }
        let clock_ms = state.catalog().clock_ms();
        let (state, next_root) = (state.clone(), self.next_root.clone());
        let job = self.context.run_job(Queue::Foreground, move |context| {
            create_version(context, &state, next_root, previous.as_deref(), merge, content)
        });
        let (record, version) = job.await?;
        if !is_admissible(&self.context.options, &record.update) {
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

    /// Serves `head` at once, because a query can name it before its receipt arrives.
    fn set_head(&mut self, head: Head) {
        // An answer must list the owner as excluded, and not count a part of its confirmed rows.
        if head.version.root.count_appended_rows() >= self.confirmed_row_count {
            self.context.handler.served.write().insert(head.version.clone());
            self.context.coordinators.set_serving(true);
        }
        self.head = Some(head);
    }

    /// Drops the versions whose retention has ended, and returns when the next one's does.
    fn expire_versions(&self) -> Option<Instant> {
        let mut served = self.context.handler.served.write();
        let expired_versions = served.expire_versions(self.next_root.version - 1, Instant::now());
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
    async fn handle_failure(&mut self, error: OwnerError) {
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

/// Returns what the steward must do before the owner can publish or answer.
fn find_blocker(state: &VerifiedOwnerState) -> Option<WaitReason> {
    if state.catalog().format_version() < FormatVersion::CURRENT {
        return Some(WaitReason::NetworkUpgrade);
    }
    matches!(state.record().root_state, RootState::Incomplete { .. })
        .then_some(WaitReason::LostRoot)
}
