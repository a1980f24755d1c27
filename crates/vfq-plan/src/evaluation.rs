//! Computes the result table from the verified totals of a plan's scans.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::histogram::MAX_STATISTICS_WITH_MARGIN;
use super::result_group::{ResultGroup, Totals};
use super::term_values::{TermError, TermValues};
use super::{BoundPlan, BoundRowScan, Plan, Quantity, Source};
use crate::query::{Formula, HavingColumn, Query, QueryColumn, SortKey, Term};
use crate::table::{Cell, ResultRow, ResultTable};
use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::RowScan;
use vfq_core::scan::{GroupKey, GroupTotals};
use vfq_core::value::Value;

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

/// The reason that the totals of a plan's scans give no result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    /// The result of an operator or a cast is outside the range of its type.
    #[error(
        "a computed number is outside the range of its type: cast it to a wider type, and write \
         NULLIF(divisor, 0) if a divisor can be 0"
    )]
    Overflow,
    /// A histogram is too coarse to determine an order statistic. This plan has finer ones.
    #[error("the histograms of the plan do not determine an order statistic")]
    NeedsRefinement(Plan),
}

/// The groups on which a result depends.
struct DecidingGroups<'a> {
    /// Those of which every formula counts.
    whole: Vec<&'a ResultGroup<'a>>,
    /// Those that count only through `HAVING` and `ORDER BY`.
    dropped: Vec<&'a ResultGroup<'a>>,
}

/// An error, and the groups that cause it.
type Failure<'a> = (EvaluationError, Vec<&'a ResultGroup<'a>>);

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
        get_absolute_sum: &dyn Fn(usize, &GroupKey, usize) -> u128,
    ) -> Evaluation {
        assert_eq!(scan_totals.len(), self.row_scans.len(), "each scan needs its totals");
        let query = &self.query;
        let list_keys = |(index, totals)| self.list_result_keys(index, totals);
        let scan_keys: Vec<_> = scan_totals.iter().enumerate().map(list_keys).collect();
        let groups = self.merge_totals(scan_totals, &scan_keys, get_absolute_sum).into_iter();
        let groups: Vec<_> =
            groups.map(|(keys, totals)| ResultGroup::new(self, keys, totals)).collect();

        let (table, deciding) = match self.select_rows(&groups) {
            Ok((rows, deciding)) => {
                let mut outer_selects = query.outer_selects.iter();
                let rows = outer_selects.try_fold(rows, |rows, outer| outer.evaluate(&rows));
                let columns = query.list_columns(&self.schema);
                let table = rows.map(|rows| ResultTable { columns, rows });
                (table.map_err(|_| EvaluationError::Overflow), deciding)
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
        let (mut cells, mut owner_totals) = (BTreeMap::new(), BTreeMap::new());
        let mut extremes = BTreeMap::new();
        for (group, is_dropped) in deciding {
            let next_index = cells.len();
            let index = *cells.entry(group.keys).or_insert_with(|| {
                let Some(key_index) = owner_key_index else { return next_index };
                let other_keys = (&group.keys[..key_index], &group.keys[key_index + 1..]);
                *owner_totals.entry((other_keys, is_dropped)).or_insert(next_index)
            });
            let formulas = if is_dropped { &selecting_formulas } else { &query.formulas };
            for (source, key, is_maximum) in
                formulas.iter().filter_map(|formula| group.find_extreme(formula))
            {
                extremes.insert((group.keys, source, key), 2 * index + usize::from(is_maximum));
            }
        }
        let find_cell = |keys: &Vec<Value>| cells.get(&keys[..]).copied();
        let list_extreme_indexes = |scan_index: usize| {
            let (scan, sources) = (&self.row_scans[scan_index].scan, &self.sources[scan_index]);
            let groups = scan_totals[scan_index].keys().zip(&scan_keys[scan_index]);
            let indexes = groups.map_while(|(key, keys)| {
                let lookups = sources.iter().filter_map(|&source| {
                    Some(
                        extremes
                            .get(&(keys, source, find_histogram_key(source, scan, key)?))
                            .copied(),
                    )
                });
                lookups.reduce(Option::or)
            });
            indexes.collect()
        };
        Evaluation {
            extreme_indexes: (0..self.row_scans.len()).map(list_extreme_indexes).collect(),
            table,
            cell_indexes: scan_keys
                .iter()
                .map(|keys| keys.iter().map(find_cell).collect())
                .collect(),
        }
    }

    /// Applies `HAVING`, `ORDER BY`, `OFFSET` and `LIMIT` to `groups`.
    fn select_rows<'a>(
        &self,
        groups: &'a [ResultGroup<'a>],
    ) -> Result<(Vec<ResultRow>, DecidingGroups<'a>), Failure<'a>> {
        let query = &self.query;
        let tie_breakers = (0..query.groups.len()).map(Term::Key);
        let tie_breakers =
            tie_breakers.map(|term| SortKey { term, is_descending: false, has_nulls_first: false });
        let sort_keys = Vec::from_iter(query.order.iter().copied().chain(tie_breakers));
        let mut kept = self.evaluate_groups(groups, |group| {
            if !group.evaluate_condition(&query.having)? {
                return Ok(None);
            }
            let sort_cells = sort_keys.iter().map(|key| group.evaluate_term(key.term));
            Ok(Some((sort_cells.collect::<Result<Vec<_>, _>>()?, group)))
        })?;
        kept.sort_by(|(left, _), (right, _)| compare_rows(&sort_keys, left, right));
        let [offset, limit] = [query.offset, query.limit.unwrap_or(u64::MAX)]
            .map(|count| count.try_into().unwrap_or(usize::MAX));
        let returned = kept.iter().skip(offset).take(limit).map(|&(_, group)| group);

        let terms = query.outputs.iter().map(|output| output.term);
        let owner_key_index = self.query.find_owner_key();
        let rows = self.evaluate_groups(returned.clone(), |group| {
            let owner_id = owner_key_index.and_then(|index| group.keys[index].as_integer());
            Ok(Some(ResultRow {
                cells: terms
                    .clone()
                    .map(|term| group.evaluate_term(term))
                    .collect::<Result<_, _>>()?,
                record_counts: group.count_records(terms.clone()),
                owner: owner_id.map(|id| OwnerId(id as u32)),
            }))
        })?;
        let last_row = kept.get(offset.saturating_add(limit).saturating_sub(1));
        let is_candidate = |group: &&ResultGroup| {
            group.may_satisfy_having()
                && last_row.is_none_or(|(row, _)| group.may_precede(&sort_keys, row))
        };
        let candidates = if rows.len() < groups.len() { groups } else { &[] };
        let dropped = candidates.iter().filter(is_candidate).collect();
        Ok((rows, DecidingGroups { whole: returned.collect(), dropped }))
    }

    /// Applies `evaluate` to all `groups`, so that one refinement serves every group that needs it.
    /// A group for which it returns `None` is dropped.
    fn evaluate_groups<'a, T>(
        &self,
        groups: impl IntoIterator<Item = &'a ResultGroup<'a>>,
        evaluate: impl Fn(&'a ResultGroup<'a>) -> Result<Option<T>, TermError>,
    ) -> Result<Vec<T>, Failure<'a>> {
        let histograms = &self.keys.histograms;
        let (mut results, mut coarse_groups, mut coarse_ranges) =
            (Vec::new(), Vec::new(), vec![BTreeMap::new(); histograms.len()]);
        for group in groups {
            match evaluate(group) {
                Ok(None) => continue,
                Ok(Some(result)) => results.push(result),
                Err(TermError::Overflow) => return Err((EvaluationError::Overflow, vec![group])),
                Err(TermError::CoarseHistogram) => coarse_groups.push(group),
            }
            for &(index, range) in &group.coarse_ranges {
                *coarse_ranges[index].entry(range).or_default() += 1;
            }
        }
        if coarse_groups.is_empty() {
            return Ok(results);
        }
        if coarse_ranges.iter().flat_map(BTreeMap::values).sum::<usize>()
            <= MAX_STATISTICS_WITH_MARGIN
        {
            for &(index, range) in coarse_groups.iter().flat_map(|group| &group.nearby_ranges) {
                coarse_ranges[index].entry(range).or_insert(1);
            }
        }
        let group_count = results.len() + coarse_groups.len();
        let resolutions = (histograms.iter().zip(&coarse_ranges)).map(|(histogram, ranges)| {
            histogram.resolution.refine(
                ranges,
                group_count,
                &self.schema[histogram.attribute.index()].value_type,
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

    /// Returns the values of the `GROUP BY` expressions for each group of the scan with `scan_index`.
    fn list_result_keys(&self, scan_index: usize, totals: &GroupTotals) -> Vec<Vec<Value>> {
        let groupings = self.keys.get_groupings(self.sources[scan_index][0]);
        let evaluate_keys = |key: &GroupKey| {
            let get_value = |column| {
                // Attributes are ordered before owner columns.
                let keys = key.values.iter().chain(&self.partitions[key.partition as usize]);
                let entry = groupings.iter().zip(keys).find(|((other, _), _)| **other == column);
                let ((_, grouping), key) = entry.expect("each grouped column has a key");
                grouping.find_start(key)
            };
            self.query.groups.iter().map(|group| group.evaluate(&get_value)).collect()
        };
        totals.keys().map(evaluate_keys).collect()
    }

    /// Adds up `scan_totals` by `scan_keys`, the result group of each of their groups.
    fn merge_totals<'a>(
        &self,
        scan_totals: &'a [GroupTotals],
        scan_keys: &'a [Vec<Vec<Value>>],
        get_absolute_sum: &dyn Fn(usize, &GroupKey, usize) -> u128,
    ) -> BTreeMap<&'a [Value], Totals<'a>> {
        let mut groups = BTreeMap::<&[Value], Totals>::new();
        if self.query.groups.is_empty() {
            groups.insert(&[], Totals::default());
        }
        let aggregates_owner_id = self.query.aggregates_owner_id();
        for (index, BoundRowScan { scan, .. }) in self.row_scans.iter().enumerate() {
            for ((key, aggregate), keys) in scan_totals[index].iter().zip(&scan_keys[index]) {
                let totals = groups.entry(keys).or_default();
                let last_key = self.partitions[key.partition as usize].last();
                let owner_id = last_key.filter(|_| aggregates_owner_id).and_then(Value::as_integer);
                let get_absolute_sum = |measure_index| get_absolute_sum(index, key, measure_index);
                for &source in &self.sources[index] {
                    if !self.is_null_in_histogram(source, scan, key) {
                        add_cell(
                            totals,
                            source,
                            scan,
                            (key, aggregate),
                            owner_id,
                            get_absolute_sum,
                        );
                    }
                }
            }
        }
        groups
    }

    /// Returns whether `source` is a histogram, and `key` is that of NULL in it. Its filter
    /// excludes NULL, so only a false contribution has that key.
    fn is_null_in_histogram(&self, source: Source, scan: &RowScan, key: &GroupKey) -> bool {
        let Quantity::Histogram(attribute) = source.1 else { return false };
        let grouping = &self.keys.get_groupings(source)[&QueryColumn::Attribute(attribute)];
        find_histogram_key(source, scan, key).is_some_and(|key| grouping.find_start(key).is_null())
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

pub(super) fn compare_rows(sort_keys: &[SortKey], left: &[Cell], right: &[Cell]) -> Ordering {
    let cells = sort_keys.iter().zip(left).zip(right);
    let mut orderings = cells.map(|((key, left), right)| key.compare_cells(left, right));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

/// Returns the part of `key` that is a range of the histogram `source`, if that is a histogram.
fn find_histogram_key<'a>(source: Source, scan: &RowScan, key: &'a GroupKey) -> Option<&'a Value> {
    let mut attributes = scan.groups.iter().map(|group| group.attribute);
    key.values.get(attributes.position(|id| source.1 == Quantity::Histogram(id))?)
}

/// Adds the quantity of `source` in one cell of `scan` to `totals`.
fn add_cell<'a>(
    totals: &mut Totals<'a>,
    source: Source,
    scan: &RowScan,
    (key, aggregate): (&'a GroupKey, &Aggregate),
    owner_id: Option<i64>,
    get_absolute_sum: impl Fn(usize) -> u128,
) {
    let addend = match source.1 {
        Quantity::Histogram(_) => {
            if let Some(key) = find_histogram_key(source, scan, key) {
                *totals.histograms.entry(source).or_default().entry(key).or_default() +=
                    aggregate.count;
            }
            return;
        }
        Quantity::Measure(id) => {
            let index =
                scan.measures.binary_search(&id).expect("binding gave the scan its measures");
            totals.get_measure_mut(source).absolute_sum += get_absolute_sum(index) as i128;
            aggregate.measures[index]
        }
        Quantity::Values(_) | Quantity::Rows => {
            let sum = i128::from(aggregate.count) * i128::from(owner_id.unwrap_or(0));
            MeasureTotal { non_null_count: aggregate.count, sum }
        }
    };
    let total = &mut totals.get_measure_mut(source).total;
    *total = (total.checked_add(addend))
        .expect("2^32 owners within MAX_ROW_COUNT and MAX_MAGNITUDE cannot overflow");
}
