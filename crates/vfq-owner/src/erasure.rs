//! Decides when the values of retracted rows leave the disk. Every time is the registry's clock.
//!
//! A retraction is erased once it can no longer be undone, and no provable version holds its row.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use vfq_core::root::OwnerRoot;
use vfq_core::state::OwnerState;
use vfq_files::FileFormat;
use vfq_store::{CommittedRows, Position, StoredRows};

use crate::commitment::Commitment;
use crate::context::Context;
use crate::error::OwnerError;
use crate::load::erase_retractions;
use crate::pins::PinnedRoot;
use crate::segments::remove_other_segments;
use crate::workers::Queue;

pub const FILE_NAME: &str = "compactions";
pub const FORMAT: FileFormat = FileFormat { magic: b"vfq-compactions\n", version: 1 };

const DAY_MS: u64 = 86_400_000;
/// The age of a compaction from which the versions before it need not be provable. Analysts can
/// ask for their row proofs for one day.
const MIN_COMPACTION_AGE_MS: u64 = 2 * DAY_MS;
/// An erasure waits until a retraction is this much older than `undo_days`. It then takes all that
/// are older than `undo_days`, so `rows` is rewritten about once a day at most.
const BATCH_DELAY_MS: u64 = DAY_MS;
/// Exceeds a short period and its deadline.
const MIN_CERTIFICATION_DELAY_MS: u64 = 120_000;
/// The delay after a failure doubles within this range, since an attempt can copy all of `rows`.
const FAILURE_DELAYS: Range<Duration> = Duration::from_millis(500)..Duration::from_hours(1);

/// The time at which the owner first saw a `purged_count` in the log. A lost record only delays
/// the erasure by [`MIN_COMPACTION_AGE_MS`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Compaction {
    pub reset_count: u32,
    pub purged_count: u64,
    pub clock_ms: u64,
}

/// The rows of the first `count` retractions that none of `pins` holds.
#[derive(Clone, PartialEq)]
struct Erasure {
    count: u64,
    pins: Vec<CommittedRows>,
}

#[derive(Default)]
struct ErasureSchedule {
    /// An erasure, and the time at which it was first found due.
    first_due: Option<(Erasure, u64)>,
    /// The last erasure that had no row left. Finding that out reads the leaves of all erased rows.
    last_empty: Option<Erasure>,
}

/// Erases retractions as they become due. The state changes at least once a minute. Never returns.
pub async fn erase_when_due(context: Arc<Context>) {
    let (mut states, mut progress) =
        (context.coordinators.watch_state(), context.progress.subscribe());
    let (mut failure_delay, mut schedule) = (FAILURE_DELAYS.start, ErasureSchedule::default());
    loop {
        let state = states.borrow_and_update().clone();
        // Only a published root shows that the stored retractions are the logged ones.
        let is_ready = progress.borrow_and_update().publication.is_some();
        // An overdue period may hold rows that would be erased.
        if let Some(state) = state.filter(|it| is_ready && !it.record().is_certificate_overdue)
            && let Err(error) = erase_due_retractions(&context, &state, &mut schedule).await
        {
            context.report_error(format_args!("cannot erase retracted rows: {error}"));
            sleep(failure_delay).await;
            failure_delay = FAILURE_DELAYS.end.min(2 * failure_delay);
            continue;
        }
        failure_delay = FAILURE_DELAYS.start;
        tokio::select! {
            _ = states.changed() => {}
            _ = progress.changed(), if !is_ready => {}
        }
    }
}

async fn erase_due_retractions(
    context: &Arc<Context>,
    state: &OwnerState,
    ErasureSchedule { first_due, last_empty }: &mut ErasureSchedule,
) -> Result<(), OwnerError> {
    let root = state.record().current_root().filter(|root| root.counters.purged_count > 0);
    let Some(root) = root.cloned() else { return Ok(()) };
    let Some(pins) = context.pinned_roots.fetch_roots(context, state).await else { return Ok(()) };
    // A pin that `state` lacks is later, so its root has at least the purged rows of `root`.
    let (catalog, state, known_empty) = (state.catalog(), state.clone(), last_empty.clone());
    let job = context.run_job(Queue::Disk, move |context| {
        let rows = context.access_rows(|store| store.create_snapshot());
        let get_rows = |pin: &Arc<PinnedRoot>| {
            let (appended_count, purged_count) =
                (pin.root.count_appended_rows(), pin.root.counters.purged_count);
            CommittedRows { appended_count, purged_count }
        };
        for pin in pins.values() {
            let row_count =
                rows.count_pinned_retractions(get_rows(pin), root.counters.purged_count);
            pin.retained_row_count.store(row_count, Ordering::Relaxed);
        }
        let count = count_due_retractions(context, &rows, &state, &root)?;
        let erasure = Erasure { count, pins: pins.values().map(get_rows).collect() };
        let is_due = count <= root.counters.purged_count
            && (rows.has_reloaded_erased_rows()
                || known_empty.as_ref() != Some(&erasure)
                    && rows.has_erasable_rows(count, &erasure.pins)?);
        let is_empty = !is_due && count <= root.counters.purged_count;
        Ok((erasure, is_due, is_empty))
    });
    let (mut erasure, is_due, is_empty) = job.await?;
    *last_empty = is_empty.then(|| erasure.clone());
    if !is_due {
        *first_due = None;
        return Ok(());
    }
    // A pin that has just ended can have results to certify. After this delay their period has
    // expired, so it can no longer make the owner overdue.
    if catalog.has_certification() {
        let (due, due_at_ms) = first_due.get_or_insert((erasure.clone(), catalog.clock_ms()));
        let delay_ms = catalog.limits().period_ms.saturating_mul(8).max(MIN_CERTIFICATION_DELAY_MS);
        if catalog.clock_ms() < due_at_ms.saturating_add(delay_ms) {
            return Ok(());
        }
        erasure.count = erasure.count.min(due.count);
        erasure.pins.append(&mut due.pins);
        *first_due = None;
    }
    let Erasure { count, pins } = erasure;
    erase_retractions(context, count, pins).await?;
    tracing::info!(retraction_count = count, "erased retracted rows; replace the backups of rows");
    // The proof of an older version stores its segments again.
    let job = context.run_job(Queue::Disk, |context| {
        let newest = context.handler.served.read().iter().next_back().cloned();
        let commitment = newest.and_then(|version| Commitment::from_root(&version.root));
        Ok(commitment.map_or(Ok(()), |commitment| remove_other_segments(context, &commitment))?)
    });
    job.await
}

/// Returns the number of leading retractions that are erased or due, without regard to pins.
fn count_due_retractions(
    context: &Context,
    rows: &StoredRows,
    state: &OwnerState,
    root: &OwnerRoot,
) -> Result<u64, OwnerError> {
    let (erased_count, clock_ms) = (rows.get_erased_count(), state.catalog().clock_ms());
    if erased_count >= root.counters.purged_count {
        return Ok(erased_count);
    }
    let current = Compaction {
        reset_count: state.record().reset_count,
        purged_count: root.counters.purged_count,
        clock_ms,
    };
    let directory = &context.config.data_directory;
    let compactions = record_compaction(directory, current, erased_count)?.into_iter();
    let old_compactions =
        compactions.filter(|compaction| clock_ms - compaction.clock_ms >= MIN_COMPACTION_AGE_MS);
    let compacted_count =
        old_compactions.map(|compaction| compaction.purged_count).max().unwrap_or(0);

    let undo_ms = u64::from(context.config.undo_days) * DAY_MS;
    let count_older = |age_ms| {
        count_older_retractions(rows, erased_count, compacted_count, clock_ms.checked_sub(age_ms))
    };
    let is_due = count_older(undo_ms + BATCH_DELAY_MS) > erased_count;
    let retracted_count = if is_due { count_older(undo_ms) } else { erased_count };
    Ok(rows.find_position(Position { retracted_count, ..rows.get_position() }).retracted_count)
}

/// Adds `current` to the file unless it has that `purged_count`. Returns the compactions that are
/// not yet erased, and that the log still has.
pub fn record_compaction(
    directory: &Path,
    current: Compaction,
    erased_count: u64,
) -> Result<Vec<Compaction>, OwnerError> {
    let path = directory.join(FILE_NAME);
    let mut compactions: Vec<Compaction> = FORMAT.read(&path).unwrap_or_default();
    compactions.retain(|known| {
        known.reset_count == current.reset_count
            && (erased_count + 1..=current.purged_count).contains(&known.purged_count)
            && known.clock_ms <= current.clock_ms
    });
    if compactions.last().is_none_or(|last| last.purged_count < current.purged_count) {
        compactions.push(current);
        FORMAT.write(&path, &compactions)?;
    }
    Ok(compactions)
}

/// Returns the first number in `start..end` of a retraction stored after `max_time_ms`, or `end`.
fn count_older_retractions(
    rows: &StoredRows,
    mut start: u64,
    mut end: u64,
    max_time_ms: Option<u64>,
) -> u64 {
    while start < end {
        let middle = start.midpoint(end);
        match max_time_ms.is_some() && rows.get_retraction_time_ms(middle) <= max_time_ms {
            true => start = middle + 1,
            false => end = middle,
        }
    }
    start
}
