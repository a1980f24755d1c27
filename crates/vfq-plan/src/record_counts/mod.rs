//! The number of patients on which each value rests, which decides whether it is masked.
//!
//! A value rests on the patients who contribute something other than zero to it. Every count is a
//! lower bound, and 0 stands for a value that rests on nobody. Without a patient key, each record is
//! a patient.

mod group;

use vfq_core::predicate::Predicate;
use vfq_core::value_set::ValueSet;

pub(super) use self::group::GroupTraces;
use crate::cell::Cell;
use crate::differences::{Differences, Product};
use crate::query::{HavingColumn, Operation, Operator, Query, Term};
use crate::term_values::TermValues;

/// What a value rests on.
#[derive(Clone)]
pub(super) struct Trace {
    /// The value in terms of aggregates, which shows what remains of a later difference.
    product: Product,
    pub count: u64,
    /// Whether the value depends on a window, whose patients other rows have too.
    pub reads_window: bool,
    /// Whether the value is computed, and so can be 0 or NULL although patients contribute to it.
    pub is_formula: bool,
    /// Whether the value is a group's key, or is computed from the value of one.
    pub reads_key: bool,
    /// Whether the value is a count of records or patients, or an outer sum of those.
    is_count: bool,
    /// The least [`TermTraces::count_test`] of the conditions that have decided the value.
    pub test_count: u64,
}

impl Trace {
    /// Returns the trace of `cell`, if that is no function of counts and sums.
    pub fn from_cell(cell: &Cell, count: u64) -> Self {
        let product = Product::from_constant(cell.to_float().unwrap_or(0.0));
        Self {
            product,
            count,
            reads_window: false,
            is_formula: false,
            reads_key: false,
            is_count: false,
            test_count: 0,
        }
    }

    /// Traces `cell`, which is `weight` times the sum of `values`. Without a `weight`, it is another
    /// function of them.
    pub fn from_values(
        cell: &Cell,
        values: &[(&Cell, &Self)],
        weight: Option<f64>,
        differences: &mut Differences,
    ) -> Self {
        let nonzero = Vec::from_iter(
            values.iter().filter(|value| value.0.to_float() != Some(0.0)).map(|value| value.1),
        );
        let variable =
            Vec::from_iter(nonzero.iter().copied().filter(|value| !value.product.is_constant()));
        // Constants and zeros hide no other addend, but can be all that the result reveals.
        let all = Vec::from_iter(values.iter().map(|value| value.1));
        let counts = [&variable, &nonzero, &all].into_iter().map(|values| {
            differences.unite_counts(values.iter().map(|value| (value.count, value.reads_window)))
        });
        let count = counts.into_iter().find(|&count| count > 0).unwrap_or(0);
        let mut trace = Self::from_cell(cell, count);
        trace.reads_window = all.iter().any(|value| value.reads_window);
        trace.is_formula = all.iter().any(|value| value.is_formula);
        trace.is_count = weight == Some(1.0) && all.iter().all(|value| value.is_count);
        let addends = Vec::from_iter(variable.iter().map(|value| &value.product));
        if let Some((product, remaining_count)) =
            weight.and_then(|weight| differences.add_total(&addends, weight))
        {
            (trace.product, trace.count) = (product, find_least_count([count, remaining_count]));
        }
        trace
    }
}

/// Something in which terms have traces.
pub(super) trait TermTraces {
    fn get_values(&self) -> &impl TermValues;

    /// Returns `None` for a key or a constant.
    fn get_trace(&self, term: Term) -> Option<&Trace>;

    fn get_count(&self, term: Term) -> u64 {
        self.get_trace(term).map_or(0, |trace| trace.count)
    }

    fn trace_term(&self, term: Term) -> Trace {
        self.get_trace(term).cloned().unwrap_or_else(|| Trace {
            reads_key: self.reads_key(term),
            ..Trace::from_cell(&self.get_cell(term), 0)
        })
    }

    fn reads_key(&self, term: Term) -> bool {
        self.get_trace(term).map_or(!matches!(term, Term::Constant { .. }), |it| it.reads_key)
    }

    fn get_cell(&self, term: Term) -> Cell {
        self.get_values().evaluate_term(term).unwrap_or(Cell::Null)
    }

    /// Traces the formula with `index`, whose `operation` reads nothing but other terms. A formula
    /// is masked with each of its operands.
    fn trace_formula(
        &self,
        index: usize,
        operation: &Operation,
        differences: &mut Differences,
    ) -> Trace {
        let (mut operands, mut remaining_counts) = (operation.list_operands(), Vec::new());
        let mut test_counts = Vec::new();
        let mut reads_key = operands.iter().any(|&term| self.reads_key(term));
        let get_product = |term| self.trace_term(term).product;
        let cell = self.get_cell(Term::Formula(index));
        let product = match *operation {
            Operation::Cast(operand, _)
            | Operation::RoundToSingle(operand)
            | Operation::Round(operand, _)
            | Operation::RoundAsDecimal(operand, _) => Some(get_product(operand)),
            Operation::Case(ref branches) => {
                operands.clear();
                let branch = branches.iter().find(|(condition, _)| {
                    operands.extend(condition.columns().into_iter().flat_map(HavingColumn::terms));
                    test_counts.push(self.count_test(condition));
                    self.get_values().evaluate_condition(condition) != Ok(false)
                });
                operands.extend(branch.map(|branch| branch.1));
                reads_key = branch.is_some_and(|branch| self.reads_key(branch.1));
                branch.map(|branch| get_product(branch.1))
            }
            Operation::Arithmetic(operator, left, right) => {
                let [left_value, right_value] =
                    [left, right].map(|term| self.get_cell(term).to_float().unwrap_or(0.0));
                let sign = if operator == Operator::Subtract { -1.0 } else { 1.0 };
                let is_difference = sign * left_value * right_value < 0.0;
                let product;
                (product, remaining_counts) = differences.apply_operator(
                    operator,
                    [left, right].map(get_product),
                    is_difference,
                );
                Some(product)
            }
            _ => None,
        };
        let traces = || operands.iter().filter_map(|&term| self.get_trace(term));
        Trace {
            product: (product.filter(|product| !product.is_constant()))
                .unwrap_or_else(|| Trace::from_cell(&cell, 0).product),
            count: find_least_count(traces().map(|trace| trace.count).chain(remaining_counts)),
            reads_window: traces().any(|trace| trace.reads_window),
            is_formula: true,
            reads_key,
            is_count: false,
            test_count: find_least_count(traces().map(|trace| trace.test_count).chain(test_counts)),
        }
    }

    /// Returns the count of the values about which it reveals something that `condition` holds.
    fn count_selection(&self, condition: &Predicate<HavingColumn>) -> u64 {
        match condition {
            Predicate::In(column, set) if is_existence_test(*column, set, self) => 0,
            Predicate::In(column, _) => {
                find_least_count(column.terms().map(|term| self.get_count(term)))
            }
            Predicate::And(operands) => {
                find_least_count(operands.iter().map(|operand| self.count_selection(operand)))
            }
            Predicate::Or(operands) => {
                let holds =
                    |it: &&Predicate<_>| self.get_values().evaluate_condition(it) == Ok(true);
                let counts = operands.iter().filter(holds).map(|it| self.count_selection(it));
                // The operand that reveals the least explains the result.
                counts.max_by_key(|&count| (count == 0, count)).unwrap_or(0)
            }
        }
    }

    /// Returns the count of the values about which the outcome of `condition` reveals something,
    /// whether it holds or fails.
    fn count_test(&self, condition: &Predicate<HavingColumn>) -> u64 {
        let holds = |it: &Predicate<_>| self.get_values().evaluate_condition(it) == Ok(true);
        let outcome = holds(condition);
        match condition {
            Predicate::In(column, set) => match (self.count_selection(condition), *column) {
                // A mask itself reveals that a count is below the threshold, and so below any higher bound.
                (count @ 1.., HavingColumn::Difference(left, right)) => {
                    let mut bounds = [(left, right, -1), (right, left, 1)].into_iter().filter_map(
                        |(term, constant, sign): (_, _, i64)| {
                            // An upper bound on a sum also reveals the tests of its addends.
                            let trace = self.get_trace(term)?;
                            let is_bound = trace.is_count
                                && trace.test_count == 0
                                && matches!(constant, Term::Constant { .. })
                                && set.contains(&sign.into()) == outcome;
                            let limit = self.get_cell(constant).to_float().filter(|_| is_bound)?;
                            let is_inclusive = set.contains(&0.into()) == outcome;
                            let bound =
                                if is_inclusive { limit.floor() + 1.0 } else { limit.ceil() };
                            (self.get_cell(term).to_float()? < bound).then_some(bound as u64)
                        },
                    );
                    count.max(bounds.next().unwrap_or(0))
                }
                (count, _) => count,
            },
            Predicate::And(operands) | Predicate::Or(operands) => {
                let causes = operands.iter().filter(|operand| holds(operand) == outcome);
                let counts = causes.map(|operand| self.count_test(operand));
                if outcome == matches!(condition, Predicate::And(_)) {
                    find_least_count(counts)
                } else {
                    // The operand that reveals the least explains the outcome.
                    counts.max_by_key(|&count| (count == 0, count)).unwrap_or(0)
                }
            }
        }
    }
}

/// Returns whether a test only separates NULL or 0 from other values of an aggregate, as a mask itself does.
fn is_existence_test(
    column: HavingColumn,
    set: &ValueSet,
    traces: &(impl TermTraces + ?Sized),
) -> bool {
    match column {
        _ if column
            .terms()
            .into_iter()
            .any(|term| traces.get_trace(term).is_some_and(|it| it.is_formula)) =>
        {
            false
        }
        HavingColumn::Difference(left, right) if left == right => true,
        HavingColumn::Difference(_, Term::Constant { unscaled: 0, .. })
        | HavingColumn::Difference(Term::Constant { unscaled: 0, .. }, _) => true,
        HavingColumn::Difference(left, Term::Constant { unscaled: 1, scale: 0 }) => {
            matches!(traces.get_cell(left), Cell::Integer(_))
                && set.contains(&0.into()) == set.contains(&1.into())
        }
        _ => *set == ValueSet::non_null(),
    }
}

/// Returns the least positive one of `counts`, or 0.
pub(super) fn find_least_count(counts: impl IntoIterator<Item = u64>) -> u64 {
    counts.into_iter().filter(|&count| count > 0).min().unwrap_or(0)
}

impl Query {
    /// Returns false only if every [`selection_count`](crate::table::ResultRow::selection_count) is 0.
    pub fn selects_rows_by_value(&self) -> bool {
        let outer_selects = (1..).zip(&self.outer_selects);
        let outer_conditions = outer_selects
            .flat_map(|(depth, outer)| [(depth, &outer.filter), (depth, &outer.having)]);
        [(0, &self.having)].into_iter().chain(outer_conditions).any(|(depth, condition)| {
            condition.columns().into_iter().flat_map(HavingColumn::terms).any(|term| {
                !matches!(term, Term::Constant { .. })
                    && !matches!(self.find_origin(depth, term), Some(Term::Key(_)))
            })
        })
    }
}
