//! Tells the protocol's limits on requests and contributions from the failures of owners.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::MAX_REQUEST_BYTES;
use vfq_core::row_scan::CellCodec;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_protocol::rounds::MAX_CELL_BYTES;
use vfq_verify::MAX_SCAN_GROUPS;
use vfq_verify::answer::{AnswerVerifier, ReportedReason, Slots};
use vfq_verify::results::VerifiedRound;

use super::MAX_CHECKPOINT_AGE;
use crate::QueryError;

/// A size limit that can have excluded an honest owner.
pub(super) struct SizeFailure {
    pub error: QueryError,
    /// Whether another round may succeed.
    pub is_transient: bool,
}

/// Fails if a coordinator or the registry would refuse a round request for `scans`.
pub(super) fn check_round_request_size(scans: &[(Bytes, OwnerSet)]) -> Result<(), QueryError> {
    check_scan_bytes(scans.iter().map(|(scan, _)| scan.len()).sum(), MAX_REQUEST_BYTES)?;
    check_scan_bytes(count_encoded_bytes(&scans), MAX_PROOF_BYTES)
}

/// Fails if the `link_time` of its results and the `cpu_time` of their evaluation are the main cause
/// of the expiry of an attempt without row proofs.
pub(super) fn check_result_time(link_time: Duration, cpu_time: Duration) -> Result<(), QueryError> {
    if link_time + cpu_time <= MAX_CHECKPOINT_AGE / 2 {
        return Ok(());
    } else if cpu_time <= MAX_CHECKPOINT_AGE / 2 {
        return Err(QueryError::Overloaded(format!(
            "the results take {link_time:.1?} of this link and {cpu_time:.1?} to evaluate, and were \
             not fresh within {MAX_CHECKPOINT_AGE:?}; use fewer or coarser groups, or query at a pin"
        )));
    }
    Err(QueryError::SizeLimit(format!(
        "this machine computes its result in {cpu_time:.1?}, by when its checkpoint is older than \
         {MAX_CHECKPOINT_AGE:?}; use fewer groups or FILTER clauses, or query at a pin"
    )))
}

fn check_scan_bytes(size_bytes: usize, max_bytes: usize) -> Result<(), QueryError> {
    if size_bytes <= max_bytes {
        return Ok(());
    }
    Err(QueryError::SizeLimit(format!(
        "its scans have {size_bytes} bytes, above the limit of {max_bytes}; use fewer values or \
         FILTER clauses"
    )))
}

/// Fails if the group limit has dropped a contribution.
pub(super) fn check_group_limit(verifier: &AnswerVerifier) -> Result<(), QueryError> {
    let Some(owner) = verifier.list_slots().find_map(Slots::find_dropped_owner) else {
        return Ok(());
    };
    Err(QueryError::SizeLimit(format!(
        "with owner {owner}, its result has over {MAX_SCAN_GROUPS} groups; use fewer or coarser \
         groups"
    )))
}

/// Examines the contributions that were reported as too large. A report that no rows can explain
/// is the owner's failure, and is ignored.
pub(super) fn find_size_failure(
    verifier: &AnswerVerifier,
    round: &VerifiedRound,
) -> Option<SizeFailure> {
    let owners = verifier.round_scans().iter().flat_map(|scan| list_oversized(scan.slots()));
    let failures = (BTreeSet::from_iter(owners).into_iter())
        .filter_map(|owner| examine_results(verifier, round, owner));
    failures.min_by_key(|failure| failure.is_transient)
}

fn list_oversized(slots: &Slots) -> impl Iterator<Item = OwnerId> {
    let missing = slots.list_missing();
    missing.filter_map(|(owner, reason)| (reason == ReportedReason::ProofTooLarge).then_some(owner))
}

/// Returns the limit that the results of an honest `owner` can have exceeded in `round`.
fn examine_results(
    verifier: &AnswerVerifier,
    round: &VerifiedRound,
    owner: OwnerId,
) -> Option<SizeFailure> {
    let schema = round.root_state().catalog().attributes();
    let row_count = round.root_state().owner_summaries()[owner.index()].row_count;
    let (mut total_bytes, mut can_be_displaced) = (0, false);
    for results in verifier.round_scans() {
        let bound = results.bound();
        if bound.targets.binary_search_by_key(&owner, |target| target.0).is_ok() {
            let size_bytes = CellCodec::new(&bound.scan, schema).ok()?.bound_cell_bytes(row_count);
            let (lane, _) = round.find_scan(&results.digest()).ok()?;
            total_bytes += size_bytes;
            // An owner withholds only the largest cells of a lane that exceeds the limit.
            can_be_displaced |=
                size_bytes * round.count_scans(lane.lane) as u64 > MAX_CELL_BYTES as u64;
        }
    }
    let is_shared = round.list_scans().count() > verifier.round_scans().len();
    if total_bytes > MAX_CELL_BYTES as u64 {
        let message = format!(
            "owner {owner} reports over {MAX_CELL_BYTES} bytes of results; use fewer groups or \
             FILTER clauses, or add the condition owner_id <> {owner}"
        );
        Some(SizeFailure { error: QueryError::SizeLimit(message), is_transient: is_shared })
    } else {
        let message = format!("the results of other queries fill the reply of owner {owner}");
        (can_be_displaced && is_shared)
            .then(|| SizeFailure { error: QueryError::Overloaded(message), is_transient: true })
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::round::MAX_REQUEST_SCANS;
    use vfq_core::state::MAX_ENROLLMENTS;
    use vfq_protocol::limits::MAX_CLIENT_FRAME_BYTES;
    use vfq_protocol::rounds::MAX_LANE_SCANS;
    use vfq_protocol::row_proofs::{
        MAX_PROVED_CELLS_BYTES, MAX_PROVED_SCAN_BYTES, MAX_PROVED_SCANS,
    };
    use vfq_verify::answer::MAX_SCANS;

    use super::*;
    use crate::ErrorKind;

    #[test]
    fn each_later_stage_accepts_what_an_earlier_one_does() {
        let request_overhead_bytes = 16 << 10;
        for (stages, earlier, later) in [
            ("plan, round request", MAX_SCANS, MAX_REQUEST_SCANS),
            ("round request, lane", MAX_REQUEST_SCANS, MAX_LANE_SCANS as usize),
            ("plan, row proof request", MAX_SCANS, MAX_PROVED_SCANS),
            (
                "round request, frame",
                MAX_PROOF_BYTES + request_overhead_bytes,
                MAX_CLIENT_FRAME_BYTES,
            ),
            ("round request, row proof request", MAX_REQUEST_BYTES + 8, MAX_PROVED_SCAN_BYTES),
            ("row proof request, frame", MAX_PROVED_SCAN_BYTES + (1 << 20), MAX_CLIENT_FRAME_BYTES),
            ("results of both lanes, row proof", 2 * MAX_CELL_BYTES, MAX_PROVED_CELLS_BYTES),
        ] {
            assert!(earlier <= later, "{stages}: {earlier} exceeds {later}");
        }
    }

    #[test]
    fn sets_of_owners_count_against_the_size_of_a_frame() {
        let owners: OwnerSet = (0..MAX_ENROLLMENTS as u32).step_by(2).map(OwnerId).collect();
        let scans = vec![(Bytes::from_static(b"scan"), owners); MAX_REQUEST_SCANS];
        assert!(check_round_request_size(&scans[..256]).is_ok());
        assert_eq!(check_round_request_size(&scans).unwrap_err().kind(), ErrorKind::Usage);
    }

    #[test]
    fn evaluation_that_takes_most_of_an_expired_attempt_is_a_usage_error() {
        assert!(check_result_time(Duration::ZERO, MAX_CHECKPOINT_AGE / 2).is_ok());
        let error = check_result_time(Duration::ZERO, MAX_CHECKPOINT_AGE * 2 / 3).unwrap_err();
        assert!(error.to_string().contains("pin"), "{error}");
        assert_eq!(error.kind(), ErrorKind::Usage);
    }

    #[test]
    fn attempt_that_its_transfer_and_evaluation_have_expired_is_not_repeated() {
        let error = check_result_time(MAX_CHECKPOINT_AGE / 2, MAX_CHECKPOINT_AGE / 3).unwrap_err();
        assert!(matches!(error, QueryError::Overloaded(_)), "{error}");
    }
}
