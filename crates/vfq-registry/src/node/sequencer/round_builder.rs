//! Assembles a round in which each scan occurs once.

use std::collections::BTreeMap;

use bytes::Bytes;
use vfq_core::round::{Lane, ListedRequest, Round, RoundScan};
use vfq_protocol::rounds::MAX_LANE_SCANS;

use super::window::LaneLoad;
use crate::rounds::AuthenticatedRequest;

#[derive(Default)]
pub(super) struct RoundBuilder {
    pub round: Round,
    pub loads: [LaneLoad; Lane::ALL.len()],
    positions: BTreeMap<Bytes, ScanPosition>,
    /// The number of askers, summed over the scans.
    asker_count: usize,
}

#[derive(Clone, Copy)]
struct ScanPosition {
    lane_index: usize,
    position: usize,
    is_exclusive: bool,
}

impl RoundBuilder {
    /// Returns whether `request` names the round's pin, and each of its scans is new, or has equal
    /// owners and no exclusive asker.
    pub fn can_add(&self, request: &AuthenticatedRequest) -> bool {
        self.asker_count + request.scans.len() <= MAX_LANE_SCANS as usize
            && (self.asker_count == 0 || self.round.pin == request.pin)
            && request.scans.iter().all(|scan| {
                self.positions.get(&scan.scan).is_none_or(|known| {
                    !(known.is_exclusive || request.is_exclusive)
                        && self.round.lanes[known.lane_index][known.position].owners == scan.owners
                })
            })
    }

    pub fn add_request(&mut self, request: &AuthenticatedRequest) {
        self.asker_count += request.scans.len();
        self.round.pin = request.pin;
        let mut is_lane_used = [false; Lane::ALL.len()];
        for scan in &request.scans {
            let known = *self.positions.entry(scan.scan.clone()).or_insert_with(|| {
                let (lane_index, is_exclusive) = (scan.lane.index(), request.is_exclusive);
                let (scan, owners) = (scan.scan.clone(), scan.owners.clone());
                let scans = &mut self.round.lanes[lane_index];
                scans.push(RoundScan { scan, owners, askers: Vec::new() });
                ScanPosition { lane_index, position: scans.len() - 1, is_exclusive }
            });
            self.round.lanes[known.lane_index][known.position].askers.push(request.asker);
            let load = &mut self.loads[known.lane_index];
            *load.costs_us.entry(request.asker.analyst).or_default() += scan.mean_cost_us;
            load.request_count +=
                usize::from(!std::mem::replace(&mut is_lane_used[known.lane_index], true));
        }
        if let Some(mut signed) = request.signed.clone() {
            let positions = std::mem::take(&mut signed.body.scans).into_iter().map(|(scan, _)| {
                let ScanPosition { lane_index, position, .. } = self.positions[&scan];
                (Lane::ALL[lane_index], position as u32)
            });
            self.round.requests.push(ListedRequest { signed, positions: positions.collect() });
        }
    }
}
