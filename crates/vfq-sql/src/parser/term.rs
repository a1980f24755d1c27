//! Resolves the expressions that have a value for each group, and conditions on them.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::collections::{BTreeSet, HashMap};

use rust_decimal::Decimal;
use sqlparser::ast::{BinaryOperator, Expr};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{
    Formula, GroupExpression, HavingColumn, Operation, Query, QueryColumn, Scalar, ScalarFunction,
    Term,
};
use vfq_plan::table::CellType;

use super::condition::{ConditionScope, Test};
use super::error::{Diagnostic, Translation};
use super::group_expression::unify_types;
use super::literal::{Literal, Position};
use super::outer_scope::OuterScope;
use super::scalar::{Scope, strip_parentheses};
use super::value_test::{Subject, select_nulls, select_orderings};

/// The deepest nesting of operators and calls around an aggregate.
const MAX_TERM_DEPTH: usize = 64;
/// The most formulas of a statement. Each is evaluated in every group.
const MAX_FORMULAS: usize = 1_000;

/// The names that the outputs and the clauses after `GROUP BY` can use.
pub(super) struct GroupScope<'a> {
    pub names: &'a Scope<'a>,
    /// Has the outputs, groups, aggregate filters and formulas that were resolved so far.
    pub query: RefCell<Query>,
    /// The columns whose names were resolved as aliases so far. Empty for a legacy statement.
    pub shadowed_columns: RefCell<BTreeSet<QueryColumn>>,
    /// Present if this is an outer `SELECT`.
    pub outer: Option<OuterScope<'a>>,
    /// The indexes of the outputs with a window function, which only an outer `SELECT` resolves.
    pub window_outputs: RefCell<BTreeSet<usize>>,
    /// The term of each syntax node, by address. `IN` and `BETWEEN` resolve their subject repeatedly.
    terms: RefCell<HashMap<*const Expr, Term>>,
    depth: Cell<usize>,
}

impl<'a> GroupScope<'a> {
    pub fn new(names: &'a Scope<'a>, groups: Vec<GroupExpression>) -> Self {
        let query = Query { groups, ..Query::default() }.into();
        Self {
            names,
            query,
            shadowed_columns: RefCell::default(),
            outer: None,
            window_outputs: RefCell::default(),
            terms: RefCell::default(),
            depth: Cell::default(),
        }
    }

    /// Resolves `syntax`, where only a grouped column takes precedence over an alias.
    pub fn resolve_term(&self, syntax: &Expr) -> Translation<Term> {
        let syntax = strip_parentheses(syntax);
        if let Some(&term) = self.terms.borrow().get(&std::ptr::from_ref(syntax)) {
            return Ok(term);
        } else if self.depth.get() + count_chained_operators(syntax) >= MAX_TERM_DEPTH {
            return Err(Diagnostic::new(format!(
                "an expression has more than {MAX_TERM_DEPTH} levels"
            )));
        }
        self.depth.update(|depth| depth + 1);
        let result =
            self.resolve_new_term(syntax).or_else(|error| self.resolve_alias(syntax)?.ok_or(error));
        self.depth.update(|depth| depth - 1);
        result.inspect(|&term| self.terms.borrow_mut().extend([(std::ptr::from_ref(syntax), term)]))
    }

    /// Returns the term of the last resolved output whose alias is `syntax`.
    pub fn find_alias(&self, syntax: &Expr) -> Translation<Option<Term>> {
        let outputs = &self.query.borrow().outputs;
        let mut indexes = self.names.list_aliases(syntax).map(|alias| alias.output_index);
        match indexes.find(|&index| index < outputs.len()) {
            Some(index) if self.window_outputs.borrow().contains(&index) => {
                Err(Diagnostic::misplaced_window(syntax))
            }
            index => Ok(index.map(|index| outputs[index].term)),
        }
    }

    /// Like [`Self::find_alias`], and records the column that the alias shadows.
    fn resolve_alias(&self, syntax: &Expr) -> Translation<Option<Term>> {
        let Some(term) = self.find_alias(syntax)? else { return Ok(None) };
        if let (Expr::Identifier(name), false) = (syntax, self.names.is_legacy) {
            let column = QueryColumn::find(self.names.schema, &name.value.to_ascii_lowercase());
            self.shadowed_columns.borrow_mut().extend(column);
        }
        Ok(Some(term))
    }

    /// Returns the term of the formula, which is added unless the query has it.
    pub fn add_formula(&self, operation: Operation, cell_type: CellType) -> Translation<Term> {
        match intern_item(&mut self.query.borrow_mut().formulas, Formula { operation, cell_type }) {
            MAX_FORMULAS.. => Err(Diagnostic::new(format!(
                "the statement computes more than {MAX_FORMULAS} values for each group"
            ))),
            index => Ok(Term::Formula(index)),
        }
    }

    pub fn get_cell_type(&self, term: Term) -> CellType {
        self.query.borrow().get_cell_type(term, self.names.schema)
    }

    /// Resolves `syntax`, which must be a number.
    pub fn resolve_number(&self, syntax: &Expr) -> Translation<Term> {
        if let Some(operand) =
            self.names.parameter_types.and_then(|types| types.record_operand(syntax))
        {
            return Ok(operand);
        }
        let term =
            Some(self.resolve_term(syntax)?).filter(|&term| self.get_cell_type(term).is_number());
        term.ok_or_else(|| Diagnostic::unsupported(syntax, "a number"))
    }

    fn resolve_new_term(&self, syntax: &Expr) -> Translation<Term> {
        if let Some(literal) = Literal::parse(syntax)? {
            return self.resolve_literal(syntax, &literal);
        } else if let Some(outer) = &self.outer {
            return outer.resolve_term(self, syntax);
        }
        match self.names.try_translation(|| self.names.resolve_group_expression(syntax)) {
            Ok(expression) if let Some(key) = self.find_key(&expression) => Ok(key),
            Ok(expression)
                if expression.as_scalar().is_some() || matches!(syntax, Expr::Identifier(_)) =>
            {
                let hint = "must be in GROUP BY or inside an aggregate";
                Err(Diagnostic::at(
                    syntax,
                    format!("row selection is not supported: `{syntax}` {hint}"),
                ))
            }
            Err(error) if !error.is_outside_rows => Err(error),
            _ => self.resolve_formula(syntax),
        }
    }

    /// A function of a grouped column becomes a key at its first use, which divides no group.
    pub fn find_key(&self, expression: &GroupExpression) -> Option<Term> {
        let groups = &mut self.query.borrow_mut().groups;
        let is_determined = groups.contains(expression)
            || expression.as_scalar().is_some_and(|scalar| {
                groups.contains(&GroupExpression::Scalar(Scalar::new(scalar.column, Level::Exact)))
            });
        is_determined.then(|| Term::Key(intern_item(groups, expression.clone())))
    }

    /// Returns the innermost scope with a term among whose values are all those of `term`.
    pub fn find_origin(&self, term: Term) -> (&GroupScope<'a>, Term) {
        match self.outer.as_ref().and_then(|outer| outer.find_source(self, term)) {
            Some((scope, source)) => scope.find_origin(source),
            None => (self, term),
        }
    }

    /// Returns the scalar whose results `term` has: a key, or the column of an order statistic.
    fn find_scalar(&self, term: Term) -> Option<Scalar> {
        let query = self.query.borrow();
        match term {
            Term::Key(index) => query.groups[index].as_scalar(),
            Term::Formula(index)
                if let Operation::OrderStatistic { attribute, .. } =
                    query.formulas[index].operation =>
            {
                Some(Scalar::new(QueryColumn::Attribute(attribute), Level::Exact))
            }
            _ => None,
        }
    }

    /// If `term` is a `CASE` key that returns one scalar of a code or else constants, returns the
    /// scalar and the constants that are not among its possible results.
    fn find_code_results(&self, syntax: &Expr, term: Term) -> Option<(Scalar, ValueSet)> {
        let (Term::Key(index), false) = (term, self.names.is_legacy) else { return None };
        let query = self.query.borrow();
        let key = Some(&query.groups[index]).filter(|key| key.as_scalar().is_none())?;
        let (mut pending, mut scalar, mut constants) = (vec![key], None, Vec::new());
        while let Some(expression) = pending.pop() {
            match expression {
                GroupExpression::Scalar(other) if scalar.is_some_and(|first| first != *other) => {
                    return None;
                }
                GroupExpression::Scalar(other) => scalar = Some(*other),
                GroupExpression::Constant(value, _) => constants.push(value.clone()),
                GroupExpression::Case(branches, _) => {
                    pending.extend(branches.iter().map(|(_, result)| result))
                }
            }
        }
        let scalar: Scalar = scalar?;
        matches!(scalar.column.get_type(self.names.schema), ValueType::Code { .. })
            .then(|| (scalar, self.select_labels(syntax, scalar, constants)))
    }

    /// Like [`Self::find_code_results`], for a formula that returns one scalar of a text column,
    /// through `LEFT`, `COALESCE`, `NULLIF` or `CASE`, or else constants.
    fn find_formula_results(&self, syntax: &Expr, term: Term) -> Option<(Scalar, ValueSet)> {
        if self.names.is_legacy
            || !matches!(term, Term::Formula(_))
            || self.find_scalar(term).is_some()
        {
            return None;
        }
        let (mut scalars, mut constants) = (Vec::new(), Vec::new());
        let (mut pending, mut visited) = (vec![(self, term, u8::MAX)], BTreeSet::new());
        while let Some((scope, term, length)) = pending.pop() {
            let (scope, term) = scope.find_origin(term);
            let query = scope.query.borrow();
            let mut expressions = Vec::new();
            match term {
                _ if !visited.insert((std::ptr::from_ref(scope), term, length)) => {}
                Term::Key(index) => expressions.push(query.groups[index].clone()),
                _ if let Some(scalar) = scope.find_scalar(term) => {
                    expressions.push(GroupExpression::Scalar(scalar))
                }
                Term::Formula(index) => match &query.formulas[index].operation {
                    &Operation::Apply(ScalarFunction::Truncate(Level::Prefix(other)), operand) => {
                        pending.push((scope, operand, length.min(other)))
                    }
                    Operation::Case(branches) => {
                        pending.extend(branches.iter().map(|branch| (scope, branch.1, length)))
                    }
                    Operation::Literal(value) => {
                        expressions.push(GroupExpression::Constant(value.clone(), CellType::Text))
                    }
                    _ => return None,
                },
                _ => return None,
            }
            let prefix = ScalarFunction::Truncate(Level::Prefix(length));
            while let Some(expression) = expressions.pop() {
                match expression {
                    GroupExpression::Scalar(scalar) => {
                        let is_shorter = length == u8::MAX
                            || matches!(scalar.function, ScalarFunction::Truncate(Level::Prefix(other)) if other <= length);
                        let function = if is_shorter { scalar.function } else { prefix };
                        intern_item(&mut scalars, Scalar { function, ..scalar });
                    }
                    GroupExpression::Constant(value, _) => constants.push(prefix.evaluate(&value)),
                    GroupExpression::Case(branches, _) => {
                        expressions.extend(branches.iter().map(|branch| branch.1.clone()))
                    }
                }
            }
        }
        // Of several prefixes of one column, the longest has the spellings of all.
        let get_length = |scalar: &Scalar| match scalar.function {
            ScalarFunction::Truncate(Level::Prefix(length)) => length,
            _ => u8::MAX,
        };
        let scalar = scalars.iter().copied().max_by_key(get_length)?;
        (scalars.iter().all(|other| other.column == scalar.column))
            .then(|| (scalar, self.select_labels(syntax, scalar, constants)))
    }

    /// Returns those of `constants` that are no possible results of `scalar`.
    fn select_labels(&self, syntax: &Expr, scalar: Scalar, constants: Vec<Value>) -> ValueSet {
        let texts = Subject::new(syntax, scalar, self.names.schema).describe_texts(self.names);
        let is_code = |text: &str| texts.normalize_value(text).is_ok_and(|code| code == text);
        constants.into_iter().filter(|value| !value.as_text().is_some_and(is_code)).collect()
    }

    /// Returns the scope of the `SELECT` on `records`.
    fn get_innermost(&self) -> &Self {
        self.outer.as_ref().map_or(self, |outer| outer.inner.get_innermost())
    }

    /// Returns a column type that has the values of `term`, unless they are numbers.
    fn find_value_type(&self, term: Term) -> Option<ValueType> {
        match (self.get_cell_type(term), term) {
            (CellType::Text, Term::Key(index)) => {
                let results = list_results(&self.query.borrow().groups[index], self.names.schema);
                let list_texts = |results: BTreeSet<Value>| {
                    results.iter().filter_map(Value::as_text).map(Into::into).collect()
                };
                Some(ValueType::Category { values: results.map(list_texts) })
            }
            (CellType::Text, _) => Some(ValueType::Category { values: None }),
            (CellType::Date, _) => Some(ValueType::Date),
            (CellType::Boolean, _) => Some(ValueType::Boolean),
            _ => None,
        }
    }

    /// Translates a test of a number, or a comparison of two terms.
    fn compare_terms(
        &self,
        subject: &Expr,
        test: Test,
        truth: bool,
    ) -> Translation<Predicate<HavingColumn>> {
        let mut left = self.resolve_term(subject)?;
        let (right, signs) = match test {
            Test::IsNull => (left, select_nulls(truth)),
            Test::Compare(orderings, other) => {
                let mut right = match Literal::parse(other)? {
                    Some(Literal::Null) => return Ok(Predicate::FALSE),
                    Some(Literal::Number(number)) => build_constant(number),
                    _ => self.resolve_term(other)?,
                };
                unify_types(other, [left, right].into_iter().map(|term| self.get_cell_type(term)))?;
                if self.has_single_operands([left, right]) {
                    (left, right) = (self.round_to_single(left)?, self.round_to_single(right)?);
                } else if [left, right]
                    .iter()
                    .all(|&term| !self.is_postgres_double(term) || self.is_postgres_numeric(term))
                {
                    (left, right) =
                        (self.round_compared_term(left)?, self.round_compared_term(right)?);
                }
                (
                    right,
                    select_orderings(Position { start: 0.into(), end: 1.into() }, orderings, truth),
                )
            }
            Test::Like(..) | Test::SingleTextRange(_) | Test::IsTrue => {
                return Err(Diagnostic::unsupported(subject, "a comparison"));
            }
        };
        Ok(Predicate::in_set(HavingColumn::Difference(left, right), signs))
    }
}

/// `HAVING`, and conditions on aggregates within an expression.
impl ConditionScope for GroupScope<'_> {
    type Column = HavingColumn;

    fn names(&self) -> &Scope<'_> {
        self.names
    }

    fn translate_test(
        &self,
        syntax: &Expr,
        test: Test,
        truth: bool,
    ) -> Translation<Predicate<HavingColumn>> {
        let find_type = |operand: &Expr| Ok(self.get_cell_type(self.resolve_term(operand)?));
        if self.names.record_placeholder_test(syntax, test, find_type)? {
            return Ok(Predicate::TRUE);
        } else if let Test::Compare(_, other) = test
            && Literal::parse(other)?.is_none()
        {
            return self.compare_terms(syntax, test, truth);
        }
        let term = self.resolve_term(syntax)?;
        // A literal means what it does in the `SELECT` that computes the values.
        let (scope, origin) = self.find_origin(term);
        let scalar = scope.find_scalar(origin);
        let value_type = scalar.is_none().then(|| scope.find_value_type(origin)).flatten();
        let subject = match (scalar, &value_type) {
            (Some(scalar), _) => Subject::new(syntax, scalar, self.names.schema),
            (None, Some(argument_type)) => Subject {
                syntax,
                argument_type,
                function: ScalarFunction::IDENTITY,
                owner_column: None,
                is_attribute: false,
            },
            (None, None) => return self.compare_terms(syntax, test, truth),
        };
        let mut results = subject.select_results(test, truth, self.names)?;
        let is_text = self.get_cell_type(term) == CellType::Text;
        let formula_results = is_text.then(|| scope.find_formula_results(syntax, origin)).flatten();
        let is_formula = formula_results.is_some();
        if let Some((scalar, constants)) =
            formula_results.or_else(|| scope.find_code_results(syntax, origin))
        {
            // A literal stands for a code unless it matches one of the key's constants.
            let equality = match test {
                Test::Compare(_, other) => Test::Compare(&[Ordering::Equal], other),
                _ => test,
            };
            if subject
                .select_results(equality, true, self.names)?
                .intersection(&constants)
                .is_empty()
            {
                let codes = Subject::new(syntax, scalar, self.names.schema)
                    .select_results(test, truth, self.names)?;
                let normalized = results
                    .intersection(&constants)
                    .union(&codes.intersection(&constants.complement()));
                self.get_innermost().query.borrow_mut().has_normalized_formula_test |=
                    is_formula && normalized != results;
                results = normalized;
            }
        }
        Ok(Predicate::in_set(HavingColumn::Value(term), results))
    }
}

pub(super) fn build_constant(number: Decimal) -> Term {
    Term::Constant { unscaled: number.mantissa(), scale: number.scale() as u8 }
}

/// Returns the index of `item` in `items`, to which it is appended if it is new.
pub(super) fn intern_item<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    items.iter().position(|other| *other == item).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

/// Counts the operators along the left edge of `syntax`, which the parser's nesting limit ignores.
fn count_chained_operators(syntax: &Expr) -> usize {
    let operands = std::iter::successors(Some(syntax), |operand| match operand {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => None,
        Expr::BinaryOp { left: inner, .. }
        | Expr::Cast { expr: inner, .. }
        | Expr::IsNull(inner)
        | Expr::IsNotNull(inner) => Some(inner),
        _ => None,
    });
    operands.skip(1).count()
}

/// Returns every result that `expression` can have, if they are constants or listed values.
fn list_results(expression: &GroupExpression, schema: &[Attribute]) -> Option<BTreeSet<Value>> {
    match expression {
        GroupExpression::Constant(value, _) => Some([value.clone()].into()),
        GroupExpression::Scalar(Scalar { column, function }) => {
            let ValueType::Category { values: Some(values) } = column.get_type(schema) else {
                return None;
            };
            Some(values.iter().map(|value| function.evaluate(&value.as_str().into())).collect())
        }
        GroupExpression::Case(branches, _) => {
            let results = branches.iter().map(|(_, result)| list_results(result, schema));
            Some(results.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
        }
    }
}
