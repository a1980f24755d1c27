//! Errors that point into the SQL text.

use std::fmt::Display;
use std::ops::Range;

use sqlparser::ast::Spanned;
use sqlparser::parser::ParserError;
use sqlparser::tokenizer::{Location, Span, TokenizerError};

/// The most characters of a statement that an error message quotes.
const MAX_QUOTED_CHARACTERS: usize = 80;
const MAX_MESSAGE_CHARACTERS: usize = 400;

/// A statement is invalid or outside the supported SQL.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct SqlError {
    /// What is wrong.
    pub message: String,
    /// The bytes of the statement that the message refers to, if known.
    pub span: Option<Range<usize>>,
}

/// A [`SqlError`] whose position is still in lines and columns.
pub(super) struct Diagnostic {
    pub message: String,
    pub span: Span,
    /// Whether the expression is no function of one row, and may still be valid for a group.
    pub is_outside_rows: bool,
    /// Whether the expression has a window function, and may still be valid in an outer `SELECT`.
    pub has_window: bool,
}

pub(super) type Translation<T> = Result<T, Diagnostic>;

impl Diagnostic {
    pub fn new(message: impl Display) -> Self {
        Self::with_span(Span::empty(), message)
    }

    pub fn at(syntax: &impl Spanned, message: impl Display) -> Self {
        Self::with_span(syntax.span(), message)
    }

    pub fn with_span(span: Span, message: impl Display) -> Self {
        Self { message: message.to_string(), span, is_outside_rows: false, has_window: false }
    }

    /// Sets [`Self::is_outside_rows`].
    pub fn outside_rows(self) -> Self {
        Self { is_outside_rows: true, ..self }
    }

    /// Reports a window function in `syntax`, and sets [`Self::has_window`].
    pub fn misplaced_window(syntax: &impl Spanned) -> Self {
        let message = "a window function is supported only in an output, outside aggregates";
        Self { has_window: true, ..Self::at(syntax, message) }
    }

    /// Reports that `syntax` is not one of the `expected` forms.
    pub fn unsupported(syntax: &(impl Spanned + Display), expected: &str) -> Self {
        let text = syntax.to_string();
        Self::at(
            syntax,
            format!("`{text:.MAX_QUOTED_CHARACTERS$}` is not supported here: expected {expected}"),
        )
    }

    pub fn into_error(self, sql: &str) -> SqlError {
        let offsets = find_offset(sql, self.span.start).zip(find_offset(sql, self.span.end));
        let message = format!("{:.MAX_MESSAGE_CHARACTERS$}", self.message);
        SqlError { message, span: offsets.map(|(start, end)| start..end) }
    }
}

impl From<TokenizerError> for Diagnostic {
    fn from(TokenizerError { message, location }: TokenizerError) -> Self {
        Self::with_span(location.span_to(location), format!("syntax error: {message}"))
    }
}

impl From<ParserError> for Diagnostic {
    fn from(error: ParserError) -> Self {
        let (ParserError::TokenizerError(text) | ParserError::ParserError(text)) = error else {
            return Self::new("the statement is nested too deeply");
        };
        let (message, location) = split_location(&text).unwrap_or((&text, Location::empty()));
        TokenizerError { message: message.to_owned(), location }.into()
    }
}

/// `sqlparser` reports the location of a syntax error only at the end of its `text`.
fn split_location(text: &str) -> Option<(&str, Location)> {
    let (message, location) = text.rsplit_once(" at Line: ")?;
    let (line, column) = location.split_once(", Column: ")?;
    Some((message, Location::new(line.parse().ok()?, column.parse().ok()?)))
}

fn find_offset(sql: &str, Location { line, column }: Location) -> Option<usize> {
    let line_offset: usize =
        sql.split_inclusive('\n').take(line.checked_sub(1)? as usize).map(str::len).sum();
    let preceding = sql[line_offset..].chars().take(column.checked_sub(1)? as usize);
    Some(line_offset + preceding.map(char::len_utf8).sum::<usize>())
}
