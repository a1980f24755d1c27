//! Counts the patients behind each value of a query that does not read the patient key.
//!
//! These scans change no value, and ask only the owners that hold the key.

use std::collections::BTreeSet;

use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::PatientScan;
use vfq_core::schema::{Attribute, find_patient_key};
use vfq_core::value_set::ValueSet;

use crate::grouping::can_merge_keys;
use crate::query::Query;
use crate::{Decomposition, PlanError, Quantity, Subquery};

/// Present in a plan that has such scans.
#[derive(Debug, Clone, Copy)]
pub(super) struct MaskingScans {
    /// Whether several groups of a scan, which can have the same patients, make one result group.
    pub merges_keys: bool,
}

/// Returns the patient key, if `schema` has one that `query` does not read.
pub(super) fn find_masking_key(query: &Query, schema: &[Attribute]) -> Option<AttributeId> {
    find_patient_key(schema).filter(|_| query.patients.is_none())
}

impl Decomposition {
    /// Appends a count of patients for each subquery, over its owners that satisfy `holds_key`.
    pub fn add_masking_scans(
        &mut self,
        query: &Query,
        holds_key: impl Fn(OwnerId, AttributeId) -> bool,
    ) -> Result<(), PlanError> {
        let key = find_masking_key(query, &self.schema).ok_or(PlanError::InvalidQuery)?;
        let (subqueries, mut sources) = (self.subqueries.clone(), BTreeSet::new());
        for class in subqueries.chunk_by(|left, right| left.owner_class == right.owner_class) {
            let mut holders = self.owner_classes[class[0].owner_class].clone();
            holders.retain(|&(owner, _)| holds_key(owner, key));
            if holders.is_empty() {
                continue;
            }
            let owner_class = self.owner_classes.len();
            self.owner_classes.push(holders);
            for Subquery { filter, filter_index, quantity, .. } in class {
                let source = (*filter_index, quantity.to_patients());
                if !sources.insert((owner_class, source)) {
                    continue;
                }
                let mut filter = filter.clone();
                if let Quantity::Measure(id) = *quantity {
                    filter = Predicate::and([filter, Predicate::In(id, ValueSet::non_null())]);
                }
                let groups = self.keys.list_row_groupings(source);
                self.subqueries.push(Subquery {
                    patients: Some((key, PatientScan::default())),
                    ..Subquery::new(owner_class, source, filter, groups)
                });
            }
        }
        let merges_keys = can_merge_keys(query, &self.schema, &self.keys.groupings);
        self.masking_scans = Some(MaskingScans { merges_keys });
        Ok(())
    }
}
