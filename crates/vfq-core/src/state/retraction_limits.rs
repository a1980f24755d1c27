//! The two token buckets that limit an owner's retractions, and the count of its recent ones.
//!
//! Both buckets refill as a function of the registry clock and the logged root. So only a root
//! that retracts changes this part of an owner's record, and an append stays small in state sync.

use serde::{Deserialize, Serialize};

use super::{Catalog, OwnerRecord};
use crate::root::OwnerRoot;

/// The number of retracting roots that an owner can log without waiting.
pub const RETRACTION_BURST_COUNT: u64 = 8;

/// The default quota is the live rows divided by this.
const QUOTA_DIVISOR: u64 = 20;
const MIN_QUOTA_ROW_COUNT: u64 = 10_000;
/// This many appended rows refill the quota by one.
const APPENDED_ROWS_PER_TOKEN: u64 = 10;
const HOUR_MS: u64 = 3_600_000;
/// The time in which an empty quota refills.
const QUOTA_REFILL_MS: u64 = 30 * 24 * HOUR_MS;

/// The state of an owner's buckets after its last retraction. By default, both are full.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetractionLimits {
    /// The capacity that the steward has set.
    quota_override: Option<u64>,
    quota_use: Option<QuotaUse>,
    /// The registry clock from which the bucket of retracting roots is full again.
    burst_full_at_ms: u64,
    /// The retracted rows in each recent hour of the registry clock that has any, ascending.
    hourly_counts: Vec<(u64, u64)>,
    /// The `retracted_count` that a reset has voided, until a root has every attribute again.
    voided_count: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct QuotaUse {
    /// The rows that were missing from a full quota at `clock_ms`.
    used_row_count: u64,
    clock_ms: u64,
    /// The size of the row log before the retracting root, whose own appends refill the quota.
    appended_row_count: u64,
}

impl RetractionLimits {
    /// Sets the quota's capacity to `row_count`, or to the default, and fills it.
    pub fn set_quota(&mut self, row_count: Option<u64>) {
        (self.quota_override, self.quota_use) = (row_count, None);
    }

    /// Restarts the refill by appends, because a reset has voided a root with `retracted_count`.
    pub fn restart_row_log(&mut self, retracted_count: u64) {
        self.voided_count = self.voided_count.max(retracted_count);
        self.quota_use.iter_mut().for_each(|quota_use| quota_use.appended_row_count = 0);
    }

    /// Ends the repetition of voided retractions.
    pub fn finish_restoration(&mut self) {
        self.voided_count = 0;
    }

    /// Returns the rows retracted in the 24 hours before `clock_ms`, and in the hour before those.
    pub fn count_recent_retractions(&self, clock_ms: u64) -> u64 {
        self.list_recent_hours(clock_ms).fold(0, |total, (_, count)| total.saturating_add(count))
    }

    fn list_recent_hours(&self, clock_ms: u64) -> impl Iterator<Item = (u64, u64)> {
        let first_hour = (clock_ms / HOUR_MS).saturating_sub(24);
        self.hourly_counts.iter().copied().filter(move |&(hour, _)| hour >= first_hour)
    }
}

impl OwnerRecord {
    /// Returns the `retracted_count` up to which neither limit applies to the successor of `root`.
    ///
    /// After a reset, an owner needs one root for each attribute's first row, so it repeats its
    /// earlier retractions in several roots.
    pub fn count_charged_retractions(&self, root: &OwnerRoot) -> u64 {
        let is_restoring = (root.attribute_count as usize) < self.attributes.len();
        let voided_count = if is_restoring { self.retraction_limits.voided_count } else { 0 };
        root.counters.retracted_count.max(voided_count)
    }

    /// Returns the capacity of the retraction quota, in rows.
    pub fn get_retraction_quota(&self) -> u64 {
        let default = (self.row_count() / QUOTA_DIVISOR).max(MIN_QUOTA_ROW_COUNT);
        self.retraction_limits.quota_override.unwrap_or(default)
    }

    /// Returns the most rows that the next root may retract. It does not fall as time passes or as
    /// rows are appended.
    pub fn count_retractable_rows(&self, catalog: &Catalog) -> u64 {
        self.get_retraction_quota().saturating_sub(self.count_used_quota(catalog.clock_ms()))
    }

    /// Returns the time on the registry clock until a root may retract rows, or 0.
    pub fn get_retraction_delay_ms(&self, catalog: &Catalog) -> u64 {
        let burst_ms = catalog.limits().period_ms.saturating_mul(RETRACTION_BURST_COUNT - 1);
        (self.retraction_limits.burst_full_at_ms)
            .saturating_sub(catalog.clock_ms().saturating_add(burst_ms))
    }

    /// Returns the limits after the next root has retracted `row_count` rows.
    pub fn charge_retractions(&self, row_count: u64, catalog: &Catalog) -> RetractionLimits {
        let (limits, clock_ms) = (&self.retraction_limits, catalog.clock_ms());
        let mut hourly_counts = Vec::from_iter(limits.list_recent_hours(clock_ms));
        match hourly_counts.last_mut() {
            Some((hour, count)) if *hour == clock_ms / HOUR_MS => {
                *count = count.saturating_add(row_count);
            }
            _ => hourly_counts.push((clock_ms / HOUR_MS, row_count)),
        }
        let quota_use = QuotaUse {
            used_row_count: self.count_used_quota(clock_ms).saturating_add(row_count),
            clock_ms,
            appended_row_count: self.count_appended_rows(),
        };
        RetractionLimits {
            quota_override: limits.quota_override,
            quota_use: Some(quota_use),
            burst_full_at_ms: (limits.burst_full_at_ms.max(clock_ms))
                .saturating_add(catalog.limits().period_ms),
            hourly_counts,
            voided_count: limits.voided_count,
        }
    }

    fn count_used_quota(&self, clock_ms: u64) -> u64 {
        let Some(last) = self.retraction_limits.quota_use else { return 0 };
        let elapsed_ms = clock_ms.saturating_sub(last.clock_ms);
        let time_refill = u128::from(self.get_retraction_quota()) * u128::from(elapsed_ms)
            / u128::from(QUOTA_REFILL_MS);
        let appended_row_count = self.count_appended_rows().saturating_sub(last.appended_row_count);
        (last.used_row_count)
            .saturating_sub(time_refill.try_into().unwrap_or(u64::MAX))
            .saturating_sub(appended_row_count / APPENDED_ROWS_PER_TOKEN)
    }
}
