//! Binds values to the placeholders of a statement.
//!
//! A saved answer holds only SQL text, so a bound value has to become a literal. Placeholders are
//! found by the parser's own tokenizer, and each value is written as a literal between spaces, so
//! no value can merge with its neighbors or change the statement's structure.

use std::fmt::{self, Write};
use std::mem;
use std::ops::Range;

use chrono::NaiveDate;
use rust_decimal::Decimal;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::literal::parse_number;
use super::tokens::locate_tokens;
use super::{MAX_SQL_BYTES, SqlError};

/// The value of a placeholder.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant is the SQL value of the same name")]
pub enum Parameter {
    Null,
    Boolean(bool),
    Number(Decimal),
    Text(String),
    Date(NaiveDate),
    /// The argument of `ANY` or `ALL`.
    List(Vec<Parameter>),
}

/// A statement with placeholders such as `$1` or `$codes`.
#[derive(Debug, Clone)]
pub struct Template {
    sql: String,
    placeholders: Vec<Range<usize>>,
}

/// A statement in which literals have replaced the placeholders.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BoundSql {
    /// The text.
    pub sql: String,
    /// The range of each literal in `sql`, and of its placeholder in the template.
    replacements: Vec<(Range<usize>, Range<usize>)>,
}

impl Parameter {
    /// Parses a number in decimal or scientific notation.
    pub fn parse_number(text: &str) -> Result<Self, String> {
        parse_number(text.trim()).map(Self::Number)
    }
}

/// Shows the value as a literal.
impl fmt::Display for Parameter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("NULL"),
            Self::Boolean(flag) => formatter.write_str(if *flag { "TRUE" } else { "FALSE" }),
            Self::Number(number) => write!(formatter, "{number}"),
            Self::Text(text) => write!(formatter, "'{}'", text.replace('\'', "''")),
            Self::Date(date) => write!(formatter, "DATE '{date}'"),
            Self::List(items) => {
                let literals: Vec<_> = items.iter().map(Self::to_string).collect();
                write!(formatter, "[{}]", literals.join(", "))
            }
        }
    }
}

impl Template {
    /// Finds the placeholders of `sql`.
    pub fn parse(sql: &str) -> Result<Self, SqlError> {
        use Keyword::{BY, SELECT};
        let (tokens, mut placeholders) = (locate_tokens(sql)?, Vec::new());
        // For each open bracket, whether a list of keys preceded it.
        let (mut enclosing_lists, mut is_key_list) = (Vec::new(), false);
        // If only signs and parentheses follow the start of a key, the number of those parentheses.
        let mut key_depth = None;
        for (index, (token, span)) in tokens.iter().enumerate() {
            let reject =
                |message: &str| SqlError { message: message.to_owned(), span: Some(span.clone()) };
            match token {
                Token::LParen | Token::LBracket => {
                    enclosing_lists.push(mem::take(&mut is_key_list))
                }
                Token::RParen | Token::RBracket => {
                    is_key_list = enclosing_lists.pop() == Some(true)
                }
                Token::Word(word) if matches!(word.keyword, BY | SELECT) => {
                    is_key_list = word.keyword == BY
                }
                Token::Placeholder(text) if !text.starts_with('$') => {
                    return Err(reject("write a placeholder as $1, $2 and so on"));
                }
                // In GROUP BY and ORDER BY, a number would select a column instead of being a value.
                Token::Placeholder(_)
                    if key_depth.is_some_and(|depth| is_key_end(&tokens[index + 1..], depth)) =>
                {
                    return Err(reject("a parameter cannot be a group key or a sort key"));
                }
                Token::Placeholder(_) => placeholders.push(span.clone()),
                _ => {}
            }
            key_depth = match token {
                Token::Word(word) if word.keyword == BY => Some(0),
                Token::Comma if is_key_list => Some(0),
                Token::LParen => key_depth.map(|depth| depth + 1),
                Token::Plus | Token::Minus => key_depth,
                _ => None,
            };
        }
        Ok(Self { sql: sql.to_owned(), placeholders })
    }

    /// Returns the text.
    pub fn sql(&self) -> &str {
        &self.sql
    }

    /// Iterates over the name of each placeholder, without its `$`. A name can recur.
    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        self.placeholders.iter().map(|span| &self.sql[span.start + 1..span.end])
    }

    /// Replaces each placeholder by the value that `find_value` returns for its name.
    pub fn bind_values<'a>(
        &self,
        find_value: impl Fn(&str) -> Option<&'a Parameter>,
    ) -> Result<BoundSql, SqlError> {
        let (mut sql, mut replacements, mut copied_end) = (String::new(), Vec::new(), 0);
        for (span, name) in self.placeholders.iter().zip(self.list_names()) {
            let build_error = |message| SqlError { message, span: Some(span.clone()) };
            let value = find_value(name)
                .ok_or_else(|| build_error(format!("parameter ${name:.80} has no value")))?;
            sql += &self.sql[copied_end..span.start];
            let start = sql.len();
            let prefix = if sql.ends_with([' ', '\n', '(']) { "" } else { " " };
            let following = self.sql[span.end..].chars().next();
            let suffix =
                if matches!(following, None | Some(' ' | '\n' | ')' | ',')) { "" } else { " " };
            write!(sql, "{prefix}{value}{suffix}").expect("writing to a string cannot fail");
            if sql.len() > MAX_SQL_BYTES {
                return Err(build_error(format!(
                    "the statement exceeds {MAX_SQL_BYTES} bytes with its parameters"
                )));
            }
            replacements.push((start..sql.len(), span.clone()));
            copied_end = span.end;
        }
        Ok(BoundSql { sql: sql + &self.sql[copied_end..], replacements })
    }
}

/// Returns whether a group or sort key ends at `tokens`, after its `depth` closing parentheses.
fn is_key_end(tokens: &[(Token, Range<usize>)], depth: usize) -> bool {
    use Keyword::{AND, BETWEEN, IN, IS, LIKE, NOT, OR};
    let closed_count = tokens.iter().take(depth).take_while(|item| item.0 == Token::RParen).count();
    match tokens.get(closed_count).map(|item| &item.0) {
        Some(Token::Word(word)) => {
            !matches!(word.keyword, AND | BETWEEN | IN | IS | LIKE | NOT | OR)
        }
        other => matches!(other, None | Some(Token::Comma | Token::SemiColon | Token::RParen)),
    }
}

impl BoundSql {
    /// Converts an `offset` in the text to one in the template.
    pub fn find_template_offset(&self, offset: usize) -> usize {
        match self.replacements.iter().rfind(|(literal, _)| literal.start <= offset) {
            Some((literal, placeholder)) if offset < literal.end => placeholder.start,
            Some((literal, placeholder)) => placeholder.end + (offset - literal.end),
            None => offset,
        }
    }
}
