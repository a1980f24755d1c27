//! A `SELECT` statement with every name resolved and every condition reduced to sets.

mod formula;
mod group_expression;
mod outer;
mod patients;
mod scalar;

use std::collections::BTreeSet;

pub use self::formula::{Dispersion, Formula, Operation, Operator, Rank};
pub use self::group_expression::{ColumnUse, GroupExpression};
pub use self::outer::{OuterColumn, OuterSelect, RowAggregate, Statistic};
pub use self::patients::{
    DerivedColumn, MAX_PART_COUNT, Patients, decide_tests, find_required_rows, implies,
    select_narrowest, separate_conditions,
};
pub use self::scalar::{DatePart, Scalar, ScalarFunction};
use crate::cell::CellType;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, OWNER_COLUMN_NAMES, ValueType, find_attribute};
use vfq_core::state::OwnerValues;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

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
    /// The distinct conditions of `FILTER` clauses.
    pub aggregate_filters: Vec<Predicate<QueryColumn>>,
    /// The definition of each [`Term::Formula`].
    pub formulas: Vec<Formula>,
    /// The `HAVING` condition.
    pub having: Predicate<HavingColumn>,
    /// The `ORDER BY` keys. Ties are ordered by the group keys.
    pub order: Vec<SortKey>,
    /// The number of leading rows to skip.
    pub offset: u64,
    /// The most rows to return.
    pub limit: Option<u64>,
    /// The `SELECT`s around this one, innermost first. Each reads the result of the one before.
    pub outer_selects: Vec<OuterSelect>,
    /// Present if the statement reads the patient key.
    pub patients: Option<Patients>,
    /// Whether normalization has changed a literal that is compared with a formula on a text column.
    pub has_normalized_formula_test: bool,
    /// Whether a file of an earlier format records a mask for the statement. That mask counts zeros
    /// as contributions to a sum or a dispersion, because no plan could count the other values.
    pub has_earlier_mask: bool,
    /// A value that this threshold masks is NULL if its [`Operator::CheckedDivide`] fails, because the
    /// error would reveal the divisor.
    pub min_cell_count: u64,
}

/// A column of the `records` table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum QueryColumn {
    /// A column whose values are in owners' rows, or a [`DerivedColumn`].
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

/// A value that is defined for each result group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Term {
    /// The group key with this index into [`Query::groups`].
    Key(usize),
    /// `COUNT(*)`.
    CountRows,
    /// `COUNT(DISTINCT patient_id)`.
    CountPatients,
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
    /// The formula with this index into [`Query::formulas`].
    Formula(usize),
    /// A value of an outer `SELECT`.
    Column {
        /// The index into [`OuterSelect::columns`].
        index: usize,
        /// The type of the value.
        cell_type: CellType,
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
    /// The stored value of a key, or of a term that is not a number.
    Value(Term),
    /// -1, 0 or 1 if the first term is below, equal to or above the second, or NULL if either is.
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
    /// Returns the index of the `GROUP BY` expression that is `owner_id` itself.
    pub fn find_owner_key(&self) -> Option<usize> {
        let column = QueryColumn::Owner(OwnerColumn::Id);
        let owner_id = Scalar { column, function: ScalarFunction::Truncate(Level::Exact) };
        self.groups.iter().position(|group| group.as_scalar() == Some(owner_id))
    }

    /// Returns whether an outer `SELECT` reads rows that are grouped by `owner_id`.
    pub fn is_derived_from_owner_rows(&self) -> bool {
        !self.outer_selects.is_empty() && self.find_owner_key().is_some()
    }

    /// Returns every term in the outputs, the `HAVING` condition and the sort keys.
    pub fn list_terms(&self) -> BTreeSet<Term> {
        let mut terms: BTreeSet<_> = self.outputs.iter().map(|output| output.term).collect();
        terms.extend(self.order.iter().map(|key| key.term));
        terms.extend(self.having.columns().into_iter().flat_map(HavingColumn::terms));
        terms
    }

    /// Returns every count, sum and average, each with the index of its aggregate filter, if any.
    pub fn list_aggregates(&self) -> BTreeSet<(Option<usize>, Term)> {
        let operands = self.formulas.iter().flat_map(|formula| formula.operation.list_operands());
        let unfiltered = operands.chain(self.list_terms()).filter(|term| term.is_aggregate());
        let filtered = self.formulas.iter().filter_map(|formula| match formula.operation {
            Operation::Filter { aggregate, filter_index } => Some((Some(filter_index), aggregate)),
            _ => None,
        });
        unfiltered.map(|term| (None, term)).chain(filtered).collect()
    }

    /// Returns the distinct aggregate filter indexes and attributes of the order statistics and
    /// dispersions.
    pub fn list_histograms(&self) -> BTreeSet<(Option<usize>, AttributeId)> {
        let histograms = self.formulas.iter().filter_map(|formula| match formula.operation {
            Operation::OrderStatistic { attribute, filter_index, .. }
            | Operation::HistogramSum { attribute, filter_index }
            | Operation::Dispersion { attribute, filter_index, .. } => {
                Some((filter_index, attribute))
            }
            _ => None,
        });
        histograms.collect()
    }

    /// Returns whether a sum or a dispersion reads this histogram, which must then count each value.
    pub fn needs_each_value(&self, filter_index: Option<usize>, attribute: AttributeId) -> bool {
        self.formulas.iter().any(|formula| {
            matches!(formula.operation, Operation::Dispersion { attribute: other, filter_index: index, .. }
                | Operation::HistogramSum { attribute: other, filter_index: index }
                if (other, index) == (attribute, filter_index))
        })
    }

    /// Returns whether some term is a sum or an average of `owner_id`.
    pub fn aggregates_owner_id(&self) -> bool {
        let aggregates = self.list_aggregates();
        aggregates.iter().any(|(_, term)| matches!(term, Term::OwnerIdSum | Term::OwnerIdAverage))
    }

    /// Returns the attributes that an owner must hold to contribute.
    pub fn list_attributes(&self) -> BTreeSet<AttributeId> {
        let filtered = self.list_filters().flat_map(Predicate::columns);
        let grouped = self.groups.iter().flat_map(GroupExpression::list_column_uses);
        let columns = filtered.chain(grouped.map(ColumnUse::column));
        (columns.filter_map(QueryColumn::attribute))
            .chain(self.list_aggregates().into_iter().filter_map(|(_, term)| term.attribute()))
            .chain(self.list_histograms().into_iter().map(|(_, attribute)| attribute))
            .chain(self.announced_attributes.iter().copied())
            .chain(self.patients.iter().map(|patients| patients.key))
            .filter(|&id| DerivedColumn::from_id(id).is_none())
            .collect()
    }

    /// Iterates over `filter`, `aggregate_filters` and [`Patients::list_filters`].
    pub fn list_filters(&self) -> impl Iterator<Item = &Predicate<QueryColumn>> {
        [&self.filter]
            .into_iter()
            .chain(&self.aggregate_filters)
            .chain(self.patients.iter().flat_map(Patients::list_filters))
    }

    /// Iterates over the expressions that the groups of scans must determine.
    pub fn list_keys(&self) -> impl Iterator<Item = &GroupExpression> {
        self.groups.iter().chain(self.patients.iter().flat_map(|patients| &patients.distinct_keys))
    }

    /// Returns whether [`Patients::is_per_patient`] holds.
    pub fn is_per_patient(&self) -> bool {
        self.patients.as_ref().is_some_and(|patients| patients.is_per_patient)
    }

    /// Returns the result columns of the outermost `SELECT`.
    pub fn list_columns(&self, schema: &[Attribute]) -> Vec<ResultColumn> {
        let outputs = self.outer_selects.last().map_or(&self.outputs, |outer| &outer.outputs);
        let columns = outputs.iter().enumerate().map(|(index, Output { name, term })| {
            let cell_type = match self.outer_selects.last() {
                Some(outer) if let Term::Formula(index) = *term => outer.formulas[index].cell_type,
                _ => self.get_cell_type(*term, schema),
            };
            let term = match self.find_origin(self.outer_selects.len(), *term) {
                Some(Term::Formula(index))
                    if let Operation::Filter { aggregate, .. } = self.formulas[index].operation =>
                {
                    aggregate
                }
                origin => origin.unwrap_or(Term::Column { index, cell_type }),
            };
            ResultColumn { name: name.clone(), term, cell_type }
        });
        columns.collect()
    }

    /// Returns the term of the innermost `SELECT` whose values `term` has, if any. `term` belongs to
    /// the `SELECT` that is `depth` levels around that one.
    pub fn find_origin(&self, depth: usize, term: Term) -> Option<Term> {
        let Some(inner_depth) = depth.checked_sub(1) else { return Some(term) };
        let Term::Column { index, .. } = term else { return None };
        let OuterColumn::Input(index) = self.outer_selects[inner_depth].columns[index] else {
            return None;
        };
        let inner = self.outer_selects[..inner_depth].last();
        self.find_origin(
            inner_depth,
            inner.map_or(&self.outputs, |inner| &inner.outputs)[index].term,
        )
    }

    /// Returns whether the outermost `ORDER BY` starts with something other than a group key.
    pub fn is_ranking(&self) -> bool {
        let orders =
            [&self.order].into_iter().chain(self.outer_selects.iter().map(|outer| &outer.order));
        let first_keys =
            orders.enumerate().filter_map(|(depth, order)| Some((depth, order.first()?)));
        first_keys.last().is_some_and(|(depth, key)| {
            !matches!(self.find_origin(depth, key.term), Some(Term::Key(_)))
        })
    }

    /// Returns the type of the values of `term`.
    pub fn get_cell_type(&self, term: Term, schema: &[Attribute]) -> CellType {
        match term {
            Term::Key(index) => self.groups[index].get_cell_type(schema),
            Term::Formula(index) => self.formulas[index].cell_type,
            Term::Column { cell_type, .. } => cell_type,
            Term::Sum(id) => (&schema[id.index()].value_type).into(),
            Term::CountRows | Term::CountPatients | Term::Count(_) | Term::OwnerIdSum => {
                CellType::Integer
            }
            Term::Constant { scale: 0, .. } => CellType::Integer,
            Term::Constant { scale, .. } => CellType::Decimal { scale },
            Term::Average(_) | Term::OwnerIdAverage => CellType::Float,
        }
    }
}

/// A query without outputs or clauses.
impl Default for Query {
    fn default() -> Self {
        Self {
            outputs: Vec::new(),
            filter: Predicate::TRUE,
            owner_filter: Predicate::TRUE,
            owner_literals: BTreeSet::new(),
            announced_attributes: BTreeSet::new(),
            groups: Vec::new(),
            aggregate_filters: Vec::new(),
            formulas: Vec::new(),
            having: Predicate::TRUE,
            order: Vec::new(),
            offset: 0,
            limit: None,
            outer_selects: Vec::new(),
            patients: None,
            has_normalized_formula_test: false,
            has_earlier_mask: false,
            min_cell_count: 0,
        }
    }
}

impl From<AttributeId> for QueryColumn {
    fn from(id: AttributeId) -> Self {
        Self::Attribute(id)
    }
}

impl QueryColumn {
    /// Returns the derived column, if this is one.
    pub fn as_derived(self) -> Option<DerivedColumn> {
        DerivedColumn::from_id(self.attribute()?)
    }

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
            _ if let Some(derived) = self.as_derived() => derived.get_type(schema),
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
    pub fn get_value(self, owner: OwnerValues) -> Value {
        match self {
            Self::Id => Value::Integer(owner.id.0.into()),
            Self::Kind => owner.kind.into(),
            Self::Region => owner.region.into(),
        }
    }
}

impl Term {
    /// Returns the attribute that the term counts, sums or averages.
    pub fn attribute(self) -> Option<AttributeId> {
        match self {
            Self::Count(id) | Self::Sum(id) | Self::Average(id) => Some(id),
            _ => None,
        }
    }

    /// Returns whether the term is a count, a sum, an average or a value of an outer `SELECT`.
    pub fn is_aggregate(self) -> bool {
        !matches!(self, Self::Key(_) | Self::Constant { .. } | Self::Formula(_))
    }
}

impl HavingColumn {
    /// Returns the terms that the column reads.
    pub fn terms(self) -> [Term; 2] {
        match self {
            Self::Value(term) => [term; 2],
            Self::Difference(left, right) => [left, right],
        }
    }
}

/// Describes one column of a result.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ResultColumn {
    /// The heading.
    pub name: String,
    /// What the column computes in the innermost `SELECT`, without any `FILTER` clause. It is a
    /// [`Term::Column`] if an outer `SELECT` computes the values.
    pub term: Term,
    /// The type of every cell that is not NULL.
    pub cell_type: CellType,
}
