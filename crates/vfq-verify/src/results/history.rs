//! Shows that the checkpoints which prove a round's entries belong to one history.
//!
//! Each of them extends the round's checkpoint, but a fork could begin after that, and each branch
//! could admit another first result of an owner. Coordinators send the links between them unasked,
//! so the check usually takes no request.

use std::collections::{BTreeMap, BTreeSet};

use vfq_core::hash::Hash;
use vfq_core::merkle::{LogHasher, verify_consistency};
use vfq_core::round::{CheckpointLink, EntryInclusion};

use super::{RoundError, VerifiedRound};
use crate::{SyncError, VerifiedCheckpoint};

/// A round is open for fewer checkpoints than this.
const MAX_LINKS: usize = 2_048;

/// The size and the root of a log.
type TreeHead = (u64, Hash);

/// The checkpoints that have proved entries of one round.
#[derive(Debug)]
pub struct EntryHistory {
    round_head: TreeHead,
    checkpoints: BTreeMap<TreeHead, VerifiedCheckpoint>,
    /// The heads that are known to be a prefix of one of `checkpoints`, and shorter than it.
    prefixes: BTreeSet<TreeHead>,
}

impl EntryHistory {
    /// Starts without a checkpoint.
    pub fn new(round: &VerifiedRound) -> Self {
        let round_head = get_head(round.state().checkpoint());
        Self { round_head, checkpoints: BTreeMap::new(), prefixes: BTreeSet::new() }
    }

    /// Iterates over the checkpoints, by ascending size. Each extends the round's.
    pub fn list_checkpoints(&self) -> impl Iterator<Item = &VerifiedCheckpoint> {
        self.checkpoints.values()
    }

    /// Returns the checkpoints that no link shows to be a prefix of another, by ascending size.
    /// Before it accepts an answer, the caller must verify that the last one extends the others.
    pub fn list_tips(&self) -> Vec<&VerifiedCheckpoint> {
        let checkpoints = self.list_checkpoints();
        checkpoints.filter(|checkpoint| !self.prefixes.contains(&get_head(checkpoint))).collect()
    }

    /// Verifies that the checkpoint of `inclusion` is valid and extends that of `round`.
    pub(super) fn add_checkpoint(
        &mut self,
        round: &VerifiedRound,
        EntryInclusion { checkpoint, links, .. }: &EntryInclusion,
    ) -> Result<VerifiedCheckpoint, RoundError> {
        let first = round.state().checkpoint();
        assert_eq!(get_head(first), self.round_head, "the history is of another round");
        if let Some(known) = self.checkpoints.get(&(checkpoint.body.size, checkpoint.body.root)) {
            return Ok(known.clone());
        }
        let checkpoint = VerifiedCheckpoint::verify(round.trust(), checkpoint);
        let checkpoint = checkpoint.map_err(SyncError::from)?;
        if let [link] = &links[..] {
            // A single link is also the evidence of a fork.
            first.verify_extension(&checkpoint, &link.prefix)?;
        } else {
            verify_links(first, &checkpoint, links)?;
        }
        let heads = links.iter().map(|link| (link.prefix.size, link.prefix.root));
        self.prefixes.extend(heads.filter(|&(size, _)| size < checkpoint.size()));
        self.checkpoints.insert(get_head(&checkpoint), checkpoint.clone());
        Ok(checkpoint)
    }
}

/// Verifies that `links` form a chain from `first` to `last`.
fn verify_links(
    first: &VerifiedCheckpoint,
    last: &VerifiedCheckpoint,
    links: &[CheckpointLink],
) -> Result<(), RoundError> {
    crate::verify_key_set_order(first.signed(), last.signed())?;
    let follow_link = |head: TreeHead, CheckpointLink { size, root, prefix }: &CheckpointLink| {
        let is_valid = head == (*size, *root)
            && verify_consistency::<LogHasher>(
                prefix.size,
                &prefix.root,
                *size,
                root,
                &prefix.proof,
            )
            .is_ok();
        is_valid.then_some((prefix.size, prefix.root))
    };
    let links = Some(links).filter(|links| links.len() <= MAX_LINKS);
    match links.and_then(|links| links.iter().rev().try_fold(get_head(last), follow_link)) {
        Some(head) if head == get_head(first) => Ok(()),
        Some((size, _)) if size == first.size() => Err(RoundError::OtherHistory(last.clone())),
        _ => Err(RoundError::InvalidLinks(last.size())),
    }
}

fn get_head(checkpoint: &VerifiedCheckpoint) -> TreeHead {
    (checkpoint.size(), checkpoint.root())
}
