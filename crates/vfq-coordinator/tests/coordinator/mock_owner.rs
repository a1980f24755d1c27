//! An owner's reply to a lane, with any cells.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, SecretKey, Signable};
use vfq_core::merkle::PrunedTree;
use vfq_core::round::{
    Assignment, PairKey, ResultLeaf, ResultRoot, ScanResult, TagSubject, compute_context,
    hash_encoded_scan,
};
use vfq_core::state::RegistryState;
use vfq_protocol::proofs::append_item;
use vfq_protocol::rounds::{LaneTask, ReplyHeader, ScanReply, expand_scan};
use vfq_replica::testing::derive_key;

pub struct MockOwner {
    id: OwnerId,
    key: SecretKey,
    pair_keys: Mutex<BTreeMap<PublicKey, Option<PairKey>>>,
}

impl MockOwner {
    /// The owner signs with the key of `role`.
    pub fn new(id: OwnerId, role: &str) -> Self {
        Self { id, key: derive_key(role, id.0), pair_keys: Mutex::default() }
    }

    /// Returns the reply for the owner's root in `state`. `get_cells` maps an encoded scan to its
    /// cells, and `limited_analyst` gets no tag.
    pub fn build_reply(
        &self,
        state: &RegistryState,
        task: &LaneTask<'_>,
        limited_analyst: Option<MemberId>,
        get_cells: impl Fn(&[u8]) -> Vec<u8>,
    ) -> Vec<u8> {
        let (owner, key) = (self.id, &self.key);
        let root = state.get_owner(owner).unwrap().current_root().unwrap();
        let (owner_root, version, row_count) =
            (state.get_root_digest(owner).unwrap(), root.version, root.row_count);
        let mut assignment = Assignment { scan_count: task.scan_count, scans: Vec::new() };
        let (mut hashes, mut items) = (vec![Hash::ZERO; task.scan_count as usize], Vec::new());
        for assigned in &task.scans {
            let mut bytes = Vec::new();
            expand_scan(assigned.scan, &mut bytes);
            let (scan, cells) = (hash_encoded_scan(&bytes), get_cells(&bytes));
            let context = compute_context(&task.manifest, task.lane.lane, assigned.position);
            let subject = TagSubject { context, scan, version, owner_root, row_count };
            let tags = assigned.askers.iter().map(|(analyst, analyst_key)| {
                let pair_key = *self
                    .pair_keys
                    .lock()
                    .entry(*analyst_key)
                    .or_insert_with(|| PairKey::derive(key, analyst_key));
                let pair_key = pair_key.filter(|_| Some(*analyst) != limited_analyst)?;
                Some(pair_key.compute_tag(&subject, ScanResult::Cells(&cells)))
            });
            let leaf = ResultLeaf::Cells([1; 16], &cells);
            hashes[assigned.position as usize] = leaf.compute_hash(&scan, &owner_root);
            assignment.scans.push((assigned.position, scan));
            append_item(&mut items, &ScanReply { leaf, tags: tags.collect() });
        }
        let (assignment, tree_root) =
            (assignment.compute_digest(), PrunedTree::from_leaves(hashes).unwrap().root());
        let digest = ResultRoot { owner, lane: task.lane, owner_root, assignment, tree_root }
            .compute_digest(state.network());
        let mut reply = Vec::new();
        append_item(&mut reply, &ReplyHeader { signature: key.sign_bytes(&digest.0) });
        [reply, items].concat()
    }
}
