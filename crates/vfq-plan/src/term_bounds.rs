//! Bounds on the values that a result group could have without some owners' contributions.
//!
//! They show that `HAVING` or `LIMIT` would drop a group whatever owners have falsely added to it.

use std::cmp::Ordering;

use vfq_core::value::Value;

use super::Quantity;
use super::arithmetic::{apply_operator, cast_cell, round_as_decimal, round_cell};
use super::result_group::ResultGroup;
use crate::cell::Cell;
use crate::query::{HavingColumn, Operation, Operator, Rank, SortKey, Term};
use crate::term_values::TermValues;

/// The values that a term could have.
struct TermBounds {
    /// The least and the greatest value other than NULL, if it could have any. An end that is
    /// [`Cell::Null`] is unbounded.
    range: Option<[Cell; 2]>,
    is_nullable: bool,
}

impl TermBounds {
    const UNKNOWN: Self = Self { range: Some([Cell::Null, Cell::Null]), is_nullable: true };

    fn from_cell(cell: Cell) -> Self {
        let is_nullable = cell == Cell::Null;
        Self { range: (!is_nullable).then(|| [cell.clone(), cell]), is_nullable }
    }

    /// Applies a non-decreasing `function`, which returns `None` on overflow.
    fn map(self, function: impl Fn(&Cell) -> Option<Cell>) -> Self {
        let range = self.range.map(|ends| ends.map(|end| function(&end).unwrap_or(Cell::Null)));
        Self { range, ..self }
    }
}

impl ResultGroup<'_> {
    /// Returns false only if no subset of the group's contributions satisfies `HAVING`.
    pub fn may_satisfy_having(&self) -> bool {
        // A predicate has no negation, so assuming that each test passes if it can is conservative.
        self.plan.query.having.evaluate(&|column, set| {
            let TermBounds { range, is_nullable } = match column {
                HavingColumn::Value(term) => self.bound_term(term),
                HavingColumn::Difference(left, right) => self.bound_comparison(left, right),
            };
            let overlaps_set = |ends: [Cell; 2]| {
                let [least, greatest] = ends.map(|end| end.to_value().filter(|end| !end.is_null()));
                let least = least.unwrap_or(Value::MIN_NON_NULL);
                set.ranges().any(|(start, end)| {
                    end.is_none_or(|end| least < *end)
                        && greatest.as_ref().is_none_or(|greatest| start <= greatest)
                })
            };
            (is_nullable && set.contains(&Value::Null)) || range.is_some_and(overlaps_set)
        })
    }

    /// Returns false only if no subset of the group's contributions sorts it before the row that
    /// has the values `row` for `sort_keys`.
    pub fn may_precede(&self, sort_keys: &[SortKey], row: &[Cell]) -> bool {
        let mut orderings = sort_keys.iter().zip(row).filter_map(|(key, cell)| {
            let TermBounds { range, is_nullable } = self.bound_term(key.term);
            let first_end = range.map(|ends| match &ends[usize::from(key.is_descending)] {
                Cell::Null => Ordering::Less,
                end => key.compare_cells(end, cell),
            });
            let null = is_nullable.then(|| key.compare_cells(&Cell::Null, cell));
            first_end.into_iter().chain(null).min()
        });
        orderings.find(|ordering| ordering.is_ne()) == Some(Ordering::Less)
    }

    fn bound_comparison(&self, left: Term, right: Term) -> TermBounds {
        self.bound_operation(left, right, |left, right| {
            let least = left[0].compare(&right[1]).unwrap_or(Ordering::Less);
            let greatest = left[1].compare(&right[0]).unwrap_or(Ordering::Greater);
            [least, greatest].map(|sign| Cell::Integer(sign as i128))
        })
    }

    fn bound_operation(
        &self,
        left: Term,
        right: Term,
        combine_ranges: impl Fn([Cell; 2], [Cell; 2]) -> [Cell; 2],
    ) -> TermBounds {
        let [left, right] = [left, right].map(|term| self.bound_term(term));
        TermBounds {
            range: left.range.zip(right.range).map(|(left, right)| combine_ranges(left, right)),
            is_nullable: left.is_nullable || right.is_nullable,
        }
    }

    fn bound_term(&self, term: Term) -> TermBounds {
        let Term::Formula(index) = term else { return self.bound_plain_term(term, None) };
        let formula = &self.plan.query.formulas[index];
        let cell_type = formula.cell_type;
        match formula.operation {
            Operation::Literal(ref value) => TermBounds::from_cell(cell_type.convert_value(value)),
            Operation::Filter { aggregate, filter_index } => {
                self.bound_plain_term(aggregate, Some(filter_index))
            }
            Operation::OrderStatistic { rank, .. } => {
                let range = match (self.evaluate_term(term), rank) {
                    (Ok(Cell::Null), _) => None,
                    (Ok(least), Rank::MIN) => Some([least, Cell::Null]),
                    (Ok(greatest), Rank::MAX) => Some([Cell::Null, greatest]),
                    _ => return TermBounds::UNKNOWN,
                };
                TermBounds { range, is_nullable: true }
            }
            Operation::Cast(operand, _) => {
                self.bound_term(operand).map(|end| cast_cell(end, cell_type))
            }
            Operation::Round(operand, digits) => {
                self.bound_term(operand).map(|end| round_cell(end, digits.into(), cell_type))
            }
            Operation::RoundAsDecimal(operand, digits) => {
                self.bound_term(operand).map(|end| round_as_decimal(end, digits.into(), cell_type))
            }
            Operation::Arithmetic(operator @ Operator::Add, left, right) => {
                self.bound_operation(left, right, |left, right| {
                    let sums = [0, 1]
                        .map(|end| apply_operator(operator, &left[end], &right[end], cell_type));
                    sums.map(|sum| sum.unwrap_or(Cell::Null))
                })
            }
            Operation::Arithmetic(..)
            | Operation::Case(_)
            | Operation::Dispersion { .. }
            | Operation::HistogramSum { .. }
            | Operation::Interpolation { .. }
            | Operation::Apply(..)
            | Operation::RoundToSingle(_) => TermBounds::UNKNOWN,
        }
    }

    fn bound_plain_term(&self, term: Term, filter_index: Option<usize>) -> TermBounds {
        let Ok(cell) = self.evaluate_filtered_term(term, filter_index) else {
            return TermBounds::UNKNOWN;
        };
        match term {
            _ if !term.is_aggregate() || cell == Cell::Null => TermBounds::from_cell(cell),
            Term::CountRows | Term::CountPatients | Term::Count(_) => {
                TermBounds { range: Some([Cell::Integer(0), cell]), is_nullable: false }
            }
            Term::Sum(id) => {
                let source = (filter_index, Quantity::Measure(id));
                let measure = self.totals.get_measure(source);
                let (sum, absolute_sum) = (measure.total.sum, measure.absolute_sum);
                let cell_type = self.plan.query.get_cell_type(term, &self.plan.schema);
                // These are the totals of the negative and of the positive contributions.
                let ends = [(sum - absolute_sum) / 2, (sum + absolute_sum) / 2];
                let range = Some(ends.map(|end| cell_type.build_cell(end)));
                TermBounds { range, is_nullable: true }
            }
            _ => TermBounds::UNKNOWN,
        }
    }
}
