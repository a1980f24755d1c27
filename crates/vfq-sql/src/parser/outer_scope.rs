//! Resolves the columns, aggregates and windows of an outer `SELECT`.

use std::cell::RefCell;
use std::collections::BTreeSet;

use sqlparser::ast::{Expr, Function, Ident, WindowSpec, WindowType};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_plan::query::{
    HavingColumn, Operation, OuterColumn, Output, Rank, RowAggregate, ScalarFunction, Statistic,
    Term,
};
use vfq_plan::table::CellType;

use super::aggregate::find_dispersion;
use super::call::Call;
use super::condition::ConditionScope;
use super::error::{Diagnostic, Translation};
use super::term::{GroupScope, build_constant, intern_item};

const FUNCTION_NAMES: &str = "COUNT, SUM, AVG, MIN, MAX, MEDIAN, QUANTILE_CONT, QUANTILE_DISC, \
    PERCENTILE_CONT, PERCENTILE_DISC, STDDEV, VARIANCE, ROUND, NULLIF, COALESCE, LEFT, DATE_TRUNC or a field of a date in an outer SELECT";
/// The most inputs, aggregates and windows of one `SELECT`.
const MAX_COLUMN_COUNT: usize = 200;

/// The part of a [`GroupScope`] that only an outer `SELECT` has.
pub(super) struct OuterScope<'a> {
    pub inner: &'a GroupScope<'a>,
    /// Whether this computes the window functions of `inner`, and so uses its names. Otherwise its
    /// columns are the outputs of `inner`.
    pub is_implicit: bool,
    pub columns: RefCell<Vec<OuterColumn>>,
}

/// The step of the evaluation from which a value is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    Input,
    Aggregate,
    Window,
}

impl<'a> OuterScope<'a> {
    /// Resolves `syntax`, which is no literal, in `scope`, which holds `self`.
    pub fn resolve_term(&self, scope: &GroupScope, syntax: &Expr) -> Translation<Term> {
        if self.is_implicit {
            match self.inner.resolve_term(syntax) {
                Ok(term) => return self.add_inner_term(term),
                Err(error) if !error.has_window => return Err(error),
                Err(_) => {}
            }
        }
        match syntax {
            _ if let Some((function, operand)) = scope.names.split_scalar(syntax)? => {
                let term = scope.resolve_term(operand)?;
                let cell_type = match (function, scope.get_cell_type(term)) {
                    (ScalarFunction::Truncate(Level::Prefix(_)), CellType::Text) => CellType::Text,
                    (ScalarFunction::Truncate(Level::Prefix(_)), _) => {
                        return Err(Diagnostic::unsupported(operand, "text"));
                    }
                    (ScalarFunction::Extract(_), CellType::Date) => CellType::Integer,
                    (_, CellType::Date) => CellType::Date,
                    _ => return Err(Diagnostic::unsupported(operand, "a date")),
                };
                scope.add_formula(Operation::Apply(function, term), cell_type)
            }
            Expr::Identifier(name) if !self.is_implicit => self.resolve_name(name),
            Expr::CompoundIdentifier(parts)
                if let [table, name] = &parts[..]
                    && table.value.eq_ignore_ascii_case(scope.names.table_name) =>
            {
                self.resolve_name(name)
            }
            Expr::Function(function) => {
                let (call, is_distinct) = Call::parse_aggregate(function)?;
                match &*call.name {
                    "round" | "nullif" | "coalesce" => scope.resolve_formula(syntax),
                    _ if self.is_implicit && function.over.is_none() => {
                        Err(Diagnostic::misplaced_window(syntax))
                    }
                    _ => self.resolve_aggregate(scope, function, call, is_distinct),
                }
            }
            _ => scope.resolve_formula(syntax),
        }
    }

    /// Returns the term of the output of `inner` with `index`.
    pub fn add_input(&self, index: usize) -> Translation<Term> {
        let term = self.inner.query.borrow().outputs[index].term;
        self.add_column(OuterColumn::Input(index), self.inner.get_cell_type(term))
    }

    /// Returns a term among whose values are all those of `term`, with its scope.
    pub fn find_source<'b>(
        &self,
        scope: &'b GroupScope<'a>,
        term: Term,
    ) -> Option<(&'b GroupScope<'a>, Term)> {
        let Term::Column { index, .. } = term else { return None };
        match &self.columns.borrow()[index] {
            OuterColumn::Input(index) => {
                Some((self.inner, self.inner.query.borrow().outputs[*index].term))
            }
            OuterColumn::Aggregate(aggregate) | OuterColumn::Window(aggregate, _) => {
                matches!(aggregate.statistic, Statistic::Discrete(_))
                    .then_some((scope, aggregate.operand))
            }
        }
    }

    /// Returns the indexes of the columns that `terms` read through formulas, and through windows,
    /// apart from what they read only through `keys`.
    pub fn list_read_columns(
        &self,
        scope: &GroupScope,
        terms: impl IntoIterator<Item = Term>,
        keys: &[Term],
    ) -> BTreeSet<usize> {
        let (mut pending, mut visited) =
            (Vec::from_iter(terms), BTreeSet::from_iter(keys.iter().copied()));
        let mut indexes = BTreeSet::new();
        while let Some(term) = pending.pop() {
            match term {
                _ if !visited.insert(term) => {}
                Term::Formula(index) => {
                    pending.extend(scope.query.borrow().formulas[index].operation.list_operands());
                }
                Term::Column { index, .. } => {
                    indexes.insert(index);
                    if let OuterColumn::Window(aggregate, keys) = &self.columns.borrow()[index] {
                        pending.extend(list_operands(aggregate, keys));
                    }
                }
                _ => {}
            }
        }
        indexes
    }

    /// Returns the step from which all of `terms` are known.
    pub fn find_step(&self, scope: &GroupScope, terms: impl IntoIterator<Item = Term>) -> Step {
        let indexes = self.list_read_columns(scope, terms, &[]).into_iter();
        let steps = indexes.map(|index| match self.columns.borrow()[index] {
            OuterColumn::Input(_) => Step::Input,
            OuterColumn::Aggregate(_) => Step::Aggregate,
            OuterColumn::Window(..) => Step::Window,
        });
        steps.max().unwrap_or(Step::Input)
    }

    /// Fails unless all of `terms`, which come from `syntax`, are known before `step`.
    pub fn check_step(
        &self,
        scope: &GroupScope,
        syntax: &impl sqlparser::ast::Spanned,
        terms: impl IntoIterator<Item = Term>,
        step: Step,
    ) -> Translation<()> {
        match self.find_step(scope, terms) {
            found if found < step => Ok(()),
            Step::Window => Err(Diagnostic::misplaced_window(syntax)),
            _ => Err(Diagnostic::at(
                syntax,
                "an aggregate cannot be in WHERE, GROUP BY or another aggregate",
            )),
        }
    }

    fn resolve_name(&self, name: &Ident) -> Translation<Term> {
        let names = Vec::from_iter(
            self.inner.query.borrow().outputs.iter().map(|output| output.name.clone()),
        );
        match names.iter().position(|other| other.eq_ignore_ascii_case(&name.value)) {
            Some(index) => self.add_input(index),
            None => Err(Diagnostic::with_span(
                name.span,
                format!("the subquery has no column {name}; its columns are {}", names.join(", ")),
            )),
        }
    }

    fn add_inner_term(&self, term: Term) -> Translation<Term> {
        let output = Output { name: String::new(), term };
        let index = intern_item(&mut self.inner.query.borrow_mut().outputs, output);
        self.add_input(index)
    }

    fn add_column(&self, column: OuterColumn, cell_type: CellType) -> Translation<Term> {
        match intern_item(&mut self.columns.borrow_mut(), column) {
            MAX_COLUMN_COUNT.. => Err(Diagnostic::new(format!(
                "an outer SELECT has more than {MAX_COLUMN_COUNT} columns and aggregates"
            ))),
            index => Ok(Term::Column { index, cell_type }),
        }
    }

    fn resolve_aggregate(
        &self,
        scope: &GroupScope,
        function: &Function,
        call: Call,
        is_distinct: bool,
    ) -> Translation<Term> {
        let (statistic, operand) = resolve_statistic(scope, function, &call, is_distinct)?;
        let operand = scope.convert_percentile_operand(function, operand)?;
        let cell_type = match (statistic, scope.get_cell_type(operand)) {
            (Statistic::Count | Statistic::CountDistinct, _) => CellType::Integer,
            (Statistic::Sum | Statistic::Discrete(_), same)
            | (Statistic::Continuous(_), same @ CellType::Decimal { .. }) => same,
            _ => CellType::Float,
        };
        let filter = call
            .filter
            .map_or(Ok(Predicate::TRUE), |syntax| scope.translate_condition(syntax, true))?;
        let aggregate = RowAggregate { statistic, operand, filter };
        let keep_precision = |term| match statistic {
            Statistic::Continuous(_) if scope.has_single_type([operand]) => {
                scope.round_to_single(term)
            }
            _ => Ok(term),
        };
        let keys = match &function.over {
            None => {
                self.check_step(scope, function, list_operands(&aggregate, &[]), Step::Aggregate)?;
                return keep_precision(
                    self.add_column(OuterColumn::Aggregate(aggregate), cell_type)?,
                );
            }
            Some(WindowType::WindowSpec(WindowSpec {
                window_name: None,
                partition_by,
                order_by,
                window_frame: None,
            })) if order_by.is_empty() => partition_by.iter().map(|key| scope.resolve_term(key)),
            Some(_) => {
                let expected = "OVER () or OVER (PARTITION BY ...), without ORDER BY or a frame";
                return Err(Diagnostic::unsupported(function, expected));
            }
        };
        let keys = keys.collect::<Translation<Vec<_>>>()?;
        self.check_step(scope, function, list_operands(&aggregate, &keys), Step::Window)?;
        keep_precision(self.add_column(OuterColumn::Window(aggregate, keys), cell_type)?)
    }
}

/// Returns the terms that `condition` reads.
pub(super) fn list_condition_terms(condition: &Predicate<HavingColumn>) -> Vec<Term> {
    condition.columns().into_iter().flat_map(HavingColumn::terms).collect()
}

fn list_operands(aggregate: &RowAggregate, keys: &[Term]) -> Vec<Term> {
    [&[aggregate.operand], keys, &list_condition_terms(&aggregate.filter)].concat()
}

/// Returns what `call` computes, and its operand.
fn resolve_statistic(
    scope: &GroupScope,
    function: &Function,
    call: &Call,
    is_distinct: bool,
) -> Translation<(Statistic, Term)> {
    let with_term = |statistic, operand| Ok((statistic, scope.resolve_term(operand)?));
    let with_number = |statistic, operand| Ok((statistic, scope.resolve_number(operand)?));
    match (&*call.name, &call.arguments[..]) {
        ("count", [Some(operand)]) if is_distinct => with_term(Statistic::CountDistinct, operand),
        _ if is_distinct => Err(Diagnostic::unsupported(function, "DISTINCT only in COUNT")),
        ("count", [] | [None]) => Ok((Statistic::Count, build_constant(1.into()))),
        ("count", [Some(operand)]) => with_term(Statistic::Count, operand),
        ("sum", [Some(operand)]) => with_number(Statistic::Sum, operand),
        ("avg", [Some(operand)]) => with_number(Statistic::Average, operand),
        ("min", [Some(operand)]) => with_term(Statistic::Discrete(Rank::MIN), operand),
        ("max", [Some(operand)]) => with_term(Statistic::Discrete(Rank::MAX), operand),
        ("median", [Some(operand)]) => with_number(Statistic::Continuous(Rank::PARTS / 2), operand),
        ("quantile_cont", [Some(operand), Some(fraction)]) => {
            with_number(Statistic::Continuous(scope.parse_quantile(fraction)?), operand)
        }
        ("quantile_disc", [Some(operand), Some(fraction)]) => {
            let rank = Rank::Quantile(scope.parse_quantile(fraction)?);
            with_term(Statistic::Discrete(rank), operand)
        }
        (name, [Some(operand)]) if let Some(dispersion) = find_dispersion(name) => {
            with_number(Statistic::Dispersion(dispersion), operand)
        }
        _ => Err(Diagnostic::unsupported(function, FUNCTION_NAMES)),
    }
}
