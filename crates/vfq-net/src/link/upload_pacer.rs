//! Keeps the second upload of a large reply from delaying the first on a shared uplink.
//!
//! Only sending shows whether the second link is faster. So the second upload continues while it
//! gains on the first, and otherwise pauses while the first keeps its rate.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// The time over which the two uploads are compared. A paused one reports progress this often.
const INTERVAL: Duration = Duration::from_millis(500);

/// One link's upload of a large reply.
pub enum UploadPacer {
    /// Counts the sent parts, until it is dropped.
    First(Arc<AtomicUsize>),
    Second(SecondUpload),
}

pub struct SecondUpload {
    first_counter: Weak<AtomicUsize>,
    interval_end: Instant,
    /// The first upload's parts before this interval, and this one's within it.
    first_count: usize,
    own_count: usize,
    /// While paused, the parts that the first must send in each interval.
    required_count: Option<usize>,
}

impl UploadPacer {
    /// Starts the second upload if `first_counter` belongs to an unfinished one, or else the first.
    pub fn start_upload(first_counter: &mut Weak<AtomicUsize>, now: Instant) -> Self {
        let Some(counter) = first_counter.upgrade() else {
            let counter = Arc::default();
            *first_counter = Arc::downgrade(&counter);
            return Self::First(counter);
        };
        Self::Second(SecondUpload {
            first_counter: first_counter.clone(),
            interval_end: now + INTERVAL,
            first_count: counter.load(Ordering::Relaxed),
            own_count: 0,
            required_count: None,
        })
    }

    /// Counts a part as sent at `now`, or returns the time until which it must wait.
    pub fn admit_part(&mut self, now: Instant) -> Result<(), Instant> {
        match self {
            Self::First(counter) => _ = counter.fetch_add(1, Ordering::Relaxed),
            Self::Second(second) => second.admit_part(now)?,
        }
        Ok(())
    }
}

impl SecondUpload {
    fn admit_part(&mut self, now: Instant) -> Result<(), Instant> {
        let Some(counter) = self.first_counter.upgrade() else { return Ok(()) };
        if now >= self.interval_end {
            let total_count = counter.load(Ordering::Relaxed);
            let sent_count = total_count - std::mem::replace(&mut self.first_count, total_count);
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
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many parts the second upload sends in each interval, given how many the first
    /// sends and how many the second's link could carry.
    fn count_sent_parts(intervals: &[(usize, usize)]) -> Vec<usize> {
        let (mut counter, start) = (Weak::new(), Instant::now());
        let [mut first, mut second] =
            [(); 2].map(|()| UploadPacer::start_upload(&mut counter, start));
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
