//! The results of the latest lanes. The second coordinator asks for a lane when the owner is late,
//! and another evaluation would make it later still.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use serde_bytes::Bytes;
use vfq_core::encoding::encode_into;
use vfq_core::hash::Hash;
use vfq_core::round::{LaneId, RoundId};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneTask;

use super::results::LaneResults;

/// At least 0.8 s of rounds with two lanes.
const MAX_LANE_COUNT: usize = 64;
const MAX_SIZE_BYTES: usize = 16 << 20;

/// The latest lanes.
#[derive(Default)]
pub struct RecentLanes(Mutex<LaneList>);

#[derive(Default)]
struct LaneList {
    /// Newest first, each with its size.
    lanes: VecDeque<(LaneId, usize, Arc<RecentLane>)>,
    size_bytes: usize,
    /// The latest round of each kind of lane. A request for a later one needs no search.
    latest_rounds: [Option<RoundId>; 2],
}

struct RecentLane {
    /// The manifest digest and everything that determines the results. Failover reuses round indexes,
    /// and a coordinator can send other scans under an honest round's manifest digest.
    key: Vec<u8>,
    /// Locked during the evaluation.
    results: Mutex<Option<Arc<LaneResults>>>,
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
        let lane = self.0.lock().find_or_insert(task.lane, encode_key(owner_root, task));
        let mut cached = lane.results.try_lock_until(deadline).ok_or(MissingReason::Stalled)?;
        if let Some(results) = &*cached {
            return Ok(results.clone());
        }
        let results = evaluate()?;
        self.0.lock().add_size(&lane, results.size_bytes());
        Ok(cached.insert(results.into()).clone())
    }
}

impl LaneList {
    fn find_or_insert(&mut self, id: LaneId, key: Vec<u8>) -> Arc<RecentLane> {
        let latest_round = &mut self.latest_rounds[id.lane.index()];
        if *latest_round < Some(id.round) {
            *latest_round = Some(id.round);
        } else if let Some((.., lane)) =
            self.lanes.iter().find(|(other_id, _, lane)| *other_id == id && lane.key == key)
        {
            return lane.clone();
        }
        let lane = Arc::new(RecentLane { key, results: Mutex::default() });
        self.lanes.push_front((id, 0, lane.clone()));
        self.add_size(&lane, lane.key.capacity());
        lane
    }

    /// Adds to the size of `lane`, and removes the oldest lanes beyond the limits.
    fn add_size(&mut self, lane: &Arc<RecentLane>, added_bytes: usize) {
        if let Some((_, size_bytes, _)) =
            self.lanes.iter_mut().find(|(.., other)| Arc::ptr_eq(other, lane))
        {
            *size_bytes += added_bytes;
            self.size_bytes += added_bytes;
        }
        while (self.lanes.len() > MAX_LANE_COUNT || self.size_bytes > MAX_SIZE_BYTES)
            && let Some((_, size_bytes, _)) = self.lanes.pop_back()
        {
            self.size_bytes -= size_bytes;
        }
    }
}

fn encode_key(owner_root: &Hash, task: &LaneTask<'_>) -> Vec<u8> {
    let scan_bytes: usize = task.scans.iter().map(|assigned| assigned.scan.len() + 5).sum();
    let key = encode_into(Vec::with_capacity(67 + scan_bytes), &task.scan_count);
    let key = encode_into(key, &Bytes::new([task.manifest.0, owner_root.0].as_flattened()));
    task.scans
        .iter()
        .fold(key, |key, scan| encode_into(key, &(scan.position, Bytes::new(scan.scan))))
}
