//! The evidence from which the results of one scan can be verified again, offline.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::round::old::RoundProof;
use vfq_core::round::{LogOrder, LogProof};

use super::{LaneVerifier, RoundError, VerifiedResult, VerifiedRound};
use crate::{Trust, VerifiedState};

/// Some owners' results for one scan. It shows no cells of the round's other scans.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedResults {
    /// The round.
    pub round: RoundProof,
    /// Each proof with the assignment and the opening of each of its owners, by ascending owner.
    pub batches: Vec<(LogProof, Vec<(Hash, Bytes)>)>,
}

impl SavedResults {
    /// Saves the scan with `digest` from `results`, which are of distinct owners in one round.
    /// Returns `None` if there is no result, or if one lacks that scan.
    pub fn new(results: &[VerifiedResult], digest: &Hash) -> Option<Self> {
        let round = RoundProof::clone(&results.first()?.round().proof);
        let mut results = Vec::from_iter(results);
        results.sort_by_key(|result| (Arc::as_ptr(&result.batch), result.owner()));
        let batches = results.chunk_by(|left, right| Arc::ptr_eq(&left.batch, &right.batch));
        let mut batches = Vec::from_iter(batches);
        batches.sort_by_key(|results| results[0].owner());
        let batches = batches.into_iter().map(|results| save_batch(results, digest));
        Some(Self { round, batches: batches.collect::<Option<_>>()? })
    }

    /// Verifies every result for the scan with `digest`, in the round that `state` closes.
    pub fn verify(
        self,
        trust: &Trust,
        state: &VerifiedState,
        digest: Hash,
        order: &mut LogOrder,
    ) -> Result<Vec<VerifiedResult>, RoundError> {
        let round = VerifiedRound::verify(trust, state, self.round, order)?;
        let mut verifier = LaneVerifier::for_scans(&round, [digest])?.remove(0);
        let mut results = Vec::new();
        for (proof, openings) in self.batches {
            results.extend(verifier.verify_batch(proof, openings)?);
        }
        Ok(results)
    }
}

fn save_batch(
    results: &[&VerifiedResult],
    digest: &Hash,
) -> Option<(LogProof, Vec<(Hash, Bytes)>)> {
    let batch = &results[0].batch;
    let owners = results.iter().map(|result| result.owner()).collect();
    let (_, layout) = batch.entry.indexes.build_layout(&owners)?;
    let siblings = batch.tree.prove(&layout)?.split_off(layout.leaf_indexes().len());
    let openings = results.iter().map(|result| {
        let mut bytes = Vec::new();
        result.open_scan(digest)?.2.encode(&mut bytes);
        Some((result.received.assignment, bytes.into()))
    });
    let proof = LogProof { entry: batch.entry.proof.clone(), owners, siblings };
    Some((proof, openings.collect::<Option<_>>()?))
}
