//! Verifies the blocks of one entry in two steps: their tags, and then the log.
//!
//! The steps are separate so that the costly first one runs while the entry is being logged.

use std::sync::Arc;

use vfq_core::assignment::OwnerIndexes;
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::merkle::{MerkleError, MultiproofLayout};
use vfq_core::round::{EntryBlocks, EntryInclusion, LaneId, OwnerOpening, PairKey};

use super::block::EntryContent;
use super::{
    CheckedBlock, EntryHistory, LoggedEntry, OpenedResult, RoundError, ScanLocation, VerifiedRound,
};

/// Verifies the blocks of one request in one lane.
#[derive(Debug, Clone)]
pub struct LaneVerifier {
    round: VerifiedRound,
    /// At least one, by strictly ascending position.
    scans: Vec<ScanLocation>,
}

/// One request's blocks of one entry, whose tags have been checked.
#[derive(Debug)]
pub struct CheckedBlocks {
    round: VerifiedRound,
    lane: LaneId,
    coordinator: MemberId,
    indexes: OwnerIndexes,
    owners: Vec<OwnerId>,
    /// The root that the entry must have, unless every block is withheld.
    root: Option<Hash>,
    blocks: Vec<CheckedBlock>,
    content: EntryContent,
}

impl LaneVerifier {
    /// Returns a verifier for each lane that has one of `locations`, which must be of `round`.
    pub fn for_scans(round: &VerifiedRound, locations: &[ScanLocation]) -> Vec<Self> {
        let mut locations = locations.to_vec();
        locations.sort_by_key(|location| (location.lane(), location.position()));
        locations.dedup_by_key(|location| location.digest());
        assert!(locations.iter().all(|location| location.lane().round == round.id()));
        let lanes = locations.chunk_by(|left, right| left.lane() == right.lane());
        lanes.map(|scans| Self { round: round.clone(), scans: scans.to_vec() }).collect()
    }

    /// Returns the round and the lane.
    pub fn lane(&self) -> LaneId {
        self.scans[0].lane()
    }

    /// Returns the scans, by ascending position.
    pub fn scans(&self) -> &[ScanLocation] {
        &self.scans
    }

    /// Checks the tags of `received`, from the coordinator with `coordinator_index` in the round's
    /// routes. `keys` has the pair key of each owner at the round's checkpoint, by owner id.
    /// An error is a fault of the coordinator.
    pub fn check_blocks(
        &self,
        coordinator_index: usize,
        received: EntryBlocks,
        keys: &[Option<PairKey>],
    ) -> Result<CheckedBlocks, RoundError> {
        let EntryBlocks { owners: indexes, blocks, withheld_positions, siblings } = received;
        let (round, lane) = (&self.round, self.lane());
        let coordinator = &round.routes().get_coordinators()[coordinator_index];
        let owners = coordinator.resolve_indexes(&indexes).ok_or(RoundError::UnassignedOwner)?;
        let mut received = blocks.into_iter().peekable();
        let mut withheld_positions = withheld_positions.into_iter();
        let (mut blocks, mut positions, mut slots) = (Vec::new(), Vec::new(), Vec::new());
        let mut content = EntryContent { blocks: Vec::new(), siblings };
        for location in &self.scans {
            let mut asked = owners.clone();
            asked.retain(|&owner| location.owners().contains(owner));
            if let Some(tagged) = received.next_if(|block| block.position == location.position()) {
                let (block, digest) =
                    CheckedBlock::check_tags(round, location, &asked, tagged, keys, &mut content)?;
                blocks.push(block);
                positions.push(location.position());
                slots.push(digest);
            } else if withheld_positions.next() == Some(location.position()) {
                blocks.push(CheckedBlock::withhold(round, location, &asked));
            } else {
                return Err(RoundError::WrongPositions);
            }
        }
        if received.next().is_some() || withheld_positions.next().is_some() {
            return Err(RoundError::WrongPositions);
        }
        // The manifest fixes the number of leaves, so no tree has two blocks for one position.
        let layout = MultiproofLayout::new(round.count_scans(lane.lane) as u32, &positions);
        slots.extend(&content.siblings);
        let root = layout.map(|layout| layout.compute_root(&mut slots)).transpose()?;
        let (round, coordinator) = (round.clone(), coordinator.id);
        Ok(CheckedBlocks { round, lane, coordinator, indexes, owners, root, blocks, content })
    }
}

impl CheckedBlocks {
    /// Returns the entry's owners, ascending.
    pub fn owners(&self) -> &[OwnerId] {
        &self.owners
    }

    /// Returns a block for each of [`LaneVerifier::scans`].
    pub fn blocks(&self) -> &[CheckedBlock] {
        &self.blocks
    }

    /// Returns the block of the scan with `digest`.
    pub fn find_block(&self, digest: &Hash) -> Option<&CheckedBlock> {
        self.blocks.iter().find(|block| block.location().digest() == *digest)
    }

    /// Returns whether `opening` is valid and has the owner's result in the block at `position`.
    /// That result then needs no valid tag.
    pub fn accept_opening(&mut self, position: u32, opening: &OwnerOpening) -> bool {
        let mut blocks = self.blocks.iter_mut();
        blocks.find(|block| block.location().position() == position).is_some_and(|block| {
            OpenedResult::verify(&self.round, &block.location().digest(), opening)
                .is_ok_and(|opened| block.accept_opening(&opened))
        })
    }

    /// Verifies that the log commits to the blocks, after which an answer can count their results.
    /// `history` must be of the same round.
    pub fn verify_inclusion(
        &mut self,
        inclusion: &EntryInclusion,
        history: &mut EntryHistory,
    ) -> Result<(), RoundError> {
        self.compare_entry(inclusion)?;
        let &EntryInclusion { ref logged, index, ref inclusion_proof, .. } = inclusion;
        let checkpoint = history.add_checkpoint(&self.round, inclusion)?;
        if index < self.lane.round.checkpoint_size() {
            return Err(RoundError::MissingEntry(index));
        }
        checkpoint.verify_entry(
            &Entry::ResultBlocks(logged.clone().into()),
            index,
            inclusion_proof,
        )?;
        let (round, logged) = (self.round.clone(), logged.clone());
        let request = self.blocks[0].location().request;
        let (inclusion_proof, content) = (inclusion_proof.clone(), self.content.clone());
        let entry =
            LoggedEntry { round, request, logged, index, checkpoint, inclusion_proof, content };
        let entry = Arc::new(entry);
        self.blocks.iter_mut().for_each(|block| block.entry = Some(entry.clone()));
        Ok(())
    }

    fn compare_entry(&self, inclusion: &EntryInclusion) -> Result<(), RoundError> {
        let entry = &inclusion.logged.entry.body;
        if (entry.lane, entry.manifest) != (self.lane, self.round.manifest_digest())
            || (entry.coordinator, &entry.owners) != (self.coordinator, &self.indexes)
        {
            return Err(RoundError::WrongEntry);
        }
        match self.root.filter(|&root| root != entry.root) {
            Some(actual) => Err(MerkleError::RootMismatch { expected: entry.root, actual }.into()),
            None => Ok(()),
        }
    }
}
