//! Whether the coordinator has lost its links to all owners. It then cannot tell their failure from
//! a partition, so clients must not exclude an owner on its report alone.

use std::time::Instant;

use parking_lot::Mutex;

use crate::limits::{ISOLATION_TIMEOUT, REDIAL_TIME};

/// Shards update it in each sweep.
#[derive(Default)]
pub struct IsolationDetector(Mutex<Observations>);

#[derive(Default)]
struct Observations {
    /// When bytes of any owner last arrived.
    activity_time: Option<Instant>,
    /// When the coordinator was last found isolated.
    isolation_time: Option<Instant>,
}

impl IsolationDetector {
    /// `has_activity` tells whether a shard has received bytes since its last sweep.
    pub fn record_sweep(&self, has_activity: bool, has_serving_owner: bool, now: Instant) {
        let Observations { activity_time, isolation_time } = &mut *self.0.lock();
        if activity_time.is_some_and(|time| !has_serving_owner || time + ISOLATION_TIMEOUT < now) {
            *isolation_time = Some(now);
        }
        // The first owner's bytes can arrive one sweep before it counts as serving.
        if has_serving_owner && (has_activity || activity_time.is_none()) {
            *activity_time = Some(now);
        }
    }

    /// Returns whether the coordinator is isolated, or owners may still be redialing it.
    pub fn is_isolated(&self, now: Instant) -> bool {
        self.0.lock().isolation_time.is_some_and(|time| now < time + REDIAL_TIME)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn isolation_lasts_from_the_silence_of_all_owners_until_they_could_redial() {
        let (detector, start_time) = (IsolationDetector::default(), Instant::now());
        let isolated_seconds = (0..30).filter(|&time_s| {
            let now = start_time + Duration::from_secs(time_s);
            detector.record_sweep(time_s % 2 == 0 && !(11..20).contains(&time_s), time_s > 1, now);
            detector.is_isolated(now)
        });
        assert_eq!(Vec::from_iter(isolated_seconds), Vec::from_iter(14..25));
    }

    #[test]
    fn owner_that_is_silent_from_its_first_serving_sweep_isolates_the_coordinator() {
        let (detector, start_time) = (IsolationDetector::default(), Instant::now());
        let end_time = start_time + 2 * ISOLATION_TIMEOUT;
        detector.record_sweep(true, false, start_time);
        detector.record_sweep(false, true, start_time);
        detector.record_sweep(false, true, end_time);
        assert!(detector.is_isolated(end_time));
    }
}
