//! Collects at most one verified tree proof from each target of one view scan.

use std::sync::OnceLock;

use bytes::Bytes;
use vfq_core::aggregate::Aggregate;
use vfq_core::ids::OwnerId;
use vfq_core::scan::ScanError;
use vfq_core::state::OwnerRecord;
use vfq_plan::BoundScan;

use super::scan_summary::ScanSummary;
use super::{ContributionError, ScanContributions, Slots};
use crate::VerifiedState;
use crate::proof::{MAX_SCAN_GROUPS, ProofError, ScanVerifier, ViewCommitment};

/// The verified proofs of one scan, each against its owner's root in one state.
pub struct ScanProofs {
    state: VerifiedState,
    bound: BoundScan,
    verifier: ScanVerifier,
    pub(super) slots: Slots,
    commitments: OnceLock<Vec<Option<ViewCommitment>>>,
}

impl ScanProofs {
    /// Expects a proof from each target of `bound`, all of which have a root in `state`.
    pub(super) fn new(state: &VerifiedState, bound: BoundScan) -> Result<Self, ScanError> {
        let slots = Slots::new(state.owners().len(), &bound.targets);
        let verifier = ScanVerifier::new(&bound.view, &bound.scan)?;
        Ok(Self { state: state.clone(), bound, verifier, slots, commitments: OnceLock::new() })
    }

    /// Returns the scan.
    pub fn bound(&self) -> &BoundScan {
        &self.bound
    }

    /// Returns which targets have contributed.
    pub fn slots(&self) -> &Slots {
        &self.slots
    }

    /// Returns what each owner's proof must match, indexed by owner id.
    pub fn commitments(&self) -> &[Option<ViewCommitment>] {
        // Roots are rarely in cache. One pass in order overlaps the misses.
        self.commitments.get_or_init(|| {
            let roots = self.state.owners().map(OwnerRecord::current_root);
            roots.map(|root| Some(self.verifier.select_commitment(root?))).collect()
        })
    }

    /// Verifies `contributions` as one batch, and returns the invalid ones.
    pub(super) fn add_contributions(
        &mut self,
        contributions: impl IntoIterator<Item = (OwnerId, Bytes)>,
    ) -> Vec<(OwnerId, ContributionError)> {
        // Slots are filled before verification, so that a duplicate within the batch is found too.
        let (contributions, mut rejections) = (contributions.into_iter(), Vec::new());
        let mut owners = Vec::with_capacity(contributions.size_hint().0);
        for (owner, proof) in contributions {
            match self.slots.fill(owner, proof) {
                Ok(_) => owners.push(owner),
                Err(error) => rejections.push((owner, error)),
            }
        }
        self.verify_slots(owners, &mut rejections);
        // Failing the whole scan would let a few owners deny it to every analyst.
        while self.verifier.group_count() > MAX_SCAN_GROUPS {
            self.verifier.restart_with_lower_limit();
            let owners = self.slots.list_filled().map(|(owner, _)| owner).collect();
            self.verify_slots(owners, &mut rejections);
        }
        rejections
    }

    /// Returns a verifier for this scan that has no totals yet.
    pub(super) fn create_verifier(&self) -> ScanVerifier {
        ScanVerifier::new(&self.bound.view, &self.bound.scan)
            .expect("ScanProofs::new accepted the scan")
    }

    /// Applies [`ScanVerifier::read_accepted_proof`] to the proof of `owner`, which must have one.
    pub(super) fn read_owner_totals(
        &self,
        reader: &mut ScanVerifier,
        owner: OwnerId,
    ) -> Vec<(usize, Aggregate)> {
        let (commitment, _, proof) = build_input(&self.slots, self.commitments(), owner);
        reader.read_accepted_proof(proof, commitment.row_count)
    }

    pub(super) fn finish(self) -> (ScanSummary, ScanContributions) {
        (self.verifier.into(), self.slots.into_contributions())
    }

    /// Returns the totals of all owners but the ascending `excluded`.
    pub(super) fn summarize_except(&self, excluded: &[OwnerId]) -> ScanSummary {
        let inputs = (self.slots.list_filled_except(excluded))
            .map(|(owner, ..)| build_input(&self.slots, self.commitments(), owner));
        let mut verifier = self.create_verifier();
        let results = verifier.verify_committed(&inputs.collect::<Vec<_>>());
        assert!(results.iter().all(Result::is_ok), "proof verification is deterministic");
        verifier.into()
    }

    /// Adds the proofs in the filled slots of `owners` to the totals, or empties those slots.
    fn verify_slots(
        &mut self,
        owners: Vec<OwnerId>,
        rejections: &mut Vec<(OwnerId, ContributionError)>,
    ) {
        let (slots, commitments) = (&self.slots, self.commitments());
        let inputs: Vec<_> =
            owners.iter().map(|&owner| build_input(slots, commitments, owner)).collect();
        for (owner, result) in owners.into_iter().zip(self.verifier.verify_committed(&inputs)) {
            match result {
                // After `TooManyGroups`, the caller restarts the verifier with this owner.
                Ok(()) | Err(ProofError::TooManyGroups) => {}
                Err(ProofError::TooManyContributions(_)) => self.slots.drop_contribution(owner),
                Err(error) => {
                    self.slots.reject(owner);
                    rejections.push((owner, error.into()));
                }
            }
        }
    }
}

/// Returns the commitment, the partition and the proof of an `owner` whose slot is filled.
fn build_input<'a>(
    slots: &'a Slots,
    commitments: &[Option<ViewCommitment>],
    owner: OwnerId,
) -> (ViewCommitment, u32, &'a [u8]) {
    match (slots.get_contribution(owner), commitments[owner.index()]) {
        (Some((partition, proof)), Some(commitment)) => (commitment, partition, proof),
        _ => unreachable!("only the slot of an owner with a root is filled"),
    }
}
