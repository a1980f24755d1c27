//! Resolves aggregates over the records of one patient, as derived columns.

use std::collections::BTreeMap;

use sqlparser::ast::{CastKind, Expr, Function};
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::PatientAggregate;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{DerivedColumn, GroupExpression, Scalar, ScalarFunction};
use vfq_plan::table::CellType;

use super::condition::{MAX_RESULT_COUNT, list_results};
use super::{Column, Filter, PatientGroup, check_index};
use crate::parser::call::Call;
use crate::parser::condition::ConditionScope;
use crate::parser::date::find_date_part;
use crate::parser::error::{Diagnostic, Translation};
use crate::parser::formula::parse_number_type;
use crate::parser::literal::Literal;
use crate::parser::scalar::{Scope, strip_parentheses};
use crate::parser::term::intern_item;

const AGGREGATE_FORMS: &str = "for each patient COUNT, COUNT(DISTINCT column), SUM, MIN or MAX of a \
    column, or COUNT_IF, BOOL_OR, BOOL_AND, MIN, MAX or SUM of a condition or of a CASE with 1 and 0";

/// The values that the argument of an aggregate can have.
pub(super) struct Argument {
    pub cell_type: CellType,
    /// The condition for each constant other than NULL.
    pub constants: BTreeMap<Value, Filter>,
    /// Each function of a column, with its condition.
    pub scalars: Vec<(Scalar, Filter)>,
    /// The condition under which the argument is not NULL.
    pub has_value: Filter,
}

impl Argument {
    /// Returns an argument of `COUNT` that is not NULL where `has_value` holds.
    fn for_count(has_value: Filter) -> Self {
        Self {
            cell_type: CellType::Integer,
            constants: BTreeMap::new(),
            scalars: Vec::new(),
            has_value,
        }
    }

    /// Returns the attribute, with its condition, if it is the only result besides constants.
    pub fn find_attribute(&self) -> Option<(AttributeId, Filter)> {
        let [(Scalar { column, function: ScalarFunction::IDENTITY }, condition)] =
            &self.scalars[..]
        else {
            return None;
        };
        Some((column.attribute()?, condition.clone()))
    }
}

impl Scope<'_> {
    /// Resolves a function of one row, which can also be a condition that is cast to an integer.
    pub(super) fn resolve_argument(&self, syntax: &Expr) -> Translation<GroupExpression> {
        if let Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type,
            format: None,
        } = strip_parentheses(syntax)
            && let Some((CellType::Integer, _)) = parse_number_type(data_type)
            && let value = self.resolve_group_expression(expr)?
            && value.get_cell_type(self.schema) == CellType::Boolean
        {
            let Argument { constants, scalars, .. } = self.analyze_argument(expr, &value)?;
            let branches = constants.into_iter().map(|(flag, condition)| {
                (condition, GroupExpression::Constant(flag, CellType::Integer))
            });
            if scalars.is_empty() {
                return Ok(GroupExpression::Case(branches.collect(), CellType::Integer));
            }
        }
        self.resolve_group_expression(syntax)
    }

    /// If `syntax` is the patient key, or a `CASE` that returns that or NULL, returns the condition
    /// under which it is not NULL.
    pub(super) fn resolve_key(&self, syntax: &Expr) -> Translation<Option<Filter>> {
        let Expr::Case { operand, conditions, else_result, .. } = strip_parentheses(syntax) else {
            let column = self.find_column(syntax)?.map(|named| &named.column);
            return Ok(if let Some(Column::Key(has_key)) = column {
                Some(has_key.clone())
            } else {
                None
            });
        };
        let branches = conditions.iter().map(|branch| (Some(&branch.condition), &branch.result));
        let (mut alternatives, mut remaining) = (Vec::new(), Predicate::TRUE);
        for (condition, result) in
            branches.chain(else_result.iter().map(|result| (None, &**result)))
        {
            let has_key = match self.resolve_key(result)? {
                None if Literal::parse(result)? != Some(Literal::Null) => return Ok(None),
                has_key => has_key,
            };
            let condition = condition.map_or(Ok(Predicate::TRUE), |condition| {
                self.translate_when(operand.as_deref(), condition)
            })?;
            alternatives
                .extend(has_key.map(|has_key| {
                    Predicate::and([remaining.clone(), condition.clone(), has_key])
                }));
            remaining = Predicate::and([remaining, condition.complement()]);
            if alternatives.len() > MAX_RESULT_COUNT {
                return Ok(None);
            }
        }
        (!alternatives.is_empty())
            .then(|| self.normalize_filter(&Predicate::or(alternatives)))
            .transpose()
    }

    /// Divides `value`, which is the meaning of `syntax`, into its results.
    pub(super) fn analyze_argument(
        &self,
        syntax: &Expr,
        value: &GroupExpression,
    ) -> Translation<Argument> {
        let (mut constants, mut scalars, mut nulls) =
            (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        for (condition, result) in list_results(syntax, value)? {
            match result {
                GroupExpression::Scalar(scalar) => {
                    let is_null = match scalar.column.as_derived() {
                        Some(DerivedColumn::Count(_)) => Predicate::FALSE,
                        _ => self.select_values(scalar.column, ValueSet::single(Value::Null))?,
                    };
                    nulls.push(Predicate::and([condition.clone(), is_null]));
                    scalars.push((scalar, condition));
                }
                GroupExpression::Constant(constant, _) if !constant.is_null() => {
                    constants.entry(constant).or_default().push(condition)
                }
                _ => nulls.push(condition),
            }
        }
        let constants = constants
            .into_iter()
            .map(|(constant, conditions)| (constant, Predicate::or(conditions)));
        let (cell_type, has_value) =
            (value.get_cell_type(self.schema), Predicate::or(nulls).complement());
        Ok(Argument { cell_type, constants: constants.collect(), scalars, has_value })
    }

    /// Returns `None` if `function` is no aggregate.
    pub(super) fn resolve_patient_aggregate(
        &self,
        function: &Function,
        group: &PatientGroup,
    ) -> Translation<Option<Column>> {
        let (Call { name, arguments, filter }, is_distinct) = Call::parse_aggregate(function)?;
        let reject = || Diagnostic::unsupported(function, AGGREGATE_FORMS);
        match &*name {
            "count" | "count_if" | "sum" | "min" | "max" | "bool_or" | "bool_and"
                if function.over.is_none() => {}
            "coalesce" | "left" | "date_trunc" | "date_part" | "date_diff" | "datediff" => {
                return Ok(None);
            }
            name if find_date_part(name).is_some() => return Ok(None),
            _ => return Err(reject()),
        }
        let (context, relation) = (self.get_context(), &self.get_patients().relation);
        let scope = self.read_relation(relation.clone());
        let counts_rows = name == "count" && !is_distinct;
        let argument = match arguments[..] {
            [] | [None] if counts_rows => Argument::for_count(Predicate::TRUE),
            [Some(syntax)] if counts_rows && let Some(has_key) = scope.resolve_key(syntax)? => {
                Argument::for_count(has_key)
            }
            [Some(syntax)] => scope.analyze_argument(syntax, &scope.resolve_argument(syntax)?)?,
            _ => return Err(reject()),
        };
        let filter =
            filter.map_or(Ok(Predicate::TRUE), |condition| scope.translate_filter(condition))?;
        let select_rows = |condition: &Filter| {
            scope.normalize_filter(&Predicate::and(
                [&group.rows, &filter, condition].map(Clone::clone),
            ))
        };
        let is_never_null = !group.can_be_empty && filter.is_true() && argument.has_value.is_true();
        let require_value = || {
            if is_never_null {
                Ok(Predicate::TRUE)
            } else {
                context.require_row(select_rows(&argument.has_value)?)
            }
        };
        let add_count = |condition: &Filter| {
            let rows = select_rows(condition)?;
            // Each row of `SELECT DISTINCT patient_id, column` is a distinct value.
            let aggregate = match relation.distinct_keys.as_deref() {
                _ if !relation.repeated_filter.is_false() => None,
                None => Some(PatientAggregate::Count),
                Some(
                    [
                        GroupExpression::Scalar(Scalar {
                            column,
                            function: ScalarFunction::IDENTITY,
                        }),
                    ],
                ) if !rows.project(*column).contains(&Value::Null) => column
                    .attribute()
                    .map(PatientAggregate::CountDistinct)
                    .filter(|aggregate| aggregate.is_valid_for(self.schema)),
                Some(_) => None,
            };
            let expected = "a count of each patient's records, or of one non-NULL column's distinct values, and not of the rows of a join or a UNION ALL";
            context.add_aggregate(
                rows,
                aggregate.ok_or_else(|| Diagnostic::unsupported(function, expected))?,
            )
        };
        let attribute =
            argument.find_attribute().filter(|(id, _)| DerivedColumn::from_id(*id).is_none());
        let has_only = |allowed: &[i64]| {
            argument
                .constants
                .keys()
                .all(|constant| allowed.iter().any(|&other| *constant == other.into()))
        };
        let is_flag = argument.scalars.is_empty()
            && has_only(&[0, 1])
            && matches!(argument.cell_type, CellType::Integer | CellType::Boolean);
        Ok(Some(match (&*name, attribute) {
            ("count", Some((id, condition))) if is_distinct && has_only(&[]) => {
                let aggregate = Some(PatientAggregate::CountDistinct(id))
                    .filter(|aggregate| aggregate.is_valid_for(self.schema));
                Column::from_column(
                    context
                        .add_aggregate(select_rows(&condition)?, aggregate.ok_or_else(reject)?)?,
                )
            }
            _ if is_distinct => return Err(reject()),
            ("count", _) => Column::from_column(add_count(&argument.has_value)?),
            ("sum" | "count_if", _) if is_flag => {
                let count =
                    add_count(argument.constants.get(&1.into()).unwrap_or(&Predicate::FALSE))?;
                let count = GroupExpression::Scalar(Scalar {
                    column: count,
                    function: ScalarFunction::IDENTITY,
                });
                Column::Value(if is_never_null {
                    count
                } else {
                    GroupExpression::Case([(require_value()?, count)].into(), CellType::Integer)
                })
            }
            ("sum", Some((attribute, condition)))
                if has_only(&[0])
                    && argument.cell_type.is_number()
                    && relation.distinct_keys.is_none()
                    && relation.repeated_filter.is_false() =>
            {
                let has_value = Predicate::In(attribute.into(), ValueSet::non_null());
                let rows = select_rows(&Predicate::and([condition, has_value]))?;
                let column = context.add_aggregate(rows, PatientAggregate::Sum(attribute))?;
                Column::Sum { column, attribute, has_value: require_value()? }
            }
            ("min" | "max", Some((attribute, condition))) if has_only(&[]) => {
                let extreme = (select_rows(&condition)?, name == "max");
                let index = check_index(intern_item(&mut context.extremes.borrow_mut(), extreme))?;
                Column::from_column(DerivedColumn::Extreme(index, attribute).into())
            }
            ("min" | "max" | "bool_or" | "bool_and", _)
                if argument.scalars.is_empty()
                    && (name.len() == 3 || argument.cell_type == CellType::Boolean) =>
            {
                let mut constants = Vec::from_iter(&argument.constants);
                if matches!(&*name, "max" | "bool_or") {
                    constants.reverse();
                }
                let branches =
                    constants.iter().enumerate().map(|(index, &(constant, condition))| {
                        let is_default = is_never_null && index + 1 == constants.len();
                        let condition = if is_default {
                            Predicate::TRUE
                        } else {
                            context.require_row(select_rows(condition)?)?
                        };
                        Ok((
                            condition,
                            GroupExpression::Constant(constant.clone(), argument.cell_type),
                        ))
                    });
                Column::Value(GroupExpression::Case(
                    branches.collect::<Translation<_>>()?,
                    argument.cell_type,
                ))
            }
            _ => return Err(reject()),
        }))
    }
}
