//! The evidence of on-demand results: manifests, openings, owner sets and log proofs.

use std::sync::{Arc, LazyLock};

use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::PrunedTree;
use vfq_core::round::old::{Round, RoundScan};
use vfq_core::round::{
    Lane, LaneId, LogOrder, LogProof, Opening, ResultLeaf, ResultRoot, hash_encoded_scan,
};
use vfq_core::sync::SyncScope;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::round::SavedResults;
use vfq_verify::{Trust, VerifiedState};

use crate::Target;

const OWNER: OwnerId = OwnerId(0);
const SCAN: &[u8] = b"scan";
const CELLS: &[u8] = b"cells";

pub const ROUND_RESULTS: Target = Target {
    name: "round_results",
    build_seeds: || vec![encode(&LOGGED_RESULT.1)],
    check_input: check_results,
};

/// The state at a round, and the result that the log holds for its first scan.
static LOGGED_RESULT: LazyLock<(VerifiedState, SavedResults)> = LazyLock::new(|| {
    let mut registry = TestRegistry::new(1);
    registry.publish_root(OWNER, 1, [Hash::ZERO; _]).unwrap();
    let scans = [SCAN, b"other"].map(|scan| RoundScan { scan: scan.into(), askers: Vec::new() });
    let (id, round) =
        registry.open_round(&Round { requests: Vec::new(), lanes: [scans.into(), Vec::new()] });
    let trust = Trust::from_catalog(registry.state().catalog());
    let state =
        VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0)).unwrap();

    let (leaf, owner_root) =
        (ResultLeaf::Cells([1; 16], CELLS), state.get_root_digest(OWNER).unwrap());
    let leaves = vec![leaf.compute_hash(&hash_encoded_scan(SCAN), &owner_root), Hash::ZERO];
    let (lane, tree_root) =
        (LaneId { round: id, lane: Lane::Fast }, PrunedTree::from_leaves(leaves).unwrap().root());
    let root = ResultRoot { owner: OWNER, lane, owner_root, assignment: Hash::ZERO, tree_root };
    let digests = vec![(OWNER, root.compute_digest(state.network()))];
    let (entry, _) = LogOrder::default().update(&state).build_entry(lane, digests).unwrap();
    let entry = Arc::new(registry.log_result_roots(entry).unwrap());

    let signature = Signed::sign(root, state.network(), &derive_key("owner", OWNER.0)).signature;
    let mut opening = Vec::new();
    Opening { signature, leaves: [leaf][..].into(), siblings: [Hash::ZERO][..].into() }
        .encode(&mut opening);
    let proof = LogProof { owners: entry.entry.owners.clone(), entry, siblings: Vec::new() };
    (state, SavedResults { round, batches: vec![(proof, vec![(Hash::ZERO, opening.into())])] })
});

/// Whatever is accepted must be the logged result.
fn check_results(input: &[u8]) -> Option<()> {
    let (state, digest) = (&LOGGED_RESULT.0, hash_encoded_scan(SCAN));
    let saved: SavedResults = decode(input).ok()?;
    let trust = Trust::from_catalog(state.catalog());
    for result in saved.verify(&trust, state, digest, &mut Default::default()).ok()? {
        assert_eq!((result.owner(), &result.get_cells(&digest).ok()?[..]), (OWNER, CELLS));
    }
    Some(())
}
