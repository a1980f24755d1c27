//! Parses one `SELECT` statement and resolves it against the schema.

mod clauses;
mod condition;
mod error;
mod expression;
mod literal;
mod select;

use sqlparser::ast::Statement;
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use vfq_core::query::Query;
use vfq_core::schema::Attribute;

pub use self::error::SqlError;
use self::error::{Diagnostic, Translation};

/// The longest statement.
pub const MAX_SQL_BYTES: usize = 1 << 20;
/// The most literals of a statement: 5,000 in conditions, and some for its other clauses.
pub const MAX_LITERALS: usize = 5_100;

const MAX_TOKENS: usize = 64_000;
/// An operator chain is as deep as it is long, and `sqlparser` formats and drops it recursively.
const STACK_BYTES_PER_TOKEN: usize = 2_048;

/// Translates `sql` to a query on `schema`.
pub fn parse_query(sql: &str, schema: &[Attribute]) -> Result<Query, SqlError> {
    let translate = || {
        let tokens = tokenize_statement(sql)?;
        let stack_bytes = (tokens.len() + 128) * STACK_BYTES_PER_TOKEN;
        stacker::maybe_grow(stack_bytes, stack_bytes, || translate_tokens(tokens, schema))
    };
    translate().map_err(|diagnostic| diagnostic.into_error(sql))
}

fn tokenize_statement(sql: &str) -> Translation<Vec<TokenWithSpan>> {
    let check_limit = |unit, count: usize, limit| match count <= limit {
        true => Ok(()),
        false => {
            Err(Diagnostic::new(format!("the statement has {count} {unit}; the limit is {limit}")))
        }
    };
    check_limit("bytes", sql.len(), MAX_SQL_BYTES)?;
    let mut tokens =
        Tokenizer::new(&DuckDbDialect {}, sql).tokenize_with_location().map_err(|error| {
            Diagnostic {
                message: format!("syntax error: {}", error.message),
                span: error.location.span_to(error.location),
            }
        })?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let literals = tokens
        .iter()
        .filter(|token| matches!(token.token, Token::Number(..) | Token::SingleQuotedString(_)));
    check_limit("literals", literals.count(), MAX_LITERALS)?;
    check_limit("tokens", tokens.len(), MAX_TOKENS)?;
    Ok(tokens)
}

fn translate_tokens(tokens: Vec<TokenWithSpan>, schema: &[Attribute]) -> Translation<Query> {
    let mut parser = Parser::new(&DuckDbDialect {}).with_tokens_with_locations(tokens);
    let statements = parser.parse_statements().map_err(|error| {
        let message = match error {
            ParserError::RecursionLimitExceeded => "the statement is nested too deeply".to_owned(),
            ParserError::TokenizerError(cause) | ParserError::ParserError(cause) => {
                format!("syntax error: {cause}")
            }
        };
        Diagnostic::new(message)
    })?;
    match statements.as_slice() {
        [Statement::Query(query)] => select::translate_query(query, schema),
        [statement] => Err(Diagnostic::unsupported(statement, "SELECT")),
        _ => Err(Diagnostic::new(format!("expected one statement, found {}", statements.len()))),
    }
}
