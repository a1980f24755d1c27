//! Literals, and their position among the values of a column.

use std::cmp::Ordering;

use chrono::NaiveDate;
use rust_decimal::Decimal;
use rust_decimal::RoundingStrategy::MidpointAwayFromZero;
use sqlparser::ast::{self, BinaryOperator, CastKind, DataType, Expr, TypedString, UnaryOperator};
use vfq_core::schema::ValueType;
use vfq_core::value::{Value, encode_date};
use vfq_plan::table::CellType;

use super::date::Interval;
use super::error::{Diagnostic, Translation};
use super::formula::parse_number_type;
use super::scalar::strip_parentheses;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Literal {
    Null,
    Boolean(bool),
    Number(Decimal),
    Text(String),
    Date(NaiveDate),
}

/// Where a literal falls among a column's values: those in `start..end` equal it.
///
/// The range is empty for a number between two stored values.
pub(super) struct Position {
    pub start: Value,
    pub end: Value,
}

impl Literal {
    /// Returns the literal that `syntax` denotes, or `None` if it is another kind of expression.
    pub fn parse(syntax: &Expr) -> Translation<Option<Self>> {
        let to_date = |literal| match literal {
            Some(Self::Text(text)) => parse_date(&text)
                .map(|date| Some(Self::Date(date)))
                .map_err(|message| Diagnostic::at(syntax, message)),
            date @ Some(Self::Date(_)) => Ok(date),
            _ => Ok(None),
        };
        Ok(match syntax {
            Expr::Nested(inner) => Self::parse(inner)?,
            Expr::Value(value) => match &value.value {
                ast::Value::Null => Some(Self::Null),
                ast::Value::Boolean(flag) => Some(Self::Boolean(*flag)),
                ast::Value::SingleQuotedString(text) => Some(Self::Text(text.clone())),
                ast::Value::Number(digits, false) => Some(Self::Number(
                    parse_number(digits).map_err(|message| Diagnostic::at(syntax, message))?,
                )),
                _ => None,
            },
            Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } => {
                match Self::parse(expr)? {
                    Some(Self::Number(number)) => {
                        Some(Self::Number(if *op == UnaryOperator::Minus {
                            -number
                        } else {
                            number
                        }))
                    }
                    _ => None,
                }
            }
            Expr::TypedString(TypedString { data_type: DataType::Date, value, .. }) => {
                to_date(value.clone().into_string().map(Self::Text))?
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type: DataType::Date,
                format: None,
            } => to_date(Self::parse(expr)?)?,
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type: DataType::Varchar(None) | DataType::Text,
                format: None,
            } => Self::parse(expr)?.filter(|literal| matches!(literal, Self::Text(_))),
            Expr::BinaryOp {
                left,
                op: op @ (BinaryOperator::Plus | BinaryOperator::Minus),
                right,
            } if let Some(Self::Date(date)) = Self::parse(left)? => {
                let sign = if *op == BinaryOperator::Plus { 1 } else { -1 };
                let date = Interval::parse(right)?.shift_date(date, sign);
                Some(Self::Date(
                    date.ok_or_else(|| Diagnostic::at(syntax, "the date is out of range"))?,
                ))
            }
            Expr::Function(function)
                if function.name.to_string().eq_ignore_ascii_case("current_date") =>
            {
                let message = "CURRENT_DATE is not supported, because an answer must verify on any day: write the date";
                return Err(Diagnostic::at(syntax, message));
            }
            _ => None,
        })
    }

    /// Like [`Literal::parse`], but also accepts NULL, a boolean or a whole number with a cast to a
    /// type that holds it, as drivers write parameters. In a formula, a cast is an operation instead.
    pub fn parse_operand(syntax: &Expr) -> Translation<Option<Self>> {
        let Some((sign, expr, data_type)) = split_cast(syntax) else { return Self::parse(syntax) };
        let max: Decimal = match data_type {
            DataType::Date | DataType::Text | DataType::Varchar(None)
                if Self::parse(expr)? == Some(Self::Null) =>
            {
                return Ok(Some(Self::Null));
            }
            DataType::Boolean if sign.is_sign_positive() => {
                let literal = Self::parse(expr)?;
                return Ok(literal.filter(|value| matches!(value, Self::Null | Self::Boolean(_))));
            }
            DataType::SmallInt(None) => i16::MAX.into(),
            DataType::Int(None) | DataType::Integer(None) => i32::MAX.into(),
            DataType::BigInt(None) => i64::MAX.into(),
            _ => return Self::parse(syntax),
        };
        Ok(match Self::parse(expr)? {
            Some(Self::Number(number)) if number.is_integer() && number.abs() <= max => {
                Some(Self::Number(sign * number.normalize()))
            }
            other => other.filter(|literal| *literal == Self::Null),
        })
    }

    /// Like [`Literal::parse_operand`], but another kind of expression is an error.
    pub fn require(syntax: &Expr) -> Translation<Self> {
        let expected = match syntax {
            Expr::Identifier(_) => "a literal; text needs single quotes",
            _ => "a literal",
        };
        Self::parse_operand(syntax)?.ok_or_else(|| Diagnostic::unsupported(syntax, expected))
    }

    /// Returns the stored value and its type, or `None` for a number with too many digits.
    pub fn to_value(&self) -> Option<(Value, CellType)> {
        Some(match self {
            Self::Null => (Value::Null, CellType::Integer),
            Self::Boolean(flag) => (i64::from(*flag).into(), CellType::Boolean),
            Self::Text(text) => (text.as_str().into(), CellType::Text),
            Self::Date(date) => (encode_date(*date).into(), CellType::Date),
            Self::Number(number) => {
                let scale = number.scale() as u8;
                let cell_type =
                    if scale == 0 { CellType::Integer } else { CellType::Decimal { scale } };
                (Value::Integer(number.mantissa().try_into().ok()?), cell_type)
            }
        })
    }

    /// Compares two literals of one type, as in `1 = 1`. Returns `None` if either is NULL.
    pub fn compare(&self, other: &Self) -> Result<Option<Ordering>, &'static str> {
        Ok(Some(match (self, other) {
            (Self::Null, _) | (_, Self::Null) => return Ok(None),
            (Self::Boolean(left), Self::Boolean(right)) => left.cmp(right),
            (Self::Number(left), Self::Number(right)) => left.cmp(right),
            (Self::Text(left), Self::Text(right)) => left.cmp(right),
            (Self::Date(left), Self::Date(right)) => left.cmp(right),
            _ => return Err("literals of different types cannot be compared"),
        }))
    }

    /// Locates the literal among the values of `value_type`. Returns `None` for NULL.
    pub fn locate(&self, value_type: &ValueType) -> Result<Option<Position>, String> {
        let value: Value = match (self, value_type, value_type.numeric_scale()) {
            (Self::Null, ..) => return Ok(None),
            (Self::Number(number), _, Some(scale)) => {
                return Ok(Some(locate_number(*number, scale)));
            }
            (Self::Text(text), _, Some(scale)) => {
                // DuckDB would round, or not, depending on the other operands.
                let number = parse_number(text.trim())?;
                if !scale_number(number, scale).is_integer() {
                    return Err(format!(
                        "'{text}' is more precise than the column: write it without quotes"
                    ));
                }
                return Ok(Some(locate_number(number, scale)));
            }
            (Self::Text(text), ValueType::Category { .. } | ValueType::Code { .. }, _) => {
                text.as_str().into()
            }
            (Self::Text(text), ValueType::Date, _) => encode_date(parse_date(text)?).into(),
            (Self::Date(date), ValueType::Date, _) => encode_date(*date).into(),
            (Self::Boolean(flag), ValueType::Boolean, _) => i64::from(*flag).into(),
            (Self::Text(text), ValueType::Boolean, _)
                if matches!(text.as_str(), "true" | "false") =>
            {
                i64::from(text == "true").into()
            }
            (Self::Number(number), ValueType::Boolean, _) if number.is_integer() => {
                return Ok(Some(locate_number(*number, 0)));
            }
            _ => {
                return Err(format!(
                    "this literal cannot be compared with a column of type {value_type}"
                ));
            }
        };
        Ok(value.successor().map(|end| Position { start: value, end }))
    }
}

/// Returns the sign, the operand and the type of the cast `syntax`. `-1::INTEGER` negates the cast.
pub(super) fn split_cast(syntax: &Expr) -> Option<(Decimal, &Expr, &DataType)> {
    let (sign, unsigned) = match strip_parentheses(syntax) {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => (Decimal::NEGATIVE_ONE, &**expr),
        other => (Decimal::ONE, other),
    };
    match unsigned {
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type,
            format: None,
        } => Some((sign, expr, data_type)),
        _ => None,
    }
}

/// Returns the operand of `syntax` if that is a cast of NULL or of a number to a number type that
/// holds it. The cast may round the number, so only a test for NULL can use the result.
pub(super) fn parse_number_cast(syntax: &Expr) -> Translation<Option<Literal>> {
    let Some((_, operand, data_type)) = split_cast(syntax) else { return Ok(None) };
    let Some((cell_type, max)) = parse_number_type(data_type) else { return Ok(None) };
    Ok(Literal::parse(operand)?.filter(|literal| match literal {
        Literal::Number(number) => cell_type.exact_scale().is_none_or(|scale| {
            let rounded = number.round_dp_with_strategy(scale.into(), MidpointAwayFromZero);
            rounded.trunc().mantissa().abs() <= max / 10i128.pow(scale.into())
        }),
        other => *other == Literal::Null,
    }))
}

/// Returns `number * 10^scale`, saturating far outside every attribute's range.
pub(super) fn scale_number(number: Decimal, scale: u8) -> Decimal {
    let limit = Decimal::from(i64::MAX / 2);
    number.saturating_mul(10u64.pow(scale.into()).into()).clamp(-limit, limit)
}

fn locate_number(number: Decimal, scale: u8) -> Position {
    let scaled = scale_number(number, scale);
    let [start, end] = [scaled.ceil(), scaled.floor() + Decimal::ONE]
        .map(|bound| Value::Integer(bound.try_into().expect("scale_number saturates within i64")));
    Position { start, end }
}

pub(super) fn parse_number(text: &str) -> Result<Decimal, String> {
    let number = if text.contains(['e', 'E']) {
        Decimal::from_scientific(text)
    } else {
        Decimal::from_str_exact(text)
    };
    number.map_err(|_| format!("{text:?} is not a number of at most 28 digits"))
}

/// Rejects the date literal `syntax` if its year has under 4 digits, as in `'01-02-24'`.
pub(super) fn check_year_digits(mut syntax: &Expr) -> Translation<()> {
    let text = loop {
        syntax = match syntax {
            Expr::Nested(inner)
            | Expr::Cast { expr: inner, .. }
            | Expr::BinaryOp { left: inner, .. } => inner,
            Expr::Value(value) | Expr::TypedString(TypedString { value, .. }) => {
                break value.clone().into_string().unwrap_or_default();
            }
            _ => return Ok(()),
        };
    };
    if has_abbreviated_year(&text) {
        let message = format!("the date {text:?} needs a year of 4 digits, in the form YYYY-MM-DD");
        return Err(Diagnostic::at(syntax, message));
    }
    Ok(())
}

/// Returns whether the first number of the date `text` has under 4 digits.
pub fn has_abbreviated_year(text: &str) -> bool {
    let mut numbers = text.split(|character: char| !character.is_ascii_digit());
    numbers.find(|digits| !digits.is_empty()).is_some_and(|year| year.len() < 4)
}

fn parse_date(text: &str) -> Result<NaiveDate, String> {
    text.parse().map_err(|_| format!("{text:?} is not a valid date in the form YYYY-MM-DD"))
}
