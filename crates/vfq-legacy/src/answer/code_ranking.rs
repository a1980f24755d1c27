//! Proves a table of the most frequent codes without opening every code.
//!
//! No code has more rows than its prefix. So the table over the codes of some prefixes is the table
//! over all codes, if it is full and its last count exceeds the count of every other prefix.

use serde::{Deserialize, Serialize};
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{
    GroupExpression, HavingColumn, Output, Query, QueryColumn, Scalar, ScalarFunction, SortKey,
    Term,
};
use vfq_plan::table::ResultTable;

/// The client's choices for a table of the most frequent codes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixBound {
    /// The number of characters in a prefix.
    pub prefix_length: u8,
    /// The standing views that count the rows of each prefix.
    pub views: Vec<ViewId>,
    /// The prefixes whose codes are counted one by one.
    pub opened_prefixes: Vec<Value>,
}

/// A query of the form `GROUP BY code ORDER BY COUNT(*) DESC LIMIT limit` that selects the count.
#[derive(Debug, Clone)]
pub(super) struct CodeRanking {
    query: Query,
    attribute: AttributeId,
    limit: u64,
    count_index: usize,
}

impl CodeRanking {
    /// Returns `None` if `query` has another form.
    pub fn new(query: &Query) -> Option<Self> {
        let [GroupExpression::Scalar(Scalar { column, function: ScalarFunction::IDENTITY })] =
            query.groups[..]
        else {
            return None;
        };
        query.order.first().filter(|key| key.term == Term::CountRows && key.is_descending)?;
        Some(Self {
            attribute: column.attribute()?,
            limit: query.limit?,
            count_index: query.outputs.iter().position(|output| output.term == Term::CountRows)?,
            query: query.clone(),
        })
    }

    /// Returns the query, restricted to the codes that start with one of `opened_prefixes`.
    pub fn build_code_query(&self, opened_prefixes: &[Value]) -> Query {
        let select_codes = |prefix: &Value| {
            prefix.as_text().map_or_else(|| ValueSet::single(prefix.clone()), ValueSet::with_prefix)
        };
        let codes =
            ValueSet::union_all(&opened_prefixes.iter().map(select_codes).collect::<Vec<_>>());
        let condition = Predicate::in_set(QueryColumn::Attribute(self.attribute), codes);
        Query {
            filter: Predicate::and([self.query.filter.clone(), condition]),
            ..self.query.clone()
        }
    }

    /// Returns the query for each prefix but `opened_prefixes` and its count, greatest count first.
    pub fn build_prefix_query(&self, prefix_length: u8, opened_prefixes: &[Value]) -> Query {
        let (column, level) =
            (QueryColumn::Attribute(self.attribute), Level::Prefix(prefix_length));
        let other_prefixes = ValueSet::from_iter(opened_prefixes.iter().cloned()).complement();
        Query {
            outputs: [Term::Key(0), Term::CountRows]
                .map(|term| Output { name: String::new(), term })
                .into(),
            groups: vec![GroupExpression::Scalar(Scalar::new(column, level))],
            having: Predicate::in_set(HavingColumn::Value(Term::Key(0)), other_prefixes),
            order: vec![SortKey {
                term: Term::CountRows,
                is_descending: true,
                has_nulls_first: false,
            }],
            offset: 0,
            limit: None,
            ..self.query.clone()
        }
    }

    /// Returns whether no other code belongs in `codes`. The tables are the results of the two
    /// queries above, over the same owners.
    pub(super) fn is_complete(&self, codes: &ResultTable, other_prefixes: &ResultTable) -> bool {
        let Some(greatest) = other_prefixes.rows.first() else { return true };
        let last = codes.rows.last().filter(|_| codes.rows.len() as u64 == self.limit);
        last.and_then(|row| row.cells[self.count_index].compare(&greatest.cells[1]))
            .is_some_and(|ordering| ordering.is_gt())
    }
}
