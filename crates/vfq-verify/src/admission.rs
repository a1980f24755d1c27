//! The checks on a write that precede `RegistryState::apply_write`.
//!
//! They need no exclusive access to the state, so they can run in parallel on any recent state.

use vfq_core::entry::{Action, Write};
use vfq_core::state::{RegistryState, Rejection};

/// Verifies the signature of `write` and any evidence that it carries.
pub fn authenticate_write(state: &RegistryState, write: &Write) -> Result<(), Rejection> {
    let signature_result = write.verify_signature(state.network(), state.catalog().steward_key());
    signature_result.map_err(|_| Rejection::InvalidSignature)?;
    verify_evidence(state, write)
}

/// Verifies the proofs in a fraud report or a challenge answer. Other writes carry none.
///
/// A caller that checks signatures with `Write::queue_signature` must also call this.
pub fn verify_evidence(_state: &RegistryState, write: &Write) -> Result<(), Rejection> {
    let unsupported =
        || Err(Rejection::InvalidEvidence("this version verifies no evidence".into()));
    match write {
        Write::AnswerChallenge(_) => unsupported(),
        Write::Request(request) if matches!(request.body.action, Action::ReportFraud { .. }) => {
            unsupported()
        }
        _ => Ok(()),
    }
}
