//! Answers the audit challenges that the registry logs for this owner.

use std::sync::Arc;

use vfq_core::encoding::encode;
use vfq_core::entry::Write;
use vfq_core::ids::MemberId;
use vfq_core::state::OwnerState;
use vfq_net::Prover;
use vfq_net::proofs::{MissingReason, ProofRequest};

use crate::context::Context;
use crate::coordinators::sleep_before_retry;

/// Stands for the analyst of a challenge, whose answer every reader of the log can see.
pub const CHALLENGER: MemberId = MemberId(u32::MAX);

/// Answers each open challenge until the owner stops.
pub async fn answer_challenges(context: Arc<Context>) {
    let mut min_size = 0;
    loop {
        let challenged = context.coordinators.wait_for_state(move |state| {
            state.checkpoint().size() >= min_size && state.record().open_challenge().is_some()
        });
        if let Some(answer) = build_answer(&context, &*challenged.await) {
            match context.coordinators.submit_write(&answer).await {
                Ok(receipt) => {
                    min_size = receipt.index + 1;
                    continue;
                }
                Err(error) => {
                    context.report_error(format_args!("cannot answer a challenge: {error}"))
                }
            }
        }
        sleep_before_retry().await;
    }
}

/// Returns `None` while the owner cannot prove its logged version. It withdraws a view only if it
/// has declined it, because a withdrawal lasts until a reset.
fn build_answer(context: &Context, state: &OwnerState) -> Option<Write> {
    let record = state.record();
    let scan = encode(&record.open_challenge()?.scan);
    let request =
        ProofRequest { analyst: CHALLENGER, version: record.current_root()?.version, scan: &scan };
    let mut proof = Vec::new();
    let proof = match context.handler.prove(request, &mut proof) {
        Ok(()) => Some(proof),
        Err(MissingReason::Declined) => None,
        Err(_) => return None,
    };
    Write::sign_challenge_answer(record, proof, state.catalog().network(), &context.identity.key)
}
