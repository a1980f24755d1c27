//! A copy of the log and the state, which feeds advance.

use std::collections::BTreeMap;
use std::sync::Arc;

use vfq_coordinator::lanes::RoundEntry;
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::merkle::{LogHasher, MerkleWindow, TreeHasher};
use vfq_core::round::{Round, RoundId};
use vfq_core::state::RegistryState;
use vfq_core::sync::{PrefixProof, SealedCheckpoint, StateUpdate, SyncScope};
use vfq_protocol::Response;
use vfq_replica::{Replica, SealedReplica};

use crate::fixture::Fixture;

pub struct Mirror {
    pub state: Replica,
    pub log: MerkleWindow<LogHasher>,
    pub sealed: Option<SealedReplica>,
    /// The rounds of the next leaves, by the digest of their manifest.
    contents: BTreeMap<Hash, Arc<Round>>,
}

impl Mirror {
    pub fn new(fixture: &Fixture) -> Self {
        let log =
            fixture.genesis.to_leaves().iter().map(|leaf| LogHasher::hash_leaf(leaf)).collect();
        Self { state: fixture.genesis_state.clone(), log, sealed: None, contents: BTreeMap::new() }
    }

    /// Returns the new entries of rounds, if `response` has a later checkpoint.
    pub fn apply_response(&mut self, response: Response) -> Option<Vec<RoundEntry>> {
        let (leaves, checkpoint) = match response {
            Response::RoundContent(content) => {
                self.contents.insert(content.to_manifest().compute_digest(), content);
                return None;
            }
            Response::Entries { leaves, checkpoint } => (leaves, *checkpoint),
            _ => unreachable!("a feed has no other response"),
        };
        let new_count =
            checkpoint.body.size.checked_sub(self.log.size()).filter(|&count| count > 0)?;
        let (mut entries, mut last_seal) = (Vec::new(), None);
        for leaf in &leaves[leaves.len() - new_count as usize..] {
            let index = self.log.size();
            self.log.push(LogHasher::hash_leaf(leaf));
            match self.state.replay_leaf(leaf).expect("the log replays") {
                Some(Entry::Round(digest)) if let Some(content) = self.contents.remove(&digest) => {
                    let (manifest, state) =
                        (content.to_manifest(), RegistryState::clone(&self.state).into());
                    entries.push(RoundEntry::Round {
                        id: RoundId(index),
                        content,
                        manifest,
                        state,
                    });
                }
                Some(Entry::ResultBlocks(logged)) => {
                    entries.push(RoundEntry::Blocks(index, logged))
                }
                Some(Entry::Seal(seal)) => last_seal = Some(seal),
                _ => {}
            }
        }
        assert_eq!(checkpoint.body.root, self.log.root(), "the nodes have one log");
        let checkpoint = SealedCheckpoint::build(&self.log, checkpoint, last_seal?).unwrap();
        self.sealed = Some(SealedReplica { checkpoint, state: self.state.clone() });
        Some(entries)
    }

    pub fn build_update(&self, sealed: &SealedReplica, known_size: u64) -> StateUpdate {
        let build_proof =
            || PrefixProof::build(&self.log, known_size, sealed.checkpoint.size()).unwrap();
        sealed.build_update(SyncScope::Full, (known_size > 0).then(build_proof), None).unwrap()
    }
}
