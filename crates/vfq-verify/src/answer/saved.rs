//! Verifies an answer from row proofs alone, which is how it is saved.
//!
//! A tag convinces only its recipient. A row proof shows anyone that its cells follow from a root
//! of the checkpoint, so a saved answer needs neither the round nor its blocks.

use std::collections::BTreeMap;

use vfq_core::ids::OwnerId;

use super::{
    AcceptedStatement, AnswerError, AnswerVerifier, CommittedAnswer, ContributionError,
    ExclusionReason, GroupBudget, PROVE_ALL, ReportedReason, VerifiedAnswer,
};
use crate::VerifiedState;
use crate::row_proof::{RowProof, RowProofError, RowProofInput, VerifiedRowProof};

/// Has the result of [`verify_row_proofs`](crate::row_proof::verify_row_proofs). It can use several
/// threads.
pub type RowProofVerifier<'a> = &'a mut dyn FnMut(
    &VerifiedState,
    &[RowProofInput],
) -> Vec<Result<VerifiedRowProof, RowProofError>>;

impl AnswerVerifier {
    /// Returns the answer in which each statement includes exactly the owners in its item of
    /// `row_proofs`. The state or `exclusions` must exclude its other owners.
    pub fn verify_saved(
        mut self,
        exclusions: &BTreeMap<OwnerId, ReportedReason>,
        row_proofs: &[BTreeMap<OwnerId, RowProof>],
        verify_row_proofs: RowProofVerifier,
        mut budget: GroupBudget,
    ) -> Result<VerifiedAnswer, AnswerError> {
        let (expected, actual) = (self.statements.len(), row_proofs.len());
        if actual != expected {
            return Err(AnswerError::ProofListCount { expected, actual });
        }
        for (&owner, &reason) in exclusions {
            self.participants.exclude_owner(owner, ExclusionReason::Reported(reason));
        }
        for ((_, plan), proofs) in self.statements.iter().zip(row_proofs) {
            let included = self.participants.build_report(&plan.selected_owners).included;
            if let Some(&owner) = included.iter().find(|owner| !proofs.contains_key(owner)) {
                return Err(AnswerError::MissingRowProof(owner));
            }
        }
        self.add_proved_cells(row_proofs, &mut budget)?;
        if let Some(owner) = self.list_slots().find_map(|slots| slots.find_dropped_owner()) {
            return Err(AnswerError::Contribution {
                owner,
                error: ContributionError::TooManyGroups,
            });
        }
        // Nothing is missing but the excluded owners, whose reasons must stay as they are.
        let participants = self.participants.clone();
        let mut answer = self.into_committed().require_proofs(PROVE_ALL)?;
        answer.participants = participants;
        answer.add_saved_proofs(row_proofs, verify_row_proofs)?;
        answer.finish()
    }

    /// Adds the cells of each statement's `row_proofs`, which must be of included owners.
    pub(super) fn add_proved_cells(
        &mut self,
        row_proofs: &[BTreeMap<OwnerId, RowProof>],
        budget: &mut GroupBudget,
    ) -> Result<(), AnswerError> {
        let mut remaining_scans = &mut self.round_scans[..];
        for ((_, plan), proofs) in self.statements.iter().zip(row_proofs) {
            let scans = remaining_scans.split_off_mut(..plan.row_scans.len());
            let scans = scans.expect("each scan of a plan has its results");
            let included = self.participants.build_report(&plan.selected_owners).included;
            for (&owner, proof) in proofs {
                let error = ContributionError::Unexpected;
                included
                    .binary_search(&owner)
                    .map_err(|_| AnswerError::Contribution { owner, error })?;
                let targets = scans.iter_mut().filter(|scan| scan.slots.is_missing(owner));
                // The verification of the proof rejects a wrong number of cells.
                for (scan, cells) in targets.zip(&proof.cells) {
                    scan.add_saved_cells(owner, cells.clone(), budget)?;
                }
            }
        }
        Ok(())
    }
}

impl CommittedAnswer {
    /// Verifies and adds each statement's `row_proofs`, whose cells the answer has.
    pub(super) fn add_saved_proofs(
        &mut self,
        row_proofs: &[BTreeMap<OwnerId, RowProof>],
        verify_row_proofs: RowProofVerifier,
    ) -> Result<(), AnswerError> {
        let mut inputs = Vec::new();
        for (statement, proofs) in self.statements.iter().zip(row_proofs) {
            for (scans, owners) in statement.group_owners(proofs.keys().copied()) {
                inputs.extend(owners.into_iter().map(|owner| RowProofInput {
                    owner,
                    scans: scans.clone(),
                    proof: proofs[&owner].clone(),
                }));
            }
        }
        let results = verify_row_proofs(&self.state, &inputs);
        for (&RowProofInput { owner, .. }, result) in inputs.iter().zip(results) {
            self.add_row_proof(&result.map_err(|error| AnswerError::RowProof { owner, error })?);
        }
        Ok(())
    }
}

impl VerifiedAnswer {
    /// Returns the excluded owners, each with the reason to give if the state implies no other.
    pub fn list_saved_exclusions(&self) -> BTreeMap<OwnerId, ReportedReason> {
        let exclusions = self.summary.statements.iter().flat_map(|other| &other.owners.excluded);
        let reasons = exclusions.map(|exclusion| {
            let (owner, mut statements) = (exclusion.owner, self.statements().iter());
            let lacks_cells = |statement: &AcceptedStatement| statement.read_cells(owner).is_none();
            let reason = match exclusion.reason {
                ExclusionReason::Reported(ReportedReason::NoRowProof) => ReportedReason::NoRowProof,
                ExclusionReason::Reported(reason) if statements.any(lacks_cells) => reason,
                ExclusionReason::CrossCheckFailed
                    if statements.any(|other| other.row_proofs.contains_key(&owner)) =>
                {
                    ReportedReason::CrossCheckFailed
                }
                _ => ReportedReason::OtherStatement,
            };
            (owner, reason)
        });
        reasons.collect()
    }

    /// Returns for each statement the row proofs of its included owners, or `None` if one is
    /// missing or [shared](VerifiedRowProof::is_shared).
    pub fn list_saved_proofs(&self) -> Option<Vec<Vec<&VerifiedRowProof>>> {
        let statements = self.statements().iter().zip(&self.summary.statements);
        let proofs = statements.map(|(statement, summary)| {
            let proofs =
                summary.owners.included.iter().map(|owner| statement.row_proofs.get(owner));
            proofs.map(|proof| proof.filter(|proof| !proof.is_shared())).collect()
        });
        proofs.collect()
    }
}
