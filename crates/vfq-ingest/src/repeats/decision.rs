//! Runs the comparisons of one file, and applies the user's declarations to their matches.
//!
//! Each stored row matches at most one row of the file, in the attributes that both files have.
//! A file with a key follows `--repeated-rows` for rows that were stored without that key, except that
//! identical rows are always skipped. A new row is refused as a possible correction, until `keep`,
//! `skip-identical` or `skip-equal` is given, in two cases:
//!
//! - It has the date and the unmapped fields of exactly one stored row, which the file does not repeat.
//! - Its date has stored rows that the file does not repeat, and they have another key, or only one
//!   side has a key.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};
use vfq_core::base_schema::SERVICE_DATE;

use super::comparison::{Comparison, MatchKind, NewFile, Pass};
use super::index::HistoryIndex;
use super::overlap::check_overlap;
use super::prefix::{Prefix, PrefixFinder};
use super::profile::{Layout, RowDigests};
use super::readings::{check_earlier_options, list_earlier_readings};
use super::selection::{MatchedRows, Selection};
use super::timestamps::check_time_spellings;
use super::versions::find_versions;
use super::{Declarations, Evidence, FileLoad, History, LoadError, Refusal, Uncertainty};
use crate::error::Position;
use crate::row_hash::{NULL_DATE, hash_rows, list_dates};
use crate::selection::remove_items;
use crate::{FileColumns, RepeatedRows, SourceBatch};

/// The number of batches at the end of a file that are kept in memory.
const KEPT_BATCH_COUNT: usize = 4;

/// The matches of one file.
struct Matches<'a> {
    file: &'a NewFile,
    /// One entry for each row. The rows of the prefix are matched too, so that no later row can
    /// match their stored rows.
    kinds: Vec<Option<MatchKind>>,
    /// The matches of the rows after the prefix.
    match_summaries: BTreeMap<MatchKind, MatchSummary>,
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

/// Decides which rows of the file of `load` repeat earlier files.
pub async fn select_rows<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
) -> Result<Selection, LoadError<L::Error>> {
    let source = declarations.options.get_source();
    let (file, prefix) = read_new_file(load, index, declarations, source, |_| true).await?;
    let (layouts, uncertain_layouts) = file.list_layouts(index);
    let mut matches = Matches::new(load, &file, prefix.as_ref()).await?;
    let unchecked_keys = match declarations.keeps_equal_rows() {
        true => check_overlap(load, index, &file).await.map(|()| None)?,
        false => matches.compare_rows(load, index, &layouts).await?,
    };
    let has_changed_rows = matches.match_summaries.contains_key(&MatchKind::ChangedRecord);
    let mut selection = matches.apply_declarations(load, index, declarations).await?;
    if let Some(match_summary) = unchecked_keys
        && matches!(declarations.options.repeated_rows, None | Some(RepeatedRows::Skip))
    {
        let evidence = match_summary.describe(load).await?;
        return Err(LoadError::Refused(Refusal::UncheckedKeys(evidence).into()));
    }
    if !declarations.keeps_equal_rows() && !declarations.is_independent() {
        check_uncertain_layouts(load, index, declarations, &file, &uncertain_layouts, &selection)
            .await?;
    }
    check_earlier_options(load, index, declarations, &file.columns, &mut selection).await?;
    check_time_spellings(load, index, declarations, &file.columns, prefix.as_ref(), &mut selection)
        .await?;
    if let Some(prefix) = prefix.as_ref().filter(|prefix| prefix.load.may_lack_rows)
        && !has_changed_rows
    {
        select_lost_rows(load, index, declarations, file, prefix, &mut selection).await?;
    }
    Ok(Selection { extended_digests: prefix.map(|prefix| prefix.profile.digests), ..selection })
}

/// Refuses `file` if the rows that `selection` adds depend on whether its uncertain layouts belong
/// to its source.
async fn check_uncertain_layouts<L: FileLoad>(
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

/// Changes `selection` to append the rows of `prefix` that no stored version of `file` has. Under
/// `keep`, an equal row of another file is another record, unless a version has skipped it. Without
/// an action, the file is refused if it has such rows.
async fn select_lost_rows<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    file: NewFile,
    prefix: &Prefix,
    selection: &mut Selection,
) -> Result<(), LoadError<L::Error>> {
    let ((layouts, _), prefix_row_count) = (file.list_layouts(index), file.prefix_row_count);
    let versions = find_versions(load, declarations, prefix).await?;
    let mut file = NewFile { prefix_row_count: 0, ..file };
    let mut match_prefix = async |compared_loads| -> Result<Vec<bool>, LoadError<L::Error>> {
        file.compared_loads = compared_loads;
        let mut matches = Matches::new(load, &file, None).await?;
        matches.compare_rows(load, index, &layouts).await?;
        let kinds = matches.kinds.into_iter().take(prefix_row_count);
        Ok(kinds.map(|kind| kind.is_some_and(|kind| kind != MatchKind::SameFields)).collect())
    };
    let count_matches = |is_stored: &[bool]| is_stored.iter().filter(|&&is_match| is_match).count();
    let mut is_stored = match_prefix(Some(versions.first_rows)).await?;
    if versions.skipped_row_count > 0 {
        let max_match_count = count_matches(&is_stored) + versions.skipped_row_count as usize;
        is_stored = match_prefix(None).await?;
        if count_matches(&is_stored) > max_match_count {
            let refusal = Refusal::AmbiguousLostRows(prefix.load.name.clone());
            return Err(LoadError::Refused(refusal.into()));
        }
    }
    if let Some(summary) = selection.repeated
        && !declarations.keeps_equal_rows()
        && is_stored.contains(&false)
    {
        let summary = MatchSummary { row_count: count_matches(&is_stored), ..summary };
        let evidence = summary.describe(load).await?;
        return Err(LoadError::Refused(Refusal::PossibleRepeats(evidence).into()));
    }
    for (is_omitted, is_stored) in selection.is_omitted.iter_mut().zip(is_stored) {
        *is_omitted &= is_stored;
    }
    selection.recount_repeated_rows();
    Ok(())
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
        let mut is_changed = reading.find_changed_rows(load, declarations, &columns).await?;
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

/// Reads the file of `load`, and finds the earlier file of `source` that it extends, if that
/// satisfies `is_usable`.
pub async fn read_new_file<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    source: &str,
    is_usable: impl Fn(&Prefix) -> bool,
) -> Result<(NewFile, Option<Prefix>), LoadError<L::Error>> {
    let mut finder = PrefixFinder::new(index, declarations, source);
    let (mut row_count, mut first_position, mut end_by_date) = (0, None, FxHashMap::default());
    let mut last_batches = VecDeque::new();
    let scanning = load.scan_file(|batch| {
        finder.add_batch(batch);
        if last_batches.len() == KEPT_BATCH_COUNT {
            last_batches.pop_front();
        }
        last_batches.push_back((row_count, batch.clone()));
        first_position = first_position.or(batch.positions.first().copied());
        end_by_date.extend(list_dates(&batch.rows, &[SERVICE_DATE].into()).zip(row_count + 1..));
        row_count += batch.rows.row_count;
    });
    let columns = scanning.await?;
    let prefix = finder.finish(load).await?.filter(is_usable);
    let prefix_row_count = prefix.as_ref().map_or(0, |prefix| prefix.row_count() as usize);
    let may_lack_rows = prefix.as_ref().is_some_and(|prefix| prefix.load.may_lack_rows);
    end_by_date.retain(|_, end| may_lack_rows || *end > prefix_row_count);
    let dates = end_by_date.into_keys().collect();
    let Declarations { key, is_action_saved, .. } = *declarations;
    let file = NewFile {
        source: source.into(),
        columns,
        key,
        is_action_saved,
        compares_empty_columns: !matches!(
            declarations.options.repeated_rows,
            None | Some(RepeatedRows::Skip)
        ),
        row_count,
        first_position,
        prefix_row_count,
        dates,
        last_batches,
        compared_loads: None,
    };
    Ok((file, prefix))
}

impl<'a> Matches<'a> {
    /// Matches only the rows of `prefix`.
    async fn new<L: FileLoad>(
        load: &mut L,
        file: &'a NewFile,
        prefix: Option<&Prefix>,
    ) -> Result<Self, L::Error> {
        let mut matches = Self {
            file,
            kinds: vec![None; file.row_count],
            match_summaries: BTreeMap::new(),
            unmatched_dates: FxHashMap::default(),
        };
        if let Some((prefix, first_position)) = prefix.zip(file.first_position) {
            matches.add_prefix(load, prefix, first_position).await?;
        }
        Ok(matches)
    }

    /// Matches the other rows with those of `layouts`, and returns [`Self::find_unchecked_keys`].
    async fn compare_rows<L: FileLoad>(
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
        if file.columns.key.is_none()
            && file.columns.has_varying_fields
            && (0..row_count).any(is_unmatched)
        {
            let comparisons =
                Comparison::prepare_corrections(load, index, layouts, file, is_unmatched);
            let mut comparisons = comparisons.await?;
            self.run_passes(load, &mut comparisons).await?;
        }
        Ok(unchecked_keys)
    }

    /// Returns the summary of `kind`, counting only the rows that remain in `self.kinds`.
    fn summarize_kind(&self, kind: MatchKind) -> Option<MatchSummary> {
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

    async fn apply_declarations<H: History>(
        self,
        history: &mut H,
        index: &HistoryIndex,
        declarations: &Declarations<'_>,
    ) -> Result<Selection, LoadError<H::Error>> {
        let has_identical_rows = self.match_summaries.contains_key(&MatchKind::Identical)
            || self.file.columns.key.is_some()
                && self.match_summaries.contains_key(&MatchKind::SameRecord);
        let (mut omitted, mut notices) = (BTreeMap::new(), Vec::new());
        for (&kind, &match_summary) in &self.match_summaries {
            match decide_omission(kind, declarations, has_identical_rows) {
                Ok(is_omitted) => {
                    omitted.extend(is_omitted.then_some((kind, match_summary)));
                    let notice = describe_decision(kind, is_omitted);
                    notices.extend(
                        notice.map(|notice| format!("{notice}: {}", match_summary.row_count)),
                    );
                }
                Err(create_refusal) => {
                    // Without an action, the rows of all later kinds are undecided too.
                    let is_undecided = kind >= MatchKind::Identical
                        && declarations.options.repeated_rows.is_none();
                    let others = self
                        .match_summaries
                        .range(kind..MatchKind::SameFields)
                        .skip(1)
                        .filter(|_| is_undecided);
                    let match_summary =
                        others.map(|(_, &other)| other).fold(match_summary, MatchSummary::merge);
                    let evidence = match_summary.describe(history).await?;
                    let new_names =
                        match_summary.list_new_attributes(history, &self.file.columns).await?;
                    return Err(LoadError::Refused(create_refusal(evidence, new_names).into()));
                }
            }
        }
        let is_omitted = self.kinds.iter().enumerate().map(|(index, kind)| {
            index < self.file.prefix_row_count
                || kind.is_some_and(|kind| omitted.contains_key(&kind))
        });
        let mut selection = Selection {
            is_omitted: is_omitted.collect(),
            extended_digests: None,
            repeated: omitted.values().copied().reduce(MatchSummary::merge),
            notices,
        };
        let kind = MatchKind::RespelledFields;
        if let Some(&summary) = self.match_summaries.get(&kind)
            && !omitted.contains_key(&kind)
            && declarations.options.repeated_rows != Some(RepeatedRows::Keep)
        {
            let rows = self.file.prefix_row_count..self.file.row_count;
            let row_indexes = rows.filter(|&row| self.kinds[row] == Some(kind)).collect();
            let (cause, rows) =
                (Uncertainty::RespelledFields, MatchedRows { row_indexes, summary });
            selection.decide_uncertain_rows(history, index, declarations, cause, rows).await?;
        }
        Ok(selection)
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
    async fn list_new_attributes<H: History>(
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

/// Builds a refusal from its evidence and the names of the newly mapped attributes.
type RefusalBuilder = fn(Evidence, Vec<String>) -> Refusal;

/// Returns whether rows of `kind` are omitted, unless no declaration decides that.
fn decide_omission(
    kind: MatchKind,
    declarations: &Declarations<'_>,
    has_identical_rows: bool,
) -> Result<bool, RefusalBuilder> {
    use MatchKind::*;
    use RepeatedRows::*;
    let is_omitted = match (kind, declarations.options.repeated_rows) {
        (SameRecord | ChangedRecord, _) => true,
        (SameFields, None | Some(Skip)) => {
            return Err(|evidence, _| Refusal::PossibleCorrections(evidence));
        }
        (SameFields, _) => false,
        (MissingValues, _) => return Err(|evidence, _| Refusal::MissingValues(evidence)),
        (_, None) | (UnknownKey, _) => {
            return Err(|evidence, _| Refusal::PossibleRepeats(evidence));
        }
        (_, Some(Keep)) | (DifferentFields, Some(SkipIdentical)) => false,
        (Identical, _) | (_, Some(SkipEqual)) => true,
        // The user says that this file has repeats, and no other rows can be meant.
        (_, Some(Skip)) if !has_identical_rows && !declarations.is_action_saved => true,
        (DifferentFields, _) => return Err(|evidence, _| Refusal::DifferentFields(evidence)),
        // `--uncertain-rows` has to confirm this.
        (RespelledFields, _) => false,
        _ => return Err(|evidence, _| Refusal::UnknownFields(evidence)),
    };
    let drops_values = is_omitted && matches!(kind, ChangedRecord | AdditionalValues);
    if drops_values && declarations.options.changed_rows.is_none() {
        return Err(|evidence, new_names| match new_names.is_empty() {
            true => Refusal::ChangedRecords(evidence),
            false => Refusal::NewAttributes(evidence, new_names),
        });
    }
    Ok(is_omitted)
}

fn describe_decision(kind: MatchKind, is_omitted: bool) -> Option<&'static str> {
    match kind {
        MatchKind::SameFields => Some("rows added although they may correct stored rows"),
        MatchKind::RespelledFields if !is_omitted => None,
        _ if !is_omitted => Some("rows added although stored rows have their values"),
        MatchKind::SameRecord | MatchKind::Identical => None,
        MatchKind::ChangedRecord | MatchKind::AdditionalValues => {
            Some("changed rows skipped, whose stored values remain")
        }
        MatchKind::DifferentFields
        | MatchKind::RespelledFields
        | MatchKind::UnknownFields
        | MatchKind::UnknownKey
        | MatchKind::MissingValues => Some("rows skipped for their values alone"),
    }
}
