//! The number of patients on which each value rests, which decides whether it is masked.
//!
//! A value rests on the patients who contribute something other than zero to it. Every count is a
//! lower bound, and 0 stands for a value that rests on nobody. Without a patient key, each record is
//! a patient.
//!
//! An outer aggregate or group rests on each value that it depends on by itself. The exception is a
//! statistic of values that have one [`Signature`], which rests on them together.

mod forms;
mod group;
mod totals;

use std::collections::BTreeSet;

use vfq_core::predicate::Predicate;
use vfq_core::value_set::ValueSet;

pub(super) use self::forms::{Form, Signature};
pub(super) use self::group::GroupTraces;
use self::totals::Sources;
use crate::cell::Cell;
use crate::differences::{Differences, Product};
use crate::query::{HavingColumn, Operation, Operator, OuterColumn, Query, Term};
use crate::term_values::{TermError, TermValues};

/// What a value rests on.
#[derive(Clone)]
pub(super) struct Trace {
    /// The value in terms of aggregates, which shows what remains of a later difference.
    product: Product,
    pub count: u64,
    pub signature: Signature,
    sources: Sources,
    /// Whether the value depends on a window, whose patients other rows have too.
    pub reads_window: bool,
    /// Whether the value is computed, and so can be 0 or NULL although patients contribute to it.
    pub is_formula: bool,
    /// Whether the value is a group's key, or is computed from the value of one.
    pub reads_key: bool,
    /// Whether the value is a count of records or patients, or an outer sum of those.
    is_count: bool,
    /// Whether the value is computed from an aggregate that is 0, like `1 - rate` if `rate` is 0.
    has_zero_operand: bool,
    /// The least [`TermTraces::count_test`] of the conditions that have decided the value, and the
    /// least count of its formulas that have no [`Form`].
    pub test_count: u64,
}

impl Trace {
    /// Returns the trace of `cell`, if that is no function of counts and sums.
    pub fn from_cell(cell: &Cell, count: u64) -> Self {
        let product = Product::from_constant(cell.to_float().unwrap_or(0.0));
        Self {
            product,
            count,
            signature: Signature::from_constant(cell),
            sources: Sources::default(),
            reads_window: false,
            is_formula: false,
            reads_key: false,
            is_count: false,
            has_zero_operand: false,
            test_count: 0,
        }
    }

    /// Returns whether `cell`, which has this trace, is an aggregate that is 0 or is computed from one.
    fn reads_zero(&self, cell: &Cell) -> bool {
        self.signature.form != Form::Constant
            && (self.has_zero_operand || cell.to_float() == Some(0.0))
    }

    /// Returns the count of what a comparison with other values reveals.
    pub fn count_comparison(&self) -> u64 {
        match self.signature.form {
            Form::Constant => self.test_count,
            _ => find_least_count([self.count, self.test_count]),
        }
    }

    /// Traces `cell`, which is interpolated between the two `neighbors`.
    pub fn from_neighbors(
        cell: &Cell,
        neighbors: [(&Cell, &Self); 2],
        differences: &mut Differences,
    ) -> Self {
        let [low, high] = neighbors.map(|value| value.1);
        // Their mean has the same records, and cancels like any value between them.
        Self {
            count: find_least_count([low.count, high.count]),
            sources: low.sources.merge(high.sources),
            ..Self::from_values(cell, &neighbors, Some(0.5), differences)
        }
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
        let get_signature = |term| match self.get_trace(term) {
            Some(trace) => trace.signature,
            None => Signature::from_constant(&self.get_cell(term)),
        };
        let merge_sources = |terms: &[Term]| {
            let sources = terms.iter().filter_map(|&term| Some(self.get_trace(term)?.sources));
            sources.fold(Sources::default(), Sources::merge)
        };
        let mut sources = merge_sources(&operands);
        let mut is_constant =
            operands.iter().all(|&term| get_signature(term).form == Form::Constant);
        let reads_zero = |&term: &Term| {
            self.get_trace(term).is_some_and(|trace| trace.reads_zero(&self.get_cell(term)))
        };
        let mut has_zero_operand = operands.iter().any(reads_zero);
        let mut signature = None;
        let product = match *operation {
            Operation::Cast(operand, _) | Operation::RoundToSingle(operand) => {
                let get_scale = |cell: &Cell| cell.to_decimal().map_or(u8::MAX, |number| number.1);
                let is_exact = matches!(operation, Operation::Cast(..))
                    && get_scale(&cell) >= get_scale(&self.get_cell(operand));
                signature = match get_signature(operand) {
                    signature if is_exact => Some(signature),
                    signature => signature.apply_rounding(None),
                };
                Some(get_product(operand))
            }
            Operation::Round(operand, digits) | Operation::RoundAsDecimal(operand, digits) => {
                signature = get_signature(operand).apply_rounding(Some(digits));
                Some(get_product(operand))
            }
            Operation::Interpolation { neighbors: [low, _], parts, .. } => {
                signature = Some(Signature::new(Form::Ratio, (get_signature(low).hash, parts)));
                None
            }
            Operation::Case(ref branches) => {
                operands.clear();
                let branch = branches.iter().find(|(condition, _)| {
                    operands.extend(condition.columns().into_iter().flat_map(HavingColumn::terms));
                    test_counts.push(self.count_test(condition));
                    self.get_values().evaluate_condition(condition) != Ok(false)
                });
                operands.extend(branch.map(|branch| branch.1));
                reads_key = branch.is_some_and(|branch| self.reads_key(branch.1));
                sources = merge_sources(&Vec::from_iter(branch.map(|branch| branch.1)));
                has_zero_operand = branch.is_some_and(|branch| reads_zero(&branch.1));
                signature = branch.map(|branch| get_signature(branch.1));
                is_constant = signature.is_none_or(|signature| signature.form == Form::Constant);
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
                if matches!(operator, Operator::Add | Operator::Subtract) {
                    remaining_counts.push(sources.count_remainder());
                }
                signature =
                    Signature::apply_operator(operator, get_signature(left), get_signature(right));
                Some(product)
            }
            _ => None,
        };
        let traces = || operands.iter().filter_map(|&term| self.get_trace(term));
        let count = find_least_count(traces().map(|trace| trace.count).chain(remaining_counts));
        if is_constant {
            signature = Some(Signature::from_constant(&cell));
        }
        test_counts.extend(signature.is_none().then_some(count));
        Trace {
            product: (product.filter(|product| !product.is_constant()))
                .unwrap_or_else(|| Trace::from_cell(&cell, 0).product),
            count,
            signature: signature.unwrap_or_else(|| Signature::new(Form::Final, index)),
            sources,
            reads_window: traces().any(|trace| trace.reads_window),
            is_formula: true,
            reads_key,
            is_count: false,
            has_zero_operand,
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
                find_greatest_count(counts)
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
                    find_greatest_count(counts)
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

/// Returns the `result` of a formula with `count`, or NULL for an error that would reveal a value
/// below `min_cell_count`.
pub(super) fn mask_error(
    result: Result<Cell, TermError>,
    count: u64,
    min_cell_count: u64,
) -> Result<Cell, TermError> {
    match result {
        Err(TermError::DivisionByZero) if (1..min_cell_count).contains(&count) => Ok(Cell::Null),
        result => result,
    }
}

/// Returns the least positive one of `counts`, or 0.
pub(super) fn find_least_count(counts: impl IntoIterator<Item = u64>) -> u64 {
    counts.into_iter().filter(|&count| count > 0).min().unwrap_or(0)
}

/// Returns the one of `counts` that masks the least, which is 0 if any is.
pub(super) fn find_greatest_count(counts: impl IntoIterator<Item = u64>) -> u64 {
    counts.into_iter().max_by_key(|&count| (count == 0, count)).unwrap_or(0)
}

impl Query {
    /// Returns false only if every [`selection_count`](crate::table::ResultRow::selection_count) is 0.
    pub fn selects_rows_by_value(&self) -> bool {
        let list_terms = |condition: &Predicate<HavingColumn>| {
            Vec::from_iter(condition.columns().into_iter().flat_map(HavingColumn::terms))
        };
        let is_key = |depth, term| matches!(self.find_origin(depth, term), Some(Term::Key(_)));
        let tests_value = |depth, condition| {
            (list_terms(condition).into_iter())
                .any(|term| !matches!(term, Term::Constant { .. }) && !is_key(depth, term))
        };
        tests_value(0, &self.having)
            || (1..).zip(&self.outer_selects).any(|(depth, outer)| {
                tests_value(depth, &outer.filter)
                    || tests_value(depth, &outer.having)
                    || outer.groups.iter().flatten().any(|&key| self.reads_aggregate(depth, key))
            })
    }

    /// Returns whether `term` of the `SELECT` at `depth` depends on more than keys and literals.
    fn reads_aggregate(&self, depth: usize, term: Term) -> bool {
        let (mut pending, mut visited) = (vec![(depth, term)], BTreeSet::new());
        while let Some((depth, term)) = pending.pop() {
            let get_outer = |depth: usize| Some(&self.outer_selects[depth.checked_sub(1)?]);
            match (term, get_outer(depth)) {
                _ if !visited.insert((depth, term)) => {}
                (Term::Key(_) | Term::Constant { .. }, _) => {}
                (Term::Formula(index), outer) => {
                    let operation =
                        &outer.map_or(&self.formulas, |it| &it.formulas)[index].operation;
                    let operands = operation.list_operands();
                    if operands.is_empty() && !matches!(operation, Operation::Literal(_)) {
                        return true;
                    }
                    pending.extend(operands.into_iter().map(|operand| (depth, operand)));
                }
                (Term::Column { index, .. }, Some(outer)) => {
                    let OuterColumn::Input(index) = outer.columns[index] else { return true };
                    let outputs = get_outer(depth - 1).map_or(&self.outputs, |it| &it.outputs);
                    pending.push((depth - 1, outputs[index].term));
                }
                _ => return true,
            }
        }
        false
    }
}
