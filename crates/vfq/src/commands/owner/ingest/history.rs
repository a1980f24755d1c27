//! Connects the search for repeated rows to the owner and to the input.
//!
//! A file's profile and hashes are committed with its rows, so no crash separates them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, anyhow};
use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_ingest::repeats::{EarlierLoad, FileLoad, FileProfile, History, LoadError};
use vfq_ingest::{FileColumns, IngestError, IngestOptions, SourceBatch};
use vfq_owner::{ControlClient, LoadDescription, OwnerConfig};
use vfq_rows::RowBatch;

use super::input::{Input, ReadReport, Schema};
use crate::commands::owner::classify_error;
use crate::exit::{CommandResult, Failure};

/// An input and the owner that is to store it.
pub struct InputLoad<'a> {
    pub client: &'a mut ControlClient,
    pub config: &'a OwnerConfig,
    pub input: &'a Input,
    pub schema: Schema,
    /// What the latest reading of `input` has found.
    pub report: ReadReport,
    /// Set once the start of `input` has replaced missing rows.
    pub has_restored_rows: &'a Cell<bool>,
}

impl InputLoad<'_> {
    /// Describes the load that holds `row_index`.
    pub async fn describe_load(&mut self, row_index: u64) -> CommandResult<LoadDescription> {
        let mut loads = self.client.describe_loads(&[row_index]).await.map_err(classify_error)?;
        Ok(loads.pop().flatten().with_context(|| format!("row {row_index} is not stored"))?)
    }

    /// Reads the input. The outer error is the owner's, and the inner one is the input's.
    pub async fn read_input(
        &mut self,
        mut visit: impl FnMut(&SourceBatch),
    ) -> CommandResult<anyhow::Result<()>> {
        let reading = self.input.read_batches(&self.schema, &mut self.report, async |batch| {
            visit(&batch);
            // The owner disconnects a silent client.
            self.client.get_status().await.map(drop).map_err(classify_error)
        });
        reading.await
    }

    pub fn report_error(&self, error: LoadError<Failure>) -> Failure {
        match error {
            LoadError::Access(failure) => failure,
            LoadError::Refused(refusal) => self.input.report_error(refusal.into()),
            LoadError::DamagedIndex(error) => {
                anyhow!(error).context("cannot read the index of earlier files").into()
            }
        }
    }

    fn finish_reading(&self, result: anyhow::Result<()>) -> CommandResult<FileColumns> {
        result.map_err(|error| self.input.report_error(error))?;
        Ok(self.report.columns.clone())
    }
}

impl History for InputLoad<'_> {
    type Error = Failure;

    fn attributes(&self) -> &[(AttributeId, Attribute)] {
        &self.schema.attributes
    }

    fn index_directory(&self) -> &Path {
        &self.config.data_directory
    }

    fn has_space_for(&self, size_bytes: u64) -> bool {
        self.config.has_space_for_cache(size_bytes)
    }

    async fn list_loads(&mut self, row_index: u64) -> CommandResult<Vec<EarlierLoad>> {
        let loads = self.client.list_loads(row_index).await.map_err(classify_error)?;
        loads.into_iter().map(decode_load).collect()
    }

    async fn describe_loads(
        &mut self,
        row_indexes: &[u64],
    ) -> CommandResult<Vec<Option<EarlierLoad>>> {
        let loads = self.client.describe_loads(row_indexes).await.map_err(classify_error)?;
        loads.into_iter().map(|load| load.map(decode_load).transpose()).collect()
    }

    async fn scan_rows(
        &mut self,
        rows: Range<u64>,
        attributes: &BTreeSet<AttributeId>,
        visit: impl FnMut(RowBatch, Vec<u64>),
    ) -> CommandResult {
        self.client.read_rows(rows, attributes, visit).await.map_err(classify_error)
    }
}

impl FileLoad for InputLoad<'_> {
    async fn scan_file(&mut self, visit: impl FnMut(&SourceBatch)) -> CommandResult<FileColumns> {
        let result = self.read_input(visit).await?;
        self.finish_reading(result)
    }

    async fn try_scan_file(&mut self, visit: impl FnMut(&SourceBatch)) -> CommandResult<bool> {
        let Err(error) = self.read_input(visit).await? else { return Ok(true) };
        match error.downcast_ref() {
            None | Some(IngestError::Io(_)) => Err(self.input.report_error(error)),
            Some(_) => Ok(false),
        }
    }

    fn set_options(&mut self, options: IngestOptions) {
        self.schema.options = options;
    }

    async fn append_file(
        &mut self,
        mut select: impl FnMut(SourceBatch) -> (RowBatch, Vec<u64>),
    ) -> CommandResult<FileColumns> {
        let reading = self.input.read_batches(&self.schema, &mut self.report, async |batch| {
            let (rows, hashes) = select(batch);
            let result = self.client.append_rows(rows, hashes).await;
            result.map_err(|error| self.input.report_refusal(error))
        });
        let result = reading.await?;
        self.finish_reading(result)
    }

    async fn starts_with_file(
        &mut self,
        earlier: &EarlierLoad,
        line_counts: Range<u64>,
    ) -> CommandResult<bool> {
        let content_id = self.describe_load(earlier.rows.start).await?.stored.id;
        if content_id == self.input.content_id.derive_prefix(earlier.rows.start) {
            return Ok(true);
        }
        self.input.starts_with_content(content_id, line_counts).await
    }
}

pub fn decode_load(load: LoadDescription) -> CommandResult<EarlierLoad> {
    let (profile, may_lack_rows) = (decode_profile(&load)?, may_lack_rows(&load)?);
    let LoadDescription { stored, name, history_digest, .. } = load;
    Ok(EarlierLoad { name, rows: stored.rows, profile, history_digest, may_lack_rows })
}

/// Returns whether `load` omitted rows of its file that may have been lost since.
pub fn may_lack_rows(load: &LoadDescription) -> CommandResult<bool> {
    Ok(load.is_renumbered && count_omitted_rows(load)? > 0)
}

/// Returns the number of rows of the file of `load` that it did not add.
pub fn count_omitted_rows(load: &LoadDescription) -> CommandResult<u64> {
    let file_row_count = decode_profile(load)?.map_or(0, |profile| profile.get_row_count());
    Ok(file_row_count.saturating_sub(load.stored.rows.end - load.stored.rows.start))
}

fn decode_profile(load: &LoadDescription) -> CommandResult<Option<FileProfile>> {
    let LoadDescription { name, summary, .. } = load;
    let profile = (!summary.is_empty()).then(|| FileProfile::decode(summary)).transpose();
    Ok(profile.map_err(|reason| anyhow!("cannot read the summary of {name}: {reason}"))?)
}
