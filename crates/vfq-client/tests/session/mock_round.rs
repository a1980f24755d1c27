//! An honest round in one step. No other file of these tests knows the messages of rounds.

use std::collections::BTreeMap;
use std::sync::Arc;

use vfq_core::encoding::decode;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::old::{Round, RoundScan};
use vfq_core::round::{
    EntryProof, Lane, LaneId, LeafIndexes, LogOrder, LogProof, Opening, ResultLeaf, ResultRoot,
    RoundRequest,
};
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::sync::SyncScope;
use vfq_protocol::Response;
use vfq_protocol::old_rounds::{ResultChunk, ResultsRequest, RoundUpdate};
use vfq_protocol::proofs::{MissingReason, Outcome};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_rows::RowBatch;

const SALT: [u8; 16] = [0; 16];

/// The rounds so far.
#[derive(Default)]
pub struct MockRounds(Vec<MockRound>);

/// A round for one request, in which every active owner has a logged result.
struct MockRound {
    request_digest: Hash,
    lane: LaneId,
    update: RoundUpdate,
    results: BTreeMap<OwnerId, OwnerResult>,
    entry: Arc<EntryProof>,
    entry_tree: PrunedTree,
    indexes: LeafIndexes,
}

struct OwnerResult {
    root: Signed<ResultRoot>,
    tree: PrunedTree,
    /// The encoded cells of each scan.
    cells: Vec<Vec<u8>>,
}

impl MockRounds {
    /// Answers a request to join a round. `claimed_rows` is indexed by owner id.
    pub fn join_round(
        &mut self,
        registry: &mut TestRegistry,
        request: &RoundRequest,
        known_size: u64,
        claimed_rows: &[&RowBatch],
    ) -> Response {
        let digest = request.compute_digest(registry.state().network());
        let index = self.0.iter().position(|round| round.request_digest == digest);
        let round = match index {
            Some(index) => &self.0[index],
            None => self.0.push_mut(MockRound::run(registry, request, known_size, claimed_rows)),
        };
        Response::OldRound(round.update.clone().into())
    }

    /// Returns the responses to `request`, which report some owners as offline.
    pub fn list_results(
        &self,
        request: &ResultsRequest,
        is_offline: impl Fn(OwnerId) -> bool,
    ) -> Vec<Response> {
        let round = self.0.iter().rfind(|round| round.lane == request.lane).unwrap();
        let requested = round.results.iter().filter(|(owner, _)| request.owners.contains(**owner));
        let openings = Vec::from_iter(requested.map(|(&owner, result)| {
            (owner, (!is_offline(owner)).then(|| result.open_leaves(&request.positions)))
        }));
        let outcomes = openings.iter().map(|(owner, opening)| {
            let offline = Outcome::Missing(MissingReason::Offline);
            (*owner, opening.as_deref().map_or(offline, Outcome::Proof))
        });
        let chunk = ResultChunk { assignment: Hash::ZERO, outcomes: outcomes.collect() };
        let owners: OwnerSet = openings
            .iter()
            .filter_map(|(owner, opening)| opening.as_ref().and(Some(*owner)))
            .collect();
        let log_proof = round.indexes.build_layout(&owners).map(|(ordered, layout)| {
            let siblings = round.entry_tree.prove(&layout).unwrap().split_off(ordered.len());
            Response::LogProof(
                LogProof { entry: round.entry.clone(), owners, siblings },
                Vec::new(),
            )
        });
        [Response::Results(vec![chunk])].into_iter().chain(log_proof).collect()
    }
}

impl MockRound {
    fn run(
        registry: &mut TestRegistry,
        request: &RoundRequest,
        known_size: u64,
        claimed_rows: &[&RowBatch],
    ) -> Self {
        let mut askers = BTreeMap::<_, Vec<_>>::new();
        for (scan, owners) in request.scans.clone() {
            askers.entry(scan).or_default().push((request.analyst, owners));
        }
        let scans = Vec::from_iter(askers.keys().map(|scan| decode::<RowScan>(scan).unwrap()));
        let content = askers.into_iter().map(|(scan, askers)| RoundScan { scan, askers }).collect();
        let network = registry.state().network();
        let request_digest = request.compute_digest(network);
        let (id, proof) = registry
            .open_round(&Round { requests: vec![request_digest], lanes: [content, vec![]] });
        let update = registry.build_update(SyncScope::Full, known_size);

        let (state, lane) = (registry.state().clone(), LaneId { round: id, lane: Lane::Fast });
        let evaluate_scans = |owner: OwnerId| {
            let owner_root = state.get_root_digest(owner).unwrap();
            let cells = Vec::from_iter(scans.iter().map(|scan| {
                let mut cells = Cells::default();
                claimed_rows[owner.index()].add_to_cells(scan, &mut cells);
                CellCodec::new(scan, state.catalog().attributes()).unwrap().encode_cells(&cells)
            }));
            let leaves = scans.iter().zip(&cells).map(|(scan, cells)| {
                ResultLeaf::Cells(SALT, cells).compute_hash(&scan.compute_digest(), &owner_root)
            });
            let tree = PrunedTree::from_leaves(leaves.collect()).unwrap();
            let (assignment, tree_root) = (Hash::ZERO, tree.root());
            let root = ResultRoot { owner, lane, owner_root, assignment, tree_root };
            let root = Signed::sign(root, network, &derive_key("owner", owner.0));
            (owner, OwnerResult { root, tree, cells })
        };
        let owners = state.owners().filter_map(|record| Some(record.active_root()?.owner));
        let results = BTreeMap::from_iter(owners.map(evaluate_scans));

        let order = LogOrder::default().update(&state);
        let digests = results
            .iter()
            .map(|(&owner, result)| (owner, result.root.body.compute_digest(network)));
        let (entry, entry_tree) = order.build_entry(lane, digests.collect()).unwrap();
        let indexes = order.index_leaves(&entry.owners).unwrap();
        let entry = Arc::new(registry.log_result_roots(entry).unwrap());
        let update = RoundUpdate { update, proof, scans: Vec::new() };
        Self { request_digest, lane, update, results, entry, entry_tree, indexes }
    }
}

impl OwnerResult {
    fn open_leaves(&self, positions: &[u32]) -> Vec<u8> {
        let layout = MultiproofLayout::new(self.cells.len() as u32, positions).unwrap();
        let build_leaf = |&position: &u32| ResultLeaf::Cells(SALT, &self.cells[position as usize]);
        let opening = Opening {
            signature: self.root.signature,
            leaves: positions.iter().map(build_leaf).collect(),
            siblings: self.tree.prove(&layout).unwrap()[positions.len()..].into(),
        };
        let mut bytes = Vec::new();
        opening.encode(&mut bytes);
        bytes
    }
}
