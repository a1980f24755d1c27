//! Assembles a statement from its `SELECT`s, and each outer one from its clauses.

use sqlparser::ast::{self, Expr, GroupByExpr, SelectItem};
use sqlparser::tokenizer::TokenWithSpan;
use vfq_core::predicate::Predicate;
use vfq_plan::query::{OuterColumn, OuterSelect, Output, Query, Term};

use super::clauses::{SelectSyntax, list_selects};
use super::condition::ConditionScope;
use super::error::{Diagnostic, Translation};
use super::heading::derive_heading;
use super::outer_scope::{OuterScope, Step, list_condition_terms};
use super::patients::Context;
use super::scalar::{Alias, Scope, strip_parentheses};
use super::select::{find_position, parse_item, translate_order_and_limit, translate_query};
use super::term::GroupScope;

/// One output of an outer `SELECT`.
enum Item<'a> {
    /// The input with this index, which `*` selects.
    Input(usize),
    /// An expression with its alias.
    Expression(&'a Expr, Option<&'a ast::Ident>),
}

pub(super) fn translate_statement(
    syntax: &ast::Query,
    tokens: &[TokenWithSpan],
    names: Scope,
) -> Translation<Query> {
    let context = Context::new(tokens, &names);
    let (selects, names) = match &context {
        Some(context) => context.list_selects(syntax, &names)?,
        None => (list_selects(syntax, tokens)?, names),
    };
    translate_query(&selects[0], tokens, names, &|innermost| {
        if innermost.window_outputs.borrow().is_empty() {
            translate_selects(&selects[1..], tokens, innermost)
        } else {
            translate_windows(&selects, tokens, innermost)
        }
    })
}

/// Translates the window functions of the first of `selects` as an outer `SELECT` of `inner`, which
/// has its other clauses. The remaining `selects` follow.
fn translate_windows(
    selects: &[SelectSyntax],
    tokens: &[TokenWithSpan],
    inner: &GroupScope,
) -> Translation<Vec<OuterSelect>> {
    let SelectSyntax { query, select, .. } = selects[0];
    let scope = create_scope(inner.names, inner, true);
    for (index, item) in select.projection.iter().enumerate() {
        let term = if inner.window_outputs.borrow().contains(&index) {
            scope.resolve_term(parse_item(item, tokens, inner.names)?.0)?
        } else {
            get_outer(&scope).add_input(index)?
        };
        let name = inner.query.borrow().outputs[index].name.clone();
        scope.query.borrow_mut().outputs.push(Output { name, term });
    }
    translate_order_and_limit(query, &scope)?;
    let mut outer_selects = translate_selects(&selects[1..], tokens, &scope)?;
    outer_selects.insert(0, build_select(&scope));
    Ok(outer_selects)
}

/// Translates `selects`, of which the first reads the outputs of `inner`.
fn translate_selects(
    selects: &[SelectSyntax],
    tokens: &[TokenWithSpan],
    inner: &GroupScope,
) -> Translation<Vec<OuterSelect>> {
    let Some(&SelectSyntax { query, select, table_name }) = selects.first() else {
        return Ok(Vec::new());
    };
    let input_names = list_input_names(inner)?;
    let mut names = inner.names.create_outer_scope(table_name);
    let mut items = Vec::new();
    for item in &select.projection {
        if matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)) {
            if !["*".to_owned(), format!("{table_name}.*")].contains(&item.to_string()) {
                return Err(Diagnostic::unsupported(item, "* without a modifier"));
            }
            items.extend((0..input_names.len()).map(Item::Input));
            continue;
        }
        let (syntax, alias) = parse_item(item, tokens, &names)?;
        names.aliases.extend(alias.cloned().map(|name| Alias {
            name,
            output_index: items.len(),
            reads_column: true,
            expression: None,
        }));
        items.push(Item::Expression(syntax, alias));
    }
    let scope = create_scope(&names, inner, false);
    let outer = get_outer(&scope);
    for item in items {
        let output = match item {
            Item::Input(index) => {
                Output { name: input_names[index].clone(), term: outer.add_input(index)? }
            }
            Item::Expression(syntax, alias) => {
                let name = alias
                    .map_or_else(|| name_output(syntax, &input_names), |alias| alias.value.clone());
                Output { name, term: scope.resolve_term(syntax)? }
            }
        };
        scope.query.borrow_mut().outputs.push(output);
    }
    let translate_condition = |syntax: &Option<Expr>, step| {
        let Some(syntax) = syntax else { return Ok(Predicate::TRUE) };
        let condition = scope.translate_condition(syntax, true)?;
        outer.check_step(&scope, syntax, list_condition_terms(&condition), step).map(|()| condition)
    };
    let filter = translate_condition(&select.selection, Step::Aggregate)?;
    let having = translate_condition(&select.having, Step::Window)?;
    let keys = translate_groups(&select.group_by, &scope)?;
    translate_order_and_limit(query, &scope)?;
    let is_aggregate = |column: &OuterColumn| matches!(column, OuterColumn::Aggregate(_));
    let is_grouped = !keys.is_empty()
        || select.having.is_some()
        || outer.columns.borrow().iter().any(is_aggregate);
    let select =
        OuterSelect { filter, having, groups: is_grouped.then_some(keys), ..build_select(&scope) };
    check_grouping(&select, &scope, &input_names)?;
    let mut outer_selects = translate_selects(&selects[1..], tokens, &scope)?;
    outer_selects.insert(0, select);
    inner.names.owner_literals.borrow_mut().extend(names.owner_literals.take());
    Ok(outer_selects)
}

fn create_scope<'a>(
    names: &'a Scope<'a>,
    inner: &'a GroupScope<'a>,
    is_implicit: bool,
) -> GroupScope<'a> {
    let mut scope = GroupScope::new(names, Vec::new());
    scope.outer = Some(OuterScope { inner, is_implicit, columns: Default::default() });
    scope
}

fn get_outer<'a, 'b>(scope: &'b GroupScope<'a>) -> &'b OuterScope<'a> {
    scope.outer.as_ref().expect("`create_scope` has created the scope")
}

/// Returns the `SELECT` of `scope` without `WHERE`, `GROUP BY` and `HAVING`.
fn build_select(scope: &GroupScope) -> OuterSelect {
    let Query { formulas, outputs, order, offset, limit, .. } = scope.query.borrow().clone();
    let (columns, filter, having) =
        (get_outer(scope).columns.borrow().clone(), Predicate::TRUE, Predicate::TRUE);
    OuterSelect { columns, formulas, filter, groups: None, having, outputs, order, offset, limit }
}

fn list_input_names(inner: &GroupScope) -> Translation<Vec<String>> {
    let mut names = Vec::<String>::new();
    let mut distinct_names = std::collections::HashSet::new();
    for Output { name, .. } in &inner.query.borrow().outputs {
        if !distinct_names.insert(name.to_ascii_lowercase()) {
            return Err(Diagnostic::new(format!(
                "the subquery has two columns called {name}: rename one"
            )));
        }
        names.push(name.clone());
    }
    Ok(names)
}

/// A column keeps the spelling of its name in the subquery.
fn name_output(syntax: &Expr, input_names: &[String]) -> String {
    let heading = derive_heading(syntax);
    let is_column =
        matches!(strip_parentheses(syntax), Expr::Identifier(_) | Expr::CompoundIdentifier(_));
    let input_name =
        input_names.iter().find(|name| is_column && name.eq_ignore_ascii_case(&heading));
    input_name.cloned().unwrap_or(heading)
}

fn translate_groups(group_by: &GroupByExpr, scope: &GroupScope) -> Translation<Vec<Term>> {
    let outer = get_outer(scope);
    let outputs = Vec::from_iter(scope.query.borrow().outputs.iter().map(|output| output.term));
    match group_by {
        GroupByExpr::All(modifiers) if modifiers.is_empty() => {
            let is_key = |term: &Term| {
                outer.find_step(scope, [*term]) == Step::Input
                    && !outer.list_read_columns(scope, [*term], &[]).is_empty()
            };
            Ok(outputs.into_iter().filter(is_key).collect())
        }
        GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => {
            let translate_key = |key| {
                let position = find_position(key, outputs.len(), scope.names)?;
                let term =
                    position.map_or_else(|| scope.resolve_term(key), |index| Ok(outputs[index]))?;
                outer.check_step(scope, key, [term], Step::Aggregate).map(|()| term)
            };
            keys.iter().map(translate_key).collect()
        }
        _ => Err(Diagnostic::unsupported(group_by, "GROUP BY without modifiers")),
    }
}

/// Fails if a clause after `GROUP BY` reads an input that can differ within a group.
fn check_grouping(
    select: &OuterSelect,
    scope: &GroupScope,
    input_names: &[String],
) -> Translation<()> {
    let Some(keys) = &select.groups else { return Ok(()) };
    let terms = (select.outputs.iter().map(|output| output.term))
        .chain(select.order.iter().map(|key| key.term))
        .chain(list_condition_terms(&select.having));
    for index in get_outer(scope).list_read_columns(scope, terms, keys) {
        if let OuterColumn::Input(index) = select.columns[index] {
            let name = &input_names[index];
            return Err(Diagnostic::new(format!(
                "the column {name} must be in the outer GROUP BY or inside an aggregate"
            )));
        }
    }
    Ok(())
}
