//! Writes the rows behind an answer as CSV, so that another engine can recompute it.

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::{Context, Result};
use rayon::prelude::*;
use vfq_client::Answer;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::schema::{Attribute, OWNER_COLUMN_NAMES};
use vfq_rows::RowBatch;

use super::directory::ClusterDirectory;
use crate::oracle::OwnerRows;

/// The number of rows that one thread formats at a time.
const CHUNK_ROW_COUNT: usize = 1024;

impl ClusterDirectory {
    /// Writes the live rows of the owners that `answer` includes, at the versions that it names, with
    /// every attribute and the owner columns. Returns the number of rows.
    pub fn export_rows(&self, answer: &Answer, mut output: impl Write) -> Result<u64> {
        let summary = answer.summary();
        let schema = summary.state.catalog().attributes();
        let names: Vec<&str> =
            schema.iter().map(|attribute| &*attribute.name).chain(OWNER_COLUMN_NAMES).collect();
        writeln!(output, "{}", names.join(","))?;
        let owner_ids: BTreeSet<&OwnerId> =
            summary.statements.iter().flat_map(|statement| &statement.owners.included).collect();
        let mut row_count = 0;
        for &owner_id in owner_ids {
            let owner =
                self.read_owner_rows(summary.state.get_owner(owner_id).context("unknown owner")?)?;
            let mut outcome = Ok(());
            owner.source.scan_rows(0..owner.row_count, None, &mut |batch| {
                if outcome.is_ok() {
                    outcome = write_batch(schema, &owner, batch, &mut output);
                }
            })?;
            outcome?;
            row_count += owner.row_count;
        }
        output.flush()?;
        Ok(row_count)
    }
}

fn write_batch(
    schema: &[Attribute],
    owner: &OwnerRows,
    batch: &RowBatch,
    output: &mut impl Write,
) -> Result<()> {
    let owner_fields = [&owner.id.to_string(), &owner.kind, &owner.region];
    let format_chunk = |first_row: usize| {
        let mut writer = csv::Writer::from_writer(Vec::new());
        for row_index in first_row..batch.row_count.min(first_row + CHUNK_ROW_COUNT) {
            for (id, attribute) in (0..).map(AttributeId).zip(schema) {
                writer.write_field(
                    attribute.value_type.format_value(&batch.get_value(id, row_index)),
                )?;
            }
            writer.write_record(owner_fields)?;
        }
        Ok(writer.into_inner()?)
    };
    let first_rows = (0..batch.row_count).into_par_iter().step_by(CHUNK_ROW_COUNT);
    let chunks: Vec<Vec<u8>> = first_rows.map(format_chunk).collect::<Result<_>>()?;
    Ok(chunks.iter().try_for_each(|chunk| output.write_all(chunk))?)
}
