//! Queries at a pin. Its roots never change, so each owner's result can come from any round, and
//! the query waits for every owner instead of excluding one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use vfq_core::hash::Hash;
use vfq_core::ids::{OwnerId, PinId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::sync::SyncScope;
use vfq_net::{Link, LinkError};
use vfq_protocol::{Request, Response};
use vfq_verify::answer::logged::MAX_SUMMARIZED_GROUPS;
use vfq_verify::answer::{
    AnswerVerifier, CommittedAnswer, ExclusionReason, PROVE_NONE, ReportedReason, Slots,
    list_pin_events,
};
use vfq_verify::{PinnedState, VerifiedState};

use super::driver::Contributions;
use super::planning::{QueryPlan, RefinedPlans};
use super::scan_windows::ScanWindows;
use super::size_limits::check_group_limit;
use super::stored_results::StoredResults;
use crate::clock::measure_cpu_time;
use crate::failover::{Timeouts, ask_any_coordinator};
use crate::synchronizer::TimedState;
use crate::{AnswerStats, ErrorKind, PinError, Progress, QueryError, QueryOptions, Session};

/// The delay before the missing owners are asked again doubles from this
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The first [`QueryPlan::extra_transfer_time`] after a round that the link was too slow for.
const MIN_EXTRA_TRANSFER_TIME: Duration = Duration::from_secs(15);

/// What the queries of a session at pins share.
#[derive(Default)]
pub(crate) struct PinnedStates {
    /// The verified states of the active pins that the session has used.
    states: tokio::sync::Mutex<Vec<PinnedState>>,
    scan_windows: ScanWindows,
    progress_time: Mutex<Option<Instant>>,
}

impl PinnedStates {
    /// Records that a query at a pin has received a result or a row proof that it lacked.
    pub fn record_progress(&self) {
        *self.progress_time.lock() = Some(Instant::now());
    }

    /// Returns the time of the last [`Self::record_progress`].
    pub fn get_progress_time(&self) -> Option<Instant> {
        *self.progress_time.lock()
    }
}

/// The owners that a query at a pin is waiting for, each with the last reported reason.
pub(crate) type PendingOwners = Mutex<BTreeMap<OwnerId, ReportedReason>>;

/// Limits the owners that one round asks to those whose results the link delivers in time.
struct OwnerWindow {
    max_owner_count: usize,
    last_asked: Option<OwnerId>,
    /// It doubles whenever the window halves, since even one result can exceed a round.
    extra_transfer_time: Duration,
}

impl OwnerWindow {
    fn new(max_owner_count: usize) -> Self {
        Self { max_owner_count, last_asked: None, extra_transfer_time: Duration::ZERO }
    }

    /// Returns the next of the `missing` owners. They take turns, so an offline one blocks no other.
    fn select_owners(&mut self, mut missing: Vec<OwnerId>) -> Vec<OwnerId> {
        let next_index = missing.partition_point(|&owner| Some(owner) <= self.last_asked);
        missing.rotate_left(next_index);
        missing.truncate(self.max_owner_count);
        self.last_asked = missing.last().copied();
        missing
    }

    fn record_round(&mut self, asked_count: usize, missing_count: usize, has_saturated_link: bool) {
        if !has_saturated_link {
            self.max_owner_count = self.max_owner_count.saturating_mul(2);
        } else if 2 * missing_count > asked_count {
            self.max_owner_count = asked_count.div_ceil(2);
            self.extra_transfer_time = MIN_EXTRA_TRANSFER_TIME.max(2 * self.extra_transfer_time);
        }
    }
}

impl Session {
    /// Returns the state of the pin `name` under a fresh checkpoint.
    pub async fn get_pinned_state(&self, name: &str) -> Result<VerifiedState, QueryError> {
        Ok(self.find_pinned_timed_state(name).await?.state)
    }

    /// Returns `state` with the pin `id` selected, whose state is downloaded once.
    pub(crate) async fn select_pin(
        &self,
        state: &VerifiedState,
        id: PinId,
    ) -> Result<VerifiedState, QueryError> {
        let (catalog, mut cached) = (state.catalog(), self.pinned_states().states.lock().await);
        let pin = catalog.get_pin(id).filter(|pin| pin.get_active_seal().is_some());
        pin.ok_or_else(|| QueryError::Unavailable(format!("pin {id} is not active")))?;
        cached.retain(|pinned| pinned.is_active(catalog));
        if cached.iter().all(|pinned| pinned.id() != id) {
            let attempt = async |link: Link| {
                let request = Request::GetPinnedState(id, SyncScope::Summary);
                let Response::PinnedState(delta) = link.call(request).await? else {
                    return Err(LinkError::UnexpectedResponse.into());
                };
                PinnedState::verify(self.trust(), catalog, id, &delta)
                    .map_err(|error| QueryError::Unavailable(error.to_string()))
            };
            let (total, table) =
                (self.synchronizer().timeout, self.synchronizer().coordinators.get_table());
            let timeouts =
                Timeouts { hedge_delay: total / 4, total: 6 * total, is_exhaustive: false };
            cached.push(ask_any_coordinator(&table, "no pinned state", timeouts, attempt).await?);
        }
        let pinned = cached.iter().find(|pinned| pinned.id() == id).expect("the pin is cached");
        Ok(state.select_pin(pinned).expect("the cache has only active pins"))
    }

    /// Returns the results of every owner that the pin `name` includes. Each round asks only for
    /// missing results, and for as many as their owner has been able to deliver.
    pub(super) async fn fetch_pinned_contributions(
        &self,
        (name, pending, stored): (&str, &PendingOwners, Option<&Mutex<StoredResults>>),
        sqls: &[&str],
        refined_plans: &RefinedPlans,
        options: &QueryOptions,
        stats: &mut AnswerStats,
    ) -> Result<Contributions, QueryError> {
        let mut is_fresh = false;
        'plan: loop {
            let timed_state = self.get_pinned_timed_state(name).await?;
            let (plan, mut verifier) = measure_cpu_time(&mut stats.verify_cpu_time, || {
                let sqls = sqls.iter().map(|&sql| sql.to_owned()).collect();
                QueryPlan::new(sqls, refined_plans.clone(), options.clone(), &timed_state.state)
            })?;
            if let Some(owners) = &options.owners {
                require_owners(&mut verifier, owners, &timed_state.state)?;
            }
            verifier.skip_results_if_refused();
            if let Some(stored) = stored {
                stored.lock().restore_results(&mut verifier)?;
                check_group_limit(&verifier)?;
            }
            let mut missing = list_missing_scans(&verifier);
            // Otherwise a round shows the events that precede the query.
            if missing.is_empty() && !std::mem::replace(&mut is_fresh, true) {
                self.synchronizer().sync().await?;
                continue;
            }
            let (owner_count, mut delay, mut renewals) =
                (missing.len(), MIN_RETRY_DELAY, Vec::new());
            let (mut window, scan_windows) =
                (OwnerWindow::new(owner_count), &self.pinned_states().scan_windows);
            let pin = plan.get_pin().expect("the state has a pin");
            let report_pending_owners = |missing: &MissingScans| {
                let get_reason = |owner| scan_windows.get_failure(pin, owner);
                let owners = missing
                    .keys()
                    .map(|&it| (it, get_reason(it).unwrap_or(ReportedReason::Timeout)));
                *pending.lock() = owners.collect();
            };
            while !missing.is_empty() {
                report_pending_owners(&missing);
                let release = scan_windows.wait_for_release();
                let owners = window.select_owners(missing.keys().copied().collect()).into_iter();
                let reservation =
                    scan_windows.reserve_scans(pin, owners.map(|it| (it, missing[&it].len())));
                let asked_count = reservation.list_scan_counts().count();
                let mut has_progressed = false;
                if asked_count > 0 {
                    let asked = select_scans(&missing, reservation.list_scan_counts());
                    let mut part = plan.restrict_owners(&verifier, &asked);
                    part.extra_transfer_time = window.extra_transfer_time;
                    let start = Instant::now();
                    match self.run_machine(part, stats, &mut |_, _| ()).await {
                        Ok(round) => {
                            check_group_limit(&round.verifier)?;
                            let failures = list_failures(&round.verifier)?;
                            reservation.record_round(&failures, start.elapsed());
                            window.record_round(
                                asked_count,
                                failures.len(),
                                round.has_saturated_link,
                            );
                            has_progressed = round
                                .verifier
                                .list_slots()
                                .any(|it| it.list_filled().next().is_some());
                            if has_progressed && options.max_unproved_share != PROVE_NONE {
                                renewals.extend(round.renewals);
                            }
                            let clock_ms = round.timed_state.state.current_catalog().clock_ms();
                            measure_cpu_time(&mut stats.verify_cpu_time, || {
                                if let Some(stored) = stored {
                                    stored
                                        .lock()
                                        .add_rounds(round.verifier.save_results(), clock_ms);
                                }
                                verifier.merge_results(round.verifier);
                            });
                            check_group_limit(&verifier)?;
                            missing = list_missing_scans(&verifier);
                        }
                        Err(error) if is_transient(&error) => {
                            tracing::debug!("no round at the pin: {error}")
                        }
                        Err(error) => return Err(error),
                    }
                }
                drop(reservation);
                report_pending_owners(&missing);
                if has_progressed {
                    self.pinned_states().record_progress();
                    delay = MIN_RETRY_DELAY;
                }
                if self.has_new_pin_events(&timed_state.state).await? {
                    continue 'plan;
                }
                if !missing.is_empty() {
                    let progress = Progress::for_results(owner_count - missing.len(), owner_count);
                    options.on_progress.iter().for_each(|on_progress| on_progress(progress));
                }
                if asked_count == 0 {
                    timeout(MAX_RETRY_DELAY, release).await.ok();
                } else if !has_progressed {
                    sleep(delay).await;
                    delay = MAX_RETRY_DELAY.min(2 * delay);
                }
            }
            pending.lock().clear();
            let group_count: usize =
                verifier.round_scans().iter().map(|it| it.count_groups()).sum();
            // A study then divides its batch, so that certifiers can summarize its file.
            if stored.is_some() && sqls.len() > 1 && group_count > MAX_SUMMARIZED_GROUPS {
                return Err(QueryError::SizeLimit(format!("its scans have {group_count} groups")));
            }
            let first_state = timed_state.state.clone();
            return Ok(Contributions {
                verifier,
                timed_state,
                first_state,
                renewals,
                permit: None,
                has_saturated_link: false,
            });
        }
    }

    /// Moves `answer` to a fresh checkpoint. Returns `None` if an event has changed its owners.
    pub(super) async fn refresh_pinned_answer(
        &self,
        name: &str,
        answer: &mut CommittedAnswer,
    ) -> Result<Option<TimedState>, QueryError> {
        let timed_state = self.get_pinned_timed_state(name).await?;
        if !answer.advance_checkpoint(&timed_state.state) {
            return Ok(None);
        }
        match answer.find_unlogged_exclusion() {
            Some(exclusion @ (_, ExclusionReason::CrossCheckFailed)) => {
                Err(QueryError::Unproved(vec![exclusion]))
            }
            _ => Ok(Some(timed_state)),
        }
    }

    /// Returns whether the log now excludes other owners from the pin of `state`.
    pub(crate) async fn has_new_pin_events(
        &self,
        state: &VerifiedState,
    ) -> Result<bool, QueryError> {
        let Some((_, pin)) = state.get_pin() else { return Ok(false) };
        let latest = self.get_pinned_timed_state(&pin.name).await?.state;
        Ok(list_pin_events(&latest) != list_pin_events(state))
    }

    /// Waits for a recent checkpoint through any outage, since the query has a timeout.
    async fn get_pinned_timed_state(&self, name: &str) -> Result<TimedState, QueryError> {
        loop {
            match self.find_pinned_timed_state(name).await {
                Err(error) if is_transient(&error) => sleep(MAX_RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    async fn find_pinned_timed_state(&self, name: &str) -> Result<TimedState, QueryError> {
        let mut timed_state = self.get_recent_timed_state().await?;
        if timed_state.state.catalog().find_pin(name).is_none() {
            timed_state = self.synchronizer().sync().await?;
        }
        let (name, pin) = (name.to_owned(), timed_state.state.catalog().find_pin(name));
        match pin {
            None => Err(PinError::Unknown(name).into()),
            Some((_, pin)) if pin.is_removed => Err(PinError::Removed(name).into()),
            Some((id, _)) => Ok(TimedState {
                state: self.select_pin(&timed_state.state, id).await?,
                ..timed_state
            }),
        }
    }
}

fn is_transient(error: &QueryError) -> bool {
    error.kind() == ErrorKind::Unavailable
}

/// The distinct digests of the scans for which each owner's result is missing.
type MissingScans = BTreeMap<OwnerId, Vec<Hash>>;

fn list_missing_scans(verifier: &AnswerVerifier) -> MissingScans {
    let (mut scans, mut missing) = (Vec::from_iter(verifier.round_scans()), MissingScans::new());
    scans.sort_by_key(|scan| scan.digest());
    for scan in scans {
        for (owner, _) in scan.slots().list_missing() {
            let digests = missing.entry(owner).or_default();
            digests.extend(Some(scan.digest()).filter(|digest| digests.last() != Some(digest)));
        }
    }
    missing
}

/// Returns the owners to ask by the digest of each scan, given the `scan_counts` of each owner.
fn select_scans(
    missing: &MissingScans,
    scan_counts: impl Iterator<Item = (OwnerId, usize)>,
) -> BTreeMap<Hash, OwnerSet> {
    let mut owners = BTreeMap::<Hash, Vec<OwnerId>>::new();
    for (owner, count) in scan_counts {
        missing[&owner][..count].iter().for_each(|&it| owners.entry(it).or_default().push(owner));
    }
    owners.into_iter().map(|(digest, owners)| (digest, owners.into_iter().collect())).collect()
}

/// Returns the owners of which a round lacks a result. Fails if one has declined a scan.
fn list_failures(round: &AnswerVerifier) -> Result<BTreeMap<OwnerId, ReportedReason>, PinError> {
    let list_missing = || round.list_slots().flat_map(Slots::list_missing);
    let declined = list_missing().filter(|&(_, reason)| reason == ReportedReason::Declined);
    match BTreeSet::from_iter(declined.map(|(owner, _)| owner)) {
        owners if owners.is_empty() => Ok(list_missing().collect()),
        owners => Err(PinError::Declined(owners)),
    }
}

/// Excludes all but `owners`, and fails if the pin cannot include one of those.
fn require_owners(
    verifier: &mut AnswerVerifier,
    owners: &BTreeSet<OwnerId>,
    state: &VerifiedState,
) -> Result<(), PinError> {
    let is_absent = |&&owner: &&OwnerId| {
        state.get_owner(owner).is_none_or(|record| record.enrollment.body.is_revoked)
    };
    let absent = owners.iter().filter(is_absent).map(|&owner| (owner, ExclusionReason::NoRoot));
    let excluded = verifier.list_exclusions().filter(|(owner, _)| owners.contains(owner));
    let excluded = BTreeMap::from_iter(absent.chain(excluded));
    verifier.restrict_owners(|owner| owners.contains(&owner));
    if excluded.is_empty() { Ok(()) } else { Err(PinError::OwnersChanged(excluded)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_halves_only_if_a_saturated_link_loses_most_results() {
        let mut window = OwnerWindow::new(8);
        for (expected, missing_count, has_saturated_link) in [
            (&[0, 1, 2, 3, 4, 5, 6, 7][..], 8, false),
            (&[0, 1, 2, 3, 4, 5, 6, 7], 4, true),
            (&[0, 1, 2, 3, 4, 5, 6, 7], 8, true),
            (&[0, 1, 2, 3], 3, true),
            (&[4, 5], 0, true),
            (&[6, 7], 2, false),
            (&[0, 1, 2, 3], 0, true),
        ] {
            let asked = window.select_owners((0..8).map(OwnerId).collect());
            assert_eq!(Vec::from_iter(asked.iter().map(|owner| owner.0)), expected);
            window.record_round(asked.len(), missing_count, has_saturated_link);
        }
    }
}
