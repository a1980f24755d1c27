//! Simplifies the parts of a query that read a catalog without rows.

use std::convert::Infallible;
use std::ops::ControlFlow;

use sqlparser::ast::{
    Expr, Function, GroupByExpr, Ident, JoinOperator, Query, Select, SelectItem, SetExpr,
    TableFactor, Value, Visit, Visitor, visit_expressions_mut,
};

use super::syntax::{get_base_name, parse_expression};

/// The catalogs of objects that the proxy never has. Their queries use much of PostgreSQL's SQL.
const EMPTY_CATALOGS: &str = "pg_collation pg_constraint pg_depend pg_enum pg_foreign_table pg_index \
    pg_indexes pg_inherits pg_matviews pg_opclass pg_policy pg_publication pg_rewrite pg_sequence \
    pg_statistic_ext pg_trigger pg_views key_column_usage table_constraints views";

/// Replaces each `SELECT` that needs a row of an empty catalog by one with the same result and
/// without tables. Returns whether that applied to all.
pub(super) fn simplify_empty_selects(body: &mut SetExpr) -> bool {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            simplify_empty_selects(left) & simplify_empty_selects(right)
        }
        SetExpr::Select(select) if requires_empty_catalog(select) => {
            let has_one_row = is_single_group(select);
            for item in &mut select.projection {
                let (expr, alias) = match &mut *item {
                    SelectItem::ExprWithAlias { expr, alias } => (Some(expr), alias.clone()),
                    SelectItem::UnnamedExpr(expr) => {
                        let alias = name_output(expr);
                        (Some(expr), alias)
                    }
                    _ => (None, Ident::with_quote('"', "?column?")),
                };
                let mut output = Expr::value(Value::Null);
                if let Some(expr) = expr.filter(|_| has_one_row) {
                    std::mem::swap(expr, &mut output);
                    let ControlFlow::Continue(()) = visit_expressions_mut(&mut output, |inner| {
                        if let Some(call) = get_empty_aggregate(inner).and_then(parse_expression) {
                            *inner = call;
                        }
                        ControlFlow::<Infallible>::Continue(())
                    });
                }
                *item = SelectItem::ExprWithAlias { expr: output, alias };
            }
            select.from.clear();
            select.group_by = GroupByExpr::Expressions(vec![], vec![]);
            select.having.take_if(|_| !has_one_row);
            select.selection = parse_expression("FALSE");
            true
        }
        _ => false,
    }
}

/// If `expr` is an aggregate, returns one that has the same value on no rows and names no column.
fn get_empty_aggregate(expr: &Expr) -> Option<&'static str> {
    let Expr::Function(call @ Function { over: None, .. }) = expr else { return None };
    match get_base_name(&call.name).as_str() {
        "count" => Some("count(*)"),
        "array_agg" | "bool_and" | "bool_or" | "max" | "min" | "string_agg" | "sum" => {
            Some("max(NULL)")
        }
        _ => None,
    }
}

/// Returns whether `select` aggregates without `GROUP BY`, so that it makes one row of none.
fn is_single_group(select: &Select) -> bool {
    let has_aggregate = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            let mut search = AggregateSearch::default();
            Visit::visit(expr, &mut search).is_break()
        }
        _ => false,
    };
    select.group_by == GroupByExpr::Expressions(vec![], vec![])
        && select.projection.iter().any(has_aggregate)
}

/// Stops at the first aggregate outside of subqueries.
#[derive(Default)]
struct AggregateSearch {
    subquery_depth: usize,
}

impl Visitor for AggregateSearch {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.subquery_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.subquery_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match get_empty_aggregate(expr).filter(|_| self.subquery_depth == 0) {
            Some(_) => ControlFlow::Break(()),
            None => ControlFlow::Continue(()),
        }
    }
}

fn requires_empty_catalog(select: &Select) -> bool {
    let is_empty = |table: &TableFactor| {
        if let TableFactor::Derived { subquery, .. } = table {
            let inner = subquery.body.as_select();
            return inner
                .is_some_and(|inner| requires_empty_catalog(inner) && !is_single_group(inner));
        }
        let TableFactor::Table { name, args, .. } = table else { return false };
        match (get_base_name(name).as_str(), args) {
            ("unnest", Some(call)) => {
                call.args.iter().all(|list| list.to_string().ends_with(".reloptions"))
            }
            (name, _) => EMPTY_CATALOGS.split(' ').any(|catalog| catalog == name),
        }
    };
    select.from.iter().any(|tables| {
        tables.joins.iter().fold(is_empty(&tables.relation), |has_no_row, join| {
            match join.join_operator {
                JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => {
                    has_no_row || is_empty(&join.relation)
                }
                JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => has_no_row,
                _ => false,
            }
        })
    })
}

/// Returns the name that PostgreSQL gives an output without an alias.
fn name_output(expr: &Expr) -> Ident {
    match expr {
        Expr::Identifier(name) => name.clone(),
        Expr::CompoundIdentifier(parts) if let Some(name) = parts.last() => name.clone(),
        Expr::Function(call) => Ident::with_quote('"', get_base_name(&call.name)),
        _ => Ident::with_quote('"', "?column?"),
    }
}
