//! Gets a request into a round through any coordinator, so that no single one can block it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use vfq_core::keys::PublicKey;

use super::timers::{
    ERROR_DELAY, JOIN_HEDGE_DELAY, NextTimer, ROUND_HEDGE_DELAY, Timer, UPLOAD_BYTE_TIME,
};
use crate::QueryError;

/// A refusal carries no proof, so it counts once one in this many coordinators, and two, report it.
const REFUSAL_DIVISOR: usize = 8;
/// Coordinators also refuse requests without asking the leader, which may have admitted another copy.
/// So refusals do not count while a coordinator that has had the request for less than this is pending.
const PENDING_COPY_TIMEOUT: Duration = Duration::from_secs(2);
/// The most bytes of scans that two coordinators get at once.
const MAX_BACKUP_BYTES: usize = 16 << 10;
/// The most coordinators whose errors a message lists.
const MAX_LISTED_ERRORS: usize = 3;

/// Selects the coordinators that get a request, and decides when the request has failed.
pub(super) struct Join {
    /// The next one to ask is first.
    coordinators: VecDeque<Candidate>,
    hedge_delay: Duration,
    hedge_time: Instant,
    timeout: Duration,
    deadline: Instant,
    has_update: bool,
    needs_backup: bool,
}

struct Candidate {
    key: PublicKey,
    address: String,
    is_pending: bool,
    request_time: Instant,
    /// Its last error, and when it may be asked again.
    error: Option<(QueryError, Instant)>,
}

impl Join {
    /// Asks `coordinators`, which come with their addresses, in order for a request of `size_bytes`.
    pub fn new(
        now: Instant,
        coordinators: impl IntoIterator<Item = (PublicKey, String)>,
        size_bytes: usize,
        timeout: Duration,
    ) -> Self {
        let upload_time = UPLOAD_BYTE_TIME * size_bytes as u32;
        let candidates = (coordinators.into_iter()).map(|(key, address)| Candidate {
            key,
            address,
            is_pending: false,
            request_time: now,
            error: None,
        });
        let timeout = timeout + 2 * upload_time;
        Self {
            coordinators: candidates.collect(),
            hedge_delay: JOIN_HEDGE_DELAY + upload_time,
            hedge_time: now,
            timeout,
            deadline: now + timeout,
            has_update: false,
            needs_backup: size_bytes <= MAX_BACKUP_BYTES,
        }
    }

    /// Records the failure of the request that `coordinator` has got.
    pub fn record_error(&mut self, now: Instant, coordinator: &PublicKey, error: QueryError) {
        if let Some(candidate) =
            self.coordinators.iter_mut().find(|other| other.key == *coordinator)
        {
            let is_overload = matches!(error, QueryError::Overloaded(_));
            (candidate.is_pending, candidate.error) = (false, Some((error, now + ERROR_DELAY)));
            // The leader may have accepted a pending copy, which a second refusal would waste.
            if !is_overload || self.coordinators.iter().all(|other| !other.is_pending) {
                self.hedge_time = now;
            }
        }
    }

    /// Records that `coordinator` has sent an update for the request, and so has its round. It is
    /// asked next, and soon. That happens once, so that no coordinator can multiply the requests.
    pub fn record_update(&mut self, now: Instant, coordinator: &PublicKey) {
        let is_sender = |other: &Candidate| other.key == *coordinator && !other.is_pending;
        if let Some(index) = self.coordinators.iter().position(is_sender)
            && !std::mem::replace(&mut self.has_update, true)
        {
            self.coordinators.make_contiguous()[..=index].rotate_right(1);
            self.hedge_time = self.hedge_time.min(now + ROUND_HEDGE_DELAY);
        }
    }

    /// Returns the coordinator that is to submit the first request too, unless that is large.
    pub fn take_backup(&mut self) -> Option<PublicKey> {
        let next = self.coordinators.front().filter(|next| !next.is_pending)?;
        std::mem::take(&mut self.needs_backup).then_some(next.key)
    }

    /// Returns the coordinator that is to get the request now.
    pub fn poll_coordinator(
        &mut self,
        now: Instant,
        timer: &mut NextTimer,
    ) -> Result<Option<PublicKey>, QueryError> {
        if let Some(error) = self.take_confirmed_refusal(now, timer) {
            return Err(error);
        } else if !timer.wait_until(now, self.deadline, Timer::JoinTimeout) {
            return Err(self.describe_timeout());
        }
        let is_ready = |candidate: &Candidate| {
            let error_end = candidate.error.as_ref().map_or(now, |error| error.1);
            !candidate.is_pending
                && !timer.wait_until(now, self.hedge_time.max(error_end), Timer::JoinHedge)
        };
        let Some(index) = self.coordinators.iter().position(is_ready) else { return Ok(None) };
        let pending_count = self.coordinators.iter().filter(|other| other.is_pending).count();
        self.hedge_time = now + self.hedge_delay * (1 << pending_count.min(3));
        let mut candidate = self.coordinators.remove(index).expect("the index is in range");
        let key = candidate.key;
        (candidate.is_pending, candidate.request_time) = (true, now);
        self.coordinators.push_back(candidate);
        Ok(Some(key))
    }

    /// A denial needs every coordinator. Overload needs a quorum, or all that can reply.
    fn take_confirmed_refusal(
        &mut self,
        now: Instant,
        timer: &mut NextTimer,
    ) -> Option<QueryError> {
        let errors = self.coordinators.iter().filter_map(|other| Some(&other.error.as_ref()?.0));
        let is_overload = |error: &QueryError| matches!(error, QueryError::Overloaded(_));
        let is_denial = |error: &&QueryError| matches!(error, QueryError::Denied(_));
        let (count, overload_count) =
            (self.coordinators.len(), errors.clone().filter(|error| is_overload(error)).count());
        let is_overloaded = overload_count >= count.div_ceil(REFUSAL_DIVISOR).max(2)
            || overload_count > 0 && errors.clone().count() == count;
        if !is_overloaded && errors.filter(is_denial).count() < count {
            return None;
        }
        let may_be_admitted = |other: &Candidate| {
            let end = (other.request_time + PENDING_COPY_TIMEOUT).min(self.deadline);
            other.is_pending
                && other.error.is_none()
                && timer.wait_until(now, end, Timer::JoinTimeout)
        };
        if self.coordinators.iter().any(may_be_admitted) {
            return None;
        }
        let mut errors = self.coordinators.drain(..).filter_map(|other| Some(other.error?.0));
        errors.find(|error| is_overload(error) || !is_overloaded)
    }

    fn describe_timeout(&self) -> QueryError {
        let mut message = format!("no round within {} ms", self.timeout.as_millis());
        let errors = (self.coordinators.iter())
            .filter_map(|other| Some((&other.address, &other.error.as_ref()?.0)));
        for (address, error) in errors.take(MAX_LISTED_ERRORS) {
            let reason = match error {
                QueryError::Unavailable(reason) => reason.clone(),
                error => error.to_string(),
            };
            message += &format!("; coordinator {address}: {reason}");
        }
        QueryError::Unavailable(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_of_later_copies_do_not_abandon_a_request_that_may_be_admitted() {
        let (start, timeout) = (Instant::now(), Duration::from_secs(10));
        let coordinators = (0..4).map(|index| (PublicKey([index; 32]), String::new()));
        let mut join = Join::new(start, coordinators, 0, timeout);
        let mut now = start;
        loop {
            let mut timer = NextTimer::default();
            match join.poll_coordinator(now, &mut timer) {
                Ok(Some(PublicKey([0, ..]))) => {}
                Ok(Some(key)) => join.record_error(now, &key, QueryError::Overloaded("".into())),
                Ok(None) => now = timer.0.unwrap().0,
                Err(error) => break assert!(matches!(error, QueryError::Overloaded(_))),
            }
        }
        assert_eq!(now - start, PENDING_COPY_TIMEOUT);
    }
}
