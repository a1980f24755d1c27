//! Assembles a query from the clauses of the `SELECT` on `records`.

use sqlparser::ast::{
    self, Expr, GroupByExpr, Ident, LimitClause, OrderByKind, OrderByOptions, OrderBySort,
    SelectItem,
};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};
use vfq_core::predicate::Predicate;
use vfq_plan::query::{GroupExpression, OuterSelect, Output, Query, QueryColumn, SortKey};
use vfq_plan::table::CellType;

use super::clauses::SelectSyntax;
use super::condition::ConditionScope;
use super::error::{Diagnostic, Translation};
use super::heading::derive_heading;
use super::literal::Literal;
use super::owner_filter::{remove_attribute_tests, translate_owner_filter};
use super::postgres::check_sort_names;
use super::scalar::{Alias, Scope, strip_parentheses};
use super::term::{GroupScope, build_constant, intern_item};

/// One output, before the groups are known.
struct Item<'a> {
    syntax: &'a Expr,
    alias: Option<&'a Ident>,
    /// The output, if it is a function of one row.
    expression: Option<GroupExpression>,
    /// Whether the text of `expression` depends on a column.
    reads_column: bool,
}

/// Translates the `SELECT` on `records`. `translate_outer` gets its resolved outputs, and returns
/// the `SELECT`s around it.
pub(super) fn translate_query(
    &SelectSyntax { query: syntax, select, table_name }: &SelectSyntax,
    tokens: &[TokenWithSpan],
    names: Scope,
    translate_outer: &dyn Fn(&GroupScope) -> Translation<Vec<OuterSelect>>,
) -> Translation<Query> {
    let mut names = Scope { table_name, ..names };
    let items = list_items(select, tokens, &mut names)?;
    names.inspect_selection(select.selection.as_ref())?;
    let scope = GroupScope::new(&names, translate_groups(&select.group_by, &items, &names)?);
    for (index, Item { syntax, alias, expression, .. }) in items.into_iter().enumerate() {
        let key = expression.and_then(|expression| scope.find_key(&expression));
        let term = match key.map_or_else(|| scope.resolve_term(syntax), Ok) {
            Err(error) if error.has_window => {
                scope.window_outputs.borrow_mut().insert(index);
                build_constant(0.into())
            }
            result => result?,
        };
        if matches!(select.group_by, GroupByExpr::All(_))
            && !scope.shadowed_columns.borrow().is_empty()
        {
            let message = "with GROUP BY ALL, an output cannot use an alias that has the name of \
                           a column: rename the alias";
            return Err(Diagnostic::at(syntax, message));
        }
        let name = alias.map_or_else(|| derive_heading(syntax), |alias| alias.value.clone());
        scope.query.borrow_mut().outputs.push(Output { name, term });
    }
    let having = (select.having.as_ref())
        .map_or(Ok(Predicate::TRUE), |syntax| scope.translate_condition(syntax, true))?;
    // With a window function, an outer `SELECT` orders and limits the rows.
    if scope.window_outputs.borrow().is_empty() {
        translate_order_and_limit(syntax, &scope)?;
    }
    let outer_selects = translate_outer(&scope)?;
    for attribute in scope.shadowed_columns.take().into_iter().filter_map(QueryColumn::attribute) {
        names.announced_attributes.borrow_mut().remove(&attribute);
    }
    let mut query = Query { having, outer_selects, ..scope.query.take() };
    if query.groups.is_empty()
        && query.list_aggregates().is_empty()
        && query.list_histograms().is_empty()
    {
        return Err(Diagnostic::new("row selection is not supported: select an aggregate"));
    }
    if let Some(condition) = names.find_own_selection(select.selection.as_ref()) {
        query.filter = names.translate_filter(condition)?;
        query.owner_filter = translate_owner_filter(condition, &query.filter, &names)?;
    }
    if names.patients.is_some() {
        names.complete_patient_query(&mut query)?;
        if !query.filter.is_false() {
            query.owner_filter = remove_attribute_tests(&query.filter);
        }
    }
    query.owner_literals = names.owner_literals.take();
    query.announced_attributes = names.announced_attributes.take();
    Ok(query)
}

/// Sets the order, the offset and the limit of the query in `scope`.
pub(super) fn translate_order_and_limit(
    syntax: &ast::Query,
    scope: &GroupScope,
) -> Translation<()> {
    if scope.is_postgres() {
        check_sort_names(syntax)?;
    }
    let order = syntax.order_by.as_ref().map(|order_by| translate_order(order_by, scope));
    let order = order.transpose()?.unwrap_or_default();
    let (offset, limit) = translate_limit(syntax.limit_clause.as_ref(), scope.names)?;
    let query = &mut *scope.query.borrow_mut();
    (query.order, query.offset, query.limit) = (order, offset.unwrap_or(0), limit);
    Ok(())
}

/// Returns the expression and the alias of `item`.
pub(super) fn parse_item<'a>(
    item: &'a SelectItem,
    tokens: &[TokenWithSpan],
    names: &Scope,
) -> Translation<(&'a Expr, Option<&'a Ident>)> {
    match item {
        SelectItem::UnnamedExpr(expr) => Ok((expr, None)),
        SelectItem::ExprWithAlias { alias, .. }
            if !names.is_legacy && is_postfix_operator(alias, tokens) =>
        {
            let message = "the operator ISNULL is not supported: write IS NULL";
            Err(Diagnostic::with_span(alias.span, message))
        }
        SelectItem::ExprWithAlias { expr, alias } => Ok((expr, Some(alias))),
        _ => {
            let message =
                format!("row selection (SELECT {item}) is not supported: select an aggregate");
            Err(Diagnostic::at(item, message))
        }
    }
}

/// Returns the outputs of `select`, and adds their aliases to `names`.
fn list_items<'a>(
    select: &'a ast::Select,
    tokens: &[TokenWithSpan],
    names: &mut Scope,
) -> Translation<Vec<Item<'a>>> {
    let mut items = Vec::new();
    for (output_index, item) in select.projection.iter().enumerate() {
        let (syntax, alias) = parse_item(item, tokens, names)?;
        let previous_reference_count = names.column_reference_count.get();
        let expression = match names.try_translation(|| names.resolve_group_expression(syntax)) {
            Err(error) if !error.is_outside_rows && !error.has_window => return Err(error),
            result => result.ok(),
        };
        let reads_column = names.column_reference_count.get() > previous_reference_count;
        names.aliases.extend(alias.cloned().map(|name| Alias {
            name,
            output_index,
            reads_column,
            expression: expression.clone(),
        }));
        items.push(Item { syntax, alias, expression, reads_column });
    }
    Ok(items)
}

/// Returns whether `alias` is the operator `ISNULL`, which `sqlparser` does not know.
fn is_postfix_operator(alias: &Ident, tokens: &[TokenWithSpan]) -> bool {
    let preceding = &tokens[..tokens.partition_point(|token| token.span.start < alias.span.start)];
    let previous = preceding.last().map(|token| &token.token);
    alias.quote_style.is_none()
        && alias.value.eq_ignore_ascii_case("isnull")
        && !matches!(previous, Some(Token::Word(word)) if word.keyword == Keyword::AS)
}

fn translate_groups(
    group_by: &GroupByExpr,
    items: &[Item],
    names: &Scope,
) -> Translation<Vec<GroupExpression>> {
    match group_by {
        GroupByExpr::All(modifiers) if modifiers.is_empty() => {
            let keys = items.iter().filter(|item| item.reads_column || names.is_legacy);
            let expressions = keys.filter_map(|item| item.expression.clone());
            Ok(expressions
                .filter(|expression| !matches!(expression, GroupExpression::Constant(..)))
                .collect())
        }
        GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => {
            let mut groups = Vec::new();
            for key in keys {
                let group = match find_position(key, items.len(), names)?.map(|index| &items[index])
                {
                    Some(Item { expression: Some(expression), .. }) => expression.clone(),
                    item => names.resolve_group_expression(item.map_or(key, |item| item.syntax))?,
                };
                intern_item(&mut groups, group);
            }
            Ok(groups)
        }
        _ => Err(Diagnostic::unsupported(group_by, "GROUP BY without modifiers")),
    }
}

fn translate_order(order_by: &ast::OrderBy, scope: &GroupScope) -> Translation<Vec<SortKey>> {
    let outputs: Vec<_> = scope.query.borrow().outputs.iter().map(|output| output.term).collect();
    let reject_order =
        || Diagnostic::unsupported(order_by, "ORDER BY with ASC, DESC, NULLS FIRST or NULLS LAST");
    let build_key = |term, options: &OrderByOptions| match options.sort {
        Some(OrderBySort::Using(_)) => Err(reject_order()),
        _ => {
            let is_descending = options.sort == Some(OrderBySort::Desc);
            let has_nulls_first =
                options.nulls_first.unwrap_or(is_descending && scope.is_postgres());
            Ok(SortKey { term, is_descending, has_nulls_first })
        }
    };
    match &order_by.kind {
        OrderByKind::All(options) => outputs.iter().map(|&term| build_key(term, options)).collect(),
        OrderByKind::Expressions(keys)
            if order_by.interpolate.is_none() && keys.iter().all(|key| key.with_fill.is_none()) =>
        {
            let translate_key = |key: &ast::OrderByExpr| {
                let output = find_position(&key.expr, outputs.len(), scope.names)?
                    .map(|index| outputs[index]);
                let output = output.or(scope.find_alias(&key.expr)?);
                build_key(output.map_or_else(|| scope.resolve_term(&key.expr), Ok)?, &key.options)
            };
            keys.iter().map(translate_key).collect()
        }
        OrderByKind::Expressions(_) => Err(reject_order()),
    }
}

/// Returns the index of the output that a `GROUP BY` or `ORDER BY` key names by its position.
pub(super) fn find_position(
    syntax: &Expr,
    output_count: usize,
    names: &Scope,
) -> Translation<Option<usize>> {
    let syntax = strip_parentheses(syntax);
    if matches!(syntax, Expr::UnaryOp { .. })
        && !names.is_legacy
        && Literal::parse(syntax)?.is_some()
    {
        return Err(Diagnostic::unsupported(syntax, "a position without a sign"));
    } else if !matches!(syntax, Expr::Value(_)) {
        return Ok(None);
    }
    match parse_count(syntax)? as usize {
        position if (1..=output_count).contains(&position) => Ok(Some(position - 1)),
        _ => Err(Diagnostic::at(
            syntax,
            format!("position {syntax} is not between 1 and {output_count}"),
        )),
    }
}

/// Returns the offset and the limit.
fn translate_limit(
    clause: Option<&LimitClause>,
    names: &Scope,
) -> Translation<(Option<u64>, Option<u64>)> {
    let parse_count = |syntax| match names.parameter_types {
        Some(types) if types.record_type(syntax, CellType::Integer) => Ok(0),
        _ => parse_count(syntax),
    };
    match clause {
        None => Ok((None, None)),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => Ok((
            offset.as_ref().map(|offset| parse_count(&offset.value)).transpose()?,
            limit.as_ref().map(parse_count).transpose()?,
        )),
        Some(clause) => Err(Diagnostic::unsupported(clause, "LIMIT count OFFSET count")),
    }
}

fn parse_count(syntax: &Expr) -> Translation<u64> {
    let text = match (syntax, Literal::parse_operand(syntax)) {
        (Expr::Cast { .. }, Ok(Some(Literal::Number(count)))) => count.to_string(),
        _ => syntax.to_string(),
    };
    text.parse().map_err(|_| Diagnostic::unsupported(syntax, "a non-negative whole number"))
}
