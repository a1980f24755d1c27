//! Replaces patient keys with dense numbers from 1, which take fewer bits and can index an array.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, find_patient_key};
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

use crate::segment::staging::StagedRows;

/// The numbers of an index and of all its successors. A key keeps its number, and only builds read them.
#[derive(Clone, Default)]
pub struct PatientNumbers {
    attribute: Option<AttributeId>,
    /// By the halves of each key, so that an entry takes 12 bytes.
    numbers: Arc<Mutex<HashMap<[u32; 2], u32>>>,
}

impl PatientNumbers {
    /// Returns the numbers for rows of `schema`.
    pub fn select_schema(&self, schema: &[Attribute]) -> Self {
        Self { attribute: self.attribute.or_else(|| find_patient_key(schema)), ..self.clone() }
    }

    /// Adds `batch` to `staged`, with numbers in place of its patient keys.
    pub fn stage_rows(&self, batch: &RowBatch, staged: &mut StagedRows) {
        let numbered = self.attribute.and_then(|attribute| {
            let Column::Integers(keys) = batch.columns.get(&attribute)? else { return None };
            let mut numbers = self.numbers.lock().expect("no holder of the lock panics");
            let number_key = |&key: &i64| {
                let next_number = numbers.len() as u32 + 1;
                match key {
                    NULL_INTEGER => key,
                    _ => (*numbers.entry(bytemuck::cast(key)).or_insert(next_number)).into(),
                }
            };
            Some((attribute, Column::Integers(keys.iter().map(number_key).collect())))
        });
        let columns = batch.columns.iter().map(|(&id, column)| match &numbered {
            Some((attribute, numbers)) if *attribute == id => (id, numbers),
            _ => (id, column),
        });
        staged.add_columns(batch.row_count, columns);
    }

    pub fn size_bytes(&self) -> usize {
        let capacity = self.numbers.lock().expect("no holder of the lock panics").capacity();
        capacity * 8 / 7 * (size_of::<([u32; 2], u32)>() + 1)
    }
}
