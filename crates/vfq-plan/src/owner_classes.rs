//! Evaluates the owner columns of a query, whose values come from the registry.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::PlanError;
use super::grouping::Groupings;
use crate::query::{OwnerColumn, OwnerLiteral, Query, QueryColumn};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::state::OwnerValues;
use vfq_core::value::Value;

/// The most distinct row filters that a query's owner conditions can produce.
pub const MAX_OWNER_CLASSES: usize = 64;
/// The most values of an owner column that an error lists.
const MAX_LISTED_VALUES: usize = 12;

/// The owners that a query selects, in classes with the same condition on rows.
pub(super) struct OwnerClasses {
    /// For each class, the condition that each of [`Query::list_filters`] puts on its rows.
    pub filters: Vec<Vec<Predicate<AttributeId>>>,
    /// The owners of each class, ascending, each with its index into `partitions`.
    pub members: Vec<Vec<(OwnerId, u32)>>,
    /// The distinct results of [`list_partition_keys`].
    pub partitions: Vec<Vec<Value>>,
}

impl OwnerClasses {
    /// Classifies the `owners` that are not revoked.
    pub fn new<'a>(
        query: &Query,
        groupings: &Groupings,
        owners: impl Iterator<Item = OwnerValues<'a>> + Clone,
    ) -> Result<Self, PlanError> {
        check_owner_literals(query, owners.clone())?;
        let mut owner_tests = Vec::new();
        for filter in query.list_filters() {
            filter.visit_sets(&mut |column, set| {
                if let QueryColumn::Owner(column) = column {
                    owner_tests.push((column, set));
                }
            });
        }
        let aggregates_owner_id = query.aggregates_owner_id();
        let grouped_columns = groupings.keys().filter_map(|column| match column {
            QueryColumn::Owner(column) => Some(*column),
            QueryColumn::Attribute(_) => None,
        });
        let mut columns =
            BTreeSet::from_iter(owner_tests.iter().map(|test| test.0).chain(grouped_columns));
        columns.extend(aggregates_owner_id.then_some(OwnerColumn::Id));

        let (mut class_indexes, mut partition_indexes) = (BTreeMap::new(), FxHashMap::default());
        // Restricting a filter takes microseconds, and depends only on the results of `owner_tests`.
        let mut class_by_results = BTreeMap::<SmallVec<[bool; 16]>, usize>::new();
        let mut assign_owner = |owner: OwnerValues| {
            let results =
                owner_tests.iter().map(|(column, set)| set.contains(&column.get_value(owner)));
            let class_index = *class_by_results.entry(results.collect()).or_insert_with(|| {
                let filters = query.list_filters().map(|filter| restrict_filter(filter, owner));
                let next_index = class_indexes.len();
                *class_indexes.entry(filters.collect()).or_insert(next_index)
            });
            let keys = list_partition_keys(groupings, owner, aggregates_owner_id);
            let next_index = partition_indexes.len();
            (class_index, *partition_indexes.entry(keys).or_insert(next_index) as u32)
        };
        let is_selected = |&owner: &OwnerValues| {
            !owner.is_revoked
                && query
                    .owner_filter
                    .evaluate(&|column, set| set.contains(&column.get_value(owner)))
        };
        let (reads_no_column, reads_id) = (columns.is_empty(), columns.contains(&OwnerColumn::Id));
        // Thousands of owners have a few pairs of a kind and a region.
        let (mut assignments, mut only_assignment) = (FxHashMap::default(), None);
        let mut members = Vec::<Vec<_>>::new();
        for owner in owners.filter(is_selected) {
            let (class_index, partition) = if reads_no_column {
                *only_assignment.get_or_insert_with(|| assign_owner(owner))
            } else if reads_id {
                assign_owner(owner)
            } else {
                *assignments
                    .entry((owner.kind, owner.region))
                    .or_insert_with(|| assign_owner(owner))
            };
            if class_index == MAX_OWNER_CLASSES {
                return Err(PlanError::TooManyOwnerClasses);
            } else if class_index == members.len() {
                members.push(Vec::new());
            }
            members[class_index].push((owner.id, partition));
        }
        let partitions = list_interned_keys(partition_indexes);
        Ok(Self { filters: list_interned_keys(class_indexes), members, partitions })
    }
}

/// Rejects a literal that matches no enrollment. It would select no owner, at full coverage.
fn check_owner_literals<'a>(
    query: &Query,
    owners: impl Iterator<Item = OwnerValues<'a>> + Clone,
) -> Result<(), PlanError> {
    let owner_count = LazyCell::new(|| owners.clone().count() as i64);
    for OwnerLiteral { column, text, values } in &query.owner_literals {
        let is_enrolled = match column {
            // Identifiers are consecutive from 0, and a list can have thousands of literals.
            OwnerColumn::Id => values.ranges().any(|(start, _)| {
                let candidate = start.as_integer().unwrap_or(0).max(0);
                candidate < *owner_count && values.contains(&candidate.into())
            }),
            _ => owners.clone().any(|owner| values.contains(&column.get_value(owner))),
        };
        if !is_enrolled {
            let enrolled = BTreeSet::from_iter(owners.clone().map(|owner| column.get_value(owner)));
            let value_type = QueryColumn::Owner(*column).get_type(&[]);
            let listed = enrolled.iter().take(MAX_LISTED_VALUES);
            let mut listed: Vec<_> = listed.map(|value| value_type.format_value(value)).collect();
            listed.extend((enrolled.len() > listed.len()).then(|| "...".to_owned()));
            let (column, literal) = (column.name(), format!("{text:.80}"));
            return Err(PlanError::UnknownOwnerValue {
                column,
                literal,
                values: listed.join(", "),
            });
        }
    }
    Ok(())
}

/// Returns the condition that `filter` puts on the rows of `owner`.
fn restrict_filter(filter: &Predicate<QueryColumn>, owner: OwnerValues) -> Predicate<AttributeId> {
    let filter = filter.substitute(&mut |column, set| {
        Some(match column {
            QueryColumn::Attribute(id) => Predicate::In(id, set.clone()),
            QueryColumn::Owner(column) if set.contains(&column.get_value(owner)) => Predicate::TRUE,
            QueryColumn::Owner(_) => Predicate::FALSE,
        })
    });
    filter.expect("every column has a replacement")
}

/// Returns the key of each grouped owner column, then the owner's id if `aggregates_owner_id`.
fn list_partition_keys(
    groupings: &Groupings,
    owner: OwnerValues,
    aggregates_owner_id: bool,
) -> Vec<Value> {
    let keys = groupings.iter().filter_map(|(column, grouping)| match column {
        QueryColumn::Owner(column) => Some(grouping.partition.apply(&column.get_value(owner))),
        QueryColumn::Attribute(_) => None,
    });
    keys.chain(aggregates_owner_id.then(|| OwnerColumn::Id.get_value(owner))).collect()
}

fn list_interned_keys<K>(indexes: impl IntoIterator<Item = (K, usize)>) -> Vec<K> {
    let mut keys = Vec::from_iter(indexes);
    keys.sort_unstable_by_key(|&(_, index)| index);
    keys.into_iter().map(|(key, _)| key).collect()
}
