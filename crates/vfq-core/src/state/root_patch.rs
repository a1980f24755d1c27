//! The difference between consecutive roots of one owner: the bulk of state sync.

use serde::{Deserialize, Serialize};

use crate::hash::Hash;
use crate::ids::NetworkId;
use crate::keys::{Signable, Signature, Signed};
use crate::root::{OwnerRoot, VIEW_SLOT_COUNT};

/// A signed root without what follows from the previous one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootPatch {
    row_count: u64,
    view_count: u32,
    attribute_count: u32,
    changed: HashMask,
    /// The new value of each hash in `changed`.
    hashes: Vec<Hash>,
    signature: Signature,
}

/// Selects hashes of a root: one bit for each view slot, then one for the row log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HashMask(u32);

impl HashMask {
    pub fn compare_roots(previous: &OwnerRoot, next: &OwnerRoot) -> Self {
        let pairs = list_hashes(previous).zip(list_hashes(next));
        Self(pairs.enumerate().map(|(bit, (old, new))| u32::from(old != new) << bit).sum())
    }

    fn select<T>(self, items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        items.enumerate().filter(move |(bit, _)| self.0 >> bit & 1 == 1).map(|(_, item)| item)
    }
}

impl RootPatch {
    pub(super) fn new(root: &Signed<OwnerRoot>, changed: HashMask) -> Self {
        let OwnerRoot { row_count, view_count, attribute_count, .. } = root.body;
        let hashes = changed.select(list_hashes(&root.body)).copied().collect();
        Self { row_count, view_count, attribute_count, changed, hashes, signature: root.signature }
    }

    /// Returns the root after `previous`, or `None` if the patch is malformed.
    pub(super) fn apply(
        &self,
        previous: &OwnerRoot,
        network: NetworkId,
    ) -> Option<Signed<OwnerRoot>> {
        let Self { row_count, view_count, attribute_count, changed, ref hashes, signature } = *self;
        if changed.0 >> (VIEW_SLOT_COUNT + 1) != 0
            || changed.0.count_ones() as usize != hashes.len()
        {
            return None;
        }
        let (version, previous_root) =
            (previous.version.checked_add(1)?, previous.compute_digest(network));
        let mut body = OwnerRoot {
            version,
            previous_root,
            row_count,
            view_count,
            attribute_count,
            ..*previous
        };
        let targets = changed.select(body.view_slots.iter_mut().chain([&mut body.row_log_root]));
        targets.zip(hashes).for_each(|(target, hash)| *target = *hash);
        Some(Signed { body, signature })
    }
}

fn list_hashes(root: &OwnerRoot) -> impl Iterator<Item = &Hash> {
    root.view_slots.iter().chain([&root.row_log_root])
}
