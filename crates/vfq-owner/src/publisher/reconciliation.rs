//! Compares the row store and the head with the registry's state.

use std::time::Duration;

use vfq_core::keys::Signable;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{OwnerRecord, RootState};
use vfq_store::{
    LoadDigest, LoadHistory, LoggedResets, Position, Reload, RowStore, StoredRows, VoidedRoot,
};
use vfq_verify::VerifiedOwnerState;

use super::Publisher;
use super::head::Head;
use super::rewrites::RewriteSchedule;
use crate::error::OwnerError;
use crate::segments::SegmentCache;
use crate::status::WaitReason;
use crate::workers::Queue;

/// The delay before the owner replaces a root that another process published with its key. It
/// bounds the rate at which two such processes displace each other.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);

impl Publisher {
    /// Returns `reload`, unless the loads up to `position` complete it.
    pub(super) async fn find_incomplete_reload(
        &mut self,
        reload: Option<Reload>,
        position: Position,
    ) -> Result<Option<Reload>, OwnerError> {
        let Some(reload) = reload else { return Ok(None) };
        let job = self.context.run_job(Queue::Disk, move |context| {
            context.access_rows(|store| Ok(store.completes_reload(reload, position)?))
        });
        Ok((!job.await?).then_some(reload))
    }

    /// Returns the stored rows and the loads that a reset awaits, or `None` if the owner can neither
    /// publish nor answer.
    pub(super) async fn reconcile_rows(
        &mut self,
        state: &VerifiedOwnerState,
    ) -> Result<Option<(StoredRows, Option<Reload>)>, OwnerError> {
        let record = state.record();
        if let RootState::Incomplete { .. } = record.root_state {
            self.context.set_wait_reason(Some(WaitReason::LostRoot));
            return Ok(None);
        }
        let root = self.base.root.as_ref();
        let logged = root.map(LoadDigest::from_root);
        let voided = record.discarded_root_reset_count.zip(record.root.as_ref());
        let resets = LoggedResets {
            reset_count: record.reset_count,
            epoch_number: state.catalog().key_set().body.epoch.number,
            logged: logged.map(|logged| logged.position),
            purged_count: root.map_or(0, |root| root.counters.purged_count),
            is_restoring: matches!(record.root_state, RootState::Restoring { .. })
                && !root.is_some_and(|root| LoadHistory::from_root(root).has_target()),
            voided: voided.map(|(reset_count, root)| VoidedRoot {
                reset_count,
                loads: LoadDigest::from_root(&root.body),
                legacy_change_count: LoadHistory::get_legacy_change_count(&root.body),
            }),
        };
        // A head is the logged root or its successor, and has the stored retractions.
        let has_head = self.head.is_some();
        let is_voided = root.is_none();
        let last_root = root.or(record.root.as_ref().map(|root| &root.body)).cloned();
        let reconcile = move |store: &mut RowStore| {
            if !store.reconcile_resets(&resets)? {
                return Ok(None);
            }
            store.reconcile(logged.unwrap_or_default())?;
            if has_head {
                store.confirm_retractions()?;
            }
            let reload = last_root.and_then(|root| store.find_reload(&root, is_voided));
            Ok(store
                .loss()
                .is_none()
                .then(|| ((store.create_snapshot(), reload), store.get_confirmed_position())))
        };
        let job = self.context.run_job(Queue::Disk, move |context| context.access_rows(reconcile));
        let (rows, confirmed_position) = job.await?.unzip();
        if rows.is_none() {
            self.context.set_wait_reason(None);
        }
        self.confirmed_position = confirmed_position.unwrap_or_default();
        Ok(rows)
    }

    /// Returns whether `root` is the logged root, or can still become its successor.
    pub(super) fn can_continue_from(
        &self,
        root: &OwnerRoot,
        reset_count: u32,
        record: &OwnerRecord,
    ) -> bool {
        let digests =
            [root.compute_digest(self.context.identity.trust.network()), root.previous_root];
        digests.contains(&self.base.next_root.previous_root) && reset_count == record.reset_count
    }

    pub(super) fn check_head(&mut self, record: &OwnerRecord) {
        let Some(Head { version, .. }) = &self.head else { return };
        if self.can_continue_from(&version.root, version.reset_count, record) {
            return;
        }
        if version.reset_count == record.reset_count {
            let logged_version = self.base.next_root.version - 1;
            self.context.report_error(format_args!(
                "another process with this owner's key has published version {logged_version}"
            ));
            self.delay_next_version(TAKEOVER_DELAY);
        }
        self.discard_head();
    }

    /// Discards the head if a recovery has removed an announcement that it can depend on.
    pub(super) fn check_announcements(&mut self, record: &OwnerRecord) {
        let ids = Vec::from_iter(record.attributes.iter().map(|announced| announced.attribute));
        if !ids.starts_with(&self.attribute_ids) {
            self.discard_head();
        }
        self.attribute_ids = ids;
    }

    /// Stops serving until there is another head, which can have other rows.
    pub(super) fn discard_head(&mut self) {
        self.rewrites = RewriteSchedule::default();
        *self.context.segment_cache.lock() = SegmentCache::default();
        if let Some(head) = self.head.take().filter(|head| head.get_publication().is_none()) {
            self.context.handler.served.write().remove_from(head.version.root.version);
        }
        self.context.coordinators.set_serving(false);
        self.context.progress.send_if_modified(|progress| progress.publication.take().is_some());
    }
}
