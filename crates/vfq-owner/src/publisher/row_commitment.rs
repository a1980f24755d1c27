//! Extends the row commitment, and merges its segments.
//!
//! A merge is sealed and proved in the background, and then joins the next version. So an append
//! only seals its own rows, and a merge needs no version of its own.

use std::ops::Range;
use std::sync::Arc;

use tokio_util::task::AbortOnDropHandle;
use vfq_core::entry::RowTransition;
use vfq_core::hash::Hash;
use vfq_core::root::RowCommitment;
use vfq_core::state::{Catalog, NextRoot};
use vfq_row_proof::{
    Layout, ProvedMerge, SealedSegment, SegmentSummary, encode_transition, prove_merge,
};

use crate::context::Context;
use crate::error::OwnerError;
use crate::limits::check_space_for_rows;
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
#[derive(Default)]
pub struct MergeSchedule {
    job: Option<AbortOnDropHandle<Result<Option<PreparedMerge>, OwnerError>>>,
    /// The commitment of the latest job.
    examined_commitment: Option<Hash>,
    /// The versions that may still pass `job`. It starts at 0, because a process that publishes
    /// only one version would otherwise never merge.
    remaining_version_count: u32,
}

impl MergeSchedule {
    /// Starts to prepare any merge that is due in the logged commitment, unless one is in progress.
    pub fn start_merge(&mut self, context: &Arc<Context>, catalog: &Catalog, next_root: &NextRoot) {
        if let Some(commitment) = next_root.base_row_commitment.clone()
            && self.job.is_none()
            && self.examined_commitment.replace(commitment.hash) != Some(commitment.hash)
        {
            let catalog = catalog.clone();
            let job = context.run_job(Queue::Background, move |context| {
                prepare_merge(SegmentStore::new(context, catalog.attributes()), &commitment)
            });
            self.job = Some(AbortOnDropHandle::new(context.spawn_to_completion(job)));
        }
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
        RowTransition { base: next_root.get_transition_base(), proof: proof.into() },
    ))
}

/// Adds the journaled `record` to the history, and drops the segments that it has replaced.
pub fn record_commitment(context: &Context, record: &VersionRecord) -> Result<(), OwnerError> {
    let (Some(commitment), Some(record)) =
        (&record.root().row_commitment, HistoryRecord::new(record))
    else {
        return Ok(());
    };
    let removal = remove_other_segments(context, commitment);
    check_space_for_rows(&context.config, 0)?;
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
) -> Result<Option<PreparedMerge>, OwnerError> {
    let layout = store.read_layout(commitment)?;
    let Some(indexes) = layout.find_due_merge() else { return Ok(None) };
    let ranges = layout.list_ranges();
    let rows = ranges[indexes.start].start..ranges[indexes.end - 1].end;
    let (merged, identity) = (store.seal_rows(&rows)?, &store.context.identity);
    let proof = store.read_segments(commitment, indexes.clone(), |old| {
        prove_merge(identity.trust.network(), identity.owner_id, old, indexes.clone(), &merged)
    })?;
    let (first_index, replaced) = (indexes.start, layout.segments[indexes].to_vec());
    Ok(Some(PreparedMerge { first_index, replaced, rows, merged, proof }))
}
