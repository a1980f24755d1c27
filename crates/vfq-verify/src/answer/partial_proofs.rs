//! Row proofs of only those cells of a contribution that exceed the rule.
//!
//! A partial scan is the owner's scan with each grouped date or code column restricted to the keys
//! of those cells. Whole groups pass that restriction, so its result must equal the claimed groups
//! with those keys. A difference is no evidence against a claim, so it makes a whole proof necessary.

use std::collections::BTreeSet;
use std::sync::Arc;

use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, Classes, Partition, RowScan};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use super::proof_rule::ProofRule;
use super::scan_summary::ScanSummary;

/// A column with more keys is not restricted, since each boundary adds to the cost of a proof.
const MAX_RESTRICTED_KEYS: usize = 256;

/// The scans of a partial proof, and the cells that their owner has claimed for each.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct PartialClaim {
    pub scans: Arc<[RowScan]>,
    pub cells: Vec<Cells>,
}

impl PartialClaim {
    /// `contributions` has each scan of one owner, with its rules and the owner's summary. Returns
    /// `None` if a total count exceeds a rule, or if the part has over half of the owner's records.
    pub fn new<'a>(
        contributions: impl Iterator<Item = (&'a RowScan, &'a [ProofRule<'a>], ScanSummary)>,
        schema: &[Attribute],
    ) -> Option<Self> {
        let (mut scans, mut cells, mut total_count) = (Vec::new(), Vec::new(), 0);
        for (scan, rules, summary) in contributions {
            if rules.iter().any(|rule| rule.may_exceed_total(&summary)) {
                return None;
            }
            total_count += summary.max_owner_count;
            let large_keys = rules.iter().flat_map(|rule| rule.list_large_groups(&summary));
            let large_keys = Vec::from_iter(large_keys.map(|key| &key.values[..]));
            if !large_keys.is_empty() {
                let (scan, claimed) = restrict_scan(scan, &summary, &large_keys, schema);
                scans.push(scan.validate(schema).is_ok().then_some(scan)?);
                cells.push(claimed);
            }
        }
        let count: u64 = cells.iter().flat_map(Cells::values).map(|cell| cell.count).sum();
        (!scans.is_empty() && count <= total_count / 2).then(|| Self { scans: scans.into(), cells })
    }
}

/// Returns `scan` restricted to the dates and codes of `large_keys`, and its groups in `summary`.
fn restrict_scan(
    scan: &RowScan,
    summary: &ScanSummary,
    large_keys: &[&[Value]],
    schema: &[Attribute],
) -> (RowScan, Cells) {
    let mut conditions = vec![scan.filter.clone()];
    let mut groups = Vec::from_iter(&summary.groups);
    for (index, grouping) in scan.groups.iter().enumerate() {
        let value_type = &schema[grouping.attribute.index()].value_type;
        let keys = BTreeSet::from_iter(large_keys.iter().map(|values| &values[index]));
        if matches!(value_type, ValueType::Date | ValueType::Code { .. })
            && keys.len() <= MAX_RESTRICTED_KEYS
        {
            let sets = Vec::from_iter(keys.iter().map(|key| list_values(&grouping.partition, key)));
            let set = ValueSet::union_all(&sets).normalize(&value_type.domain());
            conditions.push(Predicate::in_set(grouping.attribute, set));
            groups.retain(|(key, _)| keys.contains(&key.values[index]));
        }
    }
    let cells = groups.into_iter().map(|(key, group)| (key.values.clone(), group.total.clone()));
    (RowScan { filter: Predicate::and(conditions), ..scan.clone() }, cells.collect())
}

/// Returns the dates or codes to which `partition` gives `key`.
fn list_values(partition: &Partition, key: &Value) -> ValueSet {
    match (partition, key) {
        (Partition::Classes(Classes { boundaries, classes }), _) => {
            let indexes =
                (0..classes.len()).filter(|&index| *key == i64::from(classes[index]).into());
            let ranges = Vec::from_iter(indexes.map(|index| {
                let start = index.checked_sub(1).map_or(&Value::Null, |last| &boundaries[last]);
                ValueSet::range(start.clone(), boundaries.get(index).cloned())
            }));
            ValueSet::union_all(&ranges)
        }
        // Week 0 starts on day -3.
        (Partition::Week, &Value::Integer(week)) => {
            ValueSet::range((7 * week - 3).into(), Some((7 * week + 4).into()))
        }
        (Partition::SundayWeek, &Value::Integer(week)) => {
            ValueSet::range((7 * week - 4).into(), Some((7 * week + 3).into()))
        }
        (&Partition::Level(Level::Prefix(length)), Value::Text(prefix))
            if prefix.len() == usize::from(length) =>
        {
            ValueSet::with_prefix(prefix)
        }
        (Partition::Level(level), &Value::Integer(index)) => {
            ValueSet::range(level.find_start(key), Some(level.find_start(&(index + 1).into())))
        }
        _ => ValueSet::single(key.clone()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_of_a_key_are_exactly_those_that_its_partition_maps_to_it() {
        let days = Vec::from_iter((-400..400).step_by(3).map(Value::from).chain([Value::Null]));
        let codes = ["A", "A0", "A00", "A00.0", "A01", "B00.1"].map(Value::from);
        let codes = [&codes[..], &[Value::Null]].concat();
        let classes = Classes { boundaries: vec![0.into(), 31.into()], classes: vec![0, 1, 0] };
        let date_partitions = [Level::Exact, Level::Month, Level::Quarter, Level::Year]
            .map(Partition::Level)
            .into_iter()
            .chain([Partition::Week, Partition::SundayWeek, Partition::Classes(classes)]);
        let code_partitions = [Level::Exact, Level::Prefix(1), Level::Prefix(3)];
        let cases = (date_partitions.map(|partition| (partition, &days)))
            .chain(code_partitions.map(|level| (Partition::Level(level), &codes)));
        for (partition, values) in cases {
            for key in values.iter().map(|value| partition.apply(value)) {
                let set = list_values(&partition, &key);
                for value in values {
                    assert_eq!(set.contains(value), partition.apply(value) == key, "{value:?}");
                }
            }
        }
    }
}
