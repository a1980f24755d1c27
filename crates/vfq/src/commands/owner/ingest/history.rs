//! The files that an owner has loaded, and access to their rows for the comparison with a new file.
//!
//! A file's profile and fingerprints are committed with its rows, so no crash separates them.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::anyhow;
use vfq_core::ids::AttributeId;
use vfq_files::FileFormat;
use vfq_ingest::overlap::{EarlierFile, Overlap, RowScanner, find_overlap};
use vfq_ingest::{Identifiers, SourceBatch};
use vfq_owner::{ControlClient, LoadDescription, StoredLoad};

use super::input::{Input, Schema};
use crate::commands::owner::classify_error;
use crate::exit::{CommandResult, Failure};

/// The format of the summary with which a file's load is committed.
pub const PROFILE_FORMAT: FileFormat = FileFormat { magic: b"vfq-source", version: 4 };

/// The earlier files and their loads, in the same order.
#[derive(Default)]
pub struct FileHistory {
    files: Vec<EarlierFile>,
    loads: Vec<StoredLoad>,
}

struct Scanner<'a> {
    client: &'a mut ControlClient,
    input: &'a Input,
    schema: &'a Schema,
}

impl FileHistory {
    /// Lists the files before any missing row, so that a reload decides as the first load did.
    pub async fn fetch(client: &mut ControlClient, input: &Input) -> CommandResult<Self> {
        let mut history = Self::default();
        let loads = client.list_loads(0).await.map_err(classify_error)?;
        let replaced_index = loads.iter().rposition(|load| input.has_path(&load.name));
        for (index, LoadDescription { stored, name, summary, .. }) in loads.into_iter().enumerate()
        {
            if !summary.is_empty() {
                let profile = (PROFILE_FORMAT.decode(&summary))
                    .map_err(|reason| anyhow!("cannot read the summary of {name}: {reason}"))?;
                let (is_replaced, stored_rows) =
                    (replaced_index == Some(index), stored.rows.clone());
                history.files.push(EarlierFile { name, is_replaced, stored_rows, profile });
                history.loads.push(stored);
            }
        }
        Ok(history)
    }

    /// Compares `input` with the earlier files.
    pub async fn find_overlap(
        &self,
        client: &mut ControlClient,
        input: &Input,
        schema: &Schema,
    ) -> CommandResult<Overlap> {
        find_overlap(&mut Scanner { client, input, schema }, &self.files).await
    }

    /// Returns the load and the name of the file with `file_index`.
    pub fn get_load(&self, file_index: usize) -> (StoredLoad, &str) {
        (self.loads[file_index].clone(), &self.files[file_index].name)
    }
}

impl RowScanner for Scanner<'_> {
    type Error = Failure;

    async fn scan_file(
        &mut self,
        mut visit: impl FnMut(&SourceBatch),
    ) -> CommandResult<Option<Identifiers>> {
        let reading = self.input.read_batches(self.schema, async |batch| {
            visit(&batch);
            // The owner aborts the load of a silent client.
            self.client.get_status().await.map(drop).map_err(classify_error)
        });
        Ok(reading.await?.identifiers)
    }

    async fn scan_stored_rows(
        &mut self,
        rows: Range<u64>,
        attributes: &BTreeSet<AttributeId>,
        mut visit: impl FnMut(&SourceBatch),
    ) -> CommandResult {
        let visit_batch = |rows, fingerprints| {
            visit(&SourceBatch { rows, fingerprints, identifier_hashes: Vec::new() })
        };
        self.client.read_rows(rows, attributes, visit_batch).await.map_err(classify_error)
    }
}
