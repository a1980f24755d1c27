//! The planning of a scan that is the same for every owner: its digest and its filter on keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::AttributeId;
use vfq_core::row_scan::{CellCodec, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::value_set::ValueSet;
use vfq_row_proof::row_sum::{ColumnFormat, KeySet, list_formats};

use crate::coverage::expand_filter;
use crate::error::ScanError;

/// The most cells in one result.
const MAX_CELL_COUNT: usize = 1 << 20;

/// Prepares scans, which share their equal conditions. It keeps every distinct condition, so
/// replace it with each period, and whenever the schema grows. Scans of different preparers mix.
pub struct ScanPreparer {
    schema: Vec<Attribute>,
    columns: Vec<Arc<Column>>,
    conditions: HashMap<(AttributeId, ValueSet), Arc<Condition>>,
    shapes: HashMap<Hash, Arc<Shape>>,
}

/// A covered scan. A certifier prepares it once, and shares it among the statements of all owners.
pub struct PreparedScan {
    pub(crate) digest: Hash,
    /// The attributes that the scan reads, ascending.
    pub(crate) columns: Vec<Arc<Column>>,
    /// The disjoint conjunctions of the filter.
    pub(crate) conjunctions: Vec<Vec<Arc<Condition>>>,
    pub(crate) shape: Arc<Shape>,
}

pub struct Column {
    pub format: ColumnFormat,
    /// The hash of the attribute, its type and its position in pages.
    digest: Hash,
}

/// The condition that an attribute's key is in a set.
pub struct Condition {
    pub digest: Hash,
    pub attribute: AttributeId,
    pub keys: KeySet,
}

/// What determines the encoding of a scan's cells.
pub struct Shape {
    pub digest: Hash,
    pub groups: Vec<RowGrouping>,
    pub measures: Vec<AttributeId>,
    pub codec: CellCodec,
}

impl ScanPreparer {
    /// `schema` must have every attribute up to the last that a scan reads.
    pub fn new(schema: &[Attribute]) -> Self {
        let create_column = |format: ColumnFormat| {
            let position = (format.column_group, format.first_slot);
            let identity = (format.attribute, &format.value_type, position);
            Arc::new(Column { digest: hash_value("vfq/certificate/column/v1", &identity), format })
        };
        let columns = list_formats(schema, |_| true).into_iter().map(create_column).collect();
        let (conditions, shapes) = Default::default();
        Self { schema: schema.to_vec(), columns, conditions, shapes }
    }

    /// Fails unless `scan` is valid and [`crate::is_covered`].
    pub fn prepare_scan(&mut self, scan: &RowScan) -> Result<Arc<PreparedScan>, ScanError> {
        let codec = CellCodec::new(scan, &self.schema)?.with_max_cell_count(MAX_CELL_COUNT);
        let mut prepare_conjunction = |sets: BTreeMap<_, _>| {
            Vec::from_iter(sets.into_iter().map(|condition| self.prepare_condition(condition)))
        };
        let conjunctions = expand_filter(scan).ok_or(ScanError::Uncovered)?;
        let conjunctions = Vec::from_iter(conjunctions.into_iter().map(&mut prepare_conjunction));
        let columns =
            Vec::from_iter(scan.attributes().iter().map(|id| self.columns[id.index()].clone()));

        let RowScan { groups, measures, .. } = scan;
        let digest = hash_value("vfq/certificate/shape/v1", &(groups, measures));
        let shape = self.shapes.entry(digest).or_insert_with(|| {
            Arc::new(Shape { digest, groups: groups.clone(), measures: measures.clone(), codec })
        });
        let column_digests = Vec::from_iter(columns.iter().map(|column| column.digest));
        let condition_digests =
            Vec::from_iter(conjunctions.iter().map(|conditions| {
                Vec::from_iter(conditions.iter().map(|condition| condition.digest))
            }));
        let digest = hash_value(
            "vfq/certificate/scan/v1",
            &(column_digests, condition_digests, shape.digest),
        );
        Ok(Arc::new(PreparedScan { digest, columns, conjunctions, shape: shape.clone() }))
    }

    fn prepare_condition(&mut self, condition: (AttributeId, ValueSet)) -> Arc<Condition> {
        let entry = self.conditions.entry(condition).or_insert_with_key(|(attribute, set)| {
            let digest = hash_value("vfq/certificate/condition/v1", &(attribute, set));
            let keys = self.columns[attribute.index()].format.encode_set(set);
            Arc::new(Condition { digest, attribute: *attribute, keys })
        });
        entry.clone()
    }
}
