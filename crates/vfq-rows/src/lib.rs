//! Rows in columnar batches, as ingest produces them and view builders consume them.

mod patients;
#[cfg(feature = "testing")]
pub mod testing;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::aggregate::Aggregate;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::{Attribute, Domain, ValueType};
use vfq_core::value::Value;

/// Stands for NULL in [`Column::Integers`]. It is outside every attribute's range.
pub const NULL_INTEGER: i64 = i64::MIN;

/// The values of one attribute in consecutive rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Column {
    /// Integers, decimals, dates, booleans or patient keys, with [`NULL_INTEGER`] for NULL.
    Integers(Vec<i64>),
    /// Categories or codes.
    Texts {
        /// Texts and possibly NULL, in any order. Batches can share one dictionary, so a consumer
        /// can cache work on it by pointer.
        dictionary: Arc<[Value]>,
        /// For each row, an index into `dictionary`.
        indexes: Vec<u32>,
    },
}

/// Consecutive rows. An attribute without a column is NULL in every row.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowBatch {
    /// The number of rows, which is the length of every column.
    pub row_count: usize,
    /// The columns.
    pub columns: BTreeMap<AttributeId, Column>,
}

/// An immutable sequence of rows.
pub trait RowSource: Send + Sync {
    /// Returns the number of rows.
    fn row_count(&self) -> u64;

    /// Passes the rows with indexes in `rows` to `visit`, in order and in batches of any size.
    ///
    /// With `attributes`, the source may omit every other column.
    fn scan_rows(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()>;
}

/// The reason that a batch does not match the schema.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// The schema has no attribute with this identifier.
    #[error("attribute id {0} is not in the schema")]
    UnknownAttribute(AttributeId),
    /// The column's length differs from `row_count`, or a value is outside the attribute's type.
    #[error("a column has the wrong length or a value that does not match {0}")]
    InvalidColumn(Box<Attribute>),
}

impl Column {
    /// Builds the column that holds `values`, which must be NULL or of `value_type`.
    pub fn from_values(value_type: &ValueType, values: impl IntoIterator<Item = Value>) -> Self {
        let values = values.into_iter();
        if !value_type.is_text() {
            return Self::Integers(
                values.map(|value| value.as_integer().unwrap_or(NULL_INTEGER)).collect(),
            );
        }
        let mut dictionary = Vec::new();
        let mut index_by_value = BTreeMap::new();
        let intern_value = |value| {
            *index_by_value.entry(value).or_insert_with_key(|value: &Value| {
                dictionary.push(value.clone());
                dictionary.len() as u32 - 1
            })
        };
        let indexes = values.map(intern_value).collect();
        Self::Texts { dictionary: dictionary.into(), indexes }
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> usize {
        match self {
            Self::Integers(integers) => integers.len(),
            Self::Texts { indexes, .. } => indexes.len(),
        }
    }

    /// Returns the value at `row_index`, which must be below `row_count`.
    pub fn get_value(&self, row_index: usize) -> Value {
        match self {
            Self::Integers(integers) if integers[row_index] == NULL_INTEGER => Value::Null,
            Self::Integers(integers) => Value::Integer(integers[row_index]),
            Self::Texts { dictionary, indexes } => dictionary[indexes[row_index] as usize].clone(),
        }
    }

    fn slice(&self, rows: Range<usize>) -> Self {
        match self {
            Self::Integers(integers) => Self::Integers(integers[rows].to_vec()),
            Self::Texts { dictionary, indexes } => {
                Self::Texts { dictionary: dictionary.clone(), indexes: indexes[rows].to_vec() }
            }
        }
    }

    fn take_rows(&self, offsets: &[u32]) -> Self {
        fn take<T: Copy>(values: &[T], offsets: &[u32]) -> Vec<T> {
            offsets.iter().map(|&offset| values[offset as usize]).collect()
        }
        match self {
            Self::Integers(integers) => Self::Integers(take(integers, offsets)),
            Self::Texts { dictionary, indexes } => {
                Self::Texts { dictionary: dictionary.clone(), indexes: take(indexes, offsets) }
            }
        }
    }

    /// Joins the columns of the attribute `id` in `batches`, of which `self` is one.
    fn concatenate(&self, id: AttributeId, batches: &[RowBatch]) -> Self {
        let (mut integers, mut indexes) = (Vec::new(), Vec::new());
        let (mut dictionary, mut index_by_value) = (Vec::new(), HashMap::new());
        let mut intern_value = |value| {
            *index_by_value.entry(value).or_insert_with(|| {
                dictionary.push(Value::clone(value));
                dictionary.len() as u32 - 1
            })
        };
        for batch in batches {
            match (batch.columns.get(&id), self) {
                (Some(Self::Integers(values)), _) => integers.extend_from_slice(values),
                (Some(Self::Texts { dictionary, indexes: batch_indexes }), _) => {
                    let mut index_map = vec![None; dictionary.len()];
                    indexes.extend(batch_indexes.iter().map(|&index| {
                        *index_map[index as usize]
                            .get_or_insert_with(|| intern_value(&dictionary[index as usize]))
                    }));
                }
                (None, Self::Integers(_)) => {
                    integers.extend(repeat_n(NULL_INTEGER, batch.row_count))
                }
                (None, _) => indexes.extend(repeat_n(intern_value(&Value::Null), batch.row_count)),
            }
        }
        match self {
            Self::Integers(_) => Self::Integers(integers),
            Self::Texts { .. } => Self::Texts { dictionary: dictionary.into(), indexes },
        }
    }

    fn matches_type(&self, value_type: &ValueType) -> bool {
        match (self, value_type.domain()) {
            (Self::Integers(integers), Domain::Integers { min, max }) => {
                integers.iter().all(|&value| value == NULL_INTEGER || (min..=max).contains(&value))
            }
            (Self::Texts { dictionary, indexes }, Domain::Enumerated(_) | Domain::Texts { .. }) => {
                dictionary.iter().all(|value| value_type.admits(value))
                    && indexes.iter().all(|&index| (index as usize) < dictionary.len())
            }
            _ => false,
        }
    }
}

impl RowBatch {
    /// Adds the rows that match `scan`, which must be valid, to `cells`, one row at a time. This
    /// defines the result of a row scan. For a patient scan, the batch must have all of an owner's rows.
    pub fn add_to_cells(&self, scan: &RowScan, cells: &mut Cells) {
        if let Some(patients) = &scan.patients {
            return self.add_patients(scan, patients, cells);
        }
        for row_index in 0..self.row_count {
            let get_value = |attribute| self.get_value(attribute, row_index);
            if !self.matches_filter(&scan.filter, row_index) {
                continue;
            }
            let key = scan.groups.iter().map(|key| key.partition.apply(&get_value(key.attribute)));
            let cell =
                cells.entry(key.collect()).or_insert_with(|| Aggregate::zero(scan.measures.len()));
            cell.count += 1;
            for (total, &measure) in cell.measures.iter_mut().zip(&scan.measures) {
                if let Value::Integer(value) = get_value(measure) {
                    total.non_null_count += 1;
                    total.sum += i128::from(value);
                }
            }
        }
    }

    fn matches_filter(&self, filter: &Predicate<AttributeId>, row_index: usize) -> bool {
        filter.evaluate(&|attribute, set| set.contains(&self.get_value(attribute, row_index)))
    }

    /// Returns the value of `attribute` at `row_index`, which must be below `row_count`.
    pub fn get_value(&self, attribute: AttributeId, row_index: usize) -> Value {
        self.columns.get(&attribute).map_or(Value::Null, |column| column.get_value(row_index))
    }

    /// Copies the rows with indexes in `rows`, which must end at or below `row_count`.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        let columns = self.columns.iter().map(|(&id, column)| (id, column.slice(rows.clone())));
        Self { row_count: rows.len(), columns: columns.collect() }
    }

    /// Copies the rows with `offsets`, in that order. Each must be below `row_count`.
    pub fn take_rows(&self, offsets: &[u32]) -> Self {
        let columns = self.columns.iter().map(|(&id, column)| (id, column.take_rows(offsets)));
        Self { row_count: offsets.len(), columns: columns.collect() }
    }

    /// Returns the rows of all `batches`, which must match one schema.
    pub fn concatenate(mut batches: Vec<Self>) -> Self {
        if batches.len() == 1 {
            return batches.swap_remove(0);
        }
        let columns = BTreeMap::from_iter(batches.iter().flat_map(|batch| &batch.columns));
        let columns =
            columns.into_iter().map(|(&id, column)| (id, column.concatenate(id, &batches)));
        Self {
            row_count: batches.iter().map(|batch| batch.row_count).sum(),
            columns: columns.collect(),
        }
    }

    /// Checks every column's length and values against `schema`.
    pub fn validate(&self, schema: &[Attribute]) -> Result<(), BatchError> {
        for (&id, column) in &self.columns {
            let attribute = schema.get(id.index()).ok_or(BatchError::UnknownAttribute(id))?;
            if column.row_count() != self.row_count || !column.matches_type(&attribute.value_type) {
                return Err(BatchError::InvalidColumn(Box::new(attribute.clone())));
            }
        }
        Ok(())
    }
}

impl RowSource for RowBatch {
    fn row_count(&self) -> u64 {
        self.row_count as u64
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        _: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        visit(&self.slice(rows.start as usize..rows.end as usize));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use vfq_core::base_schema::{AGE, SEX, build_base_schema};

    fn build_batch(attribute: AttributeId, values: [Value; 3]) -> RowBatch {
        let column =
            Column::from_values(&build_base_schema()[attribute.index()].value_type, values);
        RowBatch { row_count: 3, columns: [(attribute, column)].into() }
    }

    #[test]
    fn reads_back_values_and_nulls() {
        let batch = build_batch(SEX, ["M".into(), Value::Null, "M".into()]).slice(1..3);
        assert_eq!(batch.validate(&build_base_schema()), Ok(()));
        assert_eq!([0, 1].map(|index| batch.get_value(SEX, index)), [Value::Null, "M".into()]);
        assert_eq!(batch.get_value(AGE, 0), Value::Null);
    }

    #[test]
    fn rejects_values_outside_the_schema() {
        let schema = build_base_schema();
        assert!(build_batch(AGE, [0.into(), Value::Null, 111.into()]).validate(&schema).is_err());
        assert!(build_batch(SEX, ["F", "M", "X"].map(Value::from)).validate(&schema).is_err());
        let too_short = RowBatch { row_count: 4, ..build_batch(AGE, [1, 2, 3].map(Value::from)) };
        assert!(too_short.validate(&schema).is_err());
    }
}
