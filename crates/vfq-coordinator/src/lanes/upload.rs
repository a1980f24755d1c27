//! Predicts whether a large reply arrives while clients wait for it.
//!
//! A second upload helps if the owner's other link is faster, and harms if both share the uplink. So
//! a reply is late only if even its best rate is too low, and a stall does not make it so.

use std::time::Duration;

use super::timing::{MIN_RATE_SAMPLE_TIME, RATE_INTERVAL};

pub struct Upload {
    /// The size that the first part announces.
    size_bytes: usize,
    deadline: Duration,
    /// The time and the received bytes at the first progress, and at the start of the last interval.
    samples: Option<[(Duration, usize); 2]>,
    /// In bytes a second.
    best_rate: f64,
    interval_count: usize,
    /// Whether the reply ends by `deadline`. It is `None` while its rates disagree on that.
    pub is_timely: Option<bool>,
}

impl Upload {
    pub fn new(size_bytes: usize, deadline: Duration) -> Self {
        Self {
            size_bytes,
            deadline,
            samples: None,
            best_rate: 0.0,
            interval_count: 0,
            is_timely: None,
        }
    }

    /// Records that `received_bytes` have arrived by `now`. Returns whether the prediction has changed.
    pub fn record_progress(&mut self, received_bytes: usize, now: Duration) -> bool {
        let [first, last] = self.samples.get_or_insert([(now, received_bytes); 2]);
        let compute_rate = |(time, start_bytes): (Duration, usize)| {
            received_bytes.saturating_sub(start_bytes) as f64 / (now - time).as_secs_f64()
        };
        if now >= last.0 + RATE_INTERVAL {
            self.best_rate = self.best_rate.max(compute_rate(*last));
            (*last, self.interval_count) = ((now, received_bytes), self.interval_count + 1);
        }
        let remaining_bytes = self.size_bytes.saturating_sub(received_bytes) as f64;
        let is_sufficient =
            |rate: f64| remaining_bytes <= rate * self.deadline.saturating_sub(now).as_secs_f64();
        let is_timely = is_sufficient(compute_rate(*first));
        // One stall lowers the rate of one interval.
        let is_late = self.interval_count > 1 && !is_sufficient(self.best_rate);
        let is_known = now >= first.0 + MIN_RATE_SAMPLE_TIME && (is_timely || is_late);
        let prediction = is_known.then_some(is_timely);
        std::mem::replace(&mut self.is_timely, prediction) != prediction
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the distinct predictions, each with its time in tenths of a second, for a reply that
    /// needs `needed_count` tenths, and makes no progress during `stall`.
    fn list_predictions(
        needed_count: usize,
        stall: std::ops::Range<usize>,
    ) -> Vec<(usize, Option<bool>)> {
        let mut upload = Upload::new(needed_count, Duration::from_secs(9));
        let times = (0..70).filter(|time| !stall.contains(time)).take(needed_count);
        let changes = times.enumerate().filter_map(|(received_bytes, time)| {
            let now = Duration::from_millis(100 * time as u64);
            upload.record_progress(received_bytes, now).then_some((time, upload.is_timely))
        });
        changes.collect()
    }

    #[test]
    fn steady_upload_is_predicted_after_2_s() {
        assert_eq!(list_predictions(86, 0..0), [(20, Some(true))]);
        assert_eq!(list_predictions(100, 0..0), [(20, Some(false))]);
    }

    #[test]
    fn stall_does_not_make_an_upload_late_that_can_still_finish() {
        for start in 1..50 {
            let predictions = list_predictions(75, start..start + 11);
            assert!(predictions.iter().all(|it| it.1 != Some(false)), "{start}: {predictions:?}");
        }
    }
}
