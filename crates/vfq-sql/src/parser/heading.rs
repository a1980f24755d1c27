//! Names the result columns that have no alias, as DuckDB does.

use sqlparser::ast::Expr;

use super::expression::{list_arguments, strip_parentheses};

/// Returns the name of the output `syntax`, which must be a supported expression.
pub(super) fn derive_heading(syntax: &Expr) -> String {
    match strip_parentheses(syntax) {
        Expr::Identifier(name) => name.value.to_ascii_lowercase(),
        Expr::CompoundIdentifier(parts) => parts[parts.len() - 1].value.to_ascii_lowercase(),
        other => format_expression(other),
    }
}

fn format_expression(syntax: &Expr) -> String {
    match strip_parentheses(syntax) {
        Expr::Identifier(name) => name.value.clone(),
        Expr::CompoundIdentifier(parts) => {
            Vec::from_iter(parts.iter().map(|part| part.value.as_str())).join(".")
        }
        Expr::BinaryOp { left, op, right } => {
            format!("({} {op} {})", format_expression(left), format_expression(right))
        }
        Expr::Floor { expr, .. } => format!("floor({})", format_expression(expr)),
        Expr::Function(function) => {
            let arguments = list_arguments(function).unwrap_or_default();
            let arguments: Vec<_> =
                arguments.into_iter().flatten().map(format_expression).collect();
            let name = function.name.to_string().to_ascii_lowercase();
            let name = match name.as_str() {
                "count" if arguments.is_empty() => "count_star",
                "left" => "\"left\"",
                other => other,
            };
            format!("{name}({})", arguments.join(", "))
        }
        literal => literal.to_string(),
    }
}
