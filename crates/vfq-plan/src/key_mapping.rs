//! Relates the groups of a query's scans to its result groups.

use vfq_core::row_scan::RowGrouping;
use vfq_core::schema::Attribute;

use super::grouping::{Groupings, choose_groupings, choose_histogram_grouping};
use super::histogram::Histogram;
use super::{PlanError, Quantity, Source};
use crate::query::{Query, QueryColumn};
use crate::ranking::{CodeRanges, Ranking};
use crate::resolution::{MAX_HISTOGRAM_BOUNDARIES, Resolution};

/// The groupings of each scan of a query.
#[derive(Debug, Clone)]
pub(super) struct KeyMapping {
    /// The groupings of every scan that is not a histogram.
    pub groupings: Groupings,
    /// One for each of [`Query::list_histograms`].
    pub histograms: Vec<Histogram>,
    /// The ranges that replace the keys of a ranking.
    pub code_ranges: Option<CodeRanges>,
}

impl KeyMapping {
    /// Gives the histograms or the ranking `resolutions`, or else those with which a search starts.
    pub fn new(
        query: &Query,
        schema: &[Attribute],
        resolutions: Option<&[Resolution]>,
    ) -> Result<Self, PlanError> {
        let (groupings, sources) = (choose_groupings(query, schema)?, query.list_histograms());
        if let Some([Resolution::CodeRanges(boundaries)]) = resolutions {
            let ranking = Ranking::find(query, schema)
                .filter(|_| boundaries.len() <= MAX_HISTOGRAM_BOUNDARIES);
            let ranking = ranking.ok_or(PlanError::InvalidResolutions)?;
            let ranges =
                CodeRanges::new(ranking, boundaries).ok_or(PlanError::InvalidResolutions)?;
            let groupings = [(ranking.attribute.into(), ranges.to_partition().into())].into();
            return Ok(Self { groupings, histograms: Vec::new(), code_ranges: Some(ranges) });
        }
        if resolutions.is_some_and(|resolutions| {
            resolutions.len() != sources.len() || !resolutions.iter().all(Resolution::is_valid)
        }) {
            return Err(PlanError::InvalidResolutions);
        }
        let histograms =
            sources.into_iter().enumerate().map(|(index, (filter_index, attribute))| {
                let value_type = QueryColumn::Attribute(attribute).get_type(schema);
                let resolution = match resolutions {
                    _ if query.is_per_patient() => Resolution::Exact,
                    _ if query.needs_each_value(filter_index, attribute) => Resolution::Exact,
                    Some(resolutions) => resolutions[index].clone(),
                    None => Resolution::new(value_type),
                };
                let mut groupings = groupings.clone();
                let grouping = choose_histogram_grouping(query, schema, attribute, &resolution);
                groupings.insert(QueryColumn::Attribute(attribute), grouping);
                Histogram {
                    filter_index,
                    attribute,
                    domain: value_type.domain(),
                    resolution,
                    groupings,
                }
            });
        Ok(Self { histograms: histograms.collect(), groupings, code_ranges: None })
    }

    /// Returns the index of the histogram that `source` names, if any.
    pub fn find_histogram(&self, source: Source) -> Option<usize> {
        (self.histograms.iter()).position(|histogram| {
            (histogram.filter_index, Quantity::Histogram(histogram.attribute)) == source
        })
    }

    /// Returns the groupings of the scans that total `source`.
    pub fn get_groupings(&self, source: Source) -> &Groupings {
        self.find_histogram(source)
            .map_or(&self.groupings, |index| &self.histograms[index].groupings)
    }

    /// Returns those of [`Self::get_groupings`] that owners apply.
    pub fn list_row_groupings(&self, source: Source) -> Vec<RowGrouping> {
        let groupings = self.get_groupings(source).iter().filter_map(|(column, grouping)| {
            Some(RowGrouping {
                attribute: column.attribute()?,
                partition: grouping.partition.clone(),
            })
        });
        groupings.collect()
    }
}
