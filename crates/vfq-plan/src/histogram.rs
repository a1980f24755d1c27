//! Order statistics from histograms.
//!
//! Cumulative counts show which range holds a rank. If that range has room for only one value, the
//! histogram certifies the value, however coarse its other ranges are. Otherwise the client divides
//! the range and asks again. So the boundaries in a plan decide only whether there is a result.

use std::collections::BTreeMap;

use vfq_core::ids::AttributeId;
use vfq_core::row_scan::Partition;
use vfq_core::schema::Domain;
use vfq_core::value::Value;

use super::grouping::Groupings;
use crate::query::{QueryColumn, Rank};
use crate::resolution::{Resolution, ValueRange};

/// Appends between two requests can move an order statistic. So a refinement also divides the
/// ranges of the values that are up to this many ranks from it,
const RANK_MARGIN: u64 = 2;
/// if the search has at most this many statistics, which leaves it enough boundaries.
pub(super) const MAX_STATISTICS_WITH_MARGIN: usize = 4;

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

impl Histogram {
    /// Returns the value with `rank`, given the count of each key of the attribute, or NULL if
    /// there are no values. Fails with the range that holds the value, if that has several.
    pub fn find_value(
        &self,
        counts: &BTreeMap<&Value, u64>,
        rank: Rank,
    ) -> Result<Value, ValueRange> {
        self.find_value_at(counts, rank.find_index(counts.values().sum()))
    }

    /// Iterates over the ranges of several values that hold the values next to the one with `rank`.
    pub fn list_nearby_ranges(
        &self,
        counts: &BTreeMap<&Value, u64>,
        rank: Rank,
    ) -> impl Iterator<Item = ValueRange> {
        // A minimum or a maximum moves only to a new value.
        let margin = if matches!(rank, Rank::MIN | Rank::MAX) { 0 } else { RANK_MARGIN };
        let index = rank.find_index(counts.values().sum());
        (index.saturating_sub(margin)..=index + margin)
            .filter_map(|index| self.find_value_at(counts, index).err())
    }

    fn find_value_at(
        &self,
        counts: &BTreeMap<&Value, u64>,
        index: u64,
    ) -> Result<Value, ValueRange> {
        let mut cumulative_count = 0;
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
