//! Patient scans: row scans that count the distinct patients of a cohort.
//!
//! They skip every row without a patient key. `vfq_rows::RowBatch::add_to_cells` defines their cells.

use serde::{Deserialize, Serialize};

use super::{RowGrouping, RowScan, RowScanError};
use crate::base_schema::SERVICE_DATE;
use crate::ids::AttributeId;
use crate::predicate::{MAX_PREDICATE_DEPTH, Predicate};
use crate::schema::{Attribute, Domain, MAX_ROW_COUNT, ValueType};
use crate::value::{MAX_DATE, MIN_DATE};
use crate::view::MAX_DIMENSIONS;

/// The most subqueries of a patient scan.
pub const MAX_SUBQUERY_COUNT: usize = 8;
/// The greatest distance between two dates, and so the greatest magnitude of a window's bounds.
pub const MAX_WINDOW_DAYS: i64 = MAX_DATE - MIN_DATE;
/// The longest code whose distinct values a subquery can count.
pub const MAX_DISTINCT_CODE_LENGTH: u8 = 8;

/// What a [`RowScan`] adds to count patients.
///
/// The scan's only measure is the patient key. In a cell, `count` is the number of rows, the
/// measure's `non_null_count` is the number of distinct patients among them, and its `sum` is 0.
/// Patient counts add up across owners and across [`Self::groups`], but never across
/// [`RowScan::groups`].
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PatientScan {
    /// Each gives every patient a value, from all of that patient's rows.
    pub subqueries: Vec<PatientSubquery>,
    /// Selects the patients whose rows count. Its columns are indexes into `subqueries`.
    pub cohort: Predicate<AttributeId>,
    /// Groups patients by counts. The attributes are indexes into `subqueries`, strictly ascending.
    /// A cell's key has these values after those of [`RowScan::groups`].
    pub groups: Vec<RowGrouping>,
    /// A patient's *index date* is the least non-NULL `service_date` of the rows that match this.
    /// It is present exactly if the scan has a window.
    pub index_filter: Option<Predicate<AttributeId>>,
    /// Restricts the rows that [`RowScan::filter`] selects.
    pub window: Option<Window>,
}

/// An aggregate over the rows of one patient. It is 0 without a row, and never NULL.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PatientSubquery {
    /// The condition on raw values.
    pub filter: Predicate<AttributeId>,
    /// Restricts the rows that `filter` selects.
    pub window: Option<Window>,
    /// What is computed from the selected rows.
    pub aggregate: PatientAggregate,
}

/// The function that a [`PatientSubquery`] computes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PatientAggregate {
    /// The number of rows.
    Count,
    /// The number of distinct non-NULL values. The attribute is no category without a list, and no
    /// code of over [`MAX_DISTINCT_CODE_LENGTH`] characters.
    CountDistinct(AttributeId),
    /// The sum of the stored integers of a numeric attribute.
    Sum(AttributeId),
}

/// Holds for a row whose `service_date` less its patient's index date is in `first_day..=last_day`.
/// It fails if either date is missing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    /// At least `-MAX_WINDOW_DAYS`.
    pub first_day: i64,
    /// From `first_day` to [`MAX_WINDOW_DAYS`].
    pub last_day: i64,
}

impl Default for PatientScan {
    /// Counts every patient with a selected row.
    fn default() -> Self {
        let (subqueries, groups) = Default::default();
        Self { subqueries, cohort: Predicate::TRUE, groups, index_filter: None, window: None }
    }
}

impl Window {
    /// Returns whether the window has the day that is `day_count` after the index date.
    #[inline]
    pub fn contains(self, day_count: i64) -> bool {
        (self.first_day..=self.last_day).contains(&day_count)
    }
}

impl PatientAggregate {
    /// Returns the attribute whose values are aggregated.
    pub fn attribute(self) -> Option<AttributeId> {
        match self {
            Self::Count => None,
            Self::CountDistinct(attribute) | Self::Sum(attribute) => Some(attribute),
        }
    }

    /// Returns whether the aggregate applies to `schema`, which must have its attribute.
    pub fn is_valid_for(self, schema: &[Attribute]) -> bool {
        match self {
            Self::Count => true,
            Self::CountDistinct(id) => !matches!(
                schema[id.index()].value_type.domain(),
                Domain::Texts { max_length } if max_length > MAX_DISTINCT_CODE_LENGTH
            ),
            Self::Sum(id) => schema[id.index()].value_type.numeric_scale().is_some(),
        }
    }
}

impl PatientScan {
    /// Returns the filters of the subqueries and of the index date.
    pub fn list_filters(&self) -> impl Iterator<Item = &Predicate<AttributeId>> {
        self.subqueries.iter().map(|subquery| &subquery.filter).chain(&self.index_filter)
    }

    /// Returns the schema to which `cohort` and `groups` apply: one integer for each subquery.
    /// The scan must be valid for `schema`.
    pub fn build_subquery_schema(&self, schema: &[Attribute]) -> Vec<Attribute> {
        let build_attribute = |subquery: &PatientSubquery| {
            let [min, max] = match subquery.aggregate {
                PatientAggregate::Sum(id) => match schema[id.index()].value_type.domain() {
                    Domain::Integers { min, max } => [min.min(0), max.max(0)],
                    _ => unreachable!("RowScan::validate accepts only numeric sums"),
                },
                _ => [0, 1],
            }
            .map(|bound| bound * MAX_ROW_COUNT as i64);
            Attribute::new("subquery", ValueType::Integer { min, max })
        };
        self.subqueries.iter().map(build_attribute).collect()
    }

    /// Returns `cohort` and `groups` as a scan of a table with one row for each patient.
    pub fn build_cohort_scan(&self) -> RowScan {
        RowScan::new(self.cohort.clone(), self.groups.clone(), Vec::new())
    }

    pub(super) fn visit_attributes(&self, visit: &mut impl FnMut(AttributeId)) {
        self.list_filters().for_each(|filter| filter.visit_sets(&mut |id, _| visit(id)));
        let aggregated = self.subqueries.iter().filter_map(|query| query.aggregate.attribute());
        aggregated.chain(self.index_filter.as_ref().map(|_| SERVICE_DATE)).for_each(visit);
    }

    /// `schema` must have every attribute of `scan`, whose `patients` is `self`.
    pub(super) fn validate(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
    ) -> Result<(), RowScanError> {
        if let Some(depth) =
            self.list_filters().map(Predicate::depth).find(|&depth| depth > MAX_PREDICATE_DEPTH)
        {
            return Err(RowScanError::FilterTooDeep(depth));
        }
        if self.subqueries.len() > MAX_SUBQUERY_COUNT
            || !self.subqueries.iter().all(|subquery| subquery.aggregate.is_valid_for(schema))
        {
            return Err(RowScanError::InvalidSubqueries);
        }
        let windows = self.subqueries.iter().filter_map(|query| query.window).chain(self.window);
        let is_valid = |Window { first_day, last_day }| {
            [-MAX_WINDOW_DAYS, first_day, last_day, MAX_WINDOW_DAYS].is_sorted()
        };
        if !windows.clone().all(is_valid) || (windows.count() > 0) != self.index_filter.is_some() {
            return Err(RowScanError::InvalidWindows);
        }
        if scan.groups.len() + self.groups.len() > MAX_DIMENSIONS {
            return Err(RowScanError::InvalidGroups);
        }
        let is_sum = |grouping: &RowGrouping| {
            matches!(
                self.subqueries[grouping.attribute.index()].aggregate,
                PatientAggregate::Sum(_)
            )
        };
        match self.build_cohort_scan().validate(&self.build_subquery_schema(schema)) {
            Ok(()) if !self.groups.iter().any(is_sum) => Ok(()),
            _ => Err(RowScanError::InvalidCohort),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aggregate::{Aggregate, MeasureTotal};
    use crate::base_schema::{AGE, SEX, build_base_schema};
    use crate::encoding::{decode, encode};
    use crate::level::Level;
    use crate::row_scan::{CellCodec, CellError, Cells, Partition};
    use crate::schema::PATIENT_KEY_NAME;
    use crate::value_set::ValueSet;

    const KEY: AttributeId = AttributeId(9);

    fn build_schema() -> Vec<Attribute> {
        let text = Attribute::new("text", ValueType::Category { values: None });
        [build_base_schema(), vec![Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey), text]]
            .concat()
    }

    fn group_by(attribute: AttributeId) -> Vec<RowGrouping> {
        vec![RowGrouping { attribute, partition: Partition::Level(Level::Exact) }]
    }

    /// Returns a histogram of rows per patient, after `change`.
    fn build_scan(change: impl FnOnce(&mut RowScan, &mut PatientScan)) -> RowScan {
        let aggregate = PatientAggregate::Count;
        let subqueries = vec![PatientSubquery { filter: Predicate::TRUE, window: None, aggregate }];
        let groups = group_by(AttributeId(0));
        let mut patients = PatientScan { subqueries, groups, ..PatientScan::default() };
        let mut scan = RowScan::new(Predicate::TRUE, Vec::new(), vec![KEY]);
        change(&mut scan, &mut patients);
        RowScan { patients: Some(patients.into()), ..scan }
    }

    #[test]
    fn only_a_patient_scan_has_a_longer_encoding() {
        let scan = build_scan(|_, _| ());
        assert_eq!(decode(&encode(&scan)), Ok(scan.clone()));
        let ordinary = RowScan { patients: None, ..scan };
        assert_eq!(encode(&ordinary), [1, 0, 0, 1, 9]);
        assert_eq!(decode(&encode(&ordinary)), Ok(ordinary));
    }

    #[test]
    fn rejects_every_other_use_of_the_key() {
        let filter = || Predicate::In(KEY, ValueSet::single(7.into()));
        for scan in [
            RowScan::new(filter(), Vec::new(), Vec::new()),
            RowScan::new(Predicate::TRUE, group_by(KEY), Vec::new()),
            RowScan::new(Predicate::TRUE, Vec::new(), vec![KEY]),
            build_scan(|scan, _| scan.filter = filter()),
            build_scan(|scan, _| scan.groups = group_by(KEY)),
            build_scan(|scan, _| scan.measures = vec![AGE]),
            build_scan(|scan, _| scan.measures = vec![AGE, KEY]),
            build_scan(|scan, _| (scan.groups, scan.measures) = (group_by(KEY), Vec::new())),
            build_scan(|_, patients| patients.subqueries[0].filter = filter()),
            build_scan(|_, patients| patients.index_filter = Some(filter())),
            build_scan(|_, it| it.subqueries[0].aggregate = PatientAggregate::Sum(KEY)),
            build_scan(|_, it| it.subqueries[0].aggregate = PatientAggregate::CountDistinct(KEY)),
        ] {
            assert_eq!(scan.validate(&build_schema()), Err(RowScanError::InvalidPatientKey));
        }
    }

    #[test]
    fn rejects_invalid_subqueries_windows_and_cohorts() {
        use PatientAggregate::{CountDistinct, Sum};
        use RowScanError::{InvalidCohort, InvalidSubqueries, InvalidWindows};
        fn set_window(patients: &mut PatientScan, first_day: i64, last_day: i64) {
            patients.index_filter = Some(Predicate::TRUE);
            patients.window = Some(Window { first_day, last_day });
        }
        let cases: [(fn(&mut PatientScan), _); _] = [
            (|it| set_window(it, -MAX_WINDOW_DAYS, MAX_WINDOW_DAYS), Ok(())),
            (|it| set_window(it, 1, 0), Err(InvalidWindows)),
            (|it| set_window(it, 0, MAX_WINDOW_DAYS + 1), Err(InvalidWindows)),
            (|it| it.index_filter = Some(Predicate::TRUE), Err(InvalidWindows)),
            (|it| it.window = Some(Window { first_day: 0, last_day: 0 }), Err(InvalidWindows)),
            (|it| it.subqueries = vec![it.subqueries[0].clone(); 9], Err(InvalidSubqueries)),
            (|it| it.subqueries[0].aggregate = Sum(SEX), Err(InvalidSubqueries)),
            (
                |it| it.subqueries[0].aggregate = CountDistinct(AttributeId(10)),
                Err(InvalidSubqueries),
            ),
            (|it| it.subqueries[0].aggregate = Sum(AGE), Err(InvalidCohort)),
            (|it| it.cohort = Predicate::In(AttributeId(1), ValueSet::all()), Err(InvalidCohort)),
            (|it| it.groups = group_by(AttributeId(1)), Err(InvalidCohort)),
        ];
        for (change, expected) in cases {
            assert_eq!(build_scan(|_, it| change(it)).validate(&build_schema()), expected);
        }
    }

    #[test]
    fn a_cell_has_at_least_one_patient_and_no_sum() {
        let codec = CellCodec::new(&build_scan(|_, _| ()), &build_schema()).unwrap();
        for (non_null_count, sum, is_valid) in [(2, 0, true), (0, 0, false), (2, 1, false)] {
            let measures = [MeasureTotal { non_null_count, sum }][..].into();
            let cells = Cells::from([(vec![3.into()], Aggregate { count: 6, measures })]);
            let decoded = codec.decode_cells(&codec.encode_cells(&cells), 6);
            assert_eq!(decoded, is_valid.then_some(cells).ok_or(CellError::InvalidMeasure));
        }
    }
}
