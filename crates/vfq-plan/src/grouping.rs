//! Chooses the partition of each grouped column.
//!
//! All values with one key give every group expression the same result. So a result group is found
//! by evaluating the expressions on the least value of each key.

use std::collections::{BTreeMap, BTreeSet};

use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::row_scan::{Classes, Partition};
use vfq_core::schema::{Attribute, Domain, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use crate::PlanError;
use crate::query::{ColumnUse, GroupExpression, Query, QueryColumn, Scalar, ScalarFunction};
use crate::resolution::Resolution;

const EXACT: Partition = Partition::Level(Level::Exact);
/// The most periods or buckets that a scan lists as ranges. With more, it groups by raw value.
const MAX_LISTED_KEYS: i64 = 1 << 15;
/// The most keys that are evaluated to merge those with equal results. It covers every date.
const MAX_MERGED_KEYS: i64 = 1 << 17;

/// The partition of each of some columns.
pub(super) type Groupings = BTreeMap<QueryColumn, ColumnGrouping>;

/// The partition of one column, and its inverse.
#[derive(Debug, Clone)]
pub(super) struct ColumnGrouping {
    pub partition: Partition,
    /// For [`Partition::Classes`], the start of the first range of each class.
    class_starts: Vec<Value>,
}

/// The distinctions that a query makes among the values of one column.
#[derive(Default)]
struct Distinctions<'a> {
    /// The coarsest level, or the weeks, that determines each function of the column.
    base: Option<Partition>,
    /// The sets against which the column is tested.
    sets: BTreeSet<&'a ValueSet>,
}

/// Returns the groupings that determine the groups of `query`.
pub(super) fn choose_groupings(
    query: &Query,
    schema: &[Attribute],
) -> Result<Groupings, PlanError> {
    let choose_grouping = |(column, distinctions): (QueryColumn, Distinctions)| {
        let grouping = distinctions.choose_grouping(&column.get_type(schema).domain());
        match column {
            QueryColumn::Attribute(id)
                if query.patients.is_some() && column.as_derived().is_none() =>
            {
                let attribute = || schema[id.index()].name.clone();
                let merged = merge_equal_keys(query, schema, column, grouping);
                Ok((
                    column,
                    merged.ok_or_else(|| PlanError::MergedGroups { attribute: attribute() })?,
                ))
            }
            _ => Ok((column, grouping)),
        }
    };
    list_distinctions(query, schema).into_iter().map(choose_grouping).collect()
}

/// Returns `false` only if no two keys of the attributes in `groupings` give one result group.
pub(super) fn can_merge_keys(query: &Query, schema: &[Attribute], groupings: &Groupings) -> bool {
    let mut attributes = groupings.iter().filter(|(column, _)| column.attribute().is_some());
    attributes.any(|(&column, grouping)| {
        merge_equal_keys(query, schema, column, grouping.clone())
            .is_none_or(|merged| merged.partition != grouping.partition)
    })
}

/// Returns a coarsening of `grouping` in which no two keys give one result group, if it finds one.
/// A patient can have rows with both, so their patient counts would not add up.
fn merge_equal_keys(
    query: &Query,
    schema: &[Attribute],
    column: QueryColumn,
    grouping: ColumnGrouping,
) -> Option<ColumnGrouping> {
    let list_columns = |key: &GroupExpression| {
        BTreeSet::from_iter(key.list_column_uses().into_iter().map(ColumnUse::column))
    };
    let keys = query.list_keys().filter(|key| list_columns(key).contains(&column));
    let (own_keys, shared_keys): (Vec<_>, Vec<_>) =
        keys.partition(|key| list_columns(key).len() == 1);
    let value_type = column.get_type(schema);
    let is_injective = |scalar: Scalar| match scalar.function {
        ScalarFunction::Extract(_) => false,
        ScalarFunction::Truncate(Level::Prefix(_))
            if matches!(value_type, ValueType::Category { .. }) =>
        {
            false
        }
        _ => scalar.to_partition(schema) == grouping.partition,
    };
    if own_keys.iter().filter_map(|key| key.as_scalar()).any(is_injective) {
        return Some(grouping);
    }
    let boundaries =
        match (&grouping.partition, grouping.partition.apply_domain(value_type.domain())) {
            (Partition::Classes(classes), _) => classes.boundaries.clone(),
            (_, Domain::Enumerated(values)) => values.into_iter().map(Value::Text).collect(),
            (_, Domain::Integers { min, max }) if max - min < MAX_MERGED_KEYS => {
                (min..=max).map(|key| grouping.find_start(&key.into())).collect()
            }
            _ => return None,
        };
    let (mut class_by_results, mut old_keys) = (BTreeMap::new(), BTreeSet::new());
    let mut merged = Classes { boundaries: Vec::new(), classes: Vec::new() };
    for start in [Value::Null].into_iter().chain(boundaries) {
        let results = Vec::from_iter(own_keys.iter().map(|key| key.evaluate(&|_| start.clone())));
        let next_class = class_by_results.len() as u32;
        let class = *class_by_results.entry(results).or_insert(next_class);
        old_keys.insert(grouping.partition.apply(&start));
        if merged.classes.last() != Some(&class) {
            merged.boundaries.extend((!start.is_null()).then_some(start));
            merged.classes.push(class);
        }
    }
    if class_by_results.len() == old_keys.len() {
        return Some(grouping);
    }
    shared_keys.is_empty().then(|| Partition::Classes(merged).into())
}

/// Returns the grouping of `attribute` in a histogram with `resolution`. Its keys ascend with the
/// values, and it also determines the groups of `query`.
pub(super) fn choose_histogram_grouping(
    query: &Query,
    schema: &[Attribute],
    attribute: AttributeId,
    resolution: &Resolution,
) -> ColumnGrouping {
    let Resolution::Ranges(boundaries) = resolution else { return EXACT.into() };
    let column = QueryColumn::Attribute(attribute);
    let distinctions = list_distinctions(query, schema).remove(&column).unwrap_or_default();
    distinctions.list_ranges(&column.get_type(schema).domain(), boundaries.clone())
}

impl ColumnGrouping {
    /// Returns the least raw value with `key`.
    pub fn find_start(&self, key: &Value) -> Value {
        match (&self.partition, key) {
            (Partition::Level(level), _) => level.find_start(key),
            (Partition::Week, Value::Integer(week)) => {
                ScalarFunction::TruncateToWeek.evaluate(&(week * 7).into())
            }
            (Partition::SundayWeek, Value::Integer(week)) => {
                ScalarFunction::TruncateToSunday.evaluate(&(week * 7).into())
            }
            (Partition::Classes(_), Value::Integer(class)) => {
                self.class_starts.get(*class as usize).cloned().unwrap_or(Value::Null)
            }
            _ => Value::Null,
        }
    }
}

impl From<Partition> for ColumnGrouping {
    fn from(partition: Partition) -> Self {
        let mut class_starts = Vec::new();
        if let Partition::Classes(Classes { boundaries, classes }) = &partition {
            // This module numbers classes in the order of their first ranges.
            for (start, &class) in [&Value::Null].into_iter().chain(boundaries).zip(classes) {
                class_starts.extend((class as usize == class_starts.len()).then(|| start.clone()));
            }
        }
        Self { partition, class_starts }
    }
}

impl Distinctions<'_> {
    fn choose_grouping(&self, domain: &Domain) -> ColumnGrouping {
        let Some(base) = &self.base else {
            return Partition::Classes(classify_by_membership(&self.sets)).into();
        };
        let is_determined = |set: &&ValueSet| matches!(base, Partition::Level(level) if set.to_level(domain, *level).is_some());
        if self.sets.iter().all(is_determined) {
            base.clone().into()
        } else {
            self.list_ranges(domain, BTreeSet::new())
        }
    }

    /// Gives a key to each range between `boundaries`, those of the sets, and those of the base.
    fn list_ranges(&self, domain: &Domain, mut boundaries: BTreeSet<i64>) -> ColumnGrouping {
        let &Domain::Integers { min, max } = domain else { return EXACT.into() };
        if let Some(base) = self.base.clone().map(ColumnGrouping::from) {
            match base.partition.apply_domain(domain.clone()) {
                Domain::Integers { min, max }
                    if base.partition != EXACT && max - min < MAX_LISTED_KEYS =>
                {
                    boundaries.extend(
                        (min..=max).filter_map(|key| base.find_start(&key.into()).as_integer()),
                    );
                }
                _ => return EXACT.into(),
            }
        }
        let set_boundaries = self.sets.iter().flat_map(|set| set.boundaries());
        boundaries.extend(set_boundaries.filter_map(Value::as_integer).chain([min]));
        let boundaries: Vec<_> = boundaries.range(min..=max).copied().map(Value::Integer).collect();
        let classes = (0..=boundaries.len() as u32).collect();
        Partition::Classes(Classes { boundaries, classes }).into()
    }
}

fn list_distinctions<'a>(
    query: &'a Query,
    schema: &[Attribute],
) -> BTreeMap<QueryColumn, Distinctions<'a>> {
    let mut distinctions = BTreeMap::<_, Distinctions>::new();
    for column_use in query.list_keys().flat_map(|group| group.list_column_uses()) {
        let Distinctions { base, sets } = distinctions.entry(column_use.column()).or_default();
        match column_use {
            ColumnUse::Test(_, set) => sets.extend([set]),
            ColumnUse::Result(scalar) => {
                let partitions = base.take().into_iter().chain([scalar.to_partition(schema)]);
                *base = partitions.reduce(find_common_refinement);
            }
        }
    }
    query.patients.iter().for_each(|patients| _ = distinctions.remove(&patients.key.into()));
    distinctions
}

fn find_common_refinement(left: Partition, right: Partition) -> Partition {
    match (&left, &right) {
        (Partition::Level(fine), Partition::Level(coarse)) if fine.refines(*coarse) => left,
        (Partition::Level(coarse), Partition::Level(fine)) if fine.refines(*coarse) => right,
        _ if left == right => left,
        _ => EXACT,
    }
}

/// Puts two values in one class exactly if they are in the same of `sets`.
fn classify_by_membership(sets: &BTreeSet<&ValueSet>) -> Classes {
    let mut set_indexes = BTreeMap::from([(&Value::Null, Vec::new())]);
    for (set_index, set) in sets.iter().enumerate() {
        for boundary in set.boundaries() {
            set_indexes.entry(boundary).or_default().push(set_index);
        }
    }
    let (mut memberships, mut known_classes) =
        (vec![0u64; sets.len().div_ceil(64)], BTreeMap::new());
    let classes = set_indexes.values().map(|toggled| {
        toggled.iter().for_each(|index| memberships[index / 64] ^= 1 << (index % 64));
        let next_class = known_classes.len() as u32;
        *known_classes.entry(memberships.clone()).or_insert(next_class)
    });
    let boundaries = set_indexes.keys().skip(1).copied().cloned().collect();
    Classes { boundaries, classes: classes.collect() }
}
