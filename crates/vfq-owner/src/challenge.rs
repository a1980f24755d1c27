//! Answers the challenges that the registry logs for this owner.
//!
//! It answers them two at a time, oldest first and on threads of their own, so no
//! other work makes it miss one. Neither the disclosure limits nor the rate limits apply: an answer
//! goes only to the registry, and has only cells that the owner has already given the challenger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::sleep;
use vfq_core::encoding::encode;
use vfq_core::entry::{ChallengeAnswer, Write};
use vfq_core::ids::MemberId;
use vfq_core::keys::Signed;
use vfq_core::schema::Attribute;
use vfq_core::state::{CONCURRENT_CHALLENGE_COUNT, Challenge, OwnerState};
use vfq_row_proof::prove_scans;
use vfq_verify::fraud::{AnswerEvidence, ChallengeTask};
use vfq_verify::row_proof::RowProof;

use crate::commitment::Commitment;
use crate::context::Context;
use crate::coordinators::{UploadTime, sleep_before_retry};
use crate::error::OwnerError;
use crate::segments::SegmentStore;
use crate::workers::Queue;

/// Stands for the analyst of a challenge.
pub const CHALLENGER: MemberId = MemberId(u32::MAX);

/// The delay after a failed proof, which may have sealed all rows again.
const PROOF_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Answers each open challenge until the owner stops.
pub async fn answer_challenges(context: Arc<Context>) {
    let context = &context;
    let challenges = stream::unfold(BTreeSet::new(), |mut started_indexes| async move {
        let find_challenge = |state: &OwnerState| {
            let mut open = state.record().challenges.list_open();
            open.find(|challenge| !started_indexes.contains(&challenge.entry_index)).cloned()
        };
        let state = context.coordinators.wait_for_state(|state| find_challenge(state).is_some());
        let state = state.await;
        let challenge = find_challenge(&state).expect("the state has a challenge");
        started_indexes.retain(|&index| is_open(&state, index));
        started_indexes.insert(challenge.entry_index);
        Some(((state, challenge), started_indexes))
    });
    let answers = challenges.for_each_concurrent(
        CONCURRENT_CHALLENGE_COUNT,
        |(state, challenge)| async move {
            let entry_index = challenge.entry_index;
            let closure = context.coordinators.wait_for_state(|state| !is_open(state, entry_index));
            tokio::select! {
                () = answer_challenge(context, &state, challenge) => {}
                _ = closure => {}
            }
        },
    );
    answers.await;
}

fn is_open(state: &OwnerState, entry_index: u64) -> bool {
    state.record().challenges.list_open().any(|challenge| challenge.entry_index == entry_index)
}

/// Returns once the answer is logged, or once it is certain that there is none.
async fn answer_challenge(context: &Arc<Context>, state: &OwnerState, challenge: Challenge) {
    let (challenge_index, claim_digest) = (challenge.entry_index, challenge.claim_digest);
    let report_error = |error: String| {
        context.report_error(format_args!(
            "cannot answer the challenge at log index {challenge_index}: {error}"
        ));
    };
    let evidence = loop {
        let (catalog, challenge) = (state.catalog().clone(), challenge.clone());
        let job = move |context: &Context| prove_claim(context, catalog.attributes(), &challenge);
        match context.run_job(Queue::ChallengeProof, job).await {
            Ok(evidence) => break evidence,
            Err(OwnerError::InvalidInput(reason)) => return report_error(reason),
            Err(error) => report_error(error.to_string()),
        }
        sleep(PROOF_RETRY_DELAY).await;
    };
    context.handler.wait_for_query_log().await;
    let (owner, key) = (context.identity.owner_id, &context.identity.key);
    let answer =
        ChallengeAnswer { owner, public_key: key.public_key(), challenge_index, claim_digest };
    let write = Write::AnswerChallenge(Signed::sign(answer, state.catalog().network(), key));
    let mut upload_time = UploadTime::new(evidence.len());
    while let Err(error) =
        context.coordinators.submit_large_write(&write, &evidence, &mut upload_time).await
    {
        report_error(error.to_string());
        sleep_before_retry().await;
    }
}

/// Returns the encoded [`AnswerEvidence`]. [`OwnerError::InvalidInput`] means that none exists.
fn prove_claim(
    context: &Context,
    schema: &[Attribute],
    challenge: &Challenge,
) -> Result<Bytes, OwnerError> {
    let refuse = |reason: &str| OwnerError::InvalidInput(reason.into());
    let task = ChallengeTask::decrypt(challenge, &context.identity.key)
        .ok_or_else(|| refuse("its task is not encrypted to this owner's key"))?;
    let (root, scans) = (&task.context, task.as_scans());
    #[cfg(feature = "simulation")]
    if context.withholds_row_proof(CHALLENGER) {
        return Err(refuse("the interceptor withholds the proof"));
    }
    let commitment = Commitment {
        rows: task.commitment.clone(),
        purged_count: task.counters.purged_count,
        retraction_segment_row_counts: task.retraction_segment_row_counts.clone(),
    };
    let store = SegmentStore::new(context, schema);
    let proved = store.read_segments(
        &commitment,
        |_, _| true,
        |lists| prove_scans(root, schema, lists, scans),
    )?;
    // A refusal also tells the challenger something about the cells, so it is logged too.
    if let Some(query_buffer) = &context.handler.query_buffer {
        query_buffer.record_row_scan(CHALLENGER, root.version, &task.scan, None);
    }
    if task.hash_cells(&proved.cells[0]) != challenge.claim_digest {
        return Err(refuse("the challenged cells differ from those of the committed rows"));
    }
    let proof = RowProof::new(scans, schema, proved);
    Ok(encode(&AnswerEvidence { task, proof }).into())
}
