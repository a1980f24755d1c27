//! Dishonest owners.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use tokio::sync::oneshot;
use vfq_core::base_schema::{DIAGNOSIS_CODE, SEX, build_base_schema};
use vfq_core::ids::{AttributeId, MemberId};
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;
use vfq_core::value::Value;
use vfq_owner::Interceptor;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneRequest;
use vfq_rows::{Column, RowBatch};

/// Misreports one attribute of its first rows.
#[derive(Clone, Copy)]
pub struct Forger {
    pub row_count: u64,
    pub attribute: AttributeId,
    pub alter_value: fn(Value) -> Value,
}

/// Gives no row proof, and counts the analysts' tasks.
#[derive(Clone, Default)]
pub struct TaskCounter(pub Arc<AtomicUsize>);

/// Gives analysts no row proof. It reports their first task, and ends it once the report is dropped.
pub struct PausedFirstTask(pub Mutex<Option<oneshot::Sender<mpsc::Sender<()>>>>);

/// Claims to have no matching rows in the rounds that it evaluates while the flag is set.
#[derive(Clone, Default)]
pub struct EmptyResults(pub Arc<AtomicBool>);

/// Changes the encoded cells of its results. Its row proofs are true.
pub struct AlteredResults(pub fn(&RowScan, &mut Vec<u8>));

/// Declines the selected scans of rounds, whatever its disclosure limits allow.
pub struct DeclinedScans(pub fn(&RowScan) -> bool);

/// Declines groups only in the auditor's lanes, as `max_dimensions = 0` would in all.
#[derive(Default)]
pub struct HiddenGroups {
    is_auditor_lane: AtomicBool,
}

impl Interceptor for HiddenGroups {
    fn answer_lane(
        &self,
        answer_honestly: &dyn Fn(&LaneRequest<'_>, &mut Vec<u8>) -> Result<(), MissingReason>,
        request: &LaneRequest<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        let is_auditor_lane =
            request.task.scans[0].askers.iter().any(|asker| asker.0 == MemberId(0));
        self.is_auditor_lane.store(is_auditor_lane, Ordering::SeqCst);
        answer_honestly(request, reply)
    }

    fn declines_scan(&self, scan: &RowScan) -> bool {
        self.is_auditor_lane.load(Ordering::SeqCst) && !scan.groups.is_empty()
    }
}

impl Forger {
    pub fn new(row_count: u64, attribute: AttributeId, alter_value: fn(Value) -> Value) -> Self {
        Self { row_count, attribute, alter_value }
    }

    pub fn recode_rows(row_count: u64) -> Self {
        Self::new(row_count, DIAGNOSIS_CODE, |_| "A00.0".into())
    }

    pub fn change_sex() -> Self {
        Self::new(1, SEX, |sex| if sex == "F".into() { "M" } else { "F" }.into())
    }

    fn alter_rows(&self, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        let values = (first_row..).zip(0..batch.row_count).map(|(row, index)| {
            let value = batch.get_value(self.attribute, index);
            if row < self.row_count { (self.alter_value)(value) } else { value }
        });
        let value_type = &build_base_schema()[self.attribute.index()].value_type;
        let mut altered = (first_row < self.row_count).then(|| batch.clone())?;
        altered.columns.insert(self.attribute, Column::from_values(value_type, values));
        Some(altered)
    }
}

impl Interceptor for Forger {
    fn alter_index_rows(&self, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        self.alter_rows(first_row, batch)
    }
}

impl Interceptor for TaskCounter {
    fn withholds_row_proof(&self, _: MemberId) -> bool {
        self.0.fetch_add(1, Ordering::SeqCst);
        true
    }
}

impl Interceptor for PausedFirstTask {
    fn withholds_row_proof(&self, _: MemberId) -> bool {
        let mut reporter = self.0.lock().unwrap();
        if let Some(reporter) = reporter.take() {
            let (report, resumption) = mpsc::channel();
            reporter.send(report).unwrap();
            resumption.into_iter().for_each(drop);
        }
        true
    }
}

impl Interceptor for EmptyResults {
    fn alter_cells(&self, _: &RowScan, _: &[Attribute], _: &OwnerRoot, cells: &mut Vec<u8>) {
        if self.0.load(Ordering::SeqCst) {
            cells.clear();
        }
    }
}

impl Interceptor for AlteredResults {
    fn alter_cells(&self, scan: &RowScan, _: &[Attribute], _: &OwnerRoot, cells: &mut Vec<u8>) {
        self.0(scan, cells);
    }
}

impl Interceptor for DeclinedScans {
    fn declines_scan(&self, scan: &RowScan) -> bool {
        self.0(scan)
    }
}
