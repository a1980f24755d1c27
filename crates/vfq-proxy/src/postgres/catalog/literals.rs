//! Translates the text literals that PostgreSQL reads as booleans or as references to objects.

use sqlparser::ast::{BinaryOperator, DataType, Expr, InTarget};

use super::syntax::{get_base_name, parse_expression};
use crate::postgres::settings::parse_flag;

/// Returns the SQL for a cast of `operand`.
pub(super) fn translate_cast(operand: &Expr, data_type: &DataType) -> String {
    let type_name = data_type.to_string().to_lowercase();
    let type_name = type_name.rsplit('.').next().unwrap_or_default().trim_matches('"');
    let literal = find_text(operand);
    match type_name {
        "regclass" | "regtype" | "regnamespace" => format!("to_{type_name}({operand})"),
        // No such function exists, so the query is refused.
        _ if type_name.starts_with("reg") && literal.is_some() => {
            format!("to_{type_name}({operand})")
        }
        "bool" | "boolean" if let Some(flag) = literal.as_deref().and_then(parse_flag) => {
            flag.to_string()
        }
        "text" | "varchar" | "name" if let Some(name) = format_reference_name(operand) => name,
        // SQLite converts a value to the type of the column that it is compared with.
        _ => format!("({operand})"),
    }
}

/// Returns the SQL for the name of the object, if `expr` is a translated cast to a reference.
pub(super) fn format_reference_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => format_reference_name(inner),
        Expr::Function(call) => match get_base_name(&call.name).as_str() {
            "to_regtype" => Some(format!("format_type({expr}, NULL)")),
            name @ ("to_regclass" | "to_regnamespace") => Some(format!("{name}_name({expr})")),
            _ => None,
        },
        _ => None,
    }
}

/// SQLite stores a boolean as an integer, which equals no text. So if `expr` compares an operand
/// with spellings of booleans, the operand is converted to those.
pub(super) fn translate_boolean_test(expr: &mut Expr) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => {
            spell_operand(left, [&**right]);
            spell_operand(right, [&**left]);
        }
        Expr::In { expr, target: InTarget::List(items), .. } => spell_operand(expr, &*items),
        Expr::Case { operand: Some(operand), conditions, .. } => {
            spell_operand(operand, conditions.iter().map(|branch| &branch.condition));
        }
        _ => {}
    }
}

fn spell_operand<'a>(operand: &mut Expr, literals: impl IntoIterator<Item = &'a Expr>) {
    // '0' and '1' can be compared with any number, and SQLite converts them itself.
    let is_word = |text: &String| parse_flag(text).is_some() && text.parse::<u8>().is_err();
    let words =
        literals.into_iter().map(|it| Some(format!("'{}'", find_text(it).filter(is_word)?)));
    if let Some(words) = words.collect::<Option<Vec<_>>>()
        && find_text(operand).is_none()
        && let Some(call) =
            parse_expression(&format!("spell_boolean({operand}, {})", words.join(", ")))
    {
        *operand = call;
    }
}

fn find_text(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => find_text(inner),
        Expr::Value(literal) => literal.value.clone().into_string(),
        _ => None,
    }
}
