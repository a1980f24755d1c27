//! Collects at most one verified proof from each target of one scan.

use bytes::Bytes;
use vfq_core::ids::OwnerId;
use vfq_core::plan::BoundScan;
use vfq_core::root::OwnerRoot;
use vfq_core::scan::{GroupTotals, ScanError};

use super::ReportedReason;
use crate::VerifiedState;
use crate::proof::{ProofError, ProofInput, ScanVerifier};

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

/// The verified proofs of one scan, each against its owner's root in one state.
pub struct ScanProofs {
    state: VerifiedState,
    bound: BoundScan,
    verifier: ScanVerifier,
    /// Indexed by owner id.
    slots: Vec<Slot>,
    /// Whether `verifier` has added a proof that was removed afterwards.
    has_stale_totals: bool,
}

#[derive(Clone)]
enum Slot {
    Unexpected,
    Missing { partition: u32, reason: ReportedReason },
    Filled { partition: u32, proof: Bytes },
}

impl ScanProofs {
    /// Expects a proof from each target of `bound` that has a root in `state`.
    pub fn new(state: &VerifiedState, bound: BoundScan) -> Result<Self, ScanError> {
        let mut slots = vec![Slot::Unexpected; state.owners().len()];
        for &(owner, partition) in &bound.targets {
            if get_root(state, owner).is_some() {
                slots[owner.index()] = Slot::Missing { partition, reason: ReportedReason::Timeout };
            }
        }
        let verifier = ScanVerifier::new(&bound.view, &bound.scan)?;
        Ok(Self { state: state.clone(), bound, verifier, slots, has_stale_totals: false })
    }

    /// Returns the scan.
    pub fn bound(&self) -> &BoundScan {
        &self.bound
    }

    /// Returns the root that a proof from `owner` must match.
    pub fn get_root(&self, owner: OwnerId) -> Option<&OwnerRoot> {
        get_root(&self.state, owner)
    }

    /// Verifies `contributions` as one batch, keeps the valid ones and returns the others.
    pub fn add_contributions(
        &mut self,
        contributions: impl IntoIterator<Item = (OwnerId, Bytes)>,
    ) -> Vec<(OwnerId, ContributionError)> {
        // Slots are filled before verification, so that a duplicate within the batch is found too.
        let (mut owners, mut rejections) = (Vec::new(), Vec::new());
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
        let inputs = build_inputs(&self.state, &self.slots, owners);
        let invalid: Vec<_> = (inputs.iter().zip(self.verifier.verify_batch(&inputs)))
            .filter_map(|(input, result)| Some((input.root.owner, input.partition, result.err()?)))
            .collect();
        for (owner, partition, error) in invalid {
            let reason = ReportedReason::InvalidProof;
            self.slots[owner.index()] = Slot::Missing { partition, reason };
            rejections.push((owner, error.into()));
        }
        rejections
    }

    /// Verifies and adds the proofs in `earlier` of the owners whose roots have not changed.
    pub fn reuse_proofs(&mut self, earlier: &Self) {
        let unchanged: Vec<_> = (earlier.list_proofs())
            .filter(|&(owner, _)| earlier.get_root(owner) == self.get_root(owner))
            .map(|(owner, proof)| (owner, proof.clone()))
            .collect();
        self.add_contributions(unchanged);
    }

    /// Records why the proof of `owner` is missing, if it is.
    pub fn report_failure(&mut self, owner: OwnerId, reported: ReportedReason) {
        if let Some(Slot::Missing { reason, .. }) = self.slots.get_mut(owner.index()) {
            *reason = reported;
        }
    }

    /// Stops expecting a proof from `owner`, and removes from the totals any that it has given.
    pub fn remove_owner(&mut self, owner: OwnerId) {
        if let Some(slot) = self.slots.get_mut(owner.index()) {
            self.has_stale_totals |= matches!(slot, Slot::Filled { .. });
            *slot = Slot::Unexpected;
        }
    }

    /// Returns the verified proof of `owner`.
    pub fn get_proof(&self, owner: OwnerId) -> Option<&Bytes> {
        match self.slots.get(owner.index())? {
            Slot::Filled { proof, .. } => Some(proof),
            _ => None,
        }
    }

    /// Iterates over the verified proofs, by ascending owner id.
    pub fn list_proofs(&self) -> impl Iterator<Item = (OwnerId, &Bytes)> {
        self.list_owners().filter_map(|owner| Some((owner, self.get_proof(owner)?)))
    }

    /// Iterates over the owners whose proofs are still expected, by ascending id.
    pub fn list_missing(&self) -> impl Iterator<Item = (OwnerId, ReportedReason)> {
        self.list_owners().zip(&self.slots).filter_map(|(owner, slot)| match slot {
            Slot::Missing { reason, .. } => Some((owner, *reason)),
            _ => None,
        })
    }

    /// Returns the totals of the verified proofs, with each owner's id as its partition.
    /// This verifies the proofs a second time.
    pub fn compute_totals_by_owner(&self) -> GroupTotals {
        self.recompute_totals(|input| input.root.owner.0)
    }

    /// Returns the totals of the verified proofs, and those proofs by ascending owner id.
    pub fn finish(self) -> (GroupTotals, Vec<(OwnerId, Bytes)>) {
        let totals = if self.has_stale_totals {
            self.recompute_totals(|input| input.partition)
        } else {
            self.verifier.finish()
        };
        let mut proofs = Vec::with_capacity(self.bound.targets.len());
        for (owner, slot) in (0..).map(OwnerId).zip(self.slots) {
            if let Slot::Filled { proof, .. } = slot {
                proofs.push((owner, proof));
            }
        }
        (totals, proofs)
    }

    fn recompute_totals(&self, get_partition: fn(&ProofInput) -> u32) -> GroupTotals {
        let mut inputs = build_inputs(&self.state, &self.slots, self.list_owners());
        inputs.iter_mut().for_each(|input| input.partition = get_partition(input));
        let mut verifier = ScanVerifier::new(&self.bound.view, &self.bound.scan)
            .expect("ScanProofs::new accepted the scan");
        let results = verifier.verify_batch(&inputs);
        assert!(results.iter().all(Result::is_ok), "proof verification is deterministic");
        verifier.finish()
    }

    fn list_owners(&self) -> impl Iterator<Item = OwnerId> + use<> {
        (0..self.slots.len() as u32).map(OwnerId)
    }
}

fn get_root(state: &VerifiedState, owner: OwnerId) -> Option<&OwnerRoot> {
    state.get_owner(owner)?.current_root()
}

fn build_inputs<'a>(
    state: &'a VerifiedState,
    slots: &'a [Slot],
    owners: impl IntoIterator<Item = OwnerId>,
) -> Vec<ProofInput<'a>> {
    let inputs = owners.into_iter().filter_map(|owner| {
        let Slot::Filled { partition, proof } = &slots[owner.index()] else { return None };
        let root = get_root(state, owner).expect("only owners with a root are expected");
        Some(ProofInput { root, partition: *partition, proof })
    });
    inputs.collect()
}
