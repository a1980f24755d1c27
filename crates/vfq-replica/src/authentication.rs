//! The checks on a write that precede [`Replica::apply_write`].
//!
//! They need no exclusive access to the state, so they can run in parallel on any recent state.
//! They depend only on facts that never change, such as an owner's root at a checkpoint.
//! `apply_write` checks what can change, such as whether that owner has been reset since.

use vfq_core::encoding::decode;
use vfq_core::entry::{Action, EvidenceSubject, Request, RootUpdate, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::Signed;
use vfq_core::state::{Catalog, RegistryState};
use vfq_row_proof::verify_transition;
use vfq_verify::Trust;
use vfq_verify::fraud::{EvidenceError, FraudProof};

use crate::Rejection;

/// Verifies the signature of `write` and any evidence that it carries.
pub fn authenticate_write(state: &RegistryState, write: &Write) -> Result<(), Rejection> {
    let signature_result = write.verify_signature(state.network(), state.catalog().steward_key());
    signature_result.map_err(|_| Rejection::InvalidSignature)?;
    verify_evidence(state, write)
}

/// Verifies the proofs in a root update, or in an old fraud report or challenge answer.
///
/// A caller that checks signatures with `Write::queue_signature` must also call this.
pub fn verify_evidence(state: &RegistryState, write: &Write) -> Result<(), Rejection> {
    match write {
        Write::UpdateRoot(update) => verify_row_transition(state, update),
        _ if state.catalog().format_version() < FormatVersion::V4 => {
            vfq_legacy::verify_logged_evidence(state, write)
                .map_err(|error| reject_evidence(format!("{error:#}")))
        }
        Write::Request(Signed {
            body: Request { action: Action::ReportFraud { subject, evidence }, .. },
            ..
        }) => verify_fraud_proof(state.catalog(), subject, evidence),
        // Their evidence opens views. Admission also refuses them.
        Write::AnswerChallengeV1(_)
        | Write::Request(Signed {
            body: Request { action: Action::ReportFraudV1 { .. }, .. },
            ..
        }) => Err(reject_evidence("the evidence is of format version 1")),
        _ => Ok(()),
    }
}

fn verify_row_transition(state: &RegistryState, update: &RootUpdate) -> Result<(), Rejection> {
    let (root, transition) = (&update.root.body, &update.row_transition);
    if root.legacy_views.is_none() && root.row_count > 0 && root.counters.page_count == 0 {
        return Err(reject_evidence("a root of format version 4 has rows, but page_count 0"));
    }
    let logged = state.get_owner(root.owner).and_then(|record| record.root.as_ref());
    // Versions never fall, so such a root is a retry or a conflict, and is never logged.
    let is_outdated = logged.is_some_and(|logged| root.version <= logged.body.version);
    if is_outdated || root.row_commitment.is_none() {
        return Ok(());
    }
    verify_transition(state.network(), root, transition).map_err(reject_evidence)
}

/// Verifies that `evidence` is an encoded fraud proof about `subject`.
pub fn verify_fraud_proof(
    catalog: &Catalog,
    subject: &EvidenceSubject,
    evidence: &[u8],
) -> Result<(), Rejection> {
    let proof: FraudProof = decode(evidence).map_err(reject_evidence)?;
    check_match(
        proof
            .verify(&Trust::from_catalog(catalog), catalog)
            .map(|_| proof.to_subject() == *subject),
    )
}

/// Fails unless evidence is valid and matches its write.
fn check_match(is_match: Result<bool, EvidenceError>) -> Result<(), Rejection> {
    match is_match.map_err(reject_evidence)? {
        true => Ok(()),
        false => Err(reject_evidence(EvidenceError::UnrelatedWrite)),
    }
}

fn reject_evidence(reason: impl ToString) -> Rejection {
    Rejection::InvalidEvidence(reason.to_string())
}
