//! Restates a logged request in terms of raw values. An owner receives no SQL, only scans.

use std::collections::{BTreeMap, BTreeSet};

use chrono::NaiveDate;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, PatientAggregate, PatientSubquery, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::value::{Value, encode_date};
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, ViewDefinition};

use super::LoggedQuery;

impl LoggedQuery {
    /// Returns the view whose cells are the requested groups, and the schema that it refers to.
    /// Returns `None` if the request was invalid or named an unknown view.
    pub fn build_definition(&self) -> Option<(ViewDefinition, Vec<Attribute>)> {
        if let Some((scan, attributes)) = &self.row_scan {
            return restate_row_scan(scan, attributes);
        }
        let (scan, view) = (self.scan.as_ref()?, self.view.as_ref()?);
        let map_attribute =
            |id| Some(AttributeId(view.attributes.keys().position(|&key| key == id)? as u32));
        let map_dimension = |index: u8| {
            let dimension = view.definition.dimensions.get(usize::from(index))?;
            Some(Dimension::new(map_attribute(dimension.attribute)?, dimension.level))
        };
        let view_filter = (view.definition.filter)
            .substitute(&mut |id, set| Some(Predicate::in_set(map_attribute(id)?, set.clone())))?;
        let scan_filter = scan.filter.substitute(&mut |index, keys| {
            let Dimension { attribute, level } = map_dimension(index)?;
            Some(Predicate::in_set(attribute, expand_keys(keys, level)))
        })?;
        let dimensions = (scan.groups.iter())
            .map(|group| Some(Dimension { level: group.level, ..map_dimension(group.dimension)? }));
        let definition = ViewDefinition {
            dimensions: dimensions.collect::<Option<_>>()?,
            measures: view
                .definition
                .measures
                .iter()
                .copied()
                .map(map_attribute)
                .collect::<Option<_>>()?,
            filter: Predicate::and([view_filter, scan_filter]),
        };
        Some((definition, view.attributes.values().cloned().collect()))
    }

    /// Returns the request, if it is a valid patient scan, and the schema that it refers to.
    pub fn build_patient_scan(&self) -> Option<(RowScan, Vec<Attribute>)> {
        let (scan, attributes) =
            self.row_scan.as_ref().filter(|(scan, _)| scan.patients.is_some())?;
        renumber_attributes(scan, attributes)
    }

    /// Describes each grouping of a row scan that [`Self::build_definition`] cannot express.
    pub fn describe_other_groups(&self) -> Vec<String> {
        let Some((scan, attributes)) = &self.row_scan else { return Vec::new() };
        let describe_group = |group: &RowGrouping| {
            let name = &attributes[&group.attribute].name;
            match &group.partition {
                Partition::Level(_) => None,
                Partition::Week => Some(format!("the week of {name}")),
                Partition::SundayWeek => Some(format!("the week from Sunday of {name}")),
                Partition::Classes(classes) => {
                    let class_count = BTreeSet::from_iter(&classes.classes).len();
                    Some(format!("{class_count} classes of {name}"))
                }
            }
        };
        scan.groups.iter().filter_map(describe_group).collect()
    }
}

/// Returns `scan` for the schema that has only `attributes`, and that schema, if the scan is valid.
fn renumber_attributes(
    scan: &RowScan,
    attributes: &BTreeMap<AttributeId, Attribute>,
) -> Option<(RowScan, Vec<Attribute>)> {
    let map_attribute = |id| AttributeId(attributes.range(..id).count() as u32);
    let mut scan = scan.clone();
    let mut filters = vec![&mut scan.filter];
    if let Some(patients) = scan.patients.as_deref_mut() {
        filters.extend(&mut patients.index_filter);
        for PatientSubquery { filter, aggregate, .. } in &mut patients.subqueries {
            filters.push(filter);
            if let PatientAggregate::CountDistinct(id) | PatientAggregate::Sum(id) = aggregate {
                *id = map_attribute(*id);
            }
        }
    }
    for filter in filters {
        *filter = filter
            .substitute(&mut |id, set| Some(Predicate::in_set(map_attribute(id), set.clone())))?;
    }
    let groups = scan.groups.iter_mut().map(|group| &mut group.attribute);
    groups.chain(&mut scan.measures).for_each(|id| *id = map_attribute(*id));
    let schema = Vec::from_iter(attributes.values().cloned());
    scan.validate(&schema).ok().map(|()| (scan, schema))
}

fn restate_row_scan(
    scan: &RowScan,
    attributes: &BTreeMap<AttributeId, Attribute>,
) -> Option<(ViewDefinition, Vec<Attribute>)> {
    let (RowScan { filter, groups, measures, .. }, schema) = renumber_attributes(scan, attributes)?;
    let dimensions = groups.into_iter().filter_map(|group| match group.partition {
        Partition::Level(level) => Some(Dimension::new(group.attribute, level)),
        _ => None,
    });
    Some((ViewDefinition { dimensions: dimensions.collect(), measures, filter }, schema))
}

/// Returns the raw values whose keys at `level` are in `keys`.
fn expand_keys(keys: &ValueSet, level: Level) -> ValueSet {
    let map_boundary = |key: &Value| match key {
        Value::Integer(integer) if *key != Value::MIN_NON_NULL => {
            find_least_raw_value(*integer, level).into()
        }
        _ => key.clone(),
    };
    let ranges = keys
        .ranges()
        .map(|(start, end)| ValueSet::range(map_boundary(start), end.map(map_boundary)));
    ValueSet::union_all(&ranges.collect::<Vec<_>>())
}

fn find_least_raw_value(key: i64, level: Level) -> i64 {
    let months_per_key = match level {
        Level::Exact | Level::Prefix(_) => return key,
        Level::Bucket(width) => return key.saturating_mul(width),
        Level::Logarithmic(_) => return level.find_start(&key.into()).as_integer().unwrap_or(key),
        Level::Year => 12,
        Level::Quarter => 3,
        Level::Month => 1,
    };
    let month = key.saturating_mul(months_per_key).clamp(0, 9_999 * 12) as u32;
    encode_date(
        NaiveDate::from_ymd_opt((month / 12) as i32, month % 12 + 1, 1).expect("month is clamped"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_raw_value_is_the_boundary_of_its_key() {
        for level in [Level::Exact, Level::Year, Level::Quarter, Level::Month, Level::Bucket(10)] {
            for key in [-20_000, -1, 0, 19_999].map(|raw| level.apply_integer(raw)) {
                let least = find_least_raw_value(key, level);
                assert_eq!([least - 1, least].map(|raw| level.apply_integer(raw)), [key - 1, key]);
            }
        }
    }
}
