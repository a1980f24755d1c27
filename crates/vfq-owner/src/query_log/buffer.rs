//! The requests that wait for the query log's writer, and the replies that wait for them.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use vfq_core::encoding::encode;
use vfq_core::ids::{AttributeId, MemberId};
use vfq_core::row_scan::RowScan;
use vfq_protocol::proofs::{MissingReason, append_item};
use vfq_protocol::rounds::LaneRequest;

use super::writer::{LogWriter, PendingEntries, sync_files};
use super::{LogEntry, LoggedOutcome, Request, add_announced_attributes};
use crate::clock::read_wall_clock_ms;
use crate::context::Context;
use crate::workers::Queue;

/// While the disk is this far behind, requests are declined, and counted instead of logged.
const MAX_BUFFER_BYTES: usize = 16 << 20;
/// A larger buffer of entries is not reused.
const MAX_REUSED_BYTES: usize = 8 << 10;
/// The usual size of an entry without its scan, at most.
const ENTRY_OVERHEAD_BYTES: usize = 20;
/// A write is slow if it exceeds `query_log_timeout` divided by this. The threshold is lower than
/// the timeout because the waits of a link's requests add up.
const SLOW_WRITE_DIVISOR: u32 = 20;
/// The time from a failed write to its repetition.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Passes requests to a disk thread. The `record_*` methods do not wait for it.
#[derive(Default)]
pub(crate) struct QueryBuffer {
    /// A larger scan is declined, and its request is logged without it.
    max_scan_bytes: Option<usize>,
    state: Mutex<BufferState>,
    /// Signals that `written_count` has grown.
    has_written: Notify,
    /// Signals that the files have changed since their last sync.
    needs_sync: Notify,
    /// Signals that a write has failed.
    needs_retry: Notify,
    /// Locked before `state`.
    writer: Mutex<LogWriter>,
}

#[derive(Default)]
struct BufferState {
    /// Set while the owner holds the lock of its data directory.
    context: Weak<Context>,
    write_timeout: Duration,
    pending: PendingEntries,
    /// The number of calls of `push_entries`.
    pushed_count: u64,
    /// The number of those whose write has ended.
    written_count: u64,
    /// Whether a job will write `pending`.
    is_flush_scheduled: bool,
    /// Whether the last write was slow, or a wait has timed out since.
    is_disk_slow: bool,
    /// Whether the last write has failed. Only [`retry_failed_writes`] and a shutdown repeat it.
    has_write_failed: bool,
    has_sync_failed: bool,
}

impl BufferState {
    fn has_ended_write(&self, pushed_count: u64) -> bool {
        self.has_write_failed || self.written_count >= pushed_count
    }
}

impl QueryBuffer {
    pub fn new(max_scan_bytes: Option<usize>) -> Self {
        Self { max_scan_bytes, ..Self::default() }
    }

    /// Whether the encoded `scan` would take the log beyond its share of `disk_bytes`. The owner must
    /// then not answer it.
    pub fn is_oversized(&self, scan: &[u8]) -> bool {
        self.max_scan_bytes.is_some_and(|max_bytes| scan.len() > max_bytes)
    }

    /// Starts to write to the data directory of `context`.
    pub fn open(&self, context: &Arc<Context>) {
        let mut state = self.state.lock();
        state.context = Arc::downgrade(context);
        state.write_timeout = context.options.query_log_timeout;
    }

    /// Accepts no further request, and waits until the pending ones are written.
    pub async fn close(&self) {
        let context = std::mem::take(&mut self.state.lock().context);
        if let Some(context) = context.upgrade() {
            let workers = context.workers.clone();
            workers.run_job(Queue::Disk, move || flush_buffer(&context)).await;
            // A queued retry must not write once the directory is unlocked.
            self.state.lock().has_write_failed = false;
            self.wake_waiters();
        }
    }

    /// Fails while the log cannot take a request, which the owner then must not answer.
    pub fn check_writable(&self) -> Result<(), MissingReason> {
        let state = self.state.lock();
        if state.pending.entries.len() >= MAX_BUFFER_BYTES && !state.has_write_failed {
            let context = state.context.upgrade();
            drop(state);
            let cause = format_args!("{MAX_BUFFER_BYTES} bytes of entries wait for the disk");
            context.iter().for_each(|context| report_failure(context, cause));
            return Err(MissingReason::QueryLogUnwritable);
        }
        let has_failed = state.has_write_failed || state.has_sync_failed;
        (!has_failed).then_some(()).ok_or(MissingReason::QueryLogUnwritable)
    }

    /// Waits until the operating system has the requests so far, for at most `query_log_timeout`,
    /// and not at all while the disk is slow.
    pub async fn wait_for_write(&self) {
        let (pushed_count, write_timeout) = {
            let state = self.state.lock();
            if state.is_disk_slow || state.has_ended_write(state.pushed_count) {
                return;
            }
            (state.pushed_count, state.write_timeout)
        };
        let write = async {
            loop {
                let notification = self.has_written.notified();
                if self.state.lock().has_ended_write(pushed_count) {
                    return;
                }
                notification.await;
            }
        };
        if timeout(write_timeout, write).await.is_err() {
            let mut state = self.state.lock();
            state.is_disk_slow |= state.written_count < pushed_count;
        }
    }

    /// Ends each [`Self::wait_for_write`] whose requests [`flush_buffer`] has written.
    pub(super) fn wake_waiters(&self) {
        self.has_written.notify_waiters();
        self.needs_sync.notify_one();
    }

    /// Adds one request for a row proof.
    pub fn record_row_scan(
        &self,
        analyst: MemberId,
        version: u64,
        scan: &RowScan,
        refusal: Option<MissingReason>,
    ) {
        let mut attributes = BTreeSet::new();
        add_announced_attributes(scan, &mut attributes);
        let request = Request { analyst, version, scan: &encode(scan) };
        self.push_entries([(request, LoggedOutcome::RowScan(refusal))], 0, &attributes);
    }

    /// Adds a request for each analyst of each scan of a lane, whose scans read the announced
    /// `attributes`. `get_refusal` receives the index of the scan.
    pub fn record_lane(
        &self,
        &LaneRequest { version, ref task }: &LaneRequest,
        attributes: &BTreeSet<AttributeId>,
        get_refusal: impl Fn(usize, MemberId) -> Option<MissingReason> + Copy,
    ) {
        let entries = task.scans.iter().enumerate().flat_map(|(index, assigned)| {
            assigned.askers.iter().map(move |&(analyst, _)| {
                let request = Request { analyst, version, scan: assigned.scan };
                (request, LoggedOutcome::CompressedRowScan(get_refusal(index, analyst)))
            })
        });
        let size_bytes = task.scans.iter().map(|scan| scan.scan.len() + ENTRY_OVERHEAD_BYTES).sum();
        self.push_entries(entries, size_bytes, attributes);
    }

    fn push_entries<'a>(
        &self,
        entries: impl IntoIterator<Item = (Request<'a>, LoggedOutcome)>,
        expected_bytes: usize,
        attributes: &BTreeSet<AttributeId>,
    ) {
        let mut state = self.state.lock();
        let Some(context) = state.context.upgrade() else { return };
        let (time_ms, pending) = (read_wall_clock_ms(), &mut state.pending);
        pending.attributes.extend(attributes);
        pending.entries.reserve(expected_bytes);
        for (mut request, outcome) in entries {
            if self.is_oversized(request.scan) {
                request.scan = &[];
            }
            // Answered requests exceed the limit only by those that were in progress.
            let is_answered = matches!(
                outcome,
                LoggedOutcome::RowScan(None) | LoggedOutcome::CompressedRowScan(None)
            );
            if is_answered || pending.entries.len() < MAX_BUFFER_BYTES {
                append_item(&mut pending.entries, &LogEntry { time_ms, request, outcome });
            } else {
                pending.dropped_count += 1;
            }
        }
        state.pushed_count += 1;
        if !state.has_write_failed && !std::mem::replace(&mut state.is_flush_scheduled, true) {
            drop(state);
            context.workers.log_queue.push_owner(&context);
        }
    }
}

/// Syncs the query log within `query_log_sync_interval` of each write, and repeats a failed
/// sync at that interval. No reply waits for that, since a slow disk would exclude the owner.
pub async fn sync_query_log(context: Arc<Context>) {
    let Some(buffer) = &context.handler.query_buffer else { return };
    loop {
        buffer.needs_sync.notified().await;
        // The jitter keeps the owners of one disk from syncing together.
        sleep(context.options.query_log_sync_interval.mul_f64(rand::random_range(0.5..1.0))).await;
        let sync = context.run_job(Queue::Disk, |context| Ok(sync_files(context)));
        let Ok(result) = sync.await else { continue };
        buffer.state.lock().has_sync_failed = result.is_err();
        if let Err(error) = result {
            report_failure(&context, error);
            buffer.needs_sync.notify_one();
        }
    }
}

/// Repeats each failed write of the query log after [`RETRY_DELAY`].
pub async fn retry_failed_writes(context: Arc<Context>) {
    let Some(buffer) = &context.handler.query_buffer else { return };
    loop {
        buffer.needs_retry.notified().await;
        sleep(RETRY_DELAY).await;
        context.workers.log_queue.push_owner(&context);
    }
}

fn report_failure(context: &Context, cause: impl Display) {
    context.report_error(format_args!("declined queries while they could not be logged: {cause}"));
}

/// Writes the pending entries of the query buffer of `context`, and returns whether more have
/// arrived meanwhile. [`QueryBuffer::wake_waiters`] must follow.
pub(super) fn flush_buffer(context: &Context) -> bool {
    let Some(buffer) = &context.handler.query_buffer else { return false };
    let mut writer = buffer.writer.lock();
    let mut state = buffer.state.lock();
    if state.has_write_failed || state.written_count < state.pushed_count {
        let (mut pending, pushed_count) = (std::mem::take(&mut state.pending), state.pushed_count);
        drop(state);
        let start_time = Instant::now();
        let result = writer.write_entries(context, &mut pending);
        let write_time = start_time.elapsed();
        let has_write_failed = result.map_err(|error| report_failure(context, error)).is_err();
        state = buffer.state.lock();
        state.is_disk_slow = write_time > state.write_timeout / SLOW_WRITE_DIVISOR;
        (state.written_count, state.has_write_failed) = (pushed_count, has_write_failed);
        if has_write_failed {
            buffer.needs_retry.notify_one();
        }
        // Freeing another thread's allocation for each lane would slow that thread's allocator.
        if has_write_failed
            || state.pending.entries.is_empty() && pending.entries.capacity() <= MAX_REUSED_BYTES
        {
            pending.append_entries(std::mem::take(&mut state.pending));
            state.pending = pending;
        }
    }
    state.is_flush_scheduled = !state.has_write_failed && state.written_count < state.pushed_count;
    state.is_flush_scheduled
}
