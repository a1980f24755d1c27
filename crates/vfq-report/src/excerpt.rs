//! Shows where in a statement an error is.

use std::ops::Range;

use unicode_width::UnicodeWidthStr;
use vfq_client::QueryError;

use crate::escape_for_terminal;

/// The most bytes shown of the marked text, and of the text on each side of it.
const MAX_EXCERPT_BYTES: usize = 60;

/// Returns the message, with an excerpt of the statement if the error has a position in it.
pub fn format_with_excerpt(error: &QueryError) -> String {
    match error {
        QueryError::Sql { sql, error } if let Some(span) = &error.span => {
            format!("{error}\n{}", mark_span(sql, span))
        }
        _ => error.to_string(),
    }
}

/// Returns the line in which `span` starts, and a line that underlines the span.
fn mark_span(sql: &str, span: &Range<usize>) -> String {
    let (before, rest) = sql.split_at(sql.floor_char_boundary(span.start));
    let before = before.rsplit('\n').next().unwrap_or_default();
    let before =
        &before[before.ceil_char_boundary(before.len().saturating_sub(MAX_EXCERPT_BYTES))..];
    let rest = rest.lines().next().unwrap_or_default();
    let (marked, after) =
        rest.split_at(rest.floor_char_boundary(span.len().min(MAX_EXCERPT_BYTES)));
    let after = &after[..after.floor_char_boundary(MAX_EXCERPT_BYTES)];
    let [before, marked, after] =
        [before, marked, after].map(|text| escape_for_terminal(&text.replace('\t', " ")));
    let underline = " ".repeat(before.width()) + &"^".repeat(marked.width().max(1));
    format!("  {before}{marked}{after}\n  {underline}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn underlines_the_span_within_its_line() {
        let sql = "SELECT 1\nWHERE '診' = agee\nLIMIT 1";
        let start = sql.find("agee").unwrap();
        let expected = "  WHERE '診' = agee\n               ^^^^";
        assert_eq!(mark_span(sql, &(start..start + 4)), expected);
        assert_eq!(mark_span(sql, &(start..sql.len())), expected);
    }

    #[test]
    fn marks_a_position_past_the_end() {
        assert_eq!(mark_span("SELECT", &(9..9)), "  SELECT\n        ^");
    }
}
