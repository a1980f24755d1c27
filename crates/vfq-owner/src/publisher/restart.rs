//! Finds the version to continue from: the newest in the journal, or else the logged one.

use std::sync::Arc;

use vfq_core::format_version::FormatVersion;
use vfq_core::root::OwnerRoot;
use vfq_verify::VerifiedOwnerState;

use super::Publisher;
use super::head::Head;
use super::row_commitment::is_admissible;
use crate::context::Context;
use crate::error::OwnerError;
use crate::row_index::build_index;
use crate::storage::commitment_history::add_missing_commitments;
use crate::storage::journal::{VersionRecord, read_journal, select_recent_records};
use crate::version::Version;
use crate::workers::Queue;

impl Publisher {
    /// Sets the head, unless the log has no root with all confirmed rows. `state` must be current.
    pub(super) async fn restore_head(
        &mut self,
        state: &VerifiedOwnerState,
    ) -> Result<(), OwnerError> {
        let has_confirmed_rows = self.next_root.base_row_count >= self.confirmed_row_count;
        if !self.has_read_journal {
            let records = self.read_records(state).await?;
            if has_confirmed_rows {
                self.restore_journaled_head(state, records).await?;
            }
            self.has_read_journal = true;
        }
        if let Some(root) = state.record().current_root()
            && self.head.is_none()
            && has_confirmed_rows
        {
            let versions = self.restore_versions(state, vec![root.clone()]).await?;
            let version = versions.into_iter().next().ok_or(OwnerError::RowCommitmentMismatch)?;
            self.set_head(Head::adopt(version));
        }
        Ok(())
    }

    /// Also completes the commitment history, and deletes obsolete files.
    async fn read_records(
        &mut self,
        state: &VerifiedOwnerState,
    ) -> Result<Vec<VersionRecord>, OwnerError> {
        let owner = state.record().clone();
        let read_records = move |context: &Context| {
            let directory = &context.config.data_directory;
            let (records, _) = read_journal(directory)?;
            add_missing_commitments(&*context.options.disk, directory, &records, Some(&owner))
                .and(context.journal.lock().remove_legacy_snapshots())
                .unwrap_or_else(|error| context.report_error(error));
            Ok(records)
        };
        self.context.run_job(Queue::Disk, read_records).await
    }

    /// Makes the last of `records` the head, if it is logged or the registry can still accept it.
    async fn restore_journaled_head(
        &mut self,
        state: &VerifiedOwnerState,
        records: Vec<VersionRecord>,
    ) -> Result<(), OwnerError> {
        let Some(newest) = records.last() else { return Ok(()) };
        let (root, update) = (newest.root(), &newest.update);
        let is_logged = root.version < self.next_root.version;
        let is_usable = self.can_continue_from(root, newest.reset_count, state.record())
            && (is_logged || update.public_key == self.context.identity.key.public_key())
            && root.format_version() == FormatVersion::CURRENT
            && root.attribute_count as usize <= state.record().attributes.len()
            && is_admissible(&self.context.options, update);
        if !is_usable {
            return Ok(());
        }
        // A damaged or lost record must not cost the owner its logged version.
        let recent_roots = select_recent_records(&records).iter().map(VersionRecord::root);
        let mut roots = Vec::from_iter(recent_roots.chain(state.record().current_root()).cloned());
        roots.sort_by_key(|root| root.version);
        roots.dedup();
        let versions = self.restore_versions(state, roots).await?;
        if let Some(version) = versions.last().cloned() {
            let mut served = self.context.handler.served.write();
            versions.into_iter().for_each(|version| served.insert(version));
            drop(served);
            self.set_head(Head::submit(&self.context, version, update.clone(), is_logged));
        }
        Ok(())
    }

    /// Returns the versions of the ascending `roots`, or none if the last has other rows than the
    /// stored ones.
    async fn restore_versions(
        &mut self,
        state: &VerifiedOwnerState,
        roots: Vec<OwnerRoot>,
    ) -> Result<Vec<Arc<Version>>, OwnerError> {
        let reset_count = state.record().reset_count;
        let restore = move |context: &Context| {
            let mut versions = Vec::<Arc<Version>>::new();
            if !has_stored_rows(context, roots.last().expect("there is a root"))? {
                return Ok(versions);
            }
            for root in roots {
                let index = build_index(context, versions.last().map(Arc::as_ref), root.row_count)?;
                versions.push(Arc::new(Version { root, reset_count, index }));
            }
            Ok(versions)
        };
        self.context.run_job(Queue::Foreground, restore).await
    }
}

/// Returns whether `root` commits to the first stored rows.
fn has_stored_rows(context: &Context, root: &OwnerRoot) -> Result<bool, OwnerError> {
    let row_count = root.count_appended_rows();
    context.access_rows(|store| {
        Ok(row_count <= store.row_count()
            && store.read_row_log(0..row_count)?.root() == root.row_log_root)
    })
}
