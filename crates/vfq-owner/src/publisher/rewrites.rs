//! Prepares merges and compactions in the background. Both are rewrites of segments, in parts.
//!
//! Each part joins a later version, so a load encodes only its own rows. A merge of one part waits
//! for the next load. Every other part gets a version of its own.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use vfq_core::hash::Hash;
use vfq_core::root::{OwnerRoot, RowCounters};
use vfq_core::state::Catalog;
use vfq_row_proof::{
    Change, Layout, ListKind, Lists, MIN_SORTED_ROW_COUNT, Rewrite, RewritePlan, SegmentLocation,
    SegmentSource, SegmentSummary, is_compaction_pending, prove_rewrite_part,
};
use vfq_store::StoredRows;

use crate::commitment::{Commitment, PurgedRows, list_retracted_rows};
use crate::context::Context;
use crate::error::OwnerError;
use crate::segments::{SegmentStore, select_rows};
use crate::workers::Queue;

/// The age of a pending retraction at which the owner compacts.
const MAX_PENDING_AGE: Duration = Duration::from_hours(30 * 24);
/// The time after which a compaction that has failed is attempted again.
const COMPACTION_RETRY_INTERVAL: Duration = Duration::from_mins(10);
/// The most versions that pass an unfinished part. It bounds the number of segments.
const MAX_VERSIONS_DURING_PART: u32 = 32;

/// A rewrite whose new segments are encoded. It applies while the old ones are unchanged.
struct EncodedRewrite {
    rewrite: Rewrite,
    /// The `purged_count` after the last part.
    purged_count: u64,
    created_locations: Vec<SegmentLocation>,
}

/// A part of a rewrite that the next version can hold.
pub struct PreparedPart {
    pub change: Change,
    encoded: Arc<EncodedRewrite>,
    is_last: bool,
}

/// What the plan of a job depends on: the commitment, its counters, and the number of the
/// [`COMPACTION_RETRY_INTERVAL`] if a retraction is older than [`MAX_PENDING_AGE`].
type JobKey = (Hash, RowCounters, Option<u64>);

/// The rewrite in progress.
#[derive(Default)]
pub struct RewriteSchedule {
    job: Option<AbortOnDropHandle<Result<Option<PreparedPart>, OwnerError>>>,
    /// The result of `job`.
    part: Option<PreparedPart>,
    /// The rewrite of which a version has taken a part, but not the last.
    unfinished: Option<Arc<EncodedRewrite>>,
    last_job_key: Option<JobKey>,
    /// The versions that may still pass `job`. It starts at 0, because a process that publishes
    /// only one version would otherwise never merge.
    remaining_version_count: u32,
    /// Whether the first compaction is repeated, because a load has appended a sorted segment.
    is_repeating_first_compaction: bool,
}

impl RewriteSchedule {
    /// Starts to prepare any part that can follow the logged `root`, unless one is in progress.
    pub fn start_job(
        &mut self,
        context: &Arc<Context>,
        catalog: &Catalog,
        root: &OwnerRoot,
        rows: &StoredRows,
    ) {
        let Some(commitment) = Commitment::from_root(root) else { return };
        let is_overdue =
            is_compaction_pending(root) || has_old_retraction(&root.counters, rows, catalog);
        let has_new_retractions = self
            .last_job_key
            .is_some_and(|key| key.1.retracted_count != root.counters.retracted_count);
        if (is_overdue || has_new_retractions) && !self.needs_version() {
            // A merge that waits for a load must not delay a compaction.
            self.part = None;
        }
        if self.job.is_some() || self.part.is_some() {
            return;
        }
        let attempt =
            is_overdue.then(|| catalog.clock_ms() / COMPACTION_RETRY_INTERVAL.as_millis() as u64);
        let (counters, key) = (root.counters, (commitment.get_hash(), root.counters, attempt));
        if self.last_job_key.replace(key) == Some(key) {
            return;
        }
        let (catalog, unfinished) = (catalog.clone(), self.unfinished.take());
        let job = context.run_job(Queue::Background, move |context| {
            let store = SegmentStore::new(context, catalog.attributes());
            prepare_part(store, &commitment, &counters, unfinished, is_overdue)
        });
        // As a future of the publisher, it could hold a worker's permit that the publisher awaits.
        self.job = Some(AbortOnDropHandle::new(context.spawn_to_completion(job)));
    }

    /// Returns once the job has ended. Never returns without one.
    pub async fn wait_for_job(&mut self) -> Result<(), OwnerError> {
        let Some(job) = &mut self.job else { return pending().await };
        let result = job.await.unwrap_or(Err(OwnerError::Stopped));
        self.job = None;
        self.part = result?;
        Ok(())
    }

    /// Returns whether a part is ready that should not wait for a load.
    pub fn needs_version(&self) -> bool {
        self.part.as_ref().is_some_and(|PreparedPart { encoded, .. }| {
            !encoded.rewrite.purged.is_empty() || encoded.rewrite.count_parts() > 1
        })
    }

    /// Discards a job or a part for an earlier root, which need not be the one that makes room.
    pub fn restart_job(&mut self) {
        if !self.needs_version() {
            (self.job, self.part, self.last_job_key) = (None, None, None);
        }
        self.remaining_version_count = 0;
    }

    /// Returns whether the rows up to `appended_count` must wait for the first compaction of `root`.
    /// They would invalidate its plan once more, so frequent large loads could prevent every erasure.
    pub fn delays_rows(&mut self, root: &OwnerRoot, appended_count: u64) -> bool {
        self.is_repeating_first_compaction &=
            root.counters.purged_count == 0 && (self.job.is_some() || self.needs_version());
        self.is_repeating_first_compaction
            && appended_count >= root.count_appended_rows() + MIN_SORTED_ROW_COUNT
    }

    /// Returns the part for the version after `root`, if one is ready or the version must wait for it.
    pub async fn take_part(
        &mut self,
        root: Option<&OwnerRoot>,
    ) -> Result<Option<PreparedPart>, OwnerError> {
        if self.job.is_some() && self.remaining_version_count > 0 {
            self.remaining_version_count -= 1;
            return Ok(None);
        }
        self.remaining_version_count = MAX_VERSIONS_DURING_PART;
        if self.job.is_some() {
            self.wait_for_job().await?;
        }
        let Some(part) = self.part.take() else { return Ok(None) };
        (self.unfinished, self.last_job_key) =
            ((!part.is_last).then(|| part.encoded.clone()), None);
        if root.is_some_and(|root| part.omits_segment(root)) {
            self.is_repeating_first_compaction = true;
            return Ok(None);
        }
        Ok(Some(part))
    }
}

impl PreparedPart {
    /// Returns whether the part ends the first compaction of `root`. From then on every sorted
    /// segment must have decoy rows, so its version can append none.
    pub fn starts_purging(&self, root: &OwnerRoot) -> bool {
        self.is_last && root.counters.purged_count == 0 && self.encoded.purged_count > 0
    }

    /// Returns whether the part would leave a sorted segment of `root` without decoy rows, because a
    /// load has appended that since the plan.
    fn omits_segment(&self, root: &OwnerRoot) -> bool {
        let is_sorted = |&row_count: &u64| row_count >= MIN_SORTED_ROW_COUNT;
        let logged = root.row_commitment.iter().flat_map(|rows| rows.segment_row_counts.iter());
        let replaced = self.encoded.rewrite.replaced.iter().map(|segment| segment.row_count);
        self.starts_purging(root)
            && logged.copied().map(u64::from).filter(is_sorted).count()
                > replaced.filter(is_sorted).count()
    }

    /// Returns the number of segments that the part removes, less those that it adds.
    pub fn count_saved_segments(&self) -> isize {
        let Rewrite { replaced, purged, created, .. } = &self.encoded.rewrite;
        if self.is_last {
            (replaced.len() + purged.len()) as isize - created.len() as isize
        } else {
            0
        }
    }
}

/// A retraction without a time counts as old.
fn has_old_retraction(counters: &RowCounters, rows: &StoredRows, catalog: &Catalog) -> bool {
    counters.count_pending_retractions() > 0
        && rows.get_retraction_time_ms(counters.purged_count).is_none_or(|time_ms| {
            Duration::from_millis(catalog.clock_ms().saturating_sub(time_ms)) >= MAX_PENDING_AGE
        })
}

/// Also rebuilds each segment of `commitment` whose file is missing, before a proof needs it.
fn prepare_part(
    store: SegmentStore,
    commitment: &Commitment,
    counters: &RowCounters,
    unfinished: Option<Arc<EncodedRewrite>>,
    is_overdue: bool,
) -> Result<Option<PreparedPart>, OwnerError> {
    let (context, layouts) = (store.context, store.read_layouts(commitment)?);
    let resumed =
        unfinished.and_then(|encoded| Some((find_replaced(&layouts, &encoded.rewrite)?, encoded)));
    let (first_index, encoded) = match resumed {
        Some(resumed) => resumed,
        None => {
            context.segment_cache.lock().reserved.clear();
            let rows = select_rows(context, commitment.purged_count);
            let Some(plan) = plan_rewrite(context, &rows, commitment, &layouts, is_overdue) else {
                return Ok(None);
            };
            (plan.replaced.start, Arc::new(encode_rewrite(store, commitment, &layouts, &plan)?))
        }
    };
    let EncodedRewrite { rewrite, purged_count, created_locations } = &*encoded;
    let rows = select_rows(context, *purged_count);
    let created = created_locations.iter().zip(&rewrite.created);
    let created =
        created.map(|(location, summary)| store.open_added_segment(&rows, location, summary));
    let created = created.collect::<Result<Vec<_>, _>>()?;

    let (replaced, purged) =
        (first_index..first_index + rewrite.replaced.len(), 0..rewrite.purged.len());
    let is_read = |list, index| {
        list == rewrite.list && replaced.contains(&index)
            || list == ListKind::Retractions && purged.contains(&index)
    };
    let (identity, network) = (&context.identity, context.identity.trust.network());
    let part_index = rewrite.find_next_part(network, identity.owner_id, counters);
    let part = store.read_segments(commitment, is_read, |lists| {
        let old = lists[rewrite.list].sources[replaced.clone()]
            .iter()
            .chain(&lists.retractions.sources[purged.clone()]);
        let sources = Vec::from_iter(
            old.copied().chain(created.iter().map(|segment| segment as &dyn SegmentSource)),
        );
        prove_rewrite_part(
            &identity.blinding_key,
            network,
            identity.owner_id,
            rewrite,
            &sources,
            part_index,
        )
    })?;
    let is_last = part_index + 1 == rewrite.count_parts();
    Ok(Some(PreparedPart { change: Change::Rewrite(part), encoded, is_last }))
}

/// Compacts if that is overdue, if the retractions are many, or if no merge relieves crowded lists.
fn plan_rewrite(
    context: &Context,
    rows: &PurgedRows,
    commitment: &Commitment,
    layouts: &Lists<Layout>,
    is_overdue: bool,
) -> Option<RewritePlan> {
    let max_segment_count = context.options.max_segment_count;
    let (merge, retraction_segment_count) =
        (layouts.plan_merge(max_segment_count), layouts.retractions.segments.len());
    let lacks_room = merge.is_none() && commitment.count_segments() > max_segment_count / 2;
    if retraction_segment_count == 0
        || !(is_overdue || lacks_room || layouts.is_compaction_due_by_size())
    {
        return merge;
    }
    let pending_rows = list_retracted_rows(
        &rows.rows,
        commitment.purged_count..commitment.get_position().retracted_count,
    );
    let count_rows_before = |end| pending_rows.partition_point(|&row| row < end) as u64;
    let purged_row_counts =
        Vec::from_iter((rows.locate_commitment(commitment).rows.iter()).map(|location| {
            count_rows_before(location.indexes.end) - count_rows_before(location.indexes.start)
        }));
    Some(match commitment.purged_count {
        0 => layouts.plan_first_compaction(retraction_segment_count, &purged_row_counts),
        _ => layouts.plan_compaction(retraction_segment_count, &purged_row_counts),
    })
}

fn encode_rewrite(
    store: SegmentStore,
    commitment: &Commitment,
    layouts: &Lists<Layout>,
    plan: &RewritePlan,
) -> Result<EncodedRewrite, OwnerError> {
    let count_rows =
        |segments: &[SegmentSummary]| segments.iter().map(|segment| segment.row_count).sum::<u64>();
    let purged_count = commitment.purged_count
        + count_rows(&layouts.retractions.segments[..plan.purged_segment_count]);
    let rows = select_rows(store.context, purged_count);
    let first_position = count_rows(&layouts[plan.list].segments[..plan.replaced.start]);
    let created_locations =
        rows.locate_segments(plan.list, first_position, plan.row_counts.iter().copied());
    store.context.segment_cache.lock().reserved.clone_from(&created_locations);
    let rewrite = Rewrite::new(layouts, plan, store.add_segments(&rows, &created_locations)?);
    Ok(EncodedRewrite { rewrite, purged_count, created_locations })
}

/// Returns the index of the first segment that `rewrite` replaces, if it still applies.
fn find_replaced(layouts: &Lists<Layout>, rewrite: &Rewrite) -> Option<usize> {
    let segments = &layouts[rewrite.list].segments;
    (0..segments.len())
        .find(|&index| segments[index..].starts_with(&rewrite.replaced))
        .filter(|_| layouts.retractions.segments.starts_with(&rewrite.purged))
}
