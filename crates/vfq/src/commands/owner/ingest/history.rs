//! The files that an owner has loaded, and the decision which of them a new file repeats.
//!
//! A file's summary is part of the record that commits its rows, so no crash separates the two.

use std::collections::{BTreeSet, HashSet};

use anyhow::{anyhow, ensure};
use serde::{Deserialize, Serialize};
use vfq_files::FileFormat;
use vfq_ingest::overlap::{Evidence, FileSketch, KnownRows, KnownRowsBuilder, OverlapDetector};
use vfq_owner::{ControlClient, LoadDescription, LoadId};

use super::input::{Content, Input, Schema};
use crate::commands::owner::classify_error;
use crate::exit::CommandResult;

const SUMMARY_FORMAT: FileFormat = FileFormat { magic: b"vfq-source", version: 1 };
/// The most earlier files whose bytes are compared with the start of a new one.
const MAX_PREFIX_COMPARISONS: usize = 16;

/// The earlier files, in the order of their loads.
pub struct FileHistory(Vec<(LoadDescription, FileSummary)>);

/// What the owner stores about a file.
#[derive(Serialize, Deserialize)]
struct FileSummary {
    content: Content,
    /// Covers all rows of the file, including those that earlier loads had stored.
    sketch: FileSketch,
    /// Those earlier loads are the ones that these identifiers reach, directly or through their own.
    repeated_loads: Vec<LoadId>,
}

/// The stored rows that a new file may repeat.
pub struct Repetition {
    pub known_rows: KnownRows,
    pub latest_load: LoadDescription,
    repeated_loads: Vec<LoadId>,
}

/// Returns the summary to store with the rows of `input`.
pub fn encode_summary(
    input: &Input,
    sketch: FileSketch,
    repetition: Option<&Repetition>,
) -> Vec<u8> {
    let repeated_loads =
        repetition.map_or(Vec::new(), |repetition| repetition.repeated_loads.clone());
    SUMMARY_FORMAT.encode(&FileSummary { content: input.content, sketch, repeated_loads })
}

impl FileHistory {
    /// Lists the files before any missing row, so that a reload decides as the first load did.
    pub async fn fetch(client: &mut ControlClient) -> CommandResult<Self> {
        let mut files = Vec::new();
        for mut load in client.list_loads().await.map_err(classify_error)? {
            if !load.summary.is_empty() {
                let summary = (SUMMARY_FORMAT.decode(&std::mem::take(&mut load.summary))).map_err(
                    |reason| anyhow!("cannot read the summary of {}: {reason}", load.name),
                )?;
                files.push((load, summary));
            }
        }
        Ok(Self(files))
    }

    /// Reads `input` once, and returns the stored rows of the files that it repeats.
    pub async fn find_repetition(
        &self,
        client: &mut ControlClient,
        input: &Input,
        schema: &Schema,
    ) -> CommandResult<Option<Repetition>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let mut detector =
            OverlapDetector::new(self.0.iter().map(|(_, file)| &file.sketch).collect());
        let reading = input.read_batches(schema, async |batch| {
            detector.add_batch(&batch);
            // The owner aborts the load of a silent client.
            client.get_status().await.map(drop).map_err(classify_error)
        });
        let has_unmapped_columns = reading.await?.has_unmapped_columns;
        let (mut indexes, doubtful_indexes) =
            self.classify_files(input, detector.finish(), has_unmapped_columns)?;
        if schema.options.repeated_rows.is_some() {
            indexes.extend(&doubtful_indexes);
        }
        let repeated_loads = self.add_repeated_files(&mut indexes);
        if let Some(&index) = doubtful_indexes.difference(&indexes).last() {
            let (LoadDescription { name, .. }, FileSummary { sketch, .. }) = &self.0[index];
            return Err(input.report_error(anyhow!(
                "in the mapped columns it repeats all {} rows of {name}, but they are so few or so \
                 similar that this can be a coincidence; pass --repeated-rows skip if they are the \
                 same records, or --repeated-rows keep if they are new ones",
                sketch.row_count
            )));
        }
        let mut known_rows = KnownRowsBuilder::default();
        for (load, file) in indexes.iter().map(|&index| &self.0[index]) {
            let add_batch = |batch: &_| known_rows.add_batch(batch, &file.sketch.attributes);
            client.read_rows(load.stored.rows.clone(), add_batch).await.map_err(classify_error)?;
        }
        Ok(indexes.last().map(|&index| Repetition {
            known_rows: known_rows.finish(),
            latest_load: self.0[index].0.clone(),
            repeated_loads,
        }))
    }

    /// Returns the indexes of the files that `input` repeats, and of those that it may repeat.
    fn classify_files(
        &self,
        input: &Input,
        evidence: Vec<Evidence>,
        has_unmapped_columns: bool,
    ) -> CommandResult<(BTreeSet<usize>, BTreeSet<usize>)> {
        let replaced_index = self.0.iter().rposition(|(load, _)| input.has_path(&load.name));
        let (mut certain_indexes, mut doubtful_indexes) = (BTreeSet::new(), BTreeSet::new());
        let mut prefix_comparisons = 0..MAX_PREFIX_COMPARISONS;
        for (index, evidence) in evidence.into_iter().enumerate().rev() {
            let is_replaced = replaced_index == Some(index);
            let is_certain = match evidence {
                Evidence::None => continue,
                Evidence::Conclusive => true,
                // Nothing in such a file could tell its rows from the earlier ones.
                Evidence::ProbableEquality if !has_unmapped_columns => true,
                // The same path with more bytes, or bytes that agree in unmapped columns too.
                _ => {
                    (is_replaced || has_unmapped_columns && prefix_comparisons.next().is_some())
                        && input.starts_with(&self.0[index].1.content)?
                }
            };
            if is_certain {
                certain_indexes.insert(index);
            } else if is_replaced || evidence != Evidence::PossibleContainment {
                doubtful_indexes.insert(index);
            }
        }
        Ok((certain_indexes, doubtful_indexes))
    }

    /// Adds to `indexes` every file that one of them repeated. Returns the fewest loads from which
    /// all are reached.
    fn add_repeated_files(&self, indexes: &mut BTreeSet<usize>) -> Vec<LoadId> {
        let (mut root_ids, mut reached_ids) = (Vec::new(), HashSet::new());
        for (index, (load, file)) in self.0.iter().enumerate().rev() {
            if reached_ids.contains(&load.stored.id) {
                indexes.insert(index);
            } else if indexes.contains(&index) {
                root_ids.push(load.stored.id);
            } else {
                continue;
            }
            reached_ids.extend(file.repeated_loads.iter().copied());
        }
        root_ids
    }
}

impl Repetition {
    /// Checks that a file of `row_count` rows has all known rows, or no others. In any other file, a
    /// new row can be the corrected version of a stored one, which would then count twice.
    pub fn check_containment(&self, row_count: u64) -> anyhow::Result<()> {
        let KnownRows { matched_row_count, unmatched_row_count, .. } = self.known_rows;
        let new_row_count = row_count - matched_row_count;
        ensure!(
            unmatched_row_count == 0 || new_row_count == 0,
            "it repeats {matched_row_count} rows of {}, omits or changes {unmatched_row_count}, and \
             has {new_row_count} other rows. Stored rows cannot be corrected. If the other rows are \
             new records, pass --repeated-rows skip to add only them",
            self.latest_load.name
        );
        Ok(())
    }
}
