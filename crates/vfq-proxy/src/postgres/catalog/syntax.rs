//! Reads and builds parts of syntax trees.

use sqlparser::ast::{Expr, ObjectName};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

/// Returns the last part of `name`, in lowercase.
pub(super) fn get_base_name(name: &ObjectName) -> String {
    let last_part = name.0.last().and_then(|part| part.as_ident());
    last_part.map(|ident| ident.value.to_ascii_lowercase()).unwrap_or_default()
}

pub(super) fn parse_expression(text: &str) -> Option<Expr> {
    Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?.parse_expr().ok()
}
