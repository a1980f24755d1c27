//! One owner's result for one scan, as evidence that needs no registry state.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, Signable};
use vfq_core::merkle::{Blake3Hasher, verify_inclusion};
use vfq_core::round::{EntryProof, ResultEvidence};
use vfq_core::row_scan::RowScan;

use super::{RoundError, VerifiedResult, verify_entry};
use crate::{Trust, VerifiedCheckpoint};

/// A signed result with the proof that the registry admitted it.
///
/// A signature alone is no evidence, because whoever obtains a replaced key could make it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedResult {
    /// The result.
    pub result: ResultEvidence,
    /// The entry that admits its result root.
    pub entry: Arc<EntryProof>,
    /// The index of the result root in the entry's tree.
    pub leaf_index: u32,
    /// Its inclusion proof.
    pub path: Vec<Hash>,
}

impl LoggedResult {
    /// Returns the evidence of the cells that `result` has for `scan`, if it has any.
    pub fn new(result: &VerifiedResult, scan: &RowScan) -> Option<Self> {
        let (batch, owners) = (&result.batch, [result.owner()].into_iter().collect());
        let (_, layout) = batch.entry.indexes.build_layout(&owners)?;
        Some(Self {
            result: result.to_evidence(scan)?,
            entry: batch.entry.proof.clone(),
            leaf_index: layout.leaf_indexes()[0],
            path: batch.tree.prove(&layout)?.split_off(1),
        })
    }

    /// Verifies that the holder of `key` signed the cells, and that the log holds them.
    pub fn verify(&self, trust: &Trust, key: &PublicKey) -> Result<(), RoundError> {
        let (root, network) = (&self.result.root.body, trust.network());
        self.result.verify(network, key).or(Err(RoundError::InvalidSignature(root.owner)))?;
        let EntryProof { entry, index, checkpoint, inclusion_proof, .. } = &*self.entry;
        let (digest, leaf_count) = (root.compute_digest(network), entry.owners.len() as u64);
        let leaf_index = self.leaf_index.into();
        verify_inclusion::<Blake3Hasher>(&digest, leaf_index, leaf_count, &self.path, &entry.root)?;
        let checkpoint = VerifiedCheckpoint::verify(trust, checkpoint)
            .map_err(|error| RoundError::History(error.into()))?;
        verify_entry(&checkpoint, &Entry::ResultRoots(entry.clone()), *index, inclusion_proof)
    }
}
