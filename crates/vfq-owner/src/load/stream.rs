//! Receives the input of a declared load. It takes no lock, so a slow input delays no other load.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tokio::task::JoinHandle;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::encoding::decode;
use vfq_core::schema::MAX_ROW_COUNT;
use vfq_store::{CommitRequest, Declaration, LoadBatch, LoadHistory, LoadInput, LoadOutcome};

use super::{LoadRules, LoadSchema, report_disk_error, run_load, wait_for_rules};
use crate::context::Context;
use crate::error::OwnerError;
use crate::limits::check_space_for_rows;
use crate::workers::Queue;

/// The longest stored name of a load.
const MAX_NAME_BYTES: usize = 4096;
/// The batches that are decoded, hashed and spooled at once.
const MAX_PENDING_BATCHES: usize = 16;

/// A load in progress. It stores nothing unless it is committed.
pub(crate) struct LoadStream {
    context: Arc<Context>,
    rules: Arc<LoadRules>,
    input: Arc<LoadInput>,
    preparation: JoinHandle<Result<(), OwnerError>>,
    record_count: u64,
    pending_batches: VecDeque<JoinHandle<Result<(), OwnerError>>>,
}

impl LoadStream {
    pub async fn begin(
        context: &Arc<Context>,
        mut declaration: Declaration,
    ) -> Result<(Self, LoadSchema), OwnerError> {
        declaration.name.truncate(declaration.name.floor_char_boundary(MAX_NAME_BYTES));
        let (rules, _) = wait_for_rules(context, false).await?;
        let source = declaration.source.clone();
        let announced =
            rules.attributes.iter().copied().filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT);
        let (hasher, directory) = (context.identity.row_hasher, &context.config.data_directory);
        let input = LoadInput::new(declaration, announced.collect(), hasher, directory)?;
        let root = rules.state.record().current_root();
        let legacy_change_count = root.map_or(0, LoadHistory::get_legacy_change_count);
        let attributes = rules.list_definitions();
        let job = context.run_job(Queue::Disk, move |context| {
            Ok(context.access_rows(|store| LoadSchema {
                attributes,
                has_released_loads: store.is_recovering() || store.has_legacy_loads(&source),
                has_legacy_rules: store.get_position().count_changes() < legacy_change_count,
            }))
        });
        let schema = job.await?;
        let input = Arc::new(input);
        let job_input = input.clone();
        let job = context.run_job(Queue::Foreground, move |context| {
            Ok(job_input
                .prepare_comparison(context.access_rows(|store| store.create_snapshot()))?)
        });
        let stream = Self {
            preparation: context.spawn_to_completion(job),
            context: context.clone(),
            rules: rules.into(),
            input,
            record_count: 0,
            pending_batches: VecDeque::new(),
        };
        Ok((stream, schema))
    }

    /// Starts to process an encoded [`LoadBatch`] of `record_count` records. An error, which may
    /// concern an earlier batch, aborts the load.
    pub async fn append_batch(
        mut self,
        record_count: u64,
        batch: Bytes,
    ) -> Result<Self, OwnerError> {
        let (rules, input, first_record) =
            (self.rules.clone(), self.input.clone(), self.record_count);
        self.record_count = first_record.saturating_add(record_count);
        if self.record_count > MAX_ROW_COUNT {
            return Err(OwnerError::TooManyRows { max_rows: MAX_ROW_COUNT });
        }
        self.wait_for_batches(MAX_PENDING_BATCHES - 1).await?;
        let job = self.context.run_job(Queue::Foreground, move |context| {
            let batch = decode::<LoadBatch>(&batch)
                .ok()
                .filter(|batch| batch.rows.row_count as u64 == record_count);
            let batch = batch.ok_or(OwnerError::InvalidInput("a batch is malformed".into()))?;
            rules.check_batch(&batch.rows)?;
            input.add_batch(first_record, &batch)?;
            match input.get_file_length() {
                0 => Ok(()),
                file_length => check_space_for_rows(&context.config, file_length),
            }
        });
        self.pending_batches.push_back(self.context.spawn_to_completion(job));
        Ok(self)
    }

    /// Compares the input with the store, after any other load. Storing it starts its publication.
    pub async fn commit(mut self, request: CommitRequest) -> Result<LoadOutcome, OwnerError> {
        self.wait_for_batches(0).await?;
        // After an error the commit reads the rows itself, and reports any that remains.
        drop((&mut self.preparation).await);
        let input =
            Arc::into_inner(self.input).expect("each job drops its reference before it ends");
        run_load(&self.context, move |host| {
            if host.rules.list_definitions() != self.rules.list_definitions() {
                return Err(OwnerError::LoadInterrupted);
            }
            Ok(vfq_store::commit_load(host, input, &request)?)
        })
        .await
    }

    /// Takes the results of the finished batches in order, until at most `max_count` are pending.
    async fn wait_for_batches(&mut self, max_count: usize) -> Result<(), OwnerError> {
        loop {
            let is_full = self.pending_batches.len() > max_count;
            let Some(job) = self.pending_batches.pop_front_if(|job| is_full || job.is_finished())
            else {
                return Ok(());
            };
            let result = job.await.unwrap_or(Err(OwnerError::Stopped));
            result.inspect_err(|error| report_disk_error(&self.context, error))?;
        }
    }
}
