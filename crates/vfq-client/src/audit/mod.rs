//! Remote audits: comparing an owner's views with each other and with their earlier versions.
//!
//! An auditor is an ordinary analyst, and nobody trusts it. It can only submit fraud proofs, which
//! the registry verifies, and challenges, which an honest owner can always answer.
//! `docs/audit.md` describes what audits detect.

mod baseline;
mod comparison;
mod download;
mod fingerprint;
mod investigation;
mod marginals;
mod plan;
mod schedule;
#[cfg(test)]
mod tests;
mod throttle;

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::sleep;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::state::OwnerStatus;
use vfq_net::proofs::MissingReason;
use vfq_verify::VerifiedState;
use vfq_verify::fraud::FraudProof;

pub use self::baseline::Baselines;
use self::investigation::Investigation;
use self::schedule::{Schedule, Task, list_owner_tasks};
use self::throttle::Throttle;
use crate::{QueryError, Session};

/// The most audits in progress. All but two wait, for their turn or for a challenge's answer.
const MAX_CONCURRENT_AUDITS: usize = 8;
/// The delay before looking again for an owner to audit.
const IDLE_DELAY: Duration = Duration::from_secs(1);

/// The settings of an [`Auditor`].
#[derive(Debug, Clone)]
pub struct AuditOptions {
    /// The mean download rate.
    pub bytes_per_second: NonZeroU64,
    /// The mean CPU use, in percent of one core.
    pub cpu_percent: NonZeroU32,
    /// The memory for [`Baselines`], which is divided equally among the owners.
    pub baseline_bytes: usize,
    /// The time that an owner has for one proof through one coordinator.
    pub request_timeout: Duration,
}

impl Default for AuditOptions {
    fn default() -> Self {
        Self {
            bytes_per_second: NonZeroU64::new(1_000_000).expect("the literal is positive"),
            cpu_percent: NonZeroU32::new(20).expect("the literal is positive"),
            baseline_bytes: 80_000_000,
            request_timeout: Duration::from_secs(3),
        }
    }
}

impl AuditOptions {
    /// Returns limits for an audit that someone waits for. The defaults suit one that never ends.
    pub fn for_foreground() -> Self {
        Self {
            bytes_per_second: NonZeroU64::new(10_000_000).expect("the literal is positive"),
            cpu_percent: NonZeroU32::new(200).expect("the literal is positive"),
            ..Self::default()
        }
    }
}

/// Audits owners through one session.
pub struct Auditor {
    session: Session,
    options: AuditOptions,
    baselines: Mutex<Baselines>,
    throttle: Throttle,
}

/// The result of auditing one owner.
#[derive(Debug)]
pub struct AuditReport {
    /// The owner.
    pub owner: OwnerId,
    /// What the audit found.
    pub verdict: Verdict,
    /// The size of the proofs received.
    pub downloaded_bytes: u64,
    /// The number of challenges that the audit logged.
    pub challenge_count: u32,
}

/// What an audit found.
#[derive(Debug)]
pub enum Verdict {
    /// The views agree with each other and with their baselines.
    Consistent,
    /// The owner's logged roots contradict each other.
    Fraud {
        /// The verified evidence.
        proof: Box<FraudProof>,
        /// A state whose catalog holds the views of `proof`.
        state: VerifiedState,
        /// The log index of the report that suspended the owner, or why there is none.
        submission: Result<u64, QueryError>,
    },
    /// The owner did not answer the challenge at this log index in time.
    ChallengeIgnored(u64),
    /// The owner stopped answering, for this reported reason.
    Unreachable(MissingReason),
    /// This view could not be opened completely. What was opened shows no contradiction.
    Incomplete(ViewId),
    /// Answers already exclude the owner.
    Excluded(OwnerStatus),
}

impl Auditor {
    /// Creates an auditor. `baselines` is empty, or comes from [`Self::get_baselines`].
    pub fn new(session: Session, options: AuditOptions, baselines: Baselines) -> Self {
        Self { session, throttle: Throttle::new(&options), options, baselines: baselines.into() }
    }

    /// Returns what a later auditor needs in order to detect counts that fall from now on.
    pub fn get_baselines(&self) -> Baselines {
        self.baselines.lock().clone()
    }

    /// Audits every view of each of `owners` once.
    pub fn audit_owners(
        &self,
        owners: Vec<OwnerId>,
    ) -> impl Stream<Item = Result<AuditReport, QueryError>> {
        stream::iter(owners)
            .map(|owner| self.audit_owner(owner))
            .buffer_unordered(MAX_CONCURRENT_AUDITS)
    }

    /// Audits every view of `owner`.
    pub async fn audit_owner(&self, owner: OwnerId) -> Result<AuditReport, QueryError> {
        let tasks = list_owner_tasks(self.session.sync().await?.state(), owner, &mut rand::rng());
        Investigation::run_tasks(self, owner, tasks).await
    }

    /// Audits without end: new on-demand views first, and all owners in random order.
    pub fn audit_continuously(&self) -> impl Stream<Item = Result<AuditReport, QueryError>> {
        let tasks = stream::unfold(Schedule::default(), |mut schedule| async {
            loop {
                // The task is selected after the wait, so that it reflects the latest views.
                drop(self.throttle.acquire_permit(0).await);
                let task = schedule.select_task(&self.session.state(), &mut rand::rng());
                match task {
                    Some(task) => return Some((task, schedule)),
                    None => sleep(IDLE_DELAY).await,
                }
            }
        });
        let audits = tasks.map(|task: Task| Investigation::run_tasks(self, task.owner, vec![task]));
        audits.buffer_unordered(MAX_CONCURRENT_AUDITS)
    }
}
