//! Lets equal requests share one job, and keeps the latest results.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;
use vfq_core::hash::Hash;
use vfq_protocol::proofs::MissingReason;

use super::admission::Ticket;

/// The memory for the results of finished jobs, apart from the latest. It holds about 100 small
/// proofs, so that a retry through the other coordinator seldom proves again.
const MAX_CACHED_BYTES: usize = 4 << 20;

/// An encoded `ProvedCells`, or the reason that there is none.
pub type JobResult = Result<Bytes, MissingReason>;

/// The proof of some scans at one version. It is cancelled once no request holds it.
pub struct Job {
    pub result: SetOnce<JobResult>,
    pub cancellation: CancellationToken,
    is_started: AtomicBool,
    /// Set while a query waits for the job.
    ticket: Mutex<Option<Ticket>>,
}

/// The unfinished and the recently finished jobs, by the digest of their request.
#[derive(Default)]
pub struct JobTable {
    jobs: HashMap<Hash, Weak<Job>>,
    /// Successful jobs with the size of their results, oldest first.
    cached: VecDeque<(Arc<Job>, usize)>,
}

impl Job {
    /// Returns whether a further request for the job adds no work.
    pub fn is_admitted(&self) -> bool {
        self.is_started.load(Ordering::Relaxed) || self.ticket.lock().is_some()
    }

    pub fn set_ticket(&self, ticket: Ticket) {
        *self.ticket.lock() = Some(ticket);
    }

    /// Returns `true` to only one caller, which must then set `result`.
    pub fn claim_start(&self) -> bool {
        !self.is_started.swap(true, Ordering::Relaxed)
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}

impl JobTable {
    /// Returns the job with `digest`. A new one is also cancelled by `parent_cancellation`.
    pub fn get_or_create_job(
        &mut self,
        digest: Hash,
        parent_cancellation: &CancellationToken,
    ) -> Arc<Job> {
        self.jobs.get(&digest).and_then(Weak::upgrade).unwrap_or_else(|| {
            let cancellation = parent_cancellation.child_token();
            let (result, is_started, ticket) = Default::default();
            let job = Arc::new(Job { result, cancellation, is_started, ticket });
            self.jobs.retain(|_, job| job.strong_count() > 0);
            self.jobs.insert(digest, Arc::downgrade(&job));
            job
        })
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
