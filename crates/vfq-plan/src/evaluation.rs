//! Computes the result table from the verified totals of a plan's scans.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use vfq_core::aggregate::Aggregate;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::GroupSummary;
use vfq_core::scan::{GroupKey, GroupTotals};
use vfq_core::schema::find_patient_key;
use vfq_core::value_set::ValueSet;

use super::differences::Differences;
use super::histogram::MAX_STATISTICS_WITH_MARGIN;
use super::merging::{AbsoluteSums, ScanGroup, find_histogram_key};
use super::outer_select::{Presence, TracedRow};
use super::parallel::{map_items, sort_items};
use super::record_counts::{GroupTraces, TermTraces, find_least_count};
use super::result_group::ResultGroup;
use super::term_values::{TermError, TermValues};
use super::{BoundPlan, Plan, Quantity, Source};
use crate::cell::Cell;
use crate::query::{Formula, HavingColumn, Query, QueryColumn, SortKey, Term};
use crate::table::{ResultRow, ResultTable};

/// A result, and the groups of the scans that its rows depend on.
#[derive(Debug, Clone)]
pub struct Evaluation {
    /// The result, or the reason that there is none.
    pub table: Result<ResultTable, EvaluationError>,
    /// For each scan and each of its groups in key order, the deciding cell that the group adds
    /// to, if any. That is a returned row, or a dropped one that false contributions may have kept
    /// from being returned or skipped. Without a result, it is a row that causes the error.
    /// Without `LIMIT` and `OFFSET`, the returned rows that differ only in `owner_id` are one cell,
    /// and so are the dropped ones.
    pub cell_indexes: Vec<Vec<Option<usize>>>,
    /// The same, where a cell is the records that have a deciding minimum or maximum. A scan
    /// that is no histogram has no entries.
    pub extreme_indexes: Vec<Vec<Option<usize>>>,
}

/// The reason that the totals of a plan's scans give no result. No mask applies to an error, so none
/// has a count.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    /// The result of an operator or a cast is outside the range of its type.
    #[error(
        "a computed number is outside the range of its type: cast it to a wider type, and write \
         NULLIF(divisor, 0) if a divisor can be 0"
    )]
    Overflow,
    /// A divisor is 0, in a dialect that has no result for that.
    #[error("division by zero: write NULLIF(divisor, 0) to get NULL instead")]
    DivisionByZero,
    /// A histogram is too coarse to determine an order statistic. This plan has finer ones.
    #[error("the histograms of the plan do not determine an order statistic")]
    NeedsRefinement(Plan),
    /// A range of several keys may hold a row of a ranking. The keys among these codes decide it.
    #[error("the ranges of the plan do not show that the omitted codes are less frequent")]
    UndecidedRanking(ValueSet),
    /// SQL would treat the rows without a patient key as one more patient, or `NOT IN` as unknown.
    #[error(
        "some matching rows have no patient_id, which SQL treats as one more patient, and \
         which makes NOT IN unknown: add `patient_id IS NOT NULL` to each SELECT on records"
    )]
    UnkeyedRows,
    /// Some patients may have no index date, and scans cannot put them in a group.
    #[error(
        "some rows that define the index date have no service_date: add `service_date IS \
         NOT NULL` to their condition"
    )]
    UndatedRows,
}

impl EvaluationError {
    /// Returns whether a finer plan may have a result.
    pub fn needs_refinement(&self) -> bool {
        matches!(self, Self::NeedsRefinement(_) | Self::UndecidedRanking(_))
    }
}

/// The indexes of the groups on which a result depends.
struct DecidingGroups {
    /// Those of which every formula counts.
    whole: Vec<usize>,
    /// Those that count only through `HAVING` and `ORDER BY`.
    dropped: Vec<usize>,
}

/// An error, and the indexes of the groups that cause it.
type Failure = (EvaluationError, Vec<usize>);

impl BoundPlan {
    /// Returns the query that the plan computes.
    pub fn query(&self) -> &Arc<Query> {
        &self.query
    }

    /// Builds the result from `scan_totals`, the totals of each of `row_scans`.
    /// `get_absolute_sum` maps a scan's index, a group and a measure's index to the total of the
    /// absolute values of the owners' sums.
    pub fn evaluate(
        &self,
        scan_totals: &[GroupTotals],
        get_absolute_sum: &(dyn Fn(usize, &GroupKey, usize) -> u128 + Sync),
    ) -> Evaluation {
        self.evaluate_scans(scan_totals.iter().map(GroupTotals::iter), &|group, measure_index| {
            get_absolute_sum(group.scan_index as usize, group.key, measure_index)
        })
    }

    /// Like [`Self::evaluate`], for the summary of each group of each scan.
    pub fn evaluate_summaries(&self, scans: &[&BTreeMap<GroupKey, GroupSummary>]) -> Evaluation {
        let magnitudes = Vec::from_iter(
            scans
                .iter()
                .map(|groups| Vec::from_iter(groups.values().map(|group| &group.magnitudes))),
        );
        let totals =
            scans.iter().map(|groups| groups.iter().map(|(key, group)| (key, &group.total)));
        self.evaluate_scans(totals, &|group, measure_index| {
            let magnitudes = magnitudes[group.scan_index as usize][group.group_index as usize];
            magnitudes[measure_index].total_absolute_sum
        })
    }

    fn evaluate_scans<'a>(
        &self,
        scans: impl Iterator<Item = impl ExactSizeIterator<Item = (&'a GroupKey, &'a Aggregate)>>,
        get_absolute_sum: AbsoluteSums,
    ) -> Evaluation {
        let (query, mut scan_groups, mut cell_indexes) = (&self.query, Vec::new(), Vec::new());
        for (scan_index, groups) in (0..).zip(scans) {
            cell_indexes.push(vec![None; groups.len()]);
            scan_groups.extend(groups.zip(0..u32::MAX).map(|((key, total), group_index)| {
                ScanGroup { scan_index, group_index, key, total }
            }));
        }
        assert_eq!(cell_indexes.len(), self.row_scans.len(), "each scan needs its totals");
        let failed_check = [Quantity::ForbiddenUnkeyedRows, Quantity::ForbiddenUndatedRows]
            .into_iter()
            .find(|&check| self.count_checked_rows(check, &scan_groups) > Some(0));
        if let Some(check) = failed_check {
            for &(scan_index, ..) in self.checks.iter().filter(|entry| entry.1 == check) {
                cell_indexes[scan_index].fill(Some(0));
            }
            let table = Err(match check {
                Quantity::ForbiddenUnkeyedRows => EvaluationError::UnkeyedRows,
                _ => EvaluationError::UndatedRows,
            });
            return Evaluation {
                table,
                extreme_indexes: vec![Vec::new(); cell_indexes.len()],
                cell_indexes,
            };
        }
        let unkeyed_row_count = self.count_checked_rows(Quantity::UnkeyedRows, &scan_groups);
        if !self.checks.is_empty() {
            scan_groups.retain(|group| !self.sources[group.scan_index as usize].is_empty());
        }
        let runs = self.sort_groups(&mut scan_groups);
        let mut group_runs = Vec::from_iter(runs.chunk_by(|left, right| left.keys == right.keys));
        if self.masking_scans.is_some() {
            // No certificate covers a masking scan, so a false one must not add a row.
            let has_value = |group: &ScanGroup| !self.is_masking_scan(group.scan_index as usize);
            group_runs.retain(|runs| runs.iter().flat_map(|run| run.scan_groups).any(has_value));
        }
        if query.groups.is_empty() && group_runs.is_empty() {
            group_runs.push(&[]);
        }
        let mut groups = map_items(&group_runs, |runs| self.merge_runs(runs, get_absolute_sum));
        if !self.subtracted_sources.is_empty() && !query.groups.is_empty() {
            let has_rows =
                |group: &ResultGroup| group.get_total(Term::CountRows, None).non_null_count > 0;
            (groups, group_runs) =
                groups.into_iter().zip(group_runs).filter(|pair| has_rows(&pair.0)).unzip();
        }

        let (table, deciding) = match self.select_rows(&groups) {
            Ok((rows, deciding)) => {
                let rows = self.complete_rows(rows, &groups, &deciding.whole);
                let columns = query.list_columns(&self.schema);
                let table = rows.map(|rows| ResultTable { columns, rows, unkeyed_row_count });
                let convert_error = |error| match error {
                    TermError::DivisionByZero => EvaluationError::DivisionByZero,
                    _ => EvaluationError::Overflow,
                };
                (table.map_err(convert_error), deciding)
            }
            Err((error, failing)) => {
                (Err(error), DecidingGroups { whole: failing, dropped: Vec::new() })
            }
        };
        let selecting_formulas = self.list_selecting_formulas();
        let deciding = (deciding.whole.into_iter().map(|group| (group, false)))
            .chain(deciding.dropped.into_iter().map(|group| (group, true)));
        // With `LIMIT` or `OFFSET`, a false row displaces the rows of other owners.
        let owner_key_index =
            self.query.find_owner_key().filter(|_| query.limit.is_none() && query.offset == 0);
        let is_histogram = |sources: &Vec<Source>| {
            sources.iter().any(|source| matches!(source.1, Quantity::Histogram(_)))
        };
        let mut extreme_indexes =
            Vec::from_iter(self.sources.iter().zip(&cell_indexes).map(|(sources, indexes)| {
                if is_histogram(sources) { indexes.clone() } else { Vec::new() }
            }));
        let (mut has_cell, mut cell_count) = (vec![false; groups.len()], 0);
        let mut owner_totals = BTreeMap::new();
        for (group_index, is_dropped) in deciding {
            let group = &groups[group_index];
            // A returned group can occur again as a dropped one, with some of its formulas.
            if std::mem::replace(&mut has_cell[group_index], true) {
                continue;
            }
            let index = owner_key_index.map_or(cell_count, |key_index| {
                let other_keys = (&group.keys[..key_index], &group.keys[key_index + 1..]);
                *owner_totals.entry((other_keys, is_dropped)).or_insert(cell_count)
            });
            cell_count += 1;
            let formulas = if is_dropped { &selecting_formulas } else { &query.formulas };
            let extremes =
                Vec::from_iter(formulas.iter().filter_map(|formula| group.find_extreme(formula)));
            for scan_group in group_runs[group_index].iter().flat_map(|run| run.scan_groups) {
                let (scan_index, position) =
                    (scan_group.scan_index as usize, scan_group.group_index as usize);
                cell_indexes[scan_index][position] = Some(index);
                let extreme = self.sources[scan_index].iter().find_map(|&source| {
                    let key = find_histogram_key(source, &self.keys, scan_group.key)?;
                    extremes.iter().rfind(|extreme| (extreme.0, extreme.1) == (source, key))
                });
                if let Some(&(_, _, is_maximum)) = extreme {
                    extreme_indexes[scan_index][position] =
                        Some(2 * index + usize::from(is_maximum));
                }
            }
        }
        Evaluation { table, cell_indexes, extreme_indexes }
    }

    /// Applies the outer `SELECT`s to `rows`, which are those of the `groups` with `indexes`.
    fn complete_rows(
        &self,
        mut rows: Vec<ResultRow>,
        groups: &[ResultGroup],
        indexes: &[usize],
    ) -> Result<Vec<ResultRow>, TermError> {
        if !self.query.outer_selects.is_empty() {
            let mut differences = Differences::new(self);
            let mut traced_rows = self.trace_rows(rows, groups, indexes, &mut differences)?;
            for outer in &self.query.outer_selects {
                traced_rows = outer.evaluate(traced_rows, &mut differences)?;
            }
            traced_rows.retain(|traced| traced.presence.is_present);
            rows = traced_rows.into_iter().map(|traced| traced.row).collect();
        }
        if !self.counts_patients() && find_patient_key(&self.schema).is_some() {
            // Any number of records can be one patient's.
            for ResultRow { record_counts, selection_count, group_count, .. } in &mut rows {
                let counts = record_counts.iter_mut().chain([selection_count, group_count]);
                counts.for_each(|count| *count = 1.min(*count));
            }
        }
        Ok(rows)
    }

    /// Traces `rows`, which are those of the `groups` with `indexes`. Absent rows follow them for
    /// the other groups, if `HAVING` has tested a value.
    fn trace_rows(
        &self,
        rows: Vec<ResultRow>,
        groups: &[ResultGroup],
        indexes: &[usize],
        differences: &mut Differences,
    ) -> Result<Vec<TracedRow>, TermError> {
        let Query { outputs, having, offset, limit, .. } = &*self.query;
        let returned = BTreeSet::from_iter(indexes);
        let tested = 0..if having.is_true() { 0 } else { groups.len() };
        let dropped = tested.filter(|index| !returned.contains(index)).map(|index| (None, index));
        let (mut traced_rows, terms) = (Vec::new(), outputs.iter().map(|output| output.term));
        for (row, index) in rows.into_iter().map(Some).zip(indexes.iter().copied()).chain(dropped) {
            let traces = GroupTraces::new(&groups[index], index, differences);
            let mut row = row.unwrap_or_else(|| ResultRow {
                cells: terms.clone().map(|term| traces.get_cell(term)).collect(),
                record_counts: Vec::new(),
                selection_count: 0,
                group_count: 0,
                owner: None,
            });
            traces.set_counts(&mut row);
            let presence = Presence::CERTAIN.apply_condition(&traces, having)?;
            let traces = terms.clone().map(|term| traces.trace_term(term)).collect();
            traced_rows.push(TracedRow { row, traces, presence });
        }
        if *offset > 0 || limit.is_some() {
            let test_count = find_least_count(traced_rows.iter().map(|it| it.presence.test_count));
            for (position, TracedRow { presence, .. }) in traced_rows.iter_mut().enumerate() {
                *presence = presence.apply_limit(position < indexes.len(), test_count);
            }
        }
        traced_rows.retain(|traced| traced.presence.is_relevant());
        Ok(traced_rows)
    }

    /// Returns the number of rows that the scans of `check` count, if the plan has any.
    fn count_checked_rows(&self, check: Quantity, groups: &[ScanGroup]) -> Option<u64> {
        let parts = self.checks.iter().filter(|entry| entry.1 == check);
        let counts = parts.map(|&(scan_index, _, is_subtracted)| {
            let groups = groups.iter().filter(|group| group.scan_index as usize == scan_index);
            let count: i128 = groups.map(|group| i128::from(group.total.count)).sum();
            if is_subtracted { -count } else { count }
        });
        counts.reduce(|total, count| total + count).map(|total| total.max(0) as u64)
    }

    /// Applies `HAVING`, `ORDER BY`, `OFFSET` and `LIMIT` to `groups`.
    fn select_rows(
        &self,
        groups: &[ResultGroup],
    ) -> Result<(Vec<ResultRow>, DecidingGroups), Failure> {
        let query = &self.query;
        if let Some(ranges) = &self.keys.code_ranges {
            ranges.check_groups(groups).map_err(|error| (error, Vec::new()))?;
        }
        let tie_breakers = (0..query.groups.len()).map(Term::Key);
        let tie_breakers =
            tie_breakers.map(|term| SortKey { term, is_descending: false, has_nulls_first: false });
        let sort_keys = Vec::from_iter(query.order.iter().copied().chain(tie_breakers));
        let indexes = Vec::from_iter(0..groups.len());
        let mut kept = self.evaluate_groups(groups, &indexes, |index, group| {
            if !group.evaluate_condition(&query.having)? {
                return Ok(None);
            }
            let sort_cells = sort_keys.iter().map(|key| group.evaluate_term(key.term));
            Ok(Some((sort_cells.collect::<Result<Vec<_>, _>>()?, index)))
        })?;
        let [offset, limit] = convert_row_range(query.offset, query.limit);
        let compare = |left: &(Vec<Cell>, usize), right: &(Vec<Cell>, usize)| {
            compare_rows(&sort_keys, &left.0, &right.0).then(left.1.cmp(&right.1))
        };
        let last_index = offset.saturating_add(limit).saturating_sub(1);
        if last_index < kept.len() {
            kept.select_nth_unstable_by(last_index, compare);
            kept.truncate(last_index + 1);
        }
        sort_items(&mut kept, compare);
        let returned =
            Vec::from_iter(kept.iter().skip(offset).take(limit).map(|&(_, index)| index));

        let terms = query.outputs.iter().map(|output| output.term);
        let owner_key_index = self.query.find_owner_key();
        let rows = self.evaluate_groups(groups, &returned, |_, group| {
            let owner_id = owner_key_index.and_then(|index| group.keys[index].as_integer());
            let mut row = ResultRow {
                cells: terms
                    .clone()
                    .map(|term| group.evaluate_term(term))
                    .collect::<Result<_, _>>()?,
                record_counts: Vec::new(),
                selection_count: 0,
                group_count: 0,
                owner: owner_id.map(|id| OwnerId(id as u32)),
            };
            if query.outer_selects.is_empty() {
                GroupTraces::new(group, 0, &mut Differences::new(self)).set_counts(&mut row);
            }
            Ok(Some(row))
        })?;
        let last_row = kept.get(last_index);
        let is_candidate = |group: &ResultGroup| {
            group.may_satisfy_having()
                && last_row.is_none_or(|(row, _)| group.may_precede(&sort_keys, row))
        };
        let candidates = if rows.len() < groups.len() { groups } else { &[] };
        let flags = map_items(candidates, is_candidate).into_iter().enumerate();
        let dropped = flags.filter_map(|(index, is_candidate)| is_candidate.then_some(index));
        Ok((rows, DecidingGroups { whole: returned, dropped: dropped.collect() }))
    }

    /// Applies `evaluate` to the groups at all `indexes`, so that one refinement serves every group that needs it.
    /// A group for which it returns `None` is dropped.
    fn evaluate_groups<T: Send>(
        &self,
        groups: &[ResultGroup],
        indexes: &[usize],
        evaluate: impl Fn(usize, &ResultGroup) -> Result<Option<T>, TermError> + Sync,
    ) -> Result<Vec<T>, Failure> {
        let histograms = &self.keys.histograms;
        let (mut results, mut coarse_groups, mut coarse_ranges) =
            (Vec::new(), Vec::new(), vec![BTreeMap::new(); histograms.len()]);
        let outcomes = map_items(indexes, |&index| evaluate(index, &groups[index]));
        for (&group, outcome) in indexes.iter().zip(outcomes) {
            match outcome {
                Ok(None) => continue,
                Ok(Some(result)) => results.push(result),
                Err(TermError::Overflow) => return Err((EvaluationError::Overflow, vec![group])),
                Err(TermError::DivisionByZero) => {
                    return Err((EvaluationError::DivisionByZero, vec![group]));
                }
                Err(TermError::CoarseHistogram) => coarse_groups.push(group),
            }
            for &(index, range) in &groups[group].coarse_ranges {
                *coarse_ranges[index].entry(range).or_default() += 1;
            }
        }
        if coarse_groups.is_empty() {
            return Ok(results);
        }
        if coarse_ranges.iter().flat_map(BTreeMap::values).sum::<usize>()
            <= MAX_STATISTICS_WITH_MARGIN
        {
            for &(index, range) in
                coarse_groups.iter().flat_map(|&group| &groups[group].nearby_ranges)
            {
                coarse_ranges[index].entry(range).or_insert(1);
            }
        }
        let group_count = results.len() + coarse_groups.len();
        let resolutions = (histograms.iter().zip(&coarse_ranges)).map(|(histogram, ranges)| {
            histogram.resolution.refine(
                ranges,
                group_count,
                QueryColumn::Attribute(histogram.attribute).get_type(&self.schema),
            )
        });
        Err((EvaluationError::NeedsRefinement(Plan::Refined(resolutions.collect())), coarse_groups))
    }

    /// Returns the formulas on which `HAVING` or `ORDER BY` depends.
    fn list_selecting_formulas(&self) -> Vec<Formula> {
        let Query { having, order, formulas, .. } = &*self.query;
        let mut terms = BTreeSet::from_iter(order.iter().map(|key| key.term));
        terms.extend(having.columns().into_iter().flat_map(HavingColumn::terms));
        let mut selecting = Vec::new();
        for (index, formula) in formulas.iter().enumerate().rev() {
            if terms.contains(&Term::Formula(index)) {
                terms.extend(formula.operation.list_operands());
                selecting.push(formula.clone());
            }
        }
        selecting
    }
}

impl SortKey {
    pub(super) fn compare_cells(&self, left: &Cell, right: &Cell) -> Ordering {
        let (ordering, is_reversed) = match left.compare(right) {
            Some(ordering) => (ordering, self.is_descending),
            None => ((*left == Cell::Null).cmp(&(*right == Cell::Null)), self.has_nulls_first),
        };
        if is_reversed { ordering.reverse() } else { ordering }
    }
}

/// Returns the number of rows to skip and to return. Each saturates at `usize::MAX`.
pub(crate) fn convert_row_range(offset: u64, limit: Option<u64>) -> [usize; 2] {
    [offset, limit.unwrap_or(u64::MAX)].map(|count| count.try_into().unwrap_or(usize::MAX))
}

pub(super) fn compare_rows(sort_keys: &[SortKey], left: &[Cell], right: &[Cell]) -> Ordering {
    let cells = sort_keys.iter().zip(left).zip(right);
    let mut orderings = cells.map(|((key, left), right)| key.compare_cells(left, right));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}
