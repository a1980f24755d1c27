//! Resolves aggregates and their `FILTER` clauses.

use rust_decimal::Decimal;
use sqlparser::ast::{Expr, Function};
use vfq_core::predicate::Predicate;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{Dispersion, Operation, Operator, QueryColumn, Rank, Term};
use vfq_plan::table::CellType;

use super::call::Call;
use super::error::{Diagnostic, Translation};
use super::formula::TERM_FORMS;
use super::literal::Literal;
use super::term::{GroupScope, intern_item};

/// The most distinct `FILTER` conditions of a statement. Each needs a scan.
const MAX_AGGREGATE_FILTERS: usize = 32;

impl GroupScope<'_> {
    pub fn resolve_aggregate(&self, function: &Function) -> Translation<Term> {
        let Call { name, arguments, filter } = Call::parse(function)?;
        let filter_index = filter.map(|condition| self.add_filter(condition)).transpose()?;
        let select_rank = |column, rank| self.resolve_order_statistic(column, rank, filter_index);
        let aggregate = match (name.as_str(), &arguments[..]) {
            ("count", [] | [None]) => Term::CountRows,
            ("count", [Some(argument)])
                if Literal::parse(argument)?.is_some_and(|literal| literal != Literal::Null) =>
            {
                Term::CountRows
            }
            ("count", [Some(argument)]) => {
                let column = self.names.resolve_column(argument, "a column or *", |_| true)?;
                column.attribute().map_or(Term::CountRows, Term::Count)
            }
            ("sum" | "avg", [Some(argument)]) => {
                match (self.names.resolve_numeric_column(argument)?.attribute(), name.as_str()) {
                    (Some(id), "sum") => Term::Sum(id),
                    (Some(id), _) => Term::Average(id),
                    (None, "sum") => Term::OwnerIdSum,
                    (None, _) => Term::OwnerIdAverage,
                }
            }
            ("min", [Some(column)]) => return select_rank(column, Rank::MIN),
            ("max", [Some(column)]) => return select_rank(column, Rank::MAX),
            ("median", [Some(column)]) => return self.resolve_median(column, filter_index),
            ("quantile_disc", [Some(column), Some(fraction)]) => {
                return select_rank(column, Rank::Quantile(self.parse_quantile(fraction)?));
            }
            ("quantile_cont", [Some(column), Some(fraction)]) => {
                return self.resolve_interpolation(
                    function,
                    column,
                    self.parse_quantile(fraction)?,
                    filter_index,
                );
            }
            (name, [Some(argument)]) if let Some(dispersion) = find_dispersion(name) => {
                let attribute = self.names.resolve_numeric_column(argument)?.attribute();
                let attribute = attribute.ok_or_else(|| reject_owner_column(argument))?;
                let operation = Operation::Dispersion { attribute, dispersion, filter_index };
                return self.add_formula(operation, CellType::Float);
            }
            _ => return Err(Diagnostic::unsupported(function, TERM_FORMS)),
        };
        filter_index.map_or(Ok(aggregate), |filter_index| {
            self.add_formula(
                Operation::Filter { aggregate, filter_index },
                self.get_cell_type(aggregate),
            )
        })
    }

    /// Returns the index of `condition` among the aggregate filters.
    fn add_filter(&self, condition: &Expr) -> Translation<usize> {
        let filter = self.names.translate_filter(condition)?;
        self.intern_filter(filter).map_err(|error| Diagnostic::at(condition, error.message))
    }

    pub fn intern_filter(&self, filter: Predicate<QueryColumn>) -> Translation<usize> {
        let index = intern_item(&mut self.query.borrow_mut().aggregate_filters, filter);
        if index >= MAX_AGGREGATE_FILTERS {
            let message = format!(
                "a statement has at most {MAX_AGGREGATE_FILTERS} distinct FILTER conditions: group by CASE instead"
            );
            return Err(Diagnostic::new(message));
        }
        Ok(index)
    }

    fn resolve_order_statistic(
        &self,
        syntax: &Expr,
        rank: Rank,
        filter_index: Option<usize>,
    ) -> Translation<Term> {
        let column = self.names.resolve_column(syntax, "a column", |_| true)?;
        let attribute = column.attribute().ok_or_else(|| reject_owner_column(syntax))?;
        let operation = Operation::OrderStatistic { attribute, rank, filter_index };
        self.add_formula(operation, column.get_type(self.names.schema).into())
    }

    fn resolve_median(&self, column: &Expr, filter_index: Option<usize>) -> Translation<Term> {
        let lower = self.resolve_order_statistic(column, Rank::LOWER_MEDIAN, filter_index)?;
        let cell_type = match self.get_cell_type(lower) {
            CellType::Text | CellType::Boolean => return Ok(lower),
            CellType::Integer | CellType::Float => CellType::Float,
            decimal @ CellType::Decimal { .. } => decimal,
            CellType::Date => {
                let message = format!(
                    "the MEDIAN of dates can lie between two days: write QUANTILE_DISC({column}, 0.5)"
                );
                return Err(Diagnostic::at(column, message));
            }
        };
        let upper = self.resolve_order_statistic(column, Rank::UpperMedian, filter_index)?;
        self.add_formula(Operation::Arithmetic(Operator::Midpoint, lower, upper), cell_type)
    }

    fn resolve_interpolation(
        &self,
        function: &Function,
        syntax: &Expr,
        parts: u64,
        filter_index: Option<usize>,
    ) -> Translation<Term> {
        let has_value =
            Predicate::In(self.names.resolve_numeric_column(syntax)?, ValueSet::non_null());
        let [below, above] = [Rank::Below(parts), Rank::Above(parts)].map(|rank| {
            let neighbor = self.resolve_order_statistic(syntax, rank, filter_index)?;
            self.convert_percentile_operand(function, neighbor)
        });
        let filter = filter_index.map(|index| self.query.borrow().aggregate_filters[index].clone());
        let (neighbors, count) = (
            [below?, above?],
            self.count_rows(Predicate::and(filter.into_iter().chain([has_value])))?,
        );
        let cell_type = match self.get_cell_type(neighbors[0]) {
            CellType::Integer => CellType::Float,
            decimal => decimal,
        };
        self.add_formula(Operation::Interpolation { neighbors, count, parts }, cell_type)
    }

    /// Returns the fraction `syntax` in units of [`Rank::PARTS`].
    pub fn parse_quantile(&self, syntax: &Expr) -> Translation<u64> {
        if let Some(Literal::Number(fraction)) =
            self.names.parse_argument(syntax, CellType::Float)?
            && (Decimal::ZERO..=Decimal::ONE).contains(&fraction)
            && let parts = fraction * Decimal::from(Rank::PARTS)
            && parts.is_integer()
            && let Ok(parts) = parts.try_into()
        {
            return Ok(parts);
        }
        Err(Diagnostic::unsupported(
            syntax,
            "a number from 0 to 1 with at most 18 fractional digits",
        ))
    }
}

/// Returns the variance or the standard deviation that SQL calls `name`.
pub(super) fn find_dispersion(name: &str) -> Option<Dispersion> {
    let (is_sample, is_deviation) = match name {
        "stddev" | "stddev_samp" => (true, true),
        "stddev_pop" => (false, true),
        "variance" | "var_samp" => (true, false),
        "var_pop" => (false, false),
        _ => return None,
    };
    Some(Dispersion { is_sample, is_deviation })
}

fn reject_owner_column(syntax: &Expr) -> Diagnostic {
    Diagnostic::unsupported(syntax, "an attribute, not an owner column")
}
