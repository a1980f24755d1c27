//! Proves each period's results, and uploads the certificates to the owner's certifiers.
//!
//! It is level-triggered and stores nothing: certifiers say which periods are due, and list their
//! roots and replies. So a restart, a lost upload and a wiped certifier all take one path. Neither
//! a coordinator nor a minority of certifiers is trusted. `docs/certifiers.md` has the sequence.

mod budget;
mod journal;
mod prover;
mod relay;
mod replies;
mod schedule;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use vfq_core::attestation::PeriodNumber;
use vfq_core::ids::MemberId;
use vfq_core::keys::PublicKey;
use vfq_net::Link;
use vfq_verify::VerifiedOwnerState;

pub(crate) use self::budget::ProvingBudget;
pub(crate) use self::journal::{JournalItem, JournalMemory, ReplyJournal};
use self::prover::ListingProver;
use self::relay::{Route, RouteError};
pub(crate) use self::schedule::Schedule;
use self::schedule::{Job, Quorum};
use crate::context::Context;
use crate::error::OwnerError;

/// The shortest time between two polls of one certifier is this fraction of a period,
const POLLS_PER_PERIOD: u32 = 60;
/// at least this,
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// and so long that all owners together poll a certifier at most this often.
const MAX_NETWORK_POLLS_PER_SECOND: u32 = 1_024;
/// The most time from the end of a period until its last round closes, with some slack.
const CLOSING_TIME: Duration = Duration::from_secs(15);
/// However short the period, an unproved reply stays in the journal for this time.
const MIN_REPLY_RETENTION: Duration = Duration::from_mins(10);

/// The reason that a listing has no certificates.
#[derive(Debug, thiserror::Error)]
enum CertificationError {
    #[error("no certifier supplies its listing or replies: {0}")]
    Unavailable(#[from] RouteError),
    #[error("its listing is invalid: {0}")]
    InvalidListing(&'static str),
    #[error("the rows of version {0} have been erased")]
    ErasedVersion(u64),
    #[error("a sampled result of version {0} has no row proof: {1:?}")]
    UnprovedSample(u64, vfq_protocol::proofs::MissingReason),
    #[error("a minority of certifiers lists more than the owner proves within {0:?}")]
    Timeout(Duration),
    #[error(transparent)]
    Prove(#[from] vfq_certificate::ProveError),
    #[error(transparent)]
    Owner(#[from] OwnerError),
}

/// The part of the registry's state that the tasks depend on.
#[derive(PartialEq)]
struct Settings {
    certifiers: Vec<(MemberId, PublicKey)>,
    period: Duration,
    /// Rounded up to a power of two, since each change restarts the tasks.
    owner_count: u32,
}

/// The registry's clock in the latest state, which can be a minute old, and when that arrived.
struct RegistryClock(Mutex<(u64, Instant)>);

/// Certifies periods until the owner stops.
pub async fn certify_periods(context: Arc<Context>) {
    let (mut states, journal) = (context.coordinators.watch_state(), &context.link_service.journal);
    loop {
        let state = context.coordinators.wait_for_state(|_| true).await;
        let (settings, clock) = (Settings::from_state(&state), RegistryClock::new(&state));
        drop(state);
        let is_enabled = context.options.certifies && !settings.certifiers.is_empty();
        journal.set_enabled(is_enabled);
        context.certification.send_replace(Schedule::default());
        let run_tasks = async {
            let (context, settings, clock) = (&context, &settings, &clock);
            let poll_certifier = |&certifier| {
                let follow =
                    move |links| follow_certifier(context, settings, clock, certifier, links);
                context.coordinators.run_on_current_links(follow)
            };
            tokio::join!(
                join_all(settings.certifiers.iter().map(poll_certifier)),
                prove_listings(context, settings, clock, Quorum::Majority),
                prove_listings(context, settings, clock, Quorum::Minority),
            )
        };
        let is_changed = |state: &Option<VerifiedOwnerState>| {
            let state = state.as_ref().inspect(|state| clock.record_state(state));
            state.is_some_and(|state| Settings::from_state(state) != settings)
        };
        tokio::select! {
            _ = run_tasks, if is_enabled => {}
            _ = async { drop(states.wait_for(is_changed).await) } => {}
        }
    }
}

impl RegistryClock {
    fn new(state: &VerifiedOwnerState) -> Self {
        Self(Mutex::new((state.catalog().clock_ms(), Instant::now())))
    }

    fn record_state(&self, state: &VerifiedOwnerState) {
        *self.0.lock() = (state.catalog().clock_ms(), Instant::now());
    }

    fn estimate_clock_ms(&self) -> u64 {
        let (clock_ms, arrival_time) = *self.0.lock();
        clock_ms + arrival_time.elapsed().as_millis() as u64
    }
}

impl Settings {
    fn from_state(state: &VerifiedOwnerState) -> Self {
        let catalog = state.catalog();
        let selected = catalog.select_certifiers(state.record().id());
        let certifiers = (catalog.certifiers())
            .filter(|certifier| catalog.has_certification() && selected.contains(&certifier.member))
            .map(|certifier| (certifier.member, certifier.public_key));
        let period = Duration::from_millis(catalog.limits().period_ms.max(1));
        Self {
            certifiers: certifiers.collect(),
            period,
            owner_count: state.owner_count().next_power_of_two(),
        }
    }

    fn get_min_poll_interval(&self) -> Duration {
        let network_interval =
            Duration::from_secs(self.owner_count.into()) / MAX_NETWORK_POLLS_PER_SECOND;
        (self.period / POLLS_PER_PERIOD).max(MIN_POLL_INTERVAL).max(network_interval)
    }

    /// Polls are frequent while a period closes, and then back off. `clock_ms` is the registry's.
    fn get_poll_interval(&self, clock_ms: u64) -> Duration {
        let age = Duration::from_millis(clock_ms % self.period.as_millis() as u64);
        let interval = (age.saturating_sub(CLOSING_TIME) / 2).min(self.period / 4);
        interval.min(self.period - age).max(self.get_min_poll_interval())
    }

    /// Returns the time from `clock_ms` until the certificates of `period` are late, one period after
    /// its end. The deadline follows two periods later.
    fn get_slack(&self, period: PeriodNumber, clock_ms: u64) -> Duration {
        let late_ms = period.saturating_add(2).saturating_mul(self.period.as_millis() as u64);
        Duration::from_millis(late_ms.saturating_sub(clock_ms))
    }

    /// Returns the time for which replies and certificates stay in memory.
    fn get_retention(&self) -> Duration {
        self.period.saturating_mul(2).saturating_add(4 * CLOSING_TIME)
    }
}

/// Learns what `certifier` awaits, and uploads it once it is proved.
async fn follow_certifier(
    context: &Context,
    settings: &Settings,
    clock: &RegistryClock,
    certifier: (MemberId, PublicKey),
    links: Vec<Link>,
) {
    let schedule = &context.certification;
    let (mut changes, mut failure_count) = (schedule.subscribe(), 0);
    // The coordinators take turns, because one can drop an upload and still acknowledge it.
    for attempt in certifier.0.0 as usize.. {
        let link = links.get(attempt % links.len().max(1)).cloned();
        let route = link.map(|link| Route { context, link, certifier });
        let mut next_poll_time =
            Instant::now() + settings.get_poll_interval(clock.estimate_clock_ms());
        let result = async {
            let route = route.ok_or(RouteError::NotConnected)?;
            let due_periods = route.fetch_due_periods().await?;
            schedule.send_modify(|it| it.set_due_periods(certifier.0, due_periods.clone()));
            let list_uploads = |schedule: &Schedule| {
                Vec::from_iter(due_periods.iter().filter_map(|due| schedule.get_upload(due)))
            };
            let wait = changes.wait_for(|schedule| !list_uploads(schedule).is_empty());
            let uploads = async { list_uploads(&wait.await.expect("context holds the sender")) };
            let uploads = timeout_at(next_poll_time, uploads).await.unwrap_or_default();
            let start_time = Instant::now();
            let result = route.upload_certificates(&uploads).await;
            let pause = match result {
                // A certifier that asks again and again gets half of the time at most.
                Ok(true) => start_time.elapsed().max(settings.get_min_poll_interval()),
                Ok(false) => Duration::ZERO,
                Err(_) => settings.get_min_poll_interval(),
            };
            for upload in &uploads {
                next_poll_time = Instant::now() + pause;
                if !matches!(result, Ok(true)) {
                    let lifetime = settings.get_retention();
                    schedule.send_modify(|it| it.extend_lifetime(&upload.due, lifetime));
                }
            }
            result.map(drop)
        };
        match result.await {
            Ok(()) => failure_count = 0,
            Err(error) => {
                tracing::debug!(certifier = %certifier.0, %error, "cannot reach a certifier");
                failure_count += 1;
                if failure_count <= links.len() {
                    next_poll_time = Instant::now() + settings.get_min_poll_interval();
                } else {
                    schedule.send_modify(|schedule| schedule.remove_certifier(certifier.0));
                }
            }
        }
        context
            .link_service
            .journal
            .remove_older_than(settings.get_retention().max(MIN_REPLY_RETENTION));
        sleep_until(next_poll_time).await;
    }
}

/// Proves the listings that have `quorum`, one at a time. So whatever a minority of certifiers
/// lists, it does not delay the listing of the others.
async fn prove_listings(
    context: &Arc<Context>,
    settings: &Settings,
    clock: &RegistryClock,
    quorum: Quorum,
) {
    let schedule = &context.certification;
    let (mut changes, interval) = (schedule.subscribe(), settings.get_min_poll_interval());
    loop {
        // An owner that is still indexing, or lacks rows, would only fail.
        context.wait_for_progress(|progress| progress.publication.as_ref().map(drop)).await.ok();
        let mut job = None;
        schedule.send_if_modified(|schedule| {
            job = schedule.start_job(quorum, 2 * interval, Instant::now());
            false
        });
        let Some(mut job) = job else {
            timeout(interval, changes.changed()).await.ok();
            continue;
        };
        let slack = settings.get_slack(job.due.0, clock.estimate_clock_ms());
        let mark_late = async {
            sleep(slack).await;
            let _late_certificate = context.workers.mark_certificate_late();
            std::future::pending().await
        };
        let (start_time, proof) =
            (Instant::now(), prove_listing(context, settings, &mut job, quorum));
        let result = match (quorum, settings.get_retention()) {
            (Quorum::Majority, _) => tokio::select! {
                result = proof => result,
                result = mark_late => result,
            },
            (Quorum::Minority, limit) => {
                timeout(limit, proof).await.unwrap_or(Err(CertificationError::Timeout(limit)))
            }
        };
        let (period, duration) = (job.due.0, start_time.elapsed());
        let result = result.map_err(|error| format!("cannot certify period {period}: {error}"));
        let lifetime = match &result {
            Ok(bytes) => {
                tracing::info!(period, ?duration, size_bytes = bytes.len(), "proved a period");
                settings.get_retention()
            }
            Err(error) => {
                if job.failure_count == 0 {
                    tracing::warn!("{error}");
                }
                (interval + duration).saturating_mul(1 << job.failure_count.min(4))
            }
        };
        schedule.send_modify(|it| it.finish_job(job, result, duration, lifetime));
    }
}

/// Adds the proofs that `job` lacks, and returns the encoded certificates of its listing.
async fn prove_listing(
    context: &Arc<Context>,
    settings: &Settings,
    job: &mut Job,
    quorum: Quorum,
) -> Result<Bytes, CertificationError> {
    let _permit = context.workers.listing_permits.acquire().await;
    let certifiers = settings.certifiers.iter().filter(|(id, _)| job.certifiers.contains(id));
    let (listing, replies) = replies::collect_replies(context, certifiers, job.due, quorum).await?;
    let state = context.coordinators.wait_for_state(|_| true).await;
    let prover = ListingProver::new(state, listing, replies)?;
    let (certificates, last_round) = prover.add_proofs(context, &mut job.proofs).await?;
    if let Some(round) = last_round.filter(|_| quorum == Quorum::Majority) {
        context.link_service.journal.remove_through(round);
    }
    Ok(certificates)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_back_off_within_a_period_and_are_frequent_again_at_its_end() {
        let settings =
            Settings { certifiers: Vec::new(), period: Duration::from_secs(600), owner_count: 8 };
        let get_seconds = |clock: u64| settings.get_poll_interval(1_000 * clock).as_secs();
        assert_eq!([600, 630, 715, 1_000, 1_170].map(get_seconds), [10, 10, 50, 150, 30]);
    }
}
