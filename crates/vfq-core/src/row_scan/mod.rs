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
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::accumulator::{CellAccumulator, GroupSummary, MeasureMagnitude};
pub use self::cells::{CellCodec, CellError};
pub use self::keys::KeyLayout;
pub use self::partition::{Classes, Partition};
use crate::aggregate::Aggregate;
use crate::hash::{Hash, hash_value};
use crate::ids::AttributeId;
use crate::predicate::{MAX_PREDICATE_DEPTH, Predicate};
use crate::schema::Attribute;
use crate::value::Value;
use crate::view::{MAX_DIMENSIONS, MAX_MEASURES};

/// The totals of each group that has a row. A key has one value for each of [`RowScan::groups`].
pub type Cells = BTreeMap<Vec<Value>, Aggregate>;

/// Selects rows and adds them up by group.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowScan {
    /// The condition on raw values.
    pub filter: Predicate<AttributeId>,
    /// The grouping keys, by strictly ascending attribute.
    pub groups: Vec<RowGrouping>,
    /// The numeric attributes that are summed, strictly ascending. Rows are always counted.
    pub measures: Vec<AttributeId>,
}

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
}

impl RowScan {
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
        self.measures.iter().copied().for_each(visit);
    }

    /// Returns the hash by which results and proofs name the scan.
    pub fn compute_digest(&self) -> Hash {
        hash_value("vfq/row-scan/v1", self)
    }

    /// Checks that every attribute and partition applies to `schema`. Call this on any scan received.
    pub fn validate(&self, schema: &[Attribute]) -> Result<(), RowScanError> {
        let Self { filter, groups, measures } = self;
        if filter.depth() > MAX_PREDICATE_DEPTH {
            return Err(RowScanError::FilterTooDeep(filter.depth()));
        }
        let mut max_id = None;
        self.visit_attributes(|id| max_id = max_id.max(Some(id)));
        if let Some(id) = max_id.filter(|id| id.index() >= schema.len()) {
            return Err(RowScanError::UnknownAttribute(id));
        }
        let get_type = |id: AttributeId| &schema[id.index()].value_type;
        if groups.len() > MAX_DIMENSIONS
            || !groups.is_sorted_by(|left, right| left.attribute < right.attribute)
        {
            return Err(RowScanError::InvalidGroups);
        }
        if measures.len() > MAX_MEASURES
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
