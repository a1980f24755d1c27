//! A summary of a file's rows in under 1 kB. It depends only on the mapped columns.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::rows::{NULL_INTEGER, RowBatch};
use vfq_core::value::Value;

use super::row_hash::{RUN_ROW_COUNT, RunHasher, hash_rows, list_dates};

/// The number of distinct rows in a sample.
const SAMPLE_ROW_COUNT: usize = 64;
/// A run with this many distinct values does not recur by chance. One row of the base schema has
/// fewer, and so has any run of a few categories.
const MIN_DISTINCT_VALUE_COUNT: usize = 12;

/// What a later file is compared with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSketch {
    /// The attributes that have a value in any row.
    pub attributes: BTreeSet<AttributeId>,
    /// The number of rows.
    pub row_count: u64,
    /// The earliest and the latest date.
    date_bounds: Option<(i64, i64)>,
    has_undated_rows: bool,
    /// The least row hashes, each with the number of rows that have it.
    pub(super) sample: BTreeMap<u64, u64>,
    /// The first rows and the last rows.
    pub(super) runs: [Run; 2],
}

/// Consecutive rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    pub hash: u64,
    pub is_distinctive: bool,
}

/// A row's hash and its values other than NULL.
type Row = (u64, Vec<(AttributeId, Value)>);

/// Computes a [`FileSketch`]. The result does not depend on how the rows are split into batches.
#[derive(Default)]
pub struct SketchBuilder {
    sketch: FileSketch,
    first_rows: VecDeque<Row>,
    last_rows: VecDeque<Row>,
}

impl FileSketch {
    /// Whether the dates of the two files allow any of their rows to be equal in `attributes`.
    pub fn may_share_rows(&self, other: &Self, attributes: &BTreeSet<AttributeId>) -> bool {
        !attributes.contains(&SERVICE_DATE)
            || self.has_undated_rows && other.has_undated_rows
            || (self.date_bounds.zip(other.date_bounds)).is_some_and(
                |((min, max), (other_min, other_max))| min <= other_max && other_min <= max,
            )
    }

    /// Whether the file can have a row of `date`, which may be [`NULL_INTEGER`].
    pub(super) fn covers_date(&self, date: i64) -> bool {
        self.date_bounds.is_some_and(|(min, max)| (min..=max).contains(&date))
            || self.has_undated_rows && date == NULL_INTEGER
    }

    /// Whether the rows have too many distinct values to recur together by chance.
    pub(super) fn is_distinctive(&self) -> bool {
        self.runs.iter().any(|run| run.is_distinctive)
    }
}

impl SketchBuilder {
    /// Adds the next rows of the file.
    pub fn add_batch(&mut self, batch: &RowBatch) {
        let FileSketch { attributes, row_count, date_bounds, has_undated_rows, sample, .. } =
            &mut self.sketch;
        for (&id, column) in &batch.columns {
            if (0..batch.row_count).any(|index| !column.get_value(index).is_null()) {
                attributes.insert(id);
            }
        }
        *row_count += batch.row_count as u64;
        for date in list_dates(batch, attributes) {
            if date == NULL_INTEGER {
                *has_undated_rows = true;
            } else {
                let (min, max) = date_bounds.unwrap_or((date, date));
                *date_bounds = Some((min.min(date), max.max(date)));
            }
        }
        let hashes = hash_rows(batch, attributes);
        let mut max_hash = u64::MAX;
        for &hash in &hashes {
            if hash <= max_hash {
                *sample.entry(hash).or_default() += 1;
                if sample.len() > SAMPLE_ROW_COUNT {
                    max_hash = sample.pop_last().map_or(max_hash, |(hash, _)| hash);
                }
            }
        }
        let read_row = |index: usize| {
            let values = batch.columns.iter().map(|(&id, column)| (id, column.get_value(index)));
            (hashes[index], values.filter(|(_, value)| !value.is_null()).collect())
        };
        let missing_row_count = RUN_ROW_COUNT - self.first_rows.len();
        self.first_rows.extend((0..batch.row_count).take(missing_row_count).map(read_row));
        self.last_rows.extend((0..batch.row_count).rev().take(RUN_ROW_COUNT).rev().map(read_row));
        self.last_rows.drain(..self.last_rows.len().saturating_sub(RUN_ROW_COUNT));
    }

    /// Returns the sketch of all rows.
    pub fn finish(self) -> FileSketch {
        let runs = [self.first_rows, self.last_rows].map(|rows| {
            let mut hasher = RunHasher::default();
            rows.iter().for_each(|&(hash, _)| hasher.push_row(hash));
            let values: BTreeSet<_> = rows.iter().flat_map(|(_, values)| values).collect();
            Run { hash: hasher.hash, is_distinctive: values.len() >= MIN_DISTINCT_VALUE_COUNT }
        });
        FileSketch { runs, ..self.sketch }
    }
}
