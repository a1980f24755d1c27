//! Verifies the results of one lane as they arrive, and adds them to an answer. It performs no I/O.
//!
//! Log proofs queue behind the results on the analyst's link. So signatures are checked and cells
//! are added up before those proofs arrive, and little work remains after the last byte.

use std::time::Duration;

use foldhash::HashMap;
use vfq_core::ids::OwnerId;
use vfq_core::round::LogProof;
use vfq_protocol::old_rounds::{ResultChunk, ResultsRequest};
use vfq_protocol::proofs::{MissingReason, Outcome};
use vfq_verify::answer::{AnswerVerifier, ContributionError, ReportedReason};
use vfq_verify::round::{
    LaneVerifier, ReceivedResult, RoundError, SignedResult, VerifiedResult, VerifiedRound,
};

use super::replies::convert_reason;
use super::scatter::{RequestId, Scatter};

/// A larger batch costs less for each signature, but holds its thread longer.
const SIGNATURE_BATCH_SIZE: usize = 500;

pub(super) struct LaneFetch {
    pub verifier: LaneVerifier,
    /// The indexes into [`AnswerVerifier::round_scans`] of the scans in this lane.
    scan_indexes: Vec<usize>,
    /// The results whose signatures have not been checked, each with its location in `slots`.
    unchecked: Vec<((RequestId, usize), ReceivedResult)>,
    /// For each request, a slot for each of its owners.
    slots: HashMap<RequestId, Vec<Slot>>,
    /// The number of owners that are asked, less the number of results so far.
    remaining_count: usize,
}

enum Slot {
    Awaited,
    /// The result waits only for its log proof.
    Signed(SignedResult),
    /// The result is unchecked, invalid or verified. The request may deliver no other.
    Closed,
}

impl LaneFetch {
    /// Returns one for each lane of `round` that holds a scan of `answer`.
    pub fn for_answer(
        round: &VerifiedRound,
        answer: &AnswerVerifier,
    ) -> Result<Vec<Self>, RoundError> {
        let digests = Vec::from_iter(answer.round_scans().iter().map(|scan| scan.digest()));
        let lanes = LaneVerifier::for_scans(round, digests.iter().copied())?.into_iter();
        let lanes = lanes.map(|verifier| {
            let is_in_lane = |&index: &usize| verifier.scans().contains(&digests[index]);
            let scan_indexes = Vec::from_iter((0..digests.len()).filter(is_in_lane));
            let count_targets = |&index: &usize| answer.round_scans()[index].bound().targets.len();
            let remaining_count = scan_indexes.iter().map(count_targets).max().unwrap_or(0);
            let (unchecked, slots) = Default::default();
            Self { verifier, scan_indexes, unchecked, slots, remaining_count }
        });
        Ok(lanes.collect())
    }

    /// Returns the owners from which any of the lane's scans lacks a result, in ascending order.
    pub fn list_missing_owners(&self, answer: &AnswerVerifier) -> Vec<OwnerId> {
        let scans = self.scan_indexes.iter().map(|&index| answer.round_scans()[index].slots());
        let mut owners =
            Vec::from_iter(scans.flat_map(|slots| slots.list_missing()).map(|missing| missing.0));
        owners.sort();
        owners.dedup();
        owners
    }

    pub fn build_request(
        &self,
        scatter: &Scatter,
        id: RequestId,
        max_opening_bytes: usize,
    ) -> ResultsRequest {
        ResultsRequest {
            lane: self.verifier.lane(),
            positions: self.verifier.positions().to_vec(),
            owners: scatter.get_request(id).owners.iter().copied().collect(),
            retried_owners: scatter.list_retried_owners(id).collect(),
            max_opening_bytes: max_opening_bytes as u32,
        }
    }

    /// Handles the outcomes that `request` has delivered.
    pub fn add_chunk(
        &mut self,
        scatter: &mut Scatter,
        answer: &mut AnswerVerifier,
        request: RequestId,
        chunk: &ResultChunk,
        now: Duration,
    ) {
        let create_slots =
            || scatter.get_request(request).owners.iter().map(|_| Slot::Awaited).collect();
        let slots = self.slots.entry(request).or_insert_with(create_slots);
        for (owner, outcome) in chunk.outcomes.iter().map_while(Result::ok) {
            match outcome {
                Outcome::Late => scatter.record_late(request, owner, now),
                Outcome::UnconfirmedLate => scatter.record_unconfirmed_late(request, owner, now),
                Outcome::Evaluating { is_costly } => {
                    scatter.record_evaluating(request, owner, is_costly, now);
                }
                Outcome::Missing(MissingReason::NotInRound) => scatter.record_loss(request, owner),
                Outcome::Missing(reason) => {
                    scatter.record_failure(request, owner, convert_reason(reason));
                }
                Outcome::Unconfirmed(reason) => {
                    scatter.record_unconfirmed(request, owner, convert_reason(reason));
                }
                // A log proof needs all of its owners, even those that another request has delivered.
                Outcome::Proof(opening) => {
                    if let Ok(index) = scatter.get_request(request).owners.binary_search(&owner)
                        && let Slot::Awaited = slots[index]
                    {
                        slots[index] = Slot::Closed;
                        self.remaining_count = self.remaining_count.saturating_sub(1);
                        scatter.record_unlogged(request, owner, now);
                        let opening = chunk.outcomes.0.slice_ref(opening);
                        let result =
                            ReceivedResult { owner, assignment: chunk.assignment, opening };
                        self.unchecked.push(((request, index), result));
                    }
                }
            }
        }
        // Batches shrink towards the end, so that the last one is short.
        if self.unchecked.len() >= self.remaining_count.clamp(1, SIGNATURE_BATCH_SIZE) {
            self.check_signatures(scatter, answer);
        }
    }

    /// Returns the results of `request` that `proof` shows to be logged.
    pub fn verify_log_proof(
        &mut self,
        scatter: &mut Scatter,
        answer: &mut AnswerVerifier,
        request: RequestId,
        proof: LogProof,
    ) -> Result<Vec<VerifiedResult>, RoundError> {
        if self.unchecked.iter().any(|((other, _), _)| *other == request) {
            self.check_signatures(scatter, answer);
        }
        let (owners, slots) = (&scatter.get_request(request).owners, self.slots.get_mut(&request));
        let slots = slots.ok_or(RoundError::WrongEntry)?;
        self.verifier.verify_log_proof(proof, |owner| {
            let slot = &mut slots[owners.binary_search(&owner).ok()?];
            let Slot::Signed(result) = std::mem::replace(slot, Slot::Closed) else { return None };
            Some(result)
        })
    }

    fn check_signatures(&mut self, scatter: &mut Scatter, answer: &mut AnswerVerifier) {
        let (sources, results): (Vec<_>, _) = self.unchecked.drain(..).unzip();
        for ((request, slot_index), result) in
            sources.into_iter().zip(self.verifier.verify_signatures(results))
        {
            match result {
                Ok(result) => {
                    self.scan_indexes
                        .iter()
                        .for_each(|&index| answer.prepare_result(index, &result));
                    let slots = self.slots.get_mut(&request).expect("add_chunk has created them");
                    slots[slot_index] = Slot::Signed(result);
                }
                Err(_) => {
                    let owner = scatter.get_request(request).owners[slot_index];
                    scatter.record_failure(request, owner, ReportedReason::InvalidProof);
                }
            }
        }
    }

    /// Adds `result` to each scan that lacks it. Fails if one of them still does.
    pub fn add_result(
        &self,
        answer: &mut AnswerVerifier,
        result: &VerifiedResult,
    ) -> Result<(), ReportedReason> {
        for &index in &self.scan_indexes {
            if answer.round_scans()[index].slots().is_missing(result.owner()) {
                answer.add_result(index, result).map_err(|error| match error {
                    ContributionError::Refused(refusal) => {
                        convert_reason(MissingReason::from(refusal))
                    }
                    _ => ReportedReason::InvalidProof,
                })?;
            }
        }
        Ok(())
    }

    pub fn report_failure(
        &self,
        answer: &mut AnswerVerifier,
        owner: OwnerId,
        reason: ReportedReason,
    ) {
        self.scan_indexes
            .iter()
            .for_each(|&index| answer.report_result_failure(index, owner, reason));
    }
}
