use std::collections::BTreeSet;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use vfq_core::base_schema::{DAYS_SUPPLY, DISPENSE_AMOUNT, build_base_schema};
use vfq_core::default_catalog::{CatalogSize, build_default_views};
use vfq_core::entry::Action;
use vfq_core::ids::{AttributeId, OwnerId, ViewId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::rows::{Column, RowBatch};
use vfq_core::scan::Scan;
use vfq_core::testing::{TestRegistry, derive_key};
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, View, ViewDefinition};
use vfq_tree::{PartialTree, ViewBuilder, ViewMap};

use super::baseline::Sample;
use super::schedule::{Schedule, Task, list_owner_tasks};

fn build_definition(filter: Predicate<AttributeId>) -> ViewDefinition {
    ViewDefinition {
        dimensions: vec![Dimension::new(DISPENSE_AMOUNT, Level::Exact)],
        measures: Vec::new(),
        filter,
    }
}

/// Returns the complete tree of a view by amount, with one row for each of `amounts`.
pub(super) fn open_amounts(amounts: impl Iterator<Item = i64>) -> PartialTree {
    let view = Arc::new(
        View::new(ViewId(0), 0, build_definition(Predicate::TRUE), &build_base_schema()).unwrap(),
    );
    let column = Column::from_values(&view.dimension_types[0], amounts.map(Into::into));
    let (mut builder, row_count) = (ViewBuilder::new(view.clone()), column.row_count());
    builder.add_rows(&RowBatch { row_count, columns: [(DISPENSE_AMOUNT, column)].into() });
    let (scan, mut proof) = (Scan::select_cells(&view, Predicate::TRUE), Vec::new());
    ViewMap::from_iter([builder.finish()]).prove(&scan, &mut proof).unwrap();
    let mut tree = PartialTree::new(view);
    tree.add_proof(&scan, row_count as u64, &proof).unwrap();
    tree
}

#[test]
fn schedule_takes_newest_views_first_and_still_sweeps_every_active_owner() {
    let mut registry = TestRegistry::new(21);
    let (mut schedule, mut rng) = (Schedule::default(), StdRng::seed_from_u64(1));
    assert_eq!(schedule.select_task(registry.state(), &mut rng), None);
    let [older, newer] = [1, 2].map(|days| {
        let definition =
            build_definition(Predicate::In(DAYS_SUPPLY, ValueSet::single(days.into())));
        let action = Action::DeclareView { definition, estimated_cell_count: 1 };
        registry.submit_action(action, &derive_key("analyst", 0)).unwrap();
        registry.state().catalog().views().last().unwrap().view.id
    });
    let active_owners: BTreeSet<_> = (0..20).map(OwnerId).collect();
    for &owner in &active_owners {
        registry.publish_root(owner, 1, Default::default()).unwrap();
    }

    let tasks: Vec<_> =
        (0..60).map(|_| schedule.select_task(registry.state(), &mut rng).unwrap()).collect();
    let is_sweep_task = |task: &Task| task.views.len() > 1;
    assert!(tasks[..20].iter().all(|task| task.views == [newer]));
    assert!(tasks[..40].iter().any(is_sweep_task));
    let list_owners = |is_selected: &dyn Fn(&Task) -> bool| -> BTreeSet<_> {
        tasks.iter().filter(|task| is_selected(task)).map(|task| task.owner).collect()
    };
    assert_eq!(list_owners(&|task| task.views == [newer]), active_owners);
    assert_eq!(list_owners(&|task| task.views == [older]), active_owners);
    assert_eq!(list_owners(&is_sweep_task), active_owners);
}

#[test]
fn samples_fit_their_limit_and_can_hold_any_cell() {
    const CELL_COUNT: usize = 3_000;
    let tree = open_amounts((0..CELL_COUNT as i64).map(|index| index * index));
    let scan = Scan::select_cells(tree.view(), Predicate::TRUE);
    let max_bytes = tree.prove(&scan).unwrap().len() / 4;
    let (mut rng, mut sampled_keys) = (StdRng::seed_from_u64(1), BTreeSet::new());
    for _ in 0..200 {
        let sample = Sample::select(&tree, max_bytes, &mut rng).unwrap();
        assert!(sample.proof.len() <= max_bytes);
        let record_key = |key: &[_], _: &_| sampled_keys.extend([key.to_vec()]);
        let mut sampled = PartialTree::new(tree.view().clone());
        sampled.add_proof(&sample.scan, CELL_COUNT as u64, &sample.proof).unwrap();
        sampled.visit_cells(&sample.scan, record_key).unwrap();
    }
    assert_eq!(sampled_keys.len(), CELL_COUNT);
}

#[test]
fn divides_core_views_of_a_large_owner_and_compares_each_with_the_basic_catalog() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut registry = TestRegistry::with_catalog(1, CatalogSize::Full);
    let mut list_tasks = |row_count| {
        registry.publish_root(OwnerId(0), row_count, Default::default()).unwrap();
        list_owner_tasks(registry.state(), OwnerId(0), &mut rng)
    };
    assert_eq!(list_tasks(1_000_000).len(), 1);

    let tasks = list_tasks(50_000_000);
    let [basic_count, full_count] =
        [CatalogSize::Basic, CatalogSize::Full].map(|size| build_default_views(size).len());
    let audited: BTreeSet<_> = tasks.iter().flat_map(|task| &task.views).collect();
    assert_eq!(audited.len(), full_count);
    for Task { views, .. } in &tasks {
        assert!(views.len() < full_count);
        assert!((0..basic_count as u32).all(|id| views.contains(&ViewId(id))));
    }
}
