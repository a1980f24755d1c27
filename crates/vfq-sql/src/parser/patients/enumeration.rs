//! Translates expressions with few possible values, by listing the condition for each.

use std::collections::BTreeMap;

use sqlparser::ast::{BinaryOperator, Expr};
use vfq_core::predicate::Predicate;
use vfq_core::schema::Domain;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{DerivedColumn, GroupExpression, MAX_PART_COUNT, Scalar, ScalarFunction};
use vfq_plan::table::CellType;

use super::Filter;
use super::condition::list_results;
use crate::parser::error::Translation;
use crate::parser::literal::Literal;
use crate::parser::scalar::{Scope, strip_parentheses};
use crate::parser::value_test::Subject;

/// The most operators of a statement that [`Scope::enumerate_formula`] tries.
const MAX_OPERATOR_COUNT: usize = 256;
/// The most tests in the conditions of one formula.
const MAX_TEST_COUNT: usize = 20_000;

/// Each possible value, with the condition under which an expression has it.
pub(super) type Enumeration = BTreeMap<Value, Filter>;

impl Scope<'_> {
    /// Returns the values of `expression` in `rows`, or `None` if it has too many.
    pub(super) fn enumerate_values(
        &self,
        syntax: &Expr,
        expression: &GroupExpression,
        rows: &Filter,
    ) -> Translation<Option<Enumeration>> {
        let mut values = Enumeration::new();
        for (condition, result) in list_results(syntax, expression)? {
            match result {
                GroupExpression::Scalar(scalar) => {
                    let arguments =
                        Predicate::and([rows.clone(), condition.clone()]).project(scalar.column);
                    let Some(classes) = self.list_classes(scalar, &arguments) else {
                        return Ok(None);
                    };
                    for (value, set) in classes {
                        let test = self.select_values(scalar.column, set)?;
                        add_value(&mut values, value, Predicate::and([condition.clone(), test]));
                    }
                }
                GroupExpression::Constant(value, _) => add_value(&mut values, value, condition),
                GroupExpression::Case(..) => unreachable!("`list_results` returns no CASE"),
            }
        }
        Ok((values.len() <= MAX_PART_COUNT).then_some(values))
    }

    /// Returns each result of `scalar` on `arguments` with its preimage, or `None` if there are too many.
    pub(super) fn list_classes(
        &self,
        scalar: Scalar,
        arguments: &ValueSet,
    ) -> Option<Vec<(Value, ValueSet)>> {
        let (domain, syntax) =
            (scalar.column.get_type(self.schema).domain(), Expr::Tuple(Vec::new()));
        let (mut classes, mut remaining) = (Vec::new(), arguments.clone());
        let find_first = |set: &ValueSet| match &domain {
            _ if set.contains(&Value::Null) => Some(Value::Null),
            Domain::Enumerated(values) => {
                values.iter().cloned().map(Value::Text).find(|value| set.contains(value))
            }
            &Domain::Integers { min, max } => set
                .intersection(&ValueSet::range(min.into(), Some((max + 1).into())))
                .boundaries()
                .first()
                .cloned(),
            Domain::Texts { .. } => set.normalize(&domain).boundaries().first().cloned(),
        };
        while let Some(argument) = find_first(&remaining) {
            if classes.len() == MAX_PART_COUNT {
                return None;
            }
            let result = scalar.function.evaluate(&argument);
            let preimage = Subject::new(&syntax, scalar, self.schema)
                .find_preimage(ValueSet::single(result.clone()));
            let preimage = preimage.normalize(&domain);
            remaining = remaining.intersection(&preimage.complement());
            classes.push((result, preimage));
        }
        Some(classes)
    }

    /// Returns `syntax` as a `CASE`, if it adds, subtracts or multiplies integers with few values.
    /// With a `cap`, it can instead add counts, and a greater result becomes `cap`.
    pub(super) fn enumerate_formula(
        &self,
        syntax: &Expr,
        cap: Option<i64>,
    ) -> Option<GroupExpression> {
        let is_formula = matches!(strip_parentheses(syntax), Expr::BinaryOp { op, .. } if find_operation(op).is_some());
        let values = is_formula.then(|| self.enumerate_operand(syntax, cap))??;
        (!values.values().any(Predicate::is_true)).then(|| build_integer_case(values))
    }

    fn enumerate_operand(&self, syntax: &Expr, cap: Option<i64>) -> Option<Enumeration> {
        if let Expr::BinaryOp { left, op, right } = strip_parentheses(syntax) {
            let (operation, count) = (find_operation(op)?, &self.get_context().operator_count);
            count.update(|count| count + 1);
            if count.get() > MAX_OPERATOR_COUNT || cap.is_some() && *op != BinaryOperator::Plus {
                return None;
            }
            let right = self.enumerate_operand(right, cap)?;
            let apply = |left, right| Some(operation(left, right)?.min(cap.unwrap_or(i64::MAX)));
            return combine_values(&self.enumerate_operand(left, cap)?, &right, apply);
        }
        let value = self.try_translation(|| self.resolve_argument(syntax)).ok()?;
        let is_null = matches!(Literal::parse(syntax), Ok(Some(Literal::Null)));
        if value.get_cell_type(self.schema) != CellType::Integer || is_null {
            return None;
        }
        let mut values = Enumeration::new();
        for (condition, result) in list_results(syntax, &value).ok()? {
            match (result, cap) {
                (GroupExpression::Constant(Value::Integer(..0), _), Some(_)) => return None,
                (GroupExpression::Constant(value, _), _) => {
                    add_value(&mut values, value, condition)
                }
                (
                    GroupExpression::Scalar(Scalar { column, function: ScalarFunction::IDENTITY }),
                    Some(cap),
                ) if matches!(column.as_derived(), Some(DerivedColumn::Count(_))) => {
                    for count in 0..=cap {
                        let set = ValueSet::range(
                            count.into(),
                            (count < cap).then(|| (count + 1).into()),
                        );
                        let condition =
                            Predicate::and([condition.clone(), Predicate::In(column, set)]);
                        add_value(&mut values, count.into(), condition);
                    }
                }
                _ => return None,
            }
        }
        Some(values)
    }
}

/// Returns the number of `conditions` that hold, or `None` if that expression is too large.
pub(super) fn count_conditions(conditions: Vec<Filter>) -> Option<GroupExpression> {
    let zero = Enumeration::from([(0.into(), Predicate::TRUE)]);
    let add_flag = |sum: Enumeration, condition: Filter| {
        combine_values(
            &sum,
            &[(0.into(), condition.complement()), (1.into(), condition)].into(),
            i64::checked_add,
        )
    };
    conditions.into_iter().try_fold(zero, add_flag).map(build_integer_case)
}

fn find_operation(operator: &BinaryOperator) -> Option<fn(i64, i64) -> Option<i64>> {
    Some(match operator {
        BinaryOperator::Plus => i64::checked_add,
        BinaryOperator::Minus => i64::checked_sub,
        BinaryOperator::Multiply => i64::checked_mul,
        _ => return None,
    })
}

fn combine_values(
    left: &Enumeration,
    right: &Enumeration,
    operation: impl Fn(i64, i64) -> Option<i64>,
) -> Option<Enumeration> {
    let (mut values, mut test_count) = (Enumeration::new(), 0);
    for (left, right) in left.iter().flat_map(|left| right.iter().map(move |right| (left, right))) {
        let value = match left.0.as_integer().zip(right.0.as_integer()) {
            Some((left, right)) => operation(left, right)?.into(),
            None => Value::Null,
        };
        let condition = Predicate::and([left.1.clone(), right.1.clone()]);
        condition.visit_sets(&mut |_, _| test_count += 1);
        add_value(&mut values, value, condition);
        if test_count > MAX_TEST_COUNT || values.len() > MAX_PART_COUNT {
            return None;
        }
    }
    Some(values)
}

fn add_value(values: &mut Enumeration, value: Value, condition: Filter) {
    if !condition.is_false() {
        let union = values.entry(value).or_insert(Predicate::FALSE);
        *union = Predicate::or([union.clone(), condition]);
    }
}

/// The conditions of `values` cover all cases, so the last needs no test.
fn build_integer_case(values: Enumeration) -> GroupExpression {
    let build_branch =
        |(value, condition)| (condition, GroupExpression::Constant(value, CellType::Integer));
    let mut branches = Vec::from_iter(values.into_iter().map(build_branch));
    if let Some(last) = branches.last_mut() {
        last.0 = Predicate::TRUE;
    }
    GroupExpression::Case(branches.into(), CellType::Integer)
}
