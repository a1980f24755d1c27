//! Checks everything that nodes emit against the registry's guarantees.
//!
//! Receipts and checkpoints pass the client's verifier when they appear. At the end, each must be
//! a prefix of the final log, which implies both durability and a single history.

use std::collections::BTreeMap;

use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::entry::{Genesis, Write};
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, Signature, SignatureBatch, Signed};
use vfq_core::merkle::{LogHasher, MerkleWindow, TreeHasher, compute_root};
use vfq_core::sync::Receipt;
use vfq_replica::Replica;
use vfq_verify::{Trust, VerifiedCheckpoint, verify_receipt};

use crate::archive::split_bundle;
use crate::archive::tile_reader::TileReader;
use crate::state_machine::SealedLog;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Violation {
    #[error("two checkpoints of size {size} have different roots")]
    Fork { size: u64 },
    #[error("the final log does not extend the checkpoint of size {size}")]
    LostCheckpoint { size: u64 },
    #[error("a node published size {size} after size {previous_size}")]
    Regression { previous_size: u64, size: u64 },
    #[error("term {term} has two leaders")]
    TwoLeaders { term: u64 },
    #[error("a node signed a checkpoint that is not in the final log")]
    UncommittedSignature,
    #[error("the successor of a confirmed root was rejected: {0}")]
    RejectedWrite(String),
    #[error("node {node_index} has no recent checkpoint, and reports no problem")]
    UnreportedStall { node_index: usize },
    #[error("verification failed: {0}")]
    Unverifiable(String),
    #[error("no {expected} within {timeout_ms} ms: {statuses}")]
    NoProgress { expected: &'static str, timeout_ms: u64, statuses: String },
}

pub(super) struct Checker {
    trust: Trust,
    /// The root of every published checkpoint, by size.
    roots: BTreeMap<u64, Hash>,
    /// The leader of each term.
    leaders: BTreeMap<u64, usize>,
    /// Every signature that a node sent, with the size that it signs.
    signatures: Vec<(PublicKey, u64, Signature)>,
}

impl Checker {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            trust: Trust::new(&genesis.origin, genesis.steward_key),
            roots: BTreeMap::new(),
            leaders: BTreeMap::new(),
            signatures: Vec::new(),
        }
    }

    pub fn get_latest_size(&self) -> u64 {
        self.roots.last_key_value().map_or(0, |(&size, _)| size)
    }

    pub fn check_checkpoint(&mut self, checkpoint: &SignedCheckpoint) -> Result<(), Violation> {
        let Checkpoint { size, root, .. } = checkpoint.body;
        match self.roots.insert(size, root) {
            None => VerifiedCheckpoint::verify(&self.trust, checkpoint)
                .map(drop)
                .map_err(report_unverifiable),
            Some(known_root) if known_root == root => Ok(()),
            Some(_) => Err(Violation::Fork { size }),
        }
    }

    pub fn check_receipt(&mut self, write: &Write, receipt: &Receipt) -> Result<(), Violation> {
        verify_receipt(&self.trust, write, receipt).map_err(report_unverifiable)?;
        self.check_checkpoint(&receipt.checkpoint)
    }

    pub fn check_leader(&mut self, term: u64, node_index: usize) -> Result<(), Violation> {
        if *self.leaders.entry(term).or_insert(node_index) != node_index {
            return Err(Violation::TwoLeaders { term });
        }
        Ok(())
    }

    pub fn record_signature(&mut self, key: PublicKey, size: u64, signature: Signature) {
        self.signatures.push((key, size, signature));
    }

    /// `logs` are the latest checkpoints of all nodes.
    pub fn check_final_logs(
        &self,
        genesis: &Signed<Genesis>,
        logs: &[&SealedLog],
    ) -> Result<(), Violation> {
        let read_bundle = |log: &SealedLog| {
            log.archive.read_bundle(0..log.get_size()).map_err(report_unverifiable)
        };
        let bundle = read_bundle(logs.iter().max_by_key(|log| log.get_size()).unwrap())?;
        let tree: MerkleWindow<LogHasher> =
            split_bundle(&bundle).map(LogHasher::hash_leaf).collect();
        if let Some((&size, _)) =
            self.roots.iter().find(|&(&size, &root)| compute_root(&tree, size) != Ok(root))
        {
            return Err(Violation::LostCheckpoint { size });
        }

        let mut state = Replica::from_genesis(genesis).unwrap();
        let mut epochs = vec![Default::default(); state.tree_size() as usize + 1];
        for leaf in split_bundle(&bundle).skip(state.tree_size() as usize) {
            state.replay_leaf(leaf).map_err(report_unverifiable)?;
            epochs.push(state.catalog().key_set().body.epoch);
        }
        for log in logs {
            let tiles = TileReader::new(&log.archive);
            let is_root_in_tiles = |(&size, &root)| compute_root(&tiles, size).ok() == Some(root);
            if !bundle.starts_with(&read_bundle(log)?)
                || !self.roots.range(..=log.get_size()).all(is_root_in_tiles)
            {
                return Err(report_unverifiable("a node's archive differs from the final log"));
            }
        }

        let mut batch = SignatureBatch::new();
        // A larger size belongs to a seal that was still being signed when the run ended.
        for &(key, size, signature) in
            self.signatures.iter().filter(|(_, size, _)| *size <= tree.size())
        {
            let checkpoint = Checkpoint {
                origin: epochs[size as usize].build_origin(&genesis.body.origin),
                size,
                root: compute_root(&tree, size).unwrap(),
            };
            batch.add_bytes(checkpoint.to_text().as_bytes(), &signature, &key);
        }
        batch.verify().map_err(|_| Violation::UncommittedSignature)
    }
}

fn report_unverifiable(error: impl ToString) -> Violation {
    Violation::Unverifiable(error.to_string())
}
