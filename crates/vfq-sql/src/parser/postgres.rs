//! The rules in which [`Dialect::PostgreSql`] differs because PostgreSQL has other number types.
//!
//! A quotient or an average is a double here and a `numeric` there, and `/` on integers truncates.

use std::collections::BTreeSet;

use sqlparser::ast::{Expr, Function, Ident, OrderByKind, Query, SelectItem};
use vfq_plan::query::{Operation, OuterColumn, Statistic, Term};
use vfq_plan::table::CellType;

use super::Dialect;
use super::error::{Diagnostic, Translation};
use super::scalar::strip_parentheses;
use super::term::GroupScope;

/// What determines the type of a term.
enum TypeSource {
    Operation(Operation),
    /// An outer aggregate, and the origin of its operand is a count or a sum.
    Aggregate {
        statistic: Statistic,
        has_bigint_operand: bool,
    },
}

impl GroupScope<'_> {
    pub fn is_postgres(&self) -> bool {
        self.names.dialect != Dialect::DuckDb
    }

    /// Fails if PostgreSQL would truncate the quotient `syntax` of `operands`.
    pub fn check_division(&self, syntax: &Expr, operands: [Term; 2]) -> Translation<()> {
        let is_fractional = |source: &TypeSource| {
            matches!(
                source,
                TypeSource::Operation(Operation::Round(..))
                    | TypeSource::Aggregate { statistic: Statistic::Sum, has_bigint_operand: true }
            )
        };
        let is_integer = |term| {
            self.get_cell_type(term) == CellType::Integer
                && !self.list_type_sources(term).iter().any(is_fractional)
        };
        // Only its bound value tells whether a placeholder is an integer.
        if self.names.parameter_types.is_none() && operands.into_iter().all(is_integer) {
            return Err(report_integer_division(syntax));
        }
        Ok(())
    }

    /// Returns whether `term` is a double that stands for a `numeric` of PostgreSQL.
    pub fn is_postgres_numeric(&self, term: Term) -> bool {
        let is_float = |source: &TypeSource| {
            matches!(
                source,
                TypeSource::Operation(
                    Operation::Cast(..)
                        | Operation::RoundToSingle(_)
                        | Operation::Interpolation { .. }
                ) | TypeSource::Aggregate { statistic: Statistic::Continuous(_), .. }
            )
        };
        self.is_postgres_double(term) && !self.list_type_sources(term).iter().any(is_float)
    }

    pub fn is_postgres_double(&self, term: Term) -> bool {
        self.is_postgres() && self.get_cell_type(term) == CellType::Float
    }

    /// Removes the binary rounding error from a `numeric` before it is compared, so that
    /// `29.0 / 100 * 100` equals 29.
    pub fn round_compared_term(&self, term: Term) -> Translation<Term> {
        if !self.is_postgres_numeric(term) {
            return Ok(term);
        }
        self.add_formula(Operation::RoundAsDecimal(term, i8::MAX), CellType::Float)
    }

    /// Converts a decimal `operand` of `function` to a double if that is `PERCENTILE_CONT`.
    pub fn convert_percentile_operand(
        &self,
        function: &Function,
        operand: Term,
    ) -> Translation<Term> {
        if self.is_postgres()
            && function.name.to_string().eq_ignore_ascii_case("percentile_cont")
            && matches!(self.get_cell_type(operand), CellType::Decimal { .. })
        {
            return self.add_formula(Operation::Cast(operand, 0..=0), CellType::Float);
        }
        Ok(operand)
    }

    /// Lists the operations and outer aggregates through which `term` has got its type.
    fn list_type_sources(&self, term: Term) -> Vec<TypeSource> {
        let cell_type = self.get_cell_type(term);
        let (mut pending, mut visited) = (vec![(self, term)], BTreeSet::new());
        let mut sources = Vec::new();
        while let Some((scope, term)) = pending.pop() {
            let (scope, term) = scope.find_origin(term);
            if scope.get_cell_type(term) != cell_type
                || !visited.insert((std::ptr::from_ref(scope), term))
            {
                continue;
            }
            if let Term::Formula(index) = term {
                let operation = scope.query.borrow().formulas[index].operation.clone();
                let operands = match &operation {
                    Operation::Cast(..) => Vec::new(),
                    Operation::Case(branches) => branches.iter().map(|branch| branch.1).collect(),
                    other => other.list_operands(),
                };
                pending.extend(operands.into_iter().map(|operand| (scope, operand)));
                sources.push(TypeSource::Operation(operation));
            } else if let Some((statistic, operand)) = scope.find_outer_aggregate(term) {
                let (operand_scope, origin) = scope.find_origin(operand);
                let has_bigint_operand = operand_scope.is_count_or_sum(origin);
                sources.push(TypeSource::Aggregate { statistic, has_bigint_operand });
                if !matches!(statistic, Statistic::Count | Statistic::CountDistinct) {
                    pending.push((scope, operand));
                }
            }
        }
        sources
    }

    fn find_outer_aggregate(&self, term: Term) -> Option<(Statistic, Term)> {
        let Term::Column { index, .. } = term else { return None };
        match &self.outer.as_ref()?.columns.borrow()[index] {
            OuterColumn::Input(_) => None,
            OuterColumn::Aggregate(aggregate) | OuterColumn::Window(aggregate, _) => {
                Some((aggregate.statistic, aggregate.operand))
            }
        }
    }

    fn is_count_or_sum(&self, term: Term) -> bool {
        match term {
            Term::Formula(index) => {
                matches!(self.query.borrow().formulas[index].operation, Operation::Filter { .. })
            }
            _ => term.is_aggregate() || self.find_outer_aggregate(term).is_some(),
        }
    }
}

/// Fails if a sort key of `query` is the name that PostgreSQL gives a call without an alias. It
/// would sort by that output, and vfq by a column with the name.
pub(super) fn check_sort_names(query: &Query) -> Translation<()> {
    let (Some(select), Some(OrderByKind::Expressions(keys))) =
        (query.body.as_select(), query.order_by.as_ref().map(|order_by| &order_by.kind))
    else {
        return Ok(());
    };
    let call_names = BTreeSet::from_iter(select.projection.iter().filter_map(|item| {
        let SelectItem::UnnamedExpr(output) = item else { return None };
        let mut output = output;
        while let Expr::Nested(inner) | Expr::Cast { expr: inner, .. } = output {
            output = inner;
        }
        let Expr::Function(call) = output else { return None };
        Some(call.name.to_string().to_ascii_lowercase())
    }));
    for key in keys {
        if let Expr::Identifier(name) = strip_parentheses(&key.expr)
            && call_names.contains(&name.value.to_ascii_lowercase())
        {
            let message = format!("to order by {name}, give the output {name}(...) an alias");
            return Err(Diagnostic::at(&key.expr, message));
        }
    }
    Ok(())
}

pub(super) fn report_integer_division(syntax: &Expr) -> Diagnostic {
    let message = "integer division is not supported: to keep the fraction, cast the divisor to \
        NUMERIC or DOUBLE PRECISION";
    Diagnostic::at(syntax, message)
}

/// Returns whether PostgreSQL, which converts a name without quotes to lowercase, reads one name.
pub(super) fn is_same_name(left: &Ident, right: &Ident) -> bool {
    let [left, right] = [left, right].map(|name| match name.quote_style {
        Some(_) => name.value.clone(),
        None => name.value.to_ascii_lowercase(),
    });
    left == right
}
