//! Decides which views of which owner to audit next. The order is random, so that an owner cannot
//! predict its turn.

use std::collections::{BTreeMap, HashSet};

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use vfq_core::cardinality::estimate_cell_count;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::state::{OwnerRecord, RegistryState, ViewKind, ViewRecord};

use super::plan::is_core_view;

/// The number of tasks for new views between two tasks of the sweep. A sweep task downloads far
/// more, so a flood of new views slows the sweep but does not stop it.
const NEW_VIEW_TASKS_PER_SWEEP_TASK: usize = 32;
/// The most views in one task besides the core views. It bounds the task's memory.
const MAX_EXTRA_VIEWS: usize = 4;
/// The most estimated bytes of core views in one task, unless a single view is larger. A task reads
/// one version, so an uplink of 20 Mbit/s has to send them before the owner discards that version.
const MAX_CORE_BYTES: f64 = 40e6;
/// The part of [`MAX_CORE_BYTES`] for the views that every such task has.
const MAX_COMMON_BYTES: f64 = 8e6;
/// A cell takes about a byte, and this many more for each measure.
const CELL_BYTES_PER_MEASURE: f64 = 2.0;

/// The views of one owner to open completely and compare.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Task {
    pub owner: OwnerId,
    pub views: Vec<ViewId>,
}

#[derive(Default)]
pub(super) struct Schedule {
    /// The owners that the current sweep has not reached.
    sweep: Vec<OwnerId>,
    /// For each on-demand view, the owners that have had a task for it.
    audited_owners: BTreeMap<ViewId, HashSet<OwnerId>>,
    tasks_since_sweep_task: usize,
}

impl Schedule {
    /// Returns `None` if no owner has a usable root.
    pub fn select_task(&mut self, state: &RegistryState, rng: &mut impl Rng) -> Option<Task> {
        if self.tasks_since_sweep_task < NEW_VIEW_TASKS_PER_SWEEP_TASK
            && let Some(task) = self.select_new_view_task(state, rng)
        {
            self.tasks_since_sweep_task += 1;
            return Some(task);
        }
        self.tasks_since_sweep_task = 0;
        self.sweep.retain(|&owner| state.get_owner(owner).is_some_and(is_active));
        if self.sweep.is_empty() {
            self.sweep
                .extend(state.owners().filter(|record| is_active(record)).map(OwnerRecord::id));
            self.sweep.shuffle(rng);
        }
        let owner = self.sweep.pop()?;
        let (mut core_lists, other_views) = partition_views(state, owner, rng);
        let mut views = core_lists.swap_remove(0);
        views.extend(other_views.choose_multiple(rng, MAX_EXTRA_VIEWS));
        Some(Task { owner, views })
    }

    /// Selects the newest on-demand view that some owner holds without having been audited on it.
    fn select_new_view_task(&mut self, state: &RegistryState, rng: &mut impl Rng) -> Option<Task> {
        let catalog = state.catalog();
        self.audited_owners.retain(|&id, _| catalog.get_view(id).is_some());
        let mut records =
            catalog.views().iter().rev().filter(|record| record.kind == ViewKind::OnDemand);
        records.find_map(|record| {
            let audited = self.audited_owners.entry(record.view.id).or_default();
            if audited.len() == state.owners().len() {
                return None;
            }
            let candidates = (state.owners()).filter(|owner| {
                !audited.contains(&owner.id()) && is_active(owner) && owner.has_view(&record.view)
            });
            let owner = candidates.choose(rng)?.id();
            audited.insert(owner);
            Some(Task { owner, views: vec![record.view.id] })
        })
    }
}

/// Returns tasks that together cover every view of `owner`.
pub(super) fn list_owner_tasks(
    state: &RegistryState,
    owner: OwnerId,
    rng: &mut impl Rng,
) -> Vec<Task> {
    let (core_lists, other_views) = partition_views(state, owner, rng);
    let view_lists =
        core_lists.into_iter().chain(other_views.rchunks(MAX_EXTRA_VIEWS).map(Vec::from));
    view_lists.map(|views| Task { owner, views }).collect()
}

/// Returns the core views that `owner` holds, in a list for each task, and its other views.
fn partition_views(
    state: &RegistryState,
    owner: OwnerId,
    rng: &mut impl Rng,
) -> (Vec<Vec<ViewId>>, Vec<ViewId>) {
    let (catalog, owner) = (state.catalog(), state.get_owner(owner));
    let (core, others): (Vec<_>, Vec<_>) = (catalog.views().iter())
        .filter(|record| owner.is_some_and(|owner| owner.has_view(&record.view)))
        .partition(|record| is_core_view(record));
    let row_count = owner.map_or(0, OwnerRecord::row_count) as f64;
    let sizes = core.into_iter().map(|ViewRecord { view, .. }| {
        let cell_count =
            estimate_cell_count(&view.definition.dimensions, catalog.attributes(), row_count);
        let measure_count = view.definition.measures.len() as f64;
        (view.id, cell_count * (1.0 + CELL_BYTES_PER_MEASURE * measure_count))
    });
    (divide_core_views(sizes.collect(), rng), others.iter().map(|record| record.view.id).collect())
}

/// Divides views of the given estimated bytes among one or more tasks.
///
/// Every task has the first views, which serve the most queries. The others are assigned at random,
/// so each audit compares them with different views.
fn divide_core_views(mut views: Vec<(ViewId, f64)>, rng: &mut impl Rng) -> Vec<Vec<ViewId>> {
    let (mut common_views, mut common_bytes) = (Vec::new(), 0.0);
    views.reverse();
    while let Some((id, bytes)) =
        views.pop_if(|(_, bytes)| common_bytes + *bytes <= MAX_COMMON_BYTES)
    {
        common_views.push(id);
        common_bytes += bytes;
    }
    views.shuffle(rng);
    let (mut lists, mut list, mut list_bytes) = (Vec::new(), common_views.clone(), common_bytes);
    for (id, bytes) in views {
        if list_bytes + bytes > MAX_CORE_BYTES && list.len() > common_views.len() {
            lists.push(std::mem::replace(&mut list, common_views.clone()));
            list_bytes = common_bytes;
        }
        list.push(id);
        list_bytes += bytes;
    }
    lists.push(list);
    lists
}

fn is_active(record: &OwnerRecord) -> bool {
    record.active_root().is_some()
}
