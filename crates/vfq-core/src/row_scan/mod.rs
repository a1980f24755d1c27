//! Row scans: a filter, a grouping and sums on one owner's rows, independent of any view.
//!
//! An on-demand result states the cells of a row scan, and a row proof shows that they are true.
//! `vfq_rows::RowBatch::add_to_cells` defines those cells.

mod accumulator;
mod bits;
mod cells;
mod grid;
mod key_list;
mod keys;
mod partition;
mod patients;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::accumulator::{CellAccumulator, GroupSummary, MeasureMagnitude};
pub use self::cells::{CellCodec, CellError};
pub use self::keys::KeyLayout;
pub use self::partition::{Classes, Partition};
pub use self::patients::{
    MAX_DISTINCT_CODE_LENGTH, MAX_SUBQUERY_COUNT, MAX_WINDOW_DAYS, PatientAggregate, PatientScan,
    PatientSubquery, Window,
};
use crate::aggregate::Aggregate;
use crate::format_version::{Extended, Extensible};
use crate::hash::{Hash, hash_value};
use crate::ids::AttributeId;
use crate::predicate::{MAX_PREDICATE_DEPTH, Predicate};
use crate::schema::{Attribute, ValueType};
use crate::value::Value;
use crate::view::{MAX_DIMENSIONS, MAX_MEASURES};

/// Ends the encoded measures of a patient scan, whose [`PatientScan`] follows.
const PATIENT_MARKER: AttributeId = AttributeId(u32::MAX);

/// The totals of each group that has a row. A key has [`RowScan::count_groupings`] values.
pub type Cells = BTreeMap<Vec<Value>, Aggregate>;

/// Selects rows and adds them up by group.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowScan {
    /// The condition on raw values.
    pub filter: Predicate<AttributeId>,
    /// The grouping keys, by strictly ascending attribute.
    pub groups: Vec<RowGrouping>,
    /// The numeric attributes that are summed, strictly ascending. Rows are always counted.
    pub measures: Vec<AttributeId>,
    /// Makes this a patient scan, whose only measure is the patient key.
    pub patients: Option<Box<PatientScan>>,
}

#[derive(Deserialize)]
struct EncodedFields(Predicate<AttributeId>, Vec<RowGrouping>, Vec<AttributeId>);

/// One grouping key of a [`RowScan`].
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowGrouping {
    /// The attribute.
    pub attribute: AttributeId,
    /// Maps the attribute's values to keys.
    pub partition: Partition,
}

/// The reason that a row scan does not apply to a schema.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RowScanError {
    #[error("attribute id {0} is not in the schema")]
    UnknownAttribute(AttributeId),
    #[error("the grouping of attribute id {0} does not apply to its type")]
    InvalidPartition(AttributeId),
    #[error("a scan has at most {MAX_DIMENSIONS} groups, by strictly ascending attribute")]
    InvalidGroups,
    #[error("a scan has at most {MAX_MEASURES} measures: numeric attributes in ascending order")]
    InvalidMeasures,
    #[error("filter depth {0} exceeds {MAX_PREDICATE_DEPTH}")]
    FilterTooDeep(usize),
    #[error("the patient key is the only measure of a patient scan, and has no other use")]
    InvalidPatientKey,
    #[error("a scan has at most {MAX_SUBQUERY_COUNT} subqueries, whose aggregates fit their types")]
    InvalidSubqueries,
    #[error("windows need an index date and the reverse, and bounds within ±{MAX_WINDOW_DAYS}")]
    InvalidWindows,
    #[error("the cohort's condition or groups do not apply to the subqueries")]
    InvalidCohort,
}

impl Extensible for EncodedFields {
    fn is_extended(&self) -> bool {
        self.2.last() == Some(&PATIENT_MARKER)
    }
}

impl Serialize for RowScan {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { filter, groups, measures, patients } = self;
        match patients {
            None => ((filter, groups, measures),).serialize(serializer),
            Some(patients) => {
                let measures = [measures, &[PATIENT_MARKER][..]].concat();
                ((filter, groups, measures), patients).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for RowScan {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Extended(EncodedFields(filter, groups, mut measures), patients) =
            Extended::deserialize(deserializer)?;
        measures.pop_if(|_| patients.is_some());
        Ok(Self { filter, groups, measures, patients })
    }
}

impl RowScan {
    /// Creates a scan that counts no patients.
    pub fn new(
        filter: Predicate<AttributeId>,
        groups: Vec<RowGrouping>,
        measures: Vec<AttributeId>,
    ) -> Self {
        Self { filter, groups, measures, patients: None }
    }

    /// Returns the number of values in a cell's key.
    pub fn count_groupings(&self) -> usize {
        self.groups.len() + self.patients.as_ref().map_or(0, |patients| patients.groups.len())
    }

    /// Returns every filter on rows: `filter`, and then those of `patients`.
    pub fn list_filters(&self) -> impl Iterator<Item = &Predicate<AttributeId>> {
        let others = self.patients.iter().flat_map(|patients| patients.list_filters());
        [&self.filter].into_iter().chain(others)
    }

    /// Returns every attribute that the scan reads.
    pub fn attributes(&self) -> BTreeSet<AttributeId> {
        let mut attributes = BTreeSet::new();
        self.visit_attributes(|id| _ = attributes.insert(id));
        attributes
    }

    /// Calls `visit` for each use of an attribute.
    pub fn visit_attributes(&self, mut visit: impl FnMut(AttributeId)) {
        self.filter.visit_sets(&mut |id, _| visit(id));
        self.groups.iter().for_each(|grouping| visit(grouping.attribute));
        self.patients.iter().for_each(|patients| patients.visit_attributes(&mut visit));
        self.measures.iter().copied().for_each(visit);
    }

    /// Returns the hash by which results and proofs name the scan.
    pub fn compute_digest(&self) -> Hash {
        hash_value("vfq/row-scan/v1", self)
    }

    /// Checks that every attribute and partition applies to `schema`. Call this on any scan received.
    pub fn validate(&self, schema: &[Attribute]) -> Result<(), RowScanError> {
        let Self { filter, groups, measures, patients } = self;
        if filter.depth() > MAX_PREDICATE_DEPTH {
            return Err(RowScanError::FilterTooDeep(filter.depth()));
        }
        let is_key = |id: AttributeId| {
            schema.get(id.index()).is_some_and(|it| it.value_type == ValueType::PatientKey)
        };
        let (mut max_id, mut key_use_count) = (None, 0);
        self.visit_attributes(|id| {
            max_id = max_id.max(Some(id));
            key_use_count += usize::from(is_key(id));
        });
        if let Some(id) = max_id.filter(|id| id.index() >= schema.len()) {
            return Err(RowScanError::UnknownAttribute(id));
        }
        let get_type = |id: AttributeId| &schema[id.index()].value_type;
        if groups.len() > MAX_DIMENSIONS
            || !groups.is_sorted_by(|left, right| left.attribute < right.attribute)
        {
            return Err(RowScanError::InvalidGroups);
        }
        if key_use_count != usize::from(patients.is_some()) {
            return Err(RowScanError::InvalidPatientKey);
        }
        if let Some(patients) = patients {
            if !matches!(measures[..], [id] if is_key(id)) {
                return Err(RowScanError::InvalidPatientKey);
            }
            patients.validate(self, schema)?;
        } else if measures.len() > MAX_MEASURES
            || !measures.is_sorted_by(|left, right| left < right)
            || measures.iter().any(|&id| get_type(id).numeric_scale().is_none())
        {
            return Err(RowScanError::InvalidMeasures);
        }
        match groups.iter().find(|group| !group.partition.is_valid_for(get_type(group.attribute))) {
            Some(group) => Err(RowScanError::InvalidPartition(group.attribute)),
            None => Ok(()),
        }
    }
}
