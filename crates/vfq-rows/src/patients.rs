//! The definition of the cells of a patient scan.

use std::collections::{BTreeMap, BTreeSet};

use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, PatientAggregate, PatientScan, PatientSubquery, RowScan, Window};
use vfq_core::value::Value;

use crate::RowBatch;

impl RowBatch {
    /// `patients` must be that of the valid `scan`.
    pub(crate) fn add_patients(&self, scan: &RowScan, patients: &PatientScan, cells: &mut Cells) {
        let mut rows_by_patient = BTreeMap::<i64, Vec<usize>>::new();
        for row in 0..self.row_count {
            if let Value::Integer(patient) = self.get_value(scan.measures[0], row) {
                rows_by_patient.entry(patient).or_default().push(row);
            }
        }
        let get_integer = |attribute, row| self.get_value(attribute, row).as_integer();
        for rows in rows_by_patient.values() {
            let list_matches = |filter: &Predicate<AttributeId>| {
                Vec::from_iter(rows.iter().copied().filter(|&row| self.matches_filter(filter, row)))
            };
            let index_rows = patients.index_filter.iter().flat_map(list_matches);
            let index_date = index_rows.filter_map(|row| get_integer(SERVICE_DATE, row)).min();
            let select_rows = |filter, window: Option<Window>| {
                list_matches(filter).into_iter().filter(move |&row| {
                    let dates = get_integer(SERVICE_DATE, row).zip(index_date);
                    window.is_none_or(|window| {
                        dates.is_some_and(|(date, index_date)| window.contains(date - index_date))
                    })
                })
            };
            let mut values = Vec::new();
            for PatientSubquery { filter, window, aggregate } in &patients.subqueries {
                let rows = select_rows(filter, *window);
                values.push(Value::Integer(match *aggregate {
                    PatientAggregate::Count => rows.count() as i64,
                    PatientAggregate::CountDistinct(id) => {
                        let values = rows.map(|row| self.get_value(id, row));
                        BTreeSet::from_iter(values.filter(|value| !value.is_null())).len() as i64
                    }
                    PatientAggregate::Sum(id) => rows.filter_map(|row| get_integer(id, row)).sum(),
                }));
            }
            if !patients.cohort.evaluate(&|id, set| set.contains(&values[id.index()])) {
                continue;
            }
            let mut row_counts = BTreeMap::<Vec<Value>, u64>::new();
            for row in select_rows(&scan.filter, patients.window) {
                let row_key = (scan.groups.iter())
                    .map(|group| group.partition.apply(&self.get_value(group.attribute, row)));
                let patient_key = (patients.groups.iter())
                    .map(|group| group.partition.apply(&values[group.attribute.index()]));
                *row_counts.entry(row_key.chain(patient_key).collect()).or_default() += 1;
            }
            for (key, row_count) in row_counts {
                let cell = cells.entry(key).or_insert_with(|| Aggregate::zero(1));
                cell.count += row_count;
                cell.measures[0].non_null_count += 1;
            }
        }
    }
}
