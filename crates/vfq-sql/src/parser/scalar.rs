//! Resolves columns and functions of one column.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use rust_decimal::Decimal;
use sqlparser::ast::{
    BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, ExactNumberInfo, Expr, Ident,
};
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::schema::{Attribute, ValueType};
use vfq_plan::query::{
    DatePart, GroupExpression, OwnerLiteral, QueryColumn, Scalar, ScalarFunction,
};
use vfq_plan::table::CellType;

use super::Dialect;
use super::call::Call;
use super::clauses::is_table_name;
use super::date::{DATE_PART_NAMES, find_date_part, is_one_day};
use super::description::ParameterTypes;
use super::error::{Diagnostic, Translation};
use super::formula::parse_number_type;
use super::literal::{Literal, scale_number, split_cast};
use super::patients::{KEY_USES, PatientScope};
use super::postgres::{is_same_name, report_integer_division};
use super::spelling::LiteralRules;
use super::suggestion::describe_unknown_column;

const SCALAR_FORMS: &str = "a column, LEFT(code, n), DATE_TRUNC(unit, date), EXTRACT(field FROM \
    date) or FLOOR(column / width) * width; a condition on an aggregate belongs in HAVING";

/// The name of an output.
pub(super) struct Alias {
    pub name: Ident,
    pub output_index: usize,
    /// Whether the output depends on a column.
    pub reads_column: bool,
    /// The output, if it is a function of one row.
    pub expression: Option<GroupExpression>,
}

/// The names that a statement can use.
pub(super) struct Scope<'a> {
    pub schema: &'a [Attribute],
    pub table_name: &'a str,
    /// The aliases of the outputs resolved so far.
    pub aliases: Vec<Alias>,
    /// The number of tests so far of a function that is not monotonic.
    pub recurring_field_tests: Rc<Cell<usize>>,
    /// The number of references so far to a column, or to an alias that depends on one.
    pub column_reference_count: Cell<usize>,
    /// The announced attributes whose names were resolved so far.
    pub announced_attributes: Rc<RefCell<BTreeSet<AttributeId>>>,
    /// The database whose meaning the statement has.
    pub dialect: Dialect,
    /// What literals mean.
    pub literal_rules: LiteralRules,
    /// Whether the statement comes from a saved answer before version 3, whose meaning must not
    /// change. docs/legacy-formats.md lists the differences.
    pub is_legacy: bool,
    /// The literals that were compared with owner columns so far.
    pub owner_literals: Rc<RefCell<BTreeSet<OwnerLiteral>>>,
    /// Present only while a statement with placeholders is described.
    pub parameter_types: Option<&'a ParameterTypes>,
    /// Present if the statement names the patient key. Its relation then replaces `table_name`.
    pub patients: Option<PatientScope<'a>>,
}

impl<'a> Scope<'a> {
    pub fn new(schema: &'a [Attribute]) -> Self {
        Self {
            schema,
            table_name: "",
            dialect: Dialect::default(),
            aliases: Vec::new(),
            recurring_field_tests: Rc::default(),
            column_reference_count: Cell::default(),
            announced_attributes: Rc::default(),
            literal_rules: LiteralRules::Normalized,
            is_legacy: false,
            owner_literals: Rc::default(),
            parameter_types: None,
            patients: None,
        }
    }

    /// Returns the scope of a `SELECT` around this one, whose table is called `table_name`.
    pub fn create_outer_scope(&self, table_name: &'a str) -> Self {
        let Self { dialect, parameter_types, .. } = *self;
        Self { table_name, dialect, parameter_types, ..Self::new(self.schema) }
    }

    /// Returns the scope of another `SELECT` on `records` in the same statement.
    pub fn create_patient_scope(&self, patients: PatientScope<'a>) -> Self {
        Self {
            patients: Some(patients),
            recurring_field_tests: self.recurring_field_tests.clone(),
            announced_attributes: self.announced_attributes.clone(),
            owner_literals: self.owner_literals.clone(),
            ..self.create_outer_scope("")
        }
    }

    /// Resolves `syntax`. A column takes precedence over an alias with its name.
    pub fn resolve_scalar(&self, syntax: &Expr) -> Translation<Scalar> {
        let reject_form = || Diagnostic::unsupported(syntax, SCALAR_FORMS).outside_rows();
        match syntax {
            Expr::Nested(inner) => self.resolve_scalar(inner),
            _ if let Some(value) = self.resolve_patient_value(syntax)? => {
                value.as_scalar().ok_or_else(reject_form)
            }
            Expr::CompoundIdentifier(_) if self.patients.is_some() => {
                Err(Diagnostic::at(syntax, format!("no table has the column {syntax}")))
            }
            Expr::Identifier(name) => self.resolve_name(name).or_else(|error| {
                let output = self.find_alias(syntax).ok_or(error)?;
                output.and_then(GroupExpression::as_scalar).ok_or_else(reject_form)
            }),
            Expr::CompoundIdentifier(parts)
                if let [table @ .., name] = &parts[..]
                    && is_table_name(table, self.table_name) =>
            {
                self.resolve_name(name)
            }
            _ if let Some((function, operand)) = self.split_scalar(syntax)? => {
                let column = match function {
                    _ if let Some(column) = self.find_truncated_column(operand, function)? => {
                        Ok(column)
                    }
                    ScalarFunction::Truncate(Level::Prefix(_)) => self.resolve_column(
                        operand,
                        "a code or category column",
                        ValueType::is_text,
                    ),
                    _ => self.resolve_date_column(operand),
                };
                Ok(Scalar { column: column?, function })
            }
            Expr::Function(function) => Call::parse(function).and(Err(reject_form())),
            Expr::BinaryOp { left, op: BinaryOperator::Multiply, right } => self
                .resolve_bucket(left, right)?
                .or(self.resolve_bucket(right, left)?)
                .ok_or_else(reject_form),
            Expr::BinaryOp { left, op: BinaryOperator::Minus, right } if is_one_day(right) => {
                self.resolve_sunday(left)?.ok_or_else(reject_form)
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type: DataType::Date,
                format: None,
            } => {
                let is_date = |scalar: &Scalar| scalar.get_cell_type(self.schema) == CellType::Date;
                Some(self.resolve_scalar(expr)?).filter(is_date).ok_or_else(reject_form)
            }
            Expr::Subquery(_) | Expr::Exists { .. } => Err(Diagnostic::at(
                syntax,
                "a subquery is supported only in FROM, and in a condition on patient_id",
            )),
            _ => Err(reject_form()),
        }
    }

    /// Returns the [`Alias::expression`] of the last output whose alias is `syntax`.
    pub fn find_alias(&self, syntax: &Expr) -> Option<Option<&GroupExpression>> {
        let alias = self.list_aliases(syntax).next()?;
        self.column_reference_count.update(|count| count + usize::from(alias.reads_column));
        Some(alias.expression.as_ref())
    }

    /// Iterates over the aliases that `syntax` names, last first.
    pub fn list_aliases(&self, syntax: &Expr) -> impl Iterator<Item = &Alias> {
        self.aliases.iter().rev().filter(move |alias| {
            let Expr::Identifier(name) = strip_parentheses(syntax) else { return false };
            alias.name.value.eq_ignore_ascii_case(&name.value)
                && (self.dialect == Dialect::DuckDb || is_same_name(&alias.name, name))
        })
    }

    fn resolve_name(&self, identifier: &Ident) -> Translation<Scalar> {
        let name = identifier.value.to_ascii_lowercase();
        if self.patients.is_some() {
            return Err(self.reject_patient_name(identifier));
        } else if let Some(column) = QueryColumn::find(self.schema, &name) {
            if *column.get_type(self.schema) == ValueType::PatientKey {
                return Err(Diagnostic::with_span(identifier.span, KEY_USES));
            }
            let announced = column.attribute().filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT);
            self.announced_attributes.borrow_mut().extend(announced);
            self.column_reference_count.update(|count| count + 1);
            return Ok(Scalar::new(column, Level::Exact));
        }
        Err(Diagnostic::with_span(identifier.span, describe_unknown_column(&name, self.schema)))
    }

    /// Resolves `syntax` as a column of a type that `accepts`, which `expected` describes.
    pub fn resolve_column(
        &self,
        syntax: &Expr,
        expected: &str,
        accepts: fn(&ValueType) -> bool,
    ) -> Translation<QueryColumn> {
        match self.resolve_scalar(syntax) {
            Err(error) if !error.is_outside_rows => Err(error),
            Err(_) if matches!(strip_parentheses(syntax), Expr::Case { .. }) => {
                Err(Diagnostic::unsupported(
                    syntax,
                    &format!(
                        "{expected}; select an aggregate's rows with FILTER (WHERE condition)"
                    ),
                ))
            }
            Ok(Scalar { column, function: ScalarFunction::IDENTITY })
                if accepts(column.get_type(self.schema)) =>
            {
                Ok(column)
            }
            _ => Err(Diagnostic::unsupported(syntax, expected)),
        }
    }

    pub fn resolve_numeric_column(&self, syntax: &Expr) -> Translation<QueryColumn> {
        self.resolve_column(syntax, "an integer or decimal column", |value_type| {
            value_type.numeric_scale().is_some()
        })
    }

    /// Returns the function and the operand of `syntax`, if it is a function of a text or a date.
    pub fn split_scalar<'b>(
        &self,
        syntax: &'b Expr,
    ) -> Translation<Option<(ScalarFunction, &'b Expr)>> {
        let (call, is_distinct) = match syntax {
            Expr::Extract { field, syntax: _, expr } => {
                let part = find_date_part(field.to_string().trim_matches('\''));
                let part = part.ok_or_else(|| Diagnostic::unsupported(syntax, DATE_PART_NAMES))?;
                return Ok(Some((ScalarFunction::Extract(part), expr)));
            }
            Expr::Function(function) if function.over.is_none() => Call::parse_aggregate(function)?,
            _ => return Ok(None),
        };
        Ok(match (call.name.as_str(), &call.arguments[..]) {
            _ if is_distinct || call.filter.is_some() => None,
            ("left", &[Some(text), Some(length)]) => Some((self.parse_prefix(length)?, text)),
            ("date_trunc", &[Some(unit), Some(date)]) => Some((self.parse_period(unit)?, date)),
            ("date_part", &[Some(name), Some(date)]) => {
                let part = self.parse_date_part(name)?;
                Some((
                    ScalarFunction::Extract(
                        part.ok_or_else(|| Diagnostic::unsupported(name, DATE_PART_NAMES))?,
                    ),
                    date,
                ))
            }
            (name, &[Some(date)]) => {
                find_date_part(name).map(|part| (ScalarFunction::Extract(part), date))
            }
            _ => None,
        })
    }

    /// Parses a function's literal argument. In a description, a placeholder gets `cell_type` and
    /// stands for an argument that is always valid.
    pub fn parse_argument(
        &self,
        syntax: &Expr,
        cell_type: CellType,
    ) -> Translation<Option<Literal>> {
        if !self.parameter_types.is_some_and(|types| types.record_type(syntax, cell_type)) {
            return Literal::parse_operand(syntax);
        }
        Ok(Some(match cell_type {
            CellType::Text => Literal::Text("day".to_owned()),
            _ => Literal::Number(Decimal::ONE),
        }))
    }

    fn parse_prefix(&self, length_syntax: &Expr) -> Translation<ScalarFunction> {
        let length = match self.parse_argument(length_syntax, CellType::Integer)? {
            Some(Literal::Number(length)) if length.is_integer() && length >= Decimal::ONE => {
                length.try_into().unwrap_or(u8::MAX)
            }
            _ => return Err(Diagnostic::unsupported(length_syntax, "a positive whole number")),
        };
        Ok(ScalarFunction::Truncate(Level::Prefix(length)))
    }

    fn parse_period(&self, unit: &Expr) -> Translation<ScalarFunction> {
        Ok(match self.parse_date_part(unit)? {
            Some(DatePart::Year) => ScalarFunction::Truncate(Level::Year),
            Some(DatePart::Quarter) => ScalarFunction::Truncate(Level::Quarter),
            Some(DatePart::Month) => ScalarFunction::Truncate(Level::Month),
            Some(DatePart::IsoWeek) => ScalarFunction::TruncateToWeek,
            Some(DatePart::Day) => ScalarFunction::IDENTITY,
            _ => {
                return Err(Diagnostic::unsupported(
                    unit,
                    "'year', 'quarter', 'month', 'week' or 'day'",
                ));
            }
        })
    }

    /// Resolves `monday - 1`, or returns `None` unless `monday` is `DATE_TRUNC('week', date + 1)`.
    fn resolve_sunday(&self, monday: &Expr) -> Translation<Option<Scalar>> {
        match strip_parentheses(monday) {
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type: DataType::Date,
                format: None,
            } => self.resolve_sunday(expr),
            Expr::Function(function)
                if let Call { name, arguments, filter: None } = Call::parse(function)?
                    && let ("date_trunc", &[Some(unit), Some(next_day)]) =
                        (&*name, &arguments[..])
                    && let Expr::BinaryOp { left, op: BinaryOperator::Plus, right } =
                        strip_parentheses(next_day)
                    && is_one_day(right)
                    && self.parse_date_part(unit)? == Some(DatePart::IsoWeek) =>
            {
                let column = self.resolve_date_column(left)?;
                Ok(Some(Scalar { column, function: ScalarFunction::TruncateToSunday }))
            }
            _ => Ok(None),
        }
    }

    fn resolve_date_column(&self, syntax: &Expr) -> Translation<QueryColumn> {
        self.resolve_column(syntax, "a date column", |value_type| *value_type == ValueType::Date)
    }

    pub fn parse_date_part(&self, syntax: &Expr) -> Translation<Option<DatePart>> {
        let Some(Literal::Text(name)) = self.parse_argument(syntax, CellType::Text)? else {
            return Ok(None);
        };
        Ok(find_date_part(&name))
    }

    /// Resolves `floor * factor`, or returns `None` unless it is `FLOOR(column / factor) * factor`.
    fn resolve_bucket(&self, floor: &Expr, factor: &Expr) -> Translation<Option<Scalar>> {
        let Expr::Floor { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } =
            strip_parentheses(floor)
        else {
            return Ok(None);
        };
        let Expr::BinaryOp { left, op: BinaryOperator::Divide, right } = strip_parentheses(expr)
        else {
            return Ok(None);
        };
        let parse_width = |syntax| self.parse_argument(syntax, CellType::Decimal { scale: 0 });
        // PostgreSQL keeps the fraction after this cast, which SQLAlchemy adds to each divisor.
        let cast_divisor = split_cast(right).filter(|(sign, _, data_type)| {
            self.dialect != Dialect::DuckDb
                && sign.is_sign_positive()
                && (matches!(
                    data_type,
                    DataType::Numeric(ExactNumberInfo::None)
                        | DataType::Decimal(ExactNumberInfo::None)
                ) || parse_number_type(data_type)
                    .is_some_and(|number| number.0 == CellType::Float))
        });
        let divisor_syntax = cast_divisor.map_or(&**right, |cast| cast.1);
        if let Some(types) = self.parameter_types {
            types.record_operand(right);
        }
        let width = match (parse_width(divisor_syntax)?, parse_width(factor)?) {
            (Some(Literal::Number(divisor)), Some(Literal::Number(factor)))
                if divisor == factor =>
            {
                divisor
            }
            _ => return Ok(None),
        };
        let column = self.resolve_numeric_column(left)?;
        let value_type = column.get_type(self.schema);
        let stored_width = scale_number(width, value_type.numeric_scale().unwrap_or(0));
        let level = match stored_width.try_into() {
            Ok(1) => Level::Exact,
            stored_width => Level::Bucket(stored_width.unwrap_or(0)),
        };
        if !stored_width.is_integer() || !level.is_valid_for(value_type) {
            let unit = value_type.format_value(&1.into());
            return Err(Diagnostic::at(
                factor,
                format!(
                    "width {width} is not a positive multiple of {unit} within the range of numbers"
                ),
            ));
        }
        // PostgreSQL would put -9 in the bucket 0, not -10.
        if self.dialect != Dialect::DuckDb
            && matches!(value_type, ValueType::Integer { min: ..0, .. })
            && level != Level::Exact
            && width.scale() == 0
            && cast_divisor.is_none()
        {
            return Err(report_integer_division(expr));
        }
        Ok(Some(Scalar::new(column, level)))
    }
}

pub(super) fn strip_parentheses(mut syntax: &Expr) -> &Expr {
    while let Expr::Nested(inner) = syntax {
        syntax = inner;
    }
    syntax
}
