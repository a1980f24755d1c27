//! A parsed `SELECT` statement, and the comparison of its result with an answer.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use rust_decimal::Decimal;
use rust_decimal::prelude::ToPrimitive;
use serde_json::Value as Json;
use sqlparser::ast::{Expr, GroupByExpr, LimitClause, OrderByKind, OrderBySort, SelectItem};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::Parser;

use super::expression::{Datum, Expression, Operator};
use super::groups::{Groups, Total, add_group};

/// The relative error allowed in an average, which answers give as a floating-point number.
pub(crate) const AVERAGE_TOLERANCE: f64 = 1e-12;

pub(super) struct Select {
    pub filter: Expression,
    pub groups: Vec<Expression>,
    /// The distinct arguments of the aggregate functions. The first is that of `COUNT(*)`.
    pub arguments: Vec<Expression>,
    outputs: Vec<Expression>,
    having: Expression,
    order: Vec<SortKey>,
    pub limit: usize,
}

struct SortKey {
    expression: Expression,
    is_descending: bool,
    has_nulls_first: bool,
}

/// A result row before `ORDER BY` and `LIMIT`.
struct ExpectedRow {
    keys: Vec<Datum>,
    outputs: Vec<Datum>,
    sort_values: Vec<Datum>,
}

impl Select {
    pub fn parse(sql: &str) -> anyhow::Result<Self> {
        let query = Parser::new(&DuckDbDialect {}).try_with_sql(sql)?.parse_query()?;
        let select = query.body.as_select().context("the statement is not a SELECT")?;
        let (mut outputs, mut aliases) = (Vec::new(), Vec::new());
        for item in &select.projection {
            let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item
            else {
                bail!("the row scan does not support {item}");
            };
            let output = Expression::translate(expr, &[])?;
            if let SelectItem::ExprWithAlias { alias, .. } = item {
                aliases.push((alias.value.to_lowercase(), output.clone()));
            }
            outputs.push(output);
        }
        let translate_key = |syntax: &Expr| match syntax.to_string().parse::<usize>() {
            Ok(position) => {
                outputs.get(position.wrapping_sub(1)).cloned().context("position is out of range")
            }
            Err(_) => Expression::translate(syntax, &aliases),
        };
        let translate_condition = |syntax: Option<&Expr>, aliases| match syntax {
            Some(syntax) => Expression::translate(syntax, aliases),
            None => Ok(Expression::Literal(Datum::Boolean(true))),
        };
        let GroupByExpr::Expressions(groups, _) = &select.group_by else {
            bail!("the row scan does not support GROUP BY ALL");
        };
        let mut order = Vec::new();
        if let Some(order_by) = &query.order_by {
            let OrderByKind::Expressions(keys) = &order_by.kind else {
                bail!("the row scan does not support {order_by}");
            };
            for key in keys {
                order.push(SortKey {
                    expression: translate_key(&key.expr)?,
                    is_descending: key.options.sort == Some(OrderBySort::Desc),
                    has_nulls_first: key.options.nulls_first == Some(true),
                });
            }
        }
        let limit = match &query.limit_clause {
            None => usize::MAX,
            Some(LimitClause::LimitOffset { limit: Some(limit), offset: None, .. }) => {
                limit.to_string().parse()?
            }
            Some(clause) => bail!("the row scan does not support {clause}"),
        };
        let having = translate_condition(select.having.as_ref(), &aliases)?;
        let sort_expressions = order.iter().map(|key| &key.expression);
        Ok(Self {
            filter: translate_condition(select.selection.as_ref(), &[])?,
            groups: groups.iter().map(translate_key).collect::<Result<_, _>>()?,
            arguments: list_arguments(outputs.iter().chain([&having]).chain(sort_expressions)),
            outputs,
            having,
            order,
            limit,
        })
    }

    /// Checks that `actual_rows` are a correct result for the sum of `parts`, and returns the keys of
    /// their groups. Tied rows can be in any order.
    pub fn check_rows(
        &self,
        parts: &[Groups],
        actual_rows: &[Vec<Json>],
    ) -> anyhow::Result<BTreeSet<Vec<Datum>>> {
        let mut expected_rows =
            self.evaluate_rows(merge_parts(parts)).context("an output has invalid operands")?;
        expected_rows.sort_by(|left, right| self.compare_rows(left, right));
        let (actual_count, expected_count) =
            (actual_rows.len(), expected_rows.len().min(self.limit));
        ensure!(
            actual_count == expected_count,
            "the answer has {actual_count} rows, expected {expected_count}"
        );
        for (index, actual) in actual_rows.iter().enumerate() {
            let first = &expected_rows[index];
            let offset = expected_rows[index..]
                .iter()
                .take_while(|row| self.compare_rows(first, row).is_eq())
                .position(|row| {
                    row.outputs.len() == actual.len()
                        && row.outputs.iter().zip(actual).all(matches_cell)
                })
                .with_context(|| {
                    format!("row {index} is {actual:?}, expected {:?} or a tie", first.outputs)
                })?;
            expected_rows.swap(index, index + offset);
        }
        Ok(expected_rows.into_iter().take(actual_count).map(|row| row.keys).collect())
    }

    /// Returns the keys of the groups that `HAVING` or `LIMIT` has dropped, and would have kept
    /// without what one of `parts` adds to them.
    pub fn list_displaced_keys(
        &self,
        parts: &[Groups],
        returned_keys: &BTreeSet<Vec<Datum>>,
    ) -> BTreeSet<Vec<Datum>> {
        let (returned, dropped): (Groups, Groups) =
            merge_parts(parts).into_iter().partition(|(key, _)| returned_keys.contains(key));
        let returned_rows = self.evaluate_rows(returned).unwrap_or_default();
        let is_within_limit = |row: &ExpectedRow| {
            returned_keys.len() < self.limit
                || (returned_rows.iter().take(self.limit))
                    .any(|other| self.compare_rows(row, other).is_lt())
        };
        let evaluate_remainder = |(key, own_totals): (&Vec<Datum>, &Vec<Total>)| {
            let pairs = dropped.get(key)?.iter().zip(own_totals);
            let totals =
                Vec::from_iter(pairs.map(|(all, own)| Total {
                    count: all.count - own.count,
                    sum: all.sum - own.sum,
                }));
            let remainder = (totals[0].count > 0).then(|| Groups::from([(key.clone(), totals)]))?;
            self.evaluate_rows(remainder)?.pop()
        };
        let rows = parts.iter().flatten().filter_map(evaluate_remainder);
        rows.filter(is_within_limit).map(|row| row.keys).collect()
    }

    fn evaluate_rows(&self, mut groups: Groups) -> Option<Vec<ExpectedRow>> {
        if self.groups.is_empty() && groups.is_empty() {
            groups.insert(Vec::new(), vec![Total::default(); self.arguments.len()]);
        }
        let mut rows = Vec::new();
        for (keys, totals) in groups {
            let resolve = |node: &Expression| match node {
                Expression::Call(
                    operator @ (Operator::Count | Operator::Sum | Operator::Average),
                    operands,
                ) => {
                    let index = self
                        .arguments
                        .iter()
                        .position(|argument| operands.first() == Some(argument))?;
                    let Total { count, sum } = totals[index];
                    Some(match operator {
                        Operator::Count => Datum::Number(count.into()),
                        _ if count == 0 => Datum::Null,
                        Operator::Sum => Datum::Number(sum),
                        _ => Datum::Number(sum / Decimal::from(count)),
                    })
                }
                _ => self
                    .groups
                    .iter()
                    .position(|group| group == node)
                    .map(|index| keys[index].clone()),
            };
            if self.having.evaluate(&resolve)? == Datum::Boolean(true) {
                let outputs = self.outputs.iter().map(|output| output.evaluate(&resolve));
                let sort_values = self.order.iter().map(|key| key.expression.evaluate(&resolve));
                rows.push(ExpectedRow {
                    outputs: outputs.collect::<Option<_>>()?,
                    sort_values: sort_values.collect::<Option<_>>()?,
                    keys,
                });
            }
        }
        Some(rows)
    }

    fn compare_rows(&self, left: &ExpectedRow, right: &ExpectedRow) -> Ordering {
        let pairs = left.sort_values.iter().zip(&right.sort_values);
        self.order.iter().zip(pairs).fold(Ordering::Equal, |ordering, (key, (left, right))| {
            let has_null = *left == Datum::Null || *right == Datum::Null;
            let is_reversed = if has_null { key.has_nulls_first } else { key.is_descending };
            ordering.then(if is_reversed { right.cmp(left) } else { left.cmp(right) })
        })
    }
}

fn merge_parts(parts: &[Groups]) -> Groups {
    let mut groups = Groups::new();
    for (key, totals) in parts.iter().flatten() {
        add_group(&mut groups, key.clone(), totals.iter().copied());
    }
    groups
}

fn list_arguments<'a>(expressions: impl Iterator<Item = &'a Expression>) -> Vec<Expression> {
    let mut arguments = vec![Expression::Literal(Datum::Boolean(true))];
    for expression in expressions {
        expression.visit_nodes(&mut |node| {
            if let Expression::Call(Operator::Count | Operator::Sum | Operator::Average, operands) =
                node
            {
                let argument = operands.first().filter(|argument| !arguments.contains(*argument));
                arguments.extend(argument.cloned());
            }
        });
    }
    arguments
}

fn matches_cell((expected, actual): (&Datum, &Json)) -> bool {
    match (expected, actual) {
        (Datum::Null, Json::Null) => true,
        (Datum::Boolean(expected), Json::Bool(actual)) => expected == actual,
        (Datum::Text(expected), Json::String(actual)) => expected == actual,
        (Datum::Number(expected), Json::String(actual)) => actual.parse() == Ok(*expected),
        (Datum::Number(expected), Json::Number(actual)) => match actual.as_i64() {
            Some(actual) => *expected == actual.into(),
            None => expected.to_f64().zip(actual.as_f64()).is_some_and(|(expected, actual)| {
                (expected - actual).abs() <= expected.abs() * AVERAGE_TOLERANCE
            }),
        },
        _ => false,
    }
}
