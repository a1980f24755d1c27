//! Splits a statement into tokens, and bounds the work of parsing them.
//!
//! A statement can come from another party's saved answer, so it is untrusted input.

use std::ops::Range;

use sqlparser::dialect::DuckDbDialect;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer, Whitespace};

use super::error::{Diagnostic, SqlError, Translation};

/// The longest statement.
pub const MAX_SQL_BYTES: usize = 1 << 20;
/// The most literals of a statement: 20,000 in conditions, and some for its other clauses.
pub const MAX_LITERALS: usize = 20_100;

const MAX_TOKENS: usize = 200_000;
const BASE_STACK_BYTES: usize = 256 << 10;
const STACK_BYTES_PER_OPERATOR: usize = 4 << 10;

/// Returns the tokens of `sql`, each with its byte range.
pub(super) fn locate_tokens(sql: &str) -> Result<Vec<(Token, Range<usize>)>, SqlError> {
    locate_script_tokens(sql, MAX_SQL_BYTES)
}

/// Like [`locate_tokens`], for up to `max_bytes`.
pub(super) fn locate_script_tokens(
    sql: &str,
    max_bytes: usize,
) -> Result<Vec<(Token, Range<usize>)>, SqlError> {
    let tokens = tokenize_text(sql, false, max_bytes).map_err(|it| it.into_error(sql))?;
    let (mut characters, mut current) = (sql.char_indices(), Location::new(1, 1));
    let mut advance_to = |target: Location| {
        while current < target
            && let Some((_, character)) = characters.next()
        {
            current = match character {
                '\n' => Location::new(current.line + 1, 1),
                _ => Location::new(current.line, current.column + 1),
            };
        }
        characters.offset()
    };
    let locate_token =
        |TokenWithSpan { token, span }| (token, advance_to(span.start)..advance_to(span.end));
    Ok(tokens.into_iter().map(locate_token).collect())
}

/// Returns the tokens of one statement.
pub(super) fn tokenize_statement(sql: &str, is_legacy: bool) -> Translation<Vec<TokenWithSpan>> {
    let tokens = tokenize_text(sql, is_legacy, MAX_SQL_BYTES)?;
    check_limit("literals", tokens.iter().filter(|token| is_literal(token)).count(), MAX_LITERALS)?;
    check_limit("tokens", tokens.len(), MAX_TOKENS)?;
    Ok(tokens)
}

/// An operator chain is as deep as it is long, and `sqlparser` formats and drops it recursively.
pub(super) fn estimate_stack_bytes(tokens: &[TokenWithSpan]) -> usize {
    let operators = tokens.iter().filter(|token| !is_literal(token) && token.token != Token::Comma);
    BASE_STACK_BYTES + operators.count() * STACK_BYTES_PER_OPERATOR
}

/// Returns the tokens of `sql` without white space and comments.
fn tokenize_text(sql: &str, is_legacy: bool, max_bytes: usize) -> Translation<Vec<TokenWithSpan>> {
    check_limit("bytes", sql.len(), max_bytes)?;
    let mut tokens = Tokenizer::new(&DuckDbDialect {}, sql).tokenize_with_location()?;
    if !is_legacy && let Some(comment) = tokens.iter().find(|token| is_multiline_comment(token)) {
        let message = "a -- comment must end with a line feed, not with only a carriage return";
        return Err(Diagnostic::with_span(comment.span, message));
    }
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    Ok(tokens)
}

/// Returns whether `token` is a `--` comment with text after a carriage return, at which DuckDB
/// and PostgreSQL would end it.
fn is_multiline_comment(token: &TokenWithSpan) -> bool {
    matches!(&token.token, Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
        if comment.trim_end().contains('\r'))
}

fn is_literal(token: &TokenWithSpan) -> bool {
    matches!(token.token, Token::Number(..) | Token::SingleQuotedString(_))
}

fn check_limit(unit: &str, count: usize, limit: usize) -> Translation<()> {
    if count > limit {
        let message = format!("the statement has {count} {unit}; the limit is {limit}");
        return Err(Diagnostic::new(message));
    }
    Ok(())
}
