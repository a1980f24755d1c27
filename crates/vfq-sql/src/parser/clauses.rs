//! Rejects every clause that the translation would otherwise ignore.
//!
//! The syntax structures are destructured in full, so that a clause added to `sqlparser` is a
//! compile error here instead of a silently wrong result.

use sqlparser::ast::{self, Distinct, Ident, SetExpr, TableFactor, TableWithJoins};
use sqlparser::tokenizer::{Span, TokenWithSpan};

use super::error::{Diagnostic, Translation};

const SCHEMA_NAME: &str = "public";
const TABLE_NAME: &str = "records";

/// Returns the `SELECT` of `query` and the name that qualifies its columns.
pub(super) fn check_clauses<'a>(
    query: &'a ast::Query,
    tokens: &[TokenWithSpan],
) -> Translation<(&'a ast::Select, &'a str)> {
    let ast::Query {
        with,
        body,
        order_by: _,
        limit_clause: _,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    reject_clauses(
        tokens,
        &[
            ("WITH", with.is_some()),
            ("FETCH", fetch.is_some()),
            ("FOR", !locks.is_empty() || for_clause.is_some()),
            ("SETTINGS", settings.is_some()),
            ("FORMAT", format_clause.is_some()),
            ("|>", !pipe_operators.is_empty()),
        ],
    )?;
    match &**body {
        SetExpr::Select(select) => Ok((select, check_select(select, tokens)?)),
        SetExpr::SetOperation { op, .. } => Err(report_clause(tokens, &op.to_string())),
        other => Err(Diagnostic::unsupported(other, "SELECT")),
    }
}

/// Returns whether `parts` are `table_name`, with or without the schema that SQL tools assume.
pub(super) fn is_table_name(parts: &[Ident], table_name: &str) -> bool {
    match parts {
        [table] => table.value.eq_ignore_ascii_case(table_name),
        [schema, _] => {
            schema.value.eq_ignore_ascii_case(SCHEMA_NAME) && is_table_name(&parts[1..], table_name)
        }
        _ => false,
    }
}

fn check_select<'a>(select: &'a ast::Select, tokens: &[TokenWithSpan]) -> Translation<&'a str> {
    let ast::Select {
        select_token: _,
        optimizer_hints: _,
        distinct,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by: _,
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window,
        qualify,
        window_before_qualify: _,
        value_table_mode,
        flavor: _,
    } = select;
    reject_clauses(
        tokens,
        &[
            ("DISTINCT", !matches!(distinct, None | Some(Distinct::All))),
            ("JOIN", from.len() > 1 || from.iter().any(|table| !table.joins.is_empty())),
            ("row selection", projection.is_empty()),
            ("a SELECT modifier", select_modifiers.is_some() || value_table_mode.is_some()),
            ("TOP", top.is_some()),
            ("EXCLUDE", exclude.is_some()),
            ("INTO", into.is_some()),
            ("LATERAL VIEW", !lateral_views.is_empty()),
            ("PREWHERE", prewhere.is_some()),
            ("CONNECT BY", !connect_by.is_empty()),
            ("CLUSTER BY", !cluster_by.is_empty()),
            ("DISTRIBUTE BY", !distribute_by.is_empty()),
            ("SORT BY", !sort_by.is_empty()),
            ("WINDOW", !named_window.is_empty()),
            ("QUALIFY", qualify.is_some()),
        ],
    )?;
    let [TableWithJoins { relation, .. }] = from.as_slice() else {
        return Err(Diagnostic::new(format!("the statement needs FROM {TABLE_NAME}")));
    };
    // A table with any modifier, such as TABLESAMPLE, prints as more than its name and alias.
    if let TableFactor::Table { name, alias, .. } = relation
        && let Some(parts) =
            Option::<Vec<_>>::from_iter(name.0.iter().map(|part| part.as_ident().cloned()))
        && is_table_name(&parts, TABLE_NAME)
        && alias.iter().all(|alias| alias.columns.is_empty() && alias.at.is_none())
        && relation.to_string()
            == alias.as_ref().map_or(name.to_string(), |alias| format!("{name} {alias}"))
    {
        return Ok(alias.as_ref().map_or(TABLE_NAME, |alias| &alias.name.value));
    }
    Err(Diagnostic::unsupported(relation, "the table `records`, not another table or a subquery"))
}

fn reject_clauses(tokens: &[TokenWithSpan], clauses: &[(&str, bool)]) -> Translation<()> {
    match clauses.iter().find(|(_, is_present)| *is_present) {
        Some((name, _)) => Err(report_clause(tokens, name)),
        None => Ok(()),
    }
}

/// The syntax tree has no positions for keywords, so the error points at the first token `name`.
fn report_clause(tokens: &[TokenWithSpan], name: &str) -> Diagnostic {
    let keyword = tokens.iter().find(|token| token.to_string().eq_ignore_ascii_case(name));
    Diagnostic::with_span(
        keyword.map_or(Span::empty(), |token| token.span),
        format!("{name} is not supported"),
    )
}
