//! The log of who asked what, for the site's data steward.
//!
//! Each request is written to the file `queries` before its reply is sent, unless the disk is slow:
//! clients would exclude an owner that waited for it. That file replaces `queries.old` when it
//! reaches half of the size limit. Records are not synced, so they survive a crash of the owner,
//! but the last ones do not survive one of the operating system.

mod definition;
mod names;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;
use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, build_base_schema};
use vfq_core::encoding::{count_encoded_bytes, decode, encode, serialize_bytes};
use vfq_core::ids::{AttributeId, MemberId, ViewId};
use vfq_core::row_scan::RowScan;
use vfq_core::scan::Scan;
use vfq_core::schema::Attribute;
use vfq_core::view::ViewDefinition;
use vfq_files::FileError;
use vfq_files::disk::{Disk, LocalDisk};
use vfq_files::record_log::{HEADER_BYTES, read_file_length, scan_records, write_record_at};
use vfq_protocol::proofs::{MissingReason, append_item, decode_items};
use vfq_protocol::rounds::{LaneRequest, expand_scan};

pub use self::names::fetch_member_names;
use crate::clock::read_wall_clock_ms;
use crate::context::Context;
use crate::workers::Queue;

/// The name of the current file, and the start of the previous one's.
pub(crate) const FILE_NAME: &str = "queries";
const PREVIOUS_FILE_NAME: &str = "queries.old";
/// While the disk is this far behind, requests are counted instead of logged.
const MAX_BUFFER_BYTES: usize = 16 << 20;
/// A write is slow if it exceeds `query_log_timeout` divided by this. The threshold is lower than
/// the timeout because the waits of a link's requests add up.
const SLOW_WRITE_DIVISOR: u32 = 20;

/// One logged request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedQuery {
    /// The owner's wall clock at the request.
    pub time_ms: u64,
    /// The member that asked, according to the coordinator, or [`CHALLENGER`](crate::CHALLENGER).
    pub analyst: MemberId,
    /// The version that the request named.
    pub version: u64,
    /// The requested cells of a view. Only earlier releases have logged those.
    pub scan: Option<Scan>,
    /// The view that `scan` reads, if the owner knew it.
    pub view: Option<Arc<LoggedView>>,
    /// The requested scan with the attributes that it reads, unless it was malformed.
    pub row_scan: Option<(RowScan, BTreeMap<AttributeId, Attribute>)>,
    /// The reason that the owner sent no proof.
    pub refusal: Option<MissingReason>,
}

/// A view's definition, in the log of an earlier release.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedView {
    /// The definition.
    pub definition: ViewDefinition,
    /// The attributes that `definition` reads.
    pub attributes: BTreeMap<AttributeId, Attribute>,
}

#[derive(Serialize, Deserialize)]
struct LogRecord<'a> {
    /// Empty, except in the records of earlier releases.
    new_views: Vec<(ViewId, LoggedView)>,
    /// Concatenated [`LogEntry`] values.
    #[serde(borrow, with = "serde_bytes")]
    entries: &'a [u8],
    /// The number of requests since the previous record that are in none.
    dropped_count: u64,
}

/// Follows a [`LogRecord`] unless it is empty: announced attributes that its row scans read.
type NewAttributes = Vec<(AttributeId, Attribute)>;

#[derive(Serialize, Deserialize)]
struct LogEntry<'a> {
    time_ms: u64,
    #[serde(borrow)]
    request: Request<'a>,
    outcome: LoggedOutcome,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Request<'a> {
    analyst: MemberId,
    version: u64,
    #[serde(serialize_with = "serialize_bytes")]
    scan: &'a [u8],
}

/// Only earlier releases have written the first two variants, for the scans of views.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum LoggedOutcome {
    Proved,
    ProofRefused(MissingReason),
    RowScan(Option<MissingReason>),
    CompressedRowScan(Option<MissingReason>),
}

/// Passes the logged requests to `visit`, oldest first, until it fails. Returns the number of
/// requests that the owner could not log.
pub fn read_query_log(
    data_directory: &Path,
    mut visit: impl FnMut(LoggedQuery) -> std::io::Result<()>,
) -> std::io::Result<u64> {
    let mut views = BTreeMap::new();
    let mut attributes = BTreeMap::from_iter((0..).map(AttributeId).zip(build_base_schema()));
    let (mut dropped_count, mut visit_result) = (0, Ok(()));
    for path in [PREVIOUS_FILE_NAME, FILE_NAME].map(|name| data_directory.join(name)) {
        let read_record = |_, payload: &[u8]| {
            let (record, new_attributes) = (decode::<(LogRecord, NewAttributes)>(payload))
                .or_else(|_| decode(payload).map(|record| (record, Vec::new())))
                .map_err(|error| FileError::invalid(&path, error))?;
            attributes.extend(new_attributes);
            views.extend(record.new_views.into_iter().map(|(id, view)| (id, Arc::new(view))));
            dropped_count += record.dropped_count;
            if visit_result.is_ok() {
                visit_result = decode_entries(record.entries)
                    .try_for_each(|entry| visit(entry.to_query(&views, &attributes)));
            }
            Ok(())
        };
        scan_records(&path, read_record).map_err(std::io::Error::other)?;
    }
    visit_result.map(|()| dropped_count)
}

impl LogEntry<'_> {
    fn to_query(
        &self,
        views: &BTreeMap<ViewId, Arc<LoggedView>>,
        attributes: &BTreeMap<AttributeId, Attribute>,
    ) -> LoggedQuery {
        let Request { analyst, version, scan: bytes } = self.request;
        let (scan, row_scan, refusal): (Option<Scan>, Option<RowScan>, _) = match self.outcome {
            LoggedOutcome::Proved => (decode(bytes).ok(), None, None),
            LoggedOutcome::ProofRefused(reason) => (decode(bytes).ok(), None, Some(reason)),
            LoggedOutcome::RowScan(refusal) => (None, decode(bytes).ok(), refusal),
            LoggedOutcome::CompressedRowScan(refusal) => {
                let mut expanded_bytes = Vec::new();
                expand_scan(bytes, &mut expanded_bytes);
                (None, decode(&expanded_bytes).ok(), refusal)
            }
        };
        let view = scan.as_ref().and_then(|scan| views.get(&scan.view)).cloned();
        let row_scan = row_scan.and_then(|scan| {
            let used = scan.attributes().into_iter();
            let used = used.map(|id| Some((id, attributes.get(&id)?.clone())));
            Some((scan, used.collect::<Option<_>>()?))
        });
        LoggedQuery { time_ms: self.time_ms, analyst, version, scan, view, row_scan, refusal }
    }
}

/// Passes requests to a disk thread. The `record_*` methods do not wait for it.
#[derive(Default)]
pub(crate) struct QueryBuffer {
    state: Mutex<BufferState>,
    /// Signals that `written_count` has grown.
    has_written: Notify,
    /// Locked before `state`.
    writer: Mutex<LogWriter>,
}

#[derive(Default)]
struct BufferState {
    /// Set while the owner holds the lock of its data directory.
    context: Weak<Context>,
    pending: PendingEntries,
    /// The number of calls of `push_entries`.
    pushed_count: u64,
    /// The number of those whose write has ended.
    written_count: u64,
    /// Whether a job will write `pending`.
    is_flush_scheduled: bool,
    /// Whether the last write was slow, or a wait has timed out since.
    is_disk_slow: bool,
}

#[derive(Default)]
struct PendingEntries {
    /// The announced attributes that the row scans in `entries` read.
    attributes: BTreeSet<AttributeId>,
    entries: Vec<u8>,
    dropped_count: u64,
}

impl QueryBuffer {
    /// Starts to write to the data directory of `context`.
    pub fn open(&self, context: &Arc<Context>) {
        self.state.lock().context = Arc::downgrade(context);
    }

    /// Accepts no further request, and waits until the pending ones are written.
    pub async fn close(&self) {
        let context = std::mem::take(&mut self.state.lock().context);
        if let Some(context) = context.upgrade() {
            let workers = context.workers.clone();
            workers.run_job(Queue::Disk, move || flush_buffer(&context)).await;
        }
    }

    /// Waits until the operating system has the requests so far, for at most `query_log_timeout`,
    /// and not at all while the disk is slow.
    pub async fn wait_for_write(&self) {
        let (pushed_count, write_timeout) = {
            let state = self.state.lock();
            let Some(context) = state.context.upgrade().filter(|_| !state.is_disk_slow) else {
                return;
            };
            (state.pushed_count, context.options.query_log_timeout)
        };
        let write = async {
            loop {
                let notification = self.has_written.notified();
                if self.state.lock().written_count >= pushed_count {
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
        self.push_entries([(request, LoggedOutcome::RowScan(refusal))], &attributes);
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
        self.push_entries(entries, attributes);
    }

    fn push_entries<'a>(
        &self,
        entries: impl IntoIterator<Item = (Request<'a>, LoggedOutcome)>,
        attributes: &BTreeSet<AttributeId>,
    ) {
        let mut state = self.state.lock();
        let Some(context) = state.context.upgrade() else { return };
        let (time_ms, pending) = (read_wall_clock_ms(), &mut state.pending);
        pending.attributes.extend(attributes);
        for (request, outcome) in entries {
            if pending.entries.len() < MAX_BUFFER_BYTES {
                append_item(&mut pending.entries, &LogEntry { time_ms, request, outcome });
            } else {
                pending.dropped_count += 1;
            }
        }
        state.pushed_count += 1;
        if !std::mem::replace(&mut state.is_flush_scheduled, true) {
            let job_context = context.clone();
            context.workers.spawn_disk_job(move || flush_buffer(&job_context));
        }
    }
}

/// Writes the pending entries of the query buffer of `context` until none are left.
fn flush_buffer(context: &Context) {
    let Some(buffer) = &context.handler.query_buffer else { return };
    let mut writer = buffer.writer.lock();
    let mut state = buffer.state.lock();
    while state.written_count < state.pushed_count {
        let (pending, pushed_count) = (std::mem::take(&mut state.pending), state.pushed_count);
        drop(state);
        let start_time = Instant::now();
        writer.write_entries(context, &pending);
        let write_time = start_time.elapsed();
        state = buffer.state.lock();
        state.is_disk_slow = write_time > context.options.query_log_timeout / SLOW_WRITE_DIVISOR;
        state.written_count = pushed_count;
        buffer.has_written.notify_waiters();
    }
    state.is_flush_scheduled = false;
}

/// Adds the announced attributes that `scan` reads to `attributes`.
pub(crate) fn add_announced_attributes(scan: &RowScan, attributes: &mut BTreeSet<AttributeId>) {
    scan.visit_attributes(|id| {
        attributes.extend((id.index() >= BASE_ATTRIBUTE_COUNT).then_some(id))
    });
}

#[derive(Default)]
struct LogWriter {
    /// The attributes that this process has defined in the current file.
    defined_attributes: BTreeSet<AttributeId>,
    /// The attributes that the entries in progress read.
    used_attributes: BTreeSet<AttributeId>,
    dropped_count: u64,
}

impl LogWriter {
    /// A failure must not stop the owner from answering, so it is reported and counted.
    fn write_entries(&mut self, context: &Context, pending: &PendingEntries) {
        let PendingEntries { attributes, entries, dropped_count } = pending;
        self.dropped_count += dropped_count;
        self.used_attributes.clone_from(attributes);
        let max_file_bytes = context.config.limits.get_query_log_bytes() / 2;
        let mut parts = VecDeque::from_iter(split_entries(entries, max_file_bytes as usize / 4));
        while let Some(entries) = parts.pop_front() {
            let Err(error) = self.append_record(context, entries, max_file_bytes) else {
                self.dropped_count = 0;
                continue;
            };
            self.defined_attributes.clear();
            match (error, decode_entries(entries).count()) {
                // The entries do not fit one file together.
                (FileError::Invalid { .. }, 2..) => {
                    parts = split_entries(entries, 1).chain(parts).collect()
                }
                (error, entry_count) => {
                    context.report_error(format_args!("cannot log queries: {error}"));
                    self.dropped_count += entry_count as u64;
                }
            }
        }
    }

    fn append_record(
        &mut self,
        context: &Context,
        entries: &[u8],
        max_file_bytes: u64,
    ) -> Result<(), FileError> {
        let path = context.config.data_directory.join(FILE_NAME);
        let fits_after =
            |length, record: &[u8]| length + (HEADER_BYTES + record.len()) as u64 <= max_file_bytes;
        let (mut length, mut record) =
            (read_file_length(&path)?, self.encode_record(context, entries));
        if !fits_after(length, &record) {
            self.defined_attributes.clear();
            (length, record) = (0, self.encode_record(context, entries));
            if !fits_after(0, &record) {
                let reason =
                    format!("a record of {} bytes exceeds half of the limit", record.len());
                return Err(FileError::invalid(&path, reason));
            }
            let previous_path = path.with_file_name(PREVIOUS_FILE_NAME);
            // ext4 starts to write a file to the disk when it replaces another.
            LocalDisk.remove(&previous_path).ok();
            LocalDisk.rename(&path, &previous_path).map_err(FileError::with_path(&path))?;
        }
        write_record_at(&LocalDisk, &path, length, &record).map_err(FileError::with_path(&path))?;
        Ok(())
    }

    fn encode_record(&mut self, context: &Context, entries: &[u8]) -> Vec<u8> {
        let record =
            LogRecord { new_views: Vec::new(), entries, dropped_count: self.dropped_count };
        if self.used_attributes.is_subset(&self.defined_attributes) {
            return encode(&record);
        }
        let state = context.coordinators.watch_state().borrow().clone();
        let schema = state.as_ref().map_or(&[][..], |state| state.catalog().attributes());
        let new_ids = self.used_attributes.difference(&self.defined_attributes);
        let new_attributes: NewAttributes =
            new_ids.filter_map(|&id| Some((id, schema.get(id.index())?.clone()))).collect();
        self.defined_attributes.extend(new_attributes.iter().map(|(id, _)| id));
        if new_attributes.is_empty() { encode(&record) } else { encode(&(record, new_attributes)) }
    }
}

/// Splits `entries` after each entry that brings a part to `part_bytes`.
fn split_entries(mut entries: &[u8], part_bytes: usize) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut ends = decode_entries(entries).scan(0, |end, entry| {
            *end += count_encoded_bytes(&entry);
            Some(*end)
        });
        let end = (entries.len() > part_bytes).then(|| ends.find(|&end| end >= part_bytes));
        entries.split_off(..end.flatten().unwrap_or(entries.len())).filter(|part| !part.is_empty())
    })
}

fn decode_entries(entries: &[u8]) -> impl Iterator<Item = LogEntry<'_>> {
    decode_items(entries).map_while(Result::ok)
}
