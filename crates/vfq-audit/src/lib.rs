//! Remote audits: row proofs of samples of each owner's results.
//!
//! An auditor is an ordinary analyst, and nobody trusts it. It can only submit fraud proofs, which
//! the registry verifies. `docs/audit.md` describes what audits detect.

mod disclosure;
mod owner_audit;
mod round_audit;
mod sample_schedule;
mod scans;
mod throttle;

use std::collections::HashMap;
use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until};
use vfq_client::{AnswerStats, AuditedRound, Finding, QueryError, Session};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::round::RoundId;
use vfq_core::row_scan::RowScan;
use vfq_core::state::{OwnerRecord, OwnerStatus};
use vfq_row_proof::estimate_proving_cost_us;
use vfq_verify::VerifiedState;
use vfq_verify::fraud::Claim;

use self::sample_schedule::schedule_samples;
use self::throttle::Throttle;

/// The most audits in progress.
const MAX_CONCURRENT_AUDITS: usize = 16;
/// The least time between the starts of two sweeps over all owners.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(45);
/// The scale of the random delay between two samples of other analysts' rounds.
const ROUND_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// The time for which the auditor remembers a request of its own.
const OWN_REQUEST_RETENTION: Duration = Duration::from_secs(30);

/// The settings of an [`Auditor`].
#[derive(Debug, Clone)]
pub struct AuditOptions {
    /// The mean download rate.
    pub bytes_per_second: NonZeroU64,
    /// The mean CPU use of the auditor and, as estimated, of the owners, in percent of one core.
    pub cpu_percent: NonZeroU32,
}

impl Default for AuditOptions {
    fn default() -> Self {
        Self {
            bytes_per_second: NonZeroU64::new(1_000_000).expect("the literal is positive"),
            cpu_percent: NonZeroU32::new(50).expect("the literal is positive"),
        }
    }
}

impl AuditOptions {
    /// Returns limits for an audit that someone waits for. The defaults suit one that never ends.
    pub fn for_foreground() -> Self {
        Self {
            bytes_per_second: NonZeroU64::new(10_000_000).expect("the literal is positive"),
            cpu_percent: NonZeroU32::new(200).expect("the literal is positive"),
        }
    }
}

/// Audits owners through one session.
pub struct Auditor {
    session: Session,
    throttle: Throttle,
    /// The auditor's recent requests, by a random key. A round names no analyst.
    own_requests: Mutex<HashMap<u64, OwnRequest>>,
}

struct OwnRequest {
    scan_digests: Vec<Hash>,
    /// The round that has the scans, once it is known.
    round: Option<RoundId>,
    start_time: Instant,
}

/// The result of auditing one owner.
#[derive(Debug)]
pub struct AuditReport {
    /// The owner.
    pub owner: OwnerId,
    /// What the audit found.
    pub outcome: AuditOutcome,
    /// The size of the claims and proofs received.
    pub downloaded_bytes: u64,
}

/// How an audit has ended.
#[derive(Debug)]
pub enum AuditOutcome {
    /// The owner's claims were checked.
    Checked(Finding),
    /// The owner proved its claims. It made none for this number of scans, which disclosure limits
    /// can explain.
    PartlyAnswered(usize),
    /// The owner proved its claims, but no valid result arrived for this number of scans.
    MissingResults(usize),
    /// The owner made no claim, or went offline before its row proof.
    Unreachable,
    /// Answers already exclude the owner.
    Excluded(OwnerStatus),
}

impl Auditor {
    /// Creates an auditor.
    pub fn new(session: Session, options: AuditOptions) -> Self {
        Self { session, throttle: Throttle::new(options), own_requests: Mutex::default() }
    }

    /// Audits each of `owners` once.
    pub fn audit_owners(
        &self,
        owners: impl Stream<Item = OwnerId>,
    ) -> impl Stream<Item = Result<AuditReport, QueryError>> {
        owners.map(|owner| self.audit_owner(owner)).buffer_unordered(MAX_CONCURRENT_AUDITS)
    }

    /// Audits without end: all owners in random order, and, with an auditor's key, samples of other
    /// analysts' rounds.
    pub fn audit_continuously(&self) -> impl Stream<Item = Result<AuditReport, QueryError>> {
        let sweeps = stream::unfold(Instant::now(), move |start_time| async move {
            sleep_until(start_time).await;
            let mut owners = Vec::from_iter(self.session.state().owners().map(OwnerRecord::id));
            owners.shuffle(&mut rand::rng());
            Some((stream::iter(owners), Instant::now() + MIN_SWEEP_INTERVAL))
        });
        let rounds = schedule_samples(
            StdRng::from_os_rng(),
            move || self.select_sampled_round(),
            move |audited| async move { self.audit_round(audited?).await },
        );
        let rounds = rounds.filter_map(|report| std::future::ready(report.transpose()));
        stream::select(self.audit_owners(sweeps.flatten()), rounds)
    }

    /// Starts a round whose `scans` are no samples. The same scans of a later round are.
    async fn start_own_round(
        &self,
        scans: &[RowScan],
        owners: &[OwnerId],
    ) -> Result<AuditedRound, QueryError> {
        let key = rand::random();
        {
            let mut requests = self.own_requests.lock();
            requests.retain(|_, request| request.start_time.elapsed() < OWN_REQUEST_RETENTION);
            let scan_digests = scans.iter().map(RowScan::compute_digest).collect();
            requests
                .insert(key, OwnRequest { scan_digests, round: None, start_time: Instant::now() });
        }
        let audited = self.session.start_round(scans, owners).await?;
        if let Some(request) = self.own_requests.lock().get_mut(&key) {
            request.round = Some(audited.round.id());
        }
        Ok(audited)
    }

    /// A repeated request can also be in an earlier round than the one that it returned.
    fn is_own_scan(&self, round: RoundId, scan: &RowScan) -> bool {
        let digest = scan.compute_digest();
        self.own_requests.lock().values().any(|request| {
            request.start_time.elapsed() < OWN_REQUEST_RETENTION
                && request.round.is_none_or(|own_round| round <= own_round)
                && request.scan_digests.contains(&digest)
        })
    }

    /// Checks `claims`, which one owner has made at its root in `state`. `reserved_cost` is the
    /// part of the owner's cost that the throttle has been charged. `missing_count` further scans
    /// have no claim.
    async fn audit_claims(
        &self,
        state: &VerifiedState,
        claims: &[Claim],
        missing_count: usize,
        reserved_cost: Duration,
    ) -> Result<AuditReport, QueryError> {
        let (owner, mut stats) = (claims[0].owner(), AnswerStats::default());
        let finding = self.session.check_claims(state, claims, &mut stats).await;
        let scans = Vec::from_iter(claims.iter().map(|claim| claim.scan().clone()));
        let cost_us = estimate_proving_cost_us(&scans, &claims[0].root.signed.body);
        let cost = Duration::from_micros(cost_us).saturating_sub(reserved_cost);
        let claim_sizes = claims.iter().map(|claim| count_encoded_bytes(&claim.result));
        let downloaded_bytes = stats.answer_bytes + claim_sizes.sum::<usize>() as u64;
        self.throttle.charge_cost(cost + stats.verify_cpu_time, downloaded_bytes);
        let outcome = match finding {
            Finding::InvalidClaims(count) => AuditOutcome::MissingResults(missing_count + count),
            Finding::Proved if missing_count > 0 => AuditOutcome::MissingResults(missing_count),
            Finding::Unreachable => AuditOutcome::Unreachable,
            finding => AuditOutcome::Checked(finding),
        };
        Ok(AuditReport { owner, outcome, downloaded_bytes })
    }
}
