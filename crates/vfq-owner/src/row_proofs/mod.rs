//! The row-proof service: proves scans against the committed rows of any recent version.
//!
//! Each coordinator has a [`FairQueue`] for each priority, and proofs run on threads of their own.
//! So nothing that analysts ask for delays rounds, and the requests of one analyst
//! or one coordinator are refused or slowed only on its own account. [`Admission`] refuses the
//! proofs that would be too late for their queries.

mod admission;
mod fair_queue;
mod jobs;
mod memory_budget;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use vfq_catalog::scan_cost::estimate_sorted_share;
use vfq_core::hash::hash_value;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_core::state::Catalog;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{
    MAX_PROVED_SCANS, Priority, RowProofTask, TaskReport, decode_scans,
};
use vfq_row_proof::{Objective, estimate_proving_cost_us};

use self::admission::Admission;
use self::fair_queue::FairQueue;
use self::jobs::JobTable;
use self::memory_budget::MemoryBudget;
use crate::context::Context;
use crate::error::OwnerError;
use crate::link_tasks::run_on_each_link;
use crate::version_proof::prove_version;
use crate::workers::Queue;

/// The most proofs of each [`Priority`] that run at once for one coordinator.
const SLOT_COUNTS: [usize; 3] = [4, 2, 2];

struct RowProofService {
    context: Arc<Context>,
    admission: Admission,
    jobs: Arc<Mutex<JobTable>>,
    memory: Arc<MemoryBudget>,
}

/// Serves the row-proof tasks of the owner's coordinators until the owner stops.
pub async fn serve_row_proofs(context: Arc<Context>) {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let admission = Admission::new(core_count as u32);
    let service = &RowProofService {
        context,
        admission,
        jobs: Arc::default(),
        memory: Arc::new(MemoryBudget::new()),
    };
    let links = service.context.coordinators.watch_links();
    run_on_each_link(links, |link| async move { transport::serve_link(service, &link).await }).await
}

impl RowProofService {
    /// Returns the encoded `ProvedCells` for `task`, or the report that ends it without one.
    async fn answer_task(
        &self,
        coordinator_key: PublicKey,
        task: &RowProofTask,
        queue: &FairQueue,
    ) -> Result<Bytes, TaskReport> {
        let (scans, root) = decode_scans(&task.scans)
            .filter(|(scans, _)| (1..=MAX_PROVED_SCANS).contains(&scans.len()))
            .ok_or(MissingReason::InvalidScan)?;
        let scans = Arc::<[RowScan]>::from(scans);
        #[cfg(feature = "simulation")]
        if self.context.withholds_row_proof(task.analyst) {
            return std::future::pending().await;
        }
        let result = self.prove_within_limits(coordinator_key, task, &scans, root, queue).await;
        let refusal = match result {
            Ok(_) => None,
            Err(TaskReport::Missing(reason)) => Some(reason),
            Err(_) => return result,
        };
        if let Some(query_buffer) = &self.context.handler.query_buffer {
            for scan in scans.iter() {
                query_buffer.record_row_scan(task.analyst, task.version, scan, refusal);
            }
            query_buffer.wait_for_write().await;
        }
        result
    }

    async fn prove_within_limits(
        &self,
        coordinator_key: PublicKey,
        task: &RowProofTask,
        scans: &Arc<[RowScan]>,
        root: Option<Signed<OwnerRoot>>,
        queue: &FairQueue,
    ) -> Result<Bytes, TaskReport> {
        let (context, limits) = (&self.context, &self.context.link_prover);
        limits.lease.wait_for_validity().await;
        let state = context.coordinators.wait_for_state(|_| true).await;
        limits.authorize_coordinator(coordinator_key)?;
        if context.handler.served.read().has_lost_rows {
            return Err(MissingReason::DataLost.into());
        }
        scans.iter().try_for_each(|scan| self.check_scan(scan, state.catalog()))?;

        let is_served = context.handler.served.read().get_version(task.version).is_some();
        let pin = match is_served {
            true => None,
            false => context.handler.pins.wait_for_version(task.version).await?,
        };

        // A saved answer holds a proof of every owner, so there the size matters more.
        let is_saved = task.priority == Priority::Save;
        let objective = if is_saved { Objective::Size } else { Objective::Time };
        let request = (task.version, state.record().reset_count, &task.scans, is_saved);
        let digest = hash_value("vfq/row-proof-job/v1", &request);
        let job = self.jobs.lock().get_or_create_job(digest, &context.cancellation);
        let cost = (task.priority == Priority::DefaultRule && !job.is_admitted())
            .then(|| estimate_cost(scans, state.record().row_count()));
        // A coordinator accepts a refusal only from an owner that works on another of its tasks.
        if cost
            .is_some_and(|cost| queue.is_busy() && !self.admission.has_credit(task.analyst, cost))
        {
            return Err(TaskReport::Backlogged);
        }
        let slot = queue.request_slot(task.analyst).ok_or(TaskReport::Busy)?;
        let charges = scans.iter().map(RowScan::compute_digest);
        limits.analyst_limit.charge_row_proof(task.analyst, task.version, charges)?;
        if let Some(cost) = cost {
            job.set_ticket(self.admission.add_job(task.analyst, cost));
        }

        // Each request queues on its own account, and the first to get a slot starts the job.
        let slot = tokio::select! {
            biased;
            _ = job.result.wait() => None,
            slot = slot => slot.ok().filter(|_| job.claim_start()),
        };
        if let Some(slot) = slot {
            let (version, scans, cancellation) =
                (task.version, scans.clone(), job.cancellation.clone());
            let memory = self.memory.clone();
            let proof = context.run_job(select_queue(task.priority), move |context| {
                let reserve_memory = |size_bytes| memory.reserve_bytes(size_bytes, &cancellation);
                let result = prove_version(
                    context,
                    &state,
                    (version, pin.as_deref()),
                    root,
                    (&scans, objective),
                    &cancellation,
                    reserve_memory,
                );
                if let Err(OwnerError::InvalidFile(_)) = result {
                    context.scrub_request.notify_one();
                }
                result
            });
            let (jobs, job) = (self.jobs.clone(), Arc::downgrade(&job));
            context.spawn_task(async move {
                let result = proof.await.unwrap_or_else(|error| Err(report_failure(&error)));
                if let Some(job) = job.upgrade() {
                    jobs.lock().finish_job(job, result);
                }
                drop(slot);
            });
        }
        let reply = job.result.wait().await.clone()?;
        limits.upload_limit.borrow_bytes(reply.len()).await?;
        Ok(reply)
    }

    /// Applies the disclosure limits.
    fn check_scan(&self, scan: &RowScan, catalog: &Catalog) -> Result<(), MissingReason> {
        let (schema, policy) = (catalog.attributes(), &self.context.config.disclosure);
        scan.validate(schema).or(Err(MissingReason::InvalidScan))?;
        let is_allowed = policy.allows_scan(scan, schema, &catalog.limits().disclosure);
        is_allowed.then_some(()).ok_or(MissingReason::Declined)
    }
}

/// Estimates the time that one core needs to prove `scans` at an owner of `row_count` rows.
fn estimate_cost(scans: &[RowScan], row_count: u64) -> Duration {
    let share = scans.iter().map(estimate_sorted_share).sum::<f64>().min(1.0);
    Duration::from_micros(estimate_proving_cost_us(scans, (share * row_count as f64) as u64))
}

fn select_queue(priority: Priority) -> Queue {
    match priority {
        Priority::DefaultRule => Queue::InteractiveProof,
        Priority::Save => Queue::SaveProof,
        Priority::Background => Queue::BulkProof,
    }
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::workers::WorkerPool;

    #[tokio::test]
    async fn proofs_with_a_deadline_have_the_same_scheduling_priority() {
        let workers = WorkerPool::new(1);
        let get_niceness = |priority| {
            workers.run_job(select_queue(priority), || rustix::process::nice(0).unwrap())
        };
        assert_eq!(get_niceness(Priority::Save).await, get_niceness(Priority::DefaultRule).await);
    }
}
