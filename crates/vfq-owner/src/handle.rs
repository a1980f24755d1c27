//! Starts an owner in this process, and controls it.

use std::sync::Arc;

use tokio_util::sync::DropGuard;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::entry::Write;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, find_attribute};
use vfq_replica::Rejection;
use vfq_rows::RowBatch;
use vfq_store::LoadId;
use vfq_verify::VerifiedOwnerState;

use crate::certification::certify_periods;
use crate::config::{OwnerConfig, OwnerOptions};
use crate::context::{Context, Progress};
use crate::control::ControlListener;
use crate::coordinators::{follow_coordinators, sleep_before_retry};
use crate::erasure::erase_when_due;
use crate::error::OwnerError;
use crate::load::{commit_changes, fetch_current_version, wait_until_published};
use crate::pins::{drop_pin, repeat_lost_drops, serve_pins};
use crate::publisher::Publisher;
use crate::query_log::{retry_failed_writes, sync_query_log};
use crate::rounds::preload_pair_keys;
use crate::row_proofs::serve_row_proofs;
use crate::scrub::scrub_periodically;
use crate::status::{Publication, Status};
use crate::workers::{Queue, WorkerPool};

/// A running owner. Clones control the same owner, which stops when the last one is dropped.
#[derive(Clone)]
pub struct OwnerHandle {
    pub(crate) context: Arc<Context>,
    _stop_on_drop: Arc<DropGuard>,
}

/// Opens the data directory and starts the owner's tasks on the current runtime.
///
/// It does not wait for the network: see [`OwnerHandle::wait_until_ready`].
pub async fn start_owner(
    config: OwnerConfig,
    options: OwnerOptions,
) -> Result<OwnerHandle, OwnerError> {
    let workers =
        options.workers.clone().unwrap_or_else(|| WorkerPool::new(config.limits.cpu_cores));
    let context_workers = workers.clone();
    let open_context = move || Context::open(config, options, context_workers).map(Arc::new);
    let context = workers.run_job(Queue::Foreground, open_context).await?;

    context.handler.query_buffer.as_ref().inspect(|buffer| buffer.open(&context));
    if context.options.control_socket {
        let listener = ControlListener::bind(&context.config.data_directory)?;
        context.spawn_task(listener.accept_clients(context.clone()));
    }
    context.spawn_task(follow_coordinators(context.clone()));
    context.spawn_task(preload_pair_keys(context.clone()));
    context.spawn_task(Publisher::run(context.clone()));
    context.spawn_task(serve_row_proofs(context.clone()));
    context.spawn_task(sync_query_log(context.clone()));
    context.spawn_task(retry_failed_writes(context.clone()));
    context.spawn_task(scrub_periodically(context.clone()));
    context.spawn_task(serve_pins(context.clone()));
    context.spawn_task(repeat_lost_drops(context.clone()));
    context.spawn_task(erase_when_due(context.clone()));
    context.spawn_task(certify_periods(context.clone()));
    Ok(OwnerHandle { _stop_on_drop: Arc::new(context.cancellation.clone().drop_guard()), context })
}

/// No method has a timeout: each waits through outages of the network.
impl OwnerHandle {
    /// Returns once the owner can answer at its logged root, or has found that it lost rows.
    pub async fn wait_until_ready(&self) -> Result<Publication, OwnerError> {
        wait_for_publication(&self.context, 0).await
    }

    /// Waits until the steward has started a new epoch. The owner follows the registry no further,
    /// and the caller must start another in its place.
    pub async fn wait_for_new_epoch(&self) {
        self.context.coordinators.abandonment.cancelled().await;
    }

    /// Appends `batch` atomically, and returns once a checkpoint includes it.
    pub async fn append_rows(&self, batch: RowBatch) -> Result<Publication, OwnerError> {
        self.append_rows_once(LoadId::generate(), batch).await
    }

    /// [`Self::append_rows`] that is safe to repeat: only the first call with `id` stores rows.
    pub async fn append_rows_once(
        &self,
        id: LoadId,
        batch: RowBatch,
    ) -> Result<Publication, OwnerError> {
        self.apply_changes_once(id, batch, Vec::new()).await
    }

    /// [`Self::append_rows_once`] that also retracts the live rows with the indexes `retracted_rows`.
    pub async fn apply_changes_once(
        &self,
        id: LoadId,
        batch: RowBatch,
        retracted_rows: Vec<u64>,
    ) -> Result<Publication, OwnerError> {
        let stored = loop {
            match commit_changes(&self.context, id, batch.clone(), retracted_rows.clone()).await {
                Err(OwnerError::LoadInterrupted) => {}
                result => break result?,
            }
        };
        wait_until_published(&self.context, stored).await
    }

    /// Defines or adopts `attribute`. Returns once a checkpoint includes a root that holds it.
    pub async fn announce_attribute(
        &self,
        attribute: Attribute,
    ) -> Result<(AttributeId, Publication), OwnerError> {
        announce_attribute(&self.context, attribute).await
    }

    /// Leaves every later answer at the pin `name`, so that the pin delays no erasure.
    pub async fn drop_pin(&self, name: &str) -> Result<(), OwnerError> {
        self.context.run_until_stopped(drop_pin(&self.context, name)).await?
    }

    /// Opens, closes or stalls the connections. Call it on the runtime that should drive them.
    #[cfg(feature = "simulation")]
    pub fn set_availability(&self, availability: crate::Availability) {
        self.context.coordinators.set_availability(availability);
    }

    /// Returns whether the owner has derived its key for each analyst that was enrolled at its start.
    pub fn has_pair_keys(&self) -> bool {
        self.context.link_service.pair_keys.is_preloaded()
    }

    /// Returns the owner's status.
    pub fn get_status(&self) -> Status {
        get_status(&self.context)
    }

    /// Returns the catalog and the owner's record at the latest verified checkpoint.
    pub fn get_state(&self) -> Option<VerifiedOwnerState> {
        self.context.coordinators.watch_state().borrow().clone()
    }

    /// Lets running commands, such as loads, finish before a [`Self::shutdown`].
    pub async fn drain_commands(&self) {
        crate::control::drain_clients(&self.context).await;
    }

    /// Stops the owner. When this returns, another owner can use the data directory.
    pub async fn shutdown(&self) {
        self.context.shut_down().await;
    }
}

pub(crate) fn get_status(context: &Context) -> Status {
    let state = context.coordinators.watch_state().borrow().clone();
    let retained_version_count = context.handler.served.read().iter().len();
    let coordinators = context.coordinators.get_statuses();
    let progress = context.progress.borrow();
    let logged_root = state.as_ref().and_then(|state| state.record().current_root());
    let roots = logged_root.into_iter().chain(progress.publication.as_ref().map(Publication::root));
    let root = roots.max_by_key(|root| root.version);
    let counters = root.map(|root| root.counters).unwrap_or_default();
    Status {
        owner_id: context.config.owner_id,
        is_ready: progress.publication.is_some() && progress.row_loss.is_none(),
        is_query_log_writable: context
            .handler
            .query_buffer
            .iter()
            .all(|it| it.check_writable().is_ok()),
        registry_status: state.as_ref().map(|state| state.record().get_status()),
        version: root.map_or(0, |root| root.version),
        committed_row_count: root.map_or(0, |root| root.row_count),
        committed_retraction_count: counters.retracted_count,
        pending_retraction_count: counters.count_pending_retractions(),
        retractable_row_count: (state.as_ref())
            .map_or(0, |state| state.record().count_retractable_rows(state.catalog())),
        stored_row_count: progress.stored_row_count,
        last_loads: progress.last_loads.clone(),
        file_reports: progress.file_reports.values().cloned().collect(),
        row_loss: progress.row_loss.clone(),
        retained_version_count,
        pins: context.handler.pins.list_statuses(),
        coordinators,
        last_error: progress.last_error.clone().or(progress.load_error.clone()),
        publication_error: progress.publication_error.clone().or(progress.load_error.clone()),
        wait_reason: progress.wait_reason,
        certification: context.certification.borrow().get_status(),
    }
}

pub(crate) async fn announce_attribute(
    context: &Context,
    attribute: Attribute,
) -> Result<(AttributeId, Publication), OwnerError> {
    attribute.validate().map_err(|error| OwnerError::InvalidInput(error.to_string()))?;
    wait_for_publication(context, 0).await?;
    // An older state may hold the attribute although it has been retired.
    fetch_current_version(context).await?;
    let id = context.run_until_stopped(log_announcement(context, attribute)).await??;
    let committed = context.coordinators.wait_for_state(|state| state.record().has_attribute(id));
    let state = context.run_until_stopped(committed).await?;
    let version = state.record().current_root().map_or(0, |root| root.version);
    Ok((id, wait_for_publication(context, version).await?))
}

/// Submits the announcement until the verified state holds it, or shows that it never will.
async fn log_announcement(
    context: &Context,
    attribute: Attribute,
) -> Result<AttributeId, OwnerError> {
    let Context { identity, coordinators, .. } = context;
    let write = Write::sign_announcement(
        identity.owner_id,
        attribute.clone(),
        identity.trust.network(),
        &identity.key,
    );
    let mut min_size = 0;
    loop {
        let state =
            coordinators.wait_for_state(|state| state.checkpoint().size() >= min_size).await;
        let schema = state.catalog().attributes();
        if let Some(id) = find_attribute(schema, &attribute.name) {
            if id.index() < BASE_ATTRIBUTE_COUNT {
                return Err(Rejection::BaseAttribute(attribute.name).into());
            }
            if schema[id.index()] != attribute {
                let (existing, announced) = (schema[id.index()].clone().into(), attribute.into());
                return Err(Rejection::AttributeConflict { existing, announced }.into());
            }
            if state.record().attributes.iter().any(|announced| announced.attribute == id) {
                return Ok(id);
            }
        }
        match coordinators.submit_write(&write).await {
            Ok(receipt) => min_size = receipt.index + 1,
            Err(error) => {
                if let Some(rejection) = error.as_rejection() {
                    return Err(rejection.clone().into());
                }
                context.report_error(format_args!("cannot announce {}: {error}", attribute.name));
                sleep_before_retry().await;
            }
        }
    }
}

async fn wait_for_publication(
    context: &Context,
    min_version: u64,
) -> Result<Publication, OwnerError> {
    let get_result = |progress: &Progress| match (&progress.row_loss, &progress.publication) {
        (Some(loss), _) => Some(Err(OwnerError::RowsLost(loss.clone()))),
        (None, Some(publication)) if publication.root().version >= min_version => {
            Some(Ok(publication.clone()))
        }
        _ => None,
    };
    context.wait_for_progress(get_result).await?
}
