//! The owner's versions at pins.
//!
//! The registry holds each pinned root, and [erasure](crate::erasure) spares the rows that it needs.
//! So the owner stores nothing to keep a pin, and need not be online when it is created. The index and
//! the segments of a pinned version are caches, which [`loading`] builds on demand.

mod drops;
mod loading;
mod roots;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use vfq_core::hash::Hash;
use vfq_core::ids::PinId;
use vfq_protocol::proofs::MissingReason;

pub use self::drops::{drop_pin, repeat_lost_drops};
pub use self::loading::serve_pins;
pub use self::roots::{PinnedRoot, PinnedRoots};
use crate::segments::PinnedSegments;
use crate::status::PinStatus;
use crate::version::{ServedVersions, Version};

/// The pins at which the owner answers.
#[derive(Default)]
pub struct Pins {
    held: Mutex<BTreeMap<PinId, HeldPin>>,
    /// Wakes [`serve_pins`] when a request needs a version that is not loaded.
    demand: Notify,
    /// Wakes the requests that wait for a version.
    changes: Notify,
}

/// A pinned version with its caches.
pub struct LoadedPin {
    pub version: Arc<Version>,
    pub segments: PinnedSegments,
}

struct HeldPin {
    root: Arc<PinnedRoot>,
    /// The version, and when it was loaded.
    loaded: Option<(Arc<LoadedPin>, Instant)>,
    last_use: Option<Instant>,
    /// The time of the first request since the version was last loaded, or failed to load.
    requested_at: Option<Instant>,
    /// Why the last attempt to load the version has failed, and when.
    failure: Option<(String, Instant)>,
}

impl Pins {
    /// Returns the version at `pin` and the digest of its root, if it is loaded or still `served`.
    /// It never waits: the client asks again.
    pub fn require_version(
        &self,
        pin: PinId,
        number: u64,
        served: &ServedVersions,
    ) -> Result<(Arc<Version>, Hash), MissingReason> {
        if served.has_lost_rows {
            return Err(MissingReason::DataLost);
        }
        let mut pins = self.held.lock();
        let held = pins.get_mut(&pin).filter(|held| held.root.root.version == number);
        let held = held.ok_or(MissingReason::UnknownVersion)?;
        let version = match self.request_version(held) {
            Ok(loaded) => loaded.version.clone(),
            Err(reason) => held.root.find_served(served).ok_or(reason)?,
        };
        Ok((version, held.root.digest))
    }

    /// Returns the version `number` once it is loaded, or `None` unless a pin has it.
    pub async fn wait_for_version(
        &self,
        number: u64,
    ) -> Result<Option<Arc<LoadedPin>>, MissingReason> {
        loop {
            let change = self.changes.notified();
            {
                let mut pins = self.held.lock();
                let candidates = pins.values_mut().filter(|held| held.root.root.version == number);
                let Some(held) = candidates.max_by_key(|held| held.loaded.is_some()) else {
                    return Ok(None);
                };
                match self.request_version(held) {
                    Err(MissingReason::Stalled) => {}
                    result => return result.map(Some),
                }
            }
            change.await;
        }
    }

    /// Describes each pin.
    pub fn list_statuses(&self) -> Vec<PinStatus> {
        let pins = self.held.lock();
        let statuses = pins.values().map(|HeldPin { root, loaded, failure, .. }| {
            let (memory_bytes, disk_bytes) = loaded.as_ref().map_or((0, 0), |(loaded, _)| {
                let (memory_bytes, disk_bytes) = loaded.segments.measure_bytes();
                (loaded.version.index.size_bytes() as u64 + memory_bytes, disk_bytes)
            });
            PinStatus {
                name: root.name.clone(),
                version: root.root.version,
                row_count: root.root.row_count,
                retained_row_count: root.retained_row_count.load(Ordering::Relaxed),
                is_loaded: loaded.is_some(),
                memory_bytes,
                disk_bytes,
                error: failure.as_ref().map(|(error, _)| error.clone()),
            }
        });
        statuses.collect()
    }

    fn request_version(&self, held: &mut HeldPin) -> Result<Arc<LoadedPin>, MissingReason> {
        held.last_use = Some(Instant::now());
        if let Some((loaded, _)) = &held.loaded {
            return Ok(loaded.clone());
        }
        held.requested_at.get_or_insert_with(Instant::now);
        self.demand.notify_one();
        Err(if held.failure.is_some() { MissingReason::DataLost } else { MissingReason::Stalled })
    }
}
