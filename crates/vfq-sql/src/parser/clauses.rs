//! Finds the `SELECT`s of a statement, and rejects every clause that the translation would ignore.
//!
//! The syntax structures are destructured in full, so that a clause added to `sqlparser` is a
//! compile error here instead of a silently wrong result.

use sqlparser::ast::{
    self, Cte, Distinct, Ident, SetExpr, TableAlias, TableFactor, TableWithJoins,
};
use sqlparser::tokenizer::{Span, TokenWithSpan};

use super::error::{Diagnostic, Translation};

const SCHEMA_NAME: &str = "public";
const TABLE_NAME: &str = "records";

/// The most `SELECT`s of a statement.
pub(super) const MAX_SELECT_COUNT: usize = 8;

/// One `SELECT` of a statement.
pub(super) struct SelectSyntax<'a> {
    pub query: &'a ast::Query,
    pub select: &'a ast::Select,
    /// The name that qualifies its columns.
    pub table_name: &'a str,
}

/// Returns the `SELECT` on `records`, and then each one that reads the one before.
pub(super) fn list_selects<'a>(
    mut query: &'a ast::Query,
    tokens: &[TokenWithSpan],
) -> Translation<Vec<SelectSyntax<'a>>> {
    let (mut selects, mut definitions) = (Vec::new(), Vec::<&Cte>::new());
    while selects.len() < MAX_SELECT_COUNT {
        definitions.extend(query.with.iter().flat_map(|with| &with.cte_tables));
        let select = check_clauses(query, tokens)?;
        let [TableWithJoins { relation, .. }] = select.from.as_slice() else {
            return Err(Diagnostic::new(format!("the statement needs FROM {TABLE_NAME}")));
        };
        let (table_name, source) = find_table(relation, &definitions)?;
        // Each definition is read once, the last one first, so any other order leaves one unread.
        let subquery = match source {
            TableSource::Records => None,
            TableSource::Subquery(subquery) => Some(subquery),
            TableSource::Definition(index, subquery) if index + 1 == definitions.len() => {
                definitions.pop().and(Some(subquery))
            }
            TableSource::Definition(..) => {
                return Err(Diagnostic::unsupported(relation, "the last table that WITH defines"));
            }
        };
        selects.insert(0, SelectSyntax { query, select, table_name });
        match (subquery, definitions.last()) {
            (Some(subquery), _) => query = subquery,
            (None, None) => return Ok(selects),
            (None, Some(unread)) => {
                let name = &unread.alias.name;
                let message = format!("WITH defines {name}, but the next SELECT does not read it");
                return Err(Diagnostic::with_span(name.span, message));
            }
        }
    }
    Err(Diagnostic::new(format!("the statement nests more than {MAX_SELECT_COUNT} SELECTs")))
}

/// What a table in `FROM` reads.
pub(super) enum TableSource<'a> {
    Records,
    Subquery(&'a ast::Query),
    /// The query that `WITH` defines, and the index of its definition.
    Definition(usize, &'a ast::Query),
}

/// Returns the name of `relation`, and what it reads.
pub(super) fn find_table<'a>(
    relation: &'a TableFactor,
    definitions: &[&'a Cte],
) -> Translation<(&'a str, TableSource<'a>)> {
    let get_alias = |alias: &'a Option<TableAlias>, default| match alias {
        None => Ok(default),
        Some(alias) if alias.columns.is_empty() && alias.at.is_none() => Ok(&*alias.name.value),
        Some(alias) => Err(Diagnostic::unsupported(alias, "an alias without column names")),
    };
    match relation {
        TableFactor::Derived { lateral: false, subquery, alias, sample: None } => {
            return Ok((get_alias(alias, "")?, TableSource::Subquery(subquery)));
        }
        // A table with any modifier, such as TABLESAMPLE, prints as more than its name and alias.
        TableFactor::Table { name, alias, .. }
            if let Some(parts) =
                Option::<Vec<_>>::from_iter(name.0.iter().map(|part| part.as_ident().cloned()))
                && relation.to_string()
                    == alias
                        .as_ref()
                        .map_or(name.to_string(), |alias| format!("{name} {alias}")) =>
        {
            let is_named = |definition: &&Cte| {
                parts.len() == 1 && is_table_name(&parts, &definition.alias.name.value)
            };
            if let Some(index) = definitions.iter().rposition(is_named) {
                let definition = definitions[index];
                let Cte { alias: name, query, from: None, .. } = definition else {
                    return Err(Diagnostic::unsupported(definition, "name AS (SELECT ...)"));
                };
                if name.columns.is_empty() {
                    return Ok((
                        get_alias(alias, &name.name.value)?,
                        TableSource::Definition(index, query),
                    ));
                }
                return Err(Diagnostic::unsupported(name, "a name without column names"));
            } else if is_table_name(&parts, TABLE_NAME) {
                return Ok((get_alias(alias, TABLE_NAME)?, TableSource::Records));
            }
        }
        _ => {}
    }
    let expected = "the table `records`, a subquery, or a table that WITH defines";
    Err(Diagnostic::unsupported(relation, expected))
}

fn check_clauses<'a>(
    query: &'a ast::Query,
    tokens: &[TokenWithSpan],
) -> Translation<&'a ast::Select> {
    check_query(query, tokens)?;
    match &*query.body {
        SetExpr::Select(select) => check_select(select, tokens, false).map(|()| &**select),
        SetExpr::SetOperation { op, .. } => Err(report_clause(tokens, &op.to_string())),
        other => Err(Diagnostic::unsupported(other, "SELECT")),
    }
}

/// Checks the clauses around the body of `query`.
pub(super) fn check_query(query: &ast::Query, tokens: &[TokenWithSpan]) -> Translation<()> {
    let ast::Query {
        with,
        body: _,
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
            ("RECURSIVE", with.as_ref().is_some_and(|with| with.recursive)),
            ("FETCH", fetch.is_some()),
            ("FOR", !locks.is_empty() || for_clause.is_some()),
            ("SETTINGS", settings.is_some()),
            ("FORMAT", format_clause.is_some()),
            ("|>", !pipe_operators.is_empty()),
        ],
    )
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

/// With `has_patients`, the caller translates `DISTINCT` and joins.
pub(super) fn check_select(
    select: &ast::Select,
    tokens: &[TokenWithSpan],
    has_patients: bool,
) -> Translation<()> {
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
            ("DISTINCT", !matches!(distinct, None | Some(Distinct::All)) && !has_patients),
            ("DISTINCT ON", matches!(distinct, Some(Distinct::On(_)))),
            (
                "JOIN",
                (from.len() > 1 || from.iter().any(|table| !table.joins.is_empty()))
                    && !has_patients,
            ),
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
    )
}

fn reject_clauses(tokens: &[TokenWithSpan], clauses: &[(&str, bool)]) -> Translation<()> {
    match clauses.iter().find(|(_, is_present)| *is_present) {
        Some((name, _)) => Err(report_clause(tokens, name)),
        None => Ok(()),
    }
}

/// The syntax tree has no positions for keywords, so the error points at the first token `name`.
pub(super) fn report_clause(tokens: &[TokenWithSpan], name: &str) -> Diagnostic {
    let keyword = tokens.iter().find(|token| token.to_string().eq_ignore_ascii_case(name));
    Diagnostic::with_span(
        keyword.map_or(Span::empty(), |token| token.span),
        format!("{name} is not supported"),
    )
}
