//! From a round to owners' tasks, and from their replies to blocks and openings.
//!
//! These are pure functions, so whoever holds the round, the replies and the salt seed can rebuild
//! a coordinator's entry.

use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use vfq_core::assignment::OwnerIndexes;
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, NetworkId, OwnerId, PinId};
use vfq_core::keys::{PublicKey, Signable, Signature};
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Asker, Block, BlockBody, LaneId, MAX_REQUEST_BYTES, Manifest, Opening, Refusal, ResultLeaf,
    ResultRoot, ResultTag, Round, RoundScan, ScanResult, compute_context,
};

use crate::rounds::{
    AssignedScan, EntryBlocks, LaneTask, MAX_LANE_SCANS, OwnerOpening, TaggedBlock, compress_scan,
};

/// One lane of a round. It has at least one scan.
#[derive(Debug)]
pub struct LanePlan {
    id: LaneId,
    content: Arc<Round>,
    manifest: Manifest,
    manifest_digest: Hash,
    compressed_scans: Vec<Vec<u8>>,
    layout: MultiproofLayout,
}

/// The scans of a lane that ask one owner.
#[derive(Debug, PartialEq, Eq)]
pub struct OwnerScans {
    /// Their positions, ascending.
    pub positions: Vec<u32>,
    /// The digest of their [`Assignment`](vfq_core::round::Assignment).
    pub assignment: Hash,
}

/// An owner's reply to a lane, with what the round fixes about it.
#[derive(Debug, Clone)]
pub struct OwnerReply {
    /// The owner.
    pub owner: OwnerId,
    /// The digest of its root at the round's checkpoint.
    pub owner_root: Hash,
    /// The scans that ask it.
    pub scans: Arc<OwnerScans>,
    /// A [`ReplyHeader`](crate::rounds::ReplyHeader), and then a
    /// [`ScanReply`](crate::rounds::ScanReply) for each of `scans`.
    pub bytes: Bytes,
}

/// The blocks of one entry, with the tags of every asker.
#[derive(Debug)]
pub struct EntryContent {
    /// By position.
    blocks: Vec<SharedBlock>,
    tree: PrunedTree,
}

#[derive(Debug)]
struct SharedBlock {
    block: Block,
    withheld_reasons: Vec<Refusal>,
    /// For each asker its tags, or `None` if an owner withholds a result of the body from it.
    tags: Vec<Option<Bytes>>,
}

/// A [`ScanReply`](crate::rounds::ScanReply) whose tags are decoded on demand.
struct ScanItem<'a> {
    position: usize,
    leaf: ResultLeaf<'a>,
    encoded_tags: &'a [u8],
}

impl LanePlan {
    /// Returns `None` if the lane has no scan, or exceeds a limit. Only a dishonest leader does that,
    /// and honest owners could give no valid reply. `manifest` must be that of `content`.
    pub fn new(id: LaneId, content: Arc<Round>, manifest: &Manifest) -> Option<Self> {
        let scans = &content.lanes[id.lane.index()];
        let asker_count: usize = scans.iter().map(|scan| scan.askers.len()).sum();
        if asker_count > MAX_LANE_SCANS as usize
            || scans.iter().any(|it| it.askers.is_empty() || it.scan.len() > MAX_REQUEST_BYTES)
        {
            return None;
        }
        Some(Self {
            id,
            layout: MultiproofLayout::complete(scans.len().try_into().ok()?)?,
            compressed_scans: scans.iter().map(|scan| compress_scan(&scan.scan)).collect(),
            manifest: manifest.clone(),
            manifest_digest: manifest.compute_digest(),
            content,
        })
    }

    /// Returns the round and the lane.
    pub fn id(&self) -> LaneId {
        self.id
    }

    /// Returns the digest of the round's manifest.
    pub fn manifest_digest(&self) -> Hash {
        self.manifest_digest
    }

    /// Returns the pin of the round.
    pub fn pin(&self) -> Option<PinId> {
        self.content.pin
    }

    /// Returns the round.
    pub fn content(&self) -> &Arc<Round> {
        &self.content
    }

    /// Returns the scans, by position.
    pub fn scans(&self) -> &[RoundScan] {
        &self.content.lanes[self.id.lane.index()]
    }

    /// Returns the scans that ask `owner`, or `None` if there is none.
    pub fn assign_scans(&self, owner: OwnerId) -> Option<Arc<OwnerScans>> {
        let positions = Vec::from_iter(self.content.list_positions(self.id.lane, owner));
        let assignment = self.manifest.build_assignment(self.id.lane, &positions).compute_digest();
        (!positions.is_empty()).then(|| Arc::new(OwnerScans { positions, assignment }))
    }

    /// Returns the encoded [`LaneTask`] of the owners with `scans`.
    pub fn encode_task(
        &self,
        scans: &OwnerScans,
        get_key: impl Fn(MemberId) -> PublicKey,
    ) -> Bytes {
        let scans = scans.positions.iter().map(|&position| {
            let askers = self.scans()[position as usize].askers.iter();
            let askers = askers.map(|asker| (asker.analyst, get_key(asker.analyst))).collect();
            AssignedScan { position, scan: &self.compressed_scans[position as usize], askers }
        });
        let (lane, manifest, scan_count) = (self.id, self.manifest_digest, self.layout.tree_size());
        let pin = self.pin();
        encode(&LaneTask { lane, manifest, pin, scan_count, scans: scans.collect() }).into()
    }

    /// Returns for each of `replies` its signature and the digest of the [`ResultRoot`] that it must
    /// sign. That is `None` if the reply is malformed, or has cells above `get_max_bytes(position)`.
    pub fn compute_root_digests(
        &self,
        network: NetworkId,
        replies: &[OwnerReply],
        get_max_bytes: impl Fn(usize) -> usize,
    ) -> Vec<Option<(Signature, Hash)>> {
        let (signatures, roots) = self.compute_roots(replies, get_max_bytes);
        let digests = ResultRoot::compute_digests(roots.into_iter(), network);
        signatures.into_iter().zip(digests).map(|(found, digest)| Some((found?, digest))).collect()
    }

    /// Like [`Self::compute_root_digests`], with the roots instead of their digests.
    pub fn compute_roots(
        &self,
        replies: &[OwnerReply],
        get_max_bytes: impl Fn(usize) -> usize,
    ) -> (Vec<Option<Signature>>, Vec<ResultRoot>) {
        let (mut leaves, mut slot_indexes) = (Vec::new(), Vec::new());
        let mut signatures = Vec::with_capacity(replies.len());
        for (reply_index, reply) in replies.iter().enumerate() {
            let mut is_oversized = false;
            let signature = self.visit_items(reply, |ScanItem { position, leaf, .. }| {
                is_oversized |= matches!(leaf, ResultLeaf::Cells(_, cells) if cells.len() > get_max_bytes(position));
                leaves.push((leaf, self.get_scan_digest(position), reply.owner_root));
                slot_indexes.push(position * replies.len() + reply_index);
            });
            signatures.push(signature.filter(|_| !is_oversized));
        }
        let mut slots = vec![Hash::ZERO; self.scans().len() * replies.len()];
        for (index, hash) in slot_indexes.iter().zip(ResultLeaf::compute_hashes(leaves.into_iter()))
        {
            slots[*index] = hash;
        }
        let tree_roots = self.layout.compute_roots(&mut slots, replies.len());
        let roots = replies.iter().zip(tree_roots.expect("each position has a slot"));
        let roots = roots.map(|(&OwnerReply { owner, owner_root, ref scans, .. }, &tree_root)| {
            ResultRoot { owner, lane: self.id, owner_root, assignment: scans.assignment, tree_root }
        });
        (signatures, roots.collect())
    }

    /// Returns whether `reply` has a signature, and an item for each of its scans.
    pub fn is_well_formed(&self, reply: &OwnerReply) -> bool {
        self.visit_items(reply, drop).is_some()
    }

    /// Returns the position and the leaf of each item of a well-formed `reply`.
    pub fn list_leaves<'a>(&self, reply: &'a OwnerReply) -> Vec<(u32, ResultLeaf<'a>)> {
        let mut leaves = Vec::new();
        self.visit_items(reply, |item| leaves.push((item.position as u32, item.leaf)));
        leaves
    }

    /// Builds the blocks of well-formed `replies`, which are ascending by owner. The blocks' salts
    /// derive from `salt_seed`, which must be secret and used for no other entry.
    pub fn build_entry(&self, replies: &[OwnerReply], salt_seed: &Hash) -> EntryContent {
        let create_parts = |scan: &RoundScan| {
            let tags = || Some(Vec::with_capacity(replies.len() * size_of::<ResultTag>()));
            (BlockBody::default(), Vec::new(), Vec::from_iter(scan.askers.iter().map(|_| tags())))
        };
        let mut parts = Vec::from_iter(self.scans().iter().map(create_parts));
        for reply in replies {
            let signature = self.visit_items(reply, |item| {
                let (body, withheld_reasons, all_tags) = &mut parts[item.position];
                let result = item.get_result().inspect_err(|&reason| withheld_reasons.push(reason));
                body.push_result(result.ok());
                for (tags, tag) in all_tags.iter_mut().zip(item.list_tags()) {
                    match (tags, tag) {
                        _ if result.is_err() => {}
                        (Some(tags), Some(tag)) => tags.extend_from_slice(&tag.0),
                        (tags, _) => *tags = None,
                    }
                }
            });
            assert!(signature.is_some(), "the reply of owner {} is malformed", reply.owner);
        }
        let owners = || replies.iter().map(|reply| reply.owner);
        let all_owners = OwnerSet::from_iter(owners());
        let (mut blocks, mut digests) = (Vec::new(), Vec::new());
        for (position, (mut body, withheld_reasons, tags)) in (0u32..).zip(parts) {
            let salt = blake3::keyed_hash(&salt_seed.0, &position.to_le_bytes());
            let salt = *salt.as_bytes().first_chunk().expect("a salt is shorter than a hash");
            body.0.shrink_to_fit();
            let block = Block { salt, body: body.0.into() };
            let context = compute_context(&self.manifest_digest, self.id.lane, position);
            let digest = match &self.scans()[position as usize].owners {
                asked if asked.is_all() => block.compute_digest(&context, &all_owners),
                asked => {
                    let owners = owners().filter(|&owner| asked.contains(owner));
                    block.compute_digest(&context, &owners.collect())
                }
            };
            let tags = tags.into_iter().map(|tags| tags.map(Bytes::from)).collect();
            blocks.push(SharedBlock { block, withheld_reasons, tags });
            digests.push(digest);
        }
        let tree = self.layout.build_tree(digests).expect("each position has a digest");
        EntryContent { blocks, tree }
    }

    /// Opens the leaf at `position` of a well-formed `reply`. Returns `None` if the scan does not
    /// ask the owner, or the owner has withheld its tag from `reader`, which is `None` for an auditor.
    pub fn open_reply(
        &self,
        state: &vfq_core::state::RegistryState,
        reply: &OwnerReply,
        position: u32,
        reader: Option<MemberId>,
    ) -> Option<OwnerOpening> {
        let (mut hashes, mut opened_leaf) = (vec![Hash::ZERO; self.scans().len()], None);
        let signature = self.visit_items(reply, |item| {
            let scan_digest = self.get_scan_digest(item.position);
            hashes[item.position] = item.leaf.compute_hash(&scan_digest, &reply.owner_root);
            let mut tags = self.scans()[item.position].askers.iter().zip(item.list_tags());
            if item.position == position as usize
                && reader.is_none_or(|reader| {
                    tags.any(|(asker, tag)| asker.analyst == reader && tag.is_some())
                })
            {
                opened_leaf = Some(item.leaf);
            }
        })?;
        let leaves = [opened_leaf?].into_iter().collect();
        let layout = MultiproofLayout::new(self.layout.tree_size(), &[position])?;
        let siblings = self.layout.build_tree(hashes).ok()?.prove(&layout)?.split_off(1).into();
        let mut opening = Vec::new();
        Opening { signature, leaves, siblings }.encode(&mut opening);
        let assignment = reply.scans.assignment;
        let root = state.get_owner(reply.owner)?.root.clone()?.into();
        Some(OwnerOpening { owner: reply.owner, assignment, opening: opening.into(), root })
    }

    fn get_scan_digest(&self, position: usize) -> Hash {
        self.manifest.lanes[self.id.lane.index()][position].scan
    }

    /// Passes each item of `reply` to `visit`, and returns its signature unless it is malformed.
    fn visit_items<'a>(
        &self,
        reply: &'a OwnerReply,
        mut visit: impl FnMut(ScanItem<'a>),
    ) -> Option<Signature> {
        let mut bytes = &reply.bytes[..];
        let signature = Signature::from_bytes(take_array(&mut bytes)?);
        for position in reply.scans.positions.iter().map(|&position| position as usize) {
            let (leaf, tag_count) = (take_leaf(&mut bytes)?, take_value::<usize>(&mut bytes)?);
            if leaf == ResultLeaf::Absent || tag_count != self.scans()[position].askers.len() {
                return None;
            }
            let tags = bytes;
            (0..tag_count).try_for_each(|_| take_tag(&mut bytes).map(drop))?;
            visit(ScanItem { position, leaf, encoded_tags: &tags[..tags.len() - bytes.len()] });
        }
        bytes.is_empty().then_some(signature)
    }
}

impl EntryContent {
    /// Returns the value of [`ResultBlocks::root`](vfq_core::round::ResultBlocks::root).
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// Returns what `asker` receives of this entry of `plan` and `owners`, or `None` if it has asked
    /// none of those owners. A leader can give two askers one request digest.
    pub fn select_blocks(
        &self,
        plan: &LanePlan,
        asker: &Asker,
        owners: OwnerIndexes,
    ) -> Option<EntryBlocks> {
        let (mut blocks, mut withheld_positions, mut has_result) = (Vec::new(), Vec::new(), false);
        for ((position, scan), shared) in (0..).zip(plan.scans()).zip(&self.blocks) {
            let Some(index) = scan.askers.iter().position(|other| other == asker) else {
                continue;
            };
            has_result |= !shared.block.body.is_empty();
            let Some(tags) = shared.tags[index].clone() else {
                withheld_positions.push(position);
                continue;
            };
            let (block, withheld_reasons) = (shared.block.clone(), shared.withheld_reasons.clone());
            blocks.push(TaggedBlock { position, block, tags, withheld_reasons });
        }
        let positions = Vec::from_iter(blocks.iter().map(|block| block.position));
        let layout = MultiproofLayout::new(plan.layout.tree_size(), &positions);
        let hashes = layout.and_then(|layout| self.tree.prove(&layout));
        let siblings = hashes.unwrap_or_default().split_off(positions.len());
        has_result.then_some(EntryBlocks { owners, blocks, withheld_positions, siblings })
    }
}

impl<'a> ScanItem<'a> {
    fn list_tags(&self) -> impl Iterator<Item = Option<ResultTag>> + use<'a> {
        let mut bytes = self.encoded_tags;
        std::iter::from_fn(move || take_tag(&mut bytes))
    }

    /// Returns the item of the block's body, or the reason that it is withheld from every asker.
    fn get_result(&self) -> Result<ScanResult<'a>, Refusal> {
        match self.leaf {
            ResultLeaf::Withheld(_, reason) => Err(reason),
            ResultLeaf::Absent => Err(Refusal::NotAsked),
            _ if self.list_tags().all(|tag| tag.is_none()) => Err(Refusal::RateLimit),
            ResultLeaf::Cells(_, cells) => Ok(ScanResult::Cells(cells)),
            ResultLeaf::Refused(_, refusal) => Ok(ScanResult::Refused(refusal)),
        }
    }
}

fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// Like [`take_value`], which would check the bounds of each byte.
fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    bytes.split_off(..LENGTH)?.try_into().ok()
}

fn take_leaf<'a>(bytes: &mut &'a [u8]) -> Option<ResultLeaf<'a>> {
    let [0, cells_leaf @ ..] = *bytes else { return take_value(bytes) };
    *bytes = cells_leaf;
    Some(ResultLeaf::Cells(take_array(bytes)?, take_value(bytes)?))
}

fn take_tag(bytes: &mut &[u8]) -> Option<Option<ResultTag>> {
    match bytes.split_off_first()? {
        0 => Some(None),
        1 => Some(Some(ResultTag(take_array(bytes)?))),
        _ => None,
    }
}
