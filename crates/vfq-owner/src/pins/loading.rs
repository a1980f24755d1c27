//! Builds the index of a pinned version when a request needs it, and bounds how many are in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use vfq_core::ids::PinId;
use vfq_core::state::Catalog;
use vfq_panic::catch_panic;
use vfq_store::CommittedRows;

use super::{HeldPin, LoadedPin, PinnedRoot};
use crate::commitment::{Commitment, get_position};
use crate::context::Context;
use crate::coordinators::sleep_before_retry;
use crate::error::OwnerError;
use crate::row_index::build_index;
use crate::segments::{PinnedSegments, SegmentStore};
use crate::version::Version;
use crate::workers::Queue;

/// The most pinned versions with an index and segments. Each is about as large as a current one.
const MAX_LOADED_PINS: usize = 2;
/// A version without a request for this time is unloaded,
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);
/// or after this time if another one waits. It exceeds the delay between a client's requests.
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// A version that is in constant use makes room after this time divided by the number of waiting
/// ones, counted as at least [`MAX_LOADED_PINS`]. So each waits for about half of it.
const CONTENDED_CYCLE_TIME: Duration = Duration::from_secs(20);
/// The shortest such turn. It includes a client's next request.
const MIN_TURN_TIME: Duration = Duration::from_secs(2);
/// The least time between two attempts to load a version.
const FAILURE_DELAY: Duration = Duration::from_secs(5);
/// The interval at which the timeouts are checked while a version is loaded or requested.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

type HeldPins = BTreeMap<PinId, HeldPin>;

/// Follows the registry's pins, and loads and unloads their versions. Never returns.
pub async fn serve_pins(context: Arc<Context>) {
    let job = context.run_job(Queue::Disk, |context| Ok(PinnedSegments::remove_all(context)?));
    job.await.unwrap_or_else(|error| context.report_error(error));
    tokio::join!(follow_pins(&context), load_pins(&context));
}

async fn follow_pins(context: &Context) {
    let (pins, mut states) = (&context.handler.pins, context.coordinators.watch_state());
    loop {
        let state = states.borrow_and_update().clone();
        if let Some(state) = state {
            let Some(roots) = context.pinned_roots.fetch_roots(context, &state).await else {
                sleep_before_retry().await;
                continue;
            };
            let mut held = pins.held.lock();
            held.extract_if(.., |id, _| !roots.contains_key(id))
                .for_each(|(_, mut pin)| unload(&mut pin));
            for (id, root) in roots {
                let (loaded, last_use, requested_at, failure) = Default::default();
                held.entry(id).or_insert(HeldPin { root, loaded, last_use, requested_at, failure });
            }
            pins.changes.notify_waiters();
        }
        states.changed().await.expect("the context holds the sender");
    }
}

async fn load_pins(context: &Arc<Context>) {
    let pins = &context.handler.pins;
    loop {
        // Only a published root shows that the stored rows are the logged ones.
        let is_ready = context.progress.borrow().publication.is_some();
        let next = select_next_pin(&mut pins.held.lock(), Instant::now()).filter(|_| is_ready);
        let Some((id, root)) = next else {
            let is_idle = |pin: &HeldPin| pin.loaded.is_none() && pin.requested_at.is_none();
            let delay =
                if pins.held.lock().values().all(is_idle) { Duration::MAX } else { POLL_INTERVAL };
            timeout(delay, pins.demand.notified()).await.ok();
            continue;
        };
        let catalog = context.coordinators.wait_for_state(|_| true).await.catalog().clone();
        let job = context.run_job(Queue::BulkProof, move |context| {
            catch_panic("a pinned version", || load_version(context, &catalog, &root))?
        });
        let (result, now) = (job.await, Instant::now());
        if let Some(pin) = pins.held.lock().get_mut(&id) {
            pin.failure = result.as_ref().err().map(|error| (error.to_string(), now));
            pin.loaded = result.ok().map(|loaded| (Arc::new(loaded), now));
            (pin.last_use, pin.requested_at) = (Some(now), None);
        }
        pins.changes.notify_waiters();
    }
}

/// Unloads the versions that are due, and returns the pin that has waited longest if there is room.
fn select_next_pin(pins: &mut HeldPins, now: Instant) -> Option<(PinId, Arc<PinnedRoot>)> {
    let is_idle = |pin: &HeldPin, timeout| pin.last_use.is_none_or(|time| now >= time + timeout);
    pins.values_mut().filter(|pin| is_idle(pin, IDLE_TIMEOUT)).for_each(unload);
    let requested = pins.iter().filter(|(_, pin)| {
        pin.failure.as_ref().is_none_or(|(_, time)| now >= *time + FAILURE_DELAY)
    });
    let waiting = requested.filter_map(|(&id, pin)| Some((pin.requested_at?, id)));
    let divisor = waiting.clone().count().max(MAX_LOADED_PINS) as u32;
    let (turn_time, (_, id)) = (MIN_TURN_TIME.max(CONTENDED_CYCLE_TIME / divisor), waiting.min()?);
    if pins.values().filter(|pin| pin.loaded.is_some()).count() >= MAX_LOADED_PINS {
        let evictable = pins.values_mut().filter(|pin| {
            pin.loaded.as_ref().is_some_and(|(_, time)| {
                is_idle(pin, CONTENDED_IDLE_TIMEOUT) || now >= *time + turn_time
            })
        });
        unload(evictable.min_by_key(|pin| pin.last_use)?);
    }
    Some((id, pins[&id].root.clone()))
}

/// Freeing an index and deleting files takes milliseconds, and this thread also serves rounds.
fn unload(pin: &mut HeldPin) {
    if let Some(loaded) = pin.loaded.take() {
        tokio::task::spawn_blocking(move || drop(loaded));
    }
}

fn load_version(
    context: &Context,
    catalog: &Catalog,
    pinned: &PinnedRoot,
) -> Result<LoadedPin, OwnerError> {
    let segments = PinnedSegments::create(context)?;
    let served = pinned.find_served(&context.handler.served.read());
    if let Some(version) = served {
        return Ok(LoadedPin { version, segments });
    }
    let (root, position) = (pinned.root.clone(), get_position(&pinned.root));
    let has_rows = context.access_rows(|store| {
        let has_rows = store.get_position().covers(position)
            && store.read_row_log(0..position.appended_count)?.root() == root.row_log_root;
        Ok::<_, OwnerError>(has_rows)
    })?;
    let live_rows = CommittedRows {
        appended_count: position.appended_count,
        purged_count: position.retracted_count,
    };
    let is_erased =
        context.access_rows(|store| store.create_snapshot()).has_erased_rows(live_rows)?;
    let commitment = Commitment::from_root(&root).filter(|_| has_rows && !is_erased);
    let commitment = commitment.ok_or(OwnerError::RowCommitmentMismatch)?;
    // The row log does not cover retractions, and a reload can have changed their order.
    if position.retracted_count > 0 {
        let store = SegmentStore::new(context, catalog.attributes());
        SegmentStore { pin: Some(&segments), ..store }.read_layouts(&commitment)?;
    }
    let index = build_index(context, catalog.attributes(), None, position)?;
    let version = Arc::new(Version { root, reset_count: pinned.reset_count, index });
    Ok(LoadedPin { version, segments })
}
