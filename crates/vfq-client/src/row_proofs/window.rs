//! Bounds the queries of a session that wait for row proofs from each owner.
//!
//! An owner admits only the proofs that it can create in time. The rest of a session's batch waits
//! here for the session's own proofs, instead of being refused. Once the owner has reported a
//! backlog, a [`BacklogTimer`] bounds that wait.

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
    /// The queries that an owner had admitted when it declined one, until none needs that owner.
    credits: HashMap<OwnerId, usize>,
    /// Oldest first.
    waiters: VecDeque<(BTreeSet<OwnerId>, oneshot::Sender<Reservation>)>,
}

impl ProofWindow {
    /// Waits until each of `owners` has capacity. Cancel safe.
    pub async fn reserve_owners(&self, owners: BTreeSet<OwnerId>) -> Reservation {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().waiters.push_back((owners, sender));
        self.admit_waiters();
        receiver.await.expect("the window keeps the sender of each open channel")
    }

    /// Like [`Self::reserve_owners`], but fails with an owner that has a backlog once `timer` expires.
    pub(super) async fn reserve_owners_with_timer(
        &self,
        owners: BTreeSet<OwnerId>,
        timer: &mut BacklogTimer,
    ) -> Result<Reservation, OwnerId> {
        let mut reservation = pin!(self.reserve_owners(owners.clone()));
        loop {
            if let Ok(reservation) = timeout(BACKLOG_POLL_INTERVAL, &mut reservation).await {
                return Ok(reservation);
            }
            let backlogged = self.0.lock().credits.keys().copied().find(|id| owners.contains(id));
            if let Some(owner) = backlogged {
                timer.record_delay(owner)?;
            }
        }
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
        while let Some((owners, sender)) = select_waiter() {
            sender.send(Reservation { window: self.clone(), owners }).ok();
        }
    }
}

impl BacklogTimer {
    /// Records that the backlog of `owner` delays the query. Fails with `owner` after [`BACKLOG_TIMEOUT`].
    pub fn record_delay(&mut self, owner: OwnerId) -> Result<(), OwnerId> {
        let start_time = self.0.get_or_insert_with(Instant::now);
        if start_time.elapsed() < BACKLOG_TIMEOUT { Ok(()) } else { Err(owner) }
    }
}

impl WindowState {
    fn select_waiter(&mut self) -> Option<(BTreeSet<OwnerId>, oneshot::Sender<Reservation>)> {
        self.waiters.retain(|(_, sender)| !sender.is_closed());
        let is_full = |owner| {
            let credit = self.credits.get(owner).unwrap_or(&MAX_QUERIES_PER_OWNER);
            self.query_counts.get(owner) >= Some(credit)
        };
        let index = self.waiters.iter().position(|(owners, _)| !owners.iter().any(is_full))?;
        let waiter = self.waiters.remove(index)?;
        waiter.0.iter().for_each(|&owner| *self.query_counts.entry(owner).or_default() += 1);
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
        state.credits.insert(owner, other_count.max(1));
        other_count > 0
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        self.owners.iter().for_each(|&owner| *state.query_counts.entry(owner).or_default() -= 1);
        drop(state);
        self.window.admit_waiters();
        let WindowState { query_counts, credits, .. } = &mut *self.window.0.lock();
        credits.retain(|owner, _| query_counts.get(owner) > Some(&0));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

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
