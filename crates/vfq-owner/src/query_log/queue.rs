//! Passes the owners of one process whose query logs have pending entries to disk threads.
//!
//! A write takes 10 µs, and waking a thread for it and then the link's thread takes 40. So a thread
//! that has written polls for further owners, and wakes the links of a whole batch together.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use super::buffer::flush_buffer;
use crate::context::Context;

/// The longest time for which a thread writes before it wakes the links, and the interval at which
/// it polls an empty queue. It ends at the first poll that finds nothing.
const BATCH_PERIOD: Duration = Duration::from_millis(1);
/// A further thread starts if an owner has waited this long, since a write can block.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(4);

/// The owners whose entries no thread has begun to write.
#[derive(Default)]
pub struct WriteQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    /// Each with the time of its arrival.
    owners: VecDeque<(Arc<Context>, Instant)>,
    /// The threads that are polling or writing.
    thread_count: usize,
    /// The earliest time for a further thread.
    next_start_time: Option<Instant>,
}

impl WriteQueue {
    pub(super) fn push_owner(&self, context: &Arc<Context>) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.owners.push_back((context.clone(), now));
        let is_delayed =
            now > state.owners[0].1 + MAX_QUEUE_DELAY && Some(now) > state.next_start_time;
        if state.thread_count == 0 || is_delayed {
            state.thread_count += 1;
            state.next_start_time = Some(now + MAX_QUEUE_DELAY);
            drop(state);
            let workers = context.workers.clone();
            context.workers.spawn_disk_job(move || workers.log_queue.write_batches());
        }
    }

    fn write_batches(&self) {
        let mut batch = Vec::new();
        loop {
            let end_time = Instant::now() + BATCH_PERIOD;
            while Instant::now() < end_time
                && let Some(context) = self.pop_owner()
            {
                if flush_buffer(&context) {
                    self.push_owner(&context);
                }
                batch.push(context);
            }
            for context in batch.drain(..) {
                context.handler.query_buffer.iter().for_each(|buffer| buffer.wake_waiters());
            }
            let mut state = self.0.lock();
            if state.owners.is_empty() && state.thread_count == 1 {
                MutexGuard::unlocked(&mut state, || std::thread::sleep(BATCH_PERIOD));
            }
            if state.owners.is_empty() {
                state.thread_count -= 1;
                return;
            }
        }
    }

    fn pop_owner(&self) -> Option<Arc<Context>> {
        self.0.lock().owners.pop_front().map(|(context, _)| context)
    }
}
