//! Whole rounds, in which owners tag whatever cells a test gives them, and the log takes any entry.

use vfq_core::encoding::encode;
use vfq_core::entry::Entry;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::{LogHasher, MerkleWindow, MultiproofLayout, PrunedTree, TreeHasher};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Asker, Block, BlockBody, CheckpointLink, EntryBlocks, EntryInclusion, Lane, LaneId,
    LoggedBlocks, PairKey, Refusal, ResultBlocks, Round, RoundProof, RoundRequest, RoundScan,
    ScanResult, TagSubject, TaggedBlock, compute_context,
};
use vfq_core::row_scan::RowScan;
use vfq_core::sync::{Nonce, PrefixProof, SyncScope};
use vfq_verify::answer::AnswerVerifier;
use vfq_verify::results::{CheckedBlocks, EntryHistory, LaneVerifier, VerifiedRound};
use vfq_verify::{PinnedState, Trust, VerifiedState};

use super::{TestRegistry, derive_key};

/// A round with the scans of one request in its fast lane. Logging in two clones forks the log.
#[derive(Clone)]
pub struct TestRound {
    /// The registry at the round's checkpoint.
    pub registry: TestRegistry,
    /// The request.
    pub request: RoundRequest,
    /// The round's manifest and its position in the log.
    pub proof: RoundProof,
    /// The analyst's view of the round.
    pub round: VerifiedRound,
    /// The analyst's pair keys, by owner id.
    pub keys: Vec<Option<PairKey>>,
    pub(super) log: MerkleWindow<LogHasher>,
    links: Vec<CheckpointLink>,
    logged_owners: OwnerSet,
}

impl TestRound {
    /// Opens a round in a copy of `registry`, in which one analyst asks all owners for `scans`.
    pub fn open<'a>(registry: &TestRegistry, scans: impl IntoIterator<Item = &'a RowScan>) -> Self {
        Self::open_edited(registry, scans, |_| (), |_| ())
    }

    /// Like [`Self::open`], with edits of the request and then of the round that lists it.
    pub fn open_edited<'a>(
        registry: &TestRegistry,
        scans: impl IntoIterator<Item = &'a RowScan>,
        edit_request: impl FnOnce(&mut RoundRequest),
        edit_round: impl FnOnce(&mut Round),
    ) -> Self {
        let (analyst, subscription, mut registry) =
            (MemberId(0), Default::default(), registry.clone());
        let scans = scans.into_iter().map(|scan| (encode(scan).into(), OwnerSet::all())).collect();
        let nonce = Nonce([1; 32]);
        let mut request = RoundRequest {
            pin: None,
            analyst,
            nonce,
            issued_at_ms: 0,
            subscription,
            is_exclusive: false,
            scans,
        };
        edit_request(&mut request);
        let digest = request.compute_digest(registry.state().network());
        let mut content = Round { pin: request.pin, ..Round::default() };
        for (scan, owners) in request.scans.clone() {
            let (lane, askers) =
                (&mut content.lanes[0], vec![Asker { analyst, subscription, request: digest }]);
            if lane.iter().all(|other| other.scan != scan) {
                lane.push(RoundScan { scan, owners, askers });
            }
        }
        edit_round(&mut content);
        let (proof, trust) =
            (registry.log_round(&content).1, Trust::from_catalog(registry.state().catalog()));
        let state =
            VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Summary, 0));
        let mut state = state.expect("the registry is honest");
        if let Some((id, pinned)) = content.pin.zip(registry.state().select_root_state(content.pin))
        {
            let pinned =
                PinnedState::verify(&trust, state.catalog(), id, &pinned.summary_delta_since(0));
            state = pinned.and_then(|it| state.select_pin(&it)).expect("the pin is active");
        }
        let round = VerifiedRound::verify(&trust, &state, proof.clone(), &mut Default::default());
        let keys = state.owners().map(|record| Some(PairKey(hash_value("test", &record.id()).0)));
        Self {
            log: registry.log().clone(),
            keys: keys.collect(),
            round: round.expect("the registry is honest"),
            links: Vec::new(),
            logged_owners: OwnerSet::default(),
            registry,
            request,
            proof,
        }
    }

    /// Returns the analyst's verifier of the fast lane.
    pub fn create_verifier(&self) -> LaneVerifier {
        let locations = self.round.locate_scans(&self.request).expect("the round has the request");
        LaneVerifier::for_scans(&self.round, &locations).remove(0)
    }

    /// Returns what an honest `owner`, which must have a root, tags for the scan at `position`.
    pub fn build_subject(&self, position: u32, owner: OwnerId) -> TagSubject {
        let summary = self.round.root_state().owner_summaries()[owner.index()];
        TagSubject {
            context: compute_context(&self.round.manifest_digest(), Lane::Fast, position),
            scan: self.proof.manifest.lanes[0][position as usize].scan,
            version: summary.version,
            owner_root: summary.root_digest.expect("the owner has a root"),
            row_count: summary.root_row_count,
        }
    }

    /// Builds the block of the `results` of ascending owners. `None` is a withheld one.
    pub fn build_block<'a>(
        &self,
        position: u32,
        results: impl IntoIterator<Item = (OwnerId, Option<ScanResult<'a>>)>,
    ) -> TaggedBlock {
        let (mut body, mut tags, mut withheld_reasons) =
            (BlockBody::default(), Vec::new(), Vec::new());
        for (owner, result) in results {
            body.push_result(result);
            match result.zip(self.keys[owner.index()]) {
                Some((result, key)) => {
                    tags.extend(key.compute_tag(&self.build_subject(position, owner), result).0);
                }
                None => withheld_reasons.push(Refusal::BandwidthLimit),
            }
        }
        let block = Block { salt: [7; 16], body: body.0.into() };
        TaggedBlock { position, block, tags: tags.into(), withheld_reasons }
    }

    /// Returns the message with `blocks`, which each have all `owners`, and their entry. The
    /// coordinator has `coordinator_index`, and other positions of the lane have the digest 0.
    pub fn build_entry(
        &self,
        coordinator_index: usize,
        owners: &[OwnerId],
        blocks: Vec<TaggedBlock>,
    ) -> (EntryBlocks, ResultBlocks) {
        let coordinator = &self.round.routes().get_coordinators()[coordinator_index];
        let indexes = coordinator.get_owners().iter().enumerate();
        let indexes = indexes.filter(|(_, owner)| owners.binary_search(owner).is_ok());
        let (manifest, mut leaves) =
            (self.round.manifest_digest(), vec![Hash::ZERO; self.round.count_scans(Lane::Fast)]);
        for TaggedBlock { position, block, .. } in &blocks {
            let context = compute_context(&manifest, Lane::Fast, *position);
            leaves[*position as usize] =
                block.compute_digest(&context, &owners.iter().copied().collect());
        }
        let positions = Vec::from_iter(blocks.iter().map(|block| block.position));
        let layout = MultiproofLayout::new(leaves.len() as u32, &positions);
        let tree = PrunedTree::from_leaves(leaves).expect("the lane has a scan");
        let hashes = layout.and_then(|layout| tree.prove(&layout));
        let siblings = hashes.expect("the positions are ascending").split_off(positions.len());
        let entry = ResultBlocks {
            lane: LaneId { round: self.round.id(), lane: Lane::Fast },
            manifest,
            coordinator: coordinator.id,
            owners: indexes.map(|(index, _)| index).collect(),
            root: tree.root(),
        };
        let owners = entry.owners.clone();
        (EntryBlocks { owners, blocks, withheld_positions: Vec::new(), siblings }, entry)
    }

    /// Logs `entry` under a new checkpoint, without the admission rules.
    pub fn log_entry(&mut self, entry: ResultBlocks) -> EntryInclusion {
        self.log_entries(vec![entry]).remove(0)
    }

    /// Logs one or more `entries` under one new checkpoint.
    pub fn log_entries(&mut self, entries: Vec<ResultBlocks>) -> Vec<EntryInclusion> {
        let (first_index, key) = (self.log.size(), derive_key("coordinator", 0));
        let entries = Vec::from_iter(entries.into_iter().map(|entry| {
            let coordinator = self.round.routes().find_coordinator(entry.coordinator);
            let owners = coordinator.and_then(|routes| routes.resolve_indexes(&entry.owners));
            let owners = OwnerSet::from_iter(owners.unwrap_or_default());
            let repeated_owners =
                owners.iter().filter(|&id| self.logged_owners.contains(id)).collect();
            self.logged_owners = self.logged_owners.union(&owners);
            let entry = Signed::sign(entry, self.round.state().network(), &key);
            let logged = LoggedBlocks { entry, repeated_owners };
            self.log.push(LogHasher::hash_leaf(
                &Entry::ResultBlocks(logged.clone().into()).to_leaves()[0],
            ));
            logged
        }));
        let (checkpoint, size) = (self.registry.sign_checkpoint(&self.log), self.log.size());
        let prefix = PrefixProof::build(&self.log, first_index, size).expect("the log is whole");
        self.links.push(CheckpointLink { size, root: checkpoint.body.root, prefix });
        let inclusions = (first_index..).zip(entries).map(|(index, logged)| EntryInclusion {
            logged,
            index,
            checkpoint: checkpoint.clone(),
            inclusion_proof: self.log.prove_inclusion(index, size).expect("the log is whole"),
            links: self.links.clone(),
        });
        inclusions.collect()
    }

    /// Logs one entry of each coordinator, with the cells that `get_cells` returns for the digest of
    /// each scan and each primary owner with a root. Returns the analyst's verified blocks.
    pub fn log_cells(
        &mut self,
        get_cells: impl Fn(&Hash, OwnerId) -> Vec<u8>,
    ) -> Vec<CheckedBlocks> {
        let (round, verifier) = (self.round.clone(), self.create_verifier());
        let mut history = EntryHistory::new(&round);
        let coordinators = round.routes().get_coordinators().iter().enumerate();
        let entries = coordinators.map(|(index, coordinator)| {
            let mut owners = coordinator.get_primary_owners().to_vec();
            owners.retain(|&owner| round.root_state().get_root_digest(owner).is_some());
            let blocks = verifier.scans().iter().map(|scan| {
                let cells = Vec::from_iter(owners.iter().map(|&id| get_cells(&scan.digest(), id)));
                let results = cells.iter().map(|cells| Some(ScanResult::Cells(cells)));
                self.build_block(scan.position(), owners.iter().copied().zip(results))
            });
            let (blocks, entry) = self.build_entry(index, &owners, blocks.collect());
            let mut checked =
                verifier.check_blocks(index, blocks, &self.keys).expect("they are valid");
            checked
                .verify_inclusion(&self.log_entry(entry), &mut history)
                .expect("they are logged");
            checked
        });
        entries.collect()
    }

    /// Adds to each scan of `verifier` the cells of those of its targets for which `get_cells`
    /// returns any.
    pub fn add_cells(
        &mut self,
        verifier: &mut AnswerVerifier,
        get_cells: impl Fn(&RowScan, OwnerId) -> Option<Vec<u8>>,
    ) {
        let cells = Vec::from_iter(verifier.round_scans().iter().map(|results| {
            let owners = results.slots().list_missing().map(|(owner, _)| owner);
            let cells = owners.filter_map(|id| Some((id, get_cells(&results.bound().scan, id)?)));
            (results.digest(), std::collections::BTreeMap::from_iter(cells))
        }));
        if cells.is_empty() {
            return;
        }
        let entries = self.log_cells(|digest, owner| {
            let mut scans = cells.iter().filter(|(other, _)| other == digest);
            scans.find_map(|(_, cells)| cells.get(&owner)).cloned().unwrap_or_default()
        });
        for (index, (digest, cells)) in cells.iter().enumerate() {
            let blocks = entries.iter().filter_map(|entry| entry.find_block(digest));
            for result in blocks.flat_map(|block| block.list_results()) {
                if cells.contains_key(&result.owner()) {
                    verifier.add_block_result(index, result).expect("the cells are valid");
                }
            }
        }
    }
}
