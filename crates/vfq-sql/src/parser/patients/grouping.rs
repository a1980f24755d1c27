//! Applies SQL's rules for the names that follow `GROUP BY patient_id`.

use std::mem::discriminant;
use std::ptr;

use sqlparser::ast::{self, Expr, InTarget, SelectItem};
use vfq_plan::query::GroupExpression;

use super::relation::STACK_BYTES;
use super::{Column, NamedColumn};
use crate::parser::call::Call;
use crate::parser::error::{Diagnostic, Translation};
use crate::parser::scalar::{Scope, strip_parentheses};

/// The names of the aggregates over the records of one patient.
pub(super) const AGGREGATE_NAMES: [&str; 7] =
    ["count", "count_if", "sum", "min", "max", "bool_or", "bool_and"];

/// A `GROUP BY` key with its meaning.
type GroupKey<'a> = (&'a Expr, Column);

impl Scope<'_> {
    /// Returns the scope of `HAVING`. Outside aggregates, only a column that is one of `keys` takes
    /// precedence over one of `outputs` with its name.
    pub(super) fn add_aliases(&self, outputs: &[NamedColumn], keys: &[GroupKey]) -> Self {
        let is_grouped = |column: &NamedColumn| {
            keys.iter().any(
                |key| matches!(self.find_column(key.0), Ok(Some(found)) if ptr::eq(found, column)),
            )
        };
        let is_visible = |output: &&NamedColumn| {
            let mut columns = self.get_patients().relation.columns.iter().filter(|column| {
                column.name.eq_ignore_ascii_case(&output.name) && !column.needs_table_name
            });
            // A name that several tables have stays ambiguous.
            !columns.next().is_some_and(is_grouped) && columns.next().is_none()
        };
        let mut patients = self.get_patients().clone();
        patients.outer_columns.splice(..0, outputs.iter().rev().cloned());
        if let Some(group) = &mut patients.group {
            group.aliases = outputs.iter().filter(is_visible).cloned().collect();
        }
        self.create_patient_scope(patients)
    }

    /// Applies [`Self::check_grouping`] to the outputs of `select`, whose meanings are `outputs`.
    pub(super) fn check_outputs(
        &self,
        select: &ast::Select,
        outputs: &[NamedColumn],
        keys: &[GroupKey],
    ) -> Translation<()> {
        for item in &select.projection {
            match item {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    self.check_grouping(expr, keys)?
                }
                _ if outputs.iter().all(|output| self.is_grouped(&output.column, keys)) => {}
                _ => return Err(report_ungrouped(item)),
            }
        }
        Ok(())
    }

    /// Fails if `syntax` reads a column of records outside aggregates and `keys`.
    pub(super) fn check_grouping(&self, syntax: &Expr, keys: &[GroupKey]) -> Translation<()> {
        self.find_ungrouped(syntax, keys)?.map_or(Ok(()), |column| Err(report_ungrouped(column)))
    }

    fn find_ungrouped<'b>(
        &self,
        syntax: &'b Expr,
        keys: &[GroupKey],
    ) -> Translation<Option<&'b Expr>> {
        let syntax = strip_parentheses(syntax);
        if keys.iter().any(|key| ptr::eq(strip_parentheses(key.0), syntax)) {
            return Ok(None);
        } else if let Some(named) = self.find_column(syntax)? {
            let is_alias = named.table_number == 0;
            return Ok((!is_alias && !self.is_grouped(&named.column, keys)).then_some(syntax));
        }
        for operand in list_operands(syntax)? {
            let find_column = || self.find_ungrouped(operand, keys);
            if let Some(column) = stacker::maybe_grow(STACK_BYTES, 4 * STACK_BYTES, find_column)? {
                return Ok((!self.is_group_key(syntax, keys)).then_some(column));
            }
        }
        Ok(None)
    }

    /// Returns whether `syntax` is another spelling of one of `keys`.
    fn is_group_key(&self, syntax: &Expr, keys: &[GroupKey]) -> bool {
        let has_same_form = |key: &GroupKey| match (strip_parentheses(key.0), syntax) {
            (Expr::BinaryOp { op, .. }, Expr::BinaryOp { op: other, .. }) => op == other,
            (key, _) => discriminant(key) == discriminant(syntax),
        };
        let is_call =
            matches!(syntax, Expr::Function(_) | Expr::Extract { .. } | Expr::Cast { .. });
        (is_call || keys.iter().any(has_same_form))
            && matches!(self.try_translation(|| self.resolve_output(syntax)),
                Ok(Column::Value(value)) if has_value(keys, &value))
    }

    /// Returns whether `column` is the same in all rows of a patient that have the same `keys`.
    fn is_grouped(&self, column: &Column, keys: &[GroupKey]) -> bool {
        match column {
            Column::Value(value) => {
                !self.get_context().is_row_expression(value) || has_value(keys, value)
            }
            Column::Sum { keys: sum_keys, .. } => sum_keys.iter().all(|key| has_value(keys, key)),
            Column::Key(_) => true,
            Column::OtherRecord => false,
        }
    }
}

fn has_value(keys: &[GroupKey], value: &GroupExpression) -> bool {
    keys.iter().any(|key| matches!(&key.1, Column::Value(other) if other == value))
}

fn report_ungrouped(syntax: &(impl ast::Spanned + std::fmt::Display)) -> Diagnostic {
    Diagnostic::at(
        syntax,
        format!(
            "`{syntax}` is a column of records, and must be in GROUP BY or inside an aggregate"
        ),
    )
}

/// Returns the operands of `syntax`, unless it is an aggregate or a subquery. A subquery cannot read
/// a column of the enclosing record.
fn list_operands(syntax: &Expr) -> Translation<Vec<&Expr>> {
    Ok(match syntax {
        Expr::Function(function) => {
            let Call { name, arguments, .. } = Call::parse_aggregate(function)?.0;
            let is_aggregate = AGGREGATE_NAMES.contains(&&*name);
            arguments.into_iter().flatten().filter(|_| !is_aggregate).collect()
        }
        Expr::BinaryOp { left, right, .. }
        | Expr::AnyOp { left, right, .. }
        | Expr::AllOp { left, right, .. }
        | Expr::Like { expr: left, pattern: right, .. } => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::In { expr, target: InTarget::List(items), .. } => {
            [&**expr].into_iter().chain(items).collect()
        }
        Expr::Array(array) => array.elem.iter().collect(),
        Expr::Case { operand, conditions, else_result, .. } => {
            let branches = conditions.iter().flat_map(|branch| [&branch.condition, &branch.result]);
            branches.chain(operand.as_deref()).chain(else_result.as_deref()).collect()
        }
        Expr::UnaryOp { expr, .. }
        | Expr::Cast { expr, .. }
        | Expr::Extract { expr, .. }
        | Expr::Floor { expr, .. }
        | Expr::IsNull(expr)
        | Expr::IsNotNull(expr)
        | Expr::IsTrue(expr)
        | Expr::IsNotTrue(expr)
        | Expr::IsFalse(expr)
        | Expr::IsNotFalse(expr) => vec![expr],
        _ => Vec::new(),
    })
}
