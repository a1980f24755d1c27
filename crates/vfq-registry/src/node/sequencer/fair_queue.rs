//! A queue that serves analysts at equal rates of cost (start-time fair queueing).

use std::collections::BTreeMap;

use vfq_core::ids::MemberId;

pub(super) struct FairQueue<T> {
    /// By virtual start time, then by arrival: the analyst, the cost and the item.
    items: BTreeMap<(u64, u64), (MemberId, u64, T)>,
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

    /// Returns the costs that a new item of `analyst` would wait for: its own earlier items, and as
    /// much of each other analyst.
    pub fn compute_waits(&self, analyst: MemberId) -> (u64, u64) {
        let earlier_items = self.items.range(..=(self.get_start_time(analyst), u64::MAX));
        earlier_items.fold((0, 0), |(own, others), (_, (asker, cost, _))| {
            if *asker == analyst { (own + cost, others) } else { (own, others + cost) }
        })
    }

    pub fn push(&mut self, analyst: MemberId, cost: u64, item: T) {
        let start_time = self.get_start_time(analyst);
        self.finish_times.insert(analyst, start_time + cost);
        self.arrival_count += 1;
        self.items.insert((start_time, self.arrival_count), (analyst, cost, item));
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((start_time, _), (analyst, cost, item)) = self.items.pop_first()?;
        let share = cost.div_ceil(self.finish_times.len().max(1) as u64);
        self.virtual_time = start_time.max(self.virtual_time + share);
        if self.finish_times.get(&analyst) == Some(&(start_time + cost)) {
            self.finish_times.remove(&analyst);
        }
        Some(item)
    }

    fn get_start_time(&self, analyst: MemberId) -> u64 {
        self.virtual_time.max(self.finish_times.get(&analyst).copied().unwrap_or(0))
    }
}
