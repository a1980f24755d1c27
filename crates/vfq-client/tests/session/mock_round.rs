//! Honest owners and coordinators of one round, built on the real block builder.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use vfq_core::assignment::Routes;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::PrunedTree;
use vfq_core::round::{
    Asker, Lane, LaneId, PairKey, ResultLeaf, ResultRoot, Round, RoundProof, RoundRequest,
    RoundScan, ScanResult, TagSubject, compute_context,
};
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::state::RegistryState;
use vfq_core::sync::{PrefixProof, SyncScope};
use vfq_protocol::lane::{LanePlan, OwnerReply};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{
    CheckpointLink, EntryBlocks, EntryInclusion, LaneEvent, LaneStatus, LaneUpdate,
    OpeningsRequest, OwnerDelay, OwnerOpening, ReplyHeader, RoundUpdate, ScanReply,
};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_rows::RowBatch;

const SALT: [u8; 16] = [0; 16];

/// A round with one lane, which has the scans of one request of analyst 0.
pub struct MockRound {
    pub request: Hash,
    pub update: RoundUpdate,
    pub plan: LanePlan,
    pub routes: Routes,
    /// The reply of each asked owner that has a root.
    pub replies: BTreeMap<OwnerId, OwnerReply>,
    /// The updates that each coordinator has sent with [`Self::serve_owners`].
    pub sent_updates: [Vec<LaneUpdate>; 3],
    logged_owners: [BTreeSet<OwnerId>; 3],
    state: RegistryState,
    links: Vec<CheckpointLink>,
}

/// Returns the content of a round with only `request`.
pub fn build_content(registry: &TestRegistry, request: &RoundRequest) -> Round {
    let RoundRequest { analyst, subscription, .. } = *request;
    let digest = request.compute_digest(registry.state().network());
    let askers = vec![Asker { analyst, subscription, request: digest }];
    let scans = request.scans.iter().cloned();
    let scans = scans.map(|(scan, owners)| RoundScan { scan, owners, askers: askers.clone() });
    Round { pin: None, requests: Vec::new(), lanes: [scans.collect(), Vec::new()] }
}

impl MockRound {
    /// Logs `content`, whose first asker is the request. `claimed_rows` is indexed by owner id.
    pub fn open(
        registry: &mut TestRegistry,
        content: Round,
        known_size: u64,
        claimed_rows: &[&RowBatch],
    ) -> Self {
        let (id, proof): (_, RoundProof) = registry.log_round(&content);
        let (request, state) =
            (content.lanes[0][0].askers[0].request, RegistryState::clone(registry.state()));
        let lane = LaneId { round: id, lane: Lane::Fast };
        let plan = LanePlan::new(lane, Arc::new(content), &proof.manifest).unwrap();
        let update = registry.build_update(SyncScope::Summary, known_size);
        let mut round = Self {
            request,
            update: RoundUpdate { update, proof, scans: Vec::new() },
            plan,
            routes: Routes::default().update(&state),
            replies: BTreeMap::new(),
            sent_updates: Default::default(),
            logged_owners: Default::default(),
            state,
            links: Vec::new(),
        };
        for (owner, rows) in (0..).map(OwnerId).zip(claimed_rows) {
            let reply = round.build_reply(owner, rows, |_| ());
            round.replies.extend(reply.map(|reply| (owner, reply)));
        }
        round
    }

    /// Returns the reply of `owner` with `rows`. It signs each item after `alter_item`.
    pub fn build_reply(
        &self,
        owner: OwnerId,
        rows: &RowBatch,
        alter_item: impl Fn(&mut ScanReply<'_>),
    ) -> Option<OwnerReply> {
        let (scans, root) =
            (self.plan.assign_scans(owner)?, self.state.get_owner(owner)?.active_root()?);
        let (key, owner_root) = (derive_key("owner", owner.0), self.state.get_root_digest(owner)?);
        let pair_key = PairKey::derive(&key, &derive_key("analyst", 0).public_key()).unwrap();
        let (mut leaves, mut items) = (vec![Hash::ZERO; self.plan.scans().len()], Vec::new());
        for &position in &scans.positions {
            let RoundScan { scan, askers, .. } = &self.plan.scans()[position as usize];
            let (scan, mut cells) = (decode::<RowScan>(scan).unwrap(), Cells::default());
            rows.add_to_cells(&scan, &mut cells);
            let cells = CellCodec::new(&scan, self.state.catalog().attributes())
                .unwrap()
                .encode_cells(&cells);
            let subject = TagSubject {
                context: compute_context(&self.plan.manifest_digest(), Lane::Fast, position),
                scan: scan.compute_digest(),
                version: root.version,
                owner_root,
                row_count: root.row_count,
            };
            let tag = pair_key.compute_tag(&subject, ScanResult::Cells(&cells));
            let tags = askers.iter().map(|_| Some(tag)).collect();
            let mut item = ScanReply { leaf: ResultLeaf::Cells(SALT, &cells), tags };
            alter_item(&mut item);
            leaves[position as usize] = item.leaf.compute_hash(&subject.scan, &owner_root);
            items.extend(encode(&item));
        }
        let (lane, tree_root) = (self.plan.id(), PrunedTree::from_leaves(leaves).unwrap().root());
        let root = ResultRoot { owner, lane, owner_root, assignment: scans.assignment, tree_root };
        let signature = Signed::sign(root, self.state.network(), &key).signature;
        let bytes = [encode(&ReplyHeader { signature }), items].concat().into();
        Some(OwnerReply { owner, owner_root, scans, bytes })
    }

    /// Returns the asked owners whose primary is `coordinator`.
    pub fn list_primary_owners(&self, coordinator: usize) -> Vec<OwnerId> {
        let owners = self.routes.get_coordinators()[coordinator].get_primary_owners().iter();
        owners.copied().filter(|owner| self.replies.contains_key(owner)).collect()
    }

    /// Logs an entry of `coordinator` with the replies of the ascending `owners`.
    pub fn log_entry(
        &mut self,
        registry: &mut TestRegistry,
        coordinator: usize,
        owners: &[OwnerId],
    ) -> (EntryBlocks, EntryInclusion) {
        let replies = Vec::from_iter(owners.iter().map(|owner| self.replies[owner].clone()));
        let content = self.plan.build_entry(&replies, &Hash([coordinator as u8; 32]));
        let (lane, id) = (self.plan.id(), self.routes.get_coordinators()[coordinator].id);
        let entry = registry.sign_blocks(lane, id, owners.iter().copied(), content.root());
        let asker = &self.plan.scans()[0].askers[0];
        let blocks = content.select_blocks(&self.plan, asker, entry.body.owners.clone());
        let (index, logged) = registry.log_blocks(entry).unwrap();
        self.logged_owners[coordinator].extend(owners);

        let log = registry.log();
        let linked_size = self.links.last().map_or(lane.round.checkpoint_size(), |link| link.size);
        let prefix = PrefixProof::build(log, linked_size, log.size()).unwrap();
        self.links.push(CheckpointLink { size: log.size(), root: log.root(), prefix });
        let inclusion = EntryInclusion {
            logged,
            index,
            checkpoint: registry.sign_checkpoint(log),
            inclusion_proof: log.prove_inclusion(index, log.size()).unwrap(),
            links: self.links.clone(),
        };
        (blocks.unwrap(), inclusion)
    }

    /// Returns the updates of `coordinator` after it has asked `owners`.
    pub fn serve_owners(
        &mut self,
        registry: &mut TestRegistry,
        coordinator: usize,
        mut owners: Vec<OwnerId>,
        is_offline: impl Fn(OwnerId) -> bool,
    ) -> Vec<LaneUpdate> {
        let offline_owners = self.replies.keys().filter(|&&owner| is_offline(owner));
        let unavailable_owners =
            offline_owners.map(|&owner| (owner, OwnerDelay::Missing(MissingReason::Offline)));
        let status =
            LaneStatus { unavailable_owners: unavailable_owners.collect(), is_isolated: false };
        let mut events = vec![LaneEvent::Status(status)];
        owners.retain(|&owner| {
            !is_offline(owner) && !self.logged_owners[coordinator].contains(&owner)
        });
        if !owners.is_empty() {
            let (blocks, inclusion) = self.log_entry(registry, coordinator, &owners);
            events.extend([LaneEvent::Blocks(blocks), LaneEvent::Logged(inclusion.into())]);
        }
        let updates = Vec::from_iter(events.into_iter().map(|event| self.build_update(event)));
        self.sent_updates[coordinator].extend(updates.clone());
        updates
    }

    pub fn build_update(&self, event: LaneEvent) -> LaneUpdate {
        LaneUpdate { request: self.request, lane: self.plan.id(), event }
    }

    /// Returns the requested openings of the owners in entries of `coordinator`.
    pub fn list_openings(
        &self,
        coordinator: usize,
        request: &OpeningsRequest,
    ) -> Vec<OwnerOpening> {
        let owners =
            self.logged_owners[coordinator].iter().filter(|&&owner| request.owners.contains(owner));
        owners
            .filter_map(|owner| {
                self.plan.open_reply(&self.state, &self.replies[owner], request.position, None)
            })
            .collect()
    }
}
