//! Rewrites a query of PostgreSQL's catalogs for SQLite.

use std::convert::Infallible;
use std::ops::ControlFlow;

use sqlparser::ast::{
    BinaryOperator, Expr, Ident, ObjectName, OrderByExpr, OrderBySort, Query, SelectItem, SetExpr,
    UnaryOperator, Value, VisitMut, VisitorMut,
};
use vfq_plan::table::CellType;

use super::empty_catalogs::simplify_empty_selects;
use super::literals::{format_reference_name, translate_boolean_test, translate_cast};
use super::syntax::{get_base_name, parse_expression};

pub(super) fn translate_query(query: &mut Query) {
    let ControlFlow::Continue(()) = VisitMut::visit(query, &mut Translator);
    let SetExpr::Select(select) = &mut *query.body else { return };
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
            && let Some(name) = format_reference_name(expr).and_then(|it| parse_expression(&it))
        {
            *expr = name;
        }
    }
}

/// Returns the type of each output of `query` that its expression shows.
pub(super) fn infer_output_types(query: &Query) -> Vec<Option<CellType>> {
    let infer_type = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            Some(infer_type(expr))
        }
        _ => None,
    };
    let items = query.body.as_select().into_iter().flat_map(|select| &select.projection);
    items.map_while(infer_type).collect()
}

fn infer_type(expr: &Expr) -> Option<CellType> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    match expr {
        Expr::Nested(inner) => infer_type(inner),
        Expr::BinaryOp { op: And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq, .. }
        | Expr::UnaryOp { op: UnaryOperator::Not, .. }
        | Expr::Exists { .. }
        | Expr::In { .. }
        | Expr::IsNull(_)
        | Expr::IsNotNull(_) => Some(CellType::Boolean),
        Expr::Value(literal) => match literal.value {
            Value::Boolean(_) => Some(CellType::Boolean),
            Value::Number(ref text, _) if !text.contains('.') => Some(CellType::Integer),
            _ => None,
        },
        Expr::Function(call) if get_base_name(&call.name) == "count" => Some(CellType::Integer),
        _ => None,
    }
}

struct Translator;

impl VisitorMut for Translator {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        if simplify_empty_selects(&mut query.body) {
            query.order_by = None;
        }
        ControlFlow::Continue(())
    }

    /// NULL is the least value in SQLite, and the greatest in PostgreSQL.
    fn pre_visit_order_by_expr(&mut self, key: &mut OrderByExpr) -> ControlFlow<Infallible> {
        key.options.nulls_first.get_or_insert(key.options.sort == Some(OrderBySort::Desc));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Some(replacement) = translate_expression(expr) {
            *expr = replacement;
        }
        translate_boolean_test(expr);
        ControlFlow::Continue(())
    }
}

/// Returns the replacement of `expr`, whose operands are translated.
fn translate_expression(expr: &mut Expr) -> Option<Expr> {
    let text = match expr {
        Expr::Collate { expr, .. } => expr.to_string(),
        Expr::Cast { expr, data_type, .. } => translate_cast(expr, data_type),
        Expr::Value(literal) => {
            if let Value::EscapedStringLiteral(text) = &literal.value {
                literal.value = Value::SingleQuotedString(text.clone());
            }
            return None;
        }
        Expr::Function(call) => match get_base_name(&call.name).as_str() {
            "current_database" | "current_catalog" | "current_user" | "session_user" => {
                "'vfq'".to_owned()
            }
            "current_schema" => "'public'".to_owned(),
            "current_schemas" if call.args.to_string().eq_ignore_ascii_case("(false)") => {
                "ARRAY['public']".to_owned()
            }
            "current_schemas" => "ARRAY['pg_catalog', 'public']".to_owned(),
            // The catalogs have no array, and only `array_to_string` reads one of no rows.
            "array" if call.args.to_string().ends_with("WHERE false)") => "NULL".to_owned(),
            name => {
                call.name = ObjectName::from(vec![Ident::new(name)]);
                return None;
            }
        },
        Expr::Like { escape_char: escape @ None, .. } => {
            *escape = parse_expression("'\\'").map(Box::new);
            return None;
        }
        Expr::ILike { negated, expr, pattern, .. } => {
            let operator = if *negated { "NOT LIKE" } else { "LIKE" };
            format!("lower({expr}) {operator} lower({pattern}) ESCAPE '\\'")
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            let (Expr::Nested(inner), [subscript]) = (&**root, &access_chain[..]) else {
                return None;
            };
            let Expr::Array(array) = &**inner else { return None };
            let number: usize = subscript.to_string().trim_matches(['[', ']']).parse().ok()?;
            array.elem.get(number.checked_sub(1)?)?.to_string()
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
            let Expr::Array(array) = &**right else { return None };
            let items = Vec::from_iter(array.elem.iter().map(Expr::to_string));
            format!("{left} IN ({})", items.join(", "))
        }
        Expr::BinaryOp { left, op, right } => {
            let name = match op {
                BinaryOperator::PGCustomBinaryOperator(parts) => parts.last()?.clone(),
                _ => op.to_string(),
            };
            let negation = if name.starts_with('!') { "NOT" } else { "" };
            match name.trim_start_matches('!') {
                "/" | "%" => format!("{left} {name} check_divisor({right})"),
                "~" => format!("({negation} regexp({right}, {left}))"),
                "~*" => format!("({negation} regexp('(?i)' || {right}, {left}))"),
                _ => return None,
            }
        }
        _ => return None,
    };
    parse_expression(&text)
}
