//! Finds the version to continue from: the newest in the journal, or else the logged one.

use std::sync::Arc;

use vfq_core::format_version::FormatVersion;
use vfq_core::root::OwnerRoot;
use vfq_core::schema::Attribute;
use vfq_files::FileError;
use vfq_store::{LoadHistory, RowStore};
use vfq_verify::VerifiedOwnerState;

use super::Publisher;
use super::head::Head;
use crate::commitment::{Commitment, get_position};
use crate::context::Context;
use crate::error::OwnerError;
use crate::row_index::build_index;
use crate::segments::{SegmentStore, evict_retractions, remove_other_segments};
use crate::storage::commitment_history::add_missing_commitments;
use crate::storage::journal::{VersionRecord, read_journal, select_recent_records};
use crate::storage::obsolete_files::remove_obsolete_files;
use crate::version::Version;
use crate::workers::Queue;

impl Publisher {
    /// Sets the head, unless the log has no root with all confirmed rows. `state` must be current.
    pub(super) async fn restore_head(
        &mut self,
        state: &VerifiedOwnerState,
    ) -> Result<(), OwnerError> {
        let has_confirmed_rows = self.base.get_position().covers(self.confirmed_position);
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
            let Some(version) = versions.into_iter().next() else {
                self.check_erasure().await?;
                let reject =
                    |context: &Context| Ok(context.access_rows(RowStore::reject_retractions)?);
                self.context.run_job(Queue::Disk, reject).await?;
                return Err(OwnerError::RowCommitmentMismatch);
            };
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
                .and(
                    remove_obsolete_files(&*context.options.disk, directory)
                        .map_err(FileError::with_path(directory)),
                )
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
        let is_logged = root.version < self.base.next_root.version;
        let is_usable = self.can_continue_from(root, newest.reset_count, state.record())
            && (is_logged || update.public_key == self.context.identity.key.public_key())
            && root.format_version() >= FormatVersion::V4
            && root.attribute_count as usize <= state.record().attributes.len()
            && self.is_admissible(root);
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
        let (reset_count, catalog) = (state.record().reset_count, state.catalog().clone());
        let restore = move |context: &Context| {
            let mut versions = Vec::<Arc<Version>>::new();
            let newest = roots.last().expect("there is a root");
            if !has_stored_rows(context, catalog.attributes(), newest)? {
                return Ok(versions);
            }
            let erased_count = context.access_rows(|store| store.get_erased_count());
            // An erased row reads as NULL, so the versions in which it is live are lost.
            let min_count = erased_count.min(newest.counters.retracted_count);
            for root in roots.into_iter().filter(|root| root.counters.retracted_count >= min_count)
            {
                let base = versions.last().map(Arc::as_ref);
                let index = build_index(context, catalog.attributes(), base, get_position(&root))?;
                versions.push(Arc::new(Version { root, reset_count, index }));
            }
            Ok(versions)
        };
        self.context.run_job(Queue::Foreground, restore).await
    }
}

/// Returns whether `root` commits to the first stored rows and retractions.
fn has_stored_rows(
    context: &Context,
    schema: &[Attribute],
    root: &OwnerRoot,
) -> Result<bool, OwnerError> {
    let (position, hasher) = (get_position(root), &context.identity.row_hasher);
    let (has_row_log, confirmed_position) = context.access_rows(|store| {
        let has_row_log = store.get_position().covers(position)
            && store.read_row_log(0..position.appended_count)?.root() == root.row_log_root
            && store.create_snapshot().hash_rowless_loads(hasher, position.rowless_count)
                == LoadHistory::from_root(root).rowless_digest;
        Ok::<_, OwnerError>((has_row_log, store.get_confirmed_position()))
    })?;
    let Some(commitment) =
        Commitment::from_root(root).filter(|_| has_row_log && position.retracted_count > 0)
    else {
        return Ok(has_row_log);
    };
    // The row log does not cover retractions, so only the row commitment can show a wrong one.
    evict_retractions(context, &commitment, confirmed_position.retracted_count)?;
    match SegmentStore::new(context, schema).read_layouts(&commitment) {
        Err(OwnerError::RowCommitmentMismatch) => return Ok(false),
        result => result?,
    };
    // A crash during an erasure can leave files with erased values.
    remove_other_segments(context, &commitment).unwrap_or_else(|error| context.report_error(error));
    Ok(true)
}
