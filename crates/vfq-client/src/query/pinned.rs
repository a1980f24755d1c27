//! Queries at a pin. Its roots never change, so each owner's result can come from any round, and
//! the query waits for every owner instead of excluding one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use vfq_core::ids::{OwnerId, PinId};
use vfq_core::sync::SyncScope;
use vfq_net::{Link, LinkError};
use vfq_protocol::{Request, Response};
use vfq_verify::answer::{
    AnswerVerifier, CommittedAnswer, ExclusionReason, ReportedReason, Slots, list_pin_events,
};
use vfq_verify::{PinnedState, VerifiedState};

use super::driver::Contributions;
use super::planning::{QueryPlan, RefinedPlans};
use super::size_limits::check_group_limit;
use crate::clock::measure_cpu_time;
use crate::failover::{Timeouts, ask_any_coordinator};
use crate::synchronizer::TimedState;
use crate::{AnswerStats, ErrorKind, PinError, Progress, QueryError, QueryOptions, Session};

/// The delay before the missing owners are asked again doubles from this
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The verified states of the active pins that the session has used.
#[derive(Default)]
pub(crate) struct PinnedStates(tokio::sync::Mutex<Vec<PinnedState>>);

/// The owners that a query at a pin is waiting for, each with the last reported reason.
pub(crate) type PendingOwners = Mutex<BTreeMap<OwnerId, ReportedReason>>;

/// Limits the owners that one round asks to those whose results the link delivers in time.
struct OwnerWindow {
    max_owner_count: usize,
    last_asked: Option<OwnerId>,
}

impl OwnerWindow {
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
        let (catalog, mut cached) = (state.catalog(), self.pinned_states().0.lock().await);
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

    /// Returns the results of every owner that the pin `name` includes.
    pub(super) async fn fetch_pinned_contributions(
        &self,
        (name, pending): (&str, &PendingOwners),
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
            let mut missing = list_missing_owners(&verifier);
            // Otherwise a round shows the events that precede the query.
            if missing.is_empty() && !std::mem::replace(&mut is_fresh, true) {
                self.synchronizer().sync().await?;
                continue;
            }
            let (owner_count, mut delay, mut renewals) =
                (missing.len(), MIN_RETRY_DELAY, Vec::new());
            let mut window = OwnerWindow { max_owner_count: owner_count, last_asked: None };
            while !missing.is_empty() {
                pending.lock().clone_from(&missing);
                let asked = window.select_owners(missing.keys().copied().collect());
                let part = plan.restrict_owners(&verifier, asked.iter().copied().collect());
                let mut has_saturated_link = false;
                match self.run_machine(part, stats, &mut |_, _| ()).await {
                    Ok(round) => {
                        has_saturated_link = round.has_saturated_link;
                        check_group_limit(&round.verifier)?;
                        let slots = || round.verifier.list_slots();
                        if slots().any(|slots| slots.list_filled().next().is_some()) {
                            renewals.extend(round.renewals);
                        }
                        measure_cpu_time(&mut stats.verify_cpu_time, || {
                            verifier.merge_results(round.verifier);
                        });
                        check_group_limit(&verifier)?;
                    }
                    Err(error) if is_transient(&error) => {
                        tracing::debug!("no round at the pin: {error}")
                    }
                    Err(error) => return Err(error),
                }
                missing = list_missing_owners(&verifier);
                pending.lock().clone_from(&missing);
                let missing_count = asked.iter().filter(|it| missing.contains_key(it)).count();
                window.record_round(asked.len(), missing_count, has_saturated_link);
                if self.has_new_pin_events(&timed_state.state).await? {
                    continue 'plan;
                }
                let mut declined = missing.clone();
                declined.retain(|_, reason| *reason == ReportedReason::Declined);
                if !declined.is_empty() {
                    return Err(PinError::Declined(declined.into_keys().collect()).into());
                }
                if !missing.is_empty() {
                    let progress = Progress::for_results(owner_count - missing.len(), owner_count);
                    options.on_progress.iter().for_each(|on_progress| on_progress(progress));
                    sleep(delay).await;
                    delay = MAX_RETRY_DELAY.min(2 * delay);
                }
            }
            pending.lock().clear();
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

fn list_missing_owners(verifier: &AnswerVerifier) -> BTreeMap<OwnerId, ReportedReason> {
    verifier.list_slots().flat_map(Slots::list_missing).collect()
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
        let mut window = OwnerWindow { max_owner_count: 8, last_asked: None };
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
