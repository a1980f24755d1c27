//! The random checks that a session makes by itself, and the limit on its concurrent challenges.

use std::collections::BTreeSet;
use std::path::Path;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;
use vfq_core::ids::OwnerId;
use vfq_core::state::OwnerRecord;
use vfq_replica::{CHALLENGES_PER_MINUTE, Rejection};
use vfq_row_proof::estimate_proving_cost_us;
use vfq_verify::answer::CommittedAnswer;
use vfq_verify::fraud::LoggedCells;

use super::Finding;
use super::stored_schedule::StoredSchedule;
use super::unreported_fraud::UnreportedFraud;
use crate::{AnswerStats, QueryError, Session};

/// The delay after a random check is at least this multiple of the owner's estimated cost.
const CHECK_COST_FACTOR: u32 = 200;
/// The registry admits no more challenges at once.
pub(super) const MAX_CHECKED_OWNERS: usize = CHALLENGES_PER_MINUTE as usize;

/// The schedule of a session's checks.
pub(crate) struct BackgroundChecks {
    /// The least mean delay between random checks, and the time of the next.
    schedule: Option<(Duration, Mutex<Instant>)>,
    /// Only the session's first answer reads it.
    stored_schedule: Mutex<Option<StoredSchedule>>,
    /// The owners that were offline during one check.
    disconnected_owners: Mutex<BTreeSet<OwnerId>>,
    /// The owners with an unfinished check or challenge.
    checked_owners: Arc<Mutex<BTreeSet<OwnerId>>>,
    pub(super) unreported_fraud: UnreportedFraud,
    /// The repeated submissions of those proofs.
    stored_reports: TaskTracker,
}

impl BackgroundChecks {
    pub fn new(interval: Option<Duration>, session_file: Option<&Path>) -> Self {
        let schedule =
            interval.map(|interval| (interval, (Instant::now() + draw_delay(interval)).into()));
        // A closed tracker still accepts tasks, and its `wait` returns whenever it has none.
        let stored_reports = TaskTracker::new();
        stored_reports.close();
        Self {
            schedule,
            stored_reports,
            stored_schedule: Mutex::new(session_file.map(StoredSchedule::new)),
            disconnected_owners: Mutex::default(),
            checked_owners: Arc::default(),
            unreported_fraud: UnreportedFraud::load(session_file),
        }
    }

    /// Records that `owner` was offline during a check, and returns `false` every second time.
    /// Otherwise an owner could evade all checks by disconnecting.
    pub fn excuse_disconnection(&self, owner: OwnerId) -> bool {
        let mut owners = self.disconnected_owners.lock();
        !owners.remove(&owner) && owners.insert(owner)
    }

    /// Returns random unproved cells of `answer`, if the session file's schedule has a check due.
    /// The caller must check it before it returns, since the process may then exit.
    pub async fn take_due_sample(&self, answer: &CommittedAnswer) -> Option<LoggedCells> {
        let &(interval, _) = self.schedule.as_ref()?;
        let stored_schedule = self.stored_schedule.lock().take()?;
        let Some(is_due) = stored_schedule.is_check_due().await else {
            stored_schedule.store_delay(draw_delay(interval)).await;
            return None;
        };
        let cells = is_due.then(|| choose_unproved_cells(answer))??;
        stored_schedule.store_delay(draw_delay_after(&cells, interval)).await;
        Some(cells)
    }
}

impl Session {
    /// Waits until each stored fraud proof that a query has submitted again has a receipt or has
    /// failed. No query waits for them, so a program can call this before it exits.
    pub async fn wait_for_stored_reports(&self) {
        self.background_checks().stored_reports.wait().await;
    }

    /// Starts to submit the fraud proofs that earlier queries could not report.
    pub(super) fn start_stored_reports(&self) {
        let BackgroundChecks { unreported_fraud, stored_reports, .. } = self.background_checks();
        for proof in unreported_fraud.take_proofs() {
            let session = self.clone();
            stored_reports.spawn(async move {
                log_finding(
                    proof.claim.owner(),
                    session.record_fraud(&session.state(), proof).await,
                );
            });
        }
    }

    /// Starts the check of a random contribution to `answer`, if one is due.
    pub(crate) fn sample_contribution(&self, answer: &CommittedAnswer) {
        let Some((interval, next_time)) = &self.background_checks().schedule else { return };
        let mut next_time = next_time.lock();
        if *next_time <= Instant::now()
            && let Some(cells) = choose_unproved_cells(answer)
        {
            *next_time = Instant::now() + draw_delay_after(&cells, *interval);
            let (session, state) = (self.clone(), answer.state().clone());
            self.spawn_check(cells.owner, async move {
                let claims = session.require_claims(&[cells]).await;
                session.check_claims(&state, &claims, &mut AnswerStats::default()).await
            });
        }
    }

    /// Runs `check`, unless `owner` or too many others are being checked.
    pub(super) fn spawn_check(
        &self,
        owner: OwnerId,
        check: impl Future<Output = Finding> + Send + 'static,
    ) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let checked_owners = self.background_checks().checked_owners.clone();
        let mut owners = checked_owners.lock();
        if owners.len() >= MAX_CHECKED_OWNERS || !owners.insert(owner) {
            return;
        }
        drop(owners);
        runtime.spawn(async move {
            log_finding(owner, check.await);
            checked_owners.lock().remove(&owner);
        });
    }
}

fn choose_unproved_cells(answer: &CommittedAnswer) -> Option<LoggedCells> {
    let rng = &mut rand::rng();
    let statement = answer.statements().choose(rng)?;
    let unproved = statement.plan().selected_owners.iter().filter(|&&owner| {
        answer.get_exclusion(owner).is_none() && !statement.row_proofs().contains_key(&owner)
    });
    statement.list_logged_cells(*unproved.choose(rng)?).into_iter().choose(rng)
}

fn draw_delay(mean_delay: Duration) -> Duration {
    mean_delay.mul_f64(rand::random_range(0.5..1.5))
}

/// Returns the delay between the check of `cells` and the next one.
fn draw_delay_after(cells: &LoggedCells, interval: Duration) -> Duration {
    let record = cells.entry.round.root_state().get_owner(cells.owner);
    let root = record.and_then(OwnerRecord::current_summary).expect("the owner has contributed");
    let cost = Duration::from_micros(estimate_proving_cost_us(from_ref(&cells.scan), root));
    draw_delay((cost * CHECK_COST_FACTOR).max(interval))
}

pub(super) fn log_finding(owner: OwnerId, finding: Finding) {
    match finding {
        Finding::Proved | Finding::InvalidClaims(_) | Finding::Unreachable => {}
        Finding::Fraud { report: Ok(log_index), .. } => {
            tracing::info!(%owner, log_index, "reported a contribution that a row proof contradicts");
        }
        Finding::Fraud { report: Err(error), .. } => {
            tracing::warn!(%owner, %error, "cannot report a false contribution");
        }
        Finding::Withheld(Ok(log_index)) => {
            tracing::info!(%owner, log_index, "challenged an owner that gave no row proof");
        }
        Finding::Withheld(Err(QueryError::Rejected(Rejection::RecentChallenge { .. }))) => {}
        Finding::Withheld(Err(error)) => tracing::warn!(%owner, %error, "cannot log a challenge"),
    }
}
