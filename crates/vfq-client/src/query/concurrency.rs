//! Limits the queries that a session has in rounds to those that its link and its cores finish
//! while they are fresh. The others wait here unsent, or the [`Backlog`] refuses them.
//!
//! Each class of result sizes has its own window, so a small query never waits for a large one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::backlog::Backlog;
use super::subscriptions::BulkSubscriptions;
use crate::QueryError;

/// The most estimated bytes of results in one window.
const WINDOW_BYTES: u32 = 8 << 20;
/// Bounds the number of queries in a window at 64.
const MIN_QUERY_BYTES: u32 = WINDOW_BYTES / 64;
/// The most link time, or processor time, that the queries of one window take. All three windows
/// together then fit into the freshness of a checkpoint.
const WINDOW_TIME: Duration = Duration::from_secs(2);
/// Until a result has shown its cost, a window holds this fraction of [`WINDOW_BYTES`]. That takes a
/// third of a checkpoint's freshness at 5 Mbit/s.
const INITIAL_WINDOW_DIVISOR: f64 = 4.0;
/// The greatest estimate of each class, and whether its results use separate connections. A result
/// of the last class can need the whole link, so all of those share one window.
const SIZE_CLASSES: [(u64, bool); 3] =
    [(MIN_QUERY_BYTES as u64, false), (1 << 20, false), (u64::MAX, true)];

pub(crate) struct ConcurrencyLimit {
    classes: [SizeClass; SIZE_CLASSES.len()],
    queries: TaskTracker,
}

pub(super) struct SizeClass {
    max_bytes: u64,
    pub bulk_subscriptions: Option<BulkSubscriptions>,
    backlog: Backlog,
    /// Only the oldest waiter holds this, so its charge follows the latest `cost_factor`.
    queue: tokio::sync::Mutex<()>,
    window: Arc<Semaphore>,
    /// The recent ratio of a query's share of [`WINDOW_TIME`] to its share of [`WINDOW_BYTES`]. A slow
    /// link, busy cores and low estimates all raise it. It is `None` before the first result.
    cost_factor: Arc<Mutex<Option<f64>>>,
}

/// A query's share of its window.
pub(super) struct Permit {
    share: OwnedSemaphorePermit,
    estimated_bytes: f64,
    cost_factor: Arc<Mutex<Option<f64>>>,
    /// The time that the results have taken of the link.
    pub link_time: Duration,
    /// The time that their verification and evaluation have taken.
    pub processing_time: Duration,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        let classes = SIZE_CLASSES.map(|(max_bytes, is_bulk)| SizeClass {
            max_bytes,
            bulk_subscriptions: is_bulk.then(BulkSubscriptions::default),
            backlog: Backlog::default(),
            queue: tokio::sync::Mutex::default(),
            window: Arc::new(Semaphore::new(WINDOW_BYTES as usize)),
            cost_factor: Arc::default(),
        });
        Self { classes, queries: TaskTracker::new() }
    }
}

impl ConcurrencyLimit {
    /// Counts a query as unfinished until the token is dropped.
    pub(super) fn register_query(&self) -> TaskTrackerToken {
        self.queries.token()
    }

    pub(super) fn find_class(&self, estimated_bytes: u64) -> &SizeClass {
        let class = self.classes.iter().find(|class| estimated_bytes <= class.max_bytes);
        class.expect("the last class has no bound")
    }

    /// Returns whether a query other than that of `permit` occupies its window or one of larger results.
    pub(super) fn has_competitor(&self, permit: &Permit) -> bool {
        let classes = self
            .classes
            .iter()
            .skip_while(|class| !Arc::ptr_eq(&class.window, permit.share.semaphore()));
        let used_bytes =
            classes.map(|class| WINDOW_BYTES as usize - class.window.available_permits());
        used_bytes.sum::<usize>() > permit.share.num_permits()
    }

    /// Waits until results of `estimated_bytes` fit into the window of their class.
    pub(super) async fn acquire_permit(&self, estimated_bytes: u64) -> Result<Permit, QueryError> {
        let class = self.find_class(estimated_bytes);
        let initial_charge = estimated_bytes as f64 * INITIAL_WINDOW_DIVISOR;
        let estimated_bytes = estimated_bytes.max(MIN_QUERY_BYTES.into()) as f64;
        let admission = async {
            let _turn = class.queue.lock().await;
            let charge = class.cost_factor.lock().map_or(initial_charge, |it| it * estimated_bytes);
            let charge = charge.clamp(MIN_QUERY_BYTES.into(), WINDOW_BYTES.into());
            class.window.clone().acquire_many_owned(charge as u32).await
        };
        let share = class.backlog.wait_for_admission(self.queries.len(), admission).await?;
        Ok(Permit {
            share: share.expect("the semaphore stays open"),
            estimated_bytes,
            cost_factor: class.cost_factor.clone(),
            link_time: Duration::ZERO,
            processing_time: Duration::ZERO,
        })
    }
}

impl Permit {
    /// Returns whether the window admits no other query beside this one.
    pub fn fills_window(&self) -> bool {
        self.share.num_permits() == WINDOW_BYTES as usize
    }

    /// Releases the share of a query whose results, which take `link_time` by themselves, did not
    /// arrive beside others. The window then holds at most half as many such queries.
    pub fn shrink_window(mut self, link_time: Duration) {
        let doubled_factor = 2.0 * self.share.num_permits() as f64 / self.estimated_bytes;
        let factor = self.compute_cost_factor(link_time).max(doubled_factor);
        // The incomplete results would understate the cost.
        self.link_time = Duration::ZERO;
        let mut cost_factor = self.cost_factor.lock();
        *cost_factor = Some(cost_factor.unwrap_or(1.0).max(factor));
    }

    fn compute_cost_factor(&self, time: Duration) -> f64 {
        time.div_duration_f64(WINDOW_TIME).min(1.0) * f64::from(WINDOW_BYTES) / self.estimated_bytes
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        // A query without results says nothing about their cost.
        if !self.link_time.is_zero() {
            let sample = self.compute_cost_factor(self.link_time.max(self.processing_time));
            let mut cost_factor = self.cost_factor.lock();
            *cost_factor = Some(cost_factor.unwrap_or(sample).midpoint(sample).max(1.0));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn fill_window(limit: &ConcurrencyLimit, estimated_bytes: u64) -> Vec<Permit> {
        let acquire_permit = || tokio::task::unconstrained(limit.acquire_permit(estimated_bytes));
        std::iter::from_fn(|| acquire_permit().now_or_never().map(Result::unwrap)).collect()
    }

    #[tokio::test]
    async fn full_windows_of_larger_results_delay_no_smaller_one() {
        let limit = ConcurrencyLimit::default();
        let sizes = [2 << 20, 1 << 20, 100];
        for bytes in sizes {
            limit.acquire_permit(bytes).await.unwrap().link_time = Duration::from_millis(1);
        }
        let windows = sizes.map(|bytes| fill_window(&limit, bytes));
        assert_eq!(windows.map(|permits| permits.len()), [4, 8, 64]);
    }

    #[tokio::test]
    async fn results_that_can_need_the_whole_link_take_turns() {
        for [first, second] in [[2 << 20, 100 << 20], [100 << 20, 2 << 20]] {
            let limit = ConcurrencyLimit::default();
            let _permit = limit.acquire_permit(first).await.unwrap();
            assert!(fill_window(&limit, second).is_empty());
            assert_eq!(fill_window(&limit, 100).len(), 64);
        }
    }

    #[tokio::test]
    async fn window_is_small_until_a_result_shows_its_cost() {
        let count_permits = |bytes| fill_window(&ConcurrencyLimit::default(), bytes).len();
        assert_eq!([2 << 20, 512 << 10, 128 << 10, 100].map(count_permits), [1, 4, 16, 64]);
    }

    #[tokio::test]
    async fn expired_queries_halve_their_window_once_or_fit_it_to_their_link_time() {
        let limit = ConcurrencyLimit::default();
        let expire_window = |link_time_ms| {
            let permits = fill_window(&limit, 128 << 10);
            let sizes = (permits.len(), permits[0].fills_window());
            for mut permit in permits {
                permit.link_time = Duration::from_millis(1);
                permit.shrink_window(Duration::from_millis(link_time_ms));
            }
            sizes
        };
        let expected = [(16, false), (8, false), (2, false), (1, true)];
        assert_eq!([0, 1_000, 0, 0].map(expire_window), expected);
    }

    #[tokio::test]
    async fn only_results_of_the_same_or_a_larger_class_are_competitors() {
        for (other_bytes, expected) in [(100, false), (200 << 10, true), (2 << 20, true)] {
            let limit = ConcurrencyLimit::default();
            let permit = limit.acquire_permit(200 << 10).await.unwrap();
            let _other = limit.acquire_permit(other_bytes).await.unwrap();
            assert_eq!(limit.has_competitor(&permit), expected, "{other_bytes}");
        }
    }

    #[tokio::test]
    async fn window_shrinks_for_a_slow_link_or_busy_cores_and_recovers() {
        for is_link_slow in [true, false] {
            let limit = ConcurrencyLimit::default();
            let run_window = |time_ms| {
                let mut permits = fill_window(&limit, 512 << 10);
                for permit in &mut permits {
                    let times = [Duration::from_millis(time_ms), Duration::from_millis(1)];
                    permit.link_time = times[usize::from(!is_link_slow)];
                    permit.processing_time = times[usize::from(is_link_slow)];
                }
                permits.len()
            };
            assert_eq!([1, 500, 500, 1, 1].map(run_window), [4, 16, 4, 4, 16]);
        }
    }
}
