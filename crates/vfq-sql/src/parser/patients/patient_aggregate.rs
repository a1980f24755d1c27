//! Resolves aggregates over the records of one patient, as derived columns.

use std::collections::BTreeMap;

use sqlparser::ast::{CastKind, Expr, Function};
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{MAX_SUBQUERY_COUNT, PatientAggregate};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{DerivedColumn, GroupExpression, MAX_PART_COUNT, Scalar, ScalarFunction};
use vfq_plan::table::CellType;

use super::condition::{MAX_RESULT_COUNT, list_results};
use super::enumeration::count_conditions;
use super::grouping::AGGREGATE_NAMES;
use super::relation::is_owner_id;
use super::{Column, Filter, PatientGroup, check_index};
use crate::parser::call::Call;
use crate::parser::condition::ConditionScope;
use crate::parser::date::find_date_part;
use crate::parser::description::find_placeholder;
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
            return Ok(self.resolve_identity(syntax)?.map(|identity| identity.0));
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

    /// If `syntax` is the patient key, or a tuple of that and `owner_id`, returns the condition under
    /// which the key is not NULL, and for each item whether it is the key.
    pub(super) fn resolve_identity(
        &self,
        syntax: &Expr,
    ) -> Translation<Option<(Filter, Vec<bool>)>> {
        let items = match strip_parentheses(syntax) {
            Expr::Tuple(items) => &items[..],
            single => std::slice::from_ref(single),
        };
        let (context, mut condition, mut key_flags) = (self.get_context(), None, Vec::new());
        for item in items {
            match self.find_column(item)?.map(|named| &named.column) {
                Some(Column::Key(has_key))
                    if items.len() == 1 || *has_key == context.require_key() =>
                {
                    condition = Some(has_key.clone());
                    key_flags.push(true);
                }
                Some(Column::Value(value)) if is_owner_id(value) => key_flags.push(false),
                _ => return Ok(None),
            }
        }
        context
            .has_key_tuple
            .update(|has_tuple| has_tuple || condition.is_some() && items.len() > 1);
        Ok(condition.map(|condition| (condition, key_flags)))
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
        syntax: &Expr,
        function: &Function,
        group: &PatientGroup,
    ) -> Translation<Option<Column>> {
        match &*Call::parse_aggregate(function)?.0.name {
            name if AGGREGATE_NAMES.contains(&name) && function.over.is_none() => {}
            "coalesce" | "least" | "greatest" | "left" | "date_trunc" | "date_part"
            | "date_diff" | "datediff" => {
                return Ok(None);
            }
            name if find_date_part(name).is_some() => return Ok(None),
            _ => return Err(Diagnostic::unsupported(function, AGGREGATE_FORMS)),
        }
        // A placeholder can limit the values of the keys, on which no type depends.
        if group.keys.is_empty() || self.parameter_types.is_some() {
            return self.aggregate_rows(function, group).map(Some);
        }
        let mut classes = vec![Predicate::TRUE];
        for key in &group.keys {
            let values = self.enumerate_values(syntax, key, &group.rows)?;
            let values = values.filter(|values| values.len() * classes.len() <= MAX_PART_COUNT).ok_or_else(|| {
                Diagnostic::at(function, format!(
                    "with an aggregate, the keys beside patient_id in GROUP BY can have at most \
                     {MAX_PART_COUNT} values: limit them in WHERE"
                ))
            })?;
            let refine = |class: &Filter| {
                Vec::from_iter(
                    values.values().map(|value| Predicate::and([class.clone(), value.clone()])),
                )
            };
            classes = classes.iter().flat_map(refine).collect();
        }
        let (mut values, mut sums, mut summed_attribute) = (Vec::new(), Vec::new(), None);
        for class in classes {
            let rows = Predicate::and([group.rows.clone(), class.clone()]);
            match self.aggregate_rows(
                function,
                &PatientGroup { rows, keys: Vec::new(), aliases: Vec::new(), ..*group },
            )? {
                Column::Value(value) => values.push((class, value)),
                Column::Sum { attribute, branches, .. } => {
                    summed_attribute = Some(attribute);
                    sums.extend(branches.into_iter().map(|(has_value, column)| {
                        (Predicate::and([class.clone(), has_value]), column)
                    }));
                }
                _ => unreachable!("an aggregate is a value or a sum"),
            }
        }
        let cell_type =
            values.first().map_or(CellType::Integer, |branch| branch.1.get_cell_type(self.schema));
        Ok(Some(match summed_attribute {
            Some(attribute) => Column::Sum { attribute, branches: sums, keys: group.keys.clone() },
            None => Column::Value(GroupExpression::Case(values.into(), cell_type)),
        }))
    }

    /// Resolves `function` if it is `COALESCE` of a patient's sum and 0.
    pub(super) fn resolve_coalesced_sum(&self, function: &Function) -> Translation<Option<Column>> {
        let is_coalesce =
            |function: &Function| function.name.to_string().eq_ignore_ascii_case("coalesce");
        if !is_coalesce(function) {
            return Ok(None);
        }
        let Call { arguments, filter, .. } = Call::parse(function)?;
        let (&[Some(sum), Some(default)], None) = (&arguments[..], filter) else { return Ok(None) };
        let is_zero = find_placeholder(default).is_none()
            && (Literal::parse(default)?.and_then(|literal| literal.to_value()))
                .is_some_and(|value| value.0 == 0.into());
        if !is_zero || matches!(strip_parentheses(sum), Expr::Function(inner) if is_coalesce(inner))
        {
            return Ok(None);
        }
        let Some(Column::Sum { attribute, mut branches, keys }) =
            self.resolve_patient_column(sum)?
        else {
            return Ok(None);
        };
        branches.push((
            Predicate::or(branches.iter().map(|branch| branch.0.clone())).complement(),
            None,
        ));
        Ok(Some(Column::Sum { attribute, branches, keys }))
    }

    /// Resolves an aggregate over a `group` that has no other keys.
    fn aggregate_rows(&self, function: &Function, group: &PatientGroup) -> Translation<Column> {
        let (Call { name, arguments, filter }, is_distinct) = Call::parse_aggregate(function)?;
        let reject = || Diagnostic::unsupported(function, AGGREGATE_FORMS);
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
        Ok(match (&*name, attribute) {
            ("count", Some((id, condition))) if is_distinct && has_only(&[]) => {
                let aggregate = Some(PatientAggregate::CountDistinct(id))
                    .filter(|aggregate| aggregate.is_valid_for(self.schema));
                Column::from_column(
                    context
                        .add_aggregate(select_rows(&condition)?, aggregate.ok_or_else(reject)?)?,
                )
            }
            ("count", _) if is_distinct && let [Some(syntax)] = arguments[..] => {
                let rows = select_rows(&Predicate::TRUE)?;
                let values =
                    scope.enumerate_values(syntax, &scope.resolve_argument(syntax)?, &rows)?;
                let reject = || {
                    Diagnostic::unsupported(
                        function,
                        "the distinct values of a column, or of an expression with at most 8",
                    )
                };
                let values =
                    values.ok_or_else(reject)?.into_iter().filter(|entry| !entry.0.is_null());
                let flags =
                    values.map(|(_, condition)| context.require_row(select_rows(&condition)?));
                let flags = Some(flags.collect::<Translation<Vec<_>>>()?)
                    .filter(|flags| flags.len() <= MAX_SUBQUERY_COUNT);
                Column::Value(flags.and_then(count_conditions).ok_or_else(reject)?)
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
                let branches = vec![(require_value()?, Some(column))];
                Column::Sum { attribute, branches, keys: Vec::new() }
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
        })
    }
}
