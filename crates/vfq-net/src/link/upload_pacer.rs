//! Keeps a further upload of a large reply from delaying the earlier ones on a shared uplink.
//!
//! Only sending shows whether its link is faster. So an upload continues while it gains on the
//! earlier ones, and otherwise pauses while they keep their rate.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// The time over which uploads are compared. A paused one reports progress this often.
const INTERVAL: Duration = Duration::from_millis(500);

/// The number of parts that each upload of a reply has sent, until it ends.
pub(super) type PartCounters = Vec<Weak<AtomicUsize>>;

/// One link's upload of a large reply.
pub struct UploadPacer {
    counter: Arc<AtomicUsize>,
    earlier_counters: PartCounters,
    interval_end: Instant,
    /// The earlier uploads' parts before this interval, and this one's within it.
    earlier_count: usize,
    own_count: usize,
    /// While paused, the parts that the earlier uploads must send in each interval.
    required_count: Option<usize>,
}

impl UploadPacer {
    /// Starts an upload behind those of `counters`, and adds it to them.
    pub(super) fn start_upload(counters: &mut PartCounters, now: Instant) -> Self {
        counters.retain(|counter| counter.strong_count() > 0);
        let pacer = Self {
            counter: Arc::default(),
            earlier_counters: counters.clone(),
            interval_end: now + INTERVAL,
            earlier_count: sum_parts(counters),
            own_count: 0,
            required_count: None,
        };
        counters.push(Arc::downgrade(&pacer.counter));
        pacer
    }

    /// Counts a part as sent at `now`, or returns the time until which it must wait.
    pub fn admit_part(&mut self, now: Instant) -> Result<(), Instant> {
        if now >= self.interval_end {
            let total_count = sum_parts(&self.earlier_counters);
            // The total falls when an upload ends.
            let sent_count =
                total_count.saturating_sub(std::mem::replace(&mut self.earlier_count, total_count));
            let is_gaining = 2 * std::mem::take(&mut self.own_count) > 3 * sent_count;
            self.required_count = match self.required_count {
                Some(count) => (sent_count >= count).then_some(count),
                None => (!is_gaining && sent_count > 0).then_some(sent_count),
            };
            self.interval_end = now + INTERVAL;
        }
        if self.required_count.is_some() {
            return Err(self.interval_end);
        }
        self.own_count += 1;
        self.counter.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

fn sum_parts(counters: &PartCounters) -> usize {
    counters.iter().filter_map(Weak::upgrade).map(|counter| counter.load(Ordering::Relaxed)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many parts the second upload sends in each interval, given how many the first
    /// sends and how many the second's link could carry.
    /// An upload before both is stalled.
    fn count_sent_parts(intervals: &[(usize, usize)]) -> Vec<usize> {
        let (mut counters, start) = (Vec::new(), Instant::now());
        let [_stalled, mut first, mut second] =
            [(); 3].map(|()| UploadPacer::start_upload(&mut counters, start));
        let run_interval = |(index, &(first_count, capacity)): (u32, &(usize, usize))| {
            let now = start + INTERVAL * index;
            let sent_count = (0..capacity).filter(|_| second.admit_part(now).is_ok()).count();
            (0..first_count).for_each(|_| first.admit_part(now).unwrap());
            sent_count
        };
        (0..).zip(intervals).map(run_interval).collect()
    }

    #[test]
    fn second_upload_continues_on_a_faster_link() {
        assert_eq!(count_sent_parts(&[(4, 16), (4, 16), (0, 16)]), [16; 3]);
    }

    #[test]
    fn second_upload_pauses_on_a_shared_uplink_until_the_first_slows_down() {
        assert_eq!(count_sent_parts(&[(4, 4), (8, 4), (8, 4), (1, 4), (1, 7)]), [4, 0, 0, 0, 7]);
    }
}
