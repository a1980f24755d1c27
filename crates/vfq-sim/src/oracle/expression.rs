//! SQL expressions, translated literally from the syntax tree and evaluated on one row.

use std::collections::BTreeSet;

use anyhow::{Context, bail};
use rust_decimal::Decimal;
use sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, UnaryOperator,
};

/// A SQL value. A date is its ISO 8601 text, which orders as the date does.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Datum {
    Boolean(bool),
    Number(Decimal),
    Text(String),
    Null,
}

#[derive(Debug, Clone, PartialEq)]
pub(super) enum Expression {
    Column(String),
    Literal(Datum),
    Call(Operator, Vec<Expression>),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Operator {
    And,
    Or,
    Not,
    IsNull,
    Equal,
    Less,
    Like,
    Multiply,
    Divide,
    Floor,
    Left,
    DateTrunc,
    Count,
    Sum,
    Average,
}

impl Expression {
    /// Translates `syntax`, with `aliases` replacing the identifiers that they name.
    pub fn translate(syntax: &Expr, aliases: &[(String, Self)]) -> anyhow::Result<Self> {
        use Operator::*;
        let call = |operator, operands: &[&Expr]| -> anyhow::Result<Self> {
            let operands = operands.iter().map(|operand| Self::translate(operand, aliases));
            Ok(Self::Call(operator, operands.collect::<Result<_, _>>()?))
        };
        let negate_if =
            |is_negated, inner| if is_negated { Self::Call(Not, vec![inner]) } else { inner };
        Ok(match syntax {
            Expr::Nested(inner) => Self::translate(inner, aliases)?,
            Expr::Identifier(identifier) => {
                let name = identifier.value.to_lowercase();
                let alias = aliases.iter().find(|(alias, _)| *alias == name);
                alias.map_or(Self::Column(name), |(_, expression)| expression.clone())
            }
            Expr::Value(value) | Expr::TypedString(ast::TypedString { value, .. }) => {
                Self::Literal(match &value.value {
                    ast::Value::Null => Datum::Null,
                    ast::Value::Boolean(flag) => Datum::Boolean(*flag),
                    ast::Value::Number(digits, _) => Datum::Number(digits.parse()?),
                    other => {
                        Datum::Text(other.clone().into_string().context("unsupported literal")?)
                    }
                })
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => call(Not, &[expr])?,
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                let factor = Self::Literal(Datum::Number(Decimal::NEGATIVE_ONE));
                Self::Call(Multiply, vec![factor, Self::translate(expr, aliases)?])
            }
            Expr::BinaryOp { left, op, right } => match op {
                BinaryOperator::And => call(And, &[left, right])?,
                BinaryOperator::Or => call(Or, &[left, right])?,
                BinaryOperator::Multiply => call(Multiply, &[left, right])?,
                BinaryOperator::Divide => call(Divide, &[left, right])?,
                BinaryOperator::Eq => call(Equal, &[left, right])?,
                BinaryOperator::Lt => call(Less, &[left, right])?,
                BinaryOperator::Gt => call(Less, &[right, left])?,
                BinaryOperator::NotEq => negate_if(true, call(Equal, &[left, right])?),
                BinaryOperator::GtEq => negate_if(true, call(Less, &[left, right])?),
                BinaryOperator::LtEq => negate_if(true, call(Less, &[right, left])?),
                _ => bail!("the row scan does not support the operator {op}"),
            },
            Expr::IsNull(inner) => call(IsNull, &[inner])?,
            Expr::IsNotNull(inner) => negate_if(true, call(IsNull, &[inner])?),
            Expr::Between { expr, negated, low, high } => {
                let outside = vec![call(Less, &[expr, low])?, call(Less, &[high, expr])?];
                negate_if(!negated, Self::Call(Or, outside))
            }
            Expr::In { expr, target: ast::InTarget::List(list), negated, .. } => {
                let equalities = list.iter().map(|item| call(Equal, &[expr, item]));
                negate_if(*negated, Self::Call(Or, equalities.collect::<Result<_, _>>()?))
            }
            Expr::Like { negated, expr, pattern, .. } => {
                negate_if(*negated, call(Like, &[expr, pattern])?)
            }
            Expr::Floor { expr, .. } => call(Floor, &[expr])?,
            Expr::Function(function) if function.filter.is_none() => {
                let operator = match function.name.to_string().to_lowercase().as_str() {
                    "left" => Left,
                    "date_trunc" => DateTrunc,
                    "count" => Count,
                    "sum" => Sum,
                    "avg" => Average,
                    name => bail!("the row scan does not support the function {name}"),
                };
                let FunctionArguments::List(list) = &function.args else {
                    bail!("{function} has no argument list");
                };
                // `COUNT(*)` counts a constant.
                let constant = Expr::value(ast::Value::Boolean(true));
                let arguments = list.args.iter().map(|argument| match argument {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => argument,
                    _ => &constant,
                });
                call(operator, &arguments.collect::<Vec<_>>())?
            }
            _ => bail!("the row scan does not support {syntax}"),
        })
    }

    /// Evaluates the expression. `resolve` supplies columns, group keys and aggregates.
    ///
    /// Returns `None` for an unresolved column or operands of the wrong type.
    pub fn evaluate(&self, resolve: &dyn Fn(&Self) -> Option<Datum>) -> Option<Datum> {
        resolve(self).or_else(|| match self {
            Self::Column(_) => None,
            Self::Literal(datum) => Some(datum.clone()),
            Self::Call(operator, operands) => {
                let operands = operands.iter().map(|operand| operand.evaluate(resolve));
                operator.apply(&operands.collect::<Option<Vec<_>>>()?)
            }
        })
    }

    /// Calls `visit` for the expression and each of its descendants.
    pub fn visit_nodes<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        if let Self::Call(_, operands) = self {
            operands.iter().for_each(|operand| operand.visit_nodes(visit));
        }
    }

    pub fn list_columns(&self) -> BTreeSet<&str> {
        let mut columns = BTreeSet::new();
        self.visit_nodes(&mut |node| {
            if let Self::Column(name) = node {
                columns.insert(name.as_str());
            }
        });
        columns
    }
}

impl Operator {
    fn apply(self, operands: &[Datum]) -> Option<Datum> {
        use Datum::{Boolean, Null, Number, Text};
        Some(match (self, operands) {
            (Self::IsNull, [operand]) => Boolean(*operand == Null),
            (Self::And, _) if operands.contains(&Boolean(false)) => Boolean(false),
            (Self::Or, _) if operands.contains(&Boolean(true)) => Boolean(true),
            _ if operands.contains(&Null) => Null,
            (Self::And | Self::Or, _) => Boolean(self == Self::And),
            (Self::Not, [Boolean(flag)]) => Boolean(!flag),
            (Self::Equal, [left, right]) => Boolean(left == right),
            (Self::Less, [left, right]) => Boolean(left < right),
            (Self::Like, [Text(text), Text(pattern)]) => {
                Boolean(text.starts_with(pattern.strip_suffix('%')?))
            }
            (Self::Multiply, [Number(left), Number(right)]) => Number(left.checked_mul(*right)?),
            (Self::Divide, [Number(left), Number(right)]) => Number(left.checked_div(*right)?),
            (Self::Floor, [Number(number)]) => Number(number.floor()),
            (Self::Left, [Text(text), Number(length)]) => {
                Text(text.chars().take((*length).try_into().ok()?).collect())
            }
            (Self::DateTrunc, [Text(unit), Text(date)]) => {
                let month_count = match unit.to_lowercase().as_str() {
                    "year" => 12,
                    "quarter" => 3,
                    "month" => 1,
                    "day" => return Some(Text(date.clone())),
                    _ => return None,
                };
                let month: u32 = date.get(5..7)?.parse().ok()?;
                Text(format!("{}-{:02}-01", date.get(..4)?, month - (month - 1) % month_count))
            }
            _ => return None,
        })
    }
}
