//! The files that an owner has loaded, and the decision which of them a new file repeats.
//!
//! A file's summary is part of the record that commits its rows, so no crash separates the two.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{anyhow, ensure};
use serde::{Deserialize, Serialize};
use vfq_core::ids::AttributeId;
use vfq_core::rows::RowBatch;
use vfq_files::FileFormat;
use vfq_ingest::overlap::{
    Evidence, FileSketch, KnownRows, KnownRowsBuilder, OverlapDetector, RowComparison,
};
use vfq_owner::{ControlClient, LoadDescription, LoadId};

use super::input::{Content, Input, ReadReport, Schema};
use crate::commands::owner::classify_error;
use crate::exit::CommandResult;

const SUMMARY_FORMAT: FileFormat = FileFormat { magic: b"vfq-source", version: 2 };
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

    /// Returns the stored rows of the files that `input` repeats.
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
        let reading = scan_input(client, input, schema, |batch| detector.add_batch(batch));
        let has_unmapped_columns = reading.await?.has_unmapped_columns;
        let (sketch, evidence) = detector.finish();
        let (mut indexes, doubtful_indexes) =
            self.classify_files(input, evidence, has_unmapped_columns)?;
        if schema.options.repeated_rows.is_some() {
            indexes.extend(&doubtful_indexes);
        }
        self.add_repeated_files(&mut indexes);
        let mut known_rows = KnownRowsBuilder::default();
        self.read_rows(client, &indexes, |earlier, batch| {
            known_rows.add_batch(batch, &earlier.attributes)
        })
        .await?;

        for (attributes, mut compared_indexes) in self.plan_comparisons(&sketch) {
            compared_indexes.retain(|index| !indexes.contains(index));
            if compared_indexes.is_empty() {
                continue;
            }
            let mut comparison = RowComparison::new(&sketch, attributes);
            scan_input(client, input, schema, |batch| comparison.add_file_batch(batch)).await?;
            self.read_rows(client, &compared_indexes, |_, batch| {
                comparison.add_stored_batch(batch)
            })
            .await?;
            if comparison.detect_repetition() {
                self.read_rows(client, &compared_indexes, |_, batch| {
                    known_rows.add_batch(batch, attributes)
                })
                .await?;
                indexes.extend(compared_indexes);
            }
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
        Ok(indexes.last().map(|&index| Repetition {
            known_rows: known_rows.finish(),
            latest_load: self.0[index].0.clone(),
            repeated_loads,
        }))
    }

    /// Returns the attributes in which to compare the file with `sketch`, each with the indexes of
    /// the files whose rows it may repeat. Files that had only some of its attributes come first.
    fn plan_comparisons<'a>(
        &'a self,
        sketch: &'a FileSketch,
    ) -> Vec<(&'a BTreeSet<AttributeId>, BTreeSet<usize>)> {
        let mut indexes_by_attributes = BTreeMap::<_, BTreeSet<usize>>::new();
        for (index, (_, FileSummary { sketch: earlier, .. })) in self.0.iter().enumerate() {
            for attributes in [&earlier.attributes, &sketch.attributes] {
                if attributes.is_subset(&sketch.attributes)
                    && sketch.may_share_rows(earlier, attributes)
                {
                    indexes_by_attributes.entry(attributes).or_default().insert(index);
                }
            }
        }
        let mut comparisons = Vec::from_iter(indexes_by_attributes);
        comparisons.sort_by_key(|(attributes, _)| attributes.len());
        comparisons
    }

    /// Passes the stored rows of the files with `indexes` to `visit`.
    async fn read_rows(
        &self,
        client: &mut ControlClient,
        indexes: &BTreeSet<usize>,
        mut visit: impl FnMut(&FileSketch, &RowBatch),
    ) -> CommandResult {
        for (load, file) in indexes.iter().map(|&index| &self.0[index]) {
            let visit_batch = |batch: &_| visit(&file.sketch, batch);
            client
                .read_rows(load.stored.rows.clone(), visit_batch)
                .await
                .map_err(classify_error)?;
        }
        Ok(())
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
            let (FileSummary { content, sketch, .. }, is_replaced) =
                (&self.0[index].1, replaced_index == Some(index));
            let (is_certain, is_prefix) = match evidence {
                Evidence::None => continue,
                Evidence::Conclusive => (true, false),
                // Nothing in such a file could tell its rows from the earlier ones.
                Evidence::ProbableEquality if !has_unmapped_columns => (true, false),
                _ => {
                    let is_prefix = (is_replaced || prefix_comparisons.next().is_some())
                        && input.starts_with(content)?;
                    // Another file can start with the same bytes by chance if they hold few values.
                    let has_many_values = sketch.row_count >= 2 && sketch.attributes.len() >= 3;
                    (
                        is_prefix && (is_replaced || has_unmapped_columns || has_many_values),
                        is_prefix,
                    )
                }
            };
            if is_certain {
                certain_indexes.insert(index);
            } else if is_replaced || is_prefix || evidence != Evidence::PossibleContainment {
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

/// Passes the rows of `input` to `visit` without storing them.
async fn scan_input(
    client: &mut ControlClient,
    input: &Input,
    schema: &Schema,
    mut visit: impl FnMut(&RowBatch),
) -> CommandResult<ReadReport> {
    let reading = input.read_batches(schema, async |batch| {
        visit(&batch);
        // The owner aborts the load of a silent client.
        client.get_status().await.map(drop).map_err(classify_error)
    });
    reading.await
}

impl Repetition {
    /// Checks that a file of `row_count` rows has all known rows, or no others. In any other file, a
    /// new row can be the corrected version of a stored one, which would then count twice.
    pub fn check_containment(&self, row_count: u64) -> anyhow::Result<()> {
        let KnownRows { matched_row_count, unmatched_row_count, .. } = self.known_rows;
        let new_row_count = row_count - matched_row_count;
        ensure!(
            unmatched_row_count == 0 || new_row_count == 0,
            "it repeats {matched_row_count} rows of {} or earlier files, omits or changes \
             {unmatched_row_count}, and has {new_row_count} other rows. Stored rows cannot be \
             corrected. Pass --repeated-rows skip to add only the other rows, or --repeated-rows \
             keep if all its rows are new records",
            self.latest_load.name
        );
        Ok(())
    }
}
