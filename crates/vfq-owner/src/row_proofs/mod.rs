//! The row-proof service: proves scans against the committed rows of any recent version.
//!
//! Each coordinator has a [`FairQueue`] for each priority, and proofs run on threads of their own.
//! So nothing that analysts ask for delays rounds or tree proofs, and the requests of one analyst
//! or one coordinator are refused or slowed only on its own account.

mod fair_queue;
mod jobs;
mod memory_budget;
mod transport;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use vfq_catalog::disclosure::to_row_scan;
use vfq_core::encoding::encode;
use vfq_core::hash::hash_value;
use vfq_core::ids::AttributeId;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::level::Level;
use vfq_core::root::{OwnerRoot, RowCommitment};
use vfq_core::row_scan::{CellCodec, Partition, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::state::Catalog;
use vfq_core::value_set::ValueSet;
use vfq_core::view::ViewDefinition;
use vfq_protocol::proofs::{MissingReason, ProofRequest};
use vfq_protocol::row_proofs::{
    MAX_PROVED_CELLS_BYTES, MAX_PROVED_SCANS, Priority, ProvedCells, RowProofTask, decode_scans,
};
use vfq_row_proof::RootContext;
use vfq_verify::VerifiedOwnerState;

use self::fair_queue::FairQueue;
use self::jobs::{JobResult, JobTable};
use self::memory_budget::MemoryBudget;
use crate::context::Context;
use crate::error::OwnerError;
use crate::link_tasks::run_on_each_link;
use crate::segments::SegmentStore;
use crate::storage::commitment_history::find_commitment;
use crate::workers::Queue;

/// The most proofs of each [`Priority`] that run at once for one coordinator.
const SLOT_COUNTS: [usize; 3] = [4, 2, 2];

struct RowProofService {
    context: Arc<Context>,
    jobs: Arc<Mutex<JobTable>>,
    memory: Arc<MemoryBudget>,
}

/// Serves the row-proof tasks of the owner's coordinators until the owner stops.
pub async fn serve_row_proofs(context: Arc<Context>) {
    let service =
        &RowProofService { context, jobs: Arc::default(), memory: Arc::new(MemoryBudget::new()) };
    let links = service.context.coordinators.watch_links();
    run_on_each_link(links, |link| async move { transport::serve_link(service, &link).await }).await
}

impl RowProofService {
    /// Returns the encoded [`ProvedCells`] for `task`, or `None` if its analyst has filled `queue`.
    async fn answer_task(
        &self,
        coordinator_key: PublicKey,
        task: &RowProofTask,
        queue: &FairQueue,
    ) -> Result<Option<Bytes>, MissingReason> {
        let (scans, root) = decode_scans(&task.scans)
            .filter(|(scans, _)| (1..=MAX_PROVED_SCANS).contains(&scans.len()))
            .ok_or(MissingReason::InvalidScan)?;
        let scans = Arc::<[RowScan]>::from(scans);
        #[cfg(feature = "simulation")]
        if self.context.withholds_row_proof(task.analyst) {
            return std::future::pending().await;
        }
        let result = self.prove_within_limits(coordinator_key, task, &scans, root, queue).await;
        if let Some(query_buffer) =
            self.context.handler.query_buffer.as_ref().filter(|_| result != Ok(None))
        {
            for scan in scans.iter() {
                let request = ProofRequest {
                    analyst: task.analyst,
                    version: task.version,
                    scan: &encode(scan),
                };
                query_buffer.record_row_scan(request, Some(scan), result.as_ref().err().copied());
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
    ) -> Result<Option<Bytes>, MissingReason> {
        let (context, limits) = (&self.context, &self.context.link_prover);
        limits.lease.wait_for_validity().await;
        let state = context.coordinators.wait_for_state(|_| true).await;
        limits.authorize_coordinator(coordinator_key)?;
        if context.handler.served.read().has_lost_rows {
            return Err(MissingReason::DataLost);
        }
        scans.iter().try_for_each(|scan| self.check_scan(scan, state.catalog()))?;
        let Some(slot) = queue.request_slot(task.analyst) else {
            return Ok(None);
        };
        let charges =
            scans.iter().map(|scan| (scan.compute_digest(), has_view(scan, state.catalog())));
        limits.analyst_limit.charge_row_proof(task.analyst, task.version, charges)?;

        let request = (task.version, state.record().reset_count, &task.scans);
        let job = self
            .jobs
            .lock()
            .get_or_create_job(hash_value("vfq/row-proof-job/v1", &request), &context.cancellation);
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
                let result =
                    prove_version(context, &state, version, root, &scans, &cancellation, &memory);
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
        limits.upload_limit.borrow_bytes(reply.len()).await.map(|()| Some(reply))
    }

    /// Applies the disclosure limits, which do not withhold what a committed view discloses.
    fn check_scan(&self, scan: &RowScan, catalog: &Catalog) -> Result<(), MissingReason> {
        let (schema, policy) = (catalog.attributes(), &self.context.config.disclosure);
        scan.validate(schema).or(Err(MissingReason::InvalidScan))?;
        let mut views = catalog.views().iter().map(|record| &record.view.definition);
        let is_allowed = policy.allows_scan(scan, schema, &catalog.limits().disclosure)
            || views.any(|view| {
                determines_scan(view, scan, schema) && policy.allows_view(view, schema)
            });
        is_allowed.then_some(()).ok_or(MissingReason::Declined)
    }
}

fn select_queue(priority: Priority) -> Queue {
    match priority {
        Priority::DefaultRule => Queue::InteractiveProof,
        Priority::Save => Queue::SaveProof,
        Priority::Background => Queue::BulkProof,
    }
}

/// Returns whether a view has every attribute of `scan`.
fn has_view(scan: &RowScan, catalog: &Catalog) -> bool {
    let attributes = scan.attributes();
    let mut views = catalog.views().iter().map(|record| to_row_scan(&record.view.definition));
    views.any(|view| attributes.is_subset(&view.attributes()))
}

/// Returns whether the cells of `view` determine those of `scan`.
fn determines_scan(view: &ViewDefinition, scan: &RowScan, schema: &[Attribute]) -> bool {
    let list_levels = |attribute| {
        let dimensions =
            view.dimensions.iter().filter(move |dimension| dimension.attribute == attribute);
        dimensions.map(|dimension| dimension.level)
    };
    let is_aligned = |attribute: AttributeId, set: &ValueSet| {
        let domain = schema[attribute.index()].value_type.domain();
        list_levels(attribute).any(|level| set.to_level(&domain, level).is_some())
    };
    let determines_group = |&RowGrouping { attribute, ref partition }: &RowGrouping| match partition
    {
        Partition::Level(coarser) => list_levels(attribute).any(|level| level.refines(*coarser)),
        Partition::Week => list_levels(attribute).any(|level| level == Level::Exact),
        Partition::Classes(classes) => (classes.boundaries.iter())
            .all(|boundary| is_aligned(attribute, &ValueSet::range(boundary.clone(), None))),
    };
    let mut is_determined = view.filter.is_true()
        && scan.measures.iter().all(|measure| view.measures.contains(measure))
        && scan.groups.iter().all(determines_group);
    scan.filter.visit_sets(&mut |attribute, set| {
        is_determined = is_determined && is_aligned(attribute, set)
    });
    is_determined
}

fn prove_version(
    context: &Context,
    state: &VerifiedOwnerState,
    version: u64,
    root: Option<Signed<OwnerRoot>>,
    scans: &[RowScan],
    cancellation: &CancellationToken,
    memory: &MemoryBudget,
) -> Result<JobResult, OwnerError> {
    let commitment = match (get_commitment(context, version, state.record().reset_count)?, root) {
        (None, Some(root)) if root.body.version == version => {
            recover_commitment(context, state, root)?
        }
        (commitment, _) => commitment,
    };
    let Some(commitment) = commitment else {
        return Ok(Err(MissingReason::UnknownVersion));
    };
    let (network, owner, schema) =
        (state.catalog().network(), state.record().id(), state.catalog().attributes());
    let store = SegmentStore { context, schema, cancellation };
    let proved = store.read_segments(&commitment, 0..usize::MAX, |rows| {
        let row_count = rows.layout.row_count();
        let root = RootContext { network, owner, version, row_count, commitment: commitment.hash };
        let is_cancelled = || cancellation.is_cancelled();
        let reserve_memory = |size_bytes| memory.reserve_bytes(size_bytes, cancellation);
        rows.prove_scans_with_limits(&root, schema, scans, is_cancelled, reserve_memory)
    })?;
    let cells = scans.iter().zip(&proved.cells).map(|(scan, cells)| {
        CellCodec::new(scan, schema).expect("the scan is valid").encode_cells(cells).into()
    });
    let reply = encode(&ProvedCells { cells: cells.collect(), proof: proved.proof.into() });
    let is_deliverable = reply.len() <= MAX_PROVED_CELLS_BYTES;
    Ok(is_deliverable.then(|| reply.into_boxed_slice().into()).ok_or(MissingReason::TooLarge))
}

fn get_commitment(
    context: &Context,
    version: u64,
    reset_count: u32,
) -> Result<Option<RowCommitment>, OwnerError> {
    let served = context.handler.served.read().get_version(version).cloned();
    match served.filter(|served| served.reset_count == reset_count) {
        Some(served) => Ok(served.root().row_commitment.clone()),
        None => Ok(find_commitment(&context.config.data_directory, version, reset_count)?),
    }
}

/// Returns the commitment of an analyst's `root`, if this owner has signed that over a prefix of its
/// logged rows.
fn recover_commitment(
    context: &Context,
    state: &VerifiedOwnerState,
    root: Signed<OwnerRoot>,
) -> Result<Option<RowCommitment>, OwnerError> {
    let (network, public_key) = (state.catalog().network(), context.identity.key.public_key());
    if root.verify(network, &public_key).is_err()
        || root.body.row_count > state.record().row_count()
    {
        return Ok(None);
    }
    let row_log = context.access_rows(|store| store.read_row_log(0..root.body.row_count))?;
    Ok(root.body.row_commitment.filter(|_| row_log.root() == root.body.row_log_root))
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
