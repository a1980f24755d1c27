//! The encoding of one owner's cells, and their sum over owners.
//!
//! The encoder is the adversary. Decoded cells have distinct keys of the scan's domains, at most
//! the owner's `row_count` rows in all, and sums within the measures' ranges.

use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};

use super::{Cells, RowScan, RowScanError};
use crate::aggregate::Aggregate;
use crate::encoding::{decode, encode};
use crate::scan::{GroupKey, GroupTotals};
use crate::schema::{Attribute, Domain};
use crate::value::Value;

/// The reason that bytes are not the cells of an owner.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum CellError {
    #[error("the cells are malformed")]
    Malformed,
    #[error("a group key is repeated, out of order or outside its domain")]
    InvalidKey,
    #[error("a cell is empty, or the counts exceed row_count {0}")]
    InvalidCount(u64),
    #[error("a sum or a non-null count is outside its range")]
    InvalidMeasure,
}

/// Encodes and decodes the cells of one scan.
#[derive(Debug, Clone)]
pub struct CellCodec {
    key_domains: Vec<Domain>,
    measure_domains: Vec<Domain>,
}

/// Adds up the encoded cells of many owners.
#[derive(Debug, Clone)]
pub struct CellAccumulator {
    codec: CellCodec,
    groups: BTreeMap<GroupKey, GroupSummary>,
}

/// The total of one group over owners, and the size of its largest contributions.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupSummary {
    /// The sum of the owners' cells.
    pub total: Aggregate,
    /// The greatest count of any one owner.
    pub max_count: u64,
    /// One entry for each measure.
    pub magnitudes: SmallVec<[MeasureMagnitude; 2]>,
}

/// The absolute values of the owners' sums of one measure in one group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct MeasureMagnitude {
    /// The greatest of them.
    pub max_absolute_sum: u64,
    /// Their sum.
    pub total_absolute_sum: u128,
}

impl CellCodec {
    /// Validates `scan` against `schema`.
    pub fn new(scan: &RowScan, schema: &[Attribute]) -> Result<Self, RowScanError> {
        scan.validate(schema)?;
        let get_domain = |id: crate::ids::AttributeId| schema[id.index()].value_type.domain();
        let keys =
            scan.groups.iter().map(|key| key.partition.apply_domain(get_domain(key.attribute)));
        let measure_domains = scan.measures.iter().copied().map(get_domain).collect();
        Ok(Self { key_domains: keys.collect(), measure_domains })
    }

    /// Encodes `cells`, which must be cells of the scan.
    pub fn encode_cells(&self, cells: &Cells) -> Vec<u8> {
        encode(cells)
    }

    /// Decodes and checks the cells of an owner with `row_count` rows.
    pub fn decode_cells(&self, bytes: &[u8], row_count: u64) -> Result<Cells, CellError> {
        let cells: Vec<(Vec<Value>, Aggregate)> =
            decode(bytes).map_err(|_| CellError::Malformed)?;
        if !cells.is_sorted_by(|(left, _), (right, _)| left < right) {
            return Err(CellError::InvalidKey);
        }
        let mut remaining_count = row_count;
        for (key, Aggregate { count, measures }) in &cells {
            if key.len() != self.key_domains.len() || measures.len() != self.measure_domains.len() {
                return Err(CellError::Malformed);
            }
            if !self.key_domains.iter().zip(key).all(|(domain, value)| domain.contains(value)) {
                return Err(CellError::InvalidKey);
            }
            remaining_count = (remaining_count.checked_sub(*count).filter(|_| *count > 0))
                .ok_or(CellError::InvalidCount(row_count))?;
            for (total, domain) in measures.iter().zip(&self.measure_domains) {
                let &Domain::Integers { min, max } = domain else {
                    unreachable!("RowScan::validate accepts only numeric measures")
                };
                let [min, max] =
                    [min, max].map(|bound| i128::from(bound) * i128::from(total.non_null_count));
                if total.non_null_count > *count || !(min..=max).contains(&total.sum) {
                    return Err(CellError::InvalidMeasure);
                }
            }
        }
        Ok(cells.into_iter().collect())
    }
}

impl CellAccumulator {
    /// Starts without any group.
    pub fn new(codec: CellCodec) -> Self {
        Self { codec, groups: BTreeMap::new() }
    }

    /// Adds what [`CellCodec::decode_cells`] accepts to the groups of the owners' `partition`.
    /// Returns the owner's total count. After an error the totals are unchanged.
    pub fn add_cells(
        &mut self,
        partition: u32,
        bytes: &[u8],
        row_count: u64,
    ) -> Result<u64, CellError> {
        let mut total_count = 0;
        for (values, cell) in self.codec.decode_cells(bytes, row_count)? {
            let group = self.groups.entry(GroupKey { partition, values }).or_insert(GroupSummary {
                total: Aggregate::zero(cell.measures.len()),
                max_count: 0,
                magnitudes: smallvec![MeasureMagnitude::default(); cell.measures.len()],
            });
            group.total =
                group.total.checked_add(&cell).expect("2^32 valid owners cannot overflow");
            group.max_count = group.max_count.max(cell.count);
            for (magnitude, measure) in group.magnitudes.iter_mut().zip(&cell.measures) {
                let absolute_sum = measure.sum.unsigned_abs();
                magnitude.max_absolute_sum = magnitude.max_absolute_sum.max(absolute_sum as u64);
                magnitude.total_absolute_sum += absolute_sum;
            }
            total_count += cell.count;
        }
        Ok(total_count)
    }

    /// Returns the number of groups that have a row.
    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    /// Iterates over the groups that have a row, in no particular order.
    pub fn list_groups(&self) -> impl Iterator<Item = (GroupKey, GroupSummary)> {
        self.groups.iter().map(|(key, group)| (key.clone(), group.clone()))
    }

    /// Returns the totals so far.
    pub fn get_totals(&self) -> GroupTotals {
        self.list_groups().map(|(key, group)| (key, group.total)).collect()
    }

    /// Returns the totals.
    pub fn finish(self) -> GroupTotals {
        self.get_totals()
    }
}
