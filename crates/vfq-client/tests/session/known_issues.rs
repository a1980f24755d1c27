//! Expected failures: what a dishonest party can do with the keys that it holds.

use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::round::{PairKey, ScanResult, TagSubject};
use vfq_core::sync::SyncScope;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::{Trust, VerifiedState};

#[test]
#[should_panic(expected = "known issue: two histories with one common signer verify")]
fn known_issue_one_registry_node_cannot_fork_the_log() {
    let registry = TestRegistry::new(1);
    let trust = Trust::from_catalog(registry.state().catalog());
    // Node 2 signs both, with two honest nodes on each side of a partition.
    let states = [(0..3, 10), (2..5, 20)].map(|(signers, row_count)| {
        let mut history = registry.clone();
        history.node_keys = signers.map(|index| derive_key("registry", index)).collect();
        history.publish_root(OwnerId(0), row_count).unwrap();
        VerifiedState::advance(&trust, None, &history.build_update(SyncScope::Summary, 0))
    });
    assert!(
        states.iter().any(Result::is_err),
        "known issue: two histories with one common signer verify"
    );
}

#[test]
#[should_panic(expected = "known issue: an analyst's key yields an owner's tag")]
fn known_issue_analyst_key_forges_no_tag() {
    let (analyst, owner) = (derive_key("analyst", 0), derive_key("owner", 0));
    let (context, scan, owner_root) = (Hash([1; 32]), Hash([2; 32]), Hash([3; 32]));
    let subject = TagSubject { context, scan, version: 1, owner_root, row_count: 100 };
    let [forged, authentic] = [(&analyst, &owner), (&owner, &analyst)].map(|(own_key, peer)| {
        let key = PairKey::derive(own_key, &peer.public_key()).unwrap();
        key.compute_tag(&subject, ScanResult::Cells(&[7])).0
    });
    assert!(forged != authentic, "known issue: an analyst's key yields an owner's tag");
}
