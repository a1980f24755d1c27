//! Names the result columns that have no alias. Calls and operators are written as DuckDB does.

use sqlparser::ast::Expr;

use super::call::Call;
use super::scalar::strip_parentheses;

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
        Expr::Function(function)
            if function.within_group.is_empty()
                && function.over.is_none()
                && let Ok((Call { name, arguments, filter }, is_distinct)) =
                    Call::parse_aggregate(function) =>
        {
            let arguments: Vec<_> =
                arguments.into_iter().flatten().map(format_expression).collect();
            let name = match name.as_str() {
                "count" if arguments.is_empty() => "count_star".to_owned(),
                "left" | "nullif" | "year" | "quarter" | "month" | "week" | "day" => {
                    format!("\"{name}\"")
                }
                _ => name,
            };
            let filter =
                filter.map(|condition| format!(" FILTER (WHERE {})", format_expression(condition)));
            let quantifier = if is_distinct { "DISTINCT " } else { "" };
            format!("{name}({quantifier}{}){}", arguments.join(", "), filter.unwrap_or_default())
        }
        other => other.to_string(),
    }
}
