//! Loads: atomic, idempotent appends of any size, received batch by batch.

use std::sync::Arc;

use tokio::sync::OwnedMutexGuard;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, MAX_ROW_COUNT};
use vfq_core::state::{OwnerRecord, Suspension};
use vfq_replica::Rejection;
use vfq_rows::RowBatch;
use vfq_store::{
    DiscardedLoads, EncodedBlock, LoadId, LoadStart, MAX_BLOCK_ROWS, RowStore, SchemaVersion,
    StoredLoad,
};
use vfq_verify::VerifiedOwnerState;

use crate::context::{Context, Progress};
use crate::error::OwnerError;
use crate::limits::check_space_for_rows;
use crate::status::Publication;
use crate::workers::Queue;

/// The longest stored name of a load.
const MAX_NAME_BYTES: usize = 4096;

/// A load in progress. It stores nothing unless it is committed.
pub(crate) struct Load {
    context: Arc<Context>,
    /// Jobs share it, so that the lock outlives a job whose future was dropped.
    rules: Arc<LoadRules>,
    next_row: u64,
}

struct LoadRules {
    state: VerifiedOwnerState,
    attributes: Vec<AttributeId>,
    first_row: u64,
    is_restore_only: bool,
    _load_lock: OwnedMutexGuard<()>,
}

impl Load {
    /// Waits for earlier loads, and until the stored rows have been compared with the registry.
    /// If `is_restore_only`, the load cannot add a row that no logged root has.
    pub async fn begin(
        context: &Arc<Context>,
        id: LoadId,
        mut name: String,
        is_restore_only: bool,
    ) -> Result<LoadStart<Self>, OwnerError> {
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        loop {
            let min_version =
                match Self::try_begin(context, id, name.clone(), is_restore_only).await? {
                    Ok(start) => return Ok(start),
                    Err(min_version) => min_version,
                };
            let state = context.coordinators.wait_for_state(|state| {
                is_loadable(state.record(), min_version)
                    || check_suspension(state.record()).is_err()
            });
            let loss = context.wait_for_progress(|progress| progress.row_loss.clone());
            tokio::select! {
                _ = state => {}
                result = loss => result.map(drop)?,
            }
        }
    }

    /// The inner error is the version that the logged root must reach first.
    async fn try_begin(
        context: &Arc<Context>,
        id: LoadId,
        name: String,
        is_restore_only: bool,
    ) -> Result<Result<LoadStart<Self>, SchemaVersion>, OwnerError> {
        let load_lock = lock_loads(context).await?;
        let state = context.coordinators.wait_for_state(|_| true).await;
        check_suspension(state.record())?;
        let load_context = context.clone();
        let begin_load = move |store: &mut RowStore| {
            let min_version = store.get_min_schema_version();
            // The lost root of a disaster may be the only one since the last reset.
            let is_replacement = store.loss().is_some()
                && state.record().get_confirmed_row_log_root() != Hash::ZERO
                && SchemaVersion::from_record(state.record()) >= min_version;
            if !is_replacement && !is_loadable(state.record(), min_version) {
                return Ok(Err(min_version));
            }
            if let Some(load) = store.describe_duplicate(id)? {
                return Ok(Ok(LoadStart::Duplicate(load)));
            }
            if store.loss().is_none() {
                if is_restore_only {
                    return Err(OwnerError::LoadInterrupted);
                }
                store.record_attributes(&state)?;
            }
            let attributes = list_attributes(&state, store.row_count());
            let omits_attributes = attributes != list_attributes(&state, u64::MAX);
            let next_row = store.begin_load(id, name, omits_attributes || is_restore_only)?;
            let rules = Arc::new(LoadRules {
                state,
                attributes,
                first_row: next_row,
                is_restore_only,
                _load_lock: load_lock,
            });
            Ok(Ok(LoadStart::New(Self { context: load_context, rules, next_row })))
        };
        context.run_job(Queue::Disk, |context| context.access_rows(begin_load)).await
    }

    /// Returns the attributes that the rows may hold. Retired ones are included until a later one
    /// takes their name, so that a retirement never changes the rows that a file yields.
    pub fn get_attributes(&self) -> Vec<(AttributeId, Attribute)> {
        let schema = self.rules.state.catalog().attributes();
        let mut attributes = Vec::<(_, Attribute)>::new();
        for &id in &self.rules.attributes {
            let attribute = schema[id.index()].to_announced();
            attributes.retain(|(_, earlier)| earlier.name != attribute.name);
            attributes.push((id, attribute));
        }
        attributes
    }

    /// Validates and writes `batch`, with a fingerprint for each row or with none. An error aborts
    /// the load.
    pub async fn append_rows(
        mut self,
        batch: RowBatch,
        fingerprints: Vec<u64>,
    ) -> Result<Self, OwnerError> {
        let (rules, first_row) = (self.rules.clone(), self.next_row);
        self.next_row = first_row.saturating_add(batch.row_count as u64);
        let job = self.context.run_job(Queue::Foreground, move |context| {
            let result = rules.check_batch(&batch, first_row);
            (result.and_then(|()| write_batch(context, &batch, &fingerprints, first_row)))
                .and_then(|()| check_space_for_rows(&context.config, 0))
                .inspect_err(|_| context.access_rows(RowStore::abort_load))
        });
        job.await.map(|()| self)
    }

    /// Makes the rows durable together with `summary`, which starts their publication.
    pub async fn commit(self, mut summary: Vec<u8>) -> Result<StoredLoad, OwnerError> {
        // No root verifies that a file has only repeats, so its key must stay unused.
        if self.rules.is_restore_only && self.next_row == self.rules.first_row {
            summary.clear();
        }
        let context = self.context.clone();
        let result = self.finish(|store| Ok(store.commit_load(summary)?)).await;
        let stored = result.inspect_err(|error| report_disk_error(&context, error))?;
        if !stored.rows.is_empty() {
            context.set_load_error(None);
        }
        Ok(stored)
    }

    /// Frees the disk space of the rows. Dropping the load defers that to the next one.
    pub async fn abort(self) -> Result<(), OwnerError> {
        let abort_load = |store: &mut RowStore| {
            store.abort_load();
            Ok(())
        };
        self.finish(abort_load).await
    }

    async fn finish<T: Send + 'static>(
        self,
        operation: impl FnOnce(&mut RowStore) -> Result<T, OwnerError> + Send + 'static,
    ) -> Result<T, OwnerError> {
        let Self { context, rules, .. } = self;
        let job = context.run_job(Queue::Disk, move |context| {
            let result = context.access_rows(operation);
            context.rows_changed.notify_one();
            drop(rules);
            result
        });
        job.await
    }
}

impl LoadRules {
    fn check_batch(&self, batch: &RowBatch, first_row: u64) -> Result<(), OwnerError> {
        let max_rows = self.state.record().enrollment.body.max_rows.min(MAX_ROW_COUNT);
        if batch.row_count as u64 > max_rows.saturating_sub(first_row) {
            return Err(OwnerError::TooManyRows { max_rows });
        }
        if let Some(id) = batch.columns.keys().find(|id| !self.attributes.contains(id)) {
            let reason =
                format!("this owner had not announced attribute id {id} at row {first_row}");
            return Err(OwnerError::InvalidInput(reason));
        }
        let result = batch.validate(self.state.catalog().attributes());
        result.map_err(|error| OwnerError::InvalidInput(error.to_string()))
    }
}

/// Waits until the stored rows have been compared with the registry, and no load is in progress.
async fn lock_loads(context: &Context) -> Result<OwnedMutexGuard<()>, OwnerError> {
    let is_reconciled =
        |progress: &Progress| progress.publication.is_some() || progress.row_loss.is_some();
    context.wait_for_progress(|progress| is_reconciled(progress).then_some(())).await?;
    context.run_until_stopped(context.load_lock.clone().lock_owned()).await
}

/// See [`RowStore::discard_replacements`].
pub(crate) async fn discard_loads(
    context: &Arc<Context>,
    first_row: u64,
) -> Result<DiscardedLoads, OwnerError> {
    let load_lock = lock_loads(context).await?;
    let job = context.run_job(Queue::Disk, move |context| {
        let _load_lock = load_lock;
        Ok(context.access_rows(|store| store.discard_replacements(first_row))?)
    });
    job.await
}

/// See [`RowStore::mark_replacement`].
pub(crate) async fn mark_replacement(context: &Arc<Context>, id: LoadId) -> Result<(), OwnerError> {
    let load_lock = lock_loads(context).await?;
    let job = context.run_job(Queue::Disk, move |context| {
        let _load_lock = load_lock;
        Ok(context.access_rows(|store| store.mark_replacement(id))?)
    });
    job.await
}

/// Only a logged root tells which attributes the owner holds.
fn is_loadable(record: &OwnerRecord, min_version: SchemaVersion) -> bool {
    record.current_root().is_some() && SchemaVersion::from_record(record) >= min_version
}

fn check_suspension(record: &OwnerRecord) -> Result<(), OwnerError> {
    match record.find_suspension(record.reset_count) {
        Some(&Suspension { entry_index, .. }) => {
            Err(Rejection::OwnerSuspended { owner: record.id(), entry_index }.into())
        }
        None => Ok(()),
    }
}

/// Syncs to a fresh checkpoint, and returns the oldest version that it has neither replaced nor
/// voided. A command that submits no write must call this before it reports success.
pub(crate) async fn fetch_current_version(context: &Context) -> Result<u64, OwnerError> {
    let state = context.run_until_stopped(context.coordinators.sync_fresh_state()).await?;
    let record = state.record();
    check_suspension(record)?;
    let next_version = record.get_next_root(state.catalog().network()).version;
    Ok(record.current_root().map_or(next_version, |root| root.version))
}

/// Returns once a checkpoint includes a current root that covers `load`.
pub(crate) async fn wait_until_published(
    context: &Arc<Context>,
    load: StoredLoad,
) -> Result<Publication, OwnerError> {
    let mut changes = context.progress.subscribe();
    let initial_version = changes.borrow().publication.as_ref().map(|known| known.root().version);
    let mut min_version = None;
    loop {
        // The publication is read first: rows that it covers keep their indexes from then on.
        let publication = changes.borrow_and_update().publication.clone();
        let is_empty = load.rows.is_empty();
        let find_end = move |store: &mut RowStore| match (store.find_load(load.id), store.loss()) {
            (None, _) if !is_empty => Err(OwnerError::LoadDiscarded),
            (_, Some(loss)) => Err(OwnerError::RowsLost(loss.clone())),
            (stored, None) => Ok(stored.map_or(0, |stored| stored.rows.end)),
        };
        let end =
            context.run_job(Queue::Disk, move |context| context.access_rows(find_end)).await?;
        if let Some(publication) =
            publication.filter(|publication| publication.root().row_count >= end)
        {
            let version = Some(publication.root().version);
            if version == initial_version && min_version.is_none() {
                min_version = Some(fetch_current_version(context).await?);
            }
            if version >= min_version {
                return Ok(publication);
            }
        }
        context.run_until_stopped(changes.changed()).await?.expect("context holds the sender");
    }
}

/// Returns the attributes that the owner held at `row_index`. Ignoring later announcements makes a
/// file that is loaded again yield the same rows as the first time.
fn list_attributes(state: &VerifiedOwnerState, row_index: u64) -> Vec<AttributeId> {
    let record = state.record();
    let base_attributes = (0..BASE_ATTRIBUTE_COUNT as u32).map(AttributeId);
    let attributes =
        base_attributes.chain(record.attributes.iter().map(|announced| announced.attribute));
    attributes
        .filter(|&id| record.find_confirmed_first_row(id).is_some_and(|row| row <= row_index))
        .collect()
}

fn write_batch(
    context: &Context,
    batch: &RowBatch,
    fingerprints: &[u64],
    first_row: u64,
) -> Result<(), OwnerError> {
    let (row_count, fingerprint_count) = (batch.row_count, fingerprints.len());
    if ![0, row_count].contains(&fingerprint_count) {
        let reason = format!("a batch of {row_count} rows has {fingerprint_count} fingerprints");
        return Err(OwnerError::InvalidInput(reason));
    }
    (0..row_count).step_by(MAX_BLOCK_ROWS).try_for_each(|start| {
        let rows = start..row_count.min(start + MAX_BLOCK_ROWS);
        let block = EncodedBlock::new(
            &context.identity.row_hasher,
            first_row + start as u64,
            &batch.slice(rows.clone()),
            fingerprints.get(rows).unwrap_or_default(),
        );
        let result = context.access_rows(|store| store.write_block(block));
        result.map_err(OwnerError::from).inspect_err(|error| report_disk_error(context, error))
    })
}

fn report_disk_error(context: &Context, error: &OwnerError) {
    if let OwnerError::Io(reason) | OwnerError::LoadOutcomeUnknown(reason) = error {
        context.set_load_error(Some(format!("the last load could not be stored: {reason}")));
    }
}
