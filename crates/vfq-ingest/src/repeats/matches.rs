//! Runs the comparisons of one file, and collects their matches.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use vfq_core::base_schema::SERVICE_DATE;

use super::comparison::{Comparison, MatchKind, Pass};
use super::index::HistoryIndex;
use super::new_file::NewFile;
use super::prefix::Prefix;
use super::profile::{Layout, RowDigests};
use super::{Evidence, FileLoad, History, LoadError};
use crate::row_hash::{NULL_DATE, hash_rows, list_dates};
use crate::{FileColumns, Position, SourceBatch};

/// The matches of one file.
pub struct Matches<'a> {
    pub file: &'a NewFile,
    /// One entry for each row. The rows of the prefix are matched too, so that no later row can
    /// match their stored rows.
    pub kinds: Vec<Option<MatchKind>>,
    /// The matches of the rows after the prefix.
    pub match_summaries: BTreeMap<MatchKind, MatchSummary>,
    /// Whether one of those has [`MatchKind::UnknownFields`], but may be identical to its stored row.
    pub has_ambiguous_matches: bool,
    /// For each date, the number of unmatched rows after the prefix and the first one's position.
    unmatched_dates: FxHashMap<i32, (usize, Position)>,
}

/// A summary of rows of the file, each of which is related to a stored row.
#[derive(Clone, Copy)]
pub struct MatchSummary {
    pub row_count: usize,
    pub first_position: Position,
    pub latest_stored_row: u64,
}

impl<'a> Matches<'a> {
    /// Matches only the rows of `prefix`.
    pub async fn new<L: FileLoad>(
        load: &mut L,
        file: &'a NewFile,
        prefix: Option<&Prefix>,
    ) -> Result<Self, L::Error> {
        let mut matches = Self {
            file,
            kinds: vec![None; file.row_count],
            match_summaries: BTreeMap::new(),
            has_ambiguous_matches: false,
            unmatched_dates: FxHashMap::default(),
        };
        if let Some((prefix, first_position)) = prefix.zip(file.first_position) {
            matches.add_prefix(load, prefix, first_position).await?;
        }
        Ok(matches)
    }

    /// Matches the other rows with those of `layouts`, and returns [`Self::find_unchecked_keys`].
    pub async fn compare_rows<L: FileLoad>(
        &mut self,
        load: &mut L,
        index: &HistoryIndex,
        layouts: &[&Layout],
    ) -> Result<Option<MatchSummary>, LoadError<L::Error>> {
        let file @ &NewFile { row_count, prefix_row_count, .. } = self.file;
        if prefix_row_count == row_count {
            return Ok(None);
        }
        let mut comparisons = Comparison::prepare_all(load, index, layouts, file).await?;
        self.run_passes(load, &mut comparisons).await?;
        let unchecked_keys = self.find_unchecked_keys(comparisons);
        let is_unmatched = |index: usize| index >= prefix_row_count && self.kinds[index].is_none();
        if file.can_correct_by_fields() && (0..row_count).any(is_unmatched) {
            let comparisons =
                Comparison::prepare_corrections(load, index, layouts, file, is_unmatched);
            let mut comparisons = comparisons.await?;
            self.run_passes(load, &mut comparisons).await?;
        }
        Ok(unchecked_keys)
    }

    /// Returns the summary of `kind`, counting only the rows that remain in `self.kinds`.
    pub fn summarize_kind(&self, kind: MatchKind) -> Option<MatchSummary> {
        let row_count = self.kinds.iter().filter(|&&other| other == Some(kind)).count();
        let summary = self.match_summaries.get(&kind).filter(|_| row_count > 0)?;
        Some(MatchSummary { row_count, ..*summary })
    }

    /// Counts the rows of `prefix`, which are changed if its bytes now give other values.
    async fn add_prefix<L: FileLoad>(
        &mut self,
        load: &mut L,
        prefix: &Prefix,
        first_position: Position,
    ) -> Result<(), L::Error> {
        let (layout, mut is_changed) = (&prefix.profile.layout, false);
        if !prefix.has_same_digests {
            let mut digests = RowDigests::default();
            let columns = &self.file.columns;
            // Release 0.1.0 read some spellings differently even with the same options.
            let is_comparable =
                !layout.is_legacy() && layout.attributes.is_subset(&columns.mapped_attributes);
            let scanning = load.scan_file(|batch| {
                let row_count = prefix.row_count().saturating_sub(digests.row_count) as usize;
                let [stored_hashes, hashes] =
                    [&layout.attributes, &columns.filled_attributes].map(|attributes| {
                        hash_rows(&batch.rows, attributes).into_iter().take(row_count)
                    });
                is_changed |= stored_hashes.ne(hashes);
                digests.add_batch(batch, |digests| {
                    is_changed |= is_comparable
                        && digests.row_count == prefix.row_count()
                        && digests.values != prefix.profile.digests.values;
                });
            });
            scanning.await?;
        }
        let kind = if is_changed { MatchKind::ChangedRecord } else { MatchKind::SameRecord };
        let (row_count, latest_stored_row) = (self.file.prefix_row_count, prefix.load.rows.start);
        self.match_summaries
            .insert(kind, MatchSummary { row_count, first_position, latest_stored_row });
        Ok(())
    }

    /// Runs all passes, and leaves the `comparisons` that took part in the last.
    async fn run_passes<L: FileLoad>(
        &mut self,
        load: &mut L,
        comparisons: &mut Vec<Comparison<'_>>,
    ) -> Result<(), L::Error> {
        self.run_pass(load, Pass::Verbatim, comparisons).await?;
        if comparisons.iter().any(|comparison| comparison.has_respelled_rows) {
            self.run_pass(load, Pass::Exact, comparisons).await?;
        }
        comparisons.retain_mut(Comparison::prepare_remaining_pass);
        self.run_pass(load, Pass::Remaining, comparisons).await
    }

    async fn run_pass<L: FileLoad>(
        &mut self,
        load: &mut L,
        pass: Pass,
        comparisons: &mut [Comparison<'_>],
    ) -> Result<(), L::Error> {
        if comparisons.is_empty() {
            return Ok(());
        }
        let mut first_row = 0;
        let scanning = load.scan_file(|batch| {
            self.match_batch(batch, first_row, pass, comparisons);
            first_row += batch.rows.row_count;
        });
        scanning.await.map(drop)
    }

    fn match_batch(
        &mut self,
        batch: &SourceBatch,
        first_row: usize,
        pass: Pass,
        comparisons: &mut [Comparison<'_>],
    ) {
        let kinds = &mut self.kinds[first_row..][..batch.rows.row_count];
        let prefix_end = self.file.prefix_row_count.saturating_sub(first_row);
        for comparison in comparisons {
            let indexes = Vec::from_iter((0..kinds.len()).filter(|&index| kinds[index].is_none()));
            for (index, kind, stored_row) in comparison.match_rows(pass, batch, indexes) {
                kinds[index] = Some(kind);
                if index >= prefix_end {
                    self.has_ambiguous_matches |=
                        kind == MatchKind::UnknownFields && comparison.is_ambiguous_row(stored_row);
                    let (first_position, latest_stored_row) =
                        (batch.positions[index], stored_row.into());
                    let match_summary =
                        MatchSummary { row_count: 1, first_position, latest_stored_row };
                    let entry = self.match_summaries.entry(kind);
                    entry
                        .and_modify(|total| *total = total.merge(match_summary))
                        .or_insert(match_summary);
                }
            }
        }
        if pass == Pass::Remaining {
            for (index, date) in list_dates(&batch.rows, &[SERVICE_DATE].into()).enumerate() {
                if index >= prefix_end && kinds[index].is_none() {
                    self.unmatched_dates.entry(date).or_insert((0, batch.positions[index])).0 += 1;
                }
            }
        }
    }

    /// Finds new rows whose dates have unmatched stored rows that no key could be compared with.
    fn find_unchecked_keys(&self, comparisons: Vec<Comparison<'_>>) -> Option<MatchSummary> {
        let mut comparisons = comparisons.into_iter().filter(Comparison::has_unchecked_keys);
        comparisons.find_map(|comparison| {
            let stored_dates = comparison.stored_rows.list_unmatched_dates();
            let match_summaries =
                self.unmatched_dates.iter().filter_map(|(date, &(row_count, first_position))| {
                    let date = if comparison.compares_dates() { date } else { &NULL_DATE };
                    let latest_stored_row = (*stored_dates.get(date)?).into();
                    Some(MatchSummary { row_count, first_position, latest_stored_row })
                });
            match_summaries.reduce(MatchSummary::merge)
        })
    }
}

impl MatchSummary {
    pub fn merge(self, other: Self) -> Self {
        Self {
            row_count: self.row_count + other.row_count,
            first_position: self.first_position.min(other.first_position),
            latest_stored_row: self.latest_stored_row.max(other.latest_stored_row),
        }
    }

    pub async fn describe<H: History>(self, history: &mut H) -> Result<Evidence, H::Error> {
        let Self { row_count, first_position, latest_stored_row } = self;
        let load = history.describe_loads(&[latest_stored_row]).await?.pop().flatten();
        let file_name = load.map(|load| load.name).unwrap_or_default();
        Ok(Evidence { row_count, first_position, latest_stored_row, file_name })
    }

    /// Returns the names of the attributes of `columns` that the latest stored row lacks.
    pub async fn list_new_attributes<H: History>(
        self,
        history: &mut H,
        columns: &FileColumns,
    ) -> Result<Vec<String>, H::Error> {
        let load = history.describe_loads(&[self.latest_stored_row]).await?.pop().flatten();
        let names = (load.and_then(|load| load.profile))
            .map(|profile| profile.layout.list_missing_attributes(columns, history.attributes()));
        Ok(names.unwrap_or_default())
    }
}
