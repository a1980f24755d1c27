//! One real owner with seeded rows, and the writes that the update load makes to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use vfq_core::hash::hash_value;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::schema::{Attribute, ValueType};
use vfq_net::LinkShape;
use vfq_owner::{Availability, LoadId, OwnerError, OwnerHandle, Publication, RowLoss, Status};
use vfq_rows::{Column, RowBatch};

use crate::data::{Dataset, OwnerData};
use crate::hooks::{Change, Hooks, OwnerWrite};
use crate::time::read_unix_time_ms;

const MAX_APPEND_ROW_COUNT: u64 = 500;
/// The greatest value of a generated attribute.
const MAX_SCORE: i64 = 100;
/// Appends that are overdue by more than this are skipped, so that an outage causes no burst.
const MAX_BACKLOG: Duration = Duration::from_secs(1);

pub(super) struct SimulatedOwner {
    pub id: OwnerId,
    pub handle: OwnerHandle,
    pub link_shape: LinkShape,
    /// The runtime that drives the owner's connections.
    runtime: Handle,
    data: OwnerData,
    schema: Vec<Attribute>,
    seed: u64,
    hooks: Arc<dyn Hooks>,
    is_online: AtomicBool,
    /// Rows are generated for their indexes, so appends must not overtake each other.
    write_lock: Mutex<()>,
}

impl SimulatedOwner {
    /// Wraps an owner that runs on the current runtime.
    pub fn new(
        id: OwnerId,
        handle: OwnerHandle,
        link_shape: LinkShape,
        dataset: &Dataset,
        hooks: Arc<dyn Hooks>,
    ) -> Self {
        Self {
            id,
            handle,
            link_shape,
            runtime: Handle::current(),
            data: dataset.owner(id),
            schema: dataset.config().build_schema(),
            seed: dataset.config().seed,
            hooks,
            is_online: AtomicBool::new(true),
            write_lock: Mutex::default(),
        }
    }

    pub fn is_online(&self) -> bool {
        self.is_online.load(Ordering::Relaxed)
    }

    pub fn set_availability(&self, availability: Availability) {
        let _runtime = self.runtime.enter();
        self.is_online.store(availability == Availability::Online, Ordering::Relaxed);
        self.handle.set_availability(availability);
    }

    /// Appends rows while the owner is online, as a Poisson process with `rate` per second.
    pub async fn append_continuously(self: Arc<Self>, rate: f64) {
        let mut rng = self.create_rng("vfq-sim/append-times", 0);
        let mut due_time = Instant::now();
        while let Some(next_time) = Duration::try_from_secs_f64(rng.sample::<f64, _>(Exp1) / rate)
            .ok()
            .and_then(|interval| due_time.checked_add(interval))
        {
            due_time = if next_time.elapsed() > MAX_BACKLOG { Instant::now() } else { next_time };
            sleep_until(due_time).await;
            if self.is_online() {
                // In its own task, the append completes even if the load is replaced.
                let owner = self.clone();
                tokio::spawn(async move { owner.append_rows(None).await }).await.ok();
            }
        }
    }

    /// Announces the integer attribute `name`, and optionally appends its first rows.
    pub async fn add_attribute(self: Arc<Self>, name: String, should_append_values: bool) {
        let attribute = Attribute::new(&name, ValueType::Integer { min: 0, max: MAX_SCORE });
        let mut attribute_id = None;
        let announcement = async {
            let (id, publication) = self.handle.announce_attribute(attribute).await?;
            attribute_id = Some(id);
            Ok(publication)
        };
        if self.run_write(Change::AnnounceAttribute(name), announcement).await.is_ok()
            && should_append_values
        {
            self.append_rows(attribute_id).await.ok();
        }
    }

    /// Appends the next 1 to 500 seeded rows. Their number and content depend only on the first
    /// row's index, so an owner that has lost its latest rows loads the same ones again.
    /// The load also has the retractions that are due.
    pub async fn append_rows(&self, score: Option<AttributeId>) -> Result<Publication, OwnerError> {
        let _write_lock = self.write_lock.lock().await;
        let status = self.handle.get_status();
        if let Some(RowLoss::MissingRetractions { missing_retractions: numbers }) = status.row_loss
        {
            let retracted_rows = self.data.list_retracted_rows(numbers.start, u64::MAX);
            let retracted_rows = retracted_rows.take(numbers.clone().count()).collect();
            let load_id = LoadId::from_label(&format!("seeded retractions {numbers:?}"));
            return self
                .handle
                .apply_changes_once(load_id, RowBatch::default(), retracted_rows)
                .await;
        }
        let first_row = status.stored_row_count;
        let mut rng = self.create_rng("vfq-sim/append-rows", first_row);
        let rows = first_row..first_row + rng.random_range(1..=MAX_APPEND_ROW_COUNT);
        let mut batch =
            self.data.generate_appended_rows(first_row, (rows.end - first_row) as usize);
        // Like a loaded file, the batch lists only the codes that it uses. The owner validates each.
        for (column, attribute) in batch.columns.values_mut().zip(&self.schema) {
            let values = (0..batch.row_count).map(|row_index| column.get_value(row_index));
            *column = Column::from_values(&attribute.value_type, values);
        }
        if let Some(attribute) = score {
            let values = rows.clone().map(|_| rng.random_range(0..=MAX_SCORE)).collect();
            batch.columns.insert(attribute, Column::Integers(values));
        }
        let load_id = LoadId::from_label(&format!("seeded rows from {first_row}"));
        let load =
            self.handle.apply_changes_once(load_id, batch, self.list_due_retractions(&status));
        self.run_write(Change::AppendRows(rows), load).await
    }

    /// Returns the earlier rows to retract, or none if their load would have to wait.
    fn list_due_retractions(&self, status: &Status) -> Vec<u64> {
        let first_number = status.committed_retraction_count;
        let is_admissible = self.handle.get_state().is_some_and(|state| {
            let (record, catalog) = (state.record(), state.catalog());
            record.current_root().is_some_and(|root| root.counters.retracted_count == first_number)
                && record.get_retraction_delay_ms(catalog) == 0
        });
        if !(is_admissible && status.is_ready && status.count_unpublished_rows() == 0) {
            return Vec::new();
        }
        let due_rows = self.data.list_retracted_rows(first_number, status.stored_row_count);
        due_rows.take(status.retractable_row_count as usize).collect()
    }

    async fn run_write(
        &self,
        change: Change,
        operation: impl Future<Output = Result<Publication, OwnerError>>,
    ) -> Result<Publication, OwnerError> {
        let write = OwnerWrite { owner: self.id, sent_at_ms: read_unix_time_ms(), change };
        self.hooks.observe_write(&write);
        let result = operation.await;
        self.hooks.observe_result(&write, &result);
        result.inspect_err(|error| tracing::warn!(?write, %error, "a simulated write failed"))
    }

    fn create_rng(&self, domain: &str, index: u64) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(hash_value(domain, &(self.seed, self.id, index)).0)
    }
}
