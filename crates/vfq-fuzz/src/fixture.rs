//! A small honest network from which seeds are built, and against which inputs are checked.

use std::sync::LazyLock;

use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::OwnerId;
use vfq_core::root::{OwnerRoot, RowCommitment};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::sync::SyncScope;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_row_proof::{BlindingKey, EncodedSegment, Layout, encode_segment};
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
    /// The sealed rows of each owner.
    pub segments: [EncodedSegment; 2],
}

impl Fixture {
    fn new() -> Self {
        let mut registry = TestRegistry::new(2);
        let trust = Trust::from_catalog(registry.state().catalog());
        let first_state = verify_state(&registry);
        let dataset = Dataset::new(DatasetConfig::default()).unwrap();
        let rows = dataset.owner(OWNER).generate_appended_rows(0, ROW_COUNT);
        registry.announce_attribute(OWNER, Attribute::new("smoker", ValueType::Boolean)).unwrap();
        let (root, _) = registry.build_root(OWNER, ROW_COUNT as u64);
        let segments = [OWNER, OwnerId(1)].map(|owner| {
            let key = BlindingKey::derive(&[7; 32], trust.network(), owner);
            let segment =
                encode_segment(&key, &build_base_schema(), &rows, 0..root.row_count).unwrap();
            let (mut root, proof) = registry.build_root(owner, root.row_count);
            let hash = Layout { segments: vec![segment.summary.clone()] }.compute_commitment();
            root.row_commitment =
                Some(RowCommitment { hash, segment_row_counts: [ROW_COUNT as u32].into() });
            let write = registry.sign_usable_root(root, proof, &derive_key("owner", owner.0));
            registry.submit(&write).unwrap();
            segment
        });
        Self { state: verify_state(&registry), registry, trust, first_state, rows, root, segments }
    }
}

pub fn verify_state(registry: &TestRegistry) -> VerifiedState {
    let trust = Trust::from_catalog(registry.state().catalog());
    VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0)).unwrap()
}
