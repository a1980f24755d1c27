//! Translates conditions with subqueries, and tests of the columns of a relation.

use std::cmp::Ordering;

use sqlparser::ast::{self, BinaryOperator, Expr, InTarget, SetExpr};
use vfq_core::predicate::Predicate;
use vfq_core::schema::{MAX_MAGNITUDE, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{
    DerivedColumn, GroupExpression, MAX_PART_COUNT, QueryColumn, ScalarFunction,
};
use vfq_plan::table::CellType;

use super::join::list_conjuncts;
use super::relation::{Source, is_owner_id};
use super::{Column, Filter, KEY_USES, is_aggregate_column};
use crate::parser::call::Call;
use crate::parser::clauses::{check_query, check_select};
use crate::parser::condition::Test;
use crate::parser::error::{Diagnostic, Translation};
use crate::parser::literal::Literal;
use crate::parser::owner_filter::remove_attribute_tests;
use crate::parser::scalar::{Scope, strip_parentheses};
use crate::parser::select::parse_item;
use crate::parser::value_test::Subject;

/// The most results of a `CASE` that is tested or aggregated.
pub(super) const MAX_RESULT_COUNT: usize = 64;

impl<'a> Scope<'a> {
    /// Returns where `syntax`, which is `IN (subquery)` or `EXISTS`, has the value `truth`.
    pub(in crate::parser) fn translate_patient_subquery(
        &self,
        syntax: &Expr,
        truth: bool,
    ) -> Translation<Filter> {
        let context = self.get_context();
        let (is_member, truth) = match syntax {
            _ if let Some((expr, query, is_negated)) = parse_membership(syntax) => {
                let truth = truth != is_negated;
                let (has_key, expected_flags) =
                    (self.resolve_identity(expr)?).ok_or_else(|| {
                        Diagnostic::unsupported(expr, "patient_id before IN (subquery)")
                    })?;
                let scope = self.enter_subquery(truth);
                let (relation, key_flags) =
                    scope.translate_patient_list(scope.translate_source(query)?)?;
                if key_flags != expected_flags {
                    return Err(Diagnostic::at(
                        syntax,
                        "the subquery of IN must select only patient_id",
                    ));
                } else if !truth {
                    if has_key != context.require_key() {
                        return Err(Diagnostic::unsupported(
                            expr,
                            "the patient_id of the left table before NOT IN",
                        ));
                    }
                    let rows = context.forbid_unkeyed_rows(&relation.filter);
                    context.needs_keys.set(true);
                    // A tuple with `owner_id` differs from those of every other owner.
                    if key_flags.len() == 1 {
                        let owners = &mut context.patients.borrow_mut().negated_owners;
                        *owners = Predicate::or([owners.clone(), remove_attribute_tests(&rows)]);
                    }
                }
                (Predicate::and([has_key, relation.filter]), truth)
            }
            Expr::Exists { subquery, negated } => {
                let (scope, select) = self.read_correlated_table(syntax, subquery)?;
                let is_grouped = !scope.list_group_keys(select)?.is_empty();
                if is_grouped && !scope.keeps_patients_apart(select)? {
                    return Err(Diagnostic::unsupported(
                        &select.group_by,
                        "GROUP BY patient_id inside EXISTS",
                    ));
                }
                let filter = scope.translate_patient_select(select)?.filter;
                (
                    Predicate::and([context.require_key(), context.require_member(&filter)?]),
                    truth != *negated,
                )
            }
            _ => return Err(Diagnostic::unsupported(syntax, "patient_id IN (subquery)")),
        };
        Ok(if truth { is_member } else { is_member.complement() })
    }

    /// Resolves a subquery that is an aggregate over the records of the enclosing row's patient.
    pub(super) fn resolve_scalar_subquery(
        &self,
        syntax: &Expr,
        query: &ast::Query,
    ) -> Translation<Column> {
        let (context, (scope, select)) =
            (self.get_context(), self.read_correlated_table(syntax, query)?);
        let scope = scope.apply_selection(select)?;
        let filter = &scope.get_patients().relation.filter;
        let column = match &select.projection[..] {
            [item]
                if select.having.is_none()
                    && scope.list_group_keys(select)?.is_empty()
                    && !filter.columns().into_iter().any(is_aggregate_column)
                    && let (output @ Expr::Function(_), _) =
                        parse_item(item, context.tokens, self)? =>
            {
                scope.group_by_patient(Vec::new(), true).resolve_patient_column(output)?
            }
            _ => None,
        };
        // The value for a row without a key is that of no rows, which no scan computes.
        context.needs_keys.set(true);
        self.column_reference_count.update(|count| count + 1);
        column.ok_or_else(|| {
            Diagnostic::unsupported(
                syntax,
                "a subquery with one aggregate of the patient's records",
            )
        })
    }

    /// Returns the scope and the `SELECT` of `query`, whose `WHERE` must select the enclosing row's patient.
    fn read_correlated_table<'b>(
        &self,
        syntax: &Expr,
        query: &'b ast::Query,
    ) -> Translation<(Scope<'b>, &'b ast::Select)>
    where
        'a: 'b,
    {
        let (scope, tokens): (Scope<'b>, _) =
            (self.enter_subquery(true), self.get_context().tokens);
        let reject = || {
            Diagnostic::at(
                syntax,
                "EXISTS and a scalar subquery are supported only as one SELECT without WITH, ORDER BY or LIMIT, whose WHERE equates its patient_id with the enclosing one",
            )
        };
        check_query(query, tokens)?;
        let ast::Query { with: None, order_by: None, limit_clause: None, body, .. } = query else {
            return Err(reject());
        };
        let SetExpr::Select(select) = &**body else { return Err(reject()) };
        check_select(select, tokens, true)?;
        let scope = scope.shadow_outer_columns(select);
        let Source::Relation(relation) = scope.translate_from(select)?.0 else {
            return Err(reject());
        };
        let scope = scope.read_relation(relation);
        let is_outer = |number| scope.is_outer_table(number);
        let conditions = select.selection.iter().flat_map(list_conjuncts);
        if scope.links_patients(conditions, &is_outer, &|number| !is_outer(number)) {
            Ok((scope, select))
        } else {
            Err(reject())
        }
    }

    /// Returns the scope of a subquery. It sees the enclosing patient's columns if it `is_correlated`.
    fn enter_subquery(&self, is_correlated: bool) -> Self {
        let mut patients = self.get_patients().clone();
        let columns =
            patients.relation.columns.drain(..).map(|column| column.hide_record(patients.context));
        patients.outer_columns.splice(..0, Vec::from_iter(columns));
        if !is_correlated {
            patients.outer_columns.iter_mut().for_each(|named| named.column = Column::OtherRecord);
        }
        patients.group = None;
        self.create_patient_scope(patients)
    }

    /// Like `translate_test`. Returns `None` if `syntax` needs nothing that a relation adds.
    pub(in crate::parser) fn translate_patient_test(
        &self,
        syntax: &Expr,
        test: Test,
        truth: bool,
    ) -> Translation<Option<Filter>> {
        if let Test::Compare(orderings, other) = test
            && let Some(filter) = self.translate_window(syntax, orderings, other, truth)?
        {
            return Ok(Some(filter));
        }
        let column = match (self.resolve_patient_column(syntax)?, strip_parentheses(syntax)) {
            (Some(column), _) => column,
            (None, Expr::Case { .. }) => Column::Value(self.resolve_argument(syntax)?),
            (None, Expr::Function(function)) if Call::parse(function)?.name == "coalesce" => {
                Column::Value(self.resolve_argument(syntax)?)
            }
            (None, Expr::BinaryOp { .. })
                if let Ok(results) =
                    self.select_results(syntax, CellType::Integer, test, truth)
                    && let cap = results
                        .boundaries()
                        .last()
                        .and_then(Value::as_integer)
                        .unwrap_or(0)
                        .max(0)
                    && cap < MAX_PART_COUNT as i64
                    && let Some(sum) = self.enumerate_formula(syntax, Some(cap)) =>
            {
                Column::Value(sum)
            }
            _ => return Ok(None),
        };
        let other = match test {
            Test::Compare(orderings, other) if Literal::parse_operand(other)?.is_none() => self
                .find_column(other)?
                .map(|other| (&other.column, orderings.contains(&Ordering::Equal) == truth)),
            _ => None,
        };
        let find_type = |_: &Expr| {
            Ok(match &column {
                Column::Value(value) => value.get_cell_type(self.schema),
                Column::Sum { attribute, .. } => {
                    (&self.schema[attribute.index()].value_type).into()
                }
                _ => return Err(Diagnostic::at(syntax, KEY_USES)),
            })
        };
        let find_type = |operand: &Expr| {
            if operand == syntax { find_type(operand) } else { Err(Diagnostic::new("")) }
        };
        Ok(Some(match (&column, other) {
            // All tables of a scope describe the same patient.
            (Column::Key(left), Some((Column::Key(right), is_true))) if is_true => {
                Predicate::and([left.clone(), right.clone()])
            }
            (Column::Key(_), Some((Column::Key(_), _))) => Predicate::FALSE,
            (Column::Value(left), Some((Column::Value(right), is_true)))
                if is_owner_id(left) && is_owner_id(right) =>
            {
                if is_true {
                    Predicate::TRUE
                } else {
                    Predicate::FALSE
                }
            }
            (Column::Key(has_key), _) if matches!(test, Test::IsNull) => {
                if truth {
                    has_key.complement()
                } else {
                    has_key.clone()
                }
            }
            _ if self.record_placeholder_test(syntax, test, find_type)? => Predicate::TRUE,
            (Column::Value(value), _) => self.translate_value_test(syntax, value, test, truth)?,
            (Column::Sum { attribute, branches, .. }, _) => {
                let cell_type = CellType::from(&self.schema[attribute.index()].value_type);
                let sums = self.select_results(syntax, cell_type, test, truth)?;
                let has_value = Predicate::or(branches.iter().map(|branch| branch.0.clone()));
                let is_null = sums.contains(&Value::Null).then(|| has_value.complement());
                let sums = sums.intersection(&ValueSet::non_null());
                let alternatives = branches.iter().map(|(condition, column)| match column {
                    Some(column) => Predicate::and([
                        Predicate::in_set(*column, sums.clone()),
                        condition.clone(),
                    ]),
                    None if sums.contains(&0.into()) => condition.clone(),
                    None => Predicate::FALSE,
                });
                Predicate::or(alternatives.chain(is_null))
            }
            (Column::Key(_) | Column::OtherRecord, _) => {
                return self.resolve_patient_value(syntax).map(|_| None);
            }
        }))
    }

    /// Returns where `test` of `value`, which is the meaning of `syntax`, has the value `truth`.
    pub(super) fn translate_value_test(
        &self,
        syntax: &Expr,
        value: &GroupExpression,
        test: Test,
        truth: bool,
    ) -> Translation<Filter> {
        let mut alternatives = Vec::new();
        for (condition, result) in list_results(syntax, value)? {
            let is_selected = match result {
                GroupExpression::Scalar(scalar) => {
                    self.translate_scalar_test(syntax, scalar, test, truth)?
                }
                GroupExpression::Constant(constant, cell_type) => {
                    let is_selected =
                        self.select_results(syntax, cell_type, test, truth)?.contains(&constant);
                    if is_selected { Predicate::TRUE } else { Predicate::FALSE }
                }
                GroupExpression::Case(..) => unreachable!("`list_results` returns no CASE"),
            };
            alternatives.push(Predicate::and([condition, is_selected]));
        }
        Ok(Predicate::or(alternatives))
    }

    /// Returns the values of `cell_type` for which `test` has the value `truth`.
    fn select_results(
        &self,
        syntax: &Expr,
        cell_type: CellType,
        test: Test,
        truth: bool,
    ) -> Translation<ValueSet> {
        let (min, max) = (-MAX_MAGNITUDE, MAX_MAGNITUDE);
        let argument_type = &match cell_type {
            CellType::Integer | CellType::Float => ValueType::Integer { min, max },
            CellType::Decimal { scale } => ValueType::Decimal { min, max, scale },
            CellType::Text => ValueType::Category { values: None },
            CellType::Date => ValueType::Date,
            CellType::Boolean => ValueType::Boolean,
        };
        let function = ScalarFunction::IDENTITY;
        Subject { syntax, argument_type, function, owner_column: None, is_attribute: false }
            .select_results(test, truth, self)
    }

    /// Returns the condition that `column` is in `set`. That on an extreme becomes one on counts.
    pub(in crate::parser) fn select_values(
        &self,
        column: QueryColumn,
        set: ValueSet,
    ) -> Translation<Filter> {
        match column.as_derived() {
            Some(DerivedColumn::Extreme(index, attribute)) => {
                self.select_extremes(index, attribute.into(), &set)
            }
            _ => Ok(Predicate::in_set(column, set)),
        }
    }

    /// Returns the condition that the extreme of `column`, among the rows of the extreme with `index`,
    /// is in `set`. A minimum is in a range if a value is, and none is below it.
    pub(super) fn select_extremes(
        &self,
        index: usize,
        column: QueryColumn,
        set: &ValueSet,
    ) -> Translation<Filter> {
        let context = self.get_context();
        let (rows, is_maximum) = context.extremes.borrow()[index].clone();
        let require_value = |values: ValueSet| {
            context.require_row(self.normalize_filter(&Predicate::and([
                rows.clone(),
                Predicate::in_set(column, values),
            ]))?)
        };
        let mut alternatives = Vec::new();
        if set.contains(&Value::Null) {
            alternatives.push(require_value(ValueSet::non_null())?.complement());
        }
        let values = set
            .intersection(&ValueSet::non_null())
            .normalize(&column.get_type(self.schema).domain());
        for (start, end) in values.ranges() {
            let beyond = match (is_maximum, end) {
                (false, _) => ValueSet::range(Value::MIN_NON_NULL, Some(start.clone())),
                (true, Some(end)) => ValueSet::range(end.clone(), None),
                (true, None) => ValueSet::empty(),
            };
            let within = ValueSet::range(start.clone(), end.cloned());
            alternatives.push(Predicate::and([
                require_value(within)?,
                require_value(beyond)?.complement(),
            ]));
        }
        Ok(Predicate::or(alternatives))
    }
}

/// Returns the operands of `IN`, `= ANY` or `<> ALL` with a subquery, and whether it is negated.
fn parse_membership(syntax: &Expr) -> Option<(&Expr, &ast::Query, bool)> {
    match syntax {
        Expr::In { expr, target: InTarget::Subquery(query), negated, global: false } => {
            Some((expr, query, *negated))
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. }
        | Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right }
            if let Expr::Subquery(query) = &**right =>
        {
            Some((left, query, matches!(syntax, Expr::AllOp { .. })))
        }
        _ => None,
    }
}

/// Returns each scalar and constant that `value` can return, NULL included, with the condition under
/// which it does. `value` is the meaning of `syntax`.
pub(super) fn list_results(
    syntax: &Expr,
    value: &GroupExpression,
) -> Translation<Vec<(Filter, GroupExpression)>> {
    let GroupExpression::Case(branches, cell_type) = value else {
        return Ok(vec![(Predicate::TRUE, value.clone())]);
    };
    let (mut results, mut remaining) = (Vec::new(), Predicate::TRUE);
    let otherwise = (Predicate::TRUE, GroupExpression::Constant(Value::Null, *cell_type));
    for (condition, result) in branches.iter().chain([&otherwise]) {
        for (inner, result) in list_results(syntax, result)? {
            let condition = Predicate::and([remaining.clone(), condition.clone(), inner]);
            results.extend((!condition.is_false()).then_some((condition, result)));
        }
        remaining = Predicate::and([remaining, condition.complement()]);
        if results.len() > MAX_RESULT_COUNT {
            return Err(Diagnostic::unsupported(
                syntax,
                &format!("at most {MAX_RESULT_COUNT} results"),
            ));
        }
    }
    Ok(results)
}
