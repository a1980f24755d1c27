//! A queue that serves analysts at equal rates of cost (start-time fair queueing).

use std::collections::BTreeMap;

use vfq_core::ids::MemberId;

/// An analyst is refused once its queued cost, times this factor, reaches the free capacity. So
/// one analyst can fill a fifth of the queue, and one with nothing queued is refused last.
const FAIR_SHARE_FACTOR: u64 = 4;

pub(super) struct FairQueue<T> {
    /// By virtual start time, then by arrival.
    items: BTreeMap<(u64, u64), (MemberId, u64, T)>,
    accounts: BTreeMap<MemberId, Account>,
    virtual_time: u64,
    arrival_count: u64,
    queued_cost: u64,
}

#[derive(Default)]
struct Account {
    queued_cost: u64,
    virtual_finish_time: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (items, accounts) = Default::default();
        Self { items, accounts, virtual_time: 0, arrival_count: 0, queued_cost: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns whether `analyst` holds less than its share of `capacity`.
    pub fn has_share(&self, analyst: MemberId, capacity: u64) -> bool {
        let own_cost = self.accounts.get(&analyst).map_or(0, |account| account.queued_cost);
        own_cost * FAIR_SHARE_FACTOR + self.queued_cost < capacity
    }

    pub fn push(&mut self, analyst: MemberId, cost: u64, item: T) {
        let account = self.accounts.entry(analyst).or_default();
        let start_time = self.virtual_time.max(account.virtual_finish_time);
        account.virtual_finish_time = start_time + cost;
        account.queued_cost += cost;
        self.queued_cost += cost;
        self.arrival_count += 1;
        self.items.insert((start_time, self.arrival_count), (analyst, cost, item));
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((start_time, _), (analyst, cost, item)) = self.items.pop_first()?;
        self.virtual_time = start_time;
        self.queued_cost -= cost;
        self.accounts.entry(analyst).or_default().queued_cost -= cost;
        if self.items.is_empty() {
            self.accounts.clear();
        }
        Some(item)
    }
}
