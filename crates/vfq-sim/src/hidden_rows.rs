//! The owner of `--hidden-rows`: its filtered results omit rows that it commits truthfully.

use std::io;

use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_core::schema::Attribute;
use vfq_index::{RowIndex, Scratch};
use vfq_owner::Interceptor;
use vfq_rows::RowSource;

/// The interceptor that omits an owner's first rows from the result of each scan with a filter,
/// other than a patient scan.
pub struct HiddenRows(RowIndex);

impl HiddenRows {
    /// Hides the first `row_count` rows of `history`, or all of them. The owner never retracts those.
    pub fn new(history: &dyn RowSource, row_count: u64) -> io::Result<Self> {
        let end_row = row_count.min(history.row_count());
        RowIndex::default()
            .extend(&[], end_row, |rows, visit| history.scan_rows(rows, None, visit))
            .map(Self)
    }
}

impl Interceptor for HiddenRows {
    fn alter_cells(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        root: &OwnerRoot,
        bytes: &mut Vec<u8>,
    ) {
        if scan.filter.is_true() || scan.patients.is_some() {
            return;
        }
        let mut hidden_bytes = Vec::new();
        let result =
            self.0.evaluate(scan, schema, usize::MAX, &mut Scratch::default(), &mut hidden_bytes);
        result.expect("the scan has succeeded on more rows");
        let codec = CellCodec::new(scan, schema).expect("the owner has validated the scan");
        let [mut cells, hidden_cells] = [&*bytes, &hidden_bytes]
            .map(|bytes| codec.decode_cells(bytes, root.row_count).expect("the cells are honest"));
        for (key, hidden) in hidden_cells {
            let cell = cells.get_mut(&key).expect("the hidden rows are live");
            cell.count -= hidden.count;
            for (total, hidden) in cell.measures.iter_mut().zip(hidden.measures) {
                total.non_null_count -= hidden.non_null_count;
                total.sum -= hidden.sum;
            }
        }
        cells.retain(|_, cell| cell.count > 0);
        *bytes = codec.encode_cells(&cells);
    }
}
