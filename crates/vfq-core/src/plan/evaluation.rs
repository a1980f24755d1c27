//! Computes the result table from the verified totals of a plan's scans.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use super::{BoundPlan, BoundRowScan, Quantity};
use crate::aggregate::{Aggregate, MeasureTotal};
use crate::query::{HavingColumn, OwnerColumn, Query, QueryColumn, Term};
use crate::row_scan::RowScan;
use crate::scan::{GroupKey, GroupTotals};
use crate::table::{Cell, CellType, ResultColumn, ResultRow, ResultTable};
use crate::value::Value;

/// The totals of one result group. The sum of [`Quantity::Rows`] is that of `owner_id` if the
/// query aggregates it. Any other quantity that only counts has a sum of 0.
type Totals = BTreeMap<Quantity, MeasureTotal>;

/// A result, and the groups of the scans that its rows depend on.
#[derive(Debug, Clone)]
pub struct Evaluation {
    /// The result.
    pub table: ResultTable,
    /// For each scan and each of its groups in key order, the returned cell that the group adds
    /// to, if any. Returned rows that differ only in a key on `owner_id` count as one cell.
    pub cell_indexes: Vec<Vec<Option<usize>>>,
}

impl BoundPlan {
    /// Returns the query that the plan computes.
    pub fn query(&self) -> &Query {
        &self.query
    }

    /// Builds the result from `scan_totals`, the totals of each of `row_scans`.
    pub fn evaluate(&self, scan_totals: &[GroupTotals]) -> Evaluation {
        let query = &self.query;
        let mut rows = Vec::new();
        let list_keys =
            |totals: &GroupTotals| totals.keys().map(|key| self.evaluate_keys(key)).collect();
        let scan_keys: Vec<Vec<_>> = scan_totals.iter().map(list_keys).collect();
        for (keys, totals) in self.merge_totals(scan_totals, &scan_keys) {
            let evaluate = |term| self.evaluate_term(term, keys, &totals);
            let is_kept = query.having.evaluate(&|column, set| match column {
                HavingColumn::Key(index) => set.contains(&keys[index]),
                HavingColumn::Difference(left, right) => {
                    let ordering = evaluate(left).compare(&evaluate(right));
                    set.contains(&ordering.map_or(Value::Null, |sign| Value::Integer(sign as i64)))
                }
            });
            if is_kept {
                let terms = query.outputs.iter().map(|output| output.term);
                let row = ResultRow {
                    cells: terms.clone().map(evaluate).collect(),
                    record_counts: terms
                        .map(|term| self.get_total(term, &totals).non_null_count)
                        .collect(),
                };
                let sort_terms =
                    query.order.iter().map(|key| key.term).chain((0..keys.len()).map(Term::Key));
                rows.push((sort_terms.map(evaluate).collect::<Vec<_>>(), keys, row));
            }
        }
        rows.sort_by(|(left, ..), (right, ..)| self.compare_rows(left, right));
        let [offset, limit] = [query.offset, query.limit.unwrap_or(u64::MAX)]
            .map(|count| count.try_into().unwrap_or(usize::MAX));
        let columns = query.outputs.iter().map(|output| ResultColumn {
            name: output.name.clone(),
            term: output.term,
            cell_type: self.get_cell_type(output.term),
        });
        let (mut cells, mut returned_rows) = (BTreeMap::new(), Vec::new());
        for (_, keys, row) in rows.into_iter().skip(offset).take(limit) {
            let next_index = cells.len();
            cells.entry(self.omit_owner_id(keys)).or_insert(next_index);
            returned_rows.push(row);
        }
        let find_cell = |keys: &Vec<Value>| cells.get(&self.omit_owner_id(keys)).copied();
        Evaluation {
            table: ResultTable { columns: columns.collect(), rows: returned_rows },
            cell_indexes: scan_keys
                .iter()
                .map(|keys| keys.iter().map(find_cell).collect())
                .collect(),
        }
    }

    fn omit_owner_id<'a>(&self, keys: &'a [Value]) -> Vec<&'a Value> {
        let keys = self.query.groups.iter().zip(keys);
        let keys = keys.filter(|(group, _)| group.column != QueryColumn::Owner(OwnerColumn::Id));
        keys.map(|(_, key)| key).collect()
    }

    /// Adds up `scan_totals` by `scan_keys`, the result group of each of their groups.
    fn merge_totals<'a>(
        &self,
        scan_totals: &[GroupTotals],
        scan_keys: &'a [Vec<Vec<Value>>],
    ) -> BTreeMap<&'a [Value], Totals> {
        assert_eq!(scan_totals.len(), self.row_scans.len(), "each scan needs its totals");
        let mut groups = BTreeMap::<&[Value], Totals>::new();
        if self.query.groups.is_empty() {
            groups.insert(&[], Totals::new());
        }
        let aggregates_owner_id = self.query.aggregates_owner_id();
        for (index, BoundRowScan { scan, .. }) in self.row_scans.iter().enumerate() {
            for ((key, aggregate), keys) in scan_totals[index].iter().zip(&scan_keys[index]) {
                let totals = groups.entry(keys).or_default();
                let last_key = self.partitions[key.partition as usize].last();
                let owner_id = last_key.filter(|_| aggregates_owner_id).and_then(Value::as_integer);
                for &quantity in &self.quantities[index] {
                    let total = totals.entry(quantity).or_default();
                    let addend = select_total(quantity, scan, aggregate, owner_id);
                    *total = total.checked_add(addend).expect(
                        "2^32 owners within MAX_ROW_COUNT and MAX_MAGNITUDE cannot overflow",
                    );
                }
            }
        }
        groups
    }

    /// Returns the value of each `GROUP BY` expression for a group of a scan.
    fn evaluate_keys(&self, key: &GroupKey) -> Vec<Value> {
        let mut owner_keys = self.partitions[key.partition as usize].iter().cloned();
        let keys = self.query.groups.iter().map(|group| {
            let QueryColumn::Attribute(id) = group.column else { return owner_keys.next() };
            let index = self.dimensions.iter().position(|dimension| dimension.attribute == id)?;
            Some(group.evaluate(&self.dimensions[index].level.find_start(&key.values[index])))
        });
        keys.collect::<Option<_>>().expect("each group has a partition key or a dimension")
    }

    fn evaluate_term(&self, term: Term, keys: &[Value], totals: &Totals) -> Cell {
        let MeasureTotal { non_null_count, sum } = self.get_total(term, totals);
        let cell_type = self.get_cell_type(term);
        match term {
            Term::Key(index) => match &keys[index] {
                Value::Null => Cell::Null,
                Value::Text(text) => Cell::Text(text.clone()),
                Value::Integer(stored) => cell_type.build_cell((*stored).into()),
            },
            Term::Constant { unscaled, .. } => cell_type.build_cell(unscaled),
            Term::CountRows | Term::Count(_) => Cell::Integer(non_null_count.into()),
            _ if non_null_count == 0 => Cell::Null,
            Term::Sum(_) | Term::OwnerIdSum => cell_type.build_cell(sum),
            Term::OwnerIdAverage => Cell::Float(sum as f64 / non_null_count as f64),
            Term::Average(id) => {
                let scale = self.catalog.attributes()[id.index()].value_type.numeric_scale();
                Cell::Float(
                    sum as f64 / (non_null_count as f64 * 10f64.powi(scale.unwrap_or(0).into())),
                )
            }
        }
    }

    fn get_total(&self, term: Term, totals: &Totals) -> MeasureTotal {
        totals
            .get(&Quantity::for_term(term, self.catalog.attributes()))
            .copied()
            .unwrap_or_default()
    }

    fn get_cell_type(&self, term: Term) -> CellType {
        term.get_cell_type(&self.query.groups, self.catalog.attributes())
    }

    /// Compares by the sort keys, then by the group keys in ascending order with NULL last.
    fn compare_rows(&self, left: &[Cell], right: &[Cell]) -> Ordering {
        let directions =
            self.query.order.iter().map(|key| (key.is_descending, key.has_nulls_first));
        let directions = directions.chain(std::iter::repeat((false, false)));
        let mut orderings = left.iter().zip(right).zip(directions).map(
            |((left, right), (is_descending, has_nulls_first))| {
                let (ordering, is_reversed) = match left.compare(right) {
                    Some(ordering) => (ordering, is_descending),
                    None => ((*left == Cell::Null).cmp(&(*right == Cell::Null)), has_nulls_first),
                };
                if is_reversed { ordering.reverse() } else { ordering }
            },
        );
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }
}

fn select_total(
    quantity: Quantity,
    scan: &RowScan,
    aggregate: &Aggregate,
    owner_id: Option<i64>,
) -> MeasureTotal {
    match quantity {
        Quantity::Measure(id) => {
            let index = scan.measures.binary_search(&id);
            aggregate.measures[index.expect("binding gave the scan its measures")]
        }
        Quantity::Values(_) | Quantity::Rows => {
            let sum = i128::from(aggregate.count) * i128::from(owner_id.unwrap_or(0));
            MeasureTotal { non_null_count: aggregate.count, sum }
        }
    }
}
