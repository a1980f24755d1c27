//! Parses one `SELECT` statement and resolves it against the schema.

mod clauses;
mod condition;
mod error;
mod expression;
mod heading;
mod literal;
mod pattern;
mod select;
mod tokens;

use sqlparser::ast::Statement;
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::TokenWithSpan;
use vfq_core::query::Query;
use vfq_core::schema::Attribute;

pub use self::error::SqlError;
use self::error::{Diagnostic, Translation};
pub use self::tokens::{MAX_LITERALS, MAX_SQL_BYTES};
use self::tokens::{estimate_stack_bytes, tokenize_statement};

/// The deepest nesting of parentheses and prefix operators.
const MAX_NESTING_DEPTH: usize = 200;

/// Translates `sql` to a query on `schema`.
pub fn parse_query(sql: &str, schema: &[Attribute]) -> Result<Query, SqlError> {
    let query = tokenize_statement(sql).and_then(|tokens| {
        let stack_bytes = estimate_stack_bytes(&tokens);
        stacker::maybe_grow(stack_bytes, stack_bytes, || translate_tokens(tokens, schema))
    });
    query.map_err(|diagnostic| diagnostic.into_error(sql))
}

fn translate_tokens(tokens: Vec<TokenWithSpan>, schema: &[Attribute]) -> Translation<Query> {
    let mut parser = Parser::new(&DuckDbDialect {})
        .with_recursion_limit(MAX_NESTING_DEPTH)
        .with_tokens_with_locations(tokens);
    match parser.parse_statements()?.as_slice() {
        [Statement::Query(query)] => select::translate_query(query, &parser.into_tokens(), schema),
        [statement] => Err(Diagnostic::unsupported(statement, "SELECT")),
        statements => {
            Err(Diagnostic::new(format!("expected one statement, found {}", statements.len())))
        }
    }
}
