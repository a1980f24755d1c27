//! Shows that the checkpoints which prove a round's results belong to one history.
//!
//! Each of them extends the round's checkpoint, but a fork could begin after that. Coordinators send
//! the links between them unasked, so the check usually takes no request.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use vfq_core::hash::Hash;
use vfq_core::merkle::{LogHasher, verify_consistency};
use vfq_protocol::old_rounds::CheckpointLink;
use vfq_verify::VerifiedCheckpoint;

use crate::QueryError;
use crate::synchronizer::Synchronizer;

/// A round is open for fewer checkpoints than this.
const MAX_LINKS: usize = 1_024;

/// The size and the root of a log.
type TreeHead = (u64, Hash);

/// Pairs of tree heads of which the first is verified to extend the second.
#[derive(Default)]
pub(crate) struct CheckpointLinks(BTreeSet<(TreeHead, TreeHead)>);

impl CheckpointLinks {
    /// Keeps the valid ones among `links`.
    pub fn add_links(&mut self, links: &[CheckpointLink]) {
        for CheckpointLink { size, root, prefix } in links.iter().take(MAX_LINKS - self.0.len()) {
            let heads = ((*size, *root), (prefix.size, prefix.root));
            if !self.0.contains(&heads)
                && verify_consistency::<LogHasher>(
                    prefix.size,
                    &prefix.root,
                    *size,
                    root,
                    &prefix.proof,
                )
                .is_ok()
            {
                self.0.insert(heads);
            }
        }
    }

    /// Verifies that the longest of `checkpoints` extends the others, and returns it.
    pub async fn verify_history(
        &self,
        synchronizer: &Synchronizer,
        checkpoints: Vec<&VerifiedCheckpoint>,
    ) -> Result<Option<VerifiedCheckpoint>, QueryError> {
        let mut by_head = BTreeMap::from_iter(
            checkpoints.into_iter().map(|other| ((other.size(), other.root()), other)),
        );
        let Some((longest_head, longest)) = by_head.pop_last() else { return Ok(None) };
        let mut linked_heads = BTreeSet::from([longest_head]);
        for (longer, shorter) in self.0.iter().rev() {
            if linked_heads.contains(longer) {
                linked_heads.insert(*shorter);
                by_head.remove(shorter);
            }
        }
        let checks =
            by_head.values().map(|other| synchronizer.verify_consistency([other, longest]));
        try_join_all(checks).await?;
        Ok(Some(longest.clone()))
    }
}
