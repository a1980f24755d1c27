//! Computes the result table from the verified totals of a plan's scans.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use super::{BoundPlan, Quantity};
use crate::aggregate::{Aggregate, MeasureTotal};
use crate::query::{HavingColumn, Query, QueryColumn, Term};
use crate::scan::{GroupKey, GroupTotals};
use crate::table::{Cell, CellType, ResultColumn, ResultRow, ResultTable};
use crate::value::Value;
use crate::view::View;

/// The totals of one result group. The sum of [`Quantity::Rows`] is that of `owner_id` if the
/// query aggregates it. Any other quantity that only counts has a sum of 0.
type Totals = BTreeMap<Quantity, MeasureTotal>;

impl BoundPlan {
    /// Returns the query that the plan computes.
    pub fn query(&self) -> &Query {
        &self.query
    }

    /// Builds the result from `scan_totals`, the verifier's output for each of `scans`.
    pub fn build_table(&self, scan_totals: Vec<GroupTotals>) -> ResultTable {
        let query = &self.query;
        let mut rows = Vec::new();
        for (keys, totals) in self.merge_totals(scan_totals) {
            let evaluate = |term| self.evaluate_term(term, &keys, &totals);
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
                rows.push((sort_terms.map(evaluate).collect::<Vec<_>>(), row));
            }
        }
        rows.sort_by(|(left, _), (right, _)| self.compare_rows(left, right));
        let [offset, limit] = [query.offset, query.limit.unwrap_or(u64::MAX)]
            .map(|count| count.try_into().unwrap_or(usize::MAX));
        let columns = query.outputs.iter().map(|output| ResultColumn {
            name: output.name.clone(),
            term: output.term,
            cell_type: self.get_cell_type(output.term),
        });
        ResultTable {
            columns: columns.collect(),
            rows: rows.into_iter().skip(offset).take(limit).map(|(_, row)| row).collect(),
        }
    }

    fn merge_totals(&self, scan_totals: Vec<GroupTotals>) -> BTreeMap<Vec<Value>, Totals> {
        assert_eq!(scan_totals.len(), self.scans.len(), "each scan needs its totals");
        let mut groups = BTreeMap::<_, Totals>::new();
        if self.query.groups.is_empty() {
            groups.insert(Vec::new(), Totals::new());
        }
        let aggregates_owner_id = self.query.aggregates_owner_id();
        for ((scan, role), scan_totals) in self.scans.iter().zip(&self.scan_roles).zip(scan_totals)
        {
            for (key, aggregate) in scan_totals {
                let totals = groups.entry(self.evaluate_keys(&key)).or_default();
                let last_key = self.partitions[key.partition as usize].last();
                let owner_id = last_key.filter(|_| aggregates_owner_id).and_then(Value::as_integer);
                for &quantity in &role.quantities {
                    let total = totals.entry(quantity).or_default();
                    let addend = select_total(quantity, &scan.view, &aggregate, owner_id);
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
    view: &View,
    aggregate: &Aggregate,
    owner_id: Option<i64>,
) -> MeasureTotal {
    match quantity {
        Quantity::Measure(id) => {
            let index = view.definition.measures.binary_search(&id);
            aggregate.measures[index.expect("binding checked that the view has the measure")]
        }
        Quantity::Values(_) | Quantity::Rows => {
            let sum = i128::from(aggregate.count) * i128::from(owner_id.unwrap_or(0));
            MeasureTotal { non_null_count: aggregate.count, sum }
        }
    }
}
