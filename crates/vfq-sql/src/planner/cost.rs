//! Estimates the size of one owner's result.

use vfq_catalog::scan_cost::estimate_scan_cost;
use vfq_core::row_scan::RowScan;
use vfq_core::state::RegistryState;

/// The salt, the path and the signature of a result.
const RESULT_OVERHEAD_BYTES: u64 = 200;
/// The number of owners whose row counts stand for all.
const SAMPLED_OWNER_COUNT: usize = 32;

/// Estimates the bytes of one owner's result of `scan`.
pub fn estimate_result_bytes(scan: &RowScan, state: &RegistryState) -> u64 {
    let sample = state.owners().take(SAMPLED_OWNER_COUNT);
    let row_count: u64 = sample.clone().map(|owner| owner.row_count()).sum();
    let mean_row_count = (row_count / sample.len().max(1) as u64).max(1);
    RESULT_OVERHEAD_BYTES
        + estimate_scan_cost(scan, state.catalog().attributes(), mean_row_count).result_bytes
}
