//! Bounds the queries of a session that wait for row proofs from each owner.
//!
//! An owner admits only the proofs that it can create in time. The rest of a session's batch waits
//! here for the session's own proofs, instead of being refused. Once the owner has reported a
//! backlog, a [`BacklogTimer`] bounds that wait, and a query that cannot get its turn in that time
//! is refused early.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use vfq_core::ids::OwnerId;

/// Half of what a coordinator accepts from one analyst.
const MAX_QUERIES_PER_OWNER: usize = 32;
/// Leaves 2 s for a query's rounds, so that it is refused within 10 s.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(8);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Admits a query for all of its owners at once, so one that waits delays no other. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ProofWindow(Arc<Mutex<WindowState>>);

/// The permission to ask some owners for row proofs, until it is dropped.
pub(crate) struct Reservation {
    window: ProofWindow,
    owners: BTreeSet<OwnerId>,
}

/// Runs from the first backlog that delays a query, through all of its attempts.
#[derive(Default)]
pub(super) struct BacklogTimer(Option<Instant>);

#[derive(Default)]
struct WindowState {
    query_counts: HashMap<OwnerId, usize>,
    /// From when an owner declines a query until none needs that owner.
    backlogs: HashMap<OwnerId, OwnerBacklog>,
    /// Oldest first.
    waiters: VecDeque<Waiter>,
    waiter_count: u64,
}

struct Waiter {
    number: u64,
    owners: BTreeSet<OwnerId>,
    sender: oneshot::Sender<Reservation>,
}

struct OwnerBacklog {
    /// The queries that the owner had admitted when it last declined one.
    credit: usize,
    start_time: Instant,
    /// The reservations that have ended since then, and those that the owner has declined.
    ended_count: usize,
    declined_count: usize,
}

impl ProofWindow {
    /// Waits until each of `owners` has capacity. Cancel safe.
    pub async fn reserve_owners(&self, owners: BTreeSet<OwnerId>) -> Reservation {
        self.add_waiter(owners).1.await
    }

    /// Like [`Self::reserve_owners`], but fails with an owner that has a backlog once `timer` expires,
    /// or would before the query's turn.
    pub(super) async fn reserve_owners_with_timer(
        &self,
        owners: BTreeSet<OwnerId>,
        timer: &mut BacklogTimer,
    ) -> Result<Reservation, OwnerId> {
        let (number, reservation) = self.add_waiter(owners.clone());
        let mut reservation = pin!(reservation);
        loop {
            if let Ok(reservation) = timeout(BACKLOG_POLL_INTERVAL, &mut reservation).await {
                return Ok(reservation);
            }
            let state = self.0.lock();
            let backlogged = state.backlogs.keys().filter(|owner| owners.contains(owner));
            for &owner in backlogged {
                timer.record_wait(owner, state.estimate_min_wait(owner, number))?;
            }
        }
    }

    /// Returns the number of a new waiter, and its reservation.
    fn add_waiter(&self, owners: BTreeSet<OwnerId>) -> (u64, impl Future<Output = Reservation>) {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.0.lock();
        state.waiter_count += 1;
        let number = state.waiter_count;
        state.waiters.push_back(Waiter { number, owners, sender });
        drop(state);
        self.admit_waiters();
        (number, async {
            receiver.await.expect("the window keeps the sender of each open channel")
        })
    }

    /// Returns a reservation only if no other query of the session has one of `owners`.
    pub fn reserve_idle_owners(&self, owners: BTreeSet<OwnerId>) -> Option<Reservation> {
        let counts = &mut self.0.lock().query_counts;
        owners.iter().all(|owner| counts.get(owner).is_none_or(|&count| count == 0)).then(|| {
            counts.extend(owners.iter().map(|&owner| (owner, 1)));
            Reservation { window: self.clone(), owners }
        })
    }

    fn admit_waiters(&self) {
        // The lock is released first, because a failed send drops the reservation.
        let select_waiter = || self.0.lock().select_waiter();
        while let Some(Waiter { owners, sender, .. }) = select_waiter() {
            sender.send(Reservation { window: self.clone(), owners }).ok();
        }
    }
}

impl BacklogTimer {
    /// Records that the backlog of `owner` delays the query. Fails with `owner` after [`BACKLOG_TIMEOUT`].
    pub fn record_delay(&mut self, owner: OwnerId) -> Result<(), OwnerId> {
        self.record_wait(owner, Duration::ZERO)
    }

    /// Like [`Self::record_delay`], for a delay that lasts at least `remaining_time` more.
    fn record_wait(&mut self, owner: OwnerId, remaining_time: Duration) -> Result<(), OwnerId> {
        let start_time = self.0.get_or_insert_with(Instant::now);
        if start_time.elapsed() + remaining_time < BACKLOG_TIMEOUT { Ok(()) } else { Err(owner) }
    }
}

impl WindowState {
    /// Returns the time for the waiters before `number`, at the rate that `owner` has had during its
    /// backlog if all of its admitted queries ended now.
    fn estimate_min_wait(&self, owner: OwnerId, number: u64) -> Duration {
        let OwnerBacklog { credit, start_time, ended_count, declined_count } =
            self.backlogs[&owner];
        let earlier = self.waiters.iter().take_while(|waiter| waiter.number < number);
        let earlier = earlier.filter(|it| it.owners.contains(&owner) && !it.sender.is_closed());
        let proof_count = ended_count.saturating_sub(declined_count) + credit;
        start_time.elapsed() / proof_count as u32 * earlier.count().saturating_sub(credit) as u32
    }

    fn select_waiter(&mut self) -> Option<Waiter> {
        self.waiters.retain(|waiter| !waiter.sender.is_closed());
        let is_full = |owner| {
            let credit = self.backlogs.get(owner).map_or(&MAX_QUERIES_PER_OWNER, |it| &it.credit);
            self.query_counts.get(owner) >= Some(credit)
        };
        let index = self.waiters.iter().position(|waiter| !waiter.owners.iter().any(is_full))?;
        let waiter = self.waiters.remove(index)?;
        waiter.owners.iter().for_each(|&owner| *self.query_counts.entry(owner).or_default() += 1);
        Some(waiter)
    }
}

impl Reservation {
    /// Records that `owner` has declined this query. Returns whether it has another query of the
    /// session, after which this one can try again.
    pub fn record_backlog(&self, owner: OwnerId) -> bool {
        let mut state = self.window.0.lock();
        let count = state.query_counts.get(&owner).copied().unwrap_or(0);
        let other_count = count - usize::from(self.owners.contains(&owner));
        let backlog = state.backlogs.entry(owner).or_insert_with(|| OwnerBacklog {
            credit: 0,
            start_time: Instant::now(),
            ended_count: 0,
            declined_count: 0,
        });
        backlog.credit = other_count.max(1);
        backlog.declined_count += count - other_count;
        other_count > 0
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        self.owners.iter().for_each(|&owner| *state.query_counts.entry(owner).or_default() -= 1);
        let backlogs = state.backlogs.iter_mut().filter(|(owner, _)| self.owners.contains(owner));
        backlogs.for_each(|(_, backlog)| backlog.ended_count += 1);
        drop(state);
        self.window.admit_waiters();
        let WindowState { query_counts, backlogs, .. } = &mut *self.window.0.lock();
        backlogs.retain(|owner, _| query_counts.get(owner) > Some(&0));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn backlog_limits_a_batch_to_what_the_owner_has_admitted_until_the_batch_ends() {
        let (window, owner) = (ProofWindow::default(), OwnerId(0));
        let reserve = || window.reserve_owners([owner].into()).now_or_never();
        let mut admitted = Vec::from_iter((0..3).filter_map(|_| reserve()));
        assert!(admitted.pop().unwrap().record_backlog(owner));
        assert!(reserve().is_none());
        admitted.pop();
        assert!(reserve().is_some());
        assert!(!admitted.pop().unwrap().record_backlog(owner));
        assert_eq!(Vec::from_iter(std::iter::from_fn(reserve)).len(), MAX_QUERIES_PER_OWNER);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_backlog_of_its_own_owner_bounds_the_wait_of_a_query() {
        let (window, owner) = (ProofWindow::default(), OwnerId(0));
        let reserve = |owner| window.reserve_owners([owner].into()).now_or_never();
        let admitted = Vec::from_iter(std::iter::from_fn(|| reserve(owner)));
        let other = reserve(OwnerId(1)).unwrap();
        other.record_backlog(OwnerId(1));
        let mut timer = BacklogTimer::default();
        let mut waiter = pin!(window.reserve_owners_with_timer([owner].into(), &mut timer));
        assert!(timeout(BACKLOG_TIMEOUT * 10, &mut waiter).await.is_err());

        let start_time = Instant::now();
        admitted[0].record_backlog(owner);
        assert_eq!(waiter.await.err(), Some(owner));
        assert_eq!(start_time.elapsed().as_secs(), BACKLOG_TIMEOUT.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn burst_behind_a_backlog_is_refused_early_without_losing_a_turn() {
        let (window, owner, start_time) = (&ProofWindow::default(), OwnerId(0), Instant::now());
        let reserve = || window.reserve_owners([owner].into()).now_or_never().unwrap();
        let (admitted, prover) = ([(); 4].map(|()| reserve()), &tokio::sync::Mutex::new(()));
        reserve().record_backlog(owner);
        let prove = |reservation| async move {
            let (_turn, _reservation) = (prover.lock().await, reservation);
            tokio::time::sleep(Duration::from_millis(900)).await;
        };
        let run_query = |_| async move {
            let timer = &mut BacklogTimer::default();
            match window.reserve_owners_with_timer([owner].into(), timer).await {
                Ok(reservation) => prove(reservation).await,
                Err(_) => return Some(start_time.elapsed()),
            }
            None
        };
        let (_, outcomes) =
            tokio::join!(join_all(admitted.map(prove)), join_all((0..200).map(run_query)));
        let mut refusal_times = Vec::from_iter(outcomes.into_iter().flatten());
        refusal_times.sort();
        assert_eq!(refusal_times.len(), 200 - 9);
        assert!(refusal_times[170] <= Duration::from_secs(2), "{refusal_times:?}");
    }

    #[test]
    fn full_owner_delays_only_its_own_queries_and_admits_them_in_order() {
        let window = ProofWindow::default();
        let reserve = |ids: &[u32]| {
            Box::pin(window.reserve_owners(ids.iter().copied().map(OwnerId).collect()))
        };
        let mut admitted = Vec::from_iter(std::iter::from_fn(|| reserve(&[0]).now_or_never()));
        assert_eq!(admitted.len(), MAX_QUERIES_PER_OWNER);

        let mut waiters = Vec::from_iter((0..MAX_QUERIES_PER_OWNER).map(|_| reserve(&[0, 1])));
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        assert!(reserve(&[1]).now_or_never().is_some());

        admitted.pop();
        assert!((&mut waiters[1]).now_or_never().is_none());
        // The first waiter is cancelled after its admission.
        drop(waiters.remove(0));
        assert!((&mut waiters[0]).now_or_never().is_some());
    }
}
