//! Estimates the shares of keys and of rows that conditions select.

use vfq_catalog::cardinality::{estimate_key_count, estimate_max_key};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, Domain, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::Dimension;

/// The share of the keys in a range with one bound, or in one wider than the expected values.
const OPEN_RANGE_SHARE: f64 = 0.5;
/// Analysts ask about frequent codes, which hold more rows than their share of the keys.
const CODE_SKEW_EXPONENT: f64 = 0.75;

/// Estimates the share of an owner's rows that satisfy `filter`, assuming independent attributes.
pub(super) fn estimate_filter_share(filter: &Predicate<AttributeId>, schema: &[Attribute]) -> f64 {
    let estimate_operand = |operand| estimate_filter_share(operand, schema);
    match filter {
        Predicate::In(id, set) => {
            let key_share = estimate_key_share(set, Dimension::new(*id, Level::Exact), schema);
            estimate_row_share(key_share, &schema[id.index()].value_type)
        }
        Predicate::And(operands) => operands.iter().map(estimate_operand).product(),
        Predicate::Or(operands) => operands.iter().map(estimate_operand).sum::<f64>().min(1.0),
    }
}

/// Estimates the share of the rows that a queried `key_share` of the keys holds.
pub(super) fn estimate_row_share(key_share: f64, value_type: &ValueType) -> f64 {
    match value_type {
        ValueType::Code { .. } => key_share.powf(CODE_SKEW_EXPONENT),
        _ => key_share,
    }
}

/// Estimates the share of an owner's keys of `dimension` that are in `keys`.
pub(super) fn estimate_key_share(
    keys: &ValueSet,
    dimension: Dimension,
    schema: &[Attribute],
) -> f64 {
    if ValueSet::non_null().is_subset(keys) {
        return 1.0;
    }
    let key_count = estimate_key_count(dimension, schema);
    let domain =
        dimension.level.apply_domain(schema[dimension.attribute.index()].value_type.domain());
    let estimate_range = |(start, end): (&Value, Option<&Value>)| match &domain {
        _ if end == start.successor().as_ref() => key_count.recip(),
        Domain::Integers { min, max } => {
            let start = start.as_integer().map_or(*min, |start| start.max(*min));
            let end = end.and_then(Value::as_integer).unwrap_or_else(|| {
                estimate_max_key(dimension).map_or(*max, |key| key.max(start)).saturating_add(1)
            });
            let share = end.saturating_sub(start).max(0) as f64 / key_count;
            if share > 1.0 { OPEN_RANGE_SHARE } else { share }
        }
        Domain::Enumerated(values) => {
            let values = values.iter().cloned().map(Value::Text);
            values.filter(|value| value >= start && end.is_none_or(|end| value < end)).count()
                as f64
                / key_count
        }
        // A range of text spans some siblings at the first character where its ends differ.
        Domain::Texts { .. } => {
            let start = start.as_text().unwrap_or("A").as_bytes();
            let end = end.and_then(Value::as_text).unwrap_or("[").as_bytes();
            let index = start.iter().zip(end).take_while(|(left, right)| left == right).count();
            let [first, last] = [start, end].map(|text| text.get(index).copied().unwrap_or(b'0'));
            let level = Level::Prefix(u8::try_from(index + 1).unwrap_or(u8::MAX));
            f64::from(last.abs_diff(first).max(1))
                / estimate_key_count(Dimension { level, ..dimension }, schema)
        }
    };
    keys.ranges().map(estimate_range).sum::<f64>().min(1.0)
}
