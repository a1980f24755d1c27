//! Refuses a part of the queries while replies queue up. It does no I/O and reads no clock.
//!
//! A query needs nearly every coordinator. If each refused a random tenth, almost every query would
//! be refused somewhere and retried elsewhere. So all coordinators order the analysts in the same
//! way, and each admits those at the front. The order rotates, so refusals are spread evenly.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use vfq_core::ids::MemberId;
use vfq_protocol::RequestError;

use crate::limits::{MAX_BACKLOG, SHEDDING_BACKLOG, SHEDDING_PERIOD_MS};

/// The distance between analysts with adjacent ids. It is the period divided by the golden ratio,
/// which spreads any range of ids evenly, and is coprime to the period.
const ANALYST_STRIDE_MS: u64 = SHEDDING_PERIOD_MS * 618 / 1000 + 1;

/// The backlog is averaged over about this many samples, which span several batches.
const SMOOTHING_SAMPLE_COUNT: u32 = 8;

/// The slowest one in this many connections is ignored. That exceeds the 5% of owners that default
/// coverage can omit, so owners cause refusals only if queries would fail without them.
const OUTLIER_DIVISOR: usize = 16;

/// A small coordinator ignores up to this many connections, but at most a quarter.
const SMALL_SHARD_OUTLIER_COUNT: usize = 16;

/// The time for which requests queue at the owners of all shards, as one shard has averaged it.
/// Clones share the value.
#[derive(Clone, Default)]
pub struct Backlog {
    mean_microseconds: Arc<AtomicU64>,
    shard_index: usize,
    /// The latest report of each shard, by index. One shard has too few connections to tell outliers.
    reports: Arc<Mutex<BTreeMap<usize, ShardReport>>>,
}

struct ShardReport {
    connection_count: usize,
    nonzero_backlogs: Vec<Duration>,
}

impl Backlog {
    /// Returns one for each shard of a coordinator.
    pub fn for_shards(shard_count: usize) -> Vec<Self> {
        let reports = Arc::default();
        let create_backlog = |shard_index| Self {
            mean_microseconds: Arc::default(),
            shard_index,
            reports: Arc::clone(&reports),
        };
        (0..shard_count).map(create_backlog).collect()
    }

    /// Records the `backlogs` of the shard's connections, and adds a sample over all shards.
    pub fn report_connections(
        &self,
        connection_count: usize,
        backlogs: impl IntoIterator<Item = Duration>,
    ) {
        let nonzero_backlogs = backlogs.into_iter().filter(|time| !time.is_zero()).collect();
        let mut reports = self.reports.lock();
        reports.insert(self.shard_index, ShardReport { connection_count, nonzero_backlogs });
        let total_count = reports.values().map(|report| report.connection_count).sum();
        let backlogs = reports.values().flat_map(|report| &report.nonzero_backlogs);
        let backlogs = Vec::from_iter(backlogs.copied());
        drop(reports);
        self.add_sample(find_trimmed_max(backlogs, total_count));
    }

    pub fn get(&self) -> Duration {
        Duration::from_micros(self.mean_microseconds.load(Relaxed))
    }

    fn add_sample(&self, sample: Duration) {
        let mean = (self.get() * (SMOOTHING_SAMPLE_COUNT - 1) + sample) / SMOOTHING_SAMPLE_COUNT;
        self.mean_microseconds.store(mean.as_micros() as u64, Relaxed);
    }
}

/// Returns the greatest backlog of `connection_count` connections, apart from outliers. `values`
/// may omit the zeros.
fn find_trimmed_max(mut values: Vec<Duration>, connection_count: usize) -> Duration {
    let outlier_count =
        SMALL_SHARD_OUTLIER_COUNT.clamp(connection_count / OUTLIER_DIVISOR, connection_count / 4);
    let index = values.len().checked_sub(outlier_count + 1);
    index.map(|index| *values.select_nth_unstable(index).1).unwrap_or_default()
}

/// Returns the fraction of analysts whose requests for proofs are served at `backlog`.
pub fn compute_served_fraction(backlog: Duration) -> f64 {
    MAX_BACKLOG.saturating_sub(backlog).div_duration_f64(MAX_BACKLOG - SHEDDING_BACKLOG).min(1.0)
}

/// Fails unless `analyst` is among the first `admitted_fraction` of all analysts. `timestamp_ms` is
/// that of the latest seal, which all coordinators share without synchronized clocks.
pub fn admit_analyst(
    analyst: MemberId,
    admitted_fraction: f64,
    timestamp_ms: u64,
) -> Result<(), RequestError> {
    let offset_ms = u64::from(analyst.0) * ANALYST_STRIDE_MS;
    let rank = (offset_ms + timestamp_ms % SHEDDING_PERIOD_MS) % SHEDDING_PERIOD_MS;
    if rank as f64 >= admitted_fraction * SHEDDING_PERIOD_MS as f64 {
        let percent = admitted_fraction * 100.0;
        let reason = format!("a coordinator has capacity for {percent:.0}% of the queries");
        return Err(RequestError::Overloaded(reason));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const HALF_BACKLOG: Duration = Duration::from_millis(850);

    fn is_refused(analyst: MemberId, backlog: Duration, timestamp_ms: u64) -> bool {
        admit_analyst(analyst, compute_served_fraction(backlog), timestamp_ms).is_err()
    }

    fn list_refused(backlog: Duration, timestamp_ms: u64) -> BTreeSet<u32> {
        (0..800).filter(|&id| is_refused(MemberId(id), backlog, timestamp_ms)).collect()
    }

    #[test]
    fn refused_fraction_grows_with_the_backlog_and_includes_earlier_refusals() {
        let [none, half, more, all] =
            [SHEDDING_BACKLOG, HALF_BACKLOG, HALF_BACKLOG * 21 / 20, MAX_BACKLOG]
                .map(|backlog| list_refused(backlog, u64::MAX));
        assert_eq!((none.len(), all.len()), (0, 800));
        assert!(half.len().abs_diff(400) <= 8, "{}", half.len());
        assert!(half.is_subset(&more) && half != more);
    }

    #[test]
    fn every_analyst_is_refused_equally_often() {
        for analyst in [0, 1, 799].map(MemberId) {
            let is_refused = |&time_ms: &u64| is_refused(analyst, HALF_BACKLOG, time_ms);
            assert_eq!(
                (0..SHEDDING_PERIOD_MS).filter(is_refused).count() as u64,
                SHEDDING_PERIOD_MS / 2
            );
        }
    }

    #[test]
    fn outliers_are_a_share_of_all_shards() {
        for (slow_shard_count, expected_ms) in [(2, 0), (3, 1_000)] {
            let backlogs = Backlog::for_shards(8);
            for (index, backlog) in backlogs.iter().enumerate().cycle().take(800) {
                let slow_count = if index < slow_shard_count { 3 } else { 0 };
                backlog.report_connections(3, vec![MAX_BACKLOG; slow_count]);
            }
            let actual = backlogs.iter().map(Backlog::get).max().unwrap();
            assert!(actual.as_millis().abs_diff(expected_ms) <= 1, "{actual:?}");
        }
    }

    #[test]
    fn backlog_ignores_a_bounded_share_of_slow_connections() {
        let backlog = Backlog::default();
        for (count, slow_count, expected_ms) in
            [(320, 20, 0), (320, 21, 500), (24, 6, 0), (24, 7, 500), (0, 0, 0)]
        {
            let get_backlog =
                |index| Duration::from_millis(if index < slow_count { 500 } else { 0 });
            (0..100).for_each(|_| backlog.report_connections(count, (0..count).map(get_backlog)));
            assert!(backlog.get().as_millis().abs_diff(expected_ms) <= 1, "{:?}", backlog.get());
        }
    }
}
