//! Tests of checkpoints, receipts, state updates, rounds and answers against dishonest senders.

mod answers;
mod checkpoints;
mod entries;
mod rounds;
mod tags;
mod updates;

use vfq_core::ids::OwnerId;
use vfq_core::sync::SyncScope;
use vfq_replica::testing::TestRegistry;
use vfq_verify::{Trust, VerifiedState};

const OWNER: OwnerId = OwnerId(0);

/// Returns a registry in which `OWNER` has one root, and a client's state at that checkpoint.
fn start_session() -> (TestRegistry, Trust, VerifiedState) {
    let mut registry = TestRegistry::new(3);
    registry.publish_root(OWNER, 10).unwrap();
    let trust = Trust::from_catalog(registry.state().catalog());
    let state = verify_state(&registry);
    (registry, trust, state)
}

fn verify_state(registry: &TestRegistry) -> VerifiedState {
    let trust = Trust::from_catalog(registry.state().catalog());
    VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0)).unwrap()
}
