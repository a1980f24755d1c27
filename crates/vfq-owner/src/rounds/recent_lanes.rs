//! The results of the latest lanes. The second coordinator asks for a lane when the owner is late,
//! and another evaluation would make it later still.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use serde_bytes::Bytes;
use vfq_core::hash::{Hash, hash_value};
use vfq_protocol::old_rounds::LaneTask;
use vfq_protocol::proofs::MissingReason;

use super::results::LaneResults;

/// At least 1.6 s of rounds with two lanes.
const MAX_LANE_COUNT: usize = 64;
const MAX_SIZE_BYTES: usize = 16 << 20;

/// The latest lanes, newest first.
#[derive(Default)]
pub struct RecentLanes(Mutex<VecDeque<RecentLane>>);

struct RecentLane {
    key: Hash,
    size_bytes: usize,
    /// Locked during the evaluation.
    results: Arc<Mutex<Option<Arc<LaneResults>>>>,
}

impl RecentLanes {
    /// Returns the results of `task` at `owner_root`. If another thread is evaluating it, waits
    /// at most until `deadline`.
    pub(super) fn get_or_evaluate(
        &self,
        owner_root: &Hash,
        task: &LaneTask<'_>,
        deadline: Instant,
        evaluate: impl FnOnce() -> Result<LaneResults, MissingReason>,
    ) -> Result<Arc<LaneResults>, MissingReason> {
        let scans = task.scans.iter().map(|scan| (scan.position, Bytes::new(scan.scan)));
        let request = (owner_root, task.lane, task.scan_count, Vec::from_iter(scans));
        let key = hash_value("vfq/recent-lane/v1", &request);
        let results = {
            let mut lanes = self.0.lock();
            let index = lanes.iter().position(|lane| lane.key == key).unwrap_or_else(|| {
                lanes.truncate(MAX_LANE_COUNT - 1);
                lanes.push_front(RecentLane { key, size_bytes: 0, results: Arc::default() });
                0
            });
            lanes[index].results.clone()
        };
        let mut cached = results.try_lock_until(deadline).ok_or(MissingReason::Stalled)?;
        if let Some(results) = &*cached {
            return Ok(results.clone());
        }
        let results = evaluate()?;
        self.set_size(key, results.size_bytes());
        Ok(cached.insert(results.into()).clone())
    }

    /// Records the size of the lane with `key`, and removes the oldest beyond [`MAX_SIZE_BYTES`].
    fn set_size(&self, key: Hash, size_bytes: usize) {
        let mut total_bytes = 0;
        self.0.lock().retain_mut(|lane| {
            if lane.key == key {
                lane.size_bytes = size_bytes;
            }
            total_bytes += lane.size_bytes;
            total_bytes <= MAX_SIZE_BYTES
        });
    }
}
