//! Compares a file with the loads that had other options, whose rows its own hashes can miss. The file
//! is read again with those options.

use std::collections::BTreeSet;

use chrono::Datelike;
use rustc_hash::FxHashSet;
use vfq_core::schema::ValueType;
use vfq_core::value::decode_date;
use vfq_rows::{Column, NULL_INTEGER};

use super::comparison::{Comparison, Pass};
use super::index::HistoryIndex;
use super::matches::MatchSummary;
use super::new_file::{NewFile, read_new_file};
use super::overlap::check_overlap;
use super::prefix::{Prefix, has_unhashed_time};
use super::released_readings::list_released_readings;
use super::selection::{MatchedRows, Selection};
use super::{Declarations, EarlierLoad, FileLoad, History, LoadError, Refusal, Uncertainty};
use crate::reading::{Reading, ValueOptions};
use crate::row_hash::hash_rows;
use crate::{FileColumns, IngestOptions, RepeatedRows};

/// Loads that would have read the file with other options than its own.
pub struct EarlierReading {
    /// The first row of each load.
    pub loads: FxHashSet<u64>,
    /// Their options. Each entry applies only if the file is invalid with those before it.
    pub fallbacks: Vec<IngestOptions>,
    /// Whether a record can have other hashes even with those options, because its timestamps differ.
    pub has_other_timestamps: bool,
    /// Whether it can have other hashes because the loads did not record their columns.
    pub has_unknown_columns: bool,
}

/// Rows of the file that match stored rows in an [`EarlierReading`].
pub struct EarlierMatches {
    pub rows: MatchedRows,
    /// The reason that they may be new records nevertheless.
    cause: Option<Uncertainty>,
}

/// Treats a row that `selection` adds as a changed record if a load has stored it under other options.
pub async fn check_earlier_options<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    columns: &FileColumns,
    selection: &mut Selection,
) -> Result<(), LoadError<L::Error>> {
    let source = declarations.options.get_source();
    for reading in list_earlier_readings(load, index, declarations, columns, source).await? {
        // Otherwise, new rows without a date would be uncertain in every later file.
        if reading.has_unknown_columns && !selection.has_incomparable_repeats {
            continue;
        }
        let matches = reading.match_rows(load, index, declarations, columns, &selection.is_omitted);
        for EarlierMatches { rows, cause } in matches.await? {
            if let Some(cause) = cause {
                selection.decide_uncertain_rows(load, index, declarations, cause, rows).await?;
            } else if declarations.options.changed_rows.is_some() {
                let notice = "rows skipped that other options have stored";
                selection.notices.push(format!("{notice}: {}", rows.summary.row_count));
                selection.omit_rows(rows);
            } else {
                let evidence = rows.summary.describe(load).await?;
                return Err(LoadError::Refused(Refusal::ChangedOptions(evidence).into()));
            }
        }
    }
    // This follows all readings, since any of them may find a longer prefix.
    if declarations.keeps_equal_rows() {
        let readings = list_earlier_readings(load, index, declarations, columns, source).await?;
        for reading in readings.into_iter().filter(|reading| !reading.has_unknown_columns) {
            reading
                .check_overlap(load, index, declarations, columns, &selection.is_omitted)
                .await?;
        }
    }
    load.set_options(declarations.options.clone());
    Ok(())
}

/// Groups the loads of `source` by their options, unless those are the ones of `columns`.
pub async fn list_earlier_readings<H: History>(
    history: &mut H,
    index: &HistoryIndex,
    Declarations { options, .. }: &Declarations<'_>,
    columns: &FileColumns,
    source: &str,
) -> Result<Vec<EarlierReading>, H::Error> {
    let (current, mut readings) = (&columns.reading.options, Vec::new());
    // An earlier release recorded no options, so they are guessed. Only a hash of the time can confirm
    // the guess of its zone.
    let mut guesses = vec![current.without_nulls()];
    if !options.date_format.as_deref().is_some_and(has_unhashed_time) {
        guesses.push(current.without_time_zone());
    }
    let candidates = index.list_value_options(source).into_iter().flat_map(|recorded| {
        let candidates = recorded.map_or(&guesses[..], std::slice::from_ref);
        let unconverted = (recorded.filter(|recorded| recorded.has_detached_zone()))
            .map(|earlier| (recorded, earlier.without_time_zone(), true));
        candidates.iter().map(move |earlier| (recorded, earlier.clone(), false)).chain(unconverted)
    });
    for (recorded, earlier, ignores_zone) in candidates {
        let fallbacks = earlier.list_fallbacks(current).into_iter();
        let fallbacks = Vec::from_iter(fallbacks.take_while(|fallback| fallback != current));
        if fallbacks.is_empty() {
            continue;
        }
        let has_options = |load: &EarlierLoad| {
            load.get_reading().map(|own| &own.options) == recorded
                && !(ignores_zone && load.get_reading().is_some_and(Reading::has_text_time))
        };
        let loads = find_loads(history, source, has_options).await?;
        let has_conflict = |load: &EarlierLoad| load.find_conflict(&columns.reading).is_some();
        let conflicting_loads = find_loads(history, source, has_conflict).await?;
        let confirmed_row_count = match earlier.has_other_date_order(current) {
            true => count_rows_in_confirmed_order(history, &loads).await?,
            false => 0,
        };
        let (confirmed, other) = loads.into_iter().partition(|&row| row < confirmed_row_count);
        for (loads, is_confirmed) in [(confirmed, true), (other, false)] {
            // If the file is invalid in a confirmed order, the export has changed its order since.
            let override_options = |fallback: ValueOptions| match is_confirmed
                && fallback.has_other_date_order(current)
            {
                true => fallback.override_options((*options).clone()),
                false => fallback.override_with_fallback(options, current),
            };
            let fallbacks = fallbacks.iter().cloned().map(override_options).collect();
            let has_other_timestamps = !conflicting_loads.is_disjoint(&loads);
            readings.push(EarlierReading {
                loads,
                fallbacks,
                has_other_timestamps,
                has_unknown_columns: false,
            });
        }
    }
    readings.extend(list_released_readings(history, index, options, columns, source).await?);
    readings.retain(|reading| !reading.loads.is_empty());
    Ok(readings)
}

impl EarlierReading {
    /// Sets the first valid fallback in `load`. Returns whether that changes the values of each row,
    /// and the fallback. The list is empty if there is none.
    pub async fn find_changed_rows<L: FileLoad>(
        &self,
        load: &mut L,
        declarations: &Declarations<'_>,
        columns: &FileColumns,
    ) -> Result<(Vec<bool>, Option<&IngestOptions>), L::Error> {
        let (attributes, mut own_hashes) = (&columns.stated_attributes, Vec::new());
        load.set_options(declarations.options.clone());
        load.scan_file(|batch| own_hashes.extend(hash_rows(&batch.rows, attributes))).await?;
        for options in &self.fallbacks {
            let (mut own_hashes, mut is_changed) = (own_hashes.iter(), Vec::new());
            load.set_options(options.clone());
            let scanning = load.try_scan_file(|batch| {
                let hashes = hash_rows(&batch.rows, attributes);
                is_changed.extend(hashes.iter().map(|hash| own_hashes.next() != Some(hash)));
            });
            if scanning.await? {
                return Ok((is_changed, Some(options)));
            }
        }
        Ok((Vec::new(), None))
    }

    /// Runs [`check_overlap`] in this reading, for the rows after the omitted prefix. Leaves other
    /// options set in `load`.
    async fn check_overlap<L: FileLoad>(
        self,
        load: &mut L,
        index: &HistoryIndex,
        declarations: &Declarations<'_>,
        columns: &FileColumns,
        is_omitted: &[bool],
    ) -> Result<(), LoadError<L::Error>> {
        let (is_changed, _) = self.find_changed_rows(load, declarations, columns).await?;
        if !has_added_row(&is_changed, is_omitted) {
            return Ok(());
        }
        let source = declarations.options.get_source();
        let (file, _) = read_new_file(load, index, declarations, source, |_| false).await?;
        let prefix_row_count = is_omitted.iter().take_while(|&&is_omitted| is_omitted).count();
        let file = NewFile { prefix_row_count, compared_loads: Some(self.loads), ..file };
        check_overlap(load, index, &file).await
    }

    /// Returns the rows that are not omitted, and that this reading turns into stored records of its
    /// loads. Leaves other options set in `load`.
    pub async fn match_rows<L: FileLoad>(
        self,
        load: &mut L,
        index: &HistoryIndex,
        declarations: &Declarations<'_>,
        columns: &FileColumns,
        is_omitted: &[bool],
    ) -> Result<Vec<EarlierMatches>, LoadError<L::Error>> {
        let (source, current) = (declarations.options.get_source(), &columns.reading.options);
        let has_other_hashes = self.has_other_timestamps || self.has_unknown_columns;
        let (is_changed, options) = self.find_changed_rows(load, declarations, columns).await?;
        let Some(options) = options.filter(|_| has_added_row(&is_changed, is_omitted)) else {
            return Ok(Vec::new());
        };
        // A row that repeats a row of another load must not take a second stored row.
        let is_other_load = |earlier: &EarlierLoad| {
            !declarations.keeps_equal_rows() && !self.loads.contains(&earlier.rows.start)
        };
        let mut is_matched =
            find_exact_matches(load, index, declarations, is_omitted, is_other_load).await?;
        load.set_options(options.clone());
        let is_usable = |prefix: &Prefix| {
            self.loads.contains(&prefix.load.rows.start) && !prefix.load.may_lack_rows
        };
        let (file, prefix) = read_new_file(load, index, declarations, source, is_usable).await?;
        let file = NewFile { compared_loads: Some(self.loads), ..file };
        let row_indexes =
            Vec::from_iter((0..file.prefix_row_count).filter(|&row| !is_omitted[row]));
        let mut rows = Vec::new();
        if let Some((prefix, first_position)) = prefix.zip(file.first_position)
            && !row_indexes.is_empty()
        {
            let (row_count, latest_stored_row) = (row_indexes.len(), prefix.load.rows.start);
            let summary = MatchSummary { row_count, first_position, latest_stored_row };
            rows.push(MatchedRows { row_indexes, pairs: Vec::new(), summary });
        }
        let (mut layouts, _) = file.list_layouts(index);
        layouts.retain(|_| !declarations.keeps_equal_rows());
        let mut comparisons = Comparison::prepare_all(load, index, &layouts, &file).await?;
        // These rows are matched first, so that no other row takes their stored rows.
        let is_stored = |row: usize| row < file.prefix_row_count || is_omitted[row];
        let is_selected = |row: usize| is_changed[row] && !is_stored(row);
        let ignores_fields = declarations.options.repeated_rows == Some(RepeatedRows::SkipEqual)
            && (!declarations.is_action_saved || columns.key.is_none());
        let has_other_order = file.columns.reading.options.has_other_date_order(current);
        let mut cause = (has_other_order && file.prefix_row_count == 0)
            .then_some(Uncertainty::ChangedDateOrder);
        let compares_values = ignores_fields || has_other_hashes;
        for pass in [Pass::Exact].into_iter().chain(compares_values.then_some(Pass::Remaining)) {
            if pass == Pass::Remaining {
                comparisons.retain_mut(Comparison::prepare_remaining_pass);
            }
            let mut match_rows = async |predicate: &dyn Fn(usize) -> bool| {
                let is_pending = |row: usize| !is_matched[row] && predicate(row);
                match_selected_rows(load, &mut comparisons, pass, &is_pending).await
            };
            let (stored, selected) =
                (match_rows(&is_stored).await?, match_rows(&is_selected).await?);
            for &row in stored.iter().chain(&selected).flat_map(|rows| &rows.row_indexes) {
                is_matched[row] = true;
            }
            if pass == Pass::Remaining && !ignores_fields && selected.is_some() {
                cause.get_or_insert(match self.has_unknown_columns {
                    true => Uncertainty::ChangedColumns,
                    false => Uncertainty::RespelledTimestamps,
                });
            }
            rows.extend(selected);
        }
        let rows = rows.into_iter().reduce(MatchedRows::merge);
        let mut matches = Vec::from_iter(rows.map(|rows| EarlierMatches { rows, cause }));
        comparisons.retain_mut(|entry| !compares_values && entry.prepare_ambiguous_pass());
        let mut match_rows = async |predicate: &dyn Fn(usize) -> bool| {
            let is_pending = |row: usize| !is_matched[row] && predicate(row);
            match_selected_rows(load, &mut comparisons, Pass::Exact, &is_pending).await
        };
        match_rows(&is_stored).await?;
        let cause = Some(Uncertainty::ChangedColumns);
        matches.extend(match_rows(&is_selected).await?.map(|rows| EarlierMatches { rows, cause }));
        Ok(matches)
    }
}

/// Whether any row is changed and not omitted.
fn has_added_row(is_changed: &[bool], is_omitted: &[bool]) -> bool {
    is_changed.iter().zip(is_omitted).any(|(&is_changed, &is_omitted)| is_changed && !is_omitted)
}

/// Returns the number of rows up to the end of the last of `loads` that has stored a day above 12.
/// Until that load, the export had the order of day and month with which it was read.
async fn count_rows_in_confirmed_order<H: History>(
    history: &mut H,
    loads: &FxHashSet<u64>,
) -> Result<u64, H::Error> {
    let attributes: BTreeSet<_> = (history.attributes().iter())
        .filter(|(_, attribute)| attribute.value_type == ValueType::Date)
        .map(|(id, _)| *id)
        .collect();
    let is_unambiguous = |&days: &i64| days != NULL_INTEGER && decode_date(days).day() > 12;
    let ranges = history.list_loads(0).await?.into_iter().map(|load| load.rows);
    for rows in ranges.filter(|rows| loads.contains(&rows.start)).rev() {
        let mut is_found = false;
        let scanning = history.scan_rows(rows.clone(), &attributes, |batch, _| {
            is_found |= attributes.iter().filter_map(|id| batch.columns.get(id)).any(|column| {
                matches!(column, Column::Integers(days) if days.iter().any(is_unambiguous))
            });
        });
        scanning.await?;
        if is_found {
            return Ok(rows.end);
        }
    }
    Ok(0)
}

/// Returns the first row of each load of `source` that satisfies `predicate`.
pub async fn find_loads<H: History>(
    history: &mut H,
    source: &str,
    predicate: impl Fn(&EarlierLoad) -> bool,
) -> Result<FxHashSet<u64>, H::Error> {
    let loads = history.list_loads(0).await?.into_iter().filter(|load| {
        load.profile.as_ref().is_some_and(|profile| profile.layout.belongs_to(source))
    });
    Ok(loads.filter(predicate).map(|load| load.rows.start).collect())
}

/// Returns whether each row is omitted and has an exact match in a load that satisfies `predicate`.
pub async fn find_exact_matches<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    is_omitted: &[bool],
    predicate: impl Fn(&EarlierLoad) -> bool,
) -> Result<Vec<bool>, LoadError<L::Error>> {
    let source = declarations.options.get_source();
    let loads = find_loads(load, source, predicate).await?;
    let mut has_match = vec![false; is_omitted.len()];
    if !loads.is_empty() && is_omitted.contains(&true) {
        load.set_options(declarations.options.clone());
        let (file, _) = read_new_file(load, index, declarations, source, |_| false).await?;
        let file = NewFile { compared_loads: Some(loads), ..file };
        let (layouts, _) = file.list_layouts(index);
        let mut comparisons = Comparison::prepare_all(load, index, &layouts, &file).await?;
        let is_selected = |row: usize| is_omitted[row];
        let rows = match_selected_rows(load, &mut comparisons, Pass::Exact, &is_selected).await?;
        rows.iter().flat_map(|rows| &rows.row_indexes).for_each(|&row| has_match[row] = true);
    }
    Ok(has_match)
}

/// Runs `pass` for the rows whose index satisfies `is_selected`.
pub async fn match_selected_rows<L: FileLoad>(
    load: &mut L,
    comparisons: &mut [Comparison<'_>],
    pass: Pass,
    is_selected: &dyn Fn(usize) -> bool,
) -> Result<Option<MatchedRows>, L::Error> {
    if comparisons.is_empty() {
        return Ok(None);
    }
    let (mut first_row, mut pairs, mut summary) = (0, Vec::new(), None::<MatchSummary>);
    let scanning = load.scan_file(|batch| {
        let row_count = batch.rows.row_count;
        let mut is_pending = Vec::from_iter((first_row..first_row + row_count).map(is_selected));
        for comparison in &mut *comparisons {
            let indexes = Vec::from_iter((0..row_count).filter(|&index| is_pending[index]));
            for (index, _, stored_row) in comparison.match_rows(pass, batch, indexes) {
                is_pending[index] = false;
                pairs.push((first_row + index, stored_row));
                let (first_position, latest_stored_row) =
                    (batch.positions[index], stored_row.into());
                let row = MatchSummary { row_count: 1, first_position, latest_stored_row };
                summary = Some(summary.map_or(row, |summary| summary.merge(row)));
            }
        }
        first_row += row_count;
    });
    scanning.await?;
    let row_indexes = pairs.iter().map(|&(row, _)| row).collect();
    Ok(summary.map(|summary| MatchedRows { row_indexes, pairs, summary }))
}
