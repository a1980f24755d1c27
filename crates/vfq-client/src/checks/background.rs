//! The reports, challenges and random checks that a session makes by itself.
//!
//! A program can exit right after its query, so the query waits for their receipts.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use vfq_core::ids::OwnerId;
use vfq_core::state::{CONCURRENT_CHALLENGE_COUNT, OwnerRecord};
use vfq_replica::CHALLENGES_PER_MINUTE;
use vfq_row_proof::estimate_proving_cost_us;
use vfq_verify::VerifiedState;
use vfq_verify::answer::{AcceptedStatement, CommittedAnswer, MissingProofs};
use vfq_verify::fraud::Claim;
use vfq_verify::row_proof::VerifiedRowProof;

use super::Finding;
use super::FraudReport::{Challenge, Suspension};
use crate::{AnswerStats, ExclusionReason, Session};

/// The longest time for which a query waits for its challenges to be logged.
const CHALLENGE_RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);
/// The delay after a random check is at least this multiple of the owner's estimated cost.
const CHECK_COST_FACTOR: u32 = 200;
/// The registry admits no more challenges at once.
const MAX_CHECKED_OWNERS: usize = CHALLENGES_PER_MINUTE as usize;

/// The schedule of a session's checks.
pub(crate) struct BackgroundChecks {
    /// The least mean delay between random checks, and the time of the next.
    schedule: Option<(Duration, Mutex<Instant>)>,
    /// The owners with an unfinished check or challenge.
    checked_owners: Arc<Mutex<BTreeSet<OwnerId>>>,
}

/// The row proofs that a query is waiting for. If the query ends first, as it does at a short
/// timeout, checks continue in the background, so that an owner gains nothing by a delay.
pub(crate) struct PendingProofs<'a> {
    session: &'a Session,
    answer: &'a CommittedAnswer,
    missing: Vec<MissingProofs>,
    start_time: Instant,
}

impl BackgroundChecks {
    pub fn new(interval: Option<Duration>) -> Self {
        let schedule = interval.map(|interval| (interval, draw_time(interval).into()));
        Self { schedule, checked_owners: Arc::default() }
    }
}

impl<'a> PendingProofs<'a> {
    pub fn new(
        session: &'a Session,
        answer: &'a CommittedAnswer,
        missing: &[MissingProofs],
    ) -> Self {
        Self { session, answer, missing: missing.to_vec(), start_time: Instant::now() }
    }

    /// Challenges those of `owners` that this analyst has not just challenged, unless several others
    /// await an answer. A single one could collude with the owner.
    pub async fn challenge_owners(mut self, owners: &[OwnerId]) {
        let (session, state) = (self.session, self.session.state());
        let is_unchallenged = |&owner: &OwnerId| {
            state.get_owner(owner).is_some_and(|OwnerRecord { challenges, .. }| {
                challenges.list_open().count() < CONCURRENT_CHALLENGE_COUNT
                    && challenges
                        .as_slice()
                        .iter()
                        .all(|other| other.challenger != session.key().public_key())
            })
        };
        let claims = self.take_claims(owners.iter().copied().filter(is_unchallenged).collect());
        let tasks = claims.into_iter().filter_map(|claim| {
            let challenger = session.clone();
            session.spawn_check(claim.owner(), async move {
                Finding::Withheld(challenger.challenge_claim(claim).await)
            })
        });
        if timeout(CHALLENGE_RECEIPT_TIMEOUT, join_all(tasks)).await.is_err() {
            tracing::warn!("a challenge has no receipt after {CHALLENGE_RECEIPT_TIMEOUT:?}");
        }
    }

    /// Returns one of the awaited claims for each of a few of `owners`, and awaits none any more.
    fn take_claims(&mut self, owners: BTreeSet<OwnerId>) -> Vec<Claim> {
        let (missing, rng) = (std::mem::take(&mut self.missing), &mut rand::rng());
        let owners = owners.into_iter().choose_multiple(rng, MAX_CHECKED_OWNERS);
        let choose_claim = |owner| {
            let requests = missing.iter().filter(|missing| missing.owners.contains(&owner));
            let scans = Vec::from_iter(requests.flat_map(|missing| &*missing.scans));
            let claims = list_claims(self.answer, owner).into_iter();
            claims.filter(|claim| scans.contains(&claim.scan())).choose(rng)
        };
        owners.into_iter().filter_map(choose_claim).collect()
    }
}

impl Drop for PendingProofs<'_> {
    fn drop(&mut self) {
        let proof_times = self.session.row_proof_times().lock();
        let owners = self.missing.iter().flat_map(|missing| missing.owners.iter().copied());
        let owners =
            owners.filter(|owner| proof_times.get(owner) < Some(&self.start_time)).collect();
        drop(proof_times);
        for claim in self.take_claims(owners) {
            self.session.start_check(self.answer.state(), claim);
        }
    }
}

impl Session {
    /// Reports each owner whose contribution to `answer` one of `proofs` contradicts.
    pub(crate) async fn report_contradictions(
        &self,
        answer: &CommittedAnswer,
        proofs: &[VerifiedRowProof],
    ) {
        let (state, mut tasks) = (answer.state(), BTreeMap::new());
        for proof in proofs {
            let owner = proof.input().owner;
            if answer.get_exclusion(owner) == Some(ExclusionReason::CrossCheckFailed)
                && proof.is_current(state)
                && let Entry::Vacant(task) = tasks.entry(owner)
                && let Some(fraud) = self.find_fraud(state, &list_claims(answer, owner), proof)
            {
                let (session, state) = (self.clone(), state.clone());
                task.insert(tokio::spawn(async move {
                    log_finding(owner, session.record_fraud(&state, fraud).await)
                }));
            }
        }
        join_all(tasks.into_values()).await;
    }

    /// Starts the check of a random contribution to `answer`, if one is due.
    pub(crate) fn sample_contribution(&self, answer: &CommittedAnswer) {
        let Some((interval, next_time)) = &self.background_checks().schedule else { return };
        let mut next_time = next_time.lock();
        if *next_time <= Instant::now()
            && let Some(statement) = answer.statements().choose(&mut rand::rng())
            && let Some(claim) = choose_unproved_claim(answer, statement)
        {
            let (scans, row_count) = ([claim.scan().clone()], claim.root.signed.body.row_count);
            let cost = Duration::from_micros(estimate_proving_cost_us(&scans, row_count));
            *next_time = draw_time((cost * CHECK_COST_FACTOR).max(*interval));
            self.start_check(answer.state(), claim);
        }
    }

    fn start_check(&self, state: &VerifiedState, claim: Claim) {
        let (session, state) = (self.clone(), state.clone());
        self.spawn_check(claim.owner(), async move {
            session.check_claims(&state, &[claim], &mut AnswerStats::default()).await
        });
    }

    /// Runs `check`, unless `owner` or too many others are being checked.
    fn spawn_check(
        &self,
        owner: OwnerId,
        check: impl Future<Output = Finding> + Send + 'static,
    ) -> Option<JoinHandle<()>> {
        let runtime = tokio::runtime::Handle::try_current().ok()?;
        let checked_owners = self.background_checks().checked_owners.clone();
        let mut owners = checked_owners.lock();
        if owners.len() >= MAX_CHECKED_OWNERS || !owners.insert(owner) {
            return None;
        }
        drop(owners);
        Some(runtime.spawn(async move {
            log_finding(owner, check.await);
            checked_owners.lock().remove(&owner);
        }))
    }
}

fn list_claims(answer: &CommittedAnswer, owner: OwnerId) -> Vec<Claim> {
    answer.statements().iter().flat_map(|statement| statement.list_claims(owner)).collect()
}

fn choose_unproved_claim(answer: &CommittedAnswer, statement: &AcceptedStatement) -> Option<Claim> {
    let rng = &mut rand::rng();
    let unproved = statement.plan().selected_owners.iter().filter(|&&owner| {
        answer.get_exclusion(owner).is_none() && !statement.row_proofs().contains_key(&owner)
    });
    statement.list_claims(*unproved.choose(rng)?).into_iter().choose(rng)
}

fn draw_time(mean_delay: Duration) -> Instant {
    Instant::now() + mean_delay.mul_f64(rand::random_range(0.5..1.5))
}

fn log_finding(owner: OwnerId, finding: Finding) {
    match finding {
        Finding::Proved => {}
        Finding::Fraud { report: Ok(Suspension(log_index) | Challenge(log_index)), .. } => {
            tracing::info!(%owner, log_index, "reported a contribution that a row proof contradicts");
        }
        Finding::Fraud { report: Err(error), .. } => {
            tracing::warn!(%owner, %error, "cannot report a false contribution");
        }
        Finding::Withheld(Ok(log_index)) => {
            tracing::info!(%owner, log_index, "challenged an owner that gave no row proof");
        }
        Finding::Withheld(Err(error)) => tracing::debug!(%owner, %error, "cannot log a challenge"),
    }
}
