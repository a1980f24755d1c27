//! Lets equal requests share one job and waiting jobs share one proof, and keeps the latest results.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::row_scan::RowScan;
use vfq_protocol::proofs::MissingReason;
use vfq_row_proof::RootContext;
use vfq_verify::row_proof::SharedScans;

use super::admission::Ticket;
use crate::commitment::Commitment;

/// The memory for the results of finished jobs, apart from the latest. It holds about 100 small
/// proofs, so that a retry through the other coordinator seldom proves again.
const MAX_CACHED_BYTES: usize = 4 << 20;

/// An encoded `ProvedCells`, or the reason that there is none.
pub type JobResult = Result<Bytes, MissingReason>;

/// The proof of some scans at one version. It is cancelled once no request holds it.
pub struct Job {
    pub version: u64,
    pub scans: Vec<RowScan>,
    pub result: SetOnce<JobResult>,
    /// The likely [`ProvedCells::proof_prefix`](vfq_protocol::row_proofs::ProvedCells) of `result`.
    pub proof_prefix: Arc<SetOnce<Bytes>>,
    pub cancellation: CancellationToken,
    /// Set once a request has taken a slot for the job, or another job proves it.
    pub started: SetOnce<()>,
    /// Set while a query waits for the job.
    ticket: Mutex<Option<Ticket>>,
    /// Whether the query log has `scans` because of a shared proof.
    is_logged: AtomicBool,
    /// Changes only under the lock of the table.
    audience: Mutex<Audience>,
}

/// Who receives a job's result. A shared proof shows one analyst's other scans.
#[derive(Clone, Copy, PartialEq)]
enum Audience {
    /// Only this analyst has asked so far.
    One(MemberId),
    Several,
    /// The job is in a batch of this analyst, so others need a job of their own.
    Exclusive(MemberId),
}

/// Decides which jobs can share a proof.
#[derive(Clone)]
pub struct BatchKey {
    /// The analyst, and the owner's number of resets.
    pub requester: (MemberId, u32),
    pub root: RootContext,
    pub commitment: Commitment,
}

impl BatchKey {
    fn is_compatible(&self, other: &Self) -> bool {
        self.requester == other.requester && self.commitment.shares_segments(&other.commitment)
    }
}

/// The unfinished and the recently finished jobs.
#[derive(Default)]
pub struct JobTable {
    /// Each with the digest of its request.
    jobs: HashMap<Hash, Vec<Weak<Job>>>,
    /// The admitted jobs that another can take into its batch, oldest first.
    waiting: Vec<(BatchKey, Weak<Job>)>,
    /// Successful jobs with the size of their results, oldest first.
    cached: VecDeque<(Arc<Job>, usize)>,
}

impl Job {
    /// Returns whether a further request for the job adds no work.
    pub fn is_admitted(&self) -> bool {
        self.started.initialized() || self.ticket.lock().is_some()
    }

    pub fn set_ticket(&self, ticket: Ticket) {
        *self.ticket.lock() = Some(ticket);
    }

    /// Returns `true` to only one caller, which must then set `result`.
    pub fn claim_start(&self) -> bool {
        self.started.set(()).is_ok()
    }

    /// Calls `record` on each scan. Other replies show their cells even if this job's request ends.
    pub fn record_shared_scans(&self, record: impl FnMut(&RowScan)) {
        self.scans.iter().for_each(record);
        self.is_logged.store(true, Ordering::Relaxed);
    }

    /// Returns `true` to one request after [`Self::record_shared_scans`], which counts for it.
    pub fn take_log_entry(&self) -> bool {
        self.is_logged.swap(false, Ordering::Relaxed)
    }

    /// Returns whether `analyst` may receive the result, and if so adds it to the audience.
    fn add_recipient(&self, analyst: MemberId) -> bool {
        let audience = &mut *self.audience.lock();
        match *audience {
            Audience::Exclusive(other) => return other == analyst,
            Audience::One(other) if other == analyst => {}
            _ => *audience = Audience::Several,
        }
        true
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}

impl JobTable {
    /// Returns a job with `digest` for `analyst`. A new one is also cancelled by `parent_cancellation`.
    pub fn get_or_create_job(
        &mut self,
        (digest, analyst): (Hash, MemberId),
        (version, scans): (u64, &[RowScan]),
        parent_cancellation: &CancellationToken,
    ) -> Arc<Job> {
        let mut jobs = self.jobs.get(&digest).into_iter().flatten().filter_map(Weak::upgrade);
        jobs.find(|job| job.add_recipient(analyst)).unwrap_or_else(|| {
            let job = Arc::new(Job {
                version,
                scans: scans.to_vec(),
                result: SetOnce::new(),
                proof_prefix: Arc::default(),
                cancellation: parent_cancellation.child_token(),
                started: SetOnce::new(),
                ticket: Mutex::default(),
                is_logged: AtomicBool::new(false),
                audience: Audience::One(analyst).into(),
            });
            self.jobs.retain(|_, jobs| {
                jobs.retain(|job| job.strong_count() > 0);
                !jobs.is_empty()
            });
            self.jobs.entry(digest).or_default().push(Arc::downgrade(&job));
            job
        })
    }

    /// Returns whether a job waits that can share a proof with one that has `key`.
    pub fn has_batch(&mut self, key: &BatchKey) -> bool {
        self.waiting.retain(|(_, job)| job.upgrade().is_some_and(|job| !job.started.initialized()));
        self.waiting.iter().any(|(other, _)| other.is_compatible(key))
    }

    /// Lets another job prove `job` too. Its request must have passed every limit.
    pub fn offer_job(&mut self, key: BatchKey, job: &Arc<Job>) {
        self.waiting.push((key, Arc::downgrade(job)));
    }

    /// Starts the waiting jobs that fit into one proof with the started job `first`, which has `key`.
    /// Returns those, and the scans of all.
    pub fn take_batch(
        &mut self,
        key: &BatchKey,
        first: &Job,
    ) -> Option<(Vec<Arc<Job>>, SharedScans)> {
        let (mut others, mut shared, mut keys) = (Vec::new(), SharedScans::default(), vec![key]);
        let Audience::One(analyst) = *first.audience.lock() else { return None };
        shared.add_scans(&first.scans, key.root).then_some(())?;
        for (key, job) in &self.waiting {
            let is_candidate = |job: &Arc<Job>| {
                !job.started.initialized()
                    && *job.audience.lock() == Audience::One(analyst)
                    && keys.iter().all(|other| other.is_compatible(key))
            };
            let Some(job) = job.upgrade().filter(is_candidate) else { continue };
            let mut extended = shared.clone();
            if extended.add_scans(&job.scans, key.root) && job.claim_start() {
                for job in [first, &job] {
                    *job.audience.lock() = Audience::Exclusive(analyst);
                }
                shared = extended;
                keys.push(key);
                others.push(job);
            }
        }
        (!others.is_empty()).then_some((others, shared))
    }

    /// Sets the result of `job`, and keeps it for later requests if it is a proof.
    pub fn finish_job(&mut self, job: Arc<Job>, result: JobResult) {
        let ticket = job.ticket.lock().take();
        if let Ok(reply) = &result {
            ticket.into_iter().for_each(Ticket::record_proof);
            while self.cached.iter().map(|(_, size_bytes)| size_bytes).sum::<usize>()
                > MAX_CACHED_BYTES
            {
                self.cached.pop_front();
            }
            self.cached.push_back((job.clone(), reply.len()));
        }
        job.result.set(result).expect("a job starts once");
    }
}
