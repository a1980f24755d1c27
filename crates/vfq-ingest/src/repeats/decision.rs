//! Applies the user's declarations to the matches of one file.
//!
//! Each stored row matches at most one row of the file, in the attributes that both files have.
//! A file with a key follows `--repeated-rows` for rows that were stored without that key, except that
//! identical rows are always skipped. A new row is refused as a possible correction, until `keep`,
//! `skip-identical` or `skip-equal` is given, in two cases:
//!
//! - It has the date and the unmapped fields of exactly one stored row, which the file does not repeat.
//! - Its date has stored rows that the file does not repeat, and they have another key, or only one
//!   side has a key.

use std::collections::BTreeMap;

use super::comparison::{MatchKind, find_legacy_corrections};
use super::index::HistoryIndex;
use super::matches::{MatchSummary, Matches};
use super::new_file::read_new_file;
use super::overlap::check_overlap;
use super::readings::check_earlier_options;
use super::selection::{MatchedRows, Selection};
use super::sources::check_uncertain_layouts;
use super::timestamps::check_time_spellings;
use super::versions::select_lost_rows;
use super::{Declarations, Evidence, FileLoad, LoadError, Refusal, Uncertainty};
use crate::RepeatedRows;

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
    let refuses_corrections =
        matches!(declarations.options.repeated_rows, None | Some(RepeatedRows::Skip));
    if let Some(match_summary) = unchecked_keys
        && refuses_corrections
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
    // This follows the earlier readings, which omit the repeats that only seem to have other values.
    if refuses_corrections
        && let Some(match_summary) =
            find_legacy_corrections(load, index, &layouts, &file, &selection.is_omitted).await?
    {
        let evidence = match_summary.describe(load).await?;
        return Err(LoadError::Refused(Refusal::PossibleCorrections(evidence).into()));
    }
    if let Some(prefix) = prefix.as_ref().filter(|prefix| prefix.load.may_lack_rows)
        && !has_changed_rows
    {
        select_lost_rows(load, index, declarations, file, prefix, &mut selection).await?;
    }
    Ok(Selection { extended_digests: prefix.map(|prefix| prefix.profile.digests), ..selection })
}

impl Matches<'_> {
    async fn apply_declarations<L: FileLoad>(
        self,
        history: &mut L,
        index: &HistoryIndex,
        declarations: &Declarations<'_>,
    ) -> Result<Selection, LoadError<L::Error>> {
        let has_identical_rows = self.match_summaries.contains_key(&MatchKind::Identical)
            || self.has_ambiguous_matches
            || self.file.columns.key.is_some()
                && self.match_summaries.contains_key(&MatchKind::SameRecord);
        let (mut omitted, mut notices) = (BTreeMap::new(), Vec::new());
        let has_pandas_index = self.file.columns.has_pandas_index;
        // No other action skips the identical rows and adds those with `UnknownFields`.
        let has_uncertain_columns = (has_pandas_index
            || self.match_summaries.contains_key(&MatchKind::Identical))
            && declarations.options.repeated_rows == Some(RepeatedRows::SkipIdentical);
        for (&kind, &match_summary) in &self.match_summaries {
            match decide_omission(kind, declarations, has_identical_rows) {
                Err(_) if kind == MatchKind::UnknownFields && has_uncertain_columns => {}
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
            omitted_pairs: Vec::new(),
            has_incomparable_repeats: false,
        };
        let unknown_cause =
            if has_pandas_index { Uncertainty::PandasIndex } else { Uncertainty::ChangedColumns };
        for (kind, cause) in [
            (MatchKind::RespelledFields, Uncertainty::RespelledFields),
            (MatchKind::UnknownFields, unknown_cause),
        ] {
            if let Some(&summary) = self.match_summaries.get(&kind)
                && !omitted.contains_key(&kind)
                && declarations.options.repeated_rows != Some(RepeatedRows::Keep)
            {
                let rows = self.file.prefix_row_count..self.file.row_count;
                let row_indexes = rows.filter(|&row| self.kinds[row] == Some(kind)).collect();
                let rows = MatchedRows { row_indexes, pairs: Vec::new(), summary };
                selection.decide_uncertain_rows(history, index, declarations, cause, rows).await?;
            }
        }
        let mut rows =
            self.kinds.iter().zip(&selection.is_omitted).skip(self.file.prefix_row_count);
        selection.has_incomparable_repeats =
            rows.any(|(&kind, &is_omitted)| is_omitted && kind == Some(MatchKind::UnknownFields));
        Ok(selection)
    }
}

/// Builds a refusal from its evidence and the names of the newly mapped attributes.
type RefusalBuilder = fn(Evidence, Vec<String>) -> Refusal;

/// Returns whether rows of `kind` are omitted, unless no declaration decides that.
pub fn decide_omission(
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
