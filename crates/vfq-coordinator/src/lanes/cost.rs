//! What a lane is expected to cost an owner, and how large its results can be.

use std::sync::Arc;
use std::time::Duration;

use vfq_catalog::scan_cost::estimate_scan_cost;
use vfq_core::encoding::decode;
use vfq_core::round::ResultTag;
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_core::state::RegistryState;
use vfq_protocol::lane::LanePlan;
use vfq_protocol::limits::MAX_PROOF_BYTES;

use super::timing::ASSUMED_UPLINK_BYTES_PER_MS;

/// The bytes that a result may have beyond the bound on its cells. Clients reject such cells.
const RESULT_SLACK_BYTES: u64 = 1_024;
/// The encoded size of one asker's optional tag.
const MAX_TAG_BYTES: usize = 1 + size_of::<ResultTag>();

/// The costs at the owner with the most rows.
pub struct LaneCost {
    max_row_count: u64,
    evaluation_time: Duration,
    transfer_time: Duration,
    /// By position, the size that the cells of no honest owner exceed.
    pub max_result_bytes: Arc<[usize]>,
    /// The size that the reply of no honest owner exceeds.
    pub max_reply_bytes: usize,
}

impl LaneCost {
    pub fn estimate(plan: &LanePlan, state: &RegistryState) -> Self {
        let schema = state.catalog().attributes();
        let max_row_count = state.owners().map(|record| record.row_count()).max().unwrap_or(0);
        let (mut evaluation_us, mut result_bytes) = (0, 0);
        let mut bound_result = |bytes| {
            let scan =
                decode::<RowScan>(bytes).ok().filter(|scan| scan.validate(schema).is_ok())?;
            let cost = estimate_scan_cost(&scan, schema, max_row_count);
            evaluation_us += cost.evaluation_us;
            result_bytes += cost.result_bytes.min(MAX_PROOF_BYTES as u64);
            let cell_bytes = CellCodec::new(&scan, schema).ok()?.bound_cell_bytes(max_row_count);
            usize::try_from(cell_bytes + RESULT_SLACK_BYTES).ok()
        };
        // An owner with a later catalog can evaluate a scan that is invalid at `state`.
        let bounds = plan.scans().iter().map(|scan| bound_result(&scan.scan).unwrap_or(usize::MAX));
        let max_result_bytes: Arc<[usize]> = bounds.collect();
        let tag_bytes = plan.scans().iter().map(|scan| scan.askers.len() * MAX_TAG_BYTES);
        let reply_bytes = max_result_bytes.iter().copied().chain(tag_bytes);
        Self {
            max_reply_bytes: reply_bytes.fold(0, usize::saturating_add).min(MAX_PROOF_BYTES),
            max_result_bytes,
            max_row_count,
            evaluation_time: Duration::from_micros(evaluation_us),
            transfer_time: Duration::from_micros(
                result_bytes * 1_000 / ASSUMED_UPLINK_BYTES_PER_MS,
            ),
        }
    }

    /// Returns the time that the largest owner needs to evaluate the lane and to send its reply.
    pub fn get_max_time(&self) -> Duration {
        self.evaluation_time + self.transfer_time
    }

    /// Returns that time for an owner with `row_count` rows, and the part of it that is evaluation.
    pub fn get_owner_time(&self, row_count: u64) -> (Duration, Duration) {
        let share = (row_count as f64 / self.max_row_count.max(1) as f64).min(1.0);
        let evaluation_time = self.evaluation_time.mul_f64(share);
        (evaluation_time + self.transfer_time, evaluation_time)
    }
}
