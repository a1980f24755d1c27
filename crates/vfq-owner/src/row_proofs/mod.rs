//! The row-proof service: proves scans against the committed rows of any recent version.
//!
//! Each coordinator has a [`FairQueue`] for each priority, and proofs run on threads of their own.
//! So nothing that analysts ask for delays rounds, and the requests of one analyst
//! or one coordinator are refused or slowed only on its own account. [`Admission`] refuses the
//! proofs that would be too late for their queries.

mod admission;
mod batch;
mod fair_queue;
mod jobs;
mod memory_budget;
mod pacing;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use vfq_catalog::scan_cost::estimate_sorted_share;
use vfq_core::encoding::encode;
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
use vfq_verify::build_root_context;
use vfq_verify::row_proof::can_share_scan;

use self::admission::Admission;
use self::batch::Batch;
use self::fair_queue::FairQueue;
use self::jobs::{BatchKey, JobTable};
use self::memory_budget::MemoryBudget;
use self::pacing::Pacer;
use crate::commitment::Commitment;
use crate::context::Context;
use crate::link_tasks::run_on_each_link;
use crate::workers::Queue;

/// The most proofs of each [`Priority`] that run at once for one coordinator.
const SLOT_COUNTS: [usize; 3] = [4, 2, 2];
/// In a larger table, applying each scan to the chunks of all others costs more than sharing saves.
const MAX_SHARING_ROW_COUNT: u64 = 1 << 17;
/// A proof with a greater estimated cost runs in [`Queue::CostlyProof`].
const MAX_INTERACTIVE_COST: Duration = Duration::from_millis(250);

struct RowProofService {
    context: Arc<Context>,
    admission: Admission,
    jobs: Arc<Mutex<JobTable>>,
    memory: Arc<MemoryBudget>,
    pacer: Arc<Pacer>,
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
        pacer: Arc::default(),
    };
    let links = service.context.coordinators.watch_links();
    run_on_each_link(links, |link| async move { transport::serve_link(service, &link).await }).await
}

impl RowProofService {
    /// Returns the encoded `ProvedCells` for `task`, or the report that ends it without one.
    /// Meanwhile, `prefix_sender` may get the likely first bytes of that reply.
    async fn answer_task(
        &self,
        coordinator_key: PublicKey,
        task: &RowProofTask,
        queue: &FairQueue,
        prefix_sender: oneshot::Sender<Bytes>,
    ) -> Result<Bytes, TaskReport> {
        let (scans, root) = decode_scans(&task.scans)
            .filter(|(scans, _)| (1..=MAX_PROVED_SCANS).contains(&scans.len()))
            .ok_or(MissingReason::InvalidScan)?;
        let limits = &self.context.config.limits;
        if task.is_predicted
            && (limits.analyst_scans_per_minute.is_some()
                || limits.upload_bytes_per_second.is_some())
        {
            return Err(TaskReport::Busy);
        }
        #[cfg(feature = "simulation")]
        if self.context.withholds_row_proof(task.analyst) {
            return std::future::pending().await;
        }
        let result = self
            .prove_within_limits(coordinator_key, task, &scans, root, queue, prefix_sender)
            .await;
        let (refusal, is_logged) = match result {
            Ok((_, is_logged)) => (None, is_logged),
            Err(TaskReport::Missing(reason)) => (Some(reason), false),
            Err(report) => return Err(report),
        };
        self.log_scans(task, if is_logged { &[] } else { &scans }, refusal).await;
        Ok(result?.0)
    }

    /// Adds `scans` to the query log, and waits until all its entries are written.
    async fn log_scans(
        &self,
        task: &RowProofTask,
        scans: &[RowScan],
        refusal: Option<MissingReason>,
    ) {
        if let Some(query_buffer) = &self.context.handler.query_buffer {
            for scan in scans {
                query_buffer.record_row_scan(task.analyst, task.version, scan, refusal);
            }
            query_buffer.wait_for_write().await;
        }
    }

    /// Also returns whether the query log already has the request.
    async fn prove_within_limits(
        &self,
        coordinator_key: PublicKey,
        task: &RowProofTask,
        scans: &[RowScan],
        root: Option<Signed<OwnerRoot>>,
        queue: &FairQueue,
        prefix_sender: oneshot::Sender<Bytes>,
    ) -> Result<(Bytes, bool), TaskReport> {
        let (context, limits) = (&self.context, &self.context.link_service);
        limits.lease.wait_for_validity().await;
        let state = context.coordinators.wait_for_state(|_| true).await;
        limits.authorize_coordinator(coordinator_key)?;
        context.handler.check_query_log()?;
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
        let (version, analyst, record) = (task.version, task.analyst, state.record());
        let request = (version, record.reset_count, &task.scans, is_saved);
        let digest = hash_value("vfq/row-proof-job/v1", &request);
        let key = (context.handler.served.read().get_version(version))
            .filter(|served| {
                task.priority == Priority::DefaultRule
                    && pin.is_none()
                    && served.reset_count == record.reset_count
                    && served.root.row_count <= MAX_SHARING_ROW_COUNT
                    && scans.iter().all(can_share_scan)
            })
            .and_then(|served| {
                Some(BatchKey {
                    requester: (analyst, record.reset_count),
                    root: build_root_context(state.catalog().network(), &served.root)?,
                    commitment: Commitment::from_root(&served.root)?,
                })
            });
        let (job, has_batch) = {
            let mut jobs = self.jobs.lock();
            let job =
                jobs.get_or_create_job((digest, analyst), (version, scans), &context.cancellation);
            (job, key.as_ref().is_some_and(|key| jobs.has_batch(key)))
        };
        let estimated_cost = estimate_cost(scans, record.row_count());
        // A job that joins a batch ends with it, and so needs no credit of its own.
        let cost = (task.priority == Priority::DefaultRule && !job.is_admitted() && !has_batch)
            .then_some(estimated_cost);
        let has_credit = |cost| match key {
            Some(_) => self.admission.has_batch_credit(),
            None => self.admission.has_credit(analyst, cost),
        };
        // A coordinator accepts a refusal only from an owner that works on another of its tasks.
        if cost.is_some_and(|cost| queue.is_busy() && !has_credit(cost)) {
            return Err(TaskReport::Backlogged);
        }
        let slot = queue.request_slot(task.analyst, estimated_cost).ok_or(TaskReport::Busy)?;
        let charges = scans.iter().map(RowScan::compute_digest);
        limits.analyst_limit.charge_row_proof(task.analyst, task.version, charges)?;
        if let Some(cost) = cost {
            job.set_ticket(self.admission.add_job(task.analyst, cost));
        }
        key.iter().for_each(|key| self.jobs.lock().offer_job(key.clone(), &job));

        // Each request queues on its own account, and the first to get a slot starts the job.
        let start_job = async {
            let slot = slot.await.ok()?;
            let turn =
                OptionFuture::from(key.is_some().then(|| self.pacer.wait_for_turn(analyst))).await;
            job.claim_start().then_some((slot, turn))
        };
        let permits = tokio::select! {
            biased;
            _ = job.started.wait() => None,
            permits = start_job => permits,
        };
        if let Some((slot, turn)) = permits {
            let queue = if key.is_some() {
                Queue::SmallProof
            } else {
                select_queue(task.priority, estimated_cost)
            };
            let (jobs, memory, pacer) =
                (self.jobs.clone(), self.memory.clone(), self.pacer.clone());
            let batch = Batch { key, analyst, state, pin, root, objective, jobs, memory, pacer };
            let job = Arc::downgrade(&job);
            let pause = context.run_job(queue, move |context| Ok(batch.run_jobs(context, job)));
            context.spawn_task(async {
                slot.release_after(pause.await.unwrap_or_default()).await;
                drop(turn);
            });
        }
        // An upload limit admits a reply as a whole.
        let is_streamed = task.priority == Priority::DefaultRule
            && context.config.limits.upload_bytes_per_second.is_none();
        let prefix = tokio::select! {
            biased;
            _ = job.result.wait() => None,
            prefix = job.proof_prefix.wait(), if is_streamed => Some(prefix),
        };
        if let Some(prefix) = prefix {
            self.log_scans(task, scans, None).await;
            prefix_sender.send(encode(prefix).into()).ok();
        }
        let reply = job.result.wait().await.clone()?;
        limits.upload_limit.borrow_bytes(reply.len()).await?;
        Ok((reply, prefix.is_some() || job.take_log_entry()))
    }

    /// Applies the disclosure limits.
    fn check_scan(&self, scan: &RowScan, catalog: &Catalog) -> Result<(), MissingReason> {
        let (schema, policy) = (catalog.attributes(), &self.context.config.disclosure);
        scan.validate(schema).or(Err(MissingReason::InvalidScan))?;
        let is_allowed = policy.allows_scan(scan, schema, &catalog.limits().disclosure);
        let query_buffer = self.context.handler.query_buffer.as_ref();
        let is_oversized = query_buffer.is_some_and(|it| it.is_oversized(&encode(scan)));
        (is_allowed && !is_oversized).then_some(()).ok_or(MissingReason::Declined)
    }
}

/// Estimates the time that one core needs to prove `scans` at an owner of `row_count` rows.
fn estimate_cost(scans: &[RowScan], row_count: u64) -> Duration {
    let share = scans.iter().map(estimate_sorted_share).sum::<f64>().min(1.0);
    Duration::from_micros(estimate_proving_cost_us(scans, (share * row_count as f64) as u64))
}

fn select_queue(priority: Priority, estimated_cost: Duration) -> Queue {
    match priority {
        Priority::DefaultRule if estimated_cost > MAX_INTERACTIVE_COST => Queue::CostlyProof,
        Priority::DefaultRule => Queue::InteractiveProof,
        Priority::Save => Queue::SaveProof,
        Priority::Background => Queue::BulkProof,
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::OnceLock;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;
    use crate::workers::WorkerPool;

    #[tokio::test]
    async fn proofs_with_a_deadline_have_the_same_scheduling_priority() {
        let workers = WorkerPool::new(1);
        let get_niceness = |priority, cost| {
            workers.run_job(select_queue(priority, cost), || rustix::process::nice(0).unwrap())
        };
        let expected = get_niceness(Priority::Save, Duration::ZERO).await;
        for cost in [Duration::ZERO, Duration::MAX] {
            assert_eq!(get_niceness(Priority::DefaultRule, cost).await, expected);
        }
    }

    #[tokio::test]
    async fn cheap_proof_does_not_wait_for_costly_ones() {
        let (workers, release) = (WorkerPool::new(1), Arc::new(OnceLock::<()>::new()));
        let run_proof = |cost, release: Option<Arc<OnceLock<()>>>| {
            let wait = move || release.iter().for_each(|release| *release.wait());
            workers.run_job(select_queue(Priority::DefaultRule, cost), wait)
        };
        let costly = (0..64).map(|_| run_proof(Duration::from_secs(1), Some(release.clone())));
        let cheap = async {
            let proof = run_proof(Duration::from_millis(100), None);
            timeout(Duration::from_secs(60), proof).await.unwrap();
            release.set(()).unwrap();
        };
        // Each costly job starts or queues before the cheap one.
        let costly = Vec::from_iter(costly.map(Box::pin).map(|mut job| {
            assert!(job.as_mut().now_or_never().is_none());
            job
        }));
        tokio::join!(join_all(costly), cheap);
    }
}
