//! Reads or regenerates the live rows of a cluster's owners, for checks that scan them.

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

    /// Reads the live rows of the root in `record` from the owner's data directory.
    pub fn read_owner_rows(&self, record: &OwnerRecord) -> anyhow::Result<OwnerRows> {
        let (owner, appended_count, retracted_count) =
            (record.id(), record.count_appended_rows(), count_retractions(record));
        let data_directory = self.get_owner_config(owner)?.data_directory;
        let stored = StoredRows::open(&data_directory, self.get_history(owner))?;
        let position = stored.get_position();
        anyhow::ensure!(
            position.appended_count >= appended_count
                && position.retracted_count >= retracted_count,
            "{} holds {} of the {appended_count} rows and {} of the {retracted_count} retractions of owner {owner}",
            data_directory.display(),
            position.appended_count,
            position.retracted_count,
        );
        anyhow::ensure!(
            !stored.has_erased_rows(vfq_owner::CommittedRows {
                appended_count,
                purged_count: retracted_count
            })?,
            "owner {owner} has erased rows of that version"
        );
        let retracted_rows = stored.list_retractions(0..retracted_count);
        Ok(describe_rows(record, Arc::new(stored), retracted_rows))
    }

    /// Like [`Self::read_owner_rows`], but regenerates a simulated owner's rows from the seed. This
    /// needs no access to its disk, and yields only the base attributes.
    pub fn regenerate_owner_rows(&self, record: &OwnerRecord) -> anyhow::Result<OwnerRows> {
        if self.get_history(record.id()).is_none() {
            return self.read_owner_rows(record);
        }
        let (data, row_count) = (self.dataset.owner(record.id()), record.count_appended_rows());
        let retracted_rows =
            data.list_retracted_rows(0, row_count).take(count_retractions(record) as usize);
        Ok(describe_rows(
            record,
            Arc::new(RegeneratedRows { data, row_count }),
            retracted_rows.collect(),
        ))
    }
}

fn count_retractions(record: &OwnerRecord) -> u64 {
    record.current_summary().map_or(0, |summary| summary.retracted_count)
}

fn describe_rows(
    record: &OwnerRecord,
    appended: Arc<dyn RowSource>,
    mut retracted_rows: Vec<u64>,
) -> OwnerRows {
    retracted_rows.sort_unstable();
    let (enrollment, row_count) = (&record.enrollment.body, record.row_count());
    let (kind, region) = (enrollment.kind.to_string(), enrollment.region.to_string());
    let source = Arc::new(LiveRows { appended, retracted_rows, row_count });
    OwnerRows { id: record.id(), kind, region, source, row_count }
}

/// The rows of `appended` that are not among the ascending `retracted_rows`, numbered from 0.
struct LiveRows {
    appended: Arc<dyn RowSource>,
    retracted_rows: Vec<u64>,
    row_count: u64,
}

impl RowSource for LiveRows {
    fn row_count(&self) -> u64 {
        self.row_count
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        let [mut first_row, end_row] = [rows.start, rows.end].map(|live_count| {
            self.retracted_rows.iter().fold(live_count, |end, &row| end + u64::from(row < end))
        });
        self.appended.scan_rows(first_row..end_row, attributes, &mut |batch| {
            let rows = first_row..first_row + batch.row_count as u64;
            first_row = rows.end;
            let [start, end] = [rows.start, rows.end]
                .map(|bound| self.retracted_rows.partition_point(|&row| row < bound));
            if start == end {
                return visit(batch);
            }
            let live_rows = rows
                .clone()
                .filter(|row| self.retracted_rows[start..end].binary_search(row).is_err());
            visit(
                &batch.take_rows(&Vec::from_iter(live_rows.map(|row| (row - rows.start) as u32))),
            );
        })
    }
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
