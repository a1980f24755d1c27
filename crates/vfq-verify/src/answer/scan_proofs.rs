//! Collects at most one verified proof from each target of one scan.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::aggregate::Aggregate;
use vfq_core::ids::OwnerId;
use vfq_core::plan::BoundScan;
use vfq_core::scan::{GroupTotals, ScanError};
use vfq_core::state::OwnerRecord;

use super::ReportedReason;
use crate::VerifiedState;
use crate::proof::{MAX_SCAN_GROUPS, ProofError, ScanVerifier, ViewCommitment};

/// The reason that a contribution is not counted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ContributionError {
    #[error("the scan does not expect a contribution from this owner")]
    Unexpected,
    #[error("the owner has already contributed to the scan")]
    Duplicate,
    #[error(transparent)]
    Proof(#[from] ProofError),
}

/// What the targets of one scan contributed, in the form in which it is saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanContributions {
    /// The proofs, by ascending owner id.
    pub proofs: Vec<(OwnerId, Bytes)>,
    /// The other targets, by ascending owner id.
    pub failures: Vec<(OwnerId, ReportedReason)>,
}

/// The verified proofs of one scan, each against its owner's root in one state.
pub struct ScanProofs {
    state: VerifiedState,
    bound: BoundScan,
    verifier: ScanVerifier,
    /// Indexed by owner id.
    slots: Vec<Slot>,
    commitments: OnceLock<Vec<Option<ViewCommitment>>>,
}

#[derive(Clone)]
enum Slot {
    Unexpected,
    Missing {
        partition: u32,
        reason: ReportedReason,
    },
    Filled {
        partition: u32,
        proof: Bytes,
    },
    /// The proof matched its root, and was dropped to keep the scan within [`MAX_SCAN_GROUPS`].
    Dropped,
}

impl ScanProofs {
    /// Expects a proof from each target of `bound`, all of which have a root in `state`.
    pub(super) fn new(state: &VerifiedState, bound: BoundScan) -> Result<Self, ScanError> {
        let mut slots = vec![Slot::Unexpected; state.owners().len()];
        for &(owner, partition) in &bound.targets {
            slots[owner.index()] = Slot::Missing { partition, reason: ReportedReason::Timeout };
        }
        let verifier = ScanVerifier::new(&bound.view, &bound.scan)?;
        Ok(Self { state: state.clone(), bound, verifier, slots, commitments: OnceLock::new() })
    }

    /// Returns the scan.
    pub fn bound(&self) -> &BoundScan {
        &self.bound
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
            match self.slots.get(owner.index()) {
                Some(&Slot::Missing { partition, .. }) => {
                    self.slots[owner.index()] = Slot::Filled { partition, proof };
                    owners.push(owner);
                }
                Some(Slot::Filled { .. }) => rejections.push((owner, ContributionError::Duplicate)),
                _ => rejections.push((owner, ContributionError::Unexpected)),
            }
        }
        self.verify_slots(owners, &mut rejections);
        // Failing the whole scan would let a few owners deny it to every analyst.
        while self.verifier.group_count() > MAX_SCAN_GROUPS {
            self.verifier.restart_with_lower_limit();
            let owners = self.list_proofs().map(|(owner, _)| owner).collect();
            self.verify_slots(owners, &mut rejections);
        }
        rejections
    }

    /// Records why the proof of `owner` is missing, if it is.
    pub(super) fn report_failure(&mut self, owner: OwnerId, reported: ReportedReason) {
        if let Some(Slot::Missing { reason, .. }) = self.slots.get_mut(owner.index()) {
            *reason = reported;
        }
    }

    /// Returns whether a proof from `owner` is still expected.
    pub fn needs_proof(&self, owner: OwnerId) -> bool {
        matches!(self.slots.get(owner.index()), Some(Slot::Missing { .. }))
    }

    /// Returns whether the totals include a proof from `owner`.
    pub fn has_proof(&self, owner: OwnerId) -> bool {
        matches!(self.slots.get(owner.index()), Some(Slot::Filled { .. }))
    }

    /// Iterates over the verified proofs, by ascending owner id.
    pub fn list_proofs(&self) -> impl Iterator<Item = (OwnerId, &Bytes)> {
        self.list_owners().zip(&self.slots).filter_map(|(owner, slot)| match slot {
            Slot::Filled { proof, .. } => Some((owner, proof)),
            _ => None,
        })
    }

    /// Iterates over the owners whose proofs are still expected, by ascending id.
    pub fn list_missing(&self) -> impl Iterator<Item = (OwnerId, ReportedReason)> {
        self.list_failures().filter(|&(owner, _)| self.needs_proof(owner))
    }

    /// Iterates over the targets that the totals do not include, by ascending id.
    pub(super) fn list_failures(&self) -> impl Iterator<Item = (OwnerId, ReportedReason)> {
        self.list_owners().zip(&self.slots).filter_map(|(owner, slot)| match slot {
            Slot::Missing { reason, .. } => Some((owner, *reason)),
            Slot::Dropped => Some((owner, ReportedReason::TooManyGroups)),
            Slot::Unexpected | Slot::Filled { .. } => None,
        })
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

    /// Returns the totals of all owners but `excluded`, and the contributions of all owners.
    pub(super) fn finish(self, excluded: &[OwnerId]) -> (GroupTotals, ScanContributions) {
        let failures = self.list_failures().collect();
        let counted: BTreeSet<_> =
            excluded.iter().filter(|&&owner| self.has_proof(owner)).collect();
        let totals = if counted.is_empty() {
            self.verifier.finish()
        } else {
            // This is rare enough that verifying again is better than a way to subtract totals.
            let owners = self.list_proofs().map(|(owner, _)| owner);
            self.recompute_totals(owners.filter(|owner| !counted.contains(owner)))
        };
        let mut proofs = Vec::with_capacity(self.bound.targets.len());
        for (id, slot) in (0..).zip(self.slots) {
            if let Slot::Filled { proof, .. } = slot {
                proofs.push((OwnerId(id), proof));
            }
        }
        (totals, ScanContributions { proofs, failures })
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
            let slot = &mut self.slots[owner.index()];
            let (Err(error), &Slot::Filled { partition, .. }) = (result, &*slot) else { continue };
            match error {
                // The caller restarts the verifier, and passes this owner again.
                ProofError::TooManyGroups => {}
                ProofError::TooManyContributions(_) => *slot = Slot::Dropped,
                error => {
                    *slot = Slot::Missing { partition, reason: ReportedReason::InvalidProof };
                    rejections.push((owner, error.into()));
                }
            }
        }
    }

    fn recompute_totals(&self, owners: impl Iterator<Item = OwnerId>) -> GroupTotals {
        let inputs = owners.map(|owner| build_input(&self.slots, self.commitments(), owner));
        let mut verifier = self.create_verifier();
        let results = verifier.verify_committed(&inputs.collect::<Vec<_>>());
        assert!(results.iter().all(Result::is_ok), "proof verification is deterministic");
        verifier.finish()
    }

    fn list_owners(&self) -> impl Iterator<Item = OwnerId> + use<> {
        (0..self.slots.len() as u32).map(OwnerId)
    }
}

/// Returns the commitment, the partition and the proof of an `owner` whose slot is filled.
fn build_input<'a>(
    slots: &'a [Slot],
    commitments: &[Option<ViewCommitment>],
    owner: OwnerId,
) -> (ViewCommitment, u32, &'a [u8]) {
    match (&slots[owner.index()], commitments[owner.index()]) {
        (Slot::Filled { partition, proof }, Some(commitment)) => (commitment, *partition, proof),
        _ => unreachable!("only the slot of an owner with a root is filled"),
    }
}
