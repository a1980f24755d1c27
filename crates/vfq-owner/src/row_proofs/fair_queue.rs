//! Shares the time of some slots equally among the analysts that want it (fair queuing). Those
//! within their share are served in the order in which they began to wait, as coordinators expect.
//!
//! A job cannot be preempted. So an analyst holds at most one of the slots, and whatever one
//! analyst asks for, another finds a slot free. Several analysts can hold them all, so a job that
//! is far cheaper than every running one starts in an extra slot.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use vfq_core::ids::MemberId;

/// The most waiting requests of one analyst in one queue.
pub const MAX_WAITING_REQUESTS: usize = 64;
/// An analyst may exceed its share by this much before later analysts pass it.
const TOLERATED_EXCESS: Duration = Duration::from_secs(2);

/// A job gets an extra slot if every running one costs over this many times as much. So the number of
/// extra slots is logarithmic in the range of costs.
const EXTRA_SLOT_COST_RATIO: u32 = 8;

/// A queue for a fixed number of slots. Clones share it.
#[derive(Clone)]
pub struct FairQueue(Arc<Mutex<QueueState>>);

/// The permission to run one job. Dropping it charges the analyst the time for which it was held.
pub struct Slot {
    queue: FairQueue,
    analyst: MemberId,
    is_extra: bool,
    /// `None` once other analysts can use the slot.
    start_time: Option<Instant>,
}

struct QueueState {
    free_slot_count: usize,
    /// The share of an analyst that has always been active. An idle one saves no time below it.
    virtual_time: Duration,
    turn_count: u64,
    accounts: BTreeMap<MemberId, Account>,
}

#[derive(Default)]
struct Account {
    used_time: Duration,
    holds_slot: bool,
    /// The estimated cost of its job, while that runs.
    running_cost: Option<Duration>,
    /// The sort key of an analyst that can take a slot: a virtual time and a sequence number.
    turn: Option<(Duration, u64)>,
    waiters: VecDeque<Waiter>,
}

struct Waiter {
    sender: oneshot::Sender<Slot>,
    estimated_cost: Duration,
}

impl FairQueue {
    pub fn new(slot_count: usize) -> Self {
        let state = QueueState {
            free_slot_count: slot_count,
            virtual_time: Duration::ZERO,
            turn_count: 0,
            accounts: BTreeMap::new(),
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Queues a request of `analyst`, unless it has [`MAX_WAITING_REQUESTS`]. Dropping the receiver
    /// cancels the request.
    pub fn request_slot(
        &self,
        analyst: MemberId,
        estimated_cost: Duration,
    ) -> Option<oneshot::Receiver<Slot>> {
        let (sender, receiver) = oneshot::channel();
        {
            let QueueState { accounts, virtual_time, .. } = &mut *self.0.lock();
            let account = accounts.entry(analyst).or_default();
            account.waiters.retain(|waiter| !waiter.sender.is_closed());
            if account.waiters.len() >= MAX_WAITING_REQUESTS {
                return None;
            }
            account.used_time = account.used_time.max(*virtual_time);
            account.waiters.push_back(Waiter { sender, estimated_cost });
        }
        self.grant_slots();
        Some(receiver)
    }

    /// Returns whether any request waits or holds a slot.
    pub fn is_busy(&self) -> bool {
        self.0.lock().accounts.values().any(|account| {
            account.holds_slot || account.waiters.iter().any(|waiter| !waiter.sender.is_closed())
        })
    }

    fn grant_slots(&self) {
        // The lock is released first, because a failed send drops the slot.
        let select_waiter = || self.0.lock().select_waiter();
        while let Some((analyst, waiter, is_extra)) = select_waiter() {
            let start_time = Some(Instant::now());
            waiter.sender.send(Slot { queue: self.clone(), analyst, is_extra, start_time }).ok();
        }
    }
}

impl QueueState {
    fn get_account(&mut self, analyst: MemberId) -> &mut Account {
        self.accounts.get_mut(&analyst).expect("a slot keeps its account")
    }

    /// Also returns whether the slot is an extra one.
    fn select_waiter(&mut self) -> Option<(MemberId, Waiter, bool)> {
        self.accounts.retain(|_, account| {
            account.waiters.retain(|waiter| !waiter.sender.is_closed());
            if account.holds_slot || account.waiters.is_empty() {
                account.turn = None;
            } else if account.turn.is_none() {
                let start_time = account.used_time.saturating_sub(TOLERATED_EXCESS);
                self.turn_count += 1;
                account.turn = Some((start_time.max(self.virtual_time), self.turn_count));
            }
            account.is_active() || account.used_time > self.virtual_time
        });
        if !self.accounts.values().any(Account::is_active) {
            self.accounts.clear();
        }
        let is_extra = self.free_slot_count == 0;
        let min_cost = self.accounts.values().filter_map(|account| account.running_cost).min();
        let can_start = |waiter: &Waiter| {
            !is_extra || Some(waiter.estimated_cost) < min_cost.map(|it| it / EXTRA_SLOT_COST_RATIO)
        };
        let candidates = (self.accounts.iter_mut())
            .filter(|(_, account)| account.turn.is_some() && can_start(&account.waiters[0]));
        let (&analyst, account) = candidates.min_by_key(|(_, account)| account.turn)?;
        let waiter = account.waiters.pop_front()?;
        (account.holds_slot, account.turn) = (true, None);
        account.running_cost = Some(waiter.estimated_cost);
        self.free_slot_count -= usize::from(!is_extra);
        Some((analyst, waiter, is_extra))
    }
}

impl Account {
    fn is_active(&self) -> bool {
        self.holds_slot || !self.waiters.is_empty()
    }
}

impl Slot {
    /// Frees the slot for other analysts at once, and for its own analyst after `pause`.
    pub async fn release_after(mut self, pause: Duration) {
        if !pause.is_zero() {
            self.charge_time();
            self.queue.grant_slots();
            sleep(pause).await;
        }
    }

    fn charge_time(&mut self) {
        let Some(start_time) = self.start_time.take() else { return };
        let (mut state, held_time) = (self.queue.0.lock(), start_time.elapsed());
        let active_count = state.accounts.values().filter(|other| other.is_active()).count();
        state.free_slot_count += usize::from(!self.is_extra);
        state.virtual_time += held_time / active_count as u32;
        let account = state.get_account(self.analyst);
        account.used_time += held_time;
        account.running_cost = None;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.charge_time();
        self.queue.0.lock().get_account(self.analyst).holds_slot = false;
        self.queue.grant_slots();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn flood_of_one_analyst_is_bounded_and_leaves_a_slot_free() {
        let queue = FairQueue::new(2);
        let mut flood: Vec<_> =
            std::iter::from_fn(|| queue.request_slot(MemberId(0), Duration::ZERO)).collect();
        assert_eq!(flood.len(), 1 + MAX_WAITING_REQUESTS);
        assert!(queue.request_slot(MemberId(1), Duration::ZERO).unwrap().try_recv().is_ok());

        let mut last = flood.pop().unwrap();
        assert!(last.try_recv().is_err());
        drop(flood);
        assert!(last.try_recv().is_ok());
    }

    #[tokio::test]
    async fn costly_proofs_of_four_analysts_leave_a_slot_free() {
        let queue = FairQueue::new(crate::row_proofs::SLOT_COUNTS[0]);
        let request_slot = |analyst, seconds| {
            queue.request_slot(MemberId(analyst), Duration::from_secs(seconds)).unwrap()
        };
        let mut costly = Vec::from_iter((0..4).map(|id| request_slot(id, 40).try_recv().unwrap()));
        let mut fifth_costly = request_slot(4, 40);
        let cheap = request_slot(5, 2).try_recv().unwrap();
        let mut second_cheap = request_slot(6, 2);
        assert!(fifth_costly.try_recv().is_err() && second_cheap.try_recv().is_err());
        drop(cheap);
        let _cheap = second_cheap.try_recv().unwrap();

        // Cheap proofs take no slot from a costly one.
        assert!(fifth_costly.try_recv().is_err());
        costly.pop();
        assert!(fifth_costly.try_recv().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn later_analysts_pass_neither_a_higher_id_nor_one_that_was_served_before() {
        let queue = FairQueue::new(1);
        let request_slot = |analyst| queue.request_slot(MemberId(analyst), Duration::ZERO).unwrap();
        let mut requests = VecDeque::from([9, 8, 7].map(request_slot));
        for analyst in [9, 3, 2, 8, 1, 0, 4, 5, 6] {
            let slot = requests.pop_front().unwrap().try_recv().unwrap();
            sleep(Duration::from_millis(500)).await;
            drop(slot);
            requests.push_back(request_slot(analyst));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn analysts_get_equal_time_whatever_the_size_of_their_jobs() {
        let (queue, end_time) = (&FairQueue::new(2), Instant::now() + Duration::from_secs(200));
        let run_jobs = |analyst, duration_ms| async move {
            let mut used_ms = 0;
            let mut request = queue.request_slot(MemberId(analyst), Duration::ZERO).unwrap();
            while Instant::now() < end_time {
                let _slot = request.await.unwrap();
                request = queue.request_slot(MemberId(analyst), Duration::ZERO).unwrap();
                sleep(Duration::from_millis(duration_ms)).await;
                used_ms += duration_ms;
            }
            used_ms
        };
        for used_ms in
            join_all([run_jobs(0, 3_000), run_jobs(1, 3_000), run_jobs(2, 500), run_jobs(3, 20)])
                .await
        {
            assert!((94_000..=106_000).contains(&used_ms), "{used_ms}");
        }
    }
}
