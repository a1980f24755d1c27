//! Whole rounds, in which owners sign whatever cells a test gives them.

use std::sync::Arc;

use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::round::old::{Round, RoundProof, RoundScan};
use vfq_core::round::{Lane, LaneId, LogOrder, LogProof, Opening, ResultLeaf, ResultRoot, RoundId};
use vfq_core::row_scan::RowScan;
use vfq_verify::round::SavedResults;

use super::{TestRegistry, derive_key};

impl TestRegistry {
    /// Logs and seals a round whose fast lane has `scans`.
    pub fn open_scans<'a>(&mut self, scans: impl IntoIterator<Item = &'a RowScan>) -> RoundProof {
        let build_scan = |scan| RoundScan { scan: encode(scan).into(), askers: Vec::new() };
        let lanes = [scans.into_iter().map(build_scan).collect(), Vec::new()];
        self.open_round(&Round { requests: Vec::new(), lanes }).1
    }

    /// Signs the encoded `cells` of each owner for `scan`, and logs each in a copy of the registry.
    /// The last seal must be that of [`Self::open_scans`], which returned `round`.
    pub fn log_cells(
        &self,
        round: &RoundProof,
        scan: &RowScan,
        cells: impl IntoIterator<Item = (OwnerId, Vec<u8>)>,
    ) -> SavedResults {
        let (state, digest, assignment) = (self.state(), scan.compute_digest(), Hash::ZERO);
        let (_, position) = round.manifest.find_scan(&digest).expect("the round has the scan");
        let scan_count = round.manifest.lanes[Lane::Fast.index()].len();
        let round_id = RoundId::from_checkpoint_size(self.log().size());
        let lane = LaneId { round: round_id, lane: Lane::Fast };
        let batches = cells.into_iter().map(|(owner, cells)| {
            let owner_root = state.get_root_digest(owner).expect("the owner has a root");
            let (leaf, mut hashes) =
                (ResultLeaf::Cells([0; 16], &cells), vec![Hash::ZERO; scan_count]);
            hashes[position as usize] = leaf.compute_hash(&digest, &owner_root);
            let tree = PrunedTree::from_leaves(hashes).expect("the lane has a scan");
            let root = ResultRoot { owner, lane, owner_root, assignment, tree_root: tree.root() };
            let Signed { signature, .. } =
                Signed::sign(root, state.network(), &derive_key("owner", owner.0));
            let layout = MultiproofLayout::new(scan_count as u32, &[position]);
            let path = layout.and_then(|layout| tree.prove(&layout)).expect("the tree is whole");
            let mut opening = Vec::new();
            Opening { signature, leaves: vec![leaf].into(), siblings: path[1..].into() }
                .encode(&mut opening);

            let digests = vec![(owner, root.compute_digest(state.network()))];
            let order = LogOrder::default().update(state);
            let (entry, _) = order.build_entry(lane, digests).expect("the owner is enrolled");
            let entry = Arc::new(self.clone().log_result_roots(entry).expect("the round is open"));
            let proof =
                LogProof { owners: entry.entry.owners.clone(), entry, siblings: Vec::new() };
            (proof, vec![(assignment, opening.into())])
        });
        SavedResults { round: round.clone(), batches: batches.collect() }
    }
}
