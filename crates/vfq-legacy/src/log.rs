//! Checks the evidence in the log entries of network formats 1 to 3, which can open views.

use anyhow::{Context, Result, ensure};
use vfq_core::encoding::decode;
use vfq_core::entry::{Action, ChallengeAnswerV1, Write};
use vfq_core::state::{Catalog, RegistryState};
use vfq_verify::Trust;

use crate::fraud::{version1, version2};
use crate::tree::verify_tree_proof;
use crate::view_scan::get_view;

/// Verifies the evidence in `write` if that is a fraud report, or the answer to a challenge of
/// format 1. `state` must precede the network's upgrade to format 4.
pub fn verify_logged_evidence(state: &RegistryState, write: &Write) -> Result<()> {
    match write {
        Write::AnswerChallengeV1(answer) => verify_challenge_answer(state, &answer.body),
        Write::Request(request) => verify_fraud_report(state.catalog(), &request.body.action),
        _ => Ok(()),
    }
}

fn verify_challenge_answer(state: &RegistryState, answer: &ChallengeAnswerV1) -> Result<()> {
    let challenge = (state.get_owner(answer.owner).and_then(|record| record.challenges.as_v1()))
        .filter(|challenge| challenge.entry_index == answer.challenge_index)
        .with_context(|| format!("log index {} holds no challenge", answer.challenge_index))?;
    if let Some(proof) = &answer.proof {
        let view = get_view(state.catalog(), challenge.scan.view)?;
        verify_tree_proof(view, &challenge.scan, &answer.root.body, proof)?;
    }
    Ok(())
}

fn verify_fraud_report(catalog: &Catalog, action: &Action) -> Result<()> {
    let trust = &Trust::from_catalog(catalog);
    let is_match = match action {
        Action::ReportFraudV1 { subject, evidence } => {
            let proof: version1::FraudProof = decode(evidence)?;
            proof.verify(trust, catalog)?;
            proof.to_subject() == *subject
        }
        Action::ReportFraud { subject, evidence } => {
            let proof: version2::FraudProof = decode(evidence)?;
            proof.verify(trust, catalog)?;
            proof.to_subject() == *subject
        }
        _ => true,
    };
    ensure!(is_match, "the evidence does not match its write");
    Ok(())
}
