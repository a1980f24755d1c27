//! Splits a query into the parts that one view each can serve.

use std::collections::{BTreeMap, BTreeSet};

use super::PlanError;
use super::owner_classes::OwnerClasses;
use crate::ids::{AttributeId, OwnerId};
use crate::level::Level;
use crate::predicate::Predicate;
use crate::query::{Query, Term};
use crate::row_scan::{Partition, RowGrouping, RowScan};
use crate::scan::{Grouping, Scan};
use crate::schema::Attribute;
use crate::state::RegistryState;
use crate::value::Value;
use crate::value_set::ValueSet;
use crate::view::{Dimension, View};

/// A query as a list of subqueries. It depends only on the query and the registry state.
#[derive(Debug, Clone)]
pub struct Decomposition {
    /// The subqueries. Within an owner class the row count comes last, since any scan yields it.
    pub subqueries: Vec<Subquery>,
    /// For each class of owners with the same row filter, its owners and their partitions.
    pub owner_classes: Vec<Vec<(OwnerId, u32)>>,
    /// For each partition, the keys of the query's groups on owner columns, followed by its only
    /// owner's identifier if the query aggregates `owner_id`.
    pub(super) partitions: Vec<Vec<Value>>,
    /// The attributes that the query groups by, each at a level that determines all its groups.
    pub(super) dimensions: Vec<Dimension>,
}

/// One quantity, by group, over the matching rows of one class of owners.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Subquery {
    /// The index into [`Decomposition::owner_classes`].
    pub owner_class: usize,
    /// The condition on rows, in canonical form with normalized sets.
    pub filter: Predicate<AttributeId>,
    /// The grouping keys.
    pub groups: Vec<Dimension>,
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
    /// The rows.
    Rows,
}

impl Decomposition {
    /// Evaluates the owner columns of `query` for each owner in `state` that is not revoked.
    pub fn new(query: &Query, state: &RegistryState) -> Result<Self, PlanError> {
        let schema = state.catalog().attributes();
        validate_query(query, schema)?;
        let OwnerClasses { filters, members: owner_classes, partitions } =
            OwnerClasses::new(query, state)?;
        let dimensions = list_dimensions(query, schema);
        let mut subqueries = Vec::new();
        for (owner_class, filter) in filters.into_iter().enumerate() {
            for quantity in list_quantities(query, schema) {
                let filter = match quantity {
                    Quantity::Values(id) => {
                        Predicate::and([filter.clone(), Predicate::In(id, ValueSet::non_null())])
                    }
                    _ => filter.clone(),
                };
                subqueries.push(Subquery {
                    owner_class,
                    filter,
                    groups: dimensions.clone(),
                    quantity,
                });
            }
        }
        Ok(Self { subqueries, owner_classes, partitions, dimensions })
    }
}

impl Subquery {
    /// Returns the row scan that totals the subquery's rows.
    pub fn build_row_scan(&self) -> RowScan {
        let groups = self.groups.iter().map(|&Dimension { attribute, level }| RowGrouping {
            attribute,
            partition: Partition::Level(level),
        });
        let measures =
            if let Quantity::Measure(id) = self.quantity { vec![id] } else { Vec::new() };
        RowScan { filter: self.filter.clone(), groups: groups.collect(), measures }
    }

    /// Returns the scan of `view` that totals exactly the subquery's rows, if there is one.
    pub fn build_scan(&self, view: &View) -> Option<Scan> {
        let definition = &view.definition;
        if !self.quantity.is_held_by(view) {
            return None;
        }
        let groups = self.groups.iter().map(|group| {
            let index = definition.find_dimension(group.attribute)?;
            let grouping = Grouping { dimension: index as u8, level: group.level };
            definition.dimensions[index].level.refines(group.level).then_some(grouping)
        });
        let groups = groups.collect::<Option<_>>()?;

        // The view must hold every matching row, and its keys must decide the other conditions.
        let (conditions, view_conditions) =
            (self.filter.conjuncts(), definition.filter.conjuncts());
        let is_implied = |required| conditions.iter().any(|condition| implies(condition, required));
        if !view_conditions.iter().all(is_implied) {
            return None;
        }
        let remaining = conditions.iter().filter(|condition| !view_conditions.contains(condition));
        let key_conditions = remaining.map(|condition| {
            condition.substitute(&mut |attribute, set| {
                let index = definition.find_dimension(attribute)?;
                let keys = set.to_level(
                    &view.dimension_types[index].domain(),
                    definition.dimensions[index].level,
                )?;
                Some(Predicate::in_set(index as u8, keys))
            })
        });
        let filter = Predicate::and(key_conditions.collect::<Option<Vec<_>>>()?);
        Some(Scan { view: view.id, filter, groups })
    }
}

impl Quantity {
    /// Returns whether the totals of `view` include this quantity.
    pub fn is_held_by(self, view: &View) -> bool {
        !matches!(self, Self::Measure(id) if !view.definition.measures.contains(&id))
    }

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

/// Returns true only if every row that satisfies `condition` satisfies `required`.
fn implies(condition: &Predicate<AttributeId>, required: &Predicate<AttributeId>) -> bool {
    match (condition, required) {
        (Predicate::In(left, subset), Predicate::In(right, superset)) => {
            left == right && subset.is_subset(superset)
        }
        _ => condition == required,
    }
}

/// Checks every index and level in `query`, which may have been parsed for another schema.
fn validate_query(query: &Query, schema: &[Attribute]) -> Result<(), PlanError> {
    let is_valid_term = |term| match term {
        Term::Key(index) => index < query.groups.len(),
        Term::Sum(id) | Term::Average(id) => {
            schema[id.index()].value_type.numeric_scale().is_some()
        }
        _ => true,
    };
    let is_valid = query.list_attributes().iter().all(|id| id.index() < schema.len())
        && query.list_terms().into_iter().all(is_valid_term)
        && query.groups.iter().all(|group| match (group.level, group.column.get_type(schema)) {
            (Level::Prefix(_), value_type) => value_type.is_text(),
            (level, value_type) => level.is_valid_for(value_type),
        });
    if is_valid { Ok(()) } else { Err(PlanError::InvalidQuery) }
}

fn list_quantities(query: &Query, schema: &[Attribute]) -> BTreeSet<Quantity> {
    let quantities = query.list_terms().into_iter().map(|term| Quantity::for_term(term, schema));
    // A group exists if it has rows, even if they are NULL in every counted attribute.
    quantities.chain((!query.groups.is_empty()).then_some(Quantity::Rows)).collect()
}

fn list_dimensions(query: &Query, schema: &[Attribute]) -> Vec<Dimension> {
    let mut levels = BTreeMap::<AttributeId, Level>::new();
    let dimensions = query.groups.iter().filter_map(|group| group.to_dimension(schema));
    for Dimension { attribute: id, level } in dimensions {
        let finest = levels.entry(id).or_insert(level);
        if !finest.refines(level) {
            *finest = if level.refines(*finest) { level } else { Level::Exact };
        }
    }
    levels.into_iter().map(|(id, level)| Dimension::new(id, level)).collect()
}
