//! Reads or regenerates the rows of a cluster's owners, for checks that scan them.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::state::OwnerRecord;
use vfq_owner::StoredRows;
use vfq_rows::{RowBatch, RowSource};

use super::directory::ClusterDirectory;
use crate::data::OwnerData;
use crate::oracle::OwnerRows;

const REGENERATED_BATCH_ROW_COUNT: u64 = 1 << 14;

impl ClusterDirectory {
    /// Returns the seeded history of `owner`, or `None` if it is not a simulated owner.
    pub fn get_history(&self, owner: OwnerId) -> Option<Arc<dyn RowSource>> {
        (owner.0 < self.settings().owner_count).then(|| Arc::new(self.dataset.owner(owner)) as _)
    }

    /// Reads the rows that the root in `record` covers from the owner's data directory.
    pub fn read_owner_rows(&self, record: &OwnerRecord) -> anyhow::Result<OwnerRows> {
        let (owner, row_count) = (record.id(), record.row_count());
        let data_directory = self.get_owner_config(owner)?.data_directory;
        let stored = StoredRows::open(&data_directory, self.get_history(owner))?;
        anyhow::ensure!(
            stored.row_count() >= row_count,
            "{} holds {} of the {row_count} rows of owner {owner}",
            data_directory.display(),
            stored.row_count(),
        );
        Ok(describe_rows(record, Arc::new(stored)))
    }

    /// Like [`Self::read_owner_rows`], but regenerates a simulated owner's rows from the seed. This
    /// needs no access to its disk, and yields only the base attributes.
    pub fn regenerate_owner_rows(&self, record: &OwnerRecord) -> anyhow::Result<OwnerRows> {
        if self.get_history(record.id()).is_none() {
            return self.read_owner_rows(record);
        }
        let rows = RegeneratedRows {
            data: self.dataset.owner(record.id()),
            row_count: record.row_count(),
        };
        Ok(describe_rows(record, Arc::new(rows)))
    }
}

fn describe_rows(record: &OwnerRecord, source: Arc<dyn RowSource>) -> OwnerRows {
    let enrollment = &record.enrollment.body;
    let (kind, region) = (enrollment.kind.to_string(), enrollment.region.to_string());
    OwnerRows { id: record.id(), kind, region, source, row_count: record.row_count() }
}

/// A simulated owner's history, followed by the rows that its update load appends.
struct RegeneratedRows {
    data: OwnerData,
    row_count: u64,
}

impl RowSource for RegeneratedRows {
    fn row_count(&self) -> u64 {
        self.row_count
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        let history_end = self.data.row_count();
        self.data.scan_rows(
            rows.start.min(history_end)..rows.end.min(history_end),
            attributes,
            visit,
        )?;
        for first_row in
            (rows.start.max(history_end)..rows.end).step_by(REGENERATED_BATCH_ROW_COUNT as usize)
        {
            let row_count = REGENERATED_BATCH_ROW_COUNT.min(rows.end - first_row);
            visit(&self.data.generate_appended_rows(first_row, row_count as usize));
        }
        Ok(())
    }
}
