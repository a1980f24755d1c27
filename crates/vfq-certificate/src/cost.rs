//! Estimates what one more scan adds to the cost of an owner's certificate, for admission.
//!
//! The rates are estimates from the phases of one period. See `journal/certificates.md`.

use foldhash::{HashMap, HashSet};
use vfq_core::ids::AttributeId;
use vfq_row_proof::row_sum::Key;

use crate::scan::PreparedScan;

/// The most pieces into which the filters of one period may divide a column.
pub const MAX_PIECE_COUNT: usize = 1 << 18;

/// Nanoseconds of proving and of verifying.
type Rates = [u64; 2];
const TERM_RATES: Rates = [30_000, 3_000];
const ROW_RATES: Rates = [10, 0];
const THRESHOLD_RATES: Rates = [200, 100];
const PIECE_RATES: Rates = [25_000, 8_000];
const CELL_RATES: Rates = [150, 70];

/// The CPU time that a scan adds for one owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cost {
    /// At the owner.
    pub proving_us: u64,
    /// At each certifier that verifies the owner.
    pub verifying_us: u64,
}

/// The thresholds of the scans that one period has admitted.
#[derive(Default)]
pub struct CostEstimator {
    thresholds: HashMap<AttributeId, HashSet<Key>>,
}

impl CostEstimator {
    /// Returns the cost of `scan` at an owner with `read_row_count` rows that match its most
    /// selective condition on a code, and with `group_count` cells. Returns `None` if it would
    /// divide a column into more than [`MAX_PIECE_COUNT`] pieces.
    pub fn estimate_cost(
        &self,
        scan: &PreparedScan,
        read_row_count: u64,
        group_count: u64,
    ) -> Option<Cost> {
        let mut new_thresholds = HashMap::<AttributeId, HashSet<&Key>>::default();
        let mut threshold_count = 0;
        for condition in scan.conjunctions.iter().flatten() {
            let known = self.thresholds.get(&condition.attribute);
            let new_keys = new_thresholds.entry(condition.attribute).or_default();
            new_keys.extend(
                condition
                    .keys
                    .0
                    .iter()
                    .filter(|&key| known.is_none_or(|known| !known.contains(key))),
            );
            threshold_count += condition.keys.0.len() as u64;
            if known.map_or(0, HashSet::len) + new_keys.len() >= MAX_PIECE_COUNT {
                return None;
            }
        }
        let measure_count = scan.shape.measures.len() as u64;
        let term_count = scan.conjunctions.len() as u64 * measure_count.max(1);
        let items = [
            (term_count, TERM_RATES),
            (term_count.saturating_mul(read_row_count), ROW_RATES),
            (threshold_count, THRESHOLD_RATES),
            (new_thresholds.values().map(|keys| keys.len() as u64).sum(), PIECE_RATES),
            (group_count.saturating_mul(1 + 2 * measure_count), CELL_RATES),
        ];
        let [proving_us, verifying_us] = [0, 1].map(|side| {
            let costs = items.iter().map(|(count, rates)| count.saturating_mul(rates[side]));
            costs.fold(0, u64::saturating_add).div_ceil(1_000)
        });
        Some(Cost { proving_us, verifying_us })
    }

    /// Records the thresholds of an admitted `scan`, so that later scans share them.
    pub fn add_scan(&mut self, scan: &PreparedScan) {
        for condition in scan.conjunctions.iter().flatten() {
            let known = self.thresholds.entry(condition.attribute).or_default();
            known.extend(condition.keys.0.iter().cloned());
        }
    }
}
