//! Tests of checkpoints, receipts, state updates, answers and fraud proofs against dishonest
//! senders. The tests of single proofs are in `vfq-tree`, beside the builder.

mod answers;
mod checkpoints;
mod fraud_v1;
mod rounds;
mod updates;

use vfq_core::entry::Genesis;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::state::StandingView;
use vfq_core::sync::SyncScope;
use vfq_core::value::Value;
use vfq_core::view::{Dimension, ViewDefinition};
use vfq_replica::testing::{TestRegistry, build_genesis};
use vfq_rows::{Column, RowBatch};
use vfq_tree::{ViewBuilder, ViewMap};
use vfq_verify::{Trust, VerifiedState};

const OWNER: OwnerId = OwnerId(0);
const SLOTS: [Hash; VIEW_SLOT_COUNT] = [Hash::ZERO; VIEW_SLOT_COUNT];

/// Returns a registry in which `OWNER` has one root, and a client's state at that checkpoint.
fn start_session() -> (TestRegistry, Trust, VerifiedState) {
    let mut registry = TestRegistry::new(3);
    registry.publish_root(OWNER, 10, SLOTS).unwrap();
    let trust = Trust::from_catalog(registry.state().catalog());
    let state = verify_state(&registry);
    (registry, trust, state)
}

/// Returns a registry whose only view counts rows by `attribute`.
fn start_registry(owner_count: u32, attribute: AttributeId) -> TestRegistry {
    TestRegistry::from_genesis(build_single_view_genesis(owner_count, attribute))
}

fn build_single_view_genesis(owner_count: u32, attribute: AttributeId) -> Genesis {
    let dimensions = vec![Dimension::new(attribute, Level::Exact)];
    let definition = ViewDefinition { dimensions, measures: Vec::new(), filter: Predicate::TRUE };
    let views = vec![StandingView { definition, slot: 0, estimated_cell_count: 3 }];
    Genesis { views, ..build_genesis(owner_count) }
}

/// Publishes a root in a result of [`start_registry`], with one row for each of `values`.
fn publish_values(
    registry: &mut TestRegistry,
    owner: OwnerId,
    values: impl Iterator<Item = Value>,
) -> ViewMap {
    let view = registry.state().catalog().views()[0].view.clone();
    let column = Column::from_values(&view.dimension_types[0], values);
    let (attribute, row_count) = (view.definition.dimensions[0].attribute, column.row_count());
    let mut builder = ViewBuilder::new(view);
    builder.add_rows(&RowBatch { row_count, columns: [(attribute, column)].into() });
    let views = ViewMap::from_iter([builder.finish()]);
    registry.publish_root(owner, row_count as u64, views.slot_hashes()).unwrap();
    views
}

fn verify_state(registry: &TestRegistry) -> VerifiedState {
    let trust = Trust::from_catalog(registry.state().catalog());
    VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0)).unwrap()
}
