//! Compares a file with the loads that were read differently, whose rows its own hashes can miss.
//!
//! If a load had other options, the file is read again with those. If it had another kind of
//! timestamp, only values can be compared, and the user decides about the rows that share them.

use std::collections::BTreeSet;

use chrono::{DateTime, Datelike};
use rustc_hash::FxHashSet;
use vfq_core::schema::ValueType;
use vfq_rows::Column;

use super::comparison::{Comparison, NewFile, Pass};
use super::decision::{MatchSummary, Selection, read_new_file};
use super::index::HistoryIndex;
use super::prefix::{Prefix, has_unhashed_time};
use super::{Declarations, Evidence, FileLoad, History, LoadError, Refusal};
use crate::reading::{Reading, ValueOptions};
use crate::row_hash::hash_rows;
use crate::time_spelling::{SpellingConflict, TimeSpelling};
use crate::{FileColumns, RepeatedRows};

/// Rows of the file that match stored rows.
struct MatchedRows {
    row_indexes: Vec<usize>,
    summary: MatchSummary,
}

/// Rows of the file that match stored rows under the options of their loads.
struct EarlierMatches {
    rows: MatchedRows,
    /// Whether they may be new records of an exporter that has changed its order of day and month.
    is_ambiguous: bool,
}

/// Treats a row that `selection` adds as a changed record if a load has stored it under other options.
pub async fn check_earlier_options<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    columns: &FileColumns,
    selection: &mut Selection,
) -> Result<(), LoadError<L::Error>> {
    for recorded in index.list_value_options(declarations.options.get_source()) {
        let result =
            match_with_options(load, index, declarations, columns, recorded, &selection.is_omitted)
                .await;
        load.set_options(declarations.options.clone());
        let Some(EarlierMatches { rows, is_ambiguous }) = result? else { continue };
        if is_ambiguous {
            let flag = declarations.options.repeated_rows.filter(|_| !declarations.is_action_saved);
            if declarations.accepts_spellings() {
                let notice = "rows added although they match stored rows in another date order";
                selection.notices.push(format!("{notice}: {}", rows.summary.row_count));
                continue;
            }
            if matches!(flag, None | Some(RepeatedRows::Keep))
                || declarations.options.changed_rows.is_none()
            {
                let (evidence, _) = rows.summary.describe(load, columns).await?;
                return Err(LoadError::Refused(Refusal::ChangedDateOrder(evidence).into()));
            }
        }
        if declarations.options.changed_rows.is_none() {
            let (evidence, _) = rows.summary.describe(load, columns).await?;
            return Err(LoadError::Refused(Refusal::ChangedOptions(evidence).into()));
        }
        omit_rows(load, columns, selection, rows, "rows skipped that other options have stored")
            .await?;
    }
    Ok(())
}

/// Refuses a file that has the values of rows whose timestamps cannot be compared with its own,
/// unless `--repeated-rows` decides. `prefix` is the earlier file that it extends.
pub async fn check_time_spellings<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    columns: &FileColumns,
    prefix: Option<&Prefix>,
    selection: &mut Selection,
) -> Result<(), LoadError<L::Error>> {
    if declarations.accepts_spellings() {
        return Ok(());
    }
    let (source, own) = (declarations.options.get_source(), &columns.reading);
    let find_conflict = |(stored, has_local_zone): (TimeSpelling, bool)| {
        let has_local_zone = has_local_zone || own.options.has_local_zone();
        own.time_spellings
            .iter()
            .find_map(|spelling| spelling.find_conflict(stored, has_local_zone))
    };
    let Some(conflict) = index.list_time_spellings(source).filter_map(find_conflict).max() else {
        return Ok(());
    };
    let has_conflict = |reading: &Reading| {
        let has_local_zone = reading.options.has_local_zone();
        reading
            .time_spellings
            .iter()
            .any(|&stored| find_conflict((stored, has_local_zone)).is_some())
    };
    let loads = find_loads(load, source, |reading| reading.is_some_and(has_conflict)).await?;
    let certain_row_count = (prefix.filter(|prefix| !loads.contains(&prefix.load.rows.start)))
        .map_or(0, |prefix| prefix.row_count() as usize);
    let (mut file, _) = read_new_file(load, index, declarations, source, |_| false).await?;
    (file.compared_loads, file.columns.key) = (Some(loads), None);
    let (layouts, _) = file.list_layouts(index);
    let mut comparisons = Comparison::prepare_all(load, index, &layouts, &file).await?;
    let mut match_values = async |is_selected: &dyn Fn(usize) -> bool| {
        match_selected_rows(load, &mut comparisons, Pass::Remaining, is_selected).await
    };
    let is_omitted = &selection.is_omitted;
    match_values(&|row| is_omitted[row] && row < certain_row_count).await?;
    let omitted = match_values(&|row| is_omitted[row] && row >= certain_row_count).await?;
    let added = match_values(&|row| !is_omitted[row]).await?;

    let action = declarations.options.repeated_rows;
    let flag = action.filter(|_| !declarations.is_action_saved);
    // As elsewhere, `skip` decides only if all equal rows are of one kind.
    if flag == Some(RepeatedRows::SkipEqual)
        || action == Some(RepeatedRows::SkipEqual) && columns.key.is_none()
        || flag == Some(RepeatedRows::Skip) && (omitted.is_none() || added.is_none())
    {
        if let Some(rows) = added {
            omit_rows(load, columns, selection, rows, "rows skipped for their values alone")
                .await?;
        }
        return Ok(());
    }
    let keeps_rows = flag == Some(RepeatedRows::Keep) || declarations.keeps_equal_rows();
    let omitted = omitted.filter(|_| conflict == SpellingConflict::FalseMatch);
    let undecided = omitted.into_iter().chain(added.filter(|_| !keeps_rows));
    let Some(summary) = undecided.map(|rows| rows.summary).reduce(MatchSummary::merge) else {
        return Ok(());
    };
    let (evidence, _) = summary.describe(load, columns).await?;
    Err(LoadError::Refused(Refusal::RespelledTimestamps(evidence).into()))
}

/// Returns the rows that are not omitted, and that the `recorded` options turn into stored records of
/// the loads with those options. Leaves other options set in `load`.
async fn match_with_options<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    columns: &FileColumns,
    recorded: Option<&ValueOptions>,
    is_omitted: &[bool],
) -> Result<Option<EarlierMatches>, LoadError<L::Error>> {
    let (source, current) = (declarations.options.get_source(), &columns.reading.options);
    let is_changed = find_changed_rows(load, declarations, columns, source, recorded).await?;
    let is_candidate = |row: usize| is_changed[row] && !is_omitted[row];
    if !(0..is_changed.len()).any(is_candidate) {
        return Ok(None);
    }
    let loads =
        find_loads(load, source, |reading| reading.map(|reading| &reading.options) == recorded)
            .await?;
    let is_usable =
        |prefix: &Prefix| loads.contains(&prefix.load.rows.start) && !prefix.load.may_lack_rows;
    let (file, prefix) = read_new_file(load, index, declarations, source, is_usable).await?;
    let file = NewFile { compared_loads: Some(loads), ..file };
    let row_indexes = Vec::from_iter((0..file.prefix_row_count).filter(|&row| !is_omitted[row]));
    let prefix_rows = prefix.zip(file.first_position).filter(|_| !row_indexes.is_empty()).map(
        |(prefix, first_position)| {
            let (row_count, latest_stored_row) = (row_indexes.len(), prefix.load.rows.start);
            MatchedRows {
                row_indexes,
                summary: MatchSummary { row_count, first_position, latest_stored_row },
            }
        },
    );
    if declarations.keeps_equal_rows() {
        return Ok(prefix_rows.map(|rows| EarlierMatches { rows, is_ambiguous: false }));
    }
    let (layouts, _) = file.list_layouts(index);
    let mut comparisons = Comparison::prepare_all(load, index, &layouts, &file).await?;
    // These rows are matched first, so that no other row takes their stored rows.
    let is_stored = |row: usize| row < file.prefix_row_count || is_omitted[row];
    let is_selected = |row: usize| is_changed[row] && !is_stored(row);
    let skips_equal_rows = declarations.options.repeated_rows == Some(RepeatedRows::SkipEqual)
        && (!declarations.is_action_saved || columns.key.is_none());
    let (mut rows, mut is_matched) = (Vec::new(), vec![false; file.row_count]);
    for pass in [Pass::Exact].into_iter().chain(skips_equal_rows.then_some(Pass::Remaining)) {
        if pass == Pass::Remaining {
            comparisons.retain_mut(Comparison::prepare_remaining_pass);
        }
        let mut match_rows = async |predicate: &dyn Fn(usize) -> bool| {
            let is_pending = |row: usize| !is_matched[row] && predicate(row);
            match_selected_rows(load, &mut comparisons, pass, &is_pending).await
        };
        let (stored, selected) = (match_rows(&is_stored).await?, match_rows(&is_selected).await?);
        for &row in stored.iter().chain(&selected).flat_map(|rows| &rows.row_indexes) {
            is_matched[row] = true;
        }
        rows.extend(selected);
    }
    let rows = prefix_rows.into_iter().chain(rows).reduce(|first, second| MatchedRows {
        row_indexes: [first.row_indexes, second.row_indexes].concat(),
        summary: first.summary.merge(second.summary),
    });
    let is_ambiguous =
        file.prefix_row_count == 0 && file.columns.reading.options.has_other_date_order(current);
    Ok(rows.map(|rows| EarlierMatches { rows, is_ambiguous }))
}

/// Sets the first valid fallback of the `recorded` options, and returns whether that changes the
/// values of each row. The result is empty if there is none, or it equals the file's own options.
pub async fn find_changed_rows<L: FileLoad>(
    load: &mut L,
    declarations: &Declarations<'_>,
    columns: &FileColumns,
    source: &str,
    recorded: Option<&ValueOptions>,
) -> Result<Vec<bool>, L::Error> {
    let (attributes, current) = (&columns.stated_attributes, &columns.reading.options);
    let fallbacks = match recorded {
        Some(options) => options.list_fallbacks(current),
        // The zone of an earlier release is a guess, which only a hash of the time can confirm.
        None if declarations.options.date_format.as_deref().is_some_and(has_unhashed_time) => {
            Vec::new()
        }
        None => current.without_time_zone().list_fallbacks(current),
    };
    // If the stored rows and the file each have a day above 12, the export has changed its order.
    let is_order_confirmed = recorded.is_some_and(|options| options.has_other_date_order(current))
        && has_unambiguous_date(load, source, recorded).await?;
    for options in fallbacks.into_iter().take_while(|options| *options != columns.reading.options) {
        let options = match is_order_confirmed && options.has_other_date_order(current) {
            true => options.override_options(declarations.options.clone()),
            false => options.override_with_fallback(declarations.options, current),
        };
        let mut hashes = Vec::new();
        load.set_options(options.clone());
        if !load.try_scan_file(|batch| hashes.extend(hash_rows(&batch.rows, attributes))).await? {
            continue;
        }
        load.set_options(declarations.options.clone());
        let (mut hashes, mut is_changed) = (hashes.into_iter(), Vec::new());
        let scanning = load.scan_file(|batch| {
            let own_hashes = hash_rows(&batch.rows, attributes).into_iter();
            is_changed.extend(own_hashes.map(|hash| hashes.next() != Some(hash)));
        });
        scanning.await?;
        load.set_options(options);
        return Ok(is_changed);
    }
    Ok(Vec::new())
}

/// Returns whether a load of `source` with the `recorded` options has stored a day above 12.
async fn has_unambiguous_date<H: History>(
    history: &mut H,
    source: &str,
    recorded: Option<&ValueOptions>,
) -> Result<bool, H::Error> {
    let attributes: BTreeSet<_> = (history.attributes().iter())
        .filter(|(_, attribute)| attribute.value_type == ValueType::Date)
        .map(|(id, _)| *id)
        .collect();
    let is_unambiguous = |days: &i64| {
        DateTime::from_timestamp(days.saturating_mul(86_400), 0).is_some_and(|date| date.day() > 12)
    };
    let first_rows =
        find_loads(history, source, |reading| reading.map(|reading| &reading.options) == recorded)
            .await?;
    let mut is_found = false;
    for load in history.list_loads(0).await? {
        if !is_found && first_rows.contains(&load.rows.start) {
            let scanning = history.scan_rows(load.rows, &attributes, |batch, _| {
                is_found |= attributes.iter().filter_map(|id| batch.columns.get(id)).any(|column| {
                    matches!(column, Column::Integers(days) if days.iter().any(is_unambiguous))
                });
            });
            scanning.await?;
        }
    }
    Ok(is_found)
}

/// Returns the first row of each load of `source` whose reading satisfies `predicate`.
pub async fn find_loads<H: History>(
    history: &mut H,
    source: &str,
    predicate: impl Fn(Option<&Reading>) -> bool,
) -> Result<FxHashSet<u64>, H::Error> {
    let loads = history.list_loads(0).await?.into_iter().filter(|load| {
        (load.profile.as_ref()).is_some_and(|profile| {
            profile.layout.belongs_to(source) && predicate(profile.reading.as_ref())
        })
    });
    Ok(loads.map(|load| load.rows.start).collect())
}

/// Runs `pass` for the rows whose index satisfies `is_selected`.
async fn match_selected_rows<L: FileLoad>(
    load: &mut L,
    comparisons: &mut [Comparison<'_>],
    pass: Pass,
    is_selected: &dyn Fn(usize) -> bool,
) -> Result<Option<MatchedRows>, L::Error> {
    if comparisons.is_empty() {
        return Ok(None);
    }
    let (mut first_row, mut row_indexes, mut summary) = (0, Vec::new(), None::<MatchSummary>);
    let scanning = load.scan_file(|batch| {
        let row_count = batch.rows.row_count;
        let mut is_pending = Vec::from_iter((first_row..first_row + row_count).map(is_selected));
        for comparison in &mut *comparisons {
            let indexes = Vec::from_iter((0..row_count).filter(|&index| is_pending[index]));
            for (index, _, stored_row) in comparison.match_rows(pass, batch, indexes) {
                is_pending[index] = false;
                row_indexes.push(first_row + index);
                let (first_position, latest_stored_row) =
                    (batch.positions[index], stored_row.into());
                let row = MatchSummary { row_count: 1, first_position, latest_stored_row };
                summary = Some(summary.map_or(row, |summary| summary.merge(row)));
            }
        }
        first_row += row_count;
    });
    scanning.await?;
    Ok(summary.map(|summary| MatchedRows { row_indexes, summary }))
}

/// Makes `selection` omit `rows` too, and report their number after `notice`.
async fn omit_rows<H: History>(
    history: &mut H,
    columns: &FileColumns,
    selection: &mut Selection,
    MatchedRows { row_indexes, mut summary }: MatchedRows,
    notice: &str,
) -> Result<(), H::Error> {
    selection.notices.push(format!("{notice}: {}", summary.row_count));
    row_indexes.into_iter().for_each(|row| selection.is_omitted[row] = true);
    if let Some(Evidence { row_count, first_position, latest_stored_row, .. }) = selection.repeated
    {
        summary = summary.merge(MatchSummary { row_count, first_position, latest_stored_row });
    }
    selection.repeated = Some(summary.describe(history, columns).await?.0);
    Ok(())
}
