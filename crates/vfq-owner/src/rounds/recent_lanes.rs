//! The results of the latest lanes. The second coordinator asks for a lane when the owner is late,
//! and another evaluation would make it later still.
//!
//! Each lane is encoded into the buffer of an evicted one. Retaining the evaluation's own small
//! allocations would scatter the allocator's free lists over memory that is no longer cached.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use serde_bytes::Bytes;
use vfq_core::encoding::{decode, encode_into};
use vfq_core::hash::Hash;
use vfq_core::round::{LaneId, RoundId};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneTask;

use super::results::LaneResults;

/// At least 0.8 s of rounds with two lanes.
const MAX_LANE_COUNT: usize = 64;
const MAX_SIZE_BYTES: usize = 16 << 20;
/// A larger buffer is not reused.
const MAX_REUSED_BYTES: usize = 4 << 10;

/// The latest lanes.
#[derive(Default)]
pub struct RecentLanes(Mutex<LaneList>);

#[derive(Default)]
struct LaneList {
    /// Each lane's key followed by its encoded results, newest first.
    lanes: VecDeque<(LaneId, Vec<u8>)>,
    size_bytes: usize,
    /// The latest round of each kind of lane. A request for a later one needs no search.
    latest_rounds: [Option<RoundId>; 2],
    evaluations: Vec<Arc<Evaluation>>,
}

/// An evaluation in progress.
struct Evaluation {
    lane: LaneId,
    key: Vec<u8>,
    /// Held by the evaluating thread.
    lock: Mutex<()>,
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
    ) -> Result<LaneResults, MissingReason> {
        let (lane, key) = (task.lane, encode_key(owner_root, task));
        let own = Arc::new(Evaluation { lane, key, lock: Mutex::new(()) });
        let _guard = own.lock.lock();
        loop {
            let mut list = self.0.lock();
            if let Some(results) = list.find_results(&own) {
                return Ok(results);
            }
            let is_equal = |other: &&Arc<Evaluation>| other.lane == lane && other.key == own.key;
            // An evaluation that has panicked is listed, but not locked.
            list.evaluations.retain(|other| other.lock.is_locked());
            let Some(other) = list.evaluations.iter().find(is_equal).cloned() else {
                list.evaluations.push(own.clone());
                break;
            };
            drop(list);
            drop(other.lock.try_lock_until(deadline).ok_or(MissingReason::Stalled)?);
        }
        let results = evaluate();
        let mut list = self.0.lock();
        list.evaluations.retain(|other| !Arc::ptr_eq(other, &own));
        results.inspect(|results| list.insert_results(&own, results))
    }
}

impl LaneList {
    fn find_results(&self, Evaluation { lane, key, .. }: &Evaluation) -> Option<LaneResults> {
        (Some(lane.round) <= self.latest_rounds[lane.lane.index()]).then_some(())?;
        let mut candidates = self.lanes.iter().filter(|(other_lane, _)| other_lane == lane);
        decode(candidates.find_map(|(_, bytes)| bytes.strip_prefix(&key[..]))?).ok()
    }

    fn insert_results(&mut self, Evaluation { lane, key, .. }: &Evaluation, results: &LaneResults) {
        let latest_round = &mut self.latest_rounds[lane.lane.index()];
        *latest_round = (*latest_round).max(Some(lane.round));
        let evicted = (self.lanes.len() == MAX_LANE_COUNT).then(|| self.evict_lane());
        let mut bytes =
            evicted.filter(|old| old.capacity() <= MAX_REUSED_BYTES).unwrap_or_default();
        bytes.clear();
        bytes.extend_from_slice(key);
        bytes = encode_into(bytes, results);
        self.size_bytes += bytes.capacity();
        self.lanes.push_front((*lane, bytes));
        while self.size_bytes > MAX_SIZE_BYTES {
            self.evict_lane();
        }
    }

    fn evict_lane(&mut self) -> Vec<u8> {
        let (_, bytes) = self.lanes.pop_back().expect("a limit is reached only with a lane");
        self.size_bytes -= bytes.capacity();
        bytes
    }
}

/// Encodes the manifest digest and everything that determines the results: failover reuses round
/// indexes, and a coordinator can send other scans under an honest round's manifest digest. No key is
/// a prefix of another.
fn encode_key(owner_root: &Hash, task: &LaneTask<'_>) -> Vec<u8> {
    let scan_bytes: usize = task.scans.iter().map(|assigned| assigned.scan.len() + 5).sum();
    let mut key = Vec::with_capacity(68 + scan_bytes);
    key.extend_from_slice([task.manifest.0, owner_root.0].as_flattened());
    let scans = task.scans.iter().map(|scan| (scan.position, Bytes::new(scan.scan)));
    let key = encode_into(key, &(task.scan_count, task.scans.len()));
    scans.fold(key, |key, scan| encode_into(key, &scan))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use vfq_core::keys::Signature;
    use vfq_core::round::Lane;
    use vfq_protocol::rounds::AssignedScan;

    use super::*;

    fn build_task(round: u64, manifest: u8, scan: &[u8]) -> LaneTask<'_> {
        let lane = LaneId { round: RoundId(round), lane: Lane::Fast };
        let scans = vec![AssignedScan { position: 0, scan, askers: Default::default() }];
        LaneTask { pin: None, lane, manifest: Hash([manifest; 32]), scan_count: 1, scans }
    }

    fn build_results(number: u8) -> Result<LaneResults, MissingReason> {
        Ok(LaneResults::without_scans(Signature::from_bytes([number; 64])))
    }

    #[test]
    fn only_an_equal_task_among_the_latest_is_not_evaluated_again() {
        let (lanes, evaluation_count) = (RecentLanes::default(), Cell::new(0));
        let get_number = |(root, round, manifest, scan): (u8, u64, u8, &[u8])| {
            let evaluate = || build_results(evaluation_count.replace(evaluation_count.get() + 1));
            let task = build_task(round, manifest, scan);
            let results = lanes.get_or_evaluate(&Hash([root; 32]), &task, Instant::now(), evaluate);
            results.unwrap().signature.to_bytes()[0]
        };
        let requests: [(_, _, _, &[u8]); _] =
            [(0, 5, 0, b"a"), (1, 5, 0, b"a"), (0, 4, 0, b"a"), (0, 5, 1, b"a"), (0, 5, 0, b"ab")];
        assert_eq!([requests.map(get_number), requests.map(get_number)], [[0, 1, 2, 3, 4]; 2]);
        (0..MAX_LANE_COUNT as u64).for_each(|round| _ = get_number((0, 10 + round, 0, b"a")));
        assert_eq!(get_number(requests[0]), 5 + MAX_LANE_COUNT as u8);
    }

    #[test]
    fn only_an_equal_task_waits_for_an_evaluation_in_progress() {
        let (lanes, task) = (RecentLanes::default(), build_task(0, 0, b"a"));
        let deadline = Instant::now() + Duration::from_millis(10);
        let request =
            |task| lanes.get_or_evaluate(&Hash::ZERO, task, deadline, || build_results(1));
        let other_task = build_task(0, 0, b"b");
        let result = lanes.get_or_evaluate(&Hash::ZERO, &task, deadline, || {
            assert_eq!(request(&task).err(), Some(MissingReason::Stalled));
            assert!(request(&other_task).is_ok());
            Err(MissingReason::Stalled)
        });
        assert!(result.is_err() && request(&task).is_ok());
    }
}
