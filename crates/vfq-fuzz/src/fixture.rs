//! A small honest network from which seeds are built, and against which inputs are checked.

use std::sync::LazyLock;

use vfq_core::ids::OwnerId;
use vfq_core::root::OwnerRoot;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::sync::SyncScope;
use vfq_replica::testing::TestRegistry;
use vfq_rows::RowBatch;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_verify::{Trust, VerifiedState};

/// The first of two owners, which have committed the same rows.
pub const OWNER: OwnerId = OwnerId(0);
const ROW_COUNT: usize = 300;

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

pub struct Fixture {
    pub registry: TestRegistry,
    pub trust: Trust,
    /// The state of the genesis.
    pub first_state: VerifiedState,
    /// The state after an announcement and both owners' first roots.
    pub state: VerifiedState,
    pub rows: RowBatch,
    pub root: OwnerRoot,
}

impl Fixture {
    fn new() -> Self {
        let mut registry = TestRegistry::new(2);
        let trust = Trust::from_catalog(registry.state().catalog());
        let first_state = verify_state(&registry);
        let dataset = Dataset::new(DatasetConfig::default()).unwrap();
        let rows = dataset.owner(OWNER).generate_appended_rows(0, ROW_COUNT);
        registry.announce_attribute(OWNER, Attribute::new("smoker", ValueType::Boolean)).unwrap();
        let (root, _) = registry.build_root(OWNER, ROW_COUNT as u64, Default::default());
        for owner in [OWNER, OwnerId(1)] {
            registry.publish_root(owner, root.row_count, Default::default()).unwrap();
        }
        Self { state: verify_state(&registry), registry, trust, first_state, rows, root }
    }
}

pub fn verify_state(registry: &TestRegistry) -> VerifiedState {
    let trust = Trust::from_catalog(registry.state().catalog());
    VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0)).unwrap()
}
