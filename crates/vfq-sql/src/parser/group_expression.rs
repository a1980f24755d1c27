//! Resolves the expressions by which rows can be grouped: scalars, conditions and `CASE`.

use std::cmp::Ordering;
use std::sync::Arc;

use sqlparser::ast::{CaseWhen, Expr};
use vfq_core::predicate::Predicate;
use vfq_core::value::Value;
use vfq_plan::query::{GroupExpression, QueryColumn};
use vfq_plan::table::CellType;

use super::Dialect;
use super::call::Call;
use super::condition::{ConditionScope, Test, is_condition};
use super::error::{Diagnostic, Translation};
use super::formula::parse_number_type;
use super::literal::{Literal, split_cast};
use super::scalar::{Scope, strip_parentheses};

type Branch = (Predicate<QueryColumn>, GroupExpression);

impl Scope<'_> {
    /// Resolves `syntax`. A column takes precedence over an alias with its name.
    pub fn resolve_group_expression(&self, syntax: &Expr) -> Translation<GroupExpression> {
        self.resolve_result(syntax)
            .or_else(|error| self.find_alias(syntax).flatten().cloned().ok_or(error))
    }

    /// An alias stands only for a scalar here, so that no expression is larger than its text.
    fn resolve_result(&self, syntax: &Expr) -> Translation<GroupExpression> {
        if let Some(literal) = Literal::parse(syntax)? {
            let constant = literal
                .to_value()
                .map(|(value, cell_type)| GroupExpression::Constant(value, cell_type));
            return constant.ok_or_else(|| {
                Diagnostic::unsupported(syntax, "at most 18 digits").outside_rows()
            });
        }
        let branches = match strip_parentheses(syntax) {
            _ if let Some(value) = self.resolve_patient_value(syntax)? => return Ok(value),
            Expr::Case { operand, conditions, else_result, .. } => {
                let branches = conditions.iter().map(|CaseWhen { condition, result }| {
                    Ok((
                        self.translate_when(operand.as_deref(), condition)?,
                        self.resolve_branch(result)?,
                    ))
                });
                let otherwise = else_result
                    .iter()
                    .map(|result| Ok((Predicate::TRUE, self.resolve_branch(result)?)));
                branches.chain(otherwise).collect::<Translation<_>>()?
            }
            Expr::Function(function)
                if let Call { name, arguments, filter: None } = Call::parse(function)?
                    && let ("coalesce", &[Some(first), Some(second)]) =
                        (name.as_str(), &arguments[..]) =>
            {
                let condition = self.translate_test(first, Test::IsNull, false)?;
                let result = self.resolve_result(first)?;
                let cell_type = result.get_cell_type(self.schema);
                let default = match self.parameter_types {
                    Some(types) if types.record_value(second, cell_type) => {
                        GroupExpression::Constant(Value::Null, cell_type)
                    }
                    _ => self.resolve_result(second)?,
                };
                vec![(condition, result), (Predicate::TRUE, default)]
            }
            Expr::Function(function)
                if let Call { name, arguments, filter: None } = Call::parse(function)?
                    && let ("least" | "greatest", &[Some(first), Some(second)]) =
                        (name.as_str(), &arguments[..]) =>
            {
                let (value, bound) = if Literal::parse(first)?.is_some() {
                    (second, first)
                } else {
                    (first, second)
                };
                if Literal::require(bound)? == Literal::Null {
                    return Err(Diagnostic::unsupported(bound, "a literal other than NULL"));
                }
                let orderings: &[_] =
                    if name == "least" { &[Ordering::Less] } else { &[Ordering::Greater] };
                let is_within =
                    self.translate_test(value, Test::Compare(orderings, bound), true)?;
                vec![
                    (is_within, self.resolve_result(value)?),
                    (Predicate::TRUE, self.resolve_result(bound)?),
                ]
            }
            condition if is_condition(condition) => {
                let build_branch = |truth| -> Translation<Branch> {
                    let result =
                        GroupExpression::Constant(i64::from(truth).into(), CellType::Boolean);
                    Ok((self.translate_condition(condition, truth)?, result))
                };
                vec![build_branch(true)?, build_branch(false)?]
            }
            scalar => return self.resolve_scalar(scalar).map(GroupExpression::Scalar),
        };
        self.build_case(syntax, branches)
    }

    /// Resolves a result of `CASE`. In a cohort or in PostgreSQL's dialect, that can be a literal or
    /// a placeholder that is cast to an integer, as drivers send the 1 and the 0 of a flag.
    fn resolve_branch(&self, syntax: &Expr) -> Translation<GroupExpression> {
        if let Some((value, cell_type)) =
            self.describe_text_result(syntax).and_then(|text| text.to_value())
        {
            return Ok(GroupExpression::Constant(value, cell_type));
        } else if (self.patients.is_some() || self.dialect != Dialect::DuckDb)
            && let Some((_, _, data_type)) = split_cast(syntax)
            && let Some((CellType::Integer, _)) = parse_number_type(data_type)
            && let Some(literal) = self.parse_argument(syntax, CellType::Integer)?
            && let Some((value, _)) = literal.to_value()
        {
            return Ok(GroupExpression::Constant(value, CellType::Integer));
        }
        self.resolve_result(syntax)
    }

    fn build_case(&self, syntax: &Expr, mut branches: Vec<Branch>) -> Translation<GroupExpression> {
        let results = branches.iter().map(|(_, result)| result);
        let typed =
            results.filter(|result| !matches!(result, GroupExpression::Constant(Value::Null, _)));
        let cell_type = unify_types(syntax, typed.map(|result| result.get_cell_type(self.schema)))?;
        for (condition, result) in &mut branches {
            *condition = self.normalize_filter(condition)?;
            self.convert_results(result, cell_type).ok_or_else(|| {
                Diagnostic::at(syntax, "a literal result has more digits than the column's type")
            })?;
        }
        Ok(GroupExpression::Case(branches.into(), cell_type))
    }

    /// Gives the results of `expression` the type `target`, to which theirs convert exactly.
    fn convert_results(&self, expression: &mut GroupExpression, target: CellType) -> Option<()> {
        match expression {
            _ if expression.get_cell_type(self.schema) == target => {}
            GroupExpression::Scalar(_) => return None,
            GroupExpression::Constant(value, cell_type) => {
                if let Value::Integer(stored) = value {
                    let exponent = target.exact_scale()?.checked_sub(cell_type.exact_scale()?)?;
                    *stored = stored.checked_mul(10i64.checked_pow(exponent.into())?)?;
                }
                *cell_type = target;
            }
            GroupExpression::Case(branches, cell_type) => {
                Arc::make_mut(branches)
                    .iter_mut()
                    .try_for_each(|(_, result)| self.convert_results(result, target))?;
                *cell_type = target;
            }
        }
        Some(())
    }
}

/// Returns the type of `syntax`, whose results other than NULL have `types`.
pub(super) fn unify_types(
    syntax: &Expr,
    mut types: impl Iterator<Item = CellType>,
) -> Translation<CellType> {
    let first = types.next().unwrap_or(CellType::Integer);
    types.try_fold(first, |common, next| {
        common.find_common(next).ok_or_else(|| {
            Diagnostic::at(
                syntax,
                format!("the types {} and {} cannot be combined", common.name(), next.name()),
            )
        })
    })
}
