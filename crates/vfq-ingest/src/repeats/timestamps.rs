//! Compares a file with the loads that had another kind of timestamp. Their hashes prove nothing, so
//! the user decides about each match.

use rustc_hash::FxHashSet;

use super::comparison::{Comparison, Pass};
use super::index::HistoryIndex;
use super::new_file::read_new_file;
use super::prefix::Prefix;
use super::readings::{EarlierReading, find_exact_matches, find_loads, match_selected_rows};
use super::selection::{MatchedRows, Selection};
use super::{Declarations, EarlierLoad, FileLoad, LoadError, Uncertainty};
use crate::reading::Reading;
use crate::time_spelling::SpellingConflict;
use crate::{FileColumns, IngestOptions};

/// Applies `--uncertain-rows` to the rows that may repeat such loads. `prefix` is the earlier file
/// that their file extends.
pub async fn check_time_spellings<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    columns: &FileColumns,
    prefix: Option<&Prefix>,
    selection: &mut Selection,
) -> Result<(), LoadError<L::Error>> {
    let (options, own) = (declarations.options, &columns.reading);
    let source = options.get_source();
    // A midnight without an offset has no kind, and so no conflict, but a `Z` can move its date.
    let has_unpaired_midnight = |earlier: &EarlierLoad| {
        earlier.get_reading().is_some_and(|Reading { time_spellings, .. }| {
            columns.midnight_columns.iter().any(|own| own.has_unpaired_utc_time(time_spellings))
        })
    };
    let mut utc_loads = match own.options.has_local_zone() && !columns.midnight_columns.is_empty() {
        true => find_loads(load, source, has_unpaired_midnight).await?,
        false => FxHashSet::default(),
    };
    if utc_loads.is_empty()
        && (index.list_value_options(source).into_iter().flatten()).all(|recorded| {
            own.find_conflict(index.list_time_spellings(source), recorded).is_none()
        })
    {
        return Ok(());
    }
    let loads = find_loads(load, source, |earlier| earlier.find_conflict(own).is_some()).await?;
    let has_other_zone =
        |earlier: &EarlierLoad| earlier.find_conflict(own) == Some(SpellingConflict::FalseMatch);
    let zone_loads = find_loads(load, source, has_other_zone).await?;
    utc_loads.extend(&zone_loads);

    // The rows that are repeats if the times without an offset are in UTC.
    let (mut utc_rows, mut is_shifted) = (Vec::new(), vec![false; selection.is_omitted.len()]);
    if own.options.has_local_zone() && !utc_loads.is_empty() {
        // Such a time is stored with its written date, and with its local date if it has a `Z`.
        for options in [
            IngestOptions { time_zone: Some("UTC".into()), ..options.clone() },
            IngestOptions { assumes_utc: true, ..options.clone() },
        ] {
            let reading = EarlierReading {
                loads: utc_loads.clone(),
                fallbacks: vec![options],
                has_other_timestamps: false,
                has_unknown_columns: false,
            };
            let matches =
                reading.match_rows(load, index, declarations, columns, &selection.is_omitted);
            utc_rows.extend(matches.await?.into_iter().map(|matches| matches.rows));
        }
        load.set_options(options.clone());
        utc_rows.iter().flat_map(|rows| &rows.row_indexes).for_each(|&row| is_shifted[row] = true);
    }

    let mut added_rows = None;
    if !loads.is_empty() && !declarations.skips_equal_rows() {
        let certain_row_count = (prefix.filter(|prefix| !loads.contains(&prefix.load.rows.start)))
            .map_or(0, |prefix| prefix.row_count() as usize);
        let is_omitted = &selection.is_omitted;
        // These rows already have their stored row, and must not take a second one.
        let is_comparable = |earlier: &EarlierLoad| earlier.find_conflict(own).is_none();
        let mut is_paired =
            find_exact_matches(load, index, declarations, is_omitted, is_comparable).await?;
        selection.omitted_pairs.iter().for_each(|&(row, _)| is_paired[row] = true);
        let paired_rows = selection.omitted_pairs.iter().map(|&(_, stored)| stored).collect();
        // Only an exact match in `zone_loads` can be false.
        let has_valid_matches = |earlier: &EarlierLoad| {
            !zone_loads.is_empty()
                && earlier.find_conflict(own) == Some(SpellingConflict::MissedMatch)
        };
        let has_valid_match =
            find_exact_matches(load, index, declarations, is_omitted, has_valid_matches).await?;
        let (mut file, _) = read_new_file(load, index, declarations, source, |_| false).await?;
        (file.compared_loads, file.columns.key) = (Some(loads), None);
        let (layouts, _) = file.list_layouts(index);
        let mut comparisons = Comparison::prepare_all(load, index, &layouts, &file).await?;
        comparisons.iter_mut().for_each(|entry| entry.stored_rows.remove_rows(&paired_rows));
        let mut match_values = async |is_selected: &dyn Fn(usize) -> bool| {
            match_selected_rows(load, &mut comparisons, Pass::Remaining, is_selected).await
        };
        let is_pending = |row: usize| is_omitted[row] && !is_paired[row];
        let is_certain = |row: usize| row < certain_row_count || has_valid_match[row];
        match_values(&|row| is_pending(row) && is_certain(row)).await?;
        let omitted_rows = match_values(&|row| is_pending(row) && !is_certain(row)).await?;
        utc_rows.extend(omitted_rows.filter(|_| !zone_loads.is_empty()));
        if !declarations.keeps_equal_rows() {
            added_rows = match_values(&|row| !is_omitted[row] && !is_shifted[row]).await?;
        }
    }
    for (cause, rows) in [
        (Uncertainty::LocalTimestamps, utc_rows.into_iter().reduce(MatchedRows::merge)),
        (Uncertainty::RespelledTimestamps, added_rows),
    ] {
        if let Some(rows) = rows {
            selection.decide_uncertain_rows(load, index, declarations, cause, rows).await?;
        }
    }
    Ok(())
}
