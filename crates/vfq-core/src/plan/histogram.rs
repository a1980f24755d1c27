//! Order statistics from histograms.
//!
//! Cumulative counts show which range holds a rank. If that range has room for only one value, the
//! histogram certifies the value, however coarse its other ranges are. Otherwise the client divides
//! the range and asks again. So the boundaries in a plan decide only whether there is a result.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::grouping::Groupings;
use crate::ids::AttributeId;
use crate::level::Level;
use crate::query::{QueryColumn, Rank};
use crate::row_scan::Partition;
use crate::schema::{Domain, ValueType};
use crate::value::Value;

/// The most boundaries of a [`Resolution`].
pub const MAX_HISTOGRAM_BOUNDARIES: usize = 4_096;
/// The number of parts into which one refinement aims to divide all its ranges together.
const PARTS_PER_REFINEMENT: usize = 128;
/// The fewest and the most parts into which a refinement divides one range.
const MIN_PARTS_PER_RANGE: usize = 8;
const MAX_PARTS_PER_RANGE: usize = 64;
/// The most parts that one refinement adds in order to end a search within four refinements. Four
/// times as many, and the first boundaries, fit in [`MAX_HISTOGRAM_BOUNDARIES`].
const MAX_PARTS_PER_REFINEMENT: usize = 980;

/// How finely a histogram divides the values of its attribute.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    /// Each value is counted separately.
    Exact,
    /// A range starts at each of these stored integers.
    Ranges(BTreeSet<i64>),
}

/// The first and the last stored integer of a range.
pub(super) type ValueRange = (i64, i64);

/// The counts of one attribute's non-NULL values in each result group.
#[derive(Debug, Clone)]
pub(super) struct Histogram {
    /// The aggregate filter that selects the rows, if any.
    pub filter_index: Option<usize>,
    pub attribute: AttributeId,
    pub domain: Domain,
    pub resolution: Resolution,
    /// The groupings of the query, with that of `attribute` added or made finer.
    pub groupings: Groupings,
}

impl Resolution {
    /// Returns the resolution with which the search among values of `value_type` starts.
    pub(super) fn new(value_type: &ValueType) -> Self {
        let (min, max) = match value_type.domain() {
            Domain::Integers { min, max } if max - min >= PARTS_PER_REFINEMENT as i64 => (min, max),
            _ => return Self::Exact,
        };
        // The search ends with ranges of one value. It also starts with one, so that a disclosure
        // limit refuses its first step and not its last.
        let mut boundaries = BTreeSet::from([min + 1]);
        let level = Level::Logarithmic(1);
        if level.is_valid_for(value_type) {
            let keys = 0..=level.apply_integer(max.max(-min));
            let starts = keys.filter_map(|key| level.find_start(&key.into()).as_integer());
            boundaries.extend(starts.flat_map(|start| [start, -start]));
        } else {
            boundaries.extend(divide_range((min, max), PARTS_PER_REFINEMENT));
        }
        Self::Ranges(boundaries)
    }

    /// Returns whether the resolution has at most [`MAX_HISTOGRAM_BOUNDARIES`].
    pub(super) fn is_valid(&self) -> bool {
        !matches!(self, Self::Ranges(boundaries) if boundaries.len() > MAX_HISTOGRAM_BOUNDARIES)
    }

    /// Divides `ranges`. No boundary is removed, so the search ends even while the rows change.
    pub(super) fn refine(&self, ranges: &BTreeSet<ValueRange>, value_type: &ValueType) -> Self {
        let (Self::Ranges(boundaries), Self::Ranges(initial), Domain::Integers { max, .. }) =
            (self, Self::new(value_type), value_type.domain())
        else {
            return Self::Exact;
        };
        // With this many parts, four refinements reduce the initial range around a value to it.
        let count_required_parts = |&(first, last): &ValueRange| {
            let start = initial.range(..=first).next_back().map_or(first, |&start| start);
            let end = initial.range(last + 1..).next().map_or(max + 1, |&end| end);
            start.abs_diff(end).isqrt().isqrt() as usize + 1
        };
        let part_count = (PARTS_PER_REFINEMENT / ranges.len().max(1))
            .clamp(MIN_PARTS_PER_RANGE, MAX_PARTS_PER_RANGE);
        let fits =
            ranges.iter().map(count_required_parts).sum::<usize>() <= MAX_PARTS_PER_REFINEMENT;
        let additions = ranges.iter().flat_map(|range| {
            let required_count = if fits { count_required_parts(range) } else { 0 };
            divide_range(*range, part_count.max(required_count))
        });
        let refined = Self::Ranges(boundaries.iter().copied().chain(additions).collect());
        if refined.is_valid() { refined } else { Self::Exact }
    }
}

impl Histogram {
    /// Returns the value with `rank`, given the count of each key of the attribute, or NULL if
    /// there are no values. Fails with the range that holds the value, if that has several.
    pub fn find_value(
        &self,
        counts: &BTreeMap<&Value, u64>,
        rank: Rank,
    ) -> Result<Value, ValueRange> {
        let (index, mut cumulative_count) = (rank.find_index(counts.values().sum()), 0);
        let Some((key, _)) = counts.iter().find(|&(_, count)| {
            cumulative_count += count;
            cumulative_count > index
        }) else {
            return Ok(Value::Null);
        };
        let grouping = &self.groupings[&QueryColumn::Attribute(self.attribute)];
        let start = grouping.find_start(key);
        if let (Partition::Classes(_), Value::Integer(class)) = (&grouping.partition, key)
            && let (&Value::Integer(first), &Domain::Integers { max, .. }) = (&start, &self.domain)
            && let end = grouping.find_start(&(class + 1).into()).as_integer().unwrap_or(max + 1)
            && end > first + 1
        {
            return Err((first, end - 1));
        }
        Ok(start)
    }
}

/// Returns the starts of at most `part_count` equal parts of a range.
fn divide_range((first, last): ValueRange, part_count: usize) -> impl Iterator<Item = i64> {
    (first..=last).step_by(((last - first + 1) as usize).div_ceil(part_count))
}
