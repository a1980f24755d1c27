//! Finds whether a scan has a cell that can hold only one day or only one year of age.
//!
//! An *alternative* is a term in the disjunctive normal form of the filter. A scan narrows to a
//! single value if some alternative and some group have exactly one value in common. If it sums the
//! attribute, two values suffice, because a count and a sum determine how many rows have each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use vfq_core::base_schema::AGE;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Classes, Partition, RowScan};
use vfq_core::schema::{Attribute, Domain, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

/// The flag of a narrowing to one day of a date attribute.
pub const SINGLE_DAY: u8 = 1;
/// The flag of a narrowing to one year of age.
pub const SINGLE_AGE: u8 = 2;

/// The most set boundaries that expanding one filter may visit. Its alternatives can be
/// exponentially many, so beyond this a scan that could narrow is taken to do so.
const MAX_EXPANSION_STEPS: usize = 1 << 18;
/// Further steps for each boundary of the filter. A test of the weekday has tens of thousands.
const EXPANSION_STEPS_PER_BOUNDARY: usize = 16;

/// The values that an alternative admits, for each attribute with a flag that it tests.
type Alternative = BTreeMap<AttributeId, ValueSet>;

/// Returns whether one alternative of the filter, together with the groups, has all of `flags`.
pub fn narrows_to(scan: &RowScan, schema: &[Attribute], flags: u8) -> bool {
    let is_narrow = |attribute, set: &ValueSet| is_narrow(attribute, set, scan, schema);
    let mut candidates = scan.filter.columns();
    // A filter can exclude the only narrow group of a coarser partition.
    let narrow_groups = scan.groups.iter().filter(|group| {
        (group.partition == Partition::Level(Level::Exact)
            || !candidates.contains(&group.attribute))
            && is_narrow(group.attribute, &ValueSet::all())
    });
    let flags =
        narrow_groups.fold(flags, |flags, group| flags & !get_flag(group.attribute, schema));
    let has_all_flags = |attributes: &mut dyn Iterator<Item = &AttributeId>| {
        attributes.fold(flags, |flags, &attribute| flags & !get_flag(attribute, schema)) == 0
    };
    candidates
        .retain(|&id| get_flag(id, schema) & flags != 0 && may_be_narrow(id, scan, is_narrow));
    if !has_all_flags(&mut candidates.iter()) {
        return false;
    }
    let mut remaining_steps = MAX_EXPANSION_STEPS;
    scan.filter.visit_sets(&mut |_, set| {
        remaining_steps += EXPANSION_STEPS_PER_BOUNDARY * set.boundaries().len();
    });
    list_alternatives(&scan.filter, &candidates, &mut remaining_steps).is_none_or(|alternatives| {
        alternatives.iter().any(|alternative| {
            let mut narrow = (candidates.iter())
                .filter(|id| is_narrow(**id, alternative.get(id).unwrap_or(&ValueSet::all())));
            has_all_flags(&mut narrow)
        })
    })
}

pub(crate) fn get_flag(attribute: AttributeId, schema: &[Attribute]) -> u8 {
    match schema.get(attribute.index()) {
        Some(Attribute { value_type: ValueType::Date, .. }) => SINGLE_DAY,
        Some(_) if attribute == AGE => SINGLE_AGE,
        _ => 0,
    }
}

/// Returns the ascending ranges of the integers that are in both `set` and `domain`.
pub(crate) fn list_ranges(set: &ValueSet, domain: &Domain) -> Vec<Range<i64>> {
    let &Domain::Integers { min, max } = domain else { return Vec::new() };
    // NULL orders before every integer, and a text after.
    let clamp = |boundary: Option<&Value>| match boundary {
        Some(Value::Null) => min,
        Some(&Value::Integer(integer)) => integer.clamp(min, max + 1),
        _ => max + 1,
    };
    let ranges = set.ranges().map(|(start, end)| clamp(Some(start))..clamp(end));
    ranges.filter(|range| !range.is_empty()).collect()
}

pub(crate) fn find_partition(attribute: AttributeId, scan: &RowScan) -> Option<&Partition> {
    scan.groups.iter().find(|group| group.attribute == attribute).map(|group| &group.partition)
}

/// Returns false only if no intersection of the filter's sets on `attribute` is narrow.
fn may_be_narrow(
    attribute: AttributeId,
    scan: &RowScan,
    is_narrow: impl Fn(AttributeId, &ValueSet) -> bool,
) -> bool {
    let mut boundaries = BTreeSet::from([&Value::Null]);
    scan.filter.visit_sets(&mut |column, set| {
        boundaries.extend(set.boundaries().iter().take_while(|_| column == attribute));
    });
    // Each intersection is a union of the ranges between consecutive boundaries.
    let ends = boundaries.iter().skip(1).map(|&end| Some(end.clone())).chain([None]);
    (boundaries.iter().zip(ends))
        .any(|(&start, end)| is_narrow(attribute, &ValueSet::range(start.clone(), end)))
}

/// Returns the satisfiable alternatives of `filter`, without its tests of other than `attributes`,
/// or `None` if that takes more than `remaining_steps`.
fn list_alternatives(
    filter: &Predicate<AttributeId>,
    attributes: &BTreeSet<AttributeId>,
    remaining_steps: &mut usize,
) -> Option<BTreeSet<Alternative>> {
    let mut alternatives = BTreeSet::from([Alternative::new()]);
    match filter {
        Predicate::In(attribute, set) if attributes.contains(attribute) => {
            alternatives = [[(*attribute, set.clone())].into()].into();
        }
        Predicate::In(..) => {}
        Predicate::Or(operands) => {
            alternatives.clear();
            for operand in operands {
                alternatives.extend(list_alternatives(operand, attributes, remaining_steps)?);
            }
        }
        Predicate::And(operands) => {
            for operand in operands {
                let factors = list_alternatives(operand, attributes, remaining_steps)?;
                if factors.len() == 1 && factors.contains(&Alternative::new()) {
                    continue;
                }
                for left in std::mem::take(&mut alternatives) {
                    for right in &factors {
                        let sizes =
                            left.values().chain(right.values()).map(|set| set.boundaries().len());
                        *remaining_steps = remaining_steps.checked_sub(sizes.sum())?;
                        alternatives.extend(intersect_alternatives(left.clone(), right));
                    }
                }
            }
        }
    }
    Some(alternatives)
}

/// Returns `None` if no row satisfies both.
fn intersect_alternatives(mut left: Alternative, right: &Alternative) -> Option<Alternative> {
    for (&attribute, set) in right {
        let common = left.entry(attribute).or_insert_with(ValueSet::all);
        *common = common.intersection(set);
    }
    (!left.values().any(ValueSet::is_empty)).then_some(left)
}

/// Returns whether `attribute` has a flag, and one of its groups has so few values of `set`
/// that its totals give the count of each.
fn is_narrow(attribute: AttributeId, set: &ValueSet, scan: &RowScan, schema: &[Attribute]) -> bool {
    if get_flag(attribute, schema) == 0 {
        return false;
    }
    let domain = schema[attribute.index()].value_type.domain();
    let ranges = list_ranges(set, &domain);
    let max_value_count = 1 + i64::from(scan.measures.contains(&attribute));
    match find_partition(attribute, scan) {
        None => (1..=max_value_count)
            .contains(&ranges.iter().map(|range| range.end - range.start).sum()),
        Some(Partition::Level(Level::Exact)) => !ranges.is_empty(),
        Some(Partition::Classes(classes)) => has_narrow_class(classes, ranges, max_value_count),
        Some(partition) => has_narrow_interval(partition, &ranges, max_value_count),
    }
}

/// The keys of `partition` ascend with the values, so each group is consecutive in `ranges`.
fn has_narrow_interval(partition: &Partition, ranges: &[Range<i64>], max_value_count: i64) -> bool {
    // Every period has several days, so only the ends of a range of days can be alone in one.
    let is_period =
        !matches!(partition, Partition::Level(Level::Bucket(_) | Level::Logarithmic(_)));
    let values = ranges.iter().flat_map(|&Range { start, end }| {
        let head_end = if is_period { end.min(start + 2) } else { end };
        let values = (start..head_end).chain(head_end.max(end - 2)..end);
        values.map(move |value| {
            let is_interior = is_period && value > start && value + 1 < end;
            (partition.apply(&value.into()), !is_interior)
        })
    });
    let keys = Vec::from_iter(values);
    keys.chunk_by(|left, right| left.0 == right.0).any(|group| match group {
        [(_, is_single_value)] => *is_single_value,
        _ => group.len() as i64 <= max_value_count,
    })
}

fn has_narrow_class(
    Classes { boundaries, classes }: &Classes,
    ranges: Vec<Range<i64>>,
    max_value_count: i64,
) -> bool {
    let mut value_counts = BTreeMap::<_, i64>::new();
    for mut range in ranges {
        while !range.is_empty() {
            let index = boundaries.partition_point(|boundary| *boundary <= range.start.into());
            let boundary = boundaries.get(index).and_then(Value::as_integer);
            let end = boundary.map_or(range.end, |boundary| boundary.min(range.end));
            *value_counts.entry(classes[index]).or_default() += end - range.start;
            range.start = end;
        }
    }
    value_counts.values().any(|&count| count <= max_value_count)
}
