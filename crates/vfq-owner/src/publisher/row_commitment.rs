//! Extends the row commitment, and merges its segments.
//!
//! A merge is sealed and proved in the background, and then joins the next version. So an append
//! only seals its own rows, and a merge needs no version of its own.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio_util::task::AbortOnDropHandle;
use vfq_core::entry::{RootUpdate, RowTransition};
use vfq_core::hash::Hash;
use vfq_core::root::RowCommitment;
use vfq_core::state::{Catalog, NextRoot};
use vfq_row_proof::{
    Layout, MAX_SEGMENT_ROW_COUNT, ProvedMerge, SealedSegment, SegmentSummary, encode_transition,
    prove_merge,
};

use crate::config::OwnerOptions;
use crate::context::Context;
use crate::error::OwnerError;
use crate::segments::{SegmentStore, remove_other_segments};
use crate::storage::commitment_history::{HistoryRecord, append_commitment};
use crate::storage::journal::VersionRecord;
use crate::workers::Queue;

/// The most versions that pass an unfinished merge. It bounds the number of segments.
const MAX_VERSIONS_DURING_MERGE: u32 = 32;

/// A merge that any later layout with the same `replaced` segments can apply.
pub struct PreparedMerge {
    first_index: usize,
    replaced: Vec<SegmentSummary>,
    rows: Range<u64>,
    merged: Arc<SealedSegment>,
    proof: ProvedMerge,
}

/// The merge in progress.
pub struct MergeSchedule {
    job: Option<AbortOnDropHandle<Result<Option<PreparedMerge>, OwnerError>>>,
    /// The commitment of the latest job.
    examined_commitment: Option<Hash>,
    /// The versions that may still pass `job`. It starts at 0, because a process that publishes
    /// only one version would otherwise never merge.
    remaining_version_count: u32,
    /// The most rows of a merge. It falls whenever the proof of one is too large, which depends on
    /// the number of distinct codes.
    max_row_count: Arc<AtomicU64>,
}

impl Default for MergeSchedule {
    fn default() -> Self {
        let max_row_count = Arc::new(MAX_SEGMENT_ROW_COUNT.into());
        Self { job: None, examined_commitment: None, remaining_version_count: 0, max_row_count }
    }
}

impl MergeSchedule {
    /// Starts to prepare any merge that is due in the logged commitment, unless one is in progress.
    pub fn start_merge(&mut self, context: &Arc<Context>, catalog: &Catalog, next_root: &NextRoot) {
        if let Some(commitment) = next_root.base_row_commitment.clone()
            && self.job.is_none()
            && self.examined_commitment.replace(commitment.hash) != Some(commitment.hash)
        {
            let (catalog, max_row_count) = (catalog.clone(), self.max_row_count.clone());
            let job = context.run_job(Queue::Background, move |context| {
                let store = SegmentStore::new(context, catalog.attributes());
                prepare_merge(store, &commitment, &max_row_count)
            });
            self.job = Some(AbortOnDropHandle::new(context.spawn_to_completion(job)));
        }
    }

    /// Returns the merge that is due in the logged commitment itself, however long that takes.
    pub async fn wait_for_merge(
        &mut self,
        context: &Arc<Context>,
        catalog: &Catalog,
        next_root: &NextRoot,
    ) -> Result<Option<PreparedMerge>, OwnerError> {
        let logged = next_root.base_row_commitment.as_ref().map(|commitment| commitment.hash);
        if self.job.is_none() || self.examined_commitment != logged {
            (self.job, self.examined_commitment) = (None, None);
            self.start_merge(context, catalog, next_root);
        }
        self.remaining_version_count = 0;
        self.take_merge().await
    }

    /// Returns the merge for the next version, if one is ready or the version must wait for it.
    pub async fn take_merge(&mut self) -> Result<Option<PreparedMerge>, OwnerError> {
        if self.remaining_version_count > 0
            && self.job.as_ref().is_some_and(|job| !job.is_finished())
        {
            self.remaining_version_count -= 1;
            return Ok(None);
        }
        self.remaining_version_count = MAX_VERSIONS_DURING_MERGE;
        match self.job.take() {
            Some(job) => job.await.unwrap_or(Err(OwnerError::Stopped)),
            None => Ok(None),
        }
    }
}

/// Returns the number of segments of a root with `row_count` rows that follows `next_root`.
/// `merge` must have been prepared for the logged commitment.
pub fn count_segments(
    next_root: &NextRoot,
    merge: Option<&PreparedMerge>,
    row_count: u64,
) -> usize {
    let (old_count, old_row_count) = (next_root.base_row_commitment.as_ref())
        .map_or((0, 0), |base| (base.segment_row_counts.len(), next_root.base_row_count));
    let appended_count = row_count.saturating_sub(old_row_count).div_ceil(MAX_SEGMENT_ROW_COUNT);
    old_count + appended_count as usize - merge.map_or(0, |merge| merge.replaced.len() - 1)
}

/// Returns whether the row commitment of `update` is within the limits of `options`.
pub fn is_admissible(options: &OwnerOptions, update: &RootUpdate) -> bool {
    let mut commitments = update.root.body.row_commitment.iter();
    commitments.all(|commitment| commitment.segment_row_counts.len() <= options.max_segment_count)
        && update.row_transition.proof.len() <= options.max_transition_proof_bytes
}

/// Returns the commitment to `row_count` rows that follows `next_root`, and the transition to it.
pub fn commit_rows(
    store: SegmentStore,
    next_root: &NextRoot,
    merge: Option<PreparedMerge>,
    row_count: u64,
) -> Result<(RowCommitment, RowTransition), OwnerError> {
    let base = next_root.base_row_commitment.as_ref();
    let old = base.map_or_else(|| Ok(Layout::default()), |base| store.read_layout(base))?;
    let merge =
        merge.filter(|merge| old.segments.get(merge.get_indexes()) == Some(&merge.replaced));
    let appended = store.add_segments(&old.plan_append(row_count)[old.segments.len()..])?;
    let proof = encode_transition(&old, merge.as_ref().map(|merge| &merge.proof), &appended);
    let mut layout = old;
    if let Some(merge) = merge {
        store.store_segment(&merge.rows, &merge.merged);
        layout.segments.splice(merge.get_indexes(), [merge.merged.summary.clone()]);
    }
    layout.segments.extend(appended);
    let segment_row_counts =
        layout.segments.iter().map(|segment| segment.row_count as u32).collect();
    Ok((
        RowCommitment { hash: layout.compute_commitment(), segment_row_counts },
        RowTransition {
            base: next_root.get_transition_base(),
            base_counters: next_root.base_counters,
            proof: proof.into(),
        },
    ))
}

/// Adds the journaled `record` to the history, and drops the segments that it has replaced.
/// `clock_ms` is the registry's clock.
pub fn record_commitment(
    context: &Context,
    record: &VersionRecord,
    clock_ms: u64,
) -> Result<(), OwnerError> {
    let (Some(commitment), Some(record)) =
        (&record.root().row_commitment, HistoryRecord::new(record, Some(clock_ms)))
    else {
        return Ok(());
    };
    let removal = remove_other_segments(context, commitment);
    Ok(append_commitment(&*context.options.disk, &context.config.data_directory, &record)
        .and(removal)?)
}

impl PreparedMerge {
    fn get_indexes(&self) -> Range<usize> {
        self.first_index..self.first_index + self.replaced.len()
    }
}

/// Also rebuilds each segment of `commitment` whose file is missing, before a proof needs it.
fn prepare_merge(
    store: SegmentStore,
    commitment: &RowCommitment,
    max_row_count: &AtomicU64,
) -> Result<Option<PreparedMerge>, OwnerError> {
    let (layout, options) = (store.read_layout(commitment)?, &store.context.options);
    let ranges = layout.list_ranges();
    // The remainder is for the segments that are appended until a version takes the merge.
    let max_proof_bytes = options.max_transition_proof_bytes / 16 * 15;
    while let Some(indexes) =
        layout.find_limited_merge(max_row_count.load(Ordering::Relaxed), options.max_segment_count)
    {
        let rows = ranges[indexes.start].start..ranges[indexes.end - 1].end;
        let (merged, identity) = (store.seal_rows(&rows)?, &store.context.identity);
        let proof = store.read_segments(commitment, indexes.clone(), |old| {
            prove_merge(identity.trust.network(), identity.owner_id, old, indexes.clone(), &merged)
        })?;
        if encode_transition(&layout, Some(&proof), &[]).len() <= max_proof_bytes {
            let (first_index, replaced) = (indexes.start, layout.segments[indexes].to_vec());
            return Ok(Some(PreparedMerge { first_index, replaced, rows, merged, proof }));
        }
        max_row_count.fetch_min((rows.end - rows.start) * 3 / 4, Ordering::Relaxed);
    }
    Ok(None)
}
