//! Expresses a patient scan as ordinary scans of the rows, each of which is summed by patient.

use std::collections::BTreeSet;

use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{PatientAggregate, PatientScan, PatientSubquery, RowScan, Window};
use vfq_core::schema::Attribute;
use vfq_core::value_set::ValueSet;

use crate::argument::lookup::Column;
use crate::column::{ColumnFormat, list_formats};
use crate::error::Result;
use crate::scan_plan::ScanPlan;

/// The day offset of a row on its patient's index date. It is also the index date of a patient
/// without one, whose rows then precede every window.
pub const ZERO_OFFSET: u64 = 1 << 18;

/// A valid patient scan, with the subqueries that only its proof needs.
pub struct PatientPlan<'a> {
    pub schema: &'a [Attribute],
    pub scan: &'a RowScan,
    /// The scan's own, followed by up to three more subqueries:
    ///
    /// 1. The rows of each filter that has a window, an attribute or the index date, without any
    ///    window. So each of those rows has the index date of its patient, and is live.
    /// 2. The rows of the index filter on the index date. A patient with an index date has one.
    /// 3. Those before the index date. No table holds their count, so there are none.
    pub patients: PatientScan,
    /// The number of subqueries whose values the patient table holds.
    pub stored_count: usize,
    /// One attribute for each subquery.
    pub subquery_schema: Vec<Attribute>,
    /// The scan of the outer rows, and that of each subquery. They ignore the windows' bounds.
    pub scans: Vec<RowScan>,
    /// Those of `scans` that count no distinct values. They can select every row that any can.
    pub summed_scans: Vec<RowScan>,
    /// The formats of the attributes that `scan` reads.
    pub formats: Vec<ColumnFormat>,
    /// The column groups that the proof reads, ascending from 0.
    pub column_groups: Vec<u32>,
    listed_groups: Option<BTreeSet<u32>>,
}

impl<'a> PatientPlan<'a> {
    /// `scan` must count patients. `listed_groups` is as for [`ScanPlan::new`].
    pub fn new(
        schema: &'a [Attribute],
        scan: &'a RowScan,
        listed_groups: Option<BTreeSet<u32>>,
    ) -> Result<Self> {
        scan.validate(schema)?;
        let mut patients = *scan.patients.clone().expect("the scan counts patients");
        let subqueries = patients.subqueries.iter();
        let linked =
            subqueries.filter(|it| it.window.is_some() || it.aggregate.attribute().is_some());
        let linked = (linked.map(|subquery| &subquery.filter))
            .chain(patients.window.map(|_| &scan.filter))
            .chain(&patients.index_filter);
        let linked = Vec::from_iter(linked.cloned());
        let mut added =
            Vec::from_iter((!linked.is_empty()).then_some((Predicate::Or(linked), None)));
        if let Some(filter) = &patients.index_filter {
            for (first_day, last_day) in [(0, 0), (-(ZERO_OFFSET as i64), -1)] {
                added.push((filter.clone(), Some(Window { first_day, last_day })));
            }
        }
        patients.subqueries.extend(added.into_iter().map(|(filter, window)| PatientSubquery {
            filter,
            window,
            aggregate: PatientAggregate::Count,
        }));

        let outer_filter = exclude_nulls(&scan.filter, patients.window, None);
        let mut scans = vec![RowScan::new(outer_filter, scan.groups.clone(), Vec::new())];
        let mut summed_scans = scans.clone();
        for PatientSubquery { filter, window, aggregate } in &patients.subqueries {
            let filter = exclude_nulls(filter, *window, aggregate.attribute());
            let scan = scans.push_mut(RowScan::new(filter, Vec::new(), Vec::new()));
            if !matches!(aggregate, PatientAggregate::CountDistinct(_)) {
                summed_scans.push(scan.clone());
            }
        }
        let attributes = scan.attributes();
        let schema = &schema[..attributes.last().map_or(0, |last| last.index() + 1)];
        let formats = list_formats(schema, |attribute| attributes.contains(&attribute));
        let mut groups = listed_groups.clone().unwrap_or_default();
        groups.extend(formats.iter().map(|format| format.column_group));
        Ok(Self {
            schema,
            scan,
            stored_count: patients.subqueries.len() - usize::from(patients.index_filter.is_some()),
            subquery_schema: patients.build_subquery_schema(schema),
            patients,
            scans,
            summed_scans,
            formats,
            column_groups: Vec::from_iter(groups),
            listed_groups,
        })
    }

    /// Returns the plan of `summed_scans`. It selects the chunks, and validates what marks require.
    pub fn plan_summed_scans(&self) -> Result<ScanPlan<'_>> {
        Ok(self.locate_columns(ScanPlan::new(
            self.schema,
            &self.summed_scans,
            self.listed_groups.clone(),
        )?))
    }

    /// Returns the plan of some of `self.scans`.
    pub fn plan_scans<'b>(&self, scans: &'b [RowScan]) -> Result<ScanPlan<'b>> {
        Ok(self.locate_columns(ScanPlan::new(self.schema, scans, None)?))
    }

    /// Returns the index and the attribute of each subquery that counts distinct values.
    pub fn list_distinct_subqueries(&self) -> impl Iterator<Item = (usize, &ColumnFormat)> {
        self.patients.subqueries.iter().enumerate().filter_map(|(index, subquery)| {
            let PatientAggregate::CountDistinct(id) = subquery.aggregate else { return None };
            Some((index, self.formats.iter().find(|format| format.attribute == id)?))
        })
    }

    /// Returns whether the proof has a patient table.
    pub fn has_cohort(&self) -> bool {
        !self.patients.subqueries.is_empty() || !self.patients.cohort.is_true()
    }

    pub fn has_windows(&self) -> bool {
        self.patients.index_filter.is_some()
    }

    /// Moves the columns of `plan` to a table that has all of `column_groups`.
    fn locate_columns<'b>(&self, mut plan: ScanPlan<'b>) -> ScanPlan<'b> {
        for column in &mut plan.columns {
            let index = self.column_groups.partition_point(|&id| id < column.format.column_group);
            *column = Column::new(index, column.format.clone());
        }
        plan.column_groups = self.column_groups.clone();
        plan
    }
}

/// Returns `filter` for the rows with a date if there is a `window`, and with a value of `attribute`.
fn exclude_nulls(
    filter: &Predicate<AttributeId>,
    window: Option<Window>,
    attribute: Option<AttributeId>,
) -> Predicate<AttributeId> {
    let attributes = window.map(|_| SERVICE_DATE).into_iter().chain(attribute);
    let conditions = attributes.map(|attribute| Predicate::In(attribute, ValueSet::non_null()));
    Predicate::And(filter.conjuncts().iter().cloned().chain(conditions).collect())
}
