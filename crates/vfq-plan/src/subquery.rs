//! Splits a query into the parts that one row scan each can total.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::key_mapping::KeyMapping;
use super::owner_classes::OwnerClasses;
use super::{PlanError, Resolution, Source};
use crate::query::{ColumnUse, Query, Term};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::state::OwnerValues;
use vfq_core::state::RegistryState;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

/// A query as a list of subqueries. It depends only on the query and the registry state.
#[derive(Debug, Clone)]
pub struct Decomposition {
    /// The subqueries. For each owner class and filter the row count comes last, since any scan yields it.
    pub subqueries: Vec<Subquery>,
    /// For each class of owners with the same row filter, its owners and their partitions.
    pub owner_classes: Vec<Vec<(OwnerId, u32)>>,
    /// For each partition, the keys of the owner columns that the query groups by, followed by its only
    /// owner's identifier if the query aggregates `owner_id`.
    pub(super) partitions: Vec<Vec<Value>>,
    pub(super) keys: KeyMapping,
    pub(super) schema: Arc<Vec<Attribute>>,
}

/// One quantity, by group, over the matching rows of one class of owners.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Subquery {
    /// The index into [`Decomposition::owner_classes`].
    pub owner_class: usize,
    /// The condition on rows, in canonical form with normalized sets.
    pub filter: Predicate<AttributeId>,
    /// The index of the aggregate filter that `filter` includes, if any.
    pub filter_index: Option<usize>,
    /// The grouping keys.
    pub groups: Vec<RowGrouping>,
    /// What to total.
    pub quantity: Quantity,
}

/// What a subquery totals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quantity {
    /// The count and the sum of the non-NULL values of a numeric attribute.
    Measure(AttributeId),
    /// The non-NULL values of another attribute. The subquery's filter excludes NULL.
    Values(AttributeId),
    /// The same for any attribute, by which the subquery also groups.
    Histogram(AttributeId),
    /// The rows.
    Rows,
}

impl Decomposition {
    /// Evaluates the owner columns of `query` for each owner in `state` that is not revoked.
    pub fn new(query: &Query, state: &RegistryState) -> Result<Self, PlanError> {
        Self::with_resolutions(query, state, None)
    }

    pub(super) fn with_resolutions(
        query: &Query,
        state: &RegistryState,
        resolutions: Option<&[Resolution]>,
    ) -> Result<Self, PlanError> {
        let owners = state.list_owner_values();
        Self::for_owners(query, state.catalog().share_attributes(), owners, resolutions)
    }

    /// Splits `query` for `owners`, which are all enrolled owners in ascending order. Its histograms
    /// get `resolutions`, or else those with which a search starts.
    pub fn for_owners<'a>(
        query: &Query,
        schema: Arc<Vec<Attribute>>,
        owners: impl Iterator<Item = OwnerValues<'a>> + Clone,
        resolutions: Option<&[Resolution]>,
    ) -> Result<Self, PlanError> {
        validate_query(query, &schema)?;
        let keys = KeyMapping::new(query, &schema, resolutions)?;
        let OwnerClasses { filters, members: owner_classes, partitions } =
            OwnerClasses::new(query, &keys.groupings, owners)?;
        let mut subqueries = Vec::new();
        for (owner_class, filters) in filters.iter().enumerate() {
            for source @ (filter_index, quantity) in list_sources(query, &schema) {
                let mut filter = filters[0].clone();
                if let Some(index) = filter_index {
                    filter = Predicate::and([filter, filters[1 + index].clone()]);
                }
                if let Quantity::Values(id) | Quantity::Histogram(id) = quantity {
                    filter = Predicate::and([filter, Predicate::In(id, ValueSet::non_null())]);
                }
                let groups = keys.list_row_groupings(source);
                subqueries.push(Subquery { owner_class, filter, filter_index, groups, quantity });
            }
        }
        Ok(Self { subqueries, owner_classes, partitions, keys, schema })
    }
}

impl Subquery {
    /// Returns the row scan that totals the subquery's rows.
    pub fn build_row_scan(&self) -> RowScan {
        let measures =
            if let Quantity::Measure(id) = self.quantity { vec![id] } else { Vec::new() };
        RowScan {
            filter: self.filter.clone(),
            groups: self.groups.clone(),
            measures,
            patients: None,
        }
    }
}

impl Quantity {
    /// Returns the quantity from which `term` is computed.
    pub(super) fn for_term(term: Term, schema: &[Attribute]) -> Self {
        match term.attribute() {
            Some(id) if schema[id.index()].value_type.numeric_scale().is_some() => {
                Self::Measure(id)
            }
            Some(id) => Self::Values(id),
            None => Self::Rows,
        }
    }
}

/// Checks every index and level in `query`, which may have been parsed for another schema.
fn validate_query(query: &Query, schema: &[Attribute]) -> Result<(), PlanError> {
    let is_defined = |term, formula_count| match term {
        Term::Key(index) => index < query.groups.len(),
        Term::Formula(index) => index < formula_count,
        Term::Column { .. } => false,
        _ => true,
    };
    let is_valid_filter =
        |index: Option<usize>| index.is_none_or(|index| index < query.aggregate_filters.len());
    let is_valid_aggregate = |term| match term {
        Term::Sum(id) | Term::Average(id) => {
            schema[id.index()].value_type.numeric_scale().is_some()
        }
        _ => term.is_aggregate(),
    };
    let mut column_uses = query.groups.iter().flat_map(|group| group.list_column_uses());
    let is_valid = query.list_attributes().iter().all(|id| id.index() < schema.len())
        && query.list_terms().into_iter().all(|term| is_defined(term, query.formulas.len()))
        && query.formulas.iter().enumerate().all(|(index, formula)| {
            formula.operation.list_operands().into_iter().all(|term| is_defined(term, index))
        })
        && (query.list_aggregates().into_iter())
            .all(|(filter_index, term)| is_valid_filter(filter_index) && is_valid_aggregate(term))
        && query.list_histograms().into_iter().all(|(filter_index, _)| is_valid_filter(filter_index))
        && !column_uses.any(|column_use| matches!(column_use, ColumnUse::Result(scalar) if !scalar.is_valid(schema)));
    if is_valid { Ok(()) } else { Err(PlanError::InvalidQuery) }
}

/// Saved answers hold the scans of these, so neither the list nor its order may change.
fn list_sources(query: &Query, schema: &[Attribute]) -> BTreeSet<Source> {
    let aggregates = (query.list_aggregates().into_iter())
        .map(|(filter_index, term)| (filter_index, Quantity::for_term(term, schema)));
    let histograms = (query.list_histograms().into_iter())
        .map(|(filter_index, id)| (filter_index, Quantity::Histogram(id)));
    // A group exists if it has rows, even if they are NULL in every counted attribute. The plans
    // of release 0.1.0, which had no formulas, also count rows for a constant in `HAVING`.
    let counts_rows = !query.groups.is_empty()
        || query.formulas.is_empty() && !query.list_terms().into_iter().all(Term::is_aggregate);
    aggregates.chain(histograms).chain(counts_rows.then_some((None, Quantity::Rows))).collect()
}
