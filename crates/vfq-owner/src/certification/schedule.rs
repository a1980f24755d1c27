//! What each certifier awaits, and which listing to prove next. It does no I/O.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use vfq_core::attestation::{PeriodNumber, REQUIRED_ATTESTATION_COUNT};
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::sync::Nonce;

use crate::status::CertificationStatus;

/// A period, and the digest of its listing.
pub type DuePeriod = (PeriodNumber, Hash);

/// The number of certifiers that await a listing.
#[derive(Clone, Copy, PartialEq)]
pub enum Quorum {
    /// At least [`REQUIRED_ATTESTATION_COUNT`], of which one is assumed to be honest.
    Majority,
    Minority,
}

/// A listing to prove.
pub struct Job {
    pub due: DuePeriod,
    /// Those that await it.
    pub certifiers: Vec<MemberId>,
    pub failure_count: u32,
    /// The first proofs of the listing, including those of an attempt that has failed later.
    pub proofs: Vec<Bytes>,
}

/// The encoded certificates of a listing.
pub struct Upload {
    pub due: DuePeriod,
    /// Differs for each proof of the listing.
    pub upload_id: Nonce,
    pub bytes: Bytes,
}

#[derive(Default)]
pub struct Schedule {
    /// The latest status of each certifier that responds.
    due_periods: BTreeMap<MemberId, Vec<DuePeriod>>,
    listings: BTreeMap<DuePeriod, ListingState>,
    proved_count: u64,
    last_proving_time: Duration,
}

struct ListingState {
    first_listed_at: Instant,
    is_running: bool,
    /// The encoded certificates or the error, and the time from which the owner proves again.
    result: Option<(Result<Bytes, String>, Instant)>,
    /// Identifies the certificates in `result`.
    upload_id: Nonce,
    failure_count: u32,
    /// The [`Job::proofs`] of a failed attempt.
    proofs: Vec<Bytes>,
}

impl Schedule {
    pub fn set_due_periods(&mut self, certifier: MemberId, due_periods: Vec<DuePeriod>) {
        let now = Instant::now();
        for &due in &due_periods {
            self.listings.entry(due).or_insert(ListingState {
                first_listed_at: now,
                is_running: false,
                result: None,
                upload_id: Nonce([0; 32]),
                failure_count: 0,
                proofs: Vec::new(),
            });
        }
        self.due_periods.insert(certifier, due_periods);
        // A late certifier can still ask for certificates that the others have received.
        self.listings.retain(|due, state| {
            state.is_busy_or_done(now) || self.due_periods.values().any(|list| list.contains(due))
        });
    }

    pub fn remove_certifier(&mut self, certifier: MemberId) {
        self.due_periods.remove(&certifier);
    }

    pub fn get_upload(&self, due: &DuePeriod) -> Option<Upload> {
        let state = self.listings.get(due)?;
        let bytes = state.result.as_ref()?.0.clone().ok()?;
        Some(Upload { due: *due, upload_id: state.upload_id, bytes })
    }

    /// Keeps the certificates of `due` for `lifetime` from now on, because their upload is
    /// incomplete. Another proof would restart it.
    pub fn extend_lifetime(&mut self, due: &DuePeriod, lifetime: Duration) {
        if let Some((Ok(_), end)) = self.listings.get_mut(due).and_then(|it| it.result.as_mut()) {
            *end = Instant::now() + lifetime;
        }
    }

    /// Starts the next listing with `quorum`: the most widely awaited, and then the earliest. That
    /// of a minority first waits for `polling_time`, within which the other certifiers report.
    pub fn start_job(
        &mut self,
        quorum: Quorum,
        polling_time: Duration,
        now: Instant,
    ) -> Option<Job> {
        let candidates = self.listings.iter().filter_map(|(&due, state)| {
            let certifiers = Vec::from_iter(self.list_certifiers(&due));
            let count = certifiers.len().min(REQUIRED_ATTESTATION_COUNT);
            let is_ready = match quorum {
                Quorum::Majority => count == REQUIRED_ATTESTATION_COUNT,
                Quorum::Minority => {
                    (1..REQUIRED_ATTESTATION_COUNT).contains(&count)
                        && state.first_listed_at + polling_time <= now
                }
            };
            let waits_since = state.result.as_ref().map_or(state.first_listed_at, |(_, end)| *end);
            (is_ready && !state.is_busy_or_done(now)).then_some((
                Reverse(count),
                waits_since,
                due,
                certifiers,
            ))
        });
        let (.., due, certifiers) = candidates.min()?;
        let state = self.listings.get_mut(&due)?;
        state.is_running = true;
        let proofs = std::mem::take(&mut state.proofs);
        Some(Job { due, certifiers, failure_count: state.failure_count, proofs })
    }

    /// Records the `result` that took `duration`. It stands for `lifetime`.
    pub fn finish_job(
        &mut self,
        job: Job,
        result: Result<Bytes, String>,
        duration: Duration,
        lifetime: Duration,
    ) {
        let state = self.listings.get_mut(&job.due).expect("a running listing is retained");
        match result {
            Ok(_) => {
                (self.proved_count, self.last_proving_time) = (self.proved_count + 1, duration)
            }
            Err(_) => (state.failure_count, state.proofs) = (job.failure_count + 1, job.proofs),
        }
        state.upload_id = Nonce(rand::random());
        (state.is_running, state.result) = (false, Some((result, Instant::now() + lifetime)));
    }

    pub fn get_status(&self) -> CertificationStatus {
        let mut due_counts = Vec::from_iter(self.due_periods.values().map(Vec::len));
        due_counts.sort_unstable();
        let errors = self.listings.iter().filter_map(|(due, state)| {
            let error = state.result.as_ref()?.0.as_ref().err()?;
            Some((self.list_certifiers(due).count(), error)).filter(|&(count, _)| count > 0)
        });
        CertificationStatus {
            certifier_count: due_counts.len(),
            due_period_count: due_counts.get(due_counts.len() / 2).copied().unwrap_or(0),
            proved_period_count: self.proved_count,
            last_proving_time_ms: self.last_proving_time.as_millis() as u64,
            error: errors.max().map(|(_, error)| error.clone()),
        }
    }

    fn list_certifiers(&self, due: &DuePeriod) -> impl Iterator<Item = MemberId> {
        self.due_periods.iter().filter(|(_, list)| list.contains(due)).map(|(&id, _)| id)
    }
}

impl ListingState {
    fn is_busy_or_done(&self, now: Instant) -> bool {
        self.is_running || self.result.as_ref().is_some_and(|(_, end)| now < *end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn start_period(schedule: &mut Schedule, quorum: Quorum) -> Option<PeriodNumber> {
        Some(schedule.start_job(quorum, SECOND, Instant::now())?.due.0)
    }

    fn start_job(schedule: &mut Schedule) -> Job {
        schedule.start_job(Quorum::Majority, SECOND, Instant::now()).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn proofs_outlast_a_failure_but_not_an_upload_that_leaves_the_listing_due() {
        let schedule = &mut Schedule::default();
        (0..3).for_each(|id| schedule.set_due_periods(MemberId(id), vec![(7, Hash::ZERO)]));
        for (result, expected_count) in [(Err(()), 0), (Err(()), 1), (Ok(()), 2), (Ok(()), 0)] {
            let mut job = start_job(schedule);
            assert_eq!(job.proofs.len(), expected_count);
            job.proofs.push(Bytes::from("span"));
            let result = result.map(|()| Bytes::new()).map_err(|()| String::new());
            schedule.finish_job(job, result, SECOND, Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn listings_of_a_minority_never_precede_that_of_the_majority() {
        let (schedule, due) = (&mut Schedule::default(), |period| (period, Hash::ZERO));
        (0..2).for_each(|id| schedule.set_due_periods(MemberId(id), vec![due(1), due(2)]));
        assert_eq!(start_period(schedule, Quorum::Minority), None);
        tokio::time::advance(SECOND).await;
        assert_eq!(start_period(schedule, Quorum::Majority), None);
        assert_eq!(start_period(schedule, Quorum::Minority), Some(1));
        (2..5).for_each(|id| schedule.set_due_periods(MemberId(id), vec![due(9)]));
        assert_eq!([(); 2].map(|()| start_period(schedule, Quorum::Majority)), [Some(9), None]);
        assert_eq!(schedule.get_status().due_period_count, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn listing_that_stays_due_is_proved_again_after_the_lifetime_of_its_result() {
        let (schedule, due) = (&mut Schedule::default(), (7, Hash::ZERO));
        (0..3).for_each(|id| schedule.set_due_periods(MemberId(id), vec![due]));
        for result in [Err("failure".to_owned()), Ok(Bytes::from("certificates"))] {
            let job = start_job(schedule);
            schedule.finish_job(job, result.clone(), SECOND, SECOND);
            assert_eq!(schedule.get_upload(&due).map(|it| it.bytes), result.clone().ok());
            assert_eq!(schedule.get_status().error, result.err());
            assert_eq!(start_period(schedule, Quorum::Majority), None);
            tokio::time::advance(SECOND).await;
        }
        (0..3).for_each(|id| schedule.set_due_periods(MemberId(id), Vec::new()));
        assert!(schedule.get_upload(&due).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn listing_is_not_proved_again_while_its_upload_continues() {
        let (schedule, due) = (&mut Schedule::default(), (7, Hash::ZERO));
        (0..3).for_each(|id| schedule.set_due_periods(MemberId(id), vec![due]));
        let job = start_job(schedule);
        schedule.finish_job(job, Ok(Bytes::from("certificates")), SECOND, 2 * SECOND);
        for _ in 0..3 {
            schedule.extend_lifetime(&due, 2 * SECOND);
            tokio::time::advance(SECOND).await;
            assert_eq!(start_period(schedule, Quorum::Majority), None);
        }
    }
}
