//! The checks on a write that precede `RegistryState::apply_write`.
//!
//! They need no exclusive access to the state, so they can run in parallel on any recent state.
//! They depend only on facts that never change, such as the scan of the challenge at a log index.
//! `apply_write` checks what can change, such as whether that challenge is still open.

use vfq_core::encoding::decode;
use vfq_core::entry::{Accusation, Action, ChallengeAnswer, Request, RootUpdate, Write};
use vfq_core::ids::NetworkId;
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{RegistryState, Rejection};
use vfq_row_proof::{RootContext, verify_transition};

use crate::Trust;
use crate::fraud::{FraudProof, get_view, verify_scan};

/// Verifies the signature of `write` and any evidence that it carries.
pub fn authenticate_write(state: &RegistryState, write: &Write) -> Result<(), Rejection> {
    let signature_result = write.verify_signature(state.network(), state.catalog().steward_key());
    signature_result.map_err(|_| Rejection::InvalidSignature)?;
    verify_evidence(state, write)
}

/// Verifies the proofs in a root update, a fraud report or a challenge answer.
///
/// A caller that checks signatures with `Write::queue_signature` must also call this.
pub fn verify_evidence(state: &RegistryState, write: &Write) -> Result<(), Rejection> {
    match write {
        Write::UpdateRoot(update) => verify_row_transition(state, update),
        Write::AnswerChallenge(answer) => verify_challenge_answer(state, &answer.body),
        Write::Request(Signed {
            body: Request { action: Action::ReportFraud { accusation, evidence }, .. },
            ..
        }) => verify_fraud_report(state, accusation, evidence),
        _ => Ok(()),
    }
}

/// Returns what row proofs at `root` are verified against, or `None` if it has no row commitment.
pub fn build_root_context(network: NetworkId, root: &OwnerRoot) -> Option<RootContext> {
    let OwnerRoot { owner, version, row_count, .. } = *root;
    Some(RootContext {
        network,
        owner,
        version,
        row_count,
        commitment: root.row_commitment.as_ref()?.hash,
    })
}

fn verify_row_transition(state: &RegistryState, update: &RootUpdate) -> Result<(), Rejection> {
    let (root, transition) = (&update.root.body, &update.row_transition);
    let logged = state.get_owner(root.owner).and_then(|record| record.root.as_ref());
    // Versions never fall, so such a root is a retry or a conflict, and is never logged.
    let is_outdated = logged.is_some_and(|logged| root.version <= logged.body.version);
    match build_root_context(state.network(), root).filter(|_| !is_outdated) {
        Some(context) => {
            verify_transition(&context, transition.base, &transition.proof).map_err(reject_evidence)
        }
        None => Ok(()),
    }
}

fn verify_challenge_answer(
    state: &RegistryState,
    answer: &ChallengeAnswer,
) -> Result<(), Rejection> {
    let challenge = (state.get_owner(answer.owner).and_then(|record| record.challenge.as_deref()))
        .filter(|challenge| challenge.entry_index == answer.challenge_index)
        .ok_or(Rejection::UnknownChallenge(answer.challenge_index))?;
    if let Some(proof) = &answer.proof {
        let view = get_view(state.catalog(), challenge.scan.view).map_err(reject_evidence)?;
        verify_scan(view, &challenge.scan, &answer.root.body, proof).map_err(reject_evidence)?;
    }
    Ok(())
}

fn verify_fraud_report(
    state: &RegistryState,
    accusation: &Accusation,
    evidence: &[u8],
) -> Result<(), Rejection> {
    let proof: FraudProof = decode(evidence).map_err(reject_evidence)?;
    if proof.to_accusation() != *accusation {
        return Err(reject_evidence("the fraud proof does not match its accusation"));
    }
    proof
        .verify(&Trust::from_catalog(state.catalog()), state.catalog())
        .map(drop)
        .map_err(reject_evidence)
}

fn reject_evidence(reason: impl ToString) -> Rejection {
    Rejection::InvalidEvidence(reason.to_string())
}
