//! What an answer asks of a round.

use bytes::Bytes;
use vfq_catalog::scan_cost::estimate_scan_cost;
use vfq_core::encoding::encode;
use vfq_core::owner_set::OwnerSet;
use vfq_core::state::OwnerStatus;
use vfq_plan::BoundRowScan;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_verify::VerifiedState;
use vfq_verify::answer::AnswerVerifier;

/// The signature, the salt and a typical path that accompany an owner's cells.
const RESULT_OVERHEAD_BYTES: u64 = 220;

/// Returns each round scan of `verifier` with the owners to ask.
pub(super) fn list_scans(
    verifier: &AnswerVerifier,
    state: &VerifiedState,
) -> Vec<(Bytes, OwnerSet)> {
    let active_count = list_active_row_counts(state).count();
    let scans = verifier.round_scans().iter().map(|results| {
        let BoundRowScan { scan, targets, .. } = results.bound();
        let owners = match targets.len() == active_count {
            true => OwnerSet::all(),
            false => targets.iter().map(|&(owner, _)| owner).collect(),
        };
        (encode(scan).into(), owners)
    });
    scans.collect()
}

/// Returns whether the `requested` scans ask every owner for all that `verifier` needs of it.
pub(super) fn has_requested_all(
    requested: &[(Bytes, OwnerSet)],
    verifier: &AnswerVerifier,
) -> bool {
    requested.len() == verifier.round_scans().len()
        && requested.iter().zip(verifier.round_scans()).all(|((encoded, owners), results)| {
            let BoundRowScan { scan, targets, .. } = results.bound();
            *encoded == encode(scan) && targets.iter().all(|&(owner, _)| owners.contains(owner))
        })
}

/// Returns whether both `states` assign the same owners to the same coordinators.
pub(super) fn has_same_routes(states: [&VerifiedState; 2]) -> bool {
    let [first, second] = states.map(|state| {
        state.catalog().coordinators().map(|member| (member.public_key, member.address))
    });
    states[0].owners().len() == states[1].owners().len() && first.eq(second)
}

/// Estimates the size of all results for the round scans of `verifier`.
pub(super) fn estimate_result_bytes(verifier: &AnswerVerifier, state: &VerifiedState) -> u64 {
    let row_counts = list_active_row_counts(state);
    let row_count = row_counts.clone().sum::<u64>() / row_counts.count().max(1) as u64;
    let sizes = verifier.round_scans().iter().map(|results| {
        let BoundRowScan { scan, targets, .. } = results.bound();
        let cell_bytes =
            estimate_scan_cost(scan, state.catalog().attributes(), row_count).result_bytes;
        targets.len() as u64 * (cell_bytes.min(MAX_PROOF_BYTES as u64) + RESULT_OVERHEAD_BYTES)
    });
    sizes.sum()
}

fn list_active_row_counts(state: &VerifiedState) -> impl Iterator<Item = u64> + Clone {
    let owners = state.owner_summaries().iter();
    owners.filter(|owner| owner.status == OwnerStatus::Active).map(|owner| owner.row_count)
}
