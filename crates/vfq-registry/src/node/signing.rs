//! Collects the signatures that turn seals into checkpoints.
//!
//! A node signs a seal after it has applied it, so the seal is committed and on the node's disk.
//! Followers send their signatures to the leader, which returns the complete checkpoint. Nothing
//! is resent: the next seal replaces one whose messages were lost.

use std::collections::{BTreeMap, VecDeque};

use vfq_core::checkpoint::NodeSignature;
use vfq_core::hash::Hash;
use vfq_core::keys::Signature;

use super::{HaltReason, NodeSettings};
use crate::state_machine::SealedLog;

/// Older seals are dropped without a checkpoint.
const MAX_UNSIGNED_SEAL_COUNT: usize = 64;

/// The applied seals after the latest checkpoint, by ascending size.
#[derive(Default)]
pub(super) struct UnsignedSeals {
    seals: VecDeque<SealedLog>,
    /// The root and the signatures of checkpoints that arrived before their seals were applied, by
    /// size. Coordinators need every one of them, since a round has exactly one checkpoint.
    early_checkpoints: BTreeMap<u64, (Hash, Vec<NodeSignature>)>,
}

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
        if self.seals.len() == MAX_UNSIGNED_SEAL_COUNT {
            self.seals.pop_front();
        }
        self.seals.push_back(log);
        signature.map(|own| own.signature)
    }

    /// Adds the signature of node `peer` to the seal that ends at `size`, if it is valid.
    pub fn add_signature(&mut self, peer: usize, size: u64, signature: Signature) {
        let Some(position) = self.find_position(size) else { return };
        let checkpoint = &mut self.seals[position].sealed.checkpoint.signed;
        let key_set = &checkpoint.key_set.body;
        let key = key_set.get_node(peer).map(|node| node.key.public_key);
        let Some((key, key_index)) = key.and_then(|key| Some((key, key_set.find_key(&key)?)))
        else {
            return;
        };
        if key.verify_bytes(checkpoint.body.to_text().as_bytes(), &signature).is_err() {
            tracing::error!("node {peer} signed a different checkpoint of size {size}");
        } else if checkpoint.signatures.iter().all(|known| known.key_index != key_index) {
            checkpoint.signatures.push(NodeSignature { key_index, signature });
            checkpoint.signatures.sort_by_key(|known| known.key_index);
        }
    }

    /// Removes and returns the latest seal with the signatures of a majority, and at least
    /// `min_signature_count` of them or those of all voters.
    pub fn take_signed(&mut self, min_signature_count: usize) -> Option<SealedLog> {
        let position =
            self.seals.iter().map(SealedLog::get_checkpoint).rposition(|checkpoint| {
                let key_set = &checkpoint.key_set.body;
                checkpoint.signatures.len()
                    >= min_signature_count.clamp(key_set.quorum_size(), key_set.keys.len())
            })?;
        self.seals.drain(..=position).next_back()
    }

    /// Removes and returns the seal that ends at `size`, with the signatures that the leader has
    /// verified for `root`.
    pub fn take_with_signatures(
        &mut self,
        size: u64,
        root: Hash,
        signatures: Vec<NodeSignature>,
    ) -> Result<Option<SealedLog>, HaltReason> {
        let Some(position) = self.find_position(size) else {
            self.early_checkpoints.insert(size, (root, signatures));
            if self.early_checkpoints.len() > MAX_UNSIGNED_SEAL_COUNT {
                self.early_checkpoints.pop_last();
            }
            return Ok(None);
        };
        let checkpoint = &mut self.seals[position].sealed.checkpoint.signed;
        if checkpoint.body.root != root {
            return Err(HaltReason::Diverged);
        }
        checkpoint.signatures = signatures;
        Ok(self.seals.drain(..=position).next_back())
    }

    /// Removes and returns the latest seal, if its checkpoint has already arrived.
    pub fn take_early_checkpoint(&mut self) -> Result<Option<SealedLog>, HaltReason> {
        let Some(log) = self.seals.back() else { return Ok(None) };
        let body = &log.get_checkpoint().body;
        let (size, checkpoint) = (body.size, self.early_checkpoints.remove(&body.size));
        self.early_checkpoints = self.early_checkpoints.split_off(&size);
        let Some((root, signatures)) = checkpoint else { return Ok(None) };
        self.take_with_signatures(size, root, signatures)
    }

    fn find_position(&self, size: u64) -> Option<usize> {
        self.seals.binary_search_by_key(&size, SealedLog::get_size).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vfq_replica::testing::{build_genesis, derive_key};

    use super::*;
    use crate::archive::blocks::BlockStore;
    use crate::state_machine::{Batch, StateMachine};
    use crate::storage::memory_disk::MemoryDisk;
    use crate::storage::raft_log::{LogId, RaftEntry};

    #[test]
    fn keeps_a_checkpoint_that_precedes_its_seal_if_their_roots_match() {
        let genesis = build_genesis(0).sign(&derive_key("steward", 0));
        let blocks = Arc::new(BlockStore::new(Arc::new(MemoryDisk::default()).to_directory()));
        let mut machine = StateMachine::from_genesis(&genesis, blocks).unwrap();
        let mut unsigned = UnsignedSeals::default();
        let logs = [1, 2, 3].map(|index| {
            let data = Batch::default().encode().into();
            let applied = machine.apply_entry(&RaftEntry { id: LogId { term: 1, index }, data });
            let log = applied.unwrap().unwrap().sealed_log;
            let root = if index == 2 { Hash::ZERO } else { log.get_checkpoint().body.root };
            assert!(matches!(
                unsigned.take_with_signatures(log.get_size(), root, vec![]),
                Ok(None)
            ));
            log
        });
        let is_published = logs.map(|log| {
            unsigned.seals.push_back(log);
            unsigned.take_early_checkpoint().ok().map(|log| log.is_some())
        });
        assert_eq!(is_published, [Some(true), None, Some(true)]);
    }
}
