//! What a test of recoveries needs to know about the model's sources.

use super::{Model, ModelLoad, Operation, Record, Row};
use crate::{Declaration, LoadMode};

impl Model {
    /// Adds a load that no operation can name, such as an assignment.
    pub fn skip_load(&mut self) {
        self.loads.push(None);
    }

    /// Returns the live rows of `source`.
    pub fn list_source_rows(&self, source: &str) -> Vec<Row> {
        self.compute_state(source).rows.into_iter().map(|(_, row)| row).collect()
    }

    /// Returns a `replace` without a key that has the live rows of `source`.
    pub fn export_source(&self, source: &str, as_of_us: i64) -> Operation {
        let declaration = Declaration {
            source: source.into(),
            mode: Some(LoadMode::Replace),
            as_of_us: Some(as_of_us),
            ..Declaration::default()
        };
        let rows = self.list_source_rows(source).into_iter();
        let records = rows.map(|row| Record { key: 0, version: 0, row: Some(row) }).collect();
        Operation::Load(ModelLoad { declaration, records })
    }
}
