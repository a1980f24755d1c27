//! The expressions by which rows can be grouped.

use std::sync::Arc;

use vfq_core::predicate::Predicate;
use vfq_core::schema::Attribute;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use super::{QueryColumn, Scalar};
use crate::cell::CellType;

/// A function of one row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum GroupExpression {
    /// A function of one column.
    Scalar(Scalar),
    /// A stored value of this type.
    Constant(Value, CellType),
    /// The result of the first branch whose condition holds, or NULL. Every result has this type.
    Case(Arc<[(Predicate<QueryColumn>, GroupExpression)]>, CellType),
}

/// One way in which a [`GroupExpression`] depends on a column.
#[derive(Debug, Clone, Copy)]
pub enum ColumnUse<'a> {
    /// It can return this function of the column.
    Result(Scalar),
    /// It tests whether the column's value is in this set.
    Test(QueryColumn, &'a ValueSet),
}

impl GroupExpression {
    /// Returns the scalar, if the expression is one.
    pub fn as_scalar(&self) -> Option<Scalar> {
        if let Self::Scalar(scalar) = self { Some(*scalar) } else { None }
    }

    /// Returns the type of the results.
    pub fn get_cell_type(&self, schema: &[Attribute]) -> CellType {
        match self {
            Self::Scalar(scalar) => scalar.get_cell_type(schema),
            Self::Constant(_, cell_type) | Self::Case(_, cell_type) => *cell_type,
        }
    }

    /// Returns the result for the row whose raw values `get_value` returns.
    pub fn evaluate(&self, get_value: &impl Fn(QueryColumn) -> Value) -> Value {
        match self {
            Self::Scalar(scalar) => scalar.function.evaluate(&get_value(scalar.column)),
            Self::Constant(value, _) => value.clone(),
            Self::Case(branches, _) => {
                let is_member = |column, set: &ValueSet| set.contains(&get_value(column));
                let branch = branches.iter().find(|(condition, _)| condition.evaluate(&is_member));
                branch.map_or(Value::Null, |(_, result)| result.evaluate(get_value))
            }
        }
    }

    /// Returns every use of a column.
    pub fn list_column_uses(&self) -> Vec<ColumnUse<'_>> {
        match self {
            Self::Scalar(scalar) => vec![ColumnUse::Result(*scalar)],
            Self::Constant(..) => Vec::new(),
            Self::Case(branches, _) => {
                let mut uses = Vec::new();
                for (condition, result) in branches.iter() {
                    condition
                        .visit_sets(&mut |column, set| uses.push(ColumnUse::Test(column, set)));
                    uses.extend(result.list_column_uses());
                }
                uses
            }
        }
    }
}

impl ColumnUse<'_> {
    /// Returns the column.
    pub fn column(self) -> QueryColumn {
        match self {
            Self::Result(Scalar { column, .. }) | Self::Test(column, _) => column,
        }
    }
}
