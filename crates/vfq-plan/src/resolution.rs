//! The resolution of a histogram, and its refinement.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_core::level::Level;
use vfq_core::schema::{Domain, ValueType};

/// The most boundaries of a [`Resolution`].
pub const MAX_HISTOGRAM_BOUNDARIES: usize = 4_096;

/// The number of parts into which one refinement aims to divide all its ranges together.
const PARTS_PER_REFINEMENT: usize = 128;

/// The fewest and the most parts into which a refinement divides one range.
const MIN_PARTS_PER_RANGE: usize = 8;

const MAX_PARTS_PER_RANGE: usize = 64;

/// The most groups for which the first refinement can use all boundaries. Each group has a cell for
/// each range, and the order statistics of more groups may well share few values.
const MAX_GROUPS_AT_CAPACITY: usize = 128;

/// How finely a histogram or a ranking divides the values of its attribute.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    /// Each value is counted separately.
    Exact,
    /// A range starts at each of these stored integers.
    Ranges(BTreeSet<i64>),
    /// A range starts at each of these texts. Only the key of a [`Ranking`](crate::Ranking) has this.
    CodeRanges(BTreeSet<String>),
}

/// The first and the last stored integer of a range.
pub(super) type ValueRange = (i64, i64);

/// A range of several values that holds order statistics.
struct CoarseRange {
    width: u64,
    /// The width of the range around it in the first request.
    initial_width: u64,
    statistic_count: usize,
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

    /// Returns whether a histogram can have the resolution.
    pub(super) fn is_valid(&self) -> bool {
        match self {
            Self::Exact => true,
            Self::Ranges(boundaries) => boundaries.len() <= MAX_HISTOGRAM_BOUNDARIES,
            Self::CodeRanges(_) => false,
        }
    }

    /// Adds the boundaries of `other`. A search that keeps all boundaries ends even while the rows
    /// change.
    pub(super) fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Ranges(boundaries), Self::Ranges(others))
                if boundaries.union(others).count() <= MAX_HISTOGRAM_BOUNDARIES =>
            {
                boundaries.extend(others)
            }
            _ => *self = Self::Exact,
        }
    }

    /// Divides `ranges` so finely that four refinements end the search. Each has the number of order
    /// statistics that it holds. If that needs room, the other ranges of several values are merged.
    pub(super) fn refine(
        &self,
        ranges: &BTreeMap<ValueRange, usize>,
        group_count: usize,
        value_type: &ValueType,
    ) -> Self {
        let (Self::Ranges(boundaries), Self::Ranges(initial), Domain::Integers { max, .. }) =
            (self, Self::new(value_type), value_type.domain())
        else {
            return Self::Exact;
        };
        // A range of one value may hold an order statistic that is already known.
        let is_needed = |boundary: &i64| {
            [boundary.saturating_sub(1), boundary.saturating_add(1)]
                .iter()
                .any(|other| boundaries.contains(other) || *other == max + 1)
        };
        let mut needed = initial.clone();
        needed.extend(boundaries.iter().copied().filter(is_needed));
        needed.extend(ranges.keys().map(|&(_, last)| last + 1));
        let capacity = MAX_HISTOGRAM_BOUNDARIES.saturating_sub(needed.len());
        let coarse_ranges = ranges.iter().map(|(&(first, last), &statistic_count)| {
            let start = initial.range(..=first).next_back().map_or(first, |&start| start);
            let end = initial.range(last + 1..).next().map_or(max + 1, |&end| end);
            CoarseRange {
                width: first.abs_diff(last) + 1,
                initial_width: start.abs_diff(end),
                statistic_count,
            }
        });
        let Some(part_counts) = choose_part_counts(
            &Vec::from_iter(coarse_ranges),
            capacity,
            group_count,
            *boundaries == initial,
        ) else {
            return Self::Exact;
        };
        let additions =
            ranges.keys().zip(part_counts).flat_map(|(&range, count)| divide_range(range, count));
        let additions = Vec::from_iter(additions);
        let mut candidates = [boundaries, &needed]
            .into_iter()
            .map(|kept| Self::Ranges(kept.iter().chain(&additions).copied().collect()));
        candidates.find(Self::is_valid).unwrap_or(Self::Exact)
    }
}

/// Returns the number of parts for each of `ranges`, or `None` if four refinements of `capacity`
/// parts would not end the search.
fn choose_part_counts(
    ranges: &[CoarseRange],
    capacity: usize,
    group_count: usize,
    is_first_refinement: bool,
) -> Option<Vec<usize>> {
    // The statistics in one range can be in different ranges of the next refinement.
    let count_later_parts = |counts: &[usize]| -> usize {
        ranges.iter().zip(counts).map(|(range, count)| range.statistic_count * count).sum()
    };
    let required = Vec::from_iter(ranges.iter().map(|range| count_parts(range.initial_width, 4)));
    let spare_count = capacity.checked_sub(required.iter().sum());
    let (total, pairs) = (count_later_parts(&required), ranges.iter().zip(required));
    let statistic_count: usize = ranges.iter().map(|range| range.statistic_count).sum();
    // Each further range also needs a boundary at its end.
    let later_capacity = (capacity + ranges.len()).saturating_sub(statistic_count);
    if total <= later_capacity || group_count > MAX_GROUPS_AT_CAPACITY {
        let min_count = (PARTS_PER_REFINEMENT / ranges.len().max(1))
            .clamp(MIN_PARTS_PER_RANGE, MAX_PARTS_PER_RANGE);
        Some(pairs.map(|(_, count)| count.max(min_count)).collect())
    } else if is_first_refinement {
        // Statistics still share ranges, so this refinement can do the most for each.
        pairs
            .map(|(range, count)| {
                Some(count + spare_count? * range.statistic_count * count / total)
            })
            .collect()
    } else {
        let list_counts =
            |step_count| ranges.iter().map(|range| count_parts(range.width, step_count)).collect();
        (1..=3).map(list_counts).find(|counts: &Vec<_>| count_later_parts(counts) <= later_capacity)
    }
}

/// Returns the fewest parts with which `step_count` refinements reduce `width` values to one.
fn count_parts(width: u64, step_count: u32) -> usize {
    let root = (width as f64).powf(1.0 / f64::from(step_count)).round() as u64;
    (root + u64::from(root.pow(step_count) < width)) as usize
}

/// Returns the starts of at most `part_count` equal parts of a range.
fn divide_range((first, last): ValueRange, part_count: usize) -> impl Iterator<Item = i64> {
    (first..=last).step_by(((last - first + 1) as usize).div_ceil(part_count))
}
