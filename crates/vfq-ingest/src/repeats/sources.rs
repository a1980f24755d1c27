//! Compares a file of a named source with the loads that had none.

use rustc_hash::FxHashSet;

use super::comparison::MatchKind;
use super::decision::decide_omission;
use super::index::HistoryIndex;
use super::matches::{MatchSummary, Matches};
use super::new_file::{NewFile, read_new_file};
use super::prefix::Prefix;
use super::profile::Layout;
use super::readings::list_earlier_readings;
use super::selection::Selection;
use super::{Declarations, FileLoad, LoadError, Refusal};
use crate::FileColumns;
use crate::selection::remove_items;

/// Refuses `file` if the rows that `selection` adds depend on whether its uncertain layouts belong
/// to its source.
pub async fn check_uncertain_layouts<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    file: &NewFile,
    layouts: &[&Layout],
    selection: &Selection,
) -> Result<(), LoadError<L::Error>> {
    if layouts.is_empty() {
        return Ok(());
    }
    let mut matches = Matches::new(load, file, None).await?;
    matches.compare_rows(load, index, layouts).await?;
    remove_items(&mut matches.kinds, &selection.is_omitted);
    let kinds = (matches.match_summaries.keys().copied())
        .filter(|&kind| !matches!(decide_omission(kind, declarations, true), Ok(false)));
    match kinds.filter_map(|kind| matches.summarize_kind(kind)).reduce(MatchSummary::merge) {
        Some(repeats) => {
            let evidence = repeats.describe(load).await?;
            Err(LoadError::Refused(Refusal::UncertainSource(evidence).into()))
        }
        None => Ok(()),
    }
}

/// Refuses a file of a named source if the rows that `selection` adds repeat records that were
/// loaded without a source. Leaves other options set in `load`.
pub async fn check_new_source<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    selection: &Selection,
) -> Result<(), LoadError<L::Error>> {
    let source = declarations.options.get_source();
    let has_unnamed_loads = index.list_layouts("").iter().any(|layout| !layout.is_legacy());
    if declarations.is_independent() || source.is_empty() || !has_unnamed_loads {
        return Ok(());
    }
    let columns = check_unnamed_loads(load, index, declarations, selection, None).await?;
    for reading in list_earlier_readings(load, index, declarations, &columns, "").await? {
        let (mut is_changed, _) = reading.find_changed_rows(load, declarations, &columns).await?;
        remove_items(&mut is_changed, &selection.is_omitted);
        if is_changed.contains(&true) {
            check_unnamed_loads(load, index, declarations, selection, Some(reading.loads)).await?;
        }
    }
    Ok(())
}

/// Runs [`check_new_source`] with the options that are set in `load`, for `compared_loads` or all
/// loads without a source. Returns the columns of the file.
async fn check_unnamed_loads<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    selection: &Selection,
    compared_loads: Option<FxHashSet<u64>>,
) -> Result<FileColumns, LoadError<L::Error>> {
    let is_usable = |prefix: &Prefix| {
        compared_loads.as_ref().is_none_or(|loads| loads.contains(&prefix.load.rows.start))
    };
    let (file, prefix) = read_new_file(load, index, declarations, "", is_usable).await?;
    let file = NewFile { compared_loads, ..file };
    let mut matches = Matches::new(load, &file, prefix.as_ref()).await?;
    let prefix_kind = matches.match_summaries.keys().next().copied();
    matches.compare_rows(load, index, &file.list_layouts(index).0).await?;
    matches.kinds[..file.prefix_row_count].fill(prefix_kind);
    remove_items(&mut matches.kinds, &selection.is_omitted);
    let get_summary = |kind| matches.summarize_kind(kind);
    // The keys of two systems can coincide, but then mostly with other values.
    let changed_count = get_summary(MatchKind::ChangedRecord).map_or(0, |rows| rows.row_count);
    let repeats = match get_summary(MatchKind::SameRecord)
        .or(get_summary(MatchKind::Identical))
        .or(get_summary(MatchKind::RespelledFields))
    {
        Some(repeats) if repeats.row_count > changed_count => Some(repeats),
        _ => find_repeats_with_other_key(load, index, &file, selection).await?,
    };
    let Some(repeats) = repeats else { return Ok(file.columns) };
    let evidence = repeats.describe(load).await?;
    Err(LoadError::Refused(Refusal::RepeatsWithoutSource(evidence).into()))
}

/// Returns the rows that `selection` adds although rows with another key have their values. Those
/// store no hash of their other fields, so nothing tells a repeat from a coincidence.
async fn find_repeats_with_other_key<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    file: &NewFile,
    selection: &Selection,
) -> Result<Option<MatchSummary>, LoadError<L::Error>> {
    let (mut layouts, _) = file.list_layouts(index);
    layouts.retain(|layout| file.differs_only_in_key(layout));
    let mut matches = Matches::new(load, file, None).await?;
    matches.compare_rows(load, index, &layouts).await?;
    matches.kinds[..file.prefix_row_count].fill(None);
    remove_items(&mut matches.kinds, &selection.is_omitted);
    let summaries = matches.match_summaries.keys().filter_map(|&kind| matches.summarize_kind(kind));
    Ok(summaries.reduce(MatchSummary::merge))
}
