//! The difference between two roots of one owner: the bulk of state sync.

use serde::{Deserialize, Serialize};

use crate::format_version::{Extended, Extensible};
use crate::hash::Hash;
use crate::keys::{Signature, Signed};
use crate::root::{OwnerRoot, RowCommitment, VIEW_SLOT_COUNT};

/// The hashes of a root: the view slots, `row_log_root` and `previous_root`, in this order.
const HASH_COUNT: usize = VIEW_SLOT_COUNT + 2;
/// The bit of `hash_mask` that announces a new row commitment.
const ROW_COMMITMENT_BIT: u64 = 1 << HASH_COUNT;

/// A signed root without what follows from an earlier one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootPatch(Extended<PatchFields, RowCommitment>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct PatchFields {
    version: u64,
    row_count: u64,
    view_count: u32,
    attribute_count: u32,
    /// One bit for each hash of the root. Without its bit, `previous_root` is the earlier root's
    /// digest, and any other hash is unchanged.
    hash_mask: u64,
    /// The new value of each hash in `hash_mask`.
    hashes: Vec<Hash>,
    signature: Signature,
}

/// When each part of an owner's record last changed, so that one state yields a patch for a party
/// at any earlier checkpoint. It is no part of the state root: a wrong patch only fails to verify.
#[derive(Debug, Clone, Copy)]
pub(super) struct ChangeIndexes {
    /// The log index of the latest change that no patch can express.
    record_index: u64,
    /// For each hash of the root, the log index from which a party can derive it.
    hash_indexes: [u64; HASH_COUNT],
    row_commitment_index: u64,
}

impl ChangeIndexes {
    /// Records that the entry at `log_index` may have changed everything.
    pub fn new(log_index: u64) -> Self {
        Self {
            record_index: log_index,
            hash_indexes: [log_index; HASH_COUNT],
            row_commitment_index: log_index,
        }
    }

    /// Records that `next` has replaced `previous`. Each comes with its log index.
    pub fn add_root(
        mut self,
        (previous, previous_index): (&OwnerRoot, u64),
        (next, next_index): (&OwnerRoot, u64),
    ) -> Self {
        let pairs = list_hashes(previous).zip(list_hashes(next));
        for (hash_index, (old, new)) in self.hash_indexes.iter_mut().zip(pairs) {
            if old != new {
                *hash_index = next_index;
            }
        }
        if previous.row_commitment != next.row_commitment {
            self.row_commitment_index = next_index;
        }
        if previous.version.checked_add(1) == Some(next.version) {
            self.hash_indexes[HASH_COUNT - 1] = previous_index;
        }
        self
    }

    /// Returns the patch to `root` for a party at `tree_size`, unless it needs the whole record.
    pub fn build_patch(&self, root: &Signed<OwnerRoot>, tree_size: u64) -> Option<RootPatch> {
        if self.record_index >= tree_size {
            return None;
        }
        let bits = self.hash_indexes.iter().enumerate();
        let hash_mask: u64 = bits.map(|(bit, &index)| u64::from(index >= tree_size) << bit).sum();
        let mut hashes = Vec::with_capacity(hash_mask.count_ones() as usize);
        hashes.extend(select_items(hash_mask, list_hashes(&root.body)));
        let OwnerRoot { version, row_count, view_count, attribute_count, .. } = root.body;
        let signature = root.signature;
        let row_commitment =
            root.body.row_commitment.clone().filter(|_| self.row_commitment_index >= tree_size);
        let hash_mask = hash_mask | row_commitment.as_ref().map_or(0, |_| ROW_COMMITMENT_BIT);
        let fields = PatchFields {
            version,
            row_count,
            view_count,
            attribute_count,
            hash_mask,
            hashes,
            signature,
        };
        Some(RootPatch(Extended(fields, row_commitment)))
    }
}

impl RootPatch {
    /// Returns the later root, or `None` if the patch is malformed.
    pub(super) fn apply(
        &self,
        earlier: &OwnerRoot,
        earlier_digest: Hash,
    ) -> Option<Signed<OwnerRoot>> {
        let Extended(fields, row_commitment) = &self.0;
        let PatchFields { version, row_count, view_count, attribute_count, signature, .. } =
            *fields;
        let hash_mask = fields.hash_mask & !ROW_COMMITMENT_BIT;
        if hash_mask >> HASH_COUNT != 0 || hash_mask.count_ones() as usize != fields.hashes.len() {
            return None;
        }
        let mut body = OwnerRoot {
            version,
            previous_root: earlier_digest,
            row_count,
            view_count,
            attribute_count,
            row_commitment: row_commitment.as_ref().or(earlier.row_commitment.as_ref()).cloned(),
            ..*earlier
        };
        let targets =
            body.view_slots.iter_mut().chain([&mut body.row_log_root, &mut body.previous_root]);
        select_items(hash_mask, targets)
            .zip(&fields.hashes)
            .for_each(|(target, hash)| *target = *hash);
        Some(Signed { body, signature })
    }
}

impl Extensible for PatchFields {
    fn is_extended(&self) -> bool {
        self.hash_mask & ROW_COMMITMENT_BIT != 0
    }
}

fn list_hashes(root: &OwnerRoot) -> impl Iterator<Item = &Hash> {
    root.view_slots.iter().chain([&root.row_log_root, &root.previous_root])
}

fn select_items<T>(mask: u64, items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    items.enumerate().filter(move |(bit, _)| mask >> bit & 1 == 1).map(|(_, item)| item)
}
