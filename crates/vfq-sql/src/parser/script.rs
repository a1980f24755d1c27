//! Finds the statements of a script without parsing them.

use std::ops::Range;

use sqlparser::tokenizer::Token;

use super::SqlError;
use super::tokens::{MAX_SQL_BYTES, locate_script_tokens};

/// Returns the byte range of each statement in `script`, without its semicolon and without the
/// comments around it.
pub fn split_statements(script: &str) -> Result<Vec<Range<usize>>, SqlError> {
    split_script(script, MAX_SQL_BYTES)
}

/// Like [`split_statements`], for a `script` of up to `max_bytes`.
pub fn split_script(script: &str, max_bytes: usize) -> Result<Vec<Range<usize>>, SqlError> {
    let tokens = locate_script_tokens(script, max_bytes)?;
    let statements = tokens.split(|(token, _)| *token == Token::SemiColon);
    Ok(statements
        .filter_map(|tokens| Some(tokens.first()?.1.start..tokens.last()?.1.end))
        .collect())
}
