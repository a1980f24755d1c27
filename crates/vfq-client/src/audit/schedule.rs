//! Decides which views of which owner to audit next. The order is random, so that an owner cannot
//! predict its turn.

use std::collections::{BTreeMap, HashSet};

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::state::{OwnerRecord, RegistryState, ViewKind};

use super::plan::is_core_view;

/// The number of tasks for new views between two tasks of the sweep. A sweep task downloads far
/// more, so a flood of new views slows the sweep but does not stop it.
const NEW_VIEW_TASKS_PER_SWEEP_TASK: usize = 32;
/// The most views in one task besides the core views. It bounds the task's memory.
const MAX_EXTRA_VIEWS: usize = 4;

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
        let [mut views, other_views] = partition_views(state, owner);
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
pub(super) fn list_owner_tasks(state: &RegistryState, owner: OwnerId) -> Vec<Task> {
    let [core_views, other_views] = partition_views(state, owner);
    let view_lists =
        [core_views].into_iter().chain(other_views.rchunks(MAX_EXTRA_VIEWS).map(Vec::from));
    view_lists.map(|views| Task { owner, views }).collect()
}

/// Returns the core views and the other views that `owner` holds.
fn partition_views(state: &RegistryState, owner: OwnerId) -> [Vec<ViewId>; 2] {
    let owner = state.get_owner(owner);
    let held = state
        .catalog()
        .views()
        .iter()
        .filter(|record| owner.is_some_and(|owner| owner.has_view(&record.view)));
    [true, false].map(|is_core| {
        held.clone()
            .filter(|record| is_core_view(record) == is_core)
            .map(|record| record.view.id)
            .collect()
    })
}

fn is_active(record: &OwnerRecord) -> bool {
    record.active_root().is_some()
}
