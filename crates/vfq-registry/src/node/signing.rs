//! Collects the signatures that turn seals into checkpoints.
//!
//! A node signs a seal after it has applied it, so the seal is committed and on the node's disk.
//! Followers send their signatures to the leader, which returns the complete checkpoint. Nothing
//! is resent: the next seal replaces one whose messages were lost.

use std::collections::VecDeque;

use vfq_core::checkpoint::NodeSignature;
use vfq_core::hash::Hash;
use vfq_core::keys::Signature;

use super::{HaltReason, NodeSettings};
use crate::state_machine::SealedLog;

/// Older seals are dropped without a checkpoint.
const MAX_UNSIGNED_SEAL_COUNT: usize = 64;

/// The applied seals after the latest checkpoint, by ascending size.
#[derive(Default)]
pub(super) struct UnsignedSeals(VecDeque<SealedLog>);

impl UnsignedSeals {
    /// Adds a seal, and returns this node's signature if the seal's key set has its key.
    pub fn sign_seal(&mut self, settings: &NodeSettings, mut log: SealedLog) -> Option<Signature> {
        let checkpoint = &mut log.sealed.checkpoint.signed;
        let key_index = checkpoint.key_set.body.find_key(&settings.secret_key.public_key());
        let signature = key_index.map(|key_index| NodeSignature {
            key_index,
            signature: checkpoint.body.sign(&settings.secret_key),
        });
        checkpoint.signatures.extend(signature);
        if self.0.len() == MAX_UNSIGNED_SEAL_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(log);
        signature.map(|own| own.signature)
    }

    /// Adds the signature of node `peer` to the seal that ends at `size`, if it is valid.
    pub fn add_signature(&mut self, peer: usize, size: u64, signature: Signature) {
        let Some(position) = self.find_position(size) else { return };
        let checkpoint = &mut self.0[position].sealed.checkpoint.signed;
        let key = checkpoint.key_set.body.keys[peer].public_key;
        let key_index = peer as u8;
        if key.verify_bytes(checkpoint.body.to_text().as_bytes(), &signature).is_err() {
            tracing::error!("node {peer} signed a different checkpoint of size {size}");
        } else if checkpoint.signatures.iter().all(|known| known.key_index != key_index) {
            checkpoint.signatures.push(NodeSignature { key_index, signature });
            checkpoint.signatures.sort_by_key(|known| known.key_index);
        }
    }

    /// Removes and returns the latest seal with `min_signature_count` signatures.
    pub fn take_signed(&mut self, min_signature_count: usize) -> Option<SealedLog> {
        let position = self
            .0
            .iter()
            .rposition(|log| log.get_checkpoint().signatures.len() >= min_signature_count)?;
        self.0.drain(..=position).next_back()
    }

    /// Removes and returns the seal that ends at `size`, with the signatures that the leader has
    /// verified for `root`.
    pub fn take_with_signatures(
        &mut self,
        size: u64,
        root: Hash,
        signatures: Vec<NodeSignature>,
    ) -> Result<Option<SealedLog>, HaltReason> {
        let Some(position) = self.find_position(size) else { return Ok(None) };
        let checkpoint = &mut self.0[position].sealed.checkpoint.signed;
        if checkpoint.body.root != root {
            return Err(HaltReason::Diverged);
        }
        checkpoint.signatures = signatures;
        Ok(self.0.drain(..=position).next_back())
    }

    fn find_position(&self, size: u64) -> Option<usize> {
        self.0.binary_search_by_key(&size, SealedLog::get_size).ok()
    }
}
