//! The state machine that obtains a query's contributions. It performs no I/O and reads no clock.
//!
//! It joins a round, checks the coordinators' updates, retries, and repeats the request until each
//! owner has a logged result or a confirmed failure. `docs/rounds.md` is the specification.
//!
//! After any calls of `handle_*`, the caller drains [`QueryMachine::poll_action`], and then waits
//! for an event or for [`QueryMachine::poll_timeout`].

mod attempt;
mod join;
mod lane;
mod reports;
mod timers;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use vfq_core::hash::{Hash, hash_value};
use vfq_core::keys::{PublicKey, SecretKey, Signable, Signed};
use vfq_core::round::{RoundRequest, SubscriptionId};
use vfq_core::state::Principal;
use vfq_core::sync::Nonce;
use vfq_protocol::rounds::{LaneUpdate, OpeningsRequest, OwnerOpening, RetryRequest};
use vfq_verify::answer::AnswerVerifier;
use vfq_verify::results::{RoundError, VerifiedRound};
use vfq_verify::{VerifiedCheckpoint, VerifiedState};

use self::attempt::{Attempt, Outcome};
use self::join::Join;
pub(super) use self::timers::MIN_SILENCE_TIMEOUT;
use self::timers::{MAX_CATCH_UP_TIME, MAX_TIMER_LAG, NextTimer, REPEAT_DELAYS};
pub use self::timers::{MAX_CHECKPOINT_AGE, Timer};
pub use super::planning::{QueryPlan, RefinedPlans};
use crate::QueryError;
pub use crate::pair_keys::PairKeys;

/// The most updates of one coordinator that are kept until their round is known.
const MAX_EARLY_UPDATES: usize = 256;

/// What a [`QueryMachine`] needs of its session.
#[derive(Clone)]
pub struct Analyst {
    /// Signs the requests.
    pub key: SecretKey,
    /// The session's subscription at every coordinator.
    pub subscription: SubscriptionId,
    /// Secret and unique to the query. The nonces and the order of coordinators derive from it.
    pub seed: [u8; 32],
    /// The time after which a query fails if no round lists its request.
    pub join_timeout: Duration,
}

/// What the caller of a [`QueryMachine`] must do.
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Action {
    /// Send `JoinRound`, and pass the result to `handle_round` or `handle_join_error`. From now on,
    /// pass the updates for `digest` to `handle_update`. Also send `QueueScans` to any `backup`, and
    /// ignore its result.
    Join {
        coordinator: PublicKey,
        backup: Option<PublicKey>,
        digest: Hash,
        request: Signed<RoundRequest>,
    },
    /// Add the round that `handle_round` has just received to the session's history. Any other
    /// `JoinRound` can be cancelled.
    AdoptRound,
    /// Send `RetryOwners`, and report a failure to `handle_retry_error`.
    Retry { coordinator: PublicKey, request: RetryRequest },
    /// Send `GetOpenings`, and pass the result, or none, to `handle_openings`.
    GetOpenings { coordinator: PublicKey, request: OpeningsRequest },
    /// Verify that the last of these checkpoints extends the others, and add it to the session's
    /// history. Accept no answer before that.
    CheckHistory(Vec<VerifiedCheckpoint>),
    /// The last action. An answer belongs to the last adopted round.
    Finish(Result<Box<AnswerVerifier>, QueryError>),
}

/// Obtains the contributions to one [`QueryPlan`].
pub struct QueryMachine {
    analyst: Analyst,
    plan: QueryPlan,
    /// The state of the last round, or else the initial one.
    state: VerifiedState,
    phase: Phase,
    is_exclusive: bool,
    request_count: u64,
    repeat_count: usize,
    down_coordinators: BTreeSet<PublicKey>,
    timer: NextTimer,
    /// The time of a timer that was handled late, and the time to which it is postponed.
    catch_up: Option<(Instant, Instant)>,
    actions: VecDeque<Action>,
}

enum Phase {
    /// A request is signed at this time.
    Waiting(Instant),
    Joining(Box<Joining>),
    Collecting(Box<Attempt>),
    Finished,
}

struct Joining {
    join: Join,
    /// Each request that a round may list, with its digest and the time of signing.
    requests: Vec<(Hash, Signed<RoundRequest>, Instant)>,
    /// Whether the next coordinator gets the last request, so that owners evaluate it once.
    can_reuse_request: bool,
    early_updates: Vec<(PublicKey, LaneUpdate)>,
}

impl QueryMachine {
    /// Starts a query. The registry clock of `state` dates its first request.
    pub fn new(now: Instant, analyst: Analyst, plan: QueryPlan, state: VerifiedState) -> Self {
        Self {
            analyst,
            plan,
            state,
            phase: Phase::Waiting(now),
            is_exclusive: false,
            request_count: 0,
            repeat_count: 0,
            down_coordinators: BTreeSet::new(),
            timer: NextTimer::default(),
            catch_up: None,
            actions: VecDeque::new(),
        }
    }

    /// Handles the `round` that `coordinator` has returned for the request with `digest`.
    /// `pair_keys` belong to its state.
    pub fn handle_round(
        &mut self,
        now: Instant,
        coordinator: &PublicKey,
        digest: &Hash,
        round: VerifiedRound,
        pair_keys: PairKeys,
    ) {
        let Phase::Joining(joining) = &mut self.phase else { return };
        let Some(&(_, ref request, signed_at)) =
            joining.requests.iter().find(|other| other.0 == *digest)
        else {
            return;
        };
        // A round that does not list the request may be old, and the coordinator's own choice.
        let located = round.locate_scans(&request.body);
        if let Err(error @ (RoundError::MissingScan(_) | RoundError::MissingRequest(_))) = &located
        {
            let error = QueryError::Unavailable(format!("invalid round: {error}"));
            return self.handle_join_error(now, coordinator, digest, error);
        }
        self.actions.push_back(Action::AdoptRound);
        self.state = round.state().clone();
        let early_updates = std::mem::take(&mut joining.early_updates);
        let attempt = located.map_err(|error| {
            Outcome::repeat(format!("invalid round: {error}"), REPEAT_DELAYS.len())
        });
        match attempt.and_then(|scans| {
            Attempt::new(now, &self.plan, round, &scans, (*digest, signed_at), pair_keys)
        }) {
            Ok(mut attempt) => {
                self.down_coordinators.iter().for_each(|key| attempt.set_down(key, true));
                self.phase = Phase::Collecting(attempt.into());
                for (coordinator, update) in early_updates {
                    self.handle_update(now, &coordinator, update);
                }
            }
            Err(outcome) => self.handle_outcome(now, outcome),
        }
    }

    /// Handles the failure of the `JoinRound` at `coordinator` for the request with `digest`.
    pub fn handle_join_error(
        &mut self,
        now: Instant,
        coordinator: &PublicKey,
        digest: &Hash,
        error: QueryError,
    ) {
        if let Phase::Joining(joining) = &mut self.phase
            && let Some(index) = joining.requests.iter().position(|other| other.0 == *digest)
        {
            // The request's round may be uncommitted or unusable, and the leader lists a request once.
            let is_uncertain = !matches!(error, QueryError::Overloaded(_));
            joining.can_reuse_request &= !(is_uncertain && index + 1 == joining.requests.len());
            joining.join.record_error(now, coordinator, error);
        }
    }

    /// Handles an update from the subscription at `coordinator`.
    pub fn handle_update(&mut self, now: Instant, coordinator: &PublicKey, update: LaneUpdate) {
        match &mut self.phase {
            Phase::Joining(joining) => {
                joining.join.record_update(now, coordinator);
                let earlier = joining.early_updates.iter().filter(|other| other.0 == *coordinator);
                if earlier.count() < MAX_EARLY_UPDATES {
                    joining.early_updates.push((*coordinator, update));
                }
            }
            Phase::Collecting(attempt) => {
                attempt.handle_update(now, coordinator, update, &mut self.actions);
            }
            Phase::Waiting(_) | Phase::Finished => {}
        }
    }

    /// Handles the result of [`Action::GetOpenings`].
    pub fn handle_openings(
        &mut self,
        now: Instant,
        coordinator: &PublicKey,
        request: &OpeningsRequest,
        openings: &[OwnerOpening],
    ) {
        if let Phase::Collecting(attempt) = &mut self.phase {
            attempt.handle_openings(now, coordinator, request, openings);
        }
    }

    /// Handles the failure of [`Action::Retry`].
    pub fn handle_retry_error(
        &mut self,
        now: Instant,
        coordinator: &PublicKey,
        request: &RetryRequest,
    ) {
        if let Phase::Collecting(attempt) = &mut self.phase {
            attempt.handle_retry_error(now, coordinator, request.lane);
        }
    }

    /// Handles the end or the renewal of the subscription at `coordinator`.
    pub fn handle_connection(&mut self, coordinator: &PublicKey, is_down: bool) {
        match is_down {
            true => self.down_coordinators.insert(*coordinator),
            false => self.down_coordinators.remove(coordinator),
        };
        if let Phase::Collecting(attempt) = &mut self.phase {
            attempt.set_down(coordinator, is_down);
        }
    }

    /// Records that `coordinator` was sending bytes at `time`, behind which its updates may wait.
    pub fn handle_transfer(&mut self, time: Instant, coordinator: &PublicKey) {
        if let Phase::Collecting(attempt) = &mut self.phase {
            attempt.handle_transfer(time, coordinator);
        }
    }

    /// Returns the verifier of the round whose results are being collected.
    pub(super) fn get_verifier(&self) -> Option<&AnswerVerifier> {
        if let Phase::Collecting(attempt) = &self.phase { Some(&attempt.verifier) } else { None }
    }

    /// Returns the next timer and its time.
    pub fn poll_timeout(&self) -> Option<(Instant, Timer)> {
        self.timer.0
    }

    /// Takes the decisions that are due at `now`, and returns the next action.
    pub fn poll_action(&mut self, now: Instant) -> Option<Action> {
        if self.actions.is_empty() {
            // A timer is postponed once, so a client that is always late still makes progress.
            if let Some((time, timer)) = std::mem::take(&mut self.timer).0
                && timer != Timer::CatchUp
                && now > time + MAX_TIMER_LAG
            {
                self.catch_up = Some((time, now + (now - time).min(MAX_CATCH_UP_TIME)));
            }
            self.catch_up.take_if(|(_, end)| *end <= now);
            self.advance(now, self.catch_up.map_or(now, |(time, _)| time - MAX_TIMER_LAG));
            if let Some((_, end)) = self.catch_up {
                self.timer = NextTimer(Some((end, Timer::CatchUp)));
            }
        }
        self.actions.pop_front()
    }

    /// Takes the decisions of the current phase. No timer after `timer_now` has expired.
    fn advance(&mut self, now: Instant, timer_now: Instant) {
        let result = match &mut self.phase {
            &mut Phase::Waiting(time) => {
                if !self.timer.wait_until(now, time, Timer::Repeat) {
                    self.catch_up = None;
                    self.start_join(now);
                    self.advance(now, now);
                }
                Ok(())
            }
            Phase::Joining(_) if timer_now < now => Ok(()),
            Phase::Joining(joining) => match joining.join.poll_coordinator(now, &mut self.timer) {
                Ok(Some(coordinator)) => self.send_request(now, coordinator),
                result => result.map(drop),
            },
            Phase::Collecting(attempt) => {
                if let Some(failures) =
                    attempt.poll_failures(timer_now, &mut self.timer, &mut self.actions)
                    && let Phase::Collecting(attempt) =
                        std::mem::replace(&mut self.phase, Phase::Finished)
                {
                    let outcome = attempt.conclude(now, failures, &mut self.actions);
                    self.handle_outcome(now, outcome);
                    (self.timer, self.catch_up) = Default::default();
                    self.advance(now, now);
                }
                Ok(())
            }
            Phase::Finished => Ok(()),
        };
        if let Err(error) = result {
            self.finish(Err(error));
        }
    }

    fn start_join(&mut self, now: Instant) {
        let coordinators = self.state.catalog().coordinators();
        let mut coordinators =
            Vec::from_iter(coordinators.map(|member| (member.public_key, member.address.into())));
        // The order is random, to spread the load.
        coordinators.sort_by_cached_key(|(key, _)| {
            let subject = (self.analyst.seed, self.request_count, key);
            (self.down_coordinators.contains(key), hash_value("vfq/join-order/v1", &subject))
        });
        let size_bytes = self.plan.scans.iter().map(|(scan, _)| scan.len()).sum();
        let join = Join::new(now, coordinators, size_bytes, self.analyst.join_timeout);
        let (requests, early_updates) = Default::default();
        self.phase = Phase::Joining(
            Joining { join, requests, can_reuse_request: false, early_updates }.into(),
        );
    }

    fn send_request(&mut self, now: Instant, coordinator: PublicKey) -> Result<(), QueryError> {
        let Phase::Joining(joining) = &mut self.phase else { return Ok(()) };
        if !std::mem::replace(&mut joining.can_reuse_request, true) {
            let Analyst { key, subscription, seed, .. } = &self.analyst;
            let Some(Principal::Analyst(analyst)) = self.state.find_principal(&key.public_key())
            else {
                return Err(QueryError::Denied("the key belongs to no analyst".into()));
            };
            self.request_count += 1;
            let request = RoundRequest {
                pin: self.plan.get_pin(),
                analyst,
                nonce: Nonce(hash_value("vfq/request-nonce/v1", &(seed, self.request_count)).0),
                issued_at_ms: self.state.catalog().clock_ms(),
                subscription: *subscription,
                is_exclusive: self.is_exclusive,
                scans: self.plan.scans.clone(),
            };
            let network = self.state.network();
            let digest = request.compute_digest(network);
            joining.requests.push((digest, Signed::sign(request, network, key), now));
        }
        let (digest, request, _) = joining.requests.last().expect("a request is signed").clone();
        let backup = joining.join.take_backup();
        self.actions.push_back(Action::Join { coordinator, backup, digest, request });
        Ok(())
    }

    fn handle_outcome(&mut self, now: Instant, outcome: Outcome) {
        self.phase = Phase::Waiting(now);
        match outcome {
            Outcome::Final(result) => self.finish(result),
            Outcome::Shared => self.is_exclusive = true,
            Outcome::StalePlan => match self.plan.replan(&self.state) {
                Ok((plan, verifier)) if plan.scans.is_empty() => self.finish(Ok(verifier.into())),
                Ok((plan, _)) => self.plan = plan,
                Err(error) => self.finish(Err(error)),
            },
            Outcome::Transient { result, max_repeat_count } => {
                match REPEAT_DELAYS[..max_repeat_count].get(self.repeat_count) {
                    Some(&delay) => self.phase = Phase::Waiting(now + delay),
                    None => self.finish(result),
                }
                self.repeat_count += 1;
            }
        }
    }

    fn finish(&mut self, result: Result<Box<AnswerVerifier>, QueryError>) {
        (self.phase, self.timer) = (Phase::Finished, NextTimer::default());
        self.actions.push_back(Action::Finish(result));
    }
}
