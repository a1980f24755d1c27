//! The task that keeps the owner's logged root up to date with its rows and with the catalog.
//!
//! It is level-triggered: after any event, [`Publisher::advance`] compares the registry's verified
//! state with the row store and the newest journaled version (the head), and takes the next step.
//! A start, a crash, a lost acknowledgment, a restored backup and a reset all take this one path.
//! At most one version is unconfirmed at a time, and loads that arrive meanwhile share the next.

mod held_attributes;
mod next_version;
mod restart;
mod row_commitment;
mod snapshots;
mod throttle;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::entry::{RootUpdate, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::AttributeId;
use vfq_core::keys::Signable;
use vfq_core::state::{NextRoot, OwnerRecord, OwnerStatus, RootState};
use vfq_tree::ViewMap;
use vfq_verify::VerifiedOwnerState;

use self::held_attributes::PendingAttributes;
use self::next_version::create_version;
use self::restart::Restart;
use self::row_commitment::{MergeSchedule, count_segments, is_admissible, record_commitment};
use self::snapshots::SnapshotSchedule;
use self::throttle::VersionThrottle;
use crate::backfill::{Backfill, find_pending_age, run_backfill, schedule_backfill};
use crate::context::Context;
use crate::coordinators::{UploadTime, sleep_before_retry};
use crate::error::OwnerError;
use crate::status::Publication;
use crate::storage::row_store::RowStore;
use crate::version::Version;
use crate::workers::Queue;

/// The delay after a failed disk operation.
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// The additional delay after every coordinator has reported that a root is rejected.
const REJECTION_DELAY: Duration = Duration::from_secs(2);
/// The delay before the owner replaces a root that another process published with its key. It
/// bounds the rate at which two such processes displace each other.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
/// The delay before the owner seeks a merge again, after it has found none that makes room.
const MERGE_SEARCH_DELAY: Duration = Duration::from_secs(5);
/// The longest time for which a challenge delays new roots, which would invalidate its answer.
const CHALLENGE_DELAY: Duration = Duration::from_secs(2);
/// The time for which a restarted owner waits for the receipt of its logged root, before it
/// publishes a successor. That receipt can need a block of which no node has an intact copy.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(5);

/// The state of the publishing task.
pub struct Publisher {
    context: Arc<Context>,
    /// What a new root must continue from, by the latest verified state or receipt.
    next_root: NextRoot,
    head: Option<Head>,
    /// The rows that a checkpoint has included. After a disaster or a reset, the log has fewer.
    confirmed_row_count: u64,
    /// The announced attributes in the state from which `head` and its backfill continue.
    attribute_ids: Vec<AttributeId>,
    restart: Restart,
    /// No version is created before this time.
    earliest_version_time: Instant,
    /// The time at which a worker started the last backfill.
    last_backfill_time: Option<Instant>,
    last_challenge_index: Option<u64>,
    snapshots: SnapshotSchedule,
    merges: MergeSchedule,
    throttle: VersionThrottle,
}

/// The newest journaled version, and the work in progress that depends on it.
struct Head {
    version: Arc<Version>,
    submission: Fuse<BoxFuture<'static, Publication>>,
    /// The result of `submission`.
    publication: Option<Publication>,
    /// The end of [`RECEIPT_TIMEOUT`], if `version` was logged before its `submission` began.
    receipt_deadline: Option<Instant>,
    backfill_start_time: Option<Instant>,
    /// Yields a backfill with its start time.
    backfill_job: Fuse<BoxFuture<'static, Result<(Instant, Backfill), OwnerError>>>,
    /// The result of `backfill_job`.
    backfill: Option<Backfill>,
}

impl Publisher {
    /// Publishes until the owner stops.
    pub async fn run(context: Arc<Context>) {
        let mut states = context.coordinators.watch_state();
        let state = context.coordinators.wait_for_state(|_| true).await;
        let mut publisher = Self {
            next_root: state.record().get_next_root(state.catalog().network()),
            throttle: VersionThrottle::new(context.config.limits.superseded_version_bytes),
            context,
            head: None,
            confirmed_row_count: 0,
            attribute_ids: Vec::new(),
            restart: Restart::Pending,
            earliest_version_time: Instant::now(),
            last_backfill_time: None,
            last_challenge_index: None,
            snapshots: SnapshotSchedule::default(),
            merges: MergeSchedule::default(),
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
        let record = state.record();
        let next_root = record.get_next_root(state.catalog().network());
        let is_state_current = next_root.version >= self.next_root.version;
        if is_state_current {
            self.next_root = next_root;
        }
        self.check_announcements(record);
        let Some(row_count) = self.reconcile_rows(state).await? else {
            self.discard_head();
            return Ok(None);
        };
        self.reconcile_attributes(state).await?;
        if let Restart::Pending = self.restart {
            self.restart = self.restore_head(state).await?;
        }
        self.check_head(record);
        if self.head.is_none() && !is_state_current {
            // Only the state tells which attributes the logged root commits to.
            return Ok(None);
        }
        let mut pending = self.list_pending_attributes(record, row_count, false).await?;
        let has_new_views = self.head.as_ref().is_none_or(|head| {
            (head.backfill.as_ref())
                .is_some_and(|backfill| backfill.attribute_count > pending.committed_count)
        });
        if has_new_views || pending.is_restoring() {
            pending = self.list_pending_attributes(record, row_count, true).await?;
        }
        if !pending.is_restoring() {
            self.report_publication();
        }
        if record.get_status() == OwnerStatus::Suspended {
            self.context.report_error("the registry has suspended this owner for a fraud proof");
            return Ok(None);
        }
        let challenge_index =
            record.challenges.get_open_v1().map(|challenge| challenge.entry_index);
        if challenge_index > self.last_challenge_index {
            self.last_challenge_index = challenge_index;
            self.delay_next_version(CHALLENGE_DELAY);
        }

        self.merges.start_merge(&self.context, state.catalog(), &self.next_root);
        let backfill_start_time = self.start_backfill_if_due(state, &pending);
        let row_count = pending.compute_row_count(pending.committed_count);
        let receipt_deadline = self.head.as_ref().and_then(|head| head.receipt_deadline);
        let is_receipt_overdue = receipt_deadline.is_some_and(|time| time <= Instant::now());
        let needs_version = self.head.as_ref().is_none_or(|head| {
            let root = head.version.root();
            let lacks_commitment = root.row_commitment.is_none()
                && state.catalog().format_version() > FormatVersion::V1;
            // Only a new root ends this state, even if the logged one has the rows of the lost one.
            let is_excluded = matches!(record.root_state, RootState::Incomplete { .. })
                && record.current_root() == Some(root)
                && root.row_count == record.get_confirmed_row_count();
            // That root is logged, and its receipt can need a block that the disaster has damaged.
            is_excluded
                || is_receipt_overdue
                || head.publication.is_some()
                    && (root.row_count < row_count || head.backfill.is_some() || lacks_commitment)
        });
        if !needs_version {
            let is_idle =
                |head: &Head| head.publication.is_some() && head.backfill_job.is_terminated();
            if backfill_start_time.is_none() && self.head.as_ref().is_some_and(is_idle) {
                self.context.set_publication_error(None);
            }
            return Ok(backfill_start_time.into_iter().chain(receipt_deadline).min());
        }
        if Instant::now() < self.earliest_version_time {
            return Ok(Some(self.earliest_version_time));
        }
        if let Some(head) = self.head.as_mut().filter(|_| is_receipt_overdue) {
            // If the successor cannot be stored, the publisher waits for the receipt again.
            head.receipt_deadline = Some(Instant::now() + RECEIPT_TIMEOUT);
        }
        self.publish_version(state, &pending).await?;
        Ok(None)
    }

    async fn wait_for_event(&mut self, wake_time: Option<Instant>) -> Result<(), OwnerError> {
        let wake_time = wake_time.into_iter().chain(self.expire_versions()).min();
        let Self { context, head, next_root, last_backfill_time, restart, .. } = self;
        let other_event = async {
            tokio::select! {
                () = context.rows_changed.notified() => {}
                () = sleep_until(wake_time.unwrap_or_else(Instant::now)), if wake_time.is_some() => {}
            }
        };
        let Some(head) = head else {
            other_event.await;
            return Ok(());
        };
        tokio::select! {
            () = other_event => {}
            versions = restart.wait_for_predecessors() => {
                context.handler.served.write().prepend(versions);
            }
            result = &mut head.backfill_job => {
                let (start_time, backfill) = result?;
                (*last_backfill_time, head.backfill) = (Some(start_time), Some(backfill));
            }
            publication = &mut head.submission => {
                head.receipt_deadline = None;
                let root = head.publication.insert(publication).root();
                *next_root = NextRoot::follow_root(root, context.identity.trust.network());
            }
        }
        Ok(())
    }

    /// Returns the number of rows to publish, or `None` if committed rows are lost.
    async fn reconcile_rows(
        &mut self,
        state: &VerifiedOwnerState,
    ) -> Result<Option<u64>, OwnerError> {
        let (record, epoch_number) = (state.record(), state.catalog().key_set().body.epoch.number);
        let NextRoot { base_row_count, base_row_log_root, .. } = self.next_root;
        let (logged_row_count, logged_root, has_root) = match record.root_state {
            RootState::Incomplete { row_count, row_log_root, .. }
                if row_count >= base_row_count =>
            {
                (row_count, row_log_root, true)
            }
            _ => (base_row_count, base_row_log_root, record.current_root().is_some()),
        };
        let (reset_count, root_state) = (record.reset_count, record.root_state);
        let reconcile = move |store: &mut RowStore| {
            let published_row_count = has_root.then_some(logged_row_count);
            if !store.reconcile_resets(reset_count, epoch_number, published_row_count)? {
                return Ok(None);
            }
            store.reconcile(logged_row_count, logged_root)?;
            if let RootState::Incomplete { row_count, row_log_root, .. } = root_state {
                store.compare_lost_root(row_count, row_log_root)?;
            }
            Ok(store.loss().is_none().then(|| (store.row_count(), store.count_confirmed_rows())))
        };
        let job = self.context.run_job(Queue::Disk, move |context| context.access_rows(reconcile));
        let (row_count, confirmed_row_count) = job.await?.unzip();
        self.confirmed_row_count = confirmed_row_count.unwrap_or(0);
        Ok(row_count)
    }

    /// Returns whether `update` holds the logged root, or can still become its successor.
    fn can_continue_from(
        &self,
        update: &RootUpdate,
        reset_count: u32,
        record: &OwnerRecord,
    ) -> bool {
        let (identity, root) = (&self.context.identity, &update.root.body);
        let is_logged =
            root.compute_digest(identity.trust.network()) == self.next_root.previous_root;
        let digest = self.next_root.previous_root;
        let is_successor = (root.previous_root == digest
            || Some(root.previous_root) == record.compute_comparison_digest(digest))
            && update.public_key == identity.key.public_key();
        (is_logged || is_successor) && reset_count == record.reset_count
    }

    fn check_head(&mut self, record: &OwnerRecord) {
        let Some(Head { version, .. }) = &self.head else { return };
        if self.can_continue_from(&version.update, version.reset_count, record) {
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

    /// Stops serving. The next version will be built from the rows alone.
    fn discard_head(&mut self) {
        self.restart.cancel_predecessors();
        if let Some(head) = self.head.take().filter(|head| head.publication.is_none()) {
            self.context.handler.served.write().remove_from(head.version.root().version);
        }
        self.context.coordinators.set_serving(false);
        self.context.progress.send_if_modified(|progress| progress.publication.take().is_some());
    }

    /// Acknowledges the loads in the head, whose confirmation the row store has just recorded.
    fn report_publication(&self) {
        let Some(Head { publication: Some(publication), .. }) = &self.head else { return };
        if self.restart.get_incomplete_version() == Some(publication.root().version) {
            return;
        }
        self.context.progress.send_if_modified(|progress| {
            let is_new = progress.publication.as_ref() != Some(publication);
            if is_new {
                (progress.publication, progress.last_error) = (Some(publication.clone()), None);
                progress.publication_error = None;
            }
            is_new
        });
    }

    /// Returns the start time of a backfill that is needed but not yet due. One for the owner's own
    /// announcement is due at once.
    fn start_backfill_if_due(
        &mut self,
        state: &VerifiedOwnerState,
        pending: &PendingAttributes,
    ) -> Option<Instant> {
        let attribute_count = pending.compute_backfill_count()?;
        let head = self.head.as_mut()?;
        if !head.backfill_job.is_terminated() || head.backfill.is_some() {
            return None;
        }
        let (now, scheduled_time) = (Instant::now(), head.backfill_start_time.take());
        if head.version.root().attribute_count as usize == state.record().attributes.len() {
            let start_time = scheduled_time.filter(|&time| now < time).or_else(|| {
                let age = find_pending_age(&self.context, state, &head.version)?;
                let schedule =
                    || schedule_backfill(now, self.last_backfill_time, age, state.owner_count());
                Some(scheduled_time.unwrap_or_else(schedule))
            })?;
            if now < start_time {
                return Some(*head.backfill_start_time.insert(start_time));
            }
        }
        let job = run_backfill(self.context.clone(), head.version.clone(), attribute_count);
        // As a future of the publisher, it could hold a worker's permit that the publisher awaits.
        let job = AbortOnDropHandle::new(self.context.spawn_to_completion(job));
        head.backfill_job =
            job.map(|result| result.unwrap_or(Err(OwnerError::Stopped))).boxed().fuse();
        None
    }

    async fn publish_version(
        &mut self,
        state: &VerifiedOwnerState,
        pending: &PendingAttributes,
    ) -> Result<(), OwnerError> {
        let previous = self.head.as_ref().map(|head| head.version.clone());
        let (context, max_segment_count) = (&self.context, self.context.options.max_segment_count);
        let max_row_count = pending.compute_row_count(pending.compute_max_count());
        let has_room =
            |merge| count_segments(&self.next_root, merge, max_row_count) <= max_segment_count;
        let merge = match has_room(None) {
            true => self.merges.take_merge().await?,
            false => self.merges.wait_for_merge(context, state.catalog(), &self.next_root).await?,
        };
        let adds_rows = has_room(None) || has_room(merge.as_ref());
        let pending = if adds_rows { pending } else { &pending.without_new_rows() };
        let max_count = pending.compute_max_count();
        let is_due = |backfill: &mut Backfill| backfill.attribute_count <= max_count;
        let backfill = self.head.as_mut().map(|head| {
            (head.backfill.take_if(is_due))
                .unwrap_or_else(|| Backfill::empty(&self.context, head.version.root()))
        });
        let has_no_new_view = |(backfill, previous): (&Backfill, &Arc<Version>)| {
            backfill.trees.is_empty() && backfill.view_count == previous.root().view_count()
        };
        if !adds_rows
            && merge.is_none()
            && backfill.as_ref().zip(previous.as_ref()).is_some_and(has_no_new_view)
        {
            self.delay_next_version(MERGE_SEARCH_DELAY);
            return Err(OwnerError::RootTooLarge);
        }
        let attribute_count =
            backfill.as_ref().map_or(max_count, |backfill| backfill.attribute_count);
        let row_count = pending.compute_row_count(attribute_count);
        if previous.is_none() {
            self.snapshots.restart().await;
        }
        let clock_ms = state.catalog().clock_ms();
        let (state, next_root) = (state.clone(), self.next_root.clone());
        let job = self.context.run_job(Queue::Foreground, move |context| {
            let build_all_views = || {
                Backfill::build(context, &state, &ViewMap::default(), row_count, attribute_count)
            };
            let backfill = backfill.map_or_else(build_all_views, Ok)?;
            let (record, version) = create_version(
                context,
                &state,
                next_root,
                previous.as_deref(),
                backfill,
                merge,
                row_count,
            )?;
            let replaced_bytes =
                previous.map_or(0, |previous| version.measure_replaced_bytes(&previous));
            Ok((record, version, replaced_bytes))
        });
        let (record, version, replaced_bytes) = job.await?;
        if !is_admissible(&self.context.options, &record.update) {
            return Err(OwnerError::RootTooLarge);
        }
        self.snapshots.add_record(&record, &version);
        let has_predecessor = self.head.is_some();
        let job = self.context.run_job(Queue::Disk, move |context| {
            let mut journal = context.journal.lock();
            if has_predecessor { journal.append(&record) } else { journal.restart(&record) }?;
            record_commitment(context, &record, clock_ms)
                .unwrap_or_else(|error| context.report_error(error));
            Ok(())
        });
        job.await?;
        let delay = self.throttle.add_version(Instant::now(), replaced_bytes);
        self.delay_next_version(delay);
        self.set_head(version);
        Ok(())
    }

    /// Serves a journaled version and starts to submit it. It is served first, because a query can
    /// name it before its receipt arrives.
    fn set_head(&mut self, version: Arc<Version>) {
        let served = version.clone();
        #[cfg(feature = "simulation")]
        let served = (self.context.alter_views(&version.views))
            .map_or(served, |views| Arc::new(Version { views, ..Version::clone(&version) }));
        // An answer must list the owner as excluded, and not count a part of its confirmed rows.
        if version.root().row_count >= self.confirmed_row_count {
            self.context.handler.served.write().insert(served);
            self.context.coordinators.set_serving(true);
        }
        self.snapshots.write_snapshot_if_due(&self.context, &version);
        let submission = submit_root(self.context.clone(), version.update.clone()).boxed().fuse();
        let is_logged = version.root().version < self.next_root.version;
        let receipt_deadline = is_logged.then(|| Instant::now() + RECEIPT_TIMEOUT);
        self.head = Some(match self.head.take() {
            Some(head) => Head { version, submission, publication: None, receipt_deadline, ..head },
            None => Head {
                version,
                submission,
                publication: None,
                receipt_deadline,
                backfill_start_time: None,
                backfill_job: Fuse::terminated(),
                backfill: None,
            },
        });
    }

    /// Drops the versions whose retention has ended, and returns when the next one's does.
    fn expire_versions(&mut self) -> Option<Instant> {
        let mut served = self.context.handler.served.write();
        let expired_versions = served.expire_versions(self.next_root.version - 1, Instant::now());
        let (oldest_version, next_expiry) =
            (served.iter().next()?.root().version, served.get_next_expiry());
        drop(served);
        if !expired_versions.is_empty() {
            // Freeing their nodes takes milliseconds, and this thread also serves proofs.
            tokio::task::spawn_blocking(move || drop(expired_versions));
        }
        if self.restart.get_incomplete_version().is_none() {
            self.snapshots.compact_journal_if_due(&self.context, oldest_version);
        }
        next_expiry
    }

    fn delay_next_version(&mut self, delay: Duration) {
        self.earliest_version_time = self.earliest_version_time.max(Instant::now() + delay);
    }

    /// Damage that a read has found makes the row store verify everything again.
    async fn handle_failure(&mut self, error: OwnerError) {
        if error == OwnerError::Stopped {
            return std::future::pending().await;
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

/// Submits `update` until it has a receipt. A reported rejection proves nothing, so only the
/// verified state can make the publisher abandon the root.
async fn submit_root(context: Arc<Context>, update: RootUpdate) -> Publication {
    let write = Write::UpdateRoot(Box::new(update.clone()));
    let (evidence, mut upload_time) =
        (Bytes::new(), UploadTime::new(update.row_transition.proof.len()));
    loop {
        let submission =
            context.coordinators.submit_large_write(&write, &evidence, &mut upload_time);
        let error = match submission.await {
            Ok(receipt) => return Publication { update, receipt },
            Err(error) => error,
        };
        let version = update.root.body.version;
        context.report_error(format_args!("cannot publish version {version}: {error}"));
        if error.as_rejection().is_some() {
            context.set_publication_error(Some(error.to_string()));
            sleep(REJECTION_DELAY).await;
        }
        sleep_before_retry().await;
    }
}
