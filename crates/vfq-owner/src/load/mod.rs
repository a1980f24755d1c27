//! Runs the store's engine for this owner: waits until a load is possible, and checks the
//! registry's limits.

mod publication;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::OwnedMutexGuard;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, find_patient_key};
use vfq_core::state::{OwnerRecord, Suspension};
use vfq_replica::{Rejection, check_retraction_quota};
use vfq_rows::RowBatch;
use vfq_store::{
    CommittedRows, LoadHistory, LoadId, Position, Refusal, RowLoss, RowStore, SchemaVersion,
    StoreError, StoreHost, StoredLoad, UndoOutcome,
};
use vfq_verify::VerifiedOwnerState;

pub(crate) use self::publication::{fetch_current_version, wait_until_published};
pub(crate) use self::stream::LoadStream;
use crate::context::{Context, Progress};
use crate::coordinators::sleep_before_retry;
use crate::error::OwnerError;
use crate::limits::{check_space_for_root, check_space_for_rows};
use crate::status::WaitReason;
use crate::workers::Queue;

/// The longest wait for a fresh checkpoint before the quota of an older one refuses a load.
const QUOTA_SYNC_TIMEOUT: Duration = Duration::from_secs(5);

/// What a command needs to read its input.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadSchema {
    /// The attributes that the rows may hold. Retired ones are included until a later one takes
    /// their name, so that a retirement never changes the rows that a file yields.
    pub attributes: Vec<(AttributeId, Attribute)>,
    /// Whether an earlier release has loaded into the source, or may have loaded the missing rows.
    pub has_released_loads: bool,
    /// Whether the first missing load was stored by the rules of format 4.
    pub has_legacy_rules: bool,
}

/// What the next load may hold.
struct LoadRules {
    state: VerifiedOwnerState,
    attributes: Vec<AttributeId>,
}

struct Host<'a> {
    context: &'a Context,
    rules: &'a LoadRules,
    runtime: Handle,
}

impl LoadRules {
    /// Returns `None` until the logged root tells which attributes the owner holds.
    fn read(context: &Context, store: &RowStore) -> Result<Option<Self>, OwnerError> {
        let Some(state) = context.coordinators.watch_state().borrow().clone() else {
            return Ok(None);
        };
        let record = state.record();
        check_suspension(record)?;
        if record.current_root().is_none()
            || SchemaVersion::from_record(record) < store.get_min_schema_version()
        {
            let is_outdated = store.loss() == Some(&RowLoss::Outdated) && !store.is_recovering();
            return if is_outdated {
                Err(OwnerError::RowsLost(RowLoss::Outdated))
            } else {
                Ok(None)
            };
        }
        if let Some(loss) = store.loss().filter(|_| !store.is_recovering()) {
            return Err(OwnerError::RowsLost(loss.clone()));
        }
        Ok(Some(Self { attributes: list_attributes(record, store.get_position()), state }))
    }

    fn list_definitions(&self) -> Vec<(AttributeId, Attribute)> {
        let schema = self.state.catalog().attributes();
        let mut attributes = Vec::<(_, Attribute)>::new();
        for &id in &self.attributes {
            let attribute = schema[id.index()].to_announced();
            attributes.retain(|(_, earlier)| earlier.name != attribute.name);
            attributes.push((id, attribute));
        }
        attributes
    }

    fn check_batch(&self, batch: &RowBatch) -> Result<(), OwnerError> {
        if let Some(id) = batch.columns.keys().find(|id| !self.attributes.contains(id)) {
            let reason = format!("this owner had not announced attribute id {id} before this load");
            return Err(OwnerError::InvalidInput(reason));
        }
        let result = batch.validate(self.state.catalog().attributes());
        result.map_err(|error| OwnerError::InvalidInput(error.to_string()))
    }
}

impl StoreHost for Host<'_> {
    fn access_store<T>(&self, operation: impl FnOnce(&mut RowStore) -> T) -> T {
        self.context.access_rows(operation)
    }

    fn check_limits(&self, start: Position, end: Position) -> Result<(), StoreError> {
        let max_rows = self.rules.state.record().enrollment.body.max_rows;
        if end.count_live_rows() > max_rows.max(start.count_live_rows()) {
            return Err(StoreError::TooManyRows { max_rows });
        }
        let check_quota = |state: &VerifiedOwnerState| {
            let logged_count =
                state.record().current_root().map_or(0, |root| root.counters.retracted_count);
            let row_count = end.retracted_count.saturating_sub(logged_count);
            check_retraction_quota(state.record(), row_count, state.catalog())
        };
        if end.retracted_count == start.retracted_count {
            return Ok(());
        }
        // The steward may just have changed the quota. Without a network, the last state decides.
        let sync = async {
            let sync = self.context.run_until_stopped(self.context.coordinators.sync_fresh_state());
            tokio::time::timeout(QUOTA_SYNC_TIMEOUT, sync).await.ok()?.ok()
        };
        let state = self.runtime.block_on(sync);
        let result = check_quota(state.as_ref().unwrap_or(&self.rules.state));
        result.map_err(|rejection| Refusal::QuotaExceeded(rejection.into()).into())
    }

    fn check_space(&self) -> Result<(), StoreError> {
        check_space_for_rows(&self.context.config, 0)
            .map_err(|error| StoreError::NoSpace(error.to_string()))
    }

    fn check_reserve(&self, growth_bytes: u64) -> Result<(), StoreError> {
        check_space_for_root(&self.context.config, growth_bytes)
            .map_err(|error| StoreError::NoSpace(error.to_string()))
    }

    fn get_patient_attribute(&self) -> Option<AttributeId> {
        find_patient_key(self.rules.state.catalog().attributes())
    }

    fn get_legacy_change_count(&self) -> u64 {
        self.rules.state.record().current_root().map_or(0, LoadHistory::get_legacy_change_count)
    }

    fn get_empty_list_count(&self) -> u32 {
        self.rules.state.record().current_root().map_or(0, LoadHistory::get_empty_list_count)
    }

    fn get_erased_list_end(&self) -> u64 {
        self.rules.state.record().current_root().map_or(0, LoadHistory::get_erased_list_end)
    }

    fn get_clock_ms(&self) -> u64 {
        let state = self.context.coordinators.watch_state().borrow().clone();
        state.as_ref().unwrap_or(&self.rules.state).catalog().clock_ms()
    }
}

/// Appends `batch` and retracts `retracted_rows`, unless a load has the identity `id`.
pub(crate) async fn commit_changes(
    context: &Arc<Context>,
    id: LoadId,
    batch: RowBatch,
    retracted_rows: Vec<u64>,
) -> Result<StoredLoad, OwnerError> {
    run_load(context, move |host| {
        // A repeated load can follow a gap, and have attributes that are not held before it.
        if host.access_store(|store| store.find_load_end(id).is_none() || !store.is_recovering()) {
            host.rules.check_batch(&batch)?;
        }
        Ok(vfq_store::commit_changes(host, id, &batch, &retracted_rows)?)
    })
    .await
}

/// See [`vfq_store::undo_load`].
pub(crate) async fn undo_load(
    context: &Arc<Context>,
    number: u64,
    cascades: bool,
) -> Result<UndoOutcome, OwnerError> {
    retry_load(context, move |host| vfq_store::undo_load(host, number, cascades)).await
}

/// See [`vfq_store::clear_rows`].
pub(crate) async fn clear_rows(
    context: &Arc<Context>,
    expected_row_count: u64,
) -> Result<UndoOutcome, OwnerError> {
    retry_load(context, move |host| vfq_store::clear_rows(host, expected_row_count)).await
}

/// See [`vfq_store::assign_loads`].
pub(crate) async fn assign_loads(
    context: &Arc<Context>,
    numbers: Vec<u64>,
    source: String,
) -> Result<StoredLoad, OwnerError> {
    retry_load(context, move |host| vfq_store::assign_loads(host, &numbers, &source)).await
}

/// Runs a load that has no input, until nothing interrupts it.
async fn retry_load<T: Send + 'static>(
    context: &Arc<Context>,
    operation: impl Fn(&Host) -> Result<T, StoreError> + Clone + Send + 'static,
) -> Result<T, OwnerError> {
    loop {
        let operation = operation.clone();
        match run_load(context, move |host| Ok(operation(host)?)).await {
            Err(OwnerError::LoadInterrupted) => {}
            result => return result,
        }
    }
}

/// See [`vfq_store::erase_unpinned_rows`].
pub(crate) async fn erase_retractions(
    context: &Arc<Context>,
    count: u64,
    pins: Vec<CommittedRows>,
) -> Result<(), OwnerError> {
    let (rules, load_lock) = wait_for_rules(context, true).await?;
    let runtime = Handle::current();
    let job = context.run_job(Queue::Background, move |context| {
        let _load_lock = load_lock;
        let host = Host { context, rules: &rules, runtime };
        let result = vfq_store::erase_unpinned_rows(&host, count, &pins);
        // After a failed rename, the publisher's next step reads the file again.
        context.rows_changed.notify_one();
        Ok(result?)
    });
    job.await
}

/// Runs `operation` between loads, once the stored rows have been compared with the registry.
pub(crate) async fn change_store<T: Send + 'static>(
    context: &Arc<Context>,
    operation: impl FnOnce(&mut RowStore) -> Result<T, StoreError> + Send + 'static,
) -> Result<T, OwnerError> {
    wait_until_reconciled(context).await?;
    let load_lock = context.run_until_stopped(context.load_lock.clone().lock_owned()).await?;
    let job = context.run_job(Queue::Disk, move |context| {
        let _load_lock = load_lock;
        let result = context.access_rows(operation);
        context.rows_changed.notify_one();
        Ok(result?)
    });
    job.await
}

/// Begins a load after any other, and calls `operation`, which may commit it.
async fn run_load<T: Send + 'static>(
    context: &Arc<Context>,
    operation: impl FnOnce(&Host) -> Result<T, OwnerError> + Send + 'static,
) -> Result<T, OwnerError> {
    let (_, load_lock) = wait_for_rules(context, true).await?;
    let runtime = Handle::current();
    let job = context.run_job(Queue::Foreground, move |context| {
        let _load_lock = load_lock;
        let (rules, start) = context.access_rows(|store| {
            let rules = LoadRules::read(context, store)?.ok_or(OwnerError::LoadInterrupted)?;
            if store.loss().is_none() {
                store.record_attributes(&rules.state)?;
            }
            let last_position = Position::from_appended_count(u64::MAX);
            let last_attributes = list_attributes(rules.state.record(), last_position);
            store.begin_load(rules.attributes != last_attributes)?;
            Ok::<_, OwnerError>((rules, store.get_position()))
        })?;
        let result = operation(&Host { context, rules: &rules, runtime });
        let end = context.access_rows(|store| {
            store.abort_load();
            store.get_position()
        });
        if result.is_ok() && end != start {
            context.set_load_error(None);
        }
        context.rows_changed.notify_one();
        result
    });
    job.await.inspect_err(|error| report_disk_error(context, error))
}

/// Waits until a load is possible, and if `locks_loads` until no other is in progress.
async fn wait_for_rules(
    context: &Arc<Context>,
    locks_loads: bool,
) -> Result<(LoadRules, Option<OwnedMutexGuard<()>>), OwnerError> {
    let mut states = context.coordinators.watch_state();
    loop {
        wait_until_reconciled(context).await?;
        let load_lock = match locks_loads {
            true => Some(context.run_until_stopped(context.load_lock.clone().lock_owned()).await?),
            false => None,
        };
        states.mark_unchanged();
        let job = context.run_job(Queue::Disk, |context| {
            context.access_rows(|store| LoadRules::read(context, store))
        });
        if let Some(rules) = job.await? {
            return Ok((rules, load_lock));
        }
        drop(load_lock);
        // The store's requirement can also fall without a new state.
        tokio::select! {
            _ = states.changed() => {}
            () = sleep_before_retry() => {}
        }
    }
}

async fn wait_until_reconciled(context: &Context) -> Result<(), OwnerError> {
    let is_reconciled = |progress: &Progress| {
        progress.publication.is_some()
            || progress.row_loss.is_some()
            || progress.wait_reason == Some(WaitReason::Suspension)
    };
    context.wait_for_progress(|progress| is_reconciled(progress).then_some(())).await
}

fn check_suspension(record: &OwnerRecord) -> Result<(), OwnerError> {
    match record.find_suspension(record.reset_count) {
        Some(&Suspension { entry_index, .. }) => {
            Err(Rejection::OwnerSuspended { owner: record.id(), entry_index }.into())
        }
        None => Ok(()),
    }
}

/// Returns the attributes that the owner held at `position`. Ignoring later announcements makes a
/// file that is loaded again yield the same rows as the first time.
fn list_attributes(record: &OwnerRecord, position: Position) -> Vec<AttributeId> {
    let base_attributes = (0..BASE_ATTRIBUTE_COUNT as u32).map(AttributeId);
    let root = record.current_root();
    let history = root.map(LoadHistory::from_root).unwrap_or_default();
    let committed_count = root.map_or(0, |root| root.attribute_count as usize);
    let find_first_row = |index: usize, id| {
        let omitted_first_rows = history.get_omitted_first_rows();
        (record.find_confirmed_first_row(id))
            .or_else(|| omitted_first_rows.get(index.checked_sub(committed_count)?).copied())
    };
    let announced = record.attributes.iter().take(history.get_attribute_limit(position) as usize);
    let held = announced.map(|announced| announced.attribute).enumerate().filter(|&(index, id)| {
        find_first_row(index, id).is_some_and(|row| row <= position.appended_count)
    });
    base_attributes.chain(held.map(|(_, id)| id)).collect()
}

fn report_disk_error(context: &Context, error: &OwnerError) {
    match error {
        OwnerError::Io(reason) | OwnerError::LoadOutcomeUnknown(reason) => {
            context.set_load_error(Some(format!("the last load could not be stored: {reason}")));
        }
        OwnerError::InvalidFile(_) => context.scrub_request.notify_one(),
        _ => {}
    }
}
