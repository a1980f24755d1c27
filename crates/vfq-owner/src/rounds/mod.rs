//! Answers the request for a lane, within the limits that depend on time, and logs its askers.

mod recent_lanes;
mod results;

use std::time::Instant;

use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, Signable};
use vfq_core::round::{Opening, Refusal, ResultLeaf};
use vfq_protocol::mac::{MacKey, MacTag};
use vfq_protocol::old_rounds::{LaneRequest, LaneTask, MAX_LANE_SCANS};
use vfq_protocol::proofs::{MissingReason, append_item};

use self::results::{Evaluator, list_attributes};
use crate::link_prover::LinkProver;

pub(crate) use self::recent_lanes::RecentLanes;

/// The size of a leaf without its cells, at most.
const LEAF_OVERHEAD_BYTES: usize = 34;

/// Writes the reply to `request`, unless its evaluation is unfinished at `deadline`.
pub(crate) fn answer_lane(
    prover: &LinkProver,
    coordinator_key: PublicKey,
    request: &LaneRequest<'_>,
    deadline: Instant,
    reply: &mut Vec<u8>,
) -> Result<(), MissingReason> {
    let task @ &LaneTask { lane, leader_key, scan_count, ref scans } = &request.task;
    let is_valid = scan_count <= MAX_LANE_SCANS
        && scans.is_sorted_by(|left, right| left.position < right.position)
        && scans.last().is_some_and(|last| last.position < scan_count);
    if !is_valid {
        return Err(MissingReason::InvalidScan);
    }
    let query_buffer = prover.handler.query_buffer.as_ref();
    let state = prover.state.borrow().clone().ok_or(MissingReason::UnknownVersion);
    let state = prover.authorize_coordinator(coordinator_key).and(state);
    let version = prover.handler.served.read().require_version(request.version).cloned();
    let (version, state) =
        version.and_then(|version| Ok((version, state?))).inspect_err(|&reason| {
            if let Some(buffer) = query_buffer {
                buffer.record_lane(request, &list_attributes(task), |_, _| Some(reason));
            }
        })?;
    let catalog = state.catalog();
    let owner_root = version.root().compute_digest(catalog.network());
    let evaluator = Evaluator { prover, version: &version, catalog, owner_root, deadline };
    let recent_lanes = &prover.recent_lanes;
    #[cfg(feature = "simulation")]
    let recent_lanes = match &prover.handler.interceptor {
        Some(hooks) if hooks.repeats_evaluations() => &RecentLanes::default(),
        _ => recent_lanes,
    };
    let results = recent_lanes
        .get_or_evaluate(&owner_root, task, deadline, || evaluator.evaluate_lane(task))?;

    prover.upload_limit.charge_reply(Opening::SIGNATURE_BYTES + scans.len() * LEAF_OVERHEAD_BYTES);
    let charges = scans.iter().zip(&results.assignment.scans).flat_map(|(scan, &(_, digest))| {
        scan.analysts.iter().map(move |&analyst| (analyst, digest))
    });
    let limited_analysts = prover.analyst_limit.charge_lane(lane.round, request.version, charges);
    let is_limited = |analyst: &MemberId| limited_analysts.contains(analyst);
    append_item(reply, &(compute_tag(prover, leader_key, &results.root_digest), &limited_analysts));
    reply.extend_from_slice(&results.signature.to_bytes());
    let mut refusals = Vec::with_capacity(scans.len());
    let mut assigned_results = scans.iter().zip(results.list_leaves()).peekable();
    for position in 0..scan_count {
        let Some((scan, (hash, mut leaf))) =
            assigned_results.next_if(|(scan, _)| scan.position == position)
        else {
            append_item(reply, &ResultLeaf::Absent);
            continue;
        };
        if let ResultLeaf::Cells(_, cells) = leaf {
            if scan.analysts.iter().all(is_limited) {
                leaf = ResultLeaf::Withheld(hash, Refusal::NotAsked);
            } else if prover.upload_limit.take_bytes(cells.len()).is_err() {
                leaf = ResultLeaf::Withheld(hash, Refusal::BandwidthLimit);
            }
        }
        append_item(reply, &leaf);
        refusals.push(match leaf {
            ResultLeaf::Refused(_, refusal) | ResultLeaf::Withheld(_, refusal) => {
                Some(refusal.into())
            }
            _ => None,
        });
    }
    if let Some(buffer) = query_buffer {
        buffer.record_lane(request, &results.announced_attributes, |index, analyst| {
            is_limited(&analyst).then_some(MissingReason::RateLimit).or(refusals[index])
        });
    }
    Ok(())
}

/// Returns an invalid tag if `leader_key` is invalid.
fn compute_tag(prover: &LinkProver, leader_key: PublicKey, digest: &Hash) -> MacTag {
    let mut keys = prover.leader_keys.lock();
    if keys.is_none_or(|(known, _)| known != leader_key) {
        *keys = MacKey::derive(&prover.identity.key, &leader_key).map(|key| (leader_key, key));
    }
    keys.map(|(_, key)| key.compute_tag(digest)).unwrap_or_default()
}
