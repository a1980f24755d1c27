//! Runs a started job, together with the jobs that can share its proof.
//!
//! Most of a small owner's proof does not depend on the number of scans. So the cost of each
//! request falls as a queue grows. `journal/shared-proofs.md` has the figures.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;
use tracing::trace;
use vfq_core::encoding::encode;
use vfq_core::ids::MemberId;
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_panic::catch_panic;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{MAX_PROVED_CELLS_BYTES, ProvedCells};
use vfq_row_proof::{Objective, OnPrefix, RootContext};
use vfq_verify::VerifiedOwnerState;
use vfq_verify::row_proof::RowProof;

use super::jobs::{BatchKey, Job, JobResult, JobTable};
use super::memory_budget::MemoryBudget;
use super::pacing::Pacer;
use crate::context::Context;
use crate::error::OwnerError;
use crate::pins::LoadedPin;
use crate::version_proof::prove_version;

/// Sending a prefix early takes a round trip, for which the rest of a smaller proof would wait.
const MIN_PREFIX_BYTES: usize = 40_000;

/// What the jobs of one batch have in common.
pub struct Batch {
    /// `None` if the first job cannot share its proof.
    pub key: Option<BatchKey>,
    pub analyst: MemberId,
    pub state: VerifiedOwnerState,
    /// Set if only a pin keeps the version of the first job, which then has no `key`.
    pub pin: Option<Arc<LoadedPin>>,
    /// The root of the first job, if the analyst has supplied it.
    pub root: Option<Signed<OwnerRoot>>,
    pub objective: Objective,
    pub jobs: Arc<Mutex<JobTable>>,
    pub memory: Arc<MemoryBudget>,
    pub pacer: Arc<Pacer>,
}

impl Batch {
    /// Sets the results of `first` and of the jobs that are waiting for this batch by now.
    /// Returns the pause before the analyst's next job.
    pub fn run_jobs(&self, context: &Context, first: Weak<Job>) -> Duration {
        let prove = || self.prove_jobs(context, &first);
        let Some(key) = &self.key else {
            prove();
            return Duration::ZERO;
        };
        let job_count = self.pacer.measure_wait(prove);
        tracing::debug!(analyst = self.analyst.0, job_count, "finished a batch of row proofs");
        let is_concurrent = job_count > 1 || self.jobs.lock().has_batch(key);
        if is_concurrent { self.pacer.get_pause() } else { Duration::ZERO }
    }

    /// Returns the number of jobs.
    fn prove_jobs(&self, context: &Context, first: &Weak<Job>) -> usize {
        let Some(job) = first.upgrade() else { return 0 };
        let batch = self.key.as_ref().and_then(|key| self.jobs.lock().take_batch(key, &job));
        let Some((mut jobs, shared)) = batch else {
            // The job is cancelled only once nothing holds it.
            let (version, scans, cancellation) =
                (job.version, job.scans.clone(), job.cancellation.clone());
            let prefix = job.proof_prefix.clone();
            drop(job);
            let result = self.prove_separately(context, version, &scans, (&cancellation, &prefix));
            first.upgrade().into_iter().for_each(|job| self.finish_job(job, &result));
            return 1;
        };
        jobs.insert(0, job);
        let version = shared.find_latest_root().expect("a batch has a scan").version;
        let proof = self.prove_scans(
            context,
            version,
            (&shared.scans, &shared.roots),
            (&context.cancellation, &|_| ()),
        );
        let proof = proof.ok().filter(|proof| shared.decode_cells(proof).is_some());
        let reply = proof.map(|proof| encode_reply(proof, 0, encode(&shared).into()));
        for job in jobs.iter().filter(|_| reply.is_some()) {
            job.record_shared_scans(|scan| {
                let buffers = context.handler.query_buffer.iter();
                buffers.for_each(|log| log.record_row_scan(self.analyst, job.version, scan, None));
            });
        }
        for job in &jobs {
            let progress = (&job.cancellation, &*job.proof_prefix);
            let prove = || self.prove_separately(context, job.version, &job.scans, progress);
            let result = reply.clone().unwrap_or_else(prove);
            self.finish_job(job.clone(), &result);
        }
        jobs.len()
    }

    fn finish_job(&self, job: Arc<Job>, result: &JobResult) {
        self.jobs.lock().finish_job(job, result.clone());
    }

    fn prove_separately(
        &self,
        context: &Context,
        version: u64,
        scans: &[RowScan],
        (cancellation, prefix): (&CancellationToken, &SetOnce<Bytes>),
    ) -> JobResult {
        let owner = context.identity.owner_id;
        trace!(target: "timing", %owner, "started a row proof");
        let on_prefix = |bytes: &[u8]| {
            trace!(target: "timing", %owner, size_bytes = bytes.len(), "built a proof prefix");
            if self.objective == Objective::Time && bytes.len() >= MIN_PREFIX_BYTES {
                prefix.set(Bytes::copy_from_slice(bytes)).ok();
            }
        };
        let proof = self.prove_scans(context, version, (scans, &[]), (cancellation, &on_prefix))?;
        trace!(target: "timing", %owner, "finished a row proof");
        let prefix = prefix.get().filter(|prefix| proof.argument.starts_with(prefix));
        encode_reply(proof, prefix.map_or(0, Bytes::len), Bytes::new())
    }

    fn prove_scans(
        &self,
        context: &Context,
        version: u64,
        (scans, scan_roots): (&[RowScan], &[RootContext]),
        (cancellation, on_prefix): (&CancellationToken, OnPrefix),
    ) -> Result<RowProof, MissingReason> {
        let reserve_memory = |allocation| self.memory.reserve_bytes(allocation, cancellation);
        let prove = || {
            prove_version(
                context,
                &self.state,
                (version, self.pin.as_deref()),
                self.root.clone(),
                (scans, scan_roots, self.objective),
                (cancellation, on_prefix),
                reserve_memory,
            )
        };
        let result = catch_panic("a row proof", prove).map_err(|_| MissingReason::Offline)?;
        if let Err(OwnerError::InvalidFile(_)) = result {
            context.scrub_request.notify_one();
        }
        result.unwrap_or_else(|error| Err(report_failure(&error)))
    }
}

fn encode_reply(proof: RowProof, prefix_bytes: usize, shared_scans: Bytes) -> JobResult {
    let RowProof { cells, argument: mut proof } = proof;
    let proof_prefix = proof.split_to(prefix_bytes);
    let reply = encode(&ProvedCells { proof_prefix, cells, proof, shared_scans });
    let is_deliverable = reply.len() <= MAX_PROVED_CELLS_BYTES;
    is_deliverable.then(|| reply.into_boxed_slice().into()).ok_or(MissingReason::TooLarge)
}

fn report_failure(error: &OwnerError) -> MissingReason {
    match error {
        OwnerError::Stopped => MissingReason::Offline,
        OwnerError::InvalidInput(_) => MissingReason::InvalidScan,
        _ => {
            tracing::warn!(%error, "cannot create a row proof");
            // An error of the operating system, such as too many open files, may be transient.
            let is_transient = matches!(error, OwnerError::Io(_));
            if is_transient { MissingReason::Offline } else { MissingReason::DataLost }
        }
    }
}
