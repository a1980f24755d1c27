//! A `SELECT` on the result of another. The analyst evaluates it, and owners never see it.

use vfq_core::predicate::Predicate;

use super::{Dispersion, Formula, HavingColumn, Output, Rank, SortKey, Term};

/// A `SELECT` whose terms are [`Term::Column`], [`Term::Constant`] and [`Term::Formula`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OuterSelect {
    /// The definition of each [`Term::Column`].
    pub columns: Vec<OuterColumn>,
    /// The definition of each [`Term::Formula`]. They read only other terms.
    pub formulas: Vec<Formula>,
    /// The `WHERE` condition.
    pub filter: Predicate<HavingColumn>,
    /// The `GROUP BY` keys, or `None` if rows are not grouped. Without keys, they are one group.
    pub groups: Option<Vec<Term>>,
    /// The `HAVING` condition.
    pub having: Predicate<HavingColumn>,
    /// The result columns.
    pub outputs: Vec<Output>,
    /// The `ORDER BY` keys. Ties are ordered by the group keys, or else keep their order.
    pub order: Vec<SortKey>,
    /// The number of leading rows to skip.
    pub offset: u64,
    /// The most rows to return.
    pub limit: Option<u64>,
}

/// A value of an [`OuterSelect`] that no formula computes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum OuterColumn {
    /// The output of the inner `SELECT` with this index.
    Input(usize),
    /// An aggregate over the rows of a group.
    Aggregate(RowAggregate),
    /// An aggregate over the result rows that agree in these `PARTITION BY` keys.
    Window(RowAggregate, Vec<Term>),
}

/// A statistic of the non-NULL values of a term.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RowAggregate {
    /// What is computed.
    pub statistic: Statistic,
    /// The values.
    pub operand: Term,
    /// The `FILTER` condition.
    pub filter: Predicate<HavingColumn>,
}

/// What a [`RowAggregate`] computes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Statistic {
    /// The number of values.
    Count,
    /// The number of distinct values.
    CountDistinct,
    /// Their sum.
    Sum,
    /// Their mean.
    Average,
    /// The value with this rank.
    Discrete(Rank),
    /// The quantile of this many of [`Rank::PARTS`] parts, interpolated between two values.
    Continuous(u64),
    /// Their variance or standard deviation.
    Dispersion(Dispersion),
}
