//! A queue that serves analysts at equal rates of cost (weighted fair queueing).

use std::collections::BTreeMap;

use vfq_core::ids::MemberId;

/// The virtual finish time, and the number of earlier arrivals.
type ItemKey = (u64, u64);

/// Some items that precede a new one.
#[derive(Clone, Copy, Default)]
pub(super) struct Wait {
    pub item_count: usize,
    pub cost_us: u64,
}

pub(super) struct FairQueue<T> {
    /// The analyst, the cost and the item.
    items: BTreeMap<ItemKey, (MemberId, u64, T)>,
    /// The virtual finish time of the last item of each analyst that has any.
    finish_times: BTreeMap<MemberId, u64>,
    /// The cost that an analyst would have been served so far if it always had an item.
    virtual_time: u64,
    arrival_count: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (items, finish_times) = Default::default();
        Self { items, finish_times, virtual_time: 0, arrival_count: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn count_analysts(&self) -> usize {
        self.finish_times.len()
    }

    pub fn sum_costs(&self) -> u64 {
        self.items.values().map(|&(_, cost, _)| cost).sum()
    }

    /// Returns what a new item of `analyst` would wait for: its own earlier items, and of each other
    /// analyst as much as those and `cost`.
    pub fn compute_waits(&self, analyst: MemberId, cost: u64) -> [Wait; 2] {
        let earlier_items = self.items.range(..=(self.get_start_time(analyst) + cost, u64::MAX));
        let mut waits = [Wait::default(); 2];
        for (_, (asker, cost, _)) in earlier_items {
            let wait = &mut waits[usize::from(*asker != analyst)];
            wait.item_count += 1;
            wait.cost_us += cost;
        }
        waits
    }

    pub fn push(&mut self, analyst: MemberId, cost: u64, item: T) {
        let finish_time = self.get_start_time(analyst) + cost;
        self.finish_times.insert(analyst, finish_time);
        self.arrival_count += 1;
        self.items.insert((finish_time, self.arrival_count), (analyst, cost, item));
    }

    /// Iterates over the items in the order of service.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.values().map(|(_, _, item)| item)
    }

    pub fn iter_with_keys(&self) -> impl Iterator<Item = (ItemKey, &T)> {
        self.items.iter().map(|(&key, (_, _, item))| (key, item))
    }

    /// Removes the item with `key`, and counts it as served.
    pub fn serve_item(&mut self, key @ (finish_time, _): ItemKey) {
        let Some((analyst, cost, _)) = self.items.remove(&key) else { return };
        let start_time = finish_time - cost;
        let share = cost.div_ceil(self.finish_times.len().max(1) as u64);
        self.virtual_time = start_time.max(self.virtual_time + share);
        if self.finish_times.get(&analyst) == Some(&finish_time) {
            self.finish_times.remove(&analyst);
        }
    }

    /// Removes and returns the items that satisfy `predicate`.
    pub fn remove_items(&mut self, predicate: impl Fn(&T) -> bool) -> Vec<T> {
        let removed = self.items.extract_if(.., |_, (_, _, item)| predicate(item));
        let removed = Vec::from_iter(removed.map(|(_, (_, _, item))| item));
        if !removed.is_empty() {
            self.finish_times.clear();
            for (&(finish_time, _), &(analyst, ..)) in &self.items {
                self.finish_times.insert(analyst, finish_time);
            }
        }
        removed
    }

    fn get_start_time(&self, analyst: MemberId) -> u64 {
        self.virtual_time.max(self.finish_times.get(&analyst).copied().unwrap_or(0))
    }
}
