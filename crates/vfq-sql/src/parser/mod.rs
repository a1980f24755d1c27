//! Parses one `SELECT` statement and resolves it against the schema.

mod clauses;
mod condition;
mod description;
mod error;
mod expression;
mod heading;
mod literal;
mod owner_filter;
mod parameters;
mod pattern;
mod script;
mod select;
mod spelling;
mod suggestion;
mod tokens;

use sqlparser::ast::{self, Statement};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::TokenWithSpan;
use vfq_core::query::Query;
use vfq_core::schema::Attribute;

pub use self::description::{Description, ParameterType};
pub use self::error::SqlError;
use self::error::{Diagnostic, Translation};
pub use self::parameters::{BoundSql, Parameter, Template};
pub use self::script::split_statements;
use self::spelling::LiteralRules;
pub use self::tokens::{MAX_LITERALS, MAX_SQL_BYTES};
use self::tokens::{estimate_stack_bytes, tokenize_statement};

/// The deepest nesting of parentheses and prefix operators.
const MAX_NESTING_DEPTH: usize = 200;

/// Converts the syntax tree of a `SELECT`, given its tokens and the schema.
type Translator<T> = fn(&ast::Query, &[TokenWithSpan], &[Attribute]) -> Translation<T>;

/// Translates `sql` to a query on `schema`.
pub fn parse_query(sql: &str, schema: &[Attribute]) -> Result<Query, SqlError> {
    translate_sql(sql, schema, |query, tokens, schema| {
        select::translate_query(query, tokens, schema, false, LiteralRules::Normalized)
    })
}

/// Like [`parse_query`], but literals mean what they meant in release 0.1.0, which compared them
/// as written. Only the answers that it saved need this.
pub fn parse_released_query(sql: &str, schema: &[Attribute]) -> Result<Query, SqlError> {
    translate_sql(sql, schema, |query, tokens, schema| {
        select::translate_query(query, tokens, schema, false, LiteralRules::Verbatim)
    })
}

/// Like [`parse_query`], but also accepts the dimensions that only a view can have.
pub(crate) fn parse_view_query(sql: &str, schema: &[Attribute]) -> Result<Query, SqlError> {
    translate_sql(sql, schema, |query, tokens, schema| {
        select::translate_query(query, tokens, schema, true, LiteralRules::Normalized)
    })
}

/// Returns the types of the outputs and placeholders of `sql`. It may still be invalid once bound.
pub fn describe_query(sql: &str, schema: &[Attribute]) -> Result<Description, SqlError> {
    translate_sql(sql, schema, description::describe_select)
}

fn translate_sql<T>(
    sql: &str,
    schema: &[Attribute],
    translate: Translator<T>,
) -> Result<T, SqlError> {
    let result = tokenize_statement(sql).and_then(|tokens| {
        let stack_bytes = estimate_stack_bytes(&tokens);
        stacker::maybe_grow(stack_bytes, stack_bytes, || {
            translate_tokens(tokens, schema, translate)
        })
    });
    result.map_err(|diagnostic| diagnostic.into_error(sql))
}

fn translate_tokens<T>(
    tokens: Vec<TokenWithSpan>,
    schema: &[Attribute],
    translate: Translator<T>,
) -> Translation<T> {
    let mut parser = Parser::new(&DuckDbDialect {})
        .with_recursion_limit(MAX_NESTING_DEPTH)
        .with_tokens_with_locations(tokens);
    match parser.parse_statements()?.as_slice() {
        [Statement::Query(query)] => translate(query, &parser.into_tokens(), schema),
        [statement] => Err(Diagnostic::unsupported(statement, "SELECT")),
        statements => {
            Err(Diagnostic::new(format!("expected one statement, found {}", statements.len())))
        }
    }
}
