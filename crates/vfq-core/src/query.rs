//! A `SELECT` statement with every name resolved and every condition reduced to sets.

use std::collections::BTreeSet;

use crate::ids::AttributeId;
use crate::level::Level;
use crate::predicate::Predicate;
use crate::schema::{Attribute, OWNER_COLUMN_NAMES, ValueType, find_attribute};
use crate::state::OwnerRecord;
use crate::table::CellType;
use crate::value::Value;
use crate::value_set::ValueSet;
use crate::view::Dimension;

/// What an analyst asks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Query {
    /// The result columns.
    pub outputs: Vec<Output>,
    /// The `WHERE` condition.
    pub filter: Predicate<QueryColumn>,
    /// The condition that selects the owners among which coverage is measured. It holds for every
    /// owner that can have a row that satisfies `filter`.
    pub owner_filter: Predicate<OwnerColumn>,
    /// The literals that are compared with owner columns. Each must match an enrolled owner.
    pub owner_literals: BTreeSet<OwnerLiteral>,
    /// The announced attributes that the statement names, even if simplification removed them from
    /// `filter`. So the owners that can contribute do not depend on the literals.
    pub announced_attributes: BTreeSet<AttributeId>,
    /// The `GROUP BY` expressions.
    pub groups: Vec<GroupExpression>,
    /// The `HAVING` condition.
    pub having: Predicate<HavingColumn>,
    /// The `ORDER BY` keys. Ties are ordered by the group keys.
    pub order: Vec<SortKey>,
    /// The number of leading rows to skip.
    pub offset: u64,
    /// The most rows to return.
    pub limit: Option<u64>,
}

/// A column of the `records` table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum QueryColumn {
    /// A column whose values are in owners' rows.
    Attribute(AttributeId),
    /// A column whose value is in the owner's enrollment.
    Owner(OwnerColumn),
}

/// A column that is constant for each owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum OwnerColumn {
    /// `owner_id`.
    Id,
    /// `owner_kind`.
    Kind,
    /// `owner_region`.
    Region,
}

/// A literal in a test of equality or a pattern on an owner column.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct OwnerLiteral {
    /// The column.
    pub column: OwnerColumn,
    /// The literal as it is written.
    pub text: String,
    /// The values of `column` that the literal matches.
    pub values: ValueSet,
}

/// A column at some level, such as `LEFT(diagnosis_code, 3)`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct GroupExpression {
    /// The column.
    pub column: QueryColumn,
    /// A level that is valid for the column, or a prefix of any text column.
    pub level: Level,
}

/// A value that is defined for each result group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Term {
    /// The group key with this index into [`Query::groups`].
    Key(usize),
    /// `COUNT(*)`.
    CountRows,
    /// `COUNT(attribute)`.
    Count(AttributeId),
    /// `SUM(attribute)`.
    Sum(AttributeId),
    /// `AVG(attribute)`.
    Average(AttributeId),
    /// `SUM(owner_id)`: the sum of each owner's identifier times its row count.
    OwnerIdSum,
    /// `AVG(owner_id)`.
    OwnerIdAverage,
    /// The number `unscaled / 10^scale`.
    Constant {
        /// The digits without the point.
        unscaled: i128,
        /// The number of fractional digits.
        scale: u8,
    },
}

/// One result column.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Output {
    /// The alias, or a name derived from the expression.
    pub name: String,
    /// The value.
    pub term: Term,
}

/// What a `HAVING` condition can test for membership in a set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HavingColumn {
    /// The group key with this index, as the least raw value of the group.
    Key(usize),
    /// The sign of the first number minus the second: -1, 0, 1, or NULL if either is NULL.
    Difference(Term, Term),
}

/// One `ORDER BY` key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SortKey {
    /// The value to order by.
    pub term: Term,
    /// Whether greater values come first.
    pub is_descending: bool,
    /// Whether NULL comes first, in either direction.
    pub has_nulls_first: bool,
}

impl Query {
    /// Returns every term in the outputs, the `HAVING` condition and the sort keys.
    pub fn list_terms(&self) -> BTreeSet<Term> {
        let mut terms: BTreeSet<_> = self.outputs.iter().map(|output| output.term).collect();
        terms.extend(self.order.iter().map(|key| key.term));
        self.having.visit_sets(&mut |column, _| match column {
            HavingColumn::Key(index) => terms.extend([Term::Key(index)]),
            HavingColumn::Difference(left, right) => terms.extend([left, right]),
        });
        terms
    }

    /// Returns whether some term is a sum or an average of `owner_id`.
    pub fn aggregates_owner_id(&self) -> bool {
        let terms = self.list_terms();
        terms.contains(&Term::OwnerIdSum) || terms.contains(&Term::OwnerIdAverage)
    }

    /// Returns the attributes that an owner must hold to contribute.
    pub fn list_attributes(&self) -> BTreeSet<AttributeId> {
        let columns =
            self.filter.columns().into_iter().chain(self.groups.iter().map(|group| group.column));
        let aggregated = self.list_terms().into_iter().filter_map(Term::attribute);
        let announced = self.announced_attributes.iter().copied();
        columns.filter_map(QueryColumn::attribute).chain(aggregated).chain(announced).collect()
    }
}

impl QueryColumn {
    /// Returns the column called `name`.
    pub fn find(schema: &[Attribute], name: &str) -> Option<Self> {
        let owner_columns = [OwnerColumn::Id, OwnerColumn::Kind, OwnerColumn::Region];
        match OWNER_COLUMN_NAMES.iter().position(|&owner_name| owner_name == name) {
            Some(index) => Some(Self::Owner(owner_columns[index])),
            None => find_attribute(schema, name).map(Self::Attribute),
        }
    }

    /// Returns the attribute, unless this is an owner column.
    pub fn attribute(self) -> Option<AttributeId> {
        match self {
            Self::Attribute(id) => Some(id),
            Self::Owner(_) => None,
        }
    }

    /// Returns the column's type. An attribute must be in `schema`.
    pub fn get_type(self, schema: &[Attribute]) -> &ValueType {
        match self {
            Self::Attribute(id) => &schema[id.index()].value_type,
            Self::Owner(OwnerColumn::Id) => &ValueType::Integer { min: 0, max: u32::MAX as i64 },
            Self::Owner(_) => &ValueType::Category { values: None },
        }
    }
}

impl OwnerColumn {
    /// Returns the SQL name.
    pub fn name(self) -> &'static str {
        OWNER_COLUMN_NAMES[self as usize]
    }

    /// Returns the column's value in every row of `owner`.
    pub fn get_value(self, owner: &OwnerRecord) -> Value {
        let enrollment = &owner.enrollment.body;
        match self {
            Self::Id => Value::Integer(enrollment.owner.0.into()),
            Self::Kind => enrollment.kind.as_str().into(),
            Self::Region => enrollment.region.as_str().into(),
        }
    }
}

impl GroupExpression {
    /// Returns the coarsest dimension that determines the expression. An owner column has none.
    pub fn to_dimension(self, schema: &[Attribute]) -> Option<Dimension> {
        let is_valid = self.level.is_valid_for(self.column.get_type(schema));
        Some(Dimension::new(
            self.column.attribute()?,
            if is_valid { self.level } else { Level::Exact },
        ))
    }

    /// Returns the SQL value of the expression for `raw`: the least raw value of its group.
    pub fn evaluate(self, raw: &Value) -> Value {
        match (raw, self.level) {
            (Value::Text(text), Level::Prefix(length)) => {
                Value::Text(text.chars().take(length.into()).collect())
            }
            (_, level) => level.find_start(&level.apply(raw)),
        }
    }
}

impl Term {
    /// Returns the attribute that the term aggregates.
    pub fn attribute(self) -> Option<AttributeId> {
        match self {
            Self::Count(id) | Self::Sum(id) | Self::Average(id) => Some(id),
            Self::Key(_)
            | Self::CountRows
            | Self::OwnerIdSum
            | Self::OwnerIdAverage
            | Self::Constant { .. } => None,
        }
    }

    /// Returns the type of the term's values in a query with `groups`.
    pub fn get_cell_type(self, groups: &[GroupExpression], schema: &[Attribute]) -> CellType {
        match self {
            Self::Key(index) => groups[index].column.get_type(schema).into(),
            Self::Sum(id) => (&schema[id.index()].value_type).into(),
            Self::CountRows | Self::Count(_) | Self::OwnerIdSum => CellType::Integer,
            Self::Constant { scale: 0, .. } => CellType::Integer,
            Self::Constant { scale, .. } => CellType::Decimal { scale },
            Self::Average(_) | Self::OwnerIdAverage => CellType::Float,
        }
    }
}
