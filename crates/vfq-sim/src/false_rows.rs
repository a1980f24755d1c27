//! The owner of `--false-rows`: its results misreport rows that it commits truthfully.

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::{DIAGNOSIS_CODE, build_base_schema};
use vfq_core::value::Value;
use vfq_owner::Interceptor;
use vfq_rows::{Column, RowBatch, RowSource};

/// The `diagnosis_code` that the owner reports for its false rows.
pub const FALSE_CODE: &str = "A00.0";

/// The interceptor that gives an owner's first rows [`FALSE_CODE`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FalseRows {
    /// The index after the last false row.
    end_row: u64,
}

impl FalseRows {
    /// Misreports the first `row_count` rows of `history` that have another code, or all of them.
    pub fn new(history: &dyn RowSource, row_count: u64) -> std::io::Result<Self> {
        let (mut end_row, mut false_count, code) = (0, 0, Value::from(FALSE_CODE));
        while false_count < row_count && end_row < history.row_count() {
            let rows = end_row..history.row_count().min(end_row + row_count - false_count);
            end_row = rows.end;
            history.scan_rows(rows, Some(&[DIAGNOSIS_CODE].into()), &mut |batch| {
                let is_false = |&index: &usize| batch.get_value(DIAGNOSIS_CODE, index) != code;
                false_count += (0..batch.row_count).filter(is_false).count() as u64;
            })?;
        }
        Ok(Self { end_row })
    }
}

impl Interceptor for FalseRows {
    fn alter_index_rows(&self, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        let false_count = self.end_row.checked_sub(first_row).filter(|&count| count > 0)?;
        let codes = (0..batch.row_count).map(|index| match (index as u64) < false_count {
            true => FALSE_CODE.into(),
            false => batch.get_value(DIAGNOSIS_CODE, index),
        });
        let value_type = &build_base_schema()[DIAGNOSIS_CODE.index()].value_type;
        let mut altered = batch.clone();
        altered.columns.insert(DIAGNOSIS_CODE, Column::from_values(value_type, codes));
        Some(altered)
    }
}
