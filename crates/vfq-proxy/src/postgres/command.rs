//! Separates queries from the session statements that drivers send around them.

use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};
use vfq_plan::table::Cell;

use super::catalog::{CatalogQuery, MAX_QUERY_TOKENS};
use super::copy::find_copied_statement;
use super::error::{PostgresError, SqlState};
use super::settings::SERVER_VERSION;

/// What one statement asks for. Names of settings are lowercase.
#[derive(Debug, Clone, PartialEq)]
pub(super) enum Command {
    /// A query of the network, or something that the query parser will reject.
    Select,
    /// A request for rows that the proxy has at hand.
    Show(ShowTarget),
    /// A query of the system catalogs.
    Catalog(CatalogQuery),
    /// A binary `COPY` of the query or the `SHOW` at these bytes of the statement.
    Copy(Range<usize>),
    /// A statement that returns no rows.
    Session(SessionCommand),
}

#[derive(Debug, Clone, PartialEq)]
pub(super) enum ShowTarget {
    /// A setting or a listing.
    Name(String),
    /// asyncpg's query of the types whose OIDs are in `$1`.
    ArrayTypes,
    /// A `SELECT` of one value, with which a driver or a pool probes or resets the connection.
    Constant { name: String, value: Cell },
}

#[derive(Debug, Clone, PartialEq)]
pub(super) enum SessionCommand {
    Empty,
    Begin,
    End {
        is_commit: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// A statement without effect on a read-only connection, with its tag.
    Ignore(&'static str),
    /// Sets a setting to `value`, or else restores it.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    ResetAll,
    /// Removes one prepared statement, or all of them.
    Deallocate(Option<String>),
    DiscardAll,
}

impl Command {
    /// Classifies `sql`, which holds at most one statement.
    pub fn parse(sql: &str) -> Result<Self, PostgresError> {
        use SessionCommand::*;
        let Some((words, is_last_quoted)) = list_words(sql) else { return Ok(Self::Select) };
        let words: Vec<_> = words.iter().map(String::as_str).collect();
        if let Some(target) = parse_show_target(&words) {
            return Ok(Self::Show(target));
        }
        Ok(Self::Session(match words.as_slice() {
            [] => Empty,
            ["begin", modes @ ..] | ["start", "transaction", modes @ ..] => {
                check_isolation(modes).map(|()| Begin)?
            }
            ["set", "transaction", modes @ ..]
            | ["set", "session", "characteristics", modes @ ..] => {
                check_isolation(modes).map(|()| Ignore("SET"))?
            }
            ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => {
                End { is_commit: true }
            }
            ["rollback" | "abort"] | ["rollback" | "abort", "work" | "transaction"] => {
                End { is_commit: false }
            }
            ["rollback", "to", .., name] | ["rollback", "work" | "transaction", "to", .., name] => {
                RollbackTo((*name).to_owned())
            }
            ["savepoint", name] => Savepoint((*name).to_owned()),
            ["release", name] | ["release", "savepoint", name] => Release((*name).to_owned()),
            ["close", "all"] => Ignore("CLOSE CURSOR ALL"),
            ["unlisten", _] => Ignore("UNLISTEN"),
            ["set", "local", assignment @ ..] => {
                parse_assignment(assignment, is_last_quoted, true)?
            }
            ["set", "session", assignment @ ..] | ["set", assignment @ ..] => {
                parse_assignment(assignment, is_last_quoted, false)?
            }
            ["reset", "all"] => ResetAll,
            ["reset", name @ ..] => {
                Set { name: name.concat().to_ascii_lowercase(), value: None, is_local: false }
            }
            ["deallocate", name] | ["deallocate", "prepare", name] => {
                Deallocate((is_last_quoted || *name != "all").then(|| (*name).to_owned()))
            }
            ["discard", "all"] => DiscardAll,
            ["discard", "plans"] => Ignore("DISCARD PLANS"),
            ["discard", "sequences"] => Ignore("DISCARD SEQUENCES"),
            ["discard", "temp" | "temporary"] => Ignore("DISCARD TEMP"),
            ["copy", ..] => return find_copied_statement(sql).map(Self::Copy),
            _ if words.windows(2).any(is_catalog_reference)
                && words.len() <= MAX_QUERY_TOKENS
                && let Some(query) = CatalogQuery::parse(sql) =>
            {
                return Ok(Self::Catalog(query));
            }
            _ => return Ok(Self::Select),
        }))
    }
}

/// Returns the text of each token, without quotes. A word without quotes becomes lowercase.
/// Also returns whether the last token has quotes, which make it a value and no keyword.
fn list_words(sql: &str) -> Option<(Vec<String>, bool)> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize().ok()?;
    let last_token = tokens.iter().rfind(|token| !matches!(token, Token::Whitespace(_)));
    let is_last_quoted =
        !matches!(last_token, Some(Token::Word(word)) if word.quote_style.is_none());
    let words = tokens.into_iter().filter_map(|token| match token {
        Token::Whitespace(_) => None,
        Token::Word(word) if word.quote_style.is_none() => Some(word.value.to_ascii_lowercase()),
        Token::Word(word) => Some(word.value),
        Token::SingleQuotedString(text) => Some(text),
        other => Some(other.to_string()),
    });
    Some((words.collect(), is_last_quoted))
}

fn parse_assignment(
    words: &[&str],
    is_last_quoted: bool,
    is_local: bool,
) -> Result<SessionCommand, PostgresError> {
    let (name, value) = match words {
        ["time", "zone", value @ ..] => ("timezone".to_owned(), value),
        ["names", value @ ..] => ("client_encoding".to_owned(), value),
        _ => match words.iter().position(|word| matches!(*word, "=" | "to")) {
            Some(index) => (words[..index].concat().to_ascii_lowercase(), &words[index + 1..]),
            None => return Err(PostgresError::new(SqlState::Syntax, "expected SET name = value")),
        },
    };
    let value = (is_last_quoted || value != ["default"]).then(|| value.concat());
    Ok(SessionCommand::Set { name, value, is_local })
}

fn parse_show_target(words: &[&str]) -> Option<ShowTarget> {
    match words {
        ["show", "transaction", "isolation", "level"] => {
            Some(ShowTarget::Name("transaction_isolation".to_owned()))
        }
        ["show", name @ ..] => Some(ShowTarget::Name(name.concat().to_ascii_lowercase())),
        // asyncpg expects the error for an unknown setting from a server without this one.
        ["select", "current_setting", "(", "jit", ")", ..] => {
            Some(ShowTarget::Name("jit".to_owned()))
        }
        ["with", "recursive", "typeinfo_tree", ..] => Some(ShowTarget::ArrayTypes),
        ["select", "pg_catalog", ".", value @ ..] | ["select", value @ ..] => parse_constant(value),
        _ => None,
    }
}

fn parse_constant(words: &[&str]) -> Option<ShowTarget> {
    let (name, value) = match *words {
        [name @ "version", "(", ")"] => (name, Cell::text(format!("PostgreSQL {SERVER_VERSION}"))),
        [name @ "current_schema", "(", ")"] => (name, Cell::text("public")),
        [name @ "current_database", "(", ")"] => (name, Cell::text("vfq")),
        [name @ "pg_advisory_unlock_all", "(", ")"] => (name, Cell::text("")),
        ["1"] => ("?column?", Cell::Integer(1)),
        _ => return None,
    };
    Some(ShowTarget::Constant { name: name.to_owned(), value })
}

/// A transaction pins no checkpoint, so a level that promises one snapshot would be a false promise.
fn check_isolation(modes: &[&str]) -> Result<(), PostgresError> {
    if modes.iter().any(|mode| matches!(*mode, "repeatable" | "serializable" | "snapshot")) {
        return Err(report_unsupported(
            "the only isolation level is READ COMMITTED: to answer several statements at one \
             checkpoint, send them in one query string",
        ));
    }
    Ok(())
}

fn is_catalog_reference(words: &[&str]) -> bool {
    matches!(words, ["from" | "(", table] if table.starts_with("pg_") || *table == "information_schema")
}

fn report_unsupported(message: &str) -> PostgresError {
    PostgresError::new(SqlState::NotSupported, message)
}

#[cfg(test)]
mod tests {
    use super::SessionCommand::*;
    use super::*;

    #[test]
    fn parses_the_spellings_that_drivers_use() {
        let set = |name: &str, value: &str| Set {
            name: name.into(),
            value: Some(value.into()),
            is_local: false,
        };
        for (sql, expected) in [
            ("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY", Begin),
            ("ROLLBACK TO \"_pg3_2\"", RollbackTo("_pg3_2".into())),
            ("SET datestyle to 'iso, mdy'", set("datestyle", "iso, mdy")),
            ("SET SESSION vfq.Min_Coverage=.9", set("vfq.min_coverage", ".9")),
            ("SET TIME ZONE 'Europe/Oslo'", set("timezone", "Europe/Oslo")),
            (
                "SET LOCAL timezone TO DEFAULT",
                Set { name: "timezone".into(), value: None, is_local: true },
            ),
            ("SET vfq.pin = 'default'", set("vfq.pin", "default")),
            ("SET vfq.pin TO \"default\" ", set("vfq.pin", "default")),
            ("DEALLOCATE \"all\"", Deallocate(Some("all".into()))),
            ("DEALLOCATE PREPARE \"S_1\"", Deallocate(Some("S_1".into()))),
        ] {
            assert_eq!(Command::parse(sql).unwrap(), Command::Session(expected), "{sql}");
        }
    }

    #[test]
    fn leaves_other_statements_to_the_query_parser() {
        for sql in ["SELECT 1 FROM records", "DROP TABLE records", "COMMIT AND CHAIN", "SELECT '"] {
            assert_eq!(Command::parse(sql).unwrap(), Command::Select, "{sql}");
        }
    }
}
