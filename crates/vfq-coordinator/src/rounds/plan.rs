//! What each owner is asked in one lane.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use vfq_catalog::scan_cost::estimate_scan_cost;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::PublicKey;
use vfq_core::round::old::RoundScan;
use vfq_core::round::{Lane, LaneId};
use vfq_core::row_scan::RowScan;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_protocol::old_rounds::{AssignedScan, LaneTask, compress_scan};

use super::OpenRound;
use crate::fan_out::Task;
use crate::limits::{ASSUMED_UPLINK_BYTES_PER_MS, MIN_COSTLY_LANE_TIME};

/// The estimated cost of a lane.
pub struct LaneCost {
    /// The time that the largest owner needs to evaluate the lane and to send its reply.
    pub expected_time: Duration,
    /// The row count from which an owner's evaluation takes [`MIN_COSTLY_LANE_TIME`].
    pub min_costly_row_count: u64,
}

pub struct LanePlan {
    pub round: Arc<OpenRound>,
    pub lane: LaneId,
    /// The only reader and the positions that it reads, in place of the round's askers.
    auditor: Option<(MemberId, Vec<u32>)>,
    /// By the askers that name the owner. Most rounds have only one or two.
    tasks: FxHashMap<Vec<bool>, Option<Arc<Task>>>,
}

impl LanePlan {
    pub fn new(round: Arc<OpenRound>, lane: Lane, auditor: Option<(MemberId, Vec<u32>)>) -> Self {
        Self { lane: LaneId { round: round.id, lane }, round, auditor, tasks: FxHashMap::default() }
    }

    /// Returns the digest of each of the lane's scans.
    pub fn get_scan_digests(&self) -> &[Hash] {
        &self.round.manifest.lanes[self.lane.lane.index()]
    }

    pub fn estimate_cost(&self) -> LaneCost {
        let state = &self.round.state;
        let schema = state.catalog().attributes();
        let row_count = state.owners().map(|record| record.row_count()).max().unwrap_or(0);
        let scans = self.get_scans().iter().filter_map(|other| decode::<RowScan>(&other.scan).ok());
        let (mut evaluation_us, mut transfer_us) = (0, 0);
        for scan in scans.filter(|scan| scan.validate(schema).is_ok()) {
            let cost = estimate_scan_cost(&scan, schema, row_count);
            let result_bytes = cost.result_bytes.min(MAX_PROOF_BYTES as u64);
            evaluation_us += cost.evaluation_us;
            transfer_us += result_bytes * 1_000 / ASSUMED_UPLINK_BYTES_PER_MS;
        }
        let costly_us = MIN_COSTLY_LANE_TIME.as_micros() as u64;
        LaneCost {
            expected_time: Duration::from_micros(evaluation_us + transfer_us),
            min_costly_row_count: (row_count * costly_us).div_ceil(evaluation_us.max(1)),
        }
    }

    /// Returns the task of `owner`, or `None` if no scan of the lane asks it.
    pub fn get_task(&mut self, owner: OwnerId, leader_key: PublicKey) -> Option<Arc<Task>> {
        let askers = self.get_scans().iter().flat_map(|scan| &scan.askers);
        let key = Vec::from_iter(askers.map(|(_, owners)| owners.contains(owner)));
        if let Some(task) = self.tasks.get(&key) {
            return task.clone();
        }
        let task = key.contains(&true).then(|| Arc::new(self.build_task(owner, leader_key)));
        self.tasks.insert(key, task.clone());
        task
    }

    fn get_scans(&self) -> &[RoundScan] {
        &self.round.content.lanes[self.lane.lane.index()]
    }

    fn build_task(&self, owner: OwnerId, leader_key: PublicKey) -> Task {
        let positions = Vec::from_iter(self.round.content.list_positions(self.lane.lane, owner));
        let assignment = self.round.manifest.build_assignment(self.lane.lane, &positions);
        let get_scan = |position: u32| &self.get_scans()[position as usize];
        let compressed_scans =
            Vec::from_iter(positions.iter().map(|&index| compress_scan(&get_scan(index).scan)));
        let scans = positions.into_iter().zip(&compressed_scans).map(|(position, scan)| {
            let askers = &get_scan(position).askers;
            let askers = askers.iter().filter(|(_, owners)| owners.contains(owner));
            let analysts = match &self.auditor {
                Some((auditor, read)) => {
                    read.contains(&position).then_some(*auditor).into_iter().collect()
                }
                None => askers.map(|(analyst, _)| *analyst).collect(),
            };
            AssignedScan { position, scan, analysts }
        });
        let task = LaneTask {
            lane: self.lane,
            leader_key,
            scan_count: assignment.scan_count,
            scans: scans.collect(),
        };
        Task { assignment: assignment.compute_digest(), encoded: encode(&task) }
    }
}
