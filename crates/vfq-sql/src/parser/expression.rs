//! Resolves columns, grouping expressions and aggregates.

use std::cell::RefCell;
use std::collections::BTreeSet;

use rust_decimal::Decimal;
use sqlparser::ast::{
    BinaryOperator, CeilFloorKind, DateTimeField, DuplicateTreatment, Expr, Function, FunctionArg,
    FunctionArgExpr, FunctionArgumentList, FunctionArguments, Ident,
};
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::query::{GroupExpression, OwnerLiteral, QueryColumn, Term};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::table::CellType;

use super::clauses::is_table_name;
use super::description::ParameterTypes;
use super::error::{Diagnostic, Translation};
use super::literal::{Literal, scale_number};
use super::spelling::LiteralRules;
use super::suggestion::describe_unknown_column;

const SUPPORTED_FORMS: &str = "a column, LEFT(code, n), DATE_TRUNC(unit, date), \
    FLOOR(column / width) * width, COUNT, SUM or AVG";

/// A resolved expression.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Operand {
    /// A function of one row.
    Scalar(GroupExpression),
    /// A function of a group of rows.
    Aggregate(Term),
}

/// The names that a statement can use.
pub(super) struct Scope<'a> {
    pub schema: &'a [Attribute],
    pub table_name: &'a str,
    /// Whether the statement defines a view.
    pub is_view: bool,
    /// The aliases of the outputs resolved so far.
    pub aliases: Vec<(String, Operand)>,
    /// The announced attributes whose names were resolved so far.
    pub announced_attributes: RefCell<BTreeSet<AttributeId>>,
    /// What literals mean.
    pub literal_rules: LiteralRules,
    /// The literals that were compared with owner columns so far.
    pub owner_literals: RefCell<BTreeSet<OwnerLiteral>>,
    /// Present only while a statement with placeholders is described.
    pub parameter_types: Option<&'a ParameterTypes>,
}

impl<'a> Scope<'a> {
    pub fn new(schema: &'a [Attribute], table_name: &'a str) -> Self {
        let announced_attributes = RefCell::default();
        Self {
            schema,
            table_name,
            is_view: false,
            aliases: Vec::new(),
            announced_attributes,
            literal_rules: LiteralRules::Normalized,
            owner_literals: RefCell::default(),
            parameter_types: None,
        }
    }

    /// Resolves `syntax`. A column takes precedence over an alias with its name.
    pub fn resolve_operand(&self, syntax: &Expr) -> Translation<Operand> {
        match syntax {
            Expr::Nested(inner) => self.resolve_operand(inner),
            Expr::Identifier(name) => {
                self.resolve_name(name).or_else(|error| self.find_alias(syntax).ok_or(error))
            }
            Expr::CompoundIdentifier(parts)
                if let [table @ .., name] = &parts[..]
                    && is_table_name(table, self.table_name) =>
            {
                self.resolve_name(name)
            }
            Expr::Function(function) => self.resolve_function(function),
            Expr::BinaryOp { left, op: BinaryOperator::Multiply, right } => {
                let bucket =
                    self.resolve_bucket(left, right)?.or(self.resolve_bucket(right, left)?);
                bucket
                    .ok_or_else(|| Diagnostic::unsupported(syntax, "FLOOR(column / width) * width"))
            }
            Expr::Subquery(_) | Expr::Exists { .. } => {
                Err(Diagnostic::at(syntax, "a subquery is not supported"))
            }
            _ => Err(Diagnostic::unsupported(syntax, SUPPORTED_FORMS)),
        }
    }

    /// Returns the output that `syntax` names, if it is an alias.
    pub fn find_alias(&self, syntax: &Expr) -> Option<Operand> {
        let Expr::Identifier(name) = strip_parentheses(syntax) else { return None };
        self.aliases
            .iter()
            .rfind(|(alias, _)| alias.eq_ignore_ascii_case(&name.value))
            .map(|&(_, operand)| operand)
    }

    fn resolve_name(&self, identifier: &Ident) -> Translation<Operand> {
        let name = identifier.value.to_ascii_lowercase();
        if let Some(column) = QueryColumn::find(self.schema, &name) {
            let announced = column.attribute().filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT);
            self.announced_attributes.borrow_mut().extend(announced);
            return Ok(Operand::Scalar(GroupExpression { column, level: Level::Exact }));
        }
        Err(Diagnostic {
            message: describe_unknown_column(&name, self.schema),
            span: identifier.span,
        })
    }

    fn resolve_column(
        &self,
        syntax: &Expr,
        expected: &str,
        accepts: fn(&ValueType) -> bool,
    ) -> Translation<QueryColumn> {
        match self.resolve_operand(syntax)? {
            Operand::Scalar(GroupExpression { column, level: Level::Exact })
                if accepts(column.get_type(self.schema)) =>
            {
                Ok(column)
            }
            _ => Err(Diagnostic::unsupported(syntax, expected)),
        }
    }

    fn resolve_numeric_column(&self, syntax: &Expr) -> Translation<QueryColumn> {
        self.resolve_column(syntax, "an integer or decimal column", |value_type| {
            value_type.numeric_scale().is_some()
        })
    }

    fn resolve_function(&self, function: &Function) -> Translation<Operand> {
        let name = function.name.to_string().to_ascii_lowercase();
        let term = match (name.as_str(), list_arguments(function)?.as_slice()) {
            ("count", [] | [None]) => Term::CountRows,
            ("count", [Some(argument)])
                if Literal::parse(argument)?.is_some_and(|literal| literal != Literal::Null) =>
            {
                Term::CountRows
            }
            ("count", [Some(argument)]) => self
                .resolve_column(argument, "a column or *", |_| true)?
                .attribute()
                .map_or(Term::CountRows, Term::Count),
            ("sum" | "avg", [Some(argument)]) => {
                match (self.resolve_numeric_column(argument)?.attribute(), name.as_str()) {
                    (Some(id), "sum") => Term::Sum(id),
                    (Some(id), _) => Term::Average(id),
                    (None, "sum") => Term::OwnerIdSum,
                    (None, _) => Term::OwnerIdAverage,
                }
            }
            ("left", [Some(text), Some(length)]) => return self.resolve_prefix(text, length),
            ("date_trunc", [Some(unit), Some(date)]) => return self.resolve_period(unit, date),
            ("log_bucket", [Some(number), Some(start)]) if self.is_view => {
                return self.resolve_logarithmic_bucket(number, start);
            }
            _ => return Err(Diagnostic::unsupported(function, SUPPORTED_FORMS)),
        };
        Ok(Operand::Aggregate(term))
    }

    /// Parses a function's literal argument. In a description, a placeholder gets `cell_type` and
    /// stands for an argument that is always valid.
    fn parse_argument(&self, syntax: &Expr, cell_type: CellType) -> Translation<Option<Literal>> {
        if !self.parameter_types.is_some_and(|types| types.record_type(syntax, cell_type)) {
            return Literal::parse(syntax);
        }
        Ok(Some(match cell_type {
            CellType::Text => Literal::Text("day".to_owned()),
            _ => Literal::Number(Decimal::ONE),
        }))
    }

    fn resolve_prefix(&self, text: &Expr, length_syntax: &Expr) -> Translation<Operand> {
        let column = self.resolve_column(text, "a code or category column", ValueType::is_text)?;
        let length = match self.parse_argument(length_syntax, CellType::Integer)? {
            Some(Literal::Number(length)) if length.is_integer() && length >= Decimal::ONE => {
                length.try_into().unwrap_or(u8::MAX)
            }
            _ => return Err(Diagnostic::unsupported(length_syntax, "a positive whole number")),
        };
        Ok(Operand::Scalar(GroupExpression { column, level: Level::Prefix(length) }))
    }

    fn resolve_period(&self, unit: &Expr, date: &Expr) -> Translation<Operand> {
        let column = self
            .resolve_column(date, "a date column", |value_type| *value_type == ValueType::Date)?;
        let unit_name = match self.parse_argument(unit, CellType::Text)? {
            Some(Literal::Text(name)) => name.to_ascii_lowercase(),
            _ => String::new(),
        };
        let level = match unit_name.as_str() {
            "year" => Level::Year,
            "quarter" => Level::Quarter,
            "month" => Level::Month,
            "day" => Level::Exact,
            _ => return Err(Diagnostic::unsupported(unit, "'year', 'quarter', 'month' or 'day'")),
        };
        Ok(Operand::Scalar(GroupExpression { column, level }))
    }

    fn resolve_logarithmic_bucket(&self, number: &Expr, start: &Expr) -> Translation<Operand> {
        let column = self.resolve_numeric_column(number)?;
        let value_type = column.get_type(self.schema);
        if let Literal::Number(start) = Literal::require(start)?
            && let stored_start = scale_number(start, value_type.numeric_scale().unwrap_or(0))
            && stored_start.is_integer()
            && let Ok(level) = stored_start.try_into().map(Level::Logarithmic)
            && level.is_valid_for(value_type)
        {
            return Ok(Operand::Scalar(GroupExpression { column, level }));
        }
        Err(Diagnostic::unsupported(start, "a positive value of the column's type"))
    }

    /// Resolves `floor * factor`, or returns `None` unless it is `FLOOR(column / factor) * factor`.
    fn resolve_bucket(&self, floor: &Expr, factor: &Expr) -> Translation<Option<Operand>> {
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
        let width = match (parse_width(right)?, parse_width(factor)?) {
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
        Ok(Some(Operand::Scalar(GroupExpression { column, level })))
    }
}

pub(super) fn strip_parentheses(mut syntax: &Expr) -> &Expr {
    while let Expr::Nested(inner) = syntax {
        syntax = inner;
    }
    syntax
}

/// Returns the arguments of a plain call, with `None` for `*`.
pub(super) fn list_arguments(function: &Function) -> Translation<Vec<Option<&Expr>>> {
    let reject_call = || {
        Diagnostic::unsupported(
            function,
            "a call without DISTINCT, FILTER, a window or named arguments",
        )
    };
    match function {
        Function {
            name: _,
            uses_odbc_syntax: false,
            parameters: FunctionArguments::None,
            args:
                FunctionArguments::List(FunctionArgumentList {
                    duplicate_treatment: None | Some(DuplicateTreatment::All),
                    args,
                    clauses,
                }),
            within_group,
            filter: None,
            null_treatment: None,
            over: None,
        } if within_group.is_empty() && clauses.is_empty() => {
            let arguments = args.iter().map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Ok(Some(argument)),
                FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => Ok(None),
                _ => Err(reject_call()),
            });
            arguments.collect()
        }
        _ => Err(reject_call()),
    }
}
