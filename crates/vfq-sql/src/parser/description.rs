//! Derives the types of a statement's outputs and placeholders before any value is bound.
//!
//! A description only tells a driver how to encode and decode values. The bound statement is
//! parsed again, so nothing here affects what a statement means.

use std::cell::RefCell;
use std::collections::BTreeMap;

use sqlparser::ast::{self, Expr, LimitClause};
use sqlparser::tokenizer::TokenWithSpan;
use vfq_core::predicate::Predicate;
use vfq_core::query::Term;
use vfq_core::schema::Attribute;
use vfq_core::table::{CellType, ResultColumn};

use super::clauses::check_clauses;
use super::condition::{ConditionScope, Test, list_array_items};
use super::error::Translation;
use super::expression::{Operand, Scope, strip_parentheses};
use super::select::resolve_outputs;

/// The types in a statement that may have placeholders.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Description {
    /// The result columns.
    pub columns: Vec<ResultColumn>,
    /// The type of each placeholder whose context determines it, by its name without `$`.
    pub parameter_types: BTreeMap<String, ParameterType>,
}

/// What a placeholder stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ParameterType {
    /// The type of the value, or of the items of a list.
    pub cell_type: CellType,
    /// Whether the placeholder is the argument of `ANY` or `ALL`.
    pub is_list: bool,
}

/// The types found so far.
#[derive(Default)]
pub(super) struct ParameterTypes(RefCell<BTreeMap<String, ParameterType>>);

/// Visits each test of a condition, and gives a placeholder the type of the other operand.
struct Inference<'a> {
    names: &'a Scope<'a>,
    types: &'a ParameterTypes,
}

pub(super) fn describe_select(
    query: &ast::Query,
    tokens: &[TokenWithSpan],
    schema: &[Attribute],
) -> Translation<Description> {
    let (select, table_name) = check_clauses(query, tokens)?;
    let types = ParameterTypes::default();
    let mut names = Scope { parameter_types: Some(&types), ..Scope::new(schema, table_name) };
    let (items, headings) = resolve_outputs(select, &mut names)?;
    let inference = Inference { names: &names, types: &types };
    for condition in select.selection.iter().chain(&select.having) {
        inference.translate_condition(condition, true)?;
    }
    if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
        for count in limit.iter().chain(offset.iter().map(|offset| &offset.value)) {
            types.record_type(count, CellType::Integer);
        }
    }
    if let ast::GroupByExpr::Expressions(keys, _) = &select.group_by {
        for key in keys.iter().filter(|key| !matches!(key, Expr::Value(_))) {
            names.resolve_operand(key)?;
        }
    }
    let columns =
        headings.into_iter().zip(items).enumerate().map(|(index, (name, (_, operand)))| {
            let term = if let Operand::Aggregate(term) = operand { term } else { Term::Key(index) };
            ResultColumn { name, term, cell_type: get_operand_type(operand, schema) }
        });
    Ok(Description { columns: columns.collect(), parameter_types: types.0.take() })
}

impl ParameterTypes {
    /// Records `cell_type` and returns true if `syntax` is a placeholder.
    pub fn record_type(&self, syntax: &Expr, cell_type: CellType) -> bool {
        self.update_type(syntax, |known| known.cell_type = cell_type)
    }

    fn update_type(&self, syntax: &Expr, update: impl FnOnce(&mut ParameterType)) -> bool {
        let Some(name) = find_placeholder(syntax) else { return false };
        let text = ParameterType { cell_type: CellType::Text, is_list: false };
        update(self.0.borrow_mut().entry(name.to_owned()).or_insert(text));
        true
    }
}

impl ConditionScope for Inference<'_> {
    type Column = ();

    fn translate_test(&self, subject: &Expr, test: Test, _: bool) -> Translation<Predicate<()>> {
        if let Test::Compare(_, other) | Test::Like(other, _) = test {
            let is_mirrored = find_placeholder(subject).is_some();
            let (operand, value) = if is_mirrored { (other, subject) } else { (subject, other) };
            // An operand that does not resolve is reported once the statement is bound.
            if let Ok(operand) = self.names.resolve_operand(operand) {
                self.types.record_type(value, get_operand_type(operand, self.names.schema));
            }
        }
        Ok(Predicate::TRUE)
    }

    fn list_items<'a>(&self, list: &'a Expr) -> Translation<&'a [Expr]> {
        if self.types.update_type(list, |known| known.is_list = true) {
            return Ok(std::slice::from_ref(list));
        }
        list_array_items(list)
    }
}

fn get_operand_type(operand: Operand, schema: &[Attribute]) -> CellType {
    match operand {
        Operand::Scalar(scalar) => scalar.column.get_type(schema).into(),
        Operand::Aggregate(term) => term.get_cell_type(&[], schema),
    }
}

/// Returns the name of the placeholder `syntax`, which may be cast.
fn find_placeholder(syntax: &Expr) -> Option<&str> {
    let operand = match strip_parentheses(syntax) {
        Expr::Cast { expr, .. } => expr,
        other => other,
    };
    match operand {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(text), .. }) => {
            text.strip_prefix('$')
        }
        _ => None,
    }
}
