//! Counts the patients behind each value, where the query's own scans do not.
//!
//! These scans change no value. Those that read the key ask only the owners that hold it.

use std::collections::BTreeSet;

use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::PatientScan;
use vfq_core::schema::find_patient_key;
use vfq_core::value_set::ValueSet;

use crate::grouping::can_merge_keys;
use crate::query::{DerivedColumn, Operation, Query, Term};
use crate::{Decomposition, PlanError, Quantity, Source, Subquery};

/// Present in a plan that has such scans.
#[derive(Debug, Clone, Copy)]
pub(super) struct MaskingScans {
    /// Whether several groups of a scan, which can have the same patients, make one result group.
    pub merges_keys: bool,
    /// Whether each sum has a [`Quantity::NonzeroValues`] and a [`Quantity::PatientsWithNonzero`].
    /// A dispersion has the latter, unless patient scans give its histogram.
    pub counts_nonzero: bool,
    /// Whether the schema has a patient key.
    pub has_key: bool,
}

/// Returns the sources of the sums and averages of `query` that no histogram computes.
pub(super) fn list_sums(query: &Query) -> BTreeSet<Source> {
    let sums = query.list_aggregates().into_iter().filter_map(|(filter_index, term)| match term {
        Term::Sum(id) | Term::Average(id) => Some((filter_index, Quantity::Measure(id))),
        _ => None,
    });
    sums.collect()
}

/// Returns the sources of the dispersions of attributes in `query`.
pub(super) fn list_dispersions(query: &Query) -> BTreeSet<Source> {
    let sources = query.formulas.iter().filter_map(|formula| match formula.operation {
        Operation::Dispersion { attribute, filter_index, .. }
            if DerivedColumn::from_id(attribute).is_none() =>
        {
            Some((filter_index, Quantity::Histogram(attribute)))
        }
        _ => None,
    });
    sources.collect()
}

pub(super) fn select_nonzero_values(id: AttributeId) -> Predicate<AttributeId> {
    Predicate::In(id, ValueSet::non_null().intersection(&ValueSet::single(0.into()).complement()))
}

impl Decomposition {
    /// Appends a count of patients for each subquery, over its owners that satisfy `holds_key`,
    /// unless `query` has those. If it `counts_nonzero`, each sum and dispersion is followed by a count
    /// of the patients who have a value other than 0, and a count of those values of each sum precedes
    /// all of these.
    pub fn add_masking_scans(
        &mut self,
        query: &Query,
        counts_nonzero: bool,
        holds_key: impl Fn(OwnerId, AttributeId) -> bool,
    ) -> Result<(), PlanError> {
        let key = find_patient_key(&self.schema);
        if !counts_nonzero && (key.is_none() || query.patients.is_some()) {
            return Err(PlanError::InvalidQuery);
        }
        let mut sums = list_sums(query);
        sums.extend(list_dispersions(query));
        let uses_patient_scan = |&(filter_index, quantity): &Source| {
            let mut parts = self.subqueries.iter().filter(|it| it.patients.is_some());
            parts.any(|it| (it.filter_index, it.quantity) == (filter_index, quantity))
        };
        sums.retain(|source| counts_nonzero && !uses_patient_scan(source));
        let (subqueries, mut sources) = (self.subqueries.clone(), BTreeSet::new());
        for subquery in &subqueries {
            if let Quantity::Measure(id) = subquery.quantity
                && sums.contains(&(subquery.filter_index, subquery.quantity))
            {
                self.subqueries.push(Subquery {
                    filter: Predicate::and([subquery.filter.clone(), select_nonzero_values(id)]),
                    quantity: Quantity::NonzeroValues(id),
                    ..subquery.clone()
                });
            }
        }
        for class in subqueries.chunk_by(|left, right| left.owner_class == right.owner_class) {
            let Some(key) = key else { break };
            let mut holders = self.owner_classes[class[0].owner_class].clone();
            holders.retain(|&(owner, _)| holds_key(owner, key));
            if holders.is_empty() {
                continue;
            }
            let owner_class = self.owner_classes.len();
            self.owner_classes.push(holders);
            for Subquery { filter, filter_index, quantity, .. } in class {
                let mut add_count = |patients, condition| {
                    let source = (*filter_index, patients);
                    if sources.insert((owner_class, source)) {
                        let filter = Predicate::and([filter.clone(), condition]);
                        let groups = self.keys.list_row_groupings(source);
                        self.subqueries.push(Subquery {
                            patients: Some((key, PatientScan::default())),
                            ..Subquery::new(owner_class, source, filter, groups)
                        });
                    }
                };
                let measure = if let Quantity::Measure(id) = *quantity { Some(id) } else { None };
                if query.patients.is_none() {
                    let has_value = measure.map(|id| Predicate::In(id, ValueSet::non_null()));
                    add_count(quantity.to_patients(), has_value.unwrap_or(Predicate::TRUE));
                }
                if let Quantity::Measure(id) | Quantity::Histogram(id) = *quantity
                    && sums.contains(&(*filter_index, *quantity))
                {
                    add_count(Quantity::PatientsWithNonzero(id), select_nonzero_values(id));
                }
            }
        }
        let merges_keys =
            query.patients.is_none() && can_merge_keys(query, &self.schema, &self.keys.groupings);
        self.masking_scans =
            Some(MaskingScans { merges_keys, counts_nonzero, has_key: key.is_some() });
        Ok(())
    }
}
